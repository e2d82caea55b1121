//! Writers that draft on any text, with words from contracts. All offsets count scalar values.

use std::collections::BTreeSet;
use std::ops::Range;

use fastrand::Rng;
use retract_prose::Splice;

use crate::words::{Gap, SCALE, chars, clear_sentences, lines, spell, words};

/// Words that a reader may join to a number or take for an abbreviation.
const UNSAFE: [&str; 14] = [
    "million",
    "billion",
    "thousand",
    "hundred",
    "percent",
    "dollars",
    "section",
    "clause",
    "article",
    "schedule",
    "exhibit",
    "paragraph",
    "corp",
    "dept",
];
/// A story draws each word once, so it needs a few hundred.
const FEWEST_WORDS: usize = 400;

pub struct Vocabulary(Vec<String>);

impl Vocabulary {
    /// The words of some contracts. `None` if they are too few.
    pub fn of(text: &str) -> Option<Self> {
        let plain = |word: &&str| (4..=12).contains(&word.len()) && word.bytes().all(|c| c.is_ascii_lowercase());
        let found = text.split(|c: char| !c.is_alphanumeric()).filter(plain).filter(|word| !UNSAFE.contains(word));
        let distinct: BTreeSet<&str> = found.collect();
        (distinct.len() >= FEWEST_WORDS).then(|| Self(distinct.into_iter().map(String::from).collect()))
    }

    pub fn built_in() -> Self {
        Self::of(include_str!("vocabulary.txt")).expect("the list is long enough")
    }
}

/// The three ways in which a person makes the same change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Select and type. For a move: cut, then paste.
    Select,
    /// Backspace and type. For a move: paste, then delete.
    Backspace,
    /// One splice. For a move: a drag.
    Splice,
}

impl Way {
    pub const ALL: [Self; 3] = [Self::Select, Self::Backspace, Self::Splice];

    /// The keystrokes that make a change. With `slip`, a wrong key is typed and erased halfway.
    pub fn keys(self, change: &Splice, slip: bool) -> Vec<Splice> {
        let Splice { at, delete, insert } = change;
        let key = |(typed, key): (usize, char)| splice(at + typed..at + typed, key);
        let mut typing: Vec<_> = insert.chars().enumerate().map(key).collect();
        if slip {
            let half = typing.len() / 2;
            typing.splice(half..half, [key((half, 'q')), splice(at + half..at + half + 1, "")]);
        }
        let mut keys = match (self, typing.first_mut()) {
            (Self::Splice, _) | (Self::Select, None) => vec![change.clone()],
            (Self::Select, Some(first)) => {
                first.delete = *delete;
                typing
            }
            (Self::Backspace, _) => (*at..at + delete).rev().map(|at| splice(at..at + 1, "")).chain(typing).collect(),
        };
        keys.retain(|key| key.delete > 0 || !key.insert.is_empty());
        keys
    }
}

/// Whole sentences or lines, and where they go. Both are offsets into the text before the move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    pub range: Range<usize>,
    pub to: usize,
}

impl Move {
    /// Some lines or sentences of `text` and a place for them, if it has any.
    pub fn pick(text: &[char], rng: &mut Rng) -> Option<Self> {
        let units = if rng.bool() { lines(text) } else { Self::sentences(text) };
        let first = rng.choice(0..units.len())?;
        let next = units.get(first + 1).filter(|next| next.start == units[first].end && rng.u8(..4) == 0);
        let range = units[first].start..next.unwrap_or(&units[first]).end;
        let to = units.iter().flat_map(|unit| [unit.start, unit.end]).filter(|&to| to <= range.start || to > range.end);
        let to = rng.choice(to.collect::<Vec<_>>())?;
        Some(Self { range, to })
    }

    /// Sentences travel with the space before them, so the first of a line stays.
    fn sentences(text: &[char]) -> Vec<Range<usize>> {
        let later = clear_sentences(text).into_iter().filter(|each| each.start > 0 && text[each.start - 1] == ' ');
        later.map(|each| each.start - 1..each.end).collect()
    }

