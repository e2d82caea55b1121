//! A holder's answers about a key, and the writing of the plan that is chosen.

use retract_text::{Change, ChangeId, Head, KeyName, RunId, Version};

use super::CaseId;
use super::ballots::{Ballot, KeyMessage, List, Plan, Vote};
use crate::catch_up::CatchUp;
use crate::editing::{Sequel, sequel_of};
use crate::replica::{Context, Replica};
use crate::reverts::resizes;
use crate::{DocId, Node, PeerId};

impl Node {
    pub(crate) fn on_key_message(&mut self, from: PeerId, doc: DocId, key: KeyName, message: KeyMessage) {
        let (id, is_server) = ((doc, key), from == self.me || self.links.is_server(from));
        match message {
            _ if self.loaded(doc).is_none() => {}
            KeyMessage::Ask { .. } | KeyMessage::Store { .. } if self.say_if_written(from, id) => {}
            _ if !is_server && !self.link_may_write(from, doc) => {}
            KeyMessage::Working(ballot) => self.on_working(id, ballot),
            KeyMessage::Ask { ballot, list } => self.on_ask(from, id, ballot, &list),
            KeyMessage::Store { vote, list, evidence } => {
                evidence.into_iter().for_each(|evidence| _ = self.weigh(from, doc, evidence));
                self.on_store(from, id, vote, list, is_server);
            }
            _ if !is_server => {}
            KeyMessage::Written(change) => self.on_written(from, id, change),
            _ if self.carrier(id).is_some() => {}
            KeyMessage::Promise { ballot, vote } => self.on_promise(from, id, ballot, vote),
            KeyMessage::Voted(ballot) => {
                self.case(id).tally.insert((ballot, from));
                self.write_if_chosen(id);
            }
            KeyMessage::Outbid(ballot) => self.on_outbid(id, ballot),
            KeyMessage::Differs(version) => _ = self.fetch_unless_held(from, doc, &version, true),
        }
    }

    pub(super) fn carrier(&self, (doc, key): CaseId) -> Option<ChangeId> {
        self.loaded(doc)?.document.carrier_of(key)
    }

    /// Says whether the key has its change here.
    pub(super) fn say_if_written(&mut self, to: PeerId, id: CaseId) -> bool {
        let Some(change) = self.carrier(id) else { return false };
        let written = KeyMessage::Written(change.head()).about(id.1);
        self.with(id.0, |replica, cx| replica.confirm_when_durable(cx, to, written, || vec![change.head()]));
        true
    }

    /// Says whether the version is here.
    pub(super) fn fetch_unless_held(&mut self, from: PeerId, doc: DocId, version: &Version, at_once: bool) -> bool {
        let is_held = self.holds(doc, version);
        if !is_held {
            self.context(doc).note_lag(from, version.clone(), at_once);
        }
        is_held
    }

    /// A disk that was put back may have forgotten a vote, but its replicas have the change that came of that.
    fn may_vote(&mut self, doc: DocId) -> bool {
        self.is_seated(doc)
            && self.docs[&doc].is_sound()
            && self.check_writable().is_ok()
            && self.catch_up(doc, 0) == CatchUp::CaughtUp
    }

    /// If the lists differ, each side fetches what it lacks.
    fn shares_list(&mut self, from: PeerId, id: CaseId, list: &List) -> bool {
        let is_same = self.electorate(id.0).digest == list.digest;
        if !is_same {
            self.fetch_unless_held(from, id.0, &list.version, true);
            self.say(from, id, KeyMessage::Differs(self.docs[&id.0].in_memory().document.version()));
        }
        is_same
    }

    /// Says whether this peer is free to take part in a ballot, and tells its proposer if not.
    fn is_free_for(&mut self, from: PeerId, id: CaseId, ballot: Ballot) -> bool {
        let rival = self.case(id).record.promised.filter(|it| *it > ballot || (*it != ballot && ballot.round == 0));
        rival.inspect(|rival| self.say(from, id, KeyMessage::Outbid(*rival))).is_none()
    }

    fn on_ask(&mut self, from: PeerId, id: CaseId, ballot: Ballot, list: &List) {
        if !(self.shares_list(from, id, list) && self.may_vote(id.0) && self.is_free_for(from, id, ballot)) {
            return;
        }
        if self.case(id).record.promised.replace(ballot) != Some(ballot) {
            self.store_record(id);
        }
        let vote = self.case(id).record.vote.clone();
        self.say_when_stored(from, id, KeyMessage::Promise { ballot, vote });
    }

