//! Writers who send edit after edit while they are far behind the replica.

use fastrand::Rng;

use super::replica::{created, typed};
use super::{STEPS, steps};
use crate::{Branch, ChangeId, Document, Edit, RunId, Splice, Unit, Version};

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
            forgetful.pool.outlooks.clear();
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
            let earlier = document.pool.outlooks.get(&history.find_run(run).unwrap()).cloned();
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

#[test]
fn writers_that_all_lag_pay_for_the_distance_between_their_bases() {
    let cost = |lag: usize| {
        let mut document = created(&"The fee is due now. ".repeat(200));
        let (remote, mut rng) = (document.start("remote"), Rng::with_seed(1));
        let runs: Vec<RunId> = (0..300).map(|_| document.start("lawyer")).collect();
        let mut versions = Vec::new();
        for _ in 0..lag + runs.len() {
            document.splice(remote, rng.usize(..4_000), 0, "x");
            versions.push(document.version());
        }
        let mut counts = runs.iter().zip(&versions).map(|(&run, base)| {
            let splices = [Splice { at: rng.usize(..4_000), delete: 0, insert: "!" }];
            steps(|| _ = document.splices(run, Some(base), &splices))
        });
        let settled = counts.by_ref().skip(200).sum::<u64>();
        assert_eq!(document.text().matches('!').count(), runs.len());
        settled
    };
    let (near, far) = (cost(100), cost(10_000));
    assert!(far < 2 * near, "{near} steps at a lag of 100, {far} at 10,000");
}

#[test]
fn a_branch_drafts_the_documents_own_changes_at_a_cost_that_does_not_grow() {
    let (mut rng, mut document) = (Rng::with_seed(1), created(&"The fee is due now. ".repeat(200)));
    let (others, run) = (document.start("lawyer"), document.start("agent"));
    let mut base = document.version();
    let mut branch = Branch::new(document.clone(), &base).unwrap();
    let mut costs = Vec::new();
    for _ in 0..200 {
        (0..20).for_each(|_| _ = document.splice(others, rng.usize(..4_000), 1, "x"));
        let splices = [(); 2].map(|()| Splice { at: rng.usize(..3_900), delete: rng.usize(..3), insert: "ab" });
        let splices = &splices[..rng.usize(1..=2)];
        let expected = document.clone().splices(run, Some(&base), splices).change;
        let edit = Edit { run, base: Some(&base), steps: &typed(splices), unit: Unit::Scalar, key: None };
        costs.push(steps(|| assert_eq!(branch.draft(&document, &edit).unwrap().change, expected)));
        let change = expected.unwrap();
        document.receive(&change).unwrap();
        base = change.id().into();
    }
    let (early, late) = (costs[..20].iter().sum::<u64>(), costs[180..].iter().sum::<u64>());
    assert!(late < 2 * early, "{early} steps for the first edits, and {late} for those 4,000 changes behind");
}
