//! Changes which operations are in effect, and flips the slots that depend on them.
//!
//! A revert, an undo, a preview and a look at an older version are all this one step. It touches only the fragments
//! that those operations wrote or marked.

use std::collections::BTreeSet;

use ecow::EcoVec;
use smallvec::SmallVec;

use super::rearrange::{Flip, Flips};
use super::spaces::Stirred;
use super::standings::Hold;
use super::tree::{insert_fragment, join_fragments};
use super::{Checkout, Form, Fragment, MarkKind, Marks, OpSet, Standing, Stretch, Trail, View, Watch};
use crate::Size;
use crate::history::History;
use crate::local::{ChainIx, Effect, Link, Op, Ops, RunIx, Slot, Slots, Target, count_step};

/// Operations whose standing may have changed, and whose slots have not been looked at since.
pub(crate) type Unsettled = SmallVec<[Ops; 8]>;

impl Checkout {
    #[inline]
    pub fn level(&self, target: u32) -> u32 {
        self.levels.get(target as usize).copied().unwrap_or(0)
    }

    #[inline]
    pub fn standing(&self, op: Op) -> Standing {
        self.standings[op.chain as usize].at(op.seq).0
    }

    /// Some operations, cut wherever their standing changes.
    pub fn standings_of(&self, mut ops: Ops) -> impl Iterator<Item = (Standing, Ops)> {
        std::iter::from_fn(move || {
            let (standing, same) = (!ops.is_empty()).then(|| self.standings[ops.chain as usize].at(ops.start))?;
            let part = Ops { end: same.end.min(ops.end), ..ops };
            ops.start = part.end;
            Some((standing, part))
        })
    }

    /// The first of a chain's operations that is absent.
    #[inline]
    pub fn cut(&self, chain: ChainIx) -> u32 {
        self.standings[chain as usize].cut
    }

    /// Whether a whole run stands taken back.
    #[inline]
    pub fn is_reverted(&self, history: &History, run: RunIx) -> bool {
        self.standings[history.opening(run).chain as usize].whole > 0
    }

    /// Whether a mark counts: its operation is in effect, or is a cover that an heir upholds.
    #[inline]
    pub fn acts(&self, kind: MarkKind, op: Op) -> bool {
        self.standing(op) == Standing::InEffect || (kind == MarkKind::Cover && !self.marks.heirs(op).is_empty())
    }

