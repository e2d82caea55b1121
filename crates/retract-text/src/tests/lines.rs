//! Paragraphs that races and reverts must not join, or leave empty.

use super::replica::{created, signed};
use crate::change::Role;
use crate::local::{Effect, Link, Operation};
use crate::{Action, Change, Choice, Choices, Document, Edit, KeptKind, OwnUndo, RunId, Selection, Splice, Step, Unit};

/// Offsets, deleted lengths and new text.
pub(super) type Splices = Vec<(usize, usize, String)>;

pub(super) fn keys(at: usize, text: &str) -> Splices {
    (at..).zip(text.chars()).map(|(at, key)| (at, 0, key.into())).collect()
}

/// Each of two servers takes the other's edits one at a time. Gives the text then, and after a revert of either run.
pub(super) fn raced(text: &str, work: [&Splices; 2]) -> [String; 3] {
    let mut first = created(text);
    let runs = ["ann", "bob"].map(|author| first.start(author));
    let states = [0, 1].map(|side| {
        let mut document = first.clone();
        Vec::from_iter(work[side].iter().map(|(at, delete, insert)| {
            document.splice(runs[side], *at, *delete, insert);
            document.clone()
        }))
    });
    let [mut both, other] = [0, 1].map(|side| {
        let mut server: Document = states[side].last().unwrap().clone();
        for state in &states[1 - side] {
            server.pull(state);
            while server.reconcile().is_some() {}
        }
        server
    });
    assert_eq!(both.text(), other.text(), "{work:?}");
    both.pull(&other);
    assert!(both.reconcile().is_none());
    both.assert_invariants();
    both.verify().unwrap();
    let [without_ann, without_bob] = runs.map(|run| {
        let mut copy = both.clone();
        copy.take_back(run);
        copy.text()
    });
    [both.text(), without_ann, without_bob]
}

/// The ways to delete a line of `len` characters, after which come `gap` line ends.
fn deletions(start: usize, len: usize, gap: usize) -> Vec<Splices> {
    let cut = |at, len| (at, len, String::new());
    let backspaces = |from: usize, len| Vec::from_iter((from..from + len).rev().map(|at| cut(at, 1)));
    let ways = |from| {
        let words_first = [vec![cut(start, len)], backspaces(from, gap)].concat();
        [vec![cut(from, len + gap)], backspaces(from, len + gap), vec![cut(from, 1); len + gap], words_first]
    };
    [ways(start), ways(start - gap)].concat()
}

#[test]
fn words_that_race_the_deletion_of_their_paragraph_keep_its_line() {
    for gap in ["\n", "\n\n"] {
        let text = |middle: &str| format!("Fees are due.{gap}{middle}{gap}Law applies.{gap}");
        let (start, old) = ("Fees are due.".len() + gap.len(), "Tax is extra.");
        for deletion in deletions(start, old.len(), gap.len()) {
            for (at, hers) in [(old.len(), " Duty too."), ("Tax is ".len(), "not ")] {
                for typing in [keys(start + at, hers), vec![(start + at, 0, hers.into())]] {
                    let whole = text(&[&old[..at], hers, &old[at..]].concat());
                    let wanted = [text(hers), whole, format!("Fees are due.{gap}Law applies.{gap}")];
                    assert_eq!(raced(&text(old), [&deletion, &typing]), wanted, "{deletion:?} {typing:?}");
                }
            }
        }
    }
}

#[test]
fn a_join_stands_against_racing_words_and_yields_to_a_racing_paragraph() {
    let (text, join) = ("Fees are due.\nTax is extra.\n", vec![(13, 1, " ".into())]);
    assert_eq!(raced(text, [&join, &keys(13, " Pay.")])[0], "Fees are due. Pay. Tax is extra.\n");
    for typing in [keys(13, "\nPay."), keys(14, "Pay.\n"), vec![(13, 0, "\nPay.".into())]] {
        let apart = "Fees are due.\nPay.\nTax is extra.\n";
        assert_eq!(raced(text, [&join, &typing]), [apart, apart, "Fees are due. Tax is extra.\n"]);
    }
}

