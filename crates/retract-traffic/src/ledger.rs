//! Who did what to each character, worked out from what the writers saw and did, and never from the engine's reports.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::words::{spell, touch, words};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hand {
    Agent,
    Lawyer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// With its offset in the original text.
    Original(usize),
    Written(Hand),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Cell {
    pub c: char,
    pub origin: Origin,
    pub deleted: Option<Hand>,
    /// A lawyer erased it and typed it again.
    retyped: bool,
}

/// One replica's text, with what was deleted from it left in place.
#[derive(Clone)]
pub(crate) struct Page(pub Vec<Cell>);

impl Cell {
    fn new(c: char, origin: Origin) -> Self {
        Self { c, origin, deleted: None, retyped: false }
    }

    fn is_agents(&self) -> bool {
        self.origin == Origin::Written(Hand::Agent)
    }

    /// Whether it is original text that the agent left alone, which bounds the agent's places.
    fn is_landmark(&self) -> bool {
        matches!(self.origin, Origin::Original(_)) && self.deleted != Some(Hand::Agent)
    }
}

impl Page {
    pub fn shown(&self) -> impl Iterator<Item = &Cell> {
        self.0.iter().filter(|cell| cell.deleted.is_none())
    }

    pub fn text(&self) -> Vec<char> {
        self.shown().map(|cell| cell.c).collect()
    }

    pub fn originals_shown(&self) -> usize {
        self.shown().filter(|cell| matches!(cell.origin, Origin::Original(_))).count()
    }

    /// Where each shown character is among the cells.
    fn indexes(&self) -> Vec<usize> {
        (0..self.0.len()).filter(|&index| self.0[index].deleted.is_none()).collect()
    }

    fn splice(&mut self, hand: Hand, range: Range<usize>, new: &[char]) {
        let indexes = self.indexes();
        indexes[range.clone()].iter().for_each(|&index| self.0[index].deleted = Some(hand));
        let at = indexes[..range.end].last().map_or(0, |index| index + 1);
        self.0.splice(at..at, new.iter().map(|&c| Cell::new(c, Origin::Written(hand))));
    }

    /// The agent's places: stretches of cells between landmarks in which it wrote or deleted.
    fn places(&self) -> Vec<Range<usize>> {
        let mut start = 0;
        let stretches = self.0.split(Cell::is_landmark).map(|stretch| {
            start += stretch.len() + 1;
            start - stretch.len() - 1..start - 1
        });
        let by_agent = |cell: &Cell| cell.is_agents() || cell.deleted == Some(Hand::Agent);
        stretches.filter(|stretch| self.0[stretch.clone()].iter().any(by_agent)).collect()
    }

    /// The same, as offsets into the shown text.
    pub fn shown_places(&self) -> Vec<Range<usize>> {
        let indexes = self.indexes();
        let offset = |cell| indexes.partition_point(|&index| index < cell);
        self.places().into_iter().map(|place| offset(place.start)..offset(place.end)).collect()
    }

    /// For each cell, what lawyers have done to its word. Here only spaces part words.
    fn alterations(&self) -> Vec<Alteration> {
        let seen: Vec<usize> = (0..self.0.len()).filter(|&index| self.0[index].deleted != Some(Hand::Agent)).collect();
        let mut all = vec![Alteration::default(); self.0.len()];
        for word in seen.split(|&index| self.0[index].c.is_whitespace()) {
            let cells = || word.iter().map(|&index| &self.0[index]);
            let alteration = Alteration {
                erased: cells().any(|cell| cell.deleted.is_some() || cell.retyped),
                typed: cells().any(|cell| cell.origin == Origin::Written(Hand::Lawyer)),
                shortened: cells().any(|cell| cell.deleted.is_some()),
            };
            word.iter().for_each(|&index| all[index] = alteration);
        }
        all
    }
}

#[derive(Clone, Copy, Default)]
struct Alteration {
    /// Some of it was erased, even if only to be typed again.
    erased: bool,
    shortened: bool,
    typed: bool,
}

/// What the lawyers did, on any replica.
pub(crate) struct Ledger {
    pub original: Vec<char>,
    /// For each original character: a lawyer erased it, even if only to type it again.
    pub erased: Vec<bool>,
    /// For each original character: the agent deleted it.
    cut: Vec<bool>,
    /// For each original character: a lawyer deleted it for good, or overwrote its place.
    pub overwritten: Vec<bool>,
    /// For each original character: a lawyer deleted some of what the agent put in its place.
    disturbed: Vec<bool>,
    /// The words that a writer had on their screen, at the spot, when they finished an edit.
    pub written: BTreeSet<String>,
}

