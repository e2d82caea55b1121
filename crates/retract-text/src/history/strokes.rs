//! A chain's operations by rows of keystrokes, and the packed form in which they are stored and lie idle.

use ecow::EcoVec;

use super::guide::Guide;
use super::starts::Starts;
use crate::Error;
use crate::codec::{Reader, Sink, delta, undo_delta};
use crate::local::{Aside, ChainIx, Effect, Link, Op, Payload, Slot, Slots};
use crate::snug::leave_room;

/// Stands for a missing origin, since `Option<Slot>` would make every stroke larger.
pub(crate) const NO_SLOT: Slot = Slot { chain: u32::MAX, n: 0 };

pub(crate) const SOFT_EFFECTS: [Effect; 2] =
    [Effect::Number(Link::Aside, Aside::Upkeep as u32), Effect::Number(Link::Soft, 1)];

/// Operations from `seq` up to the next stroke. The fields describe the first; the others just carry on from it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stroke {
    pub seq: u32,
    /// How many characters the run had written before it.
    pub n: u32,
    pub body: Body,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Body {
    Insert {
        row: Row,
        continues: bool,
        replaces: bool,
        left: Slot,
        right: Slot,
    },
    /// Each operation deletes one slot, the neighbour in its chain of the one before.
    Erase {
        continues: bool,
        forward: bool,
        first: Slot,
    },
    /// One operation that is a soft space, with the [`SOFT_EFFECTS`] and a lean of at most one.
    Soft {
        leans: bool,
        left: Slot,
        right: Slot,
    },
    /// One operation, whose effects are `start..end` of the chain's.
    General {
        continues: bool,
        replaces: bool,
        /// One of those [binds](Effect::binds).
        binds: bool,
        left: Slot,
        start: u32,
        end: u32,
    },
}

/// How the characters of an insertion came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Row {
    /// In one operation.
    Paste,
    /// In one each, and all but perhaps the first continue.
    Typing,
    /// In one each, and none continues.
    Judged,
}

