//! Where soft spaces go, so that no revert joins two words.

use smallvec::SmallVec;

use super::gaps::{origins_after, origins_of};
use super::sight::{LONGEST_WORD, Sight, State};
use super::window::{Cell, Window};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Standing, View, takes_space_after, takes_space_before, would_touch};
use crate::local::{Aside, Effect, Link, Op, Operation, Origins, Slot, Slots};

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
        // As the child of a word's first letter, and not its sibling, it would come after a key that races that.
        let word =
            origins.right.filter(|next| self.leads && sight.is_own(next.chain)).map(|it| origins_of(sight.view, it));
        Operation::soft_space(match word.filter(|word| !word.replaces && word.left == origins.left) {
            Some(word) => Origins { replaces: true, ..word },
            None => Origins { lean: u16::from(!self.leads), ..origins },
        })
    }
}

/// An edit of more than a key. A reviewer may be taking back the passage that it is in, and with that only what its run
/// had done before. So it sets its words apart from that as from anyone else's.
#[derive(Clone, Copy)]
pub(super) struct Rewrite {
    edit: Op,
    written: Slots,
}

impl Rewrite {
    pub fn of(sight: Sight, edit: Op) -> Option<Self> {
        let written = sight.view.history.written(edit.into());
        let deletes = sight.view.history.effects(edit).iter().any(|effect| matches!(effect, Effect::Delete(_)));
        (written.len() > 1 || deletes).then_some(Self { edit, written })
    }
}

/// The soft spaces that are missing where this run's words meet other text, and where it has deleted a separator.
pub(super) fn missing(sight: Sight, window: &Window, rewrite: Option<Rewrite>) -> SmallVec<[Space; 2]> {
    let plain = Reader { sight, window, rewrite: None, is_wary: false };
    let mut spaces = plain.missing();
    if window.cells.iter().any(|cell| cell.form == Form::Marker) {
        spaces.extend(plain.among_markers());
    }
    let (reader, wary) = (Reader { rewrite, ..plain }, Reader { is_wary: true, ..plain });
    let is_earlier = |cell: &Cell| match cell.state {
        State::Taken => reader.could_show(cell),
        _ => sight.is_own(cell.slot.chain) && !reader.wrote(cell),
    };
    let is_unsure = |cell: &Cell| plain.holds(cell) != wary.holds(cell);
    // The two differ only about text that a revert has brought back, and about claims that need something.
    let may_be_unsure = |stretch: &&[Cell]| {
        let (view, Cell { marks, slot, .. }) = (sight.view, stretch[0]);
        view.marks().live(marks).any(|mark| match mark.kind {
            MarkKind::Delete => view.standing(mark.op(slot.n)) == Standing::Reverted,
            MarkKind::Keep => sight.is_own(mark.chain) && view.history.bonds(mark.op(0)).next().is_some(),
            _ => false,
        })
    };
    let stretches = window.cells.chunk_by(|a, b| a.stretch == b.stretch);
    let further = [
        (rewrite.is_some() && window.cells.iter().any(is_earlier)).then_some(&reader),
        stretches.filter(may_be_unsure).flatten().any(is_unsure).then_some(&wary),
    ];
    for space in further.into_iter().flatten().flat_map(Reader::missing) {
        spaces.extend(spaces.iter().all(|known| known.after != space.after).then_some(space));
    }
    spaces
}

/// Reads a window for the whole run, or for one edit of it.
struct Reader<'a> {
    sight: Sight<'a>,
    window: &'a Window,
    rewrite: Option<Rewrite>,
    /// It does not count on text that a third run's revert or undo would take from this one.
    is_wary: bool,
}

