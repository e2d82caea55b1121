//! What a reviewer's `original` takes back besides a passage, and what `remove` deletes.
//!
//! Both are worked out once, where the reviewer decides, and then stored. So they are policy, which may change without
//! changing any stored text. They read characters and who marked them, and nothing of the rule for words.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::{holds_sentence, is_letter, is_line_end, joins, sentences, values};

/// Parts of a passage that more older characters than this lie between, as after a move, are read apart.
const LONGEST_GAP: usize = 40;
/// A key writes its letter, and perhaps the derived spaces beside it.
const LONGEST_KEY: usize = 3;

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

/// The cells that `remove` deletes.
#[derive(Debug, Default)]
pub struct Removal {
    pub words: Vec<usize>,
    /// The spaces that would be left doubled or loose.
    pub blanks: Vec<usize>,
    /// The two sides of each derived space that it must write, so that the words which are left stay apart.
    pub spaces: Vec<[usize; 2]>,
}

/// Some cells as they read. A derived space has the cell before it.
#[derive(Default)]
struct Page {
    chars: Vec<char>,
    cells: Vec<usize>,
}

impl Page {
    fn of(cells: &[Cell], has_spaces: bool, shows: impl Fn(&Cell) -> bool) -> Self {
        let mut page = Self::default();
        for (index, cell) in cells.iter().enumerate().filter(|it| shows(it.1)) {
            page.chars.extend([cell.ch].into_iter().chain((has_spaces && cell.is_parted).then_some(' ')));
            page.cells.resize(page.chars.len(), index);
        }
        page
    }

    fn at(&self, cell: usize) -> usize {
        self.cells.partition_point(|&it| it < cell)
    }

    fn has(&self, cell: usize) -> bool {
        self.cells.binary_search(&cell).is_ok()
    }

    fn span(&self, chars: &Range<usize>) -> Range<usize> {
        self.cells[chars.start]..self.cells[chars.end - 1] + 1
    }

    /// Whether one value spans the place before a cell.
    fn joins(&self, cell: usize) -> bool {
        let (before, after) = self.chars.split_at(self.at(cell));
        joins(before, after)
    }

    fn words(&self, chars: &Range<usize>) -> BTreeSet<&[char]> {
        let text = &self.chars[chars.clone()];
        values(text).map(|value| &text[value]).collect()
    }
}

/// Whether one step's writer had seen another.
pub type Saw<'a> = &'a dyn Fn(usize, usize) -> bool;

