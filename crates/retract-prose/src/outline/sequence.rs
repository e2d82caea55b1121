//! What the rest of the text says about each number: whether its list goes on, and whether it is only a table's entry.

use rustc_hash::{FxHashMap, FxHashSet};

use super::line::{Line, is_caption};
use super::marker::{Marker, Style};
use super::numerals::Counting;

const CONTENTS: [&str; 7] =
    ["contents", "table of contents", "index", "inhalt", "inhaltsverzeichnis", "sommaire", "目次"];

/// What follows a number that is repeated at the top of a page.
const CONTINUED: [&str; 3] = ["continued", "cont'd", "cont’d"];

/// One way to read a number, with what comes later in the text.
#[derive(Clone, Copy)]
pub(super) struct Reading<'a> {
    pub style: Style<'a>,
    pub place: u32,
    /// The next number of its list comes before this number does again.
    pub goes_on: bool,
    /// And that number stands no further out, where it may be an outer list's.
    pub awaits: bool,
    /// This number comes again before either of its neighbours does, so one of the two is out of place. That of an
    /// outer list does not count.
    pub rivalled: bool,
    /// This number comes again at its indent before another list of its kind begins there.
    pub recurs: bool,
    /// So does the number before it, or the one after.
    pub neighboured: bool,
    /// The next number extends it, as `2.1` does `2`. No item of a list inside a clause has such parts.
    pub has_parts: bool,
}

/// For each line, the readings of its number. A line has none if it only cites a clause, or lists it in a table.
pub(super) fn readings<'a>(lines: &[Line<'a>]) -> Vec<Vec<Reading<'a>>> {
    let mut listed = contents(lines);
    note_mentions(lines, &mut listed);
    let mut next: FxHashMap<(Style, u32), usize> = FxHashMap::default();
    let mut alike: FxHashMap<(Style, usize, u32), usize> = FxHashMap::default();
    let (mut all, mut below) = (vec![Vec::new(); lines.len()], None::<&Marker>);
    for (index, line) in lines.iter().enumerate().rev() {
        let cited = index > 0 && !line.apart && lines[index - 1].cites();
        let Some(marker) = line.marker.as_deref().filter(|marker| !listed[index] && !cited && opens(line, marker))
        else {
            continue;
        };
        let has_parts = below.replace(marker).is_some_and(|below| below.extends(marker));
        all[index].reserve_exact(marker.readings.len());
        for &(style, place) in &marker.readings {
            let at = |place| next.get(&(style, place)).copied().unwrap_or(usize::MAX);
            let (before, same, after) = (at(place.wrapping_sub(1)), at(place), at(place + 1));
            let is_outer =
                |other: usize| lines[other].indent + 1 < line.indent && line.begins_paragraph(lines[..index].last());
            let (goes_on, rivalled) = (after < same, same < after.min(before) && !is_outer(same));
            let awaits = goes_on && !is_outer(after);
            let at = |place| alike.get(&(style, line.indent, place)).copied().unwrap_or(usize::MAX);
            // A `1` begins another list, unless it is this list's own and was moved down.
            let end = if at(2) < usize::MAX && at(1) < at(2) && place != 1 { at(1) } else { usize::MAX };
            let (recurs, neighboured) = (at(place) < end, at(place.wrapping_sub(1)).min(at(place + 1)) < end);
            all[index].push(Reading { style, place, goes_on, awaits, rivalled, recurs, neighboured, has_parts });
            if !marker.inserted {
                next.insert((style, place), index);
                alike.insert((style, line.indent, place), index);
            }
        }
    }
    all
}

/// Notes the lines that name an attachment without beginning one. Those are a filing's own label, such as
/// `Exhibit 10.1` ahead of all else and perhaps on every page, and a list of them between two clauses in a row.
fn note_mentions(lines: &[Line], listed: &mut [bool]) {
    let is_label = |marker: &&Marker| {
        let (style, place) = marker.readings[0];
        style.form == "exhibit" && style.counting == Counting::Digits && (place > 1 || !style.stem.is_empty())
    };
    let label = lines.iter().find_map(|line| line.marker.as_deref()).filter(is_label).map(|marker| marker.label);
    let (mut clause, mut since) = (None::<&Marker>, Vec::new());
    for (index, line) in lines.iter().enumerate() {
        let Some(marker) = line.marker.as_deref().filter(|_| !listed[index]) else { continue };
        if !marker.is_attachment() {
            let follows = |before: &Marker| {
                before.readings.iter().any(|&(style, place)| marker.readings.contains(&(style, place + 1)))
            };
            let is_next = !since.is_empty() && clause.is_some_and(follows);
            since.drain(..).for_each(|mention| listed[mention] = is_next);
            clause = Some(marker);
        } else if line.heading.is_none() && label == Some(marker.label) {
            listed[index] = true;
        } else if line.heading.is_none() {
            since.push(index);
        }
    }
}

