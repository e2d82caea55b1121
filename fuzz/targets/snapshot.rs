//! Any snapshot is loaded or refused, and one that verifies is safe to use.
//!
//! The input is a list of columns, which this compresses, since zstd's checksums would stop any mutation.
#![no_main]

use retract_fuzz::{history, snapshot};
use retract_text::Document;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for bytes in [input, &snapshot::from_columns(retract_fuzz::split(input))] {
        if let Ok(mut document) = Document::load(bytes)
            && document.verify().is_ok()
        {
            history::exercise(&mut document);
        }
    }
});
