//! An edit changes the page by its splice alone, so every soft space that it has stirred is pinned to show as it did.
//!
//! A cover is for good. When a later key parts the words again, it writes a new soft space. Releasing covers would cost each
//! key of a long row of backspaces all the soft spaces that the row has passed.

use retract_prose::is_line_end;

use super::claim::{Claim, OpList};
use super::replacement::is_stop;
use super::sight::{Sight, State};
use super::window::{Cell, Window};
use crate::change::Role;
use crate::checkout::{Form, SoftGap, would_touch};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Slot, Slots};
use crate::{Document, Error, Signature, Written};

/// How far hidden text is followed.
const MOST_BREAKS: u32 = 32;
const LONGEST_GAP: u32 = 256;

/// Keeps the soft spaces that show in each gap, or if none does, covers all that could.
pub(crate) fn pin_gaps(draft: &mut Draft, gaps: &[SoftGap]) {
    for gap in gaps {
        if may_swap(draft.sight(), gap) {
            continue;
        }
        let (view, mut claim) = (draft.view(), Claim::new(Aside::Pin));
        let at = |slot: Slot| view.point_before(slot).at;
        for slot in gap.shown.iter().copied().map(Slots::first) {
            claim.keep(draft.sight(), slot);
        }
        let first = gap.wanted.filter(|_| gap.shown.is_empty());
        std::iter::successors(first, |soft| view.first_ready(at(soft.first()))).for_each(|soft| claim.cover(soft));
        draft.claim([claim]);
    }
}

/// Pins a soft space that shows after a blank at the `caret` only by a colleague's pin. Their next letter ends that pin, and
/// may race this key.
pub(super) fn share_pin(draft: &mut Draft, caret: u32) {
    let (sight, mut claim) = (draft.sight(), Claim::new(Aside::Pin));
    let soft = sight.shown_from(caret, true).next().filter(|(.., stretch)| stretch.form != Form::Text);
    let Some((_, slot, stretch)) = soft else { return };
    let follows_blank =
        sight.shown_from(caret, false).next().is_some_and(|(c, slot, _)| c == ' ' && sight.is_own(slot.chain));
    if follows_blank && sight.own_claims(stretch.marks).next().is_none() {
        claim.keep(sight, slot);
        draft.claim([claim]);
    }
}

/// Whether one soft space can take the place of another. If that were kept, it would still show once the words have a blank
/// between them again. But what this run has just erased must stay on the caret's side, where its replacement goes.
fn may_swap(sight: Sight, gap: &SoftGap) -> bool {
    let (Some(wanted), [_]) = (gap.wanted, &gap.shown[..]) else { return false };
    // After a pasted sentence, the space may belong to the original that its author is about to delete.
    let before = sight.shown_from(sight.offset_of(wanted.first()), false).next();
    if before.is_some_and(|(c, ..)| is_stop(c)) {
        return false;
    }
    let between = sight.walk(sight.view.point_after(wanted.last()), true).take_while(|(it, _)| !it.visible);
    let mut text = between.take_while(|&(_, breaks)| breaks <= MOST_BREAKS).map(|(it, _)| sight.state(&it));
    text.find(|&state| state != State::Dead) != Some(State::Taken)
}

/// Ends this run's keeps of soft spaces that would show without them, as after a word beside one has been retyped.
pub(super) fn needless_keeps(sight: Sight, window: &Window) -> Vec<Claim> {
    let shown = || window.cells.iter().filter(|cell| cell.shows());
    let is_needless =
        |((left, soft), right): &((&Cell, &Cell), &Cell)| soft.is_soft() && would_touch(left.char, right.char);
    let end = |((_, soft), _): ((_, &Cell), _)| {
        let mut claim = Claim::new(Aside::Pin);
        claim.replaces.extend(sight.own_claims(soft.marks).filter(|&op| sight.is_claim(op, Aside::Pin)));
        claim
    };
    shown().zip(shown().skip(1)).zip(shown().skip(2)).filter(is_needless).map(end).collect()
}

/// Ends this run's covers of the soft spaces in a gap, once it has erased all that was before the gap in its sentence.
pub(super) fn needless_covers(sight: Sight, offset: u32) -> Option<Claim> {
    let mut before = sight.shown_from(offset, false).map(|(c, ..)| c);
    before.next().is_none_or(|c| is_line_end(c) || (c == ' ' && before.next().is_some_and(is_stop))).then_some(())?;
    let gap = sight.walk(sight.gap_start(offset)?, true);
    let gap =
        gap.take_while(|&(it, breaks)| !it.visible && breaks <= LONGEST_GAP).filter(|(it, _)| it.form == Form::Soft);
    let mut claim = Claim::new(Aside::Pin);
    claim
        .replaces
        .extend(gap.flat_map(|(it, _)| sight.own_claims(it.marks)).filter(|&op| sight.is_claim(op, Aside::Pin)));
    Some(claim)
}

impl Document {
    /// Whether the newest change here is an edit that asks for [`Self::release_outgrown`].
    #[inline]
    pub fn has_outgrown(&self) -> bool {
        self.outgrown().next().is_some()
    }

    fn outgrown(&self) -> impl Iterator<Item = Op> {
        let graph = &self.history.graph;
        let asides = graph.len.checked_sub(1).into_iter().flat_map(|last| graph.change_of(last).skip(1));
        let claim = |effect: &Effect| if let Effect::Op(Link::Outgrown, claim) = *effect { Some(claim) } else { None };
        asides.flat_map(|lv| self.history.effects(graph.op(lv))).filter_map(claim)
    }

    /// Lets go of a word that a revert left only because someone was typing against it, once their key has set it apart.
    /// An edit changes the text by its splice alone, so this is a change of its own.
    pub fn release_outgrown(&mut self, signature: &Signature) -> Result<Written, Error> {
        let (claims, history): (OpList, _) = (self.outgrown().collect(), &self.history);
        let ended = history.by_run(Ops::normalize(claims.iter().map(|&op| op.into())).to_vec(), true);
        let repairs = self.present.repairs_if(history, [&ended, &[]], [&ended, &[]]);
        let release = Operation::with(claims.into_iter().map(|claim| Effect::Op(Link::Release, claim)));
        // The typist will type what the seam at the caret lacks, but not what one beyond it does.
        let (view, graph) = (self.view(), &history.graph);
        let typed = history.written(graph.op(graph.change_of(graph.len - 1).start).into());
        let order = |slot: Slot| view.order(view.point_before(slot));
        let is_beyond = |space: &Operation| {
            space.effects.contains(&Effect::Number(Link::Soft, 1))
                && typed.each().next_back().is_some_and(|key| {
                    history.char(key) == ' ' && space.origins.left.is_some_and(|left| order(left) > order(key))
                })
        };
        let is_due = |repair: &Operation| repair.effects[0] == Aside::Pin.effect() || is_beyond(repair);
        let repairs = Vec::from_iter(repairs.into_iter().filter(|it| is_due(&it.operation))).into_iter();
        let repairs = repairs.map(|repair| repair.intern(&mut self.history));
        let operations: Vec<_> = [release].into_iter().chain(repairs).collect();
        self.open(Role::Attributes, signature, &operations, None)
    }
}
