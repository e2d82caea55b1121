//! Looks for words that nobody wrote, and for spellings that raced. Nothing lists where edits met, so this passes over
//! the text, and has the rule for words read the few tokens at which two edits did not see each other, or a level has left pieces.

use std::ops::Range;

use retract_prose::{VALUE_CONTEXT, is_letter, joins};
use rustc_hash::FxHashSet;

use super::check::Mark;
use super::memo::Memo;
use super::meter::affords;

use super::scope::{Scope, Strip};
use crate::checkout::{Form, Fragment, View};
use crate::local::{ChainIx, Op, Ops, Slot, Slots};
use crate::words::spelling::is_picture;
use crate::words::{Glyph, Reading};
use crate::{Anchor, AnchorRange, Document, Error, RunId, Side, Size, Version, Why};

/// One step of a search passes this many fragments, which takes about a millisecond.
const STEP: u32 = if cfg!(test) { 8 } else { 2_000 };
/// Reading a token costs as much as passing this many.
const READING: u32 = 200;

/// A pass over a document for words that nobody wrote, in short steps between which it may change.
pub struct WordSearch {
    began: Version,
    /// By name, since the document may be loaded anew between two steps.
    racing: FxHashSet<RunId>,
    /// Where it goes on: at the earlier of the two, so that neither a deletion nor a move makes it skip text.
    next: Option<(Anchor, u32)>,
    found: Vec<AnchorRange>,
}

impl Document {
    pub fn begin_search(&self) -> WordSearch {
        let next = Some((self.anchor_at(0, Side::After), 0));
        WordSearch { began: self.version(), racing: self.view().racing_runs(), next, found: Vec::new() }
    }

    /// Takes one step, and returns whether there are more.
    pub fn search_on(&self, search: &mut WordSearch) -> bool {
        let Some((anchor, offset)) = search.next.take() else { return false };
        let (start, len) = (self.offset_of(&anchor).map_or(0, |at| at.chars).min(offset), self.size().chars);
        let (marks, end) = Sieve::new(&Memo::new(self.view()), Some(&search.racing)).pass(start..len, STEP);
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
            let rest = |&Op { chain, seq }: &Op| Ops { chain, start: seq, end: view.history.chain(chain).next_seq };
            ranges.extend(Scope::of(view, cuts.iter().map(rest)).touched(view).iter().map(|it| it.at.chars..it.end()));
        }
        let memo = Memo::new(self.view());
        Ok(ranges.into_iter().flat_map(|range| Sieve::new(&memo, None).marks(range)).collect())
    }
}

impl View<'_> {
    /// Of two concurrent edits, one is in these runs.
    pub(super) fn racing_runs(self) -> FxHashSet<RunId> {
        let mut racing = vec![false; self.history.chains.len()];
        self.history.graph.racing_chains().for_each(|chain| racing[chain as usize] = true);
        (0..).zip(racing).filter(|(_, races)| *races).map(|(chain, _)| self.history.chain(chain).name).collect()
    }
}

pub(super) struct Sieve<'a> {
    memo: &'a Memo<'a>,
    /// `None` stands for all runs.
    racing: Option<&'a FxHashSet<RunId>>,
}

impl<'a> Sieve<'a> {
    pub fn new(memo: &'a Memo<'a>, racing: Option<&'a FxHashSet<RunId>>) -> Self {
        Self { memo, racing }
    }

    /// The marks of the tokens in and against a range of the text, and maybe of their neighbours.
    pub fn marks(&self, text: Range<u32>) -> Vec<Mark> {
        self.pass(text, u32::MAX).0
    }

    /// The same until the `budget` is spent, with the offset at which it stopped.
    pub fn pass(&self, text: Range<u32>, mut budget: u32) -> (Vec<Mark>, u32) {
        let (view, mut marks, len) = (self.memo.view, Vec::new(), self.memo.view.size().chars);
        if self.racing.is_some_and(FxHashSet::is_empty) && view.history.targets.is_empty() {
            return (marks, len);
        }
        let parts = |&at: &u32| {
            let (slot, point) = view.slot_at(at);
            !affords(4) || !slot.is_space() && self.separates(&view.fragment(point.at), slot, at)
        };
        let mut at = (0..text.start.min(len).saturating_sub(1)).rev().find(parts).unwrap_or(0);
        // Where the token that is being passed begins, and its strips with the blank on each side.
        let (mut begins, mut token) = (at, Vec::new());
        for (cursor, fragment) in
            view.fragments_in(at..len).take_while(|it| affords(2 + it.1.size().chars.min(400) as usize / 8))
        {
            let (strip, slots, start) = (Strip::unplaced(cursor, fragment), fragment.slots, at);
            let separates = |slot: &Slot| self.separates(&fragment, *slot, start + slot.n - slots.start);
            (at, budget) = (at + fragment.size().chars, budget.saturating_sub(1));
            let Some(first) = fragment.visible().then(|| slots.each().find(separates)).flatten() else {
                token.push(strip);
                continue;
            };
            token.push(strip.part(slots.start, first.n + 1));
            if let Some(found) = self.judge(&token, begins..start + first.n - slots.start) {
                budget = budget.saturating_sub(READING);
                marks.extend(found);
            }
            let last = slots.each().rev().find(separates).unwrap_or(first);
            begins = start + last.n + 1 - slots.start;
            if begins > text.end + 1 || (budget == 0 && begins > text.start + 1) {
                return (marks, begins);
            }
            token.clear();
            token.push(strip.part(last.n, slots.end));
        }
        marks.extend(self.judge(&token, begins..at).into_iter().flatten());
        (marks, len)
    }