    /// Whether this moves whole lines, or whole sentences, to a place between others.
    pub(crate) fn is_whole(&self, text: &[char]) -> bool {
        let fits = |units: Vec<Range<usize>>| {
            let edge = |at: &usize| units.iter().any(|unit| unit.start == *at || unit.end == *at);
            [self.range.start, self.range.end, self.to].iter().all(edge)
        };
        let outside = self.to <= self.range.start || self.to > self.range.end;
        outside && (fits(lines(text)) || (!text[self.range.clone()].contains(&'\n') && fits(Self::sentences(text))))
    }

    /// Its two halves in the order that `way` makes them. A drag sends both in one edit.
    pub fn splices(&self, text: &[char], way: Way) -> [Splice; 2] {
        let (Range { start, end }, to) = (self.range.clone(), self.to);
        let (piece, length) = (spell(&text[start..end]), end - start);
        if way == Way::Backspace {
            let shift = if to <= start { length } else { 0 };
            [splice(to..to, piece), splice(start + shift..end + shift, "")]
        } else {
            let to = if to <= start { to } else { to - length };
            [splice(start..end, ""), splice(to..to, piece)]
        }
    }
}

pub(crate) fn splice(range: Range<usize>, insert: impl Into<String>) -> Splice {
    Splice { at: range.start, delete: range.len(), insert: insert.into() }
}

pub(crate) fn apply(text: &mut Vec<char>, change: &Splice) {
    text.splice(change.at..change.at + change.delete, change.insert.chars());
}

/// Chooses what to write. It uses no word twice while it has others, so a word's spelling tells who wrote it.
pub struct Pen<'a> {
    vocabulary: &'a Vocabulary,
    used: BTreeSet<String>,
}

impl<'a> Pen<'a> {
    pub fn new(vocabulary: &'a Vocabulary) -> Self {
        Self { vocabulary, used: BTreeSet::new() }
    }

    /// A person's change to a word, phrase, sentence or line, as keystrokes. Each sees the text as the last left it.
    pub fn type_words(&mut self, text: &str, rng: &mut Rng) -> Vec<Splice> {
        let text = chars(text);
        let near = rng.usize(..=text.len());
        Way::ALL[rng.usize(..3)].keys(&self.correct(&text, near, rng), rng.u8(..8) == 0)
    }

    /// A few lines pasted over themselves, with some words changed.
    pub fn paste(&mut self, text: &str, rng: &mut Rng) -> Splice {
        let text = chars(text);
        let all = lines(&text);
        let range = match rng.choice(0..all.len()) {
            Some(first) => all[first].start..all[(first + rng.usize(..4)).min(all.len() - 1)].end,
            None => 0..text.len(),
        };
        let mut pasted = text[range.clone()].to_vec();
        for _ in 0..rng.usize(..3) {
            let change = self.reword(&pasted, rng.usize(..=pasted.len()), rng);
            apply(&mut pasted, &change);
        }
        splice(range, spell(&pasted))
    }

    /// A cut and a paste of whole sentences or lines, in either order. Nothing if the text has none.
    pub fn move_text(text: &str, rng: &mut Rng) -> Vec<Splice> {
        let text = chars(text);
        Move::pick(&text, rng).map_or(Vec::new(), |chosen| chosen.splices(&text, Way::ALL[rng.usize(..2)]).into())
    }

    /// Some lines to start from.
    pub fn contract(&mut self, rng: &mut Rng) -> String {
        (0..rng.usize(2..=3)).map(|_| self.line(rng) + "\n").collect()
    }

    fn is_new(&mut self, word: &str) -> bool {
        // A number is new only if its digits are, since a comparison may tell `$` from what follows.
        let core: String = word.chars().filter(|c| !"$€£%".contains(*c)).flat_map(char::to_lowercase).collect();
        core.len() > 1 && self.used.insert(core)
    }

    fn draw(&mut self, rng: &mut Rng, candidate: impl Fn(&mut Rng) -> String) -> String {
        (0..50).find_map(|_| Some(candidate(rng)).filter(|word| self.is_new(word))).unwrap_or_else(|| candidate(rng))
    }

    pub(crate) fn word(&mut self, rng: &mut Rng) -> String {
        let all = &self.vocabulary.0;
        self.draw(rng, |rng| all[rng.usize(..all.len())].clone())
    }

