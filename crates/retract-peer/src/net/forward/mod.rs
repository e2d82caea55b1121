//! Passes clients' requests and WebSockets on to a peer that holds the document.
//!
//! Each pair of peers shares one HTTP/2 connection inside mutual TLS. Its pings, sent only while a request is open,
//! tell a dead machine from a request that is rightly waiting. Any byte counts as their answer, since the real one may be
//! behind a large body on a thin link. The client's token travels with the request and is
//! checked again at the other end, so being forwarded grants nothing.

mod reassuring;

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderValue, Method, Request, Response, StatusCode, Uri, Version, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http2::SendRequest;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use retract_api::limits;
use retract_service::{Attempt, ForwardError, Forwarded, Forwarding, Payload, Repeat};
use tokio::sync::OnceCell;
use tower::ServiceExt;

use self::reassuring::Reassuring;
use super::api::payload;
use super::secure::{CONNECT_WAIT, Purpose, Secure, Stream};
use super::watched::{Use, Watch, Watched};

const PING_AFTER: Duration = Duration::from_millis(400);
/// A machine that is silent for this long and two round trips is given up. That leaves half a second of the 2 s for
/// the next one.
const SILENCE: Duration = Duration::from_millis(1_400);
/// The library's own limit knows only whole answers, so it is kept out of the way.
const PING_TIMEOUT: Duration = Duration::from_secs(3_600);

/// How long one candidate may take to connect before the next is dialled beside it.
const HEAD_START: Duration = Duration::from_millis(100);

/// For this long after a failure, a peer is tried last.
const SUSPECT_FOR: Duration = Duration::from_secs(10);

/// Connections that have been unused for this long are closed, so their number follows the traffic, not the roster.
const IDLE_FOR: Duration = Duration::from_secs(60);

/// What a stalled client can leave buffered here. The connection's window is so much larger that it blocks no other.
const STREAM_WINDOW: u32 = 256 << 10;
const CONNECTION_WINDOW: u32 = 1 << 30;
/// For one connection. When it fills up, another is opened.
const MAX_STREAMS: u32 = 4_096;
/// HTTP/2 counts some bytes more for each header.
const MAX_HEAD: u32 = 2 * limits::HEAD_BYTES as u32;

pub struct Forwarder {
    secure: Secure,
    routes: Mutex<HashMap<String, Route>>,
}

struct Route {
    /// Requests that arrive during a dial share it.
    connection: Arc<OnceCell<Option<Connection>>>,
    used: Instant,
    failed: Option<Instant>,
}

#[derive(Clone)]
struct Connection {
    sender: SendRequest<Body>,
    watch: Watch,
}

impl Connection {
    /// The far end may go on counting streams for a moment after they have ended here, so half are left for those.
    fn is_full(&self) -> bool {
        self.watch.use_count() >= MAX_STREAMS as usize / 2
    }
}

impl Forwarder {
    pub fn new(secure: Secure) -> Self {
        Self { secure, routes: Mutex::default() }
    }

    /// Tries the peers at `addresses`, best first, until one takes the request. `round_trip` gives the present
    /// one to an address, which queues on a thin link can lengthen at any time.
    pub async fn forward(
        &self,
        addresses: &[String],
        round_trip: impl Fn(&str) -> Duration + Clone + Send + Sync + 'static,
        mut request: Request<Bytes>,
        repeat: Repeat,
    ) -> Result<Response<Payload>, ForwardError> {
        let upgrade = Upgrade::take(&mut request);
        let mut untried: Vec<&str> = addresses.iter().map(String::as_str).collect();
        untried.sort_by_cached_key(|address| self.is_suspect(address));
        let mut forwarding = Forwarding::new(request.method(), repeat);
        while let Some((address, mut connection)) = self.connect_to_any(&mut untried, &round_trip).await {
            if connection.is_full() {
                untried.insert(0, address);
                continue;
            }
            let (round_trip, to) = (round_trip.clone(), address.to_owned());
            let in_use = connection.watch.begin_use(move || 2 * round_trip(&to));
            let attempt = match connection.sender.try_send_request(copy_for_link(&request, upgrade.is_some())).await {
                Ok(response) => Attempt::Answered(response.map(|body| payload(Body::new(keeping(body, in_use))))),
                Err(mut error) => {
                    self.suspect(address);
                    if error.take_message().is_some() { Attempt::Unsent } else { Attempt::Unanswered }
                }
            };
            if !forwarding.goes_on_after(attempt).await {
                break;
            }
        }
        forwarding.end().map(|response| match upgrade {
            Some(upgrade) if response.status().is_success() => upgrade.tunnel(response),
            _ => response,
        })
    }

