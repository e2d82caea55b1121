//! Keys cannot always be [turned](super::turns) as they come. A later one puts the line ends right.
//!
//! Delete at the end of a line first joins the next to it, and only then erases that. Enter before a blank line goes after
//! it, and only the next key shows whether it began a paragraph or one more line of the last.

use retract_prose::is_line_end;

use super::gaps::origins_after;
use super::halves::deleted;
use super::leans::before_moved_lines;
use super::place::{Hop, burst};
use super::sight::{Sight, State};
use super::turns::{LONGEST_LINE, MOST_ENDS, hidden, is_fixed, is_word, parts_older_line, starts_line};
use crate::checkout::MarkKind;
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Slot, Target};

/// The line ends at the start of a gap that this run has erased by themselves, each with its edit, if it has also deleted
/// the words after them and equal line ends follow those.
fn erased_ends(sight: Sight, offset: u32) -> Option<Vec<(Slot, Op)>> {
    let (history, mut next) = (sight.view.history, sight.shown_from(offset, true).map(|(c, ..)| c).peekable());
    next.peek().filter(|&&c| is_line_end(c) && !(is_word(sight) && starts_line(sight, offset)))?;
    (!is_fixed(sight, sight.view.slot_at(offset).0)).then_some(())?;
    let takes_only_ends = |&op: &Op| {
        let mut chars = history.effects(op).iter().filter_map(deleted).flat_map(|slots| sight.chars(slots));
        sight.is_own(op.chain)
            && !history.is_aside(op)
            && history.written(op.into()).is_empty()
            && (sight.is_erasure(op) || chars.all(is_line_end))
    };
    let mut ends = Vec::new();
    for it in hidden(sight, sight.gap_start(offset), true, LONGEST_LINE).filter(|it| it.state == State::Taken) {
        if !is_line_end(it.char) {
            let &(first, _) = ends.first()?;
            return (!parts_older_line(sight, offset, first)).then_some(ends);
        }
        // The last line of a text has fewer ends to take.
        if next.peek().is_none() {
            continue;
        }
        next.next_if_eq(&it.char)?;
        ends.push((
            it.slot,
            sight.markers(sight.marks_of(it.slot), it.slot.n, MarkKind::Delete).find(takes_only_ends)?,
        ));
    }
    None
}

/// After a deletion at an offset, gives such line ends back and takes the later ones. Says how many, and the last.
pub(super) fn give_back_ends(draft: &mut Draft, offset: u32) -> Option<(u32, Slot)> {
    let (ends, view, start) = (erased_ends(draft.sight(), offset)?, draft.view(), draft.progress());
    let (count, mut operation) = (ends.len() as u32, Operation::with([Aside::Upkeep.effect()]));
    view.each_visible(offset..offset + count, |slots| operation.delete(slots));
    let last = view.slot_at(offset + count - 1).0;
    let edits = Ops::normalize(ends.iter().map(|&(_, op)| view.history.whole_edits(op.into())));
    let target = draft.intern(Target { run: draft.run(), edits, own: true });
    operation.effects.push(Effect::Target(Link::Restates, target));
    draft.write(&operation);
    draft.confirm_unseen(start).then_some((count, last))
}

/// Where the words that this run has just typed before an offset begin, if that is a line's start with something hidden before it.
pub(super) fn typed_after_absent(sight: Sight, offset: u32) -> Option<u32> {
    let start = Some(offset - burst(sight, offset)).filter(|&start| start < offset && starts_line(sight, start))?;
    sight.walk(sight.gap_end(start)?, false).next().filter(|(before, _)| !before.visible).map(|_| start)
}

/// After the Enter that parts such words from the line that they began, takes them out from under absent headings,
/// and out of that line's move.
pub(super) fn leave_absent_sections(draft: &mut Draft, offset: u32) -> Option<()> {
    let sight = draft.sight();
    let start = typed_after_absent(sight, offset)?;
    let text = sight.view.slice(start as usize..offset as usize);
    let ends_before = sight.shown_from(start, false).take(MOST_ENDS).take_while(|&(c, ..)| is_line_end(c)).count();
    let (words, ends) = text.split_at(text.find(is_line_end)?);
    (!words.is_empty() && ends.chars().all(is_line_end) && ends.chars().count() == ends_before).then_some(())?;
    let outside_moves = || before_moved_lines(sight.view, [start - 1, start].map(|at| sight.view.slot_at(at).0));
    let origins = draft.origins_of_lines_before(start, &text, offset).or_else(outside_moves)?;
    let (slots, before) = (Vec::from_iter((start..offset).map(|at| sight.view.slot_at(at).0)), draft.progress());
    sight.view.markers_between(slots.first().copied(), slots.last().copied()).is_empty().then_some(())?;
    Hop { slots, text, origins }.write(draft);
    draft.confirm_unseen(before).then_some(())
}

/// Before the first words of an empty line, brings it the end that its Enter left after later ones.
pub(super) fn fetch_own_end(draft: &mut Draft, offset: u32, text: &str) {
    let sight = draft.sight();
    if text.contains(is_line_end) || offset == 0 || !starts_line(sight, offset) || is_word(sight) {
        return;
    }
    let ends = Vec::from_iter(sight.shown_from(offset, true).take(MOST_ENDS).take_while(|&(c, ..)| is_line_end(c)));
    let Some(enter) = ends.last().map(|&(_, slot, _)| sight.view.history.writer(slot)) else { return };
    let own = sight.view.history.written(enter.into());
    let is_parted = !sight.is_own(ends[0].1.chain) && ends.iter().any(|&(_, slot, _)| slot == own.first());
    if sight.edit_up_to(draft.last()) != Some(enter) || !is_parted {
        return;
    }
    let (left, start) = (sight.view.slot_at(offset - 1).0, draft.progress());
    let (text, origins) = (String::from_iter(sight.chars(own)).into(), origins_after(sight.view, Some(left), false));
    let mut operation = Operation { text, origins, ..Operation::with([Aside::Upkeep.effect()]) };
    operation.delete(own);
    draft.write(&operation);
    draft.confirm_unseen(start);
}
