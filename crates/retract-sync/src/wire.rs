//! What peers say to each other. A frame is a [`Header`], whose layout no level changes, and any number of messages.
//!
//! Each message follows its length. So a reader skips a kind that it does not know, and fields added at a message's end.

use std::sync::Arc;

use retract_text::{Change, Head, KeyName, Version};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use crate::agreement::{KeyMessage, List};
use crate::fitness::Shape;
use crate::holders::Rest;
use crate::knowledge::{Lack, Notices, Readers, Unmet};
use crate::placement::Epoch;
use crate::provenance::{Evidence, Saved, Seal};
use crate::survey::{Offer, Wanted};
use crate::{Channel, ClusterId, DocId, Doubt, Filing, Level, Life, Member, Names, PeerId, Query, Scope, Status};

/// A reading of the asker's logical clock. An answer echoes it, which shows what the answer came after.
pub(crate) type Stamp = u64;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    Doc(DocId, #[serde(borrow)] DocMessage<'a>),
    Beat(Beat),
    /// Bulk is arriving, and `expected` is the frame after the last whole one.
    BulkReceipt {
        expected: u32,
    },
    /// "Our digests differ; these are the parts of mine."
    Compare {
        stamp: Stamp,
        sent_ms: u64,
        buckets: Vec<u64>,
    },
    Listing(Listed),
    /// "Our rosters differ; these are the parts of mine."
    AskRoster {
        buckets: Vec<u64>,
        revocations: u64,
    },
    /// `whole_of` marks the answer to `AskRoster`, after which the asker knows all that the sender does. It is the
    /// number of entries that the sender has.
    Roster {
        members: Vec<Arc<Member>>,
        revoked: Vec<String>,
        whole_of: Option<usize>,
    },
    Survey {
        id: u64,
        question: Question,
    },
    Report {
        id: u64,
        /// For a list: how many the sender has passed back before. This one leaves out what those had.
        number: Option<u32>,
        report: Box<Report>,
    },
    /// "These are the digest and the size of my set of revocations." Answered by `Revocations`.
    AskRevocations {
        stamp: Stamp,
        digest: u64,
        count: u64,
    },
    /// The sender's whole set, or nothing if the asker's is the same.
    Revocations {
        stamp: Stamp,
        revoked: Vec<String>,
    },
    /// "Which of all that I have told you of is not on your disk?" Answered by `Receipt`, if on the same ring.
    RollCall {
        stamp: Stamp,
        epoch: Epoch,
    },
    Receipt {
        stamp: Stamp,
        lacking: Vec<(DocId, Lack)>,
    },
    Visitors(Visitors),
    /// The sender's two clocks. Answered by `Time`.
    AskTime {
        asked_ms: u64,
        unix_ms: u64,
    },
    /// A server's wall clock, and the least and the most that it takes the cluster's time to be.
    Time {
        asked_ms: u64,
        unix_ms: u64,
        cluster_ms: [u64; 2],
        /// It has learnt that time, and has not slept or been set forward since.
        is_kept: bool,
    },
    /// Between servers: all the sender's notices of lost edits.
    Alarms(Notices),
    /// Their digest. Answered by `Alarms`, if the receiver's differs.
    CompareAlarms {
        digest: u64,
    },
    /// Follows each `Beat` of a peer that is not [well](Shape::WELL).
    Shape(Shape),
    /// Comes before each `Beat` of a server that has any.
    Unmet(Unmet),
    /// Comes before each `AskRoster` and `AskRevocations` of a server that has a register: the parts of its digest.
    RegisterParts(Vec<u64>),
    /// From level 3 on, in place of `Survey`.
    Ask {
        id: u64,
        question: Question,
        /// Of a list.
        scope: Box<Scope>,
        /// How much longer its asker waits.
        left_ms: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum DocMessage<'a> {
    /// Changes just written at the sender, in order, each added by [`put_change`]. Answered by `Stored`.
    Push {
        stamp: Stamp,
        urgency: Urgency,
        #[serde(borrow)]
        changes: &'a Bytes,
    },
    /// A home has all of a push's changes and their ancestors on disk.
    Stored {
        stamp: Stamp,
        urgency: Urgency,
    },
    /// All that the sender holds. Answered by `Confirmed`, after fetching what is missing.
    Confirm {
        stamp: Stamp,
        version: Version,
        /// From a laptop that has to show a copy which it is refused.
        saved: Option<Box<Saved>>,
    },
    /// A seated holder has that version on disk.
    Confirmed {
        stamp: Stamp,
        epoch: Epoch,
        rest: Rest,
    },
    /// The sender's copy changed lately, and is now this.
    Have(Held),
    /// Asks for all that is not among `known` or their ancestors. Answered by `Slice` or `Absent`, or by `Bulky`
    /// if the sender `takes_snapshot`.
    Pull {
        stamp: Stamp,
        known: Vec<Head>,
        takes_snapshot: bool,
    },
    /// Asks for the next slice, or with `two` for the next two.
    More {
        two: bool,
    },
    Slice(Slice),
    /// The asker seems to lack much of this version. If it does, it should fetch a snapshot with `AskPart`.
    Bulky(Version),
    /// Asks for a snapshot, from `offset` on. A new `stamp` asks for a new snapshot.
    AskPart {
        stamp: Stamp,
        offset: u64,
    },
    Part {
        stamp: Stamp,
        offset: u64,
        total: u64,
        #[serde(borrow)]
        part: &'a Bytes,
    },
    /// The sender has no copy. `homes` digests where it thinks the document lives, and `twin` is one that it
    /// holds which was made with the same key.
    Absent {
        stamp: Stamp,
        homes: u64,
        twin: Option<DocId>,
        /// It has been a holder, and has left.
        has_left: bool,
    },
    /// An editor has opened the document, so edits will follow: load it.
    Warm,
    Presence(#[serde(borrow)] &'a Bytes),
    /// For a laptop: a whole message that carries or confirms changes, and the seals to store before taking it.
    Sealed {
        seals: Vec<Seal>,
        #[serde(borrow)]
        message: &'a Bytes,
    },
    /// For a laptop: its owner may not read the document. It answers a `Pull` or a `Confirm`, or nothing.
    Refused {
        stamp: Stamp,
        /// A seated holder has on disk all that the `Confirm` named as saved.
        has_saved: bool,
    },
    /// Between homes: whether the sender has released the pin of a laptop that is shut out. If not, it is a question.
    BarredPin {
        laptop: PeerId,
        is_released: bool,
    },
    /// A step in agreeing on the change that a key stands for.
    Key(KeyName, Box<KeyMessage>),
    /// Unused. These two keep the numbers of the kinds after them.
    AskAccord,
    Accord(List),
    /// Between servers, ahead of a long answer to a pull.
    Readers(Readers),
    /// Likewise, and after `Refused`.
    Filed(Filing),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Held {
    pub version: Version,
    pub is_whole: bool,
    /// The sender has left, and its copy lacks the change that says so.
    pub has_left: bool,
    /// The sender's copy lists it, and it is no home.
    pub is_leaving: bool,
    /// The other listed holders that are no homes. One that has no copy would not think of fetching it.
    pub former_homes: Vec<PeerId>,
}

/// The answer to `Compare`, whose two times it echoes, for the documents of one stretch of IDs.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub stamp: Stamp,
    pub asked_ms: u64,
    pub vouch: Vouch,
    /// The first stretch has no `after`, and the last no `through`.
    pub after: Option<DocId>,
    pub through: Option<DocId>,
    pub differing: u64,
    /// The sender's shared documents in the buckets that differ, which are the bits of `differing`, and its extras.
    pub docs: Vec<(DocId, Held)>,
}

/// What the sender's silence about any other document is worth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vouch {
    pub epoch: Epoch,
    /// It has nothing more for the receiver on that ring.
    pub is_word: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub stamp: Stamp,
    pub changes: Vec<ByteBuf>,
    /// On the last slice: what the sender held when asked.
    pub end: Option<Version>,
    pub quality: Quality,
    /// As in `Absent`.
    pub homes: u64,
    /// On the last slice from a laptop.
    pub evidence: Option<Box<Evidence>>,
}

impl Slice {
    /// A whole answer without changes.
    pub fn empty(stamp: Stamp, end: Version, quality: Quality, homes: u64) -> Self {
        Self { stamp, changes: Vec::new(), end: Some(end), quality, homes, evidence: None }
    }
}

/// Whether a save waits for the answer to a push.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Urgency {
    Needed,
    /// Two other homes will answer at once.
    Spare,
}

