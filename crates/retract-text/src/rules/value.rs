//! A value that someone has changed stays whole: its letters are kept, and those of its other spellings stay away.
//!
//! Otherwise `30`, an agent's `60` and a lawyer's `9` over the `6` would become `309`. A value is judged against how it
//! read when another run last touched it, so a slip that is erased again leaves no claim.

use std::ops::RangeInclusive;

use retract_prose::is_letter;
use smallvec::SmallVec;

use super::claim::{Claim, OpList, in_agreed_order};
use super::gaps::origins_of;
use super::rows::Row;
use super::sight::{NOBODY, Sight, State};
use super::window::{Cell, Reading, Window, ends_of_stretches};
use crate::checkout::{Form, MarkKind, Standing, Stretch};
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, RunIx, Slot, Slots, Target};

/// A longer string of letters is no word, and would not fit a window.
const LONGEST_VALUE: usize = 64;

/// Hidden text inside a value is covered from each end, past so many breaks that need nothing, and so many in all.
const IDLE_BREAKS: u32 = 12;
const MOST_BREAKS: u32 = 1_024;

type Extent = RangeInclusive<usize>;

fn extent(value: &[usize]) -> Extent {
    value[0]..=value[value.len() - 1]
}

fn meets(a: &Extent, b: &Extent) -> bool {
    a.start() <= b.end() && b.start() <= a.end()
}

fn widen<'a>(extent_so_far: &mut Extent, values: impl IntoIterator<Item = &'a &'a [usize]>) {
    for other in values.into_iter().map(|value| extent(value)) {
        if meets(extent_so_far, &other) {
            *extent_so_far = *extent_so_far.start().min(other.start())..=*extent_so_far.end().max(other.end());
        }
    }
}

fn meeting(values: &[&[usize]], place: &Extent) -> Vec<Vec<usize>> {
    values.iter().filter(|value| meets(&extent(value), place)).map(|value| value.to_vec()).collect()
}

/// One value at an edit, with all that it was and is.
pub(super) struct Spot<'a> {
    sight: Sight<'a>,
    window: &'a Window,
    pub extent: Extent,
    /// When another run last touched it. This run's later operations are its *recent* ones.
    since: u32,
    /// When this run's row of keys began. All of that is recent, whatever others have done between its keys.
    began: u32,
    was: Vec<Vec<usize>>,
    now: Vec<Vec<usize>>,
}

