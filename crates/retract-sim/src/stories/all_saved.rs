//! Reverts whose meaning depends on all saved work: by clause, and of an author but for what has been accepted.

use http::Method;
use retract_api::{Code, Doc, EditReply, Redline, RevertReply, RunAccepted, RunOpened, Sweep};
use retract_service::access::Kind;
use retract_store::{MemoryDisk, Options};
use retract_sync::{DocId, Ring, Tuning};
use serde_json::{Value, json};

use super::claims::{cut_off, replace_disk};
use super::{add_machine, create, pass, play_on, setup};
use crate::calls::{Client, Failed, Request};
use crate::network::SlowLink;
use crate::tasks::Sim;
use crate::world::MS;

const GRACE_SECONDS: u64 = 60;
const LARGE: usize = 24;
const ORIGINAL: &str = "1. Parties. Acme.\n\n2. Fees. Pay in 30 days, or 2 percent more.\n";

/// What the revert asks for, and with that what is saved out of its peer's sight.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Ask {
    /// Ada's run, and its second edit.
    Clause,
    /// An agent's work, and Ada's acceptance of it.
    Sparing,
}

/// A run with one edit, which all of the document's homes and Ada's laptop have.
struct Scene {
    sim: Sim,
    ask: Ask,
    doc: DocId,
    run: String,
    ada: Client,
    homes: [usize; 3],
    laptop: usize,
}

fn play(servers: usize, story: impl AsyncFn(&Scene) + Copy + 'static) {
    [Ask::Clause, Ask::Sparing].into_iter().for_each(|ask| play_one(servers, ask, story));
}

fn play_one(servers: usize, ask: Ask, story: impl AsyncFn(&Scene) + Copy + 'static) {
    // Two dozen servers stand for over 64.
    let usual = || {
        setup(
            Tuning { grace_ms: GRACE_SECONDS * 1_000, small_cluster: LARGE - 1, ..Tuning::default() },
            Options::default(),
        )
    };
    play_on(servers, usual(), async move |sim, ada| {
        println!("{ask:?} with {servers} servers");
        let laptop = add_machine(sim, &usual(), Some("ada"));
        let (doc, _) = create(ada, json!({"title": "Terms", "text": ORIGINAL})).await;
        pass(sim, 5).await;
        let homes: [usize; 3] = Vec::from_iter(sim.world().replicas(doc)).try_into().unwrap();
        let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
        ada.require::<Value>(laptop, &pin).await.unwrap();
        let author = if ask == Ask::Clause { ada.clone() } else { Client::new(sim, "agent", Kind::Agent) };
        let opened: RunOpened = author.require(homes[0], &Request::post_in(doc, "/runs", json!({}))).await.unwrap();
        let scene = Scene { sim: sim.clone(), ask, doc, run: opened.run, ada: ada.clone(), homes, laptop };
        scene.edit(&author, homes[0], "30 days", "90 days").await;
        pass(sim, 5).await;
        story(&scene).await;
    });
}

impl Scene {
    async fn edit(&self, author: &Client, peer: usize, find: &str, replace: &str) {
        let base = self.read(peer).await.version;
        let edit = json!({"run": self.run, "base": base, "edits": [{"find": find, "replace": replace}]});
        assert!(author.require::<EditReply>(peer, &Request::post_in(self.doc, "/edits", edit)).await.unwrap().saved);
    }

    async fn close(&self, peer: usize) {
        let close = Request::post_in(self.doc, &format!("/runs/{}/close", self.run), json!({}));
        self.ada.require::<Value>(peer, &close).await.unwrap();
    }

    async fn read(&self, peer: usize) -> Doc {
        self.ada.require(peer, &Request::get_in(self.doc, "")).await.unwrap()
    }

