//! Finds the edits that have passed over a draft, where a turn has left both in effect.

use std::iter::repeat;

use rustc_hash::FxHashSet;

use super::claim::OpList;
use super::sight::{NOBODY, Sight};
use crate::checkout::{Form, MarkKind, Standing, Stretch, View};
use crate::local::{Aside, Effect, Link, Op, RunIx, Slot, Slots, Target};
use crate::review::Past;
use crate::review::meter::affords;

/// Edits are looked for past so many breaks beside a draft, and so many characters that show and are older.
const NEAR: (u32, u32) = (40, 2);
/// And past so many of their own.
const MOST_WRITTEN: u32 = 600;
/// A draft is looked at within so many characters of what has changed.
const REACH: u32 = 80;
/// So many claims are followed that have taken the place of an edit's words, one after another.
const MOST_HEIRS: usize = 64;
/// What finding a stretch costs.
const FINDING_STEPS: usize = 16;

/// An edit, and a slot near it of a draft that it has passed over.
#[derive(Clone, Copy)]
pub(super) struct Meeting {
    pub edit: Op,
    pub draft: RunIx,
    pub seed: Slot,
    /// Another draft there, if one of the two keeps letters of the other.
    pub beside: RunIx,
    /// The claim by which the draft's slot has come back without it.
    pub keep: Option<Op>,
    /// The hold is for this later claim, which would have inherited it.
    pub heir: Option<Op>,
}

/// What a draft has done to some text.
#[derive(Clone, Copy)]
enum Mark {
    Edit,
    Cover,
    Keep(Op),
}

/// By the edits' runs, in an order that all replicas agree on.
#[derive(Default)]
pub(crate) struct Meetings {
    pub(super) edits: Vec<Meeting>,
    /// Each keep that has passed over a draft's deletion or cover, with that and the slot.
    pub(super) keeps: Vec<(Op, Slot, Op)>,
}

impl Past<'_> {
    /// Whether an operation is of an edit that was written while some of another run stood taken back, and left that aside.
    pub(super) fn has_passed_over(&self, op: Op, draft: RunIx) -> bool {
        let (history, chain) = (self.view.history, self.view.history.chain(op.chain));
        let stood_out = |&target: &u32| history.level_among(target, |write| self.saw(op, write)) % 2 == 1;
        (chain.edits_text && chain.run != draft && history.run(chain.run).opening.passes_over_drafts())
            && history.run(draft).targets.iter().any(stood_out)
            && history.has_many_drafts(|revert| self.saw(op, revert))
    }
}

