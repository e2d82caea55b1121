//! The last line of a text has fewer line ends than the others.

use retract_prose::{Difference, Side, find_quote, outline, relocate};

use super::lines::{Splices, keys, raced, without_first};
use super::replica::{created, fresh};
use crate::{Edit, Selection, Splice, Step, Unit};

const LINES: [&str; 4] = ["1. Pay now.", "2. Send it.", "3. Keep it.", "4. Sign it."];
const LAYOUTS: [(&str, &str); 5] = [("\n\n", "\n"), ("\n\n", ""), ("\n", ""), ("\r\n\r\n", "\r\n"), ("\n", "\n")];

/// The ways to move a line of a text, with the ends before it, to the end of another line.
fn moves(text: &str, gap: &str, line: &str, after: &str) -> [Splices; 2] {
    let (at, led) = (text.find(line).unwrap(), [gap, line].concat());
    let to = text.replacen(&led, "", 1).find(after).unwrap() + after.len();
    let cut = |at, len| (at, len, String::new());
    let by_hand = vec![
        cut(at, line.len()),
        cut(at - gap.len(), gap.len()),
        (to, 0, gap.into()),
        (to + gap.len(), 0, line.into()),
    ];
    [vec![cut(at - gap.len(), led.len()), (to, 0, led)], by_hand]
}

#[test]
fn what_a_revert_restores_or_removes_is_at_its_line_wherever_that_has_moved() {
    for (gap, tail) in LAYOUTS {
        let text = |lines: &[&str]| lines.join(gap) + tail;
        for (moved, after, order) in [(1, 3, [0, 2, 3, 1]), (3, 0, [0, 3, 1, 2]), (3, 2, [0, 1, 2, 3])] {
            for changed in 1..4 {
                let (longer, mut first) = (format!("{} So it is.", LINES[changed]), LINES);
                first[changed] = &longer;
                let end = text(&LINES).find(LINES[changed]).unwrap() + LINES[changed].len();
                for way in moves(&text(&LINES), gap, LINES[moved], LINES[after]) {
                    let work = [vec![(end, " So it is.".len(), String::new())], way];
                    assert_eq!(without_first(&text(&first), &work), text(&order.map(|it| first[it])), "{work:?}");
                }
                let added = format!("{gap}New one.");
                let with_new = text(&LINES).replace(LINES[changed], &[LINES[changed], &added].concat());
                for way in moves(&with_new, gap, LINES[moved], LINES[after]) {
                    let work = [vec![(end, 0, added.clone())], way];
                    assert_eq!(without_first(&text(&LINES), &work), text(&order.map(|it| LINES[it])), "{work:?}");
                }
            }
        }
    }
}

#[test]
fn a_line_that_has_moved_on_to_the_end_stays_there() {
    for (gap, tail) in LAYOUTS {
        let text = |order: [usize; 4]| order.map(|it| LINES[it]).join(gap) + tail;
        let [first, _] = moves(&text([0, 1, 2, 3]), gap, LINES[1], LINES[2]);
        for second in moves(&text([0, 2, 1, 3]), gap, LINES[1], LINES[3]) {
            assert_eq!(without_first(&text([0, 1, 2, 3]), &[first.clone(), second]), text([0, 2, 3, 1]));
        }
    }
}

#[test]
fn a_last_line_that_is_pasted_back_has_nothing_to_take_back() {
    for (gap, tail) in LAYOUTS {
        let text = LINES.join(gap) + tail;
        for way in moves(&text, gap, LINES[3], LINES[2]) {
            let mut document = created(&text);
            let run = document.run_of_splices("lee", &way);
            let revert = document.take_back(run);
            assert_eq!(document.effect(revert).unwrap(), [], "{way:?}");
        }
    }
}

#[test]
fn a_move_to_or_from_the_end_is_one_passage_that_can_be_taken_back() {
    for ((gap, tail), (line, after)) in LAYOUTS.into_iter().flat_map(|it| [(it, (1, 3)), (it, (3, 0))]) {
        let text = LINES.join(gap) + tail;
        for way in moves(&text, gap, LINES[line], LINES[after]) {
            let mut document = created(&text);
            let run = document.run_of_splices("lee", &way);
            let ids = Vec::from_iter(document.redline(run).unwrap().into_iter().map(|passage| passage.id));
            assert_eq!(ids.len(), 1, "{way:?}");
            let revert = document.revert(&Selection::Passages { run, ids }, &fresh("rae"), None).unwrap().id.run;
            assert_eq!((document.text(), document.report(revert).unwrap().kept), (text.clone(), Vec::new()), "{way:?}");
        }
    }
}

