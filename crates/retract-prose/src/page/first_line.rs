//! Whether the new text of a Word clause begins with the clause's first line or leaves its heading out. No view but Markdown
//! marks a heading, and the plain text has no number either, so the line is known by its words.

use super::signs::without_signs;
use super::{OBJECT, Page};
use crate::heading::{is_retitled, words};
use crate::outline::lines;
use crate::span::Ruler;
use crate::{Clause, Span};

/// Whether two lines have as many words, with the same marks after them, and how many of those differ.
fn replaced_words(old: &str, new: &str) -> Option<usize> {
    let [old, new] = [old, new].map(|it| Vec::from_iter(it.split_whitespace()));
    let stops = |word: &str| word.ends_with(['.', ':']);
    let is_alike = old.len() == new.len() && old.iter().zip(&new).all(|(old, new)| stops(old) == stops(new));
    is_alike.then(|| old.iter().zip(&new).filter(|(old, new)| old != new).count())
}

/// Whether two lines share half of the words of the shorter.
pub(super) fn are_alike(a: &str, b: &str) -> bool {
    let [a, b] = [a, b].map(|it| rustc_hash::FxHashSet::from_iter(words(it)));
    let shared = a.intersection(&b).count();
    shared > 0 && 2 * shared >= a.len().min(b.len())
}

impl Page {
    pub(super) fn number_of(&self, clause: &Clause) -> Option<&str> {
        let Span { bytes, chars } = &clause.span;
        let starts_line = bytes.start == 0 || self.text[..bytes.start].ends_with('\n');
        self.mark_at(chars.start).filter(|_| starts_line)?.number.as_deref()
    }

    /// Whether `new` begins with the clause's first line, changed or not.
    pub(super) fn restates_first_line(&self, clause: &Clause, new: &str) -> bool {
        let (old, new) = (self.as_written(&clause.span, new.contains(OBJECT)), without_signs(new));
        let [mut old, mut new] = [&old, &new].map(|it| it.lines().map(str::trim).filter(|line| !line.is_empty()));
        let (Some(own), Some(first)) = (old.next(), new.next()) else { return false };
        let (old_next, new_next) = (old.next(), new.next());
        let unnumbered = self.number_of(clause).and_then(|number| first.strip_prefix(number)?.strip_prefix(' '));
        if first == own || unnumbered == Some(own) {
            return true;
        }
        // A body that goes without its heading begins with the clause's second line.
        let is_second = |next: &str| next == first || replaced_words(next, first) == Some(1) && are_alike(next, first);
        let goes_on_alike = old_next.zip(new_next).is_some_and(|(old, new)| old == new || are_alike(old, new));
        if old_next.is_some_and(is_second) && !goes_on_alike {
            return false;
        }
        let restates = |first: &str| {
            let (Some(was), Some(now)) = (lines(own).next(), lines(first).next()) else { return false };
            let count = own.split_whitespace().count();
            let is_title =
                self.mark_at(clause.span.chars.start).is_some_and(|it| it.heading.is_some()) || was.is_caption();
            // One line in the place of a title and its body is a body, whatever words it shares with the title.
            let is_body = is_title && old_next.is_some() && new_next.is_none();
            let is_reworded = !is_body
                && replaced_words(own, first)
                    .is_some_and(|replaced| 2 * replaced <= count || replaced == 1 && goes_on_alike);
            let words_start = was.marker.as_ref().map_or(0, |marker| own.len() - marker.rest.len());
            let stop = own.match_indices(". ").find(|(at, _)| *at > words_start);
            let has_its_start = stop.is_some_and(|(at, stop)| first.starts_with(&own[..at + stop.len()]));
            let has_typed_number = self.number_of(clause).is_some()
                && was.marker.is_some()
                && own.split_whitespace().next() == first.split_whitespace().next();
            let is_new_title = is_title
                && !was.is_stopped()
                && !now.is_stopped()
                && !now.is_long()
                && (now.marker.is_none() || was.marker.is_some())
                && old_next.is_some() == new_next.is_some()
                && are_alike(own, first)
                && (goes_on_alike || words(first).starts_with(&words(own)) && now.is_caption());
            is_reworded
                || has_its_start
                || has_typed_number
                || is_new_title
                || !was.is_caption() && is_retitled(&was, &now)
        };
        unnumbered.into_iter().chain([first]).any(restates)
    }

    /// The `whole` clause, which is `new` below or behind as much of its old heading as that lacked. The heading gets its
    /// objects as the writer has them, and loses the number that the writer did not write.
    pub(super) fn with_heading_as_written(&self, clause: &Clause, whole: &str, new: &str) -> String {
        let number = self.number_of(clause).filter(|_| whole.trim() != new.trim());
        let mut rest =
            number.and_then(|it| whole.strip_prefix(it)).map_or(whole, |it| it.strip_prefix(' ').unwrap_or(it));
        let (mut head, mut ruler) = (String::new(), Ruler::new(&self.text));
        let own = self.text[clause.span.bytes.clone()].char_indices().map(|(at, c)| (clause.span.bytes.start + at, c));
        let seen_objects = new.contains(OBJECT);
        for (at, c) in own.take_while(|_| seen_objects) {
            if rest.len() <= new.trim().len() {
                break;
            }
            let Some(after) = rest.strip_prefix(&self.seen(&ruler.span(at..at + c.len_utf8()))) else { break };
            head.push(c);
            rest = after;
        }
        head + rest
    }
}