#[test]
fn a_deleter_who_has_only_received_racing_words_has_not_joined_them() {
    for (arrived, closes) in [(" ", false), (" Duty", true)] {
        let mut here = created("Fees are due.\nTax is extra.\nLaw applies.\n");
        let [ann, bob] = ["ann", "bob"].map(|author| here.start(author));
        let mut there = here.clone();
        here.splice(ann, 14, 14, "");
        there.splice(bob, 27, 0, arrived);
        here.pull(&there);
        _ = if closes { here.close_run(ann, 1).unwrap() } else { here.splice(ann, 0, 4, "Fees") };
        there.splice(bob, 27 + arrived.len(), 0, &" Duty too."[arrived.len()..]);
        here.pull(&there);
        while here.reconcile().is_some() {}
        assert_eq!(here.text(), "Fees are due.\n Duty too.\nLaw applies.\n");
    }
}

/// Each in a run of its own, one after the other. Gives the text after a revert of the first, which an undo must reverse.
pub(super) fn without_first(text: &str, work: &[Splices]) -> String {
    let mut document = created(text);
    let runs = Vec::from_iter(work.iter().zip(["ann", "bob"]).map(|(splices, author)| {
        let run = document.start(author);
        splices.iter().for_each(|(at, delete, insert)| _ = document.splice(run, *at, *delete, insert));
        run
    }));
    let before = document.text();
    let revert = document.revert(&Selection::Runs(vec![runs[0]]), &signed("rae", 1), None).unwrap().id.run;
    let after = document.text();
    document.undo(revert, &signed("rae", 2), None).unwrap();
    assert_eq!(document.text(), before);
    after
}

/// Cuts the words of `Tax is extra.` after `A.`, erases their line, and pastes them into a new one after `B.`.
fn move_by_hand() -> Splices {
    [(3, 13, ""), (2, 1, ""), (5, 0, "\n"), (6, 0, "Tax is extra.")].map(|(at, len, new)| (at, len, new.into())).into()
}

#[test]
fn a_paragraph_that_was_moved_without_its_end_goes_whole() {
    let added = vec![(3, 0, "Tax is extra.\n".into())];
    assert_eq!(without_first("A.\nB.\nC.\n", &[added, move_by_hand()]), "A.\nB.\nC.\n");
    let work = [move_by_hand(), keys(19, " Duty too.")];
    assert_eq!(without_first("A.\nTax is extra.\nB.\nC.\n", &work), "A.\nTax is extra. Duty too.\nB.\nC.\n");
}

#[test]
fn a_line_that_was_empty_before_is_empty_again() {
    let work = [keys(3, "Tax is extra."), vec![(7, 3, String::new())]];
    assert_eq!(without_first("A.\n\nB.\n", &work), "A.\n\nB.\n");
}

#[test]
fn a_clause_that_is_typed_before_a_heading_stays_out_of_a_section_that_returns() {
    for gap in ["\n", "\n\n"] {
        let lines = |lines: &[&str]| lines.join(gap) + gap;
        let [fees, new, tax, law] =
            [&["# Fees", "1.1 Pay."][..], &["1.2 Pay now."], &["# Tax", "2.1 None."], &["# Law"]].map(lines);
        let work = [vec![(fees.len(), tax.len(), String::new())], keys(fees.len(), &new)];
        assert_eq!(without_first(&format!("{fees}{tax}{law}"), &work), [fees, new, tax, law].concat());
    }
}

#[test]
fn racing_words_after_a_slip_keep_the_line() {
    let (text, deletion) = ("A.\nTax is extra.\nB.\n", vec![(3, 14, String::new())]);
    let slip = [keys(16, " D"), vec![(17, 1, String::new()), (16, 1, String::new())]].concat();
    assert_eq!(raced(text, [&deletion, &[slip, keys(16, " So.")].concat()])[0], "A.\n So.\nB.\n");
}

