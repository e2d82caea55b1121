//! Retries, sleep, lists and sweeps.

use retract_api::{Code, DocList, EditReply, Sweep};
use retract_check::Outcome;
use retract_service::access::{Claims, Kind};
use retract_store::Options;
use retract_sync::Tuning;
use serde_json::{Value, json};

use super::{TERMS, create, pass, play, play_on, setup, terms, texts};
use crate::calls::{Client, Request};
use crate::host::EPOCH_MS;
use crate::live::Editor;
use crate::tasks::Sim;
use crate::world::SECOND;

const HOUR_MS: i64 = 3_600_000;

fn keyed_edits(base: &str) -> [(Value, &'static str); 4] {
    let edits = [
        (json!([{"at": 15, "insert": " No set-off."}]), true, "Pay in 30 days. No set-off."),
        (json!([{"at": 7, "delete": 2, "insert": "sixty"}]), true, "Pay in sixty days."),
        (json!([{"find": "30 days", "replace": "30 business days"}]), false, "Pay in 30 business days."),
        (json!([{"text": "Always pay in 45 days."}]), true, "Always pay in 45 days."),
    ];
    edits.map(|(edits, has_base, text)| (json!({"edits": edits, "base": has_base.then_some(base), "key": "k"}), text))
}

#[test]
fn a_keyed_edit_without_a_run_shows_once_when_two_peers_take_it_at_once() {
    play(async |sim, ada| {
        for form in 0..4 {
            let (doc, base) = terms(ada).await;
            let (body, expected) = keyed_edits(&base)[form].clone();
            let edit = Request::post_in(doc, "/edits", body);
            let send = async |peer| ada.require::<EditReply>(peer, &edit).await.unwrap().change;
            let (first, second) = futures_util::future::join(send(0), send(1)).await;
            pass(sim, 1).await;
            assert_eq!(texts(ada, doc).await, [expected; 3]);
            assert_eq!([&second, &send(0).await, &send(1).await, &send(2).await], [&first; 4]);
        }
    });
}

#[test]
fn a_quote_that_needs_the_present_text_is_refused_from_the_first_moment_of_a_partition() {
    play(async |sim, ada| {
        let (doc, base) = terms(ada).await;
        let change = Request::post_in(doc, "/edits", json!({"edits": [{"find": "30", "replace": "60"}]}));
        ada.require::<EditReply>(0, &change).await.unwrap();
        let run = ada.require::<Value>(0, &Request::post_in(doc, "/runs", json!({"label": "Quotes"}))).await.unwrap();
        pass(sim, 1).await;
        let edits = json!([{"find": "60 days", "replace": "60 long days"}]);
        let quote =
            Request::post_in(doc, "/edits", json!({"edits": edits, "run": run["run"], "base": base, "wait_ms": 0}));
        let cut = [(0, 1), (1, 0), (0, 2), (2, 0)];
        sim.world().block(&cut, 1);
        assert!(ada.ask::<Value>(0, &quote, None).await.is_cut_off);
        assert_eq!(texts(ada, doc).await, ["Pay in 60 days."; 3]);
        sim.world().block(&cut, -1);
        pass(sim, 5).await;
        assert!(ada.require::<EditReply>(0, &quote).await.unwrap().changed);
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 60 long days."; 3]);
    });
}

#[test]
fn a_keyed_edit_without_a_run_shows_once_when_its_first_copy_turns_up_later() {
    play(async |sim, ada| {
        for form in 0..4 {
            let (doc, base) = terms(ada).await;
            let (body, expected) = keyed_edits(&base)[form].clone();
            let (edit, cut) = (Request::post_in(doc, "/edits", body), [(0, 1), (1, 0), (0, 2), (2, 0)]);
            sim.world().block(&cut, 1);
            assert!(ada.ask::<Value>(0, &edit, None).await.is_cut_off);
            assert!(ada.require::<EditReply>(1, &edit).await.unwrap().saved);
            // Both runs have ended by then.
            pass(sim, 70).await;
            sim.world().block(&cut, -1);
            pass(sim, 5).await;
            assert_eq!(texts(ada, doc).await, [expected; 3]);
        }
    });
}

/// Sleep stops the steady clock, so on waking only the wall clock has moved.
fn sleep_through_the_night(sim: &Sim) {
    sim.world().peers[0].set_skew(10 * HOUR_MS);
}

#[test]
fn a_token_that_expires_while_its_peer_sleeps_loses_its_socket() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let claims =
            Claims { expires_ms: EPOCH_MS + HOUR_MS as u64, ..Claims::issue("ben", Kind::Person, EPOCH_MS, 1) };
        let ben = Client::with_claims(sim, claims);
        let (mut writer, mut reader) =
            (Editor::connect(&ben, doc, 0).await.unwrap(), Editor::connect(&ben, doc, 0).await.unwrap());
        writer.open_run(false).await.unwrap();
        sleep_through_the_night(sim);
        writer.edit(Some(writer.version.clone()), json!([{"at": 0, "insert": "x"}]), format!("x{TERMS}"));
        let quote = json!({"edits": [{"find": "30", "replace": "60"}]});
        ada.require::<EditReply>(1, &Request::post_in(doc, "/edits", quote)).await.unwrap();
        for editor in [&mut writer, &mut reader] {
            while editor.hear(sim.now() + SECOND).await {}
            assert_eq!((editor.is_connected(), String::from_iter(&editor.mirror)), (false, TERMS.to_owned()));
        }
        assert_eq!(texts(ada, doc).await, ["Pay in 60 days."; 3]);
    });
}

