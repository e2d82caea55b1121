//! Tokens, from their signing to their checking.

use super::*;

fn issued(key: &ClusterKey, author: &str) -> (Claims, String) {
    let claims = new_claims(author, Kind::Agent);
    let token = key.sign(&claims);
    (claims, token)
}

#[test]
fn a_token_is_good_until_it_expires_even_when_cached() {
    let key = ClusterKey::generate();
    let (claims, token) = issued(&key, "ada");
    let gate = key.gate();
    assert_eq!(*gate.verify(&token, claims.expires_ms - 1).unwrap(), claims);
    assert_eq!(gate.verify(&token, claims.expires_ms), Err(Denied::Expired));
}

#[test]
fn another_clusters_token_is_refused() {
    let (claims, token) = issued(&ClusterKey::generate(), "ada");
    assert_eq!(ClusterKey::generate().gate().verify(&token, claims.issued_ms), Err(Denied::Foreign));
}

#[test]
fn no_changed_or_shortened_token_passes() {
    let key = ClusterKey::generate();
    let (claims, token) = issued(&key, "ada");
    let gate = key.gate();
    for at in 0..token.len() {
        let other = if &token[at..=at] == "A" { "B" } else { "A" };
        let changed = format!("{}{other}{}", &token[..at], &token[at + 1..]);
        assert!(gate.verify(&changed, claims.issued_ms).is_err(), "changed at {at}");
        assert!(gate.verify(&token[..at], claims.issued_ms).is_err(), "cut at {at}");
    }
}

#[test]
fn revoking_an_id_spares_the_authors_other_tokens() {
    let key = ClusterKey::generate();
    let ((claims, revoked), (_, other)) = (issued(&key, "ada"), issued(&key, "ada"));
    let gate = key.gate();
    gate.verify(&revoked, claims.issued_ms).unwrap();
    gate.revoke(Revocation::Id(claims.id).to_string().parse().unwrap());
    assert_eq!(gate.verify(&revoked, claims.issued_ms), Err(Denied::Revoked));
    assert!(gate.verify(&other, claims.issued_ms).is_ok());
}

#[test]
fn revoking_an_author_spares_tokens_issued_later() {
    let key = ClusterKey::generate();
    let (claims, earlier) = issued(&key, "ada: the first");
    let later = key.sign(&Claims { issued_ms: claims.issued_ms + 1, ..claims.clone() });
    let gate = key.gate();
    let revocation = Revocation::Author { author: claims.author, until_ms: claims.issued_ms };
    gate.revoke(revocation.to_string().parse().unwrap());
    assert_eq!(gate.verify(&earlier, claims.issued_ms), Err(Denied::Revoked));
    assert!(gate.verify(&later, claims.issued_ms).is_ok());
}
