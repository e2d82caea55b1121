//! A file with the older history of many documents, so that they share its two syncs.
//!
//! **A pack** is laid out as a snapshot is, and its body is [records](crate::record) of the kind `Changes`, each with checksums of
//! its own. A record's count is its generation. Its body has two parts, each after a 4-byte length, and either may be empty: a
//! snapshot, and the changes that follow it, compressed with zstd. A pack never changes. It goes when no note names it.

use std::io;

use crate::files::{self, Name};
use crate::index::Note;
use crate::job::Load;
use crate::reading::{patiently, read_around_errors};
use crate::record::{self, Fields, Header, Kind, Place};
use crate::{Disk, DiskFile, DocKey, Stored, Ticket};

/// A larger document gains little from sharing a file, and would be copied whenever its neighbours go.
pub(crate) const LARGEST_BYTES: usize = 256 << 10;
const COMPRESSION: i32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pack {
    /// The least generation in it.
    pub number: u64,
    /// Of all its records.
    pub bytes: u32,
}

/// Where one document's record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot {
    pub pack: Pack,
    offset: u32,
    pub size: u32,
}

/// One document's part of a pack that is to be written.
#[derive(Debug)]
pub(crate) struct Item {
    pub doc: DocKey,
    pub note: Note,
    pub source: Source,
}

#[derive(Debug)]
pub(crate) enum Source {
    /// A new snapshot, which replaces the appends up to this ticket.
    Snapshot(Ticket, Vec<u8>),
    /// What the store holds already.
    Stored(Load),
}

/// An [`Item`] that is on the disk.
#[derive(Debug)]
pub(crate) struct Packed {
    pub doc: DocKey,
    pub note: Note,
    /// Of a new snapshot.
    pub through: Option<Ticket>,
}

impl Slot {
    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.pack.number.to_le_bytes());
        out.extend([self.pack.bytes, self.offset, self.size].into_iter().flat_map(u32::to_le_bytes));
    }

    pub fn parse(fields: &mut Fields) -> Option<Slot> {
        let pack = Pack { number: fields.u64()?, bytes: fields.u32()? };
        Some(Slot { pack, offset: fields.u32()?, size: fields.u32()? }).filter(|slot| slot.size <= pack.bytes)
    }

    /// The snapshot, if there is one, and the changes after it. `None` if the record is damaged.
    pub fn read(&self, file: &impl DiskFile, doc: DocKey) -> io::Result<Option<Stored>> {
        let place = Place { segment: self.pack.number, offset: self.offset.into() };
        if patiently(|| file.size())? < place.offset + u64::from(self.size) {
            return Ok(None);
        }
        let mut bytes = vec![0; self.size as usize];
        patiently(|| file.read(place.offset, &mut bytes))?;
        Ok(record::parse(&bytes, place).filter(|(header, _)| header.doc == doc).and_then(|(_, body)| parse_body(body?)))
    }
}

fn parse_body(body: &[u8]) -> Option<Stored> {
    let [snapshot, changes] = <[Vec<u8>; 2]>::try_from(record::parse_changes(body)?).ok()?;
    let changes = if changes.is_empty() { changes } else { zstd::decode_all(&changes[..]).ok()? };
    let snapshot = Some(snapshot).filter(|bytes| !bytes.is_empty());
    Some(Stored { snapshot, changes: record::parse_changes(&changes)?, ..Stored::default() })
}

/// Leaves out what is damaged or turns out to be too large. Writes no file if that is all.
pub(crate) fn write(disk: &impl Disk, items: &[Item]) -> io::Result<Vec<Packed>> {
    let number = items.iter().map(|item| item.note.generation).min().unwrap_or(0);
    let (mut body, mut packed) = (Vec::new(), Vec::new());
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION)?;
    for Item { doc, note, source } in items {
        let (parts, through) = match source {
            Source::Snapshot(through, bytes) => (record::pack([&bytes[..], &[]]), Some(*through)),
            Source::Stored(load) => {
                let Stored { snapshot, changes, damaged, .. } = load.run(disk)?.0;
                let snapshot = snapshot.unwrap_or_default();
                if damaged || snapshot.len() > LARGEST_BYTES {
                    continue;
                }
                let changes =
                    if changes.is_empty() { Vec::new() } else { compressor.compress(&record::pack(changes))? };
                (record::pack([snapshot, changes]), None)
            }
        };
        let place = Place { segment: number, offset: (files::HEADER_BYTES + body.len()) as u64 };
        let header = Header { kind: Kind::Changes, starts_commit: false, doc: *doc, count: note.generation };
        let size = record::put(&mut body, place, header, |out| out.extend_from_slice(&parts));
        packed.push((*doc, note, through, place.offset as u32, size));
    }
    let pack = Pack { number, bytes: body.len() as u32 };
    if !packed.is_empty() {
        files::write_sealed(disk, &Name::Pack(pack), &body)?;
    }
    let noted = packed.into_iter().map(|(doc, note, through, offset, size)| Packed {
        doc,
        note: Note { slot: Some(Slot { pack, offset, size }), ..note.clone() },
        through,
    });
    Ok(noted.collect())
}

/// Every whole record in these packs, with its generation. It reads them all, so it is for when notes have been lost.
pub(crate) fn scan(disk: &impl Disk, names: &[Name]) -> io::Result<Vec<(DocKey, u64, Slot)>> {
    let mut found = Vec::new();
    for name in names {
        let &Name::Pack(pack) = name else { continue };
        let Some(file) = files::open_unless_lost(disk, name)? else { continue };
        let (bytes, mut at) = (read_around_errors(&file)?.bytes, files::HEADER_BYTES);
        while at < bytes.len() {
            match record::parse(&bytes[at..], Place { segment: pack.number, offset: at as u64 }) {
                Some((Header { doc, count, .. }, Some(body))) => {
                    let size = record::HEADER_BYTES + body.len();
                    found.push((doc, count, Slot { pack, offset: at as u32, size: size as u32 }));
                    at += size;
                }
                _ => at += 1,
            }
        }
    }
    Ok(found)
}
