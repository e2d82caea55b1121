//! One holder misses an edit, a second forgets it, and the third is off. The first two must not vouch for each other.

use retract_api::{Doc, EditReply};
use retract_service::access::Kind;
use retract_store::{Disk, MemoryDisk};
use retract_sync::DocId;
use serde_json::{Value, json};

use super::holders::with_grace;
use super::{TERMS, pass, play_on, terms};
use crate::calls::{Client, Request};
use crate::peer::machine_name;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

const EDITED: &str = "Pay in forty-five days.";

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Nothing,
    Disk,
    /// The disk is put back to before its last restart.
    Time,
    Bytes,
}

async fn read(client: &Client, peer: usize, doc: DocId) -> Option<String> {
    let answer = client.ask::<Doc>(peer, &Request::get_in(doc, ""), Some(6 * SECOND)).await;
    answer.result.ok().map(|doc| doc.text)
}

/// Gives the forgetful holder, the one that has the edit, and the stale one. All three are off.
async fn save_on_two(sim: &Sim, ada: &Client, doc: DocId, loss: Loss) -> [usize; 3] {
    pass(sim, 5).await;
    let homes = Vec::from_iter(sim.world().replicas(doc));
    let [forgetful, silent, stale] = homes[..] else { panic!("a document has three homes") };
    let old = sim.world().peers[forgetful].disk.durable_copy();
    sim.world().stop(forgetful, false);
    sim.world().start(forgetful);
    pass(sim, 5).await;
    sim.world().stop(stale, true);
    for (find, replace) in [("30", "forty"), ("forty", "forty-five")] {
        let edit = Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": replace}]}));
        assert!(ada.require::<EditReply>(forgetful, &edit).await.unwrap().saved);
    }
    let mut world = sim.world();
    [forgetful, silent].into_iter().for_each(|peer| world.stop(peer, true));
    if loss != Loss::Nothing {
        world.note_destruction(forgetful);
    }
    match loss {
        Loss::Nothing => {}
        Loss::Disk => world.peers[forgetful].disk = MemoryDisk::default(),
        Loss::Time => world.peers[forgetful].disk = old,
        Loss::Bytes => {
            let disk = world.peers[forgetful].disk.clone();
            let spoil =
                |bytes: &mut Vec<u8>| _ = bytes.windows(5).position(|it| it == b"forty").map(|at| bytes[at] ^= 1);
            disk.list().unwrap().iter().for_each(|file| disk.tamper(file, spoil));
            world.audit.tampered.insert(forgetful);
        }
    }
    [forgetful, silent, stale]
}

fn play(loss: Loss) {
    for machines in [3, 5] {
        play_on(machines, with_grace(300_000), async move |sim, ada| {
            let (doc, _) = terms(ada).await;
            let [forgetful, silent, stale] = save_on_two(sim, ada, doc, loss).await;
            // The second round is after another restart.
            for round in 0..2 {
                [forgetful, stale].into_iter().for_each(|peer| sim.world().start(peer));
                let early = (0..20).flat_map(|step| [(forgetful, step), (stale, step)]).map(async |(peer, step)| {
                    sim.sleep_until(sim.now() + step * step * MS).await;
                    read(ada, peer, doc).await
                });
                let early = futures_util::future::join_all(early).await;
                assert!(early.iter().flatten().all(|text| text == EDITED), "{early:?}");
                for seconds in [3, 30] {
                    pass(sim, seconds).await;
                    for peer in [forgetful, stale] {
                        let answer = read(ada, peer, doc).await;
                        let is_right = answer.as_ref().map_or(loss != Loss::Nothing, |text| text == EDITED);
                        assert!(is_right, "{answer:?} at p{peer} of {machines}, in round {round} after {seconds} s");
                    }
                }
                [forgetful, stale].into_iter().for_each(|peer| sim.world().stop(peer, true));
            }
            [forgetful, silent, stale].into_iter().for_each(|peer| sim.world().start(peer));
            pass(sim, 10).await;
            for peer in [forgetful, silent, stale] {
                assert_eq!(read(ada, peer, doc).await.as_deref(), Some(EDITED));
            }
        });
    }
}

#[test]
fn two_holders_that_have_lost_nothing_answer_without_the_third() {
    play(Loss::Nothing);
}

#[test]
fn an_emptied_and_a_stale_holder_wait_for_the_third() {
    play(Loss::Disk);
}

#[test]
fn one_that_was_put_back_and_a_stale_holder_wait_for_the_third() {
    play(Loss::Time);
}

#[test]
fn a_damaged_and_a_stale_holder_wait_for_the_third() {
    play(Loss::Bytes);
}

fn play_past_the_grace_period(loss: Loss) {
    play_on(3, with_grace(20_000), async move |sim, ada| {
        let (doc, _) = terms(ada).await;
        let [forgetful, silent, stale] = save_on_two(sim, ada, doc, loss).await;
        for _ in 0..2 {
            [forgetful, stale].into_iter().for_each(|peer| sim.world().start(peer));
            pass(sim, 90).await;
            for peer in [forgetful, stale] {
                let answer = ada.ask::<Doc>(peer, &Request::get_in(doc, ""), Some(6 * SECOND)).await.result;
                // Damage is certain, so it raises the alarm, which every reader is told of.
                let is_right = |it: &Doc| it.text == EDITED || (loss == Loss::Bytes && it.lost_changes);
                assert!(answer.iter().all(is_right), "a saved edit is missing");
            }
            [forgetful, stale].into_iter().for_each(|peer| sim.world().stop(peer, true));
        }
        [forgetful, silent, stale].into_iter().for_each(|peer| sim.world().start(peer));
        pass(sim, 10).await;
        assert_eq!(read(ada, stale, doc).await.as_deref(), Some(EDITED));
    });
}

#[test]
fn an_emptied_and_a_stale_holder_wait_for_the_third_past_the_grace_period() {
    play_past_the_grace_period(Loss::Disk);
}

#[test]
fn so_do_one_that_was_put_back_and_a_stale_one() {
    play_past_the_grace_period(Loss::Time);
}

#[test]
fn a_damaged_and_a_stale_one_then_say_that_edits_are_lost() {
    play_past_the_grace_period(Loss::Bytes);
}

#[test]
fn they_go_on_without_the_edit_once_the_operator_accepts_its_loss() {
    play_on(3, with_grace(20_000), async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let [forgetful, silent, stale] = save_on_two(sim, ada, doc, Loss::Disk).await;
        sim.world().audit.saved.clear();
        [forgetful, stale].into_iter().for_each(|peer| sim.world().start(peer));
        pass(sim, 30).await;
        let admin = Client::new(sim, "operator", Kind::Admin);
        let order =
            |flag| Request::post("/v1/cluster/drain", json!({"machine": machine_name(silent), "accept_loss": flag}));
        assert!(admin.ask::<Value>(stale, &order(false), None).await.result.is_err());
        admin.require::<Value>(stale, &order(true)).await.unwrap();
        pass(sim, 10).await;
        assert_eq!(read(ada, forgetful, doc).await.as_deref(), Some(TERMS));
    });
}
