//! Answering a survey, and passing on the answers of others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Asker;
use super::page::{FirstPages, Offer, Sieve, Wanted};
use super::search::{Search, Shortlist};
use crate::contacts::Reach;
use crate::replica::Replica;
use crate::wire::{Message, Question, Report, Stamp};
use crate::{DocId, Doubt, Filter, Names, Node, PeerId, Query, Summary, Time};

const MAX_RELAYS: usize = 10_000;
/// How long a survey can be under way, on slow links too.
pub(super) const SURVEY_MS: u64 = 12_000;
/// How long a status waits for the receipts of homes that are in reach, besides the time that they travel.
const ROLL_CALL_MS: u64 = 1_000;
/// An answer that takes longer is announced, so that its peer is not taken for a dead one.
const PROMPT_MS: u64 = 20;

/// A survey that passed through this peer.
struct Relay {
    back: PeerId,
    since_ms: u64,
    /// For a list.
    sieve: Option<Sieve>,
    /// How many answers to a list have come from each peer.
    taken: BTreeMap<PeerId, u32>,
    /// A peer that has forgotten a survey can take it up again from one that it passed it to. The way back is then a
    /// circle, so each answer goes through only once.
    passed: BTreeSet<(PeerId, Option<Doubt>)>,
}

impl Relay {
    fn new(back: PeerId, since_ms: u64, sieve: Option<Sieve>) -> Self {
        Self { back, since_ms, sieve, taken: BTreeMap::new(), passed: BTreeSet::new() }
    }
}

/// A sifted answer is whole only with all that came before it. After a gap, the rest wait for the question's repeat.
fn is_next(taken: &mut u32, number: Option<u32>) -> bool {
    let is_next = number.is_none_or(|number| number == *taken);
    *taken += u32::from(is_next);
    is_next
}

#[derive(Clone, Copy)]
pub(super) enum Recipient {
    Here(Asker),
    Relay(u64),
}

/// An answer that waits for this peer's disk to be read, for a search, or for a roll call.
struct Delayed {
    to: Recipient,
    question: Question,
    asked: Stamp,
    since_ms: u64,
    is_announced: bool,
    needs_search: bool,
}

impl Delayed {
    fn sought(&self) -> Option<&Wanted> {
        if let (Question::List(wanted), true) = (&self.question, self.needs_search) { Some(wanted) } else { None }
    }
}

#[derive(Default)]
pub(crate) struct Answering {
    relays: BTreeMap<u64, Relay>,
    delayed: Vec<Delayed>,
    /// Copies that were dropped lately, and when. Their new homes may have answered a survey before they had them.
    handed_on: VecDeque<(u64, DocId, Summary)>,
    first_pages: FirstPages,
    /// One goes on at a time, for all who have asked the same.
    pub(super) search: Option<Search>,
}

impl Answering {
    pub fn is_busy(&self) -> bool {
        !self.delayed.is_empty()
    }

    pub fn remember_handed_on(&mut self, now_ms: u64, doc: DocId, summary: Summary) {
        self.handed_on.push_back((now_ms, doc, summary));
    }

    /// Echoes of a question are still to come, and must not start it again.
    pub(super) fn ignore(&mut self, id: u64, me: PeerId, now_ms: u64) {
        self.relays.insert(id, Relay::new(me, now_ms, None));
    }

    pub(super) fn expire(&mut self, now_ms: u64) {
        self.relays.retain(|_, relay| now_ms - relay.since_ms < SURVEY_MS / 2);
        while self.handed_on.pop_front_if(|(since_ms, ..)| now_ms - *since_ms >= SURVEY_MS).is_some() {}
    }
}

impl Question {
    /// Its answer is taken to cover every saved document.
    pub(super) fn is_about_documents(&self) -> bool {
        matches!(self, Self::List(_) | Self::WhoHolds(_) | Self::Client(Query::Status))
    }
}

