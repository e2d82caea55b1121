//! The widths and borders of cells. Editors move these between a cell, its table and its style as they save.

use roxmltree::Node;
use rustc_hash::FxHashMap;

use super::LONGEST_CHAIN;
use crate::details::digest;
use crate::xml::{self, Bytes, child};

/// Each by its two names. The last two are those between cells.
const EDGES: [[&str; 2]; 6] =
    [["top"; 2], ["left", "start"], ["bottom"; 2], ["right", "end"], ["insideH"; 2], ["insideV"; 2]];
/// In twentieths of a point. Editors round widths, and shift a table by the usual margin of its cells.
const SAME_WIDTH: u32 = 20;
const SAME_MARGIN: u32 = 150;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Width {
    Unsaid,
    /// The editor works it out from the words.
    Fitted,
    Fixed(i32),
    Share(i32),
}

/// What a cell comes to.
#[derive(Clone, Debug)]
pub struct CellBox {
    /// Its own and its table's, each as it is asked for and as the grid has it.
    widths: [(Width, i32); 2],
    /// Its four margins, its table's indent and its row's height.
    lengths: [i32; 6],
    /// Digests. `None` if a style decides by the cell's place.
    borders: [Option<u32>; 4],
    /// Those above and below it if it were in the first and the last row, as it may be in an export. And whether it is.
    at_the_end: [u32; 2],
    ends: [bool; 2],
    align: Option<usize>,
}

impl CellBox {
    pub fn is_changed_in(&self, new: &Self) -> bool {
        let is_far = |a: i32, b: i32| a.abs_diff(b) > SAME_WIDTH;
        let is_resized = |(&(old, old_grid), &(new, new_grid)): (&(Width, i32), &(Width, i32))| match (old, new) {
            (Width::Fixed(old), Width::Fixed(new)) => is_far(old, new) && is_far(old_grid, new),
            (Width::Share(old), Width::Share(new)) => is_far(old, new),
            // Editors differ on whether the margins count in what it is a share of.
            (Width::Share(_), Width::Fixed(new)) => old_grid.abs_diff(new) > 2 * SAME_MARGIN,
            (_, Width::Fixed(new)) => old_grid > 0 && is_far(old_grid, new),
            (Width::Unsaid | Width::Fitted, Width::Fitted) => false,
            (_, Width::Unsaid) => old_grid > 0 && is_far(old_grid, new_grid),
            _ => true,
        };
        let is_redrawn = |edge: usize| {
            let has_come_to_end =
                |now| edge.is_multiple_of(2) && new.ends[edge / 2] && self.at_the_end[edge / 2] == now;
            self.borders[edge].zip(new.borders[edge]).is_some_and(|(old, now)| old != now && !has_come_to_end(now))
        };
        self.align != new.align
            || self.widths.iter().zip(&new.widths).any(is_resized)
            || self.lengths.iter().zip(new.lengths).any(|(old, new)| old.abs_diff(new) > SAME_MARGIN)
            || (0..4).any(is_redrawn)
    }
}

/// What the properties of a cell, a table or a style say.
#[derive(Clone, Copy, Default)]
pub struct Lines {
    borders: [Option<u32>; 6],
    margins: [Option<i32>; 4],
    indent: Option<i32>,
    align: Option<usize>,
    has_conditions: bool,
}

fn length(node: Node, name: &str) -> Option<i32> {
    let value = node.attribute(name)?;
    let (number, scale) = value.strip_suffix('%').map_or((value, 1.0), |share| (share, 50.0));
    Some((number.parse::<f32>().ok()? * scale) as i32)
}

fn width(props: Option<Node>, name: &'static str) -> Width {
    let Some(node) = props.and_then(|props| child(props, name)) else { return Width::Unsaid };
    match (node.attribute("type").unwrap_or("dxa"), length(node, "w").filter(|&it| it > 0)) {
        ("dxa", Some(width)) => Width::Fixed(width),
        ("pct", Some(share)) => Width::Share(share),
        _ => Width::Fitted,
    }
}

fn border(node: Node) -> u32 {
    let colour = node.attribute("color").filter(|&it| it != "auto").unwrap_or("000000").to_lowercase();
    let kind = node.attribute("val").filter(|it| !matches!(*it, "nil" | "none"));
    kind.map_or(0, |kind| digest((kind, colour, length(node, "sz").unwrap_or(0).max(4) / 2)) as u32)
}

