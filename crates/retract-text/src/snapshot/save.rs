//! Writes the columns of a snapshot.

use super::*;
use crate::history::chain::{Body, Chain, NO_SLOT};
use crate::local::{ChainIx, Effect, Op, Slot};
use crate::state::Fragment;

struct Saver {
    out: Columns<Vec<u8>>,
    /// The last number named in each chain. The next is usually near it.
    near: Vec<u32>,
    last_chain: ChainIx,
}

pub(super) fn columns(document: &Document) -> Columns<Vec<u8>> {
    let mut saver = Saver { out: Columns::default(), near: vec![0; document.history.chains.len()], last_chain: 0 };
    saver.tables(document);
    for (index, chain) in document.history.chains.iter().enumerate() {
        saver.chain(index as ChainIx, chain);
    }
    saver.graph(document);
    saver.hashes(document);
    saver.marks(document);
    saver.fragments(document);
    saver.out
}

impl Saver {
    fn tables(&mut self, document: &Document) {
        let (history, out) = (&document.history, &mut self.out.tables);
        out.varint(history.runs.len() as u64);
        for run in &history.runs {
            self.out.hashes.raw(&run.id.0.to_be_bytes());
            run.opening.write(out);
        }
        out.varint(history.targets.len() as u64);
        for target in &history.targets {
            out.varint(target.run.into());
            out.byte(target.own.into());
            out.varint(target.edits.len() as u64);
            target
                .edits
                .iter()
                .flat_map(|ops| [ops.chain, ops.start, ops.len()])
                .for_each(|value| out.varint(value.into()));
        }
        out.varint(history.attributes.len() as u64);
        history.attributes.iter().flat_map(|(name, value)| [name, value]).for_each(|text| out.bytes(text.as_bytes()));
        out.varint(history.chains.len() as u64);
    }

    fn chain(&mut self, own: ChainIx, chain: &Chain) {
        let mut text = String::new();
        chain.spell(chain.numbers::<false>(), &mut text);
        self.out.text.bytes(text.as_bytes());
        let out = &mut self.out.tables;
        out.varint(delta(chain.run, own));
        out.varint(chain.first_seq.into());
        chain.parent.iter().for_each(|&parent| out.varint(parent.into()));
        out.varint(chain.strokes.len() as u64);
        for (index, stroke) in chain.strokes.iter().enumerate() {
            let (seq, n) =
                chain.strokes.get(index + 1).map_or((chain.next_seq, chain.next_char()), |next| (next.seq, next.n));
            let (kind, continues, replaces, left, right) = match stroke.body {
                Body::Insert { typing, continues, replaces, left, right } => {
                    (if typing { TYPING } else { PASTE }, continues, replaces, left, right)
                }
                Body::Erase { continues, forward, first } => (ERASE, continues, forward, first, NO_SLOT),
                Body::General { continues, replaces, left, .. } => (GENERAL, continues, replaces, left, NO_SLOT),
            };
            let is_next = left != NO_SLOT && right == Slot { n: left.n + 1, ..left };
            let flags = [
                (continues, CONTINUES),
                (replaces, REPLACES),
                (left != NO_SLOT, HAS_LEFT),
                (right != NO_SLOT, HAS_RIGHT),
                (is_next, RIGHT_IS_NEXT),
            ];
            self.out.stroke_kinds.byte(flags.iter().filter(|(set, _)| *set).fold(kind, |byte, (_, flag)| byte | flag));
            self.out.stroke_lengths.varint(if kind == ERASE { seq - stroke.seq } else { n - stroke.n }.into());
            self.near[own as usize] = stroke.n;
            [left, right]
                .into_iter()
                .take(2 - usize::from(is_next))
                .filter(|slot| *slot != NO_SLOT)
                .for_each(|slot| self.slot(own, slot));
            if let Body::General { start, end, .. } = stroke.body {
                self.out.effects.varint((end - start).into());
                chain.effects[start as usize..end as usize].iter().for_each(|effect| self.effect(own, *effect));
            }
        }
    }

    fn slot(&mut self, own: ChainIx, slot: Slot) {
        let chain = if slot.chain == own {
            0
        } else {
            delta(slot.chain, std::mem::replace(&mut self.last_chain, slot.chain)) + 1
        };
        self.out.slot_chains.varint(chain);
        self.out.slot_numbers.varint(delta(slot.n, std::mem::replace(&mut self.near[slot.chain as usize], slot.n)));
    }

