//! Reads the columns of a snapshot, checking that every number in them names something.

use super::*;
use crate::change::Opening;
use crate::document::RunState;
use crate::history::chain::{Body, NO_SLOT, Stroke};
use crate::history::graph::Lvs;
use crate::history::{Hashes, History};
use crate::local::{ChainIx, Effect, Lv, Op, Ops, Slot, Slots, Span, Target};
use crate::state::{Fragment, Mark, MarkKind, Tree};
use crate::{Key, RunId};

struct Loader<'a> {
    from: Columns<Reader<'a>>,
    document: Document,
    near: Vec<u32>,
    last_chain: ChainIx,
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

pub(super) fn document(from: Columns<Reader>) -> Result<Document, Error> {
    let mut loader = Loader { from, document: Document::new(), near: Vec::new(), last_chain: 0 };
    loader.tables()?;
    loader.near = vec![0; loader.from.tables.count()?];
    for own in 0..loader.near.len() {
        loader.chain(own as ChainIx)?;
    }
    loader.graph()?;
    loader.hashes()?;
    loader.marks()?;
    loader.fragments()?;
    require(loader.from.each().iter().all(|column| column.is_empty()))?;
    check_names(&loader.document.history)?;
    derive_state(&mut loader.document);
    Ok(loader.document)
}

