//! A disk in memory that fails as real ones do, for tests and the simulator.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use fastrand::Rng;

use crate::disk::obstacle;
use crate::{Disk, DiskFile};

/// Far smaller than a real sector, so that small records tear too.
const SECTOR_BYTES: usize = 32;

#[derive(Clone, Default)]
pub struct MemoryDisk(Rc<RefCell<State>>);

pub struct MemoryFile {
    disk: MemoryDisk,
    contents: Shared,
}

type Shared = Rc<RefCell<Contents>>;

#[derive(Default)]
struct Contents {
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
    /// Writes whose fsync failed. Any part of them may have landed.
    abandoned: Vec<(usize, Vec<u8>)>,
    /// Bytes that cannot be read, and for how many more tries.
    unreadable: (Range<usize>, u64),
}

#[derive(Default)]
struct State {
    names: BTreeMap<String, Shared>,
    durable_names: BTreeMap<String, Shared>,
    unsynced_names: Vec<Renaming>,
    /// How many more operations may change the disk.
    fails_after: Option<u64>,
    full: bool,
    blocked: bool,
    is_read_only: bool,
    lacks_links: bool,
    durable_state: Rc<()>,
    syncs: u64,
}

/// One step that happens whole or not at all: a name goes, a name comes, or both.
struct Renaming {
    from: Option<String>,
    to: Option<(String, Shared)>,
}

impl Renaming {
    fn apply(&self, names: &mut BTreeMap<String, Shared>) {
        self.from.iter().for_each(|name| _ = names.remove(name));
        names.extend(self.to.clone());
    }
}

fn write_into(bytes: &mut Vec<u8>, offset: usize, part: &[u8]) {
    bytes.resize(bytes.len().max(offset + part.len()), 0);
    bytes[offset..][..part.len()].copy_from_slice(part);
}

impl MemoryDisk {
    fn holding(files: impl Iterator<Item = (String, Vec<u8>)>) -> Self {
        let contents = |bytes: Vec<u8>| Contents { cached: bytes.clone(), durable: bytes, ..Contents::default() };
        let names: BTreeMap<_, _> = files.map(|(name, bytes)| (name, Rc::new(RefCell::new(contents(bytes))))).collect();
        Self(Rc::new(RefCell::new(State { durable_names: names.clone(), names, ..State::default() })))
    }

    /// A separate disk with exactly what is sure to survive a power loss.
    pub fn durable_copy(&self) -> Self {
        let state = self.0.borrow();
        Self::holding(state.durable_names.iter().map(|(name, file)| (name.clone(), file.borrow().durable.clone())))
    }

    /// The same allocation for as long as [`Self::durable_copy`] gives the same bytes.
    pub fn durable_state(&self) -> Rc<()> {
        self.0.borrow().durable_state.clone()
    }

    /// How many times files have been synced.
    pub fn syncs(&self) -> u64 {
        self.0.borrow().syncs
    }

    fn alter_durably(&self) {
        self.0.borrow_mut().durable_state = Rc::new(());
    }

    /// A separate disk as a power loss might leave this one: any of the unsynced sectors and names have landed.
    pub fn after_power_loss(&self, rng: &mut Rng) -> Self {
        let state = self.0.borrow();
        let chance = [0.0, 0.5, 0.9, 1.0][rng.usize(..4)];
        let mut names = state.durable_names.clone();
        state.unsynced_names.iter().filter(|_| rng.f64() < chance).for_each(|renaming| renaming.apply(&mut names));
        Self::holding(names.into_iter().map(|(name, file)| {
            let file = file.borrow();
            let mut bytes = file.durable.clone();
            for (offset, written) in file.abandoned.iter().chain(&file.unsynced) {
                for (number, sector) in written.chunks(SECTOR_BYTES).enumerate().filter(|_| rng.f64() < chance) {
                    write_into(&mut bytes, offset + number * SECTOR_BYTES, sector);
                }
            }
            (name, bytes)
        }))
    }

    /// Lets this many more writes, fsyncs and changes of names succeed, and fails the rest. `None` ends that.
    pub fn fail_after(&self, operations: Option<u64>) {
        self.0.borrow_mut().fails_after = operations;
    }

    /// On a full disk no file can grow.
    pub fn set_full(&self, full: bool) {
        self.0.borrow_mut().full = full;
    }

    /// While it is blocked no file can be opened or named, as in a process without descriptors. Open files still work.
    pub fn set_blocked(&self, blocked: bool) {
        self.0.borrow_mut().blocked = blocked;
    }

