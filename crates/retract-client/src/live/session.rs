//! Pipelined typing that carries on at another replica when its peer dies.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use retract_api::live::{ClientMessage, Elsewhere, Hello, LiveEdit, LiveStep, Open, PeerMessage, Welcome};
use tokio::time::sleep;

use super::following::Mirror;
use super::{Patience, Receiver, Sender, patience};
use crate::transport::PER_BYTE;
use crate::{Doc, Error, Result};

/// How many edits may wait to be saved before the next one waits too.
const WINDOW: usize = 1024;
/// When nothing has been saved for this long, the peer is asked whether it can save.
const SAVE_WITHIN: Duration = Duration::from_secs(2);

/// Writes one run without waiting for answers. Each edit sees the text at the session's base with the session's own
/// earlier edits, and no others. An edit is kept until it is saved, and shows once however often it is sent.
///
/// After an error, unless it [is adjusted](Self::is_adjusted), the session is of no further use, and its unsaved edits may or may not have taken effect.
pub struct Session {
    doc: Doc,
    pub(super) sender: Sender,
    pub(super) receiver: Receiver,
    pub(super) mirror: Mirror,
    pub(super) run: String,
    /// The version that the oldest unsaved edit builds on.
    base: String,
    unsaved: VecDeque<Unsaved>,
    /// How many edits are saved, which is also the number of the last of them.
    saved: u64,
    /// The number of an edit whose paste arrived with others' changes, so that later offsets would be wrong.
    adjusted: Option<u64>,
    pub(super) patience: Patience,
    /// Since when the peer has owed something and said nothing.
    quiet_since: Instant,
    /// Since when it has owed a `saved`, or was last asked about that.
    owed_since: Instant,
}

#[derive(Default)]
struct Unsaved {
    /// Given if it opens a run, and is no edit.
    open: Option<Open>,
    splices: Vec<LiveStep>,
    /// Given unless it builds on the edit before it.
    base: Option<String>,
    /// Of the text that it inserts.
    bytes: usize,
    /// The version that it led to, once a peer has answered.
    version: Option<String>,
}

impl Session {
    /// `run` is an open run of this client's author, and `base` a version that is saved.
    pub async fn start(doc: &Doc, run: &str, base: &str) -> Result<Self> {
        let session = Self::follow(doc, Hello { write_only: true, ..Hello::default() }).await?;
        Ok(Self { run: run.into(), base: base.into(), ..session })
    }

    /// For a client that keeps a mirror of the text. It must read all that [`Self::next`] gives, which begins with the
    /// welcome. To write, it [opens](Self::open) a run. The client fills in `hello.token`.
    pub async fn follow(doc: &Doc, hello: Hello) -> Result<Self> {
        let hello = Hello { home: hello.home.or_else(|| Some(doc.transport.urls()[0].clone())), ..hello };
        let (welcome, sender, receiver) = doc.live(hello.clone()).await?;
        let mut patience = Patience::new(Instant::now());
        patience.connected(receiver.round_trip());
        Ok(Self {
            doc: doc.clone(),
            sender,
            receiver,
            run: String::new(),
            base: welcome.version.clone(),
            mirror: Mirror::new(hello, welcome),
            unsaved: [].into(),
            saved: 0,
            adjusted: None,
            patience,
            quiet_since: Instant::now(),
            owed_since: Instant::now(),
        })
    }

    /// How many of this session's edits are on two machines.
    pub fn saved(&self) -> u64 {
        self.saved
    }

    /// Whether a paste arrived with changes that others made since its cut. Later edits then fail with `conflict`, and
    /// take no effect: read the text at the version that [`Self::flush`] gives, and start a new session there.
    pub fn is_adjusted(&self) -> bool {
        self.adjusted.is_some()
    }

    /// Sends the splices and moves as one change.
    pub async fn edit(&mut self, steps: Vec<impl Into<LiveStep>>) -> Result<()> {
        self.request(None, steps.into_iter().map(Into::into).collect(), None).await.map(drop)
    }

