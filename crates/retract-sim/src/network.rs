//! Links between peers, and all that can go wrong with them.
//!
//! It is harsher than TCP: a link that stays up may still lose, repeat and reorder frames.

use std::collections::BTreeMap;
use std::ops::Range;

use retract_sync::{Channel, Node, PeerId};

use crate::peer::{Input, Peer};
use crate::world::{MS, World};

/// How long a dial to a silent address takes to fail, and one over a long link to be called late.
const DIAL_TIMEOUT: u64 = 1_000 * MS;
/// How often a receiver hears of a frame that is still arriving: the time of a TLS record at 1 Mbit/s.
const RECORD_TIME: u64 = 130 * MS;

#[derive(Default)]
pub(crate) struct Network {
    /// One way, between machines.
    pub latency: Range<u64>,
    pub weather: Weather,
    /// For each direction between two machines, how many partitions block it.
    pub blocked: BTreeMap<(usize, usize), u32>,
    /// When each direction was last opened again, and when the weather last cleared, or `u64::MAX` until it does.
    pub opened_us: BTreeMap<(usize, usize), u64>,
    pub cleared_us: u64,
    /// The machines with a slow link to all others.
    pub slow: BTreeMap<usize, SlowLink>,
    /// When the last frame that one of those has held up arrives.
    pub drained_us: u64,
    pub by_address: BTreeMap<String, usize>,
    /// The first peer that has gone by each ID.
    pub by_id: BTreeMap<PeerId, usize>,
    connections: u64,
    /// How many more bytes may be sent, so that a storm fails its run before it fills the memory.
    pub allowance: Option<usize>,
    /// Each frame to this peer that has these words in it is lost.
    pub unlucky: Option<(usize, &'static str)>,
}

/// Chances per frame.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The frame takes up to two seconds longer, and others overtake it.
    pub straggling: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SlowLink {
    /// Added each way.
    pub delay: u64,
    /// For each channel of each link. 125 bytes a millisecond would be 1 Mbit/s.
    pub us_per_byte: u64,
}

/// One end of a connection. The far end may already have forgotten it.
pub(crate) struct Link {
    pub connection: u64,
    /// The name that the far end gave.
    pub id: PeerId,
    /// Each channel keeps its own order. The bulk one is connected at its first use.
    last_arrivals: BTreeMap<Channel, u64>,
}

impl Network {
    pub fn new(latency: Range<u64>) -> Self {
        Network { latency, ..Network::default() }
    }
}

impl World {
    /// The peer that goes by the ID. An empty folder can guess one, and leave it to another.
    pub fn owner_of(&self, id: PeerId) -> usize {
        let has_it = |peer: &Peer| peer.id() == id && peer.process.is_some() && !peer.is_twin;
        self.peers.iter().position(has_it).unwrap_or_else(|| self.network.by_id[&id])
    }

    pub fn can_send(&self, from: usize, to: usize) -> bool {
        let direction = (self.peers[from].machine, self.peers[to].machine);
        self.network.blocked.get(&direction).is_none_or(|&partitions| partitions == 0)
    }

    /// A connection between them could be made now.
    pub fn can_connect(&self, from: usize, to: usize) -> bool {
        self.can_send(from, to) && self.can_send(to, from) && self.peers[to].is_responsive()
    }

    /// Since when both have been well, with nothing wrong between them. `u64::MAX` if something is.
    pub fn in_reach_since(&self, one: usize, other: usize) -> u64 {
        let way = |from: usize, to: usize| {
            let opened_us = self.network.opened_us.get(&(self.peers[from].machine, self.peers[to].machine));
            if self.can_send(from, to) { self.peers[from].well_since.max(*opened_us.unwrap_or(&0)) } else { u64::MAX }
        };
        way(one, other).max(way(other, one)).max(self.network.cleared_us)
    }

    fn slowness(&self, from: usize, to: usize) -> SlowLink {
        let ends = [from, to].map(|peer| self.peers[peer].machine);
        let slow = ends.iter().filter(|_| ends[0] != ends[1]).find_map(|machine| self.network.slow.get(machine));
        slow.copied().unwrap_or_default()
    }

    /// One way.
    pub fn latency(&self, from: usize, to: usize) -> Range<u64> {
        let (usual, delay) = (&self.network.latency, self.slowness(from, to).delay);
        usual.start + delay..usual.end + delay
    }

    fn arrival(&mut self, from: usize, to: usize) -> u64 {
        self.after(self.latency(from, to))
    }

    pub fn dial(&mut self, from: usize, address: String) {
        self.count("dials", 1);
        // TCP and TLS take two round trips.
        let to = self.network.by_address.get(&address).copied().unwrap_or(from);
        let round_trip = 2 * (self.arrival(from, to) - self.now);
        if round_trip > DIAL_TIMEOUT {
            self.post(self.now + DIAL_TIMEOUT, from, Input::DialLate { address: address.clone() });
        }
        self.post(self.now + 2 * round_trip, from, Input::Handshake { address });
    }

