//! A paragraph that is moved by hand: its words are cut, their line is erased, and they are pasted into a new one.
//!
//! That gives the same text as a move of the whole line, so the paste says all those edits again as one. Otherwise the
//! words and their end would belong to different runs, and a revert would part them.

use retract_prose::is_line_end;

use super::halves::Half;
use super::holes::{Ends, offsets};
use super::sight::{Sight, State};
use super::turns::{MOST_ENDS, hidden, is_fixed, is_word, may_end_flow, starts_line};
use crate::checkout::{MarkKind, Standing};
use crate::local::{Op, Ops, Slot, Slots, Target};

/// How much hidden text may stand between the words and their line end.
const MOST_HIDDEN: usize = 20_000;

pub(super) struct ByHand {
    /// The edits that erased the old line and made the new one.
    pub edits: Vec<Target>,
    pub ends: LineEnds,
}

pub(super) enum LineEnds {
    /// The last end of the old line.
    After(Slot),
    /// One of the two lines is the last of a text, and lacks some ends. So many come before the old one, and the new one
    /// follows the words that end with this slot.
    Before(u32, Slot),
}

impl ByHand {
    /// For the paste at offset `to` of a cut whose `words` have left an empty hole.
    pub fn of(sight: Sight, cut: Op, words: Ends, to: u32) -> Option<Self> {
        let (view, history) = (sight.view, sight.view.history);
        (!is_line_end(history.char(words[1])) && starts_line(sight, to)).then_some(())?;
        let is_since = |&op: &Op| {
            (sight.is_own(op.chain) || sight.run_of(op.chain) == sight.run_of(cut.chain))
                && sight.clock(op) > sight.clock(cut)
                && !history.is_aside(op)
        };
        let ends_from = |at, forward| sight.shown_from(at, forward).take(MOST_ENDS).take_while(|it| is_line_end(it.0));
        let new_from = |forward| {
            let ends = ends_from(to, forward).map(|(_, slot, _)| (slot, history.writer(slot)));
            Vec::from_iter(ends.take_while(|it| is_since(&it.1)))
        };
        let erasure = |slot: Slot| {
            let hiders = |kind| sight.markers(sight.marks_of(slot), slot.n, kind);
            let would_show = hiders(MarkKind::Delete).chain(hiders(MarkKind::Cover)).nth(1).is_none()
                && view.standing(history.writer(slot)) == Standing::InEffect;
            Some((slot, hiders(MarkKind::Delete).next().filter(|op| would_show && is_since(op))?))
        };
        let old_from = |point, forward| {
            let near = hidden(sight, Some(point), forward, MOST_HIDDEN);
            let near = near.map(|it| (it.state, is_line_end(it.char).then(|| erasure(it.slot)).flatten()));
            let ends = near.filter(|it| it.0 != State::Dead || it.1.is_some()).skip_while(|it| it.1.is_none());
            Vec::from_iter(ends.map_while(|it| it.1))
        };
        let (mut old, mut new) = (old_from(view.point_after(words[1]), true), new_from(true));
        let hole = offsets(view, words).start;
        let ends = if old.len() == new.len() && !old.is_empty() && starts_line(sight, hole) {
            let [old_end, new_end] = [&old, &new].map(|all| all[all.len() - 1].0);
            // In Word, words take on the level and style of the line that they are pasted into.
            (!is_fixed(sight, old_end) && !may_end_flow(sight, to) && view.look_alike([old_end, new_end]))
                .then_some(LineEnds::After(old_end))?
        } else {
            old.extend(old_from(view.point_before(words[0]), false));
            new.extend(new_from(false));
            let is_alone = sight.shown_from(hole, true).next().is_none_or(|it| is_line_end(it.0));
            (!is_word(sight) && !old.is_empty() && (is_alone || starts_line(sight, hole))).then_some(())?;
            let above = sight.shown_from(to, false).take(MOST_ENDS).find(|it| !is_line_end(it.0))?;
            LineEnds::Before(old.len() as u32, above.1)
        };
        (old.len() == new.len()).then_some(())?;
        let edits = Ops::normalize(old.iter().chain(&new).map(|&(_, op)| history.whole_edits(op.into())));
        let touched = edits.iter().flat_map(|&ops| Half { ops, len: 0, goes_on: false }.slots(view)).map(Slots::len);
        let did_nothing_else = touched.sum::<u32>() as usize == old.len() + new.len();
        did_nothing_else.then(|| Self { edits: history.by_run(edits.into_vec(), true), ends })
    }
}
