//! Slow work on one document, which the driver runs off the event loop.

use retract_store::Stored;
use retract_text::{Change, Document, Error, Head, Version};

use crate::replica::{MergePlan, Merged, merge};
use crate::residency::Lease;
use crate::wire::Stamp;
use crate::{DocId, Summary, Waiting};

/// Builds a document from its stored bytes, makes a snapshot of one, or checks or merges another peer's.
pub struct Job(pub(crate) Work);

pub struct JobResult(pub(crate) Product);

pub(crate) enum Work {
    Build { doc: DocId, stored: Stored, is_awaited: bool, waiting: Box<Waiting> },
    Snapshot { plan: SnapshotPlan, document: Box<Document> },
    Compact { plan: SnapshotPlan, version: Version, stored: Stored },
    Export { doc: DocId, job: Stamp, document: Box<Document>, _lease: Lease },
    Check { doc: DocId, bytes: Vec<u8>, _lease: Lease },
    Merge { plan: MergePlan, document: Box<Document>, theirs: Vec<u8>, _lease: Lease },
}

pub(crate) enum Product {
    Built {
        doc: DocId,
        built: Box<Built>,
    },
    Snapshot {
        plan: SnapshotPlan,
        bytes: Vec<u8>,
    },
    /// The stored bytes did not add up to the version that was in memory.
    NotCompacted(SnapshotPlan),
    Exported {
        doc: DocId,
        job: Stamp,
        bytes: Vec<u8>,
    },
    Checked {
        doc: DocId,
        bytes: Vec<u8>,
        built: Option<Box<Built>>,
    },
    Merged {
        plan: MergePlan,
        merged: Option<(Box<Merged>, Vec<u8>)>,
    },
}

pub(crate) struct SnapshotPlan {
    pub doc: DocId,
    pub stamp: Stamp,
    pub through: u64,
    pub summary: Vec<u8>,
    pub _lease: Lease,
}

#[derive(Default)]
pub(crate) struct Built {
    pub document: Document,
    pub summary: Summary,
    pub damaged: bool,
    /// As in [`Stored`].
    pub missing: u64,
    pub unnamed: u32,
    pub lost: Box<[Head]>,
    pub unreadable: bool,
    /// Some of it has the right checksum, and is no snapshot or change that this release takes.
    pub has_refused_some: bool,
    /// A later release wrote some of it, so `document` is only a part, and what looks like damage may be none.
    pub needs_upgrade: bool,
    /// Stored changes whose parents were lost to damage.
    pub salvage: Vec<Change>,
    pub snapshot_bytes: usize,
    pub tail_bytes: usize,
    /// The changes in the log, oldest first.
    pub tail: Vec<Head>,
}

impl Built {
    fn note(&mut self, error: &Error) {
        match error {
            Error::NeedsUpgrade => self.needs_upgrade = true,
            _ => (self.damaged, self.has_refused_some) = (true, true),
        }
    }
}

impl Job {
    /// A client waits for it, or replicas stay apart until it ends, so it must get its share of a busy machine.
    pub fn is_urgent(&self) -> bool {
        matches!(self.0, Work::Build { is_awaited: true, .. } | Work::Export { .. } | Work::Merge { .. })
    }

    pub fn run(self) -> JobResult {
        JobResult(match self.0 {
            Work::Build { doc, stored, mut waiting, .. } => {
                let mut built = Box::new(build(stored));
                waiting.follow(&built.document);
                built.summary.waiting = Some(waiting);
                Product::Built { doc, built }
            }
            Work::Snapshot { plan, document } => Product::Snapshot { plan, bytes: document.save() },
            Work::Compact { plan, version, stored } => match build(stored) {
                Built { document, damaged: false, needs_upgrade: false, .. } if document.version() == version => {
                    Product::Snapshot { plan, bytes: document.save() }
                }
                _ => Product::NotCompacted(plan),
            },
            Work::Export { doc, job, document, .. } => Product::Exported { doc, job, bytes: document.save() },
            Work::Check { doc, bytes, .. } => Product::Checked { doc, built: check(&bytes), bytes },
            Work::Merge { plan, document, theirs, .. } => {
                Product::Merged { plan, merged: merge(*document, &theirs, plan) }
            }
        })
    }
}

fn check(snapshot: &[u8]) -> Option<Box<Built>> {
    let document =
        Document::load(snapshot).ok().filter(|document| document.is_created() && document.verify().is_ok())?;
    Some(Box::new(Built {
        summary: Summary::of(&document),
        document,
        snapshot_bytes: snapshot.len(),
        ..Built::default()
    }))
}

fn build(stored: Stored) -> Built {
    let Stored { damaged, missing, unnamed, unreadable, .. } = stored;
    let mut built = Built { damaged, missing, unnamed, lost: stored.lost, unreadable, ..Built::default() };
    if let Some(bytes) = &stored.snapshot {
        built.snapshot_bytes = bytes.len();
        match Document::load(bytes) {
            Ok(document) => built.document = document,
            Err(error) => built.note(&error),
        }
    }
    built.tail_bytes = stored.changes.iter().map(Vec::len).sum();
    let (mut undecoded, mut refused) = (Vec::new(), Vec::new());
    let changes = stored.changes.iter().filter_map(|bytes| Change::decode(bytes).map_err(|it| undecoded.push(it)).ok());
    let changes = changes.inspect(|change| built.tail.push(change.id().head()));
    built.salvage = retract_store::receive_in_any_order(&mut built.document, changes, |error| refused.push(error));
    undecoded.iter().chain(&refused).for_each(|error| built.note(error));
    built.damaged |= !built.salvage.is_empty();
    // A race's repair shares the record of the change that called for it.
    built.document.note_all_judged();
    built.summary = Summary::of(&built.document);
    built
}
