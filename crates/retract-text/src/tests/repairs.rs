//! No revert, undo or Ctrl-Z shows a word that nobody wrote.

use super::replica::{created, fresh};
use super::review::story;
use super::steps;
use crate::{ChangeId, Choice, Choices, Document, KeptKind, OwnUndo, Patience, RunId, Selection, Why};

fn span(edit: ChangeId) -> Selection {
    Selection::Span { first: edit, last: edit }
}

impl Document {
    /// The same on a replica that has only received it, and after loading.
    fn agreed_text(&self) -> String {
        let mut other = Self::new();
        other.pull(self);
        self.assert_invariants();
        assert_eq!([other.text(), Self::load(&self.save()).unwrap().text()], [self.text(), self.text()]);
        self.text()
    }

    fn press_ctrl_z(&mut self, edit: ChangeId, redo: bool) {
        self.undo_own(&OwnUndo { run: edit.run, base: None, first: edit, last: edit, redo, key: None }).unwrap();
    }
}

/// One run's edits, and the first of them.
fn reworked(text: &str, edits: &[&str]) -> (Document, RunId, ChangeId) {
    let mut document = created(text);
    let run = document.start("lee");
    let made: Vec<ChangeId> = edits.iter().map(|edit| document.change(run, edit).id).collect();
    (document, run, made[0])
}

#[test]
fn taking_back_one_edit_of_a_run_leaves_the_value_that_a_later_one_made() {
    for (text, edits, wanted) in [
        ("Pay 30 days.", ["[3|6]0", "6[0|5]"], "Pay 65 days."),
        ("Pay 45 days.", ["4[5|8]", "[48|sixty]"], "Pay sixty days."),
        ("Pay fair now.", ["[fair|$1,000]", "$1,000[|,000]"], "Pay $1,000,000 now."),
        ("Pay 723 now.", ["[7|2]23", "[223|40.4%]"], "Pay 40.4% now."),
    ] {
        let (mut document, run, first) = reworked(text, &edits);
        let before = document.text();
        let preview = document.preview(&span(first)).unwrap();
        let revert = document.revert(&span(first), &fresh("reviewer"), None).unwrap().id.run;
        assert_eq!(document.agreed_text(), wanted);
        assert_eq!(preview.hunks, document.effect(revert).unwrap());
        let kept = document.report(revert).unwrap().kept;
        assert!(kept.iter().any(|it| it.kind == KeptKind::NotRestored && it.by[0].0 == "lee"), "{kept:?}");

        let undo = document.bring_back(revert);
        assert_eq!(document.text(), before);
        document.bring_back(undo);
        assert_eq!(document.text(), wanted);
        document.take_back(run);
        assert_eq!(document.agreed_text(), text);
    }
}

#[test]
fn a_repair_goes_with_the_edit_that_it_was_for() {
    let (mut document, _, first) = reworked("Pay 30 days.", &["[3|6]0"]);
    let second = document.change(first.run, "6[0|5]").id;
    document.revert(&span(first), &fresh("reviewer"), None).unwrap();
    document.press_ctrl_z(second, false);
    assert_eq!(document.agreed_text(), "Pay 30 days.");
    document.press_ctrl_z(second, true);
    assert_eq!(document.agreed_text(), "Pay 65 days.");
}

#[test]
fn two_reviewers_who_repair_one_word_at_once_do_so_once_and_one_undo_ends_both() {
    let (mut here, _, first) = reworked("Pay the invoice date.", &["[invoice date|delivery]"]);
    let kim = here.start("kim");
    here.change(first.run, "[delivery|shipment]");
    here.change(kim, "[the|each]");
    let (before, mut there) = (here.text(), here.clone());
    let revert = here.revert(&span(first), &fresh("reviewer"), None).unwrap().id.run;
    there.revert(&span(first), &fresh("another"), None).unwrap();
    here.pull(&there);
    assert_eq!(here.agreed_text(), there.text());
    assert!(here.text().ends_with(" shipment."), "{}", here.text());
    here.bring_back(revert);
    assert_eq!(here.agreed_text(), before);
}

