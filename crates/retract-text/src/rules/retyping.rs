//! Mending part of a word back to exactly what it was is no change, also in a run's own word.
//!
//! The old letters return, since a colleague may be overwriting that word. New ones would be left in front of theirs.

use retract_prose::is_letter;
use smallvec::SmallVec;

use super::claim::OpList;
use super::halves::deleted;
use super::sight::{LONGEST_WORD, Sight};
use crate::local::{Aside, Op, Operation, Ops, Slot, Target};

/// The letters that a run has just erased at one place, and those that it has typed there since.
pub(super) struct Retyping {
    erased: SmallVec<[Slot; 8]>,
    typed: SmallVec<[char; 8]>,
    keys: OpList,
}

impl Retyping {
    /// The keys up to a run's operation `last`, and the `next` if that is not written yet. `None` unless they begin to
    /// spell what was erased.
    pub fn up_to(sight: Sight, last: Op, next: Option<char>) -> Option<Self> {
        let history = sight.view.history;
        let mut found = Self { erased: SmallVec::new(), typed: next.into_iter().collect(), keys: OpList::new() };
        let edits = std::iter::successors(sight.edit_up_to(last), |&key| sight.edit_before(key));
        let mut edits = edits.take(2 * LONGEST_WORD).peekable();
        while let Some(key) = edits.next() {
            let (written, known) = (history.written(key.into()), found.erased.len());
            if history.is_aside(key) || written.len() > 1 || (known > 0 && !sight.is_erasure(key)) {
                break;
            }
            history.chain(key.chain).each_effect(key.seq..key.seq + 1, |_, effect| {
                found.erased.extend(deleted(&effect).into_iter().flat_map(|it| it.each()).take(LONGEST_WORD + 1));
            });
            found.typed.insert_many(0, sight.chars(written));
            let first = *found.typed.first().filter(|&&c| is_letter(c))?;
            let is_slip = |&before: &Op| match found.erased[..] {
                [slot] => history.writer(slot) == before && history.char(slot) != first && !sight.deletes(before),
                _ => false,
            };
            if written.is_empty() && edits.next_if(is_slip).is_some() {
                found.erased.clear();
                continue;
            }
            found.keys.push(key);
            if !found.erased.is_empty() && !sight.is_erasure(key) {
                break;
            }
        }
        let erased = SmallVec::<[char; 8]>::from_iter(found.erased.iter().map(|&slot| history.char(slot)));
        let is_word = erased.len() <= LONGEST_WORD && erased.iter().all(|&c| is_letter(c));
        (is_word && !found.typed.is_empty() && erased.starts_with(&found.typed)).then_some(found)
    }

    pub fn is_complete(&self) -> bool {
        self.erased.len() == self.typed.len()
    }

    /// What withdraws the keys, if they have left the `caret` in the same word as before.
    pub fn mending(self, sight: Sight, caret: u32) -> Option<(Target, Operation<'static>)> {
        let start = caret.checked_sub(self.typed.len() as u32)?;
        let has_letter = |offset, forward| sight.shown_from(offset, forward).next().is_some_and(|(c, ..)| is_letter(c));
        let returns = |&slot: &Slot| {
            (start..=caret).contains(&sight.offset_of(slot))
                && sight.is_own(slot.chain)
                && sight.shows_without(slot, &self.keys)
        };
        let is_part = has_letter(start, false) || has_letter(caret, true);
        (self.is_complete() && is_part && self.erased.iter().all(returns)).then(|| {
            let edits = Ops::normalize(self.keys.iter().map(|&key| key.into()));
            (Target { run: sight.run, edits, own: true }, Operation::with([Aside::Upkeep.effect()]))
        })
    }
}
