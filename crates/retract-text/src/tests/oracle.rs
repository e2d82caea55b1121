//! The replicated rule as a slow, obvious program: an explicit tree of characters, worked out from the bytes of the
//! changes alone. It shares only the decoder with the engine.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use crate::change::{Header, Place, Ref, RefSpan, Role, WireEffect, WireOp, WireTarget};
use crate::codec::Reader;
use crate::local::Link;
use crate::{Change, ChangeId, Hash, RunId};

/// A character or an operation, which knows the one before it in its run.
struct Numbered {
    run: RunId,
    number: u32,
    prev: Option<usize>,
    change: usize,
}

struct Character {
    value: char,
    writer: usize,
    replaces: bool,
    lean: u32,
    soft: bool,
    marker: bool,
    left: Option<usize>,
    /// In format 2, the text of the operation that it starts.
    text: String,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Run(RunId),
    Edits { own: bool, ops: BTreeSet<usize> },
}

#[derive(Default)]
struct Effects {
    deletes: BTreeSet<usize>,
    covers: BTreeSet<usize>,
    inherits: Vec<usize>,
    /// A character, and an operation that may not hide it.
    keeps: BTreeSet<(usize, usize)>,
    withdraws: BTreeSet<usize>,
    /// Its withdrawals outlast a revert of it.
    restates: bool,
    removes: bool,
    needs: Vec<usize>,
    unless: BTreeSet<usize>,
    vetoes: BTreeSet<usize>,
    whiles: Vec<Target>,
    spares: BTreeSet<usize>,
    original: BTreeSet<usize>,
    levels: Vec<(Target, u32)>,
    markers: Vec<(Link, usize)>,
}

/// A destination, and the opening and the closing marker of each part.
type Move = (usize, Vec<(usize, usize)>);

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    InEffect,
    Reverted,
    Withdrawn,
}

struct Held {
    id: ChangeId,
    /// The change itself included.
    past: BTreeSet<usize>,
    /// The Lamport time of its next operation.
    clock: u32,
    /// The hashes of the changes from its run's opening to it.
    path: Vec<Hash>,
    /// The last character and the last operation of its run, as of its end.
    last: [Option<usize>; 2],
    is_undo: bool,
}

const CHARS: usize = 0;
const OPS: usize = 1;

#[derive(Default)]
pub struct Oracle {
    changes: Vec<Held>,
    numbered: [Vec<Numbered>; 2],
    characters: Vec<Character>,
    effects: Vec<Effects>,
    /// By operation.
    clocks: Vec<u32>,
    /// The left and the right children of each character, and of the root.
    children: BTreeMap<(Option<usize>, bool), Vec<usize>>,
    /// Every level that was written, with the revert, settlement or undo that wrote it.
    levels: BTreeMap<Target, Vec<(Option<RunId>, u32)>>,
    standings: RefCell<BTreeMap<usize, Standing>>,
}

impl Oracle {
    pub fn of(changes: &[Change]) -> Self {
        let mut oracle = Self::default();
        changes.iter().for_each(|change| oracle.add(change));
        oracle
    }

    fn add(&mut self, change: &Change) {
        let mut reader = Reader::new(change.bytes());
        let header = Header::read(&mut reader).unwrap();
        let find = |id: &ChangeId| self.changes.iter().find(|held| held.id == *id).expect("parents come first");
        let mut past = BTreeSet::from([self.changes.len()]);
        let add_parent = |parent: &ChangeId| {
            past.extend(&find(parent).past);
            Ok(())
        };
        header.read_rest(&mut reader, add_parent).unwrap();
        let is_undo = matches!(&header.place, Place::Opens(opening) if matches!(opening.role, Role::Undo(_)));
        let mut held = Held { id: change.id(), past, clock: 0, path: Vec::new(), last: [None; 2], is_undo };
        if let Place::Follows { prev, is_parent } = &header.place {
            let prev = find(prev);
            assert!(*is_parent || held.past.is_superset(&prev.past), "a change has seen the one before it");
            held.past.extend(&prev.past);
            (held.path, held.last) = (prev.path.clone(), prev.last);
        }
        held.clock = held.past.iter().filter_map(|&seen| Some(self.changes.get(seen)?.clock)).max().unwrap_or(0);
        held.path.push(change.id().hash);
        self.changes.push(held);
        while !reader.is_empty() {
            self.add_op(
                header.format(),
                &WireOp::read(&mut reader, header.format(), header.place.first().map(|(run, _)| run)).unwrap(),
            );
        }
    }

