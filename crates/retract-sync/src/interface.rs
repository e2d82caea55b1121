//! What a caller asks of a node, and what the node asks of its caller.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{AuthorKind, ChangeId, Key, Patches, RunId, Selection, Signature, Step, Unit, Version};
use serde::{Deserialize, Serialize};

use crate::attribute::{ACCESS, MATTER, REPLICAS, TITLE};
use crate::{AuthorWork, DocId, Filing, Job, MatterId, Names, PeerId, Principal};

/// Something for the caller to do.
pub enum Action {
    /// Try once to connect, then call `handle_link_up` or `handle_dial_failed` with this address.
    Dial { address: String },
    /// One frame for the far end's `handle_message`. It may be lost.
    Send { peer: PeerId, channel: Channel, bytes: Vec<u8> },
    /// Drop the link. The node has already forgotten it.
    Close { peer: PeerId },
    /// Pass these to the store in order, and its completions to `handle_disk`.
    Disk(retract_store::Request),
    /// Run this off the event loop, and give the result to `handle_job`.
    Work(Job),
    /// Call `handle_resume` once others have had the event loop.
    Resume,
    /// A request has ended. Each ticket ends exactly once.
    Done { ticket: Ticket, result: Result<Outcome, Error> },
    /// A watched document applied a change, from here or elsewhere. These come in the order of application.
    Changed(Changed),
    /// A watched document's access list changed, or this peer stopped being its replica. Check each watcher again.
    Moved { doc: DocId },
    /// A watched document may not go on from what its watchers have seen. Send them away, to start afresh.
    Reloaded { doc: DocId },
    /// [`Node::is_sick`](crate::Node::is_sick) has changed, or has held for a while. Tell the watchers.
    Sickness,
    /// Another replica of a watched document called `broadcast`.
    Presence { doc: DocId, from: PeerId, bytes: Vec<u8> },
    /// A laptop is fetching a document, by the credential with this ID.
    Fetched { doc: DocId, owner: String, credential: String },
    /// The set of revoked credentials grew, or the register changed.
    Revoked,
}

/// A link has two ways to the far end. A frame on one must not wait for frames on the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    Prompt,
    Bulk,
}

#[derive(Clone, Debug)]
pub struct Changed {
    pub doc: DocId,
    pub id: ChangeId,
    pub patches: Patches,
    /// All that this replica holds after the change.
    pub version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Something to wait for. Each form that names a document opens it first.
#[derive(Clone, Debug)]
pub enum Need {
    /// The document is in memory and has caught up since this peer's start, so `read` and `write` work.
    /// With `stale`, a copy on this disk is enough, though a server waits for the holders in reach. Ends in `Ready`.
    Open { doc: DocId, stale: bool },
    /// This peer holds the version (a `ChangeId` converts into one). Ends in `Ready` or `MissingChanges`.
    Version { doc: DocId, version: Version },
    /// This peer holds the start of a run, a revert or an undo. Ends in `Ready`, `UnknownRun` or `MissingChanges`.
    Run { doc: DocId, run: RunId },
    /// This peer has what every reachable replica had when asked. Ends in `Ready`.
    CaughtUp { doc: DocId },
    /// This peer has all of a run that any replica had when asked. Ends in `Ready`, or in `MissingChanges` with the
    /// replicas that have not answered.
    WholeRun { doc: DocId, run: RunId },
    /// A change that this peer holds is saved. Ends in `Saved`; with `false` if the wait ran out, and then only
    /// once the change is durable here.
    Saved { doc: DocId, change: ChangeId },
    /// This peer has all that a run's passages are worked out from: its end, and every saved edit of it. Ends in `Ready`,
    /// `UnknownRun` or `MissingChanges`.
    Passages { doc: DocId, run: RunId },
    /// This peer holds all that a revert and its choices name. Ends in `Selected`, for a dry run or [`crate::Node::revert`].
    Select { doc: DocId, target: RevertScope, choices: retract_text::Choices },
    /// Works on any peer, which hands the document to its homes. With a key, `doc` is `DocId::with_content`;
    /// without, `Node::new_doc_id`. Ends in `Written`, `Repeated` or `KeyTaken`.
    Create { doc: DocId, content: NewDocument, writer: Writer, key: Option<Key> },
    /// The key has its change here: that of `plan`, or of an earlier try's plan. `plan` may be empty if [`crate::Node::has_plan`].
    /// Ends in `Written`, `KeyReused`, `CutOff` or `Undecided`. Unlike any other, it may take effect after it has failed.
    Agree { doc: DocId, key: Key, plan: Vec<retract_text::Change>, which: Try },
    /// On a laptop: keep a copy of the document, or stop. Ends in `Written`.
    Pin { doc: DocId, pinned: bool },
    /// Asks every peer in the cluster. Ends in `Surveyed`, with what has arrived if the wait runs out.
    Survey(Query),
}

/// What a caller knows of the other tries of its keyed write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Try {
    /// Nothing. If there was one after all, that costs only time.
    First,
    /// Another peer may have had one. No plan is stored unless a quorum has answered.
    Again,
    /// No other peer has had one, or ever will.
    Alone,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Ready,
    Saved(bool),
    Selected(Selection),
    /// The change to wait on with `Need::Saved`. A revert's name is its `run`.
    Written(ChangeId),
    /// The same, where an earlier try had created the document.
    Repeated(ChangeId),
    /// Nothing was created, because this other document was made with the key.
    KeyTaken(DocId),
    Surveyed(Box<Survey>),
}

