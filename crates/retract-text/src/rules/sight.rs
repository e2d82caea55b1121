//! What slots mean to the run that is editing.

use retract_prose::{VALUE_CONTEXT, joins};
use smallvec::SmallVec;

use super::drafts::Drafts;
use crate::checkout::{Form, Mark, MarkKind, MarkList, OpSet, Point, Standing, Stretch, View};
use crate::local::{Aside, ChainIx, Effect, Link, Op, RunIx, Slot, Slots};

pub(super) static NOBODY: &OpSet = &{ OpSet::EMPTY };

/// A word that is longer is followed no further.
pub(super) const LONGEST_WORD: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// It shows, and this run wrote it.
    Own,
    Shown,
    /// This run has deleted it, and another wrote or keeps it.
    Taken,
    /// Hidden text that a revert or an undo could show.
    Returnable,
    /// Hidden text that its own author took out again, and hidden slots that are not text.
    Dead,
}

impl State {
    #[inline]
    pub fn shows(self) -> bool {
        matches!(self, Self::Own | Self::Shown)
    }
}

/// An edit of another run that wrote or deleted a slot.
#[derive(Clone, Copy)]
pub(super) struct Touch {
    pub op: Op,
    pub run: RunIx,
    pub wrote: bool,
    /// Taking the edit back, or bringing it back, would hide the slot. Otherwise it would show it.
    pub shows_it: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Sight<'a> {
    pub view: View<'a>,
    pub run: RunIx,
    pub drafts: Drafts<'a>,
}

impl<'a> Sight<'a> {
    /// One that has no draft in view.
    pub fn of(view: View<'a>, run: RunIx) -> Self {
        Self { view, run, drafts: Drafts::None }
    }

    #[inline(always)]
    pub fn run_of(&self, chain: ChainIx) -> RunIx {
        self.view.history.chain(chain).run
    }

    #[inline(always)]
    pub fn is_own(&self, chain: ChainIx) -> bool {
        self.run_of(chain) == self.run
    }

    #[inline]
    pub fn clock(&self, op: Op) -> u32 {
        self.view.history.clock(op)
    }

    #[inline]
    pub fn written_at(&self, slot: Slot) -> u32 {
        self.clock(self.view.history.writer(slot))
    }

    #[inline]
    pub fn state(&self, stretch: &Stretch) -> State {
        let writer = self.run_of(stretch.slots.chain);
        if stretch.visible {
            return if writer == self.run { State::Own } else { State::Shown };
        }
        if stretch.form != Form::Text || stretch.writer == Standing::Withdrawn {
            return State::Dead;
        }
        // What its own author deleted comes back when that author is taken back, if someone else keeps it.
        let is_held = || self.markers(stretch.marks, 0, MarkKind::Keep).any(|op| self.run_of(op.chain) != writer);
        let mut state = State::Returnable;
        for op in self.view.marks().live_of_kind(stretch.marks, stretch.slots.start, MarkKind::Delete) {
            match self.run_of(op.chain) {
                run if run == writer && self.view.standing(op) == stretch.writer && !is_held() => return State::Dead,
                run if run == self.run && self.view.standing(op) == Standing::InEffect => state = State::Taken,
                _ => {}
            }
        }
        state
    }

    /// Whether nobody has deleted, covered or kept a slot in this version.
    #[inline]
    pub fn is_unmarked(&self, marks: MarkList, n: u32) -> bool {
        let is_absent = |mark: Mark| match mark.kind {
            MarkKind::Excuse => true,
            MarkKind::Cover if self.view.history.softens(mark.op(n)) => true,
            _ => self.view.standing(mark.op(n)) == Standing::Absent || self.overlooks(mark.op(n)),
        };
        marks == 0 || self.view.marks().iter(marks).all(is_absent)
    }

    /// Whether this run wrote a slot, and no other has a live mark on it.
    #[inline]
    pub fn is_private(&self, chain: ChainIx, marks: MarkList) -> bool {
        self.is_own(chain)
            && !self.is_parted()
            && (marks == 0 || self.view.marks().live(marks).all(|mark| self.is_own(mark.op(0).chain)))
    }

    /// Whether a part of this run may stand taken back. This only saves looking.
    #[inline]
    fn is_parted(&self) -> bool {
        let history = self.view.history;
        history.run(self.run).targets.iter().any(|&target| self.view.level(target) % 2 == 1)
    }

    /// Whether a cover of a slot has been inherited, so that a later claim answers for it.
    pub fn is_built_on(&self, marks: MarkList) -> bool {
        self.view.marks().live_of_kind(marks, 0, MarkKind::Cover).any(|op| !self.view.marks().heirs(op).is_empty())
    }

