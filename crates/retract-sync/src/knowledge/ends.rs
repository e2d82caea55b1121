//! On a laptop: which runs it holds to their end, for when it is offline.
//!
//! A server that lacks a run's last edit can write its close, so holding the close is not enough. A saved edit is on
//! two machines. So the laptop stores, for each document, a version since whose arrival it has had
//! [all saved work](super::saved). A run that is closed in that version lacks no edit saved before.

use std::collections::BTreeMap;

use retract_store::Request;
use retract_text::{RunId, Version};

use crate::{Action, DocId, Node, PeerId};

pub(super) const BLOB: &str = "ends";
const FORMAT: u8 = 1;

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
}

impl Ends {
    pub fn recover(stored: Option<&Vec<u8>>) -> Self {
        let checked = stored.and_then(|bytes| postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok());
        Self { checked: checked.unwrap_or_default(), ..Self::default() }
    }
}

impl Node {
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

    pub(super) fn review_ends(&mut self) {
        if !self.own_entry().is_laptop() {
            return;
        }
        let (Ends { mut checked, mut candidates }, mut is_news) = (std::mem::take(&mut self.knowledge.ends), false);
        checked.retain(|doc, _| self.docs.contains_key(doc));
        for (&doc, replica) in self.docs.iter().filter(|(_, it)| it.is_created() && it.state.is_whole()) {
            if let Some(candidate) = candidates.get_mut(&doc) {
                if candidate.durable_at.is_none() && self.has_heard_holders_since(doc, candidate.held_ms) {
                    candidate.durable_at = Some(replica.appended);
                }
                if candidate.durable_at.is_none_or(|ticket| ticket > self.disk.durable) {
                    continue;
                }
                checked.extend(candidates.remove(&doc).map(|candidate| (doc, candidate.version)));
                is_news = true;
            }
            if checked.get(&doc) != Some(&replica.summary.version) {
                let (version, held_ms) = (replica.summary.version.clone(), self.elapsed_ms());
                candidates.insert(doc, Candidate { version, held_ms, durable_at: None });
            }
        }
        candidates.retain(|doc, _| self.docs.get(doc).is_some_and(|replica| replica.state.is_whole()));
        if is_news {
            let bytes = postcard::to_extend(&checked, vec![FORMAT]).expect("a vector takes any length");
            self.actions.push_back(Action::Disk(Request::PutBlob { name: BLOB.to_owned(), bytes }));
        }
        self.knowledge.ends = Ends { checked, candidates };
    }
}
