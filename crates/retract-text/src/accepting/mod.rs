//! Which edits a person has accepted.
//!
//! An acceptance, or the lifting of one, is a write of the attribute `accepted/RUN` that names some edits as a passage
//! does. An edit is accepted if it has been, and every lifting of it has been seen by a later acceptance. That holds
//! only for the edit as it was read: an acceptance names none that was out of effect, and it ends for a passage once the
//! author has withdrawn or brought back a part of that. Nor does it end within a word.

mod parts;
mod seams;
mod waiting;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use crate::checkout::{Standing, View};
use crate::history::{History, cut_of};
use crate::local::{Op, Ops, Slots, Target};
use crate::review::without;
use crate::{AuthorKind, ChangeId, Document, Error, Key, Passage, RunId, Selection, Signature, Version, Written};

const ATTRIBUTES: &str = "accepted/";
const ACCEPTS: char = '+';
const LIFTS: char = '-';

/// Where a run or a passage stands with its reviewers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Review {
    Open,
    Accepted,
    TakenBack,
}

/// An acceptance or a lifting, with its edits.
type Naming = (RunId, Vec<Ops>);

/// The accepted edits of one run.
struct Accepted {
    edits: Vec<Ops>,
    /// The acceptances, oldest first.
    writes: Vec<Naming>,
}

pub(crate) fn overlap(edits: &[Ops], others: &[Ops]) -> bool {
    without(edits, others) != edits
}

fn attribute_name(run: RunId) -> String {
    format!("{ATTRIBUTES}{run}")
}

impl View<'_> {
    /// The edits of a run that others have taken back, and its author has not withdrawn.
    fn held_by_others(self, run: u32) -> Vec<Ops> {
        let [others, own] = [false, true].map(|is_own| {
            self.history
                .edits_where(run, |it| self.holding(it).any(|op| self.history.is_by_author_of(run, op) == is_own))
        });
        without(&others, &own)
    }

    /// Those of some edits that are withdrawn or taken back, each with its asides.
    fn out_of_effect(self, edits: &[Ops]) -> Vec<Ops> {
        self.that_stand(edits, |standing| standing != Standing::InEffect)
    }

    fn that_stand(self, edits: &[Ops], test: impl Fn(Standing) -> bool) -> Vec<Ops> {
        let out = edits.iter().flat_map(|&ops| self.standings_of(ops)).filter(|it| test(it.0));
        let own = out.flat_map(|(_, ops)| each(ops)).filter(|&op| !self.history.is_aside(op));
        Ops::normalize(own.map(|op| self.history.whole_edits(op.into()))).into_vec()
    }
}

fn each(Ops { chain, start, end }: Ops) -> impl Iterator<Item = Op> {
    (start..end).map(move |seq| Op { chain, seq })
}

impl History {
    fn is_by_author_of(&self, run: u32, op: Op) -> bool {
        self.run_of(op.chain).opening.signature.author == self.run(run).opening.signature.author
    }

    /// The edits of those targets in a run that pass a test.
    fn edits_where(&self, run: u32, test: impl Fn(u32) -> bool) -> Vec<Ops> {
        let targets = self.targets_in(run).filter(|&target| test(target));
        Ops::normalize(targets.flat_map(|target| self.target_ops(&self.targets[target as usize]))).into_vec()
    }

    /// What some edits wrote, and what they deleted.
    fn work_of(&self, edits: &[Ops]) -> [Vec<Slots>; 2] {
        let (mut written, mut deleted) = (Vec::new(), Vec::new());
        for same in edits.chunk_by(|a, b| a.chain == b.chain) {
            self.chain(same[0].chain).add_work(same, &mut written, &mut deleted);
        }
        [written, deleted].map(|slots| Slots::normalize(slots).into_vec())
    }
}

