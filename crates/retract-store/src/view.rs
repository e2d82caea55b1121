//! Reading every document out of a folder that a running peer may be writing, without a lock or its help.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;

use crate::files::{self, Name};
use crate::findings::{Damage, Met};
use crate::job::Load;
use crate::pack;
use crate::reading::{Readable, read_around_errors};
use crate::record::{self, Place};
use crate::recovery::{Replay, Replayed};
use crate::span::Span;
use crate::witness::Testimony;
use crate::{Disk, DocKey, Error, LOST_LOG, Recovered, Stored};

/// How often to look again for something that the peer may have moved, before calling it damaged.
const ATTEMPTS: usize = 8;
/// How many descriptors are given back once they have run out, for the files that are opened one at a time.
const SPARE_FILES: usize = 8;

/// An open file stays readable when the peer removes it.
type OpenFiles<F> = BTreeMap<Name, Rc<F>>;

/// What a walk did not visit.
pub(crate) struct Unseen {
    /// The damage found outside the documents.
    pub damage: Damage,
    /// Documents that were dropped before they could be read.
    pub left: BTreeSet<DocKey>,
    /// All that were dropped, as far back as the log goes.
    pub dropped: BTreeSet<DocKey>,
}

/// Visits each document that stays in the folder once, with at least all that was durable when the call began. Returns
/// the damage found outside the documents, unless the peer has mended it.
pub fn for_each_document(
    disk: &impl Disk,
    mut visit: impl FnMut(DocKey, Stored) -> Result<(), Error>,
) -> Result<Vec<String>, Error> {
    walk(disk, |doc, stored, _| visit(doc, stored)).map(|Unseen { damage, .. }| [damage.open, damage.unmet].concat())
}

/// Those that are whole.
pub fn read_blobs(disk: &impl Disk) -> Result<BTreeMap<String, Vec<u8>>, Error> {
    let mut recovered = Recovered::default();
    files::read_blobs(disk, &files::list(disk)?, &mut recovered)?;
    Ok(recovered.blobs)
}

/// Also visits the documents that are dropped meanwhile, as far as the process may keep their files open. Each comes with its summary.
pub(crate) fn walk(
    disk: &impl Disk,
    mut visit: impl FnMut(DocKey, Stored, &[u8]) -> Result<(), Error>,
) -> Result<Unseen, Error> {
    // After the first attempt, only these are owed. Others that the peer is busy with by then are no damage.
    let (mut put_off, mut left) = (None::<BTreeSet<DocKey>>, BTreeSet::new());
    let (mut attempts_left, mut dropped) = (ATTEMPTS, BTreeSet::new());
    loop {
        attempts_left -= 1;
        let (names, mut replayed, mut open) = replay(disk)?;
        open_snapshots(disk, replayed.index.iter().filter_map(|(&doc, entry)| entry.snapshot(doc)), &mut open);
        dropped.append(&mut replayed.dropped);
        let docs = put_off.take().unwrap_or_else(|| replayed.index.keys().copied().collect());
        // Those whose files may still go come first.
        let is_safe = |name: Option<Name>| name.is_none_or(|name| open.contains_key(&name));
        let mut owed: Vec<_> = replayed.index.iter().filter(|(doc, _)| docs.contains(*doc)).collect();
        owed.sort_by_key(|(doc, entry)| is_safe(entry.snapshot(**doc)));
        for (&doc, entry) in owed {
            // Compaction may have replaced the document's files since the replay, which looks the same as damage.
            let (stored, _) = Load::new(doc, entry).run_on(|name| match open.get(name) {
                Some(file) => Ok(Some(file.clone())),
                None => Ok(files::open_unless_lost(disk, name)?.map(Rc::new)),
            })?;
            if stored.damaged && attempts_left > 0 {
                put_off.get_or_insert_default().insert(doc);
                // A snapshot alone, which the log does not name, may be of a document that had left before.
                left.extend((entry.count > 0 || entry.noted_in.is_some()).then_some(doc));
            } else {
                left.remove(&doc);
                visit(doc, stored, &entry.note.summary)?;
            }
        }
        if put_off.is_none() {
            replayed.damage.retain_documents(&docs);
            let mut recovered = Recovered::default();
            files::read_blobs(disk, &names, &mut recovered)?;
            let is_made_up = recovered.blobs.get(LOST_LOG).is_some_and(Vec::is_empty);
            let mut made_up = Met::decode(recovered.blobs.remove(Met::UNTRACED_BLOB).filter(|_| is_made_up));
            made_up.0.extend(Met::decode(recovered.blobs.remove(Met::ACCEPTED_BLOB)).0);
            let mut damage = replayed.damage.sort(&Met::decode(recovered.blobs.remove(Met::BLOB)), &made_up);
            damage.open.extend(recovered.damage);
            return Ok(Unseen { damage, left, dropped });
        }
    }
}

