//! Recognises the second half of a move. The first is withdrawn, which gives its text back, and that text is moved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use retract_prose::{after_doubtful_number, around_number, holds_sentence, is_line_end, is_table_head};

use super::copies::move_to_copy;
use super::halves::{self, Half};
use super::pasting::paste;
use super::{splice, text_end, turns};
use crate::checkout::View;
use crate::draft::Draft;
use crate::local::Aside;
use crate::{AuthorKind, Splice};

/// An agent's lines are looked for in so many of its run's last edits.
const AGENT_EDITS: u32 = 10_000;

/// Whether a text is of the kind that moves. Single keys and words are turned away at once.
#[inline]
pub(super) fn can_move(text: &str) -> bool {
    let may_end = |c: char| !c.is_ascii() || matches!(c, '.' | '!' | '?') || is_line_end(c);
    // Also a line of one word, and a sentence of one, as a caption is.
    let is_caption = || {
        let starts = text.trim_start().starts_with(|c: char| c.is_alphanumeric() && !c.is_lowercase());
        (starts && text.trim_end().ends_with('.')) || (text.ends_with(is_line_end) && !text.trim().is_empty())
    };
    let is_long = text.len() > 3 || (text.len() > 2 && text.ends_with(is_line_end));
    is_long && text.contains(may_end) && (is_caption() || holds_sentence(&text.chars().collect::<Vec<_>>()))
}

/// Whether what is left of a cut of some length is too little to stand for it.
pub(super) fn is_scrap(left: &str, len: u32) -> bool {
    !can_move(left) && 2 * left.chars().count() < len as usize
}

/// Writes a splice as a move, if it is the second half of one. Only with `may_adjust` can that give another text.
pub(super) fn complete(draft: &mut Draft, splice: &Splice, deleted: &str, may_adjust: bool) -> bool {
    let Splice { at, delete, insert } = *splice;
    let is_paste = !insert.is_empty();
    let text = if is_paste { insert } else { deleted };
    let is_whole = can_move(text);
    // Other words move if they were all of a line, and begin one again.
    let may_be_line = || is_paste && text.len() > 3 && turns::starts_line(draft.sight(), at as u32);
    if !is_whole && !may_be_line() {
        return false;
    }
    let half = halves::own(draft.sight(), draft.last(), is_paste, text);
    let half = half.filter(|cut| is_whole || cut.empties_line(draft.view()));
    match half {
        Some(cut) if is_paste && delete > 0 => {
            splice::write(draft, &Splice { at, delete, insert: "" });
            if !paste(draft, cut, at as u32, may_adjust) {
                splice::write(draft, &Splice { at, delete: 0, insert });
            }
            true
        }
        Some(cut) if is_paste && paste(draft, cut, at as u32, may_adjust) => true,
        Some(copy) if !is_paste && move_to_copy(draft, copy, at as u32..(at + delete) as u32, |_, _| ()) => true,
        _ if !is_whole || (is_paste && delete > 0) => false,
        _ => agents_lines(draft, at, text, is_paste),
    }
}

/// Writes a paste that begins with line ends as a move, if its cut took those, or the ones after its text instead.
pub(super) fn complete_with_other_ends(draft: &mut Draft, splice: &Splice, may_adjust: bool) -> bool {
    let Splice { at, delete, insert } = *splice;
    if delete > 0 || !insert.starts_with(is_line_end) || insert.trim().is_empty() {
        return false;
    }
    if !turns::spellings(insert).any(|(_, text)| can_move(&text)) {
        return false;
    }
    let cut = turns::spellings(insert)
        .find_map(|(ends, text)| Some((halves::own(draft.sight(), draft.last(), true, &text)?, ends)));
    cut.is_some_and(|(cut, ends)| paste_turned(draft, cut, at, ends, may_adjust))
}

/// Pastes a cut so that its last line `ends` come first. If it fails, the text is as it was.
pub(super) fn paste_turned(draft: &mut Draft, cut: Half, at: usize, ends: &str, may_adjust: bool) -> bool {
    let (start, len) = (draft.progress(), ends.chars().count());
    let to = (at + len) as u32;
    if len == 0 || turns::can_bring_own_end(draft.sight(), at as u32, ends) {
        draft.turned_past = (len > 0).then(|| draft.view().slot_at(to - 1).0);
        let has_moved = paste(draft, cut, to, may_adjust);
        draft.turned_past = None;
        return has_moved;
    }
    if let Some(missing) = text_end::missing(draft.sight(), at as u32, ends) {
        text_end::pad(draft, missing, None);
        draft.turned_past = Some(draft.view().slot_at(to - 1).0);
        let has_moved = paste(draft, cut, to, may_adjust);
        draft.turned_past = None;
        if has_moved {
            text_end::trim(draft, missing)
        } else {
            draft.give_up(start)
        }
        return has_moved;
    }
    // A new line is opened for the words, and their own end goes.
    turns::write(draft, &Splice { at, delete: 0, insert: ends }, splice::write);
    let last = cut.slots(draft.view()).last().expect("a cut is not empty").last();
    if paste(draft, cut, to, may_adjust) && draft.sight().shows(last) {
        let at = (draft.sight().offset_of(last) as usize + 1).saturating_sub(len);
        if draft.view().slice(at..at + len) == ends {
            splice::write_bare(draft, &Splice { at, delete: len, insert: "" }, Some(Aside::Upkeep));
            return true;
        }
    }
    draft.give_up(start);
    draft.is_adjusted = false;
    false
}

