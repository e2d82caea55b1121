//! Where typed text goes among hidden text. This is the origin's policy: replicas only read the slots that it chose.

use std::ops::Range;
use std::rc::Rc;

use retract_prose::{is_letter, is_line_end};

use crate::edits::Edit;
use crate::order::{Lean, Order};
use crate::spelling::{is_stop, split};
use crate::view::{Cell, View};
use crate::{Form, History, OpId, SlotId};

/// The hidden slots between two that show. A place in it is an index into `order`, before which text goes.
pub(crate) struct Gap<'a> {
    history: &'a History,
    seen: &'a View,
    /// The keys that are being placed.
    row: &'a [OpId],
    order: &'a Order,
    places: Range<usize>,
    /// The places of the slots that bear on where text goes: all but those that one edit typed and erased.
    hidden: Vec<usize>,
    /// Whether a value shows before it in its line, and in its sentence.
    begun: [bool; 2],
    left: Option<char>,
    right: Option<char>,
}

/// Letters that join a word stay against it. Whole lines go between lines, and the rest in the sentence at the caret.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Head,
    Lines,
    Body,
    Tail,
}

fn kinds(cells: &[Cell], range: Range<usize>) -> Vec<Kind> {
    let text: Vec<char> = cells.iter().map(|cell| cell.letter).collect();
    let across = |at: usize| split(&text).into_iter().find(|word| word.start < at && at < word.end);
    let (head, tail) = (across(range.start), across(range.end));
    let starts_line = text[..range.start].last().is_none_or(|&it| is_line_end(it));
    let kind = |at: usize| match at {
        _ if tail.as_ref().is_some_and(|word| word.contains(&at)) => Kind::Tail,
        _ if head.as_ref().is_some_and(|word| word.contains(&at)) => Kind::Head,
        _ if starts_line && text[at..range.end].iter().any(|&it| is_line_end(it)) => Kind::Lines,
        _ => Kind::Body,
    };
    range.clone().map(kind).collect()
}

impl History {
    /// Whether the slot at a place ends a line, or a sentence. A marker does, as its move takes lines or sentences.
    pub(crate) fn ends(&self, order: &Order, at: usize, line: bool) -> bool {
        let is_digit = |at: usize| order.slots.get(at).is_some_and(|&it| self.slots[it].letter.is_ascii_digit());
        match (self.slots[order.slots[at]].form, self.slots[order.slots[at]].letter) {
            (Form::Marker { by_lines, .. }, _) => by_lines || !line,
            (_, letter) if line => is_line_end(letter),
            (_, letter) => is_stop(letter) && !(letter == '.' && is_digit(at.wrapping_sub(1)) && is_digit(at + 1)),
        }
    }

