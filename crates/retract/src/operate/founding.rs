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

/// `retract found`.
pub fn found(dir: &Path) -> Result<()> {
    let mut folder = fs::DirBuilder::new();
    let made = std::os::unix::fs::DirBuilderExt::mode(&mut folder, 0o700).recursive(true).create(dir);
    made.with_context(|| format!("cannot use {}", dir.display()))?;
    leave(&dir.join(IN_FOLDER))?;
    println!("At its next start, the peer in {} founds a new cluster.", dir.display());
    Ok(())
}

/// Runs `start` with whether the peer founds a cluster. A start that fails uses nothing up.
pub fn start<T>(dir: &Path, key_file: &Path, start: impl FnOnce(bool) -> Result<T>) -> Result<T> {
    // One that cannot be removed would found again after each lost disk.
    let taken = [dir.join(IN_FOLDER), beside(key_file)].map(|ticket| fs::remove_file(&ticket).ok().map(|()| ticket));
    let started = start(taken.iter().any(Option::is_some));
    if started.is_err() {
        taken.iter().flatten().try_for_each(|ticket| leave(ticket))?;
    }
    started
}
