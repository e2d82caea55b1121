//! Pairs the clauses among some changed lines, so that words are matched, and text is replaced, only within a pair.
//!
//! Neighbouring clauses share phrases by chance. An edit that rested on those would span both, and neither could be
//! taken back alone.

use std::ops::Range;

use super::align::{Point, longest_rising, pair};
use super::matching::{Ranges, links};
use super::tokens::{Kind, Tokens};
use crate::Grain;

/// Some whole lines by clause. The first is what they have before any number or heading, and may be empty.
struct Clauses<'a> {
    text: &'a Tokens<'a>,
    all: Vec<Range<usize>>,
}

impl<'a> Clauses<'a> {
    /// `within` may end with the number of the next line, which is left out.
    fn new(text: &'a Tokens<'a>, within: &Range<usize>) -> Self {
        let end = (within.start..=within.end).rev().find(|&token| text.tokens[token].opens == Grain::Line);
        let end = end.unwrap_or(within.start);
        let opens = |&token: &usize| {
            text.tokens[token].opens == Grain::Line
                && (text.tokens[token].kind == Kind::Number || text.text[text.bytes(token)].starts_with('#'))
        };
        let starts: Vec<usize> =
            [within.start].into_iter().chain((within.start..end).filter(opens)).chain([end]).collect();
        Self { text, all: starts.windows(2).map(|pair| pair[0]..pair[1]).collect() }
    }

    /// Where a clause starts, or where the last ends.
    fn start(&self, clause: usize) -> usize {
        self.all.get(clause).map_or(self.all[self.all.len() - 1].end, |it| it.start)
    }

    /// The tokens of a clause's number, or of the next line's.
    fn number(&self, clause: usize) -> Range<usize> {
        let start = self.start(clause);
        let len = self.text.tokens[start..].iter().take_while(|token| token.kind == Kind::Number).count();
        // A heading's number is no `Kind::Number` before a small letter.
        let begins = |token: usize, test: fn(char) -> bool| self.text.text[self.text.bytes(token)].starts_with(test);
        let is_heading = len == 0 && begins(start, |c| c == '#') && begins(start + 1, char::is_numeric);
        start..start + if is_heading { 2 } else { len }
    }

    fn key(&self, clause: usize) -> u64 {
        self.text.key(&self.number(clause))
    }

    /// Puts `4.9` before `4.10`.
    fn rank(&self, clause: usize) -> Vec<(usize, &str)> {
        let parts = self.number(clause).flat_map(|token| {
            self.text.text[self.text.bytes(token)].split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty())
        });
        parts.map(|part| (part.len(), part)).collect()
    }

    fn words(&self, tokens: &Range<usize>) -> usize {
        self.text.values(tokens.clone()).count()
    }
}

/// Parts some changed lines into what is compared alone, in order. A clause that only comes or goes has one side empty.
/// `matched` are the tokens that they share as one text. If they `ends_alike`, both last clauses go on in the same words.
/// Nothing if no clause starts in them.
pub(super) fn parts(old: &Tokens, new: &Tokens, within: &Ranges, matched: &[Point], ends_alike: bool) -> Vec<Ranges> {
    let (old, new) = (Clauses::new(old, &within.0), Clauses::new(new, &within.1));
    let end = (old.all.len(), new.all.len());
    if end == (1, 1) {
        return Vec::new();
    }
    let words: Vec<Point> = matched.iter().copied().filter(|it| old.text.tokens[it.0].kind == Kind::Value).collect();
    let links = links(&words, &old.all, &new.all);
    let mut pairs = alike(&old, &new, &words, &links);
    // Numbers say which clause is which, unless the next pair shows that they have shifted.
    let is_shifted = |before, next| is_renumbered(&old, &new, next).or(is_renumbered(&old, &new, before)) == Some(true);
    fill(&mut pairs, end, |before, next| {
        let from = links.partition_point(|((x, y), _)| *x <= before.0 || *y <= before.1);
        let free = links[from..].iter().take_while(|((x, y), _)| *x < next.0 && *y < next.1);
        if is_shifted(before, next) { strongest(free.copied()) } else { Vec::new() }
    });
    fill(&mut pairs, end, |before, next| {
        let (xs, ys) = (before.0 + 1..next.0, before.1 + 1..next.1);
        let keys: (Vec<u64>, Vec<u64>) = (xs.map(|x| old.key(x)).collect(), ys.map(|y| new.key(y)).collect());
        let same = longest_rising(&pair(&keys.0, &keys.1));
        same.into_iter().map(|(x, y)| (before.0 + 1 + x, before.1 + 1 + y)).collect()
    });
    fill(&mut pairs, end, |before, next| {
        let may_differ = is_shifted(before, next) || (next == end && ends_alike);
        let mut rest: Vec<Point> = (before.0 + 1..next.0).rev().zip((before.1 + 1..next.1).rev()).collect();
        rest.reverse();
        if may_differ { rest } else { Vec::new() }
    });

    let (mut parts, mut done) = (Vec::new(), (0, 0));
    let mut take = |from: Point, to: Point| {
        parts.push((old.start(from.0)..old.start(to.0), new.start(from.1)..new.start(to.1)));
        to
    };
    // Pairs that share a clause are one that was split, or two that were joined.
    for joined in pairs.chunk_by(|a, b| a.0 == b.0 || a.1 == b.1).map(Some).chain([None]) {
        let first = joined.map_or(end, |it| it[0]);
        while done != first {
            let goes = done.1 == first.1 || (done.0 < first.0 && old.rank(done.0) <= new.rank(done.1));
            done = take(done, (done.0 + usize::from(goes), done.1 + usize::from(!goes)));
        }
        if let Some(&[.., last]) = joined {
            done = take(done, (last.0 + 1, last.1 + 1));
        }
    }
    parts
}

