//! Finds the changes of a redline that a reply has rejected, where they had whole lines or marks.
//!
//! Their file has only the words again. The Markdown that we had before has the marks and blank lines too. What they
//! never saw, or cannot have rejected with those words, stays as it is.

use std::ops::Range;

use super::back::applied;
use super::blocks::{Glyph, Poured};
use crate::{Change, Dialect, State};

/// A text, and how it goes out.
struct Side<'a> {
    poured: Poured<'a>,
    /// The byte of each character, and of the end.
    starts: Vec<usize>,
    /// Each piece of markup in order, with the bytes of the words that it belongs to.
    markup: Vec<[Range<usize>; 2]>,
}

impl<'a> Side<'a> {
    fn new(text: &'a str, dialect: Dialect) -> Self {
        let poured = Poured::new(text, dialect, &[]);
        let bytes = |own: Range<usize>| poured.glyphs[own.start].bytes.start..poured.glyphs[own.end - 1].bytes.end;
        let marks = poured.marks.iter().flat_map(|it| it.bytes.clone().map(|own| (own, it.glyphs.clone())));
        let prefixes = poured.blocks.iter().map(|it| (it.prefix.clone(), it.glyphs.start..it.glyphs.end - 1));
        let all = marks.chain(prefixes).filter(|(own, glyphs)| !own.is_empty() && !glyphs.is_empty());
        let mut markup = Vec::from_iter(all.map(|(own, glyphs)| [own, bytes(glyphs)]));
        markup.sort_by_key(|it| it[0].start);
        Self { starts: text.char_indices().map(|it| it.0).chain([text.len()]).collect(), poured, markup }
    }

    fn bytes(&self, chars: &Range<usize>) -> Range<usize> {
        let byte = |at: usize| self.starts[at.min(self.starts.len() - 1)];
        byte(chars.start)..byte(chars.end.max(chars.start))
    }

    fn glyphs(&self, chars: &Range<usize>) -> &[Glyph] {
        let (all, bytes) = (&self.poured.glyphs, self.bytes(chars));
        &all[all.partition_point(|it| it.bytes.start < bytes.start)
            ..all.partition_point(|it| it.bytes.start < bytes.end)]
    }

    fn shown(&self, chars: &Range<usize>) -> impl Iterator<Item = char> + use<'_> {
        self.glyphs(chars).iter().map(|it| it.ch).filter(|c| !c.is_whitespace())
    }

    fn text(&self, chars: &Range<usize>) -> &'a str {
        &self.poured.text[self.bytes(chars)]
    }

    fn markup_in(&self, bytes: &Range<usize>) -> impl Iterator<Item = &[Range<usize>; 2]> {
        let later = self.markup[self.markup.partition_point(|it| it[0].end <= bytes.start)..].iter();
        later.take_while(|it| it[0].start < bytes.end && !bytes.is_empty())
    }

    /// Whether it is more than some words in a line, which their file gives back just as they were.
    fn has_layout(&self, chars: &Range<usize>) -> bool {
        let (text, bytes) = (self.poured.text, self.bytes(chars));
        let is_edge = |c: Option<char>| c.is_none_or(retract_prose::is_line_end);
        let is_line = is_edge(text[..bytes.start].chars().next_back()) && is_edge(text[bytes.end..].chars().next());
        !bytes.is_empty() && (is_line || self.text(chars).contains('\n') || self.markup_in(&bytes).next().is_some())
    }

    /// Whether it has no front matter, and no markup of words outside it.
    fn stands_alone(&self, chars: &Range<usize>) -> bool {
        let bytes = self.bytes(chars);
        (bytes.is_empty() || bytes.start >= retract_prose::front_matter(self.poured.text))
            && self.markup_in(&bytes).all(|[_, words]| bytes.start <= words.start && words.end <= bytes.end)
    }

    fn notes(&self, chars: &Range<usize>) -> impl Iterator<Item = &'a str> + use<'a, '_> {
        let notes = if chars.is_empty() { &[][..] } else { self.poured.notes_in(&self.bytes(chars)) };
        notes.iter().map(|it| &self.poured.text[it.clone()])
    }
}

