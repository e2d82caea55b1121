//! Replacements. A site is the edits of one run that are tied, directly or through others.

use std::ops::RangeInclusive;
use std::rc::Rc;

use crate::edits::{Atom, Edit, Word};
use crate::order::Order;
use crate::{History, OpId, RunId};

pub(crate) struct Site {
    pub(crate) edits: Vec<Rc<Edit>>,
}

impl Site {
    pub(crate) fn run(&self) -> RunId {
        self.edits[0].run
    }

    pub(crate) fn ops(&self) -> impl Iterator<Item = OpId> {
        self.edits.iter().flat_map(|edit| &edit.ops).copied()
    }

    pub(crate) fn atoms(&self) -> impl Iterator<Item = (&Rc<Edit>, &Atom)> {
        self.edits.iter().flat_map(|edit| edit.changes().map(move |atom| (edit, atom)))
    }

    /// The words that it leaves, or those that it replaced. What one of its edits wrote and another changed is neither.
    pub(crate) fn side(&self, new: bool, order: &Order) -> Vec<&Word> {
        let mut words: Vec<&Word> = self.edits.iter().flat_map(|edit| edit.side(new)).collect();
        for other in self.edits.iter().flat_map(|edit| edit.side(!new)) {
            words.iter().position(|word| *word == other).map(|at| words.remove(at));
        }
        words.sort_by_key(|word| *word.span(order).start());
        words
    }

    pub(crate) fn values(&self, new: bool, order: &Order) -> Vec<&Word> {
        self.side(new, order).into_iter().filter(|word| word.is_value()).collect()
    }

    pub(crate) fn span(&self, order: &Order) -> RangeInclusive<usize> {
        let spans = || self.atoms().map(|(_, atom)| atom.span(order));
        spans().map(|it| *it.start()).min().unwrap_or(0)..=spans().map(|it| *it.end()).max().unwrap_or(0)
    }
}

impl History {
    /// The sites of some edits, which come oldest first. Edits that differ in `standing` are not tied.
    pub(crate) fn sites<'a, S: PartialEq>(
        &self,
        edits: impl Iterator<Item = &'a Rc<Edit>>,
        standing: impl Fn(OpId) -> S,
    ) -> Vec<Site> {
        let mut sites: Vec<Site> = Vec::new();
        for edit in edits {
            let last = &self.ops[edit.last()];
            let is_tied = |op: OpId| {
                (last.ties.contains(&op) || last.members.contains(&op)) && standing(op) == standing(edit.last())
            };
            let mut edits: Vec<_> = sites.extract_if(.., |it| it.ops().any(is_tied)).flat_map(|it| it.edits).collect();
            edits.push(edit.clone());
            sites.push(Site { edits });
        }
        sites
    }
}