    fn number(&mut self, kind: usize) -> usize {
        let (change, index) = (self.changes.len() - 1, self.numbered[kind].len());
        let prev = self.changes[change].last[kind].replace(index);
        let number = prev.map_or(0, |prev| self.numbered[kind][prev].number + 1);
        self.numbered[kind].push(Numbered { run: self.changes[change].id.run, number, prev, change });
        index
    }

    fn back_from(&self, kind: usize, last: Option<usize>) -> impl Iterator<Item = usize> {
        std::iter::successors(last, move |&index| self.numbered[kind][index].prev)
    }

    fn resolve(&self, kind: usize, name: Ref) -> usize {
        let (all, change) = (&self.numbered[kind], self.changes.last().unwrap());
        let claims = |index: &usize| {
            let one = &all[*index];
            (one.run, one.number) == (name.run.unwrap_or(change.id.run), name.n) && change.past.contains(&one.change)
        };
        let mut claimants: Vec<usize> = (0..all.len()).filter(claims).collect();
        let own = self.back_from(kind, change.last[kind]).find(claims);
        claimants.sort_by_key(|&index| (Some(index) != own, &self.changes[all[index].change].path));
        claimants[name.rank as usize]
    }

    fn resolve_span(&self, kind: usize, span: &RefSpan) -> Vec<usize> {
        self.back_from(kind, Some(self.resolve(kind, span.last))).take(span.len as usize).collect()
    }

