//! Where some words stand in a text as a reader sees it. A part of a word or of a number is never a match.

use std::ops::Range;

use unicode_normalization::char::is_combining_mark;

use crate::fold::{Folded, as_shown, shows_signs};
use crate::links::marks_in;
use crate::words::{VALUE_CONTEXT, is_chinese_numeral, is_letter, is_line_end, joins, may_be_in_number};

/// The bytes on each side of a place that hold all that decides whether a match may end there.
pub(crate) const EDGE_REACH: usize = 16 * VALUE_CONTEXT;

/// A text that is ready to be searched.
pub(crate) struct Haystack<'a> {
    original: &'a str,
    folded: Folded,
    /// Where the marks of its links and its inline tags are.
    hidden: Vec<Range<usize>>,
    /// The same without those, if it has any. An address can be quoted too, so both are searched.
    unlinked: Option<Box<Self>>,
    /// A search ignores case and finds "exclusive" in "non-exclusive". A quote, which is about to be replaced, does not.
    searching: bool,
}

impl<'a> Haystack<'a> {
    pub fn for_quotes(original: &'a str) -> Self {
        Self::new(original, false)
    }

    pub fn for_search(original: &'a str) -> Self {
        Self::new(original, true)
    }

    fn new(original: &'a str, searching: bool) -> Self {
        let without = |hidden| Self {
            original,
            folded: Folded::with(original, searching, hidden),
            hidden: Vec::new(),
            unlinked: None,
            searching,
        };
        let marks = marks_in(original, &(0..original.len()));
        let (unlinked, written) = ((!marks.is_empty()).then(|| Box::new(without(&marks))), without(&[]));
        Self { unlinked, hidden: marks, ..written }
    }

    /// Each place, those that overlap too, in the original's bytes.
    pub fn find<'b>(&'b self, words: &'b str) -> impl Iterator<Item = Range<usize>> + 'b {
        let read_as = move |markdown: String| {
            let written = self.find_folded(markdown.clone()).filter(|place| self.is_meant(place, words));
            merged(written, self.unlinked.iter().flat_map(move |unlinked| unlinked.find_folded(markdown.clone())))
        };
        let shown = as_shown(words).filter(|_| self.original.contains('\\'));
        let shown =
            shown.into_iter().flat_map(read_as).filter(|place| shows_signs(&self.original[place.clone()], words));
        merged(shown, read_as(words.to_owned()))
    }

    /// Whether `words` may mean a place in the text as it is written. Mere words mean none in an address or a tag, and no
    /// part of a word that those marks interrupt.
    fn is_meant(&self, place: &Range<usize>, words: &str) -> bool {
        let next = self.hidden.get(self.hidden.partition_point(|mark| mark.end < place.start));
        let Some((mark, seen)) = next.filter(|mark| mark.start <= place.end).zip(self.unlinked.as_deref()) else {
            return true;
        };
        let spells_marks = || {
            words.contains(['/', ':', '=', '#', '_', '<', '>', '[', ']', '(', ')', '"', '?', '@'])
                || words.trim_end_matches('.').contains('.') && words.contains(char::is_alphabetic)
        };
        let is_hidden = mark.start < place.end && place.start < mark.end;
        let is_bound = |at: usize, start| seen.is_bound(seen.folded.folded_offset(at), start);
        if is_hidden { spells_marks() } else { is_bound(place.start, true) && is_bound(place.end, false) }
    }

