//! Choices and settlements in seeded tangled stories: they form no word, and give what they showed.

mod votes;

use std::collections::BTreeSet;
use std::ops::Range;

use fastrand::Rng;

use super::replica::{created, fresh};
use super::review::story;
use crate::{
    Action, Choice, Choices, Document, Edit, KeptKind, Outcome, OwnUndo, Patience, Readings, RunId, Selection, Splice,
    Step, Unit, Why,
};

fn value_ranges(text: &str) -> Vec<Range<usize>> {
    retract_prose::values(&text.chars().collect::<Vec<_>>()).collect()
}

fn values(text: &str) -> BTreeSet<String> {
    value_ranges(text).into_iter().map(|value| text[value].to_owned()).collect()
}

/// Several authors at work on a few lines, with every value that any of them has had before their eyes.
struct Tangle {
    rng: Rng,
    document: Document,
    runs: Vec<RunId>,
    stood: BTreeSet<String>,
    log: Vec<String>,
}

impl Tangle {
    fn new(seed: u64) -> Self {
        let (rng, document) = (Rng::with_seed(seed), Document::new());
        let mut tangle = Self { rng, document, runs: Vec::new(), stood: BTreeSet::new(), log: Vec::new() };
        let text = [" ", "\n", "\n"].map(|end| tangle.sentence() + end).concat();
        (tangle.document, tangle.stood) = (created(&text), values(&text));
        tangle.log.push(format!("{text:?}"));
        for turn in 0..tangle.rng.u64(2..6) {
            let signature = super::replica::signed(&format!("author{turn}"), seed * 8 + turn + 1);
            tangle.runs.push(tangle.document.open_run(&signature, None).unwrap().id.run);
        }
        for turn in 0..tangle.runs.len() {
            let rival = (turn > 0 && tangle.rng.u8(..6) == 0).then(|| tangle.document.clone());
            (0..tangle.rng.u8(1..4)).for_each(|_| tangle.edit(turn));
            if let Some(rival) = rival {
                let own = std::mem::replace(&mut tangle.document, rival);
                tangle.log.push("meanwhile".into());
                tangle.edit(turn - 1);
                tangle.document.pull(&own);
            } else if tangle.rng.u8(..8) == 0 {
                let earlier = tangle.rng.usize(..=turn);
                tangle.document.take_back(tangle.runs.remove(earlier));
                let signature = super::replica::signed("anew", (1 << 32) + seed * 8 + turn as u64);
                tangle.runs.insert(earlier, tangle.document.open_run(&signature, None).unwrap().id.run);
                tangle.log.push(format!("revert {earlier}"));
            }
            tangle.note();
        }
        tangle
    }

    fn note(&mut self) {
        self.stood.extend(values(&self.document.text()));
        self.log.push(format!("{:?}", self.document.text()));
    }

    fn word(&mut self) -> String {
        match self.rng.u8(..8) {
            0 => self.rng.u32(100..1_000).to_string(),
            1 => format!("${},{}", self.rng.u32(10..100), self.rng.u32(100..1_000)),
            _ => (0..self.rng.u8(4..7)).map(|_| self.rng.lowercase()).collect(),
        }
    }

    fn words(&mut self, most: u8) -> String {
        (0..self.rng.u8(1..=most)).map(|_| self.word()).collect::<Vec<_>>().join(" ")
    }

    fn sentence(&mut self) -> String {
        let comma = if self.rng.bool() { ", " } else { " " };
        format!("{}word {}{comma}{}.", self.rng.uppercase(), self.words(2), self.words(3))
    }

    fn splice(&mut self) -> Option<(Range<usize>, String)> {
        let text = self.document.text();
        let all = value_ranges(&text);
        let first = self.rng.choice(0..all.len())?;
        let last = (first + [0, 0, 0, 1, 2, 4][self.rng.usize(..6)]).min(all.len() - 1);
        let (start, end) = (all[first].start, all[last].end);
        Some(match self.rng.u8(..10) {
            0..3 => (start..end, self.words(3)),
            3 => (start - usize::from(text[..start].ends_with(' '))..end, String::new()),
            4 => (start..end + usize::from(text[end..].starts_with(' ')), String::new()),
            5 => (start..start, self.words(2) + " "),
            6 => (end..end, " ".to_owned() + &self.words(2)),
            7 => {
                let at = self.rng.usize(all[first].clone());
                let key = if text[at..].starts_with(char::is_alphabetic) { self.rng.lowercase() } else { '7' };
                (at..at + self.rng.usize(..2), key.into())
            }
            _ => {
                let start = text[..start].rfind(['.', '\n']).map_or(0, |at| at + 1);
                let end = text[end..].find('.').map_or(end, |at| end + at + 1);
                (start..end, if self.rng.u8(..3) == 0 { " ".to_owned() + &self.sentence() } else { String::new() })
            }
        })
    }

