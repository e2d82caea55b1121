//! Finds an offset from where the last was found. The rules ask for dozens within a few words of each other.

use std::sync::atomic::{AtomicU64, Ordering};

use super::{Cursor, LEAF, Tree};
use crate::{Size, Unit};

const INDEX_BITS: u32 = LEAF.ilog2() + 1;
const NOTHING: u64 = u64::MAX;
/// An offset that is further away is seldom in the same leaf.
const NEAR: u32 = 128;

/// The fragment that was found last, and how many characters are before it. Only a hint, so a clone starts without it.
#[derive(Debug)]
pub(super) struct Sought(AtomicU64);

impl Default for Sought {
    fn default() -> Self {
        Self(NOTHING.into())
    }
}

impl Clone for Sought {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Tree {
    /// As [`Self::descend`].
    pub(super) fn search(&self, offset: u32, unit: Unit) -> (Cursor, Size) {
        let (at, before) = self.near_last(offset).unwrap_or_else(|| self.descend(offset, unit));
        // One number serves for both units.
        if self.size.chars == self.size.utf16 && at.leaf.leading_zeros() > INDEX_BITS {
            let place = at.leaf << INDEX_BITS | at.index;
            self.sought.0.store(u64::from(place) << 32 | u64::from(before.chars), Ordering::Relaxed);
        }
        (at, before)
    }

    #[inline(always)]
    fn near_last(&self, offset: u32) -> Option<(Cursor, Size)> {
        let last = Some(self.sought.0.load(Ordering::Relaxed)).filter(|&last| last != NOTHING)?;
        let (place, mut before) = ((last >> 32) as u32, last as u32);
        let (leaf, mut index) = (place >> INDEX_BITS, place % (1 << INDEX_BITS));
        let fragments = (offset.abs_diff(before) <= NEAR).then(|| self.leaf(leaf))?;
        while offset < before {
            index = index.checked_sub(1)?;
            before -= fragments[index as usize].size().chars;
        }
        loop {
            let end = before + fragments.get(index as usize)?.size().chars;
            if offset < end {
                return Some((Cursor { leaf, index }, Size { chars: before, utf16: before }));
            }
            (index, before) = (index + 1, end);
        }
    }
}
