//! Puts new words in the place of a quote, and keeps the text's own emphasis, links and escapes whole.

use std::ops::Range;

use crate::compare::{Hunk, hunks};
use crate::fold::{Folded, as_shown, shows_signs};
use crate::links::marks_in;
use crate::markup::{Kind, Pair, has_mark, is_escaped, pairs_near};
use crate::span::{CONTEXT, Ruler, with_context};
use crate::{Difference, QuoteError, Span, Styles, compare_in};

/// A part of the text, and the words that take its place.
struct Change<'a> {
    bytes: Range<usize>,
    words: &'a str,
}

/// The steps that turn `span`, where `quote` was found, into `replacement`.
///
/// What the quote and the replacement have in common stays as the text has it, with its emphasis and line breaks.
pub fn replace_match(text: &str, span: &Span, quote: &str, replacement: &str) -> Result<Vec<Difference>, QuoteError> {
    let found = &span.bytes;
    let escaped =
        [quote, replacement].map(|words| as_shown(words).filter(|_| shows_signs(&text[found.clone()], quote)));
    let (quote, replacement) = (escaped[0].as_deref().unwrap_or(quote), escaped[1].as_deref().unwrap_or(replacement));
    let (mut changes, mut pairs) = (Vec::new(), pairs_near(text, found));
    pairs.retain(|pair| pair.opening.start < found.end && found.start < pair.closing.end);
    // A mark that the writer has quoted is theirs to keep or to change.
    let quotes = |pair: &Pair, part: &Range<usize>| {
        [&pair.opening, &pair.closing].iter().any(|mark| mark.start < part.end && part.start < mark.end)
    };
    if text[found.clone()] == *quote && !is_escaped(text, found.start) {
        changes.push(Change { bytes: found.clone(), words: replacement });
        pairs.retain(|pair| !quotes(pair, found));
    } else {
        let (placed, spells_links) = place_changes(text, found, quote, replacement);
        let spelt: Vec<_> = placed.iter().filter(|(_, has_marks)| *has_marks).map(|(it, _)| it.bytes.clone()).collect();
        let is_spelt = |mark: &Range<usize>| {
            spelt.get(spelt.partition_point(|part| part.end <= mark.start)).is_some_and(|part| part.start < mark.end)
        };
        pairs.retain(|pair| match pair.kind {
            Kind::Link | Kind::Tag => !(spells_links && quotes(pair, found)),
            Kind::Emphasis(_) | Kind::Strike | Kind::Code => !is_spelt(&pair.opening) && !is_spelt(&pair.closing),
        });
        changes.extend(placed.into_iter().map(|(change, _)| change));
    }
    changes.iter_mut().for_each(|change| take_in_escape(text, change));
    let start = pairs.iter().map(|pair| pair.opening.start).chain(changes.first().map(|it| it.bytes.start));
    let end = pairs.iter().map(|pair| pair.closing.end);
    let whole = start.fold(found.start, usize::min)..end.fold(found.end, usize::max);
    let mut ruler = Ruler::new(text);
    match Draft::new(text, &whole, &pairs, &changes).with_marks() {
        Some(new) => Ok(compare_in(text, &ruler.span(whole), &new, Styles::Keep)),
        None => {
            let shown = with_context(text, &whole, CONTEXT, &(0..text.len()));
            Err(QuoteError::Marked { passage: ruler.excerpt(whole, shown) })
        }
    }
}

/// A backslash goes with the sign that it escapes.
fn take_in_escape(text: &str, Change { bytes, words }: &mut Change) {
    let keeps_sign = bytes.start < bytes.end && words.as_bytes().first() == text.as_bytes().get(bytes.start);
    if is_escaped(text, bytes.start) && !keeps_sign {
        *bytes = bytes.start - 1..bytes.end - usize::from(bytes.start == bytes.end);
    }
}

/// Where the differences between a quote and its replacement lie in a match that is written otherwise, each with whether
/// it has marks of the quote in it. Also whether the quote spells out the links in the match.
fn place_changes<'a>(
    text: &str,
    bytes: &Range<usize>,
    quote: &str,
    replacement: &'a str,
) -> (Vec<(Change<'a>, bool)>, bool) {
    let found = &text[bytes.clone()];
    let (quoted, mut own) = (Folded::new(quote), Folded::new(found));
    let spells_links = own.text.trim() == quoted.text.trim();
    if !spells_links {
        own = Folded::with(found, false, &marks_in(text, bytes));
    }
    let lead = |folded: &Folded| folded.text.len() - folded.text.trim_start_matches([' ', '\n']).len();
    let (quoted_lead, own_lead) = (lead(&quoted), lead(&own));
    // Between two visible characters may stand marks. Those that the quote lacks stay outside what is replaced.
    let in_text = |at: usize, outer: bool| {
        let seen = quoted.folded_offset(at);
        let place = (seen + own_lead).saturating_sub(quoted_lead).min(own.text.len());
        let marked = quoted.end(seen) < quoted.start(seen);
        bytes.start + if if marked { at > quoted.end(seen) } else { outer } { own.start(place) } else { own.end(place) }
    };
    let mut done = bytes.start;
    let place = |hunk: Hunk| {
        let after_word = !quote[..hunk.old.start].ends_with(char::is_whitespace);
        let start = in_text(hunk.old.start, !hunk.old.is_empty() || after_word).max(done);
        done = in_text(hunk.old.end, false).max(start);
        (Change { bytes: start..done, words: &replacement[hunk.new] }, has_mark(quote, &hunk.old))
    };
    let hunks = hunks(quote, replacement).into_iter().flat_map(|hunk| word_by_word(hunk, quote, replacement));
    (hunks.map(place).collect(), spells_links)
}

/// Pairs the words off if both sides have as many, so that the marks and line breaks between them stay.
fn word_by_word(hunk: Hunk, old: &str, new: &str) -> Vec<Hunk> {
    let words = |text: &str, part: &Range<usize>| -> Vec<Range<usize>> {
        let spaces = text[part.clone()].match_indices(' ').map(|(at, _)| part.start + at);
        let mut start = part.start;
        spaces.chain([part.end]).map(|end| std::mem::replace(&mut start, end + 1)..end).collect()
    };
    let (before, after) = (words(old, &hunk.old), words(new, &hunk.new));
    if before.len() != after.len() || before.iter().chain(&after).any(Range::is_empty) {
        return vec![hunk];
    }
    before.into_iter().zip(after).map(|(old, new)| Hunk { old, new, ..hunk }).collect()
}

/// The new text without the marks of the old one, and where those are to go.
struct Draft<'a> {
    text: &'a str,
    pairs: &'a [Pair],
    bare: String,
    /// For each pair, the part of `bare` that it holds.
    held: Vec<Range<usize>>,
}

