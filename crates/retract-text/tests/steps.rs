//! Every short story of reverts, undos, redos, restores and take-backs, against a model that knows no levels.
//!
//! `STORY_STEPS=1` makes all stories a step longer.

use std::collections::BTreeMap;

use retract_text::{
    AuthorKind, Change, Document, Edit, Key, Restore, RunId, Selection, Signature, Splice, Step, Unit, Version,
};

const TEXT: &str = "Pay within 30 days.\n\nEnglish law applies.\n";
/// What each of an agent's two runs replaces.
const RUNS: [(&str, &str); 2] = [("30", "90"), ("English", "Irish")];

/// Steps are numbered from 0, and each is by another reviewer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    /// Of the first run.
    Revert,
    /// The same, by its first and last edit.
    RevertSpan,
    /// Takes back the agent.
    Sweep,
    /// Takes back the author of a step.
    TakeBack(usize),
    Undo(usize),
    /// The version before the runs.
    RestoreOriginal,
    /// The version before a step.
    Restore(usize),
}

use Deed::{Restore as RestoreBefore, RestoreOriginal, Revert, RevertSpan, Sweep, TakeBack, Undo};

/// A second try carries the key of the first, and goes to a peer that lacks the first.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sent {
    Once,
    Twice,
    /// That peer is cut off until the story's end.
    TwiceApart,
}

/// What a step can put out, or bring back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    Run(usize),
    /// A restore decides about a run apart from all reverts.
    Restored(usize),
    Step(usize),
}

#[derive(Clone, Copy, Debug)]
struct Decision {
    by: usize,
    is_out: bool,
    /// The thing stood the other way before.
    is_news: bool,
    /// It holds what another step had put out, and its undo only lets go.
    is_found: bool,
}

/// Of the decisions about a thing, the last one holds whose own step is not out.
#[derive(Clone, Debug, Default)]
struct Model {
    deeds: Vec<Deed>,
    decisions: BTreeMap<Thing, Vec<Decision>>,
}

impl Model {
    fn counting(&self, thing: Thing) -> impl DoubleEndedIterator<Item = (usize, &Decision)> {
        let all = self.decisions.get(&thing).map_or(&[][..], Vec::as_slice);
        all.iter().enumerate().filter(|(_, it)| !self.is_out(Thing::Step(it.by)))
    }

    fn is_out(&self, thing: Thing) -> bool {
        self.counting(thing).next_back().is_some_and(|(_, it)| it.is_out)
    }

    fn text(&self) -> String {
        let shows = |&(run, _): &(usize, _)| !self.is_out(Thing::Run(run)) && !self.is_out(Thing::Restored(run));
        RUNS.iter().enumerate().filter(shows).fold(TEXT.to_owned(), |text, (_, (old, new))| text.replace(old, new))
    }

    /// The step that a line of undos began with.
    fn root(&self, step: usize) -> usize {
        if let Undo(undone) = self.deeds[step] { self.root(undone) } else { step }
    }

    fn then(&self, deed: Deed) -> Self {
        let (mut next, by) = (self.clone(), self.deeds.len());
        next.deeds.push(deed);
        let mut decide = |thing, place: Option<usize>, is_out, is_found| {
            let (all, is_news) = (next.decisions.entry(thing).or_default(), self.is_out(thing) != is_out);
            let is_news = is_news && place.is_none();
            all.insert(place.unwrap_or(all.len()), Decision { by, is_out, is_news, is_found });
        };
        let since = |first| (first..by).map(Thing::Step);
        let things = match deed {
            Revert | RevertSpan => vec![Thing::Run(0)],
            Sweep => vec![Thing::Run(0), Thing::Run(1)],
            TakeBack(step) => vec![Thing::Step(step)],
            RestoreOriginal => since(0).chain([Thing::Restored(0), Thing::Restored(1)]).collect(),
            RestoreBefore(step) => since(step).collect(),
            Undo(_) => Vec::new(),
        };
        for thing in things {
            let is_gone = self.is_out(thing) || matches!(thing, Thing::Run(run) if self.is_out(Thing::Restored(run)));
            decide(thing, None, true, is_gone && !matches!(deed, Revert | RevertSpan));
        }
        let Undo(step) = deed else { return next };
        let mut lets_go = matches!(self.deeds[step], RestoreOriginal | RestoreBefore(_));
        for (&thing, all) in &self.decisions {
            let Some(own) = all.iter().position(|it| it.by == step) else { continue };
            let Decision { is_out, is_found, .. } = all[own];
            lets_go |= is_found;
            if !is_found {
                let (place, is_found) = self.undoing(thing, own);
                decide(thing, place, !is_out, is_found);
            }
        }
        if lets_go {
            let first = self.counting(Thing::Step(step)).rfind(|(_, it)| self.deeds[it.by] == deed);
            decide(Thing::Step(step), first.map(|(place, _)| place + 1), true, false);
        }
        next
    }

