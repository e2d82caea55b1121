//! A chain's operations by rows of keystrokes, and the packed form in which they are stored and lie idle.

use crate::Error;
use crate::codec::{Reader, Sink, delta, undo_delta};
use crate::finger::Finger;
use crate::local::{Effect, Link, Op, Payload, Slot, Slots};

/// Stands for a missing origin, since `Option<Slot>` would make every stroke larger.
pub(crate) const NO_SLOT: Slot = Slot { chain: u32::MAX, n: 0 };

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
    /// With `typing`, each operation inserts one character. Otherwise one operation inserts them all.
    Insert { typing: bool, continues: bool, replaces: bool, left: Slot, right: Slot },
    /// Each operation deletes one slot, the neighbour in its chain of the one before.
    Erase { continues: bool, forward: bool, first: Slot },
    /// One operation, whose effects are `start..end` of the chain's.
    General { continues: bool, replaces: bool, left: Slot, start: u32, end: u32 },
}

impl Stroke {
    /// That flag of its first operation. The others all have it.
    pub fn continues(&self) -> bool {
        let (Body::Insert { continues, .. } | Body::Erase { continues, .. } | Body::General { continues, .. }) =
            self.body;
        continues
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Strokes {
    pub list: Vec<Stroke>,
    pub effects: Vec<Effect>,
    pub finger: Finger,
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

const DAMAGED: Error = Error::Malformed("a snapshot's strokes are damaged");

/// The slots last named in two chains. The next is usually near one of them.
#[derive(Default)]
struct Near([(u32, u32); 2]);

impl Near {
    fn write(&mut self, slot: Slot, out: &mut Vec<u8>) {
        let known = self.0.iter().position(|(chain, _)| *chain == slot.chain);
        match known {
            Some(index) => out.varint(delta(slot.n, self.0[index].1) << 2 | index as u64),
            None => {
                [delta(slot.chain, self.0[0].0) << 2 | 2, slot.n.into()].into_iter().for_each(|value| out.varint(value))
            }
        }
        self.note(slot, known == Some(0));
    }

    #[inline(always)]
    fn read(&mut self, from: &mut Reader) -> Result<Slot, Error> {
        let packed = from.varint()?;
        let (index, difference) = (packed as usize & 3, (packed >> 2) as u32);
        let slot = match self.0.get(index) {
            Some(&(chain, n)) => Slot { chain, n: undo_delta(difference, n) },
            None => Slot { chain: undo_delta(difference, self.0[0].0), n: from.u32()? },
        };
        self.note(slot, index == 0);
        if slot.n < u32::MAX && slot.chain < u32::MAX { Ok(slot) } else { Err(DAMAGED) }
    }

    #[inline(always)]
    fn note(&mut self, slot: Slot, same_chain: bool) {
        self.0 = [(slot.chain, slot.n), self.0[usize::from(same_chain)]];
    }
}

impl Strokes {
    /// `end` is where the last stroke ends.
    pub fn pack(&self, end: Numbers) -> Box<[u8]> {
        let (mut out, mut near) = (Vec::with_capacity(6 * self.list.len()), Near::default());
        out.varint(self.list.len() as u64);
        for (index, stroke) in self.list.iter().enumerate() {
            let (seq, n) = self.list.get(index + 1).map_or(end, |next| (next.seq, next.n));
            let (kind, continues, replaces, left, right) = match stroke.body {
                Body::Insert { typing, continues, replaces, left, right } => {
                    (if typing { TYPING } else { PASTE }, continues, replaces, left, right)
                }
                Body::Erase { continues, forward, first } => (ERASE, continues, forward, first, NO_SLOT),
                Body::General { continues, replaces, left, .. } => (GENERAL, continues, replaces, left, NO_SLOT),
            };
            let is_next = left != NO_SLOT && right == Slot { n: left.n + 1, ..left };
            let flags = [continues, replaces, left != NO_SLOT, right != NO_SLOT, is_next];
            let bits = flags.into_iter().zip([CONTINUES, REPLACES, HAS_LEFT, HAS_RIGHT, RIGHT_IS_NEXT]);
            out.byte(bits.filter(|(set, _)| *set).fold(kind, |byte, (_, bit)| byte | bit));
            out.varint(if kind == ERASE { seq - stroke.seq } else { n - stroke.n }.into());
            let named = [left, right].into_iter().take(2 - usize::from(is_next));
            named.filter(|slot| *slot != NO_SLOT).for_each(|slot| near.write(slot, &mut out));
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
    pub fn unpack(bytes: &[u8], (mut seq, mut n): Numbers, end: Numbers) -> Result<Self, Error> {
        let (mut from, mut near) = (Reader::new(bytes), Near::default());
        let count = from.count()?;
        let mut strokes =
            Self { list: Vec::with_capacity(count), effects: Vec::with_capacity(count / 2), ..Self::default() };
        for _ in 0..count {
            let (body, (ops, chars)) = strokes.unpack_stroke(&mut from, &mut near)?;
            strokes.list.push(Stroke { seq, n, body });
            (seq, n) = seq.checked_add(ops).zip(n.checked_add(chars)).ok_or(DAMAGED)?;
        }
        if count > 0 && (seq, n) == end && from.is_empty() { Ok(strokes) } else { Err(DAMAGED) }
    }

    /// A stroke, and how many operations and characters it holds.
    #[inline(always)]
    fn unpack_stroke(&mut self, from: &mut Reader, near: &mut Near) -> Result<(Body, Numbers), Error> {
        let (flags, len) = (from.byte()?, from.u32()?);
        let has = |flag| flags & flag != 0;
        let (continues, replaces) = (has(CONTINUES), has(REPLACES));
        let left = if has(HAS_LEFT) { near.read(from)? } else { NO_SLOT };
        let right = match (has(HAS_RIGHT), has(RIGHT_IS_NEXT)) {
            (false, _) => NO_SLOT,
            (true, false) => near.read(from)?,
            (true, true) => Slot { n: left.n + 1, ..left },
        };
        match (flags & 3, len) {
            (GENERAL, _) => {
                let start = self.effects.len() as u32;
                for _ in 0..from.count()? {
                    self.effects.push(unpack_effect(from, near)?);
                }
                Ok((Body::General { continues, replaces, left, start, end: self.effects.len() as u32 }, (1, len)))
            }
            (TYPING, 1..) => Ok((Body::Insert { typing: true, continues, replaces, left, right }, (len, len))),
            (PASTE, 1..) => Ok((Body::Insert { typing: false, continues, replaces, left, right }, (1, len))),
            (ERASE, 1..) if if replaces { left.n.checked_add(len).is_some() } else { len - 1 <= left.n } => {
                Ok((Body::Erase { continues, forward: replaces, first: left }, (len, 0)))
            }
            _ => Err(DAMAGED),
        }
    }
}

fn pack_effect(effect: Effect, near: &mut Near, out: &mut Vec<u8>) {
    let (kind, slot, values): (u8, _, &[u32]) = match effect {
        Effect::Delete(slots) => (0, Some(slots.first()), &[slots.len()]),
        Effect::Cover(slots) => (1, Some(slots.first()), &[slots.len()]),
        Effect::Keep(slots) => (2, Some(slots.first()), &[slots.len()]),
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
        3 => Effect::Right(near.read(from)?),
        4 => Effect::Inherit(Op { chain: from.u32()?, seq: from.u32()? }),
        5 => Effect::Excuse(Op { chain: from.u32()?, seq: from.u32()? }),
        6 => Effect::Level { target: from.u32()?, level: from.u32()? },
        7 => Effect::Attribute(from.u32()?),
        8 => Effect::Close { time_ms: [from.u32()?, from.u32()?] },
        9 => Effect::Settles(from.u32()?),
        tag => match Link::from_tag(tag.into()).ok_or(DAMAGED)? {
            (link, Payload::Op) => Effect::Op(link, Op { chain: from.u32()?, seq: from.u32()? }),
            (link, Payload::Slot) => Effect::Slot(link, near.read(from)?),
            (link, Payload::Target) => Effect::Target(link, from.u32()?),
            (link, Payload::Number) => Effect::Number(link, from.u32()?),
        },
    })
}
