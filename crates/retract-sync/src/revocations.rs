//! Revoked credentials: a set that spreads and is stored with the roster. Their dates are in it too. It only grows, but for
//! the revocations of tokens that have long expired.
//! The entries of the firm's [register](crate::Register) go the same way between servers.
//!
//! A peer that has been away cannot know what was revoked meanwhile. So each link begins with a question about that, and
//! after a start or a sleep nobody is let in until every neighbour in reach has answered. With none in reach, all are.

use std::collections::{BTreeMap, BTreeSet};

use retract_store::Request;

use crate::clocks::Instant;
use crate::contacts::Reach;
use crate::endings::{DEED, Date, Ending, Endings, HORIZON, deed_ms_in, expiry_in};
use crate::firm::{MORE, is_entry};
use crate::wire::{Message, Stamp};
use crate::{Action, Credential, EntryId, Error, Member, Node, PeerId, Revocation, Time};

/// The revocations that this server took without knowing the cluster's time, each with its date's mark and the wall clock then.
const UNDATED_BLOB: &str = "undated";
const MAX_REVOCATIONS: usize = 200_000;
const MAX_REVOCATION_BYTES: usize = 200;
const DAY_MS: u64 = 86_400_000;
/// How long a revocation outlasts its token. A clock can be slow, and an offline laptop's edits are marked only until then.
const OUTLASTS_MS: u64 = 7 * DAY_MS;
/// The first repeat of a question, in case it was lost. Later ones back off, since the answer may be large.
const REPEAT_MS: u64 = 250;
/// How many servers beyond its neighbours a returning one tries, since a whole large cluster may start at once.
const MAX_STRANGERS: usize = 64;
/// A server that has made a link shows that this one is not cut off. So long it may be too busy to answer.
const BUSY_MS: u64 = 10_000;

/// A question to a server that has yet to answer.
struct Question {
    stamp: Stamp,
    since_ms: u64,
    next_ms: u64,
    /// That server probably has a revocation which this peer lacks.
    has_more: bool,
}

#[derive(Default)]
pub(crate) struct Revocations {
    pub news: Vec<String>,
    /// The date of the last that this folder's restored backups knew.
    pub backed_up_ms: Option<u64>,
    /// Those that are not on this disk: before the roster's write, and during it.
    unstored: BTreeSet<String>,
    storing: BTreeSet<String>,
    /// The dates that this peer has given without knowing the cluster's time.
    unchecked: Vec<String>,
    /// Their revocations, each with its date's mark, until it does.
    undated: Vec<(String, u32, Instant)>,
    /// The roster's store that will have their new dates.
    dated_by: Option<u64>,
    questions: BTreeMap<PeerId, Question>,
    /// From a start or a sleep until the neighbours have been heard: since when, and who has answered.
    returning: Option<(u64, BTreeSet<PeerId>)>,
    /// The other servers that it has tried, once a neighbour was out of reach.
    strangers: Option<Vec<PeerId>>,
    /// When each server was first linked since then.
    linked_ms: BTreeMap<PeerId, u64>,
    /// It has slept or changed its ID, so what it knows of its links says nothing of who is in reach.
    is_relinking: bool,
    /// Laptops whose links wait for that.
    held: BTreeMap<PeerId, Credential>,
}

impl Revocations {
    pub fn is_busy(&self) -> bool {
        !self.news.is_empty() || !self.held.is_empty()
    }

    pub fn take_held_links(&mut self) -> Vec<PeerId> {
        std::mem::take(&mut self.held).into_keys().collect()
    }

    pub fn begin_storing(&mut self) {
        self.storing.append(&mut self.unstored);
    }

    pub fn end_storing(&mut self) {
        self.storing.clear();
    }
}

impl Node {
    /// Adds a short name to the cluster's set of revoked credentials. `Query::Revocation` tells who has stored it.
    pub fn revoke(&mut self, now: Time, credential: &str) -> Result<(), Error> {
        self.enter(now);
        self.check_may_give_orders()?;
        if credential.len() > MAX_REVOCATION_BYTES {
            return Err(Error::Refused("a credential's name has at most 200 bytes"));
        }
        // By this machine's clock and the cluster's, so that it takes both to drop one early.
        let known_ms = expiry_in(credential).and(self.clocks.earliest_now(now)).map(|ms| ms.min(now.unix_ms));
        if let Some(days) = known_ms.map(|ms| ms.saturating_sub(OUTLASTS_MS) / DAY_MS) {
            self.merge_revocations(vec![format!("{HORIZON}{}", days * DAY_MS)]);
        }
        if self.roster.revoked_credentials() >= MAX_REVOCATIONS {
            return Err(Error::Refused("200,000 credentials have been revoked; make a new cluster key"));
        }
        let date = self.date_for(now, credential);
        self.merge_revocations(date.into_iter().chain([credential.to_owned()]).collect());
        self.follow_roster();
        Ok(())
    }

