//! Moves: which splices are the halves of one, and its markers and the operation that names them.

mod copies;
mod cuts;
mod halves;
mod holes;
mod named_cut;
mod parts;
mod pasting;
mod races;
mod rivals;

pub(super) use copies::{may_change_a_copy, veto};
pub(super) use cuts::complete;
pub(crate) use halves::deleted;
pub(super) use named_cut::paste_named;
pub(crate) use races::Reconciling;
pub(crate) use rivals::{cut_behind, possible_scraps_of, scraps_of};

use std::ops::Range;

use retract_prose::placing::Lean;
use retract_prose::{Grain, is_line_end};

use super::attempt::{Slip, Wanted};
use super::gaps::{leaning_after, slot_before};
use super::{leans, place, splice};
use crate::Splice;
use crate::draft::Draft;
use crate::local::{Effect, Link, Operation, Origins, Slot};
use parts::Part;

/// Each move makes the next dearer on every replica, so one change finds no more than a thousand.
const COST_IN_EDITS: u32 = 2_000;
/// A move has a part for each stretch that earlier moves have brought together, and adds two markers for each.
const MOST_PARTS: usize = 100;

/// Moves a range of the text to offset `to`, which is outside it. Unless the move `is_asked` for, it may be too dear.
/// Then, and if it would do anything else, the text is deleted and written again.
pub(super) fn write(draft: &mut Draft, range: Range<u32>, to: u32, is_asked: bool) -> Option<Slip> {
    if range.is_empty() || (range.start..=range.end).contains(&to) {
        return None;
    }
    let (start, at, len) = (draft.progress(), range.start, range.len());
    let (text, arrives) =
        (draft.view().slice(at as usize..range.end as usize), if to < at { to } else { to - len as u32 });
    let plan = Plan { range, ends: None, to, destination: None, is_edit: true };
    if is_asked {
        plan.write(draft, usize::MAX)
    } else {
        plan.write_if_cheap(draft)
    }
    let wanted = [Wanted { at, removed: &text, inserted: "" }, Wanted { at: arrives, removed: "", inserted: &text }];
    if draft.confirm(start, &wanted) {
        return None;
    }
    splice::write(draft, &Splice { at: at as usize, delete: len, insert: "" });
    splice::write(draft, &Splice { at: arrives as usize, delete: 0, insert: &text });
    draft.put_right(start, &wanted)
}

struct Plan {
    pub range: Range<u32>,
    /// The first and last slot of a cut, which others may have hidden since. They travel all the same.
    pub ends: Option<[Slot; 2]>,
    pub to: u32,
    /// Where in the gap at `to`, if that is known.
    pub destination: Option<Origins>,
    /// Otherwise it belongs to the edit before it.
    pub is_edit: bool,
}

/// A destination goes where its text would, and leans as that does.
fn destination(draft: &Draft, to: u32, text: &str) -> Origins {
    let (after, lean) = place::arrival(draft.view(), draft.last(), to, text);
    leans::destination(draft.view(), after, lean)
}

impl Draft<'_> {
    /// Whether this change can still afford a move that nobody asked for.
    fn may_move(&self) -> bool {
        self.parts_budget > 0
    }
}

impl Plan {
    /// Writes nothing if the move has too many parts. The check of the text then finds that it is missing.
    pub fn write_if_cheap(self, draft: &mut Draft) {
        self.write(draft, MOST_PARTS.min(draft.parts_budget + 1));
    }

    fn write(self, draft: &mut Draft, most_parts: usize) {
        let Self { range, ends, to, destination: chosen, is_edit } = self;
        let is_blank = range.clone().all(|at| draft.view().slot_at(at).0.is_space());
        if is_blank || (range.start..=range.end).contains(&to) {
            return;
        }
        draft.search_budget = draft.search_budget.saturating_sub(COST_IN_EDITS);
        let (view, len) = (draft.view(), range.len() as u32);
        let text = view.slice(range.start as usize..range.end as usize);
        let starts_line = view.chars_from(range.start, false).next().is_none_or(is_line_end);
        let grain = if starts_line && text.ends_with(is_line_end) { Grain::Line } else { Grain::Sentence };
        // A sentence that is added to a paragraph meanwhile goes with it.
        let ends_line = view.slice(range.end as usize..range.end as usize + 1).chars().all(is_line_end);
        let closes =
            if starts_line && ends_line && grain != Grain::Line { leans::CLOSES_PARAGRAPH } else { leans::CLOSES };
        let parts = parts::parts(draft.view(), range.clone(), ends, grain);
        draft.parts_budget = draft.parts_budget.saturating_sub(parts.len().saturating_sub(1));
        if parts.len() > most_parts {
            return;
        }
        let destination = chosen.unwrap_or_else(|| destination(draft, to, &text));
        draft.together(|draft| write_markers(draft, destination, &parts, [leans::opens(grain, len), closes], is_edit));
    }
}

/// Moves the start of a line that has just been typed to the place after a slot.
pub(super) fn move_typed(draft: &mut Draft, slots: &[Slot], after: Option<Slot>) {
    let part = (slot_before(draft.view(), slots[0]), slots.last().copied());
    let destination = leans::destination(draft.view(), after, Lean::Lines);
    write_markers(draft, destination, &[part], [leans::opens(Grain::Line, slots.len() as u32), leans::CLOSES], false);
}

/// Writes the markers, and then the operation that makes the move.
fn write_markers(
    draft: &mut Draft,
    destination: Origins,
    parts: &[Part],
    [opening_lean, last_lean]: [u16; 2],
    mut is_edit: bool,
) {
    // Each goes into a gap of its own, so none disturbs the origins of another.
    let mut markers = vec![(Link::Destination, destination)];
    for (count, &(opening, closing)) in (1..).zip(parts) {
        let closing_lean = if count == parts.len() { last_lean } else { leans::CLOSES };
        markers.push((Link::Opens, leaning_after(draft.view(), opening, opening_lean, true)));
        markers.push((Link::Closes, leaning_after(draft.view(), closing, closing_lean, true)));
    }
    let mut operation = Operation::with([Effect::UPKEEP]);
    for (link, origins) in markers {
        let aside = (!std::mem::take(&mut is_edit)).then_some(Effect::UPKEEP);
        let effects = aside.into_iter().chain([Effect::Number(Link::Marker, 0)]);
        let slot = draft.write(&Operation { text: "|".into(), origins, ..Operation::with(effects) }).1.first();
        operation.effects.push(Effect::Slot(link, slot));
    }
    draft.write(&operation);
}
