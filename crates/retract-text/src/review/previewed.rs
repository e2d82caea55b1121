//! What a reviewer's choices came to at the version that they saw. Later edits can join passages, widen them, or make a
//! whole sentence part of a correction, and the choices must not grow with that.

use super::choices::{Named, choice_for, overlaps};
use super::meter::affords;
use super::rewrite::Rewrite;
use super::scene::{Scene, without};
use super::survey::{Survey, Traced};
use super::window::Cell;
use crate::checkout::{OpSet, Standing, View, Watch};
use crate::local::{Op, Ops, Slots, Target};
use crate::{Choice, Document, Error, Version};

/// Stepping an operation out and in again costs this much.
const STEPPING_STEPS: usize = 20;

pub(super) struct Previewed {
    /// The edits of each passage that had a choice, in order.
    pub chosen: Named,
    /// All that the revert would have taken back.
    edits: Vec<Ops>,
    /// What the passages that went back to their originals took in, and what did not show around them then, as what a set has "written".
    reach: OpSet,
    hidden: OpSet,
}

impl Document {
    /// `None` if nothing has happened since a version.
    pub(super) fn previewed(
        &mut self,
        targets: &[Target],
        choices: (&Named, Choice),
        seen: &Version,
    ) -> Result<Option<Previewed>, Error> {
        let (since, cuts) = (self.operations_since(seen)?, self.cuts_at(seen)?);
        if cuts.is_empty() || !affords(STEPPING_STEPS * since as usize) {
            return Ok(None);
        }
        self.present.look_at(&self.history, cuts, &mut Watch::Nothing);
        let previewed = self.view().previewed(targets, choices);
        self.look_at_present();
        previewed.map(Some)
    }
}

impl View<'_> {
    fn previewed(self, targets: &[Target], (named, for_all): (&Named, Choice)) -> Result<Previewed, Error> {
        let (mut chosen, mut reach, mut hidden) = (Named::new(), Vec::<Slots>::new(), Vec::<Slots>::new());
        let scene = Scene::new(self, targets.to_vec(), Some(Standing::InEffect));
        let edits = scene.scope.named.ops.to_vec();
        Survey::each(scene, |_, _| !named.is_empty(), &mut |survey, passage, _| {
            let contested = !passage.rivals.is_empty();
            let Some(choice) = choice_for(named, &passage.edits, for_all, contested) else { return };
            // With nobody's corrections to delete, `original` is `exact`.
            let choice = if choice == Choice::Original && !contested { Choice::Exact } else { choice };
            chosen.extend(passage.edits.iter().map(|&ops| (ops, choice)));
            if choice == Choice::Original && !survey.windows.is_empty() {
                let slots = |cell: usize| Slots::from(survey.window(passage).cells[cell].slot);
                let rewrite = survey.restoring(passage, &survey.sides(passage), &|_| false);
                reach.extend(Slots::normalize(passage.reach.clone().map(slots)));
                let gone = passage.margin.clone().filter(|&cell| !rewrite.result.has(cell));
                hidden.extend(Slots::normalize(gone.map(slots)));
            }
        })?;
        chosen.sort_by_key(|&(ops, _)| ops);
        Ok(Previewed { chosen, edits, reach: OpSet::of_slots(reach), hidden: OpSet::of_slots(hidden) })
    }
}

impl Previewed {
    /// The parts of a present passage that had each choice.
    pub fn parts(&self, survey: &Survey, passage: &Traced) -> Vec<(Choice, Traced)> {
        let part = |choice: Choice| {
            let edits = passage.edits.iter().flat_map(|&ops| {
                let from = self.chosen.partition_point(|(it, _)| (it.chain, it.end) <= (ops.chain, ops.start));
                let met = self.chosen[from..].iter().take_while(move |(it, _)| it.overlap(ops) > 0);
                let own = met.filter(move |it| it.1 == choice).map(|it| it.0);
                own.map(move |it| Ops { start: it.start.max(ops.start), end: it.end.min(ops.end), ..ops })
            });
            let mut part = Traced { edits: Ops::normalize(edits), ..passage.clone() };
            if part.edits.is_empty() {
                return None;
            }
            // `original` also takes in what the run has since added to its passage, but no other passage.
            if choice == Choice::Original && !overlaps(&self.edits, &without(&passage.edits, &part.edits)) {
                part.edits = passage.edits.clone();
            } else if choice == Choice::Original && !survey.windows.is_empty() {
                let was_in = |&cell: &usize| self.reach.wrote(survey.window(passage).cells[cell].slot);
                part.reach = passage.reach.clone().find(was_in)?..passage.reach.clone().rfind(was_in)? + 1;
            }
            Some((choice, part))
        };
        [Choice::Exact, Choice::Keep, Choice::Original].into_iter().filter_map(part).collect()
    }

    /// The rewrite of `original`, which deletes nothing that the preview kept or that was written since.
    pub fn restoring(&self, survey: &Survey, passage: &Traced, is_unseen: &dyn Fn(Op) -> bool) -> Rewrite {
        let (cells, sides, mut kept) = (&survey.window(passage).cells, survey.sides(passage), OpSet::default());
        loop {
            let rewrite = survey.restoring(passage, &sides, &|cell| is_unseen(cell.writer) || kept.wrote(cell.slot));
            let is_others = |cell: &Cell| !cell.soft && !survey.touched(cell).is_some_and(|it| it.wrote);
            let is_excess = |cell: &&Cell| is_others(cell) && !self.hidden.wrote(cell.slot) && !kept.wrote(cell.slot);
            let spaces = rewrite.blanks.iter().filter(|&&cell| cells[cell].char == ' ');
            let excess = rewrite.hides.iter().chain(spaces).map(|&cell| &cells[cell]).filter(is_excess);
            let excess: Vec<Slots> = excess.map(|cell| cell.slot.into()).collect();
            if excess.is_empty() {
                return rewrite;
            }
            kept = OpSet::of_slots(kept.written.into_iter().chain(excess));
        }
    }
}
