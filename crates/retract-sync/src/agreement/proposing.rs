//! The side of a peer that wants a key decided: for a request, or because it holds a plan that nobody has finished.

use std::collections::BTreeMap;

use retract_text::{Change, Key};

use super::CaseId;
use super::ballots::{Ballot, Electorate, KeyMessage, List, Plan, Vote, binding_plan};
use crate::bulk::Subject;
use crate::contacts::Reach;
use crate::requests::{Request, Step};
use crate::{DocId, Error, Node, Outcome, PeerId, Try};

/// A holder that has not answered by then is asked again.
const REPEAT_MS: u64 = 100;
/// A proposer that is outbid waits up to this long, and some round trips, so that the other can finish.
const YIELD_MS: u64 = 150;

/// One ballot of this peer's.
pub(super) struct Attempt {
    pub ballot: Ballot,
    /// Of the list that it is held under.
    digest: u64,
    pair: Option<[PeerId; 2]>,
    asked: Vec<PeerId>,
    plan: Plan,
    /// The promises so far. `None` once the plan is out for votes.
    promises: Option<BTreeMap<PeerId, Option<Vote>>>,
    repeat_ms: u64,
    /// When somebody last wanted it to go on.
    pub driven_ms: u64,
}

impl Attempt {
    /// A quorum has promised, and only another holder knows which of two first tries was chosen.
    pub fn is_tied(&self, quorum: usize) -> bool {
        self.promises.as_ref().is_some_and(|promises| promises.len() >= quorum)
    }
}

impl Node {
    pub(crate) fn step_agree(&mut self, doc: DocId, request: &Request, key: Key, plan: &[Change], which: Try) -> Step {
        let (id, mut may_succeed) = ((doc, key.name()), true);
        if self.carrier(id).is_none() {
            if plan.is_empty() && !self.has_plan(doc, key) {
                return Some(Err(Error::Undecided));
            }
            let electorate = self.electorate(doc);
            if which == Try::Alone || self.is_only_holder(doc, &electorate) {
                if let Err(error) = self.check_writable() {
                    return Some(Err(error));
                }
                self.write_alone(id, plan)?;
                may_succeed = false;
            } else if self.reaches_quorum(doc, &electorate) {
                self.propose(id, &electorate, plan, which);
            } else {
                may_succeed = false;
            }
        }
        match self.loaded(doc)?.document.written_with(key) {
            Ok(Some(change)) => Some(Ok(Outcome::Written(change))),
            Ok(None) if may_succeed && !self.is_overdue(request) => None,
            Ok(None) => self.give_up(id, request).map(Err),
            Err(reused) => Some(Err(reused.into())),
        }
    }

    /// A change leaves before it is durable, so its plan is stored first, for a retry after a crash. `None` until it is.
    fn write_alone(&mut self, id: CaseId, own: &[Change]) -> Option<()> {
        let plan = self.plan_for(id, own);
        if self.case(id).record.plan().is_none() {
            let ballot = Ballot { round: 0, nonce: self.random() };
            self.case(id).record.offer =
                Some(Vote { ballot, quorum: 1, pair: None, asked: Vec::new(), plan: plan.clone() });
            self.store_record(id);
        }
        (Some(self.disk.durable) >= self.case(id).logged).then(|| self.write_plan(id, &plan, true))
    }

    /// A caller that is told of a cut may have this peer write alone. So any plan that has left must be on this disk.
    fn give_up(&self, id: CaseId, request: &Request) -> Option<Error> {
        let case = self.agenda.agreements.cases.get(&id);
        match case.and_then(|case| Some((case.record.plan()?.ballot.round, case.logged?))) {
            None => Some(Error::CutOff { has_plan: false }),
            Some((0, logged)) if logged <= self.disk.durable => Some(Error::CutOff { has_plan: true }),
            Some((0, _)) if !self.is_overdue(request) => None,
            Some(_) => Some(Error::Undecided),
        }
    }

    fn plan_for(&mut self, id: CaseId, own: &[Change]) -> Plan {
        self.case(id).record.plan().map_or_else(|| Plan::of(own), |earlier| earlier.plan.clone())
    }

    fn is_only_holder(&self, doc: DocId, electorate: &Electorate) -> bool {
        match electorate.seats {
            0 => self.docs[&doc].servers().is_empty() && !self.own_entry().is_laptop(),
            seats => seats == 1 && self.is_seated(doc),
        }
    }

    /// For a document without a list: whether it reaches a home, with which one will be written.
    fn reaches_quorum(&mut self, doc: DocId, electorate: &Electorate) -> bool {
        let voters = if electorate.seats == 0 { self.docs[&doc].servers().into() } else { electorate.voters.clone() };
        voters.iter().for_each(|peer| self.want(*peer));
        let in_reach = voters.iter().filter(|&&peer| self.is_healthy(peer) || self.reach(peer) == Reach::Dialling);
        in_reach.count() >= electorate.quorum.max(1)
    }

    pub(super) fn finish_plan(&mut self, id: CaseId) {
        let electorate = self.electorate(id.0);
        if self.disk.failure.is_some() || !self.reaches_quorum(id.0, &electorate) {
            self.case(id).attempt = None;
        } else if self.ensure_loaded(id.0) {
            self.propose(id, &electorate, &[], Try::Again);
        }
    }

