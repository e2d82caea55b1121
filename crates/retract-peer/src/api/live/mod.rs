//! The live socket. `retract_api::live` defines its messages.
//!
//! Each connection is one task: [`session`] turns its requests into changes, [`rooms`] turns each change that the
//! node applies into one line for everyone on the document, and the task writes whatever its [`outbox`] holds.

mod lines;
mod outbox;
mod rooms;
mod session;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{FromRequestParts, Request, State};
use axum::response::Response;
use bytes::Bytes;
use futures_util::stream::SplitSink;
use futures_util::{SinkExt, StreamExt};
use retract_api::live::{ClientMessage, Hello, PeerMessage};
use retract_api::{Code, Read, limits};
use retract_sync::DocId;
use tokio::time::timeout;

use self::outbox::{Outbox, Urgency};
pub use self::rooms::Rooms;
use self::session::Session;
use super::extract::Caller;
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::{Api, relay};
use crate::net::pacer::Pacer;
use crate::now_ms;

/// The library clears its whole read buffer before each read, so a large one costs time as well as memory.
const READ_BUFFER_BYTES: usize = 2 << 10;
const HELLO_WAIT: Duration = Duration::from_secs(10);
/// How long a closing connection gets to take its last lines.
const FAREWELL_WAIT: Duration = Duration::from_secs(2);
/// Longer than a save usually takes, so that a change and the news that it is saved share a packet.
const ECHO_WAIT: Duration = Duration::from_millis(10);
const HEARTBEAT: Duration = Duration::from_secs(5);

pub(super) async fn connect(State(api): State<Api>, request: Request) -> Result<Response> {
    let (parts, _) = request.into_parts();
    let doc = relay::split_path(parts.uri.path()).expect("the route is a document's").0?;
    let not_a_socket = |_| Failure::bad("this route takes only a WebSocket");
    let upgrade = WebSocketUpgrade::from_request_parts(&mut parts.clone(), &api).await.map_err(not_a_socket)?;
    if let Some(response) = relay::pass_on(&api, &parts, &Bytes::new()).await? {
        return Ok(response);
    }

    let upgrade = upgrade
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_frame_size(limits::REQUEST_BYTES)
        .max_message_size(limits::REQUEST_BYTES);
    Ok(upgrade.on_upgrade(move |socket| serve(api, doc, socket)))
}

async fn serve(api: Api, doc: DocId, socket: WebSocket) {
    let (mut sink, mut frames) = socket.split();
    let outbox = Arc::new(Outbox::default());
    let read = async {
        let first = timeout(HELLO_WAIT, session::next_frame(&mut frames)).await;
        let Some(first) = first.map_err(|_| Failure::new(Code::Unauthorized, "no hello came"))?? else { return Ok(()) };
        let (hello, rest) = first.split_once('\n').unwrap_or((&first, ""));
        let (handle, hello) = greet(api.clone(), doc, hello).await?;
        Session::join(handle, hello, outbox.clone()).await?.run(rest, &mut frames).await
    };
    tokio::select! {
        // Writing last lets one frame carry all that the other branches produced in this turn.
        biased;
        result = read => if let Err(failure) = result { outbox.fail(failure) },
        () = outbox.closed() => {}
        _ = write(&outbox, &mut sink, &api.core.0.pacer) => return,
    }
    let farewell = async {
        if let Some(lines) = outbox.take() {
            sink.send(Message::text(lines)).await?;
        }
        sink.close().await?;
        // Hanging up on unread data would reset the connection, and could destroy the last lines on their way.
        while frames.next().await.transpose()?.is_some() {}
        Ok::<_, axum::Error>(())
    };
    timeout(FAREWELL_WAIT, farewell).await.ok();
}

async fn greet(api: Api, doc: DocId, line: &str) -> Result<(Handle, Hello)> {
    let Ok(ClientMessage::Hello(hello)) = serde_json::from_str(line) else {
        return Err(Failure::new(Code::Unauthorized, r#"the first message must be {"hello": {"token": ...}}"#));
    };
    let caller = Caller(api.core.gate().verify(&hello.token, now_ms())?);
    api.pace.account(&caller).admit().await?;
    let read = Read { stale: hello.stale, unit: hello.unit, ..Read::default() };
    Ok((Handle::open(api, caller, doc, &read).await?, hello))
}

/// Sends all that has gathered as one frame, so that a busy connection costs fewer system calls per message.
async fn write(outbox: &Outbox, sink: &mut SplitSink<WebSocket, Message>, pacer: &Pacer) -> Result<(), axum::Error> {
    let mut written = Instant::now();
    let mut heartbeat = tokio::time::interval_at(tokio::time::Instant::now() + HEARTBEAT, HEARTBEAT);
    loop {
        tokio::select! {
            biased;
            () = outbox.holds(Urgency::Echo) => {}
            _ = heartbeat.tick() => outbox.send(&PeerMessage::Pong {}),
        }
        timeout(ECHO_WAIT, outbox.holds(Urgency::News)).await.ok();
        pacer.client_turn(&mut written).await;
        if let Some(lines) = outbox.take() {
            sink.send(Message::text(lines)).await?;
        }
    }
}
