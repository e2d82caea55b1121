//! Where each document's bytes are. It lives in memory, and a start rebuilds it from the log alone.

use std::collections::BTreeMap;

use retract_text::{Head, Version};

use crate::files::{MAX_COUNT, Name};
use crate::pack::Slot;
use crate::record::{self, Fields, Place};
use crate::{DocKey, Listed, Ticket};

/// Stands for the appends that a summary describes, if the document has gained a snapshot with more.
pub(crate) const OUTDATED: u64 = u64::MAX;

/// Set in a stored generation if a [`Slot`] follows.
const PACKED: u64 = 1 << 63;

pub(crate) type Index = BTreeMap<DocKey, Entry>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Entry {
    /// How many appends the document has had since it was last dropped.
    pub count: u64,
    pub note: Note,
    /// The segment that holds the note, if one was written.
    pub noted_in: Option<u64>,
    /// The appends after the snapshot, oldest first.
    pub tail: Vec<Appended>,
    pub damaged: bool,
    /// The count and each newest change of appends that a start found damaged.
    pub lost: Vec<(u64, Head)>,
    /// The generations of the snapshots that are on their way to disk.
    pub writing: Vec<u64>,
    /// The latest ticket that a snapshot was asked to replace.
    pub replaced_through: Ticket,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Note {
    /// Names the snapshot's file. 0 means that there is none.
    pub generation: u64,
    /// Set if it is in a pack instead. It may then end in changes, or be nothing else.
    pub slot: Option<Slot>,
    /// How many appends the snapshot replaces.
    pub replaced: u64,
    /// How many appends the summary describes.
    pub summarized: u64,
    /// What the snapshot holds, where that count is [`OUTDATED`].
    pub restored: Option<Box<Version>>,
    /// Empty if there is none.
    pub summary: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Appended {
    pub place: Place,
    pub size: u32,
    pub count: u64,
    /// 0 if it was found at start-up.
    pub ticket: Ticket,
}

impl Note {
    /// The one that has the snapshot.
    pub fn file(&self, doc: DocKey) -> Option<Name> {
        let own = (self.generation != 0).then_some(Name::Snapshot { doc, generation: self.generation });
        self.slot.map(|slot| Name::Pack(slot.pack)).or(own)
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        for number in [self.generation | self.slot.map_or(0, |_| PACKED), self.replaced, self.summarized] {
            out.extend_from_slice(&number.to_le_bytes());
        }
        self.slot.inspect(|slot| slot.put(out));
        if let Some(version) = &self.restored {
            record::put_change(out, version.to_string().as_bytes());
        }
        out.extend_from_slice(&self.summary);
    }

    pub fn parse(body: &[u8], count: u64) -> Option<Note> {
        let mut fields = Fields(body);
        let (generation, replaced, summarized) = (fields.u64()?, fields.u64()?, fields.u64()?);
        let slot = if generation & PACKED == 0 { None } else { Some(Slot::parse(&mut fields)?) };
        let generation = generation & !PACKED;
        let restored = match summarized {
            OUTDATED => {
                let version = fields.u32().and_then(|len| fields.take(len as usize))?;
                Some(Box::new(str::from_utf8(version).ok()?.parse().ok()?))
            }
            _ => None,
        };
        (generation < MAX_COUNT && replaced <= count).then(|| Note {
            generation,
            slot,
            replaced,
            summarized,
            restored,
            summary: fields.0.to_vec(),
        })
    }
}

impl Entry {
    pub fn snapshot(&self, doc: DocKey) -> Option<Name> {
        self.note.file(doc)
    }

    /// Gives the one before.
    pub fn set_note(&mut self, note: Note) -> Note {
        let replaced = self.tail.partition_point(|appended| appended.count <= note.replaced);
        if replaced > 0 {
            // A new list, so that an idle document does not keep the room that its longest tail took.
            self.tail = self.tail[replaced..].to_vec();
        }
        std::mem::replace(&mut self.note, note)
    }

    /// How many appends had a ticket up to `through`, counting those that damage took.
    pub fn count_through(&self, through: Ticket) -> u64 {
        let later = self.tail.partition_point(|appended| appended.ticket <= through);
        self.tail.get(later).map_or(self.count, |appended| appended.count - 1)
    }

    pub fn has_gaps(&self) -> bool {
        self.count.checked_sub(self.note.replaced) != Some(self.tail.len() as u64)
    }

    /// The appends up to this one are in the snapshot, or the summary says what they add up to.
    pub fn accounted_for(&self) -> u64 {
        if self.note.summarized == OUTDATED { self.note.replaced } else { self.note.summarized.max(self.note.replaced) }
    }

    pub fn files(&self, doc: DocKey) -> Vec<Name> {
        let in_segments = self.tail.chunk_by(|a, b| a.place.segment == b.place.segment);
        in_segments.map(|appends| Name::Segment(appends[0].place.segment)).chain(self.snapshot(doc)).collect()
    }

    /// The oldest segment that the document needs.
    pub fn pins(&self) -> Option<u64> {
        self.tail.first().map(|appended| appended.place.segment).into_iter().chain(self.noted_in).min()
    }

    pub fn has_current_summary(&self) -> bool {
        !self.note.summary.is_empty() && self.note.summarized == self.count && !self.damaged
    }

    pub fn listed(&self, doc: DocKey) -> Listed {
        Listed {
            doc,
            summary_is_current: self.has_current_summary(),
            summary: Some(self.note.summary.clone()).filter(|summary| !summary.is_empty()),
            damaged: self.damaged,
        }
    }
}
