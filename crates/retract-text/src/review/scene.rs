//! Some edits, the stretches that they wrote or deleted, and the lines around those that others have come near.

use std::cell::RefCell;
use std::ops::Range;

use retract_prose::is_line_end;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::lens::{Edits, Lens, Past, When};
use super::meter::{affords, spend};
use crate::Size;
use crate::checkout::{Form, Fragment, Mark, MarkKind, MarkList, OpSet, Standing, Stretch, View};
use crate::history::History;
use crate::local::{ChainIx, Effect, Link, Op, Ops, RunIx, Slot, Slots, Span, Target};
use crate::rules::scraps_of;

/// A line is followed this far from an edit, in characters.
const LINE_REACH: u32 = 2_048;
/// Edits this close share a zone, whatever lies between them.
const NEAR: u32 = 160;

/// Finding a stretch on the page costs as much as reading this many characters.
pub(super) const STRETCH_STEPS: usize = 16;

/// The edits under review.
#[derive(Default)]
pub(super) struct Scope {
    /// All that the targets name and that is not decided otherwise.
    pub named: OpSet,
    /// Those of them that their own author has not withdrawn.
    pub edits: OpSet,
    /// Each run, and whether all of it is named.
    pub runs: FxHashMap<RunIx, bool>,
    /// Each Ctrl-Z or redo of other edits, with those.
    borrowed: Vec<(Op, OpSet)>,
    /// All the edits that those took back, and all that they brought back.
    undone: OpSet,
    redone: OpSet,
    /// For each operation whose covers the edits inherit, at any remove, its heirs on the way to them.
    heirs: FxHashMap<Op, Edits>,
    /// The covers that they write or would bring into effect, each with its operation.
    covers: Vec<(Op, Slots)>,
    /// The operations that delete the scraps of its cuts, each with its cut.
    scraps: FxHashMap<Op, Op>,
}

impl Scope {
    pub fn of(view: View, edits: impl IntoIterator<Item = Ops>) -> Self {
        let edits = OpSet::new(view.history, edits);
        Self { named: edits.clone(), edits, ..Self::default() }
    }

    /// The operations of some targets that have a standing, or any.
    fn new(past: &Past, targets: &[Target], wanted: Option<Standing>) -> Self {
        let (view, history, mut named) = (past.view, past.view.history, Vec::new());
        let (mut runs, mut withdrawn) = (FxHashMap::default(), Vec::new());
        for target in targets {
            let mut whole = target.edits.is_empty();
            for (standing, ops) in history.target_ops(target).into_iter().flat_map(|ops| view.standings_of(ops)) {
                let is_named = standing == Standing::Withdrawn || wanted.is_none_or(|wanted| wanted == standing);
                named.extend(is_named.then_some(ops));
                withdrawn.extend((standing == Standing::Withdrawn).then_some(ops));
                whole &= is_named;
            }
            runs.insert(target.run, whole);
        }
        let mut scraps = FxHashMap::default();
        for (cut, op) in targets.iter().flat_map(|target| scraps_of(view, target)) {
            let standing = view.standing_of_scrap(op);
            if standing != Standing::Withdrawn && wanted.is_none_or(|wanted| wanted == standing) {
                named.push(op.into());
                scraps.insert(op, cut);
            }
        }
        let mut scope = Self { runs, scraps, ..Self::of(view, named) };
        let ties = scope.read_effects(view);
        let (borrowed, [undone, redone]) = scope.withdrawals(past, ties, &mut withdrawn);
        scope.edits = OpSet::new(history, without(&scope.named.ops, &Ops::normalize(withdrawn)));
        Self { borrowed, undone: OpSet::new(history, undone), redone: OpSet::new(history, redone), ..scope }
    }

