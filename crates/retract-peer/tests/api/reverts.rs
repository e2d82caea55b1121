//! Each kind of selection, previews, reports, and settling what a revert left alone.

use serde_json::{Value, json};

use crate::support::{CONTRACT, Cluster, column, list, string};

/// A run that changes one word in each of three clauses, and the names of its changes.
fn redraft(cluster: &Cluster, doc: &str) -> (String, Vec<Value>) {
    let agent = cluster.agent(0);
    let run = agent.open_run(doc);
    let edits = [("30", "60"), ("one", "another"), ("England", "Delaware")];
    let changes = edits.map(|(old, new)| agent.replace(doc, Some(&run), old, new).ok()["change"].take());
    (run, changes.into())
}

fn redrafted() -> String {
    CONTRACT.replace("30", "60").replace("one", "another").replace("England", "Delaware")
}

#[test]
fn a_revert_can_be_answered_before_its_report_which_the_same_key_then_gets() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let ((run, _), ada) = (redraft(&cluster, &doc), cluster.person(1, "ada"));
    cluster.settled_text(&doc);
    ada.replace(&doc, None, "60", "45").ok();
    let previewed = ada.revert(&doc, json!({"run": run, "dry_run": true})).ok()["version"].take();
    let request = |skip: bool| json!({"run": run, "previewed": previewed, "key": "k", "skip_report": skip});

    let saved = ada.revert(&doc, request(true)).ok();
    assert_eq!((&saved["saved"], &saved["changed"], &saved["kept"]), (&json!(true), &json!(true), &json!([])));
    assert_eq!(cluster.settled_text(&doc), CONTRACT.replace("30", "45"));
    let whole = ada.revert(&doc, request(false)).ok();
    let report = ada.get(&format!("{doc}/reverts/{}", string(&saved["revert"]))).ok();
    assert_eq!((&whole["revert"], &whole["kept"]), (&saved["revert"], &report["kept"]));
    assert_eq!((&whole["kept"][0]["kind"], &whole["kept"][0]["text"]), (&json!("not_restored"), &json!("30")));
    assert_eq!(whole["tally"], json!({"taken_back": 2, "kept": 1}));

    let undo = format!("{doc}/reverts/{}/undo", string(&saved["revert"]));
    assert_eq!(ada.post(&undo, json!({"skip_report": true})).ok()["state"], "restored");
    assert_eq!(cluster.settled_text(&doc), redrafted().replace("60", "45"));
    assert_eq!(list(&ada.get(&format!("{doc}/reverts")).ok()["reverts"]).len(), 2);
}

#[test]
fn a_run_is_previewed_reverted_and_restored_from_other_peers() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (run, _) = redraft(&cluster, &doc);
    let (ada, ben) = (cluster.person(1, "ada"), cluster.person(2, "ben"));
    let preview = ada.revert(&doc, json!({"run": run, "dry_run": true})).ok();
    assert_eq!(column(&preview["hunks"], "inserted"), json!(["30", "one", "England"]));
    assert_eq!((&preview["revert"], cluster.settled_text(&doc)), (&json!(null), redrafted()));

    let made = ada.revert(&doc, json!({"run": run, "reason": "Wrong client", "previewed": preview["version"]})).ok();
    assert_eq!(
        (&made["state"], &made["changed"], &made["moved"], &made["kept"]),
        (&json!("reverted"), &json!(true), &json!(null), &json!([]))
    );
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
    let told = cluster.agent(0).replace(&doc, Some(&run), "Delaware", "Texas").refused(409, "run_reverted");
    assert_eq!(
        (&told["reverted_by"]["author"], &told["reverted_by"]["reason"]),
        (&json!("ada"), &json!("Wrong client"))
    );
    assert_eq!(ben.revert(&doc, json!({"run": run})).ok()["changed"], false);

    let revert = format!("{doc}/reverts/{}", string(&made["revert"]));
    assert_eq!(
        column(&ben.get(&format!("{revert}/effect")).ok()["hunks"], "removed"),
        json!(["60", "another", "Delaware"])
    );
    let undone = ben.post(&format!("{revert}/undo"), json!({"reason": "It was right"})).ok();
    assert_eq!((&undone["state"], cluster.settled_text(&doc)), (&json!("restored"), redrafted()));
    assert_eq!(ada.get(&revert).ok()["undone_by"]["author"], "ben");
    assert_eq!(ada.get(&format!("{doc}/runs/{run}")).ok()["reverted_by"], json!([]));
    let history = ada.get(&format!("{doc}/reverts")).ok()["reverts"].take();
    assert_eq!((list(&history).len(), &history[0]["undoes"]), (3, &made["revert"]));

    ada.post(&format!("{doc}/reverts/{}/undo", string(&undone["revert"])), json!({})).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
    assert_eq!(ada.get(&revert).ok()["state"], "reverted");
}

