//! One running peer: the sockets, clock, disk and threads around the service and its replication state machine.
//!
//! [`Peer::start`] puts the parts together. Clients and links reach the state machine through the service's `Core`,
//! and the shell carries out what it asks for.

pub mod access;
mod clock;
mod config;
mod disk;
mod driver;
mod memory;
mod metrics;
mod net;
mod peer;
mod rhythm;
mod shell;

pub use clock::now_ms;
pub use config::{Config, StartError, Transport};
pub use peer::Peer;
pub use retract_service::openapi;
pub use retract_sync::{Node, Profile, Tuning};
use shell::Shell;