impl Reader<'_> {
    fn missing(&self) -> SmallVec<[Space; 2]> {
        let (cells, mut spaces) = (&self.window.cells, SmallVec::new());
        let (mut last, mut could_show) = (None, false);
        for (index, cell) in cells.iter().enumerate() {
            // Only an edit of the run tells the cells of a stretch apart.
            let goes_on = cells[..index].last().is_some_and(|left| {
                left.stretch == cell.stretch
                    && !(left.elides || cell.elides)
                    && (self.rewrite.is_none() || !(cell.state == State::Taken || self.sight.is_own(cell.slot.chain)))
            });
            could_show = if goes_on { could_show } else { self.could_show(cell) };
            let left = if could_show { last.replace(index) } else { None };
            let is_alike =
                goes_on && (cell.marks == 0 || self.sight.view.marks().live(cell.marks).all(|it| it.step == 0));
            if let Some(space) = left.filter(|_| !is_alike).and_then(|left| self.space_between(left, index)) {
                spaces.push(space);
            }
        }
        spaces
    }

    /// A separator that we have deleted beside a marker needs its own space, which goes where a move takes it.
    fn among_markers(&self) -> impl Iterator<Item = Space> {
        let cells = &self.window.cells;
        let shown = cells.iter().enumerate().filter(|(_, cell)| cell.shows()).map(|(index, _)| index);
        let gaps = shown
            .clone()
            .zip(shown.clone().skip(1))
            .filter(|&(left, right)| !would_touch(cells[left].char, cells[right].char));
        // A gap at an end of the text has one side only.
        let first = shown.clone().next().filter(|_| self.window.starts_text).map(|first| &cells[..first]);
        let last = &cells[cells.iter().rposition(Cell::shows).map_or(0, |last| last + 1)..];
        let gaps = first.into_iter().chain(gaps.map(|(left, right)| &cells[left + 1..right])).chain([last]);
        let with_markers = gaps.filter(|gap| gap.iter().any(|cell| cell.form == Form::Marker));
        with_markers.flat_map(|gap| gap.split(|cell| cell.form == Form::Marker)).filter_map(|piece| {
            let blank = piece.iter().find(|cell| cell.state == State::Taken && cell.char.is_whitespace())?;
            let has_one = piece.iter().any(|cell| cell.form == Form::Ready && self.wrote(cell));
            (!has_one).then_some(Space { after: blank.slot, leads: false })
        })
    }

    fn is_ours(&self, op: Op) -> bool {
        self.sight.is_own(op.chain) && self.rewrite.is_none_or(|rewrite| op.seq >= rewrite.edit.seq)
    }

    fn wrote(&self, cell: &Cell) -> bool {
        self.sight.is_own(cell.slot.chain) && self.rewrite.is_none_or(|rewrite| cell.slot.n >= rewrite.written.start)
    }

    fn time_if_ours(&self, op: Op) -> Option<u32> {
        self.is_ours(op).then(|| self.sight.clock(op))
    }

    /// Whether a cell is text that shows, or could while we stand.
    fn could_show(&self, cell: &Cell) -> bool {
        let sight = self.sight;
        // What the window leaves out may.
        (cell.elides && self.rewrite.is_none() && !cell.shows())
            || cell.form == Form::Text
                && match cell.state {
                    State::Own | State::Shown => true,
                    State::Returnable => !sight.covers_for_sure(cell.marks),
                    State::Taken if self.rewrite.is_some() => {
                        !sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).any(|op| self.is_ours(op))
                    }
                    State::Taken | State::Dead => false,
                }
    }

    /// Whether we wrote or hold a cell, so that it can outlast the text beside it.
    fn holds(&self, cell: &Cell) -> bool {
        let view = self.sight.view;
        let stands = || cell.shows() || view.standing(view.history.writer(cell.slot)) == Standing::InEffect;
        // An undo would take it away.
        let is_restored = || {
            let mut deleters = view.marks().live_of_kind(cell.marks, cell.slot.n, MarkKind::Delete);
            cell.shows() && deleters.any(|op| view.standing(op) == Standing::Reverted)
        };
        let is_sure = |op: Op| !view.history.bonds(op).any(|it| matches!(it, Effect::Op(Link::Needs, _)));
        // So would one of a deletion that the claim does not excuse.
        let excuses_all = |op: Op| {
            let mut deleters = view.marks().live_of_kind(cell.marks, cell.slot.n, MarkKind::Delete);
            deleters.all(|it| {
                view.standing(it) != Standing::Reverted || view.history.effects(op).contains(&Effect::Excuse(it))
            })
        };
        let keeps = |op: Op| self.is_ours(op) && (!self.is_wary || (is_sure(op) && excuses_all(op)));
        (self.wrote(cell) && stands() && !(self.is_wary && is_restored()))
            || self.sight.markers(cell.marks, 0, MarkKind::Keep).any(keeps)
    }

    /// Only a revert of the import can hide such a cell without leaving a soft space, and that revert writes its own.
    fn is_firm(&self, cell: &Cell) -> bool {
        let view = self.sight.view;
        cell.shows()
            && view.history.run_of(cell.slot.chain).opening.role == Role::Import
            && view.marks().hiders(cell.marks, cell.slot.n).all(|(_, op)| view.standing(op) == Standing::Absent)
    }

    /// When we last hid a separator among some cells. A soft space that we have pinned is one.
    fn parted_at(&self, between: &[Cell]) -> Option<u32> {
        let (sight, view) = (self.sight, self.sight.view);
        let removed_at = |cell: &Cell| {
            let is_slip = |kind| cell.is_soft() && kind == MarkKind::Delete && sight.is_own(cell.slot.chain);
            let hiders = view.marks().live_hiders(cell.marks, cell.slot.n);
            let acting = hiders.filter(|&(kind, op)| !is_slip(kind) && view.acts(kind, op));
            acting.filter_map(|(_, op)| self.time_if_ours(op)).max()
        };
        let separators =
            between.iter().filter(|cell| !retract_prose::is_letter(cell.char) && cell.form != Form::Marker);
        separators.filter_map(removed_at).max()
    }

    /// The space that is missing between two cells that could show, with none between them that could.
    fn space_between(&self, before: usize, index: usize) -> Option<Space> {
        let (sight, cells) = (self.sight, &self.window.cells);
        let (left, right, between) = (&cells[before], &cells[index], &cells[before + 1..index]);
        let are_alike = || {
            left.state == right.state
                && self.wrote(left) == self.wrote(right)
                && (left.marks | right.marks == 0
                    || sight.are_marked_alike((left.marks, left.slot.n), (right.marks, right.slot.n)))
        };
        if between.is_empty() && (left.elides || are_alike()) {
            return None;
        }
        let is_firm = (!takes_space_after(left.char) && self.is_firm(left))
            || (!takes_space_before(right.char) && self.is_firm(right));
        // What its author erased comes back with a Ctrl-Z.
        let is_erased =
            |cell: &Cell| cell.state == State::Dead && cell.form == Form::Text && !sight.is_own(cell.slot.chain);
        let is_firm = is_firm && !between.iter().any(is_erased) && !self.ends_new_spelling(before);
        let has_one = |cell: &Cell| cell.is_soft() && (cell.form == Form::Ready || cell.shows()) && self.wrote(cell);
        let sides = [self.window.shown_before(before + 1), self.window.shown_from(index)];
        let would_show = !between.iter().any(Cell::shows)
            && matches!(sides, [Some(left), Some(right)] if would_touch(cells[left].char, cells[right].char));
        if is_firm || between.iter().any(has_one) || would_show {
            return None;
        }
        let ours = [left, right].map(|cell| self.holds(cell));
        // A cell at the edge of what is left out may be in the middle of a word.
        let may_race = || {
            ours[1]
                && right.shows()
                && !self.wrote(right)
                && takes_space_after(left.char)
                && self.ends_new_spelling(before)
        };
        if (left.elides && !ours[1] && !right.shows()) || !(self.is_needed(left, right, ours, between) || may_race()) {
            return None;
        }
        if ours[0] && self.awaits_its_space(left, right) {
            return None;
        }
        // A space here would part a changed value, whose first letters lie beyond those of another spelling.
        let word = cells[..index].iter().rev().take_while(|cell| !(cell.shows() && cell.char.is_whitespace()));
        let is_earlier_letter = |cell: &Cell| {
            cell.form == Form::Text && retract_prose::is_letter(cell.char) && sight.is_spelt_with(cell.slot, right.slot)
        };
        if right.char == '-' && word.take(LONGEST_WORD).any(is_earlier_letter) {
            return None;
        }
        let last_shown = between.iter().rposition(Cell::shows).filter(|_| !ours[0]);
        let after =
            if ours[1] || left.elides { index - 1 } else { last_shown.map_or(before, |shown| before + 1 + shown) };
        // Whoever types before the one word that ours replaces types before ours.
        let is_of_word = |cell: &Cell| {
            !cell.shows() && !cell.elides && (cell.is_soft() || (cell.form == Form::Text && !cell.char.is_whitespace()))
        };
        let replaces_word = ours[1] && left.char.is_whitespace() && !left.elides && between.iter().all(is_of_word);
        // What is typed between a hidden word and one that shows belongs to the second.
        let leads = ours[1] || (!left.shows() && right.shows() && !right.char.is_whitespace());
        Some(Space { after: cells[if replaces_word { before } else { after }].slot, leads })
    }

    /// Whether a cell ends a word that we wrote in the place of a whole one, as someone else may be doing too.
    fn ends_new_spelling(&self, last: usize) -> bool {
        let word = self.window.cells[..=last].rsplit(|cell| cell.shows() && cell.char.is_whitespace()).next();
        let mut text = word.into_iter().flatten().filter(|cell| cell.shows() || cell.state == State::Taken).peekable();
        self.window.cells[last].state == State::Own
            && text.peek().is_some_and(|first| first.state == State::Taken)
            && text.all(|cell| cell.state != State::Shown && !cell.char.is_whitespace())
    }

    /// Whether our last key goes on with letters that were typed against a word which a colleague has since erased. Our own
    /// space is still to come, and would double one that showed before their new word.
    fn awaits_its_space(&self, left: &Cell, right: &Cell) -> bool {
        let (sight, key) = (self.sight, self.sight.view.history.writer(left.slot));
        let is_last =
            self.window.shown_before(self.window.gap.start).is_some_and(|it| self.window.cells[it].slot == left.slot);
        let are_words = !left.char.is_whitespace() && !right.char.is_whitespace();
        (left.state, right.state) == (State::Own, State::Returnable) && are_words && is_last && {
            let row = sight.row(key, sight.offset_of(sight.view.history.written(key.into()).first()));
            !sight.deletes(row.first) && sight.went_during(row, right)
        }
    }

    fn is_needed(&self, left: &Cell, right: &Cell, ours: [bool; 2], between: &[Cell]) -> bool {
        let (sight, parted_at) = (self.sight, || {
            let is_unknown = self.rewrite.is_none() && (left.shows() || right.shows());
            if is_unknown && between.iter().any(|cell| cell.elides) { Some(u32::MAX) } else { self.parted_at(between) }
        });
        // Whoever came to a seam later has set it apart, or has meant the two sides to be one word.
        let is_after = |time: Option<u32>, other: &Cell| {
            sight.touches(other.slot, other.marks).iter().all(|touch| Some(sight.clock(touch.op)) < time)
        };
        let came_later = |ours: &Cell, other: &Cell| {
            let claimed = sight.markers(ours.marks, 0, MarkKind::Keep).filter_map(|op| self.time_if_ours(op)).max();
            parted_at().is_some()
                || is_after(self.time_if_ours(sight.view.history.writer(ours.slot)).max(claimed), other)
        };
        let never_met = |one: &Cell, other: &Cell| {
            !other.shows()
                && sight.touches(other.slot, other.marks).iter().any(|touch| !touch.shows_it)
                && is_after(Some(sight.written_at(one.slot) + 1).max(parted_at()), other)
        };
        let is_one_word = !(left.shows() && right.shows()) && sight.view.are_one_value(left.slot, right.slot);
        match ours {
            _ if is_one_word && parted_at().is_none() => false,
            [true, false] if self.rewrite.is_some() => takes_space_after(left.char) && came_later(left, right),
            // The next key goes between this character and the space, so only the end of a line needs none.
            [true, false] => !retract_prose::is_line_end(left.char) && came_later(left, right),
            [false, true] => takes_space_before(right.char) && came_later(right, left),
            [false, false] => parted_at().is_some(),
            [true, true] => {
                // Another run's soft space goes with that run.
                let is_borrowed = |cell: &Cell| cell.is_soft() && cell.shows() && !sight.is_own(cell.slot.chain);
                takes_space_after(left.char)
                    && (never_met(left, right) || never_met(right, left) || between.iter().any(is_borrowed))
            }
        }
    }
}

