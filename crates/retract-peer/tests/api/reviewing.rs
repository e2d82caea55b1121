//! Comments, acceptances and named versions.

use serde_json::{Value, json};

use crate::support::{Client, Cluster, column, list, string};

const TERMS: &str = "1. Fees. The 😀 Buyer pays within 30 days.\n\n2. Cap. Liability is limited to the fees.\n\n3. Law. Ohio law governs.\n";

/// Gives the run, which is closed.
fn redraft(author: &Client, doc: &str, changes: &[(&str, &str)]) -> String {
    let run = author.open_run(doc);
    changes.iter().for_each(|(find, replace)| _ = author.replace(doc, Some(&run), find, replace).ok());
    author.post(&format!("{doc}/runs/{run}/close"), json!({})).ok();
    run
}

fn undo(client: &Client, doc: &str, revert: &Value) {
    client.post(&format!("{doc}/reverts/{}/undo", string(&revert["revert"])), json!({})).ok();
}

#[test]
fn a_thread_follows_its_words_and_returns_with_them() {
    let cluster = Cluster::start(3);
    let (doc, ada, agent) = (cluster.document(TERMS), cluster.person(0, "ada"), cluster.agent(0));
    let (comments, base) = (format!("{doc}/comments"), ada.version(&doc));
    let run = redraft(&agent, &doc, &[("1. Fees", "1. All the Fees"), ("Ohio", "Delaware")]);
    let on_quote = json!({"text": "Why?", "find": "Delaware", "clause": "3", "key": "k"});
    let first = agent.post(&comments, on_quote.clone()).status(201);
    let last =
        ada.post(&comments, json!({"text": "Who?", "at": 16, "len": 5, "base": base, "unit": "utf16"})).status(201);
    let elsewhere = cluster.person(1, "ben").get(&format!("{comments}?after={}", string(&last["version"]))).ok();
    assert_eq!(column(&elsewhere["comments"], "quote"), json!(["Buyer", "Delaware"]));
    let page = ada.get(&format!("{comments}?limit=1")).ok();
    let rest = ada.get(&format!("{comments}?cursor={}", string(&page["next"]))).ok();
    assert_eq!((column(&rest["comments"], "text"), &rest["next"]), (json!(["Why?"]), &Value::Null));

    let revert = ada.revert(&doc, json!({"author": "drafter"})).ok();
    assert_eq!(revert["runs"], json!([run]));
    assert_eq!(column(&ada.get(&comments).ok()["comments"], "detached"), json!([false, true]));
    assert_eq!(agent.post(&comments, on_quote).status(201)["comment"], first["comment"]);
    undo(&ada, &doc, &revert);
    ada.post(&format!("{doc}/edits"), json!({"edits": [{"move": {"clause": "3"}, "before": {"clause": "1"}}]})).ok();
    assert_eq!(column(&ada.get(&comments).ok()["comments"], "quote"), json!(["Delaware", "Buyer"]));

    ada.post(&comments, json!({"text": "?", "find": "Texas"})).refused(409, "no_match");
    for wrong in [
        json!({"text": " ", "find": "Buyer"}),
        json!({"text": "x".repeat(10_001), "find": "Buyer"}),
        json!({"text": "?", "at": 0, "len": 5}),
        json!({"text": "?", "at": 0, "len": 0, "base": base}),
        json!({"text": "?", "at": 4_294_967_295_u32, "len": 9, "base": base}),
        json!({"text": "?", "at": 14, "len": 3, "base": base, "unit": "utf16"}),
    ] {
        ada.post(&comments, wrong).refused(400, "bad_request");
    }
}

