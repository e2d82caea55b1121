//! Keys in a row at one caret, which are corrections together or not at all.

use std::collections::BTreeSet;

use super::{Cell, Party, Saw, Step};

/// A key writes its letter, and perhaps the derived spaces beside it.
const LONGEST_KEY: usize = 3;

/// Whether a cell was on the page that a step saw, as far as edits in effect tell.
pub(super) fn showed_to(cell: &Cell, step: usize, steps: &[Step], saw: Saw) -> bool {
    let acted = |other: usize| other != step && steps[other].is_in_effect && saw(step, other);
    acted(cell.writer) && !cell.cutters.iter().any(|&it| acted(it))
}

/// By step, the first of its row: a step goes on from its run's last if one of its ends is at that one's caret. Keys
/// that finish a word which the passage saw half done become older too.
pub(super) fn join_rows(cells: &[Cell], steps: &mut [Step], saw: Saw) -> Vec<usize> {
    let (mut ends, mut typed, mut written) = (vec![None; steps.len()], vec![None; steps.len()], vec![0; steps.len()]);
    for (index, cell) in cells.iter().enumerate() {
        for &step in cell.cutters.iter().chain([&cell.writer]).filter(|&&step| steps[step].is_in_effect) {
            ends[step].get_or_insert([index; 2])[1] = index + 1;
        }
        written[cell.writer] += 1;
        typed[cell.writer].get_or_insert([index; 2])[1] = index + 1;
    }
    let goes_on = |step: usize, last: usize| {
        let showed = |cell: &Cell| showed_to(cell, step, steps, saw);
        let caret = typed[last].or(ends[last])?[1];
        ends[step]?.iter().any(|&end| !cells[end.min(caret)..end.max(caret)].iter().any(showed)).then_some(last)
    };
    let starts_blank = |step: usize| typed[step].or(ends[step]).is_some_and(|it| cells[it[0]].ch.is_whitespace());
    let is_key = |step: usize| {
        if written[step] > 0 { written[step] <= LONGEST_KEY } else { ends[step].is_some_and(|it| it[0] + 1 == it[1]) }
    };
    let lasts = Vec::from_iter((0..steps.len()).map(|step| goes_on(step, steps[step].follows?)));
    let (mut rows, followed) = (Vec::new(), BTreeSet::from_iter(lasts.iter().flatten()));
    for (step, &last) in lasts.iter().enumerate() {
        rows.push(last.map_or(step, |last| rows[last]));
        let is_half_done = last.is_some_and(|last| steps[last].party == Party::Older && is_key(last));
        if steps[step].party == Party::Later
            && is_half_done
            && !(starts_blank(step) && (followed.contains(&step) || !is_key(step)))
        {
            steps[step].party = Party::Older;
        }
    }
    rows
}
