//! Seeded stories in which several writers cut, paste, drag and correct the same few lines, while their runs are taken
//! back. No word is written twice, so the fate of each can be followed. `RETRACT_SEEDS=from..to` plays other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fastrand::Rng;
use retract_text::{
    AuthorKind, ChangeId, Choice, Choices, Document, Edit, OwnUndo, RunId, Selection, Signature, Splice, Step, Unit,
};

const WRITERS: usize = 4;
/// So many lines are worked on. One more may follow them.
const LINES: usize = 5;
/// Nobody deletes the first and the middle one.
const WORDS_PER_LINE: usize = 6;

/// The numbers name lines of the first text, wherever those are, and count words in them.
#[derive(Clone, Copy, Debug)]
enum Act {
    Hear(usize),
    /// The writer's next `Paste` ends it, and they do nothing else until then.
    Cut(usize),
    Paste(usize),
    Drag(usize, usize),
    /// A cut and its paste in one edit.
    Shift(usize, usize),
    Add(usize, usize),
    Type(usize, usize),
    Replace(usize, usize),
    Delete(usize, usize),
    Sentence(usize),
    /// Pastes a line and the next over themselves, with one word changed.
    PasteOver(usize, usize),
    CtrlZ,
    NewRun,
    /// Of a writer's latest run but so many.
    Revert(usize, usize, Choice),
    /// Of the latest revert or undo but so many.
    Undo(usize),
}

type Story = Vec<(usize, Act)>;

struct Writer {
    document: Document,
    runs: Vec<RunId>,
    clipboard: Option<String>,
    /// The number, and the first and the last change, of what Ctrl-Z would take back.
    gesture: Option<(usize, [ChangeId; 2])>,
}

struct Word {
    /// The number of the first text's word that it is, replaces or follows.
    home: usize,
    /// Gestures, by their runs and their numbers.
    writer: Option<(RunId, usize)>,
    deleters: Vec<(RunId, usize)>,
}

#[derive(Default)]
struct World {
    writers: Vec<Writer>,
    words: BTreeMap<String, Word>,
    anchors: Vec<String>,
    steps: Vec<RunId>,
    reverted: BTreeSet<RunId>,
    with_choices: BTreeSet<RunId>,
    withdrawn: BTreeSet<usize>,
    /// Who has edited at which word of the first text.
    touched: BTreeSet<(usize, RunId)>,
    /// Who has cut which line. Until the paste, that is a passage with all that raced it.
    cuts: BTreeSet<(usize, RunId)>,
    /// Lines whose paste was refused, since its run stood taken back.
    open: BTreeSet<usize>,
    turn: usize,
    nonce: u64,
    log: String,
}

fn words_of(text: &str) -> impl Iterator<Item = (Range<usize>, String)> {
    let starts = text.match_indices('x').filter_map(|(end, _)| end.checked_sub(4));
    starts.map(|at| (at..at + 5, text[at..at + 5].to_lowercase()))
}

fn capital(text: &str) -> String {
    text[..1].to_uppercase() + &text[1..]
}

impl World {
    fn signature(&mut self, author: &str, kind: AuthorKind) -> Signature {
        self.nonce += 1;
        let (author, label, origin) = (author.into(), String::new(), String::new());
        Signature { author, kind, label, origin, time_ms: self.nonce, nonce: self.nonce, automatic: false, token: None }
    }

    fn word(&mut self, home: usize, run: Option<RunId>) -> String {
        let number = self.words.len() * 2_003 % 5_625;
        let syllable = |n: usize| [b"bdfghjklmnprstv"[n / 5] as char, b"aeiou"[n % 5] as char];
        let word = String::from_iter([syllable(number / 75), syllable(number % 75)].as_flattened()) + "x";
        self.words.insert(word.clone(), Word { home, writer: run.map(|run| (run, self.turn)), deleters: Vec::new() });
        self.touched.extend(run.map(|run| (home, run)));
        word
    }

