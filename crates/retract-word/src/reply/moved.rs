//! A move is applied whole or not at all. What they moved to a place that no edit can make stays where it was.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::pairing::Bag;
use super::twins::ALIKE;
use super::{Comparer, Unapplied};
use crate::layout::{Block, Flow};

/// What is left of some words whatever cells they stand in, and whichever numbers their notes have.
fn essence(words: &str) -> String {
    let is_note = |piece: &&str| piece.strip_suffix(']').is_some_and(|number| number.parse::<u32>().is_ok());
    let pieces = words.split_inclusive(['[', ']']).filter(|piece| !is_note(piece));
    pieces.flat_map(str::chars).filter(|c| c.is_alphanumeric()).collect()
}

/// So many lines that could not be added are searched for one that is like a deleted line.
const MOST_COMPARED: usize = 2_000;

/// The lines that could not be added.
struct Refused {
    exactly: FxHashSet<String>,
    bags: Vec<Bag>,
    /// The characters of the base that stand elsewhere now.
    moved: FxHashSet<usize>,
}

fn bag(words: &str) -> Bag {
    words.split_whitespace().chain([""]).collect()
}

impl Comparer<'_> {
    pub(super) fn spare_moved(&mut self) {
        use Unapplied::{Cell, Footer, Header, Note, Row, Table};
        let refused =
            self.not_applied.iter().filter(|it| matches!(it.kind, Row | Table | Cell | Note | Header | Footer));
        let lines = refused.flat_map(|it| it.text.lines().chain([&it.text[..]]));
        let refused = Refused {
            exactly: lines.clone().map(essence).filter(|words| !words.is_empty()).collect(),
            bags: lines.take(MOST_COMPARED).map(bag).collect(),
            moved: self.twins.values().map(|(ours, _)| *ours).collect(),
        };
        if refused.exactly.is_empty() {
            return;
        }
        let base = self.base;
        let notes = Vec::from_iter(base.notes().filter(|(reference, _)| self.deleted.contains_key(reference)));
        let gone = FxHashSet::from_iter(notes.iter().map(|(_, note)| note.frame));
        base.layout.flows.iter().filter(|it| !gone.contains(&it.frame)).for_each(|it| self.spare_in(it, &refused));
        for (reference, note) in notes {
            if !self.deleted.contains_key(&reference) {
                base.chars_of(&note.lines).for_each(|at| _ = self.deleted.remove(&at));
            }
        }
    }

    fn spare_in(&mut self, flow: &Flow, refused: &Refused) {
        for block in &flow.blocks {
            match block {
                Block::Line(line) => self.spare(self.base.chars_of(&(*line..line + 1)), refused),
                Block::Table(table) => {
                    for row in &table.rows {
                        let chars = self.base.chars_of(&row.lines);
                        match chars.clone().all(|at| self.deleted.contains_key(&at)) {
                            true => self.spare(chars, refused),
                            false => row.cells.iter().for_each(|cell| self.spare_in(cell, refused)),
                        }
                    }
                }
            }
        }
    }

    /// Keeps a row or a paragraph if it is deleted, and they have most of its words in what is refused.
    fn spare(&mut self, chars: Range<usize>, refused: &Refused) {
        let base = self.base;
        let is_gone = chars.clone().all(|at| base.chars[at].is_whitespace() || self.deleted.contains_key(&at));
        if chars.is_empty()
            || !is_gone
            || chars.clone().any(|at| refused.moved.contains(&at))
            || self.inserted.range(chars.start + 1..chars.end).next().is_some()
        {
            return;
        }
        let words = base.shown(chars.clone());
        if !refused.exactly.contains(&essence(&words)) {
            let own = bag(&words);
            if words.is_empty() || refused.bags.iter().all(|other| other.likeness(&own) < ALIKE) {
                return;
            }
            self.list_deleted(Unapplied::Row, chars.clone());
        }
        // The deletion may have taken the mark above in place of the last.
        if let Some(first) = (0..chars.start).rev().take_while(|at| self.deleted.contains_key(at)).last()
            && base.chars[..first].last().is_some_and(|&c| c != '\n')
        {
            self.deleted.remove(&(base.layout.tokens[base.line_at(first).tokens.end - 1].at as usize));
        }
        chars.for_each(|at| _ = self.deleted.remove(&at));
    }
}
