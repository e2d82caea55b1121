//! Decides who gets the event loop and the workers, and who is refused when there is not enough for all.
//!
//! Pushes from other peers, commits and the writes to clients never queue. All else has a [`Rank`]. A request that has waited
//! too long to begin is refused with a time, and one that has begun is carried through. Dropping a future here gives up its
//! place, so nothing is done for a caller who has left.
//!
//! One [`Schedule`] belongs to one event loop, and knows of no other.

mod haste;
mod queues;
pub(crate) mod room;
mod rounds;
#[cfg(test)]
mod tests;
mod workers;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use retract_api::{Code, limits};

use self::haste::Haste;
use self::queues::{Queues, Stage, Ticket};
use self::rounds::Rounds;
use self::workers::Workers;
use crate::failure::{Failure, Result};
use crate::{Clock, Task};

/// A longer piece of work on the loop should end its slice, if it can.
pub const SLICE: Duration = Duration::from_millis(1);
/// A job that has run for so long gives up its worker.
const LONG_JOB: Duration = Duration::from_millis(10);
/// With fewer authors waiting, and fewer requests, a long wait comes of one large request, one program's batch or a stalled
/// machine, and refusing would relieve nobody.
const CROWD: usize = 8;
const FLOOD: usize = 64;
/// Then too, a request gets its answer before the clients take it for lost.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// Large jobs run one at a time, so a few of them make a long wait on a peer that is not overloaded.
const LONGEST_WAIT_IF_LARGE: Duration = Duration::from_secs(60);
/// A refusal costs the peer too, and a client may try again at once. So refusals leave this far apart, and the only thing
/// that slows such a client is that its own is late, by up to so much.
const REFUSAL_GAP: Duration = Duration::from_millis(2);
const LATEST_REFUSAL: Duration = Duration::from_millis(600);
const LEAST_RETRY: Duration = Duration::from_millis(200);

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// A person takes something back, or restores it.
    Revert,
    Person,
    /// A person's new socket and resends, an agent's reverts, loads that someone waits for, and merges after a partition.
    CatchUp,
    Agent,
    /// An agent's new socket.
    Newcomer,
    /// Of TLS. Nobody can be answered or refused before it, not even a person who reverts, so it has a share of its own.
    Handshake,
    Background,
}

impl Rank {
    const ALL: [Self; 7] =
        [Self::Revert, Self::Person, Self::CatchUp, Self::Agent, Self::Newcomer, Self::Handshake, Self::Background];

    /// How long a request waits in a crowd before it is refused.
    fn patience(self) -> Duration {
        Duration::from_millis(match self {
            Self::Agent => 100,
            // Its connection would have to be paid for again.
            Self::Newcomer => 300,
            _ => 1_000,
        })
    }

    fn jobs_per_author(self) -> usize {
        if self == Self::Agent { 1 } else { 2 }
    }
}

/// What is known of a job off the event loop before it starts.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// The memory that it may take.
    pub bytes: usize,
    /// It is sure to take much longer than [`LONG_JOB`].
    pub is_long: bool,
    /// It only reads, so no save waits for it.
    pub is_look: bool,
}

impl From<usize> for Demand {
    fn from(bytes: usize) -> Self {
        Self { bytes, ..Self::default() }
    }
}

/// What a job gets of a core that the event loop wants too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    /// As much as the loop.
    Equal,
    /// That for a moment, and then a quarter of it. A busy loop needs more than half its core.
    Fading,
    /// Half of the loop's.
    Half,
    /// A tenth of that.
    Tenth,
}

/// Whom a piece of work is for.
#[derive(Clone, Copy, Debug)]
pub struct Party {
    pub rank: Rank,
    /// Within a rank, each of these gets as many turns as another.
    pub author: u64,
}

impl Party {
    /// The author of the peer's own work.
    pub const PEER: u64 = 0;
}

/// How full a peer is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pressure {
    pub waiting_for_loop: usize,
    pub waiting_for_workers: usize,
    /// Since the start.
    pub refused: u64,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Schedule(Arc<Shared>);

