//! Which of a run's passages a revert by clause takes back: those that the redline shows in it.
//!
//! A line that was moved and reworded is the same change as a deleted line and a new one, so no wording decides that. Where
//! a line may have come into the clause or left it, the reviewer has to see the selection first.

mod look_alikes;

use std::ops::Range;

use retract_api::Code;
use retract_prose::is_line_end;
use retract_text::{AnchorRange, Clauses, Document, Passage, RunId, Unit, Version};

use super::extract::parse_version;
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::reading::{Outlined, find_clause_to_write};
use super::views::Text;

/// A line in which only one phrase of so many words has changed is taken for the line that stood there, not for one that moved.
const LONGEST_PHRASE: usize = 3;
/// The same for scripts without spaces.
const LONGEST_PHRASE_CHARS: usize = 24;

/// A run's passages, and how they stand to one clause.
pub struct InClause {
    passages: Vec<Passage>,
    /// The clause's characters, unless the run has deleted it.
    shown: Option<Range<usize>>,
    /// Indexes of those in the clause.
    selected: Vec<usize>,
    /// Indexes of those outside it that may be the other half of a selected one.
    related: Vec<usize>,
    /// Taking back the selected ones may also change, lose or double text of another clause.
    is_in_doubt: bool,
}

/// The IDs of the passages that a revert by clause takes back, and the clause's stretch if it shows. With `previewed` they are
/// what its dry run showed.
pub async fn select(
    handle: &Handle,
    run: RunId,
    clause: String,
    previewed: Option<Version>,
) -> Result<(Vec<String>, Option<AnchorRange>)> {
    let (shown, version, ids) = find(handle, run, clause, previewed).await?;
    let anchors = |document: &mut Document| {
        Ok(shown.map(|chars| document.anchor_range_at(&version, chars, Unit::Scalar)).transpose()?)
    };
    Ok((ids, handle.read(anchors).await?))
}

async fn find(
    handle: &Handle,
    run: RunId,
    clause: String,
    previewed: Option<Version>,
) -> Result<(Option<Range<usize>>, Version, Vec<String>)> {
    let unit = handle.unit;
    let Some(version) = previewed else {
        let (name, answer) = (clause.clone(), |found: InClause, text: Outlined| {
            Ok((found.shown.clone(), parse_version("version", &text.version)?, found.unseen(text.version)?))
        });
        let unseen = move |text: Outlined, passages| answer(InClause::find(&text, passages, &name, unit)?, text);
        let on_copy = move |copy: &mut Document| {
            let (text, passages) = (Outlined::of(copy)?, copy.passages(run)?);
            answer(InClause::find_in(copy, run, (&text, passages), &clause, unit)?, text)
        };
        let found = Outlined::review(handle, run, move |document| Ok(document.passages(run)?), unseen).await;
        let is_missing = found.as_ref().is_err_and(|failure| failure.code() == Code::NotFound);
        let is_word = |document: &mut Document| Ok(document.attachment().is_some());
        return if is_missing && handle.read(is_word).await? { handle.study(on_copy).await } else { found };
    };
    let as_seen = move |copy: &mut Document| {
        let (text, passages) = copy.passages_at(run, &version)?;
        let text = if copy.attachment().is_some() {
            crate::word::Source::of(copy, Some(&version))?.page()?
        } else {
            text.into()
        };
        let found = InClause::find_in(copy, run, (&Outlined::new(version.to_string(), text), passages), &clause, unit)?;
        Ok((found.shown.clone(), version, found.ids()))
    };
    handle.study(as_seen).await
}

