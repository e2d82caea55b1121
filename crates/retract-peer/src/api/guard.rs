//! What every call with a token goes through before its handler.

use std::time::Duration;

use axum::body::BodyDataStream;
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, header};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures_util::StreamExt;
use hyper::body::Body as _;
use retract_api::{Code, limits};

use super::extract::{Caller, RawBody};
use super::failure::{Failure, Result};
use super::pace::Held;
use super::{Api, relay};
use crate::now_ms;

/// A sender that pauses for this long in the middle of a body is given up.
const BODY_SILENCE: Duration = Duration::from_secs(30);

/// A reply of fewer bytes goes straight into the socket's buffer.
const SMALL_REPLY: usize = 64 << 10;
/// How long the rest of a refused body is read and thrown away.
const LINGER: Duration = Duration::from_secs(10);

pub async fn guard(State(api): State<Api>, request: Request, next: Next) -> Result<Response> {
    let (parts, body) = request.into_parts();
    let waits_to_send = parts.headers.contains_key(header::EXPECT);
    let mut body = body.into_data_stream();
    let result = serve(&api, parts, &mut body, next).await;
    if result.is_err() && !waits_to_send && !body.is_end_stream() {
        // Many clients send all of a body before they read. Hanging up would show them a reset in place of the reason.
        let discard = async move { while let Some(Ok(_)) = body.next().await {} };
        tokio::spawn(tokio::time::timeout(LINGER, discard));
    }
    result
}

async fn serve(api: &Api, mut parts: Parts, body: &mut BodyDataStream, next: Next) -> Result<Response> {
    let caller = Caller(api.core.gate().verify(bearer(&parts.headers)?, now_ms())?);
    let account = api.pace.account(&caller);
    let mut held = account.hold()?;
    account.admit().await?;
    let bytes = hyper::body::Body::size_hint(body).upper().map_or(usize::MAX, |bytes| bytes as usize);
    let answer = async {
        let body = read_body(body, &mut held).await?;
        if let Some(response) = relay::pass_on(api, &parts, &body).await? {
            return Ok(response);
        }
        parts.extensions.insert(caller);
        parts.extensions.insert(RawBody(body));
        let is_read = parts.method == Method::GET;
        let response = next.run(Request::from_parts(parts, axum::body::Body::empty())).await;
        if is_read { hold_until_sent(response, held).await } else { Ok(response) }
    };
    account.meter(bytes, answer).await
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
    held.grow(size)?;
    let (head, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, size).await.expect("a handler's reply is whole in memory");
    Ok(Response::from_parts(head, Bytes::from_owner(Counted { bytes, _held: held }).into()))
}

fn bearer(headers: &HeaderMap) -> Result<&str> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(Failure::new(Code::Unauthorized, "send a token as `Authorization: Bearer TOKEN`")),
    }
}

async fn read_body(chunks: &mut BodyDataStream, held: &mut Held) -> Result<Bytes> {
    let too_large = || Failure::new(Code::TooLarge, format!("a request may be {} MiB", limits::REQUEST_BYTES >> 20));
    if hyper::body::Body::size_hint(chunks).lower() > limits::REQUEST_BYTES as u64 {
        return Err(too_large());
    }
    let mut whole = Vec::new();
    let broken = || Failure::bad("the body broke off");
    while let Some(chunk) = tokio::time::timeout(BODY_SILENCE, chunks.next()).await.map_err(|_| broken())? {
        let chunk = chunk.map_err(|_| broken())?;
        if whole.len() + chunk.len() > limits::REQUEST_BYTES {
            return Err(too_large());
        }
        held.grow(chunk.len())?;
        whole.extend_from_slice(&chunk);
    }
    Ok(whole.into())
}
