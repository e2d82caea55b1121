//! Writing a file that gets its name only when it is whole.

use std::fs::{File, Permissions};
use std::io::Write as _;
use std::os::unix::fs::{FileTypeExt as _, PermissionsExt as _};
use std::path::Path;

use anyhow::Result;

/// If this fails, whatever had the name is unchanged. The umask applies to `permissions`.
pub fn write_whole<T>(
    path: &Path,
    permissions: Permissions,
    replace: bool,
    fill: impl FnOnce(&File) -> Result<T>,
) -> Result<T> {
    let parent = folder_of(path);
    let draft = tempfile::Builder::new().permissions(permissions).tempfile_in(parent)?;
    let filled = fill(draft.as_file())?;
    draft.as_file().sync_all()?;
    if replace { draft.persist(path) } else { draft.persist_noclobber(path) }.map_err(|failed| failed.error)?;
    File::open(parent)?.sync_all()?;
    Ok(filled)
}

/// A part of a contract must not pass for the whole, nor cost the file that it was to replace.
pub fn write_file(path: &Path, bytes: &[u8], replace: bool) -> Result<()> {
    let fill = |mut file: &File| Ok(file.write_all(bytes)?);
    let Ok(old) = path.metadata() else { return write_whole(path, Permissions::from_mode(0o666), replace, fill) };
    // This also refuses a file that is read-only, which a rename would not.
    let opened = File::options().write(true).open(path)?;
    if !old.is_file() {
        return fill(&opened);
    }
    write_whole(&path.canonicalize()?, old.permissions(), replace, |file| {
        file.set_permissions(old.permissions())?;
        fill(file)
    })
}

/// Takes each step of [`write_file`] that leaves nothing changed, and so fails where that would.
pub fn try_file(path: &Path, bytes: &[u8], replace: bool) -> Result<()> {
    let target = match path.metadata() {
        // Its reader would take the trial for the file.
        Ok(old) if old.file_type().is_fifo() => return Ok(()),
        Ok(old) => {
            let _ = File::options().write(true).open(path)?.write(&[])?;
            if !old.is_file() {
                return Ok(());
            }
            path.canonicalize()?
        }
        Err(_) if replace && path.is_symlink() => path.to_owned(),
        Err(_) => {
            File::create_new(path)?;
            std::fs::remove_file(path)?;
            path.to_owned()
        }
    };
    let mut trial = tempfile::NamedTempFile::new_in(folder_of(&target))?;
    trial.write_all(bytes)?;
    trial.as_file().sync_all()?;
    Ok(File::open(folder_of(&target))?.sync_all()?)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."))
}
