//! One running peer: the sockets, clock and disk around the replication state machine, and the HTTP API on top.

pub mod access;
mod clock;
mod net;

pub use clock::now_ms;
pub use net::forward::{ForwardError, Forwarded, Repeat};
