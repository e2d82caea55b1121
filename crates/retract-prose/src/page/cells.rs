//! A rewrite whose writer has said which of its lines are which cell, as the tables of a Markdown view do.
//!
//! Lost rows are deleted, the others are put in order, and each cell is compared by itself. In the comparison of the rest
//! each line of a table is one character of its own, which nothing else can be taken for.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::numbering::Sample;
use super::{Mark, Note, OBJECT, Page, Restated, RewriteError};
use crate::compare::{longest_rising, plain, with_quotes};
use crate::span::Ruler;
use crate::{Difference, Span, Splice};

/// Rare letters, so that a comparison takes them for words.
const STAND_INS: Range<u32> = 0x2_0000..0x2_a6d0;
/// How many bytes around a cell show the document's quotation marks.
const STYLE_REACH: usize = 8192;

/// One that the stretch has now. Old lines are counted as [`Mark::line`] is, and new ones in the new text.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    pub lines: Range<usize>,
    /// The old and the new lines of each cell that stays, in their new order.
    pub cells: Vec<[Range<usize>; 2]>,
}

/// New words, the number that each line of them was written with, and whether they have objects as U+FFFC.
type Written<'a, T> = (T, &'a [Option<&'a str>], bool);

/// A line of a stretch, with its end.
struct Line {
    span: Span,
    /// Its table, and its cell there unless that goes.
    place: Option<(usize, Option<usize>)>,
}

pub(super) fn is_stand_in(line: &str) -> bool {
    line.len() == 5 && line.starts_with(|c| STAND_INS.contains(&(c as u32)))
}

fn joined(lines: &[Line]) -> Span {
    let (first, last) = (&lines[0].span, &lines[lines.len() - 1].span);
    Span { bytes: first.bytes.start..last.bytes.end, chars: first.chars.start..last.chars.end }
}

fn differ_in_words(old: &str, new: &str) -> bool {
    let words = |line: &str| Vec::from_iter(line.split_whitespace().map(|it| String::from_iter(it.chars().map(plain))));
    old != new && !old.lines().map(words).eq(new.lines().map(words))
}

/// A splice in a table. The engine takes a line that is deleted and written elsewhere for a move, and at a cell's edge a moved
/// line may land on either side. So if it has one of the `twins`, its words and its line ends are steps of their own.
fn unmovable(at: usize, gone: &str, insert: &str, twins: &FxHashSet<&str>) -> Vec<Difference> {
    let splice = |at: usize, delete: usize, insert: &str| Splice { at, delete, insert: insert.to_owned() };
    let [parts_gone, parts_new] =
        [gone, insert].map(|it| it.contains('\n') && it.lines().any(|it| twins.contains(it.trim())));
    let (mut all, ends) = (Vec::new(), |text: &str| text.matches('\n').count());
    if parts_gone {
        all.extend(gone.split('\n').zip(at..).map(|(words, at)| splice(at, words.chars().count(), "")));
    }
    let delete = if parts_gone { ends(gone) } else { gone.chars().count() };
    all.push(splice(at, delete, &if parts_new { "\n".repeat(ends(insert)) } else { insert.to_owned() }));
    let mut next = at;
    for words in insert.split('\n').filter(|_| parts_new) {
        all.push(splice(next, 0, words));
        next += words.chars().count() + 1;
    }
    all.into_iter().filter(|it| it.delete > 0 || !it.insert.is_empty()).map(Difference::Splice).collect()
}

impl Page {
    /// A quote's stretch in whole lines and rows, and the quote and its replacement with what that adds to them.
    pub fn in_whole_rows(&self, span: &Span, [quote, new]: [&str; 2]) -> (Span, [String; 2]) {
        let all = self.placed_lines(&Ruler::new(&self.text).span(0..self.text.len()), &[]);
        let row = |line: &Line| self.mark_at(line.span.chars.end - 1).and_then(|mark| mark.row);
        let rows = all.chunk_by(|a, b| row(a).is_some() && row(a) == row(b)).map(joined);
        let mut rows = rows.filter(|it| it.chars.start < span.chars.end && span.chars.start < it.chars.end);
        let first = rows.next().unwrap_or_else(|| span.clone());
        let (start, end) = (first.bytes.start, rows.next_back().unwrap_or(first).bytes.end);
        let seen_objects = quote.contains(OBJECT) || new.contains(OBJECT);
        let [before, after] = [start..span.bytes.start, span.bytes.end..end]
            .map(|it| self.as_written(&Ruler::new(&self.text).span(it), seen_objects));
        (Ruler::new(&self.text).span(start..end), [quote, new].map(|own| [&before, own, &after].concat()))
    }

    /// As [`Self::replace_match`], for a quote whose [whole rows](Self::in_whole_rows) have these `tables`.
    pub fn replace_rows(&self, span: &Span, both: [&str; 2], tables: &[Table]) -> Result<Restated, RewriteError> {
        let (span, [quote, new]) = self.in_whole_rows(span, both);
        let quoted = self.with_tokens(&quote, &quote);
        self.among_signs((&span, Some(&quote), &new), |page, span, new| {
            let (new, numbers) =
                page.without_numbers(span, new, Sample::Quote(&quoted)).map_err(RewriteError::Numbered)?;
            page.restate_tables(span, (&new, &numbers), tables)
        })
    }

    /// As [`Self::restate`], for a stretch of whole lines.
    pub(super) fn restate_tables(
        &self,
        span: &Span,
        (new, numbers): (&str, &[Option<&str>]),
        tables: &[Table],
    ) -> Result<Vec<Difference>, RewriteError> {
        let (new, rest) = (Vec::from_iter(new.split_inclusive('\n')), self.text.len() - span.bytes.end);
        let stretch = |page: &Self| Ruler::new(&page.text).span(span.bytes.start..page.text.len() - rest);
        let seen_objects = new.iter().any(|line| line.contains(OBJECT));
        let seen = self.as_written(span, seen_objects);
        let twins = FxHashSet::from_iter(seen.lines().map(str::trim).filter(|it| !it.is_empty()));
        let twins = FxHashSet::from_iter(new.iter().map(|it| it.trim()).filter(|it| twins.contains(it)));
        let is_gone = |line: &Line| matches!(line.place, Some((_, None)));
        let (lines, mut steps) = (self.placed_lines(span, tables), Vec::new());
        for gone in lines.chunk_by(|a, b| is_gone(a) == is_gone(b)).rev().filter(|it| is_gone(&it[0])) {
            let Span { bytes, chars } = joined(gone);
            steps.extend(unmovable(chars.start, &self.text[bytes], "", &twins));
        }
        let page = self.after(&steps);
        let moves = in_order(&page.placed_lines(&stretch(&page), tables));
        let page = page.after(&moves);
        steps.extend(moves);

        let lines = page.placed_lines(&stretch(&page), tables);
        let cells = lines.chunk_by(|a, b| a.place == b.place).filter_map(|own| {
            let (table, cell) = own[0].place?;
            Some((joined(own), tables[table].cells[cell?][1].clone()))
        });
        let cells = Vec::from_iter(cells);
        if cells.len() != tables.iter().map(|it| it.cells.len()).sum() || cells.iter().any(|it| it.1.end > new.len()) {
            return Err(RewriteError::OutsideCells);
        }
        // Quotation marks and spaces alone are changed only if nothing else is.
        let is_reworded =
            !steps.is_empty() || differ_in_words(&page.as_written(&stretch(&page), seen_objects), &new.concat());
        let (mut within, mut growth) = (Vec::new(), 0usize);
        for (own, lines) in &cells {
            let (old, words) = (page.as_written(own, seen_objects), new[lines.clone()].concat());
            if old != words && (!is_reworded || differ_in_words(&old, &words)) {
                let start = own.chars.start.wrapping_add(growth);
                let steps = page.restate_cell(own, (&words, &numbers[lines.clone()], seen_objects), is_reworded);
                let mut text = Vec::from_iter(page.text[own.bytes.clone()].chars());
                let parted = |step: Difference| match step {
                    Difference::Splice(Splice { at, delete, insert })
                    | Difference::Restyle(Splice { at, delete, insert }) => {
                        unmovable(at, &String::from_iter(text.splice(at..at + delete, insert.chars())), &insert, &twins)
                    }
                    Difference::Move { at, len, to } => {
                        if to > at {
                            text[at..to].rotate_left(len)
                        } else {
                            text[to..at + len].rotate_right(len)
                        }
                        vec![step]
                    }
                };
                let steps = steps.into_iter().flat_map(parted);
                within.extend(steps.map(|step| super::pairing::shifted(step, start, &mut growth)));
            }
        }
        let page = page.after(&within);
        let cells = Vec::from_iter(cells.into_iter().map(|(_, lines)| lines));
        let around = page.restate_around(&stretch(&page), (new, numbers, seen_objects), tables, &cells, is_reworded)?;
        Ok([steps, within, around].concat())
    }

    pub(super) fn as_written(&self, span: &Span, seen_objects: bool) -> String {
        if seen_objects { self.text[span.bytes.clone()].to_owned() } else { self.seen(span) }
    }

    fn placed_lines(&self, span: &Span, tables: &[Table]) -> Vec<Line> {
        let cells = tables.iter().flat_map(|it| it.cells.iter().zip(0..));
        let cells =
            rustc_hash::FxHashMap::from_iter(cells.flat_map(|(it, cell)| it[0].clone().map(move |at| (at, cell))));
        let (mut bytes, mut chars) = (span.bytes.start, span.chars.start);
        let line = |words: &str| {
            let span = Span { bytes: bytes..bytes + words.len(), chars: chars..chars + words.chars().count() };
            (bytes, chars) = (span.bytes.end, span.chars.end);
            let place = self.mark_at(chars - 1).and_then(|Mark { line, .. }| {
                let table = tables.partition_point(|it| it.lines.end <= *line);
                tables.get(table)?.lines.contains(line).then(|| (table, cells.get(line).copied()))
            });
            Line { span, place }
        };
        self.text[span.bytes.clone()].split_inclusive('\n').map(line).collect()
    }

    /// With offsets from the cell's start.
    fn restate_cell(
        &self,
        cell: &Span,
        (new, numbers, seen_objects): Written<&str>,
        is_reworded: bool,
    ) -> Vec<Difference> {
        let (old, Range { start, end }) = (&self.text[cell.bytes.clone()], cell.bytes.clone());
        let near = self.text.floor_char_boundary(start.saturating_sub(STYLE_REACH))
            ..self.text.floor_char_boundary(end + STYLE_REACH);
        let new = if is_reworded { with_quotes(new, ["", ""], &[old, &self.text[near]]) } else { new.to_owned() };
        let notes = self.notes_in(cell.chars.clone()).iter().map(|(at, note)| (at - cell.chars.start, note.clone()));
        let page = Self::of_word(old.to_owned(), notes.collect());
        let (mut steps, mut end) =
            (page.restate(&Ruler::new(old).span(0..old.len()), &new, numbers, seen_objects), cell.chars.len());
        for step in &mut steps {
            let Difference::Splice(Splice { at, delete, insert }) = step else { continue };
            // Behind its last line's end is the next cell.
            if let Some(lines) = insert.strip_suffix('\n').filter(|_| *at == end && end > 0) {
                (*at, *insert) = (*at - 1, format!("\n{lines}"));
            }
            end = end + insert.chars().count() - *delete;
        }
        steps
    }

    /// The steps for all but the tables, which have their new words. `cells` are their new lines, in their present order.
    fn restate_around(
        &self,
        span: &Span,
        (new, numbers, seen_objects): Written<Vec<&str>>,
        tables: &[Table],
        cells: &[Range<usize>],
        is_reworded: bool,
    ) -> Result<Vec<Difference>, RewriteError> {
        let (mut new, mut numbers) = (Vec::from_iter(new.into_iter().map(str::to_owned)), numbers.to_vec());
        let mut notes = self.notes_in(0..span.chars.start).to_vec();
        let (mut text, mut at) = (self.text[..span.bytes.start].to_owned(), span.chars.start);
        // Where each stand-in is, and how many characters it stands for.
        let (mut stand_ins, mut written) = (Vec::new(), cells.iter().cloned().flatten());
        let mut add = |words: &str, own: &[(usize, Note)], from: usize| {
            notes.extend(own.iter().map(|(own, note)| (own - from + at, note.clone())));
            text.push_str(words);
            let start = at;
            at += words.chars().count();
            start
        };
        for Line { span: Span { bytes, chars }, place } in self.placed_lines(span, tables) {
            if place.is_none() {
                add(&self.text[bytes], self.notes_in(chars.clone()), chars.start);
                continue;
            }
            let letter = char::from_u32(STAND_INS.start + (stand_ins.len() % STAND_INS.len()) as u32);
            let line = written.next().ok_or(RewriteError::OutsideCells)?;
            (new[line], numbers[line]) = (String::from_iter(letter) + "\n", None);
            let mark = Mark { number: None, ..self.mark_at(chars.end - 1).cloned().unwrap_or_default() };
            stand_ins.push((add(&new[line], &[(1, Note::Mark(mark))], 0), chars.len() - 1));
        }
        add(&self.text[span.bytes.end..], self.notes_in(span.chars.end..usize::MAX), span.chars.end);
        let own = Ruler::new(&text).span(span.bytes.start..text.len() - (self.text.len() - span.bytes.end));
        let (page, new) = (Self::of_word(text, notes), new.concat());
        if written.next().is_some() {
            return Err(RewriteError::OutsideCells);
        } else if is_reworded && !differ_in_words(&page.as_written(&own, seen_objects), &new) {
            return Ok(Vec::new());
        }
        let own_step = |mut step: Difference| {
            let own = |at: usize| stand_ins.iter().filter(|it| it.0 < at).fold(at, |at, it| at + it.1 - 1);
            let ours = match &mut step {
                &mut Difference::Move { at, len, to } => {
                    Difference::Move { at: own(at), len: own(at + len) - own(at), to: own(to) }
                }
                Difference::Splice(Splice { at, delete, insert })
                | Difference::Restyle(Splice { at, delete, insert }) => {
                    let is_near = |by: usize| stand_ins.iter().any(|it| it.0 + by == *at);
                    // New lines at a table's edge would be in its first or last cell.
                    if *delete == 0 && is_near(0) {
                        if *at == span.chars.start || is_near(2) {
                            return None;
                        }
                        (*at, *insert) = (*at - 1, format!("\n{}", insert.strip_suffix('\n')?));
                    } else if *delete == 0 && is_near(1) {
                        if stand_ins.iter().any(|it| it.0 == *at + 1) {
                            return None;
                        }
                        (*at, *insert) = (*at + 1, format!("{}\n", insert.strip_prefix('\n')?));
                    }
                    let delete = own(*at + *delete) - own(*at);
                    Difference::Splice(Splice { at: own(*at), delete, insert: insert.clone() })
                }
            };
            for (at, _) in &mut stand_ins {
                *at = step.follow(*at).filter(|now| step.follow(*at + 1) == Some(now + 1))?;
            }
            Some(ours)
        };
        let steps = page.restate(&own, &new, &numbers, seen_objects);
        steps.into_iter().map(own_step).collect::<Option<_>>().ok_or(RewriteError::OutsideCells)
    }
}

/// The fewest moves that put each table's cells in their new order.
fn in_order(lines: &[Line]) -> Vec<Difference> {
    let mut moves = Vec::<Difference>::new();
    for table in lines.chunk_by(|a, b| a.place.map(|it| it.0) == b.place.map(|it| it.0)) {
        let rank = |line: &Line| line.place.and_then(|it| it.1).unwrap_or(0);
        let mut blocks = Vec::from_iter(table.chunk_by(|a, b| rank(b).wrapping_sub(rank(a)) <= 1));
        blocks.sort_by_key(|block| rank(&block[0]));
        let starts =
            blocks.iter().zip(0..).flat_map(|(block, index)| block.iter().map(move |it| (it.span.chars.start, index)));
        let staying = FxHashSet::from_iter(longest_rising(&Vec::from_iter(starts)).into_iter().map(|it| it.1));
        for index in (0..blocks.len()).filter(|index| !staying.contains(index)) {
            let now = |at: usize| moves.iter().fold(at, |at, step| step.follow(at).unwrap_or(at));
            let to = index
                .checked_sub(1)
                .map_or(table[0].span.chars.start, |last| now(joined(blocks[last]).chars.end - 1) + 1);
            let own = joined(blocks[index]).chars;
            let (at, len) = (now(own.start), own.len());
            moves.extend((!(at..=at + len).contains(&to)).then_some(Difference::Move { at, len, to }));
        }
    }
    moves
}
