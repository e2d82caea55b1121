//! Bounds on the work of reports, counted as their budget counts it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fastrand::Rng;

use super::replica::{created, fresh};
use super::review::story;
use crate::review::meter::spent;
use crate::{Choice, Choices, Document, Error, Patience, RunId, Selection, Splice, Why};

fn work(job: impl FnOnce()) -> u64 {
    let before = spent();
    job();
    spent() - before
}

fn phrase(rng: &mut Rng, words: usize) -> String {
    let word = |_| (0..rng.u8(3..8)).map(|_| rng.lowercase()).collect::<String>();
    (0..words).map(word).collect::<Vec<_>>().join(" ")
}

fn prose(rng: &mut Rng, lines: usize) -> String {
    (0..lines).map(|_| format!("The {}. The {}.\n", phrase(rng, 12), phrase(rng, 12))).collect()
}

/// A run that replaces some phrases of up to so many words, each somewhere else.
fn rework(document: &mut Document, rng: &mut Rng, count: usize, most_words: usize) -> RunId {
    let run = document.start("writer");
    for _ in 0..count {
        let text = document.text();
        let from = rng.usize(..text.len() - 30);
        let at = from + text[from..].find(' ').unwrap() + 1;
        let words = text[at..].split('.').next().unwrap().split(' ').take(rng.usize(1..=most_words));
        let words: Vec<&str> = words.collect();
        document.splice(run, at, words.join(" ").len(), &phrase(rng, words.len()));
    }
    run
}

#[test]
fn a_report_reads_no_text_that_was_dead_before_its_run() {
    let mut rng = Rng::with_seed(1);
    let mut worn = created(&prose(&mut rng, 12));
    (0..40).for_each(|_| _ = rework(&mut worn, &mut rng, 50, 12));
    let [fresh, worn] = [created(&worn.text()), worn].map(|mut document| {
        let mut rng = Rng::with_seed(2);
        let [agent, ..] = [150, 20, 20].map(|count| rework(&mut document, &mut rng, count, 2));
        let revert = document.take_back(agent);
        work(|| assert!(!document.report(revert).unwrap().spots.is_empty()))
    });
    assert!(worn < 2 * fresh, "{fresh} steps in a new document, and {worn} in a worn one");
}

#[test]
fn an_old_revert_reads_no_text_that_came_and_went_after_it() {
    let mut rng = Rng::with_seed(1);
    let mut document = created(&prose(&mut rng, 12));
    let agent = rework(&mut document, &mut rng, 20, 3);
    let revert = document.take_back(agent);
    let [early, late] = [10, 50].map(|runs| {
        (0..runs).for_each(|_| _ = rework(&mut document, &mut rng, 30, 8));
        (work(|| _ = document.report(revert)), document.history.chars as u64)
    });
    assert!(late.0 - early.0 < 3 * (late.1 - early.1), "steps and characters: {early:?}, then {late:?}");
}

#[test]
fn a_long_line_without_spaces_is_judged_once() {
    let [few, many] = [3, 30].map(|edits| {
        let mut rng = Rng::with_seed(1);
        let letter = |n| if n % 20 == 19 { '。' } else { char::from_u32(0x4e00 + rng.u32(..3_000)).unwrap() };
        let (mut document, agent, lawyer) = story(&(0..12_000).map(letter).collect::<String>(), &[], &[]);
        let places = || (0..edits).rev().map(|n| 105 + n * 380);
        places().for_each(|at| _ = document.splice(agent, at, 1, "甲"));
        places().for_each(|at| _ = document.splice(lawyer, at, 0, "乙"));
        let revert = document.take_back(agent);
        work(|| _ = document.report(revert))
    });
    assert!(many < 4 * few && many < 12_000 * 120, "{few} steps for 3 edits, and {many} for 30");
}

