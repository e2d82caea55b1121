//! Clients' requests that have to wait. Each is looked at again whenever something it may depend on happens, and
//! has no effect until its last step, so one that fails has changed nothing.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{AuthorKind, Key};

use crate::catalog::pins_of;
use crate::catch_up::{CatchUp, Poll};
use crate::knowledge::Round;
use crate::replica::Replica;
use crate::wire::Stamp;
use crate::{Action, DocId, Error, MAX_REPLICAS, MIN_REPLICAS, Need, NewDocument, Node, Outcome, Owner, Ticket, Time};
use crate::{RevertScope, Writer, attribute};

const MAX_WAITING: usize = 500_000;
/// How long a request waits for a load or a first catch-up that is making progress, whatever its own wait.
const OPENING_MS: u64 = 30_000;
/// For this long, that time starts again while a copy is crossing a slow link. At 1 Mbit/s, that is time for 75 MB.
const SLOW_OPENING_MS: u64 = 600_000;
/// How long it waits at least for a peer to come within reach, since links take a moment after a start.
const CUT_OFF_MS: u64 = 250;

pub(crate) struct Request {
    pub need: Need,
    owner: Owner,
    started_ms: u64,
    /// When a copy was last seen crossing a slow link, or else `started_ms`.
    progress_ms: u64,
    pub deadline: u64,
    /// Only answers to questions asked after this count.
    pub asked: Stamp,
    /// For one that needs all saved work.
    pub round: Round,
    opened: bool,
    /// It has had to wait for the copy to catch up.
    has_waited: bool,
    /// Everyone has already denied the document once.
    denied: bool,
}

/// `None` while the request has to go on waiting.
pub(crate) type Step = Option<Result<Outcome, Error>>;

#[derive(Default)]
pub(crate) struct Requests {
    waiting: BTreeMap<Ticket, Request>,
    deadlines: BTreeSet<(u64, Ticket)>,
    issued: u64,
}

impl Requests {
    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }
}

impl Need {
    fn doc(&self) -> Option<DocId> {
        match self {
            Need::Open { doc, .. }
            | Need::Version { doc, .. }
            | Need::Run { doc, .. }
            | Need::CaughtUp { doc }
            | Need::WholeRun { doc, .. }
            | Need::Saved { doc, .. }
            | Need::Select { doc, .. }
            | Need::Passages { doc, .. }
            | Need::Create { doc, .. }
            | Need::Agree { doc, .. }
            | Need::Pin { doc, .. } => Some(*doc),
            Need::Survey(_) => None,
        }
    }
}

impl Node {
    /// Ends in an `Action::Done`. `wait_ms` bounds the wait for other peers' changes and confirmations; loading
    /// the document and the first catch-up have their own bounds. The document then stays open for two seconds.
    pub fn request(&mut self, now: Time, need: Need, wait_ms: u64) -> Ticket {
        self.request_on(now, Owner::PEER, need, wait_ms, false)
    }

    /// As [`Node::request`]. With `own_copy`, this peer's copy of the document will do although it has not caught up.
    pub fn request_on(&mut self, now: Time, owner: Owner, need: Need, wait_ms: u64, own_copy: bool) -> Ticket {
        self.enter(now);
        self.requests.issued += 1;
        let (ticket, deadline) = (Ticket(self.requests.issued), now.steady_ms.saturating_add(wait_ms));
        match need {
            _ if self.waiting_requests() >= MAX_WAITING => {
                self.finish(ticket, Err(Error::Busy("too many requests are waiting")));
            }
            Need::Saved { doc, change } if self.loaded(doc).is_some() && self.holds(doc, &change.into()) => {
                self.with(doc, |replica, cx| replica.await_saved(cx, ticket, change.head(), deadline));
            }
            Need::Survey(query) => self.start_survey(owner, ticket, query, deadline),
            need => {
                let (started_ms, asked) = (now.steady_ms, self.stamp());
                let opened = own_copy && need.doc().is_some_and(|doc| self.summary(doc).is_some());
                self.advance(
                    ticket,
                    Request {
                        need,
                        owner,
                        started_ms,
                        progress_ms: started_ms,
                        deadline,
                        asked,
                        round: Round::new(asked),
                        opened,
                        has_waited: false,
                        denied: false,
                    },
                );
            }
        }
        ticket
    }

    pub fn waiting_requests(&self) -> usize {
        self.requests.waiting.len() + self.agenda.saving.waits.len()
    }

