//! The two kinds of key file: the cluster's secret, and a laptop's credential.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};

use super::tls::{self, Identity};
use super::{Claims, Gate};
use crate::clock::random;

const CLUSTER_PREFIX: &str = "retract-cluster-1:";
const LAPTOP_PREFIX: &str = "retract-laptop-1:";

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot read the key file {0}: {1}")]
    Read(PathBuf, io::Error),
    #[error("cannot write the key file {0}: {1}")]
    Write(PathBuf, io::Error),
    #[error("{0} already exists, and replacing a key would lock everyone out of its cluster")]
    Exists(PathBuf),
    #[error("{0} is not a Retract key file; `retract init` makes one")]
    Malformed(PathBuf),
    #[error("{0} is a laptop's credential, which cannot sign anything; use the cluster's key file")]
    Laptop(PathBuf),
}

/// The secret from which every other key of a cluster is derived. Whoever holds it can do anything.
#[derive(Clone)]
pub struct ClusterKey([u8; 32]);

impl ClusterKey {
    pub fn generate() -> Self {
        Self(random())
    }

    /// Makes a new secret in a new file that only its owner can read.
    pub fn create(path: &Path) -> Result<Self, KeyError> {
        let key = Self::generate();
        write_secret(path, CLUSTER_PREFIX, &key.0).map(|()| key)
    }

    pub fn load(path: &Path) -> Result<Self, KeyError> {
        match Credential::load(path)? {
            Credential::Cluster(key) => Ok(key),
            Credential::Laptop(_) => Err(KeyError::Laptop(path.to_owned())),
        }
    }

    /// A bearer token that every peer of this cluster accepts.
    pub fn sign(&self, claims: &Claims) -> String {
        claims.to_token(&self.token_key())
    }

    pub fn gate(&self) -> Gate {
        Gate::of_server(self.token_key())
    }

    /// A credential with which a laptop joins on behalf of the author of `claims`, until they expire or are revoked.
    pub fn enrol_laptop(&self, claims: &Claims) -> LaptopKey {
        LaptopKey {
            identity: tls::issue(&self.authority_seed(), Some(&claims.id)),
            token: self.sign(claims),
            token_public_key: self.token_public_key(),
        }
    }

    /// Seals what travels through a browser while someone signs in.
    pub(crate) fn sign_in_key(&self) -> [u8; 32] {
        blake3::derive_key("retract 1: states and codes of signing in", &self.0)
    }

    fn authority_seed(&self) -> [u8; 32] {
        blake3::derive_key("retract 1: certificate authority of the peer links", &self.0)
    }

    fn token_key(&self) -> Ed25519KeyPair {
        let seed = blake3::derive_key("retract 1: token signing", &self.0);
        Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed")
    }

    fn token_public_key(&self) -> [u8; 32] {
        self.token_key().public_key().as_ref().try_into().expect("a public key has 32 bytes")
    }
}

/// Lets one laptop dial the cluster as its owner. It holds nothing from which a token or a certificate can be made.
#[derive(Clone, Serialize, Deserialize)]
pub struct LaptopKey {
    identity: Identity,
    /// The owner's token. The certificate names its ID, so revoking the token shuts the laptop out.
    token: String,
    token_public_key: [u8; 32],
}

impl LaptopKey {
    pub fn write(&self, path: &Path) -> Result<(), KeyError> {
        write_secret(path, LAPTOP_PREFIX, &postcard::to_stdvec(self).expect("a credential is plain data"))
    }

    /// The owner's bearer token.
    pub fn token(&self) -> &str {
        &self.token
    }
}

/// What a peer is started with.
#[derive(Clone)]
pub enum Credential {
    Cluster(ClusterKey),
    Laptop(LaptopKey),
}