/// Whom a request is for. Where requests wait in line, their owners take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner(pub u64);

impl Owner {
    /// Of the peer's own work.
    pub const PEER: Self = Self(0);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Writer {
    pub author: String,
    pub kind: AuthorKind,
    pub token: Option<retract_text::TokenId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NewDocument {
    pub title: String,
    pub text: String,
    pub replicas: u8,
    /// Empty: open to the firm.
    pub access: Vec<String>,
    /// Several only for the copy of a document whose filings have raced.
    pub matters: Vec<MatterId>,
    /// For a document from a file: its first change, made by [`Self::begin`], and those that come in with that. `text` then
    /// only has to tell the file from others. Their runs are closed here.
    pub changes: std::sync::Arc<[retract_text::Change]>,
}

impl NewDocument {
    /// Lets `create` have the signature and the attributes of the first change. Nothing in those depends on when or where
    /// it is made. The run's end records the time.
    pub fn begin<T>(&self, doc: DocId, writer: &Writer, create: impl FnOnce(&Signature, &[(&str, &str)]) -> T) -> T {
        let signature = Signature {
            author: writer.author.clone(),
            kind: writer.kind,
            label: "Import".to_owned(),
            origin: String::new(),
            time_ms: 0,
            nonce: doc.scrambled(),
            automatic: false,
            token: None,
        };
        let (replicas, access) = (self.replicas.to_string(), self.access.join("\n"));
        let filing = (!self.matters.is_empty()).then(|| Filing::default().value_for(&self.matters));
        let mut attributes = vec![(ACCESS, &*access), (REPLICAS, &replicas), (TITLE, &self.title)];
        attributes.splice(1..1, filing.as_deref().map(|value| (MATTER, value)));
        create(&signature, &attributes)
    }
}

/// A revert's selection, as a client names it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RevertScope {
    /// The whole run. Unless this peer holds its end, it first asks the peer that is writing it.
    Run(RunId),
    /// The whole run, once this peer holds that change of it.
    Through(RunId, ChangeId),
    /// The whole run, now, with the edits that this peer has not seen.
    IncludeUnseen(RunId),
    Span {
        first: ChangeId,
        last: ChangeId,
    },
    Passages {
        run: RunId,
        ids: Vec<String>,
    },
    /// The author's runs, and their reverts of other people's.
    Author(AuthorWork),
}

/// A client's edit. Without a run, it goes into the writer's automatic one.
#[derive(Clone, Copy, Debug)]
pub struct EditRequest<'a> {
    pub run: Option<RunId>,
    pub base: Option<&'a Version>,
    pub steps: &'a [Step<'a>],
    pub unit: Unit,
    pub key: Option<Key>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("no such document")]
    NoSuchDocument,
    #[error("this peer is still catching up, and cannot reach a replica that would know")]
    CatchingUp,
    /// With `has_plan`, this peer has sent one out. It writes that when the holders are back, or when told to go on alone.
    #[error("this peer cannot reach enough of the document's holders to make sure that this key takes effect once")]
    CutOff { has_plan: bool },
    #[error(
        "the document's holders stopped answering, and the write may or may not take effect; send it again with its key"
    )]
    Undecided,
    /// Wait for `Need::Open`, then try again.
    #[error("the document is not in memory")]
    NotOpen,
    #[error("{0}")]
    MissingChanges(String),
    #[error("run {0} belongs to another author")]
    NotYourRun(RunId),
    #[error("the author began no run in that time")]
    NothingSelected,
    #[error("this peer cannot use its disk: {0}")]
    DiskFailed(String),
    #[error("this peer is overloaded: {0}")]
    Busy(&'static str),
    #[error("the servers have more lists, searches and status calls to answer than they can; try again")]
    TooManyQuestions,
    /// The request makes no sense here, such as pinning on a server.
    #[error("{0}")]
    Refused(&'static str),
    #[error("this peer has a fault in its handling of this request; its log says where")]
    Panicked,
    #[error(transparent)]
    Text(#[from] retract_text::Error),
}

/// Where a request for a document should go.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// This peer is a replica. If it is not, it can still answer by fetching a copy, which is the last resort.
    pub local: bool,
    /// Other peers that can answer, best first.
    pub peers: Vec<PeerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holder {
    pub peer: PeerId,
    pub pinned: bool,
    /// This peer itself, a pin that it has heard from lately, or a server whose changes it has up to 2 s ago.
    pub in_touch: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Status,
    Documents(Filter),
    /// The known authors whose names [fold](crate::fold_name) as one of these does.
    Authors(Vec<String>),
    /// The author of the token with this ID, if it has been used.
    Bearer(String),
    /// Who has this revocation on disk.
    Revocation(String),
    /// Has each server end its alarm over changes of this document that are lost. The holders are those that had one.
    AcceptLoss(DocId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    /// Only what this author may read. `None`: everything.
    pub reader: Option<String>,
    /// Only titles that contain each of these words, ignoring case.
    pub title: String,
    /// Only IDs that print with this prefix.
    pub id_prefix: String,
    /// Only documents in which this author began a run at or after this time.
    pub author: Option<(String, u64)>,
    /// Results come by `(rank_ms, id)`, greatest first. Only those below this one, for the next page.
    pub before: Option<(u64, DocId)>,
    /// When the first page was read. Later changes do not count in `rank_ms`.
    pub as_of_ms: Option<u64>,
    /// Random, and the same on all pages of one list.
    pub list: u64,
    /// The [bits](Filter::bit_of) of the servers that were silent on an earlier page.
    pub missed: u64,
    /// Takes every `rank_ms` for 0, so that no change at all moves a document.
    pub by_id: bool,
    /// Only these.
    pub only: Option<BTreeSet<DocId>>,
    /// No more than [`crate::SURVEY_PAGE`] are given.
    pub limit: u32,
    /// Sent apart, since the first level has none.
    #[serde(skip)]
    pub scope: Box<Scope>,
}

/// What a filter says of matters and the trash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// In place of `reader`: only what this caller may read.
    pub caller: Option<Principal>,
    pub matter: Option<MatterId>,
    /// `None`: in the trash or not.
    pub trashed: Option<bool>,
    /// Where the server that took the request knows the caller to be shut out. The node fills it in.
    pub closed: BTreeSet<MatterId>,
}

/// What a survey says of a document. Unlike a summary, it does not grow with the document's authors and readers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub title: String,
    pub changed_ms: u64,
    /// Its place in the list: `changed_ms`, as far as the filter lets that count.
    pub rank_ms: u64,
    /// When the copy got the change of `changed_ms`, by its peer's clock.
    pub learnt_ms: u64,
    /// By its own list, or by a matter.
    pub restricted: bool,
    /// When the filter's `author` last began a run or a revert.
    pub author_ms: u64,
    /// With an `author`: all that the copies held.
    pub seen: Version,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survey {
    /// For `Query::Status`, in peer order.
    pub statuses: Vec<Status>,
    /// For `Query::Documents`: each once, last changed first.
    pub documents: Vec<(DocId, Listing)>,
    /// The page is short although the list goes on, with this for `Filter::before`.
    pub resume: Option<(u64, DocId)>,
    /// For `Query::Authors` and `Query::Bearer`.
    pub authors: Names,
    /// For `Query::Revocation`.
    pub holders: Vec<PeerId>,
    /// The median of the answering peers' clocks, which a minority of wrong ones cannot move.
    pub clock_ms: u64,
    /// The lowest reading among them. Each was taken after the survey began.
    pub slowest_clock_ms: u64,
    /// The servers that did not answer, those of `doubts`, and for a search by author any laptop that
    /// [is awaited](Status::awaited). Without any, nothing that was saved is left out.
    pub silent: Vec<PeerId>,
    pub doubts: BTreeMap<PeerId, Doubt>,
    /// The `silent` may hold the only copy of something that was saved.
    pub may_hide: bool,
    /// The servers that have not met one of the `silent` since their restart. If their disk was put back, that may have their work alone.
    pub forgetful: Vec<PeerId>,
}

/// Why a server's answer about documents may leave some out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// It has no roster yet.
    Joining,
    /// It knows no other machine, and its disk may be from before they joined. Or it founded the cluster, and an address that it
    /// was told to join has never answered. Or a server that has restored backups has fallen silent.
    Alone,
    /// After a crash or a restore, it has yet to learn what its disk holds.
    ReadingDisk,
    CountingCopies,
    /// It may know of servers that were not asked.
    OtherRoster,
    DiskFailed,
    /// What a list asks for may be among the changes that it has lost, or those that wait for them.
    LostChanges,
}

/// One peer's answer to "is everything safe?".
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub peer: PeerId,
    pub ready: bool,
    pub disk_failure: Option<String>,
    pub ailment: Option<crate::Ailment>,
    pub documents: u64,
    /// Documents for which this peer is the first reachable home, so that the counts of all peers add up.
    pub first_home_of: u64,
    pub loaded: u64,
    pub memory_bytes: u64,
    /// Changes written here that no second machine has confirmed, and the age of the oldest.
    pub unsaved_changes: u64,
    pub oldest_unsaved_ms: u64,
    /// The few documents whose changes have waited longest, and for how long.
    pub unsaved_examples: Vec<(DocId, u64)>,
    /// Documents on which this peer knows that it is behind, and for how long it has been.
    pub behind: u64,
    pub lag_ms: u64,
    /// Documents that fewer homes than they should have are known to hold in full. Only the first such home counts
    /// each, so that the counts of all peers add up.
    pub short_of_copies: u64,
    /// All that this peer finds short, whoever counts them, and some of them with how many copies they have.
    pub seen_short: u64,
    pub short_examples: Vec<(DocId, u8)>,
    /// Copies that this peer keeps only until their homes have them.
    pub handing_off: u64,
    /// Documents with a damaged copy here or an alarm of lost edits, and some of those with that alarm.
    pub damaged: u64,
    pub lost: Vec<DocId>,
    /// Copies that a later release has written to, and some of them.
    pub unreadable: u64,
    pub unreadable_examples: Vec<DocId>,
    pub links: u64,
    /// Neighbours that it cannot reach.
    pub unreachable: Vec<PeerId>,
    /// Linked processes that have stepped aside for another of the same identity.
    pub twins: Vec<PeerId>,
    /// Servers of another cluster that it has refused lately.
    pub outsiders: Vec<crate::Profile>,
    /// Laptops with pins here that may have saved changes with a server which has since lost data or restarted.
    pub awaited: Vec<PeerId>,
    /// Servers that it has not caught up with since a start, which may have been on a disk that was put back.
    pub unmet: Vec<PeerId>,
    /// The documents in which a linked laptop has changes whose author this peer cannot believe.
    pub refused: Vec<(PeerId, DocId)>,
    /// Copies may be on their way here, so its counts may rise.
    pub is_filling: bool,
    /// Documents that it cannot leave, since a keyed write there waits for holders that are out of reach.
    pub stuck_plans: u64,
    /// A power cut could make it forget that it is known, or that it has seen an order to give a member up through.
    /// Or its entry has yet to say that it has handed on what it restored.
    pub has_unstored_marks: bool,
}

/// Totals since the start, for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub changes_written: u64,
    pub changes_received: u64,
    /// Those of both that are reverts, undos or settlements.
    pub reverts_applied: u64,
    pub frames_sent: u64,
    pub bytes_sent: u64,
    pub bad_frames: u64,
    pub pulls: u64,
    pub loads: u64,
    pub evictions: u64,
    pub snapshots: u64,
    pub handoffs: u64,
    /// Edits that were planned without copying their document.
    pub spares_reused: u64,
    /// Documents received as a snapshot.
    pub transfers: u64,
    /// Questions to all servers that came, tries to answer one, and answers that were taken or passed on.
    pub survey_steps: u64,
}
