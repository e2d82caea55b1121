//! A [`Session`] whose caller keeps a mirror of the text, and so hears all that the peer says.

use std::collections::VecDeque;
use std::time::Instant;

use retract_api::live::{ClientMessage, Cursor, Hello, LiveStep, Open, PeerMessage, Welcome};

use super::{Patience, Session};
use crate::{Error, Result};

/// What a session keeps for its caller's mirror. One that only writes keeps nothing but its hello.
pub(super) struct Mirror {
    hello: Hello,
    /// The version that the news leads to. Empty within a row of sparse changes.
    version: String,
    /// What the caller has yet to read, with when it came.
    news: VecDeque<(PeerMessage, Instant)>,
    why_moved: Option<Error>,
}

impl Mirror {
    pub fn new(hello: Hello, welcome: Welcome) -> Self {
        let mut mirror = Self { hello, version: String::new(), news: VecDeque::new(), why_moved: None };
        mirror.hear(PeerMessage::Welcome(Box::new(welcome)), Instant::now());
        mirror
    }

    /// For the next connection of a session whose edits build on `base`.
    pub fn hello(&self, base: &str) -> Hello {
        let since = if self.hello.write_only { base } else { &self.version };
        Hello { since: (!since.is_empty()).then(|| since.into()), ..self.hello.clone() }
    }

    pub fn moved(&mut self, welcome: Welcome, why: Error) {
        self.why_moved = Some(why);
        self.hear(PeerMessage::Welcome(Box::new(welcome)), Instant::now());
    }

    pub fn hear(&mut self, message: PeerMessage, at: Instant) {
        match &message {
            _ if self.hello.write_only => return,
            // The session deals with these.
            PeerMessage::Error(_) | PeerMessage::Elsewhere(_) | PeerMessage::Leaving(_) => return,
            PeerMessage::Sick(_) | PeerMessage::Slow(_) | PeerMessage::Pong { .. } => return,
            PeerMessage::Welcome(welcome) => self.version.clone_from(&welcome.version),
            PeerMessage::Change(change) => self.version.clone_from(&change.version),
            _ => {}
        }
        self.news.push_back((message, at));
    }
}

impl Session {
    /// The next message and when it came, or nothing by `until`. After a move it is a welcome, which has the patches
    /// since the last message or else the whole text. A move from a silent peer can outlast `until`.
    pub async fn next(&mut self, until: Instant) -> Result<Option<(PeerMessage, Instant)>> {
        while self.mirror.news.is_empty() {
            self.lacking.clone().filter(|_| self.doubts_at() <= until).map_or(Ok(()), Err)?;
            match self.hear(Some(until)).await? {
                Some(heard) => self.take(heard).await?,
                None if Instant::now() >= until => break,
                None => {}
            }
        }
        Ok(self.mirror.news.pop_front())
    }

    /// Waits until all edits are saved, and opens the run of those that follow. Gives its name once that is saved too.
    pub async fn open(&mut self, label: &str, automatic: bool) -> Result<String> {
        self.flush().await?;
        self.request(Some(Open { n: 0, label: label.into(), automatic }), Vec::new(), None).await?;
        self.flush().await?;
        Ok(self.run.clone())
    }

    /// As [`Self::edit`], with offsets into the text at `base` if that is given. Returns the `n` of its answer.
    pub async fn edit_at(&mut self, base: Option<&str>, steps: Vec<impl Into<LiveStep>>) -> Result<u64> {
        self.request(None, steps.into_iter().map(Into::into).collect(), base.map(Into::into)).await
    }

    /// Shows the others this client's cursor, or hides it.
    pub async fn show(&mut self, cursor: Option<Cursor>) -> Result<()> {
        match self.sender.send([&ClientMessage::Cursor(cursor)]).await {
            Ok(()) => Ok(()),
            Err(error) => self.recover(error).await,
        }
    }

    /// Goes to the next replica at once, and sends it the unsaved edits. That may help after `missing_changes`.
    pub async fn move_on(&mut self) -> Result<()> {
        self.patience = Patience::new(Instant::now());
        self.recover(Error::Unreachable { url: self.url().into(), cause: "the client left it".into(), sent: true })
            .await
    }

    /// The peer in use.
    pub fn url(&self) -> &str {
        self.receiver.url()
    }

    /// Why the session left the peer before it.
    pub fn why_moved(&self) -> Option<&Error> {
        self.mirror.why_moved.as_ref()
    }
}
