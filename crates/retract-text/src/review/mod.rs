//! What reviewers read: a revert's report, and a run as a redline. Both walk only that run's own text.

mod blame;
mod put_back;
mod redline;
mod report;
mod stranded;

use crate::Size;
use crate::checkout::{Cursor, Form, Mark, MarkKind, OpSet, Point, Standing, Stretch, View};
use crate::local::{Effect, Op, Ops, Slot, Slots, Target};
use crate::words::is_separator;

/// Passing this many fragments costs about as much as finding one from scratch.
const LOOK_AHEAD: usize = 16;

/// A stretch that some edits wrote or deleted.
#[derive(Clone, Copy, Debug)]
struct Touched {
    stretch: Stretch,
    deleted: bool,
    /// Its offset in the present text.
    at: Size,
}

impl Touched {
    fn end(&self, document: &View) -> Size {
        self.at + document.shown_size(&self.stretch)
    }
}

impl<'v> View<'v> {
    /// The operations of some targets, without those that their own author withdrew.
    fn scope<'a>(&self, targets: impl Iterator<Item = &'a Target>) -> OpSet {
        self.ops_if(targets, |standing| standing != Standing::Withdrawn)
    }

    fn ops_if<'a>(&self, targets: impl Iterator<Item = &'a Target>, wanted: impl Fn(Standing) -> bool) -> OpSet {
        let all = targets.flat_map(|target| self.history.target_ops(target)).flat_map(|ops| self.standings_of(ops));
        OpSet::new(self.history, all.filter(|(standing, _)| wanted(*standing)).map(|(_, ops)| ops))
    }

    /// Some slots, each once, as stretches.
    fn stretches_of(self, slots: Vec<Slots>, set: &'v OpSet) -> impl Iterator<Item = Stretch> + 'v {
        Slots::normalize(slots).into_iter().flat_map(move |slots| self.stretches_in(slots, set))
    }

    /// Everything that a set of edits wrote or deleted, in document order.
    fn touched(&self, scope: &OpSet) -> Vec<Touched> {
        let mut named = scope.written.to_vec();
        for &Ops { chain, start, end } in &scope.ops {
            self.history.chain(chain).each_effect(start..end, |_, effect| {
                if let Effect::Delete(slots) = effect {
                    named.push(slots);
                }
            });
        }
        let (mut touched, mut last) = (Vec::with_capacity(2 * named.len()), None);
        for mut slots in Slots::normalize(named) {
            while !slots.is_empty() {
                let (cursor, before) = self.locate(slots.first(), last);
                last = Some((cursor, before));
                let (fragment, stretch) = (self.tree.get(cursor), self.stretch(cursor, slots, scope));
                let skipped = if stretch.visible { slots.start - fragment.slots.start } else { 0 };
                let deleted = self.marked_by(&stretch, MarkKind::Delete, scope);
                touched.extend((stretch.form == Form::Text).then_some(Touched {
                    stretch,
                    deleted,
                    at: before + fragment.measure(skipped),
                }));
                slots.start = stretch.slots.end;
            }
        }
        // They come in a few long rows that are in order already.
        let place = |one: &Touched| (self.tree.order(one.stretch.at), one.stretch.slots.start);
        touched.sort_by(|a, b| a.at.chars.cmp(&b.at.chars).then_with(|| place(a).cmp(&place(b))));
        touched
    }

    /// The fragment that holds a slot, and the size of the text before it. Edits mostly move forwards, so it tends to
    /// be just after the `last` one, where it is found without climbing the tree.
    #[inline]
    fn locate(&self, slot: Slot, mut last: Option<(Cursor, Size)>) -> (Cursor, Size) {
        for _ in 0..LOOK_AHEAD {
            let Some((cursor, before)) = last else { break };
            let fragment = self.tree.get(cursor);
            if fragment.holds(slot) {
                return (cursor, before);
            }
            last = self.tree.next(cursor).map(|next| (next, before + fragment.size()));
        }
        let cursor = self.tree.find(slot);
        (cursor, self.tree.position(cursor))
    }

    fn offset_of_stretch(&self, stretch: &Stretch) -> Size {
        self.tree.position_in(stretch.at, stretch.slots.start)
    }

    fn shown_size(&self, stretch: &Stretch) -> Size {
        self.tree.get(stretch.at).measure(if stretch.visible { stretch.slots.len() } else { 0 })
    }

    /// Up to `count` slots that show from a point on, when just the operations that `acts` accepts count. They end
    /// with the first that no word can hold.
    fn slots_from(
        &self,
        point: Point,
        scope: &OpSet,
        forward: bool,
        count: usize,
        acts: &impl Fn(MarkKind, Op) -> bool,
    ) -> Vec<Slot> {
        // Within a stretch each writer and marker only gets newer or only older, so its ends speak for all of it.
        let all_hidden = |&Stretch { slots, marks, .. }: &Stretch| {
            let hides = |mark: Mark| acts(mark.kind, mark.op(slots.start)) && acts(mark.kind, mark.op(slots.end - 1));
            self.marks.of_kind(marks, 0, MarkKind::Keep).next().is_none()
                && (!acts(MarkKind::Delete, self.history.writer(slots.first())) || self.marks.iter(marks).any(hides))
        };
        let cells = self.stretches(point, forward, scope).filter(|stretch| !all_hidden(stretch)).flat_map(|stretch| {
            let Slots { chain, start, end } = stretch.slots;
            let nth = move |step| Slot { chain, n: if forward { start + step } else { end - 1 - step } };
            (0..end - start).map(move |step| (nth(step), stretch.marks))
        });
        let mut shown = Vec::with_capacity(16);
        for (slot, _) in cells.filter(|&(slot, marks)| self.shows_if(slot, marks, acts)).take(count) {
            shown.push(slot);
            if is_separator(self.history.char(slot)) {
                break;
            }
        }
        shown
    }

    /// The operations that wrote or marked a stretch's first and last slots: the oldest and the newest of each row.
    fn outer_ops(&self, stretch: &Stretch) -> impl Iterator<Item = Op> {
        let Stretch { slots, marks, .. } = *stretch;
        let ends = [slots.first(), slots.last()].into_iter().take(slots.len() as usize);
        ends.flat_map(move |slot| {
            let markers =
                self.marks.iter(marks).filter(|mark| mark.kind != MarkKind::Excuse).map(move |mark| mark.op(slot.n));
            markers.chain([self.history.writer(slot)])
        })
    }
}
