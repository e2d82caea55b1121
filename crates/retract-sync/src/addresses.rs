//! A server that turns up at a new address may be a twin on an old copy of its folder, while the original runs where it was.
//!
//! So nothing that it says of documents or revocations counts until a dial to the old address has failed. If that is answered,
//! the original has the link, and the twin soon hears of it through the roster.

use crate::ids::hash_bytes;
use crate::wire::Message;
use crate::{Member, Node, PeerId};

/// Stands for an address in a heartbeat.
pub(crate) fn address_mark(address: &str) -> [u8; 3] {
    *hash_bytes(address.as_bytes()).to_le_bytes().first_chunk().expect("a hash has eight bytes")
}

/// Whether the far end of a link is where its server was known to be.
#[derive(Default, PartialEq, Eq)]
pub(crate) enum Whereabouts {
    /// It has yet to say, and has dialled this peer.
    #[default]
    Unsaid,
    /// It has yet to say, and has answered at this address.
    Dialled(String),
    /// It is not at this one, which may still answer.
    Doubted(String),
    Believed,
}

impl Node {
    /// Call it before an entry that is news is merged.
    pub(crate) fn note_address(&mut self, member: &Member) {
        let known = self.roster.get(member.id()).filter(|known| known.profile.address != member.profile.address);
        if let Some(known) = known.filter(|known| !known.is_laptop()) {
            self.contacts.former_addresses.entry(member.id()).or_insert_with(|| known.profile.address.clone());
        }
    }

    /// Call it with each heartbeat.
    pub(crate) fn check_whereabouts(&mut self, peer: PeerId, mark: [u8; 3]) {
        let Some(link) = self.links.open.get_mut(&peer).filter(|link| link.is_server()) else { return };
        let listed = self.roster.get(peer).map(|member| &member.profile.address);
        let old = self.contacts.former_addresses.get(&peer).or(listed).filter(|old| address_mark(old) != mark);
        link.whereabouts = match (&link.whereabouts, old.cloned()) {
            (Whereabouts::Doubted(_) | Whereabouts::Believed, _) => return,
            (_, None) => Whereabouts::Believed,
            // Both addresses lead to one process.
            (Whereabouts::Dialled(dialled), Some(old)) if *dialled == old => {
                self.contacts.former_addresses.remove(&peer);
                Whereabouts::Believed
            }
            (_, Some(old)) => {
                self.contacts.forget_who_answered(&old);
                Whereabouts::Doubted(old)
            }
        };
        self.dial_old_addresses();
    }

    pub(crate) fn dial_old_addresses(&mut self) {
        let old = self.links.open.values().filter_map(|link| match &link.whereabouts {
            Whereabouts::Doubted(old) => Some(old.clone()),
            _ => None,
        });
        Vec::from_iter(old).into_iter().for_each(|address| self.dial(address));
    }

    /// A dial to the address was answered by this peer, or by none.
    pub(crate) fn note_vacated(&mut self, address: &str, answered_by: Option<PeerId>) {
        let mut believed = Vec::new();
        for (&peer, link) in self.links.open.iter_mut().filter(|(peer, _)| Some(**peer) != answered_by) {
            if matches!(&link.whereabouts, Whereabouts::Doubted(old) if old == address) {
                link.whereabouts = Whereabouts::Believed;
                link.comparison.start_over();
                believed.push(peer);
            }
        }
        for peer in believed {
            self.contacts.former_addresses.remove(&peer);
            self.ask_for_revocations(peer);
            self.ask_to_compare(peer);
        }
    }

    pub(crate) fn may_be_twin(&self, peer: PeerId) -> bool {
        self.links.open.get(&peer).is_some_and(|link| matches!(link.whereabouts, Whereabouts::Doubted(_)))
    }

    /// Whoever is ignored repeats it.
    pub(crate) fn believes(&self, from: PeerId, message: &Message) -> bool {
        matches!(message, Message::Beat(_) | Message::Shape(_) | Message::AskRoster { .. } | Message::Roster { .. })
            || !self.may_be_twin(from)
    }
}
