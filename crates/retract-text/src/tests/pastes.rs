//! Cuts, copies and pastes that meet others' edits: moved text that nobody deleted shows, once.

use fastrand::Rng;

use super::oracle::Oracle;
use super::replica::{created, fresh, signed};
use super::splices::{exactly, rewrite, type_keys};
use crate::{AuthorKind, Choice, Choices, Document, Edit, OwnUndo, RunId, Selection, Signature, Splice, Step, Unit};

const FEES: &str = "Fees. Pay in 30 days.\n";
const DATA: &str = "Data. Keep backups.\n";
const LAW: &str = "Law. English law governs.\n";

#[track_caller]
fn paste_at_end(document: &mut Document, run: RunId, insert: &str) {
    let at = document.text().chars().count();
    let written = exactly(document, run, Splice { at, delete: 0, insert });
    assert!(!document.is_adjusted(&written.id));
}

#[test]
fn what_others_write_where_a_cut_was_stays_there() {
    let (lines, sentence) = ("2. Cap is 60 fees.\n3. Notice is written.", "Cap is 60 fees. ");
    for (text, cut, bobs) in [
        (format!("1. Fees are due.\n{lines}\n4. Law.\n"), lines, "due.\n[|Reserved.]"),
        (format!("1. Pay in a week. {sentence}Interest runs.\n2. Law. "), sentence, "week[. I|, and i]"),
    ] {
        let mut document = created(&text.replace("60", "30"));
        let [agent, ann, bob] = ["agent", "ann", "bob"].map(|author| document.start(author));
        rewrite(&mut document, agent, "[30|60]");
        rewrite(&mut document, ann, &format!("[{cut}|]"));
        rewrite(&mut document, bob, bobs);
        paste_at_end(&mut document, ann, cut);
        let pasted = document.text();
        document.take_back(agent);
        assert_eq!(document.text(), pasted.replace("60", "30"), "it is still a move");
    }
}

#[test]
fn typing_that_raced_a_cut_comes_along_to_its_end() {
    let mut here = created(&[FEES, DATA, LAW].concat());
    let ([ann, bob], at) = (["ann", "bob"].map(|author| here.start(author)), FEES.len() + "Data. Keep".len());
    let mut there = here.clone();
    rewrite(&mut here, ann, &format!("[{DATA}|]"));
    type_keys(&mut there, bob, at, " full and");
    here.pull(&there);
    type_keys(&mut here, bob, FEES.len() + " full and".len(), " daily");
    let pasted = here.splice(ann, here.text().len(), 0, DATA);
    assert_eq!(here.text(), [FEES, LAW, "Data. Keep full and daily backups.\n"].concat());
    assert!(here.is_adjusted(&pasted.id));
}

/// The text once two replicas have met, which every way of reading their changes must give.
fn merged(mut here: Document, there: &Document) -> Document {
    let mut other = there.clone();
    other.pull(&here);
    here.pull(there);
    here.assert_invariants();
    let oracle = Oracle::of(&here.changes_for(&Document::new())).text();
    assert_eq!([other.text(), Document::load(&here.save()).unwrap().text(), oracle], [(); 3].map(|()| here.text()));
    here
}

#[test]
fn a_paste_shows_although_the_surroundings_of_its_cut_are_deleted() {
    let list = "1. Fees\n1.1 Pay in a week.\n1.2 Cap is 60 fees.\n1.3 Interest runs.\n2. Law applies.\n";
    let line = "1. Pay in a week. Cap is 60 fees. Interest runs.\n2. Law applies.\n";
    for (text, cut, around) in [
        (list, "1.2 Cap is 60 fees.\n", "1. Fees\n1.1 Pay in a week.\n1.3 Interest runs.\n"),
        (line, "Cap is 60 fees. ", "a week. Interest "),
        (line, "Cap is 60 fees. ", "k. I"),
    ] {
        for is_seen in [false, true] {
            let mut here = created(&text.replace("60", "30"));
            let [agent, ann, bob] = ["agent", "ann", "bob"].map(|author| here.start(author));
            rewrite(&mut here, agent, "[30|60]");
            rewrite(&mut here, ann, &format!("[{cut}|]"));
            let mut there = here.clone();
            rewrite(&mut there, bob, &format!("[{around}|]"));
            if is_seen {
                here.pull(&there);
            }
            paste_at_end(&mut here, ann, cut);
            let mut both = merged(here, &there);
            assert_eq!(both.text(), there.text() + cut);
            both.take_back(agent);
            assert_eq!(both.text(), there.text() + &cut.replace("60", "30"));
        }
    }
}

