//! What a reviewer's `original` takes back besides a passage, and what `remove` deletes.
//!
//! Both are worked out once, where the reviewer decides, and then stored. So they are policy, which may change without
//! changing any stored text. They read characters and who marked them, and nothing of the rule for words.

mod page;
mod removal;
mod rows;

use std::collections::BTreeMap;
use std::ops::Range;

use page::Page;
pub use removal::Removal;
use rows::join_rows;

use crate::sentences;

/// Parts of a passage that more older characters than this lie between, as after a move, are read apart.
const LONGEST_GAP: usize = 40;

/// Who made a step, as the passage sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// The passage's first edit had seen it.
    Older,
    Passage,
    /// Another passage of the same revert.
    Neighbour,
    Later,
}

/// A key, or a whole splice.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub party: Party,
    /// As it would be without the revert.
    pub is_in_effect: bool,
    /// Its run's step before it, if that is listed.
    pub follows: Option<usize>,
}

/// One character, hidden or not.
#[derive(Clone, Debug)]
pub struct Cell {
    pub ch: char,
    pub shows: bool,
    /// A space that nobody typed shows after it.
    pub is_parted: bool,
    /// A reviewer has chosen to leave it.
    pub is_left: bool,
    pub writer: usize,
    /// Without those whose cut is mended.
    pub cutters: Vec<usize>,
}

/// Whether one step's writer had seen another.
pub type Saw<'a> = &'a dyn Fn(usize, usize) -> bool;

/// A passage in its surroundings.
pub struct Dispute<'a> {
    cells: &'a [Cell],
    steps: Vec<Step>,
    saw: Saw<'a>,
    rows: Vec<usize>,
    /// The text before the passage, as that left it, as it would be without the revert, and as it is.
    base: Page,
    written: Page,
    with: Page,
    now: Page,
    /// From the first cell that the passage changed to the last.
    cores: Vec<Range<usize>>,
    /// By cell: it is in someone's whole sentence or line, or was left.
    spared: Vec<bool>,
}

impl<'a> Dispute<'a> {
    /// The cells must go on for a few words past the nearest older text that shows, or past the passage's line. Steps come
    /// after those that they saw.
    pub fn new(cells: &'a [Cell], mut steps: Vec<Step>, saw: Saw<'a>) -> Self {
        pass_over_slips(cells, &mut steps, saw);
        let rows = join_rows(cells, &mut steps, saw);
        let is_own = |step: usize| steps[step].party == Party::Passage && steps[step].is_in_effect;
        let cutters =
            |cell: &Cell| Vec::from_iter(cell.cutters.iter().map(|&it| steps[it]).filter(|it| it.is_in_effect));
        let was_there = |cell: &Cell| {
            let was_cut_since = || cutters(cell).iter().map(|it| it.party != Party::Older).min() == Some(true);
            steps[cell.writer].party == Party::Older && (cell.shows || was_cut_since())
        };
        let base = Page::of(cells, false, was_there);
        let is_changed = |cell: &Cell| is_own(cell.writer) != cell.cutters.iter().any(|&it| is_own(it));
        let with = Page::of(cells, true, |cell| if is_changed(cell) { cutters(cell).is_empty() } else { cell.shows });
        let written = Page::of(cells, false, |cell| {
            was_there(cell) != is_changed(cell) && (was_there(cell) || is_own(cell.writer))
        });
        let mut cores = Vec::<Range<usize>>::new();
        for index in (0..cells.len()).filter(|&index| is_changed(&cells[index])) {
            match cores.last_mut().filter(|it| it.end == index || base.at(index) - base.at(it.end) <= LONGEST_GAP) {
                Some(core) => core.end = index + 1,
                None => cores.push(index..index + 1),
            }
        }
        let (now, spared) = (Page::of(cells, true, |cell| cell.shows), cells.iter().map(|it| it.is_left).collect());
        let mut dispute = Self { cells, steps, saw, rows, base, written, with, now, cores, spared };
        dispute.whole_sentences().into_iter().for_each(|cells| dispute.spared[cells].fill(true));
        dispute
    }

    fn writer(&self, cell: usize) -> Party {
        self.steps[self.cells[cell].writer].party
    }

    /// The characters of the sentences that a part of the passage changed, as they stood before.
    fn sentences_at(&self, core: &Range<usize>) -> Option<Range<usize>> {
        let [left, right] = [core.start, core.end].map(|place| usize::from(self.written.joins(place)));
        let own = self.base.at(core.start).saturating_sub(left)..self.base.at(core.end) + right;
        let met = sentences(&self.base.chars).take_while(|it| it.start < own.end).filter(|it| own.start < it.end);
        met.reduce(|first, last| first.start..last.end)
    }

