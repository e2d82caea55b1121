//! The memory of a job off the event loop.
//!
//! A job starts with what could be foreseen. Where it learns that a step takes more, it calls [`reserve`] before that step.

use std::cell::RefCell;

use retract_api::{Code, limits};

use super::queues::Ticket;
use super::{LEAST_RETRY, Schedule};
use crate::failure::{Failure, Result};

thread_local! {
    static ROOM: RefCell<Option<Room>> = const { RefCell::new(None) };
}

struct Room {
    schedule: Schedule,
    ticket: Ticket,
    lacked: Option<usize>,
}

/// Runs a job on this thread.
pub(super) fn enter<T>(schedule: Schedule, ticket: Ticket, work: impl FnOnce() -> T) -> T {
    ROOM.set(Some(Room { schedule, ticket, lacked: None }));
    let result = work();
    ROOM.set(None);
    result
}

/// Makes sure that this thread's job may hold so many bytes at once. It never waits.
pub fn reserve(bytes: usize) -> Result<()> {
    let most = ROOM.with_borrow(|room| room.as_ref().map_or(limits::JOB_BYTES, |room| room.schedule.0.job_bytes));
    if bytes > most {
        let (needed, most) = (bytes >> 20, most >> 20);
        let message = format!(
            "this has too many characters, paragraphs or table cells: it may take {needed} MiB, and a call on this peer may have {most}"
        );
        return Err(Failure::new(Code::TooLarge, message));
    }
    ROOM.with_borrow_mut(|room| {
        let Some(room) = room else { return Ok(()) };
        if room.schedule.state().workers.grow(room.ticket, bytes) {
            return Ok(());
        }
        room.lacked = Some(bytes);
        let busy = Failure::new(Code::RateLimited, "other large requests have this peer's memory; try again");
        Err(busy.with(|error| error.retry_after_ms = Some(LEAST_RETRY.as_millis() as u32)))
    })
}

/// The result of this thread's job, or else the bytes for want of which it has failed.
pub fn or_lack<T>(result: Result<T>) -> Result<Result<T>, usize> {
    ROOM.with_borrow(|room| room.as_ref()?.lacked).map_or(Ok(result), Err)
}

/// Starts a job with so many bytes, and again with more for as long as it ends in [`or_lack`]'s error.
pub async fn until_it_fits<T, F: Future<Output = Result<Result<Result<T>, usize>>>>(
    mut bytes: usize,
    start: impl Fn(usize) -> F,
) -> Result<T> {
    loop {
        match start(bytes).await? {
            Ok(result) => return result,
            Err(lacked) => bytes = lacked,
        }
    }
}
