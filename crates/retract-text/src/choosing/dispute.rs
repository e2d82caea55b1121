//! Reads a passage and its surroundings for [`retract_prose::choosing`].

use std::collections::VecDeque;

use retract_prose::choosing::{Cell, Dispute, Party, Step};
use retract_prose::is_line_end;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::{Chooser, Drops};
use crate::checkout::{Form, MarkKind, OpSet, Point, Standing, Stretch, View};
use crate::local::{Op, Ops, Slot, Slots};
use crate::review::meter::affords;

/// So many older characters are read past the first at which corrections must end.
const MARGIN: usize = 80;
/// Of an erased draft, this many characters at each end are read.
const DRAFT_ENDS: u32 = 256;
const CELL_STEPS: usize = 4;

/// A slot, with the edits that wrote and cut it.
struct Marked {
    slot: Slot,
    shows: bool,
    is_parted: bool,
    writer: Op,
    cutters: SmallVec<[Op; 1]>,
}

/// One stretch of the text, with the names that its cells and steps have in the history.
struct Excerpt {
    cells: Vec<Cell>,
    steps: Vec<Step>,
    slots: Vec<Slot>,
    ops: Vec<Op>,
}

struct Reader<'a> {
    view: View<'a>,
    named: &'a OpSet,
    own: OpSet,
    first: Op,
    /// The slots to read around, if they all show and the rest of the passage does not matter.
    focus: Option<&'a OpSet>,
    steps: FxHashMap<Op, Step>,
}

impl View<'_> {
    pub(super) fn is_in_effect(self, op: Op) -> bool {
        self.standing(op) == Standing::InEffect
    }

    /// All that some edits wrote or deleted, in document order.
    pub(super) fn work_of(self, edits: &[Ops]) -> Vec<Stretch> {
        let (mut written, mut deleted) = (Vec::new(), Vec::new());
        for spans in edits.chunk_by(|a, b| a.chain == b.chain) {
            self.history.chain(spans[0].chain).add_work(spans, &mut written, &mut deleted);
        }
        self.in_order(&Slots::normalize(written.into_iter().chain(deleted)))
    }

    pub(super) fn in_order(self, slots: &[Slots]) -> Vec<Stretch> {
        let nobody = OpSet::EMPTY;
        let mut all = Vec::from_iter(slots.iter().flat_map(|&slots| self.stretches_in(slots, &nobody)));
        all.sort_by_cached_key(|it| self.order(it.start()));
        all
    }
}

