//! Plays one story, in which each writer works on the paragraph of the one before, or beside it.

use std::fmt::Write;
use std::ops::Range;

use fastrand::Rng;

use super::Stories;
use super::record::{Flaw, Line, Paragraph, Place, REPEAT, Record, Runs, Sentence, Verdict, lines, sentences_in};
use super::ways::{Hands, Way};
use crate::engine::{ChangeNo, Choice, NewEngine, Peer, Refusal, Request, Revert};
use crate::peers::{PEERS, Peers, REVIEWER};

const SECTIONS: usize = 4;

pub(super) struct Story {
    rng: Rng,
    peers: Peers,
    record: Record,
    /// What ends each line.
    gap: &'static str,
    /// What the last line lacks of that.
    missing: &'static str,
    /// Otherwise the numbers are automatic, as in Word.
    has_numbers: bool,
    /// Each run, with its revert while that stands.
    runs: Vec<(ChangeNo, Option<ChangeNo>)>,
    reviews: Vec<ChangeNo>,
    /// The index of the line at which the last edit was made.
    focus: usize,
    /// The last paragraph that only its mark excused.
    guessed: Option<String>,
    pub told: String,
}

fn crashed(refusal: Refusal) -> (Flaw, String) {
    (Flaw::Crashed, refusal)
}

impl Story {
    pub fn new(engine: NewEngine, seed: u64, &Stories { word, short_end, .. }: &Stories) -> Self {
        let mut rng = Rng::with_seed(seed);
        let (gap, focus) = (if word || rng.u8(..3) == 0 { "\n" } else { "\n\n" }, rng.usize(2..12));
        let (missing, focus) = if short_end { (&gap[rng.usize(..gap.len())..], focus + 9) } else { ("", focus) };
        let (record, runs, reviews, guessed, told) = Default::default();
        Self {
            rng,
            peers: Peers::new(engine()),
            record,
            gap,
            missing,
            has_numbers: !word,
            runs,
            reviews,
            focus,
            guessed,
            told,
        }
    }

    pub fn play(&mut self) -> Verdict {
        let text = self.contract();
        self.peers.make(0, &Request::Create(text)).map_err(crashed)?;
        self.judge("import")?;
        let count = self.rng.usize(2..=4);
        while self.runs.len() < count {
            let is_race = self.rng.u8(..6) == 0;
            let first = self.edit(0, false)?;
            let second = if is_race { format!(", while {}", self.edit(1, true)?) } else { String::new() };
            self.judge(&(first + &second))?;
            if self.rng.u8(..6) == 0 {
                self.review()?;
            }
        }
        (0..2 * count).try_for_each(|_| self.review())?;
        self.guessed.take().map_or(Ok(()), |paragraph| Err((Flaw::Guessed, paragraph)))
    }

    fn contract(&mut self) -> String {
        let mut text = String::new();
        for section in 1..=SECTIONS {
            let (heading, index) = (self.record.paragraphs.len(), self.record.sentences.len());
            self.record.paragraphs.push(Paragraph::default());
            self.record.sentences.push(Sentence { paragraph: heading, writer: 0, deleters: 0 });
            let number = if self.has_numbers { format!("## {section}. ") } else { String::new() };
            text += &format!("{number}The q{index} Terms{}", self.gap);
            for _ in 0..self.rng.usize(2..=3) {
                text += &(self.paragraph(0, Some(heading)) + self.gap);
            }
        }
        text[..text.len() - self.missing.len()].into()
    }

    fn paragraph(&mut self, run: Runs, heading: Option<usize>) -> String {
        let index = self.record.paragraphs.len();
        let places = vec![Place { mover: 0, heading, seen: self.in_effect() | run }];
        self.record.paragraphs.push(Paragraph { places, ..Paragraph::default() });
        let number = self.has_numbers.then(|| format!("{}.{index}", heading.unwrap_or(0) + 1));
        let sentences = Vec::from_iter((0..self.rng.usize(1..=2)).map(|_| self.sentence(run, index)));
        Vec::from_iter(number.into_iter().chain(sentences)).join(" ")
    }

    fn sentence(&mut self, writer: Runs, paragraph: usize) -> String {
        self.record.sentences.push(Sentence { paragraph, writer, deleters: 0 });
        format!(
            "{} shall not pay q{}.",
            ["Buyer", "Owner", "Agent"][self.rng.usize(..3)],
            self.record.sentences.len() - 1
        )
    }

