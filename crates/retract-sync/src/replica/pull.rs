//! Fetching changes from another peer, a slice at a time.

use std::collections::BTreeMap;

use retract_text::{Change, Document, Head, Version};

use super::{Context, Replica};
use crate::provenance::Suspects;
use crate::wire::{DocMessage, Quality, Stamp};
use crate::{DocId, PeerId};

const STALL_MS: u64 = 150;
/// A stream of slices gives way to a peer that answers this many times as fast.
const OVERTAKE_FACTOR: u64 = 4;
const REPEAT_MS: u64 = 500;
/// A pull is dropped when neither it nor any bulk on its link has moved for this long.
pub(super) const ABANDON_MS: u64 = 20_000;

/// What a peer said when asked for a document, all of which this peer now holds.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    /// The answer is to a question asked at this time.
    pub stamp: Stamp,
    pub asked_ms: u64,
    /// `None` if it has no copy.
    pub quality: Option<Quality>,
    pub twin: Option<DocId>,
    pub has_left: bool,
}

/// The part of an [`Answer`] that its peer gives.
#[derive(Default)]
pub(crate) struct Reply {
    pub quality: Option<Quality>,
    pub twin: Option<DocId>,
    pub has_left: bool,
}

impl From<Quality> for Reply {
    fn from(quality: Quality) -> Self {
        Self { quality: Some(quality), twin: None, has_left: quality == Quality::Outdated }
    }
}

/// How far a slice has brought its pull.
pub(crate) enum Progress {
    /// It was empty, since the next one is very large and the sender wants to be asked for that.
    Offered,
    /// More is to come. `room` says that the link could carry more at once.
    Partway { room: bool },
    /// It was the last, and came with the sender's version.
    Ended(Version, Quality),
}

#[derive(Default)]
pub(super) struct Pull {
    first: Stamp,
    first_ms: u64,
    /// `None` until the document is in memory and the question has gone out.
    sent_ms: Option<u64>,
    repeat_ms: u64,
    progress_ms: u64,
    /// How long its last slice took.
    pace_ms: u64,
    /// How many slices after the first are on their way. While any are, other pulls of the document wait, since
    /// they would bring the same.
    window: usize,
    /// The slice on its way is a very large one, which was offered first.
    took_offer: bool,
    /// The disk could not take all of the answer with this stamp, so the rest of that is of no use.
    refused: Stamp,
    /// Someone needs an answer newer than this time.
    wanted_after: Stamp,
    /// The version of a sender that has offered a snapshot. One that is far behind knows no other of this copy's.
    offered: Version,
    suspects: Suspects,
    /// The latest changes of a server's answer, while more of that is to come.
    so_far: Vec<Head>,
}

impl Pull {
    /// It is asked again when the pull that it gave way to has ended.
    fn give_way(&mut self) {
        (self.window, self.repeat_ms) = (0, 0);
    }
}

impl Replica {
    fn pulls(&self) -> impl Iterator<Item = (PeerId, &Pull)> {
        self.ongoing.iter().flat_map(|ongoing| &ongoing.pulls).map(|(peer, pull)| (*peer, pull))
    }

    fn pull_from(&self, peer: PeerId) -> Option<&Pull> {
        self.ongoing.as_ref()?.pulls.get(&peer)
    }

    pub fn is_fetching(&self) -> bool {
        self.pulls().next().is_some()
    }

    pub fn is_fetching_from(&self, peer: PeerId) -> bool {
        self.pull_from(peer).is_some()
    }

    /// A snapshot is arriving, or an answer of several slices.
    pub fn is_streaming(&self) -> bool {
        self.is_receiving() || self.pulls().any(|(_, pull)| pull.window > 0)
    }

    /// Bulk is moving on the link to a peer that has been asked for the document.
    pub fn may_be_arriving(&self, cx: &Context) -> bool {
        self.pulls().any(|(peer, _)| !cx.has_stalled(peer, 0, cx.tuning.link_timeout_ms))
    }

    /// The pull from this peer has not got on for as long as a silent peer is waited for.
    pub fn has_waited_in_vain(&self, cx: &Context, peer: PeerId) -> bool {
        self.pull_from(peer).is_some_and(|pull| cx.has_stalled(peer, pull.progress_ms, cx.tuning.patience_ms))
    }

    /// A pull from a peer that has just died must not keep another from starting.
    pub fn is_advancing(&self, now_ms: u64) -> bool {
        self.is_receiving() || self.pulls().any(|(_, pull)| now_ms - pull.progress_ms < STALL_MS)
    }

    pub fn suspects(&mut self, laptop: PeerId) -> Option<&mut Suspects> {
        self.ongoing.as_mut()?.pulls.get_mut(&laptop).map(|pull| &mut pull.suspects)
    }

    pub fn slices_in_flight(&self, peer: PeerId) -> usize {
        self.pull_from(peer).map_or(0, |pull| pull.window)
    }

    fn is_streaming_from_other(&self, peer: PeerId) -> bool {
        self.pulls().any(|(other, pull)| other != peer && pull.window > 0)
    }

