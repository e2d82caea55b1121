//! The runs of a document that wait for a reviewer. They are in its stored summary, so the queue loads no document.
//!
//! No change pays for them. They catch up when the summary is stored or the queue is read, at the cost of the runs that
//! have been touched since.

use retract_text::{AuthorKind, ChangeId, Document, OUTSIDE, RunId, RunInfo, TASK, Version};
use serde::{Deserialize, Serialize};

use crate::contain;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    /// What the document held when these were found.
    pub(crate) version: Version,
    pub operations: u64,
    /// By name.
    pub runs: Vec<WaitingRun>,
}

/// As in [`RunInfo`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingRun {
    pub run: RunId,
    pub author: String,
    pub label: String,
    pub task: Option<String>,
    /// That attribute, for an outsider's run.
    pub outside: Option<String>,
    /// When it came into the document.
    pub began_ms: u64,
    pub closed_ms: Option<u64>,
    pub automatic: bool,
    pub ends: Option<[ChangeId; 2]>,
    pub edits: u32,
    pub inserted: u32,
    pub deleted: u32,
    /// The reverts that hold parts of it, oldest first.
    pub held_by: Vec<Holding>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub revert: RunId,
    pub author: String,
    /// As the number of an [`AuthorKind`].
    kind: u8,
    pub reason: String,
    pub time_ms: u64,
}

impl Holding {
    pub fn kind(&self) -> AuthorKind {
        [AuthorKind::Person, AuthorKind::Agent].get(usize::from(self.kind)).copied().unwrap_or(AuthorKind::Admin)
    }
}

impl WaitingRun {
    fn of(document: &Document, info: RunInfo) -> Self {
        let RunInfo { run, signature, first, last, edits, inserted, deleted, closed_ms, .. } = info;
        let holding = |revert: RunId| {
            let by = document.signature(revert)?;
            let (author, reason) = (by.author.clone(), by.label.clone());
            Some(Holding { revert, author, kind: by.kind as u8, reason, time_ms: by.time_ms })
        };
        let holders = document.holders_of(run).into_iter().map(|it| document.listed_as(it));
        let mut held_by = Vec::from_iter(holders.filter_map(holding));
        held_by.sort_by_key(|it| (it.time_ms, it.revert));
        held_by.dedup();
        // What comes in with a document has no time of its own.
        let own_ms = Some(signature.time_ms).filter(|&time_ms| time_ms > 1);
        Self {
            run,
            author: signature.author,
            label: signature.label,
            task: document.attribute_of(run, TASK).map(str::to_owned),
            outside: document.attribute_of(run, OUTSIDE).map(str::to_owned),
            began_ms: own_ms.or_else(|| document.created_ms()).unwrap_or(0),
            closed_ms,
            automatic: signature.automatic,
            ends: first.zip(last).map(Into::into),
            edits,
            inserted,
            deleted,
            held_by,
        }
    }
}

impl Waiting {
    /// Brings it up to the document. A fault in the engine must not end the peer, so that leaves the runs as they were.
    pub(crate) fn follow(&mut self, document: &Document) {
        let find = || {
            let touched = document.reviews_touched_since(&self.version).filter(|_| self.operations > 0);
            let known = || self.runs.iter().map(|it| it.run);
            let mut touched = touched.unwrap_or_else(|| document.runs().map(|(run, _)| run).chain(known()).collect());
            touched.extend(self.runs.iter().filter(|it| it.began_ms == 0).map(|it| it.run));
            let found = touched.iter().filter_map(|&run| document.waiting_run(run));
            (Vec::from_iter(found.map(|info| WaitingRun::of(document, info))), touched)
        };
        if let Ok((found, touched)) = contain(find)
            && !touched.is_empty()
        {
            self.runs.retain(|it| !touched.contains(&it.run));
            self.runs.extend(found);
            self.runs.sort_by_key(|it| it.run);
            self.runs.shrink_to_fit();
        }
        (self.version, self.operations) = (document.version(), document.operations());
    }
}

#[cfg(test)]
mod tests {
    use retract_text::{Edit, OwnUndo, Selection, Signature, Splice, Step, Unit};

    use super::*;

    /// One step of agents and a reviewer. The engine refuses many, which changes nothing.
    fn play(document: &mut Document, rng: &mut fastrand::Rng, changes: &mut Vec<ChangeId>) -> Option<()> {
        let by = |author: &str, kind, nonce| Signature {
            author: author.into(),
            kind,
            label: String::new(),
            origin: String::new(),
            time_ms: 2 + nonce % 1_000,
            nonce,
            automatic: false,
            token: None,
        };
        let (ada, bot) = (by("ada", AuthorKind::Person, rng.u64(..)), by("bot", AuthorKind::Agent, rng.u64(..)));
        if !document.is_created() {
            return document.create(&ada, &"Pay the fee in ten days. ".repeat(8), &[], None).ok().map(drop);
        }
        let run = rng.choice(Vec::from_iter(document.runs().rev().take(4).map(|(run, _)| run)))?;
        let some = Vec::from_iter(document.redline(run).ok()?.into_iter().map(|it| it.id).filter(|_| rng.bool()));
        let written = match rng.u8(..12) {
            0 => document.open_run(if rng.u8(..4) == 0 { &ada } else { &bot }, None),
            1..5 => {
                let at = rng.usize(..(document.size().chars as usize).checked_sub(4)?.max(1));
                let steps =
                    &[Step::Typed(Splice { at, delete: rng.usize(..4), insert: ["", "x", " so "][rng.usize(..3)] })];
                let edit = Edit { run, base: None, steps, unit: Unit::Scalar, key: None };
                document.edit(&edit).inspect(|it| changes.push(it.id))
            }
            5 => document.revert(&Selection::Runs(vec![run]), &ada, None),
            6 => document.revert(&Selection::Passages { run, ids: some }, &ada, None),
            7 => document.undo(rng.choice(Vec::from_iter(document.reverts()))?, &ada, None),
            8 => {
                let change = *rng.choice(&changes[changes.len().saturating_sub(4)..])?;
                document.undo_own(&OwnUndo {
                    run,
                    base: None,
                    first: change,
                    last: change,
                    redo: rng.bool(),
                    key: None,
                })
            }
            _ => {
                let (accepted, passages) = (rng.u8(..4) > 0, Some(&some[..]).filter(|_| rng.bool()));
                let edits = document.edits_to_accept(run, &document.version(), passages, accepted).ok()?;
                document.accept((run, &edits), accepted, &ada, None)
            }
        };
        written.ok().map(drop)
    }

    #[test]
    fn catching_up_finds_what_a_fresh_look_does() {
        let mut sizes = std::collections::BTreeSet::new();
        for seed in 0..40 {
            let (mut rng, mut document, mut changes) = (fastrand::Rng::with_seed(seed), Document::new(), Vec::new());
            let mut kept = Waiting::default();
            for step in 0..120 {
                if play(&mut document, &mut rng, &mut changes).is_some() && rng.bool() {
                    let mut fresh = Waiting::default();
                    [&mut kept, &mut fresh].into_iter().for_each(|it| it.follow(&document));
                    assert_eq!(kept, fresh, "seed {seed}, step {step}");
                    sizes.insert(kept.runs.len());
                }
            }
        }
        assert!(sizes.len() > 3);
    }
}