    fn add_op(&mut self, format: u8, op: &WireOp) {
        let (mut lean, mut soft_edges, mut marker) = (0, 0, false);
        let (mut effects, mut kept) = (Effects::default(), Vec::new());
        for effect in &op.effects {
            match effect {
                WireEffect::Delete(span) => effects.deletes.extend(self.resolve_span(CHARS, span)),
                WireEffect::Cover(span) => effects.covers.extend(self.resolve_span(CHARS, span)),
                WireEffect::Inherit(name) => effects.inherits.push(self.resolve(OPS, *name)),
                WireEffect::Keep(span) => {
                    kept = self.resolve_span(CHARS, span);
                    effects.keeps.extend(kept.iter().map(|&slot| (slot, self.characters[slot].writer)));
                }
                WireEffect::Excuse(name) => {
                    effects.keeps.extend(kept.iter().map(|&slot| (slot, self.resolve(OPS, *name))));
                }
                WireEffect::RunLevel(run, level) => effects.levels.push((Target::Run(*run), *level)),
                WireEffect::EditsLevel(spans, own, level) => {
                    let ops = spans.iter().flat_map(|span| self.resolve_span(OPS, span)).collect();
                    effects.levels.push((Target::Edits { own: *own, ops }, *level));
                }
                WireEffect::Op(Link::Release, name) => _ = effects.withdraws.insert(self.resolve(OPS, *name)),
                WireEffect::Op(Link::Needs, name) => effects.needs.push(self.resolve(OPS, *name)),
                WireEffect::Op(Link::Unless, name) => _ = effects.unless.insert(self.resolve(OPS, *name)),
                WireEffect::Op(Link::Vetoes, name) => _ = effects.vetoes.insert(self.resolve(OPS, *name)),
                WireEffect::Target(_, WireTarget::Run(run)) => effects.whiles.push(Target::Run(*run)),
                WireEffect::Target(link, WireTarget::Edits(spans)) => {
                    let ops = spans.iter().flat_map(|span| self.resolve_span(OPS, span)).collect();
                    effects.restates |= *link == Link::Restates;
                    match link {
                        Link::While => effects.whiles.push(Target::Edits { own: false, ops }),
                        Link::Spares => effects.spares.extend(ops),
                        Link::Original => effects.original.extend(ops),
                        _ => effects.withdraws.extend(ops),
                    }
                }
                WireEffect::Slot(link, name) => effects.markers.push((*link, self.resolve(CHARS, *name))),
                WireEffect::Number(Link::Lean, number) => lean = *number,
                WireEffect::Number(Link::Soft, edges) => soft_edges = *edges,
                WireEffect::Number(Link::Marker, _) => marker = true,
                WireEffect::Settles(_, action) => effects.removes = *action == "remove",
                _ => {}
            }
        }
        // Only a step writes a level in the change that opens its run.
        let step = self.changes.last().filter(|held| held.path.len() == 1).map(|held| held.id.run);
        for (target, level) in &effects.levels {
            self.levels.entry(target.clone()).or_default().push((step, *level));
        }
        let [mut left, right] = [op.left, op.right].map(|origin| origin.map(|name| self.resolve(CHARS, name)));
        let (mut anchor, mut replaces) = (if right.is_some() { (right, false) } else { (left, true) }, op.replaces);
        let writer = self.number(OPS);
        self.effects.push(effects);
        let clock = &mut self.changes.last_mut().unwrap().clock;
        self.clocks.push(std::mem::replace(clock, *clock + 1));
        for (byte, value) in op.text.char_indices() {
            let slot = self.number(CHARS);
            let soft = (byte == 0 && soft_edges & 1 != 0) || (byte + 1 == op.text.len() && soft_edges & 2 != 0);
            let text = op.text[byte..].chars().filter(|_| format > 1).collect();
            self.characters.push(Character { value, writer, replaces, lean, soft, marker, left, text });
            self.children.entry(anchor).or_default().push(slot);
            (anchor, replaces, lean, left) = ((Some(slot), true), false, 0, Some(slot));
        }
    }

    fn subtree(&self, parent: Option<usize>, order: &mut Vec<usize>) {
        for right in [false, true] {
            order.extend(parent.filter(|_| right));
            let mut children = self.children.get(&(parent, right)).cloned().unwrap_or_default();
            children.sort_by_key(|&slot| {
                let one = &self.numbered[CHARS][slot];
                let Character { lean, replaces, text, .. } = &self.characters[slot];
                (lean, !replaces, one.run, one.number, text, &self.changes[one.change].path)
            });
            children.into_iter().for_each(|child| self.subtree(Some(child), order));
        }
    }

    fn holds(&self, target: &Target, op: usize) -> bool {
        match target {
            Target::Run(run) => self.numbered[OPS][op].run == *run,
            Target::Edits { ops, .. } => ops.contains(&op),
        }
    }

    fn is_odd(&self, target: &Target) -> bool {
        let counts = |(step, _): &&(Option<RunId>, u32)| step.is_none_or(|step| !self.is_odd(&Target::Run(step)));
        self.levels
            .get(target)
            .into_iter()
            .flatten()
            .filter(counts)
            .map(|(_, level)| level)
            .max()
            .is_some_and(|level| level % 2 == 1)
    }

    fn standing(&self, op: usize) -> Standing {
        if let Some(&known) = self.standings.borrow().get(&op) {
            return known;
        }
        let held = |by_author: bool| {
            let is_kind = |target: &&Target| matches!(target, Target::Edits { own: true, .. }) == by_author;
            self.levels.keys().filter(is_kind).any(|target| self.is_odd(target) && self.holds(target, op))
        };
        let (own, all) = (&self.effects[op], || self.effects.iter().enumerate());
        let in_effect = |other| self.standing(other) == Standing::InEffect;
        let acts = |other: usize| {
            in_effect(other) || (self.effects[other].restates && self.standing(other) == Standing::Reverted)
        };
        let is_vetoed = all().any(|(_, its)| !its.vetoes.is_disjoint(&own.unless));
        let standing =
            if is_vetoed || held(true) || all().any(|(other, its)| its.withdraws.contains(&op) && acts(other)) {
                Standing::Withdrawn
            } else if (!held(false) || all().any(|(other, its)| its.spares.contains(&op) && in_effect(other)))
                && own.needs.iter().all(|&needed| in_effect(needed))
                && own.whiles.iter().all(|target| self.is_odd(target))
                && !self.is_outvoted(op)
            {
                Standing::InEffect
            } else {
                Standing::Reverted
            };
        self.standings.borrow_mut().insert(op, standing);
        standing
    }

