//! A claim: an operation beside an edit that says what must stay, and stay away, whichever other runs are taken back.

use smallvec::SmallVec;

use super::drafts::Drafts;
use super::open_cuts::OpenCuts;
use super::sight::{NOBODY, Sight};
use crate::checkout::{MarkKind, OpSet, Standing, Stretch};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, RunIx, Slot, Slots, Target};

pub(super) type OpList = SmallVec<[Op; 2]>;

/// What one value, replacement or gap needs now, and this run's claims that have spoken for it so far.
pub(super) struct Claim {
    kind: Aside,
    /// In document order, which every replica agrees on.
    effects: Vec<Effect>,
    pub inherits: OpList,
    pub needs: OpList,
    /// The cuts whose pastes end it, and the keys whose row may.
    pub unless: OpList,
    /// It keeps these slots against an undo of their deletion, and not against the revert of whoever wrote them.
    pub restored: Vec<Slot>,
    /// It acts only while this edit is taken back.
    sleeps_with: Option<Op>,
    pub judges: Option<Op>,
    pub replaces: OpList,
    /// Earlier ones that stay whatever it says, and that it need not repeat.
    pub settled: OpList,
}

impl Claim {
    pub fn new(kind: Aside) -> Self {
        Self {
            kind,
            effects: Vec::new(),
            inherits: OpList::new(),
            needs: OpList::new(),
            unless: OpList::new(),
            restored: Vec::new(),
            sleeps_with: None,
            judges: None,
            replaces: OpList::new(),
            settled: OpList::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.effects.is_empty() && self.inherits.is_empty()
    }

    pub fn marks_as(&self, other: &Self) -> bool {
        (&self.effects, &self.inherits) == (&other.effects, &other.inherits)
    }

    pub fn has_needs(&self) -> bool {
        !self.needs.is_empty()
    }

    pub fn kept(&self) -> impl Iterator<Item = Slot> {
        let kept = self.effects.iter().filter_map(|it| if let Effect::Keep(slots) = *it { Some(slots) } else { None });
        kept.flat_map(Slots::each)
    }

    /// Whether it marks no slot, so that nobody could find it again.
    pub fn lacks_subject(&self) -> bool {
        self.effects.is_empty() && !self.inherits.is_empty()
    }

    /// The first and the last slot that it keeps, and those that the claims which it replaces keep and cover.
    /// So is a blank at an end of what it covers, which may be all that parts a word from one that raced it.
    pub fn ends(&self, sight: Sight) -> SmallVec<[Slot; 4]> {
        fn ends(effects: &[Effect], of_covers: bool) -> impl Iterator<Item = Slot> {
            let mut all = effects.iter().filter_map(move |effect| match (effect, of_covers) {
                (Effect::Keep(slots), false) | (Effect::Cover(slots), true) => Some(*slots),
                _ => None,
            });
            let first = all.next();
            first.map(Slots::first).into_iter().chain(all.next_back().or(first).map(Slots::last))
        }
        let mut all: SmallVec<[Slot; 4]> = ends(&self.effects, false).collect();
        all.extend(ends(&self.effects, true).filter(|&slot| sight.view.history.char(slot) == ' '));
        for effects in self.replaces.iter().map(|&op| sight.view.history.effects(op)) {
            for slot in ends(effects, false).chain(ends(effects, true)) {
                all.extend((!all.contains(&slot)).then_some(slot));
            }
        }
        all
    }

    pub fn cover(&mut self, slots: Slots) {
        if let Some(Effect::Cover(last)) = self.effects.last_mut()
            && last.join(slots)
        {
            return;
        }
        self.effects.push(Effect::Cover(slots));
    }

    /// Keeps a slot that shows, unless it does already.
    pub fn keep_once(&mut self, sight: Sight, slot: Slot) {
        if !self.effects.iter().any(|effect| matches!(effect, Effect::Keep(kept) if kept.overlap(slot.into()) > 0)) {
            self.keep(sight, slot);
        }
    }

    /// Keeps a slot against its writer's revert, and against every other run's deletion that is not hiding it now.
    pub fn keep(&mut self, sight: Sight, slot: Slot) {
        let (marks, n, shows) = (sight.marks_of(slot), slot.n, sight.shows(slot));
        let view = sight.view;
        let is_idle = |&(kind, op): &(_, Op)| {
            let standing = view.standing(op);
            let is_others = standing == Standing::Reverted || !sight.is_own(op.chain);
            // Only a changed value is held against the undo of a third run's deletion.
            let is_judged = match self.kind {
                Aside::Replacement => self.judges.is_some_and(|it| sight.run_of(it.chain) == sight.run_of(op.chain)),
                kind => kind != Aside::Supplied,
            };
            let is_others = is_others && (is_judged || view.acts(kind, op));
            is_others && standing != Standing::Absent && (shows || !view.acts(kind, op))
        };
        // A cover that an undo would bring back is among the dead marks, which can be many.
        let mut excused: OpList = match view.standing_targets().next() {
            Some(_) => view.marks().hiders(marks, n).filter(is_idle).map(|(_, op)| op).collect(),
            None => view
                .marks()
                .live_hiders(marks, n)
                .filter(|&(kind, op)| !view.is_dead(kind, op))
                .filter(is_idle)
                .map(|(_, op)| op)
                .collect(),
        };
        in_agreed_order(sight, &mut excused);
        if let (Some(Effect::Keep(last)), []) = (self.effects.last_mut(), &excused[..])
            && last.join(slot.into())
        {
            return;
        }
        self.effects.push(Effect::Keep(slot.into()));
        self.effects.extend(excused.into_iter().map(Effect::Excuse));
    }

    /// Shows a slot although this run has deleted it.
    pub fn bring_back(&mut self, sight: Sight, slot: Slot) {
        let deleters = sight.markers(sight.marks_of(slot), slot.n, MarkKind::Delete);
        let mut own: OpList = deleters.filter(|op| sight.is_own(op.chain)).collect();
        in_agreed_order(sight, &mut own);
        self.effects.push(Effect::Keep(slot.into()));
        self.effects.extend(own.into_iter().map(Effect::Excuse));
    }

    /// Makes it act only once an edit has been taken back, or if it stands so now, brought back.
    pub fn wait_for_turn(&mut self, sight: Sight, edit: Op) {
        match sight.view.standing(edit) {
            Standing::InEffect => self.sleeps_with = Some(edit),
            _ => self.needs.push(edit),
        }
    }

    /// Shares the covers of an earlier claim, if it has any. Not if they rest on a third run, which an heir would outlast.
    pub fn inherit(&mut self, sight: Sight, op: Op) {
        let (effects, runs) = (sight.view.history.effects(op), [sight.run, sight.run_of(op.chain)]);
        let needs_another =
            |it: &Effect| matches!(it, Effect::Op(Link::Needs, on) if !runs.contains(&sight.run_of(on.chain)));
        if effects.iter().any(|it| matches!(it, Effect::Cover(_) | Effect::Inherit(_)))
            && !effects.iter().any(needs_another)
        {
            self.inherits.push(op);
        }
    }

    /// A value's claim on only the letter that a colleague has just typed ends should they erase that. So does its hold.
    fn yield_to_slip(&mut self, sight: Sight) {
        if self.kind == Aside::Value && self.unless.is_empty() && self.kept().nth(1).is_none() {
            let slip = self.kept().next().and_then(|slot| sight.possible_slip(slot));
            self.unless.extend(slip);
        }
    }

    /// Takes out its keeps of restored text, as a claim for each run that wrote some, which needs that writing.
    fn split_off_restored(&mut self, sight: Sight) -> Vec<Self> {
        let (mut splits, mut current) = (Vec::<(RunIx, Self)>::new(), None);
        for effect in if self.restored.is_empty() { Vec::new() } else { std::mem::take(&mut self.effects) } {
            match effect {
                Effect::Keep(slots) if slots.each().all(|slot| self.restored.contains(&slot)) => {
                    let run = sight.run_of(slots.chain);
                    let index = splits.iter().position(|it| it.0 == run).unwrap_or_else(|| {
                        let (needs, unless) = (self.needs.clone(), self.unless.clone());
                        splits.push((run, Self { judges: self.judges, needs, unless, ..Self::new(self.kind) }));
                        splits.len() - 1
                    });
                    splits[index].1.needs.extend(slots.each().map(|slot| sight.view.history.writer(slot)));
                    current = Some(index);
                }
                Effect::Excuse(_) => {}
                _ => current = None,
            }
            current.map_or(&mut *self, |index| &mut splits[index].1).effects.push(effect);
        }
        splits.into_iter().map(|(_, claim)| claim).collect()
    }

    /// Takes out its covers of text that a cut hides, as a claim that ends when that is pasted.
    fn split_off_cuts(&mut self, sight: Sight) -> Self {
        let (view, history) = (sight.view, sight.view.history);
        let mut split = Self { judges: self.judges, needs: self.needs.clone(), ..Self::new(self.kind) };
        // An heir would uphold such covers after the paste, so it states them again.
        in_agreed_order(sight, &mut self.inherits);
        let yields = |op: &Op| history.effects(*op).iter().any(|it| matches!(it, Effect::Op(Link::Unless, _)));
        let (restated, inherits): (OpList, OpList) = self.inherits.iter().copied().partition(yields);
        let effects = restated.iter().flat_map(|&op| history.effects(op));
        let inherited = effects.filter_map(|it| if let Effect::Inherit(op) = *it { Some(op) } else { None });
        // Each slot once, or every heir would state it more often than the last.
        let (mut covers, own) = (Vec::new(), self.effects.iter().filter(|_| !restated.is_empty()));
        let mut covered: Vec<Slots> =
            own.filter_map(|it| if let Effect::Cover(slots) = *it { Some(slots) } else { None }).collect();
        for &op in &restated {
            let (known, first) = (OpSet::of_slots(covered.iter().copied()), covered.len());
            covered.extend(sight.unexcused_covers(op).flat_map(|slots| known.others(slots)));
            covers.extend(covered[first..].iter().copied().map(Effect::Cover));
        }
        self.inherits = inherits.into_iter().chain(inherited).collect();
        let mut open_cuts = OpenCuts::new(sight);
        for effect in std::mem::take(&mut self.effects).into_iter().chain(covers) {
            let Effect::Cover(slots) = effect else {
                self.effects.push(effect);
                continue;
            };
            for stretch in view.stretches_in(slots, NOBODY) {
                let cuts = open_cuts.holding(&stretch);
                (if cuts.is_empty() { &mut *self } else { &mut split }).cover(stretch.slots);
                split.unless.extend(cuts);
            }
        }
        // A value's claims are found again by its letters.
        if self.kind == Aside::Value && !split.effects.is_empty() {
            let kept =
                self.effects.iter().filter_map(|it| if let Effect::Keep(slots) = *it { Some(slots) } else { None });
            let mut kept: Vec<Slots> = kept.collect();
            kept.dedup_by(|next, last| last.join(*next));
            split.effects.extend(kept.into_iter().map(Effect::Keep));
        }
        // A cut's own claims end with it.
        let is_of_cut = |op: &Op| split.unless.contains(&history.edit_of(*op));
        (split.inherits, self.inherits) = self.inherits.iter().copied().partition(is_of_cut);
        split
    }

    pub fn operation(mut self, sight: Sight) -> Option<Operation<'static>> {
        if self.is_empty() {
            return None;
        }
        in_agreed_order(sight, &mut self.inherits);
        in_agreed_order(sight, &mut self.needs);
        let has_heir_here = |op: &Op| sight.view.marks().heirs(*op).iter().any(|heir| self.inherits.contains(heir));
        let mut operation = Operation::with([self.kind.effect()]);
        operation.effects.extend(self.judges.map(|opening| Effect::Op(Link::Judges, opening)));
        operation.effects.extend(self.effects);
        operation.effects.extend(self.inherits.iter().filter(|op| !has_heir_here(op)).map(|&op| Effect::Inherit(op)));
        operation.effects.extend(self.needs.into_iter().map(|op| Effect::Op(Link::Needs, op)));
        in_agreed_order(sight, &mut self.unless);
        operation.effects.extend(self.unless.into_iter().map(|op| Effect::Op(Link::Unless, op)));
        Some(operation)
    }
}

