//! One live connection, and the mirror of the text that its patches build.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::{SinkExt, StreamExt};
use retract_api::live::{ClientMessage, Hello, Patch, PeerMessage, Welcome};
use retract_api::{Code, Unit};
use retract_check::{Event, Read};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use super::Client;
use super::desk::Desk;
use crate::clock::now_us;

const WELCOME: Duration = Duration::from_millis(1_500);
/// How often a mirror goes on the record, besides after each return.
const SAMPLE_US: u64 = 700_000;

/// What a client keeps from one connection to the next.
pub(super) struct Mirror {
    pub unit: Unit,
    /// Scalar values or UTF-16 units, so that a patch that splits a pair shows.
    text: Vec<u32>,
    /// None before the first welcome, and between the changes of a `sparse` row.
    version: Option<String>,
}

impl Mirror {
    pub fn new() -> Self {
        Self { unit: if fastrand::bool() { Unit::Utf16 } else { Unit::Scalar }, text: Vec::new(), version: None }
    }

    fn units(&self, text: &str) -> Vec<u32> {
        match self.unit {
            Unit::Utf16 => text.encode_utf16().map(u32::from).collect(),
            _ => text.chars().map(u32::from).collect(),
        }
    }

    pub fn text(&self) -> String {
        match self.unit {
            Unit::Utf16 => String::from_utf16_lossy(&self.text.iter().map(|&unit| unit as u16).collect::<Vec<_>>()),
            _ => self.text.iter().filter_map(|&scalar| char::from_u32(scalar)).collect(),
        }
    }

    fn apply(&mut self, patches: &[Patch], version: &str) -> Result<(), &'static str> {
        self.version = None;
        for patch in patches {
            let range = patch.at as usize..patch.at as usize + patch.delete as usize;
            if range.end > self.text.len() {
                return Err("sent a patch past the end of the text");
            }
            self.text.splice(range, self.units(&patch.insert));
        }
        self.version = (!version.is_empty()).then(|| version.to_owned());
        Ok(())
    }
}

pub(super) struct Socket {
    desk: Arc<Desk>,
    stream: WebSocketStream<TcpStream>,
    pub peer: String,
    /// Stays empty on a `write_only` connection.
    pub mirror: Mirror,
    write_only: bool,
    pub has_written: bool,
    /// When the mirror next goes on the record.
    pub sample_us: u64,
    /// What came in the welcome's frame after it.
    early: Vec<PeerMessage>,
}

impl Socket {
    /// Connects to some peer. The mirror is taken only if that succeeds.
    pub async fn open(desk: &Arc<Desk>, client: &Client, mirror: &mut Mirror, write_only: bool) -> Option<Self> {
        let (peer, sent_us, token) = (desk.peer(), now_us(), client.token.clone());
        let (unit, since) = (mirror.unit, mirror.version.clone());
        let hello = Hello { token, unit, since, sparse: fastrand::bool(), write_only, ..Hello::default() };
        let (stream, mut early) = timeout(WELCOME, greet(&peer, &desk.path("/live"), hello)).await.ok()?.ok()?;
        match early.remove(0) {
            PeerMessage::Welcome(welcome) => {
                let (desk, mirror) = (desk.clone(), std::mem::replace(mirror, Mirror { unit, ..Mirror::new() }));
                let mut this = Self { desk, stream, peer, mirror, write_only, has_written: false, sample_us: 0, early };
                this.take_welcome(&welcome).ok().map(|()| this)
            }
            PeerMessage::Error(failure) if failure.error.code == Code::NotFound => {
                desk.recorder.note(Event::Denied(desk.call(&peer, sent_us)));
                None
            }
            _ => None,
        }
    }

    fn take_welcome(&mut self, welcome: &Welcome) -> Result<()> {
        if let Some(text) = &welcome.text {
            self.mirror.text = self.mirror.units(text);
        }
        self.patch(&welcome.patches, &welcome.version)?;
        self.sample();
        Ok(())
    }

    pub async fn send(&mut self, messages: impl IntoIterator<Item = ClientMessage>) -> Result<()> {
        timeout(WELCOME, send(&mut self.stream, messages)).await?
    }

    /// The messages of the next frame, with their patches applied. Any error ends the connection. Safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<PeerMessage>> {
        let messages = match std::mem::take(&mut self.early) {
            early if early.is_empty() => frame(&mut self.stream).await?,
            early => early,
        };
        for message in &messages {
            if let PeerMessage::Change(change) = message {
                self.patch(&change.patches, &change.version)?;
            }
        }
        if !self.write_only && self.mirror.version.is_none() {
            return self.complain("ended a frame without a version");
        }
        if now_us() >= self.sample_us {
            self.sample();
        }
        Ok(messages)
    }

    fn patch(&mut self, patches: &[Patch], version: &str) -> Result<()> {
        if self.write_only { Ok(()) } else { self.mirror.apply(patches, version).or_else(|why| self.complain(why)) }
    }

    pub fn complain<T>(&self, why: &str) -> Result<T> {
        self.desk.recorder.note(Event::Misled { call: self.desk.call(&self.peer, now_us()), why: why.into() });
        bail!("{} {why}", self.peer)
    }

    /// Records the mirror as a read, and asks for the text of its version so that the two can be compared.
    pub fn sample(&mut self) {
        let Some(version) = self.mirror.version.clone() else { return };
        let (desk, peer, call) = (self.desk.clone(), self.peer.clone(), self.desk.call(&self.peer, now_us()));
        self.sample_us = call.ended_us + SAMPLE_US;
        desk.recorder.note(Event::Read(Read { call, after: None, version: version.clone(), text: self.mirror.text() }));
        tokio::spawn(async move { desk.recall(&peer, version).await });
    }
}

/// Says hello, and returns the first frame that is more than a sign of life.
async fn greet(url: &str, path: &str, hello: Hello) -> Result<(WebSocketStream<TcpStream>, Vec<PeerMessage>)> {
    let address = url.strip_prefix("http://").context("the recorder speaks only plain HTTP")?;
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let config = WebSocketConfig::default().read_buffer_size(4096);
    let (mut stream, _) = client_async_with_config(format!("ws://{address}/v1/{path}"), stream, Some(config)).await?;
    send(&mut stream, [ClientMessage::Hello(hello)]).await?;
    loop {
        let mut messages = frame(&mut stream).await?;
        messages.retain(|message| !matches!(message, PeerMessage::Pong { .. }));
        if !messages.is_empty() {
            return Ok((stream, messages));
        }
    }
}

async fn send(
    stream: &mut WebSocketStream<TcpStream>,
    messages: impl IntoIterator<Item = ClientMessage>,
) -> Result<()> {
    let lines = messages.into_iter().map(|message| serde_json::to_string(&message)).collect::<Result<Vec<_>, _>>()?;
    Ok(stream.send(Message::text(lines.join("\n"))).await?)
}

async fn frame(stream: &mut WebSocketStream<TcpStream>) -> Result<Vec<PeerMessage>> {
    loop {
        if let Message::Text(text) = stream.next().await.context("the peer closed the connection")?? {
            return Ok(text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?);
        }
    }
}
