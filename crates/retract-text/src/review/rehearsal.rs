//! How a passage would read where a decision also moves text. A lens cannot tell that, so it is tried on a copy of the
//! checkout.

use std::cell::RefCell;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::lens::{Lens, Past, Supposal, When};
use super::meter::affords;
use super::rewrite::Rewrite;
use super::survey::{Survey, Traced};
use super::window::{Cells, MOST_CELLS, Window};
use crate::Size;
use crate::checkout::{Checkout, Move, View, Watch};

/// Copying this many bytes is a step.
const BYTES_PER_STEP: usize = 32;
/// A reading grows by at most this many characters for the moves that it turns.
const MOST_ADDED: u32 = 4_096;

/// So many characters on each side hold the rest of a word.
const WORD: u32 = 64;

/// The copy, with the scope taken back. It is made when it is first needed.
#[derive(Default)]
pub(super) struct Rehearsal(RefCell<Option<Checkout>>);

pub(super) struct Rehearsed {
    pub text: String,
    /// The text that the moves bring together has a word that nobody wrote.
    pub forms_word: bool,
}

impl Survey<'_> {
    /// How some cells read once the scope is taken back, but for what is `kept`, and a rewrite is made. `None` if none of the
    /// scope's moves is among them.
    pub fn rehearse(
        &self,
        passage: &Traced,
        cells: &Cells,
        kept: Option<&Supposal>,
        rewrite: &Rewrite,
    ) -> Option<String> {
        let (window, (at, len)) = (self.window(passage), self.window(passage).extent(cells));
        let read = |other: View| spell_between(self, other, (window, at..at + len), rewrite);
        self.on_copy(passage, cells, kept, read).map(|it| it.text)
    }

    /// The same for a `keep`, with the stretch of the present text that it stands for. That is wider than the cells if a
    /// move that comes back makes another apply, or be skipped, which reaches beyond them.
    pub fn rehearse_keep(
        &self,
        passage: &Traced,
        cells: &Cells,
        kept: &Supposal,
        rewrite: &Rewrite,
    ) -> Option<(Range<Size>, Rehearsed)> {
        let (view, window) = (self.scene.view, self.window(passage));
        let (at, len) = window.extent(cells);
        self.on_copy(passage, cells, Some(kept), |other| {
            let [now, then] = [view, other].map(View::skipped_moves);
            let is_in = |all: &[Move], one: &Move| all.iter().any(|it| it.op == one.op);
            let turned = now.iter().chain(&then).filter(|one| is_in(&now, one) != is_in(&then, one));
            let mut span = at..at + len;
            for one in turned {
                let markers = one.parts.iter().flat_map(|&(opens, closes)| [opens, closes]).chain([one.to]);
                let offsets: Vec<Size> = markers.map(|slot| view.offset_of(view.point_before(slot))).collect();
                let wider = offsets.iter().fold(span.clone(), |span, &it| span.start.min(it)..span.end.max(it));
                if offsets.iter().any(|it| (at..=at + len).contains(it))
                    && (wider.end - wider.start - len).chars <= MOST_ADDED
                {
                    span = wider;
                }
            }
            Some((span.clone(), spell_between(self, other, (window, span), rewrite)?))
        })
    }

    fn on_copy<T>(
        &self,
        passage: &Traced,
        cells: &Cells,
        kept: Option<&Supposal>,
        read: impl FnOnce(View) -> Option<T>,
    ) -> Option<T> {
        let (scene, view, window) = (&self.scene, self.scene.view, self.window(passage));
        window.moves_in(&window.around(cells, 1, &window.all())).find(|&op| scene.scope.owns(op))?;
        let mut copy = self.rehearsal.0.borrow_mut();
        if copy.is_none() && affords(view.memory_bytes() / BYTES_PER_STEP) {
            let held = if scene.taken { &[] } else { &scene.targets[..] };
            copy.insert((*view).clone()).suppose(view.history, held, &[], &mut Watch::Nothing);
        }
        let copy = copy.as_mut()?;
        let suppose = |copy: &mut Checkout, holds| {
            kept.inspect(|it| copy.suppose_decided(view.history, &it.spared.ops, &it.released, holds))
        };
        suppose(copy, true);
        let text = read(copy.view(view.history));
        suppose(copy, false);
        text
    }
}

/// What lies in the `other` view between the characters that are now on the two sides of some text, after a rewrite of
/// it. `None` if the two have changed places.
fn spell_between(
    survey: &Survey,
    other: View,
    (window, span): (&Window, Range<Size>),
    rewrite: &Rewrite,
) -> Option<Rehearsed> {
    let (view, at, len) = (survey.scene.view, span.start, span.end - span.start);
    let start = at.chars.checked_sub(1).map_or(0, |at| other.offset_of(other.point_after(view.slot_at(at).0)).chars);
    let next = Some((at + len).chars).filter(|&end| end < view.size().chars);
    let end = next.map_or(other.size(), |end| other.offset_of(other.point_before(view.slot_at(end).0))).chars;
    let around = (start <= end).then(|| start.saturating_sub(WORD)..other.size().chars.min(end + WORD))?;
    let there = Window::new(other, around, MOST_CELLS, |it| it.slots.end..it.slots.end)?;
    let indexes: FxHashMap<_, _> = there.cells.iter().zip(0..).map(|(it, n)| ((it.slot.chain, it.slot.n), n)).collect();
    let moved = |own: &[usize]| {
        let slots = own.iter().map(|&cell| window.cells[cell].slot);
        let mut cells: Vec<usize> = slots.filter_map(|slot| indexes.get(&(slot.chain, slot.n)).copied()).collect();
        cells.sort_unstable();
        cells
    };
    let Rewrite { hides, shows, blanks, spaces, firm, anew, .. } = rewrite;
    let mut anew: Vec<_> =
        anew.iter().filter_map(|(cell, value)| Some((moved(&[*cell]).pop()?, value.clone()))).collect();
    anew.sort_unstable();
    let [hides, shows, blanks, spaces, firm] = [hides, shows, blanks, spaces, firm].map(|cells| moved(cells));
    let (rewrite, past) =
        (Rewrite { hides, shows, blanks, spaces, firm, anew, ..Rewrite::default() }, Past::new(other));
    let (result, cells) =
        (rewrite.over(&there, &there.all(), &Lens::new(&past, When::Standing)), there.cells_at(start..end));
    Some(Rehearsed { text: result.spell(&cells), forms_word: survey.forms_word_in(&there, &result, &cells) })
}
