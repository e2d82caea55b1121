//! Turns this replica's small integers into the names that a change carries, and back.
//!
//! A change names a character or an operation by its run and its number there. Where the run forked, several of the
//! change's ancestors may have that number. Every replica sees the same ones, and ranks them alike: the one on the
//! change's own path first, then by the hashes of the changes at which their paths part.

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::{Cuts, History, cut_of};
use crate::change::{Ref, RefSpan, WireEffect, WireOp, WireTarget};
use crate::checkout::holds_others;
use crate::local::{ChainIx, Effect, Link, Lv, Op, Operation, Ops, Origins, RunIx, Slot, Slots, Span, Target};
use crate::{Error, RunId};

const DANGLING: Error = Error::Malformed("a change names something that its ancestors do not hold");

const MISPLACED: Error = Error::Malformed("an operation has an effect that does not fit it");

/// Where a change stands in its run while its operations are read or written.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Path {
    pub run: RunIx,
    /// The chain that takes the change. It may be the next one to be added.
    pub chain: ChainIx,
    pub prev: Option<Op>,
    first_char: u32,
    /// The numbers of the next operation and the next character.
    pub seq: u32,
    pub n: u32,
}

impl Path {
    pub fn opening(history: &History) -> Self {
        let (run, chain) = (history.runs.len() as RunIx, history.chains.len() as ChainIx);
        Self { run, chain, prev: None, first_char: 0, seq: 0, n: 0 }
    }

    #[inline]
    pub fn after(history: &History, prev: Op) -> Self {
        let (held, seq) = (history.chain(prev.chain), prev.seq + 1);
        let chain = if held.next_seq == seq { prev.chain } else { history.chains.len() as ChainIx };
        let n = held.chars_before(seq);
        Self { run: held.run, chain, prev: Some(prev), first_char: n, seq, n }
    }

    /// Whether another change already follows `prev`.
    #[inline]
    pub fn forks(&self) -> bool {
        self.prev.is_some_and(|prev| prev.chain != self.chain)
    }

    #[inline]
    pub fn advance(&mut self, text: &str) {
        self.seq += 1;
        self.n += if text.len() <= 1 { text.len() } else { text.chars().count() } as u32;
    }

    fn first<const OF_OPS: bool>(&self) -> u32 {
        if OF_OPS { self.prev.map_or(0, |prev| prev.seq + 1) } else { self.first_char }
    }

    /// Which of those that hold number `n` of its run `chain` is. `cuts` are those of the change's parents.
    fn rank<const OF_OPS: bool>(&self, history: &History, cuts: &[Op], chain: ChainIx, n: u32) -> u32 {
        let run = history.chain(chain).run;
        let own = self.holder::<OF_OPS>(history, run, n);
        if own == Some(chain) {
            return 0;
        }
        let rivals = history.rivals::<OF_OPS>(run, n, own, |chain| cut_of(cuts, chain));
        let place = rivals.iter().position(|&rival| rival == chain).expect("a writer names only what it holds");
        place as u32 + u32::from(own.is_some())
    }

    /// The chain that holds number `n` of `run` on this path.
    #[inline]
    fn holder<const OF_OPS: bool>(&self, history: &History, run: RunIx, n: u32) -> Option<ChainIx> {
        if run != self.run || n >= if OF_OPS { self.seq } else { self.n } {
            None
        } else if n >= self.first::<OF_OPS>() {
            Some(self.chain)
        } else {
            Some(history.holder::<OF_OPS>(self.prev?.chain, n))
        }
    }
}

impl History {
    /// Orders two chains of a run that hold the same number.
    pub fn fork_order(&self, a: ChainIx, b: ChainIx) -> Ordering {
        // A parent's index is lower than its child's, so stepping up the higher one finds where they part.
        let (mut ends, mut left_by) = ([a, b], [None::<Op>; 2]);
        while ends[0] != ends[1] {
            let side = usize::from(ends[1] > ends[0]);
            let chain = self.chain(ends[side]);
            left_by[side] = Some(Op { chain: ends[side], seq: chain.first_seq });
            ends[side] = chain.parent.expect("chains of one run share its first");
        }
        let Some(seq) = left_by.iter().flatten().map(|op| op.seq).min() else { return Ordering::Equal };
        let [a, b] = left_by.map(|op| op.filter(|op| op.seq == seq).unwrap_or(Op { chain: ends[0], seq }));
        self.id(self.lv(a)).hash.cmp(&self.id(self.lv(b)).hash)
    }

