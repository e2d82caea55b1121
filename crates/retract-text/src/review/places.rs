//! The marks that stay on the page for everyone, and settling them as one change that can be undone.

use rustc_hash::FxHashSet;

use super::check::Mark;
use super::choices::{Decision, chosen_edits, overlaps};
use super::distance::HORIZON;
use super::formed::SENTENCE_CONTEXT;
use super::kept::Entry;
use super::lens::{Past, Supposal};
use super::merged::{Sieve, WordSearch};
use super::meter::{is_spent, spend};
use super::recalled::Source;
use super::report::{Findings, Named};
use super::rewrite::Rewrite;
use super::survey::{Sides, Traced};
use super::window::Cell;
use crate::change::Role;
use crate::checkout::{MarkKind, OpSet, Standing, View};
use crate::local::{Effect, Link, Op, Operation, RunIx, Slots};
use crate::{
    Action, Change, ChangeId, Document, Error, KeptKind, Key, Received, Report, RunId, Signature, Spot, Written,
};

/// Reading this many characters or operations takes a few milliseconds.
const HEAVY: u32 = 200_000;
/// Later edits are only sifted, which takes less.
const SIFTED_PER_READ: u32 = 2;

/// The place that a settlement names if it decides kept passages anew. They have no mark.
const KEPT_PASSAGES: &str = "kept";

/// Why a place cannot be settled in some way.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("no such place is marked")]
    NoSuchPlace,
    #[error("{0} has already settled this place")]
    Settled(String),
    #[error("this place can only be left as it is, or edited by hand")]
    OnlyLeave,
    #[error("that would leave a word that nobody wrote; settle this place in another way, or edit it by hand")]
    FormsWord,
}

/// What a settlement would write. It fits only the document that made it, until that next changes.
pub struct Plan {
    action: Action,
    places: Vec<String>,
    decisions: Vec<Decision>,
    /// The settlement that has left the place already.
    done: Option<ChangeId>,
}

impl Action {
    const ALL: [Self; 4] = [Self::Leave, Self::Remove, Self::Restore, Self::Keep];

    /// As it is stored.
    fn name(self) -> &'static str {
        ["leave", "remove", "restore", "keep"][self as usize]
    }

    /// One that a later release wrote counts as `Leave`.
    pub(crate) fn named(name: &str) -> Self {
        Self::ALL.into_iter().find(|action| action.name() == name).unwrap_or(Self::Leave)
    }
}

impl Document {
    /// The unsettled marks of all standing reverts, and what Ctrl-Z, concurrent edits and moves came to unasked. Costs those
    /// reverts' reports, and a pass over the text.
    pub fn places(&self) -> Report {
        let (view, past) = (self.view(), Past::new(self.view()));
        let merged = view.merged(&past);
        view.places(past, merged)
    }

    /// The same after a search, which has made that pass.
    pub fn places_after(&mut self, search: WordSearch) -> Result<Report, Error> {
        let merged = self.finish_search(search)?;
        Ok(self.view().places(Past::new(self.view()), merged))
    }

    /// The one among the spots of [`Self::places`] that holds a place, without the pass.
    pub fn spot(&self, place: &str) -> Option<Spot> {
        let places = self.view().places(Past::new(self.view()), self.merged_at(place));
        places.spots.into_iter().find(|spot| spot.ids.iter().any(|id| id == place))
    }

    /// Whether the reports of the standing reverts could take more than a few milliseconds.
    pub fn has_heavy_places(&self) -> bool {
        const FEW_REVERTS: usize = 256;
        let view = self.view();
        self.history.revert_runs.len() > FEW_REVERTS
            || view.standing_reverts().chain(view.undone_reverts()).map(|revert| view.weight(revert)).sum::<u64>()
                > HEAVY.into()
    }

    /// Whether the passages of a run, or the report of a revert, are likely to cost more than a copy of the document.
    pub fn is_heavy(&self, run: RunId) -> bool {
        const STEPS_PER_WEIGHT: u64 = 12;
        self.history.find_run(run).is_ok_and(|run| STEPS_PER_WEIGHT * self.view().weight(run) > self.steps_of_a_copy())
    }

