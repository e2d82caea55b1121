//! The side of a peer that wants a key decided: for a request, or because it holds a plan that nobody has finished.

use std::collections::BTreeMap;

use retract_text::{Change, Key};

use super::ballots::{Ballot, KeyMessage, List, Plan, Vote, binding_plan};
use super::electorate::Electorate;
use super::{CaseId, patience_with_proposers};
use crate::bulk::Subject;
use crate::catalog::CopyRole;
use crate::catch_up::CatchUp;
use crate::contacts::Reach;
use crate::pause::Pause;
use crate::requests::{Request, Step};
use crate::{DocId, Error, Node, Outcome, PeerId, Try};

/// A holder that has not answered is asked again after half the ballot's age, within these bounds.
const REPEAT_MS: (u64, u64) = (100, 1_000);
/// A proposer that is outbid waits up to this long, and some round trips, so that the other can finish.
const YIELD_MS: u64 = 150;
/// How often a slow ballot's proposer says that it is at work.
const WORKING_MS: u64 = 250;
/// A first ballot ends after so long without a plan on its way. Another peer may get further.
const BALLOT_MS: u64 = 10_000;
/// Both of those waits double with each ballot, so many times at most.
const DOUBLINGS: u64 = 4;

/// One ballot of this peer's.
pub(super) struct Attempt {
    pub ballot: Ballot,
    /// Of the list that it is held under.
    digest: u64,
    /// The voters that were in touch when its present phase began.
    healthy: Vec<PeerId>,
    asked: Vec<PeerId>,
    plan: Plan,
    /// The promises so far. `None` once the plan is out for votes.
    promises: Option<BTreeMap<PeerId, Option<Vote>>>,
    /// Otherwise its caller has been told that nothing was stored, and it only gathers promises for a retry.
    pub is_wanted: bool,
    began_ms: u64,
    repeat: Pause,
    working_ms: u64,
    pub until_ms: u64,
}

impl Attempt {
    /// A quorum has promised, and only another holder knows which of two first tries was chosen.
    pub fn is_tied(&self, electorate: &Electorate) -> bool {
        self.is_wanted && self.promises.as_ref().is_some_and(|it| electorate.is_quorum(|peer| it.contains_key(peer)))
    }

    /// Whether a new ballot would go to other holders, and needs to.
    fn is_outdated(&self, electorate: &Electorate, healthy: &[PeerId]) -> bool {
        let is_short = || {
            !electorate.is_quorum(|peer| self.asked.contains(peer))
                || self.asked.iter().filter(|it| healthy.contains(it)).count() < electorate.votes_needed(&self.asked)
        };
        self.digest != electorate.digest
            || (self.promises.is_none() && (healthy.iter().any(|it| !self.healthy.contains(it)) || is_short()))
    }

