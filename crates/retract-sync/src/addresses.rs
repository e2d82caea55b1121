//! A server that turns up at a new address may be a twin on an old copy of its folder, while the original runs where it was.
//!
//! So nothing that it says of documents or revocations counts until a dial to every other address that it has lately had has
//! failed. If one is answered, the two take the link in turn, and the twin soon hears of the original through the roster.
//!
//! A server's entry names its former addresses, so a peer that starts or joins after a twin has taken that over asks there too.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::hash_bytes;
use crate::wire::Message;
use crate::{Member, Node, PeerId};

/// How many former addresses an entry names, and for how long of one life. Each that is silent holds up a starting neighbour for
/// the same second.
const MOST_FORMER: usize = 4;
const FORMER_MS: u64 = 86_400_000;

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
    /// It is not at these, which may still answer.
    Doubted(BTreeSet<String>),
    Believed,
}

/// The addresses that this process has seen each server leave, and whether it has since found nobody else there.
#[derive(Default)]
pub(crate) struct Addresses(BTreeMap<PeerId, BTreeMap<String, bool>>);

impl Addresses {
    fn note(&mut self, peer: PeerId, address: &str, is_vacated: bool) {
        self.0.entry(peer).or_default().insert(address.to_owned(), is_vacated);
    }

    /// Wherever a process may be running as this member.
    fn open_to(&self, member: &Member) -> BTreeSet<String> {
        let mut all = BTreeMap::from_iter(member.former_addresses.iter().map(|address| (address, &false)));
        all.extend(self.0.get(&member.id()).into_iter().flatten());
        all.insert(&member.profile.address, &false);
        all.into_iter().filter(|(_, is_vacated)| !**is_vacated).map(|(address, _)| address.clone()).collect()
    }
}

impl Member {
    /// This entry, as that of a life which follows the other's.
    pub(crate) fn moved_from(mut self, earlier: &Self) -> Self {
        let (present, former) = (&self.profile.address, &mut self.former_addresses);
        if !earlier.is_laptop() && !former.contains(&earlier.profile.address) {
            former.push(earlier.profile.address.clone());
        }
        former.retain(|address| address != present);
        former.drain(..former.len().saturating_sub(MOST_FORMER));
        self
    }
}

impl Node {
    /// Call it before an entry that is news is merged.
    pub(crate) fn note_address(&mut self, member: &Member) {
        let known = self.roster.get(member.id()).filter(|known| known.profile.address != member.profile.address);
        if let Some(known) = known.filter(|known| !known.is_laptop()) {
            self.contacts.addresses.note(member.id(), &known.profile.address, false);
        }
    }

    pub(crate) fn forget_former_addresses(&mut self) {
        if !self.own_entry().former_addresses.is_empty() && self.now.steady_ms - self.started_ms >= FORMER_MS {
            self.adopt(Member { former_addresses: Vec::new(), ..self.own_entry().clone() }.raised(1));
        }
    }

    /// Call it with each heartbeat.
    pub(crate) fn check_whereabouts(&mut self, peer: PeerId, mark: [u8; 3]) {
        let Some(link) = self.links.open.get_mut(&peer).filter(|link| link.is_server()) else { return };
        if matches!(link.whereabouts, Whereabouts::Doubted(_) | Whereabouts::Believed) {
            return;
        }
        let mut others =
            self.roster.get(peer).map(|member| self.contacts.addresses.open_to(member)).unwrap_or_default();
        others.retain(|address| address_mark(address) != mark);
        // Both addresses lead to one process.
        if let Whereabouts::Dialled(dialled) = &link.whereabouts
            && others.remove(dialled)
        {
            self.contacts.addresses.note(peer, dialled, true);
        }
        others.iter().for_each(|address| self.contacts.forget_who_answered(address));
        link.whereabouts = if others.is_empty() { Whereabouts::Believed } else { Whereabouts::Doubted(others) };
        self.dial_old_addresses();
    }

    pub(crate) fn dial_old_addresses(&mut self) {
        let old = self.links.open.values().filter_map(|link| match &link.whereabouts {
            Whereabouts::Doubted(old) => Some(old.clone()),
            _ => None,
        });
        Vec::from_iter(old.flatten()).into_iter().for_each(|address| self.dial(address));
    }

    /// A dial to the address was answered by this peer, or by none.
    pub(crate) fn note_vacated(&mut self, address: &str, answered_by: Option<PeerId>) {
        let mut believed = Vec::new();
        for (&peer, link) in self.links.open.iter_mut().filter(|(peer, _)| Some(**peer) != answered_by) {
            let Whereabouts::Doubted(old) = &mut link.whereabouts else { continue };
            if old.remove(address) {
                self.contacts.addresses.note(peer, address, true);
            }
            if old.is_empty() {
                link.whereabouts = Whereabouts::Believed;
                link.comparison.start_over();
                believed.push(peer);
            }
        }
        for peer in believed {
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
