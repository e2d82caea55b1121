//! Cover: writing over all that a run put at a spot also covers what that text replaced.
//!
//! Otherwise `30`, an agent's `60` and a lawyer's `45` would become `3045`. In doubt nothing is covered, so the old
//! text comes back.

use std::cell::LazyCell;
use std::cmp::Ordering;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::window::{Piece, State, Window};
use super::{LONGEST_WORD, keep, sort_ops};
use crate::Document;
use crate::history::History;
use crate::history::strokes::Body;
use crate::local::{Effect, Op, RunIx, Slot, Slots};
use crate::state::{MarkKind, Standing};

/// A small edit never stands for a long passage: it covers at most this many characters, or this many times its size.
const COVER_FLOOR: u32 = 40;
const COVER_RATIO: u32 = 4;
/// Bounds the search for sites when one edit replaces text of very many runs.
const MOST_SITE_BREAKS: u32 = 1 << 20;

/// The stretch around some of a run's text that is bounded by older text which the run left alone.
struct Site {
    pieces: Range<isize>,
    /// Some of the run's text still stands there, other than `spaces`.
    standing: bool,
    spaces: SmallVec<[isize; 2]>,
}

struct Coverer<'w, 'a> {
    window: &'w mut Window<'a>,
    /// The burst wrote text here, and did not only delete.
    wrote: bool,
    /// From the first piece that the burst overwrote to the last.
    overwritten: Range<isize>,
    most_covered: u32,
    inherits: SmallVec<[Op; 2]>,
}

/// Whether a character was written before `op` or after it. `Equal` says that neither writer had seen the other's edit.
fn order(document: &Document, slot: Slot, op: Op) -> Ordering {
    /// Edits this far apart in Lamport time are taken to be in order, which bounds the walk through history.
    const FAR_APART: u32 = 256;
    let history = &document.history;
    let ops = [history.writer(slot), op];
    let ([written, acted], [a, b]) = (ops.map(|op| history.clock(op)), ops.map(|op| history.lv(op)));
    let in_order = written.abs_diff(acted) > FAR_APART || history.graph.reaches(&[a.max(b)], a.min(b));
    if in_order { written.cmp(&acted) } else { Ordering::Equal }
}

/// Orders one run's operations by Lamport time, alike on every replica.
fn by_time(history: &History) -> impl Fn(&Op, &Op) -> Ordering {
    let key = |op: &Op| (history.clock(*op), op.seq);
    move |a, b| key(a).cmp(&key(b)).then_with(|| history.fork_order(a.chain, b.chain))
}

/// Adds what this edit covers to `effects`. May keep the spaces of a replacement whose every word is overwritten.
pub(super) fn cover(window: &mut Window, wrote: bool, effects: &mut SmallVec<[Effect; 2]>) {
    let (mut overwritten, mut size) = (None::<Range<isize>>, 0u32);
    for index in window.read_so_far() {
        let piece = &window[index];
        if piece.newly_kept || (piece.state == State::Taken && window.core.contains(&index)) {
            overwritten = Some(overwritten.map_or(index, |range| range.start)..index + 1);
            size = size.saturating_add(piece.slots().len());
        }
    }
    let Some(overwritten) = overwritten else { return };
    let most_covered = size.saturating_mul(COVER_RATIO).max(COVER_FLOOR);
    let mut coverer = Coverer { window, wrote, overwritten, most_covered, inherits: SmallVec::new() };
    coverer.cover_replaced();
    coverer.cover_gaps();
    coverer.record(effects);
}

impl Coverer<'_, '_> {
    /// What a run hid at each spot where the burst has written over all that the run put there.
    fn cover_replaced(&mut self) {
        let mut searched_to = FxHashMap::<RunIx, isize>::default();
        let mut breaks = 0;
        for index in self.overwritten.clone() {
            let piece = self.window[index];
            if !piece.overwritten() {
                continue;
            }
            let mut runs = self.window.sponsors(&piece);
            runs.sort_unstable_by_key(|&run| self.window.document.history.run(run).id);
            runs.dedup();
            for run in runs {
                if searched_to.get(&run).is_some_and(|&end| index < end) || breaks > MOST_SITE_BREAKS {
                    continue;
                }
                let site = self.site(index, run);
                if index + 1 < self.overwritten.end {
                    searched_to.insert(run, site.pieces.end);
                }
                breaks += self.window[site.pieces.start].reach.abs_diff(self.window[site.pieces.end - 1].reach);
                if !site.standing {
                    self.cover_site(&site, run);
                }
            }
        }
    }