    fn edit(&mut self, turn: usize) {
        let (run, way) = (self.runs[turn], self.rng.u8(..5));
        let Some((range, insert)) = self.splice() else { return };
        self.log.push(format!("{turn} in way {way}: {range:?} {insert:?}"));
        let mut splices = vec![Splice { at: range.start, delete: range.len(), insert: &insert }];
        if way < 2 {
            let erasing = range.clone().rev().map(|at| if way == 0 { at } else { range.start });
            splices = erasing.map(|at| Splice { at, delete: 1, insert: "" }).collect();
            splices.extend((0..insert.len()).map(|n| Splice {
                at: range.start + n,
                delete: 0,
                insert: &insert[n..=n],
            }));
        }
        splices.iter().for_each(|&splice| _ = self.document.splices(run, None, &[splice]));
        self.note();
    }

    /// Moves a sentence to the start of another.
    fn shift(&mut self, turn: usize) {
        let text = self.document.text();
        let all: Vec<_> = retract_prose::sentences(&text.chars().collect::<Vec<_>>()).collect();
        let (Some(one), Some(other)) = (self.rng.choice(&all), self.rng.choice(&all)) else { return };
        let len = one.len() + usize::from(one.end < text.len());
        let steps = [Step::Move { at: one.start, len, to: other.start }];
        self.log.push(format!("{turn} moves {one:?} to {}", other.start));
        _ = self.document.edit(&Edit {
            run: self.runs[turn],
            base: None,
            steps: &steps,
            unit: Unit::Scalar,
            key: None,
        });
        self.note();
    }

    /// Someone new makes a few edits.
    fn go_on(&mut self) {
        let signature = super::replica::signed("latecomer", (1 << 40) + self.log.len() as u64);
        self.runs.push(self.document.open_run(&signature, None).unwrap().id.run);
        (0..self.rng.u8(1..3)).for_each(|_| self.edit(self.runs.len() - 1));
    }

    /// The story so far, to be played on apart.
    fn branch(&mut self) -> Self {
        let Self { rng, document, runs, stood, log } = self;
        Self { rng: rng.fork(), document: document.clone(), runs: runs.clone(), stood: stood.clone(), log: log.clone() }
    }

    /// The same with a move and a few more edits, after which a run is taken back.
    fn moved_and_taken_back(&mut self, run: RunId) -> Self {
        let mut later = self.branch();
        let turn = later.rng.usize(..later.runs.len());
        later.shift(turn);
        later.go_on();
        later.document.take_back(run);
        later.log.push("revert".into());
        later.note();
        later
    }

    /// Fails if settling a spot gives other words than it shows, or if `is_whole`, a value that nobody has seen.
    fn require_true_outcomes(&self, is_whole: bool) -> Result<(), String> {
        let (text, log) = (self.document.text(), self.log.join("\n"));
        for spot in self.document.places().spots {
            for Outcome { action, text: reading, .. } in &spot.outcomes {
                let (start, end) = (spot.at.chars as usize, (spot.at + spot.len).chars as usize);
                let shown = [&text[..start], reading, &text[end..]].concat();
                let given = settled(&self.document, &spot.ids[0], *action).text();
                if given.replace(' ', "") != shown.replace(' ', "") {
                    return Err(format!("{log}\n{action:?}\nshows {shown:?}\ngives {given:?}"));
                }
                if is_whole && *action != Action::Keep {
                    self.require_whole(&given, action).map_err(|it| format!("{log}\n{it}"))?;
                }
            }
        }
        Ok(())
    }

