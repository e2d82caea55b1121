//! Walks outwards from a fragment, up to a *fence*: text across which nothing is read or held.

use retract_prose::{is_letter, joins};
use smallvec::SmallVec;

use super::survey::Strip;
use crate::checkout::{Cursor, View};
use crate::local::Slots;
use crate::words::spelling::{is_picture, stands_alone};

/// Counts characters that every key saw and none has cut. A key holds nothing beyond the word on each side of its row, so
/// one plain word between two blanks is enough, or one picture. Numbers can join across a blank, so of other words it takes several.
#[derive(Default)]
pub(super) struct Fence {
    /// What has come since the last blank, if there was one.
    word: Option<SmallVec<[char; 16]>>,
    words: u32,
    /// Where nothing can be held, only words are read. Then a blank after a letter is enough.
    is_narrow: bool,
    last: char,
}

impl Fence {
    const WORDS: u32 = 4;

    pub fn new(is_narrow: bool) -> Self {
        Self { is_narrow, ..Self::default() }
    }

    #[inline]
    pub fn pass(&mut self, c: char, forward: bool) {
        let last = std::mem::replace(&mut self.last, c);
        let [left, right] = if forward { [last, c] } else { [c, last] };
        if self.is_narrow && left.is_alphabetic() && !left.is_numeric() && right.is_whitespace() {
            self.words = Self::WORDS;
        }
        self.words += if is_picture(c) { Self::WORDS } else { u32::from(stands_alone(c) && is_letter(c)) };
        if !c.is_whitespace() {
            return self.word.iter_mut().for_each(|word| word.push(c));
        }
        if let Some(mut word) = self.word.replace(SmallVec::new()).filter(|word| word.iter().any(|&c| is_letter(c))) {
            if !forward {
                word.reverse();
            }
            let is_plain =
                word.iter().all(|&c| c.is_alphabetic() || matches!(c, ',' | ';')) && !joins(&['1', ' '], &word);
            self.words += if is_plain { Self::WORDS } else { 1 };
        }
    }

    #[inline]
    pub fn is_passed(&self) -> bool {
        self.words >= Self::WORDS
    }
}

/// Walks away from a fragment, and hands out long ones a few words at a time.
pub(super) struct Walker {
    pub forward: bool,
    pub at: Cursor,
    /// What is left of the fragment at `at`.
    rest: Slots,
}

impl Walker {
    pub fn new(view: View, at: Cursor, forward: bool) -> Self {
        let slots = view.fragment(at).slots;
        Self { forward, at, rest: Slots { end: slots.start, ..slots } }
    }

    /// All that is left of the next fragment. `None` at the end of the text.
    #[inline]
    pub fn peek(&mut self, view: View) -> Option<Strip> {
        if self.rest.is_empty() {
            self.at = if self.forward { view.next(self.at) } else { view.prev(self.at) }?;
            self.rest = view.fragment(self.at).slots;
        }
        Some(Strip::of(view, self.at, self.rest))
    }

    pub fn take_all(&mut self) {
        self.rest.end = self.rest.start;
    }

    /// Takes as much as a fence still needs.
    #[inline]
    pub fn take_for(&mut self, view: View, fence: &mut Fence) -> Strip {
        let (mut taken, chain) = (self.rest, view.history.chain(self.rest.chain));
        while !self.rest.is_empty() && !fence.is_passed() {
            if self.forward {
                fence.pass(chain.char(self.rest.start), true);
                self.rest.start += 1;
            } else {
                self.rest.end -= 1;
                fence.pass(chain.char(self.rest.end), false);
            }
        }
        if self.forward {
            taken.end = self.rest.start
        } else {
            taken.start = self.rest.end
        }
        Strip::of(view, self.at, taken)
    }
}