    /// Saves what the revert must not miss.
    async fn save_on(&self, peer: usize) {
        if self.ask == Ask::Clause {
            return self.edit(&self.ada, peer, "2 percent", "9 percent").await;
        }
        let passages = Request::get_in(self.doc, &format!("/runs/{}/passages", self.run));
        let previewed = self.ada.require::<Redline>(peer, &passages).await.unwrap().version;
        let accept = Request::post_in(self.doc, &format!("/runs/{}/accept", self.run), json!({"previewed": previewed}));
        assert!(self.ada.require::<RunAccepted>(peer, &accept).await.unwrap().saved);
    }

    async fn revert(&self, peer: usize, wait_ms: u64) -> Result<RevertReply, Option<Code>> {
        let body = match self.ask {
            Ask::Clause => json!({"run": self.run, "clause": "2", "wait_ms": wait_ms}),
            Ask::Sparing => json!({"author": "agent", "spare_accepted": true, "wait_ms": wait_ms}),
        };
        let answer = self.ada.ask::<RevertReply>(peer, &Request::post_in(self.doc, "/reverts", body), None).await;
        let refusal = answer.refusal();
        answer.result.map_err(|_| refusal)
    }

    async fn expect_refusal(&self, peer: usize) {
        assert_eq!(self.revert(peer, 3_000).await.map(|it| it.saved), Err(Some(Code::MissingChanges)));
    }

    /// It allows for what [`Self::save_on`] has saved.
    async fn expect_revert(&self, peer: usize, wait_ms: u64) {
        assert!(self.revert(peer, wait_ms).await.unwrap().saved);
        pass(&self.sim, 5).await;
        let expected = if self.ask == Ask::Clause { ORIGINAL.into() } else { ORIGINAL.replace("30", "90") };
        assert_eq!(self.read(peer).await.text, expected);
    }

    /// Every server, in the order in which it would become a home.
    fn succession(&self) -> Vec<usize> {
        let world = self.sim.world();
        let order =
            world.peers[self.homes[0]].peek(|node| Ring::new(node.members(), node.level()).homes(self.doc, LARGE));
        order.unwrap().into_iter().map(|peer| world.owner_of(peer)).collect()
    }

    fn stop(&self, peer: usize) {
        self.sim.world().stop(peer, true);
    }

    fn start(&self, peer: usize) {
        self.sim.world().start(peer);
    }

    fn disk(&self, peer: usize) -> MemoryDisk {
        self.sim.world().peers[peer].disk.durable_copy()
    }

    fn put_back(&self, peer: usize, disk: MemoryDisk) {
        self.sim.world().note_destruction(peer);
        self.stop(peer);
        self.sim.world().peers[peer].disk = disk;
        self.start(peer);
    }

    /// The first two homes save something. The first forgets it, and the second is off. The third has run all along.
    async fn forget_on_an_old_disk(&self) {
        let ([forgetful, silent, third], old) = (self.homes, self.disk(self.homes[0]));
        cut_off(&self.sim, &[third, self.laptop], 1);
        self.save_on(forgetful).await;
        self.stop(silent);
        self.put_back(forgetful, old);
        cut_off(&self.sim, &[third, self.laptop], -1);
        pass(&self.sim, 30).await;
    }
}

#[test]
fn what_a_laptop_has_saved_with_one_server_is_waited_for() {
    for servers in [3, 5] {
        play(servers, async |scene| {
            let office = [scene.laptop, scene.homes[2]];
            cut_off(&scene.sim, &office, 1);
            scene.save_on(scene.laptop).await;
            for seconds in [0, 30] {
                pass(&scene.sim, seconds).await;
                scene.expect_refusal(scene.homes[0]).await;
            }
            cut_off(&scene.sim, &office, -1);
            scene.expect_revert(scene.homes[0], 10_000).await;
        });
    }
}

