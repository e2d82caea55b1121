//! Markdown counts a list's items itself, so many writers put `1.` on all of them. Such items go by the numbers that show.

use super::line::Line;
use super::ordinals::{Meaning, meaning};

/// A list that encloses the present line.
struct List {
    indent: usize,
    /// Indexes of its lines.
    items: Vec<usize>,
}

pub(super) fn count_on(lines: &mut [Line], knows_dates: bool) {
    let mut open: Vec<List> = Vec::new();
    for index in 0..lines.len() {
        let (line, is_item) = (&lines[index], written(&lines[index]).is_some());
        // A line that goes on with a paragraph need not be indented.
        if !is_item && !line.apart {
            continue;
        }
        let indent = line.indent;
        while let Some(list) =
            open.pop_if(|list| if is_item { indent + 1 < list.indent } else { indent < list.indent + 2 })
        {
            renumber(lines, &list.items, knows_dates);
        }
        match open.last_mut() {
            _ if !is_item => {}
            Some(list) if indent < list.indent + 2 => list.items.push(index),
            _ => open.push(List { indent, items: vec![index] }),
        }
    }
    open.iter().for_each(|list| renumber(lines, &list.items, knows_dates));
}

/// The number of a line that Markdown takes for an item.
fn written(line: &Line) -> Option<u32> {
    let marker = line.marker.as_deref().filter(|it| line.heading.is_none() && line.text.starts_with(it.label))?;
    let is_item = matches!(marker.rest.as_bytes(), [b'.' | b')', b' ' | b'\t', ..]);
    is_item.then(|| marker.label.parse().ok())?
}

/// Any other numbers are what a reader of plain text sees and cites, so they stay.
fn renumber(lines: &mut [Line], items: &[usize], knows_dates: bool) {
    let Some(first @ (0 | 1)) = written(&lines[items[0]]) else { return };
    if items.len() < 2 || items.iter().any(|&index| written(&lines[index]) != Some(first)) {
        return;
    }
    let markers = Vec::from_iter(items.iter().filter_map(|&index| lines[index].marker.as_deref()));
    let meaning = if knows_dates { meaning(&markers) } else { Meaning::Item };
    for (shown, &index) in (first..).zip(items).filter(|_| meaning != Meaning::Ordinal) {
        let marker = lines[index].marker.as_deref_mut().expect("an item has a number");
        (marker.shown, marker.readings[0].1, marker.is_doubtful) = (Some(shown), shown, meaning == Meaning::Either);
    }
}
