//! An agent's task does not repeat a change or a move that a person has taken back.

use retract_api::Code;
use retract_service::access::Kind;
use serde_json::{Value, json};

use super::revoking::{post_in, write_on};
use super::{create, play, terms};
use crate::calls::Client;

const CLAUSES: &str =
    "1. Alpha pays the fee.\n\n2. Bravo ships the goods.\n\n3. Charlie insures the cargo.\n\n4. Delta keeps the books.";

/// The move is made and taken back, and then comes again after some other edits.
fn assert_stays_refused(text: String, relocate: Value, mut edits: Vec<Value>) {
    play(async move |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": text})).await;
        let agent = Client::new(sim, "bot", Kind::Agent);
        let task = |edits: &[Value]| post_in(doc, "/edits", json!({"task": "t", "renumber": true, "edits": edits}));
        let made: Value = agent.require(0, &task(std::slice::from_ref(&relocate))).await.unwrap();
        ada.require::<Value>(0, &post_in(doc, "/reverts", json!({"run": made["run"]}))).await.unwrap();
        edits.push(relocate);
        let again = agent.ask::<Value>(0, &task(&edits), None).await;
        assert_eq!(again.refusal(), Some(Code::TakenBack), "the move is repeated");
    });
}

fn last_to_the_top() -> Value {
    json!({"move": {"clause": "4"}, "before": {"clause": "1"}})
}

#[test]
fn a_move_to_the_top_stays_refused() {
    assert_stays_refused(format!("{CLAUSES}\n"), last_to_the_top(), Vec::new());
}

#[test]
fn a_move_to_the_top_stays_refused_without_a_final_line_break() {
    assert_stays_refused(CLAUSES.into(), last_to_the_top(), Vec::new());
}

#[test]
fn a_move_stays_refused_after_an_edit_in_its_clause() {
    let relocate = json!({"move": {"clause": "1"}, "after": {"clause": "3"}});
    assert_stays_refused(format!("{CLAUSES}\n"), relocate, vec![json!({"find": "fee", "replace": "price"})]);
}

#[test]
fn words_stay_refused_whatever_their_place_has_said_since_and_others_are_taken() {
    for is_persons in [false, true] {
        play(async move |sim, ada| {
            let (doc, agent) = (terms(ada).await.0, Client::new(sim, "bot", Kind::Agent));
            let task = |find, replace| {
                post_in(doc, "/edits", json!({"task": "t", "edits": [{"find": find, "replace": replace}]}))
            };
            let made: Value = agent.require(0, &task("30 days", "45 days")).await.unwrap();
            ada.require::<Value>(0, &post_in(doc, "/reverts", json!({"run": made["run"]}))).await.unwrap();
            match is_persons {
                true => _ = write_on(0, ada, doc, "30 days", "six weeks").await,
                false => _ = agent.require::<Value>(0, &task("30 days", "six weeks")).await.unwrap(),
            }
            assert_eq!(
                agent.ask::<Value>(0, &task("six weeks", "45 days"), None).await.refusal(),
                Some(Code::TakenBack)
            );
            for (find, replace) in [("six weeks", "60 days"), ("Pay", "Settle"), ("60", "30")] {
                assert_eq!(agent.require::<Value>(0, &task(find, replace)).await.unwrap()["changed"], true);
            }
        });
    }
}
