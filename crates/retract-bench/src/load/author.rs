//! One author on a live connection: sends each edit when it is due, and keeps it until it is saved.
//!
//! Like the editor, an author has one request unanswered at a time, and sends what was typed meanwhile together. Each
//! edit is still timed from when it was due. With `--pipeline`, agents send every token at once, on top of the last.

use std::collections::VecDeque;
use std::sync::Arc;

use retract_api::AuthorKind;
use retract_api::live::{Change, Cursor, LiveStep, PeerMessage};
use retract_client::Result;
use retract_client::live::Session;

use super::corpus::clauses;
use super::results::{Count, Wait};
use super::reviewer::Review;
use super::role::{Next, Role};
use super::script::{Script, Step};
use super::socket::Socket;
use super::visit::Visit;
use crate::clock::{SECOND_US, instant, now_us};

/// In a shared clause, a run is opened this long before its first edit is due.
const OPENING_US: u64 = SECOND_US;
/// How often an author looks whether another task has done what they wait for.
const POLL_US: u64 = 2_000;
/// The editor sends its cursor once that has rested so long, and again at this interval.
const CURSOR_REST_US: u64 = 120_000;
const CURSOR_REPEAT_US: u64 = 10 * SECOND_US;
/// While one types, the editor draws others' edits only just after a key, after such a lull, or once so many wait.
const LULL_US: u64 = 250_000;
const MOST_UNSEEN: usize = 50;

struct Unsaved {
    n: u64,
    due_us: u64,
    sent_us: u64,
    answered_us: Option<u64>,
    /// The change's name, once any peer has given it.
    id: Option<String>,
    /// What was added to its offsets.
    origin: isize,
}

/// The text that an editor drew after its last key, and on which the next is typed.
struct Screen {
    version: String,
    origin: isize,
    drawn_us: u64,
    unseen: usize,
}

/// What an author is to do, and with which token.
pub(super) struct Part {
    pub token: Arc<str>,
    pub script: Script,
    pub clause: usize,
    pub role: Role,
}

pub(super) struct Author {
    visit: Arc<Visit>,
    token: Arc<str>,
    script: Script,
    /// The step that has been taken from the script and not yet sent.
    upcoming: Option<(u64, Step)>,
    clause: usize,
    role: Role,
    socket: Socket,
    /// Its replica lacks saved edits of this author, on which the next would build.
    is_behind: bool,
    screen: Option<Screen>,
    /// When the cursor is to be sent, and where it is.
    cursor: Option<(u64, u32)>,
    run: Option<String>,
    /// What to add to offsets, for the text that the unanswered edits build on.
    origin: isize,
    unsaved: VecDeque<Unsaved>,
    last_saved: Option<String>,
    /// The version at which the run was opened, which was saved with it.
    opened_at: String,
    /// The origin in the text of the last saved edit, or else at that version.
    saved_origin: isize,
}

/// What an author leaves behind.
pub(super) struct Done {
    pub clause: usize,
    /// Nothing if the author ran out of time, or their client gave up.
    pub role: Option<Role>,
    pub socket: Socket,
}

impl Author {
    /// `text` is that of the socket's welcome.
    pub fn new(visit: Arc<Visit>, Part { token, script, clause, role }: Part, mut socket: Socket, text: &str) -> Self {
        socket.mirror(text, clause, role.desk().is_some());
        Self {
            visit,
            token,
            script,
            upcoming: None,
            clause,
            role,
            socket,
            is_behind: false,
            screen: None,
            cursor: None,
            run: None,
            origin: 0,
            unsaved: VecDeque::new(),
            last_saved: None,
            opened_at: String::new(),
            saved_origin: 0,
        }
    }

    pub async fn work(mut self) -> Done {
        let played = tokio::time::timeout_at(instant(self.visit.deadline_us), self.play()).await;
        if let Ok(Err(error)) = &played {
            self.visit.note(Count::ClientErrors, self.socket.replica, error);
        }
        let mut results = self.visit.bench.results();
        if let Some((due_us, step)) = self.upcoming {
            results.fail(self.script.kind, due_us, step);
        }
        results.fail_all(self.script);
        Done { clause: self.clause, role: matches!(played, Ok(Ok(()))).then_some(self.role), socket: self.socket }
    }

