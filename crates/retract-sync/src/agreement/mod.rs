//! One key, one change. Where a keyed request does not fix its change, the document's holders agree on a *plan*, which is
//! that change's bytes, before anyone writes it. So a retry on any peer ends in the same change.
//!
//! This is single-decree Paxos for each key, among the listed [holders](crate::holders). A quorum is all but one machine,
//! so two quorums share a holder whichever have joined, and none leaves or is struck while a plan is open. Two things keep
//! the usual case to one round trip: a key's first ballot asks for no promises, and each holder tells every other of its
//! vote, so all write the change by themselves.
//!
//! | Part | Job |
//! | --- | --- |
//! | `ballots` | The messages, and which plan a new ballot has to carry |
//! | `electorate` | Who votes, and which of them are a quorum |
//! | `proposing` | A request's side, and a holder's that finishes an abandoned plan |
//! | `voting` | A holder's side, and writing the plan that is chosen |
//!
//! journal/one-key-one-change.md has the argument.

mod ballots;
mod electorate;
mod proposing;
mod voting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use retract_store::Request;
use retract_text::{Key, KeyName};
use serde::{Deserialize, Serialize};

use self::ballots::{Ballot, Vote};
pub(crate) use self::ballots::{KeyMessage, List};
use self::proposing::Attempt;
use crate::bulk::Subject;
use crate::pause::Pause;
use crate::{Action, DocId, Node, PeerId};

const FORMAT: u8 = 1;
/// A plan is finished by those who have it, once its proposer has been silent for so long.
const ABANDONED_MS: u64 = 1_000;
/// A promise only has to outlast the messages of earlier ballots, and no link keeps one so long.
const FORGOTTEN_MS: u64 = 3_600_000;

type CaseId = (DocId, KeyName);

/// What this peer must not forget about a key, until that is in the document.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    promised: Option<Ballot>,
    vote: Option<Vote>,
    /// The last plan that it sent out without voting for it, as a laptop or a guest does.
    offer: Option<Vote>,
}

impl Record {
    /// The plan that a retry here goes on with.
    fn plan(&self) -> Option<&Vote> {
        self.vote.iter().chain(&self.offer).max_by_key(|it| it.ballot.round)
    }
}

/// One key that is being agreed.
#[derive(Default)]
struct Case {
    record: Record,
    /// The ticket of the record's last store, if it has had one.
    logged: Option<u64>,
    /// When the case began, or its record last became durable.
    since_ms: u64,
    /// The holders that have a vote on disk, by its ballot.
    tally: BTreeSet<(Ballot, PeerId)>,
    /// Whom to tell once the change is durable here.
    proposer: Option<PeerId>,
    /// A plan that has come before changes which it needs.
    early: Option<(PeerId, KeyMessage)>,
    attempt: Option<Attempt>,
    /// The highest round in which this peer has tried or been outbid, and when it may try next.
    round: Option<u64>,
    next: Pause,
    /// How many of its ballots were outbid.
    setbacks: u32,
    /// When a guest that reaches no quorum next asks for a newer list.
    refresh: Pause,
}

#[derive(Default)]
pub(crate) struct Agreements {
    cases: BTreeMap<CaseId, Case>,
    /// Answers, each to send once its ticket is durable. In that order.
    owed: VecDeque<(u64, PeerId, CaseId, KeyMessage)>,
    /// Those whose document has grown.
    woken: BTreeSet<CaseId>,
}

impl Agreements {
    pub fn recover(memos: &[Vec<u8>], since_ms: u64) -> Self {
        let case = |bytes: &Vec<u8>| {
            let (id, record) = postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()?;
            Some((id, Case { record, logged: Some(0), since_ms, ..Case::default() }))
        };
        Self { cases: memos.iter().filter_map(case).collect(), ..Self::default() }
    }

    pub fn has_vote_in(&self, doc: DocId) -> bool {
        cases_in(&self.cases, doc).any(|(_, case)| case.record.vote.is_some())
    }

    pub fn has_plan_in(&self, doc: DocId) -> bool {
        cases_in(&self.cases, doc).any(|(_, case)| case.record.plan().is_some())
    }

    #[inline]
    pub fn wake(&mut self, doc: DocId) {
        if !self.cases.is_empty() {
            self.woken.extend(cases_in(&self.cases, doc).map(|(id, _)| *id));
        }
    }

    pub fn is_busy(&self) -> bool {
        self.cases.values().any(|case| case.attempt.as_ref().is_some_and(|it| it.is_wanted))
    }
}

fn patience_with_proposers(since_ms: u64) -> Pause {
    Pause::new(since_ms, ABANDONED_MS, 3)
}

fn cases_in(cases: &BTreeMap<CaseId, Case>, doc: DocId) -> impl Iterator<Item = (&CaseId, &Case)> {
    cases.range((doc, [0; _])..=(doc, [u8::MAX; _]))
}

impl Node {
    /// Whether an earlier try has left a plan here. A retry goes on with that, and needs none of its own.
    pub fn has_plan(&self, doc: DocId, key: Key) -> bool {
        self.agenda.agreements.cases.get(&(doc, key.name())).is_some_and(|case| case.record.plan().is_some())
    }

