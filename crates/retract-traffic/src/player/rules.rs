//! Watches the four rules that hold without exception, after every step and whatever else has gone wrong.
//!
//! 1. Nothing is lost, and nothing is silent.
//! 2. An undo is exact, and two reverts equal one.
//! 3. No choice or settlement forms a word.
//! 4. Whatever stays or stays away lies in a passage that someone else changed.

use std::collections::{BTreeMap, BTreeSet};

use super::Player;
use super::sidelines::{by, same};
use crate::engine::{Engine, Peer, Request};
use crate::judge::Audit;
use crate::ledger::{Ledger, LetterId, View};
use crate::peers::{LATECOMER, PEERS, Peers, REVIEWER, SECOND_REVIEWER};
use crate::story::Step;
use crate::words::{chars, spell, spellings, words};
use crate::{Fault, FaultKind};

#[derive(Clone)]
pub(crate) struct Watch {
    /// The first of each kind, with the number of its step.
    pub(crate) breaches: BTreeMap<FaultKind, (Fault, usize)>,
    /// Whether each revert and undo is also made twice and undone, on copies.
    pub(super) probes: bool,
    is_on: bool,
    /// The letters that stood and showed on each peer before this step.
    standing: [BTreeSet<LetterId>; PEERS],
    /// The reviewer's texts since the last edit or heal, by the targets that stood taken back.
    texts: BTreeMap<Vec<usize>, String>,
}

impl Watch {
    pub(super) fn new(ledger: &Ledger, text: &str) -> Self {
        let standing = Audit::new(ledger, View::default(), &chars(text)).standing;
        let standing = std::array::from_fn(|_| standing.clone());
        Self { breaches: BTreeMap::new(), probes: true, is_on: true, standing, texts: BTreeMap::new() }
    }

    /// Spares the work that cannot show a kind of fault.
    pub(super) fn only(&mut self, kind: FaultKind) {
        self.probes = matches!(kind, FaultKind::UndoInexact | FaultKind::TwiceDiffers);
        self.is_on = kind.is_breach();
    }
}

impl Player {
    pub(super) fn breach(&mut self, fault: Option<Fault>) {
        if let Some(fault) = fault {
            self.watch.breaches.entry(fault.kind).or_insert((fault, self.trace.texts.len()));
        }
    }

    /// Judges the text that a step has left on the peer where it was made.
    pub(super) fn watch_step(&mut self, step: &Step, peer: Peer) -> Result<(), Fault> {
        if !self.watch.is_on || matches!(step, Step::Split | Step::Try(_)) {
            return Ok(());
        }
        let mut is_back = false;
        if !self.apart || peer == REVIEWER {
            if !matches!(step, Step::Revert(_) | Step::Undo(_) | Step::CtrlZ { .. }) {
                self.watch.texts.clear();
            }
            let text = self.peers.text(REVIEWER);
            is_back = self.watch.texts.get(&self.taken()) == Some(&text);
            let earlier = self.watch.texts.insert(self.taken(), text.clone());
            self.breach(earlier.and_then(|it| same(FaultKind::UndoInexact, "coming back", &text, &it).err()));
        }
        // An exact undo must hide again whatever had stayed away, and that was judged then.
        let peers = if self.apart { peer..peer + 1 } else { 0..PEERS };
        let showed = if is_back { &[] } else { &self.watch.standing[peers.clone()] };
        let (faults, standing) = self.audit(&*self.peers.engine, peer, peer, showed)?;
        faults.into_iter().for_each(|fault| self.breach(Some(fault)));
        self.watch.standing[peers].fill(standing);
        Ok(())
    }

    /// The targets that stand taken back for the reviewer.
    fn taken(&self) -> Vec<usize> {
        (0..self.ledger.targets.len()).filter(|&target| self.ledger.stands(target, self.views[REVIEWER])).collect()
    }

    /// Rules 1 and 4 on a replica that holds the same as the story's `peer`. Also gives the letters that stand and show.
    fn audit(
        &self,
        engine: &dyn Engine,
        replica: Peer,
        peer: Peer,
        showed: &[BTreeSet<LetterId>],
    ) -> Result<(Vec<Fault>, BTreeSet<LetterId>), Fault> {
        let audit = Audit::new(&self.ledger, self.views[peer], &chars(&engine.text(replica)));
        let mut faults =
            vec![showed.iter().find_map(|on_one| audit.hidden(|it| on_one.contains(&it))), audit.uncontested()];
        if audit.has_formed_words() {
            faults.push(audit.unmarked(&engine.merged(replica)));
        }
        if audit.has_departures() {
            // Reports are dear, so each is read only if something is still untold. The newest is the likeliest.
            let mut reviews = Vec::from_iter(self.latest_reviews(peer));
            reviews.sort_unstable();
            let mut kept = Vec::new();
            while let Some(review) = reviews.pop().filter(|_| audit.untold(&kept, &[]).is_some()) {
                kept.extend(engine.kept(replica, review)?);
            }
            if audit.untold(&kept, &[]).is_some() {
                kept.extend(engine.places(replica).into_iter().flatten());
                faults.push(audit.untold(&kept, &engine.merged(replica)));
            }
        }
        Ok((faults.into_iter().flatten().collect(), audit.standing))
    }

