//! One state of the text as lines under heads, with the slots by which a line is found in another state.

use std::cmp::Reverse;
use std::ops::Range;

use retract_prose::{Clause, clause_number, is_line_end, is_table_head};

use crate::checkout::View;
use crate::local::Slots;

/// A line's number is looked for in this many of its characters.
const NUMBER_REACH: usize = 48;

pub(super) struct Lines {
    pub text: String,
    chars: Vec<char>,
    /// Where each line starts, and then the end of the text.
    starts: Vec<usize>,
    /// What shows with its offset, in the order of the text and in that of the slots.
    shown: Vec<(Slots, usize)>,
    by_slot: Vec<(Slots, usize)>,
}

impl Lines {
    pub fn new(view: View) -> Self {
        let (text, mut end) = (view.text(), 0);
        let chars: Vec<char> = text.chars().collect();
        let mut shown = Vec::<(Slots, usize)>::new();
        for slots in view.visible().map(|fragment| fragment.slots) {
            if !shown.last_mut().is_some_and(|last| last.0.join(slots)) {
                shown.push((slots, end));
            }
            end += slots.len() as usize;
        }
        let mut by_slot = shown.clone();
        by_slot.sort_unstable();
        let breaks = (1..end).filter(|&at| is_line_end(chars[at - 1]));
        let starts = [0].into_iter().chain(breaks).chain([end]).collect();
        Self { text, chars, starts, shown, by_slot }
    }

    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn line_at(&self, at: usize) -> usize {
        self.starts[..self.count()].partition_point(|&start| start <= at) - 1
    }

    pub fn span(&self, lines: Range<usize>) -> Range<usize> {
        self.starts[lines.start]..self.starts[lines.end]
    }

    /// Whether only blanks stand before an offset in its line.
    pub fn begins_line(&self, at: usize) -> bool {
        self.chars[self.starts[self.line_at(at)]..at].iter().all(|c| c.is_whitespace())
    }

    /// Whether the start of some line follows other words in a `result`, although it does not in the `other` state.
    pub fn is_run_in(&self, result: &Self, other: &Self) -> bool {
        (0..self.count()).filter_map(|line| self.trim(self.span(line..line + 1))).any(|Range { start, .. }| {
            let follows = |lines: &Self| self.find_in(start..start + 1, lines).any(|it| !lines.begins_line(it.start));
            follows(result) && !follows(other)
        })
    }

    pub fn chars(&self, line: usize) -> &[char] {
        &self.chars[self.span(line..line + 1)]
    }

    pub fn is_table_head(&self, line: usize) -> bool {
        let [own, next] = [line..line + 1, line + 1..self.count().min(line + 3)].map(|it| &self.chars[self.span(it)]);
        let len = own.iter().map(|c| c.len_utf8()).sum();
        own.contains(&'|') && is_table_head(&String::from_iter(own.iter().chain(next)), 0..len)
    }

    /// A line up to the end of its number, or else its heading marks.
    pub fn label(&self, line: usize) -> &[char] {
        let chars = self.chars(line);
        let marks = || chars.iter().take(NUMBER_REACH).take_while(|&&c| c == '#').count();
        &chars[..clause_number(chars).map_or_else(marks, |number| number.end)]
    }

    /// A line's label, or a number such as `1.1.2` that is none because a small letter follows.
    pub fn number(&self, line: usize) -> &[char] {
        let chars = self.chars(line);
        let blanks = chars.iter().take_while(|c| c.is_whitespace()).count();
        let len = chars[blanks..].iter().take_while(|&&c| c.is_ascii_digit() || c == '.').count();
        let is_number =
            chars[blanks..][..len].contains(&'.') && chars.get(blanks + len).is_some_and(|c| c.is_whitespace());
        &chars[..self.label(line).len().max(if is_number { blanks + len } else { 0 })]
    }

    /// What the labels of one list have in common.
    pub fn shape(&self, line: usize) -> Vec<char> {
        let kind = |&c: &char| match c {
            _ if c.is_numeric() => '0',
            _ if c.is_lowercase() => 'a',
            _ if c.is_uppercase() => 'A',
            _ => c,
        };
        let mut shape: Vec<char> = self.label(line).iter().map(kind).collect();
        shape.dedup_by(|a, b| a == b && a.is_alphanumeric());
        shape
    }

