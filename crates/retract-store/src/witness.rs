//! A second list of a segment's records, in a file of its own, so that damage cannot hide what it took.
//!
//! A record is listed once it is synced, and confirmed once that entry is synced too. So whatever is listed was in the
//! log, and whatever was confirmed is listed. One fsync cannot do both: its writes land in any order, so a record that
//! was torn would look just like one that was confirmed and then damaged.
//!
//! **A witness** has an entry of 57 bytes for each record of its segment: the offset (8), size (4), kind (1) and
//! document (16), the run (8), place (4) and tag (8) of a change or else zeros, the number of the record's entries (4),
//! and a checksum that starts from the segment's number. An append has an entry for each change in it that no later one
//! builds on. Zeros follow the entries.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use retract_text::{Change, Head, RunId};

use crate::files::{self, Name};
use crate::reading::{patiently, read_around_errors};
use crate::record::{self, Fields, Header, Kind, Place};
use crate::{Disk, DiskFile, DocKey};

/// Offset, size, kind, document, the run, place and tag of a change, the number of the record's entries, checksum.
const ENTRY_BYTES: usize = 8 + 4 + 1 + 16 + 8 + 4 + 8 + 4 + 4;
/// Room for the entries of an ordinary commit.
const BUFFER_BYTES: usize = 64 << 10;
/// The file grows by this part of a segment at a time, so that few commits change file system metadata.
const GROWTH_DIVISOR: u64 = 32;
const NO_CHANGE: Head = Head { run: RunId(0), seq: 0, tag: 0 };

#[derive(Clone, Copy)]
pub(crate) struct Witnessed {
    pub place: Place,
    pub size: u32,
    pub kind: Kind,
    pub doc: DocKey,
    /// One of an append's newest changes. Its record has an entry for each.
    pub head: Option<Head>,
    entries: u32,
}

fn checksum(segment: u64, fields: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(segment as u32);
    hasher.update(fields);
    hasher.finalize()
}

/// The changes of an append that no later one in it builds on. Whoever holds those holds them all.
fn heads(body: &[u8]) -> BTreeSet<Head> {
    let mut heads = BTreeSet::new();
    for change in record::parse_changes(body).iter().flatten().filter_map(|bytes| Change::decode(bytes).ok()) {
        if !heads.is_empty() {
            change.label().iter().flat_map(|label| &label.parents).for_each(|parent| _ = heads.remove(parent));
        }
        heads.insert(change.id().head());
    }
    heads
}

impl Witnessed {
    /// The entries for a record. `only` may name the one change that it has.
    pub fn of(
        place: Place,
        Header { kind, doc, .. }: Header,
        body: &[u8],
        only: Option<Head>,
    ) -> impl Iterator<Item = Self> + use<> {
        debug_assert!(only.is_none_or(|only| heads(body) == [only].into()));
        let mut heads = if kind == Kind::Changes && only.is_none() { heads(body) } else { BTreeSet::new() };
        let (size, first) = ((record::HEADER_BYTES + body.len()) as u32, only.or(heads.pop_first()));
        let entries = 1 + heads.len() as u32;
        let entry = move |head| Self { place, size, kind, doc, head, entries };
        [first].into_iter().chain(heads.into_iter().map(Some)).map(entry)
    }

    fn put(&self, out: &mut Vec<u8>) {
        let (start, Head { run, seq, tag }) = (out.len(), self.head.unwrap_or(NO_CHANGE));
        out.extend_from_slice(&self.place.offset.to_le_bytes());
        out.extend_from_slice(&self.size.to_le_bytes());
        out.push(self.kind as u8);
        out.extend_from_slice(&self.doc);
        out.extend_from_slice(&run.0.to_le_bytes());
        out.extend_from_slice(&seq.to_le_bytes());
        out.extend_from_slice(&tag.to_le_bytes());
        out.extend_from_slice(&self.entries.to_le_bytes());
        let checksum = checksum(self.place.segment, &out[start..]);
        out.extend_from_slice(&checksum.to_le_bytes());
    }

    fn parse(segment: u64, entry: &[u8]) -> Option<Self> {
        let mut fields = Fields(entry);
        let (offset, size, [kind], doc) = (fields.u64()?, fields.u32()?, fields.array()?, fields.array()?);
        let head = Head { run: RunId(fields.u64()?), seq: fields.u32()?, tag: fields.u64()? };
        let (place, head) = (Place { segment, offset }, (head != NO_CHANGE).then_some(head));
        let entries = fields.u32()?;
        (fields.u32()? == checksum(segment, &entry[..ENTRY_BYTES - 4])).then_some(Self {
            place,
            size,
            kind: Kind::parse(kind)?,
            doc,
            head,
            entries,
        })
    }
}

