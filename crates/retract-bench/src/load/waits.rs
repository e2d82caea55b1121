//! Follows each edit and revert of one visit until it is saved and every connected replica has shown it.
//!
//! A *witness* is a live connection that is waited for: each one with real contracts, and otherwise one to each replica.
//! They are numbered round the replicas. Edits wait for a witness that loses its connection only until its next welcome,
//! and reverts until it has them. The document's waits around that time are also kept apart.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use super::Bench;
use super::corpus::Document;
use super::results::{Course, Wait};
use crate::clock::{SECOND_US, now_us};

pub(super) const MOST_REPLICAS: usize = 7;
/// The bit of `owed` that stands for the saved notice. Lower bits stand for witnesses.
pub(super) const MOST_WITNESSES: usize = 127;
const SAVED: u128 = 1 << MOST_WITNESSES;
const AFTER_LOSS_US: u64 = 10 * SECOND_US;
/// A keystroke that is due this soon after a revert in its document is also counted apart.
const DURING_REVERT_US: u64 = 20_000;
const KEYSTROKE_TARGET_US: u64 = 20_000;

struct Pending {
    /// Of each edit in the request.
    dues_us: Vec<u64>,
    owed: u128,
    /// When the latest word came, and from which replica.
    latest: (u64, usize),
}

impl Pending {
    fn new(dues_us: Vec<u64>, witnesses: u128) -> Self {
        Self { dues_us, owed: witnesses | SAVED, latest: (0, 0) }
    }

    fn hear(&mut self, bit: u128, replica: usize, at_us: u64) {
        if self.owed & bit != 0 {
            self.owed &= !bit;
            self.latest = self.latest.max((at_us, replica));
        }
    }
}

/// A run's edits reach every replica in order, so counting them tells which one a witness has shown.
struct Run {
    wait: Wait,
    pending: VecDeque<Pending>,
    finished: usize,
    /// By each witness, and last how many are saved.
    heard: Vec<usize>,
    revert: Option<Pending>,
    /// Whether that is a revert or an undo.
    review: Wait,
    /// How that leaves the run.
    is_reverted: bool,
    /// When each witness has shown it.
    shown_us: Vec<u64>,
    /// When its revert's report came, while that has yet to be shown everywhere.
    reported_us: Option<u64>,
    course: Course,
}

#[derive(PartialEq, Eq)]
pub(super) struct Unshown {
    pub run: String,
    due_us: u64,
    /// How it leaves the run.
    pub is_reverted: bool,
}

pub(super) struct Waits {
    bench: Arc<Bench>,
    doc: String,
    rank: usize,
    replicas: Vec<String>,
    /// Those who have not moved.
    witnesses: u128,
    /// How many there were at first.
    seated: usize,
    lost_us: Option<u64>,
    last_revert_us: u64,
    runs: HashMap<String, Run>,
}

impl Waits {
    pub fn new(bench: Arc<Bench>, document: &Document, seated: usize) -> Self {
        Self {
            bench,
            doc: document.id.clone(),
            rank: document.rank,
            witnesses: (1 << seated) - 1,
            seated,
            replicas: document.replicas.clone(),
            lost_us: None,
            last_revert_us: 0,
            runs: HashMap::new(),
        }
    }

    pub fn begin_run(&mut self, run: String, wait: Wait) {
        let heard = vec![0; self.seated + 1];
        let (pending, is_reverted, shown_us, reported_us, course) = Default::default();
        let review = Wait::Revert;
        self.runs.insert(
            run,
            Run { wait, pending, finished: 0, heard, revert: None, review, is_reverted, shown_us, reported_us, course },
        );
    }

    pub fn edits_due(&mut self, run: &str, dues_us: Vec<u64>) {
        let pending = Pending::new(dues_us, self.witnesses);
        self.runs.get_mut(run).expect("a run begins before its edits").pending.push_back(pending);
    }

    pub fn revert_due(&mut self, run: &str, review: Wait, due_us: u64) {
        self.last_revert_us = due_us;
        let pending = Pending::new(vec![due_us], (1 << self.seated) - 1);
        let run = self.runs.get_mut(run).expect("a run begins before its revert");
        (run.revert, run.review, run.is_reverted) = (Some(pending), review, !run.is_reverted);
        run.course = Course { due_us, doc: self.doc.clone(), rank: self.rank, ..Course::default() };
    }

    pub fn revert_asked(&mut self, run: &str, replica: usize) {
        let course = &mut self.runs.get_mut(run).expect("a run begins before its revert").course;
        course.asked = (self.replicas[replica].clone(), now_us().saturating_sub(course.due_us));
    }

    pub fn awaits_revert(&self, run: &str) -> bool {
        self.runs[run].revert.is_some()
    }

    /// The reverts and undos that a witness has yet to show.
    pub fn unshown(&self, witness: usize) -> Vec<Unshown> {
        let unshown = |(name, run): (&String, &Run)| {
            let revert = run.revert.as_ref().filter(|revert| revert.owed & 1 << witness != 0)?;
            Some(Unshown { run: name.clone(), due_us: revert.dues_us[0], is_reverted: run.is_reverted })
        };
        self.runs.iter().filter_map(unshown).collect()
    }

    pub fn edit_shown(&mut self, run: &str, witness: usize, at_us: u64) {
        self.hear(run, witness, witness % self.replicas.len(), at_us);
    }

    pub fn edit_saved(&mut self, run: &str, replica: usize, at_us: u64) {
        self.hear(run, self.seated, replica, at_us);
    }

