//! The live socket. `retract_api::live` defines its messages.
//!
//! Each connection is one task: [`session`] turns its requests into changes, [`rooms`] turns each change that the
//! node applies into one line for everyone on the document, and the task writes whatever its [`outbox`] holds.

mod lines;
mod outbox;
mod rooms;
mod session;
mod socket;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::response::Response;
use bytes::Bytes;
use futures_util::SinkExt;
use hyper::upgrade::OnUpgrade;
use retract_api::live::{ClientMessage, Hello, PeerMessage};
use retract_api::{Code, Read};
use retract_sync::DocId;
use tokio::time::timeout;
use tungstenite::Message;

use self::outbox::{Outbox, Urgency};
pub use self::rooms::Rooms;
use self::session::Session;
use self::socket::Sink;
use super::extract::Caller;
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::{Api, relay};
use crate::net::pacer::Pacer;
use crate::now_ms;

const HELLO_WAIT: Duration = Duration::from_secs(10);
/// How long a closing connection gets to take its last lines.
const FAREWELL_WAIT: Duration = Duration::from_secs(2);
/// Longer than a save usually takes, so that a change and the news that it is saved share a packet.
const ECHO_WAIT: Duration = Duration::from_millis(10);
const HEARTBEAT: Duration = Duration::from_secs(5);

pub(super) async fn connect(State(api): State<Api>, request: Request) -> Result<Response> {
    let (parts, _) = request.into_parts();
    // A browser cannot read a refused handshake, so a malformed ID is reported on the socket.
    let doc = relay::split_path(parts.uri.path()).expect("the route is a document's").0;
    let (upgrade, accepted) = socket::accept(&parts)?;
    if doc.is_ok()
        && let Some(response) = relay::pass_on(&api, &parts, &Bytes::new()).await?
    {
        return Ok(response);
    }
    tokio::spawn(serve(api, doc, upgrade));
    Ok(accepted)
}

async fn serve(api: Api, doc: Result<DocId>, upgrade: OnUpgrade) {
    let Ok(stream) = upgrade.await else { return };
    let (mut sink, mut frames) = socket::open(stream).await;
    let outbox = Arc::new(Outbox::default());
    let read = async {
        let first = timeout(HELLO_WAIT, frames.next()).await;
        let Some(first) = first.map_err(|_| Failure::new(Code::Unauthorized, "no hello came"))?? else { return Ok(()) };
        let (hello, rest) = first.split_once('\n').unwrap_or((&first, ""));
        let (handle, hello) = greet(api.clone(), doc?, hello).await?;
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
        while let Ok(Some(_)) = frames.next().await {}
        Ok::<_, tungstenite::Error>(())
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
async fn write(outbox: &Outbox, sink: &mut Sink, pacer: &Pacer) -> Result<(), tungstenite::Error> {
    let mut written = Instant::now();
    let mut heartbeat = tokio::time::interval_at(tokio::time::Instant::now() + HEARTBEAT, HEARTBEAT);
    loop {
        tokio::select! {
            biased;
            () = outbox.holds(Urgency::Echo) => {}
            _ = heartbeat.tick() => outbox.send(&PeerMessage::Pong {}),
        }
        timeout(ECHO_WAIT, outbox.holds(Urgency::News)).await.ok();
        pacer.client_turn(&mut written, outbox.company()).await;
        if let Some(lines) = outbox.take() {
            sink.send(Message::text(lines)).await?;
        }
    }
}
