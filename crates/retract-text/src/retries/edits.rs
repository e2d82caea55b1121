//! Makes one edit of the several changes that a keyed request became, on peers that could not see each other.
//!
//! One copy stands and the others are withdrawn. That is the copy which others have built on, so mostly nothing more is
//! needed. Where they have built on several, each operation that names a withdrawn one is written again on the one that
//! stands (`again.rs`), and whatever takes back one copy takes back the edit (`ties.rs`).
//!
//! Every server does this, and writes plain operations. What it aims at is a function of the changes held, so servers
//! that decided on different knowledge agree once they have each other's changes. A laptop does all of it that it can in
//! its owner's name.

mod rows;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use self::rows::{Piles, Turn};
use crate::change::Role;
use crate::checkout::{Standing, View};
use crate::history::graph::Lvs;
use crate::history::strokes::NO_SLOT;
use crate::history::{History, cut_of};
use crate::local::{ChainIx, Effect, Link, Lv, Op, Operation, Ops, RunIx, Slot, Slots, Target};
use crate::{AuthorKind, ChangeId, Document, Key, Signature, Written};

/// How far a replica has got with that. It is only a cache of what the history says.
#[derive(Clone, Debug, Default)]
pub(crate) struct Reconciling {
    /// The operations before this came from a snapshot, whose writer had dealt with them.
    loaded: Lv,
    /// During a laptop's call, the only author as whom it may write.
    owner: Option<String>,
    keys_read: usize,
    /// The operations before these have been checked for building on a copy, and for having to be written again.
    surveyed_to: Lv,
    pub(super) mended_to: Lv,
    /// The copies that someone has built on, complete for the keys in `surveyed`.
    built_on: BTreeSet<Lv>,
    /// The same for those on whose text someone took back or brought back an edit that a copy bears on. Copies differ in
    /// their claims, so with another one that could come to other words than they saw.
    relied_on: BTreeSet<Lv>,
    /// The keys with a copy that is in a run, or that names its work.
    bearing_on: BTreeMap<RunIx, BTreeSet<Key>>,
    surveyed: BTreeSet<Key>,
    undecided: BTreeSet<Turn>,
    /// The keys whose choice follows that of another.
    followers: BTreeMap<Key, BTreeSet<Key>>,
    /// Kept only while there is more to write.
    piles: Piles,
    pub(super) ties_due: bool,
    /// The keys of reverts and settlements that have a new copy.
    pub(super) reverts_due: BTreeSet<Key>,
    /// Each operation that was written again, with the new ones by age, and the other way round. The last stands.
    pub(super) again: BTreeMap<Op, Vec<Op>>,
    pub(super) first: BTreeMap<Op, Op>,
    /// Those of `again` whose earlier forms may still have to be ended.
    pub(super) outdated: BTreeSet<Op>,
    /// The last operations of the copies, each with its [`History::edits_in`].
    pub(super) copies: BTreeMap<Lv, Arc<[u32]>>,
    /// The chains that hold those or any of `again`.
    pub(super) chains: FxHashSet<ChainIx>,
    /// The key of the import, if that has copies. Its author's tokens may differ in their kind.
    import: Option<Key>,
    /// Someone edited those copies side by side. What they deleted of one must not go from the other.
    is_left_doubled: bool,
    /// The operations before this have been checked for a hop that raced a deletion. Those pairs are yet to be followed.
    pub(super) hops_read: Lv,
    pub(super) raced_hops: Vec<(Op, Op)>,
    /// The same check finds these runs, whose scraps may lack a tie.
    pub(super) scraps_due: BTreeSet<RunIx>,
}

impl Reconciling {
    pub fn loaded(operations: Lv) -> Self {
        Self {
            loaded: operations,
            surveyed_to: operations,
            mended_to: operations,
            hops_read: operations,
            ..Self::default()
        }
    }
}

impl History {
    /// The operations of the change that holds one.
    pub(super) fn change_ops(&self, lv: Lv) -> Ops {
        let change = self.graph.change_of(lv);
        let first = self.graph.op(change.start);
        Ops { chain: first.chain, start: first.seq, end: first.seq + change.len() as u32 }
    }

