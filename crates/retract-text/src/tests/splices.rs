//! An edit changes the text by its splice alone, however it is planned.

use super::replica::{created, fresh};
use crate::{Choice, Choices, Document, OwnUndo, RunId, Selection, Splice, Written};

/// Makes the edit `before[old|new]after` at the one place that reads so, and requires that it shows as asked.
#[track_caller]
pub(super) fn rewrite(document: &mut Document, run: RunId, edit: &str) -> Written {
    let [before, old, new, after] = edit.split(['[', '|', ']']).collect::<Vec<_>>()[..] else { panic!("{edit}") };
    let (text, passage) = (document.text(), [before, old, after].concat());
    assert_eq!(text.matches(&passage).count(), 1, "{passage:?} in {text:?}");
    let at = text[..text.find(&passage).unwrap() + before.len()].chars().count();
    exactly(document, run, Splice { at, delete: old.chars().count(), insert: new })
}

#[track_caller]
pub(super) fn exactly(document: &mut Document, run: RunId, splice: Splice) -> Written {
    let mut wanted: Vec<char> = document.text().chars().collect();
    wanted.splice(splice.at..splice.at + splice.delete, splice.insert.chars());
    let written = document.splices(run, None, &[splice]);
    assert_eq!(document.text(), String::from_iter(wanted));
    written
}

#[track_caller]
pub(super) fn type_keys(document: &mut Document, run: RunId, at: usize, keys: &str) {
    for (at, key) in (at..).zip(keys.chars()) {
        exactly(document, run, Splice { at, delete: 0, insert: &key.to_string() });
    }
}

#[test]
fn a_letter_is_retyped_in_a_cut_sentence_that_a_choice_has_brought_back() {
    let text = "Buyer shall pay fees within 30 days. Tax is extra.\n";
    for (at, letter) in text.char_indices() {
        let mut document = created(text);
        let [agent, ann] = ["agent", "ann"].map(|author| document.start(author));
        rewrite(&mut document, agent, "[shall|may]");
        rewrite(&mut document, ann, "[Buyer may pay fees within 30 days. |]");
        let choices = Choices { contested: Choice::Original, ..Choices::default() };
        document.revert_with(&Selection::Runs(vec![agent]), &choices, &fresh("reviewer"), None).unwrap();
        exactly(&mut document, ann, Splice { at, delete: 1, insert: "" });
        type_keys(&mut document, ann, at, &letter.to_string());
        assert_eq!(document.text(), text);
        document.assert_invariants();
    }
}

#[test]
fn erasing_the_separator_of_a_changed_number_leaves_no_space() {
    for (number, old, new) in [("250,000", 3, "300"), ("1.5%", 1, "2")] {
        let mut document = created("The fee is  a year.");
        let (ann, at) = (document.start("ann"), "The fee is ".len());
        type_keys(&mut document, ann, at, number);
        exactly(&mut document, ann, Splice { at, delete: old, insert: &new[..1] });
        type_keys(&mut document, ann, at + 1, &new[1..]);
        exactly(&mut document, ann, Splice { at: at + new.len(), delete: 1, insert: "" });
    }
}

#[test]
fn a_latin_letter_after_a_script_without_spaces_brings_no_space() {
    for keys in ["附件B", "แผนB", "あいB附件C"] {
        let mut document = created("See the Plan below.");
        let ann = document.start("ann");
        type_keys(&mut document, ann, "See the ".len(), keys);
    }
}

#[test]
fn backspacing_a_line_that_others_have_changed_leaves_no_space() {
    let mut document = created("Equity. Verify instruct.\nInterest.\n");
    let [lee, bot, kim] = ["lee", "bot", "kim"].map(|author| document.start(author));
    let start = "Equity. Verify instruct.\n".len();
    type_keys(&mut document, lee, start - 1, "\nWhole. Excuse device.");
    rewrite(&mut document, lee, "[device|r]");
    type_keys(&mut document, lee, start + "Whole. Excuse r".len(), "equest 77.1%");
    rewrite(&mut document, bot, "[Whole|Register]");
    rewrite(&mut document, kim, "request[|s]");
    for at in (start..document.text().find("Interest").unwrap()).rev() {
        exactly(&mut document, lee, Splice { at, delete: 1, insert: "" });
    }
}

#[test]
fn ending_a_line_before_hidden_text_keeps_a_racing_correction() {
    let mut here = created("Buyer pays. Seller delivers.\n");
    let ([agent, ann, bob], line) = (["agent", "ann", "bob"].map(|author| here.start(author)), "Notice takes 30 days.");
    rewrite(&mut here, agent, "[Buyer pays. |]");
    type_keys(&mut here, ann, 0, line);
    let mut there = here.clone();
    rewrite(&mut there, bob, "[30|45]");
    type_keys(&mut here, ann, line.len(), "\n");
    here.pull(&there);
    assert_eq!(here.text(), "Notice takes 45 days.\nSeller delivers.\n");
    here.take_back(agent);
    assert_eq!(here.text(), "Notice takes 45 days.\nBuyer pays. Seller delivers.\n");
}

