//! Moves: those that a request asks for, and those that a cut and a paste add up to.

use std::ops::Range;

use super::splice;
use crate::Splice;
use crate::draft::Draft;

/// Moves a range of the text to offset `to`, which is outside it.
pub(super) fn write(draft: &mut Draft, range: Range<u32>, to: u32) {
    let (at, len, to) = (range.start as usize, range.len(), to as usize);
    let text = draft.view().slice(at..at + len);
    splice::write(draft, &Splice { at, delete: len, insert: "" });
    splice::write(draft, &Splice { at: if to > at { to - len } else { to }, delete: 0, insert: &text });
}

/// Writes a splice as a move, if it is the second half of one.
pub(super) fn complete(_: &mut Draft, _: &Splice, _may_adjust: bool) -> bool {
    false
}