    fn prolong(&mut self, now_ms: u64) {
        self.until_ms = now_ms + (BALLOT_MS << self.ballot.round.min(DOUBLINGS));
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

    /// A caller that is told of a cut may have this peer write alone. So any plan that has left must be on this disk,
    /// and none may leave later.
    fn give_up(&mut self, id: CaseId, request: &Request) -> Option<Error> {
        let case = self.agenda.agreements.cases.get_mut(&id);
        match case.as_ref().and_then(|case| Some((case.record.plan()?.ballot.round, case.logged?))) {
            None => {
                case.and_then(|case| case.attempt.as_mut()).into_iter().for_each(|it| it.is_wanted = false);
                Some(Error::CutOff { has_plan: false })
            }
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
        let is_in_reach = |&peer: &PeerId| self.is_healthy(peer) || self.reach(peer) == Reach::Dialling;
        if electorate.seats == 0 { voters.iter().any(is_in_reach) } else { electorate.is_quorum(is_in_reach) }
    }

    pub(super) fn finish_plan(&mut self, id: CaseId) {
        let electorate = self.electorate(id.0);
        if self.disk.failure.is_some() || !self.reaches_quorum(id.0, &electorate) {
            self.case(id).attempt = None;
            self.refresh_guests_list(id);
        } else if self.ensure_loaded(id.0) && !self.drops_orphaned_plan(id) {
            self.propose(id, &electorate, &[], Try::Again);
        }
    }

    /// Nobody tells a guest that the holders which it cannot reach have left or been struck.
    fn refresh_guests_list(&mut self, id: CaseId) {
        let (doc, now_ms) = (id.0, self.now.steady_ms);
        let refresh = self.case(id).refresh;
        if self.docs[&doc].role == CopyRole::Guest && self.is_over(refresh) && self.ensure_loaded(doc) {
            self.case(id).refresh = patience_with_proposers(now_ms);
            let (servers, now) = (self.docs[&doc].servers().to_vec(), self.stamp());
            self.poll_peers(doc, &servers, now);
        }
    }

    /// A copy that has been mended and has caught up lacks a plan's parents only if they are lost. Nobody can write it then.
    fn drops_orphaned_plan(&mut self, id: CaseId) -> bool {
        let (doc, record) = (id.0, &self.agenda.agreements.cases[&id].record);
        let lacks =
            [&record.vote, &record.offer].map(|it| it.as_ref().is_some_and(|it| !self.holds(doc, &it.plan.parents)));
        let is_lost = lacks.contains(&true) && self.docs[&doc].is_sound() && self.catch_up(doc, 0) == CatchUp::CaughtUp;
        if is_lost {
            let case = self.case(id);
            case.record.vote.take_if(|_| lacks[0]);
            case.record.offer.take_if(|_| lacks[1]);
            case.attempt = None;
            self.store_record(id);
        }
        is_lost
    }

    fn healthy_voters(&self, electorate: &Electorate) -> Vec<PeerId> {
        electorate.voters.iter().copied().filter(|peer| self.is_healthy(*peer)).collect()
    }

    /// Begins a ballot if none is under way, and repeats what has gone unanswered.
    fn propose(&mut self, id: CaseId, electorate: &Electorate, own: &[Change], which: Try) {
        let (now_ms, healthy) = (self.now.steady_ms, self.healthy_voters(electorate));
        let round_trip_ms = self.slowest_round_trip_ms();
        let case = self.case(id);
        case.attempt.take_if(|it| it.is_outdated(electorate, &healthy));
        if let Some(idle) = case.attempt.take_if(|it| !it.is_wanted) {
            self.case(id).attempt = Some(Attempt { plan: self.plan_for(id, own), is_wanted: true, ..idle });
        } else if case.attempt.is_none() && now_ms >= case.next.end_ms(round_trip_ms) && electorate.seats > 0 {
            let may_hurry = which == Try::First && electorate.is_quorum(|peer| healthy.contains(peer));
            let (plan, nonce) = (self.plan_for(id, own), self.random());
            let case = self.case(id);
            let known = case.record.promised.max(case.record.plan().map(|it| it.ballot)).map(|it| it.round);
            let round = known.max(case.round).map_or(u64::from(!may_hurry), |known| known.saturating_add(1));
            case.round = Some(round);
            let attempt = Attempt {
                ballot: Ballot { round, nonce },
                digest: electorate.digest,
                // If two first tries split the votes, a later ballot has to hear every holder that they went to.
                asked: if round == 0 { electorate.readiest(&healthy) } else { electorate.voters.to_vec() },
                healthy,
                plan,
                promises: (round > 0).then(BTreeMap::new),
                is_wanted: true,
                began_ms: now_ms,
                repeat: Pause::default(),
                working_ms: now_ms + WORKING_MS,
                until_ms: 0,
            };
            case.attempt.insert(attempt).prolong(now_ms);
        }
        self.end_promising(id, electorate);
        self.keep_ballot_alive(id, electorate);
        self.canvass_votes(id, electorate);
        self.write_if_chosen(id);
    }

    /// However slow the links and disks, nobody outbids a ballot whose proposer is heard from.
    fn keep_ballot_alive(&mut self, id: CaseId, electorate: &Electorate) {
        let (now_ms, me) = (self.now.steady_ms, self.me);
        let is_sending = electorate.voters.iter().any(|peer| self.links.is_underway(*peer, Subject::Plans(id.0)));
        let is_due = |it: &&mut Attempt| now_ms >= it.working_ms && !it.is_tied(electorate);
        let Some(attempt) = self.case(id).attempt.as_mut().filter(is_due) else { return };
        attempt.working_ms = now_ms + WORKING_MS;
        if is_sending {
            attempt.prolong(now_ms);
        }
        let ballot = attempt.ballot;
        electorate.voters.iter().filter(|it| **it != me).for_each(|it| self.say(*it, id, KeyMessage::Working(ballot)));
    }

    pub(super) fn on_working(&mut self, id: CaseId, ballot: Ballot) {
        let patience = patience_with_proposers(self.now.steady_ms);
        let case = self.agenda.agreements.cases.get_mut(&id);
        case.into_iter().filter(|case| case.record.promised <= Some(ballot)).for_each(|case| case.next = patience);
    }

    fn canvass_votes(&mut self, id: CaseId, electorate: &Electorate) {
        let (doc, now_ms) = (id.0, self.now.steady_ms);
        if self
            .agenda
            .agreements
            .cases
            .get(&id)
            .and_then(|it| it.attempt.as_ref())
            .is_none_or(|it| !self.is_over(it.repeat))
        {
            return;
        }
        let Some(version) = self.loaded(doc).map(|it| it.document.version()) else { return };
        let list = List { digest: electorate.digest, version };
        let (me, case) = (self.me, self.case(id));
        let Some(Attempt { ballot, asked, plan, promises, began_ms, repeat, .. }) = &mut case.attempt else {
            return;
        };
        *repeat = Pause::new(now_ms, ((now_ms - *began_ms) / 2).clamp(REPEAT_MS.0, REPEAT_MS.1), 1);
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
            quorum: electorate.votes_needed(asked),
            pair: None,
            asked: asked.clone(),
            plan: plan.clone(),
        });
        for peer in silent {
            let (list, evidence) = (list.clone(), self.own_entry().is_laptop().then(|| self.keeping.proofs()));
            let store = |vote| KeyMessage::Store { vote, list: list.clone(), evidence };
            self.say(peer, id, vote.clone().map(store).unwrap_or(KeyMessage::Ask { ballot, list }));
        }
        let Some(record) = self.agenda.agreements.cases.get_mut(&id).map(|case| &mut case.record) else { return };
        if vote.is_some() && record.vote != vote && record.offer != vote {
            record.offer = vote;
            self.store_record(id);
        }
    }

