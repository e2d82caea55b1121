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
//! | Bytes that the disk refuses to read | no | Perhaps confirmed records | Report it, cut nothing, and go on in a new segment |
//! | Anything but the records that the segment's witness lists | either | Damage | The same |
//! | Blobs, and a log without a record | | The whole log is lost | Report it, and begin a new one |
//! | The span names a first or last segment that is gone, with its witness | | That end of the log is lost | Report it |
//! | A file of this release, and no span | | Either end may be lost | Report it |
//! | A damaged file header | | Damage | Report it, and read the records |
//! | A whole file header of a later version | | Another format | Refuse to start, and change nothing |
//!
//! A document is marked as damaged if the witness, a skipped record's header, or its remains, name it, if its counts jump,
//! or if its snapshot's file is gone. Where the witness is lost too, damage to the very last commit looks like a torn tail,
//! and a document whose last records are gone, headers and all, is merely as it was before them, like one on an old disk.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;

use crate::files::{self, Name};
use crate::findings::Findings;
use crate::index::{Appended, Entry, Index, Note};
use crate::memos::Memos;
use crate::pack::Slot;
use crate::reading::Readable;
use crate::record::{self, Header, Kind, Place, Remains};
use crate::span::Span;
use crate::witness::{Testimony, Witnessed};
use crate::{DocKey, Error};

/// What the segments that were read add up to.
pub(crate) struct Replayed {
    pub index: Index,
    pub memos: Memos,
    /// The documents that the log shows leaving, and not coming back.
    pub dropped: BTreeSet<DocKey>,
    pub end: End,
    pub torn_bytes: u64,
    pub damage: Findings,
    /// All of it, or segments at one of its ends.
    pub has_lost_log: bool,
    /// The segments that have some of it.
    pub damaged_segments: BTreeSet<Name>,
    /// What the witnesses lack about the records that were accepted.
    pub unlisted: Vec<Witnessed>,
}

#[derive(Clone, Copy)]
pub(crate) enum End {
    /// The log has no record.
    Nowhere,
    /// Where the last commit starts, and where its whole records end.
    Commit(Place, Place),
    /// Among bytes that cannot be read, or in a commit that is known to be damaged. The last whole record ends at this offset.
    Damaged(u64),
}

enum Found {
    Record {
        place: Place,
        size: u32,
        header: Header,
        note: Option<Note>,
        memo: Option<Vec<u8>>,
        unlisted: Vec<Witnessed>,
    },
    Unreadable {
        place: Place,
        size: u64,
        owner: Owner,
        witnessed: Vec<Witnessed>,
        is_traced: bool,
    },
}

/// Whose append some unreadable bytes began with.
enum Owner {
    Named(DocKey),
    Perhaps(Remains),
    Nobody,
}

#[derive(Default)]
pub(crate) struct Replay {
    index: Index,
    memos: Memos,
    dropped: BTreeSet<DocKey>,
    /// The documents of the notes that are damaged.
    unnoted: BTreeSet<DocKey>,
    /// All since the start of the newest commit. It is judged when another starts, or when the log ends.
    undecided: Vec<Found>,
    /// Where the last record that was applied ends, and whether anything was skipped since.
    end: Option<Place>,
    skipped: bool,
    last_segment: Option<u64>,
    /// Where the last bytes end that are no record, and cannot be taken for a torn write.
    uncut: Option<Place>,
    damage: Findings,
    damaged_segments: BTreeSet<Name>,
    unlisted: Vec<Witnessed>,
}

