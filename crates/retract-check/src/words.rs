//! Words that stand for marks. The engine's rules about words, sentences and lines apply to them, and yet each still
//! names the edit that wrote it.
//!
//! A word is three syllables and an `x`, as in `bakitox`. Only its end has that letter, so the checker finds words that
//! have run together, and takes no half-typed word for a whole one.

use std::ops::Range;

use crate::{is_mark, mark};

const CONSONANTS: [char; 16] = ['b', 'd', 'f', 'g', 'h', 'j', 'k', 'l', 'm', 'n', 'ñ', 'p', 'r', 's', 't', 'v'];
const VOWELS: [char; 5] = ['a', 'e', 'i', 'o', 'u'];
const END: char = 'x';
const SYLLABLES: u64 = 80;
const WORDS: u64 = SYLLABLES.pow(3);
/// Inverses modulo [`WORDS`]. They keep words that follow each other from looking alike.
const SHUFFLE: u64 = 100_003;
const UNSHUFFLE: u64 = 486_667;
/// In characters.
pub const WORD_LENGTH: usize = 7;

/// The word that stands for `mark(number)`.
pub fn word(number: u32) -> String {
    assert!(u64::from(number) < WORDS, "a document has only {WORDS} words");
    let shuffled = u64::from(number) * SHUFFLE % WORDS;
    let syllables = [2, 1, 0].map(|place| (shuffled / SYLLABLES.pow(place) % SYLLABLES) as usize);
    syllables
        .into_iter()
        .flat_map(|it| [CONSONANTS[it / VOWELS.len()], VOWELS[it % VOWELS.len()]])
        .chain([END])
        .collect()
}

/// The marks of a text, both those that stand for themselves and those that words stand for, with their places.
pub fn find_marks(text: &[char]) -> impl Iterator<Item = (Range<usize>, char)> {
    text.iter().enumerate().filter_map(|(at, &character)| match character {
        END => {
            let start = (at + 1).checked_sub(WORD_LENGTH)?;
            Some((start..at + 1, read(&text[start..at])?))
        }
        _ => is_mark(character).then_some((at..at + 1, character)),
    })
}

fn read(letters: &[char]) -> Option<char> {
    let mut shuffled = 0;
    for syllable in letters.chunks(2) {
        let consonant = CONSONANTS.iter().position(|&it| syllable[0].to_lowercase().eq([it]))?;
        let vowel = VOWELS.iter().position(|&it| it == syllable[1])?;
        shuffled = shuffled * SYLLABLES + (consonant * VOWELS.len() + vowel) as u64;
    }
    Some(mark((shuffled * UNSHUFFLE % WORDS) as u32))
}

pub(crate) fn marks_of(text: &str) -> impl Iterator<Item = char> + use<> {
    let text: Vec<char> = text.chars().collect();
    find_marks(&text).map(|(_, mark)| mark).collect::<Vec<_>>().into_iter()
}

/// The word that stands for this mark.
pub(crate) fn spelt(of: char) -> String {
    word(u32::from(of) - u32::from(mark(0)))
}
