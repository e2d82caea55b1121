//! Each line of the text with its number, its place and its format.

use std::ops::Range;

use super::{Layout, Line};
use crate::map::{Align, BOLD, HIDDEN, ITALIC, ObjectKind, Part, STRUCK, Spans, UNDERLINE};

/// One line. All offsets are into the whole text, in characters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paragraph {
    pub at: u32,
    /// Without its `\n`.
    pub len: u32,
    /// As Word prints it.
    pub number: Option<String>,
    pub is_bullet: bool,
    pub style: Option<String>,
    /// In its list, and as a heading. Both count from 1.
    pub level: Option<u8>,
    pub heading: Option<u8>,
    pub part: Part,
    pub cell: Option<Cell>,
    /// Lines with the same one can be joined.
    pub flow: u32,
    /// In twentieths of a point. The first line's is added to the other.
    pub indent: i32,
    pub first_line: i32,
    pub align: Align,
    /// The stretches that are not plain.
    pub formats: Vec<Format>,
    pub objects: Vec<Object>,
    /// One for each locked control. With the `\n` if that holds the whole line.
    pub locked: Vec<Range<u32>>,
}

/// The innermost cell around a line. All count from 0, and tables in the order in which they begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cell {
    pub table: u32,
    pub row: u32,
    pub column: u32,
    /// How many columns of the table's grid it takes.
    pub span: u32,
    /// How many of those its row leaves out before its first cell.
    pub skipped: u32,
    /// It is merged with the cell above, whose words count for it too.
    pub is_covered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    pub at: u32,
    pub len: u32,
    pub bold: bool,
    pub italic: bool,
    pub underline: bool,
    pub hidden: bool,
    pub struck: bool,
    pub raised: bool,
    pub lowered: bool,
    pub highlighted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub at: u32,
    pub kind: ObjectKind,
    pub shown: String,
}

impl Layout<'_> {
    /// The lines that have a character or their end within `range`, or that hold it if it is empty.
    pub fn paragraphs(&self, range: Range<u32>) -> impl Iterator<Item = Paragraph> {
        let (mut first_token, mut next_at) = (0, 0);
        let lines = self.lines.iter().filter(|line| !line.is_in_field(&self.tokens)).map(move |line| {
            let end = self.tokens[line.tokens.end - 1].at;
            let tokens = std::mem::replace(&mut first_token, line.tokens.end)..line.tokens.end;
            (line, tokens, std::mem::replace(&mut next_at, end + 1)..end)
        });
        let lines = lines.skip_while(move |(.., chars)| chars.end < range.start);
        let lines = lines.take_while(move |(.., chars)| chars.start < range.end || chars.start <= range.start);
        lines.map(|(line, tokens, chars)| self.paragraph(line, tokens, chars))
    }

    fn paragraph(&self, line: &Line, tokens: Range<usize>, chars: Range<u32>) -> Paragraph {
        let (map, look) = (self.map, line.look);
        let objects = self.objects_in(&tokens).iter();
        let object = |it: &super::Showing| Object {
            at: self.tokens[it.token].at,
            kind: it.object.kind,
            shown: it.shown().to_owned(),
        };
        Paragraph {
            at: chars.start,
            len: chars.len() as u32,
            number: line.number.map(|number| number.printed(map)).filter(|number| !number.is_empty()),
            is_bullet: line.number.is_some_and(|number| number.is_bullet(map)),
            style: look.style.map(|style| crate::label(&map.styles[style as usize])),
            level: line.number.map(|number| number.level as u8 + 1),
            heading: look.heading,
            part: map.stories[map.frame(line.path[0]).story as usize].part,
            cell: line.cell,
            flow: self.flow_of(line),
            indent: look.indent,
            first_line: look.first_line,
            align: look.align,
            objects: objects.map(object).collect(),
            locked: self.locks(line, tokens.clone()).into_iter().map(|(chars, _)| chars).collect(),
            formats: self.formats(line, tokens),
        }
    }

    pub(crate) fn flow_of(&self, line: &Line) -> u32 {
        *line.path.iter().rfind(|&&frame| self.map.frame(frame).kind.is_flow()).expect("every line is in a flow")
    }

    pub(super) fn formats(&self, line: &Line, tokens: Range<usize>) -> Vec<Format> {
        let (base, mut spans) = (line.look.format, Spans::of(self.map));
        let (mut found, mut next) = (Vec::<(Range<u32>, (u8, Option<bool>, bool))>::new(), 0);
        for token in &self.tokens[tokens.start..tokens.end - 1] {
            let span = spans.at(token.atom);
            let (props, switches) = token.props(self.map, span);
            // An object, such as a note's number, has a look of its own.
            let story = self.map.frame(span.frame).story;
            let shift = self.map.shift(span, props);
            let is_lit = self.highlight(token, story, props).is_some_and(|(_, is_spent)| !is_spent);
            let format = (switches.over(base), shift.filter(|_| token.ch != crate::OBJECT), is_lit);
            match found.last_mut() {
                _ if token.at < next || format == (0, None, false) => {}
                Some((chars, last)) if (chars.end, *last) == (token.at, format) => chars.end += 1,
                _ => found.push((token.at..token.at + 1, format)),
            }
            next = token.at + 1;
        }
        let format = |(chars, (format, shift, highlighted)): (Range<u32>, (u8, Option<bool>, bool))| {
            let [bold, italic, underline, hidden, struck] =
                [BOLD, ITALIC, UNDERLINE, HIDDEN, STRUCK].map(|bit| format & bit != 0);
            let [raised, lowered] = [true, false].map(|it| shift == Some(it));
            Format {
                at: chars.start,
                len: chars.len() as u32,
                bold,
                italic,
                underline,
                hidden,
                struck,
                raised,
                lowered,
                highlighted,
            }
        };
        found.into_iter().map(format).collect()
    }
}
