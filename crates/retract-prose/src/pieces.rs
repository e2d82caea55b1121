//! The stretches in which a folded text and its original differ. Every character of a text may be one, so most take
//! three bytes.

use std::ops::Range;

/// The most pieces that a look-up reads one by one.
const RUN: usize = 16;

/// A stretch of the folded text, and the stretch of the original that it stands for.
#[derive(Clone, Default)]
pub(crate) struct Piece {
    pub own: Range<usize>,
    pub original: Range<usize>,
}

/// A piece in full, and the index of the first step after it.
struct Anchor([u32; 5]);

impl Anchor {
    fn piece(&self) -> Piece {
        let [start, end, from, to, _] = self.0.map(|it| it as usize);
        Piece { own: start..end, original: from..to }
    }

    fn step(&self) -> usize {
        self.0[4] as usize
    }
}

#[derive(Default)]
pub(crate) struct Pieces {
    anchors: Vec<Anchor>,
    /// A piece as its distance from the one before, which is the same in both texts, and its two lengths.
    steps: Vec<[u8; 3]>,
    end: usize,
}

impl Pieces {
    pub fn push(&mut self, Piece { own, original }: Piece) {
        let gap = own.start - std::mem::replace(&mut self.end, own.end);
        let has_room = self.anchors.last().is_some_and(|anchor| self.steps.len() - anchor.step() < RUN);
        match [gap, own.len(), original.len()].map(u8::try_from) {
            [Ok(gap), Ok(own), Ok(original)] if has_room => self.steps.push([gap, own, original]),
            _ => {
                let fields = [own.start, own.end, original.start, original.end, self.steps.len()];
                self.anchors.push(Anchor(fields.map(|it| it as u32)));
            }
        }
    }

    /// The last piece that `is_passed`, or an empty one at the start, and the piece after it.
    pub fn around(&self, is_passed: impl Fn(&Piece) -> bool) -> (Piece, Option<Piece>) {
        let (passed, ahead) = self.anchors.split_at(self.anchors.partition_point(|it| is_passed(&it.piece())));
        let mut last = passed.last().map(Anchor::piece).unwrap_or_default();
        let steps = passed.last().map_or(0, Anchor::step)..ahead.first().map_or(self.steps.len(), Anchor::step);
        for [gap, own, original] in self.steps[steps].iter().map(|step| step.map(usize::from)) {
            let (start, from) = (last.own.end + gap, last.original.end + gap);
            let next = Piece { own: start..start + own, original: from..from + original };
            if !is_passed(&next) {
                return (last, Some(next));
            }
            last = next;
        }
        (last, ahead.first().map(Anchor::piece))
    }
}

#[test]
fn pieces_of_any_size_are_found_again_and_small_ones_take_little_room() {
    let (mut random, mut pieces, mut all) = (fastrand::Rng::with_seed(1), Pieces::default(), vec![Piece::default()]);
    for _ in 0..5_000 {
        let [gap, own, original] = [(); 3].map(|()| if random.u8(..) == 0 { 300 } else { random.usize(..9) });
        let (start, from) = all.last().map(|last| (last.own.end + gap, last.original.end + gap)).unwrap();
        all.push(Piece { own: start..start + own, original: from..from + original + 1 });
        pieces.push(all[all.len() - 1].clone());
    }
    for (index, piece) in all.iter().enumerate() {
        let (last, next) = pieces.around(|it| it.original.end <= piece.original.end);
        assert_eq!((&last.own, &last.original), (&piece.own, &piece.original));
        assert_eq!(next.map(|it| it.own), all.get(index + 1).map(|it| it.own.clone()));
    }
    assert!(size_of_val(&pieces.anchors[..]) + size_of_val(&pieces.steps[..]) < 5 * all.len());
}
