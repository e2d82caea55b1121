//! Versions that other peers hold and this one may lack, and whose turn it is to be fetched. A lag is kept apart from
//! the replicas, since a peer that is filling has no replica yet for most of them.
//!
//! Each peer has a line for each [`Rank`], and each line its own room. So a lag never waits behind one of a lower rank,
//! or behind one of a peer that is slow to answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use retract_text::Version;

use crate::ids::all_peers_of;
use crate::replica::Context;
use crate::residency::Errand;
use crate::wire::Stamp;
use crate::{DocId, MAX_REPLICAS, Node, PeerId};

/// A change that is missing is usually on its way, so a pull waits this long first.
const LAG_GRACE_MS: u64 = 40;
/// Over a long link, up to this many times as many documents catch up at once. Those in use get as many more.
const FAR_PULLS_FACTOR: usize = 10;
/// Each peer may always have this part of `Tuning::background_pulls`, whatever the others have taken.
const OWN_SHARE: usize = 4;
/// Lags past this many are found again by a later comparison.
const MAX_LAGS: usize = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// Clients are using the document.
    InUse,
    /// A save waits for it.
    Awaited,
    Repair,
}

/// Where a lag stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// The version may be on its way, by itself or by a pull that has begun. It is looked at again at this time.
    Resting(u64),
    /// It waits for room, behind those with lower numbers.
    InLine(Rank, PeerId, u64),
}

struct Lag {
    version: Version,
    /// What the peer said since. The first claim is kept so that a busy document's lag can be seen to end.
    newer: Option<Version>,
    /// When it last said either.
    noted: Stamp,
    rank: Rank,
    place: Place,
}

type Key = (DocId, PeerId);

const FIRST_KEY: Key = (DocId([0; 16]), PeerId(0));

#[derive(Default)]
pub(crate) struct Lags {
    known: BTreeMap<Key, Lag>,
    /// Each lag once, by its place.
    places: BTreeSet<(Place, Key)>,
    numbers_given: u64,
    /// A pull may be able to start.
    pub due: bool,
}

impl Lags {
    pub fn is_busy(&self) -> bool {
        !self.known.is_empty()
    }

    pub fn contains(&self, doc: DocId, peer: PeerId) -> bool {
        self.known.contains_key(&(doc, peer))
    }

    pub fn has_any_of(&self, doc: DocId) -> bool {
        self.known.range(all_peers_of(doc)).next().is_some()
    }

    /// A new link starts with a comparison, which finds every lag again.
    pub fn forget(&mut self, peer: PeerId) {
        self.known.retain(|(_, other), _| *other != peer);
        self.places.retain(|(_, (_, other))| *other != peer);
    }

    /// A pull has ended. Its answer settles all that the peer claimed before it was asked, even if it has lost some since.
    pub fn note_answer(&mut self, doc: DocId, peer: PeerId, asked: Stamp) {
        if self.known.get(&(doc, peer)).is_some_and(|lag| lag.noted < asked) {
            self.remove((doc, peer));
        }
        self.due = true;
    }

    /// A client has used the document.
    pub fn note_use(&mut self, doc: DocId) {
        let outranked = self.known.range(all_peers_of(doc)).filter(|(_, lag)| lag.rank != Rank::InUse);
        for key in outranked.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.promote(key, Rank::InUse);
        }
    }

    /// Puts the lag in the line of this rank, unless its own is higher.
    fn promote(&mut self, key: Key, rank: Rank) {
        let Some(lag) = self.known.get_mut(&key) else { return };
        lag.rank = lag.rank.min(rank);
        if !matches!(lag.place, Place::InLine(line, ..) if line == lag.rank) {
            self.line_up(key);
        }
    }

    fn line_up(&mut self, key: Key) {
        (self.numbers_given, self.due) = (self.numbers_given + 1, true);
        self.move_to(key, Place::InLine(self.known[&key].rank, key.1, self.numbers_given));
    }

    fn move_to(&mut self, key: Key, place: Place) {
        let lag = self.known.get_mut(&key).expect("only a known lag has a place");
        self.places.remove(&(std::mem::replace(&mut lag.place, place), key));
        self.places.insert((place, key));
    }

    fn remove(&mut self, key: Key) {
        self.known.remove(&key).inspect(|lag| _ = self.places.remove(&(lag.place, key)));
    }

    fn first_rested(&self, now_ms: u64) -> Option<Key> {
        self.places.first().filter(|(place, _)| *place <= Place::Resting(now_ms)).map(|(_, key)| *key)
    }

    /// The first lag that stands in a line after this place.
    fn first_in_line_after(&self, place: Place) -> Option<(Rank, u64, Key)> {
        match self.places.range((Excluded((place, FIRST_KEY)), Unbounded)).next()? {
            (Place::InLine(rank, _, number), key) => Some((*rank, *number, *key)),
            (Place::Resting(_), _) => None,
        }
    }

    pub fn assert_invariants(&self) {
        assert_eq!(self.known.len(), self.places.len(), "a lag has no place, or two");
    }
}

