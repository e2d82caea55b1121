//! A cluster that is rebuilt from backups marks a revoked token's edits as the old one would have.

use fastrand::Rng;
use retract_api::{Doc, DocList, EditReply, Places, RunOpened};
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::{DocId, Tuning};
use serde_json::{Value, json};

use super::claims::cut_off;
use super::holders::join_through;
use super::revoking::{post_in, revoke};
use super::{create, pass, play_on, seeds, setup};
use crate::calls::{Client, Request};
use crate::faults::Backup;
use crate::peer::Setup;
use crate::tasks::Sim;
use crate::world::MS;

/// Documents leave memory soon, so a server hears of a revocation without looking at them.
fn forgetful() -> Setup {
    setup(Tuning { idle_ms: 1_000, ..Tuning::default() }, Options::default())
}

/// Ends the cluster, and restores each backup on one of the first `folders` servers of a new one. Gives its first server.
pub async fn rebuild(sim: &Sim, rng: &mut Rng, backups: &[Backup], folders: usize) -> usize {
    let old = sim.world().machines();
    let new = Vec::from_iter(old..old + 3);
    (0..old).for_each(|machine| sim.world().destroy_for_good(machine));
    new.iter().for_each(|&machine| _ = sim.world().add_peer(&forgetful(), machine, &new, |_| {}));
    backups.iter().for_each(|backup| sim.world().restore(old + rng.usize(..folders), backup));
    sim.world().found(old);
    new.into_iter().for_each(|peer| sim.world().start(peer));
    pass(sim, 15).await;
    old
}

async fn marked(sim: &Sim, ada: &Client, first: usize, doc: DocId) -> Vec<String> {
    let places = Request::get_in(doc, "/places");
    for peer in first..first + 3 {
        ada.require::<Places>(peer, &places).await;
    }
    pass(sim, 2).await;
    ada.require::<Places>(first, &places).await.unwrap().check.into_iter().map(|mark| mark.text).collect()
}

/// A document, and a way for eve to edit it on the third server, in a run that is open already.
async fn open(ada: &Client, eve: &Client) -> (DocId, impl AsyncFn(&str, &str)) {
    let (doc, _) = create(ada, json!({"title": "Terms", "text": "Pay.\nIn days.\nBy post."})).await;
    let RunOpened { run, .. } = eve.require(2, &post_in(doc, "/runs", json!({}))).await.unwrap();
    let edit = async move |find: &str, replace: &str| {
        let edit = json!({"run": run, "edits": [{"find": find, "replace": replace}], "wait_ms": 300});
        eve.require::<EditReply>(2, &post_in(doc, "/edits", edit)).await;
    };
    (doc, edit)
}

#[test]
fn only_the_late_edit_is_marked_although_no_server_had_looked_before_its_backup() {
    for mut rng in seeds(0..24).map(Rng::with_seed) {
        play_on(3, forgetful(), async move |sim, ada| {
            let eve = Client::new(sim, "eve", Kind::Person);
            let (doc, edit) = open(ada, &eve).await;
            pass(sim, 3).await;
            let mut backups = Vec::from_iter(sim.world().back_up(1).filter(|_| rng.bool()));
            edit("Pay", "Settle").await;
            pass(sim, 4).await;
            let apart = [rng.choice([0, 2]).unwrap()];
            cut_off(sim, &apart, 1);
            revoke(sim, 0, &eve).await;
            edit("days", "years").await;
            let (mut holder, mut has_heard) = (2, rng.bool());
            backups.extend(sim.world().back_up(0).filter(|_| has_heard));
            if apart == [0] && rng.bool() {
                // The copy that is backed up comes to a server which has not heard either.
                (0..3).for_each(|_| _ = join_through(sim, &forgetful(), 2));
                pass(sim, 10).await;
                holder = *sim.world().replicas(doc).last().unwrap();
            }
            pass(sim, rng.u64(..8)).await;
            backups.extend(sim.world().back_up(holder));
            rng.shuffle(&mut backups);
            // Honest work is marked too where no record of it is left.
            let honest = if holder == 2 { None } else { Some("Settle.") };
            if !has_heard && rng.bool() {
                backups.extend(sim.world().back_up(0));
                has_heard = true;
            }
            let first = if has_heard {
                let folders = rng.usize(1..=3);
                rebuild(sim, &mut rng, &backups, folders).await
            } else {
                restore_beside_the_first(sim, &apart, &backups).await
            };
            let Doc { text, .. } = ada.require(first, &Request::get_in(doc, "")).await.unwrap();
            let mut marked = marked(sim, ada, first, doc).await;
            marked.retain(|words| Some(&words[..]) != honest);
            assert_eq!((&text[..], marked), ("Settle.\nIn years.\nBy post.", vec!["years.".to_owned()]));
        });
    }
}

