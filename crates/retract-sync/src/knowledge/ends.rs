//! Which runs this peer holds to their end, for when it cannot ask.
//!
//! A server that lacks a run's last edit can write its close, so holding the close is not enough. A saved edit is on
//! two machines. So a peer stores, for each document, a version since whose arrival it has had
//! [all saved work](super::saved). A run that is closed in that version lacks no edit saved before.
//!
//! Nor does a run that no other peer has been told of.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use retract_store::Request;
use retract_text::{RunId, Version};

use super::IN_TOUCH_MS;
use crate::{Action, DocId, Node, PeerId};

pub(super) const BLOB: &str = "ends";
const FORMAT: u8 = 1;
/// How many documents a server looks at in one review.
const REVIEWED_AT_ONCE: usize = 256;
/// A server needs its versions only if it restarts while another is silent, and they can fill megabytes.
const STORE_EVERY_MS: u64 = 600_000;
const LEAST_STORE_GAP_MS: u64 = 5_000;
const MOST_UNSENT: usize = 100_000;

struct Candidate {
    version: Version,
    held_ms: u64,
    /// The holders have been heard since, and what they had is on this disk once the appends up to this ticket are.
    durable_at: Option<u64>,
}

#[derive(Default)]
pub(super) struct Ends {
    checked: BTreeMap<DocId, Version>,
    candidates: BTreeMap<DocId, Candidate>,
    /// The last document that the present pass has looked at.
    reviewed: Option<DocId>,
    /// Whether `checked` has changed since it was last stored, and when that was.
    is_news: bool,
    stored_ms: Option<u64>,
    /// How many neighbouring servers were silent at the last review, and whether one has gone silent since that news.
    silent: usize,
    is_urgent: bool,
    /// On a laptop: the nonces of what it has signed since it last had a link. They are not stored, since a disk that is put
    /// back would not know of the links since.
    unsent: BTreeSet<u64>,
}

impl Ends {
    pub fn recover(stored: Option<&Vec<u8>>) -> Self {
        let checked = stored.and_then(|bytes| postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok());
        Self { checked: checked.unwrap_or_default(), ..Self::default() }
    }
}

impl Node {
    pub(crate) fn note_signed(&mut self, nonce: u64) {
        if self.links.open.is_empty() && self.own_entry().is_laptop() && self.knowledge.ends.unsent.len() < MOST_UNSENT
        {
            self.knowledge.ends.unsent.insert(nonce);
        }
    }

    /// Call it when a link comes up.
    pub(crate) fn forget_unsent(&mut self) {
        self.knowledge.ends.unsent.clear();
    }

    /// No other peer can know the run, and so none can have taken an edit of it. For a document in memory.
    pub(crate) fn has_kept_to_itself(&self, doc: DocId, run: RunId) -> bool {
        let begun = self.docs[&doc].in_memory().document.signature(run);
        begun.is_some_and(|it| it.origin.parse() == Ok(self.me) && self.knowledge.ends.unsent.contains(&it.nonce))
    }

    /// For a document in memory.
    pub(crate) fn has_checked_close(&self, doc: DocId, run: RunId) -> bool {
        let (checked, document) = (self.knowledge.ends.checked.get(&doc), &self.docs[&doc].in_memory().document);
        checked.is_some_and(|version| document.has_closed_in(version, run) == Ok(true))
    }

    fn has_heard_holders_since(&self, doc: DocId, time_ms: u64) -> bool {
        let holders = self.possible_holders(doc);
        let is_heard = |peer: &PeerId| self.whole_as_of_ms(doc, *peer).is_some_and(|as_of| as_of >= time_ms);
        let (heard, unheard): (Vec<_>, Vec<_>) = holders.into_iter().partition(is_heard);
        !heard.is_empty() && !self.may_hide_saved_work_with(doc, &unheard, &self.laptops_holding(doc))
    }

    /// Each has had time to get what this server held then, so that none takes another edit of a run that was closed.
    fn has_matched_holders_since(&self, doc: DocId, time_ms: u64) -> bool {
        self.possible_holders(doc).into_iter().all(|peer| {
            self.links.open.get(&peer).is_some_and(|link| link.last_beat.is_undamaged && !link.last_beat.is_behind)
                && self.whole_as_of_ms(doc, peer).is_some_and(|as_of_ms| as_of_ms >= time_ms + 2 * IN_TOUCH_MS)
        })
    }

    pub(super) fn review_ends(&mut self) {
        let (mut ends, is_laptop) = (std::mem::take(&mut self.knowledge.ends), self.own_entry().is_laptop());
        if ends.reviewed.is_none() {
            ends.checked.retain(|doc, _| self.docs.contains_key(doc));
            ends.candidates.retain(|doc, _| self.docs.contains_key(doc));
        }
        let mut next = self.docs.range((ends.reviewed.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        for (&doc, _) in next.by_ref().take(if is_laptop { usize::MAX } else { REVIEWED_AT_ONCE }) {
            self.review_end(&mut ends, doc, is_laptop);
            ends.reviewed = Some(doc);
        }
        ends.reviewed = next.next().and(ends.reviewed);

        let is_silent =
            |peer: &PeerId| !self.links.is_server(*peer) && self.member(*peer).is_some_and(|it| !it.is_laptop());
        let silent = self.neighbours().into_iter().filter(is_silent).count();
        ends.is_urgent = ends.is_news && (ends.is_urgent || silent > ends.silent);
        ends.silent = silent;
        let wait_ms = if ends.is_urgent { LEAST_STORE_GAP_MS } else { STORE_EVERY_MS };
        if ends.is_news && (is_laptop || self.now.steady_ms - ends.stored_ms.unwrap_or(self.started_ms) >= wait_ms) {
            let bytes = postcard::to_extend(&ends.checked, vec![FORMAT]).expect("a vector takes any length");
            self.actions.push_back(Action::Disk(Request::PutBlob { name: BLOB.to_owned(), bytes }));
            (ends.is_news, ends.stored_ms) = (false, Some(self.now.steady_ms));
        }
        self.knowledge.ends = ends;
    }

    fn review_end(&self, ends: &mut Ends, doc: DocId, is_laptop: bool) {
        let replica = &self.docs[&doc];
        if !replica.is_created() || !replica.state.is_whole() {
            ends.candidates.remove(&doc);
            return;
        }
        if let Some(candidate) = ends.candidates.get_mut(&doc) {
            let has_heard = if is_laptop { Self::has_heard_holders_since } else { Self::has_matched_holders_since };
            if candidate.durable_at.is_none() && has_heard(self, doc, candidate.held_ms) {
                candidate.durable_at = Some(replica.appended);
            }
            if candidate.durable_at.is_none_or(|ticket| ticket > self.disk.durable) {
                return;
            }
            ends.checked.extend(ends.candidates.remove(&doc).map(|candidate| (doc, candidate.version)));
            ends.is_news = true;
        }
        if ends.checked.get(&doc) != Some(&replica.summary.version) {
            let (version, held_ms) = (replica.summary.version.clone(), self.elapsed_ms());
            ends.candidates.insert(doc, Candidate { version, held_ms, durable_at: None });
        }
    }
}
