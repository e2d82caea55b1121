//! The lines that wait to be written to one client.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use retract_api::live::{self, PeerMessage};
use retract_api::{Code, limits};

use super::lines;
use crate::api::failure::Failure;

#[derive(Default)]
pub struct Outbox(Mutex<State>);

#[derive(Default)]
struct State {
    lines: String,
    /// If the last line is a change that lacks its version: where that belongs, unless another such change follows.
    version: Option<(usize, Arc<str>)>,
    /// That of the most urgent line.
    urgency: Option<Urgency>,
    /// How many clients of this peer are on the document.
    company: usize,
    closed: bool,
    /// The connection's one task, while it has nothing to write.
    idle: Option<Waker>,
    /// The same task, at any time. It may be stuck in a write to a client that does not read.
    task: Option<Waker>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A client's own change, which is on its screen already.
    Echo,
    News,
}

impl State {
    fn end_row(&mut self) {
        if let Some((at, version)) = self.version.take() {
            self.lines.insert_str(at, &version);
        }
    }
}

impl Outbox {
    /// Adds one message, given in pieces. One of any size is taken unless the client is already too far behind.
    pub fn push(&self, pieces: &[&str]) {
        self.add(pieces, Urgency::News, None);
    }

    /// As [`Outbox::push`], for a line that can wait for the news that it is saved.
    pub fn echo(&self, pieces: &[&str]) {
        self.add(pieces, Urgency::Echo, None);
    }

    /// As [`Outbox::push`], for a change that gets `version` after its first piece only if it ends a row of them.
    pub fn push_sparse(&self, pieces: &[&str], version: &Arc<str>) {
        self.add(pieces, Urgency::News, Some(version));
    }

    fn add(&self, pieces: &[&str], urgency: Urgency, version: Option<&Arc<str>>) {
        let mut state = self.state();
        if state.closed {
            return;
        }
        if state.lines.len() > limits::LIVE_BACKLOG_BYTES {
            (state.lines, state.version) = (String::new(), None);
            drop(state);
            return self.fail(Failure::new(Code::Unavailable, "this client fell too far behind; connect again"));
        }
        if version.is_none() {
            state.end_row();
        }
        if !state.lines.is_empty() {
            state.lines.push('\n');
        }
        state.version = version.map(|version| (state.lines.len() + pieces[0].len(), version.clone()));
        pieces.iter().for_each(|piece| state.lines.push_str(piece));
        state.urgency = state.urgency.max(Some(urgency));
        if let Some(task) = state.idle.take() {
            task.wake();
        }
    }

    pub fn send(&self, message: &PeerMessage) {
        self.push(&[&lines::line(message)]);
    }

    /// Says why, and ends the connection.
    pub fn fail(&self, failure: Failure) {
        self.close(&PeerMessage::Error(Box::new(live::Failure { n: None, error: *failure.0 })));
    }

    /// Nothing is sent after `last`.
    pub fn close(&self, last: &PeerMessage) {
        self.send(last);
        let mut state = self.state();
        state.closed = true;
        if let Some(task) = state.task.take() {
            task.wake();
        }
    }

    pub fn company(&self) -> usize {
        self.state().company
    }

    pub fn set_company(&self, clients: usize) {
        self.state().company = clients;
    }

    pub fn take(&self) -> Option<String> {
        let mut state = self.state();
        state.end_row();
        state.urgency = None;
        Some(std::mem::take(&mut state.lines)).filter(|lines| !lines.is_empty())
    }

    /// Waits until it holds a line that is at least this urgent.
    pub async fn holds(&self, urgency: Urgency) {
        poll_fn(|context| {
            let mut state = self.state();
            if state.urgency >= Some(urgency) {
                return Poll::Ready(());
            }
            state.idle = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    pub async fn closed(&self) {
        poll_fn(|context| {
            let mut state = self.state();
            if state.closed {
                return Poll::Ready(());
            }
            state.task.get_or_insert_with(|| context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_reader_is_dropped_with_its_backlog_and_told_why() {
        let outbox = Outbox::default();
        let line = "x".repeat(1 << 20);
        for _ in 0..100 {
            outbox.push(&[&line]);
        }
        let last = serde_json::from_str(&outbox.take().unwrap()).unwrap();
        assert!(matches!(last, PeerMessage::Error(failure) if failure.error.code == Code::Unavailable));
        assert!(outbox.state().closed);
    }
}
