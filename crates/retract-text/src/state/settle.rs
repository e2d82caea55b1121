//! Changes which operations are in effect, and flips the slots that depend on them.
//!
//! A revert, an undo, a preview and a look at an older version are all this one step. It touches only the fragments
//! that those operations wrote or marked.

use smallvec::SmallVec;

use super::tree::insert_fragment;
use super::{Fragment, MarkKind, OpSet, Standing, Watch};
use crate::history::{Cuts, cut_of};
use crate::local::{Effect, Op, Ops, Slots, Target, count_step};
use crate::snug::Snug;
use crate::{Document, Size};

/// Operations whose standing has changed, and whose slots have not been looked at since.
pub(crate) type Unsettled = SmallVec<[Ops; 16]>;

/// What has been written about one target.
#[derive(Clone, Debug, Default)]
pub(crate) struct Levels {
    /// The greatest that is not absent. Odd means taken back.
    pub level: u32,
    pub writes: SmallVec<[(Op, u32); 1]>,
}

impl Document {
    pub(crate) fn level(&self, target: u32) -> u32 {
        self.levels.get(target as usize).map_or(0, |levels| levels.level)
    }

    pub(super) fn write_level(&mut self, target: u32, op: Op, level: u32, unsettled: &mut Unsettled) {
        self.levels.make_room(self.history.targets.len() - self.levels.len());
        self.levels.resize_with(self.history.targets.len(), Levels::default);
        let levels = &mut self.levels[target as usize];
        let named = &self.history.targets[target as usize];
        if levels.writes.is_empty() && !named.own {
            self.runs[named.run as usize].targets.push(target);
        }
        levels.writes.push((op, level));
        if level > levels.level && self.standing(op) != Standing::Absent {
            self.set_level(target, level, unsettled);
        }
    }

    fn set_level(&mut self, target: u32, level: u32, unsettled: &mut Unsettled) {
        let old = std::mem::replace(&mut self.levels[target as usize].level, level);
        if old % 2 != level % 2 {
            self.hold(&self.history.targets[target as usize].clone(), level % 2 == 1, unsettled);
        }
    }

    /// Shows the text as if some targets were odd and some odd ones even. The same call with the two swapped ends that.
    pub(crate) fn suppose(&mut self, held: &[Target], lifted: &[Target], watch: &mut Watch) {
        let mut unsettled = Unsettled::new();
        held.iter().for_each(|target| self.hold(target, true, &mut unsettled));
        lifted.iter().for_each(|target| self.hold(target, false, &mut unsettled));
        self.settle(&unsettled, watch);
    }

    /// Counts a target as odd, or stops doing so.
    fn hold(&mut self, target: &Target, held: bool, unsettled: &mut Unsettled) {
        for ops in self.history.target_ops(target) {
            let written = self.history.written(ops);
            let standings = &mut self.history.chains[ops.chain as usize].standings;
            if target.edits.is_empty() {
                standings.whole = if held { standings.whole + 1 } else { standings.whole - 1 };
            } else {
                standings.hold(ops, written, target.own, held);
            }
            unsettled.push(ops);
        }
    }

    /// Shows the version that `cuts` describes. No cuts is the present, which every public call returns to.
    /// Returns how many leaves that revised.
    #[inline(always)]
    pub(crate) fn look_at(&mut self, cuts: Cuts, watch: &mut Watch) -> usize {
        if cuts.is_empty() && self.cuts.is_empty() { 0 } else { self.move_cuts(cuts, watch) }
    }

    fn move_cuts(&mut self, cuts: Cuts, watch: &mut Watch) -> usize {
        let old = std::mem::replace(&mut self.cuts, cuts);
        let (mut unsettled, mut targets) = (Unsettled::new(), Vec::new());
        for chain in old.iter().chain(&self.cuts).map(|op| op.chain) {
            let held = &mut self.history.chains[chain as usize];
            let cut = cut_of(&self.cuts, chain);
            let was = std::mem::replace(&mut held.standings.cut, cut);
            if was != cut {
                held.standings.cut_char = if cut == u32::MAX { cut } else { held.chars_before(cut) };
                let ops = Ops { chain, start: was.min(cut), end: was.max(cut).min(held.next_seq) };
                unsettled.push(ops);
                held.each_effect(ops.start..ops.end, |_, effect| {
                    if let Effect::Level { target, .. } = effect {
                        targets.push(target);
                    }
                });
            }
        }
        targets.sort_unstable();
        targets.dedup();
        for target in targets {
            let writes = self.levels[target as usize].writes.iter();
            let level = writes.filter(|(op, _)| self.standing(*op) != Standing::Absent).map(|(_, level)| *level).max();
            self.set_level(target, level.unwrap_or(0), &mut unsettled);
        }
        self.settle(&unsettled, watch)
    }

