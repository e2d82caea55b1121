//! Where each of a document's runs is being written, and when an automatic one ends.
//!
//! Only a pause or its age ends one. The peer where it began sees to that, also if the document leaves memory meanwhile.
//! Once that peer no longer holds the document, the first home does.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{Document, RunId, Signature};

use super::{Context, Loaded, Replica};
use crate::{MIN_REPLICAS, Member, MemberState, PeerId, Time, Tuning};

/// How far back among a document's runs a peer looks for automatic ones that it left open.
const LOOK_BACK: usize = 256;
const REVIEW_EVERY_MS: u64 = 900;

struct Recent {
    /// The peer that made the run's latest change, if it was seen being made.
    writer: Option<PeerId>,
    last_ms: u64,
    is_automatic: bool,
    /// For an automatic run that this peer has to end: when it began.
    began_ms: Option<u64>,
    /// The machine has slept through a pause, which the steady clock does not show.
    has_slept: bool,
}

impl Recent {
    fn is_due(&self, now: Time, tuning: &Tuning) -> bool {
        self.began_ms.is_some_and(|began_ms| {
            let has_paused = self.has_slept || now.steady_ms - self.last_ms >= tuning.run_pause_ms;
            has_paused || now.steady_ms - began_ms >= tuning.run_length_ms
        })
    }
}

/// The runs of a document that have changed since it was loaded, until they end.
#[derive(Default)]
pub(crate) struct Activity {
    runs: BTreeMap<RunId, Recent>,
    /// Each author's run for edits that name none.
    automatic: BTreeMap<String, RunId>,
    /// The reverts of automatic runs whose author has sent an edit here since.
    told: BTreeSet<RunId>,
    /// No run that is this peer's to end can have turned up since the last search for them.
    has_looked: bool,
    reviewed_ms: u64,
}

impl Activity {
    /// Notes a change, and says whether it is the first seen of its run.
    pub fn note(&mut self, run: RunId, writer: Option<PeerId>, me: PeerId, document: &Document, now: Time) -> bool {
        if let Some(recent) = self.runs.get_mut(&run) {
            (recent.writer, recent.last_ms) = (writer.or(recent.writer), now.steady_ms);
            return false;
        }
        let is_automatic = document.signature(run).is_some_and(|signature| signature.automatic);
        let began_ms = (is_automatic && writer == Some(me)).then_some(now.steady_ms);
        self.runs.insert(run, Recent { writer, last_ms: now.steady_ms, is_automatic, began_ms, has_slept: false });
        self.has_looked &= !is_automatic || began_ms.is_some();
        true
    }

    pub fn writer(&self, run: RunId) -> Option<PeerId> {
        self.runs.get(&run)?.writer
    }

    /// Whether this peer has one to end.
    pub fn has_automatic_run(&self) -> bool {
        self.runs.values().any(|recent| recent.began_ms.is_some())
    }

    pub fn has_due_run(&self, now: Time, tuning: &Tuning) -> bool {
        self.runs.values().any(|recent| recent.is_due(now, tuning))
    }

    pub fn note_sleep(&mut self) {
        self.runs.values_mut().for_each(|recent| recent.has_slept = recent.began_ms.is_some());
    }

    /// The document's holders have changed, and with them perhaps who ends its runs.
    pub fn note_moved(&mut self) {
        self.has_looked = false;
    }

    fn is_timing(&self, run: RunId) -> bool {
        self.runs.get(&run).is_some_and(|recent| recent.began_ms.is_some())
    }

    /// What outlasts the document's stay in memory, if anything.
    pub(super) fn into_parked(mut self) -> Option<Self> {
        self.runs.retain(|_, recent| recent.began_ms.is_some());
        (!self.runs.is_empty()).then_some(Self { has_looked: false, reviewed_ms: 0, ..self })
    }

    /// The disk may have given back less than the document had.
    pub(super) fn resume_in(mut self, document: &Document) -> Self {
        self.runs.retain(|run, _| document.check_open(*run).is_ok());
        self
    }

    /// Whether some peer will soon end a run, with a change that needs the document in memory.
    pub fn awaits_an_end(&self) -> bool {
        self.runs.values().any(|recent| recent.is_automatic)
    }

    /// The author's run for edits that name none, unless its time is up.
    pub fn automatic_run(&self, author: &str, now: Time, tuning: &Tuning) -> Option<RunId> {
        let run = self.automatic.get(author)?;
        self.runs.get(run).filter(|recent| !recent.is_due(now, tuning)).map(|_| *run)
    }

    /// For such a run whose opening was planned here, and may have come back from another holder.
    pub fn take_up(&mut self, author: String, run: RunId, now: Time) {
        self.runs.entry(run).and_modify(|recent| _ = recent.began_ms.get_or_insert(now.steady_ms));
        self.set_automatic_run(author, run);
    }

    pub fn set_automatic_run(&mut self, author: String, run: RunId) {
        self.automatic.insert(author, run);
    }

    /// Notes that an author has sent an edit after a revert of their automatic run, and says whether it is the first.
    pub fn note_told(&mut self, author: &str, run: RunId, revert: RunId) -> bool {
        if self.automatic.get(author) == Some(&run) {
            self.automatic.remove(author);
        }
        self.told.insert(revert)
    }

