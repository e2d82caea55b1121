//! Finds the places where the rule for words can differ from the rule for slots, and has [`crate::words`] read them.
//!
//! Nothing is kept between reads but the tree's own flags. A read is due wherever a level turns, and at a key that
//! raced something near it. Any other key changes the page by its splice alone, which the rule for slots does.

mod plain;
mod survey;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub(crate) use plain::Gathered;
use survey::Surveyor;

use super::rearrange::Flip;
use super::{Checkout, Form, Fragment, OpSet, View, Watch};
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
}

impl Checkout {
    /// Whether the newest change had not seen all of this version. One that is drafted on an older version has.
    #[inline(always)]
    pub(super) fn may_have_raced(&self, history: &History) -> bool {
        self.cuts.is_empty() && history.graph.segments.last().is_some_and(|segment| !segment.leads())
    }

    pub(super) fn note_arrival(&mut self, op: Op) {
        if !self.arrived.last_mut().is_some_and(|last| last.join(op.into())) {
            self.arrived.push(op.into());
        }
    }

    pub(super) fn read_arrivals(&mut self, history: &History, watch: &mut Watch) {
        let mut arrived = std::mem::take(&mut self.arrived);
        self.read_regions(history, &arrived, Cause::Arrived, watch);
        arrived.clear();
        self.arrived = arrived;
    }

    /// Reads the regions of operations whose standing has changed, and leaves the rest `affected`.
    pub(super) fn read_turned(
        &mut self,
        history: &History,
        turned: &[Ops],
        affected: &mut SmallVec<[Slots; 16]>,
        watch: &mut Watch,
    ) {
        let turned = Ops::normalize(turned.iter().map(|&ops| self.taken(ops)));
        let read = OpSet::of_slots(self.read_regions(history, &turned, Cause::Turned, watch));
        if !read.written.is_empty() {
            *affected = affected.iter().flat_map(|&slots| read.others(slots)).collect();
        }
    }

    /// Brings up to date the regions that some operations are in. Returns all their slots.
    fn read_regions(
        &mut self,
        history: &History,
        seeds: &[Ops],
        cause: Cause,
        watch: &mut Watch,
    ) -> Vec<Slots> {
        let (mut verdicts, mut read) = (Vec::new(), Vec::new());
        let mut surveyor = Surveyor::new(self.view(history));
        for &ops in seeds {
            surveyor.each_region(ops, cause, &mut |gathered| {
                gathered.decide(&mut verdicts);
                read.extend(gathered.strips.iter().map(|strip| strip.slots));
            });
        }
        verdicts.into_iter().for_each(|verdict| self.enforce(history, verdict, watch));
        read
    }

    fn enforce(&mut self, history: &History, Verdict { slots, shows, parted }: Verdict, watch: &mut Watch) {
        let mut rest = slots;
        while !rest.is_empty() {
            let at = self.tree.find(rest.first());
            let was = self.tree.get(at);
            let part = Slots { end: rest.end.min(was.slots.end), ..rest };
            if was.visible() != shows {
                let offset = if watch.is_on() { self.tree.position_in(at, part.start) } else { Size::default() };
                self.tree.update(at, part, |fragment| fragment.set(Fragment::VISIBLE, shows));
                self.flipped(history, Flip { slots: part, size: was.measure(part.len()), shown: shows, at: offset }, watch);
            }
            rest.start = part.end;
        }
        let at = self.tree.find(slots.last());
        let was = self.tree.get(at);
        if parted != (was.has(Fragment::PARTED) && was.slots.end == slots.end) {
            self.has_parted = true;
            let (space, offset) = (Slot::space(slots.chain).into(), self.tree.position_in(at, slots.end));
            self.tree.update(at, slots.last().into(), |fragment| fragment.set(Fragment::PARTED, parted));
            self.flipped(history, Flip { slots: space, size: Size::of(" "), shown: parted, at: offset }, watch);
        }
    }
}

impl Gathered {
    /// Adds a verdict for all that is not yet as it should be.
    fn decide(&self, verdicts: &mut Vec<Verdict>) {
        let page = Reading::of(&self.region).page_now();
        let mut shown = page.iter().map(|glyph| (self.slots[glyph.cell as usize], glyph.parted)).peekable();
        let last = self.strips.len() - 1;
        for (index, strip) in self.strips.iter().enumerate().filter(|(_, strip)| strip.form != Form::Marker) {
            let first = verdicts.len();
            for slot in strip.slots.each() {
                let glyph = shown.next_if(|glyph| glyph.0 == slot);
                let is_end = slot.n + 1 == strip.slots.end;
                let was_parted = is_end && strip.parted;
                // What follows the last slot lies outside.
                let parted = if is_end && index == last && self.is_cut { was_parted } else { glyph.is_some_and(|it| it.1) };
                let shows = glyph.is_some();
                if shows == strip.visible && parted == was_parted {
                    continue;
                }
                match verdicts[first..].last_mut() {
                    Some(open) if open.shows == shows && !open.parted && open.slots.end == slot.n => {
                        (open.slots.end, open.parted) = (slot.n + 1, parted);
                    }
                    _ => verdicts.push(Verdict { slots: slot.into(), shows, parted }),
                }
            }
        }
    }
}

impl View<'_> {
    /// The soft spaces at the ends of a range of the text, and in it, that are hidden only because nothing needs them.
    pub(crate) fn idle_soft_spaces(self, range: std::ops::Range<u32>) -> Vec<Slot> {
        if !self.history.has_soft() {
            return Vec::new();
        }
        let hidden = self.fragments_in(range).map(|it| it.1).filter(|one| !one.visible());
        let soft = hidden.flat_map(|one| self.history.soft_among(one.slots).map(move |slot| (slot, one.marks())));
        let is_there = |&(slot, marks): &(Slot, _)| self.shows_if(slot, marks, |kind, op| self.acts(kind, op));
        soft.filter(is_there).map(|it| it.0).collect()
    }

    /// The text as if the whole document were one region, with all of its past replayed.
    #[cfg(test)]
    pub(crate) fn text_by_one_reading(self) -> String {
        let all = self.fragments_from(self.start(), u32::MAX).map(|(_, one)| survey::Strip::of(one, one.slots));
        let region = Gathered::new(self, &Vec::from_iter(all), 0, false).expect("nothing is given").region;
        let spelt = |glyph: crate::words::Glyph| [region.cell(glyph.cell).ch].into_iter().chain(glyph.parted.then_some(' '));
        Reading::of(&region).page_now().into_iter().flat_map(spelt).collect()
    }

    /// The regions around some operations, each once, whether or not anything has met them.
    pub(crate) fn regions_of(self, seeds: &[Ops], mut visit: impl FnMut(Gathered)) {
        let mut surveyor = Surveyor::new(self);
        seeds.iter().for_each(|&ops| surveyor.all_regions(ops, &mut visit));
    }
}

type ByChain<T> = FxHashMap<ChainIx, T>;
