//! The one canonical encoding of a change.
//!
//! The same bytes of a change are hashed, logged and sent between peers. Each change has exactly one encoding: the
//! decoder refuses padded numbers, unsorted parents, empty lists, unknown flags and trailing bytes.
//!
//! Numbers are unsigned LEB128. A string is its length in bytes and its UTF-8. A run's name is 8 bytes, big-endian.
//!
//! # Names
//!
//! | Name | Is | As text |
//! | --- | --- | --- |
//! | Change | The BLAKE3 hash of its bytes, with its run and the number of its last operation as a locator | `HASH-RUN-SEQ` |
//! | Run, revert | The first 8 bytes of the hash of the change that opened it | 16 hex digits |
//! | Version | Its newest changes, each as 8 bytes of hash, run and number | `v` and base64url |
//!
//! Every change belongs to a run. A run's first change holds its author, label and time, and each later one holds the
//! hash of the one before, so every name commits to its author. A revert, an undo, a settlement or a write of
//! attributes is a run of one change.
//!
//! # A change
//!
//! New runs are in format 2. All changes of a run have the format of its first. A run of format 1 is read, reverted and
//! closed, and takes no new edits.
//!
//! | Field | Present | Content |
//! | --- | --- | --- |
//! | Flags | Always | The format in the high four bits. Then 1: opens a run, 2: has fields, 4: the previous change is a parent, 8: has other parents. |
//! | Opening | If it opens a run | A byte with the role (bits 0-2: import, edits, revert, undo, attributes, settlement), the author's kind (bits 3-4: person, agent, admin), "automatic" (bit 5) and "has a token" (bit 6). For an undo, the run that it undoes. Author, label, origin peer, time in milliseconds, nonce, any token as the 8 bytes of its ID and its date, and the number of the edit rules. From rules 6 on, a Word paragraph that the run moves counts in its new list, unless 64 is added to that number, as it is at format level 1. |
//! | Previous change | Otherwise | Run, number, hash |
//! | Parents | Flag 8 | A count, then run, number and hash of each, sorted |
//! | Fields | Flag 2 | A count, then each as `tag << 1 \| shows`, a length and its bytes, in the order of the tags. Tag 0 is the key: 12 bytes that digest the author and the key, and 4 that digest the request. An import's tags 1 and 2, both with `shows`, are its Word file and the source map that `crates/retract-word/src/map.rs` defines. An edit's tag 3 names the characters whose format its new ones take, as in `crates/retract-text/src/models.rs`. Its tag 4 has its notes, each as the number of its first operation, that after its last, and its text. |
//! | Operations | Always | At least one, up to the end |
//!
//! The opening of a run of edits has no parents, so a first edit may be based on a version older than its run. A
//! keystroke takes about 48 bytes.
//!
//! An operation starts with flags (1: text, 2: left origin, 4: right origin, 8: replaces, 16: more typing at its end
//! cannot change a claim, 32: effects), followed by those fields. Text with a right origin is its left child in Fugue's
//! tree, and otherwise the right child of its left origin. Siblings sort by their lean, then "replaces" first, then by
//! run and character number, and in a run that forked by their text and their fork.
//!
//! Effects are a count, and then each as `tag << 1 | shows`, a length and its bytes. `shows` says that the text cannot
//! be worked out without it.
//!
//! | Tag | Effect | Content | Shows |
//! | --- | --- | --- | --- |
//! | 0, 1, 3 | Delete, cover, keep | A span of characters | Yes |
//! | 2 | Inherit | An operation, all of whose covers this one shares | Yes |
//! | 4 | Excuse | An operation that may not hide the characters just kept | Yes |
//! | 5 | Level of a run | The run, and the level. Odd is taken back. | Yes |
//! | 6, 9 | Level of edits, and of edits withdrawn by their author | A count, spans of operations in one run, and the level | Yes |
//! | 7 | Attribute | A name and a value | No |
//! | 8 | Close | The time in milliseconds | No |
//! | 10 | Release | An operation, which is withdrawn while this one is in effect | Yes |
//! | 11 | Needs | An operation, without which this one is not in effect. In a reviewer's run, only on one that ends or spares no other. | Yes |
//! | 12 | Judges | The opening of the run whose replacement this claim is about. After a paste that is too short to move, the cut that it named. In the revert of an author, that of a run of which it found a part taken back. In the companions with which release ff5ea87e took back an author it named other steps, and is no longer read. | No |
//! | 13 | Span end | An operation at one end of the span that a revert selected | No |
//! | 14, 15, 16 | Destination, opens, closes | A marker. A move lists its destination, and then each part's two ends. | Yes |
//! | 17 | Withdraw | A target, which is withdrawn while this operation is in effect | Yes |
//! | 18 | Restates | The same, and also while this operation is taken back | Yes |
//! | 19 | While | A target. This operation is in effect only while its level is odd. | Yes |
//! | 20, 21 | The choices `keep` and `original` | A target | Yes |
//! | 22 | Lean | A number by which the text sorts among its siblings | Yes |
//! | 23 | Soft | Bit 1: the text's first character is a soft space. Bit 2: its last is. | Yes |
//! | 24 | Marker | Zero. The text is one marker, which never shows. | Yes |
//! | 25 | Aside | The rules added this to the edit before it: 0 upkeep, or a claim on 1 a value, 2 a replacement, 3 a soft space, 4 a supplied sentence | No |
//! | 26 | Adjusted | Zero. The change left another text than its request spelt out. | No |
//! | 27 | Next line | Zero. This is the next line of the same splice. | No |
//! | 28 | Unless | An edit. This operation is withdrawn in every version that holds a veto of it. | Yes |
//! | 29 | Vetoes | An edit. The veto counts whatever the standing of this operation is. | Yes |
//! | 30 | Outgrown | A claim that has lost its reason, but that the page relies on. A later change releases it. | No |
//! | 31 | Settles | A place's name, and what was done there | No |
//!
//! A run numbers its characters and its operations from zero. A reference is `number << 2 | other run << 1 | ranked`,
//! then the run unless it is the change's own, then the rank unless it is zero. A span is a reference to its last
//! member and a length. A target is a count and spans of operations in one run, or zero and a whole run.
//!
//! Attributes under `handover/` say that a run goes on with another token or after a readmission, and those under
//! `lapse/` which of its edits outlasted their access. `crates/retract-text/src/stints.rs` has their form. One under
//! `called-off/` has servers undo any revert of that sweep which still turns up.
//!
//! ## Room to grow
//!
//! | A peer meets | It |
//! | --- | --- |
//! | An unknown field or effect without `shows` | Applies the rest, and stores and passes on the change byte for byte |
//! | One with `shows`, an unknown role or kind of author, or a later format | Answers `NeedsUpgrade` and changes nothing |
//!
//! ## Resends
//!
//! An edit that is sent again is recognised without planning it, so it shows once whatever rules planned its first
//! copy.
//!
//! | The first copy | Is known by |
//! | --- | --- |
//! | Has its writer's key | That key |
//! | Starts with an operation that is just its one splice | The change before it, its parents, and that operation |
//! | Any other in format 2 | A fingerprint of the request, in the key's place |
//! | Any other in format 1 | The change before it, its parents, and the text that it led to |
//!
//! A peer plans nothing in a run whose opening names other rules than its own. It answers a new edit there with
//! `run_closed`, once it has heard from every home and from the writer's laptops. Until then it answers `unavailable`,
//! and names who is silent.
//!
//! ## Format 1
//!
//! It has no settlements, no number of the rules, and one operation in an opening. Flag 2 means that the key's 16 bytes
//! follow. An effect is one byte of tag, from 0 to 9, and its content with no length. An operation's flag 16 means that
//! it continues a burst of keys, and siblings from one run do not sort by their text.
//!
//! ## Forks
//!
//! Two changes may follow the same one, for example when an agent sends two edits with one base. Both count. Several of
//! a change's ancestors can then have one number, and the rank says which is meant: the one on the change's own path
//! comes first, and the others follow by the hashes of the changes at which their paths part.