#[test]
fn a_copy_that_someone_relies_on_stays_when_its_original_is_deleted() {
    for kind in [AuthorKind::Person, AuthorKind::Agent] {
        for (bobs, wanted) in [
            (format!("[{FEES}\n|]Data"), [DATA, LAW, FEES].concat()),
            (format!("[{FEES}|]\nData"), ["\n", DATA, LAW, FEES].concat()),
            ("[ Pay in 30 days.|]\n\nData".into(), ["\n", DATA, LAW, FEES].concat()),
            ("governs.\nFees. Pay[ in 30 days|]".into(), ["\n", DATA, LAW, "Fees. Pay.\n"].concat()),
            ("governs.\nFees. Pay in [30|45]".into(), ["\n", DATA, LAW, "Fees. Pay in 45 days.\n"].concat()),
            ("governs.\nFees. Pay [|net ]".into(), ["\n", DATA, LAW, "Fees. Pay net in 30 days.\n"].concat()),
        ] {
            let text = [FEES, "\n", DATA, LAW].concat();
            let mut here = created(&text);
            let (ann, bob) =
                (here.open_run(&Signature { kind, ..fresh("ann") }, None).unwrap().id.run, here.start("bob"));
            paste_at_end(&mut here, ann, FEES);
            let mut there = here.clone();
            rewrite(&mut there, bob, &bobs);
            exactly(&mut here, ann, Splice { at: 0, delete: FEES.len(), insert: "" });
            let mut both = merged(here, &there);
            assert_eq!((both.text(), both.places().kept), (wanted, Vec::new()), "{bobs}");
            [ann, bob].into_iter().for_each(|run| _ = both.take_back(run));
            assert_eq!(both.text(), text);
        }
    }
}

#[test]
fn two_cuts_of_one_line_give_one_line_that_keeps_its_authors() {
    let (text, line) = ([FEES, "\n", DATA, LAW].concat(), FEES.replace("30", "60"));
    // A capital hears of all that the other has done. A small letter pastes.
    for plan in ["Ll", "Lk", "Kk", "lk", "Llk", "lKk", "LKlk", "LlKk", "KkLl", "KLlk", "KLlKk", "KkLlK"] {
        for kims in [line.clone(), format!("{line}\n")] {
            let mut lee = created(&text);
            let agent = lee.start("agent");
            rewrite(&mut lee, agent, "[30|60]");
            let mut kim = lee.clone();
            let runs = [lee.start("lee"), kim.start("kim")];
            lee.splice(runs[0], 0, line.len(), "");
            kim.splice(runs[1], 0, kims.len(), "");
            for step in plan.chars() {
                match step {
                    'L' => lee.pull(&kim),
                    'K' => kim.pull(&lee),
                    'l' => _ = lee.splice(runs[0], lee.text().find("Law.").unwrap(), 0, &line),
                    _ => _ = kim.splice(runs[1], kim.text().len(), 0, &kims),
                }
            }
            lee.pull(&kim);
            lee.assert_invariants();
            // A paste that has not seen a deletion loses to it.
            let shows = usize::from(plan != "Lk");
            assert_eq!(lee.text().matches(&line).count(), shows, "{plan} {kims:?}: {:?}", lee.text());
            let both = lee.text();
            lee.take_back(agent);
            // A cut is pasted as a copy once another's paste has moved only a part of it.
            let is_copy = kims != line && plan == "lKk";
            assert!(is_copy || lee.text() == both.replace("60", "30"), "{plan} {kims:?}");
            runs.into_iter().for_each(|run| _ = lee.take_back(run));
            assert_eq!(lee.text(), text, "{plan} {kims:?}");
        }
    }
}

#[test]
fn equal_lines_in_two_runs_of_an_agent_are_no_move() {
    let (text, blank) = ("Schedule 1\nIntentionally left blank.\nSchedule 2\n", "Intentionally left blank.\n");
    for (taken, wanted) in [(0, text.replace(blank, "")), (1, [text, blank].concat())] {
        let mut document = created(text);
        let runs = [(1, text.len(), 0, blank), (2, 11, blank.len(), "")].map(|(time_ms, at, delete, insert)| {
            let signature = Signature { kind: AuthorKind::Agent, time_ms, ..fresh("agent") };
            let run = document.open_run(&signature, None).unwrap().id.run;
            document.splice(run, at, delete, insert);
            document.close_run(run, time_ms).unwrap();
            run
        });
        document.take_back(runs[taken]);
        assert_eq!(document.text(), wanted);
    }
}