impl Node {
    pub(crate) fn on_survey(&mut self, from: PeerId, id: u64, mut question: Question) {
        if matches!(question, Question::Client(Query::AcceptLoss(_))) && !self.links.is_server(from) {
            return;
        }
        let relays = &self.surveys.answering.relays;
        if relays.contains_key(&id) || self.inquiry_of(id).is_some() || relays.len() >= MAX_RELAYS {
            return;
        }
        let mut sieve = None;
        if let Question::List(wanted) = &mut question {
            if let Some(owner) = self.links.open.get(&from).and_then(|link| link.owner()) {
                wanted.filter.reader = Some(owner.to_owned());
                wanted.filter.scope.caller = Some(self.register().owner_of(from, owner));
                self.close_matters(&mut wanted.filter);
            }
            sieve = Some(Sieve::new(wanted));
        }
        self.surveys.answering.relays.insert(id, Relay::new(from, self.now.steady_ms, sieve));
        let message = self.survey_message(id, question.clone());
        for peer in self.flood_targets_after(from) {
            self.pass_on_question(peer, &message);
        }
        self.keep_for_answers(from);
        self.answer_survey(Recipient::Relay(id), question);
    }

    pub(super) fn answer_survey(&mut self, to: Recipient, question: Question) {
        let delayed = Delayed {
            to,
            question,
            asked: self.stamp(),
            since_ms: self.now.steady_ms,
            is_announced: false,
            needs_search: false,
        };
        self.try_to_answer(delayed);
    }

    pub(crate) fn send_due_reports(&mut self) {
        for delayed in std::mem::take(&mut self.surveys.answering.delayed) {
            self.try_to_answer(delayed);
        }
    }

    fn try_to_answer(&mut self, mut delayed: Delayed) {
        let waited_ms = self.now.steady_ms - delayed.since_ms;
        let (mut delay, mut offer) = (self.reason_to_delay(&delayed, waited_ms), None);
        let is_to_announce = waited_ms >= PROMPT_MS && !delayed.is_announced;
        if let Question::List(wanted) = &delayed.question
            && (delay.is_none() || is_to_announce)
        {
            offer = if delayed.needs_search { None } else { self.try_to_offer(wanted) };
            delayed.needs_search = offer.is_none() && delay.is_none();
            delay = delay.or(delayed.needs_search.then_some(Doubt::ReadingDisk));
        }
        if delayed.needs_search {
            self.resume_soon();
        }
        if delay.is_none() || is_to_announce {
            delayed.is_announced = true;
            let report = self.report(&delayed.question, delayed.asked, delay, offer);
            match delayed.to {
                Recipient::Here(asker) => self.take_report(asker, report),
                Recipient::Relay(id) => self.pass_back(id, report),
            }
        }
        if delay.is_some() && waited_ms < SURVEY_MS / 2 {
            self.surveys.answering.delayed.push(delayed);
        }
    }

    pub(crate) fn go_on_searching(&mut self) {
        let Answering { search, delayed, .. } = &mut self.surveys.answering;
        let (search, first) = (search.take(), delayed.iter().find_map(Delayed::sought));
        let mut search = match (search, first) {
            (Some(search), _) if delayed.iter().any(|it| it.sought() == Some(&search.wanted)) => search,
            (_, Some(wanted)) => {
                let wanted = wanted.clone();
                let restarted_ms = self.note_page(&wanted);
                self.begin_search(wanted, restarted_ms)
            }
            (_, None) => return self.agenda.census.refiled = None,
        };
        self.search_slice(&mut search);
        let is_done = search.is_done;
        for delayed in self.surveys.answering.delayed.iter_mut().filter(|_| is_done) {
            delayed.needs_search &= delayed.sought() != Some(&search.wanted);
        }
        self.surveys.answering.search = Some(search);
        if is_done {
            self.send_due_reports();
            self.surveys.answering.search = None;
        }
        self.resume_soon();
    }

