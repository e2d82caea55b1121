//! The stretch of the text that a review of some edits reads, and whether anyone has come near it since.
//!
//! What a review finds among the edits' own lines depends on the slots there, on their marks, and on how the operations
//! behind those stand. A later change can alter that only through the slots in its [`reach`](View::reach_from).

use rustc_hash::FxHashSet;

use super::lens::Past;
use super::meter::affords;
use super::scene::{STRETCH_STEPS, last_edit, without};
use super::window::size_at;
use crate::checkout::{OpSet, View};
use crate::local::{Effect, Link, Lv, Op, Ops, RunIx, Slot, Slots, Target};
use crate::{Document, Error, RunId, Size, Version};

/// Beyond the edits' lines, this much holds the next word and what may join it.
const MARGIN: u32 = 48;
/// A repair of line ends reads no further than this beyond the line of its place.
const REPAIR_MARGIN: u32 = 512;
/// Changes that bear on more operations than this are not followed, and count as near.
const MOST_NEWS: u32 = 20_000;
/// Passing so many operations takes a step.
const OPERATIONS_PER_STEP: usize = 4;

static NOBODY: OpSet = OpSet::EMPTY;

#[derive(Clone)]
pub(super) struct Ground {
    /// How many operations the history had.
    len: Lv,
    /// Its first and last character, which no edit under review has touched. `None` at an end of the text.
    ends: [Option<Slot>; 2],
    /// Where it started.
    at: Size,
    runs: Vec<RunIx>,
    /// A run that has stopped before this Lamport time may count as older than the edits, until it goes on.
    began: u32,
    /// The time of the last of the edits.
    ended: u32,
    has_edges: bool,
}

/// How far [`View::each_borne_on`] goes.
pub(super) struct Following {
    /// The levels that it writes are left out.
    pub step: Option<Op>,
    /// How many operations it may pass.
    pub most: u32,
    /// An heir bears on the covers that it inherits, though not on their standing.
    pub has_heirs: bool,
    /// A run from which its author has withdrawn an edit since this time is no newer for one more.
    pub stirred_since: u32,
}

impl Ground {
    /// That of some targets, of whose edits the first is `began`. It takes in what was `read` besides. `None` if they move
    /// text, or the review is given up.
    pub fn of(view: View, targets: &[Target], began: Option<Op>, read: Option<(u32, u32)>) -> Option<Self> {
        Self::widened(view, (targets, began), |edits| view.with_lines(edits, MARGIN), read)
    }

    /// The same for a review that reads only as far as it `widens` the edits' stretch of the text.
    pub fn widened(
        view: View,
        (targets, began): (&[Target], Option<Op>),
        widens: impl FnOnce((u32, u32)) -> (u32, u32),
        read: Option<(u32, u32)>,
    ) -> Option<Self> {
        let history = view.history;
        let edits = targets.iter().flat_map(|target| history.target_ops(target));
        let ended = edits.clone().map(|ops| history.clock(last_edit(history, ops.chain, ops.end))).max()?;
        let known = targets.iter().filter_map(|target| history.find_target(target));
        let links = known.flat_map(|target| &history.uses(target).links);
        let bound = links.chain(targets.iter().flat_map(|target| history.choices(target.run)));
        let following = Following { step: None, most: u32::MAX, has_heirs: true, stirred_since: u32::MAX };
        let reach = view.reach_from(edits.chain(bound.map(|&op| op.into())).collect(), following, &NOBODY)?;
        let (start, end) = hull([widens(view.hull_of(reach)?)].into_iter().chain(read))?;
        let ends = [Some(start).filter(|&it| it > 0), (end < view.size().chars).then(|| end - 1)];
        affords(0).then(|| Self {
            len: history.graph.len,
            ends: ends.map(|offset| Some(view.slot_at(offset?).0)),
            at: size_at(view, start),
            runs: targets.iter().map(|target| target.run).collect(),
            began: began.map_or(0, |op| history.clock(op)),
            ended,
            has_edges: history.edges.is_some(),
        })
    }

