//! A machine that still answers, but keeps its clients waiting.

use futures_util::future::join;
use retract_api::{Code, EditReply, headers};
use serde_json::json;

use super::steering::AROUND_0;
use super::{TERMS, pass, play, terms, texts};
use crate::calls::{Client, Request};
use crate::live::Editor;
use crate::network::SlowLink;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

const KEYS: usize = 60;
const KEY_GAP: u64 = 50 * MS;

const SLOW_DISK: fn(&Sim) = |sim| sim.world().peers[0].disk_latency = 100 * MS..200 * MS;
const HUNG_DISK: fn(&Sim) = |sim| sim.world().peers[0].disk_latency = 3 * SECOND..4 * SECOND;
const SLOW_LINK: fn(&Sim) = |sim| _ = sim.world().network.slow.insert(0, SlowLink { delay: 50 * MS, us_per_byte: 0 });
const CUT_OFF: fn(&Sim) = |sim| sim.world().block(&AROUND_0, 1);

/// Hears its peer until `until`, and leaves if that is sick. Says whether it has left.
async fn stay(editor: &mut Editor, until: u64) -> bool {
    while editor.better.is_empty() && editor.hear(until).await {}
    editor.leave_sick_peer().await.is_some()
}

/// A typist and a reader are on the first peer when the fault begins. Gives how long after that each moved.
async fn moves(ada: &Client, fault: fn(&Sim)) -> [Option<u64>; 2] {
    let (sim, (doc, _)) = (&ada.sim, terms(ada).await);
    let (mut typist, mut reader) =
        (Editor::connect(ada, doc, 0).await.unwrap(), Editor::connect(ada, doc, 0).await.unwrap());
    typist.open_run(true).await.unwrap();
    pass(sim, 2).await;
    while typist.hear(sim.now() + MS).await {}
    fault(sim);
    let (began, mut moved) = (sim.now(), [None; 2]);
    let [typist_moved, reader_moved] = &mut moved;
    let typing = async {
        for typed in 0..KEYS {
            let base = (typed == 0).then(|| typist.version.clone());
            typist.edit(base, json!([{"at": typed, "insert": "x"}]), "x".repeat(typed + 1) + TERMS);
            if stay(&mut typist, sim.now() + KEY_GAP).await {
                assert_eq!(typist_moved.replace(sim.now() - began), None, "it has moved twice");
            }
        }
    };
    let reading = async {
        while stay(&mut reader, began + KEYS as u64 * KEY_GAP + SECOND).await {
            assert_eq!(reader_moved.replace(sim.now() - began), None, "it has moved twice");
        }
    };
    join(typing, reading).await;
    assert_eq!(String::from_iter(reader.mirror), "x".repeat(KEYS) + TERMS);
    moved
}

#[test]
fn a_sick_machine_loses_its_typists_and_readers_within_a_second_and_no_key_is_doubled() {
    for (case, fault) in [SLOW_DISK, HUNG_DISK, SLOW_LINK, CUT_OFF].into_iter().enumerate() {
        play(async move |_, ada| {
            let moved = moves(ada, fault).await;
            println!("{case}: {moved:?}");
            assert!(moved.iter().all(|after| after.is_some_and(|after| after < SECOND)), "{case}: {moved:?}");
        });
    }
}

#[test]
fn nobody_moves_if_all_disks_are_slow_or_if_the_sick_machine_is_another() {
    let faults: [fn(&Sim); 4] = [
        |sim| sim.world().peers.iter_mut().for_each(|peer| peer.disk_latency = 100 * MS..200 * MS),
        |sim| sim.world().peers[1].disk_latency = 100 * MS..200 * MS,
        |sim| _ = sim.world().network.slow.insert(1, SlowLink { delay: 50 * MS, us_per_byte: 0 }),
        |sim| sim.world().set_paused(1, true),
    ];
    for fault in faults {
        play(async move |_, ada| assert_eq!(moves(ada, fault).await, [None; 2]));
    }
}

#[test]
fn nobody_moves_if_all_loops_are_full_alike() {
    for turn in [25 * MS..49 * MS, 5 * MS..70 * MS] {
        play(async move |sim, ada| {
            let until = sim.now() + 30 * SECOND;
            for peer in 0..3 {
                let (own, turn) = (sim.clone(), turn.clone());
                sim.spawn(async move {
                    while own.now() < until {
                        own.world().set_paused(peer, true);
                        own.sleep(turn.clone()).await;
                        own.world().set_paused(peer, false);
                        own.sleep(MS / 2..MS).await;
                    }
                });
            }
            for _ in 0..3 {
                assert_eq!(moves(ada, |_| ()).await, [None; 2]);
            }
        });
    }
}

#[test]
fn an_idle_reader_hears_of_a_cut_and_of_its_end_and_is_not_taken_by_a_peer_that_is_cut_off_too() {
    play(async |sim, ada| {
        let mut reader = Editor::connect(ada, terms(ada).await.0, 0).await.unwrap();
        let is_told = async |reader: &mut Editor, is_sick: bool| {
            let until = sim.now() + SECOND;
            while reader.better.is_empty() == is_sick && reader.hear(until).await {}
            reader.better.is_empty() != is_sick
        };
        assert!(!is_told(&mut reader, true).await);
        CUT_OFF(sim);
        assert!(is_told(&mut reader, true).await);
        sim.world().block(&AROUND_0, -1);
        assert!(is_told(&mut reader, false).await);

        CUT_OFF(sim);
        sim.world().block(&[(1, 2), (2, 1)], 1);
        assert!(is_told(&mut reader, true).await);
        assert_eq!(reader.leave_sick_peer().await, None);
        assert_eq!(reader.last_error.map(|error| error.code), Some(Code::Unavailable));
    });
}

#[test]
fn a_peer_with_a_slow_disk_names_others_in_its_replies_until_it_has_recovered() {
    play(async |sim, ada| {
        let ((doc, mut base), usual) = (terms(ada).await, sim.world().peers[0].disk_latency.clone());
        let names_others = async || {
            let answered = sim.world().serve(0, ada.encode(&Request::get_in(doc, "")));
            answered.await.unwrap().headers().contains_key(headers::ELSEWHERE)
        };
        SLOW_DISK(sim);
        for _ in 0..6 {
            let edit = Request::post_in(doc, "/edits", json!({"base": base, "edits": [{"at": 0, "insert": "x"}]}));
            base = ada.require::<EditReply>(0, &edit).await.unwrap().version;
        }
        assert!(names_others().await);
        sim.world().peers[0].disk_latency = usual;
        pass(sim, 12).await;
        assert!(!names_others().await);
        assert_eq!(texts(ada, doc).await, vec!["x".repeat(6) + TERMS; 3]);
    });
}
