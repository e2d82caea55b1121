//! Edits with too much text for one window: their lines are read in pieces, and a single such passage is only skimmed.

use std::ops::Range;

use retract_prose::is_line_end;

use super::{Survey, Traced};
use crate::checkout::{Fragment, MarkKind};
use crate::local::{Op, Slot, Slots};
use crate::review::lens::When;
use crate::review::passages::Group;
use crate::review::scene::{Scene, Touched, Zone};
use crate::review::window::{MOST_CELLS, Window};
use crate::{Passage, Size};

/// A zone of up to this many characters is read whole.
const LARGEST_ZONE: usize = MOST_CELLS / 4;
/// A piece ends at the first line end between passages after this many, and anywhere between them after twice as many.
const PIECE: usize = MOST_CELLS / 64;

impl Scene<'_> {
    fn hidden_in(&self, parts: &Range<usize>) -> usize {
        self.touched[parts.clone()].iter().map(|one| (one.stretch.slots.len() - one.len.chars) as usize).sum()
    }

    /// The characters that show in a zone, and the hidden ones that the edits touched. All replicas count the same.
    pub(super) fn size_of(&self, zone: &Zone) -> usize {
        zone.text.len() + self.hidden_in(&zone.touched)
    }

    /// Cuts the large zones between passages.
    pub(super) fn in_pieces(&self, zones: Vec<Zone>, groups: &[Group]) -> Vec<Zone> {
        let mut pieces = Vec::with_capacity(zones.len());
        for mut rest in zones {
            let begun = |part: usize| groups.partition_point(|group| group.parts.start < part);
            let is_large = self.size_of(&rest) > LARGEST_ZONE;
            let own = if is_large { &groups[begun(rest.touched.start)..begun(rest.touched.end)] } else { &[] };
            let mut hidden = 0;
            for pair in own.windows(2) {
                let (passed, next) = (&pair[0].parts, &pair[1].parts);
                hidden += self.hidden_in(passed);
                let [last, first, furthest] = [passed.end - 1, next.start, next.end - 1].map(|it| &self.touched[it]);
                let size = (last.end() - rest.text.start) as usize + hidden;
                let with_next = (furthest.end() - rest.text.start) as usize + hidden + self.hidden_in(next);
                if with_next > 2 * PIECE || (size > PIECE && self.has_line_end_between(last, first)) {
                    pieces.push(self.split_off(&mut rest, next.start));
                    hidden = 0;
                }
            }
            pieces.push(rest);
        }
        pieces
    }

    fn has_line_end_between(&self, last: &Touched, first: &Touched) -> bool {
        let own = [last.stretch.slots.last(), first.stretch.slots.first()].map(|slot| self.view.history.char(slot));
        let between = self.view.chars_from(last.end(), true).take((first.at.chars - last.end()) as usize);
        own.into_iter().chain(between).any(is_line_end)
    }

    /// Takes off what a zone has before a touched stretch. Each of the two reaches the other's passages, or its line's end.
    fn split_off(&self, rest: &mut Zone, part: usize) -> Zone {
        let (last, first) = (&self.touched[part - 1], &self.touched[part]);
        let end = self.view.line_edge(last.end(), true).min(first.at.chars);
        let start = self.view.line_edge(first.at.chars, false).max(last.end());
        let before = (end == first.at.chars).then(|| first.stretch.slots.first());
        let after = (start == last.end()).then(|| last.stretch.slots.last());
        let piece =
            Zone { touched: rest.touched.start..part, text: rest.text.start..end, between: [rest.between[0], before] };
        (rest.touched.start, rest.text.start, rest.between[0]) = (part, start, after);
        piece
    }
}