    fn new(lines: usize) -> Self {
        let (mut world, mut text, mut document) = (Self::default(), String::new(), Document::new());
        for line in 0..lines {
            let words = Vec::from_iter((0..WORDS_PER_LINE).map(|n| world.word(line * WORDS_PER_LINE + n, None)));
            world.anchors.extend([0, WORDS_PER_LINE / 2].map(|index| words[index].clone()));
            text += &(capital(&words.join(" ")) + ".\n");
        }
        document.create(&world.signature("import", AuthorKind::Person), &text, &[], None).unwrap();
        let writer = |_| Writer { document: document.clone(), runs: Vec::new(), clipboard: None, gesture: None };
        (world.writers, world.log) = ((0..WRITERS).map(writer).collect(), format!("{text:?}\n"));
        (0..WRITERS).for_each(|who| world.open_run(who));
        world
    }

    fn open_run(&mut self, who: usize) {
        let kind = [AuthorKind::Person, AuthorKind::Agent][who % 2];
        let signature = self.signature(["ann", "bot", "cy", "droid"][who], kind);
        let writer = &mut self.writers[who];
        writer.runs.push(writer.document.open_run(&signature, None).unwrap().id.run);
        writer.gesture = None;
    }

    fn edit(&mut self, who: usize, steps: &[Step], goes_on: bool) -> Option<()> {
        let Writer { document, runs, gesture, .. } = &mut self.writers[who];
        let id = document.edit(&Edit { run: *runs.last()?, base: None, steps, unit: Unit::Scalar, key: None }).ok()?.id;
        *gesture = Some((self.turn, [gesture.filter(|_| goes_on).map_or(id, |(_, [first, _])| first), id]));
        if document.has_outgrown() {
            let signature = self.signature("peer", AuthorKind::Person);
            _ = self.writers[who].document.release_outgrown(&signature);
        }
        Some(())
    }

    fn splice(&mut self, who: usize, range: Range<usize>, insert: &str, goes_on: bool) -> Option<()> {
        self.edit(who, &[Step::Typed(Splice { at: range.start, delete: range.len(), insert })], goes_on)
    }

    fn hear(&mut self, who: usize, other: usize) {
        let (from, to) = (&self.writers[other].document, &self.writers[who].document);
        for change in from.next_changes(&mut from.backlog(&to.landmarks()), usize::MAX) {
            self.writers[who].document.receive(&change).unwrap();
        }
    }

