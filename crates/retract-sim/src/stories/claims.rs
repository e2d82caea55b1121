//! Changes of machines that tempt a peer to claim what it cannot know. The judge of evidence hears every reply, so a
//! story only has to ask at the worst moment, and to see that the doubt then ends.

use http::Method;
use retract_api::{ClusterStatus, Doc, DocCreated, EditReply, Receipt};
use retract_service::access::Kind;
use retract_store::{Disk, MemoryDisk, Options};
use retract_sync::{DocId, Tuning};
use serde_json::{Value, json};

use super::{TERMS, add_machine, create, pass, play_on, setup};
use crate::audit::Written;
use crate::calls::{Client, Request, name};
use crate::evidence::{await_copies, expect_certainty};
use crate::network::SlowLink;
use crate::peer::Setup;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

const GRACE_SECONDS: u64 = 20;

/// With one background pull at a time, forty documents take as many turns to move as hundreds do.
fn small() -> Setup {
    let (grace_ms, usual) = (GRACE_SECONDS * 1_000, Tuning::default());
    let tuning = Tuning { background_pulls: 1, grace_ms, snapshot_after_bytes: 300, snapshot_gap_ms: 0, ..usual };
    setup(tuning, Options { segment_bytes: 16 << 10, ..Options::default() })
}

/// With so many documents of ada's, shared with eve and an agent, and an admin to ask questions.
fn play(machines: usize, documents: usize, story: impl AsyncFnOnce(&Sim, &Client, &[DocId]) + 'static) {
    play_on(machines, small(), async move |sim, ada| {
        let mut docs = Vec::new();
        for _ in 0..documents {
            let (doc, version) =
                create(ada, json!({"title": "Terms", "text": TERMS, "authors": ["eve", "agent"]})).await;
            sim.world().audit_answer(0, doc, Written::Version(name(&version)), true);
            docs.push(doc);
        }
        pass(sim, 5).await;
        story(sim, &Client::new(sim, "operator", Kind::Admin), &docs).await;
        await_copies(sim).await;
        expect_certainty(sim).await;
    });
}

/// Saves an edit of the agent's in each document.
async fn edit(sim: &Sim, peer: usize, docs: &[DocId]) {
    let agent = Client::new(sim, "agent", Kind::Agent);
    for &doc in docs {
        let edit = Request::post_in(doc, "/edits", json!({"edits": [{"find": "Pay", "replace": "Now Pay"}]}));
        let reply: EditReply = agent.require(peer, &edit).await.unwrap();
        assert!(reply.saved);
        sim.world().audit_answer(peer, doc, Written::Version(name(&reply.version)), true);
    }
}

async fn remove_eve(admin: &Client, peer: usize, docs: &[DocId]) {
    for &doc in docs {
        let share = Request::post_in(doc, "/share", json!({"authors": ["ada", "agent"]}));
        let Receipt { version, saved } = admin.require(peer, &share).await.unwrap();
        assert!(saved);
        admin.sim.world().audit_answer(peer, doc, Written::Version(name(&version)), true);
        admin.sim.world().note_removal(doc, "eve", name(&version));
    }
}

/// Sends the requests together, again and again for two seconds, and most often at first.
async fn pester(client: &Client, peer: usize, requests: &[Request]) {
    for round in 0..11 {
        for request in requests {
            let (client, request) = (client.clone(), request.clone());
            client.sim.clone().spawn(async move { drop(client.ask::<Value>(peer, &request, Some(6 * SECOND)).await) });
        }
        client.sim.sleep_until(client.sim.now() + (MS << round)).await;
    }
    pass(&client.sim, 6).await;
}

fn status() -> Request {
    Request::get("/v1/cluster")
}

fn sweep() -> Request {
    Request::post("/v1/sweeps", json!({"author": "agent"}))
}

fn reads(docs: &[DocId]) -> Vec<Request> {
    docs.iter().map(|&doc| Request::get_in(doc, "")).collect()
}