    fn site(&mut self, seed: isize, run: RunIx) -> Site {
        let window = &mut *self.window;
        let (history, piece) = (&window.document.history, window[seed]);
        let lifted = window.lifted_hiders(piece.stretch.marks, piece.slots().start);
        let since = LazyCell::new(|| {
            let sponsors = lifted.chain([history.writer(piece.slots().first())]);
            sponsors.filter(|op| history.chain(op.chain).run == run).max_by(by_time(history))
        });
        let mut site = Site { pieces: seed..seed + 1, standing: false, spaces: SmallVec::new() };
        for leftwards in [true, false] {
            loop {
                let index = if leftwards { site.pieces.start - 1 } else { site.pieces.end };
                // Once text is known to stand, it only matters how many of the overwritten pieces share this site.
                if site.standing && (leftwards || index >= self.overwritten.end) {
                    break;
                }
                let Some(piece) = window.get(index).copied() else { break };
                if piece.found() && !window.stands_for(&piece, run) {
                    if since.is_some_and(|since| order(window.document, piece.slots().first(), since).is_lt()) {
                        break;
                    }
                } else if piece.found() && !piece.overwritten() {
                    site.standing |= !self.wrote || window.chars(&piece).any(|c| c != ' ');
                    site.spaces.push(index);
                }
                site.pieces = site.pieces.start.min(index)..site.pieces.end.max(index + 1);
            }
        }
        site
    }

    fn cover_site(&mut self, site: &Site, run: RunIx) {
        let window = &*self.window;
        let hid = |piece: &Piece| piece.state == State::Hidden && window.hidden_by(piece, |hider| hider == run);
        let mut hidden: SmallVec<[isize; 4]> = site.pieces.clone().filter(|&index| hid(&window[index])).collect();
        if hidden.is_empty() || (!self.wrote && !self.deletes_surroundings(&hidden, run)) {
            return;
        }
        let related =
            |index: &isize| hid(&window[*index]) || (window[*index].found() && window.stands_for(&window[*index], run));
        let (Some(first), Some(last)) = (site.pieces.clone().find(related), site.pieces.clone().rfind(related)) else {
            return;
        };
        if let Some(writers) = self.replacing_writers(site, run) {
            hidden.retain(|index| window.hiders(&window[*index]).any(|(_, op)| writers.contains(&op)));
        }
        if !window.pieces(first..last + 1).any(|piece| piece.found() && window.run_of(piece.slots().chain) == run) {
            // Text that came back stands only for its replacement, not for what the run's other edits deleted.
            hidden.retain(|index| window[*index].stretch.writer != Standing::InEffect);
        }
        // Covering only as much as is in reach would bring back the rest of the original as a scrap.
        if hidden.iter().any(|&index| window.is_near_limit(index) && !self.is_covered_by(index, run)) {
            return;
        }
        site.spaces.iter().for_each(|&index| keep::keep(self.window, index));
        let [before, after] = [(first, -1), (last, 1)].map(|(index, step)| self.found_char_beyond(index, step));
        let window = &*self.window;
        let of_others =
            |index: &&isize| window.run_of(window[**index].slots().chain) != run && !self.is_covered_by(**index, run);
        let size: u32 = hidden.iter().filter(of_others).map(|&index| window[index].slots().len()).sum();
        if size > self.most_covered && [before, after] != ['\n'; 2] {
            return;
        }
        // A part of a line does not stand for whole lines.
        let found = || window.pieces(first..last + 1).filter(|piece| piece.found());
        let ends_line = after == '\n' || found().any(|piece| window.chars(piece).any(|c| c == '\n'));
        for &index in hidden.iter().rev() {
            let slots = self.window[index].slots();
            let after_break =
                self.window.chars(&self.window[index]).rev().position(|c| c == '\n').filter(|_| !ends_line);
            self.cover(index, run, after_break.map_or(slots.start, |chars| slots.end - chars as u32));
            if after_break.is_some() {
                break;
            }
        }
    }