    /// Whether a character that shows at an offset parts two tokens. A space that could be inside a number does not,
    /// nor one that nobody typed.
    fn separates(&self, fragment: &Fragment, slot: Slot, at: u32) -> bool {
        let (view, rest) = (self.memo.view, Slots { start: slot.n, ..fragment.slots });
        let own = view.history.char(slot);
        is_picture(own)
            || own == '。'
            || own.is_whitespace() && fragment.form() == Form::Text && !view.history.is_soft(slot.into()) && {
                let own = rest.each().map(|slot| view.history.char(slot));
                let (mut after, mut next) = ([' '; VALUE_CONTEXT], own.chain(view.chars_from(at + rest.len(), true)));
                after[0] = next.next().unwrap_or(' ');
                after[1..].iter_mut().zip(next.take_while(|c| !c.is_whitespace())).for_each(|(place, c)| *place = c);
                !joins(&['0'], &after)
            }
    }

    /// The pairs among a token's edits of which the later had not seen the earlier.
    fn racers(&self, token: &[Strip]) -> Vec<Op> {
        let (view, history) = (self.memo.view, self.memo.view.history);

        let may_race = |chain| self.racing.is_none_or(|racing| racing.contains(&history.chain(chain).name));
        let mut chains = token.iter().flat_map(|strip| strip.chains(view));
        if chains.clone().all(|chain| chain == token[0].stretch.slots.chain) || !chains.any(may_race) {
            return Vec::new();
        }
        let edits = token.iter().flat_map(|strip| strip.ops(view)).filter(|op| history.chain(op.chain).edits_text);
        let mut edits = Vec::from_iter(edits.map(|op| (history.clock(op), op)));
        edits.sort_unstable();
        edits.dedup();
        edits.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| history.by_age(&a.1, &b.1)));
        let pairs = edits.windows(2).map(|pair| [pair[0].1, pair[1].1]);
        pairs.filter(|&[earlier, later]| !self.memo.includes(later, earlier)).flatten().collect()
    }

    /// Whether a level has named an edit of a token, whose letters were not written in a row, or are only part of one.
    fn is_pieced(&self, token: &[Strip]) -> bool {
        let (view, history) = (self.memo.view, self.memo.view.history);
        let shown = || token.iter().filter(|it| it.shows()).flat_map(|it| it.stretch.slots.each());
        let is_parted = |slot: Slot| {
            let fragment = view.fragment(view.point_before(slot).at);
            fragment.is_parted() && fragment.slots.last() == slot
        };
        let is_seam = |(left, right): (Slot, Slot)| {
            !history.follows(Slots::from(left), right.into())
                && is_letter(history.char(right))
                && !history.char(left).is_whitespace()
                && !is_parted(left)
        };
        let is_torn = |pair: &[Strip]| {
            let [left, right] = [pair[0].stretch.slots.last(), pair[1].stretch.slots.first()];
            pair[0].shows() != pair[1].shows()
                && history.follows(Slots::from(left), right.into())
                && [left, right].iter().all(|&slot| is_letter(history.char(slot)))
                && pair
                    .iter()
                    .zip([left, right])
                    .all(|(it, Slot { n, .. })| it.part(n, n + 1).cutters(view).next().is_none())
        };
        let is_named = |chain: ChainIx| history.targets_in(history.chain(chain).run).next().is_some();
        (shown().zip(shown().skip(1)).any(is_seam) || token.windows(2).any(is_torn))
            && token.iter().flat_map(|strip| strip.chains(view)).any(is_named)
    }

    /// `None` if it needed no reading.
    fn judge(&self, token: &[Strip], text: Range<u32>) -> Option<Vec<Mark>> {
        let (view, mut by) = (self.memo.view, (!text.is_empty()).then(|| self.racers(token))?);
        if by.is_empty() && self.is_pieced(token) {
            by.extend(token.iter().filter(|it| it.shows()).flat_map(|strip| strip.writers(view.history)));
        }
        let [first, last] = [token[0].stretch.slots.first(), token[token.len() - 1].stretch.slots.last()];
        let gathered = (!by.is_empty()).then(|| view.gather_around([first, last], &|_| true))??;
        let (mut cells, mut page) = ((0..).zip(&gathered.slots), Vec::<Glyph>::new());
        view.each_visible(text, |slots| match page.last_mut().filter(|_| slots.first().is_space()) {
            Some(last) => last.parted = true,
            None => page.extend(slots.each().filter_map(|slot| {
                Some(Glyph { cell: cells.find(|it| *it.1 == slot)?.0, parted: false, is_watched: false })
            })),
        });
        let mark = |[first, last]: [u32; 2]| {
            let start = view.offset_of(view.point_before(gathered.slots[first as usize]));
            let end = view.offset_of(view.point_after(gathered.slots[last as usize]));
            Mark::new(Why::Merged, (start, end - start), by.clone())
        };
        Some(Reading::of(&gathered.region).merged(&page).into_iter().map(mark).collect())
    }
}