fn stranded(document: &Document) -> Vec<String> {
    let kept = document.places().kept.into_iter();
    kept.filter(|it| it.kind == KeptKind::Stranded).map(|it| it.text).collect()
}

/// Bob types, erases and presses Ctrl-Z in a paragraph that Ann deletes. Three servers hear of it, and of each other, in any order.
#[test]
fn a_deleted_paragraph_has_a_line_and_a_mark_just_while_racing_words_are_left() {
    for seed in 0..400 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (gap, old) = (["\n", "\n\n"][rng.usize(..2)], "Tax is extra.");
        let (head, tail) = (format!("Fees are due.{gap}"), format!("Law applies.{gap}"));
        let (line, is_hers) = (format!("{old}{gap}"), rng.bool());
        let mut first = created(&[&*head, if is_hers { "" } else { &line }, &tail].concat());
        let [ann, bob] = ["ann", "bob"].map(|author| first.open_run(&signed(author, seed), None).unwrap().id.run);
        if is_hers {
            first.splice(ann, head.len(), 0, &line);
        }
        let mut all = vec![first; 5];
        let deletion = rng.choice(deletions(head.len(), old.len(), gap.len())).unwrap();
        deletion.iter().for_each(|&(at, delete, _)| _ = all[0].splice(ann, at, delete, ""));
        let (caret, mut typed, mut done) = (head.len() + [0, 7, old.len()][rng.usize(..3)], String::new(), Vec::new());
        for _ in 0..rng.usize(1..7) {
            let (before, end) = (typed.clone(), caret + typed.len());
            match rng.u8(..5) {
                0 if let Some((id, before)) = done.pop() => {
                    let undo = OwnUndo { run: bob, base: None, first: id, last: id, redo: false, key: None };
                    (_, typed) = (all[1].undo_own(&undo).unwrap(), before);
                }
                1 | 2 if typed.pop().is_some() => done.push((all[1].splice(bob, end - 1, 1, "").id, before)),
                _ => {
                    typed.push('x');
                    done.push((all[1].splice(bob, end, 0, "x").id, before));
                }
            }
        }
        let lacking = |all: &[Document], from: usize, to: usize| all[from].changes_for(&all[to]);
        while (2..5).any(|to| (0..5).any(|from| !all[to].holds_all_of(&all[from]))) {
            let (from, to) = (rng.usize(..5), rng.usize(2..5));
            let is_new = |change: &Change| all[to].history.find_change(&change.id()).is_err();
            for change in Vec::from_iter(lacking(&all, from, to).into_iter().filter(is_new).take(rng.usize(1..6))) {
                all[to].receive(&change).unwrap();
            }
            while all[to].reconcile().is_some() {}
        }
        let middle = if typed.is_empty() { String::new() } else { format!("{typed}{gap}") };
        for server in &all[2..] {
            assert_eq!(server.text(), [&*head, &middle, &tail].concat(), "seed {seed}");
            assert_eq!(stranded(server), Vec::from_iter(typed.split_whitespace()), "seed {seed}");
        }
        all[2].verify().unwrap();
    }
}

impl Document {
    fn holds_all_of(&self, other: &Self) -> bool {
        self.history.find_version(&other.version()).is_ok()
    }
}

fn merged(text: &str, work: [&[(usize, usize, &str)]; 2]) -> Document {
    let [mut here, there] = [0, 1].map(|side| {
        let mut document = created(text);
        let run = document.start(["ann", "bob"][side]);
        work[side].iter().for_each(|&(at, delete, insert)| _ = document.splice(run, at, delete, insert));
        document
    });
    here.pull(&there);
    while here.reconcile().is_some() {}
    here
}

