//! Any snapshot is loaded or refused, and one that verifies is safe to use.
//!
//! The input is a list of columns, which this compresses, since zstd's checksums would stop any mutation.
#![no_main]

use retract_fuzz::{history, snapshot};
use retract_text::Document;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [old, new] = [1, 2].map(|format| snapshot::from_columns(format, retract_fuzz::split(input)));
    for bytes in [input, &old, &new] {
        if let Ok(mut document) = Document::load(bytes)
            && document.verify().is_ok()
        {
            history::exercise(&mut document);
        }
    }
});
