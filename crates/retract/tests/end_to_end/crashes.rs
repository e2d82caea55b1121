//! Peers die while clients write.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use retract_client::live::Session;
use retract_client::{Doc, api};

use crate::cluster::{Cluster, SOON, eventually, replace, splice};

const WRITERS: usize = 6;

/// What writer `name` adds with its edit number `n`. No word is part of another.
fn word(name: &str, n: u64) -> String {
    format!("<{name}.{n}>")
}

fn words(name: &str, count: u64) -> String {
    (0..count).map(|n| word(name, n)).collect()
}

/// Types words at `at` until its peer is gone, and keeps `saved` at the number that were confirmed.
async fn type_until_killed(doc: Doc, name: String, mut at: usize, base: String, saved: Arc<AtomicU64>) {
    let run = doc.start_run(&name).await.unwrap().id;
    let mut session = Session::start(&doc, &run, &base).await.unwrap();
    for n in 0.. {
        let word = word(&name, n);
        let mut result = session.edit(vec![splice(at, 0, &word)]).await;
        if n % 20 == 19 && result.is_ok() {
            result = session.flush().await.map(drop);
        }
        saved.store(session.saved(), Ordering::Relaxed);
        if result.is_err() {
            return;
        }
        at += word.len();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn killing_every_peer_under_load_loses_no_saved_edit() {
    let mut cluster = Cluster::start(3).await;
    let id = cluster.import("Load", &"|\n".repeat(WRITERS)).await.id().to_owned();
    for round in 0..3 {
        let before = cluster.agreed(&id, 0..3, SOON).await;
        let mut writers = Vec::new();
        for (index, (at, _)) in before.text.match_indices('\n').enumerate() {
            let (name, saved) = (format!("w{index}r{round}"), Arc::new(AtomicU64::new(0)));
            let doc = cluster.only(index % 3, &name).doc(&id);
            let task = tokio::spawn(type_until_killed(doc, name.clone(), at, before.version.clone(), saved.clone()));
            writers.push((name, saved, task));
        }
        let busy = || writers.iter().all(|(_, saved, _)| saved.load(Ordering::Relaxed) >= 200);
        eventually(SOON, async || busy().then_some(()).ok_or("the writers are stuck")).await;
        cluster.kill(0..3);
        for (_, _, task) in &mut writers {
            task.await.unwrap();
        }

        cluster.start_all().await;
        let after = cluster.agreed(&id, 0..3, SOON).await.text;
        assert_eq!(after.lines().count(), WRITERS);
        for (((name, saved, _), old), new) in writers.iter().zip(before.text.lines()).zip(after.lines()) {
            let survived = new.matches(name).count() as u64;
            assert!(survived >= saved.load(Ordering::Relaxed), "{name} had {saved:?} saved, and {survived} are left");
            assert_eq!(new, format!("{old}{}", words(name, survived)));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn typing_moves_to_another_replica_with_nothing_lost_or_doubled() {
    let mut cluster = Cluster::start(3).await;
    let id = cluster.import("Failover", "").await.id().to_owned();
    cluster.agreed(&id, 0..3, SOON).await;
    let doc = cluster.client(0, "typist").doc(&id);
    let run = doc.start_run("Typing").await.unwrap();
    let mut session = Session::start(&doc, &run.id, &run.base).await.unwrap();
    let mut at = 0;
    for n in 0..600 {
        if n == 300 {
            cluster.kill([0]);
        }
        session.edit(vec![splice(at, 0, &word("a", n))]).await.unwrap();
        at += word("a", n).len();
    }
    session.flush().await.unwrap();
    assert_eq!(cluster.agreed(&id, 1..3, SOON).await.text, words("a", 600));

    cluster.spawn(0);
    assert_eq!(cluster.agreed(&id, 0..3, SOON).await.text, words("a", 600));
    assert_eq!(doc.run(&run.id).await.unwrap().edits, 600);
}

#[tokio::test(flavor = "multi_thread")]
async fn typing_leaves_a_silent_peer_and_what_that_peer_reads_later_shows_once() {
    let cluster = Cluster::start(3).await;
    let id = cluster.import("Silence", "").await.id().to_owned();
    cluster.agreed(&id, 0..3, SOON).await;
    let doc = cluster.client(0, "typist").doc(&id);
    let run = doc.start_run("Typing").await.unwrap();
    let mut session = Session::start(&doc, &run.id, &run.base).await.unwrap();
    for n in 0..100 {
        if n == 50 {
            cluster.freeze(0);
        }
        session.edit(vec![splice(words("a", n).len(), 0, &word("a", n))]).await.unwrap();
    }
    session.flush().await.unwrap();
    cluster.thaw(0);
    assert_eq!(cluster.agreed(&id, 0..3, SOON).await.text, words("a", 100));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_leaves_a_peer_that_has_gone_silent() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Silence", "Pay within 30 days.").await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    let mut run = doc.start_run("Longer terms").await.unwrap();
    cluster.freeze(0);
    assert!(run.edit(vec![api::Edit::Splice(splice(11, 2, "60"))]).await.unwrap().saved);
    assert_eq!(cluster.agreed(doc.id(), 1..3, SOON).await.text, "Pay within 60 days.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_with_an_empty_disk_never_answers_from_it() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Disk", "Pay within 30 days.").await;
    replace(&doc, "30", "60").await;
    cluster.kill([1]);
    std::fs::remove_dir_all(&cluster.peers[1].dir).unwrap();
    cluster.spawn(1);
    let patient = cluster.client(1, "reader").fixed().patience(SOON);
    assert_eq!(patient.doc(doc.id()).read().await.unwrap().text, "Pay within 60 days.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_sent_again_with_its_key_takes_effect_once_across_a_restart() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Retry", "Fees are due.").await;
    let run = doc.start_run("Once").await.unwrap();
    let edits = vec![api::Edit::Splice(splice(13, 0, " Now."))];
    let (run, base, key) = (Some(run.id), Some(run.base), Some("k".into()));
    let request = api::EditRequest { edits, run, base, key, ..Default::default() };
    let first = doc.edit(request.clone()).await.unwrap();
    cluster.kill(0..3);
    cluster.start_all().await;
    let elsewhere = cluster.client(2, "importer").patience(Duration::from_secs(30)).doc(doc.id());
    let again = elsewhere.edit(request).await.unwrap();
    assert_eq!((again.change, again.repeated), (first.change, true));
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "Fees are due. Now.");
}
