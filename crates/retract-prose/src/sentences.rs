//! Where sentences and lines end. The start of a window is taken for the start of a line. Nothing here allocates.

use std::ops::Range;

use crate::numbers::{NUMBER_REACH, clause_number};
use crate::outline::level_word;
use crate::words::{is_blank, is_letter, is_line_end, is_unspaced, spells, values};

/// These stand before what they qualify, so their stop never ends a sentence.
const PREFIXES: [&str; 10] = ["mr", "mrs", "ms", "dr", "st", "v", "vs", "cf", "e.g", "i.e"];
/// These can end a sentence, but usually do not, also before a capital.
const SUFFIXES: [&str; 5] = ["inc", "ltd", "co", "jr", "sr"];
/// These, some of which are also words, end a sentence only before a capital.
const SHORT_FORMS: [&str; 34] = [
    "no", "nos", "art", "arts", "sec", "secs", "cl", "para", "paras", "sch", "ch", "p", "pp", "vol", "reg", "etc",
    "al", "seq", "corp", "approx", "incl", "excl", "jan", "feb", "mar", "apr", "jun", "jul", "aug", "sep", "sept",
    "oct", "nov", "dec",
];
/// With a capital, these start a sentence even after an abbreviation.
const OPENERS: [&str; 24] = [
    "the", "this", "that", "these", "such", "it", "we", "you", "they", "our", "your", "each", "either", "neither",
    "any", "all", "no", "nothing", "if", "in", "for", "except", "unless", "upon",
];

/// How many closing marks may follow a stop. The bound keeps a long row of them linear.
const MOST_CLOSERS: usize = 8;

/// A unit of text, from the smallest to the largest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Grain {
    Word,
    Sentence,
    Line,
}

/// The sentences of a text, in order and without the white space around them. A line end always ends one. The stop of
/// an abbreviation or of a leading clause number does not.
///
/// Nor does a stop inside quotation marks or brackets, which may be in the middle of a sentence. A sentence that is too
/// long only widens a mark for the reviewer, where one that is too short could lose it.
///
/// ```
/// let text: Vec<char> = "14. Fees. Acme Inc. pays 1.5%.\nDone".chars().collect();
/// let sentences: Vec<String> = retract_prose::sentences(&text).map(|at| text[at].iter().collect()).collect();
/// assert_eq!(sentences, ["14. Fees.", "Acme Inc. pays 1.5%.", "Done"]);
/// ```
pub fn sentences(chars: &[char]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end + chars[end..].iter().position(|c| !c.is_whitespace())?;
        let ends = |&at: &usize| {
            let last = chars[at - 1];
            is_line_end(chars[at])
                || (is_stop(last) || is_wide_closer(last)) && ends_sentence(&chars[..at], &chars[at..])
        };
        end = (start + 1..chars.len()).find(ends).unwrap_or(chars.len());
        Some(start..start + trim_end(&chars[start..end], is_blank).len())
    })
}

/// Whether a stretch, seen alone, holds two or more words that are a whole sentence, from its capital to its stop, or
/// a line with its line end.
pub fn holds_sentence(chars: &[char]) -> bool {
    let has_words = |text: &[char]| values(text).nth(1).is_some();
    let is_sentence = |text: &[char]| {
        let starts = text.iter().find(|&&c| is_letter(c)).is_some_and(|c| !c.is_lowercase());
        let leans = matches!(text[0], ',' | ';' | ':');
        starts && !leans && trim_end(text, is_closer).last().is_some_and(|&c| is_stop(c)) && has_words(text)
    };
    let is_line = |text: &[char]| text.last().is_some_and(|&c| is_line_end(c)) && has_words(text);
    chars.split_inclusive(|&c| is_line_end(c)).any(is_line) || sentences(chars).any(|at| is_sentence(&chars[at]))
}

/// The largest unit that ends at the place between `before` and `after`.
///
/// It is `Line` at the start of a line. It is `Sentence` anywhere in the blank between two sentences, also after a stop
/// inside closing marks, and at the end of a line's text. Everywhere else it is `Word`, even where [`joins`](crate::joins).
pub fn grain_at(before: &[char], after: &[char]) -> Grain {
    if before.last().is_none_or(|&c| is_line_end(c)) {
        return Grain::Line;
    }
    let text = trim_end(before, is_blank);
    let rest = trim_start(after, is_blank);
    let spaced = text.len() < before.len() || rest.len() < after.len();
    let at_edge = text.last().is_none_or(|&c| is_line_end(c)) || rest.first().is_none_or(|&c| is_line_end(c));
    if at_edge || stops(text, spaced, rest) { Grain::Sentence } else { Grain::Word }
}

