//! What a report asks of the rule, besides the text.

use super::edits::Sum;
use super::keys::Reading;
use super::region::{CellIx, KeyIx, Sight};
use super::spelling::Word;
use super::view::{Glyph, View};

impl Reading<'_> {
    /// The page that a key saw, or the one that it left.
    pub(crate) fn page_of(&self, key: KeyIx, is_made: bool) -> Vec<Glyph> {
        let sight = &Sight { before: key + KeyIx::from(is_made), ..self.region.key(key).saw.clone() };
        View::new(self, sight, &self.holds(sight)).page()
    }

    /// The first and the last cell of each value on a page that no edit began, and of each row of values that stand
    /// side by side and whose edits raced.
    pub(crate) fn merged(&self, page: &[Glyph]) -> Vec<[CellIx; 2]> {
        self.with_now(|view| {
            let sum = Sum::new(view);
            let writer = |word: &Word| {
                let mut atoms = sum.atoms_at(word.cells[0]).iter();
                atoms.rfind(|atom| atom.new.contains(word)).map(|atom| atom.date)
            };
            let cells = page.iter().flat_map(|it| [Some(it.cell)].into_iter().chain(it.parted.then_some(None)));
            let (mut marks, mut last) = (Vec::<[CellIx; 2]>::new(), None);
            for word in self.region.words(cells).iter().filter(|word| !self.region.cell(word.cells[0]).is_soft) {
                let own = word.is_value.then(|| (word.cells[0], writer(word)));
                let first = match (std::mem::replace(&mut last, own), own) {
                    (_, Some((first, None))) => first,
                    (Some((first, Some(one))), Some((_, Some(other)))) if self.region.raced(one, other) => first,
                    _ => continue,
                };
                let first = marks.pop_if(|mark| first <= mark[1]).map_or(first, |mark| mark[0]);
                marks.push([first, word.span().end - 1]);
            }
            marks
        })
    }
}
