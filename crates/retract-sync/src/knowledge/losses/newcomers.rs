//! A server saves nothing until it is *known*: no single lost disk can then make the cluster forget to ask it.
//!
//! That takes its entry on the disks of two other machines that are known themselves, or of all those if there are fewer.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::mix;
use crate::{Member, MemberState, Node, PeerId};

const KEEPERS: usize = 2;
/// Until it has links to enough known servers, a newcomer tries so many more in each such period.
const SOUGHT: usize = 3;
const SEEK_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Newcomers {
    /// The servers that the stored roster lacks, each with the store that will have it.
    unstored: BTreeMap<PeerId, u64>,
}

impl Node {
    pub(crate) fn is_known(&self, peer: PeerId) -> bool {
        self.member(peer).is_some_and(|member| member.marks.is_known || member.is_laptop())
    }

    // ---- The others' side ----

    pub(crate) fn note_newcomer(&mut self, member: &Member) {
        if !member.is_laptop() && !member.marks.is_known {
            self.knowledge.losses.newcomers.unstored.insert(member.id(), self.gossip.next_store());
        }
    }

    pub(crate) fn has_stored_entry(&self, peer: PeerId) -> bool {
        self.member(peer).is_some() && !self.knowledge.losses.newcomers.unstored.contains_key(&peer)
    }

    pub(crate) fn acknowledge_newcomers(&mut self) {
        let stored = self.knowledge.losses.newcomers.unstored.extract_if(.., |_, store| *store <= self.gossip.stores);
        for (peer, _) in Vec::from_iter(stored.filter(|(peer, _)| self.links.is_server(*peer))) {
            self.beat(peer);
        }
    }

    // ---- The newcomer's side ----

    fn is_newcomer(&self) -> bool {
        let own = self.own_entry();
        !own.marks.is_known && !own.is_laptop() && self.gossip.joined
    }

    fn known_elsewhere(&self) -> impl Iterator<Item = &Member> {
        let is_elsewhere = |member: &Member| member.profile.machine != self.profile().machine;
        let servers = self.roster.iter().map(|member| &**member).filter(|member| !member.is_laptop());
        servers.filter(move |it| it.marks.is_known && it.state != MemberState::Left && is_elsewhere(it))
    }

    /// Whether the known servers that pass the test are on enough machines.
    fn are_enough(&self, counts: impl Fn(PeerId) -> bool) -> bool {
        let (mut all, mut counted) = (BTreeSet::new(), BTreeSet::new());
        for member in self.known_elsewhere() {
            let machine = &member.profile.machine;
            counted.extend(counts(member.id()).then_some(machine));
            all.extend((all.len() < KEEPERS).then_some(machine));
        }
        counted.len() >= all.len()
    }

    pub(crate) fn review_being_known(&mut self) {
        let has_stored = |peer| self.links.open.get(&peer).is_some_and(|link| link.last_beat.has_stored_receiver);
        if self.is_newcomer() && self.are_enough(has_stored) {
            let mut own = self.own_entry().clone();
            own.marks.is_known = true;
            // Nothing has been saved with it so far, unless that was in a life or on a disk that it has yet to hear of.
            let losses = &self.knowledge.losses;
            if self.roster.has_known
                && !losses.is_roster_old
                && own.marks.lost == 0
                && self.roster.unmet.is_empty()
                && !self.roster.is_guess
            {
                own.marks.shown = self.roster.latest_loss_of_any();
            }
            self.adopt(own);
        }
    }

    /// Its neighbours may all be as new as itself.
    pub(crate) fn seek_known_servers(&mut self) {
        if self.is_newcomer() && !self.are_enough(|peer| self.is_healthy(peer)) {
            let salt = mix(self.me.0 ^ (self.now.steady_ms / SEEK_MS));
            let mut known = Vec::from_iter(self.known_elsewhere().map(|it| (mix(it.id().0 ^ salt), it.id())));
            known.sort_unstable();
            known.into_iter().take(SOUGHT).for_each(|(_, peer)| self.want(peer));
        }
    }
}
