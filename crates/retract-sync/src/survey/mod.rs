//! Asking every peer: for its status, for documents that match a filter, or whether it holds a document.
//!
//! The question floods over the ring's links, and each answer goes back the way the question came. So it needs no
//! new connections. The result covers every saved document unless it names a server: one that was silent, that had a
//! [`Doubt`], or that is on another ring, and so may know of servers that were not asked.
//!
//! A question waits in its asker's `line` until the cluster's `budget` has room for it. It carries its deadline, after which no
//! peer passes it on or works on it.

mod budget;
mod delayed;
mod line;
mod page;
mod report;
mod search;

use std::collections::{BTreeMap, BTreeSet};

use self::budget::{Budget, price_us};
use self::delayed::Delays;
use self::line::Line;
use self::page::{Answers, Gathered};
pub(crate) use self::page::{Offer, Wanted};
pub use self::page::{SURVEY_PAGE, Standing};
use self::report::{Answering, SURVEY_MS};
use crate::links::Link;
use crate::member::Backups;
use crate::placement::Epoch;
use crate::wire::{Message, Question, Report, Stamp};
use crate::{
    DocId, Doubt, Error, Filter, Level, Member, Names, Node, Outcome, Owner, PeerId, Query, Status, Survey, Ticket,
};

/// In case a message was lost, or a peer on the way died.
const REPEAT_MS: u64 = 1_000;
/// While answers are still coming, nothing seems to be lost.
const LULL_MS: u64 = 250;
/// If most answers take longer than this and a few round trips, the servers are short of time.
const SLOW_MS: u64 = 250;
/// Rosters that differ are soon the same.
const OTHER_RING_REPEAT_MS: u64 = 200;
/// A peer that its neighbours cannot reach may still answer by another way, so it gets this long.
const STRAGGLER_MS: u64 = 100;
/// A list is asked for again while copies disagree about it. After so many rounds, the page ends where they do.
const MOST_ROUNDS: u8 = 5;

/// How long a search for a document waits for answers, and how long its result is of use.
const SEARCH_MS: u64 = 5_000;
const FOUND_MS: u64 = 1_000;

/// Who is waiting for a survey.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Asker {
    Client(Ticket),
    Search(DocId),
    Visitors(PeerId),
}

impl Asker {
    fn ticket(self) -> Option<Ticket> {
        if let Self::Client(ticket) = self { Some(ticket) } else { None }
    }
}

/// Where the whole cluster says that a document is, or who has visited a server.
#[derive(Default)]
pub(crate) struct Found {
    /// The answers came after this time.
    pub asked: Stamp,
    ended_ms: u64,
    pub holders: Vec<PeerId>,
    /// The servers that did not answer or had a doubt, with any that only their neighbours have heard of.
    pub silent: BTreeSet<PeerId>,
    /// The servers that another has not had all of since it restarted.
    pub unmet: BTreeSet<PeerId>,
    pub laptops: BTreeSet<PeerId>,
}

/// How a server has answered so far.
#[derive(Clone, Copy)]
struct Heard {
    doubt: Option<Doubt>,
    epoch: Epoch,
}

/// A survey that this peer began.
struct Inquiry {
    question: Question,
    /// The clients who still wait for it.
    tickets: Vec<Ticket>,
    round: u8,
    ids: Vec<u64>,
    started_ms: u64,
    asked_ms: u64,
    /// When a server last answered for the first time.
    heard_ms: u64,
    wait_ms: u64,
    /// It has a place in the budget's window until most servers have answered. A few silent ones say nothing of the load.
    is_in_window: bool,
    /// Those that have answered, and are not still searching.
    served: BTreeSet<PeerId>,
    /// The rings that this peer has been on meanwhile. All their servers are in `unheard` or `heard`.
    epochs: Vec<Epoch>,
    unheard: BTreeSet<PeerId>,
    /// Those of `unheard` that nobody has reported as unreachable.
    awaited: BTreeSet<PeerId>,
    heard: BTreeMap<PeerId, Heard>,
    /// As in a `Relay`, for each of `ids`.
    taken: BTreeMap<(u64, PeerId), u32>,
    /// Those that may hold saved work which no server has.
    laptops: BTreeSet<PeerId>,
    /// The servers that may hold what another's disk has forgotten, each with that other.
    unmet: BTreeSet<(PeerId, PeerId)>,
    /// The latest loss when it began. Answers may not have allowed for a later one.
    loss: u64,
    has_documents: bool,
    statuses: BTreeMap<PeerId, Status>,
    documents: Gathered,
    authors: Names,
    /// How far each peer's clock is ahead of this one's, and what it read.
    clocks: BTreeMap<PeerId, i64>,
    slowest_clock_ms: u64,
    found: Found,
}

