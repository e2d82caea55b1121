//! Citations that no longer point at the clause that their writer meant.

use std::cell::OnceCell;
use std::ops::{Deref, Range};

use rustc_hash::FxHashMap;

use super::numbering::{self, Number};
use super::{Numerals, Scene, Window, overlap, shifted};
use crate::numbers::is_numeral;
use crate::outline::{level_word, names_attachment};
use crate::sentences::trim_start;
use crate::words::{is_blank, is_letter};

/// What joins the numbers of one citation.
pub const LINKS: [&str; 7] = [",", "-", "–", "and", "or", "to", "through"];

/// One number of a citation, such as `Section 3.1(b)`, or the `4` of `Sections 3 and 4`.
struct Citation {
    range: Range<usize>,
    label: &'static str,
    /// `3.1` and `(b)`. The first is empty in `paragraph (b)`.
    clause: String,
    items: Vec<String>,
}

pub(super) fn find<'h>(scene: &Scene, own: &Numerals, theirs: &impl Deref<Target = Numerals<'h>>) -> Vec<Range<usize>> {
    let (restored, mut marks) = (Vec::from_iter(own.windows.iter().flat_map(written_in)), Vec::new());
    if !own.changes.gone.is_empty() {
        marks = stale(scene, theirs.windows.iter().flat_map(written_in), &own.changes.gone);
    }
    if !restored.is_empty() {
        marks.extend(stale(scene, restored.into_iter(), &theirs.changes.gone));
    }
    marks
}

/// The citations of a number that is gone, or of something under it.
fn stale(scene: &Scene, citations: impl Iterator<Item = Citation>, gone: &[Number]) -> Vec<Range<usize>> {
    let mut by_name: FxHashMap<&str, Vec<&Number>> = FxHashMap::default();
    gone.iter().for_each(|number| by_name.entry(&number.name).or_default().push(number));
    let named = |name: &str| by_name.get(name).into_iter().flatten();
    // Every clause has an item `(b)`, so it takes the whole text to tell whose is gone.
    let clauses = OnceCell::new();
    let is_under = |item: &Number, clause: &str| {
        let clauses = clauses.get_or_init(|| {
            Vec::from_iter(
                numbering::numbers(&scene.whole().1, 0).into_iter().filter(|each| !each.name.starts_with('(')),
            )
        });
        clauses[..clauses.partition_point(|each| each.range.start < item.range.start)]
            .last()
            .is_some_and(|above| above.name == clause)
    };
    let is_stale = |Citation { label, clause, items, .. }: &Citation| {
        let same_kind =
            |number: &&Number| number.label == *label || !names_attachment(label) && !names_attachment(&number.label);
        let mut levels = clause.match_indices('.').map(|(dot, _)| &clause[..dot]).chain([clause.as_str()]);
        levels.any(|level| named(level).any(same_kind))
            || items.iter().any(|item| named(item).any(|number| clause.is_empty() || is_under(number, clause)))
    };
    citations.filter(is_stale).map(|citation| citation.range).collect()
}

/// The citations that a hunk wrote all or part of. A heading such as `Section 3. Term` is none.
fn written_in(window: &Window) -> Vec<Citation> {
    if !numbering::may_number(&window.hunk.now) {
        return Vec::new();
    }
    let mut found = citations(&window.now);
    found.iter_mut().for_each(|citation| citation.range = shifted(&citation.range, window.start));
    found.retain(|citation| overlap(&citation.range, &window.hunk.range));
    if !found.is_empty() {
        let headings = numbering::numbers(&window.now, window.start);
        found.retain(|citation| {
            let next = headings.get(headings.partition_point(|heading| heading.range.end <= citation.range.start));
            !next.is_some_and(|heading| overlap(&heading.range, &citation.range))
        });
    }
    found
}

/// The numbers of the clauses that a text cites, as the `3.1` of `Section 3.1(b)`.
pub fn cited_clauses(text: &str) -> Vec<String> {
    citations(&Vec::from_iter(text.chars())).into_iter().map(|it| it.clause).filter(|it| !it.is_empty()).collect()
}

/// A text with a `§` for each citation, so that a renumbering changes nothing but other numbers still count.
pub fn without_citations(text: &str) -> String {
    let (text, mut masked, mut done) = (Vec::from_iter(text.chars()), String::new(), 0);
    for Citation { range, .. } in citations(&text) {
        masked.extend(text[done..range.start].iter().chain(&['§']));
        done = range.end;
    }
    masked + &String::from_iter(&text[done..])
}

fn citations(text: &[char]) -> Vec<Citation> {
    let (mut found, mut at) = (Vec::new(), 0);
    let after_blanks = |at: usize| text.len() - trim_start(&text[at..], is_blank).len();
    // The word at a place, or else the one character.
    let word =
        |at: usize| &text[at..(text.len() - trim_start(&text[at..], is_letter).len()).max(at + 1).min(text.len())];
    while at < text.len() {
        let (mut start, first) = (at, word(at));
        at += first.len();
        let singular = first.strip_suffix(&['s']).unwrap_or(first);
        let label = level_word(singular).or((first == ['§']).then_some("section"));
        let Some(label) = label else { continue };
        let mut next = after_blanks(at);
        while let Some((clause, items, len)) = cited(&text[next..]) {
            at = next + len;
            found.push(Citation { range: start..at, label, clause, items });
            // In `Section 3 and 30 days` only the first number is cited, so a list needs its plural.
            next = after_blanks(at);
            while singular.len() < first.len() && LINKS.iter().any(|link| link.chars().eq(word(next).iter().copied())) {
                next = after_blanks(next + word(next).len());
            }
            if next == after_blanks(at) {
                break;
            }
            start = next;
        }
    }
    found
}

/// The clause and the items that a text starts with, and their length.
pub fn cited(text: &[char]) -> Option<(String, Vec<String>, usize)> {
    let letters = |from: usize| text.len() - trim_start(&text[from..], is_letter).len();
    let mut end = Some(letters(0)).filter(|&end| is_numeral(&text[..end]) && !text[0].is_lowercase()).unwrap_or(0);
    while end > 0 && matches!(text[end..], ['.', '0'..='9', ..]) {
        end = letters(end + 1);
    }
    let (clause, mut items) = (String::from_iter(&text[..end]), Vec::new());
    while text.get(end) == Some(&'(')
        && is_numeral(&text[end + 1..letters(end + 1)])
        && text.get(letters(end + 1)) == Some(&')')
    {
        items.push(String::from_iter(&text[end..=letters(end + 1)]));
        end = letters(end + 1) + 1;
    }
    (end > 0).then_some((clause, items, end))
}
