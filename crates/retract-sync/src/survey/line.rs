//! The questions that wait for the [budget](super::budget). Their owners take turns, and what waits too long is refused.

use std::collections::BTreeMap;

use super::Asker;
use super::report::SURVEY_MS;
use crate::rota::Rota;
use crate::wire::Question;
use crate::{DocId, Error, Node, Owner, Query, Ticket};

const MOST_WAITING: usize = 4_096;
const MOST_OF_ONE_OWNER: usize = 256;
/// With fewer waiting, a long wait comes of a stalled machine, and refusing would relieve nobody.
const CROWD: usize = 8;
const PATIENCE_IN_A_CROWD_MS: u64 = 1_000;
const PATIENCE_MS: u64 = 5_000;

pub(super) struct Entry {
    pub asker: Asker,
    pub question: Question,
    /// For the answers, once it is asked.
    pub wait_ms: u64,
    pub since_ms: u64,
}

impl Entry {
    /// A step of a sweep or of an admin's order, which may have written something already.
    fn is_a_step(&self) -> bool {
        match &self.question {
            Question::List(wanted) => wanted.filter.author.is_some(),
            Question::Client(query) => *query != Query::Status,
            Question::WhoHolds(_) | Question::WhoVisits(_) => false,
        }
    }

    fn patience_ms(&self, is_crowded: bool) -> u64 {
        match is_crowded {
            _ if self.is_a_step() => SURVEY_MS,
            true => PATIENCE_IN_A_CROWD_MS,
            false => PATIENCE_MS,
        }
    }
}

#[derive(Default)]
pub(super) struct Line {
    entries: Rota<Entry>,
    owners: BTreeMap<Asker, Owner>,
    /// They have yet to be told.
    refused: Vec<Asker>,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.owners.is_empty()
    }

    pub fn has(&self, asker: Asker) -> bool {
        self.owners.contains_key(&asker)
    }

    pub fn join(&mut self, owner: Owner, entry: Entry) {
        let own = self.entries.count_of(owner);
        let room = if entry.is_a_step() { 2 } else { 1 };
        if own >= room * MOST_OF_ONE_OWNER || self.owners.len() >= room * MOST_WAITING {
            return self.refused.push(entry.asker);
        }
        self.owners.insert(entry.asker, owner);
        self.entries.push(owner, entry);
    }

    /// Says whether it was waiting.
    pub fn leave(&mut self, asker: Asker) -> bool {
        self.owners.remove(&asker).map(|owner| self.entries.retain_of(owner, |it| it.asker != asker)).is_some()
    }

    fn call(&mut self) -> Option<Entry> {
        self.entries.pop_if(|_, _| true).inspect(|entry| _ = self.owners.remove(&entry.asker))
    }

    fn take_all(&mut self, is_due: impl Fn(&Entry) -> bool) -> Vec<Asker> {
        let taken = self.entries.take_all(is_due).into_iter().map(|entry| entry.asker);
        taken.inspect(|asker| _ = self.owners.remove(asker)).collect()
    }

    pub fn expire(&mut self, now_ms: u64) {
        let is_crowded = self.owners.len() >= CROWD;
        let overdue = self.take_all(|it| now_ms - it.since_ms >= it.patience_ms(is_crowded));
        self.refused.extend(overdue);
    }
}

impl Node {
    pub(super) fn ask_in_turn(&mut self, owner: Owner, asker: Asker, question: Question, wait_ms: u64) {
        let entry = Entry { asker, question, wait_ms, since_ms: self.now.steady_ms };
        if self.surveys.line.is_empty() && self.may_begin_survey() {
            self.begin_survey(entry);
        } else {
            self.surveys.line.join(owner, entry);
        }
    }

    fn may_begin_survey(&self) -> bool {
        self.surveys.budget.may_begin(self.now.steady_ms, self.ring.size())
    }

    pub(crate) fn serve_survey_line(&mut self) {
        while let Some(asker) = self.surveys.line.refused.pop() {
            match asker {
                Asker::Client(ticket) => self.finish(ticket, Err(Error::TooManyQuestions)),
                Asker::Search(doc) => self.refuse_openings(doc, &Error::TooManyQuestions),
                Asker::Visitors(_) => {}
            }
        }
        while !self.surveys.line.is_empty() && self.may_begin_survey() {
            let Some(entry) = self.surveys.line.call() else { return };
            self.begin_survey(entry);
        }
    }

    /// One survey serves all who have asked for the status before it begins.
    fn begin_survey(&mut self, entry: Entry) {
        let is_status = |it: &Entry| it.question.is_status();
        let others = if is_status(&entry) { self.surveys.line.take_all(is_status) } else { Vec::new() };
        let tickets = Vec::from_iter(others.into_iter().chain([entry.asker]).filter_map(Asker::ticket));
        self.inquire(entry.asker, tickets, entry.question, entry.wait_ms, 1);
    }

    /// As [`Node::withdraw`].
    pub(crate) fn withdraw_from_survey(&mut self, ticket: Ticket) -> bool {
        let Some(asker) = self.surveys.clients.remove(&ticket) else {
            return self.surveys.line.leave(Asker::Client(ticket));
        };
        let tickets = &mut self.surveys.inquiries.get_mut(&asker).expect("a client has an inquiry").tickets;
        tickets.retain(|other| *other != ticket);
        if tickets.is_empty() {
            self.take_inquiry(asker);
        }
        true
    }

    /// Nobody waits for the document any more. One that is under way goes on, since the next request may come at once.
    pub(crate) fn call_off_search(&mut self, doc: DocId) {
        self.surveys.line.leave(Asker::Search(doc));
    }
}