/// Parts these machines from the rest with a `change` of 1, and ends that with -1.
pub(super) fn cut_off(sim: &Sim, side: &[usize], change: i32) {
    let rest = || (0..32).filter(|machine| !side.contains(machine));
    let directions = Vec::from_iter(side.iter().flat_map(|&a| rest().flat_map(move |b| [(a, b), (b, a)])));
    sim.world().block(&directions, change);
}

pub fn replace_disk(sim: &Sim, peer: usize) {
    let mut world = sim.world();
    world.note_destruction(peer);
    world.stop(peer, true);
    world.peers[peer].disk = MemoryDisk::default();
    world.start(peer);
}

#[test]
fn a_restore_keeps_the_edits_that_build_on_a_damaged_snapshot() {
    play(3, 1, async |sim, _, docs| {
        edit(sim, 0, &[docs[0]; 8]).await;
        pass(sim, 1).await;
        sim.world().peers[0].config.tuning.snapshot_after_bytes = usize::MAX;
        sim.world().stop(0, false);
        sim.world().start(0);
        let backup = sim.world().back_up(0).unwrap();
        sim.world().stop(2, true);
        edit(sim, 0, docs).await;
        let mut world = sim.world();
        world.stop(0, true);
        let disk = world.peers[0].disk.clone();
        let snapshot = disk.list().unwrap().into_iter().find(|name| name.starts_with("doc-")).unwrap();
        disk.tamper(&snapshot, |bytes| *bytes.last_mut().unwrap() ^= 1);
        world.audit.tampered.insert(0);
        world.restore(0, &backup);
        [0, 2].into_iter().for_each(|peer| world.start(peer));
    });
}

#[test]
fn an_empty_disk_is_not_safe() {
    play(3, 40, async |sim, admin, _| {
        replace_disk(sim, 1);
        pester(admin, 1, &[status()]).await;
    });
}

#[test]
fn a_replica_that_lags_after_a_pause_is_not_safe() {
    play(3, 40, async |sim, admin, docs| {
        sim.world().set_paused(2, true);
        pass(sim, 3).await;
        edit(sim, 0, docs).await;
        // Longer than a status waits for a receipt.
        let usual = std::mem::replace(&mut sim.world().peers[2].disk_latency, 2 * SECOND..3 * SECOND);
        sim.world().set_paused(2, false);
        pester(admin, 0, &[status()]).await;
        sim.world().peers[2].disk_latency = usual;
    });
}

#[test]
fn a_home_that_returns_while_machines_join_asks_the_former_homes() {
    play(3, 40, async |sim, admin, docs| {
        sim.world().stop(2, true);
        edit(sim, 0, docs).await;
        remove_eve(admin, 0, docs).await;
        pass(sim, 3).await;
        // It meets the new machines and not the old homes, which are slow to hand their copies on.
        let apart = [(2, 0), (0, 2), (2, 1), (1, 2)];
        sim.world().block(&apart, 1);
        sim.world().start(2);
        (0..2).for_each(|machine| {
            _ = sim.world().network.slow.insert(machine, SlowLink { delay: 50 * MS, us_per_byte: 0 })
        });
        (0..6).for_each(|_| _ = add_machine(sim, &small(), None));
        sim.sleep_until(sim.now() + 50 * MS).await;
        pester(&Client::new(sim, "eve", Kind::Person), 2, &reads(docs)).await;
        sim.world().block(&apart, -1);
    });
}

#[test]
fn a_home_that_meets_only_new_machines_names_the_former_homes() {
    play(3, 40, async |sim, _, docs| {
        sim.world().stop(2, true);
        edit(sim, 0, docs).await;
        cut_off(sim, &[0, 1], 1);
        sim.world().start(2);
        (0..6).for_each(|_| _ = add_machine(sim, &small(), None));
        pass(sim, 5).await;
        pester(&Client::new(sim, "eve", Kind::Person), 2, &reads(docs)).await;
        cut_off(sim, &[0, 1], -1);
    });
}

