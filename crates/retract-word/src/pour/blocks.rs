//! Reads text or Markdown as paragraphs and tables, one line at a time.

use std::mem::take;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::inline::CODE;
use super::{literal, tags};
use crate::layout::MOST_COLUMNS;
use crate::map::BOLD;
use crate::{Change, Dialect, LINE_BREAK, OBJECT, xml};

const FENCES: [&str; 2] = ["```", "~~~"];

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
            // These stand for its breaks and hyphens in a text that was taken from Word.
            '\u{b}' | '\u{c}' | '\u{e}' => LINE_BREAK,
            '\u{1e}' => '\u{2011}',
            '\u{1f}' => '\u{ad}',
            // Those before its end of a cell stand for objects.
            '\u{7}'..' ' if ch != '\t' => ' ',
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
    dialect: Dialect,
    unsent: &'a [Range<usize>],
    notes: Vec<Range<usize>>,
    /// By the first byte of an item's typed number, its end and the number that Markdown shows in its place.
    pub numbers: FxHashMap<usize, (usize, u32)>,
    pub lone_tags: FxHashSet<usize>,
}

fn is_made_of(line: &str, sign: char) -> bool {
    line.matches(sign).count() >= 3 && line.chars().all(|c| c == sign || c == ' ')
}

/// After these a `>` or a `+` is a sign of arithmetic.
fn is_amount(words: &str) -> bool {
    words.trim_start().starts_with(|c: char| c.is_numeric() || "=$€£¥".contains(c))
}

/// Those of a list that has one number on all its items.
pub fn shown_numbers(text: &str, dialect: Dialect) -> FxHashMap<usize, (usize, u32)> {
    let outline = match dialect {
        Dialect::Markdown => retract_prose::outline(text),
        Dialect::Second => retract_prose::outline_counting_dates(text),
        Dialect::Plain | Dialect::Former => Vec::new(),
    };
    let shown = |clause: retract_prose::Clause| {
        let is_digit = |c: char| c.is_ascii_digit();
        let own = text[clause.span.bytes.start..].trim_start_matches([' ', '\t', '\u{feff}']);
        let (rest, shown) = (own.trim_start_matches(is_digit), clause.number?);
        let shown = shown.trim_end_matches(')').rsplit(|c| !is_digit(c)).next()?.parse().ok()?;
        let is_item = rest.strip_prefix(['.', ')'])?.starts_with([' ', '\t']);
        (is_item && own[..own.len() - rest.len()].parse::<u32>().ok()? != shown)
            .then_some((text.len() - own.len(), (text.len() - rest.len(), shown)))
    };
    outline.into_iter().filter_map(shown).collect()
}

impl<'a> Poured<'a> {
    fn empty(text: &'a str, dialect: Dialect) -> Self {
        let (glyphs, blocks, marks, links, numbers, lone_tags) = Default::default();
        let notes = literal::notes(text, dialect);
        Self { text, glyphs, blocks, marks, links, dialect, unsent: &[], notes, numbers, lone_tags }
    }

    pub fn is_plain(&self) -> bool {
        self.dialect == Dialect::Plain
    }

    /// Whether a change only gives the glyphs as release f89a2b2c sent them, with U+FFFD for each control character.
    pub fn was_sent_as(&self, change: &Change) -> bool {
        let glyphs = self.glyphs.iter().skip(change.at as usize).take(change.delete as usize);
        let is_control = |it: &Glyph| it.ch != '\n' && self.text[it.bytes.clone()].starts_with(|c| !xml::can_hold(c));
        let sent = glyphs.map(|it| if is_control(it) { char::REPLACEMENT_CHARACTER } else { it.ch });
        change.by.is_none() && change.insert.contains(char::REPLACEMENT_CHARACTER) && sent.eq(change.insert.chars())
    }

