//! Two sides of a cut, each with homes of its own. The judge of evidence hears every read.

use std::collections::BTreeSet;

use fastrand::Rng;
use retract_api::{Doc, DocCreated, EditReply};
use retract_service::access::Kind;
use retract_store::{MemoryDisk, Options};
use retract_sync::{DocId, Node, Tuning};
use serde_json::{Value, json};

use super::claims::{cut_off, replace_disk};
use super::{TERMS, pass, play_on, setup};
use crate::audit::Written;
use crate::calls::{Client, Request, name};
use crate::evidence::{await_copies, expect_certainty};
use crate::peer::Setup;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

const PATIENCE: Option<u64> = Some(3 * SECOND);

pub(super) fn with_grace(grace_ms: u64) -> Setup {
    setup(Tuning { grace_ms, ..Tuning::default() }, Options::default())
}

pub(super) fn join_through(sim: &Sim, setup: &Setup, server: usize) -> usize {
    let mut world = sim.world();
    let machine = world.machines();
    let peer = world.add_peer(setup, machine, &[server], |_| {});
    world.start(peer);
    peer
}

async fn create(sim: &Sim, peer: usize, key: usize) -> (DocId, bool) {
    let terms = json!({"title": "Terms", "text": TERMS, "key": key.to_string(), "wait_ms": 300});
    let ada = Client::new(sim, "ada", Kind::Person);
    let DocCreated { id, version, saved, .. } = ada.require(peer, &Request::post("/v1/docs", terms)).await.unwrap();
    sim.world().audit_answer(peer, name(&id), Written::Version(name(&version)), saved);
    (name(&id), saved)
}

/// Tries an edit in whatever copy there is of each document, and counts those that are saved.
async fn edit(sim: &Sim, peer: usize, docs: &[DocId]) -> usize {
    let agent = Client::new(sim, "agent", Kind::Agent);
    let body = json!({"edits": [{"at": 0, "delete": 0, "insert": "Now "}], "wait_ms": 400});
    let edit = async |doc: &DocId| {
        let read = agent.ask::<Doc>(peer, &Request::get_in(*doc, "?stale=true"), PATIENCE).await.result.ok()?;
        let mut body = body.clone();
        body["base"] = read.version.into();
        let answer = agent.ask::<EditReply>(peer, &Request::post_in(*doc, "/edits?stale=true", body), PATIENCE).await;
        let reply = answer.result.ok().filter(|reply| reply.saved)?;
        sim.world().audit_answer(answer.by.peer, *doc, Written::Version(name(&reply.version)), true);
        Some(())
    };
    futures_util::future::join_all(docs.iter().map(edit)).await.into_iter().flatten().count()
}

/// Whom each read calls out of touch.
async fn read(sim: &Sim, peers: impl IntoIterator<Item = usize>, docs: &[DocId]) -> Vec<Vec<usize>> {
    let ada = Client::new(sim, "ada", Kind::Person);
    let read = async |(peer, doc)| ada.ask::<Doc>(peer, &Request::get_in(doc, ""), PATIENCE).await.result.ok();
    let pairs = peers.into_iter().flat_map(|peer| docs.iter().map(move |doc| (peer, *doc)));
    let away = |doc: Doc| doc.replicas.into_iter().filter(|it| !it.in_touch).map(|it| name(&it.peer[1..]));
    let reads = futures_util::future::join_all(pairs.map(read)).await;
    reads.into_iter().flatten().map(|doc| Vec::from_iter(BTreeSet::from_iter(away(doc)))).collect()
}

/// On the first side of a cut, where some documents have all their holders.
async fn expect_doubt_of_the_far_side(sim: &Sim, docs: &[DocId]) {
    let near = [0, 1, 2].map(|peer| sim.world().peers[peer].id());
    let is_near = |doc: &DocId| {
        let list = sim.world().peers[0].peek(|node| node.tenures(*doc)).unwrap();
        !list.is_empty() && list.iter().all(|it| near.contains(&it.peer))
    };
    let docs = Vec::from_iter(docs.iter().copied().filter(is_near));
    assert!(!docs.is_empty());
    assert_eq!(read(sim, [0], &docs).await, vec![[3, 4]; docs.len()]);
}

pub(super) async fn come_to_rest(sim: &Sim) {
    await_copies(sim).await;
    expect_certainty(sim).await;
}

/// The creator still has its copy when it is cut off, and hands it to those who join on its side.
#[test]
fn new_homes_save_nothing_that_the_old_homes_would_not_ask_them_for() {
    play_on(5, with_grace(300_000), async |sim, _| {
        let mut docs = Vec::new();
        for key in 0..60 {
            docs.push(create(sim, 3, key).await.0);
        }
        cut_off(sim, &[0, 1, 2], 1);
        (0..9).for_each(|_| _ = join_through(sim, &with_grace(300_000), 3));
        pass(sim, 8).await;
        for peer in 3..14 {
            edit(sim, peer, &docs).await;
        }
        pass(sim, 3).await;
        expect_doubt_of_the_far_side(sim, &docs).await;
        cut_off(sim, &[0, 1, 2], -1);
        come_to_rest(sim).await;
    });
}