    /// One run's work. One that races another only adds a paragraph.
    fn edit(&mut self, peer: Peer, is_race: bool) -> Result<String, (Flaw, String)> {
        let (number, text) = (self.runs.len(), self.peers.text(peer) + self.missing);
        let agent = self.rng.u8(..4) < if number == 0 { 3 } else { 1 };
        let author = format!("{}{number}", if agent { "agent" } else { "lawyer" });
        let (mut rng, lines) = (self.rng.fork(), lines(&text));
        self.focus = (self.focus + self.rng.usize(..3)).saturating_sub(1).clamp(1, lines.len() - 1);
        let mut hands = Hands { text: &text, gap: self.gap, missing: self.missing, rng: &mut rng, is_agent: agent };
        let (deed, (way, edits)) = self.deed(&mut hands, &lines, 1 << number, is_race);
        let run = self.peers.make(peer, &Request::Open { author: author.clone(), agent }).map_err(crashed)?;
        self.runs.push((run, None));
        for edit in edits {
            self.peers.make(peer, &Request::Edit { run, edit }).map_err(crashed)?;
        }
        Ok(format!("{author} {deed} q{} {way}", lines[self.focus].sentences[0]))
    }

    fn deed(&mut self, hands: &mut Hands, lines: &[Line], run: Runs, is_race: bool) -> (&'static str, Way) {
        let (at, line) = (self.focus, &lines[self.focus]);
        let clauses = lines[at + 1..].iter().take_while(|it| line.is_heading && !it.is_heading).count();
        let (unit, words) = (at..at + 1 + clauses, &hands.text[line.range.clone()]);
        let (own, Range { start, end }) = (self.paragraph_of(line), line.range.clone());
        match if is_race { 0 } else { self.rng.u8(..if line.is_heading { 9 } else { 16 }) } {
            0..3 => {
                let new = self.paragraph(run, self.heading_of(&lines[..=at]).filter(|_| !is_race));
                ("adds a paragraph after", hands.add(end + self.gap.len(), &new))
            }
            3..6 if lines.len() > unit.len() + 2 => {
                let gone = self.paragraphs_of(&lines[unit.clone()]);
                let sentences = self.record.sentences.iter_mut().filter(|it| gone.contains(&it.paragraph));
                sentences.for_each(|it| it.deleters |= run);
                self.record.rearrangers |= if line.is_heading { run } else { 0 };
                ("deletes", hands.delete(start..lines[unit.end - 1].range.end))
            }
            3..9 => self.relocate(hands, lines, unit, run).unwrap_or_else(|| self.deed(hands, lines, run, is_race)),
            _ if let Some(found) = words.find(REPEAT) => {
                let from = start + found + if self.rng.bool() { 0 } else { "not ".len() };
                ("strikes the repeated words in", hands.change(from..from + REPEAT.len(), ""))
            }
            9..13 if let Some(stop) = words.rfind(". ") => {
                let (first, second) = (words.find(char::is_uppercase).unwrap_or(0), words.find(". ").unwrap_or(0) + 2);
                let gone =
                    if self.rng.u8(..3) == 0 { first..second } else { stop + self.rng.usize(1..=2)..words.len() };
                sentences_in(&words[gone.clone()]).into_iter().for_each(|it| self.record.sentences[it].deleters |= run);
                self.record.emptiers |= if gone == (0..words.len()) { run } else { 0 };
                ("deletes a sentence of", hands.change(start + gone.start..start + gone.end, ""))
            }
            13 if let Some(found) = words.find("not ") => {
                let from = start + found + "not ".len();
                ("repeats a word in", hands.change(from..from, "sell and not "))
            }
            14 if let Some(next) = lines.get(at + 1).filter(|it| !it.is_heading) => {
                self.paragraphs_of(&lines[at..at + 2])
                    .into_iter()
                    .for_each(|it| self.record.paragraphs[it].was_joined = true);
                ("joins the next paragraph to", hands.change(end..next.range.start, " "))
            }
            _ => ("adds a sentence to", hands.change(end..end, &format!(" {}", self.sentence(run, own)))),
        }
    }

