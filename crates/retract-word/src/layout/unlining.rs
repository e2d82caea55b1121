//! Finds which lines of a rewritten text are which cell, where its writer had no way to say: in the plain text, in the numbered
//! view, and in a table within a cell.
//!
//! Each new line is one of the old ones or an addition. The cheapest such reading wins, in which rows come, go and move whole
//! more readily than their cells do. Where that still leaves a value's cell in doubt, the text is refused.

use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::rows::{NoSuchRow, partners};
use crate::map::FrameIx;
use crate::reply::pairing::Bag;

/// What it costs to reword a line wholly, to add one outside the tables, and to add one to a cell.
const REWORDED: usize = 100;
const ADDED: usize = 110;
const ADDED_TO_CELL: usize = 120;
/// To lose all the lines of a cell whose row stays.
const EMPTIED: usize = 140;
/// To go on elsewhere than the old text did, and to do so into or out of a table.
const JUMP: usize = 40;
const LEAP: usize = 70;
/// How many readings are kept at each line, and how many old lines are tried for each reason.
const BEAM: usize = 12;
const TRIED: usize = 6;
/// A reading that goes on for more lines than this without a difference needs no rivals.
const SURE: usize = 12;
/// With how many lost rows that share a word a line is compared.
const MOST_JOINS: usize = 100;

/// A table, one of its rows, and a cell of that.
pub(super) type Place = [FrameIx; 3];

pub(super) struct OldLine {
    /// As the text has it, and as the numbered view does.
    pub spellings: [String; 2],
    /// From the outermost table in.
    pub places: Vec<Place>,
    /// A digest of where the cells of each of those rows stand. Only rows with the same one can take each other's words.
    pub shapes: Vec<u64>,
}

/// The old and the new lines of a cell.
pub(super) type Lines = [Range<usize>; 2];
/// The old lines of a table, and the cells that stay in their new order.
pub(super) type Table = (Range<usize>, Vec<Lines>);

/// What a new line is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Old,
    /// It is added to the cell of the old line before it, or outside the tables.
    InCell,
    Outside,
}

/// The last step of a reading.
#[derive(Clone, Copy)]
struct Step {
    /// The old line after the last that it has used.
    next: usize,
    role: Role,
    cost: usize,
    from: usize,
}

/// Some old lines and the new ones in their place, seen as the tables at one depth.
pub(super) struct Reader<'a> {
    old: &'a [OldLine],
    new: &'a [&'a str],
    depth: usize,
    /// By old line. A line outside the tables is all three by itself.
    tables: Vec<Range<usize>>,
    rows: Vec<Range<usize>>,
    cells: Vec<Range<usize>>,
    /// What it costs to lose so many of the first lines from their cells.
    losses: Vec<usize>,
    bags: [Vec<Bag>; 2],
}

fn bag(line: &str) -> Bag {
    line.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect()
}

fn shifted(lines: &Range<usize>, by: usize) -> Range<usize> {
    lines.start + by..lines.end + by
}

/// The cell's own paragraphs and the cells of the tables within it, if it has any. Its `depth` is 0 in an outermost table.
pub(super) fn within(old: &[OldLine], new: &[&str], cell: Lines, depth: usize) -> Result<Vec<Lines>, NoSuchRow> {
    let (was, now) = (&old[cell[0].clone()], &new[cell[1].clone()]);
    if was.iter().all(|line| line.places.len() <= depth + 1) {
        return Ok(vec![cell]);
    }
    let mut tables = Reader::new(was, now, depth + 1).tables()?;
    let (all, mut parts, mut done) = (Vec::from_iter(tables.iter().map(|it| it.0.clone())), Vec::new(), 0);
    tables.retain(|(_, cells)| !cells.is_empty());
    tables.sort_by_key(|(_, cells)| cells[0][1].start);
    for (lines, cells) in tables.into_iter().chain([(was.len()..was.len(), Vec::new())]) {
        let above = all.iter().rfind(|it| it.end <= lines.start).map_or(0, |it| it.end)..lines.start;
        let written = done..cells.first().map_or(now.len(), |first| first[1].start);
        if above.is_empty() && !written.is_empty() {
            return Err(NoSuchRow::new(&now[written].to_vec()));
        }
        parts.extend((!written.is_empty()).then_some([above, written]));
        done = cells.last().map_or(done, |last| last[1].end);
        parts.extend(cells);
    }
    Ok(parts.iter().map(|part| [0, 1].map(|side| shifted(&part[side], cell[side].start))).collect())
}