#[test]
fn the_mark_of_racing_words_needs_no_repair_and_can_be_settled() {
    for (text, cut) in [("A.\nTax is extra.\nB.\n", 14), ("A.\nTax is extra.\nB.\n", 13), ("A.\nTax is extra.\n", 14)] {
        let mut document = merged(text, [&[(3, cut, "")], &[(10, 0, "not ")]]);
        assert_eq!(stranded(&document), ["not"]);
        let plan = document.plan(&document.places().kept[0].id, Action::Leave, true).unwrap();
        document.settle(plan, &signed("rae", 1), None).unwrap();
        assert_eq!(document.places().spots, []);
    }
}

#[test]
fn words_beside_a_deleted_paragraph_are_not_marked() {
    let (text, cut) = ("A.\nTax is extra.\nB.\n", &[(3, 14, "")][..]);
    for typing in
        [(16, 0, "\nNew."), (17, 0, "New.\n"), (3, 0, "New.\n"), (2, 0, "\nNew."), (17, 2, "New."), (0, 2, "New.")]
    {
        assert_eq!(merged(text, [cut, &[typing]]).places().spots, [], "{typing:?}");
    }
    assert_eq!(merged(text, [&[(3, 4, "")], &[(16, 0, " So.")]]).places().spots, []);
    assert_eq!(merged("A.\n\nB.\n", [&[(3, 0, "x"), (3, 1, "")], &[(3, 0, "New.")]]).places().spots, []);
}

#[test]
fn a_replica_writes_no_change_that_others_would_refuse() {
    let mut document = created("A.\n");
    let run = document.start("ann");
    let operation = Operation::with([Link::Release, Link::Needs].map(|link| {
        let edit = document.splice(run, 0, 0, "B").id;
        Effect::Op(link, document.history.find_change(&edit).unwrap().0)
    }));
    let written = document.open(Role::Attributes, &signed("ann", 1), &[operation], None);
    document.verify().unwrap();
    assert!(written.is_err());
}

#[test]
fn a_clause_that_is_typed_before_a_moved_one_stays_when_that_goes_back() {
    let moved = vec![(7, 5, String::new()), (13, 0, "Tax.\n".into())];
    let work = [moved, keys(13, "New one.\n")];
    assert_eq!(without_first("# Fees\nTax.\n# Law\nOhio.\n", &work), "# Fees\nTax.\n# Law\nNew one.\nOhio.\n");
}

#[test]
fn a_hidden_last_sentence_moves_with_the_words_of_its_paragraph() {
    let hidden = vec![(16, 10, String::new())];
    let enter_first = [(3, 13, ""), (6, 0, "\n"), (7, 0, "Tax is extra."), (2, 1, "")];
    for moved in [move_by_hand(), enter_first.map(|(at, len, new)| (at, len, new.into())).into()] {
        let text = without_first("A.\nTax is extra. Duty too.\nB.\nC.\n", &[hidden.clone(), moved]);
        assert_eq!(text, "A.\nB.\nTax is extra. Duty too.\nC.\n");
    }
}

#[test]
fn ctrl_z_and_redo_pass_through_each_step_of_a_move_by_hand() {
    let mut document = created("A.\nTax is extra.\nB.\nC.\n");
    let (run, mut steps) = (document.start("ann"), Vec::new());
    for (at, delete, insert) in move_by_hand() {
        steps.push((document.text(), document.splice(run, at, delete, &insert).id, document.text()));
    }
    assert_eq!(document.redline(run).unwrap().len(), 1);
    let back = steps.iter().rev().map(|(before, id, _)| (*id, false, before));
    for (id, redo, wanted) in back.chain(steps.iter().map(|(_, id, after)| (*id, true, after))) {
        document.undo_own(&OwnUndo { run, base: None, first: id, last: id, redo, key: None }).unwrap();
        assert_eq!(&document.text(), wanted);
    }
}