    /// The numbers of a change's operations that are no asides.
    pub(super) fn edits_in(&self, change: Lv) -> Arc<[u32]> {
        self.reconciling.copies.get(&change).cloned().unwrap_or_else(|| {
            let Ops { chain, start, end } = self.change_ops(change);
            (start..end).filter(|&seq| !self.is_aside(Op { chain, seq })).collect()
        })
    }

    pub(super) fn change_at(&self, op: Op) -> Lv {
        self.graph.change_of(self.lv(op)).end - 1
    }

    /// The copy that an operation is part of.
    pub(super) fn copy_at(&self, op: Op) -> Option<(Lv, Key)> {
        let change = self.reconciling.chains.contains(&op.chain).then(|| self.change_at(op))?;
        self.reconciling.copies.contains_key(&change).then(|| Some((change, self.key_of(change)?)))?
    }

    /// The operations of copies and of `again` that an operation names, or whose characters it does.
    pub(super) fn named_by(&self, op: Op) -> SmallVec<[Op; 2]> {
        let state = &self.reconciling;
        let is_watched =
            |op: &Op| self.copy_at(*op).is_some() || state.again.contains_key(op) || state.first.contains_key(op);
        let stretches = self.stretches_named_by(op, |chain| state.chains.contains(&chain));
        let each =
            stretches.into_iter().flat_map(|Ops { chain, start, end }| (start..end).map(move |seq| Op { chain, seq }));
        each.filter(|other| is_watched(other) && self.root(*other) != self.root(op)).collect()
    }

    /// The operations in some chains that an operation names, or whose characters it does.
    fn stretches_named_by(&self, op: Op, is_wanted: impl Fn(ChainIx) -> bool) -> SmallVec<[Ops; 2]> {
        let (chain, mut named) = (self.chain(op.chain), SmallVec::new());
        let mut add = |ops: Ops| {
            if ops.start < ops.end && is_wanted(ops.chain) {
                named.push(ops);
            }
        };
        let writers = |slots: Slots| match is_wanted(slots.chain) {
            true => Ops { end: self.writer(slots.last()).seq + 1, ..self.writer(slots.first()).into() },
            false => Ops { chain: slots.chain, start: 0, end: 0 },
        };
        if let Some(origins) = self.place_of(op) {
            origins.right.or(origins.left).into_iter().for_each(|parent| add(writers(parent.into())));
        }
        chain.each_effect(op.seq..op.seq + u32::from(chain.edits_text || self.is_of_reviewer(op)), |_, effect| {
            match effect {
                Effect::Delete(slots) | Effect::Cover(slots) | Effect::Keep(slots) => add(writers(slots)),
                Effect::Slot(_, slot) => add(writers(slot.into())),
                Effect::Op(Link::Judges | Link::SpanEnd, _) => {}
                Effect::Inherit(other) | Effect::Excuse(other) | Effect::Op(_, other) => add(other.into()),
                Effect::Target(Link::Restates, target) => {
                    self.targets[target as usize].edits.iter().copied().for_each(&mut add)
                }
                _ => {}
            }
        });
        named
    }

    /// The run of a copy, and those whose text or operations it names.
    fn runs_named_by(&self, copy: Lv) -> BTreeSet<RunIx> {
        let Ops { chain, start, end } = self.change_ops(copy);
        let mut chains = vec![chain];
        self.chain(chain).each_effect(start..end, |_, effect| match effect {
            Effect::Delete(slots) | Effect::Cover(slots) | Effect::Keep(slots) => chains.push(slots.chain),
            Effect::Inherit(other) | Effect::Excuse(other) | Effect::Op(_, other) => chains.push(other.chain),
            _ => {}
        });
        chains.into_iter().map(|chain| self.chain(chain).run).collect()
    }

