//! A run as a few readable passages of whole words, each of which can be taken back alone.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Touched;
use crate::checkout::{MarkKind, OpSet, Standing, View};
use crate::codec::{Reader, Sink};
use crate::local::{Op, Ops, RunIx, Slot, Slots, Target};
use crate::words::{is_letter, is_separator, joined_at};
use crate::{Document, Error, Head, Passage, RunId, Size};

/// Changes on one line with no more than this many untouched characters between them read as one.
const LONGEST_BRIDGE: u32 = 12;
const WORD_REACH: usize = 40;

/// A passage, with the slots that spell its `original` and those that its edits wrote.
pub(super) struct Traced {
    pub passage: Passage,
    pub original: Vec<Slots>,
    pub written: Vec<Slots>,
}

impl Document {
    /// A run as readable passages, in document order.
    pub fn redline(&self, run: RunId) -> Result<Vec<Passage>, Error> {
        Ok(self.passages(run)?.into_iter().filter(|passage| passage.original != passage.written).collect())
    }

    /// The redline, and also the passages that the run rewrote as they were. Others may have overwritten those too.
    pub fn passages(&self, run: RunId) -> Result<Vec<Passage>, Error> {
        Ok(self.view().traced_passages(self.find_edit_run(run)?)?.into_iter().map(|traced| traced.passage).collect())
    }
}