impl View<'_> {
    /// Those near some slots, or else anywhere, now that some targets have been `held` and `lifted`. If a step has lifted
    /// them `already`, it has judged what it saw.
    pub(crate) fn meetings(
        self,
        [held, lifted]: [&[Target]; 2],
        near: Option<&[Slots]>,
        already: Option<Op>,
    ) -> Option<Meetings> {
        let (history, past, mut found) = (self.history, Past::new(self), Meetings::default());
        // Taking back a part of a run can give the rest of it a reason for a hold.
        let woken = held.iter().filter(|it| it.own || !it.edits.is_empty()).chain(lifted).map(|it| it.run);
        let woken = FxHashSet::from_iter(woken.filter(|&run| history.run(run).opening.role.edits_text()));
        let latest = woken
            .iter()
            .map(|&run| history.clock(self.tip(run)))
            .max()
            .filter(|_| history.has_many_drafts(|_| true))?;
        let back = FxHashSet::from_iter(lifted.iter().filter_map(|it| history.find_target(it)));
        let drafts = self.returned(&back, latest);
        let near = near.filter(|_| !drafts.is_empty()).map(|slots| self.ranges_of(slots));
        for (since, index) in drafts {
            let target @ &Target { run: draft, .. } = &history.targets[index as usize];
            let has_passed_over = |op: Op| history.clock(op) > since && past.has_passed_over(op, draft);
            let is_due = |op: Op| {
                woken.contains(&history.chain(op.chain).run)
                    || (back.contains(&index) && already.is_none_or(|step| !past.saw(step, op)))
            };
            let (sight, counts) = (Sight::of(self, draft), |op| is_due(op) && has_passed_over(op));
            let mut work = Vec::from_iter(self.work_of(target));
            work.retain(|(it, _)| near.as_ref().is_none_or(|near| self.is_among(it, near)));
            let revived = Vec::from_iter(work.iter().filter(|it| matches!(it.1, Mark::Keep(_))).map(|it| it.0));
            for (stretch, mark) in work {
                let (seed, writer) = (stretch.slots.first(), sight.run_of(stretch.slots.chain));
                found.keeps.extend(unexcused(sight, &past, &stretch, counts));
                let is_beside = |it: &&Stretch| self.range_of(it)[0].abs_diff(self.range_of(&stretch)[0]) <= REACH;
                let (draft, beside, keep) = match mark {
                    Mark::Edit => {
                        (draft, revived.iter().find(is_beside).map_or(draft, |it| sight.run_of(it.slots.chain)), None)
                    }
                    Mark::Keep(keep) => (writer, draft, Some(keep)),
                    Mark::Cover => continue,
                };
                let meeting = |edit, heir| Meeting { edit, draft, seed, beside, keep, heir };
                found.edits.extend(edits_near(sight, &stretch, counts).into_iter().map(|edit| meeting(edit, None)));
                for (edit, heirs) in overwritten_since(sight, &past, &stretch, has_passed_over) {
                    found.edits.extend(heirs.into_iter().filter(|&it| is_due(it)).map(|it| meeting(edit, Some(it))));
                }
            }
        }
        found.edits.sort_by_key(|it| (history.run_of(it.edit.chain).id, it.heir.map(|_| it.edit.seq)));
        (!found.edits.is_empty() || !found.keeps.is_empty()).then_some(found)
    }

    /// The targets that are just `back`, and those that came back earlier and had gone before some time. Each has the time
    /// at which its run first lost an edit.
    fn returned(self, back: &FxHashSet<u32>, before: u32) -> Vec<(u32, u32)> {
        let history = self.history;
        let since = |draft: u32| {
            let targets = history.run(history.targets[draft as usize].run).targets.iter();
            let reverts = targets.flat_map(|&it| &history.uses(it).levels).filter(|it| it.1 % 2 == 1).map(|it| it.0);
            reverts.filter(|&op| self.standing(op) != Standing::Absent).map(|op| history.clock(op)).min()
        };
        let all = history.taken_back().iter().map(|it| it.1);
        let standing = FxHashSet::from_iter(all.filter(|it| back.contains(it) || self.level(*it).is_multiple_of(2)));
        let mut drafts = Vec::from_iter(standing.into_iter().filter_map(|draft| Some((since(draft)?, draft))));
        drafts.retain(|(since, draft)| back.contains(draft) || *since < before);
        drafts.sort_by_cached_key(|&(since, draft)| {
            let Target { run, edits, .. } = &history.targets[draft as usize];
            (since, history.run(*run).id, edits.iter().map(|it| it.start).min(), edits.iter().map(|it| it.end).max())
        });
        drafts
    }

    /// The text that a target's edits in effect have deleted, written and covered, and that of other drafts which they show.
    fn work_of(self, target: &Target) -> impl Iterator<Item = (Stretch, Mark)> {
        let ([mut written, mut deleted], mut claimed) = ([Vec::new(), Vec::new()], Vec::new());
        for ops in self.history.target_ops(target) {
            for (_, ops) in self.standings_of(ops).filter(|it| it.0 == Standing::InEffect) {
                let chain = self.history.chain(ops.chain);
                chain.add_work(&[ops], &mut written, &mut deleted);
                chain.each_effect(ops.start..ops.end, |seq, effect| match effect {
                    Effect::Cover(slots) => claimed.push((slots, Mark::Cover)),
                    Effect::Keep(slots) => claimed.push((slots, Mark::Keep(Op { chain: ops.chain, seq }))),
                    _ => {}
                });
            }
        }
        let all = deleted.into_iter().chain(written).zip(repeat(Mark::Edit)).chain(claimed);
        let stretches = all.flat_map(move |(slots, mark)| self.stretches_in(slots, NOBODY).zip(repeat(mark)));
        let counts = |(it, mark): &(Stretch, Mark)| {
            it.form == Form::Text && (!matches!(mark, Mark::Keep(_)) || (it.visible && it.writer == Standing::Reverted))
        };
        stretches.take_while(|_| affords(FINDING_STEPS)).filter(counts)
    }

    /// In order and apart, each with its reach.
    fn ranges_of(self, all: &[Slots]) -> Vec<[u32; 2]> {
        let stretches = all.iter().flat_map(|&slots| self.stretches_in(slots, NOBODY));
        let mut ranges = Vec::from_iter(stretches.take_while(|_| affords(FINDING_STEPS)).map(|it| self.range_of(&it)));
        ranges.iter_mut().for_each(|[start, end]| [*start, *end] = [start.saturating_sub(REACH), *end + REACH]);
        ranges.sort_unstable();
        ranges.dedup_by(|next, last| (next[0] <= last[1]).then(|| last[1] = last[1].max(next[1])).is_some());
        ranges
    }

    fn range_of(self, stretch: &Stretch) -> [u32; 2] {
        let start = self.offset_of(stretch.start()).chars;
        [start, start + if stretch.visible { stretch.slots.len() } else { 0 }]
    }

    fn is_among(self, stretch: &Stretch, ranges: &[[u32; 2]]) -> bool {
        let [start, end] = self.range_of(stretch);
        ranges.get(ranges.partition_point(|it| it[1] < start)).is_some_and(|it| it[0] <= end)
    }
}

