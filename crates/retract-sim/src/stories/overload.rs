//! A peer with more to do than it can.

use std::cell::{Cell, RefCell};

use futures_util::future::{join, join_all};
use retract_api::{Code, EditReply, RevertReply};
use retract_check::Outcome;
use retract_service::Pressure;
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::json;

use super::{TERMS, pass, play, terms, texts};
use crate::calls::{Client, Failed, Request};
use crate::live::Editor;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

const AGENTS: usize = 100;

fn agents(sim: &Sim) -> Vec<Client> {
    Vec::from_iter((0..AGENTS).map(|it| Client::new(sim, &format!("agent{it}"), Kind::Agent)))
}

fn pressure(sim: &Sim) -> Pressure {
    sim.world().peers[0].process_mut().core.schedule().pressure()
}

#[test]
fn under_a_flood_people_go_first_and_each_agent_is_served_or_told_when_to_come_back() {
    flood(AGENTS);
}

#[test]
fn so_it_is_if_all_the_agents_race_at_one_spot_of_one_document() {
    flood(1);
}

fn flood(documents: usize) {
    play(async move |sim, ada| {
        let (flooded, (own, _)) = (join_all((0..documents).map(|_| terms(ada))).await, terms(ada).await);
        sim.world().set_slice_cost(0, MS);
        let (until, words, saved) = (sim.now() + 4 * SECOND, Cell::new(0), RefCell::new(Vec::new()));
        let flood = async |(agent, (doc, base)): (&Client, &(DocId, String))| {
            while sim.now() < until {
                let word = format!("w{}", words.replace(words.get() + 1));
                let edit = json!({"base": base, "edits": [{"at": 0, "insert": format!("{word} ")}]});
                match agent.ask::<EditReply>(0, &Request::post_in(*doc, "/edits", edit), Some(SECOND)).await.result {
                    Ok(reply) if reply.saved => saved.borrow_mut().push((*doc, word)),
                    Err(Failed::Refused(error)) if error.code == Code::RateLimited => {
                        assert!(error.retry_after_ms.is_some_and(|ms| (200..2_000).contains(&ms)), "{error:?}");
                    }
                    other => panic!("a try ended in {other:?}"),
                }
            }
        };
        let review = async {
            pass(sim, 1).await;
            let began = sim.now();
            let mut editor = Editor::connect(ada, own, 0).await.unwrap();
            let run = editor.open_run(false).await.unwrap();
            editor.edit(Some(editor.version.clone()), json!([{"at": 0, "insert": "Do "}]), format!("Do {TERMS}"));
            while editor.ended.is_empty() && editor.hear(until).await {}
            let revert = Request::post_in(own, "/reverts", json!({"run": run}));
            assert!(ada.require::<RevertReply>(0, &revert).await.unwrap().saved);
            assert!(sim.now() - began < 100 * MS, "all of it takes less than an agent waits to be refused");
        };
        let agents = agents(sim);
        join(join_all(agents.iter().zip(flooded.iter().cycle()).map(flood)), review).await;

        let (mut saved, Pressure { waiting_for_loop, refused, .. }) = (saved.take(), pressure(sim));
        assert_eq!((waiting_for_loop, saved.len() + refused as usize), (0, words.get()));
        assert!(refused > 0 && saved.len() > 1_000, "{} were saved, and {refused} refused", saved.len());
        pass(sim, 1).await;
        saved.sort();
        for (doc, _) in flooded {
            for text in texts(ada, doc).await {
                let mut shown = Vec::from_iter(text.strip_suffix(TERMS).unwrap().split_whitespace());
                shown.sort();
                assert_eq!(shown, Vec::from_iter(saved.iter().filter(|it| it.0 == doc).map(|it| &it.1)));
            }
        }
    });
}

/// Twenty agents on the first peer, each with a document and a run.
async fn streams(ada: &Client) -> Vec<(DocId, Editor)> {
    let mut streams = Vec::new();
    for agent in agents(&ada.sim).iter().take(20) {
        let (doc, _) = terms(ada).await;
        let mut editor = Editor::connect(agent, doc, 0).await.unwrap();
        editor.open_run(false).await.unwrap();
        streams.push((doc, editor));
    }
    streams
}

