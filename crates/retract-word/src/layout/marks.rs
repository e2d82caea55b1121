//! Reads the tables and the emphasis of a Markdown view that a writer has changed.

use std::borrow::Cow;

use rustc_hash::FxHashSet;

use super::rows::Cells;

pub(super) const BREAK: &str = "<br>";

/// A paragraph or a table of a Markdown view, with its marks.
pub(super) enum Block<'a> {
    Line(&'a str),
    Table(Vec<Cells<'a>>),
}

impl<'a> Block<'a> {
    pub fn rows(&self) -> Option<&[Cells<'a>]> {
        if let Self::Table(rows) = self { Some(rows) } else { None }
    }
}

/// Rows that have no rule go on a table from which only blank lines part them.
pub(super) fn blocks_of(markdown: &str) -> Vec<Block<'_>> {
    let (lines, mut blocks) = (Vec::from_iter(markdown.lines()), Vec::new());
    let is_rule = |line: &str, dashes: &str| line.contains(dashes) && line.trim().chars().all(|c| "|-: ".contains(c));
    // The rows of a table that has its rule need no outer bars.
    let parts = lines.chunk_by(|a, b| a.contains('|') && b.contains('|')).flat_map(|barred| {
        let has_rule = barred.get(1).is_some_and(|it| is_rule(it, "-"));
        let is_row = move |line: &str| has_rule || line.trim().starts_with('|');
        barred.chunk_by(move |a, b| is_row(a) && is_row(b)).map(move |part| (part, is_row(part[0])))
    });
    for (part, is_table) in parts.filter(|it| !it.0[0].trim().is_empty()) {
        if !is_table {
            blocks.push(Block::Line(part[0]));
            continue;
        }
        let rule =
            part.get(1).filter(|it| is_rule(it, "-")).map(|_| 1).or(part.iter().position(|it| is_rule(it, "---")));
        let rows = part.iter().zip(0..).filter(|(_, index)| Some(*index) != rule).map(|(line, _)| {
            let mut is_escaped = false;
            let is_bar = |c: char| {
                let is_plain = !std::mem::take(&mut is_escaped);
                is_escaped = is_plain && c == '\\';
                is_plain && c == '|'
            };
            Vec::from_iter(line.trim().strip_prefix('|').unwrap_or(line.trim()).split_terminator(is_bar).map(str::trim))
        });
        match (blocks.last_mut(), Vec::from_iter(rows)) {
            (Some(Block::Table(above)), rows) if rule.is_none() => above.extend(rows),
            (_, rows) => blocks.extend((!rows.is_empty()).then_some(Block::Table(rows))),
        }
    }
    blocks
}

/// A row of stars, by where it would stand among the other characters.
struct Stars {
    at: usize,
    len: usize,
    can_open: bool,
    can_close: bool,
    is_mark: bool,
}

/// A word with a sign of its own for each row of letters, if it has several rows of stars.
fn shape(word: &str) -> Option<String> {
    word.split(|c| c != '*').filter(|stars| !stars.is_empty()).nth(1)?;
    let mut signs = Vec::from_iter(word.chars().map(|c| if c.is_alphanumeric() { '\0' } else { c }));
    signs.dedup_by(|a, b| (*a, *b) == ('\0', '\0'));
    Some(signs.into_iter().collect())
}

/// The words of a Markdown view, and their shapes, in which a word with other letters has the view's stars too.
pub(super) fn words_of(view: &str) -> FxHashSet<Cow<'_, str>> {
    view.split_whitespace().flat_map(|word| shape(word).map(Cow::from).into_iter().chain([word.into()])).collect()
}

/// A line without emphasis and escapes. Outside the view's `unchanged` words only stars that pair are emphasis, since the writer
/// may mean a product, a note or a redaction.
pub(super) fn unmarked(line: &str, unchanged: &FxHashSet<Cow<str>>) -> String {
    let (mut bare, mut rows) = (String::new(), Vec::new());
    for word in line.split_inclusive(char::is_whitespace) {
        let (mut chars, own) = (word.chars().peekable(), word.trim_end());
        let is_mark = unchanged.contains(own) || shape(own).is_some_and(|it| unchanged.contains(&*it));
        while let Some(c) = chars.next() {
            if c != '*' {
                bare.push(chars.next_if(|&next| c == '\\' && "\\*|".contains(next)).unwrap_or(c));
                continue;
            }
            let len = 1 + std::iter::from_fn(|| chars.next_if_eq(&'*')).count();
            let [before, after] = [bare.chars().next_back(), chars.peek().copied()].map(|it| it.unwrap_or(' '));
            let can_open =
                !(after.is_whitespace() || after == ']' || len == 1 && (before.is_alphanumeric() || before == ')'));
            let can_close =
                !(before.is_whitespace() || before == '[' || len == 1 && (after.is_alphanumeric() || after == '('));
            rows.push(Stars { at: bare.len(), len, can_open, can_close, is_mark });
        }
    }
    // The row that has begun italics, and the one that has begun bold.
    let mut open = [None; 2];
    for index in 0..rows.len() {
        let Stars { len, can_open, can_close, .. } = rows[index];
        for kind in std::iter::repeat_n(0, len % 2).chain(std::iter::repeat_n(1, len.min(6) / 2)) {
            match open[kind].take_if(|first| can_close && *first < index) {
                Some(first) => [first, index].into_iter().for_each(|it| rows[it].is_mark = true),
                None if can_open => open[kind] = Some(index),
                None => {}
            }
        }
    }
    let (mut out, mut done) = (String::new(), 0);
    for Stars { at, len, .. } in rows.into_iter().filter(|it| !it.is_mark) {
        out.extend([&bare[std::mem::replace(&mut done, at)..at], &"*".repeat(len)]);
    }
    (out + &bare[done..]).replace(BREAK, "\u{2028}")
}
