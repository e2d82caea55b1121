//! A keyed edit that several replicas took must come to what it would have as one change.

use std::cell::Cell;

use fastrand::Rng;

use super::replica::{created, fresh, signed, typed};
use crate::change::{Opening, Place, Role};
use crate::codec::Bytes;
use crate::history::{Namer, Path};
use crate::local::Operation;
use crate::{
    AuthorKind, Change, ChangeId, Choice, Choices, Document, Edit, KeptKind, Key, OwnUndo, RunId, Selection, Signature,
    Splice, Unit,
};

const TERMS: &str = "Pay within thirty days. Notices go by post.";

thread_local! {
    /// Names decide which copy stands, so they must not depend on other tests.
    static NONCE: Cell<u64> = const { Cell::new(1) };
}

impl Document {
    fn begin(&mut self, author: &str) -> RunId {
        self.open_run(&signed(author, NONCE.replace(NONCE.get() + 1)), None).unwrap().id.run
    }

    /// Replaces the first match of `find`.
    fn swap(&mut self, run: RunId, find: &str, insert: &str, key: Option<Key>) -> ChangeId {
        let at = self.text().find(find).unwrap_or_else(|| panic!("no {find:?} in {:?}", self.text()));
        let same = find.bytes().zip(insert.bytes()).take_while(|(a, b)| a == b).count();
        let same = if insert.starts_with(find) || find.starts_with(insert) { same } else { 0 };
        let steps = typed(&[Splice { at: at + same, delete: find.len() - same, insert: &insert[same..] }]);
        self.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key }).unwrap().id
    }

    fn correct(&mut self, author: &str, find: &str, insert: &str) -> ChangeId {
        let run = self.begin(author);
        self.swap(run, find, insert, None)
    }

    fn ctrl_z(&mut self, change: ChangeId, redo: bool) {
        self.undo_own(&OwnUndo { run: change.run, base: None, first: change, last: change, redo, key: None }).unwrap();
    }

    fn take_back_with(&mut self, run: RunId, contested: Choice) -> RunId {
        let choices = Choices { contested, ..Choices::default() };
        self.revert_with(&Selection::Runs(vec![run]), &choices, &fresh("reviewer"), None).unwrap().id.run
    }

    fn reconciled(&mut self) -> usize {
        self.reconciled_on(None)
    }

    /// On the laptop of some owner, or on a server.
    fn reconciled_on(&mut self, laptop: Option<&str>) -> usize {
        let next = || {
            let Some(owner) = laptop else { return self.reconcile() };
            self.reconcile_as(owner).inspect(|it| assert_eq!(self.signature(it.id.run).unwrap().author, owner))
        };
        let written = std::iter::from_fn(next).take(500).count();
        assert!(written < 500, "it never ends");
        written
    }
}

fn key() -> Key {
    Key::new("agent", "k", b"")
}

/// Replicas that each took the edit, in a run of their own.
fn took<const N: usize>(find: &str, insert: &str) -> ([Document; N], [ChangeId; N]) {
    let mut sides = [(); N].map(|()| created(TERMS));
    let copies = sides.each_mut().map(|side| {
        let run = side.begin("agent");
        side.swap(run, find, insert, Some(key()))
    });
    (sides, copies)
}

/// All hear of each other at once, each decides for itself, and so on until none has more to write.
fn heal(sides: &mut [Document]) -> String {
    heal_with(sides, &[])
}

/// The first sides are the `laptops` of some owners.
fn heal_with(sides: &mut [Document], laptops: &[&str]) -> String {
    for _ in 0..20 {
        let before = sides.to_vec();
        let mut is_done = true;
        for (index, (side, own)) in sides.iter_mut().zip(&before).enumerate() {
            before.iter().for_each(|other| side.pull(other));
            side.reconciled_on(laptops.get(index).copied());
            is_done &= side.version() == own.version();
        }
        if is_done {
            for side in &*sides {
                assert_eq!((side.text(), side.written_with(key())), (sides[0].text(), sides[0].written_with(key())));
                side.assert_invariants();
                side.verify().unwrap();
                assert_eq!(side.places(), sides[0].places());
                side.runs().for_each(|(run, _)| assert_eq!(side.redline(run), sides[0].redline(run)));
            }
            return sides[0].text();
        }
    }
    panic!("the replicas go on writing");
}