#[test]
fn a_span_a_passage_or_a_clause_can_be_taken_back_alone() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (run, changes) = redraft(&cluster, &doc);
    cluster.settled_text(&doc);
    let ada = cluster.person(1, "ada");
    let passages = ada.get(&format!("{doc}/runs/{run}/passages")).ok()["passages"].take();
    assert_eq!(column(&passages, "clause"), json!(["1", "2", "3"]));
    assert_eq!((&passages[0]["original"], &passages[0]["written"]), (&json!("30"), &json!("60")));
    ada.revert(&doc, json!({"run": run, "passages": [passages[1]["id"]]})).ok();
    assert_eq!(cluster.settled_text(&doc), redrafted().replace("another", "one"));
    ada.revert(&doc, json!({"run": run, "clause": "Law"})).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT.replace("30", "60"));
    ada.revert(&doc, json!({"first": changes[0], "last": changes[0]})).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
    let next = cluster.agent(0).replace(&doc, Some(&run), "invoice", "bill").ok();
    assert_eq!(column(&next["reverted_by"], "author"), json!(["ada", "ada", "ada"]));
}

#[test]
fn an_authors_runs_in_a_period_go_as_one_revert() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (first, _) = redraft(&cluster, &doc);
    let agent = cluster.agent(0);
    let second = agent.open_run(&doc);
    agent.replace(&doc, Some(&second), "invoice", "bill").ok();
    let ada = cluster.person(2, "ada");
    let none = ada.revert(&doc, json!({"author": "drafter", "until": "2001-02-03T04:05:06Z"})).ok();
    assert_eq!((&none["runs"], &none["changed"]), (&json!([]), &json!(false)));
    let body = json!({"author": "drafter", "since": 1_000_000_000_000_u64, "key": "k"});
    let made = ada.revert(&doc, body.clone()).ok();
    assert!([first, second].iter().all(|run| list(&made["runs"]).contains(&json!(run))));
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
    assert_eq!(ada.revert(&doc, body).ok()["revert"], made["revert"]);
}

#[test]
fn a_revert_waits_for_a_writer_that_is_gone_unless_told_not_to() {
    let mut cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (run, changes) = redraft(&cluster, &doc);
    cluster.settled_text(&doc);
    cluster.stop(0);
    let ada = cluster.person(1, "ada");
    ada.revert(&doc, json!({"run": run, "wait_ms": 100})).refused(409, "missing_changes");
    let unheard_of = format!("{}-{run}-99", "0".repeat(64));
    ada.revert(&doc, json!({"run": run, "through": unheard_of, "wait_ms": 100})).refused(409, "missing_changes");
    assert_eq!(cluster.settled_text(&doc), redrafted());
    assert_eq!(ada.revert(&doc, json!({"run": run, "through": changes[2], "dry_run": true})).ok()["changed"], true);
    ada.revert(&doc, json!({"run": run, "include_unseen": true})).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
}

#[test]
fn kept_places_stay_marked_until_someone_settles_them() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (run, _) = redraft(&cluster, &doc);
    let (ada, ben) = (cluster.person(0, "ada"), cluster.person(1, "ben"));
    let previewed = ada.revert(&doc, json!({"run": run, "dry_run": true})).ok()["version"].take();
    ada.replace(&doc, None, "60", "45").ok();
    let at = string(&ada.get(&doc).ok()["text"]).chars().count() - "ware governs.\n".len();
    ada.post(&format!("{doc}/edits"), json!({"base": ada.version(&doc), "edits": [{"at": at, "insert": "x"}]})).ok();
    assert_eq!(ada.revert(&doc, json!({"run": run, "previewed": previewed})).ok()["moved"], true);
    assert!(cluster.settled_text(&doc).contains("within 45 days"));

    let places = || ben.get(&format!("{doc}/places")).ok()["places"].take();
    let find = |kind: &str| list(&places()).iter().find(|place| place["kind"] == kind).unwrap().clone();
    let settle = |place: &Value, mut body: Value| {
        body["previewed"] = ben.version(&doc).into();
        ben.post(&format!("{doc}/places/{}/settle", string(&place["id"])), body)
    };
    let (overwritten, held) = (find("not_restored"), find("not_removed"));
    let passage = &overwritten["passage"];
    assert_eq!(
        (&passage["original"], &passage["written"], &passage["present"]),
        (&json!("30"), &json!("60"), &json!("45"))
    );
    assert_eq!(column(&overwritten["by"], "author"), json!(["ada"]));
    for _ in 0..2 {
        settle(&overwritten, json!({"action": "restore", "key": "k"})).ok();
    }
    settle(&overwritten, json!({"action": "restore"})).refused(409, "conflict");
    let settlement = settle(&held, json!({"action": "restore"})).ok()["revert"].take();
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
    assert_eq!(places(), json!([]), "the other marks on the settled passage went with it");
    let listed = ben.get(&format!("{doc}/reverts")).ok()["reverts"][0].take();
    assert_eq!((&listed["revert"], &listed["settlement"]), (&settlement, &json!("restore")));
    ben.post(&format!("{doc}/reverts/{}/undo", string(&settlement)), json!({})).ok();
    assert_eq!(find("not_removed")["id"], held["id"]);
    for action in ["remove", "restore", "keep"] {
        let path = format!("{doc}/places/{}/settle", string(&held["id"]));
        cluster.agent(1).post(&path, json!({"action": action})).refused(403, "forbidden");
    }
    settle(&json!({"id": "none"}), json!({})).refused(404, "not_found");
}

