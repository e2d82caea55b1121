//! Looks for words that nobody wrote. Nothing lists where edits met, so this passes over the text, and has
//! [`super::formed`] judge the few tokens at which edits raced or were taken back.

use std::ops::Range;

use retract_prose::{VALUE_CONTEXT, is_letter, is_line_end, joins};
use rustc_hash::FxHashSet;

use super::check::Mark;
use super::choices::overlaps;
use super::formed::{CONTEXT, SENTENCE_CONTEXT, Trial, have_run_together, lone_covers};
use super::lens::Past;
use super::meter::{affords, spend};
use super::scene::{Scene, Scope, Touched};
use crate::checkout::{Form, Fragment, MarkKind, OpSet, View};
use crate::local::{ChainIx, Effect, Link, Op, Ops, Slot, Slots};
use crate::{Anchor, AnchorRange, Document, Error, RunId, Side, Size, Version};

/// One step of a search passes this many fragments, which takes about a millisecond.
const STEP: u32 = if cfg!(test) { 8 } else { 2_000 };
/// Judging a token costs as much as passing this many.
const JUDGING: u32 = 40;

/// A pass over a document for words that nobody wrote, in short steps between which it may change.
pub struct WordSearch {
    began: Version,
    /// By name, since the document may be loaded anew between two steps.
    racing: FxHashSet<RunId>,
    stirred: Vec<(RunId, Range<u32>)>,
    /// Where it goes on: at the earlier of the two, so that neither a deletion nor a move makes it skip text.
    next: Option<(Anchor, u32)>,
    found: Vec<AnchorRange>,
}

impl Document {
    pub fn begin_search(&self) -> WordSearch {
        let next = Some((self.anchor_at(0, Side::After), 0));
        let stirred =
            self.view().stirred().map(|ops| (self.history.chain(ops.chain).name, ops.start..ops.end)).collect();
        WordSearch { began: self.version(), racing: self.view().racing_runs(), stirred, next, found: Vec::new() }
    }

    /// Takes one step, and returns whether there are more.
    pub fn search_on(&self, search: &mut WordSearch) -> bool {
        let Some((anchor, offset)) = search.next.take() else { return false };
        let history = &self.history;
        let stirred = search.stirred.iter().flat_map(|(run, seqs)| {
            history.find_run(*run).into_iter().flat_map(|run| &history.run(run).chains).filter_map(|&chain| {
                let held = history.chain(chain).numbers::<true>();
                Some(Ops { chain, start: seqs.start.max(held.start), end: seqs.end.min(held.end) })
                    .filter(|it| it.start < it.end)
            })
        });
        let (sieve, len) = (Sieve::new(Past::new(self.view()), Some(&search.racing), stirred), self.size().chars);
        let start = self.offset_of(&anchor).map_or(0, |at| at.chars).min(offset);
        let (marks, end) = sieve.pass(start..len, STEP);
        search.found.extend(
            marks.iter().map(|mark| self.anchor_range(mark.at.chars as usize..(mark.at + mark.len).chars as usize)),
        );
        search.next = (end < len).then(|| (self.view().anchor_at(end, Side::Before), end));
        search.next.is_some()
    }

    /// The present marks where a search has found some, and where others have worked since it began.
    pub(super) fn finish_search(&mut self, search: WordSearch) -> Result<Vec<Mark>, Error> {
        let found = search.found.iter().filter_map(|range| self.range_of(range));
        let mut ranges: Vec<_> = found.map(|range| range.start.chars..range.end.chars).collect();
        if search.began != self.version() {
            let mut growth = Size::default();
            for hunk in self.rewrites_since(&search.began)? {
                let (start, inserted) = (hunk.at + growth, Size::of(&hunk.inserted));
                ranges.push(start.chars..(start + inserted).chars);
                growth = growth + inserted - Size::of(&hunk.removed);
            }
            // Deleting what has gone already changes no text, but may make a race.
            let (view, cuts) = (self.view(), self.history.cuts(&self.history.find_version(&search.began)?));
            let since = cuts.iter().map(|cut| Ops {
                chain: cut.chain,
                start: cut.seq,
                end: view.history.chain(cut.chain).next_seq,
            });
            // A key can also show that a word near it was only half typed.
            let near =
                |one: &Touched| one.at.chars.saturating_sub(VALUE_CONTEXT as u32)..one.end() + VALUE_CONTEXT as u32;
            ranges.extend(Scope::of(view, since).touched(view).iter().map(near));
        }
        let sieve = Sieve::new(Past::new(self.view()), None, self.view().stirred());
        Ok(ranges.into_iter().flat_map(|range| sieve.marks(range)).collect())
    }
}