    fn is_outvoted(&self, choice: usize) -> bool {
        let (edits, change) = (&self.effects[choice].original, |op: usize| self.numbered[OPS][op].change);
        let saw = |a: usize, b: usize| self.changes[change(a)].past.contains(&change(b));
        let ops = || 0..self.effects.len();
        let is_removal = |choice| ops().any(|op| change(op) == change(choice) && self.effects[op].removes);
        let is_decided = |op: usize| {
            let run = Target::Run(self.numbered[OPS][op].run);
            !self.is_odd(&run) && self.effects[op].whiles.iter().all(|target| self.is_odd(target))
        };
        let beats = |rival: usize| {
            let its = &self.effects[rival];
            let reverts = |write @ (target, level): &(Target, u32)| {
                let repeats = self.changes[change(rival)].is_undo
                    || ops().any(|op| {
                        change(op) != change(rival) && saw(rival, op) && self.effects[op].levels.contains(write)
                    });
                let by_author = matches!(target, Target::Edits { own: true, .. });
                !by_author
                    && !repeats
                    && !self.is_odd(&Target::Run(self.numbered[OPS][rival].run))
                    && level % 2 == 1
                    && self.is_odd(target)
                    && edits.iter().any(|&op| self.holds(target, op))
            };
            let agrees =
                || ops().any(|op| change(op) == change(rival) && !self.effects[op].original.is_disjoint(edits));
            let overrules = |op: usize| {
                let races = !saw(op, choice) && !saw(choice, op);
                !self.effects[op].original.is_disjoint(edits)
                    && races
                    && (saw(op, rival) || saw(rival, op))
                    && is_decided(op)
                    && !ops().any(|other| self.effects[other].withdraws.contains(&op) && is_decided(other))
                    && !is_removal(op)
            };
            (!its.spares.is_disjoint(edits) && self.standing(rival) == Standing::InEffect)
                || (its.levels.iter().any(reverts) && !agrees() && !is_removal(choice) && !ops().any(overrules))
        };
        let value = |op: usize| {
            let first = self.characters.iter().find(|it| it.writer == op)?;
            let text: String = self.characters.iter().filter(|it| it.writer == op).map(|it| it.value).collect();
            Some((first.left, text.trim_end().to_owned())).filter(|(_, text)| !text.is_empty())
        };
        let doubles = |rival: usize| {
            !self.effects[rival].original.is_empty()
                && value(choice).is_some_and(|own| value(rival) == Some(own))
                && self.age(rival) < self.age(choice)
                && self.standing(rival) == Standing::InEffect
        };
        let wins = |rival: usize| !saw(rival, choice) && !saw(choice, rival) && (beats(rival) || doubles(rival));
        !edits.is_empty() && ops().any(wins)
    }

    fn age(&self, op: usize) -> impl Ord {
        let one = &self.numbered[OPS][op];
        (self.clocks[op], one.run, one.number, &self.changes[one.change].path)
    }

    fn move_of(&self, op: usize) -> Option<Move> {
        let markers = &self.effects[op].markers;
        let distinct: BTreeSet<usize> = markers.iter().map(|&(_, slot)| slot).collect();
        let (&(Link::Destination, to), pairs) = markers.split_first()? else { return None };
        let part = |pair: &[(Link, usize)]| match *pair {
            [(Link::Opens, opening), (Link::Closes, closing)] => Some((opening, closing)),
            _ => None,
        };
        let is_sound = distinct.len() == markers.len() && distinct.iter().all(|&slot| self.characters[slot].marker);
        Some((to, pairs.chunks(2).map(part).collect::<Option<_>>().filter(|_| is_sound)?))
    }

