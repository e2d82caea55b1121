//! The queue of a walk back through the graph.

use std::collections::BinaryHeap;

use smallvec::SmallVec;

use crate::local::Lv;

const QUEUED: u64 = 1;
const SHARED: u64 = 2;

/// Hands out changes newest first, each once, with whether it was ever added as *shared*.
///
/// Where many writers lag, each change is the parent of dozens. So a repeat costs a look at two bits, not a place in
/// the heap.
pub(super) struct Walk {
    heap: BinaryHeap<Lv>,
    /// Two bits for each operation, counting back from `len`, as far back as the walk has reached.
    marks: SmallVec<[u64; 16]>,
    len: Lv,
    /// How many that are waiting are not shared.
    pub unshared: usize,
}

impl Walk {
    /// For changes before `len`.
    pub fn new(len: Lv) -> Self {
        Self { heap: BinaryHeap::new(), marks: SmallVec::new(), len, unshared: 0 }
    }

    /// None of them may have been handed out yet.
    #[inline]
    pub fn add<'a>(&mut self, changes: impl IntoIterator<Item = &'a Lv>, shared: bool) {
        let wanted = if shared { QUEUED | SHARED } else { QUEUED };
        for &lv in changes {
            let (word, shift) = self.place(lv);
            if word >= self.marks.len() {
                self.marks.resize(word + 1, 0);
            }
            let known = self.marks[word] >> shift & (QUEUED | SHARED);
            if known & wanted == wanted {
                continue;
            }
            self.marks[word] |= wanted << shift;
            if known == 0 {
                self.heap.push(lv);
                self.unshared += usize::from(!shared);
            } else {
                self.unshared -= 1;
            }
        }
    }

    /// The newest, unless it is older than `floor`.
    #[inline]
    pub fn next_from(&mut self, floor: Lv) -> Option<(Lv, bool)> {
        let lv = self.heap.peek().copied().filter(|&lv| lv >= floor)?;
        self.heap.pop();
        let shared = self.is_shared(lv);
        self.unshared -= usize::from(!shared);
        Some((lv, shared))
    }

    /// Those that are waiting and are shared, or are not, in no order.
    pub fn waiting(&self, shared: bool) -> impl Iterator<Item = Lv> {
        self.heap.iter().copied().filter(move |&lv| self.is_shared(lv) == shared)
    }

    #[inline]
    fn is_shared(&self, lv: Lv) -> bool {
        let (word, shift) = self.place(lv);
        self.marks[word] >> shift & SHARED != 0
    }

    /// Drops those from `floor` on.
    #[inline]
    pub fn skip_from(&mut self, floor: Lv) {
        while self.next_from(floor).is_some() {}
    }

    #[inline]
    fn place(&self, lv: Lv) -> (usize, u32) {
        let back = self.len - 1 - lv;
        (back as usize / 32, back % 32 * 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_comes_once_and_stops_counting_as_soon_as_it_is_shared() {
        let mut walk = Walk::new(1_000);
        walk.add(&[7, 999, 7, 500], false);
        assert_eq!(walk.unshared, 3);
        walk.add(&[7, 600, 7], true);
        walk.add(&[600], false);
        assert_eq!(walk.unshared, 2);
        let all: Vec<_> = std::iter::from_fn(|| walk.next_from(0)).collect();
        assert_eq!((all, walk.unshared), (vec![(999, false), (600, true), (500, false), (7, true)], 0));
    }
}
