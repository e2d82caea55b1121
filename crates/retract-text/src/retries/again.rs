//! Writes again, on the copy of an edit that stands, an operation that was made on a withdrawn one.
//!
//! The new operation is in the same run, says the same of the matching characters, and *restates* the old one. What was
//! built on the old one is then written again in turn. Each is a function of the two, so every server builds one change.

use smallvec::SmallVec;

use crate::checkout::View;
use crate::history::History;
use crate::local::{Aside, Effect, Link, Lv, Op, Operation, Ops, Origins, Slot, Slots, Target};
use crate::rules::gaps::origins_after;
use crate::{Document, Key, Version, Written};

/// In place of a request's content, in the key of an operation that was written again.
const AGAIN: [u8; 4] = *b"anew";

impl History {
    /// The operation that a change writes again.
    pub(super) fn first_of(&self, change: Lv, key: Key) -> Option<Op> {
        self.restated((key.content == AGAIN).then(|| self.effects(self.graph.op(change)).last())??)
    }

    /// The edit that an aside was written with.
    fn edit_of(&self, aside: Op) -> Option<Op> {
        let seq = self.is_aside(aside).then(|| self.whole_edits(aside.into()).start)?;
        Some(Op { seq, ..aside }).filter(|&edit| edit != aside)
    }

    fn restated(&self, effect: &Effect) -> Option<Op> {
        let &Effect::Target(Link::Restates, target) = effect else { return None };
        self.targets[target as usize].edits.first().map(|ops| Op { chain: ops.chain, seq: ops.start })
    }

    /// An operation as its writer made it.
    pub(super) fn root(&self, op: Op) -> Op {
        self.reconciling.first.get(&op).copied().unwrap_or(op)
    }

    /// Where an operation's text was put. A form that only went before an earlier one has that one's place.
    pub(super) fn place_of(&self, op: Op) -> Option<Origins> {
        let written = Some(self.written(op.into())).filter(|slots| !slots.is_empty())?;
        let origins = |slot: Slot| self.chain(slot.chain).origins(slot.chain, slot.n);
        let is_own =
            |&slot: &Slot| self.reconciling.first.contains_key(&op) && self.root(self.writer(slot)) == self.root(op);
        let place = std::iter::successors(Some(origins(written.first())), |it| it.right.filter(is_own).map(origins));
        let (place, root) = (place.last()?, self.root(op));
        // One that went after a character follows that, and not whatever stood there already.
        let edit =
            |slot: Slot| Some(self.root(self.writer(slot))).map(|it| self.copy_at(it).map(|(_, key)| key).ok_or(it));
        let first = (root != op).then(|| self.place_of(root)).flatten();
        let went_after =
            first.is_some_and(|first| first.right.is_none() && first.left.map(edit) == place.left.map(edit));
        Some(Origins { right: place.right.filter(|_| !went_after), ..place })
    }

    /// An operation, and each time that it was written again.
    pub(super) fn forms(&self, root: Op) -> impl DoubleEndedIterator<Item = Op> {
        [root].into_iter().chain(self.reconciling.again.get(&root).into_iter().flatten().copied())
    }

    /// Copies that were made on different texts can differ in their asides, and rarely in their edits.
    fn counterpart(&self, op: Op, own: Lv, other: Lv) -> Option<Op> {
        let at = |ops: Ops, seq| Op { chain: ops.chain, seq };
        let (own_edits, other_edits) = (self.edits_in(own), self.edits_in(other));
        let (own, other) = (self.change_ops(own), self.change_ops(other));
        let index = own_edits.partition_point(|&seq| seq <= op.seq).checked_sub(1)?;
        let text = |op: Op| self.chain(op.chain).operation(op.chain, op.seq).text;
        let edit = if own_edits.len() == other_edits.len() {
            other_edits[index]
        } else {
            let wanted = text(at(own, own_edits[index]));
            let outwards = (0..=index.max(other_edits.len())).flat_map(|by| [index.checked_sub(by), Some(index + by)]);
            let nearest =
                outwards.filter_map(|place| other_edits.get(place?)).find(|&&seq| text(at(other, seq)) == wanted);
            *nearest.or(other_edits.get(index)).or(other_edits.last())?
        };
        let found = at(other, edit + (op.seq - own_edits[index]));
        let kind = |op: Op| self.effects(op).iter().find(|it| matches!(it, Effect::Number(Link::Aside, _)));
        (found.seq < self.whole_edits(at(other, edit).into()).end.min(other.end) && kind(found) == kind(op))
            .then_some(found)
    }

