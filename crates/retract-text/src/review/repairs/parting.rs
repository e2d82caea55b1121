//! The last check of a result, which no other repair's reasoning goes into: a word that nobody wrote, and that is just
//! some written words in a row, gets a space between those. It hides nothing, so it can lose nothing.

use retract_prose::values;

use super::strip::{LONGEST_TOKEN, Strip, Unit};
use super::tiling::Repair;
use super::written::written_at;
use super::{Repairer, SEAM_STEPS, changed_ranges};
use crate::change::Role;
use crate::checkout::{Form, View, would_touch};
use crate::local::{Effect, Link, Operation, Slot};
use crate::review::lens::Past;
use crate::review::meter::affords;
use crate::review::scene::STRETCH_STEPS;
use crate::rules::gaps::origins_after;
use crate::{Document, Error, Signature};

/// The places in a word at which one written word ends and the next begins. None if someone wrote all of it, or if it is
/// not made of written words.
fn partings(past: &Past, word: &[Slot]) -> Vec<usize> {
    let history = past.view.history;
    if word.windows(2).all(|pair| history.is_row(pair[0], pair[1])) {
        return Vec::new();
    }
    let written = written_at(past, word[0], word[word.len() - 1]).filter(|it| !it.has_word(history, word));
    let Some(written) = written else { return Vec::new() };
    let takes_space =
        |[left, right]: [Slot; 2]| would_touch(history.char(left), history.char(right)) && !history.is_row(left, right);
    // For each place, where the last word starts of some that reach it.
    let mut starts = vec![None; word.len() + 1];
    for end in 1..=word.len() {
        let is_reached =
            |start: usize| start == 0 || (starts[start].is_some() && takes_space([word[start - 1], word[start]]));
        starts[end] =
            (0..end).find(|&start| is_reached(start) && written.words.iter().any(|it| it == &word[start..end]));
    }
    std::iter::successors(starts[word.len()], |&start| starts[start]).filter(|&start| start > 0).collect()
}

/// Whether two words touch that nobody has left so.
fn is_new_seam(past: &Past, pair @ [left, right]: [Slot; 2]) -> bool {
    !past.view.history.is_row(left, right) && written_at(past, left, right).is_some_and(|it| !it.has_pair(pair))
}

impl Repairer<'_> {
    /// Adds to a repair the spaces for those of some `suspects` that it leaves as they are.
    pub(super) fn part_the_rest(
        &self,
        strip: &Strip,
        suspects: &[&Unit],
        mut repair: Option<Repair>,
    ) -> Option<Repair> {
        for unit in suspects {
            let changed = |it: &Repair| {
                let mut all = it.hides.iter().chain(&it.shows).chain(it.spaces.iter().map(|it| &it.0));
                all.any(|index| unit.span().contains(index))
            };
            if repair.as_ref().is_some_and(changed) {
                continue;
            }
            let (cells, slot) = (unit.cells(), |index: &usize| strip.cells[*index].slot);
            let places = match unit {
                Unit::Word(_) => partings(&self.past, &Vec::from_iter(cells.iter().map(slot))),
                Unit::Seam(pair) => Vec::from_iter(is_new_seam(&self.past, pair.each_ref().map(slot)).then_some(1)),
            };
            for at in places {
                let repair = repair.get_or_insert_default();
                repair.spaces.push((cells[at - 1], true));
                repair.grounds.extend([cells[at - 1], cells[at]]);
            }
        }
        repair
    }
}

impl View<'_> {
    /// The slots after which the text at an offset lacks a space, unless it showed so `before`.
    fn lacking_spaces(self, past: &Past, offset: u32, before: View) -> Vec<Slot> {
        let sides = self.chars_from(offset, false).next().zip(self.chars_from(offset, true).next());
        if !sides.is_some_and(|(left, right)| would_touch(left, right) && affords(SEAM_STEPS)) {
            return Vec::new();
        }
        let pair @ [left, right] = [offset - 1, offset].map(|at| self.slot_at(at).0);
        let place = |slot: Slot| {
            let point = ((slot.chain as usize) < before.history.chains.len()).then(|| before.point_before(slot))?;
            before.fragment(point.at).visible().then(|| before.offset_of(point).chars)
        };
        match place(left).zip(place(right)) {
            Some((from, to)) if from + 1 == to => return Vec::new(),
            Some((from, to))
                if from + 2 == to && before.fragment(before.slot_at(from + 1).1.at).form() != Form::Text =>
            {
                return vec![left];
            }
            _ => {}
        }
        // What racing edits formed stays marked, as it does with no choice.
        if self.history.are_concurrent(self.history.writer(left), self.history.writer(right)) {
            return Vec::new();
        }
        let start = offset.saturating_sub(LONGEST_TOKEN as u32);
        let chars = Vec::from_iter(self.chars_from(start, true).take(2 * LONGEST_TOKEN));
        let (at, slot) = ((offset - start) as usize, |at: usize| self.slot_at(start + at as u32).0);
        let Some(word) = values(&chars).find(|word| word.start < at && at < word.end) else {
            return Vec::from_iter(is_new_seam(past, pair).then_some(left));
        };
        let word = Vec::from_iter(word.map(slot));
        partings(past, &word).into_iter().map(|at| word[at - 1]).collect()
    }
}

impl Document {
    /// Makes a revert with choices on a copy, and adds the spaces that its result lacks. Each choice was judged with the
    /// others left out, and only this sees what they come to together.
    pub(crate) fn try_choices(&self, operations: &mut Vec<Operation<'static>>, by: &Signature) -> Result<(), Error> {
        let is_choice = |it: &Effect| matches!(it, Effect::Target(Link::Spares | Link::Original, _));
        let choice = operations.iter().find(|it| it.effects.iter().any(is_choice));
        let is_condition = |it: &&Effect| matches!(it, Effect::Target(Link::While, _));
        let Some(&condition) = choice.and_then(|it| it.effects.iter().find(is_condition)) else { return Ok(()) };
        affords(self.steps_of_a_copy() as usize).then_some(()).ok_or(Error::Lengthy)?;
        let mut copy = self.clone();
        copy.history.is_planning = false;
        let patches = copy.open(Role::Revert, by, operations, None)?.patches;
        let (view, past) = (copy.view(), Past::new(copy.view()));
        let seams = changed_ranges(&patches).into_iter().flat_map(|range| view.seams(range));
        let lacking =
            seams.take_while(|_| affords(STRETCH_STEPS)).flat_map(|at| view.lacking_spaces(&past, at, self.view()));
        let mut lacking = Vec::from_iter(lacking.filter(|slot| (slot.chain as usize) < self.history.chains.len()));
        lacking.dedup();
        for slot in lacking {
            let mut space = Operation::soft_space(origins_after(self.view(), Some(slot), false));
            space.effects.push(condition);
            operations.push(space);
        }
        affords(0).then_some(()).ok_or(Error::Lengthy)
    }
}
