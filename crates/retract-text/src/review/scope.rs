//! The edits under review, and the text that they wrote or deleted.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::meter::{affords, spend};
use crate::Size;
use crate::checkout::{Cursor, Form, Fragment, Mark, MarkKind, OpSet, Standing, Stretch, View};
use crate::history::History;
use crate::local::{ChainIx, Effect, Link, Op, Ops, Slot, Slots, Span, Target};

/// Finding a strip on the page costs as much as reading this many characters.
pub(super) const STRIP_STEPS: usize = 16;

/// Some slots in a row that a review need not tell apart. Replicas cut them differently, so no result may depend on
/// where one ends.
#[derive(Clone, Copy, Debug)]
pub(super) struct Strip {
    pub stretch: Stretch,
    /// What the edits under review did to it.
    pub wrote: bool,
    pub deleted: bool,
    /// It is a space that nobody typed.
    pub is_soft: bool,
    /// Where it is in the present text, and how much of that it is.
    pub at: Size,
    pub len: Size,
}

impl Strip {
    /// A fragment, only to be asked for its operations.
    pub fn unplaced(at: Cursor, fragment: Fragment) -> Self {
        let (Fragment { slots, .. }, marks, visible, form) =
            (fragment, fragment.marks(), fragment.visible(), fragment.form());
        let stretch = Stretch { at, slots, marks, visible, form, writer: Standing::InEffect, written: false };
        Self { stretch, wrote: false, deleted: false, is_soft: false, at: Size::default(), len: Size::default() }
    }

    pub fn end(&self) -> u32 {
        self.at.chars + self.len.chars
    }

    pub fn shows(&self) -> bool {
        self.stretch.visible
    }

    /// Those of its slots that have some numbers.
    pub fn part(&self, start: u32, end: u32) -> Self {
        let (all, width) = (self.stretch.slots, self.len.utf16.checked_div(self.len.chars).unwrap_or(0));
        let size = |chars: u32| Size { chars: chars * width.min(1), utf16: chars * width };
        let stretch = Stretch { slots: Slots { start, end, ..all }, ..self.stretch };
        Self { stretch, at: self.at + size(start - all.start), len: size(end - start), ..*self }
    }

    pub fn chars(self, history: &History) -> impl DoubleEndedIterator<Item = char> {
        self.stretch.slots.each().map(|slot| if slot.is_space() { ' ' } else { history.char(slot) })
    }

    /// Each operation that wrote some of it, with that part. A soft space has none.
    pub fn by_writer(self, history: &History) -> impl Iterator<Item = (Op, Self)> {
        let Slots { chain, mut start, end } = self.stretch.slots;
        std::iter::from_fn(move || {
            let writer = (start < end && !self.is_soft).then(|| history.writer(Slot { chain, n: start }))?;
            let first = std::mem::replace(&mut start, history.written(writer.into()).end.min(end));
            spend(1);
            Some((writer, self.part(first, start)))
        })
    }

    pub fn writers(self, history: &History) -> impl Iterator<Item = Op> {
        self.by_writer(history).map(|(writer, _)| writer)
    }

    /// The operations of the `wanted` marks, whatever their standing.
    pub fn markers(self, view: View, wanted: impl Fn(&Mark) -> bool) -> impl Iterator<Item = Op> {
        let Slots { start, end, .. } = self.stretch.slots;
        let each = move |mark: Mark| (start..if mark.step == 0 { start + 1 } else { end }).map(move |n| mark.op(n));
        let marks = view.marks().iter(self.stretch.marks).filter(move |it| it.kind != MarkKind::Excuse && wanted(it));
        marks.flat_map(each).inspect(|_| spend(1))
    }

