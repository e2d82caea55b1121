//! When an author's requests are due, and what each edit does to their clause.

use std::sync::Arc;

use fastrand::Rng;
use retract_api::{AuthorKind, Splice};

use super::Options;
use super::firm::Pace;
use super::prose::{CORRECTION_KEYS, Prose};
use crate::clock::{SECOND_US, micros};

/// The part of an agent's cycle in which it writes. The revert is due halfway through the rest.
const WRITING: f64 = 0.975;
/// The part of a person's time that passes within bursts.
const TYPING: f64 = 0.6;
const BURST: std::ops::Range<u32> = 5..40;
/// A peer ends a person's run after ten minutes, so people begin a new one well before.
const PERSONS_RUN_US: u64 = 300 * SECOND_US;
/// How much of a run has been streamed when its lawyer's first key is due. That is for a word in its first half.
const FIRST_CORRECTION: f64 = 0.75;
const KEYS_A_SECOND: f64 = 10.0;
const BACKSPACES: f64 = 0.08;
/// A person whose clause has grown past this deletes as much as they type.
const FULL_CLAUSE: usize = 4_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// One request of this many splices.
    Edit(u32),
    Revert,
    NewRun,
}

/// The timetable of one run in a shared clause, from its first token. The agent streams, its lawyer begins to correct
/// before that is over, and the reviewer clicks up to four times. The agent then rests until the next run.
#[derive(Clone, Copy)]
struct Round {
    stream_us: u64,
    keys: u32,
    /// When the last key is due.
    corrected_us: u64,
    click_us: u64,
}

/// Yields each step with the time at which it is due.
#[derive(Clone)]
pub(super) struct Script {
    pub kind: AuthorKind,
    gap_us: f64,
    run_edits: u32,
    from_us: u64,
    until_us: u64,
    /// An agent's run begins on paper before the script does, so that the agents do not all finish together.
    run_began_us: u64,
    /// The edits made in an agent's run, or left in a person's burst.
    edits: u32,
    next_us: u64,
    round: Option<Round>,
    rng: Rng,
}

impl Script {
    /// An agent starts `progress` of the way through its run, and sends the edits so far as one request.
    pub fn new(pace: Pace, run_edits: u32, progress: f64, from_us: u64) -> Self {
        let gap_us = SECOND_US as f64 / pace.rate;
        let head_start = if pace.kind == AuthorKind::Agent { gap_us * f64::from(run_edits) * progress } else { 0.0 };
        let run_began_us = from_us - (head_start * WRITING) as u64;
        let (kind, rng) = (pace.kind, Rng::new());
        Self {
            kind,
            gap_us,
            run_edits,
            from_us,
            until_us: from_us,
            run_began_us,
            edits: 0,
            next_us: from_us,
            round: None,
            rng,
        }
    }

    /// An agent that streams at a model's speed and rests between its runs. It has no head start: its first run is due
    /// after `progress` of the time from one to the next. A slow rate leaves it more rest, and a high one hurries it.
    pub fn streaming(pace: Pace, options: &Options, progress: f64, from_us: u64) -> Self {
        let plain = Self::new(pace, options.run_edits, 0.0, from_us);
        let cycle = f64::from(options.run_edits) / pace.rate;
        let stream = (f64::from(options.run_edits) / options.tokens_per_second).min(0.6 * cycle);
        let keys = options.corrections * CORRECTION_KEYS as u32;
        let corrected = (FIRST_CORRECTION * stream + f64::from(keys) / KEYS_A_SECOND).clamp(stream, 0.75 * cycle);
        let [stream_us, corrected_us, click_us] = [stream, corrected, (0.05 * cycle).min(1.0)].map(micros);
        let round = Some(Round { stream_us, keys, corrected_us, click_us });
        Self { run_began_us: from_us + micros(cycle * progress), round, ..plain }
    }

    /// The script of the lawyer who corrects this agent, if it has one.
    pub fn lawyer(&self) -> Option<Self> {
        self.round.map(|_| Self { kind: AuthorKind::Person, ..self.clone() })
    }

    /// The time between the clicks of this agent's reviewer.
    pub fn click_us(&self) -> u64 {
        self.round.map_or(0, |round| round.click_us)
    }