/// The writing end.
pub(crate) struct Witness<F> {
    file: F,
    /// Where the entries end, and where the zeros after them do.
    end: u64,
    size: u64,
    growth: u64,
    buffer: Vec<u8>,
}

impl<F: DiskFile> Witness<F> {
    /// Writes again what is there, since its fsync may never have run, or may have failed.
    pub fn open(disk: &impl Disk<File = F>, segment: u64, segment_bytes: u64) -> io::Result<Self> {
        let name = Name::Witness(segment).to_string();
        let file = match patiently(|| disk.open_to_write(&name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(&name)?,
            opened => opened?,
        };
        disk.sync_names()?;
        let bytes = read_around_errors(&file)?.bytes;
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        if used > 0 {
            file.write(0, &bytes[..used])?;
            file.sync()?;
        }
        let (end, size) = (used.next_multiple_of(ENTRY_BYTES) as u64, bytes.len() as u64);
        Ok(Self { file, end, size, growth: segment_bytes / GROWTH_DIVISOR, buffer: Vec::new() })
    }

    pub fn gather(&mut self, entries: impl IntoIterator<Item = Witnessed>) {
        entries.into_iter().for_each(|entry| entry.put(&mut self.buffer));
    }

    /// Call once the records that were gathered are synced.
    pub fn commit(&mut self) -> io::Result<()> {
        let end = self.end + self.buffer.len() as u64;
        self.file.write(self.end, &self.buffer)?;
        if end > self.size {
            self.size = end + self.growth;
            files::write_zeros(&self.file, end..self.size)?;
        }
        self.file.sync()?;
        self.end = end;
        self.buffer.clear();
        self.buffer.shrink_to(BUFFER_BYTES);
        Ok(())
    }
}

/// Lists durable records that a start has found without their entries: after a crash between a commit's two fsyncs, after
/// damage to a witness, or in a folder of an earlier release. A full disk must still be read, and confirms no new record.
pub(crate) fn complete(disk: &impl Disk, unlisted: &[Witnessed], segment_bytes: u64) -> io::Result<()> {
    let listed = unlisted.chunk_by(|a, b| a.place.segment == b.place.segment).try_for_each(|entries| {
        let mut witness = Witness::open(disk, entries[0].place.segment, segment_bytes)?;
        witness.gather(entries.iter().copied());
        witness.commit()
    });
    listed.or_else(|error| if error.kind() == io::ErrorKind::StorageFull { Ok(()) } else { Err(error) })
}

/// What a segment's witness says, in the order of the records.
pub(crate) struct Testimony(Vec<Witnessed>);

impl Testimony {
    /// Beside a running peer, read it before its segment.
    pub fn read(disk: &impl Disk, segment: u64) -> Self {
        let read = patiently(|| disk.open(&Name::Witness(segment).to_string())).and_then(|it| read_around_errors(&it));
        let bytes = read.map(|read| read.bytes).unwrap_or_default();
        let mut entries =
            Vec::from_iter(bytes.chunks_exact(ENTRY_BYTES).filter_map(|it| Witnessed::parse(segment, it)));
        entries.sort_by_key(|entry| (entry.place, entry.head));
        entries.dedup_by_key(|entry| (entry.place, entry.head));
        Self(entries)
    }

    /// The segment was synced at least up to here.
    pub fn end(&self) -> u64 {
        self.0.last().map_or(0, |last| last.place.offset + u64::from(last.size))
    }

    /// The entries that this record should have, unless it has them all.
    pub fn lacks(&self, place: Place, header: Header, body: &[u8]) -> Vec<Witnessed> {
        let entries = self.within(place.offset..place.offset + 1);
        let is_listed = entries.first().is_some_and(|first| first.entries as usize == entries.len());
        if is_listed { Vec::new() } else { Witnessed::of(place, header, body, None).collect() }
    }

    /// The entries of the records that start at these offsets.
    pub fn within(&self, offsets: Range<u64>) -> &[Witnessed] {
        let from = &self.0[self.0.partition_point(|entry| entry.place.offset < offsets.start)..];
        &from[..from.partition_point(|entry| entry.place.offset < offsets.end)]
    }
}