#[test]
fn ctrl_z_and_redo_leave_no_scrap_and_a_resend_is_known() {
    let (mut document, _, edit) = reworked("Essential late.", &["lat[e|ly]"]);
    document.press_ctrl_z(edit, false);
    let agent = document.start("agent");
    document.change(agent, "[ late|]");
    let (base, mut other) = (document.version(), document.clone());
    let redo = OwnUndo { run: edit.run, base: Some(&base), first: edit, last: edit, redo: true, key: None };
    let first = document.undo_own(&redo).unwrap().id;
    assert_eq!(document.agreed_text(), "Essential.");
    other.change(agent, "[Essential|Vital]");
    assert_eq!([document.undo_own(&redo).unwrap().id, other.undo_own(&redo).unwrap().id], [first; 2]);
    document.take_back(agent);
    assert_eq!(document.agreed_text(), "Essential latly.");
}

#[test]
fn ctrl_z_of_a_last_key_leaves_the_word_as_it_was_before_that_key() {
    let (mut document, run, _) = reworked("Pay now.", &["Pay [| ]now"]);
    let keys: Vec<_> =
        "fees".chars().enumerate().map(|(at, key)| document.splice(run, 4 + at, 0, &key.to_string()).id).collect();
    for (key, wanted) in keys.into_iter().rev().zip(["Pay fee now.", "Pay fe now.", "Pay f now.", "Pay  now."]) {
        document.press_ctrl_z(key, false);
        assert_eq!(document.text(), wanted);
    }
}

#[test]
fn numbers_that_a_sign_parted_stay_apart() {
    for (text, by_agent, by_lawyer, wanted) in [
        ("Pay in days.", "in [|30+15 ]days", ["[30|60]+", "+[15|10]"], "Pay in 60 10 days."),
        ("Fees:\nEnd.", "Fees:\n[|#500#80#\n]", ["[500|600]", "[80|90]"], "Fees:\n600 90\nEnd."),
    ] {
        let (mut document, agent, _) = story(text, &[by_agent], &by_lawyer);
        document.take_back(agent);
        assert_eq!(document.agreed_text(), wanted);
    }
}

#[test]
fn a_revert_parts_nothing_that_stood_together_before_its_run() {
    let (mut document, agent, lawyer) = story("See 2 now.", &["[2|3]"], &[]);
    document.take_back(agent);
    document.change(lawyer, "2[|(a)]");
    let next = document.start("agent");
    document.change(next, "2[|b](a)");
    document.take_back(next);
    assert_eq!(document.agreed_text(), "See 2(a) now.");
}

#[test]
fn a_passage_that_is_kept_is_not_repaired() {
    let (mut document, _, first) = reworked("Pay 30 days.", &["[3|6]0", "6[0|5]"]);
    let kim = document.start("kim");
    document.change(kim, "65[| business]");
    let choices = Choices { contested: Choice::Keep, ..Choices::default() };
    document.revert_with(&span(first), &choices, &fresh("reviewer"), None).unwrap();
    assert_eq!(document.agreed_text(), "Pay 65 business days.");
}

#[test]
fn repairing_costs_no_more_after_a_long_history_at_the_place() {
    let cost = |rounds: usize| {
        let (mut document, run, _) = reworked("Pay 30 days.", &["[30|50]"]);
        (0..rounds).for_each(|round| _ = document.splice(run, 4, 2, &(51 + round % 8).to_string()));
        let edit = document.splice(run, 4, 1, "6").id;
        document.splice(run, 5, 1, "9");
        let count = steps(|| _ = document.revert(&span(edit), &fresh("reviewer"), None).unwrap());
        assert_eq!(document.text(), "Pay 69 days.");
        count
    };
    let (few, many) = (cost(500), cost(5_000));
    assert!(many < 2 * few, "{few} steps, then {many}");
}

/// An agent adds a sum, and then changes a word in each of so many further lines. A lawyer corrects both of the sum's numbers.
fn long_run(lines: usize) -> (Document, RunId, String) {
    let rest = "The fee is due.\n".repeat(lines);
    let (mut document, agent, lawyer) = story(&format!("Pay in days.\n{rest}"), &["in [|30+15 ]days"], &[]);
    (0..lines).for_each(|line| _ = document.splice(agent, 23 + 16 * line, 3, "tax"));
    ["[30|60]+", "+[15|10]"].into_iter().for_each(|edit| _ = document.change(lawyer, edit));
    (document, agent, rest)
}