#[test]
fn a_newcomer_alone_does_not_save_a_create_that_the_other_side_takes_too() {
    create_on_both_sides(1);
}

#[test]
fn a_create_that_newcomers_save_on_the_other_side_leaves_no_false_claim() {
    create_on_both_sides(6);
}

fn create_on_both_sides(newcomers: usize) {
    play_on(5, with_grace(300_000), async move |sim, _| {
        cut_off(sim, &[0, 1, 2], 1);
        (0..newcomers).for_each(|_| _ = join_through(sim, &with_grace(300_000), 3));
        pass(sim, 5).await;
        let mut docs = Vec::new();
        for key in 0..60 {
            create(sim, 3, key).await;
            docs.push(create(sim, 0, key).await.0);
        }
        pass(sim, 3).await;
        expect_doubt_of_the_far_side(sim, &docs).await;
        cut_off(sim, &[0, 1, 2], -1);
        come_to_rest(sim).await;
    });
}

/// Its reads could not name those who save the same keyed create behind a cut.
#[test]
fn a_large_clusters_peer_says_that_it_does_not_know_of_servers_that_it_does_not_watch() {
    for (small_cluster, is_unknown) in [(2, true), (64, false)] {
        play_on(5, setup(Tuning { small_cluster, ..Tuning::default() }, Options::default()), async move |sim, ada| {
            let (doc, _) = create(sim, 0, 0).await;
            pass(sim, 5).await;
            let read: Doc = ada.require(0, &Request::get_in(doc, "")).await.unwrap();
            assert!(read.replicas.iter().all(|it| it.in_touch));
            assert_eq!(read.others_unknown, is_unknown);
        });
    }
}

/// One holder seats strangers and saves with them. Then it forgets that, while they are off.
#[test]
fn a_disk_that_is_put_back_hides_no_holder_that_it_alone_had_seated() {
    play_on(5, with_grace(3_000), async |sim, _| {
        let (doc, _) = create(sim, 0, 0).await;
        pass(sim, 5).await;
        let holders = Vec::from_iter(sim.world().replicas(doc));
        let (witness, strangers) = (holders[0], Vec::from_iter((0..5).filter(|it| !holders.contains(it))));
        let old = sim.world().peers[witness].disk.durable_copy();
        holders[1..].iter().for_each(|peer| sim.world().stop(*peer, true));
        pass(sim, 12).await;
        assert_eq!(edit(sim, witness, &[doc]).await, 1);
        sim.world().note_destruction(witness);
        strangers.iter().copied().chain([witness]).for_each(|peer| sim.world().stop(peer, true));
        sim.world().peers[witness].disk = old;
        holders.iter().for_each(|peer| sim.world().start(*peer));
        pass(sim, 8).await;
        assert_eq!(read(sim, holders.clone(), &[doc]).await, vec![strangers.clone(); 3]);
        strangers.iter().for_each(|peer| sim.world().start(*peer));
        come_to_rest(sim).await;
    });
}

/// Two of three holders die in turn, the second before it has heard of the new home. So the third is that one's only witness.
async fn leave_one_holder(sim: &Sim) -> (DocId, Vec<usize>, usize, MemoryDisk) {
    let (doc, _) = create(sim, 0, 0).await;
    pass(sim, 5).await;
    let holders = Vec::from_iter(sim.world().replicas(doc));
    let (stranger, old) =
        ((0..4).find(|it| !holders.contains(it)).unwrap(), sim.world().peers[holders[0]].disk.durable_copy());
    let stranger_id = sim.world().peers[stranger].id();
    sim.world().stop(holders[1], true);
    while !sim.world().peers[holders[0]].peek(|node| node.members().any(|it| it.down)).unwrap() {
        sim.sleep_until(sim.now() + MS / 4).await;
    }
    sim.world().stop(holders[2], true);
    pass(sim, 12).await;
    let is_listed = |node: &Node| node.tenures(doc).iter().any(|it| it.peer == stranger_id);
    assert!(sim.world().peers[holders[0]].peek(is_listed).unwrap());
    (doc, holders, stranger, old)
}

