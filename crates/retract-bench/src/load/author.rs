//! One author on a live connection: sends each edit when it is due, and keeps it until it is saved.
//!
//! Like the editor, an author has one request unanswered at a time, and sends what was typed meanwhile together. Each
//! edit is still timed from when it was due. With `--pipeline`, agents send every token at once, on top of the last.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use retract_api::AuthorKind;
use retract_api::live::{ClientMessage, Cursor, LiveEdit, Open, PeerMessage};
use retract_client::live::Patience;

use super::corpus::{clauses, offsets};
use super::results::Wait;
use super::reviewer::Review;
use super::role::{Next, Role};
use super::script::{Script, Step};
use super::socket::{Clause, Notice, Socket};
use super::visit::Visit;
use crate::clock::{SECOND_US, instant, now_us, sleep_ms};

/// In a shared clause, a run is opened this long before its first edit is due.
const OPENING_US: u64 = SECOND_US;
/// How often an author looks whether another task has done what they wait for.
const POLL_US: u64 = 2_000;
/// The editor sends its cursor once that has rested so long, and again at this interval.
const CURSOR_REST_US: u64 = 120_000;
const CURSOR_REPEAT_US: u64 = 10 * SECOND_US;

struct Unsaved {
    edit: LiveEdit,
    due_us: u64,
    sent_us: u64,
    answered_us: Option<u64>,
    /// The change's name, once any peer has given it.
    id: Option<String>,
}

pub(super) struct Author {
    visit: Arc<Visit>,
    token: Arc<str>,
    script: Script,
    /// The step that has been taken from the script and not yet sent.
    upcoming: Option<(u64, Step)>,
    clause: usize,
    role: Role,
    socket: Option<Socket>,
    /// The last connection's version, and where the clause is in it. The next one asks only for what came since.
    mirror: Option<(String, Clause)>,
    patience: Patience,
    /// When a silent peer was asked for a sign of life.
    pinged_us: Option<u64>,
    replica: usize,
    witness: Option<usize>,
    /// When the cursor is to be sent, and where it is.
    cursor: Option<(u64, u32)>,
    /// The number of the last request.
    n: u64,
    run: Option<String>,
    /// When a run was asked for, and its name once known. It takes no edits until it is saved.
    opening: Option<(u64, Option<String>)>,
    /// What to add to offsets, for the text that the unanswered edits build on.
    origin: isize,
    unsaved: VecDeque<Unsaved>,
    last_saved: Option<String>,
}

/// What an author leaves behind.
pub(super) struct Done {
    pub clause: usize,
    /// Nothing if the author ran out of time.
    pub role: Option<Role>,
    pub socket: Option<Socket>,
    pub replica: usize,
    pub witness: Option<usize>,
}

impl Author {
    pub fn new(visit: Arc<Visit>, token: Arc<str>, script: Script, clause: usize, role: Role) -> Self {
        Self {
            visit,
            token,
            script,
            upcoming: None,
            clause,
            role,
            socket: None,
            mirror: None,
            patience: Patience::new(Instant::now()),
            pinged_us: None,
            replica: 0,
            witness: None,
            cursor: None,
            n: 0,
            run: None,
            opening: None,
            origin: 0,
            unsaved: VecDeque::new(),
            last_saved: None,
        }
    }

    pub fn seat(&mut self, replica: usize, witness: Option<usize>, connection: Option<(Socket, String)>) {
        (self.replica, self.witness) = (replica, witness.filter(|_| connection.is_some()));
        if let Some(Err(why)) = connection.map(|connection| self.adopt(connection)) {
            self.lose(&why);
        }
    }