fn open_snapshots<D: Disk>(disk: &D, names: impl Iterator<Item = Name>, open: &mut OpenFiles<D::File>) {
    let mut opened = Vec::new();
    for name in BTreeSet::from_iter(names.filter(|name| !open.contains_key(name))) {
        match files::open_unless_lost(disk, &name) {
            Ok(file) => opened.extend(file.map(|file| (name, Rc::new(file)))),
            Err(_) => {
                opened.truncate(opened.len().saturating_sub(SPARE_FILES));
                break;
            }
        }
    }
    open.extend(opened);
}

type Replaying<F> = (Vec<Name>, Replayed, OpenFiles<F>);

fn replay<D: Disk>(disk: &D) -> Result<Replaying<D::File>, Error> {
    let (log_names, mut open) = open_segments(disk)?;
    if open.is_empty() {
        return Err(Error::Invalid("the folder holds no Retract log".into()));
    }
    // A document that leaves once the log has been read must not take its snapshot along.
    open_snapshots(disk, log_names.iter().filter(|name| name.has_snapshots()).cloned(), &mut open);
    let read =
        |segment| open.get(&Name::Segment(segment)).map_or(Ok(Readable::default()), |it| read_around_errors(&**it));
    let mut segments = Vec::from_iter(files::segments_ever(&log_names));
    // A segment made ready for later is left out. All but the last of the rest are then closed for good.
    let last = segments[segments.len() - 1];
    let first_record = Place { segment: last, offset: files::HEADER_BYTES as u64 };
    let Readable { bytes, unread, .. } = read(last)?;
    let begun = unread.is_some()
        || Testimony::read(disk, last).end() > 0
        || bytes.iter().all(|&byte| byte == 0)
        || bytes.get(files::HEADER_BYTES..).and_then(|rest| record::parse(rest, first_record)).is_some();
    if !begun && segments.contains(&(last - 1)) {
        segments.pop();
    }
    let mut replay = Replay::default();
    for &segment in &segments {
        let testimony = Testimony::read(disk, segment);
        let mut found = read(segment)?;
        if segments.last() == Some(&segment) {
            // A read can pass a spot just before the peer writes there, and still see the commit after it.
            // Up to where two reads agree, nothing was missed.
            let again = read(segment)?.bytes;
            found.bytes.truncate(found.bytes.iter().zip(&again).take_while(|(a, b)| a == b).count());
        }
        replay.read_segment(segment, &found, &testimony)?;
    }
    // The second list has the file if a first start has made it meanwhile.
    let is_span_missing = Span::is_missing(disk, &log_names);
    let names = files::list(disk)?;
    let (has_lost_span, scan) = (is_span_missing && Span::among(&names).is_none(), || pack::scan(disk, &names));
    let replayed = replay.finish(&log_names, &names, has_lost_span, |name| open.contains_key(name), scan)?;
    Ok((names, replayed, open))
}

/// Opens all the segments of one moment, and gives the folder's files at that moment.
fn open_segments<D: Disk>(disk: &D) -> Result<(Vec<Name>, OpenFiles<D::File>), Error> {
    let log_of = |names: &[Name]| {
        (Vec::from_iter(names.iter().filter_map(Name::segment)), files::segments_ever(names), Span::among(names))
    };
    for _ in 0..ATTEMPTS {
        let before = files::list(disk)?;
        let open = |name: Name| disk.open(&name.to_string()).map(|file| (name, Rc::new(file)));
        let opened: io::Result<_> = before.iter().filter_map(Name::segment).map(Name::Segment).map(open).collect();
        if log_of(&files::list(disk)?) == log_of(&before) {
            return Ok((before, opened?));
        }
    }
    Err(Error::Invalid("the log changes too fast to be read; try again".into()))
}
