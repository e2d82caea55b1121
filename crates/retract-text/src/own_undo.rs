//! Ctrl-Z and redo. Unlike a revert, each is part of its author's run, and goes when that run is taken back.

use crate::checkout::{Standing, View};
use crate::edit::Footing;
use crate::local::{Effect, Link, Op, Operation, Ops, Target};
use crate::{ChangeId, Document, Error, OwnUndo, Version, Written};

const NOT_IN_BASE: Error = Error::BadSelection("the edits to undo must be in the base version");

impl Document {
    /// Whether edits can be undone at `base`, for a caller that would otherwise open a run for nothing.
    pub fn check_undo(&self, base: Option<&Version>, first: &ChangeId, last: &ChangeId) -> Result<(), Error> {
        let target = self.span_target(first, last)?;
        let cuts = base.map(|base| self.cuts_at(base)).transpose()?.unwrap_or_default();
        let is_cut = |ops: &Ops| cuts.iter().any(|cut| cut.chain == ops.chain && ops.end > cut.seq);
        if target.edits.iter().any(is_cut) { Err(NOT_IN_BASE) } else { Ok(()) }
    }

    /// It appears in no list of reverts.
    pub fn undo_own(&mut self, undo: &OwnUndo) -> Result<Written, Error> {
        self.once(undo.key, |document| {
            let run = document.find_edit_run(undo.run)?;
            let allowed = document.takes_edits(run);
            let target = Target { own: true, ..document.span_target(&undo.first, &undo.last)? };
            let opening = |run| &document.history.run(run).opening;
            if opening(target.run).signature.author != opening(run).signature.author {
                return Err(Error::BadSelection("only one's own edits can be undone this way"));
            }
            if opening(run).format == 1 {
                crate::edit::by_other_rules(allowed.clone(), undo.run)?;
            }
            let footing = document.footing(run, undo.base)?;
            if target.edits.iter().any(|ops| ops.end > document.base(&footing).cut(ops.chain)) {
                document.look_at_present();
                return Err(NOT_IN_BASE);
            }
            let retyped = document.withdrawn_by(&target);
            let scraps = (!undo.redo).then(|| document.scraps_back(&footing, &target)).flatten();
            let target = document.history.intern(target);
            let base = document.base(&footing);
            let set = |target, taken_back| {
                let level = base.level(target);
                Effect::Level { target, level: if taken_back { level | 1 } else { level.next_multiple_of(2) } }
            };
            let mut operation = Operation::with((base.level(target) % 2 == 1).then(|| set(target, !undo.redo)));
            if undo.redo {
                operation.effects.extend(withdrawals(base, target).into_iter().map(|op| Effect::Op(Link::Release, op)));
            } else {
                operation.effects.push(Effect::Target(Link::Withdraw, target));
            }
            operation.effects.extend(retyped.into_iter().map(|earlier| set(earlier, undo.redo)));
            let mut repairs = document.repairs_of_own_undo(Some(&footing), &operation, target);
            repairs.extend(scraps);
            document.write_all(&footing, &[vec![operation], repairs].concat(), undo.key, allowed)
        })
    }

    /// Plans a Ctrl-Z or a redo and writes nothing, so that [`crate::Patience`] can tell how long that takes. It is tried at
    /// the present, whatever its base will be.
    pub fn try_undoing_own(&mut self, first: &ChangeId, last: &ChangeId, redo: bool) -> Result<(), Error> {
        let target = Target { own: true, ..self.span_target(first, last)? };
        let target = self.history.intern(target);
        if !self.affords_supposing([target].into_iter()) {
            return Ok(());
        }
        let operation = match redo {
            true => {
                Operation::with(withdrawals(self.view(), target).into_iter().map(|op| Effect::Op(Link::Release, op)))
            }
            false => Operation::with([Effect::Target(Link::Withdraw, target)]),
        };
        self.repairs_of_own_undo(None, &operation, target);
        Ok(())
    }

    /// The repairs that a Ctrl-Z or a redo of a target needs at its base, or else at the present. One that sets a level has none.
    fn repairs_of_own_undo(
        &mut self,
        footing: Option<&Footing>,
        operation: &Operation,
        target: u32,
    ) -> Vec<Operation<'static>> {
        let history = &self.history;
        let edits = std::slice::from_ref(&history.targets[target as usize]);
        let ended = |effect: &Effect| match *effect {
            Effect::Target(Link::Withdraw, _) => Some(edits[0].clone()),
            Effect::Op(Link::Release, op) => {
                Some(Target { run: history.chain(op.chain).run, edits: [op.into()].into(), own: true })
            }
            _ => None,
        };
        let Some(ended) = operation.effects.iter().map(ended).collect::<Option<Vec<_>>>() else { return Vec::new() };
        // Ending the very last edits leads back to a text that has stood.
        let mut spans = Ops::normalize(ended.iter().flat_map(|it| it.edits.clone()));
        spans.sort_unstable_by_key(|ops| ops.start);
        let are_last = |(first, last): (&Ops, &Ops)| {
            let (first, last) =
                (Op { chain: first.chain, seq: first.start }, Op { chain: last.chain, seq: last.end - 1 });
            footing.map_or(&history.graph.heads, |it| &it.parents)[..] == [history.lv(last)]
                && history.clock(last) - history.clock(first) == last.seq - first.seq
        };
        // Another replica may hold these spans as one.
        let is_row = spans.windows(2).all(|pair| history.follows(pair[0], pair[1]));
        if is_row && spans.first().zip(spans.last()).is_some_and(are_last) {
            return Vec::new();
        }
        let turn = if ended == edits { [edits, &[]] } else { [&[], edits] };
        let checkout = match footing {
            Some(footing) => self.pool.checkout(footing.seat, &mut self.present),
            None => &mut self.present,
        };
        // A run of edits cannot name a revert, so these do not rest on any.
        let repairs = checkout.repairs_if(history, [&ended, &[]], turn);
        repairs.into_iter().map(|repair| repair.operation).collect()
    }
}

/// The Ctrl-Zs of a target that no redo has lifted, each with its repairs.
fn withdrawals(base: View, target: u32) -> Vec<Op> {
    let withdraws = |op: &Op| base.history.effects(*op).contains(&Effect::Target(Link::Withdraw, target));
    let stands = |op: &Op| matches!(base.standing(*op), Standing::InEffect | Standing::Reverted);
    let mut ops: Vec<Op> = base.history.uses(target).links.iter().copied().filter(stands).filter(withdraws).collect();
    ops.sort_by(|a, b| base.history.by_age(a, b));
    let with_repairs = |op: Op| (op.seq..base.history.whole_edits(op.into()).end).map(move |seq| Op { seq, ..op });
    ops.into_iter().flat_map(with_repairs).collect()
}