#[test]
fn a_colleague_who_races_the_paste_of_a_move_by_hand_joins_no_lines() {
    let moved = "A.\nB.\nTax is extra.\nC.\n";
    let races = [(1, (2, 1, ""), moved), (2, (0, 6, ""), "Tax is extra.\nC.\n"), (3, (5, 1, ""), moved)];
    for (seen, (at, delete, insert), wanted) in races {
        let mut here = created("A.\nTax is extra.\nB.\nC.\n");
        let ([ann, bob], mut there) = (["ann", "bob"].map(|author| here.start(author)), here.clone());
        for (done, (at, delete, insert)) in move_by_hand().into_iter().enumerate() {
            there = if done == seen { here.clone() } else { there };
            here.splice(ann, at, delete, &insert);
        }
        there.splice(bob, at, delete, insert);
        for [mut server, other] in [[here.clone(), there.clone()], [there, here]] {
            server.pull(&other);
            while server.reconcile().is_some() {}
            assert_eq!(server.text(), wanted, "after {seen} steps");
        }
    }
}

#[test]
fn original_gives_words_their_line_back_if_someone_has_deleted_it() {
    let old = "Tax is extra. Duty is due. Pay now.";
    let rewrites = [(0, old.len() - 1, "Comply"), (0, 14, ""), (14, 11, "Fines apply"), (26, 9, ""), (4, 2, "was")];
    for (gap, (at, delete, insert)) in ["\n", "\n\n"].into_iter().flat_map(|gap| rewrites.map(|it| (gap, it))) {
        let (start, len) = (2 + gap.len(), old.len() + insert.len() - delete);
        for deletion in deletions(start, len, gap.len()) {
            let mut document = created(&format!("A.{gap}{old}{gap}B.{gap}"));
            let [agent, lee] = ["agent", "lee"].map(|author| document.start(author));
            document.splice(agent, start + at, delete, insert);
            deletion.iter().for_each(|&(at, delete, _)| _ = document.splice(lee, at, delete, ""));
            let (before, mut settled) = (document.text(), document.clone());
            let revert = with_original(&mut document, agent);
            settled.take_back(agent);
            let plan = settled.plan(&settled.places().kept[0].id, Action::Restore, true).unwrap();
            settled.settle(plan, &signed("rae", 1), None).unwrap();
            // The choice is only for passages that are contested.
            for text in [settled.text()].into_iter().chain(Some(document.text()).filter(|it| *it != before)) {
                let lines = Vec::from_iter(text.split_terminator(gap));
                let is_apart = matches!(lines[..], ["A.", line, "B."] if line.contains(old[at..at + delete].trim()));
                assert!(is_apart, "{text:?} after {insert:?} and {deletion:?}");
            }
            document.bring_back(revert);
            assert_eq!(document.text(), before);
        }
    }
}

fn with_original(document: &mut Document, run: RunId) -> RunId {
    let choices = Choices { contested: Choice::Original, ..Choices::default() };
    document.revert_with(&Selection::Runs(vec![run]), &choices, &signed("rae", 1), None).unwrap().id.run
}

#[test]
fn original_leaves_two_lines_joined_if_someone_has_joined_them() {
    let mut document = created("Tax is extra. Pay now.\nB.\n");
    let [agent, lee] = ["agent", "lee"].map(|author| document.start(author));
    document.splice(agent, 0, 12, "Comply");
    document.splice(lee, 16, 1, " ");
    document.splice(lee, 0, 8, "");
    with_original(&mut document, agent);
    assert_eq!(document.text(), "Tax is extra. Pay now. B.\n");
}

