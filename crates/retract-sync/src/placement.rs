//! Where a document lives: a function of its ID and the roster.
//!
//! Each machine has one point on a ring, and a document's homes are on the first suitable machines after its own point.
//! A machine thus shares documents only with the few beside it, however large the cluster, and what it sends them
//! batches. The machines' order comes from a hash, and their points are then evened out.
//!
//! The servers of one machine are its *lanes*. A document takes the same lane on all machines that have as many, so a lane
//! too has few neighbours, and more lanes move nothing between machines. See journal/placement.md.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::{hash_bytes, mix};
use crate::{DocId, Level, MAX_LANES, MAX_REPLICAS, MIN_REPLICAS, Member, MemberState, PeerId};

/// A machine's point is the mean of its own hash and those of this many machines on each side. More evens out the
/// load, and moves more documents at a join.
const SMOOTHING: i128 = 32;
/// The machines are put in this many more orders, by other hashes, to give news its short cuts.
const SHORT_CUTS: u64 = 2;
/// How many machines a walk passes in search of another office. The bound keeps a tiny office from getting a copy of
/// everything.
const OFFICE_WINDOW: usize = 24;
/// So many machines in a row on the ring can have been marked down, and be back, before a stand-in for them is overlooked.
const SPARE_MACHINES: usize = 8;
/// Up to this many machines, a search for a document simply asks every server.
const ASK_ALL: usize = 12;

pub type Peers = SmallVec<[PeerId; 4]>;

#[derive(Clone, Copy)]
struct Seat {
    peer: PeerId,
    /// Tells a server that was down and came back from one that never was.
    incarnation: u64,
    machine: u64,
    lane: usize,
    /// See [`Member::is_new_lane`].
    is_new: bool,
    office: u64,
    joined_ms: u64,
    can_be_home: bool,
    stays: bool,
    down: bool,
}

impl Seat {
    /// What the servers that share a point have in common.
    fn place(&self) -> (u64, u64, bool) {
        (self.machine, self.office, self.stays)
    }
}

/// Every server that has not left, also those that are down or draining.
#[derive(Default)]
pub struct Ring {
    /// In ID order, each with whether it is down.
    servers: Vec<(PeerId, bool)>,
    /// Those that share a point stand together, in the order of their lanes.
    seats: Vec<Seat>,
    points: Points,
    several_offices: bool,
    /// Below [`Level::THIRD`], each server counts as one.
    machines: usize,
    /// Up to this many machines, all servers are linked. It moves no document.
    ask_all: usize,
    epoch: Epoch,
}

/// Digests a ring. Entries in the roster only rise, so a ring that has changed never has the same one again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Epoch(#[serde(with = "postcard::fixint::le")] u64);

fn digest(values: impl IntoIterator<Item = u64>) -> u64 {
    values.into_iter().fold(0, |sum, value| mix(sum ^ value).wrapping_add(1))
}

/// In order, each with its part of `seats`.
type Points = Vec<(u64, Range<usize>)>;

fn hash(peer: PeerId, order: u64) -> u64 {
    mix(mix(peer.0).wrapping_add(order))
}

/// Moves each point to the mean of those around it. Their order stays, and each gap becomes the mean of as many gaps.
/// One point more or fewer moves none past its neighbour's old place, so it changes at most one home of a document.
/// (Under a dozen points, the mean goes round the ring several times, and one document in a few hundred changes two.)
fn smooth(points: &[(u64, Range<usize>)]) -> impl Iterator<Item = (u64, Range<usize>)> {
    let len = points.len() as i128;
    let unrolled = move |at: i128| i128::from(points[at.rem_euclid(len) as usize].0) + (at.div_euclid(len) << 64);
    let mut sum: i128 = (-SMOOTHING - 1..SMOOTHING).map(unrolled).sum();
    points.iter().zip(0..).map(move |((_, seats), at)| {
        sum += unrolled(at + SMOOTHING) - unrolled(at - SMOOTHING - 1);
        (sum.div_euclid(2 * SMOOTHING + 1) as u64, seats.clone())
    })
}

fn sorted(points: impl Iterator<Item = (u64, Range<usize>)>) -> Points {
    let mut points: Points = points.collect();
    points.sort_unstable_by_key(|(point, seats)| (*point, seats.start));
    points
}

