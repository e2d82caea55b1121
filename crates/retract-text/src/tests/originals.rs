//! An original that others wrote over: covering it, and putting it back.

use super::replica::{created, fresh};
use crate::{Action, Document, Written};

/// Restores the original at the first place.
fn restore(document: &mut Document) -> Option<Written> {
    let place = document.places().kept.first()?.id.clone();
    let plan = document.plan_settlement(&place, Action::Restore, false).unwrap();
    Some(document.enact(plan, &fresh("settler"), None).unwrap())
}

#[test]
fn an_original_put_back_on_two_replicas_shows_once_whatever_was_written_over_it() {
    const ORIGINAL: &str = "Pay within 30 days.";
    const WRITTEN: &str = "Pay within 60 days.";
    let spans = (0..=WRITTEN.len()).flat_map(|at| (0..=WRITTEN.len() - at).map(move |delete| (at, delete)));
    for ((at, delete), insert) in spans.flat_map(|span| ["", "9", "a week"].map(|insert| (span, insert))) {
        let mut first = created(ORIGINAL);
        let (agent, lawyer) = (first.start("agent"), first.start("lawyer"));
        first.splice(agent, 11, 2, "60");
        first.splice(lawyer, at, delete, insert);
        first.take_back(agent);
        let (mut second, overwritten) = (first.clone(), first.text());
        let [Some(one), Some(other)] = [&mut first, &mut second].map(restore) else {
            // With no place to settle, the revert itself has put it back.
            let passage = first.redline(agent).unwrap().remove(0);
            assert_eq!(passage.present, "30", "{at} {delete} {insert}: {overwritten}");
            continue;
        };
        assert_eq!([first.text(), second.text()], [ORIGINAL; 2], "{at} {delete} {insert}");
        first.pull(&second);
        second.pull(&first);
        let mut first = Document::load(&first.save()).unwrap();
        first.verify().unwrap();
        assert_eq!([first.text(), second.text()], [ORIGINAL; 2], "{at} {delete} {insert}");
        [one, other].into_iter().for_each(|settlement| _ = first.bring_back(settlement.id.run));
        assert_eq!(first.text(), overwritten, "{at} {delete} {insert}");
    }
}

/// Restores the original on two replicas at once. Returns the merged text and the size of one change.
fn put_back_twice(mut first: Document) -> (String, usize) {
    let mut second = Document::new();
    second.pull(&first);
    let sizes = [&mut first, &mut second].map(|replica| restore(replica).unwrap().change.unwrap().bytes().len());
    first.pull(&second);
    first.verify().unwrap();
    (first.text(), sizes[0])
}

#[test]
fn a_long_original_is_put_back_once_by_a_small_change() {
    let original = "word ".repeat(20_000) + "end";
    let mut document = created(&original);
    let (agent, lawyer) = (document.start("agent"), document.start("lawyer"));
    document.splice(agent, 0, original.len(), &"void ".repeat(16_000));
    document.splice(lawyer, 0, 80_000, "Gone");
    document.take_back(agent);
    assert_eq!(document.size().chars, 4);
    let (text, bytes) = put_back_twice(document);
    assert!(text == original && bytes < 400, "{} characters by {bytes} bytes", text.len());
}

#[test]
fn an_original_that_the_run_rewrote_as_it_was_is_put_back_once() {
    let mut document = created("Pay within 30 days.\nNotices go by post.");
    let (agent, lawyer) = (document.start("agent"), document.start("lawyer"));
    document.splice(agent, 11, 2, "");
    document.splice(agent, 32, 4, "fax");
    document.splice(agent, 11, 0, "30");
    document.splice(lawyer, 11, 2, "45");
    document.take_back(agent);
    assert_eq!(document.text(), "Pay within 45 days.\nNotices go by post.");
    assert_eq!(document.redline(agent).unwrap().len(), 1);
    assert_eq!(put_back_twice(document).0, "Pay within 30 days.\nNotices go by post.");
}

#[test]
fn an_original_is_put_back_whole_where_its_run_forked_in_the_middle_of_it() {
    let mut here = created("");
    let author = here.start("author");
    here.splice(author, 0, 0, "thir");
    let mut there = Document::new();
    there.pull(&here);
    here.splice(author, 4, 0, "ty");
    there.splice(author, 0, 0, "in ");
    let (agent, lawyer) = (here.start("agent"), here.start("lawyer"));
    here.splice(agent, 0, 6, "60");
    here.splice(lawyer, 0, 2, "45");
    here.take_back(agent);
    restore(&mut here).unwrap();
    there.pull(&here);
    here.pull(&there);
    assert_eq!([here.text(), there.text()], ["in thirty"; 2]);
}

/// The text after an agent's `written` replaces all of a document, a lawyer's "Gone." replaces that, and the agent is
/// taken back.
fn overwritten_twice(mut document: Document, written: &str) -> String {
    let (agent, lawyer) = (document.start("agent"), document.start("lawyer"));
    document.splice(agent, 0, document.size().chars as usize, written);
    document.splice(lawyer, 0, written.len(), "Gone.");
    document.take_back(agent);
    document.text()
}

#[test]
fn an_original_is_covered_whole_or_comes_back_whole() {
    let long = "word ".repeat(20_000) + "end. ";
    assert!(overwritten_twice(created(&long), "Void") == long + "Gone.");
    // Each slip leaves hidden text inside the paragraph.
    let typed_with_slips = |words: usize| {
        let mut document = created("");
        let author = document.start("author");
        for at in (0..words).map(|word| 5 * word) {
            document.splice(author, at, 0, "wox");
            document.splice(author, at + 2, 1, "");
            document.splice(author, at + 2, 0, "rd ");
        }
        document
    };
    assert_eq!(overwritten_twice(typed_with_slips(100), &"void".repeat(100)), "Gone.");
    let mut document = typed_with_slips(100);
    let editor = document.start("editor");
    (0..100).for_each(|word| _ = document.splice(editor, 5 * word, 4, "term"));
    assert_eq!(overwritten_twice(document.clone(), &"void".repeat(100)), "Gone.");
    // A short replacement keeps away anything less than a sentence.
    assert_eq!(overwritten_twice(document.clone(), "Void"), "Gone.");
    document.splice(editor, 500, 0, "end. ");
    document.splice(editor, 0, 1, "T");
    assert_eq!(overwritten_twice(document, "Void"), format!("Term {}end. Gone.", "term ".repeat(99)));
}

#[test]
fn words_that_outlast_the_import_are_set_apart() {
    let mut document = created("Pay within 30 days under Delaware law.");
    let import = document.runs().next().unwrap().0;
    let lawyer = document.start("lawyer");
    document.splice(lawyer, 25, 8, "Texas");
    document.splice(lawyer, 11, 2, "45");
    document.take_back(import);
    assert_eq!(document.text(), "45 Texas");
}
