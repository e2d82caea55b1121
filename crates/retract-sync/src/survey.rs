//! Asking every peer: for its status, or for documents that match a filter.
//!
//! The question floods over the ring's links, and each answer goes back the way the question came. So it needs no
//! new connections. Each peer on the way passes on only the documents that can still make the page.

use std::collections::{BTreeMap, BTreeSet};

use crate::catalog::{Entry, Role};
use crate::contacts::Reach;
use crate::wire::{Message, Report};
use crate::{DocId, Filter, Node, Outcome, PeerId, Query, Status, Summary, Survey, Ticket};

const MAX_LIMIT: usize = 100_000;
const MAX_RELAYS: usize = 10_000;
const RELAY_MS: u64 = 5_000;
/// In case a message was lost, or a peer on the way died.
const REPEAT_MS: u64 = 1_000;
/// A peer that its neighbours cannot reach may still answer by another way, so it gets this long.
const STRAGGLER_MS: u64 = 100;

/// A survey that passed through this peer.
struct Relay {
    back: PeerId,
    since_ms: u64,
    limit: usize,
    best: BTreeSet<(u64, DocId)>,
}

/// A survey that this peer began.
struct Inquiry {
    query: Query,
    ids: Vec<u64>,
    started_ms: u64,
    asked_ms: u64,
    deadline: u64,
    unheard: BTreeSet<PeerId>,
    /// Those of `unheard` that nobody has reported as unreachable.
    awaited: BTreeSet<PeerId>,
    statuses: BTreeMap<PeerId, Status>,
    documents: BTreeMap<DocId, Summary>,
}

#[derive(Default)]
pub(crate) struct Surveys {
    relays: BTreeMap<u64, Relay>,
    inquiries: BTreeMap<Ticket, Inquiry>,
}

impl Surveys {
    pub fn is_busy(&self) -> bool {
        !self.inquiries.is_empty()
    }
}

fn limit_of(query: &Query) -> usize {
    match query {
        Query::Status => 0,
        Query::Documents(filter) => (filter.limit as usize).min(MAX_LIMIT),
    }
}

fn newest_first<S: std::borrow::Borrow<Summary>>(documents: &mut Vec<(DocId, S)>, limit: usize) {
    documents.sort_unstable_by_key(|(doc, summary)| std::cmp::Reverse((summary.borrow().changed_ms, *doc)));
    documents.truncate(limit);
}

impl Filter {
    fn matches(&self, words: &[&str], doc: DocId, summary: &Summary) -> bool {
        let wrote = |(author, since_ms): &(String, u64)| {
            summary.authors.iter().any(|(name, last_ms)| name == author && last_ms >= since_ms)
        };
        let has_words = |title: String| words.iter().all(|word| title.contains(word));
        self.reader.as_ref().is_none_or(|reader| summary.may_read(reader))
            && !summary.is_record()
            && self.before.is_none_or(|before| (summary.changed_ms, doc) < before)
            && self.author.as_ref().is_none_or(wrote)
            && prints_with(doc, &self.id_prefix)
            && (words.is_empty() || has_words(summary.title.to_lowercase()))
    }
}

/// Compares digit by digit, since printing every ID would hold up the peer's typists.
fn prints_with(doc: DocId, prefix: &str) -> bool {
    let mut digits = doc.0.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    prefix.chars().all(|wanted| digits.next().is_some_and(|digit| wanted.to_digit(16) == Some(digit.into())))
}

impl Node {
    pub(crate) fn start_survey(&mut self, ticket: Ticket, query: Query, deadline: u64) {
        let servers = || self.members().filter(|member| !member.is_laptop());
        let now_ms = self.now.steady_ms;
        let inquiry = Inquiry {
            ids: Vec::new(),
            started_ms: now_ms,
            asked_ms: now_ms,
            deadline,
            unheard: servers().map(|member| member.id()).collect(),
            awaited: servers().filter(|member| !member.down).map(|member| member.id()).collect(),
            statuses: BTreeMap::new(),
            documents: BTreeMap::new(),
            query: query.clone(),
        };
        self.surveys.inquiries.insert(ticket, inquiry);
        self.flood_survey(ticket);
        let report = self.report(&query);
        self.take_report(ticket, report);
    }

    fn flood_survey(&mut self, ticket: Ticket) {
        let (id, targets) = (self.random(), self.flood_targets());
        let Some(inquiry) = self.surveys.inquiries.get_mut(&ticket) else { return };
        inquiry.ids.push(id);
        inquiry.asked_ms = self.now.steady_ms;
        let message = Message::Survey { id, query: inquiry.query.clone() };
        targets.into_iter().for_each(|peer| self.links.send(peer, &message));
    }

