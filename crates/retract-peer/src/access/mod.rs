//! Who may do what: the cluster's secret, the tokens and laptop credentials that it signs, and their checking.

mod key;
#[cfg(test)]
mod tests;
pub(crate) mod tls;

pub use key::{ClusterKey, Credential, KeyError, LaptopKey};
pub use retract_service::access::{Claims, Denied, Gate, Kind, Revocation};

use crate::clock::{now_ms, random};

/// Claims with a fresh ID and no limits, good for 90 days from now.
pub fn new_claims(author: &str, kind: Kind) -> Claims {
    Claims::issue(author, kind, now_ms(), u64::from_le_bytes(random()))
}
