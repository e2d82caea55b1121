//! A server's folder. Its first lane's files are at the top, and lane N's in `lanes/N`. The file `cores` says how many
//! lanes it wants.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use retract_store::{Folder, Recovered, Store};
use retract_sync::{Level, MAX_LANES, Membership, StoredLanes};

use crate::StartError;

const CORES: &str = "cores";

/// One lane's part of the folder, locked and recovered.
pub(crate) struct Opened {
    pub folder: Folder,
    pub store: Store<Folder>,
    pub recovered: Recovered,
}

pub(crate) fn lane_dir(dir: &Path, lane: usize) -> PathBuf {
    if lane == 0 { dir.into() } else { dir.join("lanes").join(lane.to_string()) }
}

/// The folder itself, and those of the other lanes that it has, each with its number.
pub fn lane_dirs(dir: &Path) -> impl Iterator<Item = (usize, PathBuf)> {
    let is_there = |(lane, path): &(usize, PathBuf)| *lane == 0 || path.try_exists().unwrap_or(true);
    (0..MAX_LANES).map(move |lane| (lane, lane_dir(dir, lane))).filter(is_there)
}

/// How many cores the folder was last started with, or `None` if it is new. The roster tells if the file does not.
pub fn stored_cores(dir: &Path) -> Option<usize> {
    let written = fs::read_to_string(dir.join(CORES)).ok().and_then(|text| text.trim().parse().ok());
    written.filter(|cores| (1..=MAX_LANES).contains(cores)).or_else(|| {
        let blobs = Folder::read_only(dir).and_then(|folder| retract_store::read_blobs(&folder));
        let stored = StoredLanes::of(&blobs.unwrap_or_default());
        stored.has_run.then(|| stored.listed.len().max(1))
    })
}

/// Call it with the folder locked. A change of the number has documents copied between lanes, which needs room.
pub(crate) fn store_cores(dir: &Path, cores: usize) -> Result<(), StartError> {
    let in_folder = |cause: io::Error| StartError::Store(dir.into(), cause.into());
    let before = stored_cores(dir);
    if before.unwrap_or(1) == cores {
        return Ok(());
    }
    if let Some(before) = before {
        let needed = bytes_in(dir).map_err(in_folder)? / cores.max(before) as u64 * cores.abs_diff(before) as u64;
        let disk = rustix::fs::statvfs(dir).map_err(|cause| in_folder(cause.into()))?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) < needed {
            return Err(StartError::NoRoom { before, needed_mib: needed.div_ceil(1 << 20) });
        }
    }
    let write = || {
        let draft = dir.join("cores.new");
        File::create(&draft).and_then(|mut file| writeln!(file, "{cores}").and_then(|()| file.sync_all()))?;
        fs::rename(draft, dir.join(CORES))?;
        File::open(dir)?.sync_all()
    };
    write().map_err(in_folder)
}

fn bytes_in(dir: &Path) -> io::Result<u64> {
    let of_lane = |(_, path)| fs::read_dir(path)?.map(|entry| Ok(entry?.metadata()?.len())).sum::<io::Result<u64>>();
    lane_dirs(dir).map(of_lane).sum()
}

/// Waits a moment for a predecessor that is still on its way out.
pub(crate) fn lock(dir: &Path) -> Result<Folder, StartError> {
    let tries = (0..40).map(|_| Folder::lock(dir)).find(|result| {
        let is_taken = matches!(result, Err(retract_store::Error::Locked(_)));
        is_taken.then(|| std::thread::sleep(Duration::from_millis(50))).is_none()
    });
    tries.unwrap_or_else(|| Folder::lock(dir)).map_err(|error| StartError::Store(dir.into(), error))
}

/// Comes before [`recover`], which may write.
pub(crate) fn check(dir: &Path, folder: &Folder, listed: Level) -> Result<(), StartError> {
    let blobs = retract_store::read_blobs(folder).map_err(|error| StartError::Store(dir.into(), error))?;
    check_readable(dir, &blobs, listed)
}

/// Whether a program that lists the levels up to this one may use the folder that has these values.
pub fn check_readable(dir: &Path, blobs: &BTreeMap<String, Vec<u8>>, listed: Level) -> Result<(), StartError> {
    match Membership::of(blobs, listed) {
        Membership::Unreadable => Err(StartError::Roster(dir.into())),
        Membership::Later(level) => Err(StartError::Level(dir.into(), level, listed)),
        Membership::None | Membership::Of(_) => Ok(()),
    }
}

pub(crate) fn recover(dir: &Path, folder: Folder) -> Result<Opened, StartError> {
    let opened = Store::open(folder.clone(), retract_store::Options::default());
    let (store, recovered) = opened.map_err(|error| StartError::Store(dir.into(), error))?;
    if recovered.torn_bytes > 0 {
        tracing::info!(bytes = recovered.torn_bytes, "cut an unfinished write, never confirmed, from the log");
    }
    for damage in &recovered.damage {
        tracing::warn!(damage, "found damage, which other replicas will mend");
    }
    Ok(Opened { folder, store, recovered })
}

/// For a lane after the first. Its folder is made if need be.
pub(crate) fn open_lane(dir: &Path, lane: usize, listed: Level) -> Result<Opened, StartError> {
    let dir = lane_dir(dir, lane);
    let folder = lock(&dir)?;
    check(&dir, &folder, listed)?;
    recover(&dir, folder)
}

/// Removes the folder of a lane that has left, once backups need none of the copies that it handed on. Says whether it did.
pub(crate) fn remove_if_spent(dir: &Path, lane: usize, opened: &Opened) -> bool {
    let is_spent = StoredLanes::of(&opened.recovered.blobs).has_left
        && opened.recovered.docs.is_empty()
        && retract_store::has_moved_copies(&opened.folder).is_ok_and(|has| !has);
    // Half a folder would pass for a damaged lane.
    let bin = dir.join("lanes").join("removed");
    let is_gone = is_spent && {
        fs::remove_dir_all(&bin).ok();
        fs::rename(lane_dir(dir, lane), &bin).is_ok()
    };
    is_gone.then(|| fs::remove_dir_all(&bin)).is_some()
}
