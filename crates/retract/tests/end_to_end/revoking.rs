//! A revocation is saved like an edit, and a peer that was away hears of it before it lets anyone in.

use std::time::Duration;

use retract_client::api::live::{ClientMessage, Hello, LiveEdit};
use retract_client::{Client, api};

use crate::cluster::{Cluster, SOON, eventually, fail, replace, splice, succeed};
use crate::line::Line;

fn bearer(cluster: &Cluster, peer: usize, token: &str) -> Client {
    cluster.only(peer, "nobody").with_token(token)
}

/// Several callers keep trying the peer until each is refused. None may get through.
async fn assert_never_let_in(client: Client, doc: &str) {
    let try_until_refused = async |reads: bool| {
        let began = std::time::Instant::now();
        while began.elapsed() < SOON {
            let outcome = if reads { client.doc(doc).read().await.map(drop) } else { client.me().await.map(drop) };
            if outcome.expect_err("a revoked token was honoured").code() == Some(api::Code::Unauthorized) {
                return;
            }
        }
        panic!("it was never refused");
    };
    futures_util::future::join_all([true, false, true, false].map(try_until_refused)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_is_saved_on_two_machines_and_names_those_that_have_not_confirmed() {
    let mut cluster = Cluster::start(3).await;
    let tokens = ["Lee", "Kim", "Max"].map(|author| cluster.token(author));
    let request = |token: &str| api::Revoke { token: token.into(), ..Default::default() };
    let everywhere = cluster.only(0, "admin").revoke(&request(&tokens[0])).await.unwrap();
    assert_eq!((everywhere.saved, everywhere.unconfirmed), (true, vec![]));

    cluster.kill([2]);
    let on_two = cluster.only(0, "admin").revoke(&request(&tokens[1])).await.unwrap();
    assert_eq!((on_two.saved, on_two.unconfirmed), (true, vec!["m2".to_owned()]));

    cluster.kill([1]);
    let printed = fail(&mut cluster.command(0, "admin", &["revoke", &tokens[2]]), 3);
    assert!(printed.contains("on one machine only") && printed.contains("not confirmed by m1, m2"), "{printed}");

    cluster.kill([0]);
    cluster.spawn(1);
    assert_never_let_in(bearer(&cluster, 1, &tokens[1]), &"0".repeat(32)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laptops_token_is_known_by_its_id_once_the_laptop_has_linked() {
    let mut cluster = Cluster::start(2).await;
    let (_, _, token) = cluster.start_laptop().await;
    cluster.status_where(0, |status| status.peers.len() == 3).await;
    let id = retract_peer::access::Claims::unverified(&token).unwrap().id;
    let printed = succeed(&mut cluster.command(0, "admin", &["revoke", &id]));
    assert_eq!(printed.trim(), format!("Revoked the token {id} of Lee."));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_returning_peer_lets_no_revoked_token_in() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    for empty_disk in [false, false, true] {
        let token = cluster.token("Lee");
        cluster.kill([2]);
        succeed(&mut cluster.command(0, "admin", &["revoke", &token]));
        replace(&doc, "Pay", "Then Pay").await;
        if empty_disk {
            std::fs::remove_dir_all(&cluster.peers[2].dir).unwrap();
        }
        cluster.spawn(2);
        assert_never_let_in(bearer(&cluster, 2, &token), doc.id()).await;
        cluster.only(2, "Kim").me().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_wakes_lets_no_revoked_token_in() {
    let cluster = Cluster::start(3).await;
    let (doc, token) = (cluster.import("Terms", "Pay within 30 days.").await, cluster.token("Lee"));
    cluster.agreed(doc.id(), 0..3, SOON).await;
    cluster.freeze(2);
    // Until its links have been given up, the revocation would be waiting in its sockets.
    tokio::time::sleep(Duration::from_secs(4)).await;
    succeed(&mut cluster.command(0, "admin", &["revoke", &token]));
    let thaw = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.thaw(2);
    };
    tokio::join!(assert_never_let_in(bearer(&cluster, 2, &token), doc.id()), thaw);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_was_waiting_when_its_token_was_revoked_is_refused() {
    let mut cluster = Cluster::start(3).await;
    let (doc, token) = (cluster.import("Terms", "Pay within 30 days.").await, cluster.token("Lee"));
    cluster.agreed(doc.id(), 0..3, SOON).await;
    cluster.split(&[2]);
    replace(&doc, "30", "60").await;
    let after = Some(doc.read().await.unwrap().version);
    let waiting = bearer(&cluster, 2, &token).doc(doc.id());
    let waiting = waiting.reading(api::Read { after, wait_ms: Some(30_000), ..Default::default() });
    let read = tokio::spawn(async move { waiting.read().await });
    succeed(&mut cluster.command(0, "admin", &["revoke", &token]));

    // Cut off, it honours the token and says why that is no proof.
    cluster.hindered(2, Some(api::NotReady::CutOff)).await;
    assert!(bearer(&cluster, 2, &token).me().await.unwrap().cut_off);
    cluster.cut(false);
    assert_eq!(read.await.unwrap().unwrap_err().code(), Some(api::Code::Unauthorized));
    cluster.hindered(2, None).await;

    cluster.kill(0..3);
    cluster.spawn(2);
    assert!(eventually(SOON, async || cluster.only(2, "Kim").me().await).await.cut_off);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_that_has_lost_its_disk_lets_no_revoked_token_in() {
    let mut cluster = Cluster::start(3).await;
    let (doc, token) = (cluster.import("Terms", "Pay within 30 days.").await, cluster.token("Lee"));
    succeed(&mut cluster.command(0, "admin", &["revoke", &token]));
    cluster.kill([0]);
    std::fs::remove_dir_all(&cluster.peers[0].dir).unwrap();
    cluster.spawn_joining(0, &[]);
    assert_never_let_in(bearer(&cluster, 0, &token), doc.id()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomer_tries_every_address_before_it_lets_anyone_in() {
    let mut cluster = Cluster::start(3).await;
    let (doc, token) = (cluster.import("Terms", "Pay within 30 days.").await, cluster.token("Lee"));
    succeed(&mut cluster.command(0, "admin", &["revoke", &token]));
    (0..2).for_each(|peer| cluster.freeze(peer));
    // Each has its own order of trying them.
    let mut clients = Vec::new();
    for _ in 0..4 {
        let newcomer = cluster.plan_server().await;
        cluster.spawn(newcomer);
        clients.push(bearer(&cluster, newcomer, &token));
    }
    futures_util::future::join_all(clients.into_iter().map(|client| assert_never_let_in(client, doc.id()))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_returns_behind_a_long_link_lets_no_revoked_token_in() {
    let mut cluster = Cluster::start(3).await;
    let (doc, token) = (cluster.import("Terms", "Pay within 30 days.").await, cluster.token("Lee"));
    cluster.agreed(doc.id(), 0..3, SOON).await;
    cluster.kill([2]);
    succeed(&mut cluster.command(0, "admin", &["revoke", &token]));
    (0..3).for_each(|peer| cluster.slow_way_to(peer, &Line::new(100.0, Duration::from_secs(2))));
    cluster.spawn(2);
    assert_never_let_in(bearer(&cluster, 2, &token), doc.id()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_wakes_takes_no_typing_that_waited_in_a_revoked_tokens_socket() {
    tokio::join!(wake_to_a_revoked_tokens_typing(3), wake_to_a_revoked_tokens_typing(2));
}

async fn wake_to_a_revoked_tokens_typing(peers: usize) {
    let (cluster, sleeper) = (Cluster::start(peers).await, peers - 1);
    let (doc, token) = (cluster.import("Terms", "Pay within 30 days.").await, cluster.token("Lee"));
    let lees = bearer(&cluster, sleeper, &token).doc(doc.id());
    let run = eventually(SOON, async || lees.start_run("Typing").await).await;
    let (_, mut sender, mut receiver) = lees.live(Hello::default()).await.unwrap();
    cluster.freeze(sleeper);
    tokio::time::sleep(Duration::from_secs(4)).await;
    let revoked = cluster.only(0, "admin").revoke(&api::Revoke { token, ..Default::default() }).await.unwrap();
    assert_eq!(revoked.saved, peers > 2);
    let (base, splices) = (Some(run.base.clone()), vec![splice(0, 0, "Never ").into()]);
    let edit = LiveEdit { n: 1, run: Some(run.id.clone()), base, splices, ..LiveEdit::default() };
    sender.send([&ClientMessage::Edit(edit)]).await.unwrap();
    cluster.thaw(sleeper);
    tokio::time::timeout(SOON, async { while receiver.next().await.is_ok() {} }).await.unwrap();
    assert_eq!(cluster.agreed(doc.id(), 0..peers, SOON).await.text, "Pay within 30 days.");
}