#[test]
fn a_visit_that_only_a_server_behind_the_cut_has_stored_is_allowed_for() {
    play(5, async |scene| {
        let witness = (0..5).find(|it| !scene.homes.contains(it)).unwrap();
        scene.stop(scene.laptop);
        pass(&scene.sim, 10).await;
        cut_off(&scene.sim, &[scene.laptop, scene.homes[2], witness], 1);
        scene.start(scene.laptop);
        pass(&scene.sim, 15).await;
        scene.save_on(scene.laptop).await;
        scene.expect_refusal(scene.homes[0]).await;
    });
}

#[test]
fn what_an_old_disk_has_forgotten_is_waited_for_there_and_at_the_other_home() {
    play(3, async |scene| {
        scene.forget_on_an_old_disk().await;
        scene.expect_refusal(scene.homes[0]).await;
        scene.expect_refusal(scene.homes[2]).await;
        scene.start(scene.homes[1]);
        scene.expect_revert(scene.homes[2], 10_000).await;
    });
}

/// With so many others out, a home saves with the next two and forgets it. Gives two homes, and those two.
async fn forget_strangers(scene: &Scene, out: usize) -> ([usize; 2], [usize; 2]) {
    let order = scene.succession();
    let (witness, second, strangers) = (order[0], order[1], [order[out + 1], order[out + 2]]);
    let (old, others) = (scene.disk(witness), [&order[1..=out], &[scene.laptop]].concat());
    others.iter().for_each(|peer| scene.stop(*peer));
    pass(&scene.sim, GRACE_SECONDS + 15).await;
    scene.save_on(witness).await;
    strangers.into_iter().for_each(|peer| scene.stop(peer));
    scene.put_back(witness, old);
    others.iter().for_each(|peer| scene.start(*peer));
    pass(&scene.sim, 10).await;
    ([witness, second], strangers)
}

#[test]
fn so_is_what_it_saved_with_holders_that_it_alone_had_seated() {
    // The more are out, the further along the ring the strangers are.
    for (servers, out) in [(5, 2), (14, 2), (LARGE, 2), (LARGE, 9)] {
        play(servers, async move |scene| {
            let ([witness, second], strangers) = forget_strangers(scene, out).await;
            scene.expect_refusal(witness).await;
            scene.expect_refusal(second).await;
            strangers.into_iter().for_each(|peer| scene.start(peer));
            pass(&scene.sim, 10).await;
            scene.expect_revert(witness, 10_000).await;
        });
    }
}

#[test]
#[should_panic = "it is applied in part"]
fn and_with_those_beyond_the_first_fifteen_in_line() {
    play_one(2 * LARGE, Ask::Clause, async |scene| {
        let ([witness, _], _) = forget_strangers(scene, 17).await;
        assert!(scene.revert(witness, 3_000).await.is_err(), "it is applied in part");
    });
}

#[test]
fn in_a_large_cluster_dead_servers_that_are_far_from_the_document_hold_up_nothing() {
    play(LARGE, async |scene| {
        scene.save_on(scene.homes[0]).await;
        scene.succession()[LARGE - 6..LARGE - 4].iter().for_each(|peer| scene.stop(*peer));
        pass(&scene.sim, GRACE_SECONDS + 15).await;
        scene.stop(scene.homes[0]);
        scene.start(scene.homes[0]);
        pass(&scene.sim, 5).await;
        scene.expect_revert(scene.homes[0], 1_000).await;
    });
}

#[test]
fn a_dead_server_that_has_been_marked_down_holds_up_nothing() {
    play(5, async |scene| {
        scene.save_on(scene.homes[0]).await;
        scene.stop(scene.homes[2]);
        pass(&scene.sim, GRACE_SECONDS + 15).await;
        scene.stop(scene.laptop);
        pass(&scene.sim, 10).await;
        scene.expect_revert(scene.homes[0], 1_000).await;
    });
}

