//! Writes a move: its markers, the operation that names them, and the soft spaces that its seams need.

use std::ops::Range;

use retract_prose::{Grain, is_line_end};

use super::attempt::Wanted;
use super::gaps::{leaning_after, origins_after, slot_before};
use super::parts::Part;
use super::{judging, leans, parts, splice, text_end, turns};
use crate::Splice;
use crate::change::Role;
use crate::checkout::{View, takes_space_after, takes_space_before, would_touch};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Operation, Origins, Slot};

/// Each move makes the next dearer on every replica, so one change finds no more than a thousand.
const COST_IN_EDITS: u32 = 2_000;
/// A move has a part for each stretch that earlier moves have brought together, and adds two markers for each.
const MOST_PARTS: usize = 100;

/// Moves a range of the text to offset `to`, which is outside it. Unless the move `is_asked` for, it may be too dear.
/// Then, and if it would do anything else, the text is deleted and written again.
pub(super) fn write(draft: &mut Draft, range: Range<u32>, to: u32, is_asked: bool) {
    if range.is_empty() || (range.start..=range.end).contains(&to) {
        return;
    }
    let (start, at, len) = (draft.progress(), range.start, range.len());
    let (text, arrives) =
        (draft.view().slice(at as usize..range.end as usize), if to < at { to } else { to - len as u32 });
    let plan = Plan { range, ends: None, to, destination: None, is_edit: true };
    if is_asked {
        plan.write(draft, usize::MAX)
    } else {
        plan.write_if_cheap(draft)
    }
    let wanted = [Wanted { at, removed: &text, inserted: "" }, Wanted { at: arrives, removed: "", inserted: &text }];
    if !draft.confirm(start, &wanted) {
        splice::write(draft, &Splice { at: at as usize, delete: len, insert: "" });
        splice::write(draft, &Splice { at: arrives as usize, delete: 0, insert: &text });
    }
}

pub(super) struct Plan {
    pub range: Range<u32>,
    /// The first and last slot of a cut, which others may have hidden since. They travel all the same.
    pub ends: Option<[Slot; 2]>,
    pub to: u32,
    /// Where in the gap at `to`, if that is known.
    pub destination: Option<Origins>,
    /// Otherwise it belongs to the edit before it.
    pub is_edit: bool,
}

/// A destination goes where its text would, and leans as that does.
pub(super) fn destination(draft: &Draft, to: u32, text: &str) -> Origins {
    let origins = splice::origins(draft, to, text);
    Origins { replaces: origins.replaces && origins.lean == 0, ..origins }
}

impl Draft<'_> {
    /// Whether this change can still afford a move that nobody asked for.
    pub(super) fn may_move(&self) -> bool {
        self.parts_budget > 0
    }
}

impl Plan {
    /// Writes nothing if the move has too many parts. The check of the text then finds that it is missing.
    pub fn write_if_cheap(self, draft: &mut Draft) {
        self.write(draft, MOST_PARTS.min(draft.parts_budget + 1));
    }

    /// Lines that come with the ends before them take those after them instead.
    fn write(mut self, draft: &mut Draft, most_parts: usize) {
        let (Range { start, end }, sight) = (self.range.clone(), draft.sight());
        if start >= end || (start..=end).contains(&self.to) {
            return;
        }
        let lead = text_end::lead(sight.shown_from(start, true).take((end - start) as usize).map(|(c, ..)| c));
        let lead = lead.unwrap_or_default();
        let can_turn = |at| turns::can_bring_own_end(sight, at, &lead);
        let missing = match [end, self.to].map(|at| text_end::missing(sight, at, &lead)) {
            [Some(missing), None] if can_turn(self.to) => Some((missing, Some(start))),
            [None, Some(missing)] if turns::ends_left(sight, start, end - start) == lead => Some((missing, None)),
            _ => None,
        };
        if let Some((missing, leaving)) = missing {
            if std::mem::take(&mut self.is_edit) {
                draft.write(&Operation::default());
            }
            text_end::pad(draft, missing, leaving);
        }
        let (sight, turned_past) = (draft.sight(), draft.turned_past);
        let ends = if missing.is_some() { lead.clone() } else { turns::ends_left(sight, start, end - start) };
        if missing.is_some() || (self.destination.is_none() && turns::can_bring_own_end(sight, self.to, &ends)) {
            let by = ends.chars().count() as u32;
            self = Self { range: start + by..end + by, ends: None, to: self.to + by, destination: None, ..self };
            draft.turned_past = Some(draft.view().slot_at(self.to - 1).0);
        }
        self.write_as_it_is(draft, most_parts);
        draft.turned_past = turned_past;
        missing.into_iter().for_each(|(missing, _)| text_end::trim(draft, missing));
    }

