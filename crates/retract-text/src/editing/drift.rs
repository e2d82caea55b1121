//! A request's offsets count in the text that its earlier steps spell out. Once one has left another, they are carried over.

use std::ops::Range;

/// Which of the two texts have a stretch: the one that was spelt out, and the one that shows.
type Sides = [bool; 2];

const SPELT: usize = 0;
const SHOWN: usize = 1;

/// The two texts as stretches, in the request's unit. The last goes on for ever.
pub(super) struct Drift(Vec<(usize, Sides)>);

impl Drift {
    pub fn new() -> Self {
        Self(vec![(usize::MAX / 2, [true; 2])])
    }

    /// The index of the stretch that starts at an offset of one text, which is split off if need be.
    fn split(&mut self, side: usize, mut offset: usize) -> usize {
        let mut index = 0;
        while offset > 0 {
            let (len, sides) = self.0[index];
            if sides[side] && offset < len {
                self.0.splice(index..=index, [(offset, sides), (len - offset, sides)]);
            }
            (offset, index) = (offset - if sides[side] { len.min(offset) } else { 0 }, index + 1);
        }
        index
    }

    fn shown_before(&self, index: usize) -> usize {
        self.0[..index].iter().filter(|it| it.1[SHOWN]).map(|it| it.0).sum()
    }

    fn tidy(&mut self) {
        self.0.retain(|it| it.0 > 0 && it.1 != [false; 2]);
        self.0 = self.0.chunk_by(|a, b| a.1 == b.1).map(|all| (all.iter().map(|it| it.0).sum(), all[0].1)).collect();
    }

    /// Notes that a range of what showed has gone unasked, and that so much has come in its place.
    pub fn slip(&mut self, gone: Range<usize>, come: usize) {
        let [start, end] = [gone.start, gone.end].map(|at| self.split(SHOWN, at));
        self.0[start..end].iter_mut().for_each(|it| it.1[SHOWN] = false);
        self.0.insert(start, (come, [false, true]));
        self.tidy();
    }

    /// The ranges that a splice deletes, from right to left. Its text goes into the last. What its author has not seen stays.
    pub fn splice(&mut self, cut: Range<usize>, inserted: usize) -> Vec<Range<usize>> {
        let [start, end] = [cut.start, cut.end].map(|at| self.split(SPELT, at));
        let mut ranges = Vec::new();
        for index in (start..end).rev() {
            let (at, (len, sides)) = (self.shown_before(index), self.0[index]);
            ranges.extend((sides == [true; 2]).then_some(at..at + len));
            self.0[index].1 = [false, !sides[SPELT]];
        }
        let at = self.shown_before(start);
        ranges.extend(ranges.last().is_none_or(|it| it.start != at).then_some(at..at));
        self.0.insert(start, (inserted, [true; 2]));
        self.tidy();
        ranges
    }

    /// The start, the end and the destination of a move.
    pub fn carry(&mut self, offsets: [usize; 3]) -> [usize; 3] {
        offsets.iter().for_each(|&at| _ = self.split(SPELT, at));
        let indices @ [start, end, to] = offsets.map(|at| self.split(SPELT, at));
        let shown = indices.map(|index| self.shown_before(index));
        self.0[to.min(start)..end].rotate_right(end - start);
        self.0[start..to.max(end)].rotate_left(end - start);
        self.tidy();
        shown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_does_the_same_to_what_both_texts_have_and_spares_the_rest() {
        for seed in 0..500 {
            let (mut rng, mut drift, mut fresh) = (fastrand::Rng::with_seed(seed), Drift::new(), 20..);
            let ([mut spelt, mut shown], mut unseen) = ([(); 2].map(|()| Vec::from_iter(0..20)), Vec::<i32>::new());
            for _ in 0..12 {
                let (kind, new) = (rng.u8(..3), Vec::from_iter(fresh.by_ref().take(rng.usize(..4))));
                let len = if kind == 0 { shown.len() } else { spelt.len() };
                let (start, to) = (rng.usize(..=len), rng.usize(..=len));
                let range = start..len.min(start + rng.usize(..5));
                if kind == 0 {
                    drift.slip(range.clone(), new.len());
                    unseen.extend(&new);
                    shown.splice(range, new);
                } else if kind == 1 {
                    let gone = Vec::from_iter(spelt.splice(range.clone(), new.clone()));
                    let cuts = drift.splice(range, new.len());
                    cuts.iter().for_each(|cut| assert!(shown.drain(cut.clone()).all(|it| gone.contains(&it))));
                    let at = cuts[cuts.len() - 1].start;
                    shown.splice(at..at, new);
                    assert!(!shown.iter().any(|it| gone.contains(it)), "seed {seed}");
                } else {
                    let asked = [range.start, range.end, to];
                    for (text, [start, end, to]) in [(&mut shown, drift.carry(asked)), (&mut spelt, asked)] {
                        text[to.min(start)..end].rotate_right(end - start);
                        text[start..to.max(end)].rotate_left(end - start);
                    }
                }
                let common =
                    |one: &[i32], other: &[i32]| Vec::from_iter(one.iter().copied().filter(|it| other.contains(it)));
                assert_eq!(common(&spelt, &shown), common(&shown, &spelt), "seed {seed}");
                assert!(shown.iter().all(|it| spelt.contains(it) || unseen.contains(it)), "seed {seed}");
            }
        }
    }
}
