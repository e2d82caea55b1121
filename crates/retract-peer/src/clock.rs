//! The peer's only sources of time and chance.

use std::time::{SystemTime, UNIX_EPOCH};

/// Milliseconds since 1970 on this machine's clock, which may jump.
pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    ring::rand::generate(&ring::rand::SystemRandom::new()).expect("the system has a source of randomness").expose()
}