    /// Drops a request that nobody waits for any more, if it has yet to take its last step. Says whether it did, and then
    /// no `Action::Done` follows.
    pub fn withdraw(&mut self, ticket: Ticket) -> bool {
        let Some(request) = self.requests.waiting.remove(&ticket) else { return self.withdraw_from_survey(ticket) };
        self.requests.deadlines.remove(&(request.deadline, ticket));
        if let Some(doc) = request.need.doc()
            && let Some(loaded) = self.loaded_mut(doc)
            && loaded.waiters.remove(&ticket)
            && loaded.waiters.is_empty()
        {
            self.call_off_search(doc);
        }
        true
    }

    /// Ends the requests that wait to learn whether a document exists.
    pub(crate) fn refuse_openings(&mut self, doc: DocId, error: &Error) {
        let waiters = self.loaded(doc).filter(|it| !it.document.is_created()).into_iter().flat_map(|it| &it.waiters);
        let is_opening =
            |it: &&Ticket| self.requests.waiting.get(it).is_some_and(|it| !matches!(it.need, Need::Create { .. }));
        for ticket in Vec::from_iter(waiters.filter(is_opening).copied()) {
            self.withdraw(ticket);
            self.finish(ticket, Err(error.clone()));
        }
    }

    pub(crate) fn finish(&mut self, ticket: Ticket, result: Result<Outcome, Error>) {
        self.actions.push_back(Action::Done { ticket, result });
    }

    /// For a document that has just been loaded, and so has no list of waiters.
    pub(crate) fn advance_requests_for(&mut self, doc: DocId) {
        let waiting = self.requests.waiting.iter().filter(|(_, request)| request.need.doc() == Some(doc));
        self.agenda.woken.extend(waiting.map(|(ticket, _)| *ticket));
    }

    pub(crate) fn advance_all_requests(&mut self) {
        self.agenda.woken.extend(self.requests.waiting.keys());
    }

    pub(crate) fn expire_requests(&mut self) {
        while self.requests.next_deadline().is_some_and(|deadline| deadline <= self.now.steady_ms) {
            self.agenda.woken.extend(self.requests.deadlines.pop_first().map(|(_, ticket)| ticket));
        }
    }

    pub(crate) fn advance_woken(&mut self) {
        while let Some(ticket) = self.agenda.woken.pop_first() {
            if let Some(request) = self.requests.waiting.remove(&ticket) {
                self.advance(ticket, request);
            }
        }
    }

    fn advance(&mut self, ticket: Ticket, mut request: Request) {
        let doc = request.need.doc().expect("surveys are kept apart");
        let step = self.step(doc, &mut request);
        if let Some(loaded) = self.docs.get_mut(&doc).and_then(Replica::loaded_mut) {
            loaded.waiters.remove(&ticket);
            loaded.waiters.extend(step.is_none().then_some(ticket));
            if loaded.document.is_created() {
                loaded.use_now(self.now);
            }
        }
        let Some(result) = step else {
            if request.deadline > self.now.steady_ms {
                self.requests.deadlines.insert((request.deadline, ticket));
            }
            self.requests.waiting.insert(ticket, request);
            return;
        };
        self.requests.deadlines.remove(&(request.deadline, ticket));
        match (request.need, result) {
            (Need::Saved { change, .. }, Ok(_)) => {
                self.with(doc, |replica, cx| replica.await_saved(cx, ticket, change.head(), request.deadline));
            }
            (_, result) => self.finish(ticket, result),
        }
    }

