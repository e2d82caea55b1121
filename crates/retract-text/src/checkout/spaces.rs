//! Soft spaces: the first that is ready in a gap shows, if the characters on its two sides would touch.
//!
//! Only earlier releases wrote them. This keeps them right in versions that have no newer change, and `released/` in all others.

use super::rearrange::Flip;
use super::{Checkout, Cursor, Form, Fragment, Point, View, Watch};
use crate::history::History;
use crate::local::{Slot, Slots};

/// The soft spaces that are ready and show between two other characters, and the one that should.
struct SoftGap {
    start: u32,
    shown: Vec<Slots>,
    wanted: Option<Slots>,
}

/// Blanks, marks that sit tight on either side, scripts without spaces, and the empty planes. These three tests are
/// part of the format: replicas that differed on them would show different texts.
#[inline(always)]
fn touches_nothing(c: char) -> bool {
    matches!(
        c,
        '\0'..=' ' | '"' | '\'' | '/' | '*' | '_' | '\u{85}' | '\u{a0}' | '\u{e00}'..='\u{eff}' | '\u{1000}'..='\u{109f}'
            | '\u{1780}'..='\u{17ff}' | '\u{2000}'..='\u{200b}' | '–' | '—' | '\u{2028}' | '\u{2029}' | '\u{202f}'
            | '\u{2e80}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{ff00}'..='\u{ff9f}' | '\u{20000}'..='\u{dffff}'
    )
}

#[inline(always)]
pub(crate) fn takes_space_after(c: char) -> bool {
    !touches_nothing(c) && !matches!(c, '(' | '[' | '{' | '“' | '‘')
}

#[inline(always)]
pub(crate) fn takes_space_before(c: char) -> bool {
    !touches_nothing(c) && !matches!(c, ')' | ']' | '}' | '”' | '’' | '.' | ',' | ';' | ':' | '!' | '?' | '%')
}

#[inline(always)]
pub(crate) fn would_touch(left: char, right: char) -> bool {
    takes_space_after(left) && takes_space_before(right)
}

#[inline(always)]
fn fragments_touch(history: &History, left: &Fragment, right: &Fragment) -> bool {
    takes_space_after(history.char(left.slots.last())) && takes_space_before(history.char(right.slots.first()))
}

/// Whether one leaf is enough to tell that no soft space has to come or go in the gap before fragment `index`.
#[inline(always)]
fn is_at_rest(history: &History, leaf: &[Fragment], index: usize) -> bool {
    let (mut start, mut end, mut has_ready) = (index, index, false);
    while let Some(hidden) = leaf.get(end).filter(|one| one.is_in_gap()) {
        (end, has_ready) = (end + 1, has_ready | hidden.is_ready());
    }
    while let Some(hidden) = leaf.get(start.wrapping_sub(1)).filter(|one| one.is_in_gap()) {
        (start, has_ready) = (start - 1, has_ready | hidden.is_ready());
    }
    let (Some(left), Some(right)) = (leaf.get(start.wrapping_sub(1)), leaf.get(end)) else { return false };
    left.is_hard() && right.is_hard() && !(has_ready && fragments_touch(history, left, right))
}

/// The same for the gaps on both sides of a fragment, or the one that it is in.
#[inline]
fn leaves_gaps_at_rest(history: &History, leaf: &[Fragment], index: usize) -> bool {
    is_at_rest(history, leaf, index + 1) && (!leaf[index].visible() || is_at_rest(history, leaf, index))
}

/// The slots that a pass over the leaves has stirred.
#[derive(Default)]
pub(super) struct Stirred {
    pub slots: Vec<Slots>,
    /// Those whose only gap in doubt lies across the start of a leaf, where it can be read without a search.
    at_edges: Vec<(Option<Cursor>, Slots)>,
    /// Soft spaces may have to come or go by this pass.
    pub is_wanted: bool,
    /// The start of the leaf in hand, and of the next.
    pub edges: [Option<Cursor>; 2],
}

impl Stirred {
    pub fn new(slots: Vec<Slots>) -> Self {
        Self { slots, ..Self::default() }
    }