    /// The copies that a Ctrl-Z, a revert or an undo had seen stand, of the edits that bear on what it names.
    fn relied_on_by(&self, op: Op) -> Vec<(Lv, Key)> {
        let is_request = !self.is_aside(op) && (self.chain(op.chain).edits_text || self.is_of_reviewer(op));
        let bearing = |effect: &Effect| match *effect {
            Effect::Level { target, .. } | Effect::Target(Link::Withdraw, target) if is_request => {
                self.reconciling.bearing_on.get(&self.targets[target as usize].run)
            }
            _ => None,
        };
        let keys = self.effects(op).iter().filter_map(bearing).flatten();
        let copies = keys.flat_map(|&key| self.carriers(key).map(move |copy| (copy, key)));
        let is_new =
            |copy: &Lv| self.reconciling.copies.contains_key(copy) && !self.reconciling.relied_on.contains(copy);
        let mut copies = Vec::from_iter(copies.filter(|(copy, _)| is_new(copy)));
        // Among many, one walk over all that it had not seen is shorter than a walk to each.
        const FEW: usize = 16;
        let unseen = (copies.len() > FEW).then(|| self.cuts(&[self.change_at(op)]));
        let saw = |other: Op| match &unseen {
            Some(cuts) => other.seq < cut_of(cuts, other.chain),
            None => self.graph.reaches(&[self.change_at(op)], self.change_at(other)),
        };
        copies.retain(|&(copy, _)| saw(self.graph.op(copy)) && !self.withdrawers(self.change_ops(copy)).any(saw));
        copies
    }

    fn saw_withdrawn(&self, op: Op, copy: Lv) -> bool {
        self.withdrawers(self.change_ops(copy)).any(|it| self.graph.reaches(&[self.change_at(op)], self.change_at(it)))
    }

    fn sites(&self, copy: Lv) -> BTreeSet<Slot> {
        let chain = self.graph.op(copy).chain;
        self.edits_in(copy).iter().map(|&seq| self.site(Op { chain, seq })).collect()
    }

    /// Whether a copy edits text that was gone when another was written, which found its quote elsewhere.
    fn lost_its_place(&self, copy: Lv, other: Lv) -> bool {
        let mut own = &self.sites(copy) - &self.sites(other);
        own.retain(|&site| site != NO_SLOT && self.graph.reaches(&[other], self.change_at(self.writer(site))));
        if own.is_empty() || !self.counts_once(self.graph.op(copy)) {
            return false;
        }
        let deletes = |it: Effect| matches!(it, Effect::Delete(slots) if own.range(slots.first()..=slots.last()).next().is_some());
        let holds_deletion = |target: u32| {
            let mut found = false;
            for Ops { chain, start, end } in self.target_ops(&self.targets[target as usize]) {
                self.chain(chain).each_effect(start..end, |_, effect| found |= deletes(effect));
            }
            found
        };
        let removes = |effect: Effect| match effect {
            Effect::Delete(_) => deletes(effect),
            // An undo or a redo brings a deletion back.
            Effect::Level { target, level } if level % 2 == 0 => holds_deletion(target),
            Effect::Op(Link::Release, ctrl_z) => self
                .effects(ctrl_z)
                .iter()
                .any(|it| matches!(*it, Effect::Target(Link::Withdraw, target) if holds_deletion(target))),
            Effect::Level { target, .. } | Effect::Target(Link::Withdraw, target) => {
                let all = self.target_ops(&self.targets[target as usize]);
                own.iter().any(|&site| all.iter().any(|ops| ops.covers(self.writer(site).into())))
            }
            _ => false,
        };
        let saw_twin = |op: Op| self.other_copies(op).any(|it| self.graph.reaches(&[copy], self.change_at(it)));
        let (mut is_gone, mut looks) = (false, usize::MAX);
        self.graph.difference(&self.graph.parents(other), &[copy], &mut looks, |Op { chain, seq }, range| {
            self.chain(chain).each_effect(seq..seq + range.len() as u32, |seq, effect| {
                is_gone = is_gone || (removes(effect) && !saw_twin(Op { chain, seq }));
            });
        });
        is_gone
    }

    /// Whether a copy is a redo that had not seen a Ctrl-Z which another ends.
    fn missed_ctrl_z(&self, copy: Lv, other: Lv) -> bool {
        let Ops { chain, start, .. } = self.change_ops(other);
        let is_ctrl_z = |op: Op| self.effects(op).iter().any(|it| matches!(it, Effect::Target(Link::Withdraw, _)));
        let is_missed = |effect: &Effect| match *effect {
            Effect::Op(Link::Release, op) => is_ctrl_z(op) && !self.graph.reaches(&[copy], self.change_at(op)),
            _ => false,
        };
        self.counts_once(self.graph.op(copy)) && self.effects(Op { chain, seq: start }).iter().any(is_missed)
    }

