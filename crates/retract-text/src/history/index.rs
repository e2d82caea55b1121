//! Appends operations, and keeps the tables that lead from what they name back to them.

use std::ops::{Bound, RangeInclusive};

use smallvec::SmallVec;

use super::History;
use super::strokes::NO_SLOT;
use crate::local::{Aside, ChainIx, Effect, Link, Op, Operation, Ops, RunIx, Slot, Slots, count_step};
use crate::snug::Snug;

/// What has been written about one target.
#[derive(Clone, Debug, Default)]
pub(crate) struct TargetUses {
    pub levels: SmallVec<[(Op, u32); 1]>,
    /// The operations that withdraw it, or that stand while its level is odd.
    pub links: Vec<Op>,
}

/// The rules unpack the runs that wrote near an edit, which are mostly among so many before its own.
const RECENT_CHAINS: ChainIx = if cfg!(test) { 2 } else { 64 };

static UNUSED: TargetUses = TargetUses { levels: SmallVec::new_const(), links: Vec::new() };

/// Two, so that it is rare for the few names that a document has to set those of another.
fn start_bits(name: &str) -> Option<u64> {
    let &[a, b, c] = name.as_bytes().first_chunk()?;
    let hash = u32::from_le_bytes([a, b, c, 0]).wrapping_mul(0x9e37_79b9);
    Some(1 << (hash >> 26) | 1 << (hash >> 20 & 63))
}

