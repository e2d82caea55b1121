//! From a request and the text as its author saw it, the operations to write.
//!
//! The result goes into the change, so these rules can improve without replicas disagreeing about stored history. It
//! must depend only on that text and its history, never on how this replica happens to store them: a retry on another
//! replica has to build the same bytes. Raise [`crate::change::RULES`] with any change to the result.

mod attempt;
mod drift;
pub(crate) mod gaps;
mod hidden;
mod keys;
mod leans;
mod moves;
mod paste;
mod place;
mod row;
mod splice;
mod write;

pub(crate) use keys::plain_key;
pub(crate) use moves::{Reconciling, cut_behind, deleted, scraps_of};
pub(crate) use write::{MORE, SOFT};

use attempt::{Slip, Wanted};
use drift::Drift;

use crate::draft::Draft;
use crate::local::{Effect, Link, Operation};
use crate::words::How;
use crate::{Size, Splice, Step, Unit};

/// Writes a request's steps, which have been checked. If they leave another text than they spell out, the change says so.
pub(crate) fn write(draft: &mut Draft, steps: &[Step], unit: Unit) {
    let (mut drift, len) = (None::<Drift>, |text: &str| Size::of(text).get(unit) as usize);
    for (index, &step) in steps.iter().enumerate() {
        let carried = drift.as_mut().map(|drift| match step {
            Step::Move { at, len, to } => {
                let [at, end, to] = drift.carry([at, at + len, to]);
                vec![Step::Move { at, len: end - at, to }]
            }
            Step::Typed(splice) | Step::Compared(splice) | Step::Pasted(splice, _) => {
                let mut cuts = drift.splice(splice.at..splice.at + splice.delete, len(splice.insert)).into_iter();
                let over = |cut: std::ops::Range<usize>, insert| Splice { at: cut.start, delete: cut.len(), insert };
                let last = cuts.next_back().map(|cut| match step {
                    Step::Compared(_) => Step::Compared(over(cut, splice.insert)),
                    Step::Pasted(_, named) => Step::Pasted(over(cut, splice.insert), named),
                    _ => Step::Typed(over(cut, splice.insert)),
                });
                cuts.map(|cut| Step::Typed(over(cut, ""))).chain(last).collect()
            }
        });
        for &step in carried.as_deref().unwrap_or(&[step]) {
            // One part of a splice may let go of the text that another was to delete.
            if carried.is_some() && draft.view().check_steps(&[step], unit).is_err() {
                continue;
            }
            let step = draft.view().in_scalars(step, unit);
            let Some(Slip { at, shown, wanted }) = write_step(draft, step, index + 1 == steps.len()) else { continue };
            let (start, shown) = (len(&draft.view().slice(0..at)), &shown);
            let mut text = Vec::from_iter(wanted.chars());
            for one in retract_prose::diff(&wanted, shown) {
                let gone = String::from_iter(text.splice(one.at..one.at + one.delete, one.insert.chars()));
                let from = start + len(&String::from_iter(&text[..one.at]));
                drift.get_or_insert_with(Drift::new).slip(from..from + len(&gone), len(&one.insert));
            }
            draft.is_adjusted = true;
        }
    }
    if draft.is_adjusted {
        draft.write(&Operation::with([Effect::UPKEEP, Effect::Number(Link::Adjusted, 0)]));
    }
}

/// Writes one step, whose offsets count characters. Only the last of a request may bring other text than it pastes. Gives
/// what else it has done to the text: a key that frees a word which stands taken back lets that go.
fn write_step(draft: &mut Draft, step: Step, is_last: bool) -> Option<Slip> {
    draft.how = how(&step);
    match step {
        Step::Move { at, len, to } => moves::write(draft, at as u32..(at + len) as u32, to as u32, true),
        Step::Pasted(splice, cut) if is_last && moves::paste_named(draft, &splice, &cut) => None,
        Step::Typed(splice) | Step::Pasted(splice, _) | Step::Compared(splice) => write_splice(draft, &splice, is_last),
    }
}

pub(crate) fn how(step: &Step) -> How {
    if matches!(step, Step::Typed(_) | Step::Pasted(..)) { How::Typed } else { How::Compared }
}

/// Writes a splice plainly if a move or a comparison would change the text by anything else.
fn write_splice(draft: &mut Draft, splice: &Splice, may_adjust: bool) -> Option<Slip> {
    let (view, start, how, was_adjusted) = (draft.view(), draft.progress(), draft.how, draft.is_adjusted);
    let removed = view.slice(splice.at..splice.at + splice.delete);
    let wanted = [Wanted { at: splice.at as u32, removed: &removed, inserted: splice.insert }];
    let has_spaces = write::has_spaces(view, splice);
    if let Some(operation) = (!has_spaces).then(|| keys::one_operation(view, draft.last(), splice, how)).flatten() {
        draft.write(&operation);
        return draft.view().may_be_irregular().then(|| draft.put_right(start, &wanted)).flatten();
    }
    let veto = moves::veto(view, draft.run(), splice, &removed);
    draft.is_adjusted = false;
    let is_written =
        moves::complete(draft, splice, &removed, may_adjust) || (how == How::Typed && paste::write(draft, splice));
    // A paste that brings others' changes along has checked itself.
    let mut slip = None;
    if !(is_written && (draft.is_adjusted || draft.confirm(start, &wanted))) {
        draft.how = how;
        splice::write(draft, splice);
        slip = draft.put_right(start, &wanted);
    }
    draft.is_adjusted |= was_adjusted;
    if let Some(veto) = veto.filter(|_| !draft.ops_since(start).is_empty()) {
        draft.write(&veto);
    }
    slip
}
