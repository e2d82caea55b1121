//! A revert, an undo, a Ctrl-Z or a settlement judges its own result, and repairs each word in it that nobody wrote.
//!
//! Edits guard their words against a revert that races them. They cannot foresee every state that reverts lead to, and
//! earlier releases wrote fewer guards. A *repair* is plain keeps, covers and soft spaces. It acts only while the edits at its
//! place stand as they did when it was written, so it goes with an undo and comes back with the next.

mod lives;
mod strip;
mod tiling;

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use self::lives::{lives, read};
use self::strip::{Shows, Strip, Unit, gap_start, is_wordless, words_at};
use self::tiling::Repair;
use super::choices::Decision;
use super::lens::{Past, holds};
use super::meter::affords;
use crate::change::{RULES, Role};
use crate::checkout::{Checkout, Form, MarkKind, OpSet, Standing, View, Watch};
use crate::history::History;
use crate::local::{Aside, Effect, Link, Op, Operation, Origins, Slot, Slots, Target};
use crate::rules::gaps::origins_after;
use crate::{Document, Patches};

/// A place with more stretches than this is not taken to be quiet.
const MOST_STRETCHES: usize = 256;

/// A longer run that is taken back whole and alone is not judged, since that would slow the revert by a third or more.
const MOST_OPERATIONS: u32 = 1_500;

/// A place whose slots times its edits come to more would take too long to read.
const MOST_READING: usize = 200_000;

/// An undo, a Ctrl-Z and a settlement are planned on the event loop, so they look at no more seams than this.
const MOST_SEAMS: usize = 4_000;

/// What looking at one seam costs, besides the readings that count themselves.
const SEAM_STEPS: usize = 200;

/// What the repairs so far do, since the next strip may overlap theirs.
type Decided = FxHashMap<Slot, Shows>;

/// The edits that a change takes back and brings back.
#[derive(Clone, Copy)]
struct Turn<'a> {
    held: &'a [Target],
    lifted: &'a [Target],
    most_seams: usize,
}

impl Document {
    /// The repairs of a revert that makes the targets `held` odd, and the odd ones `lifted` even.
    pub(crate) fn repairs_for(&mut self, held: &[Target], lifted: &[Target]) -> Vec<Operation<'static>> {
        if self.view().is_left_to_its_guards(held, lifted) {
            return Vec::new();
        }
        let (view, mut holds, mut decided) = (self.view(), Vec::new(), Decided::default());
        for target in held.iter().filter(|it| self.history.find_target(it).is_none_or(|it| view.level(it) % 2 == 0)) {
            let hold = |operation| Decision { operation, links: vec![(Link::While, target.clone())] };
            holds.extend(view.missing_holds(target).into_iter().map(hold));
        }
        for slot in holds.iter().flat_map(|hold| hold.operation.repaired()) {
            let shows = view.fragment(view.point_before(slot).at).visible();
            decided.insert(slot, if shows { Shows::Yes } else { Shows::No });
        }
        let repairs = self.present.repairs_after(
            &self.history,
            [held, lifted],
            Turn { held, lifted, most_seams: usize::MAX },
            decided,
        );
        holds.into_iter().chain(repairs).map(|repair| repair.intern(&mut self.history)).collect()
    }

    /// The repairs of an undo, which writes some levels.
    pub(crate) fn repairs_at(
        &mut self,
        levels: &[(u32, u32)],
        held: &[Target],
        lifted: &[Target],
    ) -> Vec<Operation<'static>> {
        let (history, present, mut patches) = (&self.history, &mut self.present, Patches::new());
        let raised: Vec<_> = levels.iter().map(|&(target, level)| (target, level.max(present.level(target)))).collect();
        let before: Vec<_> = levels.iter().map(|&(target, _)| (target, present.level(target))).collect();
        present.suppose_levels(history, &raised, &mut Watch::patches(&mut patches));
        let repairs =
            present.view(history).repairs(&patches, Turn { held, lifted, most_seams: MOST_SEAMS }, Decided::default());
        present.suppose_levels(history, &before, &mut Watch::Nothing);
        repairs.into_iter().map(|repair| repair.intern(&mut self.history)).collect()
    }
}

