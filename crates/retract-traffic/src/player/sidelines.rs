//! What else reviewers could have done: choices, settling, and two of them at once. Each is tried on copies of the
//! replicas, so the story goes on as it would without them.

use super::{Player, require};
use crate::engine::{Choice, Request, Revert, Settlement};
use crate::judge::{Decision, judge};
use crate::ledger::members;
use crate::peers::{Peers, REVIEWER, SECOND_REVIEWER};
use crate::story::quoted;
use crate::words::{chars, spellings};
use crate::{Fault, FaultKind, Ingredient};

pub(super) fn same(kind: FaultKind, what: &str, text: &str, wanted: &str) -> Result<(), Fault> {
    require(text == wanted, kind, || format!("{what} gives {}, not {}", quoted(text), quoted(wanted)))
}

/// Says of a fault how its text came about.
pub(super) fn by<'a>(what: &'a str, text: &'a str) -> impl Fn(Fault) -> Fault + 'a {
    move |Fault { kind, detail }| Fault::new(kind, format!("{detail}: {what} gives {}", quoted(text)))
}

impl Player {
    /// Tries what else could have been done `before` a review of `target`, and after it.
    pub(super) fn try_beside(&mut self, before: &Peers, review: &Request, target: usize) {
        if self.watch.probes && !self.tries.contains(&Ingredient::Reviewers) {
            let refusal = self.probe(before, review).err().filter(|fault| fault.kind == FaultKind::Crashed);
            self.go_on(refusal.map_or(Ok(()), Err));
        }
        for ingredient in self.tries.clone() {
            match (ingredient, review) {
                (Ingredient::Choices, Request::Revert(revert)) => {
                    for choice in [Choice::Keep, Choice::Original] {
                        let outcome = self.try_choice(before, Revert { choice, ..revert.clone() }, target);
                        self.go_on(outcome);
                    }
                }
                (Ingredient::Settling, _) => {
                    for settlement in self.peers.engine.settlements(REVIEWER) {
                        let outcome = self.try_settling(settlement);
                        self.go_on(outcome);
                    }
                }
                (Ingredient::Reviewers, _) => {
                    let outcome = self.probe(before, review).and_then(|()| self.try_at_once(before, review, target));
                    self.go_on(outcome);
                }
                _ => {}
            }
        }
    }

    /// No text that a reviewer can get has a formed word or a doubled space, or lacks a word that nobody removed.
    fn check_beside(&mut self, what: &str, text: &str) -> Result<(), Fault> {
        self.counts.beside += 1;
        if text == self.peers.text(REVIEWER) {
            return Ok(());
        }
        // What a race formed earlier in the story may come back.
        let stood = |word: &String| self.trace.texts.iter().flatten().any(|it| spellings(&chars(it)).contains(word));
        let is_untouched = |word: &String| {
            let mut writings = self.ledger.spellings[word].iter().map(|&word| &self.ledger.words[word]);
            writings.all(|word| word.writer.is_none() && word.removers == 0)
        };
        let counts = |fault: &Fault| match fault.kind {
            FaultKind::WordFormed => !stood(&fault.detail),
            FaultKind::TypedWordLost => is_untouched(&fault.detail),
            _ => false,
        };
        let fault = judge(&self.ledger, self.views[REVIEWER], &chars(text)).faults.into_iter().find(counts);
        fault
            .map_or_else(|| self.memory.check_spacing(text, self.ledger.races_with_cuts(self.views[REVIEWER])), Err)
            .map_err(by(what, text))
    }

    /// Another replica must show the same, and an undo must lead back. Gives the replicas before that undo.
    fn decide(&mut self, before: &Peers, request: &Request, what: &str) -> Result<Peers, Fault> {
        let mut after = before.clone();
        after.engine.mirror(REVIEWER, SECOND_REVIEWER);
        let made = after.make(REVIEWER, request).map_err(|refusal| format!("{what} is refused: {refusal}"))?;
        let text = after.text(REVIEWER);
        self.watch_decision(what, &before.text(REVIEWER), &text);
        after.engine.receive(SECOND_REVIEWER, made)?;
        same(FaultKind::ReplicasDiffer, what, &after.text(SECOND_REVIEWER), &text)?;
        after.make(SECOND_REVIEWER, &Request::Undo(made))?;
        let undone =
            |kind| same(kind, &format!("undoing {what}"), &after.text(SECOND_REVIEWER), &before.text(REVIEWER));
        self.breach(undone(FaultKind::UndoInexact).err());
        undone(FaultKind::NotExact)?;
        self.check_beside(what, &text)?;
        Ok(after)
    }

