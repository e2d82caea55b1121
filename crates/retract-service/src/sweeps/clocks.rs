//! What the clocks read when a sweep began without word from some servers, worked out once those answer.

use retract_sync::{CLOCK_SLACK_MS, PeerId};
use serde::{Deserialize, Serialize};

use crate::docs::Found;

/// No two clocks drift apart by more than one part in this many.
const DRIFT: i128 = 200;
const MOST_SLOW_CLOCKS: usize = 64;

/// A clock that agreed with the median when the sweep began. Until a restart, it tells how long ago that was.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Witness {
    pub peer: PeerId,
    read_ms: u64,
    process: u64,
    set_by_ms: i64,
}

fn time(time_ms: i128) -> u64 {
    time_ms.max(0).try_into().unwrap_or(u64::MAX)
}

impl Witness {
    pub fn choose(found: &Found) -> Option<Self> {
        let clock = found.clocks.iter().find(|clock| clock.behind_ms.unsigned_abs() <= CLOCK_SLACK_MS)?;
        let (peer, it) = (clock.peer, clock.reading);
        Some(Self { peer, read_ms: it.unix_ms, process: it.process, set_by_ms: it.set_by_ms })
    }

    /// How long ago the sweep began, and when that was by the present median.
    fn look_back(&self, found: &Found) -> Option<(i128, i128)> {
        let clock = found.clocks.iter().find(|it| it.peer == self.peer && it.reading.process == self.process)?;
        let then_ms = i128::from(self.read_ms) + i128::from(clock.reading.set_by_ms) - i128::from(self.set_by_ms);
        let behind_ms = if clock.behind_ms.unsigned_abs() > CLOCK_SLACK_MS { clock.behind_ms } else { 0 };
        Some((i128::from(clock.reading.unix_ms) - then_ms, then_ms + i128::from(behind_ms)))
    }

    /// When the sweep began by the present median.
    pub fn began_ms(&self, found: &Found) -> Option<u64> {
        self.look_back(found).map(|(_, began_ms)| time(began_ms))
    }

    /// For each clock that was well behind `floor_ms`, the latest date that it can have given to earlier work.
    pub fn slow_clocks(&self, found: &Found, floor_ms: u64) -> Vec<(PeerId, u64)> {
        let Some((ago_ms, began_ms)) = self.look_back(found) else { return Vec::new() };
        let floor_ms = floor_ms.min(time(began_ms));
        let error_ms = i128::from(found.clocks_within_ms) + ago_ms.abs() / DRIFT;
        let bounds = found.clocks.iter().map(|clock| {
            let read_ms = i128::from(clock.reading.unix_ms) - ago_ms;
            // Until it was last set, or its process began, it may have been right.
            let set_ms = began_ms + ago_ms - i128::from(clock.reading.unset_for_ms);
            (clock.peer, time(read_ms.max(set_ms) + error_ms))
        });
        bounds
            .filter(|(_, until_ms)| until_ms.saturating_add(CLOCK_SLACK_MS) < floor_ms)
            .take(MOST_SLOW_CLOCKS)
            .collect()
    }
}
