//! The reviewer's choices, and settling. Each counts while its revert stands.
//!
//! Which marks `original` turns off, and what `remove` deletes, is the origin's policy, in [`retract_prose::choosing`].

use std::collections::BTreeSet;

use retract_prose::choosing::{Cell, Dispute, Party, Step};
use retract_prose::placing::Lean;

use crate::levels::Review;
use crate::view::{Standing, View};
use crate::{ChangeId, Form, History, How, Mark, OpId, RunId, SlotId, Target, Version};

/// Sites in one line with up to this many characters between them are one passage.
const BRIDGE: usize = 12;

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

/// What is stored for one passage.
#[derive(Clone)]
enum Outcome {
    /// Its steps stay in effect.
    Kept,
    /// These marks do not act.
    Dropped(Vec<Mark>),
    /// The reviewer's own deletion is in effect.
    Removed(OpId),
}

#[derive(Clone)]
pub(crate) struct Chosen {
    /// The revert whose passage this is, if that is another change.
    under: Option<ChangeId>,
    pub(crate) ops: BTreeSet<OpId>,
    outcome: Outcome,
}

impl Chosen {
    fn keeps(&self) -> bool {
        matches!(self.outcome, Outcome::Kept)
    }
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
        for ops in
            self.disputes(&before, &target, Standing::InEffect).into_iter().filter(|ops| choose(ops) != Choice::Exact)
        {
            let (marks, is_contested) = self.original(&before, &target, &ops);
            let outcome = if choose(&ops) == Choice::Keep { Outcome::Kept } else { Outcome::Dropped(marks) };
            chosen.extend(is_contested.then_some(Chosen { under: None, ops, outcome }));
        }
        let change = self.flip(base, target, true);
        self.changes[change].review.as_mut().expect("it is a revert").chosen = chosen;
        change
    }

    /// Settles the passage of a standing revert that holds a step.
    pub fn settle(&mut self, base: &mut Version, review: ChangeId, op: OpId, action: Action) -> ChangeId {
        let (now, target) = (self.view(base), self.review(review).levels[0].0.clone());
        let ops = self
            .disputes(&now, &target, now.standing(op))
            .into_iter()
            .find(|it| it.contains(&op))
            .expect("the step is in a passage");
        let change = self.add_change(base, None);
        let outcome = match action {
            Action::Keep => Outcome::Kept,
            Action::Restore => Outcome::Dropped(self.original(&now, &target, &ops).0),
            Action::Remove => {
                let sites =
                    self.sites_of(&now, &target).into_iter().filter(|site| site.ops().any(|it| ops.contains(&it)));
                let stranded = BTreeSet::from_iter(sites.flat_map(|site| self.stranded(&now, &site, true)));
                let (cells, steps, slots) = self.excerpt(&now, &target, &ops);
                let removal = Dispute::new(&cells, steps, &|a, b| self.saw(a, b))
                    .remove(|cell| stranded.contains(&slots[cell]), |cell| now.shows(slots[cell]));
                let deletion = self.add_op(RunId::MAX - change as RunId, How::Compared, now);
                removal.words.iter().chain(&removal.blanks).for_each(|&cell| self.delete(deletion, slots[cell]));
                for sides in removal.spaces.iter().map(|sides| sides.map(|cell| slots[cell])) {
                    self.write(deletion, Some(sides[0]), ' ', Form::Soft(sides), Lean::Ends);
                }
                self.read_key(deletion);
                Outcome::Removed(deletion)
            }
        };
        let chosen = vec![Chosen { under: Some(review), ops, outcome }];
        self.changes[change].review = Some(Review { levels: Vec::new(), root: None, chosen });
        change
    }

    pub fn is_contested(&self, view: &View, target: &Target) -> bool {
        self.disputes(view, target, Standing::InEffect).iter().any(|ops| self.original(view, target, ops).1)
    }

    /// A target's steps of one standing, as they are decided together: its sites, and as one those that lie close together.
    fn disputes(&self, view: &View, target: &Target, standing: Standing) -> Vec<BTreeSet<OpId>> {
        let open = view.ops.iter().copied().filter(|&op| self.names(target, op) && view.standing(op) == standing);
        let (mut all, mut end) = (Vec::<BTreeSet<OpId>>::new(), None);
        for site in self.sites_of(view, &Target::Ops(open.collect())) {
            let span = site.span(&view.order);
            let between = |end: usize| (end..*span.start()).map(|at| view.order.slots[at]).filter(|&it| view.shows(it));
            let is_near =
                |end| between(end).enumerate().all(|(count, slot)| count < BRIDGE && self.slots[slot].letter != '\n');
            all.extend((!end.is_some_and(is_near)).then(BTreeSet::new));
            all.last_mut().expect("one was begun").extend(site.ops());
            end = end.max(Some(span.end() + 1));
        }
        all
    }

    /// The whole text as the policy reads it, with the slot of each cell.
    fn excerpt(&self, view: &View, target: &Target, own: &BTreeSet<OpId>) -> (Vec<Cell>, Vec<Step>, Vec<SlotId>) {
        let first = own.iter().copied().min_by_key(|&op| self.age(op)).expect("a passage has steps");
        let step = |op: OpId| Step {
            party: match () {
                _ if own.contains(&op) => Party::Passage,
                _ if self.names(target, op) => Party::Neighbour,
                _ if self.saw(first, op) => Party::Older,
                _ => Party::Later,
            },
            is_in_effect: view.standing(op) == Standing::InEffect
                || self.names(target, op) && view.standing(op) == view.standing(first),
            follows: self.previous(op),
        };
        let cell = |&id: &SlotId| {
            let (slot, mut cutters) = (&self.slots[id], self.slots[id].deleters.clone());
            let is_mended =
                |op: OpId| slot.menders.iter().any(|it| it[1] == op && view.standing(it[0]) == view.standing(op));
            cutters.retain(|&op| view.has(op) && !is_mended(op));
            let (shows, is_parted) = (view.slots().any(|it| it == Some(id)), view.parted.iter().any(|it| it[0] == id));
            Cell { ch: slot.letter, shows, is_parted, is_left: false, writer: slot.writer, cutters }
        };
        let mut slots = view.order.slots.clone();
        slots.retain(|&slot| !matches!(self.slots[slot].form, Form::Marker { .. }));
        (slots.iter().map(cell).collect(), (0..self.ops.len()).map(step).collect(), slots)
    }

    /// The marks that `original` turns off, and whether someone else has since edited in the passage or against it.
    fn original(&self, view: &View, target: &Target, own: &BTreeSet<OpId>) -> (Vec<Mark>, bool) {
        let (cells, steps, slots) = self.excerpt(view, target, own);
        let saw = |a, b| self.saw(a, b);
        let dispute = Dispute::new(&cells, steps, &saw);
        let marks = dispute.original().into_iter().map(|(op, cell)| (op, slots[cell]));
        (marks.collect(), dispute.is_contested())
    }

    /// The choices that count, oldest first. `keep` and the others end each other in turn. Of reviews that raced, `keep`
    /// beats `exact`, which beats `original`.
    pub(crate) fn standing_choices<'a>(&'a self, version: &'a Version) -> Vec<(ChangeId, &'a Chosen)> {
        let mut all =
            Vec::from_iter(self.reviews(version).flat_map(|(id, it)| it.chosen.iter().map(move |it| (id, it))));
        all.retain(|&(id, it)| {
            self.stands(version, it.under.unwrap_or(id)) && !self.is_out(version, &Target::Review(id))
        });
        all.sort_by_key(|&(id, _)| (self.changes[id].time, id));
        let saw = |a: ChangeId, b: ChangeId| a == b || self.changes[a].base.has(b);
        let loses = |&(id, own): &(ChangeId, &Chosen)| {
            self.reviews(version).filter(|it| !saw(id, it.0)).any(|(other, review)| {
                let names = |(target, _): &(Target, u32)| own.ops.iter().any(|&op| self.names(target, op));
                let is_exact = review.root.is_none() && review.levels.iter().any(names) && self.stands(version, other);
                match all.iter().find(|it| it.0 == other && !it.1.ops.is_disjoint(&own.ops)) {
                    Some((_, theirs)) => theirs.keeps() != own.keeps() && (saw(other, id) || theirs.keeps()),
                    None => is_exact && !saw(other, id) && matches!(own.outcome, Outcome::Dropped(_)),
                }
            })
        };
        all.iter().copied().filter(|it| !loses(it)).collect()
    }

    /// Puts kept steps in effect, notes the marks that are off, and takes back the deletions whose settlements do not count.
    pub(crate) fn heed_choices(&self, view: &mut View) {
        for (op, standing) in self.ops.iter().zip(&mut view.standings) {
            if *standing != Standing::Absent && self.changes[op.change].review.is_some() {
                *standing = Standing::Reverted;
            }
        }
        for (id, chosen) in self.standing_choices(&view.version) {
            let ops = match chosen.outcome {
                Outcome::Kept => Vec::from_iter(chosen.ops.iter().copied()),
                Outcome::Removed(deletion) => vec![deletion],
                Outcome::Dropped(ref marks) => {
                    view.dropped.extend(marks.iter().map(|&mark| (mark, id)));
                    continue;
                }
            };
            for op in ops {
                if view.standings[op] == Standing::Reverted {
                    view.standings[op] = Standing::InEffect;
                }
            }
        }
    }
}
