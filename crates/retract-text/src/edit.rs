//! Writes a run's edits, on the text as their author saw it.

use smallvec::smallvec;

use crate::checkout::{Checkout, Standing, View, Watch};
use crate::codec::Bytes;
use crate::draft::Draft;
use crate::history::graph::Lvs;
use crate::history::{Cuts, History, Namer, Path};
use crate::local::{ChainIx, Effect, Link, Op, Operation, RunIx};
use crate::pool::Seat;
use crate::receive::Resolved;
use crate::resend::spells;
use crate::streams::Stop;
use crate::{Change, Document, Edit, Error, Key, Patches, Splice, Step, Version, Written, rules};

/// Where a change goes. While one is held, the checkout at `seat` shows `parents`.
pub(crate) struct Footing {
    pub path: Path,
    pub parents: Lvs,
    pub seat: Seat,
}

impl Footing {
    #[inline(always)]
    pub fn write_header(&self, history: &History, key: Option<Key>, out: &mut Bytes) {
        let prev = self.path.prev.expect("an edit follows its run's opening");
        history.header(prev, &self.parents, key, |lv| history.hash(lv), out);
    }
}

impl Document {
    /// A retry, by key or by equal content, succeeds even after the run was closed or taken back.
    /// Steps that change nothing still make a change, with no patches.
    pub fn edit(&mut self, edit: &Edit) -> Result<Written, Error> {
        self.once(edit.key, |document| {
            let run = document.find_edit_run(edit.run)?;
            document.edit_here(run, edit, document.takes_edits(run))
        })
    }

    /// A result is some hundred bytes, so each way out of here makes its own and none is passed along.
    pub(crate) fn edit_here(&mut self, run: RunIx, edit: &Edit, allowed: Result<(), Error>) -> Result<Written, Error> {
        crate::warm::fetch_for_change(&self.history, &self.present, self.history.opening(run).chain);
        let stopped_at = self.stopped_at(run);
        let footing = &self.footing(run, edit.base)?;
        match self.admit(footing, edit, allowed, stopped_at) {
            Ok(None) => {}
            refused_or_held => {
                self.look_at_present();
                return refused_or_held.map(|id| Written::retry(id.expect("it is held")));
            }
        }
        let base = self.base(footing);
        let is_next = footing.path.prev.is_some_and(|prev| footing.parents[..] == [base.history.lv(prev)]);
        let splice = base.only_splice(edit).filter(|_| self.history.planned_notes.is_empty());
        match splice.and_then(|splice| rules::plain_keystroke(base, &footing.path, is_next, &splice)) {
            Some(operation) if self.keeps_way_back(footing) && !footing.path.forks() => {
                Ok(self.write_drafted(footing, None, |mut draft| {
                    draft.write(&operation);
                    draft.seal(|_| edit.key)
                }))
            }
            Some(operation) => self.write_one(footing, &operation, edit.key, Ok(())),
            None => Ok(self.write_by_the_rules(footing, edit, splice)),
        }
    }

    /// Whether the writer will ask next for what has crossed their key. That is the way from a change that was drafted at
    /// its base back to the present, so it need not be gone twice.
    fn keeps_way_back(&self, footing: &Footing) -> bool {
        const WORTH_KEEPING: u32 = if cfg!(test) { 1 } else { 3 };
        footing.seat.is_none()
            && self.history.operations_beyond(self.present.cuts()) >= WORTH_KEEPING
            && self.pool.askers.contains(&footing.path.run)
    }

    /// Whether an edit can go ahead at its base. Gives its first copy if it is a retry.
    #[inline(always)]
    fn admit(
        &mut self,
        footing: &Footing,
        edit: &Edit,
        allowed: Result<(), Error>,
        stopped_at: Option<Stop>,
    ) -> Result<Option<crate::ChangeId>, Error> {
        let (base, run) = (self.base(footing), footing.path.run);
        // The run may stand taken back at the base though it does not now. The edit would then be hidden in the
        // version that it names, and the writer's next offsets would land in other people's text.
        if base.is_reverted(base.history, run) {
            return Err(Error::RunReverted(edit.run));
        }
        let opening = &base.history.run(run).opening;
        let has_our_rules = opening.has_present_rules();
        let allowed = if has_our_rules || self.is_importing { allowed } else { by_other_rules(allowed, edit.run) };
        // Only a change that forks its run can be here already.
        let may_be_held = footing.path.forks() && edit.key.is_none();
        allowed.clone().or_else(|refusal| if may_be_held { Ok(()) } else { Err(refusal) })?;
        base.check_steps(edit.steps, edit.unit)?;
        let goes_on = stopped_at.is_some_and(|stop| stop.refuses(base, edit));
        let first = if may_be_held { footing.first_copy(base, edit)? } else { None };
        match first {
            Some(first) => Ok(Some(first)),
            None if goes_on => Err(Error::RunReverted(edit.run)),
            None => allowed.map(|()| None),
        }
    }