/// The lanes that a point takes in turn while a machine grows from one lane to all of these. That is Lamping and Veach's
/// jump hash: each new lane takes an equal share from every other, and nothing else moves.
fn lanes_so_far<T>(point: u64, lanes: &[T]) -> impl Iterator<Item = &T> {
    let jump = |&(lane, key): &(u64, u64)| {
        let key = mix(key.wrapping_add(1));
        Some((((lane + 1) << 31) / ((key >> 33) + 1), key))
    };
    std::iter::successors(Some((0, point)), jump).map_while(|(lane, _)| lanes.get(usize::try_from(lane).ok()?))
}

/// Whether the document has this lane on a machine with some number of them.
pub(crate) fn is_lane_so_far(doc: DocId, lane: usize) -> bool {
    lanes_so_far(doc.scrambled(), &std::array::from_fn::<_, MAX_LANES, _>(|number| number)).any(|it| *it == lane)
}

/// A new lane's share stays where it was.
fn usual_lane(point: u64, lanes: &[Seat]) -> Option<&Seat> {
    if let [only] = lanes { Some(only) } else { lanes_so_far(point, lanes).filter(|seat| !seat.is_new).last() }
}

/// The point's lane on a machine. If that does not suit, the others that do share its documents.
fn lane_among(point: u64, lanes: &[Seat], suits: impl Fn(&Seat) -> bool) -> Option<&Seat> {
    usual_lane(point, lanes).filter(|seat| suits(seat)).or_else(|| {
        let others = SmallVec::<[&Seat; MAX_LANES]>::from_iter(lanes.iter().filter(|seat| suits(seat)));
        lanes_so_far(!point, &others).last().copied()
    })
}

