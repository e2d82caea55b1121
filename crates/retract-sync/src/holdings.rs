//! This peer's copies, as the queue, a search and a list by activity go through them.

use std::collections::BTreeSet;

use retract_text::Document;

use crate::catalog::{CopyRole, fingerprint};
use crate::ids::mix;
use crate::replica::{Loaded, Replica};
use crate::survey::Standing;
use crate::{DocId, Error, Node, PeerId, Survey, Time, Waiting, contain};

/// Catching the waiting runs of a document up costs about as much as passing over so many.
const FOLLOWING_COST: usize = 50;
/// Loads for an index leave the queue short for others.
const MOST_QUEUED: usize = 64;

/// A part of a walk over all copies, which is short enough for the event loop.
#[derive(Default)]
pub struct Slice {
    /// Those in which some runs wait.
    pub docs: Vec<DocId>,
    /// Some have to be loaded first, which has begun.
    pub has_unknown: bool,
    /// Where the walk goes on.
    pub last: Option<DocId>,
}

impl Replica {
    fn knows_what_waits(&self) -> bool {
        !self.summary_is_old && self.summary.waiting.as_ref().is_some_and(|it| it.version == self.summary.version)
    }

    /// For a summary that is fresh. Says whether there was anything to do.
    pub(crate) fn follow_waiting(&mut self) -> bool {
        let is_due = !self.knows_what_waits() && !self.summary_is_old;
        let Some(loaded) = self.loaded.as_deref_mut().filter(|_| is_due) else { return false };
        self.summary.waiting.get_or_insert_default().follow(&loaded.document);
        true
    }
}

impl Node {
    /// The servers that a question about all documents goes to.
    pub fn servers(&self) -> Vec<PeerId> {
        self.ring.servers().map(|(peer, _)| peer).collect()
    }

    /// Whether all that was saved is on servers which answered both a survey and some other question.
    pub fn is_covered_without(&self, survey: &Survey, failed: &BTreeSet<PeerId>) -> bool {
        let all = BTreeSet::from_iter(survey.silent.iter().chain(failed).copied());
        let is_sure = survey.doubts.is_empty() && self.have_copies_elsewhere(&all);
        !survey.may_hide && (all.len() == survey.silent.len() || is_sure)
    }

    /// Whether some copy lacks changes that damage has taken.
    pub fn has_any_loss(&self) -> bool {
        !self.documents_with_lost_changes().is_empty()
    }

    pub fn waiting_after(&mut self, now: Time, after: Option<DocId>) -> Slice {
        self.enter(now);
        self.refresh_summaries();
        let (mut slice, mut budget) = (Slice::default(), self.tuning.walk_documents);
        let to_examine = &mut self.agenda.residency.to_examine;
        let has_room = to_examine.len() < budget;
        let mut last = after;
        while let Some((doc, replica)) = self.docs.first_after(last) {
            last = Some(doc);
            budget = budget.saturating_sub(if replica.follow_waiting() { FOLLOWING_COST } else { 1 });
            if replica.is_created() && !replica.needs_upgrade() {
                if replica.knows_what_waits() {
                    slice.docs.extend(replica.summary.waiting.as_ref().filter(|it| !it.runs.is_empty()).map(|_| doc));
                } else if replica.state.is_whole() {
                    slice.has_unknown = true;
                    to_examine.extend((has_room && !replica.is_loading()).then_some(doc));
                }
            }
            if budget == 0 {
                slice.last = Some(doc);
                break;
            }
        }
        self.examine_some();
        slice
    }

    /// What waits in a copy now. `None` if that would take a load.
    pub fn waiting(&mut self, now: Time, doc: DocId) -> Option<&Waiting> {
        self.enter(now);
        self.with(doc, Replica::refresh_summary);
        let replica = self.docs.get_mut(&doc)?;
        replica.follow_waiting();
        replica.summary.waiting.as_deref().filter(|_| replica.knows_what_waits())
    }

    /// The copies that have gained a change after this time of the cluster's.
    pub fn active_after(&mut self, now: Time, since_ms: u64) -> Vec<DocId> {
        self.enter(now);
        self.refresh_summaries();
        let maybe = self.agenda.census.grown_after(since_ms).chain(self.agenda.index.loaded.iter().copied());
        BTreeSet::from_iter(maybe.filter(|&doc| self.active_ms(doc) > Some(since_ms))).into_iter().collect()
    }

    /// When a copy last gained a change of any kind.
    pub fn active_ms(&self, doc: DocId) -> Option<u64> {
        let summary = self.summary(doc)?;
        Some(summary.growth().map_or(summary.changed_ms, |growth| growth.latest_ms().min(self.cluster_ms(self.now))))
    }

    /// The copies that may have changed, come or gone since the last call. The first has to ask for `all`.
    pub fn take_altered(&mut self, all: bool) -> BTreeSet<DocId> {
        let altered = self.agenda.changes.altered.replace(BTreeSet::new());
        altered.filter(|_| !all).unwrap_or_else(|| self.docs.keys().copied().collect())
    }

    /// Those that the next call would give, as of this moment.
    pub fn altered(&mut self, now: Time) -> Vec<DocId> {
        self.enter(now);
        self.refresh_summaries();
        self.agenda.changes.altered.iter().flatten().copied().collect()
    }

    /// Differs between the versions of a copy, as far as its summary has followed. `None` if it has no text to read.
    pub fn version_mark(&self, doc: DocId) -> Option<u64> {
        let summary = self.summary(doc).filter(|it| !it.is_record() && !self.needs_upgrade(doc))?;
        Some(fingerprint(doc, &summary.version))
    }

    /// Looks at a copy for no client, so that it stays in memory no longer. If it is not there, it is loaded when there is
    /// room. Also gives its [mark](Self::version_mark).
    pub fn glimpse<T>(
        &mut self,
        now: Time,
        doc: DocId,
        look: impl FnOnce(&mut Document) -> T,
    ) -> Option<(u64, Result<T, Error>)> {
        self.enter(now);
        let replica = self.docs.get_mut(&doc)?;
        if let Some(Loaded { document, .. }) = replica.loaded_mut() {
            return Some((fingerprint(doc, &document.version()), contain(|| look(document))));
        }
        let to_examine = &mut self.agenda.residency.to_examine;
        if !replica.is_loading() && to_examine.len() < MOST_QUEUED && !to_examine.contains(&doc) {
            to_examine.push_back(doc);
            self.examine_some();
        }
        None
    }

    pub fn standing_of(&self, doc: DocId) -> Standing {
        match self.docs.get(&doc).filter(|it| it.role != CopyRole::Guest) {
            Some(replica) if replica.state.is_caught_up() && !self.is_known_to_lag(doc) => Standing::Current,
            Some(replica) if replica.state.is_whole() => Standing::Behind,
            _ => Standing::Stray,
        }
    }

    /// The same on each home of a document, and for all documents with those homes. `None` on any other peer.
    pub fn homes_mark(&self, doc: DocId) -> Option<u64> {
        let replica = self.docs.get(&doc).filter(|it| it.role == CopyRole::Home)?;
        Some(replica.homes().iter().chain([&self.me]).fold(0, |mark, peer| mark ^ mix(peer.0)))
    }
}
