//! One stretch of a document and all that has happened in it, as plain data.

use std::ops::Range;
use std::rc::Rc;

use smallvec::SmallVec;

pub(crate) type CellIx = u32;
pub(crate) type KeyIx = u32;

/// That a key wrote a cell, cut it or mended it.
pub(crate) type Mark = (KeyIx, CellIx);

pub(super) type Span = Range<CellIx>;

/// For each lane with older keys that a version lacks, the first of those.
pub(crate) type Unseen = SmallVec<[(u32, KeyIx); 2]>;

pub(super) fn overlap(one: &Span, other: &Span) -> bool {
    one.start < other.end && other.start < one.end
}

/// From the first cell of some spans to the last.
pub(super) fn hull(spans: impl Iterator<Item = Span>) -> Option<Span> {
    spans.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
}

pub(crate) struct Region {
    /// In the order in which they show, hidden ones too.
    pub cells: Vec<Cell>,
    /// Oldest first, in an order that all replicas agree on.
    pub keys: Vec<Key>,
    pub now: Sight,
    pub memory: super::Memory,
    pub choices: super::choices::Choices,
}

/// One slot.
#[derive(Hash)]
pub(crate) struct Cell {
    pub ch: char,
    /// `None` for the given text, which every key saw.
    pub writer: Option<KeyIx>,
    pub cutters: SmallVec<[KeyIx; 1]>,
    /// The keys that typed it again as it was, each with the cutter that it cancels.
    pub menders: Vec<[KeyIx; 2]>,
    /// A space that only parted two words, until an edit near it had to write it.
    pub is_soft: bool,
    /// It is where moved text starts, ends or arrives.
    pub is_marker: bool,
    /// For a marker, the cut that its move pastes.
    pub pastes: Option<KeyIx>,
}

impl Cell {
    /// A soft space of an earlier release, which shows only if a sight's legacy says so.
    #[inline]
    pub fn is_guard(&self) -> bool {
        self.is_soft && self.writer.is_none()
    }
}

/// One step of an edit: a key, or a whole splice. Or an operation that only turns others.
pub(crate) struct Key {
    pub run: u32,
    /// Each key of a lane saw the earlier ones.
    pub lane: u32,
    pub change: u32,
    /// Its run's step before it, if that was in this region.
    pub follows: Option<KeyIx>,
    pub how: How,
    /// The cells that a long paste has supplied, in order.
    pub supplies: Vec<CellIx>,
    pub saw: Sight,
}

/// What kind of splice a step is. The numbers are those of its effect `Soft`, which typing lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum How {
    Typed = 0,
    /// What differs in an agent's quote or whole text.
    Compared = 8,
    /// What differs in a paste over several sentences.
    Pasted = 12,
    /// The same text in another style of quotation marks, spaces or line ends.
    Restyled = 16,
    /// It writes a marker. That is not stored as a number.
    Moved,
}

impl How {
    pub fn from_number(number: u32) -> Option<Self> {
        [Self::Compared, Self::Pasted, Self::Restyled].into_iter().find(|&how| how as u32 == number)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Standing {
    Absent,
    /// A move has taken the place of this cut or copy.
    Restated,
    /// Its author's Ctrl-Z has taken it back.
    Withdrawn,
    Reverted,
    InEffect,
}

/// A version, as far as this region can tell.
#[derive(Clone)]
pub(crate) struct Sight {
    /// It has the keys before this one, but for those of each lane in `unseen` from the one given there on.
    pub before: KeyIx,
    pub unseen: Unseen,
    /// By key: its standing if it is there, and whether a reviewer has named it other than with its whole run.
    pub standings: Rc<[(Standing, bool)]>,
    /// `None` unless an earlier release has edited the region.
    pub legacy: Option<Rc<crate::released::Legacy>>,
}

impl Sight {
    /// It has all the keys before this one.
    #[inline]
    pub fn floor(&self) -> KeyIx {
        self.unseen.iter().fold(self.before, |floor, it| floor.min(it.1))
    }

    /// Whether both have the same operations that turn others.
    pub fn stands_as(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.standings, &other.standings)
            && self.legacy.as_ref().map(Rc::as_ptr) == other.legacy.as_ref().map(Rc::as_ptr)
    }
}

impl Region {
    /// The version that has only the given text.
    pub fn given(&self) -> Sight {
        Sight { before: 0, legacy: None, ..self.now.clone() }
    }

    /// By key, the first that saw it out of effect, where the present comes after all keys. It is zero if a choice or a claim
    /// names one of its marks. Until then, all its marks act.
    pub fn first_out(&self) -> Vec<Option<KeyIx>> {
        let mut sights = Vec::from_iter(self.keys.iter().map(|key| &key.saw).chain([&self.now]));
        sights.dedup_by(|one, other| one.stands_as(other));
        let first = |key: usize| Some(sights.iter().find(|it| it.standings[key].0 != Standing::InEffect)?.before);
        let mut all = Vec::from_iter((0..self.keys.len()).map(first));
        let claimed = sights.iter().flat_map(|it| &it.legacy).flat_map(|it| &it.claimed);
        claimed.chain(self.choices.droppers.keys()).for_each(|mark| all[mark.0 as usize] = Some(0));
        all
    }

    #[inline]
    pub fn knows(&self, sight: &Sight, key: KeyIx) -> bool {
        let lacks = |&(lane, first): &(u32, KeyIx)| first <= key && self.keys[key as usize].lane == lane;
        key < sight.before && !sight.unseen.iter().any(lacks)
    }

    pub fn saw(&self, later: KeyIx, earlier: KeyIx) -> bool {
        later == earlier || self.knows(&self.key(later).saw, earlier)
    }

    pub fn raced(&self, one: KeyIx, other: KeyIx) -> bool {
        !self.saw(one.max(other), one.min(other))
    }

    #[inline]
    pub fn cell(&self, cell: CellIx) -> &Cell {
        &self.cells[cell as usize]
    }

    #[inline]
    pub fn key(&self, key: KeyIx) -> &Key {
        &self.keys[key as usize]
    }

    pub fn marks(&self, cell: CellIx) -> impl Iterator<Item = Mark> {
        let Cell { writer, cutters, menders, .. } = self.cell(cell);
        cutters.iter().chain(writer).chain(menders.iter().map(|it| &it[0])).map(move |&key| (key, cell))
    }

    pub fn end(&self) -> CellIx {
        self.cells.len() as CellIx
    }

    /// A step that deletes a derived space first writes it, so that cell never shows.
    #[inline]
    pub fn is_spent(&self, (key, cell): Mark) -> bool {
        self.cell(cell).writer == Some(key) && self.cell(cell).cutters.contains(&key)
    }
}
