//! The number that a clause or list item starts with, for those who cannot look at the lines around it.

use std::ops::Range;

use crate::outline::{Marker, lines};
use crate::words::{is_blank, is_line_end};

/// A line's number is looked for in this many of its characters.
pub(crate) const NUMBER_REACH: usize = 48;

/// Whether two whole lines are equal but for their clause numbers. Their line ends do not count.
///
/// ```
/// assert!(retract_prose::same_but_for_number("2. Term. One year.\n", "14.1 Term. One year."));
/// assert!(!retract_prose::same_but_for_number("30 days", "60 days"));
/// ```
pub fn same_but_for_number(a: &str, b: &str) -> bool {
    around_number(a.trim_end_matches(is_line_end)) == around_number(b.trim_end_matches(is_line_end))
}

/// What a line has before its number, and after it if it has one.
pub fn around_number(line: &str) -> (&str, Option<&str>) {
    let reach = line.char_indices().nth(NUMBER_REACH).map_or(line.len(), |(at, _)| at);
    number_in(&line[..reach]).map_or((line, None), |at| (&line[..at.start], Some(&line[at.end..])))
}

/// What a line says after a number that an outline would weigh and [`clause_number`] does not believe, as in `2.3.4 any
/// loss`. Lines that share it are the same but for their numbers, unless one of them is still there as it was.
pub fn after_doubtful_number(line: &str) -> Option<&str> {
    let marker = lines(line).next().filter(|line| !line.veiled)?.marker?;
    let is_doubtful = !marker.has_word() && around_number(line).1.is_none();
    Some(marker.rest.trim()).filter(|rest| is_doubtful && rest.contains(char::is_alphabetic))
}

/// Where the number is in a line that starts with one, with its brackets or stop: `14.`, `2.1`, `(a)`, `第2条`. It may
/// follow Markdown marks and a label, as in `## Section 3`.
pub fn clause_number(line: &[char]) -> Option<Range<usize>> {
    let (mut bytes, mut len) = ([0; 4 * NUMBER_REACH], 0);
    for c in line.iter().take(NUMBER_REACH) {
        len += c.encode_utf8(&mut bytes[len..]).len();
    }
    let start = str::from_utf8(&bytes[..len]).expect("it was just encoded");
    number_in(start).map(|at| start[..at.start].chars().count()..start[..at.end].chars().count())
}

/// Of the numbers that an outline would weigh, those that need no sequence to be believed.
fn number_in(line: &str) -> Option<Range<usize>> {
    let text = line.trim_start_matches(|c| is_blank(c) || matches!(c, '#' | '*' | '_' | '>'));
    let marker = Marker::parse(text, true)?;
    let stop = marker.rest.chars().next().filter(|c| !marker.is_bracketed() && ".)）．、".contains(*c));
    let after = &marker.rest[stop.map_or(0, char::len_utf8)..];
    let is_wide = !marker.number().is_ascii() || stop.is_some_and(|c| !c.is_ascii());
    let ends = is_wide || after.chars().next().is_none_or(|c| c.is_whitespace() || "*_:".contains(c));
    let is_year = marker.label.bytes().take_while(u8::is_ascii_digit).count() > 3;
    // Without a bracket or stop, `30 days` and `1.5 times` start like clauses.
    let titled = !after.trim_start_matches(is_blank).starts_with(char::is_lowercase);
    let set_apart = line[..line.len() - text.len()].contains('#') || after.starts_with(['\t', '\u{3000}']);
    let bare = titled && (marker.has_word() || marker.number().contains('.') || set_apart);
    let start = line.len() - marker.rest.len() - marker.number().len();
    (ends && !is_year && (stop.is_some() || marker.is_bracketed() || bare)).then_some(start..line.len() - after.len())
}

/// `7`, `12A`, `b`, `aa` or `xiv`.
pub(crate) fn is_numeral(word: &[char]) -> bool {
    let digits = word.iter().take_while(|c| c.is_ascii_digit()).count();
    let all_of = |letters: &str| word.iter().all(|&c| letters.contains(c));
    match word {
        [] => false,
        _ if digits > 0 => digits <= 3 && word.len() <= digits + 1,
        [letter] => letter.is_ascii_alphabetic(),
        [first, second] if first == second => first.is_ascii_alphabetic(),
        _ => word.len() <= 7 && (all_of("ivxl") || all_of("IVXL")),
    }
}

/// How deep the first line of a text lies by its own number: 1 for `4.`, 2 for `4.1`, more for `(a)`, and most with none.
pub fn depth_of(text: &str) -> usize {
    let line = Vec::from_iter(text.trim_start().chars().take(NUMBER_REACH));
    clause_number(&line).map_or(if line.first() == Some(&'#') { 0 } else { usize::MAX }, |number| {
        let parts = line[number.clone()].split(|c| !c.is_alphanumeric()).filter(|part| !part.is_empty());
        if line[number].contains(&')') { NUMBER_REACH } else { parts.count() }
    })
}