    /// Without the white space at its ends. `None` if that is all.
    pub fn trim(&self, range: Range<usize>) -> Option<Range<usize>> {
        let mut filled = range.filter(|&at| !self.chars[at].is_whitespace());
        let first = filled.next()?;
        Some(first..filled.next_back().unwrap_or(first) + 1)
    }

    /// Where those of some slots are that show.
    pub fn find(&self, slots: Slots) -> impl Iterator<Item = Range<usize>> {
        let from = self.by_slot.partition_point(|(it, _)| (it.chain, it.end) <= (slots.chain, slots.start));
        self.by_slot[from..].iter().take_while(move |(it, _)| it.overlap(slots) > 0).map(move |&(it, at)| {
            let start = at + slots.start.saturating_sub(it.start) as usize;
            start..start + it.overlap(slots) as usize
        })
    }

    /// Where some characters are in another state.
    pub fn find_in(&self, range: Range<usize>, other: &Self) -> impl Iterator<Item = Range<usize>> {
        let from = self.shown.partition_point(|&(it, at)| at + it.len() as usize <= range.start);
        self.shown[from..].iter().take_while(move |it| it.1 < range.end).flat_map(move |&(it, at)| {
            let [start, end] = [range.start, range.end].map(|to| it.start + it.len().min(to.saturating_sub(at) as u32));
            other.find(Slots { start, end, ..it })
        })
    }

    fn letters(&self, range: Range<usize>) -> usize {
        self.chars[range].iter().filter(|c| c.is_alphanumeric()).count()
    }

    /// Whether another state has most of a line's letters.
    pub fn stays_mostly(&self, line: usize, other: &Self) -> bool {
        let span = self.span(line..line + 1);
        2 * self.find_in(span.clone(), other).map(|piece| other.letters(piece)).sum::<usize>() > self.letters(span)
    }

    /// The line of another state that has the longest piece of a line's words.
    pub fn line_in(&self, line: usize, other: &Self) -> Option<usize> {
        let pieces = self.find_in(self.span(line..line + 1), other);
        let longest =
            pieces.map(|piece| (other.letters(piece.clone()), Reverse(piece.start))).max().filter(|it| it.0 > 0)?;
        Some(other.line_at(longest.1.0))
    }

    /// The lines at which an outline's clauses begin, and those at which some end although none begins.
    pub fn heads(&self, outline: &[Clause]) -> Vec<Head> {
        let mut heads = Vec::new();
        for Clause { depth, span, .. } in outline {
            let head = |at, opens| Head { line: self.line_at(at), depth: *depth, opens, old: None };
            let next = (span.chars.end..self.chars.len()).find(|&at| !self.chars[at].is_whitespace());
            heads.extend([head(span.chars.start, true)].into_iter().chain(next.map(|at| head(at, false))));
        }
        heads.sort_by_key(|head| (head.line, !head.opens, head.depth));
        heads.dedup_by_key(|head| head.line);
        heads
    }

    /// The characters from one of some heads to the next that is no deeper.
    pub fn section(&self, heads: &[Head], index: usize) -> Range<usize> {
        let next = heads[index + 1..].iter().find(|it| it.depth <= heads[index].depth);
        self.span(heads[index].line..next.map_or(self.count(), |it| it.line))
    }

    /// For each line, which of some heads it stands directly under. An outline nests the numbers of one list if they
    /// are out of order, so a head is never under one of its own shape.
    pub fn parents(&self, heads: &[Head]) -> Vec<Option<usize>> {
        let (mut open, mut next) = (Vec::<usize>::new(), 0);
        let parent = |line| {
            let Some(head) = heads.get(next).filter(|it| it.line == line) else { return open.last().copied() };
            open.retain(|&outer| heads[outer].depth < head.depth);
            let shape = self.shape(line);
            let parent = open.iter().copied().rfind(|&outer| self.shape(heads[outer].line) != shape);
            open.extend(head.opens.then_some(next));
            next += 1;
            parent
        };
        (0..self.count()).map(parent).collect()
    }
}

/// A line that ends the clauses of its depth or more.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub line: usize,
    pub depth: usize,
    /// It also begins one.
    pub opens: bool,
    /// Which head it was before the run.
    pub old: Option<usize>,
}