    /// The operations in effect that deleted some of it, unless an edit in effect has mended that.
    pub fn cutters(self, view: View) -> impl Iterator<Item = Op> {
        let (mut mended, mut sure) = (SmallVec::<[Op; 2]>::new(), 0);
        let acts = move |op: Op| view.standing(op) == Standing::InEffect;
        for (kind, op) in view.marks().iter(self.stretch.marks).map(|it| (it.kind, it.op(self.stretch.slots.start))) {
            match kind {
                MarkKind::Excuse => mended.push(op),
                MarkKind::Keep if acts(op) && view.history.chain(op.chain).edits_text => sure = mended.len(),
                MarkKind::Keep => mended.truncate(sure),
                _ => {}
            }
        }
        self.markers(view, |it| it.kind == MarkKind::Delete).filter(move |op| acts(*op) && !mended.contains(op))
    }

    pub fn chains(self, view: View) -> impl Iterator<Item = ChainIx> + Clone {
        view.marks().iter(self.stretch.marks).map(|mark| mark.chain).chain([self.stretch.slots.chain])
    }

    /// All that wrote or marked some of it.
    pub fn ops(self, view: View) -> impl Iterator<Item = Op> {
        self.writers(view.history).chain(self.markers(view, |_| true)).filter(move |op| op.seq < view.cut(op.chain))
    }
}

#[derive(Default)]
pub(super) struct Scope {
    /// All that the targets name and that is not decided otherwise.
    pub named: OpSet,
    /// Those of them that their own author has not withdrawn.
    pub edits: OpSet,
    /// Each Ctrl-Z or redo of other edits, with those.
    borrowed: Vec<(Op, OpSet)>,
    /// All the edits that those took back, and all that they brought back.
    undone: OpSet,
    redone: OpSet,
}

impl Scope {
    pub fn of(view: View, edits: impl IntoIterator<Item = Ops>) -> Self {
        let edits = OpSet::new(view.history, edits);
        Self { named: edits.clone(), edits, ..Self::default() }
    }

    /// The operations of some targets that have a standing, or any.
    pub fn new(view: View, targets: &[Target], wanted: Option<Standing>) -> Self {
        let (history, mut named, mut withdrawn) = (view.history, Vec::new(), Vec::new());
        for (standing, ops) in targets.iter().flat_map(|it| history.target_ops(it)).flat_map(|it| view.standings_of(it))
        {
            named.extend((standing == Standing::Withdrawn || wanted.is_none_or(|it| it == standing)).then_some(ops));
            withdrawn.extend((standing == Standing::Withdrawn).then_some(ops));
        }
        // What deletes the rest of a cut that a paste has overruled stands for that cut.
        for (_, op) in targets.iter().flat_map(|it| crate::editing::scraps_of(view, it)) {
            let standing = view.standing_of_scrap(op);
            named.extend(
                (standing != Standing::Withdrawn && wanted.is_none_or(|it| it == standing)).then_some(Ops::from(op)),
            );
        }
        let mut scope = Self::of(view, named);
        withdrawn.extend(scope.follow_withdrawals(view));
        Self { edits: OpSet::new(history, without(&scope.named.ops, &Ops::normalize(withdrawn))), ..scope }
    }