    /// Whether this run covers a slot, by itself or as an heir, whichever other runs are taken back.
    pub fn covers_for_sure(&self, marks: MarkList) -> bool {
        let needs_another = |it: &Effect| matches!(it, Effect::Op(Link::Needs, on) if !self.is_own(on.chain));
        let is_sure = |op: Op| {
            self.is_own(op.chain)
                && self.view.standing(op) == Standing::InEffect
                && !self.view.history.softens(op)
                && !self.view.history.effects(op).iter().any(needs_another)
        };
        self.markers(marks, 0, MarkKind::Cover)
            .any(|op| is_sure(op) || self.view.marks().heirs(op).iter().copied().any(is_sure))
    }

    /// Whether a slot would show if some operations were withdrawn.
    pub fn shows_without(&self, slot: Slot, ops: &[Op]) -> bool {
        self.view.shows_if(slot, self.marks_of(slot), |kind, op| !ops.contains(&op) && self.view.acts(kind, op))
    }

    /// The operations in effect that mark a slot in one way.
    #[inline]
    pub fn markers(self, marks: MarkList, n: u32, kind: MarkKind) -> impl Iterator<Item = Op> + Clone + 'a {
        self.view.marks().live_of_kind(marks, n, kind).filter(move |&op| self.view.acts(kind, op))
    }

    /// This run's claims in effect that keep or cover a slot.
    pub fn own_claims(self, marks: MarkList) -> impl Iterator<Item = Op> + 'a {
        let claims = self.view.marks().live(marks).filter(|mark| matches!(mark.kind, MarkKind::Keep | MarkKind::Cover));
        claims
            .map(|mark| mark.op(0))
            .filter(move |&op| self.is_own(op.chain) && self.view.standing(op) == Standing::InEffect)
    }

    /// The slots that a claim keeps.
    pub fn kept(self, claim: Op) -> impl Iterator<Item = Slots> + 'a {
        let effects = self.view.history.effects(claim).iter();
        effects.filter_map(|effect| if let Effect::Keep(slots) = effect { Some(*slots) } else { None })
    }

    pub fn is_claim(&self, op: Op, kind: Aside) -> bool {
        self.view.history.is_claim(op, kind)
    }

    /// Another run's last word on a slot: that it deleted it, or else that it wrote it.
    pub fn touch(&self, slot: Slot, marks: MarkList, run: RunIx) -> Option<Touch> {
        let deleters = self.view.marks().live_of_kind(marks, slot.n, MarkKind::Delete);
        let deletions = deleters.filter(|op| self.run_of(op.chain) == run).filter_map(|op| self.touch_by(op, false));
        let wrote = || (self.run_of(slot.chain) == run).then(|| self.touch_by(self.view.history.writer(slot), true))?;
        deletions.reduce(|one, other| self.weightier(one, other)).or_else(wrote)
    }

    /// The touch of an operation that `wrote` a slot, or else deleted it, if that counts.
    #[inline]
    fn touch_by(&self, op: Op, wrote: bool) -> Option<Touch> {
        let (standing, run) = (self.view.standing(op), self.run_of(op.chain));
        let counts = (standing == Standing::Reverted && (wrote || !self.overlooks(op)))
            || (standing == Standing::InEffect && run != self.run);
        counts.then_some(Touch { op, run, wrote, shows_it: wrote == (standing == Standing::InEffect) })
    }

    /// Of two deletions, one that hides the slot counts, and then the later.
    fn weightier(&self, one: Touch, other: Touch) -> Touch {
        let order =
            |a: &Touch, b: &Touch| b.shows_it.cmp(&a.shows_it).then_with(|| self.view.history.by_age(&a.op, &b.op));
        std::cmp::max_by(one, other, order)
    }

    /// Each other run's last word on a slot. What a reviewer has taken back of this run counts as another's.
    pub fn touches(&self, slot: Slot, marks: MarkList) -> SmallVec<[Touch; 2]> {
        let (mut touches, writer) = (SmallVec::<[Touch; 2]>::new(), self.run_of(slot.chain));
        let counts = |chain| !self.is_own(chain) || self.is_parted();
        for op in self.view.marks().live_of_kind(marks, slot.n, MarkKind::Delete).filter(|op| counts(op.chain)) {
            let Some(touch) = self.touch_by(op, false) else { continue };
            match touches.iter_mut().find(|known| known.run == touch.run) {
                Some(known) => *known = self.weightier(*known, touch),
                None => touches.push(touch),
            }
        }
        if counts(slot.chain)
            && touches.iter().all(|known| known.run != writer)
            && let Some(touch) = self.touch_by(self.view.history.writer(slot), true)
        {
            touches.push(touch);
        }
        if touches.len() > 1 {
            touches.sort_unstable_by_key(|touch| self.view.history.run(touch.run).id);
        }
        touches
    }

    /// The place after the character before `offset`, so before any hidden text there.
    #[inline]
    pub fn gap_start(&self, offset: u32) -> Option<Point> {
        match offset.checked_sub(1) {
            Some(left) => Some(self.view.slot_at(left).1).map(|point| Point { n: point.n + 1, ..point }),
            None => self.view.start(),
        }
    }

    /// The place before the character at `offset`, so after any hidden text there.
    #[inline]
    pub fn gap_end(&self, offset: u32) -> Option<Point> {
        if offset < self.view.size().chars { Some(self.view.slot_at(offset).1) } else { self.view.end() }
    }

    /// The stretches that show from an offset on, nearest first. A `point` in the gap there saves a search.
    #[inline(always)]
    pub fn shown_stretches(
        self,
        mut point: Option<Point>,
        mut offset: u32,
        forward: bool,
    ) -> impl Iterator<Item = Stretch> + 'a {
        let view = self.view;
        std::iter::from_fn(move || {
            if offset == if forward { view.size().chars } else { 0 } {
                return None;
            }
            let jump =
                || view.shown_near(if forward { self.gap_end(offset) } else { self.gap_start(offset) }?, forward);
            let stretch = point.and_then(|point| view.shown_near(point, forward)).or_else(jump)?;
            offset = if forward { offset + stretch.slots.len() } else { offset - stretch.slots.len() };
            point = Some(if forward { stretch.end() } else { stretch.start() });
            Some(stretch)
        })
    }

    /// The characters that show from an offset on, nearest first, each with its slot and the stretch that holds it.
    pub fn shown_from(self, offset: u32, forward: bool) -> impl Iterator<Item = (char, Slot, Stretch)> + 'a {
        let (mut stretches, mut rest) = (self.shown_stretches(None, offset, forward), None::<(Stretch, Slots)>);
        std::iter::from_fn(move || {
            if rest.is_none_or(|(_, slots)| slots.is_empty()) {
                rest = stretches.next().map(|stretch| (stretch, stretch.slots));
            }
            let (stretch, slots) = rest.as_mut()?;
            let slot = if forward { slots.first() } else { slots.last() };
            (slots.start, slots.end) = (slots.start + u32::from(forward), slots.end - u32::from(!forward));
            Some((self.view.history.char(slot), slot, *stretch))
        })
    }

    /// The characters from an offset on that belong to the value on its other side, nearest first.
    pub fn rest_of_value(self, offset: u32, forward: bool) -> impl Iterator<Item = (char, Slot, Stretch)> + 'a {
        let [behind, ahead] =
            [(!forward, VALUE_CONTEXT), (forward, LONGEST_WORD)].map(|(way, most)| self.read(offset, way, most));
        self.shown_from(offset, forward).take(joined_len(&behind, &ahead, forward))
    }

    /// So many of the characters that show from an offset on, nearest first.
    pub fn read(self, offset: u32, forward: bool, most: usize) -> SmallVec<[char; LONGEST_WORD]> {
        let mut chars = SmallVec::new();
        for stretch in self.shown_stretches(None, offset, forward) {
            let chain = self.view.history.chain(stretch.slots.chain);
            in_order(stretch.slots, forward).take(most - chars.len()).for_each(|slot| chars.push(chain.char(slot.n)));
            if chars.len() == most {
                break;
            }
        }
        chars
    }

    /// The operations that mark a slot in one way, or would after an undo. Those are among the dead marks, which can be many.
    pub fn marking(self, slot: Slot, kind: MarkKind) -> impl Iterator<Item = Op> + 'a {
        let (view, marks) = (self.view, self.marks_of(slot));
        let may_return = view.standing_targets().next().is_some();
        let all = may_return.then(|| view.marks().of_kind(marks, slot.n, kind)).into_iter().flatten();
        let live = (!may_return).then(|| view.marks().live_of_kind(marks, slot.n, kind)).into_iter().flatten();
        all.filter(move |&op| {
            matches!(view.standing(op), Standing::InEffect | Standing::Reverted) && !self.overlooks(op)
        })
        .chain(live.filter(move |&op| view.standing(op) == Standing::InEffect))
    }

    /// Whether `other` is part of a spelling that someone changed in or against the value of `letter`, and that has this letter too.
    pub fn is_spelt_with(&self, letter: Slot, other: Slot) -> bool {
        let wrote_on = |run: RunIx| {
            run == self.run_of(other.chain)
                && self.marking(letter, MarkKind::Delete).all(|op| self.run_of(op.chain) != run)
        };
        let mut claims = self.marking(letter, MarkKind::Keep).filter(|&op| self.is_claim(op, Aside::Value));
        claims.any(|op| {
            (wrote_on(self.run_of(op.chain)) && self.is_typed_with(op, other))
                || self.marking(other, MarkKind::Keep).any(|it| it == op)
        })
    }

    /// Whether a run wrote a slot and a claim in one edit, or with no blank between them.
    fn is_typed_with(&self, claim: Op, slot: Slot) -> bool {
        let (history, writer) = (self.view.history, self.view.history.writer(slot));
        let next = Slot { chain: claim.chain, n: history.chain(claim.chain).chars_before(claim.seq) };
        let (first, last) = if slot.n < next.n { (slot, next) } else { (next, slot) };
        let is_blank = |n: u32| {
            let slot = Slot { chain: history.holder::<false>(last.chain, n), n };
            history.char(slot).is_whitespace()
                && (history.writer(slot) != writer || n >= next.n)
                && !history.is_aside(history.writer(slot))
        };
        !(first.n..last.n).take(2 * LONGEST_WORD).any(is_blank)
    }

    /// When an edit came to stand as it does: when it was made, or last taken back.
    pub fn turned_at(&self, op: Op) -> u32 {
        let (view, history) = (self.view, self.view.history);
        let holds = |&&target: &&u32| {
            let edits = &history.targets[target as usize].edits;
            view.level(target) % 2 == 1 && (edits.is_empty() || edits.iter().any(|ops| ops.overlap(op.into()) > 0))
        };
        let targets = history.run_of(op.chain).targets.iter().filter(|_| view.standing(op) == Standing::Reverted);
        let writes = |&target: &u32| history.uses(target).levels.iter().filter(move |it| it.1 == view.level(target));
        let reverts = targets.filter(holds).flat_map(writes).filter(|it| view.standing(it.0) != Standing::Absent);
        reverts.map(|&(revert, _)| self.clock(revert) + 1).min().unwrap_or_else(|| self.clock(op))
    }

    /// Whether a slot was there at some time, and an edit that wrote or deleted it has been taken back or brought back since.
    pub fn has_turned_since(&self, slot: Slot, marks: MarkList, time: u32) -> bool {
        let history = self.view.history;
        let hiders = self.touches(slot, marks).into_iter().filter(|it| !it.shows_it && self.clock(it.op) < time);
        let targets = hiders.flat_map(|touch| history.run(touch.run).targets.iter().map(move |&it| (it, touch.op)));
        let holds = |&(target, op): &(u32, Op)| {
            let edits = &history.targets[target as usize].edits;
            edits.is_empty() || edits.iter().any(|ops| ops.overlap(op.into()) > 0)
        };
        targets.filter(holds).any(|(target, _)| self.has_other_level(target, time))
    }

    /// Whether that may be so of any slot of the stretch that holds one.
    pub fn may_have_turned_since(&self, slot: Slot, marks: MarkList, time: u32) -> bool {
        let (view, history) = (self.view, self.view.history);
        let chains = view.marks().live_of_kind(marks, slot.n, MarkKind::Delete).map(|op| op.chain).chain([slot.chain]);
        chains.flat_map(|chain| &history.run_of(chain).targets).any(|&target| self.has_other_level(target, time))
    }

    fn has_other_level(&self, target: u32, time: u32) -> bool {
        let is_earlier = |write: Op| self.view.standing(write) != Standing::Absent && self.clock(write) < time;
        self.view.history.level_among(target, is_earlier) % 2 != self.view.level(target) % 2
    }

    /// When the latest deletion in effect of a stretch's first slot was made.
    pub fn deleted_at(&self, stretch: &Stretch) -> Option<u32> {
        self.markers(stretch.marks, stretch.slots.start, MarkKind::Delete).map(|op| self.clock(op)).max()
    }

    pub fn chars(self, slots: Slots) -> impl DoubleEndedIterator<Item = char> + 'a {
        let chain = self.view.history.chain(slots.chain);
        (slots.start..slots.end).map(|n| chain.char(n))
    }
}

/// How many characters of `ahead` make one value with `behind`. Both are read outwards from the point between them.
pub(super) fn joined_len(behind: &[char], ahead: &[char], forward: bool) -> usize {
    let mut text: Vec<char> = behind.iter().rev().chain(ahead).copied().collect();
    if !forward {
        text.reverse();
    }
    let is_joined = |count: &usize| {
        let (before, after) = text.split_at(if forward { behind.len() + count } else { ahead.len() - count });
        joins(before, after)
    };
    (0..ahead.len()).take_while(is_joined).count()
}

#[inline]
pub(super) fn in_order(slots: Slots, forward: bool) -> impl Iterator<Item = Slot> {
    (0..slots.len()).map(move |step| Slot {
        chain: slots.chain,
        n: if forward { slots.start + step } else { slots.end - 1 - step },
    })
}
