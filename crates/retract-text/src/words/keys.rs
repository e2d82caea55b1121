//! Replays a region's keys: what each did to the words of its page, and which earlier keys it goes on from.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use retract_prose::VALUE_CONTEXT;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::holds::Held;
use super::recall::Recall;
use super::region::{CellIx, How, KeyIx, Region, Sight, Span, Standing, hull};
use super::skipping::Skipper;
use super::spelling::{Word, Words, is_picture, net};
use super::view::View;
use crate::local::count_step;

/// All that is derived from one key and the page that it saw. Nothing later changes it.
#[derive(Default)]
pub(super) struct Fact {
    /// What was held on that page.
    held: Rc<Held>,
    pub row: usize,
    /// The words that it ended, and those that it began.
    pub words: [Words; 2],
    /// The cell before the caret that it started from, and those on the two sides of the one that it left.
    from: Option<CellIx>,
    pub caret: [Option<CellIx>; 2],
    /// How many characters it took from the page, and whether it added some. Letters that it only wrote again are neither.
    erased: usize,
    writes: bool,
    /// The key that goes on from it. This alone is set later.
    next: Option<KeyIx>,
}

/// The page before a key, or with `true` the one after it.
pub(super) type Page = (KeyIx, bool);

pub(super) struct Row {
    pub keys: SmallVec<[KeyIx; 4]>,
    /// It holds all their words.
    pub span: Option<Span>,
}

#[derive(Default)]
pub(super) struct Run {
    pub rows: Vec<usize>,
    /// Those of which a part may only cut.
    pub cutting: Vec<usize>,
    /// Its keys, and those of them that are out in some version.
    pub keys: Vec<KeyIx>,
    pub ever_out: Vec<KeyIx>,
    /// One of those has written or cut a line end.
    pub turns_lines: bool,
    pub span: Option<Span>,
}

pub(crate) struct Reading<'a> {
    pub(super) region: &'a Region,
    /// See [`Self::of_pages`].
    pub(super) is_wordless: bool,
    pub(super) skipper: Skipper,
    /// By key: its cells in order, and whether any of its marks fails to act in some version that has it.
    pub(super) marked: Vec<SmallVec<[CellIx; 4]>>,
    pub(super) is_ever_out: Vec<bool>,
    pub(super) facts: Vec<Fact>,
    pub(super) rows: Vec<Row>,
    pub(super) runs: FxHashMap<u32, Run>,
    /// By cell: the keys with a word that starts there, and those that left their caret after it.
    pub(super) words_at: Vec<SmallVec<[KeyIx; 4]>>,
    pub(super) carets_at: Vec<SmallVec<[KeyIx; 4]>>,
    /// By cell: whether some key's word spans both it and the one before. Cells that are so linked are a *knot*.
    is_linked: Vec<bool>,
    /// For a soft space, the cells that it parted. For a cell that was pasted as another style of one, that one.
    pub(super) softs: FxHashMap<CellIx, [CellIx; 2]>,
    pub(super) styles: FxHashMap<CellIx, CellIx>,
    /// What [`View::word_at`] and [`View::remembered`] have worked out. These only save time.
    pub(super) words_read: RefCell<FxHashMap<(Page, CellIx), Word>>,
    pub(super) answers: RefCell<FxHashMap<(KeyIx, [CellIx; 2]), bool>>,
    pub(super) recall: Recall,
    /// If the keys' words are left out: whether they have been needed.
    misses_words: Option<Cell<bool>>,
    /// The cells beside which a space might have been derived.
    pub(super) doubtful: RefCell<Vec<CellIx>>,
}

/// What is held in each version that stands as `sight` does and has all the keys before `floor`.
struct Calm<'a> {
    sight: &'a Sight,
    floor: KeyIx,
    held: Rc<Held>,
}

impl<'a> Reading<'a> {
    pub fn of(region: &'a Region) -> Self {
        Self::replay(Self::empty(region))
    }

