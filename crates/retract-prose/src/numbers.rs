//! The number that a clause or list item starts with.

use std::ops::Range;

use crate::words::{is_blank, is_letter, is_line_end, spells};

/// A line's number is looked for in this many of its characters.
pub(crate) const NUMBER_REACH: usize = 48;

/// Words that stand before a clause's number, in its heading or in a citation.
pub(crate) const LABELS: [&str; 11] = [
    "section",
    "clause",
    "article",
    "paragraph",
    "part",
    "schedule",
    "exhibit",
    "annex",
    "appendix",
    "attachment",
    "chapter",
];

/// The labels of parts that are numbered apart from the clauses.
pub(crate) const ATTACHMENTS: [&str; 5] = ["schedule", "exhibit", "annex", "appendix", "attachment"];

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
    let (mut start, mut len) = ([' '; NUMBER_REACH], 0);
    for (slot, c) in start.iter_mut().zip(line.chars()) {
        (*slot, len) = (c, len + 1);
    }
    let bytes = |chars: usize| start[..chars].iter().map(|c| c.len_utf8()).sum::<usize>();
    clause_number(&start[..len]).map_or((line, None), |at| (&line[..bytes(at.start)], Some(&line[bytes(at.end)..])))
}

/// Where the number is in a line that starts with one, with its brackets or stop: `14.`, `2.1`, `(a)`, `iv)`. It may
/// follow Markdown marks and a label, as in `## Section 3`.
pub fn clause_number(line: &[char]) -> Option<Range<usize>> {
    let line = &line[..line.len().min(NUMBER_REACH)];
    let skip = |from: usize, test: fn(char) -> bool| from + line[from..].iter().take_while(|&&c| test(c)).count();
    let marks = skip(0, |c| is_blank(c) || matches!(c, '#' | '*' | '_' | '>' | '§'));
    let label = &line[marks..skip(marks, is_letter)];
    let labelled = LABELS.iter().any(|word| spells(label, word));
    let start = if labelled { skip(marks + label.len(), is_blank) } else { marks };

    let bracketed = line.get(start) == Some(&'(');
    let first = start + usize::from(bracketed);
    let mut end = skip(first, is_letter);
    if !is_numeral(&line[first..end]) {
        return None;
    }
    while line.get(end) == Some(&'.') && line.get(end + 1).is_some_and(char::is_ascii_digit) {
        end = skip(end + 1, is_letter);
    }
    let closed = line.get(end).is_some_and(|&c| c == ')' || c == '.' && !bracketed);
    let next = line.get(end + usize::from(closed)).copied().unwrap_or('\n');
    if bracketed && !closed || !(next.is_whitespace() || matches!(next, '*' | '_' | ':')) {
        return None;
    }
    // Without a bracket or stop, `30 days` and `1.5 times` start like clauses.
    let titled = || !line.get(skip(end, is_blank)).is_some_and(|c| c.is_lowercase());
    let set_apart = || line[..marks].iter().any(|c| matches!(c, '#' | '§')) || next == '\t';
    let bare = || labelled || line[first..end].contains(&'.') || line[first].is_ascii_digit() && set_apart();
    (closed || bare() && titled()).then_some(start..end + usize::from(closed))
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
