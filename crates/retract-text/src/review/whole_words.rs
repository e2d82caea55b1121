//! The last step of each choice and settlement, which leaves only words that someone wrote.
//!
//! A rewrite is made of several versions, and any of them may have caught a colleague in the middle of a word. So each new
//! word of its result is looked up among those that have stood at its place. One that has not is parted into such words, or
//! made whole. What is then left over of the letters that would come back stays away.

use std::ops::Range;

use retract_prose::{VALUE_CONTEXT, is_letter, joins};
use rustc_hash::FxHashMap;

use super::lens::{Edits, Lens, When};
use super::meter::affords;
use super::repairs::written_at;
use super::rewrite::Rewrite;
use super::survey::{Survey, Traced};
use super::window::{Cells, Reading, Window};
use crate::checkout::{MarkKind, would_touch};
use crate::local::Slot;

/// So much of the present text is read on each side, which holds the rest of a word.
const CONTEXT: u32 = LONGEST_WORD as u32;
/// A longer row of letters is no word.
pub(super) const LONGEST_WORD: usize = 64;
/// Mending one word can uncover another. After so many rounds the rewrite is withheld.
const MOST_ROUNDS: usize = 5;

/// What mending may do.
pub(super) struct Leeway<'a> {
    /// What the rewrite is made on. A cell is left alone only if it shows as wanted through all of these.
    pub lenses: &'a [&'a Lens<'a>],
    /// The cells whose words it answers for, and those that it may change.
    pub own: Cells,
    pub within: Cells,
    /// Whether a letter must show if any word can have it.
    pub is_due: &'a dyn Fn(usize) -> bool,
    /// Whether it was typed after the preview, or someone has chosen to leave it. Such letters stay as they are.
    pub is_left: &'a dyn Fn(usize) -> bool,
    /// Whether one may be shown to make a word whole.
    pub may_show: &'a dyn Fn(usize) -> bool,
}

