//! A veto counts for good, so taking back its edit leaves a move as a copy and a deletion. A restore makes that move again.

use crate::checkout::{OpSet, Standing, View};
use crate::local::{Effect, Link, Op, Operation, Ops};
use crate::{Document, Error, Version};

fn restates(effect: &Effect) -> bool {
    matches!(effect, Effect::Target(Link::Restates, _))
}

/// Adds such moves to the operations of a restore. They are made for good if the mover's run would not uphold them.
pub(super) fn add(
    operations: &mut Vec<Operation<'static>>,
    moves: Vec<Operation<'static>>,
    is_exact: impl Fn(&[Operation]) -> Result<bool, Error>,
) -> Result<(), Error> {
    // The first two of a step are read as its levels.
    let first = operations.len().max(2);
    operations.resize(first, Operation::default());
    operations.extend(moves);
    if !is_exact(operations)? {
        for operation in &mut operations[first..] {
            operation.effects.retain(|effect| !matches!(effect, Effect::Op(Link::Needs, _)));
        }
        let differs = !is_exact(operations)?;
        operations.extend(differs.then(|| Operation::with([Effect::Number(Link::Adjusted, 0)])));
    }
    Ok(())
}

impl Document {
    /// What stands in for the moves of a version that some later edits have vetoed.
    pub(super) fn vetoed_moves(&mut self, edits: &[Ops], version: &Version) -> Result<Vec<Operation<'static>>, Error> {
        let (history, taken, mut vetoed) =
            (&self.history, OpSet::new(&self.history, edits.iter().copied()), Vec::new());
        for &Ops { chain, start, end } in edits {
            history.chain(chain).each_effect(start..end, |_, effect| {
                if let Effect::Op(Link::Vetoes, edit) = effect {
                    vetoed.extend(history.needing(edit.into()));
                }
            });
        }
        vetoed.retain(|&op| !taken.holds(op) && history.effects(op).iter().any(restates));
        vetoed.sort_by(|a, b| history.by_age(a, b));
        vetoed.dedup();
        if vetoed.is_empty() {
            return Ok(Vec::new());
        }
        self.at(version, |view| vetoed.iter().flat_map(|&op| view.moving_again(op)).collect())
    }
}

impl View<'_> {
    /// For the operation that withdraws a copy and a deletion, and all that rest on it. It writes no character.
    fn moving_again(self, vetoed: Op) -> Vec<Operation<'static>> {
        let history = self.history;
        if !matches!(self.standing(vetoed), Standing::InEffect | Standing::Reverted) {
            return Vec::new();
        }
        let halves = Operation::with(history.effects(vetoed).iter().copied().filter(restates));
        let mut resting = Vec::from_iter(history.needing(vetoed.into()));
        resting.retain(|&op| self.standing(op) == Standing::InEffect);
        resting.sort_by(|a, b| history.by_age(a, b));
        // A revert of the mover's run still takes the text back.
        let run = Effect::Op(Link::Needs, history.opening(history.chain(vetoed.chain).run));
        let again = resting.into_iter().map(|op| self.effects_again(op)).filter(|effects| !effects.is_empty());
        [halves].into_iter().chain(again.map(|effects| Operation::with(effects.into_iter().chain([run])))).collect()
    }

    /// What an operation moves and marks, and a keep of what shows of its text.
    fn effects_again(self, op: Op) -> Vec<Effect> {
        let (history, mut effects) = (self.history, Vec::new());
        history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| {
            use Effect::{Cover, Delete, Excuse, Keep, Slot};
            effects.extend(matches!(effect, Delete(_) | Cover(_) | Keep(_) | Excuse(_) | Slot(..)).then_some(effect));
        });
        let shows = |&slot: &_| self.fragment(self.point_before(slot).at).visible();
        effects.extend(history.written(op.into()).each().filter(shows).map(|slot| Effect::Keep(slot.into())));
        effects
    }
}
