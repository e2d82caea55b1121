//! Sweeps that are begun across a cut while clocks are wrong, and resumed after the heal. No clock may change what they take.

use http::Method;
use retract_api::{Draining, EditReply, Sweep};
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::Tuning;
use serde_json::{Value, json};

use super::claims::{cut_off, replace_disk};
use super::revoking::post_in;
use super::{add_machine, pass, play, setup, terms, texts};
use crate::calls::{Client, Request};
use crate::tasks::Sim;

const SLOW_MS: i64 = -60_000;

fn slow(sim: &Sim, peer: usize) {
    sim.world().peers[peer].set_skew(SLOW_MS);
}

fn fast(sim: &Sim, peer: usize) {
    sim.world().peers[peer].set_skew(-SLOW_MS);
}

fn right(sim: &Sim, peer: usize) {
    sim.world().peers[peer].set_skew(0);
}

fn restart(sim: &Sim, peer: usize) {
    sim.world().stop(peer, false);
    sim.world().start(peer);
}

type Fault = &'static dyn Fn(&Sim);

const NONE: Fault = &|_| {};

fn repair(sim: &Sim) {
    right(sim, 0);
    restart(sim, 0);
}

/// Resumes on the second peer, and gives the runs that are unsure then.
async fn resume(ada: &Client, name: &str, unsure: Option<&str>) -> Vec<String> {
    let body = unsure.map_or(json!({}), |unsure| json!({"unsure": unsure}));
    let resumed = ada.require::<Sweep>(1, &Request::post(&format!("/v1/sweeps/{name}/resume"), body)).await.unwrap();
    let mut unsure = Vec::from_iter(resumed.docs.iter().flat_map(|doc| &doc.unsure).map(|it| it.id.clone()));
    assert_eq!(resumed.complete, unsure.is_empty(), "{resumed:?}");
    unsure.sort();
    unsure
}

/// The first peer is cut off, and the agent writes on `writer`. A sweep is begun on `sweeper`, and after the heal the
/// agent writes on `writer` again. `clocks` runs long before the first edit, before the sweep, after it, and before the
/// resume. The sweep takes the earlier run if it saw it, and otherwise asks. It neither takes the later run nor asks about it.
fn assert_sweep(writer: usize, sweeper: usize, clocks: [Fault; 4]) {
    let is_unseen = (writer == 0) != (sweeper == 0);
    for (key, resumes_at_heal) in [(None, false), (None, true), (Some("once"), false), (Some("once"), true)] {
        play(async move |sim, ada| {
            let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
            let write = async |find, replace| {
                let edit = json!({"edits": [{"find": find, "replace": replace}], "wait_ms": 300});
                let run = agent.require::<EditReply>(writer, &post_in(doc, "/edits", edit)).await.unwrap().run;
                let close = post_in(doc, &format!("/runs/{run}/close"), json!({"wait_ms": 300}));
                agent.require::<Value>(writer, &close).await.unwrap();
                run
            };
            clocks[0](sim);
            pass(sim, 100).await;
            cut_off(sim, &[0], 1);
            pass(sim, 5).await;
            let earlier = write("30", "60").await;
            clocks[1](sim);
            pass(sim, 1).await;
            let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 300, "key": key}));
            let sweep = ada.require::<Sweep>(sweeper, &start).await.unwrap();
            assert!(!sweep.complete);
            let (name, unsure) = (sweep.sweep.unwrap(), Vec::from_iter(is_unseen.then_some(earlier)));
            clocks[2](sim);
            cut_off(sim, &[0], -1);
            pass(sim, 10).await;
            if resumes_at_heal {
                assert_eq!(resume(ada, &name, None).await, unsure);
            }
            write("days", "weeks").await;
            clocks[3](sim);
            pass(sim, 10).await;
            assert_eq!(resume(ada, &name, None).await, unsure);
            if !unsure.is_empty() {
                assert_eq!(texts(ada, doc).await, ["Pay in 60 weeks."; 3]);
                assert!(resume(ada, &name, Some("take")).await.is_empty());
                assert!(resume(ada, &name, None).await.is_empty());
            }
            pass(sim, 1).await;
            assert_eq!(texts(ada, doc).await, ["Pay in 30 weeks."; 3]);
        });
    }
}

