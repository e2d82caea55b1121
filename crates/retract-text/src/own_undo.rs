//! Ctrl-Z and redo. Unlike a revert, each is part of its author's run, and goes when that run is taken back.

use crate::checkout::{Standing, View};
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
            let mut allowed = document.takes_edits(run);
            let target = Target { own: true, ..document.span_target(&undo.first, &undo.last)? };
            let opening = |run| &document.history.run(run).opening;
            if opening(target.run).signature.author != opening(run).signature.author {
                return Err(Error::BadSelection("only one's own edits can be undone this way"));
            }
            if !opening(run).has_present_rules() {
                allowed = crate::edit::by_other_rules(allowed, undo.run);
            }
            let is_format_1 = opening(run).format == 1;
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
            // In a run of format 1 this builds what its release did, only to recognise a retry.
            let mut operation =
                Operation::with((is_format_1 || base.level(target) % 2 == 1).then(|| set(target, !undo.redo)));
            if !is_format_1 && undo.redo {
                operation.effects.extend(withdrawals(base, target).into_iter().map(|op| Effect::Op(Link::Release, op)));
            } else if !is_format_1 {
                operation.effects.push(Effect::Target(Link::Withdraw, target));
            }
            operation.effects.extend(retyped.into_iter().map(|earlier| set(earlier, undo.redo)));
            document.write_all(&footing, &Vec::from_iter([operation].into_iter().chain(scraps)), undo.key, allowed)
        })
    }
}

/// The Ctrl-Zs of a target that no redo has lifted, each with its asides.
fn withdrawals(base: View, target: u32) -> Vec<Op> {
    let withdraws = |op: &Op| base.history.effects(*op).contains(&Effect::Target(Link::Withdraw, target));
    let stands = |op: &Op| matches!(base.standing(*op), Standing::InEffect | Standing::Reverted);
    let mut ops: Vec<Op> = base.history.uses(target).links.iter().copied().filter(stands).filter(withdraws).collect();
    ops.sort_by(|a, b| base.history.by_age(a, b));
    let with_asides = |op: Op| (op.seq..base.history.whole_edits(op.into()).end).map(move |seq| Op { seq, ..op });
    ops.into_iter().flat_map(with_asides).collect()
}
