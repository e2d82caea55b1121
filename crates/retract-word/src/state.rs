//! A document's text at one version, with what each character is to its file.

use std::ops::Range;

use rustc_hash::FxHashSet;

/// Stands in the text for anything that is not words.
pub const OBJECT: char = '\u{fffc}';
pub const LINE_BREAK: char = '\u{2028}';

/// What some characters are to the file. Each names an atom of its [`crate::Map`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Source {
    /// They are the file's own, from this one on.
    Own(u32),
    /// They are new, and all look like this one. A `\n` copies its paragraph.
    Like(u32),
    /// The same, and they took its place, so they stand in its link, control and bookmarks.
    Replacing(u32),
}

impl Source {
    pub fn atom(self) -> u32 {
        let (Self::Own(atom) | Self::Like(atom) | Self::Replacing(atom)) = self;
        atom
    }

    /// That of the character so many further on in a stretch.
    pub fn after(self, chars: u32) -> Self {
        if let Self::Own(atom) = self { Self::Own(atom.saturating_add(chars)) } else { self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stretch {
    pub end: u32,
    pub slot: Option<u32>,
    pub source: Source,
    pub by: Option<u32>,
}

/// How the signs of a text that has no file are read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dialect {
    #[default]
    Markdown,
    /// It came from a text file, so every sign goes out.
    Plain,
    /// As release e710879b sent it, which took sums and brackets for marks. Its files still come back.
    Former,
    /// As release 492499d6 sent it, which counted dates as items and dropped lone tags.
    Second,
}

impl Dialect {
    pub(crate) fn is_outdated(self) -> bool {
        matches!(self, Self::Former | Self::Second)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    text: String,
    pub(crate) stretches: Vec<Stretch>,
    pub dialect: Dialect,
    /// Its filled placeholders stay highlighted, as earlier releases sent them.
    pub keeps_highlights: bool,
    /// For an earlier release's dialect, in order, the bytes that were written after it was sent. They are Markdown.
    pub unsent: Vec<Range<usize>>,
    /// For the base of a comparison: by author of the returned file, whether no export can have named them with that time.
    pub newcomers: Vec<bool>,
    /// The characters that each move has taken. The order alone cannot tell those from the ones that they have passed.
    pub moved: Vec<Range<u32>>,
    /// Those of them whose paragraphs count in the list that they have come into. Earlier releases' moves did not.
    /// With each is whether they do so where one list takes up the count of another.
    pub relisting: Vec<(Range<u32>, bool)>,
    /// The authors of a redline whose changes were already tracked in its base.
    pub open: FxHashSet<u32>,
    /// In that base, in order, insertions of theirs that have been edited since. They go out as inserted, also if deleted.
    pub inserted: Vec<(Range<u32>, u32)>,
}

impl State {
    /// Adds characters at the end.
    ///
    /// They have consecutive numbers from `slot` on, all below 2³¹, by which a redline knows them in its other state.
    /// `by` is the author of a redline because of whom they are missing there, or stand elsewhere.
    pub fn push(&mut self, text: &str, slot: Option<u32>, source: Source, by: Option<u32>) {
        if !text.is_empty() {
            self.text.push_str(text);
            self.stretches.push(Stretch { end: self.chars() + text.chars().count() as u32, slot, source, by });
        }
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    pub fn chars(&self) -> u32 {
        self.stretches.last().map_or(0, |last| last.end)
    }

    pub(crate) fn inserter(&self, at: u32) -> Option<u32> {
        let (chars, by) = self.inserted.get(self.inserted.partition_point(|(chars, _)| chars.end <= at))?;
        chars.contains(&at).then_some(*by)
    }

    /// What is left of it without those insertions.
    pub(crate) fn rejected(&self) -> Self {
        let (mut rest, mut chars, mut starts) = (Self::default(), self.text.chars(), vec![(0, 0)]);
        for &Stretch { end, slot, source, by } in &self.stretches {
            let start = starts[starts.len() - 1].0;
            let words = String::from_iter(chars.by_ref().take((end - start) as usize));
            rest.push(if self.inserter(start).is_none() { &words } else { "" }, slot, source, by);
            starts.push((end, rest.chars()));
        }
        let follow = |at: u32| {
            let (old, new) = starts[starts.partition_point(|it| it.0 <= at) - 1];
            if self.inserter(at).is_some() { new } else { new + at - old }
        };
        let moved = self.moved.iter().map(|it| follow(it.start)..follow(it.end)).collect();
        let relisting =
            self.relisting.iter().map(|(it, at_seams)| (follow(it.start)..follow(it.end), *at_seams)).collect();
        Self { moved, relisting, ..rest }
    }

    /// The slot, source and author of the character at an offset.
    pub fn at(&self, at: u32) -> Option<(Option<u32>, Source, Option<u32>)> {
        let index = self.stretches.partition_point(|stretch| stretch.end <= at);
        let Stretch { slot, source, by, .. } = *self.stretches.get(index)?;
        let inside = at - index.checked_sub(1).map_or(0, |before| self.stretches[before].end);
        Some((slot.map(|slot| slot + inside), source.after(inside), by))
    }
}