    /// Whether the pull from `peer`, whose slice has just come, is to give way to another.
    fn is_second(&self, peer: PeerId, now_ms: u64) -> bool {
        let own_ms = self.pull_from(peer).map_or(0, |pull| now_ms - pull.progress_ms);
        let keeps_up =
            |pull: &Pull| pull.pace_ms.max(now_ms - pull.progress_ms) <= STALL_MS.max(OVERTAKE_FACTOR * own_ms);
        self.pulls().any(|(other, pull)| other != peer && pull.window > 0 && keeps_up(pull))
    }

    /// Fetches all that `peer` holds at some time after `wanted_after`.
    pub fn pull(&mut self, cx: &mut Context, peer: PeerId, wanted_after: Stamp) {
        if let Some(pull) = self.ongoing().pulls.get_mut(&peer) {
            pull.wanted_after = pull.wanted_after.max(wanted_after);
            return;
        }
        cx.counters.pulls += 1;
        let (first, first_ms) = (cx.clock.stamp(), cx.knowledge.elapsed_ms(cx.now));
        let pull = Pull { first, first_ms, progress_ms: cx.now.steady_ms, wanted_after, ..Pull::default() };
        self.ongoing().pulls.insert(peer, pull);
        if self.ensure_loaded(cx) {
            self.send_pull(cx, peer);
        }
    }

    /// Sends the pulls that waited for the document to load, or for another pull to end.
    pub fn send_pulls(&mut self, cx: &mut Context) {
        let held_back = self.pulls().filter(|(_, pull)| pull.repeat_ms == 0).map(|(peer, _)| peer);
        for peer in held_back.collect::<Vec<_>>() {
            self.send_pull(cx, peer);
        }
        self.answer_confirms(cx);
    }

    fn send_pull(&mut self, cx: &mut Context, peer: PeerId) {
        let (stamp, takes_snapshot) = (cx.clock.stamp(), self.wants_bulk(cx, peer));
        let (Some(loaded), Some(ongoing)) = (&self.loaded, &mut self.ongoing) else { return };
        let Some(pull) = ongoing.pulls.get_mut(&peer) else { return };
        let mut known = loaded.document.landmarks();
        known.extend(pull.offered.heads().iter().filter(|head| loaded.document.holds(&Version::from_iter([**head]))));
        // Backing off keeps repeats from adding to whatever makes the answer slow.
        pull.repeat_ms = (pull.repeat_ms + pull.repeat_ms / 4).clamp(REPEAT_MS, 4 * REPEAT_MS);
        pull.sent_ms = Some(cx.now.steady_ms);
        // The far end ignores a repeat while its slices are on their way, and otherwise starts afresh.
        // Asking another peer for a very large slice costs more than waiting as long as the far end does.
        if cx.has_stalled(peer, pull.progress_ms, if pull.took_offer { cx.tuning.patience_ms } else { REPEAT_MS }) {
            pull.window = 0;
        }
        cx.tell(peer, DocMessage::Pull { stamp, known, takes_snapshot });
    }

    /// The peer has offered a snapshot of its version. If that is all here, it is asked again.
    pub fn lacks_bulk(&mut self, cx: &mut Context, peer: PeerId, version: Version) -> bool {
        let (is_held, is_receiving) = (self.holds(&version), self.is_receiving_from(peer));
        // A late offer can name more than the snapshot that is on its way.
        let pull = self.ongoing().pulls.get_mut(&peer).filter(|pull| pull.offered != version && !is_receiving);
        if pull.map(|pull| pull.offered = version).is_some() && is_held {
            self.send_pull(cx, peer);
        }
        !is_held
    }

    pub(super) fn review_pulls(&mut self, cx: &mut Context) {
        if self.is_receiving() {
            return;
        }
        self.ongoing().pulls.retain(|peer, pull| !cx.has_stalled(*peer, pull.progress_ms, ABANDON_MS));
        let is_due = |(peer, pull): &(PeerId, &Pull)| {
            cx.is_writable() && pull.sent_ms.is_some_and(|sent_ms| cx.is_late(*peer, sent_ms, pull.repeat_ms))
        };
        for peer in self.pulls().filter(is_due).map(|(peer, _)| peer).collect::<Vec<_>>() {
            if !self.is_streaming_from_other(peer) {
                self.send_pull(cx, peer);
            }
        }
    }

    /// Whether an answer with this stamp is to a pull that is still open.
    pub fn awaits(&self, cx: &Context, peer: PeerId, stamp: Stamp) -> bool {
        cx.clock.has_made(stamp) && self.pull_from(peer).is_some_and(|pull| stamp > pull.first)
    }

    /// Says whether the slice is awaited, and learns the link's round trip from it.
    pub fn admit_slice(&mut self, cx: &mut Context, from: PeerId, stamp: Stamp) -> bool {
        if !self.awaits(cx, from, stamp) {
            return false;
        }
        let first_answer = self.pull_from(from).filter(|pull| pull.window == 0);
        if let (Some(sent_ms), Some(link)) = (first_answer.and_then(|pull| pull.sent_ms), cx.links.open.get_mut(&from))
        {
            let taken_ms = cx.now.steady_ms - sent_ms;
            link.round_trip_ms = Some(link.round_trip_ms.map_or(taken_ms, |quickest| quickest.min(taken_ms)));
        }
        true
    }

