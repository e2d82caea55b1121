//! Edits that race join no two paragraphs either. Words that are typed into one while it is deleted keep its line end.
//!
//! Neither writer can know of the race, so a server that holds both edits writes the repair. If several do, one line end shows.

use std::collections::BTreeSet;
use std::ops::Range;

use retract_prose::is_line_end;

use super::lines::{Joint, MOST_CELLS, one};
use super::strip::gap_start;
use crate::checkout::{OpSet, Standing, Stretch, View};
use crate::local::{Effect, Link, Op, Operation, Ops, Slot, Slots};
use crate::review::lens::{Past, When};

/// How much of a line is searched for its hidden end, and of a gap.
const LONGEST_LINE: usize = 4_000;
const MOST_STRETCHES: usize = 256;

/// A repair, with the edit in whose writer's name it is made.
pub(crate) struct RacedLine {
    pub about: Op,
    pub operation: Operation<'static>,
}

impl View<'_> {
    /// The characters before which some operations, which others had not seen, may have left a line end hidden.
    pub(crate) fn joints_near(self, ops: Ops) -> Vec<Slot> {
        let (history, none) = (self.history, OpSet::EMPTY);
        let has_end = |slots: Slots| slots.each().take(MOST_CELLS).any(|slot| is_line_end(history.char(slot)));
        let stretches = self.touched_by(ops).into_iter().flat_map(|slots| self.stretches_in(slots, &none));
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
            } else {
                vec![start, end]
            }
        }));
        let hides_end = |room: &Range<u32>| {
            let after = gap_start(self, room.start).into_iter().flat_map(|from| self.stretches(from, true, &none));
            let is_inside = |it: &Stretch| !it.visible || it.slots.each().all(|slot| history.char(slot) == ' ');
            after.take(MOST_STRETCHES).take_while(is_inside).any(|it| has_end(it.slots))
        };
        let rooms = offsets.into_iter().filter_map(|offset| Joint::room_at(self, offset));
        rooms.filter(hides_end).map(|room| self.slot_at(room.end).0).collect()
    }

    /// What some operations wrote and deleted, and the line ends of the edits that they take back or bring back.
    fn touched_by(self, ops: Ops) -> Vec<Slots> {
        let history = self.history;
        let work = |ops: Ops| {
            let [mut written, mut deleted] = [Vec::new(), Vec::new()];
            history.chain(ops.chain).add_work(&[ops], &mut written, &mut deleted);
            written.into_iter().chain(deleted)
        };
        let mut all = Vec::from_iter(work(ops));
        history.chain(ops.chain).each_effect(ops.start..ops.end, |_, effect| {
            if let Effect::Level { target, .. } | Effect::Target(Link::Withdraw, target) = effect {
                let turned = history.target_ops(&history.targets[target as usize]).into_iter();
                let slots = turned.filter(|ops| !ops.is_empty()).flat_map(work).flat_map(Slots::each);
                all.extend(slots.filter(|&slot| is_line_end(history.char(slot))).map(Slots::from));
            }
        });
        Slots::normalize(all).into_vec()
    }

    /// What ends the line before a character, if neither a racing writer nor anyone else has had the two sides together.
    pub(crate) fn raced_line(self, racer: Op, before: Slot) -> Option<RacedLine> {
        let (history, past) = (self.history, Past::new(self));
        let joint = Joint::at(self, self.offset_of(self.point_before(before)).chars)?;
        let edits = joint.edits();
        // Text that earlier rules left joined stays as it read.
        let is_new = |op: Op| history.run_of(op.chain).opening.rules == crate::change::RULES;
        edits.iter().chain([&racer]).find(|&&op| is_new(op))?;
        (!joint.was_one_line(&past, [When::After(one(racer))].into_iter())).then_some(())?;
        let mut operation = joint.parting();
        let needed = edits.iter().filter(|&&op| self.standing(op) == Standing::InEffect);
        operation.effects.extend(needed.map(|&op| Effect::Op(Link::Needs, op)));
        let about = joint.sides.iter().map(|it| it.writer).max_by(|a, b| history.by_age(a, b))?;
        Some(RacedLine { about, operation })
    }
}
