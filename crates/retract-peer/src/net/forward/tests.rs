//! A forwarder against stand-in replicas, each behind a wire that can go silent as a dead machine does.

use std::sync::atomic::{AtomicUsize, Ordering};

use axum::extract::WebSocketUpgrade;
use axum::routing::{any, post};
use futures_util::SinkExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_tungstenite::tungstenite::Message;

use super::*;
use crate::access::{ClusterKey, Credential};

fn secure(key: &ClusterKey) -> Secure {
    Secure::new(&Credential::Cluster(key.clone())).unwrap()
}

const BEHIND: &str = r#"{"error": {"code": "catching_up", "message": ""}}"#;

struct Replica {
    address: String,
    silent: watch::Sender<bool>,
    requests: Arc<AtomicUsize>,
}

impl Replica {
    /// Answers `POST /` with `status` and its name, `/slow` after longer than a dead peer is waited for, and echoes `/live`.
    /// The reply to `/endless` never ends.
    async fn start(key: &ClusterKey, name: &'static str, status: StatusCode) -> Self {
        let requests = Arc::new(AtomicUsize::new(0));
        let counter = requests.clone();
        let answer = async move |_: axum::Extension<Forwarded>, body: String| {
            counter.fetch_add(1, Ordering::Relaxed);
            match name {
                "behind" => (status, BEHIND.to_owned()),
                _ => (status, format!("{name}:{body}")),
            }
        };
        let echo = async |upgrade: WebSocketUpgrade| {
            upgrade.on_upgrade(async |mut socket| {
                while let Some(Ok(message)) = socket.recv().await {
                    socket.send(message).await.ok();
                }
            })
        };
        let slow = async || tokio::time::sleep(SILENCE * 2).await;
        let router = Router::new().route("/", post(answer)).route("/slow", post(slow)).route("/live", any(echo));
        let endless = async || Body::from_stream(futures_util::stream::pending::<io::Result<Bytes>>());
        let router = router.route("/endless", post(endless));

        let (inner, secure, gate) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), secure(key), key.gate());
        let (address, silent) = wire(inner.local_addr().unwrap()).await;
        tokio::spawn(async move {
            while let Ok((socket, _)) = inner.accept().await {
                if let Ok(admitted) = secure.accept(socket, &gate, |_| None).await {
                    tokio::spawn(serve(admitted.stream, router.clone(), || true));
                }
            }
        });
        Self { address, silent, requests }
    }
}

/// Relays to `target` until told to go silent, and from then on keeps its connections open and passes nothing.
async fn wire(target: std::net::SocketAddr) -> (String, watch::Sender<bool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, (silence, silent)) = (listener.local_addr().unwrap().to_string(), watch::channel(false));
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (mut far, mut silent) = (TcpStream::connect(target).await.unwrap(), silent.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = async { silent.wait_for(|&silent| silent).await.is_ok() } => std::future::pending().await,
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                }
            });
        }
    });
    (address, silence)
}

async fn ask(
    forwarder: &Forwarder,
    replicas: &[&Replica],
    path: &str,
    repeat: Repeat,
) -> Result<(StatusCode, Bytes), ForwardError> {
    let addresses: Vec<String> = replicas.iter().map(|replica| replica.address.clone()).collect();
    let response = forwarder
        .forward(&addresses, |_| Duration::ZERO, Request::post(path).body("text".into()).unwrap(), repeat)
        .await?;
    Ok((response.status(), axum::body::to_bytes(Body::new(response.into_body()), usize::MAX).await.unwrap()))
}

/// A forwarder with a connection to `a` that has just gone silent, and a healthy `b`.
async fn after_a_silent_death() -> (Forwarder, Replica, Replica) {
    let key = ClusterKey::generate();
    let (a, b) = (Replica::start(&key, "a", StatusCode::OK).await, Replica::start(&key, "b", StatusCode::OK).await);
    let forwarder = Forwarder::new(secure(&key));
    assert_eq!(ask(&forwarder, &[&a], "/", Repeat::Never).await.unwrap().1, "a:text");
    a.silent.send_replace(true);
    (forwarder, a, b)
}

#[tokio::test]
async fn a_safe_request_moves_on_from_a_silent_replica() {
    let (forwarder, a, b) = after_a_silent_death().await;
    assert_eq!(ask(&forwarder, &[&a, &b], "/", Repeat::Safe).await.unwrap().1, "b:text");
}

#[tokio::test]
async fn a_write_that_may_have_happened_is_not_repeated_and_the_next_avoids_that_replica() {
    let (forwarder, a, b) = after_a_silent_death().await;
    assert_eq!(ask(&forwarder, &[&a, &b], "/", Repeat::Never).await, Err(ForwardError::OutcomeUnknown));
    assert_eq!(b.requests.load(Ordering::Relaxed), 0);
    assert_eq!(ask(&forwarder, &[&a, &b], "/", Repeat::Never).await.unwrap().1, "b:text");
}

