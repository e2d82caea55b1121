//! The members of the cluster and its revoked credentials: a value that merges in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::ids::{hash_bytes, mix};
use crate::{Member, PeerId};

pub(crate) const BLOB: &str = "roster";
pub(crate) const MAX_REVOCATIONS: usize = 200_000;
pub(crate) const MAX_REVOCATION_BYTES: usize = 200;
const MAX_BUCKETS: usize = 4096;
/// Format 1 lacks `met_seeds`.
const FORMAT: u8 = 2;

#[derive(Default)]
pub(crate) struct Roster {
    /// Each with its hash.
    members: BTreeMap<PeerId, (Arc<Member>, u64)>,
    revoked: BTreeSet<String>,
    /// It has at some time listed all that this peer was told to join. This is stored, but not merged or sent.
    pub met_seeds: bool,
    members_digest: u64,
    revoked_digest: u64,
}

impl Roster {
    pub fn get(&self, peer: PeerId) -> Option<&Arc<Member>> {
        self.members.get(&peer).map(|(member, _)| member)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.members.values().map(|(member, _)| member)
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn revoked(&self) -> &BTreeSet<String> {
        &self.revoked
    }

    pub fn digest(&self) -> u64 {
        self.members_digest ^ self.revoked_digest
    }

    pub fn revoked_digest(&self) -> u64 {
        self.revoked_digest
    }

    pub fn is_news(&self, member: &Member) -> bool {
        self.get(member.id()).is_none_or(|known| **known < *member)
    }

    /// Says whether the entry was news.
    pub fn merge(&mut self, member: Arc<Member>) -> bool {
        if !self.is_news(&member) {
            return false;
        }
        let hash = hash_bytes(&postcard::to_stdvec(&member).expect("a vector takes any length"));
        let replaced = self.members.insert(member.id(), (member, hash));
        self.members_digest ^= hash ^ replaced.map_or(0, |(_, hash)| hash);
        true
    }

    /// Forgets an entry that outranks this one, so that this one is news.
    pub fn yield_to(&mut self, member: &Member) {
        if self.get(member.id()).is_some_and(|known| **known > *member) {
            self.members_digest ^= self.members.remove(&member.id()).map_or(0, |(_, hash)| hash);
        }
    }

    /// Says whether the revocation was news.
    pub fn revoke(&mut self, credential: &str) -> bool {
        let fresh = self.revoked.insert(credential.to_owned());
        if fresh {
            self.revoked_digest ^= hash_bytes(credential.as_bytes());
        }
        fresh
    }

    /// The digest in parts of about four members each, so that a difference costs little more than its own size.
    pub fn buckets(&self) -> Vec<u64> {
        self.buckets_of((self.len() / 4).clamp(1, MAX_BUCKETS))
    }

    fn buckets_of(&self, count: usize) -> Vec<u64> {
        let mut buckets = vec![0; count];
        for (peer, (_, hash)) in &self.members {
            buckets[bucket(*peer, count)] ^= hash;
        }
        buckets
    }

    /// The members in the buckets that differ from another roster's.
    pub fn differing(&self, theirs: &[u64]) -> Vec<Arc<Member>> {
        if theirs.is_empty() {
            return self.iter().cloned().collect();
        }
        let mine = self.buckets_of(theirs.len());
        let differs = |at: usize| mine[at] != theirs[at];
        self.iter().filter(|member| differs(bucket(member.id(), theirs.len()))).cloned().collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        let members: Vec<&Arc<Member>> = self.iter().collect();
        postcard::to_extend(&(members, &self.revoked, self.met_seeds), vec![FORMAT]).expect("a vector takes any length")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (format, bytes) = bytes.split_first()?;
        let ((members, revoked), rest) = postcard::take_from_bytes::<(Vec<Arc<Member>>, Vec<&str>)>(bytes).ok()?;
        let met_seeds = match *format {
            1 => true,
            FORMAT => postcard::from_bytes(rest).ok()?,
            _ => return None,
        };
        let mut roster = Self { met_seeds, ..Self::default() };
        for member in members {
            roster.merge(member);
        }
        for credential in revoked {
            roster.revoke(credential);
        }
        Some(roster)
    }
}

fn bucket(peer: PeerId, count: usize) -> usize {
    (mix(peer.0) % count as u64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roster_in_the_first_format_keeps_its_members_and_revocations() {
        let stored = b"\x01\x01\x02\0\0\x05\x07\0\0\0\0\0\0\0\x03ada\x01m\0\x03a:1\0\0\x01\x04lost";
        let roster = Roster::decode(stored).unwrap();
        assert_eq!(roster.get(PeerId(7)).unwrap().profile.address, "a:1");
        assert!(roster.revoked().contains("lost") && roster.met_seeds);
        assert_eq!(Roster::decode(&roster.encode()).unwrap().digest(), roster.digest());
    }
}
