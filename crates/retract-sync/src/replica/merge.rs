//! Taking in a long backlog from another peer's snapshot, as after a partition.
//!
//! Change by change, it would keep the event loop, the log and every watcher's socket busy for many seconds. So a worker
//! applies the changes to a copy of the document, checking each as usual. The copy is stored as a snapshot, and only when
//! that is durable does it take the document's place. Until then nothing has changed, so a merge can be given up at any point.

use std::collections::BTreeMap;

use retract_store::{Appends, Request};
use retract_text::{ChangeId, Document, Error, Patches, RunId, Spare, Version};

use super::{Context, Replica};
use crate::jobs::Work;
use crate::residency::Lease;
use crate::wire::Stamp;
use crate::{Action, Changed, DocId, Summary};

/// How much of a backlog is held as changes at once.
const BATCH_BYTES: usize = 64 << 10;

/// A merge that has begun. It is the document's one snapshot job until it ends.
#[derive(Clone, Copy)]
pub(crate) struct MergePlan {
    pub doc: DocId,
    pub stamp: Stamp,
    /// The copy holds the appends up to this ticket, which no other snapshot has.
    pub through: u64,
    /// This peer repairs races.
    is_server: bool,
}

pub(crate) struct Merged {
    document: Document,
    /// The document's version when it was copied.
    copied_at: Version,
    copied_operations: u64,
    /// Its text then. Every version that its writers know is near that, and far from the merged one.
    before: Spare,
    summary: Summary,
    gained: Gained,
}

#[derive(Default)]
struct Gained {
    changes: u64,
    last_by_run: BTreeMap<RunId, ChangeId>,
}

/// The slow part. Gives the copy with its snapshot, or `None` if `theirs` is unsound. The snapshot has the repairs for
/// what the two sides did apart, since nothing that has been stored is judged again.
pub(crate) fn merge(mut document: Document, theirs: &[u8], plan: MergePlan) -> Option<(Box<Merged>, Vec<u8>)> {
    let (copied_at, copied_operations, before) = (document.version(), document.operations(), document.spare());
    let mut gained = {
        let theirs = Document::load(theirs).ok()?;
        let known = document.landmarks_shared_with(&theirs);
        let gained = take_changes(&mut document, &theirs, &known).ok()?;
        document.note_judged(&mut theirs.version().heads().to_vec());
        gained
    };
    while plan.is_server
        && let Some(repair) = document.reconcile().or_else(|| document.follow_late_stream())
    {
        gained.last_by_run.insert(repair.id.run, repair.id);
    }
    let (summary, bytes) = (Summary::of(&document), document.save());
    Some((Box::new(Merged { document, copied_at, copied_operations, before, summary, gained }), bytes))
}

/// Applies all that `from` holds beyond `known`.
fn take_changes(into: &mut Document, from: &Document, known: &[retract_text::Head]) -> Result<Gained, Error> {
    let (mut backlog, mut gained) = (from.backlog(known), Gained::default());
    while !backlog.is_empty() {
        for change in from.next_changes(&mut backlog, BATCH_BYTES) {
            if into.receive(&change)? != retract_text::Received::Duplicate {
                gained.changes += 1;
                gained.last_by_run.insert(change.id().run, change.id());
            }
        }
    }
    Ok(gained)
}

impl Replica {
    pub(super) fn would_merge(&self) -> bool {
        self.is_sound() && self.loaded().is_some_and(|loaded| loaded.salvage.is_none() && !loaded.transfer_failed)
    }

    /// A snapshot that is still being made is given up, since on a busy machine it can take seconds.
    pub(super) fn begin_merge(&mut self, cx: &mut Context, theirs: Vec<u8>, _lease: Lease) {
        let loaded = self.loaded.as_mut().expect("a document that would merge is in memory");
        cx.links.level().govern(&mut loaded.document);
        cx.disk.appended += 1;
        let is_server = !cx.is_on_laptop();
        let plan = MergePlan { doc: cx.doc, stamp: cx.clock.stamp(), through: cx.disk.appended, is_server };
        let supersedes = loaded.snapshots.job.replace(plan.stamp).is_some();
        (self.appended, loaded.snapshots.tail_bytes) = (plan.through, 0);
        cx.ask_disk(Request::Append(Appends::of(plan.doc.0, None::<&[u8]>, plan.through)));
        cx.start_job(Work::Merge { plan, document: Box::new(loaded.document.clone()), theirs, _lease });
        if supersedes {
            // The store may be waiting for it, and the merge may fail.
            self.want_snapshot(cx);
        }
    }

    /// False if the copy that it was begun for has been dropped.
    pub(super) fn is_merging(&self, plan: &MergePlan) -> bool {
        self.loaded().is_some_and(|loaded| loaded.snapshots.job == Some(plan.stamp))
    }

    pub(super) fn store_merged(&mut self, cx: &mut Context, plan: MergePlan, merged: &Merged, bytes: Vec<u8>) {
        let summary = self.note_of(cx, &merged.summary);
        if let Some(loaded) = self.loaded_mut() {
            (loaded.snapshots.stored_bytes, loaded.summary_is_stored) = (bytes.len(), false);
        }
        cx.ask_disk(Request::Snapshot { doc: plan.doc.0, through: plan.through, bytes, summary });
    }

    pub(super) fn end_merge(&mut self, cx: &mut Context) {
        if let Some(loaded) = self.loaded_mut() {
            loaded.snapshots.job = None;
        }
        cx.agenda.residency.snapshots_due = true;
    }

    /// Puts the durable copy in the document's place, with the changes that the document has gained meanwhile.
    pub(super) fn adopt_merged(&mut self, cx: &mut Context, merged: Merged) -> Option<()> {
        let Merged { mut document, copied_at, copied_operations, before, summary, gained } = merged;
        let (doc, loaded) = (cx.doc, self.loaded.as_mut()?);
        take_changes(&mut document, &loaded.document, copied_at.heads()).ok()?;
        let patches = if self.watchers > 0 { Some(document.patches_from(&loaded.document).ok()?) } else { None };
        document.keep(before);
        document.note_judged(&mut loaded.document.version().heads().to_vec());
        loaded.document = document;
        loaded.vigil.note_merge(copied_operations);
        self.summary.forget_growth_after(copied_operations);

        (self.altered, loaded.summary_is_stored, loaded.touched_ms) = (cx.clock.stamp(), false, cx.now.steady_ms);
        self.summary.note_authors_of(&summary);
        for &run in gained.last_by_run.keys() {
            loaded.activity.note(run, None, cx.me, &loaded.document, cx.now);
        }
        let version = loaded.document.version();
        if self.summary.read_attributes(&loaded.document) {
            self.place(cx);
            self.tell_watchers_to_check(cx);
        }
        // The first carries all the patches. The others let watchers hear of each run and revert.
        if let Some(mut patches) = patches {
            let changed =
                |id| Changed { doc, id, patches: std::mem::take::<Patches>(&mut patches), version: version.clone() };
            gained.last_by_run.into_values().map(changed).for_each(|it| cx.actions.push_back(Action::Changed(it)));
        }
        cx.counters.changes_received += gained.changes;
        cx.counters.transfers += 1;
        cx.agenda.changes.unsummed.insert(doc);
        self.ongoing().cursors.clear();
        self.take_from_server(cx, Self::note_growth);
        Some(())
    }
}