/// Either copy can have the lesser name.
fn many_times(story: impl Fn()) {
    (0..12).for_each(|_| story());
}

#[test]
fn what_was_done_to_one_copy_holds() {
    let invoice = ("days", "days of a valid invoice");
    for ((find, insert), (wrong, right), wanted) in [
        (invoice, ("valid", "signed"), "Pay within thirty days of a signed invoice."),
        (invoice, ("days of a valid invoice", "days"), "Pay within thirty days."),
        (("thirty", "sixty"), ("sixty", "sixty-five"), "Pay within sixty-five days."),
    ] {
        many_times(|| {
            let (mut sides, copies) = took::<2>(find, insert);
            sides[1].correct("lee", wrong, right);
            assert_eq!(heal(&mut sides), format!("{wanted} Notices go by post."));
            assert_eq!(sides[0].written_with(key()), Ok(Some(copies[1])));
        });
    }
}

#[test]
fn what_was_done_to_each_copy_holds_and_can_be_taken_back() {
    many_times(|| {
        let (mut sides, copies) = took::<2>("days", "days of a valid paper invoice");
        let kim = sides[0].correct("kim", "valid", "signed");
        let lee = sides[1].correct("lee", "invoice", "bill in euros");
        let max = sides[1].correct("max", "euros", "pounds");
        let reads = |sides: &mut [Document], words: &str| {
            assert_eq!(heal(sides), format!("Pay within thirty days{words}. Notices go by post."));
        };
        reads(&mut sides, " of a signed paper bill in pounds");
        let revert = sides[1].take_back(kim.run);
        reads(&mut sides, " of a valid paper bill in pounds");
        sides[0].bring_back(revert);
        sides[0].ctrl_z(kim, false);
        reads(&mut sides, " of a valid paper bill in pounds");
        sides[0].ctrl_z(kim, true);
        reads(&mut sides, " of a signed paper bill in pounds");
        sides[0].take_back(max.run);
        sides[0].take_back(lee.run);
        assert!(heal(&mut sides).contains("signed paper invoice"));
        for copy in copies {
            let revert = sides[0].take_back(copy.run);
            assert!(!sides[0].text().contains("paper"));
            sides[0].bring_back(revert);
            assert!(heal(&mut sides).contains("signed paper invoice"));
        }
    });
}

#[test]
fn a_correction_that_turns_up_after_the_decision_holds() {
    for first in [None, Some(("valid", "signed"))] {
        many_times(|| {
            let ([one, other], _) = took::<2>("days", "days of a valid invoice");
            let mut sides = [one, other.clone(), other];
            first.into_iter().for_each(|(find, insert)| _ = sides[0].correct("kim", find, insert));
            sides[2].correct("lee", "invoice", "bill");
            heal(&mut sides[..2]);
            sides[..2].iter_mut().for_each(|side| *side = Document::load(&side.save()).unwrap());
            let adjective = first.map_or("valid", |(_, insert)| insert);
            assert_eq!(heal(&mut sides), format!("Pay within thirty days of a {adjective} bill. Notices go by post."));
        });
    }
}

#[test]
fn taking_back_either_copy_takes_back_the_edit() {
    for (side, way, is_healed) in (0..12).map(|case| (case % 2, case / 2 % 3, case >= 6)) {
        many_times(|| {
            let (mut sides, copies) = took::<2>("thirty", "sixty");
            is_healed.then(|| heal(&mut sides));
            let (here, copy) = (&mut sides[side], copies[side]);
            let selection = [Selection::Runs(vec![copy.run]), Selection::Span { first: copy, last: copy }];
            let revert = selection.get(way).map(|selection| {
                assert_eq!(here.preview(selection).unwrap().hunks.len(), 1);
                here.revert(selection, &fresh("reviewer"), None).unwrap().id.run
            });
            revert.is_none().then(|| here.ctrl_z(copy, false));
            assert_eq!(heal(&mut sides), TERMS);
            match revert {
                Some(revert) => _ = sides[0].bring_back(revert),
                None => sides[0].ctrl_z(copy, true),
            }
            assert_eq!(heal(&mut sides), TERMS.replace("thirty", "sixty"));
        });
    }
}

