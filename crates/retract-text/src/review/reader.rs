//! One review of some edits: what they touched, and who has come near since.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;

use retract_prose::is_line_end;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::memo::Memo;
use super::meter::spend;
use super::scope::{Scope, Strip, without};
use crate::checkout::{Fragment, Standing, View};
use crate::history::{Cuts, cut_of};
use crate::local::{ChainIx, Effect, Link, Op, Ops, RunIx, Slots, Target};
use crate::words::How;

/// A line is followed this far from an edit, in characters.
const LINE_REACH: usize = 2_048;
/// Edits this close share a zone, whatever lies between them.
const NEAR: u32 = 160;

const RESTYLES: Effect = Effect::Number(Link::Soft, How::Restyled as u32);

/// The lines around some of the touched strips.
pub(super) struct Zone {
    pub touched: Range<usize>,
    /// Offsets of the present text. The hidden text at both ends belongs to it.
    pub text: Range<u32>,
}

#[derive(Clone, Copy, PartialEq)]
enum Age {
    /// The edits began after all of it, and after all that has been decided about it.
    Old,
    Recent,
    /// Someone has since named some of it in a revert or a Ctrl-Z, without having seen their review.
    Turned,
}

pub(super) struct Reader<'v> {
    pub view: View<'v>,
    pub memo: &'v Memo<'v>,
    pub targets: Vec<Target>,
    pub scope: Scope,
    pub touched: Vec<Strip>,
    /// The edits stand taken back.
    pub taken: bool,
    /// The first of the edits, and then those of the branches that began without having seen it.
    firsts: Vec<Op>,
    /// The targets by whose levels the edits stand as they do, and all that those levels have ever depended on.
    holders: Vec<u32>,
    pub deciders: Vec<Op>,
    since: OnceCell<Vec<Ops>>,
    aware: OnceCell<Cuts>,
    unaware: OnceCell<Vec<Ops>>,
    /// By the deciders that someone had seen: whether the edits stood then as they do now.
    stood_so: RefCell<FxHashMap<SmallVec<[bool; 8]>, bool>>,
    ages: RefCell<FxHashMap<RunIx, Age>>,
}

impl<'v> Reader<'v> {
    /// Reads the edits of some targets that have a standing, or any.
    pub fn new(memo: &'v Memo<'v>, targets: Vec<Target>, wanted: Option<Standing>) -> Self {
        let (view, history) = (memo.view, memo.view.history);
        let scope = Scope::new(view, &targets, wanted);
        // An empty opening has no parents, so it saw nothing.
        let is_empty_opening = |ops: &Ops| ops.start == 0 && history.chain(ops.chain).chars_before(1) == 0;
        let first = |ops: &Ops| Some(ops.start + u32::from(is_empty_opening(ops))).filter(|&seq| seq < ops.end);
        let mut firsts =
            Vec::from_iter(scope.named.ops.iter().filter_map(|it| Some(Op { chain: it.chain, seq: first(it)? })));
        firsts.dedup_by_key(|op| op.chain);
        firsts.sort_by(|a, b| history.by_age(a, b));
        let began = firsts.first().copied();
        firsts.retain(|&op| began.is_some_and(|began| op == began || !memo.includes(op, began)));
        let (touched, taken) = (scope.touched(view), wanted == Some(Standing::Reverted));
        let (holders, deciders, since, aware, unaware, stood_so, ages) = Default::default();
        Self {
            view,
            memo,
            targets,
            scope,
            touched,
            taken,
            firsts,
            holders,
            deciders,
            since,
            aware,
            unaware,
            stood_so,
            ages,
        }
    }

    /// The same for what a revert or an undo has left of them.
    pub fn after_review(memo: &'v Memo<'v>, targets: Vec<Target>, taken: bool) -> Self {
        let (view, history, mut holders) = (memo.view, memo.view.history, Vec::new());
        let is_odd = |target: &u32| view.level(*target) % 2 == 1;
        for own in targets.iter().filter_map(|target| history.find_target(target)) {
            let others = history.run(history.targets[own as usize].run).targets.iter().copied().filter(is_odd);
            let is_held_by_others = taken && !is_odd(&own) && view.stands_reverted(own);
            holders.extend(others.filter(|_| is_held_by_others).chain([own]));
        }
        let mut deciders = Vec::from_iter(holders.iter().flat_map(|&target| history.deciders_of(target)));
        deciders.sort_by(|a, b| history.by_age(a, b));
        deciders.dedup();
        let standing = if taken { Standing::Reverted } else { Standing::InEffect };
        Self { holders, deciders, ..Self::new(memo, targets, Some(standing)) }
    }

