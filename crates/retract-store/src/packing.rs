//! What goes into [packs](crate::pack), and when one is written anew.
//!
//! Three things do: new snapshots that have piled up behind a write, tails that keep old segments of the log from going, and what
//! is left in a pack of which half is outdated. The last two are copied as they are, so nobody has to load the document.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::files::Name;
use crate::index::{Entry, Index, Note};
use crate::job::{Load, Work};
use crate::pack::{Item, LARGEST_BYTES, Pack, Packed, Slot, Source};
use crate::{Disk, DocKey, Store};

/// Loads wait behind a pack that is being written, so it ends at either of these.
const FULL_BYTES: usize = 2 << 20;
const FULL_DOCUMENTS: usize = 512;
/// What a snapshot with a file of its own is taken to weigh.
const USUAL_BYTES: usize = 32 << 10;

/// The documents for one pack.
#[derive(Default)]
pub(crate) struct Batch {
    pub docs: Vec<DocKey>,
    bytes: usize,
}

impl Batch {
    pub fn add(&mut self, doc: DocKey, bytes: usize) {
        self.docs.push(doc);
        self.bytes += bytes;
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES || self.docs.len() >= FULL_DOCUMENTS
    }
}

#[derive(Default)]
struct Contents {
    /// Of the records that notes name.
    bytes: u32,
    /// Some may have left since.
    docs: Vec<DocKey>,
}

#[derive(Default)]
pub(crate) struct Packs {
    /// From [`crate::Request::AllowPacks`].
    pub least: Option<usize>,
    contents: BTreeMap<Pack, Contents>,
    /// Those that are to be written anew.
    sparse: BTreeSet<Pack>,
    /// The documents whose stored bytes are on their way to a pack, each with the generation that they get there.
    pub moving: BTreeMap<DocKey, u64>,
    is_rewriting: bool,
    /// New snapshots that have no job yet, and how many jobs the earlier ones have.
    pub gathered: VecDeque<Item>,
    pub snapshot_jobs: usize,
}

/// What a job that writes a pack is for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Purpose {
    Snapshots,
    Tails,
    Rewrite,
}

impl Packs {
    pub fn of(index: &Index) -> Self {
        let mut packs = Self::default();
        index
            .iter()
            .filter_map(|(doc, entry)| Some((*doc, entry.note.slot?)))
            .for_each(|(doc, slot)| packs.add(doc, slot));
        packs
            .sparse
            .extend(packs.contents.iter().filter(|(pack, it)| it.bytes <= pack.bytes / 2).map(|(pack, _)| *pack));
        packs
    }

    pub fn is_in_use(&self, pack: Pack) -> bool {
        self.contents.contains_key(&pack)
    }

    pub fn add(&mut self, doc: DocKey, slot: Slot) {
        let contents = self.contents.entry(slot.pack).or_default();
        contents.bytes += slot.size;
        contents.docs.push(doc);
    }

    /// No note names the record any more. Says whether that was the last in its pack.
    fn release(&mut self, Slot { pack, size, .. }: Slot) -> bool {
        let contents = self.contents.get_mut(&pack).expect("every note's record is counted");
        contents.bytes -= size;
        // Only once, since a damaged record stays where it is.
        if contents.bytes <= pack.bytes / 2 && contents.bytes + size > pack.bytes / 2 {
            self.sparse.insert(pack);
        }
        contents.bytes == 0 && self.contents.remove(&pack).is_some()
    }
}

impl Entry {
    /// About what it would take in a pack with its tail. `None` if it is not for one.
    pub(crate) fn packed_bytes(&self) -> Option<usize> {
        let own_file = if self.note.generation == 0 { 0 } else { USUAL_BYTES };
        let tail: usize = self.tail.iter().map(|appended| appended.size as usize).sum();
        let bytes = tail + self.note.slot.map_or(own_file, |slot| slot.size as usize);
        (bytes <= LARGEST_BYTES && !self.damaged && self.writing.is_empty()).then_some(bytes)
    }
}

impl<D: Disk> Store<D> {
    /// The document's note is about to name other bytes, or none. Its file goes after the commit, unless others are in it.
    pub(crate) fn release(&mut self, doc: DocKey, note: &Note) {
        if note.slot.is_none_or(|slot| self.packs.release(slot)) {
            self.staged_jobs.extend(note.file(doc).map(Work::Remove));
        }
    }

