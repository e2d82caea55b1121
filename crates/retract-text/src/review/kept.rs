//! Where a revert or an undo is not the plain inverse of its edits, and others' words that it leaves stranded.

use std::ops::Range;

use retract_prose::is_letter;

use super::blame::Blame;
use super::choices::{chosen_edits, overlaps};
use super::lens::Edits;
use super::meter::{affords, is_spent, spend};
use super::scene::{STRETCH_STEPS, Scene, Touched};
use super::survey::{Survey, Traced};
use super::whole_words::LONGEST_WORD;
use super::window::{Cell, Cells, Window};
use crate::checkout::{Form, MarkKind, OpSet, Standing, Stretch};
use crate::local::{Aside, Op, Slot, Slots};
use crate::rules::deleted;
use crate::{KeptKind, Size};

/// A kept place, before it is named.
#[derive(Clone)]
pub(super) struct Entry {
    pub kind: KeptKind,
    pub slots: Vec<Slots>,
    pub at: Size,
    pub len: Size,
    pub by: Vec<Op>,
    /// The touched stretch that it starts with, or lies against.
    pub part: usize,
}

impl Entry {
    /// The slots that show, or stay away, against the plain inverse.
    pub fn departing(&self) -> impl Iterator<Item = Slots> {
        self.slots.iter().copied().filter(|_| matches!(self.kind, KeptKind::NotRestored | KeptKind::NotRemoved))
    }
}

