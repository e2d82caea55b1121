//! The one canonical encoding of a change. docs/change-format.md gives the layout.

mod attachment;
mod label;
mod opening;
mod operation;

pub(crate) use attachment::{attachment_in, models_in};
pub use label::Label;
pub(crate) use opening::{Opening, Role};
pub(crate) use operation::{Ref, RefSpan, WireEffect, WireOp, WireTarget};

use crate::codec::{Bytes, Reader, Sink};
use crate::ids::tag_of;
use crate::{ChangeId, Error, Hash, Key, RunId};

/// The format of new runs. Format 1 is still read, and written to close its runs.
pub(crate) const FORMAT: u8 = 2;

const OPENS: u8 = 1;
/// In format 1, the key is the only field.
const HAS_FIELDS: u8 = 2;
const PREV_IS_PARENT: u8 = 4;
const HAS_PARENTS: u8 = 8;

/// A field starts with its number, above a bit that says whether a reader has to understand it.
const KEY_FIELD: u32 = 0;

const NOT_CANONICAL: Error = Error::Malformed("a change is not in its canonical encoding");

/// One change in its canonical encoding. The same bytes go to the log and to other peers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub(crate) id: ChangeId,
    pub(crate) bytes: Bytes,
}

impl Change {
    /// Checks the encoding and works out the name from the bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let mut reader = Reader::new(bytes);
        let header = Header::read(&mut reader)?;
        let place = header.place.first();
        header.read_rest(&mut reader, |_| Ok(()))?;
        let mut count = 0u32;
        while !reader.is_empty() {
            WireOp::read(&mut reader, header.format(), place.map(|(run, _)| run))?;
            count = count.saturating_add(1);
        }
        match place {
            None if count == 1 || (count > 0 && header.format() > 1) => {}
            Some((_, seq)) if count > 0 && seq.checked_add(count).is_some_and(|end| end < u32::MAX) => {}
            _ => return Err(Error::Malformed("a change holds the wrong number of operations")),
        }
        Ok(Self { id: Self::name(bytes, place, count), bytes: Bytes::from_slice(bytes) })
    }

    /// Names well-formed bytes that hold `count` operations from `place` on, or that open a run.
    #[inline(always)]
    pub(crate) fn name(bytes: &[u8], place: Option<(RunId, u32)>, count: u32) -> ChangeId {
        let hash: Hash = blake3::hash(bytes).into();
        let (run, seq) = place.unwrap_or((RunId(tag_of(&hash)), 0));
        ChangeId { run, seq: seq + count - 1, hash }
    }

    pub(crate) fn seal(bytes: Bytes, place: Option<(RunId, u32)>, count: u32) -> Self {
        Self { id: Self::name(&bytes, place, count), bytes }
    }

    #[inline]
    pub fn id(&self) -> ChangeId {
        self.id
    }

    /// How many operations a replica gains by it.
    pub fn operations(&self) -> u64 {
        let header = Header::read(&mut Reader::new(&self.bytes)).expect("a change is well formed");
        u64::from(self.id.seq - header.place.first().map_or(0, |(_, seq)| seq)) + 1
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) enum Place {
    Opens(Box<Opening>),
    /// `prev` is the change before this one in its run. It is an ancestor, and a parent only if nothing lies between.
    Follows {
        prev: ChangeId,
        is_parent: bool,
    },
}

impl Place {
    /// The run and the place of the first operation, unless the change opens a run.
    #[inline(always)]
    pub fn first(&self) -> Option<(RunId, u32)> {
        match self {
            Self::Opens(_) => None,
            Self::Follows { prev, .. } => Some((prev.run, prev.seq.saturating_add(1))),
        }
    }

    /// `parents` are sorted, and without `prev`.
    #[inline(always)]
    pub fn write_header(&self, format: u8, parents: &[ChangeId], key: Option<Key>, out: &mut Bytes) {
        let flags = format << 4 | flag(key.is_some(), HAS_FIELDS) | flag(!parents.is_empty(), HAS_PARENTS);
        match self {
            Self::Opens(opening) => {
                out.byte(flags | OPENS);
                opening.write(out);
            }
            Self::Follows { prev, is_parent } => {
                out.byte(flags | flag(*is_parent, PREV_IS_PARENT));
                write_id(out, prev);
            }
        }
        if !parents.is_empty() {
            out.varint(parents.len() as u64);
            parents.iter().for_each(|parent| write_id(out, parent));
        }
        if let Some(key) = &key {
            if format > 1 {
                [1, KEY_FIELD as usize, size_of::<Key>()].into_iter().for_each(|number| out.varint(number as u64));
            }
            out.raw(&key.name);
            out.raw(&key.content);
        }
    }
}