    /// Takes a slice from a server. That has judged the races among all that it holds, and its repairs are in its answer.
    pub fn take_slice(
        &mut self,
        cx: &mut Context,
        from: PeerId,
        changes: impl Iterator<Item = Change>,
        progress: &Progress,
    ) {
        let (changes, is_whole) = (Vec::from_iter(changes), self.state.is_whole());
        let last_by_run = BTreeMap::from_iter(changes.iter().map(|change| (change.id().run, change.id().head())));
        let Some(pull) = self.ongoing().pulls.get_mut(&from) else { return };
        pull.so_far.extend(last_by_run.into_values());
        let (mut judged, end) = match progress {
            Progress::Ended(end, quality) => {
                (std::mem::take(&mut pull.so_far), Some(end).filter(|_| *quality != Quality::Partial))
            }
            _ => (pull.so_far.clone(), None),
        };
        self.receive_judged(cx, changes, |document: &mut Document| match end.filter(|end| document.holds(end)) {
            Some(end) => document.note_judged(&mut end.heads().to_vec()),
            None if is_whole => document.note_judged(&mut judged),
            // It has nothing of its own, and may be getting one history from two servers, in two orders.
            None => {
                document.note_all_judged();
                judged = document.version().heads().to_vec();
            }
        });
        if let Some(pull) = self.ongoing().pulls.get_mut(&from).filter(|pull| !pull.so_far.is_empty()) {
            pull.so_far = judged;
        }
    }

    /// Whether this copy is known to hold only the beginning of what some server has.
    pub(super) fn is_catching_up(&self) -> bool {
        !self.state.is_whole() || self.pulls().any(|(_, pull)| !pull.so_far.is_empty())
    }

    /// The changes of a slice have been taken.
    pub fn after_slice(&mut self, cx: &mut Context, from: PeerId, stamp: Stamp, progress: Progress) {
        let now_ms = cx.now.steady_ms;
        // An offer shows nothing of how quick its link is.
        let is_offer = matches!(progress, Progress::Offered);
        let second = if is_offer { self.is_streaming_from_other(from) } else { self.is_second(from, now_ms) };
        let (Some(loaded), Some(ongoing)) = (&self.loaded, &mut self.ongoing) else { return };
        if loaded.document.is_created() {
            cx.agenda.residency.room.note_weight(cx.doc, loaded.document.memory_bytes());
        }
        let Some(pull) = ongoing.pulls.get_mut(&from) else { return };
        match progress {
            Progress::Ended(end, quality) if loaded.document.holds(&end) => {
                self.end_pull(cx, from, stamp, quality.into());
            }
            // The disk is behind, so some of the slice was refused. That is no reason to back off from the sender.
            _ if !cx.is_writable() => (pull.repeat_ms, pull.refused) = (1, pull.refused.max(stamp)),
            _ if stamp <= pull.refused => {}
            // A slice was lost. The pull is repeated when its time comes.
            Progress::Ended(..) => {}
            _ if second => pull.give_way(),
            _ => {
                let room = matches!(progress, Progress::Partway { room: true });
                (pull.sent_ms, pull.pace_ms, pull.progress_ms) = (Some(now_ms), now_ms - pull.progress_ms, now_ms);
                // The window doubles each round trip, until the link has as much in flight as its length calls for.
                pull.window = pull.window.max(1) + usize::from(room);
                (pull.repeat_ms, pull.took_offer) = (REPEAT_MS, is_offer);
                cx.tell(from, DocMessage::More { two: room });
                let overtaken = ongoing.pulls.iter_mut().filter(|(peer, pull)| **peer != from && pull.window > 0);
                overtaken.for_each(|(_, pull)| pull.give_way());
            }
        }
    }

    pub fn end_pull(&mut self, cx: &mut Context, peer: PeerId, stamp: Stamp, Reply { quality, twin, has_left }: Reply) {
        let Some(pull) = self.ongoing().pulls.remove(&peer) else { return };
        let answer = Answer { stamp, asked_ms: pull.first_ms, quality, twin, has_left };
        if let Some(loaded) = self.loaded_mut() {
            loaded.answers.insert(peer, answer);
        }
        // Without a list, nothing else would tell a copy of an old disk's from a second witness.
        let is_whole =
            quality == Some(Quality::Current) || (quality == Some(Quality::Whole) && !self.is_unlisted(cx.roster));
        if is_whole && cx.links.is_server(peer) {
            self.note_whole(cx);
        }
        cx.knowledge.note_answer(cx.doc, peer, stamp);
        cx.agenda.lags.note_answer(cx.doc, peer, answer.stamp);
        if pull.wanted_after >= answer.stamp {
            self.pull(cx, peer, pull.wanted_after);
        }
        self.send_pulls(cx);
        self.wake_waiters(cx);
        cx.agenda.seating.wake(cx.doc);
        cx.agenda.mending.stir(cx.doc);
    }
}
