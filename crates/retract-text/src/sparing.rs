//! Taking back an author's steps without losing the accepted work that some of them brought back.
//!
//! A step can only be cancelled whole. So one that accepted work needs either stands, and the take-back itself takes the
//! rest of what it brought back, or it is cancelled, and the take-back holds the reverts that it had cancelled.

use std::collections::{BTreeMap, BTreeSet};

use crate::accepting::overlap;
use crate::change::Role;
use crate::history::Level;
use crate::local::{Ops, RunIx, Target};
use crate::review::without;
use crate::{Document, RunId};

/// How a take-back that spares accepted work differs from cancelling all of the author's steps.
#[derive(Default)]
pub(crate) struct Sparing {
    /// Their steps that it does not cancel.
    pub standing: BTreeSet<RunIx>,
    /// Others' steps that it keeps cancelled, and edits that it keeps out.
    pub held: Vec<Target>,
    /// Others' steps that it cancels.
    pub cancelled: Vec<Target>,
    /// Others' edits that it takes back.
    pub edits: Vec<Target>,
}

/// The accepted edits and restores that are in effect.
struct Upheld<'a> {
    document: &'a Document,
    accepted: Vec<Ops>,
}

impl Upheld<'_> {
    fn has(&self, target: u32) -> bool {
        let history = &self.document.history;
        overlap(&Ops::normalize(history.target_ops(&history.targets[target as usize])), &self.accepted)
    }

    fn is_beneath(&self, step: RunIx) -> bool {
        self.document.history.targets_beneath(step).into_iter().any(|target| self.has(target))
    }

    /// The targets that would become odd.
    fn lost(&self, held: &[Level], cancelled: &BTreeSet<RunIx>) -> Vec<u32> {
        let [odd, _] = self.document.view().turned_without(&self.document.history, held, cancelled);
        odd
    }

    fn loses(&self, held: &[Level], cancelled: &BTreeSet<RunIx>) -> bool {
        self.lost(held, cancelled).into_iter().any(|target| self.has(target))
    }

    /// Adds to `cancelled` as many of some steps, oldest first, as can go, and gives the others.
    fn cancel(&self, steps: &[RunIx], held: &[Level], cancelled: &mut BTreeSet<RunIx>) -> Vec<RunIx> {
        let (history, view) = (&self.document.history, self.document.view());
        let sparers = history.by_run(self.accepted.clone(), false).into_iter().flat_map(|edits| view.sparers(&edits));
        let keepers = BTreeSet::from_iter(sparers.map(|op| history.chain(op.chain).run));
        let (keeping, others): (Vec<RunIx>, Vec<RunIx>) =
            steps.iter().partition(|step| history.run(**step).opening.role == Role::Settle && keepers.contains(step));
        let (mut needed, free): (Vec<RunIx>, Vec<RunIx>) = others.iter().partition(|&&step| self.is_beneath(step));
        cancelled.extend(free);
        while self.loses(held, &needed.iter().chain(&*cancelled).copied().collect()) {
            let before = needed.len();
            needed.retain(|&step| cancelled.insert(step) && self.loses(held, cancelled) && cancelled.remove(&step));
            if needed.len() == before {
                return [keeping, needed].concat();
            }
        }
        cancelled.extend(needed);
        keeping
    }

    /// The cancelled steps by which a take-back or a restore upholds accepted work.
    fn holds_of(&self, step: RunIx) -> Vec<Level> {
        let (history, view) = (&self.document.history, self.document.view());
        let is_needed =
            |&it: &u32| view.level(it) % 2 == 1 && history.step_named(it).is_some_and(|it| self.is_beneath(it));
        history.targets_of(step).filter(is_needed).map(|target| (target, view.level(target))).collect()
    }
}

