//! What a word is, and how far an edit looks for one. Both are part of the replicated rule.

use std::ops::Range;

use retract_prose::{is_letter, is_line_end, joins};

/// An edit reads this many words on each side of what it changed, or this many characters if that is less.
const WORDS: u32 = 3;
const CHARS: u32 = 64;

/// Counts down the text that may be read.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    words: u32,
    chars: u32,
    in_word: bool,
}

impl Reach {
    pub(super) fn of_edit() -> Self {
        Self { words: WORDS, chars: CHARS, in_word: false }
    }

    /// No edit reads across this much, from wherever it starts.
    pub fn of_fence() -> Self {
        Self { words: WORDS + 1, chars: CHARS + 1, in_word: false }
    }

    #[inline]
    pub fn pass(&mut self, c: char) {
        self.chars -= 1;
        if c.is_whitespace() {
            self.words -= u32::from(std::mem::take(&mut self.in_word));
        } else {
            self.in_word |= is_letter(c);
        }
    }

    #[inline]
    pub fn is_passed(&self) -> bool {
        self.words == 0 || self.chars == 0
    }
}

/// Whether a reader would take the characters on the two sides of a place for one word: a value, or `fees.Taxes`.
#[inline]
pub(crate) fn is_joined(before: &[char], after: &[char]) -> bool {
    let (Some(&left), Some(&right)) = (before.last(), after.first()) else { return false };
    if left.is_ascii_alphanumeric() && right.is_ascii_alphanumeric() {
        return true;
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

pub(crate) fn is_stop(c: char) -> bool {
    matches!(c, '.' | '!' | '?' | '。' | '！' | '？') || is_line_end(c)
}
