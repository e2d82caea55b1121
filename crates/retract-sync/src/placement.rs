//! Where a document lives: a function of its ID and the roster.
//!
//! Each server has one point on a ring, and a document's homes are the first suitable servers after its own point.
//! A server thus shares documents only with the few beside it, however large the cluster, and what it sends them
//! batches. The servers' order comes from a hash, and their points are then evened out. See journal/placement.md.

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
    seats: Vec<Seat>,
    points: Points,
    several_offices: bool,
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
        let seats: Vec<Seat> = (members.into_iter())
            .filter(|member| !member.is_laptop() && member.state != MemberState::Left)
            .map(|member| Seat {
                peer: member.id(),
                machine: hash_bytes(member.profile.machine.as_bytes()),
                office: hash_bytes(member.profile.office.as_bytes()),
                joined_ms: member.joined_ms,
                can_be_home: member.can_be_home(),
                stays: member.state == MemberState::Active,
                down: member.down,
            })
            .collect();
        // A document takes the nearest server of each office, so each office is evened out by itself. A server that is
        // down keeps its place, since it may be back soon. One that is draining does not, so its documents move once.
        let hashed = seats.iter().map(|seat| hash(seat.peer, 0)).zip(0..);
        let (mut staying, draining): (Points, Points) = hashed.partition(|(_, at)| seats[*at as usize].stays);
        let office = |point: &(u64, u32)| seats[point.1 as usize].office;
        staying.sort_unstable_by_key(|point| (office(point), *point));
        let offices = staying.chunk_by(|one, other| office(one) == office(other));
        let points = sorted(offices.flat_map(smooth).chain(draining));
        let several_offices = seats.windows(2).any(|pair| pair[0].office != pair[1].office);
        Self { seats, points, several_offices }
    }

    /// Once round, starting just after `point`.
    fn walk<'a>(&'a self, points: &[(u64, u32)], point: u64) -> impl DoubleEndedIterator<Item = &'a Seat> {
        let (before, after) = points.split_at(points.partition_point(|(other, _)| *other <= point));
        after.iter().chain(before).map(|(_, at)| &self.seats[*at as usize])
    }

    /// Up to `count` servers, each on its own machine, spread evenly over offices. The answer for a smaller count is
    /// a prefix of that for a larger, so the first three can be found without knowing a document's count.
    pub fn homes(&self, doc: DocId, count: usize) -> Peers {
        self.choose(doc, count, |seat| seat.can_be_home).iter().map(|seat| seat.peer).collect()
    }

    fn choose(&self, doc: DocId, count: usize, suits: impl Fn(&Seat) -> bool) -> SmallVec<[&Seat; MAX_REPLICAS]> {
        let window = if self.several_offices { OFFICE_WINDOW } else { count };
        let mut near = SmallVec::<[&Seat; OFFICE_WINDOW]>::new();
        for seat in self.walk(&self.points, doc.scrambled()).filter(|seat| suits(seat)) {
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

    /// The servers that are not down and most likely hold the document: its homes, then about those that it had when
    /// the cluster was smaller. Those are few, since each is among the oldest passed so far on the walk.
    pub(crate) fn likely_holders(&self, doc: DocId) -> Vec<PeerId> {
        self.holders(doc, false).iter().map(|seat| seat.peer).collect()
    }

    /// Whether a server that was given up on may hold the document, perhaps its last copy.
    pub(crate) fn may_be_on_a_down_peer(&self, doc: DocId) -> bool {
        self.holders(doc, true).iter().any(|seat| seat.down)
    }

    fn holders(&self, doc: DocId, with_down: bool) -> Vec<&Seat> {
        let mut found = self.choose(doc, MAX_REPLICAS, |seat| seat.can_be_home || (with_down && seat.down)).into_vec();
        let mut oldest = SmallVec::<[&Seat; MIN_REPLICAS + 1]>::new();
        for seat in self.walk(&self.points, doc.scrambled()).filter(|seat| with_down || !seat.down) {
            if self.seats.len() > ASK_ALL
                && oldest.get(MIN_REPLICAS - 1).is_some_and(|third| third.joined_ms <= seat.joined_ms)
            {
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
            if (was_home || self.seats.len() <= ASK_ALL) && found.iter().all(|other| other.peer != seat.peer) {
                found.push(seat);
            }
        }
        found
    }

    /// Whether so many of the servers that the document would live on are down that every copy may be among them.
    pub(crate) fn may_be_stranded(&self, doc: DocId) -> bool {
        self.choose(doc, MIN_REPLICAS, |_| true).iter().filter(|seat| seat.down).count() >= 2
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
        if self.seats.len() <= ASK_ALL {
            found.extend(self.seats.iter().map(|seat| seat.peer).filter(|other| *other != peer));
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}
