//! Words that nobody wrote, however they came about.

use fastrand::Rng;

use super::replica::fresh;
use super::review::story;
use crate::{Action, Document, OwnUndo, RunId, Selection, Why};

fn merged(document: &Document) -> Vec<String> {
    document.places().check.into_iter().filter(|it| it.why == Why::Merged).map(|it| it.text).collect()
}

#[test]
fn a_race_is_marked_where_it_forms_a_value_with_a_space_or_a_loose_hyphen() {
    for (one, other, wanted) in [
        ("137[| million]", "13[7|6]", "136 million"),
        ("137[| million]", "[Pay 137|]", "million"),
        ("in[ |-]advance", "in[ |-]advance", "in--advance"),
        ("Pay[ |-]137", "[Pay |]", "-137"),
        ("Pay[ 137 |-]in", "[Pay 137 |]", "-in"),
        ("advance[|d]", "[in advance|]", "d"),
        ("137[|%]", "[137|]", "%"),
        ("[|$]137", "[137|]", "$"),
    ] {
        let (mut here, agent, lawyer) = story("Pay 137 in advance now.", &[], &[]);
        let mut there = here.clone();
        here.change(agent, one);
        there.change(lawyer, other);
        here.pull(&there);
        assert_eq!(merged(&here), [wanted], "{}", here.text());
    }
}

#[test]
fn a_word_that_a_redo_forms_after_a_race_is_marked_and_can_be_left() {
    let (mut here, agent, lawyer) = story("We approve it.", &[], &[]);
    let mut there = here.clone();
    here.change(agent, "[approve|demand]");
    let edit = there.change(lawyer, "approve[|d]").id;
    here.pull(&there);
    for redo in [false, true] {
        here.undo_own(&OwnUndo { run: lawyer, base: None, first: edit, last: edit, redo, key: None }).unwrap();
        assert_eq!(merged(&here).len(), usize::from(redo), "{}", here.text());
    }
    let marks = here.places().check;
    assert_eq!(
        (&*here.text(), Vec::from_iter(marks.iter().map(|mark| mark.why))),
        ("We demand d it.", vec![Why::Unread, Why::Merged])
    );
    for mark in marks {
        let plan = here.plan(&mark.id, Action::Leave, false).unwrap();
        here.settle(plan, &fresh("settler"), None).unwrap();
    }
    assert_eq!(here.places(), Default::default());
}

#[test]
fn a_typist_who_goes_on_after_a_race_has_not_written_what_it_formed() {
    let (mut here, agent, lawyer) = story("Pay 137 now.", &[], &[]);
    let mut there = here.clone();
    here.splice(agent, 5, 0, "4");
    there.splice(lawyer, 7, 0, ",");
    there.splice(lawyer, 8, 0, "0");
    here.pull(&there);
    (10..12).for_each(|at| _ = here.splice(lawyer, at, 0, "0"));
    assert_eq!(merged(&here), ["1437,000"]);
}

#[test]
fn cutting_and_pasting_its_line_does_not_write_a_word() {
    let (mut here, agent, lawyer) = story("One.\nPay the fee.\nTwo.\n", &[], &[]);
    let mut there = here.clone();
    here.change(agent, "[fee|tax]");
    there.change(lawyer, "[fee|sum]");
    here.pull(&there);
    let (formed, line) = (merged(&here), here.slice(5..22));
    here.splice(lawyer, 5, line.len(), "");
    here.splice(lawyer, 10, 0, &line);
    assert_eq!((formed.len(), here.text(), merged(&here)), (1, format!("One.\nTwo.\n{line}"), formed));
}

#[test]
fn the_start_of_a_word_that_was_typed_key_by_key_is_no_word() {
    let (mut here, agent, lawyer) = story("We it.", &[], &[]);
    "confirm ".chars().enumerate().for_each(|(at, key)| _ = here.splice(lawyer, 3 + at, 0, &key.to_string()));
    let mut there = here.clone();
    here.change(lawyer, "[conf|aff]irm");
    there.change(agent, "confi[rm|]");
    assert!(merged(&here).is_empty() && merged(&there).is_empty());
    here.pull(&there);
    assert_eq!(merged(&here), ["affi"]);
}

