//! One stretch of a document and all that has happened in it, as plain data.

use std::rc::Rc;

use smallvec::SmallVec;

pub(crate) type CellIx = u32;
pub(crate) type KeyIx = u32;

/// That a key wrote a cell, cut it or mended it.
pub(crate) type Mark = (KeyIx, CellIx);

pub(crate) struct Region {
    /// In the order in which they show, hidden ones too.
    pub cells: Vec<Cell>,
    /// Oldest first, in an order that all replicas agree on.
    pub keys: Vec<Key>,
    pub now: Sight,
    pub choices: super::choices::Choices,
}

/// One slot.
pub(crate) struct Cell {
    pub ch: char,
    /// `None` for the given text, which every key saw.
    pub writer: Option<KeyIx>,
    pub cutters: SmallVec<[KeyIx; 1]>,
    /// The keys that typed it again as it was, each with the cutter that it cancels.
    pub menders: Vec<[KeyIx; 2]>,
    /// A space that only parted two words, until an edit near it had to write it.
    pub is_soft: bool,
    /// The slot before it was left out, since the given text had lost that already.
    pub follows_gap: bool,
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
}

impl How {
    pub fn from_number(number: u32) -> Option<Self> {
        [Self::Compared, Self::Pasted, Self::Restyled].into_iter().find(|&how| how as u32 == number)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    pub unseen: SmallVec<[(u32, KeyIx); 2]>,
    /// By key: its standing if it is there, and whether a reviewer has named it other than with its whole run.
    pub standings: Rc<[(Standing, bool)]>,
    /// `None` unless an earlier release has edited the region.
    pub legacy: Option<Rc<crate::released::Legacy>>,
}

impl Region {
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
