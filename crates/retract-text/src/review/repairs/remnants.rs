//! Marks the words that were typed into a paragraph while someone deleted it, and are now all that is left of it.

use retract_prose::is_line_end;

use super::lines::{deleters, is_erased};
use super::strip::{Shows, cells_from};
use crate::Why;
use crate::checkout::{Form, MarkKind, View};
use crate::local::Op;
use crate::review::check::Mark;
use crate::review::lens::Past;
use crate::review::meter::affords;
use crate::review::window::size_at;

/// How much of a line is read, and of the hidden text at each of its ends.
const LONGEST_LINE: usize = 20_000;
const MOST_HIDDEN: usize = 2_000;

impl View<'_> {
    /// The mark of the line at an offset, if it is such a remnant.
    pub(in crate::review) fn remnant(self, past: &Past, offset: u32) -> Option<Mark> {
        let (history, run) = (self.history, |op: Op| self.history.chain(op.chain).run);
        let count = |from, forward, passes: fn(char) -> bool| {
            self.chars_from(from, forward).take(LONGEST_LINE).take_while(|&c| passes(c)).count() as u32
        };
        let [before, after] = [false, true].map(|forward| count(offset, forward, |c| !is_line_end(c)));
        let line = offset - before..offset + after;
        let words = line.start + count(line.start, true, |c| c == ' ')..line.end - count(line.end, false, |c| c == ' ');
        (!words.is_empty() && affords(line.len() / 8)).then_some(())?;
        let [first, last] = [words.start, words.end - 1].map(|at| self.slot_at(at).0);
        let typists = [first, last].map(|slot| history.writer(slot));
        let has_missed = |cut: Op, edit: Op| run(cut) != run(edit) && !past.includes(cut, edit);
        let has_raced = |&cut: &Op| {
            self.acts(MarkKind::Delete, cut)
                && history.chain(cut.chain).edits_text
                && typists.iter().all(|&edit| has_missed(cut, edit))
                && typists.iter().any(|&edit| !past.includes(edit, cut))
        };
        // Racing cuts of others' letters, of the deleter's own, and of an end of the line.
        let [mut of_others, mut of_own, mut of_end] = [None; 3];
        for (from, forward) in [(self.point_before(first), false), (self.point_after(last), true)] {
            let cells = cells_from(self, Some(from), forward).take(MOST_HIDDEN).take_while(|_| affords(1));
            for cell in cells.filter(|it| it.form == Form::Text && it.char != ' ') {
                let cut = deleters(self, &cell).filter(has_raced).max_by(|a, b| history.by_age(a, b));
                match (is_line_end(cell.char) || cell.shows == Shows::Yes, is_erased(self, &cell)) {
                    (false, false) => of_others = of_others.or(cut),
                    (false, true) => of_own = of_own.or(cut),
                    (true, true) if cut.is_none() && cell.shows == Shows::No => {}
                    (true, _) => {
                        of_end = of_end.or(cut);
                        break;
                    }
                }
            }
        }
        // Whoever erases only letters of their own has deleted no paragraph.
        let cut = of_others.or(of_own.and(of_end))?;
        let mut by = Vec::new();
        self.each_visible(words.clone(), |slots| {
            by.extend(slots.each().filter(|&slot| history.char(slot) != ' ').map(|slot| history.writer(slot)));
        });
        let [start, end] = [words.start, words.end].map(|at| size_at(self, at));
        by.iter()
            .all(|&edit| has_missed(cut, edit))
            .then(|| Mark { moved: true, ..Mark::new(Why::Unread, (start, end - start), by) })
    }
}
