//! A drain ends, never stops the saving, happens whole or not at all, and can be called off.

use std::time::Duration;

use retract_client::api::{self, NotReady};

use crate::cluster::{Cluster, fail, replace, succeed};

fn is_untouched(status: &api::ClusterStatus, peers: usize) -> bool {
    status.peers.len() == peers && status.peers.iter().all(|peer| !peer.draining)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_ends_while_its_machine_is_sent_new_documents_and_sweeps() {
    let cluster = Cluster::start(4).await;
    let client = cluster.only(3, "Lee");
    let create = async || {
        let request = api::CreateDoc { title: "Terms".into(), text: "Pay.".into(), ..Default::default() };
        assert!(client.create(request).await.unwrap().1.saved);
    };
    create().await;
    let work = async {
        loop {
            create().await;
            succeed(&mut cluster.command(3, "Lee", &["sweep", "start", "drafter"]));
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    succeed(&mut cluster.command(0, "admin", &["drain", "m3", "--no-wait"]));
    tokio::select! {
        _ = cluster.status_where(0, |status| status.peers.len() == 3) => {}
        () = work => {}
    }
    create().await;
    cluster.hindered(3, Some(NotReady::Left)).await;
    assert!(fail(&mut cluster.command(0, "admin", &["drain", "m3", "--cancel"]), 1).contains("already left"));
    assert!(succeed(&mut cluster.command(0, "admin", &["drain", "m3"])).contains("has left the cluster"));
    assert!(fail(&mut cluster.command(0, "admin", &["drain", "m9"]), 1).contains("no member"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_that_would_leave_one_working_machine_is_refused() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    cluster.kill([2]);
    let refusal = fail(&mut cluster.command(0, "admin", &["drain", "m1", "--no-wait"]), 1);
    assert!(refusal.contains("fewer than two working machines"), "{refusal}");
    replace(&doc, "30", "60").await;

    // The dead one can go, without its grace period.
    let request = api::Drain { machine: "m2".into(), ..api::Drain::default() };
    assert!(cluster.only(0, "admin").drain(&request).await.unwrap().given_up);
    cluster.status_where(1, |status| is_untouched(status, 2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_drain_changes_nothing() {
    let mut cluster = Cluster::plan(3, &[]).await;
    cluster.set_flag(2, "--machine", "m1");
    cluster.start_all().await;
    fail(&mut cluster.command(0, "admin", &["drain", "m1", "--no-wait"]), 1);
    let status = cluster.only(0, "admin").status().await.unwrap();
    assert!(is_untouched(&status, 3), "{status:?}");

    // One of its two peers can go.
    succeed(&mut cluster.command(0, "admin", &["drain", &status.peers[2].peer]));
    cluster.status_where(0, |status| is_untouched(status, 2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_can_be_called_off_when_another_machine_dies() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    // It keeps a document that was used just now, which gives the other machine time to die.
    let reader = cluster.only(1, "Lee").doc(doc.id());
    reader.read().await.unwrap();
    succeed(&mut cluster.command(0, "admin", &["drain", "m1", "--no-wait"]));
    cluster.kill([2]);
    cluster.hindered(1, Some(NotReady::Draining)).await;

    succeed(&mut cluster.command(0, "admin", &["drain", "m1", "--cancel"]));
    cluster.hindered(1, None).await;
    replace(&doc, "30", "60").await;
    cluster.status_where(1, |status| is_untouched(status, 3)).await;
}
