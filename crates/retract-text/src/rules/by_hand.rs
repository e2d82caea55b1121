//! A paragraph that is moved by hand: its words are cut, their line is erased, and they are pasted into a new one.
//!
//! That gives the same text as a move of the whole line, so the paste says all those edits again as one. Otherwise the
//! words and their end would belong to different runs, and a revert would part them.

use retract_prose::is_line_end;

use super::halves::Half;
use super::holes::{Ends, offsets};
use super::sight::{Sight, State};
use super::turns::{MOST_ENDS, hidden, is_fixed, may_end_flow, starts_line};
use crate::checkout::{MarkKind, Standing};
use crate::local::{Op, Ops, Slot, Slots, Target};

/// How much hidden text may stand between the words and their line end.
const MOST_HIDDEN: usize = 20_000;

pub(super) struct ByHand {
    /// The edits that erased the old line and made the new one.
    pub edits: Vec<Target>,
    /// The last end of the old one.
    pub end: Slot,
}

impl ByHand {
    /// For the paste at offset `to` of a cut whose `words` have left an empty hole.
    pub fn of(sight: Sight, cut: Op, words: Ends, to: u32) -> Option<Self> {
        let (view, history) = (sight.view, sight.view.history);
        let is_line = starts_line(sight, offsets(view, words).start) && !is_line_end(history.char(words[1]));
        (is_line && starts_line(sight, to)).then_some(())?;
        let is_since = |&op: &Op| {
            (sight.is_own(op.chain) || sight.run_of(op.chain) == sight.run_of(cut.chain))
                && sight.clock(op) > sight.clock(cut)
                && !history.is_aside(op)
        };
        let new = sight.shown_from(to, true).take(MOST_ENDS).take_while(|&(c, ..)| is_line_end(c));
        let new = Vec::from_iter(new.map(|(_, slot, _)| (slot, history.writer(slot))).take_while(|it| is_since(&it.1)));
        let &(new_end, _) = new.last()?;
        let erasure = |slot: Slot| {
            let hiders = |kind| sight.markers(sight.marks_of(slot), slot.n, kind);
            let would_show = hiders(MarkKind::Delete).chain(hiders(MarkKind::Cover)).nth(1).is_none()
                && view.standing(history.writer(slot)) == Standing::InEffect;
            Some((slot, hiders(MarkKind::Delete).next().filter(|op| would_show && is_since(op))?))
        };
        let after = hidden(sight, Some(view.point_after(words[1])), true, MOST_HIDDEN);
        let after = after.map(|it| (it.state, is_line_end(it.char).then(|| erasure(it.slot)).flatten()));
        let ends = after.filter(|it| it.0 != State::Dead || it.1.is_some()).skip_while(|it| it.1.is_none());
        let old = Vec::from_iter(ends.map_while(|it| it.1));
        let &(old_end, _) = old.last()?;
        (old.len() == new.len() && !is_fixed(sight, old_end) && !may_end_flow(sight, to)).then_some(())?;
        let edits = Ops::normalize(old.iter().chain(&new).map(|&(_, op)| history.whole_edits(op.into())));
        let touched = edits.iter().flat_map(|&ops| Half { ops, len: 0, goes_on: false }.slots(view)).map(Slots::len);
        let did_nothing_else = touched.sum::<u32>() as usize == old.len() + new.len();
        // In Word, words take on the level and style of the line that they are pasted into.
        let is_move = did_nothing_else && view.look_alike([old_end, new_end]);
        is_move.then(|| Self { edits: history.by_run(edits.into_vec(), true), end: old_end })
    }
}
