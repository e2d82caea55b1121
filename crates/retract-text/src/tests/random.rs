//! Seeded random histories on three replicas: edits at old bases, forked runs, reverts, undos, snapshots and odd
//! delivery orders. `RETRACT_SEEDS=from..to` plays other seeds.

use fastrand::Rng;

use super::oracle::Oracle;
use super::replica::{created, signed, typed};
use crate::{
    Action, Change, ChangeId, Choice, Choices, Document, Edit, Error, Hunk, OwnUndo, Patch, Received, Restore, RunId,
    Selection, Signature, Size, Splice, Step, Unit, Version, Written,
};

const WORDS: [&str; 14] =
    ["pay", "fee", "30", "600", "1,500", "not", "the", "Buyer", "x", "é", "契約", "👩", "\n", " "];

const ONCE_FAILED: [u64; 15] = [
    864, 1_007, 11_442, 13_735, 20_622, 20_686, 32_487, 32_699, 40_331, 43_113, 50_679, 91_355, 100_561, 114_086,
    140_610,
];

struct Replica {
    document: Document,
    /// The text as its patches build it.
    patched: Vec<char>,
    versions: Vec<Version>,
}

struct World {
    rng: Rng,
    replicas: Vec<Replica>,
    /// Every change, parents first.
    log: Vec<Change>,
    runs: Vec<(RunId, usize, Vec<ChangeId>)>,
    reverts: Vec<RunId>,
}

impl Replica {
    fn patch(&mut self, patches: &[Patch]) {
        for Patch { at, delete, insert, .. } in patches {
            let range = at.chars as usize..(at.chars + delete.chars) as usize;
            assert_eq!(Size::of(&self.patched[..range.start].iter().collect::<String>()), *at);
            assert_eq!(Size::of(&self.patched.splice(range, insert.chars()).collect::<String>()), *delete);
        }
        assert_eq!(self.patched.iter().collect::<String>(), self.document.text());
        self.versions.push(self.document.version());
    }
}

fn with_hunks(text: &str, hunks: &[Hunk]) -> String {
    let mut chars: Vec<char> = text.chars().collect();
    for hunk in hunks.iter().rev() {
        let range = hunk.at.chars as usize..hunk.at.chars as usize + hunk.removed.chars().count();
        assert_eq!(chars.splice(range, hunk.inserted.chars()).collect::<String>(), hunk.removed);
    }
    chars.into_iter().collect()
}

impl World {
    fn sign(&mut self) -> Signature {
        signed("author", self.rng.u64(..))
    }

    fn wrote(&mut self, peer: usize, written: Written) -> ChangeId {
        self.replicas[peer].patch(&written.patches);
        self.log.extend(written.change.filter(|change| !self.log.contains(change)));
        written.id
    }

