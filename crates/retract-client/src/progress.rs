//! Time limits that count from the last byte, so that a slow link is not taken for a dead peer.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::transport::lock;

/// When bytes last passed. Clones share that.
#[derive(Clone, Default)]
pub(crate) struct Progress(Arc<Mutex<Option<Instant>>>);

impl Progress {
    pub fn note(&self) {
        *lock(&self.0) = Some(Instant::now());
    }

    pub fn last(&self) -> Option<Instant> {
        *lock(&self.0)
    }

    pub fn has_passed_since(&self, then: Instant) -> bool {
        self.last() > Some(then)
    }

    /// Runs `work` until it ends, or nothing has passed for `limit`.
    pub async fn unless_quiet<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.unless_quiet_since(Instant::now(), limit, work).await
    }

    /// The same, counting from the last byte even if that passed before this call.
    pub async fn unless_still_quiet<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let last = lock(&self.0).unwrap_or_else(Instant::now);
        self.unless_quiet_since(last, limit, work).await
    }

    async fn unless_quiet_since<T>(
        &self,
        mut since: Instant,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut work = pin!(work);
        loop {
            if let Ok(result) = timeout_at(since + limit, &mut work).await {
                return Some(result);
            }
            since = lock(&self.0).filter(|last| *last > since)?;
        }
    }
}
