//! How far away the peers are, so that a long line is not taken for their silence.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;

use crate::transport::lock;

/// On a long line every limit grows by this many round trips: a new connection takes up to three before its answer.
const ROUND_TRIPS: u32 = 4;
/// Neither the line nor an upload on it adds more to a health call's limit.
pub(crate) const MOST_ALLOWED: Duration = Duration::from_millis(7500);
/// A client that has yet to hear from any peer allows for round trips this long.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(2200);

/// The round trip, and when a peer last answered. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Distance(Arc<Mutex<Option<(Duration, Instant)>>>);

impl Distance {
    /// A health call waits for nothing, so its time is the line's.
    pub fn note_health(&self, took: Duration) {
        *lock(&self.0) = Some((took, Instant::now()));
    }

    /// Any other call may have waited, so it can only show that the line is shorter.
    pub fn note_answer(&self, took: Duration) {
        let mut known = lock(&self.0);
        *known = Some((known.map_or(took, |(round_trip, _)| round_trip.min(took)), Instant::now()));
    }

    pub fn has_heard_since(&self, then: Instant) -> bool {
        lock(&self.0).is_some_and(|(_, heard)| heard >= then)
    }

    /// What the line adds to a limit.
    pub fn allowance(&self) -> Duration {
        lock(&self.0).map_or(Duration::ZERO, |(round_trip, _)| MOST_ALLOWED.min(round_trip * ROUND_TRIPS))
    }
}

/// How long a new connection's first answer takes on the longest line.
pub(crate) fn slowest_answer(has_tls: bool) -> Duration {
    LONGEST_ROUND_TRIP * if has_tls { 3 } else { 2 }
}