impl Ring {
    pub fn new<'a>(members: impl IntoIterator<Item = &'a Member>, level: Level) -> Self {
        let servers = members.into_iter().filter(|member| !member.is_laptop());
        let (left, present): (Vec<_>, Vec<_>) = servers.partition(|member| member.state == MemberState::Left);
        let departed = left.iter().fold(0, |sum, member| sum ^ digest([member.id().0, member.incarnation]));
        let mut seats: Vec<Seat> = (present.into_iter())
            .map(|member| Seat {
                peer: member.id(),
                incarnation: member.incarnation,
                machine: hash_bytes(member.profile.machine.as_bytes()),
                lane: member.profile.lane(),
                is_new: member.is_new_lane(),
                office: hash_bytes(member.profile.office.as_bytes()),
                joined_ms: member.joined_ms,
                can_be_home: member.can_be_home() && !member.is_new_lane(),
                stays: member.state == MemberState::Active,
                down: member.down,
            })
            .collect();
        seats.sort_unstable_by_key(|seat| seat.peer);
        let servers = Vec::from_iter(seats.iter().map(|seat| (seat.peer, seat.down)));
        let several_offices = seats.windows(2).any(|pair| pair[0].office != pair[1].office);
        let machines = BTreeSet::from_iter(seats.iter().map(|seat| seat.machine)).len();
        // With one server on each machine, both levels give the same ring, and so the same epoch.
        let has_lanes = level >= Level::THIRD && machines < seats.len();
        if has_lanes {
            seats.sort_by_key(|seat| (seat.place(), seat.lane));
        }
        let places = seats.iter().flat_map(|seat| [seat.peer.0, seat.machine, seat.office, seat.stays.into()]);
        let new_lanes = seats.iter().filter(|seat| seat.is_new).map(|seat| seat.peer.0);
        let layout = digest(places.chain([departed]).chain(has_lanes.then_some(1)).chain(new_lanes));
        let epoch = Epoch(digest(seats.iter().flat_map(|seat| [seat.incarnation, seat.down.into()]).chain([layout])));

        let hashed = seats.chunk_by(|one, other| has_lanes && one.place() == other.place()).scan(0, |end, lanes| {
            *end += lanes.len();
            Some((hash(lanes[0].peer, 0), *end - lanes.len()..*end))
        });
        // A document takes the nearest machine of each office, so each office is evened out by itself. A server that is
        // down keeps its place, since it may be back soon. One that is draining does not, so its documents move once.
        let (mut staying, draining): (Points, Points) = hashed.partition(|(_, lanes)| seats[lanes.start].stays);
        let office = |point: &(u64, Range<usize>)| seats[point.1.start].office;
        staying.sort_unstable_by_key(|point| (office(point), point.0));
        let offices = staying.chunk_by(|one, other| office(one) == office(other));
        let points = sorted(offices.flat_map(smooth).chain(draining));
        let machines = if has_lanes { machines } else { seats.len() };
        Self { servers, seats, points, several_offices, machines, ask_all: ASK_ALL, epoch }
    }

    /// See [`crate::Tuning::small_cluster`].
    pub(crate) fn small_up_to(self, small_cluster: usize) -> Self {
        Self { ask_all: self.ask_all.min(small_cluster), ..self }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(crate) fn machines(&self) -> usize {
        self.machines
    }

    /// How many servers it has.
    pub(crate) fn size(&self) -> usize {
        self.servers.len()
    }

    pub(crate) fn has_machine_besides(&self, machine: &str) -> bool {
        let machine = hash_bytes(machine.as_bytes());
        self.seats.iter().any(|seat| seat.machine != machine)
    }

    /// Every server is linked to every other.
    pub(crate) fn is_small(&self) -> bool {
        self.machines <= self.ask_all
    }

    /// Each with whether it is down.
    pub(crate) fn servers(&self) -> impl Iterator<Item = (PeerId, bool)> {
        self.servers.iter().copied()
    }

    /// Two peers with the same one agree on where the document lives.
    pub(crate) fn homes_digest(&self, doc: DocId) -> u64 {
        digest(self.homes(doc, MAX_REPLICAS).iter().map(|peer| peer.0))
    }

    /// The lanes of each machine, once round, starting just after `point`.
    fn walk<'a>(&'a self, points: &[(u64, Range<usize>)], point: u64) -> impl DoubleEndedIterator<Item = &'a [Seat]> {
        let (before, after) = points.split_at(points.partition_point(|(other, _)| *other <= point));
        after.iter().chain(before).map(|(_, lanes)| &self.seats[lanes.clone()])
    }

    /// Up to `count` servers, each on its own machine, spread evenly over offices. The answer for a smaller count is
    /// a prefix of that for a larger, so the first three can be found without knowing a document's count.
    pub fn homes(&self, doc: DocId, count: usize) -> Peers {
        self.choose(doc.scrambled(), count, |seat| seat.can_be_home).iter().map(|seat| seat.peer).collect()
    }

    /// The server that the document has, or would have, on a machine with several.
    pub(crate) fn lane_on(&self, machine: &str, doc: DocId) -> Option<PeerId> {
        (self.machines < self.seats.len()).then_some(())?;
        let machine = hash_bytes(machine.as_bytes());
        let all = &self.seats[self.seats.partition_point(|seat| seat.machine < machine)..];
        let all = &all[..all.partition_point(|seat| seat.machine == machine)];
        let lanes = all.chunk_by(|one, other| one.place() == other.place()).max_by_key(|lanes| lanes[0].stays)?;
        let home = lane_among(doc.scrambled(), lanes, |seat| seat.can_be_home);
        home.or_else(|| usual_lane(doc.scrambled(), lanes)).map(|seat| seat.peer)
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
        for seat in self.walk(&self.points, point).filter_map(|lanes| lane_among(point, lanes, &suits)) {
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

    /// The servers that can have been the document's homes while others were marked down, [`SPARE_MACHINES`] more than now.
    pub(crate) fn stand_ins(&self, doc: DocId) -> Vec<PeerId> {
        self.first_machines(self.walk(&self.points, doc.scrambled()))
    }

    /// The [`Self::stand_ins`] of every document that has a server among its own.
    pub(crate) fn around(&self, peer: PeerId) -> Vec<PeerId> {
        let own = self.points.iter().find(|(_, lanes)| self.seats[lanes.clone()].iter().any(|seat| seat.peer == peer));
        let walk = || own.into_iter().flat_map(|(point, _)| self.walk(&self.points, *point));
        [self.first_machines(walk()), self.first_machines(walk().rev().skip(1))].concat()
    }

    fn first_machines<'a>(&self, walk: impl Iterator<Item = &'a [Seat]>) -> Vec<PeerId> {
        let most = SPARE_MACHINES + if self.several_offices { OFFICE_WINDOW } else { MAX_REPLICAS };
        let mut passed = BTreeSet::new();
        let is_near = |seat: &&Seat| {
            passed.extend(seat.can_be_home.then_some(seat.machine));
            passed.len() <= most
        };
        walk.flatten().take_while(is_near).map(|seat| seat.peer).collect()
    }

    /// The servers that most likely hold the document, down or not: its homes, then about those that it had when
    /// the cluster was smaller. Those are few, since each is on one of the oldest machines passed so far on the walk, or
    /// was its lane when a home's machine had fewer.
    pub(crate) fn likely_holders(&self, doc: DocId) -> Vec<PeerId> {
        self.holders(doc.scrambled()).iter().map(|seat| seat.peer).collect()
    }

    fn holders(&self, point: u64) -> Vec<&Seat> {
        let mut found = self.choose(point, MAX_REPLICAS, |seat| seat.can_be_home).into_vec();
        let home_machines = Vec::from_iter(found.iter().take(MIN_REPLICAS).map(|home| home.machine));
        let mut oldest = SmallVec::<[&Seat; MIN_REPLICAS + 1]>::new();
        for lanes in self.walk(&self.points, point) {
            let first = &lanes[0];
            if self.is_small() {
                found.extend(lanes);
                continue;
            }
            if home_machines.contains(&first.machine) && (lanes.len() > 1 || first.lane > 0) {
                found.extend(lanes_so_far(point, lanes));
            }
            let younger = |other: &&Seat| other.machine == first.machine && other.joined_ms <= first.joined_ms;
            let rank = oldest.partition_point(|other| other.joined_ms <= first.joined_ms);
            if rank < MIN_REPLICAS && !oldest.iter().any(younger) {
                found.extend(usual_lane(point, lanes));
                if lanes.iter().any(|seat| seat.can_be_home) {
                    oldest.retain(|other| other.machine != first.machine);
                    oldest.insert(rank, first);
                    oldest.truncate(MIN_REPLICAS);
                }
            }
        }
        found.extend(self.choose(point, MAX_REPLICAS, |_| true));
        let mut seen = BTreeSet::new();
        found.retain(|seat| seen.insert(seat.peer));
        found
    }

    /// A peer's fellow lanes, and its counterparts on the nearest machine on each side, on the ring and in the other orders.
    /// In a small cluster, those on every machine. These links join the whole cluster into one graph of small diameter, and
    /// see that every server is watched from other machines. Servers that are down are included and passed over, so that the
    /// two sides of a long partition find each other again.
    pub(crate) fn adjacent(&self, peer: PeerId) -> Vec<PeerId> {
        let is_own = |lanes: &[Seat]| lanes.iter().any(|seat| seat.peer == peer);
        let own = self.walk(&self.points, 0).find(|lanes| is_own(lanes)).unwrap_or_default();
        let own_lane = own.iter().position(|seat| seat.peer == peer);
        // Each of two servers is the other's counterpart, or neither is. A laptop has no lane, and takes any.
        let counterparts = |lanes: &[Seat]| {
            let step = if own.is_empty() { lanes.len() } else { lanes.len().min(own.len()) };
            let first = own_lane.unwrap_or(mix(peer.0) as usize) % step;
            Vec::from_iter(lanes[first..].iter().step_by(step).copied())
        };
        let mut found = own.to_vec();
        let mut take = |side: &mut dyn Iterator<Item = &[Seat]>| {
            for seats in side.filter(|lanes| !is_own(lanes)).take(MIN_REPLICAS).map(counterparts) {
                found.extend(&seats);
                if seats.iter().any(|seat| !seat.down) {
                    break;
                }
            }
        };
        let rehashed = |order, lanes: &Range<usize>| (hash(self.seats[lanes.start].peer, order), lanes.clone());
        let ordered = |order| sorted(self.points.iter().map(|(_, lanes)| rehashed(order, lanes)));
        for (order, points) in [self.points.clone()].into_iter().chain((1..=SHORT_CUTS).map(ordered)).enumerate() {
            // A laptop has no point, and takes any place.
            let own = points.iter().find(|(_, lanes)| is_own(&self.seats[lanes.clone()]));
            let point = own.map_or(hash(peer, order as u64), |(point, _)| *point);
            take(&mut self.walk(&points, point));
            take(&mut self.walk(&points, point).rev());
        }
        if self.is_small() {
            found.extend(self.walk(&self.points, 0).flat_map(counterparts));
        }
        Vec::from_iter(BTreeSet::from_iter(found.iter().map(|seat| seat.peer).filter(|other| *other != peer)))
    }
}
