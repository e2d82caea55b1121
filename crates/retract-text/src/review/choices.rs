//! What a reviewer's choice writes. Each operation stands only while its revert does, so an undo needs nothing more.

use std::ops::Range;

use super::lens::{When, holds};
use super::meter::spend;
use super::overruled::overruling;
use super::previewed::Previewed;
use super::rewrite::Rewrite;
use super::scene::{Scene, Zone};
use super::survey::{Survey, Traced};
use super::window::{MOST_CELLS, MOST_CELLS_FOR_ORIGINAL};
use crate::checkout::{Form, OpSet, Standing, View};
use crate::history::{History, cut_of};
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Origins, Slot, Target};
use crate::rules::gaps::origins_after;
use crate::{AuthorKind, Choice, Choices, Document, Error, Signature};

/// One operation of a revert or a settlement, whose targets have no index yet.
#[derive(Clone)]
pub(crate) struct Decision {
    pub operation: Operation<'static>,
    pub links: Vec<(Link, Target)>,
}

impl Decision {
    pub fn intern(mut self, history: &mut History) -> Operation<'static> {
        self.operation
            .effects
            .extend(self.links.into_iter().map(|(link, target)| Effect::Target(link, history.intern(target))));
        self.operation
    }

    pub fn only_keeps(&self) -> bool {
        self.links.iter().any(|(link, _)| *link == Link::Spares)
    }

    /// Ends earlier choices for as long as a target stands taken back.
    pub fn releasing(view: View, mut earlier: Vec<Op>, target: &Target) -> Option<Self> {
        earlier.extend(Vec::from_iter(earlier.iter().filter_map(|&op| overruling(view.history, op))));
        earlier.sort_by(|a, b| view.history.by_age(a, b));
        earlier.dedup();
        let operation = Operation::with(earlier.iter().map(|&op| Effect::Op(Link::Release, op)));
        (!earlier.is_empty()).then(|| Self { operation, links: vec![(Link::While, target.clone())] })
    }
}

impl Operation<'_> {
    /// A plain space.
    pub(super) fn space(origins: Origins) -> Self {
        Self { text: " ".into(), origins, ..Self::default() }
    }
}

/// The edits that a choice is about.
pub(crate) fn chosen_edits(history: &History, choice: Op) -> Option<(Link, u32)> {
    history.effects(choice).iter().find_map(|effect| match *effect {
        Effect::Target(link @ (Link::Spares | Link::Original), edits) => Some((link, edits)),
        _ => None,
    })
}

pub(super) fn overlaps(sorted: &[Ops], others: &[Ops]) -> bool {
    let next = |ops: &Ops| sorted.get(sorted.partition_point(|it| (it.chain, it.end) <= (ops.chain, ops.start)));
    others.iter().any(|ops| next(ops).is_some_and(|next| next.overlap(*ops) > 0))
}

/// Edits with the choice that was made for them, in order.
pub(super) type Named = Vec<(Ops, Choice)>;

/// The choice for a passage's edits, unless nobody has made one.
pub(super) fn choice_for(named: &Named, edits: &[Ops], for_all: Choice, contested: bool) -> Option<Choice> {
    let choice_of = |ops: &Ops| {
        let next = named.get(named.partition_point(|(it, _)| (it.chain, it.end) <= (ops.chain, ops.start)));
        next.filter(|(it, _)| it.overlap(*ops) > 0).map(|(_, choice)| *choice)
    };
    edits.iter().find_map(choice_of).or((contested && for_all != Choice::Exact).then_some(for_all))
}

impl Document {
    /// The most memory that the choice `original` can take, or zero if no more than any review's.
    pub fn bytes_for_original(&self) -> usize {
        const CELL_BYTES: usize = 100;
        if self.history.chars > MOST_CELLS { CELL_BYTES * self.history.chars.min(MOST_CELLS_FOR_ORIGINAL) } else { 0 }
    }

