//! What else reviewers could have done: choices, settling, and two of them at once. Each is tried on copies of the
//! reviewer's replica, so the story goes on as it would without them.

use retract_text::{Action, AuthorKind, Choice, Choices, Document, Hunk, Selection, Signature, Written};

use crate::engine::{Error, Review, RunId, ask};
use crate::signature;
use crate::story::quoted;
use crate::words::{chars, spell};
use crate::{Fault, FaultKind};

/// A text that a reviewer could have had, and how.
pub(crate) type Sideline = (String, String);

fn by(reviewer: &str) -> Signature {
    signature(reviewer, AuthorKind::Person, u64::from(u32::MAX))
}

fn same(kind: FaultKind, what: &str, text: &str, wanted: &str) -> Result<(), Fault> {
    let detail = || format!("{what} gives {}, not {}", quoted(text), quoted(wanted));
    if text == wanted { Ok(()) } else { Err(Fault::new(kind, detail())) }
}

fn with_hunks(text: &str, hunks: &[Hunk]) -> String {
    let mut text = chars(text);
    for Hunk { at, removed, inserted } in hunks.iter().rev() {
        text.splice(at.chars as usize..at.chars as usize + removed.chars().count(), inserted.chars());
    }
    spell(&text)
}

fn pass(written: &Written, to: &mut Document) -> Result<(), Error> {
    written.change.iter().try_for_each(|change| to.receive(change).map(drop))
}

/// Another replica must show the same, and an undo must lead back.
fn decided(before: &Document, mut after: Document, written: &Written, what: String) -> Result<Sideline, Fault> {
    let (text, mut other) = (after.text(), before.clone());
    pass(written, &mut other)?;
    same(FaultKind::ReplicasDiffer, &what, &other.text(), &text)?;
    after.undo(written.id.run, &by("another"), None)?;
    same(FaultKind::NotExact, &format!("undoing {what}"), &after.text(), &before.text())?;
    Ok((what, text))
}

/// A revert with each choice for all contested passages. It must give what its preview showed.
pub(crate) fn choices(replica: &Document, selection: &Selection) -> Result<Vec<Sideline>, Fault> {
    let choose = |contested: Choice| {
        let (mut copy, choices) = (replica.clone(), Choices { contested, ..Choices::default() });
        let (what, shown) = (format!("the choice {contested:?}"), copy.preview_with(selection, &choices)?.hunks);
        let written = copy.revert_with(selection, &choices, &by("chooser"), None)?;
        same(FaultKind::NotExact, &what, &copy.text(), &with_hunks(&replica.text(), &shown))?;
        decided(replica, copy, &written, what)
    };
    let is_contested = !replica.clone().preview(selection)?.contested.is_empty();
    [Choice::Keep, Choice::Original].into_iter().filter(|_| is_contested).map(choose).collect()
}

/// Each way to settle each open spot. It must read as the spot said that it would.
pub(crate) fn settlements(replica: &Document) -> Result<Vec<Sideline>, Fault> {
    let mut all = Vec::new();
    for spot in replica.places().spots {
        for outcome in spot.outcomes.iter().filter(|outcome| outcome.action != Action::Leave) {
            let (what, mut copy) = (format!("{:?} at {}", outcome.action, quoted(&spot.text)), replica.clone());
            let refused = |refusal| Fault::new(FaultKind::Crashed, format!("{what} is refused: {refusal:?}"));
            let plan = copy.plan(&spot.ids[0], outcome.action, true).map_err(refused)?;
            let written = copy.settle(plan, &by("settler"), None)?;
            if !copy.text().contains(&outcome.text) {
                same(FaultKind::NotExact, &what, &copy.text(), &outcome.text)?;
            }
            all.push(decided(replica, copy, &written, what)?);
        }
    }
    Ok(all)
}

/// A review while a second reviewer makes the same one, and while one takes back another run.
pub(crate) fn at_once(replica: &Document, review: &Review, other: Option<RunId>) -> Result<Vec<Sideline>, Fault> {
    let mut alone = replica.clone();
    let first = ask(&mut alone, review, u32::MAX as usize)?;
    let race = |second: &Review| -> Result<Document, Fault> {
        let (mut here, mut there) = (alone.clone(), replica.clone());
        pass(&ask(&mut there, second, u32::MAX as usize + 1)?, &mut here)?;
        pass(&first, &mut there)?;
        same(FaultKind::ReplicasDiffer, "a race of reviewers", &there.text(), &here.text())?;
        Ok(here)
    };
    let mut twice = race(review)?;
    same(FaultKind::RaceMatters, "doing it twice at once", &twice.text(), &alone.text())?;
    twice.undo(first.id.run, &by("another"), None)?;
    same(FaultKind::NotExact, "undoing one of two", &twice.text(), &replica.text())?;
    let beside = |run| Ok(("a racing revert of another run".to_owned(), race(&Review::Run(run))?.text()));
    other.into_iter().map(beside).collect()
}
