//! Writers who send edit after edit while they are far behind the replica.

use fastrand::Rng;

use super::STEPS;
use super::replica::created;
use crate::{ChangeId, Document, RunId, Splice, Version};

struct Writer {
    run: RunId,
    last: Option<ChangeId>,
    /// How many of the replica's changes it has heard of.
    heard: usize,
}

/// Has writers take turns, each about `lag` changes behind, and calls `edit` to make each change.
fn type_behind(seed: u64, lag: usize, edits: usize, mut edit: impl FnMut(&mut Document, RunId, &Version) -> ChangeId) {
    let (mut rng, mut document) = (Rng::with_seed(seed), created("The fee is due now."));
    let mut versions = vec![document.version()];
    let mut writers: Vec<_> = (0..5).map(|_| Writer { run: document.start("lawyer"), last: None, heard: 0 }).collect();
    for _ in 0..edits {
        let writer = &mut writers[rng.usize(..5)];
        writer.heard = writer.heard.max((versions.len() - 1).saturating_sub(rng.usize(lag / 2..=lag)));
        let base = versions[writer.heard].heads().iter().copied().chain(writer.last.map(|id| id.head())).collect();
        writer.last = Some(edit(&mut document, writer.run, &base));
        versions.push(document.version());
    }
}

#[test]
fn the_remembered_outlook_gives_the_same_changes_as_the_whole_walk() {
    for seed in 0..60 {
        let mut rng = Rng::with_seed(seed);
        type_behind(seed, [0, 2, 10, 40][seed as usize % 4], 150, |document, run, base| {
            let len = document.text_at(base).unwrap().len();
            let splices =
                [Splice { at: rng.usize(..=len), delete: 0, insert: "ab" }, Splice { at: 0, delete: 1, insert: "" }];
            let splices = &splices[..rng.usize(1..=2)];
            let mut forgetful = document.clone();
            forgetful.runs.iter_mut().for_each(|state| state.outlook = None);
            let written = document.splices(run, Some(base), splices);
            assert_eq!(written.change, forgetful.splices(run, Some(base), splices).change, "seed {seed}");
            assert_eq!(document.text(), forgetful.text(), "seed {seed}");
            written.id
        });
    }
}

#[test]
fn finding_a_writers_base_costs_the_same_however_far_behind_it_is() {
    let [near, far] = [100, 1_000].map(|lag| {
        let mut total = 0;
        type_behind(1, lag, 3_000, |document, run, base| {
            let history = &document.history;
            let earlier = document.runs[history.find_run(run).unwrap() as usize].outlook.clone();
            let (heads, before) = (history.find_version(base).unwrap(), STEPS.get());
            let cuts = history.cuts_after(&heads, earlier);
            total += STEPS.get() - before;
            assert_eq!(cuts, history.cuts(&heads));
            document.splices(run, Some(base), &[Splice { at: 0, delete: 0, insert: "x" }]).id
        });
        total
    });
    assert!(far < 2 * near, "{near} steps at 100 changes behind, and {far} at 1,000");
}
