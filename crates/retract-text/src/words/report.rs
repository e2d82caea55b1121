//! What a revert or an undo has left otherwise than its level says. It is read from the same edits and holds as the text.

use std::collections::BTreeMap;

use super::edits::{AtomIx, Reading};
use super::net::Word;
use super::page::Page;
use super::region::{CellIx, KeyIx};
use crate::KeptKind;

/// One value that stays, stays away or is stranded, with the last key of each edit that is responsible.
pub(crate) struct Finding {
    pub kind: KeptKind,
    pub cells: Vec<CellIx>,
    pub by: Vec<KeyIx>,
}

impl Reading<'_> {
    /// For the keys that `is_turned` accepts, in the order of the text.
    pub(crate) fn findings(&self, is_turned: impl Fn(KeyIx) -> bool) -> Vec<Finding> {
        let (region, held) = (self.region, self.held_in(&self.region.now, &[]));
        let page = Page { reading: self, sight: &region.now, without: &[], held: &held };
        let (mut all, mut went) = (BTreeMap::new(), Vec::<&Word>::new());
        let mut note = |kind, word: &Word, by: Vec<KeyIx>| {
            all.entry(word.first()).or_insert(Finding { kind, cells: word.cells.to_vec(), by });
        };
        let edits = || (0..).zip(&self.edits).filter(|it| page.has(it.0));
        let shows = |word: &Word| word.cells.iter().all(|&cell| page.is_lit(cell));
        for (_, edit) in edits().filter(|it| is_turned(it.1.last())) {
            let is_out = region.now.out[edit.last() as usize];
            for (index, atom) in edit.atoms.clone().map(|index| (index, self.atom(index))).filter(|it| !it.1.is_mend) {
                let (goes, returns) = if is_out { (&atom.new, &atom.old) } else { (&atom.old, &atom.new) };
                let is_held = page.atom_acts(index) == is_out;
                for word in goes.iter().filter(|word| word.is_value) {
                    match is_held && word.cells.iter().any(|&cell| page.is_lit(cell)) {
                        true => note(KeptKind::NotRemoved, word, self.holders_of(page, index)),
                        false => went.push(word),
                    }
                }
                for word in returns.iter().filter(|word| word.is_value && (is_held || !shows(word))) {
                    note(KeptKind::NotRestored, word, self.holders_of(page, index));
                }
            }
        }
        let has_gone = |word: &Word| went.iter().any(|other| other.shares_with(word));
        for (_, edit) in edits().filter(|it| !is_turned(it.1.last())) {
            let atoms = || edit.atoms.clone().filter(|&atom| page.atom_acts(atom)).map(|atom| self.atom(atom)).filter(|atom| !atom.is_mend);
            let lost_both = edit.flanks.iter().all(|flank| flank.as_ref().is_some_and(|word| !shows(word)))
                && edit.flanks.iter().flatten().any(has_gone);
            if lost_both || atoms().flat_map(|atom| &atom.old).any(has_gone) {
                let stranded = atoms().flat_map(|atom| &atom.new).filter(|word| word.is_value && word.cells.iter().any(|&cell| page.is_lit(cell)));
                stranded.for_each(|word| note(KeptKind::Stranded, word, vec![edit.last()]));
            }
        }
        all.into_values().collect()
    }

    /// The edits whose holds on an atom count.
    fn holders_of(&self, page: Page, atom: AtomIx) -> Vec<KeyIx> {
        let mark = self.atom(atom).marks.first();
        let holds = |hold: &super::holds::Hold| {
            hold.marks.iter().any(|it| Some(&it.0) == mark) && hold.when.iter().all(|&atom| page.atom_acts(atom))
        };
        let holders = self.holders.iter().filter(|&&edit| page.has(edit)).map(|&edit| self.edit(edit));
        holders.filter(|edit| edit.holds.iter().any(holds)).map(|edit| edit.last()).collect()
    }
}
