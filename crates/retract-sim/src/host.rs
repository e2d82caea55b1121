//! What a simulated peer lends its service in place of tokio.
//!
//! The service may call at any moment, also from inside the world. So a call only leaves an [`Effect`] in a mailbox,
//! which the world empties once the service has returned.

use std::future::poll_fn;
use std::io;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use futures_channel::{mpsc, oneshot};
use futures_util::StreamExt;
use http::StatusCode;
use http::request::Parts;
use retract_service::live::{Frames, Intake, Reading, Socket, Writing};
use retract_service::{Clock, Core, Failure, ForwardError, Host, IntoResponse, Repeat, Response, Share, Task};
use retract_sync::{Action, Node, PeerId, Time};

use crate::errands::Errand;
use crate::world::MS;

/// What the wall clock reads when a run begins.
pub(crate) const EPOCH_MS: u64 = 1_800_000_000_000;

pub(crate) enum Effect {
    Touch,
    Act(Action),
    Spawn(Task),
    Wake {
        at: u64,
        waker: Waker,
    },
    OffLoop(Box<dyn FnOnce() + Send>),
    /// The sender is dropped once the loop has been round its sockets.
    Yield(oneshot::Sender<()>),
    Forward(Box<Errand>),
}

/// With the process's own source of chance.
#[derive(Clone)]
pub(crate) struct Mailbox(Arc<Mutex<(Vec<Effect>, Rng)>>);

impl Mailbox {
    pub fn take(&self) -> Vec<Effect> {
        std::mem::take(&mut self.state().0)
    }

    fn leave(&self, effect: Effect) {
        self.state().0.push(effect);
    }

    fn state(&self) -> MutexGuard<'_, (Vec<Effect>, Rng)> {
        self.0.lock().expect("there is one thread")
    }
}

impl Host for Mailbox {
    fn touch(&self) {
        self.leave(Effect::Touch);
    }

    fn perform(&self, _: &Core, _: &Node, action: Action) {
        self.leave(Effect::Act(action));
    }

    fn submit(&self, requests: Vec<retract_store::Request>) {
        self.state().0.extend(requests.into_iter().map(Action::Disk).map(Effect::Act));
    }

    fn spawn(&self, task: Task) {
        self.leave(Effect::Spawn(task));
    }

    fn yield_now(&self) -> Task {
        let (end, ended) = oneshot::channel();
        self.leave(Effect::Yield(end));
        Box::pin(async { ended.await.unwrap_or(()) })
    }

    fn off_loop(&self, _: Share, work: Box<dyn FnOnce() + Send>) -> Task {
        let (end, ended) = oneshot::channel::<()>();
        self.leave(Effect::OffLoop(Box::new(|| drop((work(), end)))));
        Box::pin(async { ended.await.unwrap_or(()) })
    }

    fn workers(&self) -> usize {
        2
    }

    fn random(&self) -> [u8; 16] {
        self.state().1.u128(..).to_le_bytes()
    }

    fn forward(
        &self,
        _: &Core,
        peers: &[PeerId],
        request: http::Request<Bytes>,
        repeat: Repeat,
    ) -> Task<Result<Response, ForwardError>> {
        let (answer, answered) = oneshot::channel();
        self.leave(Effect::Forward(Box::new(Errand { peers: peers.to_vec(), request, repeat, answer })));
        Box::pin(async { answered.await.unwrap_or(Err(ForwardError::OutcomeUnknown)) })
    }

    fn accept(&self, core: &Core, request: &Parts) -> Result<(Response, Task<Option<Socket>>), Failure> {
        let (Pipe(ends), core) = (request.extensions.get().cloned().expect("the client sent a pipe"), core.clone());
        let open = async move {
            let (incoming, outgoing) = ends.lock().expect("there is one thread").take()?;
            let intake = Arc::<Intake>::default();
            let frames = Frames::new(Incoming(incoming, intake.clone()), intake);
            Some(Socket { outbox: core.rooms().outbox(outgoing), frames })
        };
        Ok((StatusCode::OK.into_response(), Box::pin(open)))
    }
}

/// One process's clocks.
pub(crate) struct PeerClock {
    time: Arc<AtomicU64>,
    started_at: u64,
    /// Ticks of the steady clock for each thousand of the world's.
    rate: u64,
    skew_ms: AtomicI64,
    /// What each slice of work on the loop counts as, and all of them so far.
    slice_us: AtomicU64,
    worked_us: AtomicU64,
    mailbox: Mailbox,
}