#[test]
fn agents_that_keep_to_their_window_are_never_refused_and_hold_up_no_person() {
    const EDITS: usize = 60;
    play(async |sim, ada| {
        let (mut streams, (own, _)) = (streams(ada).await, terms(ada).await);
        let mut typist = Editor::connect(ada, own, 0).await.unwrap();
        typist.open_run(true).await.unwrap();
        sim.world().set_slice_cost(0, MS);
        let stream = async |(_, editor): &mut (DocId, Editor)| {
            let (mut count, mut window, mut was_slowed) = (0, 16, false);
            while count < EDITS {
                for _ in 0..window.min(EDITS - count) {
                    count += 1;
                    let base = (count == 1).then(|| editor.version.clone());
                    editor.edit(base, json!([{"at": 0, "insert": "So "}]), "So ".repeat(count) + TERMS);
                }
                let until = sim.now() + SECOND;
                while !editor.is_answered() {
                    assert!(editor.hear(until).await, "a burst of {window} met {:?}", editor.last_error);
                }
                was_slowed |= editor.window.is_some();
                window = editor.window.take().map_or(2 * window, |window| window as usize);
            }
            assert!(was_slowed);
        };
        let typing = async {
            for typed in 0..30 {
                let (base, until) = (Some(typist.version.clone()), sim.now() + 30 * MS);
                typist.edit(base, json!([{"at": 0, "insert": "x"}]), "x".repeat(typed + 1) + TERMS);
                while typist.hear(until).await {}
                assert_eq!((typist.ended.len(), typist.window), (typed + 1, None));
            }
        };
        join(join_all(streams.iter_mut().map(stream)), typing).await;
        pass(sim, 1).await;
        assert_eq!(pressure(sim), Pressure::default());
        for (doc, _) in streams {
            assert_eq!(texts(ada, doc).await, vec!["So ".repeat(EDITS) + TERMS; 3]);
        }
    });
}

#[test]
fn agents_that_stream_far_ahead_of_a_full_peer_are_refused_and_leave_no_backlog() {
    play(async |sim, ada| {
        let mut streams = streams(ada).await;
        sim.world().set_slice_cost(0, 10 * MS);
        let until = sim.now() + 8 * SECOND;
        let stream = async |(_, editor): &mut (DocId, Editor)| {
            for count in 1..=100 {
                let base = (count == 1).then(|| editor.version.clone());
                editor.edit(base, json!([{"at": 0, "insert": "So "}]), "So ".repeat(count) + TERMS);
            }
            while editor.hear(until).await {}
        };
        join_all(streams.iter_mut().map(stream)).await;

        let backlog = pressure(sim).waiting_for_loop;
        sim.world().set_slice_cost(0, 0);
        let until = sim.now() + 8 * SECOND;
        join_all(streams.iter_mut().map(async |(_, editor)| while editor.hear(until).await {})).await;
        for (doc, Editor { ended, last_error, .. }) in streams {
            let saved = ended.iter().filter(|(.., outcome)| matches!(outcome, Outcome::Saved(_))).count();
            let is_told = last_error.is_some_and(|it| it.code == Code::RateLimited && it.retry_after_ms.is_some());
            assert!(saved > 0 && (saved == 100 || is_told), "{saved} were saved");
            assert_eq!(texts(ada, doc).await, vec!["So ".repeat(saved) + TERMS; 3]);
        }
        assert_eq!(backlog, 0);
    });
}

#[test]
fn nothing_is_begun_for_callers_who_have_left() {
    play(async |sim, ada| {
        let (doc, base) = terms(ada).await;
        sim.world().set_slice_cost(0, 50 * MS);
        let edit = Request::post_in(doc, "/edits", json!({"base": base, "edits": [{"at": 0, "insert": "Do "}]}));
        join_all(agents(sim).iter().map(|agent| agent.ask::<EditReply>(0, &edit, Some(10 * MS)))).await;
        pass(sim, 1).await;
        assert_eq!(pressure(sim), Pressure::default());
        assert_eq!(texts(ada, doc).await, vec![format!("Do {TERMS}"); 3], "only the first had its turn in time");
    });
}
