//! Tells the places that need no reading: all else there is older than the turned edits, and has stood as it does ever since.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::strip::{LONGEST_TOKEN, gap_start};
use super::written::backspace_before;
use crate::checkout::{Form, Fragment, MarkKind, MarkList, OpSet, Standing, Stretch, View};
use crate::local::{ChainIx, Effect, Link, Op, Ops, RunIx, Slot, Slots, Target};
use crate::review::ground::has_all;
use crate::review::meter::{affords, spend};

/// A place with more stretches than this is not taken to be quiet. In finding those that anyone has come near, the hidden text
/// of runs that were settled before the edits does not count.
const MOST_STRETCHES: usize = 256;

/// What finding a stretch costs, and passing one.
const FINDING_STEPS: usize = 16;
const PASSING_STEPS: usize = 4;
/// Passing so many hidden fragments by their chains takes a step.
const IDLE_PER_STEP: usize = 8;

pub(super) struct Calm<'a> {
    view: View<'a>,
    turned: &'a OpSet,
    /// When a revert, an undo, a choice, a Ctrl-Z or a redo last named some of a run.
    stirred: RefCell<FxHashMap<RunIx, u32>>,
}

impl<'a> Calm<'a> {
    pub fn new(view: View<'a>, turned: &'a OpSet) -> Self {
        Self { view, turned, stirred: RefCell::default() }
    }

    fn latest(&self, ops: impl Iterator<Item = Op>) -> u32 {
        let present = ops.inspect(|_| spend(1)).filter(|&op| op.seq < self.view.cut(op.chain));
        present.map(|op| self.view.history.clock(op)).max().unwrap_or(0)
    }

    fn stirred_at(&self, run: RunIx) -> u32 {
        let history = self.view.history;
        let levels = |target: &u32| history.deciders_of(*target);
        let reviews = |run: RunIx| history.run(run).targets.iter().flat_map(levels);
        *self.stirred.borrow_mut().entry(run).or_insert_with(|| {
            let withdrawals = history.withdrawals(run).iter();
            let links = withdrawals.clone().flat_map(|&target| &history.uses(target).links);
            let links = links.chain(history.choices(run)).flat_map(|&link| {
                let other = Some(history.chain(link.chain).run).filter(|&other| other != run);
                other.into_iter().flat_map(reviews).chain(history.releasing(link)).chain([link])
            });
            self.latest(reviews(run).chain(withdrawals.flat_map(levels)).chain(links))
        })
    }

    /// The time since which an operation has stood as it does.
    fn steady_since(&self, op: Op) -> u32 {
        let history = self.view.history;
        let stirred_at = |op: Op| self.stirred_at(history.chain(op.chain).run);
        let condition = |effect: &Effect| match *effect {
            Effect::Op(Link::Needs, needed) => stirred_at(needed),
            Effect::Op(Link::Unless, edit) => self.latest(history.vetoing(edit)),
            Effect::Target(Link::While, target) => self.stirred_at(history.targets[target as usize].run),
            _ => 0,
        };
        let conditions = history.bonds(op).map(condition);
        let releases = history.releasing(op).map(|it| self.latest([it].into_iter()).max(stirred_at(it)));
        conditions.chain(releases).fold(history.clock(op).max(stirred_at(op)), u32::max)
    }