#[test]
fn the_markers_of_blocks_that_are_cut_and_pasted_stay_in_bounds() {
    for pairs_a_request in [1, 60] {
        let mut lines: Vec<String> = (0..100).map(|n| format!("Clause {n:03} applies.\n")).collect();
        let (mut document, width, mut rng) = (created(&lines.concat()), lines[0].len(), Rng::with_seed(1));
        let (run, mut pairs) = (document.start("ann"), Vec::new());
        for _ in 0..120 {
            let count = rng.usize(1..50);
            let start = rng.usize(..100 - count);
            let block: Vec<String> = lines.drain(start..start + count).collect();
            let to = rng.usize(..=lines.len());
            pairs.extend([(start * width, count * width, String::new()), (to * width, 0, block.concat())]);
            lines.splice(to..to, block);
        }
        for request in pairs.chunks(2 * pairs_a_request) {
            let (splices, before): (Vec<Splice>, _) = (
                request.iter().map(|(at, delete, insert)| Splice { at: *at, delete: *delete, insert }).collect(),
                document.markers(),
            );
            document.splices(run, None, &splices);
            assert!(document.markers() - before <= if pairs_a_request == 1 { 201 } else { 1_200 });
        }
        assert_eq!(document.text(), lines.concat());
    }
}

#[test]
fn a_sentence_that_is_added_to_a_moving_paragraph_goes_along_and_a_new_line_does_not() {
    let (paragraph, at) = (DATA.trim_end(), FEES.len());
    for (added, moved, left) in [(" Test them.", " Test them.", ""), ("\nTerm. One year.", "", "\nTerm. One year.")] {
        for (how, by_keys) in ["drag", "paste unaware", "paste"].into_iter().flat_map(|how| [(how, false), (how, true)])
        {
            let mut here = created(&[FEES, DATA, LAW].concat());
            let [ann, bob] = ["ann", "bob"].map(|author| here.start(author));
            let mut there = here.clone();
            if by_keys {
                type_keys(&mut there, bob, at + paragraph.len(), added);
            } else {
                there.splice(bob, at + paragraph.len(), 0, added);
            }
            if how == "drag" {
                let steps = [Step::Move { at, len: paragraph.len(), to: here.text().len() }];
                here.edit(&Edit { run: ann, base: None, steps: &steps, unit: Unit::Scalar, key: None }).unwrap();
            } else {
                here.splice(ann, at, paragraph.len(), "");
                if how == "paste" {
                    here.pull(&there);
                }
                here.splice(ann, here.text().len(), 0, paragraph);
            }
            assert_eq!(
                merged(here, &there).text(),
                [FEES, left, "\n", LAW, paragraph, moved].concat(),
                "{how} {by_keys}"
            );
        }
    }
}

#[test]
fn a_line_shows_once_when_two_cuts_that_differ_are_both_pasted() {
    let lines = [FEES, DATA, LAW, "Term. One year.\n"];
    let text = lines.concat() + "End. That is all.\n";
    let cuts: Vec<String> = (0..4).flat_map(|from| (from + 1..=4).map(move |to| lines[from..to].concat())).collect();
    for (lees, kims) in cuts.iter().flat_map(|lees| cuts.iter().map(move |kims| (lees, kims))) {
        for plan in ["lk", "Llk", "lKk", "LKlk", "LlKk", "KLlKk"] {
            let mut lee = created(&text);
            let mut kim = lee.clone();
            let runs = [lee.start("lee"), kim.start("kim")];
            lee.splice(runs[0], text.find(lees).unwrap(), lees.len(), "");
            kim.splice(runs[1], text.find(kims).unwrap(), kims.len(), "");
            for step in plan.chars() {
                match step {
                    'L' => lee.pull(&kim),
                    'K' => kim.pull(&lee),
                    'l' => _ = lee.splice(runs[0], lee.text().find("End.").unwrap(), 0, lees),
                    _ => _ = kim.splice(runs[1], kim.text().len(), 0, kims),
                }
            }
            let mut both = merged(lee, &kim);
            let story = format!("{plan} {lees:?} {kims:?}: {:?}", both.text());
            assert_eq!(lines.map(|line| both.text().matches(line).count()), [1; 4], "{story}");
            runs.into_iter().for_each(|run| _ = both.take_back(run));
            assert_eq!(both.text(), text, "{story}");
        }
    }
}