#[test]
fn an_automatic_run_does_not_span_a_night_that_its_peer_slept_through() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let quote = |find: &str| Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": "a"}]}));
        let evening: EditReply = ada.require(0, &quote("30")).await.unwrap();
        let mut editor = Editor::connect(ada, doc, 0).await.unwrap();
        editor.open_run(true).await.unwrap();
        sleep_through_the_night(sim);
        editor.edit(Some(editor.version.clone()), json!([{"at": 0, "insert": "x"}]), "xPay in a days.".into());
        editor.leave().await;
        assert_eq!(editor.ended[0].2, Outcome::Refused("run_closed".into()));
        assert_ne!(ada.require::<EditReply>(0, &quote("days")).await.unwrap().run, evening.run);
    });
}

#[test]
fn a_write_that_was_made_is_never_answered_with_a_refusal() {
    play(async |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "authors": ["ben"]})).await;
        let (ben, cut) = (Client::new(sim, "ben", Kind::Person), [(0, 1), (1, 0), (0, 2), (2, 0)]);
        assert_eq!(texts(&ben, doc).await, [TERMS; 3]);
        sim.world().block(&cut, 1);
        let (open, share) = (Request::post_in(doc, "/runs", json!({})), json!({"authors": [], "wait_ms": 0}));
        let shut_out = async {
            pass(sim, 1).await;
            ada.require::<Value>(0, &Request::post_in(doc, "/share", share)).await
        };
        let (opened, _) = futures_util::future::join(ben.ask::<Value>(0, &open, None), shut_out).await;
        assert_eq!(opened.refusal(), None);
        assert_eq!(ben.ask::<Value>(0, &open, None).await.refusal(), Some(Code::Forbidden));
    });
}

#[test]
fn lists_and_sweeps_go_through_more_documents_than_one_survey_carries() {
    play(async |sim, ada| {
        let (agent, count) = (Client::new(sim, "drafter", Kind::Agent), retract_sync::SURVEY_PAGE + 50);
        let mut docs = Vec::new();
        for _ in 0..count {
            let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS})).await;
            let quote = json!({"edits": [{"find": "30", "replace": "60"}]});
            agent.require::<EditReply>(0, &Request::post_in(doc, "/edits", quote)).await.unwrap();
            docs.push(doc.to_string());
        }
        let claims = Claims { docs: Some(vec![docs[0].clone()]), ..Claims::issue("ben", Kind::Person, EPOCH_MS, 1) };
        let listed: DocList = Client::with_claims(sim, claims).require(1, &Request::get("/v1/docs")).await.unwrap();
        assert_eq!(listed.docs.iter().map(|doc| &doc.id).collect::<Vec<_>>(), [&docs[0]]);
        let sweep = Request::post("/v1/sweeps", json!({"author": "drafter", "wait_ms": 60_000}));
        let swept: Sweep = ada.require(2, &sweep).await.unwrap();
        assert_eq!((swept.complete, swept.docs.len()), (true, count));
    });
}

