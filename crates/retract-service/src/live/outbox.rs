//! The lines that wait to be written to one client, and the socket that takes them.
//!
//! The [`Post`] writes each frame. Only when the socket is full does the connection's own task take over.

use std::fmt::Write;
use std::future::poll_fn;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};

use retract_api::live::{self, PeerMessage};
use retract_api::{Code, limits};

use super::feed::Feed;
use super::lines;
use super::post::{Post, Urgency, Written};
use super::socket::Writing;
use crate::failure::Failure;
use crate::pace::{Account, Held};

/// A buffer that a large frame has grown past this is given back.
const KEPT_BYTES: usize = 16 << 10;
/// At 1 Mbit/s so much takes 33 ms, which is well within any client's patience.
const PIECE_BYTES: usize = 4 << 10;

pub struct Outbox {
    post: Arc<Post>,
    state: Mutex<State>,
}

struct State {
    next: Frame,
    /// Its document's changes, and how far it has copied them. They come before any line that is added after them.
    feed: Option<(Arc<Feed>, u64)>,
    /// Whole control frames, which follow it.
    control: Vec<u8>,
    socket: Box<dyn Writing>,
    /// The bytes on their way into the socket, of which it has taken `sent`.
    sending: Vec<u8>,
    sent: usize,
    /// The socket did not take them all, so the connection's task has to go on.
    stuck: bool,
    /// That of the most urgent line, and when the post will come for it.
    booked: Option<(Urgency, u64)>,
    written: Written,
    closed: bool,
    pieces: bool,
    /// For all that waits, once that is over [`KEPT_BYTES`].
    held: Option<Held>,
    task: Option<Waker>,
}

/// The text of a frame that is still gathering.
#[derive(Default)]
struct Frame {
    /// Each begins with a line end.
    lines: String,
    /// Some are from the feed, and so have to leave with its next round.
    has_news: bool,
    /// Each `saved` covers those before it, so a row of changes needs only the last.
    saved: Option<u64>,
    /// The ends of large changes, and where in `lines` each belongs. Clients share them until they are written.
    shared: Vec<(usize, Arc<str>)>,
}

impl Frame {
    fn add(&mut self, pieces: &[&str]) {
        self.lines.push('\n');
        pieces.iter().for_each(|piece| self.lines.push_str(piece));
    }

    fn len(&self) -> usize {
        self.lines.len() + self.shared.iter().map(|(_, text)| text.len()).sum::<usize>()
    }

    /// Writes out what has been put off, except the shared texts.
    fn settle(&mut self) {
        if let Some(n) = self.saved.take() {
            self.lines.push('\n');
            write!(self.lines, r#"{{"saved":{{"n":{n}}}}}"#).expect("a string takes any length");
        }
    }
}

impl State {
    /// Writes until nothing is left.
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            if self.sending.is_empty() {
                self.seal();
            }
            if self.sending.is_empty() {
                return Poll::Ready(Ok(()));
            }
            while self.sent < self.sending.len() {
                match ready!(self.socket.poll_write(context, &self.sending[self.sent..]))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    taken => self.sent += taken,
                }
            }
            ready!(self.socket.poll_flush(context))?;
            self.sent = 0;
            self.sending.clear();
            self.sending.shrink_to(KEPT_BYTES);
            self.hold(0).ok();
        }
    }

    /// Charges for what waits and for so many bytes more. Those count twice: as lines, and in their frame.
    fn hold(&mut self, more: usize) -> Result<(), Failure> {
        let bytes = self.sending.len() + 2 * (self.next.len() + more);
        self.held.as_mut().map_or(Ok(()), |held| held.resize(if bytes > 2 * KEPT_BYTES { bytes } else { 0 }))
    }

    fn copy_news(&mut self) {
        let before = self.next.lines.len();
        self.feed.iter_mut().for_each(|(feed, read)| feed.copy(read, &mut self.next.lines));
        self.next.has_news |= self.next.lines.len() > before;
    }

    /// Writes what the socket takes, and leaves any rest to the connection's task.
    fn write(&mut self, now_ms: u64) {
        self.written.any_ms = now_ms;
        if self.booked.is_some_and(|(urgency, _)| urgency >= Urgency::Answer) {
            self.written.answer_ms = now_ms;
        }
        if !matches!(self.poll_write(&mut Context::from_waker(Waker::noop())), Poll::Ready(Ok(()))) {
            self.stuck = true;
            self.wake();
        }
    }

    fn seal(&mut self) {
        (self.booked, self.next.has_news) = (None, false);
        self.next.settle();
        let Frame { lines, shared, .. } = &mut self.next;
        shared.drain(..).rev().for_each(|(at, text)| lines.insert_str(at, &text));
        if let Some(mut rest) = lines.strip_prefix('\n') {
            // A `+` of the text must not begin the last piece, so it goes in one before that.
            while self.pieces && (rest.len() > PIECE_BYTES || rest.starts_with('+')) {
                let piece;
                let signs = rest.bytes().take(PIECE_BYTES).take_while(|byte| *byte == b'+').count();
                let length = if rest.len() > PIECE_BYTES { rest.floor_char_boundary(PIECE_BYTES) } else { signs };
                (piece, rest) = rest.split_at(length);
                self.socket.frame(&["+", piece].concat(), &mut self.sending);
            }
            self.socket.frame(rest, &mut self.sending);
            lines.clear();
            lines.shrink_to(KEPT_BYTES);
        }
        self.sending.append(&mut self.control);
    }

    fn wake(&mut self) {
        self.task.take().into_iter().for_each(Waker::wake);
    }
}

