//! Sends one request until a peer answers it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt as _, stream};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderValue};
use reqwest::{Method, Response, StatusCode};
use retract_api as api;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::distance::{Distance, MOST_ALLOWED, slowest_answer};
use crate::progress::Progress;
use crate::tried::{Keys, Tried};
use crate::{Error, Result};

const PATIENCE: Duration = Duration::from_secs(15);
/// A request may rightly take a minute, so a peer is judged by its health call, which is due within this time.
const PULSE: Duration = Duration::from_millis(750);
/// A peer that has just answered quickly is judged sooner: after so many times as long, and no sooner than this.
const PULSE_MARGIN: u32 = 4;
const QUICKEST_PULSE: Duration = Duration::from_millis(100);
/// Any peer leads to all the others, so a few are enough to start from.
const MOST_SEEDS: usize = 8;
const PROBES_AT_ONCE: usize = 64;
/// A client that looks for any sign of life asks one more peer each time that this has passed.
const STAGGER: Duration = Duration::from_millis(100);
/// A write goes at once only to a peer that has answered within this time.
const FRESH: Duration = Duration::from_secs(10);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// From the reply's last byte. Longer than the longest wait that a peer grants.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(api::limits::WAIT_MS + 30_000);
/// How long a peer waits unless a request says otherwise.
pub(crate) const USUAL_WAIT: Duration = Duration::from_secs(5);
/// So long after that wait an answer is overdue, although the peer is well: its connection may be dead, or its disk.
const OVERDUE: Duration = Duration::from_secs(2);
/// A request's bytes cannot be seen leaving, so each adds this much: a quarter of 1 Mbit/s.
pub(crate) const PER_BYTE: Duration = Duration::from_micros(32);
const PAUSES: std::ops::RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_millis(500);

#[derive(Clone)]
pub(crate) struct Request {
    method: Method,
    path: String,
    body: Bytes,
    /// The longest `wait_ms` in its body and query.
    wait: Option<Duration>,
    /// Its key, after its route.
    key: Option<String>,
    base: Option<String>,
}

/// The fields of any request that decide how it is sent.
#[derive(Default, Deserialize)]
struct Fields {
    wait_ms: Option<u64>,
    key: Option<String>,
    base: Option<String>,
    dry_run: Option<bool>,
}

#[derive(Deserialize)]
struct Saving {
    saved: bool,
}

impl Fields {
    fn wait(&self) -> Option<Duration> {
        self.wait_ms.map(|ms| Duration::from_millis(ms.min(api::limits::WAIT_MS)))
    }
}

/// What the attempts of one call have in common.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub writes: bool,
    /// How much longer than usual an attempt may take, for its size.
    pub sending: Duration,
    /// How long the peer may rightly wait before it answers.
    pub wait: Duration,
}

/// Whether a call would rather go to another replica than wait for one that is catching up. It moves once, since the client
/// may not reach the peers that are named.
#[derive(Default)]
pub(crate) struct Movable(AtomicBool);

