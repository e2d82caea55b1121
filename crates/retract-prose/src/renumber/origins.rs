//! Where the characters of a text are after some steps.

use std::ops::Range;

use crate::Difference;

#[derive(Clone, Copy)]
struct Piece {
    /// `None` for new text.
    was: Option<usize>,
    len: usize,
    is_moved: bool,
}

pub struct Origins {
    /// What is left of the old text, in its old order, each with where it is now and whether it was moved.
    kept: Vec<(Range<usize>, usize, bool)>,
    new: Vec<Range<usize>>,
}

/// The index of the piece that begins at an offset, once it has been cut there.
fn cut(pieces: &mut Vec<Piece>, mut at: usize) -> usize {
    let mut index = 0;
    while at >= pieces[index].len {
        at -= pieces[index].len;
        index += 1;
    }
    if at > 0 {
        let whole = pieces[index];
        pieces[index].len = at;
        pieces.insert(index + 1, Piece { was: whole.was.map(|was| was + at), len: whole.len - at, ..whole });
    }
    index + usize::from(at > 0)
}

impl Origins {
    pub fn new(steps: &[Difference]) -> Self {
        let mut pieces = vec![Piece { was: Some(0), len: usize::MAX / 2, is_moved: false }];
        for step in steps {
            match *step {
                Difference::Splice(ref it) | Difference::Restyle(ref it) => {
                    let [start, end] = [it.at, it.at + it.delete].map(|at| cut(&mut pieces, at));
                    pieces.splice(start..end, [Piece { was: None, len: it.insert.chars().count(), is_moved: false }]);
                }
                Difference::Move { at, len, to } => {
                    let ends = if to <= at { [to, at, at + len] } else { [at, at + len, to] };
                    let [first, middle, last] = ends.map(|at| cut(&mut pieces, at));
                    pieces[if to <= at { middle..last } else { first..middle }]
                        .iter_mut()
                        .for_each(|it| it.is_moved = true);
                    pieces[first..last].rotate_left(middle - first);
                }
            }
        }
        let (mut origins, mut at) = (Self { kept: Vec::new(), new: Vec::new() }, 0);
        for Piece { was, len, is_moved } in pieces {
            match was {
                Some(was) => origins.kept.push((was..was + len, at, is_moved)),
                None => origins.new.push(at..at + len),
            }
            at += len;
        }
        origins.kept.sort_by_key(|(was, ..)| was.start);
        origins
    }

    /// Where the first that is left of some old characters is now, and whether it was moved.
    pub fn survivor(&self, old: Range<usize>) -> Option<(usize, bool)> {
        let (was, now, is_moved) = self.kept.get(self.kept.partition_point(|(was, ..)| was.end <= old.start))?;
        (was.start < old.end).then(|| (now + old.start.saturating_sub(was.start), *is_moved))
    }

    pub fn is_new(&self, at: usize) -> bool {
        self.new.get(self.new.partition_point(|new| new.end <= at)).is_some_and(|new| new.start <= at)
    }
}
