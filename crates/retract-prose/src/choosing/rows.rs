//! Keys in a row at one caret, which are corrections together or not at all.

use super::{Cell, Party, Saw, Step};

/// A key writes its letter, and perhaps the derived spaces beside it.
const LONGEST_KEY: usize = 3;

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
}

impl Work {
    fn last(self) -> Extent {
        if self.typed.len > 0 { self.typed } else { self.cut }
    }
}

/// By step, the first of its row: a step goes on from its run's last if one of its ends is at that one's caret. Keys
/// that finish a word which the passage saw half done become older too.
pub(super) fn join_rows(cells: &[Cell], steps: &mut [Step], saw: Saw) -> Vec<usize> {
    let mut work = vec![Work::default(); steps.len()];
    for (index, cell) in cells.iter().enumerate() {
        cell.cutters.iter().for_each(|&step| work[step].cut.add(index));
        work[cell.writer].typed.add(index);
    }
    let is_others = |step: usize| steps[step].is_in_effect && matches!(steps[step].party, Party::Older | Party::Later);
    let goes_on = |step: usize, last: usize| {
        // What a level bears on may have been hidden then.
        let had = |other: usize| other != step && saw(step, other);
        let showed = |it: &Cell| is_others(it.writer) && had(it.writer) && !it.cutters.iter().any(|&it| had(it));
        let (caret, Work { cut, typed }) = (work[last].last().end, work[step]);
        let mut ends = [cut, typed].into_iter().filter(|it| it.len > 0).flat_map(|it| [it.start, it.end]);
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
    // By row: its last step was an older key, and whether that typed.
    let mut half_done: Vec<Option<bool>> = vec![None; steps.len()];
    for (index, step) in steps.iter_mut().enumerate().filter(|it| work[it.0].last().len > 0) {
        let (row, types, Extent { start, len, .. }) = (rows[index], work[index].typed.len > 0, work[index].last());
        let (cell, is_key) = (&cells[start], len <= if types { LONGEST_KEY } else { 1 });
        let is_slip = is_key && rows[cell.writer] == row && cell.cutters.iter().any(|&it| rows[it] == row);
        let begins_another = cell.ch.is_whitespace() && !(is_key && ends[row] == index);
        if half_done[row].is_some_and(|typed| is_slip || typed == types && !begins_another) {
            step.party = Party::Older;
        }
        if !is_slip {
            half_done[row] = (is_key && step.party == Party::Older).then_some(types);
        }
    }
}
