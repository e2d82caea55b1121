//! The few file operations that the store needs, and a real folder that provides them.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::Error;

/// One flat folder. Clones share it. A created, renamed or removed name is durable only after [`Disk::sync_names`].
pub trait Disk: Clone {
    type File: DiskFile;

    fn list(&self) -> io::Result<Vec<String>>;
    /// Makes an empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Self::File>;
    /// For reading, which a disk that has turned read-only still allows.
    fn open(&self, name: &str) -> io::Result<Self::File>;
    fn open_to_write(&self, name: &str) -> io::Result<Self::File> {
        self.open(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file a second name, unless that is taken.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_names(&self) -> io::Result<()>;
}

/// An open file. Until [`DiskFile::sync`] returns, any part of any write may be lost.
pub trait DiskFile {
    fn size(&self) -> io::Result<u64>;
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;

    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()? as usize];
        self.read(0, &mut bytes)?;
        Ok(bytes)
    }
}

/// The system would not let a file be opened or named. Nothing was written and nothing is known to be lost, so this
/// says nothing about the disk, and the same call can be made again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Obstacle(String);

pub(crate) fn obstacle(kind: io::ErrorKind, reason: String) -> io::Error {
    io::Error::new(kind, Obstacle(reason))
}

pub(crate) fn is_obstacle(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Obstacle>())
}

/// For calls that only open or name a file. The same error from a write or an fsync leaves data in doubt.
fn at_path<T>(path: &Path, call: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    use io::ErrorKind::{OutOfMemory, PermissionDenied, ReadOnlyFilesystem};
    /// `ENFILE` and `EMFILE`, which have no `ErrorKind`, and the same numbers on every Unix.
    const OUT_OF_DESCRIPTORS: [Option<i32>; 2] = [Some(23), Some(24)];
    call(path).map_err(|error| {
        let passes = matches!(error.kind(), PermissionDenied | OutOfMemory | ReadOnlyFilesystem)
            || OUT_OF_DESCRIPTORS.contains(&error.raw_os_error());
        if passes { obstacle(error.kind(), format!("{error}, at {}", path.display())) } else { error }
    })
}

/// A folder of the real file system. What it creates is readable by its owner alone.
#[derive(Clone, Debug)]
pub struct Folder {
    path: Arc<Path>,
    /// Held until the last clone is dropped. Without it the folder is only read.
    lock: Option<Arc<File>>,
}

impl Folder {
    /// Creates the folder if need be, and fails if another process has it.
    pub fn lock(path: &Path) -> Result<Folder, Error> {
        let in_path = |cause| Error::Path { path: path.into(), cause };
        create_durably(&std::path::absolute(path).map_err(in_path)?).map_err(in_path)?;
        let lock = File::options().create(true).append(true).mode(0o600).open(path.join("lock")).map_err(in_path)?;
        match lock.try_lock() {
            Ok(()) => Ok(Folder { path: path.into(), lock: Some(Arc::new(lock)) }),
            Err(TryLockError::WouldBlock) => Err(Error::Locked(path.into())),
            Err(TryLockError::Error(cause)) => Err(in_path(cause)),
        }
    }

    /// For reading a folder that a running peer may hold.
    pub fn read_only(path: &Path) -> Result<Folder, Error> {
        fs::read_dir(path).map_err(|cause| Error::Path { path: path.into(), cause })?;
        Ok(Folder { path: path.into(), lock: None })
    }

    fn writable(&self, name: &str) -> io::Result<PathBuf> {
        self.lock.as_ref().map(|_| self.path.join(name)).ok_or_else(|| io::ErrorKind::PermissionDenied.into())
    }
}

/// A new folder's own name must be synced too, or a power loss takes away everything that was confirmed in it.
fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}

impl Disk for Folder {
    type File = File;

    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create(&self, name: &str) -> io::Result<File> {
        let create =
            |path: &Path| File::options().read(true).write(true).create(true).truncate(true).mode(0o600).open(path);
        at_path(&self.writable(name)?, create)
    }

    fn open(&self, name: &str) -> io::Result<File> {
        at_path(&self.path.join(name), |path| File::open(path))
    }

    fn open_to_write(&self, name: &str) -> io::Result<File> {
        at_path(&self.writable(name)?, |path| File::options().read(true).write(true).open(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        at_path(&self.writable(to)?, |to| fs::rename(self.path.join(from), to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        at_path(&self.writable(to)?, |to| fs::hard_link(self.path.join(from), to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        at_path(&self.writable(name)?, |path| fs::remove_file(path))
    }

    fn sync_names(&self) -> io::Result<()> {
        at_path(&self.path, |path| File::open(path))?.sync_all()
    }
}

impl DiskFile for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(into, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()?;
        // An open file outlives its name, and takes writes that no later start will find.
        if self.metadata()?.nlink() == 0 { Err(io::Error::other("its files have been deleted")) } else { Ok(()) }
    }
}
