//! Starts and stops one lane: its event-loop thread, its disk's threads, and its workers.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use axum::Router;
use retract_service::{Clock as _, Service};
use retract_store::Completion;
use retract_sync::{Hindrance, Node, Profile, Release, Tuning};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{Notify, oneshot};

use crate::access_log::AccessLog;
use crate::clock::{Clock, random};
use crate::disk::Disk;
use crate::folders::{self, Opened};
use crate::lanes::{Lane, Lanes};
use crate::metrics::Metrics;
use crate::net::forward::Forwarder;
use crate::net::links::Links;
use crate::net::roaming;
use crate::net::secure::Secure;
use crate::priority::{take_own_core, use_any_core, yield_to_typing};
use crate::rhythm::Rhythm;
use crate::search::Words;
use crate::shell::{Shared, Tokio};
use crate::{Config, Shell, driver, net, news, workers};

/// Tasks that run before the loop looks at its sockets again, if that many are ready. Enough for all of a busy turn,
/// which the runtime's 61 would cut into pieces with a commit each.
const TURN_POLLS: u32 = 2_048;
/// A task that another thread has woken waits for so many others at most: a request from another lane, or the disk's answer.
const VISITOR_POLLS: u32 = 8;

/// How often a lane tells the others of its health, while it is joining and afterwards.
const JOINING_GAP: Duration = Duration::from_millis(20);
const USUAL_GAP: Duration = Duration::from_millis(200);

/// How long a stop waits for workers. One that writes the search index may never return from a disk that hangs.
const WORKERS_WAIT: Duration = Duration::from_secs(2);

/// What the lanes of a process have in common.
pub struct Process {
    pub config: Config,
    pub clock: Clock,
    pub secure: Secure,
    pub metrics: Arc<Metrics>,
    pub access_log: Arc<AccessLog>,
    pub lanes: Arc<Lanes>,
}

/// A lane's thread. Dropping it stops the lane, and waits for that.
pub struct Thread {
    stop: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Thread {
    /// `body` gets the loop's rhythm, and what tells it to stop.
    pub fn spawn<F: Future<Output = ()>>(
        lane: usize,
        body: impl FnOnce(Arc<Rhythm>, oneshot::Receiver<()>) -> F + Send + 'static,
    ) -> Self {
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::Builder::new().name("peer".to_owned()).spawn(move || {
            use_any_core();
            roaming::settle_in(lane);
            let rhythm = Arc::new(Rhythm::new(Instant::now()));
            let (resting, waking) = (rhythm.clone(), rhythm.clone());
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder
                .enable_all()
                .event_interval(TURN_POLLS)
                .global_queue_interval(VISITOR_POLLS)
                .on_thread_park(move || resting.rest())
                .on_thread_unpark(move || waking.wake())
                .thread_name("worker")
                .on_thread_start(yield_to_typing);
            let runtime = workers::with_standing_threads(&mut builder);
            workers::start_urgent_threads();
            runtime.block_on(body(rhythm, stopped));
            runtime.shutdown_timeout(WORKERS_WAIT);
        });
        Self { stop: Some(stop), thread: Some(thread.expect("the system can start a thread")) }
    }

    /// Does not wait, so that several can stop at once.
    pub fn begin_stopping(&mut self) {
        self.stop.take();
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.begin_stopping();
        self.thread.take().map(JoinHandle::join);
    }
}

impl Process {
    /// Starts a lane after the first. The second result tells when it is among the [`Lanes`].
    pub fn start_lane(self: &Arc<Self>, number: usize, opened: Opened) -> (Thread, oneshot::Receiver<()>) {
        let first = self.lanes.first().shell.peek(|node| node.profile().clone());
        let join = self.config.join.iter().chain([&first.address]).cloned().collect();
        let (process, (report, started)) = (self.clone(), oneshot::channel());
        let thread = Thread::spawn(number, async move |rhythm, stopped| {
            let (lane, completions) = process.assemble(first.of_lane(number), join, opened);
            report.send(()).ok();
            drive(&lane.shell, rhythm, completions, async { _ = stopped.await }).await;
        });
        (thread, started)
    }

