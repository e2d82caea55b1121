//! What shows in one version of a region. Nothing is worked out until it is asked for.

use std::cell::OnceCell;

use retract_prose::VALUE_CONTEXT;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::edits::{Atom, Sum};
use super::holds::Held;
use super::keys::Reading;
use super::region::{CellIx, KeyIx, Mark, Sight, Span, Standing, overlap};
use super::spelling::{LONG_WORD, Word, Words, is_joined, is_picture, net};

/// A character on the page.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) struct Glyph {
    pub cell: CellIx,
    /// A space that nobody typed follows it.
    pub parted: bool,
    /// A key in its word may change more than its splice.
    pub is_watched: bool,
}

/// One version of a region.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub reading: &'a Reading<'a>,
    pub sight: &'a Sight,
    pub held: &'a Held,
    /// It is the page before the key that saw this, or the one after it.
    around: Option<(KeyIx, bool)>,
}

impl<'a> View<'a> {
    pub fn new(reading: &'a Reading<'a>, sight: &'a Sight, held: &'a Held) -> Self {
        Self { reading, sight, held, around: None }
    }

    pub fn around(self, key: KeyIx, after: bool) -> Self {
        Self { around: Some((key, after)), ..self }
    }

    #[inline]
    pub fn standing(&self, key: KeyIx) -> Standing {
        if self.knows(key) { self.sight.standings[key as usize].0 } else { Standing::Absent }
    }

    #[inline]
    pub fn knows(&self, key: KeyIx) -> bool {
        self.reading.region.knows(self.sight, key)
    }

    /// Whether a key is read here at all.
    pub fn has(&self, key: KeyIx) -> bool {
        !matches!(self.standing(key), Standing::Absent | Standing::Restated)
    }

    #[inline]
    pub fn is_out(&self, key: KeyIx) -> bool {
        matches!(self.standing(key), Standing::Withdrawn | Standing::Reverted)
    }

    pub fn is_singled_out(&self, key: KeyIx) -> bool {
        self.sight.standings[key as usize].1
    }

    #[inline]
    pub fn acts(&self, mark: Mark) -> bool {
        (self.standing(mark.0) == Standing::InEffect)
            != (!self.held.marks.is_empty() && self.held.marks.contains(&mark))
    }

    /// A cell shows if its writer's mark acts, and no cutter's does. Another style of one also goes with that one's writer.
    /// A marker shows, as a stop, in the versions in which its move stood otherwise than it does now, unless
    /// its text was cut there and so stood nowhere.
    #[inline]
    pub fn shows(&self, cell: CellIx) -> bool {
        let (reading, region, own) = (self.reading, self.reading.region, self.reading.region.cell(cell));
        if own.writer.is_some_and(|key| key > self.sight.before) && !own.is_marker {
            return false;
        }
        if own.is_marker {
            let is_moved = |key: KeyIx| region.now.standings[key as usize].0 == Standing::InEffect;
            return own.writer.is_some_and(|key| (self.standing(key) == Standing::InEffect) != is_moved(key))
                && own.pastes.is_none_or(|cut| self.standing(cut) != Standing::InEffect);
        }
        let acts = |mark: Mark| match self.around {
            Some((key, false)) if key == mark.0 => {
                region.cell(mark.1).is_soft && region.cell(mark.1).writer == Some(key)
            }
            around => (around == Some((mark.0, true)) || self.acts(mark)) && !region.is_spent(mark),
        };
        let is_written = |cell: CellIx| region.cell(cell).writer.is_none_or(|key| acts((key, cell)));
        is_written(cell)
            && self.cutters_if(cell, &acts).next().is_none()
            && !(own.is_soft && self.is_outlived(cell))
            && self.sight.legacy.as_ref().map_or(!own.is_guard(), |it| it.lets_show(cell, own.is_guard()))
            && (reading.styles.is_empty() || reading.styles.get(&cell).is_none_or(|&old| is_written(old)))
    }

