//! What the fuzz targets share: a limit on allocations, and valid data to start from.

pub mod cluster;
pub mod history;
pub mod snapshot;
pub mod word;

use std::alloc::{GlobalAlloc, Layout, System};

/// Inputs are a few kilobytes, so a single allocation this large trusted a length.
const MAX_ALLOCATION: usize = 128 << 20;

/// libFuzzer's own limit needs a sanitizer, which stable Rust lacks.
struct Bounded;

#[global_allocator]
static ALLOCATOR: Bounded = Bounded;

// SAFETY: every call goes unchanged to the system's allocator, or ends the process.
unsafe impl GlobalAlloc for Bounded {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_ALLOCATION {
            std::alloc::handle_alloc_error(layout);
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The start of every file of the store.
pub fn file_header() -> Vec<u8> {
    let start = b"retract\0\x01\0\0\0";
    [&start[..], &crc32fast::hash(start).to_le_bytes()].concat()
}

/// Splits an input into messages, each after a 2-byte length.
pub fn split(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (len, rest) = input.split_first_chunk()?;
        let message;
        (message, input) = rest.split_at(rest.len().min(u16::from_le_bytes(*len).into()));
        Some(message)
    })
}

/// The reverse of [`split`].
pub fn join(messages: &[Vec<u8>]) -> Vec<u8> {
    messages.iter().flat_map(|message| [&(message.len() as u16).to_le_bytes()[..], message].concat()).collect()
}
