//! Where a document lives: a function of its ID and the roster.
//!
//! Each server has one point on a ring, and a document's homes are the first suitable servers after its own point.
//! A server thus shares documents only with the few beside it, however large the cluster, and what it sends them
//! batches. The servers' order comes from a hash, and their points are then evened out. See journal/placement.md.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::{hash_bytes, mix};
use crate::{DocId, MAX_REPLICAS, MIN_REPLICAS, Member, MemberState, PeerId};

/// A server's point is the mean of its own hash and those of this many servers on each side. More evens out the
/// load, and moves more documents at a join.
const SMOOTHING: i128 = 32;
/// The servers are put in this many more orders, by other hashes, to give news its short cuts.
const SHORT_CUTS: u64 = 2;
/// How many machines a walk passes in search of another office. The bound keeps a tiny office from getting a copy of
/// everything.
const OFFICE_WINDOW: usize = 24;
/// Up to this many servers, a search for a document simply asks them all.
const ASK_ALL: usize = 12;

pub type Peers = SmallVec<[PeerId; 4]>;

#[derive(Clone, Copy)]
struct Seat {
    peer: PeerId,
    /// Tells a server that was down and came back from one that never was.
    incarnation: u64,
    machine: u64,
    office: u64,
    joined_ms: u64,
    can_be_home: bool,
    stays: bool,
    down: bool,
}

/// Every server that has not left, also those that are down or draining.
#[derive(Default)]
pub struct Ring {
    /// In ID order.
    seats: Vec<Seat>,
    points: Points,
    several_offices: bool,
    /// Up to this many servers, all are linked. It moves no document.
    ask_all: usize,
    epoch: Epoch,
}

/// Digests a ring. Entries in the roster only rise, so a ring that has changed never has the same one again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Epoch(#[serde(with = "postcard::fixint::le")] u64);

fn digest(values: impl IntoIterator<Item = u64>) -> u64 {
    values.into_iter().fold(0, |sum, value| mix(sum ^ value).wrapping_add(1))
}

/// In order, each with its index in `seats`.
type Points = Vec<(u64, u32)>;

fn hash(peer: PeerId, order: u64) -> u64 {
    mix(mix(peer.0).wrapping_add(order))
}

/// Moves each point to the mean of those around it. Their order stays, and each gap becomes the mean of as many gaps.
/// One point more or fewer moves none past its neighbour's old place, so it changes at most one home of a document.
/// (Under a dozen points, the mean goes round the ring several times, and one document in a few hundred changes two.)
fn smooth(points: &[(u64, u32)]) -> impl Iterator<Item = (u64, u32)> {
    let len = points.len() as i128;
    let unrolled = move |at: i128| i128::from(points[at.rem_euclid(len) as usize].0) + (at.div_euclid(len) << 64);
    let mut sum: i128 = (-SMOOTHING - 1..SMOOTHING).map(unrolled).sum();
    points.iter().zip(0..).map(move |((_, seat), at)| {
        sum += unrolled(at + SMOOTHING) - unrolled(at - SMOOTHING - 1);
        (sum.div_euclid(2 * SMOOTHING + 1) as u64, *seat)
    })
}

fn sorted(points: impl Iterator<Item = (u64, u32)>) -> Points {
    let mut points: Points = points.collect();
    points.sort_unstable();
    points
}

