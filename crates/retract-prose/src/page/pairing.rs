//! Keeps each line of a rewritten stretch in its own cell, and under the number that its writer gave it.
//!
//! A comparison sees only words, so it may delete one line's end and write another. In a Word document that end holds the
//! line's cell and number. Where that would show, lines are *paired*, and compared pair by pair.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Mark, Page};
use crate::span::Ruler;
use crate::{Difference, Span, Splice, apply};

/// The most comparisons of lines that finding a table's lost rows may take.
const PATIENCE: usize = 2_000_000;

/// The most deleted lines that are looked for among the new ones.
const MOST_REWORDED: usize = 200;

/// A line of the stretch, and what a comparison of words does to it.
struct Line<'a> {
    text: &'a str,
    mark: Mark,
    is_blank: bool,
    /// The new line that has its mark, unless that is deleted.
    end: Option<usize>,
    /// The same for its last character.
    words: Option<usize>,
    /// Most of its characters stay.
    is_kept: bool,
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
        // What moves past a pair would be retyped. So moves are made first, unless they shift the cells of a table.
        let (moves, splices) = steps.split_at(steps.partition_point(|it| !matches!(it, Difference::Splice(_))));
        if !moves.is_empty() {
            let (arranged, old) =
                (self.after(moves), Vec::from_iter(self.text[span.bytes.clone()].split_inclusive('\n')));
            if arranged.text.starts_with(&self.text[..span.bytes.start])
                && arranged.text.get(span.bytes.end..) == Some(&self.text[span.bytes.end..])
                && in_cells(&self.lines_after(span, &old, moves), &old).is_empty()
            {
                return [moves, &arranged.with_reworded(span, new, numbers, seen_objects, splices.to_vec())].concat();
            }
            return self.paired(span, new, numbers, seen_objects, steps);
        }
        self.with_reworded(span, new, numbers, seen_objects, steps)
    }

    /// As [`Self::paired`] for `steps` that move nothing, after moving the clauses that they would write anew elsewhere.
    fn with_reworded(
        &self,
        span: &Span,
        new: &str,
        numbers: &[Option<&str>],
        seen_objects: bool,
        steps: Vec<Difference>,
    ) -> Vec<Difference> {
        let moves = self.moves_of_reworded(span, new, numbers, &steps);
        if moves.is_empty() {
            return self.paired(span, new, numbers, seen_objects, steps);
        }
        let arranged = self.after(&moves);
        let steps = arranged.compare_words(span, new, seen_objects);
        [moves, arranged.paired(span, new, numbers, seen_objects, steps)].concat()
    }

    /// Moves each numbered line that `steps` delete to where they write one with its number and most of its words.
    fn moves_of_reworded(
        &self,
        span: &Span,
        new: &str,
        numbers: &[Option<&str>],
        steps: &[Difference],
    ) -> Vec<Difference> {
        let [old, new] = [&self.text[span.bytes.clone()], new].map(|text| Vec::from_iter(text.split_inclusive('\n')));
        let (lines, mut starts, mut moves) =
            (self.lines_after(span, &old, steps), vec![span.chars.start], Vec::<Difference>::new());
        old.iter().for_each(|line| starts.push(starts[starts.len() - 1] + line.chars().count()));
        let kept = lines.iter().zip(0usize..).filter(|(line, _)| line.is_kept);
        let kept = BTreeMap::from_iter(kept.filter_map(|(line, old)| Some((line.words.or(line.end)?, old))));
        let mut written = Vec::from_iter((0..new.len().min(numbers.len())).filter(|at| !kept.contains_key(at)));
        let is_gone =
            |line: &Line| !line.is_kept && line.end.is_none() && line.mark.flow == 0 && line.text.ends_with('\n');
        let gone = lines.iter().zip(0usize..).filter(|(line, _)| is_gone(line) && line.mark.number.is_some());
        for (line, from) in gone.take(MOST_REWORDED) {
            let is_same = |&at: &usize| {
                numbers[at] == line.mark.number.as_deref() && {
                    let [was, now] = [line.text, new[at]].map(|it| BTreeSet::from_iter(it.split_whitespace()));
                    2 * was.intersection(&now).count() > was.len().max(now.len())
                }
            };
            let Some(at) = written.iter().position(is_same).map(|index| written.remove(index)) else { continue };
            let last = old.last().filter(|it| it.ends_with('\n')).map(|_| old.len());
            let Some(to) = kept.range(at..).next().map(|(_, &to)| to).or(last) else { continue };
            let now = |line: usize| moves.iter().try_fold(starts[line], |at, step| step.follow(at));
            if lines[from.min(to)..from.max(to)].iter().any(|it: &Line| it.is_kept)
                && lines[to.saturating_sub(1)..lines.len().min(to + 1)].iter().any(|it| it.mark.flow == 0)
                && (from.min(to) > 0 || span.bytes.start == 0 || self.text[..span.bytes.start].ends_with('\n'))
                && let Some((at, to)) = now(from).zip(now(to))
            {
                moves.push(Difference::Move { at, len: starts[from + 1] - starts[from], to });
            }
        }
        moves
    }

    /// The `steps` of a comparison of words, or others if those would leave a line in the wrong cell or without its number.
    fn paired(
        &self,
        span: &Span,
        new: &str,
        numbers: &[Option<&str>],
        seen_objects: bool,
        steps: Vec<Difference>,
    ) -> Vec<Difference> {
        let end = span.bytes.end + usize::from(self.text[span.bytes.end..].starts_with('\n'));
        let (old, new) = (&self.text[span.bytes.start..end], [new, &self.text[span.bytes.end..end]].concat());
        let [old, new] = [old, &new].map(|text| Vec::from_iter(text.split_inclusive('\n')));
        if old.len() < 2 {
            return steps;
        }
        let lines = self.lines_after(span, &old, &steps);
        let mut pairs = [in_cells(&lines, &new), by_number(&lines, numbers)].concat();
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

    fn lines_after<'a>(&self, span: &Span, lines: &[&'a str], steps: &[Difference]) -> Vec<Line<'a>> {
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
        let each = |line: &&'a str| {
            let end = start + line.trim_end_matches('\n').chars().count();
            let (len, now) = (end - start, moves.iter().try_fold(end, |at, step| step.follow(at)).unwrap_or(end));
            let own = now.saturating_sub(len)..now;
            let near = hunks[hunks.partition_point(|(gone, _)| gone.end <= own.start)..].iter();
            let lost = near.map_while(|(gone, _)| gone.end.min(own.end).checked_sub(gone.start.max(own.start)));
            start = end + 1;
            let (is_blank, line_of) =
                (line.trim().is_empty(), |at| follow(at).map(|at| ends.partition_point(|&it| it < at)));
            let (mark, words) = (self.mark_at(end).cloned().unwrap_or_default(), line_of(end - usize::from(!is_blank)));
            Line { text: line, mark, is_blank, end: line_of(end), words, is_kept: 2 * lost.sum::<usize>() < len }
        };
        lines.iter().map(each).collect()
    }
}

