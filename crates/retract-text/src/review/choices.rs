//! What a reviewer's choice writes. Each operation stands only while its revert does, so an undo needs nothing more.

use super::meter::spend;
use super::places::{KEPT_PASSAGES, OpenPlace};
use super::without;
use crate::change::Role;
use crate::checkout::{Links, Standing, View};
use crate::history::History;
use crate::local::{Effect, Link, Op, Operation, Ops, RunIx, Slots, Target};
use crate::{
    Action, Change, ChangeId, Choice, Choices, Document, Error, Hunk, Key, Outvoted, Received, Signature, Written,
};

pub(crate) struct Ask<'a> {
    pub edits: &'a [Ops],
    pub action: Action,
    pub words: &'a [Slots],
}

#[derive(Default)]
pub(crate) struct Rehearsed {
    pub hunks: Vec<Hunk>,
    pub removes: Vec<(String, String)>,
}

/// Why a place cannot be settled in some way.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("no such place is marked")]
    NoSuchPlace,
    #[error("{0} has already settled this place")]
    Settled(String),
    #[error("this place can only be left as it is, or edited by hand")]
    OnlyLeave,
}

/// What a settlement would write. It fits only the document that made it, until that next changes.
pub struct Plan {
    action: Action,
    places: Vec<String>,
    decisions: Vec<Decision>,
    /// The settlement that has left the place already.
    done: Option<ChangeId>,
}

impl Action {
    const ALL: [Self; 4] = [Self::Leave, Self::Remove, Self::Restore, Self::Keep];

    /// As it is stored.
    fn name(self) -> &'static str {
        ["leave", "remove", "restore", "keep"][self as usize]
    }

    /// One that a later release wrote counts as `Leave`.
    pub(crate) fn named(name: &str) -> Self {
        Self::ALL.into_iter().find(|action| action.name() == name).unwrap_or(Self::Leave)
    }
}

/// One operation of a revert or a settlement, whose targets have no index yet.
pub(crate) struct Decision {
    pub operation: Operation<'static>,
    pub links: Vec<(Link, Target)>,
}

impl Decision {
    pub fn intern(mut self, history: &mut History) -> Operation<'static> {
        self.operation
            .effects
            .extend(self.links.into_iter().map(|(link, target)| Effect::Target(link, history.intern(target))));
        self.operation
    }

    pub fn only_keeps(&self) -> bool {
        self.links.iter().any(|(link, _)| *link == Link::Spares)
    }

    /// Ends earlier choices for as long as a target stands taken back.
    pub fn releasing(view: View, mut earlier: Vec<Op>, target: &Target) -> Option<Self> {
        earlier.sort_by(|a, b| view.history.by_age(a, b));
        earlier.dedup();
        let operation = Operation::with(earlier.iter().map(|&op| Effect::Op(Link::Release, op)));
        (!earlier.is_empty()).then(|| Self { operation, links: vec![(Link::While, target.clone())] })
    }
}

/// The edits that a choice is about.
pub(crate) fn chosen_edits(history: &History, choice: Op) -> Option<(Link, u32)> {
    history.effects(choice).iter().find_map(|effect| match *effect {
        Effect::Target(link @ (Link::Spares | Link::Original), edits) => Some((link, edits)),
        _ => None,
    })
}

pub(super) fn overlaps(sorted: &[Ops], others: &[Ops]) -> bool {
    let next = |ops: &Ops| sorted.get(sorted.partition_point(|it| (it.chain, it.end) <= (ops.chain, ops.start)));
    others.iter().any(|ops| next(ops).is_some_and(|next| next.overlap(*ops) > 0))
}

impl Document {
    /// What a revert writes besides its levels. One that changes no level decides anew only the kept passages for which
    /// it makes another choice.
    pub(crate) fn decisions(
        &mut self,
        targets: &[Target],
        (choices, reviewer): (&Choices, Option<&Signature>),
    ) -> Result<Vec<Decision>, Error> {
        let view = self.view();
        let mut decisions: Vec<_> =
            targets.iter().filter(|it| view.is_raised(it)).flat_map(|it| view.superseding(it)).collect();
        let (named, _) = (
            self.history.passage_edits(choices.named.iter().filter(|it| it.1 == Choice::Keep).map(|it| &it.0))?,
            reviewer,
        );
        let groups = if *choices == Choices::default() { Vec::new() } else { view.groups(targets)? };
        for group in groups
            .iter()
            .filter(|it| overlaps(&named, &it.edits) || choices.contested == Choice::Keep && !it.rivals.is_empty())
        {
            decisions.extend(view.keeping(&group.edits, targets));
        }
        Ok(decisions)
    }

    /// Works out how to settle a place, or with `whole_spot` all that are decided with it.
    pub fn plan(&self, place: &str, action: Action, whole_spot: bool) -> Result<Plan, Refusal> {
        let view = self.view();
        match view.open_place(place, whole_spot) {
            Err(Refusal::Settled(_)) if action == Action::Leave => {
                let done = view.settlement(place).map(|op| view.history.id(view.history.lv(op)));
                Ok(Plan { action, places: vec![place.to_owned()], decisions: Vec::new(), done })
            }
            Ok(open) if open.edits.is_empty() && action != Action::Leave => Err(Refusal::OnlyLeave),
            open => open.map(|OpenPlace { ids, edits, targets, .. }| {
                let decisions = if action == Action::Keep { view.keeping(&edits, &targets) } else { Vec::new() };
                Plan { action, places: ids, decisions, done: None }
            }),
        }
    }

