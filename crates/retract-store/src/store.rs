//! The commit worker: turns requests into records and jobs, and answers only for what has been synced.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use retract_text::{Document, Version};

use crate::appends::Row;
use crate::cleaner::Cleaner;
use crate::disk::is_obstacle;
use crate::files::{self, Name};
use crate::findings::Met;
use crate::index::{Appended, Entry, Index, Note, OUTDATED};
use crate::job::{self, Load, Outcome, Work};
use crate::log::Log;
use crate::memos::{MemoName, Memos};
use crate::pack::{self, Item, Source};
use crate::packing::{Packs, is_litter};
use crate::reading::{Readable, patiently, read_around_errors};
use crate::record::{Kind, Place};
use crate::recovery::{End, Replay, Replayed};
use crate::span::{Shift, Span};
use crate::witness::Testimony;
use crate::{Completion, Disk, DocKey, Error, Finished, Job, Recovered, Request, Ticket};

/// The blob that a start sets to `[1]` when some of the log is gone, and nothing says whose changes it held. The peer empties it
/// once the cluster has made up for that.
pub const LOST_LOG: &str = "lost-log";

#[derive(Clone, Debug)]
pub struct Options {
    /// A segment is written once as zeros before it is used. Larger ones are made less often, but hold up the other
    /// jobs for longer. 1 to 16 MiB is sane.
    pub segment_bytes: u64,
    /// How many segments the log keeps before it asks for snapshots. A start reads them all, and fewer mean more
    /// snapshots. 4 to 64 is sane.
    pub log_segments: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { segment_bytes: 4 << 20, log_segments: 24 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum NextSegment {
    Absent,
    Writing,
    Ready,
}

/// What says what a new snapshot holds.
enum Contents {
    Summarized(Vec<u8>),
    Restored(Version, Vec<u8>),
}

pub struct Store<D: Disk> {
    pub(crate) disk: D,
    options: Options,
    log: Log<D::File>,
    pub(crate) index: Index,
    memos: Memos,
    pub(crate) cleaner: Cleaner,
    pub(crate) packs: Packs,
    met: Met,
    /// The untraced stretches that the start found.
    untraced: Met,
    /// As it will be when the jobs are done.
    span: Span,
    /// The segments before the one being written, oldest first.
    closed_segments: VecDeque<u64>,
    next_segment: NextSegment,
    pub(crate) last_generation: u64,
    pub(crate) last_ticket: Ticket,
    /// What waits for the commit: the newest append's ticket, other answers, and jobs.
    ticket: Option<Ticket>,
    staged_answers: Vec<Completion>,
    pub(crate) staged_jobs: Vec<Work>,
    /// What no longer depends on it.
    answers: Vec<Completion>,
    jobs: VecDeque<Work>,
    blocked: bool,
    failure: Option<String>,
    jobs_broken: Arc<AtomicBool>,
}

impl<D: Disk> Store<D> {
    /// Reads the log, cuts a torn tail, and clears away what a crash left behind. All that it reports is durable.
    pub fn open(disk: D, options: Options) -> Result<(Self, Recovered), Error> {
        let names = files::list(&disk)?;
        let has_lost_span = Span::is_missing(&disk, &names);
        let Replayed { index, memos, end, torn_bytes, damage, has_lost_log, damaged_segments, unlisted, .. } =
            replay(&disk, &names, has_lost_span)?;
        let docs = index.iter().map(|(&doc, entry)| entry.listed(doc)).collect();
        let mut recovered =
            Recovered { docs, memos: memos.values(), torn_bytes, damage: damage.in_words(), ..Recovered::default() };
        let mut damaged_blobs = files::read_blobs(&disk, &names, &mut recovered)?;
        let mut stored_span = Span::among(&names);
        if stored_span.is_none() && !has_lost_span {
            Shift { from: None, to: *stored_span.insert(Span::EMPTY) }.store(&disk)?;
        }
        let packs = Packs::of(&index);
        let litter: Vec<&Name> = names.iter().filter(|name| is_litter(name, &index, &packs)).collect();
        if !recovered.damage.is_empty() {
            // The note that made such a snapshot the newest may be what was damaged.
            let doubtful = litter.iter().copied().filter(|name| name.has_snapshots());
            files::set_aside(&disk, damaged_segments.iter().chain(doubtful))?;
        }
        let untraced = damage.untraced();
        let told =
            Met::decode(recovered.blobs.remove(Met::UNTRACED_BLOB).filter(|_| recovered.blobs.contains_key(LOST_LOG)));
        if recovered.blobs.remove(Met::ACCEPTED_BLOB).is_some() && has_lost_log {
            // The log may use those places again.
            job::remove(&disk, &Name::Blob(Met::ACCEPTED_BLOB.into()))?;
        }
        if has_lost_log || !untraced.0.is_subset(&told.0) {
            // The new log would hide it from a start after a crash.
            for (name, bytes) in [(LOST_LOG, vec![1]), (Met::UNTRACED_BLOB, untraced.encode())] {
                let blob = Name::Blob(name.into());
                files::write_sealed(&disk, &blob, &bytes)?;
                damaged_blobs.retain(|damaged| *damaged != blob);
            }
            recovered.blobs.insert(LOST_LOG.into(), vec![1]);
        }

        let is_stale = |name: &&Name| matches!(name, Name::Span(span) if Some(*span) != stored_span);
        names.iter().filter(is_stale).try_for_each(|name| job::remove(&disk, name))?;
        if let (Some(span), End::Commit(_, end)) = (stored_span.as_mut().filter(|it| **it != Span::EMPTY), end) {
            // Later segments are about to go.
            span.shift(Span { first: span.first.min(end.segment), last: end.segment }).store(&disk)?;
        }
        let log = Log::recover(&disk, &names, end, &unlisted, options.segment_bytes)?;
        let last = log.durable.segment;
        let closed_segments: VecDeque<u64> = files::segments_ever(&names).range(..last).copied().collect();
        let span = Span { first: closed_segments.front().copied().unwrap_or(last), last };
        // Only now is the note that replaced a snapshot sure to be durable.
        litter.into_iter().try_for_each(|name| job::remove(&disk, name))?;
        damaged_blobs.iter().try_for_each(|blob| files::move_aside(&disk, blob))?;
        Shift { from: stored_span, to: span }.store(&disk)?;

        let unnoted = index.iter().filter(|(_, entry)| entry.note.generation != 0 && entry.noted_in.is_none());
        let rescued: Vec<DocKey> = unnoted.map(|(&doc, _)| doc).collect();
        let mut store = Store {
            cleaner: Cleaner::default(),
            packs,
            met: damage.places(),
            untraced,
            span,
            closed_segments,
            next_segment: NextSegment::Absent,
            last_generation: index.values().map(|entry| entry.note.generation).max().unwrap_or(0),
            disk,
            options,
            log,
            index,
            memos,
            last_ticket: 0,
            ticket: None,
            staged_answers: Vec::new(),
            staged_jobs: Vec::new(),
            answers: Vec::new(),
            jobs: VecDeque::new(),
            blocked: false,
            failure: None,
            jobs_broken: Arc::default(),
        };
        store.cleaner.plan(&store.index, last, &store.options);
        rescued.into_iter().for_each(|doc| store.put_note(doc));
        store.log.commit()?;
        if store.met != Met::decode(recovered.blobs.remove(Met::BLOB)) {
            store.store_met();
        }
        Ok((store, recovered))
    }

    /// Stores a blob before returning. For start-up, before the workers run.
    pub fn put_blob_now(&mut self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        Ok(files::write_sealed(&self.disk, &Name::Blob(name.into()), bytes)?)
    }

    /// Gives up whatever was in the damaged bytes that the start could not trace to documents, so that they no longer fail
    /// [`crate::verify`] and [`crate::backup()`]. The peer still tells the cluster of them.
    pub fn accept_untraced_damage(&mut self) -> Result<(), Error> {
        self.settle();
        self.check_unfailed()?;
        self.put_blob_now(Met::ACCEPTED_BLOB, &self.untraced.encode())
    }

    pub fn holds(&self, doc: &DocKey) -> bool {
        self.index.contains_key(doc)
    }

    /// Does no I/O.
    pub fn submit(&mut self, request: Request) {
        match request {
            Request::Load { doc } => {
                let load = Load::new(doc, self.index.get(&doc).unwrap_or(&Entry::default()));
                self.staged_jobs.push(Work::Load(load));
            }
            _ if self.failure.is_some() => {}
            Request::Check { doc } => {
                self.staged_jobs.extend(self.index.get(&doc).map(|entry| Work::Check(Load::new(doc, entry))))
            }
            Request::Append(appends) => appends.rows().for_each(|(row, body)| self.append(row, body)),
            Request::Summarize { doc, summary } => {
                // While a snapshot is on its way, the summary might describe changes that only the snapshot holds.
                if let Some(entry) = self.index.get_mut(&doc).filter(|entry| entry.writing.is_empty()) {
                    (entry.note.summarized, entry.note.restored, entry.note.summary) = (entry.count, None, summary);
                    self.put_note(doc);
                }
            }
            Request::Snapshot { doc, through, bytes, summary } => {
                self.start_snapshot(doc, through, bytes, Contents::Summarized(summary))
            }
            Request::AllowPacks { least } => self.packs.least = Some(least.max(1)),
            Request::Pack { docs } => self.pack_tails(docs),
            Request::SetAside { doc } => {
                self.staged_jobs.extend(self.index.get(&doc).map(|entry| Work::SetAside(entry.files(doc))))
            }
            Request::Keep { docs, id, day } => {
                let none = Entry::default();
                let entries = docs.into_iter().map(|doc| (doc, self.index.get(&doc).unwrap_or(&none)));
                let copies = entries.map(|(doc, entry)| (Load::new(doc, entry), entry.note.summary.clone())).collect();
                self.staged_jobs.push(Work::Keep { name: Name::Moved { id, day }, copies });
            }
            Request::Expire { before_day } => self.staged_jobs.push(Work::Expire { before_day }),
            Request::Drop { doc } => {
                if let Some(entry) = self.index.remove(&doc) {
                    self.log.put(Kind::Drop, doc, 0, |_| {});
                    self.packs.moving.remove(&doc);
                    self.release(doc, &entry.note);
                }
            }
            Request::PutBlob { name, bytes } => self.staged_jobs.push(Work::Blob { name, bytes }),
            Request::PutMemo { name, bytes, ticket } => {
                (self.ticket, self.last_ticket) = (Some(ticket), ticket);
                self.put_memo(name, bytes);
            }
        }
    }

    /// Does no I/O. The answer, if there is one, comes from the next commit.
    pub fn finish(&mut self, finished: Finished) {
        let is_blocked = match finished.0 {
            Ok(Outcome::Overtaking(_)) => self.blocked,
            ref outcome => matches!(outcome, Ok(Outcome::Blocked(_))),
        };
        let was_blocked = std::mem::replace(&mut self.blocked, is_blocked);
        if was_blocked && !self.blocked && self.failure.is_none() && finished.0.is_ok() {
            self.answers.push(Completion::Unblocked);
        }
        self.take_outcome(finished.0, was_blocked);
    }

    fn take_outcome(&mut self, outcome: io::Result<Outcome>, was_blocked: bool) {
        match outcome {
            Ok(Outcome::Overtaking(outcome)) => self.take_outcome(Ok(*outcome), was_blocked),
            Ok(Outcome::Damaged { answer, places }) => {
                self.note_met(places);
                self.take_outcome(Ok(Outcome::Answer(answer)), was_blocked);
            }
            Ok(Outcome::Answer(Completion::BlobStored { name })) if name == Met::BLOB => {}
            Ok(Outcome::Answer(answer @ Completion::Loaded { .. })) => self.answers.push(answer),
            _ if self.failure.is_some() => {}
            Ok(Outcome::Answer(answer)) => self.answers.push(answer),
            Ok(Outcome::Snapshot { doc, through, note }) => {
                self.packs.snapshot_jobs -= 1;
                self.adopt_snapshot(doc, through, note);
            }
            Ok(Outcome::Pack { purpose, asked, packed }) => self.adopt_pack(purpose, asked, packed),
            Ok(Outcome::Segment) => self.next_segment = NextSegment::Ready,
            Ok(Outcome::Blocked(reason)) if !was_blocked => self.answers.push(Completion::Blocked { reason }),
            Ok(Outcome::Blocked(_) | Outcome::Nothing) => {}
            Err(error) => self.fail(&error),
        }
    }

    /// Writes all that was submitted, with one fsync of the log and one of its witness. Does no I/O if there is nothing to write.
    pub fn commit(&mut self) -> Vec<Completion> {
        if self.failure.is_none()
            && let Err(error) = self.try_commit()
        {
            self.fail(&error);
        }
        for mut work in self.staged_jobs.drain(..) {
            match &mut work {
                Work::Load(load) => load.tail.retain(|appended| appended.place < self.log.durable),
                _ if self.failure.is_some() => continue,
                _ => {}
            }
            self.jobs.push_back(work);
        }
        std::mem::take(&mut self.answers)
    }

    /// Call after each commit, until it gives `None`.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.pop_front().map(|work| Job { work, broken: self.jobs_broken.clone() })
    }

    /// Runs both workers on this thread until nothing is left to do. For tools, where nobody waits on a commit.
    pub fn settle(&mut self) -> Vec<Completion> {
        let mut answers = self.commit();
        while let Some(job) = self.poll_job() {
            self.finish(job.run(&self.disk));
            if self.jobs.is_empty() {
                answers.extend(self.commit());
            }
        }
        answers
    }

    /// A store says [`Completion::Failed`] once, and then ignores writes.
    pub fn check_unfailed(&self) -> Result<(), Error> {
        self.failure.as_ref().map_or(Ok(()), |reason| Err(io::Error::other(reason.clone()).into()))
    }

    fn try_commit(&mut self) -> io::Result<()> {
        self.write_gathered();
        self.rewrite_sparse_packs();
        let step = self.cleaner.step(&self.index, self.packs.least);
        for doc in step.copy_notes {
            self.put_note(doc);
        }
        if self.closed_segments.front().is_some_and(|oldest| *oldest < self.cleaner.free_before) {
            for (name, bytes) in self.memos.take_before(self.cleaner.free_before) {
                self.put_memo(name, bytes);
            }
        }
        self.log.commit()?;
        self.answers.extend(self.ticket.take().map(|through| Completion::Durable { through }));
        self.answers.append(&mut self.staged_answers);
        self.answers.extend(step.want_snapshots.into_iter().map(|doc| Completion::SnapshotWanted { doc }));
        self.answers.extend(step.want_pack.map(|docs| Completion::PackWanted { docs }));
        self.advance_segments()
    }

    /// A segment whose successor is not ready, or cannot be opened yet, just grows, so a commit never waits for a job.
    fn advance_segments(&mut self) -> io::Result<()> {
        let end = self.log.durable;
        match self.next_segment {
            NextSegment::Absent if end.offset >= self.options.segment_bytes / 2 => {
                let shift = self.span.shift(Span { last: end.segment + 1, ..self.span });
                self.staged_jobs.push(Work::Segment { shift, bytes: self.options.segment_bytes });
                self.next_segment = NextSegment::Writing;
            }
            NextSegment::Ready if end.offset >= self.options.segment_bytes && !self.log.is_unused() => {
                self.log = match Log::begin(&self.disk, end.segment + 1, end.offset, self.options.segment_bytes) {
                    Err(error) if is_obstacle(&error) => return Ok(()),
                    begun => begun?,
                };
                self.closed_segments.push_back(end.segment);
                self.next_segment = NextSegment::Absent;
                self.cleaner.plan(&self.index, end.segment + 1, &self.options);
            }
            _ => {}
        }
        // The segment with the newest record always stays, so that a log without records is known to be new or lost.
        let free_before = self.cleaner.free_before.min(self.log.durable.segment - u64::from(self.log.is_unused()));
        let free_before = free_before.min(self.memos.oldest_segment().unwrap_or(u64::MAX));
        while let Some(number) = self.closed_segments.pop_front_if(|segment| *segment < free_before) {
            let first = self.closed_segments.front().copied().unwrap_or(self.log.durable.segment);
            self.staged_jobs.push(Work::Retire { number, shift: self.span.shift(Span { first, ..self.span }) });
        }
        Ok(())
    }

    fn append(&mut self, &Row { doc, ticket, only, .. }: &Row, body: &[u8]) {
        (self.ticket, self.last_ticket) = (Some(ticket), ticket);
        if !body.is_empty() {
            let entry = self.index.entry(doc).or_default();
            entry.count += 1;
            let (place, size) = self.log.put_append(doc, entry.count, body, only);
            entry.tail.push(Appended { place, size, count: entry.count, ticket });
        }
    }

    /// Keeps the summary, as an outdated one. It tells the peer what the copy once had, and so whether that is all back.
    pub(crate) fn start_restored_snapshot(
        &mut self,
        doc: DocKey,
        through: Ticket,
        document: &Document,
        summary: Vec<u8>,
    ) {
        self.start_snapshot(doc, through, document.save(), Contents::Restored(document.version(), summary));
    }

    fn start_snapshot(&mut self, doc: DocKey, through: Ticket, bytes: Vec<u8>, contents: Contents) {
        let entry = self.index.entry(doc).or_default();
        // An older snapshot that arrives late lacks appends which are no longer in the tail.
        if through < entry.replaced_through {
            return;
        }
        entry.replaced_through = through;
        self.last_generation += 1;
        entry.writing.push(self.last_generation);
        let replaced = entry.count_through(through);
        let (summarized, restored, summary) = match contents {
            Contents::Summarized(summary) => (replaced, None, summary),
            Contents::Restored(version, summary) => (OUTDATED, Some(Box::new(version)), summary),
        };
        let note = Note { generation: self.last_generation, slot: None, replaced, summarized, restored, summary };
        self.packs.moving.remove(&doc);
        self.packs.gathered.push_back(Item { doc, note, source: Source::Snapshot(through, bytes) });
    }

    /// The file is durable. It counts once its note is, and only then does the file before it go.
    pub(crate) fn adopt_snapshot(&mut self, doc: DocKey, through: Ticket, note: Note) {
        let generation = note.generation;
        let Some(entry) = self.index.get_mut(&doc).filter(|entry| entry.writing.contains(&generation)) else {
            return self.release(doc, &note);
        };
        entry.writing.retain(|&other| other != generation);
        entry.damaged = false;
        self.replace_note(doc, note);
        self.staged_answers.push(Completion::SnapshotStored { doc, through });
    }

    pub(crate) fn replace_note(&mut self, doc: DocKey, note: Note) {
        let old = self.index.get_mut(&doc).expect("only indexed documents have notes").set_note(note);
        self.release(doc, &old);
        self.put_note(doc);
    }

    fn note_met(&mut self, places: Vec<Place>) {
        let known = self.met.0.len();
        self.met.0.extend(places);
        if self.met.0.len() > known {
            self.store_met();
        }
    }

    fn store_met(&mut self) {
        self.staged_jobs.push(Work::Blob { name: Met::BLOB.into(), bytes: self.met.encode() });
    }

    fn put_note(&mut self, doc: DocKey) {
        let entry = self.index.get_mut(&doc).expect("only indexed documents have notes");
        let (place, _) = self.log.put(Kind::Note, doc, entry.count, |out| entry.note.put(out));
        entry.noted_in = Some(place.segment);
    }

    fn put_memo(&mut self, name: MemoName, bytes: Vec<u8>) {
        let (place, _) = self.log.put(Kind::Memo, name, 0, |out| out.extend_from_slice(&bytes));
        self.memos.put(name, place.segment, bytes);
    }

    /// After a failed write or fsync nobody knows what the disk holds, and a retry that succeeds proves nothing.
    fn fail(&mut self, error: &io::Error) {
        self.failure.get_or_insert_with(|| error.to_string());
        self.answers.push(Completion::Failed { reason: error.to_string() });
    }
}

/// A disk that reads nothing at all is not damaged but out of order, and the peer must not start as an empty one.
fn replay(disk: &impl Disk, names: &[Name], has_lost_span: bool) -> Result<Replayed, Error> {
    let (mut replay, mut has_read_any, mut unread) = (Replay::default(), false, None);
    for number in files::segments_ever(names) {
        let read = match names.binary_search(&Name::Segment(number)) {
            Ok(at) => read_around_errors(&patiently(|| disk.open(&names[at].to_string()))?)?,
            Err(_) => Readable::default(),
        };
        replay.read_segment(number, &read, &Testimony::read(disk, number))?;
        (has_read_any, unread) = (has_read_any || read.has_read_any, read.unread.or(unread));
    }
    match unread.filter(|_| !has_read_any) {
        Some((_, cause)) => Err(cause.into()),
        None => Ok(replay.finish(names, names, has_lost_span, |_| false, || pack::scan(disk, names))?),
    }
}