    /// The targets that stand taken back.
    pub fn standing_targets(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.levels).filter(|(_, level)| *level % 2 == 1).map(|(target, _)| target)
    }

    /// Whether it shows the levels of a step that is being planned.
    pub fn is_supposing(&self) -> bool {
        !self.supposed.is_empty()
    }

    pub fn has_moves(&self) -> bool {
        self.arrangement.is_some()
    }

    /// Whether the levels that an operation wrote count: it is not absent, and its step is not cancelled.
    pub fn counts(&self, history: &History, write: Op) -> bool {
        self.standing(write) != Standing::Absent
            && history.step_target(write).is_none_or(|step| self.level(step).is_multiple_of(2))
    }

    fn due_level(&self, history: &History, target: u32) -> u32 {
        let written = history.greatest_level(target, |op| self.counts(history, op));
        self.supposed.get(&target).map_or(written, |&supposed| supposed.max(written))
    }

    /// Gives a target the greatest level that counts.
    pub(super) fn read_level(&mut self, history: &History, target: u32, unsettled: &mut Unsettled) {
        self.set_level(history, target, self.due_level(history, target), unsettled);
    }

    /// If that cancels a step or lets it count again, its targets are read again. The latest go first, so each is read once.
    pub(super) fn set_level(&mut self, history: &History, target: u32, level: u32, unsettled: &mut Unsettled) {
        let (mut next, mut stale) = (Some((target, level)), BTreeSet::new());
        while let Some((target, level)) = next {
            if self.levels.len() <= target as usize {
                self.levels.resize(target as usize + 1, 0);
            }
            let named = &history.targets[target as usize];
            if std::mem::replace(&mut self.levels[target as usize], level) % 2 != level % 2 {
                self.hold(history, named, level % 2 == 1, unsettled);
                unsettled.extend(history.uses(target).links.iter().map(|&op| op.into()));
                let beneath = history.step_named(target).into_iter().flat_map(|step| history.targets_of(step));
                stale.extend(beneath.map(|target| (history.targets[target as usize].run, target)));
            }
            // One more revert of the same level can outvote a choice.
            unsettled.extend(history.choices(named.run).iter().map(|&op| op.into()));
            next = stale.pop_last().map(|(_, target)| (target, self.due_level(history, target)));
        }
    }

    /// Shows the text as if some targets were odd and some odd ones even, leaving aside the choices that stand or fall
    /// with them. The same call with the two swapped ends that.
    pub fn suppose(&mut self, history: &History, held: &[Target], lifted: &[Target], watch: &mut Watch) {
        let mut unsettled = Unsettled::new();
        held.iter().for_each(|target| self.hold(history, target, true, &mut unsettled));
        lifted.iter().for_each(|target| self.hold(history, target, false, &mut unsettled));
        self.settle(history, unsettled, watch);
    }

    /// Shows or hides some text against the rule, as marks would that are not written yet. The opposite call ends that.
    pub fn suppose_marks(&mut self, history: &History, text: impl Iterator<Item = (Slot, bool)>, watch: &mut Watch) {
        for (slot, shown) in text {
            let (at, slots) = (self.tree.find(slot), Slots::from(slot));
            let flip = Flip { slots, size: self.tree.get(at).measure(1), shown, at: self.tree.position_in(at, slot.n) };
            self.tree.update(at, slots, |fragment| fragment.set(Fragment::VISIBLE, shown));
            self.flipped(history, flip, watch);
            self.stirred.extend(self.tree.is_mixed().then_some(slots));
        }
        self.respace(history, watch);
    }

    /// Whether taking back a target would leave the text as it is. While spaces are held, that leaves them aside.
    pub fn can_do_without(&mut self, history: &History, target: &Target) -> bool {
        if let [ops] = target.edits[..]
            && self.holds_spaces
            && ops.len() == 1
            && let Some(needless) = self.view(history).is_needless(Op { chain: ops.chain, seq: ops.start })
        {
            return needless;
        }
        let (targets, mut trail) = (std::slice::from_ref(target), Trail::default());
        self.suppose(history, targets, &[], &mut Watch::Trail(&mut trail));
        self.suppose(history, &[], targets, &mut Watch::Nothing);
        // A soft space that is held does not come or go by itself once it is ready again.
        for Flip { slots, shown, .. } in trail.flips() {
            let now = self.tree.get(self.tree.find(slots.first()));
            if self.holds_spaces && now.form() == Form::Ready && now.visible() == shown {
                self.flip(history, slots, !shown, &mut Watch::Nothing);
            }
        }
        trail.len() == 0
    }

    /// Counts a target as odd, or stops doing so.
    fn hold(&mut self, history: &History, target: &Target, held: bool, unsettled: &mut Unsettled) {
        for ops in history.target_ops(target) {
            if target.edits.is_empty() {
                let whole = &mut self.standings[ops.chain as usize].whole;
                *whole = if held { *whole + 1 } else { *whole - 1 };
                unsettled.push(ops);
            } else {
                self.hold_ops(history, ops, if target.own { Hold::Withdrawn } else { Hold::Reverted }, held, unsettled);
            }
        }
    }

    pub(super) fn hold_ops(&mut self, history: &History, ops: Ops, hold: Hold, held: bool, unsettled: &mut Unsettled) {
        self.standings[ops.chain as usize].hold(ops, history.written(ops), hold, held);
        unsettled.push(ops);
    }

    /// Brings the text up to date after the standing of some operations changed. Returns how many leaves it revised.
    pub(super) fn settle(&mut self, history: &History, unsettled: Unsettled, watch: &mut Watch) -> usize {
        let affected = self.affected(history, unsettled);
        if self.arrangement.as_ref().is_some_and(|arrangement| arrangement.stale) {
            self.rearrange(history, watch);
        }
        watch.expect(history, &affected);
        let leaves = self.tree.choose(&affected, watch.is_on());
        let (mut flips, mut stirred) = (self.begin_flips(), Stirred::new(std::mem::take(&mut self.stirred)));
        for &leaf in &leaves {
            self.enter_leaf(&mut flips, leaf);
            stirred.edges = self.tree.edges(leaf);
            let at = if watch.is_on() { self.tree.before_leaf(leaf) } else { Size::default() };
            let (mut fragments, chosen) = self.tree.take_leaf(leaf);
            let growth = self.view(history).revise(&mut fragments, chosen, at, (&mut stirred, &mut flips), watch);
            self.tree.put_leaf(leaf, fragments, growth);
        }
        self.end_flips(history, flips, watch);
        self.stirred = stirred.finish(self.view(history));
        self.respace(history, watch);
        leaves.len()
    }

    /// The slots that depend on some operations. Brings up to date the operations that are linked to them.
    pub(super) fn affected(&mut self, history: &History, mut unsettled: Unsettled) -> SmallVec<[Slots; 16]> {
        let (mut affected, mut heirs, mut done) = (SmallVec::with_capacity(2 * unsettled.len()), Vec::new(), 0);
        let mut bound = SmallVec::<[Op; 4]>::new();
        // The runs in which a `keep` has come or gone. Their other choices are looked at once for all of those.
        let mut contested = SmallVec::<[RunIx; 2]>::new();
        while let Some(ops) = unsettled.get(done).map(|&ops| self.taken(ops)) {
            bound.clear();
            history.needing(ops).for_each(|op| bound.push(op));
            let written = history.chain(ops.chain).each_effect_and_written(
                ops.start..ops.end,
                #[inline(always)]
                |seq, effect| match effect {
                    Effect::Delete(slots) | Effect::Cover(slots) | Effect::Keep(slots) => affected.push(slots),
                    Effect::Inherit(_) => heirs.push(Op { chain: ops.chain, seq }),
                    Effect::Slot(..) => self.arrangement.iter_mut().for_each(|arrangement| arrangement.stale = true),
                    _ if effect.binds() => bound.push(Op { chain: ops.chain, seq }),
                    _ => {}
                },
            );
            if !written.is_empty() {
                affected.push(written);
            }
            bound.dedup();
            for &op in &bound {
                self.heed_vetoes(history, op, &mut unsettled);
                let spared =
                    self.rebind(history, op, &mut unsettled).map(|target| history.targets[target as usize].run);
                if let Some(run) = spared.filter(|run| !contested.contains(run)) {
                    contested.push(run);
                }
            }
            done += 1;
            if done == unsettled.len() && !contested.is_empty() {
                unsettled.extend(contested.drain(..).flat_map(|run| history.choices(run)).map(|&op| op.into()));
            }
        }
        self.uphold(history, heirs, &mut affected, &mut unsettled);
        if self.marks.digests.leave_out_any() {
            self.revive(history, &unsettled);
        }
        affected
    }

    /// Brings up to date which covers some heirs uphold, and adds those covers to `changed` and their slots to `affected`.
    fn uphold(
        &mut self,
        history: &History,
        mut heirs: Vec<Op>,
        affected: &mut SmallVec<[Slots; 16]>,
        changed: &mut Unsettled,
    ) {
        while let Some(heir) = heirs.pop() {
            let upholds = self.acts(MarkKind::Cover, heir);
            if std::mem::replace(&mut self.marks.lineage.entry(heir).or_default().upholds, upholds) == upholds {
                continue;
            }
            for &effect in history.effects(heir) {
                let Effect::Inherit(from) = effect else { continue };
                let upholders = &mut self.marks.lineage.entry(from).or_default().heirs;
                let had_none = upholders.is_empty();
                upholders.retain(|other| *other != heir);
                upholders.extend(upholds.then_some(heir));
                // Its covers act as they did, and its chain can stay packed.
                if had_none == upholders.is_empty() || self.standing(from) == Standing::InEffect {
                    continue;
                }
                changed.push(from.into());
                history.effects(from).iter().for_each(|&effect| match effect {
                    Effect::Cover(slots) => affected.push(slots),
                    Effect::Inherit(_) => heirs.push(from),
                    _ => {}
                });
            }
        }
    }
}

