//! What the servers' clocks read in a survey, and whether they have been set since an earlier one.

use serde::{Deserialize, Serialize};

use crate::ids::mix;
use crate::wire::Message;
use crate::{Node, PeerId, Time};

/// Clocks that are no further apart agree, and one that moves by no more has not been set.
pub const CLOCK_SLACK_MS: u64 = 250;

/// The low bits of a signature's nonce, which are random. The rest are a [mark](Reading::marks).
const RANDOM_BITS: u32 = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub unix_ms: u64,
    /// The process's first reading. `set_by_ms` compares only within one process.
    pub process: u64,
    /// How far the clock has been set forward in all.
    pub set_by_ms: i64,
    /// How long it has run without being set, at least.
    pub unset_for_ms: u64,
    /// The lowest and the highest that `set_by_ms` has been.
    pub set_range_ms: [i64; 2],
    /// How often it has been set.
    settings: u64,
}

impl Reading {
    /// What a signature bears if the clock dated it as it is set now, and as it was when the process began.
    pub fn marks(&self) -> [u64; 2] {
        [self.settings, 0].map(|settings| Self::mark_in(mix(mix(self.process) ^ settings)))
    }

    pub fn mark_in(nonce: u64) -> u64 {
        nonce >> RANDOM_BITS
    }
}

impl Node {
    /// For a signature of this time.
    pub(crate) fn nonce(&mut self, now: Time) -> u64 {
        self.surveys.clock.read(now).marks()[0] << RANDOM_BITS | self.random() >> (u64::BITS - RANDOM_BITS)
    }

    /// No survey reads a laptop's clock, so the laptop has to know for itself whether that is slow.
    pub(crate) fn tell_the_time(&mut self, peer: PeerId) {
        if self.links.is_laptop(peer) {
            self.links.send(peer, &Message::Clock { unix_ms: self.now.unix_ms });
        }
    }

    /// A laptop whose clock has been set forward may have been put right, or may have slept. Only a server can say.
    pub(crate) fn ask_the_time(&mut self, peer: PeerId) {
        if self.surveys.clock.is_set_forward_since_told() && self.links.is_server(peer) {
            self.links.send(peer, &Message::Clock { unix_ms: self.now.unix_ms });
        }
    }

    pub(crate) fn on_clock(&mut self, from: PeerId, unix_ms: u64) {
        if self.links.is_server(from) {
            let own = self.surveys.clock.read(self.now);
            self.surveys.clock.told = Some((unix_ms.wrapping_sub(own.unix_ms).cast_signed(), own.set_by_ms));
        } else if self.member(self.me).is_some_and(|me| !me.is_laptop()) {
            self.tell_the_time(from);
        }
    }

    /// How far a laptop's clock may be behind that of the last server that it has met, or zero if nothing says that it is.
    pub fn clock_lag_ms(&mut self, now: Time) -> u64 {
        let set_by_ms = self.surveys.clock.read(now).set_by_ms;
        // What passes for a setting forward may have been a sleep.
        let lag = |(lead_ms, then_ms): (i64, i64)| lead_ms.saturating_add(then_ms.saturating_sub(set_by_ms).max(0));
        let lag_ms = self.surveys.clock.told.map_or(0, lag).try_into().unwrap_or(0);
        if lag_ms > CLOCK_SLACK_MS { lag_ms + CLOCK_SLACK_MS } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerClock {
    pub peer: PeerId,
    pub reading: Reading,
    /// Behind the median. An answer that was slow to come adds its delay.
    pub behind_ms: i64,
}

/// Holds the wall clock against the steady one.
#[derive(Default)]
pub(super) struct Watch {
    /// The last reading, and when by the steady clock.
    last: Option<(Reading, u64)>,
    /// How far ahead the last server to tell the time was, and [`Reading::set_by_ms`] then.
    told: Option<(i64, i64)>,
}

impl Watch {
    fn is_set_forward_since_told(&self) -> bool {
        self.told.zip(self.last).is_some_and(|((_, then_ms), (last, _))| last.set_by_ms > then_ms)
    }

    pub fn read(&mut self, Time { steady_ms, unix_ms }: Time) -> Reading {
        let first =
            Reading { unix_ms, process: unix_ms, set_by_ms: 0, unset_for_ms: 0, set_range_ms: [0; 2], settings: 0 };
        let (last, last_ms) = self.last.unwrap_or((first, steady_ms));
        // Callers on several threads can read the clock in one order and arrive in another.
        let passed_ms = steady_ms.wrapping_sub(last_ms);
        let step_ms = unix_ms.wrapping_sub(last.unix_ms).wrapping_sub(passed_ms).cast_signed();
        let reading = if step_ms.unsigned_abs() > CLOCK_SLACK_MS {
            let (set_by_ms, [lowest_ms, highest_ms]) = (last.set_by_ms.saturating_add(step_ms), last.set_range_ms);
            let set_range_ms = [lowest_ms.min(set_by_ms), highest_ms.max(set_by_ms)];
            Reading { unix_ms, set_by_ms, unset_for_ms: 0, set_range_ms, settings: last.settings + 1, ..last }
        } else {
            Reading { unix_ms, unset_for_ms: last.unset_for_ms.saturating_add_signed(passed_ms.cast_signed()), ..last }
        };
        self.last = Some((reading, steady_ms));
        reading
    }
}
