//! The marks that a reviewer's `original` has turned off.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::region::{KeyIx, Mark, Region, Sight, Standing};

#[derive(Default)]
pub(crate) struct Choices {
    /// By mark, the keys of the choices that name it, oldest first.
    pub droppers: FxHashMap<Mark, SmallVec<[KeyIx; 2]>>,
    /// Choices, each with a key that it builds on although its reviewer had not seen that. In order.
    pub unseen: Vec<[KeyIx; 2]>,
}

impl Region {
    /// The newest choice of a version that stands and names a mark.
    #[inline]
    pub fn dropper(&self, sight: &Sight, mark: Mark) -> Option<KeyIx> {
        let all = (!self.choices.droppers.is_empty()).then(|| self.choices.droppers.get(&mark))??;
        all.iter()
            .copied()
            .rfind(|&key| self.knows(sight, key) && sight.standings[key as usize].0 == Standing::InEffect)
    }

    /// A choice gives way only to the hold of a key that has seen it, and to that of a word which it has seen and left.
    pub fn prevails(&self, holder: KeyIx, holds_a_word: bool, choice: KeyIx) -> bool {
        self.saw(holder, choice) || holds_a_word && self.had_in_view(choice, holder)
    }

    pub fn had_in_view(&self, choice: KeyIx, key: KeyIx) -> bool {
        self.saw(choice, key) && self.choices.unseen.binary_search(&[choice, key]).is_err()
    }
}