    /// Others' whole sentences and lines, as they read with or without the revert, or as one row inserted them. One that stands alone in
    /// place of the passage's own sentence, with most words the same, is a correction.
    fn whole_sentences(&self) -> Vec<Range<usize>> {
        let own = Vec::from_iter(self.cores.iter().filter_map(|core| self.sentences_at(core)));
        let restates = |new: &Range<usize>, old: &Range<usize>| {
            let (with, span) = (&self.with, self.base.span(old));
            let (chars, mut there) = (
                with.at(new.start)..with.at(new.end),
                with.at(new.start.min(span.start))..with.at(new.end.max(span.end)),
            );
            there.all(|at| chars.contains(&at) || with.chars[at].is_whitespace()) && {
                let (new, old) = (with.words(&chars), self.base.words(old));
                2 * old.intersection(&new).count() > old.len().max(new.len())
            }
        };
        // The run may in turn have changed some words of one.
        let is_theirs = |cell: usize, last: usize| {
            self.writer(last) == Party::Later
                && (self.writer(cell) == Party::Later || (self.saw)(self.cells[cell].writer, self.cells[last].writer))
        };
        let mut all = self.with.whole_sentences(true, is_theirs);
        all.extend(self.now.whole_sentences(false, is_theirs));
        all.extend(self.insertions().iter().flat_map(|page| page.whole_sentences(false, |_, _| true)));
        // Letters that were typed into one of the passage's words are no part of a sentence.
        for it in all.iter_mut().filter(|it| self.written.joins(it.start) && !self.base.joins(it.start)) {
            it.start = it
                .clone()
                .find(|&cell| self.cells[cell].shows && self.cells[cell].ch.is_whitespace())
                .unwrap_or(it.end);
        }
        all.retain(|it| self.with.at(it.start) < self.with.at(it.end) && !own.iter().any(|own| restates(it, own)));
        all
    }

    /// What each row that ended later has added in one place, unless it cut something there.
    fn insertions(&self) -> Vec<Page> {
        let later = (0..self.steps.len()).filter(|&step| self.steps[step].party == Party::Later);
        let mut typed = BTreeMap::from_iter(later.map(|step| (self.rows[step], Vec::new())));
        let row_of = |cell: usize| self.rows[self.cells[cell].writer];
        let has_cut = |row: usize, cell: usize| {
            self.cells.get(cell).is_some_and(|it| it.cutters.iter().any(|&it| self.rows[it] == row))
        };
        for cell in (0..self.cells.len()).filter(|&cell| !has_cut(row_of(cell), cell)) {
            typed.entry(row_of(cell)).and_modify(|cells| cells.push(cell));
        }
        let is_together = |&left: &usize, &right: &usize| {
            !(left + 1..right)
                .any(|it| row_of(it) != row_of(right) && (self.saw)(self.cells[right].writer, self.cells[it].writer))
        };
        let is_added = |cells: &&[usize]| {
            let (row, sides) = (row_of(cells[0]), [cells[0].wrapping_sub(1), cells[cells.len() - 1] + 1]);
            !sides.iter().any(|&side| has_cut(row, side) && row_of(side) != row)
        };
        let page = |cells: &[usize]| Page {
            chars: cells.iter().map(|&cell| self.cells[cell].ch).collect(),
            cells: cells.into(),
        };
        typed.values().flat_map(|cells| cells.chunk_by(is_together)).filter(is_added).map(page).collect()
    }

    fn is_in_word(&self, before: usize) -> bool {
        [&self.base, &self.written, &self.with, &self.now].iter().any(|page| page.joins(before))
    }

    fn marks(&self, cell: usize) -> impl Iterator<Item = usize> + Clone {
        let all = self.cells[cell].cutters.iter().copied().chain([self.cells[cell].writer]);
        all.filter(|&step| self.steps[step].is_in_effect)
    }

    fn marks_of(&self, party: Party, cell: usize) -> impl Iterator<Item = usize> + Clone {
        self.marks(cell).filter(move |&step| self.steps[step].party == party)
    }

    /// The cells on one side of a place, the nearest first.
    fn beyond(&self, place: usize, forward: bool) -> impl Iterator<Item = usize> + Clone + use<> {
        let len = if forward { self.cells.len() - place } else { place };
        (0..len).map(move |n| if forward { place + n } else { place - 1 - n })
    }

