//! The event loop's time, handed out in rounds.
//!
//! A *slice* is one poll of a request. Once a round's slices have taken [`ROUND`], the rest queue, and the loop goes back to
//! its sockets. So however many requests there are, a push or a keystroke that arrives is seen within one round.

use std::mem::take;
use std::time::Duration;

use super::Rank;
use super::queues::{Queues, Stage};

/// Each round has a commit and a frame for each link of its own, so shorter ones carry less. See journal/overload.md.
const ROUND: Duration = Duration::from_millis(2);
const HURRIED_ROUND: Duration = Duration::from_micros(400);
/// However busy the ranks above it are, each gets one part in so many.
const FLOOR: u32 = 10;
/// People who wait send more keys at once, which is hardly dearer than one. So on a full loop they take all that they are given,
/// and whoever is behind would stay so. Returning clients and agents each get one part for so many of theirs besides.
const PEOPLES_PARTS: u32 = 2;
/// What a slice costs is known only afterwards. So a round calls as many as would have filled the last, and so many more.
const SPARE_CALLS: usize = 2;
/// Handshakes may take another [`ROUND`] after a spent one, which is enough for about so many of their slices.
const HANDSHAKE_CALLS: usize = 32;

#[derive(Default)]
pub(super) struct Rounds {
    pub queues: Queues,
    pub stretch: Duration,
    pub is_hurried: bool,
    /// This round serves those whom the last left waiting.
    is_of_backlog: bool,
    spent: Duration,
    by_people: Duration,
    served: usize,
    /// In nanoseconds. A rank that has some may run although the round is spent.
    credit: [i64; Rank::ALL.len()],
    /// Agents' new requests stay in their queue meanwhile.
    pub holds_agents: bool,
}

impl Rounds {
    /// What one tick has gathered is served without queueing. A backlog must not keep the loop from its sockets for so long
    /// again and again, or a revert would wait at each of its steps.
    fn length(&self) -> Duration {
        match (self.is_hurried, self.is_of_backlog) {
            (true, _) => HURRIED_ROUND,
            (false, true) => ROUND,
            (false, false) => ROUND + self.stretch,
        }
    }

    fn is_held(&self, rank: Rank, stage: Stage) -> bool {
        self.holds_agents && (rank, stage) == (Rank::Agent, Stage::New)
    }

    /// The most urgent queue from which anyone could be called.
    pub fn first_waiting(&self) -> Option<(Rank, Stage)> {
        let mut all = Rank::ALL.into_iter().flat_map(|rank| Stage::ALL.map(|stage| (rank, stage)));
        all.find(|&(rank, stage)| !self.queues.of(rank, stage).is_empty() && !self.is_held(rank, stage))
    }

    pub fn may_run(&self, rank: Rank, stage: Stage, is_called: bool) -> bool {
        match is_called {
            _ if self.is_held(rank, stage) => false,
            _ if self.is_hurried && rank == Rank::Revert => true,
            true => self.spent < self.length() || self.credit[rank as usize] > 0,
            false => self.spent < self.length() && self.first_waiting().is_none_or(|first| first > (rank, stage)),
        }
    }

    pub fn count_slice(&mut self, rank: Rank, took: Duration) {
        if self.spent >= self.length() {
            self.credit[rank as usize] -= took.as_nanos() as i64;
        }
        if rank == Rank::Person {
            self.by_people += took;
        }
        self.spent += took;
        self.served += 1;
    }

    /// The loop is about to look at its sockets of its own accord.
    pub fn end_if_all_are_served(&mut self) {
        if self.served > 0 && self.first_waiting().is_none() {
            (self.spent, self.by_people, self.served) = (Duration::ZERO, Duration::ZERO, 0);
            self.is_of_backlog = false;
        }
    }

    /// Those who are called and find the round spent go back to the front.
    pub fn begin(&mut self) {
        self.is_of_backlog = true;
        let growth = self.length().div_duration_f32(self.spent.max(self.length() / 4));
        let mut calls = (take(&mut self.served) as f32 * growth) as usize + SPARE_CALLS;
        let (floor, beside_people) = (take(&mut self.spent) / FLOOR, take(&mut self.by_people) / PEOPLES_PARTS);
        let calls_beside_people = if beside_people.is_zero() { 0 } else { calls / PEOPLES_PARTS as usize };
        for rank in Rank::ALL {
            let credit = &mut self.credit[rank as usize];
            let (earned, own_calls) = match rank {
                Rank::Handshake => (ROUND, HANDSHAKE_CALLS),
                Rank::CatchUp | Rank::Agent => (floor + beside_people, SPARE_CALLS.max(calls_beside_people)),
                _ => (floor, SPARE_CALLS),
            };
            *credit = earned.as_nanos() as i64 + (*credit).min(0);
            let mut own_calls = if *credit > 0 { own_calls } else { 0 };
            for stage in Stage::ALL {
                while calls.max(own_calls) > 0
                    && !self.is_held(rank, stage)
                    && self.queues.of_mut(rank, stage).call(|_| true).is_some()
                {
                    (calls, own_calls) = (calls.saturating_sub(1), own_calls.saturating_sub(1));
                }
            }
        }
    }
}
