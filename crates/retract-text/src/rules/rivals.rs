//! Others who cut or deleted the same text at the same time as a cut. They yield to a paste that has seen them, for as
//! long as that stands. Otherwise the paste would be a copy, which no revert reaches and a second paste doubles.

use super::halves::{Half, deleted};
use super::sight::NOBODY;
use crate::checkout::{MarkKind, OpSet, Standing, View};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Slot, Slots, Target};

#[derive(Default)]
pub(super) struct Rivals {
    /// Each with the blanks that it deleted beside the cut.
    edits: Vec<(Op, Vec<Slots>)>,
}

impl Rivals {
    /// The edits in effect that did not see a cut, and that deleted some of its slots and otherwise only blanks, or
    /// words that have been deleted anyway.
    pub fn of(view: View, slots: &[Slots], cut: Op) -> Self {
        let (history, own) = (view.history, OpSet::of_slots(slots.iter().copied()));
        let stretches = slots.iter().flat_map(|&slots| view.stretches_in(slots, NOBODY));
        let deleters =
            stretches.flat_map(|one| view.marks().live_of_kind(one.marks, one.slots.start, MarkKind::Delete));
        let mut ops: Vec<Op> = deleters.filter(|&op| view.standing(op) == Standing::InEffect).collect();
        ops.sort_by(|a, b| history.by_age(a, b));
        ops.dedup();
        let with_blanks = |op: Op| {
            let all: Vec<Slots> = history.effects(op).iter().filter_map(deleted).collect();
            let is_only_deleter = |slot: &Slot| {
                let marks = view.fragment(view.point_before(*slot).at).marks();
                let mut deleters = view.marks().live_of_kind(marks, slot.n, MarkKind::Delete);
                deleters.all(|other| other == op || view.standing(other) != Standing::InEffect)
            };
            let others = all.iter().flat_map(|&slots| own.others(slots)).flat_map(|slots| slots.each());
            let mut beside = Vec::<Slots>::new();
            for slot in others.filter(|slot| history.char(*slot).is_whitespace() || is_only_deleter(slot)) {
                history.char(slot).is_whitespace().then_some(())?;
                beside.push(slot.into());
            }
            beside.dedup_by(|next, last| last.join(*next));
            let is_cut = all.iter().map(|slots| slots.len()).sum::<u32>() > 1
                && history.written(op.into()).is_empty()
                && !history.is_aside(op);
            (is_cut && history.are_concurrent(op, cut)).then_some((op, beside))
        };
        Self { edits: ops.into_iter().filter_map(with_blanks).collect() }
    }

    /// Their claims go too, or an original would stay away from a line that is back.
    pub fn halves(&self, view: View) -> impl Iterator<Item = Half> {
        self.edits.iter().map(move |&(op, _)| Half { ops: view.history.whole_edits(op.into()), len: 0, goes_on: false })
    }

    pub fn overrule(&self, draft: &mut Draft) {
        for (op, blanks) in &self.edits {
            let (history, aside) = (draft.view().history, [Aside::Upkeep.effect()].into_iter());
            let (Ops { chain, start, end }, opening) =
                (history.whole_edits((*op).into()), history.opening(history.chain(op.chain).run));
            let releases = (start..end).map(|seq| Effect::Op(Link::Release, Op { chain, seq }));
            draft.write(&Operation::with(aside.clone().chain(releases)));
            if !blanks.is_empty() {
                let deletions = blanks.iter().copied().map(Effect::Delete);
                draft.write(&Operation::with(aside.chain(deletions).chain([Effect::Op(Link::Needs, opening)])));
            }
        }
    }
}

impl Half {
    /// Others' claims that keep a cut's text away until it is pasted.
    pub fn covers(self, view: View) -> Vec<Target> {
        let history = view.history;
        let yields = |edit: Op, op: Op| {
            view.standing(op) == Standing::InEffect && history.effects(op).contains(&Effect::Op(Link::Unless, edit))
        };
        let claims = self.edits(view).flat_map(|edit| history.needing(edit.into()).filter(move |&op| yields(edit, op)));
        claims.map(|op| Target { run: history.chain(op.chain).run, edits: [op.into()].into(), own: true }).collect()
    }

    /// A cut's slots, but for the blanks at its ends that another's paste has left behind.
    pub fn slots_to_paste(self, view: View) -> Vec<Slots> {
        let all = self.slots(view);
        if !self.has_yielded(view) {
            return all;
        }
        let mut slots: Vec<Slot> = all.iter().flat_map(|slots| slots.each()).collect();
        let travels = |slot: &Slot| {
            !view.history.char(*slot).is_whitespace() || view.fragment(view.point_before(*slot).at).visible()
        };
        slots.truncate(slots.iter().rposition(travels).map_or(1, |last| last + 1));
        let first = slots.iter().position(travels).unwrap_or(0);
        let mut slots: Vec<Slots> = slots[first..].iter().map(|&slot| slot.into()).collect();
        slots.dedup_by(|next, last| last.join(*next));
        slots
    }

    /// Whether only another run's paste has put it out of effect. Its author's own paste then moves the text on.
    pub fn has_yielded(self, view: View) -> bool {
        let (history, edit) = (view.history, self.first());
        let run = history.chain(edit.chain).run;
        let releases = |op: Op| history.chain(op.chain).run != run && view.standing(op) == Standing::InEffect;
        let withdraws = |&target: &u32| {
            let stands = |&op: &Op| matches!(view.standing(op), Standing::InEffect | Standing::Reverted);
            history.targets[target as usize].edits.iter().any(|ops| ops.overlap(edit.into()) > 0)
                && history.uses(target).links.iter().any(stands)
        };
        history.releasing(edit).any(releases) && !history.withdrawals(run).iter().any(withdraws)
    }
}
