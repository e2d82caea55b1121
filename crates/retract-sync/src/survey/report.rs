//! Answering a survey, and passing on the answers of others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::budget::price_us;
use super::page::{FirstPages, Offer, Sieve, Wanted};
use super::search::Shortlist;
use crate::contacts::Reach;
use crate::replica::Replica;
use crate::wire::{Message, Question, Report, Stamp};
use crate::{DocId, Doubt, Filter, Names, Node, PeerId, Query, Summary, Time};

const MAX_RELAYS: usize = 20_000;
/// How long a survey can be under way, on slow links too.
pub(super) const SURVEY_MS: u64 = 12_000;
/// How long its ID is remembered, so that a late echo does not start it again. The budget bounds their number.
const SEEN_MS: u64 = 3 * SURVEY_MS;

/// A survey that passed through this peer.
struct Relay {
    back: PeerId,
    /// When its asker stops waiting.
    until_ms: u64,
    /// For a list.
    sieve: Option<Sieve>,
    /// How many answers to a list have come from each peer.
    taken: BTreeMap<PeerId, u32>,
    /// A peer that has forgotten a survey can take it up again from one that it passed it to. The way back is then a
    /// circle, so each answer goes through only once.
    passed: BTreeSet<(PeerId, Option<Doubt>)>,
}

/// A sifted answer is whole only with all that came before it. After a gap, the rest wait for the question's repeat.
fn is_next(taken: &mut u32, number: Option<u32>) -> bool {
    let is_next = number.is_none_or(|number| number == *taken);
    *taken += u32::from(is_next);
    is_next
}

#[derive(Default)]
pub(crate) struct Answering {
    relays: BTreeMap<u64, Relay>,
    seen: BTreeSet<u64>,
    /// The same, oldest first, with when they came.
    seen_in_order: VecDeque<(u64, u64)>,
    /// Copies that were dropped lately, and when. Their new homes may have answered a survey before they had them.
    handed_on: VecDeque<(u64, DocId, Summary)>,
    first_pages: FirstPages,
}

impl Answering {
    pub(super) fn is_relaying(&self, id: u64) -> bool {
        self.relays.contains_key(&id)
    }

    pub fn remember_handed_on(&mut self, now_ms: u64, doc: DocId, summary: Summary) {
        self.handed_on.push_back((now_ms, doc, summary));
    }

    pub(super) fn note_seen(&mut self, id: u64, now_ms: u64) {
        self.seen.insert(id);
        self.seen_in_order.push_back((now_ms, id));
    }

    pub(super) fn expire(&mut self, now_ms: u64) {
        self.relays.retain(|_, relay| now_ms < relay.until_ms);
        while let Some((_, id)) = self.seen_in_order.pop_front_if(|(since_ms, _)| now_ms - *since_ms >= SEEN_MS) {
            self.seen.remove(&id);
        }
        while self.handed_on.pop_front_if(|(since_ms, ..)| now_ms - *since_ms >= SURVEY_MS).is_some() {}
    }
}

impl Question {
    /// Its answer is taken to cover every saved document.
    pub(super) fn is_about_documents(&self) -> bool {
        matches!(self, Self::List(_) | Self::WhoHolds(_) | Self::Client(Query::Status))
    }

    pub(super) fn is_status(&self) -> bool {
        matches!(self, Self::Client(Query::Status))
    }
}

impl Node {
    /// `left_ms` is how much longer its asker was going to wait when it was sent. Earlier levels do not say.
    pub(crate) fn on_survey(&mut self, from: PeerId, id: u64, mut question: Question, left_ms: Option<u64>) {
        self.counters.survey_steps += 1;
        if matches!(question, Question::Client(Query::AcceptLoss(_))) && !self.links.is_server(from) {
            return;
        }
        let (now_ms, answering) = (self.now.steady_ms, &self.surveys.answering);
        let left_ms = left_ms.unwrap_or(SURVEY_MS / 2).min(SURVEY_MS).saturating_sub(self.round_trip_ms(from) / 2);
        if left_ms == 0
            || answering.seen.contains(&id)
            || answering.relays.len() >= MAX_RELAYS
            || !self.surveys.budget.pay_for_another(now_ms, price_us(&question, self.docs.len()))
        {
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
        let (taken, passed) = Default::default();
        let relay = Relay { back: from, until_ms: now_ms + left_ms, sieve, taken, passed };
        self.surveys.answering.relays.insert(id, relay);
        self.surveys.answering.note_seen(id, now_ms);
        let message = self.survey_message(id, question.clone(), left_ms);
        for peer in self.flood_targets_after(from) {
            self.pass_on_question(peer, &message);
        }
        self.keep_for_answers(from);
        self.answer_survey(id, question);
    }

    pub(super) fn report(
        &mut self,
        question: &Question,
        asked: Stamp,
        delay: Option<Doubt>,
        offer: Option<Offer>,
    ) -> Report {
        self.refresh_summaries();
        let doubt = match question {
            _ if !question.is_about_documents() => None,
            _ if !self.is_ready() => Some(Doubt::Joining),
            // It has taken no change since, so any of its documents may have been restricted.
            Question::List(_) if self.disk.failure.is_some() => Some(Doubt::DiskFailed),
            _ if self.own_entry().backups().is_gathering => Some(Doubt::Alone),
            Question::List(_) if self.misses_a_restorer() => Some(Doubt::Alone),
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
    pub(super) fn may_be_mending(&self, filter: &Filter) -> bool {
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

    pub(super) fn note_page(&mut self, wanted: &Wanted) -> Option<u64> {
        let started = Time { steady_ms: self.started_ms, unix_ms: self.clocks.started.unix_ms };
        self.surveys.answering.first_pages.note(&wanted.filter, started, self.now)
    }

    /// `None` if it takes a search.
    pub(super) fn try_to_offer(&mut self, wanted: &Wanted) -> Option<Offer> {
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
        let asker = self.surveys.askers.get(&id).copied();
        let taken = match asker {
            _ if !self.links.is_server(from) => None,
            Some(asker) => self.surveys.inquiries.get_mut(&asker).map(|it| it.taken.entry((id, from)).or_default()),
            None => self.surveys.answering.relays.get_mut(&id).map(|it| it.taken.entry(from).or_default()),
        };
        if taken.is_some_and(|taken| is_next(taken, number)) {
            self.deliver(id, report);
        }
    }

    pub(super) fn deliver(&mut self, id: u64, report: Report) {
        self.counters.survey_steps += 1;
        match self.surveys.askers.get(&id) {
            Some(&asker) => self.take_report(asker, report),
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
