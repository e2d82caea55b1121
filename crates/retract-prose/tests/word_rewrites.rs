//! A rewrite of a Word document leaves each line in its cell, and each clause its number.

use retract_prose::{Difference, LookError, Mark, Note, Page, Restated, RewriteError};

/// Each line has a look of its own, by which its mark is known again. Spaces before a number give its level.
fn page(lines: &[(&str, u32, Option<&str>)]) -> Page {
    let (mut text, mut notes) = (String::new(), Vec::new());
    for (look, &(words, flow, number)) in (0..).zip(lines) {
        text.extend([words, "\n"]);
        let level = number.map(|it| 1 + it.matches(' ').count() as u8);
        let mark = Mark { flow, look, level, number: number.map(|it| it.trim().into()), ..Mark::default() };
        notes.push((text.chars().count() - 1, Note::Mark(mark)));
    }
    Page::of_word(text, notes)
}

fn numbered(lines: &[(&str, u32, Option<&str>)]) -> String {
    lines
        .iter()
        .map(|(words, _, number)| format!("{} {words}\n", number.unwrap_or("")).trim_start().to_owned())
        .collect()
}

/// The new text, and for each of its lines the old one whose mark it has.
fn rewritten(page: &Page, steps: &[Difference]) -> (String, Vec<usize>) {
    let (text, ends) = (page.after(steps).text, |text: &str| Vec::from_iter(text.match_indices('\n').map(|it| it.0)));
    let follow = |at: usize| steps.iter().try_fold(at, |at, step| step.follow(at));
    let staying =
        Vec::from_iter(ends(&page.text).into_iter().map(follow).zip(0..).filter_map(|(at, line)| Some((at?, line))));
    let marks = ends(&text).into_iter().map(|end| staying.iter().filter(|it| it.0 >= end).min().unwrap().1).collect();
    (text, marks)
}

#[test]
fn seeded_values_stay_in_their_cells() {
    let mut refused = 0;
    for seed in 0..2_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let value =
            |rng: &mut fastrand::Rng| rng.choice(["Nil", "$20", "$30", "Buyer pays", "Seller pays", ""]).unwrap();
        let mut lines = vec![("Costs. These apply.", 0, Some("1."))];
        lines.extend((1..=6).map(|flow| (value(&mut rng), flow, None)));
        lines.extend([("Tax is extra.", 0, None), ("Law. English.", 0, Some("2."))]);
        let old = page(&lines);
        (0..rng.usize(1..5)).for_each(|_| lines[rng.usize(1..=6)].0 = value(&mut rng));
        let wanted = page(&lines).text;
        let clause = format!("1. {}", wanted.strip_suffix("\nLaw. English.\n").unwrap());
        let outline = old.outline();
        let by_clause = old.rewrite_clause(&outline, &outline[0], &clause, 0..old.text.len(), &[]);
        refused += usize::from(by_clause.is_err());
        for Restated { steps, .. } in by_clause.into_iter().chain([old.rewrite(&wanted, &[]).unwrap()]) {
            assert_eq!(rewritten(&old, &steps), (wanted.clone(), Vec::from_iter(0..9)), "seed {seed}: {:?}", old.text);
        }
    }
    // A cell can read like a lost heading, which no rewrite drops unasked.
    assert!(refused < 400, "{refused} were refused");
}

#[test]
fn only_the_line_that_was_written_with_a_number_gets_one() {
    let old = page(&[
        ("Fees", 0, Some("1.")),
        ("Exclusivity", 0, Some("2.")),
        ("The Buyer buys from nobody else during the term.", 0, None),
        ("Law", 0, Some("3.")),
    ]);
    for new in [
        "[Reserved]",
        "Reserved.",
        "The Buyer buys from anybody during the term.",
        "Freedom\nEach side may deal with others.\nAlways.",
        "Freedom\nEach side may deal with others",
    ] {
        let (text, marks) = rewritten(&old, &old.rewrite(&format!("1. Fees\n2. {new}\n3. Law\n"), &[]).unwrap().steps);
        let wanted = [vec![0, 1], vec![2; new.lines().count() - 1], vec![3]].concat();
        assert_eq!((text, marks), (format!("Fees\n{new}\nLaw\n"), wanted));
    }
}

