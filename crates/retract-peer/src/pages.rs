//! Moves the full parts of the heap onto huge pages.
//!
//! Most edits touch a document and sockets that have left the processor's caches. On a virtual machine, finding a small page
//! then takes as long as reading from it. The GNU allocator asks for no huge ones, and if all memory were on them, each hole
//! in the heap would cost memory. So only blocks that are nearly all in use are moved. See journal/huge-pages.md.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

const BLOCK_BYTES: usize = 2 << 20;
/// Of a block's pages, at most one in so many may be unused.
const PAGES_PER_HOLE: usize = 16;
/// Each call of the system disturbs every core, and each block in it may take a core from an event loop for milliseconds.
const STRETCH_BYTES: usize = 4 * BLOCK_BYTES;
/// After a stretch, the thread rests so many times as long as that took.
const REST: u32 = 4;
/// Between two passes, however many lanes ask for them.
const PASS_GAP: Duration = Duration::from_secs(4);

/// Begins a pass, unless one is under way or the system has no thread to spare. Linux can do it since 6.1.
pub fn enlarge() {
    static IS_AT_WORK: AtomicBool = AtomicBool::new(false);
    let work = || {
        // No lower priority, since whoever asks the system for memory meanwhile may have to wait for it.
        crate::priority::take_short_slices(0);
        pass().ok();
        thread::sleep(PASS_GAP);
        IS_AT_WORK.store(false, Relaxed);
    };
    if !IS_AT_WORK.swap(true, Relaxed) && thread::Builder::new().name("pages".to_owned()).spawn(work).is_err() {
        IS_AT_WORK.store(false, Relaxed);
    }
}

fn pass() -> io::Result<()> {
    if fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")?.contains("[never]") {
        return Ok(());
    }
    for (blocks, huge_bytes) in on_small_pages(&fs::read_to_string("/proc/self/smaps")?) {
        let Ok(in_use) = pages_in_use(&blocks) else { continue };
        let stretches = full_stretches(blocks, &in_use);
        if stretches.iter().map(Range::len).sum::<usize>() <= huge_bytes {
            continue;
        }
        for stretch in stretches {
            let began = Instant::now();
            // It fails if the system has no huge page to spare, or if the memory has been freed meanwhile.
            collapse(stretch).ok();
            thread::sleep(REST * began.elapsed());
        }
    }
    Ok(())
}

/// The whole blocks of each mapping that has a block's worth of its own memory on small pages, and its bytes on huge ones.
fn on_small_pages(mappings: &str) -> Vec<(Range<usize>, usize)> {
    let (mut found, mut mapping, mut own_bytes) = (Vec::new(), 0..0, 0);
    let address = |text| usize::from_str_radix(text, 16).ok();
    for mut words in mappings.lines().map(str::split_whitespace) {
        let (name, bytes) = (words.next().unwrap_or_default(), words.next().and_then(|it| it.parse().ok()));
        match (name, bytes.map(|kib: usize| kib << 10)) {
            ("Anonymous:", Some(bytes)) => own_bytes = bytes,
            ("AnonHugePages:", Some(huge)) if own_bytes >= huge + BLOCK_BYTES => found.push((mapping.clone(), huge)),
            _ => {
                if let Some((Some(start), Some(end))) = name.split_once('-').map(|(a, b)| (address(a), address(b))) {
                    mapping = start.next_multiple_of(BLOCK_BYTES)..end - end % BLOCK_BYTES;
                }
            }
        }
    }
    found.retain(|(blocks, _)| !blocks.is_empty());
    found
}

fn full_stretches(blocks: Range<usize>, in_use: &[u8]) -> Vec<Range<usize>> {
    let is_full = |pages: &[u8]| pages.iter().filter(|page| *page & 1 == 0).count() <= pages.len() / PAGES_PER_HOLE;
    let fullness = in_use.chunks(in_use.len() / (blocks.len() / BLOCK_BYTES)).map(is_full);
    let mut stretches: Vec<Range<usize>> = Vec::new();
    for (start, _) in blocks.step_by(BLOCK_BYTES).zip(fullness).filter(|(_, is_full)| *is_full) {
        let joined =
            stretches.pop_if(|last| last.end == start && last.len() < STRETCH_BYTES).map_or(start, |last| last.start);
        stretches.push(joined..start + BLOCK_BYTES);
    }
    stretches
}

/// A byte for each page, which is odd if the page is in memory.
fn pages_in_use(blocks: &Range<usize>) -> io::Result<Vec<u8>> {
    // SAFETY: It only reads a setting.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let mut pages = vec![0; blocks.len().div_ceil(page_bytes)];
    // SAFETY: It does not touch the blocks, and writes one byte for each of their pages, for which there is room.
    let status = unsafe { libc::mincore(blocks.start as *mut _, blocks.len(), pages.as_mut_ptr()) };
    if status == 0 { Ok(pages) } else { Err(io::Error::last_os_error()) }
}

fn collapse(blocks: Range<usize>) -> io::Result<()> {
    // SAFETY: This advice changes no byte and no mapping, whatever is at these addresses by now.
    let status = unsafe { libc::madvise(blocks.start as *mut _, blocks.len(), libc::MADV_COLLAPSE) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_full_blocks_of_a_heap_are_chosen() {
        let mut heap = vec![0_u8; 24 * BLOCK_BYTES];
        let first = (heap.as_ptr() as usize).next_multiple_of(BLOCK_BYTES);
        let (skipped, blocks) = (first - heap.as_ptr() as usize, first..first + 11 * BLOCK_BYTES);
        // SAFETY: It only says how to back memory that this test owns.
        unsafe { libc::madvise(first as *mut _, blocks.len(), libc::MADV_NOHUGEPAGE) };
        for (block, percent) in
            heap[skipped..].chunks_mut(BLOCK_BYTES).zip([100, 97, 0, 50, 100, 90, 100, 100, 100, 100, 100])
        {
            block[..BLOCK_BYTES * percent / 100].fill(1);
        }
        let mappings = on_small_pages(&fs::read_to_string("/proc/self/smaps").unwrap());
        assert!(mappings.iter().any(|(it, _)| it.start <= blocks.start && blocks.end <= it.end), "{mappings:x?}");
        let in_use = pages_in_use(&blocks).unwrap();
        let chosen = full_stretches(blocks, &in_use)
            .into_iter()
            .map(|it| [it.start, it.end].map(|at| (at - first) / BLOCK_BYTES));
        assert_eq!(Vec::from_iter(chosen), [[0, 2], [4, 5], [6, 10], [10, 11]]);
        std::hint::black_box(heap);
    }

    #[test]
    fn a_mapping_that_is_on_huge_pages_or_of_a_file_is_left_alone() {
        let mapping = |range, own_kib, huge_kib| {
            format!(
                "{range} rw-p 00000000 00:00 0\nRss: 9000 kB\nAnonymous: {own_kib} kB\nAnonHugePages: {huge_kib} kB\n"
            )
        };
        let all = [("100000-a00000", 8_300, 8_192), ("a00000-1400000", 0, 0), ("1400100-1f00000", 9_000, 2_048)];
        let found = on_small_pages(&all.map(|(range, own, huge)| mapping(range, own, huge)).concat());
        assert_eq!(found, [(0x160_0000..0x1e0_0000, BLOCK_BYTES)]);
    }
}
