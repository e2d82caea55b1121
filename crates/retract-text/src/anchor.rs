//! Names for characters and operations that are equal on all replicas, and last whatever is written afterwards.
//!
//! A run and a number are not enough where a run forks, and the hash of an old change costs a block of rehashing. So a
//! name also holds a short digest of the operation itself.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use crate::checkout::{Standing, View};
use crate::codec::{Bytes, Sink};
use crate::history::History;
use crate::local::{ChainIx, Effect, Link, Op, RunIx, Slot};
use crate::rules::deleted;
use crate::{Document, Error, RunId, Size, Unit, Version};

/// An operation's digest reads this many of its characters.
const DIGESTED_CHARS: u32 = 32;
/// A cut's paste is looked for this many operations after it.
const PASTE_REACH: u32 = 200;
/// A stretch follows its words through so many cuts and pastes in a row.
const MOST_PASTES: usize = 16;

/// The side of its character on which an anchor stands. It stays there when text is typed at its offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Side {
    Before,
    After,
}

/// A position that follows its character through edits, moves, reverts and undos. Prints as URL-safe text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Anchor {
    /// Before no character is the end of the text, and after none is its start.
    slot: Option<(RunId, u32, u32)>,
    side: Side,
}

/// A stretch of text, which does not grow by typing at its edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AnchorRange {
    pub start: Anchor,
    pub end: Anchor,
}

impl Document {
    /// An anchor at a scalar offset of the present text, clamped to its end.
    pub fn anchor_at(&self, offset: usize, side: Side) -> Anchor {
        self.view().anchor_at(offset.min(self.size().chars as usize) as u32, side)
    }

    /// Where an anchor is now, also if its character is hidden. `None` if this replica lacks that character.
    pub fn offset_of(&self, anchor: &Anchor) -> Option<Size> {
        self.view().offset_of_anchor(anchor)
    }

    pub fn anchor_range(&self, range: Range<usize>) -> AnchorRange {
        let start = self.anchor_at(range.start, Side::Before);
        AnchorRange { start, end: if range.is_empty() { start } else { self.anchor_at(range.end, Side::After) } }
    }

    /// The same for a stretch of the text at a version, which must not be empty.
    pub fn anchor_range_at(
        &mut self,
        version: &Version,
        range: Range<usize>,
        unit: Unit,
    ) -> Result<AnchorRange, Error> {
        self.at(version, |view| {
            if range.end > view.size().get(unit) as usize {
                return Err(Error::BadSelection("that stretch goes past the end of the text"));
            }
            let anchor = |offset: usize, side| Some(view.anchor_at(view.scalar_offset(offset as u32, unit)?, side));
            let ends = anchor(range.start, Side::Before).zip(anchor(range.end, Side::After));
            ends.map(|(start, end)| AnchorRange { start, end })
                .ok_or(Error::BadSelection("that stretch splits a character"))
        })?
    }

    /// The start of a stretch's text at a version, up to `most` characters.
    pub fn words_at(&mut self, version: &Version, range: &AnchorRange, most: usize) -> Result<String, Error> {
        self.at(version, |view| {
            let [start, end] =
                [range.start, range.end].map(|it| view.offset_of_anchor(&it).map_or(0, |at| at.chars as usize));
            view.slice(start..end.clamp(start, start + most))
        })
    }

    /// It is empty if a move has put its end before its start.
    pub fn range_of(&self, range: &AnchorRange) -> Option<Range<Size>> {
        let start = self.offset_of(&range.start)?;
        Some(start..self.offset_of(&range.end)?.max(start))
    }

