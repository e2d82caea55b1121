//! The calls that concern the whole cluster.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::Method;
use retract_api as api;

use crate::transport::{Request, Transport, ensure_key};
use crate::{Doc, Result};

/// One author's connection to a cluster. Cheap to clone.
#[derive(Clone)]
pub struct Client(pub(crate) Transport);

impl Client {
    /// Starts with the first of `urls`, and falls back on the others and on the peers that replies name.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, token: &str) -> Result<Self> {
        let urls = urls.into_iter().map(|url| url.as_ref().trim_end_matches('/').to_owned());
        Transport::new(urls.collect(), token).map(Self)
    }

    /// A client inside the peer at `url`, which hands each request to that peer's routes. It has no token yet, and no live socket.
    pub fn in_process<F>(url: &str, handle: impl Fn(http::Request<Bytes>) -> F + Send + Sync + 'static) -> Result<Self>
    where
        F: Future<Output = http::Response<Bytes>> + Send + 'static,
    {
        let client = Self::new(["http://localhost"], "")?.fixed();
        // Named only now, since an HTTPS address would have had the system's certificates read in vain.
        client.0.urls()[0] = url.into();
        Ok(client.handled_by(handle))
    }

    /// The same client, which hands its requests to other routes.
    pub fn handled_by<F>(mut self, handle: impl Fn(http::Request<Bytes>) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = http::Response<Bytes>> + Send + 'static,
    {
        self.0.handler = Some(Arc::new(move |request| Box::pin(handle(request))));
        self
    }

    /// How long a call keeps trying after failures. The default is 15 s. With zero, it tries each peer once.
    pub fn patience(mut self, patience: Duration) -> Self {
        self.0.patience = patience;
        self
    }

    /// Never goes beyond the given peers, for a caller that wants to know what one peer holds.
    pub fn fixed(mut self) -> Self {
        self.0.fixed = true;
        self
    }

    /// Asks before each attempt whether the peers' URLs are still theirs. If not, the token is not sent.
    pub fn only_while(mut self, is_trusted: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        self.0.is_trusted = Arc::new(is_trusted);
        self
    }

    /// The same peers and connections, as another author.
    pub fn with_token(&self, token: &str) -> Self {
        let mut transport = self.0.clone();
        transport.token = token.trim().into();
        Self(transport)
    }

    /// The peer that the next call goes to.
    pub fn url(&self) -> String {
        self.0.urls()[0].clone()
    }

    pub fn doc(&self, id: impl Into<String>) -> Doc {
        Doc::new(self.0.fork(), id.into())
    }

    pub async fn create(&self, mut request: api::CreateDoc) -> Result<(Doc, api::DocCreated)> {
        ensure_key(&mut request.key);
        let created: api::DocCreated = self.0.call(Request::post(&["docs"], &request)).await?;
        let doc = self.doc(&created.id);
        doc.learn(&created.replicas);
        created.saved.then(|| doc.written().note(&created.version, ""));
        Ok((doc, created))
    }

    pub async fn docs(&self, query: &api::ListDocs) -> Result<api::DocList> {
        self.0.call(Request::get(&["docs"]).query(query)).await
    }

    /// One page of the runs of agents and outsiders that wait for a reviewer.
    pub async fn review(&self, query: &api::ReadQueue) -> Result<api::Queue> {
        self.0.call(Request::get(&["review"]).query(query)).await
    }

    /// One page of the documents that have a phrase.
    pub async fn search(&self, query: &api::SearchAll) -> Result<api::Findings> {
        self.0.call(Request::get(&["search"]).query(query)).await
    }

    pub async fn health(&self) -> Result<api::Health> {
        self.0.call(Request::get(&["health"])).await
    }

    pub async fn me(&self) -> Result<api::Me> {
        self.0.call(Request::get(&["me"])).await
    }

    pub async fn status(&self) -> Result<api::ClusterStatus> {
        self.0.call(Request::get(&["cluster"])).await
    }

    pub async fn drain(&self, request: &api::Drain) -> Result<api::Draining> {
        self.0.call(Request::post(&["cluster", "drain"], request)).await
    }

    /// Ends the alarm over a document's lost changes.
    pub async fn accept_loss(&self, doc: &str) -> Result<api::LossAccepted> {
        self.0.call(Request::post(&["cluster", "losses", "accept"], &api::AcceptLoss { doc: doc.into() })).await
    }

    pub async fn revoke(&self, request: &api::Revoke) -> Result<api::Revoked> {
        self.0.call(Request::post(&["tokens", "revoke"], request)).await
    }

    /// Takes back what one author did, across documents.
    pub async fn start_sweep(&self, mut request: api::SweepRequest) -> Result<api::Sweep> {
        ensure_key(&mut request.key);
        self.call_sweep(Request::post(&["sweeps"], &request)).await
    }

    pub async fn sweep(&self, sweep: &str) -> Result<api::Sweep> {
        self.call_sweep(Request::get(&["sweeps", sweep])).await
    }

    /// Does what is left. With `unsure`, it also takes or leaves the work that the sweep lists as that.
    pub async fn resume_sweep(&self, sweep: &str, request: impl Into<api::ResumeSweep>) -> Result<api::Sweep> {
        self.call_sweep(Request::post(&["sweeps", sweep, "resume"], &request.into())).await
    }

    pub async fn undo_sweep(&self, sweep: &str, request: impl Into<api::UndoSweep>) -> Result<api::Sweep> {
        let mut request = request.into();
        ensure_key(&mut request.key);
        self.call_sweep(Request::post(&["sweeps", sweep, "undo"], &request)).await
    }

    /// A peer that is cut off would sweep only its own copies, and save none.
    async fn call_sweep(&self, request: Request) -> Result<api::Sweep> {
        self.0.leave_cut_off_peer().await;
        self.0.call(request).await
    }

    pub async fn pins(&self) -> Result<api::Pins> {
        self.0.call(Request::get(&["pins"])).await
    }

    /// Makes the answering peer keep, or stop keeping, its own copy of a document.
    pub async fn pin(&self, doc: &str, pinned: bool) -> Result<api::Pins> {
        self.0.call(Request::new(if pinned { Method::PUT } else { Method::DELETE }, &["pins", doc])).await
    }
}