    /// Places a key's letters as if all that its row has typed came in one splice. If the key shows that earlier letters
    /// are of another kind, and so belong on the other side of hidden text, it deletes them and writes them there.
    pub(crate) fn place(&mut self, op: OpId, cells: &mut [Cell], typed: Range<usize>) {
        let (seen, row) = (self.ops[op].seen.clone(), self.ops[op].row.clone());
        let is_own = |slot: SlotId| row.contains(&self.slots[slot].writer) && self.slots[slot].form == Form::Text;
        let own = cells[..typed.start].iter().rev().take_while(|cell| cell.slot.is_some_and(is_own)).count();
        let (range, order) =
            (typed.start - own..typed.end, self.order(|it| it == op || seen.has(it), |it| !seen.is_out(it)));
        let were = kinds(
            &seen.cells,
            range.start..typed.start + self.ops[op].deleted.iter().filter(|&&it| is_own(it)).count(),
        );
        let mut gap = self.gap(&seen, &order, &cells[..range.start], &cells[range.end..]);
        gap.row = &row;
        let is_cut = |&at: &usize| self.slots[order.slots[at]].deleters.iter().any(|it| row.contains(it));
        let others = gap.places.clone().filter(|&at| !is_own(order.slots[at]));
        gap.hidden = others.filter(|at| is_cut(at) || gap.hidden.contains(at)).collect();
        let cut: Vec<usize> = gap.hidden.iter().copied().filter(is_cut).collect();

        // The place of the body is chosen at the first letter, so that nothing which happens meanwhile moves it.
        let first = cells[range.clone()].first().map(|cell| cell.letter);
        let (body, lean) = gap.beside_cut(&cut).unwrap_or_else(|| (gap.in_sentence(first), Lean::Free));
        let is_against =
            lean == Lean::Free && [gap.left, first].iter().all(|it| it.is_some_and(|it| !it.is_whitespace()));
        let earlier = row.iter().nth_back(1).filter(|_| own > 0).map(|&key| self.ops[key].home);
        let slot_before = |place: usize| order.slots[..place].last().copied();
        let mut home = earlier.unwrap_or(slot_before(body.clamp(gap.free().start, gap.free().end)));
        let head = cut.first().filter(|&&at| !gap.slot(at).letter.is_whitespace()).map_or(gap.places.start, |&at| at);
        let lines = if lean == Lean::Free { gap.between(true).min(body) } else { body };
        let is_inside = gap.right.is_some_and(is_letter);
        let (end, hidden, then) = (gap.places.end, gap.hidden, self.ops[row[0]].seen.clone());

        let place_after = |slot: Option<SlotId>| slot.map_or(0, |slot| order.rank[slot] + 1);
        // The kind, slot and place of the letter before.
        let (mut last, mut is_rewriting) = (None::<(Kind, SlotId, usize)>, false);
        let body = place_after(home);
        for (index, kind) in kinds(cells, range.clone()).into_iter().enumerate() {
            let (cell, was) = (&mut cells[range.start + index], were.get(index).filter(|_| index < own));
            let (mut place, mut lean) = match kind {
                Kind::Head => (head, if cut.is_empty() && !is_inside { Lean::EndsWord } else { Lean::Right }),
                Kind::Lines => (lines, Lean::Left),
                Kind::Body => (body, if is_against { Lean::EndsWord } else { lean }),
                Kind::Tail => (end, Lean::StartsWord),
            };
            // Text that the row was begun beside lies between two places, and nothing newer shows there.
            let are_apart = |one: usize, other: usize| {
                let writer = |at: usize| self.slots[order.slots[at]].writer;
                let between = || (one.min(other)..one.max(other)).filter(|&at| !row.contains(&writer(at)));
                between().any(|at| then.has(writer(at)) && (hidden.contains(&at) || seen.shows(order.slots[at])))
                    && between().all(|at| then.has(writer(at)) || !seen.shows(order.slots[at]))
            };
            let mut after = slot_before(place);
            if let Some((_, slot, at)) = last.filter(|it| it.0 == kind || it.2 >= place || !are_apart(it.2, place)) {
                let is_erased = |it: &SlotId| row.contains(&self.slots[*it].writer) && self.slots[*it].letter != ' ';
                let replaces = self.slots[slot].letter == ' '
                    && order.slots.get(at).is_some_and(is_erased)
                    && cell.slot.is_none()
                    && at == place_after(Some(slot).filter(|&it| it < order.rank.len()));
                (after, place, lean) = (
                    Some(slot),
                    at,
                    if replaces {
                        Lean::Right
                    } else if cell.letter.is_whitespace() {
                        Lean::Left
                    } else {
                        Lean::GoesOn
                    },
                );
            }
            let left =
                order.slots[..place].iter().rfind(|&&it| seen.shows(it) && !row.contains(&self.slots[it].writer));
            let would_join = was == Some(&Kind::Tail)
                && index == 0
                && left.is_some_and(|&it| !self.slots[it].letter.is_whitespace());
            let is_changed = was.is_some_and(|&was| was != kind) && !would_join;
            is_rewriting |= cell.slot.is_none_or(|slot| is_changed && are_apart(place, order.rank[slot]));
            if is_rewriting {
                cell.slot.into_iter().for_each(|slot| self.delete(op, slot));
                cell.slot = Some(self.write(op, after, cell.letter, Form::Text, lean));
            } else {
                place = place_after(cell.slot);
            }
            last = cell.slot.map(|slot| (kind, slot, place));
            home = if kind == Kind::Body { cell.slot } else { home };
        }
        self.ops[op].home = home;
    }

    pub(crate) fn gap<'a>(&'a self, seen: &'a View, order: &'a Order, before: &[Cell], after: &[Cell]) -> Gap<'a> {
        let start = before.iter().rev().find_map(|cell| cell.slot).map_or(0, |slot| order.rank[slot] + 1);
        let end = after.iter().find_map(|cell| cell.slot).map_or(order.slots.len(), |slot| order.rank[slot]);
        let bears = |&at: &usize| {
            let (id, slot) = (order.slots[at], &self.slots[order.slots[at]]);
            let edit = seen.edits.iter().find(|edit| edit.ops.contains(&slot.writer));
            let is_erased = edit.is_some_and(|edit| !edit.atoms.iter().any(|it| it.marks.contains(&(slot.writer, id))));
            seen.standing(slot.writer) != crate::view::Standing::Restated && (!is_erased || is_stop(slot.letter))
        };
        let text: Vec<char> = before.iter().map(|cell| cell.letter).collect();
        let pieces = split(&text);
        let begun = [is_line_end, is_stop].map(|is_end| {
            let words = pieces.iter().rev().take_while(|it| it.len() > 1 || !is_end(text[it.start]));
            words.flat_map(|it| &text[it.clone()]).any(|&letter| is_letter(letter))
        });
        let (left, right) = (text.last().copied(), after.first().map(|cell| cell.letter));
        Gap {
            history: self,
            seen,
            row: &[],
            order,
            places: start..end,
            hidden: (start..end).filter(bears).collect(),
            begun,
            left,
            right,
        }
    }
}