    /// Takes a new connection, unless its replica lacks edits that the next one would build on.
    fn adopt(&mut self, (mut socket, text): (Socket, String)) -> Result<()> {
        let bytes = clauses(&text).get(self.clause).context("the clause is gone")?.clone();
        let (body, is_shared) = (&text[bytes.clone()], self.role.desk().is_some());
        socket.clause = Clause { range: offsets(&text, bytes), text: is_shared.then(|| body.chars().collect()) };
        let current = self.run.is_none() || !self.unsaved.is_empty() || is_shared || body == self.role.text();
        ensure!(current, "the replica is behind");
        self.socket = Some(socket);
        Ok(())
    }

    fn lose(&mut self, why: &anyhow::Error) {
        self.visit.lose(self.replica, self.witness, why);
        self.mirror = self.socket.take().map(|socket| (socket.version, socket.clause)).or(self.mirror.take());
        (self.witness, self.opening, self.pinged_us) = (None, None, None);
    }

    pub async fn work(mut self) -> Done {
        let finished = tokio::time::timeout_at(instant(self.visit.deadline_us), self.play()).await.is_ok();
        let mut results = self.visit.bench.results();
        if let Some((due_us, step)) = self.upcoming {
            results.fail(self.script.kind, due_us, step);
        }
        results.fail_all(self.script);
        let Self { clause, role, socket, replica, witness, .. } = self;
        Done { clause, role: finished.then_some(role), socket, replica, witness }
    }

    async fn play(&mut self) {
        self.upcoming = self.script.next();
        while self.upcoming.is_some() || !self.unsaved.is_empty() {
            if self.socket.is_none() {
                self.reconnect().await;
            } else if let Err(why) = self.turn().await {
                self.lose(&why);
            }
        }
    }

    /// Sends one request if one is due and can go, or else reads until one is due.
    async fn turn(&mut self) -> Result<()> {
        let Some((due_us, step)) = self.upcoming.filter(|_| self.opening.is_none()) else {
            return self.listen(u64::MAX).await;
        };
        let (at_us, is_shared) = (now_us(), self.role.desk().is_some());
        if let Some((cursor_us, head)) = self.cursor.filter(|(cursor_us, _)| *cursor_us < due_us && self.is_answered())
        {
            if at_us < cursor_us {
                return self.listen(cursor_us).await;
            }
            self.cursor = Some((cursor_us + CURSOR_REPEAT_US, head));
            return self.socket().send(&ClientMessage::Cursor(Some(Cursor { anchor: head, head }))).await;
        }
        let clause = &self.socket.as_ref().expect("a turn is taken only with a connection").clause;
        match (self.run.clone(), step) {
            (None, _) if is_shared && at_us + OPENING_US < due_us => self.listen(due_us - OPENING_US).await,
            (None, _) if !self.role.may_begin(clause) => {
                self.listen(if is_shared { at_us + POLL_US } else { u64::MAX }).await
            }
            (None, _) => {
                self.n += 1;
                self.opening = Some((now_us(), None));
                let open = Open { n: self.n, label: "load".into(), automatic: self.script.kind != AuthorKind::Agent };
                self.socket().send(&ClientMessage::Open(open)).await
            }
            (Some(_), Step::Revert | Step::NewRun) if !self.unsaved.is_empty() => self.listen(u64::MAX).await,
            (Some(run), Step::Revert | Step::NewRun) => {
                (self.run, self.upcoming) = (None, self.script.next());
                self.role.end(step == Step::Revert, self.last_saved.clone());
                if step == Step::Revert {
                    self.have_reviewed(run, due_us);
                }
                Ok(())
            }
            (Some(_), Step::Edit(_)) if at_us < due_us => self.listen(due_us).await,
            (Some(_), Step::Edit(_)) if !self.is_answered() && !self.pipelines() => self.listen(u64::MAX).await,
            (Some(run), Step::Edit(_)) => {
                let (mut dues_us, mut splices) = (Vec::new(), 0);
                let shows = clause.text.as_deref().filter(|_| self.is_answered());
                while let Some((due_us, Step::Edit(count))) = self.upcoming.filter(|(due_us, _)| *due_us <= at_us) {
                    match self.role.next(splices, shows) {
                        Next::Later if splices == 0 => return self.listen(u64::MAX).await,
                        Next::Later => break,
                        Next::Never => {}
                        Next::Ready => {
                            dues_us.push(due_us);
                            splices += count as usize;
                        }
                    }
                    self.upcoming = self.script.next();
                }
                if splices == 0 { Ok(()) } else { self.edit(&run, dues_us, splices).await }
            }
        }
    }

