//! An operation and its effects, as a change carries them.

use smallvec::SmallVec;

use super::{NOT_CANONICAL, flag, optional_count, read_run};
use crate::codec::{Length, Reader, Sink};
use crate::local::{Link, Payload};
use crate::{Error, RunId};

const HAS_TEXT: u8 = 1;
const HAS_LEFT: u8 = 2;
const HAS_RIGHT: u8 = 4;
const REPLACES: u8 = 8;
const CONTINUES: u8 = 16;
const HAS_EFFECTS: u8 = 32;

const SETTLES: u8 = 31;
const DROP: u8 = 34;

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
    Drop(RefSpan),
    RunLevel(RunId, u32),
    /// The flag says that these edits are withdrawn by their own author, which has a level apart from that of reverts.
    EditsLevel(Vec<RefSpan>, bool, u32),
    Attribute(&'a str, &'a str),
    Close(u64),
    Op(Link, Ref),
    Slot(Link, Ref),
    Target(Link, WireTarget),
    Number(Link, u32),
    Settles(&'a str, &'a str),
    /// A later release wrote it. `shows` says that the text cannot be worked out without it.
    Unknown {
        shows: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum WireTarget {
    Run(RunId),
    Edits(Vec<RefSpan>),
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
    pub fn write(&self, format: u8, out: &mut impl Sink) {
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
            self.effects.iter().for_each(|effect| effect.write(format, out));
        }
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>, format: u8, own: Option<RunId>) -> Result<Self, Error> {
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
            let effect = WireEffect::read(reader, format, own)?;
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
    /// Its number, and whether it can change what shows.
    #[inline(always)]
    fn tag(&self) -> (u8, bool) {
        match self {
            Self::Delete(_) => (0, true),
            Self::Cover(_) => (1, true),
            Self::Inherit(_) => (2, true),
            Self::Keep(_) => (3, true),
            Self::Excuse(_) => (4, true),
            Self::RunLevel(..) => (5, true),
            Self::EditsLevel(_, false, _) => (6, true),
            Self::Attribute(..) => (7, false),
            Self::Close(_) => (8, false),
            Self::EditsLevel(_, true, _) => (9, true),
            Self::Op(link, _) | Self::Slot(link, _) | Self::Target(link, _) | Self::Number(link, _) => {
                (*link as u8, link.shows())
            }
            Self::Settles(..) => (SETTLES, false),
            Self::Drop(_) => (DROP, true),
            Self::Unknown { .. } => unreachable!("a change with an unknown effect is passed on as it came"),
        }
    }

    #[inline(always)]
    fn write(&self, format: u8, out: &mut impl Sink) {
        let (tag, shows) = self.tag();
        if format == 1 {
            out.byte(tag);
        } else {
            let mut length = Length(0);
            self.write_body(&mut length);
            out.byte(tag << 1 | u8::from(shows));
            out.varint(length.0);
        }
        self.write_body(out);
    }

    #[inline(always)]
    fn write_body(&self, out: &mut impl Sink) {
        match self {
            Self::Delete(span) | Self::Cover(span) | Self::Keep(span) | Self::Drop(span) => span.write(out),
            Self::Inherit(name) | Self::Excuse(name) | Self::Op(_, name) | Self::Slot(_, name) => name.write(out),
            Self::RunLevel(run, level) => {
                out.raw(&run.0.to_be_bytes());
                out.varint((*level).into());
            }
            Self::EditsLevel(spans, _, level) => {
                write_edits(spans, out);
                out.varint((*level).into());
            }
            Self::Attribute(name, value) | Self::Settles(name, value) => {
                out.bytes(name.as_bytes());
                out.bytes(value.as_bytes());
            }
            Self::Close(time_ms) => out.varint(*time_ms),
            Self::Target(_, WireTarget::Edits(spans)) => write_edits(spans, out),
            Self::Target(_, WireTarget::Run(run)) => {
                out.byte(0);
                out.raw(&run.0.to_be_bytes());
            }
            Self::Number(_, number) => out.varint((*number).into()),
            Self::Unknown { .. } => {}
        }
    }

    #[inline(always)]
    fn read(reader: &mut Reader<'a>, format: u8, own: Option<RunId>) -> Result<Self, Error> {
        if format == 1 {
            let tag = Some(reader.byte()?).filter(|&tag| tag <= 9).ok_or(NOT_CANONICAL)?;
            return Self::read_body(tag.into(), reader, own)?.ok_or(NOT_CANONICAL);
        }
        let (head, mut body) = (reader.u32()?, Reader::new(reader.bytes()?));
        let shows = head & 1 != 0;
        match Self::read_body(head >> 1, &mut body, own)? {
            None => Ok(Self::Unknown { shows }),
            Some(effect) if body.is_empty() && effect.tag().1 == shows => Ok(effect),
            Some(_) => Err(NOT_CANONICAL),
        }
    }

    /// `None` if this release does not know the tag.
    #[inline(always)]
    fn read_body(tag: u32, reader: &mut Reader<'a>, own: Option<RunId>) -> Result<Option<Self>, Error> {
        Ok(Some(match tag {
            0 => Self::Delete(RefSpan::read(reader, own)?),
            1 => Self::Cover(RefSpan::read(reader, own)?),
            2 => Self::Inherit(Ref::read(reader, own)?),
            3 => Self::Keep(RefSpan::read(reader, own)?),
            4 => Self::Excuse(Ref::read(reader, own)?),
            5 => Self::RunLevel(read_run(reader)?, reader.u32()?),
            6 | 9 => {
                let count = optional_count(reader, true)?;
                Self::EditsLevel(read_edits(reader, count, own)?, tag == 9, reader.u32()?)
            }
            7 => Self::Attribute(reader.text()?, reader.text()?),
            8 => Self::Close(reader.varint()?),
            _ if tag == SETTLES.into() => Self::Settles(reader.text()?, reader.text()?),
            _ if tag == DROP.into() => Self::Drop(RefSpan::read(reader, own)?),
            _ => match Link::from_tag(tag) {
                None => return Ok(None),
                Some((link, Payload::Op)) => Self::Op(link, Ref::read(reader, own)?),
                Some((link, Payload::Slot)) => Self::Slot(link, Ref::read(reader, own)?),
                Some((link, Payload::Number)) => Self::Number(link, reader.u32()?),
                Some((link, Payload::Target)) => match reader.count()? {
                    0 => Self::Target(link, WireTarget::Run(read_run(reader)?)),
                    count => Self::Target(link, WireTarget::Edits(read_edits(reader, count, own)?)),
                },
            },
        }))
    }
}

fn write_edits(spans: &[RefSpan], out: &mut impl Sink) {
    out.varint(spans.len() as u64);
    spans.iter().for_each(|span| span.write(out));
}

fn read_edits(reader: &mut Reader, count: usize, own: Option<RunId>) -> Result<Vec<RefSpan>, Error> {
    let spans = (0..count).map(|_| RefSpan::read(reader, own)).collect::<Result<Vec<_>, _>>()?;
    if spans.iter().any(|span| span.last.run != spans[0].last.run) {
        return Err(Error::Malformed("a target names edits of several runs"));
    }
    Ok(spans)
}

impl Ref {
    #[inline(always)]
    fn write(&self, out: &mut impl Sink) {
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
    fn write(&self, out: &mut impl Sink) {
        self.last.write(out);
        out.varint(self.len.into());
    }

    #[inline(always)]
    fn read(reader: &mut Reader, own: Option<RunId>) -> Result<Self, Error> {
        let (last, len) = (Ref::read(reader, own)?, reader.u32()?);
        if len == 0 || len - 1 > last.n { Err(NOT_CANONICAL) } else { Ok(Self { last, len }) }
    }
}