    fn word(&mut self) -> &'static str {
        WORDS[self.rng.usize(..WORDS.len())]
    }

    /// Splices as people and agents make them, from `caret` on, and the text that they lead to.
    fn splices(&mut self, text: &mut Vec<char>, mut caret: usize) -> Vec<(usize, usize, String)> {
        if caret > text.len() || self.rng.u8(..3) == 0 {
            caret = self.rng.usize(..=text.len());
        }
        let delete = [0, 0, 1, 2, 3, 6, 14][self.rng.usize(..7)].min(caret);
        let (at, old) = (caret - delete, text[caret - delete..caret].iter().collect::<String>());
        let new = match self.rng.u8(..6) {
            0 => String::new(),
            1 => old,
            2 => [self.word(), " ", self.word()].concat(),
            _ => self.word().into(),
        };
        text.splice(at..caret, new.chars());
        if self.rng.bool() {
            return vec![(at, delete, new)];
        }
        let forward = self.rng.u8(..4) == 0;
        let erased = (0..delete).rev().map(|index| (if forward { at } else { at + index }, 1, String::new()));
        erased.chain(new.chars().enumerate().map(|(index, key)| (at + index, 0, key.into()))).collect()
    }

    fn edit(&mut self, peer: usize, index: usize) {
        let (run, caret, _) = self.runs[index];
        if self.replicas[peer].document.check_open(run).is_err() {
            return;
        }
        let versions = &self.replicas[peer].versions;
        let age = if self.rng.u8(..4) == 0 { self.rng.usize(..versions.len().min(12)) } else { 0 };
        let mut base = versions[versions.len() - 1 - age].clone();
        // A run that was taken back at the base and is in effect again has no text there to check.
        let history = self.up_to(&base);
        if history.check_open(run).is_err_and(|error| error != Error::UnknownRun(run)) {
            return;
        }
        let mut text: Vec<char> = history.text().chars().collect();
        let owned = self.splices(&mut text, caret);
        let splices: Vec<Splice> =
            owned.iter().map(|(at, delete, insert)| Splice { at: *at, delete: *delete, insert }).collect();
        for splices in splices.chunks([1, 1, 3, 100][self.rng.usize(..4)]) {
            let edit = Edit { run, base: Some(&base), steps: &typed(splices), unit: Unit::Scalar, key: None };
            let written = self.replicas[peer].document.edit(&edit).unwrap();
            self.retry(peer, &edit, written.id);
            self.runs[index].2.push(written.id);
            base = self.wrote(peer, written).into();
        }
        self.runs[index].1 = owned.last().map_or(caret, |(at, _, insert)| at + insert.chars().count());
        assert_eq!(
            self.replicas[peer].document.text_at(&base).unwrap(),
            text.iter().collect::<String>(),
            "an edit shows as typed"
        );
    }

    /// Moves any range, or a line that it has first written, in one of the ways in which that can be asked for.
    fn move_text(&mut self, peer: usize, index: usize) {
        let (run, document) = (self.runs[index].0, &self.replicas[peer].document);
        let (mut base, mut text) = (document.version(), document.text().chars().collect::<Vec<_>>());
        if document.check_open(run).is_err() {
            return;
        }
        let at = self.rng.usize(..=text.len());
        let piece: String = text[at..].iter().take(self.rng.usize(1..30)).collect();
        let len = piece.chars().count();
        let to = Some(self.rng.usize(..=text.len() - len)).map(|to| if to > at { to + len } else { to }).unwrap();
        let cut = |at| Step::Typed(Splice { at, delete: len, insert: "" });
        let paste = |at| Step::Typed(Splice { at, delete: 0, insert: &piece });
        let arrives = if to > at { to - len } else { to };
        let steps = match self.rng.u8(..4) {
            0 => vec![cut(at), paste(arrives)],
            1 => vec![paste(to), cut(if to > at { at } else { at + len })],
            _ => vec![Step::Move { at, len, to }],
        };
        for steps in steps.chunks(self.rng.usize(1..3)) {
            let edit = Edit { run, base: Some(&base), steps, unit: Unit::Scalar, key: None };
            let written = self.replicas[peer].document.edit(&edit).unwrap();
            self.retry(peer, &edit, written.id);
            self.runs[index].2.push(written.id);
            base = self.wrote(peer, written).into();
            if self.replicas[peer].document.is_adjusted(self.runs[index].2.last().unwrap()) {
                return;
            }
        }
        text.drain(at..at + len);
        text.splice(arrives..arrives, piece.chars());
        assert_eq!(self.replicas[peer].document.text(), text.iter().collect::<String>(), "a move shows as asked");
    }

    /// A peer knows its own edit again. One that got all earlier changes in another order builds the same change.
    fn retry(&mut self, peer: usize, edit: &Edit, id: ChangeId) {
        let again = self.replicas[peer].document.clone().edit(edit).unwrap();
        assert!(again.id == id && again.change.is_none(), "a resend writes nothing");
        if self.rng.u8(..3) == 0 {
            match self.shuffled().edit(edit) {
                Err(Error::RunClosed(_) | Error::RunReverted(_)) => {}
                again => assert_eq!(again.unwrap().id, id, "a retry builds the same change"),
            }
        }
    }

    /// A replica that holds just a version.
    fn up_to(&self, version: &Version) -> Document {
        let (mut all, mut part) = (Document::new(), Document::new());
        self.log.iter().for_each(|change| _ = all.receive(change).unwrap());
        let seen = self.log.iter().filter(|change| all.includes(version, &change.id().into()).unwrap());
        seen.for_each(|change| _ = part.receive(change).unwrap());
        part
    }

    fn shuffled(&mut self) -> Document {
        let (mut document, mut waiting) = (Document::new(), self.log.iter().collect::<Vec<_>>());
        while !waiting.is_empty() {
            let index = self.rng.usize(..waiting.len().min(24));
            match document.receive(waiting[index]) {
                Err(Error::Missing(_)) => {}
                received => _ = (received.unwrap(), waiting.remove(index)),
            }
        }
        document
    }

    fn span(&mut self, index: usize) -> Option<(ChangeId, ChangeId)> {
        let edits = &self.runs[index].2;
        let first = self.rng.usize(..edits.len().max(1));
        Some((*edits.get(first)?, edits[self.rng.usize(first..edits.len())]))
    }

    fn revert(&mut self, peer: usize, index: usize) {
        let (run, signature) = (self.runs[index].0, self.sign());
        let passages = self.replicas[peer].document.redline(run).unwrap_or_default();
        let ids = |rng: &mut Rng| passages.iter().filter(|_| rng.bool()).map(|one| one.id.clone()).collect::<Vec<_>>();
        let selection = match (self.rng.u8(..4), self.span(index)) {
            (0, Some((first, last))) => Selection::Span { first, last },
            (1, _) => Selection::Passages { run, ids: ids(&mut self.rng) },
            _ => Selection::Runs(vec![run]),
        };
        let choice = |rng: &mut Rng| [Choice::Exact, Choice::Exact, Choice::Keep, Choice::Original][rng.usize(..4)];
        let named = if self.rng.u8(..4) == 0 { ids(&mut self.rng) } else { Vec::new() };
        let named = named.into_iter().map(|id| (id, choice(&mut self.rng))).collect();
        let choices = Choices { contested: choice(&mut self.rng), named, seen: None, clause: None };
        let document = &mut self.replicas[peer].document;
        let before = document.text();
        let Ok(preview) = document.preview_with(&selection, &choices) else { return };
        let written = document.revert_with(&selection, &choices, &signature, None).unwrap();
        assert_eq!(with_hunks(&before, &preview.hunks), document.text(), "a preview is what happens");
        assert_eq!(document.effect(written.id.run).unwrap(), preview.hunks);
        let places = |report: Vec<crate::Kept>| {
            report.into_iter().map(|kept| (kept.kind, kept.text, kept.at)).collect::<Vec<_>>()
        };
        if !preview.hunks.is_empty() {
            assert_eq!(places(document.report(written.id.run).unwrap().kept), places(preview.kept));
            let mut undone = document.clone();
            undone.bring_back(written.id.run);
            assert_eq!(undone.text(), before, "an undo restores the text exactly");
        }
        let revert = self.wrote(peer, written).run;
        self.reverts.push(revert);
        if self.rng.bool() {
            self.settle(peer);
        }
    }

    fn settle(&mut self, peer: usize) {
        let (signature, document) = (self.sign(), &mut self.replicas[peer].document);
        let (before, spots) = (document.text(), document.places().spots);
        let Some(place) = self.rng.choice(&spots).and_then(|spot| self.rng.choice(&spot.ids)) else { return };
        let action = [Action::Leave, Action::Remove, Action::Restore, Action::Keep][self.rng.usize(..4)];
        let Ok(plan) = document.plan(place, action, self.rng.bool()) else { return };
        let written = document.settle(plan, &signature, None).unwrap();
        assert!(!document.places().spots.iter().any(|spot| spot.ids.contains(place)), "a settled place is not listed");
        let mut undone = document.clone();
        undone.bring_back(written.id.run);
        assert_eq!((undone.text(), undone.places().spots), (before, spots), "an undo opens the place again");
        let settlement = self.wrote(peer, written).run;
        self.reverts.push(settlement);
    }

    fn pull(&mut self, to: usize, from: usize) {
        let changes = self.replicas[from].document.changes_for(&self.replicas[to].document);
        let count = if self.rng.bool() { changes.len() } else { self.rng.usize(..=changes.len()) };
        for change in &changes[..count] {
            if let Received::Applied(patches) = self.replicas[to].document.receive(change).unwrap() {
                self.replicas[to].patch(&patches);
            }
        }
    }

    fn step(&mut self) {
        let (peer, index) = (self.rng.usize(..3), self.rng.usize(..self.runs.len().max(1)));
        let (roll, signature, span) =
            (self.rng.u8(..100), self.sign(), self.runs.get(index).is_some().then(|| self.span(index)));
        let document = &mut self.replicas[peer].document;
        let written = match (roll, span) {
            (0..4, _) | (_, None) => {
                let written = document.open_run(&signature, None).unwrap();
                self.runs.push((written.id.run, usize::MAX, Vec::new()));
                Ok(written)
            }
            (4..12, _) => return self.move_text(peer, index),
            (12..50, _) => return self.edit(peer, index),
            (50..57, _) => return self.revert(peer, index),
            (57..65, _) if !self.reverts.is_empty() => {
                let written = document.undo(self.reverts[self.rng.usize(..self.reverts.len())], &signature, None);
                self.reverts.extend(written.iter().map(|written| written.id.run));
                written
            }
            (65..69, Some(Some((first, last)))) => document.undo_own(&OwnUndo {
                run: first.run,
                base: None,
                first,
                last,
                redo: self.rng.u8(..3) == 0,
                key: None,
            }),
            (69, _) => document.close_run(self.runs[index].0, 1),
            (70..73, _) => {
                *document = Document::load(&document.save()).unwrap();
                return document.assert_invariants();
            }
            _ => {
                let from = (peer + self.rng.usize(1..3)) % 3;
                return self.pull(peer, from);
            }
        };
        written.into_iter().for_each(|written| _ = self.wrote(peer, written));
    }

    /// Each replica restores some versions that it has had, one after the other, and a twin does the same.
    fn check_restores(&mut self) {
        for peer in 0..3 {
            let (mut document, mut versions) =
                (self.replicas[peer].document.clone(), self.replicas[peer].versions.clone());
            for _ in 0..2 {
                let version = versions[self.rng.usize(..versions.len())].clone();
                let (before, then) = (document.text(), document.text_at(&version).unwrap());
                let (restore, mut twin) =
                    (Restore { version, base: document.version(), run: None, leave: Vec::new() }, document.clone());
                let written = document.history.chars;
                let change = document.restore(&restore, &self.sign(), None).unwrap().id;
                assert!(!document.is_adjusted(&change));
                let revert = change.run;
                assert_eq!(document.text(), then, "a restore gives the version's text");
                assert_eq!(document.history.chars, written, "a restore writes no character");
                document.report(revert).unwrap();
                for undo in [Document::bring_back, Document::take_back] {
                    let mut undone = document.clone();
                    let step = undo(&mut undone, revert);
                    assert_eq!(undone.text(), before, "a restore is undone exactly");
                    undone.bring_back(step);
                    assert_eq!(undone.text(), then, "a restore is redone exactly");
                }
                twin.restore(&restore, &self.sign(), None).unwrap();
                twin.pull(&document);
                assert_eq!(twin.text(), then, "two restores equal one");
                versions.push(document.version());
            }
            if self.rng.u8(..12) == 0 {
                assert_eq!(document.text(), Oracle::of(&document.changes_for(&Document::new())).text());
            }
        }
    }

    fn check_end(&mut self) {
        let mut reference = self.shuffled();
        assert_eq!(reference.text(), Oracle::of(&self.log).text(), "the engine follows the rule");
        // One revert of all runs, of which the first is then brought back alone.
        let (all, signature) = (Selection::Runs(self.runs.iter().map(|(run, ..)| *run).collect()), self.sign());
        self.reverts.push(reference.revert(&all, &signature, None).unwrap().id.run);
        let first = reference.take_back(self.runs[0].0);
        reference.bring_back(first);
        let reports: Vec<_> = self.reverts.iter().map(|&revert| reference.report(revert)).collect();
        let passages: Vec<_> = self.runs.iter().map(|(run, ..)| reference.passages(*run)).collect();
        let places = reference.places();
        for Replica { document, versions, .. } in &mut self.replicas {
            assert_eq!(document.text(), Oracle::of(&document.changes_for(&Document::new())).text());
            document.pull(&reference);
            document.assert_invariants();
            document.verify().unwrap();
            assert_eq!((document.text(), document.version()), (reference.text(), reference.version()));
            let old = &versions[versions.len() / 2];
            assert_eq!(
                with_hunks(&document.text_at(old).unwrap(), &document.hunks_since(old).unwrap()),
                reference.text()
            );
            for (&revert, report) in self.reverts.iter().zip(&reports) {
                assert_eq!(document.report(revert), *report, "reports are equal");
                assert_eq!(document.revert_info(revert), reference.revert_info(revert));
            }
            self.runs.iter().for_each(|(run, ..)| assert_eq!(document.run(*run), reference.run(*run)));
            self.runs.iter().zip(&passages).for_each(|((run, ..), all)| assert_eq!(document.passages(*run), *all));
            assert_eq!(document.places(), places);
        }
    }
}