    /// Where some stretches are, each of which a run has named. Of one whose ends a move or its revert has parted since, that
    /// is the longer of the two pieces at its ends. One whose words were cut and pasted is at the paste.
    pub fn stretches_of(&self, ranges: &[(AnchorRange, RunId)]) -> Vec<Option<Range<Size>>> {
        let (view, history) = (self.view(), &self.history);
        let moves = Vec::from_iter(view.unskipped_moves().into_iter().map(|one| (view.ends_of(&one), one)));
        let stretch = |(range, run): &(AnchorRange, RunId)| {
            let (start, end) = (self.offset_of(&range.start)?, self.offset_of(&range.end)?);
            if let Some(pasted) = (start == end).then(|| view.pasted_stretch(range)).flatten() {
                return Some(pasted);
            }
            let naming = history.opening(history.find_run(*run).ok()?);
            let slots = [range.start, range.end].map(|it| history.slot_of(&it).filter(|_| range.start != range.end));
            // Where the piece at its start may end, and where that at its end may start.
            let (mut ends, mut starts) = (Vec::new(), Vec::new());
            for &(((at, len), other_end), ref one) in &moves {
                // Offsets say nothing of a hidden character, but they rule most moves out.
                let holds = [(start, slots[0]), (end, slots[1])].map(|(own, slot)| {
                    (at..=at + len).contains(&own) && slot.is_some_and(|slot| view.is_in_move(one, slot))
                });
                let stood =
                    || history.saw(naming, one.op) && view.standing_before(naming, one.op) == Standing::InEffect;
                if holds[0] != holds[1] && stood() != (view.standing(one.op) == Standing::InEffect) {
                    ends.extend(if holds[0] { vec![at + len] } else { vec![other_end, at] });
                    starts.extend(if holds[1] { vec![at] } else { vec![other_end, at + len] });
                }
            }
            let head = ends.into_iter().filter(|&seam| seam >= start).min().map(|seam| start..seam);
            let tail = starts.into_iter().filter(|&seam| seam <= end).max().map(|seam| seam..end);
            let longer = tail.into_iter().chain(head).max_by_key(|piece| piece.end - piece.start);
            Some(longer.unwrap_or(start..end.max(start)))
        };
        ranges.iter().map(stretch).collect()
    }
}

impl View<'_> {
    /// Where a stretch's words show, if they were cut and pasted as too little to be a move.
    fn pasted_stretch(self, range: &AnchorRange) -> Option<Range<Size>> {
        let mut ends = [self.history.slot_of(&range.start)?, self.history.slot_of(&range.end)?];
        (range.start != range.end).then_some(())?;
        for _ in 0..MOST_PASTES {
            let fragment = self.fragment(self.point_before(ends[0]).at);
            let cuts = self.marks().hiders(fragment.marks(), ends[0].n).map(|(_, op)| op);
            let mut cuts = Vec::from_iter(cuts.filter(|&op| self.standing(op) == Standing::InEffect));
            cuts.sort_by(|a, b| self.history.by_age(a, b));
            ends = cuts.into_iter().find_map(|cut| self.copies_in_paste(cut, ends))?;
            let stretch = self.offset_of(self.point_before(ends[0]))..self.offset_of(self.point_after(ends[1]));
            if stretch.start < stretch.end {
                return Some(stretch);
            }
        }
        None
    }

    /// Two characters of a cut, in the paste that named it.
    fn copies_in_paste(self, cut: Op, ends: [Slot; 2]) -> Option<[Slot; 2]> {
        let (history, held) = (self.history, self.history.chain(cut.chain));
        let mut pastes = Vec::new();
        held.each_effect(cut.seq..held.next_seq.min(cut.seq + PASTE_REACH), |seq, effect| {
            pastes.extend((effect == Effect::Op(Link::Judges, cut)).then_some(Op { seq, ..cut }));
        });
        let paste = pastes.into_iter().find(|&op| self.standing(op) == Standing::InEffect)?;
        let is_solid = |slot: &Slot| !history.char(*slot).is_whitespace();
        let taken = Vec::from_iter(history.effects(cut).iter().filter_map(deleted).flat_map(|it| it.each()));
        let [first, last] = ends.map(|end| taken.iter().position(|&it| it == end));
        let solid_among = |slots: &[Slot]| slots.iter().filter(|it| is_solid(it)).count();
        let (first, last) = (solid_among(&taken[..first?]), solid_among(&taken[..=last?]).checked_sub(1)?);
        let copies = Vec::from_iter(history.written(history.whole_edits(paste.into())).each().filter(is_solid));
        let words = taken.into_iter().filter(is_solid).map(|it| history.char(it));
        (first <= last && words.eq(copies.iter().map(|&it| history.char(it)))).then(|| [copies[first], copies[last]])
    }

    pub(crate) fn offset_of_anchor(self, anchor: &Anchor) -> Option<Size> {
        let history = self.history;
        let Some((run, n, tag)) = anchor.slot else {
            return Some(if anchor.side == Side::Before { self.size() } else { Size::default() });
        };
        let mut claims = history.claimants::<false>(history.find_run(run).ok()?, n).map(|chain| Slot { chain, n });
        let slot = claims.find(|&slot| history.tag(history.writer(slot)) == tag)?;
        Some(self.offset_of(if anchor.side == Side::Before { self.point_before(slot) } else { self.point_after(slot) }))
    }

    pub(crate) fn anchor_at(&self, offset: u32, side: Side) -> Anchor {
        let beside = if side == Side::Before { Some(offset) } else { offset.checked_sub(1) };
        match beside.filter(|&offset| offset < self.size().chars) {
            Some(offset) => self.history.anchor(self.slot_at(offset).0, side),
            None => Anchor { slot: None, side },
        }
    }
}