    /// The keys whose cut of a cell acts, and is not mended.
    #[inline]
    fn cutters_if(&self, cell: CellIx, acts: &impl Fn(Mark) -> bool) -> impl Iterator<Item = KeyIx> {
        let own = self.reading.region.cell(cell);
        let is_mended = move |key: KeyIx| own.menders.iter().any(|it| it[1] == key && acts((it[0], cell)));
        own.cutters.iter().copied().filter(move |&key| Some(key) != own.writer && acts((key, cell)) && !is_mended(key))
    }

    /// A soft space goes once the text on its two sides, or between them, comes or goes other than by keys that saw it.
    fn is_outlived(&self, soft: CellIx) -> bool {
        let (reading, region) = (self.reading, self.reading.region);
        let writer_of = |cell: CellIx| region.cell(cell).writer.filter(|&key| self.knows(key));
        let (Some(writer), Some(&[left, right])) = (writer_of(soft), reading.softs.get(&soft)) else { return false };
        let (then, acts) = (reading.seen_by(writer), |mark| self.acts(mark));
        let is_changed = |cell: CellIx| {
            let own = region.cell(cell);
            let is_written = own.writer.is_none_or(|key| acts((key, cell)) && !region.is_spent((key, cell)));
            let shows = is_written && self.cutters_if(cell, &acts).all(|key| region.saw(key, writer));
            own.writer.is_none_or(|key| then.knows(key)) && !own.is_soft && !own.is_marker && shows != then.shows(cell)
        };
        // Of two that racing keys wrote for one derived space, the one stays that is farther from them.
        let is_past = |soft: CellIx, by: KeyIx| reading.fact(by).caret[1].is_some_and(|it| it <= soft);
        let is_twin = |cell: CellIx| {
            writer_of(cell).is_some_and(|other| {
                reading.softs.get(&cell) == Some(&[left, right])
                    && region.raced(writer, other)
                    && acts((other, cell))
                    && [is_past(soft, writer), is_past(cell, other)] == [soft < cell; 2]
            })
        };
        let saw_it_gone = |mark: Mark| {
            acts(mark) && mark.0 != writer && region.saw(mark.0, writer) && !reading.seen_by(mark.0).shows(soft)
        };
        self.remembered([soft; 2], || {
            (left..=right).any(|cell| is_changed(cell) || is_twin(cell))
                || self.marks_between(left, right).any(saw_it_gone)
        })
    }

    /// Works out something about two cells, but only once for the page that a key saw.
    fn remembered(&self, cells: [CellIx; 2], work_out: impl FnOnce() -> bool) -> bool {
        let (reading, key) = (self.reading, self.sight.before);
        if !reading.region.keys.get(key as usize).is_some_and(|it| std::ptr::eq(&raw const it.saw, self.sight)) {
            return work_out();
        }
        let known = reading.answers.borrow().get(&(key, cells)).copied();
        known.unwrap_or_else(|| {
            let answer = work_out();
            reading.answers.borrow_mut().insert((key, cells), answer);
            answer
        })
    }

    /// The marks on two cells, and on those between.
    fn marks_between(&self, left: CellIx, right: CellIx) -> impl Iterator<Item = Mark> {
        let (reading, region) = (self.reading, self.reading.region);
        let is_known = |cell: CellIx| region.cell(cell).writer.is_none_or(|key| self.knows(key));
        let next = move |&cell: &CellIx| {
            (cell < right).then(|| reading.skipper.find(0..self.sight.before, cell + 1, true, is_known))?
        };
        let cells = std::iter::successors(Some(left), next).take_while(move |&cell| cell <= right);
        cells.flat_map(|cell| region.marks(cell)).filter(|mark| self.knows(mark.0))
    }

