//! Texts, `kept`, `stranded` and `merged`. The other reasons to check, clauses and agents' rights are not the model's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use retract_model::{Action, ChangeId, Choice, History, Kept, KeptKind, OpId, RunId, Step, Target, Version};
use retract_prose::{Styles, apply};
use retract_traffic::{Move, Way};
use toml::{Table, Value};

use crate::{locate, number, play_all, require, string, strings};

const WRITERS: [&str; 5] = ["lee", "kim", "agent", "agent_again", "agent2"];

#[test]
fn every_case_holds_in_three_ways_raced_or_not() {
    let mut source = include_str!("../../../../tests/drafting/cases.toml").to_owned();
    let pieces = source.parse::<Table>().expect("it is TOML")["pieces"].as_table().cloned().expect("it has pieces");
    for (name, piece) in pieces.iter().chain(&pieces) {
        source = source.replace(&format!("{{{name}}}"), &piece.as_str().expect("it is text").replace('\n', "\\n"));
    }
    play_all(&source, |start, steps| {
        let can_race = steps.iter().all(|step| !step.contains_key("unaware") && !step.contains_key("contested"));
        let ways = Way::ALL.into_iter().flat_map(|way| [(way, false), (way, can_race)]);
        ways.filter(|_| steps.iter().all(|step| !step.contains_key("clause"))).try_for_each(|(way, races)| {
            Story::new(start, way, races).play(steps).map_err(|wrong| format!("{way:?}, raced {races}: {wrong}"))
        })
    });
}

struct Story<'a> {
    start: &'a str,
    way: Way,
    races: bool,
    history: History,
    /// All changes after each step, and before the lawyers' last edits.
    versions: Vec<Version>,
    before_typing: Version,
    /// The changes of each run's last step, and each revert.
    edits: BTreeMap<&'a str, Vec<ChangeId>>,
    reverts: BTreeMap<&'a str, ChangeId>,
}

fn run(name: &str) -> RunId {
    1 + WRITERS.iter().position(|run| *run == name).expect("it is a run") as RunId
}

impl<'a> Story<'a> {
    fn new(start: &'a str, way: Way, races: bool) -> Self {
        let (mut history, mut first) = (History::default(), Version::default());
        history.edit(&mut first, 0, &[Step::Whole(start.into(), Styles::Take)]);
        let (edits, reverts) = Default::default();
        Self { start, way, races, history, versions: vec![first.clone()], before_typing: first, edits, reverts }
    }

