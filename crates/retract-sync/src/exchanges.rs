//! Routes the messages of pulls and transfers to their replicas, and answers those for which there is none.

use retract_text::{Change, Head, Version};

use crate::contacts::Reach;
use crate::provenance::Verdict;
use crate::replica::{Answer, Context, Progress, Replica, Reply};
use crate::wire::{DocMessage, Quality, Slice, Stamp};
use crate::{DocId, Node, PeerId};

/// In each direction. Each takes a snapshot's memory, and a second copy of the document for a while.
const TRANSFERS_AT_ONCE: usize = 4;

pub(crate) enum Consulted {
    Answered(Answer),
    Waiting,
    Unreachable,
}

impl Node {
    /// Whether this peer is known to hold the version, without loading anything.
    pub(crate) fn holds(&self, doc: DocId, version: &Version) -> bool {
        self.docs.get(&doc).is_some_and(|replica| replica.holds(version))
    }

    /// Where things stand with getting all that `peer` held at some time after `after`. Asks if need be.
    pub(crate) fn consult(&mut self, doc: DocId, peer: PeerId, after: Stamp) -> Consulted {
        let answer = self.loaded(doc).and_then(|loaded| loaded.answers.get(&peer));
        if let Some(answer) = answer.filter(|answer| answer.stamp > after) {
            return if self.is_hollow(doc, peer, answer) {
                Consulted::Unreachable
            } else {
                Consulted::Answered(*answer)
            };
        }
        self.want(peer);
        match self.reach(peer) {
            Reach::InTouch => {
                self.pull(doc, peer, after);
                // A peer that cannot use its disk may never get to load the document.
                let is_stuck = !self.is_healthy(peer)
                    && self.with(doc, |replica, cx| replica.has_waited_in_vain(cx, peer)) == Some(true);
                if is_stuck { Consulted::Unreachable } else { Consulted::Waiting }
            }
            Reach::Dialling => Consulted::Waiting,
            Reach::Unreachable => Consulted::Unreachable,
        }
    }

    pub(crate) fn pull(&mut self, doc: DocId, peer: PeerId, wanted_after: Stamp) {
        self.ensure_replica(doc);
        self.with(doc, |replica, cx| replica.pull(cx, peer, wanted_after));
    }

    pub(crate) fn review_exchanges(&mut self) {
        self.with_each(|index| &index.exchanging, Replica::review_exchanges);
        self.agenda.lags.due = true;
    }

    /// The link is gone.
    pub(crate) fn end_exchanges_with(&mut self, peer: PeerId) {
        self.with_each(|index| &index.exchanging, |replica, _| replica.forget_peer(peer));
        self.agenda.lags.forget(peer);
        self.keeping.forget_peer(peer);
    }

    /// A slow peer can hold its transfers for minutes, so as many again are kept for peers that have none.
    fn has_room_for_transfer(&self, running: usize, is_peers: impl Fn(&Replica) -> bool) -> bool {
        let has_none = || !self.agenda.index.exchanging.iter().any(|doc| is_peers(&self.docs[doc]));
        running < TRANSFERS_AT_ONCE || (running < 2 * TRANSFERS_AT_ONCE && has_none())
    }

    // ---- The asker's side ----

    /// If there is no room now, the pull is repeated.
    pub(crate) fn on_bulky(&mut self, from: PeerId, doc: DocId, version: Version) {
        if self.with(doc, |replica, cx| replica.lacks_bulk(cx, from, version)) == Some(true)
            && self.has_room_for_transfer(self.agenda.index.receiving, |replica| replica.is_receiving_from(from))
        {
            self.with(doc, |replica, cx| replica.on_bulky(cx, from));
        }
    }