    /// A reading that is only asked for pages. With no word and no paste in a region, no hold changes a page.
    pub fn of_pages(region: &'a Region) -> Self {
        let is_wordless = region.cells.iter().all(|cell| cell.is_marker || is_picture(cell.ch))
            && region.keys.iter().all(|key| key.supplies.is_empty());
        Self::replay(Self { is_wordless, ..Self::empty(region) })
    }

    /// Where no key saw a mark otherwise than it stands, and no two letters might be parted, no key's words are needed. They
    /// are most of the cost, so this first tries without them.
    pub fn ask<T>(region: &'a Region, question: impl Fn(&Self) -> T) -> T {
        let quick = Self::replay(Self { misses_words: Some(Cell::new(false)), ..Self::empty(region) });
        let is_enough = || quick.misses_words.as_ref().is_some_and(|it| !it.get());
        is_enough().then(|| question(&quick)).filter(|_| is_enough()).unwrap_or_else(|| question(&Self::of(region)))
    }

    /// Whether the keys' words were left out, in which case this reading is given up.
    pub(super) fn lacks_words(&self) -> bool {
        self.misses_words.as_ref().inspect(|it| it.set(true)).is_some()
    }

    fn replay(mut reading: Self) -> Self {
        let (region, mut calm) = (reading.region, None::<Calm>);
        let matters = reading.keys_that_matter();
        for (key, sight) in (0..).zip(region.keys.iter().map(|key| &key.saw)) {
            count_step();
            if reading.misses_words.as_ref().is_some_and(Cell::get) {
                break;
            }
            if !matters[key as usize] || !reading.is_key(key) && reading.marked[key as usize].is_empty() {
                reading.add(key, Fact::default(), None);
                continue;
            }
            let known = calm.take().filter(|calm| calm.sight.stands_as(sight)).unwrap_or_else(|| {
                let whole = Sight { unseen: SmallVec::new(), ..sight.clone() };
                Calm { sight, floor: key, held: reading.holds(&whole).into() }
            });
            let held = if sight.floor() >= known.floor { known.held.clone() } else { reading.holds(sight).into() };
            let is_same = held == known.held;
            reading.read_key(key, held);
            calm = Some(known).filter(|calm| is_same && !reading.may_stir(key, &calm.held));
        }
        reading
    }

    fn empty(region: &'a Region) -> Self {
        let mut marked = vec![SmallVec::<[CellIx; 4]>::new(); region.keys.len()];
        for index in 0..region.end() {
            region.marks(index).for_each(|(key, _)| marked[key as usize].push(index));
        }
        marked.iter_mut().for_each(SmallVec::dedup);
        let (first_out, by_cell) = (region.first_out(), || region.cells.iter().map(|_| SmallVec::new()).collect());
        let (rows, runs, softs, styles) = Default::default();
        Self {
            region,
            is_wordless: false,
            skipper: Skipper::new(region, &first_out),
            marked,
            is_ever_out: first_out.iter().map(Option::is_some).collect(),
            facts: Vec::with_capacity(region.keys.len()),
            rows,
            runs,
            words_at: by_cell(),
            carets_at: by_cell(),
            is_linked: vec![false; region.cells.len()],
            softs,
            styles,
            words_read: RefCell::default(),
            answers: RefCell::default(),
            recall: Recall::default(),
            misses_words: None,
            doubtful: RefCell::default(),
        }
    }

    /// By key, whether its words can matter. Those of a cut or a copy do not, if a move has taken its place now and for
    /// every key that does.
    pub(super) fn keys_that_matter(&self) -> Vec<bool> {
        let (region, stands) = (self.region, |it: &(Standing, bool)| it.0 != Standing::Restated);
        let (mut matters, mut last) = (Vec::from_iter(region.now.standings.iter().map(stands)), &region.now.standings);
        let Some(first) = matters.iter().position(|it| !it) else { return matters };
        for (key, saw) in region.keys.iter().map(|key| &key.saw.standings).enumerate().skip(first).rev() {
            if matters[key] && self.is_key(key as KeyIx) && !Rc::ptr_eq(std::mem::replace(&mut last, saw), saw) {
                (first..key).for_each(|older| matters[older] |= stands(&saw[older]));
            }
        }
        matters
    }

