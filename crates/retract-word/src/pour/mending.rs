//! With their changes, Markdown must go out with the lines that their file has. Where it would not, their signs are escaped and
//! the numbers that a list only shows are written. Failing that the line loses its emphasis, and failing that it is listed.

use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::FxHashSet;

use super::back::{applied, changed};
use super::blocks::{Block, Poured, Shape};
use super::literal::escaped;
use crate::{Change, LINE_BREAK, NotApplied, State, Unapplied};

/// A line of their file that would not go out again.
struct Missed {
    words: String,
    /// Those of our blocks and of their changes that make it.
    blocks: Range<usize>,
    changes: Range<usize>,
}

fn replacing(own: Range<usize>, insert: String, by: Option<u32>) -> Change {
    Change { by, ..Change::untracked(own.start as u32, own.len() as u32, insert) }
}

/// That of the first change from a glyph on, or else of the last.
fn author_near(changes: &[Change], glyph: usize) -> Option<u32> {
    changes[changes.partition_point(|it| ((it.at + it.delete) as usize) < glyph).min(changes.len() - 1)].by
}

impl Poured<'_> {
    /// Their changes to the glyphs as changes to the text, and the lines that those do not give, by their glyphs.
    /// It was poured from `base`, and `chars_before` counts the characters before a byte.
    pub fn changes(
        &self,
        base: &State,
        theirs: &[Change],
        chars_before: impl Fn(usize) -> u32,
    ) -> (Vec<Change>, Vec<NotApplied>) {
        if self.is_plain() || theirs.is_empty() {
            return (self.in_source(theirs, (&[], &BTreeSet::new()), chars_before), Vec::new());
        }
        let (mut spelt, mut counted, mut more) = (theirs.to_vec(), BTreeSet::new(), self.moved_rules(theirs));
        more.extend(self.emptied_prefixes(theirs));
        let (mut round, mut bare) = (0, BTreeSet::new());
        loop {
            let numbers = counted.iter().filter_map(|&block| self.written_number(block, theirs));
            let mut all = Vec::from_iter(spelt.iter().cloned().chain(numbers));
            all.sort_by_key(|change| change.at);
            let changes = self.in_source(&all, (&more, &bare), &chars_before);
            let missed = self.missed(theirs, &changed(base, &changes));
            // Writing some numbers of a list ends the counting of the others, so those take two rounds.
            round += 1;
            if missed.is_empty() || round == 4 {
                let at = |block: usize| self.blocks.get(block).map_or(self.glyphs.len(), |it| it.glyphs.start) as u32;
                let entry = |it: Missed| NotApplied {
                    kind: Unapplied::Object(crate::ObjectKind::Other),
                    text: it.words,
                    at: at(it.blocks.start),
                };
                return (changes, missed.into_iter().map(entry).collect());
            }
            for index in BTreeSet::from_iter(missed.iter().flat_map(|it| it.changes.clone())) {
                spelt[index].insert = escaped(&theirs[index].insert);
            }
            let blocks = BTreeSet::from_iter(missed.iter().flat_map(|it| it.blocks.clone()));
            bare.extend(blocks.iter().filter(|_| round == 3));
            for block in bare.iter().map(|&index| &self.blocks[index]) {
                let marks = self.marks_in(block).iter().flat_map(|it| it.bytes.clone());
                more.extend(
                    marks.map(|bytes| replacing(bytes, String::new(), author_near(theirs, block.glyphs.start))),
                );
            }
            counted.extend(blocks);
        }
    }

    fn missed(&self, theirs: &[Change], result: &State) -> Vec<Missed> {
        // A cell has line breaks for their paragraphs.
        let ends = ['\n', LINE_BREAK];
        let shown = Poured::new(result.text(), result.dialect, &result.unsent).glyphs;
        let shown = String::from_iter(shown.into_iter().map(|it| it.ch));
        let shown = FxHashSet::from_iter(shown.split(ends).map(str::trim).chain([""]));
        let ((wanted, inserted), mut end) = (applied(self.glyphs.iter().map(|glyph| glyph.ch), theirs), 0);
        let block_at = |at: usize| {
            let passed = inserted.partition_point(|it| it.end <= at);
            let kept = passed
                .checked_sub(1)
                .map_or(at, |it| (theirs[it].at + theirs[it].delete) as usize + at - inserted[it].end);
            self.block_index(theirs.get(passed).map_or(kept, |next| kept.min(next.at as usize)))
        };
        let missed = |line: &str| {
            let start = end;
            end += line.chars().count();
            let changes = inserted.partition_point(|it| it.end < start + usize::from(!it.is_empty()))
                ..inserted.partition_point(|it| it.start < end);
            (!shown.contains(line.trim())).then(|| Missed {
                words: line.trim().to_owned(),
                blocks: block_at(start)..(block_at(end - 1) + 1).min(self.blocks.len()),
                changes,
            })
        };
        wanted.split_inclusive(ends).filter_map(missed).collect()
    }

    /// The change that writes the number which a block shows, unless they have changed that.
    fn written_number(&self, block: usize, theirs: &[Change]) -> Option<Change> {
        let Block { glyphs, prefix, .. } = &self.blocks[block];
        let number = self.numbers.get(&prefix.end)?.1.to_string();
        let own = glyphs.start..glyphs.start + number.len();
        let next = theirs.get(theirs.partition_point(|it| (it.at + it.delete) as usize <= own.start));
        next.is_none_or(|it| it.at as usize >= own.end)
            .then(|| replacing(own, number, author_near(theirs, glyphs.start)))
    }

    /// In bytes.
    fn emptied_prefixes(&self, theirs: &[Change]) -> impl Iterator<Item = Change> {
        theirs.chunk_by(|a, b| a.at + a.delete == b.at).filter_map(|row| {
            let (start, last) = (row[0].at as usize, &row[row.len() - 1]);
            self.blocks.get(self.block_index(start)).filter(|it| it.glyphs.start == start)?;
            let end = (last.at + last.delete) as usize;
            let left = self.blocks.get(self.block_index(end)).filter(|it| it.glyphs.end == end + 1)?;
            let left = self.prefixed_block_at(left.glyphs.start)?;
            row.iter()
                .all(|it| it.insert.trim().is_empty())
                .then(|| replacing(left.prefix.clone(), String::new(), last.by))
        })
    }

    /// In bytes. The line under a table's first row goes with that row, so the first that stays needs it.
    fn moved_rules(&self, theirs: &[Change]) -> Vec<Change> {
        let end = |row: &[Block]| row[row.len() - 1].glyphs.end - 1;
        let deleter = |row: &[Block]| {
            let next = theirs.get(theirs.partition_point(|it| (it.at + it.delete) as usize <= end(row)));
            next.filter(|it| it.at as usize <= end(row)).map(|it| it.by)
        };
        let goes_on =
            |_: &Block, next: &Block| matches!(next.shape, Shape::Cell { row, column, .. } if row + column > 0);
        let moved = |table: &[Block]| {
            let Shape::Cell { columns, .. } = table[0].shape else { return None };
            let (by, first) = (deleter(&table[..columns])?, table.chunks(columns).find(|row| deleter(row).is_none())?);
            let [head, first] = [&table[..columns], first].map(|row| self.line(self.glyphs[end(row)].bytes.start).end);
            Some(replacing(first..first, self.text[head..self.line(head + 1).end].to_owned(), by))
        };
        self.blocks.chunk_by(goes_on).filter_map(moved).collect()
    }
}
