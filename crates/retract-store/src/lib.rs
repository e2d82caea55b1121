//! A peer's durable state. No threads or clocks: the caller runs two workers.
//!
//! The *commit worker* owns the [`Store`]. It calls [`Store::submit`] for every waiting [`Request`] and
//! [`Store::finish`] for every [`Finished`] job, then [`Store::commit`], which makes them durable together.
//! It passes what [`Store::poll_job`] gives to the *bulk worker*, which calls [`Job::attempt`] **one at a time, in order**
//! and sends each result back. Snapshots are read and written there, so that they never hold up a commit.

mod appends;
mod backup;
mod backup_file;
mod cleaner;
mod disk;
mod files;
mod findings;
mod history;
mod index;
mod job;
mod log;
mod memory;
mod memos;
mod messages;
mod moved;
mod pack;
mod packing;
mod reading;
mod record;
mod recovery;
mod span;
mod store;
mod view;
mod whereabouts;
mod witness;

pub use appends::Appends;
pub use backup::{
    Copied, HEARD, RESTORED, Summaries, backup, backup_only_revocations, backup_with_revocations, restore,
    restore_with_summaries, restored_revocations, revocations_by_backup, whereabouts,
};
pub use disk::{Disk, DiskFile, Folder};
pub use history::{LacksSome, Problem, Verified, operations_with, receive_in_any_order, verify, verify_with_summaries};
pub use job::{Blocked, Finished, Job, Jobs};
pub use memory::MemoryDisk;
pub use memos::MemoName;
pub use messages::*;
pub use moved::has_moved_copies;
pub use reading::PastErrors;
pub use store::{LOST_LOG, Options, Store};
pub use view::{for_each_document, read_blobs};
pub use whereabouts::{WHEREABOUTS, Whereabouts};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("cannot use {}: {cause}", path.display())]
    Path { path: std::path::PathBuf, cause: std::io::Error },
    #[error("{} is in use by another process", .0.display())]
    Locked(std::path::PathBuf),
    #[error("{file} has format version {found}, and this program reads versions up to {}", files::VERSION)]
    Version { file: String, found: u32 },
    #[error("{0}")]
    Invalid(String),
}