impl Reader<'_> {
    fn step_of(&self, op: Op) -> Op {
        Op { seq: self.view.history.whole_edits(op.into()).start, ..op }
    }

    fn step(&mut self, op: Op) -> Step {
        let Self { view, named, own, first, steps, .. } = self;
        *steps.entry(op).or_insert_with(|| {
            let party = match () {
                _ if own.holds(op) => Party::Passage,
                _ if named.holds(op) => Party::Neighbour,
                _ if view.history.saw(*first, op) => Party::Older,
                _ => Party::Later,
            };
            let is_in_effect = view.is_in_effect(op) || named.holds(op) && view.standing(op) == view.standing(*first);
            Step { party, is_in_effect, follows: None }
        })
    }

    fn marked(&self, stretch: &Stretch, slot: Slot, writer: Op) -> Marked {
        let (view, fragment, run) =
            (self.view, self.view.fragment(stretch.at), |op: Op| self.view.history.chain(op.chain).run);
        let (mut cutters, mut excused, mut mended) =
            (SmallVec::new(), SmallVec::<[Op; 1]>::new(), SmallVec::<[Op; 1]>::new());
        for (kind, op) in view.marks().iter(stretch.marks).map(|mark| (mark.kind, mark.op(slot.n))) {
            match kind {
                MarkKind::Excuse => excused.push(op),
                MarkKind::Keep => mended.extend(
                    excused.drain(..).filter(|&it| run(it) == run(op) && view.standing(it) == view.standing(op)),
                ),
                MarkKind::Delete if op.seq < view.cut(op.chain) && !mended.contains(&op) => {
                    cutters.push(self.step_of(op))
                }
                MarkKind::Delete | MarkKind::Cover => {}
            }
        }
        let is_parted = fragment.is_parted() && slot == fragment.slots.last();
        Marked { slot, shows: stretch.visible, is_parted, writer, cutters }
    }

    /// Adds the cells on one side of a point, up to a margin past where the passage's corrections must end.
    fn extend(&mut self, cells: &mut VecDeque<Marked>, from: Point, forward: bool) {
        let (view, nobody, mut margin, mut is_spaced) = (self.view, OpSet::EMPTY, None, false);
        for stretch in view.stretches(from, forward, &nobody) {
            if stretch.form != Form::Text {
                // The soft space of an earlier release.
                is_spaced |= stretch.visible && !forward;
                cells.back_mut().into_iter().for_each(|last| last.is_parted |= stretch.visible && forward);
                continue;
            }
            // What had gone before the passage was begun has no part in it.
            let ends = [stretch.slots.first(), stretch.slots.last()];
            let marks = view.marks().iter(stretch.marks).flat_map(|mark| ends.map(|slot| mark.op(slot.n)));
            if !stretch.visible
                && marks.chain([view.history.writer(ends[1])]).all(|op| {
                    // The last of a chain mostly answers for all of it.
                    let last = Op { seq: view.history.chain(op.chain).next_seq - 1, ..op };
                    [last, op].into_iter().any(|op| self.step(self.step_of(op)).party == Party::Older)
                })
            {
                continue;
            }
            // Nor has the middle of a long draft that it erased itself.
            let mut ops = view
                .marks()
                .iter(stretch.marks)
                .flat_map(|mark| ends.map(|slot| mark.op(slot.n)))
                .chain(ends.map(|slot| view.history.writer(slot)));
            let is_draft = !stretch.visible
                && stretch.marks != 0
                && ops.all(|op| self.own.holds(op) && view.standing(op) != Standing::Withdrawn);
            let is_read = |slot: &Slot| !is_draft || (slot.n - ends[0].n).min(ends[1].n - slot.n) < DRAFT_ENDS;
            let (mut slots, mut written) = (stretch.slots.each().filter(is_read), None::<(Slots, Op)>);
            while let Some(slot) = if forward { slots.next() } else { slots.next_back() } {
                if margin == Some(0) || !affords(CELL_STEPS) {
                    return;
                }
                written.take_if(|it| !it.0.covers(slot.into()));
                let (_, writer) = *written.get_or_insert_with(|| {
                    let writer = view.history.writer(slot);
                    (view.history.written(writer.into()), self.step_of(writer))
                });
                let mut cell = self.marked(&stretch, slot, writer);
                cell.is_parted |= std::mem::take(&mut is_spaced);
                let parties = SmallVec::<[Party; 4]>::from_iter(
                    [writer].iter().chain(&cell.cutters).map(|&op| self.step(op).party),
                );
                let was_there =
                    parties[0] == Party::Older && (cell.shows || parties.iter().any(|&it| it != Party::Older));
                let (is_subject, ends, counts) = match self.focus {
                    Some(focus) => (focus.wrote(slot), cell.shows, cell.shows),
                    None => (
                        parties.contains(&Party::Passage),
                        parties.contains(&Party::Neighbour)
                            || was_there && (cell.shows || is_line_end(view.history.char(slot))),
                        was_there || cell.shows && parties[0] != Party::Later,
                    ),
                };
                margin = margin.or(ends.then_some(MARGIN)).filter(|_| !is_subject).map(|it| it - usize::from(counts));
                if forward { cells.push_back(cell) } else { cells.push_front(cell) }
            }
        }
    }

    fn excerpt(&mut self, from: Point, left: &OpSet) -> Excerpt {
        let (history, mut marked) = (self.view.history, VecDeque::new());
        [false, true].into_iter().for_each(|forward| self.extend(&mut marked, from, forward));
        let mut all = Vec::from_iter(self.steps.drain());
        all.sort_by(|a, b| history.by_age(&a.0, &b.0));
        let index: FxHashMap<Op, usize> = all.iter().map(|it| it.0).zip(0..).collect();
        let follows = |op: Op| index.get(&self.step_of(history.prev(op)?)).copied();
        let (ops, steps) = all.into_iter().map(|(op, step)| (op, Step { follows: follows(op), ..step })).unzip();
        let cell = |Marked { slot, shows, is_parted, writer, cutters }| {
            let (writer, mut cutters) = (index[&writer], Vec::from_iter(cutters.iter().map(|op| index[op])));
            cutters.sort_unstable();
            (slot, Cell { ch: history.char(slot), shows, is_parted, is_left: left.wrote(slot), writer, cutters })
        };
        let (slots, cells) = marked.into_iter().map(cell).unzip();
        Excerpt { cells, steps, slots, ops }
    }
}