#[test]
fn a_search_in_steps_finds_what_one_pass_does_while_the_text_changes() {
    for seed in 0..200 {
        let (mut here, agent, lawyer) = story(&"Pay 137 in advance. ".repeat(12), &[], &[]);
        let (mut there, mut rng) = (here.clone(), Rng::with_seed(seed));
        let mut race = |here: &mut Document, edits: usize| {
            for (document, run) in [(&mut *here, agent), (&mut there, lawyer)] {
                for _ in 0..edits {
                    let (at, delete) = (rng.usize(..document.size().chars as usize - 4), rng.usize(..4));
                    document.splice(run, at, delete, ["x", "y ", "5"][rng.usize(..3)]);
                }
            }
            here.pull(&there);
        };
        race(&mut here, 20);
        let (mut search, mut steps) = (here.begin_search(), 0);
        while here.search_on(&mut search) {
            race(&mut here, usize::from(steps < 8));
            steps += 1;
        }
        let [in_steps, at_once] = [here.places_after(search).unwrap(), here.places()]
            .map(|places| places.check.into_iter().map(|it| (it.at.chars, it.why, it.text)).collect::<Vec<_>>());
        assert!(steps > 2 && !at_once.is_empty(), "seed {seed}");
        assert_eq!(in_steps, at_once, "seed {seed}");
    }
}

#[test]
fn a_formed_word_stays_marked_when_a_forked_run_and_its_rival_edit_nearby() {
    for _ in 0..24 {
        let (mut document, ann, bob) = super::review::story("Buyer pays all agreed late fees monthly.\n", &[], &[]);
        let base = document.version();
        for (run, at, delete, insert) in [(ann, 22, 0, "annual "), (bob, 21, 5, "")] {
            document.splices(run, Some(&base), &[crate::Splice { at, delete, insert }]);
        }
        let (seen, at) = (document.version(), document.text().find(" monthly").unwrap());
        document.splices(bob, Some(&base), &[crate::Splice { at: 15, delete: 0, insert: "the " }]);
        document.splices(ann, Some(&seen), &[crate::Splice { at, delete: 0, insert: " due" }]);
        assert_eq!(document.text(), "Buyer pays all the agreedannual  fees due monthly.\n");
        assert!(document.places().check.iter().any(|it| it.text == "agreedannual"));
    }
}

#[test]
fn a_word_that_a_paste_holds_half_typed_is_marked_when_the_rest_goes() {
    for (by_ctrl_z, has_seen_the_paste) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut here, typist, paster) = story("Pay now.\nSign here.\n", &["Pay[| the] now"], &[]);
        let type_on = |here: &mut Document, at: usize, keys: &str| -> Vec<_> {
            keys.chars().zip(at..).map(|(key, at)| here.splice(typist, at, 0, &key.to_string()).id).collect()
        };
        let first = type_on(&mut here, 11, " kojudi")[0];
        let mut there = here.clone();
        let last = type_on(&mut here, 18, "x")[0];
        there.splice(paster, 0, 31, "Pay all now kojudi.\nSign here.\n");
        if has_seen_the_paste {
            here.pull(&there);
        }
        match by_ctrl_z {
            true => {
                _ = here.undo_own(&OwnUndo { run: typist, base: None, first, last, redo: false, key: None }).unwrap()
            }
            false => _ = here.take_back(typist),
        }
        here.pull(&there);
        assert_eq!(here.text(), "Pay all now kojudi.\nSign here.\n");
        assert_eq!(merged(&here), ["kojudi"], "{by_ctrl_z}, {has_seen_the_paste}");
    }
}

/// Ann and Bob run two words together in a race. Then Bob types further on, having seen Ann's edit.
fn run_together(before: impl Fn(&mut Document, RunId)) -> (Document, Document, RunId) {
    let (mut here, ann, bob) = story("Buyer pays all agreed late fees monthly.\n", &[], &[]);
    before(&mut here, ann);
    let mut there = here.clone();
    here.change(ann, "agreed [|annual ]late");
    there.change(bob, "agreed[ late|] fees");
    there.pull(&here);
    there.change(bob, "fees[| due] monthly");
    assert_eq!(merged(&there), ["agreedannual"]);
    (here, there, ann)
}

#[test]
fn a_formed_word_stays_marked_when_a_racer_has_edited_beside_it_before_and_after() {
    let (mut here, mut there, ann) = run_together(|document, ann| {
        document.change(ann, "all[ |  ]agreed");
        document.change(ann, "[agre|settl]ed");
        document.change(ann, "[settl|agre]ed");
    });
    here.change(ann, "annual [|net ]late");
    there.pull(&here);
    assert_eq!(merged(&there), ["agreedannual"], "{}", there.text());
}

