//! More questions to all servers than a cluster can answer, and more cursors than anyone can read. Work is counted in steps and bytes.

use std::cell::Cell;

use futures_util::future::{join, join_all};
use retract_api::{ClusterStatus, Code, DocList, EditReply, RevertReply};
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::{Counters, DocId, Tuning};
use serde_json::{Value, json};

use super::{TERMS, add_machine, create, pass, play, play_on, setup, terms};
use crate::calls::{Client, Failed, Request};
use crate::live::Editor;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

fn total(sim: &Sim, of: fn(Counters) -> u64) -> u64 {
    sim.world().peers.iter().filter_map(|peer| peer.peek(|node| of(node.counters()))).sum()
}

/// The steps for questions, and the bytes sent on each link, in the next two seconds. A link that was dialled to ask about
/// an ID stays for a while, with its heartbeats.
async fn work(sim: &Sim) -> [u64; 2] {
    let read = || [total(sim, |it| it.survey_steps), total(sim, |it| it.bytes_sent)];
    let before = read();
    pass(sim, 2).await;
    let links = sim.world().peers.iter().filter_map(|peer| peer.peek(|node| node.status().links)).sum::<u64>();
    [read()[0] - before[0], (read()[1] - before[1]) / links]
}

fn any_question(number: u64) -> Request {
    match number % 4 {
        0 => Request::get("/v1/cluster"),
        1 => Request::get("/v1/docs?limit=50"),
        2 => Request::get(&format!("/v1/docs?q=client{number}")),
        _ => Request::get_in(DocId((u128::from(number) * 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced).to_le_bytes()), ""),
    }
}

/// A hundred programs ask `calls` questions within a second, at all servers or at the first few.
fn flood(servers: usize, asked: usize, calls: u64) {
    play_on(servers, setup(Tuning::default(), Options::default()), async move |sim, ada| {
        sim.wait_for(u64::MAX, 100 * MS, |world| world.is_formed()).await;
        let docs = join_all((0..servers).map(|_| create(ada, json!({"title": "Terms", "text": TERMS})))).await;
        pass(sim, 3).await;
        let ([_, idle_bytes], steps, began) = (work(sim).await, total(sim, |it| it.survey_steps), sim.now());

        let programs = Vec::from_iter((0..100).map(|it| Client::new(sim, &format!("program{it}"), Kind::Person)));
        let refused = Cell::new(0);
        let ask = async |number: u64| {
            sim.sleep_until(began + number * SECOND / calls).await;
            let (request, server) = (any_question(number), sim.draw(0..asked as u64) as usize);
            let program = &programs[sim.draw(0..100) as usize];
            match program.ask::<Value>(server, &request, Some(7 * SECOND)).await.result {
                Ok(reply) => assert!(reply["safe"] != false && reply["whole"] != false, "{reply}"),
                Err(Failed::Refused(error)) if error.code == Code::NotFound => {}
                Err(Failed::Refused(error)) if error.code == Code::RateLimited => refused.set(refused.get() + 1),
                other => panic!("{} ended in {other:?}", request.path),
            }
        };
        let lawyer = async {
            sim.sleep_until(began + 700 * MS).await;
            let (doc, base) = &docs[0];
            let edit = Request::post_in(*doc, "/edits", json!({"base": base, "edits": [{"at": 0, "insert": "Do "}]}));
            let edit = ada.require::<EditReply>(0, &edit).await.unwrap();
            let revert = Request::post_in(*doc, "/reverts", json!({"run": edit.run}));
            assert!(edit.saved && ada.require::<RevertReply>(0, &revert).await.unwrap().saved);
            let list = ada.require::<DocList>(servers - 1, &Request::get("/v1/docs?limit=2")).await.unwrap();
            assert_eq!(list.docs.len(), 2);
        };
        join(join_all((0..calls).map(ask)), lawyer).await;

        // A question costs a server a step for each neighbour, and for each answer that it passes on.
        let (steps, answered) = (total(sim, |it| it.survey_steps) - steps, calls - refused.get());
        println!(
            "{answered} were answered in {} ms, with {} steps a server",
            (sim.now() - began) / MS,
            steps / servers as u64
        );
        assert!(refused.get() > 0 && answered > calls / 10, "{answered} were answered");
        assert!(steps / servers as u64 <= 20 * answered.min(5_000), "{steps} steps");

        sim.sleep_until(began + 6 * SECOND).await;
        let [steps, bytes] = work(sim).await;
        assert!(steps == 0 && bytes <= 2 * idle_bytes, "{steps} steps and {bytes} bytes, against {idle_bytes}");
        assert!(ada.require::<ClusterStatus>(0, &Request::get("/v1/cluster")).await.unwrap().safe);
    });
}

#[test]
fn a_flood_of_questions_is_cut_down_and_ends_by_itself_on_3_servers() {
    flood(3, 2, 8_000);
}

#[test]
fn so_it_is_on_13() {
    flood(13, 12, 8_000);
}

#[test]
#[ignore = "it takes minutes"]
fn so_it_is_on_66() {
    flood(66, 65, 6_000);
}

#[test]
#[ignore = "it takes minutes"]
fn so_it_is_on_200() {
    flood(200, 199, 6_000);
}

#[test]
fn laptops_make_no_list_dearer() {
    play(async |sim, ada| {
        let setup = setup(Tuning::default(), Options::default());
        (0..30).for_each(|number| _ = add_machine(sim, &setup, Some(&format!("lawyer{number}"))));
        pass(sim, 3).await;
        let began = sim.now();
        for _ in 0..15 {
            join_all((0..100).map(async |_| ada.require::<DocList>(0, &Request::get("/v1/docs")).await)).await;
        }
        assert!(sim.now() - began < 2 * SECOND, "they are within their author's share");
    });
}

#[test]
fn few_of_one_sockets_endless_cursors_go_to_the_other_replicas() {
    play(async |sim, ada| {
        let mut editor = Editor::connect(ada, terms(ada).await.0, 0).await.unwrap();
        let before = total(sim, |it| it.bytes_sent);
        (0..20_000).for_each(|_| editor.show_cursor(1));
        pass(sim, 1).await;
        let bytes = total(sim, |it| it.bytes_sent) - before;
        assert!((1_000..400_000).contains(&bytes), "{bytes}");
    });
}
