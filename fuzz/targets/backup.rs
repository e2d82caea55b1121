//! Any file is restored or refused. The bytes of documents inside it are the `snapshot` target's job.
#![no_main]

use retract_store::{MemoryDisk, Options, Store};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut store, _) = Store::open(MemoryDisk::default(), Options { segment_bytes: 300, log_segments: 2 }).unwrap();
    let _ = retract_store::restore(input, &mut store);
    let _ = retract_store::restore(&[&retract_fuzz::file_header(), input].concat()[..], &mut store);
});
