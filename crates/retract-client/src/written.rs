//! What a handle has saved, which any peer must hold before it answers that handle.

use std::sync::{Arc, Mutex};

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::transport::lock;

/// Each write that runs beside others adds a version to the next call's URL, so further ones wait their turn.
const WRITES_AT_ONCE: usize = 128;

/// Versions that together hold every saved write. There are several only after writes that ran side by side. Clones share them.
#[derive(Clone)]
pub struct Written {
    versions: Arc<Mutex<Vec<String>>>,
    turns: Arc<Semaphore>,
}

impl Default for Written {
    fn default() -> Self {
        Self::resumed("")
    }
}

impl Written {
    /// Goes on from an earlier [`Self::after`], as in another process.
    pub fn resumed(after: &str) -> Self {
        let versions = after.split(',').filter(|it| !it.is_empty()).map(String::from).collect();
        Self { versions: Arc::new(Mutex::new(versions)), turns: Arc::new(Semaphore::new(WRITES_AT_ONCE)) }
    }

    /// As a request's `after`.
    pub fn after(&self) -> Option<String> {
        Some(lock(&self.versions).join(",")).filter(|after| !after.is_empty())
    }

    /// For writes that are gone for good, as after a restore from an older backup.
    pub fn forget(&self) {
        lock(&self.versions).clear();
    }

    /// For a write that no handle has made, such as a sweep's.
    pub fn include(&self, version: &str) {
        self.note(version, "");
    }

    /// A write holds this from before it takes its `after` until it is noted.
    pub(crate) async fn turn(&self) -> SemaphorePermit<'_> {
        self.turns.acquire().await.expect("it is never closed")
    }

    /// A saved `version` takes the place of those that it holds.
    pub(crate) fn note(&self, version: &str, holds: &str) {
        let mut versions = lock(&self.versions);
        versions.retain(|known| known != version && holds.split(',').all(|held| held != known));
        versions.push(version.into());
    }
}