/// A step of a part that begins at `start`. It adds what the text grows by to `end`.
pub(super) fn shifted(mut step: Difference, start: usize, end: &mut usize) -> Difference {
    match &mut step {
        Difference::Splice(splice) | Difference::Restyle(splice) => {
            splice.at += start;
            *end = end.wrapping_add(splice.insert.chars().count()).wrapping_sub(splice.delete);
        }
        Difference::Move { at, to, .. } => (*at, *to) = (*at + start, *to + start),
    }
    step
}

/// The lines of each table, or row of notes, that is to lose none but whole rows, and whose ends would not stay in place.
fn in_cells(lines: &[Line], new: &[&str]) -> Vec<[usize; 2]> {
    // A blank paragraph reads like an empty cell, so only one with words shows where a table ends.
    let (mut end, is_prose) =
        (0, |line: &Line| line.mark.flow == 0 && !line.is_blank || super::cells::is_stand_in(line.text));
    let tables = lines.chunk_by(|a, b| is_prose(a) == is_prose(b)).filter_map(|same| {
        end += same.len();
        (!is_prose(&same[0]) && same.iter().any(|line| line.mark.flow != same[0].mark.flow))
            .then_some(end - same.len()..end)
    });
    let paired = |table: Range<usize>| {
        let places = |line: &Line| Vec::from_iter([line.words, line.end].into_iter().flatten());
        let firsts: Vec<usize> =
            lines[..table.start].last().map_or(vec![0], |above| places(above).iter().map(|it| it + 1).collect());
        let belows = lines.get(table.end).map_or(vec![new.len()], places);
        let (first, staying) = match firsts.iter().find(|&first| belows.contains(&(first + table.len()))) {
            Some(&first) => (first, Vec::from_iter(0..table.len())),
            None => {
                let first = *firsts.first()?;
                (first, in_staying_rows(&lines[table.clone()], new, first..*belows.first()?)?)
            }
        };
        let pairs = staying.into_iter().zip(first..).map(move |(old, new)| [table.start + old, new]);
        pairs.clone().any(|[old, new]| lines[old].end != Some(new)).then_some(pairs)
    };
    tables.filter_map(paired).flatten().collect()
}

