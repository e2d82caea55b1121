//! Drives a Retract cluster through its public API alone. Only [`load::engine`] calls the engine itself.
//!
//! [`load`] measures waits under a firm's traffic. [`record`] writes down every request and answer of a workload that
//! hunts for races, for `retract-check` to judge. [`drill`] replaces every disk and machine of a cluster of its own.
//! `floor` serves the same traffic with only the unavoidable work, for comparison.
//! `docs/speed.md` and `docs/testing.md` are the manuals.

mod clock;
mod cluster;
pub mod drill;
#[cfg(target_os = "linux")]
pub mod floor;
pub mod load;
pub mod overload;
pub mod record;

pub use clock::now_us;
pub use cluster::Target;
