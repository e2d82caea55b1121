//! The members of the cluster and its revoked credentials: a value that merges in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use retract_store::Recovered;

use crate::endings::{Date, Endings, HORIZON, expiry_in, is_date};
use crate::ids::{hash_bytes, mix};
use crate::member::Start;
use crate::wire::Visitors;
use crate::{
    ClusterId, DiskId, DocId, Level, Life, Marks, Member, MemberState, PastVisitors, PeerId, Profile, Register,
};

pub(crate) const BLOB: &str = "roster";
const MAX_BUCKETS: usize = 4096;
/// Formats up to 5 say whether the cluster is founded, and have no `cluster`. Their entries are `OldMember`s in 4 and 5,
/// `UnmarkedMember`s in 3 and `EarlyMember`s before. Format 4 lacks `released`, 3 also the rest of `Own`, and 2 also `me`.
const FORMAT: u8 = 7;
/// From this format on, whatever follows, the second byte is the level.
const FORMAT_WITH_LEVEL: u8 = 7;

/// Incarnation, state, `down`, `joined_ms` and profile.
type EarlyMember = (u64, MemberState, bool, u64, Profile);
type UnmarkedMember = (EarlyMember, DiskId, Life, u64, Option<PeerId>, Vec<u8>);
type OldMarks = (u64, u64, u64, bool, bool, u64);
type Doubts = (Vec<PeerId>, Vec<PeerId>, Vec<PastVisitors>);
/// `Search` is a byte in format 5 and nothing in 4.
type OldMember<Search> = (EarlyMember, DiskId, Life, Start, u64, Option<PeerId>, (OldMarks, Search), Doubts, Vec<u8>);
/// `is_guess`, `visitors`, `own_visitors` and `unmet`.
type Own = (bool, BTreeMap<PeerId, Visitors>, Option<Visitors>, BTreeSet<PeerId>);

#[derive(Default)]
pub(crate) struct Roster {
    /// Each with its hash.
    members: BTreeMap<PeerId, (Arc<Member>, u64)>,
    revoked: BTreeSet<String>,
    /// How many of those are dates.
    dates: usize,
    /// The time in their [`HORIZON`].
    pub horizon_ms: u64,
    /// Rises with each change to them.
    pub revoked_revision: u64,
    /// Stored apart.
    pub register: Register,
    /// None until this peer has had a whole roster from a server that has one. This is stored, but not merged.
    pub cluster: Option<ClusterId>,
    /// The highest that this peer lists and knows the cluster to have reached. Likewise.
    pub level: Level,
    /// Whose folder this is. Likewise.
    pub me: Option<PeerId>,
    /// `me` is only an empty folder's guess: it has yet to see whom it replaces. Likewise.
    pub is_guess: bool,
    /// What other servers have last said of their laptops. Likewise.
    pub visitors: BTreeMap<PeerId, Visitors>,
    /// What this server has last said of its own, if it has had any. Likewise.
    pub own_visitors: Option<Visitors>,
    /// The servers that may hold changes which this folder has forgotten. Likewise.
    pub unmet: BTreeSet<PeerId>,
    /// The pins of laptops that are shut out, and hold no saved change that the homes lack. Likewise.
    pub released: BTreeSet<(DocId, PeerId)>,
    /// Some server [is known](Marks::is_known).
    pub has_known: bool,
    /// The greatest number that any server has asked each laptop to show, and any at all.
    doubts: BTreeMap<PeerId, u64>,
    latest_doubt: u64,
    /// The numbers that nobody waits for.
    asks: BTreeMap<PeerId, u64>,
    latest_loss: u64,
    latest_laptop_loss: u64,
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

    pub fn revoked_credentials(&self) -> usize {
        self.revoked.len() - self.dates
    }

    /// The greatest number that any loss of data has had, counting the laptops that were given up.
    pub fn latest_loss_of_any(&self) -> u64 {
        self.latest_loss.max(self.latest_laptop_loss)
    }

    /// The greatest number that this laptop has to show.
    pub fn latest_asked_of(&self, laptop: PeerId) -> u64 {
        self.latest_loss.max(self.latest_doubt_of(laptop))
    }

    /// The same, for the restarts of the servers that it has visited.
    pub fn latest_doubt_of(&self, laptop: PeerId) -> u64 {
        self.doubts.get(&laptop).copied().unwrap_or(0)
    }

    /// The greatest that it is to show, whether or not anyone waits for that.
    pub fn latest_wanted_of(&self, laptop: PeerId) -> u64 {
        self.latest_asked_of(laptop).max(self.asks.get(&laptop).copied().unwrap_or(0))
    }

    /// The same for any laptop.
    pub fn latest_asked(&self) -> u64 {
        self.latest_loss.max(self.latest_doubt)
    }

    pub fn digest(&self) -> u64 {
        self.members_digest ^ self.revoked_digest()
    }

