//! The text as a reader would have it, with its numbers and what its objects show.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::{Block, Cell, Format, Kind, Layout, Object, Paragraph, Row};
use crate::map::Part;
use crate::{LINE_BREAK, OBJECT, ObjectKind};

/// Word has no wider table.
pub(crate) const MOST_COLUMNS: usize = 63;
pub(super) const MERGED_WITH_ABOVE: &str = "(merged with above)";
pub(super) const MERGED_WITH_LEFT: &str = "(merged with left)";
pub(super) const NO_CELL: &str = "(no cell)";
/// The outermost tables are counted from here, above the numbers that [`Paragraph`]s have.
const OUTERMOST: u32 = u32::MAX / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum View {
    /// Line for line as the text.
    Numbered,
    /// Also with headings, emphasis and tables.
    Markdown,
}

impl Layout<'_> {
    /// Some characters of the text, as a view shows them.
    pub fn view(&self, view: View, range: Range<u32>) -> String {
        let (chars, mut out) = (Vec::from_iter(self.state.text().chars()), String::new());
        let range = range.start..range.end.min(chars.len() as u32);
        let paragraphs = self.paragraphs_with_symbols(range.clone());
        let line = |paragraph: &Paragraph| spell(paragraph, &chars, &range, view);
        if view == View::Numbered {
            for paragraph in &paragraphs {
                out.extend((!self.is_left_out(paragraph)).then(|| line(paragraph)));
                out.extend(range.contains(&(paragraph.at + paragraph.len)).then_some('\n'));
            }
            return out;
        }
        let outer = self.outer_cells();
        let table = |paragraph: &Paragraph| outer(paragraph).map(|cell| cell.table);
        let blocks = Vec::from_iter(self.flows.iter().flat_map(|flow| &flow.blocks));
        let widths = |cell: Cell| match blocks.get(cell.table.wrapping_sub(OUTERMOST) as usize) {
            Some(Block::Table(own)) => own.rows[cell.row as usize].cells.len(),
            _ => 0,
        };
        for block in paragraphs.chunk_by(|a, b| table(a).is_some() && table(a) == table(b)) {
            match block {
                [first, ..] if self.is_left_out(first) => continue,
                [only] if only.cell.is_none() && only.len == 0 && only.number.is_none() => continue,
                [only] if only.cell.is_none() => {
                    let signs = only.heading.map(|level| "#".repeat(level.min(6).into()) + " ");
                    out += &format!("{}{}\n", signs.unwrap_or_default(), line(only).trim_start());
                }
                _ => out += &grid(block, &outer, |it| self.places(it).len() < 2, widths, line),
            }
            out.push('\n');
        }
        out.pop();
        out
    }

    /// Whether it is of a note whose reference has gone.
    pub(super) fn is_left_out(&self, paragraph: &Paragraph) -> bool {
        matches!(paragraph.part, Part::Footnote | Part::Endnote)
            && self.flow_index(self.line_index(self.token_at(paragraph.at + paragraph.len))).is_none()
    }

    /// What a token shows, if it is a letter in a font of symbols.
    pub(crate) fn symbol(&self, token: usize) -> Option<&str> {
        let own = self.tokens.get(token).filter(|it| it.kind == Kind::Own)?;
        self.map.more.symbols.get(&own.atom).filter(|_| self.map.object(own.atom).is_none()).map(String::as_str)
    }

    /// The stretches of the text that both views put between two signs. One that holds others comes before them.
    pub fn signed_stretches(&self) -> Vec<Signed> {
        let chars = Vec::from_iter(self.state.text().chars());
        self.paragraphs(0..u32::MAX).flat_map(|it| signed(&it, &chars, &(0..u32::MAX))).collect()
    }

    /// Letters in a font of symbols count as objects.
    pub(super) fn paragraphs_with_symbols(&self, range: Range<u32>) -> Vec<Paragraph> {
        let mut paragraphs = Vec::from_iter(self.paragraphs(range));
        for paragraph in paragraphs.iter_mut().take_while(|_| !self.map.more.symbols.is_empty()) {
            let tokens = self.token_at(paragraph.at)..self.token_at(paragraph.at + paragraph.len);
            let symbols = tokens.filter_map(|it| Some((self.tokens[it].at, self.symbol(it)?.to_owned())));
            paragraph.objects.extend(symbols.map(|(at, shown)| Object { at, kind: ObjectKind::Symbol, shown }));
            paragraph.objects.sort_by_key(|object| object.at);
        }
        paragraphs
    }

    pub(super) fn outer_cells(&self) -> impl Fn(&Paragraph) -> Option<Cell> {
        let outermost = self.outermost_cells();
        move |paragraph| outermost[self.line_index(self.token_at(paragraph.at + paragraph.len))].or(paragraph.cell)
    }

    /// By line.
    fn outermost_cells(&self) -> Vec<Option<Cell>> {
        let mut all = vec![None; self.lines.len()];
        for (block, table) in self.flows.iter().flat_map(|flow| &flow.blocks).zip(OUTERMOST..) {
            let Block::Table(own) = block else { continue };
            for (Row { cells, frame, .. }, row) in own.rows.iter().zip(0..) {
                let skipped = self.map.skipped(*frame);
                for (cell, column) in cells.iter().zip(0..) {
                    let (span, is_covered) = (self.map.frame(cell.frame).kind.columns(), cell.is_covered);
                    all[cell.lines.clone()].fill(Some(Cell { table, row, column, span, skipped, is_covered }));
                }
            }
        }
        all
    }
}