    fn reason_to_delay(&mut self, delayed: &Delayed, waited_ms: u64) -> Option<Doubt> {
        if !delayed.question.is_about_documents() || self.own_entry().is_laptop() {
            return None;
        }
        let is_mending = matches!(&delayed.question, Question::List(wanted) if self.may_be_mending(&wanted.filter));
        if !self.has_read_its_disk() || is_mending {
            return Some(Doubt::ReadingDisk);
        }
        let is_status = matches!(delayed.question, Question::Client(Query::Status));
        let is_patient = waited_ms < ROLL_CALL_MS + self.slowest_round_trip_ms();
        (is_status && (self.call_roll(delayed.asked) || self.has_unstored_marks()) && is_patient)
            .then_some(Doubt::CountingCopies)
    }

    fn report(&mut self, question: &Question, asked: Stamp, delay: Option<Doubt>, offer: Option<Offer>) -> Report {
        self.refresh_summaries();
        let doubt = match question {
            _ if !question.is_about_documents() => None,
            _ if !self.is_ready() => Some(Doubt::Joining),
            // It has taken no change since, so any of its documents may have been restricted.
            Question::List(_) if self.disk.failure.is_some() => Some(Doubt::DiskFailed),
            _ if self.own_entry().backups().is_gathering => Some(Doubt::Alone),
            Question::Client(Query::Status) if self.awaits_new_lanes() => Some(Doubt::CountingCopies),
            Question::List(wanted) => delay.or(self.may_have_lost(&wanted.filter).then_some(Doubt::LostChanges)),
            _ => delay,
        };
        let had_loss = matches!(question, Question::Client(Query::AcceptLoss(doc)) if self.accept_loss(*doc));
        let has_handed_on = !self.surveys.answering.handed_on.is_empty();
        Report {
            from: self.me,
            epoch: self.ring.epoch(),
            doubt,
            unreachable: self.neighbours().into_iter().filter(|peer| self.reach(*peer) == Reach::Unreachable).collect(),
            status: matches!(question, Question::Client(Query::Status)).then(|| self.status_as_of(Some(asked))),
            awaited: match question {
                Question::List(Wanted { filter, .. }) => {
                    self.awaited_laptops(|doc, summary| filter.may_miss(self.register(), doc, summary))
                }
                Question::WhoVisits(server) => {
                    self.roster.visitors.get(server).map(|it| it.laptops.clone()).unwrap_or_default()
                }
                _ => Vec::new(),
            },
            unmet: if matches!(question, Question::Client(_)) { Vec::new() } else { self.unmet_partners() },
            offer: offer.filter(|_| doubt != Some(Doubt::DiskFailed)).unwrap_or_default(),
            authors: match question {
                Question::Client(Query::Authors(names)) => self.spellings(names),
                Question::Client(Query::Bearer(id)) => {
                    self.tokens.get(id).map(|name| (name.clone(), 0)).into_iter().collect()
                }
                _ => Names::new(),
            },
            clock_ms: self.now.unix_ms,
            holds: match question {
                Question::WhoHolds(doc) => self.summary(*doc).is_some() || self.needs_upgrade(*doc),
                Question::Client(Query::Revocation(credential)) => {
                    self.has_stored_revocation(credential) && self.is_known(self.me)
                }
                Question::Client(_) | Question::List(_) | Question::WhoVisits(_) => had_loss,
            },
            is_empty: !has_handed_on && self.summaries().next().is_none(),
        }
    }

    /// Whether a damaged copy that the list may need is neither whole again nor known to be a loss.
    fn may_be_mending(&self, filter: &Filter) -> bool {
        let mut undecided = self.knowledge.damage.iter().filter(|(doc, it)| !it.is_loss && filter.takes_id(**doc));
        undecided
            .any(|(doc, _)| filter.author.is_some() || (self.summary(*doc).is_none() && self.may_list(filter, *doc)))
    }

    /// For a copy here whose import is damaged. It has at most the last title and readers.
    fn may_list(&self, filter: &Filter, doc: DocId) -> bool {
        match self.docs.get(&doc) {
            Some(Replica { summary, .. }) if !summary.title.is_empty() => filter.lists(self.register(), doc, summary),
            _ => filter.takes_id(doc),
        }
    }

