//! The automatic numbers that a Word document has after some steps.

use std::ops::Range;
use std::sync::Arc;

use super::{Modelled, Note, OBJECT, Page};
use crate::Difference;
use crate::renumber::Spelt;

/// No reference to a clause shows more bytes.
const LONGEST_REFERENCE: usize = 30;

/// The number of each paragraph, given the [line](super::Mark::line) that it is like, and the lines that steps have moved.
type Count = dyn Fn(&[usize], Vec<Range<usize>>) -> Vec<Option<String>> + Send + Sync;

#[derive(Clone)]
pub struct Counter(Arc<Count>);

impl std::fmt::Debug for Counter {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Counter")
    }
}

/// Where some moved characters are after more steps, and those that these move.
pub(super) fn moved_after(moved: &[Range<usize>], steps: &[Difference]) -> Vec<Range<usize>> {
    let mut moved = moved.to_vec();
    for step in steps {
        if let Difference::Move { at, len, .. } = *step {
            moved.extend((len > 0).then_some(at..at + len));
        }
        moved.retain_mut(|chars| {
            let ends =
                chars.clone().find_map(|at| step.follow(at)).zip(chars.clone().rev().find_map(|at| step.follow(at)));
            ends.filter(|(first, last)| first <= last).map(|(first, last)| *chars = first..last + 1).is_some()
        });
    }
    moved
}

impl Page {
    /// Only the file knows how its lists count.
    pub fn with_counter(
        self,
        count: impl Fn(&[usize], Vec<Range<usize>>) -> Vec<Option<String>> + Send + Sync + 'static,
    ) -> Self {
        Self { counter: Some(Counter(Arc::new(count))), ..self }
    }

    /// The text with the numbers that its references showed before any step.
    pub(crate) fn with_references(&self) -> Spelt {
        let mut spelt = Spelt::default();
        for (at, c) in self.text.chars().enumerate() {
            let is_number = |shown: &str| {
                shown.len() <= LONGEST_REFERENCE
                    && shown.contains(|c: char| c.is_numeric() || c == '(')
                    && shown.chars().all(|c| c.is_alphanumeric() || ".() ".contains(c))
                    && (shown.starts_with('(') || !spelt.chars.last().is_some_and(|it| it.is_alphanumeric()))
            };
            match (c == OBJECT).then(|| self.notes_in(at..at + 1)) {
                Some([(_, Note::Object(shown))]) if is_number(shown) => {
                    let start = spelt.chars.len();
                    spelt.chars.extend(shown.chars());
                    spelt.references.push((start..spelt.chars.len(), at));
                }
                _ => spelt.chars.push(c),
            }
        }
        spelt
    }

    /// Makes new paragraphs like their models.
    pub fn follow_models(&mut self, modelled: &[Modelled]) {
        for Modelled { new, model, .. } in modelled.iter().filter(|it| !it.is_in_base) {
            if let [(_, Note::Mark(mark))] = self.notes_in(*model..model + 1) {
                self.models.push((new.start, mark.line));
            }
        }
    }

    /// The characters of each line that Word numbers, with its end, and that number as it is now.
    pub(crate) fn automatic_numbers(&self) -> Vec<(Range<usize>, String)> {
        let Some(Counter(count)) = &self.counter else { return Vec::new() };
        let (models, mut end, mut like) = (rustc_hash::FxHashMap::from_iter(self.models.iter().copied()), 0, 0);
        let line = |words: &str| {
            let start = end;
            end += words.chars().count();
            like = models.get(&(end - 1)).copied().or(self.mark_at(end - 1).map(|it| it.line)).unwrap_or(like);
            (start..end, like)
        };
        let (lines, likes): (Vec<_>, Vec<_>) = self.text.split_inclusive('\n').map(line).unzip();
        let index = |at: usize| lines.partition_point(|it: &Range<usize>| it.end <= at);
        let moved = self.moved.iter().map(|chars| index(chars.start)..index(chars.end)).collect();
        lines.into_iter().zip(count(&likes, moved)).filter_map(|(chars, number)| Some((chars, number?))).collect()
    }
}