impl Survey<'_> {
    /// The same rewrite with whole words, whose result is read over some cells. It says if it still `forms_word`.
    pub fn with_whole_words(&self, passage: &Traced, mut rewrite: Rewrite, cells: &Cells, leeway: &Leeway) -> Rewrite {
        let window = self.window(passage);
        let context = window.around(&leeway.own, CONTEXT, &window.all());
        let now = window.read(&context, &self.scene.lens(When::Now));
        let mut is_mended = false;
        for round in 0..=MOST_ROUNDS {
            let trial = rewrite.over(window, &context, leeway.lenses[0]);
            let is_own = |chars: &Range<usize>| {
                let [before, after] = [chars.start.wrapping_sub(1), chars.end].map(|at| trial.result.cells.get(at));
                before.is_none_or(|&it| (it as usize) < leeway.own.end)
                    && after.is_none_or(|&it| leeway.own.start <= it as usize)
            };
            let words = trial.words().into_iter().filter(is_own).map(|chars| &trial.result.cells[chars]);
            let is_new = |word: &&[u32]| {
                !has_word(&now, &trial, word)
                    && rewrite.anew_at(word[0] as usize).is_none()
                    && !word.iter().all(|&cell| (leeway.is_left)(cell as usize))
            };
            let formed = Vec::from_iter(words.filter(is_new).filter_map(|it| Some((it, self.rivals_of(window, it)?))));
            let seams = trial.seams().filter(|&at| formed.is_empty() && is_own(&(at - 1..at + 1)));
            let seams = seams
                .filter(|&at| !has_token(&now, &trial, at))
                .map(|at| [at - 1, at].map(|at| trial.result.cells[at]));
            let seams = Vec::from_iter(seams.filter(|&pair| !self.have_touched(window, pair)));
            // The verdict is always on the text that the last mend has left.
            rewrite.forms_word = !(formed.is_empty() && seams.is_empty());
            if !rewrite.forms_word || round == MOST_ROUNDS {
                break;
            }
            is_mended = true;
            seams.into_iter().for_each(|pair| rewrite.part(window, pair));
            for (word, written) in formed {
                Mender { window, leeway, now: &now, trial: &trial.result, rewrite: &mut rewrite }.mend(word, written);
            }
        }
        if is_mended {
            rewrite.result = rewrite.over(window, cells, leeway.lenses[0]).result;
        }
        rewrite
    }

    /// Whether a rewrite of another arrangement of the text joins letters from two places, among some cells.
    pub fn forms_word_in(&self, window: &Window, rewrite: &Rewrite, cells: &Cells) -> bool {
        let (view, Rewrite { result, .. }) = (self.scene.view, rewrite);
        let is_apart = |pair: &[u32]| {
            let [left, right] = [pair[0], pair[1]].map(|cell| window.cells[cell as usize].slot);
            let [end, start] = [view.point_after(left), view.point_before(right)].map(|it| view.offset_of(it));
            end != start
                && !view.history.is_row(left, right)
                && window.moves_in(&(pair[0] as usize..pair[1] as usize + 1)).next().is_some()
        };
        let Range { start, end } = result.chars_in(cells);
        let joined = (start..=end).filter(|&at| rewrite.touches_at(at));
        joined
            .map(|at| &result.cells[at - 1..=at])
            .any(|pair| is_apart(pair) && !self.have_touched(window, [pair[0], pair[1]]))
    }

    /// Whether someone has left two characters side by side, in a word or not. In doubt they have, unless a move parts them.
    fn have_touched(&self, window: &Window, pair: [u32; 2]) -> bool {
        let [left, right] = pair.map(|cell| &window.cells[cell as usize]);
        let (pair, is_near) =
            ([left.slot, right.slot], window.moves_in(&(pair[0] as usize..pair[1] as usize + 1)).next().is_none());
        (left.writer == right.writer && left.slot.n + 1 == right.slot.n)
            || written_at(&self.scene.past, left.slot, right.slot).map_or(is_near, |it| it.has_pair(pair))
    }

    /// `None` if someone wrote a word. Otherwise those that have stood at its place instead, by their cells, oldest first.
    fn rivals_of(&self, window: &Window, word: &[u32]) -> Option<Vec<Vec<usize>>> {
        let slots = Vec::from_iter(word.iter().map(|&cell| window.cells[cell as usize].slot));
        let own = word[0] as usize..word[word.len() - 1] as usize + 1;
        if word.len() > LONGEST_WORD || !affords(word.len()) || self.is_plainly_written(window, word, &slots) {
            return None;
        }
        let written = written_at(&self.scene.past, slots[0], slots[slots.len() - 1])?;
        // Nobody wrote a soft space, so nobody wrote `$ 100` with one.
        let is_hard = |&cell: &usize| !window.cells[cell].soft;
        let is_typed = word.iter().all(|&cell| is_hard(&(cell as usize)));
        // A hyphen that has joined two older words was not meant to stand alone.
        let run = |slot: Slot| self.scene.view.history.chain(slot.chain).run;
        let is_joint = |pair: &[Slot]| pair[0] == slots[0] && run(pair[1]) != run(pair[0]);
        let is_loose = window.cells[own.start].char == '-'
            && slots.len() == 1
            && written.words.iter().any(|it| it.windows(2).any(is_joint));
        (is_loose || !is_typed || !written.has_word(self.scene.view.history, &slots)).then_some(())?;
        let near = window.around(&own, CONTEXT, &window.all()).filter(is_hard);
        let cells = FxHashMap::from_iter(near.map(|cell| (window.cells[cell].slot, cell)));
        Some(
            written
                .words
                .iter()
                .filter(|word| !is_loose || word.len() > 1)
                .filter_map(|word| word.iter().map(|slot| cells.get(slot).copied()).collect())
                .collect(),
        )
    }

    /// Whether a word lies whole in the middle of text that was written in a row, or one edit wrote it and left it so.
    /// Nearly all do, and then no history is read.
    fn is_plainly_written(&self, window: &Window, word: &[u32], slots: &[Slot]) -> bool {
        let (history, first, last) = (self.scene.view.history, slots[0], slots[slots.len() - 1]);
        let next = |&slot: &Slot| history.row_after(slot);
        let before = std::iter::successors(history.row_before(first), |&slot| history.row_before(slot));
        let mut before = Vec::from_iter(before.take(VALUE_CONTEXT).map(|slot| history.char(slot)));
        before.reverse();
        let after = std::iter::successors(next(&last), next).take(VALUE_CONTEXT).map(|slot| history.char(slot));
        let (start, end) = (before.len(), before.len() + slots.len());
        let text = Vec::from_iter(before.into_iter().chain(slots.iter().map(|&it| history.char(it))).chain(after));
        let is_known = |side: &[char]| side.len() == VALUE_CONTEXT || side.iter().any(|c| c.is_whitespace());
        let is_of_one_splice = || {
            let (writer, own) = (history.writer(first), word[0] as usize..word[word.len() - 1] as usize + 1);
            let context = window.around(&own, VALUE_CONTEXT as u32, &window.all());
            history.writer(last) == writer
                && history.written(writer.into()).len() > 1
                && !history.is_aside(writer)
                && window.read(&context, &self.scene.lens(When::After(Edits::from_elem(writer, 1)))).has_value(word)
        };
        // The key after it may have been a slip.
        let is_slip = |slot: Slot| {
            let (view, key) = (self.scene.view, history.writer(slot));
            let mut erasers =
                view.marks().of_kind(view.fragment(view.point_before(slot).at).marks(), slot.n, MarkKind::Delete);
            erasers.any(|op| history.chain(op.chain).run == history.chain(key.chain).run)
        };
        let is_key = |&slot: &Slot| history.writer(slot) != history.writer(last);
        slots.windows(2).all(|pair| history.is_row(pair[0], pair[1]))
            && !next(&last).filter(is_key).is_some_and(is_slip)
            && [start, end].into_iter().all(|at| !joins(&text[..at], &text[at..]))
            && ((is_known(&text[..start]) && is_known(&text[end..])) || is_of_one_splice())
    }
}

