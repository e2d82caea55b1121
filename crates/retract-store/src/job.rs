//! The slow work that runs beside the commits: reading documents, and writing and removing whole files.
//!
//! Jobs run in order. That is what lets a load read files which a later job removes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::disk::is_obstacle;
use crate::files::{self, Name};
use crate::index::{Appended, Entry, Note};
use crate::record;
use crate::{Completion, Disk, DiskFile, DocKey, Stored, Ticket};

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
    Snapshot { doc: DocKey, through: Ticket, note: Note, bytes: Vec<u8> },
    Blob { name: String, bytes: Vec<u8> },
    Segment { number: u64, bytes: u64 },
    Remove(Name),
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Answer(Completion),
    Snapshot { doc: DocKey, through: Ticket, note: Note },
    Segment,
    Nothing,
    Blocked(String),
}

#[derive(Debug)]
pub(crate) struct Load {
    doc: DocKey,
    snapshot: Option<Name>,
    pub tail: Vec<Appended>,
    damaged: bool,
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

impl Job {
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
            Work::Load(load) => Outcome::Answer(Completion::Loaded { doc: load.doc, stored: load.run(disk)? }),
            Work::Check(load) if load.run(disk)?.damaged => {
                Outcome::Answer(Completion::SnapshotWanted { doc: load.doc })
            }
            Work::Check(_) => Outcome::Nothing,
            _ if self.broken.load(Ordering::Relaxed) => return Err(io::Error::other("an earlier write failed")),
            Work::Snapshot { doc, through, note, bytes } => {
                files::write_sealed(disk, &Name::Snapshot { doc: *doc, generation: note.generation }, bytes)?;
                Outcome::Snapshot { doc: *doc, through: *through, note: note.clone() }
            }
            Work::Blob { name, bytes } => {
                files::write_sealed(disk, &Name::Blob(name.clone()), bytes)?;
                Outcome::Answer(Completion::BlobStored { name: name.clone() })
            }
            Work::Segment { number, bytes } => {
                files::write_segment(disk, *number, *bytes).map(|()| Outcome::Segment)?
            }
            Work::Remove(name) => remove(disk, name).map(|()| Outcome::Nothing)?,
        })
    }
}

pub(crate) fn remove(disk: &impl Disk, name: &Name) -> io::Result<()> {
    match disk.remove(&name.to_string()) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        // Segments must vanish oldest first, or a crash could undo a drop. A snapshot that comes back is only litter.
        _ if matches!(name, Name::Segment(_)) => disk.sync_names(),
        _ => Ok(()),
    }
}

impl Load {
    pub fn new(doc: DocKey, entry: &Entry) -> Self {
        Load { doc, snapshot: entry.snapshot(doc), tail: entry.tail.clone(), damaged: entry.damaged }
    }

    /// Checks every checksum again, since the disk may have gone bad after the start.
    pub fn run(&self, disk: &impl Disk) -> io::Result<Stored> {
        let snapshot = self.snapshot.as_ref().map_or(Ok(None), |name| files::read_sealed(disk, name))?;
        let damaged = self.damaged || snapshot.is_none() != self.snapshot.is_none();
        let mut stored = Stored { snapshot, changes: Vec::new(), damaged };
        for in_segment in self.tail.chunk_by(|a, b| a.place.segment == b.place.segment) {
            let file = files::open_unless_lost(disk, &Name::Segment(in_segment[0].place.segment))?;
            for appended in in_segment {
                match file.as_ref().and_then(|file| self.read_changes(file, appended)) {
                    Some(changes) => stored.changes.extend(changes),
                    None => stored.damaged = true,
                }
            }
        }
        Ok(stored)
    }

    fn read_changes(&self, file: &impl DiskFile, appended: &Appended) -> Option<Vec<Vec<u8>>> {
        let mut bytes = vec![0; appended.size as usize];
        file.read(appended.place.offset, &mut bytes).ok()?;
        let (_, body) = record::parse(&bytes, appended.place).filter(|(header, _)| header.doc == self.doc)?;
        record::parse_changes(body?)
    }
}