#[test]
fn a_join_that_raced_a_revert_is_back_after_its_undo() {
    let added = Step::Typed(Splice { at: 22, delete: 0, insert: "\nNew one." });
    let moved = Step::Move { at: 13, len: 9, to: 35 };
    for (step, end) in [(added, 22), (moved, 13), (moved, 35)] {
        let mut here = created("Tax is extra. Pay now.\nLaw applies.\nEnd.\n");
        let [agent, lee] = ["agent", "lee"].map(|author| here.start(author));
        here.edit(&Edit { run: agent, base: None, steps: &[step], unit: Unit::Scalar, key: None }).unwrap();
        let mut there = here.clone();
        let revert = here.take_back(agent);
        there.splice(lee, end, 1, " ");
        here.pull(&there);
        while here.reconcile().is_some() {}
        assert_eq!(here.text().lines().count(), 3);
        here.bring_back(revert);
        while here.reconcile().is_some() {}
        assert_eq!(here.text(), there.text());
    }
}

#[test]
fn original_deletes_a_correction_in_a_new_paragraph_and_leaves_a_sentence_its_line() {
    let layouts = [("\n", "\nB.\n"), ("\n\n", "\n\nB.\n"), ("\n\n", "\n"), ("\n", "")];
    for ((gap, rest), settles) in layouts.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let edits =
            [(5, 8, "penalty", ""), (22, 0, " Tax is extra.", "Tax is extra."), (0, 22, "Interest", "Interest")];
        for (at, delete, insert, stays) in edits {
            let mut document = created(&format!("A.{rest}"));
            let [agent, lee] = ["agent", "lee"].map(|author| document.start(author));
            document.splice(agent, 2, 0, &format!("{gap}Late interest applies."));
            document.splice(lee, 2 + gap.len() + at, delete, insert);
            if settles {
                document.take_back(agent);
                let Some(place) = document.places().kept.pop() else { continue };
                let plan = document.plan(&place.id, Action::Restore, true).unwrap();
                document.settle(plan, &signed("rae", 1), None).unwrap();
            } else {
                with_original(&mut document, agent);
            }
            let wanted = format!("A.{}{stays}{rest}", if stays.is_empty() { "" } else { gap });
            assert_eq!(document.text().replace("\n ", "\n"), wanted, "{insert:?}, {settles}");
        }
    }
}

#[test]
fn an_undo_joins_no_lines_after_a_second_revert_of_the_line_between() {
    let mut document = created("A.\nB.\n");
    let [ann, bob] = ["ann", "bob"].map(|author| document.start(author));
    document.splice(ann, 3, 0, "New.\n");
    document.splice(bob, 2, 1, " ");
    let [first, second] = [ann, bob].map(|run| document.take_back(run));
    document.bring_back(first);
    document.take_back(ann);
    document.bring_back(second);
    assert_eq!(document.text(), "A.\nB.\n");
}

#[test]
fn hidden_items_and_paragraphs_move_with_their_clause() {
    for gap in ["\n", "\n\n"] {
        let lines = |lines: &[&str]| lines.join(gap) + gap;
        let [head, moved, next] =
            [&["1.1 Pay.", "2. Law"][..], &["2.1 Ohio law applies."], &["2.2 No jury sits."]].map(lines);
        for hidden in
            [&["(a) any loss;", "(b) any cost."][..], &["That is so in all cases."], &["(a) a loss.", "It is so."]]
                .map(lines)
        {
            let cut = vec![(head.len() + moved.len(), hidden.len(), String::new())];
            let work = [cut, vec![(head.len(), moved.len(), String::new()), (0, 0, moved.clone())]];
            let text = without_first(&format!("{head}{moved}{hidden}{next}"), &work);
            assert_eq!(text, format!("{moved}{hidden}{head}{next}"));
        }
    }
}