mod attachment;
mod label;
mod opening;
mod operation;

pub(crate) use attachment::{attachment_in, models_in, notes_in};
pub use label::Label;
pub(crate) use opening::{Opening, Role};
pub(crate) use operation::{Ref, RefSpan, WireEffect, WireOp, WireTarget};

use crate::codec::{Bytes, Reader, Sink};
use crate::ids::tag_of;
use crate::{ChangeId, Error, Hash, Key, RunId};

/// The format of new runs. Format 1 is still read, and written to close its runs.
pub(crate) const FORMAT: u8 = 2;

const OPENS: u8 = 1;
/// In format 1, the key is the only field.
const HAS_FIELDS: u8 = 2;
const PREV_IS_PARENT: u8 = 4;
const HAS_PARENTS: u8 = 8;

/// A field starts with its number, above a bit that says whether a reader has to understand it.
const KEY_FIELD: u32 = 0;

const NOT_CANONICAL: Error = Error::Malformed("a change is not in its canonical encoding");

/// One change in its canonical encoding. The same bytes go to the log and to other peers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub(crate) id: ChangeId,
    pub(crate) bytes: Bytes,
}

impl Change {
    /// Checks the encoding and works out the name from the bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let mut reader = Reader::new(bytes);
        let header = Header::read(&mut reader)?;
        let place = header.place.first();
        header.read_rest(&mut reader, |_| Ok(()))?;
        let mut count = 0u32;
        while !reader.is_empty() {
            WireOp::read(&mut reader, header.format(), place.map(|(run, _)| run))?;
            count = count.saturating_add(1);
        }
        match place {
            None if count == 1 || (count > 0 && header.format() > 1) => {}
            Some((_, seq)) if count > 0 && seq.checked_add(count).is_some_and(|end| end < u32::MAX) => {}
            _ => return Err(Error::Malformed("a change holds the wrong number of operations")),
        }
        Ok(Self { id: Self::name(bytes, place, count), bytes: Bytes::from_slice(bytes) })
    }

    /// Names well-formed bytes that hold `count` operations from `place` on, or that open a run.
    #[inline(always)]
    pub(crate) fn name(bytes: &[u8], place: Option<(RunId, u32)>, count: u32) -> ChangeId {
        let hash: Hash = blake3::hash(bytes).into();
        let (run, seq) = place.unwrap_or((RunId(tag_of(&hash)), 0));
        ChangeId { run, seq: seq + count - 1, hash }
    }

    pub(crate) fn seal(bytes: Bytes, place: Option<(RunId, u32)>, count: u32) -> Self {
        Self { id: Self::name(&bytes, place, count), bytes }
    }

    #[inline]
    pub fn id(&self) -> ChangeId {
        self.id
    }

    /// How many operations a replica gains by it.
    pub fn operations(&self) -> u64 {
        let header = Header::read(&mut Reader::new(&self.bytes)).expect("a change is well formed");
        u64::from(self.id.seq - header.place.first().map_or(0, |(_, seq)| seq)) + 1
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) enum Place {
    Opens(Box<Opening>),
    /// `prev` is the change before this one in its run. It is an ancestor, and a parent only if nothing lies between.
    Follows {
        prev: ChangeId,
        is_parent: bool,
    },
}