impl Document {
    /// Names the edits that a run had at `previewed`, or those of some of its passages. Edits that changed nothing go with
    /// any. If they are to be `accepted`, those that were out of effect then are left out.
    pub fn edits_to_accept(
        &mut self,
        run: RunId,
        previewed: &Version,
        passages: Option<&[String]>,
        accepted: bool,
    ) -> Result<String, Error> {
        let (history, cuts) = (&self.history, self.cuts_at(previewed)?);
        let named = match passages {
            None => {
                let edits = history.target_ops(&Target::whole(self.find_edit_run(run)?));
                edits.into_iter().chain(self.restores_of(run).into_iter().map(Ops::from)).collect()
            }
            Some(ids) => {
                self.select(&Selection::Passages { run, ids: ids.to_vec() })?;
                let is_idle = |it: &Passage| it.original == it.written && it.moved_from.is_none() && !it.contested;
                let idle = Vec::from_iter(self.passages(run)?.into_iter().filter(is_idle).map(|it| it.id));
                history.passage_edits(ids.iter().chain(&idle))?
            }
        };
        let seen = named.iter().map(|ops| Ops { end: ops.end.min(cut_of(&cuts, ops.chain)), ..*ops });
        let seen = Ops::normalize(seen);
        let unread = if accepted { self.at(previewed, |view| view.out_of_effect(&seen))? } else { Vec::new() };
        Ok(self.history.passage_id(&without(&seen, &unread)))
    }

    /// Some edits that were read in effect, without each passage of which their author has withdrawn a part since.
    fn still_as_read(&self, run: RunId, edits: &str) -> Result<String, Error> {
        let (history, run) = (&self.history, self.find_edit_run(run)?);
        let read = history.passage_edits([&edits.to_owned()]).unwrap_or_default();
        let out = self.view().out_of_effect(&read);
        let undone = self.view().that_stand(&read, |standing| standing == Standing::Withdrawn);
        let withdrawn = Ops::normalize(without(&out, &self.view().held_by_others(run)).into_iter().chain(undone));
        if withdrawn.is_empty() {
            return Ok(edits.to_owned());
        }
        let altered = self.edits_around(&withdrawn, &self.passages_of(Target::whole(run))?)?;
        Ok(history.passage_id(&without(&without(&read, &withdrawn), &altered)))
    }

    /// Accepts what [`Self::edits_to_accept`] named, or lifts that.
    pub fn accept(
        &mut self,
        (run, edits): (RunId, &str),
        accepted: bool,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        let value =
            if accepted { format!("{ACCEPTS}{}", self.still_as_read(run, edits)?) } else { format!("{LIFTS}{edits}") };
        self.set_attributes(&[(&attribute_name(run), &value)], signature, key)
    }

    /// Fills in [`Passage::accepted_by`].
    pub(crate) fn with_acceptors(&self, mut passages: Vec<Passage>) -> Vec<Passage> {
        let mut known = BTreeMap::new();
        let any = self.attributes(ATTRIBUTES).next().is_some();
        for passage in passages.iter_mut().filter(|it| any && !it.reverted) {
            let edits = self.history.passage_edits([&passage.id]).unwrap_or_default();
            let Some(run) = edits.first().map(|ops| self.history.run_of(ops.chain).id) else { continue };
            let accepted = known.entry(run).or_insert_with(|| self.accepted(run));
            let latest = || accepted.writes.iter().rfind(|(_, named)| overlap(&edits, named));
            let open = without(&edits, &accepted.edits);
            let write = without(&open, &self.view().out_of_effect(&open)).is_empty().then(latest).flatten();
            passage.accepted_by = write.and_then(|(write, _)| Some(self.signature(*write)?.author.clone()));
        }
        passages
    }

    /// Who last accepted a restore or a copy of it, while it counts.
    pub(crate) fn acceptor_of_restore(&self, restore: RunId) -> Option<String> {
        let run = self.run_of_restore(restore).filter(|_| !self.is_taken_back(restore))?;
        let (Accepted { edits, writes }, copies) = (self.accepted(run), self.names_of(restore));
        let has_it = |edits: &[Ops]| edits.iter().any(|ops| copies.contains(&self.history.chain(ops.chain).name));
        let (write, _) = writes.iter().rfind(|(_, named)| has_it(named) && has_it(&edits))?;
        Some(self.signature(*write)?.author.clone())
    }

