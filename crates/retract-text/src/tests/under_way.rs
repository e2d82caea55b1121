//! A restore that leaves some runs, and one that a revert leaves.

use super::replica::{created, fresh};
use crate::{Document, Error, Restore, RunId, Selection, Signature, UnderWay, Version};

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
fn a_revert_that_a_restore_makes_true_again_stops_its_run() {
    for (is_before_run, writes_on) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut document, lee, version) = brought_back();
        let first = document.runs().map(|(run, _)| run).find(|&run| run != lee).and_then(|it| document.version_of(it));
        let version = if is_before_run { first.unwrap() } else { version };
        let revert = document.reverts().find(|&it| document.undone_by_undo(it).is_none()).unwrap();
        let standing = |it: &Document| (it.revert_info(revert).unwrap().reverted, it.check_open(lee));
        let (stopped, going) = ((true, Err(Error::RunReverted(lee))), (false, Ok(())));
        if writes_on {
            document.splice(lee, 28, 0, " Not liable.");
        }
        let mut there = document.clone();
        let restore = document.restore(&restoring(&document, &version, &[]), &fresh("ann"), None).unwrap().id.run;
        assert_eq!(standing(&document), stopped);
        let undo = document.bring_back(restore);
        assert_eq!(standing(&document), going);
        document.bring_back(undo);
        assert_eq!(standing(&document), stopped);
        there.splice(lee, 0, 0, "Note: ");
        document.pull(&there);
        assert_eq!((standing(&document), &document.text()[..]), (going, "Note: Pay in 30 days. Law applies."));
    }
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

/// Lee's open run, which Ann has taken back and then brought back. With it comes the version between the two.
fn brought_back() -> (Document, RunId, Version) {
    let mut document = created("Pay in 30 days. Law applies.");
    let lee = document.start("lee");
    document.splice(lee, 7, 2, "90");
    let revert = document.take_back(lee);
    let version = document.version();
    document.bring_back(revert);
    (document, lee, version)
}

#[test]
fn a_restore_of_a_version_in_which_a_run_stood_taken_back_leaves_what_that_wrote_after_its_base() {
    for has_arrived in [true, false] {
        let (mut document, lee, version) = brought_back();
        let (restore, mut there) = (restoring(&document, &version, &[]), document.clone());
        there.splice(lee, 28, 0, " Not liable.");
        if has_arrived {
            document.pull(&there);
        }
        let restored = document.restore(&restore, &fresh("ann"), None).unwrap().id;
        document.pull(&there);
        assert_eq!(document.text(), "Pay in 30 days. Law applies. Not liable.");
        assert_eq!(document.text_at(&restored.into()), document.text_at(&version));
        let undo = document.bring_back(restored.run);
        assert_eq!(document.text(), there.text());
        document.bring_back(undo);
        assert_eq!(document.text(), "Pay in 30 days. Law applies. Not liable.");
        document.take_back(lee);
        assert_eq!(document.text(), "Pay in 30 days. Law applies.");
    }
}

#[test]
fn a_run_that_is_left_stays_whole_although_it_stood_taken_back_in_the_version() {
    let (mut document, lee, version) = brought_back();
    document.splice(lee, 28, 0, " Not liable.");
    document.close_run(lee, 1).unwrap();
    document.restore(&restoring(&document, &version, &[lee]), &fresh("ann"), None).unwrap();
    assert_eq!(document.text(), "Pay in 90 days. Law applies. Not liable.");
    assert_eq!(document.check_open(lee), Err(Error::RunClosed(lee)));
}

#[test]
fn whether_a_revert_after_a_restore_was_redundant_does_not_change_when_its_run_closes() {
    for is_closed in [false, true] {
        let mut document = created("Pay in 30 days.");
        let (version, bot) = (document.version(), document.start("bot"));
        document.splice(bot, 7, 2, "90");
        let mut closer = document.clone();
        closer.close_run(bot, 1).unwrap();
        if is_closed {
            document.pull(&closer);
        }
        document.restore(&restoring(&document, &version, &[]), &fresh("ann"), None).unwrap();
        let revert = document.take_back(bot);
        let receipt = |it: &mut Document| (it.revert_info(revert).unwrap().redundant, it.tally(revert).unwrap());
        let first = receipt(&mut document);
        document.pull(&closer);
        assert_eq!((first.0, receipt(&mut document)), (is_closed, first));
    }
}

#[test]
fn words_that_a_restore_brings_back_do_not_join_those_that_are_being_typed_before_them() {
    for deleter in ["ada", "bob"] {
        let mut document = created("The cap is $500,000 in total.\n");
        let (version, run) = (document.version(), document.start(deleter));
        document.splice(run, 19, 9, "");
        document.close_run(run, 1).unwrap();
        let bob = document.open_run(&Signature { automatic: true, ..fresh("bob") }, None).unwrap().id.run;
        let keys = |document: &mut Document, at: usize, keys: &str| {
            (at..).zip(keys.chars()).for_each(|(at, key)| _ = document.splice(bob, at, 0, &key.to_string()));
        };
        keys(&mut document, 19, " for ea");
        let restore = restoring(&document, &version, &[bob]);
        keys(&mut document, 26, "ch contract ");
        document.restore(&restore, &fresh("ada"), None).unwrap();
        while document.reconcile().is_some() {}
        keys(&mut document, 38, "year");
        assert_eq!(document.text(), "The cap is $500,000 for each contract year in total.\n");
    }
}