    /// The chains off `own` that hold number `n` of `run` before their cut, in rank order.
    fn rivals<const OF_OPS: bool>(
        &self,
        run: RunIx,
        n: u32,
        own: Option<ChainIx>,
        cut: impl Fn(ChainIx) -> u32,
    ) -> SmallVec<[ChainIx; 2]> {
        let claims = |&chain: &ChainIx| Some(chain) != own && self.chain(chain).numbers::<OF_OPS>().contains(&n);
        let mut chains: SmallVec<[ChainIx; 2]> = self.run(run).chains.iter().copied().filter(claims).collect();
        if chains.len() > 1 {
            chains
                .retain(|&mut chain| n < if OF_OPS { cut(chain) } else { self.chain(chain).chars_before(cut(chain)) });
            chains.sort_by(|&a, &b| self.fork_order(a, b));
        }
        chains
    }
}

/// Names what an operation refers to.
pub(crate) struct Namer<'a> {
    history: &'a History,
    run: RunIx,
    /// Set while a change is written. A held change is known to be regular.
    path: Option<&'a Path>,
    /// What lies beyond its parents.
    cuts: &'a [Op],
    /// A name needed a rank, or a span crossed chains.
    pub irregular: bool,
}

impl<'a> Namer<'a> {
    pub fn regular(history: &'a History, run: RunIx) -> Self {
        Self { history, run, path: None, cuts: &[], irregular: false }
    }

    pub fn writing(history: &'a History, path: &'a Path, cuts: &'a [Op]) -> Self {
        Self { history, run: path.run, path: Some(path), cuts, irregular: false }
    }

    #[inline(always)]
    fn name<const OF_OPS: bool>(&mut self, chain: ChainIx, n: u32) -> Ref {
        let history = self.history;
        let held = history.chain(chain);
        let contested = |path: &&Path| held.forked || (held.run == self.run && chain != path.chain);
        let rank = self.path.filter(contested).map_or(0, |path| path.rank::<OF_OPS>(history, self.cuts, chain, n));
        self.irregular |= rank > 0;
        Ref { run: (held.run != self.run).then_some(held.name), n, rank }
    }

    pub fn op(&mut self, op: Op) -> Ref {
        self.name::<true>(op.chain, op.seq)
    }

    /// Names `span` and, while writing, as many of the spans after it as carry on from it. Returns how many it took.
    fn span<const OF_OPS: bool>(
        &mut self,
        span: Span<OF_OPS>,
        after: impl Iterator<Item = Span<OF_OPS>>,
    ) -> (RefSpan, usize) {
        let (mut last, mut taken) = (span, 1);
        for next in after.take_while(|_| self.path.is_some()) {
            if !self.history.follows(last, next) {
                break;
            }
            (last, taken) = (next, taken + 1);
        }
        self.irregular |= taken > 1;
        (RefSpan { last: self.name::<OF_OPS>(last.chain, last.end - 1), len: last.end - span.start }, taken)
    }