    fn hear(&mut self, name: &str, source: usize, replica: usize, at_us: u64) {
        let Some(run) = self.runs.get_mut(name) else { return };
        if let Some(pending) = run.heard[source].checked_sub(run.finished).and_then(|it| run.pending.get_mut(it)) {
            pending.hear(if source == self.seated { SAVED } else { 1 << source }, replica, at_us);
        }
        run.heard[source] += 1;
        if run.pending.front().is_some_and(|pending| pending.owed == 0) {
            self.finish(name, false);
        }
    }

    /// `witness` is `None` for the news that the revert is saved.
    pub fn revert_heard(&mut self, run: &str, witness: Option<usize>, at_us: u64) {
        if let Some(Run { revert: Some(revert), shown_us, course, .. }) = self.runs.get_mut(run) {
            let wait_us = at_us.saturating_sub(course.due_us);
            match witness {
                None => course.saved_us = wait_us,
                Some(witness) if revert.owed & 1 << witness != 0 => {
                    shown_us.push(at_us);
                    course.shown_us.insert(self.replicas[witness % self.replicas.len()].clone(), wait_us);
                }
                Some(_) => {}
            }
            revert.hear(witness.map_or(SAVED, |witness| 1 << witness), 0, at_us);
            self.finish(run, false);
        }
    }

    pub fn revert_reported(&mut self, run: &str, due_us: u64, at_us: u64) {
        match self.runs.get_mut(run).filter(|run| run.revert.is_some()) {
            Some(run) => run.reported_us = Some(at_us),
            None => self.bench.results().record(Wait::RevertReported, due_us, Some(at_us)),
        }
    }

    pub fn lose(&mut self, witness: Option<usize>) {
        self.lost_us = Some(now_us());
        if let Some(witness) = witness {
            self.witnesses &= !(1 << witness);
            let (replica, at_us) = (witness % self.replicas.len(), now_us());
            for run in self.runs.values_mut() {
                run.pending.iter_mut().for_each(|it| it.hear(1 << witness, replica, at_us));
            }
            self.finish_all(false);
        }
    }

    /// A reviewer has the document open, so they are not on a replica whose connections have been given up.
    pub fn any_connected(&self) -> usize {
        let connected = (0..self.seated).filter(|witness| self.witnesses & 1 << witness != 0);
        fastrand::choice(connected.collect::<Vec<_>>()).unwrap_or(0) % self.replicas.len()
    }

    pub fn is_idle(&self) -> bool {
        self.runs.values().all(|run| run.pending.is_empty() && run.revert.is_none())
    }

    /// Whether every write so far is saved, so that the text can be foretold.
    pub fn all_saved(&self) -> bool {
        self.runs.values().flat_map(|run| run.pending.iter().chain(&run.revert)).all(|it| it.owed & SAVED == 0)
    }

    pub fn finish_all(&mut self, give_up: bool) {
        for name in self.runs.keys().cloned().collect::<Vec<_>>() {
            self.finish(&name, give_up);
        }
    }

    fn finish(&mut self, name: &str, give_up: bool) {
        let run = self.runs.get_mut(name).expect("the caller has just seen this run");
        let over = |pending: &mut Pending| give_up || pending.owed == 0;
        let near_loss = |due_us| self.lost_us.is_some_and(|lost| due_us < lost + AFTER_LOSS_US);
        let during_revert = self.last_revert_us..self.last_revert_us + DURING_REVERT_US;
        let done_us = |pending: &Pending| (pending.owed == 0).then_some(pending.latest.0);
        let mut results = self.bench.results();
        while let Some(request) = run.pending.pop_front_if(over) {
            run.finished += 1;
            for &due_us in &request.dues_us {
                let wait = if near_loss(due_us) { Wait::EditAfterLoss } else { run.wait };
                results.record(wait, due_us, done_us(&request));
                if run.wait == Wait::Keystroke {
                    results.record(Wait::EveryKeystroke, due_us, done_us(&request));
                }
                if wait == Wait::Keystroke {
                    results.record(Wait::of_rank(self.rank), due_us, done_us(&request));
                    if during_revert.contains(&due_us) {
                        results.record(Wait::KeystrokeDuringRevert, due_us, done_us(&request));
                    }
                }
                if request.latest.0 > due_us + KEYSTROKE_TARGET_US {
                    results.blame(due_us, &self.replicas[request.latest.1], self.rank);
                }
            }
        }
        if let Some(revert) = run.revert.take_if(over) {
            let wait = if near_loss(revert.dues_us[0]) { run.review.after_loss() } else { run.review };
            results.record(wait, revert.dues_us[0], done_us(&revert));
            if run.review == Wait::Revert {
                let due_us = revert.dues_us[0];
                results.record(Wait::EveryRevert, due_us, done_us(&revert));
                results.record(
                    Wait::SinceAsked,
                    due_us,
                    done_us(&revert).map(|it| it.saturating_sub(run.course.asked.1)),
                );
                if revert.owed == 0 {
                    results.keep(std::mem::take(&mut run.course));
                }
            }
            if let Some(reported_us) = run.reported_us.take() {
                results.record(Wait::RevertReported, revert.dues_us[0], done_us(&revert).map(|it| it.max(reported_us)));
            }
            let mut shown_us = std::mem::take(&mut run.shown_us);
            shown_us.sort_unstable();
            for (part, tenths) in [(Wait::ShownOnHalf, 5), (Wait::ShownOnNineTenths, 9), (Wait::ShownOnAll, 10)] {
                let witnesses = (self.seated * tenths).div_ceil(10);
                if run.review == Wait::Revert {
                    results.record(part, revert.dues_us[0], shown_us.get(witnesses - 1).copied());
                }
            }
        }
    }
}