    /// The same, without the runs of which all is out there and nothing is held.
    fn live_marks(&self, left: CellIx, right: CellIx) -> impl Iterator<Item = Mark> {
        let (run, mut runs) = (|mark: Mark| self.reading.region.key(mark.0).run, SmallVec::<[u32; 8]>::new());
        let is_live =
            |&mark: &Mark| !self.is_out(mark.0) || self.acts(mark) || self.reading.region.cell(mark.1).is_marker;
        runs.extend(self.marks_between(left, right).filter(is_live).map(run));
        runs.sort_unstable();
        self.marks_between(left, right).filter(move |&mark| runs.binary_search(&run(mark)).is_ok())
    }

    /// The last keys that act on two cells or between them, and whether those raced, with no level or move there since.
    fn last_keys(&self, left: CellIx, right: CellIx) -> (Vec<KeyIx>, bool) {
        let (reading, region, mut marks) =
            (self.reading, self.reading.region, Vec::from_iter(self.marks_between(left, right)));
        marks.sort_unstable();
        let (mut last, mut unfollowed, mut rows) = (Vec::new(), Vec::new(), FxHashSet::default());
        for marks in marks.chunk_by(|a, b| a.0 == b.0).rev() {
            let key = marks[0].0;
            let goes_on = !rows.insert((reading.fact(key).row, self.standing(key) as u8));
            if marks.iter().any(|&mark| self.acts(mark)) && !unfollowed.iter().any(|&later| region.saw(later, key)) {
                unfollowed.push(key);
                last.extend((!goes_on).then_some(key));
            }
        }
        let is_as_seen = |&mark: &Mark| {
            let mut views = last.iter().map(|&key| reading.seen_by(key)).filter(|seen| seen.knows(mark.0));
            !region.cell(mark.1).is_marker && views.all(|seen| seen.acts(mark) == self.acts(mark))
        };
        let have_raced = last.len() > 1 && marks.iter().all(is_as_seen);
        (last, have_raced)
    }

    /// The cells that show from a place on, or those before it, nearest first. Spare spaces are among them.
    #[inline]
    pub fn shown_from(self, mut place: CellIx, forward: bool) -> impl Iterator<Item = CellIx> + Clone {
        std::iter::from_fn(move || {
            let version = self.sight.floor()..self.sight.before;
            let cell = self.reading.skipper.find(version, place, forward, |cell| self.shows(cell))?;
            place = cell + CellIx::from(forward);
            Some(cell)
        })
    }

    pub fn shown_in(self, cells: Span) -> impl Iterator<Item = CellIx> + Clone {
        self.shown_from(cells.start, true).take_while(move |&cell| cell < cells.end)
    }

    /// The cells that show on the two sides of a place.
    pub fn sides(&self, place: CellIx) -> [Option<CellIx>; 2] {
        [false, true].map(|forward| self.shown_from(place, forward).next())
    }

    /// Some cells, and so many more that show on each side.
    pub fn widen(&self, cells: Span, by: usize) -> Span {
        let start = self.shown_from(cells.start, false).take(by).last().unwrap_or(cells.start);
        start..self.shown_from(cells.end, true).take(by).last().map_or(cells.end, |it| it + 1)
    }

    /// The same, up to a place on each side at which no word can go on, whatever is written in those cells.
    fn whole_words(&self, cells: Span) -> Span {
        let region = self.reading.region;
        let edge = |place: CellIx, forward: bool| {
            let mut passed = SmallVec::<[CellIx; 48]>::new();
            let spelt = |cells: &[CellIx]| {
                let mut text = SmallVec::<[char; VALUE_CONTEXT]>::from_iter(cells.iter().map(|&it| region.cell(it).ch));
                text[..if forward { 0 } else { cells.len() }].reverse();
                text
            };
            self.shown_from(place, forward).find(|&cell| {
                passed.push(cell);
                // Nothing is read across a line end, nor across a space between two letters.
                let last = passed.last_chunk::<3>().map(|cells| cells.map(|it| region.cell(it).ch));
                let is_plain = matches!(last, Some([a, ' ', b]) if a.is_ascii_alphabetic() && b.is_ascii_alphabetic());
                is_plain || region.cell(cell).ch == '\n' || is_picture(region.cell(cell).ch) || {
                    let Some(far) = passed.get(VALUE_CONTEXT..).and_then(|it| it.last_chunk::<{ 2 * VALUE_CONTEXT }>())
                    else {
                        return false;
                    };
                    let is_letter = |at: usize| region.cell(far[at]).ch.is_ascii_alphanumeric();
                    if is_letter(VALUE_CONTEXT - 1) && is_letter(VALUE_CONTEXT) {
                        return false;
                    }
                    let [inner, outer] = [&far[..VALUE_CONTEXT], &far[VALUE_CONTEXT..]].map(spelt);
                    !if forward { is_joined(&inner, &outer) } else { is_joined(&outer, &inner) }
                }
            })
        };
        edge(cells.start, false).unwrap_or(0)..edge(cells.end, true).map_or(region.end(), |it| it + 1)
    }