    #[inline(always)]
    pub fn operation<'b>(&mut self, op: &'b Operation) -> WireOp<'b>
    where
        'a: 'b,
    {
        let Origins { left, right, replaces, lean } = op.origins;
        let left = left.map(|slot| self.name::<false>(slot.chain, slot.n));
        let right = right.map(|slot| self.name::<false>(slot.chain, slot.n));
        let mut wire =
            WireOp { text: &op.text, left, right, replaces, continues: op.continues, effects: SmallVec::new() };
        if lean > 0 {
            wire.effects.push(WireEffect::Number(Link::Lean, lean.into()));
        }
        let mut rest = &op.effects[..];
        while !rest.is_empty() {
            let (effect, taken) = self.effect(rest);
            wire.effects.push(effect);
            rest = &rest[taken..];
        }
        wire
    }

    /// Names the first of some effects, and says how many of them that took.
    fn effect(&mut self, effects: &[Effect]) -> (WireEffect<'a>, usize) {
        let excused = |index: usize| matches!(effects.get(index + 1), Some(Effect::Excuse(_)));
        let alike = (1..effects.len()).map_while(|index| match (effects[0], effects[index]) {
            (Effect::Delete(_), Effect::Delete(next)) | (Effect::Cover(_), Effect::Cover(next)) => Some(next),
            (Effect::Keep(_), Effect::Keep(next)) if !excused(index) => Some(next),
            _ => None,
        });
        let (slots, wrap): (Slots, fn(RefSpan) -> WireEffect<'a>) = match effects[0] {
            Effect::Delete(slots) => (slots, WireEffect::Delete),
            Effect::Cover(slots) => (slots, WireEffect::Cover),
            Effect::Keep(slots) => (slots, WireEffect::Keep),
            Effect::Inherit(op) => return (WireEffect::Inherit(self.op(op)), 1),
            Effect::Excuse(op) => return (WireEffect::Excuse(self.op(op)), 1),
            Effect::Level { target, level } => return (self.level(target, level), 1),
            Effect::Attribute(index) => {
                let (name, value) = &self.history.attributes[index as usize];
                return (WireEffect::Attribute(name, value), 1);
            }
            Effect::Settles(index) => {
                let (place, action) = &self.history.attributes[index as usize];
                return (WireEffect::Settles(place, action), 1);
            }
            Effect::Op(link, op) => return (WireEffect::Op(link, self.op(op)), 1),
            Effect::Slot(link, slot) => return (WireEffect::Slot(link, self.name::<false>(slot.chain, slot.n)), 1),
            Effect::Target(link, target) => return (WireEffect::Target(link, self.target(target)), 1),
            Effect::Number(link, number) => return (WireEffect::Number(link, number), 1),
            close => return (WireEffect::Close(close.closing_time().expect("operations carry no `Right`")), 1),
        };
        let (span, taken) = self.span(slots, alike);
        (wrap(span), taken)
    }

    fn level(&mut self, target: u32, level: u32) -> WireEffect<'a> {
        match self.target(target) {
            WireTarget::Run(run) => WireEffect::RunLevel(run, level),
            WireTarget::Edits(spans) => WireEffect::EditsLevel(spans, self.history.targets[target as usize].own, level),
        }
    }

    fn target(&mut self, target: u32) -> WireTarget {
        let target = &self.history.targets[target as usize];
        if target.edits.is_empty() {
            return WireTarget::Run(self.history.run(target.run).id);
        }
        let mut edits = in_held_order(self.history, self.run, &target.edits);
        let is_format_1 = self.history.runs.get(self.run as usize).is_some_and(|run| run.opening.format == 1);
        if self.path.is_some() && edits.len() > 1 && !is_format_1 {
            let held = std::mem::replace(&mut edits, in_agreed_order(self.history, &target.edits));
            self.irregular |= held != edits;
        }
        let (mut spans, mut rest) = (Vec::new(), &edits[..]);
        while let [first, after @ ..] = rest {
            let (span, taken) = self.span(*first, after.iter().copied());
            spans.push(span);
            rest = &rest[taken..];
        }
        WireTarget::Edits(spans)
    }
}

/// A target's edits in an order that does not depend on how this replica has cut and numbered their run's chains. Each
/// stretch between two forks comes whole, and those that start at one number come in the order of their forks.
fn in_agreed_order(history: &History, edits: &[Ops]) -> SmallVec<[Ops; 1]> {
    let before = |ops: &Ops| history.prev(Op { chain: ops.chain, seq: ops.start });
    let forks: BTreeSet<Op> = edits.iter().filter_map(before).collect();
    let mut pieces = Vec::new();
    for &Ops { chain, mut start, end } in edits {
        let inside = forks.range(Op { chain, seq: start }..Op { chain, seq: end - 1 }).map(|fork| fork.seq + 1);
        pieces.extend(inside.chain([end]).map(|end| Ops { chain, start: std::mem::replace(&mut start, end), end }));
    }
    let mut after = BTreeMap::<Option<Op>, Vec<Ops>>::new();
    pieces.iter().for_each(|piece| after.entry(before(piece)).or_default().push(*piece));
    let next = |ops: &Ops| match after.get(&Some(Op { chain: ops.chain, seq: ops.end - 1 }))?[..] {
        [only] => Some(only),
        _ => None,
    };
    let later: BTreeSet<Ops> = pieces.iter().filter_map(next).collect();
    pieces.retain(|piece| !later.contains(piece));
    pieces.sort_by(|a, b| a.start.cmp(&b.start).then_with(|| history.fork_order(a.chain, b.chain)));
    pieces.into_iter().flat_map(|first| std::iter::successors(Some(first), next)).collect()
}

/// A target's edits as a regular change of `run` lists them, which is by this replica's numbering of chains.
fn in_held_order(history: &History, run: RunIx, edits: &[Ops]) -> SmallVec<[Ops; 1]> {
    let mut edits = SmallVec::<[Ops; 1]>::from_slice(edits);
    if history.runs.get(run as usize).is_some_and(|run| run.opening.format > 1 && run.opening.role.edits_text()) {
        edits.sort_by_key(|ops| ops.start);
    }
    edits
}

