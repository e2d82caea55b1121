//! Edits that race join no two paragraphs either. Words that are typed into one while it is deleted keep its line end.
//!
//! Neither writer can know of the race, so a server that holds both edits writes the repair. If several do, one line end shows.
//! If the words are erased again by someone who has not seen that line, a second repair hides it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use retract_prose::is_line_end;

use super::lines::{
    Joint, MOST_CELLS, MOST_ENDS, by_age, cells_among, covering, deleters, ends_from, one, showed, spaces_at,
};
use super::strip::{Cell, cells_from, gap_start};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, MarkList, OpSet, Point, Standing, Stretch, View};
use crate::local::{Effect, Link, Op, Operation, Ops, Slot, Slots};
use crate::review::lens::{Lens, Past, When, holds};

/// How much of a line is searched for its hidden end, of a gap, and of a row of keys.
const LONGEST_LINE: usize = 4_000;
pub(super) const MOST_STRETCHES: usize = 256;
const STRETCHES_OF_ROW: usize = 16;

/// A repair, with the edit in whose writer's name it is made.
pub(crate) struct RacedLine {
    pub about: Op,
    pub operation: Operation<'static>,
}

impl View<'_> {
    /// The characters before which some operations, which others had not seen, may have left a line end hidden, or a line empty.
    pub(crate) fn joints_near(self, ops: Ops) -> Vec<Slot> {
        let (history, size, none) = (self.history, self.size().chars, OpSet::EMPTY);
        if self.are_keys_amid_line(ops) {
            return Vec::new();
        }
        let has_end = |slots: Slots| slots.each().take(MOST_CELLS).any(|slot| is_line_end(history.char(slot)));
        let stretches = self.touched_by(ops).into_iter().flat_map(|slots| self.stretches_in(slots, &none));
        let mut stretches = stretches.filter(|it| !self.is_amid_line(it)).peekable();
        if stretches.peek().is_none() {
            return Vec::new();
        }
        let places = BTreeSet::from_iter(stretches.map(|it| {
            let start = self.offset_of(it.start()).chars;
            if it.visible { (start, start + it.slots.len(), has_end(it.slots)) } else { (start, start, false) }
        }));
        let line = |from, forward| self.chars_from(from, forward).take(LONGEST_LINE).take_while(|&c| !is_line_end(c));
        // The last key of a row may be at the other end of the words that it leaves alone in their line.
        let offsets = BTreeSet::from_iter(places.into_iter().flat_map(|(start, end, has_end)| {
            if has_end {
                self.seams(start - line(start, false).count() as u32..end)
            } else if start == end && line(start, false).next().is_none() {
                self.seams(start..end + line(end, true).count() as u32)
            } else if start == end && line(end, true).next().is_none() {
                vec![self.start_of_others_row(end, ops), end]
            } else {
                vec![start, end]
            }
        }));
        let hides_end = |room: &Range<u32>| {
            let after = gap_start(self, room.start).into_iter().flat_map(|from| self.stretches(from, true, &none));
            let is_inside = |it: &Stretch| !it.visible || it.slots.each().all(|slot| history.char(slot) == ' ');
            after.take_while(is_inside).any(|it| has_end(it.slots))
        };
        let due = |offset| match Joint::room_at(self, offset) {
            Some(room) => hides_end(&room).then(|| self.slot_at(room.end).0),
            None => (self.spare_ends(offset).first().map(|end| end.slot))
                .or_else(|| Some(self.short_gap(offset)?.1.slot))
                .or_else(|| Some(self.below_raced_cut(offset)?.0.slot)),
        };
        let is_in_tail = |&at: &u32| ends_from(self, at, false) > 0 && at + ends_from(self, at, true) == size;
        let mut joints = Vec::from_iter(offsets.iter().copied().filter_map(due));
        // The end of the text is judged last, since a line that gets its ends back can leave too many there.
        if (!joints.is_empty() || offsets.last().is_some_and(is_in_tail)) && ends_from(self, size, false) > 0 {
            joints.insert(0, self.slot_at(size - 1).0);
        }
        joints
    }

    /// Whether some operations of a run of edits have only added to one row of text, plainly amid a line.
    fn are_keys_amid_line(self, ops: Ops) -> bool {
        let (chain, mut only_adds) = (self.history.chain(ops.chain), true);
        let written = chain.each_effect_and_written(ops.start..ops.end, |_, effect| {
            only_adds &= !matches!(effect, Effect::Delete(_) | Effect::Level { .. } | Effect::Target(..));
        });
        let none = OpSet::EMPTY;
        chain.edits_text && only_adds && self.stretches_in(written, &none).all(|it| self.is_amid_line(&it))
    }

    /// Whether a stretch plainly has words on both sides, and no line end between those, hidden or not. Most keys do.
    fn is_amid_line(self, stretch: &Stretch) -> bool {
        let (history, none) = (self.history, OpSet::EMPTY);
        // Whether the nearest of some slots that decides anything is part of a word.
        let verdict = |one: &Stretch, shows: bool, forward: bool| {
            let (chain, slots) = (history.chain(one.slots.chain), one.slots.start..one.slots.end);
            let decides = |n: u32| Some(chain.char(n)).filter(|&c| is_line_end(c) || (shows && c != ' '));
            match slots.len() {
                len if len > MOST_CELLS && !shows => Some(false),
                _ if one.form == Form::Marker => None,
                _ if forward => { slots }.find_map(decides).map(|c| !is_line_end(c)),
                _ => slots.rev().find_map(decides).map(|c| !is_line_end(c)),
            }
        };
        let has_word = |from: Point, forward| {
            // The letter beside it is mostly of the same fragment, or else of the next.
            if let Some(slot) = self.shown_next_to(from, forward)
                && history.char(slot).is_alphanumeric()
            {
                return true;
            }
            let mut near = self.stretches(from, forward, &none).take(STRETCHES_OF_ROW);
            near.find_map(|one| verdict(&one, one.visible, forward)) == Some(true)
        };
        verdict(stretch, false, true).is_none() && has_word(stretch.start(), false) && has_word(stretch.end(), true)
    }

    /// Where the keys before an offset began, unless they are of the same chain as some operations.
    fn start_of_others_row(self, offset: u32, own: Ops) -> u32 {
        let ((last, point), none) = (self.slot_at(offset - 1), OpSet::EMPTY);
        let near = self.stretches(Point { n: point.n + 1, ..point }, false, &none).take(STRETCHES_OF_ROW);
        let row = near.filter(|it| it.visible).take_while(|it| it.slots.chain == last.chain && last.chain != own.chain);
        row.last().map_or(offset, |first| self.offset_of(first.start()).chars)
    }

    /// What some operations wrote and deleted, the line ends of the edits that they take back or bring back, and those of
    /// the servers' repairs that come or go with them.
    fn touched_by(self, ops: Ops) -> Vec<Slots> {
        let history = self.history;
        let work = |ops: Ops| {
            let [mut written, mut deleted] = [Vec::new(), Vec::new()];
            history.chain(ops.chain).add_work(&[ops], &mut written, &mut deleted);
            written.into_iter().chain(deleted)
        };
        let repaired = |op: Op| {
            let effects = history.effects(op).iter().filter(move |_| self.is_of_server(op));
            effects
                .filter_map(|it| if let Effect::Cover(slots) | Effect::Keep(slots) = *it { Some(slots) } else { None })
        };
        let mut all = Vec::from_iter(work(ops).chain(repaired(Op { chain: ops.chain, seq: ops.start })));
        history.chain(ops.chain).each_effect(ops.start..ops.end, |_, effect| {
            if let Effect::Level { target, .. } | Effect::Target(Link::Withdraw, target) = effect {
                let target = &history.targets[target as usize];
                let turned = history.target_ops(target).into_iter().filter(|ops| !ops.is_empty());
                let slots = turned.clone().flat_map(work).flat_map(Slots::each);
                all.extend(slots.filter(|&slot| target.own || is_line_end(history.char(slot))).map(Slots::from));
                all.extend(turned.flat_map(|ops| history.needing(ops)).flat_map(repaired));
            }
        });
        Slots::normalize(all).into_vec()
    }

    pub(super) fn is_of_server(self, op: Op) -> bool {
        self.history.run_of(op.chain).opening.role == Role::Attributes
    }

    /// The repair that is due before one of [`Self::joints_near`].
    pub(crate) fn raced_line(self, racer: Op, before: Slot) -> Option<RacedLine> {
        let offset = self.offset_of(self.point_before(before)).chars;
        let ends = ends_from(self, offset, true);
        self.parted_line(racer, offset)
            .or_else(|| self.widened_gap(racer, offset))
            .or_else(|| (offset..=offset + ends).find_map(|at| self.dropped_line(at)))
            .or_else(|| self.narrowed_gap(racer, offset))
            .or_else(|| (offset + ends == self.size().chars).then(|| self.long_tail(racer))?)
    }

    pub(super) fn is_kept_by_server(self, marks: MarkList, slot: Slot) -> bool {
        let mut keeps = self.marks().live_of_kind(marks, slot.n, MarkKind::Keep);
        is_line_end(self.history.char(slot)) && keeps.any(|op| self.is_of_server(op) && self.acts(MarkKind::Keep, op))
    }

    /// If the line at an offset has no words, the ends after it that only a server's repair shows, or else those before it.
    fn spare_ends(self, offset: u32) -> Vec<Cell> {
        let (spaces, sides) = spaces_at(self, offset);
        if !sides.iter().flatten().all(|&c| is_line_end(c)) {
            return Vec::new();
        }
        let spare = |offset| {
            let end = cells_from(self, Some(self.slot_at(offset).1), true).next();
            end.filter(|it| self.is_kept_by_server(it.marks, it.slot))
        };
        let mut ends = Vec::from_iter((spaces.end..self.size().chars).take(MOST_ENDS).map_while(spare));
        if ends.is_empty() {
            ends.extend((0..spaces.start).rev().take(MOST_ENDS).map_while(spare));
            ends.reverse();
        }
        ends
    }

    /// What hides those again, unless whoever took the last words out had that line before them.
    fn dropped_line(self, offset: u32) -> Option<RacedLine> {
        let (history, past, ends) = (self.history, Past::new(self), self.spare_ends(offset));
        let acting = |cell: &Cell| deleters(self, cell).filter(move |&op| self.acts(MarkKind::Delete, op));
        let (cut, mut by_run) = (*by_age(self, acting(ends.first()?)).first()?, BTreeMap::new());
        let letters = cells_among(self, spaces_at(self, offset).0).filter(|it| it.form == Form::Text && it.char != ' ');
        let erasures = letters.filter(|it| !past.includes(cut, it.writer));
        let erasures = erasures.flat_map(|it| acting(&it).chain(self.withdrawing(it.writer)));
        by_run.extend(by_age(self, erasures).into_iter().map(|op| (history.chain(op.chain).run, op)));
        let erasures = by_age(self, by_run.into_values());
        let had_line = |&op: &Op| past.includes(op, cut) && showed(&Lens::new(&past, When::After(one(op))), &ends[0]);
        let about = *erasures.last().filter(|op| !had_line(op))?;
        let mut operation = covering(&ends);
        operation.effects.extend([cut].into_iter().chain(erasures).map(|op| Effect::Op(Link::Needs, op)));
        Some(RacedLine { about, operation })
    }

    /// What ends the line at an offset, if neither a racing writer nor anyone else has had the two sides together.
    fn parted_line(self, racer: Op, offset: u32) -> Option<RacedLine> {
        let (history, past) = (self.history, Past::new(self));
        let joint = Joint::at(self, offset, |_| true)?;
        let edits = joint.edits();
        (!joint.was_one_line(&past, [When::After(one(racer))].into_iter())).then_some(())?;
        let about = joint.sides.iter().map(|it| it.writer).max_by(|a, b| history.by_age(a, b))?;
        self.while_they_stand(joint.parting(), &edits, offset, about, racer)
    }

    /// Makes a repair at an offset last while some edits stand as they do.
    pub(super) fn while_they_stand(
        self,
        mut operation: Operation<'static>,
        edits: &[Op],
        offset: u32,
        about: Op,
        racer: Op,
    ) -> Option<RacedLine> {
        let history = self.history;
        // Text that earlier rules left joined stays as it read.
        let is_new = |op: Op| history.run_of(op.chain).opening.has_races_mended();
        edits.iter().chain([&racer]).find(|&&op| is_new(op))?;
        let needed = edits.iter().filter(|&&op| self.standing(op) == Standing::InEffect);
        operation.effects.extend(needed.map(|&op| Effect::Op(Link::Needs, op)));
        // If a revert has brought the sides together, it goes with the undo.
        let markers = cells_among(self, spaces_at(self, offset).0).filter(|it| it.form == Form::Marker);
        let all = by_age(self, edits.iter().copied().chain(markers.map(|it| it.writer)));
        for op in all.into_iter().filter(|&op| self.standing(op) == Standing::Reverted) {
            let odd = history.run_of(op.chain).targets.iter().filter(|&&target| self.level(target) % 2 == 1);
            let holding = odd.filter(|&&target| holds(self, &history.targets[target as usize], op));
            let reverts = holding.filter_map(|&target| Some((self.level_writer(target)?, target)));
            let link = reverts.min_by(|a, b| history.by_age(&a.0, &b.0)).map(|it| Effect::Target(Link::While, it.1));
            operation.effects.extend(link.filter(|link| !operation.effects.contains(link)));
        }
        Some(RacedLine { about, operation })
    }
}
