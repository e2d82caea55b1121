//! What every call with a token goes through before its handler.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderMap, Method, header};
use http_body::Body;
use http_body_util::BodyExt;
use retract_api::{Code, limits};

use super::access_log::{Unanswered, Visit};
use super::after::NextAfter;
use super::extract::{Admission, Caller, RawBody, check_query, check_values, count_values};
use super::failure::{Failure, Result};
use super::message::{IntoResponse, Payload, Response, payload};
use super::pace::Held;
use super::router::{Precedence, Route};
use super::tries::Try;
use super::{Api, Rank, relay, steering};

/// A sender that pauses for this long in the middle of a body is given up.
const BODY_SILENCE: Duration = Duration::from_secs(30);

/// A reply of fewer bytes goes straight into the socket's buffer.
const SMALL_REPLY: usize = 64 << 10;
/// No wait would make room for more beside its request.
const LARGEST_REPLY: usize = limits::BYTES_IN_FLIGHT - (1 << 20);

/// What the MCP server makes of a body: so many more copies of its bytes, and this much memory and time for each value.
const MCP_COPIES: usize = 3;
const MCP_VALUE_BYTES: usize = 256;
const MCP_VALUE_TIME: Duration = Duration::from_micros(2);

/// The same for `/mcp`. Its tools' calls are metered one by one, so it pays here only for parsing.
pub(super) async fn guard_mcp<F: Future<Output = Response>>(
    api: &Api,
    parts: Parts,
    body: &mut Payload,
    serve: impl FnOnce(http::Request<Bytes>) -> F,
) -> Result<Response> {
    let account = api.pace.account(&Caller::new(api.core.admit(bearer(&parts.headers)?).await?));
    let mut held = account.hold()?;
    held.grow(Buffers::of(&parts))?;
    account.admit().await?;
    let bytes = body.size_hint().upper().map_or(usize::MAX, |bytes| bytes as usize);
    let read = async {
        let body = read_body(api, body, &mut held).await?;
        let values = count_values(&body, limits::MCP_VALUES)?;
        held.grow(MCP_COPIES * body.len() + MCP_VALUE_BYTES * values)?;
        account.pay(MCP_VALUE_TIME * values as u32);
        Ok::<_, Failure>(body)
    };
    let body = account.meter(bytes, read).await?;
    Ok(serve(http::Request::from_parts(parts, body)).await)
}

/// Answers a call, and writes that in the access log unless another peer has decided it.
pub(super) async fn guard(api: &Api, parts: Parts, body: &mut Payload, route: &Route) -> Response {
    let named = |name| route.path.split('/').zip(parts.uri.path().split('/')).find(|it| it.0 == name).map(|it| it.1);
    let mut visit = Visit {
        doc: named("{doc}").and_then(|doc| doc.parse().ok()),
        matter: named("{matter}").and_then(|matter| matter.parse().ok()),
        changes_rights: route.changes_rights,
        ..Visit::new(route.name, &parts.headers)
    };
    let admitted = async { api.core.admit(bearer(&parts.headers)?).await }.await;
    let claims = admitted.clone().ok().or_else(|| api.core.gate().recall(bearer(&parts.headers).ok()?));
    let response =
        async { serve(api, Caller::new(admitted?), parts, body, (route, &visit)).await }.await.into_response();
    let notes = response.extensions();
    if notes.get::<relay::PassedOn>().is_none() && notes.get::<relay::Detour>().is_none() {
        // A create names the document that it has made.
        visit.doc = visit.doc.or(notes.get().copied());
        visit.log(&api.core, response.status().as_u16(), claims.as_deref());
    }
    response
}

