//! Telling a new cluster from a first server that has lost its disk.
//!
//! The two look alike from inside, so the operator says which it is, with a file that the next start uses up. No flag
//! stays in a service file, and no copy of the key carries it along.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

const IN_FOLDER: &str = "new-cluster";

fn beside(key_file: &Path) -> PathBuf {
    key_file.with_added_extension(IN_FOLDER)
}

fn leave(ticket: &Path) -> Result<()> {
    let note = "The next peer to start here founds a new cluster, and removes this file. Do not copy it.\n";
    fs::write(ticket, note).with_context(|| format!("cannot write {}", ticket.display()))
}

/// For a key that has just been made, or whose peers all start together.
pub fn allow_with_key(key_file: &Path) -> Result<()> {
    leave(&beside(key_file))
}

fn make_folder(dir: &Path) -> Result<()> {
    let mut folder = fs::DirBuilder::new();
    let made = std::os::unix::fs::DirBuilderExt::mode(&mut folder, 0o700).recursive(true).create(dir);
    made.with_context(|| format!("cannot use {}", dir.display()))
}

/// `retract found`.
pub fn found(dir: &Path) -> Result<()> {
    make_folder(dir)?;
    leave(&dir.join(IN_FOLDER))?;
    println!("At its next start, the peer in {} founds a new cluster.", dir.display());
    Ok(())
}

/// Runs `start` with the ticket in its folder, if the peer founds a cluster. The peer removes that once it has stored the
/// founding, so a start that fails or is killed uses nothing up.
pub fn start<T>(dir: &Path, key_file: &Path, start: impl FnOnce(Option<PathBuf>) -> Result<T>) -> Result<T> {
    let (own, shared) = (dir.join(IN_FOLDER), beside(key_file));
    let had_own = own.exists();
    make_folder(dir)?;
    // One that cannot be removed would found again after each lost disk. No file is renamed across file systems.
    let is_taken = fs::rename(&shared, &own).is_ok() || fs::remove_file(&shared).is_ok();
    let kept = if is_taken && !own.exists() { leave(&own) } else { Ok(()) };
    let started = kept.and_then(|()| start(own.exists().then(|| own.clone())));
    if started.is_err() && is_taken {
        leave(&shared)?;
        if !had_own {
            fs::remove_file(&own).ok();
        }
    }
    started
}