    /// Whether a step has done anything to the text here.
    pub(super) fn is_key(&self, key: KeyIx) -> bool {
        let own = self.region.key(key);
        own.how != How::Moved && !(self.marked[key as usize].is_empty() && own.supplies.is_empty())
    }

    /// A key holds all as it saw it. So it can change what is held only beside a hold that bites.
    fn may_stir(&self, key: KeyIx, held: &Held) -> bool {
        if held.is_empty() {
            return false;
        }
        let (run, Row { keys, span }) = (|key: KeyIx| self.region.key(key).run, self.row(key));
        let is_in_word =
            |&key: &KeyIx| self.fact(key).caret[0].is_none_or(|it| self.is_linked.get(it as usize + 1) == Some(&true));
        // Only so can it close a seam, or finish a word that was half done.
        let rewords = || keys.len() > 1 && (!self.fact(key).words[0].is_empty() || keys.iter().any(is_in_word));
        let is_beside = |span: Span| {
            let near = self.knots_over(self.page_of_key(key, true).widen(span, 4 * VALUE_CONTEXT));
            let near = near.reduce(|a, b| a.start..b.end).unwrap_or_default();
            let mut cells = held.marks.iter().chain(&held.holders).map(|mark| mark.1);
            cells.any(|cell| near.contains(&cell) || retract_prose::is_line_end(self.region.cell(cell).ch))
        };
        !self.region.key(key).supplies.is_empty()
            || held.holders.iter().any(|mark| run(mark.0) == run(key))
            || span.clone().is_none_or(|span| rewords() && is_beside(span))
    }

    pub(super) fn fact(&self, key: KeyIx) -> &Fact {
        &self.facts[key as usize]
    }

    pub(super) fn row(&self, key: KeyIx) -> &Row {
        &self.rows[self.fact(key).row]
    }

    /// Whether a key is another, or goes on from it.
    pub(super) fn goes_on(&self, key: KeyIx, earlier: KeyIx) -> bool {
        earlier <= key && self.fact(key).row == self.fact(earlier).row
    }

