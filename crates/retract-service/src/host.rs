//! All that the service asks of the world outside. A real peer answers with tokio, and the simulator from its seed.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, Either, select};
use http::request::Parts;
use retract_sync::{Action, Hindrance, Node, PeerId, Time};

use crate::Core;
use crate::failure::Result;
use crate::forwarding::{ForwardError, Repeat};
use crate::live::Socket;
use crate::message::Response;

pub type Task<T = ()> = BoxFuture<'static, T>;

pub trait Clock: Send + Sync {
    /// The node's time.
    fn now(&self) -> Time;

    /// Its steady part, as finely as it is known.
    fn elapsed(&self) -> Duration;

    fn sleep_until(&self, elapsed: Duration) -> Task;

    /// Two readings differ by what the work between them cost. In the simulator no time passes meanwhile.
    fn stopwatch(&self) -> Duration {
        self.elapsed()
    }
}

impl dyn Clock {
    pub async fn sleep(&self, delay: Duration) {
        // Even a sleep of no length would wait for the timer's next millisecond.
        if !delay.is_zero() {
            self.sleep_until(self.elapsed() + delay).await;
        }
    }

    /// Gives up on `work` once `patience` has run out.
    pub(crate) async fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), pin!(self.sleep(patience))).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        }
    }
}

/// Every task runs on one thread, the event loop.
pub trait Host: Send + Sync {
    /// The node may have actions, or an earlier deadline. The host calls [`Core::flush`] after the tasks that are ready.
    fn touch(&self);

    /// Carries out an action that concerns the links. The node is locked meanwhile.
    fn perform(&self, core: &Core, node: &Node, action: Action);

    /// Hands the disk the requests of one flush.
    fn submit(&self, requests: Vec<retract_store::Request>);

    fn spawn(&self, task: Task);

    /// Lets other tasks and the sockets have their turn.
    fn yield_now(&self) -> Task;

    /// Runs `work` where it does not hold up the event loop.
    fn off_loop(&self, share: crate::Share, work: Box<dyn FnOnce() + Send>) -> Task;

    /// How many threads of [`Self::off_loop`] should be busy with short jobs at once.
    fn workers(&self) -> usize;

    /// How much memory the peer may take, or zero if that is unknown.
    fn memory_bytes(&self) -> usize {
        0
    }

    /// Whether the process wants several lanes. It then follows a [`crate::Detour`].
    fn has_lanes(&self) -> bool {
        false
    }

    /// What keeps one of those after the first from its work.
    fn hindrance_of_lane(&self, _lane: usize) -> Option<Hindrance> {
        None
    }

    /// Where the words of this peer's documents are kept. Without one, a search reads them all.
    fn index(&self) -> Option<std::sync::Arc<dyn crate::Index>> {
        None
    }

    /// Tells the operator.
    fn warn(&self, _message: &str) {}

    fn random(&self) -> [u8; 16];

    /// Appends a line to the access log of the day of this time.
    fn log_access(&self, _time_ms: u64, _line: Vec<u8>) {}

    /// Whether it serves `/oauth`.
    fn has_sign_in(&self) -> bool {
        false
    }

    /// Passes a request on to the first of `peers` that takes it. A request for a live socket becomes a tunnel.
    fn forward(
        &self,
        core: &Core,
        peers: &[PeerId],
        request: http::Request<Bytes>,
        repeat: Repeat,
    ) -> Task<Result<Response, ForwardError>>;

    /// The reply that accepts a request for a live socket, and the socket once that reply has been sent.
    fn accept(&self, core: &Core, request: &Parts) -> Result<(Response, Task<Option<Socket>>)>;
}
