//! What a Markdown parser must not read: signs that are text in a contract, and notes that never go out.
//!
//! The editor has the same rules for signs, in `web/src/editor/markup/read.ts`.

use std::ops::Range;

use memchr::memmem;

use crate::Dialect;

/// Stands for a sign. It is punctuation too, so marks beside it open and close as they would have.
pub const MASK: u8 = b',';

/// How notes begin and end.
const NOTES: [[&str; 2]; 6] = [
    ["<!--", "-->"],
    ["<script", "</script>"],
    ["<style", "</style>"],
    ["[//]:", "\n"],
    ["[comment]: #", "\n"],
    ["[comment]: <>", "\n"],
];

/// The bytes of a text's notes, in order. One that never ends is text, and so is one that is quoted as code.
pub fn notes(text: &str, dialect: Dialect) -> Vec<Range<usize>> {
    let mut all = Vec::new();
    let kinds = match dialect {
        Dialect::Markdown | Dialect::Second => &NOTES[..],
        Dialect::Plain => &[],
        Dialect::Former => &NOTES[..1],
    };
    for &[open, close] in kinds {
        let is_line = close == "\n";
        let ends = memmem::find_iter(text.as_bytes(), close).map(|at| if is_line { at } else { at + close.len() });
        let mut ends = ends.chain(is_line.then_some(text.len())).peekable();
        for start in memmem::find_iter(text.as_bytes(), open) {
            while ends.next_if(|&end| end < start + open.len()).is_some() {}
            let Some(&end) = ends.peek() else { break };
            all.extend((!(text[..start].ends_with('`') && text[end..].starts_with('`'))).then_some(start..end));
        }
    }
    all.sort_by_key(|note| note.start);
    all.dedup_by(|next, last| next.start < last.end);
    all
}

/// A line of the same length, in which sums, blanks, redactions and brackets cannot be taken for marks.
pub fn masked(line: &str, dialect_at: impl Fn(usize) -> Dialect) -> Vec<u8> {
    let (mut out, mut at) = (line.as_bytes().to_vec(), 0);
    while let Some(start) = line[at..].find(['\\', '_', '*', ']']).map(|by| at + by) {
        let (before, sign, dialect) = (&line[..start], char::from(out[start]), dialect_at(start));
        let after = if matches!(sign, '_' | '*') { line[start..].trim_start_matches(sign) } else { &line[start + 1..] };
        at = line.len() - after.len();
        let is_text = match sign {
            '_' if dialect == Dialect::Former => {
                let is_alone = !before.ends_with(|c: char| !c.is_whitespace() && !"[($".contains(c))
                    && !after.starts_with(|c: char| c.is_alphanumeric() || "*\"“[(".contains(c));
                at - start > 2 || is_alone
            }
            '*' | ']' if dialect == Dialect::Former => false,
            '_' => is_blank(before, at - start, after),
            '*' => at - start == 1 && is_product(before, after) || before.ends_with('[') && after.starts_with(']'),
            ']' if dialect == Dialect::Markdown && before.ends_with('[') && !before.ends_with("![") => {
                after.starts_with('(')
            }
            ']' => after.strip_prefix('(').is_some_and(|rest| !begins_with_address(rest)),
            _ => {
                at += usize::from(after.starts_with(|c: char| c.is_ascii_punctuation()));
                false
            }
        };
        match sign {
            ']' if is_text => out[at] = MASK,
            _ if is_text => out[start..at].fill(MASK),
            _ => {}
        }
    }
    out
}

fn is_blank(before: &str, len: usize, after: &str) -> bool {
    let is_alone = (!before.ends_with(|c: char| !c.is_whitespace() && !"([{“$£€/-".contains(c))
        || before.strip_suffix(['.', ':', ',']).is_some_and(|rest| rest.ends_with('_')))
        && after.starts_with([']', ')', '}', '”', '%', ',', '.', ':', ';', '-']);
    let is_amount = before.ends_with(|c: char| c.is_ascii_digit() || "$£€([".contains(c))
        || before.ends_with(['.', ':', '#', '"', '\''])
            && after.starts_with([']', ')', '%', ',', '.', ':', ';', '"', '\'']);
    (len > 3 || len == 3 && is_amount || is_alone || after.starts_with('/'))
        || matches!(after.split(|c: char| !c.is_alphanumeric()).next(), Some("st" | "nd" | "rd" | "th"))
}

/// As in `12*30`, and among three factors that begin with capitals.
fn is_product(before: &str, after: &str) -> bool {
    let is_edge = |c: char| !c.is_alphanumeric();
    let is_factor = |word: &&str| word.starts_with(char::is_uppercase);
    let [left, right] = [before.rsplit(is_edge).next(), after.split(is_edge).next()].map(|word| word.filter(is_factor));
    let is_long = left.zip(right).is_some_and(|(left, right)| {
        let first = before[..before.len() - left.len()].strip_suffix('*').and_then(|rest| rest.rsplit(is_edge).next());
        let last = after[right.len()..].strip_prefix('*').and_then(|rest| rest.split(is_edge).next());
        first.iter().chain(&last).any(is_factor)
    });
    let is_digit = |c: char| c.is_ascii_digit();
    before.ends_with(|c: char| c.is_ascii_alphanumeric() || c == ')') && after.starts_with(is_digit)
        || before.ends_with(is_digit) && after.starts_with(|c: char| c.is_ascii_alphabetic() || c == '(')
        || is_long
}

/// Tells the bracket of a link from that of `[4](b)`.
fn begins_with_address(rest: &str) -> bool {
    let word = rest.trim_start_matches([' ', '<']).split([' ', ')', ']']).next().unwrap_or_default();
    let has_scheme = word.split_once(':').is_some_and(|(scheme, rest)| {
        scheme.len() > 1 && scheme.bytes().all(|byte| byte.is_ascii_alphabetic()) && !rest.is_empty()
    });
    let is_ending =
        |it: &[u8]| it[0].is_ascii_alphanumeric() && it[1] == b'.' && it[2..].iter().all(u8::is_ascii_alphabetic);
    has_scheme
        || ["#", "/", "./", "../"].iter().any(|it| word.starts_with(it))
        || word.as_bytes().windows(4).any(is_ending)
}

/// Words as Markdown that shows every one of their signs, whatever stands around them.
pub fn escaped(words: &str) -> String {
    let mut out = String::new();
    for line in words.split_inclusive('\n') {
        let first = line.len() - line.trim_start().len();
        for (at, c) in line.char_indices() {
            out.extend(("\\*_`[]<~&".contains(c) || at == first && "#>-+=(".contains(c)).then_some('\\'));
            // Otherwise it would begin a note.
            out.extend((c == '!' && line[..at].ends_with('<')).then_some('\\'));
            out.push(c);
        }
    }
    out
}