#[test]
fn backspaces_are_planned_alike_whichever_branch_of_a_run_came_first() {
    let mut here = created("Send a correct invoice.");
    let ([agent, ann], end) = (["agent", "ann"].map(|author| here.start(author)), "Send a validated".len());
    rewrite(&mut here, agent, "[correct|validated]");
    let mut base = here.splice(ann, end - 1, 1, "").id;
    let mut there = here.clone();
    here.splice(ann, 0, 0, "1. ");
    for (at, delete, insert) in [(end - 2, 1, ""), (end - 3, 1, ""), (end - 4, 1, ""), (end - 4, 0, " tax")] {
        let [first, second] = [&mut here, &mut there]
            .map(|one| one.splices(ann, Some(&base.into()), &[Splice { at, delete, insert }]).id);
        assert_eq!(first, second);
        base = first;
    }
    here.pull(&there);
    assert_eq!(here.text(), "1. Send a valid tax invoice.");
}

#[test]
fn a_deletion_beside_backspaces_is_planned_alike_whichever_branch_of_their_run_came_first() {
    let mut here = created("he 52");
    let [agent, ann, bob] = ["agent", "ann", "bob"].map(|author| here.start(author));
    here.splice(ann, 0, 0, "s");
    let mut there = here.clone();
    here.splice(ann, 0, 0, "01");
    there.splice(ann, 1, 0, " so");
    here.pull(&there);
    rewrite(&mut here, agent, "[5|]2");
    [4, 3, 2].into_iter().for_each(|at| _ = here.splice(ann, at, 1, ""));
    there.pull(&here);
    let [first, second] = [&mut here, &mut there].map(|one| rewrite(one, bob, "[01ohe 2|]").id);
    assert_eq!(first, second);
}

#[test]
fn a_word_that_was_typed_against_as_its_revert_came_goes_once_it_stands_alone() {
    for (edit, before, erased, after, wanted) in [
        ("[pays|owes 12%] interest", "at mos", 0, "t ", "Lee at most pays interest."),
        ("[pays|owes 12%] interest", "at mos", 0, "t, ", "Lee at most, pays interest."),
        ("[pays|owes 12%] interest", "at mos", 0, "t,", "Lee at most,owes 12% interest."),
        ("[pays|owes] interest", "still", 0, ":", "Lee still:owes interest."),
        ("[pays|owes] interest", "still", 0, ": ", "Lee still: pays interest."),
        ("[pays|owes] interest", "still", 0, " ", "Lee still pays interest."),
        ("[pays|owes] interest", "st", 2, "", "Lee pays interest."),
        ("[pays|owes] interest", "st", 1, "", "Lee sowes interest."),
        ("[pays|owes] interest", "non", 0, "-", "Lee non-owes interest."),
    ] {
        let mut document = created("Lee pays interest.");
        let ([agent, ann], mut at) = (["agent", "ann"].map(|author| document.start(author)), "Lee ".len());
        rewrite(&mut document, agent, edit);
        type_keys(&mut document, ann, at, before);
        let revert = document.take_back(agent);
        at += before.len() - erased;
        for at in (at..at + erased).rev() {
            document.splice(ann, at, 1, "");
        }
        for (at, key) in (at..).zip(after.chars()) {
            document.splice(ann, at, 0, &key.to_string());
        }
        assert_eq!(document.text(), wanted);
        let mut other = Document::new();
        other.pull(&Document::load(&document.save()).unwrap());
        other.bring_back(revert);
        other.take_back(agent);
        other.assert_invariants();
        assert_eq!(other.text(), wanted);
    }
}

#[test]
fn a_replacement_follows_all_that_was_backspaced_however_the_keys_were_sent() {
    for (text, old) in [("The Supplier shall pay", "Supplier"), ("Then our Supplier shall pay", "our Supplier")] {
        let (at, end) = (text.find(old).unwrap(), text.find(" shall").unwrap());
        for (left, a_splice) in (0..old.len()).flat_map(|left| [(left, 1), (left, 2), (left, 3)]) {
            let mut document = created(text);
            let [ann, bob] = ["ann", "bob"].map(|author| document.start(author));
            let erase = |keys: &[usize]| document.splice(ann, keys[0], keys.len(), "").id;
            let first = Vec::from_iter(at + left..end).rchunks(a_splice).map(erase).collect::<Vec<_>>()[0];
            exactly(&mut document, ann, Splice { at, delete: left, insert: "V" });
            let last = document.splice(ann, at + 1, 0, "endor").id;
            type_keys(&mut document, bob, at + "Vendor".len(), " or its agent");
            let mut reverted = document.clone();
            reverted.take_back(ann);
            document.undo_own(&OwnUndo { run: ann, base: None, first, last, redo: false, key: None }).unwrap();
            let wanted = text.replace(" shall", " or its agent shall");
            assert_eq!([document.text(), reverted.text()], [&wanted[..]; 2], "{left} left, {a_splice} a splice");
        }
    }
}
