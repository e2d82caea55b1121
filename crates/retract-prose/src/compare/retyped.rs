//! Moves the sentences that some steps would delete in one place and type anew in another.
//!
//! Those are the ones for which no line or neighbour shows the way: a sentence that gets a paragraph of its own, or a
//! paragraph that joins another. Only their characters move. Each line end is deleted and written as the steps have it, and
//! so each paragraph of a Word document keeps its format and its cell.

use std::ops::Range;

use super::moves::{self, MOST_MOVES, Move};
use super::tokens::Tokens;
use super::{Hunk, hunks, in_characters, middle, moved, sentences, shared_lines};
use crate::page::OBJECT;
use crate::{Difference, apply};

/// Some bytes of the old text, and those of the new text that they become.
type Piece = [Range<usize>; 2];

/// Steps with the same result. `text` is all that they touch, and begins at the character `start`.
pub(crate) fn with_sentences_moved(text: &str, start: usize, mut steps: Vec<Difference>) -> Vec<Difference> {
    let first = first_in_order(&steps);
    if steps.len() < first + 2 {
        return steps;
    }
    let own = Vec::from_iter(steps.iter().map(|step| step.clone().with_offsets(|at| at - start)));
    let old = apply(text, &own[..first]);
    let (new, kept) = (apply(&old, &own[first..]), kept_by(&old, &own[first..]));
    let travelling = travelling(text, &old, &new, &kept);
    if travelling.is_empty() {
        return steps;
    }
    let kept = (0..2).fold(kept, |kept, side| without(kept, &travelling, side));
    let (moves, splices) = arranged((&old, &new), &kept, &travelling);
    let moves = Vec::from_iter(moves::steps(&old, &moves).into_iter().map(moved));
    if !moves.is_empty() {
        let old = apply(&old, &moves);
        steps.truncate(first);
        let all = moves.into_iter().chain(in_characters(splices, &old, &new, 0));
        steps.extend(all.map(|step| step.with_offsets(|at| at + start)));
    }
    steps
}

/// From which step on all are splices in the text's order.
pub(crate) fn first_in_order(steps: &[Difference]) -> usize {
    let mut next = usize::MAX;
    let is_out_of_order = |step: &Difference| match step {
        Difference::Splice(it) => it.at + it.insert.chars().count() > std::mem::replace(&mut next, it.at),
        Difference::Restyle(_) | Difference::Move { .. } => true,
    };
    steps.iter().rposition(is_out_of_order).map_or(0, |last| last + 1)
}

/// What lies before, between and after some splices.
fn kept_by(old: &str, splices: &[Difference]) -> Vec<Piece> {
    let bytes = |from: usize, chars: usize| old[from..].chars().take(chars).map(char::len_utf8).sum::<usize>();
    let (mut kept, mut done, [mut was, mut now]) = (Vec::new(), 0, [0; 2]);
    for step in splices {
        let Difference::Splice(it) = step else { continue };
        let len = bytes(was, it.at - done);
        kept.push([was..was + len, now..now + len]);
        (was, now) = (was + len + bytes(was + len, it.delete), now + len + it.insert.len());
        done = it.at + it.insert.chars().count();
    }
    kept.push([was..old.len(), now..now + old.len() - was]);
    kept
}

/// The parts of the `kept` pieces that lie in some bytes of one side.
fn kept_in(kept: &[Piece], side: usize, bytes: &Range<usize>) -> impl Iterator<Item = Piece> {
    let near = kept[kept.partition_point(|it| it[side].end <= bytes.start)..].iter();
    near.take_while(move |it| it[side].start < bytes.end).map(move |it| {
        let [start, end] = [it[side].start.max(bytes.start), it[side].end.min(bytes.end)].map(|at| at - it[side].start);
        it.clone().map(|own| own.start + start..own.start + end)
    })
}

