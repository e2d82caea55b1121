//! What a room keeps for one client: its answers until their turn, and its requests until they are saved.

use std::collections::VecDeque;
use std::sync::Arc;

use retract_api::live::Hello;
use retract_sync::{Changed, Ticket};
use retract_text::{ChangeId, Version};

use super::feed::Feed;
use super::lines::{self, Dialect, Own};
use super::outbox::Outbox;
use super::post::Urgency;
use crate::extract::Caller;

pub struct Client {
    pub outbox: Arc<Outbox>,
    pub caller: Caller,
    pub dialect: Dialect,
    /// None if it only writes.
    pub feed: Option<Arc<Feed>>,
    pub sparse: bool,
    pub write_only: bool,
    /// It has named a `home`, and so can be told where to go.
    pub can_move: bool,
    pub answers: VecDeque<Answer>,
    pub unsaved: VecDeque<Unsaved>,
    /// Its latest presence message, for those who join later.
    pub presence: Option<String>,
}

pub enum Answer {
    Change(Own),
    Saved { n: u64 },
    Line(String),
}

/// A request that is not yet confirmed, with those before it on which its change builds.
pub struct Unsaved {
    pub n: u64,
    pub change: ChangeId,
    pub saving: Saving,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Saving {
    /// The node is asked once the requests before it are saved.
    Unasked,
    Asked(Ticket),
    /// It only waits for those before it.
    Saved,
}

impl Client {
    pub fn new(outbox: Arc<Outbox>, caller: Caller, hello: &Hello) -> Self {
        Self {
            outbox,
            caller,
            dialect: Dialect::of(hello),
            feed: None,
            sparse: hello.sparse,
            write_only: hello.write_only,
            can_move: hello.home.is_some(),
            answers: VecDeque::new(),
            unsaved: VecDeque::new(),
            presence: None,
        }
    }

    /// Passes on what others have done, unless the client has no use for that.
    pub fn tell(&self, urgency: Urgency, line: &str) {
        if !self.write_only {
            self.outbox.push(urgency, line);
        }
    }

    /// Sends the answers whose `rest` leads to the version that the mirror is about to leave.
    pub fn send_answers_at(&mut self, version: &Version, field: &str) {
        let is_due =
            |answer: &Answer| matches!(answer, Answer::Change(Own { exact: Some(it), .. }) if it.version == *version);
        if let Some(last) = self.answers.iter().rposition(is_due) {
            self.send_answers(last + 1, field);
        }
    }

    /// Takes out the answer that this change is, once those before it are sent. `field` is of the version before it.
    pub fn take_own(&mut self, changed: &Changed, field: &str) -> Option<Own> {
        // If the peer wrote more in the same step, the change goes as news, and its answer follows as a repeat.
        let is_here =
            |own: &Own| own.id == changed.id && own.exact.as_ref().is_none_or(|it| it.version == changed.version);
        let index = self.answers.iter().position(|answer| matches!(answer, Answer::Change(own) if is_here(own)))?;
        self.send_answers(index, field);
        let Some(Answer::Change(own)) = self.answers.pop_front() else { unreachable!("it has just been found") };
        Some(own)
    }

    /// Sends the first `count` answers, none of which has a change still to come.
    pub fn send_answers(&mut self, count: usize, version: &str) {
        for answer in self.answers.drain(..count) {
            match answer {
                Answer::Line(line) => self.outbox.push(Urgency::Now, &line),
                Answer::Saved { n } => self.outbox.saved(n),
                Answer::Change(asked) => {
                    let (mut own, mut rest) = (String::new(), Vec::new());
                    let rest = lines::change_fields(&mut rest, asked.id.run, self.caller.author(), &[], self.dialect);
                    lines::own_fields(&mut own, asked, true);
                    let version = if self.write_only { "" } else { version };
                    self.outbox.change(Urgency::Answer, &[lines::CHANGE, &own, version, rest]);
                }
            }
        }
    }

    /// Confirms the oldest requests, as far as they are saved.
    pub fn confirm(&mut self) {
        let saved = std::iter::from_fn(|| self.unsaved.pop_front_if(|first| first.saving == Saving::Saved)).last();
        match saved {
            Some(Unsaved { n, .. }) if self.answers.is_empty() => self.outbox.saved(n),
            Some(Unsaved { n, .. }) => self.answers.push_back(Answer::Saved { n }),
            None => {}
        }
    }
}
