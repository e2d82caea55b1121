//! The marks that stay on the page for everyone, until someone settles them.

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::check::Mark;
use super::distance::HORIZON;
use super::findings::{Filter, Findings};
use super::memo::Memo;
use super::meter::is_spent;
use super::reader::Reader;
use super::report::Subject;
use super::unwritten::{Sieve, WordSearch};
use crate::Refusal;
use crate::checkout::View;
use crate::local::{Effect, Link, Ops, RunIx, Slots, Target};
use crate::{Document, Error, Report, RunId, Spot};

/// Reading this many characters or operations takes a few milliseconds.
const HEAVY: u32 = 200_000;
/// Later edits are only sifted, which takes less.
const SIFTED_PER_READ: u32 = 2;

/// The place that a settlement names if it decides kept passages anew. They have no mark.
pub(crate) const KEPT_PASSAGES: &str = "kept";

/// What is to be settled.
#[derive(Default)]
pub(crate) struct OpenPlace {
    pub ids: Vec<String>,
    /// Those of its passage, or the moves that left it out of place. With none, it can only be left.
    pub edits: SmallVec<[Ops; 1]>,
    /// Those of its revert.
    pub targets: Vec<Target>,
    /// Its kept or stranded text, hidden or not, and that of the revert's places which someone has left.
    pub words: Vec<Slots>,
    pub left: Vec<Slots>,
}

impl Document {
    /// The unsettled marks of all reverts and undos, and what concurrent edits and moves came to unasked. Costs those
    /// reports, and a pass over the text.
    pub fn places(&self) -> Report {
        let (memo, racing) = (Memo::new(self.view()), self.view().racing_runs());
        memo.places(Sieve::new(&memo, Some(&racing)).marks(0..self.size().chars))
    }

    /// The same after a search, which has made that pass.
    pub fn places_after(&mut self, search: WordSearch) -> Result<Report, Error> {
        let merged = self.finish_search(search)?;
        Ok(Memo::new(self.view()).places(merged))
    }

    /// The one among the spots of [`Self::places`] that holds a place, without the pass.
    pub fn spot(&self, place: &str) -> Option<Spot> {
        let memo = Memo::new(self.view());
        memo.places(memo.merged_at(place)).spots.into_iter().find(|spot| spot.ids.iter().any(|id| id == place))
    }

    /// Whether the reports of the reverts and undos could take more than a few milliseconds.
    pub fn has_heavy_places(&self) -> bool {
        const FEW_REVERTS: usize = 256;
        let view = self.view();
        self.history.revert_runs.len() > FEW_REVERTS
            || view.first_reverts().map(|revert| view.weight(revert)).sum::<u64>() > HEAVY.into()
    }

    /// The same for the passages of a run, or the report of a revert.
    pub fn is_heavy(&self, run: RunId) -> bool {
        self.history.find_run(run).is_ok_and(|run| self.view().weight(run) > HEAVY.into())
    }
}

impl<'v> Memo<'v> {
    fn places(&'v self, merged: Vec<Mark>) -> Report {
        self.report(self.view.all_subjects(), self.loose_marks(merged), false)
    }

    /// The marks that belong to no revert.
    fn loose_marks(&self, merged: Vec<Mark>) -> Vec<Mark> {
        let view = self.view;
        [merged, view.crossed_moves(self), view.stranded_by_moves(self), view.unauthorized(self), view.repeated(self)]
            .into_iter()
            .flatten()
            .collect()
    }

    /// The marks of formed words that could have a name, which holds the anchor of their start.
    fn merged_at(&self, place: &str) -> Vec<Mark> {
        let anchor = place.split_once('-').and_then(|(_, rest)| rest.rsplit_once('-')?.0.parse().ok());
        let at = anchor.and_then(|anchor| self.view.offset_of_anchor(&anchor));
        at.map_or_else(Vec::new, |at| Sieve::new(self, None).marks(at.chars..at.chars + 1))
    }
}

impl View<'_> {
    /// A place that is not settled, or with `whole_spot` all that are decided with it.
    pub(crate) fn open_place(self, place: &str, whole_spot: bool) -> Result<OpenPlace, Refusal> {
        self.settler(place).map_or(Ok(()), |author| Err(Refusal::Settled(author)))?;
        let (memo, mut filter, mut refusal) = (Memo::new(self), Filter::new(true), Refusal::NoSuchPlace);
        for Subject { targets, taken, .. } in self.all_subjects().take_while(|_| !is_spent()) {
            let Findings { kept, spots, left, .. } =
                Reader::after_review(&memo, targets.clone(), taken).findings(&mut filter);
            let entry = kept.iter().find(|it| it.id == place);
            if let Some(open) = spots.into_iter().find(|it| it.spot.ids.iter().any(|id| id == place)) {
                let mut words = open.words.unwrap_or_default();
                let own = FxHashSet::from_iter(entry.iter().flat_map(|it| &it.mark.slots));
                words.retain(|slots| whole_spot || own.contains(slots));
                let ids = if whole_spot { open.spot.ids } else { vec![place.to_owned()] };
                let edits = if taken { open.edits[..].into() } else { SmallVec::new() };
                return Ok(OpenPlace { ids, edits, targets, words, left });
            }
            refusal = entry.and_then(|it| it.settled_by.clone()).map_or(refusal, Refusal::Settled);
            // What one revert counts as decided may be open for another.
            kept.iter().filter(|it| it.settled_by.is_some()).for_each(|it| _ = filter.seen.remove(&it.id));
        }
        let loose = self.name_marks(memo.loose_marks(memo.merged_at(place)), &mut filter);
        let found = loose.into_iter().find(|it| it.id == place).ok_or(refusal)?;
        Ok(OpenPlace { ids: vec![found.id], ..OpenPlace::default() })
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

    /// Edits that were brought back and taken again by another revert are left to that one, since a settlement lasts only
    /// while the targets of its place stand taken back.
    fn all_subjects(self) -> impl Iterator<Item = Subject> {
        self.first_reverts().flat_map(move |revert| self.subjects(revert)).filter_map(move |mut subject| {
            subject.targets.retain(|target| !subject.taken || !self.is_raised(target));
            (!subject.targets.is_empty()).then_some(subject)
        })
    }

    /// The reverts, standing or not, oldest first. Of those with the same targets, only the first.
    fn first_reverts(self) -> impl Iterator<Item = RunIx> {
        let (history, mut seen) = (self.history, FxHashSet::default());
        let all = history.revert_runs.iter().filter_map(move |&(_, revert)| history.find_run(revert).ok());
        all.filter(move |&revert| {
            let odd = self.selected_levels(revert).into_iter().filter(|(_, level)| level % 2 == 1);
            let targets = Vec::from_iter(odd.map(|(target, _)| target));
            !targets.is_empty() && seen.insert(targets)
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
            return self.first_reverts().filter(is_added_to).collect();
        }
        [revert].into_iter().chain(self.steps_lifted(revert)).collect()
    }
}
