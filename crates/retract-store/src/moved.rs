//! Copies that the peer has handed on. They stay for a while, for backups alone: a document can reach its new homes after
//! their backups, and leave its old ones before theirs.

use std::io;

use crate::files::{self, Name};
use crate::job::Load;
use crate::reading::patiently;
use crate::{Disk, DiskFile, DocKey, Stored, job, record};

/// The first part of a file. In an earlier release's, that is the snapshot of the one document whose ID the file has.
const MANY: &[u8] = &[0];

pub(crate) struct Moved {
    pub doc: DocKey,
    pub summary: Vec<u8>,
    pub stored: Stored,
}

/// Copies that leave together share a file, and so its two syncs. Each is its key, its summary, its snapshot, which may be empty,
/// and its changes.
pub(crate) fn keep(disk: &impl Disk, name: &Name, copies: &[(Load, Vec<u8>)]) -> io::Result<()> {
    let mut parts = vec![MANY.to_vec()];
    for (load, summary) in copies {
        let Stored { snapshot, changes, .. } = load.run(disk)?.0;
        let start = [&load.doc[..], summary, snapshot.as_deref().unwrap_or_default()];
        parts.push(record::pack(start.into_iter().chain(changes.iter().map(Vec::as_slice))));
    }
    files::write_sealed(disk, name, &record::pack(&parts))
}

pub(crate) fn expire(disk: &impl Disk, before_day: u64) -> io::Result<()> {
    let is_old = |name: &Name| matches!(name, Name::Moved { day, .. } if *day < before_day);
    files::list(disk)?.into_iter().filter(is_old).try_for_each(|name| job::remove(disk, &name))
}

pub fn has_moved_copies(disk: &impl Disk) -> io::Result<bool> {
    Ok(files::list(disk)?.iter().any(|name| matches!(name, Name::Moved { .. })))
}

/// What to tell the operator if [`read`] fails.
pub(crate) fn problem(name: &Name, cause: &io::Error) -> String {
    format!(
        "{name} cannot be read: {cause}. Other peers have its documents now, so remove the file and back up every peer again"
    )
}

/// None if it has expired meanwhile.
pub(crate) fn read(disk: &impl Disk, name: &Name) -> io::Result<Vec<Moved>> {
    let Name::Moved { id, .. } = *name else { return Ok(Vec::new()) };
    let bytes = match patiently(|| disk.open(&name.to_string())?.read_all()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        read => read?,
    };
    let parse = |body: Vec<u8>| match record::parse_changes(&body)? {
        parts if parts.first()? == MANY => parts[1..].iter().map(|it| Moved::of(record::parse_changes(it)?)).collect(),
        parts => Some(vec![Moved::of([id.to_vec(), Vec::new()].into_iter().chain(parts))?]),
    };
    files::unseal(name, bytes).and_then(parse).ok_or_else(|| io::Error::other("it fails its checksum"))
}

impl Moved {
    fn of(parts: impl IntoIterator<Item = Vec<u8>>) -> Option<Self> {
        let mut parts = parts.into_iter();
        let (doc, summary) = (parts.next()?.try_into().ok()?, parts.next()?);
        let snapshot = parts.next().filter(|bytes| !bytes.is_empty());
        Some(Self { doc, summary, stored: Stored { snapshot, changes: parts.collect(), ..Stored::default() } })
    }
}
