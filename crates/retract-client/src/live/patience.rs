//! How long a peer may be silent before its client moves on.

use std::time::{Duration, Instant};

const LEAST: Duration = Duration::from_millis(200);
pub(super) const MOST: Duration = Duration::from_secs(5);
/// The limit is this many times the longest silence that a living peer has lately kept.
const MARGIN: u32 = 3;
/// A ping gets half of the limit, so this leaves its answer twice the time that it needs.
const ROUND_TRIPS: u32 = 4;
const PER_RESEND: Duration = Duration::from_millis(20);
const HALF_LIFE: Duration = Duration::from_secs(10);

/// Tells a dead peer from a busy one. Only silence counts, while the peer owes an answer or a `pong`: any frame shows
/// that it lives, and moving would only add to its load and to the next one's.
///
/// The limit is short on a punctual cluster, grows with the silences that turned out to end, and doubles with each move.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// What the distance to the peer alone calls for.
    least: Duration,
    limit: Duration,
    set_at: Instant,
}

impl Patience {
    pub fn new(now: Instant) -> Self {
        Self { least: LEAST, limit: LEAST, set_at: now }
    }

    /// A connection was made, with this [round trip](super::Receiver::round_trip).
    pub fn connected(&mut self, round_trip: Duration) {
        self.least = (round_trip * ROUND_TRIPS).clamp(LEAST, MOST);
    }

    fn limit(&self, now: Instant) -> Duration {
        let halvings = now.saturating_duration_since(self.set_at).div_duration_f32(HALF_LIFE);
        self.limit.mul_f32(0.5_f32.powf(halvings)).max(self.least)
    }

    /// The limit while so many requests are answered but unsaved. A move sends them all again, to a peer that may lack
    /// what they build on, so a client that has many waits longer.
    pub fn limit_holding(&self, now: Instant, unsaved: usize) -> Duration {
        (self.limit(now) + PER_RESEND.mul_f64(unsaved.saturating_sub(1) as f64)).min(MOST)
    }

    /// A frame came after the peer had owed one for `silence`.
    pub fn heard(&mut self, now: Instant, silence: Duration) {
        if silence * MARGIN > self.least {
            self.raise(now, silence * MARGIN);
        }
    }

    /// The peer has said how late it runs. An answer takes it two turns of its loop.
    pub fn expect(&mut self, now: Instant, late_ms: u32) {
        self.heard(now, 2 * Duration::from_millis(late_ms.into()));
    }

    /// A connection was lost or given up. Returns how long to wait before the next: nothing at first, and then a random
    /// time, so that an overloaded peer's clients do not come back together.
    pub fn lost(&mut self, now: Instant) -> Duration {
        let limit = self.limit(now);
        self.raise(now, limit * 2);
        crate::transport::jitter((limit - self.least) / 4)
    }

    fn raise(&mut self, now: Instant, limit: Duration) {
        (self.limit, self.set_at) = (limit.clamp(self.limit(now), MOST), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ping_always_has_time_to_reach_the_peer_and_come_back() {
        let now = Instant::now();
        let mut patience = Patience::new(now);
        for round_trip in [260, 1_000, 100, 1].map(Duration::from_millis) {
            patience.connected(round_trip);
            for later in [now, now + Duration::from_secs(600)] {
                assert!(patience.limit_holding(later, 0) / 2 >= 2 * round_trip);
            }
        }
        assert_eq!(patience.limit_holding(now + HALF_LIFE, 0), LEAST);
    }

    #[test]
    fn it_grows_with_slowness_and_with_each_move_and_then_comes_back() {
        let now = Instant::now();
        let mut patience = Patience::new(now);
        let limit_ms = |patience: &Patience, now| (patience.limit(now).as_secs_f32() * 1000.0).round();
        assert_eq!(
            [1, 11, 1_000].map(|unsaved| (patience.limit_holding(now, unsaved).as_secs_f32() * 10.0).round()),
            [2.0, 4.0, 50.0]
        );
        patience.heard(now, Duration::from_millis(20));
        assert_eq!((limit_ms(&patience, now), patience.lost(now)), (200.0, Duration::ZERO));
        assert_eq!(limit_ms(&patience, now), 400.0);
        patience.heard(now, Duration::from_millis(300));
        assert_eq!(limit_ms(&patience, now), 900.0);
        assert!((0..9).map(|_| patience.lost(now)).all(|pause| !pause.is_zero()));
        assert_eq!(limit_ms(&patience, now), 5_000.0);
        assert_eq!(limit_ms(&patience, now + Duration::from_secs(60)), 200.0);
    }
}
