//! Sockets that stay open through a partition and its end.

use retract_api::EditReply;
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::Tuning;
use serde_json::{Value, json};

use super::{TERMS, pass, play, play_on, setup, terms, texts};
use crate::calls::{Client, Request};
use crate::live::Editor;
use crate::network::SlowLink;
use crate::world::MS;

#[test]
fn typing_goes_on_while_a_backlog_comes_in_after_a_partition() {
    play(async |sim, ada| {
        let ((doc, base), cut) = (terms(ada).await, [(0, 1), (1, 0), (0, 2), (2, 0)]);
        let mut editor = Editor::connect(ada, doc, 0).await.unwrap();
        editor.open_run(false).await.unwrap();
        sim.world().block(&cut, 1);
        let annex = " And so on.".repeat(2_000);
        let edit = json!({"base": base, "edits": [{"at": TERMS.len(), "insert": annex}]});
        ada.require::<EditReply>(1, &Request::post_in(doc, "/edits", edit)).await.unwrap();
        pass(sim, 6).await;
        sim.world().network.slow.insert(0, SlowLink { delay: 0, us_per_byte: 50 });
        sim.world().block(&cut, -1);
        for _ in 0..200 {
            let (next_key, typed) = (sim.now() + 30 * MS, format!("x{}", String::from_iter(&editor.mirror)));
            editor.edit(Some(editor.version.clone()), json!([{"at": 0, "insert": "x"}]), typed);
            while editor.hear(next_key).await {}
            assert!(editor.is_answered(), "a key has no answer");
        }
        assert_eq!(String::from_iter(&editor.mirror), format!("{}{TERMS}{annex}", "x".repeat(200)));
    });
}

#[test]
fn a_reader_who_was_removed_meanwhile_is_shown_nothing_that_was_written_since() {
    // The backlog comes as changes, or as a snapshot.
    for merge_operations in [Tuning::default().merge_operations, 5] {
        let tuning = Tuning { merge_operations, slice_bytes: 300, ..Tuning::default() };
        play_on(3, setup(tuning, Options::default()), async |sim, ada| {
            let ((doc, base), cut) = (terms(ada).await, [(0, 1), (1, 0), (0, 2), (2, 0)]);
            let mut bens = Editor::connect(&Client::new(sim, "ben", Kind::Person), doc, 0).await.unwrap();
            bens.open_run(false).await.unwrap();
            sim.world().block(&cut, 1);
            // None of these builds on the removal.
            let write = async |word: &str| {
                for number in 0..20 {
                    let edit =
                        json!({"base": base, "edits": [{"at": TERMS.len(), "insert": format!(" {word} {number}.")}]});
                    ada.require::<EditReply>(1 + number % 2, &Request::post_in(doc, "/edits", edit)).await.unwrap();
                }
            };
            write("Public").await;
            ada.require::<Value>(1, &Request::post_in(doc, "/share", json!({"authors": ["ada"]}))).await.unwrap();
            write("Secret").await;
            pass(sim, 6).await;
            sim.world().network.slow.insert(0, SlowLink { delay: 0, us_per_byte: 50 });
            sim.world().block(&cut, -1);
            for _ in 0..1_000 {
                let (next_key, shown) = (sim.now() + 30 * MS, String::from_iter(&bens.mirror));
                bens.edit(Some(bens.version.clone()), json!([{"at": 0, "insert": "x"}]), format!("x{shown}"));
                while bens.hear(next_key).await {}
            }
            assert!(!bens.is_connected() && !String::from_iter(&bens.mirror).contains("Secret"));
            pass(sim, 5).await;
            assert!(texts(ada, doc).await.iter().all(|text| text.matches("Secret").count() == 20));
        });
    }
}

#[test]
fn a_server_that_is_cut_off_keeps_no_waiting_request_for_each_key() {
    const KEYS: usize = 1_000;
    play(async |sim, ada| {
        let ((doc, _), cut) = (terms(ada).await, [(0, 1), (1, 0), (0, 2), (2, 0)]);
        let mut editor = Editor::connect(ada, doc, 0).await.unwrap();
        editor.open_run(false).await.unwrap();
        sim.world().block(&cut, 1);
        for _ in 0..KEYS {
            let (next_key, typed) = (sim.now() + 100 * MS, format!("x{}", String::from_iter(&editor.mirror)));
            editor.edit(Some(editor.version.clone()), json!([{"at": 0, "insert": "x"}]), typed);
            while editor.hear(next_key).await {}
        }
        let waiting = sim.world().peers[0].peek(retract_sync::Node::waiting_requests).unwrap();
        assert!(waiting < 30 && editor.is_answered() && editor.ended.is_empty(), "{waiting} requests wait");

        sim.world().block(&cut, -1);
        let until = sim.now() + 5_000 * MS;
        while editor.hear(until).await {}
        assert_eq!(editor.ended.len(), KEYS, "each key is confirmed");
        let typed = "x".repeat(KEYS) + TERMS;
        assert_eq!(texts(ada, doc).await, [&*typed; 3]);
    });
}