    /// For good, if clocks that were once set far ahead would have it dropped at once.
    pub fn revocation_until(&self, now: Time, id: String, expires_ms: u64) -> Revocation {
        let is_kept = expires_ms > self.roster.horizon_ms.max(now.unix_ms);
        if is_kept { Revocation::Expiring { id, expires_ms } } else { Revocation::Id(id) }
    }

    /// The date to merge with a revocation that is made here.
    pub(crate) fn date_for(&mut self, now: Time, credential: &str) -> Option<String> {
        self.review_clock();
        let last_grown = || self.docs.values().filter_map(|replica| replica.summary.growth()?.last_ms()).max();
        let (ms, mark) = (self.clocks.earliest_now(now).or_else(last_grown).unwrap_or(0), self.random() as u32);
        // No deed is late until it has its true date.
        let ms = if credential.starts_with(DEED) { 0 } else { ms };
        let date = Endings::date(credential, Date { peer: self.me, mark, ms }).filter(|_| !self.is_revoked(credential));
        if let Some(date) = date.clone().filter(|_| self.clocks.time_at(now.steady_ms).is_none()) {
            self.gossip.revocations.unchecked.push(date);
            self.gossip.revocations.undated.push((credential.to_owned(), mark, self.clocks.instant(now)));
            self.store_undated();
        }
        date
    }

    /// For when the process has come to know the cluster's time.
    pub(crate) fn date_revocations(&mut self) {
        // In doubt a revocation came early and a deed late, but before all that followed it here.
        let mut next_ms = u64::MAX;
        let date = |(credential, mark, then): (String, u32, Instant)| {
            let is_deed = credential.starts_with(DEED);
            let ms = if is_deed { self.clocks.latest_at(then)?.min(next_ms) } else { self.clocks.earliest_at(then)? };
            next_ms = next_ms.min(ms.saturating_sub(1));
            Endings::date(&credential, Date { peer: self.me, mark, ms })
        };
        let undated = std::mem::take(&mut self.gossip.revocations.undated);
        let mut dates = Vec::from_iter(undated.into_iter().rev().filter_map(date));
        dates.reverse();
        if !dates.is_empty() {
            self.gossip.revocations.dated_by = Some(self.gossip.next_store());
            self.gossip.hasten_store();
        }
        self.merge_revocations(dates);
    }

    fn store_undated(&mut self) {
        let undated = self.gossip.revocations.undated.iter();
        let stored = Vec::from_iter(undated.map(|(name, mark, then)| (name, mark, then.unix_ms)));
        let bytes = postcard::to_stdvec(&stored).expect("a vector takes any length");
        self.actions.push_back(Action::Disk(Request::PutBlob { name: UNDATED_BLOB.into(), bytes }));
    }

    /// Call it when a roster has been stored.
    pub(crate) fn note_dates_stored(&mut self) {
        if self.gossip.revocations.dated_by.take_if(|store| *store <= self.gossip.stores).is_some() {
            self.store_undated();
        }
    }

    pub(crate) fn recover_undated(&mut self, blobs: &BTreeMap<String, Vec<u8>>) {
        let stored = blobs.get(UNDATED_BLOB).and_then(|it| postcard::from_bytes::<Vec<(String, u32, u64)>>(it).ok());
        for (credential, mark, unix_ms) in stored.into_iter().flatten() {
            let end = format!("/{}/{mark}:{credential}", self.me);
            // With none, the revocation was never stored. With two, it has its date.
            if let [date] = Vec::from_iter(self.roster.revoked().iter().filter(|it| it.ends_with(&end)))[..] {
                self.gossip.revocations.unchecked.push(date.clone());
                self.gossip.revocations.undated.push((credential, mark, self.clocks.instant_before_start(unix_ms)));
            }
        }
    }

    pub fn is_revoked(&self, credential: &str) -> bool {
        self.roster.revoked().contains(credential)
    }

    /// The revocation, or the entry of this [receipt](EntryId::receipt), would survive a power cut here.
    pub fn has_stored_revocation(&self, credential: &str) -> bool {
        if let Some(id) = EntryId::in_receipt(credential) {
            return self.has_stored_in_register(id);
        }
        let Revocations { unstored, storing, .. } = &self.gossip.revocations;
        self.is_revoked(credential) && !unstored.contains(credential) && !storing.contains(credential)
    }

