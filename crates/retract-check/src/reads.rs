//! What replicas showed along the way, and at the end.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{History, marks_of};
use crate::standing::{Answer, Standing};
use crate::{Action, Promise, Read, Verdict};

pub(crate) fn check(history: &History, standing: &Standing, verdict: &mut Verdict) {
    let mut by_version = BTreeMap::<&str, &Read>::new();
    let settled = history.reads.iter().find(|read| history.is_final(&read.call));
    let witnesses = run_witnesses(history, standing);
    for &read in &history.reads {
        let (peer, at) = (&read.call.peer, read.call.sent_us);
        let mut fail = |promise, why: &str| verdict.fail(promise, history.doc, format_args!("{peer} at {at} {why}"));
        let twin = by_version.entry(&read.version).or_insert(read);
        if twin.text != read.text {
            fail(Promise::Convergence, &format!("gave another text than {} for one version", twin.call.peer));
        }
        if let Some(other) = settled.filter(|other| history.is_final(&read.call) && other.version != read.version) {
            fail(Promise::Convergence, &format!("ended on another version than {}", other.call.peer));
        }
        let mut shown = BTreeSet::new();
        for mark in marks_of(&read.text) {
            let writer = history.marks.get(&mark).map(|mark| mark.writer);
            if !shown.insert(mark) {
                fail(Promise::Retry, &format!("showed {} twice", history.name(mark)));
            } else if writer.is_none_or(|edit| edit.is_some_and(|edit| standing.landed[edit] == Answer::No)) {
                fail(Promise::Retry, &format!("showed {}, which no accepted edit wrote", history.name(mark)));
            }
        }
        for (run, marks) in &witnesses {
            let mut rest = marks.iter().skip_while(|mark| shown.contains(mark));
            if let (Some(&gap), Some(&later)) = (rest.next(), rest.find(|mark| shown.contains(mark))) {
                let promise = if history.reverts_of.contains_key(run) { Promise::Whole } else { Promise::Saved };
                fail(
                    promise,
                    &format!("showed a part of run {run}: {} without {}", history.name(later), history.name(gap)),
                );
            }
        }
        if let Some((promise, why)) = missing_after(history, standing, read, &shown) {
            fail(promise, &why);
        }
    }
    for past in &history.recalled {
        let Some(twin) = by_version.get(past.version.as_str()) else {
            by_version.insert(&past.version, past);
            continue;
        };
        verdict.count("mirrors and writers' texts compared with their version", 1);
        if twin.text != past.text {
            let (peer, at, other) = (&twin.call.peer, twin.call.sent_us, &past.call.peer);
            let why = format_args!("{peer} at {at} showed another text than {other} recalls for that version");
            verdict.fail(Promise::Convergence, history.doc, why);
        }
    }
    check_listings(history, verdict);
}

/// For each run, and apart for the span of it that was reverted, marks in the order of writing that nobody deleted.
/// A replica holds a beginning of the run, all in effect or not at all, so it shows a beginning of each list.
fn run_witnesses<'a>(history: &History<'a>, standing: &Standing<'a>) -> Vec<(&'a str, Vec<char>)> {
    // While a run stands reverted, whoever overwrites a stretch may cover the run's marks in it for good.
    let mut deleters = BTreeMap::<usize, BTreeSet<_>>::new();
    for mark in history.marks.values() {
        deleters.entry(mark.stretch).or_default().extend(mark.deleters.iter().map(|&e| standing.group_of(history, e)));
    }
    let mut lists = Vec::new();
    for (&run, edits) in &history.runs {
        let coverable = |mark: &char| deleters[&history.marks[mark].stretch].iter().any(|&other| other != (run, true));
        let (selected, others): (Vec<usize>, Vec<usize>) =
            chain(history, edits).into_iter().partition(|&edit| standing.target_of(history, edit).is_some());
        let witnesses = |edits: Vec<usize>| edits.into_iter().flat_map(|edit| history.witnesses(edit));
        lists.push((run, witnesses(selected).filter(|mark| !coverable(mark)).collect()));
        lists.push((run, witnesses(others).collect()));
    }
    lists.retain(|(_, marks): &(_, Vec<_>)| marks.len() > 1);
    lists
}

/// The run's last edit and those that it follows, oldest first. An edit that its writer gave up on is left out.
fn chain(history: &History, edits: &[usize]) -> Vec<usize> {
    let previous = |&edit: &usize| history.edit(edit).follows.as_deref().map(|key| history.edit_by_key[key]);
    let mut chain: Vec<_> = std::iter::successors(edits.last().copied(), previous).take(edits.len()).collect();
    chain.reverse();
    chain
}

/// A read `after` a write shows that write, unless a revert or an undo could have overtaken it.
fn missing_after(
    history: &History,
    standing: &Standing,
    read: &Read,
    shown: &BTreeSet<char>,
) -> Option<(Promise, String)> {
    let key = read.after.as_deref()?;
    let asked = |run| history.attempts_on(run).filter(|revert| revert.sent_us() <= read.call.ended_us);
    if let Some(&edit) = history.edit_by_key.get(key) {
        let lacking = history.witnesses(edit).find(|mark| !shown.contains(mark))?;
        let why = format!("lacked {} in a read after its edit", history.name(lacking));
        return asked(&history.edit(edit).run).next().is_none().then_some((Promise::Saved, why));
    }
    let run = &history.reverts[*history.revert_by_key.get(key)?].request().run;
    let selected = history.edits_of(run).iter().filter(|&&edit| standing.target_of(history, edit).is_some());
    let left = selected.flat_map(|&edit| history.witnesses(edit)).find(|mark| shown.contains(mark))?;
    let undone = asked(run).any(|revert| matches!(revert.request().action, Action::Undo(_)));
    (!undone)
        .then(|| (Promise::Whole, format!("showed {} in a read after the revert of run {run}", history.name(left))))
}

/// A replica that lists a run as reverted holds every edit that the revert named.
fn check_listings(history: &History, verdict: &mut Verdict) {
    for listing in &history.listings {
        for listed in listing.runs.iter().filter(|listed| listed.reverted) {
            let asked = history.attempts_on(&listed.run).filter(|revert| revert.sent_us() <= listing.call.ended_us);
            let named = asked.filter_map(|revert| match &revert.request().action {
                Action::Through(last) | Action::Span { last, .. } => {
                    let through = chain_through(history, &listed.run, history.edit_by_key[last.as_str()]);
                    Some(through.iter().map(|&edit| history.edit(edit).splices.len() as u64).sum())
                }
                Action::Run | Action::Unseen => Some(0),
                Action::Undo(_) => None,
            });
            let (peer, run, held) = (&listing.call.peer, &listed.run, listed.edits);
            let why = match named.min() {
                None => format!("{peer} listed run {run} as reverted, though no revert of it was accepted"),
                Some(named) if held < named => format!("{peer} reverted run {run} with {held} of {named} edits"),
                Some(_) => continue,
            };
            verdict.fail(Promise::Whole, history.doc, format_args!("{why}"));
        }
    }
}

fn chain_through(history: &History, run: &str, last: usize) -> Vec<usize> {
    let edits = history.edits_of(run);
    chain(history, &edits[..edits.partition_point(|&edit| edit <= last)])
}
