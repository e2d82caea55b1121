//! The files of a store's folder: their names, their common header, and writing one whole or not at all.
//!
//! Files are written at version 3. Versions 1 and 2 have the same layout, but no memos. Numbers are little-endian, and
//! checksums are CRC-32. Every file but a witness, backups included, starts with:
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 8 | `retract\0` |
//! | 4 | Format version |
//! | 4 | Checksum of those 12 bytes |
//!
//! A peer refuses to start on a log of a later version, and changes nothing. The changes, snapshots, summaries and
//! blobs inside carry versions of their own, and a release that raises one of those raises this one. Opening a folder,
//! to run a peer or to restore, makes the `span-` file and then writes the present version into the log's newest
//! segment. From then on earlier releases refuse the folder.
//!
//! **A snapshot, moved copy or blob** is the header, the body, and a checksum of the file's name and the body. A moved
//! copy's body is a snapshot, which may be empty, and then changes, each after a 4-byte length.

use std::collections::BTreeSet;
use std::fmt;
use std::io;
use std::num::NonZeroU32;
use std::ops::Range;

use crate::disk::is_obstacle;
use crate::pack::Pack;
use crate::reading::{patiently, read_around_errors};
use crate::span::Span;
use crate::{Disk, DiskFile, DocKey, Error, Recovered};

/// Rises with any format that a file may hold, so that an earlier release refuses the folder before it changes anything.
pub(crate) const VERSION: u32 = 3;
pub(crate) const HEADER_BYTES: usize = 16;
/// No count or generation that was really written comes near this, so adding to a smaller one cannot overflow.
pub(crate) const MAX_COUNT: u64 = 1 << 62;
const FLUSH_BYTES: usize = 512 << 10;
/// Starts the name of a file that was set aside.
const ASIDE: &str = "damaged-";
const MAGIC: &[u8; 8] = b"retract\0";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Segment(u64),
    /// Lists the records of the segment of that number.
    Witness(u64),
    /// No two snapshots of a store share a generation, so a new one never overwrites one that the log names.
    Snapshot {
        doc: DocKey,
        generation: u64,
    },
    Pack(Pack),
    /// A copy that was handed on, on that day since 1970.
    Moved {
        id: [u8; 16],
        day: u64,
    },
    Blob(String),
    Span(Span),
    /// The one file that is being written. Jobs run one at a time.
    Unfinished,
}

impl Name {
    pub fn segment(&self) -> Option<u64> {
        if let Name::Segment(number) = self { Some(*number) } else { None }
    }

    pub fn has_snapshots(&self) -> bool {
        matches!(self, Name::Snapshot { .. } | Name::Pack(_))
    }

    /// `None` for a file that is not the store's.
    pub fn parse(text: &str) -> Option<Name> {
        let name = match text.split_once('-') {
            Some(("log", number)) => Name::Segment(number.parse::<NonZeroU32>().ok()?.get().into()),
            Some(("witness", number)) => Name::Witness(number.parse::<NonZeroU32>().ok()?.get().into()),
            Some(("blob", name)) => Name::Blob(name.into()),
            Some(("span", rest)) => {
                let (first, last) = rest.split_once('-')?;
                Name::Span(Span { first: first.parse().ok()?, last: last.parse().ok()? })
            }
            Some(("doc", rest)) => {
                let (doc, generation) = rest.split_once('-')?;
                let doc = u128::from_str_radix(doc, 16).ok()?.to_be_bytes();
                Name::Snapshot { doc, generation: generation.parse().ok().filter(|it| (1..MAX_COUNT).contains(it))? }
            }
            Some(("pack", rest)) => {
                let (number, bytes) = rest.split_once('-')?;
                Name::Pack(Pack { number: number.parse().ok()?, bytes: bytes.parse().ok()? })
            }
            Some(("moved", rest)) => {
                let (doc, day) = rest.split_once('-')?;
                Name::Moved { id: u128::from_str_radix(doc, 16).ok()?.to_be_bytes(), day: day.parse().ok()? }
            }
            _ => Name::Unfinished,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Name::Segment(number) => write!(f, "log-{number:010}"),
            Name::Witness(number) => write!(f, "witness-{number:010}"),
            Name::Snapshot { doc, generation } => write!(f, "doc-{}-{generation}", hex(doc)),
            Name::Pack(Pack { number, bytes }) => write!(f, "pack-{number}-{bytes}"),
            Name::Moved { id, day } => write!(f, "moved-{}-{day}", hex(id)),
            Name::Blob(name) => write!(f, "blob-{name}"),
            Name::Span(Span { first, last }) => write!(f, "span-{first}-{last}"),
            Name::Unfinished => f.write_str("unfinished"),
        }
    }
}

