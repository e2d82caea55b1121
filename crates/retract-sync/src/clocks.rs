//! The cluster's time, which dates revocations and the growth of copies. No date in a change depends on it.
//!
//! It is the median of the machines' wall clocks. Each server learns it from its neighbours, and keeps it by its steady clock
//! while it is cut off. Until a process has learnt it, that process dates nothing by it.

use std::collections::{BTreeMap, BTreeSet};

use crate::growth::Growth;
use crate::ids::mix;
use crate::replica::Replica;
use crate::wire::Message;
use crate::{Node, PeerId, Time};

/// Clocks that are no further apart agree, and one that moves by no more has made no step.
const CLOCK_SLACK_MS: u64 = 250;

/// Only drift shows no sooner. A new link or a step of a clock has the time asked at once.
const ASK_EVERY_MS: u64 = 30_000;
/// Those beside a peer on the ring are always asked, and others while it has asked fewer than this.
const ENOUGH_ASKED: usize = 8;

/// The least and the most that a time is ahead of this peer's steady clock.
type Bounds = [i64; 2];

/// A linked server that has been asked the time.
struct Source {
    asked_ms: u64,
    /// An answer to a question before this says nothing.
    since_ms: u64,
    /// Its wall clock, and what it takes the cluster's time to be.
    told: Option<(Bounds, Belief)>,
}

#[derive(Clone, Copy)]
struct Belief {
    bounds: Bounds,
    /// It was learnt, and has been kept by a steady clock that cannot have stood still.
    is_kept: bool,
}

/// A moment of this process, which can be dated once it knows the cluster's time.
#[derive(Clone, Copy)]
pub(crate) struct Instant {
    steady_ms: u64,
    skipped_ms: i64,
    pub unix_ms: u64,
}

pub(crate) struct Clocks {
    /// The process's first reading.
    pub started: Time,
    /// Tells its steady clock from those of other processes. Never zero.
    pub process: u32,
    /// The wall clock, less the steady one.
    wall_ms: i64,
    /// All its steps forward. The steady clock stands still while a machine sleeps, so each may be a sleep.
    skipped_ms: i64,
    /// The cluster's time less the steady clock, and `skipped_ms`, when that was last learnt.
    learnt: Option<(i64, i64)>,
    /// The wall clock has made no step since.
    is_settled: bool,
    /// The cluster has no other machine, so this clock is its time.
    is_alone: bool,
    sources: BTreeMap<PeerId, Source>,
}

fn offset_of(time_ms: u64, steady_ms: u64) -> i64 {
    time_ms.wrapping_sub(steady_ms).cast_signed()
}

impl Clocks {
    pub fn new(now: Time, seed: u64) -> Self {
        Self {
            started: now,
            process: mix(mix(now.unix_ms) ^ seed) as u32 | 1,
            wall_ms: offset_of(now.unix_ms, now.steady_ms),
            skipped_ms: 0,
            learnt: None,
            is_settled: false,
            is_alone: false,
            sources: BTreeMap::new(),
        }
    }

    /// The least and the most that the cluster's time can be ahead of the steady clock by now.
    fn bounds(&self) -> Option<Bounds> {
        self.learnt.map(|(ms, skipped_ms)| [ms, ms.saturating_add(self.skipped_ms - skipped_ms)])
    }

    /// The latest that the cluster's time was at a reading of the steady clock, if this process knows that time now.
    pub fn time_at(&self, steady_ms: u64) -> Option<u64> {
        let kept = self.bounds().filter(|[least_ms, most_ms]| least_ms == most_ms).map(|[ms, _]| ms);
        Some(steady_ms.saturating_add_signed(if self.is_alone { self.wall_ms } else { kept? }))
    }

    pub fn instant(&self, now: Time) -> Instant {
        Instant { steady_ms: now.steady_ms, skipped_ms: self.skipped_ms, unix_ms: now.unix_ms }
    }

    /// A reading of the wall clock by an earlier process. All that has passed on that clock since counts as a sleep.
    pub fn instant_before_start(&self, unix_ms: u64) -> Instant {
        let skipped_ms = -self.started.unix_ms.saturating_sub(unix_ms).cast_signed();
        Instant { steady_ms: self.started.steady_ms, skipped_ms, unix_ms }
    }

    /// The latest that the cluster's time was at an instant, if this process knows that time now.
    /// Only the wall clock tells how long before the start an earlier process's instant was.
    pub fn latest_at(&self, then: Instant) -> Option<u64> {
        Some(self.time_at(then.steady_ms)?.saturating_add_signed(then.skipped_ms.min(0)))
    }

    /// The earliest that it was at an instant, on the same condition.
    pub fn earliest_at(&self, then: Instant) -> Option<u64> {
        Some(self.time_at(then.steady_ms)?.saturating_add_signed(then.skipped_ms - self.skipped_ms))
    }