struct Shared {
    clock: Arc<dyn Clock>,
    /// What one job may take.
    job_bytes: usize,
    state: Mutex<State>,
}

struct State {
    rounds: Rounds,
    haste: Haste,
    workers: Workers,
    tickets: u64,
    /// The task in [`Schedule::drive`], while it has nobody to call.
    driver: Option<Waker>,
    refused: u64,
    /// When the latest refusal leaves.
    last_refusal: Duration,
}

impl State {
    fn ticket(&mut self, party: Party, stage: Stage) -> Ticket {
        self.tickets += 1;
        Ticket { number: self.tickets, party, stage, demand: Demand::default() }
    }

    /// A request that is refused a worker has used the loop in vain. So while many agents wait for one, no more begin.
    fn fill_workers(&mut self) {
        self.workers.fill();
        self.rounds.holds_agents = self.workers.queues.of(Rank::Agent, Stage::New).authors() >= CROWD;
        self.wake_driver();
    }

    fn wake_driver(&mut self) {
        self.driver.take_if(|_| self.rounds.first_waiting().is_some()).into_iter().for_each(Waker::wake);
    }
}

impl Schedule {
    pub fn new(clock: Arc<dyn Clock>, workers: usize, memory_bytes: usize) -> Self {
        // The most is enough for the longest text to come back from Word.
        let job_bytes = (memory_bytes / 2).clamp(limits::JOB_BYTES, limits::JOB_BYTES.saturating_mul(4));
        let (rounds, workers, last_refusal) = (Rounds::default(), Workers::new(workers), Duration::ZERO);
        let state = Mutex::new(State {
            rounds,
            haste: Haste::default(),
            workers,
            tickets: 0,
            driver: None,
            refused: 0,
            last_refusal,
        });
        Self(Arc::new(Shared { clock, job_bytes, state }))
    }

    /// Begins a round whenever anyone waits for one and the sockets have had their turn. Never ends.
    pub(crate) async fn drive(&self, yield_now: impl Fn() -> Task) {
        loop {
            let anyone_waits = poll_fn(|context| {
                let mut state = self.state();
                state.driver = state.rounds.first_waiting().is_none().then(|| context.waker().clone());
                if state.driver.is_some() { Poll::Pending } else { Poll::Ready(()) }
            });
            anyone_waits.await;
            yield_now().await;
            let (is_hurried, rounds) = (self.is_hurried(), &mut self.state().rounds);
            rounds.is_hurried = is_hurried;
            rounds.begin();
        }
    }

    /// A turn of the loop is ending.
    pub(crate) fn note_flush(&self) {
        let (now, state) = (self.0.clock.elapsed(), &mut *self.state());
        state.rounds.is_hurried = state.haste.lasts(now);
        state.rounds.end_if_all_are_served();
    }

    /// A revert is passing through. Rounds are short for a moment, and the host should not sleep between them.
    pub(crate) fn hurry(&self) {
        let (now, state) = (self.0.clock.elapsed(), &mut *self.state());
        state.haste.begin(now);
        state.rounds.is_hurried = state.haste.lasts(now);
    }

    pub fn is_hurried(&self) -> bool {
        self.state().haste.lasts(self.0.clock.elapsed())
    }

    /// Whether another round is sure to follow this one at once.
    pub fn has_backlog(&self) -> bool {
        self.state().rounds.first_waiting().is_some()
    }

    /// For a host that batches its work in ticks while it `is_busy`, and has made those so much longer.
    pub fn follow_ticks(&self, is_busy: bool, stretch: Duration) {
        let state = &mut *self.state();
        (state.haste.is_of_use, state.rounds.stretch) = (is_busy, stretch);
    }

    pub fn pressure(&self) -> Pressure {
        let state = self.state();
        let [waiting_for_loop, usual, large] =
            [&state.rounds.queues, &state.workers.queues, &state.workers.large_queues]
                .map(|queues| Rank::ALL.into_iter().map(|rank| queues.waiting(rank)).sum::<usize>());
        Pressure { waiting_for_loop, waiting_for_workers: usual + large, refused: state.refused }
    }