/// Lee and Kim each cut, and then follow a plan. A capital hears of all that the other has done. A small letter pastes.
fn paste_both([mut lee, mut kim]: [Document; 2], runs: [RunId; 2], cuts: [&str; 2], plan: &str) -> Document {
    rewrite(&mut lee, runs[0], &format!("[{}|]", cuts[0]));
    rewrite(&mut kim, runs[1], &format!("[{}|]", cuts[1]));
    for step in plan.chars() {
        match step {
            'L' => lee.pull(&kim),
            'K' => kim.pull(&lee),
            'l' => _ = lee.splice(runs[0], lee.text().find("Law.").unwrap(), 0, cuts[0]),
            _ => _ = kim.splice(runs[1], kim.text().len(), 0, cuts[1]),
        }
    }
    merged(lee, &kim)
}

const PLANS: [&str; 9] = ["lk", "Llk", "lKk", "Kkl", "LKlk", "LlKk", "KkLl", "kLl", "KLlKk"];

#[test]
fn a_line_that_one_of_two_cutters_had_corrected_shows_once() {
    let text = [FEES, DATA, LAW].concat();
    for (correction, line) in [
        ("[30|45]", "Fees. Pay in 45 days.\n"),
        ("[Fees|Charges]", "Charges. Pay in 30 days.\n"),
        ("[|Late ]Fees", "Late Fees. Pay in 30 days.\n"),
        ("Pay[| in full]", "Fees. Pay in full in 30 days.\n"),
        ("[ in 30 days|]", "Fees. Pay.\n"),
    ] {
        for plan in PLANS {
            let mut lee = created(&text);
            let mut kim = lee.clone();
            let runs = [lee.start("lee"), kim.start("kim")];
            rewrite(&mut lee, runs[0], correction);
            let mut both = paste_both([lee, kim], runs, [line, FEES], plan);
            assert_eq!(both.text().replacen(line, "", 1), [DATA, LAW].concat(), "{correction} {plan}");
            runs.into_iter().for_each(|run| _ = both.take_back(run));
            assert_eq!(both.text(), text, "{correction} {plan}");
        }
    }
}

#[test]
fn a_sentence_shows_once_when_one_of_two_cutters_takes_its_number_too() {
    let (sentence, line) = ("Pay in 30 days.", "(a) Pay in 30 days.\n");
    let text = [line, DATA, LAW].concat();
    let start = || {
        let mut lee = created(&text);
        let mut kim = lee.clone();
        let runs = [lee.start("lee"), kim.start("kim")];
        ([lee, kim], runs)
    };
    let sorted = |text: &str| text.chars().filter(|&c| c != ' ').collect::<std::collections::BinaryHeap<_>>();
    for plan in PLANS {
        let (documents, runs) = start();
        let mut both = paste_both(documents, runs, [line, sentence], plan);
        assert!(both.text().contains(sentence), "{plan}: {:?}", both.text());
        assert_eq!(sorted(&both.text()).into_sorted_vec(), sorted(&text).into_sorted_vec(), "{plan}");
        runs.into_iter().for_each(|run| _ = both.take_back(run));
        assert_eq!(both.text(), text, "{plan}");
    }
    let ([mut lee, mut kim], runs) = start();
    let cut = rewrite(&mut lee, runs[0], &format!("[{line}|]")).id;
    rewrite(&mut kim, runs[1], &format!("[{sentence}|]"));
    kim.pull(&lee);
    paste_at_end(&mut kim, runs[1], sentence);
    kim.undo_own(&OwnUndo { run: runs[0], base: None, first: cut, last: cut, redo: false, key: None }).unwrap();
    assert_eq!(kim.text(), ["(a) \n", DATA, LAW, sentence].concat(), "Ctrl-Z gives back what was not pasted");
}

