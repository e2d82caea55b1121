//! What a replacement stands for. A separate cut beside it is no part of that, and is a site of its own.

use rustc_hash::{FxHashMap, FxHashSet};

use super::sight::{LONGEST_WORD, Sight, in_order, joined_len};
use super::site::{Part, Site};
use crate::AuthorKind;
use crate::checkout::{Form, MarkKind, OpSet, Standing, Stretch};
use crate::history::strokes::SOFT_EFFECTS;
use crate::local::{Effect, Link, Op, Slot, Slots};

/// So many claims, spaces and withdrawn keys may lie between two edits that follow each other.
const MOST_PASSED: usize = 96;
/// A cut may go on past so many earlier ones.
const MOST_ENCLOSED: usize = 8;

/// Some parts that the run deleted in one go: in one splice, or with the caret staying where the last edit left it.
struct Cut {
    parts: Vec<usize>,
    /// The edit that deleted its last slot.
    end: Op,
    latest: Op,
}

impl Site<'_> {
    /// Leaves only the replacement, or if `seed` is in a separate cut, only the cuts there.
    pub fn part_from_cuts(&mut self, seed: Slot) {
        let mut is_apart = vec![false; self.parts.len()];
        let (mut start, mut rewritten) = (0, Vec::new());
        for spot in self.parts.split_inclusive(|part| part.bridges) {
            let [room, separate] = self.sort_cuts(spot).map(|cuts| cuts.into_iter().flat_map(|cut| cut.parts));
            rewritten.extend(room.filter(|&index| spot[index].touch.is_none()).map(|index| start + index));
            separate.filter(|&index| spot[index].touch.is_some()).for_each(|index| is_apart[start + index] = true);
            start += spot.len();
        }
        rewritten.into_iter().for_each(|index| self.parts[index].is_rewritten = true);
        // What lies hidden within separate cuts, or beyond them, goes with those.
        let touched = Vec::from_iter((0..self.parts.len()).filter(|&index| self.parts[index].touch.is_some()));
        let ends = touched.iter().position(|&at| !is_apart[at]).zip(touched.iter().rposition(|&at| !is_apart[at]));
        let within = ends.map_or(0..self.parts.len(), |(first, last)| {
            let start = touched[..first].last().map_or(0, |before| before + 1);
            start..touched.get(last + 1).copied().unwrap_or(self.parts.len())
        });
        let at = self.parts.iter().position(|part| part.stretch.slots.overlap(seed.into()) > 0);
        if let Some(at) = at.filter(|&at| is_apart[at]) {
            let is_other = |&index: &usize| self.parts[index].touch.is_some() && !is_apart[index];
            let first = (0..at).rfind(is_other).map_or(0, |other| other + 1);
            self.parts.truncate((at..self.parts.len()).find(is_other).unwrap_or(self.parts.len()));
            self.parts.drain(..first);
        } else if is_apart.contains(&true) {
            let is_beyond = |index: usize| !within.contains(&index) && self.parts[index].touch.is_none();
            let kept = (0..self.parts.len()).filter(|&index| !is_beyond(index));
            (self.parts, is_apart) = kept.map(|index| (self.parts[index], is_apart[index])).unzip();
            self.leave_out(&is_apart);
        } else {
            return;
        }
        self.since = self.parts.iter().filter_map(|part| self.began(part)).min().unwrap_or(self.since);
    }

    /// The cuts that made room for a spot's words, and the others. The first are those that writing went on from, or
    /// else the last one before the writing.
    fn sort_cuts(&self, spot: &[Part]) -> [Vec<Cut>; 2] {
        let (sight, history) = (self.sight, self.sight.view.history);
        let cuts = if spot.iter().any(Part::is_written) { self.cuts(spot) } else { Vec::new() };
        let starts = |parts: &mut dyn Iterator<Item = usize>| {
            let mut starts = Vec::new();
            for slots in parts.map(|index| &spot[index]).filter(|it| self.wrote(it)).map(|it| it.stretch.slots) {
                let [first, last] = [slots.first(), slots.last()].map(|slot| history.writer(slot));
                let is_unbroken = first == last || last.seq - first.seq == slots.len() - 1;
                let slots = slots.each().take(if is_unbroken { 1 } else { usize::MAX });
                starts.extend(slots.map(|slot| history.writer(slot)));
            }
            starts.dedup();
            starts
        };
        // Words that the run has cut again lead on to their own original only if that cut made room.
        let is_cut: FxHashSet<usize> = cuts.iter().flat_map(|cut| &cut.parts).copied().collect();
        let mut writing = starts(&mut (0..spot.len()).filter(|index| !cuts.is_empty() && !is_cut.contains(index)));
        let (mut room, mut separate, mut begun) = (Vec::new(), cuts, None::<u32>);
        while !writing.is_empty() {
            begun = writing.iter().map(|&op| sight.clock(op)).chain(begun).min();
            let before = |&op: &Op| if sight.deletes(op) { Some(op) } else { sight.edit_before(op) };
            let (ends, known): (Vec<Op>, _) = (writing.iter().filter_map(before).collect(), room.len());
            room.extend(separate.extract_if(.., |cut| ends.contains(&cut.latest)));
            writing = starts(&mut room[known..].iter().flat_map(|cut| &cut.parts).copied());
        }
        let has_original = |cut: &Cut| cut.parts.iter().any(|&index| spot[index].touch.is_some());
        separate.retain(has_original);
        if !room.iter().any(has_original) {
            let time = |index: &usize| sight.clock(separate[*index].latest);
            match (0..separate.len()).filter(|index| Some(time(index)) < begun).max_by_key(time) {
                Some(last) => room.push(separate.remove(last)),
                // Words that came after the writing began are not what it stands for.
                None => room.extend(separate.extract_if(.., |cut| {
                    let is_older = |&index: &usize| Some(sight.written_at(spot[index].stretch.slots.first())) < begun;
                    begun.is_none() || cut.parts.iter().any(is_older)
                })),
            }
        }
        [room, separate]
    }

    fn cuts(&self, spot: &[Part]) -> Vec<Cut> {
        let (sight, mut cuts) = (self.sight, Vec::<Cut>::new());
        let deleter = |slot: Slot| {
            let deleters = sight.view.marks().live_of_kind(sight.marks_of(slot), slot.n, MarkKind::Delete);
            deleters.filter(|&op| self.is_its(op)).max_by(|a, b| sight.view.history.by_age(a, b))
        };
        // Replicas may cut one row of slots into other parts.
        let is_one_row = |&a: &usize, &b: &usize| {
            let (left, right) = (spot[a].stretch, spot[b].stretch);
            a + 1 == b
                && sight.view.history.follows(left.slots, right.slots)
                && sight.are_marked_alike(
                    (sight.marks_of(left.slots.last()), left.slots.end - 1),
                    (right.marks, right.slots.start),
                )
        };
        let worked: Vec<usize> = (0..spot.len()).filter(|&index| self.began(&spot[index]).is_some()).collect();
        let slots = |index: Option<&usize>| Some(spot[*index?].stretch.slots);
        let pieces = worked
            .chunk_by(is_one_row)
            .filter_map(|row| Some((row, deleter(slots(row.first())?.first())?, deleter(slots(row.last())?.last())?)));
        let pieces: Vec<_> = pieces.collect();
        let last_pieces: FxHashMap<Op, usize> = pieces.iter().enumerate().map(|(at, piece)| (piece.2, at)).collect();
        for (passed, &(row, first, last)) in pieces.iter().enumerate() {
            let encloses = |op: Op| op != first && last_pieces[&op] > passed;
            let goes_on = |cut: &&mut Cut| sight.are_one_cut(cut.end, first) && !encloses(cut.end);
            let latest = if sight.clock(last) > sight.clock(first) { last } else { first };
            match cuts.iter_mut().rev().take(MOST_ENCLOSED).find(goes_on) {
                Some(cut) => {
                    cut.parts.extend(row);
                    cut.end = last;
                    cut.latest = if sight.clock(latest) > sight.clock(cut.latest) { latest } else { cut.latest };
                }
                None => cuts.push(Cut { parts: row.to_vec(), end: last, latest }),
            }
        }
        cuts
    }

    /// Drops some cuts but for the rest of a word that the original begins or ends in, since that is whole words.
    fn leave_out(&mut self, is_apart: &[bool]) {
        let (parts, history) = (&self.parts, self.sight.view.history);
        let deleted: Vec<usize> = (0..parts.len()).filter(|&at| parts[at].touch.is_some_and(|it| !it.wrote)).collect();
        let rows: Vec<&[usize]> = deleted.chunk_by(|&a, &b| is_apart[a] == is_apart[b]).collect();
        let read = |row: &[usize], forward: bool| -> Vec<Slot> {
            let row = (0..row.len()).map(|step| row[if forward { step } else { row.len() - 1 - step }]);
            row.flat_map(|at| in_order(parts[at].stretch.slots, forward)).take(LONGEST_WORD).collect()
        };
        let spell = |slots: &[Slot]| slots.iter().map(|&slot| history.char(slot)).collect::<Vec<_>>();
        let mut letters = Vec::new();
        for pair in rows.windows(2) {
            let forward = is_apart[pair[1][0]];
            let (word, cut) = (read(pair[usize::from(!forward)], !forward), read(pair[usize::from(forward)], forward));
            let [left, right] = if forward { [word[0], cut[0]] } else { [cut[0], word[0]] };
            // Words that were cut at different times can lie side by side and never have touched.
            if history.is_row(left, right)
                || self.sight.is_spelt_with(left, right)
                || self.sight.is_spelt_with(right, left)
            {
                letters.extend_from_slice(&cut[..joined_len(&spell(&word), &spell(&cut), forward)]);
            }
        }
        let (letters, mut left) = (OpSet::of_slots(letters.into_iter().map(Slots::from)), Vec::new());
        for (&part, &is_apart) in parts.iter().zip(is_apart) {
            let dropped = OpSet::of_slots(letters.others(part.stretch.slots).filter(|_| is_apart));
            let stretch = |slots: Slots| Stretch { slots, marks: self.sight.marks_of(slots.first()), ..part.stretch };
            left.extend(dropped.others(part.stretch.slots).map(|slots| Part { stretch: stretch(slots), ..part }));
        }
        self.parts = left;
    }
}