pub(crate) fn hex(doc: &DocKey) -> String {
    format!("{:032x}", u128::from_be_bytes(*doc))
}

/// The store's files, with segments first and in order.
pub(crate) fn list(disk: &impl Disk) -> io::Result<Vec<Name>> {
    let mut names: Vec<Name> = disk.list()?.iter().filter_map(|name| Name::parse(name)).collect();
    names.sort_unstable();
    Ok(names)
}

/// The segments, with those of which only a witness is left.
pub(crate) fn segments_ever(names: &[Name]) -> BTreeSet<u64> {
    names
        .iter()
        .filter_map(|name| if let Name::Witness(number) = name { Some(*number) } else { name.segment() })
        .collect()
}

/// The version has a checksum of its own, so that a flipped bit is not mistaken for a newer format.
pub(crate) fn header(version: u32) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..8].copy_from_slice(MAGIC);
    header[8..12].copy_from_slice(&version.to_le_bytes());
    let checksum = crc32fast::hash(&header[..12]);
    header[12..].copy_from_slice(&checksum.to_le_bytes());
    header
}

/// `None` unless `bytes` start with an undamaged header.
fn version_in(bytes: &[u8]) -> Option<u32> {
    let start = bytes.first_chunk::<HEADER_BYTES>()?;
    let found = u32::from_le_bytes([start[8], start[9], start[10], start[11]]);
    (*start == header(found)).then_some(found)
}

/// `None` if the file's header is damaged or cannot be read.
pub(crate) fn version_of(disk: &impl Disk, name: &Name) -> Option<u32> {
    let mut start = [0; HEADER_BYTES];
    patiently(|| disk.open(&name.to_string())?.read(0, &mut start)).ok()?;
    version_in(&start)
}

/// Whether `bytes` start with an undamaged header. One of a later version is an error.
pub(crate) fn check_header(file: &dyn fmt::Display, bytes: &[u8]) -> Result<bool, Error> {
    match version_in(bytes) {
        Some(found) if !(1..=VERSION).contains(&found) => Err(Error::Version { file: file.to_string(), found }),
        found => Ok(found.is_some()),
    }
}

/// Covers the name too, so that one document's bytes are never served as another's.
fn checksum(name: &Name, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.to_string().as_bytes());
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

fn write_atomically<D: Disk>(
    disk: &D,
    name: &impl ToString,
    fill: impl FnOnce(&D::File) -> io::Result<()>,
) -> io::Result<()> {
    let unfinished = Name::Unfinished.to_string();
    let file = disk.create(&unfinished)?;
    file.write(0, &header(VERSION))?;
    fill(&file)?;
    file.sync()?;
    disk.rename(&unfinished, &name.to_string())?;
    disk.sync_names()
}

/// Writes a snapshot, a moved copy or a blob.
pub(crate) fn write_sealed(disk: &impl Disk, name: &Name, body: &[u8]) -> io::Result<()> {
    write_atomically(disk, name, |file| {
        write_gently(file, HEADER_BYTES as u64, body.chunks(FLUSH_BYTES))?;
        file.write((HEADER_BYTES + body.len()) as u64, &checksum(name, body))
    })
}

/// `None` if the file is lost. An obstacle is an error, since the file behind it may be whole, and the only copy.
pub(crate) fn open_unless_lost<D: Disk>(disk: &D, name: &Name) -> io::Result<Option<D::File>> {
    match patiently(|| disk.open(&name.to_string())) {
        Err(error) if is_obstacle(&error) => Err(error),
        opened => Ok(opened.ok()),
    }
}

