//! Strict binary primitives: each value has exactly one encoding, and no length is trusted.

use crate::Error;

pub(crate) trait Sink {
    fn byte(&mut self, byte: u8);
    fn raw(&mut self, bytes: &[u8]);

    #[inline(always)]
    fn varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.byte(value as u8 | 0x80);
            value >>= 7;
        }
        self.byte(value as u8);
    }

    #[inline(always)]
    fn bytes(&mut self, bytes: &[u8]) {
        self.varint(bytes.len() as u64);
        match *bytes {
            [only] => self.byte(only),
            _ => self.raw(bytes),
        }
    }
}

impl Sink for Vec<u8> {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        self.push(byte);
    }

    #[inline(always)]
    fn raw(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

/// Counts the bytes that would be written.
pub(crate) struct Length(pub u64);

impl Sink for Length {
    #[inline(always)]
    fn byte(&mut self, _: u8) {
        self.0 += 1;
    }

    #[inline(always)]
    fn raw(&mut self, bytes: &[u8]) {
        self.0 += bytes.len() as u64;
    }
}

/// A keystroke that names two other writers' changes fits.
const INLINE_BYTES: usize = 144;

/// A buffer that allocates only when it is long. A `SmallVec` is several times slower to write in small pieces.
#[derive(Clone, Debug)]
pub(crate) struct Bytes {
    len: usize,
    inline: [u8; INLINE_BYTES],
    /// All the bytes, once they do not fit inline.
    spilled: Vec<u8>,
}

impl Bytes {
    #[inline(always)]
    pub fn new() -> Self {
        Self { len: 0, inline: [0; INLINE_BYTES], spilled: Vec::new() }
    }

    #[inline(always)]
    pub fn from_slice(bytes: &[u8]) -> Self {
        let mut all = Self::new();
        all.raw(bytes);
        all
    }

    #[inline(never)]
    fn spill(&mut self, bytes: &[u8]) {
        if let Some(inline) = self.inline.get(..self.len) {
            self.spilled.reserve(bytes.len() + 4 * self.len);
            self.spilled.extend_from_slice(inline);
        }
        self.spilled.extend_from_slice(bytes);
    }
}

impl Sink for Bytes {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        self.raw(&[byte]);
    }

    #[inline(always)]
    fn raw(&mut self, bytes: &[u8]) {
        let end = self.len + bytes.len();
        match self.inline.get_mut(self.len..end) {
            Some(room) => room.copy_from_slice(bytes),
            None => self.spill(bytes),
        }
        self.len = end;
    }
}

impl std::ops::Deref for Bytes {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        self.inline.get(..self.len).unwrap_or(&self.spilled)
    }
}

impl PartialEq for Bytes {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Bytes {}

#[derive(Default)]
pub(crate) struct Reader<'a> {
    rest: &'a [u8],
}

const SHORT: Error = Error::Malformed("the data ends early");

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes }
    }

    pub fn len(&self) -> usize {
        self.rest.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    #[inline(always)]
    pub fn byte(&mut self) -> Result<u8, Error> {
        let (&byte, rest) = self.rest.split_first().ok_or(SHORT)?;
        self.rest = rest;
        Ok(byte)
    }

    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        let (array, rest) = self.rest.split_first_chunk().ok_or(SHORT)?;
        self.rest = rest;
        Ok(*array)
    }

    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Error> {
        match *self.rest {
            [only @ ..0x80, ref rest @ ..] => {
                self.rest = rest;
                Ok(only.into())
            }
            [low, high @ 1..0x80, ref rest @ ..] => {
                self.rest = rest;
                Ok(u64::from(low & 0x7f) | u64::from(high) << 7)
            }
            [low, middle @ 0x80..=0xff, high @ 1..0x80, ref rest @ ..] => {
                self.rest = rest;
                Ok(u64::from(low & 0x7f) | u64::from(middle & 0x7f) << 7 | u64::from(high) << 14)
            }
            _ => self.long_varint().ok_or(Error::Malformed("a number is cut short, padded or too large")),
        }
    }

    fn long_varint(&mut self) -> Option<u64> {
        let mut value = u64::from(self.byte().ok()? & 0x7f);
        for shift in (7..64).step_by(7) {
            let byte = self.byte().ok()?;
            if byte == 0 || (shift == 63 && byte > 1) {
                break;
            }
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    #[inline(always)]
    pub fn u32(&mut self) -> Result<u32, Error> {
        u32::try_from(self.varint()?).map_err(|_| Error::Malformed("a number is too large"))
    }

    /// The length of a list whose items take at least a byte each, so that it bounds any allocation.
    #[inline(always)]
    pub fn count(&mut self) -> Result<usize, Error> {
        let count = self.u32()? as usize;
        if count > self.rest.len() { Err(SHORT) } else { Ok(count) }
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Result<&'a [u8], Error> {
        let count = self.count()?;
        let (bytes, rest) = self.rest.split_at(count);
        self.rest = rest;
        Ok(bytes)
    }

    #[inline(always)]
    pub fn text(&mut self) -> Result<&'a str, Error> {
        std::str::from_utf8(self.bytes()?).map_err(|_| Error::Malformed("text is not UTF-8"))
    }
}

/// Makes a difference small when it is near zero on either side.
#[inline]
pub(crate) fn delta(value: u32, from: u32) -> u64 {
    let difference = value.wrapping_sub(from) as i32;
    u64::from((difference << 1 ^ difference >> 31) as u32)
}

#[inline]
pub(crate) fn undo_delta(delta: u32, from: u32) -> u32 {
    from.wrapping_add(delta >> 1 ^ (delta & 1).wrapping_neg())
}