/// Finds what a received operation refers to.
pub(crate) struct Resolver<'a> {
    history: &'a mut History,
    pub path: Path,
    parents: &'a [Lv],
    cuts: OnceCell<Cuts>,
    edits_text: bool,
    /// The change's bytes would not follow from its operations.
    pub irregular: bool,
}

impl Operation<'_> {
    /// Whether it could make a standing depend on itself, if it is no edit. No replica takes such a change.
    pub(crate) fn is_circular(&self) -> bool {
        let has = |test: fn(&Effect) -> bool| self.effects.iter().any(test);
        has(|it| matches!(it, Effect::Op(Link::Unless | Link::Vetoes, _)))
            || has(holds_others)
                && has(|it| matches!(it, Effect::Op(Link::Needs, _) | Effect::Target(Link::Original, _)))
    }
}

impl<'a> Resolver<'a> {
    pub fn new(history: &'a mut History, path: Path, parents: &'a [Lv], edits_text: bool) -> Self {
        Self { history, path, parents, cuts: OnceCell::new(), edits_text, irregular: false }
    }

    fn run(&self, name: Ref) -> Result<RunIx, Error> {
        name.run.map_or(Ok(self.path.run), |run| self.history.find_run(run).map_err(|_| DANGLING))
    }

    #[inline(always)]
    fn chain<const OF_OPS: bool>(&mut self, name: Ref) -> Result<ChainIx, Error> {
        let chain = name.run.map_or(Some(self.path.chain), |run| self.history.first_chain(run));
        let held = chain.and_then(|chain| self.history.chains.get(chain as usize));
        let sole = held.is_some_and(|held| !held.forked && held.numbers::<OF_OPS>().contains(&name.n));
        chain.filter(|_| sole && name.rank == 0).map_or_else(|| self.ranked_chain::<OF_OPS>(name), Ok)
    }

    fn ranked_chain<const OF_OPS: bool>(&mut self, name: Ref) -> Result<ChainIx, Error> {
        let (history, run) = (&*self.history, self.run(name)?);
        self.irregular |= name.rank > 0;
        let own = self.path.holder::<OF_OPS>(history, run, name.n);
        if let (Some(own), 0) = (own, name.rank) {
            return Ok(own);
        }
        let cut = |chain| cut_of(self.cuts.get_or_init(|| history.cuts(self.parents)), chain);
        let rivals = history.rivals::<OF_OPS>(run, name.n, own, cut);
        rivals.get((name.rank - u32::from(own.is_some())) as usize).copied().ok_or(DANGLING)
    }

    #[inline(always)]
    fn slot(&mut self, name: Option<Ref>) -> Result<Option<Slot>, Error> {
        name.map(|name| Ok(Slot { chain: self.chain::<false>(name)?, n: name.n })).transpose()
    }

    fn op(&mut self, name: Ref) -> Result<Op, Error> {
        Ok(Op { chain: self.chain::<true>(name)?, seq: name.n })
    }

    /// A span's part in each chain that it crosses, in order.
    fn span<const OF_OPS: bool>(&mut self, span: RefSpan) -> Result<SmallVec<[Span<OF_OPS>; 1]>, Error> {
        let mut chain = self.chain::<OF_OPS>(span.last)?;
        let (start, mut end) = (span.last.n + 1 - span.len, span.last.n + 1);
        let mut parts = SmallVec::new();
        loop {
            let (first, parent) = match self.history.chains.get(chain as usize) {
                Some(held) => (held.numbers::<OF_OPS>().start, held.parent),
                None => (self.path.first::<OF_OPS>(), self.path.prev.map(|prev| prev.chain)),
            };
            if first < end {
                parts.push(Span { chain, start: start.max(first), end });
            }
            if first <= start {
                parts.reverse();
                return Ok(parts);
            }
            self.irregular = true;
            (chain, end) = (parent.ok_or(DANGLING)?, first);
        }
    }