    /// Whether a copy joined a run that another had seen taken back.
    fn joined_reverted_run(&self, copy: Lv, other: Lv) -> bool {
        let whole = self.find_target(&Target::whole(self.chain(self.graph.op(copy).chain).run));
        self.counts_once(self.graph.op(copy)) && whole.is_some_and(|target| self.level_seen_by(other, target) % 2 == 1)
    }

    /// The level of a target when a change was written.
    pub(super) fn level_seen_by(&self, change: Lv, target: u32) -> u32 {
        let seen = self.uses(target).levels.iter().filter(|(op, _)| self.graph.reaches(&[change], self.change_at(*op)));
        seen.map(|&(_, level)| level).max().unwrap_or(0)
    }

    /// Whether this replica may add to the run of an operation.
    pub(super) fn may_continue(&self, op: Op) -> bool {
        self.reconciling.owner.as_ref().is_none_or(|owner| *owner == self.run_of(op.chain).opening.signature.author)
    }

    pub(super) fn own_target(&self, ops: Ops) -> Target {
        Target { run: self.chain(ops.chain).run, edits: [ops].into(), own: true }
    }

    /// Whether an operation is part of a revert or a settlement.
    pub(super) fn is_of_reviewer(&self, op: Op) -> bool {
        matches!(self.run_of(op.chain).opening.role, Role::Revert | Role::Settle)
    }

    fn is_decision(&self, op: Op) -> bool {
        self.run_of(op.chain).opening.role == Role::Attributes && self.effects(op).len() == 1
    }

    /// The operations that withdraw a copy, or one that was written again, for the sake of another. They restate it,
    /// since a redo would end a plain withdrawal.
    pub(super) fn withdrawers(&self, ops: Ops) -> impl Iterator<Item = Op> {
        let links = self.find_target(&self.own_target(ops)).map_or(&[][..], |target| &self.uses(target).links);
        links.iter().copied().filter(|&op| self.is_decision(op))
    }

    /// The changes that hold those, and their releases.
    fn decisions_about(&self, ops: Ops) -> impl Iterator<Item = Lv> {
        self.withdrawers(ops).flat_map(|op| self.releasing(op).chain([op])).map(|op| self.change_at(op))
    }

    /// Whether an operation is how a copy was withdrawn before copies were merged: in its run, directly on top of both.
    pub(super) fn only_withdrew_copy(&self, op: Op) -> bool {
        let parents = self.graph.parents(self.change_at(op));
        let [one, other] = parents[..] else { return false };
        self.chain(op.chain).edits_text && self.key_of(one).is_some_and(|key| self.key_of(other) == Some(key))
    }

    /// The changes that a keyed edit became, but for those that were dropped for good.
    fn edit_copies(&self, key: Key) -> Vec<Lv> {
        let is_dropped = |ops: Ops| {
            let named = self.withdrawals(self.chain(ops.chain).run).iter();
            let named = named.filter(|&&target| self.targets[target as usize].edits.iter().any(|it| it.covers(ops)));
            named.flat_map(|&target| &self.uses(target).links).any(|&op| self.only_withdrew_copy(op))
        };
        let is_edit = |ops: Ops| (ops.start > 0 || self.is_import(ops.chain)) && !is_dropped(ops);
        self.carriers(key).filter(|&copy| is_edit(self.change_ops(copy))).collect()
    }

    pub(super) fn is_import(&self, chain: ChainIx) -> bool {
        self.run_of(chain).opening.role == Role::Import
    }

    /// Whether an edit was made while two copies of the import showed, as they did in earlier releases.
    fn saw_import_doubled(&self, op: Op) -> bool {
        let is_edit = || self.run_of(op.chain).opening.role == Role::Edits && !self.is_decision(op);
        let showed = |&copy: &Lv| self.graph.reaches(&[self.lv(op)], copy) && !self.saw_withdrawn(op, copy);
        self.reconciling.import.is_some_and(|key| is_edit() && self.carriers(key).filter(showed).count() > 1)
    }

    /// Those of some changes that none of the others had seen.
    pub(super) fn latest(&self, changes: impl IntoIterator<Item = Lv>) -> Lvs {
        let mut latest = Lvs::new();
        for change in BTreeSet::from_iter(changes).into_iter().rev() {
            if !self.graph.reaches(&latest, change) {
                latest.push(change);
            }
        }
        latest.reverse();
        latest
    }
}

