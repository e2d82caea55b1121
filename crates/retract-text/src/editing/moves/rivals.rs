//! Others who cut or deleted the same text at the same time as a cut. They yield to a paste that has seen them, for as
//! long as that stands. Otherwise the paste would be a copy, which no revert reaches and a second paste doubles.

use super::halves::{Half, deleted, is_movable};
use super::holes::Ends;
use crate::checkout::{MarkKind, OpSet, Standing, View};
use crate::draft::Draft;
use crate::editing::hidden::NOBODY;
use crate::local::{Effect, Link, Op, Operation, Ops, Slot, Slots, Target};

#[derive(Default)]
pub(super) struct Rivals {
    edits: Vec<Rival>,
}

struct Rival {
    /// An edit, or what deletes the scraps of one that has yielded already.
    op: Op,
    /// What it deleted beside the cut. That stays deleted until it is pasted.
    scraps: Vec<Slots>,
    /// Itself, with its claims and others' covers unless they are only about the scraps. Otherwise an original would
    /// stay away from a line that is back.
    released: Vec<Op>,
}

impl Rivals {
    /// The edits in effect that only deleted, and took some of a cut's slots. They are cuts themselves, or with
    /// `any_size` whatever raced it. What else they took comes along if it is inside one of the cut's `pieces`, and
    /// those grow by words beside them that the cut never had.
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
            let may_yield = || is_movable(view, op) || (any_size && len(op) > 1 && history.are_concurrent(op, cut));
            (op != cut && history.written(op.into()).is_empty() && !history.is_aside(op) && may_yield())
                || cut_behind(view, op).is_some_and(|other| other != cut)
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
        let holds = |pieces: &[Ends], slot: Slot| {
            pieces.iter().any(|&[from, to]| (place(from)..=place(to)).contains(&place(slot)))
        };
        let outside = |op: Op, pieces: &[Ends]| -> Vec<Slot> {
            let others = taken(op).flat_map(|slots| own.others(slots));
            others.flat_map(Slots::each).filter(|&slot| !holds(pieces, slot)).collect()
        };
        for &op in &ops {
            let mut rest = outside(op, pieces);
            rest.retain(|&slot| !is_deleted_anyway(slot));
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
            // The scraps last until it is vetoed, so what a veto would end is released.
            let is_edit = !history.is_aside(op);
            let mut covers: Vec<Op> = yielding_to(view, op).filter(|_| is_edit && !scraps.is_empty()).collect();
            covers.sort_by(|a, b| history.by_age(a, b));
            let Ops { chain, start, end } = if is_edit { history.whole_edits(op.into()) } else { op.into() };
            let mut released: Vec<Op> = (start..end).map(|seq| Op { chain, seq }).chain(covers).collect();
            released.retain(|&other| {
                let mut marked = history.effects(other).iter().filter_map(claimed).peekable();
                scraps.is_empty() || marked.peek().is_none() || marked.flat_map(Slots::each).any(|it| holds(pieces, it))
            });
            Rival { op, scraps, released }
        };
        Self { edits: ops.iter().copied().map(with_scraps).collect() }
    }

    pub fn released(&self, view: View) -> impl Iterator<Item = Target> {
        let alone = move |&op: &Op| Half { ops: op.into(), len: 0, goes_on: false };
        let covers = self.spent().flat_map(move |op| alone(&op).covers(view));
        self.edits.iter().flat_map(|rival| &rival.released).map(move |op| alone(op).target(view)).chain(covers)
    }

    /// Those that have nothing left to hide.
    pub fn spent(&self) -> impl Iterator<Item = Op> {
        self.edits.iter().filter(|rival| rival.scraps.is_empty()).map(|rival| rival.op)
    }

    pub fn overrule(&self, draft: &mut Draft) {
        for Rival { op, scraps, released } in &self.edits {
            let (view, aside) = (draft.view(), [Effect::UPKEEP].into_iter());
            let cut = cut_behind(view, *op).unwrap_or(*op);
            draft
                .write(&Operation::with(aside.clone().chain(released.iter().map(|&op| Effect::Op(Link::Release, op)))));
            if !scraps.is_empty() {
                let deletions = scraps.iter().copied().map(Effect::Delete);
                draft.write(&Operation::with(aside.chain(deletions).chain([Effect::Op(Link::Unless, cut)])));
            }
        }
    }
}

fn claimed(effect: &Effect) -> Option<Slots> {
    if let Effect::Cover(slots) | Effect::Keep(slots) = *effect { Some(slots) } else { None }
}

/// The cut whose scraps an operation deletes.
pub(crate) fn cut_behind(view: View, op: Op) -> Option<Op> {
    match *view.history.effects(op) {
        [.., Effect::Delete(_), Effect::Op(Link::Unless, cut)] => Some(cut),
        _ => None,
    }
}

/// The operations in effect that a veto of an edit would end.
fn yielding_to(view: View<'_>, edit: Op) -> impl Iterator<Item = Op> + '_ {
    view.history.needing(edit.into()).filter(move |&op| {
        view.standing(op) == Standing::InEffect && view.history.effects(op).contains(&Effect::Op(Link::Unless, edit))
    })
}

/// The cuts among some edits that have yielded, each with an operation that deletes its scraps in its place.
pub(crate) fn scraps_of(view: View, edits: &Target) -> Vec<(Op, Op)> {
    let mut all = possible_scraps_of(view, edits);
    all.retain(|&(cut, _)| view.standing(cut) == Standing::Withdrawn);
    all
}

/// The same, with those that would yield again if a paste were brought back.
pub(crate) fn possible_scraps_of(view: View, edits: &Target) -> Vec<(Op, Op)> {
    let history = view.history;
    let with_cut = |op: Op| Some((cut_behind(view, op)?, op));
    let within = |ops: Ops| history.needing(ops).filter_map(with_cut).filter(move |&(cut, _)| ops.covers(cut.into()));
    let mut all: Vec<_> = history.target_ops(edits).into_iter().flat_map(within).collect();
    all.retain(|&(cut, op)| !view.is_vetoed(history, cut) && view.standing(op) != Standing::Absent);
    all.sort_by(|(_, a), (_, b)| history.by_age(a, b));
    all.dedup();
    all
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
