//! Revoked credentials: a set that only grows, and spreads and is stored with the roster. Their dates are in it too.
//!
//! A peer that has been away cannot know what was revoked meanwhile. So each link begins with a question about that, and
//! after a start or a sleep nobody is let in until every neighbour in reach has answered. With none in reach, all are.

use std::collections::{BTreeMap, BTreeSet};

use retract_store::Request;

use crate::clocks::Instant;
use crate::contacts::Reach;
use crate::endings::{Date, Ending, Endings};
use crate::wire::{Message, Stamp};
use crate::{Action, Credential, Error, Member, Node, PeerId, Time};

/// The revocations that this server took without knowing the cluster's time, each with its date's mark and the wall clock then.
const UNDATED_BLOB: &str = "undated";
const MAX_REVOCATIONS: usize = 200_000;
const MAX_REVOCATION_BYTES: usize = 200;
/// The first repeat of a question, in case it was lost. Later ones back off, since the answer may be large.
const REPEAT_MS: u64 = 250;
/// How many servers beyond its neighbours a returning one tries, since a whole large cluster may start at once.
const MAX_STRANGERS: usize = 64;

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
    /// The other servers that it has tried, once no neighbour was in reach.
    strangers: Option<Vec<PeerId>>,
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
        if self.own_revocations().1 as usize - self.endings.len() >= MAX_REVOCATIONS {
            return Err(Error::Refused("200,000 credentials have been revoked; make a new cluster key"));
        }
        self.review_clock();
        let last_grown = || self.docs.values().filter_map(|replica| replica.summary.growth()?.last_ms()).max();
        let (ms, mark) = (self.clocks.earliest_now(now).or_else(last_grown).unwrap_or(0), self.random() as u32);
        let date = Endings::date(credential, Date { peer: self.me, mark, ms }).filter(|_| !self.is_revoked(credential));
        if let Some(date) = date.clone().filter(|_| self.clocks.time_at(now.steady_ms).is_none()) {
            self.gossip.revocations.unchecked.push(date);
            self.gossip.revocations.undated.push((credential.to_owned(), mark, self.clocks.instant(now)));
            self.store_undated();
        }
        self.merge_revocations(date.into_iter().chain([credential.to_owned()]).collect());
        self.follow_roster();
        Ok(())
    }

    /// For when the process has come to know the cluster's time.
    pub(crate) fn date_revocations(&mut self) {
        let date = |(credential, mark, then): (String, u32, Instant)| {
            Endings::date(&credential, Date { peer: self.me, mark, ms: self.clocks.earliest_at(then)? })
        };
        let dates = Vec::from_iter(std::mem::take(&mut self.gossip.revocations.undated).into_iter().filter_map(date));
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

    /// The revocation would survive a power cut here.
    pub fn has_stored_revocation(&self, credential: &str) -> bool {
        let Revocations { unstored, storing, .. } = &self.gossip.revocations;
        self.is_revoked(credential) && !unstored.contains(credential) && !storing.contains(credential)
    }

    pub fn revocations(&self) -> impl ExactSizeIterator<Item = &str> {
        self.roster.revoked().iter().map(String::as_str)
    }

    pub(crate) fn merge_revocations(&mut self, mut revoked: Vec<String>) {
        revoked.retain(|entry| self.roster.revoke(entry));
        if revoked.is_empty() {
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
        self.gossip.revocations.unstored.extend(revoked.iter().cloned());
        self.gossip.revocations.news.extend(revoked.iter().cloned());
        self.gossip.hasten_store();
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
        returning.is_none() && !questions.iter().any(|(peer, it)| it.has_more && self.reach(*peer) == Reach::InTouch)
    }

    /// On a large ring a partition can leave a server among others that it has no reason to dial. Says whether it dials any.
    fn try_strangers(&mut self) -> bool {
        let Revocations { returning, strangers, .. } = &self.gossip.revocations;
        let is_alone = returning.as_ref().is_some_and(|(_, heard)| heard.is_empty());
        if !is_alone || strangers.is_some() || !self.gossip.joined || self.own_entry().is_laptop() {
            return false;
        }
        let (neighbours, office) = (self.neighbours(), &self.profile().office);
        let is_stranger = |it: &&Member| !it.is_laptop() && it.id() != self.me && !neighbours.contains(&it.id());
        let mut others = Vec::from_iter(self.members().filter(is_stranger));
        // Its own office is the likeliest to be in reach.
        others.sort_by_key(|it| (it.profile.office != *office, it.id().0 ^ self.me.0));
        let strangers = Vec::from_iter(others.into_iter().take(MAX_STRANGERS).map(Member::id));
        strangers.iter().for_each(|peer| self.want(*peer));
        !self.gossip.revocations.strangers.insert(strangers).is_empty()
    }

    fn has_heard_all(&self) -> bool {
        self.gossip.revocations.returning.as_ref().is_some_and(|(since_ms, heard)| self.has_heard(*since_ms, heard))
    }

    fn has_heard(&self, since_ms: u64, heard: &BTreeSet<PeerId>) -> bool {
        let Revocations { is_relinking, questions, strangers, .. } = &self.gossip.revocations;
        let is_early = self.now.steady_ms - since_ms < self.tuning.patience_ms;
        if heard.is_empty() && self.may_be_far_away(since_ms) {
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

    /// Over a long link each step of a dial takes longer than a request would wait, and a server is not yet cut off.
    fn may_be_far_away(&self, since_ms: u64) -> bool {
        let is_recent = |progress_ms: u64| self.now.steady_ms - progress_ms.max(since_ms) < self.tuning.link_timeout_ms;
        !self.own_entry().is_laptop() && self.contacts.dial_progress_ms().is_some_and(is_recent)
    }

    pub(crate) fn start_briefing(&mut self) {
        self.gossip.revocations.returning = Some((self.now.steady_ms, BTreeSet::new()));
        self.gossip.revocations.strangers = None;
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
            for (peer, credential) in std::mem::take(&mut self.gossip.revocations.held) {
                self.handle_link_up(self.now, peer, credential, None);
            }
        }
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
        (self.roster.revoked_digest(), self.roster.revoked().len() as u64)
    }

    fn send_question(&mut self, peer: PeerId, stamp: Stamp) {
        let (digest, count) = self.own_revocations();
        self.links.send(peer, &Message::AskRevocations { stamp, digest, count });
    }

    pub(crate) fn on_ask_revocations(&mut self, from: PeerId, stamp: Stamp, digest: u64, count: u64) {
        // This comes before any edit on a new link, so the end of a partition shows a revoked token nothing new. A peer
        // that has fewer was away, and must not hold up this one's clients unless this one was too.
        let is_answered =
            |peer: &PeerId| self.links.is_server(*peer) && !self.gossip.revocations.questions.contains_key(peer);
        let was_away = !self.links.open.keys().any(is_answered) || self.is_returning();
        let (own_digest, own_count) = self.own_revocations();
        let has_more = (count >= own_count || (was_away && count > 0)) && digest != own_digest;
        self.gossip.revocations.questions.entry(from).and_modify(|question| question.has_more = has_more);
        let revoked = self.revoked_unless(digest);
        self.links.send(from, &Message::Revocations { stamp, revoked });
    }

    /// What to tell a peer whose revocations have this digest. So as to mark no honest work, a date waits for its correction.
    pub(crate) fn revoked_unless(&self, digest: u64) -> Vec<String> {
        let mut revoked = self.roster.revoked_unless(digest);
        if self.clocks.is_learning() {
            revoked.retain(|entry| !self.gossip.revocations.unchecked.contains(entry));
        }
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
        if questions.get(&from).is_some_and(|question| question.stamp == stamp) {
            questions.remove(&from);
            returning.iter_mut().for_each(|(_, heard)| _ = heard.insert(from));
            self.merge_revocations(revoked);
            self.follow_roster();
        }
    }
}
