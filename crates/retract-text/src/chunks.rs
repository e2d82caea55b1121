//! Lists that grow with a history. A copy shares all but their ends, and growing never moves more than an end.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use crate::snug::Snug;

const ITEMS: usize = if cfg!(test) { 4 } else { 512 };
/// So many bits of a row's place say where in its chunk it starts.
const OFFSET_BITS: u32 = if cfg!(test) { 3 } else { 12 };

#[derive(Clone, Debug)]
pub(crate) struct Chunks<T> {
    full: Vec<Arc<[T; ITEMS]>>,
    /// Up to two chunks' worth, since the newest items are the ones that still change.
    end: Vec<T>,
}

impl<T> Default for Chunks<T> {
    fn default() -> Self {
        Self { full: Vec::new(), end: Vec::new() }
    }
}

impl<T: Copy> Chunks<T> {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.full.len() * ITEMS + self.end.len()
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<&T> {
        match index.checked_sub(self.full.len() * ITEMS) {
            Some(index) => self.end.get(index),
            None => Some(&self.full[index / ITEMS][index % ITEMS]),
        }
    }

    #[inline(always)]
    pub fn last(&self) -> Option<&T> {
        self.end.last()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + ExactSizeIterator {
        self.iter_from(0)
    }

    pub fn iter_from(&self, first: usize) -> impl DoubleEndedIterator<Item = &T> + ExactSizeIterator {
        (first..self.len()).map(|index| &self[index])
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        if self.end.len() == 2 * ITEMS {
            self.fill_chunk();
        }
        self.end.push_snug(item);
    }

    #[cold]
    fn fill_chunk(&mut self) {
        self.full.push(Arc::new(*self.end.first_chunk().expect("the end is longer")));
        self.end.drain(..ITEMS);
    }

    pub fn reserve_loaded(&mut self, count: usize) {
        self.end.reserve_loaded(count.min(2 * ITEMS));
    }
}

impl<T: Copy> Index<usize> for Chunks<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: usize) -> &T {
        self.get(index).expect("the list has that item")
    }
}

impl<T: Copy> IndexMut<usize> for Chunks<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut T {
        match index.checked_sub(self.full.len() * ITEMS) {
            Some(index) => &mut self.end[index],
            None => &mut Arc::make_mut(&mut self.full[index / ITEMS])[index % ITEMS],
        }
    }
}

/// Sorted rows of numbers, each after its length and within one chunk.
#[derive(Clone, Debug, Default)]
pub(crate) struct Rows {
    full: Vec<Arc<[u32]>>,
    end: Vec<u32>,
    /// The place of the last row.
    last: Option<u32>,
    numbers: usize,
}

impl Rows {
    #[inline]
    pub fn get(&self, place: u32) -> &[u32] {
        let chunk = self.full.get((place >> OFFSET_BITS) as usize).map_or(&self.end[..], |chunk| chunk);
        let start = place as usize % (1 << OFFSET_BITS);
        &chunk[start + 1..][..chunk[start] as usize]
    }

    /// Sorts a row, and gives its place. That of the last row, if the two are equal.
    pub fn store(&mut self, row: &[u32]) -> u32 {
        if self.end.len() >> OFFSET_BITS > 0 {
            self.full.push(self.end[..].into());
            self.end.clear();
        }
        let start = self.end.len();
        self.end.make_room(1 + row.len());
        self.end.push(row.len() as u32);
        self.end.extend_from_slice(row);
        self.end[start + 1..].sort_unstable();
        if let Some(last) = self.last.filter(|&last| *self.get(last) == self.end[start + 1..]) {
            self.end.truncate(start);
            return last;
        }
        self.numbers += 1 + row.len();
        *self.last.insert((self.full.len() << OFFSET_BITS | start) as u32)
    }

    #[inline(always)]
    pub fn last_number(&self) -> Option<u32> {
        self.end.last().copied()
    }

    pub fn memory_bytes(&self) -> usize {
        self.numbers * size_of::<u32>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_read_as_plain_lists_whatever_happens_to_their_original() {
        let (mut rng, mut own, mut plain, mut copies) =
            (fastrand::Rng::with_seed(1), Chunks::default(), Vec::new(), Vec::new());
        for item in 0..200 {
            own.push(item);
            plain.push(item);
            let (index, other) = (rng.usize(..plain.len()), rng.u32(..));
            (own[index], plain[index]) = (other, other);
            copies.push((own.clone(), plain.clone()));
        }
        for (copy, plain) in copies {
            assert!(copy.iter().eq(&plain) && copy.last() == plain.last() && copy.get(plain.len()).is_none());
        }
    }

    #[test]
    fn rows_of_any_length_read_back_sorted_and_a_repeated_one_takes_no_room() {
        let (mut rng, mut rows, mut stored) = (fastrand::Rng::with_seed(1), Rows::default(), Vec::new());
        for _ in 0..200 {
            let mut row = Vec::from_iter((0..rng.usize(..20)).map(|_| rng.u32(..)));
            let (place, bytes) = (rows.store(&row), rows.memory_bytes());
            row.sort_unstable();
            assert_eq!((rows.store(&row), rows.memory_bytes()), (place, bytes));
            stored.push((place, row));
        }
        assert!(stored.iter().all(|(place, row)| rows.get(*place) == row));
    }
}
