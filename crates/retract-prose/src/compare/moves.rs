//! Finds the lines that were put elsewhere, and puts them there, so that the rest of a comparison sees none that cross.

use std::cmp::Reverse;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::align::{Point, align, longest_rising, pair};
use super::style::line_ends;
use super::tokens::Tokens;
use crate::Grain;
use crate::numbers::after_doubtful_number;
use crate::tables::is_table_head;
use crate::words::is_line_end;

/// Each move costs the document a little for ever. Of more, as in a shuffled text, the shortest are written anew.
pub(super) const MOST_MOVES: usize = 1000;
/// How many values at either end of a changed line are looked for in the other text.
const LIKENESS: usize = 3;
/// In values.
const LONGEST_TITLE: usize = 2;

/// The bytes `lines` of the old text go to the byte `to`.
pub(super) struct Move {
    pub lines: Range<usize>,
    pub to: usize,
}

/// The moves, in the order of the new text. `partial` says whether the first and last lines go on outside the texts.
/// Some that differ in a few words are [moved](moving) too `if_reworded`.
pub(super) fn find(old: &Tokens, new: &Tokens, partial: [bool; 2], is_word: bool, if_reworded: bool) -> Vec<Move> {
    let whole = |text: &Tokens| {
        let mut lines = text.units(text.all(), Grain::Line);
        let is_open = |gap| partial[gap] && !text.text[text.gap(gap * text.all().end)].contains(is_line_end);
        let end = lines.pop_if(|_| is_open(1)).map_or(text.all().end, |line| line.start);
        (lines.split_off(lines.len().min(is_open(0).into())), end)
    };
    let ((old_lines, end), (new_lines, new_end)) = (whole(old), whole(new));
    let mut same = pair(&old.keys(&old_lines), &new.keys(&new_lines));
    same.extend(renumbered((old, &old_lines), (new, &new_lines), &same));
    same.sort_by_key(|&(_, y)| y);
    let changed = changed((old, &old_lines), (new, &new_lines), &same);
    let staying = staying(&same, &changed);
    if if_reworded {
        same.extend(moving((old, &old_lines), (new, &new_lines), [&same, &changed, &staying]));
        same.sort_by_key(|&(_, y)| y);
    }
    let start = |line: usize| line_start(old, old_lines.get(line).map_or(end, |line| line.start));
    let blocks = blocks(&same, &staying, old_lines.len()).into_iter();
    let has_words =
        |lines: &Range<usize>| old.values(old_lines[lines.start].start..old_lines[lines.end - 1].end).next().is_some();
    let moves =
        blocks.filter(|(lines, ..)| has_words(lines) && !is_table_head(old.text, start(lines.start)..start(lines.end)));
    let had = |line: usize| empty_lines_before(old.text, start(line));
    let wanted = |line: usize| {
        empty_lines_before(new.text, line_start(new, new_lines.get(line).map_or(new_end, |line| line.start)))
    };
    let in_bytes = |(lines, to, now): (Range<usize>, usize, usize)| {
        // A Word document's empty paragraphs stay, except those that the lines need below them in their new place.
        let (mut below, mut left) = (0, 0);
        if is_word {
            below = had(to).saturating_sub(wanted(now));
            left = had(lines.end).saturating_sub(wanted(now + lines.len()).saturating_sub(below));
        }
        Move { lines: start(lines.start)..start(lines.end) - left, to: start(to) - below }
    };
    let mut moves: Vec<_> = moves.map(in_bytes).enumerate().collect();
    moves.sort_by_key(|(_, each)| Reverse(each.lines.len()));
    moves.truncate(MOST_MOVES);
    moves.sort_by_key(|&(order, _)| order);
    let leaving = Vec::from_iter(moves.iter().filter(|_| is_word).map(|(_, each)| each.lines.clone()));
    let mut last = 0;
    let in_order = |(_, Move { lines, mut to })| {
        // Among empty paragraphs, a place is behind those that leave and behind the lines that have come.
        to = leaving.iter().find(|it| it.start < to && to < it.end).map_or(to, |it| it.end);
        if !is_word || to + empty_lines_before(old.text, last) < last || to > last {
            last = to;
        }
        Move { lines, to: last }
    };
    moves.into_iter().map(in_order).collect()
}

fn empty_lines_before(text: &str, at: usize) -> usize {
    (at - text[..at].trim_end_matches('\n').len()).saturating_sub(1)
}

/// The byte at which the line of a token starts, or the end of the text for the token after the last.
fn line_start(text: &Tokens, token: usize) -> usize {
    let first = (0..=token).rfind(|&at| text.tokens[at].opens == Grain::Line).unwrap_or(0);
    let gap = text.gap(first);
    match line_ends(&text.text[gap.clone()]).next_back() {
        _ if first == text.all().end => text.text.len(),
        end => gap.start + end.unwrap_or(0),
    }
}