impl Inquiry {
    fn doubts(&self) -> impl Iterator<Item = (PeerId, Doubt)> {
        self.heard.iter().filter(|_| self.question.is_about_documents()).filter_map(|(peer, heard)| {
            let other_ring = (!self.epochs.contains(&heard.epoch)).then_some(Doubt::OtherRoster);
            Some((*peer, heard.doubt.or(other_ring)?))
        })
    }
}

impl Doubt {
    fn is_passing(self) -> bool {
        matches!(self, Self::ReadingDisk | Self::CountingCopies | Self::OtherRoster)
    }
}

#[derive(Default)]
pub(crate) struct Surveys {
    pub answering: Answering,
    budget: Budget,
    line: Line,
    delays: Delays,
    inquiries: BTreeMap<Asker, Inquiry>,
    /// The inquiries by their IDs, and by their tickets.
    askers: BTreeMap<u64, Asker>,
    clients: BTreeMap<Ticket, Asker>,
    found: BTreeMap<Asker, Found>,
}

impl Surveys {
    pub fn is_busy(&self) -> bool {
        !self.inquiries.is_empty() || !self.line.is_empty() || self.delays.is_busy()
    }

    fn awaits_answers(&self, id: u64) -> bool {
        self.askers.contains_key(&id) || self.answering.is_relaying(id)
    }

    /// The result of a search that began after `after`.
    pub fn found(&self, doc: DocId, after: Stamp) -> Option<&Found> {
        self.found.get(&Asker::Search(doc)).filter(|found| found.asked > after)
    }

    /// The same for a server's visitors.
    pub fn visitors(&self, server: PeerId, after: Stamp) -> Option<&Found> {
        self.found.get(&Asker::Visitors(server)).filter(|found| found.asked > after)
    }
}

impl Node {
    pub(crate) fn start_survey(&mut self, owner: Owner, ticket: Ticket, query: Query, deadline: u64) {
        let question = match query {
            // With no roster yet, it has nobody to name as missing.
            Query::Documents(_) if !self.is_ready() => return self.finish(ticket, Err(Error::CatchingUp)),
            Query::Documents(mut filter) => {
                self.close_matters(&mut filter);
                Question::List(Wanted::new(filter))
            }
            query => Question::Client(query),
        };
        let wait_ms = deadline - self.now.steady_ms + 3 * self.slowest_round_trip_ms();
        self.ask_in_turn(owner, Asker::Client(ticket), question, wait_ms.min(SURVEY_MS));
    }

    /// Asks every server whether it holds the document, unless that is being done. Its waiters are woken at the end.
    pub(crate) fn search(&mut self, doc: DocId) {
        self.search_for(Owner::PEER, doc);
    }

    pub(crate) fn search_for(&mut self, owner: Owner, doc: DocId) {
        self.inquire_once(owner, Asker::Search(doc), Question::WhoHolds(doc));
    }

    /// The same for the visitors that they have stored of this server.
    pub(crate) fn search_visitors(&mut self, server: PeerId) {
        self.inquire_once(Owner::PEER, Asker::Visitors(server), Question::WhoVisits(server));
    }

    fn inquire_once(&mut self, owner: Owner, asker: Asker, question: Question) {
        if !self.surveys.inquiries.contains_key(&asker) && !self.surveys.line.has(asker) {
            self.ask_in_turn(owner, asker, question, SEARCH_MS);
        }
    }

    pub(crate) fn slowest_round_trip_ms(&self) -> u64 {
        let servers = self.links.open.iter().filter(|(_, link)| link.is_server());
        servers.map(|(peer, _)| self.round_trip_ms(*peer)).max().unwrap_or(0)
    }

    fn inquire(&mut self, asker: Asker, tickets: Vec<Ticket>, question: Question, wait_ms: u64, round: u8) {
        self.surveys.clients.extend(tickets.iter().map(|ticket| (*ticket, asker)));
        self.surveys.budget.taken += 1;
        let inquiry = Inquiry {
            question: question.clone(),
            tickets,
            round,
            ids: Vec::new(),
            started_ms: self.now.steady_ms,
            asked_ms: self.now.steady_ms,
            heard_ms: self.now.steady_ms,
            wait_ms,
            is_in_window: true,
            served: BTreeSet::new(),
            epochs: Vec::new(),
            unheard: BTreeSet::from([self.me]),
            awaited: BTreeSet::from([self.me]),
            heard: BTreeMap::new(),
            taken: BTreeMap::new(),
            laptops: BTreeSet::new(),
            unmet: BTreeSet::new(),
            loss: self.roster.latest_asked(),
            has_documents: false,
            statuses: BTreeMap::new(),
            documents: Gathered::default(),
            authors: Names::new(),
            clocks: BTreeMap::new(),
            slowest_clock_ms: u64::MAX,
            found: Found { asked: self.stamp(), ..Found::default() },
        };
        self.surveys.inquiries.insert(asker, inquiry);
        self.follow_ring(asker);
        self.answer_survey(self.surveys.inquiries[&asker].ids[0], question);
    }