    pub(super) fn seen_by(&self, key: KeyIx) -> View<'_> {
        View::new(self, &self.region.key(key).saw, &self.fact(key).held)
    }

    /// The page before a key, or `after` it. The soft spaces that it wrote stand for derived ones, and are on both.
    pub(super) fn page_of_key(&self, key: KeyIx, after: bool) -> View<'_> {
        self.seen_by(key).around(key, after)
    }

    /// The knots that overlap some cells. No word, and so no atom, lies in two.
    pub(super) fn knots_over(&self, cells: Span) -> impl Iterator<Item = Span> {
        let starts = |cell: &CellIx| !self.is_linked.get(*cell as usize).is_some_and(|it| *it);
        let from = move |start: CellIx| Some(start..(start + 1..).find(starts)?).filter(|_| start < cells.end);
        std::iter::successors((0..=cells.start).rfind(starts).and_then(from), move |knot| from(knot.end))
    }

    /// The keys with words in a knot, oldest first.
    pub(super) fn keys_in(&self, knot: Span) -> SmallVec<[KeyIx; 16]> {
        let mut keys = SmallVec::from_iter(knot.flat_map(|cell| &self.words_at[cell as usize]).copied());
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    fn read_key(&mut self, key: KeyIx, held: Rc<Held>) {
        let (region, marked) = (self.region, &self.marked[key as usize]);
        let seen = View::new(self, &region.key(key).saw, &held);
        let [before, after] = [false, true].map(|after| seen.around(key, after));
        let mut changed = marked.iter().copied().filter(|&cell| before.shows(cell) != after.shows(cell));
        let changed = changed.next().map(|first| first..changed.next_back().unwrap_or(first) + 1);
        let (mut fact, mut earlier) = (Fact { held: held.clone(), ..Fact::default() }, None);
        if let Some(changed) = changed {
            if self.misses_words.is_none() {
                fact.words = self.recall_words(key, || before.words_changed(after, changed.clone()));
            }
            let letters = [before, after].map(|page| page.shown_in(changed.clone()).map(|cell| region.cell(cell).ch));
            let kept = letters[0].clone().zip(letters[1].clone()).take_while(|(was, is)| was == is).count();
            let [erased, written] = letters.map(|letters| letters.count() - kept);
            (fact.erased, fact.writes, fact.from) = (erased, written > 0, before.shown_from(changed.end, false).next());
            (fact.caret, earlier) = (after.sides(changed.end), self.row_before(before, key, changed));
        }
        let written = marked.iter().copied().filter(|&cell| region.cell(cell).writer == Some(key));
        let softs = Vec::from_iter(written.clone().filter(|&cell| region.cell(cell).is_soft).filter_map(|cell| {
            let [left, right] = seen.sides(cell);
            Some((cell, [left?, right?]))
        }));
        if region.key(key).how == How::Restyled {
            let cut = marked.iter().copied().find(|&cell| region.cell(cell).cutters.contains(&key));
            let old = cut.or_else(|| after.sides(written.clone().find(|&it| !region.cell(it).is_soft)?)[0]);
            self.styles.extend(written.filter_map(|cell| Some((cell, old?))));
        }
        self.softs.extend(softs);
        self.add(key, fact, earlier);
    }

    /// A key that has `changed` some cells goes on from its run's last, if it types or erases where that left the caret.
    fn row_before(&self, page: View, key: KeyIx, changed: Span) -> Option<usize> {
        let (region, last) = (self.region, self.region.key(key).follows?);
        let [left, right] = self.fact(last).caret;
        // What is to the left of a cut may have changed, but not by a whole row since.
        let is_since = |cell: CellIx| {
            region
                .cell(cell)
                .writer
                .is_some_and(|by| by <= key && region.saw(if by < key { self.row(by).keys[0] } else { by }, last))
        };
        let erased = page.sides(changed.end)[0].filter(|cell| changed.contains(cell));
        let is_at_caret = [changed.end].into_iter().chain(erased).any(|at| {
            let sides = page.sides(at);
            left.is_some() && sides[0] == left
                || right.is_some() && sides[1] == right && !self.fact(last).writes && !sides[0].is_some_and(is_since)
        });
        (is_at_caret
            && self.row(last).keys.last() == Some(&last)
            && [key, last].iter().all(|&it| region.key(it).how == How::Typed)
            && page.standing(last) == Standing::InEffect
            && !page.is_singled_out(last))
        .then(|| self.fact(last).row)
    }

    /// Lists a key, at the end of a `row` or in one of its own.
    fn add(&mut self, key: KeyIx, fact: Fact, row: Option<usize>) {
        let (is_key, run) = (self.is_key(key), self.runs.entry(self.region.key(key).run).or_default());
        let index = row.unwrap_or(self.rows.len());
        if row.is_none() {
            self.rows.push(Row { keys: SmallVec::new(), span: None });
            run.rows.extend(is_key.then_some(index));
        }
        let row = &mut self.rows[index];
        row.keys.last().into_iter().for_each(|&last| self.facts[last as usize].next = Some(key));
        row.keys.push(key);
        run.keys.push(key);
        let is_own =
            |word: &Word| word.is_value && word.cells.iter().all(|&it| self.region.cell(it).writer == Some(key));
        let is_listed = run.cutting.binary_search(&index);
        if let Err(at) = is_listed
            && (row.keys.len() > 1 || !fact.words[1].iter().any(is_own))
        {
            run.cutting.insert(at, index);
        }
        run.ever_out.extend((is_key && self.is_ever_out[key as usize]).then_some(key));
        let is_end = |word: &Word| retract_prose::is_line_end(self.region.cell(word.cells[0]).ch);
        run.turns_lines |= self.is_ever_out[key as usize] && fact.words.iter().flatten().any(is_end);
        for span in fact.words.iter().flatten().map(Word::span) {
            self.words_at[span.start as usize].push(key);
            self.is_linked[span.start as usize + 1..span.end as usize].fill(true);
            row.span = hull(row.span.take().into_iter().chain([span]));
        }
        run.span = hull(run.span.take().into_iter().chain(row.span.clone()));
        fact.caret[0].into_iter().for_each(|cell| self.carets_at[cell as usize].push(key));
        self.facts.push(Fact { row: index, ..fact });
    }
}