/// What a copy is good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Quality {
    /// Damaged, or still arriving.
    Partial,
    /// As `Held::has_left`.
    Outdated,
    /// Whole, but it may be from an old disk.
    Whole,
    /// It has caught up since its peer started.
    Current,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub roster: u64,
    /// Digests the versions of all documents that the two ends share.
    pub docs: u64,
    /// The sender has a use for this link.
    pub wanted: bool,
    pub disk_failed: bool,
    /// No copy of the sender's is known to lack anything that it once had.
    pub is_undamaged: bool,
    /// Stands for the sender's address.
    pub address: [u8; 3],
    pub vouch: Vouch,
    /// The sender has copies for the receiver that are in no digest.
    pub has_extras: bool,
    /// The sender lacks something that the receiver has had for a while, or cannot tell.
    pub is_behind: bool,
    /// The receiver's entry is on the sender's disk.
    pub has_stored_receiver: bool,
    /// So are the receiver's visitors as of this time.
    pub stored_visitors: Option<Stamp>,
    /// To a laptop: another machine has stored that it is here.
    pub is_visit_stored: bool,
    /// How it stood when such a machine was last heard from.
    pub witnessed: Option<Witnessed>,
    pub sent_ms: u64,
    /// By the receiver's clock, this was sent no earlier.
    pub echo_ms: Option<u64>,
}