    /// On a ring that is new to the inquiry, asks all its servers.
    fn follow_ring(&mut self, asker: Asker) {
        let Some(inquiry) = self.surveys.inquiries.get_mut(&asker) else { return };
        if inquiry.epochs.contains(&self.ring.epoch()) {
            return;
        }
        inquiry.epochs.push(self.ring.epoch());
        for (peer, is_down) in self.ring.servers().filter(|(peer, _)| !inquiry.heard.contains_key(peer)) {
            if inquiry.unheard.insert(peer) && !is_down {
                inquiry.awaited.insert(peer);
            }
        }
        self.flood_survey(asker);
    }

    fn flood_survey(&mut self, asker: Asker) {
        let (id, targets) = (self.random(), self.flood_targets());
        let Some(inquiry) = self.surveys.inquiries.get_mut(&asker) else { return };
        inquiry.ids.push(id);
        let (now_ms, question) = (self.now.steady_ms, inquiry.question.clone());
        inquiry.asked_ms = now_ms;
        let left_ms = (inquiry.started_ms + inquiry.wait_ms).saturating_sub(now_ms);
        self.surveys.askers.insert(id, asker);
        self.surveys.answering.note_seen(id, now_ms);
        self.surveys.budget.pay_for_own(now_ms, price_us(&question, self.docs.len()), self.ring.size());
        let message = self.survey_message(id, question, left_ms);
        targets.into_iter().for_each(|peer| self.pass_on_question(peer, &message));
    }

    /// So that no server which has yet to hear of a wall lists what is behind it.
    fn close_matters(&self, filter: &mut Filter) {
        filter.scope.closed = filter.scope.caller.iter().flat_map(|who| self.register().closed_to(who)).collect();
    }