    /// Notes what the scope does by Ctrl-Z, redo and moves while it is in effect. Returns what it withdraws of itself.
    fn follow_withdrawals(&mut self, view: View) -> Vec<Ops> {
        let (history, mut switches) = (view.history, Vec::new());
        for &Ops { chain, start, end } in &self.named.ops {
            history.chain(chain).each_effect(start..end, |seq, effect| {
                if let Effect::Target(Link::Withdraw | Link::Restates, _) | Effect::Op(Link::Release, _) = effect {
                    switches.push((Op { chain, seq }, effect));
                }
            });
        }
        switches.sort_by(|a, b| history.by_age(&b.0, &a.0));
        let mut acting = BTreeSet::from_iter(switches.iter().map(|it| it.0));
        let withdrawn_by = |op| {
            history.effects(op).iter().find_map(|effect| match *effect {
                Effect::Target(Link::Withdraw, target) => Some(history.targets[target as usize].edits.clone()),
                _ => None,
            })
        };
        let (mut own, mut flipped) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (op, effect) in switches {
            let (edits, redoes): (SmallVec<[Ops; 1]>, _) = match effect {
                _ if !acting.contains(&op) || view.standing(op) == Standing::Withdrawn => continue,
                Effect::Target(_, target) => (history.targets[target as usize].edits.clone(), false),
                Effect::Op(_, other) if self.named.holds(other) => ([other.into()].into(), false),
                Effect::Op(_, other) => (withdrawn_by(other).unwrap_or_default(), true),
                _ => continue,
            };
            for &ops @ Ops { chain, start, end } in edits.iter().filter(|_| !redoes) {
                let ended = Vec::from_iter(acting.range(Op { chain, seq: start }..Op { chain, seq: end }).copied());
                ended.iter().for_each(|op| _ = acting.remove(op));
                own.push(ops);
            }
            let outside = without(&edits, &self.named.ops);
            if !outside.is_empty() && !matches!(effect, Effect::Target(Link::Restates, _)) {
                flipped[usize::from(redoes)].extend_from_slice(&outside);
                self.borrowed.push((op, OpSet::new(history, outside)));
            }
        }
        [self.undone, self.redone] = flipped.map(|edits| OpSet::new(history, edits));
        own
    }

    /// The longest strip at the start of some slots, which are in one fragment and begin at an offset.
    #[inline]
    pub fn strip(&self, view: View, cursor: Cursor, mut slots: Slots, at: Size) -> Strip {
        let soft = view.history.has_soft().then(|| view.history.soft_among(slots).next()).flatten();
        slots.end = soft.map_or(slots.end, |space| space.n.max(slots.start + 1));
        let mut stretch = view.stretch(cursor, slots, &self.edits);
        let (mut wrote, mut deleted) = (stretch.written, deletes(view, &stretch, &self.edits));
        if !self.borrowed.is_empty() {
            let undone = view.stretch(cursor, stretch.slots, &self.undone);
            let redone = view.stretch(cursor, undone.slots, &self.redone);
            stretch.slots = redone.slots;
            wrote |= redone.written || deletes(view, &stretch, &self.undone);
            deleted |= undone.written || deletes(view, &stretch, &self.redone);
        }
        let is_soft = soft == Some(slots.first()) || stretch.form != Form::Text;
        let len = view.fragment(cursor).measure(if stretch.visible { stretch.slots.len() } else { 0 });
        Strip { stretch, wrote: wrote && !is_soft, deleted: deleted && !is_soft, is_soft, at, len }
    }

    /// Everything that the edits wrote or deleted, in document order. What they mended is among it, as neither.
    pub fn touched(&self, view: View) -> Vec<Strip> {
        let (mut written, mut deleted) = (self.named.written.to_vec(), Vec::new());
        for set in [&self.edits, &self.undone, &self.redone] {
            for spans in set.ops.chunk_by(|a, b| a.chain == b.chain) {
                view.history.chain(spans[0].chain).add_work(spans, &mut written, &mut deleted);
            }
        }
        let (mut touched, mut last) = (Vec::with_capacity(2 * deleted.len()), None);
        for mut slots in Slots::normalize(written.into_iter().chain(deleted)) {
            while !slots.is_empty() && affords(STRIP_STEPS) {
                let (cursor, before) = *last.insert(view.locate(slots.first(), last));
                let fragment = view.fragment(cursor);
                let passed = if fragment.visible() { slots.start - fragment.slots.start } else { 0 };
                let own = Slots { end: slots.end.min(fragment.slots.end), ..slots };
                let strip = self.strip(view, cursor, own, before + fragment.measure(passed));
                if strip.wrote || strip.deleted || view.marked_by(&strip.stretch, MarkKind::Delete, &self.edits) {
                    touched.push(strip);
                } else if strip.shows() && !strip.is_soft {
                    // Its own writer has withdrawn it, and someone else holds it.
                    touched.push(Strip { wrote: true, deleted: true, ..strip });
                }
                slots.start = strip.stretch.slots.end;
            }
        }
        // They come in a few long rows that are in order already.
        let place = |strip: &Strip| view.order(strip.stretch.start());
        touched.sort_by(|a, b| a.at.chars.cmp(&b.at.chars).then_with(|| place(a).cmp(&place(b))));
        touched
    }

