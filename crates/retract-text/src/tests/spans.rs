//! Which edits a span holds when its run has forked.

use super::replica::{created, fresh};
use crate::{Document, Error, RunId, Selection, Splice, Version};

#[test]
fn a_span_holds_the_edits_sent_between_its_ends_although_all_named_one_base() {
    let mut document = created("a b c d");
    let (run, base) = (document.start("agent"), document.version());
    let mut replace = |at, insert| document.splices(run, Some(&base), &[Splice { at, delete: 1, insert }]).id;
    let edits = [replace(0, "W"), replace(2, "X"), replace(4, "Y"), replace(6, "Z")];
    let info = document.run(run).unwrap();
    let without = |first, last| {
        let mut document = document.clone();
        document.revert(&Selection::Span { first, last }, &fresh("reviewer"), None).unwrap();
        document.text()
    };
    assert_eq!(without(info.first.unwrap(), info.last.unwrap()), "a b c d");
    assert_eq!(without(document.listed_first(&info).unwrap(), info.last.unwrap()), "a b c d");
    for (first, last) in (0..4).flat_map(|first| (0..4).map(move |last| (first, last))) {
        let taken = first.min(last)..=first.max(last);
        let word = |at| if taken.contains(&at) { ["a", "b", "c", "d"][at] } else { ["W", "X", "Y", "Z"][at] };
        assert_eq!(without(edits[first], edits[last]), [0, 1, 2, 3].map(word).join(" "));
    }
}

/// An agent replaces the first words with one base, and a reviewer reads the run's ends.
fn listed_after(document: &mut Document, edits: usize) -> (RunId, Version, Selection) {
    let (run, base) = (document.start("agent"), document.version());
    (0..edits)
        .for_each(|word| _ = document.splices(run, Some(&base), &[Splice { at: 2 * word, delete: 1, insert: "X" }]));
    let info = document.run(run).unwrap();
    (run, base, Selection::Span { first: document.listed_first(&info).unwrap(), last: info.last.unwrap() })
}

#[test]
fn a_listed_span_holds_just_the_edits_that_its_run_had_however_that_goes_on() {
    for (edits, has_one_base) in (1..6).flat_map(|edits| [(edits, false), (edits, true)]) {
        let mut document = created("a b c d e f");
        let (run, base, span) = listed_after(&mut document, edits);
        document.splices(run, has_one_base.then_some(&base), &[Splice { at: 10, delete: 1, insert: "Z" }]);
        document.close_run(run, 1).unwrap();
        let mut loaded = Document::load(&document.save()).unwrap();
        for replica in [&mut document, &mut loaded] {
            replica.revert(&span, &fresh("reviewer"), None).unwrap();
            assert_eq!(replica.text(), "a b c d e Z");
        }
    }
}

#[test]
fn a_span_from_a_listed_first_ends_at_the_last_that_is_given() {
    let mut document = created("a b c d e");
    let (run, _, Selection::Span { first: early, .. }) = listed_after(&mut document, 2) else { unreachable!() };
    let [third, fourth, _] =
        [4, 6, 8].map(|at| document.splices(run, None, &[Splice { at, delete: 1, insert: "Y" }]).id);
    let late = document.listed_first(&document.run(run).unwrap()).unwrap();
    for first in [early, late] {
        for (last, wanted) in [(third, "a b c Y Y"), (fourth, "a b c d Y")] {
            let mut document = document.clone();
            document.revert(&Selection::Span { first, last }, &fresh("reviewer"), None).unwrap();
            assert_eq!(document.text(), wanted);
        }
    }
}