    /// The settlement is `written.id.run`. It is listed among the reverts, and undone like one.
    pub fn settle(&mut self, plan: Plan, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| document.write_plan(plan, signature, key))
    }

    /// Writes other choices for passages that an earlier revert has kept. That raises no level, so it is a settlement, whose
    /// undo leaves the revert standing.
    pub(crate) fn settle_anew(
        &mut self,
        decisions: Vec<Decision>,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        let links = || decisions.iter().flat_map(|it| &it.links);
        let action = if links().any(|(link, _)| *link == Link::Original) { Action::Restore } else { Action::Remove };
        self.write_plan(Plan { action, places: vec![KEPT_PASSAGES.into()], decisions, done: None }, signature, key)
    }

    fn write_plan(&mut self, plan: Plan, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        let Plan { action, places, decisions, done } = plan;
        // A key must be stored, or its retry would settle the place anew after an undo.
        if let Some(done) = done.filter(|_| key.is_none()) {
            return Ok(Written::retry(done));
        }
        let history = &mut self.history;
        let operation = Operation::with(places.iter().map(|place| Effect::Settles(history.log(place, action.name()))));
        // What it did to the text goes with the revert, and then the place is open again.
        let conditions = decisions.iter().take(1).flat_map(|it| &it.links).filter(|(link, _)| *link == Link::While);
        let first = Decision { operation, links: conditions.cloned().collect() };
        let operations: Vec<_> = [first].into_iter().chain(decisions).map(|it| it.intern(history)).collect();
        self.open(Role::Settle, signature, &operations, key)
    }

    /// Takes in, as its own write, a change that a copy of this document has made.
    pub fn take_over(&mut self, change: Change, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| {
            Ok(match document.receive(&change)? {
                Received::Applied(patches) => Written { id: change.id(), change: Some(change), patches },
                Received::Duplicate => Written::retry(change.id()),
            })
        })
    }
}

impl View<'_> {
    pub(crate) fn rehearse(self, _targets: &[Target], _left: &[Slots], asks: &[Ask]) -> Vec<Rehearsed> {
        asks.iter().map(|_| Rehearsed::default()).collect()
    }

    pub(crate) fn choice_about(self, _edits: &[Ops]) -> Option<Op> {
        None
    }

    fn keeping(self, edits: &[Ops], targets: &[Target]) -> Vec<Decision> {
        let keep = |edits: Target| {
            let target = targets.iter().find(|it| it.run == edits.run)?.clone();
            Some(Decision {
                operation: Operation::default(),
                links: vec![(Link::Spares, edits), (Link::While, target)],
            })
        };
        self.history.by_run(edits.to_vec(), false).into_iter().filter_map(keep).collect()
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

    pub(crate) fn sparers(self, edits: &Target) -> Vec<Op> {
        let history = self.history;
        let spares = |effect: &Effect| match *effect {
            Effect::Target(Link::Spares, it) => {
                edits.edits.is_empty() || overlaps(&edits.edits, &history.targets[it as usize].edits)
            }
            _ => false,
        };
        spend(history.choices(edits.run).len());
        let choices = history.choices(edits.run).iter().copied();
        choices
            .filter(|&op| self.standing(op) == Standing::InEffect && history.effects(op).iter().any(spares))
            .collect()
    }

    /// Spares anew what a `keep` spares besides some edits, for as long as it and the revert of `target` stand.
    pub(super) fn sparing_the_rest(self, keep: Op, edits: &[Ops], target: &Target) -> Option<Decision> {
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
        spares.then(|| Decision { operation: Operation::default(), links })
    }

    /// Whether a revert of a target would change its level.
    pub(crate) fn is_raised(self, target: &Target) -> bool {
        self.history.find_target(target).is_none_or(|it| self.level(it).is_multiple_of(2))
    }

    /// Ends the choices that would come back with a target's level, and those that spare its edits now.
    fn superseding(self, target: &Target) -> Vec<Decision> {
        let history = self.history;
        let links = history.find_target(target).map_or(&[][..], |it| &history.uses(it).links);
        let releases = |op: Op| matches!(history.effects(op).first(), Some(Effect::Op(Link::Release, _)));
        self.ending_keeps(target, links.iter().copied().filter(|&op| !releases(op)).collect(), target)
    }

    /// Ends every `keep` of some edits, and some other `choices`, while a target stands taken back.
    fn ending_keeps(self, edits: &Target, mut choices: Vec<Op>, target: &Target) -> Vec<Decision> {
        let mut keeps = self.sparers(edits);
        keeps.sort_by(|a, b| self.history.by_age(a, b));
        choices.extend(&keeps);
        let rest = keeps.into_iter().filter_map(|keep| self.sparing_the_rest(keep, &edits.edits, target));
        Decision::releasing(self, choices, target).into_iter().chain(rest).collect()
    }
}
