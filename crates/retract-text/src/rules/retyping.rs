//! Mending part of a word back to exactly what it was is no change, also in a run's own word.
//!
//! The old letters return, since a colleague may be overwriting that word. New ones would be left in front of theirs.

use retract_prose::is_letter;
use smallvec::SmallVec;

use super::claim::{OpList, in_agreed_order};
use super::halves::deleted;
use super::rows::yielding;
use super::sight::{LONGEST_WORD, Sight};
use crate::checkout::{MarkKind, Standing};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Slot, Slots, Target};

/// Withdraws a row of keys whose last, the `edit`, has finished typing what the first had erased. It is then as if they
/// had never been typed. Returns whether it has.
pub(super) fn withdraw(draft: &mut Draft, edit: Op, caret: u32) -> bool {
    let (sight, start) = (draft.sight(), draft.progress());
    let row = Retyping::up_to(sight, edit, None).filter(|it| it.is_complete() && it.is_in_old_word(sight, caret));
    let Some(row) = row else { return false };
    let (own, first) = (row.operations(sight), row.first());
    let (mut passing, mut hasty) = (yielding(sight, first), row.hasty_claims(sight));
    passing.retain(|claim| sight.view.standing(*claim) != Standing::Absent);
    hasty.retain(|claim| !passing.contains(claim));
    let (typed, ended) = (caret.saturating_sub(row.typed.len() as u32)..=caret, [&own[..], &passing, &hasty].concat());
    if !row.erased.iter().all(|&slot| typed.contains(&sight.offset_of(slot)) && sight.shows_without(slot, &ended)) {
        return false;
    }
    let keys = Target { run: sight.run, edits: Ops::normalize(own.into_iter().map(Ops::from)), own: true };
    let restates = Effect::Target(Link::Restates, draft.intern(keys));
    draft.write(&Operation::with([Aside::Upkeep.effect(), restates]));
    if !passing.is_empty() {
        draft.write(&Operation::with([Aside::Upkeep.effect(), Effect::Op(Link::Vetoes, first)]));
    }
    for claim in hasty {
        let keeps = row.erased.iter().flat_map(|&slot| [Effect::Keep(slot.into()), Effect::Excuse(claim)]);
        let effects = [Aside::Upkeep.effect()].into_iter().chain(keeps).chain([Effect::Op(Link::Needs, claim)]);
        draft.write(&Operation::with(effects));
    }
    draft.confirm_unseen(start)
}

/// The letters that a run has just erased at one place, and those that it has typed there since.
pub(super) struct Retyping {
    erased: SmallVec<[Slot; 8]>,
    typed: SmallVec<[char; 8]>,
    /// Newest first.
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
            // The word ends where its row has erased something else.
            if known > 0 && sight.cut_ends(key).is_some_and(|[slot, _]| history.char(slot).is_whitespace()) {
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
            if let Some(slip) = edits.next_if(|it| written.is_empty() && is_slip(it)) {
                found.erased.clear();
                found.keys.extend([key, slip]);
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

    fn first(&self) -> Op {
        self.keys[self.keys.len() - 1]
    }

    /// Whether the keys have left the `caret` in a word that was there before them.
    fn is_in_old_word(&self, sight: Sight, caret: u32) -> bool {
        let began = sight.clock(self.first());
        [(caret.saturating_sub(self.typed.len() as u32), false), (caret, true)].into_iter().any(|(offset, forward)| {
            let mut word = sight.shown_from(offset, forward).take(LONGEST_WORD).take_while(|&(c, ..)| is_letter(c));
            word.any(|(_, slot, _)| sight.written_at(slot) < began)
        })
    }

    /// The keys, and those between them that a mend has withdrawn, with all that they have claimed and released.
    /// A soft space that shows is left alone.
    fn operations(&self, sight: Sight) -> OpList {
        let history = sight.view.history;
        let between = sight.ops_back(self.keys[0], self.first()).filter(|&op| !history.is_aside(op));
        let keys = between.filter(|op| self.keys.contains(op) || sight.view.standing(*op) == Standing::Withdrawn);
        let each = |Ops { chain, start, end }| (start..end).map(move |seq| Op { chain, seq });
        let parts_words = |op: Op| {
            let mut slots = sight.kept(op).chain([history.written(op.into())]).flat_map(Slots::each);
            history.is_aside(op)
                && slots.any(|slot| {
                    history.char(slot) == ' ' && history.is_aside(history.writer(slot)) && sight.shows(slot)
                })
        };
        keys.flat_map(|key| each(history.whole_edits(key.into()))).filter(|&op| !parts_words(op)).collect()
    }

    /// The claims of colleagues who changed the word between the keys, and took the erased letters for gone.
    fn hasty_claims(&self, sight: Sight) -> OpList {
        let began = sight.clock(self.first());
        let covers = self.erased.iter().flat_map(|&slot| sight.markers(sight.marks_of(slot), slot.n, MarkKind::Cover));
        let is_hasty =
            |op: &Op| !sight.is_own(op.chain) && sight.clock(*op) > began && sight.is_claim(*op, Aside::Value);
        let mut claims = covers.filter(is_hasty).collect();
        in_agreed_order(sight, &mut claims);
        claims
    }
}
