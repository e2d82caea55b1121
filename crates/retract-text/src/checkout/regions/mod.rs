//! Finds the places where the rule for words can differ from the rule for slots, and has [`crate::words`] read them.
//!
//! Nothing is kept between reads but the tree's own flags. A read is due wherever a level turns, and at a key that
//! raced something near it. Any other key changes the page by its splice alone, which the rule for slots does.

mod choices;
mod contact;
mod fence;
mod pages;
mod plain;
mod shortcuts;
mod spent;
mod survey;
mod watched;

use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub(crate) use plain::Gathered;
use survey::Surveyor;
pub(crate) use watched::Watched;

use super::rearrange::Flip;
use super::{Checkout, Cursor, Form, Fragment, Marks, OpSet, Standing, Stretch, View, Watch};
use crate::Size;
use crate::history::History;
use crate::local::{ChainIx, Op, Ops, Slot, Slots};
use crate::words::Reading;

/// Why some operations' slots are looked at.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    /// They have just been applied by the rule for slots.
    Arrived,
    /// Their standing has changed, and their slots are still as they were.
    Turned,
}

/// What reading has decided for some slots of one fragment.
struct Verdict {
    slots: Slots,
    shows: bool,
    /// A space follows the last.
    parted: bool,
    /// The last is [`Watched`].
    is_watched: bool,
}

impl Checkout {
    /// Notes an operation that has just been applied, unless it plainly changes the page by its splice alone.
    #[inline(always)]
    pub(super) fn note_arrival(&mut self, history: &History, op: Op, is_unusual: bool) {
        // One that is drafted on an older version has seen all of that.
        let may_have_raced = self.cuts.is_empty() && history.graph.segments.last().is_some_and(|it| !it.leads());
        let is_due = is_unusual || may_have_raced || self.is_irregular && !self.view(history).is_regular_by(op);
        if is_due && !self.arrived.last_mut().is_some_and(|last| last.join(op.into())) {
            self.arrived.push(op.into());
        }
    }

    pub(super) fn read_arrivals(&mut self, history: &History, watch: &mut Watch) {
        let mut arrived = std::mem::take(&mut self.arrived);
        self.read_regions(history, &arrived, (Cause::Arrived, false), watch);
        arrived.clear();
        self.arrived = arrived;
    }

    /// Reads the regions of operations whose standing has changed, and leaves the rest `affected`.
    pub(super) fn read_turned(
        &mut self,
        history: &History,
        (turned, by_level): (&[Ops], bool),
        affected: &mut SmallVec<[Slots; 16]>,
        watch: &mut Watch,
    ) {
        let turned = Ops::normalize(turned.iter().map(|&ops| self.taken(ops)));
        let read = OpSet::of_slots(self.read_regions(history, &turned, (Cause::Turned, by_level), watch));
        if !read.written.is_empty() {
            *affected = affected.iter().flat_map(|&slots| read.others(slots)).collect();
        }
    }

    /// Brings up to date the regions that some operations are in. Returns all their slots.
    fn read_regions(
        &mut self,
        history: &History,
        seeds: &[Ops],
        (cause, by_level): (Cause, bool),
        watch: &mut Watch,
    ) -> Vec<Slots> {
        let (mut verdicts, mut read, mut guards) = (Vec::new(), Vec::new(), Vec::new());
        let mut surveyor = Surveyor::new(self.view(history));
        let mut decide = |gathered: Gathered| {
            gathered.decide(self.view(history), &mut verdicts);
            let first = read.len();
            read.extend(gathered.strips.iter().map(|strip| strip.slots));
            // It has not been decided.
            read[first].start += u32::from(gathered.is_cut[0]);
            guards.extend(gathered.strips.iter().filter(|strip| strip.is_guard()).map(|strip| strip.slots));
        };
        seeds.iter().for_each(|&ops| surveyor.each_region(ops, (cause, by_level), &mut decide));
        // What was stirred is the seams of moves.
        self.stirred
            .iter()
            .filter(|_| cause == Cause::Turned)
            .for_each(|seam| surveyor.region_at(seam.first(), &mut decide));
        if !read.is_empty() {
            (self.is_irregular, self.read_at) = (true, history.graph.len);
        }
        guards.into_iter().for_each(|soft| self.note_readiness(history, soft));
        verdicts.into_iter().for_each(|verdict| self.enforce(history, verdict, watch));
        read
    }