#[test]
fn a_doubt_that_ends_during_the_wait_has_the_holders_asked_again() {
    play(3, async |scene| {
        let [_, silent, third] = scene.homes;
        scene.forget_on_an_old_disk().await;
        scene.sim.world().block(&[(silent, third), (third, silent)], 1);
        // It hears that the doubt has ended before it has fetched the work.
        scene.sim.world().network.slow.insert(third, SlowLink { delay: 200 * MS, us_per_byte: 0 });
        let comes_back = async {
            pass(&scene.sim, 2).await;
            scene.start(silent);
        };
        futures_util::future::join(scene.expect_revert(third, 20_000), comes_back).await;
    });
}

#[test]
fn what_only_a_closed_laptop_still_has_is_waited_for() {
    play(3, async |scene| {
        let office = [scene.laptop, scene.homes[2]];
        cut_off(&scene.sim, &office, 1);
        scene.save_on(scene.laptop).await;
        scene.stop(scene.laptop);
        replace_disk(&scene.sim, scene.homes[2]);
        cut_off(&scene.sim, &office, -1);
        pass(&scene.sim, 15).await;
        scene.expect_refusal(scene.homes[0]).await;
        scene.start(scene.laptop);
        scene.expect_revert(scene.homes[0], 10_000).await;
    });
}

#[test]
fn a_laptop_that_reaches_one_server_waits_for_what_its_own_run_saved_on_the_others() {
    play(3, async |scene| {
        let office = [scene.laptop, scene.homes[0]];
        if scene.ask == Ask::Clause {
            scene.edit(&scene.ada, scene.laptop, "Pay", "Settle").await;
            pass(&scene.sim, 2).await;
        }
        cut_off(&scene.sim, &office, 1);
        scene.save_on(scene.homes[1]).await;
        scene.expect_refusal(scene.laptop).await;
        cut_off(&scene.sim, &office, -1);
        scene.expect_revert(scene.laptop, 10_000).await;
    });
}

#[test]
fn an_offline_laptop_takes_back_a_clause_of_a_run_that_has_never_left_it() {
    play(3, async |scene| {
        cut_off(&scene.sim, &[scene.laptop], 1);
        pass(&scene.sim, 10).await;
        let before = scene.read(scene.laptop).await;
        let edit =
            json!({"base": before.version, "edits": [{"find": "2 percent", "replace": "9 percent"}], "wait_ms": 0});
        let edit = Request::post_in(scene.doc, "/edits?alone=true", edit);
        let run = scene.ada.require::<EditReply>(scene.laptop, &edit).await.unwrap().run;
        let revert = Request::post_in(scene.doc, "/reverts", json!({"run": run, "clause": "2", "wait_ms": 500}));
        let reply: RevertReply = scene.ada.require(scene.laptop, &revert).await.unwrap();
        assert_eq!((reply.saved, reply.changed, scene.read(scene.laptop).await.text), (false, true, before.text));
    });
}

#[test]
fn but_not_of_its_own_run_that_can_have_gone_on_at_a_server() {
    for began_offline in [false, true] {
        play_one(3, Ask::Clause, async move |scene| {
            let laptop = scene.laptop;
            cut_off(&scene.sim, &[laptop], began_offline.into());
            pass(&scene.sim, 10).await;
            let open = Request::post_in(scene.doc, "/runs?alone=true", json!({"wait_ms": 0}));
            let run = scene.ada.require::<RunOpened>(laptop, &open).await.unwrap().run;
            cut_off(&scene.sim, &[laptop], -i32::from(began_offline));
            pass(&scene.sim, 10).await;
            let scene = Scene { run, sim: scene.sim.clone(), ada: scene.ada.clone(), ..*scene };
            scene.edit(&scene.ada, laptop, "Pay", "Settle").await;
            cut_off(&scene.sim, &[laptop], 1);
            scene.save_on(scene.homes[1]).await;
            pass(&scene.sim, 10).await;
            scene.expect_refusal(laptop).await;
            cut_off(&scene.sim, &[laptop], -1);
            pass(&scene.sim, 5).await;
            assert!(scene.revert(laptop, 10_000).await.unwrap().saved);
            assert_eq!(scene.read(laptop).await.text, ORIGINAL.replace("30", "90"));
        });
    }
}

