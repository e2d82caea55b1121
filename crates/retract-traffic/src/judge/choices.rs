//! The reviewer's choices `keep` and `original`, held against the text before the revert and the one that `exact` gives.

use super::duties::is_near;
use super::holds::SHORT;
use super::{Fault, FaultKind};
use crate::engine::Choice;
use crate::ledger::{Act, Ledger, Set, View, WordId, has, members};
use crate::words::{Gap, chars, spellings};

pub(crate) struct Decision<'a> {
    ledger: &'a Ledger,
    view: View,
    /// The acts that are taken back.
    acts: Set,
    before: Vec<String>,
    exact: Vec<String>,
    chosen: Vec<String>,
}

/// A word's spelling, if it has no other writing and is not part of another.
fn distinct(ledger: &Ledger, word: WordId) -> Option<&String> {
    let entry = &ledger.words[word];
    let is_whole = members(entry.removers).chain(entry.writer).all(|act| !ledger.acts[act].partial);
    (is_whole && ledger.spellings[&entry.spelling].len() == 1).then_some(&entry.spelling)
}

fn refute(spelling: Option<&String>, why: &str) -> Result<(), Fault> {
    spelling.map_or(Ok(()), |spelling| Err(Fault::new(FaultKind::ChoiceWrong, format!("{spelling} {why}"))))
}

impl<'a> Decision<'a> {
    pub(crate) fn new(ledger: &'a Ledger, view: View, target: usize, texts: [&str; 3]) -> Self {
        let [before, exact, chosen] = texts.map(|text| spellings(&chars(text)));
        Self { ledger, view, acts: ledger.held_by(&ledger.targets[target]) & view.acts, before, exact, chosen }
    }

    fn spelt(&self, words: impl IntoIterator<Item = WordId>) -> impl Iterator<Item = &'a String> {
        words.into_iter().filter_map(|word| distinct(self.ledger, word))
    }

    pub(crate) fn check(&self, choice: Choice) -> Result<(), Fault> {
        let all = || 0..self.ledger.words.len();
        let is_lost = |it: &&String| self.before.contains(it) && self.exact.contains(it) && !self.chosen.contains(it);
        if choice == Choice::Keep {
            let is_new =
                |it: &&String| self.chosen.contains(it) && !self.before.contains(it) && !self.exact.contains(it);
            refute(self.spelt(all()).find(is_lost), "is lost")?;
            refute(self.spelt(all()).find(is_new), "has appeared")?;
        } else {
            refute(self.spelt(all().filter(|&word| self.is_no_correction(word))).find(is_lost), "is no correction")?;
        }
        members(self.acts).try_for_each(|act| self.check_passage(act, choice))
    }

    /// The text had it before the run, or it is in a whole sentence of someone else's.
    fn is_no_correction(&self, word: WordId) -> bool {
        let is_older =
            |act: &Act| act.showed(word) && self.ledger.words[word].writer.is_none_or(|it| !has(act.alongside, it));
        let is_sentence =
            |act: &Act| act.gone.is_empty() && act.new.len() > SHORT && act.breaks && !act.edges.contains(&Gap::Space);
        let entry = &self.ledger.words[word];
        let is_in_sentence =
            entry.writer.is_some_and(|act| !has(self.acts, act) && is_sentence(&self.ledger.acts[act]));
        let was_there =
            members(self.acts).all(|act| is_older(&self.ledger.acts[act])) && entry.removers & self.acts == 0;
        // A word that only a hold keeps in the text may go with the correction that holds it.
        let live = self.view.acts & !self.ledger.out(self.view);
        let is_held = entry.writer.is_some_and(|act| !has(live, act)) || entry.removers & live != 0;
        !is_held && (was_there || is_in_sentence && entry.removers == 0)
    }

    /// A passage that is one act, in whose words one other has since written, and which nobody else has come near.
    fn check_passage(&self, index: usize, choice: Choice) -> Result<(), Fault> {
        let (ledger, act) = (self.ledger, &self.ledger.acts[index]);
        let near = |to: usize| members(self.view.acts).filter(move |&it| it != to && is_near(ledger, it, to));
        let [other] = near(index).collect::<Vec<_>>()[..] else { return Ok(()) };
        let by = &ledger.acts[other];
        let inside = if by.gone.is_empty() { &by.flanks } else { &by.gone };
        let is_plain = near(other).count() == 1
            && by.run != act.run
            && has(by.saw & !by.saw_out, index)
            && !has(ledger.out(self.view), other)
            && [act, by].iter().all(|each| !each.crosses && !each.breaks)
            && !inside.is_empty()
            && inside.iter().all(|word| act.new.contains(word))
            && self
                .spelt(act.new.iter().copied().filter(|word| !by.gone.contains(word)))
                .all(|it| self.before.contains(it));
        // An earlier revert may already have taken it back, and this one then decides nothing about it.
        let was_in = ledger
            .targets
            .iter()
            .enumerate()
            .filter(|(target, entry)| has(ledger.held_by(entry), index) && ledger.stands(*target, self.view));
        if !is_plain || was_in.count() != 1 {
            return Ok(());
        }
        let later = || act.new.iter().chain(&by.new).copied();
        if choice == Choice::Keep {
            let mut all = self.spelt(later().chain(act.gone.iter().copied()));
            refute(all.find(|it| self.chosen.contains(it) != self.before.contains(it)), "is not as it was")
        } else {
            refute(self.spelt(later()).find(|it| self.chosen.contains(it)), "stays")?;
            refute(self.spelt(act.gone.iter().copied()).find(|it| !self.chosen.contains(it)), "stays away")
        }
    }

    /// After a choice, a revert must still bring back what only one act had deleted, if it removes that act's words or
    /// the act is a cut between two words that show.
    pub(crate) fn check_later_revert(ledger: &Ledger, run: usize, before: &str, after: &str) -> Result<(), Fault> {
        let [before, after] = [before, after].map(|text| spellings(&chars(text)));
        for index in members(ledger.acts_of(run)) {
            let act = &ledger.acts[index];
            let went =
                |&word: &WordId| distinct(ledger, word).is_some_and(|it| before.contains(it) && !after.contains(it));
            let originals = act
                .gone
                .iter()
                .filter(|&&word| ledger.words[word].writer.is_none() && ledger.words[word].removers == 1 << index);
            let missing = originals.filter_map(|&word| distinct(ledger, word)).find(|it| !after.contains(it));
            let stands = |&word: &WordId| {
                ledger.words[word].writer.is_none() && distinct(ledger, word).is_some_and(|it| after.contains(it))
            };
            let is_cut = act.new.is_empty() && act.edges == [Gap::Space; 2] && act.flanks.len() == 2;
            let has_place = act.new.iter().any(went) || is_cut && act.flanks.iter().all(stands);
            refute(missing.filter(|_| has_place), "stays away, though it has a place")?;
        }
        Ok(())
    }
}