    /// The stretches that two texts share, in order: each in the first, and where it starts in the other.
    fn shared(&self, own: Slots, other: Slots) -> Vec<(Slots, u32)> {
        // The copies of an import have one text, which is long.
        if self.is_import(own.chain) && own.len() == other.len() {
            return vec![(own, other.start)];
        }
        let is_same = |(a, b): &(Slot, Slot)| self.char(*a) == self.char(*b);
        let start = own.each().zip(other.each()).take_while(is_same).count() as u32;
        let end = own.each().rev().zip(other.each().rev()).take_while(is_same).count() as u32;
        let end = end.min(own.len().min(other.len()) - start);
        let [old, new] = [own, other].map(|slots| {
            let middle = Slots { start: slots.start + start, end: slots.end - end, ..slots };
            String::from_iter(middle.each().map(|slot| self.char(slot)))
        });
        let (mut shared, mut from, mut to) = (Vec::new(), own.start, other.start);
        for one in retract_prose::diff(&old, &new) {
            let at = other.start + start + one.at as u32;
            shared.push((Slots { start: from, end: from + (at - to), ..own }, to));
            (from, to) = (from + (at - to) + one.delete as u32, at + one.insert.chars().count() as u32);
        }
        shared.push((Slots { start: from, ..own }, to));
        shared.retain(|(slots, _)| !slots.is_empty());
        shared
    }

    /// One target for each run that some operations are in, by the runs' names.
    pub(crate) fn by_run(&self, mut all: Vec<Ops>, own: bool) -> Vec<Target> {
        let run = |ops: &Ops| self.chain(ops.chain).run;
        all.sort_by_key(|ops| self.chain(ops.chain).name);
        let target = |ops: &[Ops]| Target { run: run(&ops[0]), edits: Ops::normalize(ops.iter().copied()), own };
        all.chunk_by(|a, b| run(a) == run(b)).map(target).collect()
    }

    /// Whether an operation was written again for the same one as `other`, or for `other` itself.
    pub(crate) fn is_form_of(&self, op: Op, other: Op) -> bool {
        self.reconciling.first.get(&op).is_some_and(|&root| root == self.root(other))
    }

    /// Whether an operation was written for an earlier one.
    pub(crate) fn is_form(&self, op: Op) -> bool {
        self.reconciling.first.contains_key(&op)
    }

    /// Those of some operations that were written again. Normalized.
    pub(crate) fn earlier_forms_in(&self, edits: &[Ops]) -> Vec<Ops> {
        let watched = edits.iter().filter(|ops| self.reconciling.chains.contains(&ops.chain));
        let each = watched.flat_map(|&Ops { chain, start, end }| (start..end).map(move |seq| Op { chain, seq }));
        Ops::normalize(each.filter(|&op| self.forms(self.root(op)).next_back() != Some(op)).map(Ops::from)).into_vec()
    }

    /// The forms of an operation that were written after it.
    pub(crate) fn later_forms(&self, op: Op) -> impl Iterator<Item = Op> {
        let forms = self.reconciling.first.get(&op).into_iter().flat_map(|&root| self.forms(root));
        forms.skip_while(move |&form| form != op).skip(1)
    }
}

/// What has become of an operation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Stands,
    Replaced(Op),
    /// It is an aside of a withdrawn copy, and the one that stands has none like it.
    Dropped,
}