impl View<'_> {
    /// The decisions that keep a copy withdrawn now.
    pub(super) fn retirers(&self, copy: Lv) -> Vec<Op> {
        self.acting_withdrawers(self.history.change_ops(copy))
    }

    pub(super) fn acting_withdrawers(&self, ops: Ops) -> Vec<Op> {
        self.history.withdrawers(ops).filter(|&op| self.standing(op) == Standing::InEffect).collect()
    }

    /// The least is to stand. The first release let all stand, and what it stored must go on reading the same. Of equals
    /// the later is the retry, whose answer its client has. Within one run, only Lamport time tells which that is.
    fn rank<T: Ord>(&self, copy: Lv, merit: T) -> (bool, impl Ord + use<T>, ChangeId) {
        let (history, first) = (self.history, self.history.graph.op(self.history.graph.change_of(copy).start));
        let opening = &history.run_of(first.chain).opening;
        let clock = history.counts_once(first).then(|| history.clock(first));
        (opening.format > 1, Reverse((merit, opening.signature.time_ms, clock)), history.id(copy))
    }

    /// The copy of a keyed edit that stands.
    pub(super) fn standing_edit(&self, key: Key) -> Option<Lv> {
        self.history.edit_copies(key).into_iter().min_by_key(|&copy| self.rank(copy, self.retirers(copy).is_empty()))
    }
}

impl Document {
    /// The next change that it takes for every keyed edit to show once, with all that was done to any copy of it, and for
    /// a deletion to follow a hop. Call it after each new change until it gives `None`.
    pub fn reconcile(&mut self) -> Option<Written> {
        self.merge_copies()
            .or_else(|| self.merge_reverts())
            .or_else(|| self.follow_hops())
            .or_else(|| self.tie_scraps())
    }

    /// The same for copies, on a replica that may write only as `owner`. What takes a change in another author's run is
    /// left to the others.
    pub fn reconcile_as(&mut self, owner: &str) -> Option<Written> {
        self.history.reconciling.owner = Some(self.has_copies().then(|| owner.to_owned())?);
        let written = self.merge_copies();
        self.history.reconciling.owner = None;
        written
    }

    /// It costs in proportion to the changes since a copy that is new.
    fn merge_copies(&mut self) -> Option<Written> {
        if !self.has_copies() {
            return None;
        }
        self.read_keys();
        self.survey();
        let held = self.history.graph.len;
        let written = self.choose_copies().or_else(|| self.write_again()).or_else(|| self.end_outdated());
        let piles = &mut self.history.reconciling.piles;
        match written {
            Some(_) if piles.to == held => piles.to = self.history.graph.len,
            _ => *piles = Piles::default(),
        }
        written.or_else(|| self.tie())
    }

    fn choose_copies(&mut self) -> Option<Written> {
        while let Some(&(_, key)) = self.history.reconciling.undecided.first() {
            if let Some(written) = self.choose_copy(key) {
                return Some(written);
            }
            self.history.reconciling.undecided.pop_first();
        }
        None
    }

