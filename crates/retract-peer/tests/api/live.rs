//! The live socket: mirrors, pipelining, resending, presence and slow readers.

use serde_json::{Value, json};

use crate::support::{CONTRACT, Cluster, Live, column, string};

/// One edit for each character, typed from `at` on. The first names its run and base.
fn typing(first_n: u64, run: &str, base: &str, mut at: usize, text: &str) -> Vec<Value> {
    let mut edits = Vec::new();
    for (n, key) in (first_n..).zip(text.chars()) {
        let (run, base) = if n == first_n { (Some(run), Some(base)) } else { (None, None) };
        edits.push(json!({"edit": {"n": n, "run": run, "base": base, "splices": [{"at": at, "insert": key}]}}));
        at += key.len_utf16();
    }
    edits
}

#[test]
fn typists_on_every_peer_end_with_the_peers_text() {
    let cluster = Cluster::start(5);
    let doc = cluster.document("a|b|c|d|e|");
    cluster.settled_text(&doc);
    let base = cluster.admin(0).version(&doc);
    let mut typists: Vec<_> = (0..5).map(|peer| cluster.person(peer, &format!("lawyer{peer}")).live(&doc)).collect();
    let words = " \u{1f600}\u{6f22}\u{5b57} words".repeat(20);
    for (index, live) in typists.iter_mut().enumerate() {
        let run = live.open_run(0);
        typing(1, &run, &base, 2 * index + 1, &words).chunks(7).for_each(|frame| live.send(frame));
    }
    typists.iter_mut().for_each(|live| live.await_saved(words.chars().count() as u64));
    let expected = "a|b|c|d|e|".replace('|', &format!("{words}|"));
    assert_eq!(cluster.settled_text(&doc), expected);
    for live in &mut typists {
        live.catch_up(&cluster.admin(0).version(&doc));
        assert_eq!(live.text(), expected);
    }
}

#[test]
fn edits_sent_again_to_another_peer_show_once() {
    let mut cluster = Cluster::start(3);
    let doc = cluster.document("Fees: .");
    let mut first = cluster.person(0, "ada").live(&doc);
    let run = first.open_run(0);
    let (base, edits) = (first.version.clone(), typing(1, &run, &first.version, 6, "none at all"));
    first.send(&edits[..4]);
    first.await_saved(4);
    cluster.stop(0);
    assert_eq!(cluster.settled_text(&doc), "Fees: none.");

    let ada = cluster.person(1, "ada");
    let mut second = ada.socket(&doc);
    second.mirror = "Fees: .".encode_utf16().collect();
    second.send(&[&[json!({"hello": {"token": ada.token, "since": base}})], &edits[..]].concat());
    assert_eq!(second.expect("welcome")["text"], json!(null));
    let mut answers = Vec::new();
    while answers.len() < edits.len() {
        answers.extend(Some(second.expect("change")).filter(|change| !change["n"].is_null()));
    }
    assert_eq!(column(&json!(answers), "n"), json!((1..=11).collect::<Vec<_>>()));
    let repeated: Vec<bool> = answers.iter().map(|answer| answer["repeated"] == true).collect();
    assert_eq!(repeated, [[true; 4].as_slice(), &[false; 7]].concat());
    second.await_saved(11);
    assert_eq!(
        (second.text().as_str(), cluster.settled_text(&doc).as_str()),
        ("Fees: none at all.", "Fees: none at all.")
    );
}

#[test]
fn an_edit_can_merge_what_others_did_with_an_unanswered_edit() {
    let cluster = Cluster::start(3);
    let doc = cluster.document("one two");
    let mut live = cluster.person(0, "ada").live(&doc);
    let run = live.open_run(0);
    let base = live.version.clone();
    cluster.person(0, "ben").replace(&doc, None, "one", "eleven").ok();
    live.catch_up(&cluster.admin(0).version(&doc));
    live.send(&[
        json!({"edit": {"n": 1, "run": run, "base": base, "splices": [{"at": 7, "insert": "!"}]}}),
        json!({"edit": {"n": 2, "base": live.version, "merge": true, "splices": [{"at": 11, "insert": "?"}]}}),
    ]);
    live.await_saved(2);
    live.send(&[
        json!({"edit": {"n": 3, "base": live.version, "merge": true, "splices": [{"at": 12, "insert": "."}]}}),
    ]);
    live.await_saved(3);
    assert_eq!(cluster.settled_text(&doc), "eleven two!?.");
}