impl Replay {
    /// Segments must come in order.
    pub fn read_segment(
        &mut self,
        segment: u64,
        Readable { bytes, unread, .. }: &Readable,
        testimony: &Testimony,
    ) -> Result<(), Error> {
        let place = |at: usize| Place { segment, offset: at as u64 };
        if let Some(before) = self.last_segment.replace(segment).filter(|before| before + 1 != segment) {
            let start = Place { segment: before + 1, offset: 0 };
            self.damage.add_untraced(format!("{} is missing", Name::Segment(start.segment)), start..place(0));
        }
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let synced = testimony.end() as usize;
        if let Some((offset, cause)) = unread {
            let words = format!("a part of {} cannot be read: {cause}", Name::Segment(segment));
            self.damage.add_traced(words, segment, 0..*offset);
            self.damaged_segments.insert(Name::Segment(segment));
            self.uncut = Some(Place { segment, offset: *offset });
        }
        if !files::check_header(&Name::Segment(segment), bytes)? {
            let words = format!("the header of {} is damaged", Name::Segment(segment));
            if used == 0 && synced == 0 {
                self.damage.add_untraced(words, place(0)..place(files::HEADER_BYTES));
            } else {
                self.damage.add_traced(words, segment, 0..files::HEADER_BYTES as u64);
            }
        }
        let from = |at: usize| bytes.get(at..).unwrap_or_default();
        let mut at = files::HEADER_BYTES;
        while at < used.max(synced) {
            let parsed = record::parse(from(at), place(at));
            if parsed.is_some_and(|(header, _)| header.starts_commit) {
                self.settle();
            }
            if let Some((header, Some(body))) = parsed {
                let size = record::HEADER_BYTES + body.len();
                let note = if header.kind == Kind::Note { Note::parse(body, header.count) } else { None };
                let memo = (header.kind == Kind::Memo).then(|| body.to_vec());
                let unlisted = testimony.lacks(place(at), header, body);
                self.undecided.push(Found::Record {
                    place: place(at),
                    size: size as u32,
                    header,
                    note,
                    memo,
                    unlisted,
                });
                at += size;
            } else {
                let next = (at + 1..used).find(|&at| record::parse(from(at), place(at)).is_some());
                let next = next.unwrap_or(used.max(synced));
                if at < synced {
                    self.uncut = self.uncut.max(Some(place(next)));
                }
                let owner = match parsed {
                    Some((header, _)) if header.kind == Kind::Changes => Owner::Named(header.doc),
                    Some(_) => Owner::Nobody,
                    None => record::remains(&from(at)[..from(at).len().min(next - at)])
                        .map_or(Owner::Nobody, Owner::Perhaps),
                };
                let witnessed = testimony.within(at as u64..next as u64).to_vec();
                // The witness must list every record that was here. After its last, only unused room may follow.
                let listed_to = witnessed.iter().try_fold(at as u64, |end, it| {
                    (it.place.offset <= end).then(|| end.max(after(it.place, it.size).offset))
                });
                let is_traced =
                    listed_to.is_some_and(|end| end >= next as u64 || (next >= used && end >= synced as u64));
                let (size, is_traced) = ((next - at) as u64, is_traced && synced > 0);
                self.undecided.push(Found::Unreadable { place: place(at), size, owner, witnessed, is_traced });
                at = next;
            }
        }
        Ok(())
    }