#[test]
fn a_number_that_stands_twice_retypes_no_other_line() {
    let lines = [
        ("Charges means:", 0, Some("1.1")),
        ("the licence fee; and", 0, Some("(a)")),
        ("any travel costs.", 0, Some("(b)")),
        ("Setup", 1, None),
        ("100", 2, None),
        ("The Buyer shall pay:", 0, Some("1.2")),
        ("each invoice:", 0, Some("(a)")),
        ("within thirty days;", 0, Some(" (a)")),
        ("by bank transfer;", 0, Some(" (b)")),
        ("interest on late sums.", 0, Some("(b)")),
        ("costs of recovery.", 0, Some("(c)")),
        ("English law applies.", 0, Some("1.3")),
    ];
    for (gone, renumbers) in (0..lines.len()).map(|gone| (gone, false)).chain([(9, true)]) {
        let (old, mut rest) = (page(&lines), lines.to_vec());
        if renumbers {
            rest[10].2 = Some("(b)");
        }
        rest.remove(gone);
        let steps = old.rewrite(&numbered(&rest), &[]);
        let marks = Vec::from_iter((0..lines.len()).filter(|&line| line != gone));
        assert_eq!(rewritten(&old, &steps.unwrap().steps), (page(&rest).text, marks));
    }
}

#[test]
fn a_clause_moves_past_one_that_is_rewritten_under_its_number() {
    let lines = [
        ("The Buyer shall pay each invoice within thirty days of its date.", 0, Some("1.")),
        ("Exclusivity", 0, Some("2.")),
        ("The Buyer buys from nobody else during the term.", 0, None),
        ("This agreement and all disputes about it are governed by English law.", 0, Some("3.")),
        ("Notices are given in writing, by hand or by recorded delivery.", 0, Some("4.")),
        ("Signed by both.", 0, None),
    ];
    let new = [(lines[2].0, 0, Some("2.")), lines[3], lines[4], lines[0], lines[5]];
    let steps = page(&lines).rewrite(&numbered(&new), &[]).unwrap().steps;
    assert_eq!(rewritten(&page(&lines), &steps), (page(&new).text, vec![1, 3, 4, 0, 5]));
}

#[test]
fn a_deleted_reference_does_not_take_the_place_of_typed_words() {
    let (gone, typed) =
        ("Changes follow Annex \u{fffc} below.\n", "Tests must meet Annex 1 below, at no cost to the Buyer.\n");
    let old = Page::of_word([gone, typed].concat(), vec![(21, Note::Object("1".into()))]);
    for new in [typed, &typed.replace("Buyer", "Seller")] {
        assert_eq!(old.after(&old.rewrite(new, &[]).unwrap().steps).text, new);
    }
}

#[test]
fn sentences_in_any_order_are_moved_with_their_own_references() {
    let all = [
        "The Supplier shall deliver the goods under \u{fffc}.",
        "The Buyer shall pay the fee under \u{fffc}.",
        "The Buyer shall pay interest under \u{fffc}.",
        "Notice must be given as \u{fffc} requires.",
        "No set-off is allowed by \u{fffc}, whatever the cause.",
    ];
    let text = |order: &[usize], cut: usize| {
        let [first, second] =
            [&order[..cut], &order[cut..]].map(|it| Vec::from_iter(it.iter().map(|&it| all[it])).join(" "));
        format!("Duties come first. {first}\n{second} Rights come last.\n")
    };
    let objects =
        |text: &str| Vec::from_iter(text.chars().zip(0usize..).filter(|it| it.0 == '\u{fffc}').map(|it| it.1));
    let old = text(&[0, 1, 2, 3, 4], 3);
    let page = Page::of_word(old.clone(), objects(&old).into_iter().map(|at| (at, Note::Object("1".into()))).collect());
    for seed in 0..300 {
        let (mut rng, mut order) = (fastrand::Rng::with_seed(seed), vec![0, 1, 2, 3, 4]);
        rng.shuffle(&mut order);
        let drops = rng.bool();
        order.truncate(5 - usize::from(drops));
        let new = text(&order, rng.usize(1..order.len()));
        let steps = page.rewrite(&new, &[]).unwrap().steps;
        let follow = |&own: &usize| steps.iter().try_fold(objects(&old)[own], |at, step| step.follow(at));
        assert_eq!(page.after(&steps).text, new, "seed {seed}");
        assert_eq!(order.iter().map(follow).collect::<Option<Vec<_>>>(), Some(objects(&new)), "seed {seed}");
        let retypes =
            |step: &Difference| matches!(step, Difference::Splice(it) if it.insert.contains(char::is_alphabetic));
        assert!(!steps.iter().any(retypes), "seed {seed}: {new:?} by {steps:?}");
    }
}

