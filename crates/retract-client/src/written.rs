//! What a handle has saved, which any peer must hold before it answers that handle.

use std::sync::{Arc, Mutex};

use crate::transport::lock;

/// Versions that together hold every saved write. There are several only after writes that ran side by side. Clones share them.
#[derive(Clone, Default)]
pub struct Written(Arc<Mutex<Vec<String>>>);

impl Written {
    /// Goes on from an earlier [`Self::after`], as in another process.
    pub fn resumed(after: &str) -> Self {
        Self(Arc::new(Mutex::new(after.split(',').filter(|it| !it.is_empty()).map(String::from).collect())))
    }

    /// As a request's `after`.
    pub fn after(&self) -> Option<String> {
        Some(lock(&self.0).join(",")).filter(|after| !after.is_empty())
    }

    /// For writes that are gone for good, as after a restore from an older backup.
    pub fn forget(&self) {
        lock(&self.0).clear();
    }

    /// For a write that no handle has made, such as a sweep's.
    pub fn include(&self, version: &str) {
        self.note(version, "");
    }

    /// A saved `version` takes the place of those that it holds.
    pub(crate) fn note(&self, version: &str, holds: &str) {
        let mut versions = lock(&self.0);
        versions.retain(|known| known != version && holds.split(',').all(|held| held != known));
        versions.push(version.into());
    }
}
