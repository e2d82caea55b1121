//! One running peer: the sockets, clock and disk around the replication state machine, and the HTTP API on top.
//!
//! [`Peer::start`] puts the parts together. The API and the links reach the state machine through [`Core`], and the
//! driver carries out what it asks for.

pub mod access;
mod api;
mod clock;
mod config;
mod disk;
mod driver;
mod handle;
mod memory;
mod metrics;
mod net;
mod peer;
mod rhythm;

pub use api::openapi;
pub use clock::now_ms;
pub use config::{Config, StartError, Transport};
pub use handle::{Core, Pending};
pub use net::forward::{ForwardError, Forwarded, Repeat};
pub use peer::Peer;
pub use retract_sync::{Profile, Tuning};
