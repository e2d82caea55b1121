//! Turns changes to the words that went out into changes to the Markdown that they came from.

use std::collections::BTreeSet;
use std::ops::Range;

use super::blocks::{Block, Marks, Poured, Shape};
use crate::{Change, LINE_BREAK, Source, State};

/// A text with some changes, and the characters that each has inserted there.
pub fn applied(mut text: impl Iterator<Item = char>, changes: &[Change]) -> (String, Vec<Range<usize>>) {
    let (mut out, mut inserted, mut done) = (String::new(), Vec::new(), 0);
    for Change { at, delete, insert, .. } in changes {
        out.extend(text.by_ref().take((at - done) as usize));
        text.by_ref().take(*delete as usize).for_each(drop);
        let start = inserted.last().map_or(0, |last: &Range<usize>| last.end) + (at - done) as usize;
        inserted.push(start..start + insert.chars().count());
        out += insert;
        done = at + delete;
    }
    out.extend(text);
    (out, inserted)
}

/// A version with their changes.
pub fn changed(base: &State, changes: &[Change]) -> State {
    let mut result = State::default();
    result.dialect = base.dialect;
    result.push(&applied(base.text().chars(), changes).0, None, Source::Like(0), None);
    if base.dialect.is_outdated() {
        // No file holds a NUL, so here it stands for a character that was sent.
        let next_unsent = |at| base.unsent.get(base.unsent.partition_point(|it| it.end <= at));
        let sent = |(at, _)| if next_unsent(at).is_some_and(|it| it.start <= at) { ' ' } else { '\0' };
        let mask = applied(base.text().char_indices().map(sent), changes).0;
        let unsent = result.text().char_indices().zip(mask.chars()).filter(|(_, it)| *it != '\0');
        result.unsent = unsent.map(|((at, c), _)| at..at + c.len_utf8()).collect();
    }
    result
}