    /// The words of some cells, as if nothing else were on the page. A derived space always parts two.
    fn words_in(&self, cells: Span) -> Words {
        let (shown, mut last, sum) = (self.shown_in(cells), None, OnceCell::new());
        self.reading.region.words(shown.flat_map(|cell| {
            let is_parted = last.replace(cell).is_some_and(|last| self.is_parted(last, cell, &sum));
            is_parted.then_some(None).into_iter().chain([Some(cell)])
        }))
    }

    /// The words of the page that overlap some cells.
    pub fn words_over(&self, cells: Span) -> Words {
        let mut words = self.words_in(self.whole_words(cells.clone()));
        words.retain(|word| overlap(&word.span(), &cells));
        words
    }

    /// The word of a cell that shows.
    pub fn word_at(&self, cell: CellIx) -> Word {
        let work_out = || self.words_over(cell..cell + 1).pop().expect("the cell shows");
        let Some(page) = self.around else { return work_out() };
        let known = self.reading.words_read.borrow().get(&(page, cell)).cloned();
        known.unwrap_or_else(|| {
            let word = work_out();
            self.reading.words_read.borrow_mut().insert((page, cell), word.clone());
            word
        })
    }

    pub fn has_word(&self, word: &Word) -> bool {
        self.shows(word.cells[0]) && self.word_at(word.cells[0]) == *word
    }

    /// The words from a place on, or before it, nearest first. The first may span that place.
    pub fn words_from(self, mut place: CellIx, forward: bool) -> impl Iterator<Item = Word> {
        std::iter::from_fn(move || {
            let cell = self.shown_from(place, forward).next()?;
            let word = self.word_at(cell);
            place = if forward { word.span().end } else { word.cells[0] };
            Some(word)
        })
    }

    /// The words of this page and of another, which differs only in some cells, that are not on both.
    pub fn words_changed(self, after: Self, cells: Span) -> [Words; 2] {
        let window = self.whole_words(cells);
        net([self, after].map(|page| page.words_in(window.clone())))
    }

    /// A space is derived between the end of one word and the start of another, if they would read as one. The two cells
    /// are neighbours here.
    #[inline]
    fn is_parted(&self, left: CellIx, right: CellIx, sum: &OnceCell<Sum<'a>>) -> bool {
        let [a, b] = [left, right].map(|cell| self.reading.region.cell(cell));
        let (reading, [older, newer]) = (self.reading, [a.writer.min(b.writer), a.writer.max(b.writer)]);
        let is_plain = |cell: &super::Cell| {
            cell.cutters.is_empty() && cell.writer.is_none_or(|key| !reading.is_ever_out[key as usize])
        };
        let were_typed_so = || {
            left + 1 == right
                && is_plain(a)
                && is_plain(b)
                && (older == newer || reading.styles.is_empty())
                && older.zip(newer).is_none_or(|(older, newer)| reading.region.saw(newer, older))
        };
        a.ch != ' ' && b.ch != ' ' && !were_typed_so() && self.needs_space(left, right, sum)
    }

