//! Servers that use several cores: they are one peer to clients and operators, and one machine to the promises.

use std::cell::Cell;
use std::time::Duration;

use retract_check::{FaultKind, Promise};
use retract_client::api;
use retract_client::live::Session;
use retract_peer::StoredLanes;
use retract_store::{Folder, read_blobs};

use crate::cluster::{Cluster, SOON, eventually, fail, replace, retract, splice, succeed};
use crate::under_faults::{check_on, inflict, suffer};

async fn import_some(cluster: &Cluster, count: usize) -> Vec<String> {
    let mut docs = Vec::new();
    for number in 0..count {
        docs.push(cluster.import("Terms", &format!("Text {number}.")).await.id().to_owned());
    }
    docs
}

async fn assert_texts(cluster: &Cluster, docs: &[String], peers: std::ops::Range<usize>) {
    for (number, doc) in docs.iter().enumerate() {
        assert_eq!(cluster.agreed(doc, peers.clone(), SOON).await.text, format!("Text {number}."));
    }
}

/// Waits until all is safe, and each peer has so many lanes and one copy of each document.
async fn settled(cluster: &Cluster, cores: &[u32], documents: u64) {
    let is_in_place = |status: &api::ClusterStatus| {
        status.peers.iter().map(|peer| (peer.cores, peer.documents)).eq(cores.iter().map(|cores| (*cores, documents)))
    };
    cluster.status_where(0, |status| status.safe && is_in_place(status)).await;
}