impl Movable {
    pub fn holds(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn end(&self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

struct Answer<T> {
    reply: T,
    url: String,
    /// It is a write that only that peer's machine has.
    unsaved: bool,
    /// That peer has been told that no other will get it.
    is_alone: bool,
    /// If it is a saved write: a version that holds it, and the request's `after`.
    after: Option<String>,
}

impl Request {
    pub fn new(method: Method, segments: &[&str]) -> Self {
        let path = segments.iter().map(|segment| format!("/{}", utf8_percent_encode(segment, NON_ALPHANUMERIC)));
        Self {
            method,
            path: format!("/v1{}", path.collect::<String>()),
            body: Bytes::new(),
            wait: None,
            key: None,
            base: None,
        }
    }

    pub fn get(segments: &[&str]) -> Self {
        Self::new(Method::GET, segments)
    }

    pub fn post(segments: &[&str], body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("requests are plain data");
        let (fields, bare) =
            (serde_json::from_slice::<Fields>(&body).unwrap_or_default(), Self::new(Method::POST, segments));
        let key =
            fields.key.as_ref().filter(|_| fields.dry_run != Some(true)).map(|key| format!("{} {key}", bare.path));
        Self { body: body.into(), wait: fields.wait(), key, base: fields.base, ..bare }
    }

    pub fn query(mut self, query: &impl Serialize) -> Self {
        let query = serde_urlencoded::to_string(query).expect("queries are flat");
        self.wait = self.wait.max(serde_urlencoded::from_str::<Fields>(&query).unwrap_or_default().wait());
        if !query.is_empty() {
            self.path = format!("{}{}{query}", self.path, if self.path.contains('?') { '&' } else { '?' });
        }
        self
    }

    pub fn path(&self) -> &str {
        &self.path
    }
}

/// Gives a write a random key, unless its caller chose one.
pub(crate) fn ensure_key(key: &mut Option<String>) {
    key.get_or_insert_with(new_key);
}

/// A key for a write that takes several calls.
pub fn new_key() -> String {
    let random = || getrandom::u64().expect("the system has random numbers");
    format!("{:016x}{:016x}", random(), random())
}

/// Half to one and a half times `pause`, so that clients that failed together do not try again together.
pub(crate) fn jitter(pause: Duration) -> Duration {
    pause.mul_f64(0.5 + f64::from(getrandom::u32().expect("the system has random numbers")) / f64::from(u32::MAX))
}

/// Answers requests within this process.
pub(crate) type Handler = Arc<dyn Fn(http::Request<Bytes>) -> BoxFuture<'static, http::Response<Bytes>> + Send + Sync>;

type Urls = Mutex<Vec<String>>;

pub(crate) fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A token, a pool of connections, and the peers to try in order. Clones share the order.
#[derive(Clone)]
pub(crate) struct Transport {
    http: Arc<Mutex<reqwest::Client>>,
    tls: Arc<rustls::ClientConfig>,
    proxy: Arc<Option<reqwest::Proxy>>,
    pub token: Arc<str>,
    pub patience: Duration,
    /// Tries only the peers that it was given.
    pub fixed: bool,
    /// Its caller vouches that its one peer alone gets each key.
    pub is_alone: bool,
    /// Takes the place of the network.
    pub handler: Option<Handler>,
    pub is_trusted: Arc<dyn Fn() -> bool + Send + Sync>,
    urls: Arc<Urls>,
    /// The client's own order, which documents' handles start from. It hears of peers that they find, or find dead.
    seeds: Arc<Urls>,
    /// The peer that gave the last answer, the pulse that this has earned it, and when.
    last_answer: Arc<Mutex<(String, Duration, Option<Instant>)>>,
    distance: Distance,
    keys: Arc<Mutex<Keys>>,
}

impl Transport {
    pub fn new(urls: Vec<String>, token: &str) -> Result<Self> {
        let is_web = |url: &&String| reqwest::Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"));
        if let Some(url) = urls.iter().find(|url| !is_web(url)).map(String::as_str).or(urls.is_empty().then_some("")) {
            return Err(Error::Invalid(format!("a peer's URL looks like http://127.0.0.1:7400, not {url:?}")));
        }
        let has_tls = urls.iter().any(|url| is_secure(url));
        let proxy = if has_tls { crate::proxy::from_environment()? } else { None };
        let tls = crate::tls::config(has_tls);
        let tls = tls.map_err(|error| Error::Invalid(error.to_string()))?;
        let urls = Arc::new(Urls::new(urls));
        Ok(Self {
            http: Arc::new(pool(&tls, &proxy).into()),
            tls: Arc::new(tls),
            proxy: Arc::new(proxy),
            token: token.trim().into(),
            patience: PATIENCE,
            fixed: false,
            is_alone: false,
            handler: None,
            is_trusted: Arc::new(|| true),
            seeds: urls.clone(),
            last_answer: Arc::default(),
            distance: Distance::default(),
            keys: Arc::default(),
            urls,
        })
    }

    /// A transport whose order of peers changes apart from this one's.
    pub fn fork(&self) -> Self {
        Self { urls: Arc::new(self.urls().clone().into()), ..self.clone() }
    }

    /// A fork that begins with these peers, and has had no answer yet.
    pub fn starting_at(&self, first: &[String]) -> Self {
        let fork = Self { last_answer: Arc::default(), ..self.fork() };
        fork.learn(first.iter());
        fork.urls().sort_by_key(|url| first.iter().position(|it| it == url).unwrap_or(usize::MAX));
        fork
    }

    /// A transport that keeps to the peer in use, and has it write alone.
    pub fn alone(&self) -> Self {
        let urls = Arc::new(Urls::new(self.urls()[..1].to_vec()));
        Self { urls, fixed: true, is_alone: true, ..self.clone() }
    }

    pub fn http(&self) -> reqwest::Client {
        lock(&self.http).clone()
    }

    /// Comes before the token goes to a URL.
    pub fn check_trust(&self, url: &str) -> Result<()> {
        let gone =
            || Error::Unreachable { url: url.into(), cause: "the cluster is no longer there".into(), sent: false };
        (self.is_trusted)().then_some(()).ok_or_else(gone)
    }

    pub fn urls(&self) -> MutexGuard<'_, Vec<String>> {
        lock(&self.urls)
    }

    /// Adds peers to fall back on. One without TLS is left out if the others have it.
    pub fn learn<'a>(&self, peers: impl Iterator<Item = &'a String> + Clone) {
        for (list, most) in [(&self.seeds, MOST_SEEDS), (&self.urls, usize::MAX)] {
            let mut urls = lock(list);
            for url in peers.clone().filter(|url| !self.fixed && !url.is_empty()) {
                if urls.len() < most && !urls.contains(url) && is_secure(url) == is_secure(&urls[0]) {
                    urls.push(url.clone());
                }
            }
        }
    }

    /// Puts first the peers that one has named in its own place.
    pub fn follow(&self, fitter: &[String]) {
        self.learn(fitter.iter());
        fitter.iter().rev().for_each(|url| self.prefer(url));
    }

    pub fn movable(&self) -> Movable {
        Movable((!self.fixed && !self.patience.is_zero()).into())
    }

    /// Moves a peer to the back of the order.
    pub fn demote(&self, url: &str) {
        self.urls().sort_by_key(|each| each == url);
    }

    /// What earlier calls with a request's key have shown. In process, only the caller knows of other tries.
    pub fn tried(&self, request: &Request) -> Arc<Mutex<Tried>> {
        request.key.clone().filter(|_| self.handler.is_none()).map(|key| lock(&self.keys).of(key)).unwrap_or_default()
    }

    pub async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        Ok(self.call_saving(request).await?.0)
    }