    /// Brings the text up to date after the standing of some operations changed. Returns how many leaves it revised.
    pub(crate) fn settle(&mut self, unsettled: &[Ops], watch: &mut Watch) -> usize {
        let affected = self.affected(unsettled);
        watch.expect(&self.history, &affected);
        let leaves = self.tree.choose(&affected, watch.is_on());
        for &leaf in &leaves {
            let at = if watch.is_on() { self.tree.before_leaf(leaf) } else { Size::default() };
            let (mut fragments, chosen) = self.tree.take_leaf(leaf);
            let growth = self.revise(&mut fragments, chosen, at, watch);
            self.tree.put_leaf(leaf, fragments, growth);
        }
        leaves.len()
    }

    /// The slots that depend on some operations, also through covers that they inherit. Brings the heirs up to date.
    pub(crate) fn affected(&mut self, unsettled: &[Ops]) -> SmallVec<[Slots; 16]> {
        let (mut affected, mut heirs) = (SmallVec::new(), Vec::new());
        for &ops in unsettled {
            affected.push(self.history.written(ops));
            self.history.chain(ops.chain).each_effect(ops.start..ops.end, |seq, effect| match effect {
                Effect::Delete(slots) | Effect::Cover(slots) | Effect::Keep(slots) => affected.push(slots),
                Effect::Inherit(_) => heirs.push(Op { chain: ops.chain, seq }),
                _ => {}
            });
        }
        while let Some(heir) = heirs.pop() {
            let upholds = self.acts(MarkKind::Cover, heir);
            if std::mem::replace(&mut self.marks.lineage.entry(heir).or_default().upholds, upholds) == upholds {
                continue;
            }
            self.history.chain(heir.chain).each_effect(heir.seq..heir.seq + 1, |_, effect| {
                let Effect::Inherit(from) = effect else { return };
                let upholders = &mut self.marks.lineage.entry(from).or_default().heirs;
                upholders.retain(|other| *other != heir);
                upholders.extend(upholds.then_some(heir));
                self.history.chain(from.chain).each_effect(from.seq..from.seq + 1, |_, effect| match effect {
                    Effect::Cover(slots) => affected.push(slots),
                    Effect::Inherit(_) => heirs.push(from),
                    _ => {}
                });
            });
        }
        affected
    }

    /// Applies the rule to those fragments of a leaf at offset `at` whose bits are set. Returns how much the text grew.
    #[inline]
    fn revise(&self, fragments: &mut Vec<Fragment>, mut chosen: u32, mut at: Size, watch: &mut Watch) -> Size {
        // `at` is the offset of fragment `measured`, and splits have moved the chosen ones on by `added`.
        let (mut growth, mut measured, mut added, mut merges) = (Size::default(), 0, 0, false);
        while chosen != 0 {
            count_step();
            let index = chosen.trailing_zeros() as usize + added;
            let (writer, end) = self.even_start(&fragments[index], &OpSet::EMPTY);
            if end < fragments[index].slots.end {
                let rest = fragments[index].split_off(end);
                insert_fragment(fragments, index + 1, rest);
                added += 1;
            } else {
                chosen &= chosen - 1;
            }
            let (mut part, acts) = (fragments[index], |kind, op| self.acts(kind, op));
            let shows = self.marks.shows(part.marks(), part.slots.start, writer == Standing::InEffect, acts);
            if shows != part.visible() {
                let size = part.measure(part.slots.len());
                if watch.is_on() {
                    (at, measured) =
                        (fragments[measured..index].iter().fold(at, |at, passed| at + passed.size()), index);
                    watch.note(&self.history, part.slots, size, shows, at);
                }
                growth = if shows { growth + size } else { growth - size };
                part.set(Fragment::VISIBLE, shows);
                fragments[index] = part;
            }
            let joins_next = fragments.get(index + 1).is_some_and(|next| part.joins(next));
            merges |= joins_next || fragments[..index].last().is_some_and(|last| last.joins(&part));
        }
        if merges {
            fragments.dedup_by(|next, last| last.join(*next));
        }
        growth
    }
}
