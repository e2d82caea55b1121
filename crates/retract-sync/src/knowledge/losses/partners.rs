//! Which servers may hold the only copy of a change that they saved with this one, in case its disk was put back to a
//! recent copy.
//!
//! No start can rule that out, nor that a server which had long been silent came back after the copy was made. So each
//! is *unmet* from the start until this server has all that it holds. While an unmet server is silent no list is whole,
//! and it is given up only on an explicit order. A plain order that this server was away for is void.

use crate::{Member, MemberState, Node, PeerId};

impl Node {
    /// Call it on each new ring. The stored roster may be old too, so this goes on until another machine's has come.
    pub(crate) fn doubt_partners(&mut self) {
        if !self.knowledge.losses.is_roster_old || self.own_entry().is_laptop() {
            return;
        }
        let mut partners = self.neighbours();
        partners.extend(self.ring.around(self.me));
        let is_small = self.ring.machines() <= self.tuning.small_cluster;
        partners.extend(self.ring.servers().filter(|(_, is_down)| is_small || *is_down).map(|(peer, _)| peer));
        let machine = &self.profile().machine;
        partners.retain(|peer| self.member(*peer).is_some_and(|it| !it.is_laptop() && it.profile.machine != *machine));
        self.roster.unmet.extend(partners);
        self.gossip.store_in_time();
    }

    /// The server was given up on the belief that this server has all that the two had saved. It stopped before it had
    /// handed that on, and has not met that server since.
    pub(crate) fn may_have_failed(&self, member: &Member) -> bool {
        let (own, losses) = (self.own_entry(), &self.knowledge.losses);
        (losses.is_roster_old || self.roster.unmet.contains(&member.id()))
            && !member.is_laptop()
            && losses.shown_before.is_some_and(|shown| shown < member.marks.lost)
            && own.state != MemberState::Left
            && own.profile.machine != member.profile.machine
    }

    pub(crate) fn unmet_partners(&self) -> Vec<PeerId> {
        self.roster.unmet.iter().copied().collect()
    }

    /// Call it once this server has all that the peer holds of its documents. A damaged one may have held more.
    pub(crate) fn meet_partner(&mut self, peer: PeerId) {
        if self.links.open.get(&peer).is_some_and(|it| it.last_beat.is_undamaged && it.comparison.basis().is_some()) {
            self.forget_partner(peer);
        }
    }

    fn forget_partner(&mut self, peer: PeerId) {
        if self.roster.unmet.remove(&peer) {
            self.gossip.store_in_time();
        }
    }

    pub(crate) fn review_partners(&mut self) {
        for peer in self.unmet_partners() {
            let has_left = self.member(peer).is_none_or(|it| it.state == MemberState::Left);
            // The next ring may void the order.
            if has_left && !self.gossip.is_ring_stale() {
                self.forget_partner(peer);
            } else if self.links.is_server(peer) && !self.is_behind(peer) {
                self.meet_partner(peer);
            } else {
                // It may be no neighbour.
                self.want(peer);
            }
        }
    }
}
