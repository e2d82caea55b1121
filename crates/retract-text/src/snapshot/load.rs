//! Reads the columns of a snapshot, checking that every number in them names something.

use super::*;
use crate::change::Opening;
use crate::checkout::{Checkout, Form, Fragment, Restoring};
use crate::history::chain::Chain;
use crate::history::graph::Lvs;
use crate::history::strokes::{Body, NO_SLOT};
use crate::history::{Hashes, History};
use crate::local::{Effect, Link, Lv, Op, Ops, Slot, Span, Target};
use crate::snug::Snug;
use crate::{Key, RunId};

struct Loader<'a> {
    from: Columns<Reader<'a>>,
    /// In place of the column.
    long_text: Option<LongText<'a>>,
    format: u8,
    history: History,
}

fn require(holds: bool) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(DAMAGED) }
}

fn span<const OF_OPS: bool>(chain: ChainIx, start: u32, len: u32) -> Result<Span<OF_OPS>, Error> {
    Ok(Span { chain, start, end: start.checked_add(len).filter(|_| len > 0).ok_or(DAMAGED)? })
}

fn holds<const OF_OPS: bool>(history: &History, span: Span<OF_OPS>) -> bool {
    let numbers = history.chains.get(span.chain as usize).map(|chain| chain.numbers::<OF_OPS>());
    numbers.is_some_and(|numbers| numbers.start <= span.start && span.start < span.end && span.end <= numbers.end)
}

fn holds_op(history: &History, op: Op) -> bool {
    op.seq < u32::MAX && holds(history, Ops::from(op))
}

pub(super) fn document<'a>(
    from: Columns<Reader<'a>>,
    long_text: Option<LongText<'a>>,
    format: u8,
) -> Result<Document, Error> {
    let mut loader = Loader { from, long_text, format, history: History::default() };
    loader.tables()?;
    let chains = loader.from.tables.count()?;
    loader.history.chains.reserve_loaded(chains);
    for own in 0..chains {
        loader.chain(own as ChainIx)?;
    }
    loader.long_text.take().map_or(Ok(()), LongText::end)?;
    loader.graph()?;
    loader.hashes()?;
    let fragments = loader.fragments()?;
    require(loader.from.each().iter().all(|(_, column)| column.is_empty()))?;
    let mut history = loader.history;
    let present = index(&mut history, fragments)?;
    history.chains.iter_mut().for_each(Chain::rest);
    Ok(Document { history, present, ..Document::default() })
}