/// The values at the cells `edited` that another run has a part in. `edit` has just been written. If it `is_fresh`, with
/// no aside since, and has changed no value, there is nothing to judge.
pub(super) fn spots<'a>(
    sight: Sight<'a>,
    window: &'a Window,
    edited: Extent,
    (edit, row): (Op, Row),
    is_fresh: bool,
) -> Option<Vec<Spot<'a>>> {
    let written = sight.view.history.written(edit.into());
    let deleted =
        |cell: &Cell| sight.view.marks().live_of_kind(cell.marks, cell.slot.n, MarkKind::Delete).any(|op| op == edit);
    let now = window.read(&edited, Cell::shows);
    let before =
        window.read(&edited, |cell| if cell.shows() { written.overlap(cell.slot.into()) == 0 } else { deleted(cell) });
    let (now, before, mut spots) = (now.values(), before.values(), Vec::<Spot>::new());
    let is_here = |value: &&&[usize]| meets(&extent(value), &edited);
    // A letter that borders on what the window leaves out reads as a blank, but may have been part of the next word.
    let is_sure = || !window.cells.iter().any(|cell| cell.is_cut && is_letter(cell.char) && deleted(cell));
    if is_fresh && now.iter().filter(is_here).eq(before.iter().filter(is_here)) && is_sure() {
        return None;
    }
    let mut seeds: SmallVec<[Extent; 8]> =
        now.iter().chain(&before).map(|value| extent(value)).filter(|seed| meets(seed, &edited)).collect();
    seeds.sort_unstable_by_key(|seed| *seed.start());
    for mut seed in seeds {
        if spots.last().is_some_and(|last| meets(&last.extent, &seed)) {
            continue;
        }
        (0..2).for_each(|_| widen(&mut seed, now.iter().chain(&before)));
        let shown = |value: &&&[usize]| meets(&extent(value), &seed);
        if now.iter().chain(&before).filter(shown).any(|value| value.len() > LONGEST_VALUE) {
            continue;
        }
        // What it has left as it was is no more this run's than before, whoever has changed it since the row began.
        if is_fresh && now.iter().filter(shown).eq(before.iter().filter(shown)) && is_sure() {
            continue;
        }
        let since = |extent: &Extent| {
            ends_of_stretches(window.cells[extent.clone()].iter()).filter_map(|cell| last_touch(sight, cell)).max()
        };
        // The words that a colleague's key came into are finished.
        let Some(first) = since(&seed).map(|time| time.max(row.parted_at)) else { continue };
        let began = sight.judged_since(edit, row);
        let first = sight.end_of_word(window, first, row);
        let mut spot =
            Spot { sight, window, extent: seed.clone(), since: first, began, was: Vec::new(), now: Vec::new() };
        // What the value was may take in letters that were touched later, and then it is judged from that time.
        let was = loop {
            let was = window.read(&spot.extent, |cell| {
                // What this run has deleted in the part of a gap that is left out stood between its two ends.
                spot.showed(cell)
                    || (cell.is_cut && spot.recent_deleters(cell).next().is_some())
                    || (cell.elides && !spot.was_changed())
            });
            spot.extent = seed.clone();
            let values = was.values();
            for _ in 0..2 {
                widen(&mut spot.extent, values.iter());
                widen(&mut spot.extent, now.iter());
            }
            match (spot.extent != seed).then(|| since(&spot.extent)).flatten() {
                Some(later) if later > spot.since => spot.since = sight.end_of_word(window, later, row),
                _ => break meeting(&values, &spot.extent),
            }
        };
        (spot.was, spot.now) = (was, meeting(&now, &spot.extent));
        spots.push(spot);
    }
    Some(spots)
}

/// Backspaces through others' words took a letter of this run's own word too, and `edit` has typed it again. The old letter
/// returns, since those words would part the new one from the rest.
pub(super) fn own_mending(sight: Sight, window: &Window, edit: Op) -> Option<(Target, Operation<'static>)> {
    let (history, cells) = (sight.view.history, &window.cells);
    let typed = window.shown_before(window.gap.start)?;
    let left = window.shown_before(typed).filter(|_| history.written(edit.into()) == cells[typed].slot.into())?;
    let mut between = cells[left + 1..window.gap.end].iter().filter(|cell| cell.form == Form::Text && !cell.shows());
    let follows = |old: &&Cell| origins_of(sight.view, old.slot).left == Some(cells[left].slot);
    let old = between.next().filter(|old| sight.is_own(old.slot.chain)).filter(follows)?;
    let erasure = sight.markers(old.marks, old.slot.n, MarkKind::Delete).find(|&op| sight.is_erasure(op))?;
    let is_same = old.char == cells[typed].char && is_letter(old.char) && is_letter(cells[left].char);
    let returns = || sight.view.shows_if(old.slot, old.marks, |kind, op| op != erasure && sight.view.acts(kind, op));
    let went_first = |cell: &Cell| {
        sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).any(|op| sight.clock(op) < sight.clock(erasure))
    };
    let is_parted = between.any(|cell| cell.state == State::Taken && went_first(cell));
    (is_same && is_parted && sight.is_own(erasure.chain) && !sight.deletes(edit) && returns()).then(|| {
        let edits = Ops::normalize([erasure, edit].map(Ops::from));
        (Target { run: sight.run, edits, own: true }, Operation::with([Aside::Upkeep.effect()]))
    })
}

