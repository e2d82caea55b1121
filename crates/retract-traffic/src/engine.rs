//! Three replicas of one document. This and `sidelines` are all that the judge touches of the product.

use std::ops::Range;

use retract_prose::{Difference, Splice, Styles};
use retract_text::{AuthorKind, Change, Document, Edit, KeptKind, OwnUndo, Selection, Step, Unit, Written};
pub(crate) use retract_text::{ChangeId, Error, Passage, RunId};

use crate::pen::Move;
use crate::signature;

pub(crate) const PEERS: usize = 3;
/// The peer on which every revert and undo is made.
pub(crate) const REVIEWER: usize = 2;

/// What one edit asks for.
pub(crate) enum Request {
    Typed(Vec<Splice>),
    /// An agent's version of the whole text.
    Compared(String),
    Move(Move),
}

pub(crate) enum Review {
    Run(RunId),
    Passage(RunId, String),
    Undo(RunId),
}

impl Review {
    /// What it takes back, unless it is an undo.
    pub(crate) fn selection(&self) -> Option<Selection> {
        match self {
            Self::Run(run) => Some(Selection::Runs(vec![*run])),
            Self::Passage(run, id) => Some(Selection::Passages { run: *run, ids: vec![id.clone()] }),
            Self::Undo(_) => None,
        }
    }
}

/// An entry of a report's `kept`. Text that does not show has an empty range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Kept {
    pub(crate) range: Range<usize>,
    pub(crate) text: String,
}

#[derive(Default)]
pub(crate) struct Peers {
    replicas: [Document; PEERS],
    /// Every change with the peer that made it, parents first.
    log: Vec<(usize, Change)>,
    delivered: usize,
}

impl Peers {
    pub(crate) fn create(&mut self, text: &str) -> Result<(), Error> {
        let written = self.replicas[0].create(&signature("import", AuthorKind::Person, 0), text, &[], None)?;
        self.note(0, written);
        self.deliver()
    }

    fn note(&mut self, peer: usize, written: Written) -> ChangeId {
        self.log.extend(written.change.map(|change| (peer, change)));
        written.id
    }

    /// How many changes have been made.
    pub(crate) fn made(&self) -> usize {
        self.log.len()
    }

    pub(crate) fn deliver(&mut self) -> Result<(), Error> {
        for (peer, replica) in self.replicas.iter_mut().enumerate() {
            // Each takes the others' changes in an order of its own. Those of different peers are concurrent.
            for from in (1..PEERS).map(|next| (peer + next) % PEERS) {
                for (_, change) in self.log[self.delivered..].iter().filter(|(maker, _)| *maker == from) {
                    replica.receive(change)?;
                }
            }
        }
        self.delivered = self.log.len();
        Ok(())
    }

    pub(crate) fn text(&self, peer: usize) -> String {
        self.replicas[peer].text()
    }

    pub(crate) fn open(&mut self, peer: usize, author: &str, agent: bool, nonce: u64) -> Result<RunId, Error> {
        let kind = if agent { AuthorKind::Agent } else { AuthorKind::Person };
        let written = self.replicas[peer].open_run(&signature(author, kind, nonce), None)?;
        Ok(self.note(peer, written).run)
    }

    pub(crate) fn edit(&mut self, peer: usize, run: RunId, request: Request) -> Result<ChangeId, Error> {
        let replica = &mut self.replicas[peer];
        let differences;
        let steps: Vec<Step> = match &request {
            Request::Typed(splices) => splices.iter().map(|splice| Step::Typed(borrowed(splice))).collect(),
            Request::Move(Move { range, to }) => vec![Step::Move { at: range.start, len: range.len(), to: *to }],
            Request::Compared(text) => {
                differences = retract_prose::compare(&replica.text(), text, Styles::Take);
                differences.iter().map(compared).collect()
            }
        };
        let written = replica.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key: None })?;
        Ok(self.note(peer, written))
    }

    pub(crate) fn ctrl_z(&mut self, peer: usize, [first, last]: [ChangeId; 2], redo: bool) -> Result<(), Error> {
        let undo = OwnUndo { run: first.run, base: None, first, last, redo, key: None };
        let written = self.replicas[peer].undo_own(&undo)?;
        self.note(peer, written);
        Ok(())
    }

    pub(crate) fn reviewers(&self) -> &Document {
        &self.replicas[REVIEWER]
    }

    pub(crate) fn passages(&self, run: RunId) -> Result<Vec<Passage>, Error> {
        self.replicas[REVIEWER].passages(run)
    }

    /// Returns the revert or the undo.
    pub(crate) fn review(&mut self, review: &Review) -> Result<RunId, Error> {
        let written = ask(&mut self.replicas[REVIEWER], review, self.log.len())?;
        Ok(self.note(REVIEWER, written).run)
    }

    /// The text if a reviewer who held only the first `seen` changes asked for this, and the others arrived afterwards.
    pub(crate) fn raced(&self, review: &Review, seen: usize) -> Result<String, Error> {
        let mut replica = Document::new();
        for (index, (_, change)) in self.log.iter().enumerate() {
            if index == seen {
                ask(&mut replica, review, self.log.len())?;
            }
            replica.receive(change)?;
        }
        Ok(replica.text())
    }

    pub(crate) fn kept(&self, peer: usize, revert: RunId) -> Result<Vec<Kept>, Error> {
        let entry = |kept: retract_text::Kept| {
            let (at, shows) = (kept.at.chars as usize, matches!(kept.kind, KeptKind::NotRemoved | KeptKind::Stranded));
            Kept { range: at..at + if shows { kept.text.chars().count() } else { 0 }, text: kept.text }
        };
        Ok(self.replicas[peer].report(revert)?.kept.into_iter().map(entry).collect())
    }

    /// The stretches that are marked `merged`.
    pub(crate) fn merged(&self, peer: usize) -> Option<Vec<Range<usize>>> {
        let merged = self.replicas[peer].places().check.into_iter().filter(|it| it.why == retract_text::Why::Merged);
        Some(merged.map(|it| it.at.chars as usize..(it.at + it.len).chars as usize).collect())
    }
}

fn borrowed(splice: &Splice) -> retract_text::Splice<'_> {
    retract_text::Splice { at: splice.at, delete: splice.delete, insert: &splice.insert }
}

fn compared(difference: &Difference) -> Step<'_> {
    match *difference {
        Difference::Splice(ref splice) | Difference::Restyle(ref splice) => Step::Compared(borrowed(splice)),
        Difference::Move { at, len, to } => Step::Move { at, len, to },
    }
}

pub(crate) fn ask(replica: &mut Document, review: &Review, nonce: usize) -> Result<Written, Error> {
    let reviewer = signature("reviewer", AuthorKind::Person, nonce as u64);
    match review {
        Review::Undo(revert) => replica.undo(*revert, &reviewer, None),
        _ => replica.revert(&review.selection().expect("it is a revert"), &reviewer, None),
    }
}
