//! Moves and their markers, as the rules and the reports see them.

use smallvec::SmallVec;

use super::arrangement::{Arrangement, Fate, NOBODY, Placed};
use super::{OpSet, Standing, View};
use crate::local::{Link, Op, Ops, Slot};

#[derive(Clone, Debug)]
pub(crate) struct Move {
    pub op: Op,
    /// What it moved shows directly before this marker.
    pub to: Slot,
    /// The opening and the closing marker of each part, in the order in which they show.
    pub parts: SmallVec<[(Slot, Slot); 1]>,
    pub fate: Fate,
}

/// Names the part of a move that owns a slot, or that none does. It means nothing on another replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Owner(u32);

/// One of some markers in shown order.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Marker {
    pub slot: Slot,
    pub owner: Owner,
    /// What it is to its move, and that move's first opening marker.
    pub role: Option<(Link, Slot)>,
    pub bounds: Option<Bounds>,
}

/// A marker's place at one end of the text that a move has brought, or would take if it applied.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    pub opens: bool,
    pub applies: bool,
    /// The marker at the other end, if it is among these.
    pub other: Option<usize>,
}

impl Arrangement {
    fn describe(&self, one: &Placed) -> Move {
        let marker = |piece| self.pieces.marker(piece);
        let parts = one.parts.iter().map(|part| (marker(part.start), marker(part.end))).collect();
        Move { op: one.op, to: marker(one.to), parts, fate: one.fate }
    }
}

