//! Trades a few milliseconds for fewer packets, and only when the peer is busy.
//!
//! A packet costs the kernel and the network more than the edit in it costs the peer. While live sockets are written
//! to more often than a budget allows, each socket leaves a gap after a write, and what gathers meanwhile shares the
//! next one. A quiet socket, and any socket of a quiet peer, is written to at once.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// The gap grows or shrinks by one step after each window.
const WINDOW: Duration = Duration::from_millis(20);
const STEP: Duration = Duration::from_millis(1);
/// Leaves a keystroke most of its 20 ms. Gaps of 10 ms saved no more packets.
const MAX_STEPS: u32 = 6;
/// Writes in a window, so 1,000 a second. One client that waits for each answer stays about there, unslowed.
const BUDGET: u32 = 20;

pub struct Pacer(Mutex<State>);

struct State {
    window: Instant,
    writes: u32,
    steps: u32,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(State { window: now, writes: 0, steps: 0 }))
    }

    /// Waits until a socket that was last written to at `last` may be written to again, and counts that write.
    ///
    /// A change costs a packet for each client in its `company`, so the gap is at most a step for each of them.
    pub async fn client_turn(&self, last: &mut Instant, company: usize) {
        let now = Instant::now();
        // Timers fire on the next whole millisecond, which adds half of one on average.
        let due = *last + self.gap(now).min(STEP * company as u32).saturating_sub(STEP / 2);
        *last = now;
        if due > now {
            tokio::time::sleep_until(due.into()).await;
            *last = Instant::now();
        }
    }

    fn gap(&self, now: Instant) -> Duration {
        let mut state = self.0.lock().expect("no holder of the lock panics");
        let elapsed = now.saturating_duration_since(state.window);
        if elapsed >= WINDOW {
            let windows = elapsed.div_duration_f32(WINDOW) as u32;
            let over = state.writes > BUDGET.saturating_mul(windows);
            let steps = if over { MAX_STEPS.min(state.steps + 1) } else { state.steps.saturating_sub(windows) };
            *state = State { window: now, writes: 0, steps };
        }
        state.writes += 1;
        STEP * state.steps
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_a_gap_only_while_the_budget_is_exceeded() {
        let mut now = Instant::now();
        let pacer = Pacer::new(now);
        let mut after_a_second_of = |writes_a_second: u32| {
            let write = |_| {
                now += Duration::from_secs(1) / writes_a_second;
                pacer.gap(now)
            };
            (0..writes_a_second).map(write).fold(Duration::ZERO, |_, gap| gap)
        };
        assert_eq!(after_a_second_of(900), Duration::ZERO);
        assert_eq!(after_a_second_of(5_000), STEP * 6);
        assert_eq!(after_a_second_of(2), Duration::ZERO);
    }
}
