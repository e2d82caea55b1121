//! Hearing of removals after a sleep, a partition or a failure of the disk, as after a start.
//!
//! A copy that has caught up stays so, since a peer that is cut off must go on serving. But once the others are in reach
//! again, it may lack a removal that they have saved. So its first caller waits until it has what they hold. What is saved
//! is on two machines, so nobody waits while only one is unheard, and one machine's return holds up no other's clients.

use super::IN_TOUCH_MS;
use crate::contacts::Reach;
use crate::wire::Stamp;
use crate::{DocId, Node, PeerId};

/// How long its links may take to come back.
const RETURNING_MS: u64 = 30_000;
/// A longer round trip is a queue, in which a removal may be waiting.
const LONGEST_ROUND_TRIP_MS: u64 = 3_000;

/// The last time that this server came back within reach of the others.
#[derive(Clone, Copy)]
pub(super) struct Return {
    at_ms: u64,
    stamp: Stamp,
    /// It has served nobody, so no client of its own is held up by a check. Its links may look dead until it has dialled
    /// again or read its sockets.
    has_slept: bool,
}

impl Node {
    /// The process has stood still for so long that the others have given up its links, or its disk works again.
    pub(crate) fn note_waking(&mut self) {
        self.note_return(true);
    }

    /// Call it before a link to the peer is opened.
    pub(crate) fn note_relinking(&mut self, peer: PeerId) {
        let is_server = |peer: &PeerId| self.member(*peer).is_some_and(|member| !member.is_laptop());
        let is_absent = |peer: &PeerId| is_server(peer) && self.reach(*peer) == Reach::Unreachable;
        if !is_absent(&peer) || self.is_waking() {
            return;
        }
        let absent: Vec<PeerId> = self.neighbours().into_iter().filter(is_absent).collect();
        if absent.contains(&peer) && self.count_machines(&absent) > 1 {
            self.note_return(false);
        }
    }

    fn note_return(&mut self, has_slept: bool) {
        // A laptop opens its pins at once, and the servers judge what it writes.
        if !self.own_entry().is_laptop() {
            self.knowledge.returned = Some(Return { at_ms: self.elapsed_ms(), stamp: self.stamp(), has_slept });
        }
    }

    /// Its links are coming back after it was away from two machines, which can have saved anything.
    pub(crate) fn is_returning(&self) -> bool {
        self.knowledge.returned.is_some_and(|it| self.elapsed_ms() - it.at_ms < RETURNING_MS)
    }

    fn is_waking(&self) -> bool {
        let is_early = |at_ms| self.elapsed_ms() - at_ms < self.tuning.patience_ms;
        self.knowledge.returned.is_some_and(|it| it.has_slept && is_early(it.at_ms))
    }

    /// When this peer came back, if the copy in memory has not been checked since.
    pub(crate) fn unchecked_return_ms(&self, doc: DocId) -> Option<u64> {
        let at_ms = self.knowledge.returned?.at_ms;
        self.loaded(doc).is_some_and(|loaded| loaded.checked_return_ms != Some(at_ms)).then_some(at_ms)
    }

    /// As [`Node::is_open`], for a client whose socket is open. It was served all through a partition, so the heal need not stop it.
    pub fn stays_open(&self, doc: DocId) -> bool {
        if self.knowledge.returned.is_some_and(|it| it.has_slept) { self.is_open(doc) } else { self.is_usable(doc) }
    }

    /// Whether a request to open the document has to wait for the holders in reach. A backlog that takes longer than
    /// the peer's patience does not stop its typists.
    pub(crate) fn awaits_news(&mut self, doc: DocId, asked: Stamp, waited_ms: u64) -> bool {
        let Some(at_ms) = self.unchecked_return_ms(doc) else { return false };
        let is_waiting = self.polls_holders(doc, at_ms, asked, waited_ms);
        self.loaded_mut(doc).filter(|_| !is_waiting).into_iter().for_each(|it| it.checked_return_ms = Some(at_ms));
        is_waiting
    }

    /// The same for a laptop's changes, which it repeats, so that they wait from the return on.
    pub(crate) fn has_just_returned(&mut self, doc: DocId) -> bool {
        let returned = self.knowledge.returned.filter(|_| self.unchecked_return_ms(doc).is_some());
        returned.is_some_and(|it| self.polls_holders(doc, it.at_ms, it.stamp, self.elapsed_ms() - it.at_ms))
    }

    fn polls_holders(&mut self, doc: DocId, returned_ms: u64, asked: Stamp, waited_ms: u64) -> bool {
        let mut unheard = self.possible_holders(doc);
        unheard.retain(|peer| !self.was_in_touch_at(doc, *peer, returned_ms));
        let is_patient = waited_ms < self.tuning.patience_ms + self.slowest_round_trip_ms().min(LONGEST_ROUND_TRIP_MS);
        // Any other copy is about to catch up.
        if !self.docs[&doc].stays_caught_up() || self.count_machines(&unheard) <= 1 || !is_patient {
            return false;
        }
        let poll = self.poll_peers(doc, &unheard, asked);
        poll.waiting || (self.is_waking() && !poll.unreachable.is_empty())
    }

    fn was_in_touch_at(&self, doc: DocId, peer: PeerId, time_ms: u64) -> bool {
        let as_of_ms = self.whole_as_of_ms(doc, peer);
        if self.knowledge.returned.is_some_and(|it| it.has_slept) {
            // It may have passed requests on until just now, and so shown newer text than its own.
            return as_of_ms.is_some_and(|as_of_ms| as_of_ms >= time_ms);
        }
        self.is_in_touch(doc, peer) || as_of_ms.is_some_and(|as_of_ms| as_of_ms + IN_TOUCH_MS > time_ms)
    }
}