    /// Gives `None` if there is nothing to do it to.
    fn act(&mut self, who: usize, act: Act) -> Option<()> {
        let (text, run) = (self.writers[who].document.text(), *self.writers[who].runs.last()?);
        let anchors = self.anchors.clone();
        let line = |line: usize| {
            let start = format!("\n{text}").find(&format!("\n{}", capital(&anchors[2 * line])))?;
            Some(start..start + text[start..].find('\n')? + 1)
        };
        let word = |number: usize, n: usize, goes: bool| {
            let line = line(number)?;
            let all =
                words_of(&text[line.clone()]).map(|(at, word)| (line.start + at.start..line.start + at.end, word));
            let all = Vec::from_iter(all.filter(|(at, word)| {
                let may_go = || !anchors.contains(word) && text[..at.end].ends_with(&format!(" {word}"));
                !text[at.end..].starts_with(char::is_alphabetic) && (!goes || may_go())
            }));
            all.get(n.checked_rem(all.len())?).cloned()
        };
        let start = |number| line(number).map_or(0, |line| line.start);
        match act {
            Act::Hear(other) => self.hear(who, other),
            Act::Revert(whose, back, contested) => {
                let run = *self.writers[whose].runs.iter().nth_back(back)?;
                let (selection, choices) = (Selection::Runs(vec![run]), Choices { contested, ..Choices::default() });
                let signature = self.signature("reviewer", AuthorKind::Person);
                let revert = self.writers[who].document.revert_with(&selection, &choices, &signature, None).ok()?;
                self.steps.push(revert.id.run);
                self.reverted.insert(run);
                self.with_choices.extend((contested != Choice::Exact).then_some(run));
            }
            Act::Undo(back) => {
                let (step, signature) = (*self.steps.iter().nth_back(back)?, self.signature("lee", AuthorKind::Person));
                self.steps.push(self.writers[who].document.undo(step, &signature, None).ok()?.id.run);
            }
            Act::Paste(to) => {
                let cut = self.writers[who].clipboard.take()?;
                if self.splice(who, start(to)..start(to), &cut, true).is_none() {
                    self.open.extend(
                        words_of(&cut).filter_map(|(_, word)| Some(self.words.get(&word)?.home / WORDS_PER_LINE)),
                    );
                }
            }
            Act::NewRun if self.writers[who].clipboard.is_none() => self.open_run(who),
            _ if self.writers[who].clipboard.is_some() || self.is_reverted(who, run) => return None,
            Act::Cut(number) => {
                self.splice(who, line(number)?, "", false)?;
                self.cuts.insert((number, run));
                self.writers[who].clipboard = Some(text[line(number)?].into());
            }
            Act::Drag(number, to) | Act::Shift(number, to) => {
                let (Range { start: at, end }, to) = (line(number)?, start(to));
                (to != at && to != end).then_some(())?;
                let paste =
                    Splice { at: if to > at { to - (end - at) } else { to }, delete: 0, insert: &text[at..end] };
                let both = [Splice { at, delete: end - at, insert: "" }, paste].map(Step::Typed);
                let drag = [Step::Move { at, len: end - at, to }];
                self.edit(who, if matches!(act, Act::Drag(..)) { &drag } else { &both }, false)?;
            }
            Act::Add(number, n) | Act::Type(number, n) => {
                let (Range { end: at, .. }, host) = word(number, n, false)?;
                let new = format!(" {}", self.word(self.words.get(&host)?.home, Some(run)));
                let width = if matches!(act, Act::Add(..)) { new.len() } else { 1 };
                for key in (0..new.len()).step_by(width) {
                    self.splice(who, at + key..at + key, &new[key..key + width], key > 0)?;
                }
            }
            Act::Sentence(number) => {
                let (at, words) =
                    (line(number)?.end - 1, [(); 3].map(|()| self.word((number + 1) * WORDS_PER_LINE - 1, Some(run))));
                self.splice(who, at..at, &format!(" {}.", capital(&words.join(" "))), false)?;
            }
            Act::Replace(number, n) | Act::Delete(number, n) | Act::PasteOver(number, n) => {
                let ((at, old), line) = (word(number, n, true)?, line(number)?);
                let home = self.words.get(&old)?.home;
                let (range, new) = match act {
                    Act::Delete(..) => (at.start - 1..at.end, String::new()),
                    Act::Replace(..) => (at, self.word(home, Some(run))),
                    _ => {
                        let both = line.start..line.end + text[line.end..].find('\n')? + 1;
                        (both.clone(), text[both].replace(&old, &self.word(home, Some(run))))
                    }
                };
                self.splice(who, range, &new, false)?;
                self.words.get_mut(&old)?.deleters.push((run, self.turn));
                self.touched.insert((home, run));
                let whole_line = (0..WORDS_PER_LINE).map(|n| (number * WORDS_PER_LINE + n, run));
                self.touched.extend(whole_line.filter(|_| matches!(act, Act::PasteOver(..))));
            }
            Act::CtrlZ => {
                let (turn, [first, last]) = self.writers[who].gesture.take()?;
                let undo = OwnUndo { run, base: None, first, last, redo: false, key: None };
                self.writers[who].document.undo_own(&undo).ok()?;
                self.withdrawn.insert(turn);
            }
            Act::NewRun => {}
        }
        Some(())
    }
}

impl World {
    fn is_reverted(&self, who: usize, run: RunId) -> bool {
        self.writers[who].document.run(run).is_some_and(|run| run.reverted)
    }