/// Whether two lines are in neighbouring cells.
pub(super) fn is_beside(a: &Paragraph, b: &Paragraph) -> bool {
    a.cell.zip(b.cell).is_some_and(|(a, b)| (a.table, a.row) == (b.table, b.row) && a != b)
}

/// Each row of a table within a cell is one line of that cell.
fn grid(
    paragraphs: &[Paragraph],
    outer: impl Fn(&Paragraph) -> Option<Cell>,
    is_outermost: impl Fn(&Paragraph) -> bool,
    width: impl Fn(Cell) -> usize,
    line: impl Fn(&Paragraph) -> String,
) -> String {
    let mut rows = Vec::new();
    for row in paragraphs.chunk_by(|a, b| outer(a).map(|cell| cell.row) == outer(b).map(|cell| cell.row)) {
        let mut cells = vec![(Vec::<String>::new(), 0); outer(&row[0]).map_or(0, &width)];
        let beside = row.chunk_by(|a, b| outer(a) == outer(b) && is_beside(a, b));
        for (beside, cell) in beside.filter_map(|beside| Some((beside, outer(&beside[0])?))) {
            let padded = |own: &Paragraph| {
                let inner = own.cell.filter(|it| !is_outermost(own) && it.skipped + it.span > 1);
                let starts = |it: &Cell| it.column == 0 && std::ptr::eq(own, &beside[0]);
                let before = std::iter::repeat_n(NO_CELL, inner.filter(starts).map_or(0, |it| it.skipped as usize));
                let after = std::iter::repeat_n(
                    MERGED_WITH_LEFT,
                    inner.map_or(0, |it| (it.span as usize).clamp(1, MOST_COLUMNS) - 1),
                );
                Vec::from_iter(before.chain([&line(own)[..]]).chain(after)).join(" \\| ")
            };
            let words = Vec::from_iter(beside.iter().map(padded)).join(" \\| ");
            cells.resize_with(cells.len().max(cell.column as usize + 1), Default::default);
            let (lines, further) = &mut cells[cell.column as usize];
            match cell.is_covered {
                true => *lines = vec![MERGED_WITH_ABOVE.to_owned()],
                false => lines.extend(Some(words).filter(|line| !line.trim().is_empty())),
            }
            *further = (cell.span as usize).clamp(1, MOST_COLUMNS) - 1;
        }
        let spread = |(lines, further): (Vec<String>, usize)| {
            [lines.join("<br>")].into_iter().chain(std::iter::repeat_n(MERGED_WITH_LEFT.to_owned(), further))
        };
        let mut room = MOST_COLUMNS;
        for (_, further) in &mut cells {
            *further = room.min(*further);
            room -= *further;
        }
        let skipped = std::iter::repeat_n(String::new(), outer(&row[0]).map_or(0, |it| it.skipped as usize));
        rows.push(Vec::from_iter(skipped.chain(cells.into_iter().flat_map(spread))));
    }
    let columns = rows.iter().map(Vec::len).max().unwrap_or(1);
    rows[0].resize(columns, String::new());
    rows.insert(1, vec!["---".to_owned(); columns]);
    rows.iter().map(|cells| format!("| {} |\n", cells.join(" | "))).collect()
}