fn assert_that_only_earlier_work_goes(writer: usize, sweeper: usize, [first, second, third]: [Fault; 3]) {
    assert_sweep(writer, sweeper, [first, second, third, NONE]);
}

#[test]
fn a_sweep_that_is_begun_alone_allows_for_a_clock_that_is_put_right_since() {
    assert_that_only_earlier_work_goes(1, 0, [&|sim| slow(sim, 0), NONE, &|sim| right(sim, 0)]);
}

#[test]
fn a_sweep_that_is_begun_alone_allows_for_a_clock_that_is_set_back_since() {
    assert_that_only_earlier_work_goes(1, 0, [NONE, NONE, &|sim| slow(sim, 0)]);
}

#[test]
fn a_sweep_leaves_a_later_run_on_a_slow_server_that_was_silent() {
    assert_that_only_earlier_work_goes(0, 1, [&|sim| slow(sim, 0), NONE, NONE]);
}

#[test]
fn a_sweep_takes_earlier_work_on_a_silent_server_whose_clock_was_then_set_back() {
    assert_that_only_earlier_work_goes(0, 1, [NONE, &|sim| slow(sim, 0), &|sim| right(sim, 0)]);
    assert_that_only_earlier_work_goes(0, 1, [NONE, NONE, &|sim| sim.world().peers[0].set_skew(-8_000)]);
    assert_that_only_earlier_work_goes(0, 1, [NONE, &|sim| sim.world().peers[0].set_skew(-8_000), NONE]);
}

#[test]
fn a_sweep_that_is_begun_alone_on_a_fast_clock_leaves_a_later_run() {
    assert_that_only_earlier_work_goes(1, 0, [&|sim| fast(sim, 0), NONE, NONE]);
}

#[test]
fn a_sweep_takes_earlier_work_on_a_fast_server_that_was_silent() {
    assert_that_only_earlier_work_goes(0, 1, [&|sim| fast(sim, 0), NONE, NONE]);
}

#[test]
fn a_sweep_takes_earlier_work_on_a_fast_server_that_is_put_right_with_a_restart() {
    assert_sweep(0, 1, [&|sim| fast(sim, 0), NONE, &repair, NONE]);
}

#[test]
fn a_later_run_on_a_right_clock_is_not_put_in_doubt_by_a_restart() {
    for writer in [0, 2] {
        assert_sweep(writer, 1, [NONE, NONE, NONE, &|sim| (0..3).for_each(|it| restart(sim, it))]);
    }
}

#[test]
fn a_sweep_takes_earlier_work_on_a_fast_server_that_restarts_after_its_date() {
    let clocks: [Fault; 4] = [&|sim| sim.world().peers[0].set_skew(5_000), NONE, &repair, &|sim| restart(sim, 0)];
    assert_sweep(0, 1, clocks);
}

#[test]
fn a_restart_with_right_clocks_puts_no_run_in_doubt() {
    for (writer, sweeper) in [(0, 1), (1, 0), (0, 0)] {
        assert_that_only_earlier_work_goes(
            writer,
            sweeper,
            [NONE, NONE, &|sim| (0..3).for_each(|it| restart(sim, it))],
        );
    }
}

#[test]
fn a_sweep_that_is_begun_alone_allows_for_a_clock_that_is_put_right_with_a_restart() {
    assert_sweep(1, 0, [&|sim| slow(sim, 0), NONE, &repair, NONE]);
}

#[test]
fn a_sweep_leaves_a_later_run_on_a_slow_server_that_was_silent_and_has_restarted() {
    assert_that_only_earlier_work_goes(0, 1, [&|sim| slow(sim, 0), NONE, &|sim| restart(sim, 0)]);
    assert_sweep(0, 1, [&|sim| slow(sim, 0), NONE, NONE, &|sim| restart(sim, 0)]);
}

#[test]
fn a_sweep_leaves_a_later_run_on_a_silent_server_whose_clock_is_set() {
    assert_that_only_earlier_work_goes(0, 1, [NONE, NONE, &|sim| slow(sim, 0)]);
    assert_sweep(0, 1, [&|sim| slow(sim, 0), NONE, NONE, &|sim| right(sim, 0)]);
}

