//! Pipelined typing that carries on at another replica when its peer dies.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use retract_api::live::{ClientMessage, Hello, LiveEdit, LiveStep, Open, PeerMessage, Slow, Welcome};
use tokio::time::sleep;

use super::following::Mirror;
use super::moving::Plea;
use super::window::Window;
use super::{Patience, Receiver, Sender};
use crate::{Doc, Error, Result};

/// How many edits may wait to be saved before the next one waits too.
const WINDOW: usize = 1024;
/// When nothing has been saved for this long, the peer is asked whether it can save.
const SAVE_WITHIN: Duration = Duration::from_secs(2);

/// Writes one run without waiting for answers. Each edit sees the text at the session's base with the session's own
/// earlier edits, and no others. An edit is kept until it is saved, and shows once however often it is sent.
///
/// A refusal ends one edit and those that build on it, and the edits before it go on to be saved. No later one takes effect,
/// unless the error [is uncertain](Error::is_uncertain). To go on, [open](Self::open) a run or [name a base](Self::edit_at).
/// After `missing_changes` every edit is kept for [`Self::move_on`], or for [`Self::rebase`].
pub struct Session {
    pub(super) doc: Doc,
    pub(super) sender: Sender,
    pub(super) receiver: Receiver,
    pub(super) mirror: Mirror,
    pub(super) run: String,
    /// The version that the oldest unsaved edit builds on.
    pub(super) base: String,
    pub(super) unsaved: VecDeque<Unsaved>,
    /// The numbers of the last request that was sent, and of the last that is saved.
    sent: u64,
    saved: u64,
    /// A paste has arrived with others' changes, so that later offsets would be wrong.
    is_adjusted: bool,
    /// The first refused request. The caller is told once all that were sent behind it are answered.
    refusal: Option<(u64, Error)>,
    /// Why the last request was refused, if it was. Nothing can build on it.
    broken: Option<Error>,
    /// This peer lacks what the unsaved edits build on.
    pub(super) lacking: Option<Error>,
    /// The edit that it refused so, if it had welcomed this session in touch with every replica.
    stranded: Option<u64>,
    reaches_all: bool,
    pub(super) patience: Patience,
    /// Since when the peer has owed something and said nothing.
    pub(super) quiet_since: Instant,
    /// When it was asked for a sign of life, which it has yet to give.
    pub(super) pinged: Option<Instant>,
    /// The replicas on its machine.
    pub(super) beside: Vec<String>,
    window: Window,
    /// Since when it has owed a `saved`, or was last asked about that.
    owed_since: Instant,
}

