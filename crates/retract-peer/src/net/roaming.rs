//! A connection goes to the lane that has its document, with its TLS state and its unread bytes.
//!
//! Its task is handed to that lane's runtime as it stands, and its socket follows at the next read or write.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::thread::Thread;

use retract_service::Task;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

thread_local! {
    static LANE: Cell<usize> = const { Cell::new(0) };
    /// Where the task that is being polled wants to go on.
    static DESTINATION: Cell<Option<(Handle, Thread)>> = const { Cell::new(None) };
}

/// This thread is that lane's event loop.
pub fn settle_in(lane: usize) {
    LANE.set(lane);
}

pub fn current_lane() -> usize {
    LANE.get()
}

/// The same task, in which [`move_to`] can be used.
pub fn roam(task: Task) -> impl Future<Output = ()> + Send {
    Roaming(Some(task))
}

/// Ends on the lane's own thread. The task has waited for one lane's tick, and so does not wait for the other's too.
pub async fn move_to(lane: usize, runtime: &Handle, thread: &Thread) {
    poll_fn(|_| {
        if LANE.get() == lane {
            return Poll::Ready(());
        }
        DESTINATION.set(Some((runtime.clone(), thread.clone())));
        Poll::Pending
    })
    .await;
}

struct Roaming(Option<Task>);

impl Future for Roaming {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let polled = self.0.as_mut().expect("a task is not polled after its end").as_mut().poll(context);
        let Some((runtime, thread)) = DESTINATION.take().filter(|_| polled.is_pending()) else { return polled };
        runtime.spawn(Self(self.0.take()));
        thread.unpark();
        Poll::Ready(())
    }
}

/// A socket that is watched by whichever lane last used it.
pub struct Socket {
    /// `None` once a move has failed.
    stream: Option<TcpStream>,
    lane: usize,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), lane: LANE.get() }
    }

    pub fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if self.lane != LANE.get() {
            self.lane = LANE.get();
            self.stream = self.stream.take().map(|stream| TcpStream::from_std(stream.into_std()?)).transpose()?;
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().stream()?.poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_shutdown(context)
    }
}
