//! Gives a connection up when no byte has arrived for too long. How long a whole message takes says nothing.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// For a connection on which silence counts only while it is in use.
#[derive(Clone)]
pub struct Watch(Arc<Mutex<Uses>>);

struct Uses {
    count: usize,
    since: Instant,
    /// `None` while nobody uses it.
    extra: Option<Box<dyn Fn() -> Duration + Send>>,
}

pub struct Use(Watch);

impl Watch {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Uses { count: 0, since: Instant::now(), extra: None })))
    }

    /// From now on, a silence may be longer by what `extra` says at the time.
    pub fn begin_use(&self, extra: impl Fn() -> Duration + Send + 'static) -> Use {
        let mut uses = self.uses();
        if uses.count == 0 {
            uses.since = Instant::now();
        }
        uses.count += 1;
        uses.extra = Some(Box::new(extra));
        Use(self.clone())
    }

    pub fn use_count(&self) -> usize {
        self.uses().count
    }

    /// When a silence that began at `heard` starts to count.
    fn counts_from(&self, heard: Instant) -> Instant {
        let uses = self.uses();
        uses.extra.as_ref().map_or_else(Instant::now, |extra| heard.max(uses.since) + extra())
    }

    fn uses(&self) -> MutexGuard<'_, Uses> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Use {
    fn drop(&mut self) {
        let mut uses = self.0.uses();
        uses.count -= 1;
        if uses.count == 0 {
            uses.extra = None;
        }
    }
}

/// A read fails once the far end has been silent for `limit`.
pub struct Watched<S> {
    stream: S,
    limit: Duration,
    watch: Option<Watch>,
    heard: Instant,
    /// It is set again only when it rings, so a read costs no timer.
    alarm: Pin<Box<Sleep>>,
}

impl<S> Watched<S> {
    pub fn new(stream: S, limit: Duration, watch: Option<Watch>) -> Self {
        Self { stream, limit, watch, heard: Instant::now(), alarm: Box::pin(sleep(limit)) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if let Poll::Ready(read) = Pin::new(&mut this.stream).poll_read(context, buffer) {
            this.heard = Instant::now();
            return Poll::Ready(read);
        }
        loop {
            ready!(this.alarm.as_mut().poll(context));
            let deadline = this.watch.as_ref().map_or(this.heard, |watch| watch.counts_from(this.heard)) + this.limit;
            if deadline <= Instant::now() {
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "the far end has gone silent")));
            }
            this.alarm.as_mut().reset(deadline);
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
