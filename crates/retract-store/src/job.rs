//! The slow work that runs beside the commits: reading documents, and writing and removing whole files.
//!
//! Jobs run in order. That is what lets a load read files which a later job removes. Only past one that is blocked do loads
//! go on: they name no file that has yet to be written, or that an earlier job removes.

use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use retract_text::{Head, Version};

use crate::disk::is_obstacle;
use crate::files::{self, Name};
use crate::index::{Appended, Entry, Note};
use crate::pack::{self, Item, Packed, Slot};
use crate::packing::Purpose;
use crate::reading::patiently;
use crate::record::{self, Place};
use crate::span::Shift;
use crate::{Completion, Disk, DiskFile, DocKey, Stored, Ticket, moved};

#[derive(Debug)]
pub struct Job {
    pub(crate) work: Work,
    /// Shared by all of a store's jobs. Once one has failed, those already queued behind it must change nothing:
    /// removing a segment is only safe if the one before it went.
    pub(crate) broken: Arc<AtomicBool>,
}

/// Goes back to [`crate::Store::finish`].
#[derive(Debug)]
pub struct Finished(pub(crate) io::Result<Outcome>);

#[derive(Debug)]
pub(crate) enum Work {
    Load(Load),
    Check(Load),
    Snapshot {
        doc: DocKey,
        through: Ticket,
        note: Note,
        bytes: Vec<u8>,
    },
    Pack(Purpose, Vec<Item>),
    Blob {
        name: String,
        bytes: Vec<u8>,
    },
    /// Writes the last segment of the new span.
    Segment {
        shift: Shift,
        bytes: u64,
    },
    /// Removes the oldest segment.
    Retire {
        number: u64,
        shift: Shift,
    },
    Keep {
        name: Name,
        /// Each with its summary.
        copies: Vec<(Load, Vec<u8>)>,
    },
    Expire {
        before_day: u64,
    },
    SetAside(Vec<Name>),
    Remove(Name),
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Answer(Completion),
    /// The answer about a damaged document, with the records of its tail that could not be read.
    Damaged {
        answer: Completion,
        places: Vec<Place>,
    },
    Snapshot {
        doc: DocKey,
        through: Ticket,
        note: Note,
    },
    Pack {
        purpose: Purpose,
        asked: Vec<(DocKey, u64)>,
        packed: Vec<Packed>,
    },
    Segment,
    Nothing,
    Blocked(String),
    /// Of a load that has passed a job which is blocked.
    Overtaking(Box<Outcome>),
}

#[derive(Debug)]
pub(crate) struct Load {
    pub doc: DocKey,
    snapshot: Option<Name>,
    slot: Option<Slot>,
    pub tail: Vec<Appended>,
    damaged: bool,
    has_summary: bool,
    restored: Option<Box<Version>>,
    /// See [`Entry::accounted_for`], and how many later appends were missing at the start: all, and those without a name.
    accounted_for: u64,
    gaps: u64,
    unnamed_gaps: u32,
    lost: Vec<Head>,
}

/// A job that could not open or name a file, for want of permission or descriptors. No write is in doubt.
#[derive(Debug)]
pub struct Blocked {
    /// To be attempted again before any later job.
    pub job: Box<Job>,
    cause: io::Error,
}

impl Blocked {
    /// Has the store answer [`Completion::Blocked`], and [`Completion::Unblocked`] when the job gets through.
    pub fn report(&self) -> Finished {
        Finished(Ok(Outcome::Blocked(self.cause.to_string())))
    }
}

/// The jobs that have been handed out, for a caller who waits out obstacles.
#[derive(Debug, Default)]
pub struct Jobs(VecDeque<Job>);

impl Jobs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, job: Job) {
        self.0.push_back(job);
    }

    /// Runs all that can be. If one is blocked, gives its [report](Blocked::report), and has to be called again.
    pub fn run(&mut self, disk: &impl Disk, mut finish: impl FnMut(Finished)) -> Option<Finished> {
        let blocked = loop {
            match self.0.pop_front()?.attempt(disk) {
                Ok(finished) => finish(finished),
                Err(blocked) => break blocked,
            }
        };
        // A disk that has turned read-only stays so, and its documents have to be handed on.
        let (report, mut may_pass) = (blocked.report(), !blocked.job.is_load());
        for job in std::mem::replace(&mut self.0, [*blocked.job].into()) {
            if !(may_pass && job.is_load()) {
                self.0.push_back(job);
                continue;
            }
            match job.attempt(disk) {
                Ok(Finished(outcome)) => finish(Finished(outcome.map(|it| Outcome::Overtaking(it.into())))),
                Err(blocked) => {
                    self.0.push_back(*blocked.job);
                    may_pass = false;
                }
            }
        }
        Some(report)
    }
}

