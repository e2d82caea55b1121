//! What a revert writes for its reviewer's choices.

use smallvec::SmallVec;

use super::{Chooser, Decision, Drops, overlaps};
use crate::checkout::{OpSet, Standing, View, Watch};
use crate::history::{Cuts, cut_of};
use crate::local::{Link, Op, Ops, Target};
use crate::review::meter::affords;
use crate::{AuthorKind, Choice, Choices, Document, Error, Signature};

/// Stepping an operation out and in again costs this much.
const STEPPING_STEPS: usize = 20;

/// Edits with the choice that was made for them, in order.
type Named = Vec<(Ops, Choice)>;

/// A passage with a choice, as its reviewer saw it. Later edits can join passages or widen them, and the choice must not
/// grow with that.
struct Chosen {
    edits: SmallVec<[Ops; 1]>,
    choice: Choice,
    drops: Drops,
}

impl Document {
    /// What a revert writes besides its levels. One that changes no level decides anew only the kept passages for which
    /// it makes another choice.
    pub(super) fn decisions(
        &mut self,
        targets: &[Target],
        choices: &Choices,
        by: &Signature,
    ) -> Result<Vec<Decision>, Error> {
        let view = self.view();
        let raised = || targets.iter().filter(|it| view.is_raised(it));
        let mut decisions = Vec::from_iter(raised().flat_map(|it| view.superseding(it)));
        let (named, is_anew) = (view.named(targets, choices)?, raised().next().is_none());
        if choices.contested == Choice::Exact && named.iter().all(|it| it.1 == Choice::Exact && !is_anew) {
            return Ok(decisions);
        }
        let is_open = |it: &&Target| if is_anew { !view.sparers(it).is_empty() } else { view.is_raised(it) };
        let open = Vec::from_iter(targets.iter().filter(is_open).cloned());
        let (mut unseen, mut heads) = (Cuts::new(), Vec::new());
        if let Some(seen) = &choices.seen
            && affords(STEPPING_STEPS * self.operations_since(seen)? as usize)
        {
            unseen = self.cuts_at(seen)?;
            let all = self.history.find_version(seen)?.into_iter().filter(|_| !unseen.is_empty());
            heads.extend(all.map(|head| self.history.graph.op(head)));
            heads.sort_by(|a, b| self.history.by_age(a, b));
        }
        let shown = self.present.cuts().clone();
        let looks_back = !unseen.is_empty();
        looks_back.then(|| self.present.look_at(&self.history, unseen.clone(), &mut Watch::Nothing));
        let chosen = Chooser::new(self.view(), &open).chosen(&named, choices.contested, &heads);
        looks_back.then(|| self.present.look_at(&self.history, shown, &mut Watch::Nothing));
        decisions.extend(Chooser::new(self.view(), &open).deciding(chosen?, by, &unseen));
        Ok(decisions)
    }
}

impl View<'_> {
    fn named(self, targets: &[Target], choices: &Choices) -> Result<Named, Error> {
        let (mut named, selected) = (Vec::new(), std::cell::LazyCell::new(|| Chooser::new(self, targets).named));
        for (id, choice) in &choices.named {
            let edits = self.history.passage_edits([id])?;
            if !overlaps(&selected.ops, &edits) {
                return Err(Error::BadSelection("a choice names a passage that this revert does not take back"));
            }
            named.extend(edits.into_iter().map(|ops| (ops, *choice)));
        }
        named.sort_by_key(|(ops, _)| *ops);
        Ok(named)
    }
}

impl Chooser<'_> {
    fn chosen(&self, named: &Named, for_all: Choice, previewed: &[Op]) -> Result<Vec<Chosen>, Error> {
        let choice_of = |ops: &Ops| {
            let next = named.get(named.partition_point(|(it, _)| (it.chain, it.end) <= (ops.chain, ops.start)));
            next.filter(|(it, _)| it.overlap(*ops) > 0).map(|(_, choice)| *choice)
        };
        let mut all = Vec::new();
        for group in self.view.groups(self.targets)? {
            let (is_contested, edits) = (!group.rivals.is_empty(), group.edits);
            let for_all = (is_contested && for_all != Choice::Exact).then_some(for_all);
            all.push(match edits.iter().find_map(choice_of).or(for_all) {
                None => continue,
                Some(Choice::Original) if is_contested => {
                    let drops = Drops { previewed: previewed.to_vec(), ..self.original(&edits, &OpSet::EMPTY) };
                    Chosen { edits, choice: Choice::Original, drops }
                }
                // With nobody's corrections to delete, `original` is `exact`.
                Some(Choice::Original | Choice::Exact) => {
                    Chosen { edits, choice: Choice::Exact, drops: Drops::default() }
                }
                Some(Choice::Keep) => Chosen { edits, choice: Choice::Keep, drops: Drops::default() },
            });
        }
        Ok(all)
    }

    /// `unseen` is what has come since the reviewer chose.
    fn deciding(&self, chosen: Vec<Chosen>, by: &Signature, unseen: &Cuts) -> Vec<Decision> {
        let (view, mut decisions, mut reopened) = (self.view, Vec::new(), Vec::new());
        let signer = |op: &Op| &view.history.run_of(op.chain).opening.signature;
        for Chosen { edits, choice, drops } in chosen {
            let standings = edits.iter().flat_map(|&ops| view.standings_of(ops));
            let edits = Ops::normalize(standings.filter(|it| it.0 != Standing::Reverted).map(|it| it.1));
            let targets = self.by_target(&edits);
            if let Some((kept, _)) = targets.iter().find(|(_, it)| !view.is_raised(it)) {
                let keeps = view.sparers(kept);
                let is_moot = match choice {
                    // A person's revert ends every `keep` of an agent, so it needs its own.
                    Choice::Keep => {
                        by.kind == AuthorKind::Agent || keeps.iter().all(|op| signer(op).kind != AuthorKind::Agent)
                    }
                    _ => keeps.iter().any(|op| signer(op).author != by.author && op.seq >= cut_of(unseen, op.chain)),
                };
                if is_moot {
                    continue;
                }
                reopened.extend(kept.edits.iter().filter(|_| choice != Choice::Keep));
            } else if let Some((_, target)) = targets.first().filter(|_| choice == Choice::Keep) {
                decisions.extend(Decision::releasing(view, self.dormant(&edits, Link::Original), target));
            }
            decisions.extend(match choice {
                Choice::Exact => Vec::new(),
                Choice::Keep => self.keeping(&edits),
                Choice::Original => self.deleting(&edits, vec![Decision { drops, ..Decision::default() }]),
            });
        }
        for (edits, target) in self.by_target(&Ops::normalize(reopened)) {
            decisions.extend(view.ending_keeps(&edits, Vec::new(), target));
        }
        decisions
    }
}
