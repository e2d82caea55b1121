//! Writes a run's edits, on the text as their author saw it.

use std::ops::Range;

use smallvec::smallvec;

use crate::codec::Bytes;
use crate::history::graph::Lvs;
use crate::history::{Namer, Path};
use crate::local::{ChainIx, Effect, Op, Operation, RunIx, Target};
use crate::policy::{self, Burst, Plan};
use crate::receive::Resolved;
use crate::state::Watch;
use crate::{
    Change, Document, Edit, Error, Hash, Key, OwnUndo, Patches, Received, Size, Splice, Unit, Version, Written,
};

/// Where a change goes. While one is held, the document looks at `parents`.
pub(crate) struct Footing {
    pub path: Path,
    pub parents: Lvs,
}

const NO_SPLICE: Splice = Splice { at: 0, delete: 0, insert: "" };

impl Document {
    /// A retry, by key or by equal content, succeeds even after the run was closed or taken back.
    /// Splices that change nothing still make a change, with no patches.
    pub fn edit(&mut self, edit: &Edit) -> Result<Written, Error> {
        self.once(edit.key, |document| {
            let run = document.find_edit_run(edit.run)?;
            if document.trail.predecessor.is_some()
                && let Some(written) = document.edit_on_predecessor(run, edit)
            {
                return Ok(written);
            }
            if document.trailing_pays()
                && let Some(written) = document.edit_on_trail(run, edit)
            {
                return written;
            }
            document.edit_here(run, edit, document.takes_edits(run))
        })
    }

    /// A result is some hundred bytes, so each way out of here makes its own and none is passed along.
    pub(crate) fn edit_here(&mut self, run: RunIx, edit: &Edit, allowed: Result<(), Error>) -> Result<Written, Error> {
        let footing = &self.footing(run, edit.base)?;
        let may_split_pairs = self.check_at(footing, edit, &allowed).inspect_err(|_| self.look_at_present())?;
        if let [_, _, ..] = edit.splices {
            let written = self.edit_many(footing, edit, may_split_pairs, allowed);
            self.look_at_present();
            return written;
        }
        let mut burst = self.burst(&footing.path);
        let Some(operation) = &self.plan(&burst, &footing.path, edit.splices.first().unwrap_or(&NO_SPLICE), edit.unit)
        else {
            self.look_at_present();
            return Err(Error::SplitsCharacter { edit: 0 });
        };
        self.write_then(footing, operation, edit.key, allowed, |document, is_new| {
            if is_new {
                burst.absorb(&document.history, Op { chain: footing.path.chain, seq: footing.path.seq }, operation);
            }
            document.runs[run as usize].burst = Some(burst);
        })
    }

    /// Whether an edit can go ahead at its base, and if so whether it might split a surrogate pair.
    #[inline]
    fn check_at(&self, footing: &Footing, edit: &Edit, allowed: &Result<(), Error>) -> Result<bool, Error> {
        // The run may stand taken back at the base though it does not now. The edit would then be hidden in the
        // version that it names, and the writer's next offsets would land in other people's text.
        if self.is_reverted(footing.path.run) {
            return Err(Error::RunReverted(edit.run));
        }
        match allowed {
            // Only a change that forks its run can be here already.
            Err(refusal) if !footing.path.forks() => Err(refusal.clone()),
            _ => self.check_splices(edit.splices, edit.unit),
        }
    }

    /// Each splice must be applied before the next can be planned, and that cannot be rolled back. So a change that
    /// forks its run or may turn out to be invalid is first written on a copy.
    fn edit_many(
        &mut self,
        footing: &Footing,
        edit: &Edit,
        may_fail: bool,
        allowed: Result<(), Error>,
    ) -> Result<Written, Error> {
        if !footing.path.forks() && !may_fail {
            let (change, patches) = self.write_many(footing, edit)?;
            return Ok(Written { id: change.id(), change: Some(change), patches });
        }
        if let Some(id) = self.repeated(footing, edit) {
            return Ok(Written::retry(id));
        }
        let (change, _) = self.clone().write_many(footing, edit)?;
        self.look_at_present();
        if self.history.find_change(&change.id()).is_err() {
            allowed?;
        }
        Ok(match self.receive(&change)? {
            Received::Applied(patches) => Written { id: change.id(), change: Some(change), patches },
            Received::Duplicate => Written::retry(change.id()),
        })
    }

