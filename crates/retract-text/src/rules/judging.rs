//! The claims and soft spaces that the text around an edit needs.
//!
//! The state is judged, not the keys: each edit works out what its run should claim there now, and writes the
//! difference. So a slip, a backspace and a Ctrl-Z need no rule of their own.

use std::ops::{Range, RangeInclusive};

use retract_prose::is_line_end;
use smallvec::SmallVec;

use super::claim::{Claim, OpList};
use super::rows::{self, Row};
use super::sight::{Sight, State};
use super::struck::Struck;
use super::window::{Cell, Focus, Window};
use super::{bearing, blanks, halves, line_ends, place, retyping, spaces, steady, twins, value};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Slot, Slots};

/// One window holds both ends of an insertion up to this long.
const SHORT_TEXT: u32 = 48;

/// Brings this run's claims up to date around `range`, which `edit` has written. A `cut` has its ends and its length.
pub(super) fn judge(draft: &mut Draft, edit: Op, range: Range<u32>, cut: Option<((Slot, Slot), usize)>, may_hop: bool) {
    if range.len() == 1 && retyping::withdraw(draft, edit, range.end) {
        return;
    }
    let (deleted, cut_len) = (cut.map(|(ends, _)| ends), cut.map_or(0, |(_, len)| len));
    let (len, written) = (range.len() as u32, range.clone());
    let edges = edges(&range, deleted, cut_len);
    let (mut windows, mut changes_words) = (SmallVec::<[Window; 2]>::new(), false);
    let (row, mut outgrown) = (draft.sight().row(edit, range.start), None::<OpList>);
    draft.claim(draft.sight().leftovers(edit, row, range.end));
    draft.relied_on.clear();
    rows::end_with_slip(draft, edit);
    for &focus in &edges {
        let mut window = Window::new(draft.sight(), focus);
        if len <= SHORT_TEXT && rows::parts_value(draft.sight(), &window, edit, &written) {
            outgrown = Some(rows::end_passing(draft, edit, row, written.end));
            window = Window::new(draft.sight(), focus);
        }
        let (window, has_changed) = judge_values(draft, (edit, row), focus, window, may_hop);
        windows.push(window);
        changes_words |= has_changed;
    }
    let (read_at, cells) = (draft.last(), || windows.iter().flat_map(|window| &window.cells));
    // A blank that is erased among others' words leaves every replacement as it was.
    let is_idle = !changes_words
        && len == 0
        && deleted.is_some_and(|(first, last)| first == last && draft.view().history.char(first) == ' ')
        && cells().all(|cell| cell.state != State::Own);
    let mut held = if is_idle {
        Vec::new()
    } else {
        judge_replacements(draft, range, deleted, windows.iter().flat_map(Window::words_beside), row.first)
    };
    // Any other value that a parting key would let go, were the page not to rely on that, was passing too.
    let relied_on = draft.relied_on.iter().copied().filter(|&op| draft.sight().is_claim(op, Aside::Value));
    if let Some(all) = &mut outgrown {
        all.extend(relied_on.chain(rows::unreached_holds(draft.sight(), &written)));
    }
    if deleted.is_some() {
        let claims = twins::claims(draft.sight(), &written);
        held.extend(claims.iter().flat_map(|claim| claim.ends(draft.sight())));
        claim(draft, claims);
    }
    if let Some(lines) = cut.and_then(|cut| Struck::by(draft.sight(), edit, written.start, cut)) {
        claim(draft, [lines.claim(draft.sight(), edit)]);
        lines.await_moved_text(draft);
    }
    if deleted.is_some() && len == 0 {
        claim(draft, steady::needless_covers(draft.sight(), written.start));
    }
    let rewrite = spaces::Rewrite::of(draft.sight(), edit);
    let is_current = windows.len() == 1 && draft.last() == read_at;
    for (window, focus) in windows.into_iter().zip(edges) {
        let window = if is_current { window } else { Window::new(draft.sight(), focus) };
        write_spaces(draft, &window, rewrite);
        claim(draft, steady::needless_keeps(draft.sight(), &window));
    }
    // The holds against many runs end at the same few places.
    let mut seen = SmallVec::<[(u32, Op); 4]>::new();
    for slot in held {
        let place = (draft.sight().offset_of(slot), draft.last());
        if !seen.contains(&place) {
            seen.push(place);
            set_apart(draft, place.0);
        }
    }
    draft.claim(line_ends::claim(draft.sight(), [written.start, written.end], deleted.map(|(first, _)| first)));
    draft.claim(line_ends::against_undo(draft.sight(), written.end));
    let mut offsets = SmallVec::from_buf([row.start, written.start, written.end]);
    offsets.dedup();
    blanks::soften(draft, &offsets, edit);
    if let Some(outgrown) = outgrown.filter(|all| !all.is_empty()) {
        rows::note_outgrown(draft, edit, outgrown);
    }
}