    fn report(&mut self, query: &Query) -> Report {
        self.refresh_summaries();
        let mut documents = Vec::new();
        if let Query::Documents(filter) = query {
            let title = filter.title.to_lowercase();
            let words: Vec<&str> = title.split_whitespace().collect();
            // A partial copy may lack the change that restricted the document, and a guest's is sent no changes.
            // A search by author must not miss a document that only guests hold, and its caller opens each result.
            let offered = |entry: &Entry| entry.role != Role::Guest || filter.author.is_some();
            let current = |entry: &Entry| entry.is_created() && !entry.partial && offered(entry);
            let whole = self.docs.iter().filter(|(_, entry)| current(entry));
            documents.extend(whole.map(|(doc, entry)| (*doc, &entry.summary)));
            documents.retain(|(doc, summary)| filter.matches(&words, *doc, summary));
            newest_first(&mut documents, limit_of(query));
        }
        Report {
            from: self.me,
            unreachable: self.neighbours().into_iter().filter(|peer| self.reach(*peer) == Reach::Unreachable).collect(),
            status: (*query == Query::Status).then(|| self.status()),
            documents: documents.into_iter().map(|(doc, summary)| (doc, summary.clone())).collect(),
        }
    }

    fn inquiry_of(&self, id: u64) -> Option<Ticket> {
        self.surveys.inquiries.iter().find(|(_, inquiry)| inquiry.ids.contains(&id)).map(|(ticket, _)| *ticket)
    }

    pub(crate) fn on_survey(&mut self, from: PeerId, id: u64, mut query: Query) {
        let seen = self.surveys.relays.contains_key(&id) || self.inquiry_of(id).is_some();
        if seen || self.surveys.relays.len() >= MAX_RELAYS {
            return;
        }
        let owner = self.links.open.get(&from).and_then(|link| link.owner());
        if let (Some(owner), Query::Documents(filter)) = (owner, &mut query) {
            filter.reader = Some(owner.to_owned());
        }
        let relay = Relay { back: from, since_ms: self.now.steady_ms, limit: limit_of(&query), best: BTreeSet::new() };
        self.surveys.relays.insert(id, relay);
        let report = self.report(&query);
        self.pass_back(id, report);
        let message = Message::Survey { id, query };
        for peer in self.flood_targets().into_iter().filter(|peer| *peer != from) {
            self.links.send(peer, &message);
        }
    }

    pub(crate) fn on_report(&mut self, from: PeerId, id: u64, report: Report) {
        match self.inquiry_of(id) {
            _ if !self.links.is_server(from) => {}
            Some(ticket) => self.take_report(ticket, report),
            None => self.pass_back(id, report),
        }
    }

    fn pass_back(&mut self, id: u64, mut report: Report) {
        let Some(relay) = self.surveys.relays.get_mut(&id) else { return };
        report.documents.retain(|(doc, summary)| {
            let key = (summary.changed_ms, *doc);
            relay.best.insert(key) && (relay.best.len() <= relay.limit || relay.best.pop_first() != Some(key))
        });
        if let Some(status) = report.status.as_mut().filter(|_| !self.links.is_server(relay.back)) {
            status.short_examples.clear();
        }
        self.links.send(relay.back, &Message::Report { id, report: Box::new(report) });
    }

    fn take_report(&mut self, ticket: Ticket, report: Report) {
        let Some(inquiry) = self.surveys.inquiries.get_mut(&ticket) else { return };
        inquiry.unheard.remove(&report.from);
        for peer in report.unreachable.iter().chain([&report.from]) {
            inquiry.awaited.remove(peer);
        }
        inquiry.statuses.extend(report.status.map(|status| (report.from, status)));
        for (doc, summary) in report.documents {
            if inquiry.documents.get(&doc).is_none_or(|known| known.changed_ms < summary.changed_ms) {
                inquiry.documents.insert(doc, summary);
            }
        }
        if inquiry.unheard.is_empty() {
            self.end_survey(ticket);
        }
    }

    fn end_survey(&mut self, ticket: Ticket) {
        let Some(inquiry) = self.surveys.inquiries.remove(&ticket) else { return };
        // Echoes of the question are still to come, and must not start it again.
        for id in inquiry.ids {
            let relay = Relay { back: self.me, since_ms: self.now.steady_ms, limit: 0, best: BTreeSet::new() };
            self.surveys.relays.insert(id, relay);
        }
        let mut documents: Vec<(DocId, Summary)> = inquiry.documents.into_iter().collect();
        newest_first(&mut documents, limit_of(&inquiry.query));
        let (statuses, silent) = (inquiry.statuses.into_values().collect(), inquiry.unheard.into_iter().collect());
        self.finish(ticket, Ok(Outcome::Surveyed(Box::new(Survey { statuses, documents, silent }))));
    }

    pub(crate) fn review_surveys(&mut self) {
        let now_ms = self.now.steady_ms;
        self.surveys.relays.retain(|_, relay| now_ms - relay.since_ms < RELAY_MS);
        for ticket in self.surveys.inquiries.keys().copied().collect::<Vec<_>>() {
            let inquiry = &self.surveys.inquiries[&ticket];
            let only_stragglers = inquiry.awaited.is_empty() && now_ms - inquiry.started_ms >= STRAGGLER_MS;
            if only_stragglers || now_ms >= inquiry.deadline {
                self.end_survey(ticket);
            } else if now_ms - inquiry.asked_ms >= REPEAT_MS {
                self.flood_survey(ticket);
            }
        }
    }
}
