//! The column of all text that was ever written. A long history is mostly that, so it is never held whole beside its document.

use std::io::Read;

use zstd::stream::read::Decoder;

use super::DAMAGED;
use crate::Error;
use crate::codec::{Reader, Sink};
use crate::history::chain::Chain;

/// A longer column has a frame for about so much. zstd reads frames in a row as one.
pub(super) const FRAME_BYTES: usize = 16 << 20;
const BLOCK_CHARS: u32 = 1 << 18;

/// Adds a chain's text to the column, and has `spill` empty that whenever it is long.
pub(super) fn write(chain: &Chain, column: &mut Vec<u8>, spill: &mut impl FnMut(&mut Vec<u8>)) {
    let (all, mut block) = (chain.numbers::<false>(), String::new());
    column.varint(chain.text.utf8_len() as u64);
    for start in all.clone().step_by(BLOCK_CHARS as usize) {
        block.clear();
        chain.spell(start..all.end.min(start.saturating_add(BLOCK_CHARS)), &mut block);
        column.raw(block.as_bytes());
        if column.len() >= FRAME_BYTES {
            spill(column);
        }
    }
}

/// A long column, which is decompressed a chain at a time.
pub(super) struct LongText<'a> {
    frames: Decoder<'static, &'a [u8]>,
    left: u64,
    bytes: Vec<u8>,
}

impl<'a> LongText<'a> {
    pub fn new(frames: &'a [u8], len: u64) -> Result<Self, Error> {
        Ok(Self { frames: Decoder::with_buffer(frames).map_err(|_| DAMAGED)?, left: len, bytes: Vec::new() })
    }

    fn append(&mut self, count: u64) -> Result<(), Error> {
        self.left = self.left.checked_sub(count).ok_or(DAMAGED)?;
        let read = self.frames.by_ref().take(count).read_to_end(&mut self.bytes);
        if read.is_ok_and(|read| read as u64 == count) { Ok(()) } else { Err(DAMAGED) }
    }

    pub fn next_chain(&mut self) -> Result<&str, Error> {
        const LONGEST_NUMBER: usize = 10;
        self.bytes.clear();
        while self.bytes.last().is_none_or(|byte| *byte >= 0x80) && self.bytes.len() < LONGEST_NUMBER {
            self.append(1)?;
        }
        let len = Reader::new(&self.bytes).varint()?;
        self.bytes.clear();
        self.append(len)?;
        str::from_utf8(&self.bytes).map_err(|_| DAMAGED)
    }

    /// Checks the last frame's checksum too.
    pub fn end(mut self) -> Result<(), Error> {
        if self.left == 0 && self.frames.read(&mut [0]).is_ok_and(|read| read == 0) { Ok(()) } else { Err(DAMAGED) }
    }
}
