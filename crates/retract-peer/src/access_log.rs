//! Appends the access log to `access-DAY.jsonl` in the peer's folder, on a thread of its own, and syncs it each second.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

const SYNC_EVERY: Duration = Duration::from_secs(1);
/// Lines that wait for a disk which has stalled. Any more are counted, and dropped.
const MOST_WAITING: usize = 65_536;

enum Order {
    Line {
        time_ms: u64,
        line: Vec<u8>,
        _place: Arc<()>,
    },
    /// Sync now, and then drop this.
    Sync(#[expect(dead_code, reason = "dropping it is the answer")] Sender<()>),
}

pub struct AccessLog {
    orders: Sender<Order>,
    /// Each line that waits holds it.
    places: Arc<()>,
    dropped: AtomicU64,
}

impl AccessLog {
    pub fn new(dir: PathBuf) -> Self {
        let (orders, taken) = mpsc::channel();
        let write = move || {
            crate::priority::take_short_slices(0);
            write_all(&dir, &taken);
        };
        // Later, the system may refuse a thread.
        std::thread::Builder::new().name("access log".into()).spawn(write).expect("the system can start a thread");
        Self { orders, places: Arc::default(), dropped: 0.into() }
    }

    pub fn append(&self, time_ms: u64, line: Vec<u8>) {
        let has_room = Arc::strong_count(&self.places) <= MOST_WAITING;
        if !has_room || self.orders.send(Order::Line { time_ms, line, _place: self.places.clone() }).is_err() {
            let lines = self.dropped.fetch_add(1, Ordering::Relaxed) + 1;
            lines
                .is_power_of_two()
                .then(|| tracing::error!(lines, "the access log's disk is too slow; lines are lost"));
        }
    }

    /// Waits a moment for all lines to be on the disk.
    pub fn sync(&self) {
        let (synced, wait) = mpsc::channel();
        if self.orders.send(Order::Sync(synced)).is_ok() {
            wait.recv_timeout(SYNC_EVERY).ok();
        }
    }
}

fn open(dir: &Path, day: time::Date) -> io::Result<File> {
    let path = dir.join(format!("access-{day}.jsonl"));
    let mut file = OpenOptions::new().create(true).read(true).append(true).mode(0o600).open(path)?;
    let (mut last, length) = ([b'\n'], file.metadata()?.len());
    match length.checked_sub(1) {
        Some(at) => file.read_exact_at(&mut last, at)?,
        None => File::open(dir)?.sync_all()?,
    }
    // A crash or a full disk can leave half a line, which must not spoil the next.
    file.write_all(if last == [b'\n'] { b"" } else { b"\n" }).map(|()| file)
}

/// The file is closed at each sync, so that it can be moved away at any time.
fn write_all(dir: &Path, orders: &Receiver<Order>) {
    let (mut unsynced, mut has_failed) = (None::<(File, time::Date, Instant)>, false);
    loop {
        let order = match &unsynced {
            Some((.., due)) => orders.recv_timeout(due.saturating_duration_since(Instant::now())),
            None => orders.recv().map_err(RecvTimeoutError::from),
        };
        let mut carry_out = || {
            let Ok(Order::Line { time_ms, line, .. }) = &order else {
                return unsynced.take().map_or(Ok(()), |(file, ..)| file.sync_data());
            };
            let day =
                time::OffsetDateTime::from_unix_timestamp((time_ms / 1_000) as i64).map_err(io::Error::other)?.date();
            let is_over = |(_, of, due): &mut (File, time::Date, Instant)| *of != day || *due <= Instant::now();
            unsynced.take_if(is_over).map_or(Ok(()), |(file, ..)| file.sync_data())?;
            let mut current = unsynced
                .take()
                .map_or_else(|| io::Result::Ok((open(dir, day)?, day, Instant::now() + SYNC_EVERY)), Ok)?;
            current.0.write_all(&[line, &b"\n"[..]].concat()).map(|()| unsynced = Some(current))
        };
        let result = carry_out();
        if let (Err(error), false) = (&result, has_failed) {
            tracing::error!(%error, "cannot write the access log; its lines are lost until that works again");
        }
        has_failed = result.is_err();
        if matches!(order, Err(RecvTimeoutError::Disconnected)) {
            return;
        }
    }
}