impl<'a> Sight<'a> {
    /// The edit for whose [turn](Claim::wait_for_turn) a claim waits, unless it has been released for good.
    pub fn awaited_by(self, claim: Op) -> Option<Op> {
        let (view, history) = (self.view, self.view.history);
        let needed = |op: Op| {
            history
                .effects(op)
                .iter()
                .find_map(|it| if let Effect::Op(Link::Needs, on) = *it { Some(on) } else { None })
        };
        let releases = || history.releasing(claim).filter(|&op| view.standing(op) == Standing::InEffect);
        match view.standing(claim) {
            Standing::Reverted => needed(claim),
            Standing::Withdrawn if releases().all(|op| needed(op).is_some()) => {
                releases().min_by(|a, b| history.by_age(a, b)).and_then(needed)
            }
            _ => None,
        }
    }

    /// What a claim covers, but for the slots that a keep shows in spite of it. That keep excuses no later cover.
    fn unexcused_covers(self, claim: Op) -> impl Iterator<Item = Slots> + 'a {
        let view = self.view;
        let covers = view.history.effects(claim).iter();
        let covers = covers.filter_map(|it| if let Effect::Cover(slots) = *it { Some(slots) } else { None });
        let acts = move |kind, op| if kind == MarkKind::Keep { view.acts(kind, op) } else { op == claim };
        let is_excused = move |it: &Stretch| view.marks().shows(it.marks, it.slots.start, true, acts);
        covers
            .flat_map(move |slots| view.stretches_in(slots, NOBODY))
            .filter(move |it| !is_excused(it))
            .map(|it| it.slots)
    }
}