    /// Fails if a text has a value that nobody has seen.
    fn require_whole(&self, text: &str, what: impl std::fmt::Debug) -> Result<(), String> {
        let formed: Vec<_> = values(text).difference(&self.stood).cloned().collect();
        if formed.is_empty() { Ok(()) } else { Err(format!("{what:?} forms {formed:?} in {text:?}")) }
    }
}

/// Plays a test on each run of each story, and shows the shortest stories that fail.
fn each_tangle(stories: u64, test: impl Fn(&mut Tangle, RunId) -> Result<(), String>) {
    let stories = std::env::var("TANGLES").map_or(stories, |count| count.parse().unwrap());
    let mut failures = Vec::new();
    for seed in 0..stories {
        let mut tangle = Tangle::new(seed);
        for (turn, run) in tangle.runs.clone().into_iter().enumerate() {
            if let Err(failure) = test(&mut tangle, run) {
                failures.push(format!("seed {seed}:\n{}\nrun {turn}: {failure}\n", tangle.log.join("\n")));
            }
        }
    }
    failures.sort_by_key(String::len);
    assert!(failures.is_empty(), "{} fail\n{}", failures.len(), failures[..failures.len().min(4)].join("\n"));
}

fn one_tangle(seed: u64, test: impl Fn(&mut Tangle, RunId) -> Result<(), String>) {
    let mut tangle = Tangle::new(seed);
    tangle.runs.clone().into_iter().for_each(|run| test(&mut tangle, run).unwrap_or_else(|wrong| panic!("{wrong}")));
}

fn settled(document: &Document, place: &str, action: Action) -> Document {
    let (mut copy, plan) = (document.clone(), document.plan(place, action, true).unwrap());
    copy.settle(plan, &fresh("settler"), None).unwrap();
    copy
}

#[test]
fn original_and_restore_form_no_word_in_tangled_stories() {
    each_tangle(1_500, |tangle, run| {
        let (mut exact, mut original) = (tangle.document.clone(), tangle.document.clone());
        exact.take_back(run);
        tangle.stood.extend(values(&exact.text()));
        original.choose(run, Choice::Original);
        tangle.require_whole(&original.text(), Choice::Original)?;
        for spot in exact.places().spots {
            for &action in spot.actions.iter().filter(|&&action| action != Action::Keep) {
                tangle.require_whole(&settled(&exact, &spot.ids[0], action).text(), (action, exact.text()))?;
            }
        }
        Ok(())
    });
}

/// Fails if settling a spot gives another text than it shows, to the space, after a revert of a run.
fn require_exact_outcomes(tangle: &mut Tangle, run: RunId) -> Result<(), String> {
    for choice in [Choice::Exact, Choice::Original] {
        let mut document = tangle.document.clone();
        document.choose(run, choice);
        let text = document.text();
        for spot in document.places().spots {
            for outcome in &spot.outcomes {
                let (start, end) = (spot.at.chars as usize, (spot.at + spot.len).chars as usize);
                let shown = [
                    &text[..start - outcome.spaces[0] as usize],
                    &outcome.text,
                    &text[end + outcome.spaces[1] as usize..],
                ]
                .concat();
                let given = settled(&document, &spot.ids[0], outcome.action).text();
                if given != shown {
                    return Err(format!("{choice:?} {text:?}, {:?}\nshows {shown:?}\ngives {given:?}", outcome.action));
                }
            }
        }
    }
    Ok(())
}

#[test]
fn each_outcome_of_a_spot_is_what_settling_it_gives_in_tangled_stories() {
    each_tangle(1_000, require_exact_outcomes);
}

#[test]
fn each_reading_is_what_choosing_it_gives_in_tangled_stories() {
    each_tangle(1_000, |tangle, run| {
        let (text, preview) = (tangle.document.text(), tangle.document.preview(&Selection::Runs(vec![run])).unwrap());
        let ([passage], 1) = (&preview.contested[..], tangle.document.passages(run).unwrap().len()) else {
            return Ok(());
        };
        let (readings, at) = (passage.readings.clone().unwrap(), passage.at.chars as usize);
        for (choice, reading) in
            [(Choice::Exact, readings.exact), (Choice::Keep, readings.keep), (Choice::Original, readings.original)]
        {
            let mut copy = tangle.document.clone();
            copy.choose(run, choice);
            let shown = [&text[..at], &reading, &text[at + passage.len.chars as usize..]].concat();
            if copy.text() != shown {
                return Err(format!("{choice:?}\nshows {shown:?}\ngives {:?}", copy.text()));
            }
        }
        Ok(())
    });
}