#[test]
fn a_sweep_leaves_a_later_run_on_a_slow_server_although_those_that_answered_have_restarted() {
    assert_that_only_earlier_work_goes(
        0,
        1,
        [&|sim| slow(sim, 0), NONE, &|sim| (1..3).for_each(|it| restart(sim, it))],
    );
}

#[test]
fn a_sweep_leaves_a_later_run_on_a_slow_server_that_is_then_put_right_with_a_restart() {
    assert_sweep(0, 1, [&|sim| slow(sim, 0), NONE, NONE, &repair]);
}

#[test]
fn a_sweep_that_is_begun_alone_is_completed_if_its_server_restarts_after_a_later_run() {
    assert_sweep(1, 0, [NONE, NONE, NONE, &|sim| restart(sim, 0)]);
}

#[test]
fn a_sweep_that_is_begun_alone_is_completed_once_its_server_is_given_up() {
    for restarts in [false, true] {
        play(async move |sim, ada| {
            add_machine(sim, &setup(Tuning::default(), Options::default()), None);
            pass(sim, 10).await;
            let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
            cut_off(sim, &[0], 1);
            pass(sim, 5).await;
            let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 300}));
            let name = ada.require::<Sweep>(0, &start).await.unwrap().sweep.unwrap();
            if restarts {
                restart(sim, 0);
            }
            cut_off(sim, &[0], -1);
            pass(sim, 10).await;
            sim.world().stop(0, false);
            pass(sim, 10).await;
            let drain = Request::post("/v1/cluster/drain", json!({"machine": "m0"}));
            assert!(Client::new(sim, "operator", Kind::Admin).require::<Draining>(1, &drain).await.unwrap().given_up);
            pass(sim, 30).await;
            let edit = Request::post_in(doc, "/edits", json!({"edits": [{"find": "days", "replace": "weeks"}]}));
            agent.require::<EditReply>(1, &edit).await.unwrap();
            assert!(resume(ada, &name, None).await.is_empty());
            assert_eq!(ada.require::<Value>(1, &Request::get_in(doc, "/reverts")).await.unwrap()["reverts"], json!([]));
        });
    }
}

/// It has met nobody since, so its clock's error is learnt only after the heal.
fn restart_with(skew_ms: i64) -> impl Fn(&Sim) {
    move |sim| {
        sim.world().stop(0, false);
        sim.world().peers[0].set_skew(skew_ms);
        sim.world().start(0);
    }
}

#[test]
fn a_sweep_allows_for_a_server_that_starts_with_a_wrong_clock_while_it_is_cut_off() {
    for (writer, sweeper) in [(0, 1), (1, 0), (0, 0)] {
        for skew_ms in [SLOW_MS, -SLOW_MS] {
            let fault = move |sim: &Sim| {
                cut_off(sim, &[0], 1);
                restart_with(skew_ms)(sim);
            };
            let fault: Fault = Box::leak(Box::new(fault));
            assert_sweep(writer, sweeper, [fault, NONE, &|sim| cut_off(sim, &[0], -1), NONE]);
        }
    }
}

#[test]
fn a_sweep_names_a_run_that_a_fast_server_dated_between_two_restarts_while_it_was_cut_off() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        cut_off(sim, &[0], 1);
        restart_with(-SLOW_MS)(sim);
        pass(sim, 5).await;
        let edit = post_in(doc, "/edits", json!({"edits": [{"find": "30", "replace": "60"}], "wait_ms": 300}));
        let run = agent.require::<EditReply>(0, &edit).await.unwrap().run;
        pass(sim, 3).await;
        restart_with(0)(sim);
        pass(sim, 3).await;
        let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 300}));
        let name = ada.require::<Sweep>(1, &start).await.unwrap().sweep.unwrap();
        cut_off(sim, &[0], -1);
        pass(sim, 10).await;
        assert_eq!(resume(ada, &name, None).await, std::slice::from_ref(&run));
        assert_eq!(texts(ada, doc).await, ["Pay in 60 days."; 3]);
        ada.require::<Value>(1, &Request::post_in(doc, "/reverts", json!({"run": run}))).await.unwrap();
        assert!(resume(ada, &name, None).await.is_empty());
    });
}

