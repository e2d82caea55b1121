//! One live connection. It mirrors only one clause, which is all that an author needs for their offsets.

use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use retract_api::live::{ClientMessage, Hello, PeerMessage, Welcome};
use serde::Deserialize;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{timeout, timeout_at};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};

use crate::clock::{SECOND_US, instant, now_us};

/// A peer speaks at least every 5 s.
const SILENCE_US: u64 = 8 * SECOND_US;
/// For reaching the peer. Loading the document may take longer.
const CONNECT: Duration = Duration::from_secs(1);
const WELCOME: Duration = Duration::from_secs(10);

/// [`retract_api::live::Change`] without its allocations: a generator reads hundreds of thousands a second.
#[derive(Deserialize)]
pub(super) struct Change<'a> {
    pub n: Option<u64>,
    pub id: Option<&'a str>,
    pub version: Option<&'a str>,
    pub run: &'a str,
    #[serde(borrow)]
    pub patches: Vec<Patch<'a>>,
}

#[derive(Deserialize)]
pub(super) struct Patch<'a> {
    at: usize,
    #[serde(default)]
    delete: usize,
    #[serde(default, borrow)]
    insert: Cow<'a, str>,
}

pub(super) enum Notice<'a> {
    Change(Change<'a>),
    Other(PeerMessage),
}

impl<'a> Notice<'a> {
    pub fn parse(line: &'a str) -> Result<Self> {
        Ok(match line.strip_prefix(r#"{"change":"#).and_then(|rest| rest.strip_suffix('}')) {
            Some(change) => Self::Change(serde_json::from_str(change)?),
            None => Self::Other(serde_json::from_str(line)?),
        })
    }
}

trait Line: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Line for T {}

/// Where a clause is in the peer's text.
#[derive(Clone, Default)]
pub(super) struct Clause {
    pub range: Range<usize>,
    /// What it reads, if it is shared.
    pub text: Option<Vec<char>>,
}

impl Clause {
    /// Headings part the clauses, so a patch is wholly before this one, in it, or after it.
    pub fn follow(&mut self, at: usize, deleted: usize, inserted: &str) {
        let Range { start, end } = self.range;
        let shift = |offset: usize| (offset + inserted.chars().count()).saturating_sub(deleted);
        if at < start {
            self.range = shift(start)..shift(end);
        } else if at <= end {
            self.range.end = shift(end);
            if let Some(text) = &mut self.text {
                text.splice(at - start..(at + deleted).min(end) - start, inserted.chars());
            }
        }
    }
}

pub(super) struct Socket {
    stream: WebSocketStream<Box<dyn Line>>,
    /// What came in the welcome's frame after it.
    early: Option<Utf8Bytes>,
    pub heard_us: u64,
    /// The peer's version, and the clause at that.
    pub version: String,
    pub clause: Clause,
}

impl Socket {
    pub async fn open(
        tls: &TlsConnector,
        url: &str,
        doc: &str,
        token: &str,
        since: Option<String>,
    ) -> Result<(Self, Welcome)> {
        let url = reqwest::Url::parse(url)?;
        let host = url.host_str().context("a peer's address has no host")?;
        let address = format!("{host}:{}", url.port_or_known_default().context("a peer's address has no port")?);
        let connect = async {
            let stream = TcpStream::connect(&address).await?;
            stream.set_nodelay(true)?;
            let stream: Box<dyn Line> = match url.scheme() {
                "https" => Box::new(tls.connect(host.trim_matches(['[', ']']).to_owned().try_into()?, stream).await?),
                _ => Box::new(stream),
            };
            // The library clears its whole buffer for each read, and 128 KiB of that outweighs parsing a keystroke.
            let config = Some(WebSocketConfig::default().read_buffer_size(4096));
            let request = format!("ws://{address}/v1/docs/{doc}/live");
            anyhow::Ok(tokio_tungstenite::client_async_with_config(request, stream, config).await?.0)
        };
        let stream = timeout(CONNECT, connect).await.context("no connection")??;
        let mut this =
            Self { stream, early: None, heard_us: now_us(), version: String::new(), clause: Clause::default() };
        this.send(&ClientMessage::Hello(Hello { token: token.into(), since, sparse: true, ..Hello::default() }))
            .await?;
        let welcome = timeout(WELCOME, this.welcome()).await.context("no welcome")??;
        this.version.clone_from(&welcome.version);
        Ok((this, welcome))
    }

    async fn welcome(&mut self) -> Result<Welcome> {
        loop {
            let frame = self.frame().await?;
            let (line, rest) = frame.split_once('\n').unwrap_or((&frame, ""));
            self.early = Some(rest.into()).filter(|_| !rest.is_empty());
            match serde_json::from_str(line)? {
                PeerMessage::Welcome(welcome) => return Ok(*welcome),
                PeerMessage::Pong { .. } => {}
                _ => bail!("in place of a welcome: {line:.200}"),
            }
        }
    }

    pub async fn send(&mut self, message: &ClientMessage) -> Result<()> {
        Ok(self.stream.send(Message::text(serde_json::to_string(message)?)).await?)
    }

    /// The next frame and when it came, or nothing by `deadline_us`.
    pub async fn receive(&mut self, deadline_us: u64) -> Result<Option<(Utf8Bytes, u64)>> {
        let silent_us = self.heard_us + SILENCE_US;
        let Ok(frame) = timeout_at(instant(deadline_us.min(silent_us)), self.frame()).await else {
            ensure!(deadline_us < silent_us, "the peer is silent");
            return Ok(None);
        };
        self.heard_us = now_us();
        Ok(Some((frame?, self.heard_us)))
    }

    async fn frame(&mut self) -> Result<Utf8Bytes> {
        if let Some(early) = self.early.take() {
            return Ok(early);
        }
        loop {
            if let Message::Text(text) = self.stream.next().await.context("the peer closed the connection")?? {
                return Ok(text);
            }
        }
    }

    pub fn mirror(&mut self, change: &Change) {
        if let Some(version) = change.version {
            version.clone_into(&mut self.version);
        }
        change.patches.iter().for_each(|patch| self.clause.follow(patch.at, patch.delete, &patch.insert));
    }
}
