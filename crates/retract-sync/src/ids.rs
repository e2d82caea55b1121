//! The names of documents and peers, and the time as the caller gives it.

use std::cmp::Ordering;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Names a document, and decides where it lives. Prints as 32 hex digits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DocId(pub [u8; 16]);

/// The order of the bytes, without a call of `memcmp` at each step of each look-up.
impl Ord for DocId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for DocId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Names a peer. Prints as 16 hex digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Two readings of the clock, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// From any fixed start. Never goes back. Every timeout and deadline uses this one.
    pub steady_ms: u64,
    /// Since 1970. May jump, and differ between peers. Only recorded, and compared with token expiries.
    pub unix_ms: u64,
}

/// The text is not a document's or a peer's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {0} hex digits")]
pub struct BadId(usize);

fn digest<const N: usize>(context: &str, first: &str, second: &str) -> [u8; N] {
    let mut hasher = blake3::Hasher::new_derive_key(context);
    hasher.update(&(first.len() as u64).to_le_bytes()).update(first.as_bytes()).update(second.as_bytes());
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn parse_hex(text: &str, digits: usize) -> Result<u128, BadId> {
    let plain = text.len() == digits && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    u128::from_str_radix(text, 16).ok().filter(|_| plain).ok_or(BadId(digits))
}

/// The SplitMix64 finaliser: a cheap bijection that spreads every input bit over the output.
pub(crate) fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub(crate) fn hash_bytes(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The keys of one document, in a map keyed by document and peer.
pub(crate) fn all_peers_of(doc: DocId) -> RangeInclusive<(DocId, PeerId)> {
    (doc, PeerId(0))..=(doc, PeerId(u64::MAX))
}

impl DocId {
    /// Stands for an author's key, the same on every peer. A document whose content may vary needs
    /// [`Self::with_content`] too.
    pub fn for_key(author: &str, key: &str) -> Self {
        Self(digest("retract document for key", author, key))
    }

    pub(crate) fn scrambled(self) -> u64 {
        mix(self.folded())
    }

    pub(crate) fn folded(self) -> u64 {
        let value = u128::from_be_bytes(self.0);
        mix((value >> 64) as u64) ^ value as u64
    }
}

impl PeerId {
    /// The name for a peer whose folder is empty. A peer that lost its disk thus returns to its old place.
    pub fn derive(machine: &str, address: &str) -> Self {
        Self(u64::from_be_bytes(digest("retract peer", machine, address)))
    }
}

impl fmt::Display for DocId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for DocId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for DocId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        parse_hex(text, 32).map(|value| Self(value.to_be_bytes()))
    }
}

impl fmt::Display for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for PeerId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        parse_hex(text, 16).map(|value| Self(value as u64))
    }
}
