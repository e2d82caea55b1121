//! Turns changes to the words that went out into changes to the Markdown that they came from.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::blocks::{Block, Poured, Shape};
use super::literal::escaped;
use crate::{Change, LINE_BREAK};

/// A text with some changes, and the bytes that each has inserted there.
pub fn applied(mut text: impl Iterator<Item = char>, changes: &[Change]) -> (String, Vec<Range<usize>>) {
    let (mut out, mut inserted, mut done) = (String::new(), Vec::new(), 0);
    for Change { at, delete, insert, .. } in changes {
        out.extend(text.by_ref().take((at - done) as usize));
        text.by_ref().take(*delete as usize).for_each(drop);
        inserted.push(out.len()..out.len() + insert.len());
        out += insert;
        done = at + delete;
    }
    out.extend(text);
    (out, inserted)
}

impl Poured<'_> {
    fn block_index(&self, glyph: usize) -> usize {
        self.blocks.partition_point(|block| block.glyphs.end <= glyph)
    }

    /// The same change one character earlier or later, if Markdown can only say it so. New lines stay in their cell, and no
    /// mark is left beside a space inside it.
    fn shifted(&self, change: &Change) -> Change {
        let Range { start, end } = change.at as usize..(change.at + change.delete) as usize;
        let before = start.wrapping_sub(1);
        if let Some(lines) = change.insert.strip_suffix('\n').filter(|_| start == end)
            && change.sources.last().is_some_and(|(_, like)| like.atom() as usize == before)
            && self.blocks.get(self.block_index(before)).is_some_and(|it| matches!(it.shape, Shape::Cell { .. }))
        {
            return Change { at: change.at - 1, insert: format!("\n{lines}"), ..change.clone() };
        }
        let marks = |at: usize| self.glyphs.get(at).filter(|it| it.ch == ' ').map(|it| it.format.count_ones());
        let is_deeper = |kept, gone| marks(kept).zip(marks(gone)).is_some_and(|(kept, gone)| kept > gone);
        let at = match change.insert.is_empty() && start < end {
            true if is_deeper(before, end - 1) => change.at - 1,
            true if is_deeper(end, start) => change.at + 1,
            _ => change.at,
        };
        Change { at, ..change.clone() }
    }

    /// The stretches of bytes that a change deletes, and the byte at which it inserts what.
    fn in_bytes(&self, change: &Change) -> (Vec<Range<usize>>, usize, String) {
        let gone = change.at as usize..(change.at + change.delete) as usize;
        let [first, last] = [gone.start, gone.end].map(|glyph| self.block_index(glyph));
        let Some(block) = self.blocks.get(first) else {
            let lead = if self.text.is_empty() {
                0
            } else {
                2 - self.text.chars().rev().take(2).take_while(|&c| c == '\n').count()
            };
            return (
                Vec::new(),
                self.text.len(),
                "\n".repeat(lead) + &change.insert.trim_end().replace('\n', "\n\n") + "\n",
            );
        };
        let is_at_start = gone.start == block.glyphs.start;
        let is_lines = is_at_start && (change.insert.is_empty() || change.insert.ends_with('\n') && gone.is_empty());
        let at = match self.glyphs[..gone.start].last() {
            _ if is_lines && !matches!(block.shape, Shape::Cell { row, column, .. } if row + column > 0) => {
                block.prefix.start
            }
            Some(before) if gone.is_empty() && !is_at_start && self.glyphs[gone.start].ch != '\n' => before.bytes.end,
            _ => self.glyphs[gone.start].bytes.start,
        };
        let mut deleted = Vec::from_iter(self.glyphs[gone.clone()].iter().map(|glyph| glyph.bytes.clone()));
        // What is left keeps the prefix of the last line if the lines before that go whole, and otherwise that of the first.
        let unprefixed = if is_lines { first..last } else { first + 1..(last + 1).min(self.blocks.len()) };
        let starts_anew = |block: &&Block| block.glyphs.start == gone.end && change.insert.ends_with('\n');
        deleted.extend(self.blocks[unprefixed].iter().filter(|it| !starts_anew(it)).map(|it| it.prefix.clone()));
        let near = &self.marks[self.marks.partition_point(|marks| marks.glyphs.end <= gone.start)..];
        for marks in near.iter().take_while(|it| it.glyphs.end <= gone.end).filter(|it| it.glyphs.start >= gone.start) {
            if marks.glyphs.start > gone.start || change.insert.is_empty() || change.insert.contains('\n') {
                deleted.extend(marks.bytes.clone());
            }
        }
        deleted.retain(|bytes| !bytes.is_empty());
        deleted.sort_by_key(|bytes| bytes.start);
        deleted.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            last.end = if touches { last.end.max(next.end) } else { last.end };
            touches
        });
        (deleted, at, self.spelt(&change.insert, block, at))
    }

    fn spelt(&self, words: &str, block: &Block, at: usize) -> String {
        let words = if self.is_plain() { words.to_owned() } else { words.replace(LINE_BREAK, "<br>") };
        let gap = &self.text[self.glyphs[block.glyphs.end - 1].bytes.clone()];
        let end = if gap.contains('\r') { "\r\n" } else { "\n" };
        match block.shape {
            Shape::Cell { row, column, .. } if row + column > 0 || at > block.prefix.start => {
                words.replace('|', "\\|").replace('\n', "<br>")
            }
            _ if self.text.contains(&end.repeat(2)) => words.replace('\n', &end.repeat(2)),
            _ => words.replace('\n', end),
        }
    }

    /// Their signs are escaped in each line that would otherwise go out with other words than they wrote.
    /// `chars_before` counts the characters before a byte.
    pub fn changes(&self, changes: &[Change], chars_before: impl Fn(usize) -> u32) -> Vec<Change> {
        let as_typed = self.in_source(changes, &chars_before);
        if self.is_plain() || changes.is_empty() {
            return as_typed;
        }
        let source = applied(self.text.chars(), &as_typed).0;
        let shown =
            String::from_iter(Poured::new(&source, crate::Dialect::Markdown).glyphs.iter().map(|glyph| glyph.ch));
        let shown = FxHashSet::from_iter(shown.lines().map(str::trim).chain([""]));
        let ((wanted, inserted), mut at) = (applied(self.glyphs.iter().map(|glyph| glyph.ch), changes), 0);
        let wrong = Vec::from_iter(wanted.split_inclusive('\n').filter_map(|line| {
            at += line.len();
            (!shown.contains(line.trim())).then_some(at - line.len()..at)
        }));
        let guarded = changes.iter().zip(inserted).map(|(change, own)| {
            let is_wrong =
                wrong.get(wrong.partition_point(|line| line.end <= own.start)).is_some_and(|it| it.start < own.end);
            Change { insert: if is_wrong { escaped(&change.insert) } else { change.insert.clone() }, ..change.clone() }
        });
        self.in_source(&Vec::from_iter(guarded), chars_before)
    }

    fn in_source(&self, changes: &[Change], chars_before: impl Fn(usize) -> u32) -> Vec<Change> {
        let mut all = Vec::<Change>::new();
        for change in changes {
            let (mut deleted, at, mut insert) = self.in_bytes(&self.shifted(change));
            let struck =
                (!change.struck.0.is_empty()).then(|| Change { insert: change.struck.0.clone(), ..change.clone() });
            let mut struck = struck.map(|struck| self.in_bytes(&struck).2).unwrap_or_default();
            if !(insert.is_empty() && struck.is_empty()) && deleted.is_empty() {
                deleted.push(at..at);
            }
            for bytes in deleted {
                let floor = all.last().map_or(0, |last| last.at + last.delete);
                let [at, end] = [bytes.start, bytes.end].map(|byte| chars_before(byte).max(floor));
                let (insert, struck) = (std::mem::take(&mut insert), (std::mem::take(&mut struck), Vec::new()));
                all.push(Change { at, delete: end - at, insert, sources: Vec::new(), by: change.by, struck });
            }
        }
        all
    }
}
