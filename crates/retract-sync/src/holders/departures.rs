//! The tenures that this disk has ended.
//!
//! A copy from before a holder left still seats it, and can reach it after it has dropped its own. The change that says
//! `gone` can also be lost in a power cut after others have it. So a holder stores its departure here before it writes
//! that change, and keeps the record: 17 bytes for each document that has ever moved off the disk.

use std::collections::BTreeMap;

use retract_store::Request;

use crate::{Action, DocId, Node};

pub(crate) const BLOB: &str = "departures";
const FORMAT: u8 = 1;
/// Each store writes them all, so the pace slows as they grow: to about 2 MB a second.
const DEPARTURES_PER_MS: usize = 100;

#[derive(Default)]
pub(crate) struct Departures {
    /// The number of each document's last tenure.
    ended: BTreeMap<DocId, u32>,
    /// Those that this process has ended and has yet to write `gone` for, each with the store that has its record.
    underway: BTreeMap<DocId, u64>,
    begun_stores: u64,
    done_stores: u64,
    has_news: bool,
    next_store_ms: u64,
}

impl Departures {
    pub fn recover(stored: Option<&Vec<u8>>) -> Self {
        let ended = stored.and_then(|bytes| postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok());
        Self { ended: ended.unwrap_or_default(), ..Self::default() }
    }

    pub fn last(&self, doc: DocId) -> Option<u32> {
        self.ended.get(&doc).copied()
    }

    pub(super) fn begin(&mut self, doc: DocId, number: u32) {
        self.ended.entry(doc).and_modify(|last| *last = number.max(*last)).or_insert(number);
        self.underway.insert(doc, self.begun_stores + 1);
        self.has_news = true;
    }

    pub(super) fn is_underway(&self, doc: DocId) -> bool {
        self.underway.contains_key(&doc)
    }

    pub(super) fn is_stored(&self, doc: DocId) -> bool {
        self.underway.get(&doc).is_none_or(|store| *store <= self.done_stores)
    }

    pub(super) fn finish(&mut self, doc: DocId) {
        self.underway.remove(&doc);
    }

    pub fn is_busy(&self) -> bool {
        self.has_news && self.begun_stores == self.done_stores
    }
}

impl Node {
    pub(super) fn store_departures(&mut self) {
        let (departures, now_ms) = (&mut self.knowledge.departures, self.now.steady_ms);
        if departures.is_busy() && now_ms >= departures.next_store_ms {
            (departures.has_news, departures.begun_stores) = (false, departures.begun_stores + 1);
            departures.next_store_ms = now_ms + (departures.ended.len() / DEPARTURES_PER_MS) as u64;
            let bytes = postcard::to_extend(&departures.ended, vec![FORMAT]).expect("a vector takes any length");
            self.actions.push_back(Action::Disk(Request::PutBlob { name: BLOB.to_owned(), bytes }));
        }
    }

    pub(crate) fn on_departures_stored(&mut self) {
        let departures = &mut self.knowledge.departures;
        departures.done_stores += 1;
        let stored = departures.underway.iter().filter(|(_, store)| **store == departures.done_stores);
        stored.for_each(|(doc, _)| self.agenda.seating.enqueue(*doc, true));
    }

    /// For a copy that is about to be dropped, perhaps without having been able to leave.
    pub(crate) fn end_tenure(&mut self, doc: DocId) {
        if let Some(own) = self.with(doc, |replica, cx| replica.own_tenure(cx)).flatten() {
            self.knowledge.departures.begin(doc, own.number);
        }
        self.knowledge.departures.finish(doc);
    }
}
