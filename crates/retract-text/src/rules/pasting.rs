//! Writes the paste of a cut as a move: the cut is withdrawn, and the text that this gives back goes to the new place.
//!
//! What others did to that text without seeing the cut comes along. What they wrote in the hole that it left stays there.

use std::ops::Range;

use super::attempt::{Wanted, differ_in_spaces_at_most};
use super::by_hand::{ByHand, LineEnds};
use super::cuts::is_scrap;
use super::halves::Half;
use super::holes::{self, Ends, Hole, offsets, read};
use super::lapses::Lapses;
use super::moves::Plan;
use super::rivals::Rivals;
use super::sight::NOBODY;
use super::splice;
use crate::Splice;
use crate::checkout::{Form, View};
use crate::draft::{Draft, Progress};
use crate::local::{Aside, Effect, Link, Operation, Slot, Slots};

/// Each stretch of a cut that others have parted from the rest is a move of its own.
const MOST_PARTINGS: usize = 8;

/// Only with `may_adjust` can the paste give another text than the cut's. If it fails, the text is as it was.
pub(super) fn paste(draft: &mut Draft, cut: Half, mut to: u32, may_adjust: bool) -> bool {
    let lines: Vec<Half> = cut.each_line(draft.view()).collect();
    let view = draft.view();
    if lines.iter().all(|line| line.stands(view) == lines[0].stands(view)) {
        return paste_whole(draft, cut, to, may_adjust).is_some();
    }
    // Another's paste has taken some of the lines elsewhere, so each is fetched from where it is.
    for line in lines.into_iter().filter(|_| may_adjust) {
        to = paste_whole(draft, line, to, true).unwrap_or_else(|| {
            splice::write(draft, &Splice { at: to as usize, delete: 0, insert: &line.text(draft.view()) });
            to + line.len
        });
    }
    may_adjust
}

/// What a paste would bring.
struct Haul {
    rivals: Rivals,
    /// The cut's stretches that are still together, each with its hole.
    pieces: Vec<(Ends, Hole)>,
    /// What shows in the holes and comes along, in the order of the text.
    carried: Vec<(Range<u32>, String)>,
    /// That, and what would show again.
    text: String,
    lapses: Lapses,
}

impl Haul {
    /// Others' deletions are overruled only where moving what they have left would make the paste vanish.
    fn of(draft: &mut Draft, cut: Half, slots: &[Slots]) -> Self {
        let mut haul = Self::against(draft, cut, slots, None);
        for any_size in [false, true] {
            if is_scrap(&haul.text, cut.len) {
                haul = Self::against(draft, cut, slots, Some(any_size));
            }
        }
        haul
    }

    fn against(draft: &mut Draft, cut: Half, slots: &[Slots], rivals: Option<bool>) -> Self {
        let (view, edit) = (draft.view(), cut.first());
        let mut pieces = holes::pieces(view, slots, edit);
        let rivals =
            rivals.map_or_else(Rivals::default, |any_size| Rivals::of(view, slots, &mut pieces, edit, any_size));
        let pieces: Vec<_> = pieces.into_iter().map(|ends| (ends, Hole::of(view, slots, ends, edit))).collect();
        let carried = pieces.iter().flat_map(|(_, hole)| &hole.carried).map(|&ends| offsets(view, ends));
        let mut carried: Vec<_> = carried.map(|range| (range.clone(), read(view, &range))).collect();
        carried.sort_by_key(|(range, _)| range.start);
        let targets: Vec<_> = rivals.released(view).chain([cut.target(view)]).chain(cut.covers(view)).collect();
        let shown: String = carried.iter().map(|(_, text)| &text[..]).collect();
        let lapses = Lapses::of(view, &targets);
        let text = draft.rewrites_without(&targets).iter().fold(shown, |all, hunk| all + &hunk.removed);
        Self { rivals, pieces, carried, text, lapses }
    }
}

