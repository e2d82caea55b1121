//! One Retract peer as a state machine: events in, actions out. No clocks, sockets, files or threads.
//!
//! The caller's loop: feed every event that is waiting (`handle_*`, `request`, `write`, ...), then call
//! [`Node::poll_action`] until it gives `None`, then sleep until the next event or [`Node::next_deadline`].
//! All that was fed between two drains shares one frame per neighbour.
#![allow(dead_code)]

mod config;
mod ids;
mod interface;
mod member;
mod summary;

pub use config::{Config, Tuning};
pub use ids::{BadId, DocId, PeerId, Time};
pub use interface::*;
pub use member::{Credential, Member, MemberState, Profile};
pub use summary::{MAX_REPLICAS, MIN_REPLICAS, Summary, attribute};
pub use surface::*;

#[allow(unused_variables)]
mod surface {
    use retract_store::{Completion, Recovered};
    use retract_text::{ChangeId, Document, Key, RunId, Signature, Written};

    use super::*;

    /// Slow work on one document: building it from its stored bytes, or making a snapshot. `Send`.
    pub struct Job(());
    pub struct JobResult(());

    impl Job {
        pub fn run(self) -> JobResult {
            unimplemented!()
        }
    }

    /// `Send`. Every method is quick.
    pub struct Node(());

    impl Node {
        pub fn new(now: Time, config: Config, recovered: Recovered) -> Self {
            unimplemented!()
        }

        // ---- The driver's side ----

        /// `dialed` is the address from `Action::Dial`, if this end dialled. A second call for a peer replaces its
        /// link. Call it also if the address led back to this peer, or if you keep an older link and drop this one.
        pub fn handle_link_up(&mut self, now: Time, peer: PeerId, credential: Credential, dialed: Option<&str>) {}
        pub fn handle_dial_failed(&mut self, now: Time, address: &str) {}
        pub fn handle_link_down(&mut self, now: Time, peer: PeerId) {}
        /// Frames may be lost, repeated or reordered. A bad one closes the link.
        pub fn handle_message(&mut self, now: Time, from: PeerId, bytes: &[u8]) {}
        pub fn handle_disk(&mut self, now: Time, completion: Completion) {}
        pub fn handle_job(&mut self, now: Time, result: JobResult) {}
        /// Harmless when early.
        pub fn handle_tick(&mut self, now: Time) {}
        pub fn poll_action(&mut self) -> Option<Action> {
            unimplemented!()
        }
        /// When to call `handle_tick`, on the steady clock.
        pub fn next_deadline(&self) -> u64 {
            unimplemented!()
        }
        /// Before a clean stop: asks the store to note every summary, so that the next start loads nothing.
        pub fn prepare_to_stop(&mut self, now: Time) {}

        // ---- The clients' side ----

        /// Ends in an `Action::Done`. `wait_ms` bounds the wait for other peers' changes and confirmations; loading
        /// the document and the first catch-up have their own bounds. The document then stays open for a second.
        pub fn request(&mut self, now: Time, need: Need, wait_ms: u64) -> Ticket {
            unimplemented!()
        }
        /// Whether `Need::Open` would end at once, so that the caller can skip it.
        pub fn is_open(&self, doc: DocId) -> bool {
            unimplemented!()
        }
        /// `look` must not add changes.
        pub fn read<T>(&mut self, now: Time, doc: DocId, look: impl FnOnce(&mut Document) -> T) -> Result<T, Error> {
            unimplemented!()
        }
        /// Logs and pushes the one change that `make` adds. For undos, attributes and Ctrl-Z.
        pub fn write(
            &mut self,
            now: Time,
            doc: DocId,
            make: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
        ) -> Result<ChangeId, Error> {
            unimplemented!()
        }
        /// A signature with this peer as its origin, and a fresh nonce.
        pub fn sign(&mut self, now: Time, writer: &Writer, label: &str) -> Signature {
            unimplemented!()
        }
        /// The run is the result's `run`.
        pub fn open_run(
            &mut self,
            now: Time,
            doc: DocId,
            writer: &Writer,
            label: &str,
            key: Option<Key>,
        ) -> Result<ChangeId, Error> {
            unimplemented!()
        }
        /// Only its author or an admin may close a run.
        pub fn close_run(&mut self, now: Time, doc: DocId, writer: &Writer, run: RunId) -> Result<ChangeId, Error> {
            unimplemented!()
        }
        /// The writer's automatic run on this peer, begun now if there is none that takes edits.
        pub fn automatic_run(&mut self, now: Time, doc: DocId, writer: &Writer) -> Result<RunId, Error> {
            unimplemented!()
        }
        /// On `Text(Missing)` or `Text(UnknownRun)`, wait for `Need::Version` or `Need::Run` and try again.
        pub fn edit(&mut self, now: Time, doc: DocId, writer: &Writer, edit: &EditRequest) -> Result<ChangeId, Error> {
            unimplemented!()
        }
        pub fn new_doc_id(&mut self) -> DocId {
            unimplemented!()
        }
        /// Keeps an open document in memory, and reports its changes, until as many calls of `unwatch`.
        pub fn watch(&mut self, doc: DocId) -> Result<(), Error> {
            unimplemented!()
        }
        pub fn unwatch(&mut self, doc: DocId) {}
        /// Passes cursors and the like to the other replicas' watchers, at most once. Nothing is stored.
        pub fn broadcast(&mut self, doc: DocId, bytes: Vec<u8>) {}

        // ---- Cheap look-ups ----

        pub fn id(&self) -> PeerId {
            unimplemented!()
        }
        /// It has joined a cluster, or founded one.
        pub fn is_ready(&self) -> bool {
            unimplemented!()
        }
        /// In ID order, itself included, without those that have left.
        pub fn members(&self) -> impl Iterator<Item = &Member> {
            std::iter::empty()
        }
        pub fn member(&self, peer: PeerId) -> Option<&Member> {
            unimplemented!()
        }
        pub fn route(&self, doc: DocId) -> Route {
            unimplemented!()
        }
        /// Homes, then pins.
        pub fn replicas(&self, doc: DocId) -> Vec<Replica> {
            unimplemented!()
        }
        /// `None` if this peer holds no copy. `version`, `chars` and `changed_ms` may trail by a moment.
        pub fn summary(&self, doc: DocId) -> Option<&Summary> {
            unimplemented!()
        }
        /// This peer's documents, in ID order.
        pub fn summaries(&self) -> impl Iterator<Item = (DocId, &Summary)> {
            std::iter::empty()
        }
        /// Looks at every summary.
        pub fn status(&self) -> Status {
            unimplemented!()
        }
        pub fn counters(&self) -> Counters {
            unimplemented!()
        }

        // ---- The operator's side ----

        /// Has any member hand its documents on and leave. One that is down, or a laptop, is removed at once.
        pub fn drain(&mut self, now: Time, peer: PeerId) -> Result<(), Error> {
            unimplemented!()
        }
        /// Adds a short name to the cluster's stored, gossiped, grow-only set of revoked credentials.
        pub fn revoke(&mut self, now: Time, credential: &str) -> Result<(), Error> {
            unimplemented!()
        }
        pub fn is_revoked(&self, credential: &str) -> bool {
            unimplemented!()
        }
        pub fn revocations(&self) -> impl Iterator<Item = &str> {
            std::iter::empty()
        }
    }
}