    fn on_store(&mut self, from: PeerId, id: CaseId, vote: Vote, list: List, is_server: bool) {
        let (doc, ballot) = (id.0, vote.ballot);
        if !(self.shares_list(from, id, &list) && self.may_vote(doc) && self.is_free_for(from, id, ballot)) {
            return;
        }
        // A parent that a third peer wrote is most likely on its way.
        let is_repeat = self.case(id).early.is_some();
        if !self.fetch_unless_held(from, doc, &vote.plan.parents, is_repeat) {
            self.case(id).early = Some((from, KeyMessage::Store { vote, list, evidence: None }));
            return;
        }
        if !is_server && !self.vet_push(from, doc, &vote.plan.row) {
            return;
        }
        let case = self.case(id);
        case.proposer = Some(from);
        if case.record.vote.as_ref().is_none_or(|own| own.ballot != ballot) {
            (case.record.promised, case.record.vote) = (Some(ballot), Some(vote));
            self.store_record(id);
        }
        let mut told = self.electorate(doc).voters;
        told.extend((!told.contains(&from)).then_some(from));
        // Its own vote can end the case.
        told.sort_by_key(|peer| *peer == self.me);
        told.into_iter().for_each(|peer| self.say_when_stored(peer, id, KeyMessage::Voted(ballot)));
    }

    pub(super) fn write_if_chosen(&mut self, id: CaseId) {
        let Some(case) = self.agenda.agreements.cases.get(&id) else { return };
        let is_chosen = |vote: &&Vote| {
            // A later ballot cannot ask a holder whose disk is lost, so it must be able to rely on this one's promise.
            case.record.promised <= Some(vote.ballot)
                && vote.is_chosen_by(|peer| case.tally.contains(&(vote.ballot, *peer)))
        };
        let Some(vote) = case.record.vote.iter().chain(&case.record.offer).find(is_chosen) else { return };
        if self.can_write(id.0, &vote.plan) {
            self.write_plan(id, &vote.plan.clone(), case.round.is_some());
        }
    }

    fn can_write(&self, doc: DocId, plan: &Plan) -> bool {
        self.loaded(doc).is_some() && self.holds(doc, &plan.parents) && self.check_writable().is_ok()
    }

    /// A holder's word that it has the change is as good as its answer to a push, which would take another round trip.
    fn on_written(&mut self, from: PeerId, id: CaseId, change: Head) {
        let plan = self.agenda.agreements.cases.get(&id).and_then(|case| case.record.plan()).map(|it| &it.plan);
        if let Some(plan) = plan.filter(|plan| plan.changes().any(|it| it.id().head() == change))
            && self.can_write(id.0, plan)
        {
            self.write_plan(id, &plan.clone(), true);
        }
        if self.fetch_unless_held(from, id.0, &vec![change].into(), true)
            && let Some(stamp) = self.docs[&id.0].push_ending_in(change)
        {
            self.on_stored(from, id.0, stamp);
        }
    }

    /// Only the proposer pushes the change, for those who had no vote. A plan that the document refuses ends here too.
    pub(super) fn write_plan(&mut self, id: CaseId, plan: &Plan, is_proposer: bool) {
        if is_proposer {
            let mut changes = plan.changes();
            while let Some(Some((run, sequel))) = self.with(id.0, |replica, cx| replica.publish_plan(cx, &mut changes))
            {
                self.follow_up(id.0, run, sequel);
            }
        } else {
            self.with(id.0, |replica, cx| replica.receive(cx, plan.changes()));
        }
        self.close_case(id);
    }
}

impl Replica {
    /// In a push of its own, since the logical time moves on before and after. It stops at a change that needs a sequel.
    fn publish_plan(&mut self, cx: &mut Context, plan: &mut impl Iterator<Item = Change>) -> Option<(RunId, Sequel)> {
        let mut due = None;
        cx.clock.stamp();
        while let Some(change) = due.is_none().then(|| plan.next()).flatten() {
            let loaded = self.loaded_mut()?;
            let written = loaded.document.take_over(change, None).ok()?;
            if resizes(&written.patches) {
                loaded.resizing_revert = Some(written.id);
            }
            due = sequel_of(&loaded.document, &written).map(|sequel| (written.id.run, sequel));
            self.publish(cx, written);
        }
        cx.clock.stamp();
        self.answer_confirms(cx);
        due
    }
}