impl History {
    pub fn anchor(&self, slot: Slot, side: Side) -> Anchor {
        Anchor { slot: Some((self.chain(slot.chain).name, slot.n, self.tag(self.writer(slot)))), side }
    }

    pub fn slot_of(&self, anchor: &Anchor) -> Option<Slot> {
        let (run, n, tag) = anchor.slot?;
        let mut claims = self.claimants::<false>(self.find_run(run).ok()?, n).map(|chain| Slot { chain, n });
        claims.find(|&slot| self.tag(self.writer(slot)) == tag)
    }

    fn claimants<const OF_OPS: bool>(&self, run: RunIx, n: u32) -> impl Iterator<Item = ChainIx> {
        self.run(run).chains.iter().copied().filter(move |&chain| self.chain(chain).numbers::<OF_OPS>().contains(&n))
    }

    /// The operation with this number and [`Self::tag`].
    pub fn tagged(&self, run: RunIx, seq: u32, tag: u32) -> Option<Op> {
        self.claimants::<true>(run, seq).map(|chain| Op { chain, seq }).find(|&op| self.tag(op) == tag)
    }

    /// Tells an operation from the others with its number. Only where forks wrote the very same at the same time does
    /// it depend on them, and cost their hashes.
    pub fn tag(&self, op: Op) -> u32 {
        let (digest, held) = (self.digest(op), self.chain(op.chain));
        let is_earlier_twin = |&chain: &ChainIx| {
            chain != op.chain && self.digest(Op { chain, ..op }) == digest && self.fork_order(chain, op.chain).is_lt()
        };
        digest.wrapping_add(self.claimants::<true>(held.run, op.seq).filter(is_earlier_twin).count() as u32)
    }

    fn digest(&self, op: Op) -> u32 {
        let (held, written, mut bytes) = (self.chain(op.chain), self.written(op.into()), Bytes::new());
        [op.seq, self.clock(op), written.start, written.len()].into_iter().for_each(|n| bytes.varint(n.into()));
        written.each().take(DIGESTED_CHARS as usize).for_each(|slot| bytes.varint(self.char(slot).into()));
        let mut spot = (!written.is_empty()).then(|| held.origins(op.chain, written.start).left).flatten();
        held.each_effect(op.seq..op.seq + 1, |_, effect| {
            if let Effect::Delete(slots) = effect {
                spot = spot.or(Some(slots.first()));
            }
        });
        if let Some(slot) = spot {
            [self.chain(slot.chain).name.0, slot.n.into()].into_iter().for_each(|n| bytes.varint(n));
        }
        short_digest(&bytes)
    }
}

pub(crate) fn short_digest(bytes: &[u8]) -> u32 {
    u32::from_be_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl fmt::Display for Anchor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.slot, self.side) {
            (None, Side::Before) => f.write_str("end"),
            (None, Side::After) => f.write_str("start"),
            (Some((run, n, tag)), Side::Before) => write!(f, "{run}-{n}-{tag:08x}"),
            (Some((run, n, tag)), Side::After) => write!(f, "{run}-{n}-{tag:08x}-after"),
        }
    }
}

impl FromStr for Anchor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let slot =
            |run: &str, n: &str, tag| Some((run.parse().ok()?, n.parse().ok()?, u32::from_str_radix(tag, 16).ok()?));
        let parse = || {
            Some(match text.split('-').collect::<Vec<_>>()[..] {
                ["end"] => Self { slot: None, side: Side::Before },
                ["start"] => Self { slot: None, side: Side::After },
                [run, n, tag] => Self { slot: Some(slot(run, n, tag)?), side: Side::Before },
                [run, n, tag, "after"] => Self { slot: Some(slot(run, n, tag)?), side: Side::After },
                _ => return None,
            })
        };
        parse().ok_or(Error::Malformed("not an anchor"))
    }
}
