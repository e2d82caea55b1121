//! A revert's promise, read from slots and marks alone: a character shows just if its writer is in effect and no deletion
//! of it is. Any other is a *departure*, whichever claim or repair caused it. Those that no revert's report has, such as
//! what a Ctrl-Z leaves, are listed here for `places`.

use super::blame::Blame;
use super::check::Mark;
use super::kept::Entry;
use super::meter::affords;
use super::report::Named;
use super::scene::STRETCH_STEPS;
use crate::checkout::{Form, MarkKind, OpSet, Standing, Stretch, View};
use crate::local::{Effect, Op, Ops, Slot, Slots};
use crate::{KeptKind, Side, Size, Spot, Why};

impl View<'_> {
    /// The departures outside some slots that are `told` already, in document order.
    pub(super) fn untold(self, told: &OpSet) -> Vec<Named<Entry>> {
        let (nobody, mut blame) = (OpSet::EMPTY, Blame::new(self));
        let suspects = Slots::normalize(self.suspects()).into_iter().flat_map(|slots| told.others(slots));
        let stretches = suspects.flat_map(|slots| self.stretches_in(slots, &nobody));
        let mut departing =
            Vec::from_iter(stretches.take_while(|_| affords(STRETCH_STEPS)).filter(|it| self.departs(it)));
        departing.sort_by_cached_key(|it| self.order(it.start()));

        let mut entries = Vec::<Entry>::new();
        for stretch in departing.iter().take_while(|it| affords(STRETCH_STEPS * it.slots.len() as usize)) {
            let kind = if stretch.visible { KeptKind::NotRemoved } else { KeptKind::NotRestored };
            for slot in stretch.slots.each() {
                let by = self.causes(stretch, slot, &mut blame);
                if by.is_empty() {
                    continue;
                }
                let [at, end] = [self.point_before(slot), self.point_after(slot)].map(|point| self.offset_of(point));
                if entries.last().is_none_or(|last| (last.kind, last.at + last.len) != (kind, at)) {
                    entries.push(Entry { kind, slots: Vec::new(), at, len: Size::default(), by: Vec::new(), part: 0 });
                }
                let entry = entries.last_mut().expect("it has just been added");
                entry.len = end - entry.at;
                entry.slots.push(slot.into());
                entry.by.extend(by);
            }
        }
        entries.retain(|it| it.slots.iter().any(|slots| !self.history.char(slots.first()).is_whitespace()));
        let name = |entry: Entry| {
            let id = self.history.anchor(entry.slots[0].first(), Side::Before).to_string();
            Named { settled_by: self.settler(&id), id, mark: Entry { by: self.earliest(entry.by), ..entry } }
        };
        entries.into_iter().map(name).collect()
    }

    /// The spot of such a place, which can only be left or edited by hand.
    pub(super) fn untold_spot(self, Named { id, mark: entry, .. }: &Named<Entry>) -> Spot {
        let mark = Mark::new(Why::Unread, (entry.at, entry.len), entry.by.clone());
        self.lone_spot(&Named { id: id.clone(), settled_by: None, mark }, None)
    }

    /// All that can depart: what edits wrote or marked that were ever taken back, and what the repairs of that marked.
    fn suspects(self) -> Vec<Slots> {
        let history = self.history;
        let links = (0..history.targets.len() as u32).flat_map(|target| &history.uses(target).links);
        let mut all = Vec::from_iter(self.stirred().chain(links.map(|&op| Ops::from(op))));
        all.extend(Vec::from_iter(all.iter().flat_map(|&ops| history.needing(ops)).map(Ops::from)));
        let mut slots = Vec::new();
        for ops in Ops::normalize(all).into_iter().take_while(|ops| affords(ops.len() as usize)) {
            slots.push(history.written(ops));
            history.chain(ops.chain).each_effect(ops.start..ops.end, |_, effect| {
                if let Effect::Delete(marked) | Effect::Cover(marked) | Effect::Keep(marked) = effect {
                    slots.push(marked);
                }
            });
        }
        slots
    }

    fn departs(self, stretch: &Stretch) -> bool {
        let mut deleters = self.marks().live_of_kind(stretch.marks, stretch.slots.start, MarkKind::Delete);
        let is_plain = stretch.writer == Standing::InEffect && !deleters.any(|op| self.acts(MarkKind::Delete, op));
        stretch.form == Form::Text && is_plain != stretch.visible
    }

    /// The edits for whose sake a slot departs. There are none if a reviewer chose that.
    fn causes(self, stretch: &Stretch, slot: Slot, blame: &mut Blame) -> Vec<Op> {
        let (history, kind) = (self.history, if stretch.visible { MarkKind::Keep } else { MarkKind::Cover });
        let acting =
            |kind| self.marks().live_of_kind(stretch.marks, slot.n, kind).filter(move |&op| self.acts(kind, op));
        let is_chosen = |op: Op| !history.chain(op.chain).edits_text && !history.is_aside(op);
        let marks = Vec::from_iter(acting(kind).filter(|&op| !history.softens(op)));
        if marks.iter().any(|&op| is_chosen(op)) {
            return Vec::new();
        }
        let upheld = Vec::from_iter(marks.into_iter().map(|op| if stretch.visible { op } else { blame.upholder(op) }));
        upheld.into_iter().map(|op| blame.cause(op)).collect()
    }
}
