//! Copies of the run's words that outlive it, and sentences that are lost because the run had repeated them.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::{Scene, chars_of, shifted};
use crate::compare::{mix, plain};
use crate::{holds_sentence, sentences, values};

/// This many of the run's words in a row make a copy.
const ROW: usize = 5;
/// A sentence of fewer words is a heading or a formula.
const SHORTEST_SENTENCE: usize = 3;

pub(super) fn find(scene: &Scene) -> Vec<Range<usize>> {
    let (mut rows, mut whole) = (FxHashSet::default(), FxHashSet::default());
    for text in scene.revert.iter().filter_map(|hunk| Text::new(&hunk.before, SHORTEST_SENTENCE)) {
        rows.extend(text.rows().map(|(key, _)| key));
        whole.extend(text.sentences().map(|(key, _)| key));
    }
    if rows.is_empty() && whole.is_empty() {
        return Vec::new();
    }
    // What the revert restores elsewhere was not the run's own.
    for text in scene.revert.iter().filter_map(|hunk| Text::new(&hunk.now, ROW)) {
        text.rows().for_each(|(key, _)| _ = rows.remove(&key));
    }
    let mut marks: Vec<Range<usize>> = Vec::new();
    for edit in scene.others() {
        let Some(text) = Text::new(&edit.now, ROW) else { continue };
        for row in text.rows().filter(|(key, _)| rows.contains(key)).map(|(_, row)| shifted(&row, edit.range.start)) {
            match marks.last_mut() {
                Some(last) if row.start < last.end => last.end = row.end,
                _ => marks.push(row),
            }
        }
    }
    let mut lost = Vec::new();
    for edit in scene.unaware().filter(|_| !whole.is_empty()) {
        let Some(text) = Text::new(&edit.before, SHORTEST_SENTENCE) else { continue };
        lost.extend(text.sentences().filter(|(key, _)| whole.contains(key)).map(|(key, _)| (key, edit.range.start)));
    }
    if !lost.is_empty() {
        let text = Text::new(&scene.whole().0, 0);
        let left: FxHashSet<u64> = text.iter().flat_map(Text::sentences).map(|(key, _)| key).collect();
        marks.extend(lost.into_iter().filter(|(key, _)| !left.contains(key)).map(|(_, at)| at..at));
    }
    marks
}

/// A text with a hash of each value, which ignores case and style.
struct Text {
    chars: Vec<char>,
    values: Vec<(u64, Range<usize>)>,
}

impl Text {
    /// `None` if it has fewer than `fewest` values. Most texts are turned away without being read.
    fn new(text: &str, fewest: usize) -> Option<Self> {
        let breaks = text.bytes().filter(|byte| !byte.is_ascii_alphanumeric());
        if breaks.take(fewest).count() + 1 < fewest {
            return None;
        }
        let chars = chars_of(text);
        let key = |value: &[char]| value.iter().fold(0, |hash, &c| mix(hash, plain(c).to_ascii_lowercase().into()));
        let values: Vec<_> = values(&chars).map(|value| (key(&chars[value.clone()]), value)).collect();
        (values.len() >= fewest).then_some(Self { chars, values })
    }

    fn rows(&self) -> impl Iterator<Item = (u64, Range<usize>)> {
        self.values.windows(ROW).map(|row| (key(row), row[0].1.start..row[ROW - 1].1.end))
    }

    fn sentences(&self) -> impl Iterator<Item = (u64, Range<usize>)> {
        let first_from = |at: usize| self.values.partition_point(|(_, value)| value.start < at);
        sentences(&self.chars).filter_map(move |sentence| {
            let row = &self.values[first_from(sentence.start)..first_from(sentence.end)];
            (row.len() >= SHORTEST_SENTENCE && holds_sentence(&self.chars[sentence.clone()]))
                .then(|| (key(row), sentence))
        })
    }
}

fn key(row: &[(u64, Range<usize>)]) -> u64 {
    row.iter().fold(0, |hash, (value, _)| mix(hash, *value))
}
