//! Decides which tokens of two texts are the same ones: by line, then by sentence, then by value.
//!
//! In changed sentences only values are matched. Punctuation and clause numbers repeat too often to line texts up, and
//! are left to [`super::hunks`], which knows the structure around them.

use std::ops::Range;

use super::align::{Point, align, longest_rising, pair};
use super::tokens::Tokens;
use crate::Grain;

/// Unchanged words of more bytes than this always stay their writer's, whatever was rewritten around them.
const LONGEST_SCRAP: usize = 16;
/// Shorter ones are a coincidence between two changes of this many words, and this many times their own length.
const REWRITE: usize = 3;
/// How many matched words it is worth to keep a sentence in one piece.
const WHOLENESS: usize = 2;

type Ranges = (Range<usize>, Range<usize>);

/// The pairs of tokens that stay, in order.
pub(super) fn matches(old: &Tokens, new: &Tokens) -> Vec<Point> {
    let mut matcher = Matcher { old, new, found: Vec::new() };
    matcher.by((old.all(), new.all()), Grain::Line);
    matcher.found
}

struct Matcher<'a> {
    old: &'a Tokens<'a>,
    new: &'a Tokens<'a>,
    found: Vec<Point>,
}

impl Matcher<'_> {
    fn by(&mut self, within: Ranges, grain: Grain) {
        if within.0.is_empty() || within.1.is_empty() {
            return;
        }
        let finer = match grain {
            Grain::Line => Grain::Sentence,
            Grain::Sentence => Grain::Word,
            Grain::Word => return self.by_value(within),
        };
        let (old, new) = (self.old.units(within.0.clone(), grain), self.new.units(within.1.clone(), grain));
        let mut from = (within.0.start, within.1.start);
        for (x, y) in longest_rising(&pair(&self.old.keys(&old), &self.new.keys(&new))) {
            self.by((from.0..old[x].start, from.1..new[y].start), finer);
            self.found.extend(old[x].clone().zip(new[y].clone()));
            from = (old[x].end, new[y].end);
        }
        self.by((from.0..within.0.end, from.1..within.1.end), finer);
    }

    fn by_value(&mut self, within: Ranges) {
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
        let (mut x, mut y, mut links) = (0, 0, Vec::<(Point, usize)>::new());
        for point in &matched {
            x += old[x..].iter().take_while(|sentence| sentence.end <= point.0).count();
            y += new[y..].iter().take_while(|sentence| sentence.end <= point.1).count();
            match links.last_mut() {
                Some((sentences, words)) if *sentences == (x, y) => *words += 1,
                _ => links.push(((x, y), 1)),
            }
        }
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