    fn take_turn(&mut self, who: usize, act: Act) -> Result<(), String> {
        self.turn += 1;
        if self.act(who, act).is_some() {
            while self.writers[who].document.reconcile().is_some() {}
            self.log += &format!("{who} {act:?}: {:?}\n", self.writers[who].document.text());
        }
        self.check_authors(&self.writers[who].document)
    }

    /// No word shows twice, and each is its first writer's.
    fn check_authors(&self, document: &Document) -> Result<(), String> {
        let (text, mut seen) = (document.text(), BTreeSet::new());
        let by =
            Vec::from_iter(document.authorship().into_iter().flat_map(|(size, run)| vec![run; size.chars as usize]));
        for (at, spelt) in words_of(&text) {
            let Some(word) = self.words.get(&spelt) else { continue };
            let run = Some(by[at.start]).filter(|run| self.writers.iter().any(|it| it.runs.contains(run)));
            if run != word.writer.map(|(run, _)| run) || !seen.insert(spelt.clone()) {
                return Err(format!("copied: {spelt}"));
            }
        }
        Ok(())
    }

    /// Each line is one line, with its own words and no others.
    fn check_lines(&self, text: &str) -> Result<(), String> {
        let mut seen = BTreeSet::new();
        for line in text.split_inclusive('\n') {
            let of = words_of(line).filter_map(|(_, word)| Some(self.words.get(&word)?.home / WORDS_PER_LINE));
            let is_whole = match Vec::from_iter(BTreeSet::from_iter(of).difference(&self.open))[..] {
                [] => !self.open.is_empty(),
                [&number] => seen.insert(number) && line.ends_with('\n'),
                _ => false,
            };
            if !is_whole {
                return Err(format!("torn: {line:?}"));
            }
        }
        Ok(())
    }

    /// A word shows if its writer is in effect and no deleter is. Only reviews where two runs have met make exceptions.
    fn check_words(&self, text: &str) -> Result<(), String> {
        let firm = self.words.values().filter(|word| word.writer.is_none() && word.deleters.is_empty());
        let firm = BTreeSet::from_iter(firm.map(|word| word.home));
        let stretch = |home: usize| firm.range(..=home).next_back();
        let shown = BTreeSet::from_iter(words_of(text).map(|(_, word)| word));
        for (spelt, word) in self.words.iter().filter(|(_, word)| !self.open.contains(&(word.home / WORDS_PER_LINE))) {
            let in_effect =
                |&(run, turn): &(RunId, usize)| !self.is_reverted(0, run) && !self.withdrawn.contains(&turn);
            let is_reviewed =
                |(run, turn): &(RunId, usize)| self.reverted.contains(run) || self.withdrawn.contains(turn);
            let near = Vec::from_iter(
                self.touched.iter().filter(|(home, _)| stretch(*home) == stretch(word.home)).map(|&(_, run)| run),
            );
            let mut edits = word.writer.iter().chain(&word.deleters).peekable();
            let chose = |&run: &RunId| near.contains(&run) || self.cuts.contains(&(word.home / WORDS_PER_LINE, run));
            let is_decided = edits.peek().is_some() && self.with_choices.iter().any(chose);
            let is_due = word.writer.iter().all(in_effect) && !word.deleters.iter().any(in_effect);
            if is_due != shown.contains(spelt) && !is_decided && !(near.len() > 1 && edits.any(is_reviewed)) {
                return Err(format!("{}: {spelt}", if is_due { "lost" } else { "back" }));
            }
        }
        Ok(())
    }

