//! A list, a sweep, a revert of an author and a 404 cover everything that was saved, or say whom they lack.

use std::time::Duration;

use retract_client::api;

use crate::claims::*;
use crate::cluster::{Cluster, SOON, eventually, retract, splice, succeed};
use crate::slow_links::prose;

const BRIEFLY: Duration = Duration::from_millis(500);

/// Sweeps until the peer calls one complete. No document may have the agent's words then.
pub async fn sweep_until_complete(cluster: &Cluster, peer: usize, docs: &[String], text: &str) {
    let admin = cluster.only(peer, "admin");
    until("a complete sweep", async || sweeps_all(&admin, SOON / 2).await).await;
    until("safe", async || says_safe(&admin).await).await;
    let reader = cluster.client(peer, "admin");
    let texts = for_each(docs, async |doc| reader.doc(doc).read().await.unwrap().text).await;
    assert_eq!(texts.iter().filter(|found| *found != text).count(), 0, "of {} still have the words", docs.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_just_after_a_power_cut_finds_all_the_work() {
    let mut cluster = Cluster::start(3).await;
    let docs = fill(&cluster, 1_500, OLD).await;
    prepend(&cluster.only(0, "agent"), &docs, "Never ").await;
    cluster.kill(0..3);
    (0..3).for_each(|peer| cluster.spawn(peer));
    sweep_until_complete(&cluster, 0, &docs, OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_rebuilt_from_a_backup_denies_no_document_and_its_sweep_finds_all_the_work() {
    let old = Cluster::start(3).await;
    let (docs, file) = (fill(&old, 1_500, OLD).await, old.dir.path().join("backup"));
    prepend(&old.only(0, "agent"), &docs, "Never ").await;
    succeed(retract().args(["backup", "--dir"]).arg(&old.peers[0].dir).arg(&file));
    // More than a peer asks one by one.
    let mut cluster = Cluster::plan(14, &[]).await;
    succeed(retract().args(["restore", "--dir"]).arg(&cluster.peers[0].dir).arg(&file));
    drop(old);
    (0..14).for_each(|peer| cluster.spawn(peer));
    let reader = cluster.only(13, "Lee");
    let reads = for_each(&docs[..100], async |doc| {
        until("a text", async || answer(glance(&reader, doc).await).is_some()).await
    });
    tokio::join!(reads, sweep_until_complete(&cluster, 1, &docs, OLD));
}

/// These machines come back empty, and reach only each other.
async fn empty_disks_speak_for_nobody(size: usize, wiped: &[usize]) {
    let mut cluster = Cluster::start(size).await;
    let create =
        api::CreateDoc { title: "Terms".into(), text: OLD.into(), replicas: Some(size as u8), ..Default::default() };
    let docs = [cluster.client(0, "importer").create(create).await.unwrap().1.id];
    prepend(&cluster.client(0, "agent"), &docs, "Never ").await;
    let new = format!("Never {OLD}");
    every_claim_turns_positive(&cluster, 0..size, &docs, &new).await;
    cluster.wipe(wiped.iter().copied());
    cluster.cut(true);
    wiped.iter().for_each(|peer| cluster.spawn(*peer));
    cluster.split(wiped);
    let admin = cluster.only(wiped[0], "admin");
    until("it listens", async || admin.health().await.is_ok()).await;
    let (doc, mut read) = (admin.doc(&docs[0]), None);
    let keep_asking = async {
        loop {
            let claims = tokio::join!(says_safe(&admin), lists_all(&admin, &docs), sweeps_all(&admin, BRIEFLY));
            assert_eq!(claims, (false, false, false));
            tokio::time::sleep(BRIEFLY).await;
        }
    };
    tokio::select! { () = keep_asking => {}, reply = doc.read() => read = answer(reply) }
    assert!(read.is_none());
    cluster.cut(false);
    cluster.ready(wiped[0]).await;
    sweep_until_complete(&cluster, wiped[0], &docs, OLD).await;
    every_claim_turns_positive(&cluster, 0..size, &docs, OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_with_nobody_in_reach_speaks_for_nobody() {
    empty_disks_speak_for_nobody(3, &[2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_empty_disks_that_reach_only_each_other_speak_for_nobody() {
    empty_disks_speak_for_nobody(3, &[0, 1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disks_that_name_only_each_other_deny_no_document() {
    empty_disks_speak_for_nobody(5, &[0, 1, 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_list_loses_a_document_while_machines_join() {
    let (mut cluster, text) = (Cluster::start(3).await, prose(10_000));
    let docs = fill(&cluster, 300, &text).await;
    add_six_machines(&mut cluster).await;
    let lists = async |peer| {
        let client = cluster.only(peer, "Lee");
        until("it has joined", async || client.health().await.is_ok_and(|health| health.ready)).await;
        loop {
            lists_all(&client, &docs).await;
        }
    };
    let holds_only_homes =
        |status: &api::ClusterStatus| status.peers.iter().map(|peer| peer.documents).sum::<u64>() == 900;
    tokio::select! {
        _ = async { tokio::join!(lists(0), lists(8)) } => {}
        _ = cluster.status_where(0, |status| status.safe && status.peers.len() == 9 && holds_only_homes(status)) => {}
    }
    every_claim_turns_positive(&cluster, [0, 8], &docs, &text).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_a_machine_dead_every_document_opens_saves_and_reverts_and_each_reply_names_it() {
    let mut cluster = Cluster::start(5).await;
    let (docs, admin) = (fill(&cluster, 20, OLD).await, cluster.only(0, "admin"));
    let homes = for_each(&docs, async |doc| admin.doc(doc).read().await.unwrap().replicas).await;
    let status = admin.status().await.unwrap();
    let dead = &status.peers.iter().find(|peer| peer.machine == "m4").unwrap().peer;
    for (author, is_after_power_cut) in [("agent", false), ("Max", true)] {
        cluster.kill([4]);
        if is_after_power_cut {
            cluster.kill(0..4);
            (0..4).for_each(|peer| cluster.spawn(peer));
            cluster.status_where(0, |status| status.peers.iter().filter(|peer| peer.up).count() == 4).await;
        }
        let died = tokio::time::Instant::now();
        // Each request is made once, of one peer.
        prepend(&cluster.only(1, author), &docs, "Never ").await;
        tokio::time::sleep_until(died + TRAIL).await;
        for (doc, homes) in docs.iter().zip(&homes) {
            let was_home = usize::from(homes.iter().any(|home| home.peer == *dead));
            let doc = admin.doc(doc);
            let revert = doc.revert(api::RevertRequest { author: Some(author.into()), ..Default::default() }).await;
            let revert = revert.unwrap();
            assert_eq!((revert.saved, &revert.unreachable[..]), (true, &[dead.clone()][..was_home]));
            let read = doc.after(&revert.version).read().await.unwrap();
            assert_eq!((&*read.text, out_of_touch(&read)), (OLD, ["m4"][..was_home].to_vec()));
        }
        let list = admin.docs(&api::ListDocs::default()).await.unwrap();
        assert_eq!((list.docs.len(), list.unreachable), (docs.len(), vec![dead.clone()]));
        assert!(!says_safe(&admin).await);
    }
    cluster.spawn(4);
    every_claim_turns_positive(&cluster, [0, 4], &docs, OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_passage_in_which_an_agent_streams_out_of_reach_goes_back_whole_or_not_at_all() {
    let cluster = Cluster::start(3).await;
    let id = cluster.import("Terms", "1. Fees. Pay.\n2. Law. Ohio.\n").await.id().to_owned();
    let mut run = cluster.only(0, "agent").doc(&id).start_run("Redraft").await.unwrap();
    let typed = |at, delete, insert| vec![api::Edit::Splice(splice(at, delete, insert))];
    run.edit(typed(22, 4, "Utah")).await.unwrap();
    run.edit(typed(12, 0, " within")).await.unwrap();
    let doc = cluster.only(1, "Rae").doc(&id).after(&run.base);
    let api::Redline { version, passages, .. } = doc.redline(&run.id).await.unwrap();
    let revert = |index: usize| {
        let (run, passages) = (Some(run.id.clone()), Some(vec![passages[index].id.clone()]));
        api::RevertRequest { run, passages, previewed: Some(version.clone()), ..Default::default() }
    };
    cluster.split(&[0]);
    let (own, base, wait_ms) = (Some(run.id.clone()), Some(run.base.clone()), Some(0));
    let more = api::EditRequest { edits: typed(19, 0, " a week"), run: own, base, wait_ms, ..Default::default() };
    cluster.only(0, "agent").doc(&id).edit(more).await.unwrap();
    assert_eq!(doc.revert(revert(0)).await.unwrap_err().code(), Some(api::Code::MissingChanges));
    doc.revert(revert(1)).await.unwrap();
    cluster.cut(false);
    eventually(SOON, async || doc.revert(revert(0)).await).await;
    assert_eq!(cluster.agreed(&id, 0..3, SOON).await.text, "1. Fees. Pay.\n2. Law. Ohio.\n");
}
