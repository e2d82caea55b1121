//! Whether the changes that damage took from a copy are certain never to have been saved.
//!
//! A saved change is on a second machine too. So if every other holder says that it lacks one, and none can have
//! forgotten it, it was only ever here. Any restart can hide a disk that was put back, so that counts as forgetting.

use std::collections::BTreeMap;

use crate::member::Life;
use crate::wire::Quality;
use crate::{DocId, Member, Node, PeerId};

/// Each other member's life and last loss, as this peer had stored them when it stopped.
pub(crate) struct Company(BTreeMap<PeerId, (Life, u64)>);

impl Node {
    /// Call it while the roster is as it was stored. `None` if a change could have been left on this disk alone by then.
    pub(crate) fn stored_company(&self) -> Option<Company> {
        let own = self.member(self.me).filter(|own| !own.is_laptop() && !self.may_hold_only_copies(own))?;
        let others = self.roster.iter().filter(|it| it.id() != own.id());
        Some(Company(others.map(|it| (it.id(), (it.life, it.marks.lost))).collect()))
    }

    /// Every possible holder has answered, and the copy has all that they have.
    pub(super) fn lacks_only_unsaved_changes(&self, doc: DocId) -> bool {
        let (Some(Company(before)), Some(summary), Some(loaded)) = (&self.company, self.summary(doc), self.loaded(doc))
        else {
            return false;
        };
        let has_forgotten_nothing = |member: &Member| match before.get(&member.id()) {
            Some(&(life, lost)) => member.marks.lost == lost && (member.life == life || member.is_laptop()),
            None => member.marks.lost == 0,
        };
        let mut copies = loaded.answers.iter().filter_map(|(peer, answer)| Some((*peer, answer.quality?)));
        // A laptop can be the second machine, and is not asked.
        summary.pins.is_empty()
            && self.roster.iter().filter(|it| it.id() != self.me).all(|it| has_forgotten_nothing(it))
            && !self.may_overlook_a_holder(doc)
            && copies.clone().all(|(_, quality)| quality != Quality::Partial)
            && copies.any(|(peer, quality)| quality == Quality::Current && self.count_machines(&[self.me, peer]) == 2)
    }
}
