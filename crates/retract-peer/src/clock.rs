//! The peer's only sources of time and chance.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use retract_service::Task;
use retract_sync::Time;

/// Milliseconds since 1970 on this machine's clock, which may jump.
pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    ring::rand::generate(&ring::rand::SystemRandom::new()).expect("the system has a source of randomness").expose()
}

/// Counts the node's steady time from the peer's start.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started: Instant,
    error_ms: i64,
}

impl Clock {
    pub fn start(error_ms: i64) -> Self {
        Self { started: Instant::now(), error_ms }
    }

    pub fn instant(self, steady_ms: u64) -> Instant {
        self.started + Duration::from_millis(steady_ms)
    }
}

impl retract_service::Clock for Clock {
    fn now(&self) -> Time {
        Time { steady_ms: self.elapsed().as_millis() as u64, unix_ms: now_ms().saturating_add_signed(self.error_ms) }
    }

    fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    fn sleep_until(&self, elapsed: Duration) -> Task {
        Box::pin(tokio::time::sleep_until((self.started + elapsed).into()))
    }
}
