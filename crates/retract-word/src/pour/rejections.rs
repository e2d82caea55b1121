//! Finds the changes of a redline that a reply has rejected.
//!
//! Their file has only the words again. The Markdown that we had before has the marks and blank lines too.

use std::ops::Range;

use super::back::applied;
use super::blocks::Poured;
use crate::{Change, Dialect, State};

/// The letters and digits of a text that go out, each with its offset in characters.
struct Letters(Vec<(usize, char)>);

impl Letters {
    fn of(text: &str, dialect: Dialect) -> Self {
        let starts = Vec::from_iter(text.char_indices().map(|(byte, _)| byte));
        let letters = Poured::new(text, dialect, &[]).glyphs.into_iter().filter(|it| it.ch.is_alphanumeric());
        Self(letters.map(|it| (starts.partition_point(|&byte| byte < it.bytes.start), it.ch)).collect())
    }

    fn within(&self, chars: Range<usize>) -> impl Iterator<Item = char> {
        let later = self.0[self.0.partition_point(|it| it.0 < chars.start)..].iter();
        later.take_while(move |it| it.0 < chars.end).map(|it| it.1)
    }
}

fn change(at: u32, delete: u32, insert: String) -> Change {
    Change { at, delete, insert, sources: Vec::new(), by: None, struck: Default::default() }
}

fn growth(change: &Change) -> usize {
    change.insert.chars().count().wrapping_sub(change.delete as usize)
}

/// What they did without tracking it, also to the words that they then struck.
fn untracked(theirs: &Change) -> Option<Change> {
    match theirs.by {
        None => Some(theirs.clone()),
        Some(_) => (!theirs.struck.0.is_empty()).then(|| change(theirs.at, 0, theirs.struck.0.clone())),
    }
}

/// The changes that give a text which was `sent` the passages of the one `before` it, wherever `theirs` give it their words.
pub fn rejections(before: &str, sent: &State, theirs: &[Change]) -> Vec<Change> {
    let theirs = Vec::from_iter(theirs.iter().filter_map(untracked));
    if theirs.is_empty() {
        return theirs;
    }
    let mut grown = 0usize;
    let ours = Vec::from_iter(retract_prose::diff(sent.text(), before).into_iter().map(|it| {
        let own = change(it.at.wrapping_sub(grown) as u32, it.delete as u32, it.insert);
        grown = grown.wrapping_add(growth(&own));
        own
    }));
    let chars = Vec::from_iter(sent.text().chars());
    let letters = [before, &applied(sent.text().chars(), &theirs).0].map(|text| Letters::of(text, sent.dialect));
    let mut all = Vec::from_iter(ours.iter().map(|it| (0, it)).chain(theirs.iter().map(|it| (1, it))));
    all.sort_by_key(|(_, it)| it.at);

    // A passage has the changes of both that no word parts.
    let (mut all, mut rejected, mut grown) = (all.into_iter().peekable(), Vec::new(), [0usize; 2]);
    while let Some(start) = all.peek().map(|(_, first)| first.at as usize) {
        let (mut end, mut passage, starts) = (start, Vec::new(), grown.map(|by| start.wrapping_add(by)));
        let is_near = |end: usize, at: u32| !chars[end..end.max(at as usize)].iter().any(|c| c.is_alphanumeric());
        while let Some((side, own)) = all.next_if(|(_, it)| is_near(end, it.at)) {
            (end, grown[side]) = (end.max((own.at + own.delete) as usize), grown[side].wrapping_add(growth(own)));
            passage.push((side, own));
        }
        let [was, now] = [0, 1].map(|side| letters[side].within(starts[side]..end.wrapping_add(grown[side])));
        let has_words = |it: &Change| {
            let gone = chars[it.at as usize..(it.at + it.delete) as usize].iter().copied();
            gone.chain(it.insert.chars()).any(char::is_alphanumeric)
        };
        if passage.iter().any(|(side, it)| *side == 1 && has_words(it)) && was.eq(now) {
            rejected.extend(passage.into_iter().filter(|(side, _)| *side == 0).map(|(_, own)| own.clone()));
        }
    }
    rejected
}

/// A text with some changes.
pub fn changed_text(text: &str, changes: &[Change]) -> String {
    applied(text.chars(), changes).0
}
