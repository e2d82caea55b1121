//! A passage that is too long for a window, without the middle of each long row of text that nobody else has come near.
//! Its revert leaves that as it was before the edits, so a choice has nothing to write there.

use super::{Survey, Traced};
use crate::checkout::{Form, Fragment};
use crate::local::{Op, Slot, Slots};
use crate::review::scene::Zone;
use crate::review::window::Window;

/// Of such a row, this many characters of each [`Kind`] stay at each end. So whichever version is read, others' words have
/// their true neighbours.
const ENDS: u32 = 256;

/// Whether the edits wrote some text, whether they marked it, and whether it shows, as three bits.
type Kind = usize;

/// How many characters to keep of each of some fragments, on the side from which they come. Those of no kind end a row.
fn kept<'a>(fragments: impl Iterator<Item = &'a (Fragment, Option<Kind>)>) -> Vec<u32> {
    let mut room = [ENDS; 8];
    let keep = |&(fragment, kind): &(Fragment, Option<Kind>)| {
        let Some(kind) = kind else {
            room = [ENDS; 8];
            return fragment.slots.len();
        };
        let count = room[kind].min(fragment.slots.len());
        room[kind] -= count;
        count
    };
    fragments.map(keep).collect()
}

impl Survey<'_> {
    /// The window of a zone that has only this passage. Its offsets are those of the shorter text. `None` if that still
    /// has more than the `most` cells.
    pub(super) fn abridged(&self, zone: &Zone, passage: &Traced, most: usize) -> Option<Window> {
        let (view, parts) = (self.scene.view, &self.scene.touched[passage.parts.clone()]);
        let (first, last) = (parts[0].stretch.slots.first(), parts[parts.len() - 1].stretch.slots.last());
        let cut =
            |fragment: Fragment, start, end| Fragment { slots: Slots { start, end, ..fragment.slots }, ..fragment };
        let (mut all, mut is_inside) = (Vec::new(), false);
        for fragment in zone.fragments(view) {
            let Slots { start, end, .. } = fragment.slots;
            let from = if fragment.holds(first) {
                first.n
            } else if is_inside {
                start
            } else {
                end
            };
            let to = if fragment.holds(last) { last.n + 1 } else { end };
            is_inside = from < to && !fragment.holds(last);
            let inside = cut(fragment, from, to);
            let kind = (from < to).then(|| self.kind(&inside, passage)).flatten();
            let three = [(cut(fragment, start, from), None), (inside, kind), (cut(fragment, to, end), None)];
            all.extend(three.into_iter().filter(|(it, _)| !it.slots.is_empty()));
        }
        let (heads, tails) = (kept(all.iter()), kept(all.iter().rev()));
        let ends = all.iter().zip(heads).zip(tails.into_iter().rev()).flat_map(|((&(fragment, _), head), tail)| {
            let Slots { start, end, .. } = fragment.slots;
            [cut(fragment, start, start + head), cut(fragment, (end - tail).max(start + head), end)]
        });
        let (fragments, text) = (ends.filter(|it| !it.slots.is_empty()), zone.text.start..zone.text.start);
        let mut window = Window::of(view, text, fragments, most, |it| it.slots.end..it.slots.end)?;
        let mut by_slot: Vec<(Slots, usize)> =
            parts.iter().map(|one| one.stretch.slots).zip(passage.parts.start..).collect();
        by_slot.sort_unstable();
        window.number_parts(|slot: Slot| {
            let next = by_slot.get(by_slot.partition_point(|(it, _)| (it.chain, it.end) <= (slot.chain, slot.n)));
            next.filter(|(it, _)| it.overlap(slot.into()) > 0).map(|&(_, part)| part)
        });
        Some(window)
    }

    /// `None` if anyone has worked on a fragment since the passage was begun, or may have by Ctrl-Z.
    fn kind(&self, fragment: &Fragment, passage: &Traced) -> Option<Kind> {
        let (scene, history, slots) = (&self.scene, self.scene.view.history, fragment.slots);
        let is_plain = |op: Op| {
            let is_never_withdrawn = || history.withdrawals(history.chain(op.chain).run).is_empty();
            scene.scope.owns(op) || scene.is_old(op.chain) || (!self.is_later(passage, op) && is_never_withdrawn())
        };
        let marks = scene.view.marks().iter(fragment.marks());
        let marking: Vec<Op> = marks.flat_map(|mark| [slots.start, slots.end - 1].map(|n| mark.op(n))).collect();
        let mut others = scene.scope.named.others(slots).map(|slots| history.writer(slots.last())).peekable();
        let bits = [others.peek().is_none(), marking.iter().any(|&op| scene.scope.owns(op)), fragment.visible()];
        (fragment.form() != Form::Marker && others.chain(marking).all(is_plain))
            .then(|| bits.into_iter().fold(0, |kind, bit| 2 * kind + usize::from(bit)))
    }
}