    /// Resolves the change's next operation.
    #[inline(always)]
    pub fn operation<'b>(&mut self, wire: &WireOp<'b>) -> Result<Operation<'b>, Error> {
        let (left, right) = (self.slot(wire.left)?, self.slot(wire.right)?);
        let origins = Origins { left, right, replaces: wire.replaces, lean: 0 };
        let mut op = Operation { text: wire.text.into(), origins, continues: wire.continues, effects: SmallVec::new() };
        for (index, effect) in wire.effects.iter().enumerate() {
            match effect {
                WireEffect::Delete(span) => op.effects.extend(self.span(*span)?.into_iter().map(Effect::Delete)),
                WireEffect::Cover(span) => op.effects.extend(self.span(*span)?.into_iter().map(Effect::Cover)),
                WireEffect::Keep(span) => self.keep(*span, &wire.effects[index + 1..], &mut op)?,
                WireEffect::Inherit(name) => op.effects.push(Effect::Inherit(self.op(*name)?)),
                WireEffect::Excuse(_) => {}
                WireEffect::RunLevel(run, level) => {
                    op.effects.push(Effect::Level { target: self.run_target(*run)?, level: *level });
                }
                WireEffect::EditsLevel(spans, own, level) => {
                    op.effects.push(Effect::Level { target: self.edits_target(spans, *own)?, level: *level });
                }
                WireEffect::Attribute(name, value) => op.effects.push(Effect::Attribute(self.history.log(name, value))),
                WireEffect::Settles(place, action) => op.effects.push(Effect::Settles(self.history.log(place, action))),
                WireEffect::Number(Link::Lean, lean @ 1..=0xffff) if index == 0 && !wire.text.is_empty() => {
                    op.origins.lean = *lean as u16;
                }
                WireEffect::Unknown { shows: true } => return Err(Error::NeedsUpgrade),
                WireEffect::Unknown { shows: false } => self.irregular = true,
                linked @ (WireEffect::Op(..)
                | WireEffect::Slot(..)
                | WireEffect::Target(..)
                | WireEffect::Number(..)) => {
                    op.effects.push(self.link(linked, wire)?);
                }
                WireEffect::Close(time_ms) => op.effects.push(Effect::close(*time_ms)),
            }
        }
        if !self.edits_text && op.is_circular() {
            return Err(MISPLACED);
        }
        self.path.advance(wire.text);
        Ok(op)
    }

    /// Refuses a link to the wrong kind of thing, or a soft space of another character.
    fn link(&mut self, effect: &WireEffect, of: &WireOp) -> Result<Effect, Error> {
        Ok(match *effect {
            WireEffect::Op(link, name) => Effect::Op(link, self.op(name)?),
            WireEffect::Slot(link, name) => Effect::Slot(link, Slot { chain: self.chain::<false>(name)?, n: name.n }),
            WireEffect::Target(Link::While, WireTarget::Run(run)) => Effect::Target(Link::While, self.run_target(run)?),
            WireEffect::Target(link, WireTarget::Edits(ref spans)) => {
                Effect::Target(link, self.edits_target(spans, matches!(link, Link::Withdraw | Link::Restates))?)
            }
            WireEffect::Number(Link::Soft, edges @ 1..=3)
                if (edges & 1 == 0 || of.text.starts_with(' ')) && (edges & 2 == 0 || of.text.ends_with(' ')) =>
            {
                Effect::Number(Link::Soft, edges)
            }
            WireEffect::Number(Link::Marker, 0) if of.text.len() == 1 => Effect::Number(Link::Marker, 0),
            WireEffect::Number(link @ (Link::Aside | Link::Adjusted | Link::NextLine), number) => {
                Effect::Number(link, number)
            }
            _ => return Err(MISPLACED),
        })
    }

    fn run_target(&mut self, run: RunId) -> Result<u32, Error> {
        let run = self.history.find_run(run).ok().filter(|_| !self.edits_text).ok_or(DANGLING)?;
        Ok(self.history.intern(Target { run, edits: SmallVec::new(), own: false }))
    }

    /// A keep with the excuses that follow it, which hold for its part in each chain.
    fn keep(&mut self, span: RefSpan, after: &[WireEffect], op: &mut Operation) -> Result<(), Error> {
        for part in self.span(span)? {
            op.effects.push(Effect::Keep(part));
            for effect in after {
                let WireEffect::Excuse(name) = effect else { break };
                op.effects.push(Effect::Excuse(self.op(*name)?));
            }
        }
        Ok(())
    }

    fn edits_target(&mut self, spans: &[RefSpan], own: bool) -> Result<u32, Error> {
        if self.edits_text && !own {
            return Err(Error::Malformed("a run of edits cannot hold a revert"));
        }
        let mut named: Vec<Ops> = Vec::new();
        for span in spans {
            named.extend(self.span(*span)?);
        }
        let edits = Ops::normalize(named.iter().copied());
        self.irregular |= in_held_order(self.history, self.path.run, &edits)[..] != named[..];
        let target = Target { run: self.run(spans[0].last)?, edits, own };
        Ok(self.history.intern(target))
    }
}