#[test]
fn reports_cost_the_same_if_all_openings_arrive_first() {
    let mut rng = Rng::with_seed(1);
    let mut document = created(&prose(&mut rng, 12));
    for _ in 0..30 {
        let [agent, ..] = [4, 2, 2].map(|count| rework(&mut document, &mut rng, count, 1));
        document.take_back(agent);
        let typists = [document.start("ann"), document.start("bob")];
        (0..60).for_each(|turn| _ = document.splice(typists[turn % 2], 4, 0, "k "));
    }
    let (mut mended, mut waiting) = (Document::new(), document.changes_for(&Document::new()));
    waiting.rotate_left(1);
    while !waiting.is_empty() {
        waiting.retain(|change| mended.receive(change).is_err());
    }
    assert_eq!(mended.places(), document.places());
    let [sound, mended] = [document, mended].map(|it| work(|| _ = it.places()));
    assert!(mended < sound + sound / 10, "{sound} steps, and {mended} on the mended copy");
}

#[test]
fn a_choice_is_not_compared_with_each_earlier_choice() {
    let [few, many] = [30, 300].map(|lines| {
        let (mut document, agent, lawyer) = story(&"Pay within 30 days.\n".repeat(lines), &[], &[]);
        (0..lines).rev().for_each(|line| _ = document.splice(agent, 20 * line + 11, 2, "60"));
        (0..lines).rev().for_each(|line| _ = document.splice(lawyer, 20 * line + 13, 0, " business"));
        let mut replica = document.clone();
        for choice in [Choice::Original, Choice::Keep, Choice::Original, Choice::Keep] {
            let revert = document.choose(agent, choice);
            document.bring_back(revert);
        }
        work(|| replica.pull(&document))
    });
    assert!(many < 12 * few, "{few} steps for 30 passages, and {many} for 300");
}

#[test]
fn a_review_that_runs_out_of_steps_ends_soon_and_leaves_the_document_as_it_was() {
    let mut rng = Rng::with_seed(1);
    let mut document = created(&prose(&mut rng, 20));
    let runs = [60, 60, 60, 60].map(|count| rework(&mut document, &mut rng, count, 4));
    let revert = document.choose(runs[1], Choice::Original);
    let (text, places) = (document.text(), document.places());
    let choices = Choices { contested: Choice::Original, ..Choices::default() };
    let looks: [&dyn Fn(&mut Document) -> String; 6] = [
        &|it| format!("{:?}", it.places()),
        &|it| format!("{:?}", it.report(revert)),
        &|it| format!("{:?}", it.redline(runs[0])),
        &|it| format!("{:?}", it.preview(&Selection::Runs(vec![runs[2]]))),
        &|it| format!("{:?}", it.preview_with(&Selection::Runs(vec![runs[0]]), &choices)),
        &|it| format!("{:?}", it.plan(&places.spots[0].ids[0], crate::Action::Restore, true).is_ok()),
    ];
    // What a look keeps makes the next one cheaper.
    for look in looks.map(|look| move |it: &mut Document| (it.forget(), look(it)).1) {
        let mut whole = String::new();
        let needed = work(|| whole = look(&mut document));
        for budget in (0..40).map(|part| needed * part / 41) {
            let used = work(|| assert_eq!(Patience::Steps(budget).review(|| look(&mut document)), None));
            assert!(used < budget + needed / 8 + 20_000, "{used} steps of {budget}");
        }
        assert_eq!(Patience::Until(Arc::new(AtomicBool::new(true))).review(|| look(&mut document)), None);
        assert_eq!(Patience::Steps(needed).review(|| look(&mut document)), Some(whole));
    }
    for look in looks {
        let mut whole = String::new();
        document.forget();
        let needed = work(|| whole = look(&mut document));
        document.forget();
        let mut tries = (1..=8).map(|part| Patience::Steps(needed * part / 8).review(|| look(&mut document)));
        assert_eq!(tries.find_map(|it| it), Some(whole), "a look that is given up keeps nothing wrong");
    }
    document.assert_invariants();
    assert_eq!((document.text(), document.places()), (text, places));
}

