//! Emphasis that two people add at once, with no editor there to see them meet.

use super::replica::{created, fresh};
use crate::{AuthorKind, Document, RunId, Signature, Splice};

const TEXT: &str = "The Fees now apply.";

/// Puts marks around some words on a replica of its own.
fn restyled(base: &Document, kind: AuthorKind, (mark, words): (&str, &str)) -> (Document, RunId) {
    let (mut document, at) = (base.clone(), TEXT.find(words).unwrap());
    let run = document.open_run(&Signature { kind, ..fresh("ana") }, None).unwrap().id.run;
    let splices = [at, at + mark.len() + words.len()].map(|at| Splice { at, delete: 0, insert: mark });
    document.splices(run, None, &splices);
    (document, run)
}

/// Each replica gets the others' edits and reconciles alone, and then they meet.
fn met(kind: AuthorKind, styles: &[(&str, &str)]) -> (Document, Vec<RunId>) {
    let base = created(TEXT);
    let (sides, runs): (Vec<_>, Vec<_>) = styles.iter().map(|&style| restyled(&base, kind, style)).unzip();
    let mut all = base;
    for side in &sides {
        let mut server = side.clone();
        for other in &sides {
            server.pull(other);
            while server.reconcile().is_some() {}
        }
        all.pull(&server);
    }
    while all.reconcile().is_some() {}
    (all, runs)
}

#[test]
fn the_same_emphasis_shows_once_and_outlasts_the_revert_of_either() {
    for mark in ["_", "*", "**", "~~"].repeat(8) {
        let once = TEXT.replace("Fees", &format!("{mark}Fees{mark}"));
        assert_eq!(met(AuthorKind::Person, &[(mark, "Fees"); 3]).0.text(), once);
        let (both, runs) = met(AuthorKind::Person, &[(mark, "Fees"); 2]);
        assert_eq!(both.text(), once);
        for (first, second) in [(runs[0], runs[1]), (runs[1], runs[0])] {
            let mut document = both.clone();
            document.take_back(first);
            assert_eq!(document.text(), once);
            document.take_back(second);
            assert_eq!(document.text(), TEXT);
        }
    }
}

#[test]
fn no_two_pairs_cross() {
    for _ in 0..16 {
        let text = met(AuthorKind::Person, &[("_", "Fees"), ("**", "Fees")]).0.text();
        let right = ["_**Fees**_", "**_Fees_**", "_Fees_", "**Fees**"].map(|it| TEXT.replace("Fees", it));
        assert!(right.contains(&text), "{text}");
        assert_eq!(met(AuthorKind::Person, &[("_", "The Fees"), ("**", "Fees now")]).0.text(), "_The Fees_ now apply.");
    }
}

#[test]
fn other_marks_stay() {
    assert_eq!(met(AuthorKind::Person, &[("_", "Fees"), ("_", "apply")]).0.text(), "The _Fees_ now _apply_.");
    assert_eq!(met(AuthorKind::Agent, &[("_", "Fees"); 2]).0.text(), "The __Fees__ now apply.");
}