    /// Finds its covers and heirs. Returns the effects that tie its operations to others.
    fn read_effects(&mut self, view: View) -> Vec<(Op, Effect)> {
        let (mut links, mut ties) = (Vec::new(), Vec::new());
        for &Ops { chain, start, end } in &self.named.ops {
            view.history.chain(chain).each_effect(start..end, |seq, effect| {
                links.extend(inheritance(Op { chain, seq }, effect));
                ties.extend(effect.binds().then_some((Op { chain, seq }, effect)));
                self.covers.extend(cover(Op { chain, seq }, effect));
            });
        }
        // A claim that needs one of the edits comes into effect with it.
        for heir in self.named.ops.iter().flat_map(|&ops| view.history.needing(ops)) {
            links.extend(view.history.effects(heir).iter().filter_map(|&effect| inheritance(heir, effect)));
            self.covers.extend(view.history.effects(heir).iter().filter_map(|&effect| cover(heir, effect)));
        }
        while let Some((from, heir)) = links.pop() {
            let heirs = self.heirs.entry(from).or_default();
            if heirs.is_empty() && !self.named.holds(from) && !view.acts(MarkKind::Cover, from) {
                links.extend(view.history.effects(from).iter().filter_map(|&effect| inheritance(from, effect)));
                self.covers.extend(view.history.effects(from).iter().filter_map(|&effect| cover(from, effect)));
            }
            heirs.push(heir);
        }
        ties
    }

    pub fn heirs(&self, op: Op) -> &[Op] {
        self.heirs.get(&op).map_or(&[], Edits::as_slice)
    }

    /// What the scope does by Ctrl-Z and redo while it is in effect. What it withdraws of itself goes in `own`.
    fn withdrawals(
        &self,
        past: &Past,
        ties: Vec<(Op, Effect)>,
        own: &mut Vec<Ops>,
    ) -> (Vec<(Op, OpSet)>, [Vec<Ops>; 2]) {
        let (history, lens) = (past.view.history, Lens::new(past, When::With(self)));
        let (mut borrowed, mut flipped) = (Vec::new(), [Vec::new(), Vec::new()]);
        let withdrawn_by = |op| {
            history.effects(op).iter().find_map(|effect| match effect {
                Effect::Target(Link::Withdraw, target) => Some(*target),
                _ => None,
            })
        };
        for (op, effect) in ties {
            let (edits, redoes): (SmallVec<[Ops; 1]>, _) = match effect {
                Effect::Target(Link::Withdraw | Link::Restates, target) => {
                    (history.targets[target as usize].edits.clone(), false)
                }
                Effect::Op(Link::Release, other) if self.named.holds(other) => ([other.into()].into(), false),
                Effect::Op(Link::Release, other) => match withdrawn_by(other) {
                    Some(target) => (history.targets[target as usize].edits.clone(), true),
                    None => continue,
                },
                _ => continue,
            };
            if !lens.withdraws(op) {
                continue;
            }
            let outside = without(&edits, &self.named.ops);
            own.extend(edits.into_iter().filter(|_| !redoes));
            if !outside.is_empty() && !matches!(effect, Effect::Target(Link::Restates, _)) {
                flipped[usize::from(redoes)].extend(&outside);
                borrowed.push((op, OpSet::new(history, outside)));
            }
        }
        (borrowed, flipped)
    }

    /// Everything that the edits wrote or deleted, in document order.
    pub fn touched(&self, view: View) -> Vec<Touched> {
        let (mut named, sets) = (self.named.written.to_vec(), [&self.edits, &self.undone, &self.redone]);
        for set in sets {
            named.extend(&set.written);
            for &Ops { chain, start, end } in &set.ops {
                view.history.chain(chain).each_effect(start..end, |_, effect| {
                    if let Effect::Delete(slots) = effect {
                        named.push(slots);
                    }
                });
            }
        }
        let (mut touched, mut last) = (Vec::with_capacity(2 * named.len()), None);
        for mut slots in Slots::normalize(named) {
            while !slots.is_empty() && affords(STRETCH_STEPS) {
                let (cursor, before) = *last.insert(view.locate(slots.first(), last));
                let mut stretch = view.stretch(cursor, slots, &self.edits);
                let deletes = |stretch: &Stretch, set| view.marked_by(stretch, MarkKind::Delete, set);
                let (mut wrote, mut deleted) = (stretch.written, deletes(&stretch, &self.edits));
                if !self.borrowed.is_empty() {
                    let undone = view.stretch(cursor, stretch.slots, &self.undone);
                    let redone = view.stretch(cursor, undone.slots, &self.redone);
                    stretch.slots = redone.slots;
                    wrote |= redone.written || deletes(&stretch, &self.undone);
                    deleted |= undone.written || deletes(&stretch, &self.redone);
                }
                // Text that its own writer withdrew still shows where someone else kept it meanwhile.
                if !wrote && !deleted && stretch.visible {
                    (wrote, deleted) = (true, true);
                }
                if view.has_moves() && is_line_end(view.history.char(stretch.slots.first())) {
                    let fits_end = |op| view.history.fits_end(op);
                    let mut deleters = view.marks().of_kind(stretch.marks, stretch.slots.start, MarkKind::Delete);
                    let writer = view.history.writer(stretch.slots.first());
                    if wrote && fits_end(writer) {
                        (wrote, stretch.slots.end) =
                            (false, stretch.slots.end.min(view.history.written(writer.into()).end));
                    }
                    deleted &= !deleters.any(|op| self.edits.holds(op) && fits_end(op));
                }
                let fragment = view.fragment(cursor);
                let shown = |chars| fragment.measure(if stretch.visible { chars } else { 0 });
                let (at, len) = (before + shown(slots.start - fragment.slots.start), shown(stretch.slots.len()));
                let one = Touched { stretch, wrote, deleted, at, len };
                touched.extend((stretch.form == Form::Text && (wrote || deleted)).then_some(one));
                slots.start = stretch.slots.end;
            }
        }
        // They come in a few long rows that are in order already.
        let place = |one: &Touched| view.order(one.stretch.start());
        touched.sort_by(|a, b| a.at.chars.cmp(&b.at.chars).then_with(|| place(a).cmp(&place(b))));
        touched
    }

