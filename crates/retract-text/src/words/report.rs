//! Passages and reports. They are read from the same edits and marks as the text.

use retract_prose::is_letter;
use rustc_hash::FxHashMap;

use super::edits::{Edit, Word, overlap};
use super::region::{CellIx, KeyIx, Standing};
use super::rows::{PieceIx, Reading};
use super::sites::Site;
use super::view::View;
use crate::KeptKind;

/// A row of cells that a revert or an undo has left otherwise than its level says, or without their surroundings.
pub(crate) struct Finding {
    pub kind: KeptKind,
    pub cells: Vec<CellIx>,
    /// The last keys of the edits that are responsible.
    pub by: Vec<KeyIx>,
}

impl Reading<'_> {
    /// The reports on some targets. Each is a run, a test of which of its keys it names, and whether it is taken back.
    pub(crate) fn findings<F: Fn(KeyIx) -> bool>(&self, targets: impl Iterator<Item = (u32, F, bool)>) -> Vec<Finding> {
        let mut by_run = FxHashMap::<u32, Vec<PieceIx>>::default();
        (0..)
            .zip(&self.pieces)
            .for_each(|(index, it)| by_run.entry(self.region.key(it.keys.start).run).or_default().push(index));
        self.with_now(|view| {
            let report = |(run, names, is_out): (u32, F, bool)| {
                let is_named = |piece: PieceIx| names(self.piece(piece).keys.start);
                let is_there = |piece: PieceIx| view.has(piece) && view.standing_of(piece) != Standing::Withdrawn;
                let standing = |piece: PieceIx| (is_there(piece) && is_named(piece)).then_some(());
                let sites =
                    self.sites(self.edits_of(by_run.get(&run).into_iter().flatten().copied(), &standing), &standing);
                sites.into_iter().flat_map(move |site| view.findings(&site, is_out))
            };
            targets.flat_map(report).collect()
        })
    }
}

impl View<'_> {
    /// Whether an edit is another run's, and the site was begun without it.
    fn is_later(&self, edit: &Edit, site: &Site) -> bool {
        edit.run != site.run() && !self.reading.region.saw(site.keys(self.reading).min().unwrap_or(0), edit.last_key)
    }

    fn findings(&self, site: &Site, is_out: bool) -> Vec<Finding> {
        let (reading, region) = (self.reading, self.reading.region);
        let [goes, returns] = [is_out, !is_out].map(|new| {
            let mut cells = Vec::from_iter(site.side(new).into_iter().flat_map(|word| &word.cells).copied());
            cells.sort_unstable();
            cells
        });
        let is_in = |side: &[CellIx], cell: CellIx| side.binary_search(&cell).is_ok();
        let others = Vec::from_iter(self.edits_among(site.span()).into_iter().filter(|it| self.is_later(it, site)));
        // What others did with the revert in view is news only to its undo, and the other way round.
        let acts = |mark| self.acts(mark);
        let cutters = |cell: CellIx| self.cutters_if(cell, &acts).filter(|&key| region.key(key).run != site.run());
        let seen = |key: KeyIx| reading.seen_by(reading.piece_of[key as usize]);
        let saw_it_out = |key: KeyIx| seen(key).is_out(site.edits[0].last_key);
        let is_removed = |cell: CellIx| cutters(cell).any(|key| is_out || saw_it_out(key));
        let is_held = |cell: CellIx| match is_out {
            true => !cutters(cell).any(|key| saw_it_out(key) && seen(key).shows(cell)),
            false => region.marks(cell).any(|mark| self.held.marks.contains(&mark)),
        };
        let mut cells = Vec::new();
        for (key, &cell) in
            site.keys(reading).flat_map(|key| reading.marked[key as usize].iter().map(move |it| (key, it)))
        {
            let own = region.cell(cell);
            let [wrote, cut] = [own.writer == Some(key), own.cutters.contains(&key)];
            let is_mended = !is_out && own.menders.iter().any(|it| region.key(it[0]).run == site.run());
            if (if is_out { wrote } else { cut }) && !own.is_soft && !is_mended {
                let removed = (is_in(&goes, cell) && is_removed(cell)).then_some(KeptKind::AlreadyRemoved);
                cells.extend(self.shows(cell).then_some(KeptKind::NotRemoved).or(removed).map(|kind| (kind, cell)));
            }
            if (if is_out { cut } else { wrote }) && is_in(&returns, cell) && !is_in(&goes, cell) {
                cells.extend((!self.shows(cell) && is_held(cell)).then_some((KeptKind::NotRestored, cell)));
            }
        }
        cells.extend(self.stranded(site, &others, is_out).into_iter().map(|cell| (KeptKind::Stranded, cell)));
        cells.sort_unstable_by_key(|it| (it.1, it.0));
        cells.dedup();
        let is_row =
            |a: &(KeptKind, CellIx), b: &(KeptKind, CellIx)| a.0 == b.0 && !(a.1 + 1..b.1).any(|cell| self.shows(cell));
        let finding = |row: &[(KeptKind, CellIx)]| {
            let (span, acts) =
                (row[0].1..row[row.len() - 1].1 + 1, |edit: &Edit| edit.changes().any(|it| it.acts(self)));
            let near = others.iter().filter(|edit| {
                acts(edit) && (overlap(&edit.surroundings(), &span) || self.held.holders.contains(&edit.last()))
            });
            Finding {
                kind: row[0].0,
                cells: row.iter().map(|it| it.1).collect(),
                by: near.map(|it| it.last_key).collect(),
            }
        };
        cells.chunk_by(is_row).map(finding).collect()
    }

    /// Others' text that shows between values of a site that went, or in place of one while the other side is back.
    fn stranded(&self, site: &Site, others: &[std::rc::Rc<Edit>], is_out: bool) -> Vec<CellIx> {
        let (region, goes) = (self.reading.region, site.side(is_out));
        let is_gone = |word: &&&Word| {
            site.edits.iter().any(|it| it.change_with(is_out, word).is_some_and(|it| it.acts(self) != is_out))
        };
        let (Some(first), Some(last)) = (goes.iter().find(is_gone), goes.iter().rfind(is_gone)) else {
            return Vec::new();
        };
        let (span, mut cells) = (first.span().start..last.span().end, Vec::new());
        for edit in others {
            let replaces = edit.values(false).any(|word| goes.contains(&word));
            let words = edit.side(true).filter(|word| replaces || overlap(&word.span(), &span));
            let is_theirs =
                |cell: &&CellIx| region.cell(**cell).writer.is_none_or(|key| region.key(key).run != site.run());
            cells.extend(words.flat_map(|word| &word.cells).filter(is_theirs).filter(|&&cell| self.shows(cell)));
        }
        if cells.iter().any(|&cell| is_letter(region.cell(cell).ch)) { cells } else { Vec::new() }
    }
}