#[test]
fn a_row_of_keyed_edits_that_each_side_took_keeps_its_order() {
    for corrected in ["one", "two", "three"] {
        many_times(|| {
            let mut sides = [created(TERMS), created(TERMS)];
            for side in &mut sides {
                let run = side.begin("agent");
                for (find, insert) in [("post", "post one"), ("one", "one two"), ("two", "two three")] {
                    side.swap(run, find, insert, Some(Key::new("agent", insert, b"")));
                }
            }
            sides[1].correct("lee", corrected, "X");
            assert_eq!(heal(&mut sides), TERMS.replace("post", &"post one two three".replace(corrected, "X")));
        });
    }
}

/// Each of three sides types, key by key, in a word of its own. They hear of each other in any order.
fn typed_at_random(seed: u64, laptops: &[&str]) -> ([Document; 3], [RunId; 3]) {
    let mut rng = Rng::with_seed(seed);
    let mut words = ["alpha", "bravo", "charlie"].map(String::from);
    let (mut sides, _) = took::<3>("days", "days <alpha> and [bravo] or {charlie}");
    let runs = [0, 1, 2].map(|side| sides[side].begin(laptops.get(side).unwrap_or(&"lawyer")));
    for _ in 0..rng.usize(..25) {
        let (here, there) = (rng.usize(..3), rng.usize(..3));
        if rng.usize(..4) == 0 {
            let other = sides[there].clone();
            sides[here].pull(&other);
            sides[here].reconciled_on(laptops.get(here).copied());
            continue;
        }
        let (word, start) = (&mut words[here], sides[here].text().find(['<', '[', '{'][here]).unwrap() + 1);
        let at = rng.usize(..=word.len());
        let (delete, insert) =
            if at < word.len() && rng.bool() { (1, String::new()) } else { (0, rng.lowercase().into()) };
        word.replace_range(at..at + delete, &insert);
        sides[here].splice(runs[here], start + at, delete, &insert);
        sides[here].reconciled_on(laptops.get(here).copied());
    }
    let [a, b, c] = words;
    assert_eq!(
        heal_with(&mut sides, laptops),
        TERMS.replace("days", &format!("days <{a}> and [{b}] or {{{c}}}")),
        "seed {seed}"
    );
    (sides, runs)
}

#[test]
fn any_typing_on_any_copies_comes_to_the_same_as_on_one() {
    (0..150).for_each(|seed| _ = typed_at_random(seed, &[]));
}

#[test]
fn so_does_typing_on_laptops_that_merge_what_they_may() {
    (0..150).for_each(|seed| _ = typed_at_random(seed, &["ada", "bob"][..=seed as usize % 2]));
}

/// Kim corrects one copy and Lee the other, by one splice or by `keys`. Their redlines are as they are on one change.
fn assert_redlines_as_on_one_change(corrections: [(&str, &str); 2], keys: bool) {
    let correct = |sides: &mut [Document; 2]| {
        let runs = [0, 1].map(|index| {
            let (side, author, (find, insert)) = (&mut sides[index], ["kim", "lee"][index], corrections[index]);
            if !keys {
                return side.correct(author, find, insert).run;
            }
            let (run, at) = (side.begin(author), side.text().find(find).unwrap());
            side.splice(run, at, find.len(), "");
            (0..insert.len()).for_each(|key| _ = side.splice(run, at + key, 0, &insert[key..=key]));
            run
        });
        heal(sides);
        let passages = runs.into_iter().flat_map(|run| sides[0].redline(run).unwrap());
        Vec::from_iter(passages.map(|it| (it.original, it.written, it.present, it.contested)))
    };
    many_times(|| {
        let (mut sides, _) = took::<2>("days", "days of a valid invoice");
        let mut single = [sides[0].clone(), sides[0].clone()];
        assert_eq!(correct(&mut sides), correct(&mut single), "known-8: {corrections:?}");
    });
}

