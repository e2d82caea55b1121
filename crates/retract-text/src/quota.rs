//! Keeps one author from using up a document's history, which is bounded and never shrinks.

use crate::local::ChainIx;
use crate::steps::MOST;
use crate::{Document, Error, Step};

/// Characters, operations and marks.
pub(crate) type Usage = [usize; 3];

const ROOM: Usage = [MOST, MOST, MOST / 4];
/// An author may take this fraction of the room that the others have left.
const SHARE: usize = 4;

impl Document {
    /// Costs in proportion to the history when the author is near their share, and is otherwise constant.
    #[inline]
    pub fn check_quota(&mut self, author: &str, steps: &[Step]) -> Result<(), Error> {
        let splices = || steps.iter().filter_map(Step::splice);
        let deletes = splices().any(|splice| splice.delete > 0);
        let need = [splices().map(|splice| splice.insert.len()).sum(), steps.len(), deletes.into()];
        let total = [self.history.chars, self.history.graph.len as usize, self.view().marks().all().len()];
        // The totals up to which the author is within their share, even if all that is added meanwhile is theirs.
        let fits = |until: &Usage| (0..3).all(|kind| need[kind] == 0 || total[kind] + need[kind] <= until[kind]);
        if fits(&ROOM.map(|room| room / (SHARE + 1))) || self.pool.quotas.get(author).is_some_and(fits) {
            return Ok(());
        }
        let others = self.usage_of_others(author);
        let until = [0, 1, 2].map(|kind| others[kind] + ROOM[kind].saturating_sub(others[kind]) / SHARE);
        self.pool.quotas.insert(author.to_owned(), until);
        fits(&until).then_some(()).ok_or(Error::TooLarge(
            "this author has used their share of the document's history: a quarter of the room that the others have left",
        ))
    }

    #[cold]
    fn usage_of_others(&self, author: &str) -> Usage {
        let history = &self.history;
        let is_foreign = |chain| history.run_of(chain as ChainIx).opening.signature.author != author;
        let foreign: Vec<bool> = (0..history.chains.len()).map(is_foreign).collect();
        let chains = || history.chains.iter().zip(&foreign).filter(|(_, foreign)| **foreign).map(|(chain, _)| chain);
        [
            chains().map(|chain| chain.numbers::<false>().len()).sum(),
            chains().map(|chain| chain.numbers::<true>().len()).sum(),
            self.view().marks().all().filter(|mark| foreign[mark.chain as usize]).count(),
        ]
    }
}