#[test]
fn a_failed_edit_takes_down_those_that_build_on_it() {
    let cluster = Cluster::start(3);
    let doc = cluster.document("text");
    let mut live = cluster.person(0, "ada").live(&doc);
    let run = live.open_run(0);
    let base = live.version.clone();
    live.send(&[typing(1, &run, &base, 99, "ab"), typing(3, &run, &base, 4, "s")].concat());
    let errors = json!([live.expect("error"), live.expect("error")]);
    assert_eq!((column(&errors, "n"), column(&errors, "code")), (json!([1, 2]), json!(["bad_request", "conflict"])));
    let id = live.expect("change")["id"].take();
    assert_eq!(live.text(), "texts");
    live.send(&[json!({"undo": {"n": 4, "first": id, "last": id}})]);
    live.await_saved(4);
    assert_eq!((live.text().as_str(), cluster.settled_text(&doc).as_str()), ("text", "text"));
}

#[test]
fn a_watcher_hears_of_runs_reverts_titles_and_cursors_on_other_peers() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let mut watcher = cluster.person(2, "ben").live(&doc);
    let (agent, ada) = (cluster.agent(0), cluster.person(1, "ada"));
    let run = agent.open_run(&doc);
    assert_eq!(watcher.expect("run")["label"], "Redraft");
    agent.replace(&doc, Some(&run), "30", "60").ok();
    assert_eq!(watcher.expect("change")["author"], "drafter");
    ada.revert(&doc, json!({"run": run, "reason": "No"})).ok();
    assert_eq!(watcher.expect("revert")["reason"], "No");
    assert_eq!((watcher.text().as_str(), &watcher.expect("run")["reverted"]), (CONTRACT, &json!(true)));
    ada.post(&format!("{doc}/rename"), json!({"title": "New"})).ok();
    assert_eq!(watcher.expect("attributes")["title"], "New");
    let mut typist = ada.live(&doc);
    typist.send(&[json!({"cursor": {"anchor": 1, "head": 4}}), json!({"ping": {}})]);
    typist.expect("pong");
    let presence = watcher.expect("presence");
    assert_eq!((&presence["author"], &presence["cursor"]), (&json!("ada"), &json!({"anchor": 1, "head": 4})));
    drop(typist);
    assert_eq!(watcher.expect("presence")["cursor"], json!(null));
}

#[test]
fn a_lone_peer_answers_edits_but_does_not_call_them_saved() {
    let mut cluster = Cluster::start(3);
    let doc = cluster.document("text");
    cluster.settled_text(&doc);
    cluster.stop(1);
    cluster.stop(2);
    let mut live = cluster.person(0, "ada").live(&doc);
    let run = live.open_run(0);
    live.send(&typing(1, &run, &live.version.clone(), 4, "s"));
    let mut heard = Vec::new();
    // Nobody pinged, so this is the heartbeat, which comes long after any disk.
    while heard.last().is_none_or(|kind| kind != "pong") {
        heard.push(live.next().unwrap().0);
    }
    assert_eq!((live.text().as_str(), heard.as_slice()), ("texts", ["change", "pong"].map(String::from).as_slice()));

    // The unsaved edit does not keep the socket open once its client has left.
    live.socket.close(None).unwrap();
    assert_eq!(live.next(), None);
    live.socket.get_ref().set_read_timeout(Some(std::time::Duration::from_secs(20))).unwrap();
    assert_eq!(std::io::Read::read(live.socket.get_mut(), &mut [0]).unwrap(), 0);
}