    /// Also gives the `after` for the calls that follow a saved write.
    pub async fn call_saving<T: DeserializeOwned>(&self, request: Request) -> Result<(T, Option<String>)> {
        // A URL cannot carry these names, even escaped: the request would reach another route.
        if request.path.split(['/', '?']).skip(1).any(|segment| matches!(segment, "" | "%2E" | "%2E%2E")) {
            return Err(api::Error::new(api::Code::BadRequest, "a name cannot be empty, `.` or `..`").into());
        }
        let tried = self.tried(&request);
        let Tried { in_doubt, base, .. } = lock(&tried).clone();
        lock(&tried).base = Some(request.base.clone());
        let answer = self.call_until_saved(&request, &tried).await;
        let mut tried = lock(&tried);
        match answer {
            Ok(Answer { reply, unsaved: true, .. }) => Ok((reply, None)),
            Ok(Answer { reply, after, .. }) => {
                *tried = Tried { in_doubt: true, ..Tried::default() };
                Ok((reply, after))
            }
            Err(error) if in_doubt && !error.rules_out_earlier_tries() => {
                tried.base = base.or(tried.base.take());
                Err(error.in_doubt())
            }
            Err(error) => {
                if !(tried.in_doubt || tried.is_pending) {
                    *tried = Tried::default();
                }
                Err(error)
            }
        }
    }