    /// Then no file can be made, as after a remount. Open files still work.
    pub fn set_read_only(&self, is_read_only: bool) {
        self.0.borrow_mut().is_read_only = is_read_only;
    }

    /// Makes it a file system without hard links, such as exFAT.
    pub fn refuse_links(&self) {
        self.0.borrow_mut().lacks_links = true;
    }

    /// Changes a file behind its owner's back, as a bad medium does.
    pub fn tamper(&self, name: &str, change: impl Fn(&mut Vec<u8>)) {
        self.alter_durably();
        if let Some(file) = self.0.borrow().names.get(name) {
            let mut file = file.borrow_mut();
            change(&mut file.cached);
            change(&mut file.durable);
        }
    }

    /// Fails this many reads that touch these bytes of the file. A copy of the disk has no such fault.
    pub fn fail_reads(&self, name: &str, bytes: Range<usize>, reads: u64) {
        self.0.borrow().names[name].borrow_mut().unreadable = (bytes, reads);
    }

    fn check_unblocked(&self) -> io::Result<()> {
        if self.0.borrow().blocked {
            return Err(obstacle(io::ErrorKind::Other, "simulated lack of descriptors".into()));
        }
        Ok(())
    }

    fn spend(&self) -> io::Result<()> {
        match &mut self.0.borrow_mut().fails_after {
            Some(0) => return Err(io::Error::other("simulated I/O error")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }

    fn change_names(&self, from: Option<&str>, to: Option<(&str, Shared)>) -> io::Result<()> {
        self.spend()?;
        let renaming = Renaming { from: from.map(Into::into), to: to.map(|(name, file)| (name.into(), file)) };
        let mut state = self.0.borrow_mut();
        renaming.apply(&mut state.names);
        state.unsynced_names.push(renaming);
        Ok(())
    }
}

impl Disk for MemoryDisk {
    type File = MemoryFile;

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.borrow().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<MemoryFile> {
        self.check_unblocked()?;
        if self.0.borrow().is_read_only {
            return Err(obstacle(io::ErrorKind::ReadOnlyFilesystem, "simulated read-only disk".into()));
        }
        self.change_names(None, Some((name, Shared::default())))?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<MemoryFile> {
        self.check_unblocked()?;
        let contents = self.0.borrow().names.get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        Ok(MemoryFile { disk: self.clone(), contents })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change_names(Some(from), Some((to, self.open(from)?.contents)))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        if self.0.borrow().lacks_links {
            return Err(obstacle(io::ErrorKind::PermissionDenied, "simulated lack of hard links".into()));
        }
        let file = self.open(from)?;
        if self.0.borrow().names.contains_key(to) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        self.change_names(None, Some((to, file.contents)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.open(name)?;
        self.change_names(Some(name), None)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.check_unblocked()?;
        self.spend()?;
        self.alter_durably();
        let state = &mut *self.0.borrow_mut();
        state.unsynced_names.drain(..).for_each(|renaming| renaming.apply(&mut state.durable_names));
        Ok(())
    }
}

impl DiskFile for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.contents.borrow().cached.len() as u64)
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let mut contents = self.contents.borrow_mut();
        let range = offset as usize..offset as usize + into.len();
        if let (bad, reads @ 1..) = &mut contents.unreadable
            && bad.start < range.end
            && range.start < bad.end
        {
            *reads -= 1;
            return Err(io::Error::other("simulated unreadable sector"));
        }
        into.copy_from_slice(contents.cached.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.spend()?;
        let mut contents = self.contents.borrow_mut();
        if self.disk.0.borrow().full && offset as usize + bytes.len() > contents.cached.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        write_into(&mut contents.cached, offset as usize, bytes);
        contents.unsynced.push((offset as usize, bytes.to_vec()));
        Ok(())
    }

    /// As on Linux, what a failed fsync did not write stays readable, and no later fsync writes it.
    fn sync(&self) -> io::Result<()> {
        let contents = &mut *self.contents.borrow_mut();
        self.disk.spend().inspect_err(|_| contents.abandoned.append(&mut contents.unsynced))?;
        self.disk.alter_durably();
        self.disk.0.borrow_mut().syncs += 1;
        contents.abandoned.clear();
        contents.unsynced.drain(..).for_each(|(offset, bytes)| write_into(&mut contents.durable, offset, &bytes));
        Ok(())
    }
}