    fn needs_space(&self, left: CellIx, right: CellIx, sum: &OnceCell<Sum<'a>>) -> bool {
        // Two letters of a given word that no key has changed are in that word still. This only saves time.
        let is_given = |cell: CellIx| {
            let own = self.reading.region.cell(cell);
            own.writer.is_none()
                && own.ch.is_ascii_alphanumeric()
                && !self.reading.words_at[cell as usize].iter().any(|&key| self.has(key))
        };
        if left + 1 == right && is_given(left) && is_given(right) {
            return false;
        }
        let (region, gap) = (self.reading.region, left..right + 1);
        if let Some((key, _)) = self.around {
            return self.marks_of(key, gap).next().is_none()
                && Self { around: None, ..*self }.needs_space(left, right, sum);
        }
        let is_marker = region.cell(left).is_marker || region.cell(right).is_marker;
        !is_marker
            && !self.stood_together(left, right)
            && self.remembered([left, right], || !self.are_as_left(left, right) && self.are_two_words(left, right, sum))
    }

    /// Whether one cell ends a word, and the next begins one that would be read as joined to it.
    fn are_two_words(&self, left: CellIx, right: CellIx, sum: &OnceCell<Sum<'a>>) -> bool {
        let (reading, region) = (self.reading, self.reading.region);
        let [mut text, next] = [false, true].map(|forward| {
            let cells = self.shown_from(right, forward).take(VALUE_CONTEXT);
            SmallVec::<[char; VALUE_CONTEXT]>::from_iter(cells.map(|cell| region.cell(cell).ch))
        });
        text.reverse();
        if !is_joined(&text, &next) || reading.lacks_words() {
            return false;
        }
        reading.doubtful.borrow_mut().extend([left, right]);
        let work_out = || self.ends_and_begins(left, right, &text, sum);
        // The present page can have very many such places, which share one sum.
        if sum.get().is_some() && self.sight.stands_as(&region.now) {
            work_out()
        } else {
            reading.recall_parted(self.sight, [left, right], work_out)
        }
    }

    fn ends_and_begins(&self, left: CellIx, right: CellIx, text: &[char], sum: &OnceCell<Sum<'a>>) -> bool {
        let (reading, region) = (self.reading, self.reading.region);
        let sum = sum.get_or_init(|| Sum::new(*self));
        let [Some(ended), Some(begun)] = [left, right].map(|cell| sum.word_of(cell)) else {
            return false;
        };
        // Letters that a racing key deleted still count, so that keys which race in one word merge.
        let is_written = |cell: &&CellIx| region.cell(**cell).writer.is_none_or(|key| self.acts((key, **cell)));
        // Two who type side by side, and know of it, see their letters meet, as they would without the race.
        let are_typing = || {
            let (last, have_raced) = self.last_keys(left, right);
            let is_long = |forward: bool| {
                let mut side = self.shown_from(right, forward).take_while(|&it| region.cell(it).ch.is_ascii_graphic());
                side.nth(LONG_WORD - 1).is_some()
            };
            let knew = last.iter().any(|&a| last.iter().any(|&b| a != b && region.saw(a, reading.row(b).keys[0])));
            have_raced && (knew || is_long(false) || is_long(true))
        };
        ended.cells.iter().rfind(is_written) == Some(&left)
            && begun.cells.iter().find(is_written) == Some(&right)
            && is_joined(text, &Vec::from_iter(begun.cells.iter().filter(is_written).map(|&it| region.cell(it).ch)))
            && !are_typing()
            && !self.are_one_word(left, right)
    }

    /// Whether the newest key that began a word of one cell is in effect, had the next in it, and saw their marks as they are.
    fn are_one_word(&self, left: CellIx, right: CellIx) -> bool {
        let (reading, knot) = (self.reading, self.reading.knots_over(left..left + 1).next().unwrap_or_default());
        let began = |key: KeyIx| {
            let words = &reading.fact(key).words[1];
            let word = words[..words.partition_point(|it| it.cells[0] <= left)].last()?;
            (self.has(key) && word.cells.contains(&left)).then_some((key, word))
        };
        reading.keys_in(knot).into_iter().rev().find_map(began).is_some_and(|(key, word)| {
            let then = reading.seen_by(key);
            !self.is_out(key)
                && word.cells.contains(&right)
                && self.live_marks(left, right).all(|mark| then.knows(mark.0) && then.acts(mark) == self.acts(mark))
        })
    }