/// `None` unless both have a number.
fn is_renumbered(old: &Clauses, new: &Clauses, (x, y): Point) -> Option<bool> {
    (x > 0 && y > 0 && !old.number(x).is_empty() && !new.number(y).is_empty()).then(|| old.key(x) != new.key(y))
}

/// The first parts, and the clauses that share most of a sentence, or nearly all of the shorter one.
fn alike(old: &Clauses, new: &Clauses, words: &[Point], shared: &[(Point, usize)]) -> Vec<Point> {
    let mut pairs = vec![(0, 0)];
    let sentences = |side: &Clauses| side.text.units(side.start(0)..side.start(side.all.len()), Grain::Sentence);
    let sentences = [sentences(old), sentences(new)];
    let sizes = |side: &Clauses, units: &[Range<usize>]| units.iter().map(|it| side.words(it)).collect::<Vec<_>>();
    let (long, short) =
        ([sizes(old, &old.all), sizes(new, &new.all)], [sizes(old, &sentences[0]), sizes(new, &sentences[1])]);
    let mut by_sentence = links(words, &sentences[0], &sentences[1]).into_iter();
    let is_steady = is_renumbered(old, new, (old.all.len(), new.all.len())) == Some(false);
    for &((x, y), count) in shared {
        // Half of the words will do, or two thirds where no other sign says that numbers have changed.
        let weight = if is_steady && is_renumbered(old, new, (x, y)) == Some(true) { 3 } else { 4 };
        let (mut is_alike, mut left) = (4 * count >= 3 * long[0][x].min(long[1][y]), count);
        while left > 0
            && let Some(((x, y), count)) = by_sentence.next()
        {
            (is_alike, left) = (is_alike || weight * count > short[0][x] + short[1][y], left - count);
        }
        pairs.extend((is_alike && (x, y) != (0, 0)).then_some((x, y)));
    }
    pairs
}

/// Of links that share a clause, the one with the most words.
fn strongest(links: impl Iterator<Item = (Point, usize)>) -> Vec<Point> {
    let mut best: Vec<(Point, usize)> = Vec::new();
    for link in links {
        match best.last_mut().filter(|(last, _)| last.0 == link.0.0 || last.1 == link.0.1) {
            Some(rival) if rival.1 < link.1 => *rival = link,
            Some(_) => {}
            None => best.push(link),
        }
    }
    best.into_iter().map(|(pair, _)| pair).collect()
}

/// Adds the pairs that are found between each and the next, or the `end`.
fn fill(pairs: &mut Vec<Point>, end: Point, between: impl Fn(Point, Point) -> Vec<Point>) {
    let next = pairs[1..].iter().copied().chain([end]);
    let with_found = |(&before, next): (&Point, Point)| {
        let has_room = before.0 + 1 < next.0 && before.1 + 1 < next.1;
        [before].into_iter().chain(if has_room { between(before, next) } else { Vec::new() })
    };
    *pairs = pairs.iter().zip(next).flat_map(with_found).collect();
}
