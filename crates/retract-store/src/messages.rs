//! What a peer asks of its store, and what it hears back. Changes, snapshots and summaries are opaque bytes.

use std::collections::BTreeMap;

use retract_text::Head;

use crate::Appends;
use crate::MemoName;

/// The 16 bytes that name a document.
pub type DocKey = [u8; 16];

/// Numbers a caller's appends. Each is at least the one before, and the first after a start is above 0.
pub type Ticket = u64;

/// Requests take effect in the order in which they were submitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Adds changes to their documents' tails. Answered by [`Completion::Durable`].
    Append(Appends),
    /// Notes what the document holds after every earlier append, so that the next start need not load it.
    /// Costs one small record, and has no answer.
    Summarize { doc: DocKey, summary: Vec<u8> },
    /// Reads a document with every earlier append. Answered by [`Completion::Loaded`], also for an unknown one.
    Load { doc: DocKey },
    /// Reads a document only to check its checksums. Answered by [`Completion::SnapshotWanted`] if one fails.
    Check { doc: DocKey },
    /// Replaces the document's snapshot, and its appends up to `through`, with `bytes`. That includes all that the
    /// document held at start-up, and clears any damage. `summary` describes `bytes`. Later appends stay as the tail.
    /// Answered by [`Completion::SnapshotStored`], unless the document is dropped first, or an earlier request for it
    /// named a later ticket. An empty summary counts as none.
    Snapshot { doc: DocKey, through: Ticket, bytes: Vec<u8>, summary: Vec<u8> },
    /// Lets this many documents or more share a file, which releases up to 0.6.0 cannot read. Has no answer.
    AllowPacks { least: usize },
    /// Answers [`Completion::PackWanted`] with those of its documents for which no snapshot is being made. A later
    /// [`Request::Snapshot`] must replace all the appends that they have now.
    Pack { docs: Vec<DocKey> },
    /// Keeps the files that hold the document now, under second names that the store never removes. For bytes that
    /// could not be read or applied, before a snapshot or a drop replaces them. Has no answer.
    SetAside { doc: DocKey },
    /// Copies what the documents hold now to one file that outlasts their drops, and that only backups read. `id` tells it from
    /// the day's other files. Answered by [`Completion::Kept`].
    Keep { docs: Vec<DocKey>, id: [u8; 16], day: u64 },
    /// Removes the copies that were kept on earlier days. Has no answer.
    Expire { before_day: u64 },
    /// Forgets a document. Has no answer: a crash can bring the document back until a later ticket is durable.
    Drop { doc: DocKey },
    /// Replaces a small named value, such as the roster. Names use `a-z`, `0-9` and `-`.
    /// Answered by [`Completion::BlobStored`].
    PutBlob { name: String, bytes: Vec<u8> },
    /// Replaces a short-lived value in the log, which costs no more than an append. Empty `bytes` erase it. Backups leave it
    /// out. Answered by [`Completion::Durable`].
    PutMemo { name: MemoName, bytes: Vec<u8>, ticket: Ticket },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Completion {
    /// Every append with a ticket up to this one survives a power loss.
    Durable {
        through: Ticket,
    },
    Loaded {
        doc: DocKey,
        stored: Stored,
    },
    /// The snapshot survives a power loss, and later loads return it.
    SnapshotStored {
        doc: DocKey,
        through: Ticket,
    },
    BlobStored {
        name: String,
    },
    /// Those copies survive a power loss.
    Kept {
        docs: Vec<DocKey>,
    },
    /// The document is damaged, or its tail keeps an old log segment from going. Send a [`Request::Snapshot`] or a
    /// [`Request::Drop`] soon. Few are outstanding at a time, and an ignored one is repeated as the log grows.
    SnapshotWanted {
        doc: DocKey,
    },
    /// Their tails keep an old log segment from going. The store can move those itself if their summaries are current, and
    /// waits for one [`Request::Pack`].
    PackWanted {
        docs: Vec<DocKey>,
    },
    /// A file cannot be opened or named, for want of permission or descriptors. Loads, snapshots and blobs wait, and
    /// nothing is lost. Ended by [`Completion::Unblocked`] or [`Completion::Failed`].
    Blocked {
        reason: String,
    },
    Unblocked,
    /// A write or an fsync failed, or the disk is full. Until it is opened again the store confirms nothing more and
    /// ignores writes. It still answers loads, with what was durable.
    Failed {
        reason: String,
    },
}

/// What the disk holds of one document. All of it is durable and has passed its checksum.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stored {
    pub snapshot: Option<Vec<u8>>,
    /// The changes appended after the snapshot, in order.
    pub changes: Vec<Vec<u8>>,
    /// Something is missing, so some changes may lack their parents. Fetch the rest from a replica, then send a
    /// [`Request::Snapshot`].
    pub damaged: bool,
    /// How many of the missing appends came after the newest summary, so that nothing says what they held. A missing
    /// snapshot without a summary counts as one.
    pub missing: u64,
    /// How many of those are appends that `lost` does not name, so that only a count of operations can tell if they are back.
    pub unnamed: u32,
    /// The newest changes of each of those appends, where those are known, and the newest of a missing snapshot that a restore made.
    pub lost: Box<[Head]>,
    /// The disk refused to read some of it, and those bytes may be whole.
    pub unreadable: bool,
}

/// What a start found, without reading any snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// In key order.
    pub docs: Vec<Listed>,
    /// A damaged blob is left out, set aside, and named in `damage`.
    pub blobs: BTreeMap<String, Vec<u8>>,
    /// The values of [`Request::PutMemo`] that are not erased.
    pub memos: Vec<Vec<u8>>,
    /// Bytes of an unfinished write that were cut from the end of the log.
    pub torn_bytes: u64,
    /// Other damage, in words for the operator.
    pub damage: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub doc: DocKey,
    /// The newest summary, from [`Request::Summarize`] or [`Request::Snapshot`].
    pub summary: Option<Vec<u8>>,
    /// The summary describes exactly what is stored. If not, load the document to learn what it holds.
    pub summary_is_current: bool,
    /// As [`Stored::damaged`]. Damage inside a snapshot shows only when it is loaded.
    pub damaged: bool,
}