    async fn call_until_saved<T: DeserializeOwned>(
        &self,
        request: &Request,
        tried: &Mutex<Tried>,
    ) -> Result<Answer<T>> {
        let (sending, writes) = (PER_BYTE * request.body.len() as u32, request.method != Method::GET);
        let terms = Terms { writes, sending, wait: request.wait.unwrap_or_default().max(USUAL_WAIT) };
        let mut bearer = HeaderValue::try_from(format!("Bearer {}", self.token))
            .map_err(|_| Error::Invalid("the token holds characters that no token has".into()))?;
        bearer.set_sensitive(true);
        let movable = self.movable();
        let attempt = |url, read, tried| self.attempt(url, read, (request, &bearer), tried, &movable);
        let first: Answer<T> = self.persist(terms, tried, attempt).await?;
        if !first.unsaved || first.is_alone {
            return Ok(first);
        }
        // A short wait can end before a peer that is well has saved.
        let has_waited = request.wait.is_none_or(|wait| wait >= USUAL_WAIT);
        let Some(other) = self.better_than(&first.url, has_waited).await else { return Ok(first) };
        let read = Progress::default();
        let second = attempt(other, read.clone(), Tried { in_doubt: true, ..Tried::default() });
        match read.unless_quiet(terms.wait + OVERDUE + sending + self.distance.allowance(), second).await {
            Some(Ok(second @ Answer { unsaved: false, .. })) => {
                self.prefer(&second.url);
                Ok(second)
            }
            _ => Ok(first),
        }
    }

    /// Moves to a peer that can save, if the one in use says that it cannot. Says whether it did.
    pub async fn leave_cut_off_peer(&self) -> bool {
        let url = self.urls()[0].clone();
        self.better_than(&url, false).await.inspect(|other| self.prefer(other)).is_some()
    }

    /// Another peer that says that it can save, if this one `has_failed` to, or says that it cannot.
    pub async fn better_than(&self, url: &str, has_failed: bool) -> Option<String> {
        if self.urls().iter().all(|other| other == url) || !has_failed && self.is_ready(url).await != Some(false) {
            return None;
        }
        self.ready_peer(&[url.to_owned()], Some(url)).await
    }

    /// The first peer that is ready, but for some. The peers of one machine share its faults, so any that is on another
    /// machine than `failed` comes before them.
    async fn ready_peer(&self, but: &[String], failed: Option<&str>) -> Option<String> {
        let others = Vec::from_iter(self.urls().iter().filter(|other| !but.contains(other)).cloned());
        let failed = failed.filter(|_| others.len() > 1).map(String::from);
        let ask = |url: String| async move { (self.health(&url).await, url) };
        let mut answers = stream::iter(failed.clone().into_iter().chain(others)).map(ask).buffered(PROBES_AT_ONCE);
        let avoided = if failed.is_some() { answers.next().await?.0.and_then(|(_, machine)| machine) } else { None };
        let mut beside = None;
        while let Some((health, url)) = answers.next().await {
            match health.filter(|(is_ready, _)| *is_ready) {
                Some((_, machine)) if avoided.is_none() || machine != avoided => return Some(url),
                Some(_) => _ = beside.get_or_insert(url),
                None => {}
            }
        }
        beside
    }

    async fn is_ready(&self, url: &str) -> Option<bool> {
        Some(self.health(url).await?.0)
    }

    /// Whether a peer is ready, and the mark of its machine.
    async fn health(&self, url: &str) -> Option<(bool, Option<HeaderValue>)> {
        let reply = self.probe(url, 2 * PULSE + self.distance.allowance()).await?;
        let machine = reply.headers().get(api::headers::MACHINE).cloned();
        Some((serde_json::from_slice::<api::Health>(&reply.bytes().await.ok()?).ok()?.ready, machine))
    }