#[test]
fn a_stalled_reader_is_dropped_while_others_go_on_and_then_catches_up() {
    let cluster = Cluster::start(3);
    let doc = cluster.document("");
    let (ada, ben) = (cluster.person(0, "ada"), cluster.person(0, "ben"));
    let mut stalled = ben.live(&doc);
    // A control character takes six bytes of JSON, so this is 48 MB: more than the sockets and the backlog can hold.
    let (block, mut base) = ("\u{1}".repeat(200_000), ada.version(&doc));
    for _ in 0..40 {
        let body = json!({"base": base, "edits": [{"at": 0, "insert": block}]});
        base = string(&ada.post(&format!("{doc}/edits"), body).ok()["version"]);
    }
    while stalled.next().is_some() {
        assert!(stalled.mirror.len() < 8_000_000, "it was never dropped");
    }
    let mut again = ben.socket(&doc);
    again.mirror = stalled.mirror;
    again.send(&[json!({"hello": {"token": ben.token, "since": stalled.version}})]);
    again.expect("welcome");
    assert!(again.text() == block.repeat(40));
}

#[test]
fn a_sparse_client_gets_a_version_at_the_end_of_each_row_of_changes() {
    let cluster = Cluster::start(3);
    let doc = cluster.document("");
    let (mut typist, ben) = (cluster.person(0, "ada").live(&doc), cluster.person(0, "ben"));
    let run = typist.open_run(0);
    let mut watcher = ben.socket(&doc);
    watcher.send(&[json!({"hello": {"token": ben.token, "sparse": true}})]);
    watcher.expect("welcome");
    let mut requests = typing(1, &run, &typist.version, 0, "one two");
    requests.push(json!({"cursor": {"anchor": 7, "head": 7}}));
    typist.send(&requests);
    let changes: Vec<Value> = (0..7).map(|_| watcher.expect("change")).collect();
    assert!(changes.iter().all(|change| change["digest"].is_u64()));
    // A row can end after any change, also the first.
    assert!(changes.iter().any(|change| change["version"].is_null()) && changes[6]["version"].is_string());
    assert_eq!((watcher.text().as_str(), watcher.version), ("one two", ben.version(&doc)));
}

#[test]
fn a_writer_that_never_takes_in_others_changes_lands_where_it_means_to_and_hears_only_its_answers() {
    let cluster = Cluster::start(3);
    let doc = cluster.document("a|b|");
    let (mut lawyer, agent) = (cluster.person(0, "ada").live(&doc), cluster.agent(0));
    let (typed, run, base) = (lawyer.open_run(0), agent.open_run(&doc), agent.version(&doc));
    let (keys, tokens) = (typing(1, &typed, &base, 1, &"x".repeat(600)), typing(1, &run, &base, 3, &"yz".repeat(30)));
    let mut writer = agent.socket(&doc);
    writer.mirror = vec![0; 1_000];
    writer.send(&[json!({"hello": {"token": agent.token, "write_only": true}})]);
    assert_eq!(writer.expect("welcome")["text"], json!(null));
    for (round, (keys, tokens)) in (1..).zip(keys.chunks(200).zip(tokens.chunks(20))) {
        lawyer.send(keys);
        lawyer.await_saved(200 * round);
        writer.send(tokens);
        tokens.iter().for_each(|token| assert_eq!(writer.expect("change")["n"], token["edit"]["n"]));
    }
    writer.await_saved(60);
    let expected = format!("a{}|b{}|", "x".repeat(600), "yz".repeat(30));
    assert_eq!(cluster.settled_text(&doc), expected);

    // All of it again on another peer, and then an edit after the run was taken back.
    let mut again = cluster.agent(1).live(&doc);
    again.send(&tokens);
    assert!(tokens.iter().all(|_| again.expect("change")["repeated"] == true));
    assert_eq!(cluster.settled_text(&doc), expected);
    cluster.person(0, "ada").revert(&doc, json!({"run": run})).ok();
    writer.send(&[json!({"edit": {"n": 61, "splices": [{"at": 63, "insert": "!"}]}})]);
    assert_eq!(writer.expect("error")["code"], "run_reverted");
}