impl Loader<'_> {
    fn tables(&mut self) -> Result<(), Error> {
        let (history, from) = (&mut self.history, &mut self.from.tables);
        let runs = from.count()?;
        history.runs.reserve_loaded(runs);
        for _ in 0..runs {
            let format = if self.format == 1 { 1 } else { from.byte()? };
            require((1..=crate::change::FORMAT).contains(&format))?;
            history
                .add_run(RunId(u64::from_be_bytes(self.from.hashes.array()?)), Box::new(Opening::read(from, format)?));
        }
        let targets = from.count()?;
        history.reserve_targets(targets);
        for index in 0..targets {
            let (run, own) = (from.u32()?, from.byte()? != 0);
            let edits =
                (0..from.count()?).map(|_| span(from.u32()?, from.u32()?, from.u32()?)).collect::<Result<_, _>>()?;
            require(
                (run as usize) < history.runs.len() && history.intern(Target { run, edits, own }) as usize == index,
            )?;
        }
        for _ in 0..from.count()? {
            history.attributes.push((from.text()?.into(), from.text()?.into()));
        }
        Ok(())
    }

    fn chain(&mut self, own: ChainIx) -> Result<(), Error> {
        let (history, from) = (&mut self.history, &mut self.from.tables);
        let (run, seq) = (undo_delta(from.u32()?, own), from.u32()?);
        let prev = if seq > 0 { Some(Op { chain: from.u32()?, seq: seq - 1 }) } else { None };
        let opens = history.runs.get(run as usize).ok_or(DAMAGED)?.chains.is_empty();
        require(prev.map_or(opens, |prev| holds_op(history, prev) && history.chain(prev.chain).run == run))?;
        let (first_char, operations) = (from.u32()?, from.u32()?);
        let text = match &mut self.long_text {
            Some(long_text) => long_text.next_chain()?,
            None => self.from.text.text()?,
        };
        let fits = |first: u32, more: usize| first as usize + more < u32::MAX as usize;
        require(fits(seq, operations as usize) && fits(first_char, text.len()))?;
        history.add_chain(run, prev, first_char);
        let chain = &mut history.chains[own as usize];
        chain.load(text, seq + operations, self.from.strokes.bytes()?);
        history.chars += chain.text.len();
        Ok(())
    }

    fn graph(&mut self) -> Result<(), Error> {
        let (History { chains, graph, .. }, from) = (&mut self.history, &mut self.from.segments);
        let mut next_seqs: Vec<u32> = chains.iter().map(|chain| chain.first_seq).collect();
        let (mut chain, count) = (0, from.count()?);
        graph.segments.reserve_loaded(count);
        for _ in 0..count {
            chain = undo_delta(from.u32()?, chain);
            let (packed, seq) = (from.u32()?, next_seqs.get_mut(chain as usize).ok_or(DAMAGED)?);
            let parents =
                (0..from.count()?).map(|_| graph.len.checked_sub(from.u32()?.saturating_add(1)).ok_or(DAMAGED));
            let (parents, len) = (parents.collect::<Result<Lvs, Error>>()?, packed >> 1);
            require(
                len > 0
                    && len <= chains[chain as usize].next_seq - *seq
                    && graph.len.checked_add(len).is_some_and(|end| end < 1 << 31),
            )?;
            let segment = graph.push_segment(Op { chain, seq: *seq }, len, packed & 1 != 0, &parents);
            chains[chain as usize].add_segment(graph, segment);
            *seq += len;
        }
        let (mut end, mut segment): (Lv, _) = (0, 0);
        while !from.is_empty() {
            let packed = from.u32()?;
            let len = (packed & 3).saturating_add(2).saturating_add(if packed & 3 == 3 { from.u32()? } else { 0 });
            let start = end.saturating_add(packed >> 2);
            end = start.saturating_add(len);
            require(graph.join_loaded(start..end, &mut segment))?;
        }
        require(chains.iter().map(|chain| chain.next_seq).eq(next_seqs))
    }

    fn hashes(&mut self) -> Result<(), Error> {
        let (history, Columns { tables, hashes, .. }) = (&mut self.history, &mut self.from);
        let operations = history.graph.len;
        let mut places = || {
            let mut last: Lv = 0;
            let count = tables.count()?;
            let next = |_| {
                last = last.saturating_add(tables.u32()?);
                require(last < operations).map(|()| last)
            };
            (0..count).map(next).collect::<Result<Vec<Lv>, Error>>()
        };
        let (pinned, keyed, verbatim) = (places()?, places()?, places()?);
        history.hashes = Hashes::loaded(operations);
        history.reconciling = crate::rules::Reconciling::loaded(operations);
        for lv in pinned {
            history.hashes.keep(lv, hashes.array()?);
        }
        for lv in keyed {
            history.add_key(lv, Key { name: hashes.array()?, content: hashes.array()? });
        }
        for lv in verbatim {
            history.verbatim.insert(lv, hashes.bytes()?.into());
        }
        Ok(())
    }

    fn fragments(&mut self) -> Result<Vec<Fragment>, Error> {
        let (from, is_format_1) = (&mut self.from, self.format == 1);
        // Format 1 counts its marks first.
        let count =
            from.tables.u32().and_then(|count| if is_format_1 { from.tables.u32() } else { Ok(count) })? as usize;
        require(count <= from.fragment_kinds.len())?;
        let (mut fragments, mut near) = (Vec::with_capacity(count), vec![0; self.history.chains.len()]);
        let mut ends = Ends::default();
        for _ in 0..count {
            let (meta, place, chain_delta) = if is_format_1 {
                // Its lowest bit says whether it has marks, and there is only text.
                let packed = from.fragment_kinds.varint()?;
                (packed as u32 >> 1 & 7, Ends::KEPT, (packed >> 4) as u32)
            } else {
                let kind = from.fragment_kinds.byte()?;
                let place = usize::from(kind >> Fragment::FLAG_BITS);
                let chain_delta = if place > Ends::KEPT { from.fragment_starts.u32()? } else { 0 };
                (u32::from(kind) & ((1 << Fragment::FLAG_BITS) - 1), place, chain_delta)
            };
            let known = ends.0.get(place);
            let chain = known.map_or_else(|| undo_delta(chain_delta, ends.0[0].0), |end| end.0);
            let near = near.get_mut(chain as usize).ok_or(DAMAGED)?;
            let start = if let Some(end) = known { end.1 } else { undo_delta(from.fragment_starts.u32()?, *near) };
            let mut fragment = Fragment { slots: span(chain, start, 1)?, meta };
            if fragment.form() == Form::Text {
                fragment.slots = span(chain, start, from.fragment_lengths.u32()?)?;
            }
            *near = fragment.slots.end;
            ends.note(place, fragment.slots);
            fragments.push(fragment);
        }
        Ok(fragments)
    }
}

