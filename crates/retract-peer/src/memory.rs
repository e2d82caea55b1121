//! The allocator, the size of its pages, and giving the memory of evicted documents back to the system.

/// A program that runs a peer should make this its global allocator. See journal/cost-of-an-edit.md.
pub use mimalloc::MiMalloc as Allocator;

use crate::Shell;

/// Each edit touches a document that has left the caches, and huge pages halve what such a miss costs on a virtual machine.
/// They are only for a peer whose documents take more than this, since they would double a small one's memory.
const HUGE_FROM_BYTES: usize = 32 << 20;

/// Memory that is given back has to be faulted in again, so trimming waits until it is worth this much.
const WORTH_BYTES: usize = 16 << 20;

/// So many small documents can leave their traces without the total ever having been large.
const WORTH_EVICTIONS: u64 = 500;

#[derive(Default)]
pub struct Trimmer {
    /// The most that the loaded documents have taken since the last trim.
    peak_bytes: usize,
    /// The count of evictions at the last trim, and at the last review.
    trimmed_at: u64,
    reviewed_at: u64,
}

impl Trimmer {
    /// A peer whose documents merely come and go reuses their memory, so only a fall by half counts, or a lull.
    pub fn review(&mut self, shell: &Shell) {
        let (bytes, evictions) = shell.peek(|node| (node.memory_bytes(), node.counters().evictions));
        allow_huge_pages(bytes > HUGE_FROM_BYTES);
        let lull = std::mem::replace(&mut self.reviewed_at, evictions) == evictions;
        self.peak_bytes = self.peak_bytes.max(bytes);
        if self.peak_bytes - bytes >= WORTH_BYTES.max(bytes) || (lull && evictions - self.trimmed_at >= WORTH_EVICTIONS)
        {
            (self.peak_bytes, self.trimmed_at) = (bytes, evictions);
            tokio::task::spawn_blocking(|| mimalloc::collect(true));
        }
    }
}

/// For memory that is touched from now on. Only Linux has the choice, and its administrator may have taken it away.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn allow_huge_pages(allowed: bool) {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(!allowed).ok();
}