    /// Whether a strip should show now. What the edits wrote and deleted themselves should show neither way.
    pub fn comes(&self, strip: &Strip) -> bool {
        strip.wrote != strip.deleted && strip.deleted == self.taken
    }

    /// Whether a strip would not be there if the edits had always stood as they do now.
    pub fn goes(&self, strip: &Strip) -> bool {
        if self.taken { strip.wrote } else { strip.deleted && !strip.wrote }
    }

    /// Whether the revert or undo has shown or hidden a strip.
    pub fn has_flipped(&self, strip: &Strip) -> bool {
        strip.wrote != strip.deleted && strip.shows() == self.comes(strip) && !self.is_lost(strip)
    }

    /// Whether a strip is hidden, and would be whichever way the edits stood.
    pub fn is_lost(&self, strip: &Strip) -> bool {
        !strip.shows() && self.hiders(strip).next().is_some()
    }

    /// Others' edits that have deleted a strip, and its writers if those are others and out of effect.
    pub fn hiders(&self, strip: &Strip) -> impl Iterator<Item = Op> {
        let (history, is_unwritten) = (self.view.history, !strip.wrote && strip.stretch.writer != Standing::InEffect);
        let writers = is_unwritten.then(|| strip.writers(history)).into_iter().flatten();
        let is_others = |op: &Op| !self.scope.owns(*op) && history.chain(op.chain).edits_text;
        // The same text in another style goes with it.
        let cutters = strip.cutters(self.view).filter(|&op| !history.effects(op).contains(&RESTYLES));
        cutters.chain(writers).filter(is_others)
    }

    /// Whether the edits stood as they do now when an operation was written.
    pub fn is_aware(&self, op: Op) -> bool {
        if self.saw_review(op) {
            return true;
        }
        let saw = |decider: Op| self.memo.saw(op, decider);
        let was_odd = |&target: &u32| self.view.history.level_among(target, saw) % 2 == 1;
        let seen = self.deciders.iter().map(|&decider| saw(decider)).collect();
        *self.stood_so.borrow_mut().entry(seen).or_insert_with(|| self.holders.iter().any(was_odd) == self.taken)
    }

    /// The operations outside the scope that it was begun without, in order. Costs in proportion to those.
    pub fn since(&self) -> &[Ops] {
        self.since.get_or_init(|| {
            let (view, history) = (self.view, self.view.history);
            let cuts = |&first: &Op| history.cuts(&history.graph.parents(history.change_of(first).end - 1));
            let rest = |Op { chain, seq }| {
                let held = history.chain(chain);
                Ops { chain, start: seq.max(held.edits_text.into()), end: held.next_seq.min(view.cut(chain)) }
            };
            without(&Ops::normalize(self.firsts.iter().flat_map(cuts).map(rest)), &self.scope.named.ops)
        })
    }

    /// Whether a chain has any of those.
    pub fn may_be_later(&self, chain: ChainIx) -> bool {
        self.since().binary_search_by_key(&chain, |ops| ops.chain).is_ok()
    }

    /// For each chain, its first operation that had seen the review by which the edits stand as they do.
    fn aware(&self) -> &[Op] {
        self.aware.get_or_init(|| {
            let is_written = self.holders.iter().any(|&target| self.view.level(target) % 2 == 1) == self.taken;
            self.deciders
                .last()
                .filter(|_| is_written)
                .map_or_else(Cuts::new, |&last| self.view.history.cuts_from(last))
        })
    }

    pub fn saw_review(&self, op: Op) -> bool {
        op.seq >= cut_of(self.aware(), op.chain)
    }

    /// The operations [since](Self::since) that had not seen that review.
    pub fn unaware(&self) -> &[Ops] {
        self.unaware.get_or_init(|| {
            let before = |&ops: &Ops| Ops { end: ops.end.min(cut_of(self.aware(), ops.chain)), ..ops };
            self.since().iter().map(before).filter(|ops| !ops.is_empty()).collect()
        })
    }

    /// How a chain's run stands to the edits. It goes by runs, since replicas cut those into different chains.
    fn age(&self, chain: ChainIx) -> Age {
        let (history, run) = (self.view.history, self.view.history.chain(chain).run);
        *self.ages.borrow_mut().entry(run).or_insert_with(|| {
            let switches = history.switches_among(&history.target_ops(&Target::whole(run)));
            let is_new = |&op: &Op| holds(self.since(), op) || self.scope.owns(op);
            match () {
                _ if switches.iter().any(|&op| holds(self.unaware(), op)) => Age::Turned,
                _ if switches.iter().any(is_new) || self.targets.iter().any(|target| target.run == run) => Age::Recent,
                _ if history.run(run).chains.iter().any(|&chain| self.may_be_later(chain)) => Age::Recent,
                _ => Age::Old,
            }
        })
    }

