//! Requests to a peer that holds no copy of the document.

use retract_client::api::{self, live};

use crate::cluster::{Cluster, SOON, replace};

/// A document on five peers: its ID, the indices of its replicas, and a peer that is none of them.
async fn placed(cluster: &Cluster) -> (String, Vec<usize>, usize) {
    let about = cluster.import("Terms", "Pay within 30 days.").await.brief().await.unwrap();
    let index = |replica: &api::Replica| cluster.peers.iter().position(|peer| peer.url == replica.url).unwrap();
    let replicas: Vec<usize> = about.replicas.iter().map(index).collect();
    let outsider = (0..cluster.peers.len()).find(|peer| !replicas.contains(peer)).unwrap();
    cluster.agreed(&about.id, replicas.clone(), SOON).await;
    (about.id, replicas, outsider)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_socket_works_through_a_peer_without_a_copy() {
    let cluster = Cluster::start(5).await;
    let (id, replicas, outsider) = placed(&cluster).await;
    let doc = cluster.only(outsider, "Lee").doc(&id);
    let (welcome, _sender, mut receiver) = doc.live(live::Hello::default()).await.unwrap();
    assert_eq!(welcome.text.as_deref(), Some("Pay within 30 days."));
    assert!(welcome.replicas.iter().any(|replica| replica.peer == welcome.peer));

    replace(&cluster.only(replicas[2], "Kim").doc(&id), "30", "60").await;
    let typed = |message| matches!(message, live::PeerMessage::Change(change) if change.patches.iter().any(|patch| patch.insert == "60"));
    while !typed(receiver.next().await.unwrap()) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_is_answered_whichever_replica_has_gone_silent() {
    for silent in 0..3 {
        let cluster = Cluster::start(5).await;
        let (id, replicas, outsider) = placed(&cluster).await;
        let doc = cluster.only(outsider, "Lee").doc(&id);
        replace(&doc, "30", "60").await;
        cluster.agreed(&id, replicas.clone(), SOON).await;
        cluster.freeze(replicas[silent]);
        assert_eq!(doc.read().await.unwrap().text, "Pay within 60 days.");
        replace(&doc, "60", "45").await;
    }
}