impl Rewrite {
    fn touches_at(&self, at: usize) -> bool {
        self.result.touches_at(at) && !self.is_spaced(at - 1)
    }

    /// The places in its result at which two words touch, as in `2(a)`.
    fn seams(&self) -> impl Iterator<Item = usize> {
        let chars = &self.result.chars;
        (1..chars.len()).filter(|&at| self.touches_at(at) && !joins(&chars[..at], &chars[at..]))
    }

    fn part(&mut self, window: &Window, pair: [u32; 2]) {
        insert(if window.takes_space(pair) { &mut self.spaces } else { &mut self.firm }, pair[0] as usize);
    }

    /// The values of its result, and the signs that belong in one and stand alone.
    fn words(&self) -> Vec<Range<usize>> {
        let (chars, mut all) = (&self.result.chars, self.values());
        // In a script without spaces, each letter is a word.
        all.retain(|it| it.len() > 1 || would_touch(chars[it.start], chars[it.start]));
        let is_alone = |&at: &usize| all.get(all.partition_point(|it| it.end <= at)).is_none_or(|it| at < it.start);
        let signs = Vec::from_iter((0..chars.len()).filter(|&at| "-%$€£".contains(chars[at])).filter(is_alone));
        all.extend(signs.into_iter().map(|at| at..at + 1));
        all
    }
}

struct Mender<'a> {
    window: &'a Window,
    leeway: &'a Leeway<'a>,
    now: &'a Reading,
    /// How the rewrite read before this round.
    trial: &'a Reading,
    rewrite: &'a mut Rewrite,
}