impl Survey<'_> {
    /// A passage from its first character to its last, with no readings. `None` if the review is given up.
    pub(super) fn skim(&self, group: Group) -> Option<(Traced, Passage)> {
        let (mut traced, scene, view) = (Traced::of(group), &self.scene, self.scene.view);
        let parts = &scene.touched[traced.parts.clone()];
        let (first, last) = (&parts[0], &parts[parts.len() - 1]);
        let (at, len) = (first.at, last.at + last.len - first.at);
        let lenses = [When::Before(traced.first.clone()), When::After(traced.last.clone())].map(|it| scene.lens(it));
        let (mut sides, mut offset, mut rivals) = ([String::new(), String::new()], at.chars, Vec::new());
        let mut fragments = self.short_fragments(first, last).peekable();
        while fragments.peek().is_some() {
            let mut count = 0;
            let some = std::iter::from_fn(|| {
                fragments.next_if(|_| count < PIECE).inspect(|fragment| count += fragment.slots.len() as usize)
            });
            let window = Window::of(view, offset..offset, some, MOST_CELLS, |it| it.slots.end..it.slots.end)?;
            offset += window.extent(&window.all()).1.chars;
            for (side, lens) in sides.iter_mut().zip(&lenses) {
                side.extend(window.read(&window.all(), lens).chars);
            }
            for cell in window.unlike(&window.all()).filter(|cell| !cell.soft) {
                let mattered = lenses.iter().any(|lens| lens.shows(cell));
                let deleters = view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete).filter(|_| mattered);
                rivals.extend(
                    deleters.chain(cell.visible.then_some(cell.writer)).filter(|&op| self.is_rival(&traced, op)),
                );
            }
        }
        rivals.extend(self.rivals_beside(&traced, at.chars..last.end()));
        let mut own: Vec<(Size, Size)> = Vec::new();
        for one in parts.iter().filter(|one| one.wrote && one.stretch.visible) {
            match own.last_mut() {
                Some((at, len)) if *at + *len == one.at => *len = *len + one.len,
                _ => own.push((one.at, one.len)),
            }
        }
        let ((id, reverted), [original, written]) = (self.name(&traced), sides);
        let (present, contested) = (view.slice(at.chars as usize..last.end() as usize), !rivals.is_empty());
        traced.rivals = rivals;
        let (readings, moved_from) = (None, None);
        Some((
            traced,
            Passage {
                id,
                at,
                len,
                original,
                written,
                present,
                reverted,
                own,
                contested,
                readings,
                moved_from,
                accepted_by: None,
                accepted_part: None,
            },
        ))
    }

    /// The others' edits against the edges of a passage's `text`: those that wrote a character there, or deleted old ones.
    fn rivals_beside(&self, passage: &Traced, text: Range<u32>) -> Vec<Op> {
        let view = self.scene.view;
        let writer = |Slot { chain, n }| Op { chain, seq: view.history.chain(chain).writer(n) };
        let shown = text.start.checked_sub(1).into_iter().chain(Some(text.end).filter(|&at| at < view.size().chars));
        let mut ops: Vec<Op> = shown.map(|at| writer(view.slot_at(at).0)).collect();
        for (_, fragment) in [text.start, text.end].into_iter().flat_map(|at| view.fragments_in(at..at)) {
            if !fragment.visible() && !self.is_later(passage, writer(fragment.slots.first())) {
                ops.extend(view.marks().of_kind(fragment.marks(), fragment.slots.start, MarkKind::Delete));
            }
        }
        ops.retain(|&op| self.is_rival(passage, op));
        ops
    }

    /// The fragments from one touched stretch to another, cut so that none is longer than a piece.
    fn short_fragments(&self, first: &Touched, last: &Touched) -> impl Iterator<Item = Fragment> {
        let (view, end, mut is_over) = (self.scene.view, last.stretch.slots.last(), false);
        let all = view.fragments_from(Some(first.stretch.start()), u32::MAX).map_while(move |(_, mut fragment)| {
            let is_last = fragment.holds(end);
            fragment.slots.end = if is_last { end.n + 1 } else { fragment.slots.end };
            (!std::mem::replace(&mut is_over, is_last)).then_some(fragment)
        });
        all.flat_map(|fragment| {
            let Slots { chain, start, end } = fragment.slots;
            let cut = move |start: u32| Fragment {
                slots: Slots { chain, start, end: end.min(start + PIECE as u32) },
                ..fragment
            };
            (start..end).step_by(PIECE).map(cut)
        })
    }
}