impl Context<'_> {
    /// Has this peer fetch the version from `peer`, unless it arrives by itself. `awaited` says that a save waits.
    pub fn note_lag(&mut self, peer: PeerId, version: Version, awaited: bool) {
        let (key, now_ms, noted) = ((self.doc, peer), self.now.steady_ms, self.clock.stamp());
        let lags = &mut self.agenda.lags;
        if self.disk.failure.is_some() || !self.links.open.contains_key(&peer) {
            return;
        }
        if let Some(lag) = lags.known.get_mut(&key) {
            (lag.newer, lag.noted) = (Some(version), noted);
        } else if lags.known.len() < MAX_LAGS {
            let place = Place::Resting(now_ms + LAG_GRACE_MS);
            lags.known.insert(key, Lag { version, newer: None, noted, rank: Rank::Repair, place });
            lags.places.insert((place, key));
        }
        if awaited {
            lags.promote(key, Rank::Awaited);
        }
    }
}

impl Node {
    pub(crate) fn start_background_pulls(&mut self) {
        while let Some(key) = self.agenda.lags.first_rested(self.now.steady_ms) {
            if self.needs_pull(key) {
                let in_use = self.loaded(key.0).is_some_and(|loaded| loaded.used_ms.is_some());
                self.agenda.lags.promote(key, if in_use { Rank::InUse } else { Rank::Repair });
            }
        }
        let mut passed = Place::Resting(u64::MAX);
        while let Some((rank, number, (doc, peer))) = self.agenda.lags.first_in_line_after(passed) {
            if !self.has_room_to_pull(rank, peer) {
                passed = Place::InLine(rank, peer, u64::MAX);
            } else if self.awaits_room(doc) {
                // The pushes that wait with it would turn a repair's room into a client's.
                self.agenda.lags.move_to((doc, peer), Place::Resting(self.now.steady_ms + LAG_GRACE_MS));
            } else if self.needs_pull((doc, peer)) {
                if !self.admit(Errand::Fetching, doc, peer) {
                    let number = if self.is_outsize(doc) { number + 1 } else { u64::MAX };
                    passed = Place::InLine(rank, peer, number);
                    continue;
                }
                self.pull(doc, peer, 0);
                self.agenda.lags.move_to((doc, peer), Place::Resting(self.now.steady_ms + LAG_GRACE_MS));
            }
        }
        self.agenda.lags.due = false;
    }

    /// Says whether only a new pull would end the lag. If not, the lag is removed or put to rest.
    fn needs_pull(&mut self, key: Key) -> bool {
        let ((doc, peer), now_ms) = (key, self.now.steady_ms);
        let replica = self.docs.get(&doc);
        let is_futile = self.needs_upgrade(doc) || (replica.is_none() && !self.may_belong_here(doc));
        let holds = |version: &Version| replica.is_some_and(|replica| replica.holds(version));
        let lag = self.agenda.lags.known.get_mut(&key).expect("only a known lag has a place");
        if is_futile || (holds(&lag.version) && lag.newer.as_ref().is_none_or(holds)) {
            self.agenda.lags.remove(key);
            return false;
        }
        if let Some(newer) = lag.newer.take_if(|_| holds(&lag.version)) {
            lag.version = newer;
        } else if !replica.is_some_and(|replica| replica.is_fetching_from(peer) || replica.is_advancing(now_ms)) {
            return true;
        }
        self.agenda.lags.move_to(key, Place::Resting(now_ms + LAG_GRACE_MS));
        false
    }

    fn has_room_to_pull(&self, rank: Rank, peer: PeerId) -> bool {
        let (index, usual) = (&self.agenda.index, self.tuning.background_pulls);
        let ahead = match rank {
            Rank::InUse => FAR_PULLS_FACTOR,
            Rank::Awaited => 1,
            Rank::Repair => 0,
        };
        let limit = usual * (self.links.stretch(peer).min(FAR_PULLS_FACTOR) + ahead);
        let share = (usual * (1 + ahead)).div_ceil(OWN_SHARE);
        let from_peer = index.exchanging.iter().filter(|doc| self.docs[doc].is_fetching_from(peer));
        index.pulls < limit || from_peer.take(share).count() < share
    }

    /// While many members change at once, a peer can be a document's home for a moment. If it turns out to be one
    /// after all, the next change of the roster leads to another comparison.
    pub(crate) fn may_belong_here(&self, doc: DocId) -> bool {
        self.own_entry().is_laptop()
            || self.knowledge.summons.contains(&doc)
            || self.ring.homes(doc, MAX_REPLICAS).contains(&self.me)
    }
}