/// No reader could tell that one silent server has more.
#[test]
fn a_new_home_saves_nothing_while_one_disk_alone_knows_of_it() {
    play_on(4, with_grace(3_000), async |sim, _| {
        let (doc, holders, stranger, old) = leave_one_holder(sim).await;
        assert_eq!(edit(sim, holders[0], &[doc]).await, 0);
        sim.world().note_destruction(holders[0]);
        [stranger, holders[0]].into_iter().for_each(|peer| sim.world().stop(peer, true));
        sim.world().peers[holders[0]].disk = old;
        holders.iter().for_each(|peer| sim.world().start(*peer));
        pass(sim, 8).await;
        assert_eq!(read(sim, holders, &[doc]).await.len(), 3);
        sim.world().start(stranger);
        come_to_rest(sim).await;
    });
}

#[test]
fn that_home_saves_once_a_third_machine_is_back() {
    play_on(4, with_grace(3_000), async |sim, _| {
        let (doc, holders, stranger, _) = leave_one_holder(sim).await;
        sim.world().start(holders[1]);
        pass(sim, 4).await;
        sim.world().stop(holders[1], true);
        assert_eq!(edit(sim, stranger, &[doc]).await, 1);
        holders[1..].iter().for_each(|peer| sim.world().start(*peer));
        come_to_rest(sim).await;
    });
}

/// An edit is saved with two holders. One forgets it, and the other stays off until it is no home any more.
#[test]
fn a_read_names_the_one_former_home_that_has_more() {
    play_on(4, with_grace(3_000), async |sim, _| {
        let (doc, _) = create(sim, 0, 0).await;
        pass(sim, 5).await;
        let [forgetful, silent, other] = Vec::from_iter(sim.world().replicas(doc))[..] else { panic!() };
        let old = sim.world().peers[forgetful].disk.durable_copy();
        sim.world().stop(other, true);
        assert_eq!(edit(sim, silent, &[doc]).await, 1);
        sim.world().note_destruction(forgetful);
        [forgetful, silent].into_iter().for_each(|peer| sim.world().stop(peer, true));
        sim.world().peers[forgetful].disk = old;
        [forgetful, other].into_iter().for_each(|peer| sim.world().start(peer));
        pass(sim, 12).await;
        assert_eq!(read(sim, [forgetful, other], &[doc]).await, [[silent]; 2]);
        sim.world().start(silent);
        come_to_rest(sim).await;
    });
}

/// Machines join and are drained on either side of changing cuts, and one disk is lost. With the short grace period, those
/// that are cut off lose their documents to others.
fn move_at_random(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let (grace_ms, small_cluster) = (if rng.bool() { 3_000 } else { 300_000 }, if rng.bool() { 2 } else { 64 });
    let setup = setup(Tuning { grace_ms, small_cluster, ..Tuning::default() }, Options::default());
    play_on(5, setup.clone(), async move |sim, _| {
        println!("seed {seed}");
        let (admin, mut docs, mut side) = (Client::new(sim, "operator", Kind::Admin), Vec::new(), Vec::new());
        for key in 0..10 {
            docs.push(create(sim, key % 5, key).await.0);
        }
        let (loss_round, mut saved) = (rng.usize(1..8), 0);
        for round in 0..8 {
            let servers = sim.world().servers();
            let any = servers[rng.usize(..servers.len())];
            if round == loss_round {
                replace_disk(sim, any);
            }
            if round == 0 || round == loss_round || rng.u8(..3) == 0 {
                cut_off(sim, &side, -1);
                side = Vec::from_iter((0..16).filter(|_| rng.bool()));
                cut_off(sim, &side, 1);
            }
            let room = 16 - sim.world().machines();
            for _ in 0..rng.usize(..4).min(room) {
                let is_beside = |it: &usize| side.contains(it) == side.contains(&sim.world().machines());
                if let Some(server) = servers.iter().copied().find(is_beside) {
                    join_through(sim, &setup, server);
                }
            }
            if rng.u8(..4) == 0 {
                let order = Request::post("/v1/cluster/drain", json!({"machine": format!("m{any}")}));
                admin.ask::<Value>(any, &order, PATIENCE).await;
            }
            sim.sleep(0..4 * SECOND).await;
            for _ in 0..2 {
                saved += edit(sim, servers[rng.usize(..servers.len())], &docs).await;
            }
            sim.sleep_until(sim.now() + 2_100 * MS).await;
            read(sim, servers, &docs).await;
        }
        cut_off(sim, &side, -1);
        assert!(saved > 0);
        pass(sim, 5).await;
        come_to_rest(sim).await;
    });
}

/// `HOLDER_SEEDS=100..300` plays others.
#[test]
fn holders_that_move_at_random_leave_no_reader_a_false_claim() {
    let seeds = std::env::var("HOLDER_SEEDS").unwrap_or("0..8".into());
    let (from, to) = seeds.split_once("..").expect("a range");
    (from.parse().unwrap()..to.parse().unwrap()).for_each(move_at_random);
}