/// Writes an edit as it is given, with its claims and no text besides. Returns its slots.
pub(crate) fn write_with_claims_alone(draft: &mut Draft, operation: &Operation) -> Slots {
    let (edit, slots) = draft.write(operation);
    let cut = || operation.effects.iter().filter_map(halves::deleted);
    let deleted = cut().next().zip(cut().next_back()).map(|(first, last)| (first.first(), last.last()));
    let first = slots.each().next().or(deleted.map(|(first, _)| first));
    let Some(start) = first.map(|it| draft.sight().offset_of(it)) else {
        return slots;
    };
    let (written, cut_len) = (start..start + slots.len(), cut().map(|it| it.len() as usize).sum());
    for focus in edges(&written, deleted, cut_len) {
        let (sight, window) = (draft.sight(), Window::new(draft.sight(), focus));
        let spots = value::spots(sight, &window, edited(&window, focus), (edit, sight.row(edit, start)), true);
        let claims: Vec<Claim> = spots.iter().flatten().flat_map(value::Spot::claims).collect();
        claim(draft, claims);
    }
    judge_replacements(draft, written.clone(), deleted, std::iter::empty(), edit);
    claim(draft, twins::claims(draft.sight(), &written));
    slots
}

/// What the windows at an edit are around.
fn edges(written: &Range<u32>, deleted: Option<(Slot, Slot)>, cut_len: usize) -> SmallVec<[Focus; 2]> {
    let (len, at) = (written.len() as u32, |offset, behind| Focus { offset, behind, deleted, cut_len });
    match len <= SHORT_TEXT {
        true => [at(written.end, len)].into_iter().collect(),
        false => [at(written.start, 0), at(written.end, 0)].into(),
    }
}

/// Writes claims, and withdraws them if they hide text that shows. What is judged next goes by the edit's offsets.
fn claim(draft: &mut Draft, claims: impl IntoIterator<Item = Claim>) -> bool {
    let (start, size) = (draft.progress(), draft.view().size().chars);
    let has_written = draft.claim(claims);
    if draft.view().size().chars < size {
        draft.confirm_unseen(start);
    }
    has_written
}

/// The cells of an edit, with the one that shows on each side.
fn edited(window: &Window, focus: Focus) -> RangeInclusive<usize> {
    let first = (0..=focus.behind).try_fold(window.gap.start, |index, _| window.shown_before(index));
    first.unwrap_or(0)..=window.gap.end
}

/// The claims of some spots. If a colleague's caret is inside one, they yield to the key that parts the value there, and come
/// with those that its two parts need then.
fn with_passing(sight: Sight, window: &Window, key: (Op, Row), focus: Focus, spots: &[value::Spot]) -> Vec<Claim> {
    let (cells, mut claims) = (edited(window, focus), Vec::from_iter(spots.iter().flat_map(value::Spot::claims)));
    let claimed = spots.iter().filter(|_| claims.iter().any(|claim| !claim.is_empty()));
    let caret = claimed.into_iter().find_map(|spot| sight.caret_among(window, spot.extent.clone()));
    if let Some(caret) = caret {
        let parted = Window { parted_at: Some(caret.cell), ..window.clone() };
        let spots = value::spots(sight, &parted, cells, key, false);
        let mut lasting = Vec::from_iter(spots.iter().flatten().flat_map(value::Spot::claims));
        for claim in &mut claims {
            match lasting.iter().position(|other| other.marks_as(claim)) {
                Some(same) => claim.replaces.extend(lasting.remove(same).replaces),
                None => claim.unless.push(caret.name),
            }
        }
        claims.extend(lasting);
    }
    claims
}

