//! One log for a process. Its thread takes all that has arrived, writes it over zeros, and calls fdatasync once.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex};

use mio::Waker;

const FILE_BYTES: usize = 32 << 20;
const BLOCK: usize = 4096;

#[derive(Default)]
struct Batch {
    number: u64,
    bytes: Vec<u8>,
    /// Of the threads that wait for it.
    bells: Vec<Arc<Waker>>,
}

#[derive(Default)]
pub struct Log {
    open: Mutex<Batch>,
    filled: Condvar,
    /// How many batches are on the disk.
    pub durable: AtomicU64,
}

impl Log {
    /// The bytes are safe once `durable` has passed the number returned.
    pub fn append(&self, bytes: &[u8], bell: Option<&Arc<Waker>>) -> u64 {
        let mut open = self.open.lock().unwrap();
        let (number, first) = (open.number, open.bytes.is_empty());
        open.bytes.extend_from_slice(bytes);
        let bell = bell.filter(|bell| !open.bells.iter().any(|other| Arc::ptr_eq(bell, other)));
        open.bells.extend(bell.cloned());
        drop(open);
        if first {
            self.filled.notify_one();
        }
        number
    }

    pub fn create_file(path: &Path) -> File {
        let file = File::create(path).unwrap();
        (0..FILE_BYTES).step_by(BLOCK).for_each(|at| file.write_all_at(&[0; BLOCK], at as u64).unwrap());
        file.sync_all().unwrap();
        file
    }

    /// The file is used round and round, since nothing reads it.
    pub fn commit_forever(&self, file: File) {
        let (mut batch, mut at) = (Batch::default(), 0);
        loop {
            let mut open = self.filled.wait_while(self.open.lock().unwrap(), |open| open.bytes.is_empty()).unwrap();
            batch.number = open.number + 1;
            std::mem::swap(&mut *open, &mut batch);
            drop(open);
            for part in batch.bytes.chunks(FILE_BYTES) {
                at = if at + part.len() > FILE_BYTES { 0 } else { at };
                file.write_all_at(part, at as u64).unwrap();
                at += part.len();
            }
            file.sync_data().unwrap();
            batch.bytes.clear();
            self.durable.store(batch.number + 1, Ordering::Release);
            batch.bells.drain(..).for_each(|bell| bell.wake().unwrap());
        }
    }
}
