//! The handle through which everything in a peer reaches its [`Node`].
//!
//! All callers run on the peer's one event-loop thread, so the lock is never contended and a call costs no hop. What
//! a call leaves for the outside world is carried out by the next flush, after the other tasks that were ready.
//! So the edits of one turn of the loop share a frame per neighbour and one fsync, with no timer to wait for.

use std::hash::BuildHasher;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_channel::oneshot;
use retract_api::Code;
use retract_sync::{
    Action, DocId, Error, Hindrance, Job, Need, Node, Outcome, Owner, Profile, Revocation, Ticket, Time,
};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::access::{Claims, Gate, Kind, proof_of};
use crate::access_log::{AccessLog, Visit};
use crate::failure::Failure;
use crate::host::{Clock, Host};
use crate::live::Rooms;
use crate::schedule::{Party, Rank, Schedule, Worker};

const BRIEFED_WITHIN: Duration = Duration::from_secs(5);
const LONGEST_POLL: Duration = Duration::from_millis(16);

/// Cheap to clone.
#[derive(Clone)]
pub struct Core(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    abandoned: Arc<Mutex<Vec<Ticket>>>,
    /// Each watch holds it.
    watches: Arc<()>,
    rooms: Rooms,
    schedule: Schedule,
    profile: Profile,
    gate: Gate,
    access_log: AccessLog,
    clock: Arc<dyn Clock>,
    host: Box<dyn Host>,
}

struct State {
    node: Node,
    waiting: FxHashMap<Ticket, Waiter>,
    /// Waits in [`Core::next_open_record`].
    keeper: Option<oneshot::Sender<DocId>>,
}

struct Waiter {
    answer: oneshot::Sender<Result<Outcome, Error>>,
    /// The request is withdrawn if this token is revoked.
    claims: Option<Arc<Claims>>,
}

/// The answer to a [`Core::request`]. Dropping it withdraws the request.
pub struct Pending {
    answer: oneshot::Receiver<Result<Outcome, Error>>,
    ticket: Ticket,
    abandoned: Arc<Mutex<Vec<Ticket>>>,
}

impl Drop for Pending {
    /// Whoever drops it may hold the node, so the next flush does the rest.
    fn drop(&mut self) {
        if self.answer.try_recv() == Ok(None) {
            self.abandoned.lock().expect("no holder of the lock panics").push(self.ticket);
        }
    }
}

impl Future for Pending {
    type Output = Result<Outcome, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.answer).poll(context).map(|answer| answer.unwrap_or(Err(Error::Busy("it is stopping"))))
    }
}

fn owner(claims: &Claims) -> Owner {
    Owner(FxBuildHasher.hash_one(&claims.author))
}

impl Core {
    pub fn new(node: Node, profile: Profile, gate: Gate, clock: Arc<dyn Clock>, host: impl Host + 'static) -> Self {
        gate.follow(&node);
        let state = Mutex::new(State { node, waiting: FxHashMap::default(), keeper: None });
        Self(Arc::new(Shared {
            state,
            abandoned: Arc::default(),
            watches: Arc::default(),
            rooms: Rooms::new(&clock),
            schedule: Schedule::new(clock.clone(), host.workers(), host.memory_bytes()),
            profile,
            gate,
            access_log: AccessLog::default(),
            clock,
            host: Box::new(host),
        }))
    }

    /// Calls the node. `call` must be quick, and must not use this handle.
    pub fn with<T>(&self, call: impl FnOnce(&mut Node, Time) -> T) -> T {
        let (result, has_reverted) = self.drive(|node, now| {
            let before = node.counters().reverts_applied;
            (call(node, now), node.counters().reverts_applied > before)
        });
        if has_reverted {
            self.schedule().hurry();
            self.flush_if_hurried();
        }
        self.0.host.touch();
        result
    }

    /// As [`Core::with`], for the host's own loop, which flushes afterwards without being told.
    pub fn drive<T>(&self, call: impl FnOnce(&mut Node, Time) -> T) -> T {
        call(&mut self.state().node, self.now())
    }

