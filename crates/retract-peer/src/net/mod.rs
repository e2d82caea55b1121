//! Everything that touches a socket.

pub mod forward;
pub mod secure;