impl InClause {
    /// As [`Self::find`]. A deleted clause of a Word document, whose number is not in its text, also goes by the one that
    /// it had before the run.
    pub fn find_in(
        copy: &mut Document,
        run: RunId,
        (present, passages): (&Outlined, Vec<Passage>),
        clause: &str,
        unit: Unit,
    ) -> Result<Self> {
        let Some(before) = copy.attachment().and_then(|_| copy.version_before(run)) else {
            return Self::find(present, passages, clause, unit);
        };
        let failure = match Self::find(present, passages.clone(), clause, unit) {
            Err(failure) if failure.code() == Code::NotFound => failure,
            found => return found,
        };
        let then = Outlined::new(String::new(), crate::word::Source::of(copy, Some(&before))?.page()?);
        let Ok(old) = find_clause_to_write(&then.text.string, &then.outline, clause, unit) else { return Err(failure) };
        let lines = then.text.string[old.span.bytes.clone()].trim();
        // The passages are found by its words, which must then be its alone.
        let stands_alone = |&(at, _): &(usize, &str)| {
            let (before, after) = (&then.text.string[..at], &then.text.string[at + lines.len()..]);
            before.chars().next_back().is_none_or(is_line_end) && after.chars().next().is_none_or(is_line_end)
        };
        if then.text.string.match_indices(lines).filter(stands_alone).count() > 1 {
            return Err(failure);
        }
        let has_deleted = |it: &Passage| {
            it.present.trim().is_empty() && format!("\n{}\n", it.original).contains(&format!("\n{lines}\n"))
        };
        let selected = Vec::from_iter((0..passages.len()).filter(|&index| has_deleted(&passages[index])));
        let [first, ..] = selected[..] else { return Err(failure) };
        // Its name in the redline brings the usual questions.
        let named = Clauses::new(&present.text.string, &present.outline, &passages).names(first);
        let named = named.and_then(|[name, _]| Self::find(present, passages.clone(), &name, unit).ok());
        let is_exact = selected.len() == 1 && passages[first].original.trim() == lines;
        let named = named.filter(|it| is_exact && it.selected == selected);
        Ok(named.unwrap_or(Self { passages, shown: None, selected, related: Vec::new(), is_in_doubt: true }))
    }

    pub fn find(present: &Outlined, passages: Vec<Passage>, clause: &str, unit: Unit) -> Result<Self> {
        let (text, outline) = (&present.text.string, &present.outline);
        let clauses = Clauses::new(text, outline, &passages);
        let (span, shown) = match find_clause_to_write(text, outline, clause, unit) {
            Ok(found) => (clauses.widen(found), Some(&found.span.chars)),
            // One that the run deleted goes by its old number.
            Err(failure) if failure.code() == Code::NotFound => {
                let name = clause.strip_suffix(Clauses::DELETED).unwrap_or(clause);
                let deleted = find_clause_to_write(text, clauses.outline(), name, unit).map_err(|_| failure)?;
                (deleted.span.chars.clone(), None)
            }
            Err(failure) => return Err(failure),
        };
        let (selected, outside): (Vec<_>, Vec<_>) = (0..passages.len()).partition(|&it| clauses.is_in(it, &span));
        if selected.is_empty() {
            return Err(Failure::new(Code::NoMatch, "the run changed nothing in that clause"));
        }
        // With the hidden clauses put back, a doubled number can make the next clause read as part of this one.
        let shows_outside = |passage: &Passage| {
            let mut chars = passage.present.chars().zip(passage.at.chars as usize..);
            shown.is_some_and(|clause| chars.any(|(c, at)| !c.is_whitespace() && !clause.contains(&at)))
        };
        let standing = || selected.iter().map(|&index| (index, &passages[index])).filter(|(_, it)| !it.reverted);
        let crosses = |(index, it): (usize, &Passage)| match it.moved_from {
            Some(_) => !clauses.holds_an_end(index, &span),
            None => clauses.sticks_out(index, &span) || shows_outside(it),
        };
        let halves = Vec::from_iter((0..passages.len()).map(|index| Half::of(&present.text, &passages, index)));
        let has_lines = standing().any(|(index, _)| halves[index].changes_lines);
        let has_deletion = standing().any(|(index, _)| halves[index].deletes_words);
        // A heading that moves takes over all the text that it passes.
        let reach = |it: &Passage| it.moved_from.map(|from| from.min(it.at)..=from.max(it.at + it.len));
        let moves: Vec<_> = standing().filter_map(|(_, it)| reach(it)).collect();
        let alike = look_alikes::of(&present.text, &passages, &selected);
        let is_related = |&index: &usize| {
            let (other, Half { changes_lines, deletes_words }) = (&passages[index], halves[index]);
            let was_passed = || moves.iter().any(|reach| reach.contains(&other.at));
            !other.reverted
                && (has_lines && deletes_words
                    || has_deletion && changes_lines
                    || was_passed()
                    || alike.binary_search(&index).is_ok())
        };
        let related: Vec<usize> = outside.into_iter().filter(is_related).collect();
        let crosses = standing().any(crosses);
        Ok(Self { is_in_doubt: crosses || !related.is_empty(), shown: shown.cloned(), passages, selected, related })
    }