/// The lines of a table that are left if whole rows go, so that it fills `place` in the new text. `None` if the comparison of
/// words has found a closer fit, as when paragraphs of a cell have gone.
fn in_staying_rows(table: &[Line], new: &[&str], place: Range<usize>) -> Option<Vec<usize>> {
    let lost = table.len().checked_sub(new.get(place.clone())?.len()).filter(|lost| lost * table.len() <= PATIENCE)?;
    let fits = |line: &Line, at: usize| new.get(at) == Some(&line.text) || line.is_kept && line.words == Some(at);
    let rows = Vec::from_iter(table.chunk_by(|a, b| a.mark.row == b.mark.row));
    // After each row, the most lines that fit, by how many have gone.
    let (mut best, mut start) = (vec![vec![None; lost + 1]; rows.len() + 1], 0);
    best[0][0] = Some(0);
    let without =
        |before: &[Option<usize>], row: &[Line], gone: usize| row[0].mark.row.and(before[gone.checked_sub(row.len())?]);
    for (index, row) in rows.iter().enumerate() {
        for gone in 0..=lost {
            let own = || row.iter().zip(place.start + start - gone..).filter(|&(line, at)| fits(line, at)).count();
            best[index + 1][gone] = best[index][gone].map(|sum| sum + own()).max(without(&best[index], row, gone));
        }
        start += row.len();
    }
    let found = table.iter().filter(|line| [line.words, line.end].into_iter().flatten().any(|at| fits(line, at)));
    best[rows.len()][lost].filter(|&sum| sum >= found.count().max(1))?;
    let (mut staying, mut gone) = (Vec::new(), lost);
    for (index, row) in rows.iter().enumerate().rev() {
        start -= row.len();
        match best[index + 1][gone] == without(&best[index], row, gone) {
            true => gone -= row.len(),
            false => staying.extend((start..start + row.len()).rev()),
        }
    }
    staying.reverse();
    Some(staying)
}

/// The numbered lines that would be deleted, each with a new line in its place that bears its number and would get none of its
/// level. A contract has many a `(b)`, so a line's place ends at the lines that stay around it.
fn by_number(lines: &[Line], numbers: &[Option<&str>]) -> Vec<[usize; 2]> {
    let staying = BTreeMap::from_iter(lines.iter().filter_map(|line| Some((line.end?, &line.mark))));
    let rank = |mark: &Mark| mark.number.as_ref().map(|_| mark.level);
    let needs = |own: &Mark, new: usize| {
        let next = staying.range(new..).next();
        next.is_some_and(|(&at, mark)| rank(mark) != rank(own) && (at != new || mark.number != own.number))
    };
    let written = BTreeSet::from_iter(numbers.iter().zip(0..).filter_map(|(number, new)| Some(((*number)?, new))));
    let bound = |line: &Line| line.end.filter(|_| line.is_kept || line.mark.flow != 0);
    let mut lasts = vec![usize::MAX; lines.len() + 1];
    for (old, line) in lines.iter().enumerate().rev() {
        lasts[old] = bound(line).unwrap_or(usize::MAX).min(lasts[old + 1]);
    }
    let (mut first, mut pairs) = (0, Vec::new());
    for (old, line) in lines.iter().enumerate() {
        first = bound(line).unwrap_or(0).max(first);
        let Some(number) = line.mark.number.as_deref().filter(|_| line.end.is_none() && first <= lasts[old]) else {
            continue;
        };
        if let Some(&(_, new)) =
            written.range((number, first)..=(number, lasts[old])).find(|it| needs(&line.mark, it.1))
        {
            pairs.push([old, new]);
            first = new + 1;
        }
    }
    pairs
}
