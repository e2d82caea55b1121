//! Opens, closes and describes runs. Creating a document and setting its attributes open runs too.

use crate::change::{Opening, Place, Role};
use crate::checkout::Standing;
use crate::codec::Bytes;
use crate::history::chain::Chain;
use crate::history::graph::Lvs;
use crate::history::strokes::{Body, Stroke};
use crate::history::{Namer, Path};
use crate::local::{Effect, Link, Op, Operation, Ops, RunIx, Slots};
use crate::receive::Resolved;
use crate::{Change, ChangeId, Document, Error, Key, Patches, RunId, RunInfo, Signature, Written};

/// The attribute of a run that names what it shares with others, such as one rule of a playbook.
pub const TASK: &str = "task";

impl Written {
    pub(crate) fn retry(id: ChangeId) -> Self {
        Self { id, change: None, patches: Patches::new() }
    }
}

impl Document {
    /// The change that already used this key, or `Error::KeyReused`. Every write checks this itself; call it
    /// first where preparing the write could fail on a retry, as matching a quote does.
    pub fn written_with(&self, key: Key) -> Result<Option<ChangeId>, Error> {
        let first = self.history.written_with(key)?;
        Ok(first.and_then(|_| self.history.carriers(key).map(|change| self.history.id(change)).min()))
    }

    /// Runs `write` unless the key has been used.
    #[inline(always)]
    pub(crate) fn once(
        &mut self,
        key: Option<Key>,
        write: impl FnOnce(&mut Self) -> Result<Written, Error>,
    ) -> Result<Written, Error> {
        match key.map(|key| self.written_with(key)).transpose()?.flatten() {
            Some(id) => Ok(Written::retry(id)),
            None => write(self),
        }
    }

    /// The first change: a run that holds the imported text and the first attributes.
    ///
    /// Its name is a function of the arguments alone. Give it a fixed time, origin and nonce to make a retry
    /// elsewhere build the same change, then `close_run` with the real time.
    pub fn create(
        &mut self,
        signature: &Signature,
        text: &str,
        attributes: &[(&str, &str)],
        key: Option<Key>,
    ) -> Result<Written, Error> {
        self.once(key, |document| {
            document.view().check_room(text.len(), 1)?;
            let operation = Operation { text: text.into(), ..document.attribute_writes(attributes) };
            document.open(Role::Import, signature, &[operation], key)
        })
    }

    /// The run is `written.id.run`. Any `base`, also one older than the run, serves its first edit.
    pub fn open_run(&mut self, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.open_run_for(None, signature, key)
    }

    /// The same for a [task](TASK).
    pub fn open_run_for(
        &mut self,
        task: Option<&str>,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        self.once(key, |document| {
            let operation = document.attribute_writes(task.map(|task| (TASK, task)).as_slice());
            document.open(Role::Edits, signature, &[operation], key)
        })
    }

    /// Named values beside the text. The write with the highest Lamport time wins.
    pub fn set_attributes(
        &mut self,
        attributes: &[(&str, &str)],
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        self.once(key, |document| {
            let operation = document.attribute_writes(attributes);
            document.open(Role::Attributes, signature, &[operation], key)
        })
    }