    /// Notes the copies, and the operations written again, that have come since it last ran.
    pub(crate) fn read_keys(&mut self) {
        while self.has_copies()
            && let Some(&(change, key)) = self.history.keys.get(self.history.reconciling.keys_read)
        {
            let is_new = change >= self.history.reconciling.loaded;
            self.history.reconciling.keys_read += 1;
            if let Some(first) = self.history.first_of(change, key) {
                let (op, lv) = (self.history.graph.op(change), self.history.lv(first));
                let mut forms = self.history.reconciling.again.remove(&first).unwrap_or_default();
                forms.insert(forms.partition_point(|other| self.history.by_age(other, &op).is_lt()), op);
                let state = &mut self.history.reconciling;
                state.again.insert(first, forms);
                state.first.insert(op, first);
                state.chains.extend([first.chain, op.chain]);
                if is_new {
                    (state.mended_to, state.ties_due) = (state.mended_to.min(lv), true);
                    state.outdated.insert(first);
                    self.history.copy_at(first).into_iter().for_each(|(_, key)| self.reopen(key));
                }
                continue;
            }
            let is_reviewers = |copy| self.history.is_of_reviewer(self.history.graph.op(copy));
            if is_new && self.history.carriers(key).nth(1).is_some() && self.history.carriers(key).any(is_reviewers) {
                self.history.reconciling.reverts_due.insert(key);
            }
            let copies = self.history.copies.contains_key(&key.name).then(|| self.history.edit_copies(key));
            if let Some(copies) = copies.filter(|copies| copies.len() > 1) {
                let chains: Vec<ChainIx> = copies.iter().map(|&copy| self.history.graph.op(copy).chain).collect();
                if self.history.is_import(chains[0]) {
                    self.history.reconciling.import = Some(key);
                }
                self.history.reconciling.chains.extend(chains);
                let edits = Vec::from_iter(copies.iter().map(|&copy| (copy, self.history.edits_in(copy))));
                self.history.reconciling.copies.extend(edits);
                for run in Vec::from_iter(copies.iter().flat_map(|&copy| self.history.runs_named_by(copy))) {
                    self.history.reconciling.bearing_on.entry(run).or_default().insert(key);
                }
                if is_new || copies.iter().filter(|&&copy| self.view().retirers(copy).is_empty()).count() != 1 {
                    self.history.reconciling.surveyed.remove(&key);
                    self.reopen(key);
                }
            }
        }
    }

    fn reopen(&mut self, key: Key) {
        let began = self.history.carriers(key).map(|copy| self.history.graph.change_of(copy).start).min();
        let turn = self.history.turn(key);
        let state = &mut self.history.reconciling;
        state.undecided.insert(turn);
        if state.surveyed.insert(key) {
            state.surveyed_to = state.surveyed_to.min(began.unwrap_or(Lv::MAX));
        }
    }

    /// Finds out which copies have been built on or relied on, by writers who had not seen them withdrawn.
    fn survey(&mut self) {
        while self.history.reconciling.surveyed_to < self.history.graph.len {
            let (history, lv) = (&self.history, self.history.reconciling.surveyed_to);
            let (op, mut built_on, mut decided) = (history.graph.op(lv), Vec::new(), Vec::new());
            let edits_text = history.chain(op.chain).edits_text;
            for (copy, key) in history.named_by(op).into_iter().filter_map(|named| history.copy_at(named)) {
                let is_known = copy == history.change_at(op) || history.reconciling.built_on.contains(&copy);
                if edits_text && !is_known && !history.saw_withdrawn(op, copy) {
                    built_on.push((copy, key));
                }
            }
            let withdrawn = |op: Op| match *history.effects(op) {
                [Effect::Target(Link::Restates, target)] => history.targets[target as usize].edits.first().copied(),
                _ => None,
            };
            if history.is_decision(op) {
                let released = if let [Effect::Op(Link::Release, other)] = *history.effects(op) { other } else { op };
                let first = withdrawn(released).map(|ops| history.root(Op { chain: ops.chain, seq: ops.start }));
                decided.extend(first.and_then(|first| history.copy_at(first)).map(|(_, key)| key));
            }
            let followers = decided.iter().filter_map(|key| history.reconciling.followers.get(key));
            decided.extend(Vec::from_iter(followers.flatten().copied()));
            let leaves_doubled = !history.reconciling.is_left_doubled && history.saw_import_doubled(op);
            decided.extend(history.reconciling.import.filter(|_| leaves_doubled));
            let binds = history.effects(op).iter().any(|it| it.binds() || matches!(it, Effect::Level { .. }));
            let relied_on = history.relied_on_by(op);
            let state = &mut self.history.reconciling;
            state.is_left_doubled |= leaves_doubled;
            (state.surveyed_to, state.ties_due) = (lv + 1, state.ties_due || binds);
            state.built_on.extend(built_on.iter().map(|(copy, _)| copy));
            state.relied_on.extend(relied_on.iter().map(|(copy, _)| copy));
            built_on.extend(relied_on);
            // One that stands has nothing to gain.
            built_on.retain(|&(copy, _)| !self.view().retirers(copy).is_empty());
            built_on.into_iter().map(|(_, key)| key).chain(decided).for_each(|key| self.reopen(key));
        }
    }

