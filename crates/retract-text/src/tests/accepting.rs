//! An agent edits, undoes and redoes while a person accepts, and is then taken back but for what is accepted.

use fastrand::Rng;

use super::replica::{created, fresh};
use crate::{AuthorKind, ChangeId, Document, OwnUndo, Review, RunId, Selection, Signature};

const LINES: usize = 3;
const LEAD: &str = "The term is ";

fn line(document: &Document, index: usize) -> String {
    document.text().lines().nth(index).unwrap().to_owned()
}

/// Replaces, adds or deletes a word between a line's lead and its last word.
fn edit(document: &mut Document, run: RunId, rng: &mut Rng) -> ChangeId {
    let (text, index) = (document.text(), rng.usize(..LINES));
    let start = text.split_inclusive('\n').take(index).map(str::len).sum::<usize>() + LEAD.len();
    let mut words = Vec::from_iter(text[start..].lines().next().unwrap().split_inclusive(' '));
    words.pop();
    let (place, new) = (rng.usize(..=words.len()), String::from_iter((0..5).map(|_| rng.lowercase())));
    let at = start + words[..place].concat().len();
    match (words.get(place), rng.u8(..3)) {
        (Some(old), 0) => document.splice(run, at, old.len() - 1, &new).id,
        (Some(old), 1) => document.splice(run, at, old.len(), "").id,
        _ => document.splice(run, at, 0, &format!("{new} ")).id,
    }
}

fn play(seed: u64) -> usize {
    let (mut rng, mut document) = (Rng::with_seed(seed), created(&format!("{LEAD}short now.\n").repeat(LINES)));
    let agent = || Signature { kind: AuthorKind::Agent, ..fresh("bot") };
    let run = document.open_run(&agent(), None).unwrap().id.run;
    let (mut edits, mut work, mut read) = (vec![edit(&mut document, run, &mut rng)], vec![run], Vec::new());
    let mut accepted = 0;
    for _ in 0..14 {
        let change = edits[rng.usize(..edits.len())];
        match rng.u8(..10) {
            0..4 => edits.push(edit(&mut document, run, &mut rng)),
            4..6 => {
                let undo = OwnUndo { run, base: None, first: change, last: change, redo: rng.bool(), key: None };
                document.undo_own(&undo).unwrap();
            }
            // A revert of its last edit would stop the agent there.
            6 if Some(&change) != edits.last() => {
                let selection = Selection::Span { first: change, last: change };
                work.push(document.revert(&selection, &agent(), None).unwrap().id.run);
            }
            7 if work.len() > 1 => work.push(document.undo(work[work.len() - 1], &agent(), None).unwrap().id.run),
            _ => {
                let named = document.edits_to_accept(run, &document.version(), None, true).unwrap();
                document.accept((run, &named), true, &fresh("ada"), None).unwrap();
                let passages = document.redline(run).unwrap();
                assert!(passages.iter().all(|it| it.reverted || it.accepted_by.is_some()), "{passages:?}");
                assert!(passages.iter().all(|it| it.reverted) || document.review_of(run) != Review::Open);
                read.push(document.text());
            }
        }
        for passage in document.redline(run).unwrap().into_iter().filter(|it| !it.reverted) {
            accepted += usize::from(passage.accepted_by.is_some());
            let is_open = passage.accepted_by.is_none() && document.review_of(run) == Review::Open;
            assert!(is_open || read.iter().any(|it| it.contains(&passage.present)), "nobody read {passage:?}");
        }
    }
    let sweep = document.revert(&Selection::Unaccepted(work), &fresh("ada"), None).unwrap().id.run;
    assert!(document.unaccepted_beyond(run, &[sweep]).is_none_or(|left| left.is_empty()));
    for index in 0..LINES {
        let is_allowed = |word: &str| word == "short" || read.iter().any(|it| it.contains(word));
        let now = line(&document, index);
        assert!(now[LEAD.len()..now.len() - "now.".len()].split_whitespace().all(is_allowed), "{now}");
    }
    accepted
}

#[test]
fn only_words_that_a_person_read_are_accepted_or_spared() {
    let played = |seed| std::panic::catch_unwind(|| play(seed)).unwrap_or_else(|_| panic!("seed {seed} fails"));
    assert!((0..500).map(played).sum::<usize>() > 1_000);
}

#[test]
fn a_passage_stays_accepted_if_an_unread_edit_beside_it_is_withdrawn() {
    let mut document = created("The term is short now.\n");
    let run = document.open_run(&fresh("bob"), None).unwrap().id.run;
    document.splice(run, LEAD.len(), 5, "long");
    let named = document.edits_to_accept(run, &document.version(), None, true).unwrap();
    let unread = document.splice(run, LEAD.len(), 0, "very ").id;
    document.accept((run, &named), true, &fresh("ada"), None).unwrap();
    for (redo, review) in [(false, Review::Accepted), (true, Review::Open)] {
        document.undo_own(&OwnUndo { run, base: None, first: unread, last: unread, redo, key: None }).unwrap();
        assert_eq!(document.review_of(run), review);
    }
}