    /// The earliest that it can be now, if this process has ever known it.
    pub fn earliest_now(&self, now: Time) -> Option<u64> {
        self.time_at(now.steady_ms).or(self.bounds().map(|[least_ms, _]| now.steady_ms.saturating_add_signed(least_ms)))
    }

    /// The cluster's time may be a moment away.
    pub fn is_learning(&self) -> bool {
        !self.is_settled && self.sources.values().any(|source| source.told.is_none())
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.sources.remove(&peer);
    }

    #[inline]
    pub fn read(&mut self, now: Time) {
        let wall_ms = offset_of(now.unix_ms, now.steady_ms);
        let step_ms = wall_ms.saturating_sub(std::mem::replace(&mut self.wall_ms, wall_ms));
        if step_ms.unsigned_abs() > CLOCK_SLACK_MS {
            (self.skipped_ms, self.is_settled) = (self.skipped_ms.saturating_add(step_ms.max(0)), false);
            self.sources.clear();
        }
    }

    fn belief(&self) -> Belief {
        let learnt = self.bounds();
        Belief { bounds: learnt.unwrap_or([self.wall_ms; 2]), is_kept: learnt.is_some_and(|[from, to]| from == to) }
    }

    /// The cluster's time, less the steady clock. It goes on as it was for as long as `silent` machines could make that the
    /// median. Of two times that were kept apart the later counts, since a pause can only lose time. `None` if it would be a guess.
    /// `voters` has one source for each other machine.
    fn vote(&self, voters: &[PeerId], silent: usize) -> Option<i64> {
        let (own_ms, told) = (self.wall_ms, || self.sources.values().filter_map(|source| source.told));
        let walls = voters.iter().filter_map(|peer| self.sources[peer].told);
        let walls = Vec::from_iter(walls.map(|(wall, _)| wall).chain([[own_ms; 2]]));
        let [least, most] = [0, 1].map(|end| {
            let mut all = Vec::from_iter(walls.iter().map(|wall| wall[end]));
            all.sort_unstable();
            all
        });
        let middle = (walls.len() + silent) / 2;
        let low_ms = walls.len().checked_sub(middle + 1).map_or(i64::MIN, |at| least[at]);
        let high_ms = most.get(middle).copied().unwrap_or(i64::MAX);
        let beliefs = || told().map(|(_, belief)| belief).chain([self.belief()]);
        let kept =
            beliefs().filter(|it| it.is_kept).map(|it| it.bounds).reduce(|a, b| [a[0].max(b[0]), a[1].max(b[1])]);
        // Where none has kept it, it is what all hold possible.
        let shared = beliefs().map(|it| it.bounds).reduce(|a, b| [a[0].max(b[0]), a[1].min(b[1])]);
        let shared = shared.filter(|[from_ms, to_ms]| from_ms.saturating_sub_unsigned(CLOCK_SLACK_MS) <= *to_ms);
        let kept = kept.or(shared.map(|[from_ms, to_ms]| [from_ms.min(to_ms), from_ms.max(to_ms)]));
        let [from_ms, to_ms] = kept.unwrap_or([least[walls.len() / 2], most[walls.len() / 2]]);
        // Within what a slow answer leaves open, nothing has changed, or else this peer's clock is right.
        let likely_ms = match self.learnt.map(|(kept_ms, _)| kept_ms) {
            Some(kept_ms) if self.is_settled && kept_ms.abs_diff(own_ms) > CLOCK_SLACK_MS => kept_ms,
            _ if (from_ms..=to_ms).contains(&own_ms) => own_ms,
            kept_ms => kept_ms.unwrap_or(from_ms.midpoint(to_ms)),
        };
        let offset_ms = likely_ms.clamp(from_ms, to_ms).clamp(low_ms, high_ms);
        let agrees =
            |[from_ms, to_ms]: &&Bounds| offset_ms.abs_diff(offset_ms.clamp(*from_ms, *to_ms)) <= CLOCK_SLACK_MS;
        (2 * walls.iter().filter(agrees).count() > walls.len() || kept.is_some() || silent == 0).then_some(offset_ms)
    }
}

impl Node {
    /// The cluster's time. Where that is not known, it is the later of this machine's clock and what was last known.
    pub fn cluster_ms(&self, now: Time) -> u64 {
        self.clocks.time_at(now.steady_ms).unwrap_or(self.clocks.earliest_now(now).unwrap_or(0).max(now.unix_ms))
    }

    /// How far this machine's clock is behind the cluster's time, if that is known and more than a moment either way.
    pub fn clock_slow_ms(&self, now: Time) -> Option<i64> {
        let slow_ms = self.clocks.time_at(now.steady_ms)?.wrapping_sub(now.unix_ms).cast_signed();
        (slow_ms.unsigned_abs() > CLOCK_SLACK_MS).then_some(slow_ms)
    }

