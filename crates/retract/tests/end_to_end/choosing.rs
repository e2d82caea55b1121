//! The reviewer's choices, and settling, from the command line.

use crate::cluster::{Cluster, fail, replace, succeed};
use crate::commands::{assert_has, id_beside, json};

const TERMS: &str =
    "1. Fees. Pay on the invoice date. Late sums bear 1.5% per month.\n\n2. Notices. Reply in 30 days.\n";

/// An agent's run, each of whose three changes Lee has edited in or near.
async fn tangle() -> (Cluster, String) {
    let cluster = Cluster::start(3).await;
    let id = cluster.import("Terms", TERMS).await.id().to_owned();
    let rewritten = TERMS.replace("the invoice date", "receipt of a correct invoice").replace("month", "year");
    let run = replace(&cluster.client(0, "agent").doc(&id), TERMS, &rewritten.replace("30", "60")).await;
    for (find, correction) in [("correct", "valid"), ("1.5", "8"), ("60", "45")] {
        replace(&cluster.client(0, "Lee").doc(&id), find, correction).await;
    }
    (cluster, run)
}

fn reading(date: &str, days: &str) -> String {
    TERMS.replace("1.5", "8").replace("the invoice date", date).replace("30", days)
}

fn suggested_undo(receipt: &str) -> Vec<&str> {
    receipt.split_once("To undo this: retract").expect(receipt).1.split_whitespace().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_preview_shows_each_reading_and_the_revert_gives_the_one_chosen() {
    let (cluster, agent) = tangle().await;
    let run = |arguments: &[&str]| succeed(&mut cluster.command(0, "Rosa", arguments));
    let revert = |flags: &[&str]| run(&[&["revert", "Terms", &agent], flags].concat());
    let (tangled, preview) = (run(&["print", "Terms"]), revert(&["--dry-run"]));
    assert_has(
        &preview,
        &[
            "> exact     2. Notices. Reply in 45 days.",
            "  original  2. Notices. Reply in 30 days.",
            "This deletes “45”, by Lee.",
            // The rest of that line would not read as it does now, so it is left out.
            "  keep      1. Fees. Pay on receipt of a valid invoice. Late sums bear 8% per\n",
            "“Late sums bear 8% per month.” stood in no earlier version",
        ],
    );
    let (date, days) = (id_beside(&preview, "a correct invoice”"), id_beside(&preview, "wrote “60”"));
    let version = preview.split_whitespace().last().unwrap();

    let choices = format!("{date}=keep,{days}=original");
    assert_has(&revert(&["--dry-run", "--choose", &choices]), &["> keep      1. Fees", "> original  2. Notices"]);
    let receipt = revert(&["--choose", &choices, "--previewed", version]);
    assert!(!receipt.contains("since the dry run"), "{receipt}");
    assert_eq!(run(&["print", "Terms"]), reading("receipt of a valid invoice", "30"));
    run(&suggested_undo(&receipt));
    assert_eq!(run(&["print", "Terms"]), tangled);

    let dry_run: serde_json::Value = serde_json::from_str(&revert(&["--dry-run", "--json"])).unwrap();
    let previewed = dry_run["version"].as_str().unwrap();
    revert(&["--contested", "original", "--choose", &format!("{days}=exact"), "--previewed", previewed]);
    assert_eq!(run(&["print", "Terms"]), reading("the invoice date", "45"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_choice_spares_what_was_typed_after_the_preview() {
    let (cluster, agent) = tangle().await;
    let run = |author, arguments: &[&str]| succeed(&mut cluster.command(0, author, arguments));
    let preview = json(&run("Rosa", &["revert", "Terms", &agent, "--dry-run", "--json"]));
    run("Lee", &["edit", "Terms", "valid invoice", "valid VAT invoice"]);
    let version = preview["version"].as_str().unwrap();
    let receipt = run("Rosa", &["revert", "Terms", &agent, "--contested", "original", "--previewed", version]);
    assert_has(&receipt, &["places to read", "VAT"]);
    let text = run("Rosa", &["print", "Terms"]);
    assert!(text.contains("VAT") && !text.contains("valid"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_receipt_says_if_the_result_is_not_the_one_previewed() {
    let (cluster, agent) = tangle().await;
    let run = |author, arguments: &[&str]| succeed(&mut cluster.command(0, author, arguments));
    let preview = run("Rosa", &["revert", "Terms", &agent, "--dry-run"]);
    run("Lee", &["edit", "Terms", "year", "week"]);
    let version = preview.split_whitespace().last().unwrap();
    assert_has(&run("Rosa", &["revert", "Terms", &agent, "--previewed", version]), &["since the dry run", "week"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_choice_changes_nothing() {
    let (cluster, agent) = tangle().await;
    let revert = |author, flags: &[&str]| cluster.command(0, author, &[&["revert", "Terms", &agent], flags].concat());
    let days = id_beside(&succeed(&mut revert("Rosa", &["--dry-run"])), "wrote “60”");
    assert_has(&fail(&mut revert("Rosa", &["--choose", &days]), 2), &["NAME=keep"]);
    assert_has(&fail(&mut revert("Rosa", &["--choose", "abcdef=keep"]), 1), &["no contested change"]);
    let twice = format!("{days}=keep,{days}=original");
    assert_has(&fail(&mut revert("Rosa", &["--choose", &twice]), 1), &["two different choices"]);
    assert_has(&fail(&mut revert("agent", &["--contested", "original"]), 1), &["ask a person"]);
    assert_has(&succeed(&mut cluster.command(0, "Rosa", &["history", "Terms"])), &["Nothing has been taken back"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_settlement_gives_what_its_card_showed_and_can_be_undone() {
    let (cluster, agent) = tangle().await;
    let run = |arguments: &[&str]| succeed(&mut cluster.command(0, "Rosa", arguments));
    assert_has(&run(&["revert", "Terms", &agent]), &["3 places to read"]);
    let (reverted, places) = (run(&["print", "Terms"]), run(&["places", "Terms"]));
    assert!(places.find("A number").unwrap() < places.find("valid").unwrap(), "{places}");
    let place = id_beside(&places, "valid");

    for (action, date, label) in [
        ("keep", "receipt of a valid invoice", "as before the revert"),
        ("restore", "the invoice date", "as before the run"),
        ("remove", "the invoice date", "without the words that were left over"),
        ("leave", "valid the invoice date", "left as it is"),
    ] {
        assert!(action == "leave" || places.contains(&format!("{action:<9} 1. Fees. Pay on {date}.")), "{places}");
        let receipt = run(&["settle", "Terms", &place, action]);
        assert_eq!(run(&["print", "Terms"]), reading(date, "45"), "{action}");
        assert!(!run(&["places", "Terms"]).contains(&place), "{action}");
        assert_has(&run(&["history", "Terms", "--limit", "1"]), &["settled a place", label]);

        assert_has(&run(&suggested_undo(&receipt)), &["Undid the settlement"]);
        assert_eq!((&run(&["print", "Terms"]), &run(&["places", "Terms"])), (&reverted, &places), "{action}");
        assert_has(&run(&["history", "Terms", "--limit", "1"]), &["undid the settlement"]);
    }

    let unread = json(&run(&["places", "Terms", "--json"]))["check"].as_array().unwrap().clone();
    let rate = unread.iter().find(|entry| entry["text"] == "Late sums bear 8% per month.").unwrap();
    run(&["settle", "Terms", rate["id"].as_str().unwrap(), "leave"]);
    assert_has(&run(&["places", "Terms"]), &["2 places"]);
    let revert = id_beside(&run(&["history", "Terms"]), "took back");
    assert_has(&run(&["history", "Terms", &revert]), &["(settled by Rosa)"]);
}