    /// Call it on the lane's thread.
    pub fn assemble(
        &self,
        profile: Profile,
        join: Vec<String>,
        Opened { folder, store, recovered }: Opened,
    ) -> (&Lane, UnboundedReceiver<Vec<Completion>>) {
        let (config, number, clock) = (&self.config, profile.lane(), self.clock);
        let (seed, key_mark) = (u64::from_le_bytes(random()), config.credential.key_mark());
        let release = Release { level: config.level, ..Release::this() };
        let memory_budget_bytes = config.tuning.memory_budget_bytes / config.cores;
        let overdraft_bytes = config.tuning.overdraft_bytes / config.cores;
        let tuning = Tuning { memory_budget_bytes, overdraft_bytes, ..config.tuning.clone() };
        let settings = retract_sync::Config {
            me: profile,
            join,
            key_mark,
            release,
            usable_cores: config.usable_cores,
            seed,
            tuning,
        };
        let mut node = Node::new(clock.now(), settings, recovered);
        node.set_cores(config.cores);
        node.join_only(self.lanes.get(0).and_then(|first| first.shell.peek(Node::cluster)));
        config.credential.notary().into_iter().for_each(|notary| node.set_notary(notary));
        let (disk, completions) = Disk::start(store, folder, self.metrics.commits.clone());
        let is_server = node.profile().owner.is_none();
        let shared = Arc::new(Shared {
            touched: Notify::new(),
            links: Links::new(self.secure.clone()),
            forwarder: Forwarder::new(self.secure.clone()),
            index: is_server.then(|| Arc::new(Words::beside(&folders::lane_dir(&config.dir, number))) as _),
            clock,
            disk,
            metrics: self.metrics.clone(),
            cores: config.cores,
            lanes: Arc::downgrade(&self.lanes),
            access_log: self.access_log.clone(),
            has_sign_in: config.oidc.is_some(),
        });
        let (host, profile) = (Tokio(shared.clone()), node.profile().clone());
        let core = retract_service::Core::new(node, profile, config.credential.gate(), Arc::new(clock), host);
        let shell = Shell(shared, core.clone());
        // The runtime would otherwise make every socket after the 128th of a round look full.
        tokio::spawn(tokio::task::unconstrained(shell.rooms().deliver()));
        tokio::spawn(news::log(shell.clone()));
        tokio::spawn(core.clone().call_rounds());
        if config.cores > 1 {
            tokio::spawn(report_health(shell.clone(), self.lanes.clone(), config.tuning.memory_budget_bytes));
        }
        let service = match self.lanes.get(0) {
            Some(first) => first.service.for_fellow_lane(core),
            None => Service::new(core),
        };
        let own = service.clone();
        let answer = move |request| {
            let own = own.clone();
            async move { own.answer(request).await }
        };
        let relayed = net::api::router(service.clone(), answer, |_| Router::new());
        let (runtime, thread) = (tokio::runtime::Handle::current(), std::thread::current());
        (self.lanes.add(Lane { number, shell, service, relayed, runtime, thread }), completions)
    }
}

/// Keeps the lane at work until `until` ends, and then stops it cleanly.
pub async fn drive(
    shell: &Shell,
    rhythm: Arc<Rhythm>,
    completions: UnboundedReceiver<Vec<Completion>>,
    until: impl Future<Output = ()>,
) {
    take_own_core(shell.profile().lane(), shell.0.cores);
    // As a task, the driver takes its turn after those that were ready before it.
    let mut driver = tokio::spawn(driver::run(shell.clone(), rhythm, completions));
    tokio::select! {
        ended = &mut driver => std::panic::resume_unwind(ended.expect_err("it never ends").into_panic()),
        () = until => driver.abort(),
    }
    shell.with(|node, now| node.prepare_to_stop(now));
    shell.flush();
    shell.0.disk.stop();
}

/// Keeps the others informed, so that none has to wait for this lane's node.
async fn report_health(shell: Shell, lanes: Arc<Lanes>, memory_budget_bytes: usize) {
    let (number, mut had_failed) = (shell.profile().lane(), false);
    loop {
        let has_failed = lanes.with_failed_disk().is_some();
        if !std::mem::replace(&mut had_failed, has_failed) && has_failed {
            shell.with(Node::try_disk);
        }
        shell.with(|node, _| {
            node.set_spare_memory(lanes.share_memory(number, node.memory_bytes(), memory_budget_bytes))
        });
        let hindrance = shell.peek(Node::hindrance);
        lanes.report(number, hindrance);
        tokio::time::sleep(if hindrance == Some(Hindrance::Joining) { JOINING_GAP } else { USUAL_GAP }).await;
    }
}
