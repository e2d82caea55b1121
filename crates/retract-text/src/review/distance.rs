//! Tells [`retract_prose::distance`] what a revert did, and on demand what others have done since its edits began.

use std::cell::OnceCell;
use std::iter::once;
use std::ops::Range;

use retract_prose::distance::{self, Aftermath, Edit, Hunk};
use retract_prose::is_line_end;

use super::check::Mark;
use super::cues::{Cues, net_work};
use super::meter::{affords, spend};
use super::repeats::Repeats;
use super::scene::{STRETCH_STEPS, Scene, Scope, Touched, without};
use super::window::size_at;
use crate::checkout::{Fate, Form, MarkKind, Standing, Stretch};
use crate::local::{Op, Ops, Slot};
use crate::{Size, Why};

/// Edits this much later than a revert, in Lamport time, are not compared with it. Otherwise every standing revert
/// would cost all later history.
pub(super) const HORIZON: u32 = 50_000;

/// Of more edits than this, only those with a cue are compared with the revert.
const FEW_EDITS: u32 = if cfg!(test) { 24 } else { 1_000 };

/// Of the slots in one edit whose writers have been looked up, so many are remembered.
const FEW_WRITERS: usize = 4;

struct Since<'a> {
    scene: &'a Scene<'a>,
    revert: &'a [Hunk],
    /// The revert's hunks, with the run's words that others had deleted already.
    written: &'a [Hunk],
    /// Sentences as the run altered them, which others have cut since.
    cut: &'a [Vec<char>],
    others: OnceCell<Vec<Ops>>,
    /// The same with what they wrote, which only those need that are looked up on the page.
    scope: OnceCell<Scope>,
    repeats: OnceCell<Repeats>,
    erased: OnceCell<Vec<Touched>>,
    all: OnceCell<Vec<Edit>>,
}

/// An edit with the oldest operation of each chain in it.
type Made = (Edit, Vec<Op>);

/// Adds a stretch to the hunk that ends at its offset, or else returns a new one.
fn extend(scene: &Scene, last: Option<&mut Hunk>, one: &Touched) -> Option<Hunk> {
    let at = one.at.chars as usize;
    let spell = |hunk: &mut Hunk| {
        scene.view.history.spell(one.stretch.slots, if one.stretch.visible { &mut hunk.now } else { &mut hunk.before });
        hunk.range.end = one.end() as usize;
    };
    // Whole lines are a change apart from that of the line after them, which may be its number.
    let ends_lines = |last: &Hunk| last.before.is_empty() && last.now.ends_with(is_line_end) && !one.stretch.visible;
    if let Some(last) = last.filter(|last| last.range.end == at && !ends_lines(last)) {
        spell(last);
        return None;
    }
    let mut hunk = Hunk::new(at, "", "");
    spell(&mut hunk);
    Some(hunk)
}