    /// The same ground as it lies now, and by how much it has moved, if nobody has come near. A `step` must be
    /// among the changes since, and its levels do not count.
    pub fn carried(&self, view: View, step: Option<Op>) -> Option<(Self, Size)> {
        let history = view.history;
        (self.len <= history.graph.len && self.has_edges == history.edges.is_some()).then_some(())?;
        step.is_none_or(|step| self.len <= history.lv(step)).then_some(())?;
        let at = self.start(view);
        self.is_clear_of(view, &history.cuts_since(self.len), step)
            .then(|| (Self { len: history.graph.len, at, ..self.clone() }, at - self.at))
    }

    fn start(&self, view: View) -> Size {
        self.ends[0].map_or_else(Size::default, |slot| view.offset_of(view.point_before(slot)))
    }

    /// Whether the operations from some cuts on leave it alone.
    fn is_clear_of(&self, view: View, cuts: &[Op], step: Option<Op>) -> bool {
        let (history, mut news) = (view.history, Vec::new());
        for &cut in cuts {
            let chain = history.chain(cut.chain);
            news.push(Ops { end: chain.next_seq, ..cut.into() });
            let mut is_own = self.runs.contains(&chain.run);
            chain.each_effect(cut.seq..chain.next_seq, |_, effect| {
                is_own |= matches!(effect, Effect::Op(Link::Needs, op) if self.runs.contains(&history.chain(op.chain).run));
            });
            if is_own {
                return false;
            }
            if history.prev(cut).is_some_and(|last| history.clock(last) < self.began) {
                news.extend(history.target_ops(&Target::whole(chain.run)));
            }
        }
        let following = Following { step, most: MOST_NEWS, has_heirs: true, stirred_since: self.ended };
        let Some(reach) = view.reach_from(news, following, &NOBODY) else { return false };
        let start = self.start(view).chars;
        let end = self.ends[1].map_or(u32::MAX, |slot| view.offset_of(view.point_after(slot)).chars);
        let near = view.parts_that_may_lie_in(reach.into_iter().take_while(|_| affords(2)), start..=end);
        view.extents(near).all(|(from, to)| to < start || end < from) && affords(0)
    }
}

