//! How passages would read after each decision. Nothing is foretold: the decisions are written to a copy.

use std::ops::Range;

use super::{Chooser, Decision, Drops};
use crate::change::Role;
use crate::checkout::{Move, OpSet, Rewrites, Standing, View};
use crate::local::{Effect, Link, Operation, Ops, Slots, Target};
use crate::review::meter::affords;
use crate::{Action, AuthorKind, Document, Hunk, Patch, Size};

/// Copying this many bytes is a step.
const BYTES_PER_STEP: usize = 32;
/// Decisions this many characters apart are tried together, and closer ones too once there are so many copies.
const APART: u32 = 64;
const MOST_COPIES: usize = 12;

/// A decision about a passage. Edits that are in effect are taken back with it, and `Leave` then stands for `exact`.
pub(crate) struct Ask<'a> {
    pub edits: &'a [Ops],
    pub action: Action,
    /// The slots of the places that `Remove` is about.
    pub words: &'a [Slots],
}

#[derive(Clone, Default)]
pub(crate) struct Rehearsed {
    pub hunks: Vec<Hunk>,
    /// The words that it deletes, each after its author. Before a revert, the run's own go anyway and are left out.
    pub removes: Vec<(String, String)>,
}

struct Trial {
    ask: usize,
    /// Where it marks the present text.
    span: Range<u32>,
    taken: Vec<Ops>,
    /// Those include moves, whose other ends are no part of the passage.
    takes_moves: bool,
    decisions: Vec<Decision>,
    /// What it may delete.
    words: Vec<Slots>,
}

impl View<'_> {
    /// The asks come in document order. The slots that were `left` stay.
    pub(crate) fn rehearse(self, targets: &[Target], left: &[Slots], asks: &[Ask]) -> Vec<Rehearsed> {
        let (chooser, left) = (Chooser::new(self, targets), OpSet::of_slots(left.iter().copied()));
        let (mut copies, mut results) = (Vec::<Vec<Trial>>::new(), vec![Rehearsed::default(); asks.len()]);
        for trial in asks.iter().enumerate().filter_map(|(index, ask)| chooser.trial(index, ask, &left)) {
            let (end, is_full) = (|it: &[Trial]| it[it.len() - 1].span.end, copies.len() == MOST_COPIES);
            match copies.iter_mut().min_by_key(|it| end(it)).filter(|it| is_full || end(it) + APART < trial.span.start)
            {
                Some(trials) => trials.push(trial),
                None => copies.push(vec![trial]),
            }
        }
        let bytes = std::cell::LazyCell::new(|| 2 * (self.memory_bytes() + self.history.chars));
        for trials in copies.into_iter().take_while(|_| affords(*bytes / BYTES_PER_STEP)) {
            self.try_together(targets, trials, &mut results);
        }
        results
    }

    fn try_together(self, targets: &[Target], mut trials: Vec<Trial>, results: &mut [Rehearsed]) {
        let mut copy = Document { history: self.history.clone(), present: (*self).clone(), ..Document::new() };
        let history = &mut copy.history;
        let mut taken = history.by_run(Ops::normalize(trials.iter().flat_map(|it| it.taken.clone())).into_vec(), false);
        if taken.is_empty() {
            // A preview only supposes its revert.
            taken.extend(targets.iter().filter(|it| self.is_raised(it)).cloned());
        }
        let raise = |target| {
            let target = history.intern(target);
            (target, history.next_level(target, true))
        };
        let mut operations = vec![Operation::raising(&Vec::from_iter(taken.into_iter().map(raise)))];
        operations.extend(trials.iter_mut().flat_map(|it| it.decisions.drain(..)).map(|it| it.intern(history)));
        let by = super::plan::previewer("", AuthorKind::Person);
        let Ok(written) = copy.open(Role::Revert, &by, &operations, None) else { return };
        for hunk in self.hunks_of(&written.patches) {
            let own = hunk.at.chars..(hunk.at + Size::of(&hunk.removed)).chars;
            let next = trials.partition_point(|it| it.span.end < own.start);
            let near = trials[next.saturating_sub(1)..].iter().take(2);
            let distance = |it: &&Trial| it.span.start.saturating_sub(own.end) + own.start.saturating_sub(it.span.end);
            let nearest = near.min_by_key(distance).filter(|it| !it.takes_moves || distance(it) == 0);
            nearest.into_iter().for_each(|trial| results[trial.ask].hunks.push(hunk.clone()));
        }
        trials.into_iter().for_each(|trial| results[trial.ask].removes = self.words_lost(copy.view(), &trial.words));
    }

    /// The way from this text to the one that some patches make of it.
    fn hunks_of(self, patches: &[Patch]) -> Vec<Hunk> {
        let (mut rewrites, mut growth) = (Rewrites::default(), Size::default());
        for Patch { at, delete, insert, .. } in patches {
            // Any text of the same size will do, since what is deleted is read from this one.
            let wide = (delete.utf16 - delete.chars) as usize;
            rewrites.delete(*at, &("\u{10000}".repeat(wide) + &" ".repeat(delete.chars as usize - wide)));
            (!insert.is_empty()).then(|| rewrites.insert(*at, insert.to_string()));
        }
        let forward = |Hunk { at, removed: inserted, inserted: gone }| {
            let (at, gone) = (at - growth, Size::of(&gone));
            growth = growth + Size::of(&inserted) - gone;
            Hunk { at, removed: self.slice(at.chars as usize..(at + gone).chars as usize), inserted }
        };
        rewrites.way_back().into_iter().map(forward).filter(|hunk| hunk.removed != hunk.inserted).collect()
    }

    /// Those of some slots that show here and not in another view, in rows by their authors.
    fn words_lost(self, other: View, slots: &[Slots]) -> Vec<(String, String)> {
        let (history, nobody) = (self.history, OpSet::EMPTY);
        let gone = slots.iter().flat_map(|&slots| other.stretches_in(slots, &nobody)).filter(|it| !it.visible);
        let lost = gone.flat_map(|it| self.stretches_in(it.slots, &nobody)).filter(|it| it.visible);
        let mut lost = Vec::from_iter(lost.map(|it| (self.offset_of(it.start()).chars, it.slots)));
        lost.sort_unstable();
        let author = |slots: Slots| &history.run_of(slots.chain).opening.signature.author;
        let spell = |row: &[(u32, Slots)]| {
            let (start, (at, last)) = (row[0].0, row[row.len() - 1]);
            let is_soft = row.len() == 1 && last.len() == 1 && history.is_soft(last);
            (!is_soft).then(|| (author(last).clone(), self.slice(start as usize..(at + last.len()) as usize)))
        };
        lost.chunk_by(|a, b| a.0 + a.1.len() == b.0 && author(a.1) == author(b.1)).filter_map(spell).collect()
    }
}