impl View<'_> {
    /// Whether an operation only puts in its place what a writer `saw`: it is a form of that, the copy that stands for
    /// the one they had, or the decision between those.
    pub(crate) fn replaces_seen(&self, op: Op, saw: impl Fn(Op) -> bool) -> bool {
        let history = self.history;
        if history.reconciling.chains.is_empty() {
            return false;
        }
        let had_other = |key| {
            let saw = |copy| saw(history.graph.op(copy));
            self.standing_edit(key).filter(|&standing| !saw(standing) && history.carriers(key).any(saw))
        };
        let withdrawn = || history.copy_at(history.restated(history.effects(op).last()?)?);
        match history.copy_at(op) {
            _ if history.is_form(op) => saw(history.root(op)),
            Some((copy, key)) => had_other(key) == Some(copy),
            None => {
                withdrawn().is_some_and(|(copy, key)| self.retirers(copy).contains(&op) && had_other(key).is_some())
            }
        }
    }

    pub(super) fn fate(&self, op: Op) -> Fate {
        let (history, root) = (self.history, self.history.root(op));
        let retired = history.copy_at(root).filter(|&(copy, _)| !self.retirers(copy).is_empty());
        let root = match retired.and_then(|(copy, key)| Some((copy, self.standing_edit(key)?))) {
            Some((copy, standing)) => history.counterpart(root, copy, standing),
            None => Some(root),
        };
        match root.and_then(|root| history.forms(root).next_back()) {
            None => Fate::Dropped,
            Some(now) if now == op => Fate::Stands,
            Some(now) => Fate::Replaced(now),
        }
    }
}

impl Document {
    /// Withdraws for good all but the last form of the operations that were written again. The last restates only those
    /// that its server knew of, and only until it is withdrawn itself.
    pub(super) fn end_outdated(&mut self) -> Option<Written> {
        let (outdated, history) = (std::mem::take(&mut self.history.reconciling.outdated), &self.history);
        let is_ended = |op: &Op| {
            let target = history.find_target(&history.own_target((*op).into()));
            let mut links = target.into_iter().flat_map(|target| &history.uses(target).links);
            links.any(|&other| history.is_aside(other) && !history.chain(other.chain).edits_text)
        };
        let mut ops: Vec<Op> = outdated.iter().flat_map(|&root| history.forms(root).rev().skip(1)).collect();
        ops.retain(|op| !is_ended(op));
        ops.sort_by(|a, b| history.by_age(a, b));
        let basis =
            ops.iter().flat_map(|&op| history.forms(history.root(op))).map(|op| history.change_at(op)).collect();
        let ending = |&op: &Op| {
            let target = self.history.intern(self.history.own_target(op.into()));
            Operation::with([Aside::Upkeep.effect(), Effect::Target(Link::Restates, target)])
        };
        let operations: Vec<Operation> = ops.iter().map(ending).collect();
        self.write_apart(*ops.first()?, &operations, basis)
    }

    /// The steps by which another operation came to stand in this one's place, each as the changes that took it. Whoever
    /// had seen one of each did not build on it.
    fn ended_by(&self, op: Op) -> Vec<Vec<Lv>> {
        let history = &self.history;
        let copies = |op: Op| history.copy_at(history.root(op)).into_iter().map(|(copy, _)| copy);
        let mut steps = vec![copies(op).flat_map(|copy| self.view().retirers(copy)).collect::<Vec<Op>>()];
        if let Fate::Replaced(now) = self.view().fate(op) {
            let withdrawers = copies(now).flat_map(|copy| history.withdrawers(history.change_ops(copy)));
            steps.extend(withdrawers.map(|withdrawer| history.releasing(withdrawer).collect()));
            steps.push(vec![now]);
        }
        steps.retain(|step| !step.is_empty());
        steps.into_iter().map(|step| step.into_iter().map(|op| history.change_at(op)).collect()).collect()
    }

    /// Writes the next operation again that needs it.
    pub(super) fn write_again(&mut self) -> Option<Written> {
        while self.history.reconciling.mended_to < self.history.graph.len {
            let op = self.history.graph.op(self.history.reconciling.mended_to);
            self.history.reconciling.mended_to += 1;
            // A form takes its first one's turn, which comes before that of all that is built on it.
            let op = self.history.forms(op).next_back().unwrap_or(op);
            let Some(named) = self.astray(op) else { continue };
            let written = match self.history.is_of_reviewer(op) {
                true => self.extend_choice(op, &named),
                false => self.restate_root(op).or_else(|| self.restate(op, &named, self.basis_for(op, &named))),
            };
            if written.is_some() {
                return written;
            }
        }
        None
    }