#[test]
fn a_late_edit_is_marked_although_its_backup_knew_only_of_a_later_revocation() {
    for mut rng in seeds(0..12).map(Rng::with_seed) {
        play_on(3, forgetful(), async move |sim, ada| {
            let eve = Client::new(sim, "eve", Kind::Person);
            let (doc, edit) = open(ada, &eve).await;
            pass(sim, 4).await;
            cut_off(sim, &[0], 1);
            revoke(sim, 0, &eve).await;
            edit("days", "years").await;
            pass(sim, 3).await;
            revoke(sim, 1, &Client::new(sim, "zed", Kind::Person)).await;
            (0..3).for_each(|_| _ = join_through(sim, &forgetful(), 2));
            pass(sim, 10).await;
            let holder = *sim.world().replicas(doc).last().unwrap();
            assert!(holder > 2, "the copy has not moved");
            let mut backups = [0, holder].map(|peer| sim.world().back_up(peer).unwrap());
            let first = match rng.usize(..=3) {
                0 => restore_beside_the_first(sim, &[0], &backups[1..]).await,
                folders => {
                    rng.shuffle(&mut backups);
                    rebuild(sim, &mut rng, &backups, folders).await
                }
            };
            assert_eq!(marked(sim, ada, first, doc).await, ["years."]);
        });
    }
}

/// Every other server gets a new disk with the backups on it, and hears of the revocation only then.
async fn restore_beside_the_first(sim: &Sim, apart: &[usize], backups: &[Backup]) -> usize {
    let others = 1..sim.world().machines();
    for peer in others.clone() {
        let mut world = sim.world();
        world.stop(peer, true);
        world.peers[peer].disk = Default::default();
        backups.iter().for_each(|backup| world.restore(peer, backup));
    }
    cut_off(sim, apart, -1);
    others.for_each(|peer| sim.world().start(peer));
    pass(sim, 20).await;
    0
}

#[test]
fn honest_work_gets_no_mark_however_busy_its_document_was_at_the_backup() {
    for mut rng in seeds(0..16).map(Rng::with_seed) {
        play_on(3, forgetful(), async move |sim, ada| {
            let (eve, is_revoked_first) = (Client::new(sim, "eve", Kind::Person), rng.bool());
            let (doc, edit) = open(ada, &eve).await;
            pass(sim, rng.u64(..6)).await;
            let mut backups = Vec::from_iter(sim.world().back_up(1).filter(|_| rng.bool()));
            edit("Pay", "Settle").await;
            let typing = async {
                for _ in 0..4 {
                    let edit = json!({"edits": [{"find": "post", "replace": "the post"}]});
                    ada.require::<Value>(0, &post_in(doc, "/edits", edit)).await;
                    pass(sim, 1).await;
                }
            };
            let revoking = futures_util::future::OptionFuture::from(is_revoked_first.then(|| revoke(sim, 0, &eve)));
            futures_util::future::join(typing, revoking).await;
            backups.extend((0..3).filter_map(|peer| sim.world().back_up(peer)));
            rng.shuffle(&mut backups);
            let folders = rng.usize(1..=3);
            let first = rebuild(sim, &mut rng, &backups, folders).await;
            revoke(sim, first, &eve).await;
            assert_eq!(marked(sim, ada, first, doc).await, [""; 0]);
        });
    }
}

