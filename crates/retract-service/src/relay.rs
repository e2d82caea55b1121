//! Decides which peer answers a request about one document, or one that a draining peer should not.

use bytes::Bytes;
use http::request::Parts;
use http::{Method, Request, StatusCode};
use http_body_util::BodyExt;
use retract_api::{Code, ErrorReply, RevertRequest, Tries};
use retract_sync::{DocId, Node, PeerId};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::Api;
use super::extract::{Caller, parse_doc};
use super::failure::{Failure, Result};
use super::message::{IntoResponse, Response};
use crate::access::Kind;
use crate::{ForwardError, Forwarded, Repeat};

/// An extension on a response: another peer has given it.
#[derive(Clone, Copy)]
pub(super) struct PassedOn;

/// The document that a path is about, and the rest of the path.
pub fn split_path(path: &str) -> Option<(Result<DocId>, &str)> {
    let rest = path.strip_prefix("/v1/docs/")?;
    let (doc, rest) = rest.split_once('/').unwrap_or((rest, ""));
    Some((parse_doc(doc), rest))
}

/// The document that a path is about, if it names one rightly.
pub fn doc_in(path: &str) -> Option<DocId> {
    split_path(path)?.0.ok()
}

/// An extension on a response that is no answer. The host is to give the request, with this body, to that lane of its process.
#[derive(Clone)]
pub struct Detour {
    pub lane: usize,
    pub body: Bytes,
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
    // A laptop knows only its owner's roles.
    let is_beyond = |caller: Caller| {
        let is_filed = |node: &Node| node.summary(doc).is_some_and(|summary| !summary.filing.matters.is_empty());
        api.core.peek(|node| is_filed(node) && !caller.may_read(node, doc))
    };
    if route.local && !caller_on_laptop(api, parts).is_some_and(is_beyond) {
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
    let has_their_rights = |owner| {
        caller.is(owner)
            && caller.0.kind == Kind::Person
            && caller.0.matter.is_none()
            && node.register().has_laptops_groups(caller.principal())
    };
    node.profile().owner.as_deref().is_some_and(|owner| !has_their_rights(owner))
}

/// For a request whose token has been let in.
fn is_from_guest(api: &Api, parts: &Parts) -> bool {
    caller_on_laptop(api, parts).is_some_and(|caller| api.core.peek(|node| is_guest(node, &caller)))
}

fn caller_of(api: &Api, parts: &Parts) -> Option<Caller> {
    api.core.gate().verify(crate::bearer(&parts.headers).ok()?, api.core.now().unix_ms).ok().map(Caller::new)
}

/// A key decides where a new document lives. It is made on that lane, which can then serve it even while cut off.
fn detour_create(api: &Api, parts: &Parts, body: &Bytes) -> Option<Response> {
    #[derive(Deserialize)]
    struct Keyed {
        key: String,
    }
    api.core.host().has_lanes().then_some(())?;
    let doc = DocId::for_key(caller_of(api, parts)?.author(), &serde_json::from_slice::<Keyed>(body).ok()?.key);
    let lane = Some(api.core.peek(|node| node.lane_for(doc))).filter(|lane| *lane != api.core.profile().lane())?;
    let mut response = StatusCode::MISDIRECTED_REQUEST.into_response();
    response.extensions_mut().insert(Detour { lane, body: body.clone() });
    Some(response)
}

/// `None` on a server.
fn caller_on_laptop(api: &Api, parts: &Parts) -> Option<Caller> {
    api.core.profile().owner.as_ref().and_then(|_| caller_of(api, parts))
}

/// Whether a create may make a document that this laptop's owner cannot open.
fn leaves_owner_out(api: &Api, parts: &Parts, body: &Bytes) -> bool {
    #[derive(Deserialize)]
    struct Listed {
        authors: Option<Vec<String>>,
        matter: Option<IgnoredAny>,
    }
    let is_left_out = |owner| match serde_json::from_slice(body) {
        Ok(Listed { authors: Some(authors), matter: None }) => !authors.contains(owner),
        Ok(Listed { matter: Some(_), .. }) => true,
        _ => caller_on_laptop(api, parts).is_some_and(|caller| caller.0.source.is_some()),
    };
    api.core.profile().owner.as_ref().is_some_and(is_left_out)
}

/// On a laptop, for a call that needs the register.
pub(super) async fn pass_to_server(api: &Api, parts: &Parts, body: &Bytes) -> Result<Response> {
    let peers = match split_path(parts.uri.path()) {
        Some((doc, _)) => doc.map(|doc| api.core.peek(|node| node.route(doc).peers))?,
        None => api.core.peek(Node::servers_in_reach),
    };
    let body = if parts.method == Method::POST { keyed(api, body) } else { None }.unwrap_or_else(|| body.clone());
    let response = forward(api, &peers, Request::from_parts(parts.clone(), body), Repeat::Safe).await?;
    response.ok_or_else(|| Failure::new(Code::Unavailable, "only a server can do this, and this laptop reaches none"))
}

/// A new document, or a sweep's record, stays for a while on the peer that handles it. A few would keep a drain going.
/// And only a server can list the documents of a laptop's guest, make one that its owner may not read, or check a token's stub.
async fn pass_to_stand_in(api: &Api, parts: &Parts, body: &Bytes) -> Result<Option<Response>> {
    #[derive(Deserialize)]
    struct Keyed {
        key: Option<IgnoredAny>,
    }
    let (path, is_read) = (parts.uri.path(), parts.method == Method::GET);
    let original = (path == "/v1/docs" && !is_read).then(|| original_of(body)).flatten();
    let homes = original.map(|doc| api.core.peek(|node| node.route(doc)));
    let is_online_laptop = |node: &Node| node.profile().owner.is_some() && !node.servers_in_reach().is_empty();
    let homes = homes.filter(|route| !route.local || api.core.peek(is_online_laptop)).map(|route| route.peers);
    let leaves_a_copy = (path == "/v1/docs" && !is_read) || path.starts_with("/v1/sweeps");
    let lists = (path == "/v1/docs" && is_read) || path.starts_with("/v1/sweeps");
    let checks_stub = path == "/v1/tokens/check" && api.core.profile().owner.is_some();
    let shuts_out = path == "/v1/docs" && !is_read && leaves_owner_out(api, parts, body);
    let peers = match leaves_a_copy {
        _ if homes.is_some() => homes.unwrap_or_default(),
        _ if checks_stub || ((lists || shuts_out) && is_from_guest(api, parts)) => {
            api.core.peek(Node::servers_in_reach)
        }
        true => api.core.peek(Node::stand_ins),
        false => Vec::new(),
    };
    if parts.extensions.get::<Forwarded>().is_some() {
        return Ok(None);
    }
    if peers.is_empty() {
        return Ok((path == "/v1/docs" && !is_read).then(|| detour_create(api, parts, body)).flatten());
    }
    let is_keyed = matches!(serde_json::from_slice(body), Ok(Keyed { key: Some(_) }));
    let repeat = if is_read || is_keyed { Repeat::Safe } else { Repeat::Never };
    forward(api, &peers, Request::from_parts(parts.clone(), body.clone()), repeat).await
}

/// The document that a create copies.
fn original_of(body: &[u8]) -> Option<DocId> {
    #[derive(Deserialize)]
    struct Copying {
        copy: String,
    }
    parse_doc(&serde_json::from_slice::<Copying>(body).ok()?.copy).ok()
}

pub(super) async fn forward(
    api: &Api,
    peers: &[PeerId],
    request: Request<Bytes>,
    repeat: Repeat,
) -> Result<Option<Response>> {
    match api.core.host().forward(&api.core, peers, request, repeat).await {
        Ok(response) if response.status() == StatusCode::MISDIRECTED_REQUEST => Ok(None),
        Ok(mut response) => {
            response.extensions_mut().insert(PassedOn);
            Ok(Some(response))
        }
        Err(ForwardError::Unreachable) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// What another peer has answered to a call that this one made for its caller.
pub(super) async fn read_reply<T: DeserializeOwned>(response: Response) -> Result<T> {
    let succeeded = response.status().is_success();
    let broken = || Failure::new(Code::Unavailable, "the replica's answer broke off");
    let bytes = response.into_body().collect().await.map_err(|_| broken())?.to_bytes();
    if succeeded {
        return serde_json::from_slice(&bytes).map_err(|_| broken());
    }
    Err(serde_json::from_slice(&bytes).map_or_else(|_| broken(), |reply: ErrorReply| Failure(Box::new(reply.error))))
}

/// A copy of a request that a silent replica takes up much later must not revert again what has been undone since, nor
/// lift a newer restriction. With a key, that replica knows it for a repeat.
fn with_key(api: &Api, call: &str, body: &[u8]) -> Option<Bytes> {
    let body = Some(body).filter(|_| {
        matches!(call, "reverts" | "share" | "file" | "trash" | "rename" | "versions" | "exports")
            || call.starts_with("comments")
            || call.ends_with("/accept")
    })?;
    keyed(api, body)
}

/// `None` if the body has a key already.
fn keyed(api: &Api, body: &[u8]) -> Option<Bytes> {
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
