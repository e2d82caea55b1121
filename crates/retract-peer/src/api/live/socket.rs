//! Opens the WebSocket, and bounds what its unfinished frames may hold.
//!
//! The library takes one size limit for a connection's whole life. That must fit a large paste, and so would let
//! anyone without a token fill the peer's memory. Here the bytes are counted on their way to the library.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};

use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{SinkExt, StreamExt};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use retract_api::{Code, limits};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, ReadHalf};
use tokio_tungstenite::WebSocketStream;
use tungstenite::protocol::{Role, WebSocketConfig};
use tungstenite::{Message, Utf8Bytes};

use super::outbox::Outbox;
use super::post::Post;
use crate::api::failure::{Failure, Result};
use crate::api::pace::{Account, Held};

/// The library clears its whole read buffer before each read, so a large one costs time as well as memory.
const READ_BUFFER_BYTES: usize = 2 << 10;

/// The reply that accepts a request for a WebSocket. One that another peer tunnels comes as an HTTP/2 CONNECT.
pub fn accept(parts: &Parts) -> Result<(OnUpgrade, Response)> {
    let has = |name, value: &str| {
        parts.headers.get(name).is_some_and(|given| given.as_bytes().eq_ignore_ascii_case(value.as_bytes()))
    };
    let accepted = || {
        let upgrade = parts.extensions.get::<OnUpgrade>().filter(|_| has(header::SEC_WEBSOCKET_VERSION, "13"))?.clone();
        if parts.method == Method::CONNECT {
            return parts.extensions.get::<hyper::ext::Protocol>().map(|_| (upgrade, StatusCode::OK.into_response()));
        }
        let key = parts.headers.get(header::SEC_WEBSOCKET_KEY).filter(|_| has(header::UPGRADE, "websocket"))?;
        let proof = [(header::SEC_WEBSOCKET_ACCEPT, tungstenite::handshake::derive_accept_key(key.as_bytes()))];
        let switch = [(header::CONNECTION, "upgrade"), (header::UPGRADE, "websocket")];
        Some((upgrade, (StatusCode::SWITCHING_PROTOCOLS, switch, proof).into_response()))
    };
    accepted().ok_or_else(|| Failure::bad("this route takes only a WebSocket"))
}

pub async fn open(stream: Upgraded, post: Arc<Post>) -> (Arc<Outbox>, Frames) {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_frame_size(Some(limits::REQUEST_BYTES))
        .max_message_size(Some(limits::REQUEST_BYTES));
    let intake = Arc::new(Intake::default());
    let (stream, writing) = tokio::io::split(TokioIo::new(stream));
    let outbox = Outbox::new(post, writing);
    let counted = Counted { stream, outbox: outbox.clone(), intake: intake.clone() };
    let messages = WebSocketStream::from_raw_socket(counted, Role::Server, Some(config)).await;
    (outbox, Frames { messages, intake })
}

pub struct Frames {
    messages: WebSocketStream<Counted>,
    intake: Arc<Intake>,
}

impl Frames {
    /// Allows frames of full size from now on, at this author's expense.
    pub fn charge_to(&self, account: Arc<Account>) {
        self.intake.state().account = Some(account);
    }

    /// Adds the closing frame to the outbox.
    pub async fn close(&mut self) {
        SinkExt::close(&mut self.messages).await.ok();
    }

    /// The next text frame, or `None` once the client has gone. It counts as held until this is called again.
    pub async fn next(&mut self) -> Result<Option<Utf8Bytes>> {
        loop {
            self.intake.reset();
            return match self.messages.next().await {
                Some(Ok(Message::Text(text))) => Ok(Some(text)),
                Some(Ok(Message::Binary(_))) => Err(Failure::bad("frames must be text")),
                Some(Ok(Message::Close(_))) | None => Ok(None),
                Some(Ok(_)) => continue,
                Some(Err(tungstenite::Error::Capacity(_))) => {
                    Err(Failure::new(Code::TooLarge, format!("a frame may be {} MiB", limits::REQUEST_BYTES >> 20)))
                }
                Some(Err(_)) => self.intake.state().refusal.take().map_or(Ok(None), Err),
            };
        }
    }
}

#[derive(Default)]
struct Intake(Mutex<IntakeState>);

#[derive(Default)]
struct IntakeState {
    /// Since the last whole frame.
    bytes: usize,
    account: Option<Arc<Account>>,
    held: Option<Held>,
    refusal: Option<Failure>,
}

impl Intake {
    fn reset(&self) {
        let mut state = self.state();
        (state.bytes, state.held) = (0, None);
    }

    fn count(&self, bytes: usize) -> io::Result<()> {
        let state = &mut *self.state();
        state.bytes += bytes;
        let counted = match (&state.account, &mut state.held) {
            _ if state.bytes <= READ_BUFFER_BYTES => Ok(()),
            (None, _) if state.bytes <= limits::HELLO_BYTES => Ok(()),
            (None, _) => {
                Err(Failure::new(Code::TooLarge, format!("the first frame may be {} KiB", limits::HELLO_BYTES >> 10)))
            }
            (Some(_), Some(held)) => held.grow(bytes),
            (Some(account), held) => account.hold().map(|new| *held = Some(new)),
        };
        counted.map_err(|refusal| {
            state.refusal = Some(refusal);
            io::ErrorKind::QuotaExceeded.into()
        })
    }

    fn state(&self) -> MutexGuard<'_, IntakeState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// The library's view of the socket. It reads every frame, but writes only control frames, and those to the outbox.
struct Counted {
    stream: ReadHalf<TokioIo<Upgraded>>,
    outbox: Arc<Outbox>,
    intake: Arc<Intake>,
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        Poll::Ready(self.intake.count(buffer.filled().len() - before))
    }
}

impl AsyncWrite for Counted {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, frames: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(self.outbox.control(frames).map(|()| frames.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
