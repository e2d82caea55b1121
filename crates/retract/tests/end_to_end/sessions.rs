//! What the Rust client's live session says of its edits is so.

use std::time::{Duration, Instant};

use retract_client::api::Code;
use retract_client::api::live::LiveStep;
use retract_client::live::{Hello, PeerMessage, Session};

use crate::claims::{every_claim_turns_positive, until};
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
async fn edits_on_a_change_that_no_replica_has_are_made_anew_once_all_are_in_touch() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", TERMS).await;
    let lost = cluster.import("Other", &format!("Then {TERMS}")).await.brief().await.unwrap().version;
    let run = doc.start_run("Typing").await.unwrap();
    cluster.kill([2]);
    let is_away = async || doc.brief().await.unwrap().replicas.iter().any(|replica| !replica.in_touch);
    until("it is missed", is_away).await;
    let mut session = Session::start(&doc, &run.id, &lost).await.unwrap();
    session.edit(vec![splice(16, 2, "6")]).await.unwrap();
    session.edit(vec![splice(17, 0, "0")]).await.unwrap();
    assert_eq!((session.flush().await.unwrap_err().code(), session.stranded()), (Some(Code::MissingChanges), None));

    cluster.spawn(2);
    every_claim_turns_positive(&cluster, 0..3, &[doc.id().to_owned()], TERMS).await;
    let stranded = async {
        while session.stranded().is_none() {
            session.move_on().await.unwrap();
            assert_eq!(session.flush().await.unwrap_err().code(), Some(Code::MissingChanges));
        }
    };
    tokio::time::timeout(SOON, stranded).await.unwrap();
    session.rebase(&run.base, |_, steps| match steps {
        [LiveStep::Splice(splice)] => splice.at -= 5,
        other => panic!("{other:?}"),
    });
    session.move_on().await.unwrap();
    session.flush().await.unwrap();
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "Pay within 60 days.");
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

#[tokio::test(flavor = "multi_thread")]
async fn a_session_stays_with_a_silent_peer_that_speaks_before_another_welcomes_it() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", TERMS).await;
    let mut session = Session::follow(&doc, Hello::default()).await.unwrap();
    session.open("", true).await.unwrap();

    while session.next(Instant::now()).await.unwrap().is_some() {}
    let own = cluster.peers.iter().position(|peer| peer.url == session.url()).unwrap();
    (0..3).for_each(|peer| cluster.freeze(peer));
    let n = session.edit_at(None, vec![splice(0, 0, "1. ")]).await.unwrap();
    let answered = async {
        loop {
            match session.next(Instant::now() + SOON).await.unwrap().unwrap().0 {
                PeerMessage::Change(change) if change.n == Some(n) => break,
                heard => assert!(!matches!(heard, PeerMessage::Welcome(_)), "it has moved"),
            }
        }
    };
    tokio::join!(answered, async { (tokio::time::sleep(Duration::from_secs(1)).await, cluster.thaw(own)) });
    (0..3).for_each(|peer| cluster.thaw(peer));
    session.flush().await.unwrap();
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "1. Pay within 30 days.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_only_follows_leaves_a_peer_that_is_cut_off() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", TERMS).await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    let mut session = Session::follow(&doc, Hello::default()).await.unwrap();
    session.next(Instant::now()).await.unwrap();
    let own = cluster.peers.iter().position(|peer| peer.url == session.url()).unwrap();
    cluster.split(&[own]);
    while session.url() == cluster.peers[own].url {
        session.next(Instant::now() + Duration::from_secs(130)).await.unwrap().expect("it has stayed");
    }
}
