//! A run as a few readable passages of whole words, each of which can be taken back alone.

use super::choices::overlaps;
use super::lens::{Supposal, When};
use super::rewrite::Rewrite;
use super::scene::Scene;
use super::survey::{Survey, Traced};
use super::window::{Cells, whole_values};
use crate::checkout::{OpSet, Standing, View};
use crate::local::{Effect, Operation, Target};
use crate::{Document, Error, Passage, Readings, RunId, Size};

impl Document {
    /// A run as readable passages, in document order.
    pub fn redline(&self, run: RunId) -> Result<Vec<Passage>, Error> {
        let matters = |it: &Passage| {
            // It reads as it did, but has deleted what others wrote in between.
            let hides_others = it.readings.as_ref().is_some_and(|readings| readings.exact != it.present);
            it.original != it.written || it.moved_from.is_some() || hides_others || self.may_look_otherwise(it)
        };
        Ok(self.passages(run)?.into_iter().filter(matters).collect())
    }

    /// The redline, and also the passages that the run rewrote as they were. Others may have overwritten those too.
    pub fn passages(&self, run: RunId) -> Result<Vec<Passage>, Error> {
        Ok(self.with_acceptors(self.passages_of(Target::whole(self.find_edit_run(run)?))?))
    }

    pub(crate) fn passages_of(&self, whole: Target) -> Result<Vec<Passage>, Error> {
        let view = self.view();
        let mut moves: Vec<_> =
            self.history.target_ops(&whole).into_iter().flat_map(|ops| view.moves_of(ops)).collect();
        moves.sort_by(|a, b| self.history.by_age(&a.op, &b.op));
        let (mut passages, mut edits) = (Vec::new(), Vec::new());
        Survey::each(Scene::new(view, vec![whole], None), |_, _| true, &mut |survey, traced, skimmed| {
            passages.push(skimmed.unwrap_or_else(|| survey.with_readings(traced, &Repaired::default())));
            edits.push(traced.edits.clone());
        })?;
        Ok(view.with_moves(passages.into_iter().zip(edits.iter().map(|it| &it[..])).collect(), moves))
    }
}

impl View<'_> {
    /// The contested passages that a revert of some targets would take back. It writes some `repairs`.
    pub(crate) fn contested(self, targets: &[Target], repairs: &[Operation]) -> Vec<Passage> {
        let (scene, repaired) = (Scene::new(self, targets.to_vec(), Some(Standing::InEffect)), Repaired::by(repairs));
        let mut contested = Vec::new();
        // What has no readings leaves nothing to choose between.
        _ = Survey::each(scene, |_, _| false, &mut |survey, traced, skimmed| {
            let is_listed = !traced.rivals.is_empty() && skimmed.is_none();
            contested.extend(is_listed.then(|| survey.with_readings(traced, &repaired)));
        });
        contested
    }
}

/// The slots that some repairs hide, show, and put a soft space after.
#[derive(Default)]
struct Repaired {
    hidden: OpSet,
    shown: OpSet,
    spaced: OpSet,
}

impl Repaired {
    fn by(repairs: &[Operation]) -> Self {
        let effects = || repairs.iter().flat_map(|repair| &repair.effects);
        Self {
            hidden: OpSet::of_slots(
                effects().filter_map(|it| if let Effect::Cover(slots) = *it { Some(slots) } else { None }),
            ),
            shown: OpSet::of_slots(
                effects().filter_map(|it| if let Effect::Keep(slots) = *it { Some(slots) } else { None }),
            ),
            spaced: OpSet::of_slots(repairs.iter().filter_map(|repair| Some(repair.origins.left?.into()))),
        }
    }
}