    /// What a revert writes besides its levels. One that changes no level decides anew only the kept passages for which
    /// it makes another choice. Of its `repairs`, those go that would change a passage with a choice.
    pub(crate) fn decisions(
        &mut self,
        targets: &[Target],
        (choices, reviewer): (&Choices, Option<&Signature>),
        repairs: &mut Vec<Operation>,
    ) -> Result<Vec<Decision>, Error> {
        let view = self.view();
        let mut decisions: Vec<_> =
            targets.iter().filter(|it| view.is_raised(it)).flat_map(|it| view.superseding(it)).collect();
        let (named, is_anew) = (view.named(targets, choices)?, !targets.iter().any(|it| view.is_raised(it)));
        let is_default = |(_, choice): &(Ops, Choice)| *choice == Choice::Exact && !is_anew;
        if choices.contested == Choice::Exact && named.iter().all(is_default) {
            return Ok(decisions);
        }
        let is_open = |it: &&Target| if is_anew { !view.sparers(it).is_empty() } else { view.is_raised(it) };
        let open: Vec<Target> = targets.iter().filter(is_open).cloned().collect();
        let previewed = choices.seen.as_ref().map(|seen| self.previewed(&open, (&named, choices.contested), seen));
        let previewed = previewed.transpose()?.flatten();
        decisions.extend(self.view().choosing(open, (choices, reviewer), (&named, previewed.as_ref()), repairs)?);
        Ok(decisions)
    }
}

