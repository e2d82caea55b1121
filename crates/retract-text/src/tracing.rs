//! A text with what each character came from, for writing it back into a file.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::checkout::{Checkout, Likeness, OpSet, Standing, View, Watch};
use crate::local::{ChainIx, Effect, Op, Ops, Slots, Target};
use crate::review::without;
use crate::versions::Between;
use crate::{AnchorRange, Document, Error, Passage, RunId, Version};

/// How characters are related to one that came from a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// They are it, and those that its run wrote next.
    Own,
    Like,
    Replacing,
}

/// Some characters of a [`Traced`] text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    pub bytes: Range<usize>,
    /// They have consecutive numbers from this on, which mean the same in the texts of one call.
    pub slot: Option<u32>,
    /// With the run that wrote that character, and how many it had written before. `None` without an attachment.
    pub source: Option<(Kinship, RunId, u32)>,
    /// The run or revert because of which the other text of a comparison lacks them, or has them elsewhere.
    pub by: Option<RunId>,
    /// In the older text of a redline, the run whose open insertion they are.
    pub inserter: Option<RunId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traced {
    pub text: String,
    pub traces: Vec<Trace>,
    /// The characters that each move has taken.
    pub moved: Vec<Range<u32>>,
    /// Those of them whose numbered paragraphs join the list that they come into, each with whether it does so
    /// where one list takes up the count of another.
    pub relisting: Vec<(Range<u32>, bool)>,
    /// In a redline, the outside runs whose edits stay tracked although its older version has them.
    pub open: Vec<RunId>,
}

/// Slots that show, with the operations that may have made them differ from the other text.
type Bearing = Vec<(Slots, Vec<Op>)>;

/// The chain and the start of the slots that something stands before. `None` at the end.
type Before = Option<(ChainIx, u32)>;

/// A [`Trace`] before it is spelt.
#[derive(Clone, Copy)]
struct Piece {
    slots: Slots,
    by: Option<RunId>,
    inserter: Option<RunId>,
}

impl Piece {
    fn new(slots: Slots, by: Option<RunId>) -> Self {
        Self { slots, by, inserter: None }
    }
}

/// What the moves between two versions have taken: all of it, and that of each.
struct Moved(OpSet, Vec<(Op, OpSet)>);

impl Document {
    /// The text now or at a version. The characters of the import and of the `outside` runs came from files.
    pub fn traced(&mut self, version: Option<&Version>, outside: &[RunId]) -> Result<Traced, Error> {
        let read = |view: View| view.traced(view, view.visible().map(|it| Piece::new(it.slots, None)), outside);
        match version {
            Some(version) => self.at(version, read),
            None => Ok(read(self.view())),
        }
    }

    /// Whether the words that a passage has written do not simply take the format of those that they replace.
    pub(crate) fn may_look_otherwise(&self, passage: &Passage) -> bool {
        if self.history.attachment().is_none() {
            return false;
        }
        let (mut likeness, mut differs) = (Likeness::new(self.view(), &[]), false);
        let slots = passage.own.iter().flat_map(|&(at, len)| self.view().stored_in(at.chars..(at + len).chars));
        for slots in slots.filter(|it| it.each().any(|slot| !self.history.char(slot).is_whitespace())) {
            likeness.each(slots, |_, source| differs |= source.is_some_and(|(kinship, _)| kinship == Kinship::Like));
        }
        differs
    }

    /// Where some stretches are at a version. One whose words were written later is empty there.
    pub fn ranges_at(&mut self, version: &Version, ranges: &[(AnchorRange, RunId)]) -> Result<Vec<Range<u32>>, Error> {
        self.present.look_at(&self.history, self.cuts_at(version)?, &mut Watch::Nothing);
        let found = self
            .stretches_of(ranges)
            .into_iter()
            .map(|range| range.map_or(0..0, |it| it.start.chars..it.end.chars))
            .collect();
        self.look_at_present();
        Ok(found)
    }

