//! Numbers in sequence each typed list that some steps have changed, and makes citations follow.
//!
//! The outline believes only numbers that are in sequence, so it cannot read the text that the steps leave. The clauses of
//! the text before them are followed there instead.

mod citations;
mod entries;
mod lists;
mod origins;
mod reader;

use std::ops::Range;

pub(crate) use citations::Spelt;
use entries::{Automatic, Entries};
use origins::Origins;
pub(crate) use reader::texts_named;

use crate::span::{CONTEXT, Ruler, with_context};
use crate::{Difference, Excerpt, Page, Splice};

/// Following text through steps takes time in the square of their number.
const MOST_STEPS: usize = 10_000;
/// More would not be read.
const MOST_DOUBTS: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RenumberError {
    #[error("this list already skips or repeats a number, so it is not renumbered; write its numbers yourself")]
    OutOfSequence(Excerpt),
    #[error("numbers such as {0:?} cannot be counted on; write them yourself")]
    Uncountable(String),
    #[error("a request that renumbers may make {MOST_STEPS} changes")]
    TooManySteps,
}

/// A citation that was left as it is, though the number that it may mean has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Doubt {
    /// In characters, before the renumbering.
    pub at: usize,
    pub words: String,
    /// Its clause is gone. Otherwise it may mean another clause or another text.
    pub is_gone: bool,
}

impl Page {
    /// The numbers of its clauses, and then its citations. A renumbering is right for any page that has the same.
    pub fn numbers_and_citations(&self) -> Vec<String> {
        let automatic = Automatic::of(self);
        let mut all = Vec::from_iter(
            Entries::of(self, &automatic).0.iter().filter_map(|entry| Some(entry.label.as_ref()?.cited())),
        );
        let text = Vec::from_iter(self.text.chars().take_while(|_| !all.is_empty()));
        all.extend(reader::chains(&text).flatten().map(|it| String::from_iter(&text[it.parts[0].start..it.end])));
        all
    }

    /// The further steps that put this page's numbers right, if `steps` have led to it from `earlier`.
    pub fn renumber(
        &self,
        earlier: &Self,
        steps: &[Difference],
    ) -> Result<(Vec<Difference>, Vec<Doubt>), RenumberError> {
        if steps.len() > MOST_STEPS {
            return Err(RenumberError::TooManySteps);
        }
        let automatic = [earlier, self].map(Automatic::of);
        let then = Entries::of(earlier, &automatic[0]);
        let now = then.followed(&self.text, &automatic[1], &Origins::new(steps));
        let numbers = lists::numbers(&then, &now, |bytes| {
            let shown = with_context(&earlier.text, bytes, CONTEXT, &(0..earlier.text.len()));
            Ruler::new(&earlier.text).excerpt(bytes.clone(), shown)
        })?;
        let (mut changes, mut doubts) = citations::follow(&self.with_references(), &then, &now, &numbers);
        changes.extend(now.0.iter().zip(numbers).filter_map(|(entry, number)| {
            let label = entry.label.as_ref().filter(|label| number.is_written && label.text != number.cited)?;
            Some((label.span.chars.clone(), number.cited))
        }));
        changes.sort_by_key(|(chars, _)| chars.start);
        doubts.truncate(MOST_DOUBTS);
        let mut growth = 0usize;
        let splice = |(chars, insert): (Range<usize>, String)| {
            let at = chars.start.wrapping_add(growth);
            growth = growth.wrapping_add(insert.chars().count()).wrapping_sub(chars.len());
            Difference::Splice(Splice { at, delete: chars.len(), insert })
        };
        Ok((changes.into_iter().map(splice).collect(), doubts))
    }
}