impl View<'_> {
    /// The slots that some operations wrote or marked, and those of all that they bear on, but for the operations that are
    /// `left_out`. `None` if a move is among them.
    pub(super) fn reach_from(self, ops: Vec<Ops>, following: Following, left_out: &OpSet) -> Option<Vec<Slots>> {
        let (mut slots, mut moves) = (Vec::new(), false);
        self.each_borne_on(ops, following, |ops, effect| match effect {
            Some(Effect::Slot(..)) => moves = true,
            _ if has_all(left_out, ops) => {}
            None => slots.push(self.history.written(ops)),
            Some(Effect::Delete(marked) | Effect::Cover(marked) | Effect::Keep(marked)) => slots.push(marked),
            Some(_) => {}
        })?;
        (!moves).then(|| Slots::normalize(slots).into_vec())
    }

    /// Visits some operations and all that they bear on: each row of them alone, and then with each of its effects. One that
    /// decides about some edits bears on their whole run, but see [`Following::stirred_since`]. `None` if they are too many.
    fn each_borne_on(
        self,
        mut open: Vec<Ops>,
        Following { step, mut most, has_heirs, stirred_since }: Following,
        mut visit: impl FnMut(Ops, Option<Effect>),
    ) -> Option<()> {
        let (history, given) = (self.history, OpSet { ops: Ops::normalize(open.clone()), ..OpSet::EMPTY });
        let (mut seen, mut runs, mut withdrawals) = (FxHashSet::default(), FxHashSet::default(), FxHashSet::default());
        let was_stirred = |run: RunIx| {
            let mut links = history.withdrawals(run).iter().rev().flat_map(|&it| &history.uses(it).links);
            links.find(|&&op| !given.holds(op)).is_some_and(|&op| history.clock(op) >= stirred_since)
        };
        let mut follow = |op: Op, open: &mut Vec<Ops>| {
            open.extend((!given.holds(op) && seen.insert(op)).then(|| Ops::from(op)));
        };
        while let Some(ops) = open.pop() {
            most = most.checked_sub(ops.len()).filter(|_| affords(1 + ops.len() as usize / OPERATIONS_PER_STEP))?;
            visit(ops, None);
            history.needing(ops).for_each(|op| follow(op, &mut open));
            history.chain(ops.chain).each_effect(ops.start..ops.end, |seq, effect| match effect {
                Effect::Inherit(op) if has_heirs => follow(op, &mut open),
                Effect::Op(Link::Release | Link::Vetoes, op) => follow(op, &mut open),
                Effect::Level { .. } if step == Some(Op { chain: ops.chain, seq }) => {}
                Effect::Level { target, .. } | Effect::Target(_, target) => {
                    let Target { run, ref edits, own } = history.targets[target as usize];
                    if own && stirred_since < u32::MAX && !edits.is_empty() && was_stirred(run) {
                        open.extend(
                            withdrawals.insert(target).then(|| without(edits, &given.ops)).into_iter().flatten(),
                        );
                    } else if runs.insert(run) {
                        open.extend(without(&Ops::normalize(history.target_ops(&Target::whole(run))), &given.ops));
                        let links = history.run(run).targets.iter().flat_map(|&it| &history.uses(it).links);
                        links.chain(history.choices(run)).for_each(|&op| follow(op, &mut open));
                    }
                }
                _ => visit(ops, Some(effect)),
            });
        }
        Some(())
    }

    /// Where each piece of some slots starts and ends in the text.
    pub(super) fn extents(self, slots: Vec<Slots>) -> impl Iterator<Item = (u32, u32)> {
        let pieces = slots.into_iter().flat_map(move |slots| self.stretches_in(slots, &NOBODY));
        pieces.take_while(|_| affords(STRETCH_STEPS)).map(move |piece| {
            let at = self.offset_of(piece.start()).chars;
            (at, at + if piece.visible { piece.slots.len() } else { 0 })
        })
    }

    /// From the first of those to the last.
    pub(super) fn hull_of(self, slots: Vec<Slots>) -> Option<(u32, u32)> {
        hull(self.extents(slots))
    }

    fn with_lines(self, (start, end): (u32, u32), margin: u32) -> (u32, u32) {
        (self.beyond_line(start, false).saturating_sub(margin), self.beyond_line(end, true) + margin)
    }

    /// The offset past the line at another, and past the word in which a long one is cut off.
    fn beyond_line(self, offset: u32, forward: bool) -> u32 {
        let edge = self.line_edge(offset, forward);
        let word = self.chars_from(edge, forward).take_while(|c| !c.is_whitespace() && affords(1)).count() as u32;
        if forward { edge + word } else { edge - word }
    }
}

impl Past<'_> {
    /// Notes what a repair of the line ends at an offset may read.
    pub(super) fn note_reading_lines(&self, offset: u32) {
        self.note_reading(self.view.with_lines((offset, offset), REPAIR_MARGIN), 0);
    }
}

pub(super) fn has_all(set: &OpSet, ops: Ops) -> bool {
    let next = set.ops.partition_point(|it| (it.chain, it.end) <= (ops.chain, ops.start));
    set.ops.get(next).is_some_and(|it| it.covers(ops))
}

fn hull(extents: impl Iterator<Item = (u32, u32)>) -> Option<(u32, u32)> {
    extents.reduce(|all, one| (all.0.min(one.0), all.1.max(one.1)))
}

impl Document {
    /// Whether a revert came after `version`, and nothing else near its edits did, before the revert or since. It has then
    /// done what a preview at that version showed. Costs in proportion to its edits and the changes since.
    pub fn is_undisturbed(&self, revert: RunId, version: &Version) -> Result<bool, Error> {
        let (view, history, mut cuts) = (self.view(), &self.history, self.cuts_at(version)?);
        let (run, (change, parents)) = (view.find_revert(revert)?, self.step_of(revert, &[])?);
        let (opening, named) = (history.opening(run), history.targets_of(run));
        let targets = Vec::from_iter(named.map(|target| history.targets[target as usize].clone()));
        let is_new = cuts.contains(&opening) && history.lv(opening) == change;
        cuts.extend(history.cuts(&parents));
        let ground = is_new.then(|| Ground::of(view, &targets, None, None)).flatten();
        Ok(ground.is_some_and(|ground| ground.is_clear_of(view, &cuts, Some(opening))))
    }
}
