//! Real tokens, signed with one key for all runs.

use std::sync::LazyLock;

use retract_service::access::{Claims, Gate};
use ring::signature::Ed25519KeyPair;

static KEY: LazyLock<Ed25519KeyPair> = LazyLock::new(key);

fn key() -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&[7; 32]).expect("any 32 bytes are a seed")
}

pub(crate) fn notary() -> retract_sync::Notary {
    retract_service::access::notary([8; 32], key())
}

pub(crate) fn gate() -> Gate {
    Gate::of_server(key())
}

pub(crate) fn sign(claims: &Claims) -> String {
    claims.to_token(&KEY)
}