impl Scene<'_> {
    fn hunks(&self, counts: impl Fn(&Touched) -> bool) -> Vec<Hunk> {
        let mut hunks: Vec<Hunk> = Vec::new();
        for one in self.touched.iter().filter(|one| counts(one)) {
            let new = extend(self, hunks.last_mut(), one);
            hunks.extend(new);
        }
        hunks
    }

    /// Some hunks with the lines that have moved, each as one hunk that removes them and one that restores them. `None` if
    /// none have.
    fn with_moves(&self, hunks: &[Hunk]) -> Option<Vec<Hunk>> {
        let (view, mut moved) = (self.view, Vec::<(Range<usize>, usize)>::new());
        let mut moves: Vec<_> = self.scope.edits.ops.iter().flat_map(|&ops| view.moves_of(ops)).collect();
        moves.retain(|one| one.fate == if self.taken { Fate::Resting } else { Fate::Applied });
        moves.sort_by(|a, b| view.history.by_age(&a.op, &b.op));
        for ((at, len), from) in moves.iter().map(|one| view.ends_of(one)) {
            let (lines, from) = (at.chars as usize..(at + len).chars as usize, from.chars as usize);
            let is_inside = |range: &Range<usize>, at: usize| range.start < at && at < range.end;
            // A move of moved text is left to the first.
            let is_apart = |(other, other_from): &(Range<usize>, usize)| {
                (other.end <= lines.start || lines.end <= other.start)
                    && !is_inside(other, from)
                    && !is_inside(&lines, *other_from)
            };
            if moved.iter().all(is_apart) && view.slice(lines.clone()).contains(is_line_end) {
                moved.push((lines, from));
            }
        }
        let mut all = (!moved.is_empty()).then(|| hunks.to_vec())?;
        let mut ends = Vec::new();
        for (lines, from) in moved {
            let is_inner = |hunk: &mut Hunk| {
                lines.start <= hunk.range.start && hunk.range.end <= lines.end && hunk.range.start < lines.end
            };
            let (mut before, mut done) = (String::new(), lines.start);
            for inner in all.extract_if(.., is_inner) {
                before += &(view.slice(done..inner.range.start) + &inner.before);
                done = inner.range.end;
            }
            before += &view.slice(done..lines.end);
            ends.extend([Hunk::new(lines.start, view.slice(lines), ""), Hunk::new(from, "", before)]);
        }
        all.extend(ends);
        all.sort_by_key(|hunk| (hunk.range.start, hunk.range.end));
        all.dedup_by(|next, last| next.range.start < last.range.end);
        Some(all)
    }

    pub fn breaks(&self, cut: &[Vec<char>]) -> Vec<Mark> {
        let revert = &self.hunks(|one| self.has_flipped(one));
        let was_cut = |one: &Touched| self.taken && one.wrote && !one.deleted && !one.stretch.visible;
        let has_cuts = self.touched.iter().any(|one| was_cut(one) && !self.has_flipped(one));
        let written = has_cuts.then(|| self.hunks(|one| was_cut(one) || self.has_flipped(one)));
        let since = Since { cut, ..Since::new(self, revert, written.as_ref().unwrap_or(revert)) };
        let mark = |distance::Mark { why, range }| {
            let why = match why {
                distance::Why::Copied => Why::Copied,
                distance::Why::Numbering => Why::Numbering,
                distance::Why::Reference => Why::Reference,
                distance::Why::Term => Why::Term,
                distance::Why::Markup => Why::Markup,
            };
            let [start, end] = [range.start, range.end].map(|offset| size_at(self.view, offset as u32));
            let by = since.within(once(start.chars..end.chars)).into_iter().flat_map(|(_, ops)| ops).collect();
            Mark::new(why, (start, end - start), by)
        };
        let mut marks = distance::breaks(revert, &since);
        let mut judge_again = |hunks: &[Hunk], since: &Since, is_meant: fn(&distance::Mark) -> bool| {
            marks.retain(|mark| !is_meant(mark));
            marks.extend(distance::breaks(hunks, since).into_iter().filter(is_meant));
        };
        if let Some(written) = &written {
            judge_again(written, &since, |mark| mark.why == distance::Why::Copied && !mark.range.is_empty());
        }
        // Moved lines are not the run's words, so they count only for their numbers.
        if let Some(moved) = &self.with_moves(revert) {
            judge_again(moved, &Since::new(self, moved, moved), |mark| mark.why == distance::Why::Numbering);
        }
        marks.retain(|mark| mark.why != distance::Why::Markup || self.view.history.attachment().is_none());
        let repeated = since.repeated(&marks);
        marks.into_iter().chain(repeated).map(mark).collect()
    }

    /// The edits in effect that the first of the scope had not seen, and that are not in it.
    fn others(&self) -> Vec<Ops> {
        let (view, history) = (self.view, self.view.history);
        let Some(began) = self.began else { return Vec::new() };
        let until = self.deciders.iter().map(|&op| history.clock(op).saturating_add(HORIZON)).max().unwrap_or(u32::MAX);
        let mut ops = Vec::new();
        for Op { chain, seq: start } in history.unseen_by(began) {
            let (mut end, mut beyond) = (start, history.chain(chain).next_seq);
            while end < beyond && history.chain(chain).edits_text {
                let middle = end + (beyond - end) / 2;
                if history.clock(Op { chain, seq: middle }) <= until { end = middle + 1 } else { beyond = middle }
            }
            let in_effect = view.standings_of(Ops { chain, start, end }).filter(|(it, _)| *it == Standing::InEffect);
            ops.extend(in_effect.map(|(_, ops)| ops));
        }
        let ops = if affords(ops.iter().map(|ops| 4 * ops.len() as usize).sum()) { ops } else { Vec::new() };
        without(&Ops::normalize(ops), &self.scope.named.ops)
    }
}