impl Loader<'_> {
    fn tables(&mut self) -> Result<(), Error> {
        let (history, from) = (&mut self.document.history, &mut self.from.tables);
        for _ in 0..from.count()? {
            history.add_run(RunId(u64::from_be_bytes(self.from.hashes.array()?)), Opening::read(from)?);
            self.document.runs.push(RunState::default());
        }
        for index in 0..from.count()? {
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
        let (history, from) = (&mut self.document.history, &mut self.from.tables);
        let (run, mut seq) = (undo_delta(from.u32()?, own), from.u32()?);
        let prev = if seq > 0 { Some(Op { chain: from.u32()?, seq: seq - 1 }) } else { None };
        let opens = history.runs.get(run as usize).ok_or(DAMAGED)?.chains.is_empty();
        require(prev.map_or(opens, |prev| holds_op(history, prev) && history.chain(prev.chain).run == run))?;
        history.add_chain(run, prev);
        let (count, mut n) = (from.u32()? as usize, history.chain(own).first_char);
        require(count > 0 && count <= self.from.stroke_kinds.len())?;
        let (mut strokes, mut effects) = (Vec::with_capacity(count), Vec::new());
        for _ in 0..count {
            self.near[own as usize] = n;
            let (body, ops, chars) = self.stroke(own, &mut effects)?;
            strokes.push(Stroke { seq, n, body });
            (seq, n) = seq.checked_add(ops).zip(n.checked_add(chars)).ok_or(DAMAGED)?;
        }
        let chain = &mut self.document.history.chains[own as usize];
        chain.text.push_str(self.from.text.text()?);
        (chain.strokes, chain.effects, chain.next_seq) = (strokes, effects, seq);
        chain.shrink_to_fit();
        self.document.history.chars += chain.text.len();
        require((n - chain.first_char) as usize == chain.text.len() && seq < u32::MAX && n < u32::MAX)
    }

    /// A stroke, and how many operations and characters it holds.
    #[inline]
    fn stroke(&mut self, own: ChainIx, effects: &mut Vec<Effect>) -> Result<(Body, u32, u32), Error> {
        let (flags, len) = (self.from.stroke_kinds.byte()?, self.from.stroke_lengths.u32()?);
        let has = |flag| flags & flag != 0;
        let (continues, replaces) = (has(CONTINUES), has(REPLACES));
        let left = if has(HAS_LEFT) { self.slot(own)? } else { NO_SLOT };
        let right = match (has(HAS_RIGHT), has(RIGHT_IS_NEXT)) {
            (false, _) => NO_SLOT,
            (true, false) => self.slot(own)?,
            (true, true) => Slot { n: left.n.wrapping_add(1), ..left },
        };
        require(len > 0 || flags & 3 == GENERAL)?;
        Ok(match flags & 3 {
            TYPING => (Body::Insert { typing: true, continues, replaces, left, right }, len, len),
            PASTE => (Body::Insert { typing: false, continues, replaces, left, right }, 1, len),
            ERASE => {
                require(has(HAS_LEFT) && if replaces { left.n.checked_add(len).is_some() } else { len - 1 <= left.n })?;
                (Body::Erase { continues, forward: replaces, first: left }, len, 0)
            }
            _ => {
                let start = effects.len() as u32;
                for _ in 0..self.from.effects.count()? {
                    effects.push(self.effect(own)?);
                }
                (Body::General { continues, replaces, left, start, end: effects.len() as u32 }, 1, len)
            }
        })
    }

    #[inline]
    fn slot(&mut self, own: ChainIx) -> Result<Slot, Error> {
        let chain = match self.from.slot_chains.u32()? {
            0 => own,
            moved => {
                self.last_chain = undo_delta(moved - 1, self.last_chain);
                self.last_chain
            }
        };
        let near = self.near.get_mut(chain as usize).ok_or(DAMAGED)?;
        *near = undo_delta(self.from.slot_numbers.u32()?, *near);
        require(*near < u32::MAX).map(|()| Slot { chain, n: *near })
    }

    fn effect(&mut self, own: ChainIx) -> Result<Effect, Error> {
        let from = &mut self.from.effects;
        Ok(match from.byte()? {
            kind @ 0..=2 => {
                let (len, first) = (from.u32()?, self.slot(own)?);
                [Effect::Delete, Effect::Cover, Effect::Keep][kind as usize](span(first.chain, first.n, len)?)
            }
            3 => Effect::Right(self.slot(own)?),
            4 => Effect::Inherit(Op { chain: undo_delta(from.u32()?, own), seq: from.u32()? }),
            5 => Effect::Excuse(Op { chain: undo_delta(from.u32()?, own), seq: from.u32()? }),
            6 => Effect::Level { target: from.u32()?, level: from.u32()? },
            7 => Effect::Attribute(from.u32()?),
            8 => Effect::Close { time_ms: [from.u32()?, from.u32()?] },
            _ => return Err(DAMAGED),
        })
    }

    fn graph(&mut self) -> Result<(), Error> {
        let (History { chains, graph, .. }, from) = (&mut self.document.history, &mut self.from.segments);
        let mut next_seqs: Vec<u32> = chains.iter().map(|chain| chain.first_seq).collect();
        let (mut chain, count) = (0, from.count()?);
        graph.segments.reserve_exact(count);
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
            chains[chain as usize].segments.push(graph.push_segment(
                Op { chain, seq: *seq },
                len,
                packed & 1 != 0,
                &parents,
            ));
            *seq += len;
        }
        require(chains.iter().map(|chain| chain.next_seq).eq(next_seqs))
    }

    fn hashes(&mut self) -> Result<(), Error> {
        let (history, Columns { tables, hashes, .. }) = (&mut self.document.history, &mut self.from);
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
        history.hashes = Hashes::loaded(
            pinned.into_iter().map(|lv| Ok((lv, hashes.array()?))).collect::<Result<_, Error>>()?,
            operations,
        );
        for lv in keyed {
            history.add_key(lv, Key { name: hashes.array()?, content: hashes.array()? });
        }
        for lv in verbatim {
            history.verbatim.insert(lv, hashes.bytes()?.into());
        }
        Ok(())
    }

    fn marks(&mut self) -> Result<(), Error> {
        let (count, from) = (self.from.tables.u32()?, &mut self.from.mark_kinds);
        require(count as usize <= from.len())?;
        let (all, mut chain, mut base) = (&mut self.document.marks.all, 0, 0);
        all.reserve_exact(count as usize + 1024);
        for index in 0..count {
            let flags = from.byte()?;
            let kind = [MarkKind::Delete, MarkKind::Cover, MarkKind::Keep, MarkKind::Excuse][usize::from(flags & 3)];
            if flags & 16 != 0 {
                chain = undo_delta(from.u32()?, chain);
            }
            let next = if flags & 32 != 0 { index.checked_sub(from.u32()?).ok_or(DAMAGED)? } else { 0 };
            base = undo_delta(self.from.mark_bases.u32()?, base);
            all.push(Mark { kind, step: (flags >> 2 & 3).min(2) as i8 - 1, chain, base, next });
        }
        Ok(())
    }

    fn fragments(&mut self) -> Result<(), Error> {
        let (Document { history, marks, tree, .. }, from) = (&mut self.document, &mut self.from);
        let count = from.tables.u32()? as usize;
        require(count <= from.fragment_lengths.len())?;
        let (mut fragments, mut chain, mut last_marks) = (Vec::with_capacity(count), 0, 0);
        self.near.fill(0);
        for _ in 0..count {
            let packed = from.fragment_chains.varint()?;
            chain = undo_delta((packed >> (Fragment::FLAG_BITS + 1)) as u32, chain);
            let near = self.near.get_mut(chain as usize).ok_or(DAMAGED)?;
            let slots: Slots =
                span(chain, undo_delta(from.fragment_starts.u32()?, *near), from.fragment_lengths.u32()?)?;
            *near = slots.end;
            let mut fragment = Fragment { slots, meta: packed as u32 >> 1 & ((1 << Fragment::FLAG_BITS) - 1) };
            if packed & 1 != 0 {
                last_marks = undo_delta(from.fragment_marks.u32()?, last_marks);
                require(last_marks as usize <= marks.all.len())?;
                require(
                    marks
                        .iter(last_marks)
                        .all(|mark| [slots.start, slots.end - 1].iter().all(|&n| holds_op(history, mark.op(n)))),
                )?;
                fragment.set_marks(last_marks);
            }
            fragments.push(fragment);
        }
        let all = |(index, chain): (usize, &crate::history::chain::Chain)| Slots {
            chain: index as ChainIx,
            start: chain.first_char,
            end: chain.next_char(),
        };
        *tree = Tree::from_fragments(&fragments, &history.chains.iter().enumerate().map(all).collect::<Vec<_>>())
            .ok_or(DAMAGED)?;
        Ok(())
    }
}