#[test]
fn original_and_restore_bring_back_whole_words_and_all_of_one_cut() {
    let stories: [(&str, &str, &[&str], &str); 4] = [
        (
            "Assure matter 903 attach.",
            "[ attach|]",
            &["[903|201]", "[matter 201|essential]"],
            "Assure matter 903 attach.",
        ),
        (
            "Buyer shall promptly pay within 30 days. Tax is extra.",
            "[promptly |]",
            &["[pay|remit]", "[Buyer shall remit within 30 days. |]"],
            "Buyer shall promptly pay within 30 days. Tax is extra.",
        ),
        ("Pay late fees, interest and costs.", "[late |]", &["[fees, |]", "[ and costs|]"], "Pay late fees, interest."),
        (
            "The laws of England apply. The courts of London have jurisdiction.",
            "[London|Paris]",
            &["[ The courts of Paris have jurisdiction.|]", "[apply|govern]"],
            "The laws of England govern. The courts of London have jurisdiction.",
        ),
    ];
    for (text, by_agent, by_lawyer, wanted) in stories {
        let (mut chosen, agent, _) = story(text, &[by_agent], by_lawyer);
        let mut exact = chosen.clone();
        chosen.choose(agent, Choice::Original);
        assert_eq!(chosen.text(), wanted);
        exact.take_back(agent);
        let spot = exact.places().spots.remove(0);
        assert_eq!(settled(&exact, &spot.ids[0], Action::Restore).text(), wanted);
    }
}

#[test]
fn original_and_restore_write_again_a_word_that_has_a_whole_sentence_inside_it() {
    let typed = "Suppl[|y ends.\nTax is extra.\nA carr]";
    for cuts in [&["[The Supply ends.\n|]", "[A carrier shares all costs.\n|]"][..], &["[shares|bears]"]] {
        let (mut chosen, agent, _) =
            story("The Supplier pays all costs.\n", &["[pays|shares]"], &[&[typed], cuts].concat());
        let (mut exact, before) = (chosen.clone(), chosen.text());
        let passage = chosen.preview(&Selection::Runs(vec![agent])).unwrap().contested.remove(0);
        let (start, end) = (passage.at.chars as usize, (passage.at + passage.len).chars as usize);
        let revert = chosen.choose(agent, Choice::Original);
        let wanted = chosen.text();
        assert_eq!(wanted, [&before[..start], &passage.readings.unwrap().original, &before[end..]].concat());
        if cuts.len() > 1 {
            assert_eq!(wanted, "Tax is extra.\nSupplier pays all costs.\n");
        }
        assert!(values(&wanted).is_subset(&values(&format!("The Supplier pays all costs. {before}"))), "{wanted}");
        let mut other = Document::new();
        other.pull(&chosen);
        assert_eq!(other.text(), wanted);
        chosen.bring_back(revert);
        assert_eq!(chosen.text(), before);
        exact.take_back(agent);
        let spot = exact.places().spots.remove(0);
        assert_eq!(settled(&exact, &spot.ids[0], Action::Restore).text(), wanted);
    }
}

#[test]
fn remove_yields_to_a_concurrent_keep_and_not_to_a_concurrent_revert() {
    let (mut document, agent, _) = story("The cap is $250,000 per year.", &["[$250,000|$1,000]"], &["1,000[|,000]"]);
    let (mut repeated, before) = (document.clone(), document.text());
    repeated.take_back(agent);
    document.take_back(agent);
    let place = document.places().spots.remove(0).ids.remove(0);
    let mut removed = document.clone();
    let removal = removed.settle(document.plan(&place, Action::Remove, true).unwrap(), &fresh("ann"), None).unwrap();
    removed.pull(&repeated);
    assert_eq!(removed.text(), "The cap is per year.");
    let mut kept = settled(&document, &place, Action::Keep);
    kept.pull(&removed);
    removed.pull(&kept);
    assert_eq!([removed.text(), kept.text()], [before.clone(), before]);
    assert_eq!(removed.report(removal.id.run).unwrap().outvoted[0].stands, Choice::Keep);
}