type Lines<'a> = (&'a Tokens<'a>, &'a [Range<usize>]);

/// For each line of each side, whether it is in none of the pairs.
fn free(old: Lines, new: Lines, pairs: &[Point]) -> (Vec<bool>, Vec<bool>) {
    let (mut free_old, mut free_new) = (vec![true; old.1.len()], vec![true; new.1.len()]);
    pairs.iter().for_each(|&(x, y)| (free_old[x], free_new[y]) = (false, false));
    (free_old, free_new)
}

/// Of the lines that are not in `same`, the pairs that differ only in a doubtful number.
pub(super) fn renumbered(old: Lines, new: Lines, same: &[Point]) -> Vec<Point> {
    let keyed = |(text, lines): Lines, free: Vec<bool>| -> (Vec<usize>, Vec<u64>) {
        let key = |line: &Range<usize>| {
            let bytes = line_start(text, line.start)..text.bytes(line.end - 1).end;
            let words = Tokens::new(after_doubtful_number(&text.text[bytes])?);
            Some(words.key(&words.all()))
        };
        (0..lines.len()).filter(|&line| free[line]).filter_map(|line| Some((line, key(&lines[line])?))).unzip()
    };
    let (free_old, free_new) = free(old, new, same);
    let ((xs, old), (ys, new)) = (keyed(old, free_old), keyed(new, free_new));
    pair(&old, &new).into_iter().map(|(x, y)| (xs[x], ys[y])).collect()
}

/// Pairs of changed lines that start or end alike and share most of their values.
pub(super) fn changed(old: Lines, new: Lines, same: &[Point]) -> Vec<Point> {
    let (mut free_old, free_new) = free(old, new, same);
    let values = |(text, lines): Lines, free: &[bool]| -> Vec<(usize, Vec<u64>)> {
        let keys = |line: usize| text.values(lines[line].clone()).map(|token| text.tokens[token].key).collect();
        (0..lines.len()).filter(|&line| free[line]).map(|line| (line, keys(line))).collect()
    };
    let (old, new) = (values(old, &free_old), values(new, &free_new));
    fn ends(keys: &[u64]) -> [&[u64]; 2] {
        [&keys[..keys.len().min(LIKENESS)], &keys[keys.len().saturating_sub(LIKENESS)..]]
    }
    let mut by_end: FxHashMap<&[u64], Option<usize>> = FxHashMap::default();
    for (index, (_, keys)) in old.iter().enumerate() {
        for end in ends(keys) {
            by_end.entry(end).and_modify(|only| *only = only.filter(|&other| other == index)).or_insert(Some(index));
        }
    }
    let mut pairs = Vec::new();
    for (y, keys) in &new {
        let is_kin = |&index: &usize| {
            let (x, other) = &old[index];
            let longer = keys.len().max(other.len());
            let shared = || align(other, keys).iter().map(|run| run.len).sum::<usize>();
            // Only a pair that crosses an unchanged line can cause a move, and is worth a closer look.
            let next = same.partition_point(|pair| pair.1 < *y);
            let crosses =
                same[..next].last().is_some_and(|pair| pair.0 > *x) || same.get(next).is_some_and(|pair| pair.0 < *x);
            free_old[*x] && 2 * keys.len().min(other.len()) > longer && (!crosses || 2 * shared() > longer)
        };
        if let Some(index) = ends(keys).iter().filter_map(|end| *by_end.get(end)?).find(is_kin) {
            free_old[old[index].0] = false;
            pairs.push((old[index].0, *y));
        }
    }
    pairs
}

/// The `changed` lines that move. None lands beside a line that goes, since one splice could then span both, and neither
/// clause could be taken back alone.
fn moving(old: Lines, new: Lines, [same, changed, staying]: [&[Point]; 3]) -> Vec<Point> {
    let going = free(old, new, &[same, changed].concat()).0;
    let going = Vec::from_iter((0..going.len()).filter(|&line| going[line]));
    let moves = |&(x, y): &Point| {
        let (above, below) = staying.split_at(staying.partition_point(|it| it.1 < y));
        let place = above.last().map_or(0, |it| it.0)..below.first().map_or(usize::MAX, |it| it.0);
        below.first() != Some(&(x, y))
            && going.get(going.partition_point(|&it| it < place.start)).is_none_or(|it| !place.contains(it))
            && has_sentences(old.0, &old.1[x])
            && are_alike((old.0, &old.1[x]), (new.0, &new.1[y]))
    };
    changed.iter().copied().filter(moves).collect()
}