    /// Polls `work` only in the party's turns, however long those take to come.
    pub fn run<T>(&self, party: Party, work: impl Future<Output = T> + Unpin) -> impl Future<Output = T> {
        self.run_from(Some(Stage::New), party, work)
    }

    /// The same, unless its first turn is too long in coming. Then `work` is never polled.
    pub(crate) async fn run_or_refuse<T>(
        &self,
        party: Party,
        work: impl Future<Output = Result<T>> + Unpin,
    ) -> Result<T> {
        let mut place = None;
        let turn = poll_fn(move |context| self.poll_turn(context, party, Stage::New, &mut place));
        self.or_refuse(party.rank, LONGEST_WAIT, turn, |state| &mut state.rounds.queues).await?;
        self.run_from(None, party, work).await
    }

    /// With no `stage`, the first turn has come.
    fn run_from<T>(
        &self,
        mut stage: Option<Stage>,
        party: Party,
        mut work: impl Future<Output = T> + Unpin,
    ) -> impl Future<Output = T> {
        let mut place = None;
        poll_fn(move |context| {
            if let Some(stage) = stage {
                ready!(self.poll_turn(context, party, stage, &mut place));
            }
            stage = Some(Stage::Begun);
            let began = self.0.clock.stopwatch();
            let polled = Pin::new(&mut work).poll(context);
            let took = self.0.clock.stopwatch() - began;
            self.state().rounds.count_slice(party.rank, took);
            polled
        })
    }

    fn poll_turn<'a>(
        &'a self,
        context: &mut Context<'_>,
        party: Party,
        stage: Stage,
        place: &mut Option<Place<'a>>,
    ) -> Poll<()> {
        loop {
            if let Some(place) = place {
                ready!(place.called.poll_unpin(context)).ok();
            }
            let (is_called, mut state) = (place.take().map(drop).is_some(), self.state());
            if state.rounds.may_run(party.rank, stage, is_called) {
                return Poll::Ready(());
            }
            let ticket = state.ticket(party, stage);
            let called = state.rounds.queues.of_mut(party.rank, stage).join(ticket, is_called);
            state.wake_driver();
            *place = Some(Place { schedule: self, ticket, called });
        }
    }

    /// Waits for a turn at work off the loop, however long.
    pub(crate) async fn worker(&self, party: Party, demand: impl Into<Demand>) -> Worker {
        self.worker_at(party, Stage::Begun, demand.into()).await
    }

    /// The same for a request that has done nothing yet which a refusal would leave behind. It has `waited` for the loop.
    pub(crate) async fn worker_or_refuse(&self, party: Party, demand: Demand, waited: Duration) -> Result<Worker> {
        let (worker, bytes) = (self.worker_at(party, Stage::New, demand), demand.bytes);
        let longest = if bytes > workers::LARGE_BYTES { LONGEST_WAIT_IF_LARGE } else { LONGEST_WAIT };
        let longest = longest.saturating_sub(waited);
        self.or_refuse(party.rank, longest, worker, |state| state.workers.queues_for(bytes)).await
    }

    async fn worker_at(&self, party: Party, stage: Stage, demand: Demand) -> Worker {
        let (ticket, called) = {
            let mut state = self.state();
            let ticket = Ticket { demand, ..state.ticket(party, stage) };
            let called = state.workers.queues_for(demand.bytes).of_mut(party.rank, stage).join(ticket, false);
            state.fill_workers();
            (ticket, called)
        };
        let worker = Worker { schedule: self.clone(), ticket };
        called.await.ok();
        worker
    }

    async fn or_refuse<T>(
        &self,
        rank: Rank,
        longest: Duration,
        turn: impl Future<Output = T>,
        queues: impl Fn(&mut State) -> &mut Queues,
    ) -> Result<T> {
        let is_crowded = |queues: &Queues| queues.authors(rank) >= CROWD || queues.waiting(rank) >= FLOOD;
        {
            let (mut turn, mut waited) = (pin!(turn), Duration::ZERO);
            while waited.is_zero() || (waited < longest && !is_crowded(queues(&mut self.state()))) {
                if let Some(turn) = self.0.clock.within(rank.patience(), &mut turn).await {
                    return Ok(turn);
                }
                waited += rank.patience();
            }
        }
        Err(self.refusal().await)
    }

    /// Whether so many authors wait, for the loop or for workers, that agents should send less.
    pub(crate) fn is_crowded(&self) -> bool {
        let state = self.state();
        let authors = |queues: &Queues| Rank::ALL.into_iter().map(|rank| queues.authors(rank)).sum::<usize>();
        authors(&state.rounds.queues).max(authors(&state.workers.queues)) >= CROWD
    }

    /// Ends when the refusal may leave.
    pub(crate) async fn refusal(&self) -> Failure {
        let (delay, retry_after) = self.book_refusal();
        self.0.clock.sleep(delay).await;
        let retry_after_ms = retry_after.as_millis() as u32;
        let message =
            format!("this peer is overloaded, and has not begun the request; try again in {retry_after_ms} ms");
        Failure::new(Code::RateLimited, message).with(|error| error.retry_after_ms = Some(retry_after_ms))
    }

    /// How long the refusal waits, and then its client. The more are refused, the longer both do.
    fn book_refusal(&self) -> (Duration, Duration) {
        let (now, mut state) = (self.0.clock.elapsed(), self.state());
        state.last_refusal = (state.last_refusal + REFUSAL_GAP).clamp(now, now + LATEST_REFUSAL);
        state.refused += 1;
        // Steps of the golden ratio spread evenly, so that those who were refused together do not come back together.
        let (delay, spread) = (state.last_refusal - now, 1.0 + (state.refused as f64 * 0.618_034).fract());
        (delay, (LEAST_RETRY + delay).mul_f64(spread))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("no holder of the lock panics")
    }
}

