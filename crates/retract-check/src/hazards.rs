//! Whether the situations most likely to break a revert really arose. A pass without them would say little.

use crate::history::{History, Write};
use crate::{Action, Hazard, Outcome, Promise, Revert, Verdict};

const LONG_HISTORY: u64 = 3_000_000;
const LONG_RUN: usize = 2_000;
const INTERLEAVED: usize = 80_000;

pub(crate) fn find(history: &History, verdict: &mut Verdict) {
    for &run in history.reverts_of.keys() {
        let taken: Vec<_> = history.attempts_on(run).collect();
        if taken.iter().enumerate().any(|(index, one)| taken[..index].iter().any(|other| race(one, other))) {
            verdict.saw(Hazard::Race);
        }
        if taken.iter().any(|revert| revert.saved().is_some()) && is_long_and_interleaved(history, run) {
            verdict.saw(Hazard::LongHistory);
        }
        for &revert in &history.reverts_of[run] {
            if lacked_edits(history, &history.reverts[revert]) {
                verdict.saw(Hazard::PartialRun);
                verdict.exercise(Promise::Whole);
            }
        }
    }
}

/// Two peers were working on the requests at the same moment, and took both.
fn race(one: &Write<Revert>, other: &Write<Revert>) -> bool {
    one.accepted().any(|(a, _)| {
        other.accepted().any(|(b, _)| a.peer != b.peer && a.sent_us <= b.ended_us && b.sent_us <= a.ended_us)
    })
}

fn is_long_and_interleaved(history: &History, run: &str) -> bool {
    let edits = history.edits_of(run);
    let (Some(&first), Some(&last)) = (edits.first(), edits.last()) else { return false };
    let splices = |edit: usize| history.edits[edit].saved().map_or(0, |_| history.edit(edit).splices.len());
    let own: usize = edits.iter().map(|&edit| splices(edit)).sum();
    let all: usize = (first..=last).map(splices).sum();
    history.earlier_operations >= LONG_HISTORY && own >= LONG_RUN && all - own >= INTERLEAVED
}

/// The peer said that it lacked changes, or took the revert and then listed fewer edits than the run ended with.
fn lacked_edits(history: &History, revert: &Write<Revert>) -> bool {
    let Revert { run, action, .. } = revert.request();
    let held = |settled: bool, peer: Option<&str>, from_us: u64| {
        let listings = history.listings.iter().filter(|listing| {
            let call = &listing.call;
            history.is_final(call) == settled && peer.is_none_or(|peer| call.peer == peer) && call.sent_us >= from_us
        });
        listings.flat_map(|listing| &listing.runs).filter(|it| it.run == *run).map(|it| it.edits).min()
    };
    let partial = |(call, outcome): (&crate::Call, &Outcome)| match outcome {
        Outcome::Refused(code) => code == "missing_changes",
        Outcome::Unknown => false,
        Outcome::Saved(_) | Outcome::Durable(_) => {
            held(false, Some(&call.peer), call.ended_us).is_some_and(|then| Some(then) < held(true, None, 0))
        }
    };
    !matches!(action, Action::Undo(_)) && revert.calls().any(partial)
}
