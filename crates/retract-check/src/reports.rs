//! The settled reports: equal on every replica, and true to the final text.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{History, marks_of};
use crate::standing::{Answer, Standing};
use crate::{KeptKind, Promise, Report, Verdict};

pub(crate) fn check(history: &History, standing: &Standing, verdict: &mut Verdict) {
    let mut run_of = BTreeMap::new();
    for revert in &history.reverts {
        run_of.extend(revert.accepted().map(|(_, name)| (name, revert.request().run.as_str())));
    }
    let text: Vec<char> = history.final_text.chars().collect();
    let authors: BTreeMap<&str, &str> = (history.edits.iter())
        .flat_map(|edit| edit.accepted().map(|(_, change)| (change, edit.request().author.as_str())))
        .collect();
    let mut first = BTreeMap::<&str, &Report>::new();
    for &report in history.reports.iter().filter(|report| history.is_final(&report.call)) {
        let Some(&run) = run_of.get(report.revert.as_str()) else { continue };
        let fault = match first.get(report.revert.as_str()) {
            Some(other) if other.kept == report.kept => continue,
            Some(other) => Err(format!("differs from that on {}", other.call.peer)),
            // Which words a report of prose must list is judged with the wording.
            None if history.is_prose => check_places(report, &text, &authors),
            None => check_places(report, &text, &authors).and_then(|()| check_marks(history, standing, run, report)),
        };
        first.entry(&report.revert).or_insert(report);
        verdict.count("reports checked", 1);
        verdict.count("kept places in them", report.kept.len());
        if let Err(why) = fault {
            let (revert, peer) = (&report.revert, &report.call.peer);
            verdict.fail(Promise::Revert, history.doc, format_args!("report {revert} of run {run} on {peer} {why}"));
        }
    }
}

/// Entries are in document order, show where they say, and blame the right author.
fn check_places(report: &Report, text: &[char], authors: &BTreeMap<&str, &str>) -> Result<(), String> {
    if !report.kept.is_sorted_by_key(|kept| kept.at) {
        return Err("is not in document order".into());
    }
    for kept in &report.kept {
        let shows = matches!(kept.kind, KeptKind::NotRemoved | KeptKind::Stranded);
        let length = if shows { kept.text.chars().count() } else { 0 };
        let there = text.get(kept.at..kept.at + length);
        if !there.is_some_and(|there| there.iter().copied().eq(kept.text.chars().take(length))) {
            return Err(format!("has a {:?} entry that is not at {}", kept.kind, kept.at));
        }
        let misnamed = |(author, change): &&(String, String)| authors.get(change.as_str()).is_some_and(|a| a != author);
        if let Some((author, change)) = kept.by.iter().find(misnamed) {
            return Err(format!("blames {author} for {change}"));
        }
    }
    Ok(())
}

/// The report lists exactly those of the run's marks that others kept from changing.
fn check_marks(history: &History, standing: &Standing, run: &str, report: &Report) -> Result<(), String> {
    let listed: BTreeMap<char, KeptKind> =
        report.kept.iter().flat_map(|kept| marks_of(&kept.text).map(|mark| (mark, kept.kind))).collect();
    let span = &standing.targets[run].span;
    let own = |edit: usize| span.contains(&edit) && history.edit(edit).run == run;
    let splices = history.edits_of(run).iter().flat_map(|&edit| &history.edit(edit).splices);
    let touched = splices.flat_map(|splice| marks_of(&splice.inserted).chain(marks_of(&splice.deleted)));
    for character in touched.chain(listed.keys().copied()).collect::<BTreeSet<_>>() {
        let mark = history.marks.get(&character).ok_or("lists a mark that nobody wrote")?;
        let landed = |edit: usize| if own(edit) { standing.landed[edit] } else { Answer::No };
        let inserted = mark.writer.map_or(Answer::No, landed);
        let deleted = mark.deleters.iter().map(|&edit| landed(edit)).max().unwrap_or(Answer::No);
        let others = mark.deleters.iter().filter(|&&edit| !own(edit)).map(|&edit| standing.in_effect[edit]).max();
        let (kind, shows) = (listed.get(&character).copied(), history.final_marks.contains(&character));
        let right = if inserted == Answer::Maybe || deleted == Answer::Maybe {
            true
        } else if inserted == deleted {
            kind.is_none() || (kind == Some(KeptKind::Stranded) && inserted == Answer::No)
        } else if (deleted == Answer::Yes) == report.reverted {
            // What someone wrote inside the run's text, and the run then deleted, comes back without its surroundings.
            kind == (!shows).then_some(KeptKind::NotRestored)
                || (shows && report.reverted && kind == Some(KeptKind::Stranded))
        } else {
            match others.unwrap_or(Answer::No) {
                Answer::Yes => kind == Some(KeptKind::AlreadyRemoved),
                Answer::Maybe => matches!(kind, None | Some(KeptKind::AlreadyRemoved)),
                Answer::No => kind.is_none(),
            }
        };
        if !right {
            let facts = format!("shows {shows}, inserted {inserted:?}, deleted {deleted:?}, by others {others:?}");
            return Err(format!(
                "(reverted {}) lists {} as {kind:?}: {facts}",
                report.reverted,
                history.name(character)
            ));
        }
    }
    Ok(())
}
