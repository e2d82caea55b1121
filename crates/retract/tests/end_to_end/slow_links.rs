//! A slow link is slow, not dead. Nothing here is timed: the tests look at order, at bytes and at lost links.

use std::time::Duration;

use retract_client::api::{self, live};
use retract_client::live::Session;
use retract_client::{Client, Doc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, SOON, eventually, replace, splice};
use crate::line::Line;
use crate::relay::Relay;

fn thin() -> Line {
    Line::new(1.0, Duration::ZERO)
}

fn long() -> Line {
    Line::new(100.0, Duration::from_secs(2))
}

/// Words that do not compress away.
pub fn prose(chars: usize) -> String {
    let letter = |at: u64| match at % 8 {
        7 => ' ',
        _ => char::from(b'a' + ((at * at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as u8 % 26),
    };
    (0..chars as u64).map(letter).collect()
}

/// Does not wait for the paste to be saved. Gives its version.
async fn paste(doc: &Doc, text: &str) -> String {
    let edits = vec![api::Edit::Splice(splice(0, 0, text))];
    let base = Some(doc.brief().await.unwrap().version);
    doc.edit(api::EditRequest { edits, base, wait_ms: Some(0), ..Default::default() }).await.unwrap().version
}

async fn holds(doc: &Doc, version: &str) -> Result<api::Doc, retract_client::Error> {
    doc.reading(api::Read { after: Some(version.into()), wait_ms: Some(0), ..Default::default() }).brief().await
}

fn assert_no_link_was_lost(cluster: &Cluster) {
    for peer in &cluster.peers {
        let log = std::fs::read_to_string(peer.dir.with_extension("log")).unwrap();
        assert!(!log.contains("link down"), "{log}");
    }
}

/// Three servers and a laptop, on which Lee has pinned these texts.
async fn with_laptop(texts: &[&str]) -> (Cluster, usize, Client, Vec<String>) {
    let mut cluster = Cluster::start(3).await;
    let (laptop, _, token) = cluster.start_laptop().await;
    let lee = Client::new([&cluster.peers[laptop].url], &token).unwrap().fixed();
    let mut ids = Vec::new();
    for text in texts {
        ids.push(cluster.import("Terms", text).await.id().to_owned());
        lee.pin(ids.last().unwrap(), true).await.unwrap();
    }
    (cluster, laptop, lee, ids)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laptops_small_edit_is_saved_ahead_of_its_paste_and_the_paste_travels_once_to_each_home() {
    let ((cluster, laptop, lee, ids), line) = (with_laptop(&["Long.", "Pay within 30 days."]).await, thin());
    cluster.put_behind(laptop, &line);
    let pasted = paste(&lee.doc(&ids[0]), &prose(300_000)).await;
    replace(&lee.doc(&ids[1]), "30", "60").await;
    let at = |server| cluster.only(server, "admin").doc(&ids[0]);
    assert!(holds(&at(0), &pasted).await.is_err());
    for server in 0..3 {
        eventually(SOON, async || holds(&at(server), &pasted).await).await;
    }
    replace(&lee.doc(&ids[0]), "Long", "Longer").await;
    assert!(line.out.carried_bytes() < 4 * 300_000, "{}", line.out.carried_bytes());
    assert_no_link_was_lost(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_behind_a_thin_line_gets_small_edits_while_a_large_one_arrives() {
    let (cluster, line) = (Cluster::start(3).await, thin());
    let (large, small) = (cluster.import("Large", "Long.").await, cluster.import("Small", "Pay in 30 days.").await);
    cluster.agreed(large.id(), 0..3, SOON).await;
    cluster.agreed(small.id(), 0..3, SOON).await;
    cluster.put_behind(2, &line);
    let pasted = paste(&large, &prose(600_000)).await;
    replace(&small, "30", "60").await;
    let version = small.brief().await.unwrap().version;
    let far = |doc: &Doc| cluster.only(2, "admin").doc(doc.id());
    eventually(SOON, async || holds(&far(&small), &version).await).await;
    assert!(holds(&far(&large), &pasted).await.is_err());
    eventually(SOON, async || holds(&far(&large), &pasted).await).await;
    assert!(line.back.carried_bytes() < 2 * 650_000, "{}", line.back.carried_bytes());
    assert_no_link_was_lost(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_request_and_a_large_reply_are_passed_on_over_a_thin_line() {
    let ((cluster, laptop, lee, _), text) = (with_laptop(&[]).await, prose(400_000));
    let doc = lee.patience(Duration::ZERO).doc(cluster.import("Long", "").await.id());
    let line = Line::new(0.6, Duration::ZERO);
    cluster.put_behind(laptop, &line);
    paste(&doc, &text).await;
    assert!(doc.read().await.unwrap().text == text);
    assert!(line.out.carried_bytes().max(line.back.carried_bytes()) < 500_000, "it was sent again, or fetched");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laptop_joins_reads_pins_and_saves_with_round_trips_of_two_seconds() {
    let (mut cluster, laptop, lee, _) = with_laptop(&[]).await;
    let id = cluster.import("Terms", "Pay within 30 days.").await.id().to_owned();
    cluster.kill([laptop]);
    cluster.cut(true);
    cluster.spawn(laptop);
    cluster.put_behind(laptop, &long());
    cluster.cut(false);
    let doc = lee.clone().patience(SOON).doc(&id);
    assert_eq!(doc.read().await.unwrap().text, "Pay within 30 days.");
    lee.clone().patience(SOON).pin(&id, true).await.unwrap();
    let pasted = paste(&doc, &prose(50_000)).await;
    eventually(SOON, async || holds(&cluster.only(0, "admin").doc(&id), &pasted).await).await;
    let log = std::fs::read_to_string(cluster.peers[laptop].dir.with_extension("log")).unwrap();
    assert!(!log.contains("link down"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_whose_dials_cross_on_a_long_line_settle_on_one_link() {
    let mut cluster = Cluster::start(3).await;
    let id = cluster.import("Terms", "Pay within 30 days.").await.id().to_owned();
    cluster.agreed(&id, 0..3, SOON).await;
    cluster.kill([2]);
    cluster.cut(true);
    cluster.spawn(2);
    cluster.put_behind(2, &long());
    cluster.cut(false);
    let far = cluster.client(2, "Lee").fixed().patience(SOON);
    replace(&far.doc(&id), "30", "60").await;
    let lost =
        || std::fs::read_to_string(cluster.peers[2].dir.with_extension("log")).unwrap().matches("link down").count();
    let before = lost();
    replace(&far.doc(&id), "60", "45").await;
    let list = far.docs(&api::ListDocs::default()).await.unwrap();
    assert_eq!((list.docs.len(), list.unreachable.len(), lost()), (1, 0, before));
}

/// A client of peer 0 alone, and the relay that is its way there.
async fn client_behind(cluster: &Cluster, line: &Line) -> (Client, Relay) {
    let relay = Relay::to(cluster.peers[0].url.trim_start_matches("http://").into()).await;
    relay.slow(None, line);
    (Client::new([format!("http://{}", relay.address)], &cluster.token("Lee")).unwrap().fixed(), relay)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_paste_crosses_a_thin_line_once_and_so_does_a_long_welcome() {
    let (cluster, line, text) = (Cluster::start(3).await, thin(), prose(300_000));
    let (client, _relay) = client_behind(&cluster, &line).await;
    let doc = client.doc(cluster.import("Terms", "").await.id());
    let run = doc.start_run("Pasting").await.unwrap();
    let mut session = Session::start(&doc, &run.id, &run.base).await.unwrap();
    session.edit(vec![splice(0, 0, &text)]).await.unwrap();
    tokio::time::timeout(SOON, session.flush()).await.unwrap().unwrap();
    assert!(line.out.carried_bytes() < 330_000, "{}", line.out.carried_bytes());

    // Longer than a silent peer is waited for.
    paste(&cluster.client(0, "Kim").doc(doc.id()), &prose(1_300_000)).await;
    let (welcome, ..) = client.patience(Duration::ZERO).doc(doc.id()).live(live::Hello::default()).await.unwrap();
    assert_eq!(welcome.text.unwrap().len(), 1_600_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_stall_of_the_peer_does_not_make_a_live_paste_cross_a_thin_line_again() {
    let (cluster, line) = (Cluster::start(3).await, thin());
    let (client, _relay) = client_behind(&cluster, &line).await;
    let doc = client.doc(cluster.import("Terms", "").await.id());
    let run = doc.start_run("Pasting").await.unwrap();
    let mut session = Session::start(&doc, &run.id, &run.base).await.unwrap();
    cluster.freeze(0);
    session.edit(vec![splice(0, 0, &prose(300_000))]).await.unwrap();
    let thaw = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.thaw(0);
    };
    tokio::join!(tokio::time::timeout(SOON, session.flush()), thaw).0.unwrap().unwrap();
    assert!(line.out.carried_bytes() < 330_000, "{}", line.out.carried_bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_far_client_learns_its_distance_and_stops_giving_healthy_peers_up() {
    let (cluster, lines) = (Cluster::start(3).await, [long(), long()]);
    let id = cluster.import("Terms", "Pay.").await.id().to_owned();
    let ((_, first), (_, second)) =
        (client_behind(&cluster, &lines[0]).await, client_behind(&cluster, &lines[1]).await);
    let urls = [&first, &second].map(|relay| format!("http://{}", relay.address));
    let doc = Client::new(urls, &cluster.token("Lee")).unwrap().fixed().doc(&id);
    doc.read().await.unwrap();
    let before = lines[0].out.carried_bytes();
    for _ in 0..2 {
        doc.read().await.unwrap();
    }
    assert_eq!(lines[0].out.carried_bytes(), before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hello_that_is_held_up_is_not_taken_for_a_bad_token() {
    let cluster = Cluster::start(3).await;
    let id = cluster.import("Terms", "Pay.").await.id().to_owned();
    let request = format!(
        "GET /v1/docs/{id}/live HTTP/1.1\r\nHost: peer\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    );
    // A text frame with a mask of zeros, which leaves it as it is.
    let hello = format!(r#"{{"hello": {{"token": "{}"}}}}{:>40000}"#, cluster.token("Lee"), "");
    let frame = [&[0x81, 0xfe][..], &(hello.len() as u16).to_be_bytes(), &[0; 4], hello.as_bytes()].concat();
    let outcome = async |parts: usize| {
        let mut socket = TcpStream::connect(cluster.peers[0].url.trim_start_matches("http://")).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        for part in frame.chunks(frame.len().div_ceil(11)).take(parts) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            socket.write_all(part).await.unwrap();
        }
        let mut heard = Vec::new();
        loop {
            assert!(socket.read_buf(&mut heard).await.unwrap() > 0);
            let text = String::from_utf8_lossy(&heard);
            if let Some(word) = ["welcome", "unavailable", "unauthorized"].into_iter().find(|it| text.contains(it)) {
                return word;
            }
        }
    };
    assert_eq!(tokio::join!(outcome(0), outcome(11)), ("unavailable", "welcome"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_million_characters_are_pinned_over_a_thin_line() {
    let ((cluster, laptop, lee, _), line, text) = (with_laptop(&[]).await, thin(), prose(1_000_000));
    let doc = cluster.import("Long", &text).await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    cluster.put_behind(laptop, &line);
    lee.clone().patience(Duration::ZERO).pin(doc.id(), true).await.unwrap();
    assert_no_link_was_lost(&cluster);
    cluster.cut(true);
    let offline = lee.doc(doc.id()).reading(api::Read { stale: true, ..Default::default() });
    assert!(offline.read().await.unwrap().text == text);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laptops_edit_is_saved_although_the_homes_are_far_from_each_other() {
    let (cluster, _, lee, ids) = with_laptop(&["Pay within 30 days."]).await;
    (0..3).for_each(|server| cluster.slow_way_to(server, &long()));
    for server in 0..3 {
        let doc = cluster.only(server, "admin").doc(&ids[0]);
        let is_alone = |doc: api::Doc| doc.replicas.iter().filter(|it| it.in_touch && it.machine != "m3").count() == 1;
        eventually(SOON, async || doc.brief().await.is_ok_and(is_alone).then_some(()).ok_or("still near")).await;
    }
    let (edits, doc) = (vec![api::Edit::Splice(splice(0, 0, "Then "))], lee.doc(&ids[0]));
    let base = Some(doc.brief().await.unwrap().version);
    assert!(
        doc.edit(api::EditRequest { edits, base, wait_ms: Some(30_000), ..Default::default() }).await.unwrap().saved
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_create_that_is_retried_on_a_new_disk_far_away_does_not_pass_for_the_whole_document() {
    let mut cluster = Cluster::start(3).await;
    let (title, text, key) = ("Terms".into(), "Pay within 30 days.".into(), Some("import".into()));
    let request = api::CreateDoc { title, text, key, ..Default::default() };
    let (doc, _) = cluster.client(0, "importer").create(request.clone()).await.unwrap();
    replace(&doc, "30", "60").await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    cluster.wipe([2]);
    (0..3).for_each(|server| cluster.slow_way_to(server, &long()));
    cluster.spawn(2);
    cluster.ready(2).await;
    let retry = api::CreateDoc { wait_ms: Some(0), ..request };
    let (again, _) = eventually(SOON, async || cluster.only(2, "importer").create(retry.clone()).await).await;
    assert_eq!(again.read().await.unwrap().text, "Pay within 60 days.");
}
