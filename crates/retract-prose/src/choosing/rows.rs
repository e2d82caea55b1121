//! Keys in a row at one caret, which are corrections together or not at all.

use super::{Cell, Party, Saw, Step};

/// The cells that a step cut or typed: the first, the one past the last, and how many.
#[derive(Clone, Copy, Default)]
struct Extent {
    start: usize,
    end: usize,
    len: usize,
}

impl Extent {
    fn add(&mut self, cell: usize) {
        *self = Self { start: if self.len == 0 { cell } else { self.start }, end: cell + 1, len: self.len + 1 };
    }
}

#[derive(Clone, Copy, Default)]
struct Work {
    cut: Extent,
    typed: Extent,
    /// Those of them that are no blanks. A key writes one, and perhaps the derived spaces beside it.
    letters: Extent,
}

impl Work {
    fn last(self) -> Extent {
        if self.letters.len == 1 {
            self.letters
        } else if self.typed.len > 0 {
            self.typed
        } else {
            self.cut
        }
    }
}

/// By step, the first of its row: a step goes on from its run's last if one of its ends is at that one's caret. Keys
/// that finish a word which the passage saw half done become older too.
pub(super) fn join_rows(cells: &[Cell], steps: &mut [Step], saw: Saw) -> Vec<usize> {
    let mut work = vec![Work::default(); steps.len()];
    for (index, cell) in cells.iter().enumerate() {
        cell.cutters.iter().for_each(|&step| work[step].cut.add(index));
        work[cell.writer].typed.add(index);
        if !cell.ch.is_whitespace() {
            work[cell.writer].letters.add(index);
        }
    }
    let is_others = |step: usize| steps[step].is_in_effect && matches!(steps[step].party, Party::Older | Party::Later);
    let goes_on = |step: usize, last: usize| {
        // What a level bears on may have been hidden then.
        let had = |other: usize| other != step && saw(step, other);
        let showed = |it: &Cell| is_others(it.writer) && had(it.writer) && !it.cutters.iter().any(|&it| had(it));
        let (caret, Work { cut, typed, letters }) = (work[last].last().end, work[step]);
        let mut ends = [cut, typed, letters].into_iter().filter(|it| it.len > 0).flat_map(|it| [it.start, it.end]);
        [step, last].iter().all(|&it| is_others(it) && work[it].last().len > 0)
            && ends.any(|end| !cells[end.min(caret)..end.max(caret)].iter().any(showed))
    };
    let mut rows = Vec::with_capacity(steps.len());
    for (index, step) in steps.iter().enumerate() {
        rows.push(step.follows.filter(|&last| goes_on(index, last)).map_or(index, |last| rows[last]));
    }
    finish_words(cells, steps, &work, &rows);
    rows
}

fn finish_words(cells: &[Cell], steps: &mut [Step], work: &[Work], rows: &[usize]) {
    let mut ends = vec![0; steps.len()];
    rows.iter().enumerate().for_each(|(step, &row)| ends[row] = step);
    let mut is_half_done = vec![false; steps.len()];
    for (index, step) in steps.iter_mut().enumerate() {
        let (row, Work { cut, typed, letters: Extent { len: letters, .. } }) = (rows[index], work[index]);
        let is_lasting_blank = |cell: &Cell| cell.ch.is_whitespace() && cell.cutters.iter().all(|&it| rows[it] != row);
        let begins_another = typed.len > 0
            && is_lasting_blank(&cells[typed.start])
            && (letters > 1 || letters == 0 && ends[row] != index);
        if step.party == Party::Older {
            is_half_done[row] = letters <= 1 && (typed.len > 0 || cut.len == 1);
        } else if is_half_done[row] && !begins_another {
            step.party = Party::Older;
        } else {
            is_half_done[row] = false;
        }
    }
}