    /// Marks a peer to be tried last. The links call this too, since they often notice a death first.
    pub fn suspect(&self, address: &str) {
        if let Some(route) = self.routes().get_mut(address) {
            route.failed = Some(Instant::now());
        }
    }

    pub fn close_idle(&self) {
        self.routes().retain(|_, route| route.used.elapsed() < IDLE_FOR);
    }

    fn is_suspect(&self, address: &str) -> bool {
        self.routes().get(address).and_then(|route| route.failed).is_some_and(|at| at.elapsed() < SUSPECT_FOR)
    }

    /// The first candidate to connect. It and those that fail leave `untried`; those merely overtaken stay.
    async fn connect_to_any<'a>(
        &self,
        untried: &mut Vec<&'a str>,
        round_trip: &impl Fn(&str) -> Duration,
    ) -> Option<(&'a str, Connection)> {
        let mut waiting = untried.clone().into_iter();
        let mut dials = FuturesUnordered::new();
        loop {
            dials.extend(waiting.next().map(|address| async move {
                let connected =
                    tokio::time::timeout(CONNECT_WAIT + 4 * round_trip(address), self.connect(address)).await;
                (address, connected.ok().flatten())
            }));
            if let Ok(dialled) = tokio::time::timeout(HEAD_START, dials.next()).await {
                let (address, connection) = dialled?;
                untried.retain(|&other| other != address);
                match connection {
                    Some(connection) => return Some((address, connection)),
                    None => self.suspect(address),
                }
            }
        }
    }

    async fn connect(&self, address: &str) -> Option<Connection> {
        let cell = {
            let mut routes = self.routes();
            let fresh = || Route { connection: Arc::default(), used: Instant::now(), failed: None };
            let route = routes.entry(address.to_owned()).or_insert_with(fresh);
            let is_spent = |open: &Connection| open.sender.is_closed() || open.is_full();
            if route.connection.get().is_some_and(|open| open.as_ref().is_none_or(is_spent)) {
                route.connection = Arc::default();
            }
            route.used = Instant::now();
            route.connection.clone()
        };
        if let Some(connection) = cell.get() {
            return connection.clone();
        }
        // In a task of its own, the dial finishes even if another candidate overtakes it, and is there next time.
        let (secure, address) = (self.secure.clone(), address.to_owned());
        let dial = async move { cell.get_or_init(async || open(&secure, &address).await.ok()).await.clone() };
        tokio::spawn(dial).await.ok()?
    }

    fn routes(&self) -> std::sync::MutexGuard<'_, HashMap<String, Route>> {
        self.routes.lock().expect("no holder of the lock panics")
    }
}

async fn open(secure: &Secure, address: &str) -> io::Result<Connection> {
    let mut stream = secure.dial(address, Purpose::Forwarding, true).await?;
    // Otherwise the kernel would go on trying to deliver requests that have long been given up.
    stream.get_mut().0.stream()?.set_zero_linger()?;
    let watch = Watch::new();
    let stream = Watched::new(stream, SILENCE, Some(watch.clone()));
    let (sender, connection) = hyper::client::conn::http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_AFTER)
        .keep_alive_timeout(PING_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .handshake(TokioIo::new(stream))
        .await
        .map_err(io::Error::other)?;
    tokio::spawn(connection);
    Ok(Connection { sender, watch })
}