    /// The slots in shown order. A move that would leave any out has put text inside itself.
    fn arranged(&self, order: &[usize], in_effect: &[usize]) -> Vec<usize> {
        let mut ops = in_effect.to_vec();
        ops.sort_by_key(|&op| self.age(op));
        let markers =
            |(to, parts): &Move| parts.iter().flat_map(|&(a, b)| [a, b]).chain([*to]).collect::<BTreeSet<_>>();
        let mut applied: Vec<Move> = Vec::new();
        for next in ops.into_iter().filter_map(|op| self.move_of(op)) {
            let shares_marker = applied.iter().any(|older| !markers(older).is_disjoint(&markers(&next)));
            applied.push(next);
            if shares_marker || unfold(order, &applied, None).len() < order.len() {
                applied.pop();
            }
        }
        unfold(order, &applied, None)
    }

    pub fn text(&self) -> String {
        let held = |op: usize| self.standing(op) != Standing::InEffect;
        let in_effect: Vec<usize> = (0..self.effects.len()).filter(|&op| !held(op)).collect();
        let mut covering: BTreeSet<usize> = in_effect.iter().copied().collect();
        for op in (0..self.effects.len()).rev() {
            if covering.contains(&op) {
                covering.extend(&self.effects[op].inherits);
            }
        }
        let shows = |slot: &usize| {
            let writer = self.characters[*slot].writer;
            let deleters = in_effect.iter().filter(|&&op| self.effects[op].deletes.contains(slot));
            let coverers = covering.iter().filter(|&&op| self.effects[op].covers.contains(slot));
            let mut against = deleters.chain(coverers).copied().chain(held(writer).then_some(writer));
            against.all(|op| in_effect.iter().any(|&keeper| self.effects[keeper].keeps.contains(&(*slot, op))))
        };
        let mut order = Vec::new();
        self.subtree(None, &mut order);
        let order = self.arranged(&order, &in_effect);
        let is_kept =
            |slot: usize| in_effect.iter().any(|&op| self.effects[op].keeps.iter().any(|kept| kept.0 == slot));
        let (mut text, mut has_soft, mut last) = (String::new(), false, None);
        for slot in order.into_iter().filter(|&slot| !self.characters[slot].marker).filter(shows) {
            let Character { value, soft, left, .. } = self.characters[slot];
            if soft && !is_kept(slot) {
                has_soft = true;
                continue;
            }
            let before = last.replace(slot);
            if std::mem::take(&mut has_soft)
                && (before != left || before != self.numbered[CHARS][slot].prev)
                && text.chars().next_back().is_some_and(|left| crate::checkout::would_touch(left, value))
            {
                text.push(' ');
            }
            text.push(value);
        }
        text
    }
}

/// What shows for the part with an opening marker, or for the whole text.
fn unfold(order: &[usize], moves: &[Move], part: Option<usize>) -> Vec<usize> {
    let (mut shown, mut open, mut closed) = (Vec::new(), Vec::new(), Vec::new());
    for &slot in order {
        let parts = || moves.iter().flat_map(|(_, parts)| parts);
        open.extend(parts().filter(|(opening, _)| *opening == slot).map(|&(opening, _)| opening));
        closed.extend(parts().filter(|(_, closing)| *closing == slot).map(|&(opening, _)| opening));
        if open.iter().copied().rfind(|opening| !closed.contains(opening)) == part {
            for &(opening, _) in moves.iter().filter(|(to, _)| *to == slot).flat_map(|(_, parts)| parts) {
                shown.extend(unfold(order, moves, Some(opening)));
            }
            shown.push(slot);
        }
    }
    shown
}