    /// Whether the burst deleted text that stood beside `hidden` before the run hid it. Removing only the run's words,
    /// or clearing away later debris along with them, does not cost the original.
    fn deletes_surroundings(&self, hidden: &[isize], run: RunIx) -> bool {
        let (window, history) = (&*self.window, &self.window.document.history);
        let hidden_since = LazyCell::new(|| {
            let ends = hidden.iter().flat_map(|&index| {
                let (slots, marks) = (window[index].slots(), window[index].stretch.marks);
                let withdrawn =
                    (window[index].stretch.writer != Standing::InEffect).then(|| history.writer(slots.first()));
                let hiders = [slots.start, slots.end - 1].map(|n| window.document.marks.hiders(marks, n));
                hiders
                    .into_iter()
                    .flatten()
                    .filter(|&(kind, op)| window.document.acts(kind, op))
                    .map(|(_, op)| op)
                    .chain(withdrawn)
            });
            ends.filter(|op| window.run_of(op.chain) == run).min_by(by_time(history))
        });
        let mut taken = window.pieces(self.overwritten.clone()).filter(|piece| piece.state == State::Taken);
        taken.any(|piece| {
            !window.stands_for(piece, run)
                && hidden_since.is_some_and(|since| order(window.document, piece.slots().first(), since).is_lt())
        })
    }

    /// The edits that wrote the run's overwritten text, if each of them replaced something by itself.
    fn replacing_writers(&self, site: &Site, run: RunIx) -> Option<FxHashSet<Op>> {
        let (window, mut writers, mut all_replace) = (&*self.window, FxHashSet::default(), true);
        let own = |piece: &&Piece| piece.found() && window.run_of(piece.slots().chain) == run;
        for Slots { chain, start, end } in window.pieces(site.pieces.clone()).filter(own).map(Piece::slots) {
            let held = window.document.history.chain(chain);
            held.each_stroke(held.writer(start)..held.writer(end - 1) + 1, |stroke, ops| {
                if held.chars_before(ops.start) < held.chars_before(ops.end) {
                    let mut deletes = false;
                    held.each_effect(ops, |_, effect| deletes |= matches!(effect, Effect::Delete(_)));
                    all_replace &= deletes && matches!(stroke.body, Body::General { .. });
                    writers.insert(Op { chain, seq: stroke.seq });
                }
            });
            if !all_replace {
                return None;
            }
        }
        (!writers.is_empty()).then_some(writers)
    }

    /// The nearest character beyond a piece that was on the page. The ends of the document count as line breaks.
    fn found_char_beyond(&mut self, mut index: isize, step: isize) -> char {
        loop {
            index += step;
            let Some(piece) = self.window.get(index).copied() else { return '\n' };
            if piece.found() {
                let slot = if step < 0 { piece.slots().last() } else { piece.slots().first() };
                return self.window.document.history.char(slot);
            }
        }
    }

    /// Looks at each stretch of hidden text that touches what the burst overwrote.
    fn cover_gaps(&mut self) {
        let mut left = self.overwritten.start;
        if self.wrote {
            left -= 1;
            while self.window.get(left).is_some_and(|piece| !piece.found()) {
                left -= 1;
            }
        }
        while left < self.overwritten.end - isize::from(!self.wrote) {
            let mut right = left + 1;
            while self.window.get(right).is_some_and(|piece| !piece.found()) {
                right += 1;
            }
            let gap: SmallVec<[isize; 4]> =
                (left + 1..right).filter(|&index| self.window[index].state == State::Hidden).collect();
            if !gap.is_empty() {
                let sides = [left, right].map(|index| self.window.get(index).copied());
                self.cover_enclosed(&gap, sides);
                self.cover_cut_letters(&gap, sides);
            }
            left = right;
        }
    }

    /// Words that a run cut from the middle of a passage which the burst has now deleted.
    fn cover_enclosed(&mut self, gap: &[isize], sides: [Option<Piece>; 2]) {
        if !sides.iter().all(|side| side.is_some_and(|side| side.state == State::Taken)) {
            return;
        }
        let mut runs: SmallVec<[RunIx; 4]> =
            gap.iter().flat_map(|&index| self.window.hiding_runs(&self.window[index])).collect();
        runs.sort_unstable();
        runs.dedup();
        for run in runs {
            let window = &*self.window;
            let hid = |index: &isize| window.hidden_by(&window[*index], |hider| hider == run);
            let cut: SmallVec<[isize; 4]> = gap.iter().copied().filter(hid).collect();
            let small = cut.iter().map(|&index| window[index].slots().len()).sum::<u32>() <= self.most_covered;
            let in_line = !cut.iter().any(|&index| window.chars(&window[index]).any(|c| c == '\n'));
            if small && in_line && [-1, 1].into_iter().all(|step| self.deletes_passage_beside(cut[0], step, run)) {
                cut.into_iter().for_each(|index| self.cover(index, run, 0));
            }
        }
    }

