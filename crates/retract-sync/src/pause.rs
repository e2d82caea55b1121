//! A wait that allows for round trips.

use crate::Node;

/// It goes by the present round trip. One that was measured behind a long queue must not hold anything up once that has drained.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pause {
    /// When it would end if messages took no time.
    least_end_ms: u64,
    /// In thousandths.
    round_trips: u64,
}

impl Pause {
    pub fn new(now_ms: u64, least_ms: u64, round_trips: u64) -> Self {
        Self::part_of(now_ms, least_ms, round_trips, 1_000)
    }

    /// So many `thousandths` of such a wait.
    pub fn part_of(now_ms: u64, least_ms: u64, round_trips: u64, thousandths: u64) -> Self {
        Self { least_end_ms: now_ms + least_ms * thousandths / 1_000, round_trips: round_trips * thousandths }
    }

    pub fn end_ms(self, round_trip_ms: u64) -> u64 {
        self.least_end_ms + self.round_trips * round_trip_ms / 1_000
    }
}

impl Node {
    pub(crate) fn is_over(&self, pause: Pause) -> bool {
        self.now.steady_ms >= pause.end_ms(self.slowest_round_trip_ms())
    }
}