#[test]
fn two_peers_of_one_machine_save_nothing() {
    play(3, 0, async |sim, admin, _| {
        let sibling = sim.world().add_peer(&small(), 0, &[0], |_| {});
        sim.world().start(sibling);
        pass(sim, 3).await;
        cut_off(sim, &[0], 1);
        for (number, peer) in [0, sibling].into_iter().cycle().take(8).enumerate() {
            let terms = json!({"title": "Terms", "text": TERMS, "key": number.to_string(), "wait_ms": 300});
            assert!(!admin.require::<DocCreated>(peer, &Request::post("/v1/docs", terms)).await.unwrap().saved);
        }
        cut_off(sim, &[0], -1);
    });
}

/// A document passes from one peer to the other, so that for a while both hold it and confirm its changes.
#[test]
fn two_peers_of_one_machine_save_nothing_while_documents_move_between_them() {
    play_on(1, small(), async |sim, ada| {
        let mut docs = Vec::new();
        for _ in 0..16 {
            docs.push(create(ada, json!({"title": "Terms", "text": TERMS, "wait_ms": 1})).await.0);
        }
        let sibling = sim.world().add_peer(&small(), 0, &[0], |_| {});
        sim.world().start(sibling);
        let edit = json!({"edits": [{"find": "Pay", "replace": "Now Pay"}], "wait_ms": 20});
        for &doc in docs.iter().cycle().take(320) {
            let reply: EditReply = ada.require(0, &Request::post_in(doc, "/edits", edit.clone())).await.unwrap();
            assert!(!reply.saved);
        }
    });
}

#[test]
fn a_new_document_is_saved_only_once_two_of_its_homes_have_it() {
    play(4, 0, async |sim, admin, _| {
        cut_off(sim, &[0, 1], 1);
        let mut created = Vec::new();
        for key in 0..16 {
            let terms = json!({"title": "Terms", "text": TERMS, "key": key.to_string(), "wait_ms": 300});
            created.push(admin.require::<DocCreated>(0, &Request::post("/v1/docs", terms)).await.unwrap());
        }
        cut_off(sim, &[0, 1], -1);
        pass(sim, 5).await;
        let mut taken_by_a_guest = 0;
        for DocCreated { id, saved, .. } in created {
            let doc: Doc = admin.require(1, &Request::get(&format!("/v1/docs/{id}"))).await.unwrap();
            let is_home = |name: &str| doc.replicas.iter().any(|replica| replica.peer == name);
            assert_eq!(saved, is_home("p0") && is_home("p1"), "{id}");
            taken_by_a_guest += usize::from(!is_home("p0"));
        }
        assert!(taken_by_a_guest > 0);
    });
}

#[test]
fn a_sweep_after_a_power_cut_finds_the_latest_work() {
    // A slow disk is still being read when the peers have met.
    for disk_ms in [1, 5, 20, 80, 320] {
        play(3, 40, async move |sim, admin, docs| {
            let set_disks = |ms| sim.world().peers.iter_mut().for_each(|peer| peer.disk_latency = ms * MS / 2..ms * MS);
            edit(sim, 0, docs).await;
            (0..3).for_each(|peer| sim.world().stop(peer, true));
            set_disks(disk_ms);
            (0..3).for_each(|peer| sim.world().start(peer));
            pester(admin, 0, &[sweep(), Request::get("/v1/docs")]).await;
            set_disks(1);
        });
    }
}

#[test]
fn a_sweep_after_a_restore_finds_all_the_work() {
    play(3, 40, async |sim, admin, docs| {
        edit(sim, 0, docs).await;
        pass(sim, 1).await;
        let backup = sim.world().back_up(0).unwrap();
        for peer in 0..3 {
            let mut world = sim.world();
            world.note_destruction(peer);
            world.stop(peer, true);
            world.peers[peer].disk = MemoryDisk::default();
        }
        (0..9).for_each(|_| _ = add_machine(sim, &small(), None));
        sim.world().restore(1, &backup);
        sim.world().found(0);
        (0..3).for_each(|peer| sim.world().start(peer));
        pester(admin, 0, &[&[sweep(), Request::get("/v1/docs")], &reads(docs)[..]].concat()).await;
    });
}

