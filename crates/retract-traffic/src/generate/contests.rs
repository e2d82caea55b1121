//! Short scenes that the rules have a sentence for, and that writers who work at random seldom play out.

use retract_prose::Splice;

use super::Director;
use crate::ledger::Shown;
use crate::pen::{capitalized, phrase_at, splice};
use crate::player::peer_of;
use crate::story::{How, Pattern, Step, Subject};
use crate::words::{Gap, clear_sentences, spell, words};

impl Director<'_> {
    /// One run makes a change, and another does what would hold it, or nearly so. Then the first is reverted, or restored.
    pub(super) fn contest(&mut self, run: &str, text: &[char]) -> Option<()> {
        let (other, near) = (self.colleague_of(run), self.rng.usize(..=text.len()));
        if self.player.apart {
            return None;
        } else if self.rng.u8(..6) == 0 {
            return self.overwrite_at_once([run, &other], text, near);
        }
        let change = self.pen.reword(text, near, &mut self.rng);
        let step = self.typing(run, text, &change);
        self.attempt(step).then_some(())?;
        let (subject, is_undo) = (Subject::whole(run), self.rng.u8(..3) == 0);
        let act = self.player.ledger.acts.last()?.clone();
        if is_undo {
            self.attempt(Step::Revert(subject.clone())).then_some(())?;
        }

        let text = self.player.text(0);
        let page = self.player.ledger.read(&text, self.player.views[0]);
        let (shown, hidden) = if is_undo { (&act.gone, &act.new) } else { (&act.new, &act.gone) };
        let left = act.at.start.checked_sub(1).map(|at| act.page[at].word);
        let start = left.map_or(Some(0), |left| Some(page.iter().position(|it| it.word == left)? + 1))?;
        let hidden: Vec<&str> = hidden.iter().map(|&word| &*self.player.ledger.words[word].spelling).collect();
        let (how, change) = self.hold(&page, start..start + shown.len(), hidden.join(" "))?;
        let step = match how {
            None => self.typing(&other, &text, &change),
            Some(how) => Step::Edit { run: other, how, slip: None, changes: vec![Pattern::of(&text, &change)] },
        };
        self.play(step);
        self.play(if is_undo { Step::Undo(subject) } else { Step::Revert(subject) });
        Some(())
    }

    /// A change in or around the words `site` of a page, which stand in the place of `hidden`.
    fn hold(&mut self, page: &[Shown], site: std::ops::Range<usize>, hidden: String) -> Option<(Option<How>, Splice)> {
        let span = |first: usize, last: usize| {
            let words = page.get(first..=last)?;
            words
                .iter()
                .skip(1)
                .all(|it| it.gap == Gap::Space)
                .then_some(words.first()?.range.start..words.last()?.range.end)
        };
        let (first, last) = (site.start, site.end.checked_sub(1)?);
        let (one, word) = (self.rng.choice(site.clone()), self.pen.word(&mut self.rng));
        let one = one.and_then(|one| span(one, one));
        let with_space = |range: std::ops::Range<usize>| range.start.saturating_sub(1)..range.end;
        Some(match self.rng.u8(..9) {
            0 => (None, splice(one?, word)),
            1 => (None, splice(span(first, last)?, word)),
            2 => (Some(How::PasteAll), splice(one?, word)),
            3 if site.is_empty() => (None, splice(page[last].range.end..page[last].range.end, format!(" {hidden}"))),
            3 => (None, splice(span(first, last)?, hidden)),
            4 => (None, splice(span(first.checked_sub(1)?, last + 1)?, word)),
            5 if page.get(first.checked_sub(1)?)?.gap == Gap::Space => {
                (None, splice(with_space(span(first - 1, last + 1)?), ""))
            }
            6 if page.get(first)?.gap == Gap::Space => (None, splice(with_space(span(first, last + 1)?), "")),
            _ => {
                let mut sentence = page.iter().filter(|it| it.sentence == page[last.min(page.len() - 1)].sentence);
                let start = sentence.next()?;
                (None, splice(start.range.start..sentence.next_back().unwrap_or(start).range.end, ""))
            }
        })
    }

    fn overwrite_at_once(&mut self, runs: [&str; 2], text: &[char], near: usize) -> Option<()> {
        let start = phrase_at(text, near, &mut self.rng)?.start;
        let word = words(text).into_iter().find(|word| word.start == start)?;
        self.play(Step::Split);
        for run in runs {
            let change = splice(word.clone(), self.pen.phrase(1, text[start].is_uppercase(), &mut self.rng));
            let step = self.typing(run, text, &change);
            self.play(step);
        }
        self.play(Step::Heal);
        Some(())
    }

    /// Deletes the last sentence of a line, and streams another that starts with the same word. A lawyer types in it.
    pub(super) fn rewrite(&mut self, run: &str, text: &[char]) -> Option<()> {
        let near = self.aim(run, text);
        let mut ending = clear_sentences(text).into_iter().filter(|each| text.get(each.end) == Some(&'\n'));
        let old = ending.find(|each| near <= each.end)?;
        let mut tokens = vec![capitalized(&spell(&text[old.start..][words(&text[old.clone()]).swap_remove(0)]))];
        (0..self.rng.usize(2..=5)).for_each(|_| tokens.push(format!(" {}", self.pen.word(&mut self.rng))));
        tokens.last_mut()?.push('.');
        let mut changes = vec![splice(old.clone(), "")];
        let mut ends = vec![old.start];
        for token in tokens {
            let at = ends[ends.len() - 1];
            ends.push(at + token.chars().count());
            changes.push(splice(at..at, token));
        }
        for change in changes {
            let changes = vec![Pattern::of(&self.player.text(peer_of(run)), &change)];
            self.attempt(Step::Edit { run: run.to_owned(), how: How::Stream, slip: None, changes }).then_some(())?;
        }
        let (at, lawyer) = (ends[self.rng.usize(1..ends.len() - 1)], ["lee", "kim"][self.rng.usize(..2)]);
        let (lawyer, phrase) = (self.run_of(lawyer), self.pen.phrase(self.rng.usize(1..=3), false, &mut self.rng));
        let change =
            if self.rng.bool() { splice(at..at, format!(" {phrase}")) } else { splice(at + 1..at + 1, phrase + " ") };
        let step = self.typing(&lawyer, &self.player.text(peer_of(&lawyer)), &change);
        self.play(step);
        Some(())
    }
}