/// The sentences that both texts have and little of which is kept, in the order of the new text.
fn travelling(unmoved: &str, old: &str, new: &str, kept: &[Piece]) -> Vec<Piece> {
    let (lead, trail) = shared_lines(old, new);
    let pairs =
        sentences::pairs(unmoved, &Tokens::new(middle(old, lead, trail)), &Tokens::new(middle(new, lead, trail)));
    let is_lost = |pair: &Piece| {
        let is_untouched = |side: usize| kept_in(kept, side, &pair[side]).any(|it| it[side] == pair[side]);
        let shared = kept_in(kept, 0, &pair[0]).filter(|it| pair[1].contains(&it[1].start));
        !is_untouched(0) && !is_untouched(1) && 3 * shared.map(|it| it[0].len()).sum::<usize>() < pair[0].len()
    };
    let lost = pairs.into_iter().map(|pair| pair.map(|it| lead + it.start..lead + it.end)).filter(is_lost);
    lost.flat_map(|pair| around_objects(old, new, pair)).take(MOST_MOVES).collect()
}

/// The parts of a sentence between its objects. The steps have already put each of those in its place.
fn around_objects(old: &str, new: &str, [was, now]: Piece) -> Vec<Piece> {
    let (old, new) = (old[was.clone()].replace(OBJECT, "\u{fffd}"), &new[now.clone()]);
    let has_object = |it: &Hunk| old[it.old.clone()].contains('\u{fffd}') || new[it.new.clone()].contains(OBJECT);
    let objects = hunks(&old, new).into_iter().filter(has_object).map(|it| [it.old, it.new]);
    let (mut parts, mut done) = (Vec::new(), [0; 2]);
    for [x, y] in objects.chain([[old.len()..old.len(), new.len()..new.len()]]) {
        parts.push([was.start + done[0]..was.start + x.start, now.start + done[1]..now.start + y.start]);
        done = [x.end, y.end];
    }
    parts.retain(|part| part.iter().all(|it| !it.is_empty()));
    parts
}

/// The `kept` pieces without what is `taken` on one side.
fn without(kept: Vec<Piece>, taken: &[Piece], side: usize) -> Vec<Piece> {
    let mut taken = Vec::from_iter(taken.iter().map(|it| it[side].clone()).chain([usize::MAX..usize::MAX; 1]));
    taken.sort_by_key(|it| it.start);
    let mut done = 0;
    let free = Vec::from_iter(taken.into_iter().map(|it| std::mem::replace(&mut done, it.end)..it.start));
    free.iter().flat_map(|it| kept_in(&kept, side, it)).filter(|it| !it[0].is_empty()).collect()
}

/// The moves that put the `travelling` pieces before the next that is `kept`, and the hunks of the text that they leave.
fn arranged((old, new): (&str, &str), kept: &[Piece], travelling: &[Piece]) -> (Vec<Move>, Vec<Hunk>) {
    let mut leaving = Vec::from_iter(travelling.iter().map(|it| &it[0]));
    leaving.sort_by_key(|it| it.start);
    let (mut leaving, mut arriving) = (leaving.into_iter().peekable(), travelling.iter().peekable());
    // How far the old text has been read, the text after the moves, and the new one.
    let (mut moves, mut found, [mut read, mut at, mut now]) = (Vec::new(), Vec::new(), [0; 3]);
    for stays in kept.iter().chain([&[old.len()..old.len(), new.len()..new.len()]]) {
        let left = std::iter::from_fn(|| leaving.next_if(|it| it.start < stays[0].start)).map(Range::len);
        let mut deleted = stays[0].start - read - left.sum::<usize>();
        let come = Vec::from_iter(std::iter::from_fn(|| arriving.next_if(|it| it[1].start < stays[1].start)));
        moves.extend(come.iter().map(|it| Move { lines: it[0].clone(), to: stays[0].start }));
        for [was, is] in come.into_iter().chain([stays]).cloned() {
            found.push(Hunk { old: at..at + deleted, new: now..is.start, is_restyle: false });
            at += std::mem::take(&mut deleted);
            let [words, wanted] = [&old[was.clone()], &new[is.clone()]];
            found.extend(if words == wanted { Vec::new() } else { hunks(words, wanted) }.into_iter().map(|it| Hunk {
                old: at + it.old.start..at + it.old.end,
                new: is.start + it.new.start..is.start + it.new.end,
                ..it
            }));
            (at, now) = (at + was.len(), is.end);
        }
        read = stays[0].end;
    }
    found.retain(|it| !it.old.is_empty() || !it.new.is_empty());
    (moves, found)
}