#[test]
fn a_sentence_shows_once_when_two_cut_it_and_a_third_cuts_its_section() {
    let sentence = "Pay in 30 days.";
    let mut lee = created(&[FEES, DATA, LAW].concat());
    let runs = ["lee", "kim", "max"].map(|author| lee.start(author));
    let (mut kim, mut max) = (lee.clone(), lee.clone());
    rewrite(&mut max, runs[2], &format!("[{FEES}{DATA}|]"));
    for (document, run) in [(&mut lee, runs[0]), (&mut kim, runs[1])] {
        rewrite(document, run, &format!("[{sentence}|]"));
        document.pull(&max);
        document.splice(run, LAW.len(), 0, sentence);
    }
    max.splice(runs[2], LAW.len(), 0, &[FEES, DATA].concat());
    lee.pull(&max);
    assert_eq!(merged(lee, &kim).text().matches(sentence).count(), 1);
}

#[test]
fn every_sentence_shows_once_when_three_cut_and_paste_at_once() {
    let sentences =
        ["Fees are due. ", "Pay in 30 days. ", "Tax is extra.", "\n", "Keep backups. ", "Test them all.", "\n"];
    let text = sentences.concat() + LAW;
    let ranges = [0..1, 1..2, 2..3, 0..2, 1..3, 0..4, 1..5, 4..5, 4..7, 0..7];
    for seed in (0..400).chain([2_261]) {
        let (mut rng, mut first) = (Rng::with_seed(seed), created(&text));
        let runs = [1, 2, 3].map(|nonce| first.open_run(&signed("lee", nonce), None).unwrap().id.run);
        let mut sides = [(); 3].map(|()| first.clone());
        let mut cuts = [0, 1, 2].map(|who| {
            let cut = sentences[ranges[rng.usize(..ranges.len())].clone()].concat();
            rewrite(&mut sides[who], runs[who], &format!("[{cut}|]"));
            Some(cut)
        });
        let mut log = format!("{cuts:?}");
        while cuts.iter().any(Option::is_some) {
            let (who, other) = (rng.usize(..3), rng.usize(..3));
            if who != other {
                let other = sides[other].clone();
                sides[who].pull(&other);
            } else if let Some(cut) = cuts[who].take() {
                sides[who].splice(runs[who], sides[who].text().len(), 0, &cut);
            }
            log += &format!("\n{who} {other} {:?}", sides[who].text());
        }
        let [lee, kim, max] = sides;
        let mut all = merged(merged(lee, &kim), &max);
        let counts = sentences.map(|it| if it == "\n" { 1 } else { all.text().matches(it.trim()).count() });
        assert_eq!(counts, [1; 7], "seed {seed} {log}\n{:?}", all.text());
        all.revert(&Selection::Runs(runs.into()), &fresh("reviewer"), None).unwrap();
        assert_eq!(all.text(), text, "{seed}");
    }
}

#[test]
fn taking_back_only_an_overruled_cut_gives_back_what_was_not_pasted() {
    let sentence = "Pay in 30 days.";
    for (rest, way, is_raced) in
        ["(a) ", "Fees are due on demand. "].into_iter().flat_map(|it| (0..10).map(move |n| (it, n / 2, n % 2 == 1)))
    {
        let mut lee = created(&[rest, sentence, "\n", DATA, LAW].concat());
        let mut kim = lee.clone();
        let runs = [lee.start("lee"), kim.start("kim")];
        let cut = rewrite(&mut lee, runs[0], &format!("[{rest}{sentence}|]")).id;
        rewrite(&mut lee, runs[0], "[English|Irish]");
        rewrite(&mut kim, runs[1], &format!("[{sentence}|]"));
        kim.pull(&lee);
        paste_at_end(&mut kim, runs[1], sentence);
        if !is_raced {
            lee.pull(&kim);
        }
        let (passage, story) = (lee.redline(runs[0]).unwrap().remove(0), format!("{rest:?} {way} {is_raced}"));
        assert_eq!(passage.original.trim_end_matches(sentence), rest, "{story}");
        let (span, whole) = (Selection::Span { first: cut, last: cut }, Selection::Runs(vec![runs[0]]));
        let keep = Choices { named: vec![(passage.id.clone(), Choice::Keep)], ..Choices::default() };
        let passage = Selection::Passages { run: runs[0], ids: vec![passage.id] };
        let ways = [
            (span, Choices::default()),
            (passage, Choices::default()),
            (whole.clone(), Choices::default()),
            (whole, keep),
        ];
        let revert = ways.get(way).map(|(selection, choices)| {
            let hunks = lee.preview_with(selection, choices).unwrap().hunks;
            let revert = lee.revert_with(selection, choices, &fresh("reviewer"), None).unwrap().id.run;
            assert_eq!(lee.effect(revert).unwrap(), hunks, "{story}");
            revert
        });
        if revert.is_none() {
            lee.undo_own(&OwnUndo { run: runs[0], base: None, first: cut, last: cut, redo: false, key: None }).unwrap();
        }
        let mut both = merged(lee, &kim);
        while is_raced && both.reconcile().is_some() {}
        let (back, law) =
            (if way == 3 { "" } else { rest }, if way / 2 == 1 { LAW.into() } else { LAW.replace("English", "Irish") });
        assert_eq!(both.text(), [back, "\n", DATA, &law, sentence].concat(), "{story}");
        if let Some(revert) = revert {
            assert_eq!(both.report(revert).unwrap().kept, [], "{story}");
            let (reverted, undo) = (both.text(), both.bring_back(revert));
            assert_eq!(both.text(), kim.text(), "{story}");
            both.bring_back(undo);
            assert_eq!(both.text(), reverted, "{story}");
        } else {
            both.undo_own(&OwnUndo { run: runs[0], base: None, first: cut, last: cut, redo: true, key: None }).unwrap();
            assert_eq!(both.text(), kim.text(), "{story}");
        }
    }
}