impl Survey<'_> {
    pub fn passage(&self, traced: &Traced) -> Passage {
        self.describe(traced, self.name(traced), &traced.core, &traced.reach)
    }

    /// A passage's ID, and whether all its edits stand taken back.
    pub fn name(&self, traced: &Traced) -> (String, bool) {
        let view = self.scene.view;
        let mut standings = traced.edits.iter().flat_map(|&ops| view.standings_of(ops));
        (view.history.passage_id(&traced.edits), standings.all(|(standing, _)| standing != Standing::InEffect))
    }

    /// The part of a long passage at some cells, with a few words on each side.
    pub fn excerpt(&self, traced: &Traced, id: String, cells: &Cells) -> Passage {
        const CONTEXT: usize = 60;
        let window = self.window(traced);
        let wider = |by: usize| cells.start.saturating_sub(by)..(cells.end + by).min(window.cells.len());
        let [before, after] = self.ends(traced, &wider(2 * CONTEXT));
        let cells = whole_values(wider(CONTEXT), &[&before, &after]);
        self.describe(traced, (id, self.scene.taken), &cells, &cells)
    }

    fn describe(&self, traced: &Traced, (id, reverted): (String, bool), core: &Cells, reach: &Cells) -> Passage {
        let window = self.window(traced);
        let [original, written] = self.ends(traced, core).map(|reading| reading.chars.into_iter().collect());
        let (present, (at, len)) = (window.read(reach, &self.scene.lens(When::Now)).spell(reach), window.extent(reach));
        let mut own: Vec<(Size, Size)> = Vec::new();
        for cell in window.cells[reach.clone()].iter().filter(|cell| cell.visible) {
            match own.last_mut() {
                _ if !self.touched(cell).is_some_and(|it| it.wrote) => {}
                Some((at, len)) if *at + *len == cell.at => *len = cell.end() - *at,
                _ => own.push((cell.at, cell.end() - cell.at)),
            }
        }
        let contested = !traced.rivals.is_empty();
        Passage {
            id,
            at,
            len,
            original,
            written,
            present,
            reverted,
            own,
            contested,
            readings: None,
            moved_from: None,
            accepted_by: None,
            accepted_part: None,
        }
    }

    fn with_readings(&self, traced: &Traced, repaired: &Repaired) -> Passage {
        let passage = self.passage(traced);
        if !passage.contested || passage.reverted {
            return passage;
        }
        let (sides, window) = (self.sides(traced), self.window(traced));
        let (mut rewrite, now) = (self.restoring(traced, &sides, &|_| false), self.scene.lens(When::Now));
        let among =
            |slots: &OpSet| traced.margin.clone().filter(|&cell| slots.wrote(window.cells[cell].slot)).collect();
        let [hides, shows, spaced]: [Vec<usize>; 3] = [&repaired.hidden, &repaired.shown, &repaired.spaced].map(among);
        rewrite.result.leave_out(|cell| window.cells[cell].soft && hides.contains(&cell));
        let without = self.scene.lens(When::Without(&self.scene.scope));
        let exact = match (Rewrite { hides, shows, ..Rewrite::default() }) {
            repair if repair.is_empty() => Rewrite::to(sides.without),
            repair => repair.over(window, &traced.margin, &without),
        };
        let [exact, rewrite] = [exact, rewrite].map(|it| it.with_spaces(window, spaced.iter().copied()));
        let rewrite = if rewrite.forms_word { &exact } else { &rewrite };
        let readings = [&window.read(&traced.margin, &now), &exact.result, &rewrite.result];
        // An edit also keeps hidden what has since come back inside it.
        let is_alone = self.windows[traced.window].1.len() == 1;
        let is_own = |cell: usize| {
            is_alone || window.cells[cell].ops(self.scene.view).any(|op| overlaps(&traced.edits, &[op.into()]))
        };
        let cells = exact.with_changes(readings[0], traced.reach.clone(), is_own);
        let is_rewritten =
            |cell: usize| [&rewrite.hides, &rewrite.shows].iter().any(|it| it.binary_search(&cell).is_ok());
        let counts = |cell: usize| is_rewritten(cell) || (is_alone && window.cells[cell].char.is_whitespace());
        let cells = rewrite.with_changes(readings[0], cells, counts);
        let cells = rewrite.blanks.iter().fold(cells, |cells, &it| cells.start.min(it)..cells.end.max(it + 1));
        let cells = window.with_changing_spaces(cells, &traced.margin, &readings);
        let passage = self.describe(traced, (passage.id, false), &traced.core, &cells);
        let kept = Supposal::of(self.scene.view, &self.scene.scope, &self.keeping_passage(traced, &traced.edits));
        let spell = |it: &Rewrite| self.rehearse(traced, &cells, None, it).unwrap_or_else(|| it.spell(&cells));
        let (view, edits) = (self.scene.view, traced.edits.to_vec());
        let readings = Readings {
            kept: view.history.by_run(edits, false).into_iter().any(|edits| !view.sparers(&edits).is_empty()),
            exact: spell(&exact),
            keep: self
                .rehearse(traced, &cells, Some(&kept), &Rewrite::default())
                .unwrap_or_else(|| passage.present.clone()),
            original: spell(rewrite),
            by: self.scene.view.authors(traced.rivals.iter().copied()),
            removes: self.removals(traced, rewrite),
        };
        Passage { readings: Some(readings), ..passage }
    }

    /// The words that a rewrite deletes, each after its author. Before a revert, the run's own go anyway and are left out.
    pub fn removals(&self, traced: &Traced, rewrite: &Rewrite) -> Vec<(String, String)> {
        let (cells, mut removes) = (&self.window(traced).cells, Vec::<(String, String)>::new());
        let (mut last, taken) = (None, self.scene.taken);
        for cell in rewrite.hides.iter().map(|&cell| &cells[cell]) {
            let author = self.scene.view.author(cell.writer);
            let goes_anyway = if taken { !cell.visible } else { self.touched(cell).is_some_and(|it| it.wrote) };
            match removes.last_mut() {
                _ if cell.soft || goes_anyway => continue,
                Some((known, text)) if known == author && last == Some(cell.at) => text.push(cell.char),
                _ => removes.push((author.to_owned(), cell.char.into())),
            }
            last = Some(cell.end());
        }
        removes
    }
}