    fn step(&mut self, doc: DocId, request: &mut Request) -> Step {
        let stale = matches!(request.need, Need::Open { stale: true, .. });
        if let Some(reason) = self.disk.failure.as_ref().filter(|_| !stale) {
            return Some(Err(Error::DiskFailed(reason.clone())));
        }
        if self.needs_upgrade(doc) {
            return Some(Err(retract_text::Error::NeedsUpgrade.into()));
        }
        if !self.ensure_loaded_for(request.owner, doc) {
            self.with(doc, Replica::await_load);
            let overdue = self.now.steady_ms - request.started_ms >= OPENING_MS;
            return overdue.then_some(Err(Error::Busy("the document is taking too long to load")));
        }
        if let Need::Create { content, writer, key, .. } = &request.need {
            return self.step_create(doc, request, content, writer, *key);
        }
        let waited_ms = self.now.steady_ms - request.started_ms;
        if matches!(request.need, Need::Open { .. }) && self.awaits_news(doc, request.asked, waited_ms) {
            return None;
        }
        // Saving needs no catch-up: a laptop that is offline has to learn that its edit is durable.
        let enough = (stale || matches!(request.need, Need::Saved { .. })) && self.summary(doc).is_some();
        // A server's own copy will do only once it has what the holders in reach have, such as a removal.
        let may_wait = stale && enough && !self.is_overdue(request) && self.disk.failure.is_none();
        if may_wait && !self.own_entry().is_laptop() && self.catch_up(doc, request.asked) == CatchUp::Waiting {
            return None;
        }
        if !request.opened && !enough {
            let step = self.step_open(doc, request);
            request.has_waited |= step.is_none();
            if let Err(error) = step? {
                return Some(Err(error));
            }
            request.opened = true;
        }
        // What it has fetched can fill the disk's queue, and the write that it was fetched for would be turned away.
        let is_queued = || self.docs[&doc].appended > self.disk.durable && self.check_writable().is_err();
        if request.has_waited && !stale && !self.is_overdue(request) && is_queued() {
            return None;
        }
        self.with(doc, |replica, cx| replica.adopt_runs(cx));
        if matches!(&request.need, Need::Select { target: RevertScope::Author(work), .. } if work.spares_accepted)
            && let Err(error) = self.step_acceptances(doc, request)?
        {
            return Some(Err(error));
        }
        match &request.need {
            Need::Version { version, .. } => self.step_version(doc, request, version),
            Need::Saved { change, .. } => self.step_version(doc, request, &(*change).into()),
            Need::Run { run, .. } => self.step_run(doc, request, *run),
            Need::CaughtUp { .. } => {
                let waiting = self.poll_replicas(doc, request).waiting;
                (!waiting || self.is_overdue(request)).then_some(Ok(Outcome::Ready))
            }
            Need::WholeRun { run, .. } => self.step_whole_run(doc, request, *run),
            &Need::Passages { run, .. } => self.step_redline(doc, request, run),
            Need::Select { target, choices, .. } => self.step_revert(doc, request, target, choices),
            Need::Agree { key, plan, which, .. } => self.step_agree(doc, request, *key, plan, *which),
            Need::Pin { pinned, .. } => Some(self.pin(doc, *pinned)),
            Need::Open { .. } | Need::Create { .. } | Need::Survey(_) => Some(Ok(Outcome::Ready)),
        }
    }

    pub(crate) fn is_overdue(&self, request: &Request) -> bool {
        self.now.steady_ms >= request.deadline
    }

    fn step_open(&mut self, doc: DocId, request: &mut Request) -> Step {
        let waited_ms = self.now.steady_ms - request.started_ms;
        let is_arriving =
            waited_ms < SLOW_OPENING_MS && self.with(doc, |replica, cx| replica.may_be_arriving(cx)) == Some(true);
        if is_arriving {
            request.progress_ms = self.now.steady_ms;
        }
        match self.catch_up_for(request.owner, doc, request.asked) {
            CatchUp::CaughtUp => Some(Ok(Outcome::Ready)),
            CatchUp::Nowhere if request.denied => Some(Err(Error::NoSuchDocument)),
            CatchUp::Nowhere => {
                // A handoff can have passed between two of the answers, but not between two in each of two rounds.
                (request.denied, request.asked) = (true, self.stamp());
                self.step_open(doc, request)
            }
            CatchUp::Waiting if self.now.steady_ms - request.progress_ms < OPENING_MS => None,
            // A sender that has paused counts as out of reach before its link is given up.
            _ if is_arriving => None,
            _ => (self.is_overdue(request) && waited_ms >= CUT_OFF_MS).then_some(Err(Error::CatchingUp)),
        }
    }

    fn step_create(
        &mut self,
        doc: DocId,
        request: &Request,
        content: &NewDocument,
        writer: &Writer,
        key: Option<Key>,
    ) -> Step {
        if !self.gossip.joined {
            return self.is_overdue(request).then_some(Err(Error::CatchingUp));
        }
        let mut poll = Poll::default();
        if key.is_some() && (self.summary(doc).is_none() || !self.docs[&doc].state.is_whole()) {
            // The key may have been used with other content. If nobody who knows can be reached, go on regardless:
            // a true retry builds the same change, and other content has another ID.
            let homes = self.ring.homes(doc, MIN_REPLICAS);
            let mut peers = self.ring.likely_holders(doc);
            peers.retain(|peer| {
                homes.contains(peer) || (self.links.open.contains_key(peer) && self.may_be_in_lane(doc, *peer))
            });
            let patient = self.now.steady_ms - request.started_ms < self.tuning.patience_ms;
            poll = self.poll_peers(doc, &peers, request.asked);
            if poll.waiting && (patient || !self.is_overdue(request)) {
                return None;
            }
            if let Some(twin) = self.known_twin_of(doc).filter(|_| self.summary(doc).is_none()) {
                return Some(Ok(Outcome::KeyTaken(twin)));
            }
        }
        Some(self.create(doc, content, writer, key, &poll))
    }

