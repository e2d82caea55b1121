//! Shorthand for driving documents in tests.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::{AuthorKind, Change, Document, Edit, RunId, Selection, Signature, Splice, Step, Unit, Version, Written};

pub fn signed(author: &str, nonce: u64) -> Signature {
    let (author, kind) = (author.into(), AuthorKind::Person);
    Signature {
        author,
        kind,
        label: String::new(),
        origin: String::new(),
        time_ms: 0,
        nonce,
        automatic: false,
        token: None,
    }
}

/// With a nonce that no other has.
pub fn fresh(author: &str) -> Signature {
    static NONCE: AtomicU64 = AtomicU64::new(1 << 40);
    signed(author, NONCE.fetch_add(1, Ordering::Relaxed))
}

pub fn typed<'a>(splices: &[Splice<'a>]) -> Vec<Step<'a>> {
    splices.iter().copied().map(Step::Typed).collect()
}

pub fn created(text: &str) -> Document {
    let mut document = Document::new();
    document.create(&signed("import", 0), text, &[], None).unwrap();
    document
}

impl Document {
    pub(super) fn start(&mut self, author: &str) -> RunId {
        self.open_run(&fresh(author), None).unwrap().id.run
    }

    pub(super) fn splice(&mut self, run: RunId, at: usize, delete: usize, insert: &str) -> Written {
        self.splices(run, None, &[Splice { at, delete, insert }])
    }

    pub(super) fn splices(&mut self, run: RunId, base: Option<&Version>, splices: &[Splice]) -> Written {
        self.edit(&Edit { run, base, steps: &typed(splices), unit: Unit::Scalar, key: None }).unwrap()
    }

    pub(super) fn take_back(&mut self, run: RunId) -> RunId {
        self.revert(&Selection::Runs(vec![run]), &fresh("reviewer"), None).unwrap().id.run
    }

    pub(super) fn bring_back(&mut self, revert: RunId) -> RunId {
        self.undo(revert, &fresh("reviewer"), None).unwrap().id.run
    }

    /// What `other` lacks, decoded from bytes as it would be after travelling.
    pub(super) fn changes_for(&self, other: &Self) -> Vec<Change> {
        let changes = self.next_changes(&mut self.backlog(&other.landmarks()), usize::MAX);
        changes.iter().map(|change| Change::decode(change.bytes()).unwrap()).collect()
    }

    pub(super) fn pull(&mut self, from: &Self) {
        for change in from.changes_for(self) {
            self.receive(&change).unwrap();
        }
    }
}