    /// A summary has only what could be applied, so it may lack any author.
    fn may_have_lost(&self, filter: &Filter) -> bool {
        if self.own_entry().is_laptop() {
            return false;
        }
        if filter.author.is_some() {
            return !self.documents_with_lost_changes().is_empty();
        }
        let may_be_listed = |doc: DocId| match self.docs.get(&doc).filter(|_| self.has_own_loss(doc)) {
            Some(_) => self.may_list(filter, doc),
            // Every home has the notice, so one damaged disk would otherwise stop all lookups by title.
            None => filter.takes_id(doc) && filter.title.is_empty(),
        };
        let troubled = self.knowledge.damage.keys().copied().chain(self.knowledge.alarms.documents());
        troubled.filter(|doc| self.summary(*doc).is_none() && self.has_lost_changes(*doc)).any(may_be_listed)
    }

    fn note_page(&mut self, wanted: &Wanted) -> Option<u64> {
        let started = Time { steady_ms: self.started_ms, unix_ms: self.clocks.started.unix_ms };
        self.surveys.answering.first_pages.note(&wanted.filter, started, self.now)
    }

    /// `None` if it takes a search.
    fn try_to_offer(&mut self, wanted: &Wanted) -> Option<Offer> {
        self.refresh_summaries();
        let restarted_ms = self.note_page(wanted);
        let offer = self.shortlists(wanted, restarted_ms).find_map(|Shortlist { mut docs, floor }| {
            let lagging = wanted.filter.author.iter().flat_map(|_| self.documents_with_dues());
            docs.extend(lagging.chain(wanted.doubted.iter().copied()));
            let offer = self.offer(wanted, restarted_ms, docs.into_iter());
            floor.is_none_or(|floor| offer.ends_before(floor, &wanted.filter)).then_some(offer)
        })?;
        debug_assert_eq!(offer, self.offer(wanted, restarted_ms, self.docs.keys().copied()));
        Some(offer)
    }

    fn offer(&self, wanted: &Wanted, restarted_ms: Option<u64>, docs: impl Iterator<Item = DocId>) -> Offer {
        let held =
            docs.filter(|doc| !self.withholds(&wanted.filter, *doc)).filter_map(|doc| Some((doc, self.summary(doc)?)));
        let handed_on = self.surveys.answering.handed_on.iter().map(|(_, doc, summary)| (*doc, summary));
        let standing = |doc| self.standing_of(doc);
        // A document that came twice would take two places on the page.
        let gone: BTreeMap<DocId, &Summary> = handed_on.filter(|(doc, _)| self.summary(*doc).is_none()).collect();
        wanted.offer((self.me, self.register()), restarted_ms, held.chain(gone), standing, |doc| {
            self.is_known_to_lag(doc)
        })
    }

    pub(crate) fn on_report(&mut self, from: PeerId, id: u64, number: Option<u32>, report: Report) {
        let asker = self.inquiry_of(id);
        let taken = match asker {
            _ if !self.links.is_server(from) => None,
            Some(asker) => self.surveys.inquiries.get_mut(&asker).map(|it| it.taken.entry((id, from)).or_default()),
            None => self.surveys.answering.relays.get_mut(&id).map(|it| it.taken.entry(from).or_default()),
        };
        match asker {
            _ if !taken.is_some_and(|taken| is_next(taken, number)) => {}
            Some(asker) => self.take_report(asker, report),
            None => self.pass_back(id, report),
        }
    }

    fn pass_back(&mut self, id: u64, mut report: Report) {
        let Some(relay) = self.surveys.answering.relays.get_mut(&id) else { return };
        if !relay.passed.insert((report.from, report.doubt)) {
            return;
        }
        let number = relay.sieve.as_mut().map(|sieve| sieve.sift(&mut report.offer));
        if let Some(status) = report.status.as_mut().filter(|_| !self.links.is_server(relay.back)) {
            status.short_examples.clear();
            status.unreadable_examples.clear();
            status.lost.clear();
        }
        self.links.send(relay.back, &Message::Report { id, number, report: Box::new(report) });
    }
}
