//! What the servers' clocks read in a survey, and whether they have been set since an earlier one.

use serde::{Deserialize, Serialize};

use crate::{PeerId, Time};

/// Clocks that are no further apart agree, and one that moves by no more has not been set.
pub const CLOCK_SLACK_MS: u64 = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub unix_ms: u64,
    /// The process's first reading. `set_by_ms` compares only within one process.
    pub process: u64,
    /// How far the clock has been set forward in all.
    pub set_by_ms: i64,
    /// How long it has run without being set, at least.
    pub unset_for_ms: u64,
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
}

impl Watch {
    pub fn read(&mut self, Time { steady_ms, unix_ms }: Time) -> Reading {
        let first = Reading { unix_ms, process: unix_ms, set_by_ms: 0, unset_for_ms: 0 };
        let (last, last_ms) = self.last.unwrap_or((first, steady_ms));
        let passed_ms = steady_ms.saturating_sub(last_ms);
        let step_ms = unix_ms.wrapping_sub(last.unix_ms).wrapping_sub(passed_ms).cast_signed();
        let reading = if step_ms.unsigned_abs() > CLOCK_SLACK_MS {
            Reading { unix_ms, set_by_ms: last.set_by_ms.saturating_add(step_ms), unset_for_ms: 0, ..last }
        } else {
            Reading { unix_ms, unset_for_ms: last.unset_for_ms + passed_ms, ..last }
        };
        self.last = Some((reading, steady_ms));
        reading
    }
}
