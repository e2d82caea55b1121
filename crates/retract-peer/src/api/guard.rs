//! What every call with a token goes through before its handler.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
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

pub async fn guard(State(api): State<Api>, request: Request, next: Next) -> Result<Response> {
    let caller = Caller(api.core.gate().verify(bearer(request.headers())?, now_ms())?);
    let account = api.pace.account(&caller);
    let mut held = account.hold()?;
    account.admit().await?;
    let serve = async {
        let (mut parts, body) = request.into_parts();
        let body = read_body(body, &mut held).await?;
        if let Some(response) = relay::pass_on(&api, &parts, &body).await? {
            return Ok(response);
        }
        parts.extensions.insert(caller);
        parts.extensions.insert(RawBody(body));
        Ok(next.run(Request::from_parts(parts, axum::body::Body::empty())).await)
    };
    account.meter(serve).await
}

fn bearer(headers: &HeaderMap) -> Result<&str> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(Failure::new(Code::Unauthorized, "send a token as `Authorization: Bearer TOKEN`")),
    }
}

async fn read_body(body: axum::body::Body, held: &mut Held) -> Result<Bytes> {
    let too_large = || Failure::new(Code::TooLarge, format!("a request may be {} MiB", limits::REQUEST_BYTES >> 20));
    if body.size_hint().lower() > limits::REQUEST_BYTES as u64 {
        return Err(too_large());
    }
    let mut chunks = body.into_data_stream();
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