/// A passage in its surroundings.
pub struct Dispute<'a> {
    cells: &'a [Cell],
    steps: Vec<Step>,
    saw: Saw<'a>,
    rows: Vec<usize>,
    /// The text before the passage, as it would be without the revert, and as it is.
    base: Page,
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
        let rows = join_rows(cells, &mut steps, saw);
        let is_own = |step: usize| steps[step].party == Party::Passage && steps[step].is_in_effect;
        let cutters =
            |cell: &Cell| Vec::from_iter(cell.cutters.iter().map(|&it| steps[it]).filter(|it| it.is_in_effect));
        let base = Page::of(cells, false, |cell| {
            let was_cut_since = || cutters(cell).iter().map(|it| it.party != Party::Older).min() == Some(true);
            steps[cell.writer].party == Party::Older && (cell.shows || was_cut_since())
        });
        let is_changed = |cell: &Cell| is_own(cell.writer) != cell.cutters.iter().any(|&it| is_own(it));
        let with = Page::of(cells, true, |cell| if is_changed(cell) { cutters(cell).is_empty() } else { cell.shows });
        let mut cores = Vec::<Range<usize>>::new();
        for index in (0..cells.len()).filter(|&index| is_changed(&cells[index])) {
            match cores.last_mut().filter(|it| it.end == index || base.at(index) - base.at(it.end) <= LONGEST_GAP) {
                Some(core) => core.end = index + 1,
                None => cores.push(index..index + 1),
            }
        }
        let (now, spared) = (Page::of(cells, true, |cell| cell.shows), cells.iter().map(|it| it.is_left).collect());
        let mut dispute = Self { cells, steps, saw, rows, base, with, now, cores, spared };
        dispute.whole_sentences().into_iter().for_each(|cells| dispute.spared[cells].fill(true));
        dispute
    }

    fn writer(&self, cell: usize) -> Party {
        self.steps[self.cells[cell].writer].party
    }

    /// The characters of the sentences that a part of the passage changed, as they stood before.
    fn sentences_at(&self, core: &Range<usize>) -> Option<Range<usize>> {
        let own = self.base.at(core.start)..self.base.at(core.end);
        let met = sentences(&self.base.chars).take_while(|it| it.start < own.end).filter(|it| own.start < it.end);
        met.reduce(|first, last| first.start..last.end)
    }

    /// Others' whole sentences and lines, with the blanks that they typed around them. One that stands alone in place of
    /// the passage's own sentence, with most words the same, is a correction.
    fn whole_sentences(&self) -> Vec<Range<usize>> {
        let Page { chars, cells } = &self.with;
        let is_theirs = |at: usize| self.writer(cells[at]) == Party::Later;
        let is_their_blank = |&at: &usize| chars[at].is_whitespace() && is_theirs(at);
        let own = Vec::from_iter(self.cores.iter().filter_map(|core| self.sentences_at(core)));
        let restates = |new: &Range<usize>, old: &Range<usize>| {
            let [a, b] = [self.with.span(new), self.base.span(old)];
            let mut there = self.with.at(a.start.min(b.start))..self.with.at(a.end.max(b.end));
            there.all(|at| new.contains(&at) || chars[at].is_whitespace()) && {
                let (new, old) = (self.with.words(new), self.base.words(old));
                2 * old.intersection(&new).count() > old.len().max(new.len())
            }
        };
        let is_whole = |it: &Range<usize>| {
            let is_line = chars[..it.start].last().is_some_and(|&c| is_line_end(c))
                && chars.get(it.end).is_none_or(|&c| is_line_end(c));
            // The run may in turn have changed some of its words.
            let writer = |at: usize| self.cells[cells[at]].writer;
            is_theirs(it.end - 1)
                && it.clone().all(|at| is_theirs(at) || (self.saw)(writer(at), writer(it.end - 1)))
                && (is_line || holds_sentence(&chars[it.clone()]))
                && !own.iter().any(|own| restates(it, own))
        };
        let with_blanks = |Range { start, end }| {
            let start = (0..start).rev().take_while(is_their_blank).last().unwrap_or(start);
            self.with.span(&(start..(end..chars.len()).take_while(is_their_blank).last().map_or(end, |at| at + 1)))
        };
        sentences(chars).filter(is_whole).map(with_blanks).collect()
    }

    fn is_in_word(&self, before: usize) -> bool {
        [&self.base, &self.with, &self.now].iter().any(|page| page.joins(before))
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
        for cell in self.beyond(edge, forward) {
            let place = cell + usize::from(!forward);
            if self.spared[cell] || !self.is_in_word(place) {
                edge = place;
            }
            if self.spared[cell] || self.marks_of(Party::Neighbour, cell).count() % 2 == 1 {
                return edge;
            }
            if edge == place && self.base.has(cell) && (self.cells[cell].shows || !sentence.contains(&cell)) {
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

    /// Deletes what shows of some cells, and what others wrote in place of those that are hidden. Values go whole, and none
    /// goes that the text had before the passage.
    pub fn remove(&self, is_named: impl Fn(usize) -> bool) -> Removal {
        let (Page { chars, cells }, mut goes) = (&self.now, vec![false; self.now.chars.len()]);
        let is_correction = |at: usize| self.writer(cells[at]) == Party::Later && !self.spared[cells[at]];
        let mut gaps = Vec::from_iter((0..self.cells.len()).filter(|&it| !self.cells[it].shows && is_named(it)));
        gaps.dedup_by_key(|cell| self.now.at(*cell));
        for at in gaps.into_iter().map(|cell| self.now.at(cell)) {
            let before = (0..at).rev().take_while(|&at| is_correction(at));
            before.chain((at..chars.len()).take_while(|&at| is_correction(at))).for_each(|at| goes[at] = true);
        }
        (0..chars.len()).for_each(|at| goes[at] |= is_named(cells[at]) && !self.base.has(cells[at]));
        let is_away = |value: &Range<usize>| {
            let span = self.base.span(value);
            self.cores.iter().any(|core| core.start < span.end && span.start < core.end)
                && !self.base.cells[value.clone()].iter().any(|&cell| self.cells[cell].shows)
        };
        let away = BTreeSet::from_iter(values(&self.base.chars).filter(is_away).map(|it| &self.base.chars[it]));
        for value in values(chars) {
            let is_older = value.clone().any(|at| self.base.has(cells[at])) || away.contains(&chars[value.clone()]);
            let is_going = !is_older && goes[value.clone()].contains(&true);
            goes[value].fill(is_going);
        }
        // Blanks alone would only push the words that stay together.
        if !(0..chars.len()).any(|at| goes[at] && !chars[at].is_whitespace()) {
            return Removal::default();
        }
        // A word that stays keeps the space before it.
        let mut end = 0;
        for row in goes.clone().chunk_by(|a, b| a == b) {
            let is_solid = |at: usize| chars.get(at).is_some_and(|&c| !c.is_whitespace());
            let start = end;
            end += row.len();
            if row[0]
                && is_solid(start.wrapping_sub(1))
                && chars.get(end).is_some_and(|&c| is_letter(c))
                && chars[end - 1] == ' '
            {
                goes[end - 1] = false;
            }
        }
        let typed = |at: usize| (at == 0 || cells[at - 1] != cells[at]).then_some(cells[at]);
        // A space that is hidden only because it follows another would show in that one's place.
        let is_spare = |&cell: &usize| {
            self.cells[cell].ch == ' '
                && matches!(self.writer(cell), Party::Older | Party::Later)
                && self.marks(cell).eq([self.cells[cell].writer])
        };
        let gaps = (1..chars.len()).filter(|&at| chars[at - 1] == ' ' && (goes[at - 1] || goes[at]));
        let mut blanks = BTreeSet::from_iter(gaps.flat_map(|at| cells[at - 1] + 1..cells[at]).filter(is_spare));
        let loose = loose_blanks(chars, &goes);
        blanks.extend(loose.iter().copied().filter_map(typed));
        let is_needed =
            |&at: &usize| typed(at).is_none() && !goes[at] && !loose.contains(&at) && (goes[at - 1] || goes[at + 1]);
        Removal {
            spaces: (1..chars.len() - 1).filter(is_needed).map(|at| [cells[at], cells[at + 1]]).collect(),
            words: (0..chars.len()).filter(|&at| goes[at]).filter_map(typed).collect(),
            blanks: blanks.into_iter().collect(),
        }
    }
}

/// By step, the first of its row: a step goes on from its run's last if one of its ends is at that one's caret. Keys
/// that finish a word which the passage saw half done become older too.
fn join_rows(cells: &[Cell], steps: &mut [Step], saw: Saw) -> Vec<usize> {
    let (mut ends, mut typed, mut written) = (vec![None; steps.len()], vec![None; steps.len()], vec![0; steps.len()]);
    for (index, cell) in cells.iter().enumerate() {
        for &step in cell.cutters.iter().chain([&cell.writer]).filter(|&&step| steps[step].is_in_effect) {
            ends[step].get_or_insert([index; 2])[1] = index + 1;
        }
        written[cell.writer] += 1;
        typed[cell.writer].get_or_insert([index; 2])[1] = index + 1;
    }
    let goes_on = |step: usize, last: usize| {
        let acted = |other: usize| other != step && steps[other].is_in_effect && saw(step, other);
        let showed = |cell: &Cell| acted(cell.writer) && !cell.cutters.iter().any(|&it| acted(it));
        let caret = typed[last].or(ends[last])?[1];
        ends[step]?.iter().any(|&end| !cells[end.min(caret)..end.max(caret)].iter().any(showed)).then_some(last)
    };
    let starts_blank = |step: usize| typed[step].or(ends[step]).is_some_and(|it| cells[it[0]].ch.is_whitespace());
    let is_key = |step: usize| {
        if written[step] > 0 { written[step] <= LONGEST_KEY } else { ends[step].is_some_and(|it| it[0] + 1 == it[1]) }
    };
    let lasts = Vec::from_iter((0..steps.len()).map(|step| goes_on(step, steps[step].follows?)));
    let (mut rows, followed) = (Vec::new(), BTreeSet::from_iter(lasts.iter().flatten()));
    for (step, &last) in lasts.iter().enumerate() {
        rows.push(last.map_or(step, |last| rows[last]));
        let is_half_done = last.is_some_and(|last| steps[last].party == Party::Older && is_key(last));
        if steps[step].party == Party::Later
            && is_half_done
            && !(starts_blank(step) && (followed.contains(&step) || !is_key(step)))
        {
            steps[step].party = Party::Older;
        }
    }
    rows
}

/// The spaces that are left next to another space, a line's end or a tight mark once some characters go.
fn loose_blanks(chars: &[char], goes: &[bool]) -> BTreeSet<usize> {
    let is_space = |&at: &usize| chars.get(at).is_some_and(|&c| c.is_whitespace() && !is_line_end(c));
    let (mut blanks, mut end) = (BTreeSet::new(), 0_usize);
    for row in goes.chunk_by(|a, b| a == b) {
        let before = end.checked_sub(1);
        end += row.len();
        let closes = chars.get(end).is_none_or(|&c| c.is_whitespace() || ")]”’.,;:!?".contains(c));
        let opens = before.is_none_or(|at| is_line_end(chars[at]) || "([“‘".contains(chars[at]));
        let loose = before.filter(|at| closes && is_space(at)).or(Some(end).filter(|at| opens && is_space(at)));
        blanks.extend(loose.filter(|_| row[0]));
    }
    blanks
}