impl View<'_> {
    pub(super) fn traced_passages(&self, run: RunIx) -> Result<Vec<Traced>, Error> {
        let scope = self.scope([Target { run, edits: SmallVec::new(), own: false }].iter());
        let touched = self.touched(&scope);
        let edits: Vec<SmallVec<[Ops; 2]>> = touched.iter().map(|one| self.edits_behind(one, &scope)).collect();
        // An edit belongs to one passage, so a passage runs to the last stretch that one of its edits touched.
        let ends = |ops: &Ops| [ops.start, ops.end - 1].map(|seq| Op { chain: ops.chain, seq });
        let last_touched: FxHashMap<Op, usize> = edits
            .iter()
            .enumerate()
            .flat_map(|(index, edits)| edits.iter().flat_map(ends).map(move |op| (op, index)))
            .collect();
        let (mut passages, mut first, mut reach) = (Vec::new(), 0, 0);
        for (index, one) in touched.iter().enumerate() {
            reach = edits[index].iter().flat_map(ends).map(|op| last_touched[&op]).fold(reach, usize::max);
            if touched.get(index + 1).is_some_and(|next| index < reach || self.bridges(one.end(self), next.at)) {
                continue;
            }
            let ops = Ops::normalize(edits[first..=index].iter().flatten().map(|&ops| self.history.whole_edits(ops)));
            passages.extend(self.passage(&touched[first..=index], &ops, &scope));
            first = index + 1;
        }
        Ok(passages)
    }

    fn edits_behind(&self, touched: &Touched, scope: &OpSet) -> SmallVec<[Ops; 2]> {
        let (slots, marks) = (touched.stretch.slots, touched.stretch.marks);
        let between = |a: Op, b: Op| Ops { chain: a.chain, start: a.seq.min(b.seq), end: a.seq.max(b.seq) + 1 };
        let deleters =
            self.marks.iter(marks).filter(|mark| mark.kind == MarkKind::Delete && scope.holds(mark.op(slots.start)));
        let mut edits: SmallVec<[Ops; 2]> =
            deleters.map(|mark| between(mark.op(slots.start), mark.op(slots.end - 1))).collect();
        if touched.stretch.written {
            // Between the edits that wrote neighbouring characters, others may have deleted text elsewhere.
            let chain = self.history.chain(slots.chain);
            chain.each_stroke(chain.writer(slots.start)..chain.writer(slots.end - 1) + 1, |_, ops| {
                let ops = Ops { chain: slots.chain, start: ops.start, end: ops.end };
                if !self.history.written(ops).is_empty() && !edits.last_mut().is_some_and(|last| last.join(ops)) {
                    edits.push(ops);
                }
            });
        }
        edits
    }

    fn bridges(&self, from: Size, to: Size) -> bool {
        let gap = || self.slice(from.chars as usize..to.chars as usize);
        match to.chars - from.chars {
            0 => true,
            1..=LONGEST_BRIDGE => !gap().contains('\n'),
            len => len as usize <= WORD_REACH && gap().chars().all(is_letter),
        }
    }

    fn passage(&self, touched: &[Touched], ops: &[Ops], scope: &OpSet) -> Option<Traced> {
        let (first, last) = (touched.first()?, touched.last()?);
        let began = ops.iter().map(|ops| self.history.clock(Op { chain: ops.chain, seq: ops.start })).min()?;
        let earlier = |kind, op| !scope.holds(op) && self.acts(kind, op) && self.history.clock(op) <= began;
        let mut texts = [String::new(), String::new(), String::new()];
        let (mut found_slots, mut written_slots) = (Vec::new(), Vec::new());
        for stretch in self
            .stretches(first.stretch.start(), true, scope)
            .filter(|one| one.form == crate::checkout::Form::Text || one.visible)
        {
            let deleted = self.marked_by(&stretch, MarkKind::Delete, scope);
            let found = !stretch.written && (deleted || self.shows_if(stretch.slots.first(), stretch.marks, earlier));
            found_slots.extend(found.then_some(stretch.slots));
            written_slots.extend(stretch.written.then_some(stretch.slots));
            for (text, has) in texts.iter_mut().zip([found, !deleted && (found || stretch.written), stretch.visible]) {
                if has {
                    self.history.spell(stretch.slots, text);
                }
            }
            if stretch.slots.overlap(last.stretch.slots.last().into()) > 0 {
                break;
            }
        }
        let sides = [(first.stretch.start(), false), (last.stretch.end(), true)]
            .map(|(point, forward)| self.slots_from(point, scope, forward, WORD_REACH, &earlier));
        let spell = |side: &Vec<Slot>| side.iter().map(|&slot| self.history.char(slot)).collect::<Vec<_>>();
        let [before, after] = sides.each_ref().map(spell);
        let (start, end) = (first.at.chars as usize, last.end(self).chars as usize);
        let before_now = to_word_end(|reach| self.slice(start.saturating_sub(reach)..start).chars().rev().collect());
        let after_now = to_word_end(|reach| self.slice(end..end + reach).chars().collect());
        let (then, now) = (rest_of_words(&before, &after, &texts), rest_of_words(&before_now, &after_now, &texts));
        let [original, written, present] = [(0, &then), (1, &then), (2, &now)]
            .map(|(index, (head, tail))| [head.as_str(), &texts[index], tail].concat());
        let reverted =
            ops.iter().flat_map(|&ops| self.standings_of(ops)).all(|(standing, _)| standing != Standing::InEffect);
        let (at, len) = (first.at - Size::of(&now.0), Size::of(&present));
        for (side, rest) in sides.iter().zip([&then.0, &then.1]) {
            found_slots.extend(side.iter().take(rest.chars().count()).map(|&slot| Slots::from(slot)));
        }
        let passage = Passage { id: self.passage_id(ops), at, len, original, written, present, reverted };
        Some(Traced { passage, original: found_slots, written: written_slots })
    }

    /// For each chain, its last change, and then the edits among those on the way to that change.
    fn passage_id(&self, ops: &[Ops]) -> String {
        let mut bytes = Vec::new();
        for spans in ops.chunk_by(|a, b| a.chain == b.chain) {
            let tip = Op { chain: spans[0].chain, seq: self.history.chain(spans[0].chain).next_seq - 1 };
            let Head { seq, tag, .. } = self.history.id(self.history.lv(tip)).head();
            bytes.raw(&tag.to_be_bytes());
            bytes.varint(seq.into());
            bytes.varint(spans.len() as u64);
            for span in spans {
                bytes.varint(span.start.into());
                bytes.varint(span.len().into());
            }
        }
        format!("p{}", URL_SAFE_NO_PAD.encode(bytes))
    }

    pub(crate) fn passages_target(&self, run: RunIx, ids: &[String]) -> Result<Target, Error> {
        const BAD: Error = Error::BadSelection("that is not a passage of this run");
        let (history, mut edits) = (&self.history, Vec::new());
        for id in ids {
            let bytes = id.strip_prefix('p').and_then(|id| URL_SAFE_NO_PAD.decode(id).ok()).ok_or(BAD)?;
            let mut reader = Reader::new(&bytes);
            while !reader.is_empty() {
                let (tag, seq) = (reader.array().map_err(|_| BAD)?, reader.u32().map_err(|_| BAD)?);
                let (tip, _) =
                    history.find_head(&Head { run: history.run(run).id, seq, tag: u64::from_be_bytes(tag) })?;
                for _ in 0..reader.count().map_err(|_| BAD)? {
                    let (start, len) = (reader.u32().map_err(|_| BAD)?, reader.u32().map_err(|_| BAD)?);
                    let mut end = start.checked_add(len).filter(|&end| end <= seq + 1).ok_or(BAD)?;
                    while start < end {
                        let chain = history.holder::<true>(tip.chain, end - 1);
                        edits.push(Ops { chain, start: start.max(history.chain(chain).first_seq), end });
                        end = history.chain(chain).first_seq;
                    }
                }
            }
        }
        let edits = Ops::normalize(edits);
        if edits.is_empty() {
            Err(Error::BadSelection("no passage is selected"))
        } else {
            Ok(Target { run, edits, own: false })
        }
    }
}

/// Enough characters from `nearest` to hold the rest of a word. Most passages end where a word does.
fn to_word_end(nearest: impl Fn(usize) -> Vec<char>) -> Vec<char> {
    let one = nearest(1);
    if one.iter().copied().all(is_separator) { one } else { nearest(WORD_REACH) }
}

/// The untouched parts of the words in which a passage starts and ends, in any of its readings. The characters on both
/// sides are given nearest first.
fn rest_of_words(before: &[char], after: &[char], readings: &[String]) -> (String, String) {
    let reach = |side: &[char], inwards: &mut dyn Iterator<Item = char>| {
        let chars: Vec<char> = side.iter().rev().copied().chain(inwards.take(2)).collect();
        (0..=side.len()).rev().take_while(|&index| joined_at(&chars, index)).count()
    };
    let head = readings.iter().map(|text| reach(before, &mut text.chars().chain(after.iter().copied()))).max();
    let tail = readings.iter().map(|text| reach(after, &mut text.chars().rev().chain(before.iter().copied()))).max();
    (before[..head.unwrap_or(0)].iter().rev().collect(), after[..tail.unwrap_or(0)].iter().collect())
}
