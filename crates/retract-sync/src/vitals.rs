//! Whether this machine is sick: it still answers, but keeps its clients waiting.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Node, Time};

/// The longest that a client of a sick machine should wait. A commit, a timer or a round trip that is later is slow.
pub(crate) const SLOW_MS: u64 = 50;
/// A second is bad if at least one sample in so many is slow.
const SLOW_ONE_IN: u32 = 20;
/// So many of the last four seconds have to be bad. One pause, of any length, spoils at most two.
const BAD_SECONDS: u32 = 3;
const STALL_SECONDS: usize = 8;
/// A loop counts as strained for so long afterwards, which outlasts what its neighbours' gauges hold of that time.
const STRAINED_MS: u64 = 5_000;

/// Each can look like those below it, so only the first that holds is named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ailment {
    CutOff,
    BusyProcessor,
    SlowDisk,
    BadLink,
}

/// Tells lasting slowness from a hiccup.
#[derive(Clone, Copy, Default)]
pub(crate) struct Gauge {
    second: u64,
    samples: u32,
    slow: u32,
    /// A bit for each second before, the latest lowest.
    bad: u8,
}

impl Gauge {
    pub fn note(&mut self, now_ms: u64, late_ms: u64) {
        *self = self.at(now_ms);
        self.samples += 1;
        self.slow += u32::from(late_ms >= SLOW_MS);
    }

    fn at(self, now_ms: u64) -> Self {
        let (second, is_bad) = (now_ms / 1_000, self.slow > 0 && self.slow * SLOW_ONE_IN >= self.samples);
        match second - self.second {
            0 => self,
            passed => {
                Self { second, bad: (self.bad << 1 | u8::from(is_bad)) << (passed - 1).min(7), ..Self::default() }
            }
        }
    }

    fn is_ailing(self, now_ms: u64) -> bool {
        (self.at(now_ms).bad & 0b1111).count_ones() >= BAD_SECONDS
    }
}

/// The longest stall in each of the last few seconds.
#[derive(Default)]
struct Stalls([(u64, u64); STALL_SECONDS]);

impl Stalls {
    fn note(&mut self, now_ms: u64, late_ms: u64) {
        let second = now_ms / 1_000;
        let slot = &mut self.0[second as usize % STALL_SECONDS];
        *slot = (second, if slot.0 == second { slot.1.max(late_ms) } else { late_ms });
    }

    /// Those of so many seconds, up to the present one, the longest last.
    fn of_last(&self, seconds: u64, now_ms: u64) -> [u64; STALL_SECONDS] {
        let mut all = self.0.map(|(second, ms)| if now_ms / 1_000 - second < seconds { ms } else { 0 });
        all.sort_unstable();
        all
    }
}

/// One link's round trips, against its quickest.
#[derive(Default)]
pub(crate) struct RoundTrips {
    least_ms: Option<u64>,
    gauge: Gauge,
}

impl RoundTrips {
    /// So much of it may have been spent in the loops at its ends.
    pub fn note(&mut self, now_ms: u64, took_ms: u64, in_loops_ms: u64) {
        let least_ms = *self.least_ms.insert(self.least_ms.map_or(took_ms, |least_ms| least_ms.min(took_ms)));
        self.gauge.note(now_ms, (took_ms - least_ms).saturating_sub(in_loops_ms));
    }

    pub fn excess_ms(&self, took_ms: u64) -> u64 {
        self.least_ms.map_or(0, |least_ms| took_ms.saturating_sub(least_ms))
    }
}

#[derive(Default)]
pub(crate) struct Vitals {
    timers: Gauge,
    stalls: Stalls,
    strained_until_ms: u64,
    commits: Gauge,
    /// The append that is being timed, and since when.
    commit: Option<(u64, u64)>,
}

impl Node {
    pub fn ailment(&self) -> Option<Ailment> {
        let ailments = [
            (self.is_ready() && self.is_cut_off(), Ailment::CutOff),
            (self.is_busy(), Ailment::BusyProcessor),
            (self.vitals.commits.is_ailing(self.now.steady_ms), Ailment::SlowDisk),
            (self.has_bad_link(), Ailment::BadLink),
        ];
        ailments.into_iter().find_map(|(holds, ailment)| holds.then_some(ailment))
    }

    /// A timer of the event loop has gone off so late.
    pub fn note_timer(&mut self, now: Time, late_ms: u64) {
        self.enter(now);
        self.vitals.timers.note(self.now.steady_ms, late_ms);
        self.vitals.stalls.note(self.now.steady_ms, late_ms);
        self.links.in_loop_ms = if self.is_strained() { u64::MAX } else { 2 * self.latest_stall_ms() };
    }

    /// The event loop has too little rest. What it has yet to read then waits for longer than any timer shows.
    pub fn note_strain(&mut self, now: Time) {
        (self.vitals.strained_until_ms, self.links.in_loop_ms) = (now.steady_ms + STRAINED_MS, u64::MAX);
    }

    fn is_strained(&self) -> bool {
        self.now.steady_ms < self.vitals.strained_until_ms
    }

    /// Whether its loop alone can make another machine's round trip slow. That waits for two of its turns.
    pub(crate) fn slows_round_trips(&self) -> bool {
        self.is_busy() || self.is_strained() || self.late_ms() > 0
    }

    /// How late the event loop has lately been, again and again. 0 if no client would notice.
    pub fn late_ms(&self) -> u32 {
        // One pause says nothing about the next.
        let [.., late_ms, _] = self.vitals.stalls.of_last(STALL_SECONDS as u64, self.now.steady_ms);
        if late_ms < SLOW_MS / 2 { 0 } else { late_ms.try_into().unwrap_or(u32::MAX) }
    }

    pub(crate) fn latest_stall_ms(&self) -> u64 {
        self.vitals.stalls.of_last(2, self.now.steady_ms)[STALL_SECONDS - 1]
    }

    fn is_busy(&self) -> bool {
        self.vitals.timers.is_ailing(self.now.steady_ms)
    }

    /// One slow link may be the far end's fault, and one to a busy machine is. It takes those to most machines.
    fn has_bad_link(&self) -> bool {
        let (mut all, mut slow) = (BTreeSet::new(), BTreeSet::new());
        for (peer, link) in
            self.links.open.iter().filter(|(_, it)| it.is_server() && !it.is_beside && !it.shape.is_busy)
        {
            let machine = self.member(*peer).map(|member| &member.profile.machine);
            all.insert(machine);
            slow.extend(link.round_trips.gauge.is_ailing(self.now.steady_ms).then_some(machine));
        }
        slow.len() > 1 && 2 * slow.len() > all.len()
    }

    /// Times one commit after another. One that hangs counts for as long as it does.
    pub(crate) fn time_commits(&mut self) {
        let (now_ms, vitals) = (self.now.steady_ms, &mut self.vitals);
        match vitals.commit {
            Some((through, since_ms)) if through <= self.disk.synced || now_ms - since_ms >= SLOW_MS => {
                vitals.commits.note(now_ms, now_ms - since_ms);
                vitals.commit = None;
            }
            _ => {}
        }
        if self.disk.synced < self.disk.appended {
            vitals.commit.get_or_insert((self.disk.appended, now_ms));
        }
    }
}