#[test]
fn a_passage_that_is_too_long_for_a_window_is_listed_and_can_be_kept_and_its_lines_are_marked() {
    let (mut document, agent, lawyer) = story("One.\nPay within 30 days.\nTwo.\n", &[], &[]);
    let draft = "The fee is due. ".repeat(30_000);
    document.splices(agent, None, &[Splice { at: 5, delete: 4, insert: &draft }]);
    document.splice(lawyer, 5 + draft.len() / 2, 0, "Tax is extra. ");
    let text = document.text();
    let [passage] = &document.redline(agent).unwrap()[..] else { panic!() };
    assert!(passage.original == "Pay " && passage.written == draft && passage.contested);
    assert!(text == format!("One.\n{}within 30 days.\nTwo.\n", passage.present));
    assert_eq!(passage.own.iter().map(|(_, len)| len.chars as usize).sum::<usize>(), draft.len());
    let mut chosen = document.clone();
    chosen.choose(agent, Choice::Original);
    assert_eq!(chosen.text(), "One.\nPay Tax is extra. within 30 days.\nTwo.\n");
    let mut kept = document.clone();
    kept.choose(agent, Choice::Keep);
    assert!(kept.text() == text);
    document.take_back(agent);
    assert_eq!(document.text(), "One.\nPay Tax is extra. within 30 days.\nTwo.\n");
    let steps = work(|| {
        let [mark] = &document.places().check[..] else { panic!() };
        assert!(mark.why == Why::Unread && mark.text.contains("Pay Tax is extra. within 30 days."));
    });
    assert!(steps < 2 * draft.len() as u64, "{steps}");
}

#[test]
fn a_run_of_more_erased_drafts_than_a_window_holds_can_be_listed_kept_and_taken_back() {
    let (mut document, agent, lawyer) = story("One.\nPay within 30 days.\nTwo.\n", &["[30|60]"], &[]);
    let draft = "The fee is due. ".repeat(10_000);
    for number in 0..5 {
        let draft = draft.replace("due", &format!("{number:03}"));
        let splices = [Splice { at: 5, delete: 0, insert: &draft }, Splice { at: 5, delete: draft.len(), insert: "" }];
        splices.into_iter().for_each(|splice| _ = document.splices(agent, None, &[splice]));
    }
    for (edit, is_contested) in [("60[ days|]", true), ("[|Do ]Pay", true), ("[Two|Six]", false)] {
        let mut other = document.clone();
        other.change(lawyer, edit);
        assert_eq!(other.redline(agent).unwrap()[0].contested, is_contested, "{edit}");
    }
    document.change(lawyer, "60[| business]");
    let [passage] = &document.redline(agent).unwrap()[..] else { panic!() };
    assert_eq!([&passage.original, &passage.written], ["Pay within 30", "Pay within 60"]);
    let mut kept = document.clone();
    kept.choose(agent, Choice::Keep);
    assert_eq!(kept.text(), document.text());
    document.take_back(agent);
    assert_eq!(document.text(), "One.\nPay within 30 business days.\nTwo.\n");
    let steps = work(|| {
        let check = document.places().check;
        let [mark] = &check[..] else { panic!("{check:?}") };
        assert!(mark.why == Why::Unread && mark.text.contains("Pay within 30 business days."), "{mark:?}");
    });
    assert!(steps < 2 * 5 * draft.len() as u64, "{steps}");
}

