//! How a decision bears on earlier ones about the same passage, and on those that raced it.

use std::collections::BTreeSet;

use super::{Chooser, Decision, overlaps};
use crate::checkout::{Links, Standing, View};
use crate::history::History;
use crate::local::{Effect, Link, Op, Ops, RunIx, Target};
use crate::review::meter::spend;
use crate::review::without;
use crate::{Choice, Outvoted};

/// The edits that a choice is about.
fn chosen_edits(history: &History, choice: Op) -> Option<(Link, u32)> {
    history.effects(choice).iter().find_map(|effect| match *effect {
        Effect::Target(link @ (Link::Spares | Link::Original), edits) => Some((link, edits)),
        _ => None,
    })
}

impl Chooser<'_> {
    /// The choices of one kind about a passage that an undo could bring back. A choice of the other kind ends them, since
    /// the two together would leave some words of each.
    pub(super) fn dormant(&self, edits: &[Ops], kind: Link) -> Vec<Op> {
        let (view, history, mut dormant) = (self.view, self.view.history, Vec::new());
        for (edits, target) in self.by_target(edits) {
            // Raising a level ends all that came with it before.
            let raised = history.find_target(target).filter(|_| view.is_raised(target));
            let is_dormant = |&op: &Op| {
                !view.is_in_effect(op)
                    && raised.is_none_or(|it| !history.effects(op).contains(&Effect::Target(Link::While, it)))
            };
            dormant.extend(view.choices_about(&edits, kind).filter(is_dormant));
        }
        dormant
    }
}

impl View<'_> {
    /// This version's choices of one kind about some of a run's edits, or about any if none are given.
    pub(super) fn choices_about(self, edits: &Target, kind: Link) -> impl Iterator<Item = Op> {
        let history = self.history;
        let about =
            history.target_ops(edits).into_iter().flat_map(|ops| history.chosen.about(ops)).inspect(|_| spend(1));
        let own = about.filter(|it| it.link == kind && it.choice.seq < self.cut(it.choice.chain));
        BTreeSet::from_iter(own.map(|it| it.choice)).into_iter()
    }

    /// The `keep`s among those that stand.
    pub(crate) fn sparers(self, edits: &Target) -> Vec<Op> {
        self.choices_about(edits, Link::Spares).filter(|&op| self.is_in_effect(op)).collect()
    }

    /// The newest standing `original` or `restore` of a passage.
    pub(crate) fn choice_about(self, edits: &[Ops]) -> Option<Op> {
        let (history, targets) = (self.history, self.history.by_run(edits.to_vec(), false));
        let all = targets.iter().flat_map(|edits| self.choices_about(edits, Link::Original));
        all.filter(|&op| self.is_in_effect(op) && !history.is_removal(op)).max_by(|a, b| history.by_age(a, b))
    }

    /// Whether a revert of a target would change its level.
    pub(crate) fn is_raised(self, target: &Target) -> bool {
        self.history.find_target(target).is_none_or(|it| self.level(it).is_multiple_of(2))
    }

    /// Ends the choices that would come back with a target's level, and those that spare its edits now.
    pub(super) fn superseding(self, target: &Target) -> Vec<Decision> {
        let history = self.history;
        let links = history.find_target(target).map_or(&[][..], |it| &history.uses(it).links);
        let releases = |op: Op| matches!(history.effects(op).first(), Some(Effect::Op(Link::Release, _)));
        self.ending_keeps(target, links.iter().copied().filter(|&op| !releases(op)).collect(), target)
    }

    /// Ends every `keep` of some edits, and some other `choices`, while a target stands taken back.
    pub(super) fn ending_keeps(self, edits: &Target, mut choices: Vec<Op>, target: &Target) -> Vec<Decision> {
        let mut keeps = self.sparers(edits);
        keeps.sort_by(|a, b| self.history.by_age(a, b));
        choices.extend(&keeps);
        let rest = keeps.into_iter().filter_map(|keep| self.sparing_the_rest(keep, &edits.edits, target));
        Decision::releasing(self, choices, target).into_iter().chain(rest).collect()
    }

    /// Spares anew what a `keep` spares besides some edits, for as long as it and the revert of `target` stand.
    fn sparing_the_rest(self, keep: Op, edits: &[Ops], target: &Target) -> Option<Decision> {
        let rest = |effect: &Effect| {
            let Effect::Target(link, index) = *effect else { return None };
            let named = self.history.targets[index as usize].clone();
            let edits = if link == Link::Spares { without(&named.edits, edits).into() } else { named.edits };
            (link == Link::While || !edits.is_empty()).then_some((link, Target { edits, ..named }))
        };
        let mut links: Vec<_> = self.history.effects(keep).iter().filter_map(rest).collect();
        let condition = (Link::While, target.clone());
        links.extend((!links.contains(&condition)).then_some(condition));
        let spares = !edits.is_empty() && links.iter().any(|(link, _)| *link == Link::Spares);
        spares.then(|| Decision { links, ..Decision::default() })
    }

    /// The choices of a revert or a settlement that concurrent ones have beaten.
    pub(crate) fn outvoted(self, revert: RunIx) -> Vec<Outvoted> {
        let (history, opening) = (self.history, self.history.opening(revert));
        let lost = |edits: u32, chosen, rival: Op| {
            let is_its_keep = |op: &Op| {
                let keep =
                    chosen_edits(history, *op).filter(|(link, _)| *link == Link::Spares && op.chain == rival.chain);
                keep.is_some_and(|(_, it)| {
                    overlaps(&history.targets[it as usize].edits, &history.targets[edits as usize].edits)
                })
            };
            let keeps = history.choices(history.targets[edits as usize].run).iter().any(is_its_keep);
            let stands = if keeps { Choice::Keep } else { Choice::Exact };
            let passage = history.passage_id(&history.targets[edits as usize].edits);
            Outvoted { passage, chosen, stands, by: history.run_of(rival.chain).id }
        };
        let ops = history.chain(opening.chain).numbers::<true>().map(|seq| Op { seq, ..opening });
        let own: Vec<_> = ops.filter_map(|op| Some((op, chosen_edits(history, op)?))).collect();
        let originals = own.iter().filter(|(_, (link, _))| *link == Link::Original);
        let mut outvoted: Vec<Outvoted> = originals
            .filter_map(|&(op, (_, edits))| Some(lost(edits, Choice::Original, self.outvoter(history, op, edits)?)))
            .collect();
        let chosen =
            Ops::normalize(own.iter().flat_map(|(_, (_, edits))| &history.targets[*edits as usize].edits).copied());
        for (target, _) in self.selected_levels(revert).into_iter().filter(|(_, level)| level % 2 == 1) {
            let target = &history.targets[target as usize];
            for &rival in history.choices(target.run).iter().filter(|rival| rival.chain != opening.chain) {
                let Some((Link::Spares, edits)) = chosen_edits(history, rival) else { continue };
                let spared = &history.targets[edits as usize].edits;
                let is_exact =
                    (target.edits.is_empty() || overlaps(&target.edits, spared)) && !overlaps(&chosen, spared);
                if is_exact && self.standing(rival) == Standing::InEffect && history.are_concurrent(rival, opening) {
                    outvoted.push(lost(edits, Choice::Exact, rival));
                }
            }
        }
        outvoted.sort_by(|a, b| (&a.passage, a.by).cmp(&(&b.passage, b.by)));
        outvoted.dedup_by(|a, b| a.passage == b.passage);
        outvoted
    }
}
