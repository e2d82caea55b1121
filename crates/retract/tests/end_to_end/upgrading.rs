//! An upgrade to the next format level, which the same binary plays with `--pretend-level`.

use std::cell::Cell;
use std::time::Duration;

use retract_bench::load;
use retract_client::api::live::PeerMessage;
use retract_client::api::{self, NotReady};
use retract_client::live::Session;
use retract_peer::Level;

use crate::cluster::{Cluster, SOON, eventually, fail, replace, retract, splice, succeed};
use crate::under_faults::options;

const OLD: u8 = Level::NEWEST.0;
const NEW: u8 = OLD + 1;

async fn restart_with(cluster: &mut Cluster, peer: usize, flag: &str, level: u8) {
    cluster.stop(peer).await;
    cluster.set_flag(peer, flag, &level.to_string());
    cluster.spawn(peer);
}

async fn install(cluster: &mut Cluster, peer: usize, level: u8) {
    restart_with(cluster, peer, "--pretend-level", level).await;
    cluster.ready(peer).await;
}

fn status(cluster: &Cluster) -> String {
    String::from_utf8(cluster.command(0, "admin", &["status"]).output().unwrap().stdout).unwrap()
}

#[test]
fn the_version_names_the_release_and_its_level() {
    let expected = format!("retract {} (format level {OLD})\n", env!("CARGO_PKG_VERSION"));
    assert_eq!(succeed(retract().arg("--version")), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_loaded_cluster_is_upgraded_one_machine_at_a_time_and_no_edit_fails() {
    let mut cluster = Cluster::start(4).await;
    load::create(options(&cluster, "--docs", "--count 60 --mean-chars 8000 --replicas 3")).await.unwrap();
    let load = "--rate 300 --authors 30 --run-edits 60 --stay 4 --ramp 1 --seconds 20";
    let mut loading = tokio::spawn(load::run(options(&cluster, "--docs", load)));
    let (counter, mut finished) = (cluster.import("Counter", "Step 0.").await, Vec::new());
    tokio::time::sleep(Duration::from_secs(3)).await;
    for (step, (peer, level)) in [(0, NEW), (1, NEW), (0, OLD), (2, NEW), (3, NEW), (0, NEW)].into_iter().enumerate() {
        if loading.is_finished() {
            finished.push(std::mem::replace(&mut loading, tokio::spawn(load::run(options(&cluster, "--docs", load)))));
        }
        assert_eq!(cluster.status_where(peer, |status| status.safe).await.level, OLD);
        install(&mut cluster, peer, level).await;
        replace(&counter, &format!("Step {step}"), &format!("Step {}", step + 1)).await;
    }
    for peer in 0..4 {
        cluster.metric(peer, &format!("retract_format_level {NEW}")).await;
        cluster.metric(peer, "retract_bad_frames_total 0").await;
    }
    for loading in finished.into_iter().chain([loading]) {
        let results = loading.await.unwrap().unwrap();
        assert!(results.text_is_right() && results.reverts() > 0 && results.failures() == 0, "{results}");
    }
    assert_eq!(cluster.agreed(counter.id(), 0..4, SOON).await.text, "Step 6.");

    restart_with(&mut cluster, 3, "--pretend-level", OLD).await;
    let refusal = format!("is at format level {NEW}");
    assert!(!cluster.end_of(3).await.success() && cluster.log(3).contains(&refusal));
    assert!(fail(retract().args(["verify", "--dir"]).arg(&cluster.peers[3].dir), 1).contains(&refusal));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_laptop_syncs_while_the_level_is_held_and_is_then_told_to_upgrade_and_loses_nothing() {
    let mut cluster = Cluster::start(3).await;
    let id = cluster.import("Terms", "Pay in 30 days.").await.id().to_owned();
    let (laptop, _, token) = cluster.start_laptop().await;
    let lee = cluster.only(laptop, "Lee").with_token(&token).patience(SOON);
    lee.pin(&id, true).await.unwrap();
    cluster.set_flag(2, "--max-level", &OLD.to_string());
    for peer in 0..3 {
        install(&mut cluster, peer, NEW).await;
    }
    assert_eq!(cluster.status_where(0, |status| status.safe).await.level, OLD);
    replace(&lee.doc(&id), "30", "45").await;
    let shown = status(&cluster);
    assert!(
        shown.contains("after the upgrade of 1 machine (m2)") && shown.contains("Upgrade 1 laptop (m3) before"),
        "{shown}"
    );

    restart_with(&mut cluster, 2, "--max-level", NEW).await;
    cluster.hindered(laptop, Some(NotReady::Outdated)).await;
    cluster.metric(0, "retract_outdated_members 1").await;
    assert!(status(&cluster).contains("laptop, upgrade it"));
    eventually(SOON, async || cluster.log(laptop).contains("too old for its cluster").then_some(()).ok_or("not told"))
        .await;
    let quote = api::Quote::new("45", "60");
    let edit = api::EditRequest { edits: vec![api::Edit::Quote(quote)], wait_ms: Some(100), ..Default::default() };
    assert!(!lee.doc(&id).edit(edit).await.unwrap().saved);

    install(&mut cluster, laptop, NEW).await;
    assert_eq!(cluster.agreed(&id, 0..4, SOON).await.text, "Pay in 60 days.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopping_peer_names_the_others_and_a_session_types_on_there() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.client(0, "agent").doc(cluster.import("Keys", ".").await.id());
    for peer in 0..3 {
        cluster.metric(peer, "retract_fit_neighbours 2").await;
    }
    let opened = doc.open_run(api::OpenRun::default()).await.unwrap();
    let mut session = Session::start(&doc, &opened.run, &opened.version).await.unwrap();
    let (_, _sender, mut onlooker) = doc.live(Default::default()).await.unwrap();
    let (mut typed, has_stopped) = (0, Cell::new(false));
    let typing = async {
        while !has_stopped.get() {
            session.edit(vec![splice(typed, 0, "x")]).await.unwrap();
            typed += 1;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        session.flush().await.unwrap();
    };
    let watching = async {
        loop {
            if let PeerMessage::Leaving(fitter) = onlooker.next().await.unwrap() {
                break assert_eq!(fitter.replicas.len(), 2);
            }
        }
    };
    tokio::join!(typing, watching, async { (cluster.stop(0).await, has_stopped.set(true)) });
    assert_eq!(cluster.agreed(doc.id(), 1..3, SOON).await.text, "x".repeat(typed) + ".");
}