#[test]
fn a_run_across_more_text_than_a_window_holds_has_its_redline_choices_and_spots() {
    const LINES: usize = 3_000;
    for (end, deletes) in [("\n", false), (" ", false), ("\n", true)] {
        let line = |party: &str| format!("1. The {party}{} pay.{end}", " shall deliver the goods and".repeat(7));
        let (old, len) = (line("Company").repeat(LINES), line("Company").len());
        let (mut document, agent, lawyer) = story(&old, &[], &[]);
        let splice = |n: usize| match deletes {
            true => Splice { at: n * len, delete: len, insert: "" },
            false => Splice { at: n * len + 7, delete: 7, insert: "Issuers" },
        };
        document.splices(agent, None, &(0..LINES).rev().map(splice).collect::<Vec<_>>());
        let redline = document.redline(agent).unwrap();
        let sides = if deletes { (line("Company"), "") } else { ("Company".into(), "Issuers") };
        assert!(redline.len() == LINES && redline.iter().all(|it| (it.original.clone(), &it.written[..]) == sides));
        if deletes {
            continue;
        }
        let corrected = (0..LINES).step_by(LINES / 3);
        corrected.clone().for_each(|n| _ = document.splice(lawyer, n * len + 7, 7, "Lenders"));
        assert_eq!(document.preview(&Selection::Runs(vec![agent])).unwrap().contested.len(), 3);
        let mut chosen = document.clone();
        chosen.choose(agent, Choice::Original);
        assert!(chosen.text() == old);
        document.take_back(agent);
        let spots = document.places().spots.into_iter().map(|it| (it.at.chars as usize, it.text)).collect::<Vec<_>>();
        assert_eq!(spots, corrected.map(|n| (n * len + 7, "Lenders".to_owned())).collect::<Vec<_>>());
    }
}

/// The texts after `original` and its undo, where an agent has put so many sentences in place of some others.
fn original_among(old: usize, new: usize, seed: u64) -> [String; 2] {
    let (mut rng, old) = (Rng::with_seed(seed), format!("Pay{} ", " the old sum".repeat(old)));
    let (mut document, agent, lawyer) = story(&format!("One.\n{old}within 30 days.\nTwo.\n"), &[], &[]);
    let sentence = if rng.bool() { "The fee is due. " } else { "The fee is due.\n" };
    document.splice(agent, 5, old.len(), "x");
    document.splice(agent, 5, 1, &sentence.repeat(new / 2).replacen('\n', " ", 1));
    document.splice(agent, 5 + 16 * (new / 2), 0, &sentence.repeat(new / 2));
    for tenth in (0..=10).rev().filter(|_| rng.bool()).chain([0]).collect::<Vec<_>>() {
        let at = 5 + 16 * (new * tenth / 10);
        let edits = [(0, 0, "Tax is extra. "), (4, 3, "tax"), (7, 0, "s"), (8, 0, "now "), (0, 6, ""), (0, 0, "All ")];
        let (offset, delete, insert) = rng.choice(edits).unwrap();
        document.splice(lawyer, at + offset, delete, insert);
    }
    let before = document.text();
    let revert = document.choose(agent, Choice::Original);
    let chosen = document.text();
    document.bring_back(revert);
    assert!(document.text() == before, "seed {seed}");
    [chosen.replace(" the old sum", ""), (chosen.matches(" the old sum").count() * 12 + 4 == old.len()).to_string()]
}

#[test]
fn original_gives_the_same_in_a_passage_that_is_too_long_for_a_window_as_in_a_short_one() {
    for seed in 0..16 {
        let [old, new] = [[1, 30_000], [40_000, 1_000]][seed as usize % 2];
        assert_eq!(original_among(old, new, seed), original_among(1, 1_000, seed), "seed {seed}");
    }
}

#[test]
fn original_is_refused_only_where_others_have_written_more_than_three_windows_hold() {
    const TEXT: &str = "One.\nPay within 30 days.\nTwo.\n";
    let [long, too_long] = [90_000, 250_000].map(|words| {
        let (mut document, agent, lawyer) = story(TEXT, &["[30|sixty long]"], &[]);
        document.splice(lawyer, 22, 0, &"very ".repeat(words));
        assert!(document.bytes_for_original() > 0);
        let (run, choices) =
            (Selection::Runs(vec![agent]), Choices { contested: Choice::Original, ..Choices::default() });
        document.revert_with(&run, &choices, &fresh("reviewer"), None).map(|_| document.text())
    });
    assert_eq!(long.unwrap(), TEXT);
    assert!(matches!(too_long, Err(Error::TooLarge(_))));
}