#[test]
fn only_people_share_a_comment_and_only_its_author_or_an_admin_deletes_it() {
    let cluster = Cluster::start(3);
    let (doc, ada, agent) = (cluster.document(TERMS), cluster.person(0, "ada"), cluster.agent(0));
    let comments = format!("{doc}/comments");
    agent.post(&comments, json!({"text": "?", "find": "Ohio", "shared": true})).refused(403, "forbidden");
    let path = |made: Value| format!("{comments}/{}", string(&made["comment"]));
    let thread = path(agent.post(&comments, json!({"text": "?", "find": "Ohio"})).status(201));
    let reply = path(ada.post(&format!("{thread}/replies"), json!({"text": "Ours."})).status(201));
    agent.post(&format!("{thread}/share"), json!({"shared": true})).refused(403, "forbidden");
    ada.post(&format!("{thread}/share"), json!({"shared": true})).ok();
    ada.post(&format!("{thread}/resolve"), json!({"resolved": true})).ok();
    let read = || ada.get(&comments).ok()["comments"][0].clone();
    assert_eq!([&read()["shared"], &read()["resolved"], &read()["replies"][0]["shared"]], [true, true, false]);
    agent.post(&format!("{thread}/replies"), json!({"text": "Sure?"})).status(201);
    agent.post(&format!("{reply}/delete"), json!({})).refused(403, "forbidden");
    ada.post(&format!("{reply}/delete"), json!({})).ok();
    assert_eq!((&read()["resolved"], column(&read()["replies"], "text")), (&json!(false), json!(["Sure?"])));
    ada.post(&format!("{thread}/delete"), json!({})).refused(403, "forbidden");
    cluster.admin(0).post(&format!("{thread}/delete"), json!({})).ok();
    assert_eq!(read(), Value::Null);
    ada.post(&format!("{thread}/replies"), json!({"text": "Late."})).refused(404, "not_found");
}

#[test]
fn an_acceptance_covers_what_was_read_and_outlasts_a_revert_that_is_undone() {
    let cluster = Cluster::start(3);
    let (doc, ada, agent) = (cluster.document(TERMS), cluster.person(0, "ada"), cluster.reviewing_agent(0));
    let run = agent.open_run(&doc);
    let (accept, passages) = (format!("{doc}/runs/{run}/accept"), format!("{doc}/runs/{run}/passages"));
    let read = json!({"previewed": agent.replace(&doc, Some(&run), "30", "60").ok()["version"]});
    agent.replace(&doc, Some(&run), "Ohio", "Utah").ok();
    agent.post(&accept, read.clone()).refused(403, "forbidden");
    assert_eq!(ada.post(&accept, read).ok()["review"], "open");
    let reviews = || column(&ada.get(&passages).ok()["passages"], "review");
    assert_eq!(reviews(), json!(["accepted", "open"]));
    let preview = ada.revert(&doc, json!({"run": run, "dry_run": true})).ok();
    assert_eq!(["written", "accepted_by"].map(|it| column(&preview["accepted"], it)), [json!(["60"]), json!(["ada"])]);
    let revert = ada.revert(&doc, json!({"run": run})).ok();
    assert_eq!((reviews(), cluster.settled_text(&doc)), (json!(["taken_back", "taken_back"]), TERMS.into()));
    undo(&ada, &doc, &revert);
    assert_eq!(reviews(), json!(["accepted", "open"]));
    assert_eq!(ada.post(&accept, json!({"previewed": ada.version(&doc)})).ok()["review"], "accepted");
    assert_eq!(ada.post(&accept, json!({"previewed": ada.version(&doc), "accepted": false})).ok()["review"], "open");
    let foreign = ada.version(&cluster.document("Other."));
    ada.post(&accept, json!({"previewed": foreign, "wait_ms": 50})).refused(409, "missing_changes");
}

