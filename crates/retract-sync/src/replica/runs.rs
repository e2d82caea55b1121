//! Where each of a document's runs is being written, and when an automatic one ends.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{Document, RunId, Signature};

use super::{Context, Replica};
use crate::catalog::CopyRole;
use crate::{MemberState, PeerId, Time, Tuning};

/// How far back among a document's runs a peer looks for automatic ones that it left open.
const LOOK_BACK: usize = 256;
const REVIEW_EVERY_MS: u64 = 900;

struct Recent {
    /// The peer that made the run's latest change, if it was seen being made.
    writer: Option<PeerId>,
    last_ms: u64,
    /// For an automatic run that this peer has to end: when it began.
    began_ms: Option<u64>,
}

impl Recent {
    fn is_due(&self, now: Time, tuning: &Tuning) -> bool {
        self.began_ms.is_some_and(|began_ms| {
            now.steady_ms - self.last_ms >= tuning.run_pause_ms || now.steady_ms - began_ms >= tuning.run_length_ms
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
    adopted: bool,
    reviewed_ms: u64,
}

impl Activity {
    /// Notes a change, and says whether it is the first seen of its run.
    pub fn note(&mut self, run: RunId, writer: Option<PeerId>, me: PeerId, document: &Document, now: Time) -> bool {
        if let Some(recent) = self.runs.get_mut(&run) {
            (recent.writer, recent.last_ms) = (writer.or(recent.writer), now.steady_ms);
            return false;
        }
        let own = writer == Some(me) && document.signature(run).is_some_and(|signature| signature.automatic);
        self.runs.insert(run, Recent { writer, last_ms: now.steady_ms, began_ms: own.then_some(now.steady_ms) });
        true
    }

    pub fn writer(&self, run: RunId) -> Option<PeerId> {
        self.runs.get(&run)?.writer
    }

    /// Whether an eviction would end a run early.
    pub fn has_automatic_run(&self) -> bool {
        self.runs.values().any(|recent| recent.began_ms.is_some())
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

    pub(super) fn end_due_runs(&mut self, cx: &mut Context) {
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

    /// Before an eviction. Says whether there was any to end.
    pub fn end_all_runs(&mut self, cx: &mut Context) -> bool {
        let own = self.runs_where(|recent| recent.began_ms.is_some());
        let any = !own.is_empty();
        self.end_runs(cx, own);
        any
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

    /// After a load. If no client opens the document here again, this is what ends the runs.
    pub(super) fn look_for_open_runs(&self, cx: &mut Context) {
        if open_automatic_runs(&self.in_memory().document).any(|(_, signature)| signature.origin.parse() == Ok(cx.me)) {
            cx.agenda.resuming.insert(cx.doc);
        }
    }

    /// Takes up the automatic runs that this peer left open when it stopped, and old ones whose peer is no longer a
    /// replica. Runs once per load, after catching up, so that a run's end comes after all of its edits.
    pub fn adopt_runs(&mut self, cx: &mut Context) {
        let is_current = self.state.is_caught_up() && self.role != CopyRole::Guest;
        let Some(loaded) = self.loaded.as_deref_mut().filter(|_| is_current) else { return };
        if std::mem::replace(&mut loaded.activity.adopted, true) {
            return;
        }
        let (now_ms, length_ms) = (cx.now.steady_ms, cx.tuning.run_length_ms);
        let mut overdue = Vec::new();
        for (run, signature) in open_automatic_runs(&loaded.document) {
            if loaded.activity.runs.get(&run).is_some_and(|recent| recent.began_ms.is_some()) {
                continue;
            }
            let age_ms = cx.now.unix_ms.saturating_sub(signature.time_ms);
            let origin = signature.origin.parse::<PeerId>().ok();
            // A peer that is only down, or a laptop, may come back with more of the run.
            let has_moved_on = origin.and_then(|peer| cx.roster.get(peer)).is_some_and(|member| {
                member.state == MemberState::Left || (member.can_be_home() && !self.others.contains(&member.id()))
            });
            if origin == Some(cx.me) && age_ms < length_ms {
                let recent = Recent { writer: None, last_ms: now_ms, began_ms: Some(now_ms.saturating_sub(age_ms)) };
                loaded.activity.runs.insert(run, recent);
                loaded.activity.automatic.entry(signature.author.clone()).or_insert(run);
                loaded.used_ms = Some(now_ms);
            } else if origin == Some(cx.me) || (age_ms >= 2 * length_ms && has_moved_on) {
                overdue.push(run);
            }
        }
        cx.agenda.resuming.remove(cx.doc);
        self.end_runs(cx, overdue);
    }
}

fn open_automatic_runs(document: &Document) -> impl Iterator<Item = (RunId, &Signature)> {
    let latest = document.runs().rev().take(LOOK_BACK);
    latest.filter(|(run, signature)| signature.automatic && document.check_open(*run).is_ok())
}
