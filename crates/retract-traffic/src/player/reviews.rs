//! Plays reverts, undos and Ctrl-Z, and has the texts judged that they leave.

use std::ops::Range;

use super::{Played, Player, Reviewed, Stretch, peer_of, require};
use crate::engine::{ChangeNo, Choice, Engine, Kept, Refusal, Request, Revert};
use crate::judge::{Claim, judge};
use crate::ledger::{Set, Target, has, members};
use crate::peers::{LATECOMER, PEERS, REVIEWER};
use crate::story::{Subject, quoted};
use crate::words::{chars, spell};
use crate::{Fault, FaultKind, Ingredient};

/// How to take part of a run back, and the acts that this is.
type Part = Option<(Request, Set)>;

impl Player {
    pub(super) fn ctrl_z(&mut self, name: &str, redo: bool) -> Played {
        let Some(run) = self.find_run(name).map(|run| &mut self.runs[run]) else { return Ok(false) };
        let (from, to) =
            if redo { (&mut run.redoable, &mut run.undoable) } else { (&mut run.undoable, &mut run.redoable) };
        let Some(stretch @ Stretch { target, first, last }) = from.pop() else { return Ok(false) };
        to.push(stretch);
        self.peers.make(peer_of(name), &Request::CtrlZ { run: run.id, first, last, redo })?;
        run.ended = self.peers.made();
        self.ledger.flip(target, &mut self.views[peer_of(name)]);
        self.spread()?;
        if self.is_typing { Ok(true) } else { self.examine(peer_of(name), 0) }
    }

    pub(super) fn revert(&mut self, subject: &Subject) -> Played {
        let view = self.views[REVIEWER];
        let Some(run) = self.find_run(&subject.run).filter(|&run| self.ledger.acts_of(run) & view.acts != 0) else {
            return Ok(false);
        };
        let (request, acts) = match &subject.word {
            None => (Request::Revert(Revert { run: self.runs[run].id, passage: None, choice: Choice::Exact }), None),
            Some(word) => {
                // The ledger cannot tell which part holds an edit that its author has withdrawn.
                let is_withdrawn = |target: &Target| target.run == run && !target.by_reviewer && target.flips != 0;
                let part = if subject.is_edit { self.single_edit(run, word) } else { self.passage(run, word)? };
                match part.filter(|_| !self.ledger.targets.iter().any(is_withdrawn)) {
                    Some((request, acts)) => (request, Some(acts)),
                    None => return Ok(false),
                }
            }
        };
        match self.reviewed.iter().position(|each| each.request == request) {
            Some(index) if self.ledger.stands(self.reviewed[index].target, view) => Ok(false),
            Some(index) => self.review(index, &request),
            None if self.ledger.targets.iter().any(|each| each.by_reviewer && acts.is_some() && each.acts == acts) => {
                Ok(false)
            }
            None => {
                if subject.is_edit {
                    // An engine may take a Ctrl-Z of the same changes for the same target.
                    self.runs[run].undoable.clear();
                }
                let (target, subject) = (self.ledger.targets.len(), subject.clone());
                self.ledger.targets.push(Target { run, acts, flips: 0, by_reviewer: true });
                self.reviewed.push(Reviewed { subject, target, request: request.clone(), reviews: Vec::new() });
                self.review(self.reviewed.len() - 1, &request)
            }
        }
    }

    fn passage(&self, run: usize, word: &str) -> Result<Part, Refusal> {
        let id = self.runs[run].id;
        let all = self.peers.engine.passages(REVIEWER, id)?;
        let redline: Vec<[&str; 2]> = all.iter().map(|each| [&*each.original, &each.written]).collect();
        let found = redline.iter().position(|sides| sides.iter().any(|side| side.contains(word)));
        Ok(found.and_then(|found| {
            let revert = Revert { run: id, passage: Some(all[found].id.clone()), choice: Choice::Exact };
            Some((Request::Revert(revert), self.ledger.passage(run, &redline, found, self.views[REVIEWER])?))
        }))
    }

    /// The first step of a run that wrote or removed a word, if it is in effect and the reviewer holds all of the run.
    fn single_edit(&self, run: usize, word: &str) -> Part {
        let (ledger, live) = (&self.ledger, !self.ledger.out(self.views[REVIEWER]));
        self.runs[run].stretches.iter().filter(|_| !self.apart).find_map(|&Stretch { target, first, last }| {
            let acts = ledger.held_by(&ledger.targets[target]);
            let mut words = members(acts).flat_map(|act| ledger.acts[act].new.iter().chain(&ledger.acts[act].gone));
            let request = Request::RevertEdits { run: self.runs[run].id, first, last };
            // A span that is the whole run is another name for it.
            (acts & live == acts
                && acts != ledger.acts_of(run)
                && words.any(|&each| ledger.words[each].spelling == word))
            .then_some((request, acts))
        })
    }

    pub(super) fn undo(&mut self, subject: &Subject) -> Played {
        let Some(index) = self.reviewed.iter().position(|each| each.subject == *subject) else { return Ok(false) };
        self.review(index, &Request::Undo(*self.reviewed[index].reviews.last().expect("it has one")))
    }