impl PeerClock {
    pub fn new(time: &Arc<AtomicU64>, rate: u64, skew_ms: i64, seed: u64) -> Self {
        let mailbox = Mailbox(Arc::new(Mutex::new((Vec::new(), Rng::with_seed(seed)))));
        Self {
            time: time.clone(),
            started_at: time.load(Ordering::Relaxed),
            rate,
            skew_ms: skew_ms.into(),
            slice_us: 0.into(),
            worked_us: 0.into(),
            mailbox,
        }
    }

    pub fn mailbox(&self) -> Mailbox {
        self.mailbox.clone()
    }

    pub fn set_skew(&self, skew_ms: i64) {
        self.skew_ms.store(skew_ms, Ordering::Relaxed);
    }

    pub fn set_slice_cost(&self, slice_us: u64) {
        self.slice_us.store(slice_us, Ordering::Relaxed);
    }

    pub fn slice_cost(&self) -> u64 {
        self.slice_us.load(Ordering::Relaxed)
    }

    /// The world's time when the steady clock reads so many microseconds.
    pub fn when(&self, elapsed: u64) -> u64 {
        self.started_at.saturating_add(elapsed.saturating_mul(1000).div_ceil(self.rate))
    }
}

impl Clock for PeerClock {
    fn now(&self) -> Time {
        let unix_ms = EPOCH_MS + self.time.load(Ordering::Relaxed) / MS;
        let steady_ms = self.elapsed().as_millis() as u64;
        Time { steady_ms, unix_ms: unix_ms.saturating_add_signed(self.skew_ms.load(Ordering::Relaxed)) }
    }

    fn elapsed(&self) -> Duration {
        Duration::from_micros((self.time.load(Ordering::Relaxed) - self.started_at) * self.rate / 1000)
    }

    fn stopwatch(&self) -> Duration {
        Duration::from_micros(self.worked_us.fetch_add(self.slice_cost(), Ordering::Relaxed))
    }

    fn sleep_until(&self, elapsed: Duration) -> Task {
        let (at, time, mut mailbox) = (self.when(elapsed.as_micros() as u64), self.time.clone(), Some(self.mailbox()));
        Box::pin(poll_fn(move |context| {
            if time.load(Ordering::Relaxed) >= at {
                return Poll::Ready(());
            }
            mailbox.take().inspect(|mailbox| mailbox.leave(Effect::Wake { at, waker: context.waker().clone() }));
            Poll::Pending
        }))
    }
}

/// An extension on a request for a live socket: the ends of the connection, for the peer that accepts it.
#[derive(Clone)]
pub(crate) struct Pipe(Arc<Mutex<Option<Ends>>>);

type Ends = (mpsc::UnboundedReceiver<Bytes>, Outgoing);

impl Pipe {
    /// With the client's ends. The peer's frames come in packets of at most `packet` bytes, each frame ending in a
    /// zero, and it has to wait while two are unread.
    pub fn new(packet: usize) -> (Self, mpsc::UnboundedSender<Bytes>, mpsc::Receiver<Vec<u8>>) {
        let ((to_peer, incoming), (packets, from_peer)) = (mpsc::unbounded(), mpsc::channel(1));
        (Pipe(Arc::new(Mutex::new(Some((incoming, Outgoing { packets, packet }))))), to_peer, from_peer)
    }
}

struct Outgoing {
    packets: mpsc::Sender<Vec<u8>>,
    packet: usize,
}

impl Writing for Outgoing {
    fn frame(&self, text: &str, bytes: &mut Vec<u8>) {
        bytes.extend(text.bytes().chain([0]));
    }

    fn poll_write(&mut self, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let taken = bytes.len().min(self.packet);
        let sent =
            ready!(self.packets.poll_ready(context)).and_then(|()| self.packets.start_send(bytes[..taken].into()));
        Poll::Ready(sent.map(|()| taken).map_err(|_| io::ErrorKind::BrokenPipe.into()))
    }

    fn poll_flush(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

struct Incoming(mpsc::UnboundedReceiver<Bytes>, Arc<Intake>);

impl Reading for Incoming {
    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Failure>> {
        self.0.poll_next_unpin(context).map(|frame| Ok(frame.filter(|frame| self.1.count(frame.len()).is_ok())))
    }

    fn poll_close(&mut self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }
}
