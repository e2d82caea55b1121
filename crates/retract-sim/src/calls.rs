//! A client of the HTTP API: one request to one peer, and the retries of a write.

use std::rc::Rc;

use bytes::Bytes;
use http::{Method, header};
use http_body_util::BodyExt;
use retract_api::{Code, ErrorReply};
use retract_check as check;
use retract_service::access::{Claims, Kind};
use retract_service::{Forwarded, Response};
use retract_sync::DocId;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::audit::Written;
use crate::errands::Served;
use crate::evidence::Exchange;
use crate::host::EPOCH_MS;
use crate::tasks::Sim;
use crate::tokens;
use crate::world::{MS, SECOND, trace};

/// Longer than any clock is ever off.
const TOKEN_AGE_MS: u64 = 86_400_000;

#[derive(Clone, Debug)]
pub(crate) struct Request {
    pub method: Method,
    pub path: String,
    pub body: Value,
    pub doc: Option<DocId>,
    /// It is for this process alone, and may not be passed on.
    pub only: Option<Served>,
    /// Another client sends the same key, so neither can vouch for it.
    pub is_shared: bool,
}

impl Request {
    pub fn get(path: &str) -> Self {
        Self { method: Method::GET, ..Self::post(path, Value::Null) }
    }

    pub fn post(path: &str, body: Value) -> Self {
        Self { method: Method::POST, path: path.to_owned(), body, doc: None, only: None, is_shared: false }
    }

    pub fn get_in(doc: DocId, rest: &str) -> Self {
        Self { method: Method::GET, ..Self::post_in(doc, rest, Value::Null) }
    }

    pub fn post_in(doc: DocId, rest: &str, body: Value) -> Self {
        Self { doc: Some(doc), ..Self::post(&format!("/v1/docs/{doc}{rest}"), body) }
    }

    /// Whether it is for a revert, a restore, an undo or a settlement. A restore is a run's first change, and no edit is.
    pub fn is_step(&self) -> bool {
        let names_restore =
            self.path.contains("/edits/undo") && self.body["last"].as_str().is_some_and(|it| it.ends_with("-0"));
        let is_restore = self.body["edits"][0]["restore"].is_string();
        self.path.contains("/reverts") || self.path.contains("/settle") || is_restore || names_restore
    }

    pub fn with_query(mut self, pair: &str) -> Self {
        self.path = format!("{}{}{pair}", self.path, if self.path.contains('?') { '&' } else { '?' });
        self
    }
}

/// Why a call has no result.
#[derive(Clone, Debug)]
pub(crate) enum Failed {
    /// What the peer was asked to do may have happened.
    Unknown,
    /// It must have no effect.
    Refused(Box<retract_api::Error>),
}

pub(crate) struct Answer<T> {
    pub result: Result<T, Failed>,
    /// The process that answered, or else the one that was asked.
    pub by: Served,
    pub call: check::Call,
    pub is_cut_off: bool,
}

impl<T> Answer<T> {
    pub fn refusal(&self) -> Option<Code> {
        if let Err(Failed::Refused(error)) = &self.result { Some(error.code) } else { None }
    }
}

/// The reply to a write.
pub(crate) trait Receipt: DeserializeOwned + Clone + 'static {
    fn is_saved(&self) -> bool;
    fn written(&self) -> Option<Written>;
}

macro_rules! receipts {
    ($($reply:ident: |$it:ident| $written:expr,)*) => {$(
        impl Receipt for retract_api::$reply {
            fn is_saved(&self) -> bool {
                self.saved
            }

            fn written(&self) -> Option<Written> {
                let $it = self;
                $written
            }
        }
    )*};
}

receipts! {
    Commented: |it| Some(Written::Version(name(&it.version))),
    DocCreated: |it| Some(Written::Version(name(&it.version))),
    EditReply: |it| Some(Written::Version(name(&it.version))),
    Receipt: |it| Some(Written::Version(name(&it.version))),
    RunOpened: |it| Some(Written::Run(name(&it.run))),
    RunClosed: |it| Some(Written::Close(name(&it.run))),
    RevertReply: |it| it.revert.as_deref().map(name).map(Written::Run),
}

/// Reads a name that a peer gave.
pub(crate) fn name<T: std::str::FromStr>(text: &str) -> T {
    text.parse().unwrap_or_else(|_| panic!("a peer gave the name {text}"))
}