    async fn play(&mut self) -> Result<()> {
        self.upcoming = self.script.next();
        while self.upcoming.is_some() || !self.unsaved.is_empty() {
            self.turn().await?;
        }
        Ok(())
    }

    /// Sends one request if one is due and can go, or else reads until one is due.
    async fn turn(&mut self) -> Result<()> {
        let Some((due_us, step)) = self.upcoming else { return self.listen(u64::MAX).await };
        let (at_us, is_shared) = (now_us(), self.role.desk().is_some());
        if let Some((cursor_us, head)) = self.cursor.filter(|(cursor_us, _)| *cursor_us < due_us && self.is_answered())
        {
            if at_us < cursor_us {
                return self.listen(cursor_us).await;
            }
            self.cursor = Some((cursor_us + CURSOR_REPEAT_US, head));
            return Box::pin(self.socket.session.show(Some(Cursor { anchor: head, head }))).await;
        }
        match (self.run.clone(), step) {
            (None, _) if is_shared && at_us + OPENING_US < due_us => self.listen(due_us - OPENING_US).await,
            (None, _) if !self.role.may_begin(&self.socket.clause) => {
                self.listen(if is_shared { at_us + POLL_US } else { u64::MAX }).await
            }
            (None, _) => {
                let run = Box::pin(self.socket.session.open("load", self.script.kind != AuthorKind::Agent)).await?;
                self.visit.waits().begin_run(run.clone(), Wait::of_edit(self.script.kind));
                (self.run, self.screen, self.last_saved, self.is_behind) = (Some(run), None, None, false);
                self.role.begin(&self.visit.bench);
                self.opened_at.clone_from(&self.socket.version);
                self.saved_origin = self.role.origin(&self.socket.clause.range);
                while self.hear(0).await {}
                Ok(())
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
                let shows = self.socket.clause.text.as_deref().filter(|_| self.is_answered());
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
        let agent = self.visit.doc(&self.visit.bench.reviewer.with_token(&self.token), self.socket.replica);
        let review = Review::new(self.visit.clone(), run, due_us).make(agent, shared);
        self.visit.reviews.lock().expect("no task panics").spawn(review);
    }

    fn pipelines(&self) -> bool {
        self.visit.bench.options.pipeline && self.script.kind == AuthorKind::Agent
    }

    fn is_answered(&self) -> bool {
        self.unsaved.back().is_none_or(|last| last.answered_us.is_some())
    }

    fn uses_editor(&self) -> bool {
        self.visit.bench.prose.is_real() && self.script.kind == AuthorKind::Person
    }

    async fn edit(&mut self, run: &str, dues_us: Vec<u64>, splices: usize) -> Result<()> {
        let (mut base, due_us, sent_us) = (None, dues_us[0], now_us());
        let screen = self.screen.take().filter(|it| sent_us < it.drawn_us + LULL_US && it.unseen <= MOST_UNSEEN);
        if let Some(screen) = &screen {
            (self.origin, base) = (screen.origin, Some(&*screen.version));
        } else if self.is_answered() && !self.is_behind {
            (self.origin, base) = (self.role.origin(&self.socket.clause.range), Some(&*self.socket.version));
        }
        let splices = self.role.edits(self.script.kind, splices, self.origin);
        let caret = splices.last().filter(|_| self.uses_editor()).map(|it| it.at + it.insert.chars().count() as u32);
        self.cursor = caret.map(|caret| (sent_us + CURSOR_REST_US, caret));
        self.visit.waits().edits_due(run, dues_us);
        let n = self.socket.session.edit_at(base, splices).await?;
        self.unsaved.push_back(Unsaved { n, due_us, sent_us, answered_us: None, id: None, origin: self.origin });
        Ok(())
    }

    /// Takes in one row of changes or one other message, or nothing by `deadline_us`.
    async fn listen(&mut self, deadline_us: u64) -> Result<()> {
        let asked_us = || self.unsaved.iter().find(|edit| edit.answered_us.is_none()).map(|edit| edit.sent_us);
        let rash_us = self.visit.bench.options.patience_ms.and_then(|ms| Some(asked_us()? + ms * 1000));
        let rash_us = rash_us.filter(|rash_us| *rash_us < deadline_us);
        if !self.hear(rash_us.unwrap_or(deadline_us)).await && rash_us.is_some() {
            Box::pin(self.socket.session.move_on()).await?;
        }
        while self.socket.version.is_empty() {
            self.hear(u64::MAX).await;
        }
        Ok(())
    }

    async fn hear(&mut self, deadline_us: u64) -> bool {
        let saved = (self.last_saved.as_deref().unwrap_or(&self.opened_at), self.saved_origin);
        let mend = |session: &mut Session| {
            // A lawyer's keys need the agent's tokens too.
            if !matches!(self.role, Role::Lawyer(..)) {
                self.origin = retype(session, &mut self.unsaved, saved).unwrap_or(self.origin);
            }
        };
        let Some((message, at_us)) = self.socket.next(deadline_us, mend).await else { return false };
        match message {
            PeerMessage::Change(Change { n: Some(n), id, .. }) => self.answered(n, id, at_us),
            PeerMessage::Change(_) => self.screen.iter_mut().for_each(|screen| screen.unseen += 1),
            PeerMessage::Revert(_) => self.screen = None,
            PeerMessage::Saved(saved) => self.saved(saved.n, at_us),
            PeerMessage::Welcome(welcome) => {
                self.unsaved.iter_mut().for_each(|edit| (edit.answered_us, edit.sent_us) = (None, at_us));
                let is_current =
                    |text: &str| clauses(text).get(self.clause).is_some_and(|it| text[it.clone()] == self.role.text());
                self.is_behind |=
                    self.run.is_some() && self.role.desk().is_none() && !welcome.text.as_deref().is_none_or(is_current);
                // With no edit of its own to build on, it waits as before any run.
                self.run.take_if(|_| self.is_behind && self.unsaved.is_empty() && self.last_saved.is_none());
                self.screen = None;
            }
            _ => {}
        }
        true
    }

    fn answered(&mut self, n: u64, id: Option<String>, at_us: u64) {
        if let Ok(place) = self.unsaved.binary_search_by_key(&n, |edit| edit.n) {
            (self.unsaved[place].answered_us, self.unsaved[place].id) = (Some(at_us), id);
        }
        self.is_behind = false;
        // A lawyer's key needs what the agent has written since.
        if self.uses_editor() && self.role.desk().is_none() && self.is_answered() {
            let (version, origin) = (self.socket.version.clone(), self.role.origin(&self.socket.clause.range));
            self.screen = Some(Screen { version, origin, drawn_us: at_us, unseen: 0 });
        }
    }

    fn saved(&mut self, n: u64, at_us: u64) {
        while let Some(edit) = self.unsaved.pop_front_if(|unsaved| unsaved.n <= n) {
            (self.last_saved, self.saved_origin) = (edit.id, edit.origin);
            let run = self.run.as_ref().expect("a run ends only when its edits are saved");
            self.visit.waits().edit_saved(run, self.socket.replica, at_us);
            let mut results = self.visit.bench.results();
            results.record(Wait::EditSent, edit.due_us, Some(edit.sent_us));
            results.record(Wait::EditAnswered, edit.due_us, edit.answered_us);
            results.record(Wait::EditSaved, edit.due_us, Some(at_us));
            if self.visit.shares_office(self.socket.replica) {
                results.record(Wait::EditSavedNearby, edit.due_us, Some(at_us));
            }
        }
    }
}

/// As the editor does, makes anew the edits that build on a change which a crash has taken from every replica. They go on top of
/// the author's edit before them, or else of `saved`, which is a version and the origin there. Gives their new origin.
fn retype(session: &mut Session, unsaved: &mut VecDeque<Unsaved>, saved: (&str, isize)) -> Option<isize> {
    let first = session.stranded()?;
    let (base, origin) = match unsaved.iter().rfind(|edit| edit.n < first) {
        Some(before) => (before.id.clone()?, before.origin),
        None => (saved.0.to_owned(), saved.1),
    };
    session.rebase(&base, |n, steps| {
        let edit = unsaved.iter_mut().find(|edit| edit.n == n).expect("an edit is kept until it is saved");
        let shift = origin - std::mem::replace(&mut edit.origin, origin);
        for step in steps {
            let LiveStep::Splice(splice) = step else { unreachable!("an author moves nothing") };
            splice.at = splice.at.strict_add_signed(shift as i32);
        }
    });
    Some(origin)
}
