//! Whether new words stand at the offsets at which their writer spelt them out. They take the document's style, and
//! only some styles, such as that of a quotation mark, have one length. Offsets are in scalar values.

use std::ops::Range;

pub fn is_whole(after: &str, sent: &str) -> bool {
    shape(after).eq(shape(sent))
}

/// Whether `after` is `before` with `sent` in the place of `found`.
pub fn replaces(before: &str, after: &str, found: &Range<usize>, sent: &str) -> bool {
    shape(after).eq(shape(before).take(found.start).chain(shape(sent)).chain(shape(before).skip(found.end)))
}

/// Whether what was `clause` now ends in `sent`. A clause keeps its heading, and the blank space around it.
pub fn ends_clause(before: &str, after: &str, clause: &Range<usize>, sent: &str) -> bool {
    let end = (clause.end + after.chars().count()).saturating_sub(before.chars().count());
    let now: String = shape(after).take(end).skip(clause.start).collect();
    now.trim_end().ends_with(&shape(sent.trim()).collect::<String>())
}

/// A text without the styles of its marks and spaces.
fn shape(text: &str) -> impl Iterator<Item = char> {
    text.chars().map(|c| match c {
        _ if c.is_alphanumeric() => c,
        _ if c.is_whitespace() => ' ',
        _ => '.',
    })
}
