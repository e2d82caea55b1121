//! Work that stands taken back is a *draft*. Only an undo can show it, so it ends no paragraph, and has no say in where
//! new text goes among the work that stands.
//!
//! An edit still guards itself against the undo of the latest few reverts, since that may be racing it. All other drafts
//! are passed over, and use up no bound. The undo of one of those writes the holds that edits have left out (`earlier.rs`).

use std::cell::OnceCell;

use smallvec::SmallVec;

use super::sight::{NOBODY, Sight, State};
use crate::checkout::{Form, MarkKind, Point, Standing, Stretch, View};
use crate::local::{ChainIx, Op, Origins, RunIx, Slot};

/// So many of the runs that were last taken back are watched. With fewer, edits among drafts are cheaper, and more undos
/// give another text if they race an edit (journal/old-drafts.md).
const WATCHED: usize = 8;
/// They are looked for among so many takings back, since one run can be taken back again and again.
const MOST_PASSED: usize = 64;
/// So far from each end of a gap, drafts have a say in where new text goes.
const NEAR_BREAKS: u32 = 16;

/// The drafts that a sight has in view.
#[derive(Clone, Copy)]
pub(super) enum Drafts<'a> {
    None,
    Watched(&'a Watched),
    Of(RunIx),
    All,
}

/// The runs that were last taken back in one version. They are looked up when a draft is first met.
#[derive(Default)]
pub(crate) struct Watched(OnceCell<SmallVec<[RunIx; WATCHED]>>);

impl Watched {
    pub(super) fn has(&self, view: View, run: RunIx) -> bool {
        let latest = || {
            let all = view.history.taken_back().filter(|&(revert, _)| view.standing(revert) != Standing::Absent);
            let mut runs = SmallVec::new();
            for (_, run) in all.take(MOST_PASSED) {
                if runs.len() == WATCHED {
                    break;
                }
                runs.extend((!runs.contains(&run)).then_some(run));
            }
            runs
        };
        self.0.get_or_init(latest).contains(&run)
    }
}

impl View<'_> {
    /// The time after which edits may have been written without watching a run that an operation took back.
    pub(super) fn unwatched_since(self, revert: Op, run: RunIx) -> Option<u32> {
        let later = self.history.taken_back_since(revert, run);
        let mut runs = SmallVec::<[RunIx; WATCHED + 1]>::from_elem(run, 1);
        let mut later = later.filter(|&(op, _)| self.standing(op) != Standing::Absent).zip(1..);
        let ((last, _), _) = later.find(|&((_, other), count)| {
            runs.extend((!runs.contains(&other)).then_some(other));
            runs.len() > WATCHED || count == MOST_PASSED
        })?;
        Some(self.history.clock(last))
    }
}

impl<'a> Sight<'a> {
    pub fn with(self, drafts: Drafts<'a>) -> Self {
        Self { drafts, ..self }
    }

    /// As in a document that has never had a draft.
    pub fn blind(self) -> Self {
        self.with(Drafts::None)
    }

    /// Whether an operation is of a draft that is not in view.
    #[inline]
    pub fn overlooks(&self, op: Op) -> bool {
        let standing = self.view.standing(op);
        standing == Standing::Reverted && self.is_out_of_view(op.chain, standing)
    }

    /// The same for hidden text, unless work that stands has deleted it or keeps it.
    #[inline(always)]
    pub fn passes(&self, stretch: &Stretch) -> bool {
        stretch.writer != Standing::InEffect && !stretch.visible && self.passes_unwritten(stretch)
    }

    fn passes_unwritten(&self, stretch: &Stretch) -> bool {
        let view = self.view;
        let is_in_use = || {
            let mut marks = view.marks().live(stretch.marks);
            marks.any(|it| {
                matches!(it.kind, MarkKind::Keep | MarkKind::Delete)
                    && view.standing(it.op(stretch.slots.start)) == Standing::InEffect
            })
        };
        stretch.form != Form::Marker && self.is_out_of_view(stretch.slots.chain, stretch.writer) && !is_in_use()
    }

    /// For an operation that is not in effect. One that only needs another which is not is no draft by that.
    fn is_out_of_view(&self, chain: ChainIx, standing: Standing) -> bool {
        let (view, history, run) = (self.view, self.view.history, self.run_of(chain));
        let is_draft = || {
            let is_parted = || history.run(run).targets.iter().any(|&target| view.level(target) % 2 == 1);
            view.is_reverted(history, run) || (standing == Standing::Reverted && is_parted())
        };
        match self.drafts {
            Drafts::None => is_draft(),
            Drafts::Watched(watched) => is_draft() && !watched.has(view, run),
            Drafts::Of(seen) => run != seen && is_draft(),
            Drafts::All => false,
        }
    }

    /// The next stretch in view on one side of a point.
    #[inline(always)]
    pub fn next_stretch(&self, mut point: Point, forward: bool) -> Option<Stretch> {
        loop {
            let view = self.view;
            let next = if forward { view.stretch_after(point, NOBODY) } else { view.stretch_before(point, NOBODY) }?;
            if !self.passes(&next) {
                return Some(next);
            }
            point = if forward { next.end() } else { next.start() };
        }
    }

    /// Whether anything has been taken back. This only saves looking.
    pub fn may_have_drafts(&self) -> bool {
        self.view.history.taken_back().next().is_some()
    }

    /// Whether there are drafts near an end of the gap at an offset.
    pub fn has_drafts_at(self, offset: u32) -> bool {
        let has_some = |from: Option<Point>, forward| {
            let gap = from.into_iter().flat_map(|from| self.with(Drafts::All).walk(from, forward));
            gap.take_while(|&(it, breaks)| !it.visible && breaks <= NEAR_BREAKS).any(|(it, _)| self.blind().passes(&it))
        };
        self.may_have_drafts() && (has_some(self.gap_start(offset), true) || has_some(self.gap_end(offset), false))
    }

    /// The first slot after a place that shows or could without an undo, and whether it does. Places with the same are
    /// one place to all but an undo.
    pub fn firm_after(self, left: Option<Slot>) -> Option<(Slot, bool)> {
        let from = left.map(|left| self.view.point_after(left)).or_else(|| self.view.start())?;
        let is_firm = |it: &Stretch| it.form == Form::Marker || self.state(it) != State::Dead;
        self.blind().stretches(from, true).find(is_firm).map(|it| (it.slots.first(), it.visible))
    }

    /// The origins that `plan` finds in the gap at an offset. Standing work decides, and drafts only where that leaves a choice.
    pub fn place(self, offset: u32, plan: impl Fn(Self) -> Origins) -> Origins {
        if !self.has_drafts_at(offset) {
            return plan(self.blind());
        }
        let finer = plan(self.with(Drafts::All));
        let left = offset.checked_sub(1).map(|left| self.view.slot_at(left).0);
        if self.firm_after(left).is_none_or(|(_, shows)| shows) {
            return finer;
        }
        let plain = plan(self.blind());
        if self.firm_after(plain.left) == self.firm_after(finer.left) { finer } else { plain }
    }

    /// Those in view from a point on.
    pub fn stretches(self, from: Point, forward: bool) -> impl Iterator<Item = Stretch> + 'a {
        self.view.stretches(from, forward, NOBODY).filter(move |stretch| !self.passes(stretch))
    }
}