    fn needs_review(&self, now_ms: u64) -> bool {
        !self.runs.is_empty() && now_ms - self.reviewed_ms >= REVIEW_EVERY_MS
    }
}

impl Replica {
    fn runs_where(&self, test: impl Fn(&Recent) -> bool) -> Vec<RunId> {
        let runs = self.loaded().into_iter().flat_map(|loaded| &loaded.activity.runs);
        runs.filter(|(_, recent)| test(recent)).map(|(run, _)| *run).collect()
    }

    pub fn end_due_runs(&mut self, cx: &mut Context) {
        if !self.loaded().is_some_and(|loaded| loaded.activity.needs_review(cx.now.steady_ms)) {
            return;
        }
        let due = self.runs_where(|recent| recent.is_due(cx.now, cx.tuning));
        self.end_runs(cx, due);
        let Some(loaded) = self.loaded_mut() else { return };
        let activity = &mut loaded.activity;
        activity.reviewed_ms = cx.now.steady_ms;
        activity.runs.retain(|run, recent| recent.began_ms.is_some() || loaded.document.check_open(*run).is_ok());
        activity.automatic.retain(|_, run| activity.runs.contains_key(run));
    }

    pub fn end_runs_after_sleep(&mut self, cx: &mut Context) {
        self.loaded_mut().into_iter().for_each(|loaded| loaded.activity.note_sleep());
        self.end_runs(cx, self.runs_where(|recent| recent.has_slept));
    }

    fn end_runs(&mut self, cx: &mut Context, runs: Vec<RunId>) {
        for run in runs {
            let Some(loaded) = self.loaded_mut().filter(|_| cx.is_writable()) else { return };
            if let Ok(written) = loaded.document.close_run(run, cx.now.unix_ms) {
                self.publish(cx, written);
            }
            self.loaded_mut().and_then(|loaded| loaded.activity.runs.remove(&run));
        }
    }

    /// The open automatic runs that are this peer's to end, and that it does not time yet.
    fn untimed_runs(&self, cx: &Context) -> Vec<RunId> {
        let Loaded { document, activity, .. } = self.in_memory();
        // A peer that is only down, or a laptop, may come back with more of the run.
        let has_moved_on = |origin: &Member| {
            let is_away = origin.down || origin.is_laptop();
            origin.state == MemberState::Left || (!is_away && !self.others.contains(&origin.id()))
        };
        let is_first_home = || cx.ring.homes(cx.doc, MIN_REPLICAS).first() == Some(&cx.me);
        let is_to_end =
            |origin| origin == cx.me || (cx.roster.get(origin).is_some_and(|it| has_moved_on(it)) && is_first_home());
        let untimed = open_automatic_runs(document).filter(|(run, _)| !activity.is_timing(*run));
        untimed.filter(|(_, begun)| begun.origin.parse().is_ok_and(is_to_end)).map(|(run, _)| run).collect()
    }

    /// If no client opens the document here again, this is what gets such runs ended.
    pub(super) fn look_for_open_runs(&mut self, cx: &mut Context) {
        let is_whole = self.state.is_whole();
        let Some(loaded) = self.loaded_mut() else { return };
        if !std::mem::replace(&mut loaded.activity.has_looked, is_whole) && !self.untimed_runs(cx).is_empty() {
            cx.agenda.resuming.insert(cx.doc);
        }
    }

    /// Begins to time those. It does so after catching up, so that a run's end comes after all of its edits.
    pub fn adopt_runs(&mut self, cx: &mut Context) {
        if !cx.agenda.resuming.contains(cx.doc) || !self.stays_caught_up() || self.loaded().is_none() {
            return;
        }
        cx.agenda.resuming.remove(cx.doc);
        let (now_ms, &Tuning { run_length_ms, run_pause_ms, .. }) = (cx.now.steady_ms, cx.tuning);
        let mut overdue = Vec::new();
        for run in self.untimed_runs(cx) {
            let Some(loaded) = self.loaded.as_deref_mut() else { return };
            let Some(signature) = loaded.document.signature(run) else { continue };
            let mut age_ms = cx.now.unix_ms.saturating_sub(signature.time_ms);
            if signature.origin.parse() != Ok(cx.me) {
                // Another clock dated it.
                age_ms = age_ms.min(run_length_ms.saturating_sub(run_pause_ms));
            } else if age_ms < run_length_ms {
                loaded.activity.automatic.entry(signature.author.clone()).or_insert(run);
            } else {
                overdue.push(run);
                continue;
            }
            let (writer, began_ms) = (loaded.activity.writer(run), Some(now_ms.saturating_sub(age_ms)));
            let recent = Recent { writer, last_ms: now_ms, is_automatic: true, began_ms, has_slept: false };
            loaded.activity.runs.insert(run, recent);
            (loaded.used_ms, loaded.summary_is_stored) = (Some(now_ms), false);
        }
        self.end_runs(cx, overdue);
    }
}

fn open_automatic_runs(document: &Document) -> impl Iterator<Item = (RunId, &Signature)> {
    let latest = document.runs().rev().take(LOOK_BACK);
    latest.filter(|(run, signature)| signature.automatic && document.check_open(*run).is_ok())
}
