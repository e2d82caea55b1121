//! Typists on the Yjs sync protocol, which y-sweet speaks as it is and Hocuspocus with the document's name in front.
//!
//! They only read what arrives, and do not merge it, so that the servers and not the typists are the limit.

use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};
use yrs::encoding::read::{Cursor, Read};
use yrs::encoding::write::Write;
use yrs::updates::decoder::Decode;
use yrs::{Doc, GetString, Text, TextRef, Transact, Update};

use super::trial::{Link, Service};

const SYNC: u8 = 0;
const AUTH: u8 = 2;
/// The kinds of sync message.
const ASK: u8 = 0;
const ANSWER: u8 = 1;
const UPDATE: u8 = 2;
const CREATOR: u64 = 1_000_000;

pub struct Host {
    pub port: u16,
    /// Each message starts with the document's name.
    pub named: bool,
}

pub struct Typist {
    socket: WebSocketStream<MaybeTlsStream<TcpStream>>,
    name: Option<String>,
    doc: Doc,
    text: TextRef,
    line: usize,
    pressed: usize,
}

impl Host {
    /// Connects, and takes the server's whole document.
    async fn connect(&self, document: &str, client: u64) -> Result<Typist> {
        let path = if self.named { String::new() } else { format!("d/{document}/ws/{document}") };
        let config = WebSocketConfig::default().read_buffer_size(8 << 10);
        let (socket, _) =
            connect_async_with_config(format!("ws://127.0.0.1:{}/{path}", self.port), Some(config), true).await?;
        let (doc, name) = (Doc::with_client_id(client + 1), self.named.then(|| document.to_owned()));
        let mut typist =
            Typist { socket, name, text: doc.get_or_insert_text("text"), doc, line: client as usize, pressed: 0 };
        if self.named {
            typist.send(AUTH, 0, b"").await?;
        }
        typist.synchronise().await?;
        Ok(typist)
    }
}

impl Typist {
    async fn send(&mut self, kind: u8, subkind: u8, payload: &[u8]) -> Result<()> {
        let mut message = Vec::new();
        self.name.iter().for_each(|name| message.write_string(name));
        message.extend([kind, subkind]);
        message.write_buf(payload);
        Ok(self.socket.send(Message::binary(message)).await?)
    }

    /// The update in the next message, if it holds one, and its kind.
    async fn next_update(&mut self) -> Result<Option<(u8, Update)>> {
        let message = self.socket.next().await.context("the server hung up")??;
        let Message::Binary(bytes) = message else { return Ok(None) };
        let mut cursor = Cursor::new(&bytes);
        if self.name.is_some() {
            cursor.read_string()?;
        }
        if cursor.read_u8()? != SYNC {
            return Ok(None);
        }
        match cursor.read_u8()? {
            ASK => Ok(None),
            kind => Ok(Some((kind, Update::decode_v1(cursor.read_buf()?)?))),
        }
    }

    async fn synchronise(&mut self) -> Result<()> {
        self.send(SYNC, ASK, &[0]).await?;
        loop {
            if let Some((ANSWER, update)) = self.next_update().await? {
                return Ok(self.doc.transact_mut().apply_update(update)?);
            }
        }
    }

    async fn insert(&mut self, at: usize, text: &str) -> Result<()> {
        let update = {
            let mut txn = self.doc.transact_mut();
            self.text.insert(&mut txn, at as u32, text);
            txn.encode_update_v1()
        };
        self.send(SYNC, UPDATE, &update).await
    }

    fn text(&self) -> String {
        self.text.get_string(&self.doc.transact())
    }
}

/// Hocuspocus forgets a document when its last client leaves, so the first typist makes it and stays.
impl Service for Host {
    type Link = Typist;

    async fn create(&self, number: usize, _: usize) -> Result<String> {
        Ok(format!("doc{number}"))
    }

    async fn join(&self, document: &str, line: usize, typists: usize) -> Result<Typist> {
        let mut typist = self.connect(document, line as u64).await?;
        if line == 0 {
            let lines = Doc::with_client_id(CREATOR);
            let text = lines.get_or_insert_text("text");
            let update = {
                let mut txn = lines.transact_mut();
                text.push(&mut txn, &"\n".repeat(typists));
                txn.encode_update_v1()
            };
            typist.send(SYNC, UPDATE, &update).await?;
            typist.synchronise().await?;
        }
        ensure!(typist.text() == "\n".repeat(typists), "a new document has the wrong text");
        Ok(typist)
    }

    async fn texts(&self, document: &str) -> Result<Vec<String>> {
        Ok(vec![self.connect(document, CREATOR).await?.text()])
    }
}

impl Link for Typist {
    async fn press(&mut self, key: char) -> Result<()> {
        self.pressed += 1;
        self.insert(self.line + self.pressed - 1, key.encode_utf8(&mut [0; 4])).await
    }

    async fn listen(&mut self, arrived: &mut [usize]) -> Result<()> {
        if let Some((_, update)) = self.next_update().await? {
            for (client, ranges) in update.insertions(true).iter() {
                if let Some(count) = arrived.get_mut(client.get() as usize - 1) {
                    *count = ranges.iter().map(|range| range.end as usize).fold(*count, usize::max);
                }
            }
        }
        Ok(())
    }
}
