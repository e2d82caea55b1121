//! The reviewer's choices, and settling. Each is a list of marks that act as it says, while its revert stands.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::edits::{Atom, Edit, Word, overlap};
use crate::holds::Force;
use crate::levels::Review;
use crate::sites::Site;
use crate::view::{Standing, View};
use crate::{ChangeId, History, Mark, OpId, Target, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Exact,
    Keep,
    Original,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Keep,
    /// As the choice `original`.
    Restore,
    /// Deletes the stranded words.
    Remove,
}

#[derive(Clone)]
pub(crate) struct Chosen {
    /// The revert or undo whose passage this is, if that is another change.
    under: Option<ChangeId>,
    pub(crate) ops: BTreeSet<OpId>,
    action: Action,
    marks: Vec<(Mark, bool)>,
}

impl History {
    /// Takes a target back. `choose` is asked about each contested passage, which is named by its steps.
    pub fn revert(
        &mut self,
        base: &mut Version,
        target: Target,
        choose: impl Fn(&BTreeSet<OpId>) -> Choice,
    ) -> ChangeId {
        let (before, mut chosen) = (self.view(base), Vec::new());
        for site in self.contested(&before, &target) {
            let ops = site.ops().collect();
            let (action, marks) = match choose(&ops) {
                Choice::Exact => continue,
                Choice::Keep => (Action::Keep, as_in(&before, &site)),
                Choice::Original => (Action::Restore, self.original(&before, &site, false)),
            };
            chosen.push(Chosen { under: None, ops, action, marks });
        }
        let change = self.flip(base, target, true);
        self.changes[change].review.as_mut().expect("it is a revert").chosen = chosen;
        change
    }

    /// Settles the passage of a revert's or an undo's report that holds a step.
    pub fn settle(&mut self, base: &mut Version, review: ChangeId, op: OpId, action: Action) -> ChangeId {
        let (now, (target, level)) = (self.view(base), &self.review(review).levels[0]);
        let sites = self.sites_of(&now, target);
        let site = sites.iter().find(|site| site.ops().any(|it| it == op)).expect("the step is in a passage");
        let marks = match action {
            Action::Keep => {
                let mut out = self.targets_out(base);
                out.retain(|it| it != target);
                out.extend((level % 2 == 0).then(|| target.clone()));
                as_in(&self.suppose(base, &out, None), site)
            }
            Action::Restore => self.original(&now, site, level % 2 == 0),
            Action::Remove => {
                let stranded = self.stranded(&now, site, level % 2 == 1);
                let is_stranded =
                    |atom: &&Atom| atom.old.is_empty() && atom.marks.iter().all(|it| stranded.contains(&it.1));
                let later = now.edits.iter().filter(|edit| self.is_later(edit, site));
                self.turn_off(&now, later.flat_map(|edit| edit.changes()).filter(is_stranded).collect(), site)
            }
        };
        let chosen = vec![Chosen { under: Some(review), ops: site.ops().collect(), action, marks }];
        self.add_change(base, Some(Review { levels: Vec::new(), root: None, chosen }))
    }

    /// The passages of a target that someone else has since edited inside, or against.
    pub(crate) fn contested(&self, view: &View, target: &Target) -> Vec<Site> {
        let mut sites = self.sites_of(view, target);
        sites.retain(|site| {
            if site.atoms().next().is_none() {
                return false;
            }
            let reach = self.reach(view, site);
            let later = view.edits.iter().filter(|edit| self.is_later(edit, site));
            later.flat_map(|edit| edit.changes()).any(|it| it.acts(view) && overlap(&it.span(&view.order), &reach))
        });
        sites
    }

    pub fn is_contested(&self, view: &View, target: &Target) -> bool {
        !self.contested(view, target).is_empty()
    }

    /// Whether an edit is another run's, and the site was begun without it.
    pub(crate) fn is_later(&self, edit: &Edit, site: &Site) -> bool {
        edit.run != site.run() && !site.ops().all(|op| self.saw(op, edit.last()))
    }

    /// A site, and all against it up to the nearest older text that shows.
    fn reach(&self, view: &View, site: &Site) -> RangeInclusive<usize> {
        let (span, slots) = (site.span(&view.order), &view.order.slots);
        let is_older = |&at: &usize| {
            let writer = self.slots[slots[at]].writer;
            view.shows(slots[at]) && (self.ops[writer].run == site.run() || site.ops().all(|op| self.saw(op, writer)))
        };
        let start = (0..*span.start()).rfind(is_older).map_or(0, |at| at + 1);
        start..=(span.end() + 1..slots.len()).find(is_older).map_or(usize::MAX, |at| at - 1)
    }

