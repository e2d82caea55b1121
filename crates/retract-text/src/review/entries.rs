//! The entries of `kept`: the edits' text that stands otherwise than their level says, and others' stranded words.
//!
//! What shows is the verdict of the rule for words, so whatever of the first kind nobody has deleted is what it holds.

use super::lines::{Cells, Lines};
use super::meter::is_spent;
use super::reader::{Reader, holds};
use super::scope::Strip;
use super::trace::{CORRECTION_MARGIN, Traced};
use crate::checkout::Standing;
use crate::local::{Op, Slot, Slots};
use crate::{KeptKind, Size};
use retract_prose::is_line_end;

/// Entries with more characters between them are not of one replacement.
const LONGEST_CORRECTION: usize = 240;

/// A kept place, before it is named.
pub(super) struct Entry {
    pub kind: KeptKind,
    /// Neither the first nor the last is a derived space.
    pub slots: Vec<Slots>,
    pub at: Size,
    pub len: Size,
    pub by: Vec<Op>,
    /// The rule holds some of it, and `by` still lacks the [`Lines::holders`].
    pub is_held: bool,
    /// The touched strip that it starts with, or lies near.
    pub part: usize,
}

impl Entry {
    pub fn ends(&self) -> [Slot; 2] {
        [self.slots[0].first(), self.slots[self.slots.len() - 1].last()]
    }
}

impl Reader<'_> {
    /// The touched strips that are not as the plain inverse of the edits would leave them, in document order.
    pub fn departures(&self) -> Vec<Entry> {
        let mut entries = Vec::<Entry>::new();
        for (part, strip) in self.touched.iter().enumerate().take_while(|_| !is_spent()) {
            let (Some((kind, by)), &Strip { stretch, at, len, .. }) = (self.departure(strip), strip) else { continue };
            let is_held = by.is_empty();
            match entries.last_mut() {
                Some(last) if last.kind == kind && last.at + last.len == at => {
                    last.slots.push(stretch.slots);
                    last.by.extend(by);
                    last.is_held |= is_held;
                    last.len = last.len + len;
                }
                _ => entries.push(Entry { kind, slots: vec![stretch.slots], at, len, by, is_held, part }),
            }
        }
        entries.retain(|entry| !self.only_parts_words(entry));
        self.put_originals_first(&mut entries);
        entries
    }

    /// An original that stays away is listed where its replacement begins, on whichever side of that its slots lie.
    fn put_originals_first(&self, entries: &mut [Entry]) {
        let (view, history, mut floor) = (self.view, self.view.history, 0);
        for index in 0..entries.len() {
            let strip = self.touched[entries[index].part];
            if strip.wrote {
                continue;
            }
            let first = strip.stretch.slots.start;
            let cut = strip
                .part(first, first + 1)
                .markers(view, |_| true)
                .filter(|&op| self.scope.owns(op))
                .min_by(|a, b| history.by_age(a, b));
            let is_newer = |offset: u32| {
                let slot = view.slot_at(offset).0;
                slot.is_space() || cut.is_some_and(|cut| !self.memo.saw(cut, history.writer(slot)))
            };
            let goes_on = |&at: &usize| {
                let mut between = (entries[at].at + entries[at].len).chars..entries[at + 1].at.chars;
                between.len() <= LONGEST_CORRECTION && between.all(is_newer)
            };
            if let Some(start) = (floor..index).rev().take_while(goes_on).last().filter(|_| !strip.shows()) {
                (entries[index].at, entries[index].part) = (entries[start].at, entries[start].part);
                entries[start..=index].rotate_right(1);
            }
            floor = index + 1;
        }
    }

    fn departure(&self, strip: &Strip) -> Option<(KeptKind, Vec<Op>)> {
        if strip.shows() {
            return ((strip.wrote || strip.deleted) && !self.comes(strip))
                .then_some((KeptKind::NotRemoved, Vec::new()));
        }
        let hiders = (strip.wrote != strip.deleted).then(|| self.hiders(strip))?;
        let counts = |&op: &Op| self.comes(strip) || self.view.standing(op) == Standing::InEffect;
        let by = Vec::from_iter(hiders.filter(counts).flat_map(|op| self.reverts_of(op)));
        match self.comes(strip) {
            true => Some((KeptKind::NotRestored, by)),
            false => (!by.is_empty()).then_some((KeptKind::AlreadyRemoved, by)),
        }
    }

    /// The reverts that hold an operation, or else the operation itself.
    fn reverts_of(&self, op: Op) -> impl Iterator<Item = Op> {
        let (view, history) = (self.view, self.view.history);
        let targets = if view.standing(op) == Standing::Reverted { &history.run_of(op.chain).targets[..] } else { &[] };
        let holds_it = move |&target: &u32| {
            let edits = &history.targets[target as usize].edits;
            view.level(target) % 2 == 1 && (edits.is_empty() || holds(edits, op))
        };
        let mut reverts =
            targets.iter().copied().filter(holds_it).filter_map(move |it| view.level_writer(it)).peekable();
        reverts.peek().is_none().then_some(op).into_iter().chain(reverts)
    }

    /// Whether an entry is a line end that stays to set others' words apart, or a space that would follow another.
    fn only_parts_words(&self, entry: &Entry) -> bool {
        let mut chars = entry.slots.iter().flat_map(|slots| slots.each()).map(|slot| self.view.history.char(slot));
        entry.by.is_empty()
            && match entry.kind {
                KeptKind::NotRemoved => chars.all(is_line_end),
                _ => chars.all(|c| c == ' ') && self.view.chars_from(entry.at.chars, false).next() == Some(' '),
            }
    }
}

