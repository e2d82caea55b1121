//! Writes a splice as its slots and nothing else.

use std::ops::Range;

use retract_prose::placing::Lean;

use super::gaps::slot_before;
use super::leans::origins;
use super::place::{Part, Placed, place};
use crate::Splice;
use crate::checkout::{OpSet, View};
use crate::draft::Draft;
use crate::local::{Effect, Link, Operation, Slot};
use crate::words::How;

/// The numbers of the effect `Soft` on an aside that is one step with the operation before it. It writes a space that
/// showed already, only to part two words. Or it writes or deletes more of the splice.
pub(crate) const SOFT: u32 = 4;
pub(crate) const MORE: u32 = 20;

/// A derived space this near to a splice may no longer be needed after it, so it is first written as a slot.
const NEAR: u32 = 2;

#[inline]
pub(super) fn near(splice: &Splice) -> Range<u32> {
    (splice.at as u32).saturating_sub(NEAR)..(splice.at + splice.delete) as u32 + NEAR
}

/// Whether a space near a splice is derived, or hidden only because it follows another.
pub(super) fn has_spaces(view: View, splice: &Splice) -> bool {
    let (Range { start, end }, mut is_derived) = (near(splice), false);
    view.may_be_irregular() && {
        view.each_visible(start..end.min(view.size().chars), |slots| is_derived |= slots.first().is_space());
        is_derived || !view.spare_spaces((splice.at as u32).saturating_sub(1)..end - NEAR).is_empty()
    }
}

/// Writes one step. `note` goes on its first operation.
pub(super) fn write_step(draft: &mut Draft, splice: &Splice, how: How, note: Option<Effect>) {
    draft.together(|draft| write_operations(draft, splice, how, note));
}

fn write_operations(draft: &mut Draft, splice: &Splice, how: How, note: Option<Effect>) {
    let (view, last, cut) = (draft.view(), draft.last(), splice.at as u32..(splice.at + splice.delete) as u32);
    // An earlier part of the same splice may have let a word go. The check of the whole then finds that.
    let cut = cut.start.min(view.size().chars)..cut.end.min(view.size().chars);
    if cut.is_empty() && splice.insert.is_empty() {
        return;
    }
    let kind = (how != How::Typed).then_some(Effect::Number(Link::Soft, how as u32));
    let mut first = Operation::with(note.into_iter().chain(kind));
    let mut spaces = Vec::new();
    let mut at = cut.start.saturating_sub(NEAR);
    view.each_visible(at..(cut.end + NEAR).min(view.size().chars), |slots| {
        spaces.extend(slots.first().is_space().then(|| (at, view.slot_at(at - 1).0, view.slot_at(at + 1).0)));
        at += slots.len();
    });
    // A space that is hidden only because it follows another goes with that one.
    let mut spare = view.spare_spaces(cut.start.saturating_sub(1)..cut.end);
    // It also goes if a row types on there, which hidden text would else part in two.
    let is_newest = |slot: Slot| view.are_one_run(slot.chain, last.chain) && slot.n + 1 == view.next_slot(last).n;
    let types_on =
        !spare.is_empty() && cut.is_empty() && !splice.insert.is_empty() && is_newest(view.slot_at(cut.start - 1).0);
    let cut_spare = Vec::from_iter(spare.extract_if(.., |it| types_on || it.0 >= cut.start).map(|it| it.1));

    let Placed { mut erased, mut parts, mended } =
        place(view, last, cut.clone(), splice.insert, spare.last().map(|it| it.1));
    // Finished words that turn out to be a line of their own are moved, since others may be correcting them.
    let words = erased.iter().rposition(|&slot| view.history.char(slot) == ' ').map_or(0, |at| at + 1);
    let line = parts.first_mut().filter(|it| it.lean == Lean::Lines && mended.is_empty() && words > 0).map(|part| {
        part.text = part.text.chars().skip(words).collect();
        (part.after, Vec::from_iter(erased.drain(..words)))
    });
    let kept = OpSet::of_slots(mended.iter().map(|&it| it.into()));
    view.each_visible(cut.clone(), |slots| {
        kept.others(slots).filter(|it| !it.first().is_space()).for_each(|it| first.delete(it))
    });
    erased.into_iter().for_each(|slot| first.delete(slot.into()));
    for slot in mended {
        let mut cutters = view.cutters(view.fragment(view.point_before(slot).at).marks(), slot.n);
        let own = cutters.find(|op| view.are_one_run(op.chain, last.chain));
        first.effects.extend(own.into_iter().flat_map(|op| [Effect::Keep(slot.into()), Effect::Excuse(op)]));
    }
    if how == How::Pasted {
        first.effects.extend(super::paste::supplied(view, cut.clone()).into_iter().map(Effect::Keep));
    }
    let mut parts = parts.into_iter();
    let write = |draft: &mut Draft, operation: Operation<'static>, part: Option<Part>| match part {
        Some(Part { after, lean, text }) => {
            _ = draft.write(&Operation { origins: origins(draft.view(), after, lean), text: text.into(), ..operation })
        }
        None => _ = draft.write(&operation),
    };
    let aside = |number| Operation::with([Effect::UPKEEP, Effect::Number(Link::Soft, number)]);
    write(draft, first, parts.next());
    parts.for_each(|part| write(draft, aside(MORE), Some(part)));
    let mut unseen = aside(MORE);
    cut_spare.into_iter().for_each(|slot| unseen.delete(slot.into()));
    for (offset, left, right) in spaces {
        // It goes on the far side of any hidden text, so that typing may go anywhere in that.
        let view = draft.view();
        let (after, lean) =
            if offset < cut.start { (Some(left), Lean::Ends) } else { (slot_before(view, right), Lean::Replaces) };
        let origins = origins(view, after, lean);
        let space = draft.write(&Operation { text: " ".into(), origins, ..aside(SOFT) }).1;
        if cut.contains(&offset) {
            unseen.delete(space);
        }
    }
    if unseen != aside(MORE) {
        draft.write(&unseen);
    }
    if let Some((after, slots)) = line {
        super::moves::move_typed(draft, &slots, after);
    }
}