    /// `poll` has the peers that have not said whether an earlier try made the document.
    fn create(
        &mut self,
        doc: DocId,
        new: &NewDocument,
        writer: &Writer,
        key: Option<Key>,
        poll: &Poll,
    ) -> Result<Outcome, Error> {
        self.check_writable()?;
        if !(MIN_REPLICAS..=MAX_REPLICAS).contains(&new.replicas.into()) {
            return Err(Error::Refused("a document has 3 to 7 replicas"));
        }
        let document = &mut self.loaded_mut(doc).ok_or(Error::NotOpen)?.document;
        let (first, rest) = match new.changes.split_first() {
            Some((first, rest)) => (document.take_over(first.clone(), key)?, rest),
            None => {
                (new.begin(doc, writer, |by, attributes| document.create(by, &new.text, attributes, key))?, &[][..])
            }
        };
        let (run, fresh) = (first.id.run, first.change.is_some());
        self.with(doc, |replica, cx| {
            replica.publish_import(cx, (first, rest), key.is_some());
            match (fresh, poll.waiting, poll.unreachable.is_empty()) {
                (false, ..) => {}
                // An earlier try may have been edited for years, so this copy is as good as an old disk's.
                (true, true, _) => replica.note_whole(cx),
                // A peer that is cut off can use what it creates, and claims to be in touch with nobody.
                (true, false, false) => {
                    replica.note_whole(cx);
                    replica.state.catch_up();
                }
                (true, false, true) => replica.note_made_here(cx),
            }
        });
        let now = self.now;
        let was_open = self.document(doc)?.run(run).is_some_and(|run| run.closed_ms.is_none());
        for opening in rest.iter().map(|change| change.id()).filter(|id| id.seq == 0) {
            if self.document(doc)?.check_open(opening.run).is_ok() {
                self.write_after(doc, |document| document.close_run(opening.run, now.unix_ms));
            }
        }
        let closed = self.write(now, doc, |document| document.close_run(run, now.unix_ms))?;
        let is_record = new.access.iter().any(|name| name == attribute::RECORD);
        // No peer can be sure that the token is not revoked already, so every document names it.
        let naming = Key::new("", attribute::CREATED, &[]);
        if was_open && writer.token.is_some() && !is_record {
            let signature = self.sign(now, writer, "");
            self.write(now, doc, |it| it.set_attributes(&[(attribute::CREATED, "")], &signature, Some(naming)))?;
        }
        let last = self.document(doc)?.written_with(naming)?.unwrap_or(closed);
        Ok(if fresh { Outcome::Written(last) } else { Outcome::Repeated(last) })
    }

    fn pin(&mut self, doc: DocId, pinned: bool) -> Result<Outcome, Error> {
        let owner = self.own_entry().profile.owner.clone().ok_or(Error::Refused("only a laptop can pin a document"))?;
        if pinned && self.own_entry().state != crate::MemberState::Active {
            return Err(Error::Refused("this laptop has been drained; an admin can undo that with `drain --cancel`"));
        }
        let summary = &self.docs[&doc].summary;
        let others = pins_of(&self.roster, summary).filter(|peer| *peer != self.me).count();
        if pinned && usize::from(summary.replicas) + others >= MAX_REPLICAS {
            return Err(Error::Refused("the document already has 7 copies, counting homes and pins"));
        }
        let signature = self.sign(self.now, &Writer { author: owner, kind: AuthorKind::Person, token: None }, "");
        let (name, value) = (format!("{}{}", attribute::PIN, self.me), if pinned { "1" } else { "" });
        let change =
            self.write(self.now, doc, |document| document.set_attributes(&[(&name, value)], &signature, None))?;
        if pinned {
            self.with(doc, |replica, cx| {
                replica.note_unsaved_pin();
                replica.store_summary(cx);
            });
        }
        // It caught up for this very request, and may go offline before any other.
        self.with(doc, |replica, _| replica.state.catch_up());
        Ok(Outcome::Written(change))
    }
}
