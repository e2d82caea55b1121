//! Goes on with what an earlier release left in a particular state. `tests/released/cases.py` has the first half of each story.

use serde_json::{Value, json};

use super::{attempt, call, get, unpack};
use crate::claims::{for_each, until};
use crate::cluster::{Cluster, SOON, succeed};

async fn upgraded(case: &str) -> (Cluster, Value) {
    let (mut cluster, names) = unpack(&format!("cases/{case}"), 3).await;
    cluster.start_all().await;
    cluster.status_where(0, |status| status.safe).await;
    (cluster, names)
}

async fn post(cluster: &Cluster, by: &str, path: &str, body: Value) -> Value {
    call(&cluster.peers[0].url, &cluster.token(by), path, Some(&body)).await
}

fn name(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn each(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

/// The path of a call on the document that `names` has.
fn of(names: &Value, route: &str) -> String {
    format!("/docs/{}{route}", name(&names["doc"]))
}

async fn text(cluster: &Cluster, names: &Value) -> String {
    cluster.agreed(name(&names["doc"]), 0..3, SOON).await.text
}

fn states(sweep: &Value) -> Vec<&str> {
    each(&sweep["docs"]).iter().map(|doc| name(&doc["state"])).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_value_that_a_colleague_changed_stays_whole() {
    let (cluster, names) = upgraded("changed_values").await;
    for doc in each(&names["docs"]) {
        post(&cluster, "rita", &of(doc, "/reverts"), json!({"run": doc["run"], "include_unseen": true})).await;
        assert_eq!(text(&cluster, doc).await, doc["text"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_keeps_its_key_and_access_its_history() {
    let (cluster, names) = upgraded("keyed_sweep_and_shares").await;
    let again = post(&cluster, "importer", "/sweeps", json!({"author": "agent", "key": "once"})).await;
    assert_eq!(states(&again), ["reverted"]);
    post(&cluster, "importer", &format!("/sweeps/{}/undo", name(&names["sweep"])), json!({})).await;
    assert_eq!(text(&cluster, &names).await, "Pay in 60 days.");
    assert_eq!(states(&get(&cluster, 0, &format!("/sweeps/{}", name(&again["sweep"]))).await), ["restored"]);

    let history = succeed(&mut cluster.command(0, "importer", &["share", name(&names["doc"]), "--history"]));
    assert!(history.contains("importer") && !history.contains("At first it was open to importer."), "{history}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_settlement_keeps_its_key() {
    let (cluster, names) = upgraded("keyed_settlement").await;
    let path = of(&names, &format!("/places/{}/settle", name(&names["place"])));
    assert_eq!(post(&cluster, "ada", &path, json!({"action": "leave", "key": "once"})).await["saved"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unsaved_create_that_is_sent_again_leaves_whole_documents() {
    let (mut cluster, names) = unpack::<Value>("cases/unsaved_creates", 3).await;
    let [early, later] = [0, 1].map(|index| names["requests"][index].clone());
    let resend = async |cluster: &Cluster, mut request: Value| {
        request["wait_ms"] = json!(30_000);
        call(&cluster.peers[1].url, &cluster.token("ada"), "/docs", Some(&request)).await;
    };
    (1..3).for_each(|peer| cluster.spawn(peer));
    cluster.ready(1).await;
    cluster.ready(2).await;
    resend(&cluster, early.clone()).await;
    cluster.spawn(0);
    cluster.status_where(0, |status| status.safe).await;
    resend(&cluster, later.clone()).await;

    // Only the one that was sent before the first server's return may be there twice.
    let docs = get(&cluster, 0, "/docs").await;
    for (request, counts) in [(early, 1..=2), (later, 1..=1)] {
        let copies = Vec::from_iter(each(&docs["docs"]).iter().filter(|doc| doc["title"] == request["title"]));
        assert!(counts.contains(&copies.len()), "{docs}");
        for copy in copies {
            assert_eq!(cluster.agreed(name(&copy["id"]), 0..3, SOON).await.text, request["text"]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laptops_old_share_and_a_later_removal_shut_out_only_the_removed() {
    let (mut cluster, names) = unpack::<Value>("cases/offline_share", 3).await;
    cluster.start_all().await;
    cluster.status_where(0, |status| status.safe).await;
    post(&cluster, "importer", &of(&names, "/share"), json!({"authors": ["importer", "lee"]})).await;
    let changes = async |cluster: &Cluster| each(&get(cluster, 0, &of(&names, "/access")).await["changes"]).len();
    let before = changes(&cluster).await;
    let laptop = cluster.plan_laptop(&cluster.dir.path().join("laptop.key"));
    cluster.spawn(laptop);
    until("the laptop's share arrives", async || changes(&cluster).await > before).await;
    for (author, refusal) in [("importer", None), ("lee", None), ("eve", Some("forbidden"))] {
        let reply = attempt(&cluster.peers[0].url, &cluster.token(author), &of(&names, ""), None).await;
        assert_eq!(reply["error"]["code"].as_str(), refusal, "{author}: {reply}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_revocation_marks_what_a_laptop_takes_from_its_token() {
    let (mut cluster, names) = upgraded("revoked_while_a_laptop_is_off").await;
    for peer in 0..3 {
        cluster.stop(peer).await;
    }
    let laptop = cluster.plan_laptop(&cluster.dir.path().join("laptop.key"));
    cluster.spawn(laptop);
    until("the laptop answers", async || cluster.only(laptop, "lee").health().await.is_ok()).await;
    let edit = json!({"edits": [{"find": "days.", "replace": "days. ROGUE"}], "key": "k", "wait_ms": 9});
    let (url, path) = (cluster.peers[laptop].url.clone(), of(&names, "/edits?stale=true&alone=true"));
    let is_taken = async || attempt(&url, name(&names["token"]), &path, Some(&edit)).await["saved"] == false;
    until("the laptop takes the edit", is_taken).await;

    (0..3).for_each(|peer| cluster.spawn(peer));
    cluster.ready(0).await;
    until("the edit is marked", async || {
        let places = get(&cluster, 0, &of(&names, "/places")).await;
        each(&places["check"]).iter().any(|mark| mark["why"] == "unauthorized" && name(&mark["text"]).contains("ROGUE"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reviewer_who_was_taken_back_stays_so_when_the_next_is() {
    let (cluster, names) = upgraded("reviewer_taken_back").await;
    for doc in each(&names["docs"]) {
        let second = post(&cluster, "ada", &of(doc, "/reverts"), json!({"author": "bot2"})).await;
        assert_eq!(text(&cluster, doc).await, format!("Pay in {} days.", doc["days"]));
        post(&cluster, "ada", &of(doc, &format!("/reverts/{}/undo", name(&second["revert"]))), json!({})).await;
        assert_eq!(text(&cluster, doc).await, "Pay in 30 days.");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keyed_writes_go_on_if_a_machine_with_two_peers_misses_the_upgrade() {
    let (mut cluster, names) = unpack::<Value>("cases/two_peers_on_each_machine", 8).await;
    for peer in 0..6 {
        cluster.set_flag(peer, "--machine", &format!("m{}", peer / 2));
        cluster.spawn(peer);
    }
    cluster.status_where(0, |status| status.peers.iter().filter(|peer| peer.up).count() == 6).await;
    let edit = json!({"edits": [{"find": "30", "replace": "45"}], "key": "k"});
    for_each(each(&names["docs"]), async |doc| {
        let (token, mut refusals) = (cluster.token("ada"), Vec::new());
        for peer in 0..6 {
            let path = format!("/docs/{}/edits{}", name(doc), if peer == 0 { "" } else { "?resent=true" });
            let reply = attempt(&cluster.peers[peer].url, &token, &path, Some(&edit)).await;
            if reply["error"].is_null() {
                return;
            }
            refusals.push(reply);
        }
        panic!("every peer refuses: {refusals:?}");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_acceptance_of_words_after_a_ctrl_z_stands() {
    let (cluster, names) = upgraded("accepted_after_ctrl_z").await;
    assert_eq!(get(&cluster, 0, &of(&names, &format!("/runs/{}", name(&names["run"])))).await["review"], "accepted");
    post(&cluster, "ada", "/sweeps", json!({"author": "agent", "spare_accepted": true})).await;
    assert_eq!(text(&cluster, &names).await, "Pay in 45 days.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sparing_sweep_stays_complete_and_keeps_its_name() {
    let (cluster, names) = upgraded("complete_sparing_sweep").await;
    let sweep = format!("/sweeps/{}", name(&names["sweep"]));
    assert_eq!(get(&cluster, 0, &sweep).await["complete"], true);
    post(&cluster, "ada", &format!("{sweep}/resume"), json!({})).await;
    assert_eq!(text(&cluster, &names).await, "Pay in 45 days.\n\nThe law of England applies.");
    assert_eq!(post(&cluster, "ada", "/sweeps", names["request"].clone()).await["sweep"], names["sweep"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_is_compared_with_the_signs_that_were_sent() {
    let (cluster, names) = upgraded("sent_signs").await;
    let told = post(&cluster, "ada", &of(&names, "/imports"), json!({"docx": names["reply"], "from": "Acme"})).await;
    assert_eq!(text(&cluster, &names).await, name(&names["text"]).replace("30 days", "45 days"));
    let sent = "The fee is 12305 dollars, under Section 4.";
    assert!(each(&told["not_applied"]).iter().any(|entry| entry["text"] == sent), "{told}");

    // The last reply is the one before it, only saved again.
    for doc in each(&names["twice"]) {
        let mut told = Value::Null;
        for docx in each(&doc["replies"]) {
            told = post(&cluster, "ada", &of(doc, "/imports"), json!({"docx": docx, "from": "Acme", "base": "sent"}))
                .await;
        }
        assert_eq!(told["repeated"], true, "{told}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clause_that_was_moved_into_another_list_keeps_its_number() {
    let (cluster, names) = upgraded("clause_in_another_list").await;
    assert_eq!(names["numbered"], "1. Scope.\n2. Help.\n3. Fees.\nSCHEDULE 1\n1. Staff.\n");
    assert_eq!(get(&cluster, 0, &of(&names, "?view=numbered")).await["text"], names["numbered"]);
}
