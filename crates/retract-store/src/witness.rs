//! A second list of a segment's records, in a file of its own, so that damage cannot hide what it took.
//!
//! A record is listed once it is synced. The list itself is never synced, so that a commit costs one fsync. Any part of
//! it may thus be missing, which only takes evidence away: what it does list was in the log.

use std::cell::OnceCell;
use std::ops::Range;

use retract_text::{Head, RunId};

use crate::files::Name;
use crate::reading::{patiently, read_around_errors};
use crate::record::{Fields, Kind, Place};
use crate::{Disk, DiskFile, DocKey};

/// Offset, size, kind, document, the run, place and tag of a change, checksum.
const ENTRY_BYTES: usize = 8 + 4 + 1 + 16 + 8 + 4 + 8 + 4;
/// Room for the entries of an ordinary commit.
const BUFFER_BYTES: usize = 64 << 10;
const NO_CHANGE: Head = Head { run: RunId(0), seq: 0, tag: 0 };

#[derive(Clone, Copy)]
pub(crate) struct Witnessed {
    pub place: Place,
    pub size: u32,
    pub kind: Kind,
    pub doc: DocKey,
    /// An append's last change.
    pub last: Option<Head>,
}

fn checksum(segment: u64, fields: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(segment as u32);
    hasher.update(fields);
    hasher.finalize()
}

impl Witnessed {
    fn put(&self, out: &mut Vec<u8>) {
        let (start, Head { run, seq, tag }) = (out.len(), self.last.unwrap_or(NO_CHANGE));
        out.extend_from_slice(&self.place.offset.to_le_bytes());
        out.extend_from_slice(&self.size.to_le_bytes());
        out.push(self.kind as u8);
        out.extend_from_slice(&self.doc);
        out.extend_from_slice(&run.0.to_le_bytes());
        out.extend_from_slice(&seq.to_le_bytes());
        out.extend_from_slice(&tag.to_le_bytes());
        let checksum = checksum(self.place.segment, &out[start..]);
        out.extend_from_slice(&checksum.to_le_bytes());
    }

    fn parse(segment: u64, entry: &[u8]) -> Option<Self> {
        let mut fields = Fields(entry);
        let (offset, size, [kind], doc) = (fields.u64()?, fields.u32()?, fields.array()?, fields.array()?);
        let last = Head { run: RunId(fields.u64()?), seq: fields.u32()?, tag: fields.u64()? };
        let (place, last) = (Place { segment, offset }, (last != NO_CHANGE).then_some(last));
        (fields.u32()? == checksum(segment, &entry[..ENTRY_BYTES - 4])).then_some(Self {
            place,
            size,
            kind: Kind::parse(kind)?,
            doc,
            last,
        })
    }
}

/// The writing end. Its errors are ignored, since they put nothing in the log in doubt.
pub(crate) struct Witness<F> {
    file: Option<F>,
    end: u64,
    buffer: Vec<u8>,
}

impl<F: DiskFile> Witness<F> {
    pub fn open(disk: &impl Disk<File = F>, segment: u64) -> Self {
        let name = Name::Witness(segment).to_string();
        let file = match patiently(|| disk.open(&name)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => disk.create(&name).ok(),
            opened => opened.ok(),
        };
        let size = file.as_ref().and_then(|file| file.size().ok()).unwrap_or(0);
        Self { file, end: size.next_multiple_of(ENTRY_BYTES as u64), buffer: Vec::new() }
    }

    pub fn gather(&mut self, record: Witnessed) {
        record.put(&mut self.buffer);
    }

    /// Call once the records that were gathered are synced.
    pub fn write(&mut self) {
        if self.file.as_ref().is_some_and(|file| file.write(self.end, &self.buffer).is_ok()) {
            self.end += self.buffer.len() as u64;
        }
        self.buffer.clear();
        self.buffer.shrink_to(BUFFER_BYTES);
    }
}

/// What a segment's witness says. Only its end is parsed, unless the segment is damaged.
pub(crate) struct Testimony {
    segment: u64,
    bytes: Vec<u8>,
    records: OnceCell<Vec<Witnessed>>,
}

impl Testimony {
    /// Beside a running peer, read it before its segment.
    pub fn read(disk: &impl Disk, segment: u64) -> Self {
        let read = patiently(|| disk.open(&Name::Witness(segment).to_string())).and_then(|it| read_around_errors(&it));
        Self { segment, bytes: read.map(|read| read.bytes).unwrap_or_default(), records: OnceCell::new() }
    }

    fn parse(&self) -> impl DoubleEndedIterator<Item = Witnessed> {
        self.bytes.chunks_exact(ENTRY_BYTES).filter_map(|entry| Witnessed::parse(self.segment, entry))
    }

    /// The segment was synced at least up to here.
    pub fn end(&self) -> u64 {
        self.parse().next_back().map_or(0, |last| last.place.offset + u64::from(last.size))
    }

    /// The records that start at these offsets.
    pub fn within(&self, offsets: Range<u64>) -> &[Witnessed] {
        let records = self.records.get_or_init(|| self.parse().collect());
        let from = &records[records.partition_point(|record| record.place.offset < offsets.start)..];
        &from[..from.partition_point(|record| record.place.offset < offsets.end)]
    }
}