    /// The same for the latecomer, whose copy of the latest review raced the edits before it.
    pub(super) fn watch_race(&mut self, engine: &dyn Engine) -> Result<(), Fault> {
        if self.watch.is_on {
            let text = engine.text(LATECOMER);
            let is_back = self.watch.texts.get(&self.taken()) == Some(&text);
            let showed = if is_back { &[] } else { &self.watch.standing[REVIEWER..=REVIEWER] };
            let (faults, _) = self.audit(engine, LATECOMER, REVIEWER, showed)?;
            faults.into_iter().map(by("raced, it", &text)).for_each(|fault| self.breach(Some(fault)));
        }
        Ok(())
    }

    /// The first word on a replica that nobody wrote, and that has no mark. `also` were written, but are not in the ledger.
    fn unmarked(&self, engine: &dyn Engine, peer: Peer, also: &[String]) -> Option<Fault> {
        let text = chars(&engine.text(peer));
        let is_written = |word: String| also.contains(&word) || self.ledger.spellings.contains_key(&word);
        let mut formed = words(&text);
        formed.retain(|word| !is_written(spell(&text[word.clone()])));
        let marks = if formed.is_empty() { Vec::new() } else { engine.merged(peer) };
        formed.retain(|word| !marks.iter().any(|mark| mark.start < word.end && word.start < mark.end));
        Some(Fault::new(FaultKind::Unmarked, spell(&text[formed.first()?.clone()])))
    }

    /// Rule 1, where the keys of two typists have not come to the words that they `meant`.
    pub(super) fn watch_garbled(&mut self, meant: &[String]) {
        self.breach(self.unmarked(&*self.peers.engine, 0, meant));
    }

    /// Rule 1, on a text that the reviewer got beside the story.
    pub(super) fn watch_marks(&mut self, what: &str, engine: &dyn Engine) {
        self.breach(self.unmarked(engine, REVIEWER, &[]).map(by(what, &engine.text(REVIEWER))));
    }

    /// Rule 3. A word that the story has had, or has without the choice, is not the choice's.
    pub(super) fn watch_decision(&mut self, what: &str, before: &str, text: &str) {
        let exact = self.peers.text(REVIEWER);
        let stood = |word: &String| {
            let texts = self.trace.texts.iter().flatten().map(String::as_str).chain([before, &exact]);
            self.ledger.spellings.contains_key(word) || texts.into_iter().any(|it| spellings(&chars(it)).contains(word))
        };
        let formed = spellings(&chars(text)).into_iter().find(|word| !stood(word));
        self.breach(formed.map(|word| Fault::new(FaultKind::ChoiceForms, word)).map(by(what, text)));
    }

    /// Rule 2, for the review that has just been made: it is undone, and made on two peers at once and undone on one.
    /// Gives the fault that this is for a story with two reviewers.
    pub(super) fn probe(&mut self, before: &Peers, review: &Request) -> Result<(), Fault> {
        let (mut alone, first) = before.unheard(review)?;
        let (mut twice, once, earlier) = (alone.racing(first, review)?, alone.text(REVIEWER), before.text(REVIEWER));
        let [own, other] = [REVIEWER, SECOND_REVIEWER].map(|peer| twice.text(peer));
        let mut undone = Vec::new();
        for (what, peers) in [("undoing it", &mut alone), ("undoing one of two", &mut twice)] {
            peers.make(REVIEWER, &Request::Undo(first))?;
            undone.push(peers.text(REVIEWER));
            self.breach(same(FaultKind::UndoInexact, what, &peers.text(REVIEWER), &earlier).err());
        }
        for text in [&own, &other] {
            self.breach(same(FaultKind::TwiceDiffers, "doing it twice at once", text, &once).err());
        }
        same(FaultKind::ReplicasDiffer, "a race of reviewers", &other, &own)?;
        same(FaultKind::RaceMatters, "doing it twice at once", &own, &once)?;
        same(FaultKind::NotExact, "undoing one of two", &undone[1], &earlier)
    }
}
