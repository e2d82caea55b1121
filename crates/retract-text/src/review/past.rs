//! How some cells read in an earlier version. Where a level bore on them then, the rule for words says so.

use std::cell::LazyCell;
use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::lines::{Cells, Lines, Page};
use super::meter::affords;
use super::scope::Strip;
use crate::checkout::{Form, Gathered, MarkKind, Standing, View};
use crate::local::{ChainIx, Op, Slot, Target};
use crate::words::{KeyIx, Reading};

/// The rule is given this much of the present text on each side, which is more than an edit reads.
const RULE_MARGIN: u32 = 72;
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
    /// Some of the text, for the rule to read in versions that have all the reverts of the runs that are old. `None` if the review is given up.
    pub(super) fn gather_around(self, text: Range<u32>, is_old: &dyn Fn(ChainIx) -> bool) -> Option<Gathered> {
        let around = text.start.saturating_sub(RULE_MARGIN)..self.size().chars.min(text.end + RULE_MARGIN);
        let parts = Vec::from_iter(self.fragments_in(around).map(|(at, fragment)| (at, fragment.slots)));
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
            let (at, len) = self.extent(cells);
            view.gather_around(at.chars..(at + len).chars, &|chain| self.reader.is_old(chain))
        });
        let reading = LazyCell::new(|| gathered.as_ref().map(|it| (it, Reading::of(&it.region))));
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
            (!self.was_plain(cells, &has))
                .then(|| by_words(when))
                .flatten()
                .unwrap_or_else(|| self.by_slots(cells, &has))
        })
    }

    /// Whether a version had nothing among some cells that only the rule for words knows of. Old levels do not count,
    /// since what they hid is left out of the lines, unless they leave something that they should have hidden.
    fn was_plain(&self, cells: &Cells, has: &dyn Fn(Op) -> bool) -> bool {
        let (reader, view, history) = (self.reader, self.reader.view, self.reader.view.history);
        let mut known = SmallVec::<[ChainIx; 8]>::new();
        let mut is_plain = |chain: ChainIx| {
            let (run, is_known) = (history.chain(chain).run, known.contains(&chain));
            known.extend((!is_known && !known.spilled()).then_some(chain));
            match history.chain(chain).edits_text {
                _ if is_known || reader.is_old(chain) => true,
                true => !history.switches_among(&history.target_ops(&Target::whole(run))).into_iter().any(has),
                false => !has(history.opening(run)),
            }
        };
        self.within(cells).all(|(_, strip @ Strip { stretch, is_soft, .. })| {
            // An aside deletes the spaces that were hidden because they followed another.
            let was_hidden = stretch.writer != Standing::InEffect && reader.is_old(stretch.slots.chain)
                || strip.cutters(view).any(|op| reader.is_old(op.chain))
                || strip
                    .markers(view, |mark| mark.kind == MarkKind::Delete && mark.step == 0)
                    .any(|op| history.is_aside(op));
            !(was_hidden || is_soft && stretch.form == Form::Text) && strip.chains(view).all(&mut is_plain)
        })
    }

    fn by_slots(&self, cells: &Cells, has: &dyn Fn(Op) -> bool) -> Page {
        let (view, history, mut page) = (self.reader.view, self.reader.view.history, Page::default());
        let has = |op: Op| if self.reader.is_old(op.chain) { view.standing(op) == Standing::InEffect } else { has(op) };
        for (own, strip) in self.within(cells).filter(|it| it.1.shows() || !it.1.is_soft) {
            let (slots, marks) = (strip.stretch.slots, strip.stretch.marks);
            let shows = |slot: Slot| view.marks().shows(marks, slot.n, has(history.writer(slot)), |_, op| has(op));
            let ends = view.marks().iter(marks).map(|mark| [mark.op(slots.start), mark.op(slots.end - 1)]);
            let mut ends = ends.chain([[slots.first(), slots.last()].map(|slot| history.writer(slot))]);
            if !ends.all(|[first, last]| first == last || has(first) == has(last)) {
                let shown = own.zip(slots.each()).filter(|&(_, slot)| shows(slot));
                shown.for_each(|(cell, Slot { n, .. })| page.push(view, cell..cell + 1, strip.part(n, n + 1)));
            } else if shows(slots.first()) {
                page.push(view, own, strip);
            }
        }
        page
    }
}