#[test]
fn restore_does_not_yield_to_a_late_copy_of_the_revert_that_it_settles() {
    let (mut document, agent, _) = story("The cap is $250,000 per year.", &["[$250,000|$1,000]"], &["1,000[|,000]"]);
    let mut stranded = document.clone();
    for peer in [&mut document, &mut stranded] {
        peer.revert(&Selection::Runs(vec![agent]), &fresh("ann"), Some(crate::Key::new("ann", "once", b""))).unwrap();
    }
    let mut restored = settled(&document, &document.places().spots[0].ids[0], Action::Restore);
    restored.pull(&stranded);
    stranded.pull(&restored);
    assert_eq!([restored.text(), stranded.text()], ["The cap is $250,000 per year."; 2]);
}

#[test]
fn a_late_copy_of_a_keep_is_ended_with_the_copy_that_a_later_decision_saw() {
    let (mut document, agent, _) = story("The cap is $250,000 per year.", &["[$250,000|$1,000]"], &["1,000[|,000]"]);
    let (mut stranded, run, kept) = (document.clone(), Selection::Runs(vec![agent]), document.text());
    for peer in [&mut document, &mut stranded] {
        let choices = Choices { contested: Choice::Keep, ..Choices::default() };
        peer.revert_with(&run, &choices, &fresh("ann"), Some(crate::Key::new("ann", "once", b""))).unwrap();
    }
    let anew = document.choose(agent, Choice::Original);
    document.pull(&stranded);
    stranded.pull(&document);
    assert_eq!([document.text(), stranded.text()], ["The cap is $250,000 per year."; 2]);
    assert_eq!(Document::load(&document.save()).unwrap().text(), document.text());
    document.assert_invariants();
    document.bring_back(anew);
    assert_eq!(document.text(), kept);
}

#[test]
fn the_same_decisions_on_both_sides_of_a_partition_stand_after_it() {
    let text = "The cap is $250,000 per year.";
    let ways: [fn(&mut Document, RunId); 3] = [
        |side, run| (0..2).for_each(|_| _ = side.choose(run, Choice::Original)),
        |side, run| {
            side.take_back(run);
            *side = settled(side, &side.places().spots[0].ids[0], Action::Restore);
        },
        |side, run| {
            let revert = side.choose(run, Choice::Original);
            let undo = side.bring_back(revert);
            side.bring_back(undo);
        },
    ];
    for way in ways {
        let (mut here, agent, _) = story(text, &["[$250,000|$1,000]"], &["1,000[|,000]"]);
        let (mut there, mut exact) = (here.clone(), here.clone());
        way(&mut here, agent);
        way(&mut there, agent);
        here.pull(&there);
        there.pull(&here);
        assert_eq!([here.text(), there.text()], [text; 2]);
        here.assert_invariants();
        exact.take_back(agent);
        here.pull(&exact);
        assert_eq!(here.text(), exact.text());
    }
}

#[test]
fn an_outcome_is_true_where_later_runs_cut_the_passage_and_one_is_taken_back() {
    let mut tangle = Tangle::new(7019);
    tangle.document.take_back(tangle.runs[1]);
    tangle.require_true_outcomes(false).unwrap_or_else(|wrong| panic!("{wrong}"));
}

#[test]
fn each_spot_of_a_long_passage_names_the_words_that_its_actions_delete() {
    for (corrections, offers) in [(2, 2), (400, 1)] {
        let terms: String = (0..400).map(|n| format!(" Invoice {n} is payable on receipt.")).collect();
        let typed: Vec<String> = (0..corrections).map(|n| format!("Invoice {n} is[| promptly{n}]")).collect();
        let (mut document, agent, _) = story(
            "Fees are due.\n",
            &[&format!("due.[|{terms}]")],
            &typed.iter().map(|it| &it[..]).collect::<Vec<_>>(),
        );
        document.take_back(agent);
        let (spots, before) = (document.places().spots, values(&document.text()));
        assert_eq!(spots.iter().filter(|it| it.actions.contains(&Action::Restore)).count(), offers);
        for spot in &spots[..2] {
            for &action in spot.actions.iter().filter(|&&action| action != Action::Keep) {
                let outcome = spot.outcomes.iter().find(|it| it.action == action).unwrap();
                let named: BTreeSet<String> = outcome.removes.iter().flat_map(|(_, words)| values(words)).collect();
                assert_eq!(named, &before - &values(&settled(&document, &spot.ids[0], action).text()));
            }
        }
    }
}