impl Ledger {
    pub fn new(original: Vec<char>) -> (Self, Page) {
        let cell = |(index, &c)| Cell::new(c, Origin::Original(index));
        let page = Page(original.iter().enumerate().map(cell).collect());
        let none = vec![false; original.len()];
        let written = BTreeSet::new();
        let (erased, cut, overwritten) = (none.clone(), none.clone(), none.clone());
        (Self { original, erased, cut, overwritten, disturbed: none, written }, page)
    }

    pub fn note_words(&mut self, text: &[char], spot: &Range<usize>) {
        self.written.extend(words(text).into_iter().filter(|word| touch(word, spot)).map(|word| spell(&text[word])));
    }

    pub fn agent_edits(&mut self, page: &mut Page, range: Range<usize>, new: &[char]) {
        let shown: Vec<Cell> = page.shown().copied().collect();
        originals(&shown[range.clone()]).for_each(|index| self.cut[index] = true);
        if let [first, .., last] = page.indexes()[range.clone()] {
            // What lawyers deleted earlier does not part the place in two.
            let landmarks = page.0[first..last].iter_mut().filter(|cell| cell.deleted.is_some() && cell.is_landmark());
            landmarks.for_each(|cell| cell.deleted = Some(Hand::Agent));
        }
        page.splice(Hand::Agent, range, new);
    }

    /// A lawyer's keys erase `range` and leave `new` in its place. With `in_order` they erase first and then type, so
    /// that the whole words which they type again stay whose they were. A word that comes out different is overwritten.
    pub fn lawyer_edits(&mut self, page: &mut Page, range: Range<usize>, new: &[char], in_order: bool) {
        let (shown, text): (Vec<Cell>, _) = (page.shown().copied().collect(), page.text());
        originals(&shown[range.clone()]).for_each(|index| self.erased[index] = true);
        let after = [&text[..range.start], new, &text[range.end..]].concat();
        let all_words = [words(&text), words(&after)].concat();
        let between_words = |at: &usize| all_words.iter().all(|word| *at <= word.start || word.end <= *at);
        let same = text[range.clone()].iter().zip(new).take_while(|(old, new)| in_order && old == new).count();
        if same == range.len() && same == new.len() {
            page.indexes()[range].iter().for_each(|&index| page.0[index].retyped = true);
        } else {
            let start = (range.start..=range.start + same).rfind(between_words).unwrap_or(range.start);
            originals(&shown[start..range.end]).for_each(|index| self.overwritten[index] = true);
            page.splice(Hand::Lawyer, start..range.end, &new[start - range.start..]);
        }
        self.note_enclosed(page);
        let altered = page.alterations();
        for place in page.places() {
            if self.is_overwritten(page, &place, &altered) {
                originals(&page.0[place]).for_each(|index| self.overwritten[index] = true);
            }
        }
    }

    /// Deleting the passage around words that the agent cut deletes them too. Lawyers' own text at the cut could be on
    /// either side of them, for all that anyone sees.
    fn note_enclosed(&mut self, page: &Page) {
        let struck = |cell: &Cell| cell.deleted == Some(Hand::Lawyer) && !cell.is_agents();
        for gap in page.0.split(|cell| cell.deleted.is_none()) {
            let Some((first, last)) = gap.iter().position(struck).zip(gap.iter().rposition(struck)) else { continue };
            let own = |index: usize| gap[index].origin == Origin::Written(Hand::Lawyer);
            let enclosed =
                if own(first) && !own(last) { 0..last } else { first..if own(last) { gap.len() } else { last } };
            originals(&gap[enclosed]).for_each(|index| self.overwritten[index] |= !(own(first) && own(last)));
        }
    }

    /// A place is overwritten once lawyers have altered every word that the agent put there and either wrote something
    /// of their own or deleted more than the agent's text. Where it put nothing, they must have deleted both sides.
    fn is_overwritten(&mut self, page: &Page, place: &Range<usize>, altered: &[Alteration]) -> bool {
        let cells = &page.0[place.clone()];
        let agents = || cells.iter().zip(&altered[place.clone()]).filter(|(cell, _)| cell.is_agents());
        let remade = agents().any(|(_, word)| word.erased && word.typed);
        if remade || agents().any(|(cell, _)| cell.deleted == Some(Hand::Lawyer)) {
            originals(cells).for_each(|index| self.disturbed[index] = true);
        }
        if agents()
            .any(|(cell, word)| cell.deleted.is_none() && cell.c.is_alphanumeric() && !word.shortened && !word.typed)
        {
            return false;
        }
        let sides = [place.start.checked_sub(1), Some(place.end)].map(|index| page.0.get(index?));
        let deleted_sides = sides.iter().flatten().filter(|side| side.deleted.is_some()).count();
        let wrote = remade || cells.iter().any(|cell| cell.origin == Origin::Written(Hand::Lawyer));
        let disturbed = originals(cells).any(|index| self.disturbed[index]);
        deleted_sides == sides.iter().flatten().count() || (disturbed && (wrote || deleted_sides > 0))
    }

