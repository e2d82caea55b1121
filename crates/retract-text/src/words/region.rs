//! One stretch of a document and all that has happened in it, as plain data.

use std::rc::Rc;

use smallvec::SmallVec;

pub(crate) type CellIx = u32;
pub(crate) type KeyIx = u32;

pub(crate) struct Region {
    /// In the order in which they show, hidden ones too.
    pub cells: Vec<Cell>,
    /// Oldest first, in an order that all replicas agree on.
    pub keys: Vec<Key>,
    pub now: Sight,
}

/// One slot.
pub(crate) struct Cell {
    pub ch: char,
    /// `None` for the given text, which every key saw.
    pub writer: Option<KeyIx>,
    pub cutters: SmallVec<[KeyIx; 1]>,
    /// A space that only parted two words, until an edit beside it had to write it.
    pub is_soft: bool,
}

/// One operation: a key, a whole splice, or one that only turns others.
pub(crate) struct Key {
    pub run: u32,
    /// Each key of a lane saw the earlier ones.
    pub lane: u32,
    pub change: u32,
    /// What its run did directly before, if that was in this region.
    pub follows: Option<KeyIx>,
    /// It is what differs in a paste over several sentences.
    pub is_pasted: bool,
    pub saw: Sight,
}

/// A version, as far as this region can tell.
#[derive(Clone)]
pub(crate) struct Sight {
    /// It has the keys before this one, but for those of each lane in `unseen` from the one given there on.
    pub before: KeyIx,
    pub unseen: SmallVec<[(u32, KeyIx); 2]>,
    /// By key, whether it is taken back or withdrawn there.
    pub out: Rc<[bool]>,
}

impl Region {
    #[inline]
    pub fn knows(&self, sight: &Sight, key: KeyIx) -> bool {
        let lacks = |&(lane, first): &(u32, KeyIx)| first <= key && self.keys[key as usize].lane == lane;
        key < sight.before && !sight.unseen.iter().any(lacks)
    }

    #[inline]
    pub fn cell(&self, cell: CellIx) -> &Cell {
        &self.cells[cell as usize]
    }

    #[inline]
    pub fn key(&self, key: KeyIx) -> &Key {
        &self.keys[key as usize]
    }
}
