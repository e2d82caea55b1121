//! From a request and the text as its author saw it, the operations to write.
//!
//! The result goes into the change, so these rules can improve without replicas disagreeing about stored history. It
//! must depend only on that text and its history, never on how this replica happens to store them: a retry on another
//! replica has to build the same bytes. Raise `RULES` in `change/opening.rs` with any change to the result.

mod attempt;
mod bearing;
mod blanks;
mod by_hand;
mod claim;
mod copies;
mod crossings;
mod cuts;
mod earlier;
pub(crate) mod gaps;
mod halves;
mod holes;
mod judging;
mod keystroke;
mod late_turns;
mod leans;
mod line_ends;
mod moves;
mod named_cut;
mod open_cuts;
mod original;
mod parts;
mod paste;
mod pasting;
mod place;
mod raced_marks;
mod races;
mod replacement;
mod retyping;
mod rivals;
mod rows;
mod sections;
mod sight;
mod site;
mod spaces;
mod splice;
mod steady;
mod struck;
mod text_end;
mod turns;
mod twins;
mod value;
mod walk;
mod window;

pub(crate) use blanks::softening;
pub(crate) use crossings::Crossings;
pub(crate) use halves::deleted;
pub(crate) use judging::write_with_claims_alone;
pub(crate) use keystroke::plain_keystroke;
pub(crate) use leans::{line_markers, moves_lines};
pub(crate) use races::Reconciling;
pub(crate) use rivals::{possible_scraps_of, scraps_of};
pub(crate) use rows::key_before;
pub(crate) use site::SHORT;
pub(crate) use steady::pin_gaps;
pub(crate) use text_end::write_padded_move;
pub(crate) use turns::is_spare_end;

use attempt::Wanted;

use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Operation};
use crate::{Splice, Step};

/// Writes one step, whose offsets count characters. Only the last step of a request may leave another text than it
/// spells out, since the offsets of any after it would be wrong.
pub(crate) fn write(draft: &mut Draft, step: Step, is_last: bool) {
    match step {
        Step::Move { at, len, to } => moves::write(draft, at as u32..(at + len) as u32, to as u32, true),
        Step::Pasted(splice, cut) if is_last && named_cut::write(draft, &splice, &cut) => {}
        Step::Typed(splice) | Step::Pasted(splice, _) => write_splice(draft, &splice, true, is_last),
        Step::Compared(splice) => write_splice(draft, &splice, false, is_last),
    }
    if draft.is_adjusted {
        draft.write(&Operation::with([Aside::Upkeep.effect(), Effect::Number(Link::Adjusted, 0)]));
    }
}

fn write_splice(draft: &mut Draft, splice: &Splice, is_typed: bool, may_adjust: bool) {
    let is_alone = is_typed || (may_adjust && draft.is_empty());
    if !is_alone && turns::may_share_ends(draft.sight(), splice) {
        write_as_it_is(draft, splice, is_typed, may_adjust);
    } else if !cuts::complete_with_other_ends(draft, splice, may_adjust) {
        turns::write(draft, splice, |draft, splice| write_as_it_is(draft, splice, is_typed, may_adjust));
    }
}

/// Writes a splice plainly if a key, a move or a comparison would change the text by anything else.
fn write_as_it_is(draft: &mut Draft, splice: &Splice, is_typed: bool, may_adjust: bool) {
    let (start, removed) = (draft.progress(), draft.view().slice(splice.at..splice.at + splice.delete));
    let wanted = [Wanted { at: splice.at as u32, removed: &removed, inserted: splice.insert }];
    if draft.write_if_plain(splice) && draft.confirm(start, &wanted) {
        return;
    }
    let (start, veto) = (draft.progress(), copies::veto(draft.sight(), splice, &removed));
    let is_written = cuts::complete(draft, splice, &removed, may_adjust) || (is_typed && paste::write(draft, splice));
    // A paste that brings others' changes along has checked itself.
    if !(is_written && (draft.is_adjusted || draft.confirm(start, &wanted))) {
        splice::write(draft, splice);
    }
    if let Some(veto) = veto.filter(|_| !draft.ops_since(start).is_empty()) {
        draft.write(&veto);
    }
}
