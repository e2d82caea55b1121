//! Replies that can be held against each other: receipts, listings, and the text around a revert and its undo.

use std::collections::BTreeMap;

use crate::history::History;
use crate::{Deed, Note, Outcome, Promise, Verdict};

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let mut views = BTreeMap::new();
    for Note { call, deed } in history.notes.iter().copied() {
        let (promise, is_kept, why) = match deed {
            Deed::Again { first, outcome } => {
                let is_kept = match outcome {
                    Outcome::Saved(name) | Outcome::Durable(name) => name == first,
                    Outcome::Refused(code) if code == "rate_limited" => continue,
                    Outcome::Refused(_) => false,
                    Outcome::Unknown => continue,
                };
                (Promise::Receipt, is_kept, format!("answered {outcome:?} to a retry of {first}, which it held"))
            }
            Deed::RoundTrip { run, before, after } => {
                (Promise::Undo, before == after, format!("has another text after a revert of run {run} and its undo"))
            }
            Deed::View { path, body } => {
                let (other, first) = *views.entry(path).or_insert((&call.peer, body));
                (Promise::Convergence, first == body, format!("ended with another {path} than {other}"))
            }
            Deed::Reverts { names } => {
                let lost = saved_reviews(history).find(|&saved| !names.iter().any(|name| name == saved));
                (Promise::Saved, lost.is_none(), format!("does not list {lost:?}, which was saved"))
            }
            _ => continue,
        };
        if !is_kept {
            verdict.fail(promise, history.doc, format_args!("{} at {} {why}", call.peer, call.sent_us));
        } else if matches!(promise, Promise::Receipt | Promise::Undo) {
            verdict.exercise(promise);
        }
    }
}

/// The names of the reverts, undos and settlements that were confirmed as saved.
fn saved_reviews<'a>(history: &History<'a>) -> impl Iterator<Item = &'a str> {
    let settlements = history.notes.iter().filter_map(|note| match &note.deed {
        Deed::Settlement { outcome, .. } => Some(outcome),
        _ => None,
    });
    let reverts = history.reverts.iter().flat_map(|revert| revert.calls()).map(|(_, outcome)| outcome);
    reverts.chain(settlements).filter_map(|outcome| match outcome {
        Outcome::Saved(name) => Some(name.as_str()),
        _ => None,
    })
}
