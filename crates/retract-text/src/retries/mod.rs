//! What a retry needs beyond its first copy's name: the same receipt, and to show once if it became a second change.

mod again;
mod edits;
mod hops;
mod reverts;
mod ties;

pub(crate) use edits::Reconciling;

use crate::change::Role;
use crate::checkout::Watch;
use crate::local::{Effect, Lv, Op, RunIx};
use crate::{ChangeId, Document, Edit, Error, Key, RunId};

impl Document {
    /// The change that an edit has made before, for a caller that would refuse a new one.
    pub fn first_copy_of(&mut self, edit: &Edit) -> Result<Option<ChangeId>, Error> {
        let not_new = Err(Error::RunClosed(edit.run));
        match self.once(edit.key, |document| document.edit_here(document.find_edit_run(edit.run)?, edit, not_new)) {
            Err(Error::KeyReused) => Err(Error::KeyReused),
            held => Ok(held.ok().map(|written| written.id)),
        }
    }

    /// Every change that carries a key, by name: peers that could not see each other may each have used it.
    pub fn all_written_with(&self, key: Key) -> Vec<ChangeId> {
        let mut all: Vec<ChangeId> = self.history.carriers(key).map(|change| self.history.id(change)).collect();
        all.sort();
        all
    }

    /// Whether any request became several changes.
    pub fn has_copies(&self) -> bool {
        !self.history.copies.is_empty()
    }

    /// Whether reverts, undos or more `orders` for them have come since this was last asked.
    pub fn has_new_reverts(&mut self, orders: usize) -> bool {
        let count = self.history.revert_runs.len() + orders;
        std::mem::replace(&mut self.history.reverts_noted, count) != count
    }

    /// The changes that the request for a run, a revert or the like became, with its own. Equal replicas agree on their
    /// order, in which the last stands for all: the one that names the most, and of equals the later, which was the retry.
    pub fn copies_of(&self, run: RunId) -> Vec<ChangeId> {
        let history = &self.history;
        let Ok(own) = history.find_run(run).map(|run| history.lv(history.opening(run))) else { return Vec::new() };
        let Some(key) = self.key_of(run) else { return vec![history.id(own)] };
        let mut all = self.all_written_with(key);
        if all.len() > 1 {
            // A try that found nothing to take back stored only its key.
            let is_revert = |copy: &ChangeId| self.view().find_revert(copy.run).is_ok();
            if all.iter().any(is_revert) {
                all.retain(is_revert);
            }
            all.sort_by_cached_key(|copy| {
                let named = self.view().find_revert(copy.run).map_or(0, |it| self.view().selected_levels(it).len());
                (named, self.signature(copy.run).map(|begun| begun.time_ms))
            });
        }
        all
    }

    /// The one of a key's several changes that stands for all.
    pub(crate) fn standing_copy(&self, key: Key) -> Option<ChangeId> {
        let first = self.history.carriers(key).next().filter(|_| self.history.copies.contains_key(&key.name))?;
        let run = self.history.chain(self.history.graph.op(first).chain).name;
        if self.key_of(run) == Some(key) {
            return self.copies_of(run).pop();
        }
        self.view().standing_edit(key).map(|copy| self.history.id(copy))
    }

    /// What an undo of a revert has to lift, as numbers that mean something only here. `None` for a settlement, which is
    /// undone by a level of its own.
    pub fn levels_of(&self, revert: RunId) -> Option<Vec<(u32, u32)>> {
        let run = self.view().find_revert(revert).ok();
        let run = run.filter(|&run| self.history.run(run).opening.role != Role::Settle)?;
        // No target has so high a number.
        let itself = self.view().is_undone_by_cancelling(run).then_some((u32::MAX - run, 0));
        Some(self.view().levels_written(run).into_iter().chain(itself).collect())
    }

    /// The run whose write of an attribute has the highest Lamport time.
    pub fn attribute_writer(&self, name: &str) -> Option<RunId> {
        self.history.latest_attributes.get(name).map(|&((_, run), _)| run)
    }

    /// The write of an attribute that counts, where the latest is one of several copies. A write that had seen any
    /// copy of another comes after all of them.
    #[cold]
    pub(crate) fn attribute_among_copies(&self, name: &str, latest: RunId) -> Option<u32> {
        let history = &self.history;
        self.key_of(latest).filter(|key| history.copies.contains_key(&key.name))?;
        let write = |run: RunIx| {
            let op = Some(history.opening(run)).filter(|_| history.run(run).opening.role == Role::Attributes)?;
            let index = history.effects(op).iter().find_map(|effect| match *effect {
                Effect::Attribute(index) if history.attributes[index as usize].0 == name => Some(index),
                _ => None,
            })?;
            Some(((history.clock(op), history.run(run).id), history.lv(op), index))
        };
        let mut writes: Vec<_> = (0..history.runs.len() as RunIx).filter_map(write).collect();
        writes.sort_unstable();
        let is_unseen = |&&(_, change, _): &&(_, Lv, _)| {
            let copies: Vec<Lv> = history.key_of(change).map_or(vec![change], |key| history.carriers(key).collect());
            let others: Vec<Lv> = writes.iter().map(|write| write.1).filter(|other| !copies.contains(other)).collect();
            !copies.iter().any(|&copy| history.graph.reaches(&others, copy))
        };
        writes.iter().rfind(is_unseen).map(|write| write.2)
    }

    /// Whether a change left the text other than its writer found it. Costs as much as another edit at its base.
    pub fn changes_text(&mut self, id: &ChangeId) -> Result<bool, Error> {
        let (last, change) = self.history.find_change(id)?;
        let (seat, history) = (self.show(&[change], None), &self.history);
        let (first, checkout) =
            (history.graph.op(history.graph.change_of(change).start), self.pool.checkout(seat, &mut self.present));
        let hunks = checkout.hunks_undone_by(|checkout, watch| _ = checkout.shift(history, &[first], watch));
        checkout.shift(history, &[Op { seq: last.seq + 1, ..last }], &mut Watch::Nothing);
        self.look_at_present();
        Ok(!hunks.is_empty())
    }
}
