//! Where the client sends a request again, shown with scripted peers.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use retract_client::{Client, Error, api};
use serde_json::{Value, json};

const SAVED: Option<(u16, &str)> =
    Some((200, r#"{"change":"c","run":"r","version":"v","saved":true,"changed":true,"repeated":false}"#));
const CATCHING_UP: Option<(u16, &str)> = Some((503, r#"{"error":{"code":"catching_up","message":""}}"#));
const HEALTH: [&str; 2] = [r#"{"ready":false,"peers":3}"#, r#"{"ready":true,"peers":3}"#];
/// Takes the request, and dies before it answers.
const HANGS_UP: Option<(u16, &str)> = None;

/// The body and the query of each request.
type Requests = Receiver<(String, String)>;

/// A peer that gives these replies in turn and then stops listening. Returns its URL and what it gets.
fn peer(
    replies: impl IntoIterator<Item = Option<(u16, &'static str)>> + Send + 'static,
    is_ready: Option<bool>,
) -> (String, Requests) {
    peer_on("a", replies, is_ready)
}

fn peer_on(
    machine: &'static str,
    replies: impl IntoIterator<Item = Option<(u16, &'static str)>> + Send + 'static,
    is_ready: Option<bool>,
) -> (String, Requests) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, bodies) = channel();
    std::thread::spawn(move || {
        let (mut replies, mut silent) = (replies.into_iter().peekable(), Vec::new());
        while replies.peek().is_some() {
            let mut stream = BufReader::new(listener.accept().unwrap().0);
            let head: Vec<_> =
                (&mut stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            let reply = length.map_or(Some(is_ready.map_or((0, ""), |it| (200, HEALTH[usize::from(it)]))), |length| {
                let query = head[0].split(' ').nth(1).unwrap().split('?').nth(1).unwrap_or_default();
                sender.send((std::io::read_to_string((&mut stream).take(length)).unwrap(), query.into())).unwrap();
                replies.next().unwrap()
            });
            match reply {
                Some((0, _)) => silent.push(stream),
                Some((status, body)) => {
                    let head = format!("HTTP/1.1 {status} X\r\nconnection: close\r\nretract-machine: {machine}");
                    _ = write!(stream.get_mut(), "{head}\r\n\r\n{body}")
                }
                None => {}
            }
        }
    });
    (url, bodies)
}

/// Sends one edit to two scripted peers. Returns the outcome, and what each of them got.
async fn edit(placed: bool, scripts: [Vec<Option<(u16, &'static str)>>; 2]) -> (Result<(), Error>, [Vec<String>; 2]) {
    let peers = scripts.map(|script| peer(script, Some(true)));
    let client = Client::new(peers.iter().map(|(url, _)| url), "token").unwrap().patience(Duration::from_secs(2));
    let edits = vec![api::Edit::Quote(api::Quote::new("a", "b"))];
    let (run, base) = (placed.then(|| "r".into()), placed.then(|| "v".into()));
    let result = client.doc("d").edit(api::EditRequest { edits, run, base, ..Default::default() }).await;
    (result.map(drop), peers.map(|(_, bodies)| bodies.try_iter().map(|(body, _)| body).collect()))
}

#[tokio::test]
async fn an_edit_moves_on_with_the_same_key() {
    for placed in [true, false] {
        let (result, [first, second]) = edit(placed, [vec![HANGS_UP], vec![SAVED]]).await;
        result.unwrap();
        assert_eq!(first, second);
        assert!(serde_json::from_str::<api::EditRequest>(&first[0]).unwrap().key.is_some());
    }
}

#[tokio::test]
async fn any_edit_moves_on_from_a_peer_that_did_not_take_it() {
    let (result, [_, second]) = edit(false, [vec![CATCHING_UP], vec![SAVED]]).await;
    assert_eq!((result.is_ok(), second.len()), (true, 1));
}

/// The table of scripted replies that every client plays.
static TABLE: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../../clients/retries.json")).unwrap());

fn scripted(script: &Value) -> (String, Requests) {
    let reply = |name: &Value| {
        let reply = TABLE["replies"][name.as_str().unwrap()].as_object()?;
        Some((reply["status"].as_u64().unwrap() as u16, reply["body"].as_str().unwrap()))
    };
    let replies: Vec<_> = script.as_array().unwrap().iter().map(reply).collect();
    let last = replies[replies.len() - 1];
    peer(
        replies.into_iter().chain(std::iter::repeat(last)),
        (script[0] != "is out of reach").then(|| script[0] != "cut off"),
    )
}

#[tokio::test]
async fn scripted_replies_end_as_for_every_client() {
    for case in TABLE["cases"].as_array().unwrap() {
        let peers = [0, 1].map(|index| scripted(&case["peers"][index]));
        let patience = Duration::from_millis(if case["sent"].is_null() { 100 } else { 15_000 });
        let client = Client::new(peers.iter().map(|(url, _)| url), "token").unwrap().patience(patience);
        let result = client.doc("d").rename(api::Rename::default()).await;
        let uncertain = result.as_ref().is_err_and(Error::is_uncertain);
        assert!(case["uncertain"].is_null() || case["uncertain"] == uncertain, "{case}");
        let (outcome, code) = match result {
            Ok(receipt) => (if receipt.saved { "saved" } else { "unsaved" }, None),
            Err(error) if error.retry_after() == Some(Duration::from_millis(1)) => ("overloaded", None),
            Err(error) if error.is_transient() => ("gave up", None),
            Err(error) if error.to_string().contains("is not a Retract peer") => ("not a peer", None),
            Err(error) => ("refused", Some(error.code().unwrap())),
        };
        assert_eq!(case["outcome"], outcome, "{case}");
        assert!(case["code"].is_null() || case["code"] == json!(code), "{case}: {code:?}");
        let got: [(Vec<_>, Vec<_>); 2] = peers.map(|(_, requests)| requests.try_iter().unzip());
        assert!(case["queries"].is_null() || case["queries"] == json!([got[0].1, got[1].1]), "{case}: {got:?}");
        let bodies = got.map(|(bodies, _)| bodies);
        assert!(bodies.concat().windows(2).all(|pair| pair[0] == pair[1]), "{case}");
        assert!(case["sent"].is_null() || case["sent"] == json!(bodies.each_ref().map(Vec::len)), "{case}: {bodies:?}");
    }
}

/// A peer that gives every call this reply, naming another. Returns its URL, and whether each call was movable.
fn naming(status: u16, body: &'static str, fitter: &str) -> (String, Receiver<bool>) {
    let (listener, (sender, calls)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let reply = format!("HTTP/1.1 {status} X\r\nconnection: close\r\nretract-elsewhere: {fitter}\r\n\r\n{body}");
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            let head =
                Vec::from_iter(BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            if head.first().is_some_and(|line| !line.contains("/health")) {
                sender.send(head.iter().any(|line| line.starts_with("retract-movable"))).unwrap();
            }
            stream.write_all(reply.as_bytes()).ok();
        }
    });
    (url, calls)
}

#[tokio::test]
async fn calls_go_to_the_peer_that_a_reply_names_and_each_moves_once() {
    const PINS: &str = r#"{"docs":[]}"#;
    for ((status, body), expected) in [((200, PINS), &[true][..]), (CATCHING_UP.unwrap(), &[false, true])] {
        let fit = naming(200, PINS, "");
        let unfit = naming(status, body, &fit.0);
        let client = Client::new([&unfit.0], "token").unwrap();
        client.pins().await.and(client.pins().await).unwrap();
        assert_eq!([unfit, fit].map(|(_, calls)| Vec::from_iter(calls.try_iter())), [&[true], expected]);
    }
}

#[tokio::test]
async fn a_call_leaves_a_machine_that_lacks_changes_however_many_peers_it_has() {
    let lacking = Some((409, r#"{"error":{"code":"missing_changes","message":""}}"#));
    for is_ready in [false, true] {
        let mut peers = Vec::from_iter((0..10).map(|_| peer_on("a", [lacking, lacking], Some(is_ready))));
        peers.push(peer_on("b", [SAVED], Some(true)));
        let client = Client::new(peers.iter().map(|(url, _)| url), "token").unwrap();
        client.doc("d").rename(api::Rename::default()).await.unwrap();
        let asked = Vec::from_iter(peers.iter().map(|(_, requests)| requests.try_iter().count()));
        assert_eq!(asked, [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
    }
}
