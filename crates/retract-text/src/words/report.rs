//! Passages and reports. They are read from the same edits and marks as the text.

use retract_prose::is_letter;

use super::edits::{Edit, Word, overlap};
use super::region::{CellIx, KeyIx};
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
    /// The sites of the keys that a target `names`.
    fn sites_of(&self, view: View, names: &impl Fn(KeyIx) -> bool) -> Vec<Site> {
        let standing = |piece: PieceIx| (view.has(piece) && names(self.piece(piece).keys.start)).then_some(());
        self.sites(self.edits_of(0..self.pieces.len() as PieceIx, &standing), &standing)
    }

    /// The report on the keys that a target `names`, which is taken back if it `is_out` and else restored.
    pub(crate) fn findings(&self, names: impl Fn(KeyIx) -> bool, is_out: bool) -> Vec<Finding> {
        self.with_now(|view| self.sites_of(view, &names).iter().flat_map(|site| view.findings(site, is_out)).collect())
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
            let mut letters = Vec::from_iter(site.side(new).into_iter().flat_map(Word::letters).copied());
            letters.sort_unstable();
            letters
        });
        let is_in = |side: &[CellIx], cell: CellIx| side.binary_search(&self.letter(cell)).is_ok();
        let others = Vec::from_iter(self.edits_among(site.span()).into_iter().filter(|it| self.is_later(it, site)));
        let stand_ins = || others.iter().flat_map(|edit| &edit.stand_ins).map(|it| it.new);
        let shown = |cell: CellIx| {
            let mut family = [cell].into_iter().chain(stand_ins().filter(|&it| self.letter(it) == self.letter(cell)));
            family.find(|&it| self.shows(it))
        };
        // An undo reports only what was done with the revert in view.
        let is_removed = |cell: CellIx| {
            let saw_it_out = |key: KeyIx| reading.seen_by(reading.piece_of[key as usize]).is_out(site.edits[0].last_key);
            let is_other = |&&key: &&KeyIx| region.key(key).run != site.run() && (is_out || saw_it_out(key));
            region.cell(cell).cutters.iter().filter(is_other).any(|&key| self.acts((key, cell)))
        };
        let mut cells = Vec::new();
        for (key, &cell) in site.keys(reading).flat_map(|key| reading.marked[key as usize].iter().map(move |it| (key, it))) {
            if region.cell(cell).is_soft {
                continue;
            }
            if (region.cell(cell).writer == Some(key)) == is_out {
                let removed = (is_in(&goes, cell) && is_removed(cell)).then_some((KeptKind::AlreadyRemoved, cell));
                cells.extend(shown(cell).filter(|_| !is_in(&returns, cell)).map(|it| (KeptKind::NotRemoved, it)).or(removed));
            } else if is_in(&returns, cell) && !is_in(&goes, cell) && shown(cell).is_none() {
                cells.extend((is_out || self.held.marks.contains(&(key, cell))).then_some((KeptKind::NotRestored, cell)));
            }
        }
        cells.extend(self.stranded(site, &others, is_out).into_iter().map(|cell| (KeptKind::Stranded, cell)));
        cells.sort_unstable_by_key(|it| (it.1, it.0));
        cells.dedup();
        let is_row = |a: &(KeptKind, CellIx), b: &(KeptKind, CellIx)| a.0 == b.0 && !(a.1 + 1..b.1).any(|cell| self.shows(cell));
        let finding = |row: &[(KeptKind, CellIx)]| {
            let (span, acts) = (row[0].1..row[row.len() - 1].1 + 1, |edit: &Edit| edit.changes().any(|it| it.acts(self)));
            let near = others.iter().filter(|edit| acts(edit) && (overlap(&edit.surroundings(), &span) || self.held.holders.contains(&edit.last())));
            Finding { kind: row[0].0, cells: row.iter().map(|it| it.1).collect(), by: near.map(|it| it.last_key).collect() }
        };
        cells.chunk_by(is_row).map(finding).collect()
    }

    /// Others' text that shows between values of a site that went, or in place of one while the other side is back.
    fn stranded(&self, site: &Site, others: &[std::rc::Rc<Edit>], is_out: bool) -> Vec<CellIx> {
        let (region, goes) = (self.reading.region, site.side(is_out));
        let is_gone = |word: &&&Word| site.edits.iter().any(|it| it.change_with(is_out, word).is_some_and(|it| it.acts(self) != is_out));
        let (Some(first), Some(last)) = (goes.iter().find(is_gone), goes.iter().rfind(is_gone)) else { return Vec::new() };
        let (span, mut cells) = (first.span().start..last.span().end, Vec::new());
        for edit in others {
            let replaces = edit.values(false).any(|word| goes.contains(&word));
            let words = edit.side(true).filter(|word| replaces || overlap(&word.span(), &span));
            let is_theirs = |cell: &&CellIx| region.cell(**cell).writer.is_none_or(|key| region.key(key).run != site.run());
            cells.extend(words.flat_map(|word| &word.cells).filter(is_theirs).filter(|&&cell| self.shows(cell)));
        }
        if cells.iter().any(|&cell| is_letter(region.cell(cell).ch)) { cells } else { Vec::new() }
    }
}
