//! Reading and writing many sockets, with one system call for each.

use std::io::{ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};

use super::conn::Conn;

/// The token of a waker, which only ends a wait.
const BELL: Token = Token(usize::MAX);

pub struct Reader {
    poll: Poll,
    events: Events,
    buffer: Vec<u8>,
    scratch: Vec<u8>,
}

impl Reader {
    pub fn new(conns: &[Conn]) -> Self {
        let poll = Poll::new().unwrap();
        for (index, conn) in conns.iter().enumerate() {
            poll.registry()
                .register(&mut SourceFd(&conn.stream.as_raw_fd()), Token(index), Interest::READABLE)
                .unwrap();
        }
        Self { poll, events: Events::with_capacity(4096), buffer: vec![0; 1 << 16], scratch: Vec::new() }
    }

    pub fn bell(&self) -> Waker {
        Waker::new(self.poll.registry(), BELL).unwrap()
    }

    /// Waits until something has arrived, and passes on each frame that has, with its connection's place.
    pub fn read(&mut self, conns: &mut [Conn], patience: Duration, mut take: impl FnMut(usize, &[u8])) {
        // A signal only ends the wait early.
        self.poll.poll(&mut self.events, Some(patience)).ok();
        for Token(index) in self.events.iter().map(|event| event.token()).filter(|&token| token != BELL) {
            while let Ok(len @ 1..) = conns[index].stream.read(&mut self.buffer) {
                conns[index].receive(&self.buffer[..len], &mut self.scratch, |frame| take(index, frame));
                if len < self.buffer.len() {
                    break;
                }
            }
        }
    }
}

#[derive(Default)]
pub struct Writer {
    listed: Vec<usize>,
}

impl Writer {
    pub fn queue(&mut self, conns: &mut [Conn], index: usize, payload: &[u8], masked: bool) {
        conns[index].queue(payload, masked);
        if !std::mem::replace(&mut conns[index].listed, true) {
            self.listed.push(index);
        }
    }

    /// Writes once to each socket that has frames, and says how many those were. A full socket keeps its rest for the
    /// next time.
    pub fn flush(&mut self, conns: &mut [Conn]) -> u64 {
        let writes = self.listed.len() as u64;
        self.listed.retain(|&index| {
            let conn = &mut conns[index];
            conn.seal();
            match conn.stream.write(&conn.wire) {
                Ok(len) => drop(conn.wire.drain(..len)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(_) => conn.wire.clear(),
            }
            conn.listed = !conn.wire.is_empty();
            conn.listed
        });
        writes
    }

    pub fn is_stuck(&self) -> bool {
        !self.listed.is_empty()
    }
}
