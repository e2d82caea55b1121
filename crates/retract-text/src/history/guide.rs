//! Finds a place in a long, growing list with rising keys in about two steps, by a table of where each stretch of keys starts.

use std::sync::{Arc, OnceLock};

use crate::finger::Finger;

/// A list up to this long is searched without a table.
const SHORT: usize = if cfg!(test) { 2 } else { 16 };

/// The table is made when it is first needed, and again when the list has grown by a quarter. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Guide(OnceLock<Arc<Table>>, Finger);

#[derive(Debug)]
struct Table {
    /// How long the list was.
    len: usize,
    first_key: u32,
    /// A stretch has two to this power of keys, so that there are no more stretches than items.
    shift: u32,
    /// For each stretch, the last item whose key is at most its first.
    starts: Box<[u32]>,
}

impl Table {
    #[cold]
    fn of<T>(items: &[T], key: impl Fn(&T) -> u32) -> Arc<Self> {
        let (first_key, len, mut index) = (key(&items[0]), items.len(), 0);
        let span = key(&items[len - 1]) - first_key;
        let shift = (span / len as u32).checked_ilog2().map_or(0, |bits| bits + 1);
        let start = |stretch: u32| {
            index += items[index + 1..].iter().take_while(|it| key(it) <= first_key + (stretch << shift)).count();
            index as u32
        };
        Arc::new(Self { len, first_key, shift, starts: (0..=span >> shift).map(start).collect() })
    }
}

/// The last item of the leading ones that pass a test, which the first does. Gallops back from the end, since recent
/// changes are asked for most.
#[inline]
fn last_where<T>(items: &[T], passes: impl Fn(&T) -> bool) -> usize {
    let (mut high, mut step) = (items.len(), 1);
    loop {
        let low = high.saturating_sub(step);
        if low == 0 || passes(&items[low]) {
            return low + items[low + 1..high].partition_point(passes);
        }
        (high, step) = (low, step * 4);
    }
}

impl Guide {
    /// The last item whose key is at most `number`, as the first one's is. Most look-ups want what the one before found.
    #[inline(always)]
    pub fn find<T>(&self, items: &[T], key: impl Fn(&T) -> u32, number: u32) -> usize {
        let known = self.1.get();
        let (here, next) = (items.get(known), items.get(known + 1));
        if here.is_some_and(|it| key(it) <= number) && next.is_none_or(|it| number < key(it)) {
            return known;
        }
        self.1.set(self.search(items, key, number))
    }

    #[inline(never)]
    fn search<T>(&self, items: &[T], key: impl Fn(&T) -> u32, number: u32) -> usize {
        let (passes, last, known) = (|item: &T| key(item) <= number, items.len() - 1, self.1.get());
        if passes(&items[last]) {
            return last;
        }
        for near in [known.wrapping_sub(1), known + 1] {
            if near < last && passes(&items[near]) && !passes(&items[near + 1]) {
                return near;
            }
        }
        let (low, high) = if last < SHORT {
            (0, last)
        } else {
            let table = self.0.get_or_init(|| Table::of(items, &key));
            let stretch = ((number - table.first_key) >> table.shift) as usize;
            let Some(&[low, high]) = table.starts.get(stretch..stretch + 2) else { return last_where(items, passes) };
            (low as usize, high as usize)
        };
        low + items[low + 1..=high].partition_point(passes)
    }

    #[inline(always)]
    pub fn note_length(&mut self, len: usize) {
        if self.0.get().is_some_and(|table| len > table.len + table.len / 4) {
            self.0.take();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_what_a_plain_search_does_while_the_list_grows_unevenly() {
        for seed in 0..50 {
            let (mut rng, mut guide) = (fastrand::Rng::with_seed(seed), Guide::default());
            let mut keys = vec![rng.u32(..9)];
            for _ in 0..200 {
                let most = [1, 2, 9, 5_000][rng.usize(..=seed as usize % 4)];
                keys.push(keys[keys.len() - 1] + rng.u32(..most));
                guide.note_length(keys.len());
                let number = keys[rng.usize(..keys.len())] + rng.u32(..3);
                let expected = keys.partition_point(|&key| key <= number) - 1;
                assert_eq!(guide.find(&keys, |&key| key, number), expected, "seed {seed}");
            }
        }
    }
}