/// The body, which keeps its connection in use for as long as it lives.
fn keeping(body: Incoming, in_use: Use) -> impl hyper::body::Body<Data = Bytes, Error = hyper::Error> {
    body.map_frame(move |frame| {
        let _ = &in_use;
        frame
    })
}

/// Answers the requests that another peer passes on, until it hangs up. All are declined once it is not `welcome`.
pub async fn serve(stream: Stream, router: Router, welcome: impl Fn() -> bool) {
    let service = hyper::service::service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(Forwarded);
        let answer = welcome().then(|| router.clone().oneshot(request));
        async move {
            match answer {
                Some(answer) => answer.await,
                None => Ok(StatusCode::MISDIRECTED_REQUEST.into_response()),
            }
        }
    });
    let served = hyper::server::conn::http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_FOR / 6)
        .keep_alive_timeout(PING_TIMEOUT)
        .enable_connect_protocol()
        .max_concurrent_streams(MAX_STREAMS)
        // Any number of clients may give up while this peer pauses, which must not end the others' sockets.
        .max_pending_accept_reset_streams(usize::MAX)
        .max_header_list_size(MAX_HEAD)
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .serve_connection(TokioIo::new(Watched::new(Reassuring::new(stream), IDLE_FOR / 3, None)), service)
        .await;
    if let Err(error) = served {
        tracing::debug!(%error, "a forwarding connection ended");
    }
}

/// The request in HTTP/2's form, where a WebSocket opens with CONNECT (RFC 8441).
fn copy_for_link(request: &Request<Bytes>, websocket: bool) -> Request<Body> {
    let mut copy = Request::new(Body::from(request.body().clone()));
    let mut uri = Uri::from_static("https://peer/").into_parts();
    uri.path_and_query = request.uri().path_and_query().cloned().or(uri.path_and_query);
    *copy.uri_mut() = Uri::from_parts(uri).expect("it has all three parts");
    *copy.version_mut() = Version::HTTP_2;
    *copy.method_mut() = if websocket { Method::CONNECT } else { request.method().clone() };
    *copy.headers_mut() = request.headers().clone();
    for name in [header::HOST, header::CONTENT_LENGTH, header::EXPECT, header::SEC_WEBSOCKET_KEY] {
        copy.headers_mut().remove(name);
    }
    if websocket {
        copy.extensions_mut().insert(hyper::ext::Protocol::from_static("websocket"));
    }
    copy
}

/// A client's request for a WebSocket, whose frames pass through this peer unread.
struct Upgrade {
    client: OnUpgrade,
    accept: HeaderValue,
}

impl Upgrade {
    fn take(request: &mut Request<Bytes>) -> Option<Self> {
        let key = request.headers().get(header::SEC_WEBSOCKET_KEY).filter(|_| request.method() == Method::GET)?;
        let accept = tungstenite::handshake::derive_accept_key(key.as_bytes()).try_into().ok()?;
        Some(Self { client: request.extensions_mut().remove()?, accept })
    }

    fn tunnel(self, mut response: Response<Payload>) -> Response<Payload> {
        let replica = hyper::upgrade::on(&mut response);
        let (mut parts, in_use) = response.into_parts();
        tokio::spawn(async move {
            let _in_use = in_use;
            if let (Ok(client), Ok(replica)) = tokio::join!(self.client, replica) {
                // Whichever end fails, dropping the other tells the client to reconnect.
                tokio::io::copy_bidirectional(&mut TokioIo::new(client), &mut TokioIo::new(replica)).await.ok();
            }
        });
        parts.status = StatusCode::SWITCHING_PROTOCOLS;
        parts.version = Version::HTTP_11;
        parts.headers.insert(header::CONNECTION, HeaderValue::from_static("upgrade"));
        parts.headers.insert(header::UPGRADE, HeaderValue::from_static("websocket"));
        parts.headers.insert(header::SEC_WEBSOCKET_ACCEPT, self.accept);
        Response::from_parts(parts, Payload::default())
    }
}

#[cfg(test)]
mod tests;