    /// `log_names` are the folder's files when the segments were opened, and `names` those now. Both are sorted.
    /// A snapshot among the first that `is_open` can still be read. `scan` gives what is in the packs.
    pub fn finish(
        mut self,
        log_names: &[Name],
        names: &[Name],
        has_lost_span: bool,
        is_open: impl Fn(&Name) -> bool,
        scan: impl FnOnce() -> io::Result<Vec<(DocKey, u64, Slot)>>,
    ) -> io::Result<Replayed> {
        let start = self.undecided.first().map(Found::place);
        let (end, torn_bytes) = if self.uncut.is_some_and(|uncut| start.is_none_or(|start| start < uncut)) {
            self.settle();
            (End::Damaged(self.end.map_or(0, |end| end.offset)), 0)
        } else {
            self.cut_torn_tail()
        };
        // Neither is written before the log has a record.
        let is_later = |name: &Name| matches!(name, Name::Blob(_) | Name::Span(_)) && *name != Name::Span(Span::EMPTY);
        let mut has_lost_log = matches!(end, End::Nowhere) && log_names.iter().any(is_later);
        if has_lost_log {
            self.damage.add("the whole log is missing, with every change that no snapshot holds".into());
            self.damaged_segments.extend(names.iter().filter(|name| name.segment().is_some()).cloned());
        } else if let Some(span) = Span::among(log_names) {
            for number in span.missing_ends(&files::segments_ever(log_names)) {
                self.damage.add(format!(
                    "{} is missing, with every change in it that no snapshot holds",
                    Name::Segment(number)
                ));
                has_lost_log = true;
            }
        } else if has_lost_span {
            self.damage.add("the span- file is missing, so the oldest or newest segments of the log may be too".into());
            has_lost_log = true;
        }
        // A gap after the last record is not seen again, since the log goes on from that record.
        let last_gap = self.damage.untraced().0.pop_last();
        has_lost_log |= matches!((end, last_gap), (End::Commit(_, end), Some(gap)) if gap.segment > end.segment);
        // A pack has outdated records too, so it is searched only for the documents that may have lost a note.
        let is_any_unnoted = has_lost_log || self.end.is_none() || !self.damage.untraced().0.is_empty();
        let mut packed = if is_any_unnoted || !self.unnoted.is_empty() { scan()? } else { Vec::new() };
        packed.retain(|(doc, ..)| is_any_unnoted || self.unnoted.contains(doc));
        packed.retain(|(doc, ..)| self.index.contains_key(doc) || !self.dropped.contains(doc));
        self.find_damaged_documents(names, packed, is_open);
        let Self { index, memos, mut dropped, damage, damaged_segments, unlisted, .. } = self;
        dropped.retain(|doc| !index.contains_key(doc));
        Ok(Replayed { index, memos, dropped, end, torn_bytes, damage, has_lost_log, damaged_segments, unlisted })
    }

    fn cut_torn_tail(&mut self) -> (End, u64) {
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
        let end = start.zip(self.end).map_or(End::Nowhere, |(start, end)| {
            // A torn commit that left no whole record is resumed where it began, or else in the segment before.
            let end = if start.segment == end.segment { end.max(start) } else { end };
            End::Commit(start.min(end), end)
        });
        (end, torn.iter().map(Found::size).sum())
    }

    /// Accepts what is undecided as having been synced.
    fn settle(&mut self) {
        for found in std::mem::take(&mut self.undecided) {
            match found {
                Found::Record { place, size, header, note, memo, unlisted } => {
                    self.apply(place, size, header, note);
                    memo.into_iter().for_each(|bytes| self.memos.put(header.doc, place.segment, bytes));
                    self.unlisted.extend(unlisted);
                }
                Found::Unreadable { place, size, owner, witnessed, is_traced } => {
                    let file = Name::Segment(place.segment);
                    let words = format!("{size} bytes of {file} are damaged, from byte {}", place.offset);
                    if is_traced {
                        self.damage.add_traced(words, place.segment, place.offset..place.offset + size);
                    } else {
                        self.damage.add_untraced(words, place..Place { offset: place.offset + size, ..place });
                    }
                    self.skipped = true;
                    self.damaged_segments.insert(file);
                    if witnessed.first().is_none_or(|first| first.place != place)
                        && let Some(doc) = self.identify(owner)
                    {
                        self.count_lost_append(doc, &[]);
                    }
                    for entries in witnessed.chunk_by(|a, b| a.place == b.place) {
                        let Witnessed { kind, doc, .. } = entries[0];
                        match kind {
                            Kind::Changes => self.count_lost_append(doc, entries),
                            Kind::Drop => self.drop_document(doc),
                            Kind::Note => _ = self.unnoted.insert(doc),
                            Kind::Begin | Kind::Memo => {}
                        }
                    }
                }
            }
        }
    }

    fn drop_document(&mut self, doc: DocKey) {
        self.index.remove(&doc);
        self.dropped.insert(doc);
    }

    /// That leaves a gap, which lasts until a snapshot replaces it.
    fn count_lost_append(&mut self, doc: DocKey, entries: &[Witnessed]) {
        let entry = self.index.entry(doc).or_default();
        entry.count += 1;
        entry.lost.extend(entries.iter().filter_map(|it| Some((entry.count, it.head?))));
    }

