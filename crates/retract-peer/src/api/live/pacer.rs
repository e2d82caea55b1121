//! Trades a few milliseconds for fewer packets, and only when the peer is busy.
//!
//! A packet costs the kernel and the network more than the edit in it costs the peer. So the more frames a peer writes,
//! the longer it *holds* news for a busy socket, and what gathers meanwhile shares one frame. A quiet peer holds nothing.

/// The hold is worked out anew after each window.
const WINDOW_MS: u64 = 100;
/// Frames in a window that cost no delay, so 1,000 a second. One client that waits for each answer stays about there.
/// Each doubling beyond adds a millisecond of hold. More would cost latency and, as frames leave in bursts, save little.
const FREE_FRAMES: u64 = 100;
/// A timer that fires this late shows a peer that is short of processor time.
const LATE_MS: u64 = 10;
/// Such a peer makes everyone wait anyway, so it holds for longer, until it is punctual in four windows out of five.
const STRETCH_UP_US: u64 = 2_000;
const STRETCH_DOWN_US: u64 = 500;
const MOST_STRETCH_US: u64 = 40_000;

#[derive(Default)]
pub struct Pacer {
    window_ms: u64,
    frames: u64,
    late: bool,
    /// Frames in a window, smoothed so that the hold and the frames that it saves do not swing against each other.
    usual_frames: u64,
    stretch_us: u64,
}

impl Pacer {
    pub fn hold_ms(&mut self, now_ms: u64) -> u64 {
        self.advance(now_ms);
        let doublings = (self.usual_frames / FREE_FRAMES).checked_ilog2();
        doublings.map_or(0, |doublings| u64::from(doublings) + self.stretch_us / 1_000)
    }

    /// Counts frames, the oldest of which were written `late_ms` after they were due.
    pub fn count(&mut self, now_ms: u64, frames: u64, late_ms: u64) {
        self.advance(now_ms);
        self.frames += frames;
        self.late |= late_ms >= LATE_MS;
    }

    fn advance(&mut self, now_ms: u64) {
        let windows = now_ms.saturating_sub(self.window_ms) / WINDOW_MS;
        if windows == 0 {
            return;
        }
        let stretch_us = if self.late { self.stretch_us + STRETCH_UP_US + STRETCH_DOWN_US } else { self.stretch_us };
        *self = Self {
            window_ms: self.window_ms + windows * WINDOW_MS,
            usual_frames: (self.usual_frames + self.frames) >> windows.min(63),
            stretch_us: stretch_us.saturating_sub(windows * STRETCH_DOWN_US).min(MOST_STRETCH_US),
            ..Self::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_is_held_while_the_peer_is_busy_and_for_longer_while_it_is_late() {
        let (mut pacer, mut now_ms) = (Pacer::default(), 0);
        let mut after_ten_seconds_of = |frames_a_second: u64, late_ms| {
            for _ in 0..100 {
                now_ms += 100;
                pacer.count(now_ms, frames_a_second / 10, late_ms);
            }
            pacer.hold_ms(now_ms)
        };
        assert_eq!(after_ten_seconds_of(1_000, 0), 0);
        assert_eq!(after_ten_seconds_of(2_100, 0), 1);
        assert_eq!(after_ten_seconds_of(9_000, 1), 3);
        assert_eq!(after_ten_seconds_of(9_000, 30), 43);
        assert_eq!(after_ten_seconds_of(9_000, 1), 3);
        assert_eq!(after_ten_seconds_of(10, 30), 0);
    }
}