#[test]
fn a_peer_that_has_not_joined_does_not_speak_for_the_cluster() {
    play(3, 3, async |sim, admin, docs| {
        edit(sim, 0, docs).await;
        cut_off(sim, &[1], 1);
        replace_disk(sim, 1);
        let questions = [status(), sweep(), Request::get("/v1/docs"), Request::get("/v1/health")];
        pester(admin, 1, &[&questions[..], &reads(docs)].concat()).await;
        assert!(!admin.require::<ClusterStatus>(1, &status()).await.unwrap().has_left("m0", &[]));
        cut_off(sim, &[1], -1);
    });
}

#[test]
fn an_old_copy_does_not_vouch_for_itself_through_new_homes() {
    play(5, 1, async |sim, admin, docs| {
        let Doc { replicas, .. } = admin.require(0, &reads(docs)[0]).await.unwrap();
        let homes = Vec::from_iter(replicas.iter().map(|replica| name::<usize>(&replica.peer[1..])));
        sim.world().stop(homes[0], true);
        edit(sim, homes[1], docs).await;
        remove_eve(admin, homes[1], docs).await;
        cut_off(sim, &homes[1..], 1);
        sim.world().start(homes[0]);
        pass(sim, GRACE_SECONDS + 15).await;
        pester(&Client::new(sim, "eve", Kind::Person), homes[0], &reads(docs)).await;
        cut_off(sim, &homes[1..], -1);
    });
}

#[test]
fn a_create_that_is_retried_on_a_peer_without_the_document_makes_no_current_copy() {
    play(3, 0, async |sim, admin, _| {
        let terms = json!({"title": "Terms", "text": TERMS, "key": "k", "wait_ms": 0});
        cut_off(sim, &[2], 1);
        let (doc, _) = create(admin, terms.clone()).await;
        edit(sim, 0, &[doc]).await;
        pass(sim, 5).await;
        admin.require::<Value>(2, &Request::post("/v1/docs", terms)).await;
        sim.world().network.slow.insert(2, SlowLink { delay: 100 * MS, us_per_byte: 0 });
        cut_off(sim, &[2], -1);
        for _ in 0..100 {
            admin.require::<Doc>(2, &Request::get_in(doc, "")).await;
            sim.sleep_until(sim.now() + 20 * MS).await;
        }
    });
}

#[test]
fn a_list_is_whole_while_machines_join() {
    play(3, 40, async |sim, admin, _| {
        (0..6).for_each(|_| _ = add_machine(sim, &small(), None));
        pester(admin, 0, &[Request::get("/v1/docs")]).await;
    });
}

#[test]
fn a_peer_that_is_alone_does_not_call_a_revocation_saved() {
    play(3, 1, async |sim, admin, _| {
        cut_off(sim, &[0], 1);
        let revoke = json!({"token": *Client::new(sim, "eve", Kind::Person).token});
        admin.require::<Value>(0, &Request::post("/v1/tokens/revoke", revoke)).await;
        cut_off(sim, &[0], -1);
    });
}

#[test]
fn a_returning_peer_learns_of_a_revocation_before_it_lets_anyone_in() {
    play(3, 1, async |sim, admin, docs| {
        let eve = Client::new(sim, "eve", Kind::Person);
        sim.world().stop(2, true);
        admin.require::<Value>(0, &Request::post("/v1/tokens/revoke", json!({"token": *eve.token}))).await;
        pass(sim, 1).await;
        sim.world().start(2);
        pester(&eve, 2, &[&reads(docs)[..], &[Request::get("/v1/me")]].concat()).await;
    });
}

#[test]
fn a_newcomer_tries_every_address_before_it_takes_itself_for_cut_off() {
    play(3, 1, async |sim, admin, _| {
        let eve = Client::new(sim, "eve", Kind::Person);
        admin.require::<Value>(0, &Request::post("/v1/tokens/revoke", json!({"token": *eve.token}))).await;
        // Each newcomer has its own order of trying them.
        for near in [0, 1, 2, 0, 1, 2] {
            let far = (0..3).filter(|&machine| machine != near);
            sim.world().network.slow.extend(far.map(|it| (it, SlowLink { delay: 2 * SECOND, us_per_byte: 0 })));
            pester(&eve, add_machine(sim, &small(), None), &[Request::get("/v1/me")]).await;
            sim.world().network.slow.clear();
            pass(sim, 10).await;
        }
    });
}