impl Lines {
    fn of(props: Option<Node>) -> Self {
        let edge = |lists: [&'static str; 2], edge: usize| {
            let list = lists.into_iter().find_map(|name| child(props?, name))?;
            EDGES[edge].into_iter().find_map(|name| child(list, name))
        };
        let sides = [["left", "start"], ["center"; 2], ["right", "end"]];
        Self {
            borders: std::array::from_fn(|it| edge(["tcBorders", "tblBorders"], it).map(border)),
            margins: std::array::from_fn(|it| length(edge(["tcMar", "tblCellMar"], it)?, "w")),
            indent: props.and_then(|props| length(child(props, "tblInd")?, "w")),
            align: props
                .and_then(|it| xml::value(it, "jc"))
                .and_then(|own| sides.iter().position(|it| it.contains(&own))),
            has_conditions: false,
        }
    }

    fn or(self, base: Self) -> Self {
        Self {
            borders: std::array::from_fn(|it| self.borders[it].or(base.borders[it])),
            margins: std::array::from_fn(|it| self.margins[it].or(base.margins[it])),
            indent: self.indent.or(base.indent),
            align: self.align.or(base.align),
            has_conditions: self.has_conditions || base.has_conditions,
        }
    }
}

/// By their IDs, with all that they inherit.
pub fn of_styles(styles: &[Node]) -> FxHashMap<String, Lines> {
    let own = styles.iter().filter(|it| it.attribute("type") == Some("table")).filter_map(|&style| {
        let lines = Lines { has_conditions: child(style, "tblStylePr").is_some(), ..Lines::of(child(style, "tblPr")) };
        Some((style.attribute("styleId")?, (lines, xml::value(style, "basedOn"))))
    });
    let own = FxHashMap::from_iter(own);
    let inherited = |first: &(Lines, Option<&str>)| {
        let chain = std::iter::successors(Some(first), |(_, base)| own.get((*base)?));
        chain.take(LONGEST_CHAIN).fold(Lines::default(), |all, (lines, _)| all.or(*lines))
    };
    own.iter().map(|(id, first)| ((*id).to_owned(), inherited(first))).collect()
}

/// A table's rows or a row's cells, also those within controls.
fn parts<'a, 'x>(parent: Node<'a, 'x>, name: &str) -> Vec<Node<'a, 'x>> {
    let within = |node| match xml::name(node) {
        own if own == name => vec![node],
        "sdt" | "sdtContent" | "customXml" => parts(node, name),
        _ => Vec::new(),
    };
    xml::elements(parent).flat_map(within).collect()
}

/// Those of a table, by the first bytes of its cells.
pub fn of_table(table: Node, styles: &FxHashMap<String, Lines>, mut add: impl FnMut(u32, CellBox)) {
    let (props, rows) = (child(table, "tblPr"), parts(table, "tr"));
    let style = props.and_then(|props| styles.get(xml::value(props, "tblStyle")?));
    let (lines, whole) = (Lines::of(props).or(style.copied().unwrap_or_default()), width(props, "tblW"));
    let mut starts = vec![0i32];
    for column in child(table, "tblGrid").into_iter().flat_map(|grid| xml::children(grid, "gridCol")) {
        starts.push(starts[starts.len() - 1].saturating_add(length(column, "w").unwrap_or(0).max(0)));
    }
    let start_of = |column: usize| starts[column.min(starts.len() - 1)];
    for (row_index, &row) in rows.iter().enumerate() {
        let (of_row, cells) = (child(row, "trPr"), parts(row, "tc"));
        let height = of_row.and_then(|it| length(child(it, "trHeight")?, "val"));
        let lines = Lines::of(child(row, "tblPrEx")).or(lines);
        let mut next: usize = of_row.and_then(|it| xml::number(it, "gridBefore")).unwrap_or(0);
        for (index, &cell) in cells.iter().enumerate() {
            let (props, first) = (child(cell, "tcPr"), next);
            next = next.saturating_add(props.and_then(|it| xml::number(it, "gridSpan")).unwrap_or(1));
            let own = Lines::of(props);
            let is_outer = [row_index == 0, index == 0, row_index + 1 == rows.len(), index + 1 == cells.len()];
            let border = |edge: usize| {
                let [outer, inner] = [edge, 4 + edge % 2].map(|it| lines.borders[it].unwrap_or(0));
                let is_sure = !lines.has_conditions;
                own.borders[edge].or(is_sure.then_some(if is_outer[edge] { outer } else { inner }))
            };
            let [top, left, bottom, right] = own.or(lines).margins;
            let own = CellBox {
                widths: [(width(props, "tcW"), start_of(next) - start_of(first)), (whole, start_of(usize::MAX))],
                lengths: [top, left, bottom, right, lines.indent, height].map(|it| it.unwrap_or(0)),
                borders: std::array::from_fn(border),
                at_the_end: [0, 2].map(|edge| own.borders[edge].or(lines.borders[edge]).unwrap_or(0)),
                ends: [is_outer[0], is_outer[2]],
                align: lines.align.filter(|&side| side > 0),
            };
            add(Bytes::of(cell).start, own);
        }
    }
}
