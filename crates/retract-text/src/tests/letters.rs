//! Seeded drafting on three replicas in which every letter is written once, so that its fate can be followed through
//! races, cuts, copies and pastes. `RETRACT_SEEDS=from..to` plays other seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use fastrand::Rng;

use super::replica::{created, signed, typed};
use crate::{ChangeId, Choice, Choices, Document, Edit, RunId, Selection, Splice, Step, Unit};

/// The second half of a move, which a writer does at their next turn.
enum Pending {
    Paste(String),
    DeleteOriginal(String),
}

struct Writer {
    document: Document,
    run: RunId,
    pending: Option<Pending>,
}

struct World {
    rng: Rng,
    writers: Vec<Writer>,
    runs: Vec<RunId>,
    next_letter: u32,
    /// What each edit deleted that was no cut.
    deletions: Vec<(ChangeId, Vec<char>)>,
    /// The letters that were copied or typed again.
    repeated: BTreeSet<char>,
    /// Those that someone pasted anew, or after hearing of their deletion, which nobody can tell from a second cut.
    pasted_over: BTreeSet<char>,
    log: Vec<String>,
}

const FIRST_LETTER: u32 = 0xac00;

fn is_letter(c: &char) -> bool {
    u32::from(*c) >= FIRST_LETTER
}

/// The stretches of a text that end in one of some characters.
fn units(text: &[char], ends: &[char]) -> Vec<Range<usize>> {
    let mut start = 0;
    let range = |unit: &[char]| {
        start += unit.len();
        start - unit.len()..start
    };
    text.split_inclusive(|c| ends.contains(c)).map(range).collect()
}

impl World {
    fn word(&mut self) -> String {
        let len = self.rng.u32(2..5);
        self.next_letter += len;
        (self.next_letter - len..self.next_letter).filter_map(char::from_u32).collect()
    }

    fn line(&mut self) -> String {
        format!("{} {} {}.\n", self.word(), self.word(), self.word())
    }

    /// An edit shows as asked, and a replica that got the same changes in another order plans the same.
    fn splice(&mut self, who: usize, range: Range<usize>, insert: &str) -> ChangeId {
        let (is_retried, Writer { document, run, .. }) = (self.rng.u8(..8) == 0, &mut self.writers[who]);
        let (mut wanted, base): (Vec<char>, _) = (document.text().chars().collect(), document.version());
        let steps = typed(&[Splice { at: range.start, delete: range.len(), insert }]);
        let edit = Edit { run: *run, base: Some(&base), steps: &steps, unit: Unit::Scalar, key: None };
        let old: String = wanted.splice(range.clone(), insert.chars()).collect();
        let id = document.edit(&edit).unwrap().id;
        self.log.push(format!("{who}: {range:?} [{old:?}|{insert:?}] = {:?}", document.text()));
        assert!(document.is_adjusted(&id) || document.text() == String::from_iter(wanted), "an edit is its splice");
        if is_retried {
            let mut other = Document::new();
            self.writers.iter().filter(|it| it.run != edit.run).for_each(|it| other.pull(&it.document));
            let lacking = self.writers[who].document.changes_for(&other);
            lacking.iter().filter(|change| change.id() != id).for_each(|change| _ = other.receive(change).unwrap());
            assert!(other.edit(&edit).map_or(true, |again| again.id == id), "a retry builds the same change");
        }
        id
    }

    fn delete(&mut self, who: usize, text: &[char], range: Range<usize>, insert: &str) {
        let id = self.splice(who, range.clone(), insert);
        self.deletions.push((id, text[range].iter().copied().filter(is_letter).collect()));
    }

    fn drag(&mut self, who: usize, line: Range<usize>, text: &[char]) {
        let to = self.rng.choice(units(text, &['\n'])).map_or(0, |line| line.start);
        let (steps, writer) = ([Step::Move { at: line.start, len: line.len(), to }], &mut self.writers[who]);
        writer
            .document
            .edit(&Edit { run: writer.run, base: None, steps: &steps, unit: Unit::Scalar, key: None })
            .unwrap();
        self.log.push(format!("{who}: drags {line:?} to {to} = {:?}", writer.document.text()));
    }

    fn finish_move(&mut self, who: usize) {
        let text: Vec<char> = self.writers[who].document.text().chars().collect();
        let lines = units(&text, &['\n']);
        match self.writers[who].pending.take() {
            Some(Pending::Paste(cut)) => {
                let at = self.rng.choice(&lines).map_or(0, |line| line.start);
                let known = self.deletions.iter().filter(|&&(id, _)| self.writers[who].document.holds(&id.into()));
                let overruled = known.filter(|(_, letters)| letters.iter().any(|&letter| cut.contains(letter)));
                self.pasted_over.extend(overruled.flat_map(|(_, letters)| letters));
                // A few words that end no line are the paster's.
                self.pasted_over.extend(cut.chars().filter(|_| !cut.ends_with('\n')));
                self.splice(who, at..at, &cut);
            }
            Some(Pending::DeleteOriginal(copy)) => {
                let same: Vec<_> =
                    lines.into_iter().filter(|it| text[it.clone()].iter().copied().eq(copy.chars())).collect();
                if let [original, _] = &same[..] {
                    self.splice(who, original.clone(), "");
                }
            }
            None => {}
        }
    }