    /// With the register's.
    pub fn revoked_digest(&self) -> u64 {
        self.revoked_digest ^ self.register.digest()
    }

    /// A laptop can claim an ID that its server has yet to hear of, so it never outranks a server.
    pub fn is_news(&self, member: &Member) -> bool {
        self.get(member.id()).is_none_or(|known| (!known.is_laptop(), &**known) < (!member.is_laptop(), member))
    }

    /// Says whether the entry was news.
    pub fn merge(&mut self, member: Arc<Member>) -> bool {
        if !self.is_news(&member) {
            return false;
        }
        let hash = hash_bytes(&postcard::to_stdvec(&member).expect("a vector takes any length"));
        let latest = if member.is_laptop() { &mut self.latest_laptop_loss } else { &mut self.latest_loss };
        *latest = member.marks.lost.max(*latest);
        if !member.is_laptop() {
            self.has_known |= member.marks.is_known;
            self.latest_doubt = self.latest_doubt.max(member.marks.doubted);
            for (numbers, laptops) in [(&mut self.doubts, &member.awaits), (&mut self.asks, &member.asks)] {
                for laptop in laptops {
                    let asked = numbers.entry(*laptop).or_default();
                    *asked = member.marks.doubted.max(*asked);
                }
            }
        }
        let replaced = self.members.insert(member.id(), (member, hash));
        self.members_digest ^= hash ^ replaced.map_or(0, |(_, hash)| hash);
        true
    }

    /// Forgets an entry that outranks this one, so that this one is news.
    pub fn yield_to(&mut self, member: &Member) {
        if self.get(member.id()).is_some_and(|known| **known != *member) && !self.is_news(member) {
            self.forget(member.id());
        }
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.members_digest ^= self.members.remove(&peer).map_or(0, |(_, hash)| hash);
    }

    /// Says whether the revocation, or the register's entry, was news.
    pub fn revoke(&mut self, credential: &str) -> bool {
        if crate::firm::is_entry(credential) {
            return self.register.add(credential);
        }
        if let Some(ms) = horizon_in(credential).filter(|ms| *ms > self.horizon_ms) {
            self.horizon_ms = ms;
            for dropped in self.revoked.extract_if(.., |entry| is_behind(entry, ms)) {
                self.revoked_digest ^= hash_bytes(dropped.as_bytes());
                self.dates -= usize::from(is_date(&dropped));
            }
        }
        // Earlier releases kept notes on wrong clocks here.
        let is_idle = credential.starts_with("clock:") || is_behind(credential, self.horizon_ms);
        let fresh = !is_idle && self.revoked.insert(credential.to_owned());
        if fresh {
            self.revoked_digest ^= hash_bytes(credential.as_bytes());
            self.dates += usize::from(is_date(credential));
            self.revoked_revision += 1;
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
        let own = (self.is_guess, &self.visitors, &self.own_visitors, &self.unmet);
        let stored = (members, &self.revoked, self.cluster, self.me, own, &self.released);
        postcard::to_extend(&stored, vec![FORMAT, self.level.0]).expect("a vector takes any length")
    }

    /// An empty roster if the folder has none, and `None` if it cannot be read.
    pub fn recover(recovered: &Recovered) -> Option<Self> {
        let Some(bytes) = recovered.blobs.get(BLOB) else { return Some(Self::default()) };
        let mut roster = Self::decode(bytes)?;
        if bytes[0] < FORMAT && !recovered.docs.is_empty() {
            roster.cluster = Some(ClusterId::UPGRADED);
        }
        Some(roster)
    }

    /// Also of a roster that this release cannot read.
    pub fn level_in(bytes: &[u8]) -> Level {
        if let [FORMAT_WITH_LEVEL..=u8::MAX, level, ..] = bytes { Level(*level) } else { Level::default() }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let upgraded = |is_founded: bool| is_founded.then_some(ClusterId::UPGRADED);
        let (members, revoked, cluster, me, own, released): (_, Vec<&str>, _, _, Own, _) = match bytes.split_first()? {
            (&FORMAT, [_level, bytes @ ..]) => postcard::from_bytes(bytes).ok()?,
            (5, bytes) => {
                let (members, revoked, _, me, is_founded, own, released): (Vec<OldMember<u8>>, _, bool, _, _, _, _) =
                    postcard::from_bytes(bytes).ok()?;
                (Vec::from_iter(members.into_iter().map(old)), revoked, upgraded(is_founded), me, own, released)
            }
            (4, bytes) => {
                let (members, revoked, _, me, is_founded, own): (Vec<OldMember<()>>, _, bool, _, _, _) =
                    postcard::from_bytes(bytes).ok()?;
                (members.into_iter().map(old).collect(), revoked, upgraded(is_founded), me, own, BTreeSet::new())
            }
            (3, bytes) => {
                let (members, revoked, _, me): (Vec<UnmarkedMember>, _, bool, _) = postcard::from_bytes(bytes).ok()?;
                let member = |(first, disk, life, rival, twin_of, more): UnmarkedMember| Member {
                    disk,
                    life,
                    rival,
                    twin_of,
                    more,
                    ..early(first)
                };
                let members = members.into_iter().map(member).collect();
                (members, revoked, upgraded(true), me, Own::default(), BTreeSet::new())
            }
            (1 | 2, bytes) => {
                let (members, revoked): (Vec<EarlyMember>, _) = postcard::from_bytes(bytes).ok()?;
                let members = members.into_iter().map(early).collect();
                (members, revoked, upgraded(true), None, Own::default(), BTreeSet::new())
            }
            _ => return None,
        };
        let (is_guess, visitors, own_visitors, unmet) = own;
        let mut roster = Self { cluster, me, is_guess, visitors, own_visitors, unmet, released, ..Self::default() };
        roster.level = Self::level_in(bytes);
        for member in members {
            roster.merge(Arc::new(member));
        }
        for credential in revoked {
            roster.revoke(credential);
            // Those releases gave no dates, and named no token in a change. So every change that names one came later.
            if let Some(date) =
                Endings::date(credential, Date { peer: PeerId(0), mark: 0, ms: 0 }).filter(|_| bytes[0] <= 3)
            {
                roster.revoke(&date);
            }
        }
        Some(roster)
    }
}

fn horizon_in(entry: &str) -> Option<u64> {
    entry.strip_prefix(HORIZON)?.parse().ok()
}

fn is_behind(entry: &str, horizon_ms: u64) -> bool {
    horizon_in(entry).or_else(|| expiry_in(entry)).is_some_and(|ms| ms < horizon_ms)
}

fn early((incarnation, state, down, joined_ms, profile): EarlyMember) -> Member {
    let marks = Marks { is_known: true, ..Marks::default() };
    Member { incarnation, state, down, marks, ..Member::new(profile, joined_ms) }
}

fn old<Search>((first, disk, life, start, rival, twin_of, (marks, _), doubts, more): OldMember<Search>) -> Member {
    let ((lost, shown, _, is_known, is_provisional, doubted), (awaits, asks, past_visitors)) = (marks, doubts);
    let marks = Marks { lost, shown, is_known, is_provisional, doubted };
    Member { disk, life, start, rival, twin_of, marks, awaits, asks, past_visitors, more, ..early(first) }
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
        assert!(roster.revoked().contains("lost") && roster.cluster == Some(ClusterId::UPGRADED));
        assert_eq!(Roster::decode(&roster.encode()).unwrap().digest(), roster.digest());
    }