    /// The replaced operations that one builds on.
    fn replaced_under(&self, op: Op) -> SmallVec<[Op; 2]> {
        let (history, mut named) = (&self.history, self.history.named_by(op));
        // An aside goes with its edit.
        named.extend(history.reconciling.chains.contains(&op.chain).then(|| history.edit_of(op)).flatten());
        named.retain(|other| self.view().fate(*other) != Fate::Stands);
        named
    }

    /// An operation's change, and those by which what it names was replaced.
    fn basis_for(&self, op: Op, named: &[Op]) -> Vec<Lv> {
        named.iter().flat_map(|&other| self.ended_by(other)).flatten().chain([self.history.change_at(op)]).collect()
    }

    /// The same, unless its writer knew of that.
    fn astray(&self, op: Op) -> Option<SmallVec<[Op; 2]>> {
        let (history, chain) = (&self.history, self.history.chain(op.chain));
        let can_build =
            chain.format > 1 && (history.is_of_reviewer(op) || chain.edits_text && history.may_continue(op));
        let named = can_build.then(|| self.replaced_under(op))?;
        let own = (!named.is_empty()).then(|| history.change_at(op))?;
        let saw = |step: &Vec<Lv>| step.iter().any(|&change| history.graph.reaches(&[own], change));
        let is_unaware = |other: &Op| !self.ended_by(*other).iter().all(saw);
        (self.view().fate(op) == Fate::Stands && named.iter().any(is_unaware)).then_some(named)
    }

    /// Makes a reviewer's choice hide and show the same of what stands now, for as long as it is in effect.
    fn extend_choice(&mut self, op: Op, named: &[Op]) -> Option<Written> {
        let (history, basis) = (&self.history, self.basis_for(op, named));
        let mut said = history.effects(op).to_vec();
        said.retain(|it| matches!(it, Effect::Delete(_) | Effect::Cover(_) | Effect::Keep(_) | Effect::Excuse(_)));
        // The choice itself goes on showing the characters that it named.
        let shown = said.iter().filter_map(|it| if let Effect::Keep(slots) = *it { Some(slots.each()) } else { None });
        let outdated = shown.flatten().filter(|&slot| self.view().fate(history.writer(slot)) != Fate::Stands);
        let mut effects: Vec<Effect> = outdated.map(|slot| Effect::Cover(slot.into())).collect();
        effects.extend(self.carried_over(&said, named));
        effects.push(Effect::Op(Link::Needs, self.upholding(op, named)));
        (effects.len() > 1).then(|| self.write_apart(op, &[Operation::with(effects)], basis))?
    }

    /// The operation that says whether a choice stands. One that needs a `replaced` edit has gone with that, so the first
    /// for its passage answers for it.
    fn upholding(&self, op: Op, replaced: &[Op]) -> Op {
        let effects = self.history.effects(op);
        let has_gone = replaced.iter().any(|&edit| effects.contains(&Effect::Op(Link::Needs, edit)));
        let original = effects.iter().find(|it| has_gone && matches!(it, Effect::Target(Link::Original, _)));
        let mut earlier = (0..op.seq).map(|seq| Op { seq, ..op });
        original.and_then(|link| earlier.find(|&it| self.history.effects(it).contains(link))).unwrap_or(op)
    }

    /// Writes an operation again from its first form, unless that cannot give a newer one than `last`. So servers that
    /// hold different forms still make one change.
    fn restate_root(&mut self, last: Op) -> Option<Written> {
        let (history, root) = (&self.history, self.history.root(last));
        let named = self.replaced_under(root);
        let steps = |&other: &Op| match self.view().fate(other) {
            Fate::Replaced(now) if history.is_form_of(now, other) => vec![history.change_at(now)],
            _ => self.ended_by(other).concat(),
        };
        let basis = Vec::from_iter(named.iter().flat_map(steps).chain([history.change_at(root)]));
        let clock = basis.iter().map(|&change| history.clock(history.graph.op(change)) + 1).max()?;
        (clock >= history.clock(last)).then(|| self.restate(root, &named, basis))?
    }