impl Poured<'_> {
    pub fn block_index(&self, glyph: usize) -> usize {
        self.blocks.partition_point(|block| block.glyphs.end <= glyph)
    }

    /// The heading or bullet that begins with a glyph. If it were left empty, its sign would go out as a word.
    pub fn prefixed_block_at(&self, glyph: usize) -> Option<&Block> {
        let block = self.blocks.get(self.block_index(glyph));
        block.filter(|it| it.glyphs.start == glyph && matches!(it.shape, Shape::Heading(_) | Shape::Bullet(_)))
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
        if change.insert.starts_with('\n') && self.prefixed_block_at(start).is_some() {
            return self.shifted(&Change { insert: change.insert.trim_start().to_owned(), ..change.clone() });
        }
        if change.insert.contains('\n') && !self.is_plain() {
            let is_marked_space = |at: &usize| self.glyphs.get(*at).is_some_and(|it| it.ch == ' ' && it.format != 0);
            let first = (0..start).rev().take_while(is_marked_space).last().filter(|_| change.insert.starts_with('\n'));
            let last = (end..).take_while(is_marked_space).last().filter(|_| change.insert.ends_with('\n'));
            let (start, end) = (first.unwrap_or(start) as u32, last.map_or(end, |last| last + 1) as u32);
            return Change { at: start, delete: end - start, ..change.clone() };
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
    fn in_bytes(&self, change: &Change, bare: &BTreeSet<usize>) -> (Vec<Range<usize>>, usize, String) {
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
        let ends_line =
            change.insert.ends_with('\n') && self.blocks.get(last).is_none_or(|it| it.glyphs.start == gone.end);
        for block in self.blocks[first..last].iter().filter(|_| is_lines || ends_line) {
            deleted[block.glyphs.end - 1 - gone.start] = self.own_end(block);
        }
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
        let words = match bare.contains(&first) {
            true => change.insert.clone(),
            false => self.with_marks_parted(&change.insert, (block, &gone, at), &mut deleted),
        };
        deleted = deleted.into_iter().flat_map(|bytes| self.without_notes(bytes)).collect();
        deleted.retain(|bytes| !bytes.is_empty());
        deleted.sort_by_key(|bytes| bytes.start);
        deleted.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            last.end = if touches { last.end.max(next.end) } else { last.end };
            touches
        });
        (deleted, at, self.spelt(&words, block, at))
    }

    /// What goes of a mark when its whole line does. Our notes and fences stay on lines of their own.
    fn own_end(&self, block: &Block) -> Range<usize> {
        let all = self.glyphs[block.glyphs.end - 1].bytes.clone();
        if matches!(block.shape, Shape::Cell { column, columns, .. } if column + 1 < columns) {
            return all;
        }
        let (start, own) = (self.text[..block.prefix.start].rfind('\n').map_or(0, |at| at + 1), self.line(all.start));
        let is_head = matches!(block.shape, Shape::Cell { row: 0, .. });
        if !is_head && !self.notes_in(&(start..own.end)).is_empty() {
            return own;
        }
        let below =
            std::iter::successors(Some(own), |last| Some(self.line(last.end + 1))).skip(1 + usize::from(is_head));
        let unseen = below.take_while(|it| it.start < all.end).find(|it| !self.text[it.clone()].trim().is_empty());
        all.start..unseen.map_or(all.end, |line| line.start)
    }

    /// They never saw a note, so they delete none, nor the line end that closes one.
    fn without_notes(&self, bytes: Range<usize>) -> Vec<Range<usize>> {
        let (mut rest, mut start) = (Vec::new(), bytes.start);
        for note in self.notes_in(&(bytes.start.saturating_sub(1)..bytes.end)) {
            rest.push(start..note.start);
            start = note.end + usize::from(self.text[note.start..].starts_with('['));
        }
        rest.push(start..bytes.end);
        rest
    }

    pub fn marks_in(&self, block: &Block) -> &[Marks] {
        let before = |glyph: usize| self.marks.partition_point(|it| it.glyphs.end <= glyph);
        &self.marks[before(block.glyphs.start)..before(block.glyphs.end - 1)]
    }

    /// Words that replace some glyphs at a byte. No pair of marks spans lines, so one around a new line end is closed before it and
    /// opened again after it.
    fn with_marks_parted(
        &self,
        words: &str,
        (block, gone, at): (&Block, &Range<usize>, usize),
        deleted: &mut Vec<Range<usize>>,
    ) -> String {
        let ends = words.find('\n').zip(words.rfind('\n')).filter(|_| !matches!(block.shape, Shape::Cell { .. }));
        let Some((first, last)) = ends else { return words.to_owned() };
        let (mut head, mut tail) = (words[..first].to_owned(), words[last + 1..].to_owned());
        let (has_head, has_tail) = (!head.trim().is_empty(), !tail.trim().is_empty());
        for Marks { glyphs, bytes: [open, close] } in self.marks_in(block) {
            if at < open.end || close.start < at || gone.start <= glyphs.start && glyphs.end <= gone.end {
                continue;
            }
            match has_head || glyphs.start < gone.start {
                true => head = [head.trim_end(), &self.text[close.clone()]].concat(),
                false => deleted.push(open.clone()),
            }
            match has_tail && !tail.ends_with(' ') || gone.end < glyphs.end {
                true => tail = [&self.text[open.clone()], tail.trim_start()].concat(),
                false => deleted.push(close.clone()),
            }
        }
        [&head, &words[first..=last], &tail].concat()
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

    /// In the order of the text, with offsets in characters. `chars_before` counts those before a byte. `more` are changes
    /// whose offsets are bytes, which take all marks out of the `bare` blocks.
    pub fn in_source(
        &self,
        changes: &[Change],
        (more, bare): (&[Change], &BTreeSet<usize>),
        chars_before: impl Fn(usize) -> u32,
    ) -> Vec<Change> {
        let mut all = Vec::new();
        for change in changes {
            let (mut deleted, at, mut insert) = self.in_bytes(&self.shifted(change), bare);
            let struck =
                (!change.struck.0.is_empty()).then(|| Change { insert: change.struck.0.clone(), ..change.clone() });
            let mut struck = struck.map(|struck| self.in_bytes(&struck, bare).2).unwrap_or_default();
            if !(insert.is_empty() && struck.is_empty()) && deleted.is_empty() {
                deleted.push(at..at);
            }
            for bytes in deleted {
                let at = (bytes.start as u32).max(all.last().map_or(0, |last: &Change| last.at));
                let (insert, struck) = (std::mem::take(&mut insert), (std::mem::take(&mut struck), Vec::new()));
                let delete = (bytes.end as u32).saturating_sub(at);
                all.push(Change { at, delete, insert, sources: Vec::new(), by: change.by, struck });
            }
        }
        all.extend_from_slice(more);
        all.sort_by_key(|change| change.at);
        let mut floor = 0;
        for change in &mut all {
            let [at, end] = [change.at, change.at + change.delete].map(|byte| chars_before(byte as usize).max(floor));
            (change.at, change.delete, floor) = (at, end - at, end);
        }
        all.retain(|it| it.delete > 0 || !it.insert.is_empty() || !it.struck.0.is_empty());
        all
    }
}
