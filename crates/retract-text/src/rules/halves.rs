//! Finds the earlier splices that can be the first half of a move: a cut, or a pasted copy.

use std::collections::BTreeMap;

use retract_prose::is_line_end;

use super::cuts::can_move;
use super::sight::{NOBODY, Sight, in_order};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Standing, Stretch, View};
use crate::draft::Draft;
use crate::local::{Effect, Link, Op, Operation, Ops, RunIx, Slot, Slots, Target};
use crate::{AuthorKind, Signature};

/// So many edits may come between the two halves.
pub(super) const KEYSTROKES: u32 = 50;
/// An author's last run, and others' open ones, are looked for among so many of the newest.
const MOST_RUNS: usize = 256;
/// So many hidden characters may stand between a cut and the edge of its line.
const MOST_HIDDEN: usize = 4_096;

/// Some lines of one splice that only deleted, or only inserted.
#[derive(Clone, Copy, Debug)]
pub(super) struct Half {
    /// With their asides.
    pub ops: Ops,
    pub len: u32,
    /// Its splice has lines before it.
    pub goes_on: bool,
}

impl Half {
    pub fn first(self) -> Op {
        Op { chain: self.ops.chain, seq: self.ops.start }
    }

    /// One for each of its lines.
    pub fn edits(self, view: View<'_>) -> impl Iterator<Item = Op> + '_ {
        let Ops { chain, start, end } = self.ops;
        (start..end).map(move |seq| Op { chain, seq }).filter(move |&op| !view.history.is_aside(op))
    }

    pub fn each_line(self, view: View<'_>) -> impl Iterator<Item = Self> + '_ {
        self.edits(view).map(move |edit| {
            let line = Self { ops: view.history.whole_edits(edit.into()), len: 0, goes_on: false };
            Self { len: line.slots(view).into_iter().map(Slots::len).sum(), ..line }
        })
    }

    /// A revert of the edit that this begins moves the text back, and does not bring the half back.
    pub fn withdraw(self, draft: &mut Draft) {
        self.withdraw_with(draft, &[]);
    }

    pub fn withdraw_with(self, draft: &mut Draft, others: &[Target]) {
        let targets = [self.target(draft.view())].into_iter().chain(others.iter().cloned());
        let operation = Operation::with(targets.map(|target| Effect::Target(Link::Restates, draft.intern(target))));
        draft.write(&operation);
    }

    /// What it deleted or wrote, in the order in which that showed.
    pub fn slots(self, view: View) -> Vec<Slots> {
        let (history, mut slots) = (view.history, Vec::new());
        for op in self.edits(view) {
            slots.extend(Some(history.written(op.into())).filter(|written| !written.is_empty()));
            history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| slots.extend(deleted(&effect)));
        }
        slots
    }

    /// The same, with the letters that a racing hop wrote for some.
    pub fn slots_after_hops(self, view: View) -> Vec<Slots> {
        let mut slots = Vec::new();
        for one in self.slots(view).into_iter().flat_map(|slots| view.stretches_in(slots, NOBODY)) {
            let mut deleters = view.marks().of_kind(one.marks, one.slots.start, MarkKind::Delete);
            match deleters.any(|op| view.history.is_aside(op)) {
                true => slots.extend(one.slots.each().map(|slot| Slots::from(view.after_hops(slot)))),
                false => slots.push(one.slots),
            }
        }
        slots.dedup_by(|next, last| last.join(*next));
        slots
    }

    pub fn text(self, view: View) -> String {
        let mut text = String::new();
        self.slots(view).into_iter().for_each(|slots| view.history.spell(slots, &mut text));
        text
    }

    pub fn target(self, view: View) -> Target {
        Target { run: view.history.chain(self.ops.chain).run, edits: [self.ops].into(), own: true }
    }

    /// Whether all its edits are in effect. Its asides may have been released.
    pub fn stands(self, view: View) -> bool {
        let is_aside = |ops: Ops| (ops.start..ops.end).all(|seq| view.history.is_aside(Op { chain: ops.chain, seq }));
        view.standings_of(self.ops).all(|(standing, ops)| standing == Standing::InEffect || is_aside(ops))
    }

    /// Whether this is a person's cut of all the words of a line, as that read when they cut it.
    pub fn empties_line(self, view: View) -> bool {
        let (history, cut, slots) = (view.history, self.first(), self.slots(view));
        let sight = Sight::of(view, history.chain(cut.chain).run);
        let was_seen = |op: Op| history.clock(op) < history.clock(cut) && !history.are_concurrent(op, cut);
        let went_since = |slot: Slot| {
            let mut deleters = sight.markers(sight.marks_of(slot), slot.n, MarkKind::Delete).peekable();
            deleters.peek().is_some() && !deleters.any(was_seen)
        };
        let did_show = |&(one, slot): &(Stretch, Slot)| {
            (one.visible || (one.writer == Standing::InEffect && went_since(slot))) && was_seen(history.writer(slot))
        };
        let is_blank = |c: char| !is_line_end(c) && (c.is_whitespace() || c == '\u{FEFF}');
        let is_edge = |from, forward| {
            let each =
                sight.walk(from, forward).flat_map(|(one, _)| in_order(one.slots, forward).map(move |it| (one, it)));
            let text = each.take(MOST_HIDDEN).filter(|(one, _)| one.form == Form::Text);
            let mut signs = text.filter(|&(_, slot)| !is_blank(history.char(slot)));
            signs.find(did_show).is_none_or(|(_, slot)| is_line_end(history.char(slot)))
        };
        slots.iter().map(|slots| slots.len()).sum::<u32>() > 3
            && history.written(cut.into()).is_empty()
            && history.run(sight.run).opening.signature.kind != AuthorKind::Agent
            && is_edge(view.point_before(slots[0].first()), false)
            && is_edge(view.point_after(slots[slots.len() - 1].last()), true)
            && !self.text(view).trim().is_empty()
    }

    /// Takes in the next lines of the same splice.
    pub fn join(&mut self, next: Self) -> bool {
        let joins = next.goes_on && self.ops.join(next.ops);
        self.len += if joins { next.len } else { 0 };
        joins
    }
}

pub(crate) fn deleted(effect: &Effect) -> Option<Slots> {
    if let Effect::Delete(slots) = *effect { Some(slots) } else { None }
}

/// Whether an operation only deletes, or only inserts, text that may yet turn out to be moved.
pub(crate) fn is_movable(view: View, op: Op) -> bool {
    /// Longer text is not read.
    const LONG: u32 = 200;
    let (history, half) = (view.history, Half { ops: op.into(), len: 0, goes_on: false });
    let (slots, written) = (half.slots(view), history.written(op.into()).len());
    let len: u32 = slots.iter().map(|slots| slots.len()).sum();
    // Replicas may cut a row of slots into other spans.
    let mut rows = slots.chunk_by(|&left, &right| history.follows(left, right));
    let is_line =
        |row: &[Slots]| [row[0].first(), row[row.len() - 1].last()].iter().any(|&it| is_line_end(history.char(it)));
    (len > 1 && (written == 0 || written == len) && history.chain(op.chain).format > 1)
        && history.run_of(op.chain).opening.role == Role::Edits
        && (len > LONG || rows.any(is_line) || can_move(&half.text(view)) || half.empties_line(view))
}

/// The lines that a run has cut, or else pasted, in the last so many edits up to `last`, newest first. Takes the edits
/// that it passes off `budget`.
pub(super) fn lines(view: View, last: Op, cuts: bool, budget: &mut u32) -> Vec<Half> {
    let (history, mut halves, mut next) = (view.history, Vec::new(), Some(last));
    while let Some(Op { chain, seq }) = next.filter(|op| history.chain(op.chain).format > 1) {
        let held = history.chain(chain);
        let strokes = held.strokes();
        // Where the stroke ends, and where the asides after it do.
        let (mut end, mut edit_end, mut end_char) = (seq + 1, seq + 1, held.chars_before(seq + 1));
        for stroke in strokes.list[..strokes.list.partition_point(|stroke| stroke.seq <= seq)].iter().rev() {
            if *budget == 0 {
                return halves;
            }
            let effects = strokes.effects_of(stroke);
            let has = |link| effects.iter().any(|effect| matches!(effect, Effect::Number(own, _) if *own == link));
            let (count, written) = (end - stroke.seq, end_char - stroke.n);
            (end, end_char) = (stroke.seq, stroke.n);
            if has(Link::Aside) {
                continue;
            }
            let erased: u32 = effects.iter().filter_map(deleted).map(Slots::len).sum();
            let (len, other) = if cuts { (erased, written) } else { (written, erased) };
            let ops = Ops { chain, start: stroke.seq, end: std::mem::replace(&mut edit_end, stroke.seq) };
            if count == 1 && len > 1 && other == 0 {
                halves.push(Half { ops, len, goes_on: has(Link::NextLine) });
            }
            let is_keystroke =
                stroke.seq > 0 && !has(Link::NextLine) && effects.iter().all(|one| one.closing_time().is_none());
            *budget = budget.saturating_sub(if is_keystroke { count } else { 0 });
        }
        next = history.prev(Op { chain, seq: held.first_seq });
    }
    halves
}

/// The newest of those lines' splices that stands and is exactly `text`.
fn find(view: View, lines: Vec<Half>, text: &str) -> Option<Half> {
    let (mut splices, len) = (lines, text.chars().count() as u32);
    splices.reverse();
    splices.dedup_by(|next, last| last.join(*next));
    let counts = |half: &Half| half.each_line(view).all(|line| line.stands(view) || line.has_yielded(view));
    splices.into_iter().rfind(|half| half.len == len && !half.goes_on && counts(half) && half.text(view) == text)
}

/// The runs of edits in this version that began before some time, newest first.
fn runs_before(view: View<'_>, limit: (u64, crate::RunId)) -> impl Iterator<Item = RunIx> {
    let history = view.history;
    let runs = history.edit_runs.range(..limit).rev().filter_map(|&(_, run)| history.find_run(run).ok());
    let present = runs.filter(move |&run| view.standing(history.opening(run)) != Standing::Absent);
    present.take(MOST_RUNS).filter(|&run| history.run(run).opening.role == Role::Edits)
}

/// This author's recent cut, or else paste, of exactly `text`. `last` is the run's last operation.
pub(super) fn own(sight: Sight, last: Op, cuts: bool, text: &str) -> Option<Half> {
    let (view, mut budget) = (sight.view, KEYSTROKES + 1);
    let run = view.history.run(sight.run);
    let signature = &run.opening.signature;
    let earlier = runs_before(view, (signature.time_ms, run.id)).take_while(|_| flows_on(signature));
    let is_own = |&other: &RunIx| {
        let theirs = &view.history.run(other).opening.signature;
        other != sight.run && theirs.author == signature.author && flows_on(theirs)
    };
    let mut ends = [last].into_iter().chain(earlier.filter(is_own).map(|run| view.tip(run)));
    while let Some(end) = (budget > 0).then(|| ends.next()).flatten() {
        if let Some(half) = find(view, lines(view, end, cuts, &mut budget), text) {
            return Some(half);
        }
    }
    // Another tab's run goes on beside this one, whichever began first. Its cut counts if it is newer than this one's last keys.
    (cuts && flows_on(signature)).then_some(())?;
    let seq = last.seq.saturating_sub(KEYSTROKES).max(view.history.chain(last.chain).first_seq);
    let is_recent = |op: Op| sight.clock(op) >= sight.clock(Op { seq, ..last });
    let tips = runs_before(view, (u64::MAX, crate::RunId(u64::MAX))).filter(is_own).map(|run| view.tip(run));
    tips.filter(|&tip| is_recent(tip)).find_map(|tip| {
        find(view, lines(view, tip, true, &mut (KEYSTROKES + 1)), text).filter(|it| is_recent(it.first()))
    })
}

/// Whether a run's cuts and copies count in its author's next. Any other is a piece of work that is taken back by itself.
pub(super) fn flows_on(signature: &Signature) -> bool {
    signature.automatic && signature.kind != AuthorKind::Agent
}

fn is_open(view: View, run: RunIx) -> bool {
    let (history, held) = (view.history, view.history.run(run));
    // The first test spares unpacking the many runs that ended long ago.
    let ended = held.closed_ms.is_some() && held.chains.iter().all(|&chain| view.cut(chain) == u32::MAX);
    !ended
        && !held.chains.iter().any(|&chain| {
            let (numbers, cut) = (history.chain(chain).numbers::<true>(), view.cut(chain));
            let last = numbers.end.min(cut).checked_sub(1).filter(|&seq| seq >= numbers.start);
            last.is_some_and(|seq| {
                history.effects(Op { chain, seq }).iter().any(|effect| effect.closing_time().is_some())
            })
        })
}

/// Whether a second half can still follow a run's first.
pub(super) fn may_go_on(view: View, run: RunIx) -> bool {
    flows_on(&view.history.run(run).opening.signature) || is_open(view, run)
}

/// The lines that other runs have just pasted, and may yet make a move of. The newest runs come first.
pub(super) fn others_pastes(sight: Sight) -> Vec<Half> {
    let (view, mut budgets, mut pastes) = (sight.view, BTreeMap::new(), Vec::new());
    let runs = runs_before(view, (u64::MAX, crate::RunId(u64::MAX)));
    for run in runs.filter(|&run| run != sight.run && may_go_on(view, run)) {
        let (signature, mut whole) = (&view.history.run(run).opening.signature, KEYSTROKES + 1);
        let budget = if flows_on(signature) { budgets.entry(&signature.author).or_insert(whole) } else { &mut whole };
        if *budget > 0 {
            pastes.extend(lines(view, view.tip(run), false, budget));
        }
    }
    pastes
}
