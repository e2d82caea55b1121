//! Stretches of a text, and excerpts that show them to a reader.

use std::ops::Range;

use crate::matching::{EDGE_REACH, Haystack};

/// How many bytes an excerpt shows on either side, unless it needs more.
pub(crate) const CONTEXT: usize = 48;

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

/// Turns byte offsets into scalar offsets, at a cost in proportion to the distance from the last one asked for.
pub(crate) struct Ruler<'a> {
    text: &'a str,
    byte: usize,
    chars: usize,
}

impl<'a> Ruler<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, byte: 0, chars: 0 }
    }

    pub fn chars_before(&mut self, byte: usize) -> usize {
        if byte >= self.byte {
            self.chars += self.text[self.byte..byte].chars().count();
        } else {
            self.chars -= self.text[byte..self.byte].chars().count();
        }
        self.byte = byte;
        self.chars
    }

    pub fn span(&mut self, bytes: Range<usize>) -> Span {
        Span { chars: self.chars_before(bytes.start)..self.chars_before(bytes.end), bytes }
    }

    /// Shows `bytes` within `shown`, which holds it.
    pub fn excerpt(&mut self, bytes: Range<usize>, shown: Range<usize>) -> Excerpt {
        Excerpt {
            before: self.text[shown.start..bytes.start].to_owned(),
            text: self.text[bytes.clone()].to_owned(),
            after: self.text[bytes.end..shown.end].to_owned(),
            span: self.span(bytes),
        }
    }
}

/// `bytes` with the whole words that lie up to `reach` bytes from it, inside `scope`.
pub(crate) fn with_context(text: &str, bytes: &Range<usize>, reach: usize, scope: &Range<usize>) -> Range<usize> {
    let mut start = text.ceil_char_boundary(bytes.start.saturating_sub(reach).max(scope.start));
    let mut end = text.floor_char_boundary((bytes.end + reach).min(scope.end));
    // An excerpt may be quoted, so it must not begin or end inside a value, a row of marks, an address or a tag.
    let near = text.floor_char_boundary(start.saturating_sub(EDGE_REACH))..text.floor_char_boundary(end + EDGE_REACH);
    let around = Haystack::for_quotes(&text[near.clone()]);
    let cuts = |at: usize, is_start| {
        let is_mark = |c: char| "*_".contains(c);
        text[..at].ends_with(is_mark) && text[at..].starts_with(is_mark)
            || !around.may_be_cut(at - near.start, is_start)
    };
    while start > scope.start && start < bytes.start && cuts(start, true) {
        start = text.ceil_char_boundary(start + 1);
    }
    while end < scope.end && end > bytes.end && cuts(end, false) {
        end = text.floor_char_boundary(end - 1);
    }
    start..end
}