    pub(crate) fn attribute_writes(&mut self, attributes: &[(&str, &str)]) -> Operation<'static> {
        Operation::with(attributes.iter().map(|(name, value)| Effect::Attribute(self.history.log(name, value))))
    }

    /// Writes the change that opens a run. One that opens a run of edits has no parents, so that it brings nothing
    /// into the past of an edit whose base is older.
    pub(crate) fn open(
        &mut self,
        role: Role,
        signature: &Signature,
        operations: &[Operation],
        key: Option<Key>,
    ) -> Result<Written, Error> {
        let parents = if role.edits_text() { Lvs::new() } else { self.history.graph.heads.clone() };
        self.open_on(role, signature, operations, key, parents)
    }

    /// The same on any version, for operations that write no text.
    pub(crate) fn open_on(
        &mut self,
        role: Role,
        signature: &Signature,
        operations: &[Operation],
        key: Option<Key>,
        parents: Lvs,
    ) -> Result<Written, Error> {
        if !role.edits_text() && operations.iter().any(Operation::is_circular) {
            return Err(Error::Malformed("no other replica would take this change"));
        }
        let history = &self.history;
        let keeps_lists = role != Role::Attributes && history.attachment().is_some() && !self.may_relist;
        let mut opening = Opening::new(role, signature);
        opening.takes_up_counts = role == Role::Edits && history.attachment().is_some() && self.may_take_up_counts;
        if matches!(role, Role::Revert | Role::Undo(_)) {
            opening.rules = self.rules_of_steps.unwrap_or(opening.rules);
        }
        let opening = Box::new(opening.with_import(self.is_importing).keeping_lists(keeps_lists));
        let is_old = !role.edits_text() && parents != history.graph.heads;
        // They only tell the forks of a run apart.
        let cuts = if is_old && history.chains.len() > history.runs.len() {
            history.cuts(&parents)
        } else {
            Default::default()
        };
        let (path, mut bytes) = (Path::opening(history), Bytes::new());
        let place = Place::Opens(opening.clone());
        history.header_at(&place, parents.iter().copied(), key, |lv| history.hash(lv), &mut bytes);
        let mut namer = Namer::writing(history, &path, &cuts);
        operations.iter().for_each(|operation| namer.operation(operation).write(opening.format, &mut bytes));
        let (change, irregular) = (Change::seal(bytes, None, operations.len() as u32), namer.irregular);
        if history.find_change(&change.id()).is_ok() {
            return Ok(Written::retry(change.id()));
        }
        if history.find_run(change.id().run).is_ok() || (role == Role::Import && history.created) {
            return Err(Error::Malformed("this document or run exists already, with other content"));
        }
        let (id, mut patches) = (change.id(), Patches::new());
        if history.is_planning {
            return Ok(Written { id, change: Some(change), patches });
        }
        self.history.add_run(id.run, opening);
        let verbatim = irregular.then(|| change.bytes());
        self.commit(&Resolved { id: &id, path, parents: &parents, key, operations, verbatim }, &mut patches);
        Ok(Written { id, change: Some(change), patches })
    }

    /// Closing a closed run is a retry.
    pub fn close_run(&mut self, run: RunId, time_ms: u64) -> Result<Written, Error> {
        let index = self.find_edit_run(run)?;
        if self.history.run(index).closed_ms.is_some() {
            // The caller waits for this change to be saved, and the run's end need not be on its longest chain.
            let history = &self.history;
            let ops = |&chain| {
                (history.chain(chain).first_seq..history.chain(chain).next_seq).map(move |seq| Op { chain, seq })
            };
            let closes = |op: &Op| history.effects(*op).iter().any(|effect| matches!(effect, Effect::Close { .. }));
            let end = history.run(index).chains.iter().find_map(|chain| ops(chain).rev().find(closes));
            return Ok(Written::retry(history.id(history.lv(end.expect("a closed run has an end")))));
        }
        let footing = self.footing(index, None)?;
        self.write_one(&footing, &Operation::with([Effect::close(time_ms)]), None, Ok(()))
    }

    #[inline]
    pub(crate) fn find_edit_run(&self, run: RunId) -> Result<RunIx, Error> {
        let first = self.history.first_chain(run).map(|chain| self.history.chain(chain));
        first.filter(|chain| chain.edits_text).map(|chain| chain.run).ok_or(Error::UnknownRun(run))
    }

    /// `Ok` if the run takes edits; otherwise `UnknownRun`, `RunClosed` or `RunReverted`. Constant time.
    pub fn check_open(&self, run: RunId) -> Result<(), Error> {
        self.takes_edits(self.find_edit_run(run)?)
    }

    /// Whether edits that are still to come could change the text. They can if only a restore has stopped the run.
    pub fn may_go_on(&self, run: RunId) -> bool {
        let is_unended = |run| !self.is_reverted(run) && self.history.run(run).closed_ms.is_none();
        self.find_edit_run(run).is_ok_and(|run| is_unended(run) || self.takes_edits(run).is_ok())
    }

    /// Has a run take edits as a replica without its close would, until this is called with `None`.
    pub fn overlook_close(&mut self, run: Option<RunId>) {
        self.history.overlooked_close = run;
    }

    #[inline]
    pub(crate) fn takes_edits(&self, run: RunIx) -> Result<(), Error> {
        let id = self.history.run(run).id;
        let is_named = !self.history.run(run).targets.is_empty();
        if is_named && (self.is_reverted(run) || self.view().is_stopped_by_restore(run)) {
            Err(Error::RunReverted(id))
        } else if self.history.run(run).closed_ms.is_some() && self.history.overlooked_close != Some(id) {
            let is_restored =
                self.view().restored_wholes(run, |_| true).any(|target| self.present.level(target) % 2 == 1);
            Err(if is_restored { Error::RunReverted(id) } else { Error::RunClosed(id) })
        } else {
            Ok(())
        }
    }

    #[inline]
    pub(crate) fn is_reverted(&self, run: RunIx) -> bool {
        self.present.is_reverted(&self.history, run)
    }

    /// Runs of edits (not reverts), by start time and then name.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = (RunId, &Signature)> {
        self.history.edit_runs.iter().filter_map(|&(_, run)| Some((run, self.signature(run)?)))
    }

    /// Who began a run or a revert. Constant time.
    pub fn signature(&self, run: RunId) -> Option<&Signature> {
        Some(&self.history.run(self.history.find_run(run).ok()?).opening.signature)
    }

    /// Costs in proportion to the run.
    pub fn run(&self, run: RunId) -> Option<RunInfo> {
        let (index, history) = (self.find_edit_run(run).ok()?, &self.history);
        let (mut edits, mut asides, mut inserted, mut deleted, mut ends) = (0, 0, 0u32, 0u32, Vec::new());
        let mut last_asides = Vec::new();
        for &chain in &history.run(index).chains {
            let (held, mut span, mut aside) = (history.chain(chain), None::<[u32; 2]>, None);
            held.each_stroke(held.numbers::<true>(), |stroke, ops| {
                if history.is_aside(Op { chain, seq: ops.start }) {
                    aside = Some(Op { chain, seq: ops.start });
                    asides += 1;
                } else if is_edit(held, stroke) {
                    if !held.stored_effects(ops.start).contains(&Effect::Number(Link::Marker, 0)) {
                        inserted += held.chars_before(ops.end) - held.chars_before(ops.start);
                    }
                    let is_next_line =
                        held.stored_effects(ops.start).last() == Some(&Effect::Number(Link::NextLine, 0));
                    *(if is_next_line { &mut asides } else { &mut edits }) += ops.end - ops.start;
                    span = Some([span.map_or(ops.start, |[first, _]| first), ops.end - 1]);
                }
            });
            // In format 1, an edit that takes a burst back deletes again what the burst had deleted.
            let mut restating = None;
            held.each_effect(held.numbers::<true>(), |seq, effect| match effect {
                Effect::Level { .. } => restating = Some(seq),
                Effect::Delete(slots) if restating != Some(seq) && !history.is_aside(Op { chain, seq }) => {
                    deleted += slots.len()
                }
                _ => {}
            });
            ends.extend(span.into_iter().flatten().map(|seq| Op { chain, seq }));
            last_asides.extend(aside);
        }
        let [unwritten, undeleted] = self.undone_in(index);
        // Where a run forks, the order of arrival decides which branch goes on in the chain of the edit before it.
        let first = ends.iter().map(|op| op.seq).min();
        ends.extend(last_asides.into_iter().filter(|op| first.is_some_and(|first| first < op.seq)));
        let names_at =
            |seq: Option<u32>| ends.iter().filter(move |op| Some(op.seq) == seq).map(|&op| history.id(history.lv(op)));
        let last = ends.iter().map(|op| op.seq).max();
        let in_one_line = first.zip(last).is_none_or(|(first, last)| edits + asides <= last - first + 1);
        Some(RunInfo {
            run,
            signature: history.run(index).opening.signature.clone(),
            first: if in_one_line {
                names_at(first).min()
            } else {
                Some(history.id(history.lv(history.opening(index))))
            },
            last: names_at(last).max(),
            edits,
            inserted: inserted.saturating_sub(unwritten),
            deleted: deleted.saturating_sub(undeleted),
            closed_ms: self.history.run(index).closed_ms,
            reverted: self.is_reverted(index),
            reverts: self.reverts_of(run),
        })
    }

    /// How many characters those edits of a run wrote and deleted that a Ctrl-Z holds.
    fn undone_in(&self, run: RunIx) -> [u32; 2] {
        let (history, mut counts) = (&self.history, [0, 0]);
        let is_undone = |&&target: &&u32| {
            let withdraws = |op| history.effects(op).contains(&Effect::Target(Link::Withdraw, target));
            let is_ctrl_z = |op: Op| history.chain(op.chain).edits_text && withdraws(op);
            history
                .uses(target)
                .links
                .iter()
                .any(|&op| is_ctrl_z(op) && self.present.standing(op) == Standing::InEffect)
        };
        let targets = history.withdrawals(run).iter().filter(is_undone).map(|&it| &history.targets[it as usize]);
        for Ops { chain, start, end } in Ops::normalize(targets.flat_map(|it| it.edits.iter().copied())) {
            for op in (start..end).map(|seq| Op { chain, seq }).filter(|&op| !history.is_aside(op)) {
                let is_marker = history.effects(op).contains(&Effect::Number(Link::Marker, 0));
                counts[0] += if is_marker { 0 } else { history.written(op.into()).len() };
                history.chain(chain).each_effect(op.seq..op.seq + 1, |_, effect| {
                    counts[1] += crate::rules::deleted(&effect).map_or(0, Slots::len);
                });
            }
        }
        counts
    }

    /// The reverts and undos that name a step, a run or a part of it, oldest first. Costs in proportion to their number.
    pub fn reverts_of(&self, run: RunId) -> Vec<RunId> {
        let (history, Ok(index)) = (&self.history, self.history.find_run(run)) else { return Vec::new() };
        let writes = history.run(index).targets.iter().flat_map(|&target| &history.uses(target).levels);
        let mut reverts: Vec<_> = writes.map(|(op, _)| history.run_of(op.chain)).collect();
        reverts.sort_by_key(|revert| (revert.opening.signature.time_ms, revert.id));
        reverts.dedup_by_key(|revert| revert.id);
        reverts.iter().map(|revert| revert.id).collect()
    }

    /// The key of the request that began a run or a revert.
    pub fn key_of(&self, run: RunId) -> Option<Key> {
        let history = &self.history;
        let opening = history.lv(history.opening(history.find_run(run).ok()?));
        history.key_of(history.graph.change_of(opening).end - 1)
    }
}

/// Whether a stroke's operations are edits, and not the opening or the close of their run.
pub(crate) fn is_edit(chain: &Chain, stroke: &Stroke) -> bool {
    match stroke.body {
        Body::General { .. } if stroke.seq == 0 => chain.chars_before(1) > 0,
        Body::General { start, end, .. } => {
            !matches!(chain.strokes().effects[start as usize..end as usize], [Effect::Close { .. }])
        }
        _ => true,
    }
}
