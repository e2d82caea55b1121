//! Turns for writes that must go one at a time, in the order in which they were asked for.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_channel::oneshot;

#[derive(Default)]
pub struct Line(Mutex<State>);

#[derive(Default)]
struct State {
    is_taken: bool,
    queue: VecDeque<oneshot::Sender<Permit>>,
}

/// Dropping it lets the next in.
pub struct Permit(Option<Arc<Line>>);

impl Line {
    pub async fn enter(self: &Arc<Self>) -> Permit {
        let called = {
            let mut state = self.state();
            if !std::mem::replace(&mut state.is_taken, true) {
                return Permit(Some(self.clone()));
            }
            let (call, called) = oneshot::channel();
            state.queue.push_back(call);
            called
        };
        called.await.expect("the line outlives those who wait in it")
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        while let Some(line) = self.0.take() {
            let mut state = line.state();
            let Some(next) = state.queue.pop_front() else { return state.is_taken = false };
            drop(state);
            if let Err(mut unwanted) = next.send(Self(Some(line))) {
                self.0 = unwanted.0.take();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_turn_passes_to_the_first_who_still_waits() {
        let line = Arc::<Line>::default();
        let first = line.enter().now_or_never().unwrap();
        let mut waiting: Vec<_> = (0..4).map(|_| Box::pin(line.enter())).collect();
        assert!(waiting.iter_mut().all(|each| each.now_or_never().is_none()));
        drop(waiting.remove(0));
        drop(first);
        // This one has been called, and leaves without looking.
        drop(waiting.remove(0));
        assert!((&mut waiting[1]).now_or_never().is_none());
        drop((&mut waiting[0]).now_or_never().unwrap());
        drop((&mut waiting[1]).now_or_never().unwrap());
        assert!(!line.state().is_taken);
    }
}
