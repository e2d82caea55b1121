//! Tells in one step which of some consecutive ranges holds a number, by a bit for the start of each.

use ecow::EcoVec;

use crate::snug::Snug;

#[derive(Clone, Copy, Debug, Default)]
#[repr(Rust, packed(4))]
struct Word {
    bits: u64,
    /// How many ranges start in earlier words.
    before: u32,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Starts {
    earlier: EcoVec<Word>,
    /// The one with the start of the last range. Most look-ups end in it.
    last: Word,
}

impl Starts {
    /// Begins another range, after all the others. The first begins at zero.
    #[inline]
    pub fn push(&mut self, start: u32) {
        while self.earlier.len() < start as usize / 64 {
            let next = Word { bits: 0, before: self.last.before + self.last.bits.count_ones() };
            self.earlier.push_snug(std::mem::replace(&mut self.last, next));
        }
        self.last.bits |= 1 << (start % 64);
    }

    #[inline(always)]
    pub fn holding(&self, number: u32) -> usize {
        let word = number as usize / 64;
        let Word { bits, before } = *self.earlier.get(word).unwrap_or(&self.last);
        let later = if word > self.earlier.len() { 0 } else { 63 - number % 64 };
        (before + (bits << later).count_ones()) as usize - 1
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.earlier[..])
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
