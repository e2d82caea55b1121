//! Judges a chain's operations together. Most chains lie wholly in a version or outside it, and are taken back whole or not at all.

use std::cell::Cell as Memo;

use super::{Lens, When};
use crate::checkout::{OpSet, Standing};
use crate::local::{ChainIx, Op};

/// The chains in a stretch of text are mostly few, and near each other in number.
const KEPT: usize = 32;

/// Each at the place that follows from its chain.
#[derive(Default)]
pub(super) struct Verdicts([Memo<Option<Verdict>>; KEPT]);

#[derive(Clone, Copy)]
struct Verdict {
    chain: ChainIx,
    /// Operations before this one are in the version.
    has_until: u32,
    /// Those from this one on are not.
    lacks_from: u32,
    /// That of each which is in the version and is linked to no other, unless they differ.
    standing: Option<Standing>,
    /// Reverts hold all of them, so none is in effect, whatever else bears on it.
    is_held: bool,
}

impl Lens<'_> {
    #[inline]
    fn verdict_on(&self, chain: ChainIx) -> Verdict {
        let memo = &self.verdicts.0[chain as usize % KEPT];
        memo.get().filter(|it| it.chain == chain).unwrap_or_else(|| {
            memo.set(Some(self.verdict(chain)));
            memo.get().expect("it has just been set")
        })
    }

    /// Whether its chain is enough to tell that an operation is not in effect. Most hidden text and most marks are so.
    #[inline]
    pub(super) fn is_out_by_chain(&self, op: Op) -> bool {
        let verdict = self.verdict_on(op.chain);
        verdict.is_held || op.seq >= verdict.lacks_from
    }

    /// `None` if the operation has to be judged by itself.
    #[inline]
    pub(super) fn standing_by_chain(&self, op: Op) -> Option<Standing> {
        let verdict = self.verdict_on(op.chain);
        if op.seq >= verdict.lacks_from {
            return Some(Standing::Absent);
        }
        let chain = self.past.view.history.chain(op.chain);
        let is_linked = || chain.is_ever_released(op.seq) || !chain.effects_if_bound(op.seq).is_empty();
        verdict.standing.filter(|_| op.seq < verdict.has_until && !is_linked())
    }

    #[inline(never)]
    fn verdict(&self, chain: ChainIx) -> Verdict {
        let (has_until, lacks_from) = self.bounds(chain);
        let (history, is_held) = (self.past.view.history, (lacks_from > 1).then(|| self.is_held(chain)).flatten());
        let standing = is_held.filter(|_| history.withdrawals(history.chain(chain).run).is_empty());
        let standing = standing.map(|is_held| if is_held { Standing::Reverted } else { Standing::InEffect });
        Verdict { chain, has_until, lacks_from, standing, is_held: is_held == Some(true) }
    }

    fn bounds(&self, chain: ChainIx) -> (u32, u32) {
        let (past, history) = (self.past, self.past.view.history);
        // An empty opening has no parents, so it can be seen long before the rest.
        let held = history.chain(chain);
        let [first, last] =
            [held.first_seq.max(1).min(held.next_seq - 1), held.next_seq - 1].map(|seq| Op { chain, seq });
        let seen_by = |edit: Op, includes: bool| match edit.chain == chain {
            true => {
                let change = history.seqs_of_change(edit);
                [if includes { change.end } else { change.start }; 2]
            }
            false if past.saw(edit, last) => [u32::MAX; 2],
            false => [0, if past.saw(edit, first) { u32::MAX } else { first.seq }],
        };
        let by_all = |edits: &[Op]| {
            let each = edits.iter().map(|&edit| seen_by(edit, false));
            each.fold((u32::MAX, u32::MAX), |(has, lacks), [own_has, own_lacks]| {
                (has.min(own_has), lacks.min(own_lacks))
            })
        };
        let opens_bare = || held.chars_before(1) == 0;
        match &self.when {
            When::Before(edits) => by_all(edits),
            When::After(edits) => {
                let each = edits.iter().map(|&edit| seen_by(edit, true));
                each.fold((0, 0), |(has, lacks), [own_has, own_lacks]| (has.max(own_has), lacks.max(own_lacks)))
            }
            When::Base(edits, scope) => match (self.names(&scope.named, chain), by_all(edits)) {
                (Some(true), _) => (0, 0),
                // What they had not seen may go on with a word that they had, or be a repair.
                (Some(false), (0, lacks)) if !held.forked && held.edits_text && opens_bare() => (0, lacks),
                (Some(false), (has, _)) => (has, u32::MAX),
                (None, _) => (0, u32::MAX),
            },
            _ => (past.view.cut(chain), past.view.cut(chain)),
        }
    }

    /// Whether a set has all of a chain or none of it.
    fn names(&self, set: &OpSet, chain: ChainIx) -> Option<bool> {
        let first = set.ops.get(set.ops.partition_point(|ops| ops.chain < chain)).filter(|ops| ops.chain == chain);
        let all = self.past.view.history.chain(chain).numbers::<true>();
        first.map_or(Some(false), |ops| (all == (ops.start..ops.end)).then_some(true))
    }

    /// Whether reverts hold all of a chain or none of it.
    fn is_held(&self, chain: ChainIx) -> Option<bool> {
        let history = self.past.view.history;
        let (run, targets) = (history.chain(chain).run, &history.run_of(chain).targets);
        match self.when {
            When::With(scope) if self.names(&scope.named, chain)? => return Some(false),
            When::Without(scope) if self.names(&scope.named, chain)? => return Some(true),
            When::Decided(it) if it.released.iter().any(|op| op.chain == chain) => return None,
            When::Decided(it) if self.names(&it.spared, chain)? => return Some(false),
            When::Decided(it) if self.names(&it.scope.named, chain)? => return Some(true),
            _ => {}
        }
        let is_whole = |&target: &u32| history.targets[target as usize].edits.is_empty();
        (history.choices(run).is_empty() && targets.iter().all(is_whole))
            .then(|| targets.iter().any(|&target| self.is_odd(target)))
    }
}