    fn round_step(&mut self, Round { stream_us, keys, corrected_us, click_us }: Round) -> (u64, Step) {
        let (began_us, first_key_us) = (self.run_began_us, (stream_us as f64 * FIRST_CORRECTION) as u64);
        let (edits, writing_us, end) = match self.kind {
            AuthorKind::Agent => (self.run_edits, 0..stream_us, (corrected_us + 2 * click_us, Step::Revert)),
            _ => (keys, first_key_us..corrected_us, (corrected_us, Step::NewRun)),
        };
        if self.edits == edits {
            (self.run_began_us, self.edits) = (self.part_of_run_us(1.0), 0);
            return (began_us + end.0, end.1);
        }
        self.edits += 1;
        let into_us = (writing_us.end - writing_us.start) * u64::from(self.edits - 1) / u64::from(edits);
        (began_us + writing_us.start + into_us, Step::Edit(1))
    }

    pub fn until(self, until_us: u64) -> Self {
        Self { until_us, ..self }
    }

    pub fn until_us(&self) -> u64 {
        self.until_us
    }

    pub fn run_ends_us(&self) -> Option<u64> {
        (self.kind == AuthorKind::Agent).then(|| self.part_of_run_us(1.0))
    }

    fn part_of_run_us(&self, part: f64) -> u64 {
        self.run_began_us + (self.gap_us * f64::from(self.run_edits) * part) as u64
    }

    fn agent_step(&mut self) -> (u64, Step) {
        if self.edits == self.run_edits {
            let due_us = self.part_of_run_us((1.0 + WRITING) / 2.0);
            (self.run_began_us, self.edits) = (self.part_of_run_us(1.0), 0);
            return (due_us, Step::Revert);
        }
        let overdue = self.from_us.saturating_sub(self.run_began_us) as f64 / (self.gap_us * WRITING);
        let batch = if self.edits == 0 { (overdue.ceil() as u32).clamp(1, self.run_edits) } else { 1 };
        let due_us = self.part_of_run_us(WRITING * f64::from(self.edits) / f64::from(self.run_edits));
        self.edits += batch;
        (due_us.max(self.from_us), Step::Edit(batch))
    }

    fn person_step(&mut self) -> (u64, Step) {
        if self.next_us > self.run_began_us + PERSONS_RUN_US {
            self.run_began_us = self.next_us;
            return (self.next_us, Step::NewRun);
        }
        if self.edits == 0 {
            self.edits = self.rng.u32(BURST);
            self.next_us += self.about(self.gap_us * (1.0 - TYPING) * f64::from(self.edits));
        }
        self.edits -= 1;
        self.next_us += self.about(self.gap_us * TYPING);
        (self.next_us, Step::Edit(1))
    }

    fn about(&mut self, mean_us: f64) -> u64 {
        micros(mean_us / SECOND_US as f64 * (0.25 + 1.5 * self.rng.f64()))
    }
}

impl Iterator for Script {
    type Item = (u64, Step);

    fn next(&mut self) -> Option<Self::Item> {
        let step = match (self.round, self.kind) {
            (Some(round), _) => self.round_step(round),
            (None, AuthorKind::Agent) => self.agent_step(),
            (None, _) => self.person_step(),
        };
        Some(step).filter(|(due_us, _)| *due_us < self.until_us)
    }
}

/// Makes up edits to one clause, and keeps what the clause must read after them.
pub(super) struct Pen {
    pub text: Vec<char>,
    prose: Arc<Prose>,
    /// Where in that the next word comes from.
    place: usize,
    caret: usize,
    /// The keys or tokens to come at the caret, last first.
    queued: Vec<String>,
    rng: Rng,
}

impl Pen {
    pub fn new(text: &str, prose: Arc<Prose>) -> Self {
        Self::with_rng(text, prose, Rng::new())
    }

    pub fn with_rng(text: &str, prose: Arc<Prose>, mut rng: Rng) -> Self {
        Self { text: text.chars().collect(), place: prose.anywhere(&mut rng), prose, caret: 0, queued: Vec::new(), rng }
    }

    pub fn begin_again(&mut self, text: Vec<char>) {
        (self.text, self.caret, self.queued) = (text, 0, Vec::new());
    }

    /// With a space after it.
    fn word(&mut self) -> String {
        format!("{} ", self.prose.word(&mut self.place, &mut self.rng))
    }

