//! Soft spaces: the first that is ready in a gap shows, if the characters on its two sides would touch.

use smallvec::SmallVec;

use super::rearrange::Flip;
use super::{Checkout, Cursor, Form, Fragment, View, Watch};
use crate::history::History;
use crate::local::Slots;

/// The soft spaces that are ready and show between two other characters, and the one that should.
pub(crate) struct SoftGap {
    start: u32,
    pub shown: Vec<Slots>,
    pub wanted: Option<Slots>,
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

/// Whether one leaf is enough to tell that no soft space has to come or go in the gap before fragment `index`.
#[inline]
fn is_at_rest(history: &History, leaf: &[Fragment], index: usize) -> bool {
    let stops = |one: &Fragment| one.visible() || one.form() == Form::Marker;
    let (Some(left), Some(right)) = (leaf[..index].iter().rposition(stops), leaf[index..].iter().position(stops))
    else {
        return false;
    };
    let (between, [left, right]) = (&leaf[left + 1..index + right], [leaf[left], leaf[index + right]]);
    [left, right].iter().all(|one| matches!(one.form(), Form::Text | Form::Soft))
        && !(between.iter().any(|one| one.form() == Form::Ready)
            && would_touch(history.char(left.slots.last()), history.char(right.slots.first())))
}

/// The same for the gaps on both sides of a fragment, or the one that it is in.
#[inline]
pub(super) fn leaves_gaps_at_rest(history: &History, leaf: &[Fragment], index: usize) -> bool {
    is_at_rest(history, leaf, index + 1) && (!leaf[index].visible() || is_at_rest(history, leaf, index))
}

impl Checkout {
    /// Notes slots that the tree has just shown, hidden or made ready, unless that plainly leaves soft spaces alone.
    #[inline(always)]
    pub(super) fn watch_last_gaps(&mut self, history: &History, slots: Slots) {
        if self.tree.is_mixed() {
            let (leaf, index) = self.tree.last_change();
            if !leaves_gaps_at_rest(history, leaf, index) {
                self.stirred.push(slots);
            }
        }
    }

    /// Stops soft spaces from coming and going, or lets them again.
    pub fn hold_spaces(&mut self, history: &History, holds: bool, watch: &mut Watch) {
        self.holds_spaces = holds;
        self.respace(history, watch);
    }

    /// While spaces are held, the gaps in which one would come or go if they were not, in shown order.
    pub fn restless_gaps(&mut self, history: &History) -> Vec<SoftGap> {
        let (stirred, view) = (std::mem::take(&mut self.stirred), self.view(history));
        let ends = stirred.iter().flat_map(|slots| [view.point_before(slots.first()), view.point_after(slots.last())]);
        let mut offsets: SmallVec<[u32; 8]> = ends.map(|point| view.offset_of(point).chars).collect();
        offsets.sort_unstable();
        offsets.dedup();
        let gaps = offsets.into_iter().map(|offset| view.soft_gap(offset));
        let mut gaps: Vec<SoftGap> = gaps.filter(|gap| gap.shown != gap.wanted.as_slice()).collect();
        gaps.dedup_by_key(|gap| gap.start);
        self.stirred = stirred;
        self.stirred.clear();
        self.stirred.extend(gaps.iter().flat_map(|gap| gap.shown.iter().chain(&gap.wanted)));
        gaps
    }

    /// Applies the rule to the gaps at both ends of all slots that were stirred.
    pub(super) fn respace(&mut self, history: &History, watch: &mut Watch) {
        if self.holds_spaces {
            return;
        }
        let mut stirred = std::mem::take(&mut self.stirred);
        for slots in stirred.drain(..) {
            let start = self.view(history).offset_of(self.view(history).point_before(slots.first())).chars;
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

    fn flip(&mut self, history: &History, soft: Slots, shown: bool, watch: &mut Watch) {
        let at = self.tree.find(soft.first());
        let flip = Flip { slots: soft, size: self.tree.get(at).measure(1), shown, at: self.tree.position(at) };
        self.tree.update(at, soft, |fragment| fragment.set(Fragment::VISIBLE, shown));
        self.flipped(history, flip, watch);
    }
}

impl View<'_> {
    fn soft_gap(&self, offset: u32) -> SoftGap {
        let (history, len) = (self.history, self.size().chars);
        let is_soft = |offset: &u32| self.tree.get(self.slot_at(*offset).1.at).form() == Form::Ready;
        let start = offset - (0..offset).rev().take_while(is_soft).count() as u32;
        let end = offset + (offset..len).take_while(is_soft).count() as u32;
        let wanted =
            (start > 0 && end < len).then(|| [self.slot_at(start - 1), self.slot_at(end)]).and_then(|[left, right]| {
                let apart = left.0.n + 1 == self.tree.get(left.1.at).slots.end;
                (apart && would_touch(history.char(left.0), history.char(right.0)))
                    .then(|| self.first_ready(left.1.at))?
            });
        SoftGap { start, shown: (start..end).map(|offset| self.slot_at(offset).0.into()).collect(), wanted }
    }

    /// The first soft space that is ready in the gap after a fragment.
    pub(crate) fn first_ready(&self, mut at: Cursor) -> Option<Slots> {
        loop {
            at =
                self.next(if self.tree.get(at).form() == Form::Marker { at } else { self.tree.past_hidden_text(at) })?;
            match self.tree.get(at) {
                fragment if fragment.form() == Form::Ready => return Some(fragment.slots),
                fragment if fragment.visible() => return None,
                _ => {}
            }
        }
    }
}