    /// As [`Core::with`], for look-ups that leave nothing to flush.
    pub fn peek<T>(&self, look: impl FnOnce(&Node) -> T) -> T {
        look(&self.state().node)
    }

    /// Why clients should go to another process. A lane counts once it has a share of the documents.
    pub fn hindrance(&self, node: &Node) -> Option<Hindrance> {
        node.hindrance().or_else(|| node.lanes_at_work().find_map(|lane| self.host().hindrance_of_lane(lane)))
    }

    /// Makes the request now, not when the result is first polled. See [`Node::request`] for `wait_ms`.
    pub fn request(&self, need: Need, wait_ms: u64) -> Pending {
        self.request_on(need, wait_ms, false)
    }

    /// See [`Node::request_on`].
    pub fn request_on(&self, need: Need, wait_ms: u64, own_copy: bool) -> Pending {
        self.submit(Owner::PEER, None, need, wait_ms, own_copy)
    }

    /// The same in a caller's turn. It goes on if their token is revoked.
    pub(crate) fn request_for(&self, claims: &Claims, need: Need, wait_ms: u64) -> Pending {
        self.submit(owner(claims), None, need, wait_ms, false)
    }

    /// The same for a caller, who is refused as soon as their token is revoked.
    pub(crate) async fn request_as(
        &self,
        claims: &Arc<Claims>,
        need: Need,
        wait_ms: u64,
        own_copy: bool,
    ) -> Result<Result<Outcome, Error>, Failure> {
        self.recheck(claims)?;
        let pending = self.submit(owner(claims), Some(claims.clone()), need, wait_ms, own_copy);
        self.flush_if_hurried();
        let result = pending.await;
        if result.is_err() {
            self.recheck(claims)?;
        }
        Ok(result)
    }

    fn submit(&self, owner: Owner, claims: Option<Arc<Claims>>, need: Need, wait_ms: u64, own_copy: bool) -> Pending {
        let (answer, pending) = oneshot::channel();
        let mut state = self.state();
        let ticket = state.node.request_on(self.now(), owner, need, wait_ms, own_copy);
        state.waiting.insert(ticket, Waiter { answer, claims });
        self.0.host.touch();
        Pending { answer: pending, ticket, abandoned: self.0.abandoned.clone() }
    }

    /// A revert does not wait for the other tasks that are ready.
    fn flush_if_hurried(&self) {
        if self.schedule().is_hurried() {
            self.flush();
        }
    }

    /// Carries out the node's waiting actions now, so that the rooms have seen every change made so far.
    /// A task calls it before joining a room; anywhere else it only makes batches smaller.
    pub fn flush(&self) {
        let (State { node, waiting, keeper }, now) = (&mut *self.state(), self.now());
        let (rooms, host, mut requests) = (self.rooms(), self.host(), Vec::new());
        rooms.expire(self.gate(), now);
        let abandoned = std::mem::take(&mut *self.0.abandoned.lock().expect("no holder of the lock panics"));
        abandoned.into_iter().filter(|&ticket| node.withdraw(ticket)).for_each(|ticket| _ = waiting.remove(&ticket));
        while let Some(action) = node.poll_action() {
            match action {
                Action::Disk(request) => requests.push(request),
                Action::Done { ticket, result } => match waiting.remove(&ticket) {
                    Some(waiter) => drop(waiter.answer.send(result)),
                    None => rooms.done(node, now, ticket, result),
                },
                Action::Changed(changed) => rooms.changed(node, now, changed),
                Action::Moved { doc } => {
                    rooms.moved(node, doc);
                    crate::steering::follow_move(self, node, doc);
                }
                Action::Sickness => crate::steering::follow_sickness(self, node),
                Action::Reloaded { doc } => rooms.dismiss(doc),
                Action::Presence { doc, bytes, .. } => rooms.presence(doc, &bytes),
                Action::Work(job) => host.spawn(Box::pin(self.clone().work(job))),
                Action::Resume => host.spawn(Box::pin(self.clone().resume())),
                Action::Fetched { doc, owner, credential } => {
                    let visit = Visit { doc: Some(doc), ..Visit::new("pin", &Default::default()) };
                    let token_id = credential.split_once(':').map_or(&credential[..], |(_, id)| id);
                    self.access_log().note(self, &visit.filed(node), 200, Some((&owner, None, token_id)));
                }
                Action::Revoked => {
                    self.gate().follow(node);
                    rooms.revoked(self.gate(), now);
                    rooms.documents().into_iter().for_each(|doc| rooms.moved(node, doc));
                    let is_refused = |claims: &Arc<Claims>| self.gate().recheck(claims, now.unix_ms).is_err();
                    let mut refused: Vec<Ticket> = waiting.keys().copied().collect();
                    refused.retain(|ticket| waiting[ticket].claims.as_ref().is_some_and(is_refused));
                    refused.sort_unstable();
                    refused.into_iter().filter(|&it| node.withdraw(it)).for_each(|it| _ = waiting.remove(&it));
                    host.perform(self, node, action);
                }
                _ => host.perform(self, node, action),
            }
        }
        if keeper.is_some()
            && let Some(record) = node.poll_open_record()
        {
            keeper.take().into_iter().for_each(|keeper| _ = keeper.send(record));
        }
        rooms.flush();
        self.schedule().note_flush();
        if !requests.is_empty() {
            host.submit(requests);
        }
    }

