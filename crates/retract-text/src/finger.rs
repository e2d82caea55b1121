//! Searches a sorted list from where the last search ended, since the next is usually about a neighbour.

use std::sync::atomic::{AtomicU32, Ordering};

/// Only a hint, so a clone starts without it.
#[derive(Debug, Default)]
pub(crate) struct Finger(AtomicU32);

impl Clone for Finger {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Finger {
    #[inline(always)]
    pub fn get(&self) -> usize {
        self.0.load(Ordering::Relaxed) as usize
    }

    #[inline(always)]
    pub fn set(&self, index: usize) -> usize {
        self.0.store(index as u32, Ordering::Relaxed);
        index
    }

    /// As [`slice::partition_point`].
    #[inline(always)]
    pub fn partition_point<T>(&self, items: &[T], passed: impl Fn(&T) -> bool) -> usize {
        let last = self.get().min(items.len());
        if items.get(last).is_none_or(|it| !passed(it)) && items[..last].last().is_none_or(&passed) {
            return last;
        }
        self.set(Self::search(items, last, passed))
    }

    #[inline(never)]
    fn search<T>(items: &[T], last: usize, passed: impl Fn(&T) -> bool) -> usize {
        const NEAR: usize = 4;
        if items.get(last).is_some_and(&passed) {
            let near = items[last + 1..].iter().take(NEAR).position(|item| !passed(item));
            near.map_or_else(|| items.partition_point(&passed), |steps| last + 1 + steps)
        } else {
            let near = items[..last].iter().rev().take(NEAR).position(&passed);
            near.map_or_else(|| items[..last].partition_point(&passed), |steps| last - steps)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_what_a_plain_search_does_wherever_the_last_one_ended() {
        let (finger, mut rng) = (Finger::default(), fastrand::Rng::with_seed(1));
        for _ in 0..2_000 {
            let (items, bound) = ((0..rng.usize(..20)).collect::<Vec<_>>(), rng.usize(..22));
            assert_eq!(finger.partition_point(&items, |&item| item < bound), bound.min(items.len()));
        }
    }
}