#[test]
fn removing_a_kept_value_names_all_that_goes() {
    let (mut document, agent, _) = story("The cap is $250,000 per year.", &["[$250,000|$1,000]"], &["1,000[|,000]"]);
    document.take_back(agent);
    let spot = document.places().spots.remove(0);
    let outcome = spot.outcomes.iter().find(|it| it.action == Action::Remove).unwrap();
    assert_eq!(outcome.removes, [("agent".into(), "$1,000".into()), ("lawyer".into(), ",000".into())]);
    document.decide(KeptKind::NotRemoved, Action::Remove).unwrap();
    assert_eq!(document.text(), "The cap is per year.");
}

#[test]
fn keep_holds_the_ctrl_z_of_a_paste_too() {
    let (mut document, ann, bob) = story("Fees are due. Liability is capped. Interest runs.\nLaw applies. ", &[], &[]);
    document.change(ann, "[Liability is capped. |]");
    let paste = document.change(ann, "applies. [|Liability is capped. ]").id;
    document.undo_own(&OwnUndo { run: ann, base: None, first: paste, last: paste, redo: false, key: None }).unwrap();
    document.change(bob, "due. [|Late ]");
    let before = document.text();
    document.choose(ann, Choice::Keep);
    assert_eq!(document.text(), before);
}

#[test]
fn a_revert_of_one_edit_of_a_kept_passage_leaves_the_others_kept() {
    for (contested, wanted) in [(Choice::Keep, "Pay in 60 full weeks."), (Choice::Exact, "Pay in 30 full weeks.")] {
        let (mut document, agent, lawyer) = story("Pay in 30 days.", &[], &[]);
        let first = document.change(agent, "[30|60]").id;
        document.change(agent, "[days|weeks]");
        document.change(lawyer, "60[| full]");
        let whole = document.choose(agent, Choice::Keep);
        let (span, choices) = (Selection::Span { first, last: first }, Choices { contested, ..Choices::default() });
        let part = document.revert_with(&span, &choices, &fresh("reviewer"), None).unwrap().id.run;
        assert_eq!(document.text(), wanted);
        for revert in [part, whole] {
            document.bring_back(revert);
            assert_eq!(document.text(), "Pay in 60 full weeks.");
        }
        document.take_back(agent);
        assert_eq!(document.text(), "Pay in 30 full days.");
    }
}

#[test]
fn another_choice_for_a_kept_passage_is_applied_if_its_reviewer_saw_the_keep() {
    let text = "Pay in 30 days.\nThe law of Ohio applies.";
    for (choice, wanted) in [(Choice::Original, "30"), (Choice::Exact, "30 full"), (Choice::Keep, "60 full")] {
        let (mut document, agent, _) = story(text, &["[30|60]", "[Ohio|Utah]"], &["60[| full]", "Utah[| alone]"]);
        let (run, before) = (Selection::Runs(vec![agent]), document.version());
        document.choose(agent, Choice::Keep);
        let (kept, id) = (document.text(), document.preview(&run).unwrap().contested.remove(0).id);
        document.take_back(agent);
        let chosen = kept.replace("60 full", wanted);
        for (seen, wanted) in [(before, "60 full"), (document.version(), wanted)] {
            let choices =
                Choices { contested: Choice::Exact, named: vec![(id.clone(), choice)], seen: Some(seen), clause: None };
            let mut own = document.clone();
            document.revert_with(&run, &choices, &fresh("colleague"), None).unwrap();
            assert_eq!(document.text(), kept.replace("60 full", wanted));
            // Whoever chose `keep` has seen that, whatever their preview shows.
            own.revert_with(&run, &choices, &fresh("reviewer"), None).unwrap();
            assert_eq!(own.text(), chosen);
        }
    }
}