    fn write_as_it_is(self, draft: &mut Draft, most_parts: usize) {
        let Self { range, ends, to, destination: chosen, is_edit } = self;
        draft.search_budget = draft.search_budget.saturating_sub(COST_IN_EDITS);
        let (view, len) = (draft.view(), range.len() as u32);
        let text = view.slice(range.start as usize..range.end as usize);
        let starts_line = char_before(view, range.start).is_none_or(is_line_end);
        let grain = if starts_line && text.ends_with(is_line_end) { Grain::Line } else { Grain::Sentence };
        // A sentence that is added to a paragraph meanwhile goes with it.
        let fills_line = |Range { start, end }: Range<u32>| {
            char_before(view, start).into_iter().chain(view.chars_from(end, true).next()).all(is_line_end)
        };
        let is_paragraph = grain != Grain::Line && (fills_line(range.clone()) || fills_line(to..to));
        let closes = if is_paragraph { leans::CLOSES_PARAGRAPH } else { leans::CLOSES };
        let parts = parts::parts(draft.sight(), range.clone(), ends, grain, fills_line(to..to));
        draft.parts_budget = draft.parts_budget.saturating_sub(parts.len().saturating_sub(1));
        if parts.len() > most_parts {
            return;
        }
        let destination = chosen.unwrap_or_else(|| destination(draft, to, &text));
        let (arrives, left) = if to < range.start { (to, range.end) } else { (to - len, range.start) };
        draft.holding_spaces(|draft| {
            let (operation, slots) =
                write_markers(draft, destination, &parts, [leans::opens(grain, len), closes], is_edit);
            let old_place = slot_before(draft.view(), slots[1]);
            draft.write(&operation);
            let before = slot_before(draft.view(), slots[1]);
            guard_seam(draft, left, old_place, false);
            for (offset, after) in [(arrives, before), (arrives + len, Some(slots[0]))] {
                guard_seam(draft, offset, after, grain != Grain::Line);
            }
            [left, arrives, arrives + len].into_iter().for_each(|seam| judging::set_apart(draft, seam));
        });
    }
}

/// Gives the operation that makes the move, and the markers: its destination, and then each part's two.
pub(super) fn write_markers(
    draft: &mut Draft,
    destination: Origins,
    parts: &[Part],
    [opening_lean, last_lean]: [u16; 2],
    mut is_edit: bool,
) -> (Operation<'static>, Vec<Slot>) {
    // Each goes into a gap of its own, so none disturbs the origins of another.
    let mut markers = vec![(Link::Destination, destination)];
    for (count, &(opening, closing)) in (1..).zip(parts) {
        let closing_lean = if count == parts.len() { last_lean } else { leans::CLOSES };
        markers.push((Link::Opens, leaning_after(draft.view(), opening, opening_lean)));
        markers.push((Link::Closes, leaning_after(draft.view(), closing, closing_lean)));
    }
    let (mut operation, mut slots) = (Operation::with([Aside::Upkeep.effect()]), Vec::new());
    for (link, origins) in markers {
        let aside = (!std::mem::take(&mut is_edit)).then(|| Aside::Upkeep.effect());
        let effects = aside.into_iter().chain([Effect::Number(Link::Marker, 0)]);
        let slot = draft.write(&Operation { text: "|".into(), origins, ..Operation::with(effects) }).1.first();
        operation.effects.push(Effect::Slot(link, slot));
        slots.push(slot);
    }
    (operation, slots)
}

fn char_before(view: View, offset: u32) -> Option<char> {
    offset.checked_sub(1).map(|offset| view.history.char(view.slot_at(offset).0))
}

/// Puts a soft space after a slot at a seam, unless it would show now or no revert could make two words touch there.
/// Where a sentence arrives a racing deletion can, since its author sets apart only the words that they see.
fn guard_seam(draft: &mut Draft, offset: u32, after: Option<Slot>, may_race: bool) {
    let view = draft.view();
    if offset == 0 || offset == view.size().chars {
        return;
    }
    let [left, right] = [offset - 1, offset].map(|offset| view.slot_at(offset).0);
    let is_imported = |slot: Slot| view.history.run_of(slot.chain).opening.role == Role::Import;
    let [left_char, right_char] = [left, right].map(|slot| view.history.char(slot));
    let is_firm =
        (!takes_space_after(left_char) && is_imported(left)) || (!takes_space_before(right_char) && is_imported(right));
    if (may_race || !is_firm) && !would_touch(left_char, right_char) {
        draft.write(&Operation::soft_space(Origins { lean: 1, ..origins_after(view, after, false) }));
    }
}
