//! Writes the paste of a cut as a move: the cut is withdrawn, and the text that this gives back goes to the new place.
//!
//! What others did to that text without seeing the cut comes along. What they wrote in the hole that it left stays there.

use std::ops::Range;

use retract_prose::is_line_end;

use super::attempt::{Wanted, differ_in_spaces_at_most};
use super::cuts::can_move;
use super::gaps::{origins_of, root_of, slot_before};
use super::halves::Half;
use super::moves::Plan;
use super::rivals::Rivals;
use super::sight::{NOBODY, Sight};
use super::{leans, parts, splice};
use crate::Splice;
use crate::checkout::{Form, Marker, OpSet, View};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Slot, Slots};

/// Each stretch of a cut between two texts that stay is a move of its own.
const MOST_STAYING: usize = 8;

/// The first and the last slot of some text.
type Ends = [Slot; 2];

fn offsets(view: View, [first, last]: Ends) -> Range<u32> {
    view.offset_of(view.point_before(first)).chars..view.offset_of(view.point_after(last)).chars
}

fn read(view: View, range: &Range<u32>) -> String {
    view.slice(range.start as usize..range.end as usize)
}

/// Where a cut's text was, and what shows there now.
struct Hole {
    ends: Ends,
    carried: Vec<Ends>,
    staying: Vec<Ends>,
}

impl Hole {
    fn of(view: View, slots: &[Slots], cut: Op) -> Self {
        let (history, first, last) = (view.history, slots[0].first(), slots[slots.len() - 1].last());
        let raced = |slot| history.are_concurrent(history.writer(slot), cut);
        // What others put at its start, or in place of its end, while it was being cut.
        let typed = slot_before(view, first).and_then(|left| root_of(view, left, origins_of(view, first).left));
        let typed = typed
            .filter(|(root, origins)| origins.right == Some(first) && origins.lean == leans::STARTS && raced(*root));
        let ends = [typed.map_or(first, |(root, _)| root), parts::with_replacement(view, last, |_| true)];
        let ends = [ends[0], rest_of_paragraph(view, ends, cut).unwrap_or(ends[1])];
        let (mut hole, mut shown) = (Self { ends, carried: Vec::new(), staying: Vec::new() }, Vec::new());
        view.each_visible(offsets(view, ends), |slots| shown.push(slots));
        let own = OpSet::of_slots(slots.iter().copied());
        let is_cut = |slots: Slots| own.others(slots).map(Slots::len).sum::<u32>() < slots.len();
        // Words that someone began before they saw the cut come along to their end.
        let mut rows = Vec::<(Ends, bool)>::new();
        for stretch in shown.into_iter().flat_map(|slots| view.stretches_in(slots, NOBODY)) {
            let first = stretch.slots.first();
            if stretch.form != Form::Text {
                continue;
            }
            let belongs = history.clock(history.writer(first)) < history.clock(cut) || raced(first);
            let before = view.stretches(stretch.start(), false, NOBODY);
            let mut hidden = before.take_while(|one| !one.visible || one.form != Form::Text);
            match rows.last_mut().filter(|_| !hidden.any(|one| is_cut(one.slots))) {
                Some((row, is_carried)) => (row[1], *is_carried) = (stretch.slots.last(), *is_carried || belongs),
                None => rows.push(([first, stretch.slots.last()], belongs)),
            }
        }
        for (row, is_carried) in rows {
            (if is_carried { &mut hole.carried } else { &mut hole.staying }).push(row);
        }
        hole
    }

    /// The stretches that move, once the cut is withdrawn.
    fn moving(&self, view: View) -> Vec<Range<u32>> {
        let (whole, staying) = (offsets(view, self.ends), self.staying.iter().map(|&ends| offsets(view, ends)));
        let mut start = whole.start;
        let before = |next: Range<u32>| std::mem::replace(&mut start, next.end)..next.start;
        staying.chain(std::iter::once(whole.end..whole.end)).map(before).filter(|range| !range.is_empty()).collect()
    }
}