    /// Whether the newest key that marked two cells or the text between left them as neighbours, and each mark there is in
    /// effect or as that key saw it.
    fn are_as_left(&self, left: CellIx, right: CellIx) -> bool {
        let (reading, newest) = (self.reading, self.live_marks(left, right).map(|mark| mark.0).max());
        let is_as_seen = |mark: Mark| {
            newest
                .map(|key| reading.seen_by(key))
                .is_some_and(|then| then.knows(mark.0) && then.acts(mark) == self.acts(mark))
        };
        self.live_marks(left, right)
            .all(|mark| self.standing(mark.0) == Standing::InEffect && self.acts(mark) || is_as_seen(mark))
            && newest.is_none_or(|key| reading.is_key(key))
            && reading.with_page(newest, |page| page.are_neighbours(left, right))
    }

    fn are_neighbours(&self, left: CellIx, right: CellIx) -> bool {
        self.shown_from(left, true).take(2).eq([left, right])
    }

    fn stood_together(&self, left: CellIx, right: CellIx) -> bool {
        self.sight.legacy.as_ref().is_some_and(|legacy| legacy.stood_together(left, right))
    }

    /// A key's marks on some cells.
    fn marks_of(&self, key: KeyIx, cells: Span) -> impl Iterator<Item = Mark> {
        let all = &self.reading.marked[key as usize];
        let [from, to] = [cells.start, cells.end].map(|place| all.partition_point(|&cell| cell < place));
        all[from..to].iter().map(move |&cell| (key, cell))
    }

    /// A space after a space is hidden unless the last edit there that acts left them so, or racing ones did with no level between.
    fn is_spare_space(&self, first: CellIx, second: CellIx) -> bool {
        let (reading, region) = (self.reading, self.reading.region);
        if [first, second].iter().any(|&cell| region.cell(cell).ch != ' ') || self.stood_together(first, second) {
            return false;
        }
        let (last, have_raced) = self.last_keys(first, second);
        let doubled = |&key: &KeyIx| {
            let are_neighbours = |after| reading.page_of_key(key, after).are_neighbours(first, second);
            reading.is_key(key) && are_neighbours(true) && !are_neighbours(false)
        };
        let is_given_so = last.is_empty() && reading.with_page(None, |page| page.are_neighbours(first, second));
        let is_soft = [first, second].iter().all(|&cell| region.cell(cell).is_soft);
        (is_soft || !have_raced) && !is_given_so && !last.iter().any(doubled)
    }

    /// All that shows, each with whether it is a spare space.
    fn glyphs(&self) -> impl Iterator<Item = (Glyph, bool)> {
        let (mut shown, mut is_spare, sum) = (self.shown_from(0, true).peekable(), false, OnceCell::new());
        std::iter::from_fn(move || {
            let cell = shown.next()?;
            let parted = shown.peek().is_some_and(|&next| self.is_parted(cell, next, &sum));
            let has_spare = shown.peek().is_some_and(|&next| self.is_spare_space(cell, next));
            Some((Glyph { cell, parted, is_watched: has_spare }, std::mem::replace(&mut is_spare, has_spare)))
        })
    }

    pub fn page(&self) -> Vec<Glyph> {
        self.glyphs().filter(|it| !it.1 && !self.reading.region.cell(it.0.cell).is_marker).map(|it| it.0).collect()
    }
}

