//! The live socket. `retract_api::live` defines its messages.
//!
//! Each connection has a task, in which its [`session`] turns requests into changes. [`rooms`] turns each change that
//! the node applies into one line for every [`outbox`] on the document, and the [`post`] writes those when they are due.

mod chain;
mod client;
mod lines;
mod outbox;
mod pacer;
mod post;
mod rooms;
mod session;
mod socket;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::response::Response;
use bytes::Bytes;
use hyper::upgrade::OnUpgrade;
use retract_api::live::{ClientMessage, Hello};
use retract_api::{Code, Read};
use retract_sync::DocId;
use tokio::time::{sleep, timeout};

use self::outbox::Outbox;
pub use self::rooms::Rooms;
use self::session::Session;
use super::extract::Caller;
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::{Api, relay};
use crate::now_ms;

const HELLO_WAIT: Duration = Duration::from_secs(10);
/// How long a closing connection gets to take its last lines.
const FAREWELL_WAIT: Duration = Duration::from_secs(2);
/// The longest that a connection stays silent.
const HEARTBEAT_MS: u64 = 5_000;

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
    let (outbox, mut frames) = socket::open(stream, api.core.rooms().post.clone()).await;
    let read = async {
        let first = timeout(HELLO_WAIT, frames.next()).await;
        let Some(first) = first.map_err(|_| Failure::new(Code::Unauthorized, "no hello came"))?? else { return Ok(()) };
        let (hello, rest) = first.split_once('\n').unwrap_or((&first, ""));
        let (handle, hello) = greet(api.clone(), doc?, hello).await?;
        Session::join(handle, hello, outbox.clone()).await?.run(rest, &mut frames).await
    };
    tokio::select! {
        biased;
        result = outbox.attend() => if result.is_err() { return },
        result = read => if let Err(failure) = result { outbox.fail(failure) },
        () = break_silence(&outbox, HEARTBEAT_MS) => {}
    }
    let farewell = async {
        outbox.finish().await?;
        frames.close().await;
        outbox.finish().await?;
        // Hanging up on unread data would reset the connection, and could destroy the last lines on their way.
        while let Ok(Some(_)) = frames.next().await {}
        std::io::Result::Ok(())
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

/// Sends a `pong` whenever the client has been told nothing for `most_ms`. Never ends.
async fn break_silence(outbox: &Arc<Outbox>, most_ms: u64) {
    let mut wait_ms = most_ms;
    loop {
        sleep(Duration::from_millis(wait_ms)).await;
        let quiet_ms = outbox.show_life(most_ms);
        wait_ms = if quiet_ms < most_ms { most_ms - quiet_ms } else { most_ms };
    }
}
