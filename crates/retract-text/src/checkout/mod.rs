//! The text at one version of a history: the order of the slots, and which of them show.
//!
//! A checkout holds nothing that does not follow from the history, and several can share one.
//!
//! docs/engine.md is the introduction.
//!
//! # Terms
//!
//! | Term | Meaning |
//! | --- | --- |
//! | Slot | One inserted character. It keeps its name and its place in the *slot order* (Fugue's) for good, shown or hidden. |
//! | Operation | One insertion with any number of effects, such as deletions. A *change* is one or more operations, named by its hash. |
//! | Run | One author's stretch of work, and the usual unit of a revert. A revert, an undo or a settlement is a run of one change. |
//! | Chain | A straight stretch of a run's operations. A run that forks has several, and replicas may cut it differently. |
//! | Level | A number on a *target*, which is a run, some of its edits, or a *step*: a revert, a settlement or an undo. It is the greatest that was written by a step whose own level is even, or by an edit. Odd means taken back. The first operation of a step has the levels that it turns, and the second of a take-back those that it found odd. |
//! | Standing | What an operation is in one version: absent, in effect, withdrawn by its author, or reverted |
//! | History | Every change that a replica holds. It only grows. |
//! | Checkout | The slots, and which of them show, at one version of a history. The *present* is the one at the newest. |
//! | Mark | What a deletion, a cover or a keep leaves on a slot, for good. A slot with many has a *digest* of those that are not dead, which is all that an edit or a revert reads. |
//! | Keep | Shows a slot although its writer is taken back, and although the deletions and covers that it *excuses* act |
//! | Cover | Hides a slot that was hidden already, so that it stays so when its first hider is taken back |
//! | Inherit | Shares all the covers of an earlier operation, so that overwriting one spot many times stays linear |
//! | Release | Withdraws an earlier operation: a claim that is outdated, or for a redo, the Ctrl-Z. Once others have deleted at a held replacement, no later row releases that hold. |
//! | Needs | Makes an operation depend on another run's edit being in effect |
//! | Veto | Ends, for good, the operations that *yield* to vetoes of one edit. It lets two writers who have not seen each other agree on a move, or on where a word ends. |
//! | Soft space | A space that shows only where two words would otherwise touch. A plain one *turns soft* while a revert or an undo would leave it next to another (`rules/blanks.rs`). |
//! | Marker | A slot that never shows. A move names one as its destination, and two for each *part* that it takes. |
//! | Lean | A number by which slots at one place sort first. It puts text on the right side of markers that its writer has not seen. |
//! | Anchor | A name for a character, with a side, that is equal on all replicas. It follows the character through moves and reverts. |
//! | Choice | A reviewer's `keep` or `original` for a passage, stored in the revert. `exact` stores nothing. |
//!
//! # The exact rule of what shows
//!
//! 1. **Operations** (`standings.rs`, `links.rs`). An operation of the version is in effect unless one of these holds:
//!    - It is withdrawn: a Ctrl-Z or a release in effect names it, or its author's own target holds it at an odd level.
//!      An edit that *restates* it, as a paste does its cut, withdraws it also while that edit is reverted.
//!    - It yields to vetoes of an edit, and the version holds one (`vetoes.rs`). It then counts as withdrawn.
//!    - A revert's target holds it at an odd level, and no `keep` choice in effect names it.
//!    - An operation that it needs is not in effect.
//!    - It is a choice, or a settlement's edit at a revert's place, and that revert's target is at an even level.
//!    - It is an `original` choice, and a concurrent revert or settlement has chosen `keep` for one of its edits, or a
//!      concurrent revert that stands holds one without choosing `original` there. Only a `keep` beats a settlement's
//!      removal, which is marked in the same way. Neither counts if a concurrent `original` that stands came before or
//!      after it on its side. Nor does a revert if it repeats one that it saw, or if the choice saw a copy of it with
//!      the same key. Nor does an undo. These exceptions and the next rule hold for choices written under rules 3 or
//!      later.
//!    - It is a choice, and a decision that stands releases the like choice of another copy of its request.
//!    - It writes a value again for an `original`, and an older, concurrent one in effect writes the same value at the
//!      same place.
//! 2. **Slots** (`marks.rs`). A deletion or a keep *acts* while its operation is in effect. A cover also acts while any
//!    operation that inherits it, directly or through others, is in effect. A slot shows if its writer is in effect or
//!    a keep acts on it, and every deletion and cover that acts on it is excused by a keep that acts. A marker never
//!    shows.
//! 3. **Order** (`arrangement.rs`). Moves in effect apply oldest first, by Lamport time and then by name. A slot
//!    belongs to the part that opens last among those that hold it, and shows directly before that move's destination.
//!    A move is skipped if its destination would then lie inside what it moves. All other slots show in slot order.
//! 4. **Soft spaces** (`spaces.rs`). A soft space that passes rule 2 and has no acting keep must also be the first such
//!    in its gap, in the order of rule 3, between two characters that would touch. It never shows inside a *row*:
//!    between a character and the next that its run wrote, if that was put directly after it.
//!
//! | No soft space shows | Characters |
//! | --- | --- |
//! | On either side of | An end of the text, blanks, ASCII controls, `" ' / * _ – —`, Thai, Lao, Burmese, Khmer, Chinese, Japanese, and the empty planes |
//! | After | `( [ { “ ‘` |
//! | Before | `) ] } ” ’ . , ; : ! ? %` |
//!
//! A revert, an undo, a preview and a look at an older version are one step (`settle.rs`). It changes the standing of
//! some operations, and applies these rules again to the slots that they wrote or marked.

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
mod passing;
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
use crate::local::{ChainIx, Lv, Op, Slot, Slots};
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

    /// See [`crate::warm`].
    #[inline(always)]
    pub fn warm(&self, chain: ChainIx) -> u32 {
        self.standings.get(chain as usize).map_or(0, |standings| standings.warm() ^ self.tree.warm(chain))
    }

    #[inline(always)]
    pub fn warm_for_change(&self) -> u32 {
        self.tree.warm_root() ^ self.marks.warm() ^ self.pieces().map_or(0, pieces::Pieces::warm) ^ self.known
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