    pub fn revocations(&self) -> impl ExactSizeIterator<Item = &str> {
        self.roster.revoked().iter().map(String::as_str)
    }

    /// Rises with each change to those.
    pub fn revocations_revision(&self) -> u64 {
        self.roster.revoked_revision
    }

    pub(crate) fn merge_revocations(&mut self, mut revoked: Vec<String>) {
        self.roster.register.is_whole &= revoked.last().is_none_or(|last| last != MORE);
        let (before, narrowings) = (self.register().revision(), self.register().narrowings());
        revoked.retain(|entry| match self.roster.register.take_excerpt(entry) {
            Some(news) => {
                news.into_iter().for_each(|request| self.actions.push_back(Action::Disk(request)));
                false
            }
            None => entry != MORE && self.roster.revoke(entry),
        });
        if revoked.is_empty() && self.register().revision() == before {
            return;
        }
        // So that what each copy holds now is noted apart from what comes next.
        self.refresh_summaries();
        let heard_ms = self.clocks.time_at(self.now.steady_ms);
        let earliest_ms = revoked.iter().filter_map(|entry| self.endings.hear(entry, heard_ms)).min();
        // A folder that has lost its roster hears of all a second time.
        if !self.gossip.joined {
            earliest_ms.into_iter().for_each(|at_ms| self.note_unheard_by_backups(at_ms));
        } else if let Some(at_ms) = earliest_ms.filter(|_| !self.own_entry().is_laptop()) {
            let loaded = self.agenda.index.loaded.iter().copied();
            for doc in BTreeSet::from_iter(self.agenda.census.grown_after(at_ms).chain(loaded)) {
                self.with(doc, |replica, cx| replica.note_revocation(cx, Ending { at_ms, heard_ms }));
            }
        }
        earliest_ms.into_iter().for_each(|at_ms| self.roster.register.judge_again_from(at_ms));
        // Its entry is listed by a time that may be far off.
        let deed_ms = revoked.iter().filter_map(|entry| deed_ms_in(entry)).filter(|ms| *ms > 0).min();
        deed_ms.into_iter().for_each(|_| self.roster.register.judge_again_from(0));
        let earliest_ms = earliest_ms.into_iter().chain(deed_ms).min();
        for name in revoked.iter().filter(|name| !is_entry(name)) {
            self.gossip.revocations.unstored.insert(name.clone());
            self.gossip.hasten_store();
        }
        self.gossip.revocations.news.extend(revoked);
        if self.gossip.joined && (earliest_ms.is_some() || self.register().narrowings() != narrowings) {
            self.review_late_deeds(earliest_ms);
        }
        self.take_back_late_grants();
        self.follow_register();
        self.actions.push_back(Action::Revoked);
        let links = self.links.open.iter();
        let barred = links.filter(|(peer, link)| !self.admits(**peer, &link.credential)).map(|(peer, _)| *peer);
        for peer in barred.collect::<Vec<_>>() {
            self.close_link(peer);
        }
    }

    /// Whether tokens can be judged now: no server in reach may have a revocation to tell of. That comes about by itself.
    pub fn is_briefed(&mut self, now: Time) -> bool {
        self.enter(now);
        if self.has_heard_all() && !self.try_strangers() {
            self.gossip.revocations.returning = None;
        }
        let Revocations { returning, questions, .. } = &self.gossip.revocations;
        let has_more = |(peer, it): (&PeerId, &Question)| it.has_more && self.reach(*peer) == Reach::InTouch;
        let is_briefed = returning.is_none() && !questions.iter().any(has_more);
        let was_whole = std::mem::replace(&mut self.roster.register.is_whole, is_briefed);
        if is_briefed && !was_whole && self.register().narrowings() > 0 {
            self.review_late_deeds(None);
        }
        is_briefed
    }

