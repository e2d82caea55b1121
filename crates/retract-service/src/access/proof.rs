//! How a laptop shows a server that it has seen a token, without storing anything that would serve as one.
//!
//! A proof is the token's claims and the hash of the whole token. Ed25519 signs the same claims the same way each time,
//! so a server can make the token again and compare. Expiry and revocation are not checked: the work may have been
//! done before either, and refusing it would strand all that the laptop's owner has written since.

use retract_sync::{Grant, Notary};
use ring::signature::Ed25519KeyPair;

use super::Claims;
use super::claims::{sign, split};

fn digest(token: &str) -> blake3::Hash {
    blake3::derive_key("retract 1: proof of a token", token.as_bytes()).into()
}

/// What the token allows in words, and its proof. `None` if it cannot write.
pub fn proof_of(token: &str, claims: &Claims) -> Option<(String, String)> {
    let scope = serde_json::to_string(&(&claims.author, claims.kind, &claims.docs)).expect("claims are plain data");
    let (signed, _) = split(token).ok().filter(|_| claims.can_write())?;
    Some((scope, format!("{signed} {}", digest(token).to_hex())))
}

pub fn notary(seal_key: [u8; 32], token_key: Ed25519KeyPair) -> Notary {
    let check_proof = move |proof: &str| {
        let (signed, shown) = proof.split_once(' ')?;
        let sound = blake3::Hash::from_hex(shown).ok()? == digest(&sign(signed, &token_key));
        let claims = Claims::from_signed_part(signed).ok().filter(|claims| sound && claims.can_write())?;
        let docs = claims.docs.map(|docs| docs.iter().filter_map(|doc| doc.parse().ok()).collect());
        Some(Grant { author: claims.author, kind: claims.kind.into(), docs })
    };
    Notary { seal_key, check_proof: Box::new(check_proof) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::Kind;

    fn key(seed: u8) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap()
    }

    #[test]
    fn only_someone_who_saw_a_token_can_prove_it_and_the_proof_does_not_hold_it() {
        let proof = |author, seed| {
            let claims = Claims::issue(author, Kind::Agent, 0, 1);
            let token = claims.to_token(&key(seed));
            let (_, proof) = proof_of(&token, &claims).unwrap();
            assert!(!proof.contains(token.rsplit('.').next().unwrap()));
            proof
        };
        let check = notary([0; 32], key(1)).check_proof;
        assert_eq!(check(&proof("drafter", 1)).unwrap().author, "drafter");
        assert_eq!(check(&proof("drafter", 2)), None);
        let (own, other) = (proof("drafter", 1), proof("ada", 2));
        assert_eq!(check(&format!("{} {}", other.split_once(' ').unwrap().0, own.split_once(' ').unwrap().1)), None);
    }
}