/// When another run last wrote, deleted or held a cell.
fn last_touch(sight: Sight, cell: &Cell) -> Option<u32> {
    if (cell.form != Form::Text && !cell.shows()) || sight.is_private(cell.slot.chain, cell.marks) {
        return None;
    }
    let holders = sight
        .markers(cell.marks, 0, MarkKind::Keep)
        .filter(|&op| !sight.is_own(op.chain) && sight.is_claim(op, Aside::Value));
    sight.touches(cell.slot, cell.marks).iter().map(|touch| touch.op).chain(holders).map(|op| sight.clock(op)).max()
}

impl Spot<'_> {
    fn is_recent(&self, op: Op) -> bool {
        self.sight.is_own(op.chain) && self.sight.clock(op) >= self.began.min(self.since + 1)
    }

    fn is_new(&self, cell: &Cell) -> bool {
        self.sight.is_own(cell.slot.chain) && self.is_recent(self.sight.view.history.writer(cell.slot))
    }

    fn recent_deleters(&self, cell: &Cell) -> impl Iterator<Item = Op> {
        self.sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).filter(|&op| self.is_recent(op))
    }

    /// Whether a cell showed when the value was last touched by another run.
    fn showed(&self, cell: &Cell) -> bool {
        let (sight, view) = (self.sight, self.sight.view);
        if cell.shows() || cell.marks == 0 {
            return cell.shows() && (cell.is_soft() || !self.is_new(cell));
        }
        let is_there = || {
            view.standing(view.history.writer(cell.slot)) == Standing::InEffect
                || sight.markers(cell.marks, 0, MarkKind::Keep).next().is_some()
        };
        let went_later = || {
            let mut deleters = sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).peekable();
            deleters.peek().is_some() && deleters.all(|op| sight.clock(op) > self.since) && is_there()
        };
        let is_old = || cell.form == Form::Text && sight.written_at(cell.slot) <= self.since;
        let is_space = cell.is_soft() && self.recent_deleters(cell).any(|op| !view.history.is_aside(op));
        let stood = || (self.recent_deleters(cell).next().is_some() && is_there()) || (went_later() && is_old());
        is_space || (!self.is_new(cell) && stood())
    }

    /// Whether an earlier edit has changed a value here. No other value lies on both sides of hidden text.
    fn was_changed(&self) -> bool {
        let mut keeps = self.window.cells[self.extent.clone()]
            .iter()
            .flat_map(|it| self.sight.markers(it.marks, 0, MarkKind::Keep));
        keeps.any(|op| !self.is_recent(op) && self.sight.is_claim(op, Aside::Value))
    }

    fn cells<'b>(&'b self, value: &'b [usize]) -> impl Iterator<Item = &'b Cell> + Clone {
        value.iter().map(|&index| &self.window.cells[index])
    }

    /// If part of the value was erased and typed again as it was: the edits that did so, and what else they deleted.
    pub fn mending(&self) -> Option<(Target, Operation<'static>)> {
        let spelt_alike = |old: &&Vec<usize>, new: &Vec<usize>| {
            *old != new
                && old.iter().any(|cell| new.contains(cell))
                && self.cells(old).map(|cell| cell.char).eq(self.cells(new).map(|cell| cell.char))
        };
        let (old, new) =
            self.now.iter().find_map(|new| Some((self.was.iter().find(|old| spelt_alike(old, new))?, new)))?;
        let mut both = old[0].min(new[0])..=old[old.len() - 1].max(new[new.len() - 1]);
        if both.any(|index| self.window.cells[index].shows() && !new.contains(&index)) {
            return None;
        }
        let (view, history) = (self.sight.view, self.sight.view.history);
        let (lost, typed) =
            (self.cells(old).filter(|cell| !cell.shows()), self.cells(new).filter(|cell| self.is_new(cell)));
        let mut edits: OpList = lost.clone().flat_map(|cell| self.recent_deleters(cell)).collect();
        edits.extend(typed.clone().map(|cell| history.writer(cell.slot)));
        in_agreed_order(self.sight, &mut edits);
        let is_typed = |slot| typed.clone().any(|cell| cell.slot == slot);
        let is_erased =
            |slot: Slot| view.stretches_in(slot.into(), NOBODY).all(|one| self.sight.state(&one) == State::Dead);
        let confined = |op: &Op| history.written((*op).into()).each().all(|slot| is_typed(slot) || is_erased(slot));
        // The first keys may have held a replacement, and covered the erased letters with its original.
        let covers = lost.clone().flat_map(|cell| self.sight.markers(cell.marks, 0, MarkKind::Cover));
        let mut covers: OpList = covers.filter(|&op| self.is_recent(op)).collect();
        in_agreed_order(self.sight, &mut covers);
        let ended: OpList = edits.iter().chain(&covers).copied().collect();
        let returns = |cell: &Cell| cell.form == Form::Text && self.sight.shows_without(cell.slot, &ended);
        if lost.clone().count() != typed.clone().count() || !edits.iter().all(confined) || !lost.clone().all(returns) {
            return None;
        }
        let (mut operation, mended) = (
            Operation::with([Aside::Upkeep.effect()]),
            crate::checkout::OpSet::of_slots(lost.map(|cell| cell.slot.into())),
        );
        for op in &edits {
            history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| {
                if let Effect::Delete(slots) = effect {
                    operation.effects.extend(mended.others(slots).map(Effect::Delete));
                }
            });
        }
        operation.effects.extend(covers.into_iter().map(|op| Effect::Op(Link::Release, op)));
        // While letters were missing, the word had soft spaces at its ends.
        let is_inside = |cell: &&Cell| cell.form == Form::Ready && self.is_new(cell);
        let softs = self.window.cells[extent(old)].iter().filter(is_inside);
        operation.effects.extend(softs.map(|cell| Effect::Delete(cell.slot.into())));
        let plain = |op: &Op| {
            !history.bonds(*op).any(|effect| matches!(effect, Effect::Op(Link::Needs, _) | Effect::Target(..)))
        };
        let target =
            Target { run: self.sight.run, edits: Ops::normalize(edits.iter().map(|&op| op.into())), own: true };
        edits.iter().all(plain).then_some((target, operation))
    }

    /// One claim for each group of spellings that share letters, so that a later key finds all of what it must end.
    pub fn claims(&self) -> Vec<Claim> {
        let (sight, cells) = (self.sight, &self.window.cells);
        let mut groups = Vec::<Vec<usize>>::new();
        for value in self.changed().chain(self.was.iter().filter(|value| !self.now.contains(value))) {
            let shares = |group: &mut Vec<usize>| group.iter().any(|index| value.contains(index));
            let group = groups.extract_if(.., shares).flatten().chain(value.iter().copied()).collect();
            groups.push(group);
        }
        let is_about_this = |op: &Op| {
            let here = &cells[self.extent.clone()];
            let kept = sight.kept(*op).flat_map(|slots| sight.view.stretches_in(slots, NOBODY));
            let mut shown = kept.filter(|stretch| stretch.visible).flat_map(|stretch| stretch.slots.each());
            // Or it was, until a colleague's key parted the value.
            (self.began..=self.since).contains(&sight.clock(*op))
                || shown.all(|slot| here.iter().any(|cell| cell.slot == slot))
        };
        let marked = cells[self.extent.clone()].chunk_by(|a, b| a.marks == b.marks);
        let mut own: OpList = marked.flat_map(|cells| sight.own_claims(cells[0].marks)).collect();
        in_agreed_order(sight, &mut own);
        own.retain(|op| self.is_recent(*op) && sight.is_claim(*op, Aside::Value) && is_about_this(op));
        // Keys that join two values may only be passing, and then an earlier row's claim on one of those is wanted again.
        let is_erased_blank = |cell: &Cell| {
            cell.char.is_whitespace() && self.recent_deleters(cell).any(|op| sight.clock(op) >= self.began)
        };
        if self.changed().any(|value| cells[extent(value)].iter().any(is_erased_blank)) {
            own.retain(|op| sight.clock(*op) >= self.began);
        }
        let mut claims: Vec<Claim> = groups.into_iter().map(|group| self.claim(group)).collect();
        claims.extend(claims.is_empty().then(|| Claim::new(Aside::Value)));
        claims.iter_mut().for_each(|claim| claim.replaces = own.clone());
        claims
    }

    /// The values that this run has made, and that have older letters.
    fn changed(&self) -> impl Iterator<Item = &Vec<usize>> {
        self.now.iter().filter(|value| !self.was.contains(value) && !self.cells(value).all(|cell| self.is_new(cell)))
    }

    fn claim(&self, mut pieces: Vec<usize>) -> Claim {
        let (sight, cells, mut claim) = (self.sight, &self.window.cells, Claim::new(Aside::Value));
        let changed: SmallVec<[&Vec<usize>; 2]> = self.changed().filter(|value| pieces.contains(&value[0])).collect();
        pieces.retain(|&index| cells[index].form == Form::Text && !self.is_new(&cells[index]));
        pieces.sort_unstable();
        pieces.dedup();
        for cell in self.cells(&pieces) {
            // What a colleague has claimed between the keys of this row was about a passing word.
            let earlier = |op: &Op| {
                !self.is_recent(*op) && sight.clock(*op) < self.began && !sight.is_claim(*op, Aside::Replacement)
            };
            sight.markers(cell.marks, 0, MarkKind::Keep).filter(earlier).for_each(|op| claim.inherit(sight, op));
        }
        for value in &changed {
            self.cover_inside(value, &mut claim);
        }
        self.scraps(&pieces).into_iter().for_each(|index| claim.cover(cells[index].slot.into()));
        if changed.is_empty() {
            self.erased_earlier(&pieces).for_each(|cell| claim.cover(cell.slot.into()));
        }
        // The letters that this run deleted are kept too. That shows nothing, but the next backspace needs no new claim.
        if !changed.is_empty() || !claim.is_empty() {
            let needs_keeping = |cell: &&Cell| {
                !sight.is_unmarked(cell.marks, cell.slot.n) || !sight.is_own(cell.slot.chain) || claim.lacks_subject()
            };
            let kept: Vec<&Cell> = self.cells(&pieces).filter(needs_keeping).collect();
            kept.into_iter().for_each(|cell| claim.keep(sight, cell.slot));
        }
        claim
    }

    /// The letters that this run took out of a value before one splice deleted the rest. A reviewer who has not seen that
    /// splice may be taking the first change back.
    fn erased_earlier<'b>(&'b self, pieces: &'b [usize]) -> impl Iterator<Item = &'b Cell> {
        let (sight, history) = (self.sight, self.sight.view.history);
        let deleter = move |cell: &Cell| self.recent_deleters(cell).max_by(|a, b| history.by_age(a, b));
        let last = self.cells(pieces).filter_map(deleter).max_by(|a, b| history.by_age(a, b));
        let is_splice = |&op: &Op| self.cells(pieces).filter(|cell| deleter(cell) == Some(op)).nth(1).is_some();
        let last = last.filter(is_splice).map(|op| sight.clock(op));
        self.cells(pieces).filter(move |cell| deleter(cell).is_some_and(|op| Some(sight.clock(op)) < last))
    }

    /// Nothing may come back between the letters of a changed value.
    fn cover_inside(&self, value: &[usize], claim: &mut Claim) {
        let (sight, (first, last)) = (self.sight, extent(value).into_inner());
        if last - first + 1 == value.len() {
            return;
        }
        // What a long row of backspaces has passed was covered in its turn, so each walk ends where it finds nothing new.
        let ends = [first, last].map(|index| self.window.cells[index].slot);
        let mut covers: [Vec<Slots>; 2] = Default::default();
        let mut passed = ends[0];
        for (side, forward) in [true, false].into_iter().enumerate() {
            let (from, goal) = match forward {
                true => (sight.view.point_after(ends[0]), ends[1]),
                false => (sight.view.point_before(ends[1]), passed),
            };
            let mut found_at = 0;
            for (stretch, breaks) in sight.walk(from, forward) {
                if stretch.slots.overlap(goal.into()) > 0 {
                    return covers[0].iter().chain(covers[1].iter().rev()).for_each(|&slots| claim.cover(slots));
                }
                if breaks > (found_at + IDLE_BREAKS).min(MOST_BREAKS) {
                    break;
                }
                passed = stretch.slots.last();
                if self.may_come_between(&stretch) {
                    covers[side].push(stretch.slots);
                    found_at = if sight.state(&stretch) == State::Returnable { breaks } else { found_at };
                }
            }
        }
        covers[0].iter().chain(covers[1].iter().rev()).for_each(|&slots| claim.cover(slots));
    }

    /// Whether only a claim on this value would keep a hidden stretch away.
    fn may_come_between(&self, stretch: &Stretch) -> bool {
        let sight = self.sight;
        let is_deleted =
            || sight.markers(stretch.marks, stretch.slots.start, MarkKind::Delete).any(|op| sight.is_own(op.chain));
        let is_covered = || {
            let lasts = |op: Op| sight.is_own(op.chain) && !sight.is_claim(op, Aside::Value);
            sight.markers(stretch.marks, 0, MarkKind::Cover).any(lasts) && sight.covers_for_sure(stretch.marks)
        };
        let is_withdrawn = sight.is_own(stretch.slots.chain) && stretch.writer == Standing::Withdrawn;
        // A soft space that is ready gets a pin, which the next word in a row of backspaces need not repeat.
        !stretch.visible
            && matches!(stretch.form, Form::Text | Form::Soft)
            && !is_withdrawn
            && !is_deleted()
            && !is_covered()
    }

    /// The hidden letters at the edges that one run's revert or undo would show, and that made a value with `pieces`.
    fn scraps(&self, pieces: &[usize]) -> Vec<usize> {
        let (sight, cells, mut scraps) = (self.sight, &self.window.cells, Vec::new());
        let mut hiders = SmallVec::<[(RunIx, Op); 4]>::new();
        let parts = |cell: &Cell| cell.shows() && !self.is_new(cell) && is_letter(cell.char);
        let first = cells[..*self.extent.start()].iter().rposition(parts).unwrap_or(0);
        let end = (self.extent.end() + 1..cells.len()).find(|&index| parts(&cells[index])).unwrap_or(cells.len());
        let beside = &cells[first..end];
        for cell in ends_of_stretches(beside.iter().filter(|it| it.state == State::Returnable && !pieces.is_empty())) {
            let Some((run, edit)) = self.sole_hider(cell) else { continue };
            match hiders.iter_mut().find(|known| known.0 == run) {
                Some(known) => known.1 = std::cmp::max_by(known.1, edit, |a, b| sight.view.history.by_age(a, b)),
                None => hiders.push((run, edit)),
            }
        }
        // A deletion that raced the edit came later, whatever its time.
        let stood_at = |cell: &Cell, edit: Op| {
            let mut deleters = sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).peekable();
            let is_later = |op: Op| sight.clock(op) > sight.clock(edit) || sight.view.history.are_concurrent(op, edit);
            sight.written_at(cell.slot) < sight.clock(edit) && deleters.peek().is_some() && deleters.all(is_later)
        };
        let is_deleted_by = |cell: &Cell, run| {
            sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).any(|op| sight.run_of(op.chain) == run)
        };
        let has_turned_soft =
            |cell: &Cell| sight.markers(cell.marks, 0, MarkKind::Cover).any(|op| sight.view.history.softens(op));
        // The blank that finished a word belongs to that, although it was typed later.
        let ends_word = |cell: &Cell, run| {
            let left = origins_of(sight.view, cell.slot).left.filter(|_| sight.run_of(cell.slot.chain) != run);
            self.showed(cell) && left.is_some_and(|left| sight.view.history.is_row(left, cell.slot))
        };
        for (run, edit) in hiders {
            let time = sight.clock(edit);
            let was_apart = |cell: &Cell| {
                stood_at(cell, edit) || is_deleted_by(cell, run) || has_turned_soft(cell) || ends_word(cell, run)
            };
            // The text as that run found it or left it, as far as it still stands.
            let flipped: Reading = self.window.read(&self.extent, |cell| match cell.state {
                _ if !beside.as_ptr_range().contains(&std::ptr::from_ref(cell)) && !cell.shows() => false,
                _ if cell.elides => true,
                _ if cell.form == Form::Text && cell.char.is_whitespace() && was_apart(cell) => true,
                State::Returnable => self.sole_hider(cell).is_some_and(|(hider, _)| hider == run),
                _ if cell.is_soft() && sight.run_of(cell.slot.chain) == run => {
                    sight.view.standing(sight.view.history.writer(cell.slot)) == Standing::Reverted
                        && !sight.marking(cell.slot, MarkKind::Cover).any(|op| sight.run_of(op.chain) == run)
                }
                _ if cell.is_soft() && is_deleted_by(cell, run) => true,
                _ if cell.form == Form::Ready => sight.written_at(cell.slot) < time,
                _ => {
                    let covers =
                        |op: Op| sight.run_of(op.chain) == run && sight.view.standing(op) == Standing::Reverted;
                    let goes = || {
                        sight.touches(cell.slot, cell.marks).iter().any(|touch| touch.run == run && touch.shows_it)
                            || sight.marking(cell.slot, MarkKind::Cover).any(covers)
                    };
                    (cell.shows() || self.showed(cell)) && sight.written_at(cell.slot) < time && !goes()
                }
            });
            for value in flipped.values().into_iter().filter(|value| value.iter().any(|cell| pieces.contains(cell))) {
                scraps.extend(value.iter().filter(|&&index| cells[index].state == State::Returnable));
            }
        }
        // What its author has erased from the ends of a word comes back with a Ctrl-Z.
        for value in
            self.changed().filter(|value| pieces.contains(&value[0]) || pieces.contains(&value[value.len() - 1]))
        {
            let (first, last) = extent(value).into_inner();
            let is_erased = |index: &usize, edge: usize| {
                let (cell, edge) = (&cells[*index], &cells[edge]);
                (cell.state, cell.form) == (State::Dead, Form::Text)
                    && is_letter(cell.char)
                    && !sight.is_own(cell.slot.chain)
                    && sight.run_of(cell.slot.chain) == sight.run_of(edge.slot.chain)
            };
            let is_text = |index: &usize| !cells[*index].is_soft();
            scraps.extend((0..first).rev().filter(is_text).take_while(|index| is_erased(index, first)));
            scraps.extend((last + 1..cells.len()).filter(is_text).take_while(|index| is_erased(index, last)));
        }
        let is_inside = |index: &usize| {
            self.changed().any(|value| extent(value).contains(index) && value.iter().any(|cell| pieces.contains(cell)))
        };
        scraps.retain(|index| !is_inside(index));
        scraps.sort_unstable();
        scraps.dedup();
        scraps
    }

    /// The one run that hides a cell, and its edit.
    fn sole_hider(&self, cell: &Cell) -> Option<(RunIx, Op)> {
        let (sight, touches) = (self.sight, self.sight.touches(cell.slot, cell.marks));
        let mut hiding = touches.iter().filter(|touch| !touch.shows_it);
        let hider = hiding.next().filter(|_| hiding.next().is_none())?;
        let is_other = |op: Op| ![hider.run, sight.run].contains(&sight.run_of(op.chain));
        (!sight.markers(cell.marks, 0, MarkKind::Cover).any(is_other)).then_some((hider.run, hider.op))
    }
}
