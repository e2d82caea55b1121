//! What a key, an agent's edit and a remote change may cost, in steps over history and text.

use std::collections::BTreeSet;

use super::replica::created;
use super::steps;
use crate::{Document, RunId, Splice, Version, Written};

const CLAUSE: &str = "The Supplier shall pay each correct invoice within thirty days of its receipt. ";
const PHRASE: &str = "without any deduction or set off ";

/// Types a phrase before a word of the contract, so that each first letter makes a value with that word.
fn type_phrase(document: &mut Document, run: RunId, at: usize) -> Vec<Written> {
    (0..PHRASE.len()).map(|key| document.splice(run, at + key, 0, &PHRASE[key..=key])).collect()
}

#[test]
fn a_key_takes_few_steps_where_it_is_typed_and_fewer_where_it_races_another() {
    let mut document = created(&CLAUSE.repeat(20));
    let (lee, kim) = (document.start("lee"), document.start("kim"));
    let (mut other, mut keys) = (document.clone(), Vec::new());
    type_phrase(&mut other, kim, 10 * CLAUSE.len() + 23);
    assert!(other.reconcile().is_none());
    let typing = steps(|| keys = type_phrase(&mut document, lee, 5 * CLAUSE.len() + 23));
    let receiving = steps(|| {
        for key in &keys {
            other.receive(key.change.as_ref().unwrap()).unwrap();
            assert!(other.reconcile().is_none());
        }
    });
    assert_eq!(other.text().matches("pay without any deduction or set off each").count(), 2);
    let [typing, receiving] = [typing, receiving].map(|all| all / keys.len() as u64);
    assert!(typing < 170 && receiving < 35, "{typing} steps for a key, and {receiving} at a replica");
}

#[test]
fn an_agents_edit_takes_bounded_steps_in_a_clause_where_a_dozen_runs_were_taken_back() {
    let mut document = created(&CLAUSE.repeat(3));
    let rewrite = |document: &mut Document| {
        let run = document.start("agent");
        document.splice(run, CLAUSE.len() + 51, 6, "sixty");
        PHRASE.split_inclusive(' ').fold(CLAUSE.len() + 56, |at, word| {
            document.splice(run, at, 0, &format!(" {}", word.trim()));
            at + word.len()
        });
        run
    };
    for _ in 0..12 {
        let run = rewrite(&mut document);
        document.take_back(run);
    }
    let count = steps(|| _ = rewrite(&mut document)) / 7;
    assert!(document.text().contains("within sixty without any deduction or set off days"));
    assert!(count < 33_000, "{count} steps for an edit");
}

/// Writers type at the start in turn, each on the version that their own last key was answered with.
fn overlapping(writers: usize, rounds: usize, mut after_key: impl FnMut(&mut Document, Written)) -> Document {
    let mut document = created(CLAUSE);
    let runs = Vec::from_iter((0..writers).map(|_| document.start("lawyer")));
    let mut bases = vec![document.version(); writers];
    for writer in (0..writers).cycle().take(writers * rounds) {
        let insert = if writer % 3 == 0 { " " } else { "e" };
        let key = document.splices(runs[writer], Some(&bases[writer]), &[Splice { at: 4 + writer, delete: 0, insert }]);
        after_key(&mut document, key);
        bases[writer] = document.version();
    }
    document
}

#[test]
fn among_writers_who_always_overlap_it_takes_no_walk_to_tell_that_a_change_saw_an_old_one() {
    let document = overlapping(12, 8, |_, _| ());
    let graph = &document.history.graph;
    let changes = Vec::from_iter((0..graph.len).filter(|&lv| graph.change_of(lv).end == lv + 1));
    for &change in &changes {
        let (mut past, mut due) = (BTreeSet::new(), vec![change]);
        while let Some(next) = due.pop() {
            due.extend(past.insert(next).then(|| graph.parents(next)).into_iter().flatten());
        }
        changes.iter().for_each(|&other| assert_eq!(graph.reaches(&[change], other), past.contains(&other)));
    }
    let (newest, old) = (graph.len - 1, &changes[13..changes.len() - 12]);
    assert_eq!(steps(|| assert!(old.iter().all(|&it| graph.reaches(&[newest], it)))), old.len() as u64);
}

#[test]
fn what_crossed_a_late_key_is_known_from_writing_it() {
    let mut keys = 0;
    overlapping(4, 10, |document, key| {
        let (written, mut crossed) = (Version::from(key.id), None);
        let expected = document.clone().patches_since(&written).ok();
        let count = steps(|| crossed = document.patches_since(&written).ok());
        assert_eq!(crossed, expected);
        keys += 1;
        assert!(count == 0 || keys <= 4, "{count} steps, although its editor had asked before");
    });
}

#[test]
fn it_takes_no_walk_to_tell_that_a_keys_base_is_near_unless_a_revert_has_crossed_it() {
    let mut document = created(CLAUSE);
    let (agent, lee, original) = (document.start("agent"), document.start("lee"), document.version());
    (0..6).for_each(|_| _ = type_phrase(&mut document, agent, 23));
    document.splice(lee, 1, 0, "h");
    let base = document.version();
    (2..6).for_each(|at| _ = document.splice(lee, at, 0, "h"));
    assert_eq!(steps(|| assert!(!document.is_far_to_edit(&base))), 0);
    assert!(document.is_far_to_edit(&original));
    document.take_back(agent);
    assert!(document.is_far_to_edit(&base));
}
