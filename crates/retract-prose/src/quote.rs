//! Finds the one place that a quote means, or says what would help the caller to name it.

use std::ops::Range;

use crate::fold::shows_signs;
use crate::markup::{Rows, lone_marks};
use crate::matching::Haystack;
use crate::search::{apart, similar};
use crate::span::{CONTEXT, Ruler, with_context};
use crate::{Difference, Excerpt, Span, replace_match};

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
    /// The match, with the marks around it.
    #[error("the replacement does not fit the emphasis or link that the quote is in")]
    Marked { passage: Excerpt },
    #[error(
        "the quote begins or ends inside an automatic number or a field; quote all of it, with the words beside it"
    )]
    Computed,
    #[error(
        "a new line begins with {0:.40?}, but the paragraphs here are numbered automatically; leave its number out"
    )]
    Numbered(String),
    #[error(transparent)]
    Look(#[from] crate::LookError),
}

/// The one place where `quote` stands, in the whole text or `within` a part of it such as a clause, past whose
/// edge it may reach.
///
/// Whatever looks the same to a reader matches, whatever its emphasis, wrapping or Unicode form. A part of a word or number does not, so "30 days" is
/// stale once the text says "130 days".
pub fn find_quote(text: &str, quote: &str, within: Option<&Span>) -> Result<Span, QuoteError> {
    Ok(find_places(text, quote, within, Wanted::One)?.remove(0))
}

/// How many places a quote may mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    One,
    /// Of two that overlap, only the first counts. No more than so many are given.
    All(usize),
}

/// As [`find_quote`], for at least one place, in the text's order.
pub(crate) fn find_places(
    text: &str,
    quote: &str,
    within: Option<&Span>,
    wanted: Wanted,
) -> Result<Vec<Span>, QuoteError> {
    let find_in = |scope, named: &_| find_in(text, quote, scope, named, wanted);
    if quote.is_empty() {
        return Err(QuoteError::Empty);
    }
    let Some(clause) = within.map(|span| &span.bytes) else {
        return find_in(0..text.len(), &(0..text.len()));
    };
    match find_in(clause.clone(), clause) {
        // The words around a match, as a search or a refusal gives them, can reach past its clause.
        Err(missing @ QuoteError::NoMatch { .. }) => match find_in(0..text.len(), clause) {
            Err(QuoteError::NoMatch { .. }) => Err(missing),
            found => found,
        },
        found => found,
    }
}

/// The places in `scope` that have words in `named`.
fn find_in(
    text: &str,
    quote: &str,
    scope: Range<usize>,
    named: &Range<usize>,
    wanted: Wanted,
) -> Result<Vec<Span>, QuoteError> {
    let is_named =
        |place: &Range<usize>| scope.start + place.start < named.end && named.start < scope.start + place.end;
    let part = &text[scope.clone()];
    let haystack = Haystack::for_quotes(part);
    let lone: Vec<Rows> = lone_marks(quote).into_iter().map(|mark| Rows::of(mark, part)).collect();
    let has_lone_marks = |place: &Range<usize>| {
        lone.iter().all(|rows| rows.has_one_in(place)) || shows_signs(&part[place.clone()], quote)
    };
    let (mut count, mut places) = first_few(haystack.find(quote).filter(has_lone_marks).filter(is_named), wanted);
    if count == 0 {
        (count, places) = first_few(haystack.find_literally(quote).filter(is_named), wanted);
    }
    let in_text = |place: Range<usize>| scope.start + place.start..scope.start + place.end;
    let places = places.into_iter().map(in_text);
    let mut ruler = Ruler::new(text);
    if count > 1 && wanted == Wanted::One {
        let shown = |place: &Range<usize>| telling_context(text, &haystack, place, &scope);
        let candidates = places.map(|place| ruler.excerpt(place.clone(), shown(&place))).collect();
        return Err(QuoteError::Ambiguous { count, candidates });
    }
    if count > 0 {
        return Ok(places.map(|place| ruler.span(place)).collect());
    }
    drop(haystack);
    if scope != *named {
        return Err(QuoteError::NoMatch { nearest: Vec::new() });
    }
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
    replace_match(text, &find_quote(text, quote, within)?, quote, replacement)
}

/// How many places there are, and the first few.
fn first_few(mut places: impl Iterator<Item = Range<usize>>, wanted: Wanted) -> (usize, Vec<Range<usize>>) {
    if let Wanted::All(most) = wanted {
        let all = Vec::from_iter(apart(places).take(most));
        return (all.len(), all);
    }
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