impl Outbox {
    pub(super) fn new(post: Arc<Post>, socket: impl Writing + 'static) -> Arc<Self> {
        let state = State {
            next: Frame::default(),
            feed: None,
            control: Vec::new(),
            socket: Box::new(socket),
            sending: Vec::new(),
            sent: 0,
            stuck: false,
            booked: None,
            written: Written { any_ms: post.now_ms(), answer_ms: 0 },
            closed: false,
            pieces: false,
            held: None,
            task: None,
        };
        Arc::new(Self { post, state: Mutex::new(state) })
    }

    /// Waiting messages count against this author's memory from now on.
    pub(super) fn charge_to(&self, account: &Arc<Account>) {
        self.state().held = Some(account.hold_nothing());
    }

    pub(super) fn send_pieces(&self) {
        self.state().pieces = true;
    }

    /// Takes the changes that the feed gets from now on, and none that it has.
    pub(super) fn follow(&self, feed: Option<&Arc<Feed>>) {
        let mut state = self.state();
        state.feed = feed.filter(|_| !state.closed).map(|feed| (feed.clone(), feed.end()));
    }

    /// Adds a message. One of any size is taken unless the client is too far behind, or there is no memory for it.
    pub(super) fn push(self: &Arc<Self>, urgency: Urgency, line: &str) {
        self.add(urgency, &[line], |state| {
            state.next.settle();
            state.next.add(&[line]);
        });
    }

    pub(crate) fn send(self: &Arc<Self>, message: &PeerMessage) {
        self.push(Urgency::Now, &lines::line(message));
    }

    /// Adds a change, given in pieces.
    pub(super) fn change(self: &Arc<Self>, urgency: Urgency, pieces: &[&str]) {
        self.add(urgency, pieces, |state| state.next.add(pieces));
    }

    /// Adds a change whose `end` is too large to copy for every client at once.
    pub(super) fn large_change(self: &Arc<Self>, urgency: Urgency, start: [&str; 3], end: &Arc<str>) {
        self.add(urgency, &[end], |State { next, .. }| {
            next.add(&start);
            next.shared.push((next.lines.len(), end.clone()));
        });
    }

    /// Whether writing its next frame means copying a large change.
    pub(super) fn is_heavy(&self) -> bool {
        !self.state().next.shared.is_empty()
    }

    pub(super) fn saved(self: &Arc<Self>, n: u64) {
        let mut state = self.state();
        if !state.closed {
            state.next.saved = Some(n);
            self.book(&mut state, Urgency::Answer);
        }
    }

    /// Sends a `pong` if nothing has been written for so long. Returns how long nothing had been.
    pub(super) fn show_life(self: &Arc<Self>, after_ms: u64) -> u64 {
        let quiet_ms = self.post.now_ms().saturating_sub(self.state().written.any_ms);
        if quiet_ms >= after_ms {
            self.send(&PeerMessage::Pong { unsaved_ms: None, late_ms: 0 });
        }
        quiet_ms
    }