    /// Goes on from the peers that a call has `left`, the last of which may have answered. In turn, it would try every
    /// peer of a machine that has failed. A silent first peer is left without delay.
    async fn move_on(&self, left: &[String], has_answered: bool) {
        let has_choice = self.urls().iter().filter(|url| !left.contains(url)).count() > 1;
        if has_choice
            && (has_answered || left.len() > 1)
            && let Some(next) = self.ready_peer(left, left.last().map(String::as_str).filter(|_| has_answered)).await
        {
            self.urls().sort_by_key(|each| *each != next);
        }
    }

    /// Tries a peer first from now on, also for other documents.
    pub fn prefer(&self, url: &str) {
        [&self.urls, &self.seeds].into_iter().for_each(|list| lock(list).sort_by_key(|each| each != url));
    }

    /// Makes attempts, one peer after another, until one succeeds, one is refused, or patience runs out. Each notes
    /// when bytes come back.
    ///
    /// A write that is `cut_off` goes only to peers that are ready, since any other could leave it in doubt. When none is left,
    /// the first is told to write it alone, and no other gets it again.
    pub async fn persist<T, F>(
        &self,
        terms: Terms,
        memory: &Mutex<Tried>,
        attempt: impl Fn(String, Progress, Tried) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let Terms { writes, sending, wait } = terms;
        let first_began = Instant::now();
        let mut deadline = first_began + self.patience;
        let mut pause = *PAUSES.start();
        let mut key = lock(memory).clone();
        let mut lacking: Option<Error> = None;
        let (mut strangers, mut left) = (0, Vec::new());
        let (mut tried, mut uncertain, mut has_left) = (0, false, false);
        let marked = |error: Error, in_doubt: bool| if in_doubt { error.in_doubt() } else { error };
        // Only once, so that a call which is merely slow still gets its answer.
        let mut may_be_overdue = self.handler.is_none() && !self.patience.is_zero();
        loop {
            let url = if key.alone { key.cut_off[0].clone() } else { self.urls()[0].clone() };
            let peers = if key.alone { 1 } else { self.urls().len() };
            let next_in_turn = self.urls().get(1).cloned();
            tried += 1;
            // Only the first round is hurried, so that a cluster that is merely slow still gets to answer.
            let hurried = tried < peers;
            // Silence would leave the write in doubt, and a peer that is cut off could then not take it.
            if writes && hurried && !key.tries().resent && !self.is_present(&url).await {
                self.demote(&url);
                lock(&self.seeds).sort_by_key(|each| *each == url);
                if !self.distance.has_heard_since(first_began) && !self.any_answers(deadline).await {
                    return Err(Error::Unreachable { url, cause: "it does not answer".into(), sent: false });
                }
                left.push(url);
                self.move_on(&left, false).await;
                continue;
            }
            let (began, allowance) = (Instant::now(), self.distance.allowance());
            let pulse = if hurried { self.pulse(&url) } else { PULSE };
            let least = if hurried { pulse } else { self.patience.min(PATIENCE).max(slowest_answer(is_secure(&url))) };
            // A health call queues behind the upload.
            let limit = least.max(allowance) + sending.min(MOST_ALLOWED);
            let (read, mut is_silent) = (Progress::default(), false);
            // The caller may drop this call at any moment.
            *lock(memory) = Tried { in_doubt: true, ..key.clone() };
            let error = tokio::select! {
                biased;
                result = read.unless_quiet(ATTEMPT_TIMEOUT + sending, attempt(url.clone(), read.clone(), key.clone())) => match result {
                    Some(Err(error)) if error.is_transient() => error,
                    // A proxy may have put its own page in the place of a peer's answer.
                    Some(Err(Error::Invalid(cause))) => {
                        strangers += 1;
                        if strangers >= tried.max(peers) {
                            return Err(marked(Error::Invalid(cause), writes));
                        }
                        Error::Unreachable { url: url.clone(), cause, sent: writes }
                    }
                    // The first peer would make the write at the heal, though the caller was told of a refusal.
                    Some(Err(error)) if key.is_pending && !key.in_doubt && !key.alone => error,
                    // That speaks of this peer only, which may be cut off.
                    Some(Err(error)) if error.code() == Some(api::Code::MissingChanges) && lacking.is_none() => {
                        lacking.insert(error).clone()
                    }
                    Some(result) => {
                        self.note_answer(url.clone(), began.elapsed());
                        let Err(refusal) = result else { return result };
                        lock(memory).clone_from(&key);
                        if refusal.is_from_cut_off_peer()
                            && !(key.alone || std::mem::replace(&mut has_left, true))
                            && let Some(other) = self.better_than(&url, true).await
                        {
                            self.prefer(&other);
                            continue;
                        }
                        return Err(marked(refusal, uncertain));
                    }
                    None => Error::silent(&url),
                },
                () = self.until_silent(&url, &read, pulse, limit), if self.handler.is_none() => {
                    is_silent = true;
                    Error::silent(&url)
                }
                () = self.until_overdue(&read, wait + OVERDUE + sending), if may_be_overdue => {
                    may_be_overdue = false;
                    // The other kept connections may have been forgotten with this one.
                    *lock(&self.http) = pool(&self.tls, &self.proxy);
                    deadline = deadline.max(Instant::now() + 2 * *PAUSES.end());
                    Error::silent(&url)
                }
            };
            let (was_sent, is_cut_off, asked) =
                (uncertain, error.code() == Some(api::Code::CutOff), error.retry_after());
            if asked.is_some() {
                // The peer lives, is slow, and has yet to say anything about the request.
                self.note_answer(url.clone(), began.elapsed());
                tried -= 1;
            }
            uncertain |= writes && error.is_uncertain();
            let has_strayed = writes && key.note(&error);
            key.cut_off.extend((is_cut_off || !key.cut_off.is_empty()).then(|| url.clone()));
            lock(memory).clone_from(&key);
            if is_cut_off && self.handler.is_some() {
                // Only its own caller knows of the other tries.
                return Err(marked(error, was_sent));
            }
            if !(key.cut_off.is_empty() || key.in_doubt || key.alone || has_strayed) && asked.is_none() {
                let next = self.ready_peer(&key.cut_off, Some(&url)).await;
                self.prefer(next.as_ref().unwrap_or(&key.cut_off[0]));
                (key.alone, lacking) = (next.is_none(), None);
                continue;
            }
            if asked.is_none() && !key.alone {
                self.demote(&url);
            }
            if matches!(error, Error::Unreachable { .. }) {
                lock(&self.seeds).sort_by_key(|each| *each == url);
            }
            if is_silent && hurried && !self.distance.has_heard_since(first_began) && !self.any_answers(deadline).await
            {
                return Err(marked(error, was_sent));
            }
            // Otherwise the peer has named others.
            if asked.is_none() && tried < peers && self.urls().first() == next_in_turn.as_ref() {
                left.push(url);
                self.move_on(&left, error.code().is_some()).await;
            }
            if let Some(lacking) = lacking.take_if(|_| tried >= peers) {
                return Err(marked(lacking, uncertain));
            }
            if asked.is_some() || tried >= peers {
                let wait = asked.unwrap_or_else(|| jitter(pause));
                if Instant::now() + wait >= deadline {
                    return Err(marked(error, was_sent));
                }
                sleep(wait).await;
                pause = (pause * 2).min(*PAUSES.end());
            }
        }
    }