    /// Works out how to settle a place, or with `whole_spot` all that are decided with it.
    pub fn plan(&self, place: &str, action: Action, whole_spot: bool) -> Result<Plan, Refusal> {
        let (view, mut plan) =
            (self.view(), Plan { action, places: vec![place.to_owned()], decisions: Vec::new(), done: None });
        let mut settler = view.settler(place);
        // A mark that several reverts raise is in the spot of the first.
        let mut earlier = FxHashSet::default();
        let found = view.marking(Past::new(view)).take_while(|_| view.settler(place).is_none()).find(|findings| {
            let own = findings.names().find(|(id, _)| *id == place);
            settler = own.map_or(settler.take(), |(_, by)| by.clone());
            let is_open = own.is_some_and(|(_, by)| by.is_none());
            earlier.extend(findings.names().filter(|(_, by)| !is_open && by.is_none()).map(|(id, _)| id.clone()));
            is_open
        });
        match (found, settler) {
            (Some(findings), _) => findings.surveyed().plan(&mut plan, whole_spot, &earlier)?,
            (None, Some(_)) if action == Action::Leave => {
                plan.done = view.settlement(place).map(|op| view.history.id(view.history.lv(op)));
            }
            (None, Some(author)) => return Err(Refusal::Settled(author)),
            (None, None) if !self.is_loose(place) => return Err(Refusal::NoSuchPlace),
            (None, None) if action != Action::Leave => return Err(Refusal::OnlyLeave),
            (None, None) => {}
        }
        Ok(plan)
    }

    /// Whether a place that is no revert's is marked.
    fn is_loose(&self, place: &str) -> bool {
        self.view().loose_marks(self.merged_at(place)).iter().any(|it| it.id == place) || self.spot(place).is_some()
    }

    /// The marks of formed words that could have a name, which holds the anchor of their start.
    fn merged_at(&self, place: &str) -> Vec<Mark> {
        let anchor = place.split_once('-').and_then(|(_, rest)| rest.rsplit_once('-')?.0.parse().ok());
        let Some(at) = anchor.and_then(|anchor| self.offset_of(&anchor)) else { return Vec::new() };
        Sieve::new(Past::new(self.view()), None, self.view().stirred()).marks(at.chars..at.chars + SENTENCE_CONTEXT)
    }

    /// The settlement is `written.id.run`. It is listed among the reverts, and undone like one.
    pub fn settle(&mut self, plan: Plan, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| document.write_plan(plan, signature, key))
    }

    /// Writes other choices for passages that an earlier revert has kept. That raises no level, so it is a settlement, whose
    /// undo leaves the revert standing.
    pub(crate) fn settle_anew(
        &mut self,
        decisions: Vec<Decision>,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        let links = || decisions.iter().flat_map(|it| &it.links);
        let action = if links().any(|(link, _)| *link == Link::Original) { Action::Restore } else { Action::Remove };
        self.write_plan(Plan { action, places: vec![KEPT_PASSAGES.into()], decisions, done: None }, signature, key)
    }

    fn write_plan(&mut self, plan: Plan, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        let Plan { action, places, decisions, done } = plan;
        // A key must be stored, or its retry would settle the place anew after an undo.
        if let Some(done) = done.filter(|_| key.is_none()) {
            return Ok(Written::retry(done));
        }
        let history = &mut self.history;
        let operation = Operation::with(places.iter().map(|place| Effect::Settles(history.log(place, action.name()))));
        // What it did to the text goes with the revert, and then the place is open again.
        let conditions = decisions.iter().take(1).flat_map(|it| &it.links).filter(|(link, _)| *link == Link::While);
        let first = Decision { operation, links: conditions.cloned().collect() };
        let operations: Vec<_> = [first].into_iter().chain(decisions).map(|it| it.intern(history)).collect();
        self.open(Role::Settle, signature, &operations, key)
    }

    /// Takes in, as its own write, a change that a copy of this document has made.
    pub fn take_over(&mut self, change: Change, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| {
            Ok(match document.receive(&change)? {
                Received::Applied(patches) => Written { id: change.id(), change: Some(change), patches },
                Received::Duplicate => Written::retry(change.id()),
            })
        })
    }
}

