//! A Word document as the Markdown that says the same, and the way back to its own offsets.
//!
//! A blank line follows each paragraph. Signs that Markdown would take for marks are disguised as characters that no text
//! has. Numbers, headings' marks and what objects show are put in.

use std::ops::Range;

use super::{Note, OBJECT, Page};
use crate::Excerpt;
use crate::outline::lines;
use crate::span::Ruler;

/// An opening bracket is left, since it is no mark without its partner, and the outline reads `[2. Optional clause]`.
pub const SIGNS: [char; 9] = ['*', '_', '`', '\\', '~', ']', '<', '>', '#'];
/// The first of Unicode's noncharacters.
const DISGUISES: u32 = 0xfdd0;
/// So many underscores are a blank, by which the outline knows a signature block.
const BLANK: &str = "____";

#[derive(Clone, Copy)]
pub struct With {
    pub objects: bool,
    pub numbers: bool,
    pub headings: bool,
}

impl With {
    pub const HEADINGS: Self = Self { objects: true, numbers: true, headings: true };
}

pub struct Spelling {
    pub text: String,
    /// In order, each stretch of the page's bytes that is spelt otherwise, and the bytes of that.
    changes: Vec<[Range<usize>; 2]>,
    body_end: usize,
}

fn disguise(text: &str, at: usize, c: char) -> Option<char> {
    let index = SIGNS.iter().position(|&sign| sign == c)?;
    let near = &text.as_bytes()[at.saturating_sub(BLANK.len() - 1)..text.len().min(at + BLANK.len())];
    let is_blank = c == '_' && near.windows(BLANK.len()).any(|row| row == BLANK.as_bytes());
    char::from_u32(DISGUISES + index as u32).filter(|_| !is_blank)
}

/// A writer's words, spelt like the page.
pub fn disguised(words: &str) -> String {
    let words = words.replace("\r\n", "\n");
    String::from_iter(words.char_indices().map(|(at, c)| disguise(&words, at, c).unwrap_or(c))).replace('\n', "\n\n")
}

pub fn undisguised(spelt: &str) -> String {
    let lines = spelt
        .split("\n\n")
        .map(|line| if line.starts_with('#') { line.split_once(' ').map_or("", |it| it.1) } else { line });
    let own = |c: char| SIGNS.get((c as u32).wrapping_sub(DISGUISES) as usize).copied().unwrap_or(c);
    Vec::from_iter(lines).join("\n").chars().map(own).collect()
}

/// Styles of headings are often used to number or indent whole paragraphs.
fn can_be_heading(line: &str) -> bool {
    const MOST_WORDS: usize = 30;
    const MOST_WORDS_WITH_STOP: usize = 6;
    let is_sentence = lines(line).next().is_some_and(|it| it.is_stopped() && !it.is_caption());
    line.contains(char::is_alphanumeric)
        && line.split_whitespace().nth(if is_sentence { MOST_WORDS_WITH_STOP } else { MOST_WORDS }).is_none()
}

impl Spelling {
    pub fn new(page: &Page, with: With) -> Self {
        let mut spelling =
            Self { text: String::with_capacity(page.text.len() * 9 / 8), changes: Vec::new(), body_end: 0 };
        let (mut start, mut chars) = (0, 0);
        for line in page.text.split_inclusive('\n') {
            let end = chars + line.chars().count() - usize::from(line.ends_with('\n'));
            let mut notes = page.notes_in(chars..end + 1).iter();
            if let Some((_, Note::Mark(mark))) = notes.as_slice().last() {
                let number = mark.number.as_deref().filter(|_| with.numbers).unwrap_or_default();
                let level = mark.heading.filter(|_| with.headings && number.is_empty() && can_be_heading(line));
                let lead = level.map_or_else(|| disguised(number), |level| "#".repeat(level.min(6).into()));
                if !lead.is_empty() {
                    spelling.change(start..start, &(lead + " "));
                }
            }
            let mut done = 0;
            for (at, sign) in line.match_indices(|c| c == OBJECT || c == '\n' || SIGNS.contains(&c)) {
                spelling.text.push_str(&line[std::mem::replace(&mut done, at + sign.len())..at]);
                let (own, c) = (start + at..start + done, sign.chars().next().unwrap_or_default());
                match c {
                    '\n' => spelling.change(own, "\n\n"),
                    OBJECT if let Some((_, Note::Object(shown))) = notes.next().filter(|_| with.objects) => {
                        spelling.change(own, &disguised(shown))
                    }
                    _ if let Some(other) = disguise(line, at, c) => {
                        spelling.change(own, other.encode_utf8(&mut [0; 4]))
                    }
                    _ => spelling.text.push(c),
                }
            }
            spelling.text.push_str(&line[done..]);
            if page.mark_at(end).is_none_or(|mark| !mark.is_aside) {
                spelling.body_end = spelling.text.len();
            }
            (start, chars) = (start + line.len(), end + 1);
        }
        spelling
    }

