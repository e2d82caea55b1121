//! How some cells read in an earlier version. Where a level bore on them then, the rule for words says so.

use std::cell::LazyCell;

use rustc_hash::FxHashMap;

use super::lines::{Cells, Lines, Page, width};
use super::meter::affords;
use super::reader::holds;
use super::scope::Strip;
use crate::checkout::{Form, Gathered, Mark, MarkKind, Marks, OpSet, Point, Standing, Stretch, View, would_touch};
use crate::local::{ChainIx, Op, Slot, Slots};
use crate::words::{KeyIx, Reading};

/// The rule is given this much of the present text on each side, which is more than an edit reads.
const RULE_MARGIN: u32 = 72;
/// Where nothing was ever taken back, it only reads words.
const RACE_MARGIN: u32 = 2 * retract_prose::VALUE_CONTEXT as u32;
/// But with hidden text, no more than this.
const MOST_MARGIN: u32 = 256;
/// Replaying a cell costs as much as reading this many.
const REPLAY_STEPS: usize = 40;

/// A version, by some edits.
#[derive(Clone, Copy)]
pub(super) enum When<'a> {
    /// What all of them had seen.
    Before(&'a [Op]),
    /// They, and all that they had seen.
    After(&'a [Op]),
}

impl When<'_> {
    /// The first key of the change of the oldest edit, or the last key of that of the newest.
    fn key_in(self, view: View, gathered: &Gathered) -> Option<KeyIx> {
        let (history, by_age) = (view.history, |a: &&Op, b: &&Op| view.history.by_age(a, b));
        let with =
            |&edit: &Op| move |op: &Op| op.chain == edit.chain && history.change_of(edit).contains(&history.lv(*op));
        Some(match self {
            Self::Before(edits) => gathered.ops.iter().position(with(edits.iter().min_by(by_age)?))?,
            Self::After(edits) => gathered.ops.iter().rposition(with(edits.iter().max_by(by_age)?))?,
        } as KeyIx)
    }
}

impl View<'_> {
    /// The slots from one to another with those around them, for the rule to read in versions that have all the
    /// reverts of the runs that are old. `None` if the review is given up.
    pub(super) fn gather_around(self, [first, last]: [Slot; 2], is_old: &dyn Fn(ChainIx) -> bool) -> Option<Gathered> {
        let (nobody, margin) = (OpSet::EMPTY, if self.has_no_levels() { RACE_MARGIN } else { RULE_MARGIN });
        let beside = |from: Point, forward: bool| {
            let mut left = [MOST_MARGIN, margin];
            self.stretches(from, forward, &nobody).map_while(move |Stretch { at, mut slots, visible, .. }| {
                let (mut len, mut each) = (0, slots.each());
                while let Some(slot) =
                    if forward { each.next() } else { each.next_back() }.filter(|_| !left.contains(&0))
                {
                    let width = width(self.history.char(slot));
                    left = [left[0].saturating_sub(width), left[1].saturating_sub(width * u32::from(visible))];
                    len += 1;
                }
                (len > 0).then_some(())?;
                if forward {
                    slots.end = slots.start + len
                } else {
                    slots.start = slots.end - len
                }
                Some((at, slots))
            })
        };
        let mut parts = Vec::from_iter(beside(self.point_before(first), false));
        parts.reverse();
        for Stretch { at, slots, .. } in self.stretches(self.point_before(first), true, &nobody) {
            let is_last = slots.covers(last.into());
            parts.push((at, Slots { end: if is_last { last.n + 1 } else { slots.end }, ..slots }));
            if is_last {
                break;
            }
        }
        parts.extend(beside(self.point_after(last), true));
        affords(parts.iter().map(|it| REPLAY_STEPS * it.1.len() as usize).sum())
            .then(|| self.gather(parts.into_iter(), is_old))
    }
}

