//! Where soft spaces go, so that no revert joins two words, and how they are kept from changing the page meanwhile.

use smallvec::SmallVec;

use super::claim::Claim;
use super::gaps::origins_after;
use super::sight::{Sight, State};
use super::window::{Cell, Window};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, MarkList, Standing, takes_space_after, takes_space_before, would_touch};
use crate::local::{Aside, Operation, Origins, Slot};

/// A soft space to write after a slot.
#[derive(Clone, Copy)]
pub(super) struct Space {
    after: Slot,
    /// It guards the start of the word after it.
    leads: bool,
}

impl Space {
    /// It sorts outside what others type against the word at the same time, so that it never parts that from it.
    pub fn operation(self, sight: Sight) -> Operation<'static> {
        let origins = origins_after(sight.view, Some(self.after), self.leads);
        Operation::soft_space(Origins { lean: u16::from(!self.leads), ..origins })
    }
}

/// Whether a cell is text that shows, or could while this run stands.
fn could_show(sight: Sight, cell: &Cell) -> bool {
    cell.form == Form::Text && (cell.shows() || (cell.state == State::Returnable && !sight.covers_for_sure(cell.marks)))
}

fn is_covered(sight: Sight, cell: &Cell) -> bool {
    sight.markers(cell.marks, 0, MarkKind::Cover).any(|op| sight.is_own(op.chain))
}

/// Whether a cell shows whichever other runs are taken back.
fn is_ours(sight: Sight, cell: &Cell) -> bool {
    cell.state == State::Own || (cell.shows() && sight.own_claims(cell.marks).next().is_some())
}

/// Only a revert of the import can hide such a cell without leaving a soft space, and that revert writes its own.
fn is_firm(sight: Sight, cell: &Cell) -> bool {
    cell.shows()
        && sight.view.history.run_of(cell.slot.chain).opening.role == Role::Import
        && sight.view.marks().hiders(cell.marks, cell.slot.n).all(|(_, op)| sight.view.standing(op) == Standing::Absent)
}

/// The soft spaces that are missing where this run's words meet other text, and where it has deleted a separator.
pub(super) fn missing(sight: Sight, window: &Window) -> SmallVec<[Space; 2]> {
    let (cells, mut spaces, mut last) = (&window.cells, SmallVec::new(), None);
    for (index, right) in cells.iter().enumerate().filter(|(_, cell)| could_show(sight, cell)) {
        let Some(before) = last.replace(index) else { continue };
        let (left, between) = (&cells[before], &cells[before + 1..index]);
        if between.is_empty() && left.state == right.state && left.marks == right.marks {
            continue;
        }
        let ours = [left, right].map(|cell| is_ours(sight, cell));
        let is_removed_separator = |cell: &Cell| {
            let removed = cell.state == State::Taken || (cell.form != Form::Marker && is_covered(sight, cell));
            let deleted = || sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).any(|op| sight.is_own(op.chain));
            cell.elides || (!retract_prose::is_letter(cell.char) && (removed || (cell.is_soft() && deleted())))
        };
        // Whoever came to a seam later has set it apart, or has meant the two sides to be one word.
        let came_later = |ours: &Cell, other: &Cell| {
            let claims = sight.own_claims(ours.marks).map(|op| sight.clock(op));
            let came = claims.chain((ours.state == State::Own).then(|| sight.written_at(ours.slot))).max();
            sight.touches(other.slot, other.marks).iter().all(|touch| Some(sight.clock(touch.op)) < came)
        };
        let has_parted = || between.iter().any(is_removed_separator);
        let needed = match ours {
            // The next key goes between this character and the space, so only the end of a line needs none.
            [true, false] => !retract_prose::is_line_end(left.char) && (came_later(left, right) || has_parted()),
            [false, true] => takes_space_before(right.char) && (came_later(right, left) || has_parted()),
            [false, false] => has_parted(),
            [true, true] => false,
        };
        let firm = (!takes_space_after(left.char) && is_firm(sight, left))
            || (!takes_space_before(right.char) && is_firm(sight, right));
        let has_one = || {
            between.iter().any(|cell| {
                cell.is_soft() && (cell.form == Form::Ready || cell.shows()) && sight.is_own(cell.slot.chain)
            })
        };
        let would_show = || {
            let sides = [window.shown_before(before + 1), window.shown_from(index)]
                .map(|side| side.map(|index| cells[index].char));
            !between.iter().any(Cell::shows) && matches!(sides, [Some(left), Some(right)] if would_touch(left, right))
        };
        if needed && !firm && !has_one() && !would_show() {
            let after = if ours[1] {
                index - 1
            } else {
                between.iter().rposition(Cell::shows).filter(|_| !ours[0]).map_or(before, |shown| before + 1 + shown)
            };
            spaces.push(Space { after: cells[after].slot, leads: ours[1] });
        }
    }
    spaces
}

