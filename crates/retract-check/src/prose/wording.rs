//! The final text, as a reader would check it: the right words, each whole, in its own line and under its own author.

use std::collections::BTreeSet;

use super::stretches;
use crate::history::{History, Mark, marks_of};
use crate::standing::{Answer, Standing};
use crate::text::{accuse, should_show};
use crate::words::spelt;
use crate::{Deed, Gesture, KeptKind, Promise, Verdict, find_marks};

pub(super) fn check(history: &History, standing: &Standing, verdict: &mut Verdict) {
    let open = open_lines(history, standing);
    let is_judged = |mark: &char| history.layout.lines.get(mark).is_some_and(|line| !open.contains(line));
    let reports = history.reports.iter().filter(|report| history.is_final(&report.call));
    let kept: Vec<_> = reports.flat_map(|report| &report.kept).collect();
    let listed = |kind| kept.iter().filter(|it| it.kind == kind).flat_map(|it| marks_of(&it.text)).collect();
    let [not_restored, not_removed]: [BTreeSet<char>; 2] = [KeptKind::NotRestored, KeptKind::NotRemoved].map(listed);
    for (&character, mark) in &history.marks {
        let shows = history.final_marks.contains(&character);
        let expected = if is_judged(&character) { should_show(mark, standing) } else { Answer::Maybe };
        let is_reported = if shows { &not_removed } else { &not_restored }.contains(&character);
        if expected == Answer::Maybe {
            verdict.count("words that the record leaves open", 1);
        } else if expected == shows.into() {
            verdict.count("words checked", 1);
        } else if let Some(why) = excuse(history, standing, mark, is_reported) {
            verdict.count(why, 1);
        } else {
            accuse(history, standing, character, shows, verdict);
        }
    }
    check_lines(history, &open, verdict);
    check_spelling(history, standing, verdict);
    check_authors(history, verdict);
    for (&edit, gesture) in &history.layout.gestures {
        if matches!(gesture, Gesture::Move | Gesture::Paste) && standing.landed[edit] == Answer::Yes {
            verdict.exercise(Promise::Move);
        }
    }
}

/// Lines that may have been cut and never pasted.
fn open_lines(history: &History, standing: &Standing) -> BTreeSet<usize> {
    let mut open = BTreeSet::new();
    for (&edit, gesture) in &history.layout.gestures {
        let Gesture::Cut { text } = gesture else { continue };
        if may_be_last(history, standing, edit) {
            open.extend(marks_of(text).filter_map(|mark| history.layout.lines.get(&mark)));
        }
    }
    open
}

/// Whether the edit may have landed without the next one of its run.
fn may_be_last(history: &History, standing: &Standing, edit: usize) -> bool {
    let next = history.edits_of(&history.edit(edit).run).iter().find(|&&later| later > edit);
    standing.landed[edit] > Answer::No && next.is_none_or(|&next| standing.landed[next] < Answer::Yes)
}

/// Why a word may differ from what its writer and deleters alone make of it. Only a reviewer's choice reaches a word
/// whose edits nobody asked to take back, and nothing reaches a word of the first text that nobody deleted.
fn excuse(history: &History, standing: &Standing, mark: &Mark, is_reported: bool) -> Option<&'static str> {
    let edits = || mark.writer.iter().chain(&mark.deleters).copied();
    let layout = &history.layout;
    if edits().next().is_some() && layout.is_decided(mark.stretch) {
        Some("words left to a reviewer's choice")
    } else if !layout.is_contested(mark.stretch) {
        None
    } else if is_reported && edits().any(|edit| standing.target_of(history, edit).is_some()) {
        Some("words that others' edits held, as reported")
    } else {
        edits()
            .any(|edit| layout.withdrawals.contains_key(&edit))
            .then_some("words that others' edits held from Ctrl-Z")
    }
}

/// However lines moved, each is still one line, with its own words and no others.
fn check_lines(history: &History, open: &BTreeSet<usize>, verdict: &mut Verdict) {
    let mut seen = BTreeSet::new();
    for text in history.final_text.split_inclusive('\n') {
        let lines: BTreeSet<_> = marks_of(text).filter_map(|mark| history.layout.lines.get(&mark).copied()).collect();
        let judged: Vec<_> = lines.difference(open).copied().collect();
        let is_whole = match judged[..] {
            [] => !open.is_empty(),
            [line] => seen.insert(line) && text.ends_with('\n'),
            _ => false,
        };
        if !is_whole {
            verdict.fail(Promise::Move, history.doc, format_args!("{text:?} is not one whole line, but of {lines:?}"));
        }
    }
}

/// Every row of letters is one word. A word that its typist never finished may stay, and so may what the peer marks.
fn check_spelling(history: &History, standing: &Standing, verdict: &mut Verdict) {
    let unfinished = (0..history.edits.len()).filter(|&edit| may_be_last(history, standing, edit));
    let unfinished: BTreeSet<_> =
        unfinished.flat_map(|it| &history.edit(it).splices).map(|it| it.inserted.trim()).collect();
    let (mut marked, mut settled) = (Vec::new(), BTreeSet::new());
    for note in &history.notes {
        match &note.deed {
            Deed::Marked { places } => marked.extend(places.iter().cloned()),
            Deed::Settlement { around, .. } => settled.extend(stretches(history, around)),
            _ => {}
        }
    }
    let text: Vec<char> = history.final_text.chars().collect();
    let mut at = 0;
    for row in text.split(|character| !character.is_alphabetic()) {
        let (place, spelling) = (at..at + row.len(), String::from_iter(row));
        at = place.end + 1;
        if row.is_empty() || find_marks(row).any(|(found, _)| found.len() == row.len()) {
            continue;
        }
        let before = find_marks(&text[..place.end]).last().and_then(|(_, mark)| history.marks.get(&mark));
        if unfinished.contains(spelling.as_str()) {
            verdict.count("words that were never finished", 1);
        } else if marked.iter().any(|it| it.start < place.end && place.start < it.end)
            || before.is_some_and(|mark| settled.contains(&mark.stretch))
        {
            verdict.count("words that nobody wrote, marked or settled", 1);
        } else {
            verdict.fail(
                Promise::Wording,
                history.doc,
                format_args!("nobody wrote {spelling:?}, and it is not marked"),
            );
        }
    }
}

/// Moved, restored and pasted-over words keep their first writer.
fn check_authors(history: &History, verdict: &mut Verdict) {
    for note in &history.notes {
        let Deed::Authorship { stretches } = &note.deed else { continue };
        for (run, text) in stretches {
            for character in marks_of(text) {
                let Some(mark) = history.marks.get(&character) else { continue };
                let writer = mark.writer.map(|edit| history.edit(edit).run.as_str());
                verdict.exercise(Promise::Wording);
                if writer != history.runs.contains_key(run.as_str()).then_some(run) {
                    let why = format_args!("{} is given to run {run}, and its writer is {writer:?}", spelt(character));
                    verdict.fail(Promise::Wording, history.doc, why);
                }
            }
        }
    }
}
