//! Decides which peer answers a request about one document, or one that a draining peer should not.

use bytes::Bytes;
use http::request::Parts;
use http::{Method, Request, StatusCode, header};
use retract_api::{RevertRequest, Tries};
use retract_sync::{DocId, Node, PeerId};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::Api;
use super::extract::{Caller, parse_doc};
use super::failure::Result;
use super::message::{IntoResponse, Response};
use crate::{ForwardError, Forwarded, Repeat};

/// The document that a path is about, and the rest of the path.
pub fn split_path(path: &str) -> Option<(Result<DocId>, &str)> {
    let rest = path.strip_prefix("/v1/docs/")?;
    let (doc, rest) = rest.split_once('/').unwrap_or((rest, ""));
    Some((parse_doc(doc), rest))
}

/// A replica's answer, or `None` if this peer should answer: it is a replica, or must try to fetch a copy itself.
pub(super) async fn pass_on(api: &Api, parts: &Parts, body: &Bytes) -> Result<Option<Response>> {
    let Some((doc, call)) = split_path(parts.uri.path()) else { return pass_to_stand_in(api, parts, body).await };
    let doc = doc?;
    // The caller has vouched for this peer, and a retry that was passed on could reach another than the first try did.
    let query = parts.uri.query().filter(|_| parts.method == Method::POST);
    if query.is_some_and(|query| matches!(serde_urlencoded::from_str(query), Ok(Tries { alone: true, .. }))) {
        return Ok(None);
    }
    let route = api.core.peek(|node| node.route(doc));
    if route.local {
        return pass_to_writer(api, doc, call, parts, body).await;
    }
    if parts.extensions.get::<Forwarded>().is_some() {
        return Ok(Some(StatusCode::MISDIRECTED_REQUEST.into_response()));
    }
    let request = Request::from_parts(parts.clone(), with_key(api, call, body).unwrap_or_else(|| body.clone()));
    // A home asks only servers, so it denies what a laptop has made and has yet to hand on.
    let is_on_laptop = api.core.profile().owner.is_some() && api.core.peek(|node| node.summary(doc).is_some());
    let response = forward(api, &route.peers, request, repeat(&parts.method, call, body)).await?;
    Ok(response.filter(|response| !(is_on_laptop && response.status() == StatusCode::NOT_FOUND)))
}

/// A revert of passages in which an agent may be streaming is made where the agent writes. Anywhere else, the words that
/// it streams while the revert travels would stay.
async fn pass_to_writer(api: &Api, doc: DocId, call: &str, parts: &Parts, body: &Bytes) -> Result<Option<Response>> {
    if call != "reverts" || parts.extensions.get::<Forwarded>().is_some() {
        return Ok(None);
    }
    let Ok(RevertRequest { run: Some(run), previewed: Some(_), dry_run: false, passages, clause, .. }) =
        serde_json::from_slice(body)
    else {
        return Ok(None);
    };
    let run = run.parse().ok().filter(|_| passages.is_some() || clause.is_some());
    let Some(writer) = run.and_then(|run| api.core.peek(|node| node.streaming_at(doc, run))) else { return Ok(None) };
    let request = Request::from_parts(parts.clone(), with_key(api, call, body).unwrap_or_else(|| body.clone()));
    Ok(forward(api, &[writer], request, Repeat::Safe).await?.filter(|reply| !reply.status().is_server_error()))
}

/// Whether this is a laptop, which learns of documents with its owner's rights, and the caller has others.
pub(super) fn is_guest(node: &Node, caller: &Caller) -> bool {
    node.profile().owner.as_deref().is_some_and(|owner| owner != caller.author() || caller.is_admin())
}

/// For a request whose token has been let in.
fn is_from_guest(api: &Api, parts: &Parts) -> bool {
    let header = api.core.profile().owner.as_ref().and_then(|_| parts.headers.get(header::AUTHORIZATION));
    let token = header.and_then(|value| value.to_str().ok()?.split_whitespace().next_back());
    let claims = token.and_then(|token| api.core.gate().verify(token, api.core.now().unix_ms).ok());
    claims.is_some_and(|claims| api.core.peek(|node| is_guest(node, &Caller(claims))))
}

