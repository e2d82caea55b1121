//! The register's entries as they are sent and stored: each is a line of JSON, among the names of the revocations.

use std::collections::BTreeMap;

use retract_store::Request;

use super::{Entry, EntryId};
use crate::ids::hash_bytes;

/// Starts each line.
const PREFIX: &str = "firm:";
/// Followed by a number. Lines are added to the last, so a write costs the same however many there are.
const BLOB: &str = "records-";
const BLOB_BYTES: usize = 128 << 10;
/// The digest has so many parts, so that a difference costs a small share of the whole.
const PARTS: usize = 256;

pub(crate) fn is_entry(line: &str) -> bool {
    line.starts_with(PREFIX)
}

pub(super) fn print(entry: &Entry) -> String {
    format!("{PREFIX}{}", serde_json::to_string(entry).expect("an entry is plain data"))
}

fn parse(line: &str) -> Option<Entry> {
    serde_json::from_str(line.strip_prefix(PREFIX)?).ok()
}

fn numbered(blobs: &BTreeMap<String, Vec<u8>>) -> BTreeMap<u32, &str> {
    let all = blobs.iter();
    all.filter_map(|(name, bytes)| Some((name.strip_prefix(BLOB)?.parse().ok()?, str::from_utf8(bytes).ok()?)))
        .collect()
}

/// All that a folder holds.
pub(crate) fn stored_lines(blobs: &BTreeMap<String, Vec<u8>>) -> impl Iterator<Item = &str> {
    numbered(blobs).into_values().flat_map(str::lines)
}

#[derive(Default)]
pub(super) struct Lines {
    /// In the order of their arrival.
    all: Vec<Box<str>>,
    /// Places in that.
    by_hash: BTreeMap<u64, u32>,
    by_id: BTreeMap<EntryId, u32>,
    /// Empty while there are no lines.
    pub parts: Vec<u64>,
    pub digest: u64,
    /// The number of the last blob, and the place of its first line.
    last_blob: (u32, usize),
    /// How many lines are on the disk, and how many will be once so many more blobs are.
    stored: usize,
    storing: (usize, usize),
}

fn part_of(hash: u64) -> usize {
    (hash >> (u64::BITS - PARTS.ilog2())) as usize
}

impl Lines {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Gives a new line's place and its entry.
    pub fn add(&mut self, line: &str) -> Option<(u32, Entry)> {
        let (hash, place) = (hash_bytes(line.as_bytes()), self.all.len() as u32);
        let std::collections::btree_map::Entry::Vacant(new) = self.by_hash.entry(hash) else { return None };
        let entry = parse(line)?;
        new.insert(place);
        self.by_id.entry(entry.id).or_insert(place);
        self.all.push(line.into());
        self.parts.resize(PARTS, 0);
        self.parts[part_of(hash)] ^= hash;
        self.digest ^= hash;
        Some((place, entry))
    }

    pub fn at(&self, place: u32) -> Entry {
        parse(&self.all[place as usize]).expect("it was parsed when it came")
    }

    pub fn place_of(&self, id: EntryId) -> Option<u32> {
        self.by_id.get(&id).copied()
    }

    pub fn has_stored(&self, id: EntryId) -> bool {
        self.place_of(id).is_some_and(|place| (place as usize) < self.stored)
    }

    /// The lines of the parts that differ from another server's, up to about so many bytes. Says whether those are all.
    pub fn differing(&self, theirs: &[u64], most_bytes: usize) -> (Vec<String>, bool) {
        let (mut lines, mut bytes, mut part) = (Vec::new(), 0, 0);
        for (&hash, &place) in &self.by_hash {
            if theirs.get(part_of(hash)) == Some(&self.parts[part_of(hash)]) {
                continue;
            }
            if std::mem::replace(&mut part, part_of(hash)) != part && bytes > most_bytes {
                return (lines, false);
            }
            bytes += self.all[place as usize].len();
            lines.push(self.all[place as usize].to_string());
        }
        (lines, true)
    }

    /// For when all of [`stored_lines`] have been added, and no others.
    pub fn note_recovered(&mut self, blobs: &BTreeMap<String, Vec<u8>>) {
        if let Some((number, last)) = numbered(blobs).pop_last() {
            let places = last.lines().filter_map(|line| self.by_hash.get(&hash_bytes(line.as_bytes())));
            self.last_blob = (number, places.min().map_or(self.len(), |place| *place as usize));
        }
        self.stored = self.len();
    }

    /// What to ask of the disk now.
    pub fn store(&mut self) -> Vec<Request> {
        let mut requests = Vec::new();
        let mut next = if self.storing.1 == 0 && self.stored < self.len() { self.last_blob.1 } else { self.len() };
        while next < self.len() {
            let (name, mut bytes) = (format!("{BLOB}{}", self.last_blob.0), Vec::new());
            // A blob never gives up a line that is on the disk.
            while next < self.len() && (bytes.len() < BLOB_BYTES || next < self.stored) {
                bytes.extend([self.all[next].as_bytes(), b"\n"].concat());
                next += 1;
            }
            if bytes.len() >= BLOB_BYTES {
                self.last_blob = (self.last_blob.0 + 1, next);
            }
            requests.push(Request::PutBlob { name, bytes });
            self.storing = (next, requests.len());
        }
        requests
    }

    pub fn note_stored(&mut self, blob: &str) {
        if blob.starts_with(BLOB) {
            self.storing.1 -= 1;
            self.stored = if self.storing.1 == 0 { self.storing.0 } else { self.stored };
        }
    }
}
