//! Pure functions on text: quotes, word diffs, outlines and search. The same input gives the same output everywhere.
#![allow(unused_variables)]

use std::ops::Range;

/// A stretch of a text: in bytes to slice it, and in Unicode scalar values to name it to others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub bytes: Range<usize>,
    pub chars: Range<usize>,
}

/// A stretch of a text with a few words on either side. `before + text + after` is a literal piece of the text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    pub span: Span,
    pub before: String,
    pub text: String,
    pub after: String,
}

/// One step of a change, in scalar values. Splices are in document order, and each sees the text as those before left it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Splice {
    pub at: usize,
    pub delete: usize,
    pub insert: String,
}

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
pub fn find_quote(text: &str, quote: &str, within: Option<&Span>) -> Result<Span, QuoteError> {
    unimplemented!()
}

/// The splices that turn the one match of `quote` into `replacement`. Empty if that changes nothing.
pub fn replace_quote(
    text: &str,
    quote: &str,
    replacement: &str,
    within: Option<&Span>,
) -> Result<Vec<Splice>, QuoteError> {
    unimplemented!()
}

/// The splices, in whole words, that turn `old` into `new`.
pub fn diff(old: &str, new: &str) -> Vec<Splice> {
    unimplemented!()
}

/// The splices that turn one stretch of `text`, such as a clause, into `new`.
pub fn rewrite(text: &str, span: &Span, new: &str) -> Vec<Splice> {
    unimplemented!()
}

/// The text after splices that this crate made for it.
pub fn apply(text: &str, splices: &[Splice]) -> String {
    unimplemented!()
}

/// A Markdown heading or a numbered clause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clause {
    /// As a lawyer would cite it: `14`, `14.2`, `14.2(a)`.
    pub number: Option<String>,
    /// Its heading, or else its first words.
    pub title: String,
    /// How many clauses enclose it.
    pub depth: usize,
    /// From the start of its first line to the end of its last sub-clause, without the blank space after that.
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClauseError {
    #[error("no clause has that number or title")]
    NotFound { nearest: Vec<Clause> },
    #[error("{} clauses have that number or title", .candidates.len())]
    Ambiguous { candidates: Vec<Clause> },
}

/// The headings and numbered clauses of a text, in document order.
pub fn outline(text: &str) -> Vec<Clause> {
    unimplemented!()
}

/// The clause with this number (`14.2`, `Section 14`), title, or both.
pub fn find_clause<'a>(outline: &'a [Clause], name: &str) -> Result<&'a Clause, ClauseError> {
    unimplemented!()
}

/// The innermost clause that holds the scalar offset `at`.
pub fn clause_at(outline: &[Clause], at: usize) -> Option<&Clause> {
    unimplemented!()
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Matches {
    pub total: usize,
    /// At most `limit`, in document order.
    pub first: Vec<Excerpt>,
}

/// Where a phrase stands, whatever its case.
pub fn search(text: &str, phrase: &str, limit: usize) -> Matches {
    unimplemented!()
}
