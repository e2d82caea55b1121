//! One running peer: the sockets, clock and disk around the replication state machine, and the HTTP API on top.

pub mod access;
mod clock;

pub use clock::now_ms;
