//! What the faults allow a client to conclude: where "saved" was impossible, and when replicas had to agree.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{History, marks_of};
use crate::standing::{Answer, Standing};
use crate::{Call, Event, Fault, FaultKind, Promise, Verdict};

const CONVERGENCE_US: u64 = 5_000_000;
/// Between machines that no fault touches, an edit has reached every replica by then.
const SPREAD_US: u64 = 1_000_000;

pub(crate) struct Timeline<'a> {
    machines: BTreeMap<&'a str, &'a String>,
    /// By their end.
    faults: Vec<&'a Fault>,
}

impl<'a> Timeline<'a> {
    pub fn new(events: &'a [Event]) -> Self {
        let mut this = Self { machines: BTreeMap::new(), faults: Vec::new() };
        for event in events {
            match event {
                Event::Peer { peer, machine } => drop(this.machines.insert(peer, machine)),
                Event::Fault(fault) => this.faults.push(fault),
                _ => {}
            }
        }
        this.faults.sort_by_key(|fault| fault.until_us);
        this
    }

    pub fn count(&self, verdict: &mut Verdict) {
        self.faults.iter().for_each(|fault| *verdict.faults.entry(fault.kind).or_default() += 1);
    }

    fn hitting(&self, peer: &str) -> impl Iterator<Item = &'a Fault> {
        let machine = self.machines.get(peer).copied();
        self.faults.iter().copied().filter(move |fault| machine.is_some_and(|it| fault.machines.contains(it)))
    }

    pub fn crashed_after(&self, call: &Call) -> bool {
        self.hitting(&call.peer).any(|fault| is_crash(fault) && fault.from_us >= call.ended_us)
    }

    /// Whether the peer had 5 s without a fault, just before this call, to learn of what was saved at `saved_us`.
    pub fn must_know(&self, saved_us: u64, call: &Call) -> bool {
        let disturbs =
            |fault: &&Fault| fault.from_us <= call.ended_us && call.sent_us < fault.until_us + CONVERGENCE_US;
        saved_us + CONVERGENCE_US <= call.sent_us && !self.faults.iter().any(disturbs)
    }

    pub fn check(&self, history: &History, standing: &Standing, verdict: &mut Verdict) {
        self.check_saved_alone(history, verdict);
        let lasting = lasting_marks(history, standing);
        self.check_heals(history, &lasting, verdict);
        self.check_returns(history, &lasting, verdict);
    }

    /// A machine that was cut off from all others from a write's first sending to its answer cannot have saved it.
    fn check_saved_alone(&self, history: &History, verdict: &mut Verdict) {
        for edit in &history.edits {
            let Some(call) = edit.saved().filter(|_| edit.0.len() == 1) else { continue };
            let alone = |fault: &Fault| fault.kind == FaultKind::Partition && fault.machines.len() == 1;
            if self.hitting(&call.peer).any(|it| alone(it) && it.from_us < call.sent_us && call.ended_us < it.until_us)
            {
                let why = format_args!("{} said that it saved {} while cut off", call.peer, edit.request().key);
                verdict.fail(Promise::Saved, history.doc, why);
            }
        }
    }

    /// Five seconds after all faults have ended, every replica shows each edit accepted before then. Writing need not
    /// stop for this test: it looks only at the marks that stay from their edit to the end.
    fn check_heals(&self, history: &History, lasting: &[Lasting], verdict: &mut Verdict) {
        for read in &history.reads {
            let Call { peer, sent_us, ended_us, .. } = &read.call;
            let Some(heal) = self.faults.iter().rfind(|fault| fault.from_us <= *ended_us) else { continue };
            let Some(since) = sent_us.checked_sub(heal.until_us) else { continue };
            let shown: BTreeSet<char> = marks_of(&read.text).collect();
            let lacking = lasting.iter().find(|it| it.since_us <= heal.until_us && !shown.contains(&it.mark));
            if since >= CONVERGENCE_US {
                verdict.exercise(Promise::Convergence);
            }
            // A mark that never comes is a loss, which the final text shows.
            let Some(Lasting { mark, .. }) = lacking.filter(|it| history.final_marks.contains(&it.mark)) else {
                continue;
            };
            verdict.slowest_heal_us = verdict.slowest_heal_us.max(since);
            if since >= CONVERGENCE_US {
                let (ms, kind, mark) = (since / 1000, heal.kind, history.name(*mark));
                let why =
                    format_args!("{peer} lacked {mark} {ms} ms after the {kind:?} that ended at {}", heal.until_us);
                verdict.fail(Promise::Convergence, history.doc, why);
            }
        }
    }

    /// A machine that returns to a sound cluster, with whatever disk, catches up before it answers. It does not get
    /// the five seconds.
    fn check_returns(&self, history: &History, lasting: &[Lasting], verdict: &mut Verdict) {
        for read in &history.reads {
            let Call { peer, sent_us, ended_us, .. } = &read.call;
            let just_ended = |fault: &&Fault| (fault.until_us..fault.until_us + CONVERGENCE_US).contains(sent_us);
            let Some(crash) = self.hitting(peer).filter(just_ended).find(|fault| is_crash(fault)) else { continue };
            let is_near = |it: &&&Fault| it.from_us <= *ended_us && it.until_us + CONVERGENCE_US > crash.from_us;
            if crash.machines.len() > 1 || self.faults.iter().filter(is_near).count() > 1 {
                continue;
            }
            verdict.count("reads from a machine that had just returned", 1);
            let shown: BTreeSet<char> = marks_of(&read.text).collect();
            let mut due = lasting.iter().filter(|it| it.saved && it.since_us + SPREAD_US <= crash.until_us);
            if let Some(it) = due.find(|it| !shown.contains(&it.mark) && history.final_marks.contains(&it.mark)) {
                let (kind, mark) = (crash.kind, history.name(it.mark));
                let why = format_args!("{peer} answered without {mark} at {sent_us}, just after its {kind:?}");
                verdict.fail(Promise::Saved, history.doc, why);
            }
        }
    }
}

fn is_crash(fault: &Fault) -> bool {
    matches!(fault.kind, FaultKind::Kill | FaultKind::PowerLoss | FaultKind::Replaced | FaultKind::OldDisk)
}

/// A mark that stays from its edit to the end.
struct Lasting {
    mark: char,
    since_us: u64,
    saved: bool,
}

fn lasting_marks(history: &History, standing: &Standing) -> Vec<Lasting> {
    let mut lasting = Vec::new();
    for (index, edit) in history.edits.iter().enumerate() {
        let stays = standing.landed[index] == Answer::Yes && standing.target_of(history, index).is_none();
        // An unsaved edit can vanish with its disk and return with a retry, so it counts from its last answer.
        if let Some(call) = edit.saved().or(edit.accepted().last().map(|(call, _)| call)).filter(|_| stays) {
            let (since_us, saved) = (call.ended_us, edit.saved().is_some());
            lasting.extend(history.witnesses(index).map(|mark| Lasting { mark, since_us, saved }));
        }
    }
    lasting
}
