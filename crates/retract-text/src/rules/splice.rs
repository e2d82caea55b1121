//! One splice, and the claims that follow from it.

use super::gaps::origins_after;
use crate::Splice;
use crate::checkout::View;
use crate::draft::Draft;
use crate::history::Path;
use crate::local::{Effect, Operation};

pub(crate) fn plain_keystroke<'a>(_: View, _: &Path, _: &Splice<'a>) -> Option<Operation<'a>> {
    None
}

pub(super) fn write(draft: &mut Draft, splice: &Splice) {
    let (view, mut last) = (draft.view(), None);
    let mut operation = Operation { text: splice.insert.into(), continues: true, ..Operation::default() };
    view.each_visible(splice.at as u32..(splice.at + splice.delete) as u32, |slots| {
        last = Some(slots.last());
        if !matches!(operation.effects.last_mut(), Some(Effect::Delete(known)) if { let mut all = *known; all.join(slots) }) {
            operation.effects.push(Effect::Delete(slots));
        } else if let Some(Effect::Delete(known)) = operation.effects.last_mut() {
            known.join(slots);
        }
    });
    if !splice.insert.is_empty() {
        let left = last.or_else(|| Some(view.slot_at((splice.at as u32).checked_sub(1)?).0));
        operation.origins = origins_after(view, left, last.is_some());
    }
    draft.write(&operation);
}
