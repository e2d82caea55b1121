//! Stops a writer whose work has been taken back, and tells them who did that and why.
//!
//! The engine refuses the next edit of a named run. An agent that names none would be given a new run, and so would
//! write the rest of its sentence there.

use retract_sync::{DocId, Node, Time, Writer};
use retract_text::{AuthorKind, Document, Error, RevertInfo, RunId, Step, Unit, Version};

use super::failure::{Failure, Result};
use super::views;

/// How many of the document's latest runs are looked at, and how many of the agent's among them.
const LATEST_RUNS: usize = 256;
const LATEST_OWN: usize = 4;

pub fn explain(document: &Document, error: Error) -> Failure {
    let Error::RunReverted(run) = error else { return error.into() };
    Failure::from(error).with(|error| {
        if let Some(by) = views::reverted_by(document, run).pop() {
            let reason = if by.reason.is_empty() { String::new() } else { format!(": {}", by.reason) };
            error.message = format!("{} took back run {run}{reason}", by.author);
            error.reverted_by = Some(Box::new(by));
        }
    })
}

pub fn explain_on(node: &mut Node, now: Time, doc: DocId, error: retract_sync::Error) -> Failure {
    match error {
        retract_sync::Error::Text(error) => node.read(now, doc, |it| explain(it, error)).unwrap_or_else(Failure::from),
        other => other.into(),
    }
}

/// Refuses an agent's edit without a run, if it builds on what a revert took from one of the agent's automatic runs.
/// `steps` is `None` for a quote that was not found, as one of the words taken back would not be.
///
/// An edit from a `base` that lacks the revert is refused however often it comes. One made on the present text may be
/// the rest of a sentence or a fresh start, so only the first after the revert is: the agent then knows.
pub fn check(
    node: &mut Node,
    now: Time,
    doc: DocId,
    writer: &Writer,
    base: Option<&Version>,
    steps: Option<(&[Step], Unit)>,
) -> Result<()> {
    if writer.kind != AuthorKind::Agent {
        return Ok(());
    }
    for (run, revert) in node.read(now, doc, |document| standing_reverts(document, &writer.author))? {
        let is_news = node.note_told(doc, &writer.author, run, revert.revert);
        let builds_on_it = |document: &mut Document| -> Result<bool> {
            let unseen = base.filter(|base| document.includes(base, &revert.change.into()) == Ok(false));
            let Some(info) = (is_news || unseen.is_some()).then(|| document.run(run)).flatten() else {
                return Ok(false);
            };
            let holds_run = |base| info.first.is_some_and(|first| document.includes(base, &first.into()) == Ok(true));
            let is_whole = revert.whole || document.check_open(run) == Err(Error::RunReverted(run));
            Ok(match steps {
                _ if is_whole && unseen.is_some_and(holds_run) => true,
                // A pause has ended the run, so this is not the rest of what it was writing.
                _ if unseen.is_none() && info.closed_ms.is_some() => false,
                Some((steps, unit)) => document.goes_on_from_reverted(run, base, steps, unit)?,
                None => true,
            })
        };
        node.read(now, doc, |document| match builds_on_it(document)? {
            true => Err(explain(document, Error::RunReverted(run))),
            false => Ok(()),
        })??;
    }
    Ok(())
}

/// The author's latest automatic runs that a revert holds some or all of, each with the last such revert.
fn standing_reverts(document: &Document, author: &str) -> Vec<(RunId, RevertInfo)> {
    let own = document.runs().rev().take(LATEST_RUNS).filter(|(_, begun)| begun.automatic && begun.author == author);
    let held = |(run, _)| {
        let revert = views::reverted_by(document, run).pop()?.revert.parse().ok()?;
        Some((run, document.revert_info(revert)?))
    };
    own.take(LATEST_OWN).filter_map(held).collect()
}
