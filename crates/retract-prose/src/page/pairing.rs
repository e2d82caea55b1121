//! Keeps each line of a rewritten stretch in its own cell, and under the number that its writer gave it.
//!
//! A comparison sees only words, so it may delete one line's end and write another. In a Word document that end holds the
//! line's cell and number. Where that would show, lines are *paired*, and compared pair by pair.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::{Mark, Page};
use crate::span::Ruler;
use crate::{Difference, Span, Splice, apply};

/// A line of the stretch, and what a comparison of words does to it.
struct Line {
    mark: Mark,
    is_blank: bool,
    /// The new line that has its mark, unless that is deleted.
    end: Option<usize>,
    /// The same for its last character.
    words: Option<usize>,
}

impl Page {
    /// The steps that give a stretch a new text. `numbers` has the automatic number that each new line was written with.
    pub(super) fn restate(
        &self,
        span: &Span,
        new: &str,
        numbers: &[Option<&str>],
        seen_objects: bool,
    ) -> Vec<Difference> {
        let steps = self.compare_words(span, new, seen_objects);
        let end = span.bytes.end + usize::from(self.text[span.bytes.end..].starts_with('\n'));
        let (old, new) = (&self.text[span.bytes.start..end], [new, &self.text[span.bytes.end..end]].concat());
        let [old, new] = [old, &new].map(|text| Vec::from_iter(text.split_inclusive('\n')));
        if old.len() < 2 {
            return steps;
        }
        let lines = self.lines_after(span, &old, &steps);
        let mut pairs = [in_cells(&lines, new.len()), by_number(&lines, numbers)].concat();
        pairs.sort_unstable();
        pairs.dedup_by(|next, last| next[0] <= last[0] || next[1] <= last[1]);
        pairs.retain(|pair| pair[1] < new.len());
        if pairs.is_empty() {
            return steps;
        }
        let cuts = pairs.into_iter().flat_map(|pair| [pair, pair.map(|line| line + 1)]).chain([[old.len(), new.len()]]);
        let (mut steps, mut done, [mut was, mut now]) = (Vec::new(), [0, 0], [span.chars.start; 2]);
        for cut in cuts {
            let (old, new) = (old[done[0]..cut[0]].concat(), new[done[1]..cut[1]].concat());
            let whole = Ruler::new(&old).span(0..old.len());
            if old != new {
                let notes = self.notes_in(was..was + whole.chars.end).iter().map(|(at, note)| (at - was, note.clone()));
                let own = Self::of_word(old, notes.collect()).compare_words(&whole, &new, seen_objects);
                let start = now;
                steps.extend(own.into_iter().map(|step| shifted(step, start, &mut now)));
            }
            (done, was, now) = (cut, was + whole.chars.end, now.wrapping_add(whole.chars.end));
        }
        steps
    }

    fn lines_after(&self, span: &Span, lines: &[&str], steps: &[Difference]) -> Vec<Line> {
        let text = apply(&self.text, steps);
        let ends = text.chars().enumerate().skip(span.chars.start).filter(|(_, c)| *c == '\n').map(|(at, _)| at);
        let (ends, mut start) = (Vec::from_iter(ends), span.chars.start);
        let (moves, splices) = steps.split_at(steps.partition_point(|it| !matches!(it, Difference::Splice(_))));
        let mut growth = 0usize;
        let hunks = Vec::from_iter(splices.iter().filter_map(|step| {
            let Difference::Splice(Splice { at, delete, insert }) = step else { return None };
            let was = at.wrapping_sub(growth);
            growth = growth.wrapping_add(insert.chars().count()).wrapping_sub(*delete);
            Some((was..was + delete, growth))
        }));
        let follow = |at: usize| {
            let at = moves.iter().try_fold(at, |at, step| step.follow(at))?;
            match hunks[..hunks.partition_point(|(gone, _)| gone.start <= at)].last() {
                Some((gone, growth)) => (!gone.contains(&at)).then(|| at.wrapping_add(*growth)),
                None => Some(at),
            }
        };
        let each = |line: &&str| {
            let end = start + line.trim_end_matches('\n').chars().count();
            start = end + 1;
            let (is_blank, line_of) =
                (line.trim().is_empty(), |at| follow(at).map(|at| ends.partition_point(|&it| it < at)));
            let (mark, words) = (self.mark_at(end).cloned().unwrap_or_default(), line_of(end - usize::from(!is_blank)));
            Line { mark, is_blank, end: line_of(end), words }
        };
        lines.iter().map(each).collect()
    }
}

/// A step of a part that begins at `start`. It adds what the text grows by to `end`.
fn shifted(mut step: Difference, start: usize, end: &mut usize) -> Difference {
    match &mut step {
        Difference::Splice(splice) | Difference::Restyle(splice) => {
            splice.at += start;
            *end = end.wrapping_add(splice.insert.chars().count()).wrapping_sub(splice.delete);
        }
        Difference::Move { at, to, .. } => (*at, *to) = (*at + start, *to + start),
    }
    step
}

/// The lines of each table, or row of notes, that is to have as many as before and whose ends would not stay in place.
fn in_cells(lines: &[Line], new_lines: usize) -> Vec<[usize; 2]> {
    // A blank paragraph reads like an empty cell, so only one with words shows where a table ends.
    let (mut end, is_prose) = (0, |line: &Line| line.mark.flow == 0 && !line.is_blank);
    let tables = lines.chunk_by(|a, b| is_prose(a) == is_prose(b)).filter_map(|same| {
        end += same.len();
        same.iter().any(|line| line.mark.flow != same[0].mark.flow).then_some(end - same.len()..end)
    });
    let paired = |table: Range<usize>| {
        let places = |line: &Line| Vec::from_iter([line.words, line.end].into_iter().flatten());
        let firsts =
            lines[..table.start].last().map_or(vec![0], |above| places(above).iter().map(|it| it + 1).collect());
        let belows = lines.get(table.end).map_or(vec![new_lines], places);
        let first = firsts.into_iter().find(|first| belows.contains(&(first + table.len())))?;
        let pairs = table.zip(first..).map(|(old, new)| [old, new]);
        pairs.clone().any(|[old, new]| lines[old].end != Some(new)).then_some(pairs)
    };
    tables.filter_map(paired).flatten().collect()
}

/// The numbered lines that would be deleted, each with a new line that bears its number and would get none of its level.
fn by_number(lines: &[Line], numbers: &[Option<&str>]) -> Vec<[usize; 2]> {
    let deleted = lines.iter().zip(0..).filter(|(line, _)| line.end.is_none());
    let deleted = FxHashMap::from_iter(deleted.map(|(line, old)| (line.mark.number.as_deref(), old)));
    let staying = BTreeMap::from_iter(lines.iter().filter_map(|line| Some((line.end?, &line.mark))));
    let rank = |mark: &Mark| mark.number.as_ref().map(|_| mark.level);
    let is_unlike = |&[old, new]: &[usize; 2]| {
        staying.range(new..).next().is_some_and(|(_, mark)| rank(mark) != rank(&lines[old].mark))
    };
    let written = numbers.iter().enumerate().filter(|(_, number)| number.is_some());
    written.filter_map(|(new, number)| Some([*deleted.get(number)?, new])).filter(is_unlike).collect()
}
