//! Writing to the register, and what its entries need beyond the revocations' way between servers.

use std::collections::BTreeSet;

use retract_text::{AuthorKind, TokenId};

use super::{Entry, EntryId, Fact, Filing, MatterId, Move, Told, lines};
use crate::wire::{DocMessage, Message};
use crate::{Action, Credential, DocId, Error, Level, Node, PeerId, Revocation, Time, name_digest};

/// Ends an answer that has only some of the entries which its asker may lack.
pub(crate) const MORE: &str = "more:";
/// Past this, only what ends access is written. Far above any firm's, and some hundreds of MB in memory.
const MAX_ENTRIES: usize = 1_000_000;
/// How many of [`crate::Tuning::slice_bytes`] an answer takes.
const ANSWER_SLICES: usize = 4;

impl Node {
    /// Matters, the trash and sign-in need a level that no server can misread.
    pub fn check_has_register(&self) -> Result<(), Error> {
        let why = "matters, the trash and sign-in need format level 3; finish upgrading the servers";
        if self.level() < Level::THIRD { Err(Error::Refused(why)) } else { Ok(()) }
    }

    /// Adds an entry, whose facts replace all that stand here on their subjects. [`EntryId::receipt`] tells who has stored it.
    pub fn record(
        &mut self,
        now: Time,
        (id, request): (EntryId, u64),
        (author, token): (&str, Option<(AuthorKind, TokenId)>),
        facts: Vec<Fact>,
    ) -> Result<(), Error> {
        self.enter(now);
        self.check_may_give_orders()?;
        self.check_has_register()?;
        let is_ending = facts.iter().any(|fact| self.register().is_ending(fact));
        if self.register().len() >= MAX_ENTRIES && !is_ending {
            return Err(Error::Refused(
                "the firm's records have a million entries, and take only walls, removals and disablings",
            ));
        }
        let managed = facts.first().and_then(Fact::managed);
        let grounds = managed.map_or(Vec::new(), |matters| self.register().grounds_of(author, matters));
        let deed_date = managed.and_then(|_| self.date_to_come(now, id));
        let facts = facts.into_iter().filter_map(|fact| Some((self.register().replaced_by(id, &fact)?, fact)));
        let facts = facts.map(|(replaces, fact)| (fact, replaces)).collect();
        let token = token.map(|(kind, TokenId { id, issued_ms })| (kind == AuthorKind::Admin, id, issued_ms));
        let time_ms = self.cluster_ms(now);
        let line = lines::print(&Entry { id, request, author: author.to_owned(), token, time_ms, grounds, facts });
        let date = is_ending.then(|| self.date_for(now, &Revocation::Entry(id).to_string())).flatten();
        self.merge_revocations(deed_date.into_iter().chain(date).chain([line]).collect());
        self.follow_roster();
        Ok(())
    }

    /// Puts the walls and the disabling of an account's released names on its present one. Gives the entries.
    pub fn carry_bars(&mut self, now: Time, subject: &str, name: &str) -> Result<Vec<EntryId>, Error> {
        let bars = self.register().bars_to_carry(subject, name).into_iter();
        bars.map(|(id, author, fact)| self.record(now, (id, 0), (&author, None), vec![fact]).map(|()| id)).collect()
    }

    pub(crate) fn has_stored_in_register(&self, id: EntryId) -> bool {
        self.register().lines.has_stored(id)
    }

    pub(crate) fn store_register(&mut self) {
        self.roster.register.lines.store().into_iter().for_each(|it| self.actions.push_back(Action::Disk(it)));
    }

    pub(crate) fn on_blob_stored(&mut self, name: &str) {
        self.roster.register.lines.note_stored(name);
        self.store_register();
    }

    /// Goes before a question about revocations, so that the answer can leave out most entries.
    pub(crate) fn tell_of_register(&mut self, peer: PeerId) {
        if self.register().len() > 0 {
            self.links.send(peer, &Message::RegisterParts(self.register().lines.parts.clone()));
        }
    }