    fn restate(&mut self, op: Op, named: &[Op], basis: Vec<Lv>) -> Option<Written> {
        let history = &self.history;
        let base: Version = history.latest(basis).iter().map(|&change| history.id(change).head()).collect();
        let own = history.id(history.lv(op));
        let key = Key { content: AGAIN, ..Key::new("", &format!("{own} {}", op.seq), b"") };
        let (run, old) = (history.chain(op.chain).run, history.chain(op.chain).operation(op.chain, op.seq));
        let (origins, written) = (history.place_of(op).unwrap_or_default(), history.written(op.into()));
        // Otherwise it goes before its old text. After that, it could hang on what was built on it, and each would be
        // written again for the other without end.
        let moved = || self.place_for(origins.right.or(origins.left)?, origins);
        let place = (!written.is_empty()).then(|| moved().unwrap_or(Place::Before(written.first())));
        let (root, is_of_itself) = (history.root(op), |it: &&Effect| {
            history.restated(it).is_some_and(|it| history.root(it) == history.root(op))
        });
        let mut said: Vec<Effect> = old.effects.iter().filter(|it| !is_of_itself(it)).copied().collect();
        // As a change of its own, an aside no longer goes with its edit by following it.
        said.extend(history.edit_of(op).map(|edit| Effect::Op(Link::Needs, edit)));
        let mut effects = self.carried_over(&said, named);
        for earlier in (op != root).then_some(op).into_iter().chain([root]) {
            effects.push(Effect::Target(Link::Restates, self.history.intern(self.history.own_target(earlier.into()))));
        }
        let footing = self.footing(run, Some(&base)).ok()?;
        let after = |view: View, left| Origins {
            lean: old.origins.lean,
            ..origins_after(view, Some(left), old.origins.replaces)
        };
        let origins = match place {
            None => Origins::default(),
            Some(Place::Before(right)) => {
                let left = self.history.chain(right.chain).origins(right.chain, right.n).left;
                Origins { left, right: Some(right), ..old.origins }
            }
            Some(Place::After(left)) => {
                // Its writer had seen nothing there, so it races what others added, although the base may hold that.
                let change = |slot: Slot| self.history.change_at(self.history.writer(slot));
                let found = after(self.base(&footing), left);
                let right = found.right.filter(|&right| origins.right.is_some() || change(right) == change(left));
                Origins { right, ..found }
            }
        };
        let written = self.write_one(&footing, &Operation { origins, effects, ..old }, Some(key), Ok(()));
        written.ok().filter(|written| written.change.is_some())
    }

    /// Where text goes whose parent among the slots has been replaced.
    fn place_for(&self, parent: Slot, origins: Origins) -> Option<Place> {
        let Fate::Replaced(now) = self.view().fate(self.history.writer(parent)) else { return None };
        let (own, other) = (self.history.written(self.history.writer(parent).into()), self.history.written(now.into()));
        match (self.matching(parent.into()).first(), origins.right) {
            (Some(slots), Some(_)) => Some(Place::Before(slots.first())),
            (Some(slots), None) => Some(Place::After(slots.first())),
            (None, _) if other.is_empty() => None,
            (None, None) if parent == own.last() => Some(Place::After(other.last())),
            (None, _) => match self.history.shared(own, other).into_iter().rfind(|(it, _)| it.end <= parent.n) {
                None => Some(Place::Before(other.first())),
                Some((slots, start)) => Some(Place::After(Slot { n: start + slots.len() - 1, ..other.first() })),
            },
        }
    }

