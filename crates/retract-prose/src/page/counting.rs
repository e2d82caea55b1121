//! The automatic numbers that a Word document has after some steps.

use std::sync::Arc;

use super::{Mark, Modelled, Note, OBJECT, Page, Restated};
use crate::renumber::Spelt;
use crate::{Difference, RelocateError, Span, Splice};

/// No reference to a clause shows more bytes.
const LONGEST_REFERENCE: usize = 30;

/// The number of each paragraph, given the [line](super::Mark::line) that it is like.
type Count = dyn Fn(&[usize]) -> Vec<Option<String>> + Send + Sync;

#[derive(Clone)]
pub struct Counter {
    count: Arc<Count>,
    /// By line. Equal for those that count on from each other.
    lists: Arc<[Option<u64>]>,
}

impl std::fmt::Debug for Counter {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Counter")
    }
}

impl Page {
    /// Only the file knows how its lists count.
    pub fn with_counter(
        self,
        lists: Vec<Option<u64>>,
        count: impl Fn(&[usize]) -> Vec<Option<String>> + Send + Sync + 'static,
    ) -> Self {
        Self { counter: Some(Counter { count: Arc::new(count), lists: lists.into() }), ..self }
    }

    /// The `moves` of a clause to the side of one like it in another list, and steps that make it count there. A paragraph's end
    /// holds its list, so each gets a new one, like that of the nearest paragraph of its level in that list.
    pub fn joining_list(
        &self,
        passage: &Span,
        target: &Span,
        moves: Vec<Difference>,
    ) -> Result<Restated, RelocateError> {
        let list = |mark: &Mark| *self.counter.as_ref()?.lists.get(mark.line)?;
        let form = |mark: &Mark| {
            let kind =
                |c: char| if c.is_alphanumeric() { (c.is_numeric(), c.is_lowercase(), ' ') } else { (false, false, c) };
            let mut form =
                Vec::from_iter(mark.number.as_deref().unwrap_or_default().trim_end_matches('.').chars().map(kind));
            form.dedup();
            (mark.level, form)
        };
        let heads = self.mark_at(passage.chars.start).zip(self.mark_at(target.chars.start));
        let is_sibling = |(own, other): &(&Mark, &Mark)| list(own) != list(other) && form(own) == form(other);
        let lists = heads.filter(is_sibling).and_then(|(own, other)| list(own).zip(list(other)));
        let (Some((from, to)), Some(&Difference::Move { at, len, .. })) = (lists, moves.last()) else {
            return Ok(moves.into());
        };
        let of_list = |chars: std::ops::Range<usize>, wanted: u64| {
            self.notes_in(chars).iter().filter_map(move |(at, note)| match note {
                Note::Mark(mark) if list(mark) == Some(wanted) => Some((*at, mark.level)),
                _ => None,
            })
        };
        let (now, mut joined) =
            (|at: usize| moves[moves.len() - 1].follow(at).unwrap_or(at), Restated::from(moves.clone()));
        for (end, level) in of_list(at..at + len, from) {
            let models = of_list(0..usize::MAX, to).filter(|it| it.1 == level);
            let (model, _) =
                models.min_by_key(|it| it.0.abs_diff(target.chars.start)).ok_or(RelocateError::NoSuchLevel)?;
            joined.steps.push(Difference::Splice(Splice { at: now(end), delete: 1, insert: "\n".to_owned() }));
            joined.modelled.push(Modelled { new: now(end)..now(end) + 1, model: now(model), is_in_base: false });
        }
        Ok(joined)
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
    pub(crate) fn automatic_numbers(&self) -> Vec<(std::ops::Range<usize>, String)> {
        let Some(Counter { count, .. }) = &self.counter else { return Vec::new() };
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