    fn effect(&mut self, own: ChainIx, effect: Effect) {
        let of_op = |op: Op| [delta(op.chain, own), op.seq.into()];
        let (kind, slot, values): (u8, _, &[u64]) = match effect {
            Effect::Delete(slots) => (0, Some(slots.first()), &[slots.len().into()]),
            Effect::Cover(slots) => (1, Some(slots.first()), &[slots.len().into()]),
            Effect::Keep(slots) => (2, Some(slots.first()), &[slots.len().into()]),
            Effect::Right(slot) => (3, Some(slot), &[]),
            Effect::Inherit(op) => (4, None, &of_op(op)),
            Effect::Excuse(op) => (5, None, &of_op(op)),
            Effect::Level { target, level } => (6, None, &[target.into(), level.into()]),
            Effect::Attribute(index) => (7, None, &[index.into()]),
            Effect::Close { time_ms: [high, low] } => (8, None, &[high.into(), low.into()]),
        };
        self.out.effects.byte(kind);
        values.iter().for_each(|&value| self.out.effects.varint(value));
        slot.into_iter().for_each(|slot| self.slot(own, slot));
    }

    fn graph(&mut self, document: &Document) {
        let (graph, out, mut last_chain) = (&document.history.graph, &mut self.out.segments, 0);
        out.varint(graph.segments.len() as u64);
        for (index, segment) in graph.segments.iter().enumerate() {
            out.varint(delta(segment.chain, std::mem::replace(&mut last_chain, segment.chain)));
            out.varint(u64::from(graph.segment_end(index) - segment.lv) << 1 | u64::from(segment.batch));
            out.varint(graph.segment_parents(index).len() as u64);
            graph.segment_parents(index).iter().for_each(|&parent| out.varint((segment.lv - 1 - parent).into()));
        }
    }

    fn hashes(&mut self, document: &Document) {
        let (history, Columns { tables, hashes, .. }) = (&document.history, &mut self.out);
        // New changes will name the heads and the ends of open runs, and should not have to hash a block for that.
        let open_ends = history.chains.iter().filter(|chain| document.runs[chain.run as usize].closed_ms.is_none());
        let mut changes: Vec<u32> = open_ends.filter_map(|chain| Some(chain.tip?.0)).collect();
        changes.extend(history.hashes.pinned.keys().chain(&history.graph.heads));
        changes.sort_unstable();
        changes.dedup();
        let mut verbatim: Vec<_> = history.verbatim.iter().map(|(&lv, bytes)| (lv, bytes)).collect();
        verbatim.sort_unstable();
        let mut places = |changes: &mut dyn ExactSizeIterator<Item = u32>| {
            tables.varint(changes.len() as u64);
            let mut last = 0;
            changes.for_each(|lv| tables.varint((lv - std::mem::replace(&mut last, lv)).into()));
        };
        places(&mut changes.iter().copied());
        places(&mut history.keys.iter().map(|(lv, _)| *lv));
        places(&mut verbatim.iter().map(|(lv, _)| *lv));
        changes.iter().for_each(|&lv| hashes.raw(&history.hash(lv)));
        history
            .keys
            .iter()
            .for_each(|(_, key)| [&key.name[..], &key.content].into_iter().for_each(|part| hashes.raw(part)));
        verbatim.iter().for_each(|(_, bytes)| hashes.bytes(bytes));
    }

    fn marks(&mut self, document: &Document) {
        let (mut last_chain, mut last_base) = (0, 0);
        self.out.tables.varint(document.marks.all.len() as u64);
        for (index, mark) in document.marks.all.iter().enumerate() {
            let (moved, linked) = (mark.chain != last_chain, mark.next != 0);
            let out = &mut self.out.mark_kinds;
            out.byte(mark.kind as u8 | ((mark.step + 1) as u8) << 2 | u8::from(moved) << 4 | u8::from(linked) << 5);
            if moved {
                out.varint(delta(mark.chain, std::mem::replace(&mut last_chain, mark.chain)));
            }
            if linked {
                out.varint((index as u32 - mark.next).into());
            }
            self.out.mark_bases.varint(delta(mark.base, std::mem::replace(&mut last_base, mark.base)));
        }
    }

    fn fragments(&mut self, document: &Document) {
        let (mut last_chain, mut last_marks) = (0, 0);
        self.near.fill(0);
        self.out.tables.varint(document.tree.fragments().count() as u64);
        for fragment in document.tree.fragments() {
            let (slots, marked) = (fragment.slots, fragment.marks() != 0);
            let flags = u64::from(fragment.meta & ((1 << Fragment::FLAG_BITS) - 1)) << 1 | u64::from(marked);
            let chain = delta(slots.chain, std::mem::replace(&mut last_chain, slots.chain));
            self.out.fragment_chains.varint(chain << (Fragment::FLAG_BITS + 1) | flags);
            self.out
                .fragment_starts
                .varint(delta(slots.start, std::mem::replace(&mut self.near[slots.chain as usize], slots.end)));
            self.out.fragment_lengths.varint(slots.len().into());
            if marked {
                self.out
                    .fragment_marks
                    .varint(delta(fragment.marks(), std::mem::replace(&mut last_marks, fragment.marks())));
            }
        }
    }
}