#[test]
fn a_correction_that_was_written_again_keeps_its_redline() {
    for keys in [false, true] {
        assert_redlines_as_on_one_change([("valid", "signed"), ("invoice", "bill")], keys);
        assert_redlines_as_on_one_change([("valid ", ""), ("invoice", "invoice only")], keys);
    }
    assert_redlines_as_on_one_change([("of a", "of any"), ("valid invoice.", "bill;")], false);
}

#[test]
fn typing_over_the_end_of_a_withdrawn_copy_keeps_its_redline() {
    assert_redlines_as_on_one_change([("of a", "of any"), ("valid invoice.", "bill;")], true);
}

#[test]
fn so_does_a_deletion_against_its_start() {
    for keys in [false, true] {
        assert_redlines_as_on_one_change([("thirty days", ""), ("valid", "signed")], keys);
    }
}

#[test]
fn a_laptop_shows_the_edit_once_with_no_server_in_reach() {
    for (side, way) in (0..10).map(|case| (case % 2, case / 2)) {
        many_times(|| {
            let ([one, other], copies) = took::<2>("days", "days of a valid invoice");
            let mut sides = [created(TERMS), one, other];
            let words = match way {
                0 => " of a valid invoice",
                1 => (sides[1 + side].correct("lee", "valid", "signed"), " of a signed invoice").1,
                2 => (sides[1 + side].take_back(copies[side].run), "").1,
                3 => (sides[1 + side].ctrl_z(copies[side], false), "").1,
                _ => {
                    sides[1 + side].correct("ada", "valid", "signed");
                    sides[2 - side].correct("ada", "invoice", "bill");
                    " of a signed bill"
                }
            };
            let ([laptop, servers @ ..], wanted) = (&mut sides, TERMS.replace("days", &format!("days{words}")));
            for server in servers {
                laptop.pull(server);
                laptop.reconciled_on(Some("ada"));
            }
            assert_eq!(laptop.text(), wanted, "{way}");
            assert_eq!(heal_with(&mut sides, &["ada"]), wanted);
        });
    }
}

/// The copy in the run of the earlier edit has no claim on that, and the other has.
#[test]
fn what_taking_back_an_earlier_edit_left_stays_when_another_copy_arrives() {
    for (side, is_revert, is_late) in (0..8).map(|case| (case % 2, case & 2 > 0, case & 4 > 0)) {
        many_times(|| {
            let mut base = created(TERMS);
            let first = base.correct("agent", "thirty", "sixty");
            let mut sides = [base.clone(), base.clone(), base];
            let runs = [first.run, sides[1].begin("agent")];
            for side in 0..2 {
                sides[side].swap(runs[side], "sixty", "ninety", Some(key()));
            }
            if is_late {
                let [one, other, third] = &mut sides;
                [one, other].into_iter().for_each(|side| third.pull(side));
                third.reconciled();
                *third = Document::load(&third.save()).unwrap();
            }
            if is_revert {
                sides[side].revert(&Selection::Span { first, last: first }, &fresh("reviewer"), None).unwrap();
            } else {
                let undo = OwnUndo { run: runs[side], base: None, first, last: first, redo: false, key: None };
                sides[side].undo_own(&undo).unwrap();
            }
            let left = sides[side].text();
            assert_eq!(heal(&mut sides), left, "{side} {is_revert} {is_late}");
        });
    }
}

#[test]
fn a_cut_and_paste_beside_each_copy_comes_to_an_end() {
    many_times(|| {
        let (mut sides, _) = took::<2>("days.", "days. One new rule applies to sellers.");
        sides[0].correct("kim", "sellers", "buyers");
        let (lee, cut) = (sides[1].begin("lee"), "Pay within thirty days. ");
        sides[1].splice(lee, 0, cut.len(), "");
        sides[1].splice(lee, "One new rule applies to sellers. ".len(), 0, cut);
        assert_eq!(heal(&mut sides), "One new rule applies to buyers. Pay within thirty days. Notices go by post.");
    });
}