    /// The site acts as its level says, and the corrections in it or against it do not. Whole sentences are none.
    /// Of a deletion, only what lies in the site is one.
    fn original(&self, view: &View, site: &Site, acts: bool) -> Vec<(Mark, bool)> {
        let (span, reach) = (site.span(&view.order), self.reach(view, site));
        let mut corrections = Vec::new();
        for edit in view.edits.iter().filter(|edit| self.is_later(edit, site)) {
            let text: Vec<char> = edit.side(true).flat_map(|word| word.text.chars()).collect();
            let is_rewording = edit.has_values(true) && !retract_prose::holds_sentence(&text);
            let is_rewording = is_rewording && !edit.side(false).any(Word::is_stop)
                || !edit.has_values(true) && !edit.has_values(false);
            corrections.extend(edit.changes().filter(|atom| match atom.span(&view.order) {
                at if is_rewording => overlap(&at, &reach),
                at => overlap(&at, &span) && (atom.new.is_empty() || !retract_prose::holds_sentence(&text)),
            }));
        }
        corrections.extend(site.atoms().map(|it| it.1));
        let marks = self.turn_off(view, corrections, site).into_iter();
        marks.map(|(mark, _)| (mark, acts && site.ops().any(|op| op == mark.0))).collect()
    }

    /// The marks of some atoms, and of the later ones that overlap them, so that no scrap of a word is left.
    fn turn_off<'a>(&self, view: &'a View, mut atoms: Vec<&'a Atom>, site: &Site) -> Vec<(Mark, bool)> {
        let later = view.edits.iter().filter(|edit| self.is_later(edit, site) || edit.run == site.run());
        let mut others: Vec<&Atom> = later.flat_map(|edit| edit.changes()).filter(|it| !it.new.is_empty()).collect();
        let mut marks = Vec::new();
        while let Some(atom) = atoms.pop() {
            marks.extend(atom.marks.iter().map(|&mark| (mark, false)));
            let is_built_on = |it: &mut &Atom| {
                overlap(&it.span(&view.order), &atom.span(&view.order)) && !self.saw(atom.marks[0].0, it.marks[0].0)
            };
            atoms.extend(others.extract_if(.., is_built_on));
        }
        marks
    }

    /// The choices that count, newest first.
    pub(crate) fn standing_choices<'a>(&'a self, version: &'a Version) -> Vec<(ChangeId, &'a Chosen)> {
        let mut all: Vec<_> =
            self.reviews(version).flat_map(|(id, it)| it.chosen.iter().map(move |it| (id, it))).collect();
        all.retain(|&(id, it)| {
            self.stands(version, it.under.unwrap_or(id)) && !self.is_out(version, &Target::Review(id))
        });
        all.sort_by_key(|&(id, _)| std::cmp::Reverse((self.changes[id].time, id)));
        // Of reviews that raced, `keep` beats `exact`, which beats `original`.
        let raced = |a: ChangeId, b: ChangeId| a != b && !self.changes[a].base.has(b) && !self.changes[b].base.has(a);
        let loses = |&(id, chosen): &(ChangeId, &Chosen)| {
            let choice_of = |other: ChangeId| all.iter().find(|it| it.0 == other && !it.1.ops.is_disjoint(&chosen.ops));
            let is_exact = |other: ChangeId, review: &Review| {
                let names = |(target, _): &(Target, u32)| chosen.ops.iter().any(|&op| self.names(target, op));
                chosen.under.is_none()
                    && review.root.is_none()
                    && review.levels.iter().any(names)
                    && self.stands(version, other)
            };
            let mut rivals = self.reviews(version).filter(|it| raced(id, it.0) && chosen.action != Action::Keep);
            rivals.any(|(other, review)| {
                choice_of(other).map_or_else(|| is_exact(other, review), |it| it.1.action == Action::Keep)
            })
        };
        all.iter().copied().filter(|it| !loses(it)).collect()
    }

    pub(crate) fn chosen(&self, version: &Version, now: &View) -> Vec<(Mark, bool, Force)> {
        let pins = self.standing_choices(version).into_iter().flat_map(|(id, chosen)| {
            let force = if chosen.action == Action::Keep { Force::Site } else { Force::Choice(id) };
            chosen.marks.iter().map(move |&(mark, acts)| (mark, acts, force))
        });
        pins.filter(|pin| now.standing(pin.0.0) != Standing::Restated).collect()
    }
}

fn as_in(view: &View, site: &Site) -> Vec<(Mark, bool)> {
    site.atoms().flat_map(|it| it.1.as_in(view)).collect()
}
