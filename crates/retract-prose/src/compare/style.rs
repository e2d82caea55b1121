//! Styles of quotation marks, spaces and line ends: what folds away, and how new words take a document's own.

use std::borrow::Cow;

use crate::markup::{is_inside, verbatim_near};
use crate::words::{is_blank, is_line_end};

/// What a character is compared as.
#[inline]
pub(crate) fn plain(c: char) -> char {
    match c {
        '!'..='~' => c,
        '\u{2018}'..='\u{201b}' => '\'',
        '\u{201c}'..='\u{201f}' => '"',
        _ if is_blank(c) => ' ',
        _ => c,
    }
}

/// The offset after each line end of a text. `\r\n` is one.
pub(crate) fn line_ends(text: &str) -> impl DoubleEndedIterator<Item = usize> {
    let ends = text.char_indices().filter(|&(at, c)| is_line_end(c) && !text[at..].starts_with("\r\n"));
    ends.map(|(at, c)| at + c.len_utf8())
}

/// `new` with the line end that is commonest in the first of `samples` that has any.
pub(crate) fn with_line_ends<'a>(new: &'a str, samples: &[&str]) -> Cow<'a, str> {
    let commonest = |sample: &&str| {
        let count = |byte| memchr::memchr_iter(byte, sample.as_bytes()).count();
        let both = memchr::memmem::find_iter(sample.as_bytes(), "\r\n").count();
        let counts = [(count(b'\r') - both, "\r"), (both, "\r\n"), (count(b'\n') - both, "\n")];
        counts.into_iter().max_by_key(|kind| kind.0).filter(|kind| kind.0 > 0).map(|kind| kind.1)
    };
    match samples.iter().find_map(commonest) {
        Some(end) if end != "\n" || new.contains('\r') => new.replace("\r\n", "\n").replace(['\r', '\n'], end).into(),
        _ => new.into(),
    }
}

/// The opening and closing marks of each style. Straight ones come first.
const DOUBLE: [[char; 2]; 3] = [['"', '"'], ['“', '”'], ['„', '“']];
const SINGLE: [[char; 2]; 2] = [['\'', '\''], ['‘', '’']];
/// In characters. An opening mark is looked for only so far back.
const LONGEST_QUOTATION: usize = 2_000;

/// `new`, which is to stand between `before` and `after`, with the quotation marks of the first of `samples` that has
/// any. Code, addresses, feet and inches keep theirs.
pub(crate) fn with_quotes(new: &str, [before, after]: [&str; 2], samples: &[&str]) -> String {
    let is_mark = |c: char| matches!(plain(c), '"' | '\'');
    if !new.contains(is_mark) {
        return new.to_owned();
    }
    let count = |sample: &str, mark: &str| memchr::memmem::find_iter(sample.as_bytes(), mark).count();
    let commonest = |counts: &[usize]| (0..counts.len()).max_by_key(|&at| counts[at]).filter(|&at| counts[at] > 0);
    let double = samples.iter().find_map(|s| commonest(&[count(s, "\""), 2 * count(s, "“"), 4 * count(s, "„")]));
    let single = samples.iter().find_map(|s| commonest(&[count(s, "'"), count(s, "’")]));
    let double = double.or(single).map(|style| DOUBLE[style]);
    let single = single.or(double.map(|marks| usize::from(marks != DOUBLE[0]))).map(|style| SINGLE[style]);
    let (Some(double), Some(single)) = (double, single) else { return new.to_owned() };

    let verbatim = verbatim_near(&[before, new, after].concat(), before.len()..before.len() + new.len());
    let last = before.chars().next_back().unwrap_or('\n');
    let (mut styled, mut copied, mut opens) = (String::with_capacity(new.len()), 0, false);
    for (at, c) in new.char_indices().filter(|&(at, c)| is_mark(c) && !is_inside(&verbatim, before.len() + at)) {
        // Emphasis may stand on either side of a mark, so it is looked past. A mark after a mark does as that did.
        let between = new[copied..at].trim_end_matches(['*', '_']).chars().next_back();
        if let Some(last) = between.or((copied == 0).then_some(last)) {
            opens = last.is_whitespace() || matches!(last, '(' | '[' | '{' | '/' | '-' | '–' | '—');
        }
        let marks = if plain(c) == '"' { double } else { single };
        styled += &new[copied..at];
        copied = at + c.len_utf8();
        let is_unit = styled.ends_with(char::is_numeric)
            && !new[copied..].starts_with(char::is_alphabetic)
            && !is_in_quotation([before, &styled], marks);
        styled.push(if c.is_ascii() && !is_unit || marks[0].is_ascii() { marks[usize::from(!opens)] } else { c });
    }
    styled + &new[copied..]
}

/// Whether a text, in two parts, ends inside a quotation that began in its last paragraph.
fn is_in_quotation(parts: [&str; 2], [opening, closing]: [char; 2]) -> bool {
    let mut is_blank = false;
    let is_in_paragraph = |&c: &char| {
        let ends = is_blank && c == '\n';
        is_blank = c == '\n' || is_blank && c.is_whitespace();
        !ends
    };
    let paragraph = parts.iter().rev().flat_map(|part| part.chars().rev()).take_while(is_in_paragraph);
    let mut next = ' ';
    // A closing mark before a letter is an apostrophe.
    let is_mark = |&c: &char| c == opening || !std::mem::replace(&mut next, c).is_alphabetic() && c == closing;
    paragraph.take(LONGEST_QUOTATION).find(is_mark) == Some(opening)
}