/// Checks what strokes and targets refer to, which may lie in chains that were read after them.
fn check_names(history: &History) -> Result<(), Error> {
    let origin = |slot: Slot| slot == NO_SLOT || (slot.n < u32::MAX && holds(history, Slots::from(slot)));
    let mut sound = history.runs.iter().all(|run| !run.chains.is_empty());
    sound &= history.targets.iter().flat_map(|target| &target.edits).all(|&ops| holds(history, ops));
    for chain in &history.chains {
        chain.each_stroke(chain.numbers::<true>(), |stroke, ops| {
            sound &= match stroke.body {
                Body::Insert { left, right, .. } => origin(left) && origin(right),
                Body::General { left, .. } => origin(left),
                Body::Erase { forward, first, .. } => {
                    let last =
                        if forward { first.n + (ops.end - ops.start - 1) } else { first.n - (ops.end - ops.start - 1) };
                    origin(first) && origin(Slot { n: last, ..first })
                }
            }
        });
        sound &= chain.effects.iter().all(|effect| match *effect {
            Effect::Delete(slots) | Effect::Cover(slots) | Effect::Keep(slots) => holds(history, slots),
            Effect::Right(slot) => origin(slot),
            Effect::Inherit(op) | Effect::Excuse(op) => holds_op(history, op),
            Effect::Level { target, .. } => (target as usize) < history.targets.len(),
            Effect::Attribute(index) => (index as usize) < history.attributes.len(),
            Effect::Close { .. } => true,
        });
    }
    require(sound)
}

/// Works out levels, attributes, closes and heirs again. Which slots show is stored, so none is looked at.
fn derive_state(document: &mut Document) {
    let mut found = Vec::new();
    for (index, chain) in document.history.chains.iter().enumerate() {
        for stroke in &chain.strokes {
            let Body::General { start, end, .. } = stroke.body else { continue };
            let op = Op { chain: index as ChainIx, seq: stroke.seq };
            let stateful = |effect: &&Effect| {
                matches!(
                    effect,
                    Effect::Inherit(_) | Effect::Level { .. } | Effect::Attribute(_) | Effect::Close { .. }
                )
            };
            found.extend(
                chain.effects[start as usize..end as usize].iter().filter(stateful).map(|effect| (op, *effect)),
            );
        }
    }
    let mut heirs = Vec::new();
    for (op, effect) in found {
        let mut unsettled = Vec::new();
        document.note_effect(
            op,
            effect,
            if matches!(effect, Effect::Inherit(_)) { &mut heirs } else { &mut unsettled },
        );
    }
    document.affected(&heirs);
}
