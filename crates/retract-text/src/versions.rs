//! Finding a past version, and comparing two.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::change::Role;
use crate::checkout::{OpSet, Standing, View, Watch};
use crate::history::{Cuts, cut_of};
use crate::local::{Effect, Link, Lv, Op, Ops, RunIx, Slots, Target};
use crate::review::without;
use crate::{Document, Error, Hunk, RunId, Version};

/// A difference between two versions, with the runs, reverts and undos that made it, oldest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credited {
    pub hunk: Hunk,
    pub by: Vec<RunId>,
}

impl Document {
    /// The text that the document began with.
    pub fn original(&self) -> Option<Version> {
        self.version_of(self.history.runs.iter().find(|run| run.opening.role == Role::Import)?.id)
    }

    /// The version on which a run's first edit was made.
    pub fn version_before(&self, run: RunId) -> Option<Version> {
        let (history, (_, first)) = (&self.history, self.history.find_change(&self.run(run)?.first?).ok()?);
        let parents = history.graph.parents(first);
        (!parents.is_empty()).then(|| parents.into_iter().map(|parent| history.id(parent).head()).collect())
    }

    /// The runs that had closed by a time and the reverts made by then, with all that they build on.
    pub fn version_by(&self, time_ms: u64) -> Option<Version> {
        let history = &self.history;
        let ended = history.runs.iter().filter(|run| match run.closed_ms {
            Some(closed_ms) => closed_ms <= time_ms,
            None => self.is_step(run.id) && run.opening.signature.time_ms <= time_ms,
        });
        let last = |&chain: &_| Op { chain, seq: history.chain(chain).next_seq - 1 };
        let (mut ends, mut heads) = (Vec::from_iter(ended.flat_map(|run| &run.chains).map(last)), Vec::<Lv>::new());
        while let Some(newest) = ends.iter().map(|&op| history.lv(op)).max() {
            heads.insert(0, newest);
            let cuts = history.cuts(&heads);
            ends.retain(|op| cut_of(&cuts, op.chain) <= op.seq);
        }
        (!heads.is_empty()).then(|| heads.into_iter().map(|head| history.id(head).head()).collect())
    }

    /// How the text at `until` differs from that at `since`. Neither need include the other.
    pub fn differences(&mut self, since: &Version, until: &Version) -> Result<Vec<Credited>, Error> {
        let (history, [older, newer]) = (&self.history, [self.cuts_at(since)?, self.cuts_at(until)?]);
        let (present, between) = (&mut self.present, Between::new(history, &older, &newer));
        present.look_at(history, newer.clone(), &mut Watch::Nothing);
        let hunks = present.hunks_undone_by(|present, watch| _ = present.look_at(history, older.clone(), watch));
        let mut growth = 0;
        let stretches = Vec::from_iter(hunks.iter().map(|Hunk { at, removed, inserted }| {
            let ([gone, come], start) =
                ([removed, inserted].map(|it| it.chars().count() as u32), at.chars.wrapping_add(growth));
            growth = growth.wrapping_add(come).wrapping_sub(gone);
            [at.chars..at.chars + gone, start..start + come]
        }));
        // Each side names the operations that bear on its words. Those that are in effect on just one side made the difference.
        let (mut bearing, mut slots, mut moves) =
            (vec![Vec::new(); hunks.len()], vec![Vec::new(); hunks.len()], Vec::new());
        for (side, cuts) in [&older, &newer].into_iter().enumerate() {
            present.look_at(history, cuts.clone(), &mut Watch::Nothing);
            let view = present.view(history);
            moves.extend(between.moves(view).into_iter().map(|(op, at)| (op, OpSet::of_slots(view.stored_in(at)))));
            for ((ops, slots), stretch) in bearing.iter_mut().zip(&mut slots).zip(&stretches) {
                let shown = view.stored_in(stretch[side].clone());
                view.add_bearing(&shown, ops);
                slots.extend(shown);
            }
        }
        // A move has a place on one side only, and bears on its words on both.
        for (ops, slots) in bearing.iter_mut().zip(&slots) {
            ops.extend(moves.iter().filter(|(_, moved)| shares_some(moved, slots)).map(|(op, _)| op));
        }
        let standings = Vec::from_iter(bearing.iter().flatten().map(|&op| present.view(history).standing(op)));
        present.look_at(history, older, &mut Watch::Nothing);
        let (view, mut standings) = (present.view(history), standings.into_iter());
        let repairs = std::cell::LazyCell::new(|| between.repairs(history));
        let credit = |((hunk, ops), slots): ((Hunk, Vec<Op>), Vec<Slots>)| {
            let turns = ops.into_iter().zip(&mut standings).map(|(op, newer)| (op, [view.standing(op), newer]));
            let mut by = Vec::from_iter(turns.flat_map(|(op, turn)| between.causes(view, op, turn)));
            if by.is_empty() {
                by.extend(repairs.iter().filter(|(_, mended)| shares_some(mended, &slots)).map(|(step, _)| step));
            }
            by.sort_unstable_by_key(|&run| (history.run(run).opening.signature.time_ms, history.run(run).id));
            by.dedup();
            Credited { hunk, by: by.into_iter().map(|run| history.run(run).id).collect() }
        };
        let credited = hunks.into_iter().zip(bearing).zip(slots).map(credit).collect();
        self.look_at_present();
        Ok(credited)
    }
}

fn shares_some(set: &OpSet, slots: &[Slots]) -> bool {
    slots.iter().any(|&it| !set.others(it).eq([it]))
}

