//! The automatic numbers that a Word document has after some steps.

use std::sync::Arc;

use super::{Modelled, Note, Page};

/// The number of each paragraph, given the [line](super::Mark::line) that it is like.
type Count = dyn Fn(&[usize]) -> Vec<Option<String>> + Send + Sync;

#[derive(Clone)]
pub struct Counter(Arc<Count>);

impl std::fmt::Debug for Counter {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Counter")
    }
}

impl Page {
    /// Only the file knows how its lists count.
    pub fn with_counter(self, count: impl Fn(&[usize]) -> Vec<Option<String>> + Send + Sync + 'static) -> Self {
        Self { counter: Some(Counter(Arc::new(count))), ..self }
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
    pub(crate) fn automatic_numbers(&self) -> Vec<(std::ops::Range<usize>, String)> {
        let Some(Counter(count)) = &self.counter else { return Vec::new() };
        let (models, mut end, mut like) = (rustc_hash::FxHashMap::from_iter(self.models.iter().copied()), 0, 0);
        let line = |words: &str| {
            let start = end;
            end += words.chars().count();
            like = models.get(&(end - 1)).copied().or(self.mark_at(end - 1).map(|it| it.line)).unwrap_or(like);
            (start..end, like)
        };
        let (lines, likes): (Vec<_>, Vec<_>) = self.text.split_inclusive('\n').map(line).unzip();
        lines.into_iter().zip(count(&likes)).filter_map(|(chars, number)| Some((chars, number?))).collect()
    }
}