    fn enforce(&mut self, history: &History, Verdict { slots, shows, parted, is_watched }: Verdict, watch: &mut Watch) {
        self.watched.set(slots, is_watched);
        let mut rest = slots;
        while !rest.is_empty() {
            let at = self.tree.find(rest.first());
            let was = self.tree.get(at);
            let part = Slots { end: rest.end.min(was.slots.end), ..rest };
            if was.visible() != shows {
                let offset = if watch.is_on() { self.tree.position_in(at, part.start) } else { Size::default() };
                self.tree.update(at, part, |fragment| fragment.set(Fragment::VISIBLE, shows));
                self.flipped(
                    history,
                    Flip { slots: part, size: was.measure(part.len()), shown: shows, at: offset },
                    watch,
                );
            }
            rest.start = part.end;
        }
        let at = self.tree.find(slots.last());
        let was = self.tree.get(at);
        if parted != (was.is_parted() && was.slots.end == slots.end) {
            let (space, offset) = (Slot::space(slots.chain).into(), self.tree.position_in(at, slots.end));
            self.tree.update(at, slots.last().into(), |fragment| fragment.set_parted(parted));
            self.flipped(history, Flip { slots: space, size: Size::of(" "), shown: parted, at: offset }, watch);
        }
    }
}

impl Gathered {
    /// Adds a verdict for all that is not yet as it should be.
    fn decide(&self, view: View, verdicts: &mut Vec<Verdict>) {
        let page = self.page(view.history);
        let mut shown =
            page.iter().map(|glyph| (self.slots[glyph.cell as usize], glyph.parted, glyph.is_watched)).peekable();
        let last = self.strips.len() - 1;
        for (index, strip) in self.strips.iter().enumerate().filter(|(_, strip)| strip.form != Form::Marker) {
            let first = verdicts.len();
            for slot in strip.slots.each() {
                let glyph = shown.next_if(|glyph| glyph.0 == slot);
                let is_end = slot.n + 1 == strip.slots.end;
                let was_parted = is_end && strip.parted;
                // What follows the last slot lies outside.
                let parted =
                    if is_end && index == last && self.is_cut[1] { was_parted } else { glyph.is_some_and(|it| it.1) };
                // Whether a space at the start is spare depends on what lies outside.
                let is_first = index == 0 && slot == strip.slots.first() && self.is_cut[0];
                let shows = if is_first { strip.visible } else { glyph.is_some() };
                let was_watched = view.watched.0.contains(&slot);
                let is_watched = if is_first || is_end && index == last && self.is_cut[1] {
                    was_watched
                } else {
                    glyph.is_some_and(|it| it.2)
                };
                if shows == strip.visible && parted == was_parted && is_watched == was_watched {
                    continue;
                }
                match verdicts[first..].last_mut() {
                    Some(open)
                        if open.shows == shows && !open.parted && !open.is_watched && open.slots.end == slot.n =>
                    {
                        (open.slots.end, open.parted, open.is_watched) = (slot.n + 1, parted, is_watched);
                    }
                    _ => verdicts.push(Verdict { slots: slot.into(), shows, parted, is_watched }),
                }
            }
        }
    }
}

