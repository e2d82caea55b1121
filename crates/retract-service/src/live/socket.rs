//! A client's connection as the host lends it, and the bound on what its unfinished frames may hold.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use retract_api::{Code, limits};

use super::PULSE_MS;
use super::outbox::Outbox;
use crate::Core;
use crate::failure::{Failure, Result};
use crate::pace::{Account, Held};

/// So many bytes of a frame are not counted against anyone.
pub const FREE_BYTES: usize = 2 << 10;

pub struct Socket {
    pub outbox: Arc<Outbox>,
    pub frames: Frames,
}

/// The half of a connection that an [`Outbox`] writes to.
pub trait Writing: Send {
    /// Appends the bytes that carry `text` as one frame.
    fn frame(&self, text: &str, bytes: &mut Vec<u8>);

    fn poll_write(&mut self, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>>;

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>>;
}

/// The other half.
pub trait Reading: Send {
    /// The next frame, which must be UTF-8, or `None` once the client has gone.
    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>>>;

    /// Adds the closing frame to the outbox.
    fn poll_close(&mut self, context: &mut Context<'_>) -> Poll<()>;
}

pub struct Frames {
    reading: Box<dyn Reading>,
    intake: Arc<Intake>,
}

impl Frames {
    /// `reading` must count each byte in `intake` as it arrives.
    pub fn new(reading: impl Reading + 'static, intake: Arc<Intake>) -> Self {
        Self { reading: Box::new(reading), intake }
    }

    /// The first frame is at the expense of all who have shown no token yet.
    pub(super) fn await_hello(&self, strangers: Arc<Account>) {
        self.intake.state().account = Some(strangers);
    }

    /// Allows frames of full size from now on, at this author's expense.
    pub(super) fn charge_to(&self, account: Arc<Account>) {
        let mut state = self.intake.state();
        (state.account, state.is_greeted) = (Some(account), true);
    }

    pub(super) async fn close(&mut self) {
        poll_fn(|context| self.reading.poll_close(context)).await;
    }

    /// As [`Self::next`], or `None` if the frame stops coming: too little of it arrives within some `wait`.
    pub(super) async fn next_unless_stalled(
        &mut self,
        core: &Core,
        outbox: &Arc<Outbox>,
        wait: Duration,
    ) -> Option<Result<Option<Bytes>>> {
        let (intake, mut arrived) = (self.intake.clone(), 0);
        let mut next = pin!(self.next(outbox));
        loop {
            let frame = core.within(wait, &mut next).await;
            let before = std::mem::replace(&mut arrived, intake.state().bytes);
            if frame.is_some() || arrived < before + FREE_BYTES {
                return frame;
            }
        }
    }

    /// The next frame, or `None` once the client has gone. It counts as held until this is called again.
    ///
    /// A client cannot see how far a long frame has got, and its ping waits behind it. So it hears while bytes arrive.
    pub(super) async fn next(&mut self, outbox: &Arc<Outbox>) -> Result<Option<Bytes>> {
        self.intake.reset();
        let mut arrived = 0;
        let poll = |context: &mut Context<'_>| {
            let polled = self.reading.poll_next(context);
            if polled.is_pending() && std::mem::replace(&mut arrived, self.intake.state().bytes) < arrived {
                outbox.show_life(PULSE_MS);
            }
            polled
        };
        match poll_fn(poll).await? {
            None => self.intake.state().refusal.take().map_or(Ok(None), Err),
            frame => Ok(frame),
        }
    }
}

pub(super) fn text(frame: &[u8]) -> Result<&str> {
    str::from_utf8(frame).map_err(|_| Failure::bad("frames must be text"))
}

#[derive(Default)]
pub struct Intake(Mutex<IntakeState>);

#[derive(Default)]
struct IntakeState {
    /// Since the last whole frame.
    bytes: usize,
    /// How much of the room for that frame is in `held`.
    room: usize,
    account: Option<Arc<Account>>,
    is_greeted: bool,
    held: Option<Held>,
    refusal: Option<Failure>,
}

impl IntakeState {
    fn reserve(&mut self, bytes: usize) -> io::Result<()> {
        let Some(account) = self.account.as_ref().filter(|_| bytes > self.room.max(FREE_BYTES)) else { return Ok(()) };
        let counted = if self.is_greeted || bytes <= limits::HELLO_BYTES {
            self.held.get_or_insert_with(|| account.hold_nothing()).grow(bytes - self.room)
        } else {
            Err(Failure::new(Code::TooLarge, format!("the first frame may be {} KiB", limits::HELLO_BYTES >> 10)))
        };
        counted.map(|()| self.room = bytes).map_err(|refusal| {
            self.refusal = Some(refusal);
            io::ErrorKind::QuotaExceeded.into()
        })
    }
}

impl Intake {
    pub fn reset(&self) {
        let mut state = self.state();
        (state.bytes, state.room, state.held) = (0, 0, None);
    }

    /// So many more bytes of the frame have arrived.
    pub fn count(&self, bytes: usize) -> io::Result<()> {
        let mut state = self.state();
        state.bytes += bytes;
        let arrived = state.bytes;
        state.reserve(arrived)
    }

    /// So many bytes in all are set aside for the frame, whether or not they have arrived.
    pub fn reserve(&self, bytes: usize) -> io::Result<()> {
        self.state().reserve(bytes)
    }

    fn state(&self) -> MutexGuard<'_, IntakeState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