    /// The edits that wrote or deleted a strip.
    pub fn edits_behind(&self, view: View, strip: &Strip) -> SmallVec<[Ops; 2]> {
        let (history, Stretch { slots, marks, .. }) = (view.history, strip.stretch);
        let between = |a: Op, b: Op| Ops { chain: a.chain, start: a.seq.min(b.seq), end: a.seq.max(b.seq) + 1 };
        let edit = |op: Op| crate::editing::cut_behind(view, op).unwrap_or(op);
        let is_mended = view.marked_by(&strip.stretch, MarkKind::Excuse, &self.edits);
        let counts = |mark: &Mark| mark.kind == MarkKind::Delete || is_mended && mark.kind == MarkKind::Keep;
        let cuts = view.marks().iter(marks).filter(|it| counts(it) && self.edits.holds(it.op(slots.start)));
        let mut edits: SmallVec<[Ops; 2]> =
            cuts.map(|it| between(edit(it.op(slots.start)), edit(it.op(slots.end - 1)))).collect();
        if self.named.wrote(slots.first()) && !strip.is_soft {
            // Between the edits that wrote neighbouring characters, others may have deleted text elsewhere.
            let chain = history.chain(slots.chain);
            chain.each_stroke(chain.writer(slots.start)..chain.writer(slots.end - 1) + 1, |_, ops| {
                let ops = Ops { chain: slots.chain, start: ops.start, end: ops.end };
                if !history.written(ops).is_empty() && !edits.last_mut().is_some_and(|last| last.join(ops)) {
                    edits.push(ops);
                }
            });
        }
        let reaches = |set: &OpSet| set.wrote(slots.first()) || view.marked_by(&strip.stretch, MarkKind::Delete, set);
        if reaches(&self.undone) || reaches(&self.redone) {
            edits.extend(self.borrowed.iter().filter(|(_, set)| reaches(set)).map(|&(op, _)| Ops::from(op)));
        }
        edits
    }

    /// Whether an operation is a Ctrl-Z or a redo of edits outside it.
    pub fn turns_others(&self, op: Op) -> bool {
        self.borrowed.iter().any(|it| it.0 == op)
    }

    /// Whether an operation is in the scope, or in effect only as the scope has it.
    pub fn owns(&self, op: Op) -> bool {
        self.named.holds(op) || self.undone.holds(op) || self.redone.holds(op)
    }
}

/// Whether some edits deleted a stretch, and did not type it again as it was.
#[inline]
fn deletes(view: View, stretch: &Stretch, edits: &OpSet) -> bool {
    let own =
        |kind| view.marks().of_kind(stretch.marks, stretch.slots.start, kind).filter(|&op| edits.holds(op)).count();
    let cuts = own(MarkKind::Delete);
    cuts > 0 && cuts > own(MarkKind::Excuse).min(own(MarkKind::Keep))
}

/// The parts of some spans that are not among others. Both are normalized.
pub(crate) fn without<const OF_OPS: bool>(all: &[Span<OF_OPS>], others: &[Span<OF_OPS>]) -> Vec<Span<OF_OPS>> {
    let (mut left, mut from) = (Vec::with_capacity(all.len()), 0);
    for &(mut ops) in all {
        from += others[from..].iter().take_while(|other| (other.chain, other.end) <= (ops.chain, ops.start)).count();
        let whole = ops;
        for other in others[from..].iter().take_while(|other| other.overlap(whole) > 0) {
            left.push(Span { end: other.start, ..ops });
            ops.start = other.end;
        }
        left.push(ops);
    }
    left.retain(|ops| !ops.is_empty());
    left
}
