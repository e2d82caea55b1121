//! Which of two equal words a cut takes does not decide what a revert leaves.

use super::replica::created;
use super::splices::{exactly, rewrite};
use crate::{Document, Edit, KeptKind, RunId, Splice, Step, Unit};

/// The document after a cut of `len` characters by one splice, by a comparison, by Backspaces and by the Delete key.
fn cut_in_each_way(document: &Document, run: RunId, at: usize, len: usize) -> [Document; 4] {
    let (mut all, cut) = ([(); 4].map(|()| document.clone()), |at, delete| Splice { at, delete, insert: "" });
    exactly(&mut all[0], run, cut(at, len));
    all[1]
        .edit(&Edit { run, base: None, steps: &[Step::Compared(cut(at, len))], unit: Unit::Scalar, key: None })
        .unwrap();
    for key in (at..at + len).rev() {
        exactly(&mut all[2], run, cut(key, 1));
        exactly(&mut all[3], run, cut(at, 1));
    }
    all
}

/// Has an agent make an edit and a lawyer strike some words, and requires one text after the agent's revert.
#[track_caller]
fn comes_to(text: &str, edit: &str, struck: &str, wanted: &str) {
    let mut document = created(text);
    let [agent, ann] = ["agent", "ann"].map(|author| document.start(author));
    rewrite(&mut document, agent, edit);
    for mut document in cut_in_each_way(&document, ann, document.text().find(struck).unwrap(), struck.len()) {
        let (before, revert) = (document.text(), document.take_back(agent));
        assert_eq!(document.text(), wanted);
        document.bring_back(revert);
        assert_eq!(document.text(), before);
        document.take_back(ann);
        document.take_back(agent);
        assert_eq!(document.text(), text);
        document.assert_invariants();
    }
}

#[test]
fn any_cut_that_gives_the_first_text_leaves_nothing_to_a_revert_or_an_undo() {
    let pairs = [
        ("It is not liable for loss.\n", "It is not responsible and not liable for loss.\n"),
        ("Customer shall not assign it.\n", "Customer shall not sublicense and shall not assign it.\n"),
        ("It is not liable.\n", "It is not not liable.\n"),
        ("Pay fees, costs and tax.\n", "Pay fees, duty, costs and tax.\n"),
        ("Pay in 30 days.\n", "Pay in 30 days or else in 60 days.\n"),
        ("It is due. Pay now.\n", "It is due. Tax is due. Pay now.\n"),
    ];
    for (short, long) in pairs {
        let len = long.len() - short.len();
        let is_edge = |at: usize| !(long.as_bytes()[at - 1..=at]).iter().all(u8::is_ascii_alphanumeric);
        let places = (1..short.len()).filter(|&at| is_edge(at) && [&long[..at], &long[at + len..]].concat() == short);
        for (added, struck) in places.clone().flat_map(|added| places.clone().map(move |struck| (added, struck))) {
            let mut document = created(short);
            let [agent, ann] = ["agent", "ann"].map(|author| document.start(author));
            document.splice(agent, added, 0, &long[added..added + len]);
            let mut reviewer = document.clone();
            reviewer.take_back(agent);
            for mut document in cut_in_each_way(&document, ann, struck, len) {
                let mut raced = document.clone();
                raced.pull(&reviewer);
                document.take_back(agent);
                assert_eq!([document.text(), raced.text()], [short; 2], "added at {added}, struck at {struck}");
            }

            let mut document = created(long);
            let [agent, ann] = ["agent", "ann"].map(|author| document.start(author));
            document.splice(agent, added, len, "");
            let revert = document.take_back(agent);
            for mut document in cut_in_each_way(&document, ann, struck, len) {
                document.bring_back(revert);
                assert_eq!(document.text(), short, "cut at {added}, struck at {struck}");
            }
        }
    }
}

#[test]
fn the_word_that_stays_is_reported() {
    let mut document = created("It is not liable.\n");
    let [agent, ann] = ["agent", "ann"].map(|author| document.start(author));
    rewrite(&mut document, agent, "[|responsible and not ]liable");
    rewrite(&mut document, ann, "[not responsible and |hereby ]");
    let revert = document.take_back(agent);
    assert_eq!(document.text(), "It is hereby not liable.\n");
    let kept = document.report(revert).unwrap().kept;
    assert!(kept.iter().any(|it| it.kind == KeptKind::NotRemoved && it.text.trim() == "not"), "{kept:?}");
}

#[test]
fn so_it_does_after_a_longer_or_a_shorter_cut() {
    let text = "It is not liable.\n";
    comes_to(text, "[|responsible and not ]liable", "is not responsible and ", "It not liable.\n");
    comes_to(text, "[|responsible and not at all ]liable", "not responsible and ", text);
}

#[test]
fn it_stands_on_its_own_side_of_an_original() {
    let text = "It is not liable.\n";
    comes_to(text, "[liable|responsible and not accountable]", "not responsible and ", text);
    let text = "Then Seller shall pay.\n";
    comes_to(text, "[Seller|Provider shall pay and Customer]", " and Customer shall pay", text);
}

#[test]
fn a_cut_of_a_whole_sentence_or_item_holds_nothing_of_the_next() {
    comes_to("The fee is due. Pay now.\n", "[|The tax is extra. ]Pay", "The fee is due. ", "Pay now.\n");
    comes_to("Pay the fee, all costs.\n", "[|the tax, ]all", "the fee, ", "Pay all costs.\n");
    comes_to("Pay the fee or the cost.\n", "[|the tax and ]the cost", "the fee or ", "Pay the cost.\n");
    comes_to("It is not due, payable.\n", "[|not owed and ]payable", "not due, ", "It is payable.\n");
    comes_to("We shall not sell and shall pay.\n", "[|not delay but ]pay", "not sell and shall ", "We shall pay.\n");
    comes_to("It covers wilful harm or loss.\n", "[|gross harm or ]wilful", "wilful harm or ", "It covers loss.\n");
    comes_to("Pay the fee and a tax.\n", " [a|the] tax", "the fee and ", "Pay a tax.\n");
}