    /// The edits that wrote or deleted a stretch.
    pub fn edits_behind(&self, view: View, one: &Touched) -> SmallVec<[Ops; 2]> {
        let (history, Stretch { slots, marks, .. }) = (view.history, one.stretch);
        let between = |a: Op, b: Op| Ops { chain: a.chain, start: a.seq.min(b.seq), end: a.seq.max(b.seq) + 1 };
        let deleters =
            view.marks().iter(marks).filter(|it| it.kind == MarkKind::Delete && self.edits.holds(it.op(slots.start)));
        let edit = |op: Op| self.scraps.get(&op).copied().unwrap_or(op);
        let mut edits: SmallVec<[Ops; 2]> =
            deleters.map(|mark| between(edit(mark.op(slots.start)), edit(mark.op(slots.end - 1)))).collect();
        if self.named.wrote(slots.first()) {
            // Between the edits that wrote neighbouring characters, others may have deleted text elsewhere.
            let chain = history.chain(slots.chain);
            chain.each_stroke(chain.writer(slots.start)..chain.writer(slots.end - 1) + 1, |_, ops| {
                let ops = Ops { chain: slots.chain, start: ops.start, end: ops.end };
                if !history.written(ops).is_empty() && !edits.last_mut().is_some_and(|last| last.join(ops)) {
                    edits.push(ops);
                }
            });
        }
        let reaches = |set: &OpSet| set.wrote(slots.first()) || view.marked_by(&one.stretch, MarkKind::Delete, set);
        if reaches(&self.undone) || reaches(&self.redone) {
            edits.extend(self.borrowed.iter().filter(|(_, set)| reaches(set)).map(|&(op, _)| Ops::from(op)));
        }
        edits
    }

    /// All that it [owns](Self::owns).
    pub fn owned(&self) -> impl Iterator<Item = Ops> {
        [&self.named, &self.undone, &self.redone].into_iter().flat_map(|set| set.ops.iter().copied())
    }

    /// Whether an operation is in the scope, or in effect only as the scope has it.
    pub fn owns(&self, op: Op) -> bool {
        self.named.holds(op) || self.undone.holds(op) || self.redone.holds(op)
    }
}

/// The last of a chain's operations before `end`, or the one before if that only closes its run.
pub(super) fn last_edit(history: &History, chain: ChainIx, end: u32) -> Op {
    let last = Op { chain, seq: end - 1 };
    let closes = matches!(history.effects(last), [Effect::Close { .. }]);
    history.prev(last).filter(|_| closes).unwrap_or(last)
}

/// The operation whose covers an effect inherits, and the heir.
fn inheritance(op: Op, effect: Effect) -> Option<(Op, Op)> {
    if let Effect::Inherit(from) = effect { Some((from, op)) } else { None }
}

