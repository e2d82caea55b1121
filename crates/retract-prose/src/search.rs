//! Finds a phrase whatever its case, and passages that only resemble one.

use std::cmp::Reverse;
use std::ops::Range;

use rustc_hash::FxHashMap;
use unicode_segmentation::UnicodeSegmentation;

use crate::Excerpt;
use crate::fold::Folded;
use crate::matching::Haystack;
use crate::span::{CONTEXT, Ruler, with_context};

const MOST_SIMILAR: usize = 3;
/// Similar passages are only advice, so a text that holds the quote's words more often than this is not read to its end.
const MOST_HITS: usize = 1_000_000;
/// Words count as alike if they start with this many equal characters, which forgives endings and most typing slips.
const STEM: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Matches {
    pub total: usize,
    /// At most `limit`, in document order.
    pub first: Vec<Excerpt>,
}

/// Where a phrase stands in whole words, whatever its case. What looks the same matches, as in a quote.
pub fn search(text: &str, phrase: &str, limit: usize) -> Matches {
    let haystack = Haystack::for_search(text);
    let mut places = apart(haystack.find(phrase));
    let mut ruler = Ruler::new(text);
    let excerpt =
        |place: Range<usize>| ruler.excerpt(place.clone(), with_context(text, &place, CONTEXT, &(0..text.len())));
    let first: Vec<_> = places.by_ref().take(limit).map(excerpt).collect();
    Matches { total: first.len() + places.count(), first }
}

/// Without the places that overlap an earlier one.
pub(crate) fn apart(places: impl Iterator<Item = Range<usize>>) -> impl Iterator<Item = Range<usize>> {
    let mut free = 0;
    places.filter(move |place| {
        let fits = place.start >= free;
        free = if fits { place.end } else { free };
        fits
    })
}

pub(crate) fn stem(word: &str) -> &str {
    word.char_indices().nth(STEM).map_or(word, |(at, _)| &word[..at])
}

/// One of a quote's words, found in the text.
struct Hit {
    /// How many words of the text come before it.
    place: usize,
    bytes: Range<usize>,
    word: usize,
}

/// The stretches of about the quote's length that hold most of its words, best first. Rare words count for more.
pub(crate) fn similar(text: &str, quote: &str) -> Vec<Range<usize>> {
    let (folded, quote) = (Folded::caseless(text), Folded::caseless(quote).text);
    let mut numbers: FxHashMap<&str, usize> = FxHashMap::default();
    let mut wanted: Vec<usize> = Vec::new();
    for word in quote.unicode_words() {
        let number = *numbers.entry(stem(word)).or_insert(wanted.len());
        wanted.resize(numbers.len(), 0);
        wanted[number] += 1;
    }
    let hit = |(place, (at, word)): (usize, (usize, &str))| {
        Some(Hit { place, bytes: at..at + word.len(), word: *numbers.get(stem(word))? })
    };
    let hits: Vec<Hit> = folded.text.unicode_word_indices().enumerate().filter_map(hit).take(MOST_HITS).collect();

    let mut windows = score_windows(&hits, &wanted);
    let mut chosen = Vec::new();
    let rank = |(score, hits): &&(u32, Range<usize>)| (*score, Reverse(hits.len()), Reverse(hits.start));
    while chosen.len() < MOST_SIMILAR
        && let Some((score, best)) = windows.iter().max_by_key(rank).cloned()
    {
        chosen.push(folded.original_range(hits[best.start].bytes.start..hits[best.end - 1].bytes.end));
        windows.retain(|(other, hits)| 2 * other > score && (hits.end <= best.start || hits.start >= best.end));
    }
    chosen
}

/// For each hit, the hits just before it and their weight, if they are at least a third of the quote.
fn score_windows(hits: &[Hit], wanted: &[usize]) -> Vec<(u32, Range<usize>)> {
    let mut frequency = vec![0_u32; wanted.len()];
    hits.iter().for_each(|hit| frequency[hit.word] += 1);
    let weight = |word: usize| 20_u32.saturating_sub(frequency[word].ilog2()).max(1);
    let length: usize = wanted.iter().sum();
    let width = length + length / 4 + 2;

    let mut held = vec![0; wanted.len()];
    let (mut start, mut score, mut matched) = (0, 0, 0);
    let mut windows = Vec::new();
    for (index, hit) in hits.iter().enumerate() {
        held[hit.word] += 1;
        if held[hit.word] <= wanted[hit.word] {
            (score, matched) = (score + weight(hit.word), matched + 1);
        }
        while let first = &hits[start]
            && (first.place + width <= hit.place || held[first.word] > wanted[first.word])
        {
            if held[first.word] <= wanted[first.word] {
                (score, matched) = (score - weight(first.word), matched - 1);
            }
            held[first.word] -= 1;
            start += 1;
        }
        if 3 * matched >= length {
            windows.push((score, start..index + 1));
        }
    }
    windows
}