    fn accepted(&self, run: RunId) -> Accepted {
        let mut all = self.writes_of(&attribute_name(run));
        all.retain(|write| self.signature(write.run).is_some_and(|by| by.kind != AuthorKind::Agent));
        all.retain(|write| write.value.starts_with(LIFTS) || !self.has_lapsed(write.run));
        let marked = |mark: char| {
            let edits = |value: &str| self.history.passage_edits([&value.strip_prefix(mark)?.to_owned()]).ok();
            Vec::from_iter(all.iter().filter_map(|write| Some((write.run, edits(write.value)?.into_vec()))))
        };
        let writes = marked(ACCEPTS);
        let named_by = |counts: &dyn Fn(&Naming) -> bool| {
            Ops::normalize(writes.iter().filter(|it| counts(it)).flat_map(|(_, edits)| edits.iter().copied()))
        };
        let lifted = Ops::normalize(marked(LIFTS).into_iter().flat_map(|(lift, edits)| {
            without(&edits, &named_by(&|(write, named)| overlap(&edits, named) && self.has_seen(*write, lift)))
        }));
        let passages = LazyCell::new(|| self.passages_of(Target::whole(self.find_edit_run(run)?)));
        let as_read = |(write, named): &Naming| {
            let switched = self.switched_unseen(run, *write).unwrap_or_default();
            // What was not read, and has gone again, leaves the passage as it was read.
            let switched = without(&switched, &self.view().out_of_effect(&without(&switched, named)));
            let altered = if switched.is_empty() {
                Vec::new()
            } else {
                self.edits_around(&switched, passages.as_ref().ok()?).ok()?
            };
            let out = self.view().out_of_effect(named);
            let read_so =
                without(&without(&out, &self.view().held_by_others(self.find_edit_run(run).ok()?)), &switched);
            Some(without(&without(named, &without(&out, &read_so)), &altered))
        };
        let edits = without(&Ops::normalize(writes.iter().filter_map(as_read).flatten()), &lifted);
        let edits = self.find_edit_run(run).and_then(|run| self.in_whole_words(run, edits)).unwrap_or_default();
        Accepted { edits, writes }
    }

    /// The edits that an acceptance knew, and that their author has withdrawn or brought back unseen by it.
    fn switched_unseen(&self, run: RunId, acceptance: RunId) -> Result<Vec<Ops>, Error> {
        let (history, run) = (&self.history, self.find_edit_run(run)?);
        let acceptance = history.opening(history.find_run(acceptance)?);
        let mut switched = history.edits_where(run, |target| {
            let mut links = history.uses(target).links.iter().flat_map(|&op| history.releasing(op).chain([op]));
            let is_unseen = |op: Op| history.is_by_author_of(run, op) && !self.knew_of(acceptance, op);
            // Cancelling a revert that has been undone turns nothing.
            let differs_without = |op: Op, has: &dyn Fn(Op) -> bool| {
                history.level_among(target, has) % 2 != history.level_among(target, |it| it != op && has(it)) % 2
            };
            let turns = |op: Op| differs_without(op, &|it| history.saw(op, it)) || differs_without(op, &|_| true);
            history.deciders_of(target).any(|op| is_unseen(op) && turns(op)) || links.any(is_unseen)
        });
        switched.retain(|ops| history.saw(acceptance, Op { chain: ops.chain, seq: ops.start }));
        Ok(switched)
    }

    /// All edits of those passages in which some edits lie.
    fn edits_around(&self, edits: &[Ops], passages: &[Passage]) -> Result<Vec<Ops>, Error> {
        let view = self.view();
        let ends = |slots: Slots| [view.point_before(slots.first()), view.point_after(slots.last())];
        let all = self.history.work_of(edits).concat().into_iter().flat_map(ends);
        let ends = BTreeSet::from_iter(all.map(|point| view.offset_of(point).chars));
        let is_around = |it: &&Passage| {
            let [start, end] = [it.at, it.at + it.len].map(|it| it.chars);
            // What only touches moved text is no part of the move.
            ends.range(start..=end).any(|at| it.moved_from.is_none() || ![start, end].contains(at))
        };
        Ok(self.history.passage_edits(passages.iter().filter(is_around).map(|it| &it.id))?.into_vec())
    }