impl Chooser<'_> {
    /// One for each part of a passage that moves have taken far from the others.
    fn excerpts(&self, edits: &[Ops], focus: Option<&OpSet>, left: &OpSet) -> Vec<Excerpt> {
        let (view, history) = (self.view, self.view.history);
        let standings = edits.iter().flat_map(|&ops| view.standings_of(ops));
        let firsts =
            standings.filter(|it| it.0 != Standing::Withdrawn).map(|(_, ops)| Op { chain: ops.chain, seq: ops.start });
        let Some(first) = firsts.min_by(|a, b| history.by_age(a, b)) else { return Vec::new() };
        let own = OpSet::new(history, edits.iter().copied());
        let mut reader = Reader { view, named: &self.named, own, first, focus, steps: FxHashMap::default() };
        let mut all = Vec::<Excerpt>::new();
        for stretch in focus
            .map_or_else(|| view.work_of(edits), |focus| view.in_order(&focus.written))
            .into_iter()
            .filter(|it| it.form == Form::Text)
        {
            let end = all.last().and_then(|it| it.slots.last()).map(|&slot| view.order(view.point_before(slot)));
            if end.is_none_or(|end| end < view.order(stretch.start())) {
                all.push(reader.excerpt(stretch.start(), left));
            }
        }
        all
    }

    /// What `original` turns off. It spares the slots that were `left`.
    pub(super) fn original(&self, edits: &[Ops], left: &OpSet) -> Drops {
        let (history, mut marks) = (self.view.history, Vec::<(Op, Slots, bool)>::new());
        for Excerpt { cells, steps, slots, ops } in self.excerpts(edits, None, left) {
            for (step, cell) in Dispute::new(&cells, steps, &|a, b| history.saw(ops[a], ops[b])).original() {
                let (op, slot, wrote) = (ops[step], slots[cell].into(), cells[cell].writer == step);
                if !marks.last_mut().is_some_and(|last| (last.0, last.2) == (op, wrote) && last.1.join(slot)) {
                    marks.push((op, slot, wrote));
                }
            }
        }
        Drops::new(history, &marks)
    }

    /// The words and the spaces that `remove` deletes at some slots, and the slots after which it writes a soft space.
    pub(super) fn removal(&self, edits: &[Ops], named: &[Slots], left: &OpSet) -> [Vec<Slots>; 3] {
        let (named, mut all) = (OpSet::of_slots(named.iter().copied()), <[Vec<Slots>; 3]>::default());
        let focus = self.view.in_order(&named.written).iter().all(|it| it.visible).then_some(&named);
        for Excerpt { cells, steps, slots, ops } in self.excerpts(edits, focus, left) {
            let saw = |a: usize, b: usize| self.view.history.saw(ops[a], ops[b]);
            let spare = std::cell::LazyCell::new(|| {
                let [start, end] =
                    [slots[0], slots[slots.len() - 1]].map(|it| self.view.offset_of(self.view.point_before(it)).chars);
                FxHashSet::from_iter(self.view.spare_spaces(start..end).into_iter().map(|(_, slot)| slot))
            });
            let removal = Dispute::new(&cells, steps, &saw)
                .remove(|cell| named.wrote(slots[cell]), |cell| cells[cell].ch == ' ' && spare.contains(&slots[cell]));
            for (all, cells) in
                all.iter_mut().zip([removal.words, removal.blanks, removal.spaces.iter().map(|it| it[0]).collect()])
            {
                all.extend(cells.into_iter().map(|cell| Slots::from(slots[cell])));
                all.dedup_by(|next, last| last.join(*next));
            }
        }
        all
    }
}
