//! What else reviewers could have done: choices, settling, and two of them at once. Each is tried on copies of the
//! replicas, so the story goes on as it would without them.

use crate::engine::{ChangeNo, Choice, Request, Revert};
use crate::peers::{Peers, REVIEWER, SECOND_REVIEWER};
use crate::story::quoted;
use crate::{Fault, FaultKind};

/// A text that a reviewer could have had, and how.
pub(crate) type Sideline = (String, String);

fn same(kind: FaultKind, what: &str, text: &str, wanted: &str) -> Result<(), Fault> {
    let detail = || format!("{what} gives {}, not {}", quoted(text), quoted(wanted));
    if text == wanted { Ok(()) } else { Err(Fault::new(kind, detail())) }
}

/// Another replica must show the same, and an undo must lead back.
fn decide(before: &Peers, request: &Request, what: String) -> Result<Sideline, Fault> {
    let mut after = before.clone();
    after.engine.mirror(REVIEWER, SECOND_REVIEWER);
    let made = after.make(REVIEWER, request).map_err(|refusal| format!("{what} is refused: {refusal}"))?;
    let text = after.text(REVIEWER);
    after.engine.receive(SECOND_REVIEWER, made)?;
    same(FaultKind::ReplicasDiffer, &what, &after.text(SECOND_REVIEWER), &text)?;
    after.make(REVIEWER, &Request::Undo(made))?;
    same(FaultKind::NotExact, &format!("undoing {what}"), &after.text(REVIEWER), &before.text(REVIEWER))?;
    Ok((what, text))
}

/// A revert with each choice for all contested passages. It must give what its preview showed.
pub(crate) fn choices(peers: &Peers, revert: &Revert) -> Result<Vec<Sideline>, Fault> {
    let mut all = Vec::new();
    for choice in [Choice::Keep, Choice::Original] {
        let revert = Revert { choice, ..revert.clone() };
        let Some(shown) = peers.engine.preview(REVIEWER, &revert)? else { break };
        let (what, text) = decide(peers, &Request::Revert(revert), format!("the choice {choice:?}"))?;
        same(FaultKind::NotExact, &what, &text, &shown)?;
        all.push((what, text));
    }
    Ok(all)
}

/// Each way to settle each open place. It must read as the reviewer was told that it would.
pub(crate) fn settlements(peers: &Peers) -> Result<Vec<Sideline>, Fault> {
    let mut all = Vec::new();
    for settlement in peers.engine.settlements(REVIEWER) {
        let (reads, action) = (settlement.reads.clone(), settlement.action);
        let (what, text) = decide(peers, &Request::Settle(settlement), format!("{action:?} for {}", quoted(&reads)))?;
        if !text.contains(&reads) {
            same(FaultKind::NotExact, &what, &text, &reads)?;
        }
        all.push((what, text));
    }
    Ok(all)
}

/// A review while a second reviewer makes the same one, and while one takes back another run.
pub(crate) fn at_once(peers: &Peers, review: &Request, other: Option<ChangeNo>) -> Result<Vec<Sideline>, Fault> {
    let mut alone = peers.clone();
    alone.engine.mirror(REVIEWER, SECOND_REVIEWER);
    let first = alone.make(REVIEWER, review)?;
    let race = |request: &Request| -> Result<Peers, Fault> {
        let mut both = alone.clone();
        let second = both.make(SECOND_REVIEWER, request)?;
        both.engine.receive(REVIEWER, second)?;
        both.engine.receive(SECOND_REVIEWER, first)?;
        same(FaultKind::ReplicasDiffer, "a race of reviewers", &both.text(SECOND_REVIEWER), &both.text(REVIEWER))?;
        Ok(both)
    };
    let mut twice = race(review)?;
    same(FaultKind::RaceMatters, "doing it twice at once", &twice.text(REVIEWER), &alone.text(REVIEWER))?;
    twice.make(REVIEWER, &Request::Undo(first))?;
    same(FaultKind::NotExact, "undoing one of two", &twice.text(REVIEWER), &peers.text(REVIEWER))?;
    let beside = |run| {
        let both = race(&Request::Revert(Revert { run, passage: None, choice: Choice::Exact }))?;
        Ok(("a racing revert of another run".to_owned(), both.text(REVIEWER)))
    };
    other.into_iter().map(beside).collect()
}