    /// `not_plain` is the edit's only splice, if that is known to need them.
    #[inline(never)]
    pub(crate) fn write_by_the_rules(&mut self, footing: &Footing, edit: &Edit, not_plain: Option<Splice>) -> Written {
        let (first, base) = (Op { chain: footing.path.chain, seq: footing.path.seq }, self.base(footing));
        let splice = base.only_splice(edit).filter(|_| edit.key.is_none()).map(|splice| (splice, base.around(&splice)));
        let write = |mut draft: Draft| {
            let mut steps = edit.steps;
            draft.not_plain = not_plain.map(|splice| (splice.at, splice.delete));
            while let [step, rest @ ..] = steps {
                let start = draft.progress();
                steps = rules::write_padded_move(&mut draft, steps, edit.unit).unwrap_or_else(|| {
                    let step = draft.view().in_scalars(*step, edit.unit);
                    rules::write(&mut draft, step, rest.is_empty());
                    rest
                });
                draft.note_steps(edit.steps.len() - steps.len(), start);
            }
            draft.seal(|view| {
                let is_plain = splice.is_some_and(|(splice, around)| {
                    spells(view.history, first, &splice) && view.is_sited(first, &splice, around)
                });
                edit.key.or_else(|| (!is_plain).then(|| footing.fingerprint(view.history, edit)))
            })
        };
        self.write_drafted(footing, splice.map(|(splice, _)| splice), write)
    }

    /// Writes the change that a draft is sealed as, and returns to the present. If it is one `splice`, it may be held already.
    pub(crate) fn write_drafted(
        &mut self,
        footing: &Footing,
        splice: Option<Splice>,
        write: impl FnOnce(Draft) -> Change,
    ) -> Written {
        let (first, mut patches) = (Op { chain: footing.path.chain, seq: footing.path.seq }, Patches::new());
        let mut keeps_way = self.keeps_way_back(footing);
        let checkout = self.pool.checkout(footing.seat, &mut self.present);
        let mut at_present = checkout.cuts().is_empty() && footing.seat.is_none();
        let watch = if at_present { Watch::patches(&mut patches) } else { Watch::Nothing };
        let change = write(Draft::new(&mut self.history, checkout, footing, watch));
        if splice.is_some_and(|splice| footing.has_second_copy(&self.history, &splice, change.id())) {
            // A draft cannot be taken out, and a history with one change twice cannot be sent. A replay skips it.
            *self = self.replayed().expect("a held history can be replayed");
            return Written::retry(change.id());
        }
        match footing.seat {
            Some(spare) => self.pool.note_draft(spare, &self.history),
            None if self.present.has_guessed() => {
                (self.present, at_present, keeps_way) = (Checkout::of(&self.history), false, false);
            }
            None => {}
        }
        if !at_present {
            // The patches must fit the present text, so step to it without this change and then add the change.
            patches.clear();
            self.present.catch_up(&self.history);
            if keeps_way {
                let mut crossed = Patches::new();
                self.present.look_at(&self.history, Cuts::new(), &mut Watch::patches(&mut crossed));
                self.keep_way_from(change.id(), crossed);
            }
            self.present.look_at(&self.history, smallvec![first], &mut Watch::Nothing);
            self.present.look_at(&self.history, Cuts::new(), &mut Watch::patches(&mut patches));
        }
        self.pool.age(self.history.graph.len);
        Written { id: change.id(), change: Some(change), patches }
    }

    /// Whether steps at `base` carry on from where an agent's run stood when a revert took that back.
    pub fn goes_on_from_reverted(
        &mut self,
        run: crate::RunId,
        base: Option<&Version>,
        steps: &[Step],
        unit: crate::Unit,
    ) -> Result<bool, Error> {
        let Some(stop) = self.stopped_at(self.find_edit_run(run)?) else { return Ok(false) };
        let edit = Edit { run, base, steps, unit, key: None };
        let goes_on = |view: View| view.check_steps(steps, unit).map(|()| stop.refuses(view, &edit));
        match base {
            Some(base) => self.at(base, goes_on)?,
            None => goes_on(self.view()),
        }
    }

    /// Whether a run was begun by a release with other rules, so that nothing new can be planned in it.
    pub fn has_other_rules(&self, run: crate::RunId) -> bool {
        self.find_edit_run(run).is_ok_and(|run| !self.history.run(run).opening.has_present_rules())
    }

    /// Whether a change left another text than its request spelt out: it pasted what others had changed since the cut.
    pub fn is_adjusted(&self, change: &crate::ChangeId) -> bool {
        let is_marked = |last| self.history.effects(last).contains(&Effect::Number(Link::Adjusted, 0));
        self.history.find_change(change).is_ok_and(|(last, _)| is_marked(last))
    }

