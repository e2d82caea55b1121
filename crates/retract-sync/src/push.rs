//! Sends new changes to the other replicas. Those written to one document in a row travel as one push, which gets
//! one answer, so a busy document costs less for each edit than a quiet one.

use std::ops::Range;

use retract_text::Change;
use serde_bytes::Bytes;

use crate::wire::{self, DocMessage, Stamp, Urgency};
use crate::{DocId, Node};

/// A longer row would only keep its first change from being confirmed.
const FULL_ROW_BYTES: usize = 16 << 10;
/// Room for the changes of a busy turn.
const KEPT_BYTES: usize = 256 << 10;

/// The pushes that leave before the node's next frame does.
#[derive(Default)]
pub(crate) struct Rows {
    rows: Vec<Row>,
    changes: Vec<u8>,
    /// The logical time after the last change.
    last: Stamp,
}

struct Row {
    doc: DocId,
    stamp: Stamp,
    changes: Range<usize>,
}

impl Rows {
    /// The row that a change may join, if `before` is the logical time just before it was logged.
    ///
    /// That time must have stood still. Otherwise a `Confirm` may have left meanwhile, and its answer, which covers the
    /// row, says nothing of this change.
    pub fn open(&self, doc: DocId, before: Stamp) -> Option<Stamp> {
        let row = self.rows.last()?;
        (row.doc == doc && self.last == before && row.changes.len() < FULL_ROW_BYTES).then_some(row.stamp)
    }

    /// Adds a change to the last row, or to a new one if `stamp` is new.
    pub fn add(&mut self, doc: DocId, stamp: Stamp, change: &Change, now: Stamp) {
        let start = self.rows.pop_if(|row| row.stamp == stamp).map_or(self.changes.len(), |row| row.changes.start);
        wire::put_change(&mut self.changes, change.bytes());
        self.rows.push(Row { doc, stamp, changes: start..self.changes.len() });
        self.last = now;
    }
}

impl Node {
    pub(crate) fn send_rows(&mut self) {
        if self.agenda.rows.rows.is_empty() {
            return;
        }
        let mut all = std::mem::take(&mut self.agenda.rows);
        for Row { doc, stamp, changes } in all.rows.drain(..) {
            self.send_row(doc, stamp, Bytes::new(&all.changes[changes]));
        }
        all.changes.clear();
        all.changes.shrink_to(KEPT_BYTES);
        self.agenda.rows = all;
    }

    fn send_row(&mut self, doc: DocId, stamp: Stamp, changes: &Bytes) {
        let Some(replica) = self.docs.get(&doc) else { return };
        let confirmers = self.confirmers(replica);
        // If the document is not in any digest, nothing else keeps these links up.
        let needs_links = !replica.is_in_digests();
        for peer in replica.others.clone() {
            if self.is_owner_being_removed(doc, peer) {
                continue;
            }
            let spare = confirmers.as_ref().is_some_and(|two| !two.contains(&peer));
            let urgency = if spare { Urgency::Spare } else { Urgency::Needed };
            let push = DocMessage::Push { stamp, urgency, changes };
            self.context(doc).tell_sealed(peer, push, || wire::heads_in(changes));
            if needs_links {
                self.want(peer);
            }
        }
    }
}