#[test]
fn a_sweep_leaves_a_later_run_that_a_slow_server_dated_between_two_restarts_while_it_was_cut_off() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        cut_off(sim, &[0], 1);
        pass(sim, 5).await;
        let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 300}));
        let name = ada.require::<Sweep>(1, &start).await.unwrap().sweep.unwrap();
        restart_with(SLOW_MS)(sim);
        pass(sim, 5).await;
        let edit = post_in(doc, "/edits", json!({"edits": [{"find": "30", "replace": "60"}], "wait_ms": 300}));
        agent.require::<EditReply>(0, &edit).await.unwrap();
        restart_with(0)(sim);
        cut_off(sim, &[0], -1);
        pass(sim, 10).await;
        ada.require::<Sweep>(1, &Request::post(&format!("/v1/sweeps/{name}/resume"), json!({}))).await.unwrap();
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 60 days."; 3]);
    });
}

#[test]
fn a_server_that_loses_its_disk_is_not_judged_by_the_notes_of_its_former_clocks() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        for _ in 0..3 {
            restart_with(1_000)(sim);
            pass(sim, 3).await;
        }
        replace_disk(sim, 0);
        pass(sim, 15).await;
        let start = Request::post("/v1/sweeps", json!({"author": "agent"}));
        let name = ada.require::<Sweep>(1, &start).await.unwrap().sweep.unwrap();
        pass(sim, 4).await;
        let edit = Request::post_in(doc, "/edits", json!({"edits": [{"find": "30", "replace": "60"}]}));
        agent.require::<EditReply>(0, &edit).await.unwrap();
        let resume = Request::post(&format!("/v1/sweeps/{name}/resume"), json!({}));
        assert!(ada.require::<Sweep>(1, &resume).await.unwrap().complete);
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 60 days."; 3]);
    });
}

#[test]
fn a_sweep_that_hears_all_takes_all_work_although_most_clocks_were_fast() {
    for restarts in [false, true] {
        play(async move |sim, ada| {
            let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
            (0..2).for_each(|peer| fast(sim, peer));
            pass(sim, 15).await;
            for (peer, find, replace) in [(0, "30", "60"), (2, "days", "weeks")] {
                let edit = Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": replace}]}));
                agent.require::<EditReply>(peer, &edit).await.unwrap();
            }
            (0..2).for_each(|peer| right(sim, peer));
            (0..3).filter(|_| restarts).for_each(|peer| restart(sim, peer));
            pass(sim, 15).await;
            let start = Request::post("/v1/sweeps", json!({"author": "agent"}));
            assert!(ada.require::<Sweep>(1, &start).await.unwrap().complete);
            pass(sim, 1).await;
            assert_eq!(texts(ada, doc).await, ["Pay in 30 days."; 3]);
        });
    }
}

/// A sweep misses a server. A slow laptop then begins a run, and the sweep is resumed.
fn assert_that_a_later_run_on_a_slow_laptop_stays(has_earlier_work: bool) {
    play(async move |sim, ada| {
        let laptop = add_machine(sim, &setup(Tuning::default(), Options::default()), Some("lee"));
        slow(sim, laptop);
        let ((doc, _), lee) = (terms(ada).await, Client::new(sim, "lee", Kind::Person));
        pass(sim, 3).await;
        let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
        lee.require::<Value>(laptop, &pin).await.unwrap();
        let edit =
            |find, replace| Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": replace}]}));
        if has_earlier_work {
            lee.require::<EditReply>(0, &edit("30", "60")).await.unwrap();
        }
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        let start = Request::post("/v1/sweeps", json!({"author": "lee", "wait_ms": 300}));
        let name = ada.require::<Sweep>(0, &start).await.unwrap().sweep.unwrap();
        cut_off(sim, &[2], -1);
        pass(sim, 10).await;
        lee.require::<EditReply>(laptop, &edit("days", "weeks")).await.unwrap();
        assert!(resume(ada, &name, None).await.is_empty());
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 weeks."; 3]);
    });
}

#[test]
fn a_sweep_leaves_a_run_that_has_seen_its_revert_whatever_its_date() {
    assert_that_a_later_run_on_a_slow_laptop_stays(true);
}

#[test]
fn a_sweep_leaves_a_later_run_on_a_slow_laptop_where_it_has_made_no_revert() {
    assert_that_a_later_run_on_a_slow_laptop_stays(false);
}