    fn number(&mut self, rng: &mut Rng) -> String {
        self.draw(rng, |rng| match rng.u8(..4) {
            0 => format!("${},{:03}", rng.u32(1..1000), rng.u32(..20) * 50),
            1 => format!("{}.{}%", rng.u32(1..100), rng.u32(1..10)),
            _ => rng.u32(10..1000).to_string(),
        })
    }

    fn phrase(&mut self, count: usize, capital: bool, rng: &mut Rng) -> String {
        let mut phrase = String::new();
        for index in 0..count {
            phrase += if index == 0 {
                ""
            } else if rng.u8(..20) == 0 {
                ", "
            } else {
                " "
            };
            let number = rng.u8(..5) == 0 && !(capital && index == 0);
            phrase += &if number { self.number(rng) } else { self.word(rng) };
        }
        if capital { capitalized(&phrase) } else { phrase }
    }

    fn sentence(&mut self, rng: &mut Rng) -> String {
        format!("{} {}.", self.phrase(rng.usize(3..=6), true, rng), self.word(rng))
    }

    fn line(&mut self, rng: &mut Rng) -> String {
        (0..rng.usize(1..=2)).map(|_| self.sentence(rng)).collect::<Vec<_>>().join(" ")
    }

    /// Replaces, adds or strikes words within the sentence at `near`.
    pub(crate) fn reword(&mut self, text: &[char], near: usize, rng: &mut Rng) -> Splice {
        let Some(phrase) = phrase_at(text, near, rng) else { return splice(0..0, self.sentence(rng) + "\n") };
        let Range { start, end } = phrase;
        let (count, capital) = ([1, 1, 1, 2, 2, 3, 4, 5][rng.usize(..8)], text[start].is_uppercase());
        match rng.u8(..10) {
            0 => splice(end..end, format!("{} {}", [",", "", "", ""][rng.usize(..4)], self.phrase(count, false, rng))),
            1 => splice(start..start, self.phrase(count, capital, rng) + " "),
            2 if text.get(end) == Some(&' ') => splice(start..end + 1, ""),
            2 | 3 if start > 0 && text[start - 1] == ' ' && !capital => splice(start - 1..end, ""),
            4..7 if text[phrase.clone()].iter().any(char::is_ascii_digit) => splice(phrase, self.number(rng)),
            _ => splice(phrase, self.phrase(count, capital, rng)),
        }
    }

    /// An agent's change: words, or a whole sentence or line.
    pub(crate) fn redraft(&mut self, text: &[char], near: usize, rng: &mut Rng) -> Splice {
        let sentence = clear_sentences(text).into_iter().find(|sentence| near <= sentence.end);
        let line = lines(text).into_iter().find(|line| near < line.end);
        let (Some(Range { start, end }), Some(line)) = (sentence, line) else { return self.reword(text, near, rng) };
        match rng.u8(..32) {
            0 | 1 => splice(end..end, format!(" {}", self.line(rng))),
            2 => splice(start..start, self.sentence(rng) + " "),
            3 => splice(line.start..line.start, self.line(rng) + "\n"),
            4 => splice(line.end - 1..line.end - 1, format!("\n{}", self.line(rng))),
            5 if text.get(end) == Some(&' ') => splice(start..end + 1, ""),
            5 | 6 if start > 0 && text[start - 1] == ' ' => splice(start - 1..end, ""),
            7 if line.len() < text.len() => splice(line, ""),
            8 | 9 => splice(start..end, self.sentence(rng)),
            10 => splice(line.start..line.end - 1, self.line(rng)),
            _ => self.reword(text, near, rng),
        }
    }

