//! The allocator, and giving the memory of evicted documents back to the system, which it does only in part unasked.

use crate::Core;

/// A program that runs a peer should make this its global allocator. Huge pages are off: they cost an idle peer 10 MB.
pub use mimalloc::MiMalloc as Allocator;

/// Memory that is given back must be faulted in again, so trimming waits until it is worth this much.
const WORTH_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Trimmer {
    /// The most that the loaded documents have taken since the last trim.
    peak_bytes: usize,
}

impl Trimmer {
    /// A peer whose documents merely come and go reuses their memory, so only a fall by half counts.
    pub fn review(&mut self, core: &Core) {
        let bytes = core.peek(|node| node.memory_bytes());
        self.peak_bytes = self.peak_bytes.max(bytes);
        if self.peak_bytes - bytes >= WORTH_BYTES.max(bytes) {
            self.peak_bytes = bytes;
            tokio::task::spawn_blocking(|| mimalloc::collect(true));
        }
    }
}