#[tokio::test]
async fn no_refusal_is_passed_on_once_a_write_may_have_happened() {
    let key = ClusterKey::generate();
    let a = Replica::start(&key, "a", StatusCode::OK).await;
    let refuses = Replica::start(&key, "refuses", StatusCode::CONFLICT).await;
    let forwarder = Forwarder::new(secure(&key));
    ask(&forwarder, &[&a], "/", Repeat::Safe).await.unwrap();
    a.silent.send_replace(true);
    assert_eq!(ask(&forwarder, &[&a, &refuses], "/", Repeat::Safe).await, Err(ForwardError::OutcomeUnknown));
    assert_eq!(refuses.requests.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn a_write_is_not_repeated_after_a_failure_that_may_have_followed_it() {
    let key = ClusterKey::generate();
    let stalled = Replica::start(&key, "stalled", StatusCode::SERVICE_UNAVAILABLE).await;
    let b = Replica::start(&key, "b", StatusCode::OK).await;
    let forwarder = Forwarder::new(secure(&key));
    assert_eq!(ask(&forwarder, &[&stalled, &b], "/", Repeat::Never).await, Err(ForwardError::OutcomeUnknown));
    assert_eq!(b.requests.load(Ordering::Relaxed), 0);
    assert_eq!(ask(&forwarder, &[&stalled, &b], "/", Repeat::Safe).await.unwrap().1, "b:text");
}

#[tokio::test]
async fn a_slow_answer_is_not_taken_for_a_death() {
    let key = ClusterKey::generate();
    let a = Replica::start(&key, "a", StatusCode::OK).await;
    assert_eq!(ask(&Forwarder::new(secure(&key)), &[&a], "/slow", Repeat::Never).await.unwrap().0, StatusCode::OK);
}

#[tokio::test]
async fn a_refusal_moves_on_and_catching_up_is_the_one_reported() {
    let key = ClusterKey::generate();
    let behind = Replica::start(&key, "behind", StatusCode::SERVICE_UNAVAILABLE).await;
    let elsewhere = Replica::start(&key, "elsewhere", StatusCode::MISDIRECTED_REQUEST).await;
    let holder = Replica::start(&key, "holder", StatusCode::CONFLICT).await;
    let forwarder = Forwarder::new(secure(&key));
    assert_eq!(ask(&forwarder, &[&behind, &elsewhere, &holder], "/", Repeat::Never).await.unwrap().1, "holder:text");
    assert_eq!(ask(&forwarder, &[&behind, &elsewhere], "/", Repeat::Never).await.unwrap().1, BEHIND);
}

#[tokio::test]
async fn nothing_is_sent_to_another_clusters_peer() {
    let stranger = Replica::start(&ClusterKey::generate(), "stranger", StatusCode::OK).await;
    let forwarder = Forwarder::new(secure(&ClusterKey::generate()));
    assert_eq!(ask(&forwarder, &[&stranger], "/", Repeat::Safe).await, Err(ForwardError::Unreachable));
    assert_eq!(stranger.requests.load(Ordering::Relaxed), 0);
}

#[tokio::test]
async fn a_websocket_is_tunnelled_and_ends_when_its_replica_goes_silent() {
    let key = ClusterKey::generate();
    let replica = Replica::start(&key, "a", StatusCode::OK).await;
    let (forwarder, addresses) = (Arc::new(Forwarder::new(secure(&key))), [replica.address.clone()]);
    let pass_on = any(move |request: Request<Body>| async move {
        forwarder.forward(&addresses, |_| Duration::ZERO, request.map(|_| Bytes::new()), Repeat::Safe).await.unwrap()
    });
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("ws://{}/live", front.local_addr().unwrap());
    tokio::spawn(axum::serve(front, Router::new().route("/live", pass_on)).into_future());

    let (mut socket, _) = tokio_tungstenite::connect_async(url).await.unwrap();
    for text in ["k".to_owned(), "long ".repeat(200_000)] {
        socket.send(Message::text(&text)).await.unwrap();
        assert_eq!(socket.next().await.unwrap().unwrap(), Message::text(text));
    }
    // Many small frames at once are what typing looks like, and must not trip HTTP/2's guards against floods.
    for round in 0..20 {
        for _ in 0..500 {
            socket.send(Message::text(round.to_string())).await.unwrap();
            tokio::task::yield_now().await;
        }
        for _ in 0..500 {
            assert_eq!(socket.next().await.unwrap().unwrap(), Message::text(round.to_string()));
        }
    }
    replica.silent.send_replace(true);
    assert!(!matches!(socket.next().await, Some(Ok(Message::Text(_)))));
}

#[tokio::test]
async fn a_round_trip_that_grows_during_a_request_lengthens_the_silence_that_it_bears() {
    let key = ClusterKey::generate();
    let replica = Replica::start(&key, "a", StatusCode::OK).await;
    let (forwarder, addresses) = (Forwarder::new(secure(&key)), [replica.address.clone()]);
    let silent = replica.silent.subscribe();
    let round_trip = move |_: &str| if *silent.borrow() { PING_TIMEOUT } else { Duration::ZERO };
    let request = Request::post("/slow").body(Bytes::new()).unwrap();
    let go_silent = async {
        tokio::time::sleep(PING_AFTER).await;
        replica.silent.send_replace(true);
        tokio::time::sleep(2 * SILENCE).await;
    };
    tokio::select! {
        ended = forwarder.forward(&addresses, round_trip, request, Repeat::Never) => panic!("{:?}", ended.err()),
        () = go_silent => {}
    }
}

#[tokio::test]
async fn requests_that_stay_open_never_leave_another_without_a_way() {
    let key = ClusterKey::generate();
    let replica = Replica::start(&key, "a", StatusCode::OK).await;
    let (forwarder, addresses) = (Forwarder::new(secure(&key)), [replica.address.clone()]);
    // A busy machine is not what this is about.
    let pass_on = |path| {
        forwarder.forward(&addresses, |_| PING_TIMEOUT, Request::post(path).body(Bytes::new()).unwrap(), Repeat::Never)
    };
    let mut open = Vec::new();
    for path in std::iter::repeat_n("/endless", MAX_STREAMS as usize).chain(["/"]) {
        open.push(tokio::time::timeout(IDLE_FOR, pass_on(path)).await.unwrap().unwrap());
    }
    assert!(open.iter().all(|response| response.status() == StatusCode::OK));
}