impl Job {
    fn is_load(&self) -> bool {
        matches!(self.work, Work::Load(_))
    }

    pub fn attempt<D: Disk>(self, disk: &D) -> Result<Finished, Blocked> {
        match self.perform(disk) {
            Err(cause) if is_obstacle(&cause) => Err(Blocked { job: Box::new(self), cause }),
            outcome => Ok(self.end(outcome)),
        }
    }

    /// For a caller that cannot wait: an obstacle fails the store like any other error.
    pub fn run<D: Disk>(self, disk: &D) -> Finished {
        self.end(self.perform(disk))
    }

    fn end(&self, outcome: io::Result<Outcome>) -> Finished {
        self.broken.fetch_or(outcome.is_err(), Ordering::Relaxed);
        Finished(outcome)
    }

    /// Safe to repeat from wherever it stopped: a file is always written anew, and a missing one counts as removed.
    fn perform(&self, disk: &impl Disk) -> io::Result<Outcome> {
        Ok(match &self.work {
            Work::Load(load) => match (load.doc, load.run(disk)?) {
                (doc, (stored, _)) if !stored.damaged => Outcome::Answer(Completion::Loaded { doc, stored }),
                (doc, (stored, places)) => Outcome::Damaged { answer: Completion::Loaded { doc, stored }, places },
            },
            Work::Check(load) => match load.run(disk)? {
                (stored, _) if !stored.damaged => Outcome::Nothing,
                (_, places) => Outcome::Damaged { answer: Completion::SnapshotWanted { doc: load.doc }, places },
            },
            _ if self.broken.load(Ordering::Relaxed) => return Err(io::Error::other("an earlier write failed")),
            Work::Snapshot { doc, through, note, bytes } => {
                files::write_sealed(disk, &Name::Snapshot { doc: *doc, generation: note.generation }, bytes)?;
                Outcome::Snapshot { doc: *doc, through: *through, note: note.clone() }
            }
            Work::Pack(purpose, items) => {
                let asked = items.iter().map(|item| (item.doc, item.note.generation)).collect();
                Outcome::Pack { purpose: *purpose, asked, packed: pack::write(disk, items)? }
            }
            Work::Blob { name, bytes } => {
                files::write_sealed(disk, &Name::Blob(name.clone()), bytes)?;
                Outcome::Answer(Completion::BlobStored { name: name.clone() })
            }
            Work::Segment { shift, bytes } => {
                files::write_segment(disk, shift.to.last, *bytes)?;
                shift.store(disk).map(|()| Outcome::Segment)?
            }
            Work::Retire { number, shift } => {
                shift.store(disk)?;
                remove(disk, &Name::Segment(*number)).map(|()| Outcome::Nothing)?
            }
            Work::Keep { name, copies } => {
                moved::keep(disk, name, copies)?;
                Outcome::Answer(Completion::Kept { docs: copies.iter().map(|(load, _)| load.doc).collect() })
            }
            Work::Expire { before_day } => moved::expire(disk, *before_day).map(|()| Outcome::Nothing)?,
            Work::SetAside(names) => files::set_aside(disk, names).map(|()| Outcome::Nothing)?,
            Work::Remove(name) => remove(disk, name).map(|()| Outcome::Nothing)?,
        })
    }
}

pub(crate) fn remove(disk: &impl Disk, name: &Name) -> io::Result<()> {
    // A witness that outlived its segment would testify to a loss.
    name.segment().map_or(Ok(()), |number| remove(disk, &Name::Witness(number)))?;
    match disk.remove(&name.to_string()) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        // Segments must vanish oldest first, or a crash could undo a drop. A snapshot that comes back is only litter.
        _ if matches!(name, Name::Segment(_) | Name::Witness(_)) => disk.sync_names(),
        _ => Ok(()),
    }
}