#[test]
fn a_reading_leaves_out_a_sentence_that_the_run_moved_into_the_passage() {
    let text = "Fees are due. Tax is extra.\nNotices go by post.\n";
    let (mut document, agent, lawyer) = story(text, &["post.[| We pay in 60 days. We audit yearly.]"], &[]);
    let steps = [Step::Move { at: 0, len: 14, to: document.text().find("We audit").unwrap() }];
    document.edit(&Edit { run: agent, base: None, steps: &steps, unit: Unit::Scalar, key: None }).unwrap();
    document.change(lawyer, "60[| full]");
    let (text, passage) =
        (document.text(), document.preview(&Selection::Runs(vec![agent])).unwrap().contested.remove(0));
    assert!(passage.present.contains("Fees are due."), "{passage:?}");
    let (Readings { exact, keep, original, .. }, at) = (passage.readings.unwrap(), passage.at.chars as usize);
    for (choice, reading) in [(Choice::Exact, exact), (Choice::Keep, keep), (Choice::Original, original)] {
        let mut copy = document.clone();
        copy.choose(agent, choice);
        let shown = ["Fees are due. ", &text[..at], &reading, &text[at + passage.len.chars as usize..]].concat();
        assert_eq!(copy.text(), shown, "{choice:?}");
    }
}

#[test]
fn restore_loses_no_word_that_was_changed_after_the_revert_and_then_cut() {
    for edits in [&["mon[t|]hly", "mon[|d]hly"][..], &["[monthly|yearly]"]] {
        let (mut document, agent, lawyer) =
            story("One.\nThe Buyer pays all fees monthly.\nTwo.\n", &["[Buyer|Seller]"], &["[Seller|Agent]"]);
        document.take_back(agent);
        edits.iter().for_each(|edit| _ = document.change(lawyer, edit));
        let (text, cy) = (document.text(), document.start("cy"));
        document.splice(cy, 5, text.len() - 11, "");
        document.decide(KeptKind::NotRestored, Action::Restore).unwrap();
        assert_eq!(document.text(), "One.\nThe Buyer pays all fees monthly.\nTwo.\n");
    }
}

#[test]
fn a_preview_has_the_spots_and_outcomes_of_its_revert_in_tangled_stories() {
    each_tangle(500, |tangle, run| {
        let mut document = tangle.document.clone();
        let previewed = document.preview(&Selection::Runs(vec![run])).unwrap().spots;
        let revert = document.take_back(run);
        let [previewed, made] = [previewed, document.report(revert).unwrap().spots]
            .map(|spots| spots.into_iter().map(|it| (it.text, it.outcomes)).collect::<Vec<_>>());
        if previewed == made { Ok(()) } else { Err(format!("shows {previewed:?}\ngives {made:?}")) }
    });
}

fn require_true_outcomes_later(tangle: &mut Tangle, run: RunId) -> Result<(), String> {
    let mut later = tangle.branch();
    later.document.take_back(run);
    later.log.push("revert".into());
    later.note();
    later.go_on();
    later.require_true_outcomes(true)
}

#[test]
fn outcomes_are_true_after_later_edits_in_tangled_stories() {
    each_tangle(1_000, require_true_outcomes_later);
}

#[test]
fn an_outcome_holds_the_later_lines_that_keep_would_change() {
    for seed in [1001, 7019, 7966] {
        one_tangle(seed, require_exact_outcomes);
        one_tangle(seed, require_true_outcomes_later);
    }
}

#[test]
fn restore_parts_no_word_in_which_a_letter_raced_a_deletion() {
    one_tangle(7449, require_true_outcomes_later);
}

#[test]
fn the_outcome_of_keep_is_true_where_typing_raced_a_deletion_and_the_sentence_moved() {
    one_tangle(5607, |tangle, run| tangle.moved_and_taken_back(run).require_true_outcomes(false));
}

#[test]
fn outcomes_are_true_after_moves_in_tangled_stories() {
    each_tangle(1_000, |tangle, run| tangle.moved_and_taken_back(run).require_true_outcomes(false));
}

#[test]
fn restore_forms_no_word_with_a_moved_sentence_in_tangled_stories() {
    each_tangle(1_000, |tangle, run| tangle.moved_and_taken_back(run).require_true_outcomes(true));
}

