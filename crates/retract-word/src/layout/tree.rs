//! Gathers placed lines into tables, rows and cells.

use std::ops::Range;

use super::{Cell, Layout, Line, Token};
use crate::Map;
use crate::map::{FrameIx, FrameKind};

/// The body, a header, a footer, a note or a cell.
pub struct Flow {
    pub frame: FrameIx,
    pub lines: Range<usize>,
    pub blocks: Vec<Block>,
    /// As for a [`Cell`].
    pub is_covered: bool,
}

pub enum Block {
    Line(usize),
    Table(Table),
}

pub struct Table {
    pub frame: FrameIx,
    /// The controls between its flow and it.
    pub wrappers: Vec<FrameIx>,
    pub lines: Range<usize>,
    pub rows: Vec<Row>,
}

pub struct Row {
    pub frame: FrameIx,
    pub lines: Range<usize>,
    /// All that the file's row has, also those that have no line left.
    pub cells: Vec<Flow>,
}

struct Builder<'a> {
    map: &'a Map,
    tokens: &'a [Token],
    lines: &'a mut [Line],
    tables: u32,
}

pub fn flows(layout: &mut Layout) -> Vec<Flow> {
    let goes_out = |(index, frame): (FrameIx, &crate::map::Frame)| match &frame.kind {
        FrameKind::Story => Some((index, 0, true)),
        FrameKind::Note(references) => {
            Some((index, 1, references.iter().any(|&atom| layout.own_token(atom).is_some())))
        }
        _ => None,
    };
    let all = Vec::from_iter((0..).zip(&layout.map.frames).filter_map(goes_out));
    let (mut builder, mut flows) =
        (Builder { map: layout.map, tokens: &layout.tokens, lines: &mut layout.lines, tables: 0 }, Vec::new());
    let mut lines = 0..0;
    for (frame, depth, goes_out) in all {
        let own = builder.lines[lines.end..].iter().take_while(|line| line.path.get(depth) == Some(&frame));
        lines = lines.end..lines.end + own.count();
        flows.extend(Some(builder.flow(frame, lines.clone(), depth, None)).filter(|_| goes_out));
    }
    flows
}

impl Builder<'_> {
    /// The depth of a line's next frame that is no wrapper.
    fn next_frame(&self, line: usize, depth: usize) -> Option<usize> {
        let path = &self.lines[line].path;
        (depth + 1..path.len()).find(|&inner| !self.map.frame(path[inner]).kind.is_wrapper())
    }

    /// The first of some lines, and those after it that have its path down to a depth.
    fn alike(&self, lines: Range<usize>, depth: usize) -> Range<usize> {
        let path = &self.lines[lines.start].path[..=depth];
        lines.start..lines.clone().find(|&line| !self.lines[line].path.starts_with(path)).unwrap_or(lines.end)
    }

    fn flow(&mut self, frame: FrameIx, lines: Range<usize>, depth: usize, cell: Option<Cell>) -> Flow {
        let (mut blocks, mut next) = (Vec::new(), lines.start);
        while next < lines.end {
            if let Some(inner) = self.next_frame(next, depth) {
                let table = self.table(self.alike(next..lines.end, inner), depth, inner);
                next = table.lines.end;
                blocks.push(Block::Table(table));
            } else {
                self.lines[next].cell = cell;
                blocks.push(Block::Line(next));
                next += 1;
            }
        }
        Flow { frame, lines, blocks, is_covered: cell.is_some_and(|cell| cell.is_covered) }
    }

    fn table(&mut self, lines: Range<usize>, flow_depth: usize, depth: usize) -> Table {
        let (path, table, mut rows) = (self.lines[lines.start].path.clone(), self.tables, Vec::<Row>::new());
        self.tables += 1;
        let mut merges = Vec::new();
        while let Some(next) = Some(rows.last().map_or(lines.start, |row| row.lines.end)).filter(|&it| it < lines.end) {
            let inner = self.next_frame(next, depth).expect("a table's lines are in rows");
            rows.push(self.row(self.alike(next..lines.end, inner), inner, [table, rows.len() as u32], &mut merges));
        }
        Table { frame: path[depth], wrappers: path[flow_depth + 1..depth].to_vec(), lines, rows }
    }

    /// Takes as many of the lines as follow the order of the cells. Any others make the row once more.
    /// `merges` are those that the row above has, by their first cells. A cell continues only its own, and only while nobody
    /// has written in it.
    fn row(&mut self, lines: Range<usize>, depth: usize, [table, row]: [u32; 2], merges: &mut Vec<FrameIx>) -> Row {
        let above = rustc_hash::FxHashSet::from_iter(std::mem::take(merges));
        let (frame, map, mut next) = (self.lines[lines.start].path[depth], self.map, lines.start);
        let FrameKind::Row { cells, .. } = &map.frame(frame).kind else { unreachable!("a table holds only rows") };
        let skipped = map.skipped(frame);
        let cell = |(column, &frame): (u32, &FrameIx)| {
            let inner = (next < lines.end).then(|| self.next_frame(next, depth)).flatten();
            let inner = inner.filter(|&inner| self.lines[next].path[inner] == frame);
            let own = inner.map_or(next..next, |inner| self.alike(next..lines.end, inner));
            let span = map.frame(frame).kind.columns();
            next = own.end;
            let first = map.more.merges.get(&frame).copied();
            let is_written = |line: &Line| {
                let is_own =
                    line.is_intact && map.frame(frame).atoms.contains(&map.paragraphs[line.paragraph].atoms.start);
                !is_own && self.tokens[line.tokens.clone()].iter().any(|token| !token.ch.is_whitespace())
            };
            let merge = first.filter(|_| !self.lines[own.clone()].iter().any(is_written));
            merges.push(merge.unwrap_or(frame));
            let is_covered = merge.is_some_and(|merge| above.contains(&merge));
            self.flow(frame, own, inner.unwrap_or(depth), Some(Cell { table, row, column, span, skipped, is_covered }))
        };
        let cells = (0..).zip(cells).map(cell).collect();
        Row { frame, lines: lines.start..next, cells }
    }
}
