//! The main job's runs on the engine alone, one after another in one clause, which fills with hidden text.

use fastrand::Rng;
use retract_text::{AuthorKind, Document, RunId, Selection, Signature, Splice, Step, Unit};

use super::{Edit, Plan, Prose};
use crate::load::corpus::first_difference;
use crate::load::engine::by;

const CONTRACT: &str = include_str!("../../../../retract/src/demo/sample.md");
const CLAUSE_WORDS: usize = 120;
const RUN_EDITS: usize = 100;
const RUNS: u64 = 40;

fn write_run(document: &mut Document, signature: &Signature, edits: &[Edit]) -> RunId {
    let run = document.open_run(signature, None).unwrap().id.run;
    for Edit { at, delete, insert, .. } in edits {
        let steps = &[Step::Typed(Splice { at: *at, delete: *delete, insert })];
        document.edit(&retract_text::Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
    }
    document.close_run(run, 2).unwrap();
    run
}

/// Says what each wrong revert left.
fn faults(seed: u64) -> Vec<String> {
    let (prose, mut rng, mut document) = (Prose::of(CONTRACT).unwrap(), Rng::with_seed(seed), Document::new());
    let mut place = prose.anywhere(&mut rng);
    let clause: String = (0..CLAUSE_WORDS).map(|_| prose.piece(&mut place, &mut rng)).collect();
    document.create(&by("ann", AuthorKind::Person, seed), clause.trim_end(), &[], None).unwrap();
    let review = |round| {
        let plan = Plan::new(document.text().chars().collect(), RUN_EDITS, 20, &prose, &mut rng);
        let run = write_run(&mut document, &by("agent", AuthorKind::Agent, round), &plan.tokens);
        write_run(&mut document, &by("lee", AuthorKind::Person, round), &plan.keys);
        document.revert(&Selection::Runs(vec![run]), &by("ann", AuthorKind::Person, round), None).unwrap();
        let [expected, found] = plan.check_reverted(&document.text()).err()?;
        Some(format!("seed {seed}, run {round}: {}", first_difference(&expected, &found)))
    };
    (0..RUNS).filter_map(review).collect()
}

#[test]
fn a_corrected_replacement_keeps_all_of_its_original_away_in_a_clause_of_any_age() {
    let faults = Vec::from_iter((0..3).flat_map(faults));
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}
