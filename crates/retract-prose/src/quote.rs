//! Finds the one place that a quote means, or says what would help the caller to name it.

use std::ops::Range;

use memchr::memmem;

use crate::compare::{hunks, rewrite};
use crate::fold::Folded;
use crate::search::similar;
use crate::span::{CONTEXT, Ruler, with_context};
use crate::{Excerpt, Span, Splice};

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
/// A quote that is there once, letter for letter, means that place. Otherwise quotation marks, dashes, spaces and line
/// ends match their look-alikes. A part of a number is no match: "30 days" is stale once the text says "130 days".
pub fn find_quote(text: &str, quote: &str, within: Option<&Span>) -> Result<Span, QuoteError> {
    if quote.is_empty() {
        return Err(QuoteError::Empty);
    }
    let scope = within.map_or(0..text.len(), |span| span.bytes.clone());
    let part = &text[scope.clone()];
    let (mut count, mut places) = occurrences(part, quote);
    if count != 1 {
        let (folded, wanted) = (Folded::new(part), Folded::new(quote).text);
        if !wanted.is_empty() {
            (count, places) = occurrences(&folded.text, &wanted);
            places.iter_mut().for_each(|place| *place = folded.original_range(place.clone()));
        }
    }
    let in_text = |place: Range<usize>| scope.start + place.start..scope.start + place.end;
    let mut places = places.into_iter().map(in_text);
    let mut ruler = Ruler::new(text);
    if count > 1 {
        let candidate = |place: Range<usize>| ruler.excerpt(place.clone(), telling_context(text, &place, &scope));
        return Err(QuoteError::Ambiguous { count, candidates: places.map(candidate).collect() });
    }
    let near = match places.next() {
        Some(place) if !cuts_number(text, place.start) && !cuts_number(text, place.end) => return Ok(ruler.span(place)),
        Some(place) => vec![place],
        None => similar(part, quote).into_iter().map(in_text).collect(),
    };
    let excerpt = |place: Range<usize>| ruler.excerpt(place.clone(), with_context(text, &place, CONTEXT, &scope));
    Err(QuoteError::NoMatch { nearest: near.into_iter().map(excerpt).collect() })
}

/// The splices that turn the one match of `quote` into `replacement`. Empty if that changes nothing.
///
/// What the quote and the replacement have in common stays as the text has it, curly quotes included.
pub fn replace_quote(
    text: &str,
    quote: &str,
    replacement: &str,
    within: Option<&Span>,
) -> Result<Vec<Splice>, QuoteError> {
    let span = find_quote(text, quote, within)?;
    let found = &text[span.bytes.clone()];
    if found == quote {
        return Ok(rewrite(text, &span, replacement));
    }
    let (folded_quote, folded_found) = (Folded::new(quote), Folded::new(found));
    let in_found = |at| folded_found.original_offset(folded_quote.folded_offset(at));
    let (mut new, mut copied) = (String::new(), 0);
    for hunk in hunks(quote, replacement) {
        new += &found[copied..in_found(hunk.old.start)];
        new += &replacement[hunk.new];
        copied = in_found(hunk.old.end);
    }
    Ok(rewrite(text, &span, &(new + &found[copied..])))
}

/// How often `quote` occurs, and the first few places.
fn occurrences(text: &str, quote: &str) -> (usize, Vec<Range<usize>>) {
    let finder = memmem::Finder::new(quote);
    let mut all = finder.find_iter(text.as_bytes());
    let mut starts: Vec<usize> = all.by_ref().take(MOST_CANDIDATES).collect();
    if let [only] = starts[..] {
        // The search skips matches that overlap an earlier one, and one of those is enough to make a quote ambiguous.
        starts.extend(finder.find(&text.as_bytes()[only + 1..]).map(|at| only + 1 + at));
    }
    (starts.len() + all.count(), starts.into_iter().map(|start| start..start + quote.len()).collect())
}

/// The shortest of some doubling stretches around a place that occurs only there.
fn telling_context(text: &str, place: &Range<usize>, scope: &Range<usize>) -> Range<usize> {
    let mut reach = CONTEXT;
    loop {
        let shown = with_context(text, place, reach, scope);
        if reach >= LONGEST_CONTEXT || occurrences(&text[scope.clone()], &text[shown.clone()]).0 == 1 {
            return shown;
        }
        reach *= 2;
    }
}

fn cuts_number(text: &str, at: usize) -> bool {
    let (before, after) = text.as_bytes().split_at(at);
    matches!(
        (before, after),
        ([.., b'0'..=b'9'], [b'0'..=b'9', ..] | [b'.' | b',', b'0'..=b'9', ..])
            | ([.., b'0'..=b'9', b'.' | b','], [b'0'..=b'9', ..])
    )
}