/// Another machine keeps a laptop among a server's visitors for at least as long as this describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witnessed {
    life: Life,
    shown: u64,
}

impl Witnessed {
    pub fn of(laptop: &Member) -> Self {
        Self { life: laptop.life, shown: laptop.marks.shown }
    }
}

/// The laptops that may have saved a change with a server alone, at one time of one life.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Visitors {
    pub life: Life,
    pub stamp: Stamp,
    pub laptops: Vec<PeerId>,
    /// A neighbour may have struck some out, so the server has to send its own list again.
    pub is_altered: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub from: PeerId,
    pub unreachable: Vec<PeerId>,
    pub status: Option<Status>,
    /// For a search by author: the laptops that may hold saved work which no server has. Or those that
    /// `WhoVisits` asks for.
    pub awaited: Vec<PeerId>,
    /// For a list or a search: as in a status.
    pub unmet: Vec<PeerId>,
    pub offer: Offer,
    pub epoch: Epoch,
    pub doubt: Option<Doubt>,
    /// It has no document, and has handed none on lately.
    pub is_empty: bool,
    pub authors: Names,
    pub clock_ms: u64,
    /// The sender has a copy of the document that is searched for, or has stored the revocation.
    pub holds: bool,
}

/// What a survey asks of every server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    Client(Query),
    /// Stands for `Query::Documents`.
    List(Wanted),
    WhoHolds(DocId),
    /// The laptops that are stored as this server's visitors. From level 2 on.
    WhoVisits(PeerId),
}

/// The frame does not parse.
pub(crate) struct BadFrame;

pub(crate) struct Header {
    /// The sender's, by which the messages are written.
    pub level: Level,
    pub channel: Channel,
    /// Counts the frames on that channel.
    pub number: u32,
    /// The sender's milliseconds when the frame left. They wrap.
    pub clock: u16,
    /// The last `clock` that it got, plus the time since. So every frame times a round trip.
    pub echo: Option<u16>,
    /// The sender's, once it has joined one.
    pub cluster: Option<ClusterId>,
}

const BULK: u8 = 1;
const HAS_ECHO: u8 = 2;
const HAS_CLUSTER: u8 = 4;

pub(crate) fn begin_frame(out: &mut Vec<u8>, level: Level, channel: Channel, number: u32) {
    out.extend([level.0, if channel == Channel::Bulk { BULK } else { 0 }, 0, 0, 0, 0]);
    out.extend_from_slice(&number.to_le_bytes());
    out.extend([0; 8]);
}