    /// Notes those of a leaf's `changed` fragments, given as bits, whose gaps may not be at rest.
    #[inline(always)]
    pub fn note(&mut self, history: &History, leaf: &[Fragment], changed: u64) {
        if changed.count_ones() <= 2 || leaf.len() >= u64::BITS as usize {
            let restless = bits(changed).filter(|&index| !leaves_gaps_at_rest(history, leaf, index));
            return self.slots.extend(restless.map(|index| leaf[index].slots));
        }
        let [mut shown, mut ready, mut stops] = [0_u64; 3];
        for one in leaf.iter().rev() {
            let add = |all: u64, bit: bool| all << 1 | u64::from(bit);
            [shown, ready, stops] =
                [add(shown, one.visible()), add(ready, one.is_ready()), add(stops, !one.is_in_gap())];
        }
        // A gap is named by the bit of what ends it. A carry runs through hidden fragments to that.
        let (last, hidden) = (1 << leaf.len(), !stops & ((1 << leaf.len()) - 1));
        let gaps_at = |places: u64| (((places & hidden) + hidden) | places) & !hidden;
        let (stirred, soft) = (gaps_at(changed << 1 | changed & shown), stops & (ready | !shown));
        let (odd, first) = (soft | gaps_at(soft << 1), gaps_at(1));
        for end in bits(stirred & (odd | first | last | gaps_at(ready & hidden))) {
            let (gap, highest) = (1 << end, |bits: u64| bits.ilog2() as usize);
            let slots = leaf[highest(changed & (gap | (gap - 1)))].slots;
            match (gap == first, gap == last) {
                _ if gap & odd != 0 => self.slots.push(slots),
                (false, false) if !fragments_touch(history, &leaf[highest(stops & (gap - 1))], &leaf[end]) => {}
                (true, false) | (false, true) => self.at_edges.push((self.edges[usize::from(gap == last)], slots)),
                _ => self.slots.push(slots),
            }
        }
    }

    /// Those that are left once the gaps across the edges of leaves have been read.
    pub fn finish(mut self, view: View) -> Vec<Slots> {
        for same in self.at_edges.chunk_by(|a, b| a.0 == b.0) {
            let start = same[0].0.map(|at| Point { at, n: view.tree.get(at).slots.start });
            if !start.is_some_and(|start| view.rests_at(start)) {
                self.slots.extend(same.iter().map(|&(_, slots)| slots));
            }
        }
        self.slots
    }
}

/// The places of the bits that are set, lowest first.
#[inline(always)]
fn bits(mut all: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (all != 0).then(|| all.trailing_zeros() as usize)?;
        all &= all - 1;
        Some(lowest)
    })
}

impl Checkout {
    /// Notes the slots that the tree has just shown, hidden or made ready, unless that plainly leaves soft spaces alone.
    #[inline(always)]
    pub(super) fn watch_last_gaps(&mut self, history: &History, slots: Slots) {
        if history.has_words || !self.tree.is_mixed() {
            return;
        }
        let (leaf, index) = self.tree.last_change();
        let own = leaf[index];
        let before = if own.slots.start < slots.start { Some(&own) } else { leaf[..index].last() };
        let goes_on = |before: &Fragment| {
            (before.form(), own.form()) == (Form::Text, Form::Text)
                && before.visible()
                && before.holds(Slot { n: slots.start.wrapping_sub(1), ..slots.first() })
        };
        let rests = if before.is_some_and(goes_on) {
            // A key at the end of a row of text makes no difference to the gap there, if the row still ends alike.
            // It would if it parted a row, since no soft space shows inside one.
            let chain = history.chain(slots.chain);
            let parts_none = !chain.forked && (slots.end < own.slots.end || slots.end == chain.next_char());
            let takes_space = |n| takes_space_after(chain.char(n));
            (self.stirred.is_empty() && parts_none && takes_space(slots.start - 1) == takes_space(slots.end - 1))
                || is_at_rest(history, leaf, index + 1)
        } else {
            leaves_gaps_at_rest(history, leaf, index)
        };
        if !rests {
            self.stirred.push(slots);
        }
    }

