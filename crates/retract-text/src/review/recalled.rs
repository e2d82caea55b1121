//! Takes a revert's findings from the [shelf](super::shelf), and puts them there. Breaks at a distance can come from an
//! edit anywhere, so those are looked for each time.

use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::check::Mark;
use super::ground::Ground;
use super::kept::Entry;
use super::meter::is_spent;
use super::report::{Findings, Named};
use super::scene::Scene;
use super::shelf::Kept;
use crate::local::{Op, Slots};
use crate::{Size, Spot};

/// About what a mark and a spot take.
const MARK_BYTES: usize = 200;
const SPOT_BYTES: usize = 600;

/// What a survey finds among the edits' own lines.
#[derive(Clone, Default)]
pub(super) struct Nearby {
    /// Each is settled only by whoever decided it without a settlement.
    pub kept: Vec<Named<Entry>>,
    pub check: Vec<Mark>,
    /// [`super::survey::Survey::cut_sentences`].
    pub cut: Vec<Vec<char>>,
    /// [`Scene::trimmed`].
    pub trimmed: Option<bool>,
}

/// The same, with the spots that were last made of it.
#[derive(Clone)]
pub(super) struct Remembered {
    pub nearby: Nearby,
    gathered: Gathered,
    spots: Vec<Spot>,
    pub bytes: usize,
}

/// What spots are made of: the names of some marks, and the text at the places that have been left as they are.
type Gathered = (Vec<String>, Vec<Slots>);

/// Where some findings come from.
pub(super) enum Source {
    /// With what may be kept of it.
    Survey(Option<Nearby>),
    /// Their survey is empty.
    Shelf(Kept<Remembered>),
}

impl Remembered {
    fn new(nearby: Nearby, gathered: Gathered, spots: Vec<Spot>) -> Self {
        let texts = |spot: &Spot| {
            let quoted = spot.passage.iter().flat_map(|it| [&it.original, &it.written, &it.present]);
            quoted.chain(spot.outcomes.iter().map(|it| &it.text)).map(String::len).sum::<usize>() + spot.text.len()
        };
        let marks = MARK_BYTES * (1 + nearby.kept.len() + nearby.check.len() + nearby.cut.len());
        let bytes = marks + spots.iter().map(|spot| SPOT_BYTES + texts(spot)).sum::<usize>();
        Self { nearby, gathered, spots, bytes }
    }

    fn shift(&mut self, by: Size) {
        let Nearby { kept, check, .. } = &mut self.nearby;
        let marks = kept.iter_mut().map(|it| &mut it.mark.at).chain(check.iter_mut().map(|it| &mut it.at));
        marks.for_each(|at| *at = *at + by);
        for Spot { at, passage, .. } in &mut self.spots {
            let quoted = passage.iter_mut().flat_map(|it| it.own.iter_mut().map(|own| &mut own.0).chain([&mut it.at]));
            quoted.chain([at]).for_each(|at| *at = *at + by);
        }
    }
}

impl Scene<'_> {
    /// What was found here before, as it lies now, unless someone has come near.
    pub(super) fn recall(&self, is_preview: bool) -> Option<Kept<Remembered>> {
        let from = |is_preview: bool, step: Option<Op>| {
            let (ground, mut remembered) = self.view.shelf().findings(&self.targets, is_preview)?;
            let (ground, by) = ground.carried(self.view, step)?;
            if by != Size::default() {
                Arc::make_mut(&mut remembered).shift(by);
            }
            Some((ground, remembered))
        };
        from(is_preview, None).or_else(|| from(true, Some(self.only_step().filter(|_| !is_preview)?)))
    }

    /// The revert of these edits, if nothing else was ever decided about their runs. They then stand as its preview supposed.
    fn only_step(&self) -> Option<Op> {
        let (history, &[step]) = (self.view.history, &self.deciders[..]) else { return None };
        let is_first = |target| {
            let Some(index) = history.find_target(target) else { return false };
            let uses = history.uses(index);
            history.run(target.run).targets == [index] && uses.levels.len() == 1 && uses.links.is_empty()
        };
        let turned = history.targets_of(history.chain(step.chain).run).count();
        (self.taken && turned == self.targets.len() && self.targets.iter().all(is_first)).then_some(step)
    }
}

impl Findings<'_> {
    /// The spots in passages for some of its marks, which `gather` makes from a survey.
    pub(super) fn gathered(
        &self,
        kept: &[&Named<Entry>],
        check: &[&Named<Mark>],
        gather: impl Fn(&Self, &[&Named<Entry>], &[&Named<Mark>]) -> Vec<Spot>,
    ) -> Vec<Spot> {
        let (scene, ids) = (&self.survey.scene, kept.iter().map(|it| &it.id).chain(check.iter().map(|it| &it.id)));
        let gathered = (ids.cloned().collect(), self.left().written.into_vec());
        let (ground, remembered) = match &self.source {
            Source::Shelf((ground, remembered)) if remembered.gathered == gathered => {
                (Some(ground.clone()), remembered.clone())
            }
            Source::Shelf(_) => {
                let mut fresh = self.afresh();
                let own = FxHashSet::from_iter(self.kept.iter().map(|it| &it.id));
                fresh.kept.retain(|it| own.contains(&it.id));
                return fresh.gathered(&like(kept, &fresh.kept), &like(check, &fresh.check), gather);
            }
            Source::Survey(None) => return gather(self, kept, check),
            Source::Survey(Some(nearby)) => {
                let remembered = Remembered::new(nearby.clone(), gathered, gather(self, kept, check));
                (Ground::of(scene.view, &scene.targets, scene.began, scene.past.read()), remembered.into())
            }
        };
        let spots = remembered.spots.iter().map(|spot| Spot { revert: self.revert, ..spot.clone() }).collect();
        if let Some(ground) = ground.filter(|_| !is_spent()) {
            scene.view.shelf().keep_findings(&scene.targets, self.revert.is_none(), (ground, remembered));
        }
        spots
    }
}

/// Those among `all` that have the names of `some`, which are in the same order.
fn like<'a, T>(some: &[&Named<T>], all: &'a [Named<T>]) -> Vec<&'a Named<T>> {
    let mut all = all.iter();
    some.iter().filter_map(|one| all.find(|it| it.id == one.id)).collect()
}
