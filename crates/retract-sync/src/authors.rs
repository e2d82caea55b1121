//! Taking back an author: one revert of all their runs, and of their reverts, settlements and undos.

use std::collections::BTreeSet;

use retract_text::{Document, RevertInfo, RunId, Selection, Signature};

/// What one author began from `since_ms` up to and including `until_ms`, but not the import.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuthorWork {
    pub author: String,
    pub since_ms: u64,
    pub until_ms: u64,
    /// Only these runs and steps.
    pub only: Option<BTreeSet<RunId>>,
}

impl AuthorWork {
    fn holds(&self, run: RunId, begun: &Signature) -> bool {
        // The import has no time.
        begun.author == self.author
            && (self.since_ms.max(1)..=self.until_ms).contains(&begun.time_ms)
            && self.only.as_ref().is_none_or(|only| only.contains(&run))
    }

    /// With those that are already taken back.
    pub fn runs(&self, document: &Document) -> Vec<RunId> {
        document.runs().filter(|(run, begun)| self.holds(*run, begun)).map(|(run, _)| run).collect()
    }

    /// Their reverts, settlements and undos, with those that are already cancelled.
    pub fn steps(&self, document: &Document) -> Vec<RunId> {
        document.reverts().filter(|&step| document.signature(step).is_some_and(|it| self.holds(step, it))).collect()
    }

    /// Those that still count.
    pub fn lifts(&self, document: &Document) -> Vec<RunId> {
        self.steps(document).into_iter().filter(|&step| !document.is_taken_back(step)).collect()
    }

    /// The runs and the steps.
    pub fn all(&self, document: &Document) -> Vec<RunId> {
        [self.runs(document), self.steps(document)].concat()
    }

    /// What a revert would name, or `None` if the author did nothing in that time.
    pub fn select(&self, document: &Document) -> Option<Selection> {
        Some(self.all(document)).filter(|all| !all.is_empty()).map(Selection::Author)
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