    #[test]
    fn the_latest_horizon_drops_the_same_revocations_in_any_order() {
        let kept = ["at:7/1/2:expiring:20:b", "at:8/1/2:id:c", "expiring:20:b", "horizon:20", "id:c"];
        let mut all = [&kept[..], &["at:6/1/2:expiring:19:a", "expiring:19:a", "horizon:10"]].concat();
        let mut least = Roster::default();
        kept.iter().for_each(|entry| _ = least.revoke(entry));
        for seed in 0..50 {
            fastrand::Rng::with_seed(seed).shuffle(&mut all);
            let mut roster = Roster::default();
            all.iter().for_each(|entry| _ = roster.revoke(entry));
            assert_eq!(Vec::from_iter(roster.revoked()), kept);
            assert_eq!((roster.digest(), roster.revoked_credentials()), (least.digest(), 3));
        }
    }

    #[test]
    fn so_does_one_in_the_fourth() {
        let stored =
            b"\x04\x01\x00\x00\x00\xeb\xa9\xd3\xd8\xae4\x83\xd8\xbc\x83\xf3\xf1\xea\xe7\x06m-e7ea\x01m\x00\x0f127.\
            0.0.1:41693\x17http://127.91.7.1:17399\x00\x27\x18\xbf\x0e\x57\x28\xb0.\xeb\xa9\xd3\xd8\xae4\x09v\
            \x3f\xd3\x92p\xee4\x01\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x08\xcd\x48qs\xd1\xc6\x9c\xab\x02\
            5at:1799240343730/e7eaf1f383bcd883:id:abf3cf1c47257990\x13id:abf3cf1c47257990\x00\x01\x83\xd8\xbc\
            \x83\xf3\xf1\xea\xe7\x01\x01\x00\x00\x00";
        let roster = Roster::decode(stored).unwrap();
        let own = roster.get(roster.me.unwrap()).unwrap();
        assert!(own.marks.is_known && own.profile.name == "m-e7ea" && own.more.len() == 8);
        assert!(roster.revoked().contains("id:abf3cf1c47257990") && roster.cluster == Some(ClusterId::UPGRADED));
        assert_eq!(Roster::decode(&roster.encode()).unwrap().digest(), roster.digest());
    }
}
