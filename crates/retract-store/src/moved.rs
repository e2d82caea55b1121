//! Copies that the peer has handed on. They stay for a while, for backups alone: a document can reach its new homes after
//! their backups, and leave its old ones before theirs.

use std::io;

use crate::files::{self, Name};
use crate::reading::patiently;
use crate::{Disk, DiskFile, DocKey, Stored, job, record};

/// The body is the snapshot, which may be empty, and then the changes.
pub(crate) fn keep(disk: &impl Disk, doc: DocKey, day: u64, stored: &Stored) -> io::Result<()> {
    let snapshot = stored.snapshot.as_deref().unwrap_or_default();
    let body = record::pack([snapshot].into_iter().chain(stored.changes.iter().map(Vec::as_slice)));
    files::write_sealed(disk, &Name::Moved { doc, day }, &body)
}

pub(crate) fn expire(disk: &impl Disk, before_day: u64) -> io::Result<()> {
    let is_old = |name: &Name| matches!(name, Name::Moved { day, .. } if *day < before_day);
    files::list(disk)?.into_iter().filter(is_old).try_for_each(|name| job::remove(disk, &name))
}

/// What to tell the operator if [`read`] fails.
pub(crate) fn problem(name: &Name, cause: &io::Error) -> String {
    format!(
        "{name} cannot be read: {cause}. Other peers have that document now, so remove the file and back up every peer again"
    )
}

/// `None` if it has expired meanwhile.
pub(crate) fn read(disk: &impl Disk, name: &Name) -> io::Result<Option<Stored>> {
    let bytes = match patiently(|| disk.open(&name.to_string())?.read_all()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let parts = files::unseal(name, bytes).and_then(|body| record::parse_changes(&body));
    let mut parts = parts.ok_or_else(|| io::Error::other("it fails its checksum"))?.into_iter();
    let snapshot = parts.next().filter(|bytes| !bytes.is_empty());
    Ok(Some(Stored { snapshot, changes: parts.collect(), ..Stored::default() }))
}