#[test]
fn taking_back_an_author_can_spare_what_is_accepted() {
    let cluster = Cluster::start(3);
    for is_sweep in [true, false] {
        let (doc, ada, agent) = (cluster.document(TERMS), cluster.person(0, "ada"), cluster.agent(0));
        for run in
            [redraft(&agent, &doc, &[("30", "60"), ("Ohio", "Utah")]), redraft(&agent, &doc, &[("limited", "capped")])]
        {
            let read = ada.get(&format!("{doc}/runs/{run}/passages")).ok();
            let first = json!({"previewed": read["version"], "passages": [read["passages"][0]["id"]]});
            ada.post(&format!("{doc}/runs/{run}/accept"), first).ok();
        }
        redraft(&agent, &doc, &[("1. Fees", "1. Charges")]);
        let (path, written) =
            (if is_sweep { "/v1/sweeps".into() } else { format!("{doc}/reverts") }, cluster.settled_text(&doc));
        let done = ada.post(&path, json!({"author": "drafter", "spare_accepted": true})).ok();
        assert_eq!(cluster.settled_text(&doc), TERMS.replace("30", "60").replace("limited", "capped"));
        let runs = ada.get(&format!("{doc}/runs?author=drafter")).ok();
        assert_eq!(column(&runs["runs"], "review"), json!(["taken_back", "accepted", "accepted"]));
        let path = format!("{path}/{}", string(&done[if is_sweep { "sweep" } else { "revert" }]));
        assert!(!is_sweep || [done, ada.get(&path).ok()].iter().all(|sweep| sweep["complete"] == true));
        ada.post(&format!("{path}/undo"), json!({})).ok();
        assert_eq!(cluster.settled_text(&doc), written);
    }
}

#[test]
fn versions_are_named_compared_by_author_and_restored() {
    let cluster = Cluster::start(3);
    let (doc, ada, agent) = (cluster.document(TERMS), cluster.person(0, "ada"), cluster.agent(0));
    let (versions, ben) = (format!("{doc}/versions"), cluster.person(0, "ben"));
    let run = redraft(&agent, &doc, &[("30", "65")]);
    let named = ada.post(&versions, json!({"name": "First: draft/1"})).status(201);
    ada.post(&versions, json!({"name": "First: draft/1"})).refused(409, "conflict");
    ada.revert(&doc, json!({"run": run})).ok();
    redraft(&ben, &doc, &[("limited", "raised")]);
    ada.post(&versions, json!({"name": "Second"})).status(201);
    agent.post(&format!("{doc}/edits"), json!({"edits": [{"move": {"clause": "3"}, "before": {"clause": "1"}}]})).ok();
    assert_eq!(column(&ada.get(&versions).ok()["versions"], "name"), json!(["Second", "First: draft/1"]));

    let credits = |query: &str| {
        let hunks = ada.get(&format!("{doc}/changes?{query}")).ok()["hunks"].take();
        Value::from_iter(list(&hunks).iter().map(|hunk| column(&hunk["by"], "author")))
    };
    let first = "name:First:%20draft/1";
    assert_eq!(credits(&format!("since=original&until={first}")), json!([["drafter"]]));
    assert_eq!(credits(&format!("since={first}&until=name:Second")), json!([["ada"], ["ben"]]));
    assert_eq!(credits(&format!("since=name:Second&until={first}")), json!([["ada"], ["ben"]]));
    assert_eq!(credits("since=name:Second"), json!([["drafter"], ["drafter"]]));
    assert_eq!(ada.get(&format!("{doc}/changes?since={first}")).ok()["since"], named["at"]);
    let closed_ms = &ada.get(&format!("{doc}/runs/{run}")).ok()["closed_ms"];
    assert_eq!(ada.get(&format!("{doc}?at=time:{closed_ms}")).ok()["text"], TERMS.replace("30", "65"));
    for missing in ["time:2001-01-01T00:00:00Z", "name:Third", "sent"] {
        ada.get(&format!("{doc}?at={missing}")).refused(404, "not_found");
    }

    ada.post(&format!("{doc}/edits"), json!({"base": ada.version(&doc), "edits": [{"at": 2, "insert": " "}]})).ok();
    let (base, restoring) = (ada.version(&doc), ada.open_run(&doc));
    ben.replace(&doc, None, "Ohio", "Utah").ok();
    let before = cluster.settled_text(&doc);
    let restore = |to: &str| {
        ada.post(&format!("{doc}/edits"), json!({"run": restoring, "base": base, "edits": [{"restore": to}]}))
    };
    restore(&format!("time:{closed_ms}")).refused(400, "bad_request");
    restore("name:First: draft/1").ok();
    assert_eq!(restore("name:First: draft/1").ok()["repeated"], true);
    assert_eq!(cluster.settled_text(&doc), TERMS.replace("30", "65").replace("Ohio", "Utah"));
    ada.revert(&doc, json!({"run": restoring})).ok();
    assert_eq!(cluster.settled_text(&doc), before);
}