impl Sum<'_> {
    /// A cell's word, which is that of the newest atom that acts and has it.
    fn word_of(&self, cell: CellIx) -> Option<Word> {
        let (view, has) = (self.view, |word: &&Word| word.cells.contains(&cell));
        let acts = |atom: &&Atom| {
            atom.acts(view)
                && (atom.revised.is_none() && !view.is_out(atom.date)
                    || view.held.revived.contains(&(atom.date, atom.span.clone())))
        };
        let mut atoms = self.atoms_at(cell).iter().rev().filter(acts);
        let given = || view.reading.with_page(None, |page| page.words_over(cell..cell + 1).iter().find(has).cloned());
        atoms.find_map(|atom| atom.new.iter().find(has).cloned()).or_else(given)
    }
}

impl Reading<'_> {
    /// Gives the page that a key left, or the given text.
    fn with_page<T>(&self, key: Option<KeyIx>, read: impl FnOnce(View) -> T) -> T {
        match key {
            Some(key) => read(self.page_of_key(key, true)),
            None => read(View::new(self, &self.region.given(), &Held::default())),
        }
    }

    /// Gives the version that the region was taken from.
    pub(super) fn with_now<T>(&self, read: impl FnOnce(View) -> T) -> T {
        read(View::new(self, &self.region.now, &self.holds(&self.region.now)))
    }

    /// The spaces that are hidden now only because they follow another.
    pub(crate) fn spare_spaces(&self) -> Vec<CellIx> {
        self.with_now(|view| view.glyphs().filter(|it| it.1).map(|it| it.0.cell).collect())
    }

    pub(crate) fn page_now(&self) -> Vec<Glyph> {
        self.with_now(|view| {
            let (mut page, is_watched) = (view.page(), self.watched(view));
            page.iter_mut().for_each(|glyph| glyph.is_watched |= is_watched[glyph.cell as usize]);
            page
        })
    }

    /// By cell, whether its knot has had anything to decide, now or on the page of a key: a held mark, a holder, two letters
    /// that might be parted, or a race with a level on it.
    fn watched(&self, now: View) -> Vec<bool> {
        let (region, mut cells) = (self.region, vec![false; self.region.cells.len()]);
        let mut all = Vec::from_iter(
            (0..self.facts.len() as KeyIx)
                .map(|key| self.seen_by(key).held)
                .chain([now.held])
                .filter(|held| !held.is_empty()),
        );
        all.dedup_by(|one, other| std::ptr::eq(*one, *other));
        let marks = all.into_iter().flat_map(|held| held.marks.iter().chain(&held.holders));
        marks.map(|mark| &mark.1).chain(self.doubtful.borrow().iter()).for_each(|&cell| cells[cell as usize] = true);
        let has_races = region.keys.iter().any(|key| !key.saw.unseen.is_empty()) && self.is_ever_out.contains(&true);
        for knot in self.knots_over(0..region.end()) {
            let (own, keys) = (&mut cells[knot.start as usize..knot.end as usize], || self.keys_in(knot.clone()));
            let is_raced = |keys: &[KeyIx]| {
                keys.iter().any(|&key| self.is_ever_out[key as usize])
                    && keys.windows(2).any(|it| !region.saw(it[1], it[0]))
            };
            let is_watched = own.contains(&true) || has_races && is_raced(&keys());
            own.fill(is_watched);
        }
        cells
    }
}

#[cfg(test)]
impl Reading<'_> {
    fn spell(&self, view: View) -> String {
        let spelt = |glyph: Glyph| [self.region.cell(glyph.cell).ch].into_iter().chain(glyph.parted.then_some(' '));
        view.glyphs().filter(|it| !it.1).flat_map(|it| spelt(it.0)).collect()
    }

    pub(crate) fn text(&self) -> String {
        self.with_now(|view| self.spell(view))
    }

    /// What each key saw that did anything, and then the present text.
    pub(crate) fn texts(&self) -> Vec<Option<String>> {
        let matters = self.keys_that_matter();
        let seen = (0..self.facts.len() as KeyIx)
            .map(|key| (self.is_key(key) && matters[key as usize]).then(|| self.spell(self.seen_by(key))));
        seen.chain([Some(self.text())]).collect()
    }
}