#[test]
fn a_peer_that_has_not_found_its_cluster_calls_no_list_or_sweep_complete() {
    play(async |sim, ada| {
        terms(ada).await;
        (0..3).for_each(|peer| sim.world().stop(peer, true));
        sim.world().peers[1].disk = Default::default();
        sim.world().start(1);
        for request in [Request::get("/v1/docs"), Request::post("/v1/sweeps", json!({"author": "ada"}))] {
            assert_eq!(ada.ask::<Value>(1, &request, None).await.refusal(), Some(Code::CatchingUp));
        }
    });
}

#[test]
fn a_peer_that_is_finding_its_cluster_leaves_no_document_out_of_a_list_or_sweep() {
    for request in [Request::get("/v1/docs"), Request::post("/v1/sweeps", json!({"author": "ada"}))] {
        play(async move |sim, ada| {
            let (doc, _) = terms(ada).await;
            let edit = Request::post_in(doc, "/edits", json!({"edits": [{"find": "30", "replace": "60"}]}));
            assert!(ada.require::<EditReply>(0, &edit).await.unwrap().saved);
            sim.world().stop(1, true);
            sim.world().peers[1].disk = Default::default();
            sim.world().start(1);
            let answer = ada.ask::<Value>(1, &request, None).await;
            match &answer.result {
                Ok(reply) => assert_eq!(reply["docs"].as_array().map(Vec::len), Some(1), "{reply}"),
                Err(_) => assert_eq!(answer.refusal(), Some(Code::CatchingUp)),
            }
        });
    }
}

#[test]
fn resuming_a_sweep_takes_back_the_runs_that_its_first_replica_lacked() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "drafter", Kind::Agent));
        let quote = |find: &str| Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": "x"}]}));
        agent.require::<EditReply>(0, &quote("30")).await.unwrap();
        let cut = [(0, 1), (1, 0), (0, 2), (2, 0)];
        sim.world().block(&cut, 1);
        assert!(agent.require::<EditReply>(1, &quote("Pay")).await.unwrap().saved);
        pass(sim, 5).await;
        let start = Request::post("/v1/sweeps", json!({"author": "drafter"}));
        let name = ada.require::<Sweep>(0, &start).await.unwrap().sweep.unwrap();
        sim.world().block(&cut, -1);
        let take = json!({"unsure": "take"});
        for (step, body, text) in [("resume", take, TERMS), ("undo", json!({}), "x in x days.")] {
            pass(sim, 5).await;
            let sweep: Sweep =
                ada.require(2, &Request::post(&format!("/v1/sweeps/{name}/{step}"), body)).await.unwrap();
            pass(sim, 1).await;
            assert_eq!((sweep.complete, sweep.docs[0].edits), (true, 2));
            assert_eq!(texts(ada, doc).await, [text; 3]);
        }
    });
}

#[test]
fn a_sweep_is_not_complete_through_a_replica_that_is_cut_off_from_the_work() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "drafter", Kind::Agent));
        let quote = |find: &str| Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": "x"}]}));
        agent.require::<EditReply>(0, &quote("30")).await.unwrap();
        // A survey from peer 0 still reaches peer 1, by way of peer 2.
        sim.world().block(&[(0, 1), (1, 0)], 1);
        pass(sim, 5).await;
        let start = Request::post("/v1/sweeps", json!({"author": "drafter"}));
        let sweep: Sweep = ada.require(0, &start).await.unwrap();
        assert!(!sweep.complete && sweep.unreachable.is_empty(), "{sweep:?}");
        let resume = Request::post(&format!("/v1/sweeps/{}/resume", sweep.sweep.unwrap()), json!({}));
        assert!(ada.require::<Sweep>(2, &resume).await.unwrap().complete);
    });
}

