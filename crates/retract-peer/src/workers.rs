//! The threads for work off the event loops.
//!
//! The system may refuse another thread at any time, as under `TasksMax`. A job then waits for one that exists, so each pool has
//! one from the start, and keeps those that it gets.

use std::panic::resume_unwind;
use std::sync::LazyLock;
use std::time::Duration;

use retract_service::Share;
use tokio::runtime::{Builder, Runtime};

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
    with_standing_threads(
        threads.thread_name("urgent").on_thread_start(move || crate::priority::take_short_slices(nicer)),
    )
}

pub fn start_urgent_threads() {
    LazyLock::force(&EQUAL);
    LazyLock::force(&HALF);
}

/// Starts the work now, and not when the result is first polled.
pub fn run(share: Share, work: Box<dyn FnOnce() + Send>) -> impl Future<Output = ()> {
    let job = match share {
        Share::Equal => EQUAL.spawn_blocking(work),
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