impl Mender<'_> {
    /// Gives the letters of a formed word to some that are `written`, or that show now.
    fn mend(&mut self, formed: &[u32], mut written: Vec<Vec<usize>>) {
        let Self { window, leeway, now, trial, .. } = *self;
        let mut loose = Vec::from_iter(formed.iter().map(|&cell| cell as usize));
        loose.retain(|&cell| self.rewrite.anew_at(cell).is_none());
        written.extend(now.values().map(|chars| now.cells[chars].iter().map(|&cell| cell as usize).collect()));
        written.retain(|word| {
            let is_in_the_way = |cell: usize| {
                let own = &window.cells[cell];
                trial.has(cell)
                    && !own.soft
                    && !word.contains(&cell)
                    && ((leeway.is_due)(cell) || !loose.contains(&cell))
            };
            word.iter().all(|&cell| trial.has(cell) || (leeway.within.contains(&cell) && (leeway.may_show)(cell)))
                && !(word[0]..word[word.len() - 1]).any(is_in_the_way)
        });
        let mut chosen = Vec::<Vec<usize>>::new();
        loop {
            let rank = |word: &&Vec<usize>| {
                let taken = || word.iter().filter(|cell| loose.contains(cell));
                let missing = word.iter().filter(|&&cell| !trial.has(cell));
                let due = taken().filter(|&&cell| (leeway.is_due)(cell)).count();
                (due, taken().count(), missing.clone().count() == 0, missing.clone().all(|&cell| (leeway.is_due)(cell)))
            };
            let is_free = |word: &&Vec<usize>| {
                word.iter().any(|cell| loose.contains(cell))
                    && chosen.iter().all(|other| other[other.len() - 1] < word[0] || word[word.len() - 1] < other[0])
            };
            let Some(word) = written.iter().filter(is_free).max_by_key(rank) else { break };
            loose.retain(|cell| !word.contains(cell));
            chosen.push(word.clone());
        }
        let is_spare = |&cell: &usize| !(leeway.is_due)(cell) || !is_letter(window.cells[cell].char);
        loose.into_iter().filter(is_spare).for_each(|cell| self.set(cell, false));
        chosen.sort_unstable();
        for word in &chosen {
            let inside = word[0]..word[word.len() - 1];
            word.iter().for_each(|&cell| self.set(cell, true));
            let is_gap = |cell: &usize| window.cells[*cell].soft && !word.contains(cell);
            let is_parted =
                inside.clone().any(|cell| is_gap(&cell) && trial.has(cell)) || word.iter().any(|&it| !trial.has(it));
            inside.clone().filter(|cell| is_parted && is_gap(cell)).for_each(|cell| self.set(cell, false));
            self.rewrite.spaces.retain(|cell| !inside.contains(cell));
            self.rewrite.firm.retain(|cell| !inside.contains(cell));
        }
        for pair in chosen.windows(2) {
            self.rewrite.part(window, [pair[0][pair[0].len() - 1] as u32, pair[1][0] as u32]);
        }
    }

    fn set(&mut self, cell: usize, shows: bool) {
        if !self.leeway.within.contains(&cell) {
            return;
        }
        let Rewrite { hides, shows: shown, blanks, anew, .. } = &mut *self.rewrite;
        anew.retain(|it| it.0 != cell);
        [&mut *hides, &mut *shown, blanks].into_iter().for_each(|all| all.retain(|&it| it != cell));
        // What an earlier choice wrote must go with that, and yield to its twin.
        let (own, history) = (&self.window.cells[cell], self.leeway.lenses[0].view().history);
        let count = if history.chain(own.slot.chain).edits_text { self.leeway.lenses.len() } else { 1 };
        if self.leeway.lenses[..count].iter().any(|lens| lens.shows(own) != shows) {
            insert(if shows { shown } else { hides }, cell);
        }
    }
}

/// Whether a word of a `trial` shows `now`, and not just as the part of one that touches other characters.
fn has_word(now: &Reading, trial: &Rewrite, word: &[u32]) -> bool {
    let touching = |reading: &Reading, is_spaced: &dyn Fn(usize) -> bool| {
        let Range { start, end } = reading.chars_in(&(word[0] as usize..word[word.len() - 1] as usize + 1));
        [(start, start.wrapping_sub(1)), (end, end)].map(|(at, other)| {
            let touches = reading.touches_at(at) || reading.chars.get(other) == Some(&'-');
            (touches && !at.checked_sub(1).is_some_and(is_spaced)).then(|| reading.cells[other])
        })
    };
    let mut sides = touching(now, &|_| false).into_iter().zip(touching(&trial.result, &|at| trial.is_spaced(at)));
    now.has_value(word) && sides.all(|(old, new)| old.is_none() || old == new)
}

/// Whether all between the blanks around a place in a `trial` shows so `now`.
fn has_token(now: &Reading, trial: &Rewrite, at: usize) -> bool {
    let Reading { chars, cells } = &trial.result;
    let goes_on = |at: usize| !chars[at].is_whitespace();
    let start = (0..at).rev().take_while(|&it| goes_on(it) && !trial.is_spaced(it)).last().unwrap_or(at);
    let end =
        (at..chars.len()).take_while(|&it| goes_on(it) && !trial.is_spaced(it - 1)).last().map_or(at, |it| it + 1);
    cells[start..end].windows(2).all(|pair| now.has_pair(pair))
}

fn insert(sorted: &mut Vec<usize>, cell: usize) {
    if let Err(at) = sorted.binary_search(&cell) {
        sorted.insert(at, cell);
    }
}
