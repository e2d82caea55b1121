//! The open links, and the frame that is being filled for each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use retract_text::{Head, Version};

use crate::addresses::Whereabouts;
use crate::anti_entropy::Comparison;
use crate::bulk::{Bulk, Subject};
use crate::firm::Told;
use crate::fitness::{Fitness, Shape};
use crate::knowledge::{Calls, Unmet};
use crate::vitals::RoundTrips;
use crate::wire::{self, Beat, DocMessage, Header, Message, Urgency};
use crate::{Action, Channel, ClusterId, Credential, DocId, Grant, Level, PeerId, Register, Summary, Tuning};

/// A frame goes out once it is this full, so that a burst of messages does not sit in one allocation.
const FULL_FRAME_BYTES: usize = 256 << 10;

const MAX_STRETCH: usize = 48;

pub(crate) struct Link {
    pub credential: Credential,
    /// What its frames have named.
    pub cluster: Option<ClusterId>,
    /// When bytes last came, if only part of a frame.
    pub heard_ms: u64,
    /// The latest round trip, queues included. Until one has been timed, how long the handshake took.
    pub delay_ms: u64,
    pub round_trips: RoundTrips,
    /// What to add to this peer's clock to get the far end's, as of its last prompt frame's sending.
    far_clock: Option<u16>,
    /// When either end last had a use for the link.
    pub wanted_ms: u64,
    /// The quickest answer to a pull so far.
    pub round_trip_ms: Option<u64>,
    /// When it may carry a large part of the roster again.
    pub next_roster_ms: u64,
    /// The far end says that it is on this machine. The roster may have a twin's word for a moment.
    pub is_beside: bool,
    pub whereabouts: Whereabouts,
    pub last_beat: Beat,
    pub shape: Shape,
    /// As of the last heartbeat, and what has come for the next.
    pub unmet: Unmet,
    pub next_unmet: Unmet,
    pub comparison: Comparison,
    pub calls: Calls,
    /// The proofs of tokens that a laptop last sent, each with what it turned out to show.
    pub grants: BTreeMap<String, Option<Grant>>,
    /// The documents in which the laptop's last answer had changes that this peer does not believe, each with the
    /// laptop's version if the answer got that far.
    pub refused: BTreeMap<DocId, Option<Version>>,
    /// The parts of the digest of a server's register, when it last asked. It has at least as much now.
    pub register_parts: Vec<u64>,
    /// What a laptop is to know of the register, if that has been worked out.
    pub told: Option<Told>,
    pub has_noted_groups: bool,
    /// The prompt frame that should arrive next. Any other shows that something may be lost.
    pub expected: u32,
    /// One past the greatest number that a prompt frame has had, and whether the last one's was lower.
    newest: u32,
    pub is_overtaken: bool,
    sent: u32,
    frame: Vec<u8>,
    due_ms: Option<u64>,
    bulk: Bulk,
}

impl Link {
    pub fn new(credential: Credential, now_ms: u64) -> Self {
        Self {
            credential,
            cluster: None,
            heard_ms: now_ms,
            delay_ms: 0,
            round_trips: RoundTrips::default(),
            far_clock: None,
            wanted_ms: now_ms,
            round_trip_ms: None,
            next_roster_ms: 0,
            is_beside: false,
            whereabouts: Whereabouts::default(),
            last_beat: Beat::default(),
            shape: Shape::default(),
            unmet: Unmet::default(),
            next_unmet: Unmet::default(),
            comparison: Comparison::default(),
            calls: Calls::default(),
            grants: BTreeMap::new(),
            refused: BTreeMap::new(),
            register_parts: Vec::new(),
            told: None,
            has_noted_groups: false,
            expected: 0,
            newest: 0,
            is_overtaken: false,
            sent: 0,
            frame: Vec::new(),
            due_ms: None,
            bulk: Bulk::default(),
        }
    }

    /// How long ago that was. The far end's first frame cannot come for a round trip, so that time does not count.
    pub fn since(&self, then_ms: u64, now_ms: u64) -> u64 {
        (now_ms - then_ms).saturating_sub(if self.expected == 0 { self.delay_ms } else { 0 })
    }

    pub fn is_server(&self) -> bool {
        self.credential == Credential::Server
    }

    /// The author whose rights the far end has, if it is a laptop.
    pub fn owner(&self) -> Option<&str> {
        match &self.credential {
            Credential::Server => None,
            Credential::Laptop { owner, .. } => Some(owner),
        }
    }
}

