//! Reads the parts of a request, with an error in JSON for each thing that can be wrong.

use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderValue, StatusCode, header};
use retract_api::{Code, Time, limits};
use retract_sync::{Deed, DocId, Node, Principal, Writer};
use retract_text::{ChangeId, Key, RunId, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Api;
use super::failure::{Failure, Result};
use super::message::{FromRequestParts, IntoResponse, Response, payload};
use super::router::LastName;
use super::schedule::{Demand, Party, Worker, room};
use crate::access::{Claims, Kind};

const DEFAULT_WAIT_MS: u64 = 5_000;
const DEFAULT_PAGE: u32 = 200;
/// A body of this many bytes is parsed off the event loop.
const LARGE_BODY: usize = 256 << 10;

/// A status and a JSON body.
pub struct Reply<T>(pub StatusCode, pub T);

impl<T> Reply<T> {
    pub fn ok(body: T) -> Result<Self> {
        Ok(Self(StatusCode::OK, body))
    }

    /// 200, or 202 for a write that is on this machine only.
    pub fn written(saved: bool, body: T) -> Result<Self> {
        Ok(Self(if saved { StatusCode::OK } else { StatusCode::ACCEPTED }, body))
    }

    pub fn created(saved: bool, body: T) -> Result<Self> {
        Ok(Self(if saved { StatusCode::CREATED } else { StatusCode::ACCEPTED }, body))
    }
}

impl<T: Serialize> IntoResponse for Reply<T> {
    fn into_response(self) -> Response {
        let mut response = Response::new(payload(to_json(&self.1)));
        *response.status_mut() = self.0;
        response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        response
    }
}

pub fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("the API's types are plain data")
}

/// The bearer of a verified token.
#[derive(Clone)]
pub struct Caller(pub Arc<Claims>, pub(crate) Arc<Principal>);

impl Caller {
    pub fn new(claims: Arc<Claims>) -> Self {
        let principal = claims.principal().into();
        Self(claims, principal)
    }

    pub fn principal(&self) -> &Principal {
        &self.1
    }

    /// Whether that is the caller's name, however its letters are encoded.
    pub fn is(&self, author: &str) -> bool {
        retract_prose::is_same_name(self.author(), author)
    }

    pub fn author(&self) -> &str {
        &self.0.author
    }

    pub fn is_admin(&self) -> bool {
        self.0.kind == Kind::Admin
    }

    pub fn writer(&self) -> Writer {
        Writer { author: self.0.author.clone(), kind: self.0.kind.into(), token: self.0.token_id() }
    }

    /// Whether the token's own list of documents, if it has one, names this one.
    pub fn covers(&self, doc: DocId) -> bool {
        self.1.covers(doc)
    }

    /// By the copy on this peer.
    pub fn may_read(&self, node: &Node, doc: DocId) -> bool {
        node.allows(&self.1, doc, Deed::Read).is_ok()
    }

    pub fn require_writer(&self) -> Result<()> {
        if self.0.read_only { Err(retract_sync::Denial::ReadOnly.into()) } else { Ok(()) }
    }

    /// For calls that reach beyond single documents.
    pub fn require_unlimited(&self) -> Result<()> {
        if self.0.docs.is_some() || self.0.matter.is_some() {
            return Err(Failure::new(Code::Forbidden, "this token is limited to given documents"));
        }
        Ok(())
    }

    pub fn require_admin(&self) -> Result<()> {
        if !self.is_admin() {
            return Err(Failure::new(Code::Forbidden, "this needs an admin's token"));
        }
        self.require_unlimited().and_then(|()| self.require_writer())
    }

    /// The stored form of a request's key. `content` is all that a retry must keep the same.
    pub fn key(&self, key: Option<&str>, content: &impl Serialize) -> Result<Option<Key>> {
        key.map(|key| check_name("key", key).map(|()| Key::new(self.author(), key, &to_json(content)))).transpose()
    }
}

impl FromRequestParts for Caller {
    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        Ok(parts.extensions.get::<Self>().expect("the guard ran first").clone())
    }
}

