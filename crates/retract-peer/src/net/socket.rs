//! Opens the WebSocket, and bounds what its unfinished messages may hold.
//!
//! The library takes one size limit for a connection's whole life. That must fit a large paste, and the library sets
//! room aside on a frame header's word. So the frames are measured on their way to it, and that room is charged for.

use std::io::{self, Read, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use retract_api::{Code, limits};
use retract_service::Failure;
use retract_service::live::{FREE_BYTES, Frames, Intake, Outbox, Reading, Rooms, Socket, Writing};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, ReadHalf, WriteHalf};
use tungstenite::Message;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::{Role, WebSocketConfig, WebSocketContext};

use super::gauge::Gauge;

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

pub fn open(stream: Upgraded, rooms: &Rooms) -> Socket {
    let intake = Arc::new(Intake::default());
    let (stream, writing) = tokio::io::split(TokioIo::new(stream));
    let outbox = rooms.outbox(Framing(writing));
    let source = Source { stream, outbox: outbox.clone(), intake: intake.clone(), gauge: Gauge::default(), room: 0 };
    Socket { outbox, frames: Frames::new(Messages { library: library(), source, is_broken: false }, intake) }
}

fn library() -> WebSocketContext {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_frame_size(Some(limits::REQUEST_BYTES))
        .max_message_size(Some(limits::REQUEST_BYTES));
    WebSocketContext::new(Role::Server, Some(config))
}

struct Messages {
    library: WebSocketContext,
    source: Source,
    is_broken: bool,
}

impl Messages {
    /// The library never gives a buffer back that has grown, but between messages it has nothing else to remember.
    fn free_room(&mut self) {
        if self.source.room > FREE_BYTES && self.source.gauge.is_between_messages() && self.library.can_write() {
            (self.library, self.source.room) = (library(), 0);
            self.source.intake.reset();
        }
    }
}

impl Reading for Messages {
    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Failure>> {
        while !self.is_broken {
            match self.library.read(&mut Polled(&mut self.source, context)) {
                Ok(Message::Text(text)) => {
                    self.source.gauge.deliver(text.len());
                    return Poll::Ready(Ok(Some(text.into())));
                }
                Ok(Message::Binary(_)) => return Poll::Ready(Err(Failure::bad("frames must be text"))),
                Ok(Message::Close(_)) => break,
                Ok(_) => {}
                Err(tungstenite::Error::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.free_room();
                    return Poll::Pending;
                }
                Err(error) => {
                    (self.library, self.is_broken) = (library(), true);
                    if let tungstenite::Error::Capacity(_) = error {
                        let message = format!("a frame may be {} MiB", limits::REQUEST_BYTES >> 20);
                        return Poll::Ready(Err(Failure::new(Code::TooLarge, message)));
                    }
                }
            }
        }
        Poll::Ready(Ok(None))
    }

    fn poll_close(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.library.close(&mut Polled(&mut self.source, context), None).ok();
        Poll::Ready(())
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

struct Source {
    stream: ReadHalf<TokioIo<Upgraded>>,
    outbox: Arc<Outbox>,
    intake: Arc<Intake>,
    gauge: Gauge,
    /// The most that the library has set aside.
    room: usize,
}

/// The library's view of the socket. It reads every frame, but writes only control frames, and those to the outbox.
struct Polled<'a, 'b>(&'a mut Source, &'a mut Context<'b>);

impl Read for Polled<'_, '_> {
    /// The library reads only when it holds no whole message, so all that has been announced is of the next one.
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let (Self(source, context), mut buffer) = (self, ReadBuf::new(bytes));
        source.room = source.room.max(source.gauge.announced());
        source.intake.reserve(source.room)?;
        if Pin::new(&mut source.stream).poll_read(context, &mut buffer)?.is_pending() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        source.intake.count(source.gauge.measure(buffer.filled())).map(|()| buffer.filled().len())
    }
}

impl Write for Polled<'_, '_> {
    fn write(&mut self, frames: &[u8]) -> io::Result<usize> {
        self.0.outbox.control(frames).map(|()| frames.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
