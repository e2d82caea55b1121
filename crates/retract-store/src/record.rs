//! The log's records, and reading them out of bytes that may be damaged anywhere.
//!
//! **A log segment** is the header, records, and zeros. It is filled with zeros before use, so a commit changes no file
//! system metadata.
//!
//! | Bytes | Field of a record |
//! | --- | --- |
//! | 4 | Checksum of the segment's number and the record's offset (8 bytes each), and the next 33 bytes |
//! | 4 | Checksum of the body |
//! | 4 | Length of the body |
//! | 1 | Kind, plus `0x80` on the first record of a commit |
//! | 16 | Document |
//! | 8 | Count: how many appends the document has had |
//! | | Body |
//!
//! | Kind | Body | Meaning |
//! | --- | --- | --- |
//! | 1, Begin | None | Opens a segment. The count is the offset at which the segment before ended. |
//! | 2, Changes | Changes, each after a 4-byte length | The document's next append |
//! | 3, Note | Snapshot generation, appends that it replaces, appends summarised (8 bytes each), summary | Replaces the document's previous note. After a restore the third number is 2⁶⁴ − 1, and the snapshot's version follows it, after a 4-byte length. If the generation has its top bit set, the snapshot is in a pack, whose number (8 bytes) and length and the record's offset and length (4 each) follow the three numbers. |
//! | 4, Drop | None | This peer no longer holds the document. |
//! | 5, Memo | Any, or none to erase it | Replaces the last memo of its name, which stands in the place of a document. It holds a promise or a vote about a key. Backups leave it out. |

use crate::DocKey;
use crate::files::MAX_COUNT;

/// Header checksum, body checksum, body length, kind, document, count.
pub(crate) const HEADER_BYTES: usize = 4 + 4 + 4 + 1 + 16 + 8;
const KIND_AT: usize = 12;
const STARTS_COMMIT: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub segment: u64,
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Opens a segment. Its count is where the segment before ended.
    Begin = 1,
    /// A document's next append. The body is its changes, each after its length.
    Changes = 2,
    /// All that the index knows of a document but its tail. It replaces the note before.
    Note = 3,
    Drop = 4,
    /// A value that replaces the last of its name, which is in the place of a document. An empty one erases it.
    Memo = 5,
}

impl Kind {
    pub fn parse(byte: u8) -> Option<Kind> {
        match byte {
            1 => Some(Kind::Begin),
            2 => Some(Kind::Changes),
            3 => Some(Kind::Note),
            4 => Some(Kind::Drop),
            5 => Some(Kind::Memo),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub kind: Kind,
    /// Written only once everything before it was synced. That is what tells damage from a torn tail.
    pub starts_commit: bool,
    pub doc: DocKey,
    /// How many appends the document has had. A jump shows that one is missing, even if its header is destroyed.
    pub count: u64,
}

/// Covers the place too, so that a record is valid nowhere else: not misdirected, and not quoted in a document.
fn header_checksum(place: Place, rest: &[u8]) -> [u8; 4] {
    let mut bytes = [0; 16 + HEADER_BYTES - 4];
    bytes[..8].copy_from_slice(&place.segment.to_le_bytes());
    bytes[8..16].copy_from_slice(&place.offset.to_le_bytes());
    bytes[16..].copy_from_slice(rest);
    crc32fast::hash(&bytes).to_le_bytes()
}

/// Adds a record to `out`, and returns its size.
pub(crate) fn put(out: &mut Vec<u8>, place: Place, header: Header, put_body: impl FnOnce(&mut Vec<u8>)) -> u32 {
    let start = out.len();
    out.extend_from_slice(&[0; KIND_AT]);
    out.push(header.kind as u8 | if header.starts_commit { STARTS_COMMIT } else { 0 });
    out.extend_from_slice(&header.doc);
    out.extend_from_slice(&header.count.to_le_bytes());
    put_body(out);
    let size = u32::try_from(out.len() - start).expect("one append is under 4 GiB");
    let (head, body) = out[start..].split_at_mut(HEADER_BYTES);
    head[4..8].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    head[8..12].copy_from_slice(&(body.len() as u32).to_le_bytes());
    let checksum = header_checksum(place, &head[4..]);
    head[..4].copy_from_slice(&checksum);
    size
}

/// The record at the start of `bytes`, if its header is whole. The body is `None` if that is not.
pub(crate) fn parse(bytes: &[u8], place: Place) -> Option<(Header, Option<&[u8]>)> {
    let (head, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let kind = Kind::parse(head[KIND_AT] & !STARTS_COMMIT)?;
    let mut fields = Fields(head);
    if fields.array()? != header_checksum(place, &head[4..]) {
        return None;
    }
    let (checksum, len, [flags]) = (fields.u32()?, fields.u32()?, fields.array()?);
    let header = Header { kind, starts_commit: flags & STARTS_COMMIT != 0, doc: fields.array()?, count: fields.u64()? };
    let body = rest.get(..len as usize).filter(|body| crc32fast::hash(body) == checksum);
    (header.count < MAX_COUNT).then_some((header, body))
}

/// What is left of a header that fails its checksum. Damage seldom takes all of it.
#[derive(Clone, Copy)]
pub(crate) struct Remains {
    pub says_changes: bool,
    pub doc: DocKey,
    pub count: u64,
}

pub(crate) fn remains(bytes: &[u8]) -> Option<Remains> {
    let mut fields = Fields(bytes.get(KIND_AT..)?);
    let ([kind], doc, count) = (fields.array()?, fields.array()?, fields.u64()?);
    Some(Remains { says_changes: kind & !STARTS_COMMIT == Kind::Changes as u8, doc, count })
}

pub(crate) fn put_change(out: &mut Vec<u8>, change: &[u8]) {
    out.extend_from_slice(&(change.len() as u32).to_le_bytes());
    out.extend_from_slice(change);
}

pub(crate) fn pack(items: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut body = Vec::new();
    items.into_iter().for_each(|item| put_change(&mut body, item.as_ref()));
    body
}

pub(crate) fn parse_changes(body: &[u8]) -> Option<Vec<Vec<u8>>> {
    let mut fields = Fields(body);
    let mut changes = Vec::new();
    while !fields.0.is_empty() {
        let len = fields.u32()?;
        changes.push(fields.take(len as usize)?.to_vec());
    }
    Some(changes)
}

/// Reads little-endian fields off the front of a slice.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn take(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take(N)?.try_into().ok()
    }

    pub fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_le_bytes)
    }

    pub fn u64(&mut self) -> Option<u64> {
        self.array().map(u64::from_le_bytes)
    }
}