/// A change, with its characters in the text that was sent and in the one that it leads to.
struct Placed<'a> {
    change: &'a Change,
    is_ours: bool,
    chars: [Range<usize>; 2],
}

fn placed(changes: &[Change], is_ours: bool) -> impl Iterator<Item = Placed<'_>> {
    let mut growth = 0usize;
    changes.iter().map(move |change| {
        let (at, delete, len) = (change.at as usize, change.delete as usize, change.insert.chars().count());
        let start = at.wrapping_add(growth);
        growth = growth.wrapping_add(len).wrapping_sub(delete);
        Placed { change, is_ours, chars: [at..at + delete, start..start + len] }
    })
}

/// What they did without tracking it, also to the words that they then struck.
fn untracked(theirs: &Change) -> Option<Change> {
    match theirs.by {
        None => Some(theirs.clone()),
        Some(_) => (!theirs.struck.0.is_empty()).then(|| Change::untracked(theirs.at, 0, theirs.struck.0.clone())),
    }
}

/// `ours` turn the text that was `sent` into the redline's base. Gives those of them that `theirs` have made too.
pub fn rejections(sent: &State, ours: &[Change], theirs: &[Change]) -> Vec<Change> {
    let theirs = Vec::from_iter(theirs.iter().filter_map(untracked));
    let texts = [ours, &theirs].map(|changes| changed_text(sent.text(), changes));
    let [sent, before, reply] = [sent.text(), &texts[0], &texts[1]].map(|text| Side::new(text, sent.dialect));
    let sides = [&sent, &before];
    let mut all = Vec::from_iter(placed(ours, true).chain(placed(&theirs, false)));
    all.sort_by_key(|it| it.change.at);

    // A passage has the changes of both that nothing parts in the file.
    let (mut all, mut passages, mut grown) = (all.into_iter().peekable(), Vec::new(), [0usize; 2]);
    while let Some(start) = all.peek().map(|first| first.chars[0].start) {
        let (mut end, mut passage, starts) = (start, Vec::new(), grown.map(|by| start.wrapping_add(by)));
        while let Some(own) = all.next_if(|it| sent.shown(&(end..it.chars[0].start)).next().is_none()) {
            end = end.max(own.chars[0].end);
            grown[usize::from(own.is_ours)] = own.chars[1].end.wrapping_sub(own.chars[0].end);
            passage.push(own);
        }
        let [now, was] = [0, 1].map(|side| starts[side]..end.wrapping_add(grown[side]));
        let is_rejected = passage.iter().any(|it| !it.is_ours) && before.shown(&was).eq(reply.shown(&now));
        let shows = |it: &Placed| (0..2).any(|side| sides[side].shown(&it.chars[side]).next().is_some());
        let is_blank_lines =
            |it: &Placed| (0..2).all(|side| sides[side].text(&it.chars[side]).chars().all(|c| "\r\n".contains(c)));
        passage.retain(|it| it.is_ours && (shows(it) || is_blank_lines(it)));
        let parts = || passage.iter().filter(|it| shows(it)).flat_map(|it| sides.into_iter().zip(&it.chars));
        if is_rejected
            && parts().any(|(side, own)| side.has_layout(own))
            && parts().all(|(side, own)| side.stands_alone(own))
        {
            passages.push(passage);
        }
    }

    // They never saw our notes, so those only move with their lines.
    let notes = |passages: &[Vec<Placed>], side: usize| {
        let mut all = Vec::from_iter(passages.iter().flatten().flat_map(|it| sides[side].notes(&it.chars[side])));
        all.sort_unstable();
        all
    };
    if notes(&passages, 0) != notes(&passages, 1) {
        passages.retain(|it| (0..2).all(|side| notes(std::slice::from_ref(it), side).is_empty()));
    }
    passages.into_iter().flatten().map(|it| it.change.clone()).collect()
}

/// A text with some changes.
pub fn changed_text(text: &str, changes: &[Change]) -> String {
    applied(text.chars(), changes).0
}