impl<'v> View<'v> {
    fn places(self, past: Past<'v>, merged: Vec<Mark>) -> Report {
        self.report(self.marking(past), |told| (self.untold(&told), self.loose_marks(merged)), Option::is_none)
    }

    /// The marks that belong to no revert.
    fn loose_marks(self, merged: Vec<Mark>) -> Vec<Named<Mark>> {
        let marks =
            merged.into_iter().chain(self.crossed_moves()).chain(self.stranded_by_moves()).chain(self.unauthorized());
        marks.chain(self.doubled()).map(|mark| self.name_mark(mark)).collect()
    }

    /// The characters that a run, or the runs of a revert, wrote and deleted, and the operations that came since.
    fn weight(self, run: RunIx) -> u64 {
        let history = self.history;
        let named = self.selected_levels(run).into_iter().map(|(target, _)| history.targets[target as usize].run);
        let runs: Vec<RunIx> = if history.run(run).opening.role.edits_text() { vec![run] } else { named.collect() };
        let began = runs.iter().map(|&run| history.lv(history.opening(run))).min();
        let is_revert = !history.run(run).opening.role.edits_text();
        let horizon = is_revert.then(|| history.lv(history.opening(run)).saturating_add(HORIZON));
        let until = history.graph.len.min(horizon.unwrap_or(u32::MAX));
        let mut weight = u64::from(began.map_or(0, |began| until - began) / SIFTED_PER_READ);
        for chain in runs.iter().flat_map(|&run| &history.run(run).chains).map(|&chain| history.chain(chain)) {
            weight += chain.numbers::<false>().len() as u64;
            chain.each_effect(chain.numbers::<true>(), |_, effect| {
                if let Effect::Delete(slots) = effect {
                    weight += u64::from(slots.len());
                }
            });
        }
        weight
    }

    /// The reverts that hold edits now, oldest first. Of those with the same targets, only the first.
    fn standing_reverts(self) -> impl Iterator<Item = RunIx> {
        self.reverts_with(move |target| self.level(target) % 2 == 1)
    }

    /// The same for those whose edits are back.
    fn undone_reverts(self) -> impl Iterator<Item = RunIx> {
        self.reverts_with(move |target| self.level(target).is_multiple_of(2))
    }

    fn reverts_with(self, is_wanted: impl Fn(u32) -> bool) -> impl Iterator<Item = RunIx> {
        let (history, mut seen) = (self.history, FxHashSet::default());
        let all = history.revert_runs.iter().filter_map(move |&(_, revert)| history.find_run(revert).ok());
        all.filter(move |&revert| {
            let levels = self.selected_levels(revert);
            let targets: Vec<u32> =
                levels.iter().filter(|(_, level)| level % 2 == 1).map(|&(target, _)| target).collect();
            targets.iter().any(|&target| is_wanted(target)) && seen.insert(targets)
        })
    }

    /// The reverts whose marks are in the report of one. Choosing anew has the marks of those that it adds to, and a
    /// take-back has those of the steps that it cancels.
    pub(super) fn reported_by(self, revert: RunIx) -> Vec<RunIx> {
        let (history, mut is_anew, mut targets) = (self.history, false, FxHashSet::default());
        let chain = history.chain(history.opening(revert).chain);
        chain.each_effect(chain.numbers::<true>(), |_, effect| match effect {
            Effect::Settles(index) => is_anew |= *history.attributes[index as usize].0 == *KEPT_PASSAGES,
            Effect::Target(Link::While, target) if is_anew => _ = targets.insert(target),
            _ => {}
        });
        let is_added_to = |&it: &RunIx| self.selected_levels(it).iter().any(|(target, _)| targets.contains(target));
        if is_anew {
            return self.standing_reverts().filter(is_added_to).collect();
        }
        [revert].into_iter().chain(self.steps_lifted(revert)).collect()
    }