impl Stroke {
    /// That flag of one of its operations.
    pub fn continues(&self, seq: u32) -> bool {
        match self.body {
            Body::Insert { row: Row::Judged, .. } => false,
            _ if seq > self.seq => true,
            Body::Insert { continues, .. } | Body::Erase { continues, .. } | Body::General { continues, .. } => {
                continues
            }
            Body::Soft { .. } => false,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Strokes {
    pub list: EcoVec<Stroke>,
    pub effects: EcoVec<Effect>,
    /// To `list`. The first counts from the chain's first operation.
    pub by_seq: Starts,
    pub by_char: Guide,
}

/// The numbers of an operation and of the first character that it may write.
pub(crate) type Numbers = (u32, u32);

// A stroke's kind is in the low two bits of its first byte, below these flags.
const TYPING: u8 = 0;
const PASTE: u8 = 1;
const ERASE: u8 = 2;
const GENERAL: u8 = 3;
const CONTINUES: u8 = 4;
/// For an erasure, that it goes forward.
const REPLACES: u8 = 8;
const HAS_LEFT: u8 = 16;
const HAS_RIGHT: u8 = 32;
/// The right origin is the slot that its chain wrote after the left.
const RIGHT_IS_NEXT: u8 = 64;

/// In place of all those: the stroke is a soft space, or else typing after the character that its chain wrote last.
const SHORT_FORM: u8 = 128;
const SOFT_SPACE: u8 = 64;
const LEANS: u8 = 1;
/// For the typing, with its length, or zero if that follows.
const JUDGED: u8 = 1;
const SHORT_LENGTH: u8 = 0x38;

// The tags of effects that take less room than under their own.
/// Plus the number of an aside.
const ASIDE: u8 = 32;
/// Plus the tag of an effect that names an earlier operation of its own chain, by how much earlier.
const OWN_OP: u8 = 64;
/// A keep that names its last slot. That is near the key before it and the key after.
const KEEP_BY_LAST: u8 = 96;

const DAMAGED: Error = Error::Malformed("a snapshot's strokes are damaged");

/// What a stroke's names are stored as differences from.
struct Near {
    /// The slots last named in two chains.
    slots: [(u32, u32); 2],
    chain: ChainIx,
    own: Numbers,
}

impl Near {
    fn new(chain: ChainIx) -> Self {
        Self { slots: Default::default(), chain, own: (0, 0) }
    }

    /// The character that its chain wrote last.
    #[inline(always)]
    fn newest(&self) -> Slot {
        Slot { chain: self.chain, n: self.own.1.wrapping_sub(1) }
    }

    fn write(&mut self, slot: Slot, out: &mut Vec<u8>) {
        let known = self.slots.iter().position(|(chain, _)| *chain == slot.chain);
        let from_known = known.map(|index| delta(slot.n, self.slots[index].1) << 2 | index as u64);
        let back = self.newest().n.checked_sub(slot.n).filter(|_| slot.chain == self.chain);
        match (back.map(|back| u64::from(back) << 2 | 3), from_known) {
            (Some(back), Some(known)) if back > 4 * known.max(16) => out.varint(known),
            (Some(packed), _) | (None, Some(packed)) => out.varint(packed),
            (None, None) => [delta(slot.chain, self.slots[0].0) << 2 | 2, slot.n.into()]
                .into_iter()
                .for_each(|value| out.varint(value)),
        }
        self.note(slot);
    }

    #[inline(always)]
    fn read(&mut self, from: &mut Reader) -> Result<Slot, Error> {
        let packed = from.varint()?;
        let (index, difference) = (packed as usize & 3, (packed >> 2) as u32);
        let slot = match self.slots.get(index) {
            Some(&(chain, n)) => Slot { chain, n: undo_delta(difference, n) },
            None if index == 2 => Slot { chain: undo_delta(difference, self.slots[0].0), n: from.u32()? },
            None => Slot { chain: self.chain, n: self.newest().n.wrapping_sub(difference) },
        };
        self.note(slot);
        if slot.n < u32::MAX && slot.chain < u32::MAX { Ok(slot) } else { Err(DAMAGED) }
    }

    #[inline(always)]
    fn note(&mut self, slot: Slot) {
        self.slots = [(slot.chain, slot.n), self.slots[usize::from(slot.chain == self.slots[0].0)]];
    }
}

fn origin_flags(left: Slot, right: Slot) -> u8 {
    let is_next = left != NO_SLOT && right == Slot { n: left.n + 1, ..left };
    let flags = [(left != NO_SLOT, HAS_LEFT), (right != NO_SLOT, HAS_RIGHT), (is_next, RIGHT_IS_NEXT)];
    flags.into_iter().fold(0, |all, (set, flag)| if set { all | flag } else { all })
}

fn pack_origins(left: Slot, right: Slot, near: &mut Near, out: &mut Vec<u8>) {
    let named = [left, right].into_iter().take(if origin_flags(left, right) & RIGHT_IS_NEXT == 0 { 2 } else { 1 });
    named.filter(|slot| *slot != NO_SLOT).for_each(|slot| near.write(slot, out));
}

#[inline(always)]
fn unpack_origins(flags: u8, from: &mut Reader, near: &mut Near) -> Result<(Slot, Slot), Error> {
    let left = if flags & HAS_LEFT != 0 { near.read(from)? } else { NO_SLOT };
    Ok(match (flags & HAS_RIGHT != 0, flags & RIGHT_IS_NEXT != 0) {
        (false, _) => (left, NO_SLOT),
        (true, false) => (left, near.read(from)?),
        (true, true) => (left, Slot { n: left.n + 1, ..left }),
    })
}

impl Strokes {
    /// One's effects as they are stored. Plain typing and erasing have none.
    #[inline(always)]
    pub fn effects_of(&self, stroke: &Stroke) -> &[Effect] {
        match stroke.body {
            Body::General { start, end, .. } => &self.effects[start as usize..end as usize],
            Body::Soft { .. } => &SOFT_EFFECTS,
            Body::Insert { .. } | Body::Erase { .. } => &[],
        }
    }

    /// `end` is where the last stroke ends.
    pub fn pack(&self, chain: ChainIx, end: Numbers) -> Box<[u8]> {
        let (mut out, mut near) = (Vec::with_capacity(6 * self.list.len()), Near::new(chain));
        out.varint(self.list.len() as u64);
        for (index, stroke) in self.list.iter().enumerate() {
            let (seq, n) = self.list.get(index + 1).map_or(end, |next| (next.seq, next.n));
            near.own = (stroke.seq, stroke.n);
            let (kind, continues, replaces, left, right) = match stroke.body {
                Body::Soft { leans, left, right } => {
                    out.byte(SHORT_FORM | SOFT_SPACE | origin_flags(left, right) >> 1 | (u8::from(leans) * LEANS));
                    pack_origins(left, right, &mut near, &mut out);
                    continue;
                }
                Body::Insert { row, continues, replaces: false, left, right: NO_SLOT }
                    if left == near.newest() && row != Row::Paste =>
                {
                    let short = if n - stroke.n < 8 { (n - stroke.n) as u8 } else { 0 };
                    let flags = (u8::from(continues) * CONTINUES) | (u8::from(row == Row::Judged) * JUDGED);
                    out.byte(SHORT_FORM | flags | short << 3);
                    (short == 0).then(|| out.varint((n - stroke.n).into()));
                    continue;
                }
                Body::Insert { row, continues, replaces, left, right } => {
                    (if row == Row::Paste { PASTE } else { TYPING }, continues, replaces, left, right)
                }
                Body::Erase { continues, forward, first } => (ERASE, continues, forward, first, NO_SLOT),
                Body::General { continues, replaces, left, .. } => (GENERAL, continues, replaces, left, NO_SLOT),
            };
            let flags = (u8::from(continues) * CONTINUES) | (u8::from(replaces) * REPLACES);
            out.byte(kind | flags | origin_flags(left, right));
            if let Body::Insert { row: Row::Judged, .. } = stroke.body {
                out.byte(0);
            }
            out.varint(if kind == ERASE { seq - stroke.seq } else { n - stroke.n }.into());
            pack_origins(left, right, &mut near, &mut out);
            if let Body::General { start, end, .. } = stroke.body {
                out.varint((end - start).into());
                self.effects[start as usize..end as usize]
                    .iter()
                    .for_each(|effect| pack_effect(*effect, &mut near, &mut out));
            }
        }
        out.into()
    }

    /// Checks that the strokes lead from `start` to `end`, but not that what they name exists.
    pub fn unpack(bytes: &[u8], chain: ChainIx, (mut seq, mut n): Numbers, end: Numbers) -> Result<Self, Error> {
        let (mut from, mut near) = (Reader::new(bytes), Near::new(chain));
        let count = from.count()?;
        let mut strokes =
            Self { list: EcoVec::with_capacity(count), effects: EcoVec::with_capacity(count / 2), ..Self::default() };
        for _ in 0..count {
            near.own = (seq, n);
            let (body, (ops, chars)) = strokes.unpack_stroke(&mut from, &mut near)?;
            strokes.list.push(Stroke { seq, n, body });
            (seq, n) = seq.checked_add(ops).zip(n.checked_add(chars)).ok_or(DAMAGED)?;
        }
        if count == 0 || (seq, n) != end || !from.is_empty() {
            return Err(DAMAGED);
        }
        leave_room(&mut strokes.effects, 0);
        strokes.list.iter().for_each(|stroke| strokes.by_seq.push(stroke.seq - strokes.list[0].seq));
        Ok(strokes)
    }

    /// A stroke, and how many operations and characters it holds.
    #[inline(always)]
    fn unpack_stroke(&mut self, from: &mut Reader, near: &mut Near) -> Result<(Body, Numbers), Error> {
        let flags = from.byte()?;
        if flags & SHORT_FORM != 0 {
            return unpack_short(flags, from, near);
        }
        let (len, continues, replaces) = (from.u32()?, flags & CONTINUES != 0, flags & REPLACES != 0);
        // A zero comes before the length of a row in which none continues.
        let (row, len) = if flags & 3 == TYPING && len == 0 { (Row::Judged, from.u32()?) } else { (Row::Typing, len) };
        let (left, right) = unpack_origins(flags, from, near)?;
        match (flags & 3, len) {
            (GENERAL, _) => {
                let start = self.effects.len() as u32;
                for _ in 0..from.count()? {
                    self.effects.push(unpack_effect(from, near)?);
                }
                let binds = self.effects[start as usize..].iter().any(|effect| effect.binds());
                Ok((
                    Body::General { continues, replaces, binds, left, start, end: self.effects.len() as u32 },
                    (1, len),
                ))
            }
            (TYPING, 1..) => Ok((Body::Insert { row, continues, replaces, left, right }, (len, len))),
            (PASTE, 1..) => Ok((Body::Insert { row: Row::Paste, continues, replaces, left, right }, (1, len))),
            (ERASE, 1..) if if replaces { left.n.checked_add(len).is_some() } else { len - 1 <= left.n } => {
                Ok((Body::Erase { continues, forward: replaces, first: left }, (len, 0)))
            }
            _ => Err(DAMAGED),
        }
    }
}

#[inline(always)]
fn unpack_short(flags: u8, from: &mut Reader, near: &mut Near) -> Result<(Body, Numbers), Error> {
    if flags & SOFT_SPACE != 0 {
        let (left, right) = unpack_origins(flags << 1, from, near)?;
        return Ok((Body::Soft { leans: flags & LEANS != 0, left, right }, (1, 1)));
    }
    let len = if flags & SHORT_LENGTH == 0 { from.u32()? } else { u32::from(flags & SHORT_LENGTH) >> 3 };
    let (continues, left) = (flags & CONTINUES != 0, near.newest());
    let row = if flags & JUDGED == 0 { Row::Typing } else { Row::Judged };
    let body = Body::Insert { row, continues, replaces: false, left, right: NO_SLOT };
    if len > 0 { Ok((body, (len, len))) } else { Err(DAMAGED) }
}

fn pack_effect(effect: Effect, near: &mut Near, out: &mut Vec<u8>) {
    let (kind, slot, values): (u8, _, &[u32]) = match effect {
        Effect::Number(Link::Aside, aside @ ..32) => (ASIDE + aside as u8, None, &[]),
        Effect::Op(link, op) if op.chain == near.chain && op.seq < near.own.0 => {
            (OWN_OP + link as u8, None, &[near.own.0 - op.seq])
        }
        Effect::Delete(slots) => (0, Some(slots.first()), &[slots.len()]),
        Effect::Cover(slots) => (1, Some(slots.first()), &[slots.len()]),
        Effect::Keep(slots) => (KEEP_BY_LAST, Some(slots.last()), &[slots.len()]),
        Effect::Right(slot) => (3, Some(slot), &[]),
        Effect::Inherit(op) => (4, None, &[op.chain, op.seq]),
        Effect::Excuse(op) => (5, None, &[op.chain, op.seq]),
        Effect::Level { target, level } => (6, None, &[target, level]),
        Effect::Attribute(index) => (7, None, &[index]),
        Effect::Close { time_ms: [high, low] } => (8, None, &[high, low]),
        Effect::Settles(index) => (9, None, &[index]),
        Effect::Op(link, op) => (link as u8, None, &[op.chain, op.seq]),
        Effect::Slot(link, slot) => (link as u8, Some(slot), &[]),
        Effect::Target(link, number) | Effect::Number(link, number) => (link as u8, None, &[number]),
    };
    out.byte(kind);
    values.iter().for_each(|&value| out.varint(value.into()));
    slot.into_iter().for_each(|slot| near.write(slot, out));
}

#[inline(always)]
fn unpack_effect(from: &mut Reader, near: &mut Near) -> Result<Effect, Error> {
    Ok(match from.byte()? {
        kind @ 0..=2 => {
            let (len, Slot { chain, n }) = (from.u32()?, near.read(from)?);
            let slots = Slots { chain, start: n, end: n.checked_add(len).ok_or(DAMAGED)? };
            match kind {
                0 => Effect::Delete(slots),
                1 => Effect::Cover(slots),
                _ => Effect::Keep(slots),
            }
        }
        KEEP_BY_LAST => {
            let (len, Slot { chain, n }) = (from.u32()?, near.read(from)?);
            Effect::Keep(Slots { chain, start: (n + 1).checked_sub(len).ok_or(DAMAGED)?, end: n + 1 })
        }
        3 => Effect::Right(near.read(from)?),
        4 => Effect::Inherit(Op { chain: from.u32()?, seq: from.u32()? }),
        5 => Effect::Excuse(Op { chain: from.u32()?, seq: from.u32()? }),
        6 => Effect::Level { target: from.u32()?, level: from.u32()? },
        7 => Effect::Attribute(from.u32()?),
        8 => Effect::Close { time_ms: [from.u32()?, from.u32()?] },
        9 => Effect::Settles(from.u32()?),
        tag @ ASIDE..OWN_OP => Effect::Number(Link::Aside, (tag - ASIDE).into()),
        tag @ OWN_OP.. => match (Link::from_tag((tag - OWN_OP).into()), near.own.0.checked_sub(from.u32()?)) {
            (Some((link, Payload::Op)), Some(seq)) => Effect::Op(link, Op { chain: near.chain, seq }),
            _ => return Err(DAMAGED),
        },
        tag => match Link::from_tag(tag.into()).ok_or(DAMAGED)? {
            (link, Payload::Op) => Effect::Op(link, Op { chain: from.u32()?, seq: from.u32()? }),
            (link, Payload::Slot) => Effect::Slot(link, near.read(from)?),
            (link, Payload::Target) => Effect::Target(link, from.u32()?),
            (link, Payload::Number) => Effect::Number(link, from.u32()?),
        },
    })
}
