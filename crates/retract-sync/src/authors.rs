//! Taking back an author: one revert of all their runs, and of their reverts, settlements and undos.

use std::collections::BTreeSet;

use retract_prose::is_same_name;
use retract_text::{Document, RevertInfo, RunId, Selection, Signature};

use crate::attribute;

/// What one author began from `since_ms` up to and including `until_ms`, but not the import, nor the runs that came in
/// a Word file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuthorWork {
    pub author: String,
    pub since_ms: u64,
    pub until_ms: u64,
    pub spares_accepted: bool,
    /// Only the runs with this task, and so no step.
    pub task: Option<String>,
}

impl AuthorWork {
    /// Their runs and then their steps, with those that are already taken back.
    pub fn all(&self, document: &Document) -> Vec<RunId> {
        self.all_beyond(document, &BTreeSet::new())
    }

    /// The same, without a step that accepted work needs, if a take-back has `named` the rest of what it brought back.
    pub fn all_beyond(&self, document: &Document, named: &BTreeSet<RunId>) -> Vec<RunId> {
        // The import has no time.
        let times = self.since_ms.max(1)..=self.until_ms;
        let steps = document.reverts().filter_map(|step| Some((step, document.signature(step)?)));
        let is_theirs = |(_, begun): &(RunId, &Signature)| {
            is_same_name(&begun.author, &self.author) && times.contains(&begun.time_ms)
        };
        let is_spared = |name: RunId| {
            document.attribute_of(name, attribute::OUTSIDE).is_some()
                || self
                    .task
                    .as_deref()
                    .is_some_and(|task| document.attribute_of(name, retract_text::TASK) != Some(task))
                || (self.spares_accepted && document.unaccepted_beyond(name, &[]).is_some_and(|it| it.is_empty()))
        };
        let theirs = document.runs().chain(steps).filter(is_theirs).map(|(name, _)| name);
        let mut all = Vec::from_iter(theirs.filter(|&it| !is_spared(it)));
        if self.spares_accepted {
            let upholding = document.upholding_accepted(&all);
            all.retain(|name| upholding.get(name).is_none_or(|rest| rest.iter().any(|it| !named.contains(it))));
        }
        all
    }

    /// For a revert of some of [`Self::all`].
    pub fn selection(&self, names: Vec<RunId>) -> Selection {
        if self.spares_accepted { Selection::Unaccepted(names) } else { Selection::Author(names) }
    }

    /// What a revert would name, or `None` if the author did nothing in that time.
    pub fn select(&self, document: &Document) -> Option<Selection> {
        Some(self.all(document)).filter(|all| !all.is_empty()).map(|all| self.selection(all))
    }
}

/// Finds out what an undo would lift. Reverts of the same edits share one level, so undoing one overrules whoever
/// made the other. Only the engine knows which parts of a run are the same, so those are tried on a copy.
pub struct Trial<'a> {
    document: &'a Document,
    copy: Option<Document>,
}

impl<'a> Trial<'a> {
    pub fn new(document: &'a Document) -> Self {
        Self { document, copy: None }
    }

    /// The first of `others`, which are in force on a run of `revert`, that an undo of `revert` would lift too.
    pub fn first_lifted<'b>(
        &mut self,
        revert: &RevertInfo,
        others: impl Iterator<Item = &'b RevertInfo>,
    ) -> Option<&'b RevertInfo> {
        let alike: Vec<_> = others.filter(|other| other.whole == revert.whole).collect();
        if revert.whole || alike.is_empty() { alike.first().copied() } else { self.try_undo(revert, &alike) }
    }

    fn try_undo<'b>(&mut self, revert: &RevertInfo, others: &[&'b RevertInfo]) -> Option<&'b RevertInfo> {
        let copy = self.copy.get_or_insert_with(|| self.document.clone());
        let is_lifted = |copy: &Document, other: &RevertInfo| {
            let holds = |document: &Document, run: RunId| document.holders_of(run).contains(&other.revert);
            revert.runs.iter().any(|&run| holds(self.document, run) && !holds(copy, run))
        };
        let made = copy.undo_on_trial(revert.revert, &revert.signature).is_ok();
        let lifted = others.iter().copied().find(|other| !made || is_lifted(copy, other));
        // The next trial must find the others in force.
        self.copy.take_if(|_| lifted.is_some_and(|it| it.revert != revert.revert));
        lifted
    }
}

/// The steps that [hold](Document::holders_of) any of some runs and steps, each once.
pub fn in_force(document: &Document, held: &[RunId]) -> Vec<RevertInfo> {
    let mut seen = BTreeSet::new();
    let holders = held.iter().flat_map(|&run| document.holders_of(run)).filter(|&step| seen.insert(step));
    holders.filter_map(|step| document.revert_info(step)).collect()
}