impl View<'_> {
    fn named(self, targets: &[Target], choices: &Choices) -> Result<Named, Error> {
        let mut named = Vec::new();
        for (id, choice) in &choices.named {
            let edits = self.history.passage_edits([id])?;
            let is_selected =
                |ops: &Ops| targets.iter().any(|it| holds(self, it, Op { chain: ops.chain, seq: ops.start }));
            if !edits.iter().any(is_selected) {
                return Err(Error::BadSelection("a choice names a passage that this revert does not take back"));
            }
            named.extend(edits.into_iter().map(|ops| (ops, *choice)));
        }
        named.sort_by_key(|(ops, _)| *ops);
        Ok(named)
    }

    /// What the choices write for the targets that are `open` to them.
    fn choosing(
        self,
        open: Vec<Target>,
        (choices, reviewer): (&Choices, Option<&Signature>),
        (named, previewed): (&Named, Option<&Previewed>),
        repairs: &mut Vec<Operation>,
    ) -> Result<Vec<Decision>, Error> {
        let (history, mut decisions) = (self.history, Vec::new());
        let unseen =
            choices.seen.as_ref().map(|seen| history.find_version(seen)).transpose()?.map(|it| history.cuts(&it));
        let is_unseen = |op: Op| unseen.as_ref().is_some_and(|cuts| op.seq >= cut_of(cuts, op.chain));
        let (scene, mut reopened, mut is_too_long) =
            (Scene::new(self, open, Some(Standing::InEffect)), Vec::new(), false);
        let mut decide = |survey: &Survey, passage: &Traced, choice, is_skimmed| {
            let targets = survey.edits_by_target(&passage.edits);
            let kept = targets.iter().find(|(_, it)| !self.is_raised(it)).cloned();
            if let Some((_, target)) = targets.first().filter(|_| choice == Choice::Keep && kept.is_none()) {
                decisions.extend(Decision::releasing(self, survey.dormant(passage, Link::Original), target));
            }
            if let Some((edits, _)) = kept {
                let (sparers, signer) = (self.sparers(&edits), |op: &Op| &history.run_of(op.chain).opening.signature);
                let is_others = |op: &Op| reviewer.is_none_or(|it| it.author != signer(op).author);
                if choice == Choice::Keep {
                    // A person's revert ends every `keep` of an agent, so it needs its own.
                    let is_agent = |signature: &Signature| signature.kind == AuthorKind::Agent;
                    if reviewer.is_some_and(is_agent) || !sparers.iter().map(signer).any(is_agent) {
                        return;
                    }
                } else if sparers.into_iter().filter(is_others).any(is_unseen) {
                    // Another's `keep` that this reviewer had not seen beats their choice.
                    return;
                } else {
                    reopened.extend(edits.edits);
                }
            }
            let contested = !passage.rivals.iter().all(|&op| is_unseen(op));
            match choice {
                Choice::Keep if is_skimmed => decisions.extend(survey.keeping(&passage.edits)),
                Choice::Original if survey.windows.is_empty() => is_too_long |= contested,
                Choice::Keep => {
                    decisions.extend(survey.keeping_passage(passage, &passage.edits));
                    survey.drop_spaces(passage, repairs);
                    survey.drop_repairs(passage, repairs, |repair| self.changes_nothing(repair));
                }
                Choice::Original if contested => {
                    let rewrite = match previewed {
                        Some(previewed) => previewed.restoring(survey, passage, &is_unseen),
                        None => survey.restoring(passage, &survey.sides(passage), &|_| false),
                    };
                    // Its reading was that of `exact`.
                    if !rewrite.forms_word {
                        decisions.extend(survey.writing(passage, &rewrite, decisions.len()));
                        survey.drop_repairs(passage, repairs, |_| false);
                    }
                }
                _ => {}
            }
        };
        let has_names = !previewed.map_or(named, |it| &it.chosen).is_empty();
        let restores = named.iter().map(|it| it.1).chain([choices.contested]).any(|it| it == Choice::Original);
        let most = if restores { MOST_CELLS_FOR_ORIGINAL } else { MOST_CELLS };
        let survey = Survey::each_within(scene, |_, _: &Zone| has_names, most, &mut |survey, passage, skimmed| {
            if let Some(previewed) = previewed {
                let parts = previewed.parts(survey, passage);
                parts.iter().for_each(|(choice, part)| decide(survey, part, *choice, skimmed.is_some()));
            } else if let Some(choice) =
                choice_for(named, &passage.edits, choices.contested, !passage.rivals.is_empty())
            {
                decide(survey, passage, choice, skimmed.is_some());
            }
        })?;
        if is_too_long {
            return Err(Error::TooLarge(
                "`original` cannot be chosen for a passage in which others have come near over 12 million characters",
            ));
        }
        for (edits, target) in survey.edits_by_target(&Ops::normalize(reopened)) {
            decisions.extend(self.ending_keeps(&edits, Vec::new(), target));
        }
        Ok(decisions)
    }

    /// Whether a repair only upholds how the text reads now. It may stand in for one that ends with the revert.
    fn changes_nothing(self, repair: &Operation) -> bool {
        let shows = |slot| self.fragment(self.point_before(slot).at).visible();
        repair.effects.iter().all(|effect| match *effect {
            Effect::Keep(slots) => slots.each().all(shows),
            Effect::Cover(slots) => !slots.each().any(shows),
            _ => true,
        })
    }

    /// Whether a revert of a target would change its level.
    pub(crate) fn is_raised(self, target: &Target) -> bool {
        self.history.find_target(target).is_none_or(|it| self.level(it).is_multiple_of(2))
    }

    /// Ends the choices that would come back with a target's level, and those that spare its edits now.
    fn superseding(self, target: &Target) -> Vec<Decision> {
        let history = self.history;
        let links = history.find_target(target).map_or(&[][..], |it| &history.uses(it).links);
        let releases = |op: Op| matches!(history.effects(op).first(), Some(Effect::Op(Link::Release, _)));
        self.ending_keeps(target, links.iter().copied().filter(|&op| !releases(op)).collect(), target)
    }

    /// Ends every `keep` of some edits, and some other `choices`, while a target stands taken back.
    fn ending_keeps(self, edits: &Target, mut choices: Vec<Op>, target: &Target) -> Vec<Decision> {
        let mut keeps = self.sparers(edits);
        keeps.sort_by(|a, b| self.history.by_age(a, b));
        choices.extend(&keeps);
        let rest = keeps.into_iter().filter_map(|keep| self.sparing_the_rest(keep, &edits.edits, target));
        Decision::releasing(self, choices, target).into_iter().chain(rest).collect()
    }
}