#[test]
fn a_revert_or_an_undo_that_is_given_up_in_a_hurry_writes_nothing_and_can_be_made_on_a_copy() {
    let (mut document, agent, rest) = long_run(40_000);
    let (selection, by) = (Selection::Runs(vec![agent]), super::replica::fresh("ann"));
    let (text, version) = (document.text(), document.version());
    assert_eq!(document.in_a_hurry(|it| it.revert(&selection, &by, None)).err(), Some(crate::Error::Lengthy));
    assert!(document.text() == text && document.version() == version);

    let revert = document.clone().revert(&selection, &by, None).unwrap();
    document.receive(&revert.change.unwrap()).unwrap();
    let version = document.version();
    assert_eq!(document.in_a_hurry(|it| it.undo(revert.id.run, &by, None)).err(), Some(crate::Error::Lengthy));
    assert!(document.text() == format!("Pay in 60 10 days.\n{rest}") && document.version() == version);
}

#[test]
fn a_long_run_is_repaired_where_others_came_near_and_that_takes_no_copy() {
    let (mut document, agent, rest) = long_run(2_000);
    let selection = Selection::Runs(vec![agent]);
    assert!(document.clone().in_a_hurry(|it| it.revert(&selection, &super::replica::fresh("ann"), None)).is_ok());
    document.take_back(agent);
    assert!(document.agreed_text() == format!("Pay in 60 10 days.\n{rest}"), "{}", document.slice(0..40));
}

#[test]
fn the_repairs_of_a_ctrl_z_in_a_forked_run_name_the_same_letters_on_every_replica() {
    for letters in 1..16 {
        let (mut here, run, kim) = story(&format!("{}Pay in days. Fee 30 now.", "\n".repeat(40)), &[], &[]);
        let mut there = here.clone();
        let [first, last, _] = ["in [|30+15 ]days", "Fee [3|6]0", "6[0|5] now"].map(|edit| here.change(run, edit).id);
        ["[30|60]+", "+[15|10]"].into_iter().for_each(|edit| _ = here.change(kim, edit));
        // The Ctrl-Z follows this longer fork, so its space gets a number that a letter of the other has too.
        there.splice(run, 0, 0, &" ".repeat(letters));
        (0..30).for_each(|_| _ = there.splice(run, letters, 1, ""));
        here.pull(&there);
        here.undo_own(&OwnUndo { run, base: None, first, last, redo: false, key: None }).unwrap();
        assert_eq!(here.agreed_text().trim_start(), "Pay in 60 10 days. Fee 65 now.");
    }
}

#[test]
fn a_revert_repairs_a_place_however_much_has_been_typed_there() {
    let (mut document, agent, lawyer) = story("Pay in days.", &["in [|30+15 ]days"], &["[30|60]+", "+[15|10]"]);
    // Each of the places around it hides many slips.
    for at in [0, 1, 2, 3, 4, 5, 6, 7, 12, 13, 14, 15, 16] {
        let run = document.start("kim");
        (0..100).for_each(|_| {
            [(0, "(q"), (2, "")].into_iter().for_each(|(delete, insert)| _ = document.splice(run, at, delete, insert))
        });
    }
    document.change(lawyer, "days[|!]");
    document.take_back(agent);
    assert_eq!(document.agreed_text(), "Pay in 60 10 days!.");
}

#[test]
fn a_corrected_word_of_a_new_line_stays_on_a_line_of_its_own() {
    let text = "4. Fees. Pay each quarter.\n5. Notices. Write.\n";
    for by_agent in ["[|4A. Audit. It is due every year.\n]5.", "quarter.[|\n4A. Audit. It is due every year.]"] {
        let (mut document, agent, _) = story(text, &[by_agent], &["[year|month]"]);
        let revert = document.take_back(agent);
        assert_eq!(document.agreed_text(), "4. Fees. Pay each quarter.\nmonth\n5. Notices. Write.\n");
        let kept = document.report(revert).unwrap().kept;
        assert!(kept.iter().all(|it| !it.text.contains('\n')) && kept.iter().any(|it| it.text == "month"), "{kept:?}");
    }
    // A line end that only parted an older line goes.
    let (mut document, agent, _) = story("Pay now and later.", &["now[| or never\n] and"], &["[never|soon]"]);
    document.take_back(agent);
    assert!(!document.agreed_text().contains('\n'));
}