/// Is told of each attempt at a write, also of one that its client has given up on.
pub(crate) type Observer<T> = Rc<dyn Fn(&Answer<T>)>;

/// The bearer of one token.
#[derive(Clone)]
pub(crate) struct Client {
    pub sim: Sim,
    pub claims: Rc<Claims>,
    pub token: Rc<str>,
}

impl Client {
    pub fn new(sim: &Sim, author: &str, kind: Kind) -> Self {
        Self::with_claims(sim, Claims::issue(author, kind, EPOCH_MS - TOKEN_AGE_MS, sim.draw(0..u64::MAX)))
    }

    /// An agent whose token was made with `--reviewer`.
    #[cfg(test)]
    pub fn reviewing_agent(sim: &Sim, author: &str) -> Self {
        Self::with_claims(sim, Claims { reviewer: true, ..(*Self::new(sim, author, Kind::Agent).claims).clone() })
    }

    pub fn with_claims(sim: &Sim, claims: Claims) -> Self {
        Self { sim: sim.clone(), token: tokens::sign(&claims).into(), claims: Rc::new(claims) }
    }

    pub fn any_server(&self) -> usize {
        let world = self.sim.world();
        let servers = world.peers.iter().enumerate().filter(|(_, peer)| !peer.is_laptop() && peer.process.is_some());
        let servers: Vec<usize> = servers.map(|(number, _)| number).collect();
        drop(world);
        self.sim.pick(servers).unwrap_or(0)
    }

    pub fn any_wait_ms(&self) -> u64 {
        [0, 20, 300, 2_000, 5_000][self.sim.draw(0..5) as usize]
    }

    /// One request to one peer. The client hangs up when its patience ends, if it has any bound.
    pub async fn ask<T: DeserializeOwned>(&self, peer: usize, request: &Request, patience: Option<u64>) -> Answer<T> {
        let (sim, sent_us) = (&self.sim, self.sim.now());
        let asked = Served { peer, start: sim.world().peers[peer].starts, repeated: false };
        sim.world().note_key(&self.claims.author, request);
        let response = match request.only {
            Some(only) if (only.peer, only.start) != (peer, asked.start) => None,
            _ => {
                let answered = sim.world().serve(peer, self.encode(request));
                sim.until(patience.map_or(u64::MAX, |patience| sent_us + patience), answered).await.and_then(Result::ok)
            }
        };
        let by = response.as_ref().and_then(|response| response.extensions().get().copied()).unwrap_or(asked);
        let (status, body) = match response {
            Some(response) => read_response(response).await,
            None => (0, Bytes::new()),
        };
        let (Request { method, path, body: sent, .. }, author) = (request, &self.claims.author);
        let (got, since_ms) = (String::from_utf8_lossy(&body), sent_us / MS);
        trace!(
            sim.world(),
            "{author} p{peer} {method} {path} {sent} since {since_ms} ms: p{} {status} {got:.600}", by.peer
        );
        let is_by_earlier_process = sim.world().peers[by.peer].starts != by.start;
        let (client, asked, body) = (self, peer, &*body);
        sim.world().judge(&Exchange {
            client,
            request,
            sent_us,
            asked,
            by: by.peer,
            is_by_earlier_process,
            status,
            body,
        });
        let invalid = |why| panic!("the reply to {method} {path} is not valid: {why}");
        let result = match status {
            200..300 => Ok(serde_json::from_slice(body).unwrap_or_else(invalid)),
            0 | 421 => Err(Failed::Unknown),
            _ => match serde_json::from_slice(body).expect("a refusal is JSON") {
                ErrorReply { error } if status < 500 || error.code == Code::CatchingUp => {
                    Err(Failed::Refused(error.into()))
                }
                _ => Err(Failed::Unknown),
            },
        };
        let doc = request.doc.map(|doc| doc.to_string()).unwrap_or_default();
        let is_cut_off =
            status == 503 && serde_json::from_slice(body).is_ok_and(|it: ErrorReply| it.error.code == Code::CutOff);
        if is_cut_off && request.is_step() {
            sim.world().fail(format!("p{} wants a quorum for {path}", by.peer));
        }
        Answer {
            result,
            by,
            is_cut_off,
            call: check::Call { doc, peer: format!("p{}", by.peer), sent_us, ended_us: sim.now() },
        }
    }