/// The end of what someone was adding to a paragraph while all of it but its line end was cut.
fn rest_of_paragraph(view: View, ends: Ends, cut: Op) -> Option<Slot> {
    let (history, hole) = (view.history, offsets(view, ends));
    let sight = Sight { view, run: history.chain(cut.chain).run };
    let starts_line = sight.shown_from(hole.start, false).next().is_none_or(|(c, ..)| is_line_end(c));
    (starts_line && !is_line_end(history.char(ends[1]))).then_some(())?;
    let rest = sight.shown_from(hole.end, true).take_while(|&(c, ..)| !is_line_end(c));
    let mut rest = rest.filter(|(.., stretch)| stretch.form == Form::Text).map(|(_, slot, _)| slot).peekable();
    rest.peek().filter(|&&first| history.are_concurrent(history.writer(first), cut))?;
    let mut last = None;
    for slot in rest {
        let is_new = || sight.written_at(slot) > sight.clock(cut) || history.are_concurrent(history.writer(slot), cut);
        let goes_on = last.is_some_and(|last| history.is_row(last, slot));
        last = Some(Some(slot).filter(|_| goes_on || is_new())?);
    }
    last
}

/// Only with `may_adjust` can the paste give another text than the cut's. If it fails, the text is as it was.
pub(super) fn paste(draft: &mut Draft, cut: Half, mut to: u32, may_adjust: bool) -> bool {
    let lines: Vec<Half> = cut.each_line(draft.view()).collect();
    let view = draft.view();
    if lines.iter().all(|line| line.stands(view) == lines[0].stands(view)) {
        return paste_whole(draft, cut, to, may_adjust).is_some();
    }
    // Another's paste has taken some of the lines elsewhere, so each is fetched from where it is.
    for line in lines.into_iter().filter(|_| may_adjust) {
        to = paste_whole(draft, line, to, true).unwrap_or_else(|| {
            splice::write(draft, &Splice { at: to as usize, delete: 0, insert: &line.text(draft.view()) });
            to + line.len
        });
    }
    may_adjust
}