pub(super) struct Unsaved {
    n: u64,
    /// It has been sent on an earlier connection.
    is_resent: bool,
    /// Given if it opens a run, and is no edit.
    open: Option<Open>,
    splices: Vec<LiveStep>,
    /// Given unless it builds on the edit before it.
    base: Option<String>,
    /// Of the text that it inserts.
    pub(super) bytes: usize,
    /// The version that it led to, once a peer has answered.
    pub(super) version: Option<String>,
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
        patience.expect(Instant::now(), welcome.late_ms);
        Ok(Self {
            beside: on_its_machine(&welcome),
            reaches_all: reaches_all(&welcome),
            pinged: None,
            window: Window::default(),
            doc: doc.clone(),
            sender,
            receiver,
            run: String::new(),
            base: welcome.version.clone(),
            mirror: Mirror::new(hello, welcome),
            unsaved: [].into(),
            sent: 0,
            saved: 0,
            is_adjusted: false,
            refusal: None,
            broken: None,
            lacking: None,
            stranded: None,
            patience,
            quiet_since: Instant::now(),
            owed_since: Instant::now(),
        })
    }

    /// The number of the last request that is on two machines. So are all before it that were not refused.
    pub fn saved(&self) -> u64 {
        self.saved
    }

    /// Whether a paste arrived with changes that others made since its cut. Edits that build on it, and all new ones, then
    /// fail with `conflict`: read the text at the version that [`Self::flush`] gives, and start a new session there.
    pub fn is_adjusted(&self) -> bool {
        self.is_adjusted
    }

    /// After `missing_changes`, the number of the refused edit, if every replica lacks what it builds on. A crash has then
    /// taken a change that was shown but not saved, and that may never come again.
    pub fn stranded(&self) -> Option<u64> {
        self.stranded
    }

    /// Makes the [stranded](Self::stranded) edit anew on `base`, and each later one on the edit before it. They must all have
    /// built on it, or they may show twice. `adjust` corrects the offsets of each, by its number. [`Self::move_on`] sends them.
    pub fn rebase(&mut self, base: &str, mut adjust: impl FnMut(u64, &mut [LiveStep])) {
        let (stranded, mut base) = (self.stranded.take(), Some(base.to_owned()));
        for edit in self.unsaved.iter_mut().filter(|edit| stranded.is_some_and(|first| edit.n >= first)) {
            (edit.base, edit.version) = (base.take(), None);
            adjust(edit.n, &mut edit.splices);
        }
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
        while self.unsaved.len() >= WINDOW
            || self.refusal.is_some()
            || self.lacking.is_some()
            || !self.window.has_room()
            || (!self.unsaved.is_empty() && self.doubts_at() <= Instant::now())
        {
            self.listen().await?;
        }
        if self.is_adjusted() {
            return Err(Error::adjusted());
        }
        self.broken.take_if(|_| open.is_some() || base.is_some());
        self.broken.clone().map_or(Ok(()), Err)?;
        self.sent += 1;
        let n = self.sent;
        let inserted = |step: &LiveStep| if let LiveStep::Splice(splice) = step { splice.insert.len() } else { 0 };
        self.unsaved.push_back(Unsaved {
            n,
            is_resent: false,
            bytes: splices.iter().map(inserted).sum(),
            open,
            splices,
            base,
            version: None,
        });
        self.send_or_recover().await.map(|()| n)
    }

    /// Sends the requests that this connection has yet to carry, as far as its peer wants them. Each has a frame of its own,
    /// since together they might pass the limit.
    async fn send_what_fits(&mut self) -> Result<()> {
        for index in self.unsaved.partition_point(|edit| edit.n <= self.window.sent)..self.unsaved.len() {
            if !self.window.has_room() {
                break;
            }
            // First, since the caller may drop this call, and a second copy would build on the first.
            self.window.note_request(self.unsaved[index].n);
            self.sender.send([&self.message(index)]).await?;
        }
        Ok(())
    }

    async fn send_or_recover(&mut self) -> Result<()> {
        match self.send_what_fits().await {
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
        let &Unsaved { n, ref open, ref base, .. } = &self.unsaved[index];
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

    /// Handles one message from the peer, or the lack of one.
    pub(super) async fn listen(&mut self) -> Result<()> {
        self.lacking.clone().map_or(Ok(()), Err)?;
        let Some(heard) = self.hear(None).await? else { return Ok(()) };
        self.take(heard).await
    }

    pub(super) async fn take(&mut self, heard: Result<PeerMessage>) -> Result<()> {
        (self.quiet_since, self.pinged) = (Instant::now(), None);
        self.window.note_answer(heard.as_ref().ok().and_then(answers));
        match &heard {
            Ok(PeerMessage::Change(change)) => {
                if let Some(index) = self.position(change.n) {
                    self.unsaved[index].version.clone_from(&change.id);
                    self.is_adjusted |= change.adjusted;
                    if change.adjusted && self.unsaved.get(index + 1).is_some_and(|next| next.base.is_none()) {
                        self.refuse(index + 1, Error::adjusted());
                    }
                }
            }
            Ok(PeerMessage::Opened(opened)) => {
                self.run.clone_from(&opened.run);
                self.unsaved.front_mut().into_iter().for_each(|open| open.version = Some(self.base.clone()));
            }
            Ok(PeerMessage::Saved(saved)) => {
                while let Some(edit) = self.unsaved.front_mut().filter(|edit| edit.n <= saved.n)
                    && let Some(version) = edit.version.take()
                {
                    self.doc.written().note(&version, &self.base);
                    (self.base, self.saved) = (version, edit.n);
                    self.unsaved.pop_front();
                    self.owed_since = Instant::now();
                }
            }
            Ok(PeerMessage::Error(failure)) => match Error::from(failure.error.clone()) {
                error if failure.n.is_none() || error.is_transient() => self.recover(error).await?,
                error => self.take_refusal(failure.n, error)?,
            },
            Ok(PeerMessage::Leaving(fitter)) => Box::pin(self.hand_over(Plea::Leaving(fitter.clone()))).await?,
            Ok(PeerMessage::Sick(fitter)) => Box::pin(self.hand_over(Plea::Sick(fitter.clone()))).await?,
            Ok(PeerMessage::Slow(slow)) => self.window.slow_down(*slow),
            Ok(PeerMessage::Pong { late_ms, .. }) => self.patience.expect(self.quiet_since, *late_ms),
            Ok(_) => {}
            Err(error) => self.recover(error.clone()).await?,
        }
        heard.into_iter().for_each(|message| self.mirror.hear(message, self.quiet_since));
        if self.lacking.is_none() {
            self.send_or_recover().await?;
        }
        let is_answered = self.unsaved.back().is_none_or(|last| last.version.is_some());
        if let Some((n, error)) = self.refusal.take_if(|_| is_answered) {
            let last_taken = self.unsaved.back().map_or(self.saved, |last| last.n);
            return Err(if last_taken > n { error.in_doubt() } else { error });
        }
        self.leave_if_stuck().await
    }

    fn position(&self, n: Option<u64>) -> Option<usize> {
        self.unsaved.binary_search_by_key(&n?, |edit| edit.n).ok()
    }

    fn take_refusal(&mut self, n: Option<u64>, error: Error) -> Result<()> {
        let Some(index) = self.position(n).filter(|_| self.lacking.is_none()) else { return Ok(()) };
        let may_land = |edit: &Unsaved| error.is_lacking() && edit.base.is_some();
        let is_in_doubt = self.unsaved[index].is_resent || self.unsaved.range(index + 1..).any(may_land);
        let error = if is_in_doubt { error.in_doubt() } else { error };
        if error.is_lacking() {
            self.stranded = n.filter(|_| self.reaches_all);
            return Err(self.lacking.insert(error).clone());
        }
        self.refuse(index, error);
        Ok(())
    }

    /// Drops a request and those that build on it. Sent again after a lost connection, they would name a base and be taken.
    fn refuse(&mut self, index: usize, error: Error) {
        let end = index + 1 + self.unsaved.range(index + 1..).take_while(|edit| edit.base.is_none()).count();
        if end == self.unsaved.len() {
            self.broken = Some(error.clone());
        }
        self.refusal.get_or_insert((self.unsaved[index].n, error));
        self.unsaved.drain(index..end);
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

    /// Connects again, to another replica if there is one, and sends the unsaved edits as they were.
    pub(super) async fn recover(&mut self, error: Error) -> Result<()> {
        let outcome = self.reconnect(error).await;
        outcome.map_err(|error| self.doubt_if_unsaved(error))
    }

    pub(super) fn doubt_if_unsaved(&self, error: Error) -> Error {
        if self.unsaved.is_empty() { error } else { error.in_doubt() }
    }

    async fn reconnect(&mut self, mut error: Error) -> Result<()> {
        while error.is_transient() {
            match error.retry_after() {
                None => self.avoid_its_machine(),
                Some(_) => self.window.slow_down(Slow { window: 1 }),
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

    async fn hand_over(&mut self, plea: Plea) -> Result<()> {
        let hello = self.mirror.hello(&self.base);
        let Some(connection) = self.receiver.hand_over(&self.doc, plea, hello).await else { return Ok(()) };
        let why = retract_api::Error::new(retract_api::Code::Unavailable, "the peer handed its clients on");
        match self.resume(connection, why.into()).await {
            Ok(()) => Ok(()),
            Err(error) => self.recover(error).await,
        }
    }

    pub(super) async fn resume(&mut self, connection: (Welcome, Sender, Receiver), why: Error) -> Result<()> {
        let welcome;
        (welcome, self.sender, self.receiver) = connection;
        (self.quiet_since, self.pinged, self.beside) = (Instant::now(), None, on_its_machine(&welcome));
        self.patience.connected(self.receiver.round_trip());
        self.patience.expect(self.quiet_since, welcome.late_ms);
        (self.lacking, self.stranded, self.reaches_all) = (None, None, reaches_all(&welcome));
        self.mirror.moved(welcome, why);
        self.unsaved.iter_mut().for_each(|edit| edit.is_resent = true);
        self.window.reconnect();
        self.send_what_fits().await
    }
}

/// The request that a message answers.
fn answers(message: &PeerMessage) -> Option<u64> {
    match message {
        PeerMessage::Change(change) => change.n,
        PeerMessage::Opened(opened) => Some(opened.n),
        PeerMessage::Error(failure) => failure.n,
        _ => None,
    }
}

fn reaches_all(welcome: &Welcome) -> bool {
    welcome.replicas.iter().all(|replica| replica.in_touch)
}

fn on_its_machine(Welcome { replicas, peer, .. }: &Welcome) -> Vec<String> {
    let machine = replicas.iter().find(|replica| replica.peer == *peer).map(|own| &own.machine);
    replicas.iter().filter(|it| Some(&it.machine) == machine).map(|it| it.url.clone()).collect()
}