    fn have_reviewed(&self, run: String, due_us: u64) {
        self.visit.waits().revert_due(&run, Wait::Revert, due_us);
        let shared = self.role.desk().map(|desk| (desk.clone(), self.script.click_us()));
        let review = Review { visit: self.visit.clone(), run, replica: self.replica, due_us };
        self.visit.reviews.lock().expect("no task panics").spawn(review.make(self.token.clone(), shared));
    }

    fn pipelines(&self) -> bool {
        self.visit.bench.options.pipeline && self.script.kind == AuthorKind::Agent
    }

    fn socket(&mut self) -> &mut Socket {
        self.socket.as_mut().expect("a turn is taken only with a connection")
    }

    fn is_answered(&self) -> bool {
        self.unsaved.back().is_none_or(|last| last.answered_us.is_some())
    }

    async fn edit(&mut self, run: &str, dues_us: Vec<u64>, splices: usize) -> Result<()> {
        let (mut base, due_us) = (None, dues_us[0]);
        if self.is_answered() {
            let clause = self.socket().clause.range.clone();
            self.origin = self.role.origin(&clause);
            base = Some(self.socket().version.clone());
        }
        let splices = self.role.edits(self.script.kind, splices, self.origin);
        let points = self.visit.bench.prose.is_real() && self.script.kind == AuthorKind::Person;
        let caret = splices.last().filter(|_| points).map(|last| last.at + last.insert.chars().count() as u32);
        self.cursor = caret.map(|caret| (now_us() + CURSOR_REST_US, caret));
        let splices = splices.into_iter().map(Into::into).collect();
        self.n += 1;
        let edit =
            LiveEdit { n: self.n, run: base.as_ref().map(|_| run.to_owned()), base, splices, ..LiveEdit::default() };
        self.visit.waits().edits_due(run, dues_us);
        self.unsaved.push_back(Unsaved { edit: edit.clone(), due_us, sent_us: now_us(), answered_us: None, id: None });
        self.socket().send(&ClientMessage::Edit(edit)).await
    }

    /// Takes in one frame, or nothing by `deadline_us`. Fails if the peer is to be given up.
    async fn listen(&mut self, deadline_us: u64) -> Result<()> {
        let doubt_us = self.doubt_us().unwrap_or(u64::MAX);
        let Some((frame, at_us)) = self.socket().receive(deadline_us.min(doubt_us)).await? else {
            if deadline_us < doubt_us {
                return Ok(());
            }
            ensure!(self.pinged_us.is_none() && self.visit.bench.rash_after_us().is_none(), "no answer in time");
            self.pinged_us = Some(now_us());
            return self.socket().send(&ClientMessage::Ping {}).await;
        };
        if let Some(pinged_us) = self.pinged_us.take() {
            self.patience.heard(Instant::now(), 2 * Duration::from_micros(at_us - pinged_us));
        }
        frame.lines().try_for_each(|line| self.take(Notice::parse(line)?, at_us))
    }

    /// When a peer that owes an answer is pinged, or given up if it has been. Each gets half of the patience.
    fn doubt_us(&mut self) -> Option<u64> {
        let answered = self.unsaved.partition_point(|edit| edit.answered_us.is_some());
        let opening = self.opening.as_ref().filter(|(_, run)| run.is_none()).map(|(sent_us, _)| *sent_us);
        let asked_us = self.unsaved.get(answered).map(|edit| edit.sent_us).or(opening)?;
        if let Some(rash_us) = self.visit.bench.rash_after_us() {
            return Some(asked_us + rash_us);
        }
        let quiet_us = self.pinged_us.unwrap_or(asked_us.max(self.socket().heard_us));
        Some(quiet_us + self.patience.limit_holding(Instant::now(), answered).as_micros() as u64 / 2)
    }