async fn restart_with(cluster: &mut Cluster, peer: usize, flag: &str, value: u32) {
    cluster.stop(peer).await;
    cluster.set_flag(peer, flag, &value.to_string());
    cluster.spawn(peer);
    cluster.ready(peer).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_sees_machines_and_one_backup_has_every_lane() {
    let mut cluster = Cluster::with_cores(&[4, 2, 1]).await;
    settled(&cluster, &[4, 2, 1], 0).await;
    let docs = import_some(&cluster, 30).await;
    settled(&cluster, &[4, 2, 1], 30).await;
    assert!(succeed(&mut cluster.command(0, "admin", &["status"])).contains("30 documents on 3 peers"));
    assert_eq!(cluster.only(0, "ada").health().await.unwrap().peers, 3);
    for line in ["retract_documents 30", "retract_members 3", "retract_lanes 4", "retract_forwarded_requests_total 0"] {
        assert_texts(&cluster, &docs, 0..1).await;
        cluster.metric(0, line).await;
    }
    // Each was made on its own lane.
    cluster.metric(0, "retract_handoffs_total 0").await;

    let (dir, file) = (cluster.peers[0].dir.clone(), cluster.dir.path().join("backup"));
    assert!(succeed(retract().args(["verify", "--dir"]).arg(&dir)).contains("Checked 30 documents"));
    assert!(succeed(retract().args(["backup", "--dir"]).arg(&dir).arg(&file)).contains("Wrote 30 documents"));
    cluster.wipe(0..3);
    assert!(succeed(retract().args(["restore", "--dir"]).arg(&dir).arg(&file)).contains("Restored 30 documents"));
    cluster.found(0);
    cluster.start_all().await;
    assert_texts(&cluster, &docs, 0..3).await;
    settled(&cluster, &[4, 2, 1], 30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_mends_each_document_in_its_lane() {
    let mut cluster = Cluster::with_cores(&[3, 1, 1]).await;
    settled(&cluster, &[3, 1, 1], 0).await;
    let docs = import_some(&cluster, 12).await;
    settled(&cluster, &[3, 1, 1], 12).await;
    cluster.stop(0).await;
    let (dir, file) = (cluster.peers[0].dir.clone(), cluster.dir.path().join("backup"));
    succeed(retract().args(["backup", "--dir"]).arg(&dir).arg(&file));
    for (_, lane) in retract_peer::lane_dirs(&dir) {
        let log = lane.join("log-0000000001");
        let mut bytes = std::fs::read(&log).unwrap();
        bytes.windows(5).position(|it| it == b"Text ").into_iter().for_each(|at| bytes[at] ^= 1);
        std::fs::write(log, bytes).unwrap();
    }
    assert!(fail(retract().args(["verify", "--dir"]).arg(&dir), 1).contains("lanes/"));
    succeed(retract().args(["restore", "--dir"]).arg(&dir).arg(&file));
    assert!(succeed(retract().args(["verify", "--dir"]).arg(&dir)).contains("Checked 12 documents"));
    cluster.spawn(0);
    assert_texts(&cluster, &docs, 0..1).await;
    settled(&cluster, &[3, 1, 1], 12).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_is_cut_off_works_on_and_calls_nothing_saved_that_only_its_lanes_have() {
    let cluster = Cluster::with_cores(&[4, 4, 4]).await;
    settled(&cluster, &[4, 4, 4], 0).await;
    cluster.cut(true);
    let (ada, mut docs) = (cluster.only(0, "ada").patience(SOON), Vec::new());
    for number in 0..6 {
        let (key, wait_ms) = (Some(format!("key {number}")), Some(100));
        let request =
            api::CreateDoc { title: "Terms".into(), text: "Draft".into(), key, wait_ms, ..Default::default() };
        let (doc, created) = ada.create(request).await.unwrap();
        let edits = vec![api::Edit::Splice(splice(0, 5, &format!("Text {number}.")))];
        let edit = api::EditRequest { edits, base: Some(created.version), wait_ms, ..Default::default() };
        assert!(!created.saved && !doc.edit(edit).await.unwrap().saved);
        docs.push(doc.id().to_owned());
    }
    cluster.cut(false);
    assert_texts(&cluster, &docs, 0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_lanes_are_filled_again_and_a_new_disk_with_fewer_cores_ends_the_others() {
    let mut cluster = Cluster::with_cores(&[1, 3, 3]).await;
    let docs = import_some(&cluster, 20).await;
    settled(&cluster, &[1, 3, 3], 20).await;
    cluster.kill([1]);
    std::fs::remove_dir_all(cluster.peers[1].dir.join("lanes/2")).unwrap();
    assert!(fail(retract().args(["verify", "--dir"]).arg(&cluster.peers[1].dir), 1).contains("lanes/2 is missing"));
    cluster.spawn(1);
    assert_texts(&cluster, &docs, 1..2).await;
    settled(&cluster, &[1, 3, 3], 20).await;

    cluster.wipe([2]);
    cluster.set_flag(2, "--cores", "1");
    cluster.spawn(2);
    assert_texts(&cluster, &docs, 2..3).await;
    settled(&cluster, &[1, 3, 1], 20).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_promise_holds_while_lanes_open_with_the_level_and_cores_fall_and_rise() {
    let mut cluster = Cluster::plan(5, &["--cores", "2"]).await;
    cluster.set_flag(0, "--max-level", "2");
    cluster.start_all().await;
    let steps = [
        (1, "--cores", "3", [1, 1, 1, 1, 1]),
        (0, "--max-level", "3", [2, 3, 2, 2, 2]),
        (1, "--cores", "1", [2, 1, 2, 2, 2]),
        (1, "--cores", "4", [2, 4, 2, 2, 2]),
    ];
    check_on(cluster, "--documents 6", &Promise::ALL, async |cluster| {
        let mut events = Vec::new();
        for (peer, flag, value, cores) in steps {
            cluster.set_flag(peer, flag, value);
            events.extend(inflict(cluster, FaultKind::Kill, &[peer], Duration::ZERO).await);
            cluster.ready(peer).await;
            cluster.status_where(peer, |it| it.safe && it.peers.iter().map(|it| it.cores).eq(cores)).await;
        }
        events.extend(suffer(cluster, FaultKind::Partition, 0..5).await);
        events
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_type_on_while_their_documents_change_lanes() {
    let mut cluster = Cluster::with_cores(&[4, 1, 1]).await;
    let mut sessions = Vec::new();
    for _ in 0..6 {
        let doc = cluster.client(0, "agent").doc(cluster.import("Keys", ".").await.id());
        let opened = doc.open_run(api::OpenRun::default()).await.unwrap();
        sessions.push((Session::start(&doc, &opened.run, &opened.version).await.unwrap(), doc));
    }
    let (mut typed, has_ended) = (0, Cell::new(false));
    let typing = async {
        while !has_ended.get() {
            for (session, _) in &mut sessions {
                session.edit(vec![splice(typed, 0, "x")]).await.unwrap();
            }
            typed += 1;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::join!(typing, async {
        for (peer, cores, all) in [(0, 2, [2, 1, 1]), (1, 3, [2, 3, 1])] {
            restart_with(&mut cluster, peer, "--cores", cores).await;
            settled(&cluster, &all, 6).await;
        }
        has_ended.set(true);
    });
    for (mut session, doc) in sessions {
        session.flush().await.unwrap();
        assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "x".repeat(typed) + ".");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_remembers_its_cores_and_loses_a_lane_that_has_left_with_nothing() {
    let mut cluster = Cluster::with_cores(&[3, 1, 1]).await;
    let dir = cluster.peers[0].dir.clone();
    assert_eq!(retract_peer::stored_cores(&dir), Some(3));
    restart_with(&mut cluster, 0, "--cores", 2).await;
    settled(&cluster, &[2, 1, 1], 0).await;
    let has_left = || StoredLanes::of(&read_blobs(&Folder::read_only(&dir.join("lanes/2")).unwrap()).unwrap()).has_left;
    eventually(SOON, async || has_left().then_some(()).ok_or("it has not stored that")).await;
    restart_with(&mut cluster, 0, "--cores", 2).await;
    assert_eq!(Vec::from_iter(retract_peer::lane_dirs(&dir).map(|(lane, _)| lane)), [0, 1]);
    restart_with(&mut cluster, 0, "--cores", 3).await;
    settled(&cluster, &[3, 1, 1], 0).await;

    cluster.stop(0).await;
    cluster.set_flag(0, "--cores", "17");
    cluster.spawn(0);
    assert!(!cluster.end_of(0).await.success() && cluster.log(0).contains("--cores is from 1 to 16"));
    assert_eq!(retract_peer::stored_cores(&dir), Some(3));
    for damaged in [&b"s\n"[..], b"\xb3\n", b"0\n", b""] {
        std::fs::write(dir.join("cores"), damaged).unwrap();
        assert_eq!(retract_peer::stored_cores(&dir), Some(3), "{damaged:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_types_on_while_its_machine_is_drained_with_all_its_lanes() {
    let mut cluster = Cluster::with_cores(&[1, 2, 1, 3]).await;
    let docs = import_some(&cluster, 12).await;
    let doc = cluster.client(3, "agent").doc(cluster.import("Keys", ".").await.id());
    let opened = doc.open_run(api::OpenRun::default()).await.unwrap();
    let mut session = Session::start(&doc, &opened.run, &opened.version).await.unwrap();
    let mut drain = cluster.command(0, "admin", &["drain", "m3"]).stdout(std::process::Stdio::null()).spawn().unwrap();
    let mut typed = 0;
    while drain.try_wait().unwrap().is_none() {
        session.edit(vec![splice(typed, 0, "x")]).await.unwrap();
        typed += 1;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    session.flush().await.unwrap();
    assert!(drain.wait().unwrap().success());
    cluster.wipe([3]);
    settled(&cluster, &[1, 2, 1], 13).await;
    assert_texts(&cluster, &docs, 0..3).await;
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "x".repeat(typed) + ".");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_token_opens_nothing_on_any_lane_and_a_laptop_reaches_them_all() {
    let mut cluster = Cluster::with_cores(&[3, 3, 3]).await;
    let docs = import_some(&cluster, 9).await;
    let (laptop, _, token) = cluster.start_laptop().await;
    let lee = cluster.only(laptop, "Lee").with_token(&token).patience(SOON);
    for (number, doc) in docs.iter().enumerate() {
        lee.pin(doc, true).await.unwrap();
        replace(&lee.doc(doc), "Text", "Words").await;
        assert_eq!(cluster.agreed(doc, 0..4, SOON).await.text, format!("Words {number}."));
    }
    succeed(&mut cluster.command(0, "admin", &["revoke", &token]));
    for (peer, doc) in (0..3).flat_map(|peer| docs.iter().map(move |doc| (peer, doc))) {
        let refusal = cluster.only(peer, "Lee").with_token(&token).doc(doc).read().await.unwrap_err();
        assert_eq!(refusal.code(), Some(api::Code::Unauthorized));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_one_machine_serves_and_denies_documents_whatever_its_cores() {
    let (mut cluster, mut docs) = (Cluster::with_cores(&[3]).await, Vec::new());
    for number in 0..9 {
        let request = api::CreateDoc {
            title: "Terms".into(),
            text: format!("Text {number}."),
            wait_ms: Some(0),
            ..Default::default()
        };
        docs.push(cluster.client(0, "ada").create(request).await.unwrap().0.id().to_owned());
    }
    for cores in [5, 2] {
        restart_with(&mut cluster, 0, "--cores", cores).await;
        assert_texts(&cluster, &docs, 0..1).await;
        cluster.status_where(0, |status| status.documents == 9).await;
    }
    eventually(SOON, async || match cluster.only(0, "ada").doc("7".repeat(32)).read().await {
        Err(error) if error.code() == Some(api::Code::NotFound) => Ok(()),
        other => Err(other),
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_the_queue_and_a_sweep_cover_every_lane() {
    let cluster = Cluster::with_cores(&[3, 2, 3]).await;
    let docs = import_some(&cluster, 12).await;
    for doc in &docs {
        replace(&cluster.client(1, "agent").doc(doc), "Text", "Indemnity").await;
    }
    settled(&cluster, &[3, 2, 3], 12).await;
    let ada = cluster.only(0, "ada");
    eventually(SOON, async || {
        let found = ada.search(&api::SearchAll { q: "indemnity".into(), ..Default::default() }).await?;
        let queue = ada.review(&api::ReadQueue::default()).await?;
        anyhow::ensure!(found.whole && found.docs.len() == 12, "{found:?}");
        anyhow::ensure!(queue.whole && (queue.runs.len(), queue.total) == (12, 12), "{queue:?}");
        Ok(())
    })
    .await;
    let sweep = ada
        .start_sweep(api::SweepRequest { author: "agent".into(), ..Default::default() })
        .await
        .unwrap()
        .sweep
        .unwrap();
    eventually(SOON, async || ada.sweep(&sweep).await.unwrap().complete.then_some(()).ok_or("not yet")).await;
    assert_texts(&cluster, &docs, 0..3).await;
}
