//! Decides which tokens of two texts are the same ones: by line, then within a clause by sentence, then by value.
//!
//! In changed sentences only values are matched. Punctuation and clause numbers repeat too often to line texts up, and
//! are left to [`super::hunks`], which knows the structure around them.

use std::ops::Range;

use super::align::{Point, align, longest_rising, pair};
use super::clauses;
use super::moves::renumbered;
use super::tokens::Tokens;
use crate::Grain;

/// Unchanged words of more bytes than this always stay their writer's, whatever was rewritten around them.
const LONGEST_SCRAP: usize = 16;
/// Shorter ones are a coincidence between two changes of this many words, and this many times their own length.
const REWRITE: usize = 3;
/// How many matched words it is worth to keep a sentence in one piece.
const WHOLENESS: usize = 2;

pub(super) type Ranges = (Range<usize>, Range<usize>);

/// The pairs of tokens that stay, and the pairs of line starts that no change may span, both in order. The last line
/// of a stretch that `goes_on` is not whole.
pub(super) fn matches(old: &Tokens, new: &Tokens, goes_on: bool) -> (Vec<Point>, Vec<Point>) {
    let mut matcher = Matcher { old, new, goes_on, found: Vec::new(), cuts: Vec::new() };
    matcher.by((old.all(), new.all()), Grain::Line);
    (matcher.found, matcher.cuts)
}

/// For each two units that hold some of the `matched` tokens, how many. All are in order.
pub(super) fn links(matched: &[Point], old: &[Range<usize>], new: &[Range<usize>]) -> Vec<(Point, usize)> {
    let (mut x, mut y, mut links) = (0, 0, Vec::<(Point, usize)>::new());
    for point in matched {
        x += old[x..].iter().take_while(|unit| unit.end <= point.0).count();
        y += new[y..].iter().take_while(|unit| unit.end <= point.1).count();
        match links.last_mut() {
            Some((units, count)) if *units == (x, y) => *count += 1,
            _ => links.push(((x, y), 1)),
        }
    }
    links
}

struct Matcher<'a> {
    old: &'a Tokens<'a>,
    new: &'a Tokens<'a>,
    goes_on: bool,
    found: Vec<Point>,
    cuts: Vec<Point>,
}

