//! A revert or a settlement as a value, which is worked out once and then previewed or enacted.

use super::Decision;
use crate::change::Role;
use crate::checkout::Watch;
use crate::history::Level;
use crate::local::{Effect, Link, Operation, Ops, Target};
use crate::review::KEPT_PASSAGES;
use crate::{
    Action, AuthorKind, Change, ChangeId, Choices, Document, Error, Hunk, Key, Preview, Received, Report, Selection,
    Signature, Size, Spot, Written,
};

/// Whom a preview names as the author of its revert.
const PREVIEWER: &str = "the reviewer";

/// What a revert or a settlement would write. It fits only the document that made it, until that next changes.
#[derive(Default)]
pub struct Plan {
    /// What it takes back, and the withdrawals that it has to lift for that.
    targets: Vec<Target>,
    lifted: Vec<u32>,
    /// For a take-back, the levels of the steps that it cancels and of what it finds taken back.
    cancelled: Vec<Level>,
    found: Vec<Level>,
    /// What it notes of its selection, for its undo.
    notes: Vec<Effect>,
    /// By target, the edits that must go with it.
    ties: Vec<Vec<Ops>>,
    decisions: Vec<Decision>,
    /// What it does at which places, if it is a settlement.
    settles: Option<(Action, Vec<String>)>,
    /// The settlement that has left the place already.
    done: Option<ChangeId>,
}

impl Plan {
    pub(super) fn settling(
        action: Action,
        places: Vec<String>,
        decisions: Vec<Decision>,
        done: Option<ChangeId>,
    ) -> Self {
        Self { decisions, done, settles: Some((action, places)), ..Self::default() }
    }
}

impl Document {
    /// Works out a revert. Its reviewer's choices do not yield to their own earlier ones, and a person's end an agent's.
    pub fn plan(&mut self, selection: &Selection, choices: &Choices, by: &Signature) -> Result<Plan, Error> {
        let (targets, [cancelled, found]) = (self.select(selection)?, self.cancelled_and_found(selection));
        let plan = Plan { targets, cancelled, found, ..Plan::default() };
        if plan.cancelled.is_empty() || !self.affords_supposing(plan.cancelled.iter().map(|&(step, _)| step)) {
            return self.complete(plan, selection, choices, by);
        }
        // The runs are taken back from the text as it is without the author's steps.
        self.present.suppose_levels(&self.history, &[&plan.cancelled[..], &plan.found].concat(), &mut Watch::Nothing);
        let plan = self.complete(plan, selection, choices, by);
        self.present.suppose_levels(&self.history, &[], &mut Watch::Nothing);
        plan
    }

    fn complete(
        &mut self,
        mut plan: Plan,
        selection: &Selection,
        choices: &Choices,
        by: &Signature,
    ) -> Result<Plan, Error> {
        (plan.lifted, plan.decisions) =
            (self.lifted_by(selection, &plan.targets), self.decisions(&plan.targets, choices, by)?);
        let (view, is_of_author) = (self.view(), matches!(selection, Selection::Author(_)));
        let raises = is_of_author || plan.targets.iter().any(|target| view.is_raised(target));
        // Choosing anew for kept passages raises no level. So it is a settlement, whose undo leaves the revert standing.
        if !raises && !plan.decisions.iter().all(|it| it.has(Link::Spares)) {
            let action =
                if plan.decisions.iter().any(|it| it.has(Link::Original)) { Action::Restore } else { Action::Remove };
            return Ok(Plan { settles: Some((action, vec![KEPT_PASSAGES.into()])), ..plan });
        }
        let links = plan.decisions.iter().flat_map(|decision| &decision.links);
        let kept = Vec::from_iter(links.filter(|it| it.0 == Link::Spares).flat_map(|it| it.1.edits.clone()));
        plan.notes.extend(self.ends_of(selection).into_iter().flatten().map(|end| Effect::Op(Link::SpanEnd, end)));
        for target in &plan.targets {
            if is_of_author && self.held_parts(target.run).next().is_some() {
                plan.notes.push(Effect::Op(Link::Judges, self.history.opening(target.run)));
            }
            plan.ties.push(self.tied_to(target, &kept));
            // Agents answer to their reviewers, so this ends what they chose to keep of a target that stands already.
            if (is_of_author || by.kind != AuthorKind::Agent) && !view.is_raised(target) {
                let keeps = self.kept_by_agents(target).into_iter().map(|(op, _)| op).collect();
                plan.decisions.extend(Decision::releasing(view, keeps, target));
            }
        }
        Ok(plan)
    }

