//! What the replicas share: limits, queues and timers, and an index of which replica is doing what. With it, nothing
//! that is done often has to walk all documents.

use std::collections::BTreeSet;

use crate::agreement::Agreements;
use crate::catalog::Changes;
use crate::catch_up::Turns;
use crate::census::Census;
use crate::handoff::Handoffs;
use crate::holders::Seating;
use crate::lags::Lags;
use crate::push::Rows;
use crate::replica::Doing;
use crate::residency::Residency;
use crate::saving::Saving;
use crate::{DocId, Node, PeerId, Ticket, Tuning};

#[derive(Default)]
pub(crate) struct Agenda {
    pub index: Index,
    pub census: Census,
    /// For changes that wait for parents, and messages that wait for a load.
    pub queued: Budget,
    pub changes: Changes,
    pub rows: Rows,
    pub saving: Saving,
    pub lags: Lags,
    pub residency: Residency,
    pub handoffs: Handoffs,
    pub seating: Seating,
    pub agreements: Agreements,
    /// Partial copies, and documents with automatic runs that this peer has to end but does not time yet.
    pub mending: Turns,
    pub resuming: Turns,
    /// Requests to look at, and peers to link to, before the next action is handed out.
    pub woken: BTreeSet<Ticket>,
    pub wanted: BTreeSet<PeerId>,
    /// How often watchers have been told to check their access.
    pub access_changes: u64,
}

impl Agenda {
    pub fn new(tuning: &Tuning) -> Self {
        Self { queued: Budget { used: 0, limit: tuning.orphan_bytes }, ..Self::default() }
    }
}

/// Bytes that many documents draw on.
#[derive(Default)]
pub(crate) struct Budget {
    used: usize,
    limit: usize,
}

/// One holder's part of a [`Budget`].
#[derive(Default)]
pub(crate) struct Share(usize);

impl Share {
    pub fn bytes(&self) -> usize {
        self.0
    }
}

impl Budget {
    /// Says whether there was room.
    #[must_use]
    pub fn take(&mut self, share: &mut Share, bytes: usize) -> bool {
        let fits = self.used + bytes <= self.limit;
        if fits {
            (self.used, share.0) = (self.used + bytes, share.0 + bytes);
        }
        fits
    }

    pub fn give_back(&mut self, share: &mut Share, bytes: usize) {
        (self.used, share.0) = (self.used - bytes, share.0 - bytes);
    }

    pub fn close(&mut self, share: Share) {
        self.used -= share.0;
    }
}

/// Follows from each replica's [`Doing`], and is brought up to date after each of its steps.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Index {
    pub loaded: BTreeSet<DocId>,
    pub saving: BTreeSet<DocId>,
    /// With a pull or a transfer, in either direction.
    pub exchanging: BTreeSet<DocId>,
    pub loading: usize,
    pub pulls: usize,
    pub receiving: usize,
    pub exports: usize,
}

impl Index {
    pub fn update(&mut self, doc: DocId, was: Doing, is: Doing) {
        if was == is {
            return;
        }
        let list = |docs: &mut BTreeSet<DocId>, test: fn(Doing) -> bool| match (test(was), test(is)) {
            (false, true) => _ = docs.insert(doc),
            (true, false) => _ = docs.remove(&doc),
            _ => {}
        };
        list(&mut self.loaded, |doing| doing.loaded);
        list(&mut self.saving, |doing| doing.saving);
        list(&mut self.exchanging, |doing| doing.receiving || doing.pulls + doing.cursors + doing.exports > 0);
        let add_up = |total: &mut usize, count: fn(Doing) -> usize| *total = *total + count(is) - count(was);
        add_up(&mut self.loading, |doing| doing.loading.into());
        add_up(&mut self.pulls, |doing| doing.pulls);
        add_up(&mut self.receiving, |doing| doing.receiving.into());
        add_up(&mut self.exports, |doing| doing.exports);
    }
}

impl Node {
    /// Panics if a replica contradicts itself or the agenda. It looks at every document, so it is for tests.
    pub fn assert_invariants(&self) {
        let (mut index, mut queued_bytes, mut save_waits) = (Index::default(), 0, 0);
        for (doc, replica) in &self.docs {
            replica.assert_invariants(*doc, self.me, &self.disk);
            index.update(*doc, Doing::default(), replica.doing());
            queued_bytes += replica.queued_bytes();
            save_waits += replica.save_waits();
        }
        self.agenda.census.assert_invariants(self.docs.iter());
        self.agenda.lags.assert_invariants();
        assert_eq!(index, self.agenda.index);
        assert_eq!(queued_bytes, self.agenda.queued.used);
        assert_eq!(save_waits, self.agenda.saving.waits.len());
        assert!(self.agenda.changes.unsummed.is_subset(&index.loaded), "a summary trails a text that is not in memory");
    }
}