    fn note_answer(&self, url: String, took: Duration) {
        self.distance.note_answer(took);
        *lock(&self.last_answer) = (url, (took * PULSE_MARGIN).clamp(QUICKEST_PULSE, PULSE), Some(Instant::now()));
    }

    async fn is_present(&self, url: &str) -> bool {
        let is_fresh = matches!(&*lock(&self.last_answer), (last, _, Some(at)) if last == url && at.elapsed() < FRESH);
        is_fresh || self.handler.is_some() || self.probe(url, 2 * PULSE + self.distance.allowance()).await.is_some()
    }

    async fn probe(&self, url: &str, limit: Duration) -> Option<Response> {
        let asked = Instant::now();
        let reply = self.http().get(format!("{url}/v1/health")).timeout(limit).send().await.ok()?;
        self.distance.note_health(asked.elapsed());
        Some(reply)
    }

    /// After a first silence, which may be the peer's or the line's. The first answer measures the line.
    async fn any_answers(&self, deadline: Instant) -> bool {
        let urls = Vec::from_iter(self.urls().iter().take(PROBES_AT_ONCE).cloned());
        let limit = deadline.saturating_duration_since(Instant::now()).max(slowest_answer(is_secure(&urls[0])));
        let ask = |(place, url): (usize, String)| async move {
            sleep(STAGGER * place as u32).await;
            while self.probe(&url, limit).await.is_none() {
                sleep(jitter(*PAUSES.end())).await;
            }
        };
        let mut asking = FuturesUnordered::from_iter(urls.into_iter().enumerate().map(ask));
        timeout(limit, asking.next()).await.is_ok()
    }