    /// The revert or the settlement is `written.id.run`. Both are listed among the reverts, and undone alike.
    pub fn enact(&mut self, plan: Plan, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| match plan.done {
            // A key must be stored, or its retry would settle the place anew after an undo.
            Some(done) if key.is_none() => Ok(Written::retry(done)),
            _ => {
                let (role, operations) = document.operations_of(plan);
                document.open(role, signature, &operations, key)
            }
        })
    }

    fn operations_of(&mut self, plan: Plan) -> (Role, Vec<Operation<'static>>) {
        let (Plan { targets, lifted, cancelled, found, notes, ties, mut decisions, settles, .. }, history) =
            (plan, &mut self.history);
        if let Some((action, places)) = settles {
            let effects = places.iter().map(|place| Effect::Settles(history.log(place, action.name()))).collect();
            // What it did to the text goes with the revert, and then the place is open again.
            let links =
                decisions.iter().take(1).flat_map(|it| &it.links).filter(|it| it.0 == Link::While).cloned().collect();
            decisions.insert(0, Decision { effects, links, ..Decision::default() });
            return (Role::Settle, decisions.into_iter().map(|it| it.intern(history)).collect());
        }
        let targets = Vec::from_iter(targets.into_iter().map(|target| history.intern(target)));
        let turned =
            |all: &[u32], odd| Vec::from_iter(all.iter().map(|&target| (target, history.next_level(target, odd))));
        let mut operations =
            vec![Operation::raising(&[turned(&targets, true), cancelled, turned(&lifted, false)].concat())];
        operations[0].effects.extend(notes);
        operations.extend((!found.is_empty()).then(|| Operation::raising(&found)));
        operations.extend(decisions.into_iter().map(|it| it.intern(history)));
        let ties = targets.into_iter().zip(ties).filter(|it| !it.1.is_empty());
        operations.extend(ties.map(|(target, tied)| self.tying(target, tied)));
        (Role::Revert, operations)
    }

    /// What a revert would do now. Unless it only turns levels on which no choice rests, it is enacted on a copy.
    pub fn preview(
        &mut self,
        selection: &Selection,
        choices: &Choices,
        by: Option<&Signature>,
    ) -> Result<Preview, Error> {
        let previewer = previewer(PREVIEWER, by.map_or(AuthorKind::Person, |by| by.kind));
        let plan = self.plan(selection, choices, by.unwrap_or(&previewer))?;
        let (history, targets) = (&self.history, &plan.targets);
        let contested = self.view().contested(targets);
        let is_plain = plan.decisions.is_empty()
            && plan.cancelled.is_empty()
            && plan.ties.iter().all(Vec::is_empty)
            && targets.iter().all(|target| history.choices(target.run).is_empty());
        let (Report { kept, check, mut spots, .. }, hunks) = if is_plain {
            let odd = plan.lifted.iter().filter(|&&target| self.present.level(target) % 2 == 1);
            let lifted = Vec::from_iter(odd.map(|&target| history.targets[target as usize].clone()));
            self.present.suppose(history, targets, &lifted, &mut Watch::Nothing);
            let report = self.view().supposed_report(targets);
            (report, self.present.hunks_undone_by(|present, watch| present.suppose(history, &lifted, targets, watch)))
        } else {
            let mut copy = self.clone();
            let written = copy.enact(plan, &previewer, None)?;
            (copy.report(written.id.run)?, copy.effect(written.id.run)?)
        };
        to_older_text(&mut spots, &hunks);
        Ok(Preview { hunks, kept, check, spots, contested })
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

pub(super) fn previewer(author: &str, kind: AuthorKind) -> Signature {
    let (author, label, origin) = (author.into(), String::new(), String::new());
    Signature { author, kind, label, origin, time_ms: 0, nonce: 0, automatic: false, token: None }
}

/// Puts a preview's spots where they are in the text before its hunks.
fn to_older_text(spots: &mut [Spot], hunks: &[Hunk]) {
    let mut growth = Size::default();
    let ends = |hunk: &Hunk| {
        let (start, [removed, inserted]) =
            (hunk.at + growth, [&hunk.removed, &hunk.inserted].map(|text| Size::of(text)));
        growth = growth + inserted - removed;
        (hunk.at..hunk.at + removed, start..start + inserted)
    };
    let hunks: Vec<_> = hunks.iter().map(ends).collect();
    let older = |at: Size, rounds_up: bool| {
        let begun = hunks.partition_point(|(_, new)| new.start <= at);
        match hunks[..begun].last() {
            None => at,
            Some((old, new)) if at > new.end || (at == new.end && at > new.start) => old.end + (at - new.end),
            Some((old, new)) if rounds_up && (at > new.start || new.is_empty()) => old.end,
            Some((old, _)) => old.start,
        }
    };
    for spot in spots {
        // In a long passage a spot is only its own words, and otherwise it takes in what goes at its ends.
        let is_tight = spot.outcomes.len() < spot.actions.len().max(1) && spot.len.chars > 0;
        let (start, end) = (older(spot.at, is_tight), older(spot.at + spot.len, !is_tight));
        (spot.at, spot.len, spot.revert) = (start, end.max(start) - start, None);
    }
}
