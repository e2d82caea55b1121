//! The signs that a Word document's views put around struck, raised and lowered words.
//!
//! A writer may repeat them, and they are no characters of the text. So such words are placed on a twin of the page that has a
//! character for each sign: an object while a quote is looked for, and a *token* while words are compared. The tokens that
//! the steps leave there say how each character is to [look](super::looks).

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::looks::{Look, LookError, Restated, Wanted};
use super::{Modelled, Note, OBJECT, Page};
use crate::compare::with_sentences_moved;
use crate::span::Ruler;
use crate::{Difference, Excerpt, Span, Splice, apply};

/// Each with its token, which is a noncharacter as long as [`OBJECT`].
const SIGNS: [(&str, char); 5] =
    [("~~", '\u{fde0}'), ("<sup>", '\u{fde1}'), ("</sup>", '\u{fde2}'), ("<sub>", '\u{fde3}'), ("</sub>", '\u{fde4}')];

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
    signs: &'a [Sign],
    /// Where each sign is in the twin, in characters and in bytes.
    places: Vec<[usize; 2]>,
}

impl Page {
    /// Takes the stretches in order, and one that holds others first. It comes after [`Self::with_looks`].
    pub fn with_signs(mut self, stretches: impl Iterator<Item = (Range<usize>, [&'static str; 2])>) -> Self {
        let mut ends = Vec::new();
        for (chars, [open, close]) in stretches {
            self.signs.push(Sign { at: chars.start, is_after: false, spelt: open });
            ends.push(Sign { at: chars.end - 1, is_after: true, spelt: close });
            self.looks.note_signs(chars, 1 << SIGNS.iter().position(|it| it.0 == open).unwrap_or(0).div_ceil(2));
        }
        self.signs.extend(ends.into_iter().rev());
        self.signs.sort_by_key(|it| (it.at, it.is_after));
        self
    }

    /// The one in which to find some words. `None` unless they have one of its signs.
    pub(super) fn twin_for(&self, words: &str) -> Option<Twin<'_>> {
        let kinds = FxHashSet::from_iter(self.signs.iter().map(|it| it.spelt));
        (kinds.iter().any(|it| words.contains(it)) && !words.contains(OBJECT)).then(|| self.twin(&self.signs, false))
    }

    fn twin<'a>(&'a self, signs: &'a [Sign], as_tokens: bool) -> Twin<'a> {
        let (mut text, mut rest, mut done) = (String::new(), self.text.chars(), 0);
        let (mut places, mut notes) = (Vec::new(), self.notes.clone().unwrap_or_default());
        notes.iter_mut().for_each(|(at, _)| *at += signs.partition_point(|it| (it.at, it.is_after) < (*at, true)));
        for sign in signs {
            let gap = sign.at + usize::from(sign.is_after);
            text.extend(rest.by_ref().take(gap - std::mem::replace(&mut done, gap)));
            notes.extend((!as_tokens).then(|| (gap + places.len(), Note::Object(sign.spelt.to_owned()))));
            places.push([gap + places.len(), text.len()]);
            text.push(SIGNS.iter().find(|it| as_tokens && it.0 == sign.spelt).map_or(OBJECT, |it| it.1));
        }
        text.extend(rest);
        notes.sort_by_key(|(at, _)| *at);
        Twin { page: Self::of_word(text, notes), own: self, signs, places }
    }

    /// New words with a token for each sign. One that has no partner in its line is text unless the `quote` has it too, and so
    /// is one in a word that the text has.
    pub(super) fn with_tokens(&self, new: &str, quote: &str) -> String {
        let has_sign = |words: &str| SIGNS.iter().any(|it| words.contains(it.0));
        if !has_sign(new) {
            return new.to_owned();
        }
        let typed = FxHashSet::from_iter(self.text.split_whitespace().filter(|word| has_sign(word)));
        let line = |line: &str| {
            let words = line.split_inclusive(char::is_whitespace).map(|it| (it, typed.contains(it.trim_end())));
            let count =
                |sign: &str| words.clone().filter(|it| !it.1).map(|it| it.0.matches(sign).count()).sum::<usize>();
            let is_meant = |&(index, &(sign, _)): &(usize, &(&str, char))| match index {
                _ if quote.contains(sign) => true,
                0 => count(sign) > 1,
                _ => count(SIGNS[if index % 2 == 0 { index - 1 } else { index + 1 }].0) > 0,
            };
            let meant = Vec::from_iter(SIGNS.iter().enumerate().filter(is_meant).map(|it| it.1));
            let each = |(word, is_typed): (&str, bool)| {
                let signs = meant.iter().filter(|(sign, _)| !is_typed && word.contains(sign));
                signs.fold(word.to_owned(), |word, (sign, token)| word.replace(sign, &token.to_string()))
            };
            String::from_iter(words.clone().map(each))
        };
        new.split_inclusive('\n').map(line).collect()
    }

    /// What `restate` finds for the `new` words of a stretch, which it gets with tokens for their signs.
    pub(super) fn among_signs<E: From<LookError>>(
        &self,
        (span, quote, new): (&Span, Option<&str>, &str),
        restate: impl Fn(&Self, &Span, &str) -> Result<Vec<Difference>, E>,
    ) -> Result<Restated, E> {
        let (words, finder) =
            (self.with_tokens(new, quote.unwrap_or_default()), quote.and_then(|it| self.twin_for(it)));
        let dressed = |steps: Vec<Difference>, wanted| {
            if new.contains(OBJECT) && self.could_drop_another_object(span, &steps) {
                return Err(LookError::WhichObject);
            }
            self.dressed(with_sentences_moved(&self.text, 0, steps).into(), &wanted)
        };
        if words == new && finder.is_none() {
            return Ok(dressed(restate(self, span, new)?, Wanted::default())?);
        }
        // Only a writer who repeats some of the old signs has seen them, and means anything by leaving one out.
        if finder.is_some() || quote.is_none() && !new.contains(OBJECT) {
            let twin = self.twin(&self.signs, true);
            let quoted = |(finder, quote): (&Twin, &str)| finder.page.find_quote(quote, Some(&finder.span(span))).ok();
            let own = finder.as_ref().zip(quote).and_then(quoted).unwrap_or_else(|| twin.span(span));
            let steps = restate(&twin.page, &own, &words)?;
            let stays = |&at: &usize| steps.iter().try_fold(at, |at, step| step.follow(at)).is_some();
            if finder.is_some()
                || twin.places.iter().map(|it| it[0]).filter(|at| own.chars.contains(at)).any(|at| stays(&at))
            {
                let looks = looks_in(&apply(&twin.page.text, &steps));
                let seen = span.chars.start..(span.chars.end + looks.len()).saturating_sub(self.text.chars().count());
                return Ok(dressed(twin.own_steps(steps), Wanted { looks, seen })?);
            }
        }
        let steps = restate(self, span, &words)?;
        let looks = looks_in(&apply(&self.text, &steps));
        Ok(dressed(self.twin(&[], true).own_steps(steps), Wanted { looks, seen: 0..0 })?)
    }

    /// The same for an insertion that has tokens, and its models. Those are still offsets into this page.
    pub(super) fn without_tokens(&self, step: Difference, mut modelled: Vec<Modelled>) -> Result<Restated, LookError> {
        let text = apply(&self.text, std::slice::from_ref(&step));
        let tokens = Vec::from_iter(text.chars().enumerate().filter(|(_, c)| is_token(*c)).map(|(at, _)| at));
        let own = |at: usize| at - tokens.partition_point(|&token| token < at);
        let steps = self.twin(&[], true).own_steps(vec![step]);
        modelled.retain_mut(|it| {
            it.new = own(it.new.start)..own(it.new.end);
            let model = steps.iter().try_fold(it.model, |at, step| step.follow(at));
            model.map(|model| it.model = model).is_some() && !it.new.is_empty()
        });
        self.dressed(Restated { steps, modelled }, &Wanted { looks: looks_in(&text), seen: 0..0 })
    }
}

/// Some words without the signs of a view, or tokens for those.
pub(super) fn without_signs(words: &str) -> String {
    SIGNS.iter().fold(words.replace(is_token, ""), |words, (sign, _)| words.replace(sign, ""))
}

fn is_token(c: char) -> bool {
    (SIGNS[0].1..=SIGNS[SIGNS.len() - 1].1).contains(&c)
}

/// That of each character but the tokens. A line whose signs do not pair says nothing.
fn looks_in(text: &str) -> Vec<Option<Look>> {
    let mut all = Vec::new();
    for line in text.split_inclusive('\n') {
        let (start, mut look, mut pairs) = (all.len(), 0, true);
        for c in line.chars() {
            let Some(index) = is_token(c).then(|| c as u32 - SIGNS[0].1 as u32) else {
                all.push(Some(look));
                continue;
            };
            let bit = 1 << index.div_ceil(2);
            pairs &= index == 0 || (look & bit == 0) == (index % 2 == 1);
            look ^= bit;
        }
        if !pairs || look != 0 {
            all[start..].fill(None);
        }
    }
    all
}

impl Twin<'_> {
    /// A stretch of the page, with the signs of its characters.
    pub fn span(&self, Span { bytes, chars }: &Span) -> Span {
        let [first, last] = [chars.start, chars.end].map(|at| self.signs.partition_point(|it| it.at < at));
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

    /// The same steps without any sign.
    fn own_steps(&self, steps: Vec<Difference>) -> Vec<Difference> {
        let mut signs = Vec::from_iter(self.places.iter().map(|it| it[0]));
        let own_step = |step: Difference| {
            let own = |at: usize| at - signs.partition_point(|&sign| sign < at);
            let (mut ours, mut written) = (step.clone(), Vec::new());
            let is_idle = match &mut ours {
                Difference::Splice(Splice { at, delete, insert })
                | Difference::Restyle(Splice { at, delete, insert }) => {
                    written.extend(insert.chars().zip(*at..).filter(|(c, _)| is_token(*c)).map(|(_, at)| at));
                    insert.retain(|c| !is_token(c));
                    (*at, *delete) = (own(*at), own(*at + *delete) - own(*at));
                    *delete == 0 && insert.is_empty()
                }
                Difference::Move { at, len, to } => {
                    (*at, *len, *to) = (own(*at), own(*at + *len) - own(*at), own(*to));
                    *len == 0 || (*at..=*at + *len).contains(to)
                }
            };
            signs.retain_mut(|at| step.follow(*at).map(|now| *at = now).is_some());
            signs.extend(written);
            signs.sort_unstable();
            (!is_idle).then_some(ours)
        };
        steps.into_iter().filter_map(own_step).collect()
    }
}
