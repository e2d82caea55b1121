//! Steps in which two things happen at once.

use retract_prose::Splice;

use super::{Director, Ingredient};
use crate::pen::{Way, splice};
use crate::player::{is_agent, peer_of};
use crate::story::{How, Pattern, Step, Subject, Timing};
use crate::words::{lines, spell, words};

/// How often a step is drawn anew that makes no sense where it falls.
const ATTEMPTS: usize = 4;

impl Director<'_> {
    /// Whether a writer's turn went to live work.
    pub(super) fn write_live(&mut self, run: &str, text: &[char]) -> bool {
        let draw: fn(&mut Self, &str, &[char]) -> Option<Step> = if self.player.apart {
            return false;
        } else if is_agent(run) {
            return self.uses(Ingredient::Rewrites, 8) && self.rewrite(run, text).is_some();
        } else if self.uses(Ingredient::Colleague, 6) {
            Self::with_colleague
        } else if self.uses(Ingredient::OneSpot, 6) {
            Self::at_one_spot
        } else if self.uses(Ingredient::MidWord, 3) {
            Self::interrupted
        } else {
            return false;
        };
        (0..ATTEMPTS).any(|_| draw(self, run, text).is_some_and(|step| self.attempt(step)))
    }

    pub(super) fn typing(&mut self, run: &str, text: &[char], change: &Splice) -> Step {
        // One splice leaves no room between keys, and every story is typed in that way too.
        let how = if is_agent(run) { How::Stream } else { How::Typed(Way::ALL[self.rng.usize(..2)]) };
        let slip = [Some('q'), Some(' '), None, None, None][self.rng.usize(..5)].filter(|_| !is_agent(run));
        Step::Edit { run: run.to_owned(), how, slip, changes: vec![Pattern::of(text, change)] }
    }

    /// The other lawyer, or now and then an agent, on the other peer.
    pub(super) fn colleague_of(&mut self, run: &str) -> String {
        let authors = [["kim", "kim", "kim", "bot"], ["lee", "lee", "lee", "agent"]][peer_of(run)];
        let author = authors[self.rng.usize(..authors.len())];
        self.run_of(author)
    }

    fn turns(&mut self, lags: bool) -> Timing {
        let mut turns = Vec::new();
        for _ in 0..self.rng.usize(1..=3) {
            for (turn, most) in [('a', 6), ('b', 3)] {
                let keys = if self.rng.bool() { 1 } else { self.rng.usize(1..=most) };
                turns.extend(std::iter::repeat_n(turn, keys));
                turns.extend((lags && self.rng.bool()).then_some('-'));
            }
        }
        turns.extend((lags && !turns.contains(&'-')).then_some('-'));
        let first = if self.rng.bool() { 0 } else { self.rng.usize(..turns.len()) };
        turns.rotate_left(first);
        Timing::Turns(spell(&turns))
    }

    fn with_colleague(&mut self, run: &str, text: &[char]) -> Option<Step> {
        let near = self.aim(run, text);
        let change = self.pen.correct(text, near, &mut self.rng);
        let line = lines(text).into_iter().find(|line| change.at < line.end)?;
        let all: Vec<_> = words(text).into_iter().filter(|word| line.contains(&word.start)).collect();
        let skipped = [0, 0, 0, 1, 1, 2, 4][self.rng.usize(..7)];
        let word = if self.rng.bool() {
            all.iter().rev().filter(|word| word.end <= change.at).nth(skipped)
        } else {
            all.iter().filter(|word| word.start >= change.at + change.delete).nth(skipped)
        };
        let (other, theirs) = (self.colleague_of(run), self.pen.correct(text, word?.end, &mut self.rng));
        let (edit, other) = (self.typing(run, text, &change).into(), self.typing(&other, text, &theirs).into());
        let lags = self.rng.u8(..4) == 0;
        Some(Step::Live { edit, timing: self.turns(lags), other })
    }

    fn at_one_spot(&mut self, run: &str, text: &[char]) -> Option<Step> {
        let near = self.aim(run, text);
        let word = words(text).into_iter().find(|word| near <= word.end)?;
        let [first, second] = [(); 2].map(|()| self.pen.phrase(self.rng.usize(1..=2), false, &mut self.rng));
        let (after, before) = (word.end..word.end, word.start..word.start);
        let pair = match self.rng.u8(..8) {
            0 | 1 => [splice(after.clone(), format!(" {first}")), splice(after, format!(" {second}"))],
            2 | 3 => [splice(before.clone(), first + " "), splice(before, second + " ")],
            4 => [splice(before, first + " "), splice(word, second)],
            5 => [self.pen.alter(text, word, &mut self.rng)?, splice(after, format!(" {second}"))],
            6 => [splice(word, first), splice(after, format!(" {second}"))],
            _ => {
                let end = lines(text).into_iter().find(|line| near < line.end)?.end - 1;
                let sentences = [(); 2].map(|()| self.pen.sentence(&mut self.rng));
                sentences.map(|sentence| splice(end..end, format!(" {sentence}")))
            }
        };
        let other = self.colleague_of(run);
        let (edit, other) = (self.typing(run, text, &pair[0]).into(), self.typing(&other, text, &pair[1]).into());
        let lags = self.rng.u8(..4) > 0;
        Some(Step::Live { edit, timing: self.turns(lags), other })
    }

    /// Mostly the review is of the very words that the typist works in or against.
    fn interrupted(&mut self, run: &str, text: &[char]) -> Option<Step> {
        let (near, view) = (self.aim(run, text), self.player.views[peer_of(run)]);
        let page = self.player.ledger.read(text, view);
        let word = page.iter().find(|shown| near <= shown.range.end)?;
        let change = match self.rng.u8(..4) {
            0 => splice(word.range.start..word.range.start, self.pen.word(&mut self.rng) + " "),
            _ => self.pen.correct(text, near, &mut self.rng),
        };
        let writer = word.word.and_then(|word| self.player.ledger.words[word].writer);
        let writer = writer.map(|act| self.player.run_name(self.player.ledger.acts[act].run).to_owned());
        let other = match writer.filter(|_| self.rng.u8(..3) > 0) {
            Some(run) if !is_agent(&run) && self.rng.bool() => Step::CtrlZ { run, redo: false },
            Some(run) => Step::Revert(Subject::whole(&run)),
            None => self.some_review()?,
        };
        let keys = change.insert.chars().count() + if self.rng.u8(..4) == 0 { change.delete } else { 0 };
        let timing = Timing::KeysToGo(self.rng.usize(1..keys.max(2)));
        Some(Step::Live { edit: self.typing(run, text, &change).into(), timing, other: other.into() })
    }
}
