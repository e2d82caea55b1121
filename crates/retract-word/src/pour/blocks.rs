//! Reads text or Markdown as paragraphs and tables, one line at a time.

use std::ops::Range;

use super::inline::CODE;
use crate::map::BOLD;
use crate::{OBJECT, xml};

/// A character that goes out. A `\n` is a paragraph's mark, and has all the bytes up to the next paragraph's line.
#[derive(Clone, Debug)]
pub struct Glyph {
    pub ch: char,
    pub bytes: Range<usize>,
    pub format: u8,
    pub link: Option<usize>,
}

impl Glyph {
    pub fn new(ch: char, bytes: Range<usize>, format: u8, link: Option<usize>) -> Self {
        let ch = match ch {
            '\n' | '\r' => ' ',
            _ if ch == OBJECT || !xml::can_hold(ch) => char::REPLACEMENT_CHARACTER,
            _ => ch,
        };
        Self { ch, bytes, format, link }
    }
}

/// Markup that stands before and after some glyphs, and goes when they all do.
pub struct Marks {
    pub glyphs: Range<usize>,
    pub bytes: [Range<usize>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    /// With how many steps it is indented.
    Plain(usize),
    Heading(usize),
    Bullet(usize),
    Rule,
    Cell {
        row: usize,
        column: usize,
        columns: usize,
    },
}

pub struct Block {
    /// The last is its mark.
    pub glyphs: Range<usize>,
    /// What stands before its words, such as `## `.
    pub prefix: Range<usize>,
    pub shape: Shape,
}

pub struct Poured<'a> {
    pub text: &'a str,
    pub glyphs: Vec<Glyph>,
    pub blocks: Vec<Block>,
    pub marks: Vec<Marks>,
    pub links: Vec<String>,
}

/// Word has no wider table.
const MOST_COLUMNS: usize = 63;

fn is_made_of(line: &str, sign: char) -> bool {
    line.matches(sign).count() >= 3 && line.chars().all(|c| c == sign || c == ' ')
}

impl<'a> Poured<'a> {
    pub fn new(text: &'a str) -> Self {
        let (glyphs, blocks, marks, links) = Default::default();
        let (mut poured, mut at, mut fence) =
            (Self { text, glyphs, blocks, marks, links }, retract_prose::front_matter(text), None);
        let mut comment_ends = text.match_indices("-->").map(|(at, _)| at).peekable();
        while at < text.len() {
            let mut line = poured.line(at);
            let words = text[line.clone()].trim();
            let signs =
                ["```", "~~~"].into_iter().find(|it| words.strip_prefix(it).is_some_and(|rest| !rest.contains(it)));
            if signs.is_some() && (fence.is_none() || fence == signs) {
                fence = fence.xor(signs);
            } else if fence.is_some() {
                poured.verbatim(line.clone(), CODE, None);
                poured.end_block(at..at, line.end, Shape::Plain(0));
            } else if let Some(end) = poured.table(&line) {
                line.end = end;
            } else {
                // A comment that is still open takes in the lines up to its end.
                let mut from = at;
                while let Some(start) = text[from..line.end].find("<!--").map(|by| from + by) {
                    while comment_ends.next_if(|&end| end < start + 2).is_some() {}
                    let Some(&end) = comment_ends.peek() else { break };
                    (from, line.end) = (end, if end < line.end { line.end } else { poured.line(end).end });
                }
                poured.paragraph(line.clone());
            }
            at = line.end + 1;
        }
        poured
    }

    /// The line that starts at a byte, without its end.
    fn line(&self, at: usize) -> Range<usize> {
        let (at, bytes) = (at.min(self.text.len()), self.text.as_bytes());
        let mut ends = memchr::memchr2_iter(b'\n', b'\r', &bytes[at..]).map(|by| at + by);
        at..ends.find(|&end| !bytes[end..].starts_with(b"\r\n")).unwrap_or(bytes.len())
    }

    fn trimmed(&self, bytes: Range<usize>) -> Range<usize> {
        let start = bytes.end - self.text[bytes.clone()].trim_start().len();
        start..start + self.text[start..bytes.end].trim_end().len()
    }