impl Operation<'_> {
    /// The slots that a repair hides, shows or writes after.
    pub(crate) fn repaired(&self) -> impl Iterator<Item = Slot> {
        let marked =
            |effect: &Effect| if let Effect::Cover(slots) | Effect::Keep(slots) = *effect { Some(slots) } else { None };
        self.effects.iter().filter_map(marked).flat_map(Slots::each).chain(self.origins.left)
    }
}

impl Checkout {
    /// The repairs for taking back the edits `held` and bringing back those `lifted`, which is done as `supposed`.
    pub(crate) fn repairs_if(
        &mut self,
        history: &History,
        supposed: [&[Target]; 2],
        [held, lifted]: [&[Target]; 2],
    ) -> Vec<Decision> {
        self.repairs_after(history, supposed, Turn { held, lifted, most_seams: MOST_SEAMS }, Decided::default())
    }

    fn repairs_after(
        &mut self,
        history: &History,
        supposed: [&[Target]; 2],
        turn: Turn,
        decided: Decided,
    ) -> Vec<Decision> {
        let mut patches = Patches::new();
        self.suppose(history, supposed[0], supposed[1], &mut Watch::patches(&mut patches));
        let repairs = self.view(history).repairs(&patches, turn, decided);
        self.suppose(history, supposed[1], supposed[0], &mut Watch::Nothing);
        repairs
    }
}

/// Where the text that some patches leave differs, in order.
fn changed_ranges(patches: &Patches) -> Vec<Range<u32>> {
    let mut ranges = Vec::<Range<u32>>::new();
    for patch in patches {
        let (at, deleted, inserted) = (patch.at.chars, patch.delete.chars, patch.insert.chars().count() as u32);
        let moved = |offset: u32| offset.max(at + deleted) - deleted + inserted;
        // Patches nearly always come in order, so there are no later ranges.
        let later = ranges.split_off(ranges.partition_point(|range| range.end < at));
        let (met, rest) = later.split_at(later.partition_point(|range| range.start <= at + deleted));
        ranges.push(met.first().map_or(at, |first| first.start.min(at))..moved(met.last().map_or(0, |last| last.end)));
        ranges.extend(rest.iter().map(|range| moved(range.start)..moved(range.end)));
    }
    ranges
}

impl View<'_> {
    /// Whether a revert is of one long run, and is the very one that the edits around it have guarded against.
    fn is_left_to_its_guards(self, held: &[Target], lifted: &[Target]) -> bool {
        let ([target], []) = (held, lifted) else { return false };
        let (history, opening) = (self.history, &self.history.run(target.run).opening);
        let all = history.target_ops(target);
        target.edits.is_empty()
            && (opening.role, opening.rules) == (Role::Edits, RULES)
            && all.iter().map(|ops| ops.len()).sum::<u32>() > MOST_OPERATIONS
            && self.standing_targets().next().is_none()
            && !(self.has_moves() && all.iter().any(|&ops| !self.moves_of(ops).is_empty()))
    }

    /// The repairs for the text as it is, where some patches have just changed it.
    fn repairs(self, patches: &Patches, turn: Turn, decided: Decided) -> Vec<Decision> {
        let turned = turn.held.iter().chain(turn.lifted).flat_map(|target| self.history.target_ops(target));
        let mut repairer = Repairer {
            view: self,
            past: Past::new(self),
            turn,
            turned: OpSet::new(self.history, turned),
            decided,
            spaced: FxHashSet::default(),
            repairs: Vec::new(),
        };
        for offset in changed_ranges(patches)
            .into_iter()
            .flat_map(|range| self.seams(range))
            .take(turn.most_seams)
            .take_while(|_| affords(SEAM_STEPS))
        {
            if is_wordless(self, offset) {
                continue;
            }
            let words = words_at(self, offset);
            if !repairer.is_quiet(words.clone()) {
                repairer.judge(words);
            }
        }
        repairer.repairs
    }

    /// The ends of a range of the text, and the offsets in it between characters that were not written in a row.
    fn seams(self, range: Range<u32>) -> Vec<u32> {
        let (mut seams, mut offset, mut last) = (vec![range.start], range.start, None::<Slots>);
        self.each_visible(range.clone(), |slots| {
            seams.extend(
                last.replace(slots).filter(|&last| !self.history.is_row(last.last(), slots.first())).map(|_| offset),
            );
            offset += slots.len();
        });
        seams.extend((!range.is_empty()).then_some(range.end));
        seams
    }
}

