//! The live socket. `retract_api::live` defines its messages.
//!
//! Each connection has a task, in which its `session` turns requests into changes. `rooms` turns each change that
//! the node applies into a line of the document's `feed`, which each connection's `outbox` follows. The `post` writes those
//! when they are due.

mod client;
mod feed;
mod lines;
mod outbox;
mod pacer;
mod post;
mod rooms;
mod session;
mod socket;
#[cfg(test)]
mod tests;
mod window;

use std::pin::pin;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use http::request::Parts;
use retract_api::live::{ClientMessage, Hello};
use retract_api::{Code, Read};
use retract_sync::DocId;

pub use self::outbox::Outbox;
pub use self::rooms::Rooms;
use self::session::Session;
pub use self::socket::{FREE_BYTES, Frames, Intake, Reading, Socket, Writing};
use super::access_log::Visit;
use super::extract::Caller;
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::{Api, relay};
use crate::{Core, Forwarded, Rank, Response, Task, steering};

const HELLO_WAIT: Duration = Duration::from_secs(10);
/// How long a closing connection gets to take its last lines.
const FAREWELL_WAIT: Duration = Duration::from_secs(2);
/// The longest that a connection stays silent.
const HEARTBEAT_MS: u64 = 5_000;
/// While a request is arriving or held up, its client hears this often, and so does not take the peer for dead.
const PULSE_MS: u64 = 50;

pub(super) async fn connect(api: Api, parts: Parts) -> Result<Response> {
    // A browser cannot read a refused handshake, so a malformed ID is reported on the socket.
    let doc = relay::split_path(parts.uri.path()).expect("the route is a document's").0;
    let (accepted, socket) = api.core.host().accept(&api.core, &parts)?;
    if doc.is_ok()
        && let Some(response) = relay::pass_on(&api, &parts, &Bytes::new()).await?
    {
        return Ok(response);
    }
    let is_relayed = parts.extensions.get::<Forwarded>().is_some();
    let visit = Visit { doc: doc.clone().ok(), ..Visit::new("live", &parts.headers) };
    api.core.host().spawn(Box::pin(serve(api.clone(), (doc, visit), is_relayed, socket)));
    Ok(accepted)
}

async fn serve(api: Api, (doc, visit): (Result<DocId>, Visit), is_relayed: bool, socket: Task<Option<Socket>>) {
    let Some(Socket { outbox, mut frames }) = socket.await else { return };
    frames.await_hello(api.pace.strangers());
    let read = async {
        let first = frames.next_unless_stalled(&api.core, &outbox, HELLO_WAIT).await;
        // It may be stuck on a bad link, which says nothing about its token.
        let Some(first) = first.ok_or_else(|| Failure::new(Code::Unavailable, "no hello came; connect again"))?? else {
            return Ok(());
        };
        let first = socket::text(&first)?;
        let (hello, rest) = first.split_once('\n').unwrap_or((first, ""));
        let (doc, (caller, hello)) = (doc?, greet(&api, hello, &visit).await?);
        if !is_relayed && let Some(elsewhere) = api.core.peek(|node| steering::turn_hello_away(node, doc, &hello)) {
            outbox.close(&elsewhere);
            return Ok(());
        }
        if hello.only_if_well {
            steering::check_well(&api.core).await?;
        }
        let can_move = hello.home.is_some();
        let home = hello.home.clone().filter(|home| *home != api.core.profile().url && !is_relayed);
        let (claims, session) = (caller.0.clone(), enter(&api, doc, caller, hello, outbox.clone()).await);
        visit.log(&api.core, session.as_ref().map_or_else(|failure| failure.code().status(), |_| 101), Some(&claims));
        let session = session?;
        if can_move && api.core.peek(retract_sync::Node::is_sick) {
            api.core.peek(|node| steering::tell_of_sickness(node, doc, from_ref(&outbox)));
        }
        let _until_it_leaves = home.map(|home| steering::watch_home(&api.core, doc, home, outbox.clone()));
        session.run(rest, &mut frames).await
    };
    match select(pin!(outbox.attend()), pin!(with_pulse(&api.core, &outbox, HEARTBEAT_MS, pin!(read)))).await {
        Either::Left((Err(_), _)) => return,
        Either::Right((Err(failure), _)) => outbox.fail(failure),
        _ => {}
    }
    let farewell = async {
        outbox.finish().await?;
        frames.close().await;
        outbox.finish().await?;
        // Hanging up on unread data would reset the connection, and could destroy the last lines on their way.
        while let Ok(Some(_)) = frames.next(&outbox).await {}
        std::io::Result::Ok(())
    };
    api.core.within(FAREWELL_WAIT, farewell).await;
}

async fn greet(api: &Api, line: &str, visit: &Visit) -> Result<(Caller, Hello)> {
    let Ok(ClientMessage::Hello(hello)) = serde_json::from_str(line) else {
        return Err(Failure::new(Code::Unauthorized, r#"the first message must be {"hello": {"token": ...}}"#));
    };
    let log = |refusal: &Failure| {
        visit.log(&api.core, refusal.code().status(), api.core.gate().recall(&hello.token).as_deref())
    };
    let caller = Caller::new(api.core.admit(&hello.token).await.inspect_err(log)?);
    api.pace.account(&caller).admit().await?;
    Ok((caller, hello))
}

async fn enter(api: &Api, doc: DocId, caller: Caller, hello: Hello, outbox: Arc<Outbox>) -> Result<Session> {
    let account = api.pace.account(&caller);
    let read = Read { stale: hello.stale, unit: hello.unit, ..Read::default() };
    // An agent that comes back may have unsaved edits.
    let party = account.party_at(Rank::CatchUp, if hello.since.is_some() { Rank::Agent } else { Rank::Newcomer });
    let join = async { Session::join(Handle::open(api.clone(), caller, doc, &read).await?, hello, outbox).await };
    api.core.schedule().run_or_refuse(party, Box::pin(account.meter(0, join))).await
}

/// Runs `work`, and meanwhile sends a `pong` whenever the client has been told nothing for `most_ms`.
fn with_pulse<T>(
    core: &Core,
    outbox: &Arc<Outbox>,
    most_ms: u64,
    work: impl Future<Output = T> + Unpin,
) -> impl Future<Output = T> {
    with_pulse_and(core, outbox, most_ms, work, || ())
}

/// The same, and calls `meanwhile` at least so often.
async fn with_pulse_and<T>(
    core: &Core,
    outbox: &Arc<Outbox>,
    most_ms: u64,
    mut work: impl Future<Output = T> + Unpin,
    mut meanwhile: impl FnMut(),
) -> T {
    let mut wait_ms = most_ms;
    loop {
        if let Some(result) = core.within(Duration::from_millis(wait_ms), &mut work).await {
            return result;
        }
        meanwhile();
        let quiet_ms = outbox.show_life(most_ms);
        wait_ms = if quiet_ms < most_ms { most_ms - quiet_ms } else { most_ms };
    }
}
