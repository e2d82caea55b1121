//! A straight stretch of one run's operations, with the text that they wrote.
//!
//! A run is a tree: two changes may follow the same one. The first to arrive extends the chain, and the other starts
//! a new chain, so replicas may cut the same run into different chains.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use compact_str::CompactString;
use ecow::EcoVec;
use smallvec::SmallVec;

use super::Run;
use super::chars::Chars;
use super::graph::{Graph, Segment};
use super::starts::Starts;
use super::strokes::{Body, NO_SLOT, Row, SOFT_EFFECTS, Stroke, Strokes};
use crate::local::{ChainIx, Effect, Link, Lv, Operation, Ops, Origins, RunIx, Slot, Slots, count_step};
use crate::snug::Snug;
use crate::{Error, Hash, RunId};

fn some(slot: Slot) -> Option<Slot> {
    Some(slot).filter(|slot| *slot != NO_SLOT)
}

/// The number of the first character that is written at or after one of a stroke's operations.
#[inline(always)]
fn chars_before_in(stroke: &Stroke, seq: u32) -> u32 {
    if let Body::Insert { row: Row::Typing | Row::Judged, .. } = stroke.body {
        stroke.n + (seq - stroke.seq)
    } else {
        stroke.n
    }
}

/// A chain's last change. Nearly every name that a new change holds is one of these.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tip {
    pub seq: u32,
    pub lv: Lv,
    pub hash: Hash,
}

/// What finding or naming a change reads comes first, since a busy peer has few of its documents in the caches.
#[derive(Clone, Debug)]
#[repr(C)]
pub(crate) struct Chain {
    /// The name of its run.
    pub name: RunId,
    pub run: RunIx,
    pub first_seq: u32,
    pub next_seq: u32,
    /// Its run has other chains.
    pub forked: bool,
    /// Its run is one of edits.
    pub edits_text: bool,
    /// The format of its run.
    pub format: u8,
    /// Some of its operations have a [weight](super::weights).
    pub has_weights: bool,
    /// Some of them write a level.
    pub has_levels: bool,
    /// `None` unless it has grown since it was loaded.
    pub tip: Option<Tip>,
    /// Its own index.
    own: ChainIx,
    pub first_char: u32,
    pub text: Chars,
    /// Old strokes are seldom looked at, so a chain that was loaded or closed holds them packed until they are.
    strokes: OnceLock<Strokes>,
    packed: Box<[u8]>,
    /// Its segments in order, by their indices in the graph.
    pub segments: SmallVec<[u32; 4]>,
    segments_by_seq: Starts,
    /// A bit for each operation from the first on, set if another releases it.
    released: EcoVec<u64>,
    /// No operation needs one of its own from this on, or yields to vetoes of that.
    pub needed_before: u32,
    /// In order, the other chains that can have a say in how its operations stand. See [`super::History::bind`].
    pub bound_to: EcoVec<ChainIx>,
    /// From this operation on its writer saw nothing new, so each one's Lamport time is its number and so much more.
    pub steady: (u32, u32),
    /// The chain that holds the operation before `first_seq`.
    pub parent: Option<ChainIx>,
}

impl Chain {
    /// An empty chain of a run. `first` numbers its first operation and character.
    pub fn new(
        own: ChainIx,
        run: RunIx,
        of: &Run,
        parent: Option<ChainIx>,
        (first_seq, first_char): (u32, u32),
    ) -> Self {
        Self {
            name: of.id,
            run,
            first_seq,
            next_seq: first_seq,
            forked: parent.is_some(),
            edits_text: of.opening.role.edits_text(),
            format: of.opening.format,
            has_weights: false,
            has_levels: false,
            tip: None,
            own,
            first_char,
            text: Chars::default(),
            strokes: Strokes::default().into(),
            packed: Box::default(),
            segments: SmallVec::new(),
            segments_by_seq: Starts::default(),
            released: EcoVec::new(),
            needed_before: 0,
            bound_to: EcoVec::new(),
            steady: (u32::MAX, 0),
            parent,
        }
    }