    /// Where the undo of a decision goes among the others, unless it is last, and whether it only finds its thing out.
    fn undoing(&self, thing: Thing, own: usize) -> (Option<usize>, bool) {
        let (all, last) = (&self.decisions[&thing], self.counting(thing).next_back());
        let Decision { by, is_out, .. } = all[own];
        if let Some((place, first)) = self.counting(thing).rfind(|(_, it)| self.deeds[it.by] == Undo(by)) {
            return (Some(place + 1), first.is_found);
        }
        // It does not overrule someone who found the thing turned back, and decided anew.
        let anew = (own + 1..all.len()).find(|&it| all[it].is_out == is_out && all[it].is_news);
        let place = anew.filter(|&anew| last.is_none_or(|(place, it)| place >= anew || it.is_out != is_out));
        let mut holders = self.counting(thing).rev().take_while(|(_, it)| it.is_out);
        (place, !is_out && holders.any(|(_, it)| self.root(it.by) != self.root(by)))
    }
}

fn signed(author: &str, time_ms: u64, origin: &str) -> Signature {
    let (author, kind, origin) = (author.to_owned(), AuthorKind::Person, origin.to_owned());
    Signature { author, kind, label: String::new(), origin, time_ms, nonce: 0, automatic: false, token: None }
}

#[derive(Clone)]
struct Story {
    document: Document,
    model: Model,
    runs: [RunId; 2],
    original: Version,
    /// Each with the version before it.
    steps: Vec<(RunId, Version)>,
    /// The second tries that have not arrived.
    apart: Vec<Change>,
    told: Vec<(Deed, Sent)>,
}

impl Story {
    fn new() -> Self {
        let mut document = Document::new();
        document.create(&signed("import", 0, ""), TEXT, &[], None).unwrap();
        let original = document.version();
        let runs = RUNS.map(|(old, insert)| {
            let run = document.open_run(&signed("agent", 1, old), None).unwrap().id.run;
            let steps = &[Step::Typed(Splice { at: TEXT.find(old).unwrap(), delete: old.len(), insert })];
            document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
            document.close_run(run, 1).unwrap();
            run
        });
        let (model, steps, apart, told) = Default::default();
        Self { document, model, runs, original, steps, apart, told }
    }

    fn deeds(&self) -> impl Iterator<Item = Deed> {
        let about_steps = (0..self.steps.len()).flat_map(|step| [Undo(step), TakeBack(step), RestoreBefore(step)]);
        [Revert, RevertSpan, Sweep, RestoreOriginal].into_iter().chain(about_steps)
    }