    fn review(&mut self, index: usize, review: &Request) -> Played {
        let target = self.reviewed[index].target;
        let raced = self.raced(review, target)?;
        let before = (!self.is_typing).then(|| self.peers.clone());
        let made = self.peers.make(REVIEWER, review)?;
        self.reviewed[index].reviews.push(made);
        self.ledger.flip(target, &mut self.views[REVIEWER]);
        self.settled = self.peers.made();
        self.count_review(target);
        self.spread()?;
        if self.is_typing {
            return Ok(true);
        }
        self.examine(REVIEWER, self.ledger.held_by(&self.ledger.targets[target]))?;
        for engine in raced {
            let raced = engine.text(LATECOMER);
            let detail = || format!("raced, it gives {}", quoted(&raced));
            self.fail(require(raced == self.peers.text(REVIEWER), FaultKind::RaceMatters, detail));
            self.watch_race(&*engine)?;
        }
        if !self.apart {
            let reports = (0..PEERS).map(|peer| self.peers.engine.kept(peer, made)).collect::<Result<Vec<_>, _>>()?;
            let are_same = reports.iter().all(|each| *each == reports[0]);
            require(are_same, FaultKind::ReplicasDiffer, || format!("{reports:?}"))?;
        }
        if let Some(before) = before {
            self.try_beside(&before, review, target);
        }
        Ok(true)
    }

    /// The texts if the reviewer had not seen the edits since the run's last, or with `mid-word` only half their keys.
    fn raced(&self, review: &Request, target: usize) -> Result<Vec<Box<dyn Engine>>, Refusal> {
        let (seen, made) = (self.settled.max(self.runs[self.ledger.targets[target].run].ended), self.peers.made());
        let is_part = matches!(review, Request::Revert(Revert { passage: Some(_), .. }));
        if self.apart || self.is_typing || seen == made || is_part {
            return Ok(Vec::new());
        }
        let halfway = Some(seen.midpoint(made)).filter(|&it| it > seen && self.tries.contains(&Ingredient::MidWord));
        [seen].into_iter().chain(halfway).map(|seen| self.peers.raced(review, seen)).collect()
    }

    fn count_review(&mut self, target: usize) {
        let (ledger, view) = (&self.ledger, self.views[REVIEWER]);
        let (held, run) = (ledger.held_by(&ledger.targets[target]) & view.acts, ledger.targets[target].run);
        let others = members(view.acts & !ledger.out(view) & !ledger.acts_of(run));
        let contests = |other: usize| {
            members(held).any(|act| !has(ledger.acts[act].saw, other) && ledger.acts[act].adjoins(&ledger.acts[other]))
        };
        let is_revert = ledger.stands(target, view);
        self.counts.tangled += usize::from(is_revert && others.into_iter().any(contests));
        self.counts.partial += usize::from(is_revert && ledger.targets[target].acts.is_some());
        *if is_revert { &mut self.counts.reverts } else { &mut self.counts.undos } += 1;
    }

    /// Judges a peer's text and reports. A reviewer has just flipped the acts `flipped`.
    pub(super) fn examine(&mut self, peer: usize, flipped: Set) -> Played {
        if self.fault.is_none() && self.found.is_none() {
            let outcome = self.judge_text(peer, flipped);
            self.fail(outcome);
        }
        Ok(true)
    }

    fn judge_text(&mut self, peer: usize, flipped: Set) -> Result<(), Fault> {
        let (text, view) = (self.peers.text(peer), self.views[peer]);
        let page = chars(&text);
        let verdict = judge(&self.ledger, view, &page);
        let (blemishes, faults): (Vec<_>, Vec<_>) = verdict.faults.into_iter().partition(|it| it.kind.is_blemish());
        faults.into_iter().next().map_or(Ok(()), Err)?;
        let spacing = self.memory.check_spacing(&text, self.ledger.races_with_cuts(view));
        self.memory.check(&self.ledger, view, &text)?;
        self.counts.duties += verdict.duties;

        let needs_marks = !verdict.merged.is_empty() || !verdict.rivals.is_empty();
        let marks = if needs_marks { self.peers.engine.merged(peer) } else { Vec::new() };
        let is_marked = |word: &Range<usize>| marks.iter().any(|mark| mark.start < word.end && word.start < mark.end);
        for word in &verdict.merged {
            require(is_marked(word), FaultKind::MergedUnmarked, || spell(&page[word.clone()]))?;
        }
        self.counts.merged += verdict.merged.len();
        self.check_reports(peer, &verdict.due, flipped)?;

        blemishes.into_iter().for_each(|fault| self.go_on(Err(fault)));
        for both in &verdict.rivals {
            let detail = || format!("{} is not marked", spell(&page[both.clone()]));
            self.go_on(require(is_marked(both), FaultKind::RivalsJoined, detail));
        }
        self.go_on(spacing);
        Ok(())
    }

    /// The latest revert or undo that a peer holds, of each thing that was taken back.
    pub(super) fn latest_reviews(&self, peer: usize) -> impl Iterator<Item = ChangeNo> {
        self.reviewed.iter().filter_map(move |each| {
            let heard = (self.ledger.targets[each.target].flips & self.views[peer].flips).count_ones() as usize;
            each.reviews[..heard].last().copied()
        })
    }

    /// Each exception is in some report. Those that the latest review brought about are in `places` too.
    fn check_reports(&mut self, peer: usize, due: &[Claim], flipped: Set) -> Result<(), Fault> {
        if due.is_empty() {
            return Ok(());
        }
        self.counts.exceptions += due.len();
        let reports = self.latest_reviews(peer).map(|review| self.peers.engine.kept(peer, review));
        let kept = reports.collect::<Result<Vec<_>, _>>()?.concat();
        let check = |claim: &Claim, kept: &[Kept], kind| {
            require(claim.is_in(kept), kind, || format!("{} is not in {kept:?}", claim.spelling))
        };
        due.iter().try_for_each(|claim| check(claim, &kept, FaultKind::Unreported))?;

        let mut fresh = due.iter().filter(|claim| claim.acts & flipped != 0).peekable();
        if let Some(places) = fresh.peek().and_then(|_| self.peers.engine.places(peer)) {
            self.go_on(fresh.try_for_each(|claim| check(claim, &places, FaultKind::Unlisted)));
        }
        Ok(())
    }
}