/// Returns the window as it is afterwards, and whether the edit has changed a value there.
fn judge_values(
    draft: &mut Draft,
    key @ (edit, _): (Op, Row),
    focus: Focus,
    mut window: Window,
    may_hop: bool,
) -> (Window, bool) {
    let read = |draft: &Draft| Window::new(draft.sight(), focus);
    // A line that has just been ended may belong before hidden sentences that its first words did not.
    let last = window.shown_before(window.gap.start).filter(|_| focus.behind > 0);
    let whole_line = last
        .filter(|&last| is_line_end(window.cells[last].char))
        .map(|_| Window::new(draft.sight(), Focus { behind: place::burst(draft.sight(), focus.offset), ..focus }));
    let spots = value::spots(draft.sight(), &window, edited(&window, focus), key, true);
    let (has_changed, spots) = (spots.is_some(), spots.unwrap_or_default());
    let claims_of = |spots: &[value::Spot]| spots.iter().flat_map(value::Spot::claims).collect::<Vec<_>>();
    let mending =
        spots.iter().find_map(value::Spot::mending).or_else(|| value::own_mending(draft.sight(), &window, edit));
    let behind = |sight| whole_line.as_ref().map_or(focus.behind, |_| place::burst(sight, focus.offset));
    let hop = || {
        let sight = draft.sight();
        place::hop(sight, (whole_line.as_ref().unwrap_or(&window), Focus { behind: behind(sight), ..focus }), edit)
    };
    let (hop, start) = ((may_hop && mending.is_none()).then(hop).flatten(), draft.progress());
    let claims = if mending.is_none() && hop.is_none() {
        with_passing(draft.sight(), &window, key, focus, &spots)
    } else {
        // The keys may have been part of another value until now.
        let ended: Vec<Claim> = if hop.is_some() { claims_of(&spots) } else { Vec::new() };
        let ended = ended.into_iter().filter(Claim::is_empty);
        if let Some((edits, mut operation)) = mending {
            operation.effects.push(Effect::Target(Link::Restates, draft.intern(edits)));
            draft.write(&operation);
        }
        claim(draft, ended);
        hop.into_iter().for_each(|hop| hop.write(draft));
        draft.confirm_unseen(start);
        window = read(draft);
        let spots = value::spots(draft.sight(), &window, edited(&window, focus), key, false).unwrap_or_default();
        with_passing(draft.sight(), &window, key, focus, &spots)
    };
    (if claim(draft, claims) { read(draft) } else { window }, has_changed)
}

/// Returns the ends of what it has held or let go, where soft spaces may now be missing.
fn judge_replacements<'a>(
    draft: &mut Draft,
    range: Range<u32>,
    deleted: Option<(Slot, Slot)>,
    near: impl Iterator<Item = &'a Cell>,
    first_key: Op,
) -> Vec<Slot> {
    let (sight, began) = (draft.sight(), draft.sight().clock(first_key));
    let is_claimed =
        |cell: &&Cell| cell.marks != 0 && sight.own_claims(cell.marks).any(|op| sight.is_claim(op, Aside::Replacement));
    let mut last = (0, false);
    let is_claimed = |cell: &&Cell| {
        last = (cell.marks, if last.0 == cell.marks { last.1 } else { is_claimed(cell) });
        last.1
    };
    let claimed: Vec<Slot> = near.filter(is_claimed).map(|cell| cell.slot).collect();
    let claims = bearing::claims(sight, range.clone(), deleted, &claimed, began);
    let mut held: Vec<Slot> = claims.iter().flat_map(|claim| claim.ends(sight)).collect();
    let may_need_less = claims.len() > 1 && claims.iter().any(Claim::has_needs);
    if !claim(draft, claims) {
        return Vec::new();
    }
    // One of these claims may have made sure of what another needed a third run for.
    if may_need_less {
        claim(draft, bearing::claims(draft.sight(), range, deleted, &claimed, began));
    }
    held.dedup();
    held
}

/// Writes the soft spaces that are missing around an offset.
pub(super) fn set_apart(draft: &mut Draft, offset: u32) {
    write_spaces(draft, &Window::at(draft.sight(), offset), None);
}

fn write_spaces(draft: &mut Draft, window: &Window, rewrite: Option<spaces::Rewrite>) {
    for space in spaces::missing(draft.sight(), window, rewrite) {
        draft.write(&space.operation(draft.sight()));
    }
}
