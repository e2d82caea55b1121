//! The reviewer's choices, and settling. Each is a list of marks that act as it says, while its revert stands.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use retract_prose::holds_sentence;

use crate::edits::{Atom, Edit};
use crate::levels::Review;
use crate::sites::Site;
use crate::spelling::{Word, overlap};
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
    /// Whether each acts. `None` is as its level says.
    marks: Vec<(Mark, Option<bool>)>,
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
                Choice::Keep => (Action::Keep, self.as_in(&before, &site)),
                Choice::Original => (Action::Restore, self.original(&before, &site)),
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
                self.as_in(&self.suppose(base, &out, None), site)
            }
            Action::Restore => self.original(&now, site),
            Action::Remove => {
                let stranded = self.stranded(&now, site, level % 2 == 1);
                let is_stranded = |atom: &&Atom| {
                    !self.builds_on(&now, site, atom)
                        && atom.old.is_empty()
                        && atom.marks.iter().all(|it| stranded.contains(&it.1))
                };
                self.turn_off(&now, self.later(&now, site).map(|it| it.1).filter(is_stranded).collect(), site)
            }
        };
        let chosen = vec![Chosen { under: Some(review), ops: site.ops().collect(), action, marks }];
        self.add_change(base, Some(Review { levels: Vec::new(), root: None, chosen }))
    }

    /// The passages of a target that someone else has since edited inside, or against.
    pub(crate) fn contested(&self, view: &View, target: &Target) -> Vec<Site> {
        let mut sites = self.sites_of(view, target);
        sites.retain(|site| {
            let reach = site.atoms().next().map(|_| self.reach(view, site));
            self.later(view, site)
                .any(|(_, it)| it.acts(view) && reach.iter().any(|reach| overlap(&it.span(&view.order), reach)))
        });
        sites
    }

    pub fn is_contested(&self, view: &View, target: &Target) -> bool {
        !self.contested(view, target).is_empty()
    }

    /// The atoms of other runs that a site was begun without.
    pub(crate) fn later<'a>(&self, view: &'a View, site: &Site) -> impl Iterator<Item = (&'a Edit, &'a Atom)> {
        let atoms = view
            .edits
            .iter()
            .filter(|it| it.run != site.run())
            .flat_map(|it| it.changes().map(move |atom| (&**it, atom)));
        atoms.filter(move |it| !site.ops().all(|op| self.saw(op, it.1.date)))
    }

    /// Whether a site has in turn changed or deleted an atom's words.
    fn builds_on(&self, view: &View, site: &Site, atom: &Atom) -> bool {
        let mut deleters = atom.slots().flat_map(|slot| &self.slots[slot].deleters);
        deleters.any(|&by| site.ops().any(|op| op == by) && self.saw(by, atom.date))
            || site.atoms().any(|(_, it)| {
                self.saw(it.birth(), atom.date) && overlap(&it.span(&view.order), &atom.span(&view.order))
            })
    }

    /// A site, and all against it up to the nearest stop or older text that shows.
    fn reach(&self, view: &View, site: &Site) -> RangeInclusive<usize> {
        let (span, slots) = (site.span(&view.order), &view.order.slots);
        let is_older = |&at: &usize| {
            let writer = self.slots[slots[at]].writer;
            view.shows(slots[at])
                && (self.ends(&view.order, at, false)
                    || self.ops[writer].run == site.run()
                    || site.ops().all(|op| self.saw(op, writer)))
        };
        let start = (0..*span.start()).rfind(is_older).map_or(0, |at| at + 1);
        start..=(span.end() + 1..slots.len()).find(is_older).map_or(usize::MAX, |at| at - 1)
    }

    /// A site's atoms as a view has them, whole or parted or held.
    fn atoms_in<'a>(&self, view: &'a View, site: &Site) -> impl Iterator<Item = &'a Atom> {
        let all =
            view.edits.iter().flat_map(|edit| &edit.atoms).chain(view.held.acting.iter().map(|&at| &view.atoms[at]));
        all.map(|atom| &**atom).filter(|atom| site.ops().any(|op| op == atom.date))
    }

    /// A site's marks as they are in a view, with the atoms of others that are held on its words.
    fn as_in(&self, view: &View, site: &Site) -> Vec<(Mark, Option<bool>)> {
        let is_held = |mark: &Mark| {
            view.held.marks.contains(mark) && site.atoms().any(|it| it.1.slots().any(|slot| slot == mark.1))
        };
        let held = view.atoms.iter().map(|atom| &**atom).filter(|atom| atom.marks.iter().any(is_held));
        self.atoms_in(view, site).chain(held).flat_map(|atom| atom.as_in(view)).map(|it| (it.0, Some(it.1))).collect()
    }

    /// The site acts as its level says, and the corrections in it or against it do not. Whole sentences are none.
    /// Outside the site, only a rewording that still shows is one.
    fn original(&self, view: &View, site: &Site) -> Vec<(Mark, Option<bool>)> {
        let (span, reach) = (site.span(&view.order), self.reach(view, site));
        let is_correction = |(edit, atom): &(&Edit, &Atom)| {
            let is_sentence = holds_sentence(&edit.side(true).flat_map(|word| word.text.chars()).collect::<Vec<_>>());
            let rewords = !is_sentence
                && !edit.side(false).any(Word::is_stop)
                && (edit.has_values(true) || !edit.has_values(false));
            let shows = atom.new.iter().flat_map(|word| &word.slots).all(|&slot| view.shows(slot));
            let at = atom.span(&view.order);
            !self.builds_on(view, site, atom)
                && (rewords && shows && overlap(&at, &reach)
                    || overlap(&at, &span) && (atom.new.is_empty() || !is_sentence))
        };
        let atoms = self.later(view, site).filter(is_correction).map(|it| it.1).chain(self.atoms_in(view, site));
        self.turn_off(view, atoms.collect(), site)
    }

    /// The marks of some atoms, and of the later ones that overlap them, so that no word stays for their sake.
    fn turn_off<'a>(&self, view: &'a View, mut atoms: Vec<&'a Atom>, site: &Site) -> Vec<(Mark, Option<bool>)> {
        let (mut others, mut marks): (Vec<_>, _) =
            (view.edits.iter().flat_map(|it| &it.atoms).map(|it| &**it).collect(), Vec::new());
        while let Some(atom) = atoms.pop() {
            marks.extend(atom.marks.iter().map(|&mark| (mark, site.ops().all(|op| op != mark.0).then_some(false))));
            let is_built_on = |it: &mut &Atom| {
                let is_gone = it.new.is_empty() && it.slots().all(|slot| atom.marks.iter().any(|it| it.1 == slot));
                overlap(&it.span(&view.order), &atom.span(&view.order)) && !self.saw(atom.birth(), it.date) && !is_gone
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

    pub(crate) fn chosen(&self, version: &Version, now: &View) -> Vec<(Mark, bool, ChangeId)> {
        let pins = self.standing_choices(version).into_iter().flat_map(|(id, chosen)| {
            chosen.marks.iter().map(move |&(mark, acts)| (mark, acts.unwrap_or(!now.is_out(mark.0)), id))
        });
        pins.filter(|pin| now.standing(pin.0.0) != Standing::Restated).collect()
    }
}