/// Fills in the cluster and the times of a frame that is about to leave.
pub(crate) fn stamp_frame(frame: &mut [u8], cluster: Option<ClusterId>, clock: u16, echo: Option<u16>) {
    if let Some(cluster) = cluster {
        frame[1] |= HAS_CLUSTER;
        frame[10..18].copy_from_slice(&cluster.0.to_le_bytes());
    }
    frame[2..4].copy_from_slice(&clock.to_le_bytes());
    if let Some(echo) = echo {
        frame[1] |= HAS_ECHO;
        frame[4..6].copy_from_slice(&echo.to_le_bytes());
    }
}

/// Takes time in proportion to the message's fields, not its bytes.
pub(crate) fn size(message: &Message) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default()).expect("counting cannot fail")
}

pub(crate) fn put(out: &mut Vec<u8>, message: &Message) {
    postcard::to_io(&(size(message), message), out).expect("a vector takes any length");
}

/// The header, and the messages' bytes.
pub(crate) fn open_frame(frame: &[u8]) -> Result<(Header, &[u8]), BadFrame> {
    let Some((&[level, flags, c0, c1, e0, e1, ref number @ ..], rest)) = frame.split_first_chunk::<10>() else {
        return Err(BadFrame);
    };
    let (cluster, rest) = rest.split_first_chunk().ok_or(BadFrame)?;
    let header = Header {
        level: Level(level),
        cluster: (flags & HAS_CLUSTER != 0).then_some(ClusterId(u64::from_le_bytes(*cluster))),
        channel: if flags & BULK == 0 { Channel::Prompt } else { Channel::Bulk },
        number: u32::from_le_bytes(*number),
        clock: u16::from_le_bytes([c0, c1]),
        echo: (flags & HAS_ECHO != 0).then_some(u16::from_le_bytes([e0, e1])),
    };
    Ok((header, rest))
}

/// The first message, unless it is of an unknown kind, and the bytes after it.
pub(crate) fn take(bytes: &[u8]) -> Result<(Option<Message<'_>>, &[u8]), BadFrame> {
    let (message, rest) = postcard::take_from_bytes::<&Bytes>(bytes).map_err(|_| BadFrame)?;
    match postcard::from_bytes(message) {
        Ok(message) => Ok((Some(message), rest)),
        // This is all that postcard keeps of serde's "unknown variant".
        Err(postcard::Error::SerdeDeCustom) => Ok((None, rest)),
        Err(_) => Err(BadFrame),
    }
}

pub(crate) fn put_change(out: &mut Vec<u8>, change: &[u8]) {
    postcard::to_io(Bytes::new(change), out).expect("a vector takes any length");
}

/// The names of a push's changes.
pub(crate) fn heads_in(mut row: &[u8]) -> Vec<Head> {
    let next = || take_change(row).ok().inspect(|(_, rest)| row = rest).map(|(change, _)| change.id().head());
    std::iter::from_fn(next).collect()
}

/// Those of them that the next does not build on.
pub(crate) fn tips_in(mut row: &[u8]) -> Vec<Head> {
    let mut tips = Vec::new();
    while let Ok((change, rest)) = take_change(row) {
        tips.pop_if(|last| change.label().is_ok_and(|label| label.parents.contains(last)));
        tips.push(change.id().head());
        row = rest;
    }
    tips
}

/// The first change of a push, and the bytes after it.
pub(crate) fn take_change(bytes: &[u8]) -> Result<(Change, &[u8]), BadFrame> {
    let (change, rest) = postcard::take_from_bytes::<&Bytes>(bytes).map_err(|_| BadFrame)?;
    Ok((Change::decode(change).map_err(|_| BadFrame)?, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_kinds_and_added_fields_are_skipped_but_a_short_message_is_not() {
        let mut known = Vec::new();
        put(&mut known, &Message::BulkReceipt { expected: 7 });
        let longer = [&[known[0] + 2], &known[1..], &[9, 9]].concat();
        let bytes = [&[3, 120, 1, 2], &longer[..], &known].concat();
        let Ok((None, rest)) = take(&bytes) else { panic!("kind 120 is not skipped") };
        assert!(matches!(take(rest), Ok((Some(Message::BulkReceipt { expected: 7 }), rest)) if rest == known));
        assert!(take(&known[..known.len() - 1]).is_err() && take(&[1, known[1]]).is_err());
    }
}
