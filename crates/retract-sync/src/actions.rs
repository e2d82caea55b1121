//! What the node has left for its caller to do. The disk's work is kept apart, so that it can start first.

use std::collections::VecDeque;

use retract_store::{Appends, Request, Ticket};
use retract_text::Change;

use crate::{Action, DocId};

/// Room for the changes of a busy turn.
const KEPT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Actions {
    disk: VecDeque<Request>,
    /// These come after all of `disk`.
    appends: Appends,
    others: VecDeque<Action>,
}

impl Actions {
    pub fn append(&mut self, doc: DocId, change: &Change, ticket: Ticket) {
        self.appends.push(doc.0, change, ticket);
    }

    pub fn push_back(&mut self, action: Action) {
        // A job may be a snapshot, which replaces exactly the appends so far.
        if matches!(action, Action::Disk(_) | Action::Work(_)) {
            self.disk.extend(self.appends.take(KEPT_BYTES).map(Request::Append));
        }
        match action {
            Action::Disk(request) => self.disk.push_back(request),
            other => self.others.push_back(other),
        }
    }

    pub fn pop_disk(&mut self) -> Option<Request> {
        self.disk.pop_front().or_else(|| self.appends.take(KEPT_BYTES).map(Request::Append))
    }

    pub fn pop_other(&mut self) -> Option<Action> {
        self.others.pop_front()
    }
}