/// Gives the offset at which the pasted text ends.
fn paste_whole(draft: &mut Draft, cut: Half, to: u32, may_adjust: bool) -> Option<u32> {
    let (view, start) = (draft.view(), draft.progress());
    let (slots, text) = (cut.slots_after_hops(view), cut.text(view));
    draft.may_move().then_some(())?;
    let Haul { rivals, pieces, mut carried, text: left, lapses } = Haul::of(draft, cut, &slots);
    let view = draft.view();
    let staying: usize = pieces.iter().map(|(_, hole)| hole.staying.len()).sum();
    let is_same = carried.is_empty() && differ_in_spaces_at_most(&left, &text);
    let overlap = carried.windows(2).any(|pair| pair[0].0.end > pair[1].0.start);
    if staying + pieces.len() - 1 > MOST_PARTINGS || overlap || (!is_same && (!may_adjust || is_scrap(&left, cut.len)))
    {
        return None;
    }
    let was = offsets(view, pieces[0].1.ends);
    let stays = pieces.len() == 1 && staying == 0 && (was.start..=was.end).contains(&to);
    // The text does not go inside what comes along with it.
    let to = carried.iter().find(|(range, _)| range.contains(&to)).map_or(to, |(range, _)| range.start);
    // The character before the place is not in the cut, so it still tells the place when the text is back.
    let outside = carried.iter().rev().fold(to, |at, (range, _)| if range.end == at { range.start } else { at });
    let before = outside.checked_sub(1).map(|offset| view.slot_at(offset).0);
    let spaces = soft_spaces_beside(view, &carried);
    let is_plain = is_same && pieces.len() == 1 && staying == 0 && was.is_empty();
    let line = is_plain.then(|| ByHand::of(draft.sight(), cut.first(), pieces[0].1.ends, to)).flatten();
    cut.withdraw_with(draft, line.as_ref().map_or(&[], |line| &line.edits));
    rivals.overrule(draft);
    let vetoes = rivals.spent().chain(cut.edits(draft.view())).map(|edit| Effect::Op(Link::Vetoes, edit));
    draft.write(&Operation::with([Aside::Upkeep.effect()].into_iter().chain(vetoes)));
    lapses.renew(draft, &Vec::from_iter(pieces.iter().map(|(_, hole)| hole.ends)));
    let view = draft.view();
    let moving: Vec<_> = pieces.iter().flat_map(|(_, hole)| hole.moving(view)).collect();
    let moved: String = moving.iter().map(|range| read(view, range)).collect();
    let is_adjusted = !carried.is_empty() || (moved != text && !shows_just(view, &moving, &slots));
    if is_adjusted && !may_adjust {
        draft.give_up(start);
        return None;
    }
    let (back, place) = (draft.progress(), before.map_or(0, |before| view.offset_of(view.point_after(before)).chars));
    let mut leaving: Vec<_> = moving.iter().map(|range| (range.clone(), read(view, range))).collect();
    let goes_along = |slot| moving.iter().any(|range| range.contains(&view.offset_of(view.point_before(slot)).chars));
    let spaces: Vec<_> = spaces.into_iter().map(|(at, slot)| (at, slot, goes_along(slot))).collect();
    if let Some(ByHand { ends: LineEnds::After(end), .. }) = line {
        let ends = [pieces[0].0[0], end];
        draft.turned_past = before;
        gather(draft, &[offsets(draft.view(), ends)], Some(ends), before);
        draft.turned_past = None;
    } else if let Some(ByHand { ends: LineEnds::Before(count, above), .. }) = line {
        let words = offsets(draft.view(), pieces[0].0);
        let line = words.start.saturating_sub(count)..words.end;
        gather(draft, &[line], None, Some(above));
    } else if !stays {
        let ends = (pieces.len() == 1 && staying == 0).then_some(pieces[0].0);
        gather(draft, &moving, ends, before);
    }
    let view = draft.view();
    let has_gone = |&(_, slot, has_moved): &_| has_moved || !view.fragment(view.point_before(slot).at).visible();
    carried.extend(spaces.into_iter().filter(has_gone).map(|(at, ..)| (at..at + 1, " ".into())));
    if let Some(end) = arrive(draft, start, &mut carried, to, if is_adjusted { &moved } else { &text }) {
        draft.is_adjusted |= is_adjusted;
        return Some(end);
    }
    // The end of the cut has changed other text too, as it would have had the paste raced that. A copy would be worse.
    let may_spill = may_adjust && !is_scrap(&moved, cut.len);
    let end = may_spill.then(|| arrive(draft, back, &mut leaving, if stays { moving[0].start } else { place }, &moved));
    match end.flatten() {
        Some(_) => draft.is_adjusted = true,
        None => draft.give_up(start),
    }
    end.flatten()
}

/// Where a text ends, if all that has happened since `start` is that some stretches have gone and it has come to `to`.
fn arrive(draft: &mut Draft, start: Progress, gone: &mut [(Range<u32>, String)], to: u32, text: &str) -> Option<u32> {
    gone.sort_by_key(|(range, _)| range.start);
    let at = to - gone.iter().map(|(range, _)| range.end.min(to).saturating_sub(range.start)).sum::<u32>();
    let gone = gone.iter().rev().map(|(range, removed)| Wanted { at: range.start, removed, inserted: "" });
    let wanted: Vec<_> = gone.chain([Wanted { at, removed: "", inserted: text }]).collect();
    draft.reaches(start, &wanted).then(|| at + text.chars().count() as u32)
}

/// The soft spaces that set some text apart from its neighbours, and may go when it does.
fn soft_spaces_beside(view: View, text: &[(Range<u32>, String)]) -> Vec<(u32, Slot)> {
    let sides = text.iter().flat_map(|(range, _)| [range.start.wrapping_sub(1), range.end]);
    let is_free = |at: &u32| *at < view.size().chars && !text.iter().any(|(range, _)| range.contains(at));
    let is_soft = |&(_, slot): &(u32, Slot)| view.stretches_in(slot.into(), NOBODY).any(|one| one.form != Form::Text);
    let mut spaces: Vec<_> = sides.filter(is_free).map(|at| (at, view.slot_at(at).0)).filter(is_soft).collect();
    spaces.dedup();
    spaces
}

/// Moves some stretches, in their order, to the place after a slot.
fn gather(draft: &mut Draft, stretches: &[Range<u32>], ends: Option<Ends>, mut before: Option<Slot>) {
    let view = draft.view();
    let named: Vec<Ends> = stretches.iter().map(|it| [it.start, it.end - 1].map(|at| view.slot_at(at).0)).collect();
    for stretch in named {
        let view = draft.view();
        let to = before.map_or(0, |before| view.offset_of(view.point_after(before)).chars);
        Plan { range: offsets(view, stretch), ends, to, destination: None, is_edit: false }.write_if_cheap(draft);
        before = Some(stretch[1]);
    }
}

/// Whether some ranges show all of a cut's slots and no others, soft spaces aside.
fn shows_just(view: View, ranges: &[Range<u32>], cut: &[Slots]) -> bool {
    let mut shown = Vec::new();
    ranges.iter().for_each(|range| view.each_visible(range.clone(), |slots| shown.push(slots)));
    let hard = |all: &[Slots]| {
        let stretches = all.iter().flat_map(|&slots| view.stretches_in(slots, NOBODY));
        Slots::normalize(stretches.filter(|one| one.form == Form::Text).map(|one| one.slots))
    };
    hard(&shown) == hard(cut)
}
