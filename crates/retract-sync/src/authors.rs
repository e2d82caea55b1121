//! Taking back an author: their runs are reverted, and their settlements, reverts and undos of other people's work are lifted.
//!
//! Each lift is an undo, and one of the [`crate::companions`] of the last change. So is the join of the reverts that
//! others have made of their runs.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use retract_text::{ChangeId, Choices, Document, Key, Lift, Preview, RevertInfo, RunId, Selection, Signature, Written};

use crate::companions::draft_with_companions;
use crate::{DocId, Error, Node, Time};

/// What one author began from `since_ms` up to and including `until_ms`, but not the import.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuthorWork {
    pub author: String,
    pub since_ms: u64,
    pub until_ms: u64,
    /// Only these runs and reverts, as a preview listed them. Another's revert stands for the runs that it holds.
    pub only: Option<BTreeSet<RunId>>,
}

impl AuthorWork {
    fn spans(&self, begun: &Signature) -> bool {
        // The import has no time.
        begun.author == self.author && (self.since_ms.max(1)..=self.until_ms).contains(&begun.time_ms)
    }

    fn lists(&self, run: RunId) -> bool {
        self.only.as_ref().is_none_or(|only| only.contains(&run))
    }

    fn holds(&self, run: RunId, begun: &Signature) -> bool {
        self.spans(begun) && self.lists(run)
    }

    /// The runs whose reverts a take-back by `requester` joins, so that they stay away if those are cancelled.
    pub fn joined(&self, document: &Document, requester: Option<&str>) -> Vec<RunId> {
        let is_due = |&run: &RunId| {
            document.relied_on(run, requester).into_iter().any(|revert| self.lists(run) || self.lists(revert))
        };
        document.runs().filter(|(_, begun)| self.spans(begun)).map(|(run, _)| run).filter(is_due).collect()
    }

    /// With those that are already taken back.
    pub fn runs(&self, document: &Document) -> Vec<RunId> {
        document.runs().filter(|(run, begun)| self.holds(*run, begun)).map(|(run, _)| run).collect()
    }

    /// Their settlements, and their reverts and undos of someone else's work, that still count.
    pub fn lifts(&self, document: &Document) -> Vec<RunId> {
        self.planned_lifts(document).into_iter().map(|lift| lift.revert).collect()
    }

    pub fn planned_lifts(&self, document: &Document) -> Vec<Lift> {
        let is_theirs = |run: RunId| document.signature(run).is_some_and(|begun| begun.author == self.author);
        document.lifts(|step| document.signature(step).is_some_and(|begun| self.holds(step, begun)), is_theirs)
    }

    /// The runs to revert: those that are not taken back already.
    pub fn selection(&self, document: &Document) -> Selection {
        Selection::Author(self.runs(document).into_iter().filter(|&run| !document.is_taken_back(run)).collect())
    }

    /// What a revert would name, or `None` if the author did nothing in that time.
    pub(crate) fn select(&self, document: &Document) -> Option<Selection> {
        let any = !self.runs(document).is_empty() || !self.lifts(document).is_empty();
        any.then(|| self.selection(document))
    }

    /// The reverts to lift, the runs to join, and what writes the change that stands for all.
    fn steps<'a>(
        &self,
        document: &Document,
        choices: &'a Choices,
        signature: &'a Signature,
        key: Option<Key>,
    ) -> (Vec<Lift>, Vec<RunId>, impl FnOnce(&mut Document) -> Result<Written, retract_text::Error> + use<'a>) {
        let (runs, mut lifts) = (self.selection(document), self.planned_lifts(document));
        // The reply describes the last.
        lifts.sort_by_key(|lift| !lift.is_inert());
        let last = lifts.pop_if(|_| runs == Selection::Author(Vec::new()));
        (lifts, self.joined(document, Some(&signature.author)), move |document: &mut Document| match last {
            Some(last) => document.lift(&last, signature, key),
            None => document.revert_with(&runs, choices, signature, key),
        })
    }

    /// Makes on a copy the changes that [`Node::take_back`] would, for [`Node::take_over`].
    pub fn draft(
        &self,
        copy: &mut Document,
        choices: &Choices,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Vec<Written>, retract_text::Error> {
        let (lifts, joined, last) = self.steps(copy, choices, signature, key);
        draft_with_companions(copy, (&lifts, &joined), (signature, key), last)
    }

    /// What taking the author back would do now. With reverts to lift, it is tried on a copy.
    pub fn preview(&self, document: &mut Document, choices: &Choices) -> Result<Preview, retract_text::Error> {
        let (selection, lifts) = (self.selection(document), self.planned_lifts(document));
        let Some(signature) = lifts.first().and_then(|lift| document.signature(lift.revert)) else {
            return document.preview_with(&selection, choices);
        };
        let mut copy = document.clone();
        for lift in lifts {
            copy.lift(&lift, signature, None)?;
        }
        let preview = copy.preview_with(&selection, choices)?;
        copy.revert_with(&selection, choices, signature, None)?;
        Ok(Preview { hunks: copy.hunks_since(&document.version())?, ..preview })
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
            copy.revert_info(other.revert).is_none_or(|it| it.holds.len() < other.holds.len())
        };
        let made = copy.undo_on_trial(revert.revert, &revert.signature).is_ok();
        let lifted = others.iter().copied().find(|other| !made || is_lifted(copy, other));
        // The next trial must find the others in force.
        self.copy.take_if(|_| lifted.is_some_and(|it| it.revert != revert.revert));
        lifted
    }
}

/// Finds the reverts that hold some or all of a run now. One that was undone does not, even if a later one has taken
/// the same edits back again. Describing a revert costs in proportion to its runs, so each is described once.
pub struct InForce<'a> {
    document: &'a Document,
    described: BTreeMap<RunId, Option<Holder>>,
}

/// A revert, and the runs that it holds.
type Holder = (Rc<RevertInfo>, BTreeSet<RunId>);

impl<'a> InForce<'a> {
    pub fn new(document: &'a Document) -> Self {
        Self { document, described: BTreeMap::new() }
    }

    pub fn on(&mut self, run: RunId) -> Vec<Rc<RevertInfo>> {
        let Self { document, described } = self;
        let holding = |revert: RunId| {
            let describe = || {
                let info = document.revert_info(revert).filter(|it| !it.holds.is_empty())?;
                let runs =
                    &BTreeSet::from_iter(document.runs_not_lifted(revert)) & &info.holds.iter().copied().collect();
                Some((Rc::new(info), runs))
            };
            let (info, runs) = described.entry(revert).or_insert_with(describe).as_ref()?;
            runs.contains(&run).then(|| info.clone())
        };
        document.reverts_of(run).into_iter().filter_map(holding).collect()
    }

    /// Those on any of the runs, each once.
    pub fn on_any(&mut self, runs: &[RunId]) -> Vec<Rc<RevertInfo>> {
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        for &run in runs {
            all.extend(self.on(run).into_iter().filter(|info| seen.insert(info.revert)));
        }
        all
    }
}

impl Node {
    /// Takes back what this peer holds of an author's work. [`crate::Need::Select`] catches up first.
    pub fn take_back(
        &mut self,
        now: Time,
        doc: DocId,
        (work, choices): (&AuthorWork, &Choices),
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<ChangeId, Error> {
        let (lifts, joined, last) = self.read(now, doc, |document| work.steps(document, choices, signature, key))?;
        self.write_with_companions(now, doc, (&lifts, &joined), (signature, key), last)
    }
}
