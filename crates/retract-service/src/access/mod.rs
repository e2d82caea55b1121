//! What a token says, and whether it is still good.

mod claims;
mod gate;

pub use claims::{Claims, Kind, Revocation};
pub use gate::{Denied, Gate};