    fn play(&mut self, story: &[(usize, Act)]) -> Result<(), String> {
        story.iter().try_for_each(|&(who, act)| self.take_turn(who, act))?;
        (0..WRITERS).try_for_each(|who| self.take_turn(who, Act::Paste(0)))?;
        (1..WRITERS).try_for_each(|other| self.take_turn(0, Act::Hear(other)))?;
        let text = self.writers[0].document.text();
        self.check_lines(&text)?;
        self.check_words(&text)?;
        let runs = Vec::from_iter(self.writers.iter().flat_map(|writer| &writer.runs).copied());
        for run in runs.into_iter().filter(|&run| !self.is_reverted(0, run)).collect::<Vec<_>>() {
            let [first, second] = [(); 2].map(|()| self.signature("reviewer", AuthorKind::Person));
            let document = &mut self.writers[0].document;
            let Ok(revert) = document.revert(&Selection::Runs(vec![run]), &first, None) else { continue };
            document.undo(revert.id.run, &second, None).unwrap();
            if document.text() != text {
                return Err(format!("undone: {:?}", document.text()));
            }
        }
        Ok(())
    }
}

/// What went wrong, and all that led to it.
fn fault_in(story: &[(usize, Act)], lines: usize) -> Option<(String, World)> {
    let mut world = World::new(lines);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| world.play(story)));
    Some((result.unwrap_or(Err("panic:".into())).err()?, world))
}

fn story(seed: u64, reviews: bool) -> Story {
    let (mut rng, mut holds) = (Rng::with_seed(seed), [false; WRITERS]);
    let turn = |_| {
        let (who, other, line, to, n) =
            (rng.usize(..WRITERS), rng.usize(..WRITERS), rng.usize(..LINES), rng.usize(..LINES), rng.usize(..60));
        let act = match rng.u8(if reviews { 0 } else { 6 }..44) {
            0..2 => Act::Revert(other, n % 3, *[Choice::Keep, Choice::Original].get(n / 5).unwrap_or(&Choice::Exact)),
            2..4 => Act::Undo(n % 2),
            4..6 => Act::CtrlZ,
            6..22 => Act::Hear(other),
            _ if std::mem::take(&mut holds[who]) => Act::Paste(to),
            22..26 => Act::Cut(line),
            26..29 => Act::Drag(line, to),
            29..31 => Act::Shift(line, to),
            31..33 => Act::Add(line, n),
            33 => Act::Type(line, n),
            34..37 => Act::Replace(line, n),
            37..39 => Act::Delete(line, n),
            39 => Act::Sentence(line),
            40 => Act::PasteOver(line, n),
            _ => Act::NewRun,
        };
        holds[who] |= matches!(act, Act::Cut(_));
        (who, act)
    };
    (0..100).map(turn).collect()
}

/// Leaves out each turn without which the story still has a fault of the same kind.
fn shrunk(mut story: Story, fault: &str) -> Story {
    let kind = |fault: &str| fault.split(':').next().map(str::to_owned);
    loop {
        let len = story.len();
        for index in (0..len).rev() {
            let shorter = [&story[..index], &story[index + 1..]].concat();
            if fault_in(&shorter, LINES + 1).is_some_and(|(other, _)| kind(&other) == kind(fault)) {
                story = shorter;
            }
        }
        if story.len() == len {
            return story;
        }
    }
}

#[track_caller]
fn holds(story: &[(usize, Act)], lines: usize) {
    if let Some((fault, world)) = fault_in(story, lines) {
        panic!("{fault}\n{}", world.log);
    }
}

#[test]
fn a_paste_is_a_move_although_a_repair_of_the_line_above_rests_on_its_cut() {
    use Act::*;
    holds(&[(0, Add(1, 3)), (2, Cut(1)), (1, Cut(2)), (1, Hear(2)), (1, Hear(0))], LINES + 1);
    holds(&[(3, PasteOver(0, 2)), (0, Cut(0)), (3, Cut(1)), (3, Hear(0))], LINES + 1);
}

#[test]
fn a_paste_is_a_move_although_its_cut_keeps_words_of_another_cut_away() {
    use Act::*;
    let reverted = [(2, Add(0, 0)), (2, Revert(2, 0, Choice::Exact)), (3, Hear(2))];
    holds(&[&reverted[..], &[(1, Cut(0)), (3, Hear(1)), (3, Cut(1)), (3, Undo(0))]].concat(), LINES + 1);
}

