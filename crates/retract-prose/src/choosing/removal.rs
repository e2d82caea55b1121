//! What `remove` deletes.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{Dispute, Page, Party};
use crate::{is_letter, is_line_end, values};

/// The cells that `remove` deletes.
#[derive(Debug, Default)]
pub struct Removal {
    pub words: Vec<usize>,
    /// The spaces that would be left doubled or loose.
    pub blanks: Vec<usize>,
    /// The two sides of each derived space that it must write, so that the words which are left stay apart.
    pub spaces: Vec<[usize; 2]>,
}

impl Dispute<'_> {
    /// Deletes what shows of some cells, and what others wrote in place of those that are hidden. Values go whole, and none
    /// goes that the text had before the passage. A *spare* space is hidden only because it follows another.
    pub fn remove(&self, is_named: impl Fn(usize) -> bool, is_spare: impl Fn(usize) -> bool) -> Removal {
        let (Page { chars, cells }, mut goes) = (&self.now, vec![false; self.now.chars.len()]);
        let is_correction = |at: usize| self.writer(cells[at]) == Party::Later && !self.spared[cells[at]];
        let mut gaps = Vec::from_iter((0..self.cells.len()).filter(|&it| !self.cells[it].shows && is_named(it)));
        gaps.dedup_by_key(|cell| self.now.at(*cell));
        for at in gaps.into_iter().map(|cell| self.now.at(cell)) {
            let before = (0..at).rev().take_while(|&at| is_correction(at));
            before.chain((at..chars.len()).take_while(|&at| is_correction(at))).for_each(|at| goes[at] = true);
        }
        (0..chars.len()).for_each(|at| goes[at] |= is_named(cells[at]) && !self.base.has(cells[at]));
        let is_away = |value: &Range<usize>| {
            let span = self.base.span(value);
            self.cores.iter().any(|core| core.start < span.end && span.start < core.end)
                && !self.base.cells[value.clone()].iter().any(|&cell| self.cells[cell].shows)
        };
        let away = BTreeSet::from_iter(values(&self.base.chars).filter(is_away).map(|it| &self.base.chars[it]));
        let (named, mut is_value, mut stays) = (goes.clone(), vec![false; chars.len()], vec![false; chars.len()]);
        for value in values(chars) {
            let is_older = value.clone().any(|at| self.base.has(cells[at])) || away.contains(&chars[value.clone()]);
            goes[value.clone()].fill(!is_older && named[value.clone()].contains(&true));
            stays[value.clone()].fill(is_older);
            is_value[value].fill(true);
        }
        // Words that stay keep the spaces and marks around them.
        for row in rows_of(&named).into_iter().filter(|row| stays[row.clone()].contains(&true)) {
            row.for_each(|at| goes[at] &= is_value[at]);
        }
        // Blanks alone would only push the words that stay together.
        if !(0..chars.len()).any(|at| goes[at] && !chars[at].is_whitespace()) {
            return Removal::default();
        }
        for Range { start, end } in rows_of(&goes) {
            let is_inside =
                start > 0 && !chars[start - 1].is_whitespace() && chars.get(end).is_some_and(|&c| is_letter(c));
            let space = [end - 1, start].into_iter().find(|&at| is_inside && chars[at] == ' ');
            space.into_iter().for_each(|at| goes[at] = false);
        }
        let typed = |at: usize| (at == 0 || cells[at - 1] != cells[at]).then_some(cells[at]);
        // A spare space would show in the place of the one before it.
        let gaps = (1..chars.len()).filter(|&at| chars[at - 1] == ' ' && (goes[at - 1] || goes[at]));
        let mut blanks =
            BTreeSet::from_iter(gaps.flat_map(|at| cells[at - 1] + 1..cells[at]).filter(|&it| is_spare(it)));
        let loose = loose_blanks(chars, &goes);
        blanks.extend(loose.iter().copied().filter_map(typed));
        let is_needed =
            |&at: &usize| typed(at).is_none() && !goes[at] && !loose.contains(&at) && (goes[at - 1] || goes[at + 1]);
        Removal {
            spaces: (1..chars.len() - 1).filter(is_needed).map(|at| [cells[at], cells[at + 1]]).collect(),
            words: (0..chars.len()).filter(|&at| goes[at]).filter_map(typed).collect(),
            blanks: blanks.into_iter().collect(),
        }
    }
}

/// The stretches in which a flag is set.
fn rows_of(flags: &[bool]) -> Vec<Range<usize>> {
    let mut end = 0;
    let rows = flags.chunk_by(|a, b| a == b).map(|row| {
        end += row.len();
        end - row.len()..end
    });
    rows.filter(|row| flags[row.start]).collect()
}

/// The spaces that are left next to another space, a line's end or a tight mark once some characters go.
fn loose_blanks(chars: &[char], goes: &[bool]) -> BTreeSet<usize> {
    let is_space = |&at: &usize| chars.get(at).is_some_and(|&c| c.is_whitespace() && !is_line_end(c));
    let loose = |Range { start, end }: Range<usize>| {
        let (before, closes) =
            (start.checked_sub(1), chars.get(end).is_none_or(|&c| c.is_whitespace() || ")]”’.,;:!?".contains(c)));
        let opens = before.is_none_or(|at| is_line_end(chars[at]) || "([“‘".contains(chars[at]));
        before.filter(|at| closes && is_space(at)).or(Some(end).filter(|at| opens && is_space(at)))
    };
    rows_of(goes).into_iter().filter_map(loose).collect()
}