impl Load {
    pub fn new(doc: DocKey, entry: &Entry) -> Self {
        let (has_summary, accounted_for) = (!entry.note.summary.is_empty(), entry.accounted_for());
        let later = entry.tail.iter().filter(|appended| appended.count > accounted_for).count();
        let gaps = entry.count.saturating_sub(accounted_for).saturating_sub(later as u64);
        let (snapshot, tail) = (entry.snapshot(doc), entry.tail.clone());
        let named = entry.lost.chunk_by(|a, b| a.0 == b.0).filter(|heads| heads[0].0 > accounted_for).count();
        let unnamed_gaps = gaps.saturating_sub(named as u64).min(u32::MAX as u64 / 2) as u32;
        // A snapshot that has lost its note may or may not hold them.
        let covered = if has_summary { accounted_for } else { entry.note.replaced };
        let lost = entry.lost.iter().filter(|(count, _)| *count > covered).map(|(_, head)| *head).collect();
        let restored = entry.note.restored.clone();
        Load {
            doc,
            snapshot,
            slot: entry.note.slot,
            tail,
            damaged: entry.damaged,
            has_summary,
            restored,
            accounted_for,
            gaps,
            unnamed_gaps,
            lost,
        }
    }

    pub fn without_tail(self) -> Self {
        Self { tail: Vec::new(), ..self }
    }

    pub fn run(&self, disk: &impl Disk) -> io::Result<(Stored, Vec<Place>)> {
        self.run_on(|name| Ok(files::open_unless_lost(disk, name)?.map(Rc::new)))
    }

    /// Checks every checksum again, since the disk may have gone bad after the start. `open` gives `None` for a lost file.
    /// Also gives the places of the records that fail.
    pub fn run_on<F: DiskFile>(
        &self,
        open: impl Fn(&Name) -> io::Result<Option<Rc<F>>>,
    ) -> io::Result<(Stored, Vec<Place>)> {
        let mut failed = Vec::new();
        let mut stored =
            Stored { damaged: self.damaged, missing: self.gaps, unnamed: self.unnamed_gaps, ..Stored::default() };
        let mut has_lost_snapshot = false;
        if let Some(name) = &self.snapshot {
            let read = open(name)?.map_or(Ok(None), |file| self.read_snapshot(&*file, name));
            match stored.note_reading(read, !self.has_summary && self.restored.is_none()) {
                Some(Stored { snapshot, changes, .. }) => (stored.snapshot, stored.changes) = (snapshot, changes),
                None => has_lost_snapshot = true,
            }
        }
        let restored = self.restored.iter().filter(|_| has_lost_snapshot).flat_map(|it| it.heads());
        stored.lost = restored.chain(&self.lost).copied().collect();
        for in_segment in self.tail.chunk_by(|a, b| a.place.segment == b.place.segment) {
            let file = open(&Name::Segment(in_segment[0].place.segment))?;
            for appended in in_segment {
                let read = file.as_deref().map_or(Ok(None), |file| self.read_changes(file, appended));
                let changes = stored.note_reading(read, appended.count > self.accounted_for);
                stored.unnamed += u32::from(changes.is_none() && appended.count > self.accounted_for);
                failed.extend(changes.is_none().then_some(appended.place));
                stored.changes.extend(changes.into_iter().flatten());
            }
        }
        Ok((stored, failed))
    }

    fn read_snapshot(&self, file: &impl DiskFile, name: &Name) -> io::Result<Option<Stored>> {
        match self.slot {
            Some(slot) => slot.read(file, self.doc),
            None => {
                Ok(files::read_sealed(file, name)?.map(|bytes| Stored { snapshot: Some(bytes), ..Stored::default() }))
            }
        }
    }

    fn read_changes(&self, file: &impl DiskFile, appended: &Appended) -> io::Result<Option<Vec<Vec<u8>>>> {
        let mut bytes = vec![0; appended.size as usize];
        patiently(|| file.read(appended.place.offset, &mut bytes))?;
        let record = record::parse(&bytes, appended.place).filter(|(header, _)| header.doc == self.doc);
        Ok(record.and_then(|(_, body)| record::parse_changes(body?)))
    }
}

impl Stored {
    fn note_reading<T>(&mut self, read: io::Result<Option<T>>, is_unaccounted_for: bool) -> Option<T> {
        self.unreadable |= read.is_err();
        let whole = read.ok().flatten();
        self.damaged |= whole.is_none();
        self.missing += u64::from(whole.is_none() && is_unaccounted_for);
        whole
    }
}