/// Replicas on which Kim and Lee each corrected their own copy, with the runs of the copies and Lee's.
fn corrected_twice() -> ([Document; 2], [RunId; 2], RunId) {
    let (mut sides, copies) = took::<2>("post.", "post. Sellers bear all costs. Buyers pay all taxes.");
    sides[0].correct("kim", "costs", "fees");
    let lee = sides[1].correct("lee", "taxes", "duties");
    (sides, copies.map(|copy| copy.run), lee.run)
}

/// The same, where the edit became one change.
fn corrected_as_one() -> (Document, RunId) {
    let ([mut one], [only]) = took::<1>("post.", "post. Sellers bear all costs. Buyers pay all taxes.");
    one.correct("kim", "costs", "fees");
    one.correct("lee", "taxes", "duties");
    (one, only.run)
}

fn listed(document: &Document, revert: RunId) -> Vec<(KeptKind, String)> {
    document.report(revert).unwrap().kept.into_iter().map(|kept| (kept.kind, kept.text)).collect()
}

fn listed_on_one_change() -> Vec<(KeptKind, String)> {
    let (mut one, run) = corrected_as_one();
    let revert = one.take_back(run);
    let listed = listed(&one, revert);
    assert!(["fees", "duties"].iter().all(|word| listed.contains(&(KeptKind::Stranded, word.to_string()))));
    listed
}

#[test]
fn a_choice_to_keep_one_copy_keeps_the_edit() {
    many_times(|| {
        let (mut sides, copies, _) = corrected_twice();
        sides[1].take_back_with(copies[1], Choice::Keep);
        assert_eq!(heal(&mut sides), format!("{TERMS} Sellers bear all fees. Buyers pay all duties."));
    });
}

#[test]
fn what_the_choice_original_deleted_on_one_copy_stays_away() {
    many_times(|| {
        let (mut sides, copies, _) = corrected_twice();
        let revert = sides[1].take_back_with(copies[1], Choice::Original);
        assert_eq!(heal(&mut sides), format!("{TERMS} fees"));
        sides[0].bring_back(revert);
        assert_eq!(heal(&mut sides), format!("{TERMS} Sellers bear all fees. Buyers pay all duties."));
    });
}

#[test]
fn what_the_choice_original_restored_on_one_copy_shows_once() {
    many_times(|| {
        let (mut sides, _, lee) = corrected_twice();
        sides[1].correct("max", "pay all duties", "owe levies");
        sides[1].take_back_with(lee, Choice::Original);
        let alone = sides[1].text();
        assert_eq!(heal(&mut sides), alone.replace("costs", "fees"));
    });
}

#[test]
fn a_choice_to_keep_a_correction_of_one_copy_holds() {
    many_times(|| {
        let (mut sides, _, lee) = corrected_twice();
        sides[1].correct("max", "duties", "duties due");
        sides[1].take_back_with(lee, Choice::Keep);
        assert_eq!(heal(&mut sides), format!("{TERMS} Sellers bear all fees. Buyers pay all duties due."));
    });
}

#[test]
fn corrections_hold_in_the_middle_of_copies_that_differ_at_both_ends() {
    let mut sides = ["days (of a valid invoice)", "days, of a valid invoice"].map(|insert| {
        let ([side], _) = took::<1>("days", insert);
        side
    });
    sides[0].correct("kim", "valid", "signed");
    sides[1].correct("lee", "invoice", "bill");
    let text = heal(&mut sides);
    assert!(text.contains("of a signed bill"), "{text}");
}

#[test]
fn a_revert_of_either_copy_reports_the_corrections_that_it_leaves() {
    let (mut sides, copies, _) = corrected_twice();
    heal(&mut sides);
    for copy in copies {
        let mut side = sides[0].clone();
        let revert = side.take_back(copy);
        assert_eq!(listed(&side, revert), listed_on_one_change());
    }
}