/// Moves those of an agent's lines that its run has deleted or inserted elsewhere, the same but for their numbers.
fn agents_lines(draft: &mut Draft, mut at: usize, text: &str, is_paste: bool) -> bool {
    let view = draft.view();
    if view.history.run(draft.run()).opening.signature.kind != AuthorKind::Agent || !text.contains(is_line_end) {
        return false;
    }
    let starts_line = at == 0 || view.slice(at - 1..at).ends_with(is_line_end);
    let allowed = AGENT_EDITS.min(draft.search_budget);
    let mut left = allowed;
    let stretches = matches(view, halves::lines(view, draft.last(), is_paste, &mut left), text, starts_line);
    draft.search_budget -= allowed - left;
    if stretches.iter().all(|(_, half)| half.is_none()) {
        return false;
    }
    for (bytes, half) in stretches {
        let (lines, len) = (&text[bytes.clone()], text[bytes].chars().count());
        let half = half.filter(|_| draft.search_budget > 0);
        match half {
            Some(cut) if is_paste && paste(draft, cut, at as u32, false) => {
                reword(draft, at, &cut.text(draft.view()), lines)
            }
            _ if is_paste => splice::write(draft, &Splice { at, delete: 0, insert: lines }),
            Some(copy)
                if move_to_copy(draft, copy, at as u32..(at + len) as u32, |draft, arrives| {
                    reword(draft, arrives as usize, lines, &copy.text(draft.view()));
                }) => {}
            _ => splice::write(draft, &Splice { at, delete: len, insert: "" }),
        }
        at += if is_paste { len } else { 0 };
    }
    true
}

/// Cuts a text into stretches of lines, each with the lines of one earlier splice that it repeats, if any.
fn matches(view: View, halves: Vec<Half>, text: &str, starts_line: bool) -> Vec<(Range<usize>, Option<Half>)> {
    let is_line = |half: &&Half| {
        let slots = half.slots(view);
        [slots[0].first(), slots[slots.len() - 1].last()].iter().any(|&slot| is_line_end(view.history.char(slot)))
    };
    let texts: Vec<(String, Half)> = halves.iter().filter(is_line).map(|&half| (half.text(view), half)).collect();
    let mut stretches = Vec::<(Range<usize>, Option<Half>)>::new();
    for (bytes, index) in pair(view, &texts, text, starts_line) {
        let half = index.map(|index| texts[index].1);
        let joins = stretches.last_mut().is_some_and(|last| match (&mut last.1, half) {
            (Some(last), Some(half)) => last.join(half),
            (last, half) => last.is_none() && half.is_none(),
        });
        match stretches.last_mut().filter(|_| joins) {
            Some(last) => last.0.end = bytes.end,
            None => stretches.push((bytes, half)),
        }
    }
    stretches
}

/// The lines of a text, each with the index of the one that it repeats among some `earlier` ones, which come newest first.
fn pair(view: View, earlier: &[(String, Half)], text: &str, starts_line: bool) -> Vec<(Range<usize>, Option<usize>)> {
    let mut unused = BTreeMap::<_, Vec<usize>>::new();
    for (index, (line, _)) in earlier.iter().enumerate() {
        unused.entry(around_number(line.trim())).or_default().push(index);
    }
    let take = |same: &mut Vec<usize>| std::iter::from_fn(|| same.pop()).find(|&it| earlier[it].1.stands(view));
    let (mut lines, mut heads, mut start) = (Vec::new(), Vec::new(), 0);
    for line in splice::lines(text, starts_line) {
        let bytes = start..start + line.len();
        start = bytes.end;
        let is_head = is_table_head(text, bytes.clone());
        heads.extend(is_head.then_some(lines.len()));
        let same = unused.get_mut(&around_number(line.trim())).filter(|_| can_move(line) && !is_head);
        lines.push((bytes, same.and_then(take)));
    }
    let mut used: BTreeSet<usize> = lines.iter().filter_map(|&(_, index)| index).collect();
    // Of the lines that are left, those that differ in what only an outline would take for a number.
    let mut left = BTreeMap::<_, Vec<usize>>::new();
    for (index, (line, _)) in earlier.iter().enumerate().filter(|(index, _)| !used.contains(index)) {
        after_doubtful_number(line).into_iter().for_each(|words| left.entry(words).or_default().push(index));
    }
    for (bytes, index) in lines.iter_mut().filter(|(bytes, index)| index.is_none() && can_move(&text[bytes.clone()])) {
        let same = after_doubtful_number(&text[bytes.clone()]).and_then(|words| left.get_mut(words));
        *index = same.and_then(take);
        used.extend(*index);
    }
    // A table's head goes only with a line that it stood beside: the row below it, or else the line above.
    let by_row_below = heads.iter().rev().map(|&head| (head, head + 1, 1));
    for (head, beside, step) in by_row_below.chain(heads.iter().map(|&head| (head, head.wrapping_sub(1), -1))) {
        let (Some(&(_, Some(known))), (bytes, None)) = (lines.get(beside), lines[head].clone()) else { continue };
        let fits = |&index: &usize| {
            earlier
                .get(index)
                .is_some_and(|(line, half)| line.trim() == text[bytes.clone()].trim() && half.stands(view))
                && { earlier[index.max(known)].1 }.join(earlier[index.min(known)].1)
        };
        lines[head].1 = known.checked_add_signed(step).filter(fits).filter(|&index| used.insert(index));
    }
    lines
}

/// Gives lines that have arrived at an offset their new numbers and blank lines.
fn reword(draft: &mut Draft, at: usize, old: &str, new: &str) {
    for one in retract_prose::diff(old, new) {
        splice::write(draft, &Splice { at: at + one.at, delete: one.delete, insert: &one.insert });
    }
}
