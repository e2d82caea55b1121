//! What an operator does: watch, repair, drain, back up, and let a laptop in.

use std::collections::BTreeMap;

use retract_client::{Client, api};

use crate::claims::assert_holds_alone;
use crate::cluster::{CONVERGENCE, Cluster, SOON, eventually, fail, replace, retract, succeed};

/// Enough documents that every one of a few peers holds some.
async fn fill(cluster: &Cluster) -> BTreeMap<String, String> {
    let mut docs = BTreeMap::new();
    for index in 0..24 {
        let doc = cluster.import(&format!("Contract {index}"), &format!("No. {index}: pay within thirty days.")).await;
        replace(&doc, "thirty", "sixty").await;
        docs.insert(doc.id().to_owned(), format!("No. {index}: pay within sixty days."));
    }
    docs
}

#[tokio::test(flavor = "multi_thread")]
async fn status_says_when_edits_are_not_safe() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    cluster.status_where(0, |status| status.safe).await;
    assert!(succeed(&mut cluster.command(0, "admin", &["status"])).starts_with("Safe. 1 document on 3 peers"));

    cluster.cut(true);
    // A write that meets the cut on its way may rightly end in doubt.
    for peer in 0..3 {
        cluster.hindered(peer, Some(api::NotReady::CutOff)).await;
    }
    let edits = vec![api::Edit::Quote(api::Quote::new("30", "60"))];
    assert!(!doc.edit(api::EditRequest { edits, wait_ms: Some(100), ..Default::default() }).await.unwrap().saved);
    cluster.status_where(0, |status| status.at_risk.iter().any(|doc| doc.unsaved)).await;
    let printed = fail(&mut cluster.command(0, "admin", &["status"]), 3);
    assert!(printed.contains("2 peers down") && printed.contains("changes on one machine only"), "{printed}");
    assert!(printed.contains("1 of 3  unsaved  Terms"), "{printed}");

    cluster.cut(false);
    assert_eq!(cluster.agreed(doc.id(), 0..3, CONVERGENCE).await.text, "Pay within 60 days.");
    cluster.status_where(0, |status| status.safe).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_machine_is_made_good_by_a_new_one() {
    let mut cluster = Cluster::plan(3, &["--grace", "2s"]).await;
    cluster.start_all().await;
    let docs = fill(&cluster).await;
    cluster.kill([2]);
    cluster.status_where(0, |status| status.short_of_copies == 24).await;
    assert!(fail(&mut cluster.command(0, "admin", &["status"]), 3).contains("24 documents short of copies"));

    let new = cluster.plan_server().await;
    cluster.spawn(new);
    let repaired = fail(&mut cluster.command(0, "admin", &["status", "--wait", "60"]), 3);
    assert!(repaired.starts_with("Needs attention: 1 peer down.\n"), "{repaired}");
    cluster.status_where(0, |status| status.short_of_copies == 0 && status.documents == 24).await;
    succeed(&mut cluster.command(0, "admin", &["drain", "m2"]));
    cluster.status_where(0, |status| status.safe).await;
    assert_holds_alone(&mut cluster, new, &docs).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_machine_can_be_switched_off() {
    let mut cluster = Cluster::start(4).await;
    let docs = fill(&cluster).await;
    let held =
        |status: &api::ClusterStatus| status.peers.iter().find(|peer| peer.machine == "m3").map(|peer| peer.documents);
    cluster.status_where(0, |status| held(status) > Some(0)).await;
    fail(&mut cluster.command(0, "Lee", &["drain", "m3"]), 1);
    succeed(&mut cluster.command(0, "admin", &["drain", "m3"]));
    cluster.status_where(0, |status| held(status).unwrap_or(0) == 0 && status.short_of_copies == 0).await;

    cluster.kill([3]);
    cluster.status_where(0, |status| status.safe).await;
    for peer in 0..3 {
        assert_holds_alone(&mut cluster, peer, &docs).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_restores_to_an_empty_cluster_with_every_run_and_revert() {
    let old = Cluster::start(3).await;
    let docs = fill(&old).await;
    let doc = old.import("History", "Pay within 30 days, by post.").await;
    let agent = replace(&old.client(0, "agent").doc(doc.id()), "30 days, by post", "60 days, by fax").await;
    replace(&doc, "60", "45").await;
    let revert =
        doc.revert(api::RevertRequest { run: Some(agent), ..Default::default() }).await.unwrap().revert.unwrap();
    let runs = doc.runs(&api::Page::default()).await.unwrap().runs;
    let report = doc.report(&revert).await.unwrap();
    assert!(!report.kept.is_empty());

    let file = old.dir.path().join("backup");
    succeed(retract().args(["backup", "--dir"]).arg(&old.peers[0].dir).arg(&file));
    let mut new = Cluster::plan(5, &[]).await;
    succeed(retract().args(["restore", "--dir"]).arg(&new.peers[4].dir).arg(&file));
    drop(old);
    new.start_all().await;

    for (id, text) in &docs {
        assert_eq!(new.agreed(id, 0..5, SOON).await.text, *text);
    }
    assert_eq!(new.agreed(doc.id(), 0..5, SOON).await.text, "Pay within 45 days, by post.");
    let doc = new.client(1, "Rosa").doc(doc.id());
    assert_eq!(doc.runs(&api::Page::default()).await.unwrap().runs, runs);
    // The version has moved, since the new cluster lists its own holders.
    assert_eq!(api::Report { version: report.version.clone(), ..doc.report(&revert).await.unwrap() }, report);
    doc.undo(&revert, api::UndoRevert::default()).await.unwrap();
    assert_eq!(new.agreed(doc.id(), 0..5, SOON).await.text, "Pay within 45 days, by fax.");
    new.status_where(0, |status| status.safe && status.documents == 25).await;
    succeed(retract().args(["verify", "--dir"]).arg(&new.peers[0].dir));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laptop_works_offline_through_a_restart_and_merges() {
    let mut cluster = Cluster::start(3).await;
    let office = cluster.import("Terms", "Pay within 30 days. Notices go by post.").await;
    let (laptop, _, token) = cluster.start_laptop().await;
    succeed(cluster.command(laptop, "Lee", &["pin", office.id()]).env("RETRACT_TOKEN", &token));

    cluster.kill([laptop]);
    replace(&office, "30", "60").await;
    cluster.cut(true);
    cluster.spawn(laptop);
    let own = Client::new([&cluster.peers[laptop].url], &token).unwrap().fixed().doc(office.id());
    let own_copy = own.reading(api::Read { stale: true, ..Default::default() });
    let offline = own_copy.read().await.unwrap();
    assert_eq!(offline.text, "Pay within 30 days. Notices go by post.");
    let mut edit = cluster.command(laptop, "Lee", &["edit", "Terms", "by post", "by post or email", "--stale"]);
    assert!(fail(edit.env("RETRACT_TOKEN", &token), 3).contains("on one machine only"));

    cluster.kill([laptop]);
    cluster.spawn(laptop);
    assert_eq!(own_copy.read().await.unwrap().text, "Pay within 30 days. Notices go by post or email.");
    cluster.cut(false);
    let merged = "Pay within 60 days. Notices go by post or email.";
    for doc in [own, office] {
        eventually(CONVERGENCE, async || match doc.read().await {
            Ok(copy) if copy.text == merged => Ok(()),
            other => Err(other),
        })
        .await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_peer_without_descriptors_says_that_it_is_not_ready_and_recovers_by_itself() {
    use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
    let cluster = Cluster::start(3).await;
    // Its one connection is made while the peer can still accept it.
    let client = cluster.only(0, "importer");
    client.health().await.unwrap();
    let none = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(Some(cluster.pid(0)), Resource::Nofile, none).unwrap();
    // Enough for every peer's log to need a new file.
    let text = "Pay within thirty days. ".repeat(100_000);
    let long = || api::CreateDoc { title: "Long".into(), text: text.clone(), ..Default::default() };
    let (_, meanwhile) = cluster.client(1, "importer").create(long()).await.unwrap();
    let says_ready = async |ready| match client.health().await {
        Ok(health) if health.ready == ready => Ok(()),
        other => Err(other),
    };
    eventually(SOON, async || says_ready(false).await).await;

    prlimit(Some(cluster.pid(0)), Resource::Nofile, usual).unwrap();
    eventually(SOON, async || says_ready(true).await).await;
    assert_eq!(cluster.agreed(&meanwhile.id, 0..3, SOON).await.text, text);
    assert!(client.create(long()).await.unwrap().1.saved);
    cluster.status_where(0, |status| status.safe).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_and_the_metrics_name_a_sick_machine() {
    let cluster = Cluster::start(3).await;
    cluster.split(&[1]);
    cluster.metric(1, r#"retract_sick{cause="cut_off"} 1"#).await;
    cluster.metric(0, r#"retract_sick{cause="cut_off"} 0"#).await;
    let shown = String::from_utf8(cluster.command(1, "admin", &["status"]).output().unwrap().stdout).unwrap();
    assert!(shown.contains("m1 is sick (cut off)"), "{shown}");
}
