//! Wall-clock microseconds that never step back, so that times can be set beside faults noted on other machines.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

pub(crate) const SECOND_US: u64 = 1_000_000;

static ORIGIN: LazyLock<(Instant, u64)> =
    LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64));

/// Microseconds since 1970.
pub fn now_us() -> u64 {
    micros_at(Instant::now())
}

pub(crate) fn micros_at(instant: Instant) -> u64 {
    ORIGIN.1 + instant.saturating_duration_since(ORIGIN.0).as_micros() as u64
}

pub(crate) fn instant(at_us: u64) -> tokio::time::Instant {
    (ORIGIN.0 + Duration::from_micros(at_us.saturating_sub(ORIGIN.1))).into()
}

pub(crate) async fn sleep_until(at_us: u64) {
    tokio::time::sleep_until(instant(at_us)).await;
}

pub(crate) async fn sleep_ms(milliseconds: u64) {
    tokio::time::sleep(Duration::from_millis(milliseconds)).await;
}

pub(crate) fn micros(seconds: f64) -> u64 {
    (seconds * SECOND_US as f64) as u64
}
