//! A new clause that looks like its sibling. A typed number is copied, and put right by [`Page::renumber`].

use std::ops::Range;

use super::{LookError, Page, Restated};
use crate::compare::{line_ends, with_line_ends, with_quotes};
use crate::outline::{Marker, after_separator, is_caption, lines};
use crate::span::Ruler;
use crate::{Clause, Difference, Side, Splice, around_number, is_line_end};

const EMPHASIS: [char; 2] = ['*', '_'];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddError {
    #[error("the new clause has no text")]
    Empty,
    #[error("the new clause gets its number from its place; leave numbers out of its text")]
    Numbered,
    #[error("that clause begins in the middle of a line; add one after it, or edit it by quote")]
    InLine,
    #[error(transparent)]
    Look(#[from] LookError),
}

/// New characters of a Word document, and the one whose format they take. The offsets are into the text that has them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Modelled {
    pub new: Range<usize>,
    pub model: usize,
    /// The model's is into the text before the request's first step instead, and it may have been deleted since.
    pub is_in_base: bool,
}

impl Modelled {
    /// The same after a further step, unless that deletes the model or an end of the new text.
    pub fn after(&self, step: &Difference) -> Option<Self> {
        Some(Self {
            new: step.follow(self.new.start)?..step.follow(self.new.end - 1)? + 1,
            model: if self.is_in_base { self.model } else { step.follow(self.model)? },
            ..*self
        })
    }
}

fn insertion(at: usize, insert: String) -> Difference {
    Difference::Splice(Splice { at, delete: 0, insert })
}

