//! Choices and settlements among edits that were made elsewhere, or at the same time.

use fastrand::Rng;

use super::replica::{created, fresh};
use super::review::story;
use crate::local::{Effect, Link};
use crate::{Action, Choice, Choices, Document, KeptKind, RunId, Selection};

const LINES: &str = "One.\nThe Buyer pays all late fees monthly in cash.\nTwo.\n";

fn type_keys(document: &mut Document, run: RunId, at: usize, keys: &str) {
    keys.chars().enumerate().for_each(|(index, key)| _ = document.splice(run, at + index, 0, &key.to_string()));
}

#[test]
fn original_leaves_a_distant_word_that_was_changed_while_its_line_was_cut() {
    for edit in ["[monthly|weekly]", "monthl[y|ies]", "all [|undisputed ]late", "fees[ monthly|]"] {
        let (mut here, agent, lawyer) = story(LINES, &["[Buyer|Seller]"], &[]);
        let (cy, line) = (here.start("cy"), here.size().chars as usize - 10);
        let mut there = here.clone();
        here.change(lawyer, edit);
        let wanted = here.text().replace("Seller", "Buyer");
        there.splice(cy, 5, line, "");
        here.pull(&there);
        here.choose(agent, Choice::Original);
        assert_eq!(here.text(), wanted);
    }
}

#[test]
fn restoring_a_cut_line_leaves_what_the_cutter_had_done_away_from_the_passage() {
    for edit in ["fees[ monthly|]", "[monthly|yearly]", "all [|undisputed ]late", "fees[|]"] {
        for way in ["at once", "backspace", "delete"] {
            let (mut document, agent, lawyer) = story(LINES, &["[Buyer|Seller]"], &[edit]);
            let text = document.text();
            match way {
                "at once" => _ = document.splice(lawyer, 5, text.len() - 11, ""),
                "backspace" => (5..text.len() - 6).rev().for_each(|at| _ = document.splice(lawyer, at, 1, "")),
                _ => (5..text.len() - 6).for_each(|_| _ = document.splice(lawyer, 5, 1, "")),
            }
            document.take_back(agent);
            document.decide(KeptKind::AlreadyRemoved, Action::Restore).unwrap();
            assert_eq!(document.text(), text.replace("Seller", "Buyer"), "{edit}, {way}");
        }
    }
}

#[test]
fn letters_typed_while_a_reviewer_deletes_the_start_of_them_are_stranded() {
    let typings = [
        ("Pay within 60 working", " business"),
        ("Pay within ", "about "),
        ("Pay within 60 ", "full "),
        ("Pay within 60 working days net.", " Nothing else is due."),
    ];
    for (by_agent, (before, keys)) in
        [("[30|60 working]", 0), ("[30|60 working]", 1), ("[30|60 working]", 2), ("[30 days.|60 working days net.]", 3)]
            .map(|(edit, index)| (edit, typings[index]))
    {
        for (seen, settles) in (2..keys.len() - 1).flat_map(|seen| [(seen, false), (seen, true)]) {
            let (mut here, agent, lawyer) = story("Pay within 30 days.", &[by_agent], &[]);
            let kim = here.start("kim");
            here.change(kim, "[working|banking]");
            type_keys(&mut here, lawyer, before.len(), &keys[..seen]);
            settles.then(|| here.take_back(agent));
            let (mut there, caret) = (here.clone(), here.text().rfind(keys[..seen].trim_start()).unwrap());
            type_keys(&mut there, lawyer, caret + keys[..seen].trim_start().len(), &keys[seen..]);
            match settles {
                true => _ = here.decide(KeptKind::AlreadyRemoved, Action::Restore).unwrap(),
                false => _ = here.choose(agent, Choice::Original),
            }
            here.pull(&there);
            let places = here.places();
            let mut stranded = places.kept.iter().filter(|it| it.kind == KeptKind::Stranded);
            assert!(
                here.text().contains(keys.trim()) || stranded.any(|it| it.text.contains(keys[seen..].trim())),
                "{keys:?} from {seen}, {settles}: {:?} {:?}",
                here.text(),
                places.kept
            );
        }
    }
}

#[test]
fn removing_a_word_leaves_no_stray_space_and_the_original_can_still_return() {
    for (text, left) in [
        ("Pay within 30 days.", "Pay within days."),
        ("It is 30.", "It is."),
        ("Pay (30 days).", "Pay (days)."),
        ("One.\n30 days it is.", "One.\ndays it is."),
        ("Days: 30\nTwo.", "Days:\nTwo."),
    ] {
        let (mut document, agent, lawyer) = story(text, &["[30|60]"], &["[6|9]0"]);
        document.take_back(agent);
        document.decide(KeptKind::NotRemoved, Action::Remove).unwrap();
        assert_eq!(document.text(), left);
        let mut restored = document.clone();
        restored.decide(KeptKind::NotRestored, Action::Restore).unwrap();
        document.take_back(lawyer);
        assert_eq!([restored.text(), document.text()], [text, text]);
    }
}