    /// Withdraws the copies that are not to stand, with what was written again of them, and brings back the one that is.
    fn choose_copy(&mut self, key: Key) -> Option<Written> {
        let (history, copies) = (&self.history, self.history.edit_copies(key));
        if !history.reconciling.piles.hold(history, &copies) {
            let all = history.reconciling.undecided.iter().flat_map(|&(_, key)| history.carriers(key));
            self.history.reconciling.piles = Piles::of(history, all.min()?);
        }
        let rows = self.view().rows(key, &copies, &self.history.reconciling.piles);
        for &leader in &rows.leaders {
            self.history.reconciling.followers.entry(leader).or_default().insert(key);
        }
        let history = &self.history;
        let uses = |copy| [&history.reconciling.built_on, &history.reconciling.relied_on].map(|it| it.contains(&copy));
        let most_used = copies.iter().map(|&copy| uses(copy)).max()?;
        let merit = |copy| {
            let faults = [History::lost_its_place, History::missed_ctrl_z, History::joined_reverted_run];
            let yields_to = |other| other != copy && faults.iter().any(|fault| fault(history, copy, other));
            let is_current = !copies.iter().copied().any(yields_to);
            // What is built on a copy can be written again on another, but what relied on it cannot.
            let is_relied_on = most_used[1] && uses(copy) == most_used;
            (is_current, is_relied_on, rows.merits.get(&copy).copied(), uses(copy))
        };
        let mut ranked: Vec<_> = copies.iter().map(|&copy| (self.view().rank(copy, merit(copy)), copy)).collect();
        ranked.sort_unstable();
        let all_stand = history.reconciling.import == Some(key) && history.reconciling.is_left_doubled;
        let (mut releases, mut withdrawals, mut basis) =
            (Vec::new(), Vec::new(), [&copies[..], &rows.grounds].concat());
        for (place, &((is_withdrawable, ..), copy)) in ranked.iter().enumerate() {
            let own = history.change_ops(copy);
            let line =
                |seq| history.reconciling.again.get(&Op { chain: own.chain, seq }).into_iter().flatten().copied();
            for ops in [own].into_iter().chain((own.start..own.end).flat_map(line).map(Ops::from)) {
                let acting = self.view().acting_withdrawers(ops);
                let first = history.change_at(Op { chain: ops.chain, seq: ops.start });
                basis.extend(history.decisions_about(ops).chain([first]));
                if place == 0 || all_stand {
                    releases.extend(acting);
                } else if acting.is_empty() && is_withdrawable {
                    withdrawals.push(history.own_target(ops));
                }
            }
        }
        let began = copies.iter().map(|&copy| history.graph.change_of(copy).start).min()?;
        let winner = history.graph.op(ranked.first()?.1);
        releases.sort_by(|a, b| history.by_age(a, b));
        let state = &mut self.history.reconciling;
        (state.mended_to, state.ties_due) = (state.mended_to.min(began), true);
        let mut effects: Vec<Effect> = releases.into_iter().map(|op| Effect::Op(Link::Release, op)).collect();
        effects.extend(withdrawals.into_iter().map(|it| Effect::Target(Link::Restates, self.history.intern(it))));
        let operations: Vec<Operation> = effects.into_iter().map(|effect| Operation::with([effect])).collect();
        self.write_apart(winner, &operations, basis)
    }

    /// Writes operations in a run of their own, which nothing can take back, in the name of the writer of `about` or
    /// of the laptop's owner. Servers that write the same on the same `basis` make one change.
    pub(super) fn write_apart(&mut self, about: Op, operations: &[Operation], basis: Vec<Lv>) -> Option<Written> {
        self.write_or_find_apart(about, operations, basis).filter(|written| written.change.is_some())
    }

    /// The same, also if that change is held already.
    pub(super) fn write_or_find_apart(
        &mut self,
        about: Op,
        operations: &[Operation],
        basis: Vec<Lv>,
    ) -> Option<Written> {
        let parents = (!operations.is_empty()).then(|| self.history.latest(basis))?;
        let Signature { author, kind, time_ms, .. } = self.history.run_of(about.chain).opening.signature.clone();
        let (author, kind) =
            self.history.reconciling.owner.clone().map_or((author, kind), |it| (it, AuthorKind::Person));
        let (label, origin) = Default::default();
        let signature = Signature { author, kind, label, origin, time_ms, nonce: 0, automatic: false, token: None };
        self.open_on(Role::Attributes, &signature, operations, None, parents).ok()
    }
}
