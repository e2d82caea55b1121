//! What a retry asks about its first try. A key can have a change from each peer that it was tried on, and all stand.

use crate::change::Role;
use crate::checkout::Watch;
use crate::history::cut_of;
use crate::local::{Effect, Lv, Op, RunIx};
use crate::{ChangeId, Document, Edit, Error, Key, KeyName, RunId, Version, Written};

impl Document {
    /// The change that an edit has made before, for a caller that would refuse a new one.
    pub fn first_copy_of(&mut self, edit: &Edit) -> Result<Option<ChangeId>, Error> {
        let not_new = Err(Error::RunClosed(edit.run));
        match self.once(edit.key, |document| document.edit_here(document.find_edit_run(edit.run)?, edit, not_new)) {
            Err(Error::KeyReused) => Err(Error::KeyReused),
            held => Ok(held.ok().map(|written| written.id)),
        }
    }

    /// Every change that carries a key, by name.
    pub fn all_written_with(&self, key: Key) -> Vec<ChangeId> {
        let mut all: Vec<ChangeId> = self.history.carriers(key).map(|change| self.history.id(change)).collect();
        all.sort();
        all
    }

    /// The first change here that carries a key of this name, whatever its request was.
    pub fn carrier_of(&self, name: KeyName) -> Option<ChangeId> {
        self.history.first_carrier(name).map(|change| self.history.id(change))
    }

    /// Gives the change that `make` would write, and leaves it out of the document. That must be one change which opens a
    /// run, such as a write of attributes.
    pub fn planned(&mut self, make: impl FnOnce(&mut Self) -> Result<Written, Error>) -> Result<Written, Error> {
        let attributes = self.history.attributes.len();
        self.history.is_planning = true;
        let planned = make(self);
        self.history.is_planning = false;
        self.history.attributes.truncate(attributes);
        planned
    }

    /// Whether any request became several changes.
    pub fn has_copies(&self) -> bool {
        !self.history.copies.is_empty()
    }

    /// The change that opened a run, and any others that carry its key. The latest comes last.
    pub fn copies_of(&self, run: RunId) -> Vec<ChangeId> {
        let history = &self.history;
        let Ok(own) = history.find_run(run).map(|run| history.lv(history.opening(run))) else { return Vec::new() };
        let mut all = self.key_of(run).map_or_else(|| vec![history.id(own)], |key| self.all_written_with(key));
        all.sort_by_key(|copy| self.signature(copy.run).map(|begun| begun.time_ms));
        all
    }

    /// The runs that those changes opened, or the run itself if it is unknown.
    pub fn names_of(&self, run: RunId) -> Vec<RunId> {
        let has_copies =
            self.has_copies() && self.key_of(run).is_some_and(|key| self.history.copies.contains_key(&key.name));
        if has_copies { self.copies_of(run).into_iter().map(|copy| copy.run).collect() } else { vec![run] }
    }

    /// The version that a change was made on.
    pub fn base_of(&self, change: &ChangeId) -> Result<Version, Error> {
        let history = &self.history;
        Ok(history.graph.parents(history.find_change(change)?.1).iter().map(|&it| history.id(it).head()).collect())
    }

    /// Makes [`Self::writes_of`] answer as it did at a version. That is only for a copy which is then thrown away.
    pub fn forget_attributes_after(&mut self, version: &Version) -> Result<(), Error> {
        let (cuts, history) = (self.cuts_at(version)?, &mut self.history);
        for (name, latest) in std::mem::take(&mut history.latest_attributes) {
            let earlier = history.earlier_attributes.remove(&name).into_iter().flatten();
            let is_held = |run| history.find_run(run).is_ok_and(|it| cut_of(&cuts, history.opening(it).chain) > 0);
            let mut writes = Vec::from_iter(earlier.chain([latest]).filter(|&((_, run), _)| is_held(run)));
            writes.sort_unstable();
            history.latest_attributes.extend(writes.pop().map(|latest| (name.clone(), latest)));
            history.earlier_attributes.insert(name, writes);
        }
        Ok(())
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

    /// Whether a change left the text or its format other than its writer found it. Costs as much as another edit at its base.
    pub fn changes_text(&mut self, id: &ChangeId) -> Result<bool, Error> {
        let (last, change) = self.history.find_change(id)?;
        let (seat, history) = (self.show(&[change], None), &self.history);
        let (first, checkout) =
            (history.graph.op(history.graph.change_of(change).start), self.pool.checkout(seat, &mut self.present));
        let hunks = checkout.hunks_undone_by(|checkout, watch| _ = checkout.shift(history, &[first], watch));
        checkout.shift(history, &[Op { seq: last.seq + 1, ..last }], &mut Watch::Nothing);
        self.look_at_present();
        Ok(!hunks.is_empty() || self.history.has_models(last))
    }
}
