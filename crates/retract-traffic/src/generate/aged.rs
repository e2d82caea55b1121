//! A past for a story, so that its edits fall among the hidden text of many earlier runs, as they do in a real clause.

use super::Director;
use crate::pen::{phrase_at, splice};
use crate::player::peer_of;
use crate::story::{Step, Subject};
use crate::words::lines;

const EARLIER_RUNS: usize = 12;

impl Director<'_> {
    /// Agents rewrite the first line, one run after another. Lawyers correct some of that, and most is taken back.
    pub(super) fn grow_old(&mut self) {
        for _ in 0..EARLIER_RUNS {
            let author = ["agent", "bot"][self.rng.usize(..2)];
            let (run, stands) = (self.next_run_of(author), self.rng.u8(..3) == 0);
            for _ in 0..self.rng.usize(1..=3) {
                self.rewrite_phrase(&run, if stands { 3 } else { 10 });
            }
            if self.rng.bool() && !self.player.has_ended {
                let author = ["lee", "kim"][self.rng.usize(..2)];
                let lawyer = self.next_run_of(author);
                let text = self.player.text(peer_of(&lawyer));
                let near = self.aim(&lawyer, &text);
                let change = self.pen.correct(&text, near, &mut self.rng);
                let step = self.typing(&lawyer, &text, &change);
                self.play(step);
            }
            if !stands {
                self.play(Step::Revert(Subject::whole(&run)));
            }
        }
    }

    fn next_run_of(&mut self, author: &'static str) -> String {
        *self.ended.entry(author).or_default() += 1;
        self.run_of(author)
    }

    fn rewrite_phrase(&mut self, run: &str, most_words: usize) -> Option<()> {
        let text = (!self.player.has_ended).then(|| self.player.text(peer_of(run)))?;
        let near = self.rng.usize(..lines(&text).first()?.end);
        let old = phrase_at(&text, near, &mut self.rng)?;
        let new = self.pen.phrase(self.rng.usize(1..=most_words), text[old.start].is_uppercase(), &mut self.rng);
        let step = self.typing(run, &text, &splice(old, new));
        self.attempt(step).then_some(())
    }
}
