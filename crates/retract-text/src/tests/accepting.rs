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

/// An agent's or a typist's edits at the end of `Pay 30`, as how many letters each erases and what it writes.
type Stream<'a> = &'a [(usize, &'a str)];

/// Ada accepts the first `read` edits, and a sweep spares what is accepted. Gives the run.
fn accept_part(document: &mut Document, stream: Stream, read: usize) -> RunId {
    let (run, mut previewed) = (document.start("bot"), document.version());
    for (index, &(erased, text)) in stream.iter().enumerate() {
        document.splice(run, document.text().chars().count() - erased, erased, text);
        previewed = if index < read { document.version() } else { previewed };
    }
    let named = document.edits_to_accept(run, &previewed, None, true).unwrap();
    document.accept((run, &named), true, &fresh("ada"), None).unwrap();
    run
}

fn spare(document: &mut Document, run: RunId) -> RunId {
    document.revert(&Selection::Unaccepted(vec![run]), &fresh("ada"), None).unwrap().id.run
}

#[test]
fn an_acceptance_never_ends_within_a_word() {
    let keys: Stream = &[(0, " "), (0, "d"), (0, "a"), (0, "t"), (1, ""), (0, "y"), (0, "s"), (0, "."), (0, " N")];
    let retyping: Stream = &[(1, ""), (1, ""), (0, "4"), (0, "5")];
    let cases: [(Stream, usize, &str); 28] = [
        (&[(0, " and fees of $5"), (0, "00,000 per day")], 1, "Pay 30"),
        (&[(0, " and fees"), (0, " of $5"), (0, "00,000 per day")], 2, "Pay 30 and fees"),
        (&[(0, " and"), (0, " fe"), (0, "es of $5"), (0, "00")], 3, "Pay 30 and"),
        (&[(0, " or"), (0, " $5"), (0, ","), (0, "000")], 2, "Pay 30 or"),
        (&[(0, " or"), (0, " $5"), (0, " million")], 2, "Pay 30 or"),
        (&[(0, " or"), (0, " non"), (0, "-stop")], 2, "Pay 30 or"),
        (&[(0, " or"), (0, " 500"), (0, " 000 now")], 2, "Pay 30 or"),
        (&[(0, " or"), (0, " 1 500 "), (0, "0"), (0, "0"), (0, "0")], 2, "Pay 30 or"),
        (&[(0, " or"), (0, " 1"), (0, " "), (0, "500"), (0, " "), (0, "000")], 4, "Pay 30 or"),
        (&[(0, " by"), (0, " 10"), (0, ":30")], 2, "Pay 30 by"),
        (&[(0, " by"), (0, " 10:"), (0, "30")], 2, "Pay 30 by"),
        (&[(0, " or"), (0, " 1"), (0, "/2")], 2, "Pay 30 or"),
        (&[(0, "元或"), (0, "三"), (0, "十"), (0, "五万元")], 3, "Pay 30元或"),
        (&[(0, "元或"), (0, "500"), (0, "万元")], 2, "Pay 30元或"),
        (&[(0, "元或"), (0, "三十"), (0, "元")], 2, "Pay 30元或三十"),
        (&[(0, " or $5"), (0, " per day")], 1, "Pay 30 or $5"),
        (&[(0, " or $5"), (0, ".")], 1, "Pay 30 or $5"),
        (&[(0, " or 60"), (2, "90")], 1, "Pay 30 or 60"),
        (&[(0, " or 60"), (1, "5")], 1, "Pay 30 or 60"),
        (&[(2, "90"), (2, "45"), (0, "0")], 2, "Pay 30"),
        (&[(0, " or $900"), (3, "5"), (0, "00")], 2, "Pay 30"),
        (keys, 3, "Pay 30 "),
        (keys, 4, "Pay 30 "),
        (keys, 5, "Pay 30 "),
        (keys, 7, "Pay 30 days"),
        (retyping, 1, "Pay 30"),
        (retyping, 3, "Pay 30"),
        (&[(1, ""), (0, "5")], 1, "Pay 30"),
    ];
    for (stream, read, spared) in cases {
        let mut document = created("Pay 30");
        let (run, whole) = (accept_part(&mut document, stream, read), document.text());
        assert_eq!(document.review_of(run), Review::Open);
        let first = spare(&mut document, run);
        assert_eq!(document.text(), spared, "{read} of {stream:?}");
        spare(&mut document, run);
        document.bring_back(first);
        assert!([&whole[..], spared].contains(&&document.text()[..]), "{read} of {stream:?}: {}", document.text());
    }
}

#[test]
fn a_redline_shows_as_accepted_only_what_was() {
    let mut document = created("Pay 30");
    let run = accept_part(&mut document, &[(0, " and fees"), (0, " of $5"), (0, "00,000 per day")], 2);
    let [open] = &document.redline_with_restores(run).unwrap()[..] else { panic!() };
    let part = open.accepted_part.as_ref().unwrap();
    assert_eq!((&open.accepted_by, &part.by[..], part.written.trim()), (&None, "ada", "and fees"));
    spare(&mut document, run);
    let passages = document.redline_with_restores(run).unwrap();
    let shown = Vec::from_iter(passages.iter().map(|it| (it.written.trim(), it.accepted_by.as_deref(), it.reverted)));
    assert_eq!(shown, [("and fees", Some("ada"), false), ("of $500,000 per day", None, true)]);
}

#[test]
fn an_ending_that_is_added_later_leaves_a_word_accepted_that_was_read_whole() {
    let mut document = created("Pay");
    let run = accept_part(&mut document, &[(0, " "), (0, "a"), (0, " "), (0, "b")], 4);
    document.splice(run, 5, 0, "ll");
    spare(&mut document, run);
    assert_eq!(document.text(), "Pay a b");
}

#[test]
fn a_move_stays_accepted_if_a_cut_beside_it_is_pasted() {
    let lines = ["fee", "law", "day", "tax", "end"].map(|it| format!("The {it} is as agreed.\n"));
    let (len, mut opened) = (lines[0].len(), Vec::new());
    for (cut, to) in [1, 3].into_iter().flat_map(|cut| (0..5).map(move |to| (cut, to))) {
        let mut document = created(&lines.concat());
        let run = document.start("bot");
        document.splice(run, 0, len, "");
        document.splice(run, 2 * len, 0, &lines[0]);
        let taken = document.text()[cut * len..][..len].to_owned();
        document.splice(run, cut * len, len, "");
        let named = document.edits_to_accept(run, &document.version(), None, true).unwrap();
        document.accept((run, &named), true, &fresh("ada"), None).unwrap();
        document.splice(run, to * len, 0, &taken);
        let moved = document.redline(run).unwrap().into_iter().find(|it| it.present.contains("fee")).unwrap();
        opened.extend(moved.accepted_by.is_none().then_some((cut, to)));
    }
    assert_eq!(opened, []);
}

/// A typist erases and writes whole words at one caret, with slips, and is accepted between two keys.
fn type_and_spare(seed: u64) {
    const WORDS: [&str; 7] = ["not", "liable", "fees", "45", "900", "due", "Buyer"];
    let (mut rng, original) = (Rng::with_seed(seed), "Pay in 30 days now.");
    let mut document = created(original);
    let run = document.open_run(&Signature { automatic: true, ..fresh("ben") }, None).unwrap().id.run;
    let (mut at, mut keys) = ([9, 14, 18][rng.usize(..3)], Vec::new());
    let mut line = Vec::from_iter(original[..at].split(' '));
    for _ in 0..rng.usize(1..4) {
        let gone = (line.len() > 2 && rng.bool()).then(|| line.pop().unwrap());
        keys.extend(gone.map_or(vec![Some(' ')], |word| vec![None; word.len()]));
        line.push(WORDS[rng.usize(..WORDS.len())]);
        for key in line[line.len() - 1].chars() {
            keys.extend([Some('x'), None].into_iter().filter({
                let slips = rng.u8(..6) == 0;
                move |_| slips
            }));
            keys.push(Some(key));
        }
    }
    let (seen, mut read) = (rng.usize(..keys.len()), String::new());
    for (index, key) in keys.iter().enumerate() {
        at -= usize::from(key.is_none());
        document.splice(run, at, usize::from(key.is_none()), &String::from_iter(key));
        at += usize::from(key.is_some());
        if index == seen {
            let named = document.edits_to_accept(run, &document.version(), None, true).unwrap();
            document.accept((run, &named), true, &fresh("ada"), None).unwrap();
            read = document.text();
        }
    }
    let typed = document.text();
    spare(&mut document, run);
    let has = |text: &str, word: &str| text.split([' ', '.']).any(|it| it == word);
    let is_right = |word: &str| word.is_empty() || has(original, word) || (WORDS.contains(&word) && has(&read, word));
    let spared = document.text();
    assert!(spared.split([' ', '.']).all(is_right), "seed {seed}: read {read:?} of {typed:?}, spared {spared:?}");
}

#[test]
fn only_whole_words_that_were_read_are_spared_of_typing() {
    let failed = (0..2_000).filter(|&seed| std::panic::catch_unwind(|| type_and_spare(seed)).is_err());
    assert_eq!(failed.count(), 0);
}
