//! Makes a busy peer work in ticks.
//!
//! Woken for every packet, a peer spends most of its time on waking, on small commits and on packets of its own. So
//! while changes come thick and fast, the loop sleeps between ticks. In each it reads all that has arrived, commits it
//! and writes all that follows from it. A quiet peer never sleeps on work, and nor does one that has no time left.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A save crosses two peers and comes back, so it takes three or four ticks. Shorter ones cost more packets.
const TICK: Duration = Duration::from_micros(2_300);
/// How long a tick waits for its commit. The answers that a slower one holds up leave with a later tick.
pub const COMMIT_WAIT: Duration = Duration::from_millis(1);
/// Changes a second. With fewer, most ticks would have nothing to gather.
const BUSY_RATE: f64 = 1_000.0;
/// Writers who wait for each answer slow down under ticks, and so stop them. That is noticed much sooner than ticks
/// are tried again, so such writers keep most of their speed.
const QUIET_WINDOW: Duration = Duration::from_millis(100);
const BUSY_WINDOW: Duration = Duration::from_millis(16);

pub struct Rhythm(Mutex<State>);

struct State {
    busy: bool,
    /// When the present window began, and the node's count of changes then.
    window: (Instant, u64),
    tick_began: Instant,
}

impl Rhythm {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(State { busy: false, window: (now, 0), tick_began: now }))
    }

    /// Takes the count of all changes applied so far, and says whether the peer is busy.
    pub fn review(&self, now: Instant, changes: u64) -> bool {
        let mut state = self.state();
        let (elapsed, before) = (now - state.window.0, state.window.1);
        if elapsed >= if state.busy { BUSY_WINDOW } else { QUIET_WINDOW } {
            // Lower to stay than to begin, since a short window's count varies more.
            let rate = if state.busy { BUSY_RATE / 2.0 } else { BUSY_RATE };
            state.busy = (changes - before) as f64 >= rate * elapsed.as_secs_f64();
            state.window = (now, changes);
        }
        state.busy
    }

    /// For the loop's thread, when it has nothing left to do. It sleeps deaf to its sockets, which spares their
    /// senders the cost of waking it too.
    pub fn rest(&self) {
        let state = self.state();
        let left = (state.tick_began + TICK).saturating_duration_since(Instant::now());
        let busy = state.busy;
        drop(state);
        if busy && !left.is_zero() {
            std::thread::sleep(left);
        }
    }

    pub fn wake(&self) {
        self.state().tick_began = Instant::now();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a second that is spent in ticks, at one rate of changes out of them and another in them.
    fn busy_share(quiet_rate: f64, busy_rate: f64) -> f64 {
        let start = Instant::now();
        let (rhythm, mut changes, mut busy, mut busy_ms) = (Rhythm::new(start), 0.0, false, 0);
        for ms in 1..=1_000 {
            changes += if busy { busy_rate } else { quiet_rate } / 1e3;
            busy = rhythm.review(start + Duration::from_millis(ms), changes as u64);
            busy_ms += u32::from(busy);
        }
        f64::from(busy_ms) / 1e3
    }

    #[test]
    fn only_a_steady_stream_keeps_the_ticks_going() {
        assert_eq!(busy_share(900.0, 900.0), 0.0);
        assert!(busy_share(1_200.0, 1_200.0) > 0.85);
        assert!(busy_share(3_000.0, 150.0) < 0.15, "one writer who waits for each save");
    }
}
