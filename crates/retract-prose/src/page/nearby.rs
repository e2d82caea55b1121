//! Replaces a quote in a Word document by looking only at the paragraphs around it, so that many matches cost little.

use std::ops::Range;

use super::{Note, Page, Restated};
use crate::compare::STYLE_REACH;
use crate::{Difference, Span};

/// In bytes, beyond the line of a quote and any blank lines beside that.
const MARGIN: usize = 256;

/// The whole lines that hold a stretch and so many bytes more.
fn lines_around(text: &str, Range { start, end }: Range<usize>, margin: usize) -> Range<usize> {
    let (above, below) = (text[..start].trim_end().len(), text.len() - text[end..].trim_start().len());
    let (above, below) = (above.saturating_sub(margin), text.len().min(below + margin));
    let start = memchr::memrchr(b'\n', &text.as_bytes()[..above]).map_or(0, |at| at + 1);
    start..memchr::memchr(b'\n', &text.as_bytes()[below..]).map_or(text.len(), |by| below + by + 1)
}

impl Page {
    /// What `restate` finds for a stretch that has to do with some `words`.
    pub(super) fn nearby<E>(
        &self,
        span: &Span,
        words: [&str; 2],
        restate: impl Fn(&Self, &Span) -> Result<Restated, E>,
    ) -> Result<Restated, E> {
        let has = |signs: &[char]| words.iter().any(|it| it.contains(signs));
        // Whether a sign is text depends on all of the document.
        if has(&['~', '<']) {
            return restate(self, span);
        }
        let has_style = has(&['"', '\'', '‘', '’', '‚', '‛', '“', '”', '„', '‟']);
        let own_lines = lines_around(&self.text, span.bytes.clone(), 0);
        let bytes = lines_around(&self.text, own_lines, MARGIN + if has_style { STYLE_REACH } else { 0 });
        let text = self.text[bytes.clone()].to_owned();
        let start = span.chars.start - self.text[bytes.start..span.bytes.start].chars().count();
        let chars = start..start + text.chars().count();
        // A line that steps have added is like the next one that has a mark.
        let is_mark = |(_, note): &&(usize, Note)| matches!(note, Note::Mark(_));
        let notes =
            self.notes_in(chars.clone()).iter().chain(self.notes_in(chars.end..usize::MAX).iter().find(is_mark));
        let notes = notes.map(|(at, note)| (at - start, note.clone())).collect();
        let page = Self { looks: self.looks.within(chars), ..Self::of_word(text, notes) };
        let back = |it: &Range<usize>, by: usize| it.start - by..it.end - by;
        let own = Span { bytes: back(&span.bytes, bytes.start), chars: back(&span.chars, start) };
        let mut restated = restate(&page, &own)?;
        for step in &mut restated.steps {
            match step {
                Difference::Splice(splice) | Difference::Restyle(splice) => splice.at += start,
                Difference::Move { at, to, .. } => (*at, *to) = (*at + start, *to + start),
            }
        }
        for it in &mut restated.modelled {
            it.new = it.new.start + start..it.new.end + start;
            it.model += if it.is_in_base { 0 } else { start };
        }
        Ok(restated)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Format, Mark, OBJECT};
    use super::*;
    use crate::Wanted;

    fn contract(rng: &mut fastrand::Rng) -> Page {
        let bits = "The fee is due |in 30 days|in 30 days. |the “Buyer” |\"Seller\" |it’s |, and so on and on |\u{fffc} |(a) |\n|\n|\n\n";
        let bits = Vec::from_iter(bits.split('|'));
        let text = String::from_iter((0..rng.usize(100..1_500)).map(|_| bits[rng.usize(..bits.len())])) + "\n";
        let (mut notes, mut formats, mut flow) = (Vec::new(), Vec::new(), 0);
        for (at, c) in text.chars().enumerate() {
            if c == OBJECT {
                notes.push((at, Note::Object(["", "4.1"][rng.usize(..2)].into())));
            } else if c == '\n' {
                flow = if rng.u8(..8) == 0 { rng.u32(..3) } else { flow };
                let (number, look) = (rng.bool().then(|| format!("{}.", notes.len())), rng.u64(..2));
                notes.push((at, Note::Mark(Mark { number, flow, look, line: notes.len(), ..Mark::default() })));
            } else if at % 5 == 0 && at + 5 < text.chars().count() && rng.u8(..6) == 0 {
                let look = [rng.bool(), rng.bool(), false];
                formats.push(Format { chars: at..at + 5, look, emphasis: [rng.bool(); 3], is_hidden: false });
            }
        }
        Page::of_word(text, notes).with_looks(&formats)
    }

    #[test]
    fn each_of_many_matches_gets_the_steps_that_the_whole_page_gives() {
        let quotes = ["30 days", "The fee is due", "days.", "the \"Buyer\"", "due in 30", "days.\nThe fee"];
        let news =
            ["45 days", "", "the \"Tenant's\" 2", "30 days.\nOr never", "The fee is due\n\n7. Tax.\n", "days. Soon."];
        let (mut done, mut modelled) = (0, 0);
        for seed in 0..72 {
            let (mut page, quote, new) =
                (contract(&mut fastrand::Rng::with_seed(seed as u64)), quotes[seed % 6], news[seed / 6 % 6]);
            let mut places = page.find_places(quote, None, Wanted::All(usize::MAX)).unwrap_or_default();
            // From the end, so that the offsets of the others hold.
            for span in places.drain(..).rev().step_by(2).take(12) {
                let whole = page.replace_in_word(&span, quote, new);
                assert_eq!(page.replace_match(&span, quote, new), whole, "seed {seed}");
                let Ok(restated) = whole else { continue };
                (done, modelled) = (done + 1, modelled + restated.modelled.len());
                page = page.into_after(&restated.steps);
            }
        }
        assert!(done > 300 && modelled > 10, "{done} {modelled}");
    }
}
