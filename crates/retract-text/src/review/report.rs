//! What a revert or an undo left alone. Nothing is frozen: a report is a function of the changes held.

use super::blame::Blame;
use super::{Touched, stranded};
use crate::checkout::{MarkKind, OpSet, Standing, Stretch, View};
use crate::local::{Op, Target};
use crate::{Document, Error, Kept, KeptKind, RunId};

struct Entry {
    kind: KeptKind,
    stretch: Stretch,
    by: Vec<Op>,
}

/// No character is in two entries. This set has "written" those that are in one.
fn listed_in(entries: &[Entry]) -> OpSet {
    OpSet::of_slots(entries.iter().map(|entry| entry.stretch.slots))
}

impl Document {
    /// What a revert leaves alone as things stand now. An undo's report is that of the revert it undoes.
    pub fn report(&self, revert: RunId) -> Result<Vec<Kept>, Error> {
        let view = self.view();
        let levels = view.selected_levels(view.find_revert(revert)?);
        Ok(view.kept(
            levels.iter().map(|&(target, _)| (&self.history.targets[target as usize], view.level(target) % 2 == 1)),
        ))
    }
}

impl View<'_> {
    /// The report for some targets, each of which is taken back or brought back.
    pub(crate) fn kept<'a>(&self, targets: impl Iterator<Item = (&'a Target, bool)> + Clone) -> Vec<Kept> {
        let (mut entries, mut stranded, mut blame) = (Vec::<Entry>::new(), Vec::new(), Blame::new(*self));
        for reverted in [true, false] {
            let chosen = targets.clone().filter(|target| target.1 == reverted).map(|target| target.0);
            let scope = self.scope(chosen.clone());
            let touched = self.touched(&scope);
            // Where one run's edits stand taken back and another's do not, both can have touched the same text.
            let listed = listed_in(&entries);
            let unlisted = |&Touched { stretch, deleted, .. }: &Touched| {
                listed.others(stretch.slots).map(move |slots| (Stretch { slots, ..stretch }, deleted))
            };
            let departures = touched.iter().flat_map(unlisted);
            entries.extend(
                departures.filter_map(|(one, deleted)| self.departure(one, deleted, &scope, reverted, &mut blame)),
            );
            // Text that its own writer withdrew still shows where someone else kept it meanwhile.
            let withdrawn = self.ops_if(chosen.clone(), |standing| reverted && standing == Standing::Withdrawn);
            let kept = self.stretches_of(withdrawn.written.to_vec(), &withdrawn).filter(|stretch| stretch.visible);
            entries.extend(kept.filter_map(|one| self.departure(one, false, &scope, true, &mut blame)));
            stranded.extend(stranded::enclosed(self, &scope, &touched, reverted));
            stranded.extend(if withdrawn.ops.is_empty() {
                stranded::made_up(self, &scope, &touched, reverted)
            } else {
                // Others may have typed into that text too, before they learnt that it was withdrawn.
                let all = self.ops_if(chosen, |_| true);
                stranded::made_up(self, &all, &self.touched(&all), reverted)
            });
        }
        let listed = listed_in(&entries);
        entries.extend(self.stretches_of(stranded, &listed).filter(|stretch| !stretch.written).map(|stretch| Entry {
            kind: KeptKind::Stranded,
            stretch,
            by: [stretch.slots.first(), stretch.slots.last()].map(|slot| self.history.writer(slot)).into(),
        }));
        entries.sort_by_cached_key(|entry| (self.tree.order(entry.stretch.at), entry.stretch.slots.start, entry.kind));
        let (mut report, mut end) = (Vec::<(Kept, Vec<Op>)>::new(), 0);
        for Entry { kind, stretch, by } in entries {
            let at = self.offset_of_stretch(&stretch);
            if !report.last().is_some_and(|(last, _)| last.kind == kind && end == at.chars) {
                let id = format!("{}-{}", self.history.run_of(stretch.slots.chain).id, stretch.slots.start);
                report.push((Kept { id, kind, text: String::new(), at, by: Vec::new() }, Vec::new()));
            }
            let (kept, responsible) = report.last_mut().expect("there is one now");
            self.history.spell(stretch.slots, &mut kept.text);
            responsible.extend(by);
            end = at.chars + self.shown_size(&stretch).chars;
        }
        report.into_iter().map(|(kept, responsible)| Kept { by: blame.authors(responsible), ..kept }).collect()
    }

    /// How a stretch departs from the plain inverse of the edits, if it does.
    fn departure(
        &self,
        stretch: Stretch,
        deleted: bool,
        scope: &OpSet,
        reverted: bool,
        blame: &mut Blame,
    ) -> Option<Entry> {
        // What the edits wrote and deleted themselves should show neither with them nor without them.
        let should_show = stretch.written != deleted && deleted == reverted;
        let as_it_should = if stretch.visible { should_show } else { stretch.written == deleted };
        if as_it_should {
            return None;
        }
        let mut by = Vec::new();
        for slot in [stretch.slots.first(), stretch.slots.last()] {
            let acting = |kind| self.marks.of_kind(stretch.marks, slot.n, kind).filter(move |&op| self.acts(kind, op));
            if stretch.visible {
                by.extend(acting(MarkKind::Keep));
                let deleters =
                    self.marks.of_kind(stretch.marks, slot.n, MarkKind::Delete).filter(|&op| scope.holds(op));
                deleters.filter(|_| !reverted).for_each(|op| by.extend(blame.holders(op)));
                continue;
            }
            by.extend(acting(MarkKind::Delete).filter(|&op| !scope.holds(op)));
            if should_show {
                acting(MarkKind::Cover).for_each(|op| by.push(blame.upholder(op)));
                if stretch.writer != Standing::InEffect {
                    by.extend(blame.holders(self.history.writer(slot)));
                }
            }
        }
        let kind = match (should_show, stretch.visible) {
            (true, _) => KeptKind::NotRestored,
            (false, true) => KeptKind::NotRemoved,
            (false, false) if by.is_empty() => return None,
            (false, false) => KeptKind::AlreadyRemoved,
        };
        Some(Entry { kind, stretch, by })
    }
}
