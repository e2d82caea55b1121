//! The difference between two texts, as passages that a lawyer would want to read.

mod align;
mod clauses;
mod hunks;
mod matching;
mod moves;
mod retyped;
mod sentences;
mod style;
mod tokens;

use std::borrow::Cow;
use std::ops::Range;

pub(crate) use align::{longest_rising, origins};
pub(crate) use hunks::Hunk;
use hunks::OnStyle;
pub(crate) use retyped::{first_in_order, with_sentences_moved};
pub(crate) use style::{line_ends, plain, with_line_ends, with_quotes};
use tokens::Tokens;
pub(crate) use tokens::mix;

use crate::outline::{Marker, lines};
use crate::sentences::{is_closer, is_stop};
use crate::span::Ruler;
use crate::words::{VALUE_CONTEXT, is_line_end, joins};
use crate::{Difference, Span, Splice, apply};

/// How many bytes on each side of a passage show the document's style, where the passage itself does not.
pub(crate) const STYLE_REACH: usize = 8192;

/// Whose quotation marks, spaces and line ends a comparison ends with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Styles {
    /// The new text's, as for a person's paste. The differences give exactly the new text, and those of style alone
    /// are [`Difference::Restyle`].
    Take,
    /// The old text's, as for an agent's quote or whole text, and new words take them too. There is no `Restyle`.
    /// Blank lines and the depth of indentation are no style here. If the texts differ in nothing but style, then that
    /// is what was asked for, and it is applied, except to line ends.
    Keep,
}

/// The steps from `old` to `new`, which leave all that is the same with its author.
///
/// Moves come first, after a line end for a last line that lacks one. They are whole lines that are the same but for
/// their clause numbers, and at most 1,000. With [`Styles::Keep`] one of several sentences may be reworded too, and more moves take sentences.
/// Splices follow in document order. Each is whole values, a new or deleted clause is whole lines, a new or deleted
/// sentence is whole, and a changed clause number is a splice of its own.
///
/// The result depends on nothing but the arguments, and the time is near-linear in the lines that differ.
///
/// ```
/// use retract_prose::{Styles, apply, compare};
///
/// let old = "1. Seller’s “Price” is due in 30 days.\r\n";
/// let differences = compare(old, "1. Seller's \"Fee\" is due in 30 days.\n", Styles::Keep);
/// assert_eq!(differences.len(), 1);
/// assert_eq!(apply(old, &differences), "1. Seller’s “Fee” is due in 30 days.\r\n");
/// ```
pub fn compare(old: &str, new: &str, styles: Styles) -> Vec<Difference> {
    compare_in(old, &Ruler::new(old).span(0..old.len()), new, styles)
}

/// [`compare`] for one stretch of `text`, such as a quote, a clause or a selection, with offsets into all of `text`.
///
/// The text around the stretch shows the document's style and which lines are whole. A value that the stretch starts or
/// ends in is compared whole, so a splice may reach outside it.
pub fn compare_in(text: &str, span: &Span, new: &str, styles: Styles) -> Vec<Difference> {
    Passage::new(text, span, new).differences_in(span, styles)
}

/// [`compare_in`] for a Word document, where a blank line is a paragraph of its own and no part of the one above.
pub(crate) fn compare_paragraphs_in(text: &str, span: &Span, new: &str) -> Vec<Difference> {
    Passage { is_word: true, ..Passage::new(text, span, new) }.differences_in(span, Styles::Keep)
}

/// Puts lines that are added at the end of a stretch before its line end, as if typed there. Deleted lines may lie
/// beyond that, and would come back above them. That is right only for a new clause, which is no part of what it follows.
fn keep_inside(text: &str, span: &Span, steps: &mut [Difference]) {
    let Some((Difference::Splice(Splice { at, delete: 0, insert }), earlier)) = steps.split_last_mut() else { return };
    let growth = |step: &Difference| match step {
        Difference::Splice(splice) | Difference::Restyle(splice) => {
            splice.insert.chars().count() as isize - splice.delete as isize
        }
        Difference::Move { .. } => 0,
    };
    let beyond = (*at as isize - earlier.iter().map(growth).sum::<isize>() - span.chars.end as isize).max(0) as usize;
    let passed: String = text[span.bytes.end..].chars().take(beyond).collect();
    let ends = &passed[passed.trim_end_matches(is_line_end).len()..];
    let (first, next) = (lines(insert).next(), lines(&text[span.bytes.end + passed.len()..]).next());
    let is_like_next =
        |own: &Marker| next.as_ref().and_then(|next| next.marker.as_deref()).is_some_and(|it| own.is_sibling_of(it));
    let is_clause = first.is_some_and(|line| {
        line.heading.is_some() || line.marker.is_some_and(|own| own.has_word() || is_like_next(&own))
    });
    let are_ends_kept = match earlier.last() {
        Some(Difference::Splice(last)) => last.at + last.insert.chars().count() + ends.chars().count() <= *at,
        _ => true,
    };
    if let Some(lines) = insert.strip_suffix(ends).filter(|_| !is_clause && are_ends_kept) {
        (*at, *insert) = (*at - ends.chars().count(), format!("{ends}{lines}"));
    }
}