    pub fn dialect_at(&self, byte: usize) -> Dialect {
        let next = self.unsent.get(self.unsent.partition_point(|it| it.end <= byte));
        if next.is_some_and(|it| it.start <= byte) { Dialect::Markdown } else { self.dialect }
    }

    /// Counts without making them. Each row of a table is filled up to the widest.
    pub fn most_blocks(text: &'a str, dialect: Dialect) -> usize {
        let (poured, mut at, mut blocks, [mut rows, mut columns]) = (Self::empty(text, dialect), 0, 0, [0; 2]);
        while at < text.len() {
            let line = poured.line(at);
            let bars = if poured.is_plain() { 0 } else { poured.bars(&line).count() };
            if bars == 0 && poured.notes_in(&line).is_empty() {
                blocks += take(&mut rows) * take(&mut columns) + usize::from(!text[line.clone()].trim().is_empty());
            } else {
                (rows, columns) = (rows + 1, columns.max(MOST_COLUMNS.min(bars + 1)));
            }
            at = line.end + 1;
        }
        blocks + rows * columns
    }

    pub fn new(text: &'a str, dialect: Dialect, unsent: &'a [Range<usize>]) -> Self {
        let (mut poured, mut fence) = (Self { unsent, ..Self::empty(text, dialect) }, None);
        let mut at = if poured.is_plain() { 0 } else { retract_prose::front_matter(text) };
        (poured.numbers, poured.lone_tags) = (shown_numbers(text, dialect), tags::lone(text));
        let last_fences = FENCES.map(|signs| text.rfind(signs).unwrap_or(0));
        poured.glyphs.reserve(text.chars().count() + 1);
        while at < text.len() {
            let mut line = poured.line(at);
            let words = text[line.clone()].trim();
            let is_language = words
                .trim_start_matches(['`', '~', ' '])
                .chars()
                .all(|c| c.is_ascii_alphanumeric() || "+#-".contains(c));
            let is_fence = |signs: &&str| match poured.dialect_at(at) {
                // One that is never closed is an ornament, and its words are no language.
                Dialect::Markdown => {
                    is_language && (fence.is_some() || last_fences[usize::from(*signs == FENCES[1])] > line.end)
                }
                Dialect::Second => is_language,
                Dialect::Plain => false,
                Dialect::Former => !words[signs.len()..].contains(signs),
            };
            let signs = FENCES.into_iter().find(|it| words.starts_with(it)).filter(is_fence);
            if signs.is_some() && (fence.is_none() || fence == signs) {
                fence = fence.xor(signs);
            } else if fence.is_some() {
                poured.verbatim(line.clone(), CODE, None);
                poured.end_block(at..at, line.end, Shape::Plain(0));
            } else if let Some(end) = poured.table(&line) {
                line.end = end;
            } else {
                poured.paragraph(line.clone());
            }
            at = line.end + 1;
        }
        poured
    }

    /// The line that starts at a byte, without its end. A note takes in all the lines up to its own end.
    pub fn line(&self, at: usize) -> Range<usize> {
        let (at, bytes) = (at.min(self.text.len()), self.text.as_bytes());
        let mut ends = memchr::memchr2_iter(b'\n', b'\r', &bytes[at..]).map(|by| at + by);
        at..ends.find(|&end| !bytes[end..].starts_with(b"\r\n") && self.goes_out(end)).unwrap_or(bytes.len())
    }

    pub fn notes_in(&self, bytes: &Range<usize>) -> &[Range<usize>] {
        let later = &self.notes[self.notes.partition_point(|note| note.end <= bytes.start)..];
        &later[..later.partition_point(|note| note.start < bytes.end)]
    }

    fn goes_out(&self, byte: usize) -> bool {
        self.notes_in(&(byte..byte + 1)).is_empty()
    }

    fn bars(&self, line: &Range<usize>) -> impl Iterator<Item = usize> {
        self.text[line.clone()].match_indices('|').map(|(by, _)| line.start + by).filter(|&at| self.goes_out(at))
    }

