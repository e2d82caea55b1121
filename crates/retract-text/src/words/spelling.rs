//! What a word is. That is part of the replicated rule.

use std::ops::Range;

use retract_prose::{is_letter, is_line_end, joins};
use smallvec::SmallVec;

use super::region::{CellIx, Region};

/// A value, or one other character. Two are the same word if they have the same cells, and they sort by those.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Word {
    pub cells: SmallVec<[CellIx; 10]>,
    pub is_value: bool,
    pub is_stop: bool,
    pub is_picture: bool,
}

/// In order.
pub(super) type Words = Vec<Word>;

impl Word {
    #[inline]
    pub fn span(&self) -> Range<CellIx> {
        self.cells[0]..self.cells[self.cells.len() - 1] + 1
    }

    pub fn text(&self, region: &Region) -> impl Iterator<Item = char> {
        self.cells.iter().map(|&cell| region.cell(cell).ch)
    }

    pub fn is_spelt_as(&self, other: &Self, region: &Region) -> bool {
        self.text(region).eq(other.text(region))
    }
}

pub(super) fn has_word(words: &[Word], word: &Word) -> bool {
    words.binary_search(word).is_ok()
}

/// What is left of two lists, in order, once each item that both have is struck from both.
pub(super) fn net<T: Ord>([mut old, mut new]: [Vec<T>; 2]) -> [Vec<T>; 2] {
    old.sort();
    new.sort();
    let (mut rest, mut new) = (new.into_iter().peekable(), Vec::new());
    old.retain(|item| {
        new.extend(std::iter::from_fn(|| rest.next_if(|it| it < item)));
        rest.next_if_eq(item).is_none()
    });
    new.extend(rest);
    [old, new]
}

impl Region {
    pub(super) fn word(&self, cells: SmallVec<[CellIx; 10]>) -> Word {
        let text = || cells.iter().map(|&cell| self.cell(cell).ch);
        Word {
            is_value: text().any(is_letter),
            is_stop: text().all(is_stop),
            is_picture: text().all(is_picture),
            cells,
        }
    }

    /// `None` is a derived space, which always parts two words, and is none itself.
    pub(super) fn words(&self, cells: impl Iterator<Item = Option<CellIx>>) -> Words {
        let cells = SmallVec::<[Option<CellIx>; 48]>::from_iter(cells);
        let text = SmallVec::<[char; 48]>::from_iter(cells.iter().map(|it| it.map_or(' ', |cell| self.cell(cell).ch)));
        let pieces = split(&text).flat_map(|piece| cells[piece].split(Option::is_none)).filter(|it| !it.is_empty());
        pieces.map(|cells| self.word(cells.iter().flatten().copied().collect())).collect()
    }
}

/// A race parts nothing beside so many ASCII characters with no blank, so that a key in a long word need not be read.
pub(crate) const LONG_WORD: usize = 64;

/// Whether a reader would take the characters on the two sides of a place for one word: a value, or `fees.Taxes`.
#[inline]
pub(crate) fn is_joined(before: &[char], after: &[char]) -> bool {
    let (Some(&left), Some(&right)) = (before.last(), after.first()) else { return false };
    if left.is_ascii_alphanumeric() && right.is_ascii_alphanumeric() {
        return true;
    }
    // These signs start an amount, so one that has no digit yet must not join the number beside it.
    let is_sign = |c: Option<&char>| matches!(c, Some('$' | '£'));
    if left == ' ' && (is_sign(before.iter().nth_back(1)) || is_sign(Some(&right)))
        || right == ' ' && (is_sign(Some(&left)) || is_sign(after.get(1)))
    {
        return false;
    }
    let solid = |c: char| is_letter(c) && (c.is_ascii() || joins(&['a'], &[c])) || matches!(c, '$' | '€' | '£' | '%');
    let tie = |c: char| matches!(c, '.' | ',' | '-' | '\'' | '’');
    let is_solid = |c: Option<&char>| c.is_some_and(|&c| solid(c));
    (solid(left) && (solid(right) || tie(right) && is_solid(after.get(1))))
        || (tie(left) && solid(right) && (left == '-' || is_solid(before.iter().nth_back(1))))
        || joins(before, after)
}

/// Cuts a text into values and single other characters.
pub(crate) fn split(text: &[char]) -> impl Iterator<Item = Range<usize>> {
    let ends = (1..=text.len()).filter(|&at| !is_joined(&text[..at], &text[at..]));
    ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end))
}

/// An emoji, or a sign of the later planes. It is no value, but stands in a sentence as one does.
#[inline]
pub(crate) fn is_picture(c: char) -> bool {
    c >= '\u{1f000}' && !is_letter(c) && stands_alone(c)
}

/// Beyond ASCII, whether a character is in no word with a letter before it, as in scripts without spaces.
#[inline]
pub(crate) fn stands_alone(c: char) -> bool {
    !c.is_ascii() && !joins(&['a'], &[c])
}

pub(crate) fn is_stop(c: char) -> bool {
    matches!(c, '.' | '!' | '?' | '。' | '！' | '？') || is_line_end(c)
}
