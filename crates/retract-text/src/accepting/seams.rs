//! Where accepted edits end and their run went on.
//!
//! A reader may see a run between two keys, or two tokens of a stream. If the run then finishes that word, the half that
//! was read is nothing that anyone wrote or wanted. So the acceptance ends where the word began. If that word took the place of
//! others, it ends for their whole passage: the text without the word, or with those back, is none that anyone read.

use std::collections::BTreeSet;

use retract_prose::{VALUE_CONTEXT, is_letter, joins, may_join};

use super::each;
use crate::checkout::{OpSet, Standing, View};
use crate::local::{Op, Ops, RunIx, Slot, Slots, Target};
use crate::review::without;
use crate::{Document, Error};

struct Seams<'a> {
    view: View<'a>,
    /// What the run has deleted, and not brought back.
    erased: OpSet,
}

impl Document {
    /// Some accepted edits of a run, without those that hold the start of a word which its other edits finish.
    pub(super) fn in_whole_words(&self, run: RunIx, accepted: Vec<Ops>) -> Result<Vec<Ops>, Error> {
        let mut halves = self.view().half_words(run, &accepted);
        let [written, deleted] = self.history.work_of(&halves);
        if !without(&deleted, &written).is_empty() {
            let around = self.edits_around(&halves, &self.passages_of(Target::whole(run))?)?;
            halves = Ops::normalize(halves.into_iter().chain(around)).into_vec();
        }
        Ok(without(&accepted, &halves))
    }
}

impl View<'_> {
    fn half_words(self, run: RunIx, accepted: &[Ops]) -> Vec<Ops> {
        if accepted.is_empty() {
            return Vec::new();
        }
        let (history, all) = (self.history, Ops::normalize(self.edits_in(&Target::whole(run))));
        let others = without(&all, accepted);
        if others.is_empty() {
            return Vec::new();
        }
        let withdrawn = self.that_stand(&all, |standing| standing == Standing::Withdrawn);
        let [_, erased] = history.work_of(&without(&all, &withdrawn));
        let seams = Seams { view: self, erased: OpSet::of_slots(erased) };
        let (read, mut halves) = (OpSet::new(history, accepted.iter().copied()), BTreeSet::new());
        let others = without(&others, &withdrawn).into_iter().flat_map(each);
        let mut later = Vec::from_iter(others.filter(|&op| !history.is_aside(op)));
        while let Some(edit) = later.pop() {
            // A reviewer who has taken back just one of the two has seen where that leaves the word.
            let shares_fate = |&op: &Op| read.holds(op) && self.standing(op) == self.standing(edit);
            let begun = seams.begun_before(edit, halves.contains(&edit), &read);
            later.extend(begun.into_iter().filter(shares_fate).filter(|&op| halves.insert(op)));
        }
        Ops::normalize(halves.into_iter().map(|op| history.whole_edits(op.into()))).into_vec()
    }
}

impl Seams<'_> {
    /// The edits that an edit carries on within a word. One that `is_half` itself also takes the deletion that made room for it.
    fn begun_before(&self, edit: Op, is_half: bool, read: &OpSet) -> Vec<Op> {
        let (history, mut begun) = (self.view.history, Vec::new());
        let [written, deleted] = history.work_of(&[edit.into()]);
        let mut is_in_word = false;
        if let Some(first) = written.first().map(|it| it.first()) {
            let replaces = history.chain(first.chain).origins(first.chain, first.n).replaces;
            let shown = self.before(first).skip_while(|&slot| replaces && self.erased.wrote(slot));
            let before = Vec::from_iter(shown.take(VALUE_CONTEXT));
            let spell = |slots: &mut dyn Iterator<Item = Slot>| Vec::from_iter(slots.map(|slot| history.char(slot)));
            let after = self.written_from(first);
            is_in_word = may_join(&spell(&mut before.iter().rev().copied()), &spell(&mut after.take(VALUE_CONTEXT)));
            // A change within what one edit wrote is a correction of a word that was whole.
            let ends_edit = |&slot: &Slot| history.written(history.writer(slot).into()).last() == slot;
            if let Some(&left) = before.first().filter(|left| is_in_word && ends_edit(left)) {
                // So is one before words that were read, unless those are a slip that has been erased.
                let slips = self.read_after(left, read).take_while(|&slot| self.erased.wrote(slot));
                let slips = Vec::from_iter(slips);
                if is_half || self.read_after(left, read).nth(slips.len()).is_none() {
                    begun.extend([left].into_iter().chain(slips).map(|slot| history.writer(slot)));
                }
            }
        }
        let earlier =
            std::iter::successors(history.prev(edit), |&op| history.prev(op)).find(|&op| !history.is_aside(op));
        let Some(earlier) = earlier.filter(|&op| read.holds(op)) else { return begun };
        let key = history.written(earlier.into());
        if !key.is_empty() {
            // Backspace straight after a letter.
            let is_slip = written.is_empty() && deleted == [key.last().into()] && is_letter(history.char(key.last()));
            begun.extend(is_slip.then_some(earlier));
            return begun;
        }
        let [_, gone] = history.work_of(&[earlier.into()]);
        let ends = |slots: &[Slots]| Some([slots.first()?.first(), slots.last()?.last()]);
        let (Some(gone), Some(own)) = (ends(&gone), ends(&deleted).or(ends(&written))) else { return begun };
        let meets = |[_, last]: [Slot; 2], [first, _]: [Slot; 2]| {
            let [end, start] = [self.view.point_after(last), self.view.point_before(first)];
            let parts_word = !deleted.is_empty() && joins(&[history.char(last)], &[history.char(first)]);
            self.view.offset_of(end) == self.view.offset_of(start) && (is_half || is_in_word || parts_word)
        };
        begun.extend((meets(own, gone) || meets(gone, own)).then_some(earlier));
        begun
    }

    /// The accepted characters that were written in a row after a slot.
    fn read_after(&self, slot: Slot, read: &OpSet) -> impl Iterator<Item = Slot> {
        let history = self.view.history;
        let (next, mut last) = (self.written_from(Slot { n: slot.n + 1, ..slot }), slot);
        next.take_while(move |&it| {
            self.before(it).next() == Some(std::mem::replace(&mut last, it)) && read.holds(history.writer(it))
        })
    }

    /// A chain's characters from a slot on, without the spaces that the policy added.
    fn written_from(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        let history = self.view.history;
        let all = (slot.n..history.chain(slot.chain).next_char()).map(move |n| Slot { n, ..slot });
        all.filter(move |&it| history.char(it) != ' ' || !history.is_aside(history.writer(it)))
    }

    /// The characters after which a slot was written, the nearest first.
    fn before(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        let history = self.view.history;
        let left = move |slot: &Slot| history.chain(slot.chain).origins(slot.chain, slot.n).left;
        std::iter::successors(left(&slot), left)
    }
}