    async fn resume(self) {
        self.host().yield_now().await;
        let party = Party { rank: Rank::CatchUp, author: Party::PEER };
        self.schedule().run(party, pin!(async { self.with(Node::handle_resume) })).await;
    }

    async fn work(self, job: Job) {
        let party = Party { rank: if job.is_urgent() { Rank::CatchUp } else { Rank::Background }, author: Party::PEER };
        let worker = self.schedule().worker(party, 0).await;
        let result = self.off_loop(worker, || job.run()).await;
        self.schedule().run(party, pin!(async { self.with(|node, now| node.handle_job(now, result)) })).await;
    }

    pub(crate) async fn off_loop<T: Send + 'static>(
        &self,
        worker: Worker,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        worker.run(|share, work| self.host().off_loop(share, work), work).await
    }

    /// Gives those who wait for the event loop their turns, for as long as the peer runs.
    pub async fn call_rounds(self) {
        self.schedule().drive(|| self.host().yield_now()).await;
    }

    /// Checks a client's token, once this peer has heard what the servers in its reach have revoked. Has the node
    /// remember who has signed in.
    pub async fn admit(&self, token: &str) -> Result<Arc<Claims>, Failure> {
        let claims = self.admit_to_metrics(token).await?;
        if claims.kind == Kind::Monitor {
            return Err(Failure::new(Code::Forbidden, "a monitor's token opens only /metrics"));
        }
        if claims.works_for.is_some() {
            // A server of the release before would mark the agent's edits as those of someone who is shut out.
            self.peek(Node::check_has_register)?;
        }
        Ok(claims)
    }

    /// The same for any kind of token.
    pub async fn admit_to_metrics(&self, token: &str) -> Result<Arc<Claims>, Failure> {
        let claims = self.gate().verify(token, self.now().unix_ms)?;
        self.await_briefing().await?;
        self.recheck(&claims)?;
        if self.drive(|node, now| node.may_have_escaped_revocation(now, &claims.author, claims.issued_ms)) {
            // Or it would work once its date has come.
            self.with(|node, now| node.revoke(now, &Revocation::Id(claims.id.clone()).to_string()))?;
            let why = "this token has been revoked: its author was, and its date is in the future; \
                       make a new one on a machine whose clock is right";
            return Err(Failure::new(Code::Unauthorized, why));
        }
        if self.drive(|node, now| node.note_bearer(now, &claims.id, &claims.author, claims.issued_ms)) {
            self.0.host.touch();
        }
        if let Some(token) = claims.token_id().filter(|_| !claims.groups.is_empty() && claims.source.is_none()) {
            self.with(|node, now| node.note_groups_shown(now, (token.id, claims.person()), &claims.groups));
        }
        if let Some((scope, proof)) = self.profile().owner.as_ref().and_then(|_| proof_of(token, &claims)) {
            self.with(|node, _| node.keep_proof(scope, proof));
        }
        Ok(claims)
    }

    /// Waits until this peer has heard what the servers in its reach have revoked. It has to after each pause.
    pub(crate) async fn await_briefing(&self) -> Result<(), Failure> {
        if !self.drive(Node::is_briefed) {
            let unbriefed = || {
                let why = match self.peek(Node::cluster) {
                    _ if self.peek(Node::outdated_by).is_some() => "this peer is too old for its cluster; upgrade it",
                    Some(_) => "this peer has yet to hear which tokens are revoked",
                    None => {
                        "this peer is joining, and has reached no server of a cluster; \
                         a new or restored cluster needs `retract found --dir DIR` on one server's folder"
                    }
                };
                Failure::new(Code::CatchingUp, why)
            };
            self.until(BRIEFED_WITHIN, Node::is_briefed).await.ok_or_else(unbriefed)?;
        }
        Ok(())
    }

    /// Whether a caller who was let in earlier still may be served.
    pub(crate) fn recheck(&self, claims: &Claims) -> Result<(), Failure> {
        self.drive(|node, now| self.recheck_on(node, now, claims))
    }

    /// The same, for a caller that holds the node.
    pub(crate) fn recheck_on(&self, node: &Node, now: Time, claims: &Claims) -> Result<(), Failure> {
        // The node may have heard of a revocation since the last flush.
        self.gate().follow(node);
        self.gate().recheck(claims, now.unix_ms)?;
        if node.is_twin() {
            let message = "this peer has stopped serving, because another with its identity was running before it";
            return Err(Failure::new(Code::CatchingUp, message));
        }
        Ok(())
    }

    /// Waits for something rare and brief, of which the node gives no notice.
    pub(crate) async fn until(&self, patience: Duration, holds: impl Fn(&mut Node, Time) -> bool) -> Option<()> {
        let poll = async {
            let mut pause = Duration::from_millis(1);
            while !self.with(&holds) {
                self.clock().sleep(pause).await;
                pause = LONGEST_POLL.min(pause * 2);
            }
        };
        self.within(patience, poll).await
    }

    /// Gives up on `work` once `patience` has run out.
    pub(crate) fn within<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> impl Future<Output = Option<T>> {
        self.clock().within(patience, work)
    }

    /// Starts a task that goes on even if the result, which tells of its end, is dropped.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> oneshot::Receiver<()> {
        let (end, ended) = oneshot::channel();
        self.host().spawn(Box::pin(futures_util::FutureExt::map(task, |()| end.send(()).unwrap_or(()))));
        ended
    }

    /// For a task that has nothing in hand while it waits.
    pub(crate) async fn watch<T>(&self, wait: impl Future<Output = T>) -> T {
        let _counted = self.0.watches.clone();
        wait.await
    }

    pub(crate) async fn next_open_record(&self) -> Option<DocId> {
        let (keeper, record) = oneshot::channel();
        self.state().keeper = Some(keeper);
        self.watch(record).await.ok()
    }

    /// How many of its tasks only watch for a machine's return.
    pub fn watches(&self) -> usize {
        Arc::strong_count(&self.0.watches) - 1
    }

    pub(crate) fn random(&self) -> [u8; 16] {
        self.host().random()
    }

    pub fn now(&self) -> Time {
        self.0.clock.now()
    }

    /// As at the start. [`Node::profile`] has the present ID and name.
    pub fn profile(&self) -> &Profile {
        &self.0.profile
    }

    pub fn rooms(&self) -> &Rooms {
        &self.0.rooms
    }

    pub fn schedule(&self) -> &Schedule {
        &self.0.schedule
    }

    pub fn gate(&self) -> &Gate {
        &self.0.gate
    }

    pub(crate) fn access_log(&self) -> &AccessLog {
        &self.0.access_log
    }

    pub(crate) fn clock(&self) -> &Arc<dyn Clock> {
        &self.0.clock
    }

    pub(crate) fn host(&self) -> &dyn Host {
        &*self.0.host
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("a panic in the node stops the peer")
    }
}
