//! Writes a story while playing it, since each writer reacts to the text on their own screen.

use std::ops::Range;

use fastrand::Rng;

use crate::corpus::pick;
use crate::story::{Action, Manner, Step, Writer};
use crate::words::{chars, sentences, spell, words};
use crate::{Corpus, Player, Story};

struct Director<'a> {
    corpus: &'a Corpus,
    rng: Rng,
    player: Player,
    steps: Vec<Step>,
    /// What the agent has yet to stream: where it goes, and the text.
    streaming: Option<Action>,
}

/// The story of a seed, and the player that has played it. Each has one revert and its undo.
pub fn generate(corpus: &Corpus, seed: u64) -> (Story, Player) {
    let mut rng = Rng::with_seed(seed);
    let text = corpus.excerpt(&mut rng);
    let mut director = Director { corpus, rng, player: Player::new(&text), steps: Vec::new(), streaming: None };
    director.direct();
    (Story { text, steps: director.steps }, director.player)
}

impl Director<'_> {
    fn chance(&mut self, percent: u32) -> bool {
        self.rng.u32(..100) < percent
    }

    fn play(&mut self, step: Step) {
        self.player.step(&step);
        self.steps.push(step);
    }

    fn direct(&mut self) {
        self.agent();
        for _ in 0..self.rng.u32(1..=4) {
            let concurrent = self.chance(30);
            if concurrent {
                self.play(Step::Split);
            }
            if concurrent || self.streaming.is_some() || self.chance(40) {
                self.agent();
            }
            self.lawyers();
            if concurrent {
                self.play(Step::Heal);
            }
        }
        while self.streaming.is_some() {
            self.agent();
        }
        if self.chance(15) {
            self.play(Step::Split);
            self.lawyers();
            self.play(Step::Revert);
            self.play(Step::Heal);
        } else {
            self.play(Step::Revert);
        }
        if self.chance(30) {
            self.lawyers();
        }
        self.play(Step::Undo);
    }

    fn agent(&mut self) {
        let text = self.player.screen(Writer::Agent);
        if let Some(rest) = self.streaming.take() {
            let range = rest.locate(&text).expect("an insertion fits anywhere");
            return self.stream(&text, range, &rest.new);
        }
        let all = sentences(&text);
        let first = self.rng.usize(..all.len().max(1));
        let chosen = &all[first..all.len().min(first + self.rng.usize(1..=3))];
        let range = chosen.first().zip(chosen.last()).map_or(0..0, |(first, last)| first.start..last.end);
        let mut new = text[range.clone()].to_vec();
        for _ in 0..self.rng.usize(1..=2 + new.len() / 60) {
            let near = self.number_in(&new).unwrap_or_else(|| self.rng.usize(..=new.len()));
            let (range, words) = self.corpus.redraft(&mut self.rng, &new, near);
            new.splice(range, words.chars());
        }
        if self.chance(65) {
            self.play(Step::Edit(Action::new(Writer::Agent, &text, range, spell(&new), Manner::Quote)));
        } else {
            self.stream(&text, range, &spell(&new));
        }
    }

    /// Numbers draw more than their share of changes.
    fn number_in(&mut self, text: &[char]) -> Option<usize> {
        let numbers: Vec<usize> =
            words(text).iter().map(|word| word.start).filter(|&at| text[at].is_numeric()).collect();
        pick(&mut self.rng, &numbers).filter(|_| self.chance(25))
    }

    /// Streams all of `new`, or a part now and the rest after the lawyers' next turn.
    fn stream(&mut self, text: &[char], range: Range<usize>, new: &str) {
        let new = chars(new);
        let pauses: Vec<usize> = (1..new.len()).filter(|&at| new[at] == ' ').collect();
        let now = pick(&mut self.rng, &pauses).filter(|_| self.chance(50)).unwrap_or(new.len());
        let end = range.start + now;
        self.play(Step::Edit(Action::new(Writer::Agent, text, range, spell(&new[..now]), Manner::Stream)));
        if now < new.len() {
            let text = self.player.screen(Writer::Agent);
            let end = end.min(text.len());
            self.streaming = Some(Action::new(Writer::Agent, &text, end..end, spell(&new[now..]), Manner::Stream));
        }
    }

    fn lawyers(&mut self) {
        for _ in 0..self.rng.u32(1..=2) {
            let by = if self.chance(70) { Writer::Ann } else { Writer::Ben };
            let text = self.player.screen(by);
            let changed = pick(&mut self.rng, &self.player.agent_places()).filter(|_| self.chance(80));
            let near = changed.map(|place| self.rng.usize(place.start.saturating_sub(2)..=place.end + 1));
            let near = near.unwrap_or_else(|| self.rng.usize(..=text.len())).min(text.len());
            let (range, new) = if self.chance(40) {
                self.corpus.touch_up(&mut self.rng, &text, near)
            } else {
                self.corpus.redraft(&mut self.rng, &text, near)
            };
            let manner = match self.rng.u32(..100) {
                ..45 => Manner::Backspace(0),
                45..55 => Manner::Backspace(self.rng.usize(1..=2)),
                55..80 => Manner::Select,
                80..88 => Manner::Delete,
                88..94 => Manner::TypeFirst,
                _ => Manner::Paste,
            };
            let typo = self.chance(25).then(|| (self.rng.usize(..=new.chars().count()), self.rng.usize(..3)));
            self.play(Step::Edit(Action { typo, ..Action::new(by, &text, range, new, manner) }));
        }
    }
}