async fn serve(
    api: &Api,
    caller: Caller,
    mut parts: Parts,
    body: &mut Payload,
    (route, visit): (&Route, &Visit),
) -> Result<Response> {
    check_query(&parts, &route.query)?;
    let account = api.pace.account(&caller);
    let mut held = account.hold()?;
    held.grow(Buffers::of(&parts))?;
    account.admit().await?;
    // Only once the body has been read does the host notice a caller who hangs up.
    let body = read_body(api, body, &mut held).await?;
    let party = match route.precedence {
        Precedence::First => account.party_at(Rank::Revert, Rank::CatchUp),
        _ => account.party(),
    };
    if party.rank == Rank::Revert {
        api.core.schedule().hurry();
    }
    let (bytes, may_be_refused) = (body.len(), route.precedence == Precedence::Usual);
    let arrived = api.core.clock().elapsed();
    let answer = async {
        let waited = api.core.clock().elapsed() - arrived;
        check_values(&body)?;
        // The caller's turn and the body can both be long in coming.
        api.core.recheck(&caller.0)?;
        if let Some(refusal) = steering::turn_call_away(&api.core, &parts) {
            return Ok(refusal);
        }
        let write = Try::of(&parts, &body);
        if let Some(write) = &write
            && let Some(response) = write.pass_to_vouched(api, &parts).await?
        {
            return Ok(response);
        }
        if let Some(response) = relay::pass_on(api, &parts, &body).await? {
            return Ok(response);
        }
        if route.is_for_servers && api.core.profile().owner.is_some() {
            return relay::pass_to_server(api, &parts, &body).await;
        }
        parts.extensions.insert(caller.clone());
        parts.extensions.insert(route.deed);
        parts.extensions.insert(Admission { party, may_be_refused, waited });
        parts.extensions.insert(RawBody(body));
        let is_read = parts.method == Method::GET;
        let next = (!is_read).then(NextAfter::default);
        next.iter().for_each(|next| _ = parts.extensions.insert(next.clone()));
        let unanswered = (!is_read).then(|| Unanswered::new(&api.core, visit, &caller.0));
        let response = match ((route.handler)(api.clone(), parts).await, write) {
            (Err(failure), Some(write)) => Err(Box::pin(write.qualify(api, &caller, failure)).await),
            (response, _) => response,
        };
        unanswered.into_iter().for_each(Unanswered::answered);
        let mut response = response?;
        if let Some(next) = next {
            next.add_to(&mut response);
            return hold_until_sent(response, held).await.map_err(|_| {
                // A 429 would promise that nothing was written.
                let message = "the call was carried out, but its author has too many replies unread on this peer";
                Failure::new(Code::Unavailable, message)
            });
        }
        api.core.recheck(&caller.0)?;
        hold_until_sent(response, held).await
    };
    let (schedule, answer) = (api.core.schedule(), pin!(account.meter(bytes, answer)));
    if may_be_refused { schedule.run_or_refuse(party, answer).await } else { schedule.run(party, answer).await }
}

/// Counts a large reply against its reader until its last byte is written, which a stalled reader puts off for good.
async fn hold_until_sent(response: Response, mut held: Held) -> Result<Response> {
    struct Counted {
        bytes: Bytes,
        _held: Held,
    }
    impl AsRef<[u8]> for Counted {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    let size = response.body().size_hint().lower() as usize;
    if size < SMALL_REPLY {
        return Ok(response);
    }
    if size > LARGEST_REPLY {
        let message = format!("a reply may be {} MiB; ask for a part", LARGEST_REPLY >> 20);
        return Err(Failure::new(Code::TooLarge, message));
    }
    held.grow(size)?;
    let (head, body) = response.into_parts();
    let bytes = body.collect().await.expect("a handler's reply is whole in memory").to_bytes();
    Ok(Response::from_parts(head, payload(Bytes::from_owner(Counted { bytes, _held: held }))))
}

/// The host's note on a request that its connection holds so many bytes beyond the usual.
#[derive(Clone, Copy)]
pub struct Buffers(pub usize);

impl Buffers {
    fn of(parts: &Parts) -> usize {
        parts.extensions.get::<Self>().map_or(0, |buffers| buffers.0)
    }
}

/// The token of a request.
pub fn bearer(headers: &HeaderMap) -> Result<&str> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(Failure::new(Code::Unauthorized, "send a token as `Authorization: Bearer TOKEN`")),
    }
}

async fn read_body(api: &Api, chunks: &mut Payload, held: &mut Held) -> Result<Bytes> {
    let too_large = || Failure::new(Code::TooLarge, format!("a request may be {} MiB", limits::REQUEST_BYTES >> 20));
    if chunks.size_hint().lower() > limits::REQUEST_BYTES as u64 {
        return Err(too_large());
    }
    let mut whole = Vec::new();
    let broken = || Failure::bad("the body broke off");
    while let Some(chunk) = api.core.within(BODY_SILENCE, chunks.frame()).await.ok_or_else(broken)? {
        let chunk = chunk.map_err(|_| broken())?.into_data().unwrap_or_default();
        if whole.len() + chunk.len() > limits::REQUEST_BYTES {
            return Err(too_large());
        }
        held.grow(chunk.len())?;
        whole.extend_from_slice(&chunk);
    }
    Ok(whole.into())
}