#[test]
fn settling_spares_restored_words_and_raises_no_new_mark() {
    let cluster = Cluster::start(3);
    let (agent, ada) = (cluster.agent(0), cluster.person(0, "ada"));
    let cases = [
        ((11, 2, "45"), "not_restored", "remove", "Pay within days, by post."),
        ((11, 2, ""), "already_removed", "remove", "Pay within 30 days, by post."),
        ((13, 0, "5"), "not_removed", "restore", "Pay within 30 days, by post."),
        ((11, 2, "45"), "not_restored", "restore", "Pay within 30 days, by post."),
    ];
    for ((at, delete, insert), kind, action, expected) in cases {
        let doc = cluster.document("Pay within 30 days, by post.");
        let run = agent.open_run(&doc);
        agent.replace(&doc, Some(&run), "30 days, by post", "60 days, by fax").ok();
        let typed = json!({"at": at, "delete": delete, "insert": insert});
        ada.post(&format!("{doc}/edits"), json!({"base": ada.version(&doc), "edits": [typed]})).ok();
        let kept = ada.revert(&doc, json!({"run": run})).ok()["kept"].take();
        let place = string(&list(&kept).iter().find(|place| place["kind"] == kind).unwrap()["id"]).to_owned();
        ada.post(&format!("{doc}/places/{place}/settle"), json!({"action": action, "previewed": ada.version(&doc)}))
            .ok();
        assert_eq!(cluster.settled_text(&doc), expected, "{action} {kind}");
        assert_eq!(ada.get(&format!("{doc}/places")).ok()["places"], json!([]), "{action} {kind}");
    }
}

#[test]
fn restores_of_one_place_on_two_peers_have_the_effect_of_one() {
    const ORIGINAL: &str = "Pay within 30 days, by post.";
    let cluster = Cluster::start(3);
    let (agent, ada, ben) = (cluster.agent(0), cluster.person(0, "ada"), cluster.person(1, "ben"));
    // Either may hear of the other first and be refused, so each way of overwriting gets several races.
    for (at, delete, insert) in [(11, 2, "45"), (11, 1, "9"), (11, 7, "a week"), (13, 0, "5")].repeat(5) {
        let doc = cluster.document(ORIGINAL);
        let run = agent.open_run(&doc);
        agent.replace(&doc, Some(&run), "30 days, by post", "60 days, by fax").ok();
        let typed = json!({"at": at, "delete": delete, "insert": insert});
        ada.post(&format!("{doc}/edits"), json!({"base": ada.version(&doc), "edits": [typed]})).ok();
        let overwritten = cluster.settled_text(&doc);
        let revert = ada.revert(&doc, json!({"run": run})).ok();
        assert_ne!(cluster.settled_text(&doc), ORIGINAL);
        let settle = format!("{doc}/places/{}/settle", string(&revert["kept"][0]["id"]));
        let start = std::sync::Barrier::new(2);
        std::thread::scope(|scope| {
            for person in [&ada, &ben] {
                scope.spawn(|| {
                    start.wait();
                    let reply = person.post(&settle, json!({"action": "restore", "previewed": revert["version"]}));
                    assert!([200, 409].contains(&reply.code));
                });
            }
        });
        assert_eq!(cluster.settled_text(&doc), ORIGINAL, "{insert}");
        assert_eq!(ben.get(&format!("{doc}/places")).ok()["places"], json!([]), "{insert}");
        ada.post(&format!("{doc}/reverts/{}/undo", string(&revert["revert"])), json!({})).ok();
        assert_eq!(cluster.settled_text(&doc), overwritten, "an undo lifts what was settled");
    }
}