    fn find_folded(&self, words: String) -> impl Iterator<Item = Range<usize>> + '_ {
        let wanted = if self.searching { Folded::caseless(&words) } else { Folded::new(&words) };
        let core = wanted.text.trim_matches([' ', '\n']).to_owned();
        let skipped = wanted.text.len() - wanted.text.trim_start_matches([' ', '\n']).len();
        let seen = if core.is_empty() { 0..0 } else { wanted.original_range(skipped..skipped + core.len()) };
        let (lead, trail, len) = (Edge::new(&words[..seen.start]), Edge::new(&words[seen.end..]), core.len());
        let whole = starts(&self.folded.text, core)
            .filter(move |&at| self.is_bound(at, true) && self.is_bound(at + len, false));
        whole.filter_map(move |at| self.with_edges(self.folded.original_range(at..at + len), &lead, &trail))
    }

    /// The places where `words` stand letter for letter, for a quote of marks and blank space that no reader sees.
    pub fn find_literally<'b>(&'b self, words: &'b str) -> impl Iterator<Item = Range<usize>> + 'b {
        let has_letters = words.contains(is_letter);
        let places = starts(self.original, words.to_owned()).map(|at| at..at + words.len());
        let is_whole = |place: &Range<usize>| self.is_edge(place.start, true) && self.is_edge(place.end, false);
        places.filter(move |place| !has_letters || is_whole(place) && self.is_meant(place, words))
    }

    /// Whether a match may `start`, or else end, at this offset of the original.
    fn is_edge(&self, at: usize, start: bool) -> bool {
        let seen = self.folded.folded_offset(at);
        self.folded.end(seen) <= at && self.is_bound(seen, start)
    }

    /// Whether an excerpt that is to be quoted may `start`, or else end, here: outside any value, address or tag.
    pub fn may_be_cut(&self, at: usize, start: bool) -> bool {
        let is_hidden = self.hidden.iter().any(|mark| mark.start < at && at < mark.end);
        let is_whole = |it: &Self| it.is_edge(at, start) && it.is_edge(at, !start);
        !is_hidden && is_whole(self) && self.unlinked.as_deref().is_none_or(is_whole)
    }

    /// Takes in the marks and blank space that the quote has around its words. The text must have such space too.
    fn with_edges(&self, place: Range<usize>, lead: &Edge, trail: &Edge) -> Option<Range<usize>> {
        let (before, after) = (&self.original[..place.start], &self.original[place.end..]);
        let left = lead.reach(before.chars().rev(), lead.text.chars().rev())?;
        Some(place.start - left..place.end + trail.reach(after.chars(), trail.text.chars())?)
    }

    /// Whether a match may `start`, or else end, at this folded offset. The editor's Find has the same rule in
    /// `web/src/editor/values.ts`, and `tests/bounds.txt` holds both to one answer.
    fn is_bound(&self, at: usize, start: bool) -> bool {
        let text = &self.folded.text;
        // Folding made hyphens of dashes, but only a true one ties two words.
        let seen = |(at, c): (usize, char)| {
            let dash = c == '-' && self.original[self.folded.start(at)..].starts_with(['‒', '–', '—', '―']);
            if dash { '—' } else { c }
        };
        let mut before: Vec<char> = text[..at].char_indices().rev().take(VALUE_CONTEXT).map(seen).collect();
        before.reverse();
        let after: Vec<char> =
            text[at..].char_indices().take(VALUE_CONTEXT).map(|(by, c)| seen((at + by, c))).collect();
        let (Some(&left), Some(&right)) = (before.last(), after.first()) else { return true };
        let outside = if start { left } else { right };
        let jamo = |c: char| ('\u{1100}'..='\u{11ff}').contains(&c);
        match after[..] {
            _ if is_combining_mark(right) || self.folded.start(at) < self.folded.end(at) => false,
            // Figures are also found without a Chinese scale word.
            _ if is_chinese_numeral(left) && right.is_ascii_digit() => true,
            _ if is_chinese_numeral(right) && left.is_ascii_digit() => true,
            _ if may_be_in_number(&before, &after) => false,
            // A name such as `buyer_name` is one word.
            ['_', next, ..] if is_letter(left) && is_letter(next) => false,
            _ if matches!(before[..], [.., last, '_'] if is_letter(last)) && is_letter(right) => false,
            // Korean joins particles to the end of a word.
            _ if jamo(right) && (!start || !jamo(left)) => right < '\u{1160}',
            // "Buyer" stands in "Buyer's" and "acheteur" in "l'acheteur", but "can" does not in "can't".
            ['\'', next, ..] if !start => next != 't' || left != 'n',
            [_, next, ..] if start && left == '\'' && is_letter(next) => true,
            // A sum is the same with or without its sign. A search may also leave out a prefix or a scale word.
            _ if !is_letter(outside)
                && !".,-+ ".contains(outside)
                && !outside.is_whitespace()
                && !"٫٬".contains(outside) =>
            {
                true
            }
            _ if start && left == ' ' || self.searching && matches!(outside, '-' | ' ') => true,
            _ => !joins(&before, &after),
        }
    }
}

