//! The names that mean the same on every peer: runs, changes and versions.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::display::Base64Display;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Error;
use crate::codec::{Bytes, Reader, Sink};

/// The BLAKE3 hash of a change's canonical encoding.
pub type Hash = [u8; 32];

/// Names a run by the first 8 bytes of the hash of the change that opened it. Prints as 16 hex digits.
///
/// A revert or an undo is a run of one change, so it has such a name too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// Names a change by its hash. The run and the place in it let a peer find the change without an index of hashes.
///
/// Prints as `HASH-RUN-SEQ`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChangeId {
    pub run: RunId,
    /// The place in the run of the change's last operation.
    pub seq: u32,
    pub hash: Hash,
}

/// A short name for a change. The tag only has to tell apart changes that claim one place in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Head {
    pub run: RunId,
    pub seq: u32,
    pub tag: u64,
}

/// A set of changes, named by its newest members: they and all their ancestors. Prints as URL-safe text.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Head>", into = "Vec<Head>")]
pub struct Version(Heads);

/// A few people who type at once leave no more heads than this.
type Heads = SmallVec<[Head; 3]>;

#[inline]
pub(crate) fn tag_of(hash: &Hash) -> u64 {
    u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
}

impl ChangeId {
    #[inline]
    pub fn head(&self) -> Head {
        Head { run: self.run, seq: self.seq, tag: tag_of(&self.hash) }
    }
}

impl Version {
    pub fn heads(&self) -> &[Head] {
        &self.0
    }
}

impl FromIterator<Head> for Version {
    #[inline]
    fn from_iter<T: IntoIterator<Item = Head>>(given: T) -> Self {
        let given = given.into_iter();
        let mut heads = Heads::with_capacity(given.size_hint().0);
        given.for_each(|head| heads.push(head));
        if heads.len() > 1 {
            heads.sort_unstable();
            heads.dedup();
        }
        Self(heads)
    }
}

impl From<Vec<Head>> for Version {
    fn from(heads: Vec<Head>) -> Self {
        heads.into_iter().collect()
    }
}

impl From<Version> for Vec<Head> {
    fn from(version: Version) -> Self {
        version.0.into_vec()
    }
}

impl From<ChangeId> for Version {
    fn from(change: ChangeId) -> Self {
        Self(Heads::from_slice(&[change.head()]))
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for RunId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let digits = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        u64::from_str_radix(text, 16).ok().filter(|_| digits).map(Self).ok_or(Error::Malformed("not a run's name"))
    }
}

impl fmt::Display for ChangeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", blake3::Hash::from_bytes(self.hash).to_hex(), self.run, self.seq)
    }
}

impl FromStr for ChangeId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (hash, rest) = text.split_once('-')?;
            let (run, seq) = rest.split_once('-')?;
            Some(Self {
                hash: blake3::Hash::from_hex(hash).ok()?.into(),
                run: run.parse().ok()?,
                seq: seq.parse().ok()?,
            })
        };
        parse().ok_or(Error::Malformed("not a change's name"))
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = Bytes::new();
        for head in &self.0 {
            bytes.raw(&head.tag.to_be_bytes());
            bytes.raw(&head.run.0.to_be_bytes());
            bytes.varint(head.seq.into());
        }
        // The letter keeps a version from starting with `-`, which a command line would take for a flag.
        f.write_str("v")?;
        Base64Display::new(&bytes, &URL_SAFE_NO_PAD).fmt(f)
    }
}

impl FromStr for Version {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let mut bytes = SmallVec::<[u8; 128]>::from_elem(0, text.len());
            let len = URL_SAFE_NO_PAD.decode_slice(text.strip_prefix('v')?, &mut bytes).ok()?;
            let (mut reader, mut heads) = (Reader::new(&bytes[..len]), Heads::new());
            while !reader.is_empty() {
                let tag = u64::from_be_bytes(reader.array().ok()?);
                heads.push(Head { tag, run: RunId(u64::from_be_bytes(reader.array().ok()?)), seq: reader.u32().ok()? });
            }
            (!heads.is_empty()).then(|| heads.into_iter().collect())
        };
        parse().ok_or(Error::Malformed("not a version"))
    }
}

macro_rules! debug_as_display {
    ($($name:ty),*) => {$(
        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    )*};
}
debug_as_display!(RunId, ChangeId, Version);