impl Ring {
    pub fn new<'a>(members: impl IntoIterator<Item = &'a Member>) -> Self {
        let servers = members.into_iter().filter(|member| !member.is_laptop());
        let (left, present): (Vec<_>, Vec<_>) = servers.partition(|member| member.state == MemberState::Left);
        let departed = left.iter().fold(0, |sum, member| sum ^ digest([member.id().0, member.incarnation]));
        let mut seats: Vec<Seat> = (present.into_iter())
            .map(|member| Seat {
                peer: member.id(),
                incarnation: member.incarnation,
                machine: hash_bytes(member.profile.machine.as_bytes()),
                office: hash_bytes(member.profile.office.as_bytes()),
                joined_ms: member.joined_ms,
                can_be_home: member.can_be_home(),
                stays: member.state == MemberState::Active,
                down: member.down,
            })
            .collect();
        seats.sort_unstable_by_key(|seat| seat.peer);
        // A document takes the nearest server of each office, so each office is evened out by itself. A server that is
        // down keeps its place, since it may be back soon. One that is draining does not, so its documents move once.
        let hashed = seats.iter().map(|seat| hash(seat.peer, 0)).zip(0..);
        let (mut staying, draining): (Points, Points) = hashed.partition(|(_, at)| seats[*at as usize].stays);
        let office = |point: &(u64, u32)| seats[point.1 as usize].office;
        staying.sort_unstable_by_key(|point| (office(point), *point));
        let offices = staying.chunk_by(|one, other| office(one) == office(other));
        let points = sorted(offices.flat_map(smooth).chain(draining));
        let several_offices = seats.windows(2).any(|pair| pair[0].office != pair[1].office);
        let places = seats.iter().flat_map(|seat| [seat.peer.0, seat.machine, seat.office, seat.stays.into()]);
        let layout = digest(places.chain([departed]));
        let epoch = Epoch(digest(seats.iter().flat_map(|seat| [seat.incarnation, seat.down.into()]).chain([layout])));
        Self { seats, points, several_offices, ask_all: ASK_ALL, epoch }
    }

    /// See [`crate::Tuning::small_cluster`].
    pub(crate) fn small_up_to(self, small_cluster: usize) -> Self {
        Self { ask_all: self.ask_all.min(small_cluster), ..self }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(crate) fn has_machine_besides(&self, machine: &str) -> bool {
        let machine = hash_bytes(machine.as_bytes());
        self.seats.iter().any(|seat| seat.machine != machine)
    }

    /// Every server is linked to every other.
    pub(crate) fn is_small(&self) -> bool {
        self.seats.len() <= self.ask_all
    }

    /// Each with whether it is down.
    pub(crate) fn servers(&self) -> impl Iterator<Item = (PeerId, bool)> {
        self.seats.iter().map(|seat| (seat.peer, seat.down))
    }

    /// Two peers with the same one agree on where the document lives.
    pub(crate) fn homes_digest(&self, doc: DocId) -> u64 {
        digest(self.homes(doc, MAX_REPLICAS).iter().map(|peer| peer.0))
    }

    /// Once round, starting just after `point`.
    fn walk<'a>(&'a self, points: &[(u64, u32)], point: u64) -> impl DoubleEndedIterator<Item = &'a Seat> {
        let (before, after) = points.split_at(points.partition_point(|(other, _)| *other <= point));
        after.iter().chain(before).map(|(_, at)| &self.seats[*at as usize])
    }

    /// Up to `count` servers, each on its own machine, spread evenly over offices. The answer for a smaller count is
    /// a prefix of that for a larger, so the first three can be found without knowing a document's count.
    pub fn homes(&self, doc: DocId, count: usize) -> Peers {
        self.choose(doc.scrambled(), count, |seat| seat.can_be_home).iter().map(|seat| seat.peer).collect()
    }

    pub(crate) fn homes_among(&self, doc: DocId, count: usize, counts: impl Fn(PeerId) -> bool) -> Peers {
        let suits = |seat: &Seat| seat.can_be_home && counts(seat.peer);
        self.choose(doc.scrambled(), count, suits).iter().map(|seat| seat.peer).collect()
    }

    pub(crate) fn homes_if_all_were_up(&self, doc: DocId, count: usize) -> Peers {
        self.choose(doc.scrambled(), count, |seat| seat.stays).iter().map(|seat| seat.peer).collect()
    }

    fn choose(&self, point: u64, count: usize, suits: impl Fn(&Seat) -> bool) -> SmallVec<[&Seat; MAX_REPLICAS]> {
        let window = if self.several_offices { OFFICE_WINDOW } else { count };
        let mut near = SmallVec::<[&Seat; OFFICE_WINDOW]>::new();
        for seat in self.walk(&self.points, point).filter(|seat| suits(seat)) {
            if near.len() == window {
                break;
            }
            if near.iter().all(|other| other.machine != seat.machine) {
                near.push(seat);
            }
        }
        let mut chosen = SmallVec::<[&Seat; MAX_REPLICAS]>::new();
        while chosen.len() < count {
            let crowding = |at: &usize| chosen.iter().filter(|home| home.office == near[*at].office).count();
            let Some(best) = (0..near.len()).min_by_key(crowding) else { break };
            chosen.push(near.remove(best));
        }
        chosen
    }

    /// The servers that most likely hold the document, down or not: its homes, then about those that it had when
    /// the cluster was smaller. Those are few, since each is among the oldest passed so far on the walk.
    pub(crate) fn likely_holders(&self, doc: DocId) -> Vec<PeerId> {
        self.holders(doc.scrambled()).iter().map(|seat| seat.peer).collect()
    }

    fn holders(&self, point: u64) -> Vec<&Seat> {
        let mut found = self.choose(point, MAX_REPLICAS, |seat| seat.can_be_home).into_vec();
        let mut oldest = SmallVec::<[&Seat; MIN_REPLICAS + 1]>::new();
        for seat in self.walk(&self.points, point) {
            if !self.is_small() && oldest.get(MIN_REPLICAS - 1).is_some_and(|third| third.joined_ms <= seat.joined_ms) {
                continue;
            }
            let younger = |other: &&Seat| other.machine == seat.machine && other.joined_ms <= seat.joined_ms;
            let rank = oldest.partition_point(|other| other.joined_ms <= seat.joined_ms);
            let was_home = rank < MIN_REPLICAS && !oldest.iter().any(younger);
            if was_home && seat.can_be_home {
                oldest.retain(|other| other.machine != seat.machine);
                oldest.insert(rank, seat);
                oldest.truncate(MIN_REPLICAS);
            }
            if was_home || self.is_small() {
                found.push(seat);
            }
        }
        found.extend(self.choose(point, MAX_REPLICAS, |_| true));
        let mut seen = BTreeSet::new();
        found.retain(|seat| seen.insert(seat.peer));
        found
    }

    /// The nearest server on each side of a peer, on the ring and in the other orders. These links join the whole
    /// cluster into one graph of small diameter, and see that every server is watched. Servers that are down are
    /// included and passed over, so that the two sides of a long partition find each other again.
    pub(crate) fn adjacent(&self, peer: PeerId) -> Vec<PeerId> {
        let mut found = Vec::new();
        let mut take = |side: &mut dyn Iterator<Item = &Seat>| {
            for seat in side.filter(|seat| seat.peer != peer).take(MIN_REPLICAS) {
                found.push(seat.peer);
                if !seat.down {
                    break;
                }
            }
        };
        let ordered = |order| sorted(self.seats.iter().map(|seat| hash(seat.peer, order)).zip(0..));
        for (order, points) in [self.points.clone()].into_iter().chain((1..=SHORT_CUTS).map(ordered)).enumerate() {
            // A laptop has no point, and takes any place.
            let own = points.iter().find(|(_, at)| self.seats[*at as usize].peer == peer);
            let point = own.map_or(hash(peer, order as u64), |(point, _)| *point);
            take(&mut self.walk(&points, point));
            take(&mut self.walk(&points, point).rev());
        }
        if self.is_small() {
            found.extend(self.seats.iter().map(|seat| seat.peer).filter(|other| *other != peer));
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}
