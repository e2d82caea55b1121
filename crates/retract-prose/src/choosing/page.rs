//! One version of the text around a passage.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Cell;
use crate::{holds_sentence, is_line_end, joins, sentences, values};

/// Some cells as they read. A derived space has the cell before it.
#[derive(Default)]
pub(super) struct Page {
    pub chars: Vec<char>,
    pub cells: Vec<usize>,
}

impl Page {
    pub fn of(cells: &[Cell], has_spaces: bool, shows: impl Fn(&Cell) -> bool) -> Self {
        let mut page = Self::default();
        for (index, cell) in cells.iter().enumerate().filter(|it| shows(it.1)) {
            page.chars.extend([cell.ch].into_iter().chain((has_spaces && cell.is_parted).then_some(' ')));
            page.cells.resize(page.chars.len(), index);
        }
        page
    }

    pub fn at(&self, cell: usize) -> usize {
        self.cells.partition_point(|&it| it < cell)
    }

    pub fn has(&self, cell: usize) -> bool {
        self.cells.binary_search(&cell).is_ok()
    }

    pub fn span(&self, chars: &Range<usize>) -> Range<usize> {
        self.cells[chars.start]..self.cells[chars.end - 1] + 1
    }

    /// Whether one value spans the place before a cell.
    pub fn joins(&self, cell: usize) -> bool {
        let (before, after) = self.chars.split_at(self.at(cell));
        joins(before, after)
    }

    /// The cells of the whole sentences, and perhaps lines, that are all someone's, with that one's blanks around them. The test
    /// is given a cell and the last of its sentence.
    pub fn whole_sentences(&self, with_lines: bool, is_theirs: impl Fn(usize, usize) -> bool) -> Vec<Range<usize>> {
        let Self { chars, cells } = self;
        let is_their_blank = |&at: &usize| chars[at].is_whitespace() && is_theirs(cells[at], cells[at]);
        let is_whole = |it: &Range<usize>| {
            let is_line = with_lines
                && chars[..it.start].last().is_some_and(|&c| is_line_end(c))
                && chars.get(it.end).is_none_or(|&c| is_line_end(c));
            it.clone().all(|at| is_theirs(cells[at], cells[it.end - 1]))
                && (is_line || holds_sentence(&chars[it.clone()]))
        };
        let with_blanks = |Range { start, end }| {
            let start = (0..start).rev().take_while(is_their_blank).last().unwrap_or(start);
            self.span(&(start..(end..chars.len()).take_while(is_their_blank).last().map_or(end, |at| at + 1)))
        };
        sentences(chars).filter(is_whole).map(with_blanks).collect()
    }

    pub fn words(&self, chars: &Range<usize>) -> BTreeSet<&[char]> {
        let text = &self.chars[chars.clone()];
        values(text).map(|value| &text[value]).collect()
    }
}
