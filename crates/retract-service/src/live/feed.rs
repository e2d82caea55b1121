//! A document's latest changes, written once for all its clients that want them in one form.
//!
//! Each outbox copies what it lacks when it has anything else to say, and otherwise in the feed's next *round*. So a change
//! costs the same however many clients there are, and each of those costs one copy and one frame a round.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use super::lines::{self, Dialect};
use super::outbox::Outbox;
use super::post::Post;

/// A feed that holds so much has its round at once, and a buffer that has grown past it is given back.
const FULL_BYTES: usize = 32 << 10;

pub struct Feed {
    pub dialect: Dialect,
    pub sparse: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    readers: Vec<Weak<Outbox>>,
    /// Each begins with a line end.
    lines: String,
    /// How many bytes came before those.
    start: u64,
    /// The version that the last line lacks, and where it belongs.
    version: Option<(usize, Arc<str>)>,
    is_booked: bool,
    last_round_ms: u64,
}

impl Feed {
    pub fn new(dialect: Dialect, sparse: bool) -> Arc<Self> {
        Arc::new(Self { dialect, sparse, state: Mutex::default() })
    }

    pub fn join(self: &Arc<Self>, outbox: &Arc<Outbox>) {
        self.state().readers.push(Arc::downgrade(outbox));
        outbox.follow(Some(self));
    }

    pub fn leave(&self, outbox: &Arc<Outbox>) {
        self.state().readers.retain(|reader| reader.as_ptr() != Arc::as_ptr(outbox));
        outbox.follow(None);
    }

    pub fn readers(&self) -> usize {
        self.state().readers.len()
    }

    /// Where the next line will begin.
    pub fn end(&self) -> u64 {
        let state = self.state();
        state.start + state.lines.len() as u64
    }

    /// Adds a change. If the feed is sparse, that has its `digest`, and its version only where it ends a row.
    pub fn add(self: &Arc<Self>, post: &Post, version: &Arc<str>, digest: &str, fields: &str) {
        let state = &mut *self.state();
        let was_full = state.lines.len() >= FULL_BYTES;
        state.lines.extend(["\n", lines::CHANGE]);
        state.version = self.sparse.then(|| (state.lines.len(), version.clone()));
        state.lines.extend([if self.sparse { digest } else { version }, fields]);
        if !was_full && state.lines.len() >= FULL_BYTES {
            post.book_round(self, None, 0);
        } else if !state.is_booked {
            post.book_round(self, Some(state.last_round_ms), state.readers.len());
        }
        state.is_booked = true;
    }

    /// Appends the lines that follow `read`, and moves that past them.
    pub fn copy(&self, read: &mut u64, out: &mut String) {
        let State { lines, start, version, .. } = &*self.state();
        let from = (std::mem::replace(read, start + lines.len() as u64) - start) as usize;
        match version {
            Some((at, version)) if from < lines.len() => out.extend([&lines[from..*at], version, &lines[*at..]]),
            _ => out.push_str(&lines[from..]),
        }
    }

    /// Has every reader take what it lacks. Says how many frames that took.
    pub fn round(&self, now_ms: u64) -> usize {
        // An outbox locks the feed, so the feed must not be locked around it.
        let readers = std::mem::take(&mut self.state().readers);
        let frames = readers.iter().filter_map(Weak::upgrade).filter(|outbox| outbox.write_news(now_ms)).count();
        let state = &mut *self.state();
        state.start += state.lines.len() as u64;
        state.lines.clear();
        state.lines.shrink_to(FULL_BYTES);
        (state.readers, state.version, state.is_booked, state.last_round_ms) = (readers, None, false, now_ms);
        frames
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