    /// The two texts of a redline. Edits of `outside` runs that nobody has accepted or taken back are left out of the
    /// older one, so that they stay tracked. It keeps an insertion of theirs, with its `inserter`, that has been edited since,
    /// or that one of the runs that are `told` in full has inserted and another deleted.
    pub fn traced_pair(
        &self,
        versions: [&Version; 2],
        outside: &[RunId],
        told: &[RunId],
    ) -> Result<[Traced; 2], Error> {
        let [older, newer] = [self.cuts_at(versions[0])?, self.cuts_at(versions[1])?];
        let mut open = self.unaccepted_ops(outside);
        let (history, between) = (&self.history, Between::new(&self.history, &older, &newer));
        let mut checkouts = [self.present.clone(), self.present.clone()];
        for (checkout, cuts) in checkouts.iter_mut().zip([older, newer]) {
            checkout.look_at(history, cuts, &mut Watch::Nothing);
            open = in_effect(checkout, &open);
        }
        let mut rejected = checkouts[0].clone();
        rejected.suppose(history, &history.by_run(open.clone(), false), &[], &mut Watch::Nothing);
        let [base, older, newer] = [&rejected, &checkouts[0], &checkouts[1]].map(|checkout| checkout.view(history));
        let open_cause = |ops: &[Op]| {
            let op = ops.iter().find(|&&op| without(&[op.into()], &open).is_empty())?;
            Some(history.run(history.chain(op.chain).run).id)
        };
        let later_cause = |ops: &[Op]| {
            let cause = |&op: &Op| between.causes(newer, op, [older, newer].map(|view| view.standing(op))).pop();
            Some(history.run(ops.iter().find_map(cause)?).id)
        };
        let (moved, in_base, in_newer) = (Moved::between(&between, [older, newer]), base.stored(), newer.stored());

        // By the slot that they stand before. An edit of their neighbours counts too, since it hides where they stood.
        let (mut edited, mut insertion, mut is_edited) = (FxHashMap::default(), Vec::new(), false);
        for (slots, ops) in if open.is_empty() { Vec::new() } else { older.bearing(&in_newer, &moved) } {
            for (slots, is_in_base) in parted(slots, &in_base) {
                is_edited |= !ops.is_empty();
                if is_in_base {
                    let own = std::mem::take(&mut insertion);
                    edited.extend(is_edited.then_some((Some((slots.chain, slots.start)), own)));
                    is_edited = !ops.is_empty();
                } else if let inserter @ Some(_) = open_cause(&[history.writer(slots.first())]) {
                    insertion.push(Piece { slots, by: later_cause(&ops), inserter });
                }
            }
        }
        edited.extend(is_edited.then_some((None, insertion)));

        let mut runs = Vec::from_iter(open.iter().map(|ops| history.run(history.chain(ops.chain).run).id));
        for (before, mut pieces) in self.crossed_out(&checkouts[1], told, [&in_base, &in_newer]) {
            runs.extend(pieces.iter().filter_map(|it| it.by));
            let own: &mut Vec<Piece> = edited.entry(before).or_default();
            pieces.retain(|it| {
                !own.iter().any(|known| {
                    known.slots.chain == it.slots.chain
                        && known.slots.start < it.slots.end
                        && it.slots.start < known.slots.end
                })
            });
            own.append(&mut pieces);
        }

        let piece = |(slots, ops): (Slots, Vec<Op>)| Piece::new(slots, open_cause(&ops).or_else(|| later_cause(&ops)));
        let mut old = Vec::new();
        for own in base.bearing(&in_newer, &moved).into_iter().map(piece).map(Some).chain([None]) {
            old.extend(edited.remove(&own.map(|it| (it.slots.chain, it.slots.start))).into_iter().flatten().chain(own));
        }
        let new = newer.bearing(&OpSet::of_slots(old.iter().map(|it| it.slots)), &moved);
        runs.dedup();
        // An open insertion that the older version hides is back because of what has happened since.
        let new = new.into_iter().map(|(slots, ops)| Piece::new(slots, later_cause(&ops).or_else(|| open_cause(&ops))));
        let both = [base.traced(older, old.into_iter(), outside), newer.traced(newer, new, outside)];
        Ok(both.map(|traced| Traced { open: runs.clone(), ..traced }))
    }

    fn unaccepted_ops(&self, runs: &[RunId]) -> Vec<Ops> {
        let unaccepted = runs.iter().filter_map(|&run| self.unaccepted(Target::whole(self.find_edit_run(run).ok()?)));
        unaccepted.flat_map(|target| self.history.target_ops(&target)).collect()
    }

    /// The open insertions of some runs of which another of them has deleted a part, by the slot of the base that they stand before.
    fn crossed_out(
        &self,
        newer: &Checkout,
        runs: &[RunId],
        [in_base, in_newer]: [&OpSet; 2],
    ) -> Vec<(Before, Vec<Piece>)> {
        let (history, mut all) = (&self.history, Vec::new());
        let open = if runs.len() > 1 { in_effect(newer, &self.unaccepted_ops(runs)) } else { Vec::new() };
        let cause =
            |op: Op| without(&[op.into()], &open).is_empty().then(|| history.run(history.chain(op.chain).run).id);
        let crosses = |&op: &Op| {
            let is_anothers =
                |slots: Slots| cause(history.writer(slots.first())).is_some_and(|run| Some(run) != cause(op));
            history.effects(op).iter().any(|it| matches!(*it, Effect::Delete(slots) if is_anothers(slots)))
        };
        let each = open.iter().flat_map(|it| (it.start..it.end).map(|seq| Op { chain: it.chain, seq }));
        let crossing = Ops::normalize(each.filter(crosses).map(Ops::from)).into_vec();
        if crossing.is_empty() {
            return all;
        }
        let (mut uncrossed, mut pieces) = (newer.clone(), Vec::new());
        uncrossed.suppose(history, &history.by_run(crossing, false), &[], &mut Watch::Nothing);
        for (slots, ops) in uncrossed.view(history).bearing(in_newer, &Moved(OpSet::EMPTY, Vec::new())) {
            for (slots, is_in_base) in parted(slots, in_base) {
                let (inserter, by) =
                    (cause(history.writer(slots.first())), ops.iter().skip(1).copied().find_map(cause));
                if is_in_base {
                    all.push((Some((slots.chain, slots.start)), std::mem::take(&mut pieces)));
                } else if inserter.is_some() && (ops.is_empty() || by.is_some()) {
                    pieces.push(Piece { slots, by, inserter });
                }
            }
        }
        all.push((None, pieces));
        all.retain(|(_, pieces)| pieces.iter().any(|it| it.by.is_some()));
        all
    }
}