    /// Without the spaces and notes at its ends.
    fn trimmed(&self, bytes: Range<usize>) -> Range<usize> {
        let chars = self.text[bytes.clone()].char_indices().map(|(by, c)| (bytes.start + by, c));
        let mut shown = chars.filter(|&(at, c)| !c.is_whitespace() && self.goes_out(at));
        let Some(first) = shown.next() else { return bytes.end..bytes.end };
        let (last, c) = shown.next_back().unwrap_or(first);
        first.0..last + c.len_utf8()
    }

    fn paragraph(&mut self, line: Range<usize>) {
        let own = self.text[line.clone()].trim_end();
        let words = own.trim_start_matches(|c: char| c.is_whitespace() || c == '\u{feff}');
        let quoted = words.trim_start_matches("> ").trim_start();
        let dialect = self.dialect_at(line.start + own.len() - words.len());
        let is_amount = |words| dialect != Dialect::Former && is_amount(words);
        let words = match quoted {
            _ if self.is_plain() || is_amount(quoted) => words,
            ">" => "",
            _ => quoted,
        };
        let width = |c: char| match c {
            '\t' | '>' => 4,
            _ => usize::from(c != '\u{feff}'),
        };
        let indent: usize = own[..own.len() - words.len()].chars().map(width).sum();
        let level = words.bytes().take_while(|&byte| byte == b'#').count();
        let plain = (Shape::Plain(((indent + 2) / 4).min(8)), words);
        let (shape, rest) = match words.as_bytes() {
            _ if self.is_plain() || words.strip_prefix('+').is_some_and(is_amount) => plain,
            _ if ['-', '*', '='].into_iter().any(|sign| is_made_of(words, sign)) => (Shape::Rule, ""),
            _ if (1..=6).contains(&level) && words[level..].starts_with([' ', '\t']) => {
                (Shape::Heading(level), &words[level..])
            }
            [b'-' | b'*' | b'+', b' ' | b'\t', ..] => (Shape::Bullet(indent.div_ceil(4).min(8)), &words[1..]),
            _ => plain,
        };
        let end = line.start + own.len();
        let start = end - rest.trim_start().len();
        if self.is_plain() {
            self.verbatim(start..end, 0, None);
        } else if let Some(&(after, number)) = self.numbers.get(&start) {
            self.glyphs.extend(number.to_string().chars().map(|digit| Glyph::new(digit, start..after, 0, None)));
            self.inline(after..end, 0);
        } else {
            self.inline(start..end, 0);
        }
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
        let is_row = |line: &Range<usize>| !self.is_plain() && self.bars(line).next().is_some();
        let is_note = |line: &Range<usize>| {
            !self.notes_in(line).is_empty()
                && line.clone().all(|at| text.as_bytes()[at].is_ascii_whitespace() || !self.goes_out(at))
        };
        let rule = Some(head).filter(|head| is_row(head)).map(|head| self.line(head.end + 1)).filter(is_row)?;
        if !text[rule.clone()].contains('-') || !text[rule.clone()].trim().chars().all(|c| "|-: ".contains(c)) {
            return None;
        }
        let below = std::iter::successors(Some(self.line(rule.end + 1)), |last| Some(self.line(last.end + 1)));
        let rows = Vec::from_iter(
            [head.clone()].into_iter().chain(below.take_while(|it| is_row(it) || is_note(it)).filter(is_row)),
        );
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
        let mut bars = Vec::from_iter(self.bars(&row).filter(|&at| !self.text[..at].ends_with('\\')));
        let end = bars.pop_if(|last| *last + 1 == row.end && *last > row.start).unwrap_or(row.end);
        let mut start = row.start + usize::from(bars.first() == Some(&row.start));
        let ends = bars.into_iter().filter(|&bar| bar > row.start).take(MOST_COLUMNS - 1).chain([end]);
        ends.map(|end| self.trimmed(std::mem::replace(&mut start, end + 1)..end)).collect()
    }
}
