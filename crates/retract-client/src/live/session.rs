//! Pipelined typing that carries on at another replica when its peer dies.

use std::collections::VecDeque;
use std::time::Duration;

use retract_api::Splice;
use retract_api::live::{ClientMessage, Hello, LiveEdit, PeerMessage};
use tokio::time::timeout;

use super::{Receiver, Sender};
use crate::{Doc, Error, Result};

/// How many edits may wait to be saved before the next one waits too.
const WINDOW: usize = 1024;
/// A peer that leaves a ping unanswered for this long is given up.
const PULSE: Duration = Duration::from_secs(1);

/// Writes one run without waiting for answers. Each edit sees the text at the session's base with the session's own
/// earlier edits, and no others. An edit is kept until it is saved, and shows once however often it is sent.
///
/// After an error the session is of no further use, and its unsaved edits may or may not have taken effect.
pub struct Session {
    doc: Doc,
    sender: Sender,
    receiver: Receiver,
    run: String,
    /// The version that the oldest unsaved edit builds on.
    base: String,
    unsaved: VecDeque<Unsaved>,
    /// How many edits are saved, which is also the number of the last of them.
    saved: u64,
}

struct Unsaved {
    splices: Vec<Splice>,
    /// The version that it led to, once a peer has answered.
    version: Option<String>,
}

impl Session {
    /// `run` is an open run of this client's author, and `base` a version that is saved.
    pub async fn start(doc: &Doc, run: &str, base: &str) -> Result<Self> {
        let (_, sender, receiver) = doc.live(hello(base)).await?;
        Ok(Self {
            doc: doc.clone(),
            sender,
            receiver,
            run: run.into(),
            base: base.into(),
            unsaved: [].into(),
            saved: 0,
        })
    }

    /// How many of this session's edits are on two machines.
    pub fn saved(&self) -> u64 {
        self.saved
    }

    /// Sends the splices as one change.
    pub async fn edit(&mut self, splices: Vec<Splice>) -> Result<()> {
        while self.unsaved.len() >= WINDOW {
            self.listen().await?;
        }
        self.unsaved.push_back(Unsaved { splices, version: None });
        match self.sender.send([&self.message(self.unsaved.len() - 1)]).await {
            Ok(()) => Ok(()),
            Err(error) => self.recover(error).await,
        }
    }

    /// Waits until every edit is saved, and gives the version that they add up to.
    pub async fn flush(&mut self) -> Result<String> {
        while !self.unsaved.is_empty() {
            self.listen().await?;
        }
        Ok(self.base.clone())
    }

    fn message(&self, index: usize) -> ClientMessage {
        ClientMessage::Edit(LiveEdit {
            n: self.saved + index as u64 + 1,
            run: (index == 0).then(|| self.run.clone()),
            base: (index == 0).then(|| self.base.clone()),
            merge: false,
            splices: self.unsaved[index].splices.clone(),
        })
    }

    /// Handles one message from the peer, or the lack of one.
    async fn listen(&mut self) -> Result<()> {
        match self.hear().await {
            Ok(PeerMessage::Change(change)) => {
                let index = change.n.and_then(|n| n.checked_sub(self.saved + 1));
                if let Some(edit) = index.and_then(|index| self.unsaved.get_mut(index as usize)) {
                    edit.version = change.id;
                }
            }
            Ok(PeerMessage::Saved(saved)) => {
                while self.saved < saved.n
                    && let Some(version) = self.unsaved.front_mut().and_then(|edit| edit.version.take())
                {
                    self.unsaved.pop_front();
                    (self.base, self.saved) = (version, self.saved + 1);
                }
            }
            Ok(PeerMessage::Error(failure)) => self.recover(failure.error.into()).await?,
            Ok(_) => {}
            Err(error) => self.recover(error).await?,
        }
        Ok(())
    }

    async fn hear(&mut self) -> Result<PeerMessage> {
        if let Ok(heard) = timeout(PULSE, self.receiver.next()).await {
            return heard;
        }
        self.sender.send([&ClientMessage::Ping {}]).await?;
        timeout(PULSE, self.receiver.next()).await.unwrap_or_else(|_| Err(Error::silent(self.receiver.url())))
    }

    /// Connects again, to another replica if there is one, and sends the unsaved edits as they were.
    async fn recover(&mut self, mut error: Error) -> Result<()> {
        while error.is_transient() {
            match error.retry_after() {
                Some(pause) => tokio::time::sleep(pause).await,
                None => self.doc.avoid(self.receiver.url()),
            }
            (_, self.sender, self.receiver) = self.doc.live(hello(&self.base)).await?;
            let messages: Vec<_> = (0..self.unsaved.len()).map(|index| self.message(index)).collect();
            match self.sender.send(&messages).await {
                Ok(()) => return Ok(()),
                Err(again) => error = again,
            }
        }
        Err(error)
    }
}

/// Naming a version spares the peer sending the whole text.
fn hello(since: &str) -> Hello {
    Hello { since: Some(since.into()), ..Default::default() }
}
