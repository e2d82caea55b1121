//! Replacements. A site is the edits of one run that are tied, directly or through others.

use std::rc::Rc;

use rustc_hash::FxHashSet;

use super::edits::{Atom, Edit, Span, Word};
use super::region::KeyIx;
use super::rows::{PieceIx, Reading};

pub(super) struct Site {
    /// Oldest first.
    pub edits: Vec<Rc<Edit>>,
}

impl Site {
    pub fn run(&self) -> u32 {
        self.edits[0].run
    }

    pub fn keys<'a>(&'a self, reading: &'a Reading) -> impl Iterator<Item = KeyIx> + 'a {
        self.edits.iter().flat_map(|edit| &edit.pieces).flat_map(|&piece| reading.piece(piece).keys.clone())
    }

    pub fn atoms(&self) -> impl Iterator<Item = (&Rc<Edit>, &Atom)> {
        self.edits.iter().flat_map(|edit| edit.changes().map(move |atom| (edit, atom)))
    }

    /// The words that it leaves, or those that it replaced. What one of its edits wrote and another changed is neither.
    pub fn side(&self, new: bool) -> Vec<&Word> {
        let mut words = Vec::from_iter(self.edits.iter().flat_map(|edit| edit.side(new)));
        if self.edits.len() > 1 {
            words.sort_by_key(|word| word.cells[0]);
            let mut is_left = vec![true; words.len()];
            for other in self.edits.iter().flat_map(|edit| edit.side(!new)) {
                let from = words.partition_point(|word| word.cells[0] < other.cells[0]);
                let mut same = (from..words.len()).take_while(|&at| words[at].cells[0] == other.cells[0]);
                same.find(|&at| is_left[at] && words[at] == other).into_iter().for_each(|at| is_left[at] = false);
            }
            words = words.into_iter().zip(is_left).filter_map(|(word, is_left)| is_left.then_some(word)).collect();
        }
        words
    }

    pub fn values(&self, new: bool) -> Vec<&Word> {
        self.side(new).into_iter().filter(|word| word.is_value).collect()
    }

    pub fn span(&self) -> Span {
        let spans = || self.edits.iter().filter_map(|edit| edit.span.as_ref());
        spans().map(|it| it.start).min().unwrap_or(0)..spans().map(|it| it.end).max().unwrap_or(0)
    }
}

impl Reading<'_> {
    /// The sites that some edits are in, among the pieces that have a `standing`. Edits that differ in that are not tied.
    pub(super) fn sites<S: PartialEq>(
        &self,
        edits: Vec<Rc<Edit>>,
        standing: &impl Fn(PieceIx) -> Option<S>,
    ) -> Vec<Site> {
        let (mut sites, mut met) = (Vec::new(), FxHashSet::default());
        for edit in edits {
            let (mut edits, mut todo, own) = (Vec::new(), vec![edit.clone()], standing(edit.last()));
            while let Some(edit) = todo.pop() {
                if !met.insert(edit.last()) {
                    continue;
                }
                let is_alike = |piece: &PieceIx| standing(*piece) == own;
                let earlier = self.piece(edit.last()).ties.iter().copied().filter(is_alike);
                todo.extend(self.edits_of(earlier, standing));
                let later = edit.pieces.iter().flat_map(|&piece| &self.piece(piece).tied_by).copied().filter(is_alike);
                todo.extend(later.filter_map(|piece| self.edit_among(piece, standing).filter(|it| it.last() == piece)));
                edits.push(edit);
            }
            edits.sort_by_key(|edit| edit.last());
            sites.extend((!edits.is_empty()).then_some(Site { edits }));
        }
        sites
    }
}