/// How the guard has ranked a request.
#[derive(Clone, Copy)]
pub struct Admission {
    pub party: Party,
    pub may_be_refused: bool,
    /// For its first turn on the event loop.
    pub waited: std::time::Duration,
}

impl Admission {
    pub(crate) async fn worker(self, api: &Api, demand: Demand) -> Result<Worker> {
        let schedule = api.core.schedule();
        if self.may_be_refused {
            schedule.worker_or_refuse(self.party, demand, self.waited).await
        } else {
            Ok(schedule.worker(self.party, demand).await)
        }
    }

    pub(crate) async fn off_loop<T: Send + 'static>(
        self,
        api: &Api,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        api.off_loop(self.worker(api, bytes.into()).await?, work).await
    }

    /// The same for work that finds out how much memory it takes. If that is not free, it queues and starts again.
    pub(crate) async fn off_loop_in_turn<T: Send + 'static>(
        self,
        api: &Api,
        bytes: usize,
        work: impl FnOnce() -> Result<T> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        let work = move || room::or_lack(work());
        room::until_it_fits(bytes, |bytes| self.off_loop(api, bytes, work.clone())).await
    }
}

impl FromRequestParts for Admission {
    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        Ok(*parts.extensions.get::<Self>().expect("the guard ran first"))
    }
}

/// What is parsed from a body takes about so many times its bytes.
pub const BODY_COPIES: usize = 4;

/// A request's whole body, which the guard has read within the limits.
#[derive(Clone)]
pub struct RawBody(pub Bytes);

/// A JSON object, whatever the content type says. No body at all counts as `{}`.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned + Send + 'static> FromRequestParts for Body<T> {
    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let RawBody(bytes) = parts.extensions.remove().expect("the guard ran first");
        if bytes.len() < LARGE_BODY {
            return parse_body(&bytes).map(Self);
        }
        let admission = Admission::from_request_parts(parts, api).await?;
        admission.off_loop(api, BODY_COPIES * bytes.len(), move || parse_body(&bytes).map(Self)).await?
    }
}

fn parse_body<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    // Windows tools start a UTF-8 file with a byte order mark.
    let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let parsed = match json.trim_ascii_start().first() {
        None if json.is_empty() => serde_json::from_slice(b"{}"),
        Some(b'{') => serde_json::from_slice(json),
        _ => return Err(Failure::bad("the body must be a JSON object in UTF-8")),
    };
    parsed.map_err(|error| Failure::bad(format!("the body is not valid: {error}")))
}

/// A value takes many times more memory once it is parsed, so their number is bounded before that.
pub fn check_values(json: &[u8]) -> Result<()> {
    if json.len() <= limits::VALUES { Ok(()) } else { count_values(json, limits::VALUES).map(drop) }
}

/// About how many values a body holds, or a refusal if that is over `most`.
pub fn count_values(json: &[u8], most: usize) -> Result<usize> {
    let (mut values, mut in_string, mut escaped) = (0, false, false);
    for &byte in json {
        values += usize::from(!in_string && matches!(byte, b',' | b'[' | b'{'));
        (in_string, escaped) = (in_string != (byte == b'"' && !escaped), byte == b'\\' && !escaped);
    }
    if values > most {
        return Err(Failure::new(Code::TooLarge, format!("a request may hold {most} JSON values")));
    }
    Ok(values)
}

/// The query string.
pub struct Params<T>(pub T);

impl<T: DeserializeOwned + Send> FromRequestParts for Params<T> {
    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        let pairs = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        let parsed = serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs));
        parsed.map(Self).map_err(|error| Failure::bad(format!("the query is not valid: {error}")))
    }
}

/// A parameter that was ignored could do harm: a write's `dry_run`, or a list's filter.
pub fn check_query(parts: &Parts, known: &[String]) -> Result<()> {
    let mut pairs = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
    let Some((name, _)) = pairs.find(|(name, _)| !known.iter().any(|known| known == name)) else { return Ok(()) };
    Err(Failure::bad(if parts.method.is_safe() {
        format!("this call takes no `{name:.100}`; it takes {}", known.join(", "))
    } else {
        format!("a write takes no `{name:.100}` in its query; options go in its body")
    }))
}

