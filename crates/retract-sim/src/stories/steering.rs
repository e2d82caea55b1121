//! Peers that hand their clients on, and machines that are sick.

use futures_util::future::join;
use retract_api::{ClusterStatus, Draining, EditReply, Sickness, headers};
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::json;

use super::{TERMS, pass, play, play_on, setup, terms, texts};
use crate::calls::{Client, Request};
use crate::live::Editor;
use crate::network::SlowLink;
use crate::world::{MS, SECOND};

pub(super) const AROUND_0: [(usize, usize); 4] = [(0, 1), (1, 0), (0, 2), (2, 0)];

/// The status of a read, and how many other peers its reply names.
async fn read(client: &Client, peer: usize, doc: DocId, query: &str, is_movable: bool) -> (u16, usize) {
    let mut request = client.encode(&Request::get_in(doc, query));
    request.headers_mut().extend(is_movable.then(|| (headers::MOVABLE.parse::<http::HeaderName>().unwrap(), 1.into())));
    let answered = client.sim.world().serve(peer, request);
    let reply = answered.await.unwrap();
    (
        reply.status().as_u16(),
        reply.headers().get(headers::ELSEWHERE).map_or(0, |it| it.to_str().unwrap().split(' ').count()),
    )
}

/// Types 40 keys in front of the terms, while `event` takes place after the tenth. Gives the peer that it ends on.
async fn type_through(client: &Client, doc: DocId, peer: usize, event: impl Future<Output = ()>) -> usize {
    let (sim, mut editor) = (&client.sim, Editor::connect(client, doc, peer).await.unwrap());
    editor.open_run(true).await.unwrap();
    let typing = async {
        for typed in 0..40 {
            let (base, expected) = ((typed == 0).then(|| editor.version.clone()), "x".repeat(typed + 1) + TERMS);
            editor.edit(base, json!([{"at": typed, "insert": "x"}]), expected);
            let until = sim.now() + 10 * MS;
            while editor.hear(until).await && !editor.is_asked_to_move() {}
            assert!(editor.is_connected(), "the socket was closed under its client");
            if editor.is_asked_to_move() {
                editor.follow(until).await;
            }
        }
    };
    join(typing, async { (sim.sleep(100 * MS..101 * MS).await, event.await) }).await;
    editor.peer().unwrap()
}

#[test]
fn a_stopping_peer_ends_as_soon_as_its_typist_has_moved() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let began = sim.now();
        assert_ne!(type_through(ada, doc, 0, sim.stop_cleanly(0)).await, 0);
        assert!(sim.now() - began < SECOND);
        sim.world().start(0);
        assert_eq!(texts(ada, doc).await, vec!["x".repeat(40) + TERMS; 3]);
    });
}

#[test]
fn a_client_is_asked_back_only_when_its_peer_has_returned_and_stays() {
    play(async |sim, ada| {
        let mut editor = Editor::connect(ada, terms(ada).await.0, 0).await.unwrap();
        let is_asked_within = async |editor: &mut Editor, seconds: u64| {
            let until = sim.now() + seconds * SECOND;
            while !editor.is_asked_to_move() && editor.hear(until).await {}
            editor.is_asked_to_move()
        };
        sim.world().stop(0, false);
        editor.follow(sim.now() + MS).await;
        for _ in 0..8 {
            sim.world().start(0);
            assert!(!is_asked_within(&mut editor, 3).await);
            sim.world().stop(0, false);
        }
        sim.world().start(0);
        assert!(is_asked_within(&mut editor, 15).await);
        editor.follow(sim.now()).await;
        assert_eq!(editor.peer(), Some(0));
    });
}

#[test]
fn a_draining_peer_serves_its_typist_until_she_has_moved() {
    play_on(4, setup(Default::default(), Default::default()), async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let home = *sim.world().replicas(doc).first().unwrap();
        let (admin, order) = (
            Client::new(sim, "ops", Kind::Admin),
            Request::post("/v1/cluster/drain", json!({"machine": format!("m{home}")})),
        );
        assert_ne!(
            type_through(ada, doc, home, async { _ = admin.require::<Draining>(home, &order).await }).await,
            home
        );
        assert_eq!(texts(ada, doc).await, vec!["x".repeat(40) + TERMS; 3]);
        assert!(matches!(read(ada, home, doc, "", true).await, (200, 1..)));
    });
}

