//! One live connection to one replica.

use std::time::{Duration, Instant};

use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use reqwest::{StatusCode, header};
use retract_api::live::{ClientMessage, Elsewhere, Hello, PeerMessage, Welcome};
use retract_api::{self as api, Code};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};

use super::moving::Successor;
use super::noting::Noting;
use crate::progress::Progress;
use crate::transport::{Movable, Request, Terms, USUAL_WAIT, refusal};
use crate::{Doc, Error, Result};

/// A peer speaks at least every 5 s.
const SILENCE: Duration = Duration::from_secs(12);
/// The default of 128 KiB is cleared before every read, which costs more than parsing a keystroke.
const READ_BUFFER_BYTES: usize = 8 << 10;

pub struct Sender {
    sink: SplitSink<WebSocketStream<Noting>, Message>,
    written: Progress,
    url: String,
}

pub struct Receiver {
    pub(super) incoming: Incoming,
    pub(super) successor: Successor,
    round_trip: Duration,
}

pub(super) struct Incoming {
    stream: SplitStream<WebSocketStream<Noting>>,
    pub(super) read: Progress,
    url: String,
    frame: Utf8Bytes,
    /// How much of `frame` has been handed out.
    taken: usize,
}

impl Doc {
    /// Connects to a replica, whichever peer the client started with. The client fills in `token` and `movable`.
    pub async fn live(&self, hello: Hello) -> Result<(Welcome, Sender, Receiver)> {
        let movable = self.transport.movable();
        let terms = Terms { writes: false, sending: Duration::ZERO, wait: USUAL_WAIT };
        self.transport
            .persist(terms, &Default::default(), |url, read, _| self.connect(url, read, &hello, &movable))
            .await
    }

    /// After a lost connection: tries that peer last from now on.
    pub fn avoid(&self, url: &str) {
        self.transport.demote(url);
    }

    async fn connect(
        &self,
        url: String,
        read: Progress,
        hello: &Hello,
        movable: &Movable,
    ) -> Result<(Welcome, Sender, Receiver)> {
        self.greet(self.upgrade(&url, read).await?, hello.clone(), movable).await
    }

    pub(super) async fn greet(
        &self,
        (mut sender, mut receiver): (Sender, Receiver),
        hello: Hello,
        movable: &Movable,
    ) -> Result<(Welcome, Sender, Receiver)> {
        let url = receiver.url().to_owned();
        self.transport.check_trust(&url)?;
        let hello = Hello { token: self.transport.token.to_string(), movable: movable.holds(), ..hello };
        let asked = Instant::now();
        sender.send([&ClientMessage::Hello(hello)]).await?;
        let mut answer = receiver.next().await?;
        receiver.round_trip = receiver.round_trip.min(asked.elapsed());
        // A document that is slow to load outlasts the peer's heartbeat.
        while matches!(answer, PeerMessage::Pong { .. }) {
            answer = receiver.next().await?;
        }
        match answer {
            PeerMessage::Welcome(welcome) => {
                self.learn(&welcome.replicas);
                Ok((*welcome, sender, receiver))
            }
            PeerMessage::Elsewhere(elsewhere) => {
                self.transport.follow(&urls_of(&elsewhere));
                movable.end();
                Err(api::Error::new(Code::Unavailable, format!("{url} has named other peers for this document")).into())
            }
            PeerMessage::Error(failure) => Err(failure.error.into()),
            _ => Err(Error::Invalid(format!("{url} did not answer the hello"))),
        }
    }

    pub(super) async fn upgrade(&self, url: &str, read: Progress) -> Result<(Sender, Receiver)> {
        let request = self.transport.http().get(format!("{url}{}", Request::get(&["docs", self.id(), "live"]).path()));
        let request = request
            .header(header::CONNECTION, "upgrade")
            .header(header::UPGRADE, "websocket")
            .header(header::SEC_WEBSOCKET_VERSION, "13")
            .header(header::SEC_WEBSOCKET_KEY, generate_key());
        let asked = Instant::now();
        let response = request.send().await.map_err(|error| Error::lost(url, &error))?;
        let round_trip = asked.elapsed();
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return Err(refusal(url, response).await);
        }
        let socket = response.upgrade().await.map_err(|error| Error::lost(url, &error))?;
        // A welcome is one frame, and holds up to six bytes for each character of the document.
        let most = Some(8 * api::limits::DOCUMENT_CHARS);
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        let config = config.max_frame_size(most).max_message_size(most);
        let written = Progress::default();
        let socket = Noting { socket, read: read.clone(), written: written.clone() };
        let (sink, stream) = WebSocketStream::from_raw_socket(socket, Role::Client, Some(config)).await.split();
        let incoming = Incoming { stream, read, url: url.into(), frame: "".into(), taken: 0 };
        Ok((Sender { sink, written, url: url.into() }, Receiver { incoming, successor: Successor::None, round_trip }))
    }
}

pub(super) fn urls_of(fitter: &Elsewhere) -> Vec<String> {
    fitter.replicas.iter().map(|replica| replica.url.clone()).collect()
}

impl Sender {
    /// Sends the messages in one frame.
    pub async fn send<'a>(&mut self, messages: impl IntoIterator<Item = &'a ClientMessage>) -> Result<()> {
        let lines =
            messages.into_iter().map(|message| serde_json::to_string(message).expect("messages are plain data"));
        let frame = lines.collect::<Vec<_>>().join("\n");
        if frame.is_empty() {
            return Ok(());
        }
        let sent = self.written.unless_quiet(SILENCE, self.sink.send(frame.into())).await;
        sent.ok_or_else(|| Error::silent(&self.url))?.map_err(|error| Error::lost(&self.url, &error))
    }
}

impl Receiver {
    /// The peer at the other end.
    pub fn url(&self) -> &str {
        &self.incoming.url
    }

    /// The quicker of the two exchanges that made the connection. The first may include a TLS handshake, and the
    /// second the loading of the document.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }
}

impl Incoming {
    pub async fn next(&mut self) -> Result<PeerMessage> {
        loop {
            let Some(line) = self.frame[self.taken..].split_inclusive('\n').next() else {
                (self.frame, self.taken) = (self.next_frame().await?, 0);
                continue;
            };
            self.taken += line.len();
            match serde_json::from_str(line) {
                Ok(message) => return Ok(message),
                // A type that is newer than this client.
                Err(error) if error.to_string().starts_with("unknown variant") || line.trim().is_empty() => {}
                Err(error) => return Err(Error::Invalid(format!("{} sent a malformed message: {error}", self.url))),
            }
        }
    }

    async fn next_frame(&mut self) -> Result<Utf8Bytes> {
        loop {
            match self
                .read
                .unless_still_quiet(SILENCE, self.stream.next())
                .await
                .ok_or_else(|| Error::silent(&self.url))?
            {
                Some(Ok(Message::Text(frame))) => return Ok(frame),
                Some(Ok(_)) => {}
                Some(Err(error)) => return Err(Error::lost(&self.url, &error)),
                None => {
                    return Err(Error::Unreachable { url: self.url.clone(), cause: "it hung up".into(), sent: true });
                }
            }
        }
    }
}