/// Changes a few words or letters at random, with or without the spaces around them.
fn stir(document: &mut Document, run: RunId, rng: &mut Rng) {
    let text = document.text();
    let is_edge = |&at: &usize| text[..at].ends_with(' ') || text[at..].starts_with([' ', '.']) || rng.u8(..12) == 0;
    let edges: Vec<usize> = (3..text.len() - 3).filter(is_edge).collect();
    let Some(first) = rng.choice(0..edges.len()) else { return };
    let (start, end) = (edges[first], edges[rng.usize(first..edges.len().min(first + 6))]);
    let words = ["", "", "net", "45", "on demand", "a fair and valid sum", "(gross)", "$9"];
    let (word, (before, after)) = (words[rng.usize(..words.len())], (&text[..start], &text[end..]));
    let pad = |is_needed: bool| if is_needed && !word.is_empty() { " " } else { "" };
    let insert = [pad(!before.ends_with(' ') && start == end), word, pad(!after.starts_with([' ', '.']))].concat();
    document.splice(run, start, end - start, &insert);
}

#[test]
fn each_reading_of_a_passage_is_exactly_what_confirming_it_gives() {
    let mut tried = 0;
    for seed in 0..3_000 {
        let (mut here, mut rng) = (created("We pay all fees within 30 days of the invoice. Ok"), Rng::with_seed(seed));
        let [agent, lee, kim] = ["agent", "lee", "kim"].map(|author| here.start(author));
        stir(&mut here, agent, &mut rng);
        let mut there = here.clone();
        (0..rng.u8(1..4)).for_each(|_| stir(&mut here, lee, &mut rng));
        (0..rng.u8(..2)).for_each(|_| stir(&mut there, kim, &mut rng));
        here.pull(&there);
        if rng.bool() {
            let ben = here.start("ben");
            (0..rng.u8(1..3)).for_each(|_| stir(&mut here, ben, &mut rng));
            here.take_back([lee, kim, ben][rng.usize(..3)]);
        }
        let (text, preview) = (here.text(), here.preview(&Selection::Runs(vec![agent])).unwrap());
        let [passage] = &preview.contested[..] else { continue };
        let (readings, at) = (passage.readings.clone().unwrap(), passage.at.chars as usize);
        for (choice, reading) in
            [(Choice::Exact, readings.exact), (Choice::Keep, readings.keep), (Choice::Original, readings.original)]
        {
            let mut copy = here.clone();
            copy.choose(agent, choice);
            let foretold = [&text[..at], &reading, &text[at + passage.len.chars as usize..]].concat();
            assert_eq!(copy.text(), foretold, "seed {seed}, {choice:?} of {passage:?} in {text:?}");
        }
        tried += 1;
    }
    assert!(tried > 1_000, "{tried}");
}

#[test]
fn a_span_over_all_of_a_closed_run_leaves_an_edit_that_raced_the_close() {
    let (mut here, agent, _) = story("a b c", &["[a|X]", "[b|Y]"], &[]);
    let (mut there, info) = (here.clone(), here.run(agent).unwrap());
    there.change(agent, "[c|Z]");
    here.close_run(agent, 1).unwrap();
    let span = Selection::Span { first: info.first.unwrap(), last: info.last.unwrap() };
    here.revert(&span, &fresh("reviewer"), None).unwrap();
    here.pull(&there);
    assert_eq!(here.text(), "a b Z");
}

#[test]
fn keep_holds_nothing_that_the_run_wrote_after_the_preview() {
    for by_name in [false, true] {
        let (mut document, agent, _) = story("Pay within 30 days.", &["[30 days|60 weeks]"], &["[60|45]"]);
        let (run, seen) = (Selection::Runs(vec![agent]), Some(document.version()));
        let named = document.preview(&run).unwrap().contested.into_iter().map(|it| (it.id, Choice::Keep));
        let choices = match by_name {
            true => Choices { contested: Choice::Exact, named: named.collect(), seen, clause: None },
            false => Choices { contested: Choice::Keep, named: Vec::new(), seen, clause: None },
        };
        document.change(agent, "weeks[| unless waived]");
        document.revert_with(&run, &choices, &fresh("reviewer"), None).unwrap();
        assert_eq!(document.text(), "Pay within 45 weeks.");
    }
}

/// The text after a choice that was previewed before Ben's edit.
fn chosen_before(mut document: Document, agent: RunId, contested: Choice, by_ben: &str) -> String {
    let (choices, ben) =
        (Choices { contested, seen: Some(document.version()), ..Choices::default() }, document.start("ben"));
    document.change(ben, by_ben);
    document.revert_with(&Selection::Runs(vec![agent]), &choices, &fresh("reviewer"), None).unwrap();
    document.text()
}

#[test]
fn a_choice_does_not_spread_to_a_passage_that_was_joined_to_its_own_after_the_preview() {
    let (text, edits) = ("Pay in 30 days of full delivery, up to $250.", ["[days|weeks]", "[$250|$900]"]);
    for (choice, end) in [(Choice::Keep, "$900 net."), (Choice::Original, "$250.")] {
        let (document, agent, _) = story(text, &edits, &["$900[| net]"]);
        assert_eq!(
            chosen_before(document, agent, choice, "of [full delivery, |]"),
            format!("Pay in 30 days of up to {end}")
        );
    }
}