#[test]
fn a_list_carries_no_access_lists_between_peers() {
    play(async |sim, ada| {
        let authors: Vec<String> = (0..4_000).map(|number| format!("lawyer{number}@ledgerline.example")).collect();
        for _ in 0..10 {
            create(ada, json!({"title": "Terms", "text": TERMS, "authors": authors})).await;
        }
        pass(sim, 10).await;
        let sent =
            || sim.world().peers.iter().filter_map(|peer| peer.peek(|node| node.counters().bytes_sent)).sum::<u64>();
        let before = sent();
        assert_eq!(ada.require::<DocList>(1, &Request::get("/v1/docs")).await.unwrap().docs.len(), 10);
        assert!(sent() - before < 5_000, "{} bytes", sent() - before);
    });
}

/// The agent writes on the third peer. A sweep is begun while `cut` is blocked, the agent writes again on the second
/// peer, and the sweep is resumed.
fn assert_that_a_resumed_sweep_leaves_a_later_run(skews_ms: [i64; 3], cut: &'static [(usize, usize)]) {
    play_on(4, setup(Tuning::default(), Options::default()), async move |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": 4})).await;
        let agent = Client::new(sim, "agent", Kind::Agent);
        let quote =
            |find, replace| Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": replace}]}));
        (0..3).for_each(|peer| sim.world().peers[peer].set_skew(skews_ms[peer]));
        let earlier = agent.require::<EditReply>(2, &quote("30", "60")).await.unwrap().run;
        pass(sim, 3).await;
        sim.world().block(cut, 1);
        pass(sim, 10).await;
        let sweep = ada.require::<Sweep>(0, &Request::post("/v1/sweeps", json!({"author": "agent"}))).await.unwrap();
        assert!(!sweep.complete);
        sim.world().block(cut, -1);
        pass(sim, 10).await;
        agent.require::<EditReply>(1, &quote("days", "weeks")).await.unwrap();
        let resume = Request::post(&format!("/v1/sweeps/{}/resume", sweep.sweep.unwrap()), json!({}));
        let resumed = ada.require::<Sweep>(0, &resume).await.unwrap();
        assert_eq!((resumed.complete, &resumed.docs[0].runs), (true, &vec![earlier]));
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 weeks."; 3]);
    });
}

const THIRD_CUT_OFF: [(usize, usize); 6] = [(0, 2), (2, 0), (1, 2), (2, 1), (3, 2), (2, 3)];

#[test]
fn a_sweep_that_cannot_look_up_work_dated_ahead_leaves_a_later_run_alone() {
    // The question for the list still gets there, by way of the others.
    assert_that_a_resumed_sweep_leaves_a_later_run([0, 0, HOUR_MS], &[(0, 2), (2, 0)]);
    assert_that_a_resumed_sweep_leaves_a_later_run([0, 0, HOUR_MS], &THIRD_CUT_OFF);
}

#[test]
fn a_sweep_that_missed_a_server_leaves_a_later_run_on_a_slow_clock_alone() {
    assert_that_a_resumed_sweep_leaves_a_later_run([0, -HOUR_MS, 0], &THIRD_CUT_OFF);
}

#[test]
fn a_sweep_that_is_begun_alone_on_a_slow_clock_takes_all_earlier_work_and_no_later() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        let edit = async |peer, edit: Value| {
            agent.require::<EditReply>(peer, &Request::post_in(doc, "/edits", json!({"edits": [edit]}))).await.unwrap()
        };
        let cut = [(0, 1), (1, 0), (0, 2), (2, 0)];
        sim.world().peers[0].set_skew(-HOUR_MS);
        sim.world().block(&cut, 1);
        pass(sim, 5).await;
        edit(1, json!({"find": "30", "replace": "60"})).await;
        pass(sim, 1).await;
        let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 300}));
        let sweep = ada.require::<Sweep>(0, &start).await.unwrap();
        sim.world().block(&cut, -1);
        pass(sim, 10).await;
        let resume = Request::post(&format!("/v1/sweeps/{}/resume", sweep.sweep.unwrap()), json!({}));
        assert_eq!(ada.require::<Sweep>(1, &resume).await.unwrap().docs[0].unsure.len(), 1);
        edit(0, json!({"find": "days", "replace": "weeks"})).await;
        edit(2, json!({"find": "Pay", "replace": "Settle"})).await;
        let resume = Request { body: json!({"unsure": "take"}), ..resume };
        assert!(ada.require::<Sweep>(1, &resume).await.unwrap().complete);
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Settle in 30 weeks."; 3]);
    });
}