impl<'a> Since<'a> {
    fn new(scene: &'a Scene<'a>, revert: &'a [Hunk], written: &'a [Hunk]) -> Self {
        let (others, scope, repeats, erased, all) = Default::default();
        Self { scene, revert, written, cut: &[], others, scope, repeats, erased, all }
    }

    fn ops(&self) -> &[Ops] {
        self.others.get_or_init(|| self.scene.others())
    }

    fn scope(&self) -> &Scope {
        self.scope.get_or_init(|| Scope::of(self.scene.view, self.ops().iter().copied()))
    }

    fn repeats(&self) -> &Repeats {
        self.repeats.get_or_init(|| Repeats::of(self.scene.view, self.revert).with_cut(self.cut))
    }

    /// Others' copies of whole sentences that the revert has changed, but for those among some marks.
    fn repeated(&self, marks: &[distance::Mark]) -> Vec<distance::Mark> {
        let why = distance::Why::Copied;
        if !self.scene.taken || self.ops().is_empty() || self.repeats().sentences().next().is_none() {
            return Vec::new();
        }
        let mut known: Vec<_> = marks.iter().filter(|it| it.why == why).map(|it| it.range.clone()).collect();
        // A sentence in which the revert changed something is no copy of itself.
        let own: Vec<_> = self.revert.iter().map(|hunk| hunk.range.clone()).collect();
        known.sort_by_key(|it| it.end);
        let meets = |sorted: &[Range<usize>], found: &Range<usize>| {
            sorted.get(sorted.partition_point(|it| it.end <= found.start)).is_some_and(|it| it.start < found.end)
        };
        let found = self.all().iter().flat_map(|edit| self.repeats().find(edit));
        found.filter(|it| !meets(&known, it) && !meets(&own, it)).map(|range| distance::Mark { why, range }).collect()
    }

    fn all(&self) -> &[Edit] {
        self.all.get_or_init(|| self.sifted().into_iter().map(|(edit, _)| edit).collect())
    }

    fn sifted(&self) -> Vec<Made> {
        let (view, others) = (self.scene.view, self.ops());
        if others.iter().map(|ops| ops.len()).sum::<u32>() <= FEW_EDITS {
            return self.gather(self.scope().touched(view));
        }
        let cues = Cues::of(self.written).with_rows(self.repeats().sentences()).find(view.history, others);
        if cues.is_empty() {
            return Vec::new();
        }
        let mut offsets: Vec<u32> =
            cues.into_iter().map(|slot| view.offset_of(view.point_before(slot)).chars).collect();
        offsets.sort_unstable();
        self.within(offsets.into_iter().map(|offset| offset..offset))
    }

    /// How far others' text goes on from an offset. Like [`Self::within`], it jumps over hidden text, of which a long
    /// history leaves any amount in one gap.
    fn row_end(&self, mut at: u32, forward: bool) -> u32 {
        let (view, edits) = (self.scene.view, &self.scope().edits);
        for (_, slots) in view.shown_from(at, forward) {
            let mut older = edits.others(slots);
            match if forward { older.next() } else { older.last() } {
                Some(older) if forward => return at + (older.start - slots.start),
                Some(older) => return at - (slots.end - older.end),
                None => at = if forward { at + slots.len() } else { at - slots.len() },
            }
        }
        at
    }

    /// The older text that others have deleted, in document order.
    fn erased(&self) -> &[Touched] {
        self.erased.get_or_init(|| {
            let (view, [_, deleted]) = (self.scene.view, net_work(self.scene.view.history, self.ops()));
            let stretches = deleted.into_iter().flat_map(|slots| view.stretches_in(slots, &self.scope().edits));
            let stretches = stretches.take_while(|_| affords(STRETCH_STEPS));
            let touched = |stretch: Stretch| {
                let (at, len) = (view.offset_of(stretch.start()), Size::default());
                Touched { stretch, wrote: false, deleted: true, at, len }
            };
            let mut all: Vec<Touched> =
                stretches.filter(|it| !it.visible && it.form == Form::Text).map(touched).collect();
            all.sort_by_cached_key(|one| (one.at.chars, view.order(one.stretch.start())));
            all
        })
    }