fn played(seed: u64) -> World {
    let mut rng = Rng::with_seed(seed);
    let text = (0..8).map(|_| WORDS[rng.usize(..8)]).collect::<Vec<_>>().join(" ");
    let replica =
        |document: Document| Replica { patched: text.chars().collect(), versions: vec![document.version()], document };
    let replicas: Vec<Replica> = (0..3).map(|_| replica(created(&text))).collect();
    let log = replicas[0].document.changes_for(&Document::new());
    let mut world = World { rng, replicas, log, runs: Vec::new(), reverts: Vec::new() };
    (0..120).for_each(|_| world.step());
    world
}

pub(crate) fn sample_history(seed: u64) -> Document {
    played(seed).shuffled()
}

/// Those that `RETRACT_SEEDS` names, or else the `usual` ones.
pub(super) fn seeds(usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("RETRACT_SEEDS") else { return usual };
    let (from, to) = seeds.split_once("..").expect("RETRACT_SEEDS is from..to");
    from.parse().unwrap()..to.parse().unwrap()
}

/// Plays the seeds that leave a remainder, so that the parts run side by side.
fn play_quarter(remainder: u64) {
    for seed in seeds(0..600)
        .chain(ONCE_FAILED.into_iter().filter(|_| std::env::var("RETRACT_SEEDS").is_err()))
        .filter(|seed| seed % 4 == remainder)
    {
        assert!(std::panic::catch_unwind(|| played(seed).check_end()).is_ok(), "seed {seed} fails");
    }
}