#[test]
fn a_run_that_closed_before_a_server_died_is_known_whole_after_any_restarts() {
    for (servers, restarts, asked) in [(3, 1, 0), (3, 1, 1), (3, 2, 0), (5, 2, 1)] {
        play_one(servers, Ask::Clause, async move |scene| {
            scene.save_on(scene.homes[0]).await;
            scene.close(scene.homes[0]).await;
            pass(&scene.sim, 10).await;
            scene.stop(scene.homes[2]);
            pass(&scene.sim, 10).await;
            for &peer in &scene.homes[..restarts] {
                scene.stop(peer);
                scene.start(peer);
                pass(&scene.sim, 10).await;
            }
            scene.expect_revert(scene.homes[asked], 1_000).await;
        });
    }
}

#[test]
fn one_that_a_forgetful_holder_has_closed_is_not_and_the_refusal_says_why() {
    play_one(3, Ask::Clause, async |scene| {
        scene.forget_on_an_old_disk().await;
        scene.close(scene.homes[0]).await;
        pass(&scene.sim, 15).await;
        for peer in [scene.homes[0], scene.homes[2]] {
            let revert = Request::post_in(scene.doc, "/reverts", json!({"run": scene.run, "clause": "2"}));
            let answer = scene.ada.ask::<RevertReply>(peer, &revert, None).await;
            let Err(Failed::Refused(error)) = answer.result else { panic!("p{peer} has not refused") };
            let said = error.message;
            assert!(["has restarted", "retract drain", "whole run"].iter().all(|it| said.contains(it)), "{said}");
        }
        scene.start(scene.homes[1]);
        scene.expect_revert(scene.homes[2], 10_000).await;
    });
}

#[test]
fn a_dead_server_and_a_closed_laptop_hold_up_nothing_if_they_went_apart() {
    for servers in [3, 5] {
        for (is_dead, is_closed) in [(true, false), (false, true), (true, true)] {
            play(servers, async move |scene| {
                scene.save_on(scene.homes[0]).await;
                is_closed.then(|| scene.stop(scene.laptop));
                pass(&scene.sim, 8).await;
                is_dead.then(|| scene.stop(scene.homes[2]));
                pass(&scene.sim, 5).await;
                scene.expect_revert(scene.homes[0], 1_000).await;
            });
        }
    }
}

#[test]
fn nor_do_they_if_the_laptop_has_worked_on_since_the_server_died() {
    play(3, async |scene| {
        scene.save_on(scene.homes[0]).await;
        scene.stop(scene.homes[2]);
        pass(&scene.sim, 20).await;
        scene.stop(scene.laptop);
        pass(&scene.sim, 5).await;
        scene.expect_revert(scene.homes[0], 1_000).await;
    });
}

#[test]
fn the_new_disk_of_a_server_that_never_held_the_document_holds_up_nothing() {
    play(5, async |scene| {
        scene.save_on(scene.homes[0]).await;
        scene.stop(scene.laptop);
        pass(&scene.sim, 8).await;
        replace_disk(&scene.sim, (0..5).find(|it| !scene.homes.contains(it)).unwrap());
        pass(&scene.sim, 15).await;
        scene.expect_revert(scene.homes[0], 1_000).await;
    });
}

#[test]
fn a_sparing_sweep_waits_for_a_laptop() {
    play(3, async |scene| {
        if scene.ask == Ask::Clause {
            return;
        }
        let (peer, office) = (scene.homes[0], [scene.laptop, scene.homes[2]]);
        cut_off(&scene.sim, &office, 1);
        scene.save_on(scene.laptop).await;
        pass(&scene.sim, 5).await;
        let sweep = Request::post("/v1/sweeps", json!({"author": "agent", "spare_accepted": true}));
        assert!(!scene.ada.require::<Sweep>(peer, &sweep).await.unwrap().complete);
        assert!(scene.read(peer).await.text.contains("90 days"));
    });
}

