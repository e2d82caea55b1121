//! Who counts as a second machine, and what waits for the disk or the clock on behalf of all documents. The saved rule
//! itself is in `replica/saving.rs`.

use std::collections::{BTreeMap, VecDeque};

use retract_text::{Head, Version};
use smallvec::SmallVec;

use crate::holders::Rest;
use crate::placement::Epoch;
use crate::replica::{Replica, Wait};
use crate::sickness::Race;
use crate::wire::{DocMessage, Stamp, Witnessed};
use crate::{DocId, MAX_REPLICAS, Node, PeerId, Time};

/// A home that has confirmed something.
#[derive(Clone, Copy)]
pub(crate) struct Confirmer {
    pub peer: PeerId,
    /// It is on another machine than this peer.
    pub is_elsewhere: bool,
    /// This peer is a laptop, and nobody would ask it if that home were to forget.
    pub is_unwitnessed: bool,
}

#[derive(Default)]
pub(crate) struct Saving {
    /// Each with its change, and when to give up on the disk.
    pub waits: BTreeMap<Wait, (DocId, Stamp, u64)>,
    /// Changes confirmed elsewhere before they were durable here, each after the ticket of its append.
    pub awaiting_disk: Vec<(u64, DocId, Stamp)>,
    pub race: Race,
    /// Confirmations for others, each to send once its append is durable. In that order. A laptop's names what to seal.
    pub owed: VecDeque<(u64, PeerId, DocId, DocMessage<'static>, Vec<Head>)>,
    /// `Confirm`s that name changes which have yet to arrive, perhaps of a document that has no replica here.
    pub unmet: BTreeMap<(DocId, PeerId), (Stamp, Version)>,
}

impl Saving {
    pub fn next_deadline(&self) -> Option<u64> {
        self.waits.first_key_value().map(|((deadline, _), _)| *deadline)
    }

    /// Nothing more will become durable, so nothing more is confirmed.
    pub fn stop_confirming(&mut self) {
        self.owed.clear();
        self.unmet.clear();
    }
}

impl Node {
    /// How long a document's oldest unsaved change that was written here has waited. 0 only if there is none.
    pub fn unsaved_ms(&self, now: Time, doc: DocId) -> u64 {
        let unsaved = self.docs.get(&doc).and_then(Replica::unsaved);
        unsaved.map_or(0, |(since_ms, _)| now.steady_ms.saturating_sub(since_ms).max(1))
    }

    /// Each document with changes written here that are not saved: when the oldest was written, and how many there are.
    pub(crate) fn unsaved(&self) -> impl Iterator<Item = (u64, DocId, u64)> {
        let of = |doc: &DocId| self.docs[doc].unsaved().map(|(since_ms, count)| (since_ms, *doc, count));
        self.agenda.index.saving.iter().filter_map(of)
    }

    pub(crate) fn confirm_unsaved_with(&mut self, peer: PeerId) {
        self.with_each(|index| &index.saving, |replica, cx| replica.ask_to_confirm(cx, Some(peer)));
    }

    pub(crate) fn is_second_machine(&self, peer: PeerId) -> bool {
        let own = &self.own_entry().profile.machine;
        // A twin's folder is about to be thrown away.
        !self.is_twin()
            && self.links.open.get(&peer).is_some_and(|link| link.is_server() && !link.is_beside)
            && self.member(peer).is_some_and(|member| member.profile.machine != *own)
    }

    /// Of more than two homes, the two whose answers are wanted at once: healthy ones, in this office if possible.
    /// With two, one that dies or stalls still costs nothing.
    pub(crate) fn confirmers(&self, replica: &Replica) -> Option<[PeerId; 2]> {
        let homes = replica.homes();
        if homes.len() <= 2 {
            return None;
        }
        let mut ranked = SmallVec::<[PeerId; MAX_REPLICAS]>::from_slice(homes);
        let office = &self.own_entry().profile.office;
        let is_far = |peer: PeerId| self.member(peer).is_none_or(|member| member.profile.office != *office);
        ranked.retain(|peer| {
            self.is_healthy(*peer) && self.is_second_machine(*peer) && replica.seats(&self.roster, *peer)
        });
        ranked.sort_by_key(|peer| is_far(*peer));
        ranked.first_chunk().copied()
    }

    /// `None` if what that peer confirms cannot count yet.
    fn confirmer(&self, peer: PeerId) -> Option<Confirmer> {
        let link = self.links.open.get(&peer).filter(|link| link.is_server())?;
        let (own, beat) = (self.own_entry(), &link.last_beat);
        let is_unwitnessed = own.is_laptop() && !beat.is_visit_stored && beat.witnessed != Some(Witnessed::of(own));
        let home = Confirmer { peer, is_elsewhere: self.is_second_machine(peer), is_unwitnessed };
        (self.is_known(self.me) && self.is_known(peer)).then_some(home)
    }