    /// All that standing reverts found, and then where undos were not exact.
    fn marking(self, past: Past<'v>) -> impl Iterator<Item = Findings<'v>> {
        let all = self.standing_reverts().map(|it| (it, true)).chain(self.undone_reverts().map(|it| (it, false)));
        all.take_while(|_| !is_spent()).filter_map(move |(revert, stands)| {
            let findings = self.findings(&past, revert).into_iter().find(|it| it.survey.scene.taken == stands)?;
            Some(if stands { findings } else { findings.left_by_undo() })
        })
    }
}

impl Findings<'_> {
    /// For edits that are back, only the places that someone made while they stood taken back.
    fn left_by_undo(mut self) -> Self {
        let (scene, history) = (&self.survey.scene, self.survey.scene.view.history);
        let saw_revert = |&op: &Op| {
            let mut targets = scene.scope.runs.keys().flat_map(|&run| &history.run(run).targets);
            targets.any(|&target| history.level_among(target, |write| scene.past.saw(op, write)) % 2 == 1)
        };
        // An entry names only each author's earliest edit, and of an inherited cover only the heir.
        let is_covered = |slots: &Slots| {
            let (view, slot) = (scene.view, slots.first());
            let covers =
                view.marks().of_kind(view.fragment(view.point_before(slot).at).marks(), slot.n, MarkKind::Cover);
            covers.filter(|&op| view.acts(MarkKind::Cover, op)).any(|op| saw_revert(&op))
        };
        self.kept.retain(|Named { mark, .. }| {
            mark.by.iter().any(saw_revert) || (mark.kind == KeptKind::NotRestored && mark.slots.iter().any(is_covered))
        });
        self.told = Vec::from_iter(self.kept.iter().flat_map(|it| it.mark.departing()));
        self.check.clear();
        self
    }

    /// For one of [`View::marking`].
    fn surveyed(self) -> Self {
        match self.source {
            Source::Survey(_) => self,
            Source::Shelf(_) if self.survey.scene.taken => self.afresh(),
            Source::Shelf(_) => self.afresh().left_by_undo(),
        }
    }

    /// Each mark's name, and who has settled it.
    fn names(&self) -> impl Iterator<Item = (&String, &Option<String>)> {
        let kept = self.kept.iter().map(|it| (&it.id, &it.settled_by));
        kept.chain(self.check.iter().map(|it| (&it.id, &it.settled_by)))
    }

    fn plan(&self, plan: &mut Plan, whole_spot: bool, earlier: &FxHashSet<String>) -> Result<(), Refusal> {
        let (survey, place) = (&self.survey, plan.places[0].clone());
        let entry = self.kept.iter().find(|it| it.id == place).map(|it| &it.mark);
        let removes_corrections = plan.action == Action::Remove && entry.is_some_and(|entry| entry.len.chars == 0);
        if whole_spot || removes_corrections {
            let kept: Vec<_> = self.kept.iter().filter(|it| !earlier.contains(&it.id)).collect();
            let spots =
                self.spots(&kept, &self.check.iter().filter(|it| !earlier.contains(&it.id)).collect::<Vec<_>>());
            plan.places =
                spots.into_iter().map(|spot| spot.ids).find(|ids| ids.contains(&place)).unwrap_or(vec![place.clone()]);
        }
        let moved = self.check.iter().find(|it| it.id == place && it.mark.moved && survey.scene.taken);
        if let Some(moved) = moved.filter(|_| plan.action == Action::Keep) {
            plan.decisions = survey.scene.keeping_moves(&moved.mark);
            return Ok(());
        }
        // Text that a move left out of place holds no corrections for `restore` to delete.
        if plan.action == Action::Leave || (plan.action == Action::Restore && moved.is_some()) {
            return Ok(());
        }
        let of_mark = || self.passage_at(&self.check.iter().find(|it| it.id == place)?.mark);
        let index = entry.map_or_else(of_mark, |entry| survey.passage_of(entry.part)).filter(|_| survey.scene.taken);
        let passage = &survey.passages[index.ok_or(Refusal::OnlyLeave)?];
        let (left, checked) = (self.left(), |it: Rewrite| if it.forms_word { Err(Refusal::FormsWord) } else { Ok(it) });
        plan.decisions = match plan.action {
            Action::Keep => {
                let keeping = self.keeping(passage);
                let supposal = Supposal::of(survey.scene.view, &survey.scene.scope, &keeping);
                let mending = checked(survey.mending(passage, &supposal))?;
                if survey.rehearse_keep(passage, &passage.reach, &supposal, &mending).is_some_and(|it| it.1.forms_word)
                {
                    return Err(Refusal::FormsWord);
                }
                let mends = survey.mends(passage, mending);
                keeping.into_iter().chain(mends).collect()
            }
            Action::Restore => {
                let rewrite = survey.restoring(passage, &survey.sides(passage), &|cell: &Cell| left.wrote(cell.slot));
                survey.writing(passage, &checked(rewrite)?, 0)
            }
            Action::Remove | Action::Leave => {
                let places: Vec<_> = self.kept.iter().filter(|it| plan.places.contains(&it.id)).collect();
                let rewrite = checked(self.removal(passage, &survey.sides(passage), &places, &left))?;
                if rewrite.is_empty() { Vec::new() } else { survey.writing(passage, &rewrite, 0) }
            }
        };
        Ok(())
    }