#[test]
fn the_run_of_either_copy_has_the_passages_that_a_revert_of_a_clause_needs() {
    let (mut sides, copies, _) = corrected_twice();
    heal(&mut sides);
    for run in copies {
        let ids: Vec<String> = sides[0].redline(run).unwrap().into_iter().map(|passage| passage.id).collect();
        let hunks = sides[0].preview(&Selection::Passages { run, ids }).map(|preview| preview.hunks);
        assert!(hunks.is_ok_and(|hunks| !hunks.is_empty()));
    }
}

#[test]
fn a_revert_that_came_before_the_copies_met_reports_the_corrections_of_both() {
    for side in 0..2 {
        many_times(|| {
            let (mut sides, copies, _) = corrected_twice();
            let revert = sides[side].take_back(copies[side]);
            heal(&mut sides);
            assert_eq!(listed(&sides[0], revert), listed_on_one_change());
        });
    }
}

/// What reviewers do to the run of one copy, and how the text reads after each step.
fn reviewed(sides: &mut [Document], run: RunId, way: usize) -> Vec<(String, usize, usize)> {
    let mut seen = Vec::new();
    let mut note = |sides: &mut [Document]| {
        seen.push((heal(sides), sides[0].redline(run).unwrap().len(), sides[0].places().kept.len()));
    };
    note(sides);
    let ids: Vec<String> = sides[0].redline(run).unwrap().into_iter().map(|passage| passage.id).collect();
    let (choice, whole) = ([Choice::Exact, Choice::Keep, Choice::Original][way % 3], Selection::Runs(vec![run]));
    let (selection, choices) = match way / 3 {
        0 => (whole, Choices { contested: choice, ..Choices::default() }),
        1 => (whole, Choices { named: vec![(ids[0].clone(), choice)], ..Choices::default() }),
        _ => (Selection::Passages { run, ids }, Choices { contested: choice, ..Choices::default() }),
    };
    let revert = sides[0].revert_with(&selection, &choices, &fresh("reviewer"), None).unwrap().id.run;
    let at_once = sides[0].text();
    note(sides);
    assert_eq!(sides[0].text(), at_once);
    sides[1]
        .revert_with(
            &selection,
            &Choices { contested: Choice::Original, ..Choices::default() },
            &fresh("reviewer"),
            None,
        )
        .unwrap();
    note(sides);
    sides[1].bring_back(revert);
    note(sides);
    seen
}

#[test]
fn choices_about_either_copy_come_to_what_they_would_on_one_change() {
    for (way, copy) in (0..9).flat_map(|way| [(way, 0), (way, 1)]) {
        let (one, only) = corrected_as_one();
        let (mut sides, copies, _) = corrected_twice();
        assert_eq!(reviewed(&mut sides, copies[copy], way), reviewed(&mut [one.clone(), one], only, way), "{way}");
    }
}

#[test]
fn a_keep_of_either_copy_beats_a_revert_at_the_same_time() {
    for copy in 0..2 {
        let (mut sides, copies, _) = corrected_twice();
        let kept = heal(&mut sides);
        sides[0].take_back(copies[copy]);
        sides[1].take_back_with(copies[copy], Choice::Keep);
        assert_eq!(heal(&mut sides), kept);
    }
}

#[test]
fn a_redline_shows_each_typed_letter_once() {
    for seed in 0..150 {
        let (sides, runs) = typed_at_random(seed, &[]);
        for passage in runs.into_iter().flat_map(|run| sides[0].redline(run).unwrap()) {
            let letters = |text: &str| text.chars().filter(char::is_ascii_lowercase).count();
            assert!(letters(&passage.written) <= letters(&passage.present), "{passage:?}");
        }
    }
}