/// A sweep is begun on an offline laptop with this clock, and resumed on a server. That must leave a later run, and take
/// an earlier one.
fn assert_that_a_laptops_sweep_takes_only_earlier_work(skew_ms: i64, restarts: bool) {
    play(async move |sim, ada| {
        let laptop = add_machine(sim, &setup(Tuning::default(), Options::default()), Some("ada"));
        sim.world().peers[laptop].set_skew(skew_ms);
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        let edit =
            |find, replace| Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": replace}]}));
        pass(sim, 5).await;
        cut_off(sim, &[laptop], 1);
        if restarts {
            restart(sim, laptop);
        }
        agent.require::<EditReply>(0, &edit("30", "60")).await.unwrap();
        pass(sim, 5).await;
        let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 300}));
        let name = ada.require::<Sweep>(laptop, &start).await.unwrap().sweep.unwrap();
        cut_off(sim, &[laptop], -1);
        pass(sim, 30).await;
        assert_eq!(resume(ada, &name, None).await.len(), 1);
        agent.require::<EditReply>(1, &edit("days", "weeks")).await.unwrap();
        assert!(resume(ada, &name, Some("take")).await.is_empty());
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 weeks."; 3]);
    });
}

#[test]
fn a_sweep_that_is_begun_on_an_offline_laptop_is_completed_on_a_server() {
    for restarts in [false, true] {
        assert_that_a_laptops_sweep_takes_only_earlier_work(0, restarts);
    }
}

#[test]
fn a_server_takes_earlier_work_for_a_slow_offline_laptops_sweep() {
    assert_that_a_laptops_sweep_takes_only_earlier_work(SLOW_MS, false);
}

/// A slow laptop's clock is put right, while it is linked or after. Then it begins a sweep offline.
fn assert_that_a_sweep_from_a_laptop_that_was_slow_is_completed(is_linked: bool) {
    play(async move |sim, ada| {
        let laptop = add_machine(sim, &setup(Tuning::default(), Options::default()), Some("ada"));
        slow(sim, laptop);
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        let edit =
            |find, replace| Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": replace}]}));
        pass(sim, 5).await;
        if is_linked {
            right(sim, laptop);
            pass(sim, 3).await;
        }
        cut_off(sim, &[laptop], 1);
        right(sim, laptop);
        agent.require::<EditReply>(0, &edit("30", "60")).await.unwrap();
        pass(sim, 5).await;
        let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 300}));
        let name = ada.require::<Sweep>(laptop, &start).await.unwrap().sweep.unwrap();
        cut_off(sim, &[laptop], -1);
        pass(sim, 30).await;
        assert_eq!(resume(ada, &name, None).await.len(), 1);
        agent.require::<EditReply>(1, &edit("days", "weeks")).await.unwrap();
        assert!(resume(ada, &name, Some("take")).await.is_empty());
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 weeks."; 3]);
    });
}

#[test]
fn a_sweep_is_completed_on_a_server_if_the_laptops_clock_was_put_right_while_it_was_linked() {
    assert_that_a_sweep_from_a_laptop_that_was_slow_is_completed(true);
}

#[test]
fn a_sweep_is_completed_on_a_server_if_the_laptops_clock_was_put_right_offline() {
    assert_that_a_sweep_from_a_laptop_that_was_slow_is_completed(false);
}

#[test]
fn a_server_takes_earlier_work_although_the_slow_laptop_has_restarted_offline() {
    assert_that_a_laptops_sweep_takes_only_earlier_work(SLOW_MS, true);
}

#[test]
fn a_machine_has_one_vote_on_the_time_however_many_peers_it_has() {
    play(async |sim, _| {
        for _ in 0..5 {
            let peer = sim.world().add_peer(&setup(Tuning::default(), Options::default()), 0, &[0, 1, 2], |_| {});
            sim.world().start(peer);
        }
        pass(sim, 3).await;
        let crowd = sim.world().peers_on(0);
        crowd.iter().for_each(|&peer| fast(sim, peer));
        pass(sim, 40).await;
        for (number, peer) in sim.world().peers.iter().enumerate() {
            let slow_ms = peer.process.as_ref().unwrap().core.drive(|node, now| node.clock_slow_ms(now));
            assert_eq!(slow_ms.is_some(), crowd.contains(&number), "p{number}: {slow_ms:?}");
        }
    });
}