/// What lies between a row of others' words and the next character that shows.
#[derive(Default)]
struct Gap {
    /// The nearest cell in it that has gone.
    gone: Option<usize>,
    /// Someone had deleted some of that already.
    overwritten: bool,
    /// An original stays away here, or the next character is kept, so the words have a place.
    holds: bool,
    /// The row was begun beyond what has gone, without the review in view, and a later key wrote it again here.
    was_begun_in: bool,
}

/// The passage whose edits touched a cell, or else the next one, or else the last.
pub(super) fn passage_of(passages: &[Traced], cell: usize) -> usize {
    passages.partition_point(|passage| passage.core.end <= cell).min(passages.len() - 1)
}

impl Lines<'_> {
    /// The nearest edits to some held cells that saw them otherwise than their level says, or else the nearest at all.
    pub fn holders(&self, passage: &Traced, cells: &Cells) -> Vec<Op> {
        let (reader, all) = (self.reader, self.all());
        let within = |cells: Cells, is_any: bool| {
            let rivals = self.within(&cells).flat_map(|(_, strip)| reader.rivals_in(passage, strip));
            Some(Vec::from_iter(rivals.filter(|&op| is_any || !reader.is_aware(op)))).filter(|by| !by.is_empty())
        };
        let own = passage.is_short().then(|| passage.reach.clone());
        let further = [24, CORRECTION_MARGIN].into_iter().map(|chars| self.around(cells, chars, &all));
        let near = [self.around(cells, 1, &all)].into_iter().chain(own);
        let unaware = near.clone().chain(further).find_map(|cells| within(cells, false));
        unaware.or_else(|| near.into_iter().find_map(|cells| within(cells, true))).unwrap_or_default()
    }

    /// The rows of text that shows and that someone else put there after the passage before or behind it was begun.
    pub fn later_rows(&self, passages: &[Traced]) -> Vec<Cells> {
        let (reader, history) = (self.reader, self.reader.view.history);
        let (mut rows, mut is_open, mut last_written) = (Vec::<Cells>::new(), false, None::<(usize, Slot)>);
        let mut has_passed_older = false;
        for (cells, strip) in self.within(&self.all()).filter(|it| !it.1.is_soft) {
            let (slots, is_touched) = (strip.stretch.slots, strip.wrote || strip.deleted);
            // Whatever is inside the text of one edit came later, if only by a move.
            let is_same = |it: &(usize, Slot)| strip.wrote && history.writer(it.1) == history.writer(slots.first());
            if let Some((start, _)) = last_written.filter(|it| has_passed_older && is_same(it)) {
                let inside = self.within(&(start..cells.start)).filter(|it| it.1.shows() && !it.1.is_soft);
                rows.truncate(rows.partition_point(|row| row.start < start));
                rows.extend(inside.map(|it| it.0).reduce(|a, b| a.start..b.end));
            }
            if is_touched {
                (last_written, has_passed_older) = (strip.wrote.then_some((cells.end, slots.last())), false);
            }
            if !strip.shows() || is_touched && (strip.wrote || !reader.taken) || !reader.may_be_later(slots.chain) {
                has_passed_older |= strip.shows() && !is_touched;
                is_open &= !strip.shows() && !reader.goes(&strip);
                continue;
            }
            for (writer, part) in strip.by_writer(history) {
                let start = cells.start + (part.stretch.slots.start - slots.start) as usize;
                let (end, next) = (start + part.len.chars as usize, passage_of(passages, start));
                let near = &passages[next.saturating_sub(usize::from(start < passages[next].core.start))..=next];
                let is_later = near.iter().any(|passage| reader.is_later(passage, writer));
                match rows.last_mut().filter(|_| is_open) {
                    _ if !is_later => has_passed_older = true,
                    Some(row) => row.end = end,
                    None => rows.push(start..end),
                }
                is_open = is_later;
            }
        }
        rows
    }

    /// An entry for one of those rows, with its passage, if it has lost the text on both sides or the text that it
    /// corrected, or was being typed while a reviewer made the `choice` that deleted the words beside it.
    pub fn stranded(
        &self,
        passages: &[Traced],
        row: &Cells,
        choice: impl Fn(usize) -> Option<Op>,
    ) -> Option<(usize, Entry)> {
        let (reader, history) = (self.reader, self.reader.view.history);
        let shown = || self.within(row).map(|it| it.1).filter(Strip::shows);
        if shown().flat_map(|strip| strip.chars(history)).all(char::is_whitespace) {
            return None;
        }
        let by = Vec::from_iter(shown().flat_map(|strip| strip.writers(history)));
        let distance = |&index: &usize| {
            passages[index].reach.start.saturating_sub(row.end) + row.start.saturating_sub(passages[index].reach.end)
        };
        let next = passage_of(passages, row.start);
        let nearest = (next.saturating_sub(1)..=next).min_by_key(distance)?;
        let raced = |choice: Op| by.iter().any(|&op| !reader.memo.saw(op, choice) && !reader.memo.saw(choice, op));
        let mut passage = nearest;
        if !(distance(&nearest) == 0 && choice(nearest).is_some_and(raced)) {
            let gaps = [false, true].map(|forward| self.gap(&passages[nearest], (row, &by), forward));
            passage = passage_of(passages, gaps.iter().find_map(|gap| gap.gone)?);
            let Traced { core, parts, .. } = &passages[passage];
            let corrects = gaps.iter().any(|gap| gap.overwritten) || (core.start < row.start && row.end < core.end);
            let has_changed = || reader.touched[parts.clone()].iter().any(|strip| reader.has_flipped(strip));
            let is_stranded = gaps.iter().all(|gap| gap.gone.is_some())
                || corrects && !gaps.iter().any(|gap| gap.holds) && has_changed()
                || shown().flat_map(|strip| strip.chars(history)).any(char::is_whitespace)
                    && self.is_adrift(&passages[passage], row);
            (is_stranded && !by.iter().all(|&op| reader.is_aware(op)) || gaps.iter().any(|gap| gap.was_begun_in))
                .then_some(())?;
        }
        let ((at, len), slots) = (self.extent(row), shown().map(|strip| strip.stretch.slots).collect());
        Some((
            passage,
            Entry { kind: KeptKind::Stranded, slots, at, len, by, is_held: false, part: passages[passage].parts.start },
        ))
    }

    /// Whether on each side of a row there are only kept words and others' words, up to text that has gone.
    fn is_adrift(&self, passage: &Traced, row: &Cells) -> bool {
        let (reader, room) = (self.reader, self.around(row, LONGEST_CORRECTION as u32, &passage.core));
        let ends = |strip: &Strip| {
            if strip.shows() {
                !reader.goes(strip) && !strip.writers(reader.view.history).all(|op| reader.is_later(passage, op))
            } else {
                reader.goes(strip) && reader.has_flipped(strip)
            }
        };
        [false, true]
            .into_iter()
            .all(|forward| self.beside(row, &room, forward).map(|it| it.1).find(ends).is_some_and(|it| !it.shows()))
    }

    fn gap(&self, passage: &Traced, (row, writers): (&Cells, &[Op]), forward: bool) -> Gap {
        let (reader, history, mut gap) = (self.reader, self.reader.view.history, Gap::default());
        for (cells, strip) in self.beside(row, &self.all(), forward).filter(|it| !it.1.is_soft) {
            if !strip.shows() {
                gap.holds |= reader.comes(&strip) && !strip.chars(history).all(|c| c == ' ');
                gap.was_begun_in |= gap.gone.is_some()
                    && !reader.goes(&strip)
                    && strip.cutters(reader.view).any(|op| {
                        writers
                            .iter()
                            .any(|&it| it.chain == op.chain && history.whole_edits(op.into()).covers(it.into()))
                    })
                    && strip.writers(history).any(|op| reader.is_later(passage, op) && !reader.is_aware(op));
                gap.overwritten |= reader.goes(&strip) && reader.is_lost(&strip);
                gap.gone =
                    gap.gone.or(reader.goes(&strip).then_some(if forward { cells.start } else { cells.end - 1 }));
                continue;
            }
            // Others' white space gives their words no place.
            let mut chars = strip.chars(history);
            if !(strip.chars(history).all(char::is_whitespace)
                && strip.writers(history).all(|op| reader.is_later(passage, op)))
            {
                let next = if forward { chars.next() } else { chars.next_back() };
                gap.holds |= reader.goes(&strip) && !next.is_some_and(is_line_end);
                break;
            }
        }
        gap
    }
}
