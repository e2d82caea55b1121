//! The final text, mark by mark: each shows exactly if it should, and in the order that everyone saw.

use std::collections::{BTreeMap, BTreeSet};

use crate::faults::Timeline;
use crate::history::{History, Mark, marks_of};
use crate::standing::{Answer, Group, Standing};
use crate::{Promise, Verdict, is_mark};

pub(crate) fn check_marks(history: &History, standing: &Standing, verdict: &mut Verdict) {
    let overwriters = overwriters(history, standing);
    for (&character, mark) in &history.marks {
        let shows = history.final_marks.contains(&character);
        match (should_show(mark, standing), shows) {
            (Answer::Yes, false) if may_be_covered(history, standing, mark, &overwriters) => {
                verdict.count("marks that stayed hidden beside someone's overwrite", 1);
            }
            (Answer::Yes, false) | (Answer::No, true) => accuse(history, standing, character, shows, verdict),
            (Answer::Maybe, _) => verdict.count("marks that the record leaves open", 1),
            _ => verdict.count("marks checked", 1),
        }
    }
    if !history.final_text.chars().filter(|&c| !is_mark(c)).eq(history.first_text.chars().filter(|&c| !is_mark(c))) {
        verdict.fail(Promise::Revert, history.doc, format_args!("the padding, which nobody edited, has changed"));
    }
}

/// What holds for marks and words alike.
pub(crate) fn check(history: &History, timeline: &Timeline, verdict: &mut Verdict) {
    check_order(history, verdict);
    for edit in &history.edits {
        if edit.saved().is_some_and(|call| timeline.crashed_after(call)) {
            verdict.exercise(Promise::Saved);
        }
        let names: BTreeSet<_> = edit.accepted().map(|(_, name)| name).collect();
        if names.len() > 1 {
            verdict.fail(Promise::Retry, history.doc, format_args!("edit {} became {names:?}", edit.request().key));
        }
        if !names.is_empty() && edit.calls().any(|(call, _)| call.peer != edit.request().call.peer) {
            verdict.exercise(Promise::Retry);
        }
    }
}

/// A mark shows if the edit that wrote it is in effect, and none that deletes it is.
pub(crate) fn should_show(mark: &Mark, standing: &Standing) -> Answer {
    let written = mark.writer.map_or(Answer::Yes, |edit| standing.in_effect[edit]);
    mark.deleters.iter().fold(written, |shows, &edit| shows.min(!standing.in_effect[edit]))
}

/// For each stretch, the runs that may have deleted something in it.
fn overwriters<'a>(history: &History<'a>, standing: &Standing<'a>) -> BTreeMap<usize, BTreeSet<Group<'a>>> {
    let mut runs = BTreeMap::<_, BTreeSet<_>>::new();
    for mark in history.marks.values() {
        let deleters = mark.deleters.iter();
        // A span may take back a deletion and leave the typing that continued it.
        let may_stand = |&&edit: &&usize| {
            history.edits_of(&history.edit(edit).run).last().is_some_and(|&last| standing.in_effect[last] > Answer::No)
                || standing.in_effect[edit] > Answer::No
                || standing.targets.get(history.edit(edit).run.as_str()).is_some_and(|it| it.reverted < Answer::Yes)
        };
        runs.entry(mark.stretch)
            .or_default()
            .extend(deleters.filter(may_stand).map(|&e| standing.group_of(history, e)));
    }
    runs
}

/// "Except slots that others later changed": text that a revert or an undo would bring back may stay away if another
/// run overwrote its place. Where exactly that applies is the product's policy, so the checker asks only that the
/// other run deleted something in the same stretch, and (in `reports`) that the report owns up to it.
fn may_be_covered(
    history: &History,
    standing: &Standing,
    mark: &Mark,
    overwriters: &BTreeMap<usize, BTreeSet<Group>>,
) -> bool {
    let attempted = |&&edit: &&usize| {
        standing.target_of(history, edit).is_some() && history.attempts_on(&history.edit(edit).run).next().is_some()
    };
    let others = |&edit: &usize| overwriters[&mark.stretch].iter().any(|&it| it != standing.group_of(history, edit));
    mark.writer.iter().chain(&mark.deleters).filter(attempted).any(others)
}

pub(crate) fn accuse(history: &History, standing: &Standing, character: char, shows: bool, verdict: &mut Verdict) {
    let mark = &history.marks[&character];
    let involved = || mark.writer.iter().chain(&mark.deleters).copied();
    let promise = match involved().find_map(|edit| standing.target_of(history, edit)) {
        Some(target) => target.promise,
        None if involved().any(|edit| standing.landed[edit] == Answer::No) => Promise::Retry,
        None if involved().next().is_some() => Promise::Saved,
        None => Promise::Revert,
    };
    let describe = |index: usize| {
        let (edit, landed, in_effect) = (history.edit(index), standing.landed[index], standing.in_effect[index]);
        format!("{} (run {}, landed {landed:?}, in effect {in_effect:?})", edit.key, edit.run)
    };
    let writer = mark.writer.map_or("the first text".to_owned(), describe);
    let deleters: Vec<_> = mark.deleters.iter().copied().map(describe).collect();
    let wrong = if shows { "shows" } else { "is missing" };
    let why = format_args!("{} {wrong}: written by {writer}, deleted by {deleters:?}", history.name(character));
    verdict.fail(promise, history.doc, why);
}

/// Everything that anyone saw or wrote must fit one order of the marks, so the graph of neighbours has no cycle.
fn check_order(history: &History, verdict: &mut Verdict) {
    let mut pairs = BTreeSet::new();
    // Lines of prose move, so only the order within each lasts.
    let in_one_line = |pair: &&[char]| history.layout.lines.get(&pair[0]) == history.layout.lines.get(&pair[1]);
    let mut add = |marks: Vec<char>| pairs.extend(marks.windows(2).filter(in_one_line).map(|pair| (pair[0], pair[1])));
    let texts: BTreeSet<&str> = history.reads.iter().map(|read| read.text.as_str()).collect();
    texts.into_iter().chain([history.first_text]).for_each(|text| add(marks_of(text).collect()));
    for splice in history.edits.iter().flat_map(|edit| &edit.request().splices) {
        for text in [&splice.inserted, &splice.deleted] {
            add(splice.left.into_iter().chain(marks_of(text)).chain(splice.right).collect());
        }
    }
    let mut waiting = BTreeMap::<char, usize>::new();
    for &(before, after) in &pairs {
        waiting.entry(before).or_default();
        *waiting.entry(after).or_default() += 1;
    }
    let mut free: Vec<char> = waiting.iter().filter(|(_, count)| **count == 0).map(|(&mark, _)| mark).collect();
    while let Some(mark) = free.pop() {
        for (_, after) in pairs.range((mark, char::MIN)..=(mark, char::MAX)) {
            if *waiting.entry(*after).and_modify(|count| *count -= 1).or_default() == 0 {
                free.push(*after);
            }
        }
    }
    if let Some(mark) = marks_of(history.final_text).find(|mark| waiting.get(mark).is_some_and(|&count| count > 0)) {
        verdict.fail(
            Promise::Revert,
            history.doc,
            format_args!("marks changed their order near {}", history.name(mark)),
        );
    }
}