    pub fn ids(&self) -> Vec<String> {
        self.ids_of(&self.selected)
    }

    fn ids_of(&self, indexes: &[usize]) -> Vec<String> {
        indexes.iter().map(|&index| self.passages[index].id.clone()).collect()
    }

    /// The IDs for a caller who has seen no preview.
    fn unseen(self, version: String) -> Result<Vec<String>> {
        if !self.is_in_doubt {
            return Ok(self.ids());
        }
        let message = "the run may have moved text into this clause or out of it, so taking back the clause alone could \
                lose or double that text; see a dry run and send its version as `previewed`, or choose among the passages";
        Err(Failure::new(Code::Ambiguous, message).with(|error| {
            (error.selected, error.related) = (self.ids(), self.ids_of(&self.related));
            error.version = Some(version);
        }))
    }

    /// The selected passages and the related ones, as a dry run lists them.
    pub fn listed(self, present: &Outlined, unit: Unit) -> [Vec<retract_api::Passage>; 2] {
        let all = present.text.passages(self.passages, &present.outline, unit);
        [self.selected, self.related].map(|indexes| indexes.into_iter().map(|index| all[index].clone()).collect())
    }
}

/// The ways in which a passage may be one half of a line that was moved and reworded.
#[derive(Clone, Copy)]
struct Half {
    /// It adds or removes a line. That one's line end may have come or gone with another passage.
    changes_lines: bool,
    /// It deletes more than a number, or than the one short phrase that its line has lost.
    deletes_words: bool,
}

impl Half {
    fn of(text: &Text, passages: &[Passage], index: usize) -> Self {
        let Passage { at, len, original, written, .. } = &passages[index];
        let (start, end) = (at.chars as usize, (*at + *len).chars as usize);
        let is_edge = |at: usize| text.slice(at..at + 1).chars().all(is_line_end);
        let fills_line = || start.checked_sub(1).is_none_or(is_edge) && is_edge(end);
        let changes_lines = original.matches(is_line_end).count() != written.matches(is_line_end).count()
            || (original.is_empty() || written.is_empty()) && fills_line();
        let shares_line = |pair: &[Passage]| {
            let between = (pair[0].at + pair[0].len).chars as usize..pair[1].at.chars as usize;
            let is_parted = [&pair[0].original, &pair[0].written]
                .iter()
                .all(|it| it.is_empty() || it.ends_with(is_line_end))
                || [&pair[1].original, &pair[1].written].iter().all(|it| it.is_empty() || it.starts_with(is_line_end));
            !is_parted && (between.is_empty() || !text.slice(between).contains(is_line_end))
        };
        let is_alone = || !passages[index.saturating_sub(1)..passages.len().min(index + 2)].windows(2).any(shares_line);
        let is_short = |words: &&String| {
            words.split_whitespace().count() <= LONGEST_PHRASE && words.chars().count() <= LONGEST_PHRASE_CHARS
        };
        let is_phrase = !changes_lines && [original, written].iter().all(is_short) && !fills_line() && is_alone();
        Self { changes_lines, deletes_words: original.contains(char::is_alphabetic) && !is_phrase }
    }
}

#[cfg(test)]
mod cases;
#[cfg(test)]
mod tests;
