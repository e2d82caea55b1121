//! A list that begins on its clause's own line, as in `1. Fees. (a) Buyer pays`.

use rustc_hash::FxHashMap;

use super::after_separator;
use super::line::{Line, WRAP_WIDTH};
use super::marker::{Marker, Style};

/// These lines of `text`, each cut before the first item of a list whose second begins a later line of its clause.
pub(crate) fn with_first_items<'a>(text: &'a str, lines: Vec<Line<'a>>) -> Vec<Line<'a>> {
    let mut next: FxHashMap<(Style, u32), usize> = FxHashMap::default();
    let mut all = Vec::with_capacity(lines.len());
    for (index, line) in lines.into_iter().enumerate().rev() {
        let at = |style, place| next.get(&(style, place)).copied().unwrap_or(usize::MAX);
        let goes_on = |outer: &Marker<'a>, inner: &Marker<'a>| {
            let end = outer.readings.iter().map(|&(style, place)| at(style, place + 1)).min().unwrap_or(usize::MAX);
            inner.readings.iter().any(|&(style, place)| place == 1 && at(style, 2) < end.min(at(style, 1)))
        };
        let mut parts = vec![line];
        while let Some(item) = parts.last_mut().and_then(|last| cut_first_item(text, last, goes_on)) {
            parts.push(item);
        }
        for part in parts.into_iter().rev() {
            next.extend(part.marker.iter().flat_map(|marker| &marker.readings).map(|&reading| (reading, index)));
            all.push(part);
        }
    }
    all.reverse();
    all
}

/// The item must follow the line's number, a full stop or a colon.
fn cut_first_item<'a>(
    text: &'a str,
    line: &mut Line<'a>,
    goes_on: impl Fn(&Marker<'a>, &Marker<'a>) -> bool,
) -> Option<Line<'a>> {
    let outer = line.marker.as_deref().filter(|_| line.heading.is_none())?;
    let mut gaps = outer.rest[..outer.rest.floor_char_boundary(WRAP_WIDTH)].match_indices(char::is_whitespace);
    let (rest, inner, own) = gaps.find_map(|(at, gap)| {
        let (lead, rest) = (&outer.rest[..at], &outer.rest[at + gap.len()..]);
        let stops =
            after_separator(lead).is_empty() || lead.trim_end().trim_end_matches(['*', '_']).ends_with(['.', ':']);
        let inner = stops.then(|| Marker::parse(rest, false))??;
        let is_item =
            (inner.is_bracketed() || inner.extends(outer)) && !inner.is_sibling_of(outer) && goes_on(outer, &inner);
        let own = is_item.then(|| Marker::parse(line.text[..line.text.len() - rest.len()].trim_end(), false))??;
        Some((rest, inner, own))
    })?;
    let (head, start) =
        (line.text[..line.text.len() - rest.len()].trim_end(), rest.as_ptr().addr() - text.as_ptr().addr());
    let item = Line { bytes: start..line.bytes.end, text: rest, apart: true, marker: Some(Box::new(inner)), ..*line };
    line.bytes.end = text[..start].trim_end().len();
    (line.text, line.continued, line.marker) = (head, false, Some(Box::new(own)));
    Some(item)
}