/// Checks what a chain's strokes refer to, and gives the effects that the document keeps track of.
fn check_chain(history: &History, own: ChainIx) -> Result<Vec<(Op, Effect)>, Error> {
    let chain = history.chain(own);
    let effects = &chain.unpack()?.effects;
    let first_char = chain.parent.map_or(0, |parent| history.chain(parent).chars_before(chain.first_seq));
    let origin = |slot: Slot| slot == NO_SLOT || (slot.n < u32::MAX && holds(history, Slots::from(slot)));
    let (mut sound, mut tracked) = (chain.first_char == first_char, Vec::new());
    chain.each_stroke(chain.numbers::<true>(), |stroke, ops| {
        sound &= match stroke.body {
            Body::Insert { left, right, .. } | Body::Soft { left, right, .. } => origin(left) && origin(right),
            Body::General { left, start, end, .. } => {
                let marks = |effect: &&Effect| {
                    matches!(
                        effect,
                        Effect::Delete(_)
                            | Effect::Cover(_)
                            | Effect::Keep(_)
                            | Effect::Excuse(_)
                            | Effect::Right(_)
                            | Effect::Number(..)
                            | Effect::Op(Link::Judges, _)
                    )
                };
                let others = effects[start as usize..end as usize].iter().filter(|effect| !marks(effect));
                tracked.extend(others.map(|effect| (Op { chain: own, seq: stroke.seq }, *effect)));
                origin(left)
            }
            Body::Erase { forward, first, .. } => {
                let reach = ops.end - ops.start - 1;
                first != NO_SLOT
                    && origin(first)
                    && origin(Slot { n: if forward { first.n + reach } else { first.n - reach }, ..first })
            }
        }
    });
    sound &= effects.iter().all(|effect| match *effect {
        Effect::Delete(slots) | Effect::Cover(slots) | Effect::Keep(slots) => holds(history, slots),
        Effect::Right(slot) => origin(slot),
        Effect::Slot(_, slot) => slot != NO_SLOT && origin(slot),
        Effect::Inherit(op) | Effect::Excuse(op) | Effect::Op(_, op) => holds_op(history, op),
        Effect::Level { target, .. } | Effect::Target(_, target) => (target as usize) < history.targets.len(),
        Effect::Attribute(index) | Effect::Settles(index) => (index as usize) < history.attributes.len(),
        Effect::Close { .. } | Effect::Number(..) => true,
    });
    require(sound).map(|()| tracked)
}

/// Whether an effect links its operation only to older ones. Otherwise a standing could depend on itself.
fn names_older(history: &History, op: Op, effect: Effect) -> bool {
    let is_older =
        |other: Op| if other.chain == op.chain { other.seq < op.seq } else { history.lv(other) < history.lv(op) };
    match effect {
        Effect::Inherit(other) | Effect::Op(_, other) => is_older(other),
        Effect::Target(_, target) => {
            history.targets[target as usize].edits.iter().all(|ops| is_older(Op { chain: ops.chain, seq: ops.end - 1 }))
        }
        _ => true,
    }
}

/// Checks every chain, fills the history's tables, and gives its present. Each chain is unpacked in turn.
fn index(history: &mut History, fragments: Vec<Fragment>) -> Result<Checkout, Error> {
    require(history.runs.iter().all(|run| !run.chains.is_empty()))?;
    require(history.targets.iter().flat_map(|target| &target.edits).all(|&ops| holds(history, ops)))?;
    let (mut present, mut closes) = (Restoring::new(history, fragments).ok_or(DAMAGED)?, Vec::new());
    for own in 0..history.chains.len() as ChainIx {
        let mut is_read_again = false;
        for (op, effect) in check_chain(history, own)? {
            require(names_older(history, op, effect))?;
            // A choice is in a run of one change.
            require(!matches!(effect, Effect::Target(Link::Original, _)) || history.chain(own).first_seq == 0)?;
            match effect {
                Effect::Close { .. } => closes.push((op, effect)),
                _ => history.index(op, effect),
            }
            is_read_again |= matches!(effect, Effect::Target(..) | Effect::Slot(..));
        }
        history.index_fork(own);
        present.add_chain(history, own).ok_or(DAMAGED)?;
        if !is_read_again {
            history.chains[own as usize].rest();
        }
    }
    let present = present.finish(history).ok_or(DAMAGED)?;
    // A close may hash a block, which takes every chain in it.
    closes.into_iter().for_each(|(op, close)| history.index(op, close));
    Ok(present)
}