    fn pulse(&self, url: &str) -> Duration {
        let (last, pulse, _) = &*lock(&self.last_answer);
        if last == url { *pulse } else { PULSE }
    }

    /// Makes a health call after each `pulse`, and ends when the peer fails to answer one within `limit`. A reply
    /// can fill a thin line and leave no room for that, so its own bytes count as an answer.
    async fn until_silent(&self, url: &str, read: &Progress, pulse: Duration, limit: Duration) {
        loop {
            sleep(pulse).await;
            let asked = Instant::now();
            if self.probe(url, limit).await.is_none() && !read.has_passed_since(asked) {
                return;
            }
        }
    }

    /// Ends if no byte of a reply has come within `limit`, and what the line adds, although health calls are answered.
    async fn until_overdue(&self, read: &Progress, limit: Duration) {
        let began = Instant::now();
        sleep(limit).await;
        sleep(self.distance.allowance()).await;
        if read.has_passed_since(began) || !self.distance.has_heard_since(began) {
            std::future::pending().await
        }
    }

    async fn attempt<T: DeserializeOwned>(
        &self,
        url: String,
        read: Progress,
        (request, bearer): (&Request, &HeaderValue),
        tried: Tried,
        movable: &Movable,
    ) -> Result<Answer<T>> {
        self.check_trust(&url)?;
        let tries = tried.tries();
        let is_alone = tries.alone || self.is_alone;
        let request = match request.method == Method::POST && request.path.starts_with("/v1/docs/") {
            true => &request.clone().query(&api::Tries { resent: tries.resent && !is_alone, alone: is_alone }),
            false => request,
        };
        let mut headers = HeaderMap::from_iter([
            (AUTHORIZATION, bearer.clone()),
            (CONTENT_TYPE, HeaderValue::from_static("application/json")),
        ]);
        if let Some(Ok(peer)) = tried.peer.filter(|_| tries.alone).map(HeaderValue::try_from) {
            headers.insert(api::headers::ALONE_ON, peer);
        }
        if tries.resent && request.path == "/v1/sweeps" {
            headers.insert(api::headers::RESENT, HeaderValue::from_static("1"));
        }
        if movable.holds() && !(tries.resent || tries.alone) {
            headers.insert(api::headers::MOVABLE, HeaderValue::from_static("1"));
        }
        let (method, body) = (request.method.clone(), request.body.clone());
        let mut response: Response = match &self.handler {
            Some(handler) => {
                let mut call = http::Request::new(body);
                let uri =
                    request.path.parse().map_err(|_| api::Error::new(api::Code::BadRequest, "a name is too long"))?;
                (*call.method_mut(), *call.uri_mut(), *call.headers_mut()) = (method, uri, headers);
                handler(call).await.into()
            }
            None => {
                let call = self.http().request(method, format!("{url}{}", request.path)).headers(headers).body(body);
                call.send().await.map_err(|error| Error::lost(&url, &error))?
            }
        };
        if let Some(Ok(fitter)) = response.headers().get(api::headers::ELSEWHERE).map(HeaderValue::to_str) {
            self.follow(&Vec::from_iter(fitter.split_whitespace().map(String::from)));
            movable.end();
        }
        if !response.status().is_success() {
            return Err(refusal(&url, response).await);
        }
        let after = response.headers().get(api::headers::AFTER).and_then(|it| it.to_str().ok()).map(String::from);
        let mut body = Vec::new();
        while let Some(part) = response.chunk().await.map_err(|error| Error::lost(&url, &error))? {
            read.note();
            body.extend_from_slice(&part);
        }
        let reply = serde_json::from_slice(&body);
        let reply = reply.map_err(|error| Error::Invalid(format!("{url} is not a Retract peer: {error}")))?;
        let unsaved = response.status() == StatusCode::ACCEPTED
            && serde_json::from_slice::<Saving>(&body).is_ok_and(|reply| !reply.saved);
        Ok(Answer { reply, url, unsaved, is_alone, after })
    }
}