struct Repairer<'a> {
    view: View<'a>,
    past: Past<'a>,
    turn: Turn<'a>,
    turned: OpSet,
    decided: Decided,
    spaced: FxHashSet<Slot>,
    repairs: Vec<Decision>,
}

impl Repairer<'_> {
    /// Whether some words must read as the turned edits found or left them: all else there is older, and never stood otherwise.
    fn is_quiet(&self, words: Range<u32>) -> bool {
        let (view, history) = (self.view, self.view.history);
        let (mut first_turned, mut last_other, mut standing, mut left) = (None::<u32>, 0, None, words.len() as u32);
        let mut is_plain = |op: Op| match view.standing(op) {
            Standing::Absent => true,
            now if self.turned.holds(op) => {
                first_turned = Some(history.clock(op).min(first_turned.unwrap_or(u32::MAX)));
                (now == Standing::Withdrawn && history.is_aside(op)) || *standing.get_or_insert(now) == now
            }
            now => {
                let run = history.chain(op.chain).run;
                last_other = last_other.max(history.clock(op));
                now == Standing::InEffect && history.run(run).targets.is_empty() && history.withdrawals(run).is_empty()
            }
        };
        let stretches =
            gap_start(view, words.start).into_iter().flat_map(|point| view.stretches(point, true, &self.turned));
        for (passed, stretch) in stretches.enumerate() {
            let Slots { chain, start, mut end } = stretch.slots;
            if stretch.visible {
                if left == 0 {
                    break;
                }
                end = end.min(start + left);
                left -= end - start;
            }
            let ops = |n: u32| {
                let marks = view.marks().iter(stretch.marks).filter(|mark| mark.kind != MarkKind::Excuse);
                marks.map(move |mark| mark.op(n)).chain([history.writer(Slot { chain, n })])
            };
            if passed == MOST_STRETCHES || !ops(start).chain(ops(end - 1)).all(&mut is_plain) {
                return false;
            }
            if end < stretch.slots.end {
                break;
            }
        }
        first_turned.is_some_and(|first| last_other < first)
    }

    fn judge(&mut self, words: Range<u32>) {
        let (view, mut strip) = (self.view, Strip::around(self.view, words));
        for cell in &mut strip.cells {
            cell.shows = self.decided.get(&cell.slot).copied().unwrap_or(cell.shows);
        }
        let now = strip.now();
        let is_open = |unit: &&Unit| {
            let inside = *unit.span().start()..*unit.span().end();
            strip.focus.start < *unit.span().end() + 1
                && *unit.span().start() < strip.focus.end
                && !strip.cells[inside].iter().any(|cell| self.spaced.contains(&cell.slot))
        };
        let mut formed: Vec<&Unit> = now.iter().filter(is_open).collect();
        // Nearly always, the words are as the turned edits or the latest one found or left them.
        let edits = strip.edits(strip.focus.clone());
        let mut turned = edits.iter().copied().filter(|&op| self.turned.holds(op));
        let latest = edits.iter().copied().rfind(|&op| view.standing(op) == Standing::InEffect);
        let witnesses = [(latest, true), (turned.clone().next(), false), (turned.next_back(), true)];
        for (op, after) in witnesses.into_iter().filter_map(|(op, after)| Some((op?, after))) {
            let then = if formed.is_empty() { return } else { read(&strip, &self.past, op, after) };
            formed.retain(|unit| !then.contains(unit));
        }
        formed.retain(|unit| !self.is_raced(&strip, strip.with_gaps(unit.span())));
        if formed.is_empty() || strip.cells.len() * edits.len() > MOST_READING {
            return;
        }
        let lives = lives(&strip, &self.past);
        formed.retain(|unit| !lives.get(unit).is_some_and(|life| life.is_written(view)));
        // The rest of a word, which a race has deleted, may lie further away.
        let is_part = |unit: &Unit, word: &Unit| matches!(unit, Unit::Word(cells) if cells.iter().all(|it| word.cells().contains(it)));
        formed.retain(|unit| {
            !lives.keys().any(|word| is_part(unit, word) && self.is_raced(&strip, word.cells().iter().copied()))
        });
        if !formed.is_empty() {
            self.write(&strip, tiling::repair(&strip, &lives, &now, &formed));
        }
    }

    /// Whether edits that had not seen each other met at some cells. What they formed stays, and is marked.
    fn is_raced(&self, strip: &Strip, cells: impl Iterator<Item = usize>) -> bool {
        let mut edits = strip.edits(cells.filter(|&index| strip.cells[index].form != Form::Marker));
        edits
            .retain(|&op| self.view.standing(op) == Standing::InEffect && self.view.history.chain(op.chain).edits_text);
        edits.windows(2).any(|pair| !self.past.includes(pair[1], pair[0]))
    }

    fn write(&mut self, strip: &Strip, mut repair: Repair) {
        let (view, slot) = (self.view, |index: usize| strip.cells[index].slot);
        if repair.hides.iter().chain(&repair.shows).any(|&index| self.decided.contains_key(&slot(index))) {
            return;
        }
        repair.spaces.retain(|&(index, _)| self.spaced.insert(slot(index)));
        let mut marks = Operation::with([Aside::Upkeep.effect()]);
        for &index in &repair.hides {
            self.decided.insert(slot(index), Shows::No);
            marks.effects.push(Effect::Cover(slot(index).into()));
        }
        for &index in &repair.shows {
            self.decided.insert(slot(index), Shows::Yes);
            let hiders = [MarkKind::Delete, MarkKind::Cover].map(|kind| strip.marking(&strip.cells[index], kind));
            let mut hiders: Vec<Op> = hiders.into_iter().flatten().collect();
            hiders.sort_by(|a, b| view.history.by_age(a, b));
            hiders.dedup();
            marks.effects.push(Effect::Keep(slot(index).into()));
            marks.effects.extend(hiders.into_iter().map(Effect::Excuse));
        }
        let after = |index: usize| -> Origins { origins_after(view, Some(slot(index)), false) };
        let operations = (marks.effects.len() > 1).then_some(marks).into_iter();
        let space = |&(index, is_soft): &(usize, bool)| match is_soft {
            true => Operation::soft_space(after(index)),
            false => Operation { text: " ".into(), origins: after(index), ..Operation::with([Aside::Upkeep.effect()]) },
        };
        let operations = operations.chain(repair.spaces.iter().map(space));
        let (needs, links) = self.conditions(strip, &repair);
        for mut operation in operations {
            operation.effects.extend(needs.iter().map(|&op| Effect::Op(Link::Needs, op)));
            self.repairs
                .push(Decision { operation, links: links.iter().map(|it| (Link::While, it.clone())).collect() });
        }
    }

    /// The operations that must be in effect for a repair to be right, and the targets that must stand taken back.
    /// Reports name the first operation as the cause.
    fn conditions(&self, strip: &Strip, repair: &Repair) -> (Vec<Op>, Vec<Target>) {
        let (view, history) = (self.view, self.view.history);
        let mut edits = strip.edits(repair.grounds.iter().copied());
        if !edits.iter().any(|&op| self.turned.holds(op)) {
            edits.extend(strip.edits(strip.focus.clone()).into_iter().rfind(|&op| self.turned.holds(op)));
        }
        let latest =
            || edits.iter().copied().rfind(|&op| view.standing(op) == Standing::InEffect && !self.turned.holds(op));
        let mut needs: Vec<Op> = repair.holder.or_else(latest).into_iter().collect();
        let mut targets: Vec<Target> = self.turn.held.iter().filter(|it| !it.own).take(1).cloned().collect();
        for op in edits {
            let names = |target: &&Target| holds(view, target, op);
            match view.standing(op) {
                Standing::InEffect => needs.push(op),
                Standing::Reverted => {
                    let odd = history.run_of(op.chain).targets.iter().filter(|&&target| view.level(target) % 2 == 1);
                    let odd = odd.map(|&target| &history.targets[target as usize]);
                    targets.extend(
                        self.turn
                            .held
                            .iter()
                            .chain(odd)
                            .find(names)
                            .filter(|it| !it.own && !targets.contains(it))
                            .cloned(),
                    );
                }
                Standing::Withdrawn => {
                    let withdrawals = history.withdrawals(history.chain(op.chain).run).iter();
                    let named = withdrawals.filter(|&&target| names(&&history.targets[target as usize]));
                    let by = named.flat_map(|&target| &history.uses(target).links).copied();
                    needs.extend(
                        by.filter(|&op| view.standing(op) == Standing::InEffect).min_by(|a, b| history.by_age(a, b)),
                    );
                }
                Standing::Absent => {}
            }
        }
        let mut seen = FxHashSet::default();
        needs.retain(|&op| seen.insert(op));
        (needs, targets)
    }
}