impl View<'_> {
    /// Whether some run has made one value of two slots: it kept one, and kept or wrote the other.
    fn are_one_value(&self, left: Slot, right: Slot) -> bool {
        let history = self.history;
        let keeps = |slot: Slot| {
            let marks = self.fragment(self.point_before(slot).at).marks();
            let is_real = |op: &Op| matches!(self.standing(*op), Standing::InEffect | Standing::Reverted);
            self.marks().of_kind(marks, slot.n, MarkKind::Keep).filter(is_real)
        };
        [(left, right), (right, left)].into_iter().any(|(kept, other)| {
            let mut values = keeps(kept).filter(|&op| history.is_claim(op, Aside::Value) || !history.is_aside(op));
            // Not so if someone deleted the first before the run went on to write the other.
            let deleters = || {
                self.marks().live_of_kind(self.fragment(self.point_before(kept).at).marks(), kept.n, MarkKind::Delete)
            };
            let wrote = |op: Op| {
                let between = history.clock(op)..history.clock(history.writer(other));
                history.chain(op.chain).run == history.chain(other.chain).run
                    && !deleters()
                        .any(|one| self.standing(one) == Standing::InEffect && between.contains(&history.clock(one)))
            };
            // A claim on a word that its run has deleted whole only keeps the scraps away.
            let is_deleted = |op: Op, slot: Slot| {
                let marks = self.fragment(self.point_before(slot).at).marks();
                self.marks().live_of_kind(marks, slot.n, MarkKind::Delete).any(|one| {
                    history.chain(one.chain).run == history.chain(op.chain).run
                        && matches!(self.standing(one), Standing::InEffect | Standing::Reverted)
                        && history.clock(one) < history.clock(op)
                })
            };
            let leaves_some = |op: Op| {
                let sight = Sight::of(*self, history.chain(op.chain).run);
                sight.kept(op).flat_map(Slots::each).any(|slot| !is_deleted(op, slot))
            };
            // Nor if another run had deleted the other by then.
            let had_gone = |op: Op| {
                let marks = self.fragment(self.point_before(other).at).marks();
                self.marks().live_of_kind(marks, other.n, MarkKind::Delete).any(|one| {
                    history.chain(one.chain).run != history.chain(op.chain).run
                        && self.standing(one) == Standing::InEffect
                        && history.clock(one) < history.clock(op)
                })
            };
            values.any(|op| (wrote(op) && leaves_some(op) && !had_gone(op)) || keeps(other).any(|one| one == op))
        })
    }
}