pub(super) fn in_agreed_order(sight: Sight, ops: &mut OpList) {
    if ops.len() > 1 {
        ops.sort_unstable();
        ops.dedup();
        ops.sort_unstable_by(|a, b| sight.view.history.by_age(a, b));
    }
}

impl Draft<'_> {
    pub(super) fn sight(&self) -> Sight<'_> {
        Sight::of(self.view(), self.run()).with(Drafts::Watched(&self.watched))
    }

    /// Writes an operation that is withdrawn for as long as an edit is in effect.
    pub(super) fn write_sleeping(&mut self, operation: &Operation, edit: Option<Op>) -> Op {
        let (op, _) = self.write(operation);
        if let Some(edit) = edit {
            let links = [Effect::Op(Link::Release, op), Effect::Op(Link::Needs, edit)];
            self.write(&Operation::with([Aside::Upkeep.effect()].into_iter().chain(links)));
        }
        op
    }

    /// Writes the claims that differ from those they replace, and releases those, unless the page relies on them.
    /// Returns whether it wrote anything.
    pub(super) fn claim(&mut self, claims: impl IntoIterator<Item = Claim>) -> bool {
        let (before, mut ended, mut upheld) = (self.last(), OpList::new(), OpList::new());
        for mut claim in claims {
            if claim.is_empty() {
                ended.extend_from_slice(&claim.replaces);
                continue;
            }
            claim.yield_to_slip(self.sight());
            let replaced = std::mem::take(&mut claim.replaces);
            let mut known: OpList = replaced.iter().chain(&claim.settled).copied().collect();
            in_agreed_order(self.sight(), &mut known);
            let (until_pasted, sleeps_with) = (claim.split_off_cuts(self.sight()), claim.sleeps_with);
            let restored = claim.split_off_restored(self.sight());
            let pieces = [claim, until_pasted].into_iter().chain(restored);
            let operations: SmallVec<[_; 2]> = pieces.filter_map(|claim| claim.operation(self.sight())).collect();
            for operation in operations {
                let same = known.iter().find(|&&op| self.view().history.effects(op) == &operation.effects[..]);
                upheld.push(same.copied().unwrap_or_else(|| self.write_sleeping(&operation, sleeps_with)));
            }
            ended.extend(replaced);
        }
        ended.retain(|op| !upheld.contains(op));
        in_agreed_order(self.sight(), &mut ended);
        for op in ended {
            let target = Target { run: self.sight().run_of(op.chain), edits: [Ops::from(op)].into(), own: true };
            if self.can_do_without(&target) {
                self.write(&Operation::with([Aside::Upkeep.effect(), Effect::Op(Link::Release, op)]));
            } else {
                self.relied_on.push(op);
            }
        }
        self.last() != before
    }
}