#[test]
fn a_returning_peer_takes_nothing_from_the_laptop_of_a_removed_user() {
    play(3, 40, async |sim, admin, docs| {
        let (eve, laptop) = (Client::new(sim, "eve", Kind::Person), add_machine(sim, &small(), Some("eve")));
        pass(sim, 3).await;
        for doc in docs {
            let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
            eve.require::<Value>(laptop, &pin).await;
        }
        pass(sim, 3).await;
        sim.world().stop(2, true);
        remove_eve(admin, 0, docs).await;
        for &doc in docs {
            let edit = json!({"edits": [{"find": "30", "replace": "90"}], "wait_ms": 0});
            eve.ask::<Value>(laptop, &Request::post_in(doc, "/edits?stale=true", edit), None).await;
        }
        // The removals are slow to come, since the others must load each document first.
        for peer in 0..2 {
            let mut world = sim.world();
            world.stop(peer, false);
            world.peers[peer].disk_latency = 100 * MS..200 * MS;
            world.start(peer);
        }
        pass(sim, 3).await;
        sim.world().start(2);
        pass(sim, 10).await;
        (0..2).for_each(|peer| sim.world().peers[peer].disk_latency = 200..MS);
        sim.world().stop(laptop, false);
    });
}

#[test]
fn two_empty_disks_that_meet_only_each_other_are_no_cluster() {
    play(3, 3, async |sim, admin, docs| {
        edit(sim, 0, docs).await;
        pass(sim, 1).await;
        cut_off(sim, &[0, 1], 1);
        (0..2).for_each(|peer| replace_disk(sim, peer));
        let questions = [status(), sweep(), Request::get("/v1/docs")];
        pester(admin, 1, &[&questions[..], &reads(docs)].concat()).await;
        cut_off(sim, &[0, 1], -1);
    });
}

#[test]
fn an_edit_that_goes_to_a_log_which_was_deleted_is_a_real_loss_and_an_alarm_if_another_server_has_restarted() {
    [false, true].into_iter().for_each(lose_an_edit_with_its_log);
}

fn lose_an_edit_with_its_log(is_with_a_restart: bool) {
    super::play(async move |sim, ada| {
        let (doc, _) = super::terms(ada).await;
        cut_off(sim, &[0], 1);
        pass(sim, 5).await;
        sim.world().note_tampering(0);
        sim.world().note_damaged_log(0);
        let disk = sim.world().peers[0].disk.clone();
        let logs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
        logs.for_each(|log| disk.remove(&log).and_then(|()| disk.sync_names()).unwrap());
        let edit = json!({"edits": [{"find": "30", "replace": "90"}], "wait_ms": 0});
        ada.require::<EditReply>(0, &Request::post_in(doc, "/edits", edit)).await;
        pass(sim, 1).await;
        for peer in 0..=usize::from(is_with_a_restart) {
            sim.world().stop(peer, true);
            sim.world().start(peer);
        }
        cut_off(sim, &[0], -1);
        pass(sim, 10).await;
        let lost = sim.world().peers[0].peek(|node| node.status().lost).unwrap();
        assert_eq!(lost, Vec::from_iter(is_with_a_restart.then_some(doc)));
        assert_eq!(sim.world().may_have_been_saved(0, doc), is_with_a_restart);
        assert!(sim.world().is_real_loss(0, doc));
    });
}