/// For other servers than peers, with the same certificates and proxy. It follows no redirect.
pub fn http_client(secure: bool) -> Result<reqwest::Client> {
    let tls = crate::tls::config(secure).map_err(|error| Error::Invalid(format!("cannot set up TLS: {error}")))?;
    Ok(pool(&tls, &crate::proxy::from_environment()?))
}

fn pool(tls: &rustls::ClientConfig, proxy: &Option<reqwest::Proxy>) -> reqwest::Client {
    let http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    let http = proxy.iter().cloned().fold(http, reqwest::ClientBuilder::proxy);
    http.tls_backend_preconfigured(tls.clone())
        .connect_timeout(CONNECT_TIMEOUT)
        .build()
        .expect("the settings are valid")
}

/// The error in a reply that is not a success.
pub(crate) async fn refusal(url: &str, response: Response) -> Error {
    let status = response.status();
    let from_proxy = |code, cause| api::Error::new(code, format!("{cause} for a proxy in front of {url}")).into();
    // A gateway refuses with these statuses too, but a peer has only one code for each.
    let is_a_peers = |it: &api::ErrorReply| {
        !matches!(status.as_u16(), 0..=399 | 401 | 403 | 404) || it.error.code.status() == status
    };
    match serde_json::from_slice(&response.bytes().await.unwrap_or_default()).ok().filter(is_a_peers) {
        // A code that is newer than this client reads as `Internal`, but with such a status it is final.
        Some(api::ErrorReply { error }) if error.code == api::Code::Internal && status.is_client_error() => {
            let code = if status == StatusCode::CONFLICT { api::Code::Conflict } else { api::Code::BadRequest };
            api::Error { code, ..error }.into()
        }
        Some(reply) => reply.error.into(),
        None if status == StatusCode::PAYLOAD_TOO_LARGE => from_proxy(api::Code::TooLarge, "the request is too large"),
        None if status == StatusCode::TOO_MANY_REQUESTS => {
            from_proxy(api::Code::RateLimited, "there are too many requests")
        }
        // A proxy in front of a dead peer answers so.
        None if status.is_server_error() => {
            Error::Unreachable { url: url.into(), cause: status.to_string(), sent: true }
        }
        None => Error::Invalid(format!("{url} is not a Retract peer: it answered {status}")),
    }
}

fn is_secure(url: &str) -> bool {
    url.starts_with("https:")
}
