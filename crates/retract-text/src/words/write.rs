//! Writes an edit as its splice and nothing else.

use super::place::origins;
use crate::checkout::View;
use crate::draft::Draft;
use crate::local::{Effect, Link, Op, Operation};
use crate::rules::gaps::origins_after;
use crate::{Splice, Step};

/// The numbers of [`Link::Soft`] that say what kind of splice an operation is. It is a space that showed already, only
/// to part two words. Or it is what differs in a paste over several sentences.
pub(crate) const SOFT: u32 = 4;
pub(crate) const PASTED: u32 = 8;

/// The one operation that a splice is, unless it is beside a space that has no slot. `last` is its run's latest.
#[inline]
pub(crate) fn plain_key(view: View, last: Op, splice: &Splice) -> Option<Operation<'static>> {
    let is_plain = parted_ends(view, splice).next().is_none() && !(splice.delete > 1 && splice.insert.len() > 1 && splice.delete > 16);
    is_plain.then(|| operation(view, last, splice))
}

/// The offsets of the spaces without a slot that a splice touches or deletes.
fn parted_ends<'a>(view: View<'a>, splice: &Splice) -> impl Iterator<Item = u32> + 'a {
    let (start, end) = (splice.at.saturating_sub(1) as u32, (splice.at + splice.delete + 1) as u32);
    let mut spaces = Vec::new();
    if view.has_parted() {
        let mut at = start;
        view.each_visible(start..end.min(view.size().chars), |slots| {
            spaces.extend(slots.first().is_space().then_some(at));
            at += slots.len();
        });
    }
    spaces.into_iter()
}

fn operation(view: View, last: Op, splice: &Splice) -> Operation<'static> {
    let (mut operation, cut) = (Operation::default(), splice.at as u32..(splice.at + splice.delete) as u32);
    view.each_visible(cut.clone(), |slots| operation.delete(slots));
    if !splice.insert.is_empty() {
        operation.origins = origins(view, last, cut.clone(), splice.insert);
        operation.text = splice.insert.to_owned().into();
    }
    // A soft space that is hidden for want of a use must not come back for this edit.
    view.idle_soft_spaces(cut).into_iter().for_each(|slot| operation.delete(slot.into()));
    operation.continues = splice.delete + splice.insert.chars().take(2).count() == 1;
    operation
}

pub(crate) fn write_step(draft: &mut Draft, step: Step) {
    match step {
        Step::Typed(splice) | Step::Compared(splice) => write_splice(draft, &splice),
        Step::Move { at, len, to } => {
            let text = draft.view().slice(at..at + len);
            write_splice(draft, &Splice { at, delete: len, insert: "" });
            write_splice(draft, &Splice { at: if to <= at { to } else { to - len }, delete: 0, insert: &text });
        }
    }
}

fn write_splice(draft: &mut Draft, splice: &Splice) {
    for at in Vec::from_iter(parted_ends(draft.view(), splice)) {
        let origins = origins_after(draft.view(), Some(draft.view().slot_at(at - 1).0), true);
        draft.write(&Operation { text: " ".into(), origins, ..Operation::with([Effect::Number(Link::Soft, SOFT)]) });
    }
    if splice.delete > 0 || !splice.insert.is_empty() {
        draft.write(&operation(draft.view(), draft.last(), splice));
    }
}
