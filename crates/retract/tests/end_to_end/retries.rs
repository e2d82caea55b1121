//! Requests that two peers take, each without hearing of the other's copy.

use retract_client::{Doc, api};

use crate::cluster::{Cluster, SOON, eventually, replace};

/// Sends a request to peers 0 and 1 while they are cut off from each other. Gives the name that each made.
async fn on_both(cluster: &Cluster, doc: &str, send: impl AsyncFn(Doc) -> api::RevertReply) -> [String; 2] {
    cluster.agreed(doc, 0..3, SOON).await;
    cluster.cut(true);
    let at = |peer| cluster.only(peer, "admin").doc(doc).reading(api::Read { stale: true, ..Default::default() });
    let names = [send(at(0)).await, send(at(1)).await].map(|reply| reply.revert.unwrap());
    cluster.cut(false);
    for name in &names {
        for peer in 0..3 {
            eventually(SOON, async || at(peer).report(name).await).await;
        }
    }
    assert_ne!(names[0], names[1]);
    names
}

async fn listed(doc: &Doc, prefix: Option<&str>) -> Vec<String> {
    let page = api::Page { prefix: prefix.map(Into::into), ..Default::default() };
    doc.reverts(&page).await.unwrap().reverts.into_iter().map(|revert| revert.revert).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_or_an_undo_that_is_retried_elsewhere_is_listed_once_and_either_name_serves() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    let run = replace(&doc, "30", "60").await;
    let revert = |key: &str| api::RevertRequest {
        run: Some(run.clone()),
        key: Some(key.into()),
        wait_ms: Some(0),
        ..Default::default()
    };
    let [first, retry] = on_both(&cluster, doc.id(), async |doc| doc.revert(revert("r")).await.unwrap()).await;
    for peer in 0..3 {
        let doc = cluster.only(peer, "admin").doc(doc.id());
        assert_eq!(listed(&doc, None).await, [&*retry]);
        assert_eq!(listed(&doc, Some(&first)).await, [&*first]);
        assert_eq!(doc.run(&run).await.unwrap().reverted_by.len(), 1);
    }

    let undo = api::UndoRevert { key: Some("u".into()), wait_ms: Some(0), ..Default::default() };
    let [_, undone] = on_both(&cluster, doc.id(), async |doc| doc.undo(&first, undo.clone()).await.unwrap()).await;
    assert_eq!(listed(&doc, None).await, [undone, retry]);
    assert_eq!(doc.read().await.unwrap().text, "Pay within 60 days.");

    // Two requests are two reverts, although they do the same.
    let keys = std::sync::Mutex::new(vec!["one", "other"]);
    let next = || revert(keys.lock().unwrap().pop().unwrap());
    on_both(&cluster, doc.id(), async |doc| doc.revert(next()).await.unwrap()).await;
    assert_eq!(listed(&doc, None).await.len(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_author_who_is_taken_back_on_two_peers_has_their_revert_lifted_once() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days, by post.").await;
    let (kim, run) = (cluster.client(0, "Kim").doc(doc.id()), replace(&doc, "30", "60").await);
    replace(&kim, "post", "fax").await;
    kim.revert(api::RevertRequest { run: Some(run), ..Default::default() }).await.unwrap();
    let request = api::RevertRequest {
        author: Some("Kim".into()),
        key: Some("k".into()),
        wait_ms: Some(3_000),
        ..Default::default()
    };
    on_both(&cluster, doc.id(), async |doc| doc.revert(request.clone()).await.unwrap()).await;
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "Pay within 60 days, by post.");
    assert_eq!(listed(&doc, None).await.len(), 2, "Kim's revert, and one take-back");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_and_a_command_leave_a_server_that_cannot_save() {
    let cluster = Cluster::start(3).await;
    let id = cluster.import("Terms", "Pay in 30 days.").await.id().to_owned();
    let doc = cluster.client(0, "typist").doc(&id);
    let run = doc.start_run("Typing").await.unwrap();
    let mut session = retract_client::live::Session::start(&doc, &run.id, &run.base).await.unwrap();
    cluster.agreed(&id, 0..3, SOON).await;
    cluster.split(&[0]);
    cluster.hindered(0, Some(api::NotReady::CutOff)).await;
    session.edit(vec![crate::cluster::splice(7, 2, "60")]).await.unwrap();
    tokio::time::timeout(SOON, session.flush()).await.expect("it stays").unwrap();
    crate::cluster::succeed(&mut cluster.command(0, "ada", &["edit", &id, "days", "weeks"]));
    assert_eq!(cluster.agreed(&id, 1..3, SOON).await.text, "Pay in 60 weeks.");
}
