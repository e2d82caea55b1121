//! The operations that one splice is written as.

use retract_prose::is_line_end;

use super::write::write_step;
use crate::Splice;
use crate::draft::Draft;
use crate::local::{Effect, Link};
use crate::words::How;

/// A splice of more lines is not written line by line.
const MOST_LINES: usize = 2_000;

/// Writes a splice. Lines that it only inserts, or only deletes, are an operation each, so that a reviewer can take
/// back one clause of several.
pub(super) fn write(draft: &mut Draft, splice: &Splice) {
    let deleted = if splice.insert.is_empty() && splice.delete > 1 {
        draft.view().slice(splice.at..splice.at + splice.delete)
    } else {
        String::new()
    };
    let text = if splice.delete == 0 { splice.insert } else { &deleted };
    let starts_line = || splice.at == 0 || draft.view().slice(splice.at - 1..splice.at).ends_with(is_line_end);
    let lines = if text.contains(is_line_end) { lines(text, starts_line()) } else { Vec::new() };
    if !(2..=MOST_LINES).contains(&lines.len()) {
        return write_step(draft, splice, draft.how, None);
    }
    let mut at = splice.at;
    for (index, line) in lines.into_iter().enumerate() {
        let len = line.chars().count();
        let part = if splice.delete == 0 {
            Splice { at, delete: 0, insert: line }
        } else {
            Splice { at, delete: len, insert: "" }
        };
        write_step(draft, &part, draft.how, (index > 0).then_some(Effect::Number(Link::NextLine, 0)));
        at += len - part.delete;
    }
}

/// Each line with the blank lines after it, or if the text does not start a line, with those before it.
pub(super) fn lines(text: &str, starts_line: bool) -> Vec<&str> {
    let (mut lines, mut start, mut words_end, mut line_start) = (Vec::new(), 0, None, None);
    for (at, c) in text.char_indices() {
        if is_line_end(c) {
            line_start = Some(at + c.len_utf8());
        } else if !c.is_whitespace() {
            if let Some((words_end, line_start)) = words_end.zip(line_start.take()) {
                let end = if starts_line { line_start } else { words_end };
                lines.push(&text[std::mem::replace(&mut start, end)..end]);
            }
            (words_end, line_start) = (Some(at + c.len_utf8()), None);
        }
    }
    lines.push(&text[start..]);
    lines
}

/// Writes a splice that only puts right what the edit before it has left.
pub(super) fn write_upkeep(draft: &mut Draft, splice: &Splice) {
    write_step(draft, splice, How::Compared, Some(Effect::UPKEEP));
}
