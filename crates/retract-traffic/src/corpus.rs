//! Real clauses, and the changes that drafters make to them.

use std::ops::Range;

use fastrand::Rng;

use crate::words::{chars, sentences, spell, words};

const EXCERPT_CHARS: Range<usize> = 200..900;
const NUMBERS: [&str; 12] = ["5", "10", "14", "30", "45", "60", "90", "120", "1.5", "2,500", "50,000", "1,000,000"];

/// The paragraphs of some contracts.
pub struct Corpus {
    paragraphs: Vec<Vec<char>>,
}

pub(crate) fn pick<T: Clone>(rng: &mut Rng, items: &[T]) -> Option<T> {
    rng.choice(items).cloned()
}

impl Corpus {
    /// `None` if they hold no paragraph of prose.
    pub fn new(contracts: &[String]) -> Option<Self> {
        let paragraphs = contracts.iter().flat_map(|contract| contract.lines()).map(|line| chars(line.trim()));
        let paragraphs: Vec<_> = paragraphs.filter(|line| words(line).len() >= 8).collect();
        (!paragraphs.is_empty()).then_some(Self { paragraphs })
    }

    /// A few consecutive paragraphs.
    pub(crate) fn excerpt(&self, rng: &mut Rng) -> String {
        let mut text = Vec::new();
        let wanted = rng.usize(EXCERPT_CHARS);
        for paragraph in self.paragraphs.iter().cycle().skip(rng.usize(..self.paragraphs.len())) {
            let room = wanted - text.len();
            let end = sentences(paragraph).iter().map(|sentence| sentence.end).find(|&end| end >= room);
            text.extend(chars(spell(&paragraph[..end.unwrap_or(paragraph.len())]).trim_end()));
            text.push('\n');
            if text.len() >= wanted {
                break;
            }
        }
        spell(&text)
    }

    /// Up to `most` consecutive words from anywhere.
    pub(crate) fn phrase(&self, rng: &mut Rng, most: usize) -> String {
        let paragraph = &self.paragraphs[rng.usize(..self.paragraphs.len())];
        let all = words(paragraph);
        let first = rng.usize(..all.len());
        spell(&paragraph[all[first].start..all[(first + rng.usize(..most)).min(all.len() - 1)].end])
    }

    pub(crate) fn sentence(&self, rng: &mut Rng) -> String {
        let phrase = self.phrase(rng, 16);
        let mut letters = phrase.chars();
        letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).chain(['.']).collect()
    }

    /// A change of a word, a number, a phrase or a sentence at the word nearest to `near`. Agents make these too.
    pub(crate) fn redraft(&self, rng: &mut Rng, text: &[char], near: usize) -> (Range<usize>, String) {
        let all = words(text);
        let Some(index) = (0..all.len()).min_by_key(|&index| distance(&all[index], near)) else {
            return (near..near, self.sentence(rng));
        };
        let word = all[index].clone();
        let phrase = word.start..all[(index + rng.usize(..5)).min(all.len() - 1)].end;
        let sentence = sentences(text).into_iter().find(|sentence| sentence.contains(&word.start)).unwrap_or(0..0);
        let bare = sentence.start
            ..sentence.end - text[sentence.clone()].iter().rev().take_while(|c| c.is_whitespace()).count();
        let with_space = |range: Range<usize>| range.start..range.end + usize::from(text.get(range.end) == Some(&' '));
        match rng.u32(..100) {
            ..70 if text[word.start].is_numeric() => (word, NUMBERS[rng.usize(..NUMBERS.len())].to_owned()),
            ..30 => (word, self.phrase(rng, 1)),
            30..45 => (phrase, self.phrase(rng, 6)),
            45..55 => (with_space(word), String::new()),
            55..62 => (with_space(phrase), String::new()),
            62..72 => (word.end..word.end, format!(" {}", self.phrase(rng, 4))),
            72..80 => (word.start..word.start, self.phrase(rng, 4) + " "),
            80..86 => (sentence, String::new()),
            86..93 => (bare, self.sentence(rng)),
            _ => (bare.end..bare.end, format!("{}{}", [" ", "\n"][rng.usize(..2)], self.sentence(rng))),
        }
    }

    /// A change smaller than a word, as only people make them.
    pub(crate) fn touch_up(&self, rng: &mut Rng, text: &[char], near: usize) -> (Range<usize>, String) {
        let Some(word) = words(text).into_iter().min_by_key(|word| distance(word, near)) else {
            return (near..near, ".".to_owned());
        };
        let (inside, end) = (rng.usize(word.clone()), word.end);
        let first = text[word.start];
        let key = if first.is_numeric() { rng.digit(10) } else { rng.lowercase() }.to_string();
        let marked = text.get(end).is_some_and(|mark| ",.;:".contains(*mark));
        match rng.u32(..100) {
            ..50 if first.is_numeric() => (inside..inside + 1, key),
            ..15 => (inside..inside + 1, key),
            15..25 if first.is_lowercase() => (word.start..word.start + 1, first.to_uppercase().collect()),
            15..25 => (word.start..word.start + 1, first.to_lowercase().collect()),
            25..40 => (inside.max(word.start + 1)..end, ["ed", "ing", "ion", "ly"][rng.usize(..4)].to_owned()),
            40..55 => (end..end, if first.is_numeric() { "0" } else { "s" }.to_owned()),
            55..65 => (end - 1..end, String::new()),
            65..73 => (inside..inside, key),
            73..88 => (end..end + usize::from(marked), [",", ";", "."][rng.usize(..3)].to_owned()),
            // Second thoughts: the end of the word is erased and typed again.
            _ => (inside..end, spell(&text[inside..end])),
        }
    }
}

fn distance(range: &Range<usize>, at: usize) -> usize {
    range.start.saturating_sub(at).max((at + 1).saturating_sub(range.end))
}