#[test]
fn a_runs_last_change_does_not_depend_on_whether_its_close_or_an_aside_came_first() {
    for (undoer, word) in [0, 1].into_iter().flat_map(|undoer| ["hand", "fax", "mail"].map(|word| (undoer, word))) {
        let mut first = created(TERMS);
        let run = first.begin("agent");
        let mut sides = [first.clone(), first];
        sides[1].correct("lawyer", "post", word);
        let copies = sides.each_mut().map(|side| side.swap(run, "thirty", "sixty", Some(key())));
        sides[undoer].ctrl_z(copies[undoer], false);
        let before = sides[undoer].clone();
        sides[undoer].close_run(run, 0).unwrap();
        sides[1 - undoer].pull(&before);
        sides[1 - undoer].reconciled();
        heal(&mut sides);
        assert_eq!(sides[0].run(run).unwrap().last, sides[1].run(run).unwrap().last);
    }
}

/// Replicas that each took the keyed create, with tokens of different kinds.
fn imported_twice() -> [Document; 2] {
    [AuthorKind::Person, AuthorKind::Admin].map(|kind| {
        let mut side = Document::new();
        side.create(&Signature { kind, ..signed("ada", NONCE.replace(NONCE.get() + 1)) }, TERMS, &[], Some(key()))
            .unwrap();
        side
    })
}

#[test]
fn a_text_that_was_imported_twice_shows_once_with_the_edits_of_each_side() {
    for edited in 0..4 {
        many_times(|| {
            let (mut sides, mut wanted, mut runs) = (imported_twice(), TERMS.to_owned(), Vec::new());
            for (side, (find, insert)) in [("thirty", "sixty"), ("post", "post or fax")].into_iter().enumerate() {
                if edited >> side & 1 == 1 {
                    runs.push(sides[side].correct("lee", find, insert).run);
                    wanted = wanted.replace(find, insert);
                }
            }
            assert_eq!(heal(&mut sides), wanted);
            runs.push(sides[0].correct("kim", "Pay", "Settle").run);
            assert_eq!(heal(&mut sides), wanted.replace("Pay", "Settle"));
            for run in runs {
                let revert = sides[1].take_back(run);
                assert_eq!(sides[1].report(revert).unwrap().kept, []);
            }
            assert_eq!(heal(&mut sides), TERMS);
        });
    }
}

#[test]
fn imports_stay_as_they_are_once_someone_has_deleted_one_under_earlier_rules() {
    for deleted in [0, TERMS.len()] {
        let [mut early, other] = imported_twice();
        early.pull(&other);
        let mut sides = [early.clone(), early];
        sides[0].reconciled();
        let old = Box::new(Opening { rules: 2, ..Opening::new(Role::Edits, &fresh("lee")) });
        let mut bytes = Bytes::new();
        sides[1].history.header_at(&Place::Opens(old.clone()), [].into_iter(), None, |_| unreachable!(), &mut bytes);
        let path = Path::opening(&sides[1].history);
        Namer::writing(&sides[1].history, &path, &[]).operation(&Operation::default()).write(old.format, &mut bytes);
        let opening = Change::seal(bytes, None, 1);
        sides[1].receive(&opening).unwrap();
        let (run, mut operation) = (sides[1].history.find_run(opening.id().run).unwrap(), Operation::default());
        sides[1].view().each_visible(deleted as u32..(deleted + TERMS.len()) as u32, |slots| operation.delete(slots));
        let footing = sides[1].footing(run, None).unwrap();
        sides[1].write_one(&footing, &operation, None, Ok(())).unwrap();
        assert_eq!(heal(&mut sides), TERMS);
    }
}

#[test]
fn one_undo_lifts_the_reverts_that_two_reviewers_made_of_a_copy_each() {
    for (by_span, is_race, undone) in
        [(false, true), (true, true), (true, false)].into_iter().flat_map(|(a, b)| [(a, b, 0), (a, b, 1)])
    {
        many_times(|| {
            let (mut sides, copies) = took::<2>("thirty days", "sixty days net");
            let reverts = [0, 1].map(|side| {
                if side == 1 && !is_race {
                    heal(&mut sides);
                }
                let (first, last) = (copies[side], copies[side]);
                let selection =
                    if by_span { Selection::Span { first, last } } else { Selection::Runs(vec![first.run]) };
                sides[side].revert(&selection, &fresh("reviewer"), None).unwrap().id.run
            });
            assert_eq!(heal(&mut sides), TERMS);
            let undo = sides[0].bring_back(reverts[undone]);
            assert_eq!(heal(&mut sides), TERMS.replace("thirty days", "sixty days net"));
            sides[1].bring_back(undo);
            assert_eq!(heal(&mut sides), TERMS);
        });
    }
}