#[test]
fn a_client_whose_request_is_held_up_hears_signs_of_life() {
    let cluster = Cluster::start(3);
    let (doc, other) = (cluster.document("text"), cluster.document("other"));
    let mut live = cluster.person(0, "ada").live(&doc);
    let run = live.open_run(0);
    live.await_saved(0);
    live.send(&typing(1, &run, &cluster.admin(0).version(&other), 0, "s"));
    assert_eq!(live.next().unwrap().0, "pong");
}

#[test]
fn a_large_paste_reaches_every_client_between_the_keys_around_it() {
    let cluster = Cluster::start(3);
    let (doc, agent) = (cluster.document("Terms"), cluster.agent(0));
    let mut crowd: Vec<_> = (0..5).map(|number| cluster.person(0, &format!("lawyer {number}")).live(&doc)).collect();
    for insert in ["a".to_owned(), "\u{6f22} ".repeat(100_000), "b".to_owned()] {
        let edit = json!({"base": agent.version(&doc), "edits": [{"at": 0, "insert": insert}]});
        agent.post(&format!("{doc}/edits"), edit).ok();
    }
    let (text, version) = (cluster.settled_text(&doc), agent.version(&doc));
    for live in &mut crowd {
        live.catch_up(&version);
        assert!(live.text() == text);
    }
}

fn patched(text: &str, patches: &Value) -> String {
    let mut text = text.to_owned();
    for patch in patches.as_array().into_iter().flatten() {
        let [at, delete] = ["at", "delete"].map(|field| patch[field].as_u64().unwrap_or(0) as usize);
        text.replace_range(at..at + delete, patch["insert"].as_str().unwrap_or(""));
    }
    text
}

#[test]
fn an_exact_answer_leads_from_its_base_to_its_change_and_on_to_the_mirror_also_when_resent() {
    let cluster = Cluster::start(3);
    let doc = cluster.document("a a");
    let (mut ben, mut first) = (cluster.person(1, "ben").live(&doc), cluster.person(0, "ada").live(&doc));
    let (his, run) = (ben.open_run(0), first.open_run(0));
    let edits = typing(1, &run, &first.version, 1, &"a".repeat(30));
    first.send(&edits[..20]);
    first.await_saved(20);
    let ada = cluster.person(1, "ada");
    let mut live = ada.socket(&doc);
    live.send(&[json!({"hello": {"token": ada.token, "exact": true}})]);
    live.expect("welcome");
    let his = typing(1, &his, &ben.version, 1, &"a".repeat(90));
    let answer = |live: &mut Live| loop {
        let change = live.expect("change");
        if !change["n"].is_null() {
            let own = string(&ada.get(&format!("{doc}?at={}", string(&change["id"]))).ok()["text"]);
            assert!(change["rest_omitted"] == true || patched(&own, &change["rest"]) == live.text(), "{change}");
            break (change, own);
        }
    };
    let mut last = Value::Null;
    for (edit, his) in edits.iter().zip(his.chunks(3)) {
        // His keys arrive while each of hers is being answered.
        live.send(std::slice::from_ref(edit));
        ben.send(his);
        last = answer(&mut live).0;
        assert!(last["own"].is_null() && last["rest_omitted"].is_null());
    }
    assert!(last["rest"].is_array());
    live.send(&[json!({"undo": {"n": 31, "first": last["id"], "last": last["id"], "more": true}})]);
    let (undo, own) = answer(&mut live);
    assert_eq!(patched(&("a".repeat(31) + " a"), &undo["own"]), own);
    assert_eq!((own.len(), &undo["rest_omitted"]), (32, &json!(true)));

    live.send(&[json!({"edit": {"n": 32, "cut": last["id"], "splices": []}})]);
    assert_eq!(live.expect("error")["code"], "bad_request");
}
