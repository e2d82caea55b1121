//! One client of a document. It mirrors only one clause, which is all that an author needs for their offsets.
//!
//! `retract-client` does its connecting, doubting, moving and resending.

use std::ops::Range;
use std::sync::Arc;

use retract_api::live::{Hello, PeerMessage, Welcome};
use retract_client::live::Session;

use super::corpus::{clauses, offsets};
use super::results::Count;
use super::visit::Visit;
use crate::clock::{SECOND_US, instant, micros_at, sleep_ms};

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
    visit: Arc<Visit>,
    pub session: Session,
    pub replica: usize,
    /// Its number among those who are waited for.
    witness: Option<usize>,
    /// A welcome does not say which edits it holds, so after a move only reverts wait for it.
    has_moved: bool,
    /// The peer's version. Empty within a row of changes, whose rest has come in the same frame.
    pub version: String,
    /// Which clause it mirrors, and that at this version.
    number: Option<usize>,
    pub clause: Clause,
}

impl Socket {
    /// Also gives the text.
    pub async fn open(
        visit: &Arc<Visit>,
        seat: usize,
        token: &str,
        exact: bool,
    ) -> retract_client::Result<(Self, String)> {
        let (replica, witness) = (seat % visit.replicas.len(), visit.witness_at(seat));
        let doc = visit.doc(&visit.bench.live.with_token(token), replica);
        let mut session = Session::follow(&doc, Hello { sparse: true, exact, ..Hello::default() }).await?;
        let Some((PeerMessage::Welcome(welcome), _)) = session.next(instant(0).into()).await? else {
            unreachable!("a session begins with its welcome")
        };
        let (Welcome { version, text, .. }, clause) = (*welcome, Clause::default());
        let visit = visit.clone();
        let mut socket = Self { visit, session, replica, witness, has_moved: false, version, number: None, clause };
        if socket.session.url() != socket.visit.replicas[replica] {
            socket.note_move(&"it gave no welcome");
        }
        Ok((socket, text.unwrap_or_default()))
    }

    /// Follows this clause of the present text from now on. Only a shared one's words are kept.
    pub fn mirror(&mut self, text: &str, number: usize, is_shared: bool) {
        let bytes = clauses(text).get(number).cloned().unwrap_or_default();
        let words = is_shared.then(|| text[bytes.clone()].chars().collect());
        (self.number, self.clause) = (Some(number), Clause { range: offsets(text, bytes), text: words });
    }

    /// The next message and when it came, or nothing by `until_us`. After an error, `mend` comes before the next replica.
    pub async fn next(&mut self, until_us: u64, mut mend: impl FnMut(&mut Session)) -> Option<(PeerMessage, u64)> {
        let until = instant(until_us.min(self.visit.deadline_us + SECOND_US)).into();
        let (message, at_us) = loop {
            match self.session.next(until).await {
                Ok(heard) => break heard.map(|(message, at)| (message, micros_at(at)))?,
                Err(error) => {
                    mend(&mut self.session);
                    self.get_over(error).await;
                }
            }
        };
        if let Some(witness) = self.witness.filter(|_| !self.has_moved || matches!(message, PeerMessage::Revert(_))) {
            self.visit.witness(witness, &message, at_us);
        }
        let (version, patches) = match &message {
            PeerMessage::Change(change) => (&change.version, &change.patches),
            PeerMessage::Welcome(welcome) => {
                self.note_move(&self.session.why_moved().map_or(String::new(), ToString::to_string));
                if let Some(witness) = self.witness {
                    self.visit.welcomed(witness, self.session.url(), &welcome.version);
                }
                if let (Some(text), Some(number)) = (&welcome.text, self.number) {
                    self.mirror(text, number, self.clause.text.is_some());
                }
                (&welcome.version, &welcome.patches)
            }
            _ => return Some((message, at_us)),
        };
        self.version.clone_from(version);
        patches.iter().for_each(|it| self.clause.follow(it.at as usize, it.delete as usize, &it.insert));
        Some((message, at_us))
    }

    fn note_move(&mut self, why: &dyn std::fmt::Display) {
        self.has_moved = true;
        self.visit.lose(self.replica, self.witness, why);
        self.replica = self.visit.replicas.iter().position(|url| url == self.session.url()).unwrap_or(self.replica);
    }

    /// Counts an error that the client has handed to its caller, and tries the next replica as a person would.
    pub async fn get_over(&mut self, mut error: retract_client::Error) {
        loop {
            self.visit.note(Count::ClientErrors, self.replica, &error);
            sleep_ms(20).await;
            match Box::pin(self.session.move_on()).await {
                Ok(()) => return,
                Err(again) => error = again,
            }
        }
    }

    /// Reads a connection that has nothing more to send, until the task is stopped or the visit's time is up.
    pub async fn watch(mut self) {
        while self.next(u64::MAX, |_| ()).await.is_some() {}
    }
}