    pub(crate) fn review_clock(&mut self) {
        let is_alone = !self.own_entry().is_laptop() && !self.has_company();
        let knew = self.clocks.time_at(0).is_some();
        self.clocks.is_alone = is_alone;
        self.date_what_waited(knew);
    }

    /// For when the process may just have come to know the time.
    fn date_what_waited(&mut self, knew: bool) {
        if !knew && self.clocks.time_at(0).is_some() {
            let undated =
                self.docs.iter().filter(|(_, replica)| replica.summary.growth().is_some_and(Growth::has_undated));
            for doc in Vec::from_iter(undated.map(|(doc, _)| *doc)) {
                self.with(doc, Replica::date_growth);
            }
            self.date_revocations();
        }
    }

    /// When a link comes up, and with each heartbeat.
    pub(crate) fn ask_the_time(&mut self, peer: PeerId) {
        let (now_ms, sources) = (self.now.steady_ms, &self.clocks.sources);
        let is_due = match sources.get(&peer) {
            Some(source) if source.told.is_none() => {
                self.links.open.get(&peer).is_some_and(|it| now_ms - source.asked_ms > it.delay_ms)
            }
            Some(source) => now_ms - source.asked_ms >= ASK_EVERY_MS,
            None => sources.len() < ENOUGH_ASKED || self.contacts.adjacent.contains(&peer),
        };
        if is_due && self.links.is_server(peer) && !self.own_entry().is_laptop() {
            let new = Source { asked_ms: now_ms, since_ms: now_ms, told: None };
            self.clocks.sources.entry(peer).or_insert(new).asked_ms = now_ms;
            self.links.send(peer, &Message::AskTime { asked_ms: now_ms, unix_ms: self.now.unix_ms });
        }
    }

    pub(crate) fn on_ask_time(&mut self, from: PeerId, asked_ms: u64, unix_ms: u64) {
        let now = self.now;
        let Belief { bounds, is_kept } = self.clocks.belief();
        let cluster_ms = bounds.map(|offset_ms| now.steady_ms.saturating_add_signed(offset_ms));
        self.links.send(from, &Message::Time { asked_ms, unix_ms: now.unix_ms, cluster_ms, is_kept });
        // The median may have moved with the asker's clock.
        let (wall_ms, delay_ms) =
            (offset_of(unix_ms, now.steady_ms), self.links.open.get(&from).map_or(0, |it| it.delay_ms));
        let has_moved = |([from_ms, to_ms], _): (Bounds, _)| {
            wall_ms.abs_diff(wall_ms.clamp(from_ms, to_ms)) > CLOCK_SLACK_MS + delay_ms
        };
        if self.clocks.sources.get(&from).is_some_and(|source| source.told.is_some_and(has_moved)) {
            self.clocks.forget(from);
            self.ask_the_time(from);
        }
    }

    pub(crate) fn on_time(&mut self, from: PeerId, asked_ms: u64, unix_ms: u64, cluster_ms: [u64; 2], is_kept: bool) {
        let now_ms = self.now.steady_ms;
        let Some(source) = self.clocks.sources.get_mut(&from).filter(|it| (it.since_ms..=now_ms).contains(&asked_ms))
        else {
            return;
        };
        let bounds = |time_ms: u64| [now_ms, asked_ms].map(|steady_ms| offset_of(time_ms.min(1 << 60), steady_ms));
        let belief =
            Belief { bounds: [bounds(cluster_ms[0].min(cluster_ms[1]))[0], bounds(cluster_ms[1])[1]], is_kept };
        (source.told, source.since_ms) = (Some((bounds(unix_ms), belief)), asked_ms);
        let mut machines = BTreeSet::from([Ok(&self.profile().machine)]);
        let mut is_first =
            |peer: &PeerId| machines.insert(self.member(*peer).map(|it| &it.profile.machine).ok_or(*peer));
        let told = self.clocks.sources.iter().filter(|(_, source)| source.told.is_some()).map(|(peer, _)| *peer);
        let voters = Vec::from_iter(told.filter(&mut is_first));
        // A new lane's ring has no other machine yet, which does not make its own clock the median.
        let silent = self.contacts.adjacent.iter().copied().filter(is_first).count().max(voters.is_empty().into());
        let knew = self.clocks.time_at(0).is_some();
        // A peer of this machine reads the same wall clock, so it can only pass on a time that it has kept.
        if let Some(offset_ms) = self.clocks.vote(&voters, silent).filter(|_| is_kept || !voters.is_empty()) {
            (self.clocks.learnt, self.clocks.is_settled) = (Some((offset_ms, self.clocks.skipped_ms)), true);
        }
        self.date_what_waited(knew);
        self.release_dates();
        self.follow_roster();
    }
}
