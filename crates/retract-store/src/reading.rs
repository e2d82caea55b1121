//! Reading from a disk that may fail. One failed read says nothing about the bytes, so each is tried again.

use std::io::{self, Read, Seek, SeekFrom};

use crate::DiskFile;

const TRIES: usize = 4;
/// The least that a disk fails to read.
const BLOCK_BYTES: usize = 4096;
/// Stands for each byte that cannot be read. Zeros would pass for unused room.
const UNREAD: u8 = 0xff;

pub(crate) fn patiently<T>(mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    (1..TRIES).fold(call(), |result, _| result.or_else(|_| call()))
}

/// Reads a file from its start, and goes on after each block that cannot be read.
pub struct PastErrors<R> {
    from: R,
    at: u64,
    size: u64,
    /// Why the last such block could not.
    pub unread: Option<io::Error>,
}

impl<R> PastErrors<R> {
    /// An error beyond `size` is passed on, and so is any in a pipe, which has none.
    pub fn new(from: R, size: u64) -> Self {
        Self { from, at: 0, size, unread: None }
    }
}

impl<R: Read + Seek> Read for PastErrors<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let len = match self.from.read(into) {
            Err(_) if self.at < self.size => {
                let block_end = (self.at + 1).next_multiple_of(BLOCK_BYTES as u64).min(self.size);
                let len = into.len().min((block_end - self.at) as usize);
                let (from, block) = (&mut self.from, &mut into[..len]);
                if let Err(cause) =
                    patiently(|| from.seek(SeekFrom::Start(self.at)).and_then(|_| from.read_exact(block)))
                {
                    block.fill(UNREAD);
                    from.seek(SeekFrom::Start(self.at + len as u64))?;
                    self.unread = Some(cause);
                }
                len
            }
            read => read?,
        };
        self.at += len as u64;
        Ok(len)
    }
}

/// As much of a file as can be read.
#[derive(Default)]
pub(crate) struct Readable {
    pub bytes: Vec<u8>,
    /// Where the last block that cannot be read ends, and why it cannot.
    pub unread: Option<(u64, io::Error)>,
    pub has_read_any: bool,
}

pub(crate) fn read_around_errors(file: &impl DiskFile) -> io::Result<Readable> {
    if let Ok(bytes) = file.read_all() {
        return Ok(Readable { bytes, unread: None, has_read_any: true });
    }
    let mut read = Readable { bytes: vec![0; patiently(|| file.size())? as usize], unread: None, has_read_any: false };
    for (at, block) in (0..).step_by(BLOCK_BYTES).zip(read.bytes.chunks_mut(BLOCK_BYTES)) {
        match patiently(|| file.read(at, block)) {
            Ok(()) => read.has_read_any = true,
            Err(cause) => {
                block.fill(UNREAD);
                read.unread = Some((at + block.len() as u64, cause));
            }
        }
    }
    Ok(read)
}