    /// What a peer whose digest differs may lack of the register.
    pub(crate) fn register_for(&mut self, peer: PeerId) -> Vec<String> {
        let Some(link) = self.links.open.get(&peer).filter(|link| link.is_server()) else {
            return Vec::from_iter(self.told(peer).map(|told| told.line.clone()));
        };
        let most_bytes = ANSWER_SLICES * self.tuning.slice_bytes;
        let (mut lines, is_all) = self.register().lines.differing(&link.register_parts, most_bytes);
        lines.extend((!is_all).then(|| MORE.to_owned()));
        lines
    }

    /// What to take out of this peer's digests, and to put in, for those that it shares with another.
    pub(crate) fn digest_offset(&mut self, peer: PeerId) -> u64 {
        self.told(peer).map(|told| told.digest).map_or(0, |digest| digest ^ self.register().digest())
    }

    /// What a linked laptop is to have.
    fn told(&mut self, laptop: PeerId) -> Option<&Told> {
        let (is_due, register) = (self.cluster_level() >= Level::THIRD, &self.roster.register);
        let link = self.links.open.get_mut(&laptop).filter(|_| is_due)?;
        let Credential::Laptop { owner, .. } = &link.credential else { return None };
        Some(link.told.get_or_insert_with(|| register.excerpt_for(&register.owner_of(laptop, owner))))
    }

    /// What to say to a laptop whose credential is good no more, in place of a link: the revocations that concern it, who is
    /// disabled, and that it has no role. `None` while it may be of a release that knows no such answer.
    pub fn dismissal(&self, laptop: &Credential) -> Option<Vec<String>> {
        let Credential::Laptop { owner, id, .. } = laptop else { return None };
        let (revoked, digest) = (self.roster.revoked(), name_digest(owner));
        let under =
            |prefix: &'static str| revoked.range(prefix.to_owned()..).take_while(move |it| it.starts_with(prefix));
        let names_owner = |line: &&String| match line.parse() {
            Ok(Revocation::Name { digest: named, .. }) => named == digest,
            Ok(Revocation::Author { author, .. }) => author == *owner,
            _ => false,
        };
        let own = under("name:").chain(under("author:")).filter(names_owner).chain(revoked.get(id)).cloned();
        (self.cluster_level() >= Level::THIRD)
            .then(|| own.chain([self.register().excerpt_without_roles().line]).collect())
    }

    /// On a laptop. A server that still has a link to it may know better, and will close that if it does not.
    pub fn handle_dismissal(&mut self, now: Time, lines: Vec<String>) {
        self.enter(now);
        if self.own_entry().is_laptop() && self.links.open.is_empty() {
            self.merge_revocations(lines);
            self.follow_roster();
        }
    }

    /// Writes down the groups in a token, which a run does not name, unless its bearer is known to have had them all.
    pub fn note_groups_shown(&mut self, now: Time, (token, person): (u64, &str), groups: &[String]) {
        if self.register().noted_tokens.contains(&token) || self.own_entry().is_laptop() {
            return;
        }
        if self.register().has_shown(person, groups) {
            self.roster.register.noted_tokens.insert(token);
        } else {
            let fact = Fact::Groups { name: person.to_owned(), groups: groups.to_vec(), at_sign_in: false };
            let id = EntryId::for_key(person, &self.random().to_string());
            self.record(now, (id, 0), (person, None), vec![fact]).ok();
        }
    }

    /// Writes down the groups in a laptop's credential, once for each link.
    pub(crate) fn note_groups(&mut self, laptop: PeerId) {
        let can_write = self.check_may_give_orders().is_ok() && self.check_has_register().is_ok();
        let Some(link) = self.links.open.get_mut(&laptop).filter(|_| can_write) else { return };
        let Credential::Laptop { owner, groups, .. } = &link.credential else { return };
        if !std::mem::replace(&mut link.has_noted_groups, true) && *groups != self.roster.register.groups_of(laptop) {
            let (owner, fact) = (owner.clone(), Fact::Laptop { peer: laptop, groups: groups.clone() });
            let id = EntryId::for_key(&owner, &self.random().to_string());
            self.record(self.now, (id, 0), (&owner, None), vec![fact]).ok();
        }
    }

