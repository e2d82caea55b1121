//! Where the text of a cut is by now, and what others have put there.

use std::ops::Range;

use retract_prose::is_line_end;

use super::gaps::{origins_of, root_of, slot_before};
use super::sight::{NOBODY, Sight};
use super::{leans, parts};
use crate::checkout::{Form, MarkKind, Marker, OpSet, Standing, Stretch, View};
use crate::local::{Op, Slot, Slots};

/// The first and the last slot of some text.
pub(super) type Ends = [Slot; 2];

pub(super) fn offsets(view: View, [first, last]: Ends) -> Range<u32> {
    view.offset_of(view.point_before(first)).chars..view.offset_of(view.point_after(last)).chars
}

pub(super) fn read(view: View, range: &Range<u32>) -> String {
    view.slice(range.start as usize..range.end as usize)
}

/// Where a cut's text was, and what shows there now.
pub(super) struct Hole {
    pub ends: Ends,
    pub carried: Vec<Ends>,
    pub staying: Vec<Ends>,
}

impl Hole {
    pub fn of(view: View, slots: &[Slots], [first, last]: Ends, cut: Op) -> Self {
        let history = view.history;
        let raced = |slot| history.are_concurrent(history.writer(slot), cut);
        // What others put at its start, or in place of its end, while it was being cut.
        let typed = slot_before(view, first).and_then(|left| root_of(view, left, origins_of(view, first).left));
        let typed = typed
            .filter(|(root, origins)| origins.right == Some(first) && origins.lean == leans::STARTS && raced(*root));
        // A move may have taken that elsewhere since.
        let typed = typed.filter(|&(root, _)| view.owner(Some(root)) == view.owner(Some(first)));
        // What shows of a replacement that stands taken back was beside the cut, on its author's page.
        let sight = Sight::of(view, history.chain(cut.chain).run);
        let is_replaced =
            sight.markers(sight.marks_of(last), last.n, MarkKind::Delete).any(|op| !sight.is_own(op.chain));
        let is_news = |slot: Slot| sight.written_at(slot) > sight.clock(cut) || raced(slot);
        let travels =
            |one: &Stretch| is_replaced || !one.visible || one.form != Form::Text || is_news(one.slots.first());
        let ends = [typed.map_or(first, |(root, _)| root), parts::with_replacement(view, last, travels)];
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
            // So do those that were typed while the cut stood taken back.
            let writer = history.writer(first);
            let belongs = history.clock(writer) < history.clock(cut)
                || raced(first)
                || view.standing_before(writer, cut) != Standing::InEffect;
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
    pub fn moving(&self, view: View) -> Vec<Range<u32>> {
        let (whole, staying) = (offsets(view, self.ends), self.staying.iter().map(|&ends| offsets(view, ends)));
        let mut start = whole.start;
        let before = |next: Range<u32>| std::mem::replace(&mut start, next.end)..next.start;
        staying.chain(std::iter::once(whole.end..whole.end)).map(before).filter(|range| !range.is_empty()).collect()
    }
}

/// The end of what someone was adding to a paragraph while all of it but its line end was cut.
fn rest_of_paragraph(view: View, ends: Ends, cut: Op) -> Option<Slot> {
    let (history, hole) = (view.history, offsets(view, ends));
    let sight = Sight::of(view, history.chain(cut.chain).run);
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

/// The stretches of a cut that are still together, in the order in which it had them.
pub(super) fn pieces(view: View, slots: &[Slots], cut: Op) -> Vec<Ends> {
    let stretches = slots.iter().flat_map(|&slots| view.stretches_in(slots, NOBODY));
    let mut stretches: Vec<Ends> = stretches.map(|one| [one.slots.first(), one.slots.last()]).collect();
    let is_whole = is_together(view, stretches.as_flattened(), cut);
    stretches.dedup_by(|next, last| {
        let joins = is_whole || is_together(view, &[last[1], next[0]], cut);
        last[1] = if joins { next[1] } else { last[1] };
        joins
    });
    stretches
}

/// Whether some slots of a cut are still in their order, with nothing among them that other moves have put there.
fn is_together(view: View, slots: &[Slot], cut: Op) -> bool {
    let markers = view.markers_between(slots.first().copied(), slots.last().copied());
    let is_news = |marker: &Marker| {
        let writer = view.history.writer(marker.slot);
        view.history.clock(writer) > view.history.clock(cut) || view.history.are_concurrent(writer, cut)
    };
    slots.iter().map(|&slot| view.order(view.point_before(slot))).is_sorted()
        && !markers
            .iter()
            .any(|marker| marker.bounds.is_some_and(|one| one.applies && one.other.is_none()) && is_news(marker))
}
