//! Ctrl-C and SIGTERM, as a request to stop.

use anyhow::Result;
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// From the moment it exists, a signal no longer ends the process, and is remembered until someone waits for it.
pub struct Signals {
    runtime: Runtime,
    signals: [Signal; 2],
}

impl Signals {
    pub fn catch() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let signals = runtime
            .block_on(async { anyhow::Ok([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]) })?;
        Ok(Self { runtime, signals })
    }

    /// SIGHUP likewise, for a task that [`Self::interrupt`] runs.
    pub fn catch_hangups(&self) -> Result<Signal> {
        Ok(self.runtime.block_on(async { signal(SignalKind::hangup()) })?)
    }

    /// What `task` gives, or `None` if a signal comes first.
    pub fn interrupt<T>(&mut self, task: impl Future<Output = T>) -> Option<T> {
        let [interrupt, terminate] = &mut self.signals;
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                _ = interrupt.recv() => None,
                _ = terminate.recv() => None,
                result = task => Some(result),
            }
        })
    }
}
