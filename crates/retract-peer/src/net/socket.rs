//! Opens the WebSocket, and bounds what its unfinished frames may hold.
//!
//! The library takes one size limit for a connection's whole life. That must fit a large paste, and so would let
//! anyone without a token fill the peer's memory. Here the bytes are counted on their way to the library.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use retract_api::{Code, limits};
use retract_service::Failure;
use retract_service::live::{FREE_BYTES, Frames, Intake, Outbox, Reading, Rooms, Socket, Writing};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, ReadHalf, WriteHalf};
use tokio_tungstenite::WebSocketStream;
use tungstenite::Message;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::{Role, WebSocketConfig};

/// The library clears its whole read buffer before each read, so a large one costs time as well as memory.
const READ_BUFFER_BYTES: usize = FREE_BYTES;

/// The reply that accepts a request for a WebSocket. One that another peer tunnels comes as an HTTP/2 CONNECT.
pub fn accept(parts: &Parts) -> Result<(OnUpgrade, Response), Failure> {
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

pub async fn open(stream: Upgraded, rooms: &Rooms) -> Socket {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_frame_size(Some(limits::REQUEST_BYTES))
        .max_message_size(Some(limits::REQUEST_BYTES));
    let intake = Arc::new(Intake::default());
    let (stream, writing) = tokio::io::split(TokioIo::new(stream));
    let outbox = rooms.outbox(Framing(writing));
    let counted = Counted { stream, outbox: outbox.clone(), intake: intake.clone() };
    let messages = WebSocketStream::from_raw_socket(counted, Role::Server, Some(config)).await;
    Socket { outbox, frames: Frames::new(Messages(messages), intake) }
}

struct Messages(WebSocketStream<Counted>);

impl Reading for Messages {
    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Failure>> {
        loop {
            return Poll::Ready(match ready!(self.0.poll_next_unpin(context)) {
                Some(Ok(Message::Text(text))) => Ok(Some(text.into())),
                Some(Ok(Message::Binary(_))) => Err(Failure::bad("frames must be text")),
                Some(Err(tungstenite::Error::Capacity(_))) => {
                    Err(Failure::new(Code::TooLarge, format!("a frame may be {} MiB", limits::REQUEST_BYTES >> 20)))
                }
                Some(Ok(Message::Close(_)) | Err(_)) | None => Ok(None),
                Some(Ok(_)) => {
                    self.0.get_ref().intake.reset();
                    continue;
                }
            });
        }
    }

    fn poll_close(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.0.poll_close_unpin(context).map(drop)
    }
}

struct Framing(WriteHalf<TokioIo<Upgraded>>);

impl Writing for Framing {
    fn frame(&self, text: &str, bytes: &mut Vec<u8>) {
        let header = FrameHeader { opcode: OpCode::Data(Data::Text), ..FrameHeader::default() };
        header.format(text.len() as u64, bytes).expect("a vector takes any length");
        bytes.extend_from_slice(text.as_bytes());
    }

    fn poll_write(&mut self, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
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