    /// A revert with one choice for all contested passages. It must give what its preview showed.
    fn try_choice(&mut self, before: &Peers, revert: Revert, target: usize) -> Result<(), Fault> {
        let (earlier, exact, choice) = (before.text(REVIEWER), self.peers.text(REVIEWER), revert.choice);
        let Some(shown) = before.engine.preview(REVIEWER, &revert)? else { return Ok(()) };
        let what = format!("the choice {choice:?}");
        let after = self.decide(before, &Request::Revert(revert), &what)?;
        let text = after.text(REVIEWER);
        same(FaultKind::NotExact, &what, &text, &shown)?;
        let decision = Decision::new(&self.ledger, self.views[REVIEWER], target, [&earlier, &exact, &text]);
        decision.check(choice).map_err(by(&what, &text))?;
        if choice == Choice::Original && text != exact && !self.apart && !self.followed_up {
            self.followed_up = true;
            // Oldest first, each run goes while later work still holds it.
            self.take_all_back(after.clone(), what.clone(), (0..self.runs.len()).collect())?;
            self.take_all_back(after, what, (0..self.runs.len()).rev().collect())?;
        }
        Ok(())
    }

    /// What `original` brings back is still its writer's, and goes with that run.
    fn take_all_back(&mut self, mut peers: Peers, mut what: String, runs: Vec<usize>) -> Result<(), Fault> {
        let view = self.views[REVIEWER];
        for run in runs {
            let whole =
                |each: &usize| self.ledger.targets[*each].run == run && self.ledger.targets[*each].acts.is_none();
            let is_out = (0..self.ledger.targets.len()).filter(whole).any(|each| self.ledger.stands(each, view));
            if is_out || self.ledger.acts_of(run) == 0 {
                continue;
            }
            let earlier = peers.text(REVIEWER);
            peers.make(
                REVIEWER,
                &Request::Revert(Revert { run: self.runs[run].id, passage: None, choice: Choice::Exact }),
            )?;
            what += &format!(", then reverting {}", self.runs[run].name);
            let text = peers.text(REVIEWER);
            self.watch_marks(&what, &*peers.engine);
            self.check_beside(&what, &text)?;
            Decision::check_later_revert(&self.ledger, run, &earlier, &text).map_err(by(&what, &text))?;
        }
        let first = self.ledger.words.iter().filter(|word| word.writer.is_none()).map(|word| &word.spelling);
        let text = peers.text(REVIEWER);
        let is_first = spellings(&chars(&text)).iter().eq(first);
        require(is_first, FaultKind::ChoiceWrong, || "all is taken back".to_owned()).map_err(by(&what, &text))
    }

    /// A way to settle an open place, once for each way that it reads. It must read as the reviewer was told that it would.
    fn try_settling(&mut self, settlement: Settlement) -> Result<(), Fault> {
        if self.settlements.contains(&settlement) {
            return Ok(());
        }
        self.settlements.push(settlement.clone());
        let (reads, action) = (settlement.reads.clone(), settlement.action);
        let what = format!("settling with {action:?}, to read {}", quoted(&reads));
        let text = self.decide(&self.peers.clone(), &Request::Settle(settlement), &what)?.text(REVIEWER);
        require(text.contains(&reads), FaultKind::NotExact, || format!("{what} gives {}", quoted(&text)))
    }

    /// A review while a second reviewer takes back another run.
    fn try_at_once(&mut self, before: &Peers, review: &Request, target: usize) -> Result<(), Fault> {
        let (ledger, view) = (&self.ledger, self.views[REVIEWER]);
        let runs = members(view.acts & !ledger.out(view)).map(|act| ledger.acts[act].run);
        let Some(other) = runs.filter(|&run| run != ledger.targets[target].run).last() else { return Ok(()) };
        let revert = Request::Revert(Revert { run: self.runs[other].id, passage: None, choice: Choice::Exact });
        let (mut alone, first) = before.unheard(review)?;
        let (what, both) = (format!("a racing revert of {}", self.runs[other].name), alone.racing(first, &revert)?);
        let text = both.text(REVIEWER);
        same(FaultKind::ReplicasDiffer, "a race of reviewers", &both.text(SECOND_REVIEWER), &text)?;
        self.watch_marks(&what, &*both.engine);
        self.check_beside(&what, &text)?;
        alone.make(REVIEWER, &revert)?;
        same(FaultKind::RaceMatters, &what, &text, &alone.text(REVIEWER))
    }
}