    /// Applies the rule to the gaps at both ends of all slots that were stirred.
    pub(super) fn respace(&mut self, history: &History, watch: &mut Watch) {
        if self.stirred.is_empty() {
            return;
        }
        let mut stirred = std::mem::take(&mut self.stirred);
        for slots in stirred.drain(..) {
            let (view, first) = (self.view(history), self.view(history).point_before(slots.first()));
            let own = view.tree.get(first.at);
            let last =
                if own.holds(slots.last()) { Point { n: slots.end, ..first } } else { view.point_after(slots.last()) };
            if view.rests_at(first) && ((first.at == last.at && !own.visible()) || view.rests_at(last)) {
                continue;
            }
            let start = view.offset_of(first).chars;
            let done_to = self.respace_at(history, start, watch);
            let end = self.view(history).offset_of(self.view(history).point_after(slots.last())).chars;
            if end > done_to {
                self.respace_at(history, end, watch);
            }
        }
        self.stirred = stirred;
    }

    /// Returns the offset at which the gap now ends.
    fn respace_at(&mut self, history: &History, offset: u32, watch: &mut Watch) -> u32 {
        let SoftGap { start, shown, wanted } = self.view(history).soft_gap(offset);
        for &soft in shown.iter().filter(|&&soft| Some(soft) != wanted) {
            self.flip(history, soft, false, watch);
        }
        if let Some(soft) = wanted.filter(|soft| !shown.contains(soft)) {
            self.flip(history, soft, true, watch);
        }
        start + u32::from(wanted.is_some())
    }

    pub(super) fn flip(&mut self, history: &History, soft: Slots, shown: bool, watch: &mut Watch) {
        let at = self.tree.find(soft.first());
        let flip = Flip { slots: soft, size: self.tree.get(at).measure(1), shown, at: self.tree.position(at) };
        self.tree.update(at, soft, |fragment| fragment.set(Fragment::VISIBLE, shown));
        self.flipped(history, flip, watch);
    }
}

impl View<'_> {
    /// Whether the nearest fragments are enough to tell that no soft space has to come or go at a place.
    fn rests_at(&self, Point { at, n }: Point) -> bool {
        const NEAR: usize = 24;
        let (own, mut has_ready) = (self.tree.get(at), false);
        // The character on one side, if there is one. `None` if it is far, or a soft space that is ready.
        let mut side = |mut next: Option<Cursor>, forward: bool| {
            for _ in 0..NEAR {
                let Some(at) = next else { return Some(None) };
                let one = self.tree.get(at);
                if one.visible() {
                    return one.is_hard().then(|| Some(if forward { one.slots.first() } else { one.slots.last() }));
                }
                (has_ready, next) = (has_ready | one.is_ready(), if forward { self.next(at) } else { self.prev(at) });
            }
            None
        };
        let (before, after) = match n {
            _ if own.form() == Form::Marker => return false,
            _ if n == own.slots.start => (self.prev(at), Some(at)),
            _ if n < own.slots.end && own.visible() => return true,
            _ => (Some(at), self.next(at)),
        };
        let (Some(left), Some(right)) = (side(before, false), side(after, true)) else { return false };
        let touch = |(left, right)| would_touch(self.history.char(left), self.history.char(right));
        !(has_ready && left.zip(right).is_some_and(touch))
    }

    fn soft_gap(&self, offset: u32) -> SoftGap {
        let (history, len) = (self.history, self.size().chars);
        let is_soft = |offset: &u32| self.tree.get(self.slot_at(*offset).1.at).form() == Form::Ready;
        let start = offset - (0..offset).rev().take_while(is_soft).count() as u32;
        let end = offset + (offset..len).take_while(is_soft).count() as u32;
        let wanted =
            (start > 0 && end < len).then(|| [self.slot_at(start - 1), self.slot_at(end)]).and_then(|[left, right]| {
                let apart = left.0.n + 1 == self.tree.get(left.1.at).slots.end;
                (apart && would_touch(history.char(left.0), history.char(right.0)) && !history.is_row(left.0, right.0))
                    .then(|| self.first_ready(left.1.at))?
            });
        SoftGap { start, shown: (start..end).map(|offset| self.slot_at(offset).0.into()).collect(), wanted }
    }

    /// The first soft space that is ready in the gap after a fragment.
    pub(crate) fn first_ready(&self, mut at: Cursor) -> Option<Slots> {
        loop {
            at = self.next(if self.tree.get(at).form() == Form::Marker { at } else { self.tree.past_idle(at) })?;
            match self.tree.get(at) {
                fragment if fragment.form() == Form::Ready => return Some(fragment.slots),
                fragment if fragment.visible() => return None,
                _ => {}
            }
        }
    }
}
