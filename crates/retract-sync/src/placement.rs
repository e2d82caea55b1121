//! Where a document lives: a function of its ID and the roster.
//!
//! Each server has a few points on a ring, and a document's homes are the first suitable servers after its own
//! point. A server thus shares documents only with those near its points, however large the cluster.

use smallvec::SmallVec;

use crate::ids::{hash_bytes, mix};
use crate::{DocId, MAX_REPLICAS, MIN_REPLICAS, Member, MemberState, PeerId};

/// More points even out the load, and give each peer more neighbours. See journal/placement.md.
const POINTS: u64 = 4;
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
    down: bool,
}

/// Every server that has not left, also those that are down or draining.
#[derive(Default)]
pub struct Ring {
    seats: Vec<Seat>,
    /// In order, each with its index in `seats`.
    points: Vec<(u64, u32)>,
    several_offices: bool,
}

fn points_of(peer: PeerId) -> impl Iterator<Item = u64> {
    (0..POINTS).map(move |index| mix(mix(peer.0).wrapping_add(index)))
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
                down: member.down,
            })
            .collect();
        let mut points: Vec<(u64, u32)> =
            (seats.iter().zip(0..)).flat_map(|(seat, at)| points_of(seat.peer).map(move |point| (point, at))).collect();
        points.sort_unstable();
        let several_offices = seats.windows(2).any(|pair| pair[0].office != pair[1].office);
        Self { seats, points, several_offices }
    }

    /// Once round, starting just after `point`.
    fn walk(&self, point: u64) -> impl DoubleEndedIterator<Item = &Seat> {
        let (before, after) = self.points.split_at(self.points.partition_point(|(other, _)| *other <= point));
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
        for seat in self.walk(doc.scrambled()).filter(|seat| suits(seat)) {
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

    /// Every server that is not down and may hold the document, likeliest first: its homes, then the homes that it
    /// had when the cluster was smaller. Those are few, since each is among the oldest passed so far on the walk.
    pub(crate) fn possible_holders(&self, doc: DocId) -> Vec<PeerId> {
        self.holders(doc, false).iter().map(|seat| seat.peer).collect()
    }

    /// Whether a server that was given up on may hold the document, perhaps its last copy.
    pub(crate) fn may_be_on_a_down_peer(&self, doc: DocId) -> bool {
        self.holders(doc, true).iter().any(|seat| seat.down)
    }

    fn holders(&self, doc: DocId, with_down: bool) -> Vec<&Seat> {
        let mut found = self.choose(doc, MAX_REPLICAS, |seat| seat.can_be_home || (with_down && seat.down)).into_vec();
        let mut oldest = SmallVec::<[&Seat; MIN_REPLICAS + 1]>::new();
        for seat in self.walk(doc.scrambled()).filter(|seat| with_down || !seat.down) {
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

    /// The nearest server on each side of each of a peer's points. These links join the whole cluster into one
    /// well-connected graph, and see that every server is watched. Servers that are down are included and passed
    /// over, so that the two sides of a long partition find each other again.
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
        for point in points_of(peer) {
            take(&mut self.walk(point));
            take(&mut self.walk(point).rev());
        }
        if self.seats.len() <= ASK_ALL {
            found.extend(self.seats.iter().map(|seat| seat.peer).filter(|other| *other != peer));
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}
