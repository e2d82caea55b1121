//! The cluster under test: its addresses, its tokens, and single attempts at HTTP calls.
//!
//! `retract-client` retries and fails over unseen, which is what a tester must do in the open.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use retract_api::{AuthorKind, Code, ErrorReply};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::clock::sleep_ms;

#[derive(Clone, Debug, clap::Args)]
pub struct Target {
    /// The addresses of some peers. For HTTPS with a private certificate, name that in SSL_CERT_FILE.
    #[arg(long, required = true, value_delimiter = ',', env = "RETRACT_URL")]
    pub url: Vec<String>,
    /// The cluster's key file, from which each author gets a token of their own.
    #[arg(long, required_unless_present = "token")]
    pub key: Option<PathBuf>,
    /// Tokens for the authors to share, in place of --key. A peer's rate limit then holds for each token's authors together.
    #[arg(long, value_delimiter = ',', conflicts_with = "key")]
    pub token: Vec<String>,
    /// The program that makes tokens from --key. By default, the `retract` beside this one.
    #[arg(long)]
    pub retract: Option<PathBuf>,
}

impl Target {
    pub(crate) fn token_for(&self, author: &str, kind: AuthorKind) -> Result<String> {
        self.token_of_kind(author, if kind == AuthorKind::Agent { "agent" } else { "person" })
    }

    pub(crate) fn token_of_kind(&self, author: &str, kind: &str) -> Result<String> {
        let Some(key) = &self.key else {
            return Ok(fastrand::choice(&self.token).context("give --key or --token")?.clone());
        };
        let program = program(self.retract.as_deref())?;
        let output = Command::new(&program)
            .args(["token", "--author", author, "--kind", kind, "--key"])
            .arg(key)
            .output()
            .with_context(|| format!("cannot run {}", program.display()))?;
        ensure!(output.status.success(), "no token: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    }

    pub(crate) fn tls(&self) -> Result<rustls::ClientConfig> {
        Ok(retract_client::tls_config(self.url.iter().any(|url| url.starts_with("https://")))?)
    }

    pub(crate) fn http(&self, author: &str, kind: AuthorKind, timeout: Duration) -> Result<Http> {
        Http::new(self.tls()?, self.token_for(author, kind)?, timeout)
    }

    pub(crate) fn any_url(&self) -> &str {
        &self.url[fastrand::usize(..self.url.len())]
    }
}

/// The `retract` that was named, or else the one beside this program.
pub(crate) fn program(named: Option<&Path>) -> Result<PathBuf> {
    Ok(named.map_or_else(|| std::env::current_exe().map(|it| it.with_file_name("retract")), |it| Ok(it.into()))?)
}

/// Why an attempt gave no result.
#[derive(Debug)]
pub(crate) enum Failure {
    /// A 4xx answer, after which nothing has changed.
    Refused(Box<retract_api::Error>),
    /// No answer or a 5xx one. A write may have taken effect.
    Unknown(String),
}

impl Failure {
    pub fn code(&self) -> Option<Code> {
        if let Self::Refused(error) = self { Some(error.code) } else { None }
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Refused(error) => write!(f, "{:?}: {error}", error.code),
            Self::Unknown(why) => f.write_str(why),
        }
    }
}

impl std::error::Error for Failure {}

/// One author's HTTP client. Clones share their connections.
#[derive(Clone)]
pub(crate) struct Http {
    client: reqwest::Client,
    token: String,
    timeout: Duration,
    obeys_rate_limits: bool,
}

impl Http {
    pub fn new(tls: rustls::ClientConfig, token: String, timeout: Duration) -> Result<Self> {
        let builder = reqwest::Client::builder().no_proxy().tls_backend_preconfigured(tls);
        Ok(Self { client: builder.pool_max_idle_per_host(16).build()?, token, timeout, obeys_rate_limits: false })
    }

    pub fn with_token(&self, token: String) -> Self {
        Self { token, ..self.clone() }
    }

    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Waits when a peer says to slow down, and then asks again.
    pub fn obeying_rate_limits(self) -> Self {
        Self { obeys_rate_limits: true, ..self }
    }

    pub async fn get<T: DeserializeOwned>(&self, peer: &str, path: &str) -> Result<T, Failure> {
        self.send(self.client.get(format!("{peer}/v1/{path}"))).await
    }

    pub async fn post<T: DeserializeOwned>(&self, peer: &str, path: &str, body: &impl Serialize) -> Result<T, Failure> {
        let body = serde_json::to_vec(body).expect("requests are plain data");
        let request = self.client.post(format!("{peer}/v1/{path}")).header("content-type", "application/json");
        self.send(request.body(body)).await
    }

    async fn send<T: DeserializeOwned>(&self, request: reqwest::RequestBuilder) -> Result<T, Failure> {
        if !self.obeys_rate_limits {
            return self.send_once(request).await;
        }
        loop {
            match self.send_once(request.try_clone().expect("no body is a stream")).await {
                Err(Failure::Refused(error)) if error.code == Code::RateLimited => {
                    sleep_ms(error.retry_after_ms.unwrap_or_default().into()).await;
                }
                reply => return reply,
            }
        }
    }

    async fn send_once<T: DeserializeOwned>(&self, request: reqwest::RequestBuilder) -> Result<T, Failure> {
        let unknown =
            |error: reqwest::Error| Failure::Unknown(format!("{:#}", anyhow::Error::new(error.without_url())));
        let reply = request.bearer_auth(&self.token).timeout(self.timeout).send().await.map_err(unknown)?;
        let status = reply.status();
        let body = reply.bytes().await.map_err(unknown)?;
        if status.is_success() {
            return serde_json::from_slice(&body).map_err(|error| Failure::Unknown(format!("a bad reply: {error}")));
        }
        Err(match serde_json::from_slice::<ErrorReply>(&body) {
            Ok(ErrorReply { error }) if status.is_client_error() => Failure::Refused(Box::new(error)),
            Ok(ErrorReply { error }) => Failure::Unknown(format!("{:?}: {error}", error.code)),
            Err(_) => Failure::Unknown(format!("status {status} without an error body")),
        })
    }
}
