//! Others who cut or deleted the same text at the same time as a cut. They yield to a paste that has seen them, for as
//! long as that stands. Otherwise the paste would be a copy, which no revert reaches and a second paste doubles.

use super::cuts::is_scrap;
use super::halves::{Half, deleted, is_movable};
use super::holes::Ends;
use super::sight::NOBODY;
use crate::checkout::{MarkKind, OpSet, Standing, View};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Slot, Slots, Target};

#[derive(Default)]
pub(super) struct Rivals {
    /// Each with the scraps that it deleted beside the cut. Those stay deleted until it is pasted.
    edits: Vec<(Op, Vec<Slots>)>,
}

impl Rivals {
    /// The edits in effect that only deleted, and took some of a cut's slots. They are cuts themselves, or with
    /// `any_size` whatever raced it. What else they took comes along if it is inside one of the cut's `pieces`, and
    /// those grow by words beside them that the cut never had. One that has enough left to paste is no rival.
    pub fn of(view: View, slots: &[Slots], pieces: &mut [Ends], cut: Op, any_size: bool) -> Self {
        let (history, own) = (view.history, OpSet::of_slots(slots.iter().copied()));
        let in_effect = |op: &Op| view.standing(*op) == Standing::InEffect;
        let stretches = slots.iter().flat_map(|&slots| view.stretches_in(slots, NOBODY));
        let deleters =
            stretches.flat_map(|one| view.marks().live_of_kind(one.marks, one.slots.start, MarkKind::Delete));
        let mut ops: Vec<Op> = deleters.filter(in_effect).collect();
        ops.sort_by(|a, b| history.by_age(a, b));
        ops.dedup();
        let taken = |op: Op| history.effects(op).iter().filter_map(deleted);
        let len = |op: Op| taken(op).map(Slots::len).sum::<u32>();
        ops.retain(|&op| {
            (op != cut && history.written(op.into()).is_empty() && !history.is_aside(op))
                && (is_movable(view, op) || (any_size && len(op) > 1 && history.are_concurrent(op, cut)))
        });
        let place = |slot: Slot| view.order(view.point_before(slot));
        let offset = |slot: Slot| view.offset_of(view.point_before(slot)).chars;
        let marks = |slot: Slot| view.fragment(view.point_before(slot).at).marks();
        let is_deleted_anyway = |slot: Slot| {
            let deleters = view.marks().live_of_kind(marks(slot), slot.n, MarkKind::Delete);
            deleters.filter(in_effect).any(|other| !ops.contains(&other))
        };
        let was_seen = |op: Op| history.clock(op) < history.clock(cut) && !history.are_concurrent(op, cut);
        let is_new = |slot: Slot| {
            !was_seen(history.writer(slot)) || view.marks().of_kind(marks(slot), slot.n, MarkKind::Delete).any(was_seen)
        };
        let outside = |op: Op, pieces: &[Ends]| -> Vec<Slot> {
            let holds = |slot: Slot| pieces.iter().any(|&[from, to]| (place(from)..=place(to)).contains(&place(slot)));
            taken(op).flat_map(|slots| own.others(slots)).flat_map(Slots::each).filter(|&slot| !holds(slot)).collect()
        };
        let mut rivals = Vec::new();
        for &op in &ops {
            let mut rest = outside(op, pieces);
            rest.retain(|&slot| !is_deleted_anyway(slot));
            let old: String = rest.iter().filter(|&&slot| !is_new(slot)).map(|&slot| history.char(slot)).collect();
            if !old.trim().is_empty() && !is_scrap(&old, len(op)) {
                continue;
            }
            rivals.push(op);
            // A slot that the cut's author had, and left, ends what comes along.
            let grow = |end: &mut Slot, beyond: &mut dyn Iterator<Item = Slot>| {
                let at = offset(*end);
                let new = beyond.take_while(|&slot| is_new(slot) && offset(slot) == at);
                *end = new.last().unwrap_or(*end);
            };
            rest.sort_by_key(|&slot| place(slot));
            for [first, last] in pieces.iter_mut() {
                let [before, after] = [*first, *last].map(|end| rest.partition_point(|&it| place(it) < place(end)));
                grow(first, &mut rest[..before].iter().rev().copied());
                grow(last, &mut rest[after..].iter().copied());
            }
        }
        let with_scraps = |op: Op| {
            let mut scraps: Vec<Slots> = outside(op, pieces).into_iter().map(Slots::from).collect();
            scraps.dedup_by(|next, last| last.join(*next));
            (op, scraps)
        };
        Self { edits: rivals.into_iter().map(with_scraps).collect() }
    }