impl Chooser<'_> {
    fn moves(&self) -> &[Move] {
        self.moves.get_or_init(|| self.named.ops.iter().flat_map(|&ops| self.view.moves_of(ops)).collect())
    }

    /// `None` if it would change nothing.
    fn trial(&self, index: usize, ask: &Ask, left: &OpSet) -> Option<Trial> {
        let (view, nobody) = (self.view, OpSet::EMPTY);
        let is_open = ask.edits.iter().flat_map(|&ops| view.standings_of(ops)).all(|it| it.0 != Standing::Reverted);
        let stays = is_open && ask.action == Action::Keep;
        if stays && self.moves().is_empty() {
            return None;
        }
        let mut decisions = if stays { Vec::new() } else { self.settling(ask, left) };
        for (edits, target) in self.by_target(ask.edits).into_iter().filter(|_| is_open && !stays) {
            decisions.extend(view.ending_keeps(&edits, Vec::new(), target));
        }
        // The copy has a level of its own for them, and nothing races it.
        decisions.iter_mut().for_each(|it| it.links.retain(|it| it.0 == Link::Spares));
        let own = if is_open { &self.named } else { &nobody };
        let words = decisions.iter().flat_map(|it| it.words.iter().chain(&it.drops.written)).copied();
        let words = Vec::from_iter(words.flat_map(|slots| own.others(slots)));
        let ended = Vec::from_iter(decisions.iter().flat_map(|it| &it.effects).filter_map(|effect| match *effect {
            Effect::Op(Link::Release, choice) => Drops::read(view.history, choice),
            _ => None,
        }));
        let marked =
            decisions.iter().map(|it| &it.drops).chain(&ended).flat_map(Drops::slots).chain(words.iter().copied());
        let work = if ask.action == Action::Remove { Vec::new() } else { view.work_of(ask.edits) };
        let stretches = marked.flat_map(|slots| view.stretches_in(slots, &nobody)).chain(work);
        let spans = stretches.map(|it| view.offset_of(it.start()).chars..view.offset_of(it.end()).chars);
        let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))?;
        // What the run has moved into the passage goes with it.
        let is_inside = |one: &&Move| {
            is_open && (span.start + 1..span.end).contains(&view.offset_of(view.point_before(one.to)).chars)
        };
        let moves = self.moves().iter().filter(is_inside).map(|one| view.history.whole_edits(one.op.into()));
        let mut taken = Vec::from_iter(moves);
        let takes_moves = !taken.is_empty();
        taken.extend(ask.edits.iter().filter(|_| is_open && !stays));
        Some(Trial { ask: index, span, taken, takes_moves, decisions, words })
    }
}