    /// On a large ring a partition can leave a server among others that it has no reason to dial, and that the neighbours
    /// which it still reaches have none to dial either. Any silent neighbour may be a sign of one. Says whether it dials any.
    fn try_strangers(&mut self) -> bool {
        let Revocations { returning, strangers, .. } = &self.gossip.revocations;
        let is_silent = |heard: &BTreeSet<PeerId>, peer| {
            !heard.contains(&peer) && self.member(peer).is_some_and(|it| !it.is_laptop() && !it.down)
        };
        let may_be_apart = returning.as_ref().is_some_and(|(_, heard)| {
            self.are_all_beside(heard) || self.neighbours().into_iter().any(|peer| is_silent(heard, peer))
        });
        if !may_be_apart || strangers.is_some() || !self.gossip.joined || self.own_entry().is_laptop() {
            return false;
        }
        let (neighbours, office) = (self.neighbours(), &self.profile().office);
        let is_stranger = |it: &&Member| !it.is_laptop() && !self.is_beside(it.id()) && !neighbours.contains(&it.id());
        let mut others = Vec::from_iter(self.members().filter(is_stranger));
        // Its own office is the likeliest to be in reach.
        others.sort_by_key(|it| (it.profile.office != *office, it.id().0 ^ self.me.0));
        let strangers = Vec::from_iter(others.into_iter().take(MAX_STRANGERS).map(Member::id));
        strangers.iter().for_each(|peer| self.want(*peer));
        !self.gossip.revocations.strangers.insert(strangers).is_empty()
    }

    /// The peers of this machine were away with it, so they know no better.
    fn are_all_beside(&self, peers: &BTreeSet<PeerId>) -> bool {
        peers.iter().all(|peer| self.is_beside(*peer))
    }

    fn has_heard_all(&self) -> bool {
        self.gossip.revocations.returning.as_ref().is_some_and(|(since_ms, heard)| self.has_heard(*since_ms, heard))
    }

    fn has_heard(&self, since_ms: u64, heard: &BTreeSet<PeerId>) -> bool {
        let Revocations { is_relinking, questions, strangers, .. } = &self.gossip.revocations;
        let is_early = self.now.steady_ms - since_ms < self.tuning.patience_ms;
        if self.are_all_beside(heard) && self.may_be_far_away(since_ms) {
            return false;
        }
        let is_seeking = is_early || self.contacts.is_trying_seeds(self.now.steady_ms, self.tuning.patience_ms);
        if !self.gossip.joined {
            // Its seed may have been away too, and it has yet to learn who else there is.
            let may_join = is_seeking || self.links.open.keys().any(|peer| self.reach(*peer) == Reach::InTouch);
            return self.is_twin() || !may_join;
        }
        if (is_seeking && self.expects_company()) || self.waits_to_be_dialled() {
            return false;
        }
        let is_excused = |peer: PeerId| {
            let is_out = self.reach(peer) == Reach::Unreachable && !(*is_relinking && is_early);
            is_out || self.member(peer).is_some_and(Member::is_laptop)
        };
        let mut asked =
            self.neighbours().into_iter().chain(questions.keys().chain(strangers.iter().flatten()).copied());
        asked.all(|peer| heard.contains(&peer) || is_excused(peer))
    }

    /// Over a long link, or with a busy neighbour, each step takes longer than a request would wait, and a server is not yet
    /// cut off.
    fn may_be_far_away(&self, since_ms: u64) -> bool {
        let is_recent = |progress_ms: u64| self.now.steady_ms - progress_ms.max(since_ms) < self.tuning.link_timeout_ms;
        let linked = self.gossip.revocations.linked_ms.iter().filter(|(peer, _)| !self.is_beside(**peer));
        let may_be_busy =
            linked.map(|(_, at_ms)| *at_ms).min().is_some_and(|at_ms| self.now.steady_ms - at_ms < BUSY_MS);
        !self.own_entry().is_laptop() && (may_be_busy || self.contacts.dial_progress_ms().is_some_and(is_recent))
    }

    pub(crate) fn start_briefing(&mut self) {
        self.gossip.revocations.returning = Some((self.now.steady_ms, BTreeSet::new()));
        self.gossip.revocations.strangers = None;
        self.gossip.revocations.linked_ms.clear();
    }

    pub(crate) fn restart_briefing(&mut self) {
        self.start_briefing();
        self.gossip.revocations.is_relinking = true;
        for peer in self.links.open.keys().copied().collect::<Vec<_>>() {
            self.ask_for_revocations(peer);
        }
    }

    /// Holds a laptop's link back while it may have been revoked. A laptop repeats whatever it says meanwhile.
    pub(crate) fn holds_back(&mut self, peer: PeerId, credential: &Credential) -> bool {
        let held = *credential != Credential::Server && !self.is_briefed(self.now);
        self.gossip.revocations.held.remove(&peer);
        self.gossip.revocations.held.extend(held.then(|| (peer, credential.clone())));
        held
    }

