//! Which segments the log has, so that those at its ends are missed when they are gone.
//!
//! The numbers are the name of an empty file. That changes in one step, and on a full disk too. A segment is durable before the
//! name includes it, and the name leaves it out before it is removed, so a crash never leaves the name claiming too much.
//!
//! The file is there before any other gets this release's header, so it is missed too.

use std::collections::BTreeSet;
use std::io;

use crate::Disk;
use crate::files::{self, Name};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span {
    pub first: u64,
    pub last: u64,
}

/// A change of the name. `from` is `None` if the file was deleted.
#[derive(Debug)]
pub(crate) struct Shift {
    pub from: Option<Span>,
    pub to: Span,
}

impl Span {
    /// Claims nothing. A new folder has it until its log has a record, and one of an earlier release until that is shut out.
    pub const EMPTY: Span = Span { first: 0, last: 0 };

    /// Whether the folder has had the file, and it is not among `names`.
    pub fn is_missing(disk: &impl Disk, names: &[Name]) -> bool {
        let mut headed = names.iter().filter(|name| matches!(name, Name::Segment(_) | Name::Blob(_)));
        Span::among(names).is_none() && headed.any(|name| files::version_of(disk, name) > Some(1))
    }

    /// The latest, should one folder have been copied over another.
    pub fn among(names: &[Name]) -> Option<Span> {
        names.iter().filter_map(|name| if let Name::Span(span) = name { Some(*span) } else { None }).max()
    }

    /// Its first and its last segment, if they are not among these.
    pub fn missing_ends(self, segments: &BTreeSet<u64>) -> BTreeSet<u64> {
        [self.first, self.last].into_iter().filter(|end| self != Span::EMPTY && !segments.contains(end)).collect()
    }

    pub fn shift(&mut self, to: Span) -> Shift {
        Shift { from: Some(std::mem::replace(self, to)), to }
    }
}

impl Shift {
    /// Safe to repeat.
    pub fn store(&self, disk: &impl Disk) -> io::Result<()> {
        let to = Name::Span(self.to).to_string();
        if self.from != Some(self.to) {
            let from = self.from.ok_or(io::ErrorKind::NotFound.into());
            match from.and_then(|from| disk.rename(&Name::Span(from).to_string(), &to)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => drop(disk.create(&to)?),
                renamed => renamed?,
            }
        }
        disk.sync_names()
    }
}