impl Sight<'_> {
    pub fn deletes(&self, op: Op) -> bool {
        self.is_erasure(op) || self.view.history.effects(op).iter().any(|effect| matches!(effect, Effect::Delete(_)))
    }

    /// The last operation of a run, up to this one, that wrote, deleted or moved text and was not withdrawn.
    pub fn edit_up_to(&self, op: Op) -> Option<Op> {
        let (view, history) = (self.view, self.view.history);
        let writes = |op: Op| {
            let written = history.written(op.into());
            !written.is_empty() && view.fragment(view.point_before(written.last()).at).form() == Form::Text
        };
        let is_move = |it: &Effect| matches!(it, Effect::Target(Link::Restates, _) | Effect::Number(Link::Marker, _));
        let edits = |op: Op| match history.effects(op) {
            [] => !history.written(op.into()).is_empty() || self.is_erasure(op),
            effects if effects == SOFT_EFFECTS && history.written(op.into()).len() == 1 => false,
            effects => {
                effects.iter().any(|it| matches!(it, Effect::Delete(_)))
                    || writes(op)
                    || (!history.is_aside(op) && effects.iter().any(is_move))
            }
        };
        let mut earlier = std::iter::successors(Some(op), |&op| history.prev(op)).take(MOST_PASSED);
        earlier.find(|&op| edits(op) && view.standing(op) != Standing::Withdrawn)
    }

    pub fn edit_before(&self, op: Op) -> Option<Op> {
        self.edit_up_to(self.view.history.prev(op)?)
    }

    /// Whether an edit that ends where a cut began would go on with that, as one more backspace does.
    pub fn can_go_on(&self, cut: Op) -> bool {
        let history = self.view.history;
        history.run_of(cut.chain).opening.signature.kind != AuthorKind::Agent && history.written(cut.into()).is_empty()
    }

    fn erases_soft_space(&self, key: Op) -> bool {
        let history = self.view.history;
        let is_soft = |slot: Slot| history.char(slot) == ' ' && history.is_aside(history.writer(slot));
        self.is_erasure(key) && self.cut_ends(key).is_some_and(|[slot, _]| is_soft(slot))
    }

    /// Whether the deletions of two neighbouring slots were made in one go. A person's two splices count as that if their
    /// keys would, since nothing tells those from one row of backspaces.
    pub fn are_one_cut(&self, left: Op, right: Op) -> bool {
        let history = self.view.history;
        // A soft space is no part of a cut, but a row of keys erases it like any other.
        let follows = |op: Op, earlier: Op| {
            let before = self.edit_before(op);
            before == Some(earlier)
                || before.filter(|&it| self.erases_soft_space(it)).and_then(|it| self.edit_before(it)) == Some(earlier)
        };
        let is_next_line = history.effects(right).contains(&Effect::Number(Link::NextLine, 0));
        let are_keys = self.is_erasure(left) && self.is_erasure(right);
        left == right
            || ((is_next_line || are_keys) && follows(right, left))
            || ((are_keys || self.can_go_on(right)) && follows(left, right))
    }
}
