//! Makes a busy peer work in ticks.
//!
//! Woken for every packet, a peer spends most of its time on waking, on small commits and on packets of its own. So
//! while changes come thick and fast, the loop sleeps between ticks. In each it reads all that has arrived, commits it
//! and writes all that follows from it. A quiet peer never sleeps on work, and nor does one that has no time left,
//! or one that a revert is passing through.
//!
//! A loop that has too little rest is under *strain*: its ticks grow, and news for clients is held for longer. Left to fill
//! up, it would batch as much by falling behind, but every step of a save would then queue, and its workers would starve.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A save crosses two peers and comes back, so it takes three or four ticks. Shorter ones cost more packets.
const TICK: Duration = Duration::from_micros(2_300);
/// What full strain adds to a tick, and to the hold.
const MOST_EXTRA_TICK: Duration = Duration::from_millis(9);
const MOST_EXTRA_HOLD: Duration = Duration::from_millis(60);
/// Strain grows while the loop works more than this share of its time, and falls while it works less.
const WORK_SHARE: f64 = 0.8;
/// Strain a second, for each whole share of difference. A loop with no rest is at full strain after a second or so, and one
/// long request hardly moves it.
const STRAIN_RATE: f64 = 4.0;
const LASTING_STRAIN: f64 = 0.1;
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
    is_hurried: bool,
    /// When the present window began, and the node's count of changes then.
    window: (Instant, u64),
    tick_began: Instant,
    flushed: Instant,
    /// When the loop last ran out of work, and how long it has had none in this window.
    parked: Instant,
    rested: Duration,
    /// From 0 to 1.
    strain: f64,
}

impl State {
    /// A revert waits for a tick on each machine before that can hurry. So ticks grow only when holding has not been enough.
    fn extra_tick(&self) -> Duration {
        MOST_EXTRA_TICK.mul_f64(self.strain.powi(3))
    }
}

impl Rhythm {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(State {
            busy: false,
            is_hurried: false,
            window: (now, 0),
            tick_began: now,
            flushed: now,
            parked: now,
            rested: Duration::ZERO,
            strain: 0.0,
        }))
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
            let work_share = 1.0 - std::mem::take(&mut state.rested).div_duration_f64(elapsed);
            let excess = work_share - WORK_SHARE;
            state.strain = (state.strain + STRAIN_RATE * excess * elapsed.as_secs_f64()).clamp(0.0, 1.0);
        }
        state.busy
    }

    pub fn set_hurried(&self, is_hurried: bool) {
        self.state().is_hurried = is_hurried;
    }

    /// Whether it has had too little rest for longer than one slow request takes.
    pub fn is_strained(&self) -> bool {
        self.state().strain > LASTING_STRAIN
    }

    pub fn extra_tick(&self) -> Duration {
        self.state().extra_tick()
    }

    /// A loop with a backlog looks at its sockets after each round, but commits and sends only once in a tick. Gives how long
    /// that is off, unless it is to be done now.
    pub fn put_off_flush(&self, now: Instant, has_backlog: bool) -> Option<Duration> {
        let mut state = self.state();
        let rest = (state.flushed + state.extra_tick()).saturating_duration_since(now);
        if has_backlog && !state.is_hurried && !rest.is_zero() {
            return Some(rest);
        }
        state.flushed = now;
        None
    }

    /// How much longer than usual news for clients should be held.
    pub fn extra_hold(&self) -> Duration {
        MOST_EXTRA_HOLD.mul_f64(self.state().strain)
    }

    /// For the loop's thread, when it has nothing left to do. It sleeps deaf to its sockets, which spares their
    /// senders the cost of waking it too. Unparking the thread ends the sleep.
    pub fn rest(&self) {
        let mut state = self.state();
        state.parked = Instant::now();
        let tick = TICK + state.extra_tick();
        let left = (state.tick_began + tick).saturating_duration_since(state.parked);
        let busy = state.busy && !state.is_hurried;
        drop(state);
        if busy && !left.is_zero() {
            std::thread::park_timeout(left);
        }
    }

    pub fn wake(&self) {
        let state = &mut *self.state();
        state.tick_began = Instant::now();
        state.rested += state.tick_began - state.parked;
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
    fn strain_settles_where_the_loop_has_its_rest_and_goes_with_the_load() {
        let (start, mut ms) = (Instant::now(), 0);
        let rhythm = Rhythm::new(start);
        let mut hold_ms_after = |time_ms: u64, work: fn(f64) -> f64| {
            for _ in 0..time_ms {
                ms += 1;
                let strain = rhythm.state().strain;
                rhythm.state().rested += Duration::from_millis(1).mul_f64(1.0 - work(strain));
                rhythm.review(start + Duration::from_millis(ms), 10 * ms);
            }
            (rhythm.extra_hold().as_secs_f64() * 1e3).round()
        };
        assert_eq!(hold_ms_after(5_000, |_| 0.6), 0.0);
        assert!(hold_ms_after(30, |_| 1.0) <= 2.0, "one long request");
        assert_eq!(hold_ms_after(5_000, |strain| 1.0 - 0.4 * strain), 30.0);
        assert_eq!(hold_ms_after(1_000, |_| 1.0), 60.0);
        assert_eq!(hold_ms_after(1_000, |_| 0.3), 0.0);
    }

    #[test]
    fn only_a_strained_loop_with_a_backlog_and_no_revert_puts_off_its_flush() {
        let flushes = |strain, has_backlog, is_hurried| {
            let start = Instant::now();
            let rhythm = Rhythm::new(start);
            rhythm.state().strain = strain;
            rhythm.set_hurried(is_hurried);
            (1..=100).filter(|round| rhythm.put_off_flush(start + *round * TICK, has_backlog).is_none()).count()
        };
        assert_eq!(flushes(1.0, true, false), 25);
        assert_eq!([flushes(0.0, true, false), flushes(1.0, false, false), flushes(1.0, true, true)], [100; 3]);
    }

    #[test]
    fn only_a_steady_stream_keeps_the_ticks_going() {
        assert_eq!(busy_share(900.0, 900.0), 0.0);
        assert!(busy_share(1_200.0, 1_200.0) > 0.85);
        assert!(busy_share(3_000.0, 150.0) < 0.15, "one writer who waits for each save");
    }
}