    /// Whether the burst deleted the text on one side of a run's cut. What others typed there while the run was cutting
    /// is debris, and no part of the passage.
    fn deletes_passage_beside(&self, cut: isize, step: isize, run: RunIx) -> bool {
        let window = &*self.window;
        let cutter = window.hiders(&window[cut]).map(|(_, op)| op).filter(|op| window.run_of(op.chain) == run);
        let cutter = cutter.min_by(by_time(&window.document.history));
        let is_debris = |piece: &&Piece| {
            let ends = [piece.slots().first(), piece.slots().last()];
            !window.stands_for(piece, run)
                && cutter.is_some_and(|op| ends.into_iter().all(|slot| order(window.document, slot, op).is_eq()))
        };
        let beside = std::iter::successors(Some(cut), |index| Some(index + step));
        let pieces = beside.take_while(|index| self.overwritten.contains(index)).map(|index| &window[index]);
        let nearest = pieces.filter(|piece| piece.found()).find(|piece| !is_debris(piece));
        nearest.is_some_and(|piece| piece.state == State::Taken && !window.stands_for(piece, run))
    }

    /// Letters that another run cut from a word which the burst has overwritten.
    fn cover_cut_letters(&mut self, gap: &[isize], sides: [Option<Piece>; 2]) {
        let (window, history) = (&*self.window, &self.window.document.history);
        let is_cut = |index: &isize| {
            let (piece, writer) = (&window[*index], window.run_of(window[*index].slots().chain));
            piece.stretch.writer == Standing::InEffect && window.hidden_by(piece, |run| run != writer)
        };
        let cut: SmallVec<[isize; 4]> = gap.iter().copied().filter(is_cut).collect();
        let (Some(&first), Some(&last), true) = (cut.first(), cut.last(), self.wrote) else { return };
        let letters = cut.iter().map(|&index| window[index].slots().len()).sum::<u32>() <= LONGEST_WORD as u32
            && cut.iter().all(|&index| window.chars(&window[index]).all(char::is_alphanumeric));
        let [left, right] = sides.map(|side| side.filter(Piece::overwritten).map(|piece| piece.slots()));
        let same_word = left.is_some_and(|left| {
            history.follows(left, window[first].slots()) && history.char(left.last()).is_alphanumeric()
        }) || right.is_some_and(|right| {
            history.follows(window[last].slots(), right) && history.char(right.first()).is_alphanumeric()
        });
        if letters && same_word {
            cut.into_iter().for_each(|index| self.window[index].cover_from = Some(0));
        }
    }

    fn is_covered_by(&self, index: isize, run: RunIx) -> bool {
        self.window
            .hiders(&self.window[index])
            .any(|(kind, op)| kind == MarkKind::Cover && self.window.run_of(op.chain) == run)
    }

    /// Covers a piece that `run` hides, from slot `from` on. What the run itself covers is inherited, not listed again.
    fn cover(&mut self, index: isize, run: RunIx, from: u32) {
        let window = &mut *self.window;
        if from >= window[index].slots().end {
            return;
        }
        let covers = window
            .hiders(&window[index])
            .filter(|&(kind, op)| kind == MarkKind::Cover && window.run_of(op.chain) == run);
        let covers: SmallVec<[Op; 2]> = covers.map(|(_, op)| op).collect();
        if covers.is_empty() {
            window[index].cover_from = Some(window[index].cover_from.map_or(from, |earlier| earlier.min(from)));
        }
        let is_new = |op: &Op| window.document.marks.heirs(*op).is_empty() && !window.burst.set.holds(*op);
        self.inherits.extend(covers.into_iter().filter(is_new));
    }

    fn record(mut self, effects: &mut SmallVec<[Effect; 2]>) {
        let window = &*self.window;
        for piece in window.pieces(window.read_so_far()) {
            let Some(from) = piece.cover_from else { continue };
            let slots = Slots { start: from.max(piece.slots().start), ..piece.slots() };
            if window.document.marked_by(&piece.stretch, MarkKind::Cover, &window.burst.set) {
                continue;
            }
            if let Some(Effect::Cover(last)) = effects.last_mut()
                && last.join(slots)
            {
                continue;
            }
            effects.push(Effect::Cover(slots));
        }
        sort_ops(window.document, &mut self.inherits);
        effects.extend(self.inherits.into_iter().map(Effect::Inherit));
    }
}