    /// Whether the original character must be there after a revert.
    pub fn is_owed(&self, index: usize) -> bool {
        !self.erased[index] && !self.overwritten[index]
    }

    /// The page for a text that nobody saw being made: a merge, or the result of a revert. `None` stands for original
    /// text, and the result is `None` unless those characters really are some of the original, in its order.
    pub fn page_of(&self, text: &[(char, Option<Hand>)]) -> Option<Page> {
        let claimed: Vec<char> = text.iter().filter(|(_, hand)| hand.is_none()).map(|(c, _)| *c).collect();
        let mut offsets = self.embed(&claimed)?.into_iter().peekable();
        let gone = |index: usize| Cell {
            deleted: Some(if self.erased[index] && self.overwritten[index] && !self.cut[index] {
                Hand::Lawyer
            } else {
                Hand::Agent
            }),
            ..Cell::new(self.original[index], Origin::Original(index))
        };
        let (mut cells, mut next) = (Vec::new(), 0);
        for &(c, hand) in text {
            let until = offsets.peek().copied().unwrap_or(self.original.len());
            // New text follows what the agent cut, and so stays in that place.
            let after_cut = (next..until).rfind(|&index| self.cut[index]).map_or(next, |index| index + 1);
            let until = if hand.is_some() { after_cut } else { until };
            cells.extend((next..until).map(gone));
            next = until + usize::from(hand.is_none());
            let origin = hand.map_or_else(|| Origin::Original(offsets.next().unwrap_or(until)), Origin::Written);
            cells.push(Cell::new(c, origin));
        }
        cells.extend((next..self.original.len()).map(gone));
        Some(Page(cells))
    }

    /// Which characters of the original `part` is: the reading that lacks the fewest that nobody deleted, then the
    /// fewest that are owed, and then has the fewest gaps, of which as few as possible cut a word.
    fn embed(&self, part: &[char]) -> Option<Vec<usize>> {
        const NEVER: u32 = u32::MAX / 2;
        let original = &self.original;
        let skips = original.len().checked_sub(part.len())?;
        let edge = |at: usize| {
            let cuts =
                at > 0 && original[at - 1].is_alphanumeric() && original.get(at).is_some_and(|c| c.is_alphanumeric());
            2 + u32::from(cuts)
        };
        let lack =
            |at: usize| 1000 * u32::from(self.is_owed(at)) + 50_000 * u32::from(!self.erased[at] && !self.cut[at]);
        // The least cost of the rest, after so many characters taken and skipped, by whether the last was skipped.
        let mut cost = vec![[NEVER; 2]; (part.len() + 1) * (skips + 1)];
        let cell = |taken: usize, skipped: usize| taken * (skips + 1) + skipped;
        let moves = |cost: &[[u32; 2]], taken: usize, skipped: usize, in_gap: bool| {
            let at = taken + skipped;
            let take = (part.get(taken) == Some(&original[at])).then(|| cost[cell(taken + 1, skipped)][0]);
            let skip = (skipped < skips).then(|| cost[cell(taken, skipped + 1)][1] + lack(at));
            let (close, open) = if in_gap { (edge(at), 0) } else { (0, edge(at)) };
            (take.map_or(NEVER, |rest| rest + close), skip.map_or(NEVER, |rest| rest + open))
        };
        cost[cell(part.len(), skips)] = [0; 2];
        for index in (0..cost.len() - 1).rev() {
            cost[index] = [false, true].map(|in_gap| {
                let (take, skip) = moves(&cost, index / (skips + 1), index % (skips + 1), in_gap);
                take.min(skip).min(NEVER)
            });
        }
        if cost[0][0] >= NEVER {
            return None;
        }
        let (mut offsets, mut in_gap) = (Vec::new(), false);
        for at in 0..original.len() {
            let (take, skip) = moves(&cost, offsets.len(), at - offsets.len(), in_gap);
            in_gap = skip < take;
            offsets.extend((!in_gap).then_some(at));
        }
        Some(offsets)
    }
}

pub(crate) fn originals(cells: &[Cell]) -> impl Iterator<Item = usize> {
    cells.iter().filter_map(|cell| if let Origin::Original(index) = cell.origin { Some(index) } else { None })
}
