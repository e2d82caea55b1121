//! Writes a splice as its slots and nothing else.

use std::ops::Range;

use smallvec::SmallVec;

use super::gaps::origins_after;
use super::place::{Lean, Part, Placed, place, place_plainly};
use crate::Splice;
use crate::checkout::{OpSet, View};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Origins, Slot};
use crate::words::How;

/// The numbers of the effect `Soft` on an aside that is one step with the operation before it. It writes a space that
/// showed already, only to part two words. Or it writes or deletes more of the splice.
pub(crate) const SOFT: u32 = 4;
pub(crate) const MORE: u32 = 20;

/// A derived space this near to a splice may no longer be needed after it, so it is first written as a slot.
const NEAR: u32 = 2;
/// Text that belongs with what follows it sorts after any that does not.
const LEANS_RIGHT: u16 = 1;

/// The one operation that a key is, unless it needs more, or could be part of a move. `last` is its run's latest.
#[inline]
pub(crate) fn plain_key(view: View, last: Op, splice: &Splice) -> Option<Operation<'static>> {
    let (cut, mut chars) = (range_of(splice), splice.insert.chars());
    let (typed, is_one) = (chars.next(), chars.next().is_none());
    let is_key = is_one && splice.delete + usize::from(typed.is_some()) == 1;
    (view.is_regular_at(cut.start.saturating_sub(NEAR)..cut.end + NEAR) && (is_key || is_within_words(view, splice)))
        .then_some(())?;
    let mut operation = Operation { continues: is_key, ..Operation::default() };
    view.each_visible(cut.clone(), |slots| operation.delete(slots));
    if !splice.insert.is_empty() {
        operation.origins = match place_plainly(view, last, cut.clone(), splice.insert) {
            Some((left, lean)) => origins(view, left, lean),
            None => {
                let Placed { rewritten, parts, mended } = place(view, last, cut, splice.insert, [None; 2]);
                let ([], [part], []) = (&rewritten[..], &parts[..], &mended[..]) else { return None };
                origins(view, part.after, part.lean)
            }
        };
        operation.text = splice.insert.to_owned().into();
    }
    Some(operation)
}

/// Whether a splice is too short and has too few stops to be half a move, several lines or a paste over sentences.
fn is_within_words(view: View, splice: &Splice) -> bool {
    const LONGEST: usize = 24;
    let is_short = splice.delete <= LONGEST && splice.insert.len() <= LONGEST;
    let has_stop = |text: &str| text.contains(crate::words::spelling::is_stop);
    is_short && !has_stop(splice.insert) && !has_stop(&view.slice(splice.at..splice.at + splice.delete))
}

fn range_of(splice: &Splice) -> Range<u32> {
    splice.at as u32..(splice.at + splice.delete) as u32
}

fn origins(view: View, left: Option<Slot>, lean: Lean) -> Origins {
    Origins { lean: if lean == Lean::Right { LEANS_RIGHT } else { 0 }, ..origins_after(view, left, lean == Lean::Left) }
}

/// Writes one step. `note` goes on its first operation.
pub(super) fn write_step(draft: &mut Draft, splice: &Splice, how: How, note: Option<Effect>) {
    let (view, last, cut) = (draft.view(), draft.last(), range_of(splice));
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
    let cut_spare = Vec::from_iter(spare.extract_if(.., |it| it.0 >= cut.start).map(|it| it.1));

    let is_space = |offset: u32| spaces.iter().find(|it| it.0 == offset);
    // The typing may go anywhere in the hidden text, since a space that is written goes on the far side of that.
    let sides = [
        cut.start.checked_sub(1).and_then(is_space).map(|it| it.1).or(spare.last().map(|it| it.1)),
        is_space(cut.end).map(|it| it.2),
    ];
    let Placed { rewritten, parts, mended } =
        if splice.insert.is_empty() { Placed::default() } else { place(view, last, cut.clone(), splice.insert, sides) };
    let kept = OpSet::of_slots(mended.iter().map(|it| it.0.into()));
    view.each_visible(cut.clone(), |slots| {
        kept.others(slots).filter(|it| !it.first().is_space()).for_each(|it| first.delete(it))
    });
    rewritten.into_iter().for_each(|slot| first.delete(slot.into()));
    for (slot, seq) in mended.into_iter().filter_map(|(slot, seq)| Some((slot, seq?))) {
        first.effects.extend([Effect::Keep(slot.into()), Effect::Excuse(Op { seq, ..last })]);
    }
    let (mut parts, mut written) = (parts.into_iter(), SmallVec::<[(Option<Slot>, Slot); 3]>::new());
    let mut write = |draft: &mut Draft, operation: Operation<'static>, part: Option<Part>| {
        let Some(Part { after, lean, text }) = part else {
            draft.write(&operation);
            return;
        };
        let after_own = written.iter().rfind(|it| it.0 == after).map(|it| it.1).or(after);
        let slots = draft
            .write(&Operation { origins: origins(draft.view(), after_own, lean), text: text.into(), ..operation })
            .1;
        written.push((after, slots.last()));
    };
    let aside = |number| Operation::with([Aside::Upkeep.effect(), Effect::Number(Link::Soft, number)]);
    write(draft, first, parts.next());
    parts.for_each(|part| write(draft, aside(MORE), Some(part)));
    let mut unseen = aside(MORE);
    cut_spare.into_iter().for_each(|slot| unseen.delete(slot.into()));
    for (offset, left, right) in spaces {
        let (view, none) = (draft.view(), OpSet::EMPTY);
        let last_hidden = || view.stretch_before(view.point_before(right), &none).map(|it| it.slots.last());
        let origins = origins_after(view, if offset < cut.start { Some(left) } else { last_hidden() }, false);
        let space = draft.write(&Operation { text: " ".into(), origins, ..aside(SOFT) }).1;
        if cut.contains(&offset) {
            unseen.delete(space);
        }
    }
    if unseen != aside(MORE) {
        draft.write(&unseen);
    }
}
