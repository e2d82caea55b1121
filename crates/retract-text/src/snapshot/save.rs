//! Writes the columns of a snapshot.

use super::*;
use crate::checkout::{Form, Fragment};
use crate::history::chain::Chain;

/// `spill` may take the text so far.
pub(super) fn columns(document: &Document, mut spill: impl FnMut(&mut Vec<u8>)) -> Columns<Vec<u8>> {
    let mut out = Columns::default();
    out.tables(document);
    for (index, chain) in document.history.chains.iter().enumerate() {
        text::write(chain, &mut out.text, &mut spill);
        out.chain(index as ChainIx, chain);
    }
    out.graph(document);
    out.hashes(document);
    out.fragments(document);
    out
}

impl Columns<Vec<u8>> {
    fn tables(&mut self, document: &Document) {
        let (history, out) = (&document.history, &mut self.tables);
        out.varint(history.runs.len() as u64);
        for run in &history.runs {
            self.hashes.raw(&run.id.0.to_be_bytes());
            out.byte(run.opening.format);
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
        history
            .attributes
            .iter()
            .flat_map(|(name, value)| [&name[..], value])
            .for_each(|text| out.bytes(text.as_bytes()));
        out.varint(history.chains.len() as u64);
    }

    fn chain(&mut self, own: ChainIx, chain: &Chain) {
        let out = &mut self.tables;
        out.varint(delta(chain.run, own));
        out.varint(chain.first_seq.into());
        chain.parent.iter().for_each(|&parent| out.varint(parent.into()));
        out.varint(chain.first_char.into());
        out.varint((chain.next_seq - chain.first_seq).into());
        self.strokes.bytes(&chain.packed());
    }

    fn graph(&mut self, document: &Document) {
        let (graph, out, mut last_chain) = (&document.history.graph, &mut self.segments, 0);
        out.varint(graph.segments.len() as u64);
        for (index, segment) in graph.segments.iter().enumerate() {
            out.varint(delta(segment.chain, std::mem::replace(&mut last_chain, segment.chain)));
            out.varint(u64::from(graph.segment_end(index) - segment.lv) << 1 | u64::from(segment.batch));
            out.varint(graph.segment_parents(index).len() as u64);
            graph.segment_parents(index).iter().for_each(|&parent| out.varint((segment.lv - 1 - parent).into()));
        }
        let mut end = 0;
        for change in graph.short_batches() {
            out.varint(u64::from(change.start - end) << 2 | u64::from((change.len() as u32 - 2).min(3)));
            change.len().checked_sub(5).into_iter().for_each(|more| out.varint(more as u64));
            end = change.end;
        }
    }

    fn hashes(&mut self, document: &Document) {
        let (history, Columns { tables, hashes, .. }) = (&document.history, self);
        // New changes will name the heads and the ends of open runs, and should not have to hash a block for that.
        let open_ends = history.chains.iter().filter(|chain| history.run(chain.run).closed_ms.is_none());
        let mut changes: Vec<u32> = open_ends.filter_map(|chain| Some(chain.tip?.lv)).collect();
        changes.extend(history.hashes.all_pinned().chain(history.graph.heads.iter().copied()));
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

    fn fragments(&mut self, document: &Document) {
        // Where the last fragment of each chain ended. The next usually starts near there.
        let (mut near, mut ends, mut count) = (vec![0; document.history.chains.len()], Ends::default(), 0);
        for fragment in document.present.stored_fragments() {
            let (slots, last_chain) = (fragment.slots, ends.0[0].0);
            let known = ends.0.iter().position(|&end| end == (slots.chain, slots.start));
            let from = known.unwrap_or(Ends::KEPT + usize::from(slots.chain != last_chain));
            self.fragment_kinds.byte((from as u8) << Fragment::FLAG_BITS | fragment.flags() as u8);
            if from > Ends::KEPT {
                self.fragment_starts.varint(delta(slots.chain, last_chain));
            }
            if from >= Ends::KEPT {
                self.fragment_starts.varint(delta(slots.start, near[slots.chain as usize]));
            }
            near[slots.chain as usize] = slots.end;
            ends.note(from, slots);
            if fragment.form() == Form::Text {
                self.fragment_lengths.varint(slots.len().into());
            }
            count += 1;
        }
        self.tables.varint(count);
    }
}