    /// Adds what the WebSocket library has to say. That may be a goodbye, so a closed outbox takes it too.
    pub fn control(self: &Arc<Self>, frames: &[u8]) -> io::Result<()> {
        let mut state = self.state();
        if state.control.len() > KEPT_BYTES {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        state.control.extend_from_slice(frames);
        self.book(&mut state, Urgency::Now);
        Ok(())
    }

    fn add(self: &Arc<Self>, urgency: Urgency, pieces: &[&str], write: impl FnOnce(&mut State)) {
        if let Some(mut state) = self.make_room(pieces.iter().map(|piece| piece.len()).sum()) {
            write(&mut state);
            self.book(&mut state, urgency);
        }
    }

    /// Copies the news, and charges for so many bytes after it. Gives nothing if the connection ends.
    fn make_room(self: &Arc<Self>, bytes: usize) -> Option<MutexGuard<'_, State>> {
        let mut state = Some(self.state()).filter(|state| !state.closed)?;
        let is_behind = state.next.len() > limits::LIVE_BACKLOG_BYTES;
        state.copy_news();
        if is_behind || state.hold(bytes).is_err() {
            (state.next, state.held, state.feed) = (Frame::default(), None, None);
            drop(state);
            self.fail(Failure::new(Code::Unavailable, "this client fell too far behind; connect again"));
            return None;
        }
        Some(state)
    }

    fn book(self: &Arc<Self>, state: &mut State, urgency: Urgency) {
        if !state.stuck && state.booked.is_none_or(|(most, _)| most < urgency) {
            let booked_ms = state.booked.map(|(_, due_ms)| due_ms);
            state.booked = Some((urgency, self.post.book(self, urgency, state.written, booked_ms)));
        }
    }

    /// Writes one frame if one is due, and says whether it did.
    pub(super) fn write_due(&self, now_ms: u64) -> bool {
        let mut state = self.state();
        let is_due = !state.stuck && state.booked.is_some_and(|(_, due_ms)| due_ms <= now_ms);
        if is_due {
            state.copy_news();
            state.write(now_ms);
        }
        is_due
    }

    /// Takes its part in a round of its feed, and says whether that was a frame.
    pub(super) fn write_news(self: &Arc<Self>, now_ms: u64) -> bool {
        let Some(mut state) = self.make_room(0) else { return false };
        // A large change is booked already, and waits for a turn of its own.
        let is_due = state.next.has_news && !state.stuck && state.next.shared.is_empty();
        if is_due {
            state.write(now_ms);
        }
        is_due
    }

    /// Says why, and ends the connection.
    pub(super) fn fail(self: &Arc<Self>, failure: Failure) {
        self.close(&PeerMessage::Error(Box::new(live::Failure { n: None, error: *failure.0 })));
    }

    /// Nothing is sent after `last`.
    pub(crate) fn close(self: &Arc<Self>, last: &PeerMessage) {
        self.send(last);
        let mut state = self.state();
        (state.closed, state.feed) = (true, None);
        state.wake();
    }