/// The snapshot has an edit that only its sender has besides. Some of these disks keep it, although its store failed.
#[test]
fn a_disk_that_breaks_under_a_first_snapshot_is_not_asked_to_drop_it() {
    for steps in 0..40 {
        let tuning = Tuning { transfer_operations: 1, idle_ms: 1_000, ..Tuning::default() };
        play_on(3, setup(tuning, Options::default()), async move |sim, ada| {
            let (doc, _) = super::terms(ada).await;
            (1..3).for_each(|peer| sim.world().stop(peer, true));
            let edit = json!({"edits": [{"find": "30", "replace": "90"}], "wait_ms": 0});
            ada.require::<EditReply>(0, &Request::post_in(doc, "/edits", edit)).await;
            sim.world().peers[2].disk = MemoryDisk::default();
            sim.world().start(2);
            sim.world().peers[2].disk.fail_after(Some(steps));
            // Where the log is damaged, a start takes up a snapshot that it does not name.
            let disk = sim.world().peers[2].disk.clone();
            let has_file = |prefix| disk.durable_copy().list().unwrap().into_iter().find(|it| it.starts_with(prefix));
            if sim.wait_for(sim.now() + 2 * SECOND, MS, |_| has_file("doc-").is_some()).await {
                sim.world().note_tampering(2);
                disk.tamper(&has_file("log-").unwrap(), |bytes| bytes.iter_mut().take(20).for_each(|it| *it ^= 1));
            }
            sim.world().stop(0, false);
            pass(sim, 15).await;
        });
    }
}

#[test]
fn copies_are_not_at_rest_until_the_scrub_has_found_the_damage() {
    let tuning = Tuning { scrub_ms: 2_000, ..small().tuning };
    play_on(3, Setup { tuning, ..small() }, async |sim, ada| {
        // The judges know of none of these, as when a creator has hung up.
        for _ in 0..20 {
            let terms = json!({"title": "Terms", "text": TERMS.repeat(40)});
            ada.require::<Value>(0, &Request::post("/v1/docs", terms)).await;
        }
        pass(sim, 5).await;
        for _ in 0..8 {
            sim.world().stop(1, true);
            sim.world().corrupt(1, "doc-");
            sim.world().start(1);
            await_copies(sim).await;
            let stored = crate::copies::durable_bytes(&sim.world().peers[1].disk);
            assert!(stored.len() == 20 && stored.values().all(|it| !it.damaged));
        }
    });
}

#[test]
fn a_server_that_has_not_heard_of_a_drain_does_not_say_that_it_is_called_off() {
    play(5, 3, async |sim, admin, _| {
        let order = |cancel| Request::post("/v1/cluster/drain", json!({"machine": "m4", "cancel": cancel}));
        admin.require::<Value>(1, &order(true)).await;
        cut_off(sim, &[1], 1);
        admin.require::<Value>(0, &order(false)).await;
        assert!(admin.ask::<Value>(1, &order(true), None).await.refusal().is_some());
        cut_off(sim, &[1], -1);
    });
}

#[test]
fn every_read_names_the_laptop_whose_one_server_was_given_up() {
    play(4, 4, async |sim, admin, docs| {
        let (eve, laptop) = (Client::new(sim, "eve", Kind::Person), add_machine(sim, &small(), Some("eve")));
        pass(sim, 3).await;
        let doc = *docs.iter().find(|doc| sim.world().replicas(**doc).contains(&3)).unwrap();
        let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
        eve.require::<Value>(laptop, &pin).await;
        pass(sim, 3).await;
        cut_off(sim, &[3, laptop], 1);
        pass(sim, 10).await;
        let edit = Request::post_in(doc, "/edits", json!({"edits": [{"find": "30", "replace": "90"}]}));
        let reply: EditReply = eve.require(laptop, &edit).await.unwrap();
        assert!(reply.saved);
        sim.world().audit_answer(laptop, doc, Written::Version(name(&reply.version)), true);
        let order = Request::post("/v1/cluster/drain", json!({"machine": "m3"}));
        assert_eq!(admin.require::<Value>(0, &order).await.unwrap()["given_up"], true);
        for round in 0..30 {
            let read: Doc = admin.require(round % 3, &Request::get_in(doc, "")).await.unwrap();
            assert!(read.text == TERMS && read.replicas.iter().any(|it| it.peer == "p4" && !it.in_touch), "{read:?}");
            sim.sleep_until(sim.now() + 300 * MS).await;
        }
        sim.world().destroy_for_good(3);
        cut_off(sim, &[3, laptop], -1);
        pass(sim, 3).await;
        assert_eq!(super::texts(admin, doc).await, ["Pay in 90 days."; 3]);
    });
}