/// Each edit is made by another person on the text as it is, and then they meet.
fn race(document: &mut Document, edits: &[&str]) {
    let sides = edits.iter().map(|edit| {
        let mut side = document.clone();
        let run = side.start(edit);
        side.change(run, edit);
        side
    });
    Vec::from_iter(sides).iter().for_each(|side| document.pull(side));
}

#[test]
fn a_revert_beside_edits_that_raced_overrules_neither() {
    for (text, by_agent, edits, wanted) in [
        ("Pay 10000 now.", "10000[| net]", ["10[0|5]00", "10[| ]000"], "Pay 10 500 now."),
        ("Pay abcdef now.", "abcdef[| net]", ["abcde[f|x]", "abc[| ]def"], "Pay abc dex now."),
    ] {
        let (mut document, agent, _) = story(text, &[by_agent], &[]);
        race(&mut document, &edits);
        let before = document.text();
        let revert = document.take_back(agent);
        assert_eq!(document.agreed_text(), wanted);
        document.bring_back(revert);
        assert_eq!(document.agreed_text(), before);
    }
}

/// A draft of so many characters is written after `Pay`, and erased again.
fn with_long_gap(chars: usize) -> (Document, RunId) {
    let (mut document, agent, lawyer) = story("Pay in days.", &["in [|30+15 ]days"], &["[30|60]+", "+[15|10]"]);
    let kim = document.start("kim");
    document.splice(kim, 3, 0, &" draft".repeat(chars / 6));
    document.splice(kim, 3, chars / 6 * 6, "");
    document.change(lawyer, "days[|!]");
    (document, agent)
}

#[test]
fn a_word_beside_hidden_text_of_any_length_is_whole_or_marked() {
    for chars in [60, 600, 6_000, 600_000] {
        let (mut document, agent) = with_long_gap(chars);
        document.take_back(agent);
        assert_eq!(document.agreed_text(), "Pay in 60 10 days!.", "{chars} hidden characters");
    }
}

#[test]
fn a_review_stays_given_up_although_another_has_run_inside_it() {
    let (mut document, agent, _) = long_run(40);
    let revert = document.take_back(agent);
    let cut_short = Patience::Steps(10).review(|| (document.report(revert), Patience::BRIEF.review(|| ())));
    assert!(cut_short.is_none());
}

#[test]
fn what_a_server_has_no_time_to_repair_stays_marked() {
    const LINES: usize = 60;
    let (mut document, agent, lawyer) = story(&"Pay in days.\n".repeat(LINES), &[], &[]);
    (0..LINES).rev().for_each(|line| _ = document.splice(agent, 13 * line + 7, 0, "30+15 "));
    let kim = document.start("kim");
    for at in (0..LINES).flat_map(|line| [19 * line + 3; 100]) {
        [(0, " q"), (2, "")].into_iter().for_each(|(delete, insert)| _ = document.splice(kim, at, delete, insert));
    }
    let mut reviewers = document.clone();
    reviewers.take_back(agent);
    for start in (0..LINES).map(|line| 19 * line) {
        [(7, "60"), (10, "10")].into_iter().for_each(|(at, new)| _ = document.splice(lawyer, start + at, 2, new));
    }
    document.pull(&reviewers);
    while document.reconcile().is_some() {}
    let text = document.agreed_text();
    let [whole, formed] = ["Pay in 60 10 days.", "Pay in 6010 days."].map(|it| text.matches(it).count());
    let marked = document.places().check.iter().filter(|it| it.why == Why::Merged && it.text == "6010").count();
    assert_eq!((whole + formed, marked), (LINES, formed), "{text}");
    assert!(whole > 0 && formed > 0, "the time must run out on the way: {whole} are whole");
}