#[test]
fn random_histories_follow_the_rule_0() {
    play_quarter(0);
}

#[test]
fn random_histories_follow_the_rule_1() {
    play_quarter(1);
}

#[test]
fn random_histories_follow_the_rule_2() {
    play_quarter(2);
}

#[test]
fn random_histories_follow_the_rule_3() {
    play_quarter(3);
}

#[test]
fn restores_in_random_histories_are_exact() {
    for seed in 0..100 {
        std::panic::catch_unwind(|| played(seed).check_restores()).unwrap_or_else(|_| panic!("seed {seed} fails"));
    }
}

#[test]
fn a_restore_reverses_an_edit_that_raced_a_move_by_copy_and_delete() {
    let mut here = created("Pay the fee in 30 days.\nEnglish law applies.\n");
    let (mover, lawyer) = (here.start("mover"), here.start("lawyer"));
    here.splice(mover, 45, 0, "Pay the fee in 30 days.\n");
    let [mut early, mut there] = [here.clone(), here.clone()];
    here.splice(mover, 0, 24, "");
    let other = early.start("other");
    early.splice(other, 8, 3, "tax");
    here.pull(&early);
    let (version, text) = (here.version(), here.text());
    there.splice(lawyer, 60, 2, "45");
    here.pull(&there);
    let before = here.text();
    let written = here
        .restore(&Restore { version, base: here.version(), run: None, leave: Vec::new() }, &signed("ada", 1), None)
        .unwrap();
    assert_eq!((here.text(), here.is_adjusted(&written.id)), (text, false));
    let ids = Vec::from_iter(here.passages(mover).unwrap().into_iter().map(|passage| passage.id));
    for selection in [Selection::Runs(vec![mover]), Selection::Passages { run: mover, ids }] {
        let mut copy = here.clone();
        copy.revert(&selection, &signed("ada", 2), None).unwrap();
        assert_eq!(copy.text(), "Pay the tax in 30 days.\nEnglish law applies.\n", "the move is still its mover's");
    }
    here.bring_back(written.id.run);
    assert_eq!(here.text(), before);
}