    /// The operations that mark the ends of a stretch.
    fn markers(&self, stretch: &Stretch) -> impl Iterator<Item = Op> + use<'a> {
        let (slots, marks) = (stretch.slots, self.view.marks().iter(stretch.marks));
        marks.filter(|mark| mark.kind != MarkKind::Excuse).flat_map(move |mark| {
            let [first, last] = [slots.start, slots.end - 1].map(|n| mark.op(n));
            [first].into_iter().chain((last != first).then_some(last))
        })
    }

    /// Those that wrote them.
    fn writers(&self, stretch: &Stretch) -> [Op; 2] {
        [stretch.slots.first(), stretch.slots.last()].map(|slot| self.view.history.writer(slot))
    }

    /// Whether some words must read as the turned edits found or left them.
    pub fn is_quiet(&self, words: Range<u32>) -> bool {
        let (view, history) = (self.view, self.view.history);
        let (mut first_turned, mut last_other, mut standing, mut left) = (None, 0, None, words.len() as u32);
        let mut is_plain = |op: Op| match view.standing(op) {
            Standing::Absent => true,
            now if self.turned.holds(op) => {
                let this = (history.clock(op), op);
                first_turned = Some(first_turned.map_or(this, |first| this.min(first)));
                (now == Standing::Withdrawn && history.is_aside(op)) || *standing.get_or_insert(now) == now
            }
            _ => {
                last_other = last_other.max(self.steady_since(op));
                true
            }
        };
        let stretches = gap_start(view, words.start).into_iter().flat_map(|at| view.stretches(at, true, self.turned));
        for (passed, mut stretch) in stretches.enumerate() {
            let whole = stretch.slots;
            if stretch.visible {
                if left == 0 {
                    break;
                }
                stretch.slots.end = whole.end.min(whole.start + left);
                left -= stretch.slots.len();
            }
            if passed == MOST_STRETCHES || !self.markers(&stretch).chain(self.writers(&stretch)).all(&mut is_plain) {
                return false;
            }
            if stretch.slots != whole {
                break;
            }
        }
        // A row of backspaces may have begun beyond a colleague's text.
        let began = |first: Op| history.clock(backspace_before(history, first).unwrap_or(first));
        first_turned.is_some_and(|(time, first)| last_other < time && last_other < began(first))
    }

    /// Before some targets are turned: the slots at whose ends the words may not be quiet afterwards. That costs less than
    /// supposing the change does. `None` if that can be anywhere.
    pub fn disturbed(&self, held: &[Target], lifted: &[Target]) -> Option<Vec<Slots>> {
        let (view, history) = (self.view, self.view.history);
        (held.is_empty() || lifted.is_empty()).then_some(())?;
        // A run's opening has seen nothing.
        let first = |ops: &Ops| history.clock(Op { chain: ops.chain, seq: ops.start.max(1).min(ops.end - 1) });
        let expected = if lifted.is_empty() { Standing::InEffect } else { Standing::Reverted };
        let (began, settled) = (self.turned.ops.iter().map(first).min()?, vec![Cell::new(None); history.chains.len()]);
        let scout = Scout { calm: self, expected, began, settled };
        let (touched, mut disturbed) = self.reach(held.iter().chain(lifted))?;
        let touched = view.near_newcomers(self.turned, expected, &touched).unwrap_or(touched);
        // The ends of the stretches that have been looked at, by their starts.
        let mut passed = FxHashMap::<Slot, u32>::default();
        for mut slots in touched {
            while !slots.is_empty() && affords(FINDING_STEPS) {
                if let Some(&end) = passed.get(&slots.first()) {
                    slots.start = end;
                    continue;
                }
                let found = view.stretches_in(slots, self.turned).next()?;
                slots.start = found.slots.end;
                let mut next = Some(found).filter(|it| it.writer != Standing::Absent);
                disturbed.extend(next.filter(|it| scout.beyond(it, false).is_none()).map(|it| it.slots));
                while let Some(stretch) = next.filter(|it| passed.insert(it.slots.first(), it.slots.end).is_none()) {
                    let beyond = scout.beyond(&stretch, true);
                    disturbed.extend((beyond.is_none() || !scout.is_calm(&stretch)).then_some(stretch.slots));
                    next = beyond.flatten();
                }
            }
        }
        Some(disturbed)
    }

    /// The slots that the turned edits wrote or mark, and those of the other operations that stand or fall with them.
    /// `None` if a move is among them.
    fn reach<'t>(&self, targets: impl Iterator<Item = &'t Target>) -> Option<(Vec<Slots>, Vec<Slots>)> {
        let (view, history) = (self.view, self.view.history);
        let known = targets.filter_map(|target| history.find_target(target));
        let mut open: Vec<Ops> = known.flat_map(|target| &history.uses(target).links).map(|&op| op.into()).collect();
        open.extend(self.turned.ops.iter().copied());
        let (mut slots, mut seen, mut moves) = ([Vec::new(), Vec::new()], FxHashSet::default(), false);
        let is_turned = |ops: Ops| has_all(self.turned, ops);
        while let Some(mut ops) = open.pop() {
            ops.end = ops.end.min(view.cut(ops.chain));
            if ops.is_empty() || !seen.insert(ops) {
                continue;
            }
            let slots = &mut slots[usize::from(!is_turned(ops))];
            let mut follow = |ops: Ops| open.extend((!is_turned(ops)).then_some(ops));
            slots.push(history.written(ops));
            history.needing(ops).for_each(|op| follow(op.into()));
            history.chain(ops.chain).each_effect(ops.start..ops.end, |_, effect| match effect {
                Effect::Delete(marked) | Effect::Cover(marked) | Effect::Keep(marked) => slots.push(marked),
                Effect::Inherit(from) if view.standing(from) != Standing::InEffect => follow(from.into()),
                Effect::Op(Link::Release, other) => follow(other.into()),
                Effect::Target(Link::Withdraw | Link::Restates | Link::Spares, target) => {
                    history.targets[target as usize].edits.iter().copied().for_each(&mut follow);
                }
                Effect::Slot(..) => moves = true,
                _ => {}
            });
        }
        let [touched, others] = slots.map(Slots::normalize);
        let others = others.into_iter().flat_map(|slots| view.stretches_in(slots, self.turned));
        (!moves).then(|| (touched.into_vec(), others.map(|stretch| stretch.slots).collect()))
    }
}