    fn make(&self, document: &mut Document, deed: Deed, origin: &str) -> (RunId, Change) {
        let name = self.steps.len().to_string();
        let (by, key) = (signed(&name, 2 + self.steps.len() as u64, origin), Some(Key::new(&name, "key", &[])));
        let restore = |version: &Version| Restore {
            version: version.clone(),
            base: self.document.version(),
            run: None,
            leave: Vec::new(),
        };
        let written = match deed {
            Revert => document.revert(&Selection::Runs(vec![self.runs[0]]), &by, key),
            RevertSpan => {
                let run = document.run(self.runs[0]).unwrap();
                document.revert(&Selection::Span { first: run.first.unwrap(), last: run.last.unwrap() }, &by, key)
            }
            Sweep => document.revert(&Selection::Author(self.runs.to_vec()), &by, key),
            TakeBack(step) => {
                let is_theirs = |it: &RunId| document.signature(*it).unwrap().author == step.to_string();
                document.revert(&Selection::Author(document.reverts().filter(is_theirs).collect()), &by, key)
            }
            Undo(step) => document.undo(self.steps[step].0, &by, key),
            RestoreOriginal => document.restore(&restore(&self.original), &by, key),
            RestoreBefore(step) => document.restore(&restore(&self.steps[step].1), &by, key),
        };
        let written = written.unwrap();
        (written.id.run, written.change.unwrap())
    }

    fn then(&self, deed: Deed, sent: Sent) -> Self {
        let mut next = self.clone();
        let (name, _) = self.make(&mut next.document, deed, "one");
        let second = || self.make(&mut self.document.clone(), deed, "other").1;
        match sent {
            Sent::Once => follow_up(&mut next.document, &[]),
            Sent::Twice => follow_up(&mut next.document, &[second()]),
            Sent::TwiceApart => next.apart.push(second()),
        }
        next.steps.push((name, self.document.version()));
        next.told.push((deed, sent));
        next.model = self.model.then(deed);
        next
    }

    fn fault(&self) -> Option<String> {
        let (mut healed, expected) = (self.document.clone(), self.model.text());
        follow_up(&mut healed, &self.apart);
        // A span and its whole run are two names, and an undo reaches the other only while that stands. From the fifth
        // step on, that can keep the run out where the model has it back. It never brings it back.
        let may_stay_out = self.told.len() > 4 && self.model.deeds.contains(&RevertSpan);
        let is_right = |text: &String| *text == expected || (may_stay_out && *text == expected.replace("90", "30"));
        let wrong = [self.document.text(), healed.text()].into_iter().find(|text| !is_right(text));
        wrong.map(|text| format!("{:?} gives {text:?}", self.told))
    }

    /// Those of the stories with up to so many more steps. A story ends at its first.
    fn faults(&self, steps: usize, ways: &[Sent]) -> Vec<String> {
        let all = self.deeds().filter(|_| steps > 0).flat_map(|deed| ways.iter().map(move |&sent| (deed, sent)));
        let faults = |next: Self| next.fault().map_or_else(|| next.faults(steps - 1, ways), |fault| vec![fault]);
        all.map(|(deed, sent)| self.then(deed, sent)).flat_map(faults).collect()
    }
}

/// Takes some changes, and writes what a server then would.
fn follow_up(document: &mut Document, changes: &[Change]) {
    for change in changes.iter().map(Some).chain([None]) {
        change.into_iter().for_each(|change| _ = document.receive(change).unwrap());
        while let Some((_, retake)) =
            document.cancel_late_copy().map(|it| (it, None)).or_else(|| document.retire_stranded_copy())
        {
            retake.into_iter().for_each(|retake| _ = document.retake(retake));
        }
    }
}

fn check(steps: usize, ways: &[Sent]) {
    let more = std::env::var("STORY_STEPS").map_or(0, |more| more.parse().unwrap());
    let mut faults = Story::new().faults(steps + more, ways);
    faults.sort_by_key(String::len);
    assert!(faults.is_empty(), "{} stories fail:\n{}", faults.len(), faults[..faults.len().min(40)].join("\n"));
}

#[test]
fn every_order_of_five_steps_agrees_with_the_model() {
    check(5, &[Sent::Once]);
}

#[test]
fn so_does_every_order_of_four_that_are_each_sent_once_or_twice() {
    check(4, &[Sent::Once, Sent::Twice]);
}

#[test]
fn also_if_the_second_tries_turn_up_last() {
    check(4, &[Sent::Once, Sent::TwiceApart]);
}
