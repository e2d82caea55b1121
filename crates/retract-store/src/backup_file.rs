//! The entries of a backup, and finding them again in a file that is damaged anywhere.
//!
//! **A backup** is the header and a list of entries: kind (1 byte), document (16), body length (8), a checksum of those
//! and the body (4), and the body. Kind 1 holds a snapshot. Kind 3 holds changes of a damaged document whose parents
//! could not be read, each after a 4-byte length. Kind 4 holds the revocations, in the same way. Kind 5 holds the
//! 16-byte IDs of the documents that the log shows leaving the peer. Kind 6 holds the snapshot of a moved copy. Kind 2
//! ends the file, and holds the number of entries before it.

use std::io::{self, Read, Write};

use crate::record::Fields;
use crate::{DocKey, Error, files};

/// Kind, document, body length, checksum of those and the body.
const ENTRY_HEADER_BYTES: usize = 1 + 16 + 8 + 4;
/// No snapshot comes near this, so a longer body is a damaged length, and is not read into memory.
const MAX_BODY_BYTES: u64 = 1 << 32;
const READ_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Document = 1,
    /// Marks the end, so that a file cut short between two documents is noticed.
    End = 2,
    /// Changes of a damaged document whose parents could not be read.
    Loose = 3,
    Revocations = 4,
    /// The keys of documents that have moved to other peers.
    Elsewhere = 5,
    /// A document as it was when the peer handed it on.
    Moved = 6,
    /// When the copy in the next entry had how many of its operations.
    Growth = 7,
}

pub(crate) struct Entry {
    pub kind: Kind,
    pub doc: DocKey,
    pub body: Vec<u8>,
}

fn checksum(head: &[u8], body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(head);
    hasher.update(body);
    hasher.finalize()
}

pub(crate) struct Writer<W> {
    out: W,
    entries: u64,
}

impl<W: Write> Writer<W> {
    pub fn begin(mut out: W) -> io::Result<Self> {
        out.write_all(&files::header(files::VERSION)).map(|()| Self { out, entries: 0 })
    }

    pub fn put(&mut self, kind: Kind, doc: DocKey, body: &[u8]) -> io::Result<()> {
        self.entries += 1;
        let head = [&[kind as u8][..], &doc, &(body.len() as u64).to_le_bytes()].concat();
        [&head, &checksum(&head, body).to_le_bytes()[..], body].iter().try_for_each(|part| self.out.write_all(part))
    }

    pub fn end(mut self) -> io::Result<()> {
        self.put(Kind::End, DocKey::default(), &self.entries.to_le_bytes())?;
        self.out.flush()
    }
}

/// Gives every whole entry of one backup, or of several that were joined.
pub(crate) struct Reader<R> {
    from: R,
    buffer: Vec<u8>,
    at: usize,
    has_ended: bool,
    /// How many entries have come since a header whose end has not.
    open: Option<u64>,
    /// A whole header or entry was found.
    pub is_backup: bool,
    pub is_damaged: bool,
}

impl<R: Read> Reader<R> {
    pub fn new(from: R) -> Self {
        Self { from, buffer: Vec::new(), at: 0, has_ended: false, open: None, is_backup: false, is_damaged: false }
    }

    /// Bytes that are neither a header nor an entry are passed over one by one.
    pub fn next(&mut self) -> Result<Option<Entry>, Error> {
        while !self.peek(1)?.is_empty() {
            if files::check_header(&"the backup", self.peek(files::HEADER_BYTES)?)? {
                self.at += files::HEADER_BYTES;
                self.is_backup = true;
                self.is_damaged |= self.open.replace(0).is_some();
            } else if let Some(entry) = self.take_entry()? {
                self.is_backup = true;
                if entry.kind != Kind::End {
                    self.is_damaged |= self.open.is_none();
                    self.open = self.open.map(|entries| entries + 1);
                    return Ok(Some(entry));
                }
                self.is_damaged |= self.open.take().is_none_or(|entries| entry.body != entries.to_le_bytes());
            } else {
                self.at += 1;
                self.is_damaged = true;
            }
        }
        self.is_damaged |= self.open.is_some();
        Ok(None)
    }

    fn take_entry(&mut self) -> io::Result<Option<Entry>> {
        let mut fields = Fields(self.peek(ENTRY_HEADER_BYTES)?);
        let (Some([kind]), Some(doc), Some(len @ 1..MAX_BODY_BYTES), Some(stored)) =
            (fields.array(), fields.array(), fields.u64(), fields.u32())
        else {
            return Ok(None);
        };
        let kinds =
            [Kind::Document, Kind::End, Kind::Loose, Kind::Revocations, Kind::Elsewhere, Kind::Moved, Kind::Growth];
        let Some(kind) = kinds.into_iter().find(|known| *known as u8 == kind) else { return Ok(None) };
        let (head, body) = self.peek(ENTRY_HEADER_BYTES + len as usize)?.split_at(ENTRY_HEADER_BYTES);
        if body.len() as u64 != len || stored != checksum(&head[..ENTRY_HEADER_BYTES - 4], body) {
            return Ok(None);
        }
        let body = body.to_vec();
        self.at += ENTRY_HEADER_BYTES + body.len();
        Ok(Some(Entry { kind, doc, body }))
    }

    /// The next `len` bytes, or all that are left. Memory grows with the bytes that arrive, not with a claimed length.
    fn peek(&mut self, len: usize) -> io::Result<&[u8]> {
        if self.buffer.len() - self.at < len && !self.has_ended {
            self.buffer.drain(..std::mem::take(&mut self.at));
            let wanted = len - self.buffer.len() + READ_BYTES;
            self.has_ended = (&mut self.from).take(wanted as u64).read_to_end(&mut self.buffer)? < wanted;
        }
        Ok(&self.buffer[self.at..self.buffer.len().min(self.at + len)])
    }
}
