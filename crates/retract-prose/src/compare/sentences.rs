//! Finds the sentences that have changed places, and moves each with one space. One that was deleted and typed anew would
//! lose its formats, and what others have done to it meanwhile.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::ops::Range;

use rustc_hash::FxHashSet;

use super::align::{Point, longest_rising, pair};
use super::moves::{MOST_MOVES, Move, are_alike, changed, is_long};
use super::tokens::Tokens;
use crate::{Grain, holds_sentence};

const FEWEST_LETTERS: usize = 3;

/// The sentences of a text without the bullets and numbers before them, and the line of each.
struct Sentences<'a> {
    text: &'a Tokens<'a>,
    all: Vec<Range<usize>>,
    lines: Vec<usize>,
}

impl<'a> Sentences<'a> {
    fn new(text: &'a Tokens<'a>) -> Self {
        let (mut all, starts) = (text.units(text.all(), Grain::Sentence), text.units(text.all(), Grain::Line));
        for Range { start, end } in &mut all {
            let is_bullet =
                |token: usize| text.text[text.bytes(token)].starts_with(['-', '+', '*', '•', '>', '#', '|']);
            while *start + 1 < *end && is_bullet(*start) && !text.gap(*start + 1).is_empty() {
                *start += 1;
            }
        }
        // A number that only an outline would believe stays with its line too.
        let own = |it: &Range<usize>| &text.text[text.bytes(it.start).start..text.bytes(it.end - 1).end];
        all.retain(|it| own(it).chars().filter(|c| c.is_alphabetic()).nth(FEWEST_LETTERS - 1).is_some());
        let lines = all.iter().map(|it| starts.partition_point(|line| line.start <= it.start)).collect();
        Self { text, all, lines }
    }

    fn bytes(&self, sentence: usize) -> Range<usize> {
        self.text.bytes(self.all[sentence].start).start..self.text.bytes(self.all[sentence].end - 1).end
    }

    /// The sentences of its line.
    fn line_of(&self, sentence: usize) -> Range<usize> {
        let line = self.lines[sentence];
        self.lines.partition_point(|&it| it < line)..self.lines.partition_point(|&it| it <= line)
    }

    fn has_company(&self, sentence: usize) -> bool {
        self.line_of(sentence).any(|other| other != sentence && is_long(self.text, &self.all[other]))
    }

    fn is_whole(&self, sentence: usize) -> bool {
        holds_sentence(&Vec::from_iter(self.text.text[self.bytes(sentence)].chars()))
    }
}

/// The sentences that are the same or reworded, in the order of the new text. There are none unless some have crossed,
/// since a line end may as well have moved.
fn crossed(old: &Sentences, new: &Sentences) -> Vec<Point> {
    let pairs = pair(&old.text.keys(&old.all), &new.text.keys(&new.all));
    let reworded = changed((old.text, &old.all), (new.text, &new.all), &pairs);
    if merged(&pairs, &reworded).is_sorted() {
        return Vec::new();
    }
    let is_alike = |&(x, y): &Point| are_alike((old.text, &old.all[x]), (new.text, &new.all[y]));
    merged(&pairs, &Vec::from_iter(reworded.into_iter().filter(is_alike)))
}

/// The old and the new bytes of those that are whole sentences. A reworded one that is all of its line may be another line.
/// `unmoved` is the old text before any moves.
pub(super) fn pairs(unmoved: &str, old: &Tokens, new: &Tokens) -> Vec<[Range<usize>; 2]> {
    let (old, new) = (Sentences::new(old), Sentences::new(new));
    let in_company = LazyCell::new(|| {
        let text = Tokens::new(unmoved);
        let own = Sentences::new(&text);
        FxHashSet::from_iter((0..own.all.len()).filter(|&it| own.has_company(it)).map(|it| text.key(&own.all[it])))
    });
    let is_sure = |&(x, y): &Point| {
        let key = old.text.key(&old.all[x]);
        old.is_whole(x)
            && is_long(old.text, &old.all[x])
            && (key == new.text.key(&new.all[y]) || new.has_company(y) || in_company.contains(&key))
    };
    crossed(&old, &new).into_iter().filter(is_sure).map(|(x, y)| [old.bytes(x), new.bytes(y)]).collect()
}

/// The moves within and between lines that both texts have, in the order of the new text.
pub(super) fn find(old: &Tokens, new: &Tokens) -> Vec<Move> {
    let (old, new) = (Sentences::new(old), Sentences::new(new));
    let pairs = crossed(&old, &new);

    // Each line stays, and so only a sentence that is in the same line as before can.
    let mut lines = Vec::from_iter(pairs.iter().map(|&(x, y)| (old.lines[x], new.lines[y])));
    lines.sort_by_key(|&(x, y)| (y, Reverse(x)));
    let lines = FxHashSet::from_iter(longest_rising(&lines));
    let at_home = Vec::from_iter(pairs.iter().copied().filter(|&(x, y)| lines.contains(&(old.lines[x], new.lines[y]))));
    let staying = longest_rising(&at_home);

    let (mut is_paired, mut is_leaving) = (vec![false; old.all.len()], vec![false; old.all.len()]);
    pairs.iter().for_each(|&(x, _)| is_paired[x] = true);
    let mut leaving = Vec::new();
    for &(x, y) in &pairs {
        let next = staying.partition_point(|it| it.1 < y);
        let is_beside = |other: &&Point| new.lines[other.1] == new.lines[y];
        let [before, after] = [staying[..next].last(), staying.get(next)].map(|it| it.filter(is_beside).copied());
        let home = old.line_of(x);
        let has_rest = staying.get(staying.partition_point(|it| it.0 < home.start)).is_some_and(|it| it.0 < home.end);
        if after != Some((x, y)) && has_rest && old.is_whole(x) && leaving.len() < MOST_MOVES / 2 {
            is_leaving[x] = before.or(after).is_some();
            leaving.extend(before.or(after).map(|beside| ((x, y), beside)));
        }
    }

    let mut moves = Vec::new();
    for ((x, y), (mut beside, now)) in leaving {
        let (own, is_behind) = (old.bytes(x), now < y);
        // New sentences between the two are taken for rewrites of the old ones there.
        let (line, between) = (old.line_of(beside), now.min(y) + 1..now.max(y));
        let paired = pairs.partition_point(|it| it.1 < between.end) - pairs.partition_point(|it| it.1 < between.start);
        for _ in paired..between.len() {
            let is_free = |&it: &usize| !is_paired[it];
            let next = if is_behind { (beside + 1..line.end).next() } else { (line.start..beside).next_back() };
            let Some(next) = next.filter(is_free) else { break };
            beside = next;
        }
        let to = if is_behind { old.bytes(beside).end } else { old.bytes(beside).start };
        let follows_rest = (old.line_of(x).start..x).rev().any(|other| !is_leaving[other]);
        let space = old.text.gap(if follows_rest { old.all[x].start } else { old.all[x].end });
        let parts = match (is_behind, follows_rest) {
            (true, true) => [space.start..own.end, 0..0],
            (false, false) => [own.start..space.end, 0..0],
            (true, false) => [space, own],
            (false, true) => [own, space],
        };
        moves.extend(parts.into_iter().filter(|it| !it.is_empty()).map(|lines| Move { lines, to }));
    }
    moves
}

/// In the order of the new text.
fn merged(some: &[Point], others: &[Point]) -> Vec<Point> {
    let mut all = [some, others].concat();
    all.sort_by_key(|&(_, y)| y);
    all
}
