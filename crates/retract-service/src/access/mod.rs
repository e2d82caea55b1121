//! What a token says, and whether it is still good.

mod claims;
mod gate;
mod proof;

pub use claims::{Claims, Kind, Source};
pub use gate::{Denied, Gate};
pub use proof::notary;
pub(crate) use proof::proof_of;
pub use retract_sync::Revocation;