fn in_effect(checkout: &Checkout, all: &[Ops]) -> Vec<Ops> {
    let standings = all.iter().flat_map(|&ops| checkout.standings_of(ops));
    Ops::normalize(standings.filter(|(standing, _)| *standing == Standing::InEffect).map(|(_, ops)| ops)).into_vec()
}

/// The parts of some slots, each with whether a set has it.
fn parted(mut slots: Slots, set: &OpSet) -> impl Iterator<Item = (Slots, bool)> {
    let lacking = set.others(slots).chain([Slots { start: slots.end, ..slots }]);
    let with_held = move |own: Slots| {
        [(Slots { start: std::mem::replace(&mut slots.start, own.end), end: own.start, ..own }, true), (own, false)]
    };
    lacking.flat_map(with_held).filter(|(part, _)| !part.is_empty())
}

impl Moved {
    fn between(between: &Between, views: [View; 2]) -> Self {
        let mut each = Vec::new();
        for view in views {
            each.extend(
                between.moves(view).into_iter().map(|(op, chars)| (op, OpSet::of_slots(view.stored_in(chars)))),
            );
        }
        Self(OpSet::of_slots(each.iter().flat_map(|(_, own)| own.written.iter().copied())), each)
    }
}

impl View<'_> {
    fn stored(self) -> OpSet {
        OpSet::of_slots(self.visible().map(|it| it.slots))
    }

    /// The pieces that have an inserter show in `with_open`.
    fn traced(self, with_open: Self, shown: impl Iterator<Item = Piece>, outside: &[RunId]) -> Traced {
        let (history, mut traced, mut total) = (self.history, Traced::default(), 0);
        let starts = Vec::from_iter(history.chains.iter().map(|chain| {
            total += chain.numbers::<false>().len() as u32;
            total.wrapping_sub(chain.next_char())
        }));
        let (has_file, mut likenesses) = (history.attachment().is_some(), [None, None]);
        // Where those pieces stand in this view, with how many characters they have by then.
        let (mut added, mut at) = (Vec::<(u32, u32)>::new(), 0);
        for Piece { slots, by, inserter } in shown {
            match inserter {
                Some(_) => added.push((at, added.last().map_or(0, |last| last.1) + slots.len())),
                None => at += slots.len(),
            }
            let mut push = |slots: Slots, source: Option<(Kinship, RunId, u32)>| {
                let start = traced.text.len();
                history.spell(slots, &mut traced.text);
                let slot = Some(starts[slots.chain as usize].wrapping_add(slots.start));
                let bytes = start..traced.text.len();
                traced.traces.push(Trace { bytes, slot, source, by, inserter });
            };
            let side = usize::from(inserter.is_some());
            let likeness = || Likeness::new([self, with_open][side], outside);
            match has_file.then(|| likenesses[side].get_or_insert_with(likeness)) {
                Some(likeness) => likeness.each(slots, |slots, source| {
                    push(slots, source.map(|(kinship, slot)| (kinship, history.chain(slot.chain).name, slot.n)))
                }),
                None => push(slots, None),
            }
        }
        let shifted = |at: u32| at + added[..added.partition_point(|it| it.0 < at)].last().map_or(0, |it| it.1);
        for one in self.applied_moves() {
            let (at, len) = self.ends_of(&one).0;
            traced.moved.push(shifted(at.chars)..shifted((at + len).chars));
            let opening = &history.run(history.chain(one.op.chain).run).opening;
            if opening.relists() {
                traced.relisting.extend(traced.moved.last().map(|chars| (chars.clone(), opening.takes_up_counts)));
            }
        }
        traced
    }

    /// `shared` is what the other text has.
    fn bearing(self, shared: &OpSet, Moved(moved, moves): &Moved) -> Bearing {
        let (none, mut bearing) = (OpSet::EMPTY, Bearing::new());
        for fragment in self.visible() {
            for (own, is_shared) in parted(fragment.slots, shared) {
                if is_shared {
                    bearing.extend(parted(own, moved).map(|(same, is_moved)| {
                        let movers = moves.iter().take_while(|_| is_moved).filter(|(_, it)| it.wrote(same.first()));
                        (same, movers.map(|(op, _)| *op).collect())
                    }));
                    continue;
                }
                for even in self.stretches_in(own, &none) {
                    let hiders = self.marks().hiders(even.marks, even.slots.start).map(|(_, op)| op);
                    bearing.push((
                        even.slots,
                        [self.history.writer(even.slots.first())].into_iter().chain(hiders).collect(),
                    ));
                }
            }
        }
        bearing
    }
}