/// An edit changes the page by its splice alone. These claims stop soft spaces from coming or going with it.
pub(super) fn pins(sight: Sight, window: &Window) -> Vec<Claim> {
    let (view, cells) = (sight.view, &window.cells);
    if !cells.iter().any(|cell| cell.is_soft() || cell.elides) {
        return Vec::new();
    }
    let is_pin = |op: crate::local::Op| sight.is_own(op.chain) && sight.is_claim(op, Aside::Pin);
    let acts = |kind, op| view.acts(kind, op) && !is_pin(op);
    let is_kept = |marks: MarkList| view.marks().of_kind(marks, 0, MarkKind::Keep).any(|op| acts(MarkKind::Keep, op));
    let is_hard = |cell: &Cell| cell.shows() && (!cell.is_soft() || is_kept(cell.marks));
    let (mut claims, mut last) = (Vec::new(), None);
    // An end of the text touches nothing, so it stands in for a character there.
    let at_ends = [window.starts_text, window.ends_text];
    let posts = cells
        .iter()
        .enumerate()
        .filter(|(_, cell)| is_hard(cell))
        .map(|(index, _)| index)
        .chain(at_ends[1].then_some(cells.len()));
    for index in posts {
        let left = last.replace(index);
        let gap = &cells[left.map_or(0, |left| left + 1)..index];
        if (left.is_none() && !at_ends[0]) || !gap.iter().any(|cell| cell.is_soft() || cell.elides) {
            continue;
        }
        let touch = left.zip(cells.get(index)).filter(|(left, right)| would_touch(cells[*left].char, right.char));
        let mut softs: SmallVec<[(Slot, MarkList); 4]> =
            gap.iter().filter(|cell| cell.is_soft()).map(|cell| (cell.slot, cell.marks)).collect();
        if let Some((left, _)) = touch.filter(|_| gap.iter().any(|cell| cell.elides)) {
            let all =
                window.between(sight, left, index).filter(|stretch| matches!(stretch.form, Form::Soft | Form::Ready));
            softs = all.map(|stretch| (stretch.slots.first(), stretch.marks)).collect();
        }
        let mut claim = Claim::new(Aside::Pin);
        claim.replaces.extend(softs.iter().flat_map(|&(_, marks)| sight.own_claims(marks)).filter(|&op| is_pin(op)));
        softs.retain(|&mut (slot, marks)| touch.is_some() && view.shows_if(slot, marks, acts));
        let shown = || gap.iter().filter(|cell| cell.shows());
        if shown().next().is_none() {
            softs.iter().for_each(|&(slot, _)| claim.cover(slot.into()));
        } else if !shown().map(|cell| cell.slot).eq(softs.first().map(|&(slot, _)| slot)) {
            shown().for_each(|cell| claim.keep(sight, cell.slot, cell.marks, true));
        }
        claims.push(claim);
    }
    claims
}
