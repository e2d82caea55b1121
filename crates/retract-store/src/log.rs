//! The writing end of the log: gathering records into a commit, and moving on to the next segment.

use std::io;

use retract_text::Head;

use crate::files::{self, Name};
use crate::reading::patiently;
use crate::record::{self, Header, Kind, Place};
use crate::recovery::End;
use crate::witness::{self, Witness, Witnessed};
use crate::{Disk, DiskFile, DocKey, job};

/// Room for an ordinary commit. The buffer gives back whatever a larger one took.
const BUFFER_BYTES: usize = 256 << 10;

pub(crate) struct Log<F> {
    file: F,
    witness: Witness<F>,
    /// Everything before this is synced.
    pub durable: Place,
    /// The commit that is being gathered. It goes at `durable`.
    buffer: Vec<u8>,
    /// Where the segment before ended, until a record says so.
    begin: Option<u64>,
}

impl<F: DiskFile> Log<F> {
    /// Makes what a replay accepted durable, and removes the rest. Safe to interrupt anywhere.
    pub fn recover(
        disk: &impl Disk<File = F>,
        names: &[Name],
        end: End,
        unlisted: &[Witnessed],
        segment_bytes: u64,
    ) -> io::Result<Self> {
        let segments = || names.iter().filter_map(Name::segment);
        let active = match end {
            End::Nowhere => 0,
            End::Commit(_, end) => end.segment,
            End::Damaged(_) => files::segments_ever(names).pop_last().unwrap_or(0),
        };
        for number in files::segments_ever(names).into_iter().rev().filter(|&number| number > active) {
            job::remove(disk, &Name::Segment(number))?;
        }
        let previous_end = match end {
            End::Nowhere => 0,
            End::Commit(start, end) => return Self::resume(disk, start, end, unlisted, segment_bytes),
            End::Damaged(offset) => {
                segments().try_for_each(|number| disk.open_to_write(&Name::Segment(number).to_string())?.sync())?;
                offset
            }
        };
        witness::complete(disk, unlisted, segment_bytes)?;
        files::write_segment(disk, active + 1, segment_bytes)?;
        let mut log = Self::begin(disk, active + 1, previous_end, segment_bytes)?;
        log.put_begin();
        log.commit().map(|()| log)
    }

    /// Opens the log after its last whole record, and erases what follows in that segment.
    ///
    /// The last commit is written again. Its fsync may never have run, or may have failed, after which Linux keeps
    /// the bytes in its cache, calls them clean, and reports success to the next fsync. For the same reason, what
    /// already reads as zeros is erased too.
    ///
    /// The header takes this release's version, which shuts earlier ones out before anything is stored in a new format.
    fn resume(
        disk: &impl Disk<File = F>,
        last_commit: Place,
        end: Place,
        unlisted: &[Witnessed],
        segment_bytes: u64,
    ) -> io::Result<Self> {
        let file = disk.open_to_write(&Name::Segment(end.segment).to_string())?;
        let mut commit = vec![0; (end.offset - last_commit.offset) as usize];
        patiently(|| file.read(last_commit.offset, &mut commit))?;
        file.write(0, &files::header(files::VERSION))?;
        file.write(last_commit.offset, &commit)?;
        files::write_zeros(&file, end.offset..file.size()?)?;
        file.sync()?;
        witness::complete(disk, unlisted, segment_bytes)?;
        let witness = Witness::open(disk, end.segment, segment_bytes)?;
        Ok(Log { file, witness, durable: end, buffer: Vec::new(), begin: None })
    }

    /// Starts on an empty segment, after one that ended at `previous_end`.
    pub fn begin(disk: &impl Disk<File = F>, segment: u64, previous_end: u64, segment_bytes: u64) -> io::Result<Self> {
        let file = disk.open_to_write(&Name::Segment(segment).to_string())?;
        let durable = Place { segment, offset: files::HEADER_BYTES as u64 };
        let witness = Witness::open(disk, segment, segment_bytes)?;
        Ok(Log { file, witness, durable, buffer: Vec::new(), begin: Some(previous_end) })
    }

    /// Adds a record to the commit, and returns its place and size.
    pub fn put(&mut self, kind: Kind, doc: DocKey, count: u64, body: impl FnOnce(&mut Vec<u8>)) -> (Place, u32) {
        self.put_begin();
        self.put_record(kind, doc, count, None, body)
    }

    /// The same for some changes. `only` may name the one that there is.
    pub fn put_append(&mut self, doc: DocKey, count: u64, changes: &[u8], only: Option<Head>) -> (Place, u32) {
        self.put_begin();
        self.put_record(Kind::Changes, doc, count, only, |out| out.extend_from_slice(changes))
    }

    pub fn is_unused(&self) -> bool {
        self.begin.is_some()
    }

    fn put_begin(&mut self) {
        if let Some(previous_end) = self.begin.take() {
            self.put_record(Kind::Begin, DocKey::default(), previous_end, None, |_| {});
        }
    }

    fn put_record(
        &mut self,
        kind: Kind,
        doc: DocKey,
        count: u64,
        only: Option<Head>,
        body: impl FnOnce(&mut Vec<u8>),
    ) -> (Place, u32) {
        let place = Place { offset: self.durable.offset + self.buffer.len() as u64, ..self.durable };
        let header = Header { kind, starts_commit: self.buffer.is_empty(), doc, count };
        let size = record::put(&mut self.buffer, place, header, body);
        let body = &self.buffer[self.buffer.len() + record::HEADER_BYTES - size as usize..];
        self.witness.gather(Witnessed::of(place, header, body, only));
        (place, size)
    }

    pub fn commit(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            self.file.write(self.durable.offset, &self.buffer)?;
            self.file.sync()?;
            self.witness.commit()?;
            self.durable.offset += self.buffer.len() as u64;
            self.buffer.clear();
            self.buffer.shrink_to(BUFFER_BYTES);
        }
        Ok(())
    }
}