/// The start of a change. Its parents can be many, so they are not gathered but read in a second step.
pub(crate) struct Header {
    pub place: Place,
    flags: u8,
}

impl Header {
    #[inline(always)]
    pub fn read(reader: &mut Reader) -> Result<Self, Error> {
        let flags = reader.byte()?;
        match flags >> 4 {
            0 => return Err(NOT_CANONICAL),
            1..=FORMAT => {}
            _ => return Err(Error::NeedsUpgrade),
        }
        let place = match (flags & OPENS != 0, flags & PREV_IS_PARENT != 0) {
            (true, true) => return Err(NOT_CANONICAL),
            (true, false) => Place::Opens(Box::new(Opening::read(reader, flags >> 4)?)),
            (false, is_parent) => Place::Follows { prev: read_id(reader)?, is_parent },
        };
        Ok(Self { place, flags })
    }

    #[inline(always)]
    pub fn format(&self) -> u8 {
        self.flags >> 4
    }

    /// Hands over each parent but `prev`, and returns the fields.
    #[inline(always)]
    pub fn read_rest(
        &self,
        reader: &mut Reader,
        mut visit: impl FnMut(&ChangeId) -> Result<(), Error>,
    ) -> Result<Fields, Error> {
        let mut last = None;
        for _ in 0..optional_count(reader, self.flags & HAS_PARENTS != 0)? {
            let parent = read_id(reader)?;
            let is_prev = matches!(&self.place, Place::Follows { prev, .. } if *prev == parent);
            if is_prev || last.is_some_and(|last| last >= parent) {
                return Err(NOT_CANONICAL);
            }
            visit(&parent)?;
            last = Some(parent);
        }
        if self.flags & HAS_FIELDS == 0 { Ok(Fields::default()) } else { Fields::read(reader, self.format()) }
    }
}

/// The parts of a header that a change need not have, and that later releases can add to.
#[derive(Default)]
pub(crate) struct Fields {
    pub key: Option<Key>,
    /// The length of a file, of its map and of the models, each with how many bytes follow it.
    pub attachment: [Option<[u32; 2]>; 3],
    /// Some are unknown here, and whether the change cannot be applied without one of those.
    pub unknown: bool,
    pub needs_upgrade: bool,
}

impl Fields {
    /// Whether they hold more than the history keeps apart from a change's bytes.
    pub fn are_opaque(&self) -> bool {
        self.unknown || self.attachment != [None; 3]
    }

    fn read(reader: &mut Reader, format: u8) -> Result<Self, Error> {
        let key = |from: &mut Reader| Ok::<_, Error>(Some(Key { name: from.array()?, content: from.array()? }));
        if format == 1 {
            return Ok(Self { key: key(reader)?, ..Self::default() });
        }
        let (mut fields, mut last) = (Self::default(), None);
        for _ in 0..optional_count(reader, true)? {
            let (head, mut body) = (reader.u32()?, Reader::new(reader.bytes()?));
            if last.replace(head >> 1) >= Some(head >> 1) || (head == KEY_FIELD && body.len() != size_of::<Key>()) {
                return Err(NOT_CANONICAL);
            }
            match head {
                KEY_FIELD => fields.key = key(&mut body)?,
                _ if let Some(part) = attachment::HEADS.iter().position(|&known| known == head) => {
                    fields.attachment[part] = Some([body.len() as u32, reader.len() as u32])
                }
                _ => (fields.unknown, fields.needs_upgrade) = (true, fields.needs_upgrade || head & 1 != 0),
            }
        }
        Ok(fields)
    }
}

fn flag(set: bool, bit: u8) -> u8 {
    if set { bit } else { 0 }
}

/// The length of a list that is written only when it is not empty.
#[inline(always)]
fn optional_count(reader: &mut Reader, present: bool) -> Result<usize, Error> {
    if !present {
        return Ok(0);
    }
    Some(reader.count()?).filter(|count| *count > 0).ok_or(NOT_CANONICAL)
}

#[inline(always)]
fn read_run(reader: &mut Reader) -> Result<RunId, Error> {
    Ok(RunId(u64::from_be_bytes(reader.array()?)))
}

#[inline(always)]
fn write_id(out: &mut Bytes, id: &ChangeId) {
    out.raw(&id.run.0.to_be_bytes());
    out.varint(id.seq.into());
    out.raw(&id.hash);
}

#[inline(always)]
fn read_id(reader: &mut Reader) -> Result<ChangeId, Error> {
    Ok(ChangeId { run: read_run(reader)?, seq: reader.u32()?, hash: reader.array()? })
}
