//! Counts the frames that a room's news takes, with the real post on a clock that the test moves.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use retract_api::live::Hello;
use retract_sync::Time;

use super::feed::Feed;
use super::lines::Dialect;
use super::post::{Post, Urgency};
use super::{Outbox, Writing};
use crate::{Clock, Task};

const READERS: u64 = 4;

#[derive(Clone, Default)]
struct Count(Arc<AtomicU64>);

impl Count {
    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// In milliseconds.
impl Clock for Count {
    fn now(&self) -> Time {
        Time { steady_ms: self.get(), unix_ms: self.get() }
    }

    fn elapsed(&self) -> Duration {
        Duration::from_millis(self.get())
    }

    fn sleep_until(&self, elapsed: Duration) -> Task {
        let clock = self.clone();
        Box::pin(std::future::poll_fn(move |_| if clock.elapsed() < elapsed { Poll::Pending } else { Poll::Ready(()) }))
    }
}

/// Of frames.
impl Writing for Count {
    fn frame(&self, _: &str, bytes: &mut Vec<u8>) {
        self.0.fetch_add(1, Relaxed);
        bytes.push(0);
    }

    fn poll_write(&mut self, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

struct Room {
    clock: Count,
    post: Arc<Post>,
    delivery: Task,
    feed: Arc<Feed>,
    readers: Vec<Arc<Outbox>>,
    frames: Count,
    /// A client elsewhere, which gets so many frames in each millisecond.
    others: (Arc<Outbox>, u64),
}

impl Room {
    fn on_a_peer_writing(frames_a_ms: u64) -> Self {
        let (clock, frames) = (Count::default(), Count::default());
        let post = Post::new(&(Arc::new(clock.clone()) as Arc<dyn Clock>));
        let readers: Vec<_> = (0..READERS).map(|_| Outbox::new(post.clone(), frames.clone())).collect();
        let feed = Feed::new(Dialect::of(&Hello::default()), false);
        readers.iter().for_each(|reader| feed.join(reader));
        let others = (Outbox::new(post.clone(), Count::default()), frames_a_ms);
        let mut room = Self { clock, delivery: Box::pin(post.clone().deliver()), post, feed, readers, frames, others };
        room.pass(1_000);
        room
    }

    /// A timer takes one poll, and its frames another.
    fn deliver(&mut self) {
        (0..2).for_each(|_| _ = self.delivery.as_mut().poll(&mut Context::from_waker(Waker::noop())));
    }

    fn pass(&mut self, ms: u64) {
        for _ in 0..ms {
            self.clock.0.fetch_add(1, Relaxed);
            for _ in 0..self.others.1 {
                self.others.0.push(Urgency::Now, "pong");
                self.deliver();
            }
            self.deliver();
        }
    }

    fn change(&mut self) {
        self.feed.add(&self.post, &"version".into(), "", "fields");
        self.deliver();
    }

    fn tell(&mut self, urgency: Urgency) {
        self.readers.iter().for_each(|reader| reader.push(urgency, "line"));
        self.deliver();
    }
}

#[test]
fn on_a_busy_peer_a_key_and_its_cursor_cost_each_reader_one_frame() {
    for (frames_a_ms, frames_a_key) in [(0, 2), (5, 1)] {
        let mut room = Room::on_a_peer_writing(frames_a_ms);
        for keys in 0..20 {
            room.change();
            assert_eq!(room.frames.get(), (keys * frames_a_key + 1) * READERS, "no key waits");
            room.pass(120);
            room.tell(Urgency::Cursor);
            room.pass(130);
        }
        room.pass(400);
        assert_eq!(room.frames.get(), (19 * frames_a_key + 2) * READERS, "the last cursor goes by itself");
    }
}

#[test]
fn a_waiting_cursor_holds_up_nothing_else() {
    for urgency in [Urgency::Echo, Urgency::News, Urgency::Answer, Urgency::Now] {
        let mut room = Room::on_a_peer_writing(5);
        room.tell(Urgency::Cursor);
        room.tell(urgency);
        room.pass(20);
        assert_eq!(room.frames.get(), READERS);
    }
}

#[test]
fn under_strain_a_stream_shares_frames_and_a_revert_waits_for_nothing() {
    let mut room = Room::on_a_peer_writing(5);
    room.post.set_extra_hold(58);
    for _ in 0..190 {
        room.change();
        room.pass(3);
    }
    assert_eq!(room.frames.get(), 10 * READERS);
    room.change();
    room.tell(Urgency::Now);
    assert_eq!(room.frames.get(), 11 * READERS);
}