impl Scene<'_> {
    /// Whether a stretch should show now. What the edits wrote and deleted themselves should show neither way.
    pub fn comes(&self, one: &Touched) -> bool {
        one.wrote != one.deleted && one.deleted == self.taken
    }

    /// Whether a stretch would not be there if the edits had always stood as they do now.
    pub fn goes(&self, one: &Touched) -> bool {
        if self.taken { one.wrote } else { one.deleted && !one.wrote }
    }

    /// Whether the revert or undo has shown or hidden a stretch.
    pub fn has_flipped(&self, one: &Touched) -> bool {
        one.wrote != one.deleted && one.stretch.visible == self.comes(one) && !self.is_lost(one)
    }

    /// Whether a stretch is a line end that stays only to set others' words apart, as a soft space would.
    fn only_parts_lines(&self, one: &Touched) -> bool {
        let (view, stretch) = (self.view, &one.stretch);
        let keeps = view.marks().of_kind(stretch.marks, stretch.slots.start, MarkKind::Keep);
        let mut keeps = keeps.filter(|&op| view.acts(MarkKind::Keep, op)).peekable();
        keeps.peek().is_some() && keeps.all(|op| view.history.is_claim(op, Aside::Pin))
    }

    /// Whether a stretch is hidden, and would be whichever way the edits stood.
    fn is_lost(&self, one: &Touched) -> bool {
        let (view, stretch) = (self.view, &one.stretch);
        // What was written over the edits' words after they had gone did not take them away.
        let counts = |(kind, _): &(MarkKind, Op)| *kind == MarkKind::Delete || !(self.taken && one.wrote);
        let mut hiders = view.marks().hiders(stretch.marks, stretch.slots.start).filter(counts);
        let is_others = |op| !self.scope.owns(op) && !self.is_choice(op);
        !stretch.visible
            && (hiders.any(|(kind, op)| is_others(op) && view.acts(kind, op))
                || (!one.wrote
                    && stretch.writer != Standing::InEffect
                    && is_others(view.history.writer(stretch.slots.first()))))
    }

    /// The touched stretches that are not as the plain inverse of the edits would leave them, in document order.
    pub fn departures(&self) -> Vec<Entry> {
        let (mut entries, mut blame) = (Vec::<Entry>::new(), Blame::new(self.view));
        for (part, one) in self.touched.iter().enumerate().take_while(|_| !is_spent()) {
            let mut add = |(kind, by): (KeptKind, Vec<Op>), slots, at, len| match entries.last_mut() {
                Some(last) if last.kind == kind && last.at + last.len == at => {
                    last.slots.push(slots);
                    last.by.extend(by);
                    last.len = last.len + len;
                }
                _ => entries.push(Entry { kind, slots: vec![slots], at, len, by, part }),
            };
            let (view, hopped) = (self.view, self.hopped(one));
            for new in &hopped {
                let (by, len) =
                    (view.history.writer(new.slots.first()), view.fragment(new.at).measure(new.slots.len()));
                add((KeptKind::NotRemoved, vec![by]), new.slots, view.offset_of(new.start()), len);
            }
            if let Some(departure) = hopped.is_empty().then(|| self.departure(one, &mut blame)).flatten() {
                add(departure, one.stretch.slots, one.at, one.len);
            }
        }
        for entry in entries.iter_mut().filter(|it| self.taken && it.kind == KeptKind::AlreadyRemoved) {
            self.retyped(entry).into_iter().for_each(|retyped| *entry = retyped);
        }
        entries.extend(self.lost_corrections(&mut blame));
        entries.sort_by_key(|entry| entry.at);
        entries
    }

    /// The same letters, where whoever erased those of an entry has typed them again inside their word. That is no change, so
    /// the edits' letters are still there.
    fn retyped(&self, entry: &Entry) -> Option<Entry> {
        let (view, history, at) = (self.view, self.view.history, entry.at.chars);
        let erased = entry.slots.iter().flat_map(|slots| slots.each()).map(|slot| history.char(slot));
        let erased = Vec::from_iter(erased.take(LONGEST_WORD + 1));
        (erased.len() <= LONGEST_WORD && erased.iter().all(|&c| is_letter(c))).then_some(())?;
        let [before, after] = [false, true].map(|forward| {
            view.chars_from(at, forward).take(LONGEST_WORD).take_while(|&c| is_letter(c)).count() as u32
        });
        (before + after > erased.len() as u32 && affords((before + after) as usize)).then_some(())?;
        let word = Vec::from_iter((at - before..at + after).map(|offset| view.slot_at(offset).0));
        let is_new = |slot: &Slot| entry.by.iter().any(|&by| self.past.includes(history.writer(*slot), by));
        let is_same = |slots: &&[Slot]| slots.iter().zip(&erased).all(|(it, &c)| history.char(*it) == c && is_new(it));
        let slots = word.windows(erased.len()).find(is_same).filter(|_| !word.iter().all(is_new))?;
        let (at, end) = (view.point_before(slots[0]), view.point_after(slots[slots.len() - 1]));
        let [at, end] = [at, end].map(|point| view.offset_of(point));
        let (slots, by) = (slots.iter().map(|&slot| slot.into()).collect(), entry.by.clone());
        Some(Entry { kind: KeptKind::NotRemoved, slots, at, len: end - at, by, part: entry.part })
    }

    /// Others' words that a choice had deleted, and that have not come back at its end, since someone had worked in their
    /// place meanwhile.
    fn lost_corrections(&self, blame: &mut Blame) -> Vec<Entry> {
        let (view, history, nobody) = (self.view, self.view.history, OpSet::EMPTY);
        let has_ended = |&choice: &Op| {
            let is_ours = |(_, edits)| overlaps(&self.scope.named.ops, &history.targets[edits as usize].edits);
            matches!(view.standing(choice), Standing::Reverted | Standing::Withdrawn)
                && chosen_edits(history, choice).is_some_and(is_ours)
        };
        let choices = self.scope.runs.keys().flat_map(|&run| history.choices(run)).copied().inspect(|_| spend(1));
        let cut = choices.filter(has_ended).flat_map(|choice| history.effects(choice).iter().filter_map(deleted));
        let stretches = Slots::normalize(cut).into_iter().flat_map(|slots| view.stretches_in(slots, &nobody));
        let is_away = |it: &Stretch| !it.visible && it.form == Form::Text && it.writer == Standing::InEffect;
        let mut away = Vec::from_iter(stretches.take_while(|_| affords(STRETCH_STEPS)).filter(is_away));
        away.sort_by_cached_key(|it| (view.offset_of(it.start()), view.order(it.start())));
        let mut entries = Vec::<Entry>::new();
        for (stretch, slot) in away.iter().flat_map(|it| it.slots.each().map(move |slot| (it, slot))) {
            let acting =
                |kind| view.marks().of_kind(stretch.marks, slot.n, kind).filter(move |&op| view.acts(kind, op));
            let covers = acting(MarkKind::Cover).filter(|&op| !history.softens(op));
            let mut by = Vec::from_iter(covers.map(|op| blame.upholder(op)));
            by.iter_mut().for_each(|op| *op = blame.cause(*op));
            if !affords(1) || by.is_empty() || acting(MarkKind::Delete).next().is_some() {
                continue;
            }
            let at = view.offset_of(stretch.start());
            if let Some(last) = entries.last_mut().filter(|last| last.at == at) {
                last.slots.push(slot.into());
                last.by.extend(by);
            } else if let Some(last) = self.touched.len().checked_sub(1) {
                let next = self.touched.partition_point(|one| one.end() < at.chars).min(last);
                let distance = |&it: &usize| self.touched[it].at.chars.abs_diff(at.chars);
                let part = std::cmp::min_by_key(next, next.saturating_sub(1), distance);
                let (slots, len) = (vec![slot.into()], Size::default());
                entries.push(Entry { kind: KeptKind::NotRestored, slots, at, len, by, part });
            }
        }
        entries.retain(|it| it.slots.iter().any(|slots| !history.char(slots.first()).is_whitespace()));
        entries
    }

    /// What shows of the letters that a later edit's hop wrote for a stretch that should go.
    fn hopped(&self, one: &Touched) -> Vec<Stretch> {
        let (view, slots, nobody) = (self.view, one.stretch.slots, OpSet::EMPTY);
        let is_left = self.taken && one.wrote && !one.deleted && !one.stretch.visible;
        let mut deleters = view.marks().of_kind(one.stretch.marks, slots.start, MarkKind::Delete);
        if !is_left || !deleters.any(|op| view.history.is_claim(op, Aside::Upkeep)) {
            return Vec::new();
        }
        let new = Slots::normalize(slots.each().map(|slot| view.after_hops(slot).into()));
        new.into_iter().flat_map(|new| view.stretches_in(new, &nobody)).filter(|it| it.visible).collect()
    }

    fn departure(&self, one: &Touched, blame: &mut Blame) -> Option<(KeptKind, Vec<Op>)> {
        let (view, stretch, comes) = (self.view, &one.stretch, self.comes(one));
        if if stretch.visible { comes || self.only_parts_lines(one) } else { one.wrote == one.deleted } {
            return None;
        }
        let mut by = Vec::new();
        for slot in [stretch.slots.first(), stretch.slots.last()] {
            // A letter that a hop has written again is back if the new one shows.
            let slot = if comes { view.after_hops(slot) } else { slot };
            let now = comes.then(|| view.fragment(view.point_before(slot).at));
            if now.is_some_and(|it| it.visible()) {
                continue;
            }
            let marking = |kind| view.marks().of_kind(now.map_or(stretch.marks, |it| it.marks()), slot.n, kind);
            let acting = |kind| marking(kind).filter(move |&op| view.acts(kind, op));
            if stretch.visible {
                by.extend(acting(MarkKind::Keep));
                continue;
            }
            by.extend(acting(MarkKind::Delete).filter(|&op| !self.scope.owns(op)));
            if comes {
                by.extend(acting(MarkKind::Cover).filter(|&op| !view.history.softens(op)).map(|op| blame.upholder(op)));
                if view.standing(view.history.writer(slot)) != Standing::InEffect {
                    by.extend(blame.holders(view.history.writer(slot)));
                }
            }
        }
        by.iter_mut().for_each(|op| *op = blame.cause(*op));
        match (comes, stretch.visible) {
            _ if by.is_empty() => None,
            (true, _) => Some((KeptKind::NotRestored, by)),
            (false, true) => Some((KeptKind::NotRemoved, by)),
            (false, false) => Some((KeptKind::AlreadyRemoved, by)),
        }
    }
}

