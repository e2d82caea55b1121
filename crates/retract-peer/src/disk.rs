//! The store's two threads, which keep every read, write and fsync off the event loop.
//!
//! The commit thread takes all that has arrived and syncs it once, so a slow disk makes batches larger rather than
//! the queue longer. The bulk thread reads and writes snapshots. The node bounds what it has outstanding.

use std::sync::{Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use prometheus_client::metrics::histogram::Histogram;
use retract_store::{Completion, Finished, Folder, Job, Request, Store};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

enum Work {
    Requests(Vec<Request>),
    Finished(Finished),
    Stop,
}

pub struct Disk {
    work: mpsc::Sender<Work>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Disk {
    pub fn start(store: Store<Folder>, folder: Folder, times: Histogram) -> (Self, UnboundedReceiver<Vec<Completion>>) {
        let (work, arrivals) = mpsc::channel();
        let (jobs, waiting_jobs) = mpsc::channel::<Job>();
        let (completions, completed) = unbounded_channel();
        let results = work.clone();
        let threads = vec![
            spawn("commit", move || commit_until_stopped(store, &arrivals, &jobs, &completions, &times)),
            spawn("bulk", move || {
                crate::peer::yield_to_typing();
                for job in waiting_jobs {
                    results.send(Work::Finished(job.run(&folder))).ok();
                }
            }),
        ];
        (Self { work, threads: threads.into() }, completed)
    }

    pub fn submit(&self, requests: Vec<Request>) {
        self.work.send(Work::Requests(requests)).expect("the commit thread runs until it is told to stop");
    }

    /// Commits what was submitted, and unlocks the folder.
    pub fn stop(&self) {
        self.work.send(Work::Stop).ok();
        for thread in self.threads.lock().expect("no holder of the lock panics").drain(..) {
            thread.join().ok();
        }
    }
}

fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    thread::Builder::new().name(name.to_owned()).spawn(body).expect("the system can start a thread")
}

fn commit_until_stopped(
    mut store: Store<Folder>,
    arrivals: &mpsc::Receiver<Work>,
    jobs: &mpsc::Sender<Job>,
    completions: &UnboundedSender<Vec<Completion>>,
    times: &Histogram,
) {
    let mut stopping = false;
    while !stopping && let Ok(first) = arrivals.recv() {
        let started = Instant::now();
        for work in std::iter::once(first).chain(arrivals.try_iter()) {
            match work {
                Work::Requests(requests) => requests.into_iter().for_each(|request| store.submit(request)),
                Work::Finished(finished) => store.finish(finished),
                Work::Stop => stopping = true,
            }
        }
        let completed = store.commit();
        if completed.iter().any(|completion| matches!(completion, Completion::Durable { .. })) {
            times.observe(started.elapsed().as_secs_f64());
        }
        if !completed.is_empty() {
            completions.send(completed).ok();
        }
        while let Some(job) = store.poll_job() {
            jobs.send(job).ok();
        }
    }
}
