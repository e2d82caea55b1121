//! The steps that lead from one text to another, and how to take them.

use std::ops::Range;

/// [`apply`] cuts a text into pieces of about this many bytes, so that a move shifts pieces and not characters.
const PIECE: usize = 4096;

/// Deletes `delete` characters at `at`, and inserts `insert` there. Offsets count Unicode scalar values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Splice {
    pub at: usize,
    pub delete: usize,
    pub insert: String,
}

/// One step of a comparison. Each sees the text as those before it left it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Difference {
    /// Other words, or other punctuation.
    Splice(Splice),
    /// The same text in another style: a quotation mark, the kind or number of spaces, a line end or a blank line.
    Restyle(Splice),
    /// The whole lines at `at` go to `to`, which is outside them. Both are offsets into the text before this move.
    Move { at: usize, len: usize, to: usize },
}

impl Difference {
    /// The same step in a text that begins earlier or later.
    pub(crate) fn with_offsets(self, offset: impl Fn(usize) -> usize) -> Self {
        match self {
            Self::Splice(it) => Self::Splice(Splice { at: offset(it.at), ..it }),
            Self::Restyle(it) => Self::Restyle(Splice { at: offset(it.at), ..it }),
            Self::Move { at, len, to } => Self::Move { at: offset(at), len, to: offset(to) },
        }
    }

    /// Where the character at an offset is after this step, unless it was deleted.
    pub fn follow(&self, at: usize) -> Option<usize> {
        match *self {
            Difference::Splice(ref it) | Difference::Restyle(ref it) if at >= it.at => {
                Some(at.checked_sub(it.delete).filter(|&rest| rest >= it.at)? + it.insert.chars().count())
            }
            Difference::Move { at: from, len, to } if (from..from + len).contains(&at) => {
                Some(at - from + if to > from { to - len } else { to })
            }
            Difference::Move { at: from, len, to } if (to..from).contains(&at) => Some(at + len),
            Difference::Move { at: from, len, to } if (from..to).contains(&at) => Some(at - len),
            _ => Some(at),
        }
    }
}

/// What [`apply`] takes: a [`Splice`] or a [`Difference`].
pub trait Step {
    #[doc(hidden)]
    fn take<'a>(&'a self, text: &mut Pieces<'a>);
}

impl Step for Splice {
    fn take<'a>(&'a self, text: &mut Pieces<'a>) {
        text.cut(self.at..self.at + self.delete);
        text.push((&self.insert, self.insert.chars().count()));
    }
}

impl Step for Difference {
    fn take<'a>(&'a self, text: &mut Pieces<'a>) {
        match *self {
            Self::Splice(ref splice) | Self::Restyle(ref splice) => splice.take(text),
            Self::Move { at, len, to } => {
                let moved = text.cut(at..at + len);
                text.seek(if to > at { to - len } else { to });
                moved.into_iter().for_each(|piece| text.push(piece));
            }
        }
    }
}

/// The text after steps that this crate made for it. Splices in document order cost one pass in all.
pub fn apply<S: Step>(text: &str, steps: &[S]) -> String {
    let (mut pieces, mut rest) = (Pieces { before: Vec::new(), at: 0, after: Vec::new() }, text);
    while !rest.is_empty() {
        let piece;
        (rest, piece) = rest.split_at(rest.floor_char_boundary(rest.len().saturating_sub(PIECE)));
        pieces.after.push((piece, piece.chars().count()));
    }
    steps.iter().for_each(|step| step.take(&mut pieces));
    pieces.before.iter().chain(pieces.after.iter().rev()).map(|piece| piece.0).collect()
}

/// Some text, and its length in characters.
type Piece<'a> = (&'a str, usize);

/// A text as two stacks of pieces, whose tops meet at the offset `at`.
pub struct Pieces<'a> {
    before: Vec<Piece<'a>>,
    at: usize,
    after: Vec<Piece<'a>>,
}

impl<'a> Pieces<'a> {
    fn push(&mut self, piece: Piece<'a>) {
        self.at += piece.1;
        self.before.push(piece);
    }

    fn seek(&mut self, to: usize) {
        while self.at > to
            && let Some(piece) = self.before.pop()
        {
            self.at -= piece.1;
            self.after.push(piece);
        }
        while self.at < to
            && let Some((text, len)) = self.after.pop()
        {
            let wanted = len.min(to - self.at);
            let inside = (wanted < len).then(|| text.char_indices().nth(wanted)).flatten();
            let (first, rest) = text.split_at(inside.map_or(text.len(), |(byte, _)| byte));
            self.after.extend(inside.map(|_| (rest, len - wanted)));
            self.push((first, wanted));
        }
    }

    fn cut(&mut self, range: Range<usize>) -> Vec<Piece<'a>> {
        self.seek(range.start);
        let (kept, at) = (self.before.len(), self.at);
        self.seek(range.end);
        self.at = at;
        self.before.split_off(kept)
    }
}
