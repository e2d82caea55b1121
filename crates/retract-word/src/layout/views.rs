//! The text as a reader would have it, with its numbers and what its objects show.

use std::ops::Range;

use super::{Format, Kind, Layout, Object, Paragraph};
use crate::{LINE_BREAK, OBJECT, ObjectKind};

/// Word has no wider table.
pub(crate) const MOST_COLUMNS: usize = 63;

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
        let mut paragraphs = Vec::from_iter(self.paragraphs(range.clone()));
        for paragraph in paragraphs.iter_mut().take_while(|_| !self.map.more.symbols.is_empty()) {
            let tokens = &self.tokens[self.token_at(paragraph.at)..self.token_at(paragraph.at + paragraph.len)];
            let letters = tokens.iter().filter(|it| it.kind == Kind::Own && self.map.object(it.atom).is_none());
            let symbols = letters.filter_map(|it| Some((it.at, self.map.more.symbols.get(&it.atom)?.clone())));
            paragraph.objects.extend(symbols.map(|(at, shown)| Object { at, kind: ObjectKind::Symbol, shown }));
            paragraph.objects.sort_by_key(|object| object.at);
        }
        let line = |paragraph: &Paragraph| spell(paragraph, &chars, &range, view);
        if view == View::Numbered {
            for paragraph in &paragraphs {
                out.push_str(&line(paragraph));
                out.extend(range.contains(&(paragraph.at + paragraph.len)).then_some('\n'));
            }
            return out;
        }
        let table = |paragraph: &Paragraph| paragraph.cell.map(|cell| cell.table);
        for block in paragraphs.chunk_by(|a, b| table(a).is_some() && table(a) == table(b)) {
            match block {
                [only] if only.cell.is_none() && only.len == 0 && only.number.is_none() => continue,
                [only] if only.cell.is_none() => {
                    let signs = only.heading.map(|level| "#".repeat(level.min(6).into()) + " ");
                    out += &format!("{}{}\n", signs.unwrap_or_default(), line(only).trim_start());
                }
                _ => out += &grid(block, line),
            }
            out.push('\n');
        }
        out.pop();
        out
    }
}

fn grid(paragraphs: &[Paragraph], line: impl Fn(&Paragraph) -> String) -> String {
    let mut rows = Vec::new();
    for row in paragraphs.chunk_by(|a, b| a.cell.map(|cell| cell.row) == b.cell.map(|cell| cell.row)) {
        let mut cells = Vec::<(Vec<String>, usize)>::new();
        for (paragraph, cell) in row.iter().filter_map(|paragraph| Some((paragraph, paragraph.cell?))) {
            cells.resize_with(cells.len().max(cell.column as usize + 1), Default::default);
            let (lines, further) = &mut cells[cell.column as usize];
            match cell.is_covered {
                true => *lines = vec!["(merged with above)".to_owned()],
                false => lines.extend(Some(line(paragraph)).filter(|line| !line.trim().is_empty())),
            }
            *further = (cell.span as usize).clamp(1, MOST_COLUMNS) - 1;
        }
        let spread = |(lines, further): (Vec<String>, usize)| {
            [lines.join("<br>")].into_iter().chain(std::iter::repeat_n("(merged with left)".to_owned(), further))
        };
        let mut room = MOST_COLUMNS;
        for (_, further) in &mut cells {
            *further = room.min(*further);
            room -= *further;
        }
        rows.push(Vec::from_iter(cells.into_iter().flat_map(spread)));
    }
    let columns = rows.iter().map(Vec::len).max().unwrap_or(1);
    rows[0].resize(columns, String::new());
    rows.insert(1, vec!["---".to_owned(); columns]);
    rows.iter().map(|cells| format!("| {} |\n", cells.join(" | "))).collect()
}

fn spell(paragraph: &Paragraph, chars: &[char], range: &Range<u32>, view: View) -> String {
    let (is_markdown, mut out) = (view == View::Markdown, String::new());
    if let Some(number) = paragraph.number.as_ref().filter(|_| range.start <= paragraph.at) {
        out = format!("{} ", if is_markdown && paragraph.is_bullet { "-" } else { number });
    }
    let shown = paragraph.at.max(range.start)..(paragraph.at + paragraph.len).min(range.end);
    let mut formats = paragraph.formats.iter().filter(|_| is_markdown && paragraph.heading.is_none()).peekable();
    let emphasis = |at: u32| {
        while formats.next_if(|format| format.at + format.len <= at).is_some() {}
        let signs = |format: &&Format| 2 * usize::from(format.bold) + usize::from(format.italic);
        (at, formats.peek().filter(|format| format.at <= at).map_or(0, signs))
    };
    let mut objects = paragraph.objects.iter().skip_while(|object| object.at < range.start).peekable();
    for stretch in Vec::from_iter(shown.map(emphasis)).chunk_by(|a, b| a.1 == b.1) {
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
        let signs = &"***"[..if inner.is_empty() { 0 } else { stretch[0].1 }];
        out.extend([&words[..lead], signs, inner, signs, &words[lead + inner.len()..]]);
    }
    out
}
