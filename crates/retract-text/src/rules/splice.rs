//! The operations that one splice is written as.

use retract_prose::{VALUE_CONTEXT, is_line_end};

use super::attempt::Wanted;
use super::gaps::{origins_after, origins_of};
use super::sight::{LONGEST_WORD, joined_len};
use super::{judging, late_turns, place, rows};
use crate::Splice;
use crate::checkout::{Standing, would_touch};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Operation, Origins, Slot, Slots};

/// A splice of more lines is not written line by line.
const MOST_LINES: usize = 2_000;

/// Writes a splice. Lines that it only inserts, or only deletes, are an operation each, so that a reviewer can take
/// back one clause of several.
pub(super) fn write(draft: &mut Draft, splice: &Splice) {
    let (start, removed) = (draft.progress(), draft.view().slice(splice.at..splice.at + splice.delete));
    write_lines(draft, &without_mended_letters(draft, splice));
    if !draft.confirm(start, &[Wanted { at: splice.at as u32, removed: &removed, inserted: splice.insert }]) {
        write_bare(draft, splice, None);
    }
}

fn write_lines(draft: &mut Draft, splice: &Splice) {
    let deleted = if splice.insert.is_empty() && splice.delete > 1 {
        draft.view().slice(splice.at..splice.at + splice.delete)
    } else {
        String::new()
    };
    let text = if splice.delete == 0 { splice.insert } else { &deleted };
    let starts_line = || splice.at == 0 || draft.view().slice(splice.at - 1..splice.at).ends_with(is_line_end);
    let lines = if text.contains(is_line_end) { lines(text, starts_line()) } else { Vec::new() };
    if !(2..=MOST_LINES).contains(&lines.len()) {
        return write_one(draft, splice, None);
    }
    let mut at = splice.at;
    for (index, line) in lines.into_iter().enumerate() {
        let len = line.chars().count();
        let part = if splice.delete == 0 {
            Splice { at, delete: 0, insert: line }
        } else {
            Splice { at, delete: len, insert: "" }
        };
        write_one(draft, &part, (index > 0).then_some(Effect::Number(Link::NextLine, 0)));
        at += len - part.delete;
    }
}

/// Each line with the blank lines after it, or if the text does not start a line, with those before it.
pub(super) fn lines(text: &str, starts_line: bool) -> Vec<&str> {
    let (mut lines, mut start, mut words_end, mut line_start) = (Vec::new(), 0, None, None);
    for (at, c) in text.char_indices() {
        if is_line_end(c) {
            line_start = Some(at + c.len_utf8());
        } else if !c.is_whitespace() {
            if let Some((words_end, line_start)) = words_end.zip(line_start.take()) {
                let end = if starts_line { line_start } else { words_end };
                lines.push(&text[std::mem::replace(&mut start, end)..end]);
            }
            (words_end, line_start) = (Some(at + c.len_utf8()), None);
        }
    }
    lines.push(&text[start..]);
    lines
}

/// Leaves out the rest of a word that a replacement begins or ends in, if it is spelt as before.
fn without_mended_letters<'a>(draft: &Draft, splice: &Splice<'a>) -> Splice<'a> {
    let Splice { mut at, mut delete, mut insert } = *splice;
    for forward in [true, false] {
        if delete == 0 || insert.is_empty() {
            break;
        }
        // Everything is read inwards from this edge of the splice.
        let (sight, edge) = (draft.sight(), if forward { at } else { at + delete } as u32);
        let inwards = |offset, forward, most| sight.shown_from(offset, forward).take(most).map(|(c, ..)| c);
        let outside: Vec<char> = inwards(edge, !forward, VALUE_CONTEXT).collect();
        let rest_of_word = |inside: Vec<char>| inside[..joined_len(&outside, &inside, forward)].to_vec();
        let old = rest_of_word(inwards(edge, forward, LONGEST_WORD).collect());
        if old.is_empty() || old.len() > delete {
            continue;
        }
        let typed: Vec<char> = if forward {
            insert.chars().take(LONGEST_WORD).collect()
        } else {
            insert.chars().rev().take(LONGEST_WORD).collect()
        };
        let beyond = inwards(if forward { at + delete } else { at } as u32, forward, VALUE_CONTEXT);
        if typed.starts_with(&old) && old == rest_of_word(typed.into_iter().chain(beyond).collect()) {
            let bytes: usize = old.iter().map(|c| c.len_utf8()).sum();
            delete -= old.len();
            (at, insert) =
                if forward { (at + old.len(), &insert[bytes..]) } else { (at, &insert[..insert.len() - bytes]) };
        }
    }
    Splice { at, delete, insert }
}