#[test]
fn a_replica_takes_a_listed_span_once_it_has_all_those_edits_in_any_order() {
    let mut here = created("a b c");
    let (run, base) = (here.start("agent"), here.version());
    let start = here.clone();
    let changes = [0, 2, 4].map(|at| here.splices(run, Some(&base), &[Splice { at, delete: 1, insert: "X" }]).change);
    let info = here.run(run).unwrap();
    let span = Selection::Span { first: here.listed_first(&info).unwrap(), last: info.last.unwrap() };
    for turn in 0..3 {
        let mut there = start.clone();
        for change in changes.iter().flatten().cycle().skip(turn).take(3) {
            assert!(matches!(there.revert(&span, &fresh("ana"), None), Err(Error::Missing(_))));
            there.receive(change).unwrap();
        }
        assert_eq!(there.listed_first(&there.run(run).unwrap()), here.listed_first(&info));
        there.revert(&span, &fresh("ana"), None).unwrap();
        assert_eq!(there.text(), "a b c");
    }
}

#[test]
fn a_span_is_one_target_wherever_a_concurrent_close_arrived() {
    let mut here = created("a b c");
    let run = here.start("agent");
    here.splice(run, 0, 1, "X");
    let first = here.splice(run, 2, 1, "Y").id;
    let mut there = here.clone();
    there.close_run(run, 1).unwrap();
    let span = Selection::Span { first, last: here.splice(run, 4, 1, "Z").id };
    let revert = here.revert(&span, &fresh("ana"), None).unwrap().id.run;
    there.pull(&here);
    there.revert(&span, &fresh("ben"), None).unwrap();
    assert_eq!(there.text(), "X b c");
    there.undo(revert, &fresh("ana"), None).unwrap();
    assert_eq!(there.text(), "X Y Z");
}

#[test]
fn a_span_whose_last_edit_saw_its_first_is_the_same_wherever_a_concurrent_edit_arrived() {
    let mut here = created("a b c d");
    let run = here.start("agent");
    here.splice(run, 0, 1, "X");
    let first = here.splice(run, 2, 1, "Y").id;
    let mut there = here.clone();
    there.splice(run, 6, 1, "W");
    let span = Selection::Span { first, last: here.splice(run, 4, 1, "Z").id };
    here.pull(&there);
    there.pull(&here);
    let revert = here.revert(&span, &fresh("ana"), None).unwrap().id.run;
    there.revert(&span, &fresh("ben"), None).unwrap();
    assert_eq!([here.text(), there.text()], ["X b c W"; 2]);
    there.pull(&here);
    there.bring_back(revert);
    assert_eq!(there.text(), "X Y Z W");
}

#[test]
fn one_undo_lifts_concurrent_reverts_of_a_span_whose_edits_arrived_in_different_orders() {
    let mut here = created("a b c d");
    let (run, base) = (here.start("agent"), here.version());
    let mut there = here.clone();
    let replace =
        |replica: &mut Document, at, insert| replica.splices(run, Some(&base), &[Splice { at, delete: 1, insert }]).id;
    let [first, _, last, _] = [(0, "W"), (2, "X"), (4, "Y"), (6, "Z")].map(|(at, key)| replace(&mut here, at, key));
    [(2, "X"), (0, "W"), (6, "Z"), (4, "Y")].into_iter().for_each(|(at, key)| _ = replace(&mut there, at, key));
    let reverts = [&mut here, &mut there]
        .map(|replica| replica.revert(&Selection::Span { first, last }, &fresh("ana"), None).unwrap().id.run);
    assert_eq!([here.text(), there.text()], ["a b c Z", "a X c d"]);
    here.pull(&there);
    for revert in reverts {
        let mut replica = Document::load(&here.save()).unwrap();
        replica.bring_back(revert);
        assert_eq!(replica.text(), "W X Y Z");
    }
}

#[test]
fn a_span_that_lacks_an_edit_without_effect_is_a_part_of_its_run() {
    for is_span_first in [true, false] {
        let mut document = created("Pay in 30 days.");
        let run = document.start("agent");
        document.splice(run, 0, 0, "");
        let edit = document.splice(run, 7, 2, "60").id;
        let mut selections = [Selection::Span { first: edit, last: edit }, Selection::Runs(vec![run])];
        selections.rotate_left(usize::from(!is_span_first));
        let [_, second] = selections.map(|it| document.revert(&it, &fresh("ana"), None).unwrap().id.run);
        document.bring_back(second);
        assert_eq!(document.text(), "Pay in 30 days.", "{is_span_first}");
    }
}