impl Matcher<'_> {
    fn by(&mut self, within: Ranges, grain: Grain) {
        if within.0.is_empty() || within.1.is_empty() {
            return;
        }
        let finer = if grain == Grain::Line { Self::by_item } else { Self::by_value };
        let (old, new) = (self.old.units(within.0.clone(), grain), self.new.units(within.1.clone(), grain));
        let mut from = (within.0.start, within.1.start);
        for (x, y) in longest_rising(&pair(&self.old.keys(&old), &self.new.keys(&new))) {
            finer(self, (from.0..old[x].start, from.1..new[y].start));
            self.found.extend(old[x].clone().zip(new[y].clone()));
            from = (old[x].end, new[y].end);
        }
        finer(self, (from.0..within.0.end, from.1..within.1.end));
    }

    /// A line whose doubtful number changed is compared alone. Such a number can pass for a sentence, and line up the wrong ones.
    fn by_item(&mut self, within: Ranges) {
        let (old, new) = (self.old.units(within.0.clone(), Grain::Line), self.new.units(within.1.clone(), Grain::Line));
        let mut from = (within.0.start, within.1.start);
        for (x, y) in longest_rising(&renumbered((self.old, &old), (self.new, &new), &[])) {
            self.by_clause((from.0..old[x].start, from.1..new[y].start));
            self.by((old[x].clone(), new[y].clone()), Grain::Sentence);
            from = (old[x].end, new[y].end);
        }
        self.by_clause((from.0..within.0.end, from.1..within.1.end));
    }

    fn by_clause(&mut self, within: Ranges) {
        if within.0.is_empty() || within.1.is_empty() {
            return;
        }
        let from = self.found.len();
        self.by(within.clone(), Grain::Sentence);
        let ends_alike = self.goes_on && within.0.end == self.old.all().end;
        let parts = clauses::parts(self.old, self.new, &within, &self.found[from..], ends_alike);
        self.cuts.extend(parts.iter().map(|(old, new)| (old.end, new.end)));
        let crosses = |&(x, y): &Point| {
            parts.get(parts.partition_point(|(old, _)| old.end <= x)).is_some_and(|(_, new)| !new.contains(&y))
        };
        if self.found[from..].iter().any(crosses) {
            self.found.truncate(from);
            parts.into_iter().for_each(|part| self.by(part, Grain::Sentence));
        }
    }

    fn by_value(&mut self, within: Ranges) {
        if within.0.is_empty() || within.1.is_empty() {
            return;
        }
        let matched = self.gather(self.shared_values(&within), &within);
        let kept = self.without_coincidences(&matched, &within);
        self.found.extend(kept.into_iter().flatten());
    }

    fn shared_values(&self, within: &Ranges) -> Vec<Point> {
        let values = |text: &Tokens, within: &Range<usize>| -> (Vec<usize>, Vec<u64>) {
            text.values(within.clone()).map(|token| (token, text.tokens[token].key)).unzip()
        };
        let ((old, old_keys), (new, new_keys)) = (values(self.old, &within.0), values(self.new, &within.1));
        let shared = align(&old_keys, &new_keys).into_iter();
        shared
            .flat_map(|run| (0..run.len).map(move |i| (run.old + i, run.new + i)))
            .map(|(x, y)| (old[x], new[y]))
            .collect()
    }

    /// The longest match may take `Buyer will` from a new sentence, and the rest from the changed one after it. So
    /// two sentences that share more with each other than with any other are matched alone, unless that loses words.
    fn gather(&self, matched: Vec<Point>, within: &Ranges) -> Vec<Point> {
        let old = self.old.units(within.0.clone(), Grain::Sentence);
        let new = self.new.units(within.1.clone(), Grain::Sentence);
        let links = links(&matched, &old, &new);
        // Links that share a sentence are neighbours. The last of the strongest ones wins, so winners share none.
        let (mut gathered, mut done, mut end) = (Vec::with_capacity(matched.len()), 0, 0);
        for (index, &((x, y), words)) in links.iter().enumerate() {
            end += words;
            let rivals = |link: &&(Point, usize)| link.0.0 == x || link.0.1 == y;
            let (earlier, later) =
                (links[..index].iter().rev().take_while(rivals), links[index + 1..].iter().take_while(rivals));
            if later.clone().any(|link| link.1 >= words) || earlier.clone().any(|link| link.1 > words) {
                continue;
            }
            let theirs = (end - words - earlier.map(|link| link.1).sum::<usize>()).max(done)
                ..end + later.map(|link| link.1).sum::<usize>();
            if theirs.len() > words {
                let alone = self.shared_values(&(old[x].clone(), new[y].clone()));
                if alone.len() + WHOLENESS.min(words / REWRITE) >= theirs.len() {
                    gathered.extend(matched[done..theirs.start].iter().chain(&alone));
                    done = theirs.end;
                }
            }
        }
        gathered.extend(&matched[done..]);
        gathered
    }

    /// The rows of matched words, without those few that a rewrite of their sentence on both sides happened to reuse.
    fn without_coincidences<'m>(&self, matched: &'m [Point], within: &Ranges) -> Vec<&'m [Point]> {
        let in_a_row = |a: &Point, b: &Point| {
            self.old.values(a.0 + 1..b.0).next().is_none() && self.new.values(a.1 + 1..b.1).next().is_none()
        };
        let mut kept: Vec<&[Point]> = Vec::new();
        for next in matched.chunk_by(in_a_row).map(Some).chain([None]) {
            let until = next.map_or((within.0.end, within.1.end), |row| row[0]);
            while let Some((row, earlier)) = kept.split_last() {
                let after = |row: &&[Point]| (row[row.len() - 1].0 + 1, row[row.len() - 1].1 + 1);
                let from = earlier.last().map_or((within.0.start, within.1.start), after);
                if !self.is_coincidence(row, from, until) {
                    break;
                }
                kept.pop();
            }
            kept.extend(next);
        }
        kept
    }

    /// Whether a row is dwarfed by the changes, in its sentence, that reach back to `from` and on to `until`.
    fn is_coincidence(&self, row: &[Point], from: Point, until: Point) -> bool {
        let (first, last) = (row[0], row[row.len() - 1]);
        let len = self.old.bytes(last.0).end - self.old.bytes(first.0).start;
        if len > LONGEST_SCRAP {
            return false;
        }

        let sides = |text: &Tokens, from: usize, first: usize, last: usize, until: usize| {
            let continues = |token: usize| text.tokens[token].opens == Grain::Word;
            let before = (from..first).rev().take_while(|&token| continues(token + 1));
            let after = (last + 1..until).take_while(|&token| continues(token));
            [dwarfs(text, before, len), dwarfs(text, after, len)]
        };
        let old = sides(self.old, from.0, first.0, last.0, until.0);
        let new = sides(self.new, from.1, first.1, last.1, until.1);
        let replaces = old != [None; 2] && new != [None; 2];
        replaces && (0..2).all(|side| old[side].max(new[side]) == Some(true))
    }
}

/// Whether some changed tokens dwarf `len` bytes, or `None` if they hold no value.
fn dwarfs(text: &Tokens, changed: impl Iterator<Item = usize>, len: usize) -> Option<bool> {
    let (mut words, mut bytes) = (0, 0);
    for value in changed.flat_map(|token| text.values(token..token + 1)) {
        (words, bytes) = (words + 1, bytes + text.bytes(value).len() + 1);
        if words >= REWRITE && bytes >= REWRITE * len {
            return Some(true);
        }
    }
    (words > 0).then_some(false)
}
