//! Gives the memory of evicted documents back to the system, which the GNU allocator does not do unasked, and has
//! what a busy peer keeps put on huge pages.

use crate::Shell;

/// Trimming walks the whole heap and holds up allocations meanwhile, so it waits until it is worth this much.
const WORTH_BYTES: usize = 16 << 20;

/// So many small documents can leave their traces without the total ever having been large.
const WORTH_EVICTIONS: u64 = 500;

/// Huge pages are for a lane with so much in its documents, and so many changes since the last review.
const LARGE_BYTES: usize = 32 << 20;
const BUSY_CHANGES: u64 = 1_000;

/// Has each block of 16 MiB or more go back to the system when it is freed. By itself the allocator comes to keep those of up
/// to 32 MiB in its heaps, where the passing copies of long texts leave holes as large as the documents' whole budget.
/// Such a block needs fresh pages each time: from 8 MiB, a refill with texts of 9 MB took twice as long.
pub fn return_large_blocks() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code)]
    // SAFETY: It takes no pointer, and only sets two numbers that later calls of the allocator read.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 16 << 20);
        // That ends its own tuning of this too, which goes up to so much.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 64 << 20);
    }
}

#[derive(Default)]
pub struct Trimmer {
    /// The most that the loaded documents have taken since the last trim.
    peak_bytes: usize,
    /// The count of evictions at the last trim, and at the last review.
    trimmed_at: u64,
    reviewed_at: u64,
    /// The count of changes at the last review.
    changes: u64,
}

impl Trimmer {
    /// A peer whose documents merely come and go reuses their memory, so only a fall by half counts, or a lull.
    pub fn review(&mut self, shell: &Shell) {
        let (bytes, counters) = shell.peek(|node| (node.memory_bytes(), node.counters()));
        let (evictions, changes) = (counters.evictions, counters.changes_written + counters.changes_received);
        let is_busy = changes - std::mem::replace(&mut self.changes, changes) >= BUSY_CHANGES;
        let lull = std::mem::replace(&mut self.reviewed_at, evictions) == evictions;
        self.peak_bytes = self.peak_bytes.max(bytes);
        if self.peak_bytes - bytes >= WORTH_BYTES.max(bytes) || (lull && evictions - self.trimmed_at >= WORTH_EVICTIONS)
        {
            (self.peak_bytes, self.trimmed_at) = (bytes, evictions);
            tokio::task::spawn_blocking(trim);
        } else if is_busy && bytes >= LARGE_BYTES {
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            crate::pages::enlarge();
        }
    }
}

fn trim() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code)]
    // SAFETY: It takes no pointer, touches only memory that is free, and may be called from any thread.
    unsafe {
        libc::malloc_trim(0);
    }
}