    fn edit(&mut self, who: usize) {
        let text: Vec<char> = self.writers[who].document.text().chars().collect();
        let (lines, words) = (units(&text, &['\n']), units(&text, &[' ', '.', '\n']));
        let words = words.into_iter().map(|word| word.start..word.end - 1).filter(|word| !word.is_empty());
        let (Some(line), Some(word)) = (self.rng.choice(lines), self.rng.choice(words.collect::<Vec<_>>())) else {
            return;
        };
        let (new, spelt) = (self.word(), String::from_iter(&text[line.clone()]));
        match self.rng.u8(..12) {
            0 => self.delete(who, &text, word, &new),
            1 => word.rev().for_each(|at| self.delete(who, &text, at..at + 1, "")),
            2 => self.delete(who, &text, line, ""),
            3 => {
                let new = self.line();
                self.splice(who, line.start..line.start, &new);
            }
            4 | 5 => {
                let (at, keys) = if self.rng.bool() { (word.start, new + " ") } else { (line.start, self.line()) };
                (at..).zip(keys.chars()).for_each(|(at, key)| _ = self.splice(who, at..at, &key.to_string()));
            }
            6 => {
                let at = self.rng.usize(word);
                self.repeated.insert(text[at]);
                self.splice(who, at..at + 1, "");
                self.splice(who, at..at, &text[at].to_string());
            }
            7..10 => {
                self.splice(who, line, "");
                self.writers[who].pending = Some(Pending::Paste(spelt));
            }
            10 => self.drag(who, line, &text),
            _ => {
                self.repeated.extend(spelt.chars());
                self.splice(who, text.len()..text.len(), &spelt);
                self.writers[who].pending = Some(Pending::DeleteOriginal(spelt));
            }
        }
    }

    /// Takes back a run that nobody is writing in.
    fn review(&mut self, who: usize) {
        let (run, contested) = (self.runs[self.rng.usize(..self.runs.len())], self.rng.usize(..3));
        let choices =
            Choices { contested: [Choice::Exact, Choice::Keep, Choice::Original][contested], ..Choices::default() };
        if self.writers.iter().all(|writer| writer.run != run) {
            let (selection, signature) = (Selection::Runs(vec![run]), signed("reviewer", self.rng.u64(..)));
            _ = self.writers[who].document.revert_with(&selection, &choices, &signature, None);
            self.log.push(format!("{who}: revert {run} {contested} = {:?}", self.writers[who].document.text()));
        }
    }

    fn begin_run(&mut self, who: usize) {
        let (signature, writer) = (signed(["ann", "bob", "cy"][who], self.rng.u64(..)), &mut self.writers[who]);
        writer.run = writer.document.open_run(&signature, None).unwrap().id.run;
        self.runs.push(writer.run);
    }

    fn pull(&mut self, to: usize, from: usize) {
        let other = self.writers[from].document.clone();
        self.writers[to].document.pull(&other);
        self.log.push(format!("{to}: hears {from} = {:?}", self.writers[to].document.text()));
    }

    fn play(&mut self, reverts: bool) {
        let first: String = (0..5).map(|_| self.line()).collect();
        self.log.push(format!("{first:?}"));
        self.writers = (0..3).map(|_| Writer { document: created(&first), run: RunId(0), pending: None }).collect();
        (0..3).for_each(|who| self.begin_run(who));
        for _ in 0..30 {
            match (self.rng.usize(..3), self.rng.u8(..10)) {
                (who, 0..4) => self.pull(who, (who + 1 + self.log.len() % 2) % 3),
                (who, _) if self.writers[who].pending.is_some() => self.finish_move(who),
                (who, 4) if reverts => self.review(who),
                (who, 5) => self.begin_run(who),
                (who, _) => self.edit(who),
            }
        }
        (0..3).for_each(|who| self.finish_move(who));
        [(0, 1), (0, 2), (1, 0), (2, 0)].into_iter().for_each(|(to, from)| self.pull(to, from));
        let mut all = Document::load(&self.writers[0].document.save()).unwrap();
        let text = all.text_by_the_model();
        for document in self.writers.iter().map(|writer| &writer.document).chain([&all]) {
            document.assert_invariants();
            assert_eq!(document.text(), text, "every replica follows the rule");
        }
        if !reverts {
            self.follow_letters(&text);
            all.revert(&Selection::Runs(self.runs.clone()), &signed("reviewer", 0), None).unwrap();
            assert_eq!(all.text(), first, "without the runs, the text is the first");
        }
    }

    fn follow_letters(&self, text: &str) {
        let written: BTreeSet<char> = self.log.iter().flat_map(|line| line.chars()).filter(is_letter).collect();
        let deleted: BTreeSet<char> = self.deletions.iter().flat_map(|(_, letters)| letters).copied().collect();
        for letter in written {
            let shows = text.matches(letter).count();
            let [deleted, pasted_over, repeated] =
                [&deleted, &self.pasted_over, &self.repeated].map(|all| all.contains(&letter));
            let most = if repeated { usize::MAX } else { usize::from(pasted_over || !deleted) };
            let allowed = usize::from(!deleted)..=most;
            assert!(allowed.contains(&shows), "{letter} shows {shows} times");
        }
    }
}

fn play_seeds(reverts: bool) {
    let seeds = std::env::var("RETRACT_SEEDS").unwrap_or("0..600".into());
    let (from, to) = seeds.split_once("..").expect("RETRACT_SEEDS is from..to");
    let fails = |&seed: &u64| {
        let (writers, runs, deletions, repeated, pasted_over, log) = Default::default();
        let mut world = World {
            rng: Rng::with_seed(seed),
            writers,
            runs,
            next_letter: FIRST_LETTER,
            deletions,
            repeated,
            pasted_over,
            log,
        };
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| world.play(reverts)));
        result.inspect_err(|_| println!("seed {seed}\n{}", world.log.join("\n"))).is_err()
    };
    assert_eq!((from.parse().unwrap()..to.parse().unwrap()).filter(fails).collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn a_letter_shows_unless_someone_deleted_it() {
    play_seeds(false);
}

#[test]
fn an_edit_is_its_splice_among_reverts_choices_and_racing_moves() {
    play_seeds(true);
}