impl View<'_> {
    /// The keys that go on from one here, as far as they share its standing.
    pub fn keys_after(&self, key: KeyIx) -> impl Iterator<Item = KeyIx> {
        let (next, standing) = (|&key: &KeyIx| self.reading.fact(key).next, self.standing(key));
        std::iter::successors(next(&key), next).take_while(move |&it| self.has(it) && self.standing(it) == standing)
    }

    /// Whether a word was only half done after a key, given the `next` that changed it: its row went on erasing, or went
    /// on typing with at most one slip.
    pub fn went_on(&self, key: KeyIx, next: KeyIx) -> bool {
        let (reading, own) = (self.reading, self.reading.fact(next));
        let later = std::iter::successors(own.next, |&key| reading.fact(key).next)
            .find(|&key| self.standing(key) != Standing::Restated);
        let is_erasing = later.is_some_and(|key| self.has(key) && reading.fact(key).erased > 0);
        reading.goes_on(next, key) && !(reading.fact(key).writes && (own.erased > 1 || !own.writes && is_erasing))
    }

    /// Parts some words of the page before a key, or `after` it, at the seams on that page. A *seam* is the caret that
    /// a key left, if its row goes on here and leaves a blank at that place.
    pub fn part(&self, key: KeyIx, after: bool, words: &[Word]) -> Words {
        let (reading, region) = (self.reading, self.reading.region);
        let is_on_page = |it: KeyIx| region.saw(key, it) && (after || it != key);
        let is_seam = |left: CellIx, right: CellIx| {
            let is_open =
                |&&seam: &&KeyIx| is_on_page(seam) && reading.fact(seam).next.is_some_and(|it| !is_on_page(it));
            reading.carets_at[left as usize].iter().filter(is_open).any(|&seam| {
                let (mut caret, later) = (Some(left), self.keys_after(seam).map(|key| reading.fact(key)));
                let mut carets =
                    later.take_while(|it| it.from == std::mem::replace(&mut caret, it.caret[0])).map(|it| it.caret[0]);
                carets
                    .find(|it| it.is_none_or(|it| region.cell(it).ch.is_whitespace()))
                    .is_some_and(|it| it < Some(right))
            })
        };
        if !words.iter().any(|word| word.cells.windows(2).any(|pair| is_seam(pair[0], pair[1]))) {
            return words.into();
        }
        let pieces = words.iter().flat_map(|word| word.cells.chunk_by(|&left, &right| !is_seam(left, right)));
        pieces.flat_map(|piece| region.words(piece.iter().map(|&cell| Some(cell)))).collect()
    }

    /// The words that a key ended, and those that it began.
    pub fn words_of(&self, key: KeyIx) -> [Words; 2] {
        let whole = &self.reading.fact(key).words;
        net([0, 1].map(|side| self.part(key, side == 1, &whole[side])))
    }
}