    /// Gives the request's number.
    pub(super) async fn request(
        &mut self,
        open: Option<Open>,
        splices: Vec<LiveStep>,
        base: Option<String>,
    ) -> Result<u64> {
        while let Some(heard) = self.receiver.next().now_or_never() {
            self.take(heard).await?;
        }
        if self.unsaved.is_empty() {
            (self.quiet_since, self.owed_since) = (Instant::now(), Instant::now());
        }
        while self.unsaved.len() >= WINDOW || self.quiet_since.elapsed() >= self.half_limit() {
            self.listen().await?;
        }
        if self.is_adjusted() {
            return Err(Error::adjusted());
        }
        let inserted = |step: &LiveStep| if let LiveStep::Splice(splice) = step { splice.insert.len() } else { 0 };
        self.unsaved.push_back(Unsaved {
            bytes: splices.iter().map(inserted).sum(),
            open,
            splices,
            base,
            version: None,
        });
        let n = self.saved + self.unsaved.len() as u64;
        match self.sender.send([&self.message(self.unsaved.len() - 1)]).await {
            Ok(()) => Ok(n),
            Err(error) => self.recover(error).await.map(|()| n),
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
        let (n, Unsaved { open, base, .. }) = (self.saved + index as u64 + 1, &self.unsaved[index]);
        if let Some(open) = open {
            return ClientMessage::Open(Open { n, ..open.clone() });
        }
        ClientMessage::Edit(LiveEdit {
            n,
            run: (index == 0).then(|| self.run.clone()),
            base: base.clone().or_else(|| (index == 0).then(|| self.base.clone())),
            splices: self.unsaved[index].splices.clone(),
            ..LiveEdit::default()
        })
    }

    /// When the peer is to be asked for a sign of life, if it owes anything.
    pub(super) fn doubts_at(&self) -> Option<Instant> {
        self.unsaved.front().map(|_| self.quiet_since + self.half_limit())
    }

    /// Handles one message from the peer, or the lack of one.
    pub(super) async fn listen(&mut self) -> Result<()> {
        let heard = self.hear().await;
        self.take(heard).await
    }

    pub(super) async fn take(&mut self, heard: Result<PeerMessage>) -> Result<()> {
        self.quiet_since = Instant::now();
        match &heard {
            Ok(PeerMessage::Change(change)) => {
                let index = change.n.and_then(|n| n.checked_sub(self.saved + 1));
                if let Some(edit) = index.and_then(|index| self.unsaved.get_mut(index as usize)) {
                    edit.version.clone_from(&change.id);
                }
                if let Some(index) = index.filter(|_| change.adjusted) {
                    self.adjusted = change.n;
                    // Sent again after a lost connection, they would name a base and be taken.
                    if self.unsaved.drain(self.unsaved.len().min(index as usize + 1)..).count() > 0 {
                        return Err(Error::adjusted());
                    }
                }
            }
            Ok(PeerMessage::Opened(opened)) => {
                self.run.clone_from(&opened.run);
                self.unsaved.front_mut().into_iter().for_each(|open| open.version = Some(self.base.clone()));
            }
            Ok(PeerMessage::Saved(saved)) => {
                while self.saved < saved.n
                    && let Some(version) = self.unsaved.front_mut().and_then(|edit| edit.version.take())
                {
                    self.unsaved.pop_front();
                    (self.base, self.saved) = (version, self.saved + 1);
                    self.owed_since = Instant::now();
                }
            }
            // These are the edits that were dropped above.
            Ok(PeerMessage::Error(failure)) if self.adjusted.is_some_and(|last| failure.n > Some(last)) => {}
            Ok(PeerMessage::Error(failure)) => self.recover(failure.error.clone().into()).await?,
            Ok(PeerMessage::Leaving(fitter)) => Box::pin(self.hand_over(fitter)).await?,
            Ok(_) => {}
            Err(error) => self.recover(error.clone()).await?,
        }
        heard.into_iter().for_each(|message| self.mirror.hear(message, self.quiet_since));
        self.leave_if_stuck().await
    }

    /// A peer that cannot save still answers pings. The session stays with it only if no other can.
    async fn leave_if_stuck(&mut self) -> Result<()> {
        if self.unsaved.is_empty() || self.owed_since.elapsed() < SAVE_WITHIN {
            return Ok(());
        }
        if let Some(better) = self.doc.transport.better_than(self.receiver.url(), false).await {
            self.doc.transport.prefer(&better);
            self.recover(Error::silent(self.receiver.url())).await?;
        }
        (self.quiet_since, self.owed_since) = (Instant::now(), Instant::now());
        Ok(())
    }

    fn half_limit(&self) -> Duration {
        let answered = self.unsaved.partition_point(|edit| edit.version.is_some());
        // Leaving would send every byte again, which on a thin line takes longer than a short stall does.
        let resending = PER_BYTE.mul_f64(self.unsaved.iter().map(|edit| edit.bytes).sum::<usize>() as f64);
        (self.patience.limit_holding(Instant::now(), answered) + resending).min(patience::MOST) / 2
    }

    /// Asks for a sign of life halfway through its patience.
    async fn hear(&mut self) -> Result<PeerMessage> {
        let (half, read) = (self.half_limit(), self.receiver.incoming.read.clone());
        let left = half.saturating_sub(self.quiet_since.elapsed());
        if let Some(heard) = read.unless_quiet(left, self.receiver.next()).await {
            return heard;
        }
        self.sender.send([&ClientMessage::Ping {}]).await?;
        let asked = Instant::now();
        let heard =
            read.unless_quiet(half, self.receiver.next()).await.ok_or_else(|| Error::silent(self.receiver.url()))?;
        // A ping gets only half of the limit.
        self.patience.heard(Instant::now(), 2 * asked.elapsed().min(half));
        heard
    }

    /// Connects again, to another replica if there is one, and sends the unsaved edits as they were.
    pub(super) async fn recover(&mut self, mut error: Error) -> Result<()> {
        while error.is_transient() {
            if error.retry_after().is_none() {
                self.doc.avoid(self.receiver.url());
            }
            sleep(error.retry_after().unwrap_or_else(|| self.patience.lost(Instant::now()))).await;
            let connection = self.doc.live(self.mirror.hello(&self.base)).await?;
            match self.resume(connection, error).await {
                Ok(()) => return Ok(()),
                Err(again) => error = again,
            }
        }
        Err(error)
    }

    async fn hand_over(&mut self, fitter: &Elsewhere) -> Result<()> {
        let hello = self.mirror.hello(&self.base);
        let Some(connection) = self.receiver.hand_over(&self.doc, fitter, hello).await else { return Ok(()) };
        let why = retract_api::Error::new(retract_api::Code::Unavailable, "the peer handed its clients on");
        match self.resume(connection, why.into()).await {
            Ok(()) => Ok(()),
            Err(error) => self.recover(error).await,
        }
    }

    async fn resume(&mut self, (welcome, sender, receiver): (Welcome, Sender, Receiver), why: Error) -> Result<()> {
        self.mirror.moved(welcome, why);
        (self.sender, self.receiver) = (sender, receiver);
        self.patience.connected(self.receiver.round_trip());
        self.quiet_since = Instant::now();
        let messages: Vec<_> = (0..self.unsaved.len()).map(|index| self.message(index)).collect();
        self.sender.send(&messages).await
    }
}