fn cover(op: Op, effect: Effect) -> Option<(Op, Slots)> {
    if let Effect::Cover(slots) = effect { Some((op, slots)) } else { None }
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

/// A stretch that the edits wrote, deleted, or both.
#[derive(Clone, Copy, Debug)]
pub(super) struct Touched {
    pub stretch: Stretch,
    pub wrote: bool,
    pub deleted: bool,
    /// Where it is in the present text, and how much of that it is.
    pub at: Size,
    pub len: Size,
}

impl Touched {
    pub fn end(&self) -> u32 {
        self.at.chars + self.len.chars
    }
}

/// The lines around some of the touched stretches.
pub(super) struct Zone {
    pub touched: Range<usize>,
    /// Offsets of the present text. The hidden text at both ends belongs to it.
    pub text: Range<u32>,
    /// Hidden slots at those ends that it lies between, if it is only a part of its lines.
    pub between: [Option<Slot>; 2],
}

impl Zone {
    pub fn fragments(&self, view: View) -> impl Iterator<Item = Fragment> {
        let [after, before] = self.between;
        let all = after.is_none().then(|| view.fragments_in(self.text.clone())).into_iter().flatten();
        let rest = view.fragments_from(after.map(|slot| view.point_after(slot)), self.text.len() as u32);
        let mut is_over = false;
        let cut = all.chain(rest).map_while(move |(_, mut fragment)| {
            let end = before.filter(|&slot| fragment.holds(slot));
            fragment.slots.end = end.map_or(fragment.slots.end, |slot| slot.n);
            (!std::mem::replace(&mut is_over, end.is_some())).then_some(fragment)
        });
        cut.filter(|fragment| !fragment.slots.is_empty())
    }
}

pub(super) struct Scene<'v> {
    pub view: View<'v>,
    pub past: Past<'v>,
    pub targets: Vec<Target>,
    pub scope: Scope,
    pub touched: Vec<Touched>,
    /// How those were [trimmed](Self::trim), if they were.
    pub trimmed: Option<bool>,
    /// The edits stand taken back.
    pub taken: bool,
    /// The reverts or undos by which they stand as they do.
    pub deciders: Vec<Op>,
    /// The first of the edits.
    pub began: Option<Op>,
    /// The first edits of the branches that began without having seen that one.
    branches: Vec<Op>,
    old: RefCell<FxHashMap<RunIx, bool>>,
    /// For each chain, the first character that it wrote with the revert in view.
    aware: RefCell<FxHashMap<ChainIx, u32>>,
}

impl<'v> Scene<'v> {
    /// The edits of some targets that have a standing, or any.
    pub fn new(view: View<'v>, targets: Vec<Target>, wanted: Option<Standing>) -> Self {
        let (past, history) = (Past::new(view), view.history);
        let scope = Scope::new(&past, &targets, wanted);
        // An empty opening has no parents, so it saw nothing.
        let is_empty_opening = |ops: &Ops| ops.start == 0 && history.chain(ops.chain).chars_before(1) == 0;
        let first = |ops: &Ops| Some(ops.start + u32::from(is_empty_opening(ops))).filter(|&seq| seq < ops.end);
        let firsts = scope.named.ops.iter().filter_map(|ops| Some(Op { chain: ops.chain, seq: first(ops)? }));
        let (began, touched) = (firsts.clone().min_by(|a, b| history.by_age(a, b)), scope.touched(view));
        let mut branches: Vec<Op> = firsts.collect();
        branches.dedup_by_key(|op| op.chain);
        branches.retain(|&op| began.is_some_and(|began| !past.includes(op, began)));
        let taken = wanted == Some(Standing::Reverted);
        let (deciders, old, aware) = Default::default();
        Self { view, past, targets, scope, touched, trimmed: None, taken, deciders, began, branches, old, aware }
    }

    /// As it was before its stretches were trimmed.
    pub fn untrimmed(&self) -> Self {
        let wanted = if self.taken { Standing::Reverted } else { Standing::InEffect };
        let (past, deciders) = (self.past.clone(), self.deciders.clone());
        Self { past, deciders, ..Self::new(self.view, self.targets.clone(), Some(wanted)) }
    }

    pub fn lens<'a>(&'a self, when: When<'a>) -> Lens<'a> {
        Lens::new(&self.past, when)
    }