/// "Section 2 applies" and "Exhibit A (Prices), as amended" begin sentences and not clauses.
fn opens(line: &Line, marker: &Marker) -> bool {
    let only_word = marker.rest.trim_matches(|c: char| !c.is_alphabetic());
    if CONTINUED.iter().any(|word| word.eq_ignore_ascii_case(only_word)) {
        return false;
    }
    if line.heading.is_some() || !marker.has_word() {
        return true;
    }
    let rest = marker.rest.trim_start_matches(|c: char| c.is_whitespace() || "*_".contains(c));
    let set_off = rest.starts_with(['.', ':', '-', '–', '—', '（', '【']);
    let words = rest.trim_start_matches(|c: char| c.is_whitespace() || "*_.:-–—".contains(c));
    if words.starts_with(|c: char| c.is_lowercase() || ",;)".contains(c))
        || marker.rest.starts_with('(') && marker.cited.is_ascii()
    {
        return false;
    }
    let titled =
        words.is_empty() || is_caption(words) || words.starts_with('(') && words.find(')') == Some(words.len() - 1);
    if marker.is_division() {
        titled || !line.is_long() && (set_off || !line.is_stopped() && !line.continued) && !words.starts_with('(')
    } else {
        titled || set_off || !words.starts_with('(')
    }
}

/// How an entry of a table of contents ends: `Some(true)` for leaders or a link, `Some(false)` for a mere page number.
fn page_reference(text: &str) -> Option<bool> {
    let before = text.trim_end_matches(|c: char| c.is_ascii_digit());
    let paged = before.len() < text.len();
    let led = ["...", ". .", "…"].iter().any(|leader| before.trim_end().ends_with(leader));
    if paged && led || text.ends_with(')') && text.contains("](#") && text.split('[').next()?.len() < 16 {
        return Some(true);
    }
    (paged && (before.ends_with('\t') || before.ends_with("  "))).then_some(false)
}

/// Whether a line that follows an entry of a table is one too, although it has no page number: it wraps before its
/// number, or it is in the table's closing list of attachments.
fn is_further_entry(lines: &[Line], index: usize) -> bool {
    let mut wrapped = lines[index + 1..].iter().take(2).take_while(|line| !line.apart && line.marker.is_none());
    let is_attachment = |line: &Line| line.marker.as_deref().is_some_and(Marker::is_attachment);
    let near = &lines[index.saturating_sub(1)..lines.len().min(index + 2)];
    !lines[index].is_stopped() && wrapped.any(|line| page_reference(line.text) == Some(true))
        || near.windows(2).any(|pair| !pair[1].apart && pair.iter().all(is_attachment))
}

/// Which lines are entries of a table of contents. One runs from its caption, or its first page number, until its
/// first number comes again or prose begins.
fn contents(lines: &[Line]) -> Vec<bool> {
    let mut later = FxHashSet::default();
    let recurs = |line: &Line<'_>| line.marker.as_deref().is_some_and(|marker| !later.insert(marker.label.to_owned()));
    let mut recurring: Vec<bool> = lines.iter().rev().map(recurs).collect();
    recurring.reverse();
    let (mut announced, mut first) = (false, None::<(&str, usize)>);
    let mut listed = Vec::with_capacity(lines.len());
    let mut after_entry = false;
    for (index, (line, recurs)) in lines.iter().zip(recurring).enumerate() {
        let goes_on = after_entry && line.marker.is_some() && line.heading.is_none() && is_further_entry(lines, index);
        let page = if goes_on { Some(true) } else { page_reference(line.text) };
        let repeats =
            |(label, indent)| line.marker.as_deref().is_some_and(|own| own.label == label) && line.indent <= indent;
        let is_prose =
            line.is_long() || line.marker.is_none() && line.is_stopped() && !line.is_caption() && first.is_some();
        if page.is_none() && (is_prose || line.heading.is_some() || first.is_some_and(repeats)) {
            (announced, first) = (false, None);
        }
        let caption = line.text.trim_matches(|c: char| !c.is_alphabetic());
        announced |= caption.len() < 24 && CONTENTS.contains(&caption.to_lowercase().as_str());
        (announced, first) = match &line.marker {
            Some(marker) if first.is_none() && recurs && (announced || page.is_some()) => {
                (false, Some((marker.label, line.indent)))
            }
            Some(_) => (false, first),
            None => (announced, first),
        };
        listed.push(page == Some(true) || first.is_some() && (recurs || page.is_some()));
        after_entry = if line.marker.is_some() { listed[index] } else { after_entry };
    }
    listed
}
