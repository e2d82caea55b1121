//! Answers that wait: for this peer's disk to be read, for a search, or for a roll call.
//!
//! Each is tried again only when what it waits for has come, and at a tick. None outlasts its question.

use std::collections::VecDeque;

use super::budget::{ROLL_CALL_US_PER_HOME, SEARCH_SLICE_US};
use super::page::Wanted;
use super::search::Search;
use crate::wire::{Question, Stamp};
use crate::{Doubt, Node};

/// How long a status waits for the receipts of homes that are in reach, besides the time that they travel.
const ROLL_CALL_MS: u64 = 1_000;
/// While one roll call goes on, the next begins no sooner than this after it.
const ROLL_CALL_GAP_MS: u64 = 250;
/// An answer that takes longer is announced, so that its peer is not taken for a dead one.
const PROMPT_MS: u64 = 20;

/// A survey that waits for this peer's answer.
struct Recipient {
    id: u64,
    since_ms: u64,
    is_announced: bool,
}

struct Delayed {
    /// Several only for a status.
    to: Vec<Recipient>,
    question: Question,
    /// After the last of them had asked.
    asked: Stamp,
    /// For a status: when its roll call began, if it has.
    called_ms: Option<u64>,
    needs_search: bool,
}

impl Delayed {
    fn sought(&self) -> Option<&Wanted> {
        if let (Question::List(wanted), true) = (&self.question, self.needs_search) { Some(wanted) } else { None }
    }
}

#[derive(Default)]
pub(super) struct Delays {
    /// Oldest first. A receipt that serves one serves all before it.
    statuses: VecDeque<Delayed>,
    /// For all who have asked since the last of those began.
    next_status: Option<Delayed>,
    others: Vec<Delayed>,
    /// One goes on at a time, for all who have asked the same.
    pub search: Option<Search>,
}

impl Delays {
    pub fn is_busy(&self) -> bool {
        !self.statuses.is_empty() || self.next_status.is_some() || !self.others.is_empty()
    }
}

impl Node {
    pub(super) fn answer_survey(&mut self, id: u64, question: Question) {
        let to = vec![Recipient { id, since_ms: self.now.steady_ms, is_announced: false }];
        let delayed = Delayed { to, question, asked: self.stamp(), called_ms: None, needs_search: false };
        if !delayed.question.is_status() {
            return self.try_each(vec![delayed]);
        }
        match &mut self.surveys.delays.next_status {
            Some(next) => {
                next.asked = delayed.asked;
                next.to.extend(delayed.to);
            }
            none => *none = Some(delayed),
        }
        self.begin_roll_call_if_due();
    }

    fn begin_roll_call_if_due(&mut self) {
        let (now_ms, Delays { statuses, next_status, .. }) = (self.now.steady_ms, &mut self.surveys.delays);
        let last_ms = statuses.back().and_then(|it| it.called_ms);
        let Some(next) = next_status.take_if(|_| last_ms.is_none_or(|it| now_ms - it >= ROLL_CALL_GAP_MS)) else {
            return;
        };
        self.surveys.budget.pay_extra(now_ms, ROLL_CALL_US_PER_HOME * self.digests.peers().count() as u64);
        let waiting = self.try_to_answer(Delayed { called_ms: Some(now_ms), ..next });
        self.surveys.delays.statuses.extend(waiting);
    }

    /// Call it when a receipt has come.
    pub(crate) fn send_due_statuses(&mut self) {
        while let Some(first) = self.surveys.delays.statuses.pop_front() {
            if let Some(waiting) = self.try_to_answer(first) {
                self.surveys.delays.statuses.push_front(waiting);
                break;
            }
        }
        self.begin_roll_call_if_due();
    }

    pub(super) fn send_due_reports(&mut self) {
        let others = std::mem::take(&mut self.surveys.delays.others);
        self.try_each(others);
        for status in std::mem::take(&mut self.surveys.delays.statuses) {
            let waiting = self.try_to_answer(status);
            self.surveys.delays.statuses.extend(waiting);
        }
        self.begin_roll_call_if_due();
        if let Some(mut next) = self.surveys.delays.next_status.take().and_then(|next| self.try_to_answer(next)) {
            // An answer can begin another round of this peer's own survey.
            if let Some(later) = self.surveys.delays.next_status.take() {
                next.asked = later.asked;
                next.to.extend(later.to);
            }
            self.surveys.delays.next_status = Some(next);
        }
    }