impl Page {
    /// The number that a clause begins with, unless that is automatic.
    pub(crate) fn typed_number(&self, clause: &Clause) -> Option<Marker<'_>> {
        clause.count.filter(|_| self.mark_at(clause.span.chars.start).is_none_or(|mark| mark.number.is_none()))?;
        let line = lines(&self.text[clause.span.bytes.clone()]).next()?;
        line.marker.map(|marker| *marker).or_else(|| Marker::parse(line.text, true))
    }

    /// The step that puts `new` on one side of `sibling`, which is one of `clauses`.
    pub fn add_clause(
        &self,
        clauses: &[Clause],
        (side, sibling): (Side, &Clause),
        new: &str,
    ) -> Result<Restated, AddError> {
        let (text, span) = (&self.text, &sibling.span);
        let new = with_quotes(&new.trim().replace("\r\n", "\n"), ["", ""], &[&text[span.bytes.clone()], text]);
        let is_automatic = self.mark_at(span.chars.start).is_some_and(|mark| mark.number.is_some());
        let has_number = |line: &str| around_number(line).1.is_some();
        if new.is_empty() {
            return Err(AddError::Empty);
        } else if sibling.number.is_some()
            && new.lines().take(if is_automatic { usize::MAX } else { 1 }).any(has_number)
        {
            return Err(AddError::Numbered);
        } else if side == Side::Before && text[..span.bytes.start].ends_with(|c| !is_line_end(c) && c != '\u{feff}') {
            return Err(AddError::InLine);
        }
        if self.is_word() {
            let new = self.headed(sibling, &self.with_tokens(&new, ""));
            let (step, modelled) = self.add_paragraphs((side, sibling), &new, self.gap(clauses, sibling));
            return Ok(self.without_tokens(step, modelled)?);
        }
        let [new, gap] = [self.headed(sibling, &new), "\n".repeat(self.gap(clauses, sibling))]
            .map(|it| with_line_ends(&it, &[text]).into_owned());
        let step = match side {
            Side::Before => insertion(span.chars.start, new + &gap),
            Side::After => {
                let blanks = text[span.bytes.end..].chars().take_while(|&c| crate::words::is_blank(c)).count();
                insertion(span.chars.end + blanks, gap + &new)
            }
        };
        Ok(vec![step].into())
    }

    /// How many line ends part a clause from its siblings.
    fn gap(&self, clauses: &[Clause], clause: &Clause) -> usize {
        let above = |clause: &Clause| {
            let before = &self.text[..clause.span.bytes.start];
            Some(line_ends(&before[before.trim_end().len()..]).count()).filter(|&count| count > 0)
        };
        let next = clauses
            .iter()
            .find(|it| it.span.bytes.start >= clause.span.bytes.end)
            .filter(|it| it.depth == clause.depth);
        above(next.unwrap_or(clause)).unwrap_or(if self.is_word() { 1 } else { 2 })
    }

    /// A text with the indent, marks and number that a clause begins with.
    fn headed(&self, clause: &Clause, new: &str) -> String {
        let own = &self.text[clause.span.bytes.clone()];
        let first = own.split(is_line_end).next().unwrap_or_default().trim_end();
        let level = lines(own).next().and_then(|line| line.heading).filter(|_| !self.is_word());
        let new = if level.is_some() { new.trim_start_matches('#').trim_start() } else { new };
        let hashes = level.map_or(String::new(), |level| "#".repeat(level) + " ");
        let Some(marker) = self.typed_number(clause) else { return hashes + new };
        let lead =
            &first[..first.len() - first.trim_start_matches(|c: char| c.is_whitespace() || "#>*_-+".contains(c)).len()];
        let trail = &marker.rest[..marker.rest.len() - after_separator(marker.rest).len()];
        // Emphasis that begins after the number is the title's, which is the writer's to mark.
        let trail = trail
            .rfind(char::is_whitespace)
            .map_or(format!("{trail} "), |_| trail.trim_end_matches(|c: char| !c.is_whitespace()).to_owned());
        let (hashes, cited) = (if lead.contains('#') { "" } else { &hashes }, marker.cited);
        let open = if trail.contains(EMPHASIS) { "" } else { &lead[lead.trim_end_matches(EMPHASIS).len()..] };
        let (close, (title, body)) =
            (String::from_iter(open.chars().rev()), new.split_at(new.find('\n').unwrap_or(new.len())));
        let (stop, blank) = trail.split_at(trail.trim_end().len());
        match new.strip_prefix(open) {
            Some(rest) => format!("{hashes}{lead}{cited}{trail}{rest}"),
            None if is_caption(title) => format!("{hashes}{lead}{cited}{trail}{title}{close}{body}"),
            None => format!("{hashes}{lead}{cited}{stop}{close}{blank}{new}"),
        }
    }

    /// The first line is to be like the sibling's first, and any others like its second.
    fn add_paragraphs(&self, (side, sibling): (Side, &Clause), new: &str, gap: usize) -> (Difference, Vec<Modelled>) {
        let (text, mut ruler, Range { start, end }) = (&self.text, Ruler::new(&self.text), sibling.span.bytes.clone());
        let line_at = |at: usize| {
            text[..at].rfind('\n').map_or(0, |it| it + 1)..text[at..].find('\n').map_or(text.len(), |by| at + by)
        };
        let (first, last) = (line_at(start), line_at(end));
        let second = text[first.end.min(end)..end].find(char::is_alphanumeric).map(|by| line_at(first.end + by));
        let models = [first.clone()].into_iter().chain(std::iter::repeat(second.unwrap_or(first.clone())));
        let mut lines = Vec::from_iter(new.lines().filter(|line| !line.trim().is_empty()).zip(models));
        // Where empty paragraphs set the clauses apart, one of those is the model for more.
        let is_empty = |&at: &usize| at > 0 && text.get(at - 1..=at) == Some("\n\n");
        if let Some(empty) = [first.start.saturating_sub(1), last.end + 1].into_iter().find(is_empty) {
            let index = if side == Side::After { 0 } else { lines.len() };
            lines.splice(index..index, std::iter::repeat_n(("", empty..empty), gap - 1));
        }
        let at = ruler.chars_before(if side == Side::Before { first.start } else { text.len().min(last.end + 1) });
        let mut insert = String::from(if side == Side::After && last.end == text.len() { "\n" } else { "" });
        let (mut next, mut modelled) = (at + insert.len(), Vec::new());
        for (line, model) in lines {
            let like = &text[model.clone()];
            let (title, body) = line.split_at(title_len(like).and(title_len(line)).unwrap_or(0));
            let ends = [
                like.find(char::is_alphabetic),
                like.rfind(|c: char| c.is_alphabetic() || c.is_ascii_punctuation()),
                None,
            ];
            for (words, like) in [title, body, "\n"].into_iter().zip(ends).filter(|(words, _)| !words.is_empty()) {
                let new = next..next + words.chars().count();
                next = new.end;
                let model = ruler.chars_before(like.map_or(model.end, |by| model.start + by));
                modelled.push(Modelled { new, model, is_in_base: false });
                insert.push_str(words);
            }
        }
        (insertion(at, insert), modelled)
    }
}

/// How long the title is that a paragraph begins with, which often has a format of its own.
fn title_len(line: &str) -> Option<usize> {
    let words = around_number(line).1.unwrap_or(line);
    let len = words.find(". ").filter(|&len| is_caption(&words[..len]))?;
    Some(line.len() - words.len() + len + 1)
}
