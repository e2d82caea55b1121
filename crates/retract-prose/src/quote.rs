//! Finds the one place that a quote means, or says what would help the caller to name it.

use std::ops::Range;

use crate::compare::{Hunk, hunks};
use crate::fold::{Folded, mark_len};
use crate::links::{Link, links_near, marks_in};
use crate::matching::Haystack;
use crate::search::similar;
use crate::span::{CONTEXT, Ruler, with_context};
use crate::{Difference, Excerpt, Span, Styles, compare_in};

const MOST_CANDIDATES: usize = 8;
const LONGEST_CONTEXT: usize = 16 * CONTEXT;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuoteError {
    #[error("the quote is empty")]
    Empty,
    /// The passages most like the quote, best first.
    #[error("the quote is not in the text")]
    NoMatch { nearest: Vec<Excerpt> },
    /// The first few matches, each with enough around it to quote it alone.
    #[error("the quote matches {count} places")]
    Ambiguous { count: usize, candidates: Vec<Excerpt> },
}

/// The one place where `quote` stands, in the whole text or `within` a part of it such as a clause.
///
/// Whatever looks the same to a reader matches, whatever its emphasis, wrapping or Unicode form. A part of a word or number does not, so "30 days" is
/// stale once the text says "130 days".
pub fn find_quote(text: &str, quote: &str, within: Option<&Span>) -> Result<Span, QuoteError> {
    if quote.is_empty() {
        return Err(QuoteError::Empty);
    }
    let scope = within.map_or(0..text.len(), |span| span.bytes.clone());
    let part = &text[scope.clone()];
    let haystack = Haystack::for_quotes(part);
    let (mut count, mut places) = first_few(haystack.find(quote));
    if count == 0 {
        (count, places) = first_few(haystack.find_literally(quote));
    }
    let in_text = |place: Range<usize>| scope.start + place.start..scope.start + place.end;
    let mut places = places.into_iter().map(in_text);
    let mut ruler = Ruler::new(text);
    if count > 1 {
        let shown = |place: &Range<usize>| telling_context(text, &haystack, place, &scope);
        let candidates = places.map(|place| ruler.excerpt(place.clone(), shown(&place))).collect();
        return Err(QuoteError::Ambiguous { count, candidates });
    }
    if let Some(place) = places.next() {
        return Ok(ruler.span(place));
    }
    drop(haystack);
    let near =
        part.find(quote).map_or_else(|| similar(part, quote), |at| std::iter::once(at..at + quote.len()).collect());
    let excerpt = |place: Range<usize>| ruler.excerpt(place.clone(), with_context(text, &place, CONTEXT, &scope));
    Err(QuoteError::NoMatch { nearest: near.into_iter().map(in_text).map(excerpt).collect() })
}

/// The steps that turn the one match of `quote` into `replacement`. Empty if that changes nothing.
pub fn replace_quote(
    text: &str,
    quote: &str,
    replacement: &str,
    within: Option<&Span>,
) -> Result<Vec<Difference>, QuoteError> {
    Ok(replace_match(text, &find_quote(text, quote, within)?, quote, replacement))
}

