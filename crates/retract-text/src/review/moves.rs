//! Moves for reviewers: each as one passage, and marks where text is not where its mover or its writer meant it to be.

use retract_prose::{clause_number, is_line_end};

use super::check::Mark;
use super::choices::Decision;
use super::lens::{Past, holds};
use super::meter::{affords, spend};
use super::scene::{STRETCH_STEPS, Scene};
use crate::checkout::{Fate, Form, MarkKind, Move, OpSet, Standing, View};
use crate::local::{Effect, Link, Op, Operation, Ops, Slot, Slots, Target};
use crate::{Passage, Size, Why};

/// A line's number is looked for in this many of its characters.
const NUMBER_REACH: usize = 48;

impl View<'_> {
    fn offset_at(self, slot: Slot) -> Size {
        self.offset_of(self.point_before(slot))
    }

    /// The offset and the length of a move's text as it stands now, and the offset of the move's other end.
    pub(crate) fn ends_of(self, one: &Move) -> ((Size, Size), Size) {
        let to = self.offset_at(one.to);
        let Some((&(first, first_end), &(_, last_end))) = one.parts.first().zip(one.parts.last()) else {
            return ((to, Size::default()), to);
        };
        let at = self.offset_at(first);
        if one.fate == Fate::Applied {
            return ((at, to - at), self.offset_at(first_end));
        }
        // Later moves may have parted its markers.
        let end = [last_end, first_end].map(|slot| self.offset_at(slot)).into_iter().find(|end| *end >= at);
        ((at, end.unwrap_or(at) - at), to)
    }

    /// Adds a passage for each of some moves. It takes in those that only give its lines new numbers or blank lines.
    pub(super) fn with_moves(self, mut passages: Vec<(Passage, &[Ops])>, moves: Vec<Move>) -> Vec<Passage> {
        let mut all = Vec::new();
        for one in moves.iter().rev().filter(|one| self.standing(one.op) != Standing::Withdrawn) {
            let ((at, len), other_end) = self.ends_of(one);
            let from = passages.partition_point(|(passage, _)| passage.at < at);
            let until = passages.partition_point(|(passage, _)| passage.at <= at + len);
            // In the change that pastes it, the text had been cut, so what the new number replaced is read from its edits.
            let change = self.history.graph.change_of(self.history.lv(one.op));
            for (passage, edits) in passages[from..until].iter_mut().filter(|(it, _)| it.original.is_empty()) {
                let ops = edits.iter().flat_map(|ops| (ops.start..ops.end).map(|seq| Op { chain: ops.chain, seq }));
                for op in ops.filter(|&op| change.contains(&self.history.lv(op)) && !self.history.is_aside(op)) {
                    self.history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| {
                        if let Effect::Delete(slots) = effect {
                            self.history.spell(slots, &mut passage.original);
                        }
                    });
                }
            }
            let is_its = |(passage, _): &mut (Passage, _)| {
                passage.at + passage.len <= at + len
                    && passage.reverted == (one.fate == Fate::Resting)
                    && self.only_renumbers(passage, at + len)
            };
            let inner: Vec<_> = passages.extract_if(from..until, is_its).collect();
            let spell = |side: fn(&Passage) -> &str| {
                let (mut text, mut done) = (String::new(), at.chars as usize);
                for (passage, _) in &inner {
                    text += &(self.slice(done..passage.at.chars as usize) + side(passage));
                    done = (passage.at + passage.len).chars as usize;
                }
                text + &self.slice(done..(at + len).chars as usize)
            };
            let edits = inner.iter().flat_map(|(_, edits)| *edits).copied();
            // The ends that the last line lacked may have been written before its edit.
            let first = self.history.graph.op(change.start);
            let padding = self.history.fits_end(first).then(|| Ops::from(first));
            let edits = edits.chain([self.history.whole_edits(one.op.into())]).chain(padding);
            all.push(Passage {
                id: self.history.passage_id(&Ops::normalize(edits)),
                at,
                len,
                original: spell(|passage| &passage.original),
                written: spell(|passage| &passage.written),
                present: spell(|passage| &passage.present),
                reverted: one.fate == Fate::Resting,
                own: inner.iter().flat_map(|(passage, _)| passage.own.iter().copied()).collect(),
                contested: false,
                readings: None,
                moved_from: Some(other_end),
                accepted_by: None,
                accepted_part: None,
            });
        }
        all.extend(passages.into_iter().map(|(passage, _)| passage));
        all.sort_by_key(|passage| passage.at);
        all
    }

    /// Whether a passage that nobody contests changes only blanks, or the number of a line that starts before `end`.
    fn only_renumbers(self, passage: &Passage, end: Size) -> bool {
        let before: Vec<char> =
            self.chars_from(passage.at.chars, false).take(NUMBER_REACH).take_while(|&c| !is_line_end(c)).collect();
        let is_number = |text: &str| {
            let after = self.chars_from((passage.at + passage.len).chars, true).take(NUMBER_REACH);
            let line: Vec<char> = before.iter().rev().copied().chain(text.chars()).chain(after).collect();
            clause_number(&line).is_some_and(|number| before.len() + text.trim_end().chars().count() <= number.end)
        };
        let sides = [&passage.original, &passage.written];
        !passage.contested
            && (sides.iter().all(|text| text.trim().is_empty())
                || (passage.at < end && sides.iter().all(|text| is_number(text))))
    }

    fn mark_move(self, one: &Move, by: Vec<Op>) -> Mark {
        out_of_place(self.ends_of(one).0, by)
    }

    /// The moves that are skipped, and those that took text from another that was made at the same time.
    pub(super) fn crossed_moves(self) -> Vec<Mark> {
        let past = Past::new(self);
        let mut marks: Vec<Mark> = self.skipped_moves().iter().map(|one| self.mark_move(one, vec![one.op])).collect();
        for (loser, winner) in self.overtaken(|_, fate| fate == Fate::Applied) {
            if !past.includes(winner.op, loser) && !past.includes(loser, winner.op) {
                marks.push(self.mark_move(&winner, vec![loser, winner.op]));
            }
        }
        marks
    }

    /// What others typed in a copy as it became a move, and text that was moved into what others were deleting.
    pub(super) fn stranded_by_moves(self) -> Vec<Mark> {
        let (history, past, mut marks) = (self.history, Past::new(self), Vec::new());
        for one in self.applied_moves() {
            let Ops { chain, start, .. } = history.whole_edits(one.op.into());
            for effect in history.effects(Op { chain, seq: start }) {
                let Effect::Target(Link::Restates, half) = *effect else { continue };
                marks.extend(history.targets[half as usize].edits.iter().flat_map(|&ops| self.typed_in(ops)));
            }
            let deleter = |slot: Slot, forward| {
                let from = if forward { self.point_after(slot) } else { self.point_before(slot) };
                let text = self.stretches(from, forward, &NOTHING).find(|stretch| stretch.form == Form::Text)?;
                let slot = if forward { text.slots.first() } else { text.slots.last() };
                let raced = |&op: &Op| !past.includes(op, one.op) && !past.includes(one.op, op);
                let deleters = self.marks().of_kind(text.marks, slot.n, MarkKind::Delete).filter(|_| !text.visible);
                deleters
                    .filter(|&op| self.standing(op) == Standing::InEffect)
                    .filter(raced)
                    .min_by(|a, b| history.by_age(a, b))
            };
            let before = one.parts.first().and_then(|part| deleter(part.0, false));
            if let Some(deleter) = before.filter(|&op| deleter(one.to, true) == Some(op)) {
                marks.push(self.mark_move(&one, vec![deleter, one.op]));
            }
        }
        marks.retain(|mark| !self.quote(mark).trim().is_empty());
        marks
    }

    /// What shows among the text that some withdrawn edits wrote.
    fn typed_in(self, edits: Ops) -> Option<Mark> {
        let own =
            (edits.start..edits.end).map(|seq| Op { chain: edits.chain, seq }).filter(|&op| !self.history.is_aside(op));
        let mut written = own.map(|op| self.history.written(op.into())).filter(|slots| !slots.is_empty());
        let first = written.next()?;
        let (at, last) = (self.offset_at(first.first()), written.next_back().unwrap_or(first).last());
        let end = Some(self.offset_of(self.point_after(last))).filter(|end| *end > at)?;
        let mut by = Vec::new();
        self.each_visible(at.chars..end.chars, |slots| by.extend(slots.each().map(|slot| self.history.writer(slot))));
        Some(out_of_place((at, end - at), by))
    }
}