    /// Begins a ballot if none is under way, and repeats what has gone unanswered.
    fn propose(&mut self, id: CaseId, electorate: &Electorate, own: &[Change], which: Try) {
        let (now_ms, digest) = (self.now.steady_ms, electorate.digest);
        let healthy = Vec::from_iter(electorate.voters.iter().copied().filter(|peer| self.is_healthy(*peer)));
        let case = self.case(id);
        case.attempt.take_if(|it| it.digest != digest || healthy.iter().any(|peer| !it.asked.contains(peer)));
        if case.attempt.is_none() && now_ms >= case.next_ms && electorate.seats > 0 {
            let may_hurry = which == Try::First && healthy.len() >= electorate.quorum;
            let (plan, nonce) = (self.plan_for(id, own), self.random());
            let pair = self.with(id.0, |replica, cx| replica.pair(cx, electorate)).flatten();
            let case = self.case(id);
            let known = case.record.promised.max(case.record.plan().map(|it| it.ballot)).map(|it| it.round);
            let round = known.max(case.round).map_or(u64::from(!may_hurry), |known| known.saturating_add(1));
            let (ballot, promises) = (Ballot { round, nonce }, (round > 0).then(BTreeMap::new));
            let pair = pair.filter(|pair| round == 0 && pair.iter().all(|peer| healthy.contains(peer)));
            // If two first tries split the votes, a later ballot has to hear every holder that they went to.
            let asked = if round == 0 { healthy } else { electorate.voters.to_vec() };
            case.round = Some(round);
            case.attempt =
                Some(Attempt { ballot, digest, pair, asked, plan, promises, repeat_ms: 0, driven_ms: now_ms });
        }
        self.canvass_votes(id, electorate);
        self.write_if_chosen(id);
    }

    fn canvass_votes(&mut self, id: CaseId, electorate: &Electorate) {
        let (doc, now_ms) = (id.0, self.now.steady_ms);
        let Some(attempt) = &mut self.case(id).attempt else { return };
        attempt.driven_ms = now_ms;
        if now_ms < attempt.repeat_ms {
            return;
        }
        let Some(version) = self.loaded(doc).map(|it| it.document.version()) else { return };
        let (list, pause_ms) = (List { digest: electorate.digest, version }, REPEAT_MS + self.slowest_round_trip_ms());
        let (me, case) = (self.me, self.case(id));
        let Some(Attempt { ballot, pair, asked, plan, promises, repeat_ms, .. }) = &mut case.attempt else { return };
        *repeat_ms = now_ms + pause_ms;
        let mut silent = asked.clone();
        silent.retain(|peer| match promises {
            Some(promises) => !promises.contains_key(peer),
            None => !case.tally.contains(&(*ballot, *peer)),
        });
        // Its own answer can move the ballot on.
        silent.sort_by_key(|peer| *peer == me);
        let ballot = *ballot;
        let vote = promises.is_none().then(|| Vote {
            ballot,
            quorum: electorate.quorum,
            pair: *pair,
            asked: asked.clone(),
            plan: plan.clone(),
        });
        for peer in silent {
            let (list, evidence) = (list.clone(), self.own_entry().is_laptop().then(|| self.keeping.proofs()));
            let store = |vote| KeyMessage::Store { vote, list: list.clone(), evidence };
            if !self.links.is_underway(peer, Subject::Plans(doc)) {
                self.say(peer, id, vote.clone().map(store).unwrap_or(KeyMessage::Ask { ballot, list }));
            }
        }
        let Some(record) = self.agenda.agreements.cases.get_mut(&id).map(|case| &mut case.record) else { return };
        if vote.is_some() && record.vote != vote && record.offer != vote {
            record.offer = vote;
            self.store_record(id);
        }
    }

    pub(super) fn on_promise(&mut self, from: PeerId, id: CaseId, ballot: Ballot, vote: Option<Vote>) {
        let electorate = self.electorate(id.0);
        vote.iter().for_each(|vote| _ = self.fetch_unless_held(from, id.0, &vote.plan.parents, true));
        let attempt = self.agenda.agreements.cases.get_mut(&id).and_then(|case| case.attempt.as_mut());
        let Some(attempt) = attempt.filter(|it| (it.ballot, it.digest) == (ballot, electorate.digest)) else { return };
        let Some(promises) = &mut attempt.promises else { return };
        promises.insert(from, vote);
        let votes = Vec::from_iter(promises.iter().filter_map(|(peer, vote)| Some((*peer, vote.as_ref()?))));
        let unheard = Vec::from_iter(electorate.voters.iter().copied().filter(|it| !promises.contains_key(it)));
        if promises.len() >= electorate.quorum
            && let Ok(earlier) = binding_plan(&votes, &unheard)
        {
            earlier.into_iter().for_each(|earlier| attempt.plan = earlier.clone());
            (attempt.promises, attempt.repeat_ms) = (None, 0);
            self.canvass_votes(id, &electorate);
        }
    }

    pub(super) fn on_outbid(&mut self, id: CaseId, other: Ballot) {
        let pause_ms = self.random() % (YIELD_MS + 4 * self.slowest_round_trip_ms());
        let Some(case) = self.agenda.agreements.cases.get_mut(&id) else { return };
        case.round = case.round.max(Some(other.round));
        if case.attempt.take_if(|own| own.ballot < other || own.ballot.round == 0).is_some() {
            case.next_ms = self.now.steady_ms + pause_ms;
        }
    }
}