    fn write_many(&mut self, footing: &Footing, edit: &Edit) -> Result<(Change, Patches), Error> {
        let (start, count) = (footing.path, edit.splices.len() as u32);
        let (mut bytes, mut burst, mut patches) = (Bytes::new(), self.burst(&start), Patches::new());
        self.header(footing, edit.key, &mut bytes);
        let mut watch =
            if self.cuts.is_empty() && !self.trails { Watch::patches(&mut patches) } else { Watch::Nothing };
        self.begin(&start, count, &footing.parents);
        self.history.hashes.unsealed = Hash::default();
        let (mut path, mut irregular) = (start, false);
        for (index, splice) in edit.splices.iter().enumerate() {
            let operation =
                self.plan(&burst, &path, splice, edit.unit).ok_or(Error::SplitsCharacter { edit: index })?;
            let mut namer = Namer::writing(&self.history, &path);
            namer.operation(&operation).write(&mut bytes);
            irregular |= namer.irregular;
            self.apply(path.chain, &operation, &mut watch);
            burst.absorb(&self.history, Op { chain: path.chain, seq: path.seq }, &operation);
            path.advance(&operation.text);
        }
        let change = Change::seal(bytes, Some((edit.run, start.seq)), count);
        self.history.seal(&start, &change.id(), edit.key, irregular.then(|| change.bytes()));
        self.runs[start.run as usize].burst = Some(burst);
        if !self.cuts.is_empty() && !self.trails {
            // The patches must fit the present text, so step to it without this change and then add the change.
            self.look_at(smallvec![Op { chain: start.chain, seq: start.seq }], &mut watch);
            self.look_at(smallvec![], &mut Watch::patches(&mut patches));
        }
        Ok((change, patches))
    }

    /// Checks that every splice is in range. Returns whether one might split a surrogate pair.
    #[inline]
    pub(crate) fn check_splices(&self, splices: &[Splice], unit: Unit) -> Result<bool, Error> {
        let mut wide = self.size().chars != self.size().utf16;
        let (mut len, mut bytes) = (self.size().get(unit) as usize, 0);
        for (index, splice) in splices.iter().enumerate() {
            let (end, size) = (splice.at.saturating_add(splice.delete), Size::of(splice.insert));
            if end > len {
                return Err(Error::OutOfRange { edit: index, end, len });
            }
            len = len - splice.delete + size.get(unit) as usize;
            (wide, bytes) = (wide || size.chars != size.utf16, bytes + splice.insert.len());
        }
        self.check_room(bytes, splices.len())?;
        Ok(wide && unit == Unit::Utf16)
    }

    /// Whether splices are in range at `base`, for a caller that would otherwise open a run for nothing.
    pub fn check_edit(&mut self, base: Option<&Version>, splices: &[Splice], unit: Unit) -> Result<(), Error> {
        if let Some(base) = base {
            self.look_at(self.cuts_at(base)?, &mut Watch::Nothing);
        }
        let checked = self.check_splices(splices, unit);
        self.look_at_present();
        checked.map(drop)
    }

    /// Keeps every counter well inside its type, also after merging with replicas that are as full.
    #[inline]
    pub(crate) fn check_room(&self, bytes: usize, operations: usize) -> Result<(), Error> {
        const MOST: usize = 1 << 28;
        if self.history.chars + bytes > MOST || self.history.graph.len as usize + operations > MOST {
            return Err(Error::TooLarge("a document's history holds at most 268 million edits and characters"));
        }
        Ok(())
    }