/// The splices, in whole values, that turn `old` into exactly `new`. A move is a deletion and an insertion.
pub fn diff(old: &str, new: &str) -> Vec<Splice> {
    splices(in_characters(hunks(old, new), old, new, 0).collect())
}

/// [`diff`] in bytes.
pub(crate) fn hunks(old: &str, new: &str) -> Vec<Hunk> {
    let (lead, trail) = shared_lines(old, new);
    let tokens = |text| Tokens::new(middle(text, lead, trail));
    let shift = |bytes: Range<usize>| lead + bytes.start..lead + bytes.end;
    let hunks = hunks::between(&tokens(old), &tokens(new), OnStyle::Splice, trail == 0).into_iter();
    hunks.map(|hunk| Hunk { old: shift(hunk.old), new: shift(hunk.new), ..hunk }).collect()
}

fn splices(differences: Vec<Difference>) -> Vec<Splice> {
    let splice = |difference| match difference {
        Difference::Splice(splice) | Difference::Restyle(splice) => splice,
        Difference::Move { .. } => unreachable!("no moves were looked for"),
    };
    differences.into_iter().map(splice).collect()
}

/// A stretch of a text and what is to take its place, both widened to whole values.
struct Passage<'a> {
    text: &'a str,
    bytes: Range<usize>,
    /// Where `bytes` start, in characters.
    at: usize,
    /// What was asked for, between the text that widened it.
    new: [&'a str; 3],
    is_word: bool,
}

impl<'a> Passage<'a> {
    fn new(text: &'a str, span: &Span, new: &'a str) -> Self {
        let Range { mut start, mut end } = span.bytes;
        let is_joined = |before: [&str; 2], after: [&str; 2]| {
            let mut left: Vec<char> = before.iter().flat_map(|part| part.chars()).rev().take(VALUE_CONTEXT).collect();
            let right: Vec<char> = after.iter().flat_map(|part| part.chars()).take(VALUE_CONTEXT).collect();
            left.reverse();
            joins(&left, &right) || (left.last(), right.first()) == (Some(&'\r'), Some(&'\n'))
        };
        let (head, tail) = (&text[..start], &text[end..]);
        let (new_head, new_tail) = (
            head[head.floor_char_boundary(start.saturating_sub(4 * VALUE_CONTEXT))..].to_owned() + new,
            new.to_owned() + &tail[..tail.floor_char_boundary(4 * VALUE_CONTEXT)],
        );
        while is_joined([&text[..start], ""], [&text[start..], ""])
            || is_joined([&text[..start], ""], [&head[start..], &new_tail])
        {
            start = text.floor_char_boundary(start - 1);
        }
        while is_joined([&text[..end], ""], [&text[end..], ""])
            || is_joined([&new_head, &text[span.bytes.end..end]], [&text[end..], ""])
        {
            end = text.ceil_char_boundary(end + 1);
        }
        // With the full stop after it, a sentence that is added or deleted at the end is whole.
        if text[end..].starts_with(is_stop) {
            let stops = text.len() - text[end..].trim_start_matches(|c| is_stop(c) || is_closer(c)).len();
            end = if text[stops..].starts_with(|c: char| !c.is_whitespace()) { end } else { stops };
        }
        // With the line ends after it, a clause that is added at the end is whole lines.
        end = text.len() - text[end..].trim_start_matches(is_line_end).len();
        let new = [&head[start..], new, &text[span.bytes.end..end]];
        Self { text, bytes: start..end, at: span.chars.start - new[0].chars().count(), new, is_word: false }
    }

    fn differences_in(&self, span: &Span, styles: Styles) -> Vec<Difference> {
        let mut steps = self.differences(styles);
        if styles == Styles::Keep && span.bytes != (0..self.text.len()) {
            keep_inside(self.text, span, &mut steps);
        }
        // A Word document's steps are not yet those that its paragraphs need.
        match styles == Styles::Keep && !self.is_word {
            true => with_sentences_moved(&self.text[self.bytes.clone()], self.at, steps),
            false => steps,
        }
    }

    fn differences(&self, styles: Styles) -> Vec<Difference> {
        let (text, Range { start, end }) = (self.text, self.bytes.clone());
        let asked = if self.new[0].is_empty() && self.new[2].is_empty() {
            Cow::from(self.new[1])
        } else {
            self.new.concat().into()
        };
        let (lead, trail) = shared_lines(&text[start..end], &asked);
        let (bytes, asked) = (start + lead..end - trail, middle(&asked, lead, trail));
        if styles == Styles::Take {
            return self.steps(&bytes, asked, OnStyle::Restyle, true);
        }
        let near = text.floor_char_boundary(bytes.start.saturating_sub(STYLE_REACH))
            ..text.floor_char_boundary(bytes.end + STYLE_REACH);
        let samples = [&text[bytes.clone()], &text[near.clone()]];
        let asked = style::with_line_ends(asked, &samples);
        let styled = style::with_quotes(&asked, [&text[..bytes.start], &text[bytes.end..near.end]], &samples);
        let steps = self.steps(&bytes, &styled, OnStyle::Ignore, true);
        if steps.is_empty() { self.steps(&bytes, &asked, OnStyle::SpliceButForLineEnds, false) } else { steps }
    }