impl View<'_> {
    /// The operations that a revert or a Ctrl-Z has ever named.
    pub(super) fn stirred(self) -> impl Iterator<Item = Ops> {
        let history = self.history;
        let is_stirred = move |&target: &u32| {
            let withdraws = |&op: &Op| history.effects(op).contains(&Effect::Target(Link::Withdraw, target));
            !history.uses(target).levels.is_empty() || history.uses(target).links.iter().any(withdraws)
        };
        let targets = (0..history.targets.len() as u32).filter(is_stirred);
        targets.flat_map(move |target| history.target_ops(&history.targets[target as usize]))
    }

    fn racing_runs(self) -> FxHashSet<RunId> {
        let mut racing = vec![false; self.history.chains.len()];
        self.history.graph.racing_chains().for_each(|chain| racing[chain as usize] = true);
        // Typists can also take turns, with each key seen before the next.
        for (chain, races) in (0..).zip(&mut racing) {
            let Range { start, end } = self.history.chain(chain).numbers::<true>();
            let lv = |seq| self.history.lv(Op { chain, seq });
            *races |= start + 2 < end && lv(end - 1) - lv(start + 1) > end - start - 2;
        }
        (0..).zip(racing).filter(|(_, races)| *races).map(|(chain, _)| self.history.chain(chain).name).collect()
    }

    /// Costs in proportion to the document's fragments, if any edits were concurrent or taken back.
    pub(super) fn merged(self, past: &Past) -> Vec<Mark> {
        Sieve::new(past.clone(), Some(&self.racing_runs()), self.stirred()).marks(0..self.size().chars)
    }
}

/// A row of characters without white space, as it is being passed.
#[derive(Clone, Default)]
struct Token {
    start: u32,
    /// The parts of the fragments in it and at its ends, with the blank on each side.
    parts: Vec<Fragment>,
}

/// Goes by whole fragments, which replicas cut differently. So it turns away only what a [`Trial`] would.
pub(super) struct Sieve<'a> {
    past: Past<'a>,
    /// Of two concurrent or alternating edits, one is in these runs. `None` stands for all.
    racing: Option<&'a FxHashSet<RunId>>,
    /// Words can form at these operations with no race.
    stirred: OpSet,
    /// The revert that it is for, if it is for one.
    scene: Option<&'a Scene<'a>>,
}

impl<'a> Sieve<'a> {
    pub fn new(past: Past<'a>, racing: Option<&'a FxHashSet<RunId>>, stirred: impl IntoIterator<Item = Ops>) -> Self {
        Self { stirred: OpSet::new(past.view.history, stirred), past, racing, scene: None }
    }

    pub fn of(scene: &'a Scene<'a>) -> Self {
        Self { scene: Some(scene), ..Self::new(scene.past.clone(), None, scene.scope.owned()) }
    }

    /// The marks of the tokens in and against a range of the text, and maybe of their neighbours.
    pub fn marks(&self, text: Range<u32>) -> Vec<Mark> {
        self.pass(text, u32::MAX).0
    }

    /// The same until the `budget` is spent, with the offset at which it stopped.
    pub fn pass(&self, text: Range<u32>, mut budget: u32) -> (Vec<Mark>, u32) {
        let (view, mut marks, len) = (self.past.view, Vec::new(), self.past.view.size().chars);
        if self.racing.is_some_and(FxHashSet::is_empty) && self.stirred.ops.is_empty() {
            return (marks, len);
        }
        let parts = |&at: &u32| {
            let (slot, point) = view.slot_at(at);
            !affords(4) || self.separates(&view.fragment(point.at), slot, at)
        };
        let mut at = (0..text.start.min(len).saturating_sub(1)).rev().find(parts).unwrap_or(0);
        // The token that is being passed, and the one before it if a soft space parts them.
        let (mut token, mut spaced) = (Token { start: at, ..Token::default() }, None);
        for (_, fragment) in view
            .fragments_in(at..len)
            .take_while(|(_, it)| affords(2 + it.size().chars.min(SENTENCE_CONTEXT) as usize / 8))
        {
            let (slots, start) = (fragment.slots, at);
            let part = |start, end| Fragment { slots: Slots { start, end, ..slots }, ..fragment };
            let separates = |slot: &Slot| self.separates(&fragment, *slot, start + slot.n - slots.start);
            (at, budget) = (at + fragment.size().chars, budget.saturating_sub(1));
            let Some(first) = fragment.visible().then(|| slots.each().find(separates)).flatten() else {
                token.parts.push(fragment);
                continue;
            };
            token.parts.push(part(slots.start, first.n + 1));
            let judged = self.finish(spaced.take(), &token, start + first.n - slots.start, &mut marks);
            budget = budget.saturating_sub(if judged { JUDGING } else { 0 });
            let last = slots.each().rev().find(separates).unwrap_or(first);
            spaced = (fragment.form() == Form::Ready && token.start < start).then(|| token.clone());
            token.start = start + last.n + 1 - slots.start;
            if token.start > text.end + 1 || (budget == 0 && token.start > text.start + 1) {
                return (marks, token.start);
            }
            token.parts.clear();
            token.parts.push(part(last.n, slots.end));
        }
        self.finish(spaced, &token, at, &mut marks);
        (marks, len)
    }