/// The operation that a splice is, and the first and the last slot that it deletes.
pub(super) fn operation<'a>(draft: &Draft, splice: &Splice<'a>) -> (Operation<'a>, Option<(Slot, Slot)>) {
    let (sight, at, mut ends) = (draft.sight(), splice.at as u32, None);
    // Rows of erasures are stored as one.
    let mut operation =
        Operation { text: splice.insert.into(), continues: splice.insert.is_empty(), ..Operation::default() };
    sight.view.each_visible(at..at + splice.delete as u32, |slots| {
        ends = Some((ends.map_or(slots.first(), |(first, _)| first), slots.last()));
        operation.delete(slots);
    });
    if !splice.insert.is_empty() {
        let left = at.checked_sub(1).filter(|_| ends.is_some()).map(|left| sight.view.slot_at(left).0);
        let is_ending = |first| {
            left.is_some_and(|left| place::is_ending(sight, left, sight.view.history.char(first), splice.insert))
        };
        operation.origins = match ends {
            Some((first, _)) if is_ending(first) => origins_after(sight.view, left, false),
            Some((_, last)) => {
                let starts_word = left.is_none_or(|left| sight.view.history.char(left).is_whitespace());
                let end = place::end_of_replaced(sight, at + splice.delete as u32, last, draft.last(), starts_word);
                origins_after(sight.view, Some(end), true)
            }
            None => origins(draft, at, splice.insert),
        };
    }
    (operation, ends)
}

/// The origins of text that replaces none.
pub(super) fn origins(draft: &Draft, at: u32, text: &str) -> Origins {
    draft.sight().place(at, |sight| {
        draft.origins_of_lines_in(sight, at, text, at).unwrap_or_else(|| place::origins(sight, at, text, draft.last()))
    })
}

/// Writes a splice with the pins that it needs, and nothing else.
pub(super) fn write_bare(draft: &mut Draft, splice: &Splice, aside: Option<Aside>) {
    let (mut operation, _) = operation(draft, splice);
    operation.effects.insert_many(0, aside.map(Aside::effect));
    draft.holding_spaces(|draft| _ = draft.write(&operation));
}

/// For a word that would go on from its run's last, which stands taken back: the same place as its last letter's sibling. In
/// one row no soft space could part the two when it returns, and each of two undos at once would write a plain one.
fn out_of_row(draft: &Draft, operation: &Operation) -> Option<Origins> {
    let (view, history) = (draft.view(), draft.view().history);
    let left = operation.origins.left.filter(|_| operation.origins.right.is_none() && !operation.origins.replaces)?;
    let last = draft.last();
    let next = Slot { chain: last.chain, n: history.chain(last.chain).chars_before(last.seq + 1) };
    let goes_on = history.follows(Slots::from(left), next.into())
        && would_touch(history.char(left), operation.text.chars().next()?);
    (goes_on && view.standing(history.writer(left)) == Standing::Reverted)
        .then(|| origins_of(view, left))
        .filter(|it| !it.replaces)
}

fn write_one(draft: &mut Draft, splice: &Splice, note: Option<Effect>) {
    if splice.delete == 0 && !splice.insert.is_empty() {
        late_turns::fetch_own_end(draft, splice.at as u32, splice.insert);
    }
    let (mut operation, deleted) = operation(draft, splice);
    let may_hop = deleted.is_some() || draft.origins_of_lines(splice.at as u32, splice.insert).is_none();
    operation.effects.extend(note);
    operation.origins = out_of_row(draft, &operation).unwrap_or(operation.origins);
    let mut key = None;
    draft.holding_spaces(|draft| {
        let (edit, written) = draft.write(&operation);
        key = (written.len() as usize + splice.delete == 1).then_some((edit, splice.at as u32 + written.len()));
        let (mut at, mut cut) = (splice.at as u32, deleted.zip(Some(splice.delete)));
        if let Some(((_, last), len)) = cut.as_mut().filter(|_| written.is_empty())
            && let Some((count, end)) = late_turns::give_back_ends(draft, at)
        {
            (at, *last, *len) = (at + count, end, *len + count as usize);
        }
        if !written.is_empty() || cut.is_some() {
            judging::judge(draft, edit, at..at + written.len(), cut, may_hop);
        }
        if splice.delete == 0 && splice.insert == "\n" && draft.turned_past.is_none() {
            late_turns::leave_absent_sections(draft, at + 1);
        }
    });
    if let Some((edit, caret)) = key {
        super::steady::share_pin(draft, caret);
        rows::note_doubled_space(draft, edit, caret);
    }
}
