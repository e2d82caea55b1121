use clap::ValueEnum;
use retract_traffic::trace::Trace;
use retract_traffic::{Ingredient, Pen, Tally, Vocabulary, tell, trial, try_seed};

fn no_fault_with(ingredients: &[Ingredient]) {
    let vocabulary = Vocabulary::built_in();
    let tally = Tally::of(&vocabulary, ingredients, 0..150);
    if let Some(&seed) = tally.faults.values().flatten().next() {
        panic!("{tally}\n{}", try_seed(&vocabulary, ingredients, seed).1.unwrap().shrunk());
    }
    assert!(tally.counts.tangled > 2 * tally.stories, "the stories are not tangled:\n{tally}");
}

#[test]
fn stacked_reverts_of_typing_keep_the_rules() {
    no_fault_with(&[]);
}

#[test]
fn so_do_reverts_among_pastes_moves_and_races() {
    no_fault_with(Ingredient::value_variants());
}

#[test]
fn a_story_is_read_back_as_it_is_told() {
    let told = r#"text "Pay within 30 days.\nTax is extra.\n"
agent1 quote "[30|60]"
   = "Pay within 60 days.\nTax is extra.\n"
split
kim1 backspace slip "[extra|included]"
   = "Pay within 60 days.\nTax is included.\n"
kim1 ctrl-z
   = "Pay within 60 days.\nTax is extra.\n"
revert agent1 "60"
   = "Pay within 30 days.\nTax is extra.\n"
heal
   = "Pay within 30 days.\nTax is extra.\n"
lee1 select "[absent|]"
   (gives no text)
undo agent1 "60"
   = "Pay within 60 days.\nTax is extra.\n"
"#;
    let story = told.parse().unwrap();
    assert_eq!(tell(&story), told);
    assert_eq!(trial(&story).unwrap().reverts, 1);
}

#[test]
fn a_pen_writes_within_any_text() {
    let (vocabulary, mut rng) = (Vocabulary::built_in(), fastrand::Rng::with_seed(1));
    for start in ["", "\n", "…", "-", "Ünï 📜 $5. 日本語。\r\nIt is so. Fees apply. Tax is extra."] {
        let (mut pen, mut text, mut moves) = (Pen::new(&vocabulary), start.to_owned(), 0);
        for turn in 0..600 {
            let splices = match turn % 6 {
                0 => vec![pen.paste(&text, &mut rng)],
                1 => Pen::move_text(&text, &mut rng),
                _ => pen.type_words(&text, &mut rng),
            };
            let mut chars: Vec<char> = text.chars().collect();
            for splice in &splices {
                chars.splice(splice.at..splice.at + splice.delete, splice.insert.chars());
            }
            if turn % 6 == 1 {
                assert_eq!(chars.len(), text.chars().count());
                moves += splices.len() / 2;
            }
            text = chars.into_iter().collect();
        }
        assert!(moves > 50 && text.len() > 500, "{moves} moves in {text:?}");
    }
}

#[test]
fn a_recording_of_two_writers_at_once_replays() {
    let recording = r#"{"endContent": "Buyer shall pay 60 days late", "txns": [
        {"agent": 0, "parents": [], "patches": [[0, 0, "Buyer pay 30 days"]]},
        {"agent": 0, "parents": [0], "patches": [[6, 0, "shall "]]},
        {"agent": 1, "parents": [0], "patches": [[10, 1, ""], [10, 0, "6"]]},
        {"agent": 0, "parents": [1, 2], "patches": [[23, 0, " late"]]}]}"#;
    let mut trace: Trace = serde_json::from_str(recording).unwrap();
    assert_eq!(trace.replay().unwrap(), 5);
    trace.end_content.push('.');
    assert!(trace.replay().is_err());
}