    /// This is a laptop, and the linked server reaches no machine that has stored their link.
    fn is_cut_off_with(&self, server: PeerId) -> bool {
        self.own_entry().is_laptop() && !self.links.open[&server].last_beat.is_visit_stored
    }

    /// The peer as one that saves the document's changes, if any wait for that.
    fn save_with(&mut self, peer: PeerId, doc: DocId, stamp: Stamp) -> Option<Confirmer> {
        let home = self.agenda.index.saving.contains(&doc).then(|| self.confirmer(peer))??;
        if self.is_cut_off_with(peer) {
            self.knowledge.losses.show_also(doc, stamp);
        }
        // A laptop whose disk has failed has not stored the seal.
        (self.disk.failure.is_none() || !self.own_entry().is_laptop()).then_some(home)
    }

    pub(crate) fn on_stored(&mut self, from: PeerId, doc: DocId, stamp: Stamp) {
        if let Some(home) = self.save_with(from, doc, stamp) {
            self.with(doc, |replica, cx| replica.on_stored(cx, home, stamp));
        }
    }

    /// A home has all that this peer held at `stamp`.
    pub(crate) fn on_confirmed(&mut self, from: PeerId, doc: DocId, stamp: Stamp, epoch: Epoch, rest: Rest) {
        if !self.clock.has_made(stamp) || !self.links.is_server(from) {
            return;
        }
        if let Some(home) = self.save_with(from, doc, stamp) {
            self.with(doc, |replica, cx| replica.on_confirmed(cx, home, stamp));
        }
        self.on_shown(from, doc, stamp);
        self.on_list_confirmed(from, doc, stamp, epoch, rest);
        self.on_handed_over(from, doc, stamp, epoch);
    }

    /// A home needs nothing more of what this peer held at `stamp`.
    pub(crate) fn on_shown(&mut self, from: PeerId, doc: DocId, stamp: Stamp) {
        let Some(home) = self.confirmer(from).filter(|_| self.clock.has_made(stamp)) else { return };
        // Or a server that is cut off could clear a laptop of the doubt about that very server.
        let is_only_one = |replica: &Replica| self.is_cut_off_with(from) && replica.other_homes > 2;
        if home.is_elsewhere && !self.docs.get(&doc).is_some_and(is_only_one) {
            self.note_shown(doc, stamp);
        }
    }

    pub(crate) fn on_confirm(&mut self, from: PeerId, doc: DocId, stamp: Stamp, version: Version) {
        // A laptop cannot list holders for itself.
        if self.links.is_laptop(from) && self.summary(doc).is_some() && !self.is_seated(doc) && self.ensure_loaded(doc)
        {
            _ = self.document(doc);
        }
        if self.holds(doc, &version) {
            self.with(doc, |replica, cx| replica.confirm_version(cx, from, stamp, &version));
        } else {
            // The older question stays: under load the newest is always a little ahead.
            self.agenda.saving.unmet.entry((doc, from)).or_insert_with(|| (stamp, version.clone()));
            self.context(doc).note_lag(from, version, true);
        }
    }

    pub(crate) fn on_durable(&mut self, through: u64) {
        let before = self.disk.durable;
        self.disk.durable = before.max(through);
        while let Some((_, peer, doc, message, heads)) = self.agenda.saving.owed.pop_front_if(|owed| owed.0 <= through)
        {
            self.context(doc).tell_sealed(peer, message, || heads);
        }
        let saving = &mut self.agenda.saving;
        let durable: Vec<_> = saving.awaiting_disk.extract_if(.., |(appended, ..)| *appended <= through).collect();
        if !durable.is_empty() {
            self.judge_commit(!self.agenda.saving.awaiting_disk.is_empty());
        }
        for (_, doc, stamp) in durable {
            self.with(doc, |replica, cx| replica.end_saving(cx, stamp));
        }
        self.on_records_stored(before);
    }

    pub(crate) fn expire_save_waits(&mut self) {
        let now_ms = self.now.steady_ms;
        while let Some(first) = self.agenda.saving.waits.first_entry().filter(|first| first.key().0 <= now_ms) {
            let (wait, (doc, stamp, give_up_ms)) = first.remove_entry();
            let expired = self.with(doc, |replica, cx| replica.expire_wait(cx, wait, stamp, give_up_ms));
            expired.expect("a copy that is waited for stays");
        }
    }

    pub(crate) fn chase_unsaved(&mut self) {
        self.with_each(|index| &index.saving, Replica::chase_unsaved);
        let is_fetching = |doc, peer| self.docs.get(&doc).is_some_and(|replica| replica.is_fetching_from(peer));
        let lags = &self.agenda.lags;
        self.agenda.saving.unmet.retain(|&(doc, peer), _| lags.contains(doc, peer) || is_fetching(doc, peer));
    }
}
