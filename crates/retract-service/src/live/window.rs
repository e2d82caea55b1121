//! How far an agent may stream ahead of a peer that has more to do than it can.
//!
//! What an agent has sent lies unread in its socket, where nothing can be timed or refused. So the peer times each *stretch*,
//! from a frame's arrival until it finds the socket empty. An agent that keeps to its window empties it after each burst.

use std::time::Duration;

use retract_api::live::Slow;

/// A burst should take about so long. A longer stretch has the agent told.
const BURST: Duration = Duration::from_millis(100);
/// After so long, what is still unread is refused, if the peer was full for half of that.
const LONGEST_STRETCH: Duration = Duration::from_secs(1);
/// No turn counts for more, so that one stall of the machine refuses nobody.
const LONGEST_TURN: Duration = Duration::from_millis(250);

pub(super) struct Stretch {
    /// When the last turn ended, and how long those so far count for.
    turned: Duration,
    lasted: Duration,
    while_full: Duration,
    frames: u32,
    /// The least window that the agent has been given in it.
    told: Option<u32>,
}

impl Stretch {
    pub fn new(now: Duration) -> Self {
        Self { turned: now, lasted: Duration::ZERO, while_full: Duration::ZERO, frames: 0, told: None }
    }

    pub fn count_turn(&mut self, now: Duration, ends_frame: bool, is_full: impl FnOnce() -> bool) {
        let turn = (now - std::mem::replace(&mut self.turned, now)).min(LONGEST_TURN);
        self.lasted += turn;
        if self.told.is_some() && is_full() {
            self.while_full += turn;
        }
        self.frames += u32::from(ends_frame);
    }

    /// What to tell the agent, if that is news. `is_full` is asked only once the stretch is long.
    pub fn advice(&mut self, now: Duration, is_full: impl FnOnce() -> bool) -> Option<Slow> {
        let lasted = self.lasted + (now - self.turned);
        (lasted >= BURST).then_some(())?;
        let window = ((self.frames as f32 * BURST.div_duration_f32(lasted)) as u32).max(1);
        (self.told.is_none_or(|told| 2 * window <= told) && is_full()).then_some(())?;
        Some(Slow { window: *self.told.insert(window) })
    }

    /// The agent has been told, and is still far ahead.
    pub fn is_overdrawn(&self) -> bool {
        self.lasted >= LONGEST_STRETCH && self.while_full >= LONGEST_STRETCH / 2
    }
}