/// Looks around the stretches of edits that are about to be turned.
struct Scout<'a> {
    calm: &'a Calm<'a>,
    /// How those edits stand, and when the first was made.
    expected: Standing,
    began: u32,
    /// By chain, once it is known.
    settled: Vec<Cell<Option<bool>>>,
}

impl Scout<'_> {
    /// Whether all of a chain's operations have stood as they do since before the edits. It reads none of them.
    #[inline]
    fn is_settled(&self, chain: ChainIx) -> bool {
        self.settled[chain as usize].get().unwrap_or_else(|| self.find_settled(chain))
    }

    #[inline(never)]
    fn find_settled(&self, chain: ChainIx) -> bool {
        let (calm, history) = (self.calm, self.calm.view.history);
        let is_still = |chain: ChainIx| {
            let last = Op { chain, seq: history.chain(chain).next_seq - 1 };
            history.clock(last).max(calm.latest(history.vetoes_of(chain))) < self.began
                && calm.stirred_at(history.chain(chain).run) < self.began
        };
        let is_settled = is_still(chain) && history.chain(chain).bound_to.iter().copied().all(is_still);
        self.settled[chain as usize].set(Some(is_settled));
        is_settled
    }

    /// Whether only such chains wrote and marked some slots.
    #[inline]
    fn is_idle(&self, writer: ChainIx, marks: MarkList) -> bool {
        self.is_settled(writer) && self.calm.view.marks().iter(marks).all(|mark| self.is_settled(mark.chain))
    }

    fn is_turned(&self, stretch: &Stretch) -> bool {
        stretch.written || self.calm.markers(stretch).any(|op| self.calm.turned.holds(op))
    }

    fn is_calm(&self, stretch: &Stretch) -> bool {
        let (calm, view, history) = (self.calm, self.calm.view, self.calm.view.history);
        let is_plain = |op: Op| match view.standing(op) {
            Standing::Absent => true,
            now if calm.turned.holds(op) => {
                now == self.expected || (now == Standing::Withdrawn && history.is_aside(op))
            }
            _ => calm.steady_since(op) < self.began,
        };
        // Most text is the turned edits' own, or of runs that ended earlier, and then its writers need not be found.
        let is_old = || {
            let chain = history.chain(stretch.slots.chain);
            let last = Op { chain: stretch.slots.chain, seq: chain.next_seq - 1 };
            (stretch.form == Form::Text && chain.edits_text)
                && history.clock(last).max(calm.stirred_at(chain.run)) < self.began
        };
        let is_settled = |op: Op| {
            let is_settled = self.is_settled(op.chain);
            #[cfg(test)]
            assert!(!is_settled || crate::tests::uncounted(|| is_plain(op)));
            is_settled
        };
        let is_known = match stretch.written {
            true => stretch.writer == self.expected,
            false => self.is_settled(stretch.slots.chain) || is_old(),
        };
        calm.markers(stretch).all(|op| is_settled(op) || is_plain(op))
            && (is_known || calm.writers(stretch).into_iter().all(is_plain))
    }

    /// `None` unless all is calm on one side, up to the next turned stretch or through the next word and its blank. Gives
    /// that stretch if it has come to it.
    fn beyond(&self, stretch: &Stretch, forward: bool) -> Option<Option<Stretch>> {
        // Mostly all is idle up to the next turned stretch, or for more than a word, and then no character need be read.
        let (mut shown, mut is_far) = (0, false);
        let next = self.next_past_idle(stretch, forward, |it| {
            is_far = shown > LONGEST_TOKEN as u32 && it.visible();
            shown += if it.form() == Form::Text { it.size().chars } else { 0 };
            !is_far
        });
        match next {
            Some(next) if self.is_turned(&next) => Some(Some(next)),
            Some(_) if !is_far => self.through_word(stretch, forward),
            _ => Some(None),
        }
    }

    /// The stretch beyond the idle fragments on one side of another that pass a test.
    #[inline]
    fn next_past_idle(
        &self,
        last: &Stretch,
        forward: bool,
        mut passes: impl FnMut(&Fragment) -> bool,
    ) -> Option<Stretch> {
        let (view, mut passed) = (self.calm.view, 0);
        let passes =
            |it: &Fragment| (self.is_idle(it.slots.chain, it.marks()) && passes(it)).then(|| passed += 1).is_some();
        let point = view.past(if forward { last.end() } else { last.start() }, forward, passes);
        spend(PASSING_STEPS + passed / IDLE_PER_STEP);
        view.stretches(point, forward, self.calm.turned).next()
    }

    fn through_word(&self, stretch: &Stretch, forward: bool) -> Option<Option<Stretch>> {
        let (view, mut shown, mut has_ended) = (self.calm.view, 0, false);
        let mut last = Some(*stretch);
        let mut stretches = std::iter::from_fn(|| {
            last = self.next_past_idle(&last?, forward, |it| !it.visible());
            last
        });
        for _ in 0..MOST_STRETCHES {
            let next = stretches.next();
            let Some(next) = next.filter(|it| !(self.is_turned(it) || (has_ended && it.visible))) else {
                return Some(next.filter(|it| self.is_turned(it)));
            };
            let (whole, mut near) = (next.slots, next);
            if next.visible && next.form == Form::Text {
                let number = |step| if forward { whole.start + step } else { whole.end - 1 - step };
                let is_blank = |step| view.history.char(Slot { chain: whole.chain, n: number(step) }).is_whitespace();
                let ends = |&step: &u32| shown + step >= LONGEST_TOKEN as u32 || (shown + step > 0 && is_blank(step));
                if let Some(n) = (0..whole.len()).find(ends).map(number) {
                    near.slots = if forward { Slots { end: n + 1, ..whole } } else { Slots { start: n, ..whole } };
                    has_ended = true;
                }
                shown += whole.len();
            }
            self.is_calm(&near).then_some(())?;
            if near.slots != whole {
                // Edits tend to follow each other, and this saves finding the next.
                let after = (forward && self.is_calm(&next)).then(|| stretches.next()).flatten();
                return Some(after.filter(|it| self.is_turned(it)));
            }
        }
        None
    }
}