impl History {
    /// The attributes whose names start with `prefix`, in name order, each with its place in the log.
    pub fn names_under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, u32)> {
        let may_be_any = start_bits(prefix).is_none_or(|bits| self.attribute_starts & bits == bits);
        let from =
            may_be_any.then(|| self.latest_attributes.range::<str, _>((Bound::Included(prefix), Bound::Unbounded)));
        let all = from.into_iter().flatten().map(|(name, &(_, index))| (name.as_str(), index));
        all.take_while(move |(name, _)| name.starts_with(prefix))
    }

    /// Appends an operation to a chain, and returns it with its slots. Its change must already be in the graph.
    #[inline(always)]
    pub fn push(&mut self, chain: ChainIx, operation: &Operation) -> (Op, Slots) {
        let held = &mut self.chains[chain as usize];
        let (op, start) = (Op { chain, seq: held.next_seq }, held.next_char());
        held.push(chain, operation);
        let written = Slots { chain, start, end: held.next_char() };
        self.chars += written.len() as usize;
        if !matches!(operation.effects[..], [] | [Effect::Delete(_)]) {
            operation.effects.iter().for_each(|&effect| self.index(op, effect));
        }
        (op, written)
    }

    pub fn index(&mut self, op: Op, effect: Effect) {
        self.weigh(op, effect);
        self.bind(op, effect);
        if let Effect::Level { target, .. } | Effect::Target(_, target) = effect {
            let (named, uses) = (&self.targets[target as usize], self.uses(target));
            if named.own && uses.levels.is_empty() && uses.links.is_empty() {
                self.withdrawals.entry(named.run).or_default().push(target);
            }
        }
        match effect {
            Effect::Level { .. } | Effect::Target(Link::Withdraw, _) => self.crossings.watch(op),
            Effect::Op(Link::Release, ctrl_z) if self.crossings.is_watching(ctrl_z) => self.crossings.watch(op),
            _ => {}
        }
        match effect {
            Effect::Level { target, level } => {
                let named = &self.targets[target as usize];
                if self.uses(target).levels.is_empty() && !named.own {
                    self.runs[named.run as usize].targets.push(target);
                }
                if level % 2 == 1 && !named.own && self.run(named.run).opening.role.edits_text() {
                    self.takings_back.insert(self.taking_back(op, named.run));
                }
                self.uses_mut(target).levels.push((op, level));
            }
            Effect::Target(Link::Spares | Link::Original, target) => {
                self.choices.entry(self.targets[target as usize].run).or_default().push(op);
            }
            Effect::Target(_, target) => self.uses_mut(target).links.push(op),
            Effect::Op(Link::Needs | Link::Unless, needed) => {
                let chain = &mut self.chains[needed.chain as usize];
                chain.needed_before = chain.needed_before.max(needed.seq + 1);
                self.needed.insert((needed, op));
            }
            Effect::Op(Link::Vetoes, vetoed) => self.vetoed.insert(vetoed, op),
            Effect::Op(Link::Release, released) => {
                self.chains[released.chain as usize].note_released(released.seq);
                self.released.insert(released, op);
            }
            Effect::Settles(index) => {
                self.settlements.entry(self.attributes[index as usize].0.clone()).or_default().push(op);
            }
            Effect::Attribute(index) => {
                let (rank, name) = ((self.clock(op), self.run_of(op.chain).id), &self.attributes[index as usize].0);
                self.attribute_starts |= start_bits(name).unwrap_or(0);
                let winner = self.latest_attributes.entry(name.clone()).or_insert((rank, index));
                if *winner != (rank, index) {
                    self.earlier_attributes.entry(name.clone()).or_default().push((*winner).min((rank, index)));
                    *winner = (*winner).max((rank, index));
                }
            }
            Effect::Close { .. } => {
                let closed = &mut self.runs[self.chains[op.chain as usize].run as usize].closed_ms;
                *closed = closed.iter().copied().chain(effect.closing_time()).min();
                // A listing names each run's last edit, and should not have to hash it again.
                if let Some(last_edit) = self.prev(op).map(|prev| self.lv(prev)) {
                    self.pin(last_edit);
                }
                self.chains[op.chain as usize].rest();
                if let Some(older) = op.chain.checked_sub(RECENT_CHAINS) {
                    self.chains[older as usize].rest_again();
                }
            }
            _ => {}
        }
    }

    /// Where an operation edits: the first slot that it deletes, or else the one that it writes after.
    pub fn site(&self, op: Op) -> Slot {
        let (chain, written, mut deleted) = (self.chain(op.chain), self.written(op.into()), None);
        chain.each_effect(op.seq..op.seq + 1, |_, effect| {
            if let Effect::Delete(slots) = effect {
                deleted.get_or_insert(slots.first());
            }
        });
        deleted
            .or_else(|| (!written.is_empty()).then(|| chain.origins(op.chain, written.start).left)?)
            .unwrap_or(NO_SLOT)
    }

    /// Lists a chain that has its first operation, if it forks its run.
    pub fn index_fork(&mut self, chain: ChainIx) {
        let first = Op { chain, seq: self.chain(chain).first_seq };
        self.forks.extend(self.prev(first).map(|prev| (prev, self.site(first), chain)));
    }

    /// The operations that directly follow `prev` in its run, and whose sites lie in a range.
    pub fn followers(&self, prev: Op, sites: RangeInclusive<Slot>) -> impl Iterator<Item = Op> {
        let next = Op { seq: prev.seq + 1, ..prev };
        let is_held = next.seq < self.chain(next.chain).next_seq;
        let forks = self.forks.range((prev, *sites.start(), 0)..=(prev, *sites.end(), ChainIx::MAX));
        let forks = forks.map(move |&(.., chain)| Op { chain, ..next });
        (is_held && sites.contains(&self.site(next))).then_some(next).into_iter().chain(forks)
    }

    pub fn uses(&self, target: u32) -> &TargetUses {
        self.uses.get(target as usize).unwrap_or(&UNUSED)
    }

    fn uses_mut(&mut self, target: u32) -> &mut TargetUses {
        self.uses.make_room(self.targets.len().saturating_sub(self.uses.len()));
        self.uses.resize_with(self.uses.len().max(self.targets.len()), TargetUses::default);
        &mut self.uses[target as usize]
    }

    /// The operations that need one of `ops`, or yield to its vetoes.
    #[inline]
    pub fn needing(&self, Ops { chain, start, end }: Ops) -> impl Iterator<Item = Op> {
        let [from, to] = [start, end.max(start)].map(|seq| (Op { chain, seq }, Op { chain: 0, seq: 0 }));
        (start < self.chain(chain).needed_before)
            .then(|| self.needed.range(from..to))
            .into_iter()
            .flatten()
            .map(|&(_, op)| op)
    }

    /// The operations that release one, whatever their standing.
    #[inline]
    pub fn releasing(&self, op: Op) -> impl Iterator<Item = Op> {
        self.chain(op.chain).is_ever_released(op.seq).then(|| self.released.with(op)).into_iter().flatten()
    }

    /// The same for those that veto it.
    pub fn vetoing(&self, op: Op) -> impl Iterator<Item = Op> {
        self.vetoed.with(op)
    }

    /// The vetoes that an operation yields to, whatever their standing.
    pub fn vetoes_against(&self, op: Op) -> impl Iterator<Item = Op> {
        let named = |effect: &Effect| if let Effect::Op(Link::Unless, edit) = *effect { Some(edit) } else { None };
        self.bonds(op).filter_map(named).flat_map(|edit| self.vetoing(edit))
    }

    pub fn withdrawals(&self, run: RunIx) -> &[u32] {
        self.withdrawals.get(&run).map_or(&[], Vec::as_slice)
    }

    /// The operations that hold a choice about some of a run's edits, whatever their standing.
    pub fn choices(&self, run: RunIx) -> &[Op] {
        self.choices.get(&run).map_or(&[], Vec::as_slice)
    }

    /// The operations that settled a place, whatever their standing.
    pub fn settlements(&self, place: &str) -> &[Op] {
        self.settlements.get(place).map_or(&[], SmallVec::as_slice)
    }

    /// An operation's effects, unless it only typed or erased one character.
    #[inline]
    pub fn effects(&self, op: Op) -> &[Effect] {
        self.chain(op.chain).stored_effects(op.seq)
    }

    /// Those that [bind](Effect::binds) it to others. A deletion of much-edited text has thousands of effects, and none of these.
    #[inline]
    pub fn bonds(&self, op: Op) -> impl Iterator<Item = &Effect> + Clone {
        self.chain(op.chain).effects_if_bound(op.seq).iter().inspect(|_| count_step()).filter(|effect| effect.binds())
    }

    /// Whether the rules added an operation to the edit before it.
    #[inline]
    pub fn is_aside(&self, op: Op) -> bool {
        self.effects(op).iter().take(3).any(|effect| matches!(effect, Effect::Number(Link::Aside, _)))
    }

    #[inline]
    pub fn is_claim(&self, op: Op, kind: Aside) -> bool {
        // The origins of an operation's text are stored first.
        let is_origin = |effect: &&Effect| matches!(effect, Effect::Right(_) | Effect::Number(Link::Lean, _));
        self.effects(op).iter().find(|effect| !is_origin(effect)) == Some(&kind.effect())
    }

    /// Whether neither operation's writer had seen the other.
    pub fn are_concurrent(&self, a: Op, b: Op) -> bool {
        let [a, b] = [a, b].map(|op| self.graph.change_of(self.lv(op)).end - 1);
        !self.graph.reaches(&[a.max(b)], a.min(b))
    }

    /// An order of operations that every replica agrees on, in which each comes after those that its writer had seen.
    pub fn by_age(&self, a: &Op, b: &Op) -> std::cmp::Ordering {
        let age = |op: &Op| (self.clock(*op), self.chain(op.chain).name, op.seq);
        age(a).cmp(&age(b)).then_with(|| self.fork_order(a.chain, b.chain))
    }
}