    /// The steps that turn some of this passage's bytes into `new`.
    fn steps(&self, bytes: &Range<usize>, new: &str, on_style: OnStyle, may_move: bool) -> Vec<Difference> {
        let old = &self.text[bytes.clone()];
        // Restyled as the document is, more lines may be the same.
        let (lead, trail) = shared_lines(old, new);
        let at = self.at + self.text[self.bytes.start..bytes.start + lead].chars().count();
        let (old, new) = (Tokens::new(middle(old, lead, trail)), Tokens::new(middle(new, lead, trail)));
        let goes_on = |next: Option<char>| next.is_some_and(|c| !is_line_end(c));
        let (before, after) = (&self.text[..bytes.start + lead], &self.text[bytes.end - trail..]);
        let partial = [goes_on(before.chars().next_back()), goes_on(after.chars().next())];
        let is_rewrite = on_style == OnStyle::Ignore;
        let moves = if may_move { moves::find(&old, &new, partial, self.is_word, is_rewrite) } else { Vec::new() };

        let (mut steps, arranged) = arrange(&old, moves, on_style);
        let old = arranged.as_deref().map_or(old, Tokens::new);
        let moves = if is_rewrite { sentences::find(&old, &new) } else { Vec::new() };
        let shifts = Vec::from_iter(moves::steps(old.text, &moves).into_iter().map(moved));
        let shifted = (!shifts.is_empty()).then(|| apply(old.text, &shifts));
        let old = shifted.as_deref().map_or(old, Tokens::new);
        steps.extend(shifts);
        let splices = in_characters(hunks::between(&old, &new, on_style, partial[1]), old.text, new.text, at);
        steps.into_iter().map(|step| step.with_offsets(|own| own + at)).chain(splices).collect()
    }
}

fn moved((at, len, to): (usize, usize, usize)) -> Difference {
    Difference::Move { at, len, to }
}

/// The steps that make some moves, and the text after them if there are any.
fn arrange(old: &Tokens, mut moves: Vec<moves::Move>, on_style: OnStyle) -> (Vec<Difference>, Option<String>) {
    let (mut steps, mut text) = (Vec::new(), Cow::from(old.text));
    let mut at_end: Vec<_> = moves.iter_mut().flat_map(|each| [&mut each.lines.end, &mut each.to]).collect();
    at_end.retain(|byte| **byte == old.text.len());
    if !at_end.is_empty() && !old.text.ends_with(is_line_end) {
        // The last line gets what the line before it ends with.
        let gaps = old.all().rev().map(|token| &old.text[old.gap(token)]);
        let end = gaps.map(|gap| gap.trim_matches(|c| !is_line_end(c))).find(|end| !end.is_empty()).unwrap_or("\n");
        let splice = Splice { at: old.text.chars().count(), delete: 0, insert: end.to_owned() };
        steps.push(if on_style == OnStyle::Restyle { Difference::Restyle(splice) } else { Difference::Splice(splice) });
        text += end;
        at_end.into_iter().for_each(|byte| *byte = text.len());
    }
    steps.extend(moves::steps(&text, &moves).into_iter().map(moved));
    let arranged = (!steps.is_empty()).then(|| apply(old.text, &steps));
    (steps, arranged)
}

/// Hunks as steps in a text whose `old` part starts at the character `at`.
fn in_characters(hunks: Vec<Hunk>, old: &str, new: &str, mut at: usize) -> impl Iterator<Item = Difference> {
    let mut done = 0;
    hunks.into_iter().map(move |hunk| {
        at += old[done..hunk.old.start].chars().count();
        let splice = Splice { at, delete: old[hunk.old.clone()].chars().count(), insert: new[hunk.new].to_owned() };
        (at, done) = (at + splice.insert.chars().count(), hunk.old.end);
        if hunk.is_restyle { Difference::Restyle(splice) } else { Difference::Splice(splice) }
    })
}

fn middle(text: &str, lead: usize, trail: usize) -> &str {
    &text[lead..text.len() - trail]
}

/// The bytes of whole lines that both texts start and end with, so that a small edit of a long text costs one pass.
/// The nearest line with any text is left on each side, so that no gap is cut in two.
fn shared_lines(old: &str, new: &str) -> (usize, usize) {
    let same = |(a, b): &(u8, u8)| a == b;
    let line_start = |text: &str| text.rfind('\n').map_or(0, |at| at + 1);
    let shared = &old[..old.floor_char_boundary(old.bytes().zip(new.bytes()).take_while(same).count())];
    let lead = line_start(shared[..line_start(shared)].trim_end());
    let from = line_start(shared);
    let tail = old[from..].bytes().rev().zip(new[from..].bytes().rev()).take_while(same).count();
    let after_line = |text: &'_ str| text.find('\n').map_or(0, |at| text.len() - at - 1);
    let shared = &old[old.ceil_char_boundary(old.len() - tail)..];
    (lead, after_line(shared[shared.len() - after_line(shared)..].trim_start()))
}