    /// Whether a character that shows at an offset parts two tokens. A space that could be inside a number does not.
    fn separates(&self, fragment: &Fragment, slot: Slot, at: u32) -> bool {
        let (view, rest) = (self.past.view, Slots { start: slot.n, ..fragment.slots });
        view.history.char(slot).is_whitespace() && {
            let own = rest.each().map(|slot| view.history.char(slot));
            let (mut after, mut next) = ([' '; VALUE_CONTEXT], own.chain(view.chars_from(at + rest.len(), true)));
            after[0] = next.next().unwrap_or(' ');
            after[1..].iter_mut().zip(next.take_while(|c| !c.is_whitespace())).for_each(|(place, c)| *place = c);
            !joins(&['0'], &after)
        }
    }

    /// Returns whether it needed judging.
    fn finish(&self, spaced: Option<Token>, token: &Token, end: u32, marks: &mut Vec<Mark>) -> bool {
        let is_soft = |part: &Fragment| part.visible() && part.form() != Form::Text;
        let is_suspect = token.parts.len() > 1
            && token.start < end
            && (token.parts.iter().any(|part| is_soft(part) || self.is_stirred(part))
                || self.may_be_raced(token)
                || self.may_be_pushed_together(token))
            && !self.is_as_written(token);
        let (text, nothing) = (token.start..end, |fragment: &Fragment| fragment.slots.end);
        let formed = |trial: Option<Trial>| trial.map_or_else(Vec::new, |it| it.formed(&self.stirred));
        let is_cleared = || match self.scene {
            None => formed(Trial::new(&self.past, text.clone(), CONTEXT, nothing)).is_empty(),
            // A word that someone has typed with the revert in view is not the revert's.
            Some(scene) if self.is_retyped(scene, token) => true,
            Some(scene) => {
                let has_a_past = self.has_a_past(scene, token);
                let from = |it: &Fragment| {
                    if !has_a_past && scene.is_dead(it) { it.slots.start } else { scene.passing_from(it) }
                };
                formed(Trial::new(&self.past, text.clone(), CONTEXT, from)).is_empty()
            }
        };
        if is_suspect && !is_cleared() {
            marks.extend(formed(Trial::new(&self.past, text, SENTENCE_CONTEXT, nothing)));
        }
        let both = spaced.map(|before| Token { parts: [&before.parts[..], &token.parts].concat(), ..before });
        let both = both.filter(|both| self.may_be_raced(both));
        let trial = both.as_ref().and_then(|it| Trial::new(&self.past, it.start..end, SENTENCE_CONTEXT, nothing));
        marks.extend(trial.iter().flat_map(|trial| trial.rivals().map_or_else(|| trial.unread(), |mark| vec![mark])));
        let may_be_left = self.scene.is_none() && self.has_cut_at_edge(token, end);
        marks.extend(may_be_left.then(|| self.past.view.remnant(&self.past, token.start)).flatten());
        is_suspect || both.is_some() || may_be_left
    }

    /// Whether a token begins or ends its line, and has a deletion that may have raced what shows.
    fn has_cut_at_edge(&self, token: &Token, end: u32) -> bool {
        let (view, history) = (self.past.view, self.past.view.history);
        let [first, .., last] = &token.parts[..] else { return false };
        let ends_line = [first.slots.first(), last.slots.last()].iter().any(|&slot| is_line_end(history.char(slot)));
        let cuts = || token.parts.iter().flat_map(|part| self.marking(part, |kind| kind == MarkKind::Delete));
        let mut chains = cuts().map(|[op, _]| op.chain).chain(token.parts.iter().map(|part| part.slots.chain));
        (ends_line || token.start == 0 || end == view.size().chars)
            && cuts().next().is_some()
            && chains.any(|chain| self.racing.is_none_or(|racing| racing.contains(&history.chain(chain).name)))
    }

    /// Whether all the letters of a token were written with a revert in view.
    fn is_retyped(&self, scene: &Scene, token: &Token) -> bool {
        let mut shown = token.parts.iter().filter(|part| part.visible()).flat_map(|part| part.slots.each());
        shown.all(|slot| slot.n >= scene.first_aware(slot.chain) || !is_letter(self.past.view.history.char(slot)))
    }