fn ends_sentence(before: &[char], after: &[char]) -> bool {
    let rest = trim_start(after, is_blank);
    stops(before, rest.len() < after.len(), rest)
}

/// Whether `text` ends with a stop, and perhaps closing marks, after which `rest` starts a new sentence.
fn stops(text: &[char], spaced: bool, rest: &[char]) -> bool {
    let far = text.len().saturating_sub(MOST_CLOSERS);
    let closed = &text[..far + trim_end(&text[far..], is_closer).len()];
    let Some((&stop, words)) = closed.split_last().filter(|(stop, _)| is_stop(**stop)) else { return false };
    if is_wide_stop(stop) {
        return spaced || !rest.first().is_some_and(|&c| is_wide_closer(c) || is_stop(c));
    }
    let next = trim_start(&rest[..rest.len().min(NUMBER_REACH)], |c| !is_letter(c) && !is_line_end(c));
    let runs_on = next.first().is_some_and(|c| c.is_lowercase());
    if !spaced
        || rest.first() == Some(&'.')
        || runs_on && (closed.len() < text.len() || trim_end(words, is_blank).last() == Some(&'.'))
    {
        return false;
    }
    stop != '.' || !ends_with_number(closed) && !is_abbreviation(words, next)
}

/// Whether the last line of `text` is a clause number and no more.
fn ends_with_number(text: &[char]) -> bool {
    let near = &text[text.len().saturating_sub(NUMBER_REACH)..];
    let line = match near.iter().rposition(|&c| is_line_end(c)) {
        Some(end) => &near[end + 1..],
        None if near.len() < text.len() => return false,
        None => near,
    };
    clause_number(line).is_some_and(|number| number.end == line.len())
}

/// Whether the stop between `text` and the words `next` only shortens the word before it.
fn is_abbreviation(text: &[char], next: &[char]) -> bool {
    let text = &text[text.len().saturating_sub(NUMBER_REACH)..];
    let (earlier, word) = text.split_at(trim_end(text, |c| is_letter(c) && !is_unspaced(c) || c == '.').len());
    let among = |word: &[char], list: &[&str]| list.iter().any(|known| spells(word, known));
    let capital = next.first().is_some_and(|c| c.is_uppercase());
    // Three small letters before a stop and a capital are a word's end, whatever they spell.
    if capital && word.last_chunk().is_some_and(|end: &[char; 3]| end.iter().all(char::is_ascii_lowercase)) {
        return false;
    }
    let label = trim_end(earlier, is_blank);
    if word.len() == 1 && level_word(&label[trim_end(label, is_letter).len()..]).is_some() {
        return false;
    }
    let is_initial = |part: &[char]| matches!(part, [letter] if letter.is_alphabetic());
    let initials = word.split(|&c| c == '.').all(is_initial) && earlier.last().is_none_or(|&c| c != '\'' && c != '’');
    let opens = || capital && among(&next[..next.len() - trim_start(next, is_letter).len()], &OPENERS);
    among(word, &PREFIXES) || (initials || among(word, &SUFFIXES)) && !opens() || among(word, &SHORT_FORMS) && !capital
}

#[inline]
pub(crate) fn is_stop(c: char) -> bool {
    matches!(c, '.' | '!' | '?' | '।' | '؟') || is_wide_stop(c)
}

/// A stop that needs no space after it.
#[inline]
fn is_wide_stop(c: char) -> bool {
    matches!(c, '。' | '！' | '？')
}

pub(crate) fn is_closer(c: char) -> bool {
    matches!(c, '"' | '\'' | '”' | '’' | '»' | ')' | ']' | '*' | '_' | '~') || is_wide_closer(c)
}

#[inline]
fn is_wide_closer(c: char) -> bool {
    matches!(c, '」' | '』' | '）')
}

pub(crate) fn trim_start(chars: &[char], goes: impl Fn(char) -> bool) -> &[char] {
    &chars[chars.iter().position(|&c| !goes(c)).unwrap_or(chars.len())..]
}

pub(crate) fn trim_end(chars: &[char], goes: impl Fn(char) -> bool) -> &[char] {
    &chars[..chars.iter().rposition(|&c| !goes(c)).map_or(0, |last| last + 1)]
}
