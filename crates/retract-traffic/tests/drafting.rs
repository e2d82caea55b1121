use clap::ValueEnum;
use retract_traffic::trace::Trace;
use retract_traffic::{Ingredient, Tally, Vocabulary, try_seed};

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
