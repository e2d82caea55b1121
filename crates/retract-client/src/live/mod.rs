//! The live WebSocket: [`Doc::live`](crate::Doc::live) gives one connection, and a [`Session`] outlives its peer.

mod following;
mod moving;
mod noting;
mod patience;
mod session;
mod socket;
mod watching;
mod window;

pub use patience::Patience;
pub use retract_api::live::*;
pub use session::Session;
pub use socket::{Receiver, Sender};