#[test]
fn a_stopping_peer_answers_calls_with_advice_and_does_not_wait_long_for_a_client_that_stays() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let (_deaf, began) = (Editor::connect(ada, doc, 0).await.unwrap(), sim.now());
        let latecomers = async {
            sim.sleep(100 * MS..101 * MS).await;
            assert_eq!(read(ada, 0, doc, "", true).await, (200, 2));
            assert_ne!(Editor::connect(ada, doc, 0).await.unwrap().peer(), Some(0));
        };
        join(sim.stop_cleanly(0), latecomers).await;
        assert!(sim.now() - began < 2 * SECOND);
    });
}

#[test]
fn a_returning_peer_names_fitter_replicas_until_it_has_caught_up() {
    for is_empty in [false, true] {
        play(async move |sim, ada| {
            let (doc, base) = terms(ada).await;
            sim.world().stop(0, true);
            let edit = json!({"base": base, "edits": [{"at": 0, "insert": "Whereas. ".repeat(20_000)}]});
            ada.require::<EditReply>(1, &Request::post_in(doc, "/edits", edit)).await;
            if is_empty {
                sim.world().peers[0].disk = Default::default();
            }
            sim.world().network.slow.insert(0, SlowLink { delay: 0, us_per_byte: 20 });
            sim.world().start(0);
            pass(sim, 1).await;
            let began = sim.now();
            assert_eq!(read(ada, 0, doc, "", true).await, (503, 2));
            assert_ne!(Editor::connect(ada, doc, 0).await.unwrap().peer(), Some(0));
            assert!(sim.now() - began < 45 * MS);
            assert_eq!(read(ada, 0, doc, "", false).await, (200, 0));
            pass(sim, 10).await;
            assert_eq!(read(ada, 0, doc, "", true).await, (200, 0));
            assert_eq!(Editor::connect(ada, doc, 0).await.unwrap().peer(), Some(0));
        });
    }
}

#[test]
fn the_last_replica_in_reach_turns_nobody_away() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        (0..3).for_each(|peer| sim.world().stop(peer, true));
        (0..3).for_each(|peer| sim.world().start(peer));
        assert_eq!(read(ada, 0, doc, "", true).await, (200, 0));
        pass(sim, 5).await;
        sim.world().block(&AROUND_0, 1);
        pass(sim, 2).await;
        sim.world().with_node(0, retract_sync::Node::begin_stopping);
        assert_eq!(read(ada, 0, doc, "", true).await, (200, 0));
        assert_eq!(Editor::connect(ada, doc, 0).await.unwrap().peer(), Some(0));
    });
}

/// Edits on each machine in turn for five seconds, and gives what the status then says of each.
async fn diagnose(client: &Client, doc: DocId, is_starved: bool) -> Vec<Option<Sickness>> {
    let (sim, until) = (&client.sim, client.sim.now() + 5 * SECOND);
    for peer in (0..3).cycle().take_while(|_| sim.now() + 250 * MS < until) {
        let (client, edit) = (client.clone(), Request::post_in(doc, "/runs", json!({"label": "Work"})));
        sim.spawn(async move { _ = client.ask::<serde_json::Value>(peer, &edit, Some(SECOND)).await });
        sim.world().set_paused(0, is_starved);
        sim.sleep(150 * MS..200 * MS).await;
        sim.world().set_paused(0, false);
        sim.sleep(20 * MS..50 * MS).await;
    }
    let status: ClusterStatus = client.require(0, &Request::get("/v1/cluster")).await.unwrap();
    status.peers.iter().map(|peer| peer.sick).collect()
}

#[test]
fn a_sick_machine_alone_is_named_within_five_seconds_and_no_longer_once_it_is_well() {
    for sickness in [Sickness::SlowDisk, Sickness::BadLink, Sickness::BusyProcessor, Sickness::CutOff] {
        play(async move |sim, ada| {
            let (doc, _) = terms(ada).await;
            let usual = sim.world().peers[0].disk_latency.clone();
            assert_eq!(diagnose(ada, doc, false).await, [None; 3]);
            match sickness {
                Sickness::SlowDisk => sim.world().peers[0].disk_latency = 10 * MS..400 * MS,
                Sickness::BadLink => {
                    _ = sim.world().network.slow.insert(0, SlowLink { delay: 50 * MS, us_per_byte: 0 })
                }
                Sickness::CutOff => sim.world().block(&AROUND_0, 1),
                Sickness::BusyProcessor => {}
            }
            assert_eq!(diagnose(ada, doc, sickness == Sickness::BusyProcessor).await, [Some(sickness), None, None]);
            sim.world().peers[0].disk_latency = usual;
            sim.world().network.slow.clear();
            sim.world().block(&AROUND_0, -1);
            assert_eq!(diagnose(ada, doc, false).await, [None; 3], "{sickness:?}");
        });
    }
}