#[test]
fn an_overruled_deletion_goes_on_keeping_away_the_originals_in_what_was_not_pasted() {
    let (sentence, line) = ("Tax is extra.", "Pay in 60 days. Tax is extra.\n");
    let mut lee = created(&[&line.replace("60", "30"), LAW].concat());
    let [agent, lees, kims] = ["agent", "lee", "kim"].map(|author| lee.start(author));
    rewrite(&mut lee, agent, "[30|60]");
    let mut kim = lee.clone();
    rewrite(&mut lee, lees, &format!("[{line}|]"));
    rewrite(&mut kim, kims, &format!("[{sentence}|]"));
    kim.pull(&lee);
    paste_at_end(&mut kim, kims, sentence);
    kim.take_back(agent);
    assert_eq!(kim.text(), [LAW, sentence].concat());
    kim.take_back(lees);
    assert_eq!(kim.text(), ["Pay in 30 days. \n", LAW, sentence].concat());
}

#[test]
fn what_a_revert_of_a_cut_gave_back_stays_when_the_paste_that_overruled_it_returns() {
    let (rest, sentence) = ("Fees are due on demand. ", "Pay in 30 days.");
    for is_revert in [false, true] {
        let mut lee = created(&[rest, sentence, "\n", LAW].concat());
        let mut kim = lee.clone();
        let runs = [lee.start("lee"), kim.start("kim")];
        rewrite(&mut lee, runs[0], &format!("[{rest}{sentence}|]"));
        rewrite(&mut kim, runs[1], &format!("[{sentence}|]"));
        kim.pull(&lee);
        let paste = kim.splice(runs[1], kim.text().len(), 0, sentence).id;
        let ctrl_z = |redo| OwnUndo { run: runs[1], base: None, first: paste, last: paste, redo, key: None };
        if is_revert {
            let revert = kim.take_back(runs[1]);
            kim.take_back(runs[0]);
            kim.bring_back(revert);
        } else {
            kim.undo_own(&ctrl_z(false)).unwrap();
            kim.take_back(runs[0]);
            kim.undo_own(&ctrl_z(true)).unwrap();
        }
        assert_eq!(kim.text(), [rest, "\n", LAW, sentence].concat());
        assert!(kim.reconcile().is_none());
    }
}

#[test]
fn a_paste_shows_once_although_its_cutter_has_heard_that_a_colleague_deleted_the_line() {
    for is_corrected in [false, true] {
        let mut lee = created(&[FEES, DATA, LAW].concat());
        let [lees, kims] = ["lee", "kim"].map(|author| lee.start(author));
        let mut kim = lee.clone();
        if is_corrected {
            rewrite(&mut lee, lees, "[30|45]");
        }
        let fees = if is_corrected { FEES.replace("30", "45") } else { FEES.into() };
        rewrite(&mut lee, lees, &format!("[{fees}|]"));
        rewrite(&mut kim, kims, &format!("[{FEES}|]"));
        kim.pull(&lee);
        kim.splice(kims, kim.text().len(), 0, FEES);
        let mut lee = merged(lee, &kim);
        assert_eq!(lee.text(), [DATA, LAW, &fees].concat());
        rewrite(&mut lee, lees, &format!("[{fees}|]"));
        assert_eq!(merged(lee, &kim).text(), [DATA, LAW].concat());
    }
}