/// The last line has fewer ends than the others, so lines that move to or from there take those before them.
#[test]
fn what_is_added_to_a_clause_stays_with_it_when_a_move_at_the_end_goes_back() {
    let lines = ["1. Pay now.", "2. Send it.", "3. Keep it.", "4. Sign it."];
    for (end, added) in ["\n", ""].into_iter().flat_map(|end| [(end, " So it is."), (end, "\n\nSo it is.")]) {
        let first = lines.join("\n\n") + end;
        for (moved, (at, to)) in [(1, (11, 50)), (3, (37, 11))] {
            for (line, by_keys) in (0..4).flat_map(|line| [(line, false), (line, true)]) {
                let mut document = created(&first);
                let [agent, lee] = ["agent", "lee"].map(|author| document.start(author));
                let steps = &[Step::Move { at, len: 13, to }];
                document.edit(&Edit { run: agent, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
                let at = document.text().find(lines[line]).unwrap() + lines[line].len();
                let splices = if by_keys { keys(at, added) } else { vec![(at, 0, added.into())] };
                splices.iter().for_each(|(at, _, insert)| _ = document.splice(lee, *at, 0, insert));
                document.take_back(agent);
                // A paragraph after the moved lines is not part of them.
                if line != moved || !added.contains('\n') {
                    assert_eq!(document.text(), first.replace(lines[line], &[lines[line], added].concat()));
                }
            }
        }
    }
}

#[test]
fn a_paragraph_beside_a_new_last_one_keeps_the_blank_line_above_it() {
    let (last, wanted) = (vec![(2, 0, "\n\nLate fees.".into())], "A.\n\nTax.\n");
    for added in [vec![(2, 0, "\n\nTax.".into())], keys(2, "\n\nTax."), vec![(4, 0, "Tax.\n\n".into())]] {
        assert_eq!(without_first("A.\n", &[last.clone(), added]), wanted);
    }
    assert_eq!(without_first("A.\n", &[last, keys(14, " Tax.")]), "A.\n\n Tax.\n");
}

#[test]
fn additions_stay_in_place_around_a_paragraph_that_was_cut_and_pasted_last() {
    let (first, line) = ("Pay now.\n\nSend it by post.\n\nSign it.\n", "\n\nSend it by post.");
    let moved = vec![(8, line.len(), String::new()), (18, 0, line.into())];
    for (at, after, added) in [(18, "it.", "\n\nSo it is."), (36, "post.", " So it is.")] {
        for work in [keys(at, added), vec![(at, 0, added.into())]] {
            assert_eq!(without_first(first, &[moved.clone(), work]), first.replace(after, &[after, added].concat()));
        }
    }
}

#[test]
fn a_new_paragraphs_end_stays_if_a_move_to_the_end_has_left_it_to_another() {
    let mut document = created("1. Pay.\n\n2. Send.\n\n3. Keep.\n\n4. Sign.\n");
    let [agent, lee] = ["agent", "lee"].map(|author| document.start(author));
    document.splice(agent, 17, 0, "\n\nTax is due.");
    let steps = &[Step::Move { at: 7, len: 23, to: 50 }];
    document.edit(&Edit { run: lee, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
    document.take_back(agent);
    assert_eq!(document.text(), "1. Pay.\n\n3. Keep.\n\n4. Sign.\n\n2. Send.\n");
}

#[test]
fn a_revert_and_a_racing_deletion_that_take_all_of_a_line_leave_no_empty_one() {
    for gap in ["\n", "\n\n"] {
        let text = |lines: &[&str]| lines.join(gap) + gap;
        let mut reviewer = created(&text(&["Fees are due.", "Tax is extra.", "Law applies."]));
        let (start, agent) = (13 + gap.len(), reviewer.start("agent"));
        reviewer.splice(agent, start + 13, 0, " So is duty.");
        let mut lawyer = reviewer.clone();
        let revert = reviewer.take_back(agent);
        lawyer.run_of_splices("lee", &vec![(start, 14, String::new())]);
        for [mut server, other] in [[reviewer.clone(), lawyer.clone()], [lawyer, reviewer]] {
            server.pull(&other);
            while server.reconcile().is_some() {}
            assert_eq!(server.text(), text(&["Fees are due.", "Law applies."]));
            server.bring_back(revert);
            assert_eq!(server.text(), text(&["Fees are due.", "So is duty.", "Law applies."]));
        }
    }
}