    /// The document of each plan that this peer has voted for or sent out, and has yet to see written.
    pub fn open_plans(&self) -> impl Iterator<Item = DocId> {
        let open = self.agenda.agreements.cases.iter().filter(|(_, case)| case.record.plan().is_some());
        open.map(|((doc, _), _)| *doc).filter(|doc| self.docs.contains_key(doc))
    }

    /// How many documents have such a plan that waits for a holder which is out of reach. This peer cannot leave those.
    pub(crate) fn stuck_plans(&self) -> u64 {
        let is_stuck = |doc: &DocId| {
            let electorate = self.electorate(*doc);
            !electorate.is_quorum(|peer| self.is_healthy(*peer))
                || cases_in(&self.agenda.agreements.cases, *doc)
                    .any(|(_, case)| case.attempt.as_ref().is_some_and(|it| it.is_tied(&electorate)))
        };
        BTreeSet::from_iter(self.open_plans()).into_iter().filter(is_stuck).count() as u64
    }

    fn case(&mut self, id: CaseId) -> &mut Case {
        let since_ms = self.now.steady_ms;
        self.agenda.agreements.cases.entry(id).or_insert_with(|| Case { since_ms, ..Case::default() })
    }

    fn store_record(&mut self, id: CaseId) {
        let bytes = postcard::to_extend(&(id, &self.case(id).record), vec![FORMAT]).expect("a vector takes any length");
        let (ticket, now_ms) = (self.put_memo(id, bytes), self.now.steady_ms);
        let case = self.case(id);
        (case.logged, case.since_ms) = (Some(ticket), now_ms);
    }

    fn put_memo(&mut self, (doc, key): CaseId, bytes: Vec<u8>) -> u64 {
        let hash = blake3::Hasher::new().update(&doc.0).update(&key).finalize();
        let name = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        self.disk.appended += bytes.len() as u64 + 1;
        self.actions.push_back(Action::Disk(Request::PutMemo { name, bytes, ticket: self.disk.appended }));
        self.disk.appended
    }

    /// The erasure follows the key's change in the log, so no crash leaves neither.
    fn close_case(&mut self, id: CaseId) {
        let Some(case) = self.agenda.agreements.cases.remove(&id) else { return };
        if case.logged.is_some() {
            self.put_memo(id, Vec::new());
        }
        case.proposer.into_iter().for_each(|proposer| _ = self.say_if_written(proposer, id));
        self.with(id.0, |replica, cx| replica.wake_waiters(cx));
    }

    /// Every question is repeated, so a large plan waits for the last one to arrive. Small ones get past.
    fn say(&mut self, to: PeerId, id: CaseId, message: KeyMessage) {
        let is_large = message.plan().is_some_and(|plan| plan.row.len() > self.tuning.slice_bytes / 8);
        if to == self.me {
            self.on_key_message(to, id.0, id.1, message);
        } else if !(is_large && self.links.is_underway(to, Subject::Plans(id.0))) {
            self.links.tell(to, id.0, message.about(id.1));
        }
    }

    fn say_when_stored(&mut self, to: PeerId, id: CaseId, message: KeyMessage) {
        if Some(self.disk.durable) >= self.case(id).logged {
            self.say(to, id, message);
        } else {
            self.agenda.agreements.owed.push_back((self.disk.appended, to, id, message));
        }
    }

    /// The log has become durable beyond `before`.
    pub(crate) fn on_records_stored(&mut self, before: u64) {
        let stored = self.agenda.agreements.cases.iter().filter(|(_, case)| case.logged > Some(before));
        for doc in Vec::from_iter(stored.map(|((doc, _), _)| *doc)) {
            self.with(doc, |replica, cx| replica.wake_waiters(cx));
        }
        while let Some((_, to, id, message)) = self.agenda.agreements.owed.pop_front_if(|it| it.0 <= self.disk.durable)
        {
            self.say(to, id, message);
        }
    }

    pub(crate) fn review_woken_cases(&mut self) {
        while let Some(id) = self.agenda.agreements.woken.pop_first() {
            if self.carrier(id).is_some() {
                self.close_case(id);
            } else if let Some((from, message)) =
                self.agenda.agreements.cases.get_mut(&id).and_then(|it| it.early.take())
            {
                self.on_key_message(from, id.0, id.1, message);
            } else {
                self.write_if_chosen(id);
            }
        }
    }

    pub(crate) fn review_cases(&mut self) {
        let now_ms = self.now.steady_ms;
        for id in Vec::from_iter(self.agenda.agreements.cases.keys().copied()) {
            let (has_copy, is_written) = (self.docs.contains_key(&id.0), self.carrier(id).is_some());
            let (round_trip_ms, durable) = (self.slowest_round_trip_ms(), self.disk.durable);
            let case = self.case(id);
            if case.logged > Some(durable) {
                case.since_ms = now_ms;
            }
            case.attempt.take_if(|attempt| now_ms >= attempt.until_ms);
            let (has_plan, age_ms) = (case.record.plan().is_some(), now_ms - case.since_ms);
            let is_abandoned = now_ms >= patience_with_proposers(case.since_ms).end_ms(round_trip_ms);
            if is_written || (!has_plan && age_ms >= FORGOTTEN_MS) {
                self.close_case(id);
            } else if has_plan && has_copy && (case.attempt.is_some() || is_abandoned) {
                self.finish_plan(id);
            }
        }
    }
}