    /// Gives the new snapshots their jobs, in order.
    pub(crate) fn write_gathered(&mut self) {
        let packs = &mut self.packs;
        if packs.least.is_some() && packs.snapshot_jobs > 0 {
            return;
        }
        while !packs.gathered.is_empty() {
            let mut batch = Batch::default();
            for item in &packs.gathered {
                match &item.source {
                    Source::Snapshot(_, bytes) if (1..=LARGEST_BYTES).contains(&bytes.len()) && !batch.is_full() => {
                        batch.add(item.doc, bytes.len())
                    }
                    _ => break,
                }
            }
            packs.snapshot_jobs += 1;
            if packs.least.is_some_and(|least| batch.docs.len() >= least) {
                self.staged_jobs
                    .push(Work::Pack(Purpose::Snapshots, packs.gathered.drain(..batch.docs.len()).collect()));
            } else if let Some(Item { doc, note, source: Source::Snapshot(through, bytes) }) =
                packs.gathered.pop_front()
            {
                self.staged_jobs.push(Work::Snapshot { doc, through, note, bytes });
            }
        }
    }

    /// Only a tail that its summary describes is packed. Nothing else could tell what a damaged record had held.
    pub(crate) fn pack_tails(&mut self, docs: Vec<DocKey>) {
        let items = Vec::from_iter(docs.into_iter().filter_map(|doc| {
            let entry =
                self.index.get_mut(&doc).filter(|it| it.packed_bytes().is_some() && it.has_current_summary())?;
            entry.replaced_through = entry.replaced_through.max(entry.tail.last()?.ticket);
            let (load, count) = (Load::new(doc, entry), entry.count);
            self.begin_move(load, count)
        }));
        self.staged_jobs.push(Work::Pack(Purpose::Tails, items));
    }

    pub(crate) fn rewrite_sparse_packs(&mut self) {
        let (mut batch, mut items) = (Batch::default(), Vec::new());
        while !self.packs.is_rewriting
            && !batch.is_full()
            && let Some(pack) = self.packs.sparse.pop_first()
        {
            for doc in self.packs.contents.get(&pack).map(|it| it.docs.clone()).unwrap_or_default() {
                let Some(entry) = self.index.get(&doc).filter(|entry| entry.writing.is_empty()) else { continue };
                let Some(slot) = entry.note.slot.filter(|slot| slot.pack == pack) else { continue };
                batch.add(doc, slot.size as usize);
                items.extend(self.begin_move(Load::new(doc, entry).without_tail(), entry.note.replaced));
            }
        }
        if !items.is_empty() {
            self.packs.is_rewriting = true;
            self.staged_jobs.push(Work::Pack(Purpose::Rewrite, items));
        }
    }

    fn begin_move(&mut self, load: Load, replaced: u64) -> Option<Item> {
        (!self.packs.moving.contains_key(&load.doc)).then_some(())?;
        self.last_generation += 1;
        self.packs.moving.insert(load.doc, self.last_generation);
        let note = Note { generation: self.last_generation, replaced, ..Note::default() };
        Some(Item { doc: load.doc, note, source: Source::Stored(load) })
    }

    /// The file is durable. `asked` are the generations that were meant to be in it.
    pub(crate) fn adopt_pack(&mut self, purpose: Purpose, asked: Vec<(DocKey, u64)>, packed: Vec<Packed>) {
        let slots = Vec::from_iter(packed.iter().filter_map(|it| Some((it.doc, it.note.slot?))));
        // All count until each has been looked at, so that the pack does not pass for an empty one meanwhile.
        slots.iter().for_each(|(doc, slot)| self.packs.add(*doc, *slot));
        for Packed { doc, note, through } in packed {
            match through {
                Some(through) => self.adopt_snapshot(doc, through, note),
                // A drop or a new snapshot ends the move.
                None if self.packs.moving.get(&doc) != Some(&note.generation) => self.release(doc, &note),
                None => {
                    let Note { summarized, restored, summary, .. } = self.index[&doc].note.clone();
                    self.replace_note(doc, Note { summarized, restored, summary, ..note });
                }
            }
        }
        for (doc, generation) in asked {
            if self.packs.moving.get(&doc) == Some(&generation) {
                self.packs.moving.remove(&doc);
            }
        }
        match purpose {
            Purpose::Snapshots => self.packs.snapshot_jobs -= 1,
            Purpose::Tails => self.cleaner.end_offer(),
            Purpose::Rewrite => self.packs.is_rewriting = false,
        }
    }
}

/// Whether no note names the file, or anything in it.
pub(crate) fn is_litter(name: &Name, index: &Index, packs: &Packs) -> bool {
    match name {
        Name::Snapshot { doc, .. } => index.get(doc).is_none_or(|entry| entry.note.file(*doc).as_ref() != Some(name)),
        Name::Pack(pack) => !packs.is_in_use(*pack),
        Name::Segment(_) | Name::Witness(_) | Name::Moved { .. } | Name::Blob(_) | Name::Span(_) => false,
        Name::Unfinished => true,
    }
}