    /// The part of the connection's task: writes what a full socket held up. Ends when the outbox is closed.
    pub(super) async fn attend(&self) -> io::Result<()> {
        poll_fn(|context| {
            let mut state = self.state();
            if state.stuck {
                state.stuck = state.poll_write(context)?.is_pending();
            }
            if state.closed {
                return Poll::Ready(Ok(()));
            }
            state.task.get_or_insert_with(|| context.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Takes no more messages, and writes those that are left.
    pub(super) async fn finish(&self) -> io::Result<()> {
        poll_fn(|context| {
            let mut state = self.state();
            state.copy_news();
            (state.closed, state.stuck, state.feed) = (true, true, None);
            state.poll_write(context)
        })
        .await
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::test_clock::test_clock;

    /// Holds 64 bytes until the test takes them. Each frame ends in a zero.
    #[derive(Clone, Default)]
    struct Narrow(Arc<Mutex<Vec<u8>>>);

    impl Writing for Narrow {
        fn frame(&self, text: &str, bytes: &mut Vec<u8>) {
            bytes.extend(text.bytes().chain([0]));
        }

        fn poll_write(&mut self, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
            let mut held = self.0.lock().unwrap();
            let taken = bytes.len().min(64 - held.len());
            held.extend(&bytes[..taken]);
            if taken == 0 { Poll::Pending } else { Poll::Ready(Ok(taken)) }
        }

        fn poll_flush(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }
    }

    fn connected() -> (Arc<Outbox>, Narrow) {
        let socket = Narrow::default();
        (Outbox::new(Post::new(&test_clock()), socket.clone()), socket)
    }

    fn sparse_feed(readers: &[&Arc<Outbox>]) -> Arc<Feed> {
        let feed = Feed::new(lines::Dialect::of(&live::Hello::default()), true);
        readers.iter().for_each(|outbox| feed.join(outbox));
        feed
    }

    /// Reads until the outbox has no more to write.
    fn frames(outbox: &Outbox, socket: &Narrow) -> Vec<String> {
        let mut bytes = Vec::new();
        outbox.write_due(0);
        while !socket.0.lock().unwrap().is_empty() {
            bytes.append(&mut socket.0.lock().unwrap());
            outbox.attend().now_or_never();
        }
        String::from_utf8(bytes).unwrap().split_terminator('\0').map(str::to_owned).collect()
    }

    #[test]
    fn what_gathers_behind_a_full_socket_follows_as_one_frame_with_one_saved() {
        let (outbox, socket) = connected();
        let (long, feed) = ("x".repeat(1_000), sparse_feed(&[&outbox]));
        outbox.push(Urgency::Now, &long);
        assert!(outbox.write_due(0) && outbox.state().stuck);
        for n in 1..=2 {
            feed.add(&outbox.post, &format!("v{n},").into(), "a", "}}");
            outbox.saved(n);
        }
        assert_eq!(feed.round(0), 0);
        let gathered = "{\"change\":{a}}\n{\"change\":{v2,a}}\n{\"saved\":{\"n\":2}}";
        assert_eq!(frames(&outbox, &socket), [&long, gathered]);
    }

    #[test]
    fn a_shared_end_takes_its_place_among_the_lines() {
        let (outbox, socket) = connected();
        let feed = sparse_feed(&[&outbox]);
        for end in ["b}}", "c}}"] {
            feed.add(&outbox.post, &"v,".into(), "a", "}}");
            outbox.large_change(Urgency::Now, [lines::CHANGE, "w,", ""], &end.into());
        }
        feed.add(&outbox.post, &"x,".into(), "d", "}}");
        assert!(outbox.is_heavy());
        let changes = ["v,a", "w,b", "v,a", "w,c", "x,d"].map(|fields| [lines::CHANGE, fields, "}}"].concat());
        assert_eq!(frames(&outbox, &socket), [changes.join("\n")]);
        assert!(!outbox.is_heavy());
    }

    #[test]
    fn each_reader_of_a_feed_gets_every_line_once_and_in_order_with_a_version_at_the_end_of_each_row() {
        for seed in 0..200 {
            let (mut rng, readers) = (fastrand::Rng::with_seed(seed), [(); 3].map(|()| connected()));
            let feed = sparse_feed(&readers.each_ref().map(|(outbox, _)| outbox));
            let (mut expected, mut got) = ([const { Vec::new() }; 3], [const { Vec::new() }; 3]);
            for step in 0..100 {
                let (one, name) = (rng.usize(..3), format!("#{step}"));
                let (outbox, socket) = &readers[one];
                match rng.u8(..8) {
                    0 => _ = feed.round(0),
                    1 => got[one].extend(frames(outbox, socket)),
                    2 => {
                        outbox.push(Urgency::Now, &name);
                        expected[one].push(name);
                    }
                    kind => {
                        (kind == 3).then(|| outbox.change(Urgency::Now, &[&name]));
                        feed.add(&outbox.post, &format!("v{step}").into(), "", &name);
                        (kind == 3).then(|| outbox.follow(Some(&feed)));
                        expected.iter_mut().for_each(|lines| lines.push(name.clone()));
                    }
                }
            }
            feed.round(0);
            for (((outbox, socket), mut got), expected) in readers.iter().zip(got).zip(expected) {
                got.extend(frames(outbox, socket));
                let names = got.iter().flat_map(|frame| frame.lines()).map(|line| &line[line.find('#').unwrap()..]);
                assert_eq!(Vec::from_iter(names), expected, "seed {seed}");
                for frame in got.iter().map(|frame| Vec::from_iter(frame.lines())) {
                    for last in frame.split(|line| line.starts_with('#')).filter_map(<[_]>::last) {
                        let step = last.split_once('#').unwrap().1;
                        assert!(last.ends_with(&format!("v{step}#{step}")), "seed {seed}: {frame:?}");
                    }
                }
            }
        }
    }

    #[test]
    fn a_client_that_is_shut_out_gets_no_later_news() {
        let (outbox, socket) = connected();
        let feed = sparse_feed(&[&outbox]);
        outbox.fail(Failure::new(Code::Forbidden, "restricted"));
        outbox.follow(Some(&feed));
        feed.add(&outbox.post, &"v,".into(), "", "secret");
        feed.round(0);
        let all = frames(&outbox, &socket).concat();
        assert!(all.contains("restricted") && !all.contains("secret"), "{all}");
    }

    #[test]
    fn a_stalled_reader_of_a_feed_is_dropped_too() {
        let (outbox, socket) = connected();
        let (feed, fields) = (sparse_feed(&[&outbox]), "x".repeat(100_000));
        for _ in 0..100 {
            feed.add(&outbox.post, &"v,".into(), "", &fields);
            feed.round(0);
        }
        assert!(matches!(&frames(&outbox, &socket)[..], [_, last] if last.contains("too far behind")));
    }

    #[test]
    fn a_large_frame_comes_in_pieces_that_part_no_character() {
        let (outbox, socket) = connected();
        let line = "契+".repeat(PIECE_BYTES / 4) + &"約".repeat(PIECE_BYTES / 2);
        outbox.send_pieces();
        outbox.push(Urgency::Now, &line);
        let frames = frames(&outbox, &socket);
        let [first, second, last] = frames.as_slice() else { panic!("{} frames", frames.len()) };
        assert_eq!([first.strip_prefix('+').unwrap(), second.strip_prefix('+').unwrap(), last].concat(), line);
    }

    #[test]
    fn the_last_piece_never_begins_with_a_plus_sign_of_the_text() {
        for (before, signs) in [(PIECE_BYTES, 1), (PIECE_BYTES - 1, 3), (2 * PIECE_BYTES, 2), (1, 3 * PIECE_BYTES)] {
            let ((outbox, socket), line) = (connected(), "x".repeat(before) + &"+".repeat(signs) + "44}");
            outbox.send_pieces();
            outbox.push(Urgency::Now, &line);
            let frames = frames(&outbox, &socket);
            let (last, others) = frames.split_last().unwrap();
            assert!(!last.starts_with('+'), "{before} {signs}");
            assert_eq!(String::from_iter(others.iter().map(|it| it.strip_prefix('+').unwrap())) + last, line);
        }
    }

    #[test]
    fn small_messages_that_nobody_reads_count_against_their_reader() {
        let (account, line) = (crate::pace::Pace::new(&test_clock()).strangers(), "x".repeat(10_000));
        let outboxes: Vec<_> = (0..200).map(|_| connected().0).collect();
        outboxes.iter().for_each(|outbox| outbox.charge_to(&account));
        for _ in 0..300 {
            outboxes.iter().for_each(|outbox| outbox.push(Urgency::News, &line));
        }
        let waiting: usize = outboxes.iter().map(|outbox| outbox.state().next.len()).sum();
        assert!((limits::BYTES_IN_FLIGHT / 4..=limits::BYTES_IN_FLIGHT / 2).contains(&waiting), "{waiting}");
    }

    #[test]
    fn a_stalled_reader_is_dropped_with_its_backlog_and_told_why() {
        let (outbox, socket) = connected();
        let line = "x".repeat(1 << 20);
        for _ in 0..100 {
            outbox.push(Urgency::News, &line);
        }
        let last = serde_json::from_str(&frames(&outbox, &socket)[0]).unwrap();
        assert!(matches!(last, PeerMessage::Error(failure) if failure.error.code == Code::Unavailable));
        assert!(outbox.state().closed);
    }
}