/// How long a message may wait for another to share its frame. Packets are scarcer than CPU time.
fn patience_ms(message: &Message) -> u64 {
    match message {
        Message::Shape(Shape { fitness: Fitness::Stopping, .. }) => 0,
        Message::Beat(_) | Message::Shape(_) | Message::Unmet(_) | Message::Doc(_, DocMessage::Have(_)) => 150,
        Message::Doc(_, DocMessage::Stored { urgency: Urgency::Spare, .. }) => 150,
        Message::BulkReceipt { .. } | Message::Doc(_, DocMessage::Presence(_)) => 30,
        _ => 0,
    }
}

pub(crate) struct Links {
    pub open: BTreeMap<PeerId, Link>,
    pub now_ms: u64,
    /// How much of a round trip may be this peer's own lateness.
    pub in_loop_ms: u64,
    level: Level,
    /// The links with a frame begun, by when it has to leave.
    due: BTreeSet<(u64, PeerId)>,
    full: VecDeque<(PeerId, Channel, Vec<u8>)>,
    /// A longer message is bulk.
    large_bytes: usize,
    patience_ms: u64,
}

impl Links {
    pub fn new(now_ms: u64, level: Level, tuning: &Tuning) -> Self {
        let (large_bytes, patience_ms) = (tuning.slice_bytes / 4, tuning.patience_ms);
        Self {
            open: BTreeMap::new(),
            now_ms,
            in_loop_ms: 0,
            level,
            due: BTreeSet::new(),
            full: VecDeque::new(),
            large_bytes,
            patience_ms,
        }
    }

    pub fn level(&self) -> Level {
        self.level
    }

    /// The frames that are begun leave as they are, since a frame has one level.
    pub fn raise_level(&mut self, level: Level) {
        let begun = self.open.iter_mut().filter(|(_, link)| !link.frame.is_empty());
        self.full.extend(begun.map(|(peer, link)| (*peer, Channel::Prompt, std::mem::take(&mut link.frame))));
        self.level = level;
    }

    pub fn is_server(&self, peer: PeerId) -> bool {
        self.open.get(&peer).is_some_and(Link::is_server)
    }

    /// None for a laptop, and for a server that has yet to join.
    pub fn cluster_of(&self, peer: PeerId) -> Option<ClusterId> {
        self.open.get(&peer).filter(|link| link.is_server())?.cluster
    }

    pub fn is_laptop(&self, peer: PeerId) -> bool {
        self.open.get(&peer).is_some_and(|link| !link.is_server())
    }

    /// Whether the peer is a linked laptop whose owner may not read the document.
    pub fn is_shut_out(&self, peer: PeerId, document: &Summary, register: &Register) -> bool {
        let owner = self.open.get(&peer).and_then(Link::owner);
        owner.is_some_and(|owner| register.role_of_laptop(peer, owner, document).is_none())
    }

    /// By how much to multiply the work in flight, so that a long link moves about as much as a short one.
    pub fn stretch(&self, peer: PeerId) -> usize {
        let round_trip_ms = self.open.get(&peer).and_then(|link| link.round_trip_ms).unwrap_or(0);
        (round_trip_ms as usize / 2).clamp(1, MAX_STRETCH)
    }

    /// How long an exchange that last got on at `since_ms` has stood still. While bulk moves on its link, it may only
    /// be waiting its turn.
    pub fn stalled_ms(&self, peer: PeerId, since_ms: u64) -> u64 {
        self.now_ms - self.open.get(&peer).map_or(0, |link| link.bulk.moved_ms()).max(since_ms)
    }

    /// Whether a large message has gone to the peer, and is still on its way as far as this end knows.
    pub fn is_underway(&mut self, peer: PeerId, subject: Subject) -> bool {
        self.open.get_mut(&peer).is_some_and(|link| {
            // The first one waits for the channel's own handshake.
            link.bulk.give_up_after(self.patience_ms + 4 * link.delay_ms, self.now_ms);
            link.bulk.is_underway(subject)
        })
    }

    /// Whether the change is on its way to the peer in a large push.
    pub fn is_pushing(&self, peer: PeerId, doc: DocId, change: Head) -> bool {
        self.open.get(&peer).is_some_and(|link| link.bulk.is_pushing(doc, change))
    }

