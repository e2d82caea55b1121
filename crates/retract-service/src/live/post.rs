//! Writes to every live socket of a peer, from one task with one timer.
//!
//! A notice thus wakes no connection's task and sets no timer of its own, however many clients it is for.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use super::feed::Feed;
use super::outbox::Outbox;
use super::pacer::{Hold, Pacer};
use crate::{Clock, Task};

/// Longer than a save usually takes, so that a change and the news that it is saved share a packet.
const ECHO_WAIT_MS: u64 = 10;
/// A typist's cursor is sent in the pauses between keys. So it waits this many holds for the next key's frame, up to a limit.
const CURSOR_HOLDS: u64 = 100;
const LONGEST_CURSOR_WAIT_MS: u64 = 400;
/// With so many clients on one document, each of its changes costs this peer more in packets than in anything else.
const CROWD: usize = 12;
/// Past so many, a document's rounds are far enough apart to take about a quarter of the loop at most.
const THRONG: usize = 500;
const FRAMES_PER_MS: usize = 20;

/// How soon a line has to leave. A frame leaves with its most urgent line.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Others' cursors, which usually find a change to ride with.
    Cursor,
    /// A client's own change, which is on its screen already.
    Echo,
    /// What a feed does not carry. It leaves at once, unless the socket has had a frame within the hold.
    News,
    /// What the client is waiting for. It leaves at once, but not twice within one hold.
    Answer,
    /// A revert, a refusal, a sign of life.
    Now,
}

/// When a socket was last written to, on the [`Post`]'s clock.
#[derive(Clone, Copy, Default)]
pub struct Written {
    pub any_ms: u64,
    pub answer_ms: u64,
}

pub struct Post {
    clock: Arc<dyn Clock>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    pacer: Pacer,
    ready: Vec<Due>,
    /// By when they are due. An outbox that was written sooner stays listed, and is skipped.
    held: BTreeMap<u64, Vec<Due>>,
    task: Option<Waker>,
}

enum Due {
    Frame(Weak<Outbox>),
    Round(Weak<Feed>),
}

impl State {
    fn list(&mut self, due: Due, due_ms: u64, now_ms: u64) {
        let is_first = due_ms <= now_ms || self.held.first_key_value().is_none_or(|(&first_ms, _)| due_ms < first_ms);
        if due_ms <= now_ms { &mut self.ready } else { self.held.entry(due_ms).or_default() }.push(due);
        if let Some(task) = self.task.take_if(|_| is_first) {
            task.wake();
        }
    }
}

impl Post {
    pub fn new(clock: &Arc<dyn Clock>) -> Arc<Self> {
        Arc::new(Self { clock: clock.clone(), state: Mutex::default() })
    }

    pub fn now_ms(&self) -> u64 {
        self.clock.elapsed().as_millis() as u64
    }

    /// Books a write for a line of this urgency, unless the one booked for `booked_ms` is soon enough. Returns its time.
    pub fn book(&self, outbox: &Arc<Outbox>, urgency: Urgency, written: Written, booked_ms: Option<u64>) -> u64 {
        let (now_ms, mut state) = (self.now_ms(), self.state());
        let due_ms = due_ms(urgency, written, now_ms, state.pacer.hold(now_ms).usual_ms);
        if let Some(booked_ms) = booked_ms.filter(|&booked_ms| booked_ms <= due_ms) {
            return booked_ms;
        }
        state.list(Due::Frame(Arc::downgrade(outbox)), due_ms, now_ms);
        due_ms
    }

    /// Books a feed's round for one hold after its last, or without that for now.
    pub fn book_round(&self, feed: &Arc<Feed>, last_ms: Option<u64>, readers: usize) {
        let (now_ms, mut state) = (self.now_ms(), self.state());
        let hold = state.pacer.hold(now_ms);
        let due_ms = last_ms.map_or(now_ms, |ms| ms + round_gap_ms(hold, readers));
        state.list(Due::Round(Arc::downgrade(feed)), due_ms, now_ms);
    }

    pub fn set_extra_hold(&self, hold_ms: u64) {
        self.state().pacer.extra_ms = hold_ms;
    }

