//! The handle through which everything in a peer reaches its [`Node`].
//!
//! All callers run on the peer's one event-loop thread, so the lock is never contended and a call costs no hop. What
//! a call leaves for the outside world is carried out by the driver, which runs after the other tasks that were ready.
//! So the edits of one turn of the loop share a frame per neighbour and one fsync, with no timer to wait for.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, Response};
use bytes::Bytes;
use retract_sync::{Error, Need, Node, Outcome, PeerId, Profile, Ticket, Time};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, oneshot};

use crate::access::{Gate, Revocation};
use crate::api::Rooms;
use crate::clock::Clock;
use crate::disk::Disk;
use crate::metrics::Metrics;
use crate::net::forward::{ForwardError, Forwarder, Repeat};
use crate::net::links::Links;

const STORE_WITHIN: Duration = Duration::from_secs(5);

/// Cheap to clone.
#[derive(Clone)]
pub struct Core(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub state: Mutex<State>,
    /// Tells the driver that the node may have actions, or an earlier deadline.
    pub touched: Notify,
    pub rooms: Rooms,
    pub profile: Profile,
    pub clock: Clock,
    pub gate: Gate,
    pub disk: Disk,
    pub links: Links,
    pub forwarder: Forwarder,
    pub workers: Semaphore,
    pub urgent_workers: Semaphore,
    pub metrics: Metrics,
}

pub(crate) struct State {
    pub node: Node,
    pub waiting: FxHashMap<Ticket, oneshot::Sender<Result<Outcome, Error>>>,
}

/// The answer to a [`Core::request`]. Dropping it does not withdraw the request.
pub struct Pending(oneshot::Receiver<Result<Outcome, Error>>);

impl Future for Pending {
    type Output = Result<Outcome, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|answer| answer.unwrap_or(Err(Error::Busy("it is stopping"))))
    }
}

impl Core {
    /// Calls the node. `call` must be quick, and must not use this handle.
    pub fn with<T>(&self, call: impl FnOnce(&mut Node, Time) -> T) -> T {
        let result = call(&mut self.state().node, self.0.clock.now());
        self.0.touched.notify_one();
        result
    }

    /// As [`Core::with`], for look-ups that leave the driver nothing to do.
    pub fn peek<T>(&self, look: impl FnOnce(&Node) -> T) -> T {
        look(&self.state().node)
    }

    /// Makes the request now, not when the result is first polled. See [`Node::request`] for `wait_ms`.
    pub fn request(&self, need: Need, wait_ms: u64) -> Pending {
        let (answer, pending) = oneshot::channel();
        let mut state = self.state();
        let ticket = state.node.request(self.0.clock.now(), need, wait_ms);
        state.waiting.insert(ticket, answer);
        self.0.touched.notify_one();
        Pending(pending)
    }

    /// Runs slow work, such as a large diff, on a thread that yields the processor to typing. A few run at a time.
    pub async fn off_loop<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _turn = self.0.workers.acquire().await;
        on_worker(work).await
    }

    /// The same at the event loop's own priority, which a worker that has lowered its own cannot get back.
    pub(crate) async fn beside_loop<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _turn = self.0.urgent_workers.acquire().await;
        let thread = std::thread::Builder::new().name("urgent".into()).spawn(work);
        let thread = thread.expect("the system can start a thread");
        on_worker(|| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))).await
    }

    pub fn profile(&self) -> &Profile {
        &self.0.profile
    }

    pub(crate) fn rooms(&self) -> &Rooms {
        &self.0.rooms
    }

    pub fn gate(&self) -> &Gate {
        &self.0.gate
    }

    /// Takes effect here at once, and on every other peer as gossip reaches it. Returns when it is on this disk.
    pub async fn revoke(&self, revocation: Revocation) -> Result<(), Error> {
        self.with(|node, now| node.revoke(now, &revocation.to_string()))?;
        self.0.gate.revoke(revocation);
        let stored = async {
            while !self.peek(Node::is_roster_stored) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(STORE_WITHIN, stored)
            .await
            .map_err(|_| Error::Busy("the revocation is not yet on its disk"))
    }

    /// Passes a request on to the first of `peers` that takes it. A request for a WebSocket becomes a tunnel.
    pub async fn forward(
        &self,
        peers: &[PeerId],
        request: Request<Bytes>,
        repeat: Repeat,
    ) -> Result<Response<Body>, ForwardError> {
        let addresses: Vec<String> = self.peek(|node| {
            let servers = peers.iter().filter_map(|&peer| node.member(peer)).filter(|member| !member.is_laptop());
            servers.map(|member| member.profile.address.clone()).collect()
        });
        let result = self.0.forwarder.forward(&addresses, request, repeat).await;
        self.0.metrics.count_forward(result.is_ok());
        result
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("a panic in the node stops the peer")
    }
}

pub(crate) async fn on_worker<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // Cancelled, so the runtime is stopping and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