    fn play(mut self, steps: &[&'a Table]) -> Result<(), String> {
        for step in steps.iter().filter(|step| !step.contains_key("refused")) {
            let mut all = self.versions[self.versions.len() - 1].clone();
            let mut base = self.versions[self.versions.len() - 1 - number(step, "unaware")].clone();
            let is_review = step.contains_key("revert") || step.contains_key("undo");
            if is_review && self.races {
                base = self.before_typing.clone();
            }
            let made = self.act(step, &mut base);
            made.iter().for_each(|&change| all.add(change));
            if !["lee", "kim", "ctrl_z"].iter().any(|key| step.contains_key(*key)) {
                self.before_typing = all.clone();
            }
            self.versions.push(all);
            self.check(step, made.last().copied().filter(|_| is_review))?;
        }
        Ok(())
    }

    fn act(&mut self, step: &'a Table, base: &mut Version) -> Vec<ChangeId> {
        if let Some(name) = string(step, "ctrl_z") {
            let ops = self.history.ops_between(run(name), self.edits[name][0], usize::MAX);
            vec![self.history.flip(base, Target::Own(ops), true)]
        } else if let Some(name) = string(step, "revert") {
            let revert = self.revert(step, base, run(name));
            self.reverts.insert(string(step, "as").unwrap_or(name), revert);
            vec![revert]
        } else if let Some(name) = string(step, "undo") {
            vec![self.history.undo(base, self.reverts[name])]
        } else if let Some(action) = string(step, "settle") {
            self.settle(step, base, action).into_iter().collect()
        } else {
            let name = WRITERS.into_iter().find(|name| step.contains_key(*name)).expect("it has a writer");
            let made = self.write(step, base, name);
            self.edits.insert(name, made.clone());
            made
        }
    }

    fn revert(&mut self, step: &Table, base: &mut Version, run: RunId) -> ChangeId {
        let all = self.history.passages(&self.history.view(base), run);
        let find = |piece: &str| all.iter().find(|it| it.original.contains(piece) || it.written.contains(piece));
        let choose = |ops: &BTreeSet<OpId>| {
            let mut choices = step.get("choices").and_then(Value::as_table).into_iter().flatten();
            let own = choices.find(|(piece, _)| find(piece).is_some_and(|it| it.ops == *ops));
            match own.and_then(|it| it.1.as_str()).or(string(step, "contested")) {
                Some("keep") => Choice::Keep,
                Some("original") => Choice::Original,
                _ => Choice::Exact,
            }
        };
        let passage = string(step, "passage").and_then(find);
        self.history.revert(base, passage.map_or(Target::Run(run), |it| Target::Ops(it.ops.clone())), choose)
    }

    fn settle(&mut self, step: &Table, base: &mut Version, action: &str) -> Option<ChangeId> {
        let text = self.history.view(base).text();
        let is_meant = |(_, kept): &(ChangeId, Kept)| {
            string(step, "kind").is_none_or(|kind| kind.replace('_', "") == format!("{:?}", kept.kind).to_lowercase())
                && string(step, "at").is_none_or(|piece| meets(&text, piece, &kept.range, 1))
        };
        let (revert, kept) =
            self.history.places(&self.history.view(base)).into_iter().find(is_meant).expect("there is such a place");
        let actions = [("keep", Action::Keep), ("restore", Action::Restore), ("remove", Action::Remove)];
        Some(self.history.settle(base, revert, kept.passage?, actions.iter().find(|it| it.0 == action)?.1))
    }

    fn write(&mut self, step: &Table, base: &mut Version, name: &str) -> Vec<ChangeId> {
        let (how, patterns) = (string(step, "how").unwrap_or(""), strings(step, name));
        let (history, is_agent) = (&mut self.history, name.starts_with("agent"));
        let (text, mut made) = (history.view(base).text(), Vec::new());
        let changed = |text: String, pattern: &&str| apply(&text, &locate(&text, pattern));
        let mut send = |steps: Vec<Step>| {
            made.push(history.edit(base, run(name), &steps));
            history.view(base).text()
        };
        if let Some(to) = string(step, "to") {
            let cut = locate(&text, &format!("[{}|]", patterns[0])).remove(0);
            let asked = Move { range: cut.at..cut.at + cut.delete, to: locate(&text, &to.replace('^', "[|]"))[0].at };
            let halves = |way| asked.splices(&text.chars().collect::<Vec<_>>(), way).map(Step::Typed);
            match (how, self.way) {
                ("request", _) => _ = send(vec![Step::Move { at: cut.at, len: cut.delete, to: asked.to }]),
                ("copy", _) => _ = send(halves(Way::Backspace)[..1].into()),
                (_, Way::Splice) => _ = send(halves(Way::Splice).into()),
                (_, way) => _ = halves(way).map(|half| send(vec![half])),
            }
        } else if how == "paste all" {
            let insert = patterns.iter().fold(text.clone(), changed);
            send(vec![Step::Typed(retract_prose::Splice { at: 0, delete: text.chars().count(), insert })]);
        } else if how == "whole" {
            send(vec![Step::Whole(patterns.iter().fold(text, changed), Styles::Keep)]);
        } else if is_agent {
            patterns.iter().fold(text, |text, it| send(vec![Step::Whole(changed(text, it), Styles::Keep)]));
        } else {
            let way = match (how, self.way) {
                ("keys", Way::Splice) => Way::Select,
                _ if how == "paste" || step.contains_key("every") => Way::Splice,
                (_, way) => way,
            };
            patterns.iter().fold(text, |text, pattern| {
                let keys = locate(&text, pattern).into_iter().flat_map(|splice| way.keys(&splice, None));
                keys.fold(text, |_, key| send(vec![Step::Typed(key)]))
            });
        }
        made
    }

    fn check(&self, step: &Table, review: Option<ChangeId>) -> Result<(), String> {
        let version = &self.versions[self.versions.len() - 1];
        let (view, list) = (self.history.view(version), |key| strings(step, key));
        let (text, merged) = (view.text(), self.history.merged(&view));
        let places = || self.history.places(&view).into_iter().map(|it| it.1).collect();
        let kept: Vec<Kept> = review.map_or_else(places, |review| self.history.kept(&view, review));
        let need = |holds: bool, what: &str| require(holds, || format!("{what} is wrong in {text:?}, with {kept:?}"));

        let fold = |text: &str| text.replace('’', "'").split_whitespace().collect::<Vec<_>>().join(" ");
        let left = list("leaves").iter().fold(self.start.to_owned(), |text, it| apply(&text, &locate(&text, it)));
        let allowed = [list("gives"), list("one_of")].concat();
        need(allowed.is_empty() || allowed.contains(&&*text), "gives")?;
        need(!step.contains_key("leaves") || left == text, "leaves")?;
        need(string(step, "reads").is_none_or(|wanted| fold(wanted) == fold(&text)), "reads")?;
        need(list("has").iter().all(|piece| text.matches(piece).count() == 1), "has")?;
        need(list("lacks").iter().all(|piece| !text.contains(piece)), "lacks")?;

        let ranges =
            |all: bool| kept.iter().filter(move |it| all || it.kind == KeptKind::Stranded).map(|it| it.range.clone());
        let marks: Vec<Range<usize>> = ranges(true).chain(merged.iter().cloned()).collect();
        for (key, marks) in
            [("kept", &ranges(true).collect()), ("stranded", &ranges(false).collect()), ("marked", &marks)]
        {
            need(step.get(key).and_then(Value::as_bool).is_none_or(|any| any != marks.is_empty()), key)?;
            need(list(key).iter().all(|piece| marks.iter().any(|mark| meets(&text, piece, mark, 1))), key)?;
        }
        let formed = step.get("check").and_then(|check| check.get("merged")?.as_str());
        need(formed.is_none_or(|piece| merged.iter().any(|mark| meets(&text, piece, mark, 0))), "merged")?;
        need(list("unmarked").iter().all(|piece| !marks.iter().any(|mark| meets(&text, piece, mark, 0))), "unmarked")?;
        need(!step.contains_key("clean") || marks.is_empty(), "clean")?;
        let writer = WRITERS.into_iter().find(|name| step.contains_key(*name) && step.contains_key("redline"));
        need(writer.is_none_or(|it| self.history.passages(&view, run(it)).len() == number(step, "redline")), "redline")
    }
}

/// Whether a mark lies in an occurrence of a piece, or within `edge` of one.
fn meets(text: &str, piece: &str, mark: &Range<usize>, edge: usize) -> bool {
    let mut starts = text.match_indices(piece).map(|(at, _)| text[..at].chars().count());
    starts.any(|start| mark.start < start + piece.chars().count() + edge && start < mark.end + edge)
}
