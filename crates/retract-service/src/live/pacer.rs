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
/// A crowded room's frames are most of a hot replica's packets, so its hold is longer.
const CROWD_EXTRA_MS: u64 = 3;
/// Each late window adds to that, up to a limit, and each punctual one takes a little off.
const STRETCH_UP_US: u64 = 2_000;
const STRETCH_DOWN_US: u64 = 40;
const MOST_STRETCH_US: u64 = 3_000;

/// How long news may be held for a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    pub usual_ms: u64,
    pub crowded_ms: u64,
}

#[derive(Default)]
pub struct Pacer {
    window_ms: u64,
    frames: u64,
    late: bool,
    /// Frames in a window, smoothed so that the hold and the frames that it saves do not swing against each other.
    usual_frames: u64,
    stretch_us: u64,
    /// What the host asks for besides, when its loop is short of time.
    pub extra_ms: u64,
}

impl Pacer {
    pub fn hold(&mut self, now_ms: u64) -> Hold {
        self.advance(now_ms);
        let Some(doublings) = (self.usual_frames / FREE_FRAMES).checked_ilog2() else {
            return Hold { usual_ms: 0, crowded_ms: 0 };
        };
        let usual_ms = u64::from(doublings) + self.extra_ms;
        Hold { usual_ms, crowded_ms: usual_ms + CROWD_EXTRA_MS + self.stretch_us / 1_000 }
    }

    /// Counts frames, the oldest of which were written `late_ms` after they were due.
    pub fn count(&mut self, now_ms: u64, frames: u64, late_ms: u64) {
        self.advance(now_ms);
        self.frames += frames;
        self.late |= late_ms >= LATE_MS;
    }

    fn advance(&mut self, now_ms: u64) {
        let windows = now_ms.saturating_sub(self.window_ms) / WINDOW_MS;
        if windows > 0 {
            let late = u64::from(self.late);
            let stretch_us = (self.stretch_us + late * STRETCH_UP_US).min(MOST_STRETCH_US);
            self.stretch_us = stretch_us.saturating_sub((windows - late) * STRETCH_DOWN_US);
            self.usual_frames = (self.usual_frames + self.frames) >> windows.min(63);
            (self.window_ms, self.frames, self.late) = (self.window_ms + windows * WINDOW_MS, 0, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_is_held_while_the_peer_is_busy_and_in_a_crowd_for_longer_while_it_is_late() {
        let (mut pacer, mut now_ms) = (Pacer::default(), 0);
        let mut after_20_seconds_of = |frames_a_second: u64, late_windows_in_ten| {
            for window in 0..200 {
                now_ms += 100;
                pacer.count(now_ms, frames_a_second / 10, if window % 10 < late_windows_in_ten { 30 } else { 1 });
            }
            let Hold { usual_ms, crowded_ms } = pacer.hold(now_ms);
            (usual_ms, crowded_ms)
        };
        assert_eq!(after_20_seconds_of(900, 0), (0, 0));
        assert_eq!(after_20_seconds_of(2_100, 0), (1, 4));
        assert_eq!(after_20_seconds_of(9_000, 1), (3, 8));
        assert_eq!(after_20_seconds_of(9_000, 10), (3, 9));
        assert_eq!(after_20_seconds_of(9_000, 0), (3, 6));
        assert_eq!(after_20_seconds_of(10, 10), (0, 0));
    }
}
