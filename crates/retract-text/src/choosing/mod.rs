//! What reviewers decide: the choices of a revert, and settlements. `retract-model` has the rule.
//!
//! | Decision | Stores |
//! | --- | --- |
//! | `keep` | That the passage's edits stay in effect |
//! | `original`, `restore` | The marks that do not act: the passage's own, and those of its corrections |
//! | `remove` | The reviewer's own deletion |
//!
//! Each counts only while its revert stands, so an undo needs nothing more. `checkout/links.rs` says which of two that
//! raced counts.

mod choices;
mod dispute;
mod drops;
mod plan;
mod rehearsal;
mod settling;
mod votes;

use std::cell::OnceCell;

pub(crate) use drops::Drops;
pub use plan::Plan;
pub(crate) use rehearsal::{Ask, Rehearsed};
pub use settling::Refusal;

use crate::checkout::{Move, OpSet, View};
use crate::editing::SOFT;
use crate::editing::gaps::origins_after;
use crate::history::History;
use crate::local::{Effect, Link, Op, Operation, Ops, Origins, Slots, Target};
use crate::review::meter::spend;

/// One operation of a revert or a settlement, whose targets have no index yet.
#[derive(Default)]
struct Decision {
    effects: Vec<Effect>,
    /// The words among its deletions, and where it writes a space.
    words: Vec<Slots>,
    space: Option<Origins>,
    links: Vec<(Link, Target)>,
    drops: Drops,
}

impl Decision {
    fn intern(self, history: &mut History) -> Operation<'static> {
        let mut operation = Operation::with(self.effects);
        if let Some(origins) = self.space {
            (operation.text, operation.origins) = (" ".into(), origins);
        }
        operation.effects.extend(self.links.into_iter().map(|(link, it)| Effect::Target(link, history.intern(it))));
        self.drops.write(history, &mut operation);
        operation
    }

    fn has(&self, link: Link) -> bool {
        self.links.iter().any(|it| it.0 == link)
    }

    /// Ends earlier choices for as long as a target stands taken back.
    fn releasing(view: View, mut earlier: Vec<Op>, target: &Target) -> Option<Self> {
        earlier.sort_by(|a, b| view.history.by_age(a, b));
        earlier.dedup();
        let effects = Vec::from_iter(earlier.into_iter().map(|op| Effect::Op(Link::Release, op)));
        (!effects.is_empty()).then(|| Self { effects, links: vec![(Link::While, target.clone())], ..Self::default() })
    }
}

fn overlaps(sorted: &[Ops], others: &[Ops]) -> bool {
    let next = |ops: &Ops| sorted.get(sorted.partition_point(|it| (it.chain, it.end) <= (ops.chain, ops.start)));
    others.iter().any(|ops| next(ops).is_some_and(|next| next.overlap(*ops) > 0))
}

/// Decides the passages of one revert, each of which is given by its edits.
struct Chooser<'v> {
    view: View<'v>,
    targets: &'v [Target],
    /// All that the targets name.
    named: OpSet,
    /// Their Ctrl-Zs, redos and moves, oldest first, each with what it puts out of effect.
    withdrawals: OnceCell<Vec<(Op, Vec<Ops>)>>,
    moves: OnceCell<Vec<Move>>,
}

impl<'v> Chooser<'v> {
    fn new(view: View<'v>, targets: &'v [Target]) -> Self {
        let named = OpSet::new(view.history, targets.iter().flat_map(|it| view.history.target_ops(it)));
        Self { view, targets, named, withdrawals: OnceCell::new(), moves: OnceCell::new() }
    }

    /// Some edits by run, each with the target that takes them back.
    fn by_target(&self, edits: &[Ops]) -> Vec<(Target, &'v Target)> {
        let with_target = |edits: Target| self.targets.iter().find(|it| it.run == edits.run).map(|it| (edits, it));
        self.view.history.by_run(edits.to_vec(), false).into_iter().filter_map(with_target).collect()
    }

    fn withdrawals(&self) -> &[(Op, Vec<Ops>)] {
        self.withdrawals.get_or_init(|| {
            let (history, mut all) = (self.view.history, Vec::new());
            for &Ops { chain, start, end } in &self.named.ops {
                history.chain(chain).each_effect(start..end, |seq, effect| match effect {
                    Effect::Op(Link::Release, other) => all.push((Op { chain, seq }, vec![other.into()])),
                    Effect::Target(Link::Withdraw | Link::Restates, target) => {
                        all.push((Op { chain, seq }, history.targets[target as usize].edits.to_vec()));
                    }
                    _ => {}
                });
            }
            all.sort_by(|a, b| history.by_age(&a.0, &b.0));
            all
        })
    }

    /// Holds a passage's edits in effect, with the Ctrl-Zs, redos and moves that decide how they read.
    fn keeping(&self, edits: &[Ops]) -> Vec<Decision> {
        let mut more = std::collections::BTreeSet::new();
        spend(self.withdrawals().len());
        for (op, ended) in self.withdrawals() {
            let is_held = |ops: &Ops| more.contains(&Op { chain: ops.chain, seq: ops.start });
            if overlaps(edits, ended) || ended.iter().any(is_held) {
                more.insert(*op);
            }
        }
        let keep = |(edits, target): (_, &Target)| Decision {
            links: vec![(Link::Spares, edits), (Link::While, target.clone())],
            ..Decision::default()
        };
        let all = Ops::normalize(edits.iter().copied().chain(more.into_iter().map(Ops::from)));
        self.by_target(&all).into_iter().map(keep).collect()
    }

    /// Has some operations that delete others' words yield to concurrent reviewers who chose otherwise, and go when any of
    /// the passage's runs comes back.
    fn deleting(&self, edits: &[Ops], mut decisions: Vec<Decision>) -> Vec<Decision> {
        let targets = self.by_target(edits);
        let Some((own, target)) = targets.first().filter(|_| !decisions.is_empty()) else { return Vec::new() };
        let conditions = targets.iter().map(|&(_, target)| (Link::While, target.clone()));
        let links = Vec::from_iter([(Link::Original, own.clone())].into_iter().chain(conditions));
        decisions.iter_mut().for_each(|decision| decision.links = links.clone());
        decisions.extend(Decision::releasing(self.view, self.dormant(edits, Link::Spares), target));
        decisions
    }

    /// Deletes some words. If one other run wrote among them, the deletion goes when that does, so that what its correction
    /// kept away returns between its spaces.
    fn removing(&self, edits: &[Ops], words: &[Slots], left: &OpSet) -> Vec<Decision> {
        let (history, [words, blanks, spaces]) = (self.view.history, self.removal(edits, words, left));
        let writers = words.iter().map(|slots| history.writer(slots.first())).filter(|&op| !self.named.holds(op));
        let is_sole = |op: &Op| self.view.is_in_effect(*op) && writers.clone().all(|it| it.chain == op.chain);
        let needs = writers.clone().min().filter(is_sole).map(|op| Effect::Op(Link::Needs, op));
        let effects = words.iter().chain(&blanks).map(|&slots| Effect::Delete(slots)).chain(needs).collect();
        let deletion = (!words.is_empty()).then(|| Decision { effects, words, ..Decision::default() });
        let space = |after| Decision {
            effects: vec![Effect::UPKEEP, Effect::Number(Link::Soft, SOFT)],
            space: Some(origins_after(self.view, Some(after), false)),
            ..Decision::default()
        };
        deletion.into_iter().chain(spaces.into_iter().flat_map(Slots::each).map(space)).collect()
    }
}