    pub(crate) fn on_slice(&mut self, from: PeerId, doc: DocId, slice: Slice) {
        let Slice { stamp, changes, end, quality, homes, evidence } = slice;
        if self.with(doc, |replica, cx| replica.admit_slice(cx, from, stamp)) != Some(true) {
            return;
        }
        self.knowledge.end_refusal(doc, from);
        // Bulk can overtake the heartbeat that says so.
        self.links.open.entry(from).and_modify(|link| link.last_beat.is_undamaged &= quality != Quality::Partial);
        let is_last = end.is_some();
        let progress = match end {
            Some(end) => Progress::Ended(end, quality),
            None if changes.is_empty() => Progress::Offered,
            None => Progress::Partway { room: self.slices_in_flight(from).max(1) < self.links.stretch(from) },
        };
        let changes = changes.iter().filter_map(|bytes| Change::decode(bytes).ok());
        if self.links.is_server(from) {
            let take = |replica: &mut Replica, cx: &mut Context| replica.take_slice(cx, from, changes, &progress);
            self.with(doc, |replica, cx| replica.take_from_server(cx, take));
        } else if self.vet_slice(from, doc, (stamp, is_last), changes, evidence.map(|it| *it)) == Verdict::Refused {
            let end = if let Progress::Ended(end, _) = progress { Some(end) } else { None };
            self.links.open.entry(from).and_modify(|link| _ = link.refused.insert(doc, end));
            // Requests that wait for the laptop's word must not wait for what will never be taken.
            self.with(doc, |replica, cx| replica.end_pull(cx, from, stamp, Quality::Partial.into()));
            return;
        }
        if matches!(&progress, Progress::Ended(end, _) if self.holds(doc, end)) {
            self.links.open.entry(from).and_modify(|link| _ = link.refused.remove(&doc));
        }
        // As for `Absent`: the sender may know of homes that have more.
        if matches!(progress, Progress::Ended(..)) && self.links.is_server(from) && homes != self.ring.homes_digest(doc)
        {
            return;
        }
        self.with(doc, |replica, cx| replica.after_slice(cx, from, stamp, progress));
    }

    fn slices_in_flight(&self, peer: PeerId) -> usize {
        self.agenda.index.exchanging.iter().map(|doc| self.docs[doc].slices_in_flight(peer)).sum()
    }

    pub(crate) fn on_absent(&mut self, from: PeerId, doc: DocId, stamp: Stamp, homes: u64, reply: Reply) {
        // With different rosters, this peer may be asking in the wrong place. It asks again until they agree.
        let agreed = homes == self.ring.homes_digest(doc);
        self.with(doc, |replica, cx| {
            if agreed && replica.awaits(cx, from, stamp) {
                replica.end_pull(cx, from, stamp, reply);
            }
        });
    }

    pub(crate) fn on_snapshot_stored(&mut self, doc: DocId, through: u64) {
        let Some(Some((from, inbox))) = self.with(doc, |it, cx| it.on_snapshot_stored(cx, through)) else { return };
        if let Some(inbox) = inbox {
            self.after_load(doc, inbox);
        }
        self.consult(doc, from, 0);
    }

    // ---- The answerer's side ----

    pub(crate) fn say_absent(&mut self, to: PeerId, doc: DocId, stamp: Stamp) {
        self.links.tell(
            to,
            doc,
            DocMessage::Absent {
                stamp,
                homes: self.ring.homes_digest(doc),
                twin: self.twin_of(doc),
                has_left: self.knowledge.departures.last(doc).is_some(),
            },
        );
    }

    pub(crate) fn on_pull(&mut self, from: PeerId, doc: DocId, stamp: Stamp, known: &[Head], takes_snapshot: bool) {
        if self.with(doc, |replica, cx| replica.on_pull(cx, from, stamp, known, takes_snapshot)) != Some(true) {
            self.say_absent(from, doc, stamp);
        }
    }

    pub(crate) fn on_ask_part(&mut self, from: PeerId, doc: DocId, stamp: Stamp, offset: u64) {
        if offset == 0 && self.agenda.index.exports >= TRANSFERS_AT_ONCE {
            self.with_each(
                |index| &index.exchanging,
                |replica, cx| replica.drop_idle_exports(cx, (cx.doc == doc).then_some(from)),
            );
        }
        let room = offset == 0 && self.has_room_for_transfer(self.agenda.index.exports, |it| it.is_exporting_to(from));
        if self.with(doc, |replica, cx| replica.on_ask_part(cx, from, stamp, offset, room)).is_none() {
            self.context(doc).deny_snapshot(from, stamp, offset);
        }
    }
}