    fn change(&mut self, own: Range<usize>, spelt: &str) {
        self.changes.push([own, self.text.len()..self.text.len() + spelt.len()]);
        self.text.push_str(spelt);
    }

    /// Without the notes, headers and footers.
    pub fn body(&self) -> &str {
        &self.text[..self.body_end]
    }

    /// Leads a stretch from one side to the other. It takes in each change that it has a part of, and the empty ones at its ends.
    fn across(&self, from: usize, bytes: &Range<usize>) -> Range<usize> {
        let after = |passed: usize, at: usize| {
            self.changes[..passed].last().map_or(at, |last| last[1 - from].end + at.saturating_sub(last[from].end))
        };
        let before = self.changes.partition_point(|it| it[from].start < bytes.start && it[from].end <= bytes.start);
        let start =
            after(before, self.changes.get(before).map_or(bytes.start, |next| next[from].start.min(bytes.start)));
        let end = after(
            self.changes.partition_point(|it| it[from].start < bytes.end || it[from].end <= bytes.end),
            bytes.end,
        );
        start..if bytes.is_empty() && from == 1 { start } else { end.max(start) }
    }

    pub fn own(&self, spelt: &Range<usize>) -> Range<usize> {
        self.across(1, spelt)
    }

    pub fn spelt(&self, own: &Range<usize>) -> Range<usize> {
        self.across(0, own)
    }

    /// Whether a stretch is some of the page's own characters, and ends inside no number or object.
    pub fn is_whole(&self, spelt: &Range<usize>) -> bool {
        let cuts = |at: usize| {
            let next = self.changes.get(self.changes.partition_point(|[_, it]| it.end <= at));
            next.is_some_and(|[_, it]| {
                it.start < at
                    && [it.start..at, at..it.end].iter().all(|half| !self.text[half.clone()].trim().is_empty())
            })
        };
        !cuts(spelt.start) && !cuts(spelt.end) && !self.own(spelt).is_empty()
    }

    /// The same excerpts of the page's own text.
    pub fn excerpts(&self, text: &str, spelt: Vec<Excerpt>) -> Vec<Excerpt> {
        let mut ruler = Ruler::new(text);
        let own = |Excerpt { span, before, after, .. }| {
            ruler.excerpt(
                self.own(&span.bytes),
                self.own(&(span.bytes.start - before.len()..span.bytes.end + after.len())),
            )
        };
        spelt.into_iter().map(own).collect()
    }

    /// A new text for the lines from a byte on, with the number or the marks that were put in before the first.
    pub fn with_lead(&self, at: usize, new: &str) -> String {
        let next = self.changes.get(self.changes.partition_point(|[_, it]| it.start < at));
        let lead =
            next.filter(|[own, it]| own.is_empty() && it.start == at).map_or("", |[_, it]| &self.text[it.clone()]);
        [if new.starts_with(lead) || new.starts_with('#') { "" } else { lead }, new].concat()
    }

    /// A new text for a stretch, with the marks of the headings that it repeats. Its writer has never seen those.
    pub fn with_headings(&self, stretch: &Range<usize>, new: &str) -> String {
        let old = &self.text[stretch.clone()];
        let headings = rustc_hash::FxHashMap::from_iter(lines(old).filter_map(|line| Some((line.text, line.heading?))));
        let marked =
            |line: &str| headings.get(line.trim()).map_or(String::new(), |&level| "#".repeat(level) + " ") + line;
        Vec::from_iter(new.split('\n').map(marked)).join("\n")
    }
}