impl Place {
    /// The run and the place of the first operation, unless the change opens a run.
    #[inline(always)]
    pub fn first(&self) -> Option<(RunId, u32)> {
        match self {
            Self::Opens(_) => None,
            Self::Follows { prev, .. } => Some((prev.run, prev.seq.saturating_add(1))),
        }
    }

    /// `parents` are sorted, and without `prev`.
    #[inline(always)]
    pub fn write_header(&self, format: u8, parents: &[ChangeId], key: Option<Key>, out: &mut Bytes) {
        let flags = format << 4 | flag(key.is_some(), HAS_FIELDS) | flag(!parents.is_empty(), HAS_PARENTS);
        match self {
            Self::Opens(opening) => {
                out.byte(flags | OPENS);
                opening.write(out);
            }
            Self::Follows { prev, is_parent } => {
                out.byte(flags | flag(*is_parent, PREV_IS_PARENT));
                write_id(out, prev);
            }
        }
        if !parents.is_empty() {
            out.varint(parents.len() as u64);
            parents.iter().for_each(|parent| write_id(out, parent));
        }
        if let Some(key) = &key {
            if format > 1 {
                [1, KEY_FIELD as usize, size_of::<Key>()].into_iter().for_each(|number| out.varint(number as u64));
            }
            out.raw(&key.name);
            out.raw(&key.content);
        }
    }
}

/// The start of a change. Its parents can be many, so they are not gathered but read in a second step.
pub(crate) struct Header {
    pub place: Place,
    flags: u8,
}