impl<'a> Reader<'a> {
    pub fn new(old: &'a [OldLine], new: &'a [&'a str], depth: usize) -> Self {
        let [tables, rows, cells] = [1, 2, 3].map(|len| {
            let mut all = Vec::new();
            for alike in old.chunk_by(|a, b| {
                a.places.get(depth).zip(b.places.get(depth)).is_some_and(|(a, b)| a[..len] == b[..len])
            }) {
                all.extend(std::iter::repeat_n(all.len()..all.len() + alike.len(), alike.len()));
            }
            all
        });
        let mut losses = vec![0];
        cells
            .iter()
            .for_each(|cell: &Range<usize>| losses.push(losses[losses.len() - 1] + EMPTIED.div_ceil(cell.len())));
        let bags = [old.iter().map(|it| bag(&it.spellings[1])).collect(), new.iter().map(|it| bag(it)).collect()];
        Self { old, new, depth, tables, rows, cells, losses, bags }
    }

    fn is_in_table(&self, old: usize) -> bool {
        self.old.get(old).is_some_and(|line| line.places.len() > self.depth)
    }

    fn is_same(&self, old: usize, new: usize) -> bool {
        self.old[old].spellings.iter().any(|own| own.trim() == self.new[new].trim())
    }

    /// From 0 for the same words to [`REWORDED`].
    fn distance(&self, old: usize, new: usize) -> usize {
        match self.is_same(old, new) {
            true => 0,
            false if self.new[new].trim().is_empty() => REWORDED,
            false => (REWORDED - self.bags[0][old].likeness(&self.bags[1][new]) * REWORDED / 1_000).max(REWORDED / 10),
        }
    }

    /// The last old line that a reading has used, while that reading is still in its row.
    fn in_row(&self, step: &Step) -> Option<usize> {
        step.next.checked_sub(1).filter(|&last| step.role != Role::Outside && self.is_in_table(last))
    }

    /// The lines of a cell may change places, except in a row of one cell, where that is taken for a move of rows.
    fn stays_in_row(&self, step: &Step, to: usize) -> bool {
        self.in_row(step).is_some_and(|last| {
            let (row, cell) = (&self.rows[last], &self.cells[last]);
            (step.next..row.end).contains(&to)
                || (cell.start..last).contains(&to) && (row != cell || *row == self.tables[last])
        })
    }

    /// What it costs to go on at an old line, or past them all.
    fn way(&self, step: &Step, to: usize) -> usize {
        if self.stays_in_row(step, to) {
            return if to < step.next { JUMP } else { self.losses[to] - self.losses[step.next] };
        }
        let (last, start) = (self.in_row(step), self.rows.get(to).map_or(to, |row| row.start));
        let end = last.map_or(step.next, |last| self.rows[last].end);
        let lost = self.losses[end] - self.losses[step.next] + self.losses[to] - self.losses[start];
        let table = |line: usize| self.is_in_table(line).then(|| self.tables[line].start);
        lost + match (last.and_then(table), table(to)) {
            (None, Some(first)) if first != start => LEAP,
            _ if start == end => 0,
            (from, into) if from == into => JUMP,
            _ => LEAP,
        }
    }

    /// For each new line.
    fn steps(&self) -> Vec<Step> {
        let mut twins = FxHashMap::<&str, Vec<usize>>::default();
        for (line, index) in self.old.iter().zip(0..) {
            let [plain, numbered] = line.spellings.each_ref().map(|it| it.trim());
            [plain]
                .into_iter()
                .chain(Some(numbered).filter(|&it| it != plain))
                .for_each(|it| twins.entry(it).or_default().push(index));
        }
        let (mut all, mut beam) = (vec![Step { next: 0, role: Role::Outside, cost: 0, from: 0 }], 0..1);
        let mut same_until = 0;
        for new in 0..self.new.len() {
            let best = all[beam.start];
            if new >= same_until {
                let both = (best.next..self.old.len()).zip(new..self.new.len());
                same_until = new + both.take_while(|&(old, new)| self.is_same(old, new)).count();
            }
            if new + SURE < same_until {
                let cost = best.cost + self.way(&best, best.next);
                all.push(Step { next: best.next + 1, role: Role::Old, cost, from: beam.start });
                beam = all.len() - 1..all.len();
                continue;
            }
            // The old lines that the next few repeat tell which row this one may be in.
            let mut far = Vec::new();
            for (line, ahead) in self.new[new..].iter().zip(0..TRIED) {
                let own = twins.get(line.trim()).map_or(&[][..], Vec::as_slice);
                let near = &own[own.partition_point(|&it| it < best.next).saturating_sub(TRIED)..];
                for &twin in near.iter().take(2 * TRIED).filter(|&&it| ahead == 0 || self.is_in_table(it)) {
                    far.extend(twin.checked_sub(ahead).into_iter().chain([self.rows[twin].start]));
                }
            }
            far.sort_unstable();
            far.dedup();
            let mut found = Vec::new();
            for (from, step) in beam.clone().zip(&all[beam.clone()]) {
                let after = |parts: &'_ [Range<usize>], from: usize| parts.get(from).map(|it| it.end);
                let rows = std::iter::successors(Some(step.next.saturating_sub(1)), |&it| after(&self.rows, it));
                let ends = [&self.cells, &self.tables]
                    .map(|it| [step.next.wrapping_sub(1), step.next].map(|from| after(it, from)));
                let near = (step.next..step.next + 3)
                    .chain(rows.skip(1).take(TRIED))
                    .chain(ends.into_iter().flatten().flatten());
                found.extend(near.chain(far.iter().copied()).filter(|&to| to < self.old.len()).map(|to| Step {
                    next: to + 1,
                    role: Role::Old,
                    cost: step.cost + self.way(step, to) + self.distance(to, new),
                    from,
                }));
                let last = self.in_row(step);
                found.extend(last.map(|_| Step { role: Role::InCell, cost: step.cost + ADDED_TO_CELL, from, ..*step }));
                let next = last.map_or(step.next, |last| self.tables[last].end);
                let cost = step.cost + ADDED + last.map_or(0, |_| self.way(step, next));
                found.push(Step { next, role: Role::Outside, cost, from });
            }
            found.sort_by_key(|step| step.cost);
            beam = all.len()..all.len();
            for step in found {
                let is_alike =
                    |it: &Step| (it.next, it.role == Role::Outside) == (step.next, step.role == Role::Outside);
                if beam.len() < BEAM && !all[beam.clone()].iter().any(is_alike) {
                    all.push(step);
                    beam.end += 1;
                }
            }
        }
        let last = beam.min_by_key(|&it| all[it].cost + self.way(&all[it], self.old.len()));
        let steps = std::iter::successors(last, |&it| Some(all[it].from)).take(self.new.len());
        Vec::from_iter(steps).into_iter().rev().map(|it| all[it]).collect()
    }

    /// All the old ones, with those within their cells worked in.
    pub fn tables(&self) -> Result<Vec<Table>, NoSuchRow> {
        let (steps, mut at) = (self.steps(), 0);
        // By a table's first line: each row that it has now, as the old one that it was read as and its new lines.
        let mut written = FxHashMap::<usize, Vec<(usize, Range<usize>)>>::default();
        for row in
            steps.chunk_by(|a, b| b.role == Role::InCell || b.role == Role::Old && self.stays_in_row(a, b.next - 1))
        {
            let lines = at..at + row.len();
            at = lines.end;
            let Some(first) = self.in_row(&row[0]) else { continue };
            let rows = written.entry(self.tables[first].start).or_default();
            if rows.last().is_some_and(|last| last.1.end != lines.start) || self.is_in_doubt(row, lines.start) {
                return Err(NoSuchRow::new(&self.new[lines].to_vec()));
            }
            rows.push((self.rows[first].start, lines));
        }
        if let Some(line) = self.joining(&steps) {
            return Err(NoSuchRow::new(&vec![self.new[line]]));
        }
        let tables = (0..self.old.len()).filter(|&it| self.is_in_table(it) && self.tables[it].start == it);
        tables.map(|first| self.table(first, &written.remove(&first).unwrap_or_default(), &steps)).collect()
    }

    /// A new line that is mostly a line of a lost row joined to its neighbours. Its writer meant no row to go.
    fn joining(&self, steps: &[Step]) -> Option<usize> {
        let words = |line: &str| {
            let all = line.split(|c: char| c.is_whitespace() || c.is_ascii_punctuation()).filter(|it| !it.is_empty());
            BTreeSet::from_iter(all.map(str::to_lowercase))
        };
        let staying = FxHashSet::from_iter(steps.iter().filter_map(|it| self.in_row(it)).map(|it| self.rows[it].start));
        // The words of each join, by the longest of them.
        let mut joins = FxHashMap::<String, BTreeSet<BTreeSet<String>>>::default();
        for line in (0..self.old.len()).filter(|&it| self.is_in_table(it) && !staying.contains(&self.rows[it].start)) {
            let row = Some(self.rows[line].clone()).filter(|row| row.start == line);
            let near = [line.saturating_sub(1)..line + 1, line..self.old.len().min(line + 2)].into_iter().chain(row);
            for lines in near.filter(|it| self.cells[it.start] != self.cells[it.end - 1]) {
                for side in 0..2 {
                    let parts = Vec::from_iter(self.old[lines.clone()].iter().map(|it| words(&it.spellings[side])));
                    let all = BTreeSet::from_iter(parts.iter().flatten().cloned());
                    if let Some(longest) = all.iter().max_by_key(|it| it.len())
                        && parts.iter().all(|part| part.len() < all.len())
                    {
                        joins.entry(longest.clone()).or_default().insert(all);
                    }
                }
            }
        }
        let is_new = |&new: &usize| steps[new].role != Role::Old || !self.is_same(steps[new].next - 1, new);
        (0..steps.len()).filter(is_new).find(|&new| {
            let own = words(self.new[new]);
            let mut near = own.iter().filter_map(|word| joins.get(word)).flat_map(|all| all.iter().take(MOST_JOINS));
            near.any(|all| 2 * all.len() >= own.len() && all.is_subset(&own))
        })
    }

    /// Whether a row has gained as many lines as a row has, or has gained or lost any among the reworded lines of several cells.
    fn is_in_doubt(&self, row: &[Step], start: usize) -> bool {
        let old = &self.rows[row[0].next - 1];
        let is_sure =
            |(step, new): &(&Step, usize)| step.role == Role::Old && self.distance(step.next - 1, *new) <= REWORDED / 2;
        let sure = row.iter().zip(start..).filter(is_sure).map(|(step, new)| [step.next - 1, new]);
        let (width, mut done) = (self.cells_of(old.start).count(), [old.start, start]);
        sure.chain([[old.end, start + row.len()]]).any(|ends| {
            let [was, now] = [0, 1].map(|side| done[side]..ends[side]);
            done = ends.map(|it| it + 1);
            let is_spread = was.len() > 1 && self.cells[was.start] != self.cells[was.end - 1];
            let is_at_edge = was.start == old.start || was.end == old.end;
            is_spread && !now.is_empty() && now.len() != was.len()
                || is_at_edge && width > 1 && now.len() >= was.len() + width
        })
    }

    fn cells_of(&self, row: usize) -> impl Iterator<Item = Range<usize>> {
        self.rows[row].clone().filter(|&it| self.cells[it].start == it).map(|it| self.cells[it].clone())
    }

    /// A reading may use an old row twice, so each gets one of its own here.
    fn table(&self, first: usize, written: &[(usize, Range<usize>)], steps: &[Step]) -> Result<Table, NoSuchRow> {
        let rows = Vec::from_iter(self.tables[first].clone().filter(|&it| self.rows[it].start == it));
        let of_cells = |(row, lines): &(usize, Range<usize>)| {
            let before = |old: usize| lines.start + steps[lines.clone()].partition_point(|it| it.next <= old);
            Vec::from_iter(self.cells_of(*row).map(|cell| before(cell.start)..before(cell.end)))
        };
        let cells = Vec::from_iter(written.iter().map(of_cells));
        let side = usize::from(!self.new.iter().any(|it| it.contains(crate::OBJECT)));
        let was = rows
            .iter()
            .map(|&row| Vec::from_iter(self.old[self.rows[row].clone()].iter().map(|it| &it.spellings[side][..])));
        let now = Vec::from_iter(written.iter().map(|(_, lines)| self.new[lines.clone()].to_vec()));
        let shape = |row: usize| {
            let has_table = self.old[self.rows[row].clone()].iter().any(|it| it.places.len() > self.depth + 1);
            (self.old[row].shapes[self.depth], self.cells_of(row).count(), has_table.then_some(row))
        };
        let shapes = FxHashMap::from_iter(rows.iter().map(|&row| (row, shape(row))));
        let fits = |old: usize, new: usize| shapes[&rows[old]] == shapes[&written[new].0];
        let partners = partners(&Vec::from_iter(was), &now, fits).map_err(|at| NoSuchRow::new(&now[at]))?;
        let mut all = Vec::new();
        for (old, cells) in partners.into_iter().zip(cells) {
            for (was, now) in self.cells_of(rows[old]).zip(cells).filter(|(_, now)| !now.is_empty()) {
                all.extend(within(self.old, self.new, [was, now], self.depth)?);
            }
        }
        Ok((self.tables[first].clone(), all))
    }
}