    /// A request that a healed cluster must grant.
    pub async fn require<T: DeserializeOwned>(&self, peer: usize, request: &Request) -> Option<T> {
        let result = self.ask(peer, request, None).await.result;
        result.map_err(|why| self.sim.world().fail(format!("p{peer} answers {} with {why:?}", request.path))).ok()
    }

    /// Tries a write on a few peers, beginning with `entry`, which it leaves at the last one.
    pub async fn send<T: Receipt>(
        &self,
        request: &Request,
        entry: &mut usize,
        observer: Option<Observer<T>>,
    ) -> Option<T> {
        let (mut best, mut in_doubt, mut cut_off, mut is_alone) = (None, request.is_shared, None, false);
        for _ in 0..4 {
            let patience = if self.sim.chance(0.05) { MS } else { self.sim.draw(200 * MS..3 * SECOND) };
            let request = match request.clone() {
                request if is_alone => request.with_query("alone=true"),
                // A bare retry does not say that it is one.
                request if cut_off.is_some() || (in_doubt && request.doc.is_some() && self.sim.chance(0.5)) => {
                    request.with_query("resent=true")
                }
                request => request,
            };
            let attempt = self.clone().attempt::<T>(*entry, request.clone(), patience, observer.clone());
            let answer = self.sim.within(patience, attempt).await;
            match answer.map(|answer| (answer.is_cut_off, answer.result)) {
                Some((_, Ok(receipt))) if receipt.is_saved() || self.sim.chance(0.7) => return Some(receipt),
                Some((_, Ok(receipt))) => (best, in_doubt) = (Some(receipt), true),
                Some((_, Err(Failed::Refused(error)))) if error.code == Code::RateLimited => {
                    self.sim.sleep_until(self.sim.now() + u64::from(error.retry_after_ms.unwrap_or(0)) * MS).await;
                    continue;
                }
                Some((_, Err(Failed::Refused(error))))
                    if !matches!(error.code, Code::MissingChanges | Code::CatchingUp) =>
                {
                    break;
                }
                Some((_, Err(Failed::Refused(_)))) => {}
                Some((true, _)) => _ = cut_off.get_or_insert(*entry),
                Some(_) | None => in_doubt = true,
            }
            // As the shipped clients do, once they know of no other peer that is ready.
            if let Some(first) = cut_off.filter(|_| !is_alone && !in_doubt && self.sim.chance(0.6)) {
                (*entry, is_alone) = (first, true);
                self.sim.world().count("keyed writes sent alone", 1);
            } else if request.only.is_none() && !is_alone {
                *entry = self.any_server();
            }
        }
        best
    }

    async fn attempt<T: Receipt>(
        self,
        peer: usize,
        mut request: Request,
        patience: u64,
        observer: Option<Observer<T>>,
    ) -> Answer<T> {
        request.body["wait_ms"] = self.any_wait_ms().into();
        if self.sim.world().peers[peer].is_laptop() {
            request = request.with_query("stale=true");
        }
        // A request can linger on its way, and arrive after its own retry.
        let sent_us = self.sim.now();
        self.sim.sleep(if self.sim.chance(0.02) { 0..3 * SECOND } else { 50..500 }).await;
        let mut answer: Answer<T> = self.ask(peer, &request, self.sim.chance(0.3).then_some(patience)).await;
        answer.call.sent_us = sent_us;
        self.sim.world().count("writes refused for the load", (answer.refusal() == Some(Code::RateLimited)).into());
        if let (Ok(receipt), Some(doc)) = (&answer.result, request.doc)
            && let Some(written) = receipt.written()
        {
            self.sim.world().audit_answer_since(sent_us, answer.by.peer, doc, written, receipt.is_saved());
        }
        if let Some(observer) = observer {
            if answer.by.repeated {
                observer(&Answer { result: Err(Failed::Unknown), call: answer.call.clone(), ..answer });
            }
            observer(&answer);
        }
        answer
    }

    pub fn encode(&self, request: &Request) -> http::Request<Bytes> {
        let mut encoded = http::Request::builder().method(&request.method).uri(&request.path);
        if request.only.is_some() {
            encoded = encoded.extension(Forwarded);
        }
        let body = if request.body.is_null() { Bytes::new() } else { request.body.to_string().into() };
        encoded.header(header::AUTHORIZATION, format!("Bearer {}", self.token)).body(body).expect("names are URL-safe")
    }
}

async fn read_response(response: Response) -> (u16, Bytes) {
    (response.status().as_u16(), response.into_body().collect().await.expect("it is in memory").to_bytes())
}