    /// Whether a race or a revert may have formed a word in a token before a scene's edits, which their revert uncovers.
    fn has_a_past(&self, scene: &Scene, token: &Token) -> bool {
        let (view, history) = (self.past.view, self.past.view.history);
        let is_stirred = |chain: ChainIx| {
            let run = history.chain(chain).run;
            let is_named = !history.run(run).targets.is_empty() || !history.withdrawals(run).is_empty();
            !history.chain(chain).edits_text || (is_named && scene.is_old(chain))
        };
        let marking = |part: &Fragment| view.marks().iter(part.marks()).map(|mark| mark.chain);
        let text = token.parts.iter().filter(|part| part.form() == Form::Text);
        text.flat_map(|part| marking(part).chain([part.slots.chain])).any(is_stirred)
            || token.parts.iter().any(|part| part.form() == Form::Marker)
            || self.may_be_raced(token)
    }

    /// The rows of operations that mark a part in the ways `wanted`, each given by its ends.
    fn marking(&self, part: &Fragment, wanted: fn(MarkKind) -> bool) -> impl Iterator<Item = [Op; 2]> {
        let marks = self.past.view.marks().iter(part.marks()).filter(move |mark| wanted(mark.kind));
        let ends = [part.slots.start, part.slots.end - 1];
        marks.map(move |mark| ends.map(|n| mark.op(n))).map(|[a, b]| [a.min(b), a.max(b)])
    }

    fn is_stirred(&self, part: &Fragment) -> bool {
        let meets =
            |[a, b]: [Op; 2]| overlaps(&self.stirred.ops, &[Ops { chain: a.chain, start: a.seq, end: b.seq + 1 }]);
        let is_reviewers = |chain| !self.past.view.history.chain(chain).edits_text;
        self.stirred.others(part.slots).next() != Some(part.slots)
            || self
                .past
                .view
                .marks()
                .iter(part.marks())
                .map(|mark| mark.chain)
                .chain([part.slots.chain])
                .any(is_reviewers)
            || self.marking(part, |kind| kind != MarkKind::Excuse).any(meets)
    }

    /// Whether a token may have formed with no race and no revert in it.
    fn may_be_pushed_together(&self, token: &Token) -> bool {
        let shown = token.parts.iter().filter(|part| part.visible()).map(|part| part.slots);
        let mut hidden = token.parts.iter().filter(|part| !part.visible() && part.form() == Form::Text);
        shown
            .clone()
            .zip(shown.skip(1))
            .any(|(left, right)| have_run_together(&self.past, [left.last(), right.first()]))
            || hidden.any(|part| lone_covers(self.past.view, part.slots.first(), part.marks()).next().is_some())
    }

    fn may_be_raced(&self, token: &Token) -> bool {
        let (view, history) = (self.past.view, self.past.view.history);
        let marking = |part: &Fragment| view.marks().iter(part.marks()).map(|mark| mark.chain);
        let mut chains = token.parts.iter().flat_map(|part| marking(part).chain([part.slots.chain]));
        if chains.clone().all(|chain| chain == token.parts[0].slots.chain)
            || !chains.any(|chain| self.racing.is_none_or(|racing| racing.contains(&history.chain(chain).name)))
        {
            return false;
        }
        let mut rows = Vec::new();
        for part in &token.parts {
            rows.extend(self.marking(part, |kind| kind == MarkKind::Delete));
            let counts = (part.visible() && part.form() == Form::Text) || part.form() == Form::Marker;
            rows.extend(counts.then(|| [part.slots.first(), part.slots.last()].map(|slot| history.writer(slot))));
        }
        spend(4 * rows.len());
        rows.sort_by_cached_key(|row| row.map(|op| history.clock(op)));
        rows.dedup();
        rows.windows(2).any(|pair| !self.past.includes(pair[1][0], pair[0][1]))
    }

    /// Whether one operation wrote all that shows of a word in a row, with the blanks around it. Most of a revert's are so.
    fn is_as_written(&self, token: &Token) -> bool {
        let history = self.past.view.history;
        let mut shown =
            token.parts.iter().filter(|part| part.visible() || part.form() == Form::Marker).map(|it| it.slots);
        let Some(mut row) = shown.next() else { return false };
        shown.all(|next| row.join(next))
            && history.writer(row.first()) == history.writer(row.last())
            && [row.first(), row.last()].iter().all(|&slot| history.char(slot).is_whitespace())
            && row.each().all(|slot| !history.char(slot).is_numeric())
    }
}