#[test]
fn a_review_that_is_given_up_at_any_step_changes_nothing_in_tangled_stories() {
    each_tangle(40, |tangle, run| {
        let mut later = tangle.branch();
        let turn = later.rng.usize(..later.runs.len());
        later.shift(turn);
        let (mut open, selection) = (later.document.clone(), Selection::Runs(vec![run]));
        later.document.take_back(run);
        let choices = Choices { contested: [Choice::Keep, Choice::Original][turn % 2], ..Choices::default() };
        let place = later.document.places().spots.first().map_or_else(String::new, |spot| spot.ids[0].clone());
        let looks: [&mut dyn FnMut() -> String; 4] = [
            &mut || format!("{:?}", (open.preview(&selection), open.preview_with(&selection, &choices))),
            &mut || format!("{:?}", tangle.document.redline(run)),
            &mut || format!("{:?}", later.document.places()),
            &mut || {
                format!(
                    "{:?}",
                    [Action::Remove, Action::Restore].map(|it| later.document.plan(&place, it, true).is_ok())
                )
            },
        ];
        for look in looks {
            let whole = look();
            let mut budgets = std::iter::successors(Some(later.rng.u64(..20)), |steps| Some(steps + steps / 16 + 20));
            let first = budgets.find_map(|steps| Patience::Steps(steps).review(&mut *look));
            if first.as_ref() != Some(&whole) {
                return Err(format!("gives {first:?}\nand not {whole}"));
            }
        }
        Ok(())
    });
}

#[test]
fn choosing_anew_previews_and_reports_the_marks_that_it_leaves() {
    let (mut document, agent, _) = story("The cap is $250,000 a year.", &["[$250,000|$1,000]"], &["1,000[|,000]"]);
    let run = Selection::Runs(vec![agent]);
    document.choose(agent, Choice::Keep);
    let named = vec![(document.preview(&run).unwrap().contested.remove(0).id, Choice::Exact)];
    let choices = Choices { named, ..Choices::default() };
    let preview = document.preview_with(&run, &choices).unwrap();
    let anew = document.revert_with(&run, &choices, &fresh("reviewer"), None).unwrap().id.run;
    let (report, places) = (document.report(anew).unwrap(), document.places());
    assert_eq!(places.spots.len(), 1);
    assert_eq!((&preview.kept, preview.spots.len()), (&places.kept, 1));
    assert_eq!((report.kept, report.spots), (places.kept, places.spots));
}

#[test]
fn a_clause_that_is_left_empty_after_a_move_over_its_words_is_marked() {
    let text = "1. Liability\nIt is capped.\n2. Law\nOhio law applies.\n";
    for overwrites in [true, false] {
        let (mut document, agent, lawyer) = story(text, &["applies.\n[|We indemnify you.\nNo cap applies.\n]"], &[]);
        let (at, to) = (text.len(), text.find("It is").unwrap());
        let steps = [Step::Move { at, len: document.text().len() - at, to }];
        document.edit(&Edit { run: lawyer, base: None, steps: &steps, unit: Unit::Scalar, key: None }).unwrap();
        if overwrites {
            document.change(lawyer, "[It is capped.\n|]");
        }
        let (before, revert) = (document.text(), document.take_back(agent));
        let report = document.report(revert).unwrap();
        let marks: Vec<_> = report.check.iter().map(|it| (it.why, it.at.chars as usize, it.len.chars)).collect();
        assert_eq!(marks, Vec::from_iter(overwrites.then_some((Why::Unread, to, 0))), "{}", document.text());
        for spot in report.spots {
            assert_eq!(settled(&document, &spot.ids[0], Action::Keep).text(), before);
            assert_eq!(settled(&document, &spot.ids[0], Action::Leave).places().spots, []);
        }
    }
}

#[test]
fn a_report_reads_what_the_run_withdrew_of_text_typed_after_its_undo() {
    let mut document = created("Fees are due. Tax is extra.");
    let [first, second] = [1, 2].map(|n| document.open_run(&super::replica::signed("ann", n), None).unwrap().id.run);
    document.change(first, "[due|payable]");
    let revert = document.take_back(first);
    document.bring_back(revert);
    let typed = document.change(second, "is[| always]").id;
    document.undo_own(&OwnUndo { run: first, base: None, first: typed, last: typed, redo: false, key: None }).unwrap();
    assert_eq!(document.text(), "Fees are payable. Tax is extra.");
    assert_eq!(document.report(revert).unwrap().kept, []);
}