    /// Moves a clause, or a section to the edge of another.
    fn relocate(
        &mut self,
        hands: &mut Hands,
        lines: &[Line],
        unit: Range<usize>,
        run: Runs,
    ) -> Option<(&'static str, Way)> {
        let is_section = lines[unit.start].is_heading;
        let fits = |to: &usize| {
            !(unit.start..=unit.end).contains(to) && lines.get(*to).is_none_or(|it| it.is_heading || !is_section)
        };
        let is_last = !self.missing.is_empty() && unit.end < lines.len() && self.rng.bool();
        let to = self.rng.choice(Vec::from_iter((if is_last { lines.len() } else { 1 }..=lines.len()).filter(fits)))?;
        let (heading, seen) = (self.heading_of(&lines[..to]), self.in_effect() | run);
        for own in self.paragraphs_of(&lines[unit.start..=unit.start]) {
            self.record.paragraphs[own].places.push(Place { mover: run, heading, seen });
        }
        self.record.rearrangers |= run;
        let range = lines[unit.start].range.start..lines[unit.end - 1].range.end;
        let (way, edits) = hands.relocate(range, lines[to - 1].range.end + self.gap.len());
        let way = format!("(q{} after q{}) {way}", lines[unit.start].sentences[0], lines[to - 1].sentences[0]);
        if self.rng.bool() {
            self.focus = if to > unit.start { to - unit.len() } else { to };
        }
        Some(("moves lines near", (way, edits)))
    }

    fn in_effect(&self) -> Runs {
        (0..).zip(&self.runs).map(|(number, (_, revert))| Runs::from(revert.is_none()) << number).sum()
    }

    fn paragraph_of(&self, line: &Line) -> usize {
        self.record.sentences[line.sentences[line.sentences.len() - 1]].paragraph
    }

    fn paragraphs_of(&self, lines: &[Line]) -> Vec<usize> {
        lines.iter().flat_map(|line| &line.sentences).map(|&it| self.record.sentences[it].paragraph).collect()
    }

    fn heading_of(&self, before: &[Line]) -> Option<usize> {
        before.iter().rfind(|line| line.is_heading).map(|line| self.paragraph_of(line))
    }

    /// Takes a run back, or undoes that.
    fn review(&mut self) -> Verdict {
        let (number, before) = (self.rng.usize(..self.runs.len()), self.peers.text(REVIEWER));
        let (run, revert) = self.runs[number];
        let request =
            revert.map_or(Request::Revert(Revert { run, passage: None, choice: Choice::Exact }), Request::Undo);
        let review = self.peers.make(REVIEWER, &request).map_err(crashed)?;
        self.runs[number].1 = revert.is_none().then_some(review);
        self.reviews.push(review);
        self.judge(&format!("{} {number}", if revert.is_none() { "revert" } else { "undo" }))?;
        let mut copy = self.peers.clone();
        copy.make(REVIEWER, &Request::Undo(review)).map_err(crashed)?;
        let after = copy.text(REVIEWER);
        if after == before { Ok(()) } else { Err((Flaw::NotExact, format!("{:?}", brief(&after)))) }
    }

    fn judge(&mut self, step: &str) -> Verdict {
        self.peers.deliver().map_err(crashed)?;
        let text = self.peers.text(REVIEWER);
        let _ = writeln!(self.told, "{step}\n   = {:?}", brief(&text));
        if (0..PEERS).any(|peer| self.peers.text(peer) != text) {
            return Err(crashed("the replicas differ".into()));
        }
        let (mut reported, mut marked) = (Vec::new(), Vec::new());
        for &review in &self.reviews {
            let kept = self.peers.engine.kept(REVIEWER, review).map_err(crashed)?;
            reported.extend(kept.iter().flat_map(|it| sentences_in(&it.text)));
            marked.extend(self.peers.engine.beside(REVIEWER, review).iter().flat_map(|it| sentences_in(it)));
        }
        let away = ((1 << self.runs.len()) - 1) ^ self.in_effect();
        match self.record.judge(&(text + self.missing), self.gap, away, [&reported, &marked]) {
            Err((Flaw::Guessed, paragraph)) => self.guessed = Some(paragraph),
            verdict => return verdict,
        }
        Ok(())
    }
}

/// A text with each sentence that is whole cut down to its name.
fn brief(text: &str) -> String {
    ["Buyer", "Owner", "Agent"]
        .iter()
        .fold(text.to_owned(), |text, party| text.replace(&format!("{party} shall not pay "), ""))
}