/// A run that adds 110,000 lines, so many at a time.
fn lines_of(line: &str, at_a_time: usize) -> (Document, RunId) {
    let (mut document, agent, _) = story("One.\n", &[], &[]);
    for done in (0..110_000).step_by(at_a_time) {
        document.splice(agent, done * line.len(), 0, &line.repeat(at_a_time));
    }
    (document, agent)
}

#[test]
fn a_run_of_very_many_lines_has_its_redline() {
    for (line, at_a_time) in [("Fee.\n", 110_000), ("1. Fee.\n", 110_000), ("Fee.\n", 2_000)] {
        let (mut document, agent) = lines_of(line, at_a_time);
        let [passage] = &document.redline(agent).unwrap()[..] else { panic!("{line}") };
        assert!(passage.original.is_empty() && passage.written == line.repeat(110_000));
        let cutter = document.start("lawyer");
        document.splice(cutter, 0, line.len() * 110_000, "");
        let [passage] = &document.redline(cutter).unwrap()[..] else { panic!("{line}") };
        assert!(passage.written.is_empty() && passage.original == line.repeat(110_000));
    }
}

#[test]
fn a_long_run_is_parted_at_its_clauses() {
    let clause = format!("1. Fees.\n{}", "The fee is due.\n".repeat(99));
    let (mut document, agent, _) = story("One.\n", &[], &[]);
    (0..15).for_each(|turn| _ = document.splice(agent, turn * 20 * clause.len(), 0, &clause.repeat(20)));
    let redline = document.redline(agent).unwrap();
    assert!(redline.len() == 300 && redline.iter().all(|it| it.written == clause));
}

#[test]
fn a_run_of_too_many_clauses_has_no_redline_and_can_be_taken_back() {
    let (mut document, agent) = lines_of("1. Fee.\n", 2_000);
    assert!(matches!(document.redline(agent), Err(Error::TooLarge(_))));
    document.take_back(agent);
    assert_eq!(document.text(), "One.\n");
}

#[test]
fn a_report_takes_work_in_proportion_to_its_places() {
    let steps = |places: usize| {
        let mut rng = Rng::with_seed(1);
        let (mut document, mut width) = (created(&"The party shall mend it.\n".repeat(places)), 25);
        let mut runs = Vec::new();
        for (offset, delete, letters) in [(16, 4, 4)].into_iter().chain((0..6).map(|turn| (18, turn % 2, 1))) {
            runs.push(document.start("writer"));
            for line in (0..places).rev() {
                let insert: String = (0..letters).map(|_| rng.lowercase()).collect();
                document.splice(runs[runs.len() - 1], line * width + offset, delete, &insert);
            }
            width += letters - delete;
        }
        let revert = document.take_back(runs[0]);
        work(|| assert_eq!(document.report(revert).unwrap().spots.len(), places))
    };
    let (few, many) = (steps(100), steps(800));
    assert!(many < 9 * few, "{few} steps, then {many}");
}

#[test]
fn places_take_about_the_same_work_in_whatever_order_the_changes_arrived() {
    let (mut rng, mut server) = (Rng::with_seed(1), created(&prose(&mut Rng::with_seed(2), 8)));
    // A change that nobody builds on until the end. The laptop has it from the start, and the server gets it last.
    let mut laptop = server.clone();
    rework(&mut laptop, &mut rng, 1, 1);
    for _ in 0..30 {
        let mut runs = Vec::new();
        for _ in 0..4 {
            let mut other = server.clone();
            runs.extend([rework(&mut server, &mut rng, 1, 2), rework(&mut other, &mut rng, 1, 2)]);
            server.pull(&other);
        }
        server.take_back(runs[0]);
        let typists = [server.start("typist"), server.start("typist")];
        (0..200).for_each(|key| _ = server.splice(typists[key % 2], 0, key % 2, ["\n", ""][key % 2]));
    }
    laptop.pull(&server);
    server.pull(&laptop);
    assert_eq!(server.places(), laptop.places());
    let [on_server, on_laptop] = [server, laptop].map(|it| work(|| drop(it.places())));
    assert!(on_laptop < 2 * on_server, "{on_laptop} steps against {on_server}");
}