    /// The characters that stand for some.
    fn matching(&self, mut slots: Slots) -> Vec<Slots> {
        let (history, mut found) = (&self.history, Vec::<Slots>::new());
        let mut add = |next: Slots| {
            if !next.is_empty() && !found.last_mut().is_some_and(|last| last.join(next)) {
                found.push(next);
            }
        };
        if !history.reconciling.chains.contains(&slots.chain) {
            return vec![slots];
        }
        while !slots.is_empty() {
            let writer = history.writer(slots.first());
            let own = history.written(writer.into());
            let part = Slots { end: own.end.min(slots.end), ..slots };
            match self.view().fate(writer) {
                Fate::Stands => add(part),
                Fate::Dropped => {}
                Fate::Replaced(now) => {
                    let other = history.written(now.into());
                    for (same, start) in history.shared(own, other) {
                        let [start, end] =
                            [part.start, part.end].map(|n| start + n.clamp(same.start, same.end) - same.start);
                        add(Slots { start, end, ..other });
                    }
                }
            }
            slots.start = part.end;
        }
        found
    }

    /// An operation's effects, on what stands now. What it ends or excuses, it goes on doing so as well.
    fn carried_over(&mut self, effects: &[Effect], named: &[Op]) -> SmallVec<[Effect; 2]> {
        let fates: Vec<(Op, Fate)> = named.iter().map(|&op| (op, self.view().fate(op))).collect();
        let replaced = |op: Op| {
            fates
                .iter()
                .find_map(|&(old, fate)| if let Fate::Replaced(now) = fate { (old == op).then_some(now) } else { None })
        };
        let mut carried = SmallVec::new();
        for (index, &effect) in effects.iter().enumerate() {
            match effect {
                Effect::Delete(slots) => carried.extend(self.matching(slots).into_iter().map(Effect::Delete)),
                Effect::Cover(slots) => carried.extend(self.matching(slots).into_iter().map(Effect::Cover)),
                Effect::Keep(slots) => {
                    let excused = effects[index + 1..]
                        .iter()
                        .map_while(|it| if let Effect::Excuse(op) = *it { Some(op) } else { None });
                    let excuses = excused.flat_map(|op| [Some(op), replaced(op)]).flatten().map(Effect::Excuse);
                    let kept = self.matching(slots).into_iter().map(Effect::Keep);
                    carried.extend(kept.flat_map(|keep| [keep].into_iter().chain(excuses.clone())));
                }
                Effect::Excuse(_) => {}
                Effect::Slot(link, slot) => {
                    carried.push(Effect::Slot(link, self.matching(slot.into()).first().map_or(slot, |it| it.first())));
                }
                Effect::Inherit(op) => carried.push(Effect::Inherit(replaced(op).unwrap_or(op))),
                Effect::Op(Link::Release, op) => {
                    carried
                        .extend([Some(op), replaced(op)].into_iter().flatten().map(|op| Effect::Op(Link::Release, op)));
                }
                Effect::Op(Link::Judges, opening) => {
                    let run = |op: Op| self.history.chain(op.chain).run;
                    let now = named.iter().filter(|&&op| run(op) == run(opening)).find_map(|&op| replaced(op));
                    carried.push(Effect::Op(Link::Judges, now.map_or(opening, |now| self.history.opening(run(now)))));
                }
                Effect::Op(link, op) => carried.push(Effect::Op(link, replaced(op).unwrap_or(op))),
                Effect::Target(Link::Restates, target) => {
                    let edits = self.history.targets[target as usize].edits.clone();
                    let held = named.iter().filter(|op| edits.iter().any(|ops| ops.covers((**op).into())));
                    let others = self.own_targets(held.filter_map(|&op| replaced(op)).map(Ops::from).collect());
                    carried.push(effect);
                    carried.extend(others.into_iter().map(|target| Effect::Target(Link::Restates, target)));
                }
                _ => carried.push(effect),
            }
        }
        carried
    }

    pub(super) fn own_targets(&mut self, all: Vec<Ops>) -> Vec<u32> {
        self.history.by_run(all, true).into_iter().map(|target| self.history.intern(target)).collect()
    }
}

#[derive(Clone, Copy)]
enum Place {
    Before(Slot),
    After(Slot),
}
