//! A peer's log: one JSON object to a line, on standard error.
//!
//! A thread of its own writes it, so that a reader that stalls, a closed pipe or a full disk costs lines and not the peer.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

const QUEUED_LINES: usize = 8_192;
const LAST_LINES_WAIT: Duration = Duration::from_secs(1);

enum Entry {
    Line(Vec<u8>),
    /// It is dropped once all before it is written.
    Mark(#[expect(dead_code, reason = "only its end counts")] SyncSender<()>),
}

/// Dropping it waits a moment for the last lines.
pub struct Log(Arc<Queue>);

struct Queue {
    entries: SyncSender<Entry>,
    dropped: AtomicU64,
}

impl Log {
    /// Libraries are held to warnings, since their detailed logs may quote requests.
    pub fn start(level: tracing::Level) -> io::Result<Self> {
        let (entries, waiting) = sync_channel(QUEUED_LINES);
        let queue = Arc::new(Queue { entries, dropped: AtomicU64::new(0) });
        let counted = queue.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for entry in waiting {
                let Entry::Line(line) = entry else { continue };
                io::stderr().write_all(&line).ok();
                if let lines @ 1.. = counted.dropped.swap(0, Ordering::Relaxed) {
                    tracing::warn!(lines, "the log's reader fell behind, and lines were dropped");
                }
            }
        })?;
        let filter = Targets::new().with_target("retract_peer", level).with_default(level.min(tracing::Level::WARN));
        let lines = tracing_subscriber::fmt::layer().json().flatten_event(true).log_internal_errors(false);
        tracing_subscriber::registry().with(lines.with_writer(queue.clone())).with(filter).init();
        Ok(Self(queue))
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let (mark, passed) = sync_channel(0);
        self.0.entries.try_send(Entry::Mark(mark)).ok();
        passed.recv_timeout(LAST_LINES_WAIT).ok();
    }
}

/// The formatter writes each line in one piece.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.entries.try_send(Entry::Line(line.to_vec())).is_err() {
            self.dropped.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
