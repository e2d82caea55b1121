//! Reading every document out of a folder that a running peer may be writing, without a lock or its help.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;

use crate::files::{self, Name};
use crate::findings::{Damage, Met};
use crate::job::Load;
use crate::reading::read_around_errors;
use crate::record::{self, Place};
use crate::recovery::{Replay, Replayed};
use crate::witness::Testimony;
use crate::{Disk, DocKey, Error, Recovered, Stored};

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
}

/// Visits each document that stays in the folder once, with at least all that was durable when the call began. Returns
/// the damage found outside the documents, unless the peer has mended it.
pub fn for_each_document(
    disk: &impl Disk,
    visit: impl FnMut(DocKey, Stored) -> Result<(), Error>,
) -> Result<Vec<String>, Error> {
    walk(disk, visit).map(|Unseen { damage, .. }| [damage.open, damage.unmet].concat())
}

/// Those that are whole.
pub fn read_blobs(disk: &impl Disk) -> Result<BTreeMap<String, Vec<u8>>, Error> {
    let mut recovered = Recovered::default();
    files::read_blobs(disk, &files::list(disk)?, &mut recovered)?;
    Ok(recovered.blobs)
}

/// Also visits the documents that are dropped meanwhile, as far as the process may keep their files open.
pub(crate) fn walk(
    disk: &impl Disk,
    mut visit: impl FnMut(DocKey, Stored) -> Result<(), Error>,
) -> Result<Unseen, Error> {
    let (mut visited, mut put_off) = (BTreeSet::new(), BTreeSet::new());
    let mut attempts_left = ATTEMPTS;
    loop {
        attempts_left -= 1;
        let (names, replayed, mut open) = replay(disk)?;
        open_snapshots(disk, &replayed, &mut open);
        let mut unfinished = false;
        // Those whose files may still go come first.
        let is_safe = |name: Option<Name>| name.is_none_or(|name| open.contains_key(&name));
        let mut owed: Vec<_> = replayed.index.iter().filter(|(doc, _)| !visited.contains(*doc)).collect();
        owed.sort_by_key(|(doc, entry)| is_safe(entry.snapshot(**doc)));
        for (&doc, entry) in owed {
            // Compaction may have replaced the document's files since the replay, which looks the same as damage.
            let (stored, _) = Load::new(doc, entry).run_on(|name| match open.get(name) {
                Some(file) => Ok(Some(file.clone())),
                None => Ok(files::open_unless_lost(disk, name)?.map(Rc::new)),
            })?;
            if stored.damaged && attempts_left > 0 {
                unfinished = true;
                put_off.insert(doc);
            } else {
                visited.insert(doc);
                visit(doc, stored)?;
            }
        }
        if !unfinished {
            let mut recovered = Recovered::default();
            files::read_blobs(disk, &names, &mut recovered)?;
            let mut damage = replayed.damage.sort(&Met::decode(recovered.blobs.remove(Met::BLOB)));
            damage.open.extend(recovered.damage);
            return Ok(Unseen { damage, left: &put_off - &visited });
        }
    }
}

fn open_snapshots<D: Disk>(disk: &D, replayed: &Replayed, open: &mut OpenFiles<D::File>) {
    let mut opened = Vec::new();
    for name in replayed.index.iter().filter_map(|(&doc, entry)| entry.snapshot(doc)) {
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
    let mut segments = open_segments(disk)?;
    if segments.is_empty() {
        return Err(Error::Invalid("the folder holds no Retract log".into()));
    }
    // A segment made ready for later is left out. All but the last of the rest are then closed for good.
    let (last, file) = &segments[segments.len() - 1];
    let first_record = Place { segment: *last, offset: files::HEADER_BYTES as u64 };
    let read = read_around_errors(file)?;
    let begun = read.unread.is_some()
        || Testimony::read(disk, *last).end() > 0
        || read.bytes.get(files::HEADER_BYTES..).and_then(|rest| record::parse(rest, first_record)).is_some();
    if !begun && segments.len() > 1 {
        segments.pop();
    }
    let mut replay = Replay::default();
    for (number, (segment, file)) in segments.iter().enumerate() {
        let testimony = Testimony::read(disk, *segment);
        let mut read = read_around_errors(file)?;
        if number + 1 == segments.len() {
            // A read can pass a spot just before the peer writes there, and still see the commit after it.
            // Up to where two reads agree, nothing was missed.
            let again = read_around_errors(file)?.bytes;
            read.bytes.truncate(read.bytes.iter().zip(&again).take_while(|(a, b)| a == b).count());
        }
        replay.read_segment(*segment, &read, &testimony)?;
    }
    let names = files::list(disk)?;
    let replayed = replay.finish(&names);
    Ok((names, replayed, segments.into_iter().map(|(number, file)| (Name::Segment(number), Rc::new(file))).collect()))
}

/// Opens all the segments of one moment.
fn open_segments<D: Disk>(disk: &D) -> Result<Vec<(u64, D::File)>, Error> {
    let numbers = || io::Result::Ok(files::list(disk)?.iter().filter_map(Name::segment).collect::<Vec<_>>());
    for _ in 0..ATTEMPTS {
        let before = numbers()?;
        let opened: io::Result<Vec<_>> =
            before.iter().map(|&number| Ok((number, disk.open(&Name::Segment(number).to_string())?))).collect();
        if numbers()? == before {
            return Ok(opened?);
        }
    }
    Err(Error::Invalid("the log changes too fast to be read; try again".into()))
}
