//! The connections that have no request open, so that the longest idle can make way for a newcomer.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::Notify;

#[derive(Clone, Default)]
pub struct Idlers(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    /// In the order in which they fell idle.
    waiting: BTreeMap<u64, Arc<Notify>>,
    tickets: u64,
}

/// One connection's place among them.
pub struct Seat {
    idlers: Idlers,
    ticket: Mutex<u64>,
    dismissed: Arc<Notify>,
}

impl Idlers {
    /// A new connection is idle.
    pub fn seat(&self) -> Seat {
        let seat = Seat { idlers: self.clone(), ticket: Mutex::new(0), dismissed: Arc::default() };
        seat.fall_idle();
        seat
    }

    pub fn dismiss_longest(&self) {
        self.queue().waiting.pop_first().inspect(|(_, dismissed)| dismissed.notify_one());
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Seat {
    /// The connection is not idle while `work` runs.
    pub async fn busy<T>(&self, work: impl Future<Output = T>) -> T {
        self.leave();
        let result = work.await;
        self.fall_idle();
        result
    }

    /// Ends when the connection has to make way.
    pub async fn dismissal(&self) {
        self.dismissed.notified().await;
    }

    fn fall_idle(&self) {
        let mut queue = self.idlers.queue();
        queue.tickets += 1;
        let ticket = queue.tickets;
        queue.waiting.insert(ticket, self.dismissed.clone());
        *self.ticket() = ticket;
    }

    fn leave(&self) {
        self.idlers.queue().waiting.remove(&self.ticket());
    }

    fn ticket(&self) -> MutexGuard<'_, u64> {
        self.ticket.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_longest_idle_goes_first_and_one_with_a_request_open_stays() {
        let idlers = Idlers::default();
        let [working, served, gone, silent] = [(); 4].map(|()| idlers.seat());
        assert_eq!(working.busy(std::future::pending::<()>()).now_or_never(), None);
        served.busy(async {}).now_or_never();
        drop(gone);
        let dismiss = || {
            idlers.dismiss_longest();
            [&working, &served, &silent].map(|seat| seat.dismissal().now_or_never().is_some())
        };
        assert_eq!([dismiss(), dismiss(), dismiss()], [[false, false, true], [false, true, false], [false; 3]]);
    }
}