#[test]
fn a_restore_keeps_a_correction_whole_and_cuts_no_typist_short() {
    let cluster = Cluster::start(3);
    let (doc, ada, ben) = (cluster.document(TERMS), cluster.person(0, "ada"), cluster.person(0, "ben"));
    let (edits, drafter) = (format!("{doc}/edits"), cluster.agent(0));
    let request = |base: &str| json!({"base": base, "edits": [{"restore": "original"}]});
    let types = |at: usize, keys: &str| {
        ben.post(&edits, json!({"base": ben.version(&doc), "edits": [{"at": at, "insert": keys}]})).ok();
        ben.version(&doc)
    };
    drafter.replace(&doc, None, "30", "60").ok();
    let compared = ada.version(&doc);
    ben.replace(&doc, None, "60", "45").ok();
    let restored = ada.post(&edits, request(&compared)).ok();
    assert_eq!(cluster.settled_text(&doc), TERMS.replace("30", "45"));
    let report = ada.get(&format!("{doc}/reverts/{}", restored["revert"].as_str().unwrap())).ok();
    assert!(!list(&report["kept"]).is_empty(), "{report}");

    let (half, whole) = (types(0, "Customer shall not"), types(18, " be liable. "));
    let typed = cluster.settled_text(&doc);
    assert!(ada.post(&edits, request(&half)).refused(409, "conflict")["message"].as_str().unwrap().contains("ben"));
    drafter.post(&edits, request(&whole)).refused(403, "forbidden");
    let mixed = json!({"base": whole, "edits": [{"restore": "original"}, {"at": 0, "insert": "A"}]});
    ada.post(&edits, mixed).refused(400, "bad_request");
    assert_eq!(cluster.settled_text(&doc), typed);

    let change = &ada.post(&edits, request(&whole)).ok()["change"];
    for redo in [false, true, true, false] {
        ada.post(&format!("{edits}/undo"), json!({"first": change, "last": change, "redo": redo})).ok();
        assert_eq!(cluster.settled_text(&doc), if redo { TERMS } else { &typed });
    }
}

#[test]
fn a_comparison_names_a_mover_at_both_ends_of_the_move() {
    let cluster = Cluster::start(3);
    let doc = cluster
        .document("1. Fees. Pay in 30 days.\n\n2. Liability. Seller is not liable.\n\n3. Law. English law governs.\n");
    let edit = |author: &str, edit: Value| {
        let caller = cluster.person(0, author);
        caller.post(&format!("{doc}/edits"), json!({"base": caller.version(&doc), "edits": [edit]})).ok();
    };
    edit("ada", json!({"find": "English", "replace": "French"}));
    edit("lee", json!({"move": {"clause": "3"}, "before": {"clause": "2"}}));
    let reader = cluster.person(0, "kim");
    for query in ["since=original".to_owned(), format!("since={}&until=original", reader.version(&doc))] {
        let hunks = reader.get(&format!("{doc}/changes?{query}")).ok()["hunks"].clone();
        let by = Value::from_iter(list(&hunks).iter().map(|hunk| column(&hunk["by"], "author")));
        assert_eq!(by, json!([["ada", "lee"], ["ada", "lee"]]), "{hunks}");
    }
}
