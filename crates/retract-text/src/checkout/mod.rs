//! The text at one version of a history: the order of the slots, and which of them show.
//!
//! A checkout holds nothing that does not follow from the history, and several can share one.

mod absence;
mod apply;
mod arrangement;
mod fragment;
mod likeness;
mod links;
mod live;
mod marks;
mod moves;
mod order;
mod pieces;
mod rearrange;
mod restore;
mod rewrites;
mod settle;
mod spaces;
mod standings;
mod stretch;
mod tree;
mod version;
mod vetoes;
mod view;
mod watch;

use rustc_hash::FxHashSet;

use arrangement::Arrangement;
pub(crate) use arrangement::Fate;
pub(crate) use fragment::{Form, Fragment};
pub(crate) use likeness::Likeness;
pub(crate) use links::holds_others;
pub(crate) use marks::{Mark, MarkKind, MarkList, Marks};
pub(crate) use moves::{Marker, Move};
pub(crate) use restore::Restoring;
pub(crate) use rewrites::Rewrites;
pub(crate) use settle::Unsettled;
pub(crate) use spaces::{SoftGap, takes_space_after, takes_space_before, would_touch};
pub(crate) use standings::Standing;
use standings::Standings;
pub(crate) use stretch::{OpSet, Point, Stretch};
pub(crate) use tree::Cursor;
use tree::Tree;
pub(crate) use view::View;
pub(crate) use watch::{Trail, Watch};

use crate::history::{Cuts, History};
use crate::local::{Lv, Op, Slot, Slots};
use crate::{Hunk, Size};

#[derive(Clone, Debug, Default)]
pub(crate) struct Checkout {
    tree: Tree,
    /// `None` while there is no marker.
    arrangement: Option<Box<Arrangement>>,
    pub marks: Marks,
    /// By chain.
    standings: Vec<Standings>,
    /// By target, the greatest that [counts](Self::counts). Odd means taken back. Those past the end are zero.
    levels: Vec<u32>,
    /// The levels of a step that is being planned, by target. Empty between calls.
    supposed: rustc_hash::FxHashMap<u32, u32>,
    /// What the history holds beyond this version.
    cuts: Cuts,
    /// The part of that which is not even in the tree.
    lacks: Cuts,
    /// How many operations the history had when those two were last brought up to date.
    known: Lv,
    /// The operations whose conditions do not hold, and those whose links on others are counted.
    unmet: FxHashSet<Op>,
    acting: FxHashSet<Op>,
    /// Those that a veto has withdrawn.
    lapsed: FxHashSet<Op>,
    /// Slots beside which a soft space may have to come or go. Empty between calls.
    stirred: Vec<Slots>,
    /// An edit is being drafted, and until its pins are written every soft space stays as it is.
    holds_spaces: bool,
    /// Slots were put in order by the hash of a change that was still being drafted, so the order may be wrong.
    guessed: bool,
    absences: absence::Absences,
}

impl Checkout {
    /// The present of a history, worked out from nothing.
    pub fn of(history: &History) -> Self {
        let mut checkout = Self::default();
        checkout.catch_up(history);
        checkout.look_at(history, Cuts::new(), &mut Watch::Nothing);
        checkout
    }

    #[inline(always)]
    pub fn view<'a>(&'a self, history: &'a History) -> View<'a> {
        View::new(history, self)
    }

    #[inline(always)]
    pub fn cuts(&self) -> &Cuts {
        &self.cuts
    }

    #[inline(always)]
    pub fn size(&self) -> Size {
        self.tree.size()
    }

    #[inline(always)]
    fn pieces(&self) -> Option<&pieces::Pieces> {
        self.arrangement.as_ref().map(|arrangement| &arrangement.pieces)
    }

    pub fn markers(&self) -> usize {
        self.arrangement.as_ref().map_or(0, |arrangement| arrangement.owners.len() - 1)
    }

    /// Every fragment in slot order, as a snapshot stores them.
    pub fn stored_fragments(&self) -> impl Iterator<Item = Fragment> {
        self.tree.fragments()
    }

    pub fn has_guessed(&self) -> bool {
        self.guessed
    }

    pub fn memory_bytes(&self) -> usize {
        self.tree.memory_bytes()
            + self.arrangement.as_ref().map_or(0, |one| one.memory_bytes())
            + self.marks.memory_bytes() / 2
    }

    /// Runs `step_back`, and describes the way from the text after it to that before.
    pub fn hunks_undone_by(&mut self, step_back: impl FnOnce(&mut Self, &mut Watch)) -> Vec<Hunk> {
        let mut hunks = self.rewrites_undone_by(step_back);
        hunks.retain(|hunk| hunk.removed != hunk.inserted);
        hunks
    }

    /// The same, with the hunks that put new characters in the place of equal ones.
    pub fn rewrites_undone_by(&mut self, step_back: impl FnOnce(&mut Self, &mut Watch)) -> Vec<Hunk> {
        let mut rewrites = Rewrites::default();
        step_back(self, &mut Watch::Rewrites(&mut rewrites));
        rewrites.way_back()
    }

    /// Whether both have the same slots in the same order, and show the same ones.
    pub fn shows_as(&self, other: &Self) -> bool {
        let slots = |checkout: &Self| {
            let mut spans: Vec<_> = checkout.tree.fragments().map(|one| (one.slots, one.visible())).collect();
            spans.dedup_by(|next, last| last.1 == next.1 && last.0.join(next.0));
            spans
        };
        slots(self) == slots(other) && self.pieces().map(|own| own.shown()) == other.pieces().map(|own| own.shown())
    }

    /// Panics unless this is what its history and version add up to. Costs as much as the history.
    pub fn assert_invariants(&self, history: &History) {
        self.tree.assert_invariants();
        self.pieces().inspect(|pieces| pieces.assert_invariants(&self.tree));
        self.assert_digests();
        assert!(self.stirred.is_empty() && !self.guessed);
        let (mut own, mut fresh) = (self.clone(), Self::default());
        for checkout in [&mut own, &mut fresh] {
            checkout.catch_up(history);
            checkout.take_in_all(history);
        }
        fresh.look_at(history, own.cuts.clone(), &mut Watch::Nothing);
        assert!(own.shows_as(&fresh) && own.unmet == fresh.unmet && own.acting == fresh.acting);
        assert!(own.lapsed == fresh.lapsed);
        let marked = |checkout: &Self| {
            let slots = checkout.tree.fragments().flat_map(|one| one.slots.each().map(move |slot| (slot, one.marks())));
            let marks = |(slot, list): (Slot, _)| {
                let acting = |mark: Mark| (mark.kind, mark.op(slot.n), checkout.acts(mark.kind, mark.op(slot.n)));
                let mut marks: Vec<_> = checkout.marks.iter(list).map(acting).collect();
                marks.sort_unstable();
                marks
            };
            slots.map(marks).collect::<Vec<_>>()
        };
        assert!(marked(&own) == marked(&fresh));
    }
}

/// Brings scattered values into the cache. Reads that wait for nothing else overlap, where the work that needs them
/// would stall at each in turn.
#[inline]
fn fetch(values: impl Iterator<Item = u32>) {
    std::hint::black_box(values.fold(0, |all, value| all ^ value));
}