    /// The whole edits in or against some ranges, which are in order.
    fn within(&self, ranges: impl IntoIterator<Item = Range<u32>>) -> Vec<Made> {
        let (view, edits, mut erased) = (self.scene.view, &self.scope().edits, self.erased());
        let (mut touched, mut done) = (Vec::new(), None);
        for Range { start, end } in ranges {
            if done >= Some(end) || !affords(STRETCH_STEPS + (end - start) as usize) {
                continue;
            }
            let text = self.row_end(start, false)..*done.insert(self.row_end(end, true));
            erased = &erased[erased.partition_point(|one| one.at.chars < text.start)..];
            let mut catch_up = |touched: &mut Vec<Touched>, at: u32| {
                let count = erased.iter().take_while(|one| one.at.chars <= at).count();
                touched.extend(erased.split_off(..count).into_iter().flatten());
            };
            let mut at = size_at(view, text.start);
            for (cursor, mut slots) in view.shown_in(text.clone()) {
                catch_up(&mut touched, at.chars);
                while !slots.is_empty() {
                    let stretch = view.stretch(cursor, slots, edits);
                    let len = view.fragment(cursor).measure(stretch.slots.len());
                    let one = Touched { stretch, wrote: true, deleted: false, at, len };
                    touched.extend((stretch.form == Form::Text && stretch.written).then_some(one));
                    (at, slots.start) = (at + len, stretch.slots.end);
                }
            }
            catch_up(&mut touched, text.end);
        }
        self.gather(touched)
    }

    fn gather(&self, touched: Vec<Touched>) -> Vec<Made> {
        let (scene, view, others) = (self.scene, self.scene.view, self.scope());
        let (mut edits, mut writers) = (Vec::<Made>::new(), Vec::<Slot>::new());
        for one in touched.into_iter().take_while(|one| affords(STRETCH_STEPS + one.stretch.slots.len() as usize)) {
            // What counts is what they wrote and still shows, and what they deleted of the text before the scope.
            let counts = one.stretch.visible == one.wrote;
            for slots in scene.scope.named.others(one.stretch.slots).filter(|_| counts) {
                let one = Touched { stretch: Stretch { slots, ..one.stretch }, ..one };
                let new = extend(scene, edits.last_mut().map(|(edit, _)| &mut edit.hunk), &one);
                writers.truncate(if new.is_some() { 0 } else { FEW_WRITERS });
                edits.extend(new.map(|hunk| (Edit { hunk, saw_revert: false }, Vec::new())));
                let ops = &mut edits.last_mut().expect("there is one now").1;
                let deleters = |n| view.marks().of_kind(one.stretch.marks, n, MarkKind::Delete);
                let deleters =
                    deleters(slots.start).chain(deleters(slots.end - 1)).filter(|&op| others.edits.holds(op));
                // A chain's earlier slots have its earlier operations.
                let is_earliest = || !writers.iter().any(|it| it.chain == slots.chain && it.n < slots.start);
                let first = (one.wrote && is_earliest()).then_some(slots.first());
                writers.extend(first);
                for op in deleters.chain(first.map(|slot| view.history.writer(slot))) {
                    match ops.iter_mut().find(|known| known.chain == op.chain) {
                        Some(known) => *known = op.min(*known),
                        None => ops.push(op),
                    }
                }
            }
        }
        edits.iter_mut().for_each(|(edit, ops)| edit.saw_revert = ops.iter().all(|&op| scene.is_aware(op)));
        edits
    }
}

impl Aftermath for Since<'_> {
    fn length(&self) -> usize {
        self.scene.view.size().chars as usize
    }

    fn text(&self, range: Range<usize>) -> String {
        spend(range.len());
        self.scene.view.slice(range)
    }

    fn others(&self, range: Range<usize>) -> Vec<Edit> {
        if range.len() == self.length() {
            return self.all().to_vec();
        }
        self.within(once(range.start as u32..range.end as u32)).into_iter().map(|(edit, _)| edit).collect()
    }
}