#[test]
fn a_hidden_sentence_of_a_deleted_last_line_stays_away() {
    for (gap, tail) in LAYOUTS {
        let work = [vec![(19 + gap.len(), 10, String::new())], vec![(11, 8 + gap.len(), String::new())]];
        assert_eq!(
            without_first(&format!("1. Pay now.{gap}Send it. So it is.{tail}"), &work),
            format!("1. Pay now.{tail}")
        );
    }
}

#[test]
fn a_paragraph_that_races_the_deletion_of_the_last_keeps_its_blank_line() {
    let (deletion, addition) = (vec![(2, 4, String::new())], vec![(2, 0, "\n\nNew.".into())]);
    let [both, without_deletion, without_addition] = raced("A.\n\nB.\n", [&deletion, &addition]);
    assert_eq!([both, without_deletion, without_addition], ["A.\n\nNew.\n", "A.\n\nNew.\n\nB.\n", "A.\n"]);
}

#[test]
fn any_two_moves_by_request_leave_whole_lines_when_one_is_taken_back() {
    let ways = Vec::from_iter((0..32).map(|it| (it % 4, it / 4 % 4, [Side::Before, Side::After][it / 16])));
    for ((gap, tail), first) in LAYOUTS.into_iter().flat_map(|layout| ways.iter().map(move |way| (layout, way))) {
        for second in &ways {
            let mut document = created(&(LINES.join(gap) + tail));
            let runs = [first, second].map(|&(line, other, side)| {
                let (run, text) = (document.start("mover"), document.text());
                let [line, other] = [line, other].map(|it| find_quote(&text, LINES[it], None).unwrap());
                let differences = relocate(&text, &outline(&text), &line, (side, &other)).unwrap_or_default();
                let steps = Vec::from_iter(differences.iter().map(|it| match *it {
                    Difference::Splice(ref it) | Difference::Restyle(ref it) => {
                        Step::Compared(Splice { at: it.at, delete: it.delete, insert: &it.insert })
                    }
                    Difference::Move { at, len, to } => Step::Move { at, len, to },
                }));
                document.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key: None }).unwrap();
                let redline = document.redline(run).unwrap();
                assert_eq!(redline.len(), steps.len().min(1), "{text:?} {steps:?} {redline:?}");
                run
            });
            for run in runs {
                let mut copy = document.clone();
                copy.take_back(run);
                let text = copy.text();
                let mut lines = Vec::from_iter(text.strip_suffix(tail).unwrap_or_default().split(gap));
                lines.sort_unstable();
                assert_eq!(lines, LINES, "{text:?} after {first:?} and {second:?}");
            }
        }
    }
}

#[test]
fn deleting_the_last_line_keeps_no_later_one_away_that_someone_else_has_deleted() {
    for deletion in [vec![(0, 9, String::new())], Vec::from_iter((0..9).rev().map(|at| (at, 1, String::new())))] {
        let mut document = created("Pay now.\nSend it by post.\n");
        let lee = document.run_of_splices("lee", &vec![(16, 8, String::new())]);
        let agent = document.run_of_splices("agent", &vec![(9, 9, String::new())]);
        deletion.iter().for_each(|&(at, delete, _)| _ = document.splice(lee, at, delete, ""));
        document.take_back(agent);
        assert_eq!(document.text(), "Send it.\n");
    }
}

#[test]
fn a_paragraph_that_races_the_deletion_of_the_last_ends_the_text_as_that_did() {
    for (gap, tail) in LAYOUTS.into_iter().filter(|it| !it.0.contains('\r')) {
        let (text, new) = (|lines: &[&str]| lines.join(gap) + tail, format!("New.{gap}"));
        let deletion = vec![(2, 2 + gap.len(), String::new())];
        for addition in [vec![(2 + gap.len(), 0, new.clone())], keys(2 + gap.len(), &new)] {
            let wanted = [&["A.", "New."][..], &["A.", "New.", "B."], &["A."]].map(text);
            assert_eq!(raced(&text(&["A.", "B."]), [&deletion, &addition]), wanted);
        }
    }
}

#[test]
fn a_line_that_is_typed_while_the_surplus_ends_go_keeps_its_gap() {
    for (gap, tail) in LAYOUTS.into_iter().filter(|it| !it.0.contains('\r')) {
        let mut server = created(&format!("A.{gap}B.{tail}"));
        let (mut typist, lee) = (server.clone(), server.start("lee"));
        server.splice(lee, 2, 2 + gap.len(), "");
        let kim = typist.start("kim");
        typist.splice(kim, 2 + gap.len(), 0, &format!("New.{gap}"));
        for (at, _, key) in keys(6 + gap.len(), &format!("{gap}More.")) {
            server.pull(&typist);
            while server.reconcile().is_some() {}
            typist.splice(kim, at, 0, &key);
        }
        server.pull(&typist);
        while server.reconcile().is_some() {}
        assert_eq!(server.text(), format!("A.{gap}New.{gap}More.{tail}"));
    }
}