#[test]
fn a_paste_is_a_move_although_a_reverts_repair_rests_on_its_cut() {
    use Act::*;
    let raced = [(2, Sentence(4)), (0, Cut(4)), (2, Hear(0)), (2, NewRun), (2, Cut(3))];
    holds(&[&raced[..], &[(2, Revert(2, 1, Choice::Exact))]].concat(), LINES);
}

#[test]
fn what_was_typed_while_a_cut_stood_taken_back_comes_along() {
    use Act::*;
    let reverted = [(1, Cut(3)), (0, Hear(1)), (0, Revert(1, 0, Choice::Exact)), (2, Hear(0))];
    holds(&[&reverted[..], &[(0, Undo(0)), (2, Replace(3, 0)), (0, Hear(2)), (1, Hear(0))]].concat(), LINES + 1);
}

#[test]
fn a_soft_space_between_words_that_raced_a_cut_leaves_with_them() {
    use Act::*;
    let seen = [(2, Replace(4, 2)), (3, Hear(2)), (3, Delete(4, 1)), (1, Hear(3)), (0, Hear(1))];
    let raced = [(2, Type(4, 2)), (0, Delete(4, 1)), (3, Replace(4, 1)), (2, Hear(3)), (2, Hear(0))];
    holds(&[&seen[..], &raced, &[(1, Cut(4)), (1, Hear(2))]].concat(), LINES);
}

#[test]
#[should_panic = "back: simex"]
fn original_in_a_cut_line_leaves_corrections_away_from_its_passage() {
    use Act::*;
    let edits = [(0, Delete(3, 18)), (2, Hear(0)), (1, Sentence(3)), (1, Hear(2)), (1, Type(3, 17)), (1, NewRun)];
    holds(&[&edits[..], &[(1, Cut(3)), (1, Revert(1, 1, Choice::Original))]].concat(), LINES + 1);
}

#[test]
#[should_panic = "torn"]
fn a_revert_leaves_the_last_line_end_while_words_that_raced_a_cut_end_the_text() {
    use Act::*;
    let raced = [(2, Replace(3, 0)), (2, Cut(4)), (0, Cut(3)), (2, Hear(0)), (2, Paste(3))];
    holds(&[&raced[..], &[(2, Revert(0, 0, Choice::Exact))]].concat(), LINES);
}

/// The first cuts a line, and hears of the other two in each order before the paste, or else after it.
#[test]
fn every_three_edits_of_neighbouring_lines_leave_each_line_whole_and_once() {
    use Act::*;
    let on = |line| [Cut(line), Drag(line, 4), Shift(line, 0), Add(line, 5), Replace(line, 1), PasteOver(line, 0)];
    let acts = || (1..4).flat_map(on).enumerate();
    for (second, third) in acts().flat_map(|(n, one)| acts().skip(n).map(move |(_, other)| (one, other))) {
        for heard in [&[][..], &[1], &[2], &[1, 2], &[2, 1]] {
            let hearing = heard.iter().map(|&other| (0, Hear(other)));
            holds(&Vec::from_iter([(0, Cut(2)), (1, second), (2, third)].into_iter().chain(hearing)), LINES + 1);
        }
    }
}

fn play_seeds(reviews: bool) {
    let seeds = std::env::var("RETRACT_SEEDS").unwrap_or("0..200".into());
    let (from, to) = seeds.split_once("..").expect("RETRACT_SEEDS is from..to");
    let fails = |&seed: &u64| {
        let story = story(seed, reviews);
        let Some((fault, _)) = fault_in(&story, LINES + 1) else { return false };
        let story = shrunk(story, &fault);
        let (fault, world) = fault_in(&story, LINES + 1).unwrap();
        println!("seed {seed}: {fault} {story:?}\n{}", world.log);
        true
    };
    assert_eq!((from.parse().unwrap()..to.parse().unwrap()).filter(fails).collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn lines_stay_whole_and_their_writers_among_racing_moves() {
    play_seeds(false);
}

#[test]
fn lines_stay_whole_and_their_writers_among_reverts_and_undos() {
    play_seeds(true);
}