    /// Where what lies against a part of the passage ends: between two words, at older text that shows or is of another
    /// sentence, at another passage, or at what is spared.
    fn edge(&self, core: &Range<usize>, forward: bool) -> usize {
        let sentence = self.sentences_at(core).map_or(0..0, |chars| self.base.span(&chars));
        let mut edge = if forward { core.end } else { core.start };
        let mut is_whole = false;
        for cell in self.beyond(edge, forward) {
            let place = cell + usize::from(!forward);
            if self.spared[cell] || !self.is_in_word(place) || !is_whole && !self.base.joins(place) {
                (edge, is_whole) = (place, true);
            }
            if self.spared[cell] || self.marks_of(Party::Neighbour, cell).count() % 2 == 1 {
                return edge;
            }
            if edge == place
                && !self.is_in_word(place)
                && self.base.has(cell)
                && (self.cells[cell].shows || !sentence.contains(&cell))
            {
                return if sentence.is_empty() { edge } else { self.past_lost_blanks(edge, forward) };
            }
        }
        if forward { self.cells.len() } else { 0 }
    }

    /// A sentence brings back the blanks beside it, unless more was cut there and a blank shows beyond that.
    fn past_lost_blanks(&self, place: usize, forward: bool) -> usize {
        let cells = self.beyond(place, forward).filter(|&it| self.cells[it].shows || self.base.has(it));
        let is_blank = |cell: usize| self.cells[cell].ch.is_whitespace();
        let is_lost_blank = |&cell: &usize| is_blank(cell) && !self.cells[cell].shows;
        let is_needed = cells.clone().find(|it| !is_lost_blank(it)).is_none_or(|it| self.cells[it].shows)
            || cells.clone().find(|&it| self.cells[it].shows).is_some_and(|it| !is_blank(it));
        cells.take_while(is_lost_blank).last().filter(|_| is_needed).map_or(place, |it| it + usize::from(forward))
    }

    /// Whether someone else has since edited in the passage or against it.
    pub fn is_contested(&self) -> bool {
        self.cores.iter().any(|core| {
            let mut reach = self.edge(core, false)..self.edge(core, true);
            let is_changed = |cell: usize| self.cells[cell].shows || self.writer(cell) != Party::Later;
            [reach.start.wrapping_sub(1), reach.end].iter().any(|&cell| self.spared.get(cell) == Some(&true))
                || reach.any(|cell| is_changed(cell) && self.marks_of(Party::Later, cell).next().is_some())
        })
    }

    /// The marks that `original` turns off, as steps and cells: the passage's own, and those of the rows in it or against
    /// it. A row is not against it if older text stood between them when it was typed.
    pub fn original(&self) -> Vec<(usize, usize)> {
        let (rows, mut is_reached) = (&self.rows, vec![false; self.cells.len()]);
        let mut corrects: Vec<Option<bool>> = vec![None; self.steps.len()];
        // An older word cannot be whole again around a sentence that stays.
        for cell in (0..self.cells.len()).filter(|&cell| self.spared[cell] && self.base.joins(cell)) {
            corrects[rows[self.cells[cell].writer]] = Some(false);
        }
        for cell in self.cores.iter().cloned().flatten().filter(|&cell| !self.spared[cell]) {
            is_reached[cell] = true;
            self.marks_of(Party::Later, cell).for_each(|step| _ = corrects[rows[step]].get_or_insert(true));
        }
        for (core, forward) in self.cores.iter().flat_map(|core| [(core, false), (core, true)]) {
            let (from, mut between, mut is_in_word) = (if forward { core.end } else { core.start }, Vec::new(), true);
            for cell in self.beyond(from, forward).take(self.edge(core, forward).abs_diff(from)) {
                is_reached[cell] = true;
                is_in_word = is_in_word && self.is_in_word(cell + usize::from(!forward));
                for step in self.marks_of(Party::Later, cell) {
                    let is_against = || between.is_empty() || between.iter().any(|&cutter| (self.saw)(step, cutter));
                    corrects[rows[step]].get_or_insert_with(is_against);
                }
                let cutters = self.marks_of(Party::Later, cell).filter(|&step| corrects[rows[step]] == Some(true));
                if !is_in_word && self.base.has(cell) && cutters.clone().next().is_some() {
                    between.splice(.., cutters);
                }
            }
        }
        let is_off = |&(step, cell): &(usize, usize)| match self.steps[step].party {
            Party::Later => is_reached[cell] && corrects[rows[step]] == Some(true),
            party => party == Party::Passage,
        };
        (0..self.cells.len()).flat_map(|cell| self.marks(cell).map(move |step| (step, cell))).filter(is_off).collect()
    }
}

/// A passage begins with its first step that came to anything.
fn pass_over_slips(cells: &[Cell], steps: &mut [Step], saw: Saw) {
    let lasting = cells.iter().filter_map(|cell| {
        let mut own = cell
            .cutters
            .iter()
            .chain([&cell.writer])
            .filter(|&&it| steps[it].party == Party::Passage && steps[it].is_in_effect);
        own.next().xor(own.next())
    });
    let Some(&first) = lasting.min() else { return };
    for (_, step) in steps[..first].iter_mut().enumerate().filter(|it| it.1.party == Party::Later && saw(first, it.0)) {
        step.party = Party::Older;
    }
}