    fn identify(&self, owner: Owner) -> Option<DocKey> {
        match owner {
            Owner::Named(doc) => Some(doc),
            Owner::Perhaps(Remains { says_changes, doc, count }) => {
                // Keys are random, so half of one is enough to know it by.
                let is_alike = |known: &DocKey| known.iter().zip(&doc).filter(|(a, b)| a == b).count() >= doc.len() / 2;
                let (doc, entry) =
                    self.index.get_key_value(&doc).or_else(|| self.index.iter().find(|(known, _)| is_alike(known)))?;
                (count == entry.count + 1 || (says_changes && count != entry.count)).then_some(*doc)
            }
            Owner::Nobody => None,
        }
    }

    fn apply(&mut self, place: Place, size: u32, header: Header, note: Option<Note>) {
        let Header { kind, doc, count, .. } = header;
        if let Some(end) = self.end.filter(|_| !self.skipped) {
            let follows = kind == Kind::Begin && place.segment == end.segment + 1 && count == end.offset;
            if place != end && !follows {
                let words = format!("the log has a hole after byte {} of {}", end.offset, Name::Segment(end.segment));
                self.damage.add_untraced(words, end..place);
            }
        }
        (self.end, self.skipped) = (Some(after(place, size)), false);
        match (kind, note) {
            (Kind::Begin | Kind::Memo, _) | (Kind::Note, None) => {}
            (Kind::Drop, _) => self.drop_document(doc),
            (_, note) => {
                let entry = self.index.entry(doc).or_default();
                let before = count.saturating_sub(u64::from(note.is_none()));
                if before < entry.count && (before == 0 || before < entry.note.replaced) {
                    // The record of a drop was lost, or that of a snapshot could not be read at an earlier start.
                    *entry = Default::default();
                } else if before < entry.count {
                    // An earlier start could not read these, and counted on without them.
                    entry.tail.iter_mut().for_each(|appended| appended.count = appended.count.min(before));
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

    fn find_damaged_documents(
        &mut self,
        names: &[Name],
        packed: Vec<(DocKey, u64, Slot)>,
        is_open: impl Fn(&Name) -> bool,
    ) {
        let exists = |name: &Name| names.binary_search(name).is_ok() || is_open(name);
        for (&doc, entry) in &mut self.index {
            entry.damaged = entry.has_gaps() || entry.snapshot(doc).is_some_and(|name| !exists(&name));
        }
        // A snapshot that no note names is normally left over from a crash. But damage may have taken its note,
        // and then it can be the only copy.
        let suspect = self.end.is_none() || !self.damage.is_empty();
        let own_files = names.iter().filter_map(|name| match *name {
            Name::Snapshot { doc, generation } => Some((doc, generation, None)),
            _ => None,
        });
        let mut found =
            Vec::from_iter(own_files.chain(packed.into_iter().map(|(doc, it, slot)| (doc, it, Some(slot)))));
        found.sort_unstable_by_key(|(doc, generation, _)| Reverse((*doc, *generation)));
        for (doc, generation, slot) in found {
            let known = self.index.get(&doc);
            // A record outlasts the snapshot that replaces it, and the tail between them does not.
            let is_outdated = |it: &&Entry| it.note.slot.is_some() && it.has_gaps() && it.note.generation < generation;
            let kept = known.filter(|it| !is_outdated(it)).and_then(|entry| entry.snapshot(doc));
            if !kept.is_some_and(|name| exists(&name)) && (suspect || known.is_some_and(|entry| entry.damaged)) {
                let entry = self.index.entry(doc).or_default();
                // It may hold any of the appends that are missing.
                entry.note = Note { generation, slot, summarized: entry.count, ..Note::default() };
                entry.noted_in = None;
                entry.damaged = true;
            }
        }
        let damaged: Vec<DocKey> = self.index.iter().filter(|(_, entry)| entry.damaged).map(|(&doc, _)| doc).collect();
        for doc in damaged {
            self.damage.add_document(doc);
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
