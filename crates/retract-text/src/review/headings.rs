//! Marks a paragraph that a revert or an undo leaves under another heading or clause than it was put under.
//!
//! Its writer could not know where it should go then, so its place is a guess.

use std::ops::Range;

use retract_prose::{Rank, is_line_end};

use super::check::Mark;
use super::lens::{Edits, Lens, When};
use super::meter::affords;
use super::scene::{STRETCH_STEPS, Scene, Touched};
use super::window::size_at;
use crate::Why;
use crate::checkout::{Form, Marker, Move, OpSet, Standing, Stretch};
use crate::local::{Op, Slot};
use crate::ranks::Ranks;
use crate::rules::moves_lines;

/// How many slots are read back from a paragraph, and along it.
const MOST_SLOTS: usize = 20_000;
/// So many paragraphs in a row are marked after one place.
const MOST_FOLLOWERS: usize = 32;

static NOBODY: OpSet = OpSet::EMPTY;

impl Scene<'_> {
    /// Only the lines that the edits have brought, and the later ones that directly follow such a place, are looked at.
    pub fn under_other_headings(&self) -> Vec<Mark> {
        let (view, ranks, mut marks) = (self.view, Ranks::new(self.view), Vec::new());
        let graph = &view.history.graph;
        let has_later_work = (0..view.history.chains.len() as u32).any(|chain| self.is_later(chain));
        for (range, edit) in if has_later_work { self.changed_lines() } else { Vec::new() } {
            let lines = self.lines_from(range.start).take_while(|_| affords(STRETCH_STEPS));
            let placed = lines.enumerate().map(|(index, line)| (index, self.later_placer(line.start), line));
            let mut followers = 0..MOST_FOLLOWERS;
            for (index, placer, line) in placed {
                let is_inside = line.start < range.end;
                // A heading that returns takes over the older lines below it too, and what was added after those.
                let rank_at = |offset| ranks.first_from(view.slot_at(offset).1);
                let heading = || (!range.is_empty()).then(|| rank_at(range.start)).filter(|&it| it <= Rank::Title);
                let is_below = || heading().is_some_and(|heading| heading < rank_at(line.start));
                if !is_inside && ((placer.is_none() && !is_below()) || followers.next().is_none()) {
                    break;
                }
                let change_end = |op| graph.op(graph.change_of(view.history.lv(op)).end - 1);
                let when = match placer {
                    Some(op) => When::After(Edits::from_elem(change_end(op), 1)),
                    None if index > 0 || !view.has_moves() => continue,
                    None if self.taken => When::Before(Edits::from_elem(edit, 1)),
                    None => When::After(Edits::from_elem(change_end(edit), 1)),
                };
                let lens = self.lens(when);
                if placer.is_none_or(|_| lens.differs_on(edit))
                    && let Some(cause) = self.other_heading(&ranks, &lens, line.start, placer.is_some())
                {
                    let [start, end] = [line.start, line.end].map(|offset| size_at(view, offset));
                    marks.push(Mark::new(Why::Beside, (start, end - start), vec![placer.unwrap_or(cause)]));
                }
            }
        }
        marks.extend(has_later_work.then(|| self.taken_from_later_moves()).into_iter().flatten());
        marks
    }

    /// The lines that one of the moves has taken out of a later move, which had them with other line ends and is now empty.
    fn taken_from_later_moves(&self) -> impl Iterator<Item = Mark> {
        let view = self.view;
        self.line_moves().filter_map(move |one| {
            let ((at, len), hole) = view.ends_of(&one);
            let beyond = |forward| {
                let ends =
                    view.chars_from(hole.chars, forward).take(MOST_FOLLOWERS).position(|c| !is_line_end(c))? as u32;
                Some(view.slot_at(if forward { hole.chars + ends } else { hole.chars - ends - 1 }).0)
            };
            let is_empty = |it: &Marker| it.bounds.is_some_and(|it| it.opens && it.applies && it.other.is_some());
            let empty = view.markers_between(beyond(false), beyond(true)).into_iter().filter(is_empty);
            let later = empty.map(|it| view.history.writer(it.slot)).find(|op| self.is_later(op.chain))?;
            let line = self.lines_from(at.chars).next().filter(|line| line.start < (at + len).chars)?;
            let [start, end] = [line.start, line.end].map(|offset| size_at(view, offset));
            Some(Mark::new(Why::Beside, (start, end - start), vec![later]))
        })
    }

    fn line_moves(&self) -> impl Iterator<Item = Move> {
        let moves = self.scope.edits.ops.iter().flat_map(|&ops| self.view.moves_of(ops));
        moves.filter(|one| one.parts.first().is_some_and(|part| moves_lines(self.view, part.0)))
    }

    fn is_later(&self, chain: u32) -> bool {
        let held = self.view.history.chain(chain);
        held.edits_text && !self.scope.runs.contains_key(&held.run) && !self.is_old(chain)
    }

    /// Where lines have come or gone, each place with one of the edits that are the cause.
    fn changed_lines(&self) -> Vec<(Range<u32>, Op)> {
        let (view, mut all) = (self.view, Vec::new());
        let has_end = |one: &&Touched| one.stretch.slots.each().any(|slot| is_line_end(view.history.char(slot)));
        for row in self.touched.chunk_by(|one, next| one.end() == next.at.chars) {
            let edits =
                row.iter().filter(has_end).find(|it| self.has_flipped(it)).map(|it| self.scope.edits_behind(view, it));
            let edit = edits.and_then(|edits| edits.first().map(|ops| Op { chain: ops.chain, seq: ops.start }));
            all.extend(edit.map(|edit| (row[0].at.chars..row[row.len() - 1].end(), edit)));
        }
        for one in self.line_moves() {
            let ((at, len), other_end) = view.ends_of(&one);
            let edit = view.history.edit_of(one.op);
            all.extend([(at.chars..(at + len).chars, edit), (other_end.chars..other_end.chars, edit)]);
        }
        all
    }

    /// The lines with words that begin at an offset or later.
    fn lines_from(&self, mut offset: u32) -> impl Iterator<Item = Range<u32>> {
        let view = self.view;
        let passing = move |from: u32, ends: bool| {
            from + view.chars_from(from, true).take(MOST_SLOTS).take_while(|&c| is_line_end(c) == ends).count() as u32
        };
        if view.chars_from(offset, false).next().is_some_and(|c| !is_line_end(c)) {
            offset = passing(offset, false);
        }
        std::iter::from_fn(move || {
            let start = passing(offset, true);
            offset = passing(start, false);
            (start < offset).then_some(start..offset)
        })
    }

    /// The edit by which someone else has since written or moved a line to an offset.
    fn later_placer(&self, offset: u32) -> Option<Op> {
        let (view, history, first) = (self.view, self.view.history, self.view.slot_at(offset).0);
        let markers = view.markers_between(offset.checked_sub(1).map(|left| view.slot_at(left).0), Some(first));
        let opening =
            markers.iter().filter(|it| it.bounds.is_some_and(|it| it.opens && it.applies && it.other.is_none()));
        let ops = opening.map(|it| it.slot).chain([first]).map(|slot| history.writer(slot));
        ops.filter(|op| self.is_later(op.chain)).max_by(|a, b| history.by_age(a, b))
    }

    /// What has given the line at an offset another line above it in the outline than it had in some version. That is a
    /// move, or `also_by_text` an edit that wrote or deleted such a line.
    fn other_heading(&self, ranks: &Ranks, lens: &Lens, offset: u32, also_by_text: bool) -> Option<Op> {
        let (view, history, first) = (self.view, self.view.history, self.view.slot_at(offset).0);
        let rank = ranks.first_from(view.point_before(first));
        let stretches = view.stretches(view.point_before(first), false, &NOBODY);
        let slots = stretches.flat_map(|it| it.slots.each().rev().map(move |slot| (slot, it)));
        let showed = |slot: Slot, stretch: &Stretch| {
            let is_written = lens.standing(history.writer(slot)) == Standing::InEffect;
            view.marks().shows(stretch.marks, slot.n, is_written, |kind, op| lens.acts(kind, op))
        };
        // A line end that is taken back, and was so then, would make a title of the words beside it.
        let slots = slots.take_while(|_| affords(1)).filter(|(slot, it)| {
            it.writer == Standing::InEffect || it.visible || it.form == Form::Marker || showed(*slot, it)
        });
        // The moves whose text the walk is in, and the line that it is reading: its end, its letters, and who saw them.
        let (mut inside, mut end, mut line, mut seen) = (Vec::new(), None::<Slot>, Vec::new(), [false; 2]);
        let mut has_left = None;
        for (slot, stretch) in slots.take(MOST_SLOTS) {
            let (writer, c) = (history.writer(slot), history.char(slot));
            let is_marker = stretch.form == Form::Marker;
            let marker = (is_marker && lens.differs_on(writer)).then(|| view.marker(slot)).flatten();
            if marker.is_some() || (stretch.form == Form::Text && is_line_end(c)) {
                let text = String::from_iter(line.drain(..).rev());
                let [now, then] = std::mem::take(&mut seen);
                if !text.trim().is_empty() && ranks.of(&text, end) < rank {
                    let by_text = (also_by_text && now != then).then_some(writer);
                    if now || by_text.is_some() {
                        return has_left.or(inside.last().copied().filter(|_| now)).or(by_text);
                    }
                }
                end = Some(slot);
            }
            match marker.and_then(|it| Some((it.bounds, it.role.filter(|role| moves_lines(view, role.1))?.1))) {
                Some((None, opening)) if ranks.first_from(view.point_after(opening)) < rank => return Some(writer),
                Some((Some(bounds), _)) if !bounds.opens => inside.push(writer),
                Some((Some(_), _)) => has_left = has_left.or(inside.pop().is_none().then_some(writer)),
                _ if stretch.form == Form::Text && !is_line_end(c) => {
                    let showed = showed(slot, &stretch);
                    seen = [seen[0] || stretch.visible, seen[1] || showed];
                    line.extend((stretch.visible || showed).then_some(c));
                }
                _ => {}
            }
        }
        let is_heading = seen[0] && ranks.of(&String::from_iter(line.into_iter().rev()), end) < rank.min(Rank::Text);
        has_left.or(inside.last().copied()).filter(|_| is_heading)
    }
}