/// Server 3 of a new cluster has the earlier of two backups. Server 5 has the one that shuts Eve out, and alone is not up yet.
async fn restricted_between_backups(sim: &Sim, ada: &Client, setup: &Setup, servers: usize) -> Vec<DocId> {
    let mut docs = Vec::new();
    for _ in 0..8 {
        docs.push(create(ada, json!({"title": "Terms", "text": "Pay."})).await.0);
    }
    pass(sim, 3).await;
    let earlier = sim.world().back_up(0).unwrap();
    for &doc in &docs {
        ada.require::<Value>(0, &post_in(doc, "/share", json!({"authors": ["ada"]}))).await.unwrap();
    }
    pass(sim, 3).await;
    let later = sim.world().back_up(1).unwrap();
    (0..3).for_each(|machine| sim.world().destroy_for_good(machine));
    (3..3 + servers).for_each(|machine| _ = sim.world().add_peer(setup, machine, &[3, 4, 5], |_| {}));
    sim.world().restore(3, &earlier);
    sim.world().restore(5, &later);
    sim.world().found(3);
    (3..3 + servers).filter(|peer| *peer != 5).for_each(|peer| sim.world().start(peer));
    pass(sim, 5).await;
    docs
}

async fn assert_eve_sees_nothing(sim: &Sim, peer: usize, doc: DocId) {
    let eve = Client::new(sim, "eve", Kind::Person);
    for query in ["", "?stale=true"] {
        assert!(eve.ask::<Doc>(peer, &Request::get_in(doc, query), None).await.result.is_err(), "{query} at p{peer}");
    }
    let list = eve.ask::<DocList>(peer, &Request::get("/v1/docs"), None).await.result;
    assert!(list.iter().all(|list| list.docs.is_empty()), "p{peer} lists it");
}

#[test]
fn a_restriction_holds_although_the_server_with_the_later_backup_dies_as_it_joins() {
    play_on(3, forgetful(), async |sim, ada| {
        let doc = restricted_between_backups(sim, ada, &forgetful(), 3).await[0];
        sim.world().start(5);
        while sim.world().peers[3].peek(|node| node.members().count()) != Some(3) {
            sim.sleep_until(sim.now() + 100).await;
        }
        sim.world().stop(5, true);
        pass(sim, 15).await;
        assert_eve_sees_nothing(sim, 3, doc).await;
        let list: DocList = ada.require(3, &Request::get("/v1/docs")).await.unwrap();
        assert!(!list.whole);
        sim.world().start(5);
        pass(sim, 15).await;
        assert_eve_sees_nothing(sim, 3, doc).await;
        assert_eq!(ada.require::<Doc>(3, &Request::get_in(doc, "")).await.unwrap().text, "Pay.");
    });
}

#[test]
fn a_restriction_holds_although_the_later_backup_is_far_away_on_a_large_ring() {
    let large = || setup(Tuning { small_cluster: 2, ..Tuning::default() }, Options::default());
    play_on(3, large(), async move |sim, ada| {
        let docs = restricted_between_backups(sim, ada, &large(), 36).await;
        sim.world().start(5);
        let reads = docs.iter().flat_map(|&doc| (0..40).map(move |step| (doc, step))).map(async |(doc, step)| {
            sim.sleep_until(sim.now() + step * step * MS).await;
            let eve = Client::new(sim, "eve", Kind::Person);
            eve.ask::<Doc>(3, &Request::get_in(doc, ""), None).await.result.is_ok()
        });
        assert!(!futures_util::future::join_all(reads).await.contains(&true), "Eve has read it");
        assert_eq!(ada.require::<Doc>(3, &Request::get_in(docs[0], "")).await.unwrap().text, "Pay.");
    });
}