/// Whether some tokens are more than a title.
pub(super) fn is_long(text: &Tokens, sentence: &Range<usize>) -> bool {
    text.values(sentence.clone()).nth(LONGEST_TITLE).is_some()
}

/// Whether a line has several such sentences. One that has not, and is reworded, may as well be another line.
fn has_sentences(text: &Tokens, line: &Range<usize>) -> bool {
    text.units(line.clone(), Grain::Sentence).iter().filter(|it| is_long(text, it)).nth(1).is_some()
}

/// Whether two lines or sentences share over two thirds of their values.
pub(super) fn are_alike(old: (&Tokens, &Range<usize>), new: (&Tokens, &Range<usize>)) -> bool {
    let [old, new] =
        [old, new].map(|(text, own)| Vec::from_iter(text.values(own.clone()).map(|it| text.tokens[it].key)));
    3 * align(&old, &new).iter().map(|it| it.len).sum::<usize>() > 2 * old.len().max(new.len())
}

/// The pairs of lines that stay where they are. A changed line counts for more, since it cannot always be moved.
fn staying(same: &[Point], changed: &[Point]) -> Vec<Point> {
    let votes = |pairs: &[Point], weight: usize| -> Vec<Point> {
        pairs.iter().flat_map(|&(x, y)| (0..weight).map(move |vote| (3 * x + vote, y))).collect()
    };
    let mut all = [votes(same, 2), votes(changed, 3)].concat();
    all.sort_by_key(|&(_, y)| y);
    let mut chain: Vec<Point> = longest_rising(&all).into_iter().map(|(x, y)| (x / 3, y)).collect();
    chain.dedup();
    chain
}

/// The rows of old lines that move, each with the old line that it goes before and the new line that it begins at.
fn blocks(same: &[Point], staying: &[Point], old_len: usize) -> Vec<(Range<usize>, usize, usize)> {
    let mut paired = vec![false; old_len];
    same.iter().chain(staying).for_each(|&(x, _)| paired[x] = true);
    let (mut blocks, mut staying) = (Vec::<(Range<usize>, usize, usize)>::new(), staying.iter().peekable());
    // The place in the old text that answers to the new line `next`.
    let (mut to, mut next) = (0, 0);
    for &(x, y) in same {
        while let Some(stays) = staying.next_if(|stays| stays.1 <= y) {
            (to, next) = (stays.0 + 1, stays.1 + 1);
        }
        if y < next {
            continue;
        }
        // Each new line that has no partner is taken for a rewrite of the next old one that has none.
        let (limit, mut unpaired) = (staying.peek().map_or(old_len, |stays| stays.0), y - next);
        while unpaired > 0 && to < limit {
            (unpaired, to) = (unpaired - usize::from(!paired[to]), to + 1);
        }
        match blocks.last_mut() {
            Some((lines, before, _)) if (lines.end, *before, y) == (x, to, next) => lines.end += 1,
            _ => blocks.push((x..x + 1, to, y)),
        }
        next = y + 1;
    }
    // A place inside lines that are themselves leaving becomes the place before them.
    let mut first: Vec<usize> = (0..=old_len).collect();
    blocks.iter().for_each(|(lines, ..)| first[lines.clone()].fill(lines.start));
    blocks.iter_mut().for_each(|(_, to, _)| *to = first[*to]);
    blocks
}

/// The moves one after another, in characters, as `(at, len, to)`.
pub(super) fn steps(text: &str, moves: &[Move]) -> Vec<(usize, usize, usize)> {
    if moves.is_empty() {
        return Vec::new();
    }
    let mut cuts: Vec<usize> = moves.iter().flat_map(|each| [each.lines.start, each.lines.end, each.to]).collect();
    cuts.extend([0, text.len()]);
    cuts.sort_unstable();
    cuts.dedup();
    let len = |(index, &cut): (usize, &usize)| cuts.get(index + 1).map_or(0, |&next| text[cut..next].chars().count());
    // For each cut, the characters that still stand between it and the next, and those that were moved in before them.
    let mut stretches: Vec<(usize, usize)> = cuts.iter().enumerate().map(len).map(|len| (len, 0)).collect();
    let index = |byte: usize| cuts.partition_point(|&cut| cut < byte);
    let mut steps = Vec::new();
    for each in moves {
        let before =
            |cut: usize| stretches[..cut].iter().map(|(own, come)| own + come).sum::<usize>() + stretches[cut].1;
        let (from, to) = (index(each.lines.start), index(each.to));
        let (at, len, place) = (before(from), stretches[from].0, before(to));
        (stretches[from].0, stretches[to].1) = (0, stretches[to].1 + len);
        if !(at..=at + len).contains(&place) {
            steps.push((at, len, place));
        }
    }
    steps
}
