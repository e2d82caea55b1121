//! Changes that earlier releases wrote keep their meaning.
//!
//! Those releases stored what an edit holds, as *claims* that keep and cover slots, and guarded words with *soft spaces*.
//! A version that has only their changes is read as they read it, by the rule for slots and `checkout/spaces.rs`. In any
//! other, the rule for words reads their edits like its own, with these exceptions:
//!
//! 1. A released mark is *settled* while its key stands, and claims hold it, as they would without any newer change,
//!    and no newer revert has taken it back anew. It then acts as those claims say, unless a hold says otherwise.
//! 2. A released edit holds no settled mark, as long as its own marks are settled and act as they did.
//! 3. A soft space shows if it would without any newer change, and all the marks of its gap are settled.
//! 4. No space comes or goes between two characters that would be neighbours without any newer change.
//! 5. Where a newer undo has brought a released choice back, the slots that it claims are as all their claims now say,
//!    and no released edit holds them. So are those that the first release put back.
//!
//! So nothing changes by the upgrade or by an edit, a new revert or undo hands just what it turns to the rule for words,
//! and undoing that gives back what the release showed. See journal/released-changes.md.

mod claims;
mod sights;

use rustc_hash::FxHashSet;

pub(crate) use sights::add_legacies;

use crate::change::{FORMAT, Role};
use crate::history::History;
use crate::local::{ChainIx, Effect, Op};
use crate::words::{CellIx, KeyIx, Mark};

/// What the released changes of one version showed in a region.
#[derive(Default, PartialEq)]
pub(crate) struct Legacy {
    /// The settled marks that act otherwise than their keys.
    pub claimed: FxHashSet<Mark>,
    /// The soft spaces that show, and the cells that a cover hides although no mark would. Both are in order.
    spaces: Vec<CellIx>,
    covered: Vec<CellIx>,
    /// `None` if the version has no newer change.
    since: Option<Since>,
}

/// How a version differs from its released changes alone.
#[derive(PartialEq)]
struct Since {
    /// By key: it is released, and stands as it did.
    settled: Vec<bool>,
    released: Vec<bool>,
    /// The cells that rule 5 is about, in order.
    chosen: Vec<CellIx>,
    /// The marks that claims hold otherwise than they did.
    freed: FxHashSet<Mark>,
    /// For each cell that showed, a number that is one more than the last just if rule 4 is about those two.
    places: Vec<Option<u32>>,
}

impl Legacy {
    /// Whether the version has only released changes, so that no hold counts.
    pub fn is_all(&self) -> bool {
        self.since.is_none()
    }

    pub fn is_settled(&self, mark: Mark) -> bool {
        self.since.as_ref().is_none_or(|since| since.settled[mark.0 as usize] && !since.freed.contains(&mark))
    }

    pub fn is_chosen_over(&self, cell: CellIx, holder: KeyIx) -> bool {
        self.since.as_ref().is_some_and(|it| it.released[holder as usize] && it.chosen.binary_search(&cell).is_ok())
    }

    /// Whether a mark is settled, and acts unless a hold says otherwise.
    pub fn did_act(&self, mark: Mark, is_in_effect: bool) -> bool {
        self.is_settled(mark) && is_in_effect != self.claimed.contains(&mark)
    }

    #[inline]
    pub fn lets_show(&self, cell: CellIx, is_soft: bool) -> bool {
        if is_soft { self.spaces.binary_search(&cell).is_ok() } else { self.covered.binary_search(&cell).is_err() }
    }

    /// For two cells that are neighbours on the page.
    pub fn stood_together(&self, left: CellIx, right: CellIx) -> bool {
        let places = |since: &Since| since.places[left as usize].zip(since.places[right as usize]);
        self.since.as_ref().is_none_or(|since| places(since).is_some_and(|(left, right)| left + 1 == right))
    }
}

impl History {
    /// Whether a chain is in a format that earlier releases read. Every import is.
    #[inline(always)]
    pub(crate) fn is_released(&self, chain: ChainIx) -> bool {
        self.chain(chain).format < FORMAT
    }

    /// Whether earlier releases wrote all that bears on the text.
    #[inline(always)]
    pub(crate) fn is_all_released(&self) -> bool {
        self.has_released && !self.has_words
    }

    pub(crate) fn is_import(&self, chain: ChainIx) -> bool {
        self.run_of(chain).opening.role == Role::Import
    }

    /// Whether an operation's keeps are claims. Otherwise they mend what its own run had cut.
    pub(crate) fn claims(&self, op: Op) -> bool {
        self.is_released(op.chain)
            && (!self.is_import(op.chain) || self.chain(op.chain).format == 1 || self.is_aside(op))
    }

    /// Whether a release added an operation to an edit only for its claims or a soft space.
    pub(crate) fn is_guard(&self, op: Op) -> bool {
        let edits = || {
            let effects = self.effects(op);
            effects != crate::history::strokes::SOFT_EFFECTS
                && (!self.written(op.into()).is_empty() || effects.iter().any(|it| matches!(it, Effect::Delete(_))))
        };
        self.is_released(op.chain) && self.is_aside(op) && !edits()
    }
}
