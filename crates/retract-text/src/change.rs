//! The one canonical encoding of a change. docs/change-format.md gives the layout.

use smallvec::SmallVec;

use crate::codec::{Bytes, Reader, Sink};
use crate::ids::tag_of;
use crate::{AuthorKind, ChangeId, Error, Hash, Key, RunId, Signature};

const FORMAT: u8 = 1;

const OPENS: u8 = 1;
const KEYED: u8 = 2;
const PREV_IS_PARENT: u8 = 4;
const HAS_PARENTS: u8 = 8;

const HAS_TEXT: u8 = 1;
const HAS_LEFT: u8 = 2;
const HAS_RIGHT: u8 = 4;
const REPLACES: u8 = 8;
const CONTINUES: u8 = 16;
const HAS_EFFECTS: u8 = 32;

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
            WireOp::read(&mut reader, place.map(|(run, _)| run))?;
            count = count.saturating_add(1);
        }
        match place {
            None if count == 1 => {}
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

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// What a run is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// The document's first text.
    Import,
    Edits,
    Revert,
    Undo(RunId),
    Attributes,
}

impl Role {
    pub fn edits_text(self) -> bool {
        matches!(self, Self::Import | Self::Edits)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Opening {
    pub role: Role,
    pub signature: Signature,
}

impl Opening {
    pub fn write(&self, out: &mut impl Sink) {
        let Signature { author, kind, label, origin, time_ms, nonce, automatic } = &self.signature;
        let role = match self.role {
            Role::Import => 0,
            Role::Edits => 1,
            Role::Revert => 2,
            Role::Undo(_) => 3,
            Role::Attributes => 4,
        };
        out.byte(role | (*kind as u8) << 3 | u8::from(*automatic) << 5);
        if let Role::Undo(undone) = self.role {
            out.raw(&undone.0.to_be_bytes());
        }
        for text in [author, label, origin] {
            out.bytes(text.as_bytes());
        }
        out.varint(*time_ms);
        out.varint(*nonce);
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Error> {
        let flags = reader.byte()?;
        let role = match flags & 7 {
            0 => Role::Import,
            1 => Role::Edits,
            2 => Role::Revert,
            3 => Role::Undo(read_run(reader)?),
            4 => Role::Attributes,
            _ => return Err(NOT_CANONICAL),
        };
        let kind = match flags >> 3 & !4 {
            0 => AuthorKind::Person,
            1 => AuthorKind::Agent,
            2 => AuthorKind::Admin,
            _ => return Err(NOT_CANONICAL),
        };
        let (author, label, origin) = (reader.text()?.into(), reader.text()?.into(), reader.text()?.into());
        let (time_ms, nonce) = (reader.varint()?, reader.varint()?);
        let signature = Signature { author, kind, label, origin, time_ms, nonce, automatic: flags & 32 != 0 };
        Ok(Self { role, signature })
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
    pub fn write_header(&self, parents: &[ChangeId], key: Option<Key>, out: &mut Bytes) {
        let flags = FORMAT << 4 | flag(key.is_some(), KEYED) | flag(!parents.is_empty(), HAS_PARENTS);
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
        if flags >> 4 != FORMAT {
            return Err(Error::Malformed("a change is in a format that this release does not know"));
        }
        let place = match (flags & OPENS != 0, flags & PREV_IS_PARENT != 0) {
            (true, true) => return Err(NOT_CANONICAL),
            (true, false) => Place::Opens(Box::new(Opening::read(reader)?)),
            (false, is_parent) => Place::Follows { prev: read_id(reader)?, is_parent },
        };
        Ok(Self { place, flags })
    }

    /// Hands over each parent but `prev`, and returns the key.
    #[inline(always)]
    pub fn read_rest(
        &self,
        reader: &mut Reader,
        mut visit: impl FnMut(&ChangeId) -> Result<(), Error>,
    ) -> Result<Option<Key>, Error> {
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
        Ok(if self.flags & KEYED == 0 { None } else { Some(Key { name: reader.array()?, content: reader.array()? }) })
    }
}

/// Names a character or an operation by its number in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ref {
    /// `None` is the change's own run.
    pub run: Option<RunId>,
    pub n: u32,
    /// Which of the change's ancestors is meant, where a run forked and several have this number.
    pub rank: u32,
}

/// `len` characters or operations, each following the one before it in its run, that end at `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RefSpan {
    pub last: Ref,
    pub len: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum WireEffect<'a> {
    Delete(RefSpan),
    Cover(RefSpan),
    Inherit(Ref),
    Keep(RefSpan),
    Excuse(Ref),
    RunLevel(RunId, u32),
    /// The flag says that these edits are withdrawn by their own author, which has a level apart from that of reverts.
    EditsLevel(Vec<RefSpan>, bool, u32),
    Attribute(&'a str, &'a str),
    Close(u64),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct WireOp<'a> {
    pub text: &'a str,
    pub left: Option<Ref>,
    pub right: Option<Ref>,
    pub replaces: bool,
    pub continues: bool,
    pub effects: SmallVec<[WireEffect<'a>; 1]>,
}

impl<'a> WireOp<'a> {
    #[inline(always)]
    pub fn write(&self, out: &mut Bytes) {
        out.byte(
            flag(!self.text.is_empty(), HAS_TEXT)
                | flag(self.left.is_some(), HAS_LEFT)
                | flag(self.right.is_some(), HAS_RIGHT)
                | flag(self.replaces, REPLACES)
                | flag(self.continues, CONTINUES)
                | flag(!self.effects.is_empty(), HAS_EFFECTS),
        );
        if !self.text.is_empty() {
            out.bytes(self.text.as_bytes());
        }
        if let Some(left) = &self.left {
            left.write(out);
        }
        if let Some(right) = &self.right {
            right.write(out);
        }
        if !self.effects.is_empty() {
            out.varint(self.effects.len() as u64);
            self.effects.iter().for_each(|effect| effect.write(out));
        }
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>, own: Option<RunId>) -> Result<Self, Error> {
        let flags = reader.byte()?;
        let has = |bit| flags & bit != 0;
        let text = if has(HAS_TEXT) { reader.text()? } else { "" };
        if flags >= 2 * HAS_EFFECTS || (text.is_empty() && has(HAS_TEXT | HAS_LEFT | HAS_RIGHT | REPLACES)) {
            return Err(NOT_CANONICAL);
        }
        let left = if has(HAS_LEFT) { Some(Ref::read(reader, own)?) } else { None };
        let right = if has(HAS_RIGHT) { Some(Ref::read(reader, own)?) } else { None };
        let mut effects = SmallVec::new();
        for _ in 0..optional_count(reader, has(HAS_EFFECTS))? {
            let effect = WireEffect::read(reader, own)?;
            let excusable = matches!(effects.last(), Some(WireEffect::Keep(_) | WireEffect::Excuse(_)));
            if matches!(effect, WireEffect::Excuse(_)) && !excusable {
                return Err(NOT_CANONICAL);
            }
            effects.push(effect);
        }
        Ok(Self { text, left, right, replaces: has(REPLACES), continues: has(CONTINUES), effects })
    }
}

impl<'a> WireEffect<'a> {
    #[inline(always)]
    fn write(&self, out: &mut Bytes) {
        out.byte(match self {
            Self::Delete(_) => 0,
            Self::Cover(_) => 1,
            Self::Inherit(_) => 2,
            Self::Keep(_) => 3,
            Self::Excuse(_) => 4,
            Self::RunLevel(..) => 5,
            Self::EditsLevel(_, false, _) => 6,
            Self::Attribute(..) => 7,
            Self::Close(_) => 8,
            Self::EditsLevel(_, true, _) => 9,
        });
        match self {
            Self::Delete(span) | Self::Cover(span) | Self::Keep(span) => span.write(out),
            Self::Inherit(op) | Self::Excuse(op) => op.write(out),
            Self::RunLevel(run, level) => {
                out.raw(&run.0.to_be_bytes());
                out.varint((*level).into());
            }
            Self::EditsLevel(spans, _, level) => {
                out.varint(spans.len() as u64);
                spans.iter().for_each(|span| span.write(out));
                out.varint((*level).into());
            }
            Self::Attribute(name, value) => {
                out.bytes(name.as_bytes());
                out.bytes(value.as_bytes());
            }
            Self::Close(time_ms) => out.varint(*time_ms),
        }
    }

    #[inline(always)]
    fn read(reader: &mut Reader<'a>, own: Option<RunId>) -> Result<Self, Error> {
        Ok(match reader.byte()? {
            0 => Self::Delete(RefSpan::read(reader, own)?),
            1 => Self::Cover(RefSpan::read(reader, own)?),
            2 => Self::Inherit(Ref::read(reader, own)?),
            3 => Self::Keep(RefSpan::read(reader, own)?),
            4 => Self::Excuse(Ref::read(reader, own)?),
            5 => Self::RunLevel(read_run(reader)?, reader.u32()?),
            kind @ (6 | 9) => {
                let count = optional_count(reader, true)?;
                let spans = (0..count).map(|_| RefSpan::read(reader, own)).collect::<Result<Vec<_>, _>>()?;
                if spans.iter().any(|span| span.last.run != spans[0].last.run) {
                    return Err(Error::Malformed("a target names edits of several runs"));
                }
                Self::EditsLevel(spans, kind == 9, reader.u32()?)
            }
            7 => Self::Attribute(reader.text()?, reader.text()?),
            8 => Self::Close(reader.varint()?),
            _ => return Err(NOT_CANONICAL),
        })
    }
}

impl Ref {
    #[inline(always)]
    fn write(&self, out: &mut Bytes) {
        out.varint(u64::from(self.n) << 2 | u64::from(self.run.is_some()) << 1 | u64::from(self.rank != 0));
        if let Some(run) = self.run {
            out.raw(&run.0.to_be_bytes());
        }
        if self.rank != 0 {
            out.varint(self.rank.into());
        }
    }

    #[inline(always)]
    fn read(reader: &mut Reader, own: Option<RunId>) -> Result<Self, Error> {
        let packed = reader.varint()?;
        let run = if packed & 2 != 0 { Some(read_run(reader)?) } else { None };
        let rank = if packed & 1 != 0 { reader.u32()? } else { 0 };
        if packed >> 2 >= u32::MAX.into() || run == own || (packed & 1 != 0 && rank == 0) {
            return Err(NOT_CANONICAL);
        }
        Ok(Self { run, n: (packed >> 2) as u32, rank })
    }
}

impl RefSpan {
    #[inline(always)]
    fn write(&self, out: &mut Bytes) {
        self.last.write(out);
        out.varint(self.len.into());
    }

    #[inline(always)]
    fn read(reader: &mut Reader, own: Option<RunId>) -> Result<Self, Error> {
        let (last, len) = (Ref::read(reader, own)?, reader.u32()?);
        if len == 0 || len - 1 > last.n { Err(NOT_CANONICAL) } else { Ok(Self { last, len }) }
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
