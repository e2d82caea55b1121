//! The threads for work off the event loops.
//!
//! The system may refuse another thread at any time, as under `TasksMax`. A job then waits for one that exists, so each pool has
//! one from the start, and keeps those that it gets.

use std::panic::resume_unwind;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use retract_service::Share;
use tokio::runtime::{Builder, Runtime};

use crate::priority;

/// A fading job is as urgent as the loop for so long, and then so much nicer. That leaves the loop four fifths of a core.
const BEFORE_FADING: Duration = Duration::from_millis(10);
const FADED: i32 = 6;

static EQUAL: LazyLock<Runtime> = LazyLock::new(|| urgent_threads(0));
static HALF: LazyLock<Runtime> = LazyLock::new(|| urgent_threads(3));

pub fn with_standing_threads(builder: &mut Builder) -> Runtime {
    let runtime = builder.thread_keep_alive(Duration::MAX).build().expect("the system can start a runtime");
    runtime.spawn_blocking(|| ());
    runtime
}

/// Only its blocking threads are used. They are `nicer` than the event loops by less than a worker, whose priority cannot rise again.
fn urgent_threads(nicer: i32) -> Runtime {
    let mut threads = Builder::new_current_thread();
    with_standing_threads(threads.thread_name("urgent").on_thread_start(move || priority::take_short_slices(nicer)))
}

pub fn start_urgent_threads() {
    LazyLock::force(&EQUAL);
    LazyLock::force(&HALF);
}

/// A thread cannot take back a lowered priority, so the work gets one that ends with it. If none is to be had, it does not fade.
fn fading(work: Box<dyn FnOnce() + Send>) {
    let work = Mutex::new(Some(work));
    let run = || work.lock().ok().and_then(|mut work| work.take()).into_iter().for_each(|work| work());
    std::thread::scope(|scope| {
        let ((working, news), (watching, watched)) = (channel(), channel::<()>());
        let body = move || {
            working.send(priority::this_thread()).ok();
            run();
            drop(working);
            // Or its number could be another thread's by the time that it is lowered.
            watched.recv().ok();
        };
        let Ok(thread) = std::thread::Builder::new().spawn_scoped(scope, body) else { return run() };
        if let (Ok(id), Err(RecvTimeoutError::Timeout)) = (news.recv(), news.recv_timeout(BEFORE_FADING)) {
            priority::lower(id, FADED);
        }
        drop(watching);
        thread.join().unwrap_or_else(|panic| resume_unwind(panic));
    });
}

/// Starts the work now, and not when the result is first polled.
pub fn run(share: Share, work: Box<dyn FnOnce() + Send>) -> impl Future<Output = ()> {
    let job = match share {
        Share::Equal => EQUAL.spawn_blocking(work),
        Share::Fading => EQUAL.spawn_blocking(|| fading(work)),
        Share::Half => HALF.spawn_blocking(work),
        Share::Tenth => tokio::task::spawn_blocking(work),
    };
    async {
        match job.await.map_err(tokio::task::JoinError::try_into_panic) {
            Ok(()) => {}
            Err(Ok(panic)) => resume_unwind(panic),
            // Cancelled, so the runtime is stopping and is about to drop this task too.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_job_that_lasts_fades_and_leaves_no_thread_faded() {
        let nice = || rustix::process::nice(0).unwrap();
        let (usual, (tell, told)) = (nice(), channel());
        let lasting = move || {
            while nice() < (usual + FADED).min(19) {
                std::thread::sleep(BEFORE_FADING);
            }
        };
        run(Share::Fading, Box::new(lasting)).await;
        run(Share::Equal, Box::new(move || tell.send(nice()).unwrap())).await;
        assert_eq!(told.recv(), Ok(usual));
    }
}
