//! One running peer: the sockets, clock, disk and threads around the service and its replication state machine.
//!
//! [`Peer::start`] puts the parts together. Clients and links reach the state machine through the service's `Core`,
//! and the shell carries out what it asks for.

pub mod access;
mod allowance;
mod clock;
mod config;
mod disk;
mod driver;
mod memory;
mod metrics;
mod net;
mod news;
mod peer;
mod rhythm;
mod shell;

pub use clock::now_ms;
pub use config::{Config, StartError, Transport};
pub use peer::{Peer, check_readable, found};
pub use retract_service::openapi;
pub use retract_sync::{DocId, Level, Membership, Node, Profile, Tuning};
use shell::Shell;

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
