//! Reading every document out of a folder that a running peer may be writing, without a lock or its help.

use std::collections::BTreeSet;
use std::io;

use crate::files::{self, Name};
use crate::job::Load;
use crate::record::{self, Place};
use crate::recovery::{Replay, Replayed};
use crate::{Disk, DiskFile, DocKey, Error, Recovered, Stored};

/// How often to look again for something that the peer may have moved, before calling it damaged.
const ATTEMPTS: usize = 8;

/// Visits each document once, with at least all that was durable when the call began. Returns the damage found
/// outside the documents.
pub fn for_each_document(
    disk: &impl Disk,
    mut visit: impl FnMut(DocKey, Stored) -> Result<(), Error>,
) -> Result<Vec<String>, Error> {
    let mut visited = BTreeSet::new();
    let mut attempts_left = ATTEMPTS;
    loop {
        attempts_left -= 1;
        let (names, replayed) = replay(disk)?;
        let mut unfinished = false;
        for (&doc, entry) in &replayed.index {
            if visited.contains(&doc) {
                continue;
            }
            // Compaction may have replaced the document's files since the replay, which looks the same as damage.
            let stored = Load::new(doc, entry).run(disk)?;
            if stored.damaged && attempts_left > 0 {
                unfinished = true;
            } else {
                visited.insert(doc);
                visit(doc, stored)?;
            }
        }
        if !unfinished {
            let mut recovered = Recovered { damage: replayed.damage, ..Recovered::default() };
            files::read_blobs(disk, &names, &mut recovered)?;
            return Ok(recovered.damage);
        }
    }
}

fn replay(disk: &impl Disk) -> Result<(Vec<Name>, Replayed), Error> {
    let mut segments = open_segments(disk)?;
    if segments.is_empty() {
        return Err(Error::Invalid("the folder holds no Retract log".into()));
    }
    // A segment made ready for later is left out. All but the last of the rest are then closed for good.
    let (last, file) = &segments[segments.len() - 1];
    let first_record = Place { segment: *last, offset: files::HEADER_BYTES as u64 };
    let begun =
        file.read_all()?.get(files::HEADER_BYTES..).and_then(|rest| record::parse(rest, first_record)).is_some();
    if !begun && segments.len() > 1 {
        segments.pop();
    }
    let mut replay = Replay::default();
    for (number, (segment, file)) in segments.iter().enumerate() {
        let mut bytes = file.read_all()?;
        if number + 1 == segments.len() {
            // A read can pass a spot just before the peer writes there, and still see the commit after it.
            // Up to where two reads agree, nothing was missed.
            let again = file.read_all()?;
            bytes.truncate(bytes.iter().zip(&again).take_while(|(a, b)| a == b).count());
        }
        replay.read_segment(*segment, &bytes)?;
    }
    let names = files::list(disk)?;
    let replayed = replay.finish(&names);
    Ok((names, replayed))
}

/// Opens all the segments of one moment. An open file stays readable when the peer removes it.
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