/// What one of two versions has and the other lacks.
pub(crate) struct Between {
    ops: Vec<Ops>,
    /// Each revert, undo or settlement among them, with the edits that it is about.
    steps: Vec<(RunIx, OpSet)>,
}

impl Between {
    pub fn new(history: &crate::history::History, one: &Cuts, other: &Cuts) -> Self {
        let differing = |cut: &Op| {
            let ends = [one, other].map(|cuts| cut_of(cuts, cut.chain).min(history.chain(cut.chain).next_seq));
            Ops { chain: cut.chain, start: ends[0].min(ends[1]), end: ends[0].max(ends[1]) }
        };
        let ops = Ops::normalize(one.iter().chain(other).map(differing).filter(|ops| !ops.is_empty())).into_vec();
        let step = |ops: &Ops| {
            let run = Some(history.chain(ops.chain)).filter(|chain| !chain.edits_text)?.run;
            let mut targets = history.targets_beneath(run);
            // `keep` writes no level, and neither does the undo of one for the edits that it had kept.
            for step in Vec::from_iter(targets.iter().filter_map(|&it| history.step_named(it)).chain([run])) {
                let chain = history.chain(history.opening(step).chain);
                chain.each_effect(chain.first_seq..chain.next_seq, |_, effect| {
                    if let Effect::Target(Link::Spares, kept) = effect {
                        targets.push(kept);
                    }
                });
            }
            let targets = targets.into_iter().map(|it| &history.targets[it as usize]);
            let edits = OpSet::new(history, targets.flat_map(|target: &Target| history.target_ops(target)));
            (!edits.ops.is_empty()).then_some((run, edits))
        };
        Self { steps: ops.iter().filter_map(step).collect(), ops }
    }

    /// Each step, with the slots that it or another step on its edits shows or hides by itself, as `original` does.
    fn repairs(&self, history: &crate::history::History) -> Vec<(RunIx, OpSet)> {
        let repairs_of = |&(step, _): &(RunIx, OpSet)| {
            let deciders = history.targets_beneath(step).into_iter().flat_map(|target| history.deciders_of(target));
            let mut mended = Vec::new();
            for chain in BTreeSet::from_iter(deciders.map(|op| op.chain).chain([history.opening(step).chain])) {
                let chain = history.chain(chain);
                chain.each_effect(chain.first_seq..chain.next_seq, |_, effect| {
                    if let Effect::Keep(slots) | Effect::Cover(slots) | Effect::Delete(slots) = effect {
                        mended.push(slots);
                    }
                });
            }
            (step, OpSet::of_slots(mended))
        };
        self.steps.iter().map(repairs_of).collect()
    }

    /// The moves that may differ, each with where its text is.
    pub fn moves(&self, view: View) -> Vec<(Op, Range<u32>)> {
        let all = Ops::normalize(self.ops.iter().chain(self.steps.iter().flat_map(|it| &it.1.ops)).copied());
        let moves = view.with_switched(all.into_vec()).into_iter().flat_map(|ops| view.moves_of(ops));
        let placed =
            moves.filter(|one| view.standing(one.op) != Standing::Absent).map(|one| (one.op, view.ends_of(&one).0));
        placed.map(|(op, (at, len))| (op, at.chars..(at + len).chars)).collect()
    }

    /// The runs by which an operation is in effect in one of the versions only.
    pub fn causes(&self, view: View, op: Op, standings: [Standing; 2]) -> Vec<RunIx> {
        match standings {
            [Standing::InEffect, Standing::InEffect] => Vec::new(),
            [Standing::InEffect, Standing::Reverted] | [Standing::Reverted, Standing::InEffect] => {
                self.steps.iter().filter(|(_, edits)| edits.holds(op)).map(|(step, _)| *step).collect()
            }
            [Standing::InEffect, _] | [_, Standing::InEffect] => vec![view.history.chain(op.chain).run],
            _ => Vec::new(),
        }
    }
}

impl View<'_> {
    /// The slots that show in a stretch.
    pub(crate) fn stored_in(self, stretch: Range<u32>) -> Vec<Slots> {
        let mut all = Vec::new();
        self.each_visible(stretch, |slots| all.push(slots));
        all
    }

    /// Some operations, and those that they withdraw or bring back, as a Ctrl-Z and a redo do.
    fn with_switched(self, mut all: Vec<Ops>) -> Vec<Ops> {
        let (history, mut new) = (self.history, all.clone());
        while !new.is_empty() {
            let mut named = Vec::new();
            for &Ops { chain, start, end } in &new {
                history.chain(chain).each_effect(start..end, |_, effect| match effect {
                    Effect::Op(Link::Release, other) => named.push(other.into()),
                    Effect::Target(Link::Withdraw, it) => named.extend(&history.targets[it as usize].edits),
                    _ => {}
                });
            }
            new = without(&Ops::normalize(named), &all);
            all = Ops::normalize(all.into_iter().chain(new.iter().copied())).into_vec();
        }
        all
    }

    /// Adds the operations that wrote or deleted any of some slots.
    fn add_bearing(self, slots: &[Slots], ops: &mut Vec<Op>) {
        let none = OpSet::EMPTY;
        for even in slots.iter().flat_map(|&slots| self.stretches_in(slots, &none)) {
            ops.push(self.history.writer(even.slots.first()));
            ops.extend(self.marks().hiders(even.marks, even.slots.start).map(|(_, op)| op));
        }
    }
}
