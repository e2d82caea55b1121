//! Who may do what: the cluster's secret, the tokens and laptop credentials that it signs, and their checking.

mod claims;
mod gate;
mod key;
pub(crate) mod tls;

pub use claims::{Claims, Kind, Revocation};
pub use gate::{Denied, Gate};
pub use key::{ClusterKey, Credential, KeyError, LaptopKey};