    /// `None` if the splice would split a surrogate pair.
    #[inline(always)]
    pub(crate) fn plan<'a>(
        &mut self,
        burst: &Burst,
        path: &Path,
        splice: &Splice<'a>,
        unit: Unit,
    ) -> Option<Operation<'a>> {
        let start = self.scalar_offset(splice.at as u32, unit)?;
        let end =
            if splice.delete == 0 { start } else { self.scalar_offset((splice.at + splice.delete) as u32, unit)? };
        Some(match policy::plan(self, burst, path.run, start..end, splice.insert) {
            Plan::Write(operation) => operation,
            Plan::Rewind(edits) => Operation {
                continues: true,
                ..Operation::with([self.withdraw(Target { run: path.run, edits, own: true })])
            },
            Plan::Restate { range, text } => self.restate(burst, path.run, range, &text),
        })
    }

    /// An operation that takes a burst back and makes one splice of the text without it.
    fn restate(&mut self, burst: &Burst, run: RunIx, range: Range<u32>, text: &str) -> Operation<'static> {
        let target = Target { run, edits: burst.set.ops.clone(), own: true };
        self.suppose(std::slice::from_ref(&target), &[], &mut Watch::Nothing);
        let Plan::Write(mut planned) = policy::plan(self, &Burst::default(), run, range, text) else {
            unreachable!("an empty burst has nothing to take back")
        };
        self.suppose(&[], std::slice::from_ref(&target), &mut Watch::Nothing);
        planned.effects.insert(0, self.withdraw(target));
        Operation { text: planned.text.into_owned().into(), continues: true, ..planned }
    }

    fn withdraw(&mut self, target: Target) -> Effect {
        let target = self.history.intern(target);
        Effect::Level { target, level: self.level(target) | 1 }
    }

    /// The burst that ends just before `path`, from the cache if it is there.
    #[inline(always)]
    pub(crate) fn burst(&mut self, path: &Path) -> Box<Burst> {
        let prev = path.prev.expect("an edit follows its run's opening");
        let cached = self.runs[path.run as usize].burst.take();
        cached
            .and_then(|burst| burst.carried_to(&self.history, prev))
            .unwrap_or_else(|| Box::new(Burst::ending_at(&self.history, prev)))
    }

    /// Ctrl-Z or redo. Unlike a revert, it is part of its author's run and appears in no list of reverts.
    pub fn undo_own(&mut self, undo: &OwnUndo) -> Result<Written, Error> {
        self.once(undo.key, |document| {
            let run = document.find_edit_run(undo.run)?;
            let allowed = document.takes_edits(run);
            let target = Target { own: true, ..document.span_target(&undo.first, &undo.last)? };
            let author = |run| &document.history.run(run).opening.signature.author;
            if author(target.run) != author(run) {
                return Err(Error::BadSelection("only one's own edits can be undone this way"));
            }
            let footing = document.footing(run, undo.base)?;
            let seen = target.edits.iter().all(|ops| ops.end <= document.history.chain(ops.chain).standings.cut);
            if !seen {
                document.look_at_present();
                return Err(Error::BadSelection("the edits to undo must be in the base version"));
            }
            let withdrawn = document.withdrawn_by(&target);
            let target = document.history.intern(target);
            let set = |target, taken_back| {
                let level = document.level(target);
                Effect::Level { target, level: if taken_back { level | 1 } else { level.next_multiple_of(2) } }
            };
            let mut operation = Operation::with([set(target, !undo.redo)]);
            operation.effects.extend(withdrawn.into_iter().map(|earlier| set(earlier, undo.redo)));
            document.write_one(&footing, &operation, undo.key, allowed)
        })
    }

    /// Makes the document look at `base`, and finds the place there for a run's next change.
    #[inline(always)]
    pub(crate) fn footing(&mut self, run: RunIx, base: Option<&Version>) -> Result<Footing, Error> {
        let heads = &self.history.graph.heads;
        let mut parents = base.map_or_else(|| Ok(Lvs::from_slice(heads)), |base| self.history.find_version(base))?;
        if self.trails || (base.is_some() && !parents.iter().eq(heads)) {
            self.step_to_base(run, &mut parents);
        } else {
            self.trail.charge(0);
        }
        Ok(Footing { path: Path::after(&self.history, self.tip(run)), parents })
    }

    /// Adds the run's opening to `parents` if they lack it, and looks at them.
    fn step_to_base(&mut self, run: RunIx, parents: &mut Lvs) {
        let (history, outlook) = (&self.history, &mut self.runs[run as usize].outlook);
        let (mut cuts, opening) = (history.cuts_after(parents, outlook.take()), history.opening(run));
        if let Some(cut) = cuts.iter_mut().find(|cut| **cut == opening) {
            cut.seq = 1;
            parents.push(history.lv(opening));
            cuts.retain(|cut| cut.seq < history.chain(cut.chain).next_seq);
        }
        *outlook = history.outlook(parents, &cuts);
        let leaves = self.look_at(cuts, &mut Watch::Nothing);
        self.trail.charge(leaves);
    }

    /// The furthest operation of a run that is not absent.
    #[inline(always)]
    pub(crate) fn tip(&self, run: RunIx) -> Op {
        let history = &self.history;
        let last = |&chain: &ChainIx| {
            let held = history.chain(chain);
            let end = held.next_seq.min(held.standings.cut);
            (end > held.first_seq).then(|| Op { chain, seq: end - 1 })
        };
        let order = |a: &Op, b: &Op| a.seq.cmp(&b.seq).then_with(|| history.fork_order(a.chain, b.chain));
        let tip = match &history.run(run).chains[..] {
            [only] => last(only),
            chains => chains.iter().filter_map(last).max_by(order),
        };
        tip.expect("a run's opening is never absent from its own changes")
    }

    #[inline(always)]
    fn header(&self, footing: &Footing, key: Option<Key>, out: &mut Bytes) {
        let (history, prev) = (&self.history, footing.path.prev.expect("an edit follows its run's opening"));
        history.header(prev, &footing.parents, key, |lv| history.hash(lv), out);
    }

    /// Writes a change of one operation, and returns to the present. `allowed` is ignored for a retry.
    pub(crate) fn write_one(
        &mut self,
        footing: &Footing,
        operation: &Operation,
        key: Option<Key>,
        allowed: Result<(), Error>,
    ) -> Result<Written, Error> {
        self.write_then(footing, operation, key, allowed, |_, _| {})
    }

    /// The same, and unless the change is refused tells `then` whether it was new.
    #[inline(always)]
    fn write_then(
        &mut self,
        footing: &Footing,
        operation: &Operation,
        key: Option<Key>,
        allowed: Result<(), Error>,
        then: impl FnOnce(&mut Self, bool),
    ) -> Result<Written, Error> {
        let Footing { path, parents } = footing;
        let (mut bytes, mut namer) = (Bytes::new(), Namer::writing(&self.history, path));
        self.header(footing, key, &mut bytes);
        namer.operation(operation).write(&mut bytes);
        let verbatim = namer.irregular.then(|| &bytes[..]);
        let id = Change::name(&bytes, Some((self.history.run(path.run).id, path.seq)), 1);
        self.look_at_present();
        if path.forks() && self.history.find_change(&id).is_ok() {
            then(self, false);
            return Ok(Written::retry(id));
        }
        allowed?;
        let (operations, mut patches) = (std::slice::from_ref(operation), Patches::new());
        self.commit(&Resolved { id: &id, path: *path, parents, key, operations, verbatim }, false, &mut patches);
        then(self, true);
        Ok(Written { id, change: Some(Change { id, bytes }), patches })
    }
}
