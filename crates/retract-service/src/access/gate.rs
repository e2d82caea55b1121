//! Checks tokens: the signature once, expiry and revocation every time.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};

use retract_sync::{FoldedName, Node};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use super::claims::{sign, split};
use super::{Claims, Revocation};

/// Above the number of authors that one peer serves. A full cache is emptied, which costs each a new check.
const CACHE_ENTRIES: usize = 16_384;

/// How much of its signature a token's stub keeps. That is too much to guess, and is all from the first half, which
/// does not give the second.
const STUB_CHARS: usize = 22;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denied {
    #[error("this is not a Retract token")]
    Malformed,
    #[error("this token was not issued by this cluster")]
    Foreign,
    #[error("this token has expired")]
    Expired,
    #[error("this token has been revoked")]
    Revoked,
    #[error("this user has been disabled; ask an admin")]
    Disabled,
}

/// Needs only the public half of the signing key, so a laptop can check tokens that it could never mint.
pub struct Gate {
    public_key: UnparsedPublicKey<[u8; 32]>,
    /// A server's, for checking stubs.
    signing_key: Option<Ed25519KeyPair>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By the hash of the token, so that neither memory nor the time of a look-up gives a token away.
    verified: HashMap<blake3::Hash, Arc<Claims>>,
    /// The revision of the node's revocations at the last look.
    followed: u64,
    revoked_ids: HashSet<String>,
    revoked_names: HashMap<String, u64>,
    revoked_authors: HashMap<String, u64>,
    /// As of this revision of the register.
    disabled: (BTreeSet<FoldedName>, u64),
}

impl Gate {
    pub fn new(public_key: [u8; 32]) -> Self {
        Self { public_key: UnparsedPublicKey::new(&ED25519, public_key), signing_key: None, state: Mutex::default() }
    }

    pub fn of_server(key: Ed25519KeyPair) -> Self {
        let gate = Self::new(key.public_key().as_ref().try_into().expect("a public key has 32 bytes"));
        Self { signing_key: Some(key), ..gate }
    }

    /// The claims of a token that is good at `now_ms`.
    pub fn verify(&self, token: &str, now_ms: u64) -> Result<Arc<Claims>, Denied> {
        let name = blake3::hash(token.as_bytes());
        let cached = self.state().verified.get(&name).cloned();
        let claims = match cached {
            Some(claims) => claims,
            None => {
                let claims = Arc::new(self.check_signature(token)?);
                let mut state = self.state();
                if state.verified.len() >= CACHE_ENTRIES {
                    state.verified.clear();
                }
                state.verified.insert(name, claims.clone());
                claims
            }
        };
        self.recheck(&claims, now_ms).map(|()| claims)
    }

    /// Whether claims that were verified earlier still hold. Live connections ask this as they go.
    pub fn recheck(&self, claims: &Claims, now_ms: u64) -> Result<(), Denied> {
        let state = self.state();
        let names = || [&claims.author].into_iter().chain(&claims.works_for);
        let is_revoked = |name: &String| {
            let digest = (!state.revoked_names.is_empty()).then(|| FoldedName::of(name).to_string());
            let until_ms = digest.and_then(|it| state.revoked_names.get(&it)).max(state.revoked_authors.get(name));
            until_ms.is_some_and(|&until_ms| claims.issued_ms <= until_ms)
        };
        let mut ids = [&claims.id].into_iter().chain(&claims.parent);
        if names().any(is_revoked) || ids.any(|id| state.revoked_ids.contains(id)) {
            Err(Denied::Revoked)
        } else if !state.disabled.0.is_empty() && names().any(|name| state.disabled.0.contains(&FoldedName::of(name))) {
            Err(Denied::Disabled)
        } else if now_ms >= claims.expires_ms {
            Err(Denied::Expired)
        } else {
            Ok(())
        }
    }

    /// Takes effect on this peer alone. The roster is what spreads and stores a revocation.
    pub fn revoke(&self, revocation: Revocation) {
        let mut state = self.state();
        let (known_ms, until_ms) = match revocation {
            Revocation::Id(id) | Revocation::Expiring { id, .. } => return state.revoked_ids.extend([id]),
            Revocation::Entry(_) | Revocation::Deed(_) => return,
            Revocation::Name { digest, until_ms } => (state.revoked_names.entry(digest).or_default(), until_ms),
            Revocation::Author { author, until_ms } => (state.revoked_authors.entry(author).or_default(), until_ms),
        };
        *known_ms = until_ms.max(*known_ms);
    }

    /// Takes over the node's revocations and disabled users.
    pub(crate) fn follow(&self, node: &Node) {
        let (printed, register, mut state) = (node.revocations(), node.register(), self.state());
        if state.disabled.1 != register.revision() {
            state.disabled = (register.disabled().clone(), register.revision());
        }
        if std::mem::replace(&mut state.followed, node.revocations_revision()) != node.revocations_revision() {
            drop(state);
            printed.filter_map(|text| text.parse().ok()).for_each(|revocation| self.revoke(revocation));
        }
    }

    /// `None` on a laptop.
    pub fn sign(&self, claims: &Claims) -> Option<String> {
        self.signing_key.as_ref().map(|key| claims.to_token(key))
    }

    /// The claims of a token whose signature has just been checked, whatever became of it then.
    pub(crate) fn recall(&self, token: &str) -> Option<Arc<Claims>> {
        self.state().verified.get(&blake3::hash(token.as_bytes())).cloned()
    }

    /// The claims of a token of this cluster, also if it has expired or been revoked.
    pub fn check_signature(&self, token: &str) -> Result<Claims, Denied> {
        let (signed, signature) = split(token)?;
        self.public_key.verify(signed.as_bytes(), &signature).map_err(|_| Denied::Foreign)?;
        Claims::from_signed_part(signed)
    }

    /// The same from a token's stub, which shows that it was issued and lets nobody in. `None` on a laptop.
    pub(crate) fn check_stub(&self, stub: &str) -> Option<Result<Claims, Denied>> {
        let check = |key| {
            // Any other length would let a stub's holder guess the rest, one character at a time.
            let parts = stub.rsplit_once('.').filter(|(_, kept)| kept.len() == STUB_CHARS);
            let (signed, _) = parts.ok_or(Denied::Malformed)?;
            let claims = Claims::from_signed_part(signed)?;
            // Ed25519 signs the same claims the same way each time, and hashes compare in constant time.
            let is_issued = blake3::hash(&sign(signed, key).as_bytes()[..stub.len()]) == blake3::hash(stub.as_bytes());
            is_issued.then_some(claims).ok_or(Denied::Foreign)
        };
        self.signing_key.as_ref().map(check)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