    /// Whether steps are in range at `base`, for a caller that would otherwise open a run for nothing.
    pub fn check_edit(&mut self, base: Option<&Version>, steps: &[Step], unit: crate::Unit) -> Result<(), Error> {
        match base {
            Some(base) => self.at(base, |view| view.check_steps(steps, unit))?,
            None => self.view().check_steps(steps, unit),
        }
    }

    /// Makes a checkout show `base`, and finds the place there for a run's next change.
    #[inline(always)]
    pub(crate) fn footing(&mut self, run: RunIx, base: Option<&Version>) -> Result<Footing, Error> {
        let heads = &self.history.graph.heads;
        let mut parents = base.map_or_else(|| Ok(Lvs::from_slice(heads)), |base| self.history.find_version(base))?;
        let is_old = base.is_some() && !parents.iter().eq(heads);
        let seat = if is_old { self.step_to_base(run, &mut parents) } else { None };
        Ok(Footing { path: Path::after(&self.history, self.view_at(seat).tip(run)), parents, seat })
    }

    /// Shows `parents`, and adds the run's opening to them if they lack it.
    fn step_to_base(&mut self, run: RunIx, parents: &mut Lvs) -> Seat {
        let (seat, opening) = (self.show(parents, Some(run)), self.history.opening(run));
        if self.view_at(seat).standing(opening) == Standing::Absent {
            self.show_too(seat, opening);
            parents.push(self.history.lv(opening));
        }
        seat
    }

    /// The text as the writer saw it.
    #[inline(always)]
    pub(crate) fn base(&self, footing: &Footing) -> View<'_> {
        self.view_at(footing.seat)
    }

    /// Writes a change of one operation, and returns to the present. `allowed` is ignored for a retry.
    #[inline(always)]
    pub(crate) fn write_one(
        &mut self,
        footing: &Footing,
        operation: &Operation,
        key: Option<Key>,
        allowed: Result<(), Error>,
    ) -> Result<Written, Error> {
        self.write_all(footing, std::slice::from_ref(operation), key, allowed)
    }

    /// The same for several, none of which names another.
    #[inline(always)]
    pub(crate) fn write_all(
        &mut self,
        footing: &Footing,
        operations: &[Operation],
        key: Option<Key>,
        allowed: Result<(), Error>,
    ) -> Result<Written, Error> {
        let (Footing { path, parents, .. }, history) = (footing, &self.history);
        let base = self.base(footing);
        let (mut bytes, mut next, mut irregular) = (Bytes::new(), *path, false);
        footing.write_header(history, key, &mut bytes);
        let chain = history.chain(path.prev.expect("an edit follows its run's opening").chain);
        for operation in operations {
            // The operations before it may have taken numbers that another fork of the run has too.
            let mut namer = Namer::writing(history, &next, base.cuts());
            namer.operation(operation).write(chain.format, &mut bytes);
            irregular |= namer.irregular;
            next.advance(&operation.text);
        }
        let verbatim = irregular.then(|| &bytes[..]);
        let id = Change::name(&bytes, Some((chain.name, path.seq)), operations.len() as u32);
        self.look_at_present();
        if path.forks() && self.history.find_change(&id).is_ok() {
            return Ok(Written::retry(id));
        }
        allowed?;
        let mut patches = Patches::new();
        self.commit(&Resolved { id: &id, path: *path, parents, key, operations, verbatim }, &mut patches);
        Ok(Written { id, change: Some(Change { id, bytes }), patches })
    }
}

/// The refusal of a new change in a run that another release began. Its peer closes an automatic run on restarting,
/// perhaps before the run's last edit has spread, so that it is closed says nothing yet.
#[cold]
pub(crate) fn by_other_rules(allowed: Result<(), Error>, run: crate::RunId) -> Result<(), Error> {
    allowed.or_else(|refusal| if refusal == Error::RunClosed(run) { Ok(()) } else { Err(refusal) })?;
    Err(Error::OtherRules(run))
}

impl View<'_> {
    /// The furthest operation of a run that is not absent.
    #[inline(always)]
    pub(crate) fn tip(&self, run: RunIx) -> Op {
        let history = self.history;
        let last = |&chain: &ChainIx| {
            let held = history.chain(chain);
            let end = held.next_seq.min(self.cut(chain));
            (end > held.first_seq).then(|| Op { chain, seq: end - 1 })
        };
        let order = |a: &Op, b: &Op| a.seq.cmp(&b.seq).then_with(|| history.fork_order(a.chain, b.chain));
        let tip = match &history.run(run).chains[..] {
            [only] => last(only),
            chains => chains.iter().filter_map(last).max_by(order),
        };
        tip.expect("a run's opening is never absent from its own changes")
    }
}
