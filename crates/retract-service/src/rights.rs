//! What a token may take back and undo. An agent answers to its reviewers, unless its token makes it one.

use retract_api::Code;
use retract_sync::{Trial, in_force, undone_with};
use retract_text::{AuthorKind, Document, RevertInfo, RunId};

use crate::Api;
use crate::access::Kind;
use crate::extract::Caller;
use crate::failure::{Failure, Result};

pub fn is_reviewer(caller: &Caller) -> bool {
    caller.0.kind != Kind::Agent || caller.0.reviewer
}

/// For work that goes on long after its token was checked.
pub(super) fn require_good_token(api: &Api, caller: &Caller) -> Result<()> {
    Ok(api.core.gate().recheck(&caller.0, api.core.now().unix_ms)?)
}

/// For taking back any of an author's work, in one document or in all.
pub fn require_taking_back(caller: &Caller, author: &str) -> Result<()> {
    caller.require_writer()?;
    if is_reviewer(caller) || caller.is(author) {
        return Ok(());
    }
    Err(Failure::new(
        Code::Forbidden,
        format!("an agent may take back only its own work, and this is by {author}; ask a person"),
    ))
}

/// The same for the authors of these runs.
pub fn require_reverting(caller: &Caller, document: &Document, runs: &[RunId]) -> Result<()> {
    let mut signatures = runs.iter().filter_map(|run| document.signature(*run));
    signatures.try_for_each(|begun| require_taking_back(caller, &begun.author))
}

/// For a request that would delete these authors' words, and names no version at which its sender saw them.
pub fn require_no_unseen_words<'a>(authors: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let Some(author) = authors.into_iter().next() else { return Ok(()) };
    let message = format!(
        "nothing was changed, because this would delete words that {author} wrote; \
         read the dry run or the places, and send that reply's `version` as `previewed`"
    );
    Err(Failure::new(Code::Conflict, message))
}

/// For an undo, with all else that it undoes.
pub fn require_undoing(caller: &Caller, document: &mut Document, revert: RunId) -> Result<()> {
    if is_reviewer(caller) {
        return Ok(());
    }
    let others = undone_with(document, revert);
    let mut all = others.iter().chain([&revert]).filter_map(|&it| document.revert_info(it));
    all.try_for_each(|undone| require_lifting(caller, document, &undone))?;
    let taken = Vec::from_iter(document.taken_by_undo(revert, &others)?);
    require_reverting(caller, document, &taken)
}

/// Reverts of the same edits share one level, so an agent that undid its own would lift its reviewer's too.
fn require_lifting(caller: &Caller, document: &Document, undone: &RevertInfo) -> Result<()> {
    // The undo of an undo takes its runs back again.
    undone.undoes.map(|_| require_reverting(caller, document, &undone.runs)).transpose()?;
    let is_own = |run: &RunId| document.signature(*run).is_some_and(|begun| caller.is(&begun.author));
    let outranks = |other: &RevertInfo| {
        other.signature.kind != AuthorKind::Agent || (!is_own(&other.revert) && other.runs.iter().any(is_own))
    };
    let alongside = in_force(document, &[&undone.runs[..], &undone.lifts].concat());
    let alongside: Vec<&RevertInfo> = alongside.iter().filter(|other| outranks(other)).collect();
    // A revert of a whole run and one of a part of it decide about the same edits.
    let overlapping = alongside.iter().copied().find(|other| other.whole || undone.whole);
    let own = Some(undone).filter(|it| outranks(it));
    let lifted = || Trial::new(document).first_lifted(undone, alongside.iter().copied());
    let above = Vec::from_iter(
        document.holders_from_above(undone.revert).into_iter().filter_map(|it| document.revert_info(it)),
    );
    let Some(other) = own.or(overlapping).or(above.iter().find(|it| outranks(it))).or_else(lifted) else {
        return Ok(());
    };
    let message =
        format!("an agent may not undo what {} decided about these edits; ask a person", other.signature.author);
    Err(Failure::new(Code::Forbidden, message))
}

pub fn require_person(caller: &Caller, deed: &str) -> Result<()> {
    if caller.0.kind != Kind::Agent {
        return Ok(());
    }
    Err(Failure::new(Code::Forbidden, format!("an agent may not {deed}; ask a person")))
}

/// For the choice `original`, and for settling a place by deleting others' words.
pub fn require_deleting_corrections(caller: &Caller) -> Result<()> {
    require_person(caller, "delete others' corrections to a run")
}

/// For settling a place with `keep`, which brings back part of what a revert took.
pub fn require_overruling(caller: &Caller) -> Result<()> {
    if is_reviewer(caller) {
        return Ok(());
    }
    Err(Failure::new(Code::Forbidden, "an agent may not bring back what a revert took; ask a person"))
}