impl<'a> Draft<'a> {
    fn new(text: &'a str, whole: &Range<usize>, pairs: &'a [Pair], changes: &[Change]) -> Self {
        let ends = |(index, pair): (usize, &'a Pair)| [(&pair.opening, index, true), (&pair.closing, index, false)];
        let mut marks: Vec<_> = pairs.iter().enumerate().flat_map(ends).collect();
        marks.sort_by_key(|(mark, ..)| mark.start);
        let (mut bare, mut held, mut copied) = (String::new(), vec![0..0; pairs.len()], whole.start);
        let mut note =
            |index: usize, opens, at| *(if opens { &mut held[index].start } else { &mut held[index].end }) = at;
        let (mut marks, last) = (marks.into_iter().peekable(), Change { bytes: whole.end..whole.end, words: "" });
        for Change { bytes, words } in changes.iter().chain([&last]) {
            while let Some((mark, index, opens)) = marks.next_if(|(mark, ..)| mark.start < bytes.start) {
                bare += &text[copied.min(mark.start)..mark.start];
                note(index, opens, bare.len());
                copied = copied.max(mark.end);
            }
            bare += &text[copied.min(bytes.start)..bytes.start];
            let before = bare.len();
            bare += words;
            // The new words join what began before them, or else what goes on after them.
            let cut: Vec<_> = std::iter::from_fn(|| marks.next_if(|(mark, ..)| mark.start < bytes.end)).collect();
            let closes = cut.iter().any(|&(_, index, _)| pairs[index].opening.start < bytes.start);
            cut.iter().for_each(|&(_, index, opens)| note(index, opens, if closes { bare.len() } else { before }));
            copied = cut.last().map_or(0, |(mark, ..)| mark.end).max(bytes.end).max(copied);
        }
        Self { text, pairs, bare, held }
    }

    /// `None` if the marks of the new words cannot stand with the old ones.
    fn with_marks(self) -> Option<String> {
        let Self { text, pairs, bare, held } = self;
        if pairs.is_empty() {
            return Some(bare);
        }
        let own = pairs_near(&bare, &(0..bare.len()));
        let mut marks = Vec::new();
        for (index, (pair, mut part)) in pairs.iter().zip(held).enumerate() {
            let (was, words) = (&text[pair.opening.end..pair.closing.start], &bare[part.clone()]);
            if words.trim().is_empty() && words != was {
                continue;
            }
            if matches!(pair.kind, Kind::Emphasis(_) | Kind::Strike) && words != was {
                // An emphasis cannot begin or end with a space, or reach over a paragraph's end.
                part = part.end - words.trim_start().len()..part.start + words.trim_end().len();
                words.trim().lines().all(|line| !line.trim().is_empty()).then_some(())?;
            }
            if !is_taken_over(pair.kind, &part, &own)? {
                marks.extend([
                    (part.start, 1, index as isize, &pair.opening),
                    (part.end, 0, -(index as isize), &pair.closing),
                ]);
            }
        }
        // At one place, inner pairs close first and open last.
        marks.sort_by_key(|&(at, opens, depth, _)| (at, opens, depth));
        let (mut new, mut copied) = (String::new(), 0);
        for (at, .., mark) in marks {
            new.extend([&bare[std::mem::replace(&mut copied, at)..at], &text[mark.clone()]]);
        }
        Some(new + &bare[copied..])
    }
}

/// Whether one of the new words' `own` pairs does for `part` what an old pair of this kind did. `None` if one crosses
/// it, or would stand inside its like.
fn is_taken_over(kind: Kind, part: &Range<usize>, own: &[Pair]) -> Option<bool> {
    let begun = own.partition_point(|pair| pair.opening.start < part.end);
    // Pairs nest only a few deep, so those that reach further back end sooner.
    let mut near = own[..begun].iter().rev().take(16).filter(|pair| part.start < pair.closing.end);
    near.try_fold(false, |is_taken, pair| {
        let covers = pair.opening.start <= part.start && part.end <= pair.closing.end;
        let is_inside = part.start <= pair.opening.start && pair.closing.end <= part.end;
        let is_around = pair.opening.end <= part.start && part.end <= pair.closing.start;
        match pair.kind == kind && kind != Kind::Tag {
            true => covers.then_some(true),
            false => (is_inside || is_around).then_some(is_taken),
        }
    })
}
