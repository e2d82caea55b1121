//! The store's two threads, which keep every read, write and fsync off the event loop.
//!
//! The commit thread takes all that has arrived and syncs it once, so a slow disk makes batches larger rather than
//! the queue longer. The bulk thread reads and writes snapshots. The node bounds what it has outstanding.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use prometheus_client::metrics::histogram::Histogram;
use retract_store::{Completion, Finished, Folder, Job, Jobs, Request, Store};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// How often a job that cannot open or name a file tries again, and after how many tries the node is told.
const RETRY: Duration = Duration::from_millis(50);
const QUIET_TRIES: u64 = 5;
const STOP_WITHIN: Duration = Duration::from_secs(4);

enum Work {
    /// The sender is dropped when they have been committed.
    Requests(Vec<Request>, Option<mpsc::SyncSender<()>>),
    Finished(Finished),
    Stop,
}

pub struct Disk {
    work: mpsc::Sender<Work>,
    /// About the median time of the latest commits.
    usual_us: Arc<AtomicU64>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Disk {
    pub fn start(store: Store<Folder>, folder: Folder, times: Histogram) -> (Self, UnboundedReceiver<Vec<Completion>>) {
        let (work, arrivals) = mpsc::channel();
        let (jobs, waiting_jobs) = mpsc::channel::<Job>();
        let (completions, completed) = unbounded_channel();
        let results = work.clone();
        let usual_us = Arc::<AtomicU64>::default();
        let usual = usual_us.clone();
        let observe = move |time: Duration| {
            times.observe(time.as_secs_f64());
            // A step toward each sample, so that one stall does not pass for a slow disk.
            let old = usual.load(Ordering::Relaxed);
            usual.store((time.as_micros() as u64).clamp(old - old / 16, old + old / 16 + 1), Ordering::Relaxed);
        };
        let threads = vec![
            spawn("commit", move || {
                crate::priority::take_short_slices(0);
                commit_until_stopped(store, &arrivals, &jobs, &completions, observe);
            }),
            spawn("bulk", move || {
                crate::priority::yield_to_typing();
                run_jobs(&waiting_jobs, &folder, &results);
            }),
        ];
        (Self { work, usual_us, threads: threads.into() }, completed)
    }

    pub fn submit(&self, requests: Vec<Request>) {
        self.work.send(Work::Requests(requests, None)).expect("the commit thread runs until it is told to stop");
    }

    /// Blocks until they are committed, or for `limit`. On a disk that has lately been slower, it does not wait.
    pub fn submit_and_wait(&self, requests: Vec<Request>, limit: Duration) {
        let (waiter, committed) = mpsc::sync_channel(1);
        self.work
            .send(Work::Requests(requests, Some(waiter)))
            .expect("the commit thread runs until it is told to stop");
        if self.usual_us.load(Ordering::Relaxed) < limit.as_micros() as u64 {
            committed.recv_timeout(limit).ok();
        }
    }

    /// Commits what was submitted, and unlocks the folder. A disk that hangs is left as a kill would leave it.
    pub fn stop(&self) {
        self.work.send(Work::Stop).ok();
        let threads = std::mem::take(&mut *self.threads.lock().expect("no holder of the lock panics"));
        let began = Instant::now();
        while !threads.iter().all(JoinHandle::is_finished) {
            if began.elapsed() >= STOP_WITHIN {
                return tracing::warn!("the disk does not answer; stopping without it");
            }
            thread::sleep(Duration::from_millis(1));
        }
    }
}

fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    thread::Builder::new().name(name.to_owned()).spawn(body).expect("the system can start a thread")
}

/// Ends when the store has stopped.
fn run_jobs(arrivals: &mpsc::Receiver<Job>, folder: &Folder, results: &mpsc::Sender<Work>) -> Option<()> {
    let (mut jobs, mut tries) = (Jobs::default(), 0);
    loop {
        if jobs.is_empty() {
            jobs.push(arrivals.recv().ok()?);
        }
        let Some(obstacle) = jobs.run(folder, |finished| _ = results.send(Work::Finished(finished))) else {
            tries = 0;
            continue;
        };
        tries += 1;
        if tries > QUIET_TRIES {
            results.send(Work::Finished(obstacle)).ok()?;
        }
        thread::sleep(RETRY);
        arrivals.try_iter().for_each(|job| jobs.push(job));
    }
}

fn commit_until_stopped(
    mut store: Store<Folder>,
    arrivals: &mpsc::Receiver<Work>,
    jobs: &mpsc::Sender<Job>,
    completions: &UnboundedSender<Vec<Completion>>,
    observe: impl Fn(Duration),
) {
    let (mut stopping, mut waiters) = (false, Vec::new());
    while !stopping && let Ok(first) = arrivals.recv() {
        let started = Instant::now();
        for work in std::iter::once(first).chain(arrivals.try_iter()) {
            match work {
                Work::Requests(requests, waiter) => {
                    requests.into_iter().for_each(|request| store.submit(request));
                    waiters.extend(waiter);
                }
                Work::Finished(finished) => store.finish(finished),
                Work::Stop => stopping = true,
            }
        }
        let completed = store.commit();
        if completed.iter().any(|completion| matches!(completion, Completion::Durable { .. })) {
            observe(started.elapsed());
        }
        if !completed.is_empty() {
            completions.send(completed).ok();
        }
        waiters.clear();
        while let Some(job) = store.poll_job() {
            jobs.send(job).ok();
        }
    }
}