    /// Their claims go too, or an original would stay away from a line that is back.
    pub fn halves(&self, view: View) -> impl Iterator<Item = Half> {
        self.edits.iter().map(move |&(op, _)| Half { ops: view.history.whole_edits(op.into()), len: 0, goes_on: false })
    }

    /// Those that have nothing left to hide.
    pub fn spent(&self) -> impl Iterator<Item = Op> {
        self.edits.iter().filter(|(_, scraps)| scraps.is_empty()).map(|&(op, _)| op)
    }

    pub fn overrule(&self, draft: &mut Draft) {
        for (op, scraps) in &self.edits {
            let (view, aside) = (draft.view(), [Aside::Upkeep.effect()].into_iter());
            let history = view.history;
            let (Ops { chain, start, end }, opening) =
                (history.whole_edits((*op).into()), history.opening(history.chain(op.chain).run));
            // The scraps last until it is vetoed, so what a veto would end is released.
            let mut covers: Vec<Op> = yielding_to(view, *op).filter(|_| !scraps.is_empty()).collect();
            covers.sort_by(|a, b| history.by_age(a, b));
            let released = (start..end).map(|seq| Op { chain, seq }).chain(covers);
            draft.write(&Operation::with(aside.clone().chain(released.map(|op| Effect::Op(Link::Release, op)))));
            if !scraps.is_empty() {
                let deletions = scraps.iter().copied().map(Effect::Delete);
                let ties = [Effect::Op(Link::Needs, opening), Effect::Op(Link::Unless, *op)];
                draft.write(&Operation::with(aside.chain(deletions).chain(ties)));
            }
        }
    }
}

/// The operations in effect that a veto of an edit would end.
fn yielding_to(view: View<'_>, edit: Op) -> impl Iterator<Item = Op> + '_ {
    view.history.needing(edit.into()).filter(move |&op| {
        view.standing(op) == Standing::InEffect && view.history.effects(op).contains(&Effect::Op(Link::Unless, edit))
    })
}

/// What gives back the scraps of those cuts among some edits that have yielded, when their author undoes them.
pub(crate) fn scraps_back(view: View, edits: &Target) -> Option<Operation<'static>> {
    let history = view.history;
    let holders = edits.edits.iter().flat_map(|&ops| history.needing(ops)).filter(|&op| {
        view.standing(op) == Standing::InEffect && history.effects(op).iter().any(|it| deleted(it).is_some())
    });
    let named = |effect: &Effect| if let Effect::Op(Link::Unless, cut) = *effect { Some(cut) } else { None };
    let mut cuts: Vec<Op> = holders.flat_map(|op| history.effects(op).iter().filter_map(named)).collect();
    cuts.sort_by(|a, b| history.by_age(a, b));
    cuts.dedup();
    let vetoes = cuts.iter().map(|&cut| Effect::Op(Link::Vetoes, cut));
    (!cuts.is_empty()).then(|| Operation::with([Aside::Upkeep.effect()].into_iter().chain(vetoes)))
}

impl Half {
    /// What others have written to keep a cut's text away until it is pasted.
    pub fn covers(self, view: View) -> Vec<Target> {
        let claims = self.edits(view).flat_map(|edit| yielding_to(view, edit));
        claims
            .map(|op| Target { run: view.history.chain(op.chain).run, edits: [op.into()].into(), own: true })
            .collect()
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