impl Lines<'_> {
    pub fn pages<const N: usize>(&self, cells: &Cells, versions: [When; N]) -> [Page; N] {
        self.with_pages(cells, |page| versions.map(page))
    }

    /// Gives a way to read some cells in any number of versions. They are replayed once at most.
    pub fn with_pages<T>(&self, cells: &Cells, read: impl FnOnce(&dyn Fn(When) -> Page) -> T) -> T {
        let (view, memo) = (self.reader.view, self.reader.memo);
        let gathered = LazyCell::new(|| {
            let slots = self.within(cells).map(|it| it.1.stretch.slots).filter(|it| !it.first().is_space());
            view.gather_around([slots.clone().next()?.first(), slots.clone().next_back()?.last()], &|chain| {
                self.reader.is_old(chain)
            })
        });
        let reading = LazyCell::new(|| gathered.as_ref().map(|it| (it, Reading::of_pages(&it.region))));
        let by_words = |when: When| {
            let ((gathered, reading), mut page) = (reading.as_ref()?, Page::default());
            let slots = self.within(cells).flat_map(|(own, strip)| strip.stretch.slots.each().zip(own));
            let slots = FxHashMap::from_iter(slots);
            for glyph in reading.page_of(when.key_in(view, gathered)?, matches!(when, When::After(_))) {
                if let Some((&slot, &cell)) = slots.get_key_value(&gathered.slots[glyph.cell as usize]) {
                    page.chars.extend([view.history.char(slot)].into_iter().chain(glyph.parted.then_some(' ')));
                    page.cells.resize(page.chars.len(), cell);
                }
            }
            Some(page)
        };
        read(&|when| {
            let has = |op: Op| match when {
                When::Before(edits) => edits.iter().all(|&edit| memo.saw(edit, op)),
                When::After(edits) => edits.iter().any(|&edit| memo.includes(edit, op)),
            };
            let (page, is_sure) = self.by_slots(cells, &has);
            (!is_sure || self.had_levels(cells, &has)).then(|| by_words(when)).flatten().unwrap_or(page)
        })
    }

    /// Whether a version had a level or a choice on some cells that is newer than the edits under review.
    fn had_levels(&self, cells: &Cells, has: &dyn Fn(Op) -> bool) -> bool {
        let (reader, history) = (self.reader, self.reader.view.history);
        let mut chains = Vec::from_iter(self.within(cells).flat_map(|(_, strip)| strip.chains(reader.view)));
        chains.sort_unstable();
        chains.dedup();
        chains.into_iter().filter(|&chain| !reader.is_old(chain)).map(|chain| history.chain(chain)).any(|chain| {
            let switches = reader.memo.first_switches(chain.run);
            switches.iter().copied().chain((!chain.edits_text).then(|| history.opening(chain.run))).any(has)
        })
    }

    /// Without those, each edit since has changed the page by its splice alone. Older text showed if it shows now, or one
    /// of the edits under review has cut it. It also says whether that was enough to tell.
    fn by_slots(&self, cells: &Cells, has: &dyn Fn(Op) -> bool) -> (Page, bool) {
        let (reader, view, history) = (self.reader, self.reader.view, self.reader.view.history);
        let (mut page, mut is_sure, mut space, mut follows_old) =
            (Page::default(), true, None::<(Cells, Strip)>, false);
        let is_older = |op: Op| reader.is_old(op.chain) || !reader.scope.owns(op) && !holds(reader.since(), op);
        for (own, strip @ Strip { stretch: Stretch { slots, marks, writer, form, .. }, .. }) in self.within(cells) {
            let is_old = !slots.first().is_space() && is_older(history.writer(slots.last()));
            if strip.is_soft && (slots.first().is_space() || !has(history.writer(slots.first()))) {
                space = (form == Form::Text).then_some((own, strip)).or(space);
                continue;
            }
            let newer = || view.marks().iter(marks).filter(|mark| !reader.is_old(mark.chain));
            if !strip.shows() && form == Form::Text {
                if is_old && newer().all(|mark| is_older(mark.op(slots.start)) && is_older(mark.op(slots.end - 1))) {
                    continue;
                }
                // An aside deletes the spaces that were hidden because they followed another.
                let is_aside = |mark: Mark| mark.kind == MarkKind::Delete && history.is_aside(mark.op(slots.start));
                let was_hidden =
                    is_old && writer != Standing::InEffect || strip.cutters(view).any(|op| reader.is_old(op.chain));
                is_sure &= (strip.is_soft || !newer().any(is_aside)) && (strip.deleted || !was_hidden);
            }
            let shows = |slot: Slot| {
                (strip.shows() || form == Form::Text)
                    && Marks::shows_with(newer(), slot.n, has(history.writer(slot)), |_, op| has(op))
            };
            let ends = newer().map(|mark| [mark.op(slots.start), mark.op(slots.end - 1)]);
            let mut ends = ends.chain([[slots.first(), slots.last()].map(|slot| history.writer(slot))]);
            let step = if ends.all(|[first, last]| first == last || has(first) == has(last)) { slots.len() } else { 1 };
            for (cell, slot) in own.zip(slots.each()).step_by(step as usize).filter(|it| shows(it.1)) {
                let touches = |_: &_| page.chars.last().is_some_and(|&last| would_touch(last, history.char(slot)));
                if let Some((own, space)) = space.take().filter(touches) {
                    is_sure &= is_old && follows_old;
                    page.push(view, own, space);
                }
                page.push(view, cell..cell + step as usize, strip.part(slot.n, slot.n + step));
                follows_old = is_old;
            }
        }
        (page, is_sure)
    }
}
