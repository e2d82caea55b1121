//! One running peer: the sockets, clock, disk and threads around the service and its replication state machine.
//!
//! [`Peer::start`] puts the parts together. Clients and links reach the state machine through the service's `Core`,
//! and the shell carries out what it asks for. A server has one of each for every core that it uses: its `lanes`.

pub mod access;
mod access_log;
mod allowance;
mod clock;
mod config;
mod disk;
mod driver;
mod folders;
mod lane;
mod lanes;
mod memory;
mod metrics;
mod net;
mod news;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
mod pages;
mod peer;
mod priority;
mod rhythm;
mod search;
mod shell;
mod sign_in;
mod workers;

pub use allowance::usual_memory_budget;
pub use clock::now_ms;
pub use config::{Config, StartError, Transport};
pub use folders::{check_readable, lane_dirs, stored_cores};
pub use peer::{Peer, found};
pub use retract_service::openapi;
pub use retract_sync::{DocId, Level, MAX_LANES, Membership, Node, Profile, StoredLanes, Tuning};
use shell::Shell;
pub use sign_in::Oidc;

/// Makes every panic end the process, but for one in a request's work on a document. The runtime would otherwise drop
/// a task that panics, and go on without it.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !retract_sync::is_containing() {
            std::process::abort();
        }
    }));
}
