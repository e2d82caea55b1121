//! Texts and reports on three replicas. Refusals are not the model's.

use std::collections::BTreeMap;

use retract_model::{ChangeId, History, KeptKind, RunId, Step, Target, Version};
use retract_prose::Styles;
use retract_traffic::Way;
use toml::{Table, Value};

use crate::{locate, number, play_all, require, string, strings};

#[test]
fn every_case_holds() {
    play_all(include_str!("../../../../tests/semantics/cases.toml"), play);
}

#[test]
fn every_case_that_generated_drafting_found_holds() {
    play_all(include_str!("../../../../tests/more-cases.toml"), play);
}

fn play(start: &str, steps: &[&Table]) -> Result<(), String> {
    let (mut history, mut all) = (History::default(), Version::default());
    history.edit(&mut all, 0, &[Step::Whole(start.into(), Styles::Take)]);
    let (mut peers, mut is_split) = ([all.clone(), all.clone(), all.clone()], false);
    // Each run with its changes, and each revert or undo.
    let (mut runs, mut reviews) = (BTreeMap::<&str, (RunId, Vec<ChangeId>)>::new(), BTreeMap::new());
    for step in steps.iter().filter(|step| !step.contains_key("refused")) {
        let (base, mut made) = (&mut peers[number(step, "peer")], Vec::new());
        if let Some((name, pattern)) = string(step, "by").zip(string(step, "edit")) {
            let next = runs.len() as RunId + 1;
            let (run, changes) = runs.entry(name).or_insert((next, Vec::new()));
            let way = if step.contains_key("keys") { Way::Backspace } else { Way::Splice };
            let text = history.view(base).text();
            let keys = way.keys(locate(&text, pattern).first().ok_or(format!("{pattern:?} is not in {text:?}"))?, None);
            made.extend(keys.into_iter().map(|key| history.edit(base, *run, &[Step::Typed(key)])));
            changes.extend(&made);
        } else if let Some((run, changes)) = string(step, "revert").map(|name| &runs[name]) {
            let edit = |at: usize| Some(changes[step.get("edits")?[at].as_integer()? as usize]);
            let span = edit(0).zip(edit(1)).map(|(first, last)| Target::Ops(history.ops_between(*run, first, last)));
            made.push(history.flip(base, span.unwrap_or(Target::Run(*run)), true));
        } else if let Some(name) = string(step, "undo") {
            made.push(history.undo(base, reviews[name]));
        } else if step.contains_key("expect") {
            check(&history, base, step, string(step, "of").map(|name| reviews[name]))?;
        }
        reviews.extend(string(step, "as").zip(made.first().copied()));
        made.into_iter().for_each(|change| all.add(change));
        is_split = (is_split || step.contains_key("split")) && !step.contains_key("heal");
        if !is_split {
            peers.fill(all.clone());
        }
    }
    Ok(())
}

fn check(history: &History, version: &Version, step: &Table, review: Option<ChangeId>) -> Result<(), String> {
    let view = history.view(version);
    let (text, list) = (view.text(), |key| strings(step, key));
    let has = || list("expect").iter().all(|piece| text.matches(piece).count() == 1);
    let is_right = string(step, "expect").map_or_else(has, |wanted| wanted == text);
    require(is_right && list("lacks").iter().all(|piece| !text.contains(piece)), || format!("it gives {text:?}"))?;

    let Some(report) = review.map(|review| history.kept(&view, review)) else { return Ok(()) };
    let (stranded, kept): (Vec<_>, Vec<_>) = report.iter().partition(|it| it.kind == KeptKind::Stranded);
    let mut got: Vec<_> = kept.iter().map(|it| (format!("{:?}", it.kind).to_lowercase(), &*it.text)).collect();
    let entries = step.get("kept").and_then(Value::as_array).into_iter().flatten();
    let mut wanted: Vec<_> =
        entries.filter_map(|it| Some((it[0].as_str()?.replace('_', ""), it[1].as_str()?))).collect();
    got.sort();
    wanted.sort();
    let is_stranded = list("stranded").iter().all(|piece| stranded.iter().any(|it| it.text == *piece));
    let is_empty = !wanted.is_empty() || step.contains_key("stranded") || stranded.is_empty();
    require(got == wanted && is_stranded && is_empty, || format!("its report is {report:?}"))
}
