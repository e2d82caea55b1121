//! Where the client sends a request again, shown with scripted peers.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use retract_client::api::{self, Code};
use retract_client::{Client, Error};

const SAVED: Option<(u16, &str)> =
    Some((200, r#"{"change":"c","run":"r","version":"v","saved":true,"changed":true,"repeated":false}"#));
const CATCHING_UP: Option<(u16, &str)> = Some((503, r#"{"error":{"code":"catching_up","message":""}}"#));
const NO_MATCH: Option<(u16, &str)> = Some((409, r#"{"error":{"code":"no_match","message":""}}"#));
const BUSY: Option<(u16, &str)> = Some((429, r#"{"error":{"code":"rate_limited","message":"","retry_after_ms":1}}"#));
/// Takes the request, and dies before it answers.
const HANGS_UP: Option<(u16, &str)> = None;

/// A peer that gives these replies in turn and then stops listening. Returns its URL and the bodies that it gets.
fn peer(replies: Vec<Option<(u16, &'static str)>>) -> (String, Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, bodies) = channel();
    std::thread::spawn(move || {
        for reply in replies {
            let mut stream = BufReader::new(listener.accept().unwrap().0);
            let head: Vec<_> = (&mut stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).unwrap();
            sender.send(std::io::read_to_string((&mut stream).take(length)).unwrap()).unwrap();
            if let Some((status, body)) = reply {
                write!(stream.get_mut(), "HTTP/1.1 {status} X\r\nconnection: close\r\n\r\n{body}").unwrap();
            }
        }
    });
    (url, bodies)
}

/// Sends one edit to two scripted peers. Returns the outcome, and what each of them got.
async fn edit(placed: bool, scripts: [Vec<Option<(u16, &'static str)>>; 2]) -> (Result<(), Error>, [Vec<String>; 2]) {
    let peers = scripts.map(peer);
    let client = Client::new(peers.iter().map(|(url, _)| url), "token").unwrap().patience(Duration::from_secs(2));
    let edits = vec![api::Edit::Quote(api::Quote { find: "a".into(), replace: "b".into(), clause: None })];
    let (run, base) = (placed.then(|| "r".into()), placed.then(|| "v".into()));
    let result = client.doc("d").edit(api::EditRequest { edits, run, base, ..Default::default() }).await;
    (result.map(drop), peers.map(|(_, bodies)| bodies.try_iter().collect()))
}

#[tokio::test]
async fn an_edit_with_run_and_base_moves_on_with_the_same_key() {
    let (result, [first, second]) = edit(true, [vec![HANGS_UP], vec![SAVED]]).await;
    result.unwrap();
    assert_eq!(first, second);
    assert!(serde_json::from_str::<api::EditRequest>(&first[0]).unwrap().key.is_some());
}

#[tokio::test]
async fn an_edit_without_them_stays_with_the_peer_that_may_have_it() {
    let (result, [first, second]) = edit(false, [vec![HANGS_UP, SAVED], vec![SAVED]]).await;
    result.unwrap();
    assert_eq!((&first[0], second.len()), (&first[1], 0));

    let (result, [_, second]) = edit(false, [vec![HANGS_UP], vec![SAVED]]).await;
    assert!(matches!(result, Err(Error::Unreachable { sent: true, .. })), "{result:?}");
    assert!(second.is_empty());
}

#[tokio::test]
async fn any_edit_moves_on_from_a_peer_that_did_not_take_it() {
    let (result, [_, second]) = edit(false, [vec![CATCHING_UP], vec![SAVED]]).await;
    assert_eq!((result.is_ok(), second.len()), (true, 1));
}

#[tokio::test]
async fn a_refusal_is_final_and_a_rate_limit_is_not_dodged() {
    let (result, [first, second]) = edit(true, [vec![BUSY, NO_MATCH], vec![SAVED]]).await;
    assert_eq!((result.unwrap_err().code(), first.len(), second.len()), (Some(Code::NoMatch), 2, 0));
}