    pub fn is_old(&self, chain: ChainIx) -> bool {
        self.age(chain) == Age::Old
    }

    fn has_turned(&self, chain: ChainIx) -> bool {
        let history = self.view.history;
        history.targets_in(history.chain(chain).run).next().is_some() && self.age(chain) == Age::Turned
    }

    /// A fragment's slots, without hidden ones that were so before the edits, or that came and went after their review.
    pub fn slots_to_read(&self, fragment: &Fragment) -> Slots {
        let (view, slots @ Slots { chain, start, end }) = (self.view, fragment.slots);
        if fragment.visible() {
            return slots;
        }
        let mut chains = view.marks().iter(fragment.marks()).map(|mark| mark.chain);
        let aware = Some(cut_of(self.aware(), chain)).filter(|&seq| seq < u32::MAX);
        let is_others = |chain: ChainIx| self.scope.named.ops.binary_search_by_key(&chain, |ops| ops.chain).is_err();
        match aware {
            Some(seq) if is_others(chain) && chains.clone().all(is_others) => {
                Slots { end: view.history.chain(chain).chars_before(seq).clamp(start, end), ..slots }
            }
            _ if self.age(chain) == Age::Old && chains.all(|chain| self.age(chain) == Age::Old) => {
                Slots { end: start, ..slots }
            }
            _ => slots,
        }
    }

    /// Whether a strip was written, marked or turned after the edits began, by someone who had not seen their review.
    pub fn is_met(&self, strip: &Strip) -> bool {
        let (view, unaware) = (self.view, self.unaware());
        let may_be =
            |chain: ChainIx| unaware.binary_search_by_key(&chain, |ops| ops.chain).is_ok() || self.has_turned(chain);
        let writers = may_be(strip.stretch.slots.chain).then(|| strip.writers(view.history)).into_iter().flatten();
        let mut ops = writers.chain(strip.markers(view, |mark| may_be(mark.chain)));
        ops.any(|op| !self.scope.owns(op) && (holds(unaware, op) || self.has_turned(op.chain)))
    }

    /// The same for any strip of a zone. It reads no character, and nothing at all if there is no such writer.
    pub fn has_met(&self, zone: &Zone) -> bool {
        !self.unaware().is_empty()
            && self.view.fragments_in(zone.text.clone()).any(|(at, fragment)| {
                spend(1);
                self.is_met(&Strip::unplaced(at, fragment))
            })
    }

    /// The touched strips by the lines that they are on. `joined` says which belong with the one before.
    pub fn zones(&self, joined: impl Fn(usize) -> bool) -> Vec<Zone> {
        let mut zones: Vec<Zone> = Vec::new();
        for (index, strip) in self.touched.iter().enumerate() {
            let mut start = None;
            if let Some(last) = zones.last_mut() {
                if strip.at.chars - last.text.end > NEAR && !joined(index) {
                    let (end, next) = (self.line_edge(last.text.end, true), self.line_edge(strip.at.chars, false));
                    start = (end < next).then_some(next);
                    last.text.end = end;
                }
                if start.is_none() {
                    (last.touched.end, last.text.end) = (index + 1, strip.end());
                    continue;
                }
            }
            let start = start.unwrap_or_else(|| self.line_edge(strip.at.chars, false));
            zones.push(Zone { touched: index..index + 1, text: start..strip.end() });
        }
        if let Some(last) = zones.last_mut() {
            last.text.end = self.line_edge(last.text.end, true);
        }
        zones
    }

    /// The offset past the nearest line end, other than those directly at `from`.
    fn line_edge(&self, from: u32, forward: bool) -> u32 {
        let (mut passed, mut begun) = (0, false);
        for c in self.view.chars_from(from, forward).take(LINE_REACH) {
            passed += 1;
            if begun && is_line_end(c) {
                break;
            }
            begun |= !is_line_end(c);
        }
        if forward { from + passed } else { from - passed }
    }
}

/// Whether an operation is in some spans, which are in order.
pub(super) fn holds(spans: &[Ops], op: Op) -> bool {
    let next = spans.get(spans.partition_point(|ops| (ops.chain, ops.end) <= (op.chain, op.seq)));
    next.is_some_and(|ops| ops.covers(op.into()))
}
