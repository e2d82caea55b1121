//! A restore that leaves some runs, and one that a revert leaves.

use super::replica::{created, fresh};
use crate::{Document, Restore, RunId, Selection, Signature, UnderWay, Version};

fn type_on(document: &mut Document, author: &str, keys: &str) -> RunId {
    let run = document.open_run(&Signature { automatic: true, ..fresh(author) }, None).unwrap().id.run;
    for key in keys.chars() {
        document.splice(run, document.text().len(), 0, &key.to_string());
    }
    run
}

fn restoring(document: &Document, version: &Version, leave: &[RunId]) -> Restore {
    Restore { version: version.clone(), base: document.version(), run: None, leave: leave.to_vec() }
}

#[test]
fn a_run_is_under_way_while_it_is_open_at_the_base_or_its_sentence_goes_on() {
    let mut document = created("Pay.");
    let version = document.version();
    let [_, begun] = [" Done.", " The Cust"].map(|keys| {
        let run = type_on(&mut document, "ben", keys);
        document.close_run(run, 1).unwrap();
        run
    });
    let open = type_on(&mut document, "ben", "omer may");
    let restore = restoring(&document, &version, &[]);
    document.close_run(open, 2).unwrap();
    let mut expected = [begun, open].map(|run| UnderWay { run, is_typing: true });
    expected.sort_by_key(|it| it.run);
    assert_eq!(document.under_way(&restore).unwrap(), expected);
    assert_eq!(document.under_way(&restoring(&document, &version, &[])).unwrap(), []);
}

#[test]
fn a_run_that_is_left_stays_as_it_was_with_what_had_been_taken_back_of_it() {
    let mut document = created("Pay in 30 days.");
    let (version, [bot, ben]) = (document.version(), ["bot", "ben"].map(|author| document.start(author)));
    document.splice(bot, 7, 2, "60");
    let unwanted = document.splice(ben, 0, 0, "Never. ").id;
    document.splice(ben, document.text().len(), 0, " The Customer may not");
    document.revert(&Selection::Span { first: unwanted, last: unwanted }, &fresh("ada"), None).unwrap();
    let restore = document.restore(&restoring(&document, &version, &[ben]), &fresh("ada"), None).unwrap().id;
    assert_eq!(document.text(), "Pay in 30 days. The Customer may not");
    assert!(document.is_adjusted(&restore));
    document.bring_back(restore.run);
    assert_eq!(document.text(), "Pay in 60 days. The Customer may not");
}

#[test]
fn a_restore_that_a_revert_saw_and_left_stands_under_the_rules_of_every_release_with_restores() {
    let mut document = created("The fee is 100.");
    let (version, [ada, bob]) = (document.version(), ["ada", "bob"].map(|author| document.start(author)));
    document.splice(bob, 11, 3, "900");
    document.restore(&Restore { run: Some(ada), ..restoring(&document, &version, &[]) }, &fresh("ada"), None).unwrap();
    let revert = document.revert(&Selection::Author(vec![ada]), &fresh("reviewer"), None).unwrap().id.run;
    for rules in 3..20 {
        let mut server = document.clone();
        let run = server.history.find_run(revert).unwrap();
        server.history.runs[run as usize].opening.rules = rules;
        server.cancel_late_copy();
        assert_eq!(server.text(), if rules < 5 { "The fee is 900." } else { "The fee is 100." }, "rules {rules}");
    }
}