impl View<'_> {
    /// Whether a fragment shows just as the rule for slots says.
    #[inline]
    fn is_regular(self, at: Cursor) -> bool {
        let (fragment, mut rest) = (self.tree.get(at), self.tree.get(at).slots);
        let is_untouched =
            fragment.marks() == 0 && fragment.visible() && self.standings[rest.chain as usize].is_plain();
        while !rest.is_empty() && !is_untouched && fragment.form() == Form::Text {
            let Stretch { slots, marks, writer, .. } = self.stretch(at, rest, &OpSet::EMPTY);
            let acts = |kind, op| self.acts(kind, op);
            if fragment.visible()
                != Marks::shows_with(self.marks.live(marks), slots.start, writer == Standing::InEffect, acts)
            {
                return false;
            }
            rest.start = slots.end;
        }
        !fragment.is_parted()
    }

    /// The same for the words in a range of the text. No edit within it that has seen everything is then read.
    #[inline]
    pub(crate) fn is_regular_at(self, range: Range<u32>) -> bool {
        let mut last = None;
        let is_regular = |offset: u32| {
            let at = self.slot_at(offset).1.at;
            last.replace(at) == Some(at) || self.is_regular_around(at, 1)
        };
        !self.is_irregular || (range.start..range.end.min(self.size().chars)).all(is_regular)
    }

    /// Whether nothing was ever taken back, nor is supposed to be.
    pub(crate) fn has_no_levels(self) -> bool {
        self.history.targets.is_empty() && self.standings.iter().all(|it| it.is_plain())
    }

    /// Whether any region has been read.
    pub(crate) fn may_be_irregular(self) -> bool {
        self.is_irregular
    }

    /// The same for a fragment, and on each side up to so many blanks. A long hidden stretch is left to the survey.
    fn is_regular_around(self, at: Cursor, blanks: usize) -> bool {
        const MOST_FRAGMENTS: usize = 48;
        let side = |forward: bool| {
            let (mut at, mut blanks) = (at, blanks as isize);
            for _ in 0..MOST_FRAGMENTS {
                let Some(next) = (if forward { self.next(at) } else { self.prev(at) }) else { return true };
                let fragment = self.tree.get(next);
                if !self.is_regular(next) || self.watched.is_in_word(self.history, fragment.slots, forward) {
                    return false;
                }
                if fragment.visible() {
                    blanks -= fragment
                        .slots
                        .each()
                        .take(64)
                        .filter(|&slot| self.history.char(slot).is_whitespace())
                        .take(2)
                        .count() as isize;
                    if blanks <= 0 {
                        return true;
                    }
                }
                at = next;
            }
            false
        };
        self.is_regular(at) && self.watched.among(self.tree.get(at).slots).next().is_none() && side(false) && side(true)
    }

    /// The same for the words that an operation has touched. A key there can let go of what the word held.
    fn is_regular_by(self, op: Op) -> bool {
        survey::fragments_of(self, op.into()).into_iter().all(|at| self.is_regular_around(at, 1))
    }

    /// The spaces that are hidden only because they follow one in a range of the text, each with that one's offset.
    pub(crate) fn spare_spaces(self, range: Range<u32>) -> Vec<(u32, Slot)> {
        let (mut spare, mut surveyor) = (Vec::new(), Surveyor::new(self));
        let near = (!self.watched.0.is_empty()).then(|| self.fragments_in(range.clone())).into_iter().flatten();
        for (_, fragment) in near.filter(|it| self.watched.among(it.1.slots).any(|slot| self.history.char(slot) == ' '))
        {
            let mut add = |gathered: Gathered| {
                let slots = Reading::ask(&gathered.region, Reading::spare_spaces)
                    .into_iter()
                    .map(|cell| gathered.slots[cell as usize]);
                let with_offset = slots.map(|slot| (self.offset_of(self.point_before(slot)).chars - 1, slot));
                spare.extend(with_offset.filter(|it| range.contains(&it.0)));
            };
            surveyor.region_at(fragment.slots.first(), &mut add);
        }
        spare
    }

    /// The whole document as one region, with all of its past.
    #[cfg(test)]
    pub(crate) fn whole_region(self) -> crate::words::Region {
        self.gather(self.fragments_from(self.start(), u32::MAX).map(|(at, one)| (at, one.slots)), &|_| false).region
    }

    #[cfg(test)]
    pub(crate) fn text_by_one_reading(self) -> String {
        Reading::of(&self.whole_region()).text()
    }

    /// Parts of some fragments in a row, with all of their past but the spent edits that it `may_omit`.
    /// With no fences, it reads right only away from its ends.
    pub(crate) fn gather(
        self,
        parts: impl Iterator<Item = (Cursor, Slots)>,
        may_omit: &dyn Fn(ChainIx) -> bool,
    ) -> Gathered {
        let (mut surveyor, mut strips) =
            (Surveyor::new(self), Vec::from_iter(parts.map(|(at, slots)| survey::Strip::of(self, at, slots))));
        strips.iter_mut().for_each(|strip| surveyor.note_spent(strip, may_omit));
        Gathered::new(self, &strips, 0, [true; 2]).expect("nothing is given")
    }
}

type ByChain<T> = FxHashMap<ChainIx, T>;
