//! Writers who send edit after edit while they are far behind the replica.

use fastrand::Rng;

use super::replica::{created, fresh, typed};
use super::{STEPS, steps};
use crate::local::{Operation, Origins};
use crate::{ChangeId, Document, Edit, RunId, Splice, Unit, Version};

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
fn outlooks_and_spares_give_the_same_changes_as_the_whole_walk() {
    for seed in 0..60 {
        let mut rng = Rng::with_seed(seed);
        type_behind(seed, [0, 2, 10, 40][seed as usize % 4], 150, |document, run, base| {
            let len = document.text_at(base).unwrap().len();
            let splices =
                [Splice { at: rng.usize(..=len), delete: 0, insert: "ab" }, Splice { at: 0, delete: 1, insert: "" }];
            let splices = &splices[..rng.usize(1..=2)];
            // A copy has no pool.
            let mut forgetful = document.clone();
            let written = document.splices(run, Some(base), splices);
            assert_eq!(written.change, forgetful.splices(run, Some(base), splices).change, "seed {seed}");
            assert_eq!(document.text(), forgetful.text(), "seed {seed}");
            if rng.u8(..16) == 0 {
                document.assert_invariants();
            }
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
            let cuts = earlier.and_then(|it| history.cuts_after(&heads, it)).unwrap_or_else(|| history.cuts(&heads));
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
    let cost = |lag: usize, has_pool: bool| {
        let mut document = created(&"The fee is due now. ".repeat(200));
        let (remote, mut rng) = (document.start("remote"), Rng::with_seed(1));
        let runs: Vec<RunId> = (0..300).map(|_| document.start("lawyer")).collect();
        let mut versions = Vec::new();
        // The rules read the slots around an edit, so there are as many of those at either lag.
        for _ in 0..10_000 + runs.len() {
            document.splice(remote, rng.usize(..4_000), 0, "x");
            versions.push(document.version());
        }
        let mut counts = runs.iter().zip(&versions[10_000 - lag..]).map(|(&run, base)| {
            let splices = [Splice { at: rng.usize(..4_000), delete: 0, insert: "!" }];
            if !has_pool {
                document.pool = Default::default();
            }
            steps(|| _ = document.splices(run, Some(base), &splices))
        });
        let settled = counts.by_ref().skip(200).sum::<u64>();
        assert_eq!(document.text().matches('!').count(), runs.len());
        settled
    };
    let (near, far) = (cost(100, true), cost(10_000, true));
    assert!(far < 2 * near, "{near} steps at a lag of 100, {far} at 10,000");
    // In so crowded a text a short step revises nearly as many leaves as a long one, so the first bound can hold with no pool.
    let from_present = cost(10_000, false);
    assert!(50 * far < from_present, "{far} steps on spares, {from_present} on the present");
}

#[test]
fn writers_that_build_only_on_their_own_edits_pay_for_nobody_elses() {
    let (mut rng, mut document) = (Rng::with_seed(1), created(&"The fee is due now. ".repeat(200)));
    let others = document.start("lawyer");
    let mut writers = [(); 2].map(|()| (document.start("agent"), document.version()));
    let mut costs = Vec::new();
    for _ in 0..200 {
        (0..20).for_each(|_| _ = document.splice(others, rng.usize(..4_000), 1, "x"));
        let mut cost = 0;
        for (run, base) in &mut writers {
            let splices = [(); 2].map(|()| Splice { at: rng.usize(..3_500), delete: rng.usize(..3), insert: "ab" });
            let splices = &splices[..rng.usize(1..=2)];
            let expected = document.clone().splices(*run, Some(base), splices);
            cost += steps(|| assert_eq!(document.splices(*run, Some(base), splices), expected));
            *base = expected.id.into();
        }
        costs.push(cost);
    }
    let (early, late) = (costs[..20].iter().sum::<u64>(), costs[180..].iter().sum::<u64>());
    assert!(late < 2 * early, "{early} steps for the first edits, and {late} for those 4,000 changes behind");
    document.assert_invariants();
}

/// A document that kept a spare and then took in a backlog of so many changes, with its version before that.
fn after_a_backlog(changes: usize) -> (Document, Version) {
    let mut document = created(&"The fee is due now. ".repeat(200));
    let (mut other, old) = (document.clone(), document.version());
    let runs = [(); 3].map(|()| other.start("lawyer"));
    for turn in 0..changes {
        let (writer, typed) = (turn % 3, turn / 3);
        other.splice(runs[writer], (writer + 1) * (1_000 + typed + 1) - 2, 0, [" ", "s", "o"][typed % 3]);
    }
    let spare = document.spare();
    document.pull(&other);
    document.keep(spare);
    (document, old)
}

#[test]
fn edits_at_bases_from_before_a_backlog_step_over_none_of_it() {
    let [short, long] = [200, 20_000].map(|changes| {
        let (mut document, old) = after_a_backlog(changes);
        let (mut plain, mut total) = (document.clone(), 0);
        for writer in 0..3 {
            let (run, mut base) = (document.start("lawyer"), old.clone());
            plain.pull(&document);
            for (at, insert) in [(3, " full"), (8, " yearly")] {
                let splices = [Splice { at: at + 20 * writer, delete: 0, insert }];
                let wanted = plain.splices(run, Some(&base), &splices);
                total += steps(|| {
                    assert!(!document.is_far_to_edit(&base));
                    assert_eq!(document.splices(run, Some(&base), &splices), wanted);
                    assert_eq!(document.splices(run, Some(&base), &splices).change, None, "a retry adds nothing");
                });
                base = wanted.id.into();
            }
        }
        assert!(document.text().starts_with(&"The full yearly fee is due now. ".repeat(3)));
        total
    });
    assert!(long < 2 * short, "{short} steps after a backlog of 200, and {long} after one of 20,000");
}

#[test]
fn an_errand_makes_a_far_base_near_for_its_own_document_alone() {
    let (document, old) = after_a_backlog(500);
    let (mut document, mut copy) = (document.clone(), document.clone());
    assert!(document.is_far_to_edit(&old) && document.is_far_back(&old));
    let (errand, run) = (document.errand(&old).unwrap(), document.start("lawyer"));
    document.splice(run, 0, 0, "Note: ");
    let spare = errand.run();
    copy.keep(spare.clone());
    document.keep(spare);
    assert!(copy.is_far_to_edit(&old) && !document.is_far_to_edit(&old));
    document.splices(run, Some(&old), &[Splice { at: 4, delete: 3, insert: "tax" }]);
    assert!(document.text().starts_with("Note: The tax is due"));
    document.assert_invariants();
}

#[test]
fn spares_are_few_and_go_when_nobody_needs_them() {
    let (mut document, _) = after_a_backlog(100);
    (0..20).for_each(|_| document.keep(document.spare()));
    assert_eq!(document.pool.checkouts().count(), 3);
    let run = document.start("lawyer");
    (0..130).for_each(|at| _ = document.splice(run, at, 0, "x"));
    assert_eq!(document.pool.memory_bytes(), 0);
}

#[test]
fn edits_that_all_name_one_base_cost_the_same_however_many_there_are() {
    for edits_per_run in [1, 2_000] {
        let mut document = created(&"The fee is due now. ".repeat(2_000));
        let (mut run, base) = (document.start("agent"), document.version());
        let mut costs = Vec::new();
        for index in 0..2_000 {
            if index % edits_per_run == 0 {
                run = document.start("agent");
            }
            let splices = [Splice { at: index * 20 + 4, delete: 3, insert: "tax" }];
            costs.push(steps(|| {
                let id = document.splices(run, Some(&base), &splices).id;
                assert_eq!(document.changes_text(&id), Ok(true));
            }));
            // As a peer does.
            if document.loose_ends() > 64 {
                document.set_attributes(&[], &fresh("agent"), None).unwrap();
            }
        }
        assert_eq!(document.text(), "The tax is due now. ".repeat(2_000));
        let (early, late) = (costs[200..400].iter().sum::<u64>(), costs[1_800..].iter().sum::<u64>());
        assert!(late < early + early / 2, "{early} steps for early edits, and {late} for the last");
        document.verify().unwrap();
    }
}

#[test]
fn a_spare_survives_a_faulty_change_that_names_what_its_writer_had_not_seen() {
    let mut document = created("Pay now.");
    let (lawyer, faulty) = (document.start("lawyer"), document.start("faulty"));
    let (old, spare) = (document.version(), document.spare());
    (0..20).for_each(|at| _ = document.splice(lawyer, at, 0, "x"));
    let origins = Origins { left: Some(document.view().slot_at(19).0), ..Origins::default() };
    let footing = document.footing(document.find_edit_run(faulty).unwrap(), Some(&old)).unwrap();
    let operation = Operation { text: "!".into(), origins, ..Operation::default() };
    let version = document.write_one(&footing, &operation, None, Ok(())).unwrap().id.into();
    let wanted = document.clone().text_at(&version);
    document.keep(spare);
    assert_eq!(document.text_at(&version), wanted);
    assert!(document.pool.checkouts().any(|spare| spare.size().chars == 9));
    document.assert_invariants();
}

#[test]
fn a_resend_that_is_planned_by_mistake_is_still_held_once() {
    let mut document = created("Pay now.\n");
    let (run, base) = (document.start("lawyer"), document.version());
    let steps = typed(&[Splice { at: 0, delete: 0, insert: "T" }]);
    let edit = Edit { run, base: Some(&base), steps: &steps, unit: Unit::Scalar, key: None };
    let first = document.edit(&edit).unwrap().id;
    document.splice(run, 1, 0, "o");
    let (version, operations) = (document.version(), document.operations());
    let footing = document.footing(document.find_edit_run(run).unwrap(), Some(&base)).unwrap();
    let again = document.write_by_the_rules(&footing, &edit, None);
    assert!(again.id == first && again.change.is_none());
    assert_eq!((document.version(), document.operations()), (version, operations));
    assert_eq!(document.text(), "ToPay now.\n");
    document.assert_invariants();
}
