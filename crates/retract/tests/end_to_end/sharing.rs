//! Changes of access that a peer was not there to see.

use std::time::Duration;

use retract_client::api;

use crate::cluster::{Cluster, SOON, eventually, fail, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_user_stays_out_after_a_partition_heals() {
    let cluster = Cluster::start(3).await;
    let (added, opened) = (cluster.import("One", "Pay.").await, cluster.import("Two", "Pay.").await);
    let share = |peer, author, doc, rest: &[&str]| cluster.command(peer, author, &[&["share", doc], rest].concat());
    for doc in [added.id(), opened.id()] {
        succeed(&mut share(0, "importer", doc, &["--only", "Eve,Lee"]));
        cluster.agreed(doc, 0..3, SOON).await;
    }
    cluster.cut(true);
    // A command would leave a peer that is slow to answer, and its change would then not be made apart from the others.
    let apart = [
        (0, "importer", added.id(), Some(&["Lee"][..])),
        (0, "importer", opened.id(), Some(&["Lee"])),
        (1, "Lee", added.id(), Some(&["Eve", "importer", "Max"])),
        (1, "Lee", opened.id(), None),
    ];
    let apart = apart.map(async |(peer, author, doc, authors)| {
        let authors = authors.map(|names| names.iter().map(|&name| name.into()).collect());
        let doc = cluster.client(peer, author).fixed().doc(doc);
        assert!(!doc.share(api::Share { authors: Some(authors), ..Default::default() }).await.unwrap().saved);
    });
    futures_util::future::join_all(apart).await;
    cluster.cut(false);
    let authors = async |doc| cluster.agreed(doc, 0..3, SOON).await.authors.unwrap();
    assert_eq!(authors(added.id()).await, ["Lee", "Max", "importer"]);
    assert_eq!(authors(opened.id()).await, ["Lee", "importer"]);
    for peer in 0..3 {
        fail(&mut cluster.command(peer, "Eve", &["print", added.id()]), 1);
        fail(&mut cluster.command(peer, "Eve", &["print", opened.id()]), 1);
    }
    let history = succeed(&mut share(2, "Max", added.id(), &["--history"]));
    for deed in ["removed Eve", "added Max", "restricted it to Eve, Lee, importer"] {
        assert!(history.contains(deed), "{history}");
    }
    assert!(fail(&mut share(2, "Max", added.id(), &["--remove", "lee"]), 1).contains("has never been on"));
    assert!(fail(&mut share(2, "Max", added.id(), &["--remove", "Max"]), 1).contains("cannot remove yourself"));
    cluster.cut(true);
    fail(&mut share(2, "Max", added.id(), &["--remove", "Lee", "--add", "Eve"]), 3);
    cluster.cut(false);
    assert_eq!(authors(added.id()).await, ["Eve", "Max", "importer"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_wakes_takes_nothing_from_a_user_who_was_removed_meanwhile() {
    let (cluster, mut docs) = (Cluster::start(3).await, Vec::new());
    for _ in 0..20 {
        let doc = cluster.import("Terms", "Pay within 30 days.").await;
        docs.push(cluster.only(2, "Eve").doc(doc.id()));
        eventually(SOON, async || docs.last().unwrap().read().await).await;
    }
    cluster.freeze(2);
    // Until its links have been given up, the removals would be waiting in its sockets.
    tokio::time::sleep(Duration::from_secs(4)).await;
    for doc in &docs {
        succeed(&mut cluster.command(0, "importer", &["share", doc.id(), "--only", "importer"]));
    }
    let edits = vec![api::Edit::Quote(api::Quote::new("30", "90"))];
    let tries = docs.iter().map(|doc| doc.edit(api::EditRequest { edits: edits.clone(), ..Default::default() }));
    let thaw = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.thaw(2);
    };
    for outcome in tokio::join!(futures_util::future::join_all(tries), thaw).0 {
        assert_eq!(outcome.unwrap_err().code(), Some(api::Code::Forbidden));
    }
}