impl View<'_> {
    /// Whether every slot that a claim marks would show as it does without it. `None` if more than those depends on it.
    fn is_needless(&self, claim: Op) -> Option<bool> {
        let (effects, is_upheld) = (self.history.effects(claim), !self.marks.heirs(claim).is_empty());
        let is_plain = |effect: &Effect| match effect {
            Effect::Keep(_) | Effect::Excuse(_) | Effect::Cover(_) | Effect::Number(Link::Aside, _) => true,
            Effect::Op(link, _) => matches!(link, Link::Judges | Link::Needs | Link::Unless),
            Effect::Inherit(_) => is_upheld,
            _ => false,
        };
        let stands_alone =
            self.history.written(claim.into()).is_empty() && self.history.needing(claim.into()).next().is_none();
        (stands_alone && !effects.is_empty() && effects.iter().all(is_plain)).then_some(())?;
        let acts = |kind, op| if op == claim { is_upheld && kind == MarkKind::Cover } else { self.acts(kind, op) };
        let stays = |one: Stretch| {
            self.judged(Fragment { slots: one.slots, ..self.tree.get(one.at) }, one.writer, acts).visible()
                == one.visible
        };
        let nobody = OpSet::EMPTY;
        Some(effects.iter().all(|effect| match *effect {
            Effect::Keep(slots) | Effect::Cover(slots) => self.stretches_in(slots, &nobody).all(stays),
            _ => true,
        }))
    }

    /// Applies the rule to those fragments of a leaf at offset `at` whose bits are set. Returns how much the text grew.
    #[inline(never)]
    fn revise(
        &self,
        fragments: &mut EcoVec<Fragment>,
        mut chosen: u32,
        mut at: Size,
        (stirred, flips): (&mut Stirred, &mut Flips),
        watch: &mut Watch,
    ) -> Size {
        // `at` is the offset of fragment `measured`, and splits have moved the chosen ones on by `added`.
        let (mut growth, mut measured, mut added, mut changed) = (Size::default(), 0, 0, 0);
        // The first and the last fragment that may now be one with a neighbour.
        let mut merging = None::<(usize, usize)>;
        // Slots whose writers have one standing. Most of a leaf's chosen fragments are among the same.
        let mut alike = (Slots { chain: 0, start: 0, end: 0 }, Standing::Absent);
        while chosen != 0 {
            count_step();
            let index = chosen.trailing_zeros() as usize + added;
            let mut was = fragments[index];
            let part = if was.marks() == 0 && alike.0.covers(was.slots) {
                chosen &= chosen - 1;
                ruled(was, alike.1 == Standing::InEffect, || false)
            } else {
                let (writer, same) = self.standings[was.slots.chain as usize].at_char(was.slots.start);
                let end = self.even_end(&was, same.end, &[]);
                if was.marks() == 0 {
                    alike = (Slots { chain: was.slots.chain, start: same.start, end: same.end }, writer);
                }
                if end < was.slots.end {
                    let rest = fragments.make_mut()[index].split_off(end);
                    insert_fragment(fragments, index + 1, rest);
                    (was, added) = (fragments[index], added + 1);
                } else {
                    chosen &= chosen - 1;
                }
                self.judged(was, writer, |kind, op| self.acts(kind, op))
            };
            if part.meta != was.meta {
                fragments.make_mut()[index].meta = part.meta;
            }
            if part.visible() != was.visible() {
                while watch.is_on() && measured < index {
                    (at, measured) = (at + fragments[measured].size(), measured + 1);
                }
                let flip = Flip { slots: part.slots, size: part.measure(part.slots.len()), shown: part.visible(), at };
                flips.note(self.history, flip, &fragments[..index], watch);
                growth = growth + flip.growth();
            }
            // A hidden soft space that ceases to be ready makes no difference to its gap.
            if part.meta != was.meta && (was.visible() || part.visible() || part.is_ready()) {
                match 1_u64.checked_shl(index as u32) {
                    Some(bit) => changed |= bit,
                    None => stirred.slots.extend(self.tree.is_mixed().then_some(part.slots)),
                }
            }
            if part.form() == Form::Text {
                let joins_next = fragments.get(index + 1).is_some_and(|next| part.joins(next));
                if joins_next || fragments[..index].last().is_some_and(|last| last.joins(&part)) {
                    merging = Some((merging.map_or(index, |(first, _)| first), index));
                }
            }
        }
        if self.tree.is_mixed() {
            stirred.note(self.history, fragments, changed);
        }
        if let Some((first, last)) = merging {
            join_fragments(fragments, first.saturating_sub(1)..fragments.len().min(last + 2));
        }
        growth
    }

    /// A stretch as the rule leaves it.
    #[inline(always)]
    fn judged(&self, part: Fragment, writer: Standing, acts: impl Fn(MarkKind, Op) -> bool + Copy) -> Fragment {
        let (marks, n) = (part.marks(), part.slots.start);
        let shows = Marks::shows_with(self.marks.live(marks), n, writer == Standing::InEffect, acts);
        ruled(part, shows, || self.marks.live_of_kind(marks, n, MarkKind::Keep).any(|op| acts(MarkKind::Keep, op)))
    }
}

/// A fragment that the rule for slots `shows`, or not. Whether a soft space that is ready shows is decided with its gap.
#[inline(always)]
fn ruled(mut part: Fragment, shows: bool, is_kept: impl FnOnce() -> bool) -> Fragment {
    if part.form() == Form::Text {
        part.set(Fragment::VISIBLE, shows);
    } else if part.form() != Form::Marker {
        let is_ready = shows && !is_kept();
        part.set_form(if is_ready { Form::Ready } else { Form::Soft });
        part.set(Fragment::VISIBLE, if is_ready { part.visible() } else { shows });
    }
    part
}