    fn take(&mut self, notice: Notice, at_us: u64) -> Result<()> {
        if let Some(witness) = self.witness {
            self.visit.witness(witness, &notice, at_us);
        }
        match notice {
            Notice::Change(change) => {
                self.socket().mirror(&change);
                let place = change.n.and_then(|n| self.unsaved.binary_search_by_key(&n, |it| it.edit.n).ok());
                if let Some(edit) = place.map(|place| &mut self.unsaved[place]) {
                    (edit.answered_us, edit.id) = (Some(at_us), change.id.map(str::to_owned));
                }
            }
            Notice::Other(PeerMessage::Opened(opened)) => self.opening = Some((at_us, Some(opened.run))),
            Notice::Other(PeerMessage::Saved(saved)) => self.saved(saved.n, at_us),
            Notice::Other(PeerMessage::Error(failure)) => bail!("{:?}: {}", failure.error.code, failure.error),
            Notice::Other(_) => {}
        }
        Ok(())
    }

    fn saved(&mut self, n: u64, at_us: u64) {
        if let Some((_, Some(run))) = self.opening.take_if(|(_, run)| run.is_some() && n >= self.n) {
            self.visit.waits().begin_run(run.clone(), Wait::of_edit(self.script.kind));
            self.run = Some(run);
            self.role.begin(&self.visit.bench);
        }
        while let Some(edit) = self.unsaved.pop_front_if(|unsaved| unsaved.edit.n <= n) {
            self.last_saved = edit.id;
            let run = self.run.as_ref().expect("a run ends only when its edits are saved");
            self.visit.waits().edit_saved(run, self.replica, at_us);
            let mut results = self.visit.bench.results();
            results.record(Wait::EditSent, edit.due_us, Some(edit.sent_us));
            results.record(Wait::EditAnswered, edit.due_us, edit.answered_us);
            results.record(Wait::EditSaved, edit.due_us, Some(at_us));
            if self.visit.shares_office(self.replica) {
                results.record(Wait::EditSavedNearby, edit.due_us, Some(at_us));
            }
        }
    }

    async fn resume(&mut self) -> Result<()> {
        let (since, clause) = self.mirror.clone().unzip();
        let (mut socket, welcome) =
            Socket::open(&self.visit.bench.tls, &self.visit.replicas[self.replica], &self.visit.id, &self.token, since)
                .await?;
        if let Some(text) = welcome.text {
            return self.adopt((socket, text));
        }
        socket.clause = clause.context("a welcome without the text")?;
        welcome.patches.iter().for_each(|it| socket.clause.follow(it.at as usize, it.delete as usize, &it.insert));
        self.socket = Some(socket);
        Ok(())
    }

    /// Moves to the next replica, and sends the unsaved edits again as they were.
    async fn reconnect(&mut self) {
        if self.visit.bench.rash_after_us().is_none() {
            tokio::time::sleep(self.patience.lost(Instant::now())).await;
        }
        self.replica = (self.replica + 1) % self.visit.replicas.len();
        let attempt = async {
            self.resume().await?;
            if let Some(first) = self.unsaved.front_mut() {
                first.edit.run.clone_from(&self.run);
                first.edit.base = first.edit.base.take().or_else(|| self.last_saved.clone());
            }
            for place in 0..self.unsaved.len() {
                (self.unsaved[place].answered_us, self.unsaved[place].sent_us) = (None, now_us());
                let edit = self.unsaved[place].edit.clone();
                self.socket().send(&ClientMessage::Edit(edit)).await?;
            }
            anyhow::Ok(())
        };
        if let Err(why) = attempt.await {
            self.lose(&why);
            sleep_ms(20).await;
        }
    }
}