    pub fn finish_handshake(&mut self, from: usize, address: String) {
        let is_other = |to: usize| to == from || self.peers[to].id() != self.peers[from].id();
        let to = self.network.by_address.get(&address).copied();
        let Some(to) = to.filter(|&to| self.can_connect(from, to) && is_other(to)) else {
            let at = if self.chance(0.5) { self.now } else { self.now + DIAL_TIMEOUT };
            return self.post(at, from, Input::DialFailed { address });
        };
        if !self.exchange_greetings([from, to]) {
            return self.post(self.now, from, Input::DialFailed { address });
        }
        let (id, credential) = (self.peers[from].id(), self.peers[from].credential());
        let dismissal = |node: &Node| (!node.admits(id, &credential)).then(|| node.dismissal(&credential))?;
        if let Some(lines) = self.peers[to].peek(dismissal).flatten() {
            self.with_node(from, |node, now| node.handle_dismissal(now, lines));
            return self.post(self.now, from, Input::DialFailed { address });
        }
        self.network.connections += 1;
        let (from_id, to_id) = (self.peers[from].id(), self.peers[to].id());
        if from != to {
            self.attach(from, to);
            self.attach(to, from);
            self.deliver(to, Input::LinkUp { far: from, id: from_id, dialed: None });
        }
        self.deliver(from, Input::LinkUp { far: to, id: to_id, dialed: Some(address) });
    }

    /// Says whether both ends want the link.
    fn exchange_greetings(&mut self, ends: [usize; 2]) -> bool {
        let said =
            ends.map(|end| (self.peers[end].credential(), self.peers[end].process_mut().core.peek(Node::greeting)));
        let hear = |(end, (from, greeting)): (usize, &(_, _))| {
            self.peers[end].process_mut().core.with(|node, now| node.handle_greeting(now, from, *greeting)).is_ok()
        };
        [(ends[0], &said[1]), (ends[1], &said[0])].map(hear) == [true; 2]
    }

    /// The newest connection takes the place of any other to the same process or the same name.
    fn attach(&mut self, end: usize, far: usize) {
        let (connection, id) = (self.network.connections, self.peers[far].id());
        let links = &mut self.peers[end].process_mut().links;
        let old = Vec::from_iter(links.extract_if(.., |&other, link| other == far || link.id == id));
        links.insert(far, Link { connection, id, last_arrivals: BTreeMap::new() });
        for (other, link) in old {
            if other != far {
                self.reset(end, other, link.connection);
            } else if link.id != id {
                self.with_node(end, |node, now| node.handle_link_down(now, link.id));
            }
        }
    }

    pub fn send(&mut self, from: usize, to: PeerId, channel: Channel, bytes: Vec<u8>) {
        self.fingerprint.update(&self.now.to_le_bytes());
        self.fingerprint.update(&bytes);
        self.network.allowance = self.network.allowance.map(|left| left.saturating_sub(bytes.len()));
        if self.network.allowance == Some(0) {
            return self.fail(format!("p{from} is in a storm of frames"));
        }
        let Some(to) = self.peers[from].process_mut().linked_to(to) else { return };
        let (delay, weather, slow) = (self.arrival(from, to) - self.now, self.network.weather, self.slowness(from, to));
        let link = self.peers[from].process_mut().links.get_mut(&to).expect("it was just found");
        let connected_at = if channel == Channel::Bulk { self.now + 7 * delay } else { 0 };
        let last_arrival = link.last_arrivals.entry(channel).or_insert(connected_at);
        let first_byte_at = (self.now + delay).max(*last_arrival);
        *last_arrival = first_byte_at + bytes.len() as u64 * slow.us_per_byte;
        let (connection, mut at) = (link.connection, *last_arrival);
        if slow.delay + slow.us_per_byte > 0 {
            self.network.drained_us = self.network.drained_us.max(at);
        }
        let has = |words: &str| bytes.windows(words.len()).any(|it| it == words.as_bytes());
        let is_unlucky = self.network.unlucky.is_some_and(|(peer, words)| peer == to && has(words));
        if !self.can_send(from, to) || is_unlucky || self.chance(weather.loss) {
            return self.count("frames lost", 1);
        }
        for part_at in (first_byte_at + RECORD_TIME..at).step_by(RECORD_TIME as usize) {
            self.post(part_at, to, Input::Bytes { from, connection, channel });
        }
        if self.chance(weather.duplication) {
            self.count("frames repeated", 1);
            let again = self.after(0..500 * MS);
            self.post(again, to, Input::Frame { from, connection, bytes: bytes.clone() });
        }
        if self.chance(weather.straggling) {
            self.count("frames overtaken", 1);
            at = self.after(0..2_000 * MS);
        }
        self.post(at, to, Input::Frame { from, connection, bytes });
    }

    /// Tells the far end that a connection is gone, after the frames on their way, if the network lets it.
    pub fn reset(&mut self, from: usize, to: usize, connection: u64) {
        if self.can_send(from, to) {
            let at = self.now + self.latency(from, to).end;
            self.post(at, to, Input::Reset { from, connection });
        }
    }
}
