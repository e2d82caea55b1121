//! Who votes on a document's keys, and which of them are enough.

use std::collections::BTreeSet;

use crate::holders::anchors;
use crate::placement::Peers;
use crate::replica::Replica;
use crate::roster::Roster;
use crate::{DocId, Node, PeerId, Stage, Tenure};

/// By this peer's copy.
#[derive(Default)]
pub(super) struct Electorate {
    pub digest: u64,
    /// The tenures that the list does not call lost.
    pub seats: usize,
    /// The servers that may answer.
    pub voters: Peers,
    entries: Vec<Entry>,
    /// Sets of those that were in the list of every plan which may be chosen and is not written here.
    anchors: Vec<Vec<Entry>>,
}

/// One tenure.
#[derive(Clone, Copy)]
struct Entry {
    peer: PeerId,
    stage: Stage,
    has_disk: bool,
    /// Its machine's first peer in the list.
    machine: PeerId,
}

fn machines(entries: &[Entry]) -> usize {
    BTreeSet::from_iter(entries.iter().map(|it| it.machine)).len()
}

impl Electorate {
    /// A quorum lacks the tenures of one machine at most, and spans two. So any two share a holder, whichever have joined.
    pub fn is_quorum(&self, has: impl Fn(&PeerId) -> bool) -> bool {
        let (present, absent): (Vec<Entry>, Vec<Entry>) =
            self.entries.iter().partition(|it| it.has_disk && has(&it.peer));
        // Lost tenures are struck only once no plan is open, so after two losses all that are left must do.
        if absent.iter().all(|it| it.stage == Stage::Lost) {
            !present.is_empty()
        } else if machines(&self.entries) == 1 {
            absent.len() == 1 && present.len() >= 2
        } else {
            (machines(&absent) == 1 && machines(&present) >= 2) || self.may_ignore_the_lost(absent, has)
        }
    }

    /// Every earlier quorum lacked one machine at most that had its disk, so it had one of any two anchors.
    fn may_ignore_the_lost(&self, mut absent: Vec<Entry>, has: impl Fn(&PeerId) -> bool) -> bool {
        absent.retain(|it| it.stage != Stage::Lost);
        let present = |all: &[Entry]| Vec::from_iter(all.iter().copied().filter(|it| it.has_disk && has(&it.peer)));
        machines(&absent) <= 1 && self.anchors.iter().any(|all| machines(&present(all)) >= 2)
    }

    /// How many of a quorum's votes are one too, whichever they are.
    pub fn votes_needed(&self, asked: &[PeerId]) -> usize {
        let may_lack = |silent: &PeerId| self.is_quorum(|peer| peer != silent && asked.contains(peer));
        asked.len() - usize::from(asked.iter().all(may_lack))
    }

    /// Leaves out those that have no seat yet, and so may be long in voting, if the rest will do.
    pub fn readiest(&self, peers: &[PeerId]) -> Vec<PeerId> {
        let is_seated = |peer: &PeerId| {
            peers.contains(peer)
                && self.entries.iter().any(|it| it.peer == *peer && it.has_disk && it.stage == Stage::Seated)
        };
        if self.is_quorum(is_seated) { peers.iter().copied().filter(is_seated).collect() } else { peers.to_vec() }
    }
}

impl Node {
    pub(crate) fn is_quorum(&self, doc: DocId, has: impl Fn(&PeerId) -> bool) -> bool {
        self.electorate(doc).is_quorum(has)
    }

    pub(super) fn electorate(&self, doc: DocId) -> Electorate {
        self.docs.get(&doc).map(|replica| replica.electorate(&self.roster)).unwrap_or_default()
    }
}

impl Replica {
    fn electorate(&self, roster: &Roster) -> Electorate {
        let (tenures, mut hasher) = (Vec::from_iter(self.tenures(roster)), blake3::Hasher::new());
        for Tenure { peer, disk, number, stage, .. } in &tenures {
            postcard::to_io(&(peer, disk, number, *stage == Stage::Lost), &mut hasher)
                .expect("a hash takes any length");
        }
        let digest = u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let machine_of = |peer| roster.get(peer).map(|member| &member.profile.machine).ok_or(peer);
        let entry = |tenure: &&Tenure| {
            let Tenure { peer, stage, .. } = **tenure;
            let first = tenures.iter().find(|it| machine_of(it.peer) == machine_of(peer));
            Entry { peer, stage, has_disk: !tenure.is_lost(roster), machine: first.map_or(peer, |it| it.peer) }
        };
        let entries = Vec::from_iter(tenures.iter().map(entry));
        let mut voters: Peers = entries.iter().filter(|it| it.has_disk).map(|it| it.peer).collect();
        voters.dedup();
        let among = |some: Vec<Tenure>| {
            let is_among = |(tenure, _): &(&&Tenure, _)| some.iter().any(|it| it.is_same_spell(tenure));
            tenures.iter().zip(&entries).filter(is_among).map(|(_, entry)| *entry).collect()
        };
        let anchors = match self.loaded() {
            _ if entries.iter().all(|it| it.has_disk) => Vec::new(),
            Some(loaded) => anchors(&loaded.document).map(among).collect(),
            // This only decides whether a plan is worth loading its document for.
            None => vec![entries.clone()],
        };
        Electorate {
            digest,
            anchors,
            seats: entries.iter().filter(|it| it.stage != Stage::Lost).count(),
            voters,
            entries,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEERS: u64 = 6;

    /// Peers, lists and quorums are sets of bits, and `placed` has two bits for each peer's machine.
    fn quorums(list: u64, placed: u64) -> Vec<u64> {
        let entry = |it| Entry {
            peer: PeerId(it),
            stage: Stage::Seated,
            has_disk: true,
            machine: PeerId(placed >> (2 * it) & 3),
        };
        let entries = (0..PEERS).filter(|it| list >> it & 1 == 1).map(entry).collect();
        let electorate = Electorate { entries, ..Electorate::default() };
        (0..=list).filter(|set| set & !list == 0 && electorate.is_quorum(|peer| set >> peer.0 & 1 == 1)).collect()
    }

    #[test]
    fn quorums_share_a_holder_wherever_peers_run_and_whichever_have_joined() {
        for placed in (0..1 << (2 * PEERS)).filter(|placed| placed & 15 == 4) {
            let lists = Vec::from_iter((2..=PEERS).map(|peers| quorums((1 << peers) - 1, placed))).concat();
            assert!(lists.iter().all(|one| lists.iter().all(|other| one & other != 0)), "{placed:b}");
        }
    }
}
