//! The signs that a Word document's views put around struck, raised and lowered words.
//!
//! A writer may repeat them, and they are no characters of the text. So such words are placed on a twin of the page that has an
//! object for each sign. That also keeps a change to one side of a sign from taking the format of the other.

use std::ops::Range;

use super::{Note, OBJECT, Page};
use crate::span::Ruler;
use crate::{Difference, Excerpt, Span, Splice};

#[derive(Clone, Copy, Debug)]
pub struct Sign {
    /// The character that it stands before or after.
    pub at: usize,
    pub is_after: bool,
    spelt: &'static str,
}

pub struct Twin<'a> {
    pub page: Page,
    own: &'a Page,
    /// Where each sign is in the twin, in characters and in bytes.
    places: Vec<[usize; 2]>,
}

impl Page {
    /// Takes the stretches in order, and one that holds others first.
    pub fn with_signs(mut self, stretches: impl Iterator<Item = (Range<usize>, [&'static str; 2])>) -> Self {
        let mut ends = Vec::new();
        for (chars, [open, close]) in stretches {
            self.signs.push(Sign { at: chars.start, is_after: false, spelt: open });
            ends.push(Sign { at: chars.end - 1, is_after: true, spelt: close });
        }
        self.signs.extend(ends.into_iter().rev());
        self.signs.sort_by_key(|it| (it.at, it.is_after));
        self
    }

    /// `None` unless some words have one of its signs.
    pub(super) fn twin_for(&self, words: &str) -> Option<Twin<'_>> {
        let kinds = rustc_hash::FxHashSet::from_iter(self.signs.iter().map(|it| it.spelt));
        if !kinds.iter().any(|it| words.contains(it)) || words.contains(OBJECT) {
            return None;
        }
        let (mut text, mut rest, mut done) = (String::new(), self.text.chars(), 0);
        let (mut places, mut notes) = (Vec::new(), self.notes.clone()?);
        notes.iter_mut().for_each(|(at, _)| *at += self.signs.partition_point(|it| (it.at, it.is_after) < (*at, true)));
        for sign in &self.signs {
            let gap = sign.at + usize::from(sign.is_after);
            text.extend(rest.by_ref().take(gap - std::mem::replace(&mut done, gap)));
            notes.push((gap + places.len(), Note::Object(sign.spelt.to_owned())));
            places.push([gap + places.len(), text.len()]);
            text.push(OBJECT);
        }
        text.extend(rest);
        notes.sort_by_key(|(at, _)| *at);
        Some(Twin { page: Self::of_word(text, notes), own: self, places })
    }

    /// The steps that `restate` finds for new words of a stretch, on the twin if they have signs.
    pub(super) fn among_signs<E>(
        &self,
        (span, new): (&Span, &str),
        restate: impl FnOnce(&Self, &Span) -> Result<Vec<Difference>, E>,
    ) -> Result<Vec<Difference>, E> {
        let Some(twin) = self.twin_for(new) else { return restate(self, span) };
        Ok(twin.own_steps(restate(&twin.page, &twin.span(span))?))
    }
}

impl Twin<'_> {
    /// A stretch of the page, with the signs of its characters.
    pub fn span(&self, Span { bytes, chars }: &Span) -> Span {
        let [first, last] = [chars.start, chars.end].map(|at| self.own.signs.partition_point(|it| it.at < at));
        let bytes = bytes.start + first * OBJECT.len_utf8()..bytes.end + last * OBJECT.len_utf8();
        Span { bytes, chars: chars.start + first..chars.end + last }
    }

    pub fn own_bytes(&self, bytes: Range<usize>) -> Range<usize> {
        let own = |byte: usize| byte - OBJECT.len_utf8() * self.places.partition_point(|it| it[1] < byte);
        own(bytes.start)..own(bytes.end)
    }

    pub fn own_excerpts(&self, all: Vec<Excerpt>) -> Vec<Excerpt> {
        let mut ruler = Ruler::new(&self.own.text);
        let own = |Excerpt { span: Span { bytes, .. }, before, after, .. }| {
            let shown = self.own_bytes(bytes.start - before.len()..bytes.end + after.len());
            ruler.excerpt(self.own_bytes(bytes), shown)
        };
        all.into_iter().map(own).collect()
    }

    fn own_steps(&self, steps: Vec<Difference>) -> Vec<Difference> {
        let mut signs = Vec::from_iter(self.places.iter().map(|it| it[0]));
        let own_step = |step: Difference| {
            let own = |at: usize| at - signs.partition_point(|&sign| sign < at);
            let mut ours = step.clone();
            let is_idle = match &mut ours {
                Difference::Splice(Splice { at, delete, insert })
                | Difference::Restyle(Splice { at, delete, insert }) => {
                    (*at, *delete) = (own(*at), own(*at + *delete) - own(*at));
                    *delete == 0 && insert.is_empty()
                }
                Difference::Move { at, len, to } => {
                    (*at, *len, *to) = (own(*at), own(*at + *len) - own(*at), own(*to));
                    *len == 0 || (*at..=*at + *len).contains(to)
                }
            };
            signs.retain_mut(|at| step.follow(*at).map(|now| *at = now).is_some());
            signs.sort_unstable();
            (!is_idle).then_some(ours)
        };
        steps.into_iter().filter_map(own_step).collect()
    }
}
