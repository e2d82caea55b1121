//! Rebuilding the index from the log, and deciding what each unreadable stretch of it means.
//!
//! A commit is written only after the one before it was synced. So only the last commit can be torn:
//!
//! | Found | A later commit starts | Meaning | Action |
//! | --- | --- | --- | --- |
//! | Zeros up to a segment's end | no, or its `Begin` agrees | Unused room | None |
//! | Anything else that is no record | no | A torn tail | Cut it, and every record after it |
//! | Anything else that is no record | yes | Damage | Skip to the next record, and report it |
//! | A segment is missing, or ends before the next `Begin` says | yes | Damage | Report it |
//! | A damaged file header | | Damage | Report it, and read the records |
//! | A whole file header of another version | | Another format | Refuse to start, and change nothing |
//!
//! A document is marked as damaged if a skipped record's header names it, if its counts jump, or if its snapshot's
//! file is gone. If damage takes a document's last records, headers and all, the document is merely as it was
//! before them, like one on an old disk. Damage to the very last commit looks like a torn tail, with the same result.

use crate::files::{self, Name};
use crate::index::{Appended, Index, Note};
use crate::record::{self, Header, Kind, Place};
use crate::{DocKey, Error};

/// Reports past this many are only counted.
const MAX_REPORTS: usize = 100;

/// What the segments that were read add up to.
pub(crate) struct Replayed {
    pub index: Index,
    /// Where the last commit starts, and where its whole records end. `None` if the log has no record.
    pub last_commit: Option<(Place, Place)>,
    pub torn_bytes: u64,
    pub damage: Vec<String>,
}

enum Found {
    Record { place: Place, size: u32, header: Header, note: Option<Note> },
    Unreadable { place: Place, size: u64, owner: Option<DocKey> },
}

#[derive(Default)]
pub(crate) struct Replay {
    index: Index,
    /// All since the start of the newest commit. It is judged when another starts, or when the log ends.
    undecided: Vec<Found>,
    /// Where the last record that was applied ends, and whether anything was skipped since.
    end: Option<Place>,
    skipped: bool,
    damage: Vec<String>,
    unreported: usize,
}

impl Replay {
    /// Segments must come in order.
    pub fn read_segment(&mut self, segment: u64, bytes: &[u8]) -> Result<(), Error> {
        if !files::check_header(&Name::Segment(segment), bytes)? {
            self.report(format!("the header of {} is damaged", Name::Segment(segment)));
        }
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let place = |at: usize| Place { segment, offset: at as u64 };
        let mut at = files::HEADER_BYTES;
        while at < used {
            let parsed = record::parse(&bytes[at..], place(at));
            if parsed.is_some_and(|(header, _)| header.starts_commit) {
                self.settle();
            }
            if let Some((header, Some(body))) = parsed {
                let size = record::HEADER_BYTES + body.len();
                let note = if header.kind == Kind::Note { Note::parse(body, header.count) } else { None };
                self.undecided.push(Found::Record { place: place(at), size: size as u32, header, note });
                at += size;
            } else {
                let next = (at + 1..used).find(|&at| record::parse(&bytes[at..], place(at)).is_some()).unwrap_or(used);
                let owner = parsed.filter(|(header, _)| header.kind == Kind::Changes).map(|(header, _)| header.doc);
                self.undecided.push(Found::Unreadable { place: place(at), size: (next - at) as u64, owner });
                at = next;
            }
        }
        Ok(())
    }

    /// `names` are the folder's files, sorted.
    pub fn finish(mut self, names: &[Name]) -> Replayed {
        let whole = self.undecided.iter().enumerate().scan(None, |end, (number, found)| match *found {
            // A commit never crosses from one segment to the next, so a jump means that its start is missing.
            Found::Record { place, size, .. } if end.is_none_or(|end| end == place) => {
                *end = Some(after(place, size));
                Some(number + 1)
            }
            _ => None,
        });
        let torn = self.undecided.split_off(whole.last().unwrap_or(0));
        let start = self.undecided.first().or(torn.first().filter(|_| self.end.is_some())).map(Found::place);
        self.settle();
        let last_commit = start.zip(self.end).map(|(start, end)| {
            // A torn commit that left no whole record is resumed where it began, or else in the segment before.
            let end = if start.segment == end.segment { end.max(start) } else { end };
            (start.min(end), end)
        });
        self.find_damaged_documents(names);
        if self.unreported > 0 {
            self.damage.push(format!("and {} more", self.unreported));
        }
        Replayed { index: self.index, last_commit, torn_bytes: torn.iter().map(Found::size).sum(), damage: self.damage }
    }