    /// The present as it would be if the edits stood the other way.
    pub fn otherwise(&self) -> Lens<'_> {
        self.lens(if self.taken { When::With(&self.scope) } else { When::Without(&self.scope) })
    }

    /// Whether an operation was written with the revert in view.
    pub fn is_aware(&self, op: Op) -> bool {
        self.deciders.iter().any(|&decider| self.past.saw(op, decider))
    }

    /// Whether an operation is a reviewer's choice about these edits.
    pub fn is_choice(&self, op: Op) -> bool {
        let history = self.view.history;
        let is_ours = |effect: &Effect| matches!(*effect, Effect::Target(Link::While, target) if self.scope.runs.contains_key(&history.targets[target as usize].run));
        !history.chain(op.chain).edits_text && history.effects(op).iter().any(is_ours)
    }

    /// Whether all the edits saw all of a chain's run, and all that has been decided about it.
    pub fn is_old(&self, chain: ChainIx) -> bool {
        let (history, run) = (self.view.history, self.view.history.chain(chain).run);
        *self.old.borrow_mut().entry(run).or_insert_with(|| {
            let mut decisions = history.run(run).targets.iter().chain(history.withdrawals(run)).flat_map(|&target| {
                let links = history.uses(target).links.iter().flat_map(|&op| history.releasing(op).chain([op]));
                history.deciders_of(target).chain(links)
            });
            let was_seen = |op: Op| self.began.iter().chain(&self.branches).all(|&first| self.past.saw(first, op));
            // Telling its last edit from its closing would unpack it.
            let had_ended = |&chain: &ChainIx| {
                let end = history.chain(chain).next_seq;
                was_seen(Op { chain, seq: end - 1 }) || was_seen(last_edit(history, chain, end))
            };
            (history.chain(chain).edits_text && self.began.is_some())
                && (history.run(run).chains.iter().all(had_ended) && decisions.all(was_seen))
        })
    }

    /// Whether a hidden fragment has been so since before the edits, and nothing but a cover has come to it since.
    pub fn is_dead(&self, fragment: &Fragment) -> bool {
        let (view, history, marks) = (self.view, self.view.history, || self.view.marks().iter(fragment.marks()));
        let is_old = |mark: Mark| self.is_old(mark.chain);
        let is_final = |mark: Mark| {
            let run = history.chain(mark.chain).run;
            mark.kind == MarkKind::Delete && history.run(run).targets.is_empty() && history.withdrawals(run).is_empty()
        };
        let stays_hidden = || {
            (marks().any(is_final) || view.is_reverted(history, history.chain(fragment.slots.chain).run))
                && marks().all(|mark| mark.kind == MarkKind::Cover || (mark.kind == MarkKind::Delete && is_old(mark)))
        };
        self.is_old(fragment.slots.chain) && (marks().all(is_old) || stays_hidden())
    }

    /// The first character that a chain of someone else wrote with the revert in view. All later ones were too.
    pub fn first_aware(&self, chain: ChainIx) -> u32 {
        *self.aware.borrow_mut().entry(chain).or_insert_with(|| {
            let (held, is_aware) = (self.view.history.chain(chain), |seq| self.is_aware(Op { chain, seq }));
            if self.scope.runs.contains_key(&held.run) {
                return u32::MAX;
            }
            let (mut low, mut high) = (held.writer(held.first_char), held.next_seq);
            // Most chains began after the revert.
            high = if is_aware(low) { low } else { high };
            while low < high {
                let middle = low + (high - low) / 2;
                if is_aware(middle) { high = middle } else { low = middle + 1 }
            }
            held.chars_before(low)
        })
    }

    /// The slot of a hidden fragment from which on it was written with the revert in view, and has gone whichever way the
    /// edits stand. Its end if there is none.
    pub fn passing_from(&self, fragment: &Fragment) -> u32 {
        let Slots { chain, start, end } = fragment.slots;
        let from = self.first_aware(chain).clamp(start, end);
        let is_ours = |mark: Mark| {
            self.scope.runs.contains_key(&self.view.history.chain(mark.chain).run)
                || self.is_choice(mark.op(start))
                || (mark.kind == MarkKind::Cover && self.view.history.softens(mark.op(start)))
        };
        let waits = || {
            fragment.form() != Form::Text && self.view.history.softens(self.view.history.writer(fragment.slots.first()))
        };
        if from == end || waits() || self.view.marks().iter(fragment.marks()).any(is_ours) { end } else { from }
    }

    /// Whether only old runs, and runs that are wholly under review, wrote and marked some slots.
    pub fn is_quiet(&self, writer: ChainIx, marks: MarkList) -> bool {
        self.is_quiet_chain(writer) && self.view.marks().iter(marks).all(|mark| self.is_quiet_chain(mark.chain))
    }

    fn is_quiet_chain(&self, chain: ChainIx) -> bool {
        self.scope.runs.get(&self.view.history.chain(chain).run).copied().unwrap_or_else(|| self.is_old(chain))
    }

    /// Whether anyone else has come near. It goes by whole fragments and runs, and reads no character.
    pub fn is_noisy(&self, zone: &Zone) -> bool {
        let mut quiet = [ChainIx::MAX; 2];
        let mut chains = zone.fragments(self.view).flat_map(|fragment| {
            self.view.marks().iter(fragment.marks()).map(|mark| mark.chain).chain([fragment.slots.chain])
        });
        chains.any(|chain| {
            spend(1);
            let is_known = quiet.contains(&chain);
            quiet = if is_known { quiet } else { [chain, quiet[0]] };
            !is_known && !self.is_quiet_chain(chain)
        })
    }

    /// The touched stretches by the lines that they are on. `joined` says which belong with the one before.
    pub fn zones(&self, joined: impl Fn(usize) -> bool) -> Vec<Zone> {
        let mut zones: Vec<Zone> = Vec::new();
        for (index, one) in self.touched.iter().enumerate() {
            let mut start = None;
            if let Some(last) = zones.last_mut() {
                if one.at.chars - last.text.end > NEAR && !joined(index) {
                    let (end, next) =
                        (self.view.line_edge(last.text.end, true), self.view.line_edge(one.at.chars, false));
                    start = (end < next).then_some(next);
                    last.text.end = end;
                }
                if start.is_none() {
                    (last.touched.end, last.text.end) = (index + 1, one.end());
                    continue;
                }
            }
            let start = start.unwrap_or_else(|| self.view.line_edge(one.at.chars, false));
            zones.push(Zone { touched: index..index + 1, text: start..one.end(), between: [None; 2] });
        }
        if let Some(last) = zones.last_mut() {
            last.text.end = self.view.line_edge(last.text.end, true);
        }
        self.take_in_originals(&mut zones);
        zones
    }

    /// Widens zones over the lines that a `keep` would change too: those that have come back because the claims that the
    /// edits made or upheld no longer cover them, and those that a standing choice has rewritten.
    fn take_in_originals(&self, zones: &mut [Zone]) {
        if !self.taken {
            return;
        }
        let (view, Scope { covers, edits, named, runs, .. }, nobody) = (self.view, &self.scope, OpSet::EMPTY);
        let ended = covers.iter().filter(|&&(op, _)| edits.holds(op) || !named.holds(op)).map(|&(_, slots)| slots);
        let choices = runs.keys().flat_map(|&run| view.history.choices(run)).inspect(|_| spend(1));
        let standing = choices.filter(|&&op| view.standing(op) == Standing::InEffect);
        let kept = standing.flat_map(|&op| view.history.effects(op).to_vec()).filter_map(|effect| match effect {
            Effect::Keep(slots) => Some(slots),
            _ => None,
        });
        let stretches = Slots::normalize(ended.chain(kept)).into_iter().flat_map(|it| view.stretches_in(it, &nobody));
        let mut shown: Vec<(u32, u32)> = (stretches.inspect(|_| spend(1)).filter(|one| one.visible))
            .map(|one| (view.offset_of(one.start()).chars, one.slots.len()))
            .collect();
        shown.sort_unstable();
        for (at, len) in shown {
            let next = zones.partition_point(|zone| zone.text.end < at);
            let floor = zones[..next].last().map_or(0, |before| before.text.end + 1);
            let is_near = zones.get(next).is_some_and(|zone| zone.text.start.saturating_sub(at) <= LINE_REACH);
            let index = match is_near {
                true => next,
                false if next > 0 && at - zones[next - 1].text.end <= LINE_REACH => next - 1,
                false => continue,
            };
            let ceiling = zones.get(index + 1).map_or(u32::MAX, |after| after.text.start.saturating_sub(1));
            let text = &mut zones[index].text;
            text.start = text.start.min(at.max(floor));
            if text.end < at + len {
                text.end = text.end.max(self.view.line_edge(at + len.min(LINE_REACH), true).min(ceiling));
            }
        }
    }
}

impl View<'_> {
    /// The offset past the nearest line end, other than those directly at `from`.
    pub(super) fn line_edge(&self, from: u32, forward: bool) -> u32 {
        let (mut passed, mut begun) = (0, false);
        for c in self.chars_from(from, forward).take(LINE_REACH as usize) {
            passed += 1;
            if begun && is_line_end(c) {
                break;
            }
            begun |= !is_line_end(c);
        }
        if forward { from + passed } else { from - passed }
    }
}