impl View<'_> {
    fn moves_where(self, wanted: impl Fn(&Placed) -> bool) -> Vec<Move> {
        let Some(arrangement) = &self.arrangement else { return Vec::new() };
        let present = arrangement.moves.iter().filter(|one| wanted(one) && self.standing(one.op) != Standing::Absent);
        let mut moves: Vec<Move> = present.map(|one| arrangement.describe(one)).collect();
        moves.sort_by(|a, b| self.history.by_age(&a.op, &b.op));
        moves
    }

    /// The moves among some operations, oldest first.
    pub fn moves_of(self, ops: Ops) -> Vec<Move> {
        self.moves_where(|one| ops.overlap(one.op.into()) > 0)
    }

    /// The moves in effect that would put text inside itself, oldest first.
    pub fn skipped_moves(self) -> Vec<Move> {
        self.moves_where(|one| one.fate == Fate::Skipped)
    }

    /// Those that apply or are not in effect, oldest first.
    pub fn unskipped_moves(self) -> Vec<Move> {
        self.moves_where(|one| one.fate != Fate::Skipped)
    }

    /// Whether a slot, hidden or not, is in the text that a move has brought, or would take if it applied.
    pub fn is_in_move(self, one: &Move, slot: Slot) -> bool {
        let order = |slot| self.order(self.point_before(slot));
        let holds = |&(start, end): &(Slot, Slot)| (order(start)..order(end)).contains(&order(slot));
        match one.fate {
            Fate::Applied => one.parts.first().is_some_and(|first| holds(&(first.0, one.to))),
            Fate::Resting | Fate::Skipped => one.parts.iter().any(holds),
        }
    }

    /// Oldest first.
    pub fn applied_moves(self) -> Vec<Move> {
        self.moves_where(|one| one.fate == Fate::Applied)
    }

    /// The moves that would be skipped if just those were in effect that a test accepts.
    pub fn skipped_if(self, in_effect: impl Fn(Op) -> bool) -> Vec<Op> {
        let Some(mut arrangement) = self.arrangement.clone() else { return Vec::new() };
        arrangement.stale = true;
        arrangement.arrange(self.history, in_effect);
        arrangement.moves.iter().filter(|one| one.fate == Fate::Skipped).map(|one| one.op).collect()
    }

    /// Pairs of one of the `wanted` moves and another that opens inside it and so has taken some of its text.
    pub fn overtaken(self, wanted: impl Fn(Op, Fate) -> bool) -> Vec<(Op, Move)> {
        let (Some(all), mut pairs) = (&self.arrangement, Vec::new()) else { return Vec::new() };
        for one in all.moves.iter().filter(|one| wanted(one.op, one.fate)) {
            for part in &one.parts {
                let owners = part
                    .clone()
                    .filter(|&piece| all.pieces.size(piece).chars > 0)
                    .map(|piece| all.owners[piece as usize]);
                let takers = owners.filter(|&owner| owner > part.start).filter_map(|owner| all.user(owner));
                pairs.extend(takers.filter(|taker| taker.op != one.op).map(|taker| (one.op, taker)));
            }
        }
        pairs.sort_by(|a, b| self.history.by_age(&a.0, &b.0).then_with(|| self.history.by_age(&a.1.op, &b.1.op)));
        pairs.dedup_by_key(|(own, taker)| (*own, taker.op));
        pairs.into_iter().map(|(own, taker)| (own, all.describe(taker))).collect()
    }

    /// The owner of a slot, or of the very start.
    pub fn owner(&self, slot: Option<Slot>) -> Owner {
        let owned = self.arrangement.as_ref().zip(slot);
        Owner(owned.map_or(NOBODY, |(all, slot)| all.owners[self.tree.piece_of(self.tree.find(slot)) as usize]))
    }

    /// The marker that follows a slot in the slot order, if a move has parted the two.
    pub fn marker_parted_from(&self, slot: Slot) -> Option<Slot> {
        let at = self
            .arrangement
            .as_ref()
            .map(|_| self.tree.find(slot))
            .filter(|&at| self.tree.get(at).slots.last() == slot)?;
        let mut later = std::iter::successors(self.tree.next(at), |&at| self.tree.next(at)).map(|at| self.tree.get(at));
        let next = later.find(|it| it.slots.start < self.standings[it.slots.chain as usize].cut_char)?.slots.first();
        (self.owner(Some(next)) != self.owner(Some(slot))).then_some(next)
    }

    /// Whether no marker lies between two slots, so that no move has parted them.
    pub fn are_in_one_piece(&self, slots: [Slot; 2]) -> bool {
        let piece = |index: usize| self.tree.piece_of(self.tree.find(slots[index]));
        !self.has_moves() || piece(0) == piece(1)
    }

    /// Whether a move has taken just one of two characters.
    pub fn has_moved_apart(&self, left: Slot, right: Slot) -> bool {
        let markers = self.markers_between(Some(left), Some(right));
        markers.iter().any(|it| it.bounds.is_some_and(|bounds| bounds.applies && bounds.other.is_none()))
    }

    /// One marker, with no other end.
    pub fn marker(&self, slot: Slot) -> Option<Marker> {
        let before = self.stretch_before(self.point_before(slot), &OpSet::EMPTY).map(|it| it.slots.last());
        self.markers_between(before, Some(slot)).pop()
    }

    /// The markers that are not absent between two characters, or the ends of the text.
    #[inline]
    pub fn markers_between(&self, left: Option<Slot>, right: Option<Slot>) -> Vec<Marker> {
        let Some(arrangement) = &self.arrangement else { return Vec::new() };
        let pieces = &arrangement.pieces;
        let rank_of = |slot| pieces.rank(self.tree.piece_of(self.tree.find(slot)));
        let ranks = left.map_or(0, rank_of) + 1..right.map_or(pieces.shown().len() as u32 - 1, rank_of) + 1;
        let is_present = |slot: Slot| slot.n < self.standings[slot.chain as usize].cut_char;
        let (mut markers, mut indices) = (Vec::new(), Vec::new());
        for &piece in ranks.clone().map(|rank| &pieces.shown()[rank as usize]) {
            let (slot, owner) = (pieces.marker(piece), Owner(arrangement.owners[piece as usize]));
            indices.push(is_present(slot).then_some(markers.len()));
            markers.extend(is_present(slot).then_some(Marker { slot, owner, role: None, bounds: None }));
        }
        let index = |piece| *indices.get(pieces.rank(piece).wrapping_sub(ranks.start) as usize)?;
        for one in arrangement.naming(self.history, markers.iter().map(|marker| marker.slot)) {
            let Some(first) = one.parts.first().filter(|_| self.standing(one.op) != Standing::Absent) else { continue };
            let parts = one.parts.iter().flat_map(|part| [(part.start, Link::Opens), (part.end, Link::Closes)]);
            for (at, link) in
                parts.chain([(one.to, Link::Destination)]).filter_map(|(at, link)| Some((index(at)?, link)))
            {
                markers[at].role = Some((link, pieces.marker(first.start)));
            }
            let (applies, brought) = (one.fate == Fate::Applied, first.start..one.to);
            for span in if applies { std::slice::from_ref(&brought) } else { &one.parts[..] } {
                let [start, end] = [span.start, span.end].map(index);
                for (own, other, opens) in [(start, end, true), (end, start, false)] {
                    let bounds =
                        (pieces.rank(span.start) < pieces.rank(span.end)).then_some(Bounds { opens, applies, other });
                    own.into_iter().for_each(|own| markers[own].bounds = bounds);
                }
            }
        }
        markers
    }
}