#[test]
fn documents_that_are_dated_after_the_slowest_clock_come_once() {
    play(async |sim, ada| {
        sim.world().peers[2].set_skew(-HOUR_MS);
        let mut docs = Vec::new();
        for _ in 0..230 {
            docs.push(create(ada, json!({"title": "Terms", "text": TERMS})).await.0.to_string());
        }
        docs.sort();
        for limit in [7, 220, 1_000] {
            let (mut seen, mut cursor) = (Vec::new(), Some(String::new()));
            while let Some(query) = cursor {
                let page: DocList =
                    ada.require(1, &Request::get(&format!("/v1/docs?limit={limit}{query}"))).await.unwrap();
                seen.extend(page.docs.into_iter().map(|doc| doc.id));
                cursor = page.next.map(|next| format!("&cursor={next}"));
            }
            seen.sort();
            assert_eq!(seen, docs);
        }
    });
}

#[test]
fn a_settlement_that_lost_a_race_says_so() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        let quote =
            |find, replace| Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": replace}]}));
        let run = agent.require::<EditReply>(0, &quote("30 days", "2 months")).await.unwrap().run;
        ada.require::<EditReply>(0, &quote("2", "3")).await.unwrap();
        let revert = ada.require::<Value>(0, &Request::post_in(doc, "/reverts", json!({"run": run}))).await.unwrap();
        pass(sim, 1).await;
        let path = format!("/places/{}/settle", revert["spots"][0]["ids"][0].as_str().unwrap());
        let settle = async |peer, action: &str| {
            let request = Request::post_in(
                doc,
                &path,
                json!({"action": action, "whole_spot": true, "previewed": revert["version"]}),
            );
            ada.require::<Value>(peer, &request).await.unwrap()
        };
        let (restored, kept) = futures_util::future::join(settle(0, "restore"), settle(1, "keep")).await;
        assert_eq!((&restored["outvoted"][0]["stands"], &kept["outvoted"]), (&json!("keep"), &Value::Null));
    });
}

#[test]
fn a_refused_edit_opens_no_run_with_or_without_a_key() {
    play(async |_, ada| {
        let (doc, base) = terms(ada).await;
        let runs = async || ada.require::<Value>(0, &Request::get_in(doc, "/runs")).await.unwrap()["runs"].take();
        let before = runs().await;
        for (key, unit, at) in [None, Some("k")].into_iter().flat_map(|key| [(key, "scalar", 1_000), (key, "utf16", 1)])
        {
            let edits = json!([{"at": 0, "insert": "\u{1f600}"}, {"at": at, "insert": "x"}]);
            let edit = Request::post_in(doc, "/edits", json!({"base": base, "unit": unit, "edits": edits, "key": key}));
            assert!(ada.ask::<Value>(0, &edit, None).await.refusal().is_some());
            assert_eq!(runs().await, before, "{key:?} {unit}");
        }
    });
}

#[test]
#[should_panic = "it is refused"]
fn a_rewrite_that_renumbers_is_taken_although_a_later_clause_has_a_new_number() {
    play(async |_, ada| {
        let text = "1. Fees. Pay now.\n2. Term. One year.\n3. Law. Ohio.\n";
        let (doc, base) = create(ada, json!({"title": "Terms", "text": text})).await;
        let added = json!({"edits": [{"add_clause": {"text": "Tax. It is extra.", "after": "2"}}]});
        ada.require::<EditReply>(0, &Request::post_in(doc, "/edits", added)).await.unwrap();
        let rewrite = json!({"base": base, "renumber": true, "edits": [{"clause": "1", "text": "Pay in May."}]});
        let answer = ada.ask::<EditReply>(0, &Request::post_in(doc, "/edits", rewrite), None).await;
        assert_ne!(answer.refusal(), Some(Code::NoMatch), "it is refused");
    });
}
