//! Whole sentences that others wrote again: as the run had altered them, or as a revert now restores them.

use std::ops::Range;

use retract_prose::distance::{Edit, Hunk};
use retract_prose::{sentences, values};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::checkout::View;

/// The sentences of only so many hunks are read, so that a long run's revert does not cost a pass over each.
const MOST_HUNKS: usize = 256;
/// A sentence is followed this far from a hunk, in characters.
const REACH: usize = 600;
/// A sentence of fewer words is a heading or a formula.
const FEWEST_WORDS: usize = 5;

/// The sentences that a revert has changed, each as its words with one space between.
#[derive(Default)]
pub(super) struct Repeats {
    written: FxHashSet<String>,
    restored: FxHashSet<String>,
}

fn keyed(text: &[char]) -> impl Iterator<Item = (String, Range<usize>)> {
    sentences(text).filter_map(|sentence| {
        let chars = &text[sentence.clone()];
        let (mut key, mut words) = (String::with_capacity(chars.len()), 0);
        for value in values(chars) {
            key.extend((words > 0).then_some(' '));
            chars[value].iter().for_each(|&c| key.push(c));
            words += 1;
        }
        (words >= FEWEST_WORDS).then_some((key, sentence))
    })
}

impl Repeats {
    pub fn of(view: View, revert: &[Hunk]) -> Self {
        let (mut repeats, is_near) = (Self::default(), |a: &Hunk, b: &Hunk| b.range.start - a.range.end < REACH);
        for hunks in revert[..revert.len().min(MOST_HUNKS)].chunk_by(is_near) {
            let start = hunks[0].range.start.saturating_sub(REACH);
            let now: Vec<char> = view.slice(start..hunks[hunks.len() - 1].range.end + REACH).chars().collect();
            let (mut before, mut done) = (Vec::with_capacity(now.len()), 0);
            for hunk in hunks {
                before.extend(now[done..hunk.range.start - start].iter().copied().chain(hunk.before.chars()));
                done = hunk.range.end - start;
            }
            before.extend(&now[done..]);
            // Counted, since the copy may be among them.
            let mut gained = FxHashMap::<String, i32>::default();
            for (text, step) in [(now, 1), (before, -1)] {
                keyed(&text).for_each(|(key, _)| *gained.entry(key).or_default() += step);
            }
            for (key, count) in gained.into_iter().filter(|(_, count)| *count != 0) {
                if count > 0 { &mut repeats.restored } else { &mut repeats.written }.insert(key);
            }
        }
        repeats
    }

    /// Adds sentences of the run's that others have cut, so that the revert could not change them.
    pub fn with_cut(mut self, texts: &[Vec<char>]) -> Self {
        self.written.extend(texts.iter().flat_map(|text| keyed(text)).map(|(key, _)| key));
        self
    }

    pub fn sentences(&self) -> impl Iterator<Item = &str> {
        self.written.iter().chain(&self.restored).map(String::as_str)
    }

    /// Where an edit repeats one. Whoever had seen the revert knew of what it restored.
    pub fn find(&self, Edit { hunk, saw_revert }: &Edit) -> Vec<Range<usize>> {
        let (text, at): (Vec<char>, _) = (hunk.now.chars().collect(), hunk.range.start);
        let repeats = |key: &String| self.written.contains(key) || (!saw_revert && self.restored.contains(key));
        keyed(&text).filter(|(key, _)| repeats(key)).map(|(_, it)| at + it.start..at + it.end).collect()
    }
}
