//! What a retry asks about its first try. A key can have a change from each peer that it was tried on, and all stand.

use crate::change::Role;
use crate::checkout::Watch;
use crate::history::cut_of;
use crate::local::{Effect, Lv, Op, RunIx};
use crate::{ChangeId, Document, Edit, Error, Key, KeyName, RunId, Signature, Version, Written};

/// The attributes of [`Document::note_try`] begin so.
const LONE: &str = "lone";
const SLOW: &str = "slow";

fn note_of(kind: &str, key: Key) -> String {
    format!("{kind}/{:x}", key.name.iter().fold(0_u128, |name, &byte| name << 8 | u128::from(byte)))
}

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

    /// Comes before a keyed step on a peer that reaches no other machine, or whose clock is behind the cluster's or ahead.
    pub fn note_try(
        &mut self,
        key: Key,
        is_lone: bool,
        slow_ms: Option<i64>,
        by: &Signature,
    ) -> Result<Written, Error> {
        let slow = slow_ms.map(|ms| (note_of(SLOW, key), ms.to_string()));
        let notes = Vec::from_iter(is_lone.then(|| (note_of(LONE, key), String::new())).into_iter().chain(slow));
        self.set_attributes(&Vec::from_iter(notes.iter().map(|(name, value)| (&name[..], &value[..]))), by, None)
    }

    /// What the peer that began a run has noted for the key of a step.
    fn noted(&self, kind: &str, step: RunId, run: RunId) -> Option<&str> {
        let origin = |run| self.signature(run).map(|begun| &begun.origin);
        let writes = self.writes_of(&note_of(kind, self.key_of(step)?));
        writes.into_iter().rfind(|it| origin(it.run) == origin(run)).map(|it| it.value)
    }

    pub(crate) fn is_lone_try(&self, step: RunId) -> bool {
        self.noted(LONE, step, step).is_some()
    }

    /// Whether a run began after a keyed step, by the cluster's time where the tries of its key have noted that.
    pub(crate) fn began_after(&self, run: RunId, step: RunId) -> bool {
        let slow_ms = |run| self.noted(SLOW, step, run).and_then(|ms| ms.parse().ok()).unwrap_or(0);
        let began = |run| self.signature(run).map(|begun| begun.time_ms.saturating_add_signed(slow_ms(run)));
        began(run) > began(step)
    }

    /// The copy to which others give way. A caller stops at the try that is saved, so it is the latest that did anything,
    /// and a lone one only if all are.
    pub(crate) fn leading_copy(&self, run: RunId) -> Option<ChangeId> {
        self.copies_of(run).into_iter().max_by_key(|copy| (!self.is_lone_try(copy.run), self.is_step(copy.run)))
    }

    /// The copy whose receipt a retry gets: that one, unless it did nothing and another stands.
    pub fn copy_for_receipt(&self, run: RunId) -> Option<ChangeId> {
        let stands = |copy: &ChangeId| self.is_step(copy.run) && !self.is_retired(copy.run);
        let leading = self.leading_copy(run);
        leading.filter(|it| self.is_step(it.run)).or_else(|| self.copies_of(run).into_iter().rfind(stands)).or(leading)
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
