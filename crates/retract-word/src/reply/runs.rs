//! A value for each character, which takes memory only where it changes.

use std::ops::Index;

/// Each value with the first offset that has it, the last first. Earlier offsets than any have `unset`.
#[derive(Default)]
pub struct Runs<T> {
    starts: Vec<(usize, T)>,
    unset: T,
}

impl<T: Copy + PartialEq> Runs<T> {
    /// `at` is no later than the last that was set. Those between the two stay unset.
    pub fn set(&mut self, at: usize, value: T) {
        match self.starts.last_mut() {
            Some((start, _)) if *start <= at + 1 => *start = at + 1,
            _ => self.starts.push((at + 1, self.unset)),
        }
        match self.starts.last_mut() {
            Some((start, own)) if *own == value => *start = at,
            _ => self.starts.push((at, value)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }
}

impl<T> Index<usize> for Runs<T> {
    type Output = T;

    fn index(&self, at: usize) -> &T {
        self.starts.get(self.starts.partition_point(|(start, _)| *start > at)).map_or(&self.unset, |(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_reads_as_a_vector_would() {
        for plan in 0..9_usize.pow(5) {
            let (mut runs, mut plain, mut at) = (Runs::default(), [0; 12], 10);
            for step in (0..5).map(|digit| plan / 9_usize.pow(digit) % 9) {
                at -= step / 3;
                runs.set(at, step % 3);
                plain[at] = step % 3;
            }
            assert_eq!(std::array::from_fn(|at| runs[at]), plain, "{plan}");
        }
    }
}