#[test]
fn an_undo_leaves_the_revert_of_another_copys_run_that_holds_more() {
    many_times(|| {
        let (mut sides, copies) = took::<2>("thirty", "sixty");
        sides[1].swap(copies[1].run, "post", "fax", None);
        let reverts = [0, 1].map(|side| sides[side].take_back(copies[side].run));
        heal(&mut sides);
        sides[0].bring_back(reverts[0]);
        assert_eq!(heal(&mut sides), TERMS);
    });
}

#[test]
fn taking_back_a_paste_that_was_written_again_returns_its_sentence() {
    const MOVED: &str = " Tax is extra.";
    many_times(|| {
        let (mut sides, _) = took::<2>("days.", "days. Tax is extra. Ohio law applies.");
        let lee = sides[0].begin("lee");
        sides[0].swap(lee, MOVED, "", None);
        let paste = sides[0].swap(lee, "post.", &format!("post.{MOVED}"), None);
        sides[1].correct("kim", "Ohio", "Utah");
        let moved = heal(&mut sides);
        let selection = Selection::Span { first: paste, last: paste };
        let revert = sides[0].revert(&selection, &fresh("reviewer"), None).unwrap().id.run;
        assert_eq!(heal(&mut sides), TERMS.replace("days.", "days. Tax is extra. Utah law applies."));
        sides[1].bring_back(revert);
        assert_eq!(heal(&mut sides), moved);
    });
}

#[test]
fn every_move_in_a_copy_holds_in_whatever_order_the_replicas_meet() {
    const SENTENCES: [&str; 3] = [" Tax is extra.", " Fees are due.", " Keep all backups."];
    for seed in (0..20).chain([123, 155, 258]) {
        NONCE.set(seed * 10 + 1);
        let rng = &mut Rng::with_seed(seed);
        let ([first, second], _) =
            took::<2>("days.", "days. Fees are due. Tax is extra. Ohio law applies. Keep all backups.");
        let mut sides = [second.clone(), first, second.clone(), second];
        let lee = sides[1].begin("lee");
        for sentence in &SENTENCES[..rng.usize(1..4)] {
            sides[1].swap(lee, sentence, "", None);
            let end = sides[1].text().len();
            sides[1].splice(lee, end, 0, sentence);
        }
        sides[0].correct("ada", "Ohio", "Utah");
        let wanted = sides[1].text().replace("Ohio", "Utah");
        for _ in 0..rng.usize(..30) {
            let (to, from) = (rng.usize(..4), rng.usize(..4));
            let changes = sides[from].changes_for(&sides[to]);
            let count = if rng.bool() { changes.len() } else { rng.usize(..=changes.len()) };
            for change in &changes[..count] {
                sides[to].receive(change).unwrap();
                if rng.bool() {
                    sides[to].reconciled_on((to == 0).then_some("ada"));
                }
            }
        }
        assert_eq!(heal_with(&mut sides, &["ada"]), wanted, "seed {seed}");
    }
}

/// Faults that are known. Each test states what is right, and loses its mark with the fault.
mod open {
    use super::*;

    #[test]
    #[should_panic = "known-8"]
    fn a_laptop_alone_shows_what_others_did_to_each_copy() {
        let ([mut laptop, mut server], _) = took::<2>("days", "days of a valid invoice");
        laptop.correct("kim", "valid", "signed");
        server.correct("lee", "invoice", "bill");
        laptop.pull(&server);
        laptop.reconciled_on(Some("ada"));
        assert_eq!(laptop.text(), TERMS.replace("days", "days of a signed bill"), "known-8");
    }
}
