//! Calls that reach a peer which is cut off, or behind.

use retract_client::{Client, Doc, api};

use crate::cluster::{Cluster, SOON, replace, retract, succeed};

/// Sends a request to peer 0 just after that is cut off, by a client that knows peer 1 too. Gives the name that it is saved under.
async fn across_a_cut(cluster: &Cluster, doc: &str, send: impl AsyncFn(Doc) -> api::RevertReply) -> String {
    cluster.ready(0).await;
    cluster.agreed(doc, 0..3, SOON).await;
    cluster.split(&[0]);
    let client = Client::new([&cluster.peers[0].url, &cluster.peers[1].url], &cluster.token("admin")).unwrap();
    let reply = send(client.doc(doc)).await;
    assert!(reply.saved);
    cluster.cut(false);
    cluster.agreed(doc, 0..3, SOON).await;
    for peer in 0..3 {
        assert_eq!(send(cluster.only(peer, "admin").doc(doc)).await.revert, reply.revert);
    }
    reply.revert.unwrap()
}

async fn listed(doc: &Doc) -> Vec<String> {
    doc.reverts(&api::Page::default()).await.unwrap().reverts.into_iter().map(|revert| revert.revert).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_or_an_undo_that_is_retried_elsewhere_has_one_name() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    let run = replace(&doc, "30", "60").await;
    let request = api::RevertRequest { run: Some(run.clone()), key: Some("r".into()), ..Default::default() };
    let revert = across_a_cut(&cluster, doc.id(), async |doc| doc.revert(request.clone()).await.unwrap()).await;
    assert_eq!(doc.read().await.unwrap().text, "Pay within 30 days.");
    assert_eq!(doc.run(&run).await.unwrap().reverted_by.len(), 1);

    let request = api::UndoRevert { key: Some("u".into()), ..Default::default() };
    let undo = across_a_cut(&cluster, doc.id(), async |doc| doc.undo(&revert, request.clone()).await.unwrap()).await;
    assert_eq!(listed(&doc).await, [undo, revert]);
    assert_eq!(doc.read().await.unwrap().text, "Pay within 60 days.");

    // Two requests are two reverts, although they do the same.
    for (peer, key) in ["one", "other"].into_iter().enumerate() {
        let request = api::RevertRequest { run: Some(run.clone()), key: Some(key.into()), ..Default::default() };
        cluster.only(peer, "admin").doc(doc.id()).revert(request).await.unwrap();
    }
    cluster.agreed(doc.id(), 0..3, SOON).await;
    assert_eq!(listed(&doc).await.len(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_client_and_the_commands_go_on_writing_where_no_other_peer_is_in_reach() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    let run = replace(&doc, "30", "60").await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    (1..3).for_each(|peer| cluster.freeze(peer));
    let reply = doc.revert(api::RevertRequest { run: Some(run), ..Default::default() }).await.unwrap();
    assert_eq!((reply.saved, &doc.read().await.unwrap().text[..]), (false, "Pay within 30 days."));
    cluster.command(0, "ada", &["undo", doc.id(), &reply.revert.unwrap()]).output().unwrap();
    assert_eq!(doc.read().await.unwrap().text, "Pay within 60 days.");
    (1..3).for_each(|peer| cluster.thaw(peer));
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "Pay within 60 days.");
    assert_eq!(listed(&doc).await.len(), 2);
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
    across_a_cut(&cluster, doc.id(), async |doc| doc.revert(request.clone()).await.unwrap()).await;
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "Pay within 60 days, by post.");
    assert_eq!(listed(&doc).await.len(), 2, "Kim's revert, and one take-back");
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

fn quote(find: &str, replace: &str) -> Vec<api::Edit> {
    vec![api::Edit::Quote(api::Quote::new(find, replace))]
}

/// An edit's version has only its base and itself, and a repeat's is an old one.
#[tokio::test(flavor = "multi_thread")]
async fn a_handle_comes_after_all_its_saved_writes_whichever_was_the_last() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "One. Two. Three. Four.").await;
    let (mut first, mut second) = (doc.start_run("").await.unwrap(), doc.start_run("").await.unwrap());
    let rename = api::Rename { title: "Fees".into(), key: Some("k".into()), ..Default::default() };
    doc.rename(rename.clone()).await.unwrap();
    first.edit(quote("One", "1")).await.unwrap();
    second.edit(quote("Two", "2")).await.unwrap();
    let (third, fourth) = tokio::join!(first.edit(quote("Three", "3")), second.edit(quote("Four", "4")));
    third.and(fourth).and(doc.rename(rename).await).unwrap();
    let at = api::ReadDoc { at: doc.written().after(), ..Default::default() };
    assert_eq!(doc.read_with(&at).await.unwrap().text, "1. 2. 3. 4.");

    cluster.agreed(doc.id(), 0..3, SOON).await;
    cluster.split(&[2]);
    replace(&doc, "4", "5").await;
    let stale =
        cluster.only(2, "importer").doc(doc.id()).reading(api::Read { wait_ms: Some(100), ..Default::default() });
    assert_eq!(stale.read().await.unwrap().text, "1. 2. 3. 4.");
    let stale = stale.sharing(doc.written());
    let edit = api::EditRequest { edits: quote("4", "6"), ..Default::default() };
    for refusal in [stale.read().await.unwrap_err(), stale.edit(edit).await.unwrap_err()] {
        assert_eq!(refusal.code(), Some(api::Code::MissingChanges));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_says_that_its_last_write_is_gone_after_a_restore_and_goes_on() {
    let mut cluster = Cluster::start(3).await;
    let id = cluster.import("Terms", "Pay within 30 days.").await.id().to_owned();
    cluster.agreed(&id, 0..3, SOON).await;
    let (url, token) = (cluster.peers[0].url.clone(), cluster.token("ada"));
    let command = |words: &[&str]| {
        let output = retract().args(words).args(["--url", &url, "--token", &token]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap())
    };
    let backup = cluster.key().with_file_name("backup");
    succeed(retract().args(["backup", "--dir"]).args([&cluster.peers[0].dir, &backup]));
    command(&["edit", &id, "30", "60"]);
    cluster.wipe(0..3);
    succeed(retract().args(["restore", "--dir"]).args([&cluster.peers[0].dir, &backup]));
    cluster.found(0);
    cluster.start_all().await;
    cluster.status_where(0, |status| status.safe).await;
    for is_first in [true, false] {
        let [text, warning] = command(&["cat", &id]);
        assert_eq!((text.trim(), warning.contains("is gone")), ("Pay within 30 days.", is_first));
    }
}