impl Credential {
    pub fn load(path: &Path) -> Result<Self, KeyError> {
        let text = std::fs::read_to_string(path).map_err(|error| KeyError::Read(path.to_owned(), error))?;
        let text = text.trim_start_matches('\u{feff}').trim();
        let body = |prefix| URL_SAFE_NO_PAD.decode(text.strip_prefix(prefix)?).ok();
        let cluster = body(CLUSTER_PREFIX).and_then(|bytes| Some(Self::Cluster(ClusterKey(bytes.try_into().ok()?))));
        let laptop = || postcard::from_bytes(&body(LAPTOP_PREFIX)?).ok().map(Self::Laptop);
        cluster.or_else(laptop).ok_or_else(|| KeyError::Malformed(path.to_owned()))
    }

    pub fn gate(&self) -> Gate {
        match self {
            Self::Cluster(key) => key.gate(),
            Self::Laptop(key) => Gate::new(key.token_public_key),
        }
    }

    /// The same for a cluster's servers and its laptops, and no secret.
    pub(crate) fn key_mark(&self) -> [u8; 8] {
        let public_key = match self {
            Self::Cluster(key) => key.token_public_key(),
            Self::Laptop(key) => key.token_public_key,
        };
        std::array::from_fn(|at| public_key[at])
    }

    /// With which a server vets what laptops send.
    pub(crate) fn notary(&self) -> Option<retract_sync::Notary> {
        let Self::Cluster(key) = self else { return None };
        let seal_key = blake3::derive_key("retract 1: seals on changes sent to laptops", &key.0);
        Some(retract_service::access::notary(seal_key, key.token_key()))
    }

    /// The owner's token, if this is a laptop's credential.
    pub fn laptop_token(&self) -> Option<&str> {
        match self {
            Self::Cluster(_) => None,
            Self::Laptop(key) => Some(&key.token),
        }
    }

    /// The TLS settings of this peer's links. A server makes itself a new certificate at every start.
    pub(crate) fn link_tls(&self) -> Result<tls::LinkTls, rustls::Error> {
        match self {
            Self::Cluster(key) => tls::LinkTls::new(&tls::issue(&key.authority_seed(), None)),
            Self::Laptop(key) => tls::LinkTls::new(&key.identity),
        }
    }
}

fn write_secret(path: &Path, prefix: &str, bytes: &[u8]) -> Result<(), KeyError> {
    let mut options = OpenOptions::new();
    options.write(true).create_new(true);
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let write = || {
        let mut file = options.open(path)?;
        writeln!(file, "{prefix}{}", URL_SAFE_NO_PAD.encode(bytes))?;
        file.sync_all()?;
        // Without its name, a power cut takes away a key under which tokens have been made.
        std::path::absolute(path)?.parent().map_or(Ok(()), |folder| std::fs::File::open(folder)?.sync_all())
    };
    write().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => KeyError::Exists(path.to_owned()),
        _ => KeyError::Write(path.to_owned(), error),
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::access::{Kind, new_claims};

    #[test]
    fn a_key_file_is_private_and_never_overwritten() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("key");
        let key = ClusterKey::create(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(matches!(ClusterKey::create(&path), Err(KeyError::Exists(_))));
        assert_eq!(ClusterKey::load(&path).unwrap().0, key.0);
    }

    #[test]
    fn a_key_file_survives_a_windows_editor() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("key");
        let key = ClusterKey::create(&path).unwrap();
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, format!("\u{feff}{}\r\n", text.trim())).unwrap();
        assert_eq!(ClusterKey::load(&path).unwrap().0, key.0);
    }

    #[test]
    fn a_laptop_checks_tokens_but_cannot_mint_them() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("laptop");
        let (key, claims) = (ClusterKey::generate(), new_claims("ada", Kind::Person));
        key.enrol_laptop(&claims).write(&path).unwrap();
        assert!(matches!(ClusterKey::load(&path), Err(KeyError::Laptop(_))));
        let gate = Credential::load(&path).unwrap().gate();
        assert_eq!(gate.verify(&key.sign(&claims), claims.issued_ms).unwrap().author, "ada");
    }
}
