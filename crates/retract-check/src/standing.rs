//! Which edits must have landed, and which runs must stand taken back, once all has settled.
//!
//! Clients do not learn everything: a write that got no answer may or may not have landed, and a race may go either
//! way. Such questions have a third answer, and the final state is then allowed to settle them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::history::{History, Write, marks_of};
use crate::{Action, Deed, Outcome, Promise, Revert, Verdict};

/// Ordered so that `min` is "and" and `max` is "or".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Answer {
    No,
    Maybe,
    Yes,
}

impl std::ops::Not for Answer {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::No => Self::Yes,
            Self::Maybe => Self::Maybe,
            Self::Yes => Self::No,
        }
    }
}

impl From<bool> for Answer {
    fn from(yes: bool) -> Self {
        if yes { Self::Yes } else { Self::No }
    }
}

pub(crate) type Group<'a> = (&'a str, bool);

/// The edits of a run that reviewers asked to take back.
pub(crate) struct Target {
    /// Indexes into the document's edits; only those of the run are meant.
    pub span: RangeInclusive<usize>,
    pub reverted: Answer,
    /// The promise that a wrong text for these edits would break.
    pub promise: Promise,
}

pub(crate) struct Standing<'a> {
    pub landed: Vec<Answer>,
    /// Landed, and not taken back.
    pub in_effect: Vec<Answer>,
    pub targets: BTreeMap<&'a str, Target>,
}

impl<'a> Standing<'a> {
    pub fn work_out(history: &History<'a>, verdict: &mut Verdict) -> Self {
        let targets = history.reverts_of.keys().map(|&run| (run, target(history, run, verdict))).collect();
        let mut this = Self { landed: landed(history), in_effect: Vec::new(), targets };
        let reverted = |edit| this.target_of(history, edit).map_or(Answer::No, |target| target.reverted);
        let withdrawn = |edit| history.layout.withdrawals.get(&edit).map_or(Answer::No, |&by| this.landed[by]);
        let in_effect = |edit: usize| this.landed[edit].min(!reverted(edit)).min(!withdrawn(edit));
        this.in_effect = (0..history.edits.len()).map(in_effect).collect();
        this
    }