    fn try_each(&mut self, all: Vec<Delayed>) {
        for delayed in all {
            let waiting = self.try_to_answer(delayed);
            self.surveys.delays.others.extend(waiting);
        }
    }

    /// Gives it back if it has to go on waiting.
    fn try_to_answer(&mut self, mut delayed: Delayed) -> Option<Delayed> {
        self.counters.survey_steps += 1;
        delayed.to.retain(|it| self.surveys.awaits_answers(it.id));
        let (now_ms, since_ms) = (self.now.steady_ms, delayed.to.first()?.since_ms);
        let (mut delay, mut offer) = (self.reason_to_delay(&delayed, now_ms - since_ms), None);
        let is_to_announce = |it: &Recipient| now_ms - it.since_ms >= PROMPT_MS && !it.is_announced;
        if let Question::List(wanted) = &delayed.question
            && (delay.is_none() || delayed.to.iter().any(is_to_announce))
        {
            offer = if delayed.needs_search { None } else { self.try_to_offer(wanted) };
            delayed.needs_search = offer.is_none() && delay.is_none();
            delay = delay.or(delayed.needs_search.then_some(Doubt::ReadingDisk));
        }
        if delayed.needs_search {
            self.resume_soon();
        }
        let due = Vec::from_iter(delayed.to.iter_mut().filter(|it| delay.is_none() || is_to_announce(it)));
        if !due.is_empty() {
            let report = self.report(&delayed.question, delayed.asked, delay, offer);
            for (report, recipient) in std::iter::repeat_n(report, due.len()).zip(due) {
                recipient.is_announced = true;
                self.deliver(recipient.id, report);
            }
        }
        delay.map(|_| delayed)
    }

    fn reason_to_delay(&mut self, delayed: &Delayed, waited_ms: u64) -> Option<Doubt> {
        if !delayed.question.is_about_documents() || self.own_entry().is_laptop() {
            return None;
        }
        let is_mending = matches!(&delayed.question, Question::List(wanted) if self.may_be_mending(&wanted.filter));
        if !self.has_read_its_disk() || is_mending {
            return Some(Doubt::ReadingDisk);
        }
        let is_counting = delayed.question.is_status()
            && (delayed.called_ms.is_none() || self.call_roll(delayed.asked) || self.has_unstored_marks())
            && waited_ms < ROLL_CALL_MS + self.slowest_round_trip_ms();
        is_counting.then_some(Doubt::CountingCopies)
    }

    pub(crate) fn go_on_searching(&mut self) {
        let Delays { search, others, .. } = &mut self.surveys.delays;
        let (search, first) = (search.take(), others.iter().find_map(Delayed::sought));
        let mut search = match (search, first) {
            (Some(search), _) if others.iter().any(|it| it.sought() == Some(&search.wanted)) => search,
            (_, Some(wanted)) => {
                let wanted = wanted.clone();
                let restarted_ms = self.note_page(&wanted);
                self.begin_search(wanted, restarted_ms)
            }
            (_, None) => return self.agenda.census.refiled = None,
        };
        self.search_slice(&mut search);
        self.pay_for_slice(&search.wanted);
        let is_served = |it: &mut Delayed| search.is_done && it.sought() == Some(&search.wanted);
        let served = self.surveys.delays.others.extract_if(.., is_served);
        let served = Vec::from_iter(served.map(|it| Delayed { needs_search: false, ..it }));
        self.surveys.delays.search = Some(search);
        self.try_each(served);
        self.surveys.delays.search.take_if(|it| it.is_done);
        self.resume_soon();
    }

    /// Every server makes the same search, so the asker's own shows what it costs them.
    fn pay_for_slice(&mut self, wanted: &Wanted) {
        let (now_ms, surveys) = (self.now.steady_ms, &mut self.surveys);
        let mut recipients =
            surveys.delays.others.iter().filter(|it| it.sought() == Some(wanted)).flat_map(|it| &it.to);
        if recipients.any(|it| surveys.askers.contains_key(&it.id)) {
            surveys.budget.pay_from_share(now_ms, SEARCH_SLICE_US, self.ring.size());
        }
        surveys.budget.pay_extra(now_ms, SEARCH_SLICE_US);
    }
}