/// The steps that turn `span`, where `quote` was found, into `replacement`.
///
/// What the quote and the replacement have in common stays as the text has it, with its emphasis and line breaks.
pub fn replace_match(text: &str, span: &Span, quote: &str, replacement: &str) -> Vec<Difference> {
    let found = &text[span.bytes.clone()];
    if found == quote {
        return compare_in(text, span, replacement, Styles::Keep);
    }
    let (quoted, mut own, mut links) = (Folded::new(quote), Folded::new(found), Vec::new());
    if own.text.trim() != quoted.text.trim() {
        // The quote has only the words of the links.
        links = links_near(text, &span.bytes);
        own = Folded::with(found, false, &marks_in(&links, &span.bytes));
    }
    let hidden = marks_in(&links, &span.bytes);
    let lead = |folded: &Folded| folded.text.len() - folded.text.trim_start_matches([' ', '\n']).len();
    let (quoted_lead, own_lead) = (lead(&quoted), lead(&own));
    // Between two visible characters may stand marks. Those that the quote lacks stay outside what is replaced.
    let in_found = |at: usize, outer: bool| {
        let seen = quoted.folded_offset(at);
        let place = (seen + own_lead).saturating_sub(quoted_lead).min(own.text.len());
        let marked = quoted.end(seen) < quoted.start(seen);
        if if marked { at > quoted.end(seen) } else { outer } { own.start(place) } else { own.end(place) }
    };
    let (mut new, mut copied) = (String::new(), 0);
    for hunk in hunks(quote, replacement).into_iter().flat_map(|hunk| word_by_word(hunk, quote, replacement)) {
        let after_word = !quote[..hunk.old.start].ends_with(char::is_whitespace);
        let start = in_found(hunk.old.start, !hunk.old.is_empty() || after_word).max(copied);
        let end = in_found(hunk.old.end, false).max(start);
        let unseen = !quote[hunk.old.clone()].contains(['*', '_', '`']);
        let (opening, closing) = if unseen { unpaired_marks(found, start..end, &hidden) } else { Default::default() };
        let words = &replacement[hunk.new];
        let (opening, closing) = if words.is_empty() { (closing, opening) } else { (opening, closing) };
        let (before, after) = cut_links(text, &links, span.bytes.start + start..span.bytes.start + end);
        new.extend([&found[copied..start], before, &opening, words, &closing, &after]);
        copied = end;
    }
    compare_in(text, span, &(new + &found[copied..]), Styles::Keep)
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

/// The marks in `part` that open or close an emphasis whose other end is outside it. A link's address has none.
fn unpaired_marks(text: &str, part: Range<usize>, hidden: &[Range<usize>]) -> (String, String) {
    let is_hidden = |at| hidden.get(hidden.partition_point(|mark| mark.end <= at)).is_some_and(|mark| mark.start <= at);
    let (mut opening, mut closing) = (Vec::new(), String::new());
    for at in part.clone().filter(|&at| b"*_`".contains(&text.as_bytes()[at]) && !is_hidden(at)) {
        let mark = &text[at..(at + mark_len(text, at)).min(part.end)];
        let opens = !text[..at].ends_with(|c: char| !c.is_whitespace() && !"([\"“‘*_".contains(c));
        match opening.last() {
            _ if mark.is_empty() => {}
            Some(last) if *last == mark => drop(opening.pop()),
            _ if opens => opening.push(mark),
            _ => closing += mark,
        }
    }
    (opening.concat(), closing)
}

/// The marks to put before and after what replaces `part`, so that a link which it cuts stays one.
fn cut_links<'a>(text: &'a str, links: &[Link], part: Range<usize>) -> (&'a str, String) {
    let around = |at: usize| {
        let link = links[..links.partition_point(|link| link.opening < at)].last();
        link.filter(|link| at <= link.closing.start)
    };
    match (around(part.start), around(part.end)) {
        (Some(first), Some(last)) if first.opening == last.opening => ("", String::new()),
        (Some(first), last) => ("", text[first.closing.clone()].to_owned() + last.map_or("", |_| "[")),
        (None, last) => (last.map_or("", |_| "["), String::new()),
    }
}

/// How many places there are, and the first few.
fn first_few(mut places: impl Iterator<Item = Range<usize>>) -> (usize, Vec<Range<usize>>) {
    let first: Vec<_> = places.by_ref().take(MOST_CANDIDATES).collect();
    (first.len() + places.count(), first)
}

/// The shortest of some doubling stretches around a place that occurs only there.
fn telling_context(text: &str, haystack: &Haystack, place: &Range<usize>, scope: &Range<usize>) -> Range<usize> {
    let mut reach = CONTEXT;
    loop {
        let shown = with_context(text, place, reach, scope);
        if reach >= LONGEST_CONTEXT || haystack.find(&text[shown.clone()]).take(2).count() == 1 {
            return shown;
        }
        reach *= 2;
    }
}