#[test]
fn a_word_that_a_racer_has_written_anew_is_set_apart() {
    let (mut here, ann, bob) = story("Buyer pays all agreed late fees monthly.\n", &[], &[]);
    for change in ["all[ |  ]agreed", "[agreed|settled]", "[settled|agreed]"] {
        here.change(ann, change);
    }
    let mut there = here.clone();
    here.change(ann, "agreed [|annual ]late");
    there.change(bob, "agreed[ late|] fees");
    here.change(ann, "annual [|net ]late");
    there.pull(&here);
    assert_eq!((&*there.text(), merged(&there).len()), ("Buyer pays all  agreed annual net  fees monthly.\n", 0));
}

#[test]
fn a_formed_word_stays_marked_however_many_runs_edit_beside_it() {
    let (_, mut document, _) = run_together(|_, _| {});
    for count in 0..12 {
        let run = document.start("kim");
        document.change(run, "all [|net ]agreedannual");
        document.change(run, "all [net |]agreedannual");
        assert_eq!(merged(&document), ["agreedannual"], "after {count} runs");
    }
}

#[test]
fn an_undo_gives_back_a_word_that_a_race_had_formed_whatever_has_arrived_since() {
    for by_twin in [true, false] {
        let (mut here, run, kim) = story("Pay network 3060 now.\nSign it here.", &[], &[]);
        let (mut there, mut third) = (here.clone(), here.clone());
        here.splice(kim, 13, 4, "x");
        let edit = third.splice(run, 13, 1, "net ").id;
        here.pull(&third);
        let before = here.text();
        there.pull(&here);
        let revert =
            there.revert(&Selection::Span { first: edit, last: edit }, &fresh("reviewer"), None).unwrap().id.run;
        match by_twin {
            true => _ = here.revert(&Selection::Span { first: edit, last: edit }, &fresh("another"), None).unwrap(),
            false => _ = here.change(kim, "here.[|!]"),
        }
        here.pull(&there);
        here.bring_back(revert);
        assert_eq!(here.text().trim_end_matches('!'), before, "{by_twin}");
    }
}

#[test]
fn a_repair_of_an_undo_goes_with_it_where_only_an_earlier_repair_has_returned() {
    let (mut document, lee, kim) = story("Pay network 3060 now.", &[], &[]);
    let keys = [(3, 0, "net "), (8, 4, "a"), (2, 0, "net ")];
    let edits = keys.map(|(at, delete, insert)| document.splice(lee, at, delete, insert).id);
    document.splice(kim, 15, 2, ", ");
    let revert_edit = |document: &mut Document, edit| {
        document.revert(&Selection::Span { first: edit, last: edit }, &fresh("reviewer"), None).unwrap()
    };
    revert_edit(&mut document, edits[1]);
    let revert = document.take_back(kim);
    revert_edit(&mut document, edits[0]);
    revert_edit(&mut document, edits[2]);
    let before = document.text();
    let undo = document.bring_back(revert);
    document.bring_back(undo);
    assert_eq!(document.text(), before);
}

#[test]
fn two_undos_at_once_part_two_words_that_were_typed_in_a_row_by_one_space() {
    let (mut here, lee, _) = story("Pay now.", &[], &[]);
    let edit = here.splice(lee, 8, 0, " Fees").id;
    let revert = here.revert(&Selection::Span { first: edit, last: edit }, &fresh("reviewer"), None).unwrap().id.run;
    here.splice(lee, 8, 0, "Costs");
    let mut there = here.clone();
    here.bring_back(revert);
    there.bring_back(revert);
    here.pull(&there);
    assert_eq!([here.text(), there.text()], ["Pay now. Fees Costs"; 2]);
}

#[test]
fn digits_that_a_long_overwrite_has_parted_from_their_number_are_marked() {
    let (mut here, agent, lawyer) = story("Pay 875 now.", &[], &[]);
    let mut there = here.clone();
    here.splice(agent, 4, 3, &["the agreed sum"; 60].join(" "));
    there.change(lawyer, "875[|,000]");
    here.pull(&there);
    assert!(here.text().ends_with("sum,000 now."), "{}", here.text());
    assert_eq!(merged(&here), ["000"]);
}