impl Document {
    /// `work` is an author's runs, and their steps, oldest first.
    pub(crate) fn sparing(&self, work: &[RunId]) -> Sparing {
        let (history, view) = (&self.history, self.view());
        // Those that stand cancelled are held, so cancelling the others revives none of them.
        let all = work.iter().filter_map(|&step| view.find_revert(step).ok());
        let (found, steps): (Vec<_>, Vec<_>) = all.partition(|&step| self.is_taken_back(history.run(step).id));
        let upheld =
            Upheld { document: self, accepted: if steps.is_empty() { Vec::new() } else { self.accepted_in_effect() } };
        if upheld.accepted.is_empty() {
            return Sparing::default();
        }
        let (mut cancelled, mut held) = (BTreeSet::from_iter(found.iter().copied()), Vec::new());
        let mut standing = BTreeSet::from_iter(upheld.cancel(&steps, &[], &mut cancelled));
        for step in standing.clone() {
            let holds = upheld.holds_of(step);
            let (more, with_it) = ([&held[..], &holds].concat(), &cancelled | &[step].into());
            if !holds.is_empty() && !upheld.loses(&more, &with_it) {
                (held, cancelled) = (more, with_it);
                standing.remove(&step);
            }
        }
        // What is held here cancels nothing, so the steps and edits that it would have kept out are held as well.
        let [mut rest, revived] = view.turned_without(history, &[], &steps.iter().chain(&found).copied().collect());
        let [_, also_revived] = view.turned_without(history, &held, &cancelled);
        let revived = BTreeSet::from_iter(revived);
        for target in also_revived.into_iter().filter(|&it| !revived.contains(&it) && !history.targets[it as usize].own)
        {
            held.push((target, view.level(target)));
            if upheld.loses(&held, &cancelled) {
                held.pop();
            }
        }
        let (gone, theirs) = (BTreeSet::from_iter(upheld.lost(&held, &cancelled)), BTreeSet::from_iter(work));
        let target_of = |target: u32| history.targets[target as usize].clone();
        // An accepted restore stays with all that it did.
        let restores = rest.iter().filter_map(|&it| history.step_named(it).filter(|_| upheld.has(it)));
        let restored = BTreeSet::from_iter(restores.flat_map(|step| history.targets_beneath(step)));
        rest.retain(|it| {
            let Target { run, own, .. } = history.targets[*it as usize];
            let is_cancelled = gone.contains(it) && history.step_named(*it).is_some();
            !own && !is_cancelled && !restored.contains(it) && !theirs.contains(&history.run(run).id)
        });
        let others = Vec::from_iter(rest.iter().filter_map(|&it| history.step_named(it).filter(|_| !upheld.has(it))));
        upheld.cancel(&others, &held, &mut cancelled);
        let [gone, lifted] = view.turned_without(history, &held, &cancelled).map(BTreeSet::from_iter);
        rest.retain(|it| !gone.contains(it));
        // What a plain take-back keeps out stays out.
        rest.extend(lifted.difference(&revived).filter(|&&it| !theirs.contains(&history.run(target_of(it).run).id)));
        let edits = rest.into_iter().filter(|&it| history.step_named(it).is_none()).map(target_of);
        Sparing {
            standing,
            held: BTreeMap::from_iter(held).into_keys().map(target_of).collect(),
            cancelled: others.into_iter().filter(|step| cancelled.contains(step)).map(Target::whole).collect(),
            edits: edits
                .filter_map(|target| self.unaccepted(target))
                .filter(|it| !self.stays_held(it, &lifted))
                .collect(),
        }
    }

    /// Whether reverts of parts hold all of some edits, also once some targets are `lifted`.
    fn stays_held(&self, part: &Target, lifted: &BTreeSet<u32>) -> bool {
        let stays = |it: &&Target| self.history.find_target(it).is_some_and(|it| !lifted.contains(&it));
        let held = Ops::normalize(self.held_parts(part.run).filter(stays).flat_map(|it| it.edits.iter().copied()));
        !part.edits.is_empty() && without(&part.edits, &held).is_empty()
    }

    /// The steps in an author's work that accepted work cannot do without, as the undo that brought it back. Each has the
    /// runs and steps of others that a take-back names in its place.
    pub fn upholding_accepted(&self, work: &[RunId]) -> BTreeMap<RunId, Vec<RunId>> {
        let (Sparing { standing, cancelled, edits, held }, history) = (self.sparing(work), &self.history);
        let kept_out = held.iter().filter(|it| it.edits.is_empty() && !self.is_step(history.run(it.run).id));
        let named =
            BTreeSet::from_iter(edits.iter().chain(&cancelled).chain(kept_out).map(|it| history.run(it.run).id));
        let in_place_of = |step| self.beneath(step).into_iter().filter(|it| named.contains(it)).collect();
        standing.into_iter().map(|step| history.run(step).id).map(|step| (step, in_place_of(step))).collect()
    }
}