    /// Edits that cannot overwrite each other: a run, or the part of one up to or after the end of a reverted span.
    pub fn group_of(&self, history: &History<'a>, edit: usize) -> Group<'a> {
        let run = history.edit(edit).run.as_str();
        (run, self.targets.get(run).is_some_and(|target| edit <= *target.span.end()))
    }

    pub fn target_of(&self, history: &History, edit: usize) -> Option<&Target> {
        self.targets.get(history.edit(edit).run.as_str()).filter(|target| target.span.contains(&edit))
    }
}

/// An edit has landed if it was saved, or shows at the end, or is an ancestor of a write that has landed.
fn landed(history: &History) -> Vec<Answer> {
    let mut landed: Vec<_> =
        history.edits.iter().map(|edit| if edit.refused() { Answer::No } else { Answer::Maybe }).collect();
    let writer = |mark: char| history.marks.get(&mark).and_then(|mark| mark.writer);
    let mut known: Vec<_> = (0..landed.len()).filter(|&edit| history.edits[edit].saved().is_some()).collect();
    known.extend(history.final_marks.iter().filter_map(|&mark| writer(mark)));
    for revert in history.reverts.iter().filter(|revert| revert.saved().is_some()) {
        if let Action::Through(last) | Action::Span { last, .. } = &revert.request().action {
            known.push(history.edit_by_key[last.as_str()]);
        }
    }
    while let Some(index) = known.pop() {
        if landed[index] == Answer::Maybe {
            landed[index] = Answer::Yes;
            let edit = history.edit(index);
            known.extend(edit.follows.iter().map(|key| history.edit_by_key[key.as_str()]));
            for splice in &edit.splices {
                known.extend(marks_of(&splice.deleted).chain(splice.left).chain(splice.right).filter_map(writer));
            }
        }
    }
    landed
}

fn target(history: &History, run: &str, verdict: &mut Verdict) -> Target {
    let asked: Vec<_> = history.reverts_of[run].iter().map(|&index| &history.reverts[index]).collect();
    let span = asked.iter().find_map(|revert| match &revert.request().action {
        Action::Span { first, last } => Some(history.edit_by_key[first.as_str()]..=history.edit_by_key[last.as_str()]),
        _ => None,
    });
    let taken: Vec<_> = history.attempts_on(run).collect();
    let promise = match taken.len() {
        0 => Promise::Whole,
        1 => Promise::Revert,
        _ => Promise::Undo,
    };
    let allowed = allowed_state(&taken);
    let claims = claimed_states(history, run, &taken, span.is_none());
    let reverted = match claims.iter().copied().collect::<Vec<_>>()[..] {
        [] => allowed,
        [claim] if allowed == Answer::Maybe || allowed == claim.into() => claim.into(),
        _ => {
            let why = format_args!("peers say of run {run} reverted={claims:?}, and its requests allow {allowed:?}");
            verdict.fail(promise, history.doc, why);
            allowed
        }
    };
    if reverted == Answer::Yes {
        verdict.exercise(Promise::Revert);
    }
    if reverted != Answer::Maybe && taken.iter().filter(|revert| revert.accepted().next().is_some()).count() > 1 {
        verdict.exercise(Promise::Undo);
    }
    Target { span: span.unwrap_or(0..=usize::MAX), reverted, promise }
}

/// What the settled replicas say of the run, in reports and listings.
fn claimed_states(history: &History, run: &str, taken: &[&Write<Revert>], whole: bool) -> BTreeSet<bool> {
    let names: BTreeSet<_> = taken.iter().flat_map(|revert| revert.accepted()).map(|(_, name)| name).collect();
    let reports = history.reports.iter().filter(|it| history.is_final(&it.call) && names.contains(it.revert.as_str()));
    let listings = history.listings.iter().filter(|listing| whole && history.is_final(&listing.call));
    let listed = listings.flat_map(|listing| &listing.runs).filter(|listed| listed.run == run);
    // Only a choice is written as a settlement. Any other request's report answers for the run, whatever it is called.
    let has_choice = history.notes.iter().any(|note| matches!(&note.deed, Deed::Choice { run: of } if of == run));
    reports
        .filter(|report| !(report.settles && has_choice))
        .map(|report| report.reverted)
        .chain(listed.map(|listed| listed.reverted))
        .collect()
}

/// Whether the run must end reverted, over every way in which the requests could have met.
///
/// A revert writes the next odd level above what its peer holds, an undo the level of what it names plus one, and
/// the highest level wins. The bounds are loose only where the record cannot tell what a peer held.
fn allowed_state(taken: &[&Write<Revert>]) -> Answer {
    let place = |key: &String| taken.iter().position(|other| other.request().key == *key);
    let mut levels = vec![(0, 0); taken.len()];
    // A revert may have seen one that was sent later and answered sooner, so the upper bounds need several rounds.
    for _ in 0..taken.len() {
        for (index, revert) in taken.iter().enumerate() {
            levels[index] = if let Action::Undo(named) = &revert.request().action {
                place(named).map_or((0, 0), |named| (levels[named].0 + 1, levels[named].1 + 1))
            } else {
                let held = revert.request().after.iter().filter_map(place).map(|other| levels[other].0).max();
                let could_hold = |&other: &usize| {
                    taken[other].sent_us() <= last_chance_us(revert)
                        && (revert.0.len() > 1 || !follows(taken, other, index))
                };
                let most = (0..taken.len()).filter(could_hold).map(|other| levels[other].1).max();
                (held.unwrap_or(0) | 1, most.unwrap_or(0) | 1)
            };
        }
    }
    let saved = taken.iter().zip(&levels).filter(|(revert, _)| revert.saved().is_some());
    let floor: u32 = saved.map(|(_, &(low, _))| low).max().unwrap_or(0);
    // One request's levels all have one parity, so its highest tells whether it could be the winner.
    let could_win = |parity| levels.iter().any(|&(_, high)| high % 2 == parity && high >= floor);
    match (could_win(1), could_win(0) || floor == 0) {
        (true, true) => Answer::Maybe,
        (reverted, _) => reverted.into(),
    }
}

/// The last moment at which a peer could have made this write.
fn last_chance_us(revert: &Write<Revert>) -> u64 {
    let ended =
        |(call, outcome): (&crate::Call, _)| if outcome == &Outcome::Unknown { u64::MAX } else { call.ended_us };
    revert.calls().map(ended).max().unwrap_or(u64::MAX)
}

/// Whether `later` is known to have been made by a peer that held `earlier`.
fn follows(taken: &[&Write<Revert>], later: usize, earlier: usize) -> bool {
    let request = taken[later].request();
    let undone = if let Action::Undo(named) = &request.action { Some(named) } else { None };
    let held = |other: &usize| request.after.iter().chain(undone).any(|key| *key == taken[*other].request().key);
    later == earlier || (earlier..later).filter(held).any(|other| follows(taken, other, earlier))
}
