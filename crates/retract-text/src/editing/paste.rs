//! A paste over several sentences is compared with them, and what is the same keeps its author.

use retract_prose::{Difference, Span, Styles, compare_in, is_line_end, sentences, values};

use super::{moves, splice};
use crate::Splice;
use crate::draft::Draft;
use crate::words::How;

/// How much text on each side shows the comparison which lines and values are whole, and how long a sentence can be.
const CONTEXT: usize = 1_000;

/// Writes a splice as its differences from what it replaces, unless it is within one sentence and so is typing.
pub(super) fn write(draft: &mut Draft, splice: &Splice) -> bool {
    let Splice { at, delete, insert } = *splice;
    if delete < 2 || values(&insert.chars().take(CONTEXT).collect::<Vec<_>>()).nth(1).is_none() {
        return false;
    }
    let (view, start) = (draft.view(), at.saturating_sub(CONTEXT));
    let old = view.slice(at..at + delete);
    if !old.trim().contains(is_line_end) && sentences(&old.chars().collect::<Vec<_>>()).nth(1).is_none() {
        return false;
    }
    let before = view.slice(start..at);
    let span = Span { bytes: before.len()..before.len() + old.len(), chars: at - start..at - start + delete };
    let text = before + &old + &view.slice(at + delete..at + delete + CONTEXT);
    for difference in compare_in(&text, &span, insert, Styles::Take) {
        match difference {
            Difference::Move { at, len, to } => {
                _ = moves::write(draft, (start + at) as u32..(start + at + len) as u32, (start + to) as u32, false)
            }
            Difference::Restyle(ref one) | Difference::Splice(ref one) => {
                draft.how = if matches!(difference, Difference::Restyle(_)) { How::Restyled } else { How::Pasted };
                splice::write(draft, &Splice { at: start + one.at, delete: one.delete, insert: &one.insert });
            }
        }
    }
    true
}