/// Two lists of places as one, in order. A place of the second that lies within one of the first is that place.
fn merged(
    one: impl Iterator<Item = Range<usize>>,
    other: impl Iterator<Item = Range<usize>>,
) -> impl Iterator<Item = Range<usize>> {
    let (mut one, mut other) = (one.peekable(), other.peekable());
    std::iter::from_fn(move || {
        let Some(place) = one.next_if(|place| other.peek().is_none_or(|it| place.start <= it.start)) else {
            return other.next();
        };
        other.next_if(|it| it.start == place.start || it.end <= place.end);
        Some(place)
    })
}

/// The marks and blank space on one side of a quote's words. It is read once, however many places match.
struct Edge {
    text: String,
    has_blank: bool,
    has_line_end: bool,
}

impl Edge {
    fn new(text: &str) -> Self {
        Self {
            text: text.to_owned(),
            has_blank: text.contains(char::is_whitespace),
            has_line_end: text.contains(is_line_end),
        }
    }

    /// How much of the text beside a match goes with it: the same characters, or else the blank space there if it has
    /// any. Both are read from the match outwards.
    fn reach(&self, beside: impl Iterator<Item = char> + Clone, mut own: impl Iterator<Item = char>) -> Option<usize> {
        let mut same = beside.clone();
        if own.all(|c| same.next() == Some(c)) {
            return Some(self.text.len());
        } else if !self.has_blank {
            return Some(0);
        }
        let mut beside = beside.peekable();
        let marks: String = std::iter::from_fn(|| beside.next_if(|c| "*_`".contains(*c))).collect();
        let blank: String = beside.take_while(|c| c.is_whitespace()).collect();
        let fits = !blank.is_empty() && (blank.contains(is_line_end) || !self.has_line_end);
        fits.then_some(marks.len() + blank.len())
    }
}

/// Whether a quote may begin at the start of `part`, and whether it may end at its end: neither cuts a word or number.
pub fn has_whole_ends(text: &str, part: &Range<usize>) -> [bool; 2] {
    [(part.start, true), (part.end, false)].map(|(at, start)| {
        let from = text.floor_char_boundary(at.saturating_sub(EDGE_REACH));
        Haystack::for_quotes(&text[from..text.floor_char_boundary(at + EDGE_REACH)]).is_edge(at - from, start)
    })
}

/// Where `needle` starts, overlaps included. Knuth, Morris and Pratt's search stays linear when the text repeats itself.
fn starts(text: &str, needle: String) -> impl Iterator<Item = usize> {
    let needle = needle.into_bytes();
    let step = |borders: &[usize], needle: &[u8], mut matched: usize, byte: u8| {
        while matched > 0 && needle.get(matched) != Some(&byte) {
            matched = borders[matched - 1];
        }
        matched + usize::from(needle[matched] == byte)
    };
    let mut borders = vec![0; needle.len()];
    for at in 1..needle.len() {
        borders[at] = step(&borders, &needle, borders[at - 1], needle[at]);
    }
    let mut matched = 0;
    let text = if needle.is_empty() { "" } else { text };
    text.bytes().enumerate().filter_map(move |(at, byte)| {
        matched = step(&borders, &needle, matched, byte);
        (matched == needle.len()).then(|| at + 1 - matched)
    })
}