    fn survey_message(&self, id: u64, mut question: Question, left_ms: u64) -> Message<'static> {
        if self.cluster_level() < Level::THIRD {
            return Message::Survey { id, question };
        }
        let scope = match &mut question {
            Question::List(wanted) => std::mem::take(&mut wanted.filter.scope),
            _ => Box::default(),
        };
        Message::Ask { id, question, scope, left_ms }
    }

    fn pass_on_question(&mut self, peer: PeerId, question: &Message) {
        self.keep_for_answers(peer);
        self.links.send(peer, question);
    }

    /// Answers go back the way that the question came, which can be a link that nobody else has a use for.
    fn keep_for_answers(&mut self, peer: PeerId) {
        self.links.open.entry(peer).and_modify(|link| link.wanted_ms = self.now.steady_ms);
    }

    fn leave_window(&mut self, asker: Asker, is_served: bool) {
        let Some(inquiry) = self.surveys.inquiries.get_mut(&asker).filter(|it| it.is_in_window) else { return };
        inquiry.is_in_window = false;
        let waited_ms = self.now.steady_ms - inquiry.started_ms;
        // The latest round trips include the very queues that are to be noticed.
        let shortest_ms = |link: &Link| link.round_trip_ms.unwrap_or(0).min(link.delay_ms);
        let is_slow = waited_ms > SLOW_MS + 4 * self.links.open.values().map(shortest_ms).max().unwrap_or(0);
        self.surveys.budget.leave((is_slow || is_served).then_some(is_slow), self.ring.size());
    }

    fn take_inquiry(&mut self, asker: Asker) -> Option<Inquiry> {
        self.leave_window(asker, false);
        let inquiry = self.surveys.inquiries.remove(&asker)?;
        inquiry.ids.iter().for_each(|id| _ = self.surveys.askers.remove(id));
        inquiry.tickets.iter().for_each(|ticket| _ = self.surveys.clients.remove(ticket));
        Some(inquiry)
    }

    fn take_report(&mut self, asker: Asker, report: Report) {
        self.follow_ring(asker);
        let Some(inquiry) = self.surveys.inquiries.get_mut(&asker) else { return };
        let Report { from, doubt, epoch, .. } = report;
        // Later answers may leave out what this one has.
        inquiry.documents.add(report.offer);
        inquiry.laptops.extend(report.awaited);
        inquiry.unmet.extend(report.unmet.into_iter().map(|peer| (peer, from)));
        // A repeat of the question can be answered with a doubt that the first answer has already ended.
        let is_sure = |heard: &Heard| heard.doubt.is_none() && inquiry.epochs.contains(&heard.epoch);
        if inquiry.heard.get(&from).is_some_and(is_sure) && doubt.is_some() {
            return;
        }
        inquiry.heard.insert(from, Heard { doubt, epoch });
        if inquiry.unheard.remove(&from) {
            inquiry.heard_ms = self.now.steady_ms;
        }
        inquiry.served.extend((doubt != Some(Doubt::ReadingDisk)).then_some(from));
        for peer in report.unreachable.iter().chain([&from]).filter(|peer| **peer == from || **peer != self.me) {
            inquiry.awaited.remove(peer);
        }
        inquiry.has_documents |= !report.is_empty;
        inquiry.found.holders.extend(report.holds.then_some(from));
        inquiry.found.silent.extend(report.unreachable.iter().filter(|peer| self.roster.get(**peer).is_none()));
        inquiry.statuses.extend(report.status.map(|status| (from, status)));
        inquiry.clocks.insert(from, report.clock_ms.wrapping_sub(self.now.unix_ms).cast_signed());
        inquiry.slowest_clock_ms = inquiry.slowest_clock_ms.min(report.clock_ms);
        for (name, issued_ms) in report.authors {
            let latest = inquiry.authors.entry(name).or_default();
            *latest = issued_ms.max(*latest);
        }
        let has_heard_all = inquiry.unheard.is_empty();
        if 2 * inquiry.served.len() > inquiry.heard.len() + inquiry.awaited.len() {
            self.leave_window(asker, true);
        }
        if has_heard_all && !self.expects_more(asker) {
            self.end_survey(asker);
        }
    }

    /// Of the servers that have answered, or of any that this peer has yet to learn of.
    fn expects_more(&self, asker: Asker) -> bool {
        let inquiry = &self.surveys.inquiries[&asker];
        (inquiry.question.is_about_documents() && self.waits_to_be_dialled())
            || inquiry.doubts().any(|(_, doubt)| doubt.is_passing())
    }

    fn end_survey(&mut self, asker: Asker) {
        let Some(mut inquiry) = self.take_inquiry(asker) else { return };
        let mut doubts: BTreeMap<PeerId, Doubt> = inquiry.doubts().collect();
        // A founder whose disk was put back to its first start cannot tell itself from a new one.
        let is_alone = (!inquiry.has_documents && !self.has_company()) || !self.has_found_its_cluster();
        if inquiry.question.is_about_documents() && is_alone {
            doubts.entry(self.me).or_insert(Doubt::Alone);
        }
        if asker.ticket().is_none() {
            let (unmet, laptops) = (inquiry.unmet.iter().map(|(peer, _)| *peer).collect(), inquiry.laptops);
            let mut found = Found { ended_ms: self.now.steady_ms, unmet, laptops, ..inquiry.found };
            found.silent.extend(inquiry.unheard.into_iter().chain(doubts.into_keys()));
            self.surveys.found.insert(asker, found);
            match asker {
                Asker::Search(doc) => _ = self.with(doc, |replica, cx| replica.wake_waiters(cx)),
                _ => self.advance_all_requests(),
            }
            return;
        }
        let (mut documents, mut resume, mut is_disputed) = (Vec::new(), None, false);
        if let Question::List(wanted) = &mut inquiry.question {
            let silent = inquiry.unheard.iter().chain(doubts.keys()).copied().collect();
            let mut answers = Answers { silent, as_of_ms: inquiry.slowest_clock_ms };
            (documents, resume) = inquiry.documents.into_page(wanted, &mut answers, inquiry.round == MOST_ROUNDS);
            inquiry.slowest_clock_ms = answers.as_of_ms;
            is_disputed = !wanted.disputed_by.is_empty();
            inquiry.unheard.extend(&wanted.disputed_by);
        }
        let mut leads_ms = Vec::from_iter(inquiry.clocks.into_values());
        leads_ms.sort_unstable();
        let median_lead_ms = leads_ms.get(leads_ms.len() / 2).copied().unwrap_or(0);
        inquiry.unheard.extend(doubts.keys());
        inquiry.unheard.extend(inquiry.laptops);
        let is_sure = doubts.is_empty() && !is_disputed && inquiry.loss == self.roster.latest_asked();
        let unmet = inquiry.unmet.iter().filter(|(peer, _)| inquiry.unheard.contains(peer));
        let forgetful = Vec::from_iter(unmet.map(|(_, restarted)| *restarted));
        let is_covered = is_sure
            && inquiry.found.silent.is_empty()
            && forgetful.is_empty()
            && self.have_copies_elsewhere(&inquiry.unheard);
        let mut survey = Survey {
            may_hide: !inquiry.unheard.is_empty() && !is_covered,
            forgetful,
            statuses: inquiry.statuses.into_values().collect(),
            documents,
            resume,
            authors: inquiry.authors,
            holders: inquiry.found.holders,
            clock_ms: self.now.unix_ms.saturating_add_signed(median_lead_ms),
            slowest_clock_ms: inquiry.slowest_clock_ms,
            silent: inquiry.unheard.into_iter().collect(),
            doubts,
        };
        // A power cut must not take Safe back. Beside any other trouble, this is not worth naming.
        if survey.is_safe() {
            survey.silent.extend(survey.statuses.iter().filter(|it| it.has_unstored_marks).map(|it| it.peer));
            survey.doubts.extend(survey.silent.iter().map(|peer| (*peer, Doubt::CountingCopies)));
        }
        // The receipts that make it safe are newer than the counts of a peer that was still filling.
        let has_old_counts = inquiry.round == 1 && survey.statuses.iter().any(|it| it.is_filling) && survey.is_safe();
        let is_by_author = matches!(&inquiry.question, Question::List(wanted) if wanted.filter.author.is_some());
        let is_outdated = is_by_author && survey.silent.is_empty() && inquiry.loss != self.roster.latest_asked();
        if has_old_counts || is_outdated || (resume.is_some() && inquiry.round < MOST_ROUNDS) {
            return self.inquire(asker, inquiry.tickets, inquiry.question, inquiry.wait_ms, inquiry.round + 1);
        }
        for (survey, ticket) in std::iter::repeat_n(Box::new(survey), inquiry.tickets.len()).zip(inquiry.tickets) {
            self.finish(ticket, Ok(Outcome::Surveyed(survey)));
        }
    }

    /// Whether the other servers have all that was saved with these. What is saved is on two machines, but the second
    /// can be a laptop, which no survey asks, or can have lost it. What a backup has may be on one, or be awaited.
    pub(crate) fn have_copies_elsewhere(&self, silent: &BTreeSet<PeerId>) -> bool {
        let machine = silent.first().and_then(|peer| self.member(*peer)).map(|member| &member.profile.machine);
        let is_there = |member: &Member| Some(&member.profile.machine) == machine;
        let is_covered = |member: &Member| {
            is_there(member) && !self.may_hold_only_copies(member) && member.backups() == Backups::default()
        };
        silent.iter().all(|peer| self.member(*peer).is_some_and(is_covered))
            && !self.knowledge.losses.is_unannounced
            && !self.members().all(is_there)
            && !self.members().any(Member::is_laptop)
    }

    pub(crate) fn review_surveys(&mut self) {
        let now_ms = self.now.steady_ms;
        self.surveys.answering.expire(now_ms);
        self.surveys.found.retain(|_, found| now_ms - found.ended_ms < FOUND_MS);
        self.surveys.line.expire(now_ms);
        self.send_due_reports();
        let slow_ms = self.slowest_round_trip_ms();
        for asker in self.surveys.inquiries.keys().copied().collect::<Vec<_>>() {
            self.follow_ring(asker);
            let Some(inquiry) = self.surveys.inquiries.get(&asker) else { continue };
            let waited_ms = now_ms - inquiry.started_ms;
            let only_stragglers =
                inquiry.awaited.is_empty() && (waited_ms >= STRAGGLER_MS || inquiry.unheard.is_empty());
            let other_ring = inquiry.doubts().any(|(_, doubt)| doubt == Doubt::OtherRoster);
            let is_repeat_due = match now_ms - inquiry.asked_ms {
                since_ms if other_ring => since_ms >= slow_ms + OTHER_RING_REPEAT_MS,
                since_ms => since_ms >= slow_ms + REPEAT_MS && now_ms - inquiry.heard_ms >= LULL_MS,
            };
            if (only_stragglers && !self.expects_more(asker)) || waited_ms >= inquiry.wait_ms {
                self.end_survey(asker);
            } else if is_repeat_due && self.surveys.budget.may_ask(now_ms) {
                self.flood_survey(asker);
            }
        }
    }
}
