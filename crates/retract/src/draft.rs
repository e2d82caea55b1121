//! Writing a file that gets its name only when it is whole.

use std::fs::{File, Permissions};
use std::path::Path;

use anyhow::Result;

/// If this fails, whatever had the name is unchanged. The umask applies to `permissions`.
pub fn write_whole<T>(
    path: &Path,
    permissions: Permissions,
    replace: bool,
    fill: impl FnOnce(&File) -> Result<T>,
) -> Result<T> {
    let parent = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
    let draft = tempfile::Builder::new().permissions(permissions).tempfile_in(parent)?;
    let filled = fill(draft.as_file())?;
    draft.as_file().sync_all()?;
    if replace { draft.persist(path) } else { draft.persist_noclobber(path) }.map_err(|failed| failed.error)?;
    File::open(parent)?.sync_all()?;
    Ok(filled)
}
