use retract_traffic::trace::Trace;
use retract_traffic::{Corpus, Tally};

#[test]
fn reverts_of_tangled_drafting_invent_and_lose_no_word() {
    let corpus = Corpus::new(&[include_str!("lease.md").to_owned()]).unwrap();
    let tally = Tally::of(&corpus, 0..300);
    assert!(tally.reported > tally.reverts / 3, "the stories are not tangled:\n{tally}");
    assert!(tally.faults.is_empty(), "{tally}");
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