/// The last name in the path: a run's, a revert's, a clause's, and so on.
pub struct Name(pub String);

impl Name {
    pub fn run(&self) -> Result<RunId> {
        parse_run(&self.0)
    }
}

impl FromRequestParts for Name {
    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        let LastName(name) = parts.extensions.get().expect("the route has a name in it");
        let name = percent_encoding::percent_decode_str(name).decode_utf8();
        Ok(Self(name.map_err(|_| Failure::new(Code::NotFound, "a name in the path is not UTF-8"))?.into_owned()))
    }
}

/// Names are opaque to clients, so one that does not parse is simply one that does not exist.
pub fn parse_doc(text: &str) -> Result<DocId> {
    text.parse().map_err(|_| Failure::new(Code::NotFound, "no such document: an ID has 32 hex digits"))
}

pub fn parse_matter(text: &str) -> Result<retract_sync::MatterId> {
    text.parse().map_err(|_| Failure::new(Code::NotFound, "no such matter: an ID has 32 hex digits"))
}

pub fn parse_run(text: &str) -> Result<RunId> {
    text.parse().map_err(|_| Failure::new(Code::NotFound, "no such run or revert: a name has 16 hex digits"))
}

pub fn parse_change(field: &str, text: &str) -> Result<ChangeId> {
    text.parse().map_err(|_| Failure::bad(format!("`{field}` must be the name of a change, as an edit's reply gives")))
}

/// A change's name also serves, for that change with all that it builds on.
pub fn parse_version(field: &str, text: &str) -> Result<Version> {
    Version::from_str(text)
        .or_else(|_| ChangeId::from_str(text).map(Version::from))
        .map_err(|_| Failure::bad(format!("`{field}` must be a version, as reading the document gives")))
}

/// The milliseconds from `since` to `until`, both included.
pub fn parse_period(since: Option<&Time>, until: Option<&Time>) -> Result<(u64, u64)> {
    let millis = |field: &str, time: &Time| match time {
        Time::Millis(ms) => Ok(*ms),
        Time::Text(text) => time::OffsetDateTime::parse(text, &time::format_description::well_known::Rfc3339)
            .map(|time| (time.unix_timestamp_nanos() / 1_000_000).max(0) as u64)
            .map_err(|_| {
                Failure::bad(format!("`{field}` must be milliseconds since 1970, or like 2027-01-04T09:30:00Z"))
            }),
    };
    let since = since.map_or(Ok(0), |time| millis("since", time))?;
    let until = until.map_or(Ok(u64::MAX), |time| millis("until", time))?;
    // Seconds taken for milliseconds fall in January 1970, and would select all that the author ever did.
    if [since, until].iter().any(|time| (1_000_000_000..10_000_000_000).contains(time)) {
        return Err(Failure::bad("this time looks like seconds since 1970; give milliseconds"));
    }
    if since > until {
        return Err(Failure::bad("`since` is later than `until`"));
    }
    Ok((since, until))
}

pub fn check_name(field: &str, text: &str) -> Result<()> {
    if text.len() > limits::NAME_CHARS && text.chars().nth(limits::NAME_CHARS).is_some() {
        return Err(Failure::bad(format!("`{field}` is over {} characters", limits::NAME_CHARS)));
    }
    Ok(())
}

pub fn wait_ms(asked: Option<u64>) -> u64 {
    asked.unwrap_or(DEFAULT_WAIT_MS).min(limits::WAIT_MS)
}

pub fn page_size(asked: Option<u32>) -> Result<usize> {
    match asked.unwrap_or(DEFAULT_PAGE) {
        size @ 1..=limits::PAGE => Ok(size as usize),
        _ => Err(Failure::bad(format!("`limit` must be from 1 to {}", limits::PAGE))),
    }
}
