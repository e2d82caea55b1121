//! No frames from another peer make a node panic, hang or allocate without bound.
#![no_main]

use retract_fuzz::cluster::Pair;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut pair = Pair::new();
    retract_fuzz::split(input).take(8).for_each(|frame| pair.inject(frame));
    pair.pass(1_000);
});