impl Header {
    #[inline(always)]
    pub fn read(reader: &mut Reader) -> Result<Self, Error> {
        let flags = reader.byte()?;
        match flags >> 4 {
            0 => return Err(NOT_CANONICAL),
            1..=FORMAT => {}
            _ => return Err(Error::NeedsUpgrade),
        }
        let place = match (flags & OPENS != 0, flags & PREV_IS_PARENT != 0) {
            (true, true) => return Err(NOT_CANONICAL),
            (true, false) => Place::Opens(Box::new(Opening::read(reader, flags >> 4)?)),
            (false, is_parent) => Place::Follows { prev: read_id(reader)?, is_parent },
        };
        Ok(Self { place, flags })
    }

    #[inline(always)]
    pub fn format(&self) -> u8 {
        self.flags >> 4
    }

    /// Hands over each parent but `prev`, and returns the fields.
    #[inline(always)]
    pub fn read_rest(
        &self,
        reader: &mut Reader,
        mut visit: impl FnMut(&ChangeId) -> Result<(), Error>,
    ) -> Result<Fields, Error> {
        let mut last = None;
        for _ in 0..optional_count(reader, self.flags & HAS_PARENTS != 0)? {
            let parent = read_id(reader)?;
            let is_prev = matches!(&self.place, Place::Follows { prev, .. } if *prev == parent);
            if is_prev || last.is_some_and(|last| last >= parent) {
                return Err(NOT_CANONICAL);
            }
            visit(&parent)?;
            last = Some(parent);
        }
        if self.flags & HAS_FIELDS == 0 { Ok(Fields::default()) } else { Fields::read(reader, self.format()) }
    }
}

/// The parts of a header that a change need not have, and that later releases can add to.
#[derive(Default)]
pub(crate) struct Fields {
    pub key: Option<Key>,
    /// The length of a file, of its map, of the models and of the notes, each with how many bytes follow it.
    pub attachment: [Option<[u32; 2]>; 4],
    /// Some are unknown here, and whether the change cannot be applied without one of those.
    pub unknown: bool,
    pub needs_upgrade: bool,
}

impl Fields {
    /// Whether they hold more than the history keeps apart from a change's bytes.
    pub fn are_opaque(&self) -> bool {
        self.unknown || self.attachment != [None; 4]
    }

    fn read(reader: &mut Reader, format: u8) -> Result<Self, Error> {
        let key = |from: &mut Reader| Ok::<_, Error>(Some(Key { name: from.array()?, content: from.array()? }));
        if format == 1 {
            return Ok(Self { key: key(reader)?, ..Self::default() });
        }
        let (mut fields, mut last) = (Self::default(), None);
        for _ in 0..optional_count(reader, true)? {
            let (head, mut body) = (reader.u32()?, Reader::new(reader.bytes()?));
            if last.replace(head >> 1) >= Some(head >> 1) || (head == KEY_FIELD && body.len() != size_of::<Key>()) {
                return Err(NOT_CANONICAL);
            }
            match head {
                KEY_FIELD => fields.key = key(&mut body)?,
                _ if let Some(part) = attachment::HEADS.iter().position(|&known| known == head) => {
                    fields.attachment[part] = Some([body.len() as u32, reader.len() as u32])
                }
                _ => (fields.unknown, fields.needs_upgrade) = (true, fields.needs_upgrade || head & 1 != 0),
            }
        }
        Ok(fields)
    }
}

fn flag(set: bool, bit: u8) -> u8 {
    if set { bit } else { 0 }
}

/// The length of a list that is written only when it is not empty.
#[inline(always)]
fn optional_count(reader: &mut Reader, present: bool) -> Result<usize, Error> {
    if !present {
        return Ok(0);
    }
    Some(reader.count()?).filter(|count| *count > 0).ok_or(NOT_CANONICAL)
}

#[inline(always)]
fn read_run(reader: &mut Reader) -> Result<RunId, Error> {
    Ok(RunId(u64::from_be_bytes(reader.array()?)))
}

#[inline(always)]
fn write_id(out: &mut Bytes, id: &ChangeId) {
    out.raw(&id.run.0.to_be_bytes());
    out.varint(id.seq.into());
    out.raw(&id.hash);
}

#[inline(always)]
fn read_id(reader: &mut Reader) -> Result<ChangeId, Error> {
    Ok(ChangeId { run: read_run(reader)?, seq: reader.u32()?, hash: reader.array()? })
}