impl Gap<'_> {
    fn slot(&self, at: usize) -> &crate::Slot {
        &self.history.slots[self.order.slots[at]]
    }

    /// The places that are not inside a hidden spelling of the word on either side.
    pub(crate) fn free(&self) -> Range<usize> {
        let Range { mut start, mut end } = self.places;
        let is_row = |edit: &&Rc<Edit>| self.row.contains(&edit.last());
        let words =
            self.seen.edits.iter().filter(|it| !is_row(it)).flat_map(|edit| edit.side(false).chain(edit.side(true)));
        for (first, last) in words.map(|word| word.span(self.order).into_inner()) {
            match (first < self.places.start, last >= self.places.end) {
                (true, false) => start = start.max(last + 1),
                (false, true) => end = end.min(first),
                _ => {}
            }
        }
        start.min(end)..end
    }

    fn ends(&self, at: usize, line: bool) -> bool {
        self.history.ends(self.order, at, line)
    }

    fn opens(&self, at: usize) -> bool {
        matches!(self.slot(at).form, Form::Marker { opens: true, .. })
    }

    /// A replacement goes before what it cut, so that words which are stranded in it later stand before a sentence that
    /// returns. It goes after a cut that has a stop, or that ends with the space before the next word.
    fn beside_cut(&self, cut: &[usize]) -> Option<(usize, Lean)> {
        let (&first, &last) = (cut.first()?, cut.last()?);
        let is_after = cut.iter().any(|&at| self.ends(at, false)) || self.slot(last).letter == ' ';
        let place = if is_after { (last + 1, Lean::Left) } else { (first, Lean::Right) };
        cut.iter().any(|&at| is_letter(self.slot(at).letter)).then_some(place)
    }

    /// The place between hidden lines, or sentences, that is outside any moved text. Moves are cut there too.
    pub(crate) fn between(&self, lines: bool) -> usize {
        let line = self.hidden.iter().take_while(|&&at| lines || !self.ends(at, true));
        line.filter(|&&at| self.ends(at, lines) && !self.opens(at)).last().map_or(self.places.start, |at| at + 1)
    }

    /// The place inside all markers at which a moved line or sentence starts, or ends.
    pub(crate) fn inside(&self, lines: bool, starts: bool) -> usize {
        let mut line = self.hidden.iter().take_while(|&&at| lines || !self.ends(at, true));
        match starts {
            true => line.filter(|&&at| self.ends(at, lines)).last().map_or(self.places.start, |at| at + 1),
            false => {
                let marker = line.find(|&&at| matches!(self.slot(at).form, Form::Marker { .. }));
                marker.map_or(usize::MAX, |&at| at).min(self.between(lines))
            }
        }
    }

    /// Text stays in the line and the sentence that show at the caret. Within those it goes after all hidden text if
    /// it is typed against what is before it, and else before.
    fn in_sentence(&self, first: Option<char>) -> usize {
        let (mut hidden, mut places) = (&self.hidden[..], self.places.clone());
        // Hidden text that ends against the next word is what that word replaced, and stays with it.
        while self.right.is_some_and(is_letter) && self.left.is_none_or(char::is_whitespace) {
            let hider = |at: usize| {
                let slot = self.slot(at);
                self.history.ops[*slot.deleters.last().unwrap_or(&slot.writer)].row[0]
            };
            let is_text = |at: usize| !matches!(self.slot(at).form, Form::Marker { .. });
            let Some(&last) = hidden.last().filter(|&&at| is_text(at) && !self.slot(at).letter.is_whitespace()) else {
                break;
            };
            hidden = &hidden[..hidden.iter().rposition(|&at| hider(at) != hider(last)).map_or(0, |at| at + 1)];
            places.end = self.hidden[hidden.len()];
        }
        for (line, is_begun) in [true, false].into_iter().zip(self.begun) {
            let after_stop = !line && self.left.is_some_and(|it| !it.is_whitespace());
            if let Some(index) = hidden.iter().position(|&at| self.ends(at, line)).filter(|_| is_begun) {
                (places.end, hidden) = (hidden[index], &hidden[..index]);
            } else if let Some(index) =
                hidden.iter().rposition(|&at| self.ends(at, line) && !(after_stop && self.opens(at)))
            {
                (places.start, hidden) = (hidden[index] + 1, &hidden[index + 1..]);
            }
        }
        let follows_hidden = places.start > self.places.start && first.is_some_and(|it| !it.is_whitespace());
        match hidden.first() {
            _ if self.begun[1] && (self.left.is_some_and(|it| !it.is_whitespace()) || first == Some(' ')) => places.end,
            _ if self.right.is_some_and(is_letter)
                && self.begun[1]
                && hidden.last().is_some_and(|&at| self.slot(at).letter == ' ') =>
            {
                places.end
            }
            Some(&at) if follows_hidden && self.slot(at).letter == ' ' => at + 1,
            _ => places.start,
        }
    }
}
