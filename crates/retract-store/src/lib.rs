//! A peer's durable state. No threads or clocks: the caller runs two lanes.
//!
//! The *commit lane* owns the [`Store`]. It calls [`Store::submit`] for every waiting [`Request`] and
//! [`Store::finish`] for every [`Finished`] job, then [`Store::commit`], which makes them durable with one fsync.
//! It passes what [`Store::poll_job`] gives to the *bulk lane*, which calls [`Job::run`] **one at a time, in order**
//! and sends each result back. Snapshots are read and written there, so that they never hold up a commit.

mod messages;

pub use messages::*;
pub use surface::*;

#[allow(unused_variables)]
mod surface {
    use std::path::Path;

    use super::*;

    #[derive(Debug, thiserror::Error)]
    pub enum Error {
        #[error("{0}")]
        Io(#[from] std::io::Error),
    }

    pub trait Disk: Clone {}

    /// A locked folder. `Clone + Send`; the lock lasts until the last clone is dropped.
    #[derive(Clone)]
    pub struct Folder;
    impl Disk for Folder {}

    impl Folder {
        /// Creates the folder if need be, and fails if another process has it.
        pub fn lock(path: &Path) -> Result<Folder, Error> {
            unimplemented!()
        }
    }

    #[derive(Clone, Debug, Default)]
    pub struct Options {}

    pub struct Job(());
    pub struct Finished(());

    impl Job {
        pub fn run<D: Disk>(self, disk: &D) -> Finished {
            unimplemented!()
        }
    }

    pub struct Store<D: Disk>(D);

    impl<D: Disk> Store<D> {
        pub fn open(disk: D, options: Options) -> Result<(Self, Recovered), Error> {
            unimplemented!()
        }
        /// Stores a blob before returning. For start-up, before the lanes run.
        pub fn put_blob_now(&mut self, name: &str, bytes: &[u8]) -> Result<(), Error> {
            unimplemented!()
        }
        pub fn submit(&mut self, request: Request) {
            unimplemented!()
        }
        pub fn finish(&mut self, finished: Finished) {
            unimplemented!()
        }
        /// Writes and syncs all that was submitted. Does no I/O if there is nothing to write.
        pub fn commit(&mut self) -> Vec<Completion> {
            unimplemented!()
        }
        /// Call after each commit, until it gives `None`.
        pub fn poll_job(&mut self) -> Option<Job> {
            unimplemented!()
        }
    }
}