    /// Notes the segment of the graph that its next operations are in.
    #[inline]
    pub fn add_segment(&mut self, graph: &Graph, index: u32) {
        let Segment { seq, clock, .. } = graph.segments[index as usize];
        self.segments.push(index);
        self.segments_by_seq.push(seq - self.first_seq);
        if self.steady.0 == u32::MAX || self.steady.1 != clock.wrapping_sub(seq) {
            self.steady = (seq, clock.wrapping_sub(seq));
        }
    }

    /// The index in the graph of an operation's segment.
    #[inline]
    pub fn segment_of(&self, seq: u32) -> u32 {
        self.segments[self.segments_by_seq.holding(seq - self.first_seq)]
    }

    /// See [`crate::warm`].
    #[inline(always)]
    pub fn warm(&self) -> u32 {
        let of_strokes = |Strokes { list, effects, .. }: &Strokes| {
            let ends = list.last().map_or(0, |it| it.seq) ^ u32::from(effects.last().is_some_and(|it| it.binds()));
            ends ^ list.capacity() as u32
        };
        let last = self.text.len().checked_sub(1).map_or(0, |last| self.text.get(last).into());
        self.strokes.get().map_or(0, of_strokes) ^ last ^ self.segments.last().map_or(0, |&it| it) ^ self.steady.0
    }

    pub fn note_released(&mut self, seq: u32) {
        let at = (seq - self.first_seq) as usize;
        self.released.extend(std::iter::repeat_n(0, (at / 64 + 1).saturating_sub(self.released.len())));
        self.released.make_mut()[at / 64] |= 1 << (at % 64);
    }

    /// Whether any operation releases this one, whatever its standing.
    #[inline(always)]
    pub fn is_ever_released(&self, seq: u32) -> bool {
        let at = seq.wrapping_sub(self.first_seq) as usize;
        self.released.get(at / 64).is_some_and(|bits| bits & 1 << (at % 64) != 0)
    }

    /// Fills an empty chain. Nothing may look at its strokes until `unpack` has accepted them.
    pub fn load(&mut self, text: &str, next_seq: u32, packed: &[u8]) {
        self.text.push_str(text);
        self.text.shrink_to_fit();
        (self.next_seq, self.packed, self.strokes) = (next_seq, packed.into(), OnceLock::new());
    }

    pub fn unpack(&self) -> Result<&Strokes, Error> {
        if let Some(strokes) = self.strokes.get() {
            return Ok(strokes);
        }
        let strokes = Strokes::unpack(
            &self.packed,
            self.own,
            (self.first_seq, self.first_char),
            (self.next_seq, self.next_char()),
        )?;
        Ok(self.strokes.get_or_init(|| strokes))
    }

    #[inline(always)]
    pub fn strokes(&self) -> &Strokes {
        self.strokes.get().unwrap_or_else(|| self.wake())
    }

    #[cold]
    fn wake(&self) -> &Strokes {
        self.unpack().expect("packed strokes were checked or written here")
    }