    pub(super) fn on_promise(&mut self, from: PeerId, id: CaseId, ballot: Ballot, vote: Option<Vote>) {
        let electorate = self.electorate(id.0);
        let attempt = self.agenda.agreements.cases.get_mut(&id).and_then(|case| case.attempt.as_mut());
        let attempt = attempt.filter(|it| (it.ballot, it.digest) == (ballot, electorate.digest));
        let Some(promises) = attempt.and_then(|it| it.promises.as_mut()) else { return };
        let parents = vote.as_ref().map(|vote| vote.plan.parents.clone());
        promises.insert(from, vote);
        parents.iter().for_each(|parents| _ = self.fetch_unless_held(from, id.0, parents, true));
        if self.end_promising(id, &electorate).is_some() {
            self.canvass_votes(id, &electorate);
        }
    }

    /// Settles on a plan once a quorum has promised, and this peer holds that plan's parents.
    fn end_promising(&mut self, id: CaseId, electorate: &Electorate) -> Option<()> {
        let attempt = self.agenda.agreements.cases.get(&id)?.attempt.as_ref().filter(|it| it.is_wanted)?;
        let promises = attempt.promises.as_ref().filter(|it| electorate.is_quorum(|peer| it.contains_key(peer)))?;
        let votes = Vec::from_iter(promises.iter().filter_map(|(peer, vote)| Some((*peer, vote.as_ref()?))));
        let (heard, unheard): (Vec<_>, Vec<_>) = electorate.voters.iter().partition(|it| promises.contains_key(it));
        let plan = binding_plan(&votes, &unheard).ok()?.unwrap_or(&attempt.plan);
        let (plan, healthy) = (self.holds(id.0, &plan.parents).then(|| plan.clone())?, self.healthy_voters(electorate));
        // One that has not promised may be unable to vote, so the plan must not depend on it.
        let all = Vec::from_iter(heard.iter().chain(unheard.iter().filter(|it| healthy.contains(it))).copied());
        let asked = if electorate.votes_needed(&all) <= heard.len() { all } else { heard };
        let (now_ms, case) = (self.now.steady_ms, self.case(id));
        let attempt =
            Attempt { healthy, asked, plan, promises: None, repeat: Pause::default(), ..case.attempt.take()? };
        case.attempt.insert(attempt).prolong(now_ms);
        Some(())
    }

    pub(super) fn on_outbid(&mut self, id: CaseId, other: Ballot) {
        let (share, round_trip_ms) = (self.random() % 1_000, self.slowest_round_trip_ms());
        let Some(case) = self.agenda.agreements.cases.get_mut(&id) else { return };
        case.round = case.round.max(Some(other.round));
        if case.attempt.take_if(|own| own.ballot < other || own.ballot.round == 0).is_some() {
            let pause = Pause::part_of(self.now.steady_ms, YIELD_MS, 4, share << DOUBLINGS.min(case.setbacks.into()));
            case.next = std::cmp::max_by_key(case.next, pause, |it| it.end_ms(round_trip_ms));
            case.setbacks += 1;
        }
    }
}