    /// The text of the places that someone has chosen to leave, as what a set has "written".
    pub fn left(&self) -> OpSet {
        let view = self.survey.scene.view;
        let left = self
            .kept
            .iter()
            .filter(|it| it.mark.len.chars > 0 && it.settled_by.is_some() && view.settler(&it.id).is_some());
        OpSet::of_slots(left.flat_map(|it| &it.mark.slots).copied())
    }

    /// Deletes what shows at some places. For one whose text is hidden, that is what others wrote in its stead.
    pub fn removal(&self, passage: &Traced, sides: &Sides, places: &[&Named<Entry>], left: &OpSet) -> Rewrite {
        let (survey, window, mut cursor) = (&self.survey, self.survey.window(passage), (usize::MAX, 0));
        let (mut shown, mut near) = (Vec::new(), Vec::new());
        for Named { mark, .. } in places {
            let cells = self.cells_of(mark, &mut cursor);
            if mark.len.chars > 0 {
                shown.push(cells);
                continue;
            }
            let is_new = |&index: &usize| {
                let cell = &window.cells[index];
                !cell.visible || (!cell.soft && survey.is_later(passage, cell.writer))
            };
            let start = (passage.reach.start..cells.start).rev().take_while(is_new).last().unwrap_or(cells.start);
            near.push(
                start..(cells.end..passage.reach.end).take_while(is_new).last().map_or(cells.end, |last| last + 1),
            );
        }
        let all =
            shown.iter().chain(&near).cloned().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or(0..0);
        let is_correction = |cell| {
            near.iter().any(|it| it.contains(&cell)) && !sides.spares(cell) && !left.wrote(window.cells[cell].slot)
        };
        survey.removing(passage, &all, &|cell| shown.iter().any(|it| it.contains(&cell)) || is_correction(cell))
    }

    /// What the settlement `keep` writes.
    pub fn keeping(&self, passage: &Traced) -> Vec<Decision> {
        self.releasing(passage).into_iter().chain(self.survey.keeping_passage(passage, &passage.edits)).collect()
    }

    /// Ends the standing choices about a passage.
    fn releasing(&self, passage: &Traced) -> Option<Decision> {
        let (survey, view) = (&self.survey, self.survey.scene.view);
        let (edits, target) = survey.edits_by_target(&passage.edits).into_iter().next()?;
        let is_about_it = |op: &Op| {
            chosen_edits(view.history, *op)
                .is_some_and(|(_, it)| overlaps(&edits.edits, &view.history.targets[it as usize].edits))
        };
        spend(view.history.choices(edits.run).len());
        let marking = survey.window(passage).cells[passage.reach.clone()].iter().flat_map(|cell| cell.ops(view));
        let named = view.history.choices(edits.run).iter().copied().filter(is_about_it);
        let mut standing: Vec<Op> = marking
            .filter(|&op| survey.scene.is_choice(op))
            .chain(named)
            .filter(|&op| view.standing(op) == Standing::InEffect)
            .collect();
        // A value that was written again twice would come back as its twin.
        let twins = |&op: &Op| Some(view.history.twins_of(op, chosen_edits(view.history, op)?.1));
        standing.extend(Vec::from_iter(standing.iter().filter_map(twins).flatten()));
        standing.extend(survey.dormant(passage, Link::Original));
        Decision::releasing(view, standing, target)
    }
}