    pub fn packed(&self) -> Cow<'_, [u8]> {
        if self.packed.is_empty() {
            self.strokes().pack(self.own, (self.next_seq, self.next_char())).into_vec().into()
        } else {
            (*self.packed).into()
        }
    }

    /// Takes as little room as it can, until it is looked at or grows.
    pub fn rest(&mut self) {
        if self.packed.is_empty() {
            self.packed = self.packed().into();
        }
        self.strokes.take();
        self.text.shrink_to_fit();
        self.segments.shrink_to_fit();
    }

    /// Gives back what was unpacked only to be read.
    pub fn rest_again(&mut self) {
        if !self.packed.is_empty() {
            self.strokes.take();
        }
    }

    #[inline]
    pub fn next_char(&self) -> u32 {
        self.first_char + self.text.len() as u32
    }

    /// The numbers of its operations, or of its characters.
    #[inline]
    pub fn numbers<const OF_OPS: bool>(&self) -> Range<u32> {
        if OF_OPS { self.first_seq..self.next_seq } else { self.first_char..self.next_char() }
    }

    #[inline]
    pub fn char(&self, n: u32) -> char {
        self.text.get((n - self.first_char) as usize)
    }

    #[inline]
    pub fn spell(&self, chars: Range<u32>, out: &mut String) {
        self.text.spell((chars.start - self.first_char) as usize..(chars.end - self.first_char) as usize, out);
    }

    #[inline]
    pub fn compact(&self, chars: Range<u32>) -> CompactString {
        self.text.compact((chars.start - self.first_char) as usize..(chars.end - self.first_char) as usize)
    }

    /// Appends an operation. `own` is this chain's index.
    #[inline(always)]
    pub fn push(&mut self, own: ChainIx, op: &Operation) {
        if !self.packed.is_empty() {
            self.strokes();
            self.packed = Box::default();
        }
        let (seq, n) = (self.next_seq, self.next_char());
        self.next_seq += 1;
        self.text.push_str(&op.text);
        let (written, continues, replaces) = (self.next_char() - n, op.continues, op.origins.replaces);
        let (left, right) = (op.origins.left.unwrap_or(NO_SLOT), op.origins.right.unwrap_or(NO_SLOT));
        let Strokes { list, effects, by_seq, by_char } = self.strokes.get_mut().expect("they were just unpacked");
        let last = list.make_mut().last_mut();
        let body = match (written, &op.effects[..]) {
            (1.., []) if op.origins.lean == 0 => {
                let carries_on = written == 1 && !replaces && right == NO_SLOT && left.chain == own && left.n + 1 == n;
                if let Some(Stroke { seq: first_seq, body: Body::Insert { row, continues: first, .. }, .. }) = last
                    && carries_on
                {
                    match (*row, continues) {
                        (Row::Typing, true) | (Row::Judged, false) => return,
                        (Row::Typing, false) if !*first && *first_seq + 1 == seq => return *row = Row::Judged,
                        _ => {}
                    }
                }
                Body::Insert {
                    row: if written == 1 { Row::Typing } else { Row::Paste },
                    continues,
                    replaces,
                    left,
                    right,
                }
            }
            (0, [Effect::Delete(slots)]) if slots.len() == 1 => {
                if let Some(Stroke { seq: first_seq, body: Body::Erase { forward, first, .. }, .. }) = last
                    && continues
                {
                    let (done, ahead) = (seq - *first_seq, slots.start > first.n);
                    if slots.chain == first.chain
                        && slots.start.abs_diff(first.n) == done
                        && (done == 1 || ahead == *forward)
                    {
                        *forward = ahead;
                        return;
                    }
                }
                Body::Erase { continues, forward: false, first: slots.first() }
            }
            (1, own) if own == SOFT_EFFECTS && op.origins.lean <= 1 && !continues && !replaces => {
                Body::Soft { leans: op.origins.lean == 1, left, right }
            }
            _ => {
                let start = effects.len() as u32;
                effects.make_room(op.effects.len() + usize::from(right != NO_SLOT) + usize::from(op.origins.lean > 0));
                effects.extend(op.origins.right.map(Effect::Right));
                effects.extend((op.origins.lean > 0).then_some(Effect::Number(Link::Lean, op.origins.lean.into())));
                effects.extend_from_slice(&op.effects);
                let binds = op.effects.iter().any(|effect| effect.binds());
                Body::General { continues, replaces, binds, left, start, end: effects.len() as u32 }
            }
        };
        list.push_snug(Stroke { seq, n, body });
        by_seq.push(seq - self.first_seq);
        by_char.note_length(list.len());
    }

    /// Its strokes, and which of them holds an operation.
    #[inline(always)]
    fn find_stroke(&self, seq: u32) -> (&Strokes, usize) {
        count_step();
        let strokes = self.strokes();
        (strokes, strokes.by_seq.holding(seq - self.first_seq))
    }

    #[inline]
    fn stroke_of(&self, seq: u32) -> usize {
        self.find_stroke(seq).1
    }

    #[inline(always)]
    fn stroke_at(&self, seq: u32) -> &Stroke {
        let (strokes, index) = self.find_stroke(seq);
        &strokes.list[index]
    }

    /// The stroke that wrote character `n`.
    #[inline(always)]
    fn stroke_with(&self, n: u32) -> &Stroke {
        count_step();
        let Strokes { list, by_char, .. } = self.strokes();
        &list[by_char.find(list, |stroke| stroke.n, n)]
    }

    /// The characters that one of its operations wrote.
    pub fn chars_of(&self, seq: u32) -> Range<u32> {
        let (Strokes { list, .. }, index) = self.find_stroke(seq);
        let start = chars_before_in(&list[index], seq);
        match list[index].body {
            Body::Insert { row: Row::Typing | Row::Judged, .. } | Body::Soft { .. } => start..start + 1,
            Body::Erase { .. } => start..start,
            _ => start..list.get(index + 1).map_or_else(|| self.next_char(), |next| next.n),
        }
    }

    /// How many characters the run had written before operation `seq`.
    #[inline]
    pub fn chars_before(&self, seq: u32) -> u32 {
        match seq {
            _ if seq >= self.next_seq => self.next_char(),
            _ if seq <= self.first_seq => self.first_char,
            _ => self.chars_before_inner(seq),
        }
    }

    fn chars_before_inner(&self, seq: u32) -> u32 {
        chars_before_in(self.stroke_at(seq), seq)
    }

    /// The operation that wrote character `n`.
    pub fn writer(&self, n: u32) -> u32 {
        let stroke = self.stroke_with(n);
        if let Body::Insert { row: Row::Typing | Row::Judged, .. } = stroke.body {
            stroke.seq + (n - stroke.n)
        } else {
            stroke.seq
        }
    }

    /// The first character of the row in which character `n` was written, each the right child of the one before.
    pub fn stroke_start(&self, n: u32) -> u32 {
        self.stroke_with(n).n
    }

    pub fn origins(&self, own: ChainIx, n: u32) -> Origins {
        let stroke = self.stroke_with(n);
        match stroke.body {
            Body::Insert { replaces, left, right, .. } if stroke.n == n => {
                Origins { left: some(left), right: some(right), replaces, lean: 0 }
            }
            Body::Soft { leans, left, right } => {
                Origins { left: some(left), right: some(right), replaces: false, lean: leans.into() }
            }
            Body::General { replaces, left, start, end, .. } if stroke.n == n => {
                let mut origins = Origins { left: some(left), replaces, ..Origins::default() };
                for effect in self.strokes().effects[start as usize..end as usize].iter().take(2) {
                    match *effect {
                        Effect::Right(right) => origins.right = Some(right),
                        Effect::Number(Link::Lean, lean) => origins.lean = lean as u16,
                        _ => {}
                    }
                }
                origins
            }
            _ => Origins { left: Some(Slot { chain: own, n: n - 1 }), ..Origins::default() },
        }
    }

    /// Operation `seq` as it was pushed.
    pub fn operation(&self, own: ChainIx, seq: u32) -> Operation<'static> {
        let stroke = self.stroke_at(seq);
        let mut op = Operation { continues: stroke.continues(seq), ..Operation::default() };
        let chars = self.chars_before(seq)..self.chars_before(seq + 1);
        if !chars.is_empty() {
            op.origins = self.origins(own, chars.start);
            self.spell(chars, op.text.to_mut());
        }
        self.each_effect(seq..seq + 1, |_, effect| op.effects.push(effect));
        op
    }

    /// The direction of the row of erasures that an operation is in, or zero.
    #[inline]
    pub fn erasing_step(&self, seq: u32) -> i8 {
        match self.stroke_at(seq).body {
            Body::Erase { forward, .. } => i8::from(forward) * 2 - 1,
            _ => 0,
        }
    }

    /// An operation's effects as they are stored. Plain typing and erasing have none.
    #[inline]
    pub fn stored_effects(&self, seq: u32) -> &[Effect] {
        let (strokes, index) = self.find_stroke(seq);
        strokes.effects_of(&strokes.list[index])
    }

    /// The same, or none unless one of them binds.
    #[inline]
    pub fn effects_if_bound(&self, seq: u32) -> &[Effect] {
        let stroke = self.stroke_at(seq);
        if let Body::General { binds: true, .. } = stroke.body { self.strokes().effects_of(stroke) } else { &[] }
    }

    pub fn continues(&self, seq: u32) -> bool {
        let stroke = self.stroke_at(seq);
        stroke.continues(seq)
    }

    /// The effects of some operations, each with its operation. Erased neighbours come as one `Delete`, with the first.
    #[inline(always)]
    pub fn each_effect(&self, ops: Range<u32>, mut visit: impl FnMut(u32, Effect)) {
        self.each_stroke(ops, |stroke, ops| self.each_effect_of(stroke, ops, &mut visit));
    }

    /// The same, and the slots that they wrote, for one search.
    #[inline(always)]
    pub fn each_effect_and_written(&self, ops: Range<u32>, mut visit: impl FnMut(u32, Effect)) -> Slots {
        let (mut start, mut end) = (None, 0);
        self.each_stroke_until(ops, |stroke, ops, next| {
            start.get_or_insert_with(|| chars_before_in(stroke, ops.start));
            end = match next {
                Some(next) if next.seq == ops.end => next.n,
                None if self.next_seq == ops.end => self.next_char(),
                _ => chars_before_in(stroke, ops.end),
            };
            self.each_effect_of(stroke, ops, &mut visit);
        });
        Slots { chain: self.own, start: start.unwrap_or(0), end }
    }

    /// Adds what some spans of its operations, which are in order, wrote and deleted. One pass serves them all.
    pub fn add_work(&self, spans: &[Ops], written: &mut Vec<Slots>, deleted: &mut Vec<Slots>) {
        let Some(first) = spans.first() else { return };
        let (list, mut index) = (&self.strokes().list[..], self.stroke_of(first.start));
        let seq_after = |index: usize| list.get(index + 1).map_or(self.next_seq, |next| next.seq);
        let chars_before = |index: usize, seq: u32| match list.get(index + usize::from(seq == seq_after(index))) {
            Some(stroke) => chars_before_in(stroke, seq),
            None => self.next_char(),
        };
        for &Ops { chain, start, end } in spans {
            index += (index..).take_while(|&index| seq_after(index) <= start).count();
            let from = chars_before(index, start);
            loop {
                count_step();
                let ops = list[index].seq.max(start)..seq_after(index).min(end);
                self.each_effect_of(&list[index], ops, &mut |_, effect| {
                    if let Effect::Delete(slots) = effect {
                        deleted.push(slots);
                    }
                });
                if end <= seq_after(index) {
                    break;
                }
                index += 1;
            }
            let own = Slots { chain, start: from, end: chars_before(index, end) };
            if !own.is_empty() && !written.last_mut().is_some_and(|last| last.join(own)) {
                written.push(own);
            }
        }
    }

    #[inline(always)]
    fn each_effect_of(&self, stroke: &Stroke, ops: Range<u32>, visit: &mut impl FnMut(u32, Effect)) {
        match stroke.body {
            Body::Insert { .. } => {}
            Body::Soft { .. } => SOFT_EFFECTS.iter().for_each(|&effect| visit(stroke.seq, effect)),
            Body::Erase { forward, first, .. } => {
                let (skipped, count) = (ops.start - stroke.seq, ops.end - ops.start);
                let start = if forward { first.n + skipped } else { first.n + 1 - skipped - count };
                visit(ops.start, Effect::Delete(Slots { chain: first.chain, start, end: start + count }));
            }
            Body::General { start, end, .. } => {
                for &effect in &self.strokes().effects[start as usize..end as usize] {
                    if !matches!(effect, Effect::Right(_) | Effect::Number(Link::Lean, _)) {
                        visit(stroke.seq, effect);
                    }
                }
            }
        }
    }

    /// The strokes that hold some operations, each with its share of them.
    #[inline(always)]
    pub fn each_stroke(&self, ops: Range<u32>, mut visit: impl FnMut(&Stroke, Range<u32>)) {
        self.each_stroke_until(
            ops,
            #[inline(always)]
            |stroke, ops, _| visit(stroke, ops),
        );
    }

    /// The same, each with the stroke after it.
    #[inline(always)]
    fn each_stroke_until(&self, ops: Range<u32>, mut visit: impl FnMut(&Stroke, Range<u32>, Option<&Stroke>)) {
        let (mut seq, end) = (ops.start.max(self.first_seq), ops.end.min(self.next_seq));
        if seq >= end {
            return;
        }
        let (list, mut index) = (&self.strokes().list[..], self.stroke_of(seq));
        while seq < end {
            count_step();
            let next = list.get(index + 1);
            let stop = next.map_or(end, |next| next.seq.min(end));
            visit(&list[index], seq..stop, next);
            (seq, index) = (stop, index + 1);
        }
    }
}