/// Gives the offset at which the pasted text ends.
fn paste_whole(draft: &mut Draft, cut: Half, to: u32, may_adjust: bool) -> Option<u32> {
    let (view, start) = (draft.view(), draft.progress());
    let (slots, text) = (cut.slots_to_paste(view), cut.text(view));
    if !is_together(view, &slots, cut.first()) || !draft.may_move() {
        return None;
    }
    let (hole, mut rivals) = (Hole::of(view, &slots, cut.first()), Rivals::default());
    let (was, is_mixed) = (offsets(view, hole.ends), !hole.staying.is_empty() && !hole.carried.is_empty());
    let is_at_hole = (was.start..=was.end).contains(&to);
    if hole.staying.len() > MOST_STAYING || (is_mixed && is_at_hole) {
        return None;
    }
    let carried = hole.carried.iter().map(|&ends| offsets(view, ends));
    let carried: Vec<(Range<u32>, String)> = carried.map(|range| (range.clone(), read(view, &range))).collect();
    let shown: String = carried.iter().map(|(_, text)| &text[..]).collect();
    let arriving = |draft: &mut Draft, rivals: &Rivals| {
        let view = draft.view();
        let cuts = || rivals.halves(view).chain([cut]);
        let targets: Vec<_> =
            cuts().map(|cut| cut.target(view)).chain(cuts().flat_map(|cut| cut.covers(view))).collect();
        draft.rewrites_without(&targets).iter().fold(shown.clone(), |all, hunk| all + &hunk.removed)
    };
    // Moving the scraps that reverts and others' deletions have left would make the paste vanish.
    let is_lost = |left: &str| !can_move(left) && 2 * left.chars().count() < cut.len as usize;
    let mut left = arriving(draft, &rivals);
    if is_lost(&left) {
        rivals = Rivals::of(draft.view(), &slots, cut.first());
        left = arriving(draft, &rivals);
    }
    let is_same = carried.is_empty() && differ_in_spaces_at_most(&left, &text);
    if !is_same && (!may_adjust || is_lost(&left)) {
        return None;
    }
    // The character before the place is not in the cut, so it still tells the place when the text is back.
    let before = to.checked_sub(1).map(|offset| draft.view().slot_at(offset).0);
    cut.withdraw(draft);
    rivals.overrule(draft);
    let cuts = rivals.halves(draft.view()).chain([cut]).flat_map(|cut| cut.edits(draft.view()));
    let vetoes = cuts.map(|edit| Effect::Op(Link::Vetoes, edit));
    draft.write(&Operation::with([Aside::Upkeep.effect()].into_iter().chain(vetoes)));
    let (view, moving) = (draft.view(), hole.moving(draft.view()));
    let moved: String = moving.iter().map(|range| read(view, range)).collect();
    let is_adjusted = !carried.is_empty() || (moved != text && !shows_just(view, &moving, &slots));
    if is_adjusted && !may_adjust {
        draft.give_up(start);
        return None;
    }
    if !is_at_hole || !hole.staying.is_empty() {
        let ends = hole.staying.is_empty().then(|| [slots[0].first(), slots[slots.len() - 1].last()]);
        gather(draft, moving, ends, before);
    }
    let gone_before = |(range, _): &(Range<u32>, _)| range.end.min(to).saturating_sub(range.start);
    let at = to - carried.iter().map(gone_before).sum::<u32>();
    let gone = carried.iter().rev().map(|(range, removed)| Wanted { at: range.start, removed, inserted: "" });
    let arrival = Wanted { at, removed: "", inserted: if is_adjusted { &moved } else { &text } };
    let end = at + arrival.inserted.chars().count() as u32;
    let is_done = draft.confirm(start, &gone.chain([arrival]).collect::<Vec<_>>());
    draft.is_adjusted |= is_done && is_adjusted;
    is_done.then_some(end)
}

/// Moves some stretches, in their order, to the place after a slot.
fn gather(draft: &mut Draft, stretches: Vec<Range<u32>>, ends: Option<Ends>, before: Option<Slot>) {
    let view = draft.view();
    let (mut to, mut gone) = (before.map_or(0, |before| view.offset_of(view.point_after(before)).chars), 0);
    for Range { start, end } in stretches {
        let (is_before, len) = (end <= to, end - start);
        let range = if is_before { start - gone..end - gone } else { start..end };
        Plan { range, ends, to, destination: None, is_edit: false }.write_if_cheap(draft);
        *(if is_before { &mut gone } else { &mut to }) += len;
    }
}

/// Whether some ranges show all of a cut's slots and no others, soft spaces aside.
fn shows_just(view: View, ranges: &[Range<u32>], cut: &[Slots]) -> bool {
    let mut shown = Vec::new();
    ranges.iter().for_each(|range| view.each_visible(range.clone(), |slots| shown.push(slots)));
    let hard = |all: &[Slots]| {
        let stretches = all.iter().flat_map(|&slots| view.stretches_in(slots, NOBODY));
        Slots::normalize(stretches.filter(|one| one.form == Form::Text).map(|one| one.slots))
    };
    hard(&shown) == hard(cut)
}

/// Whether a cut's slots are still in their order, with nothing among them that other moves have put there.
fn is_together(view: View, slots: &[Slots], cut: Op) -> bool {
    let ends = || slots.iter().flat_map(|slots| [slots.first(), slots.last()]);
    let markers = view.markers_between(ends().next(), ends().last());
    let is_news = |marker: &Marker| {
        let writer = view.history.writer(marker.slot);
        view.history.clock(writer) > view.history.clock(cut) || view.history.are_concurrent(writer, cut)
    };
    ends().map(|slot| view.order(view.point_before(slot))).is_sorted()
        && !markers
            .iter()
            .any(|marker| marker.bounds.is_some_and(|one| one.applies && one.other.is_none()) && is_news(marker))
}