impl Survey<'_> {
    /// Some edits by run, each with the target that takes them back.
    pub fn edits_by_target(&self, all: &[Ops]) -> Vec<(Target, &Target)> {
        let with_target =
            |edits: Target| self.scene.targets.iter().find(|it| it.run == edits.run).map(|it| (edits, it));
        self.scene.view.history.by_run(all.to_vec(), false).into_iter().filter_map(with_target).collect()
    }

    /// The choices of one kind about a passage that an undo could bring back. A choice of the other kind ends them, since
    /// the two together would leave some words of each.
    pub fn dormant(&self, passage: &Traced, kind: Link) -> Vec<Op> {
        let (view, history, mut dormant) = (self.scene.view, self.scene.view.history, Vec::new());
        for (edits, target) in self.edits_by_target(&passage.edits) {
            // Raising a level ends all that came with it before.
            let raised = history.find_target(target).filter(|_| view.is_raised(target));
            let is_dormant = |&op: &Op| {
                let is_about_it = |(link, it): (Link, u32)| {
                    link == kind && overlaps(&edits.edits, &history.targets[it as usize].edits)
                };
                matches!(view.standing(op), Standing::Reverted | Standing::Withdrawn)
                    && chosen_edits(history, op).is_some_and(is_about_it)
                    && raised.is_none_or(|it| !history.effects(op).contains(&Effect::Target(Link::While, it)))
            };
            spend(history.choices(edits.run).len());
            dormant.extend(history.choices(edits.run).iter().copied().filter(is_dormant));
        }
        dormant
    }

    /// Drops those of some repairs that would change a passage's letters, unless they are `wanted`.
    fn drop_repairs(&self, passage: &Traced, repairs: &mut Vec<Operation>, wanted: impl Fn(&Operation) -> bool) {
        if repairs.is_empty() {
            return;
        }
        let slots =
            OpSet::of_slots(self.window(passage).cells[passage.reach.clone()].iter().map(|cell| cell.slot.into()));
        // The spaces that the default would leave side by side may have words between them now.
        let window = self.window(passage);
        let near = window.cells[window.around(&passage.reach, 1, &window.all())].iter().map(|cell| cell.slot.into());
        let near = OpSet::of_slots(near);
        repairs.retain(|repair| {
            repair.effects.first() != Some(&Aside::Pin.effect()) || !repair.repaired().any(|slot| near.wrote(slot))
        });
        let is_letter = |slot: Slot| !self.scene.view.history.char(slot).is_whitespace();
        repairs.retain(|repair| {
            repair.text == " " || wanted(repair) || !repair.repaired().any(|slot| slots.wrote(slot) && is_letter(slot))
        });
    }

    /// Drops those of some soft spaces that would show in or against a passage as it reads now.
    fn drop_spaces(&self, passage: &Traced, spaces: &mut Vec<Operation>) {
        if spaces.is_empty() {
            return;
        }
        let window = self.window(passage);
        let now = window.read(&passage.margin, &self.scene.lens(When::Now));
        let Range { start, end } = now.chars_in(&passage.reach);
        let gaps = (start..=end).filter(|&at| now.touches_at(at)).flat_map(|at| now.cells[at - 1]..now.cells[at]);
        let slots = OpSet::of_slots(gaps.map(|cell| window.cells[cell as usize].slot.into()));
        spaces.retain(|space| !space.origins.left.is_some_and(|after| slots.wrote(after)));
    }

    pub fn keeping(&self, edits: &[Ops]) -> Vec<Decision> {
        let links = |(edits, target): (_, &Target)| vec![(Link::Spares, edits), (Link::While, target.clone())];
        self.edits_by_target(edits)
            .into_iter()
            .map(|it| Decision { operation: Operation::default(), links: links(it) })
            .collect()
    }

    /// The operations of a rewrite. They yield to concurrent reviewers who chose otherwise. So many are `planned`
    /// for the same change already.
    pub fn writing(&self, passage: &Traced, rewrite: &Rewrite, planned: usize) -> Vec<Decision> {
        let (view, cells) = (self.scene.view, &self.window(passage).cells);
        let mut targets = self.edits_by_target(&passage.edits).into_iter();
        let Some((edits, target)) = targets.next() else { return Vec::new() };
        let mut effects: Vec<Effect> = Vec::new();
        let mut covers = Vec::<Vec<Effect>>::new();
        for cell in rewrite.hides.iter().chain(&rewrite.blanks).map(|&cell| &cells[cell]) {
            if let Some(needs) = self.earlier_deleter(passage, cell).map(|op| Effect::Op(Link::Needs, op)) {
                covers.extend(covers.last().is_none_or(|last| last[0] != needs).then(|| vec![needs]));
                covers.last_mut().expect("it has just been added").push(Effect::Cover(cell.slot.into()));
                continue;
            }
            let is_own = cell.soft || self.touched(cell).is_some_and(|one| one.wrote);
            let joined = match effects.last_mut() {
                Some(Effect::Cover(last)) if is_own => last.join(cell.slot.into()),
                Some(Effect::Delete(last)) if !is_own => last.join(cell.slot.into()),
                _ => false,
            };
            effects.extend((!joined).then(|| if is_own { Effect::Cover } else { Effect::Delete }(cell.slot.into())));
        }
        // A window has only the first of some idle soft spaces in a row. The next would show in its place.
        for &index in rewrite.hides.iter().filter(|&&index| cells[index].soft && !cells[index].visible) {
            let Some(next) = cells.get(index + 1) else { continue };
            let nobody = OpSet::default();
            let after = view.stretches(view.point_after(cells[index].slot), true, &nobody);
            let left_out = after.take_while(|it| !it.visible && it.slots.overlap(next.slot.into()) == 0);
            effects.extend(left_out.filter(|it| it.form == Form::Ready).map(|it| Effect::Cover(it.slots)));
        }
        let (shown, bound) = self.showing(
            passage,
            &rewrite.shows,
            self.replaced(passage, &rewrite.shows),
            planned + view.history.choices(edits.run).len(),
        );
        effects.extend(shown);
        let after = |cell: usize| origins_after(view, Some(cells[cell].slot), false);
        let spaces = rewrite.spaces.iter().filter(|&&cell| rewrite.anew_at(cell).is_none());
        // Two operations at one place would have no sure order, so a value brings its own space.
        let values = rewrite.anew.iter().map(|(cell, value)| {
            let space = rewrite.spaces.contains(cell).then_some(Effect::Number(Link::Soft, 2));
            let text = value.chars().chain(space.map(|_| ' ')).collect::<String>().into();
            let needs = self.revertible(cells[*cell].writer).map(|op| Effect::Op(Link::Needs, op));
            Operation { text, origins: after(*cell), ..Operation::with(space.into_iter().chain(needs)) }
        });
        let firm = |&cell: &usize| Operation::space(after(cell));
        let mut links = vec![(Link::Original, edits), (Link::While, target.clone())];
        // It is about all the passage's runs, so it goes when any of them comes back.
        for (_, other) in targets.filter(|(_, it)| !(self.scene.taken && view.is_raised(it))) {
            let link = (Link::While, other.clone());
            links.extend((!links.contains(&link)).then_some(link));
        }
        let operations = [Operation::with(effects)]
            .into_iter()
            .chain(spaces.map(|&cell| Operation::soft_space(after(cell))))
            .chain(rewrite.firm.iter().map(firm))
            .chain(values)
            .chain(bound.into_iter().chain(covers).map(Operation::with));
        let ending = Decision::releasing(view, self.dormant(passage, Link::Spares), target);
        let mut decisions = operations.map(|operation| Decision { operation, links: links.clone() });
        let overruled = Decision::releasing(view, self.overruled_claims(passage, rewrite), target);
        decisions.next().into_iter().chain(overruled).chain(decisions).chain(ending).collect()
    }
}