/// Some characters, with what a view has before them and after them.
pub type Signed = (Range<u32>, [&'static str; 2]);

/// Those that would say something else as plain words. `1st` and a raised `®` would not.
fn signed(paragraph: &Paragraph, chars: &[char], range: &Range<u32>) -> Vec<Signed> {
    let mut all = Vec::new();
    for (kind, signs) in [["~~"; 2], ["<sup>", "</sup>"], ["<sub>", "</sub>"]].into_iter().enumerate() {
        let has = |it: &Format| [it.struck, it.raised, it.lowered][kind];
        let goes_on = |a: &Format, b: &Format| (a.at + a.len, has(a), a.struck) == (b.at, has(b), b.struck);
        for row in paragraph.formats.chunk_by(goes_on).filter(|row| has(&row[0])) {
            let whole = row[0].at.max(range.start)..(row[row.len() - 1].at + row[row.len() - 1].len).min(range.end);
            let mut seen = whole.filter(|&at| !chars[at as usize].is_whitespace());
            let Some(own) = seen.next().map(|first| first..seen.next_back().unwrap_or(first) + 1) else { continue };
            let words = String::from_iter(&chars[own.start as usize..own.end as usize]);
            if kind == 0 || !crate::codes::is_among("st nd rd th TM ® © ™ . , ; :", &words) {
                all.push((own, signs));
            }
        }
    }
    all.sort_by_key(|(own, _)| own.start);
    all
}

pub(super) fn spell(paragraph: &Paragraph, chars: &[char], range: &Range<u32>, view: View) -> String {
    let (is_markdown, mut out) = (view == View::Markdown, String::new());
    if let Some(number) = paragraph.number.as_ref().filter(|_| range.start <= paragraph.at) {
        out = format!("{} ", if is_markdown && paragraph.is_bullet { "-" } else { number });
    }
    let shown = paragraph.at.max(range.start)..(paragraph.at + paragraph.len).min(range.end);
    let mut signs = FxHashMap::<u32, String>::default();
    for (own, [open, close]) in signed(paragraph, chars, range) {
        signs.entry(own.start).or_default().push_str(open);
        signs.entry(own.end).or_default().insert_str(0, close);
    }
    let mut formats = paragraph.formats.iter().filter(|_| is_markdown && paragraph.heading.is_none()).peekable();
    let emphasis = |at: u32| {
        while formats.next_if(|format| format.at + format.len <= at).is_some() {}
        let stars = |format: &&Format| 2 * usize::from(format.bold) + usize::from(format.italic);
        (at, formats.peek().filter(|format| format.at <= at).map_or(0, stars))
    };
    let mut objects = paragraph.objects.iter().skip_while(|object| object.at < range.start).peekable();
    for stretch in Vec::from_iter(shown.clone().map(emphasis)).chunk_by(|a, b| a.1 == b.1 && !signs.contains_key(&b.0))
    {
        let mut words = String::new();
        for &(at, _) in stretch {
            match objects.next_if(|object| object.at == at) {
                Some(object) => words.push_str(&object.shown),
                None => words.extend(Some(chars[at as usize]).filter(|&c| c != OBJECT)),
            }
        }
        if is_markdown {
            words = words.replace('\\', "\\\\").replace('*', "\\*").replace('|', "\\|").replace(LINE_BREAK, "<br>");
        }
        let (lead, inner) = (words.len() - words.trim_start().len(), words.trim());
        let stars = &"***"[..if inner.is_empty() { 0 } else { stretch[0].1 }];
        out.extend(signs.get(&stretch[0].0).map(String::as_str));
        out.extend([&words[..lead], stars, inner, stars, &words[lead + inner.len()..]]);
    }
    out.extend(signs.get(&shown.end).map(String::as_str));
    out
}