#[test]
fn original_deletes_no_sentence_that_its_preview_kept() {
    let (document, agent, _) = story(
        "One.\nNotice is due.",
        &["[|The fee shall apply. ]Notice"],
        &["[|The Seller keeps all records. ]Notice"],
    );
    let text = chosen_before(document, agent, Choice::Original, "[shall apply. The|stands, and]");
    assert_eq!(text, "One.\nstands, and Seller keeps all records. Notice is due.");
}

#[test]
fn a_choice_that_follows_an_edit_deletes_and_keeps_no_more_than_one_that_raced_it() {
    for seed in 0..2_000 {
        let (mut here, mut rng) = (created("We pay all fees within 30 days of the invoice. Ok"), Rng::with_seed(seed));
        let [agent, lee, ben] = ["agent", "lee", "ben"].map(|author| here.start(author));
        [agent, agent, lee, lee].into_iter().for_each(|run| stir(&mut here, run, &mut rng));
        let contested = rng.choice([Choice::Keep, Choice::Original]).unwrap();
        let (choices, mut there) =
            (Choices { contested, seen: Some(here.version()), ..Choices::default() }, here.clone());
        stir(&mut here, ben, &mut rng);
        let raced = there.choose(agent, contested);
        there.pull(&here);
        let revert =
            here.revert_with(&Selection::Runs(vec![agent]), &choices, &fresh("reviewer"), None).unwrap().id.run;
        here.assert_invariants();
        let written = |document: &Document, revert, link| {
            let (history, mut ops, mut slots) = (&document.history, 0, 0);
            let chain = history.chain(history.opening(history.find_run(revert).unwrap()).chain);
            chain.each_effect(chain.numbers::<true>(), |_, effect| match effect {
                Effect::Target(it, target) if it == link => {
                    ops += document
                        .view()
                        .edits_in(&history.targets[target as usize])
                        .iter()
                        .map(|it| it.len())
                        .sum::<u32>();
                }
                Effect::Delete(deleted) => slots += deleted.len(),
                _ => {}
            });
            (ops, slots)
        };
        let [(kept, deleted), (kept_then, deleted_then)] =
            [(&here, revert), (&there, raced)].map(|(it, revert)| written(it, revert, Link::Spares));
        assert!(kept <= kept_then && deleted <= deleted_then, "seed {seed}: {:?} {:?}", here.text(), there.text());
    }
}

#[test]
fn a_choice_is_told_that_its_passage_was_taken_back_after_the_preview() {
    for (is_after, chosen) in [(true, Choice::Original), (true, Choice::Keep), (false, Choice::Original)] {
        let mut document = created("The cap is $250,000 in total.\nNotices go by post.\n");
        let [agent, lee] = ["agent", "lee"].map(|author| document.start(author));
        let edit = document.splice(agent, 11, 8, "$900").id;
        document.splice(agent, 40, 4, "fax");
        document.splice(lee, 11, 4, "$5,000");
        let before = document.version();
        let other = document.revert(&Selection::Span { first: edit, last: edit }, &fresh("ben"), None).unwrap().id.run;
        let seen = Some(if is_after { before } else { document.version() });
        let choices = Choices { contested: chosen, seen, ..Choices::default() };
        let revert = document.revert_with(&Selection::Runs(vec![agent]), &choices, &fresh("ada"), None).unwrap().id.run;
        assert_eq!(document.text(), "The cap is $5,000 in total.\nNotices go by post.\n");
        let lost = document.overtaken(revert, &choices).unwrap();
        let lost: Vec<_> = lost.iter().map(|it| (it.chosen, it.stands, it.by)).collect();
        assert_eq!(lost, Vec::from_iter(is_after.then_some((chosen, Choice::Exact, other))));
    }
}

#[test]
fn a_settlement_that_is_put_back_yields_to_a_later_one_of_the_other_kind() {
    for (first, second) in
        [(Action::Keep, Action::Restore), (Action::Restore, Action::Keep), (Action::Remove, Action::Keep)]
    {
        let by_agent = ["[the invoice date|receipt of a correct bill]"];
        let (mut document, agent, _) =
            story("Interest runs from the invoice date onwards.", &by_agent, &["[correct|valid]"]);
        document.take_back(agent);
        let settle = |document: &mut Document, action| {
            let plan = document.plan(&document.places().spots[0].ids[0], action, true).unwrap();
            document.settle(plan, &fresh("reviewer"), None).unwrap().id.run
        };
        let settlement = settle(&mut document, first);
        let (as_first, undo) = (document.text(), document.bring_back(settlement));
        let later = settle(&mut document, second);
        let as_second = document.text();
        document.bring_back(undo);
        assert_eq!(document.text(), as_second);
        document.bring_back(later);
        assert_eq!(document.text(), as_first);
    }
}
