//! The connections that have no request open, so that the longest idle can make way for a newcomer, or for memory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

/// A connection that has sent more for one request is *heavy*: its buffers have grown, and stay so while it lasts.
const LIGHT_BYTES: usize = 16 << 10;
/// Without an open request, such a connection counts against no author. Each holds up to twice the limit on a head.
const MOST_HEAVY: usize = 512;

#[derive(Clone, Default)]
pub struct Idlers(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    /// In the order in which they fell idle.
    waiting: BTreeMap<u64, Arc<Notify>>,
    heavy: BTreeSet<u64>,
    tickets: u64,
}

impl Queue {
    fn remove(&mut self, ticket: u64) -> Option<Arc<Notify>> {
        self.heavy.remove(&ticket);
        self.waiting.remove(&ticket)
    }

    fn dismiss(&mut self, ticket: Option<u64>) {
        ticket.and_then(|ticket| self.remove(ticket)).inspect(|dismissed| dismissed.notify_one());
    }
}

/// One connection's place among them.
pub struct Seat {
    idlers: Idlers,
    state: Mutex<State>,
    dismissed: Arc<Notify>,
}

#[derive(Default)]
struct State {
    /// `None` while a request is open.
    ticket: Option<u64>,
    /// The bytes that it has sent since its last request was answered.
    sent: usize,
    is_heavy: bool,
}

impl Idlers {
    /// A new connection is idle.
    pub fn seat(&self) -> Arc<Seat> {
        let seat = Seat { idlers: self.clone(), state: Mutex::default(), dismissed: Arc::default() };
        seat.go_last(&mut seat.state());
        Arc::new(seat)
    }

    pub fn dismiss_longest(&self) {
        let mut queue = self.queue();
        let longest = queue.waiting.keys().next().copied();
        queue.dismiss(longest);
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Seat {
    /// The connection is not idle while `work` runs.
    pub async fn busy<T>(&self, work: impl Future<Output = T>) -> T {
        self.leave(&mut self.state());
        let result = work.await;
        let mut state = self.state();
        state.sent = 0;
        self.go_last(&mut state);
        result
    }

    /// Ends when the connection has to make way.
    pub async fn dismissal(&self) {
        self.dismissed.notified().await;
    }

    pub fn is_heavy(&self) -> bool {
        self.state().is_heavy
    }

    /// The stream outlives the seat if it becomes a WebSocket.
    pub fn attend<S>(self: &Arc<Self>, stream: S) -> Attended<S> {
        Attended { stream, seat: Arc::downgrade(self), has_waited: false }
    }

    fn note_sent(&self, bytes: usize) {
        let mut state = self.state();
        state.sent += bytes;
        if state.sent > LIGHT_BYTES && !std::mem::replace(&mut state.is_heavy, true) && state.ticket.is_some() {
            self.go_last(&mut state);
        }
    }

    /// A client that is still taking a long reply has been idle only since it last took some.
    fn note_taken(&self) {
        let mut state = self.state();
        if state.ticket.is_some() {
            self.go_last(&mut state);
        }
    }

    fn go_last(&self, state: &mut State) {
        self.leave(state);
        let mut queue = self.idlers.queue();
        queue.tickets += 1;
        let ticket = *state.ticket.insert(queue.tickets);
        queue.waiting.insert(ticket, self.dismissed.clone());
        queue.heavy.extend(state.is_heavy.then_some(ticket));
        let surplus = queue.heavy.first().copied().filter(|_| queue.heavy.len() > MOST_HEAVY);
        queue.dismiss(surplus);
    }

    fn leave(&self, state: &mut State) {
        if let Some(ticket) = state.ticket.take() {
            self.idlers.queue().remove(ticket);
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave(&mut self.state());
    }
}

/// A connection that tells its seat what passes through it.
pub struct Attended<S> {
    stream: S,
    seat: Weak<Seat>,
    /// The last write found no room.
    has_waited: bool,
}

impl<S> Attended<S> {
    fn note_write<T>(&mut self, written: Poll<T>) -> Poll<T> {
        if std::mem::replace(&mut self.has_waited, written.is_pending()) && written.is_ready() {
            self.seat.upgrade().inspect(|seat| seat.note_taken());
        }
        written
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Attended<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (this, before) = (self.get_mut(), buffer.filled().len());
        let read = Pin::new(&mut this.stream).poll_read(context, buffer);
        this.seat.upgrade().inspect(|seat| seat.note_sent(buffer.filled().len() - before));
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Attended<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.note_write(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // TLS writes each record this way, and `send` is a shorter way through the kernel than `writev`.
        if let [only] = parts {
            return self.poll_write(context, only);
        }
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, parts);
        self.note_write(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    fn is_dismissed(seat: &Arc<Seat>) -> bool {
        seat.dismissal().now_or_never().is_some()
    }

    #[test]
    fn the_longest_idle_goes_first_and_one_with_a_request_open_stays() {
        let idlers = Idlers::default();
        let [working, served, gone, silent] = [(); 4].map(|()| idlers.seat());
        assert_eq!(working.busy(std::future::pending::<()>()).now_or_never(), None);
        served.busy(async {}).now_or_never();
        drop(gone);
        let dismiss = || {
            idlers.dismiss_longest();
            [&working, &served, &silent].map(is_dismissed)
        };
        assert_eq!([dismiss(), dismiss(), dismiss()], [[false, false, true], [false, true, false], [false; 3]]);
    }

    #[test]
    fn only_so_many_idle_connections_keep_large_buffers() {
        let idlers = Idlers::default();
        let send = |seat: &Arc<Seat>, bytes| {
            seat.attend(tokio::io::repeat(0)).read_exact(&mut vec![0; bytes]).now_or_never().unwrap().unwrap();
        };
        let [light, working, served] = [(); 3].map(|()| idlers.seat());
        for _ in 0..3 {
            send(&light, LIGHT_BYTES);
            light.busy(async {}).now_or_never();
        }
        [&working, &served].into_iter().for_each(|seat| send(seat, LIGHT_BYTES + 1));
        working.busy(std::future::pending::<()>()).now_or_never();
        served.busy(async {}).now_or_never();
        let crowd: Vec<_> = (0..MOST_HEAVY).map(|_| idlers.seat()).collect();
        crowd.iter().for_each(|seat| send(seat, LIGHT_BYTES + 1));
        assert_eq!([&light, &working, &served, &crowd[0]].map(is_dismissed), [false, false, true, false]);
    }

    #[test]
    fn a_client_that_is_taking_its_reply_outlasts_one_that_came_later() {
        let (idlers, (near, mut far)) = (Idlers::default(), duplex(1));
        let [reading, silent] = [(); 2].map(|()| idlers.seat());
        let mut stream = reading.attend(near);
        assert!(stream.write_all(b"ab").now_or_never().is_none());
        assert!(far.read_u8().now_or_never().is_some() && stream.write_all(b"b").now_or_never().is_some());
        idlers.dismiss_longest();
        assert_eq!([&reading, &silent].map(is_dismissed), [false, true]);
    }
}