    pub(crate) fn review_briefing(&mut self) {
        let now_ms = self.now.steady_ms;
        self.gossip.revocations.questions.retain(|peer, _| self.links.is_server(*peer));
        let mut due = Vec::new();
        for (peer, question) in self.gossip.revocations.questions.iter_mut().filter(|(_, it)| it.next_ms <= now_ms) {
            question.next_ms = now_ms + (now_ms - question.since_ms);
            due.push((*peer, question.stamp));
        }
        due.into_iter().for_each(|(peer, stamp)| self.send_question(peer, stamp));
        if self.is_briefed(self.now) {
            self.take_back_late_grants();
            for (peer, credential) in std::mem::take(&mut self.gossip.revocations.held) {
                self.handle_link_up(self.now, peer, credential, None);
            }
        }
    }

    /// For a new link.
    pub(crate) fn begin_briefing_with(&mut self, peer: PeerId) {
        if self.links.is_server(peer) {
            self.gossip.revocations.linked_ms.entry(peer).or_insert(self.now.steady_ms);
        }
        self.ask_for_revocations(peer);
    }

    pub(crate) fn ask_for_revocations(&mut self, peer: PeerId) {
        if self.links.is_server(peer) {
            let (stamp, since_ms) = (self.stamp(), self.now.steady_ms);
            let question = Question { stamp, since_ms, next_ms: since_ms + REPEAT_MS, has_more: false };
            self.gossip.revocations.questions.insert(peer, question);
            self.send_question(peer, stamp);
        }
    }

    /// The digest and the size of the set.
    fn own_revocations(&self) -> (u64, u64) {
        (self.roster.revoked_digest(), (self.roster.revoked().len() + self.register().len()) as u64)
    }

    fn send_question(&mut self, peer: PeerId, stamp: Stamp) {
        let (digest, count) = self.own_revocations();
        self.tell_of_register(peer);
        self.links.send(peer, &Message::AskRevocations { stamp, digest, count });
    }

    pub(crate) fn on_ask_revocations(&mut self, from: PeerId, stamp: Stamp, digest: u64, count: u64) {
        // This comes before any edit on a new link, so the end of a partition shows a revoked token nothing new. A peer
        // that has fewer was away, and must not hold up this one's clients unless this one was too.
        let is_answered =
            |peer: &&PeerId| self.links.is_server(**peer) && !self.gossip.revocations.questions.contains_key(peer);
        let was_away =
            self.links.open.keys().filter(is_answered).all(|peer| self.is_beside(*peer)) || self.is_returning();
        let (own_digest, own_count) = self.own_revocations();
        let has_more = (count >= own_count || (was_away && count > 0)) && digest != own_digest;
        self.gossip.revocations.questions.entry(from).and_modify(|question| question.has_more = has_more);
        let revoked = self.revoked_unless(from, digest);
        self.links.send(from, &Message::Revocations { stamp, revoked });
    }

    /// What to tell a peer whose revocations have this digest. So as to mark no honest work, a date waits for its correction.
    pub(crate) fn revoked_unless(&mut self, peer: PeerId, digest: u64) -> Vec<String> {
        if digest == self.roster.revoked_digest() ^ self.digest_offset(peer) {
            return Vec::new();
        }
        let mut revoked = Vec::from_iter(self.roster.revoked().iter().cloned());
        if self.clocks.is_learning() {
            revoked.retain(|entry| !self.gossip.revocations.unchecked.contains(entry));
        }
        revoked.extend(self.register_for(peer));
        revoked
    }

    /// For when a server has told the time.
    pub(crate) fn release_dates(&mut self) {
        let Revocations { news, unchecked, .. } = &mut self.gossip.revocations;
        if !self.clocks.is_learning() {
            news.append(unchecked);
        }
    }

    pub(crate) fn on_revocations(&mut self, from: PeerId, stamp: Stamp, revoked: Vec<String>) {
        let Revocations { questions, returning, .. } = &mut self.gossip.revocations;
        if questions.get(&from).is_none_or(|question| question.stamp != stamp) {
            return;
        }
        if revoked.last().is_none_or(|last| last != MORE) {
            questions.remove(&from);
            returning.iter_mut().for_each(|(_, heard)| _ = heard.insert(from));
        }
        self.take_revocations(from, revoked);
        self.follow_roster();
    }

    /// Asks for the rest, if a server has sent only some.
    pub(crate) fn take_revocations(&mut self, from: PeerId, revoked: Vec<String>) {
        let is_all = revoked.last().is_none_or(|last| last != MORE);
        self.merge_revocations(revoked);
        if !is_all {
            self.ask_for_revocations(from);
            self.gossip.revocations.questions.entry(from).and_modify(|question| question.has_more = true);
        }
    }
}