    fn paragraph(&mut self, line: Range<usize>) {
        let own = self.text[line.clone()].trim_end();
        let words = own.trim_start_matches(|c: char| c.is_whitespace() || c == '\u{feff}');
        let quoted = words.trim_start_matches("> ").trim_start();
        let words = if quoted == ">" { "" } else { quoted };
        let width = |c: char| match c {
            '\t' | '>' => 4,
            _ => usize::from(c != '\u{feff}'),
        };
        let indent: usize = own[..own.len() - words.len()].chars().map(width).sum();
        let level = words.bytes().take_while(|&byte| byte == b'#').count();
        let (shape, rest) = match words.as_bytes() {
            _ if ['-', '*', '='].into_iter().any(|sign| is_made_of(words, sign)) => (Shape::Rule, ""),
            _ if (1..=6).contains(&level) && words[level..].starts_with([' ', '\t']) => {
                (Shape::Heading(level), &words[level..])
            }
            [b'-' | b'*' | b'+', b' ' | b'\t', ..] => (Shape::Bullet(indent.div_ceil(4).min(8)), &words[1..]),
            _ => (Shape::Plain(((indent + 2) / 4).min(8)), words),
        };
        let end = line.start + own.len();
        let (start, mut at) = (end - rest.trim_start().len(), end - rest.trim_start().len());
        // The parser of one line knows only the comments that have no line end.
        while let Some(broken) = self.text[at..end].find(['\n', '\r']).map(|by| at + by) {
            let closed = self.text[at..broken].rfind("-->").map_or(at, |by| at + by);
            let opened = self.text[closed..broken].find("<!--").map_or(broken, |by| closed + by);
            let spaces = at + self.text[at..opened].trim_end().len();
            self.inline(at..spaces, 0);
            self.verbatim(spaces..opened, 0, None);
            at = self.text[broken..end].find("-->").map_or(end, |by| broken + by + 3);
        }
        self.inline(at..end, 0);
        self.end_block(line.start..start, end, shape);
    }

    /// Ends a paragraph whose words end at a byte. One with nothing to show is left out, unless it is a cell.
    fn end_block(&mut self, prefix: Range<usize>, end: usize, shape: Shape) {
        let first = self.blocks.last().map_or(0, |last| last.glyphs.end);
        let is_blank = self.glyphs[first..].iter().all(|glyph| glyph.ch.is_whitespace());
        if is_blank && !matches!(shape, Shape::Rule | Shape::Cell { .. }) {
            while self.marks.pop_if(|marks| marks.glyphs.start >= first).is_some() {}
            return self.glyphs.truncate(first);
        }
        self.glyphs[..first].last_mut().into_iter().for_each(|mark| mark.bytes.end = prefix.start);
        self.glyphs.push(Glyph { ch: '\n', bytes: end..self.text.len(), format: 0, link: None });
        self.blocks.push(Block { glyphs: first..self.glyphs.len(), prefix, shape });
    }

    /// Reads the table that starts with a line, if one does, and returns the end of its last line.
    fn table(&mut self, head: &Range<usize>) -> Option<usize> {
        let text = self.text;
        let is_row = |line: &Range<usize>| {
            let own = &text[line.clone()];
            own.contains('|') && own.rfind("<!--") <= own.rfind("-->")
        };
        let rule = Some(head).filter(|head| is_row(head)).map(|head| self.line(head.end + 1)).filter(is_row)?;
        if !text[rule.clone()].contains('-') || !text[rule.clone()].trim().chars().all(|c| "|-: ".contains(c)) {
            return None;
        }
        let below = std::iter::successors(Some(self.line(rule.end + 1)), |last| Some(self.line(last.end + 1)));
        let rows = Vec::from_iter([head.clone()].into_iter().chain(below.take_while(is_row)));
        let cells = Vec::from_iter(rows.iter().map(|row| self.cells(self.trimmed(row.clone()))));
        let columns = cells.iter().map(Vec::len).max()?;
        for (row, (line, cells)) in rows.iter().zip(cells).enumerate() {
            let last = cells[cells.len() - 1].end;
            for column in 0..columns {
                let words = cells.get(column).cloned().unwrap_or(last..last);
                self.inline(words.clone(), if row == 0 { BOLD } else { 0 });
                let start = if column == 0 { line.start } else { words.start };
                self.end_block(start..words.start, words.end, Shape::Cell { row, column, columns });
            }
        }
        Some(rows[rows.len() - 1].end.max(rule.end))
    }

    fn cells(&self, row: Range<usize>) -> Vec<Range<usize>> {
        let bars = self.text[row.clone()].match_indices('|').map(|(by, _)| row.start + by);
        let mut bars = Vec::from_iter(bars.filter(|&at| !self.text[..at].ends_with('\\')));
        let end = bars.pop_if(|last| *last + 1 == row.end && *last > row.start).unwrap_or(row.end);
        let mut start = row.start + usize::from(bars.first() == Some(&row.start));
        let ends = bars.into_iter().filter(|&bar| bar > row.start).take(MOST_COLUMNS - 1).chain([end]);
        ends.map(|end| self.trimmed(std::mem::replace(&mut start, end + 1)..end)).collect()
    }
}