/// What lies between a row of others' words and the next character that shows.
#[derive(Default)]
struct Gap {
    /// The nearest stretch in it that has gone.
    gone: Option<usize>,
    /// Someone had deleted some of that already.
    overwritten: bool,
    /// An original stays away here, or the next character is kept, so the words have a place.
    holds: bool,
    /// The reviewers' choices that have deleted some of it.
    choices: Edits,
}

impl Survey<'_> {
    /// For each cell of a window, whether someone else put it there after the passage before or behind it was begun.
    pub fn later_cells(&self, (window, passages): &(Window, Range<usize>)) -> Vec<bool> {
        let (passages, mut next) = (&self.passages[passages.clone()], 0);
        let mut later = Vec::with_capacity(window.cells.len());
        let (mut known, mut last_written): (_, Option<usize>) = (None, None);
        for (index, cell) in window.cells.iter().enumerate() {
            next += usize::from(passages.get(next).is_some_and(|passage| passage.core.end <= index));
            let inside = passages.get(next).is_some_and(|passage| passage.core.start <= index);
            let near = next.saturating_sub(usize::from(!inside))..passages.len().min(next + 1);
            let key = (cell.writer, near.clone());
            let is_later = match &known {
                Some((same, is_later)) if *same == key => *is_later,
                _ => known.insert((key, passages[near].iter().any(|it| self.is_later(it, cell.writer)))).1,
            };
            later.push(is_later && self.touched(cell).is_none_or(|one| cell.visible && !one.wrote && self.scene.taken));
            if let Some(one) = self.touched(cell) {
                // Whatever is inside the text of one edit came later, if only by a move. Not so what a part of it has passed.
                if let Some(last) = last_written.filter(|&last| one.wrote && window.cells[last].writer == cell.writer)
                    && later[last + 1..index].contains(&false)
                    && !self.scene.view.has_moved_apart(window.cells[last].slot, cell.slot)
                {
                    later[last + 1..index].fill(true);
                }
                last_written = one.wrote.then_some(index);
            }
        }
        later
    }

    /// The rows of others' words that have lost the text on both sides, or the text that they corrected, or that were
    /// being typed while a reviewer deleted the words beside them.
    pub fn stranded(&self, (window, passages): &(Window, Range<usize>), later: &[bool]) -> Vec<Entry> {
        let (mut rows, mut open) = (Vec::<Cells>::new(), false);
        for (index, cell) in
            window.cells.iter().enumerate().filter(|(_, it)| !it.soft && (it.visible || it.part().is_some()))
        {
            match rows.last_mut().filter(|_| open) {
                _ if !later[index] => {}
                Some(row) => row.end = index + 1,
                None => rows.push(index..index + 1),
            }
            open = later[index] && cell.visible;
        }
        let mut changed = None;
        let mut has_changed = |passage: usize| match changed {
            Some((known, has_changed)) if known == passage => has_changed,
            _ => {
                let mut parts = self.scene.touched[self.passages[passage].parts.clone()].iter();
                changed.insert((passage, parts.any(|one| self.scene.has_flipped(one)))).1
            }
        };
        let entry = |row: Cells| {
            // Others' white space gives their words no place.
            let is_passed = |index: usize| later[index] && window.cells[index].char.is_whitespace();
            let cell = |index: usize| Some(&window.cells[index]).filter(|it| !(it.visible && is_passed(index)));
            let gaps = [
                self.gap((0..row.start).rev().filter_map(cell)),
                self.gap((row.end..window.cells.len()).filter_map(cell)),
            ];
            let within = window.cells[row.clone()].iter().flat_map(|cell| self.deleting_choices(cell));
            let choices: Edits = gaps.iter().flat_map(|gap| gap.choices.iter().copied()).chain(within).collect();
            let raced = |op: Op| choices.iter().any(|&it| !self.scene.past.saw(op, it) && !self.scene.past.saw(it, op));
            let own = &self.passages[passages.clone()];
            let next = own.partition_point(|passage| passage.core.end <= row.start);
            let distance =
                |it: &&Traced| it.reach.start.saturating_sub(row.end) + row.start.saturating_sub(it.reach.end);
            let nearest = own[next.saturating_sub(1)..].iter().take(2).min_by_key(distance)?.parts.start;
            let part = gaps.iter().find_map(|gap| gap.gone);
            if let Some(entry) = self.row_entry(window, &row, part.unwrap_or(nearest), raced) {
                return Some(entry);
            }
            let part = part?;
            let passage = self.passage_of(part)?;
            let core = &self.passages[passage].core;
            let corrects = gaps.iter().any(|gap| gap.overwritten) || (core.start < row.start && row.end < core.end);
            let enclosed = gaps.iter().all(|gap| gap.gone.is_some());
            let is_stranded = enclosed || (corrects && !gaps.iter().any(|gap| gap.holds) && has_changed(passage));
            self.row_entry(window, &row, part, |op| !self.scene.is_aware(op)).filter(|_| is_stranded)
        };
        rows.into_iter().take_while(|_| !is_spent()).filter_map(entry).collect()
    }

    fn deleting_choices(&self, cell: &Cell) -> impl Iterator<Item = Op> {
        let deleters = self.scene.view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete);
        deleters.filter(|&op| self.scene.is_choice(op) && self.scene.view.acts(MarkKind::Delete, op))
    }

    /// `None` if it is only white space, or none of its writers `counts`.
    fn row_entry(&self, window: &Window, row: &Cells, part: usize, counts: impl Fn(Op) -> bool) -> Option<Entry> {
        let shown = || window.cells[row.clone()].iter().filter(|cell| cell.visible);
        let mut by: Vec<Op> = shown().filter(|cell| !cell.soft).map(|cell| cell.writer).collect();
        by.dedup();
        if shown().all(|cell| cell.char.is_whitespace()) || !by.iter().any(|&op| counts(op)) {
            return None;
        }
        let mut slots: Vec<Slots> = shown().map(|cell| cell.slot.into()).collect();
        slots.dedup_by(|next, last| last.join(*next));
        let (at, len) = window.extent(row);
        Some(Entry { kind: KeptKind::Stranded, slots, at, len, by, part })
    }

    fn gap<'a>(&self, outwards: impl Iterator<Item = &'a Cell>) -> Gap {
        let (mut gap, mut last) = (Gap::default(), None);
        for cell in outwards.filter(|cell| !cell.soft) {
            spend(1);
            if let Some(one) = self.touched(cell).filter(|_| last != cell.part()) {
                let (goes, comes) = (self.scene.goes(one), self.scene.comes(one));
                gap.holds |= if cell.visible { goes && !self.scene.only_parts_lines(one) } else { comes };
                if goes && !cell.visible {
                    (gap.gone, gap.overwritten) =
                        (gap.gone.or(cell.part()), gap.overwritten || self.scene.is_lost(one));
                }
                last = cell.part();
            }
            if cell.visible {
                break;
            }
            gap.choices.extend(self.deleting_choices(cell));
            gap.choices.dedup();
        }
        gap
    }
}
