//! A paste over several sentences is compared with them, and what is the same keeps its author.

use std::collections::BTreeSet;
use std::ops::Range;

use retract_prose::{Difference, Span, Styles, compare_in, is_letter, is_line_end, sentences, values};

use super::{moves, splice};
use crate::Splice;
use crate::change::Role;
use crate::checkout::View;
use crate::draft::Draft;
use crate::local::{Slot, Slots};
use crate::words::How;
use crate::words::spelling::{is_stop, split};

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

/// A paste that alters a run's value supplies all that run's words in the sentence. Gives those, for the range that it cuts.
pub(super) fn supplied(view: View, cut: Range<u32>) -> Vec<Slots> {
    let (start, mut slots) = (cut.start.saturating_sub(CONTEXT as u32), Vec::new());
    view.each_visible(start..(cut.end + CONTEXT as u32).min(view.size().chars), |it| slots.extend(it.each()));
    let text = Vec::from_iter(slots.iter().map(|&slot| view.history.char(slot)));
    let (cut, words) = ((cut.start - start) as usize..(cut.end - start) as usize, Vec::from_iter(split(&text)));
    let run_of = |slot: &Slot| view.history.chain(slot.chain).run;
    let mut named = Vec::new();
    for sentence in words.split_inclusive(|word| text[word.clone()].iter().all(|&c| is_stop(c))) {
        let altered = sentence.iter().filter(|word| word.start < cut.end && cut.start < word.end);
        let altered = altered.filter(|&word| text[word.clone()].iter().any(|&c| is_letter(c)));
        let mut runs = BTreeSet::from_iter(altered.flat_map(|word| &slots[word.clone()]).map(run_of));
        runs.retain(|&run| view.history.run(run).opening.role == Role::Edits);
        // A word is the run's that last wrote in it.
        let age = |slot: &&Slot| (!slot.is_space()).then(|| view.history.clock(view.history.writer(**slot)));
        let theirs = sentence.iter().map(|word| &slots[word.clone()]);
        let theirs = theirs.filter(|word| word.iter().max_by_key(age).is_some_and(|slot| runs.contains(&run_of(slot))));
        named.extend(theirs.flatten().filter(|slot| !slot.is_space()).map(|&slot| Slots::from(slot)));
    }
    named.dedup_by(|next, last| last.join(*next));
    named
}
