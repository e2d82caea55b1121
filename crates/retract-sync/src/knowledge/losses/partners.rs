//! Which servers may hold the only copy of a change that they saved with this one, in case its disk was put back to a
//! recent copy.
//!
//! No start can rule that out. So each neighbour is *unmet* from then until this server has all that it holds, and is
//! given up only on an explicit order. One that was *cleared* before the start is spared: it had fallen silent, and other
//! machines had confirmed all that was here.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::contacts::Reach;
use crate::wire::Stamp;
use crate::{Life, MemberState, Node, PeerId};

const REVIEW_MS: u64 = 1_000;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Partner {
    Unmet,
    /// Until it is linked again, or known in another life.
    Cleared(Life),
}

#[derive(Default)]
pub(super) struct Partners {
    /// The silent neighbours that have yet to be cleared, each with when it was found so.
    silent: BTreeMap<PeerId, Stamp>,
    next_review_ms: u64,
}

impl Node {
    /// Call it at a start, before any other server is heard.
    pub(crate) fn doubt_partners(&mut self) {
        for peer in self.partners() {
            self.roster.partners.entry(peer).or_insert(Partner::Unmet);
            self.gossip.store_in_time();
        }
    }

    fn partners(&self) -> Vec<PeerId> {
        let own = self.own_entry();
        let is_partner = |peer: &PeerId| {
            self.member(*peer).is_some_and(|it| !it.is_laptop() && it.profile.machine != own.profile.machine)
        };
        if own.is_laptop() { Vec::new() } else { self.neighbours().into_iter().filter(is_partner).collect() }
    }

    pub(crate) fn unmet_partners(&self) -> Vec<PeerId> {
        self.roster.partners.iter().filter(|(_, it)| **it == Partner::Unmet).map(|(peer, _)| *peer).collect()
    }

    /// Call it once this server has all that the peer holds of its documents.
    pub(crate) fn forget_partner(&mut self, peer: PeerId) {
        if self.roster.partners.remove(&peer).is_some() {
            self.gossip.store_in_time();
        }
    }

    pub(crate) fn review_partners(&mut self) {
        for (peer, partner) in self.roster.partners.clone() {
            let life = self.member(peer).filter(|it| it.state != MemberState::Left).map(|it| it.life);
            let is_linked = self.links.is_server(peer);
            match partner {
                _ if life.is_none() => self.forget_partner(peer),
                Partner::Unmet if is_linked && !self.is_behind(peer) => self.forget_partner(peer),
                // It may be no neighbour any more.
                Partner::Unmet => self.want(peer),
                Partner::Cleared(_) if is_linked => self.forget_partner(peer),
                Partner::Cleared(then) if life != Some(then) => {
                    self.roster.partners.insert(peer, Partner::Unmet);
                    self.gossip.store_in_time();
                }
                Partner::Cleared(_) => {}
            }
        }
        if self.now.steady_ms >= self.knowledge.losses.partners.next_review_ms && self.has_read_its_disk() {
            self.knowledge.losses.partners.next_review_ms = self.now.steady_ms + REVIEW_MS;
            self.clear_silent_partners();
        }
    }

    fn clear_silent_partners(&mut self) {
        let is_silent = |peer: &PeerId| !self.links.is_server(*peer) && self.reach(*peer) == Reach::Unreachable;
        let mut silent = self.partners();
        silent.retain(|peer| is_silent(peer) && !self.roster.partners.contains_key(peer));
        let earlier = std::mem::take(&mut self.knowledge.losses.partners.silent);
        if silent.is_empty() {
            return;
        }
        let now = self.stamp();
        for peer in silent {
            let since = earlier.get(&peer).copied().unwrap_or(now);
            if let Some(life) = self.member(peer).map(|it| it.life).filter(|_| self.is_all_elsewhere(since)) {
                self.roster.partners.insert(peer, Partner::Cleared(life));
                self.gossip.store_in_time();
            } else {
                self.knowledge.losses.partners.silent.insert(peer, since);
            }
        }
        if !self.knowledge.losses.partners.silent.is_empty() {
            self.call_roll(now);
        }
    }
}