#[test]
fn a_receipt_says_moved_only_if_the_runs_own_passages_changed_since_the_preview() {
    let cluster = Cluster::start(3);
    let (ada, agent) = (cluster.person(0, "ada"), cluster.agent(0));
    let meanwhile = [(&ada, "invoice", "bill", false), (&ada, "60", "45", true), (&agent, "invoice", "bill", true)];
    for (writer, old, new, moved) in meanwhile {
        let doc = cluster.document(CONTRACT);
        let (run, _) = redraft(&cluster, &doc);
        ada.replace(&doc, None, "Delaware", "Wales").ok();
        let previewed = ada.revert(&doc, json!({"run": run, "dry_run": true})).ok()["version"].take();
        writer.replace(&doc, Some(run.as_str()).filter(|_| writer.token == agent.token), old, new).ok();
        let receipt = ada.revert(&doc, json!({"run": run, "previewed": previewed})).ok();
        assert_eq!(receipt["moved"] == true, moved, "{old} to {new}");
    }
}

#[test]
fn places_are_found_among_many_reverts() {
    let cluster = Cluster::start(3);
    let lines = |word: &str| (0..8).map(|line| format!("Line {line} is {word} now.\n")).collect::<String>();
    let doc = cluster.document(&lines("old"));
    let (agent, ada) = (cluster.agent(0), cluster.person(0, "ada"));
    for line in 0..8 {
        let run = agent.open_run(&doc);
        agent.replace(&doc, Some(&run), &format!("{line} is old"), &format!("{line} is new")).ok();
        ada.replace(&doc, None, "new", "mine").ok();
        ada.revert(&doc, json!({"run": run})).ok();
    }
    assert_eq!(cluster.settled_text(&doc), lines("mine"));
    let places = ada.get(&format!("{doc}/places")).ok()["places"].take();
    for place in list(&places).iter().filter(|place| place["kind"] == "not_restored") {
        ada.post(
            &format!("{doc}/places/{}/settle", string(&place["id"])),
            json!({"action": "restore", "previewed": ada.version(&doc)}),
        )
        .ok();
    }
    assert_eq!(cluster.settled_text(&doc), lines("old"));
    assert_eq!(ada.get(&format!("{doc}/places")).ok()["places"], json!([]));
}

#[test]
fn undoing_an_authors_revert_leaves_a_run_that_was_already_taken_back() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let ((run, _), ada) = (redraft(&cluster, &doc), cluster.person(0, "ada"));
    ada.revert(&doc, json!({"run": run})).ok();
    let made = ada.revert(&doc, json!({"author": "drafter"})).ok();
    assert_eq!((&made["runs"], &made["changed"]), (&json!([]), &json!(false)));
    if let Some(revert) = made["revert"].as_str() {
        ada.post(&format!("{doc}/reverts/{revert}/undo"), json!({})).ok();
    }
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
}

#[test]
fn the_retry_of_a_revert_that_selected_nothing_spares_runs_begun_since() {
    let cluster = Cluster::start(3);
    let (doc, body) = (cluster.document(CONTRACT), json!({"author": "drafter", "key": "k"}));
    cluster.person(0, "ada").revert(&doc, body.clone()).ok();
    redraft(&cluster, &doc);
    for ada in [0, 2].map(|peer| cluster.person(peer, "ada")) {
        let again = ada.revert(&doc, body.clone()).ok();
        assert_eq!((&again["revert"], &again["changed"], &again["saved"]), (&json!(null), &json!(false), &json!(true)));
        assert_eq!(ada.get(&format!("{doc}/reverts")).ok()["reverts"], json!([]));
    }
    assert_eq!(cluster.settled_text(&doc), redrafted());
}

#[test]
fn a_clause_is_taken_back_alone_out_of_one_splice() {
    let cluster = Cluster::start(3);
    let (agent, ada, doc) =
        (cluster.agent(0), cluster.person(0, "ada"), cluster.document("1. Fees.\n\n2. Term. Two years."));
    let run = agent.open_run(&doc);
    agent.replace(&doc, Some(&run), "Two years.", "Two years.\n\n3. Law. English law.\n\n4. Tax. None.").ok();
    ada.revert(&doc, json!({"run": run, "clause": "2"})).refused(409, "no_match");
    ada.revert(&doc, json!({"run": run, "clause": "3"})).ok();
    assert_eq!(cluster.settled_text(&doc), "1. Fees.\n\n2. Term. Two years.\n\n4. Tax. None.");
}