/// A place in a queue for the loop.
struct Place<'a> {
    schedule: &'a Schedule,
    ticket: Ticket,
    called: oneshot::Receiver<()>,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if self.called.try_recv() == Ok(None) {
            self.schedule.state().rounds.queues.of_mut(self.ticket.party.rank, self.ticket.stage).leave(self.ticket);
        }
    }
}

/// A turn at work off the loop. Dropping it lets the next in.
pub struct Worker {
    schedule: Schedule,
    ticket: Ticket,
}

impl Worker {
    /// Several short jobs of agents run at once, and together get about what one long one does.
    fn share(&self) -> Share {
        // Beside a quiet loop a look would yield only to other programs, and starve.
        let fades = self.ticket.demand.is_look && self.schedule.state().haste.is_of_use;
        match self.ticket {
            Ticket { party, .. } if party.rank < Rank::Agent && fades => Share::Fading,
            Ticket { party, .. } if party.rank < Rank::Agent => Share::Equal,
            Ticket { demand, .. } if demand.is_long => Share::Half,
            _ => Share::Tenth,
        }
    }

    /// `start` is [`Host::off_loop`](crate::Host::off_loop). The other thread holds the turn, since it goes on even if this
    /// future is dropped.
    pub(crate) async fn run<T: Send + 'static>(
        self,
        start: impl FnOnce(Share, Box<dyn FnOnce() + Send>) -> Task,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        /// Nobody times a job whose caller has left, so that counts as long too.
        struct Short(Schedule, Ticket);
        impl Drop for Short {
            fn drop(&mut self) {
                let mut state = self.0.state();
                state.workers.mark_long(self.1);
                state.fill_workers();
            }
        }
        let (short, (done, result)) = (Short(self.schedule.clone(), self.ticket), oneshot::channel());
        let (schedule, ticket) = (self.schedule.clone(), self.ticket);
        let work = move || room::enter(schedule, ticket, work);
        let mut job = start(self.share(), Box::new(move || drop((done.send(work()), self))));
        if short.0.0.clock.within(LONG_JOB, &mut job).await.is_none() {
            drop(short);
            job.await;
        }
        result.await.expect("the work has run")
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let mut state = self.schedule.state();
        state.workers.leave(self.ticket);
        state.fill_workers();
    }
}
