//! Sweeps that are begun across a cut while clocks are wrong, and resumed after the heal.

use retract_api::{EditReply, Sweep};
use retract_service::access::Kind;
use serde_json::json;

use super::claims::cut_off;
use super::{pass, play, terms, texts};
use crate::calls::{Client, Request};
use crate::tasks::Sim;

const SLOW_MS: i64 = -60_000;

fn slow(sim: &Sim, peer: usize) {
    sim.world().peers[peer].set_skew(SLOW_MS);
}

fn right(sim: &Sim, peer: usize) {
    sim.world().peers[peer].set_skew(0);
}

fn restart(sim: &Sim, peer: usize) {
    sim.world().stop(peer, false);
    sim.world().start(peer);
}

/// The first peer is cut off, and the agent writes on `writer`. A sweep is begun on `sweeper`, and after the heal the
/// agent writes on `writer` again. `clocks` runs long before the first edit, before the sweep, and after it.
fn assert_that_only_earlier_work_goes(
    writer: usize,
    sweeper: usize,
    clocks: [&'static dyn Fn(&Sim); 3],
    why: &'static str,
) {
    for key in [None, Some("once")] {
        play(async move |sim, ada| {
            let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
            let edit = async |find, replace| {
                let edit = json!({"edits": [{"find": find, "replace": replace}], "wait_ms": 300});
                agent.require::<EditReply>(writer, &Request::post_in(doc, "/edits", edit)).await.unwrap()
            };
            clocks[0](sim);
            pass(sim, 100).await;
            cut_off(sim, &[0], 1);
            pass(sim, 5).await;
            let run = edit("30", "60").await.run;
            let close = Request::post_in(doc, &format!("/runs/{run}/close"), json!({"wait_ms": 300}));
            agent.require::<serde_json::Value>(writer, &close).await.unwrap();
            clocks[1](sim);
            pass(sim, 1).await;
            let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 300, "key": key}));
            let sweep = ada.require::<Sweep>(sweeper, &start).await.unwrap();
            assert!(!sweep.complete);
            clocks[2](sim);
            cut_off(sim, &[0], -1);
            pass(sim, 10).await;
            edit("days", "weeks").await;
            let resume = Request::post(&format!("/v1/sweeps/{}/resume", sweep.sweep.unwrap()), json!({}));
            assert!(ada.require::<Sweep>(1, &resume).await.unwrap().complete);
            pass(sim, 1).await;
            assert_eq!(texts(ada, doc).await, ["Pay in 30 weeks."; 3], "{why}");
        });
    }
}

#[test]
fn a_sweep_that_is_begun_alone_allows_for_a_clock_that_is_put_right_since() {
    assert_that_only_earlier_work_goes(1, 0, [&|sim| slow(sim, 0), &|_| {}, &|sim| right(sim, 0)], "");
}

#[test]
fn a_sweep_that_is_begun_alone_allows_for_a_clock_that_is_set_back_since() {
    assert_that_only_earlier_work_goes(1, 0, [&|_| {}, &|_| {}, &|sim| slow(sim, 0)], "");
}

#[test]
fn a_sweep_leaves_a_later_run_on_a_slow_server_that_was_silent() {
    assert_that_only_earlier_work_goes(0, 1, [&|sim| slow(sim, 0), &|_| {}, &|_| {}], "");
}

#[test]
fn a_sweep_takes_earlier_work_on_a_silent_server_whose_clock_was_then_set_back() {
    assert_that_only_earlier_work_goes(0, 1, [&|_| {}, &|sim| slow(sim, 0), &|sim| right(sim, 0)], "");
    assert_that_only_earlier_work_goes(0, 1, [&|_| {}, &|_| {}, &|sim| sim.world().peers[0].set_skew(-8_000)], "");
    assert_that_only_earlier_work_goes(0, 1, [&|_| {}, &|sim| sim.world().peers[0].set_skew(-8_000), &|_| {}], "");
}

#[test]
#[should_panic = "open: earlier work stays"]
fn a_sweep_that_is_begun_alone_allows_for_a_clock_that_is_put_right_with_a_restart() {
    let repair = &|sim: &Sim| {
        right(sim, 0);
        restart(sim, 0);
    };
    assert_that_only_earlier_work_goes(1, 0, [&|sim| slow(sim, 0), &|_| {}, repair], "open: earlier work stays");
}

#[test]
#[should_panic = "open: later work goes"]
fn a_sweep_leaves_a_later_run_on_a_slow_server_that_was_silent_and_has_restarted() {
    let clocks: [&dyn Fn(&Sim); 3] = [&|sim| slow(sim, 0), &|_| {}, &|sim| restart(sim, 0)];
    assert_that_only_earlier_work_goes(0, 1, clocks, "open: later work goes");
}