    /// Never ends.
    pub async fn deliver(self: Arc<Self>) {
        let mut alarm: Option<(u64, Task)> = None;
        let mut due = Vec::new();
        poll_fn(|context| {
            // The alarm rings at the start of a turn of the loop, and that turn's news should still catch the beat.
            if alarm.take_if(|(_, rung)| rung.as_mut().poll(context).is_ready()).is_some() {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let now_ms = self.now_ms();
            let late_ms = self.take_due(now_ms, &mut due);
            let (mut frames, mut was_heavy, mut put_off) = (0, false, Vec::new());
            for each in due.drain(..) {
                match each {
                    Due::Round(feed) => frames += feed.upgrade().map_or(0, |feed| feed.round(now_ms)),
                    Due::Frame(listed) => match listed.upgrade() {
                        // One large change a turn, so that a crowd's copies of it do not hold the loop together.
                        Some(it) if it.is_heavy() && std::mem::replace(&mut was_heavy, true) => {
                            put_off.push(Due::Frame(listed))
                        }
                        outbox => frames += usize::from(outbox.is_some_and(|outbox| outbox.write_due(now_ms))),
                    },
                }
            }
            let mut state = self.state();
            if !put_off.is_empty() {
                state.held.entry(self.now_ms() + 1).or_default().append(&mut put_off);
            }
            state.pacer.count(now_ms, frames as u64, late_ms);
            state.task = Some(context.waker().clone());
            if let Some((&next_ms, _)) = state.held.first_key_value() {
                alarm.take_if(|(alarm_ms, _)| *alarm_ms != next_ms);
                let set = || (next_ms, self.clock.sleep_until(Duration::from_millis(next_ms)));
                if alarm.get_or_insert_with(set).1.as_mut().poll(context).is_ready() {
                    alarm = None;
                    context.waker().wake_by_ref();
                }
            }
            Poll::Pending
        })
        .await
    }

    /// Returns how long the oldest is overdue.
    fn take_due(&self, now_ms: u64, due: &mut Vec<Due>) -> u64 {
        let (mut state, mut late_ms) = (self.state(), 0);
        due.append(&mut state.ready);
        while let Some(first) = state.held.first_entry().filter(|first| *first.key() <= now_ms) {
            late_ms = late_ms.max(now_ms - first.key());
            due.extend(first.remove());
        }
        late_ms
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

fn round_gap_ms(hold: Hold, readers: usize) -> u64 {
    let gap_ms = if readers >= CROWD { hold.crowded_ms } else { hold.usual_ms };
    gap_ms.max((readers.saturating_sub(THRONG) / FRAMES_PER_MS) as u64)
}

fn due_ms(urgency: Urgency, written: Written, now_ms: u64, hold_ms: u64) -> u64 {
    match urgency {
        // Most of these bookings are overtaken, so they share few alarms.
        Urgency::Echo => (now_ms + ECHO_WAIT_MS + hold_ms).next_multiple_of(ECHO_WAIT_MS),
        Urgency::Cursor if hold_ms == 0 => now_ms,
        Urgency::Cursor => (now_ms + LONGEST_CURSOR_WAIT_MS.min(CURSOR_HOLDS * hold_ms)).next_multiple_of(ECHO_WAIT_MS),
        Urgency::News => now_ms.max(written.any_ms + hold_ms),
        Urgency::Answer => now_ms.max(written.answer_ms + hold_ms),
        Urgency::Now => now_ms,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_document_gets_no_more_frames_for_having_ever_more_sockets() {
        let hold = Hold { usual_ms: 5, crowded_ms: 8 };
        assert_eq!([1, CROWD, THRONG].map(|readers| round_gap_ms(hold, readers)), [5, 8, 8]);
        for readers in [2_000, 7_000, 16_000] {
            assert!(readers * 1_000 / round_gap_ms(hold, readers as usize) < 30_000);
        }
    }

    #[test]
    fn only_a_busy_socket_of_a_busy_peer_waits() {
        let wait =
            |urgency, any_ms, answer_ms, hold_ms| due_ms(urgency, Written { any_ms, answer_ms }, 100, hold_ms) - 100;
        assert_eq!(wait(Urgency::News, 100, 100, 0), 0);
        assert_eq!(wait(Urgency::News, 99, 0, 9), 8);
        assert_eq!(wait(Urgency::News, 91, 0, 9), 0);
        assert_eq!(wait(Urgency::Answer, 99, 50, 9), 0);
        assert_eq!(wait(Urgency::Answer, 99, 99, 9), 8);
        assert_eq!(wait(Urgency::Now, 100, 100, 9), 0);
        assert_eq!([0, 1, 9].map(|hold_ms| wait(Urgency::Cursor, 0, 0, hold_ms)), [0, 100, 400]);
    }
}
