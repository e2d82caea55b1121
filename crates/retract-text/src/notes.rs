//! What an edit's author tells its reviewers. A note is a field of the edit's change, and names some of its operations.

use std::ops::Range;

use crate::change::notes_in;
use crate::codec::{Reader, Sink};
use crate::local::Ops;
use crate::{Document, Passage, RunId};

/// A note on some of an edit's steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Note {
    pub steps: Range<usize>,
    pub text: String,
}

/// The field for some notes. `starts` has the number of each step's first operation, and then that after the last.
pub(crate) fn field_of(notes: &[Note], starts: &[u32]) -> Vec<u8> {
    let mut field = Vec::new();
    for Note { steps, text } in notes {
        let [start, end] = [steps.start, steps.end].map(|step| starts[step.min(starts.len() - 1)]);
        if start < end {
            [start, end].into_iter().for_each(|seq| field.varint(seq.into()));
            field.bytes(text.as_bytes());
        }
    }
    field
}

fn read_field(field: &[u8]) -> impl Iterator<Item = (Range<u32>, &str)> {
    let mut reader = Reader::new(field);
    std::iter::from_fn(move || Some((reader.u32().ok()?..reader.u32().ok()?, reader.text().ok()?)))
}

impl Document {
    /// Gives the notes to the one edit that `write` makes.
    pub fn noting<T>(&mut self, notes: &[Note], write: impl FnOnce(&mut Self) -> T) -> T {
        self.history.planned_notes = notes.to_vec();
        let written = write(self);
        self.history.planned_notes = Vec::new();
        written
    }

    /// For each of a run's passages, the notes of its edits, each once and the oldest first.
    pub fn notes_of(&self, run: RunId, passages: &[Passage]) -> Vec<Vec<String>> {
        let (history, mut all) = (&self.history, vec![Vec::<String>::new(); passages.len()]);
        let noted = history.verbatim.iter().map(|(&lv, bytes)| (history.graph.op(lv), bytes));
        let noted = noted.filter(|(last, _)| history.run_of(last.chain).id == run);
        let mut fields = Vec::from_iter(noted.filter_map(|(last, bytes)| Some((last, notes_in(bytes)?))));
        if fields.is_empty() {
            return all;
        }
        fields.sort_unstable_by_key(|&(last, field)| (last.seq, field));
        let edits_of = |(index, passage): (usize, &Passage)| {
            history.passage_edits([&passage.id]).unwrap_or_default().into_iter().map(move |ops| (ops, index))
        };
        let mut edits = Vec::from_iter(passages.iter().enumerate().flat_map(edits_of));
        edits.sort_unstable();
        // Passages can share edits, so a search goes by the furthest end so far.
        let further = |reach: &mut (u32, u32), (ops, _): &(Ops, usize)| {
            *reach = (ops.chain, ops.end).max(*reach);
            Some(*reach)
        };
        let reaches = Vec::from_iter(edits.iter().scan((0, 0), further));
        for (last, field) in fields {
            for (Range { start, end }, text) in read_field(field) {
                let named = Ops { chain: last.chain, start, end };
                let from = &edits[reaches.partition_point(|&reach| reach <= (named.chain, start))..];
                let near = from.iter().take_while(|(ops, _)| (ops.chain, ops.start) < (named.chain, end));
                for (_, index) in near.filter(|(ops, _)| ops.overlap(named) > 0) {
                    if !all[*index].iter().any(|known| known == text) {
                        all[*index].push(text.to_owned());
                    }
                }
            }
        }
        all
    }
}
