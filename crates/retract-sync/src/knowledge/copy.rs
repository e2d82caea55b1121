//! What one copy is good for.

use crate::wire::{Quality, Stamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    /// It is being fetched for the first time.
    Arriving,
    Damaged,
    /// A later release wrote to it. It is never loaded, so nothing is added to it or replaced.
    Unreadable,
    /// Whole, but it may be from an old disk, or a copy of such a one.
    Unchecked,
    /// Since this peer's start, it has had all that the others who could hold the document had.
    CaughtUp,
}

impl Condition {
    pub fn is_whole(self) -> bool {
        matches!(self, Self::Unchecked | Self::CaughtUp)
    }
}

/// Only whether the copy is whole is stored. After a start no copy is more than `Unchecked`.
pub(crate) struct CopyState {
    condition: Condition,
    /// What was heard before this says nothing about the copy. `None` stands for when the present ring was made.
    pub(super) doubted: Option<Stamp>,
    /// If it was created here: a time before which nothing of it can have been saved.
    pub(super) made_ms: Option<u64>,
}

impl CopyState {
    pub fn new(condition: Condition) -> Self {
        Self { condition, doubted: None, made_ms: None }
    }

    pub fn condition(&self) -> Condition {
        self.condition
    }

    /// Otherwise it may lack any change, also the one that restricted the document.
    pub fn is_whole(&self) -> bool {
        self.condition.is_whole()
    }

    pub fn is_caught_up(&self) -> bool {
        self.condition == Condition::CaughtUp
    }

    pub fn quality(&self) -> Quality {
        match self.condition {
            Condition::Arriving | Condition::Damaged | Condition::Unreadable => Quality::Partial,
            Condition::Unchecked => Quality::Whole,
            Condition::CaughtUp => Quality::Current,
        }
    }

    /// The copy has turned out to hold less than was thought.
    pub fn fall_to(&mut self, condition: Condition, now: Stamp) {
        *self = Self { doubted: Some(now), ..Self::new(condition) };
    }

    /// Ends its time as an arriving or a damaged copy.
    pub fn complete(&mut self) {
        if !self.is_whole() {
            self.condition = Condition::Unchecked;
        }
    }

    pub fn catch_up(&mut self) {
        if self.is_whole() {
            self.condition = Condition::CaughtUp;
        }
    }

    pub fn note_made_here(&mut self, absent_ms: u64) {
        self.made_ms = Some(absent_ms);
        self.catch_up();
    }

    /// Nobody pushes to a guest, so having caught up as one says nothing about now.
    pub fn stop_being_guest(&mut self) {
        if self.is_caught_up() {
            self.condition = Condition::Unchecked;
        }
    }

    /// The ring made at `old_ring` has been replaced. What was heard under it still counts if the holders are the same.
    pub fn follow_ring(&mut self, old_ring: Stamp, same_homes: bool) {
        self.doubted = same_homes.then(|| self.doubted.unwrap_or(old_ring));
    }
}
