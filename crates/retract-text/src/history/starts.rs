//! Tells in one step which of some consecutive ranges holds a number, by a bit for the start of each.

use crate::snug::Snug;

#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(4))]
struct Word {
    bits: u64,
    /// How many ranges start in earlier words.
    before: u32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Starts {
    /// Up to the start of the last range.
    words: Vec<Word>,
    count: u32,
}

impl Starts {
    /// Begins another range, after all the others. The first begins at zero.
    #[inline]
    pub fn push(&mut self, start: u32) {
        let word = start as usize / 64;
        if word >= self.words.len() {
            self.words.make_room(word + 1 - self.words.len());
            self.words.resize(word + 1, Word { bits: 0, before: self.count });
        }
        self.words[word].bits |= 1 << (start % 64);
        self.count += 1;
    }

    #[inline]
    pub fn holding(&self, number: u32) -> usize {
        let up_to = |&Word { bits, before }| before + (bits << (63 - number % 64)).count_ones();
        self.words.get(number as usize / 64).map_or(self.count, up_to) as usize - 1
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_what_a_plain_search_does() {
        let (mut rng, mut starts, mut plain, mut next) = (fastrand::Rng::with_seed(1), Starts::default(), vec![], 0);
        for _ in 0..2_000 {
            starts.push(next);
            plain.push(next);
            let longest = [1, 5, 300][rng.usize(..3)];
            next += rng.u32(1..=longest);
            for number in [next - 1, rng.u32(..next)] {
                assert_eq!(starts.holding(number), plain.partition_point(|&start| start <= number) - 1);
            }
        }
    }
}
