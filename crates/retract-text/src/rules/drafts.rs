//! Work that stands taken back is a *draft*. Only an undo can show it, so it ends no paragraph, and has no say in where
//! new text goes among the work that stands.
//!
//! While a document has had few drafts, each edit guards itself against their undo. After that, edits pass over drafts,
//! which use up no bound and get no claim, and whoever brings one back writes the holds that they have left out
//! (`returns.rs`). The place of new text and the extent of a move cannot be put right later, so those are always chosen
//! with all drafts in view.

use smallvec::SmallVec;

use super::sight::{NOBODY, Sight, State};
use crate::checkout::{Form, Mark, MarkKind, MarkList, Point, Standing, Stretch, View};
use crate::history::History;
use crate::local::{ChainIx, Op, Origins, RunIx, Slot};

/// Edits guard themselves until more than so many runs have been taken back, or any runs more than so often. That costs
/// far more than passing over them, and is right in some tangles where later holds are not (journal/old-drafts.md).
const FEW_RUNS: usize = 8;
const FEW_TAKINGS: usize = 64;
/// So far from each end of a gap, drafts have a say in where new text goes.
const NEAR_BREAKS: u32 = 16;

/// The drafts that a sight has in view.
#[derive(Clone, Copy)]
pub(crate) enum Drafts {
    None,
    /// One draft, and perhaps another whose letters it keeps.
    Of([RunIx; 2]),
    All,
}

impl History {
    /// Whether edits pass over drafts in the version that `has` some operations.
    pub(crate) fn has_many_drafts(&self, has: impl Fn(Op) -> bool) -> bool {
        let (all, mut runs) = (self.taken_back(), SmallVec::<[RunIx; FEW_RUNS + 1]>::new());
        let is_one_too_many = |(count, &(_, target)): (usize, &(Op, u32))| {
            let run = self.targets[target as usize].run;
            runs.extend((!runs.contains(&run)).then_some(run));
            runs.len() > FEW_RUNS || count == FEW_TAKINGS
        };
        all.len() > FEW_RUNS && all.iter().filter(|it| has(it.0)).enumerate().any(is_one_too_many)
    }
}

impl Drafts {
    /// Those of an edit.
    #[inline]
    pub fn at(view: View) -> Self {
        let is_here = |op: Op| view.standing(op) != Standing::Absent;
        if view.history.taken_back().is_empty() || view.history.has_many_drafts(is_here) {
            Self::None
        } else {
            Self::All
        }
    }
}

impl<'a> Sight<'a> {
    pub fn with(self, drafts: Drafts) -> Self {
        Self { drafts, ..self }
    }

    /// As in a document that has never had a draft.
    pub fn blind(self) -> Self {
        self.with(Drafts::None)
    }

    /// The live marks of a list, with the deletions of the drafts that are in view. The caller must test the standing of each.
    #[inline(always)]
    pub fn live(self, marks: MarkList) -> impl Iterator<Item = Mark> + Clone + 'a {
        let all = self.view.marks();
        all.live(if matches!(self.drafts, Drafts::None) { marks } else { all.with_drafts(marks) })
    }

    /// The deletions of slot `n` among those.
    #[inline(always)]
    pub fn deletions(self, marks: MarkList, n: u32) -> impl Iterator<Item = Op> + Clone + 'a {
        self.live(marks).filter(|it| it.kind == MarkKind::Delete).map(move |it| it.op(n))
    }

    /// Whether a mark is of a draft that is not in view, whether or not its run had withdrawn it.
    pub fn is_of_draft(&self, kind: MarkKind, op: Op) -> bool {
        !self.view.acts(kind, op) && self.is_out_of_view(op.chain, self.view.standing(op))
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
        stretch.form != Form::Marker
            && self.is_out_of_view(stretch.slots.chain, stretch.writer)
            && !self.view.is_in_use(stretch)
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
            Drafts::Of(seen) => !seen.contains(&run) && is_draft(),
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
            point = match self.drafts {
                Drafts::None => view.past_drafts(&next, forward),
                _ if forward => next.end(),
                _ => next.start(),
            };
        }
    }

    /// Whether anything has been taken back. This only saves looking.
    pub fn may_have_drafts(&self) -> bool {
        !self.view.history.taken_back().is_empty()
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
        let beyond = move |it: &Stretch| self.next_stretch(if forward { it.end() } else { it.start() }, forward);
        let mut last = None;
        std::iter::from_fn(move || {
            Some(*last.insert(last.as_ref().map_or_else(|| self.next_stretch(from, forward), beyond)?))
        })
    }
}
