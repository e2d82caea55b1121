//! The heads of Markdown tables.

use std::ops::Range;

/// Whether the bytes `lines` of a text are only a table's row of titles, the rule under it, or both. Tables share their
/// heads, so one that goes and one that comes would be tied together by a move of that alone.
pub fn is_table_head(text: &str, lines: Range<usize>) -> bool {
    let is_rule = |row: &str| row.contains('|') && row.contains('-') && row.trim().chars().all(|c| "|-: ".contains(c));
    let mut rows = text[lines.clone()].trim().lines();
    match [rows.next(), rows.next(), rows.next()] {
        [Some(row), None, _] => is_rule(row) || text[lines.end..].trim_start().lines().next().is_some_and(is_rule),
        [_, Some(rule), None] => is_rule(rule),
        _ => false,
    }
}