fn out_of_place(extent: (Size, Size), by: Vec<Op>) -> Mark {
    Mark { moved: true, ..Mark::new(Why::Merged, extent, by) }
}

static NOTHING: OpSet = OpSet::EMPTY;

impl Scene<'_> {
    /// Spares the moves whose revert gave rise to one of [`Self::move_marks`].
    pub fn keeping_moves(&self, mark: &Mark) -> Vec<Decision> {
        let (view, history, scope) = (self.view, self.view.history, &self.scope.edits);
        let mut own: Vec<Op> = scope.ops.iter().flat_map(|&ops| view.moves_of(ops)).map(|one| one.op).collect();
        own.sort_by(|a, b| history.by_age(a, b));
        let is_marked = |op: &Op| mark.by.contains(op);
        let overtaken = view.overtaken(|op, _| scope.holds(op)).into_iter().filter(|(_, later)| is_marked(&later.op));
        let mut spared: Vec<Op> = overtaken.map(|(own, _)| own).collect();
        if view.skipped_moves().iter().any(|one| is_marked(&one.op)) {
            // With all of them back it is not skipped, so leave out each that it can do without.
            spared = own.clone();
            for op in own {
                let in_effect =
                    |other| (other != op && spared.contains(&other)) || view.standing(other) == Standing::InEffect;
                if !view.skipped_if(in_effect).iter().any(is_marked) {
                    spared.retain(|&other| other != op);
                }
            }
        }
        let keep = |op: Op| {
            let edits =
                Target { run: history.chain(op.chain).run, edits: [history.whole_edits(op.into())].into(), own: false };
            let revert = self.targets.iter().find(|target| holds(view, target, op))?.clone();
            Some(Decision {
                operation: Operation::default(),
                links: vec![(Link::Spares, edits), (Link::While, revert)],
            })
        };
        spared.into_iter().filter_map(keep).collect()
    }

    /// Where someone moved the edits' text over other words, so that the revert leaves neither.
    pub fn emptied_by_moves(&self) -> Vec<Mark> {
        let (view, history) = (self.view, self.view.history);
        let has_words = |slots: Slots| slots.each().any(|slot| !history.char(slot).is_whitespace());
        let emptied = |one: Move| {
            let (at, len) = view.ends_of(&one).0;
            let blanks = |forward| view.chars_from(at.chars, forward).take_while(|c| c.is_whitespace()).count() as u32;
            let (start, end) = (at.chars - blanks(false), at.chars + blanks(true));
            if end < (at + len).chars || self.scope.owns(one.op) || self.is_aware(one.op) {
                return None;
            }
            let inside = &self.touched[self.touched.partition_point(|it| it.at < at)..];
            let mut inside = inside.iter().take_while(|it| it.at <= at + len);
            inside.find(|it| it.wrote && self.has_flipped(it) && has_words(it.stretch.slots))?;
            let is_movers = |&op: &Op| {
                history.chain(op.chain).run == history.chain(one.op.chain).run
                    && view.standing(op) == Standing::InEffect
            };
            let fragments = view.fragments_in(start..end).map(|(_, it)| it).inspect(|_| spend(1));
            fragments
                .filter(|it| it.form() == Form::Text && !it.visible() && !self.scope.named.wrote(it.slots.first()))
                .filter(|it| {
                    view.marks().of_kind(it.marks(), it.slots.start, MarkKind::Delete).any(|op| is_movers(&op))
                })
                .any(|it| has_words(it.slots))
                .then(|| Mark::new(Why::Unread, (at, Size::default()), vec![one.op]))
        };
        let moves = if self.taken { view.applied_moves() } else { Vec::new() };
        moves
            .into_iter()
            .take_while(|_| affords(STRETCH_STEPS))
            .filter_map(emptied)
            .chain(self.deleted_after_moves())
            .collect()
    }

    /// Where the text of a move would be back, if someone had not deleted all of it at its new place.
    fn deleted_after_moves(&self) -> impl Iterator<Item = Mark> {
        let view = self.view;
        let own = self.scope.edits.ops.iter().flat_map(move |&ops| view.moves_of(ops));
        own.filter(|one| self.taken && one.fate == Fate::Resting && affords(STRETCH_STEPS)).filter_map(move |one| {
            let (at, len) = view.ends_of(&one).0;
            view.chars_from(at.chars, true).take(len.chars as usize).all(char::is_whitespace).then_some(())?;
            let mut inside = view.stretches(view.point_after(one.parts.first()?.0), true, &NOTHING);
            let text = inside.find(|it| it.form == Form::Text)?;
            let cuts = view.marks().of_kind(text.marks, text.slots.start, MarkKind::Delete);
            let by = Vec::from_iter(cuts.filter(|&op| view.acts(MarkKind::Delete, op) && !self.is_aware(op)));
            (!by.is_empty()).then(|| Mark::new(Why::Unread, (at, Size::default()), by))
        })
    }

    /// The moves that are skipped because the edits stand as they do, and their text that later moves keep elsewhere.
    pub fn move_marks(&self) -> Vec<Mark> {
        let (view, scope) = (self.view, &self.scope.edits);
        if scope.ops.iter().all(|&ops| view.moves_of(ops).is_empty()) {
            return Vec::new();
        }
        let mut skipped = view.skipped_moves();
        if !skipped.is_empty() {
            let otherwise = view
                .skipped_if(|op| if scope.holds(op) { self.taken } else { view.standing(op) == Standing::InEffect });
            skipped.retain(|one| !otherwise.contains(&one.op));
        }
        let mut marks: Vec<Mark> = skipped.iter().map(|one| view.mark_move(one, vec![one.op])).collect();
        for (own, later) in view.overtaken(|op, _| scope.holds(op)) {
            if !scope.holds(later.op) && !self.past.includes(own, later.op) && !self.is_aware(later.op) {
                marks.push(view.mark_move(&later, vec![later.op]));
            }
        }
        marks
    }
}
