//! What the Rust client's live session says of its edits is so.

use std::time::{Duration, Instant};

use retract_client::api::Code;
use retract_client::live::{Hello, PeerMessage, Session};

use crate::cluster::{Cluster, SOON, replace, splice};

const TERMS: &str = "Pay within 30 days.";

#[tokio::test(flavor = "multi_thread")]
async fn a_session_goes_on_in_a_new_run_after_a_refusal() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", TERMS).await;
    let mut session = Session::follow(&doc, Hello::default()).await.unwrap();
    let run = session.open("", true).await.unwrap();
    doc.close_run(&run, &Default::default()).await.unwrap();
    session.edit(vec![splice(0, 0, "1. ")]).await.unwrap();
    let error = session.flush().await.unwrap_err();
    assert_eq!((error.code(), error.is_uncertain()), (Some(Code::RunClosed), false));
    assert_eq!(session.edit(vec![splice(3, 0, "x")]).await.unwrap_err().code(), Some(Code::RunClosed));
    session.open("", true).await.unwrap();
    session.edit(vec![splice(0, 0, "1. ")]).await.unwrap();
    let base = session.flush().await.unwrap();
    assert_eq!(doc.read().await.unwrap().text, "1. Pay within 30 days.");

    // The second edit is on its way before the first is refused, or else is never sent.
    session.edit_at(Some(&base), vec![splice(900, 0, "x")]).await.unwrap();
    let is_sent = session.edit_at(Some(&base), vec![splice(0, 1, "2")]).await.is_ok();
    assert_eq!(session.flush().await.is_err_and(|error| error.is_uncertain()), is_sent);
    session.flush().await.unwrap();
    assert_eq!(doc.read().await.unwrap().text, format!("{}. {TERMS}", 1 + u8::from(is_sent)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_only_follows_leaves_a_hung_peer() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", TERMS).await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    let mut session = Session::follow(&doc, Hello::default()).await.unwrap();
    session.next(Instant::now()).await.unwrap();
    cluster.freeze(0);
    replace(&cluster.only(1, "ben").doc(doc.id()), "30", "ninety").await;
    for _ in 0..120 {
        if let Some((PeerMessage::Welcome(welcome), _)) =
            session.next(Instant::now() + Duration::from_millis(500)).await.unwrap()
        {
            return assert!(serde_json::to_string(&welcome).unwrap().contains("ninety"));
        }
    }
    panic!("it has stayed for a minute");
}