#[test]
fn no_sentence_is_typed_anew_however_the_lines_are_cut() {
    let all = [
        "Notices must be in writing.",
        "Taxes are charged in addition.",
        "Interest accrues at 4 percent a year.",
        "Each party keeps its own records.",
        "The Seller shall bear the risk until delivery.",
        "The Seller shall pay within 30 days of receipt.",
        "No waiver is implied by delay.",
        "Disputes go to the courts of London.",
    ];
    for seed in 0..3_000 {
        let (mut rng, is_word) = (fastrand::Rng::with_seed(seed), seed % 2 == 0);
        let lay_out = |sentences: &[&str], rng: &mut fastrand::Rng| {
            let gaps = [" ", if is_word { "\n" } else { "\n\n" }];
            String::from_iter(sentences.iter().flat_map(|it| [it, gaps[rng.usize(..2)]])).trim_end().to_owned() + "\n"
        };
        let (old, mut order) = (lay_out(&all, &mut rng), all.to_vec());
        for _ in 0..rng.usize(1..4) {
            let moved = order.remove(rng.usize(..all.len()));
            order.insert(rng.usize(..all.len()), moved);
        }
        order.truncate(all.len() - rng.usize(..2));
        let new = lay_out(&order, &mut rng).replace(" 4 ", if rng.bool() { " 5 " } else { " 4 " });
        let page = match is_word {
            true => page(&Vec::from_iter(old.lines().map(|it| (it, 0, None)))),
            false => Page::from(&old),
        };
        let steps = page.rewrite(&new, &[]).unwrap().steps;
        assert_eq!(page.after(&steps).text, new, "seed {seed}");
        // A line of one sentence that is moved and reworded is written anew.
        let is_alone = |text: &str, figure| text.lines().any(|it| it == all[2].replace('4', figure));
        let moving = all.iter().filter(|&&it| it != all[2] || !is_alone(&old, "4") || !is_alone(&new, "5"));
        for part in moving.flat_map(|it| it.split(" 4 ")) {
            let (was, Some(now)) = (old.find(part).unwrap(), new.find(part)) else { continue };
            let follow = |at: usize| steps.iter().try_fold(was + at, |at, step| step.follow(at));
            let stays = (0..part.trim_end_matches('.').len()).all(|at| follow(at) == Some(now + at));
            assert!(stays, "seed {seed}: {part:?} from {old:?} to {new:?} by {steps:?}");
        }
    }
}

#[test]
fn a_plain_text_that_could_drop_either_reference_is_refused() {
    let page = |text: &str, shown: [&str; 2]| {
        let objects = text.chars().zip(0..).filter(|it| it.0 == '\u{fffc}').zip(shown);
        Page::of_word(text.into(), objects.map(|((_, at), shown)| (at, Note::Object(shown.into()))).collect())
    };
    for gap in [" ", "\n"] {
        let cites = format!("Fees are due under \u{fffc}.{gap}");
        let (old, new) = (format!("Pay now.{gap}{cites}{cites}Add tax.\n"), format!("Pay now.{gap}{cites}Add tax.\n"));
        let refusal = page(&old, ["2", "3"]).rewrite(&new, &[]).err();
        assert_eq!(refusal, Some(RewriteError::Look(LookError::WhichObject)));
        assert!(page(&old, ["2", "2"]).rewrite(&new, &[]).is_ok());

        // A view says which, and so does a sentence between them.
        let apart = format!("{cites}Pay now.{gap}{cites}Add tax.\n");
        for (old, written) in [(&old, new.replace('\u{fffc}', "3")), (&apart, new.clone())] {
            let steps = page(old, ["2", "3"]).rewrite(&written, &[]).unwrap().steps;
            let second = old[..old.rfind('\u{fffc}').unwrap()].chars().count();
            assert_eq!(steps.iter().try_fold(second, |at, step| step.follow(at)), new.find('\u{fffc}'));
        }
    }
}

#[test]
#[should_panic = "it is typed anew"]
fn a_line_of_one_sentence_that_is_moved_and_reworded_keeps_its_words() {
    let [moved, rest] = ["Interest accrues at 4 percent a year.\n", "Notices must be in writing.\nTaxes are extra.\n"];
    let steps =
        Page::from([moved, rest].concat()).rewrite(&[rest, &moved.replace('4', "5")].concat(), &[]).unwrap().steps;
    assert_eq!(steps.iter().try_fold(0, |at, step| step.follow(at)), Some(rest.len()), "it is typed anew");
}