/// `None` if the file is damaged.
pub(crate) fn read_sealed(file: &impl DiskFile, name: &Name) -> io::Result<Option<Vec<u8>>> {
    Ok(unseal(name, patiently(|| file.read_all())?))
}

/// Keeps the file under a second name, which is not the store's. A copy would lack what cannot be read, so one
/// is made only on a file system without hard links.
pub(crate) fn set_aside<'a>(disk: &impl Disk, names: impl IntoIterator<Item = &'a Name>) -> io::Result<()> {
    for name in names {
        let aside = format!("{ASIDE}{name}");
        match disk.link(&name.to_string(), &aside).map_err(|error| error.kind()) {
            Ok(()) | Err(io::ErrorKind::AlreadyExists | io::ErrorKind::NotFound) => {}
            Err(_) => copy(disk, name, &aside)?,
        }
    }
    disk.sync_names()
}

/// Copies all that can be read, unless an earlier copy has that name.
fn copy(disk: &impl Disk, from: &Name, to: &String) -> io::Result<()> {
    match open_unless_lost(disk, from)? {
        Some(file) if !disk.list()?.contains(to) => {
            let bytes = read_around_errors(&file)?.bytes;
            write_atomically(disk, to, |copy| write_gently(copy, 0, bytes.chunks(FLUSH_BYTES)))
        }
        _ => Ok(()),
    }
}

/// A blob's name is used again and again, so each one that is set aside gets a number.
pub(crate) fn move_aside(disk: &impl Disk, blob: &Name) -> io::Result<()> {
    let taken = disk.list()?;
    let free = (1u64..).map(|number| format!("{ASIDE}{blob}-{number}")).find(|name| !taken.contains(name));
    disk.rename(&blob.to_string(), &free.expect("a folder has finitely many files"))
}

pub(crate) fn unseal(name: &Name, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    check_header(name, &bytes).ok().filter(|&whole| whole)?;
    let (body, stored) = bytes[HEADER_BYTES..].split_last_chunk()?;
    if *stored != checksum(name, body) {
        return None;
    }
    bytes.truncate(bytes.len() - 4);
    bytes.drain(..HEADER_BYTES);
    Some(bytes)
}

/// Fills a new segment with zeros. Writing over them later changes neither the file's size nor its blocks, which
/// spares each commit a write to the file system's journal.
pub(crate) fn write_segment(disk: &impl Disk, number: u64, bytes: u64) -> io::Result<()> {
    write_atomically(disk, &Name::Segment(number), |file| write_zeros(file, HEADER_BYTES as u64..bytes))
}

pub(crate) fn write_zeros(file: &impl DiskFile, range: Range<u64>) -> io::Result<()> {
    static ZEROS: [u8; 16 << 10] = [0; _];
    let (start, end) = (range.start, range.end);
    write_gently(file, start, range.step_by(ZEROS.len()).map(|at| &ZEROS[..ZEROS.len().min((end - at) as usize)]))
}

/// Syncs along the way. A commit's fsync queues behind whatever the device is flushing, so that must stay small.
fn write_gently<'a>(file: &impl DiskFile, mut at: u64, parts: impl Iterator<Item = &'a [u8]>) -> io::Result<()> {
    let mut unsynced = 0;
    for part in parts {
        if unsynced >= FLUSH_BYTES {
            file.sync()?;
            unsynced = 0;
        }
        file.write(at, part)?;
        at += part.len() as u64;
        unsynced += part.len();
    }
    Ok(())
}

/// Gives those that are damaged or cannot be read.
pub(crate) fn read_blobs(disk: &impl Disk, names: &[Name], recovered: &mut Recovered) -> io::Result<Vec<Name>> {
    let mut damaged = Vec::new();
    for blob in names {
        let Name::Blob(name) = blob else { continue };
        match open_unless_lost(disk, blob)?.and_then(|file| read_sealed(&file, blob).ok()?) {
            Some(bytes) => _ = recovered.blobs.insert(name.clone(), bytes),
            None => damaged.push(blob.clone()),
        }
    }
    recovered.damage.extend(damaged.iter().map(|blob| format!("{blob} is damaged")));
    Ok(damaged)
}