/// Whether the body of a create has a list that lacks this laptop's owner.
fn leaves_owner_out(api: &Api, body: &Bytes) -> bool {
    #[derive(Deserialize)]
    struct Listed {
        authors: Vec<String>,
    }
    let is_left_out = |owner| serde_json::from_slice(body).is_ok_and(|it: Listed| !it.authors.contains(owner));
    api.core.profile().owner.as_ref().is_some_and(is_left_out)
}

/// A new document, or a sweep's record, stays for a while on the peer that handles it. A few would keep a drain going.
/// And only a server can list the documents of a laptop's guest, make one that its owner may not read, or check a token's stub.
async fn pass_to_stand_in(api: &Api, parts: &Parts, body: &Bytes) -> Result<Option<Response>> {
    #[derive(Deserialize)]
    struct Keyed {
        key: Option<IgnoredAny>,
    }
    let (path, is_read) = (parts.uri.path(), parts.method == Method::GET);
    let leaves_a_copy = (path == "/v1/docs" && !is_read) || path.starts_with("/v1/sweeps");
    let lists = (path == "/v1/docs" && is_read) || path.starts_with("/v1/sweeps");
    let checks_stub = path == "/v1/tokens/check" && api.core.profile().owner.is_some();
    let shuts_out = path == "/v1/docs" && !is_read && leaves_owner_out(api, body);
    let peers = match leaves_a_copy {
        _ if checks_stub || ((lists || shuts_out) && is_from_guest(api, parts)) => {
            api.core.peek(Node::servers_in_reach)
        }
        true => api.core.peek(Node::stand_ins),
        false => Vec::new(),
    };
    if peers.is_empty() || parts.extensions.get::<Forwarded>().is_some() {
        return Ok(None);
    }
    let is_keyed = matches!(serde_json::from_slice(body), Ok(Keyed { key: Some(_) }));
    let repeat = if is_read || is_keyed { Repeat::Safe } else { Repeat::Never };
    forward(api, &peers, Request::from_parts(parts.clone(), body.clone()), repeat).await
}

pub(super) async fn forward(
    api: &Api,
    peers: &[PeerId],
    request: Request<Bytes>,
    repeat: Repeat,
) -> Result<Option<Response>> {
    match api.core.host().forward(&api.core, peers, request, repeat).await {
        Ok(response) if response.status() == StatusCode::MISDIRECTED_REQUEST => Ok(None),
        Ok(response) => Ok(Some(response)),
        Err(ForwardError::Unreachable) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// A copy of a request that a silent replica takes up much later must not revert again what has been undone since, nor
/// lift a newer restriction. With a key, that replica knows it for a repeat.
fn with_key(api: &Api, call: &str, body: &[u8]) -> Option<Bytes> {
    let body = Some(body).filter(|_| {
        matches!(call, "reverts" | "share" | "rename" | "versions" | "exports")
            || call.starts_with("comments")
            || call.ends_with("/accept")
    })?;
    let mut fields: serde_json::Map<_, _> = serde_json::from_slice(body).ok()?;
    let key = Some(fields.entry("key").or_insert(serde_json::Value::Null)).filter(|key| key.is_null())?;
    *key = new_key(api).into();
    serde_json::to_vec(&fields).ok().map(Bytes::from)
}

pub(super) fn new_key(api: &Api) -> String {
    format!("{:032x}", u128::from_le_bytes(api.core.random()))
}

/// Whether a second replica may get the request if the first dies with it. A key stands for one change, undos merge by
/// level, and a spare run is empty. Only text can double, unless the edit names its run and base.
fn repeat(method: &Method, call: &str, body: &[u8]) -> Repeat {
    #[derive(Deserialize)]
    struct Anchors {
        run: Option<IgnoredAny>,
        base: Option<IgnoredAny>,
        key: Option<IgnoredAny>,
    }
    let writes_text = method == Method::POST && (call.starts_with("edits") || call.starts_with("places"));
    let anchored = || {
        matches!(
            serde_json::from_slice(body),
            Ok(Anchors { run: Some(_), base: Some(_), .. } | Anchors { key: Some(_), .. })
        )
    };
    if !writes_text || anchored() { Repeat::Safe } else { Repeat::Never }
}