/// The keeps on a stretch that would have excused this run's deletions and covers there, each with a slot and one of those.
fn unexcused(sight: Sight, past: &Past, stretch: &Stretch, counts: impl Fn(Op) -> bool) -> Vec<(Op, Slot, Op)> {
    let (view, mut all) = (sight.view, Vec::new());
    let excuses_drafts = |&keep: &Op| [Aside::Value, Aside::Pin].iter().any(|&it| sight.is_claim(keep, it));
    for keep in sight.markers(stretch.marks, 0, MarkKind::Keep).filter(excuses_drafts).filter(|&it| counts(it)) {
        let was_out =
            |&op: &Op| sight.is_own(op.chain) && view.standing(op) == Standing::InEffect && past.saw(keep, op);
        for slot in stretch.slots.each() {
            let hiders = view.marks().live_hiders(stretch.marks, slot.n).map(|(_, op)| op);
            let is_new = |op: &Op| !view.history.effects(keep).contains(&Effect::Excuse(*op));
            all.extend(hiders.filter(was_out).filter(is_new).map(|op| (keep, slot, op)));
        }
    }
    all
}

/// The standing edits that wrote, deleted or changed a stretch or the text beside it, the latest of each run.
fn edits_near(sight: Sight, stretch: &Stretch, counts: impl Fn(Op) -> bool) -> OpList {
    let (history, mut edits) = (sight.view.history, OpList::new());
    let counts = |op: &Op| sight.view.standing(*op) == Standing::InEffect && counts(*op);
    let side = |from, forward| {
        let (mut older, mut written) = (0, 0);
        sight.walk_on(from, forward).take_while(move |&(it, breaks, goes_on)| {
            let is_near = goes_on || (breaks <= NEAR.0 && older <= NEAR.1 && written <= MOST_WRITTEN);
            if it.visible {
                let is_later = sight.is_own(it.slots.chain) || counts(&history.writer(it.slots.first()));
                *(if is_later { &mut written } else { &mut older }) += it.slots.len();
            }
            is_near
        })
    };
    for it in side(stretch.start(), false).chain(side(stretch.end(), true)).map(|(it, ..)| it).chain([*stretch]) {
        for slot in [it.slots.first(), it.slots.last()] {
            let marks = sight.marks_of(slot);
            let marking = [MarkKind::Delete, MarkKind::Keep].map(|kind| sight.markers(marks, slot.n, kind));
            let all = marking.into_iter().flatten().chain([history.writer(slot)]);
            edits.extend(all.filter(|op| counts(op) && !sight.is_claim(*op, Aside::Pin)));
        }
    }
    edits.sort_unstable_by(|a, b| {
        history.run_of(a.chain).id.cmp(&history.run_of(b.chain).id).then(history.by_age(b, a))
    });
    edits.dedup_by_key(|op| sight.run_of(op.chain));
    edits
}

/// The edits that had deleted a stretch and whose own words others have changed, each with the claims in effect that say so.
fn overwritten_since(sight: Sight, past: &Past, stretch: &Stretch, counts: impl Fn(Op) -> bool) -> Vec<(Op, OpList)> {
    let (view, history, n) = (sight.view, sight.view.history, stretch.slots.start);
    let with_heirs = |cover: Op| {
        let Some(&Effect::Op(Link::Judges, opening)) = history.effects(cover).get(1) else { return None };
        let run = sight.run_of(opening.chain);
        let is_its = |op: &Op| {
            sight.run_of(op.chain) == run && matches!(view.standing(*op), Standing::InEffect | Standing::Reverted)
        };
        let cut = view.marks().of_kind(stretch.marks, n, MarkKind::Delete).find(is_its).filter(|&it| counts(it))?;
        // Its words may have come with later keys.
        let (mut edit, mut end) = (cut, history.chain(cut.chain).next_seq);
        while end - edit.seq > 1 {
            let middle = Op { seq: edit.seq.midpoint(end), ..edit };
            if past.saw(cover, middle) && counts(middle) { edit = middle } else { end = middle.seq }
        }
        let (mut heirs, mut done) = (OpList::from_elem(cover, 1), 0);
        while let Some(&heir) = heirs.get(done).filter(|_| done < MOST_HEIRS) {
            let mut next = OpList::from_slice(view.marks().heirs(heir));
            next.retain(|op| !heirs.contains(op));
            next.sort_unstable_by(|a, b| history.by_age(a, b));
            heirs.extend(next);
            done += 1;
        }
        heirs.retain(|op| view.standing(*op) == Standing::InEffect && history.chain(op.chain).edits_text);
        Some((edit, heirs))
    };
    let mut covers = OpList::from_iter(sight.markers(stretch.marks, n, MarkKind::Cover));
    covers.sort_unstable_by(|a, b| history.by_age(a, b));
    covers.into_iter().filter_map(with_heirs).collect()
}