/// An agent's run that began on a server, on Ada's laptop.
async fn guests_run(scene: &Scene) -> (Scene, Client) {
    let (agent, open) =
        (Client::new(&scene.sim, "agent", Kind::Agent), Request::post_in(scene.doc, "/runs", json!({})));
    let run = agent.require::<RunOpened>(scene.homes[0], &open).await.unwrap().run;
    let scene = Scene { run, sim: scene.sim.clone(), ada: scene.ada.clone(), ..*scene };
    scene.edit(&agent, scene.homes[0], "Pay", "Settle").await;
    pass(&scene.sim, 5).await;
    (scene, agent)
}

async fn expect_guests_revert(scene: &Scene, wait_ms: u64) {
    assert!(scene.revert(scene.homes[0], wait_ms).await.unwrap().saved);
    assert_eq!(scene.read(scene.homes[0]).await.text, ORIGINAL.replace("30", "90"));
}

#[test]
fn what_a_guest_has_saved_on_a_laptop_is_waited_for_also_if_its_server_has_lost_it() {
    for is_lost in [false, true] {
        play_one(3, Ask::Clause, async move |scene| {
            let ((scene, agent), office) = (guests_run(scene).await, [scene.laptop, scene.homes[2]]);
            cut_off(&scene.sim, &office, 1);
            scene.edit(&agent, scene.laptop, "2 percent", "9 percent").await;
            if is_lost {
                scene.stop(scene.laptop);
                replace_disk(&scene.sim, scene.homes[2]);
                cut_off(&scene.sim, &office, -1);
            }
            pass(&scene.sim, 15).await;
            scene.expect_refusal(scene.homes[0]).await;
            if is_lost {
                scene.start(scene.laptop)
            } else {
                cut_off(&scene.sim, &office, -1)
            }
            expect_guests_revert(&scene, 10_000).await;
        });
    }
}

#[test]
fn a_laptop_that_was_shut_as_the_servers_restarted_holds_up_no_guests_run_that_had_closed_or_began_since() {
    for has_closed in [false, true] {
        play_one(3, Ask::Clause, async move |scene| {
            let mut closed = None;
            if has_closed {
                let (scene, agent) = guests_run(scene).await;
                let close = Request::post_in(scene.doc, &format!("/runs/{}/close", scene.run), json!({}));
                agent.require::<Value>(scene.homes[0], &close).await.unwrap();
                pass(&scene.sim, 10).await;
                closed = Some(scene);
            }
            scene.stop(scene.laptop);
            for peer in scene.homes {
                scene.stop(peer);
                scene.start(peer);
                pass(&scene.sim, 10).await;
            }
            let scene = if let Some(closed) = closed { closed } else { guests_run(scene).await.0 };
            expect_guests_revert(&scene, 1_000).await;
        });
    }
}

#[test]
#[should_panic = "it is refused"]
fn accepted_work_is_spared_with_one_server_dead_and_another_restarted() {
    play_one(3, Ask::Sparing, async |scene| {
        scene.stop(scene.homes[2]);
        pass(&scene.sim, 10).await;
        scene.stop(scene.homes[0]);
        scene.start(scene.homes[0]);
        pass(&scene.sim, 10).await;
        assert_ne!(scene.revert(scene.homes[1], 3_000).await.err(), Some(Some(Code::MissingChanges)), "it is refused");
    });
}

#[test]
#[should_panic = "it is refused"]
fn an_offline_laptop_takes_back_a_clause_of_an_open_run_that_it_has_whole() {
    play_one(3, Ask::Clause, async |scene| {
        cut_off(&scene.sim, &[scene.laptop], 1);
        pass(&scene.sim, 10).await;
        assert_ne!(scene.revert(scene.laptop, 3_000).await.err(), Some(Some(Code::MissingChanges)), "it is refused");
    });
}