    /// For a clause that begins at `start`. Edits that cancel out get one more, so that every request has patches.
    pub fn edits(&mut self, kind: AuthorKind, count: usize, start: usize) -> Vec<Splice> {
        let before = (count > 1).then(|| self.text.clone());
        let mut splices: Vec<_> = (0..count).map(|_| self.edit(kind, start)).collect();
        if before.is_some_and(|before| before == self.text) {
            splices.push(self.edit(kind, start));
        }
        splices
    }

    fn edit(&mut self, kind: AuthorKind, start: usize) -> Splice {
        let (at, delete, insert) = if kind == AuthorKind::Agent { self.token() } else { self.keystroke() };
        self.text.splice(at..at + delete, insert.chars());
        self.caret = at + insert.chars().count();
        Splice { at: (start + at) as u32, delete: delete as u32, insert }
    }

    /// Rewrites a few words, and streams tokens on from there.
    fn token(&mut self) -> (usize, usize, String) {
        if let Some(token) = self.queued.pop() {
            return (self.caret, 0, token);
        }
        let at = self.word_start();
        let delete = self.length_of_words(at, 1..5);
        let token = self.word();
        self.queued = (0..self.rng.usize(0..7)).map(|_| self.word()).collect();
        self.queued.reverse();
        if self.text[at..at + delete].iter().copied().eq(token.chars()) { (at, 0, token) } else { (at, delete, token) }
    }

    fn keystroke(&mut self) -> (usize, usize, String) {
        if self.queued.is_empty() {
            let phrase: String = (0..self.rng.usize(1..8)).map(|_| self.word()).collect();
            self.queued = phrase.chars().rev().map(String::from).collect();
            if self.rng.bool() {
                self.caret = self.word_start();
            }
            let cut = self.length_of_words(self.caret, 1..if self.text.len() > FULL_CLAUSE { 12 } else { 2 });
            if cut > 0 && (self.text.len() > FULL_CLAUSE || self.rng.f64() < 0.3) {
                return (self.caret, cut, String::new());
            }
        }
        if self.caret > 0 && self.rng.f64() < BACKSPACES {
            // Half the time the same letter is typed again, which the peer treats as no edit at all.
            let again = self.text[self.caret - 1].to_string();
            self.queued.push(if self.rng.bool() { again } else { self.rng.lowercase().into() });
            return (self.caret - 1, 1, String::new());
        }
        (self.caret, 0, self.queued.pop().expect("a phrase has letters"))
    }

    fn word_start(&mut self) -> usize {
        self.text[..self.rng.usize(..=self.text.len())].iter().rposition(|c| *c == ' ').map_or(0, |space| space + 1)
    }

    fn length_of_words(&mut self, at: usize, words: std::ops::Range<usize>) -> usize {
        self.text[at..].split_inclusive(|c| *c == ' ').take(self.rng.usize(words)).map(<[char]>::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = 1_000 * SECOND_US;

    #[test]
    fn every_reverted_run_has_its_full_length_also_after_a_head_start() {
        let script = Script::new(Pace { kind: AuthorKind::Agent, rate: 50.0 }, 2_000, 0.7, START);
        let steps: Vec<_> = script.until(START + 100 * SECOND_US).collect();
        assert!(steps.is_sorted_by_key(|(due_us, _)| due_us));
        let length = |run: &[(u64, Step)]| run.iter().map(|(_, it)| if let Step::Edit(n) = it { *n } else { 0 }).sum();
        let runs: Vec<u32> = steps.split(|(_, step)| *step == Step::Revert).map(length).collect();
        assert_eq!((runs.len(), &runs[..3]), (4, &[2_000; 3][..]));
    }

    #[test]
    fn a_person_keeps_their_rate_over_bursts_and_pauses() {
        let script = Script::new(Pace { kind: AuthorKind::Person, rate: 10.0 }, 2_000, 0.0, START);
        assert!((98_000..102_000).contains(&script.until(START + 10_000 * SECOND_US).count()));
    }

    #[test]
    fn every_request_changes_the_clause() {
        for kind in [AuthorKind::Person, AuthorKind::Agent] {
            let mut pen = Pen::new("", Arc::default());
            for _ in 0..20_000 {
                let before = pen.text.clone();
                pen.edits(kind, fastrand::usize(1..4), 0);
                assert_ne!(pen.text, before);
            }
        }
    }
}