    /// Accepts what is undecided as having been synced.
    fn settle(&mut self) {
        for found in std::mem::take(&mut self.undecided) {
            match found {
                Found::Record { place, size, header, note } => self.apply(place, size, header, note),
                Found::Unreadable { place, size, owner } => {
                    let file = Name::Segment(place.segment);
                    self.report(format!("{size} bytes of {file} are damaged, from byte {}", place.offset));
                    self.skipped = true;
                    if let Some(doc) = owner {
                        // Counting the lost append leaves a gap, which lasts until a snapshot replaces it.
                        let entry = self.index.entry(doc).or_default();
                        entry.count += 1;
                    }
                }
            }
        }
    }

    fn apply(&mut self, place: Place, size: u32, header: Header, note: Option<Note>) {
        let Header { kind, doc, count, .. } = header;
        if let Some(end) = self.end.filter(|_| !self.skipped) {
            let follows = kind == Kind::Begin && place.segment == end.segment + 1 && count == end.offset;
            if place != end && !follows {
                self.report(format!("the log has a hole after byte {} of {}", end.offset, Name::Segment(end.segment)));
            }
        }
        (self.end, self.skipped) = (Some(after(place, size)), false);
        match (kind, note) {
            (Kind::Begin, _) | (Kind::Note, None) => {}
            (Kind::Drop, _) => _ = self.index.remove(&doc),
            (_, note) => {
                let entry = self.index.entry(doc).or_default();
                // Counts only fall after a drop, so the drop's own record was lost.
                if count < entry.count || (note.is_none() && count == entry.count) {
                    *entry = Default::default();
                }
                entry.count = count;
                match note {
                    Some(note) => {
                        entry.set_note(note);
                        entry.noted_in = Some(place.segment);
                    }
                    None if count > 0 => entry.tail.push(Appended { place, size, count, ticket: 0 }),
                    None => {}
                }
            }
        }
    }

    fn find_damaged_documents(&mut self, names: &[Name]) {
        let exists = |name: &Name| names.binary_search(name).is_ok();
        for (&doc, entry) in &mut self.index {
            entry.damaged = entry.has_gaps() || entry.snapshot(doc).is_some_and(|name| !exists(&name));
        }
        // A snapshot that no note names is normally left over from a crash. But damage may have taken its note,
        // and then it can be the only copy.
        let suspect = self.end.is_none() || !self.damage.is_empty();
        for name in names.iter().rev() {
            let &Name::Snapshot { doc, generation } = name else { continue };
            let known = self.index.get(&doc);
            let has_snapshot = known.and_then(|entry| entry.snapshot(doc)).is_some_and(|name| exists(&name));
            if !has_snapshot && (suspect || known.is_some_and(|entry| entry.damaged)) {
                let entry = self.index.entry(doc).or_default();
                entry.note = Note { generation, ..Note::default() };
                entry.noted_in = None;
                entry.damaged = true;
            }
        }
        let damaged: Vec<DocKey> = self.index.iter().filter(|(_, entry)| entry.damaged).map(|(&doc, _)| doc).collect();
        for doc in damaged {
            self.report(format!("a part of document {} is missing", files::hex(&doc)));
        }
    }

    fn report(&mut self, damage: String) {
        if self.damage.len() < MAX_REPORTS {
            self.damage.push(damage);
        } else {
            self.unreported += 1;
        }
    }
}

impl Found {
    fn place(&self) -> Place {
        match *self {
            Found::Record { place, .. } | Found::Unreadable { place, .. } => place,
        }
    }

    fn size(&self) -> u64 {
        match *self {
            Found::Record { size, .. } => size.into(),
            Found::Unreadable { size, .. } => size,
        }
    }
}

fn after(place: Place, size: u32) -> Place {
    Place { offset: place.offset + u64::from(size), ..place }
}