    /// Stores new entries, and tells the laptops whose rights they may have changed. A pin counts only while its owner may read.
    pub(crate) fn follow_register(&mut self) {
        self.store_register();
        let touched = std::mem::take(&mut self.roster.register.touched);
        if !touched.is_anyone && touched.members.is_empty() {
            return;
        }
        for peer in Vec::from_iter(self.links.open.keys().copied()) {
            self.note_groups(peer);
            let Some(link) = self.links.open.get_mut(&peer) else { continue };
            let Some(owner) = link.owner().map(|owner| self.roster.register.owner_of(peer, owner)) else { continue };
            if touched.is_anyone || self.roster.register.as_members(&owner).any(|name| touched.members.contains(name)) {
                let before = link.told.take().map(|told| told.digest);
                if let Some(Told { line, .. }) = self.told(peer).filter(|told| Some(told.digest) != before).cloned() {
                    self.links
                        .send(peer, &Message::Roster { members: Vec::new(), revoked: vec![line], whole_of: None });
                }
            }
        }
        let filed = self.pinned_summaries().filter(|(_, summary)| !summary.filing.matters.is_empty());
        for doc in Vec::from_iter(filed.map(|(doc, _)| doc)) {
            self.with(doc, |replica, cx| replica.place(cx));
        }
    }

    /// For when an entry or a date has come that may make a move or a grant void. A copy on the disk would be listed where it is not.
    pub(crate) fn review_late_deeds(&mut self, since_ms: Option<u64>) {
        self.take_back_late_grants();
        let grown = since_ms.into_iter().flat_map(|ms| self.agenda.census.grown_after(ms));
        let mut docs = BTreeSet::from_iter(grown.chain(self.agenda.index.loaded.iter().copied()));
        docs.retain(|doc| self.summary(*doc).is_some_and(|summary| summary.filing.has_moved()));
        for doc in docs {
            match self.loaded(doc) {
                Some(_) => _ = self.with(doc, |replica, cx| replica.undo_late_moves(cx)),
                None => self.agenda.residency.to_examine.push_back(doc),
            }
        }
        self.examine_some();
    }

    /// What is stored with a move, to tell later whether that came before a wall.
    pub fn filing_anew(&mut self, now: Time, doc: DocId, author: &str, matter: MatterId) -> Result<String, Error> {
        self.enter(now);
        let filing = &self.summary(doc).ok_or(Error::NotOpen)?.filing;
        let left = Vec::from_iter(filing.matters.iter().copied().filter(|it| *it != matter));
        if left.is_empty() {
            return Ok(filing.value_for([&matter]));
        }
        let moved = Move { at_ms: self.cluster_ms(now), grounds: self.register().grounds_of(author, &left), left };
        let value = filing.value_for_move(matter, &moved);
        if let Some(date) = self.date_to_come(now, moved.id(doc)) {
            self.merge_revocations(vec![date]);
            self.follow_roster();
        }
        Ok(value)
    }

    /// A server that does not know the cluster's time dates a deed as it does a revocation: early for now, and again once it does.
    fn date_to_come(&mut self, now: Time, deed: EntryId) -> Option<String> {
        self.review_clock();
        let is_unknown = self.clocks.time_at(now.steady_ms).is_none();
        is_unknown.then(|| self.date_for(now, &Revocation::Deed(deed).to_string())).flatten()
    }

    /// The change that filed a document can be the last of a long backlog, and a laptop that it shuts out never gets it.
    pub(crate) fn on_filed(&mut self, from: PeerId, doc: DocId, filing: &Filing) {
        if self.links.is_server(from) {
            self.with(doc, |replica, cx| {
                if replica.summary.filing.expect(filing) {
                    replica.place(cx);
                    replica.tell_watchers_to_check(cx);
                    if cx.is_writable() {
                        replica.store_summary(cx);
                    }
                }
            });
        }
    }
}

impl Filing {
    pub(crate) fn notice(&self) -> Option<DocMessage<'static>> {
        (!self.matters.is_empty()).then(|| DocMessage::Filed(self.clone()))
    }
}