    /// Bytes have come from the peer, which end the frame `whole` if there is one.
    pub fn note_arrival(&mut self, peer: PeerId, channel: Channel, whole: Option<&Header>) {
        let Some(link) = self.open.get_mut(&peer) else { return };
        link.heard_ms = self.now_ms;
        link.cluster = whole.and_then(|header| header.cluster).or(link.cluster);
        // An errand lasts as long as its answer takes, and heartbeats can be stuck behind an unfinished frame.
        if channel == Channel::Bulk || whole.is_none() {
            link.wanted_ms = self.now_ms;
        }
        if channel == Channel::Bulk {
            link.bulk
                .note_arrival(whole.map(|header| header.number), self.now_ms)
                .inspect(|receipt| self.send(peer, receipt));
        } else if let Some(header) = whole {
            link.comparison.trusted &= header.number == link.expected;
            link.expected = header.number.wrapping_add(1);
            link.is_overtaken = header.number.wrapping_sub(link.newest).cast_signed() < 0;
            link.newest = if link.is_overtaken { link.newest } else { link.expected };
            let clock = self.now_ms as u16;
            link.far_clock = Some(header.clock.wrapping_sub(clock));
            if let Some(echo) = header.echo {
                link.delay_ms = (clock.wrapping_sub(echo) as i16).max(0) as u64;
                let in_loops_ms = if link.shape.is_busy { u64::MAX } else { self.in_loop_ms };
                link.round_trips.note(self.now_ms, link.delay_ms, in_loops_ms);
            }
        }
    }

    pub fn on_receipt(&mut self, peer: PeerId, expected: u32) {
        if let Some(link) = self.open.get_mut(&peer) {
            link.wanted_ms = self.now_ms;
            link.bulk.on_receipt(expected, self.now_ms);
        }
    }

    /// Does nothing without a link: every exchange is repeated or made up for once there is one.
    pub fn send(&mut self, peer: PeerId, message: &Message) {
        let Some(link) = self.open.get_mut(&peer) else { return };
        if let Some(number) = link.bulk.claim(message, wire::size(message), self.large_bytes, self.now_ms) {
            let mut frame = Vec::new();
            wire::begin_frame(&mut frame, self.level, Channel::Bulk, number);
            wire::put(&mut frame, message);
            return self.full.push_back((peer, Channel::Bulk, frame));
        }
        if link.frame.is_empty() {
            link.frame.reserve(256);
            wire::begin_frame(&mut link.frame, self.level, Channel::Prompt, link.sent);
            link.sent = link.sent.wrapping_add(1);
        }
        wire::put(&mut link.frame, message);
        let due_ms = self.now_ms + patience_ms(message);
        if link.frame.len() >= FULL_FRAME_BYTES {
            self.full.push_back((peer, Channel::Prompt, std::mem::take(&mut link.frame)));
        } else if link.due_ms.is_none_or(|sooner_ms| due_ms < sooner_ms) {
            link.due_ms.replace(due_ms).inspect(|later_ms| _ = self.due.remove(&(*later_ms, peer)));
            self.due.insert((due_ms, peer));
        }
    }

    pub fn tell(&mut self, peer: PeerId, doc: DocId, message: DocMessage) {
        self.send(peer, &Message::Doc(doc, message));
    }

    pub fn tell_each(&mut self, peers: &[PeerId], doc: DocId, message: DocMessage) {
        let message = Message::Doc(doc, message);
        for peer in peers {
            self.send(*peer, &message);
        }
    }

    pub fn remove(&mut self, peer: PeerId) -> Option<Link> {
        let link = self.open.remove(&peer)?;
        self.full.retain(|(other, ..)| *other != peer);
        link.due_ms.inspect(|due_ms| _ = self.due.remove(&(*due_ms, peer)));
        Some(link)
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.due.first().map(|(due_ms, _)| *due_ms)
    }

    pub fn poll_frame(&mut self, cluster: Option<ClusterId>) -> Option<Action> {
        let (peer, channel, mut bytes) = self.full.pop_front().or_else(|| self.pop_due())?;
        let clock = self.now_ms as u16;
        wire::stamp_frame(
            &mut bytes,
            cluster,
            clock,
            self.open[&peer].far_clock.map(|ahead| clock.wrapping_add(ahead)),
        );
        Some(Action::Send { peer, channel, bytes })
    }

    fn pop_due(&mut self) -> Option<(PeerId, Channel, Vec<u8>)> {
        while self.next_deadline()? <= self.now_ms {
            let (_, peer) = self.due.pop_first()?;
            let link = self.open.get_mut(&peer).expect("a closed link has nothing due");
            link.due_ms = None;
            if !link.frame.is_empty() {
                return Some((peer, Channel::Prompt, std::mem::take(&mut link.frame)));
            }
        }
        None
    }
}