    /// A lawyer's change: as an agent's, or one that only people make.
    pub(crate) fn correct(&mut self, text: &[char], near: usize, rng: &mut Rng) -> Splice {
        let all = words(text);
        let Some(index) = all.iter().position(|word| near <= word.end) else { return self.redraft(text, near, rng) };
        let (word, last) = (all[index].clone(), all[(index + rng.usize(1..5)).min(all.len() - 1)].clone());
        let inside = rng.usize(word.clone());
        match rng.u8(..40) {
            ..10 => self.alter(text, word, rng).unwrap_or_else(|| self.reword(text, near, rng)),
            // The end of a word is erased and typed again.
            10 if inside > word.start => splice(inside..word.end, spell(&text[inside..word.end])),
            // A phrase is written out again around one of its words.
            11 | 12 if Gap::widest(&text[word.start..last.end]) == Gap::Space => {
                let before = self.phrase(1, text[word.start].is_uppercase(), rng);
                splice(word.start..last.end, format!("{before} {} {}", spell(&text[last]), self.word(rng)))
            }
            // Words are struck, perhaps across the end of a sentence.
            13 | 14 => splice(word.start..last.start, ""),
            15 if all.get(index + 1).is_some_and(|next| is_pair(text, &word, next)) => {
                splice(word.end..word.end + 1, "-")
            }
            16 | 17 => overshoot(text, self.reword(text, near, rng)),
            _ => self.redraft(text, near, rng),
        }
    }

    /// Makes another value of this one, by typing into or against it or by erasing some of it.
    fn alter(&mut self, text: &[char], word: Range<usize>, rng: &mut Rng) -> Option<Splice> {
        let Range { start, end } = word;
        let inside = rng.usize(start..end);
        let change = if text[word.clone()].iter().any(char::is_ascii_digit) {
            let (digit, whole) = (rng.digit(10), text[end - 1].is_ascii_digit());
            match rng.u8(..8) {
                0 if whole => splice(end..end, ",000"),
                1 if whole => splice(end..end, SCALE),
                2 if text[start].is_ascii_digit() => splice(start..start, '-'),
                _ if !text[inside].is_ascii_digit() => return None,
                3 => splice(inside..inside + 1, ""),
                4 | 5 => splice(inside + 1..inside + 1, digit),
                _ => splice(inside..inside + 1, digit),
            }
        } else {
            match rng.u8(..8) {
                0 | 1 => splice(end..end, ["s", "ed", "ing", "-based"][rng.usize(..4)]),
                2 if text[start].is_lowercase() => splice(start..start, ["non-", "un", "re"][rng.usize(..3)]),
                _ if inside == start || !text[inside].is_lowercase() => return None,
                3 if inside > start + 2 => splice(inside..end, ""),
                4 => splice(inside..inside + 1, ""),
                5 => splice(inside..end, ["ion", "ly", "able"][rng.usize(..3)]),
                _ => splice(inside..inside + 1, rng.lowercase()),
            }
        };
        let mut value = text[word].to_vec();
        apply(&mut value, &Splice { at: change.at - start, ..change.clone() });
        let sound = words(&value).first() == Some(&(0..value.len())) && value.len() > 2;
        (sound && self.is_new(&spell(&value))).then_some(change)
    }
}

pub(crate) fn capitalized(phrase: &str) -> String {
    let mut letters = phrase.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).collect()
}

/// The word at `near`, with up to four more of its sentence.
pub(crate) fn phrase_at(text: &[char], near: usize, rng: &mut Rng) -> Option<Range<usize>> {
    let all = words(text);
    let first = all.iter().position(|word| near <= word.end).or(all.len().checked_sub(1))?;
    let row = all[first..].iter().take([1, 1, 1, 2, 3, 5][rng.usize(..6)]);
    let start = all[first].start;
    row.take_while(|word| Gap::widest(&text[start..word.end]) == Gap::Space).last().map(|last| start..last.end)
}

fn is_pair(text: &[char], first: &Range<usize>, second: &Range<usize>) -> bool {
    let plain = |word: &Range<usize>| text[word.clone()].iter().all(|c| c.is_alphabetic());
    text[first.end..second.start] == [' '] && plain(first) && plain(second)
}

/// The same change with a backspace too many, into the word before, which is then mended.
fn overshoot(text: &[char], change: Splice) -> Splice {
    let reach = usize::from(change.at > 0 && text[change.at - 1] == ' ') + 1;
    match change.at.checked_sub(reach + 1) {
        Some(at) if change.delete > 0 && text[at].is_alphabetic() && text[at + 1].is_alphabetic() => {
            splice(at + 1..change.at + change.delete, spell(&text[at + 1..change.at]) + &change.insert)
        }
        _ => change,
    }
}