    /// Costs in proportion to the run if any of it has been accepted or taken back.
    pub fn review_of(&self, name: RunId) -> Review {
        let (history, accepted) = (&self.history, self.accepted(name));
        let Ok(run) = self.find_edit_run(name) else { return Review::Open };
        let mut restores = self.restores_of(name).into_iter().map(|op| history.chain(op.chain).name);
        if (accepted.edits.is_empty() && self.held_parts(run).all(|part| part.own))
            || restores.any(|it| !self.is_taken_back(it) && self.acceptor_of_restore(it).is_none())
        {
            return Review::Open;
        }
        // Each replica asks this before it tells its clients of a revert.
        let mut all =
            history.target_ops(&Target::whole(run)).into_iter().flat_map(|ops| self.present.standings_of(ops));
        let stands = all.any(|(standing, _)| standing == Standing::InEffect);
        let edits = if stands { self.view().edits_in(&Target::whole(run)) } else { Default::default() };
        let standings = edits.iter().flat_map(|&ops| self.present.standings_of(ops));
        let in_effect = Ops::normalize(standings.filter(|it| it.0 == Standing::InEffect).map(|it| it.1));
        let ([own, _], [_, erased]) = (history.work_of(&edits), history.work_of(&in_effect));
        let unread = without(&own, &history.work_of(&accepted.edits)[0]);
        // What a run has typed and erased again is in no passage.
        let matter = |edits: &[Ops], own: &[Slots]| {
            let [written, deleted] = history.work_of(edits);
            !without(&written, &erased).is_empty() || !without(&deleted, own).is_empty()
        };
        match (matter(&without(&in_effect, &accepted.edits), &unread), matter(&in_effect, &own)) {
            (true, _) => Review::Open,
            (false, true) => Review::Accepted,
            (false, false) if self.held_parts(run).all(|part| part.own) => Review::Accepted,
            (false, false) => Review::TakenBack,
        }
    }

    /// The accepted passages that a revert would take back, run by run.
    pub fn accepted_among(&self, selection: &Selection) -> Result<Vec<Vec<Passage>>, Error> {
        let mut found = Vec::new();
        for target in self.select(selection)? {
            let run = self.history.run(target.run).id;
            let (accepted, selected) = (self.accepted(run), Ops::normalize(self.history.target_ops(&target)));
            if overlap(&selected, &accepted.edits) {
                let mut passages = self.with_accepted_parts(run, self.redline(run)?)?;
                passages.retain(|it| {
                    (it.accepted_by.is_some() || it.accepted_part.is_some())
                        && self.history.passage_edits([&it.id]).is_ok_and(|edits| overlap(&edits, &selected))
                });
                found.push(passages);
            }
        }
        Ok(found)
    }

    /// `None` if nothing of a run or a restore is accepted. Otherwise where each stretch of its other edits begins, but for
    /// those that some reverts have named.
    pub fn unaccepted_beyond(&self, run: RunId, reverts: &[RunId]) -> Option<Vec<ChangeId>> {
        if self.acceptor_of_restore(run).is_some() {
            return Some(Vec::new());
        }
        let (history, whole) = (&self.history, Target::whole(self.find_edit_run(run).ok()?));
        let Some(open) = self.unaccepted(whole) else { return Some(Vec::new()) };
        let levels = reverts.iter().filter_map(|&it| history.find_run(it).ok()).flat_map(|it| history.targets_of(it));
        let named = Ops::normalize(levels.flat_map(|target| history.target_ops(&history.targets[target as usize])));
        let first = |ops: Ops| history.id(history.lv(Op { chain: ops.chain, seq: ops.start }));
        (!open.edits.is_empty()).then(|| without(&open.edits, &named).into_iter().map(first).collect())
    }

    /// The accepted edits and restores that are in effect, of the runs that a step could hold.
    pub(crate) fn accepted_in_effect(&self) -> Vec<Ops> {
        let was_named = |&run: &RunId| !self.reverts_of(run).is_empty() || !self.restores_of(run).is_empty();
        let runs = self.attributes(ATTRIBUTES).filter_map(|(name, _)| name[ATTRIBUTES.len()..].parse().ok());
        let all = Ops::normalize(runs.filter(was_named).flat_map(|run| self.accepted(run).edits));
        let (edits, mut restores): (Vec<_>, Vec<_>) =
            all.iter().partition(|it| self.history.chain(it.chain).edits_text);
        restores.retain(|ops: &Ops| !self.is_taken_back(self.history.chain(ops.chain).name));
        Ops::normalize(without(&edits, &self.view().out_of_effect(&edits)).into_iter().chain(restores)).into_vec()
    }

    /// A target without its accepted edits, if it has others.
    pub(crate) fn unaccepted(&self, target: Target) -> Option<Target> {
        let accepted = self.accepted(self.history.run(target.run).id);
        if accepted.edits.is_empty() {
            return Some(target);
        }
        let edits = self.view().edits_in(&target).into_iter().map(|ops| self.history.whole_edits(ops));
        let edits = Ops::normalize(without(&Ops::normalize(edits), &accepted.edits));
        (!edits.is_empty()).then_some(Target { edits, ..target })
    }
}
