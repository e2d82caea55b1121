//! All that a replica may see and do beyond itself.

use retract_store::Request;
use retract_text::Change;

use crate::actions::Actions;
use crate::agenda::Agenda;
use crate::anti_entropy::Digests;
use crate::clocks::Clocks;
use crate::endings::Endings;
use crate::jobs::Work;
use crate::knowledge::Knowledge;
use crate::links::Links;
use crate::provenance::Keeping;
use crate::roster::Roster;
use crate::wire::{DocMessage, Stamp};
use crate::{Action, Counters, DocId, Error, Job, Notary, Outcome, PeerId, Ring, Ticket, Time, Tuning};

/// A logical clock. It starts at random, so that an answer meant for an earlier life matches nothing.
#[derive(Default)]
pub(crate) struct Clock {
    first: Stamp,
    last: Stamp,
}

impl Clock {
    pub fn starting_at(first: Stamp) -> Self {
        Self { first, last: first }
    }

    pub fn stamp(&mut self) -> Stamp {
        self.last += 1;
        self.last
    }

    pub fn last(&self) -> Stamp {
        self.last
    }

    pub fn has_made(&self, stamp: Stamp) -> bool {
        (self.first..=self.last).contains(&stamp)
    }
}

/// Append tickets, which count bytes.
#[derive(Default)]
pub(crate) struct DiskState {
    pub appended: u64,
    pub durable: u64,
    /// How far the log is synced. `durable` stays behind it while the rest awaits a value that is being stored.
    pub synced: u64,
    /// Why the disk cannot be used: what the store has `reported`, or that it has been silent for too long.
    pub failure: Option<String>,
    pub reported: Option<String>,
    /// A write has failed, so nothing more will be stored.
    pub is_broken: bool,
    /// How long appends have waited since the last commit.
    pub silent_ms: u64,
    /// How many loads the store has yet to answer, and how long it has answered none.
    pub loads: usize,
    pub loading_ms: u64,
}

impl DiskState {
    pub fn check_writable(&self, tuning: &Tuning) -> Result<(), Error> {
        if let Some(reason) = &self.failure {
            return Err(Error::DiskFailed(reason.clone()));
        }
        if self.appended - self.durable > tuning.unsynced_bytes as u64 {
            return Err(Error::Busy("its disk is not keeping up"));
        }
        Ok(())
    }
}

/// Lent to one replica for one step.
pub(crate) struct Context<'a> {
    pub doc: DocId,
    pub me: PeerId,
    pub now: Time,
    pub tuning: &'a Tuning,
    pub clock: &'a mut Clock,

    // The placement, and what passes between a server and a laptop.
    pub roster: &'a Roster,
    pub ring: &'a Ring,
    pub notary: Option<&'a Notary>,
    pub keeping: &'a mut Keeping,
    pub endings: &'a Endings,
    pub clocks: &'a Clocks,

    // The outbox.
    pub links: &'a mut Links,
    pub disk: &'a mut DiskState,
    pub actions: &'a mut Actions,
    pub counters: &'a mut Counters,
    pub digests: &'a mut Digests,
    pub agenda: &'a mut Agenda,
    pub knowledge: &'a mut Knowledge,
}

impl Context<'_> {
    pub fn is_writable(&self) -> bool {
        self.disk.check_writable(self.tuning).is_ok()
    }

    pub fn is_on_laptop(&self) -> bool {
        self.roster.get(self.me).is_some_and(|member| member.is_laptop())
    }

    pub fn tell(&mut self, peer: PeerId, message: DocMessage) {
        self.links.tell(peer, self.doc, message);
    }

    /// Whether a question has gone unanswered for `wait_ms` longer than the link's round trip.
    pub fn is_late(&self, peer: PeerId, asked_ms: u64, wait_ms: u64) -> bool {
        self.now.steady_ms - asked_ms >= wait_ms + self.round_trip_ms(peer)
    }

    /// The same for an exchange that last got on at `since_ms`, but never while bulk is moving on its link.
    pub fn has_stalled(&self, peer: PeerId, since_ms: u64, wait_ms: u64) -> bool {
        self.links.stalled_ms(peer, since_ms) >= wait_ms + self.round_trip_ms(peer)
    }

    fn round_trip_ms(&self, peer: PeerId) -> u64 {
        self.links.open.get(&peer).map_or(0, |link| link.delay_ms)
    }

    /// Logs a change and gives its ticket. That counts the bytes so far, which makes the disk's backlog a subtraction.
    pub fn append(&mut self, change: &Change) -> u64 {
        self.disk.appended += change.bytes().len() as u64;
        self.actions.append(self.doc, change, self.disk.appended);
        self.disk.appended
    }

    pub fn ask_disk(&mut self, request: Request) {
        self.disk.loads += usize::from(matches!(request, Request::Load { .. }));
        self.actions.push_back(Action::Disk(request));
    }

    pub fn start_job(&mut self, work: Work) {
        self.actions.push_back(Action::Work(Job(work)));
    }

    pub fn finish(&mut self, ticket: Ticket, result: Result<Outcome, Error>) {
        self.actions.push_back(Action::Done { ticket, result });
    }
}
